//! A readable form of the events that nodes receive, for the log at the level `trace`.

use tangle_sync::{ChannelMessage, Event, Frame};

/// Posts and rosters make a line unreadable, and its start identifies the message.
const MAX_DESCRIPTION_CHARS: usize = 300;

pub(crate) fn describe_event(event: &Event) -> String {
    let description = match event {
        Event::Frame { connection, frame } => match Frame::decode(*connection, frame) {
            Ok(Frame::Channel { channel, body }) => format!("{channel:?} {:?}", ChannelMessage::decode(&body)),
            frame => format!("{connection:?} {frame:?}"),
        },
        Event::Connected { connection, info } => format!("{connection:?} connected with {}", info.remote_ip),
        Event::Closed { connection, reason } => format!("{connection:?} closed: {reason}"),
        Event::Drained { connection } => format!("{connection:?} drained"),
        Event::Silent { connection } => format!("{connection:?} silent"),
        Event::JobDone(_) => "job done".to_owned(),
        Event::Discovered { .. } => "peer discovered".to_owned(),
    };
    description.chars().take(MAX_DESCRIPTION_CHARS).collect()
}
