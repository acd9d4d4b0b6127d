//! Which messages may overtake the posts in a connection's queue.
//!
//! An announcement never does, since it tells the recipient that the posts of the earlier views have arrived. The recipient
//! attributes all other messages to the log and the member of the last announcement, so none overtakes a change of those.

use tangle_core::PublicKey;

use super::FleetLog;
use crate::group::MemberId;
use crate::message::{FleetMessage, LogId, Message};

/// The log and the member of the last announcement on a connection.
#[derive(Default)]
pub(super) struct SentIdentity {
    identity: Option<(Option<LogId>, MemberId)>,
    /// Whether the first announcement of `identity` may still be in the queue.
    is_queued: bool,
}

impl FleetLog {
    /// Records that `message` is being sent to the relay `key`, and returns whether it may overtake queued frames.
    pub fn record_send(&mut self, key: &PublicKey, FleetMessage(message): &FleetMessage, is_queue_empty: bool) -> bool {
        let Some(sent) = self.peers.get_mut(key).map(|peer| &mut peer.sent_identity) else { return false };
        sent.is_queued &= !is_queue_empty;
        match message {
            Message::Announcement(announcement) => {
                let identity = Some((announcement.position.log, announcement.position.member));
                sent.is_queued |= std::mem::replace(&mut sent.identity, identity) != identity;
                false
            }
            Message::Raft(_) | Message::Report(_) | Message::ViewRequest(..) | Message::Changes { .. } => {
                !sent.is_queued
            }
            Message::History(..) | Message::Unknown => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use tangle_core::{RelayInfo, Roster};

    use super::*;

    #[test]
    fn no_message_overtakes_the_announcement_of_a_new_member() {
        let keys = [1, 2].map(|byte| PublicKey([byte; 32]));
        let relays = keys.iter().map(|key| RelayInfo::new(*key, String::new(), String::new()));
        let mut log = FleetLog::new(keys[0], &Roster::new(1, relays.collect()), None, 0);
        let request = FleetMessage(Message::ViewRequest(None, 0));
        for _ in 0..2 {
            log.replace_member();
            log.start_write();
            log.finish_write();
            let announcement = FleetMessage(Message::Announcement(log.announcement.clone().unwrap()));
            assert!(!log.record_send(&keys[1], &announcement, true));
            assert!(!log.record_send(&keys[1], &request, false));
            assert!(!log.record_send(&keys[1], &announcement, true));
            assert!(log.record_send(&keys[1], &request, false));
        }
    }
}
