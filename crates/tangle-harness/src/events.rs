//! Server-sent events, read on a background thread.

use std::io::{BufRead, BufReader, Read};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use crate::error::parse_json;
use crate::{Error, Post, Result};

#[derive(Clone, Debug)]
pub struct Event {
    /// The last `id` field of the stream: the `after` that resumes it.
    pub id: Option<String>,
    pub name: String,
    pub data: String,
    /// When the background thread read the event, however late the caller takes it.
    pub received_at: Instant,
}

impl Event {
    /// Returns the post of a `post` event, and `None` for other events.
    pub fn parse_post(&self) -> Result<Option<Post>> {
        (self.name == "post").then(|| parse_json("event stream", &self.data)).transpose()
    }
}

/// Iterating blocks, and ends when the daemon closes the stream.
pub struct EventStream {
    receiver: Receiver<Event>,
}

impl EventStream {
    pub(crate) fn start(body: impl Read + Send + 'static) -> Self {
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || read_events(BufReader::new(body), &sender));
        Self { receiver }
    }

    /// Returns the next event, or `None` after `timeout`. The end of the stream is an error.
    pub fn receive_event(&self, timeout: Duration) -> Result<Option<Event>> {
        match self.receiver.recv_timeout(timeout) {
            Ok(event) => Ok(Some(event)),
            Err(RecvTimeoutError::Timeout) => Ok(None),
            Err(RecvTimeoutError::Disconnected) => Err(Error::UnexpectedState("the event stream has ended".to_owned())),
        }
    }

    /// Returns the events that have arrived, without blocking.
    pub fn take_events(&self) -> Vec<Event> {
        self.receiver.try_iter().collect()
    }
}

impl Iterator for EventStream {
    type Item = Event;

    fn next(&mut self) -> Option<Event> {
        self.receiver.recv().ok()
    }
}

fn read_events(reader: impl BufRead, sender: &Sender<Event>) {
    let (mut id, mut name, mut data_lines) = (None, None, Vec::new());
    for line in reader.lines().map_while(std::io::Result::ok) {
        let (field, value) = line.split_once(':').unwrap_or((&line, ""));
        let value = value.strip_prefix(' ').unwrap_or(value).to_owned();
        match field {
            "id" => id = Some(value),
            "event" => name = Some(value),
            "data" => data_lines.push(value),
            _ if line.is_empty() && !data_lines.is_empty() => {
                let name = name.take().unwrap_or_else(|| "message".to_owned());
                let data = std::mem::take(&mut data_lines).join("\n");
                if sender.send(Event { id: id.clone(), name, data, received_at: Instant::now() }).is_err() {
                    return;
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_events_and_drops_a_truncated_one() {
        let body = ": comment\n\nid: 7\nevent: post\ndata: a\r\ndata: b\n\ndata:c\n\nevent: post\ndata: truncated";
        let events: Vec<_> =
            EventStream::start(body.as_bytes()).map(|event| (event.id, event.name, event.data)).collect();
        let id = Some("7".to_owned());
        assert_eq!(events, [(id.clone(), "post".into(), "a\nb".into()), (id, "message".into(), "c".into())]);
    }
}
