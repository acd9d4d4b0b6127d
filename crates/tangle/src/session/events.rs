//! Reads the server-sent events of `/v1/events`.

use axum::body::{Body, BodyDataStream};
use futures_util::StreamExt;

pub struct Event {
    pub name: String,
    pub data: String,
}

/// Handles what the API writes: lines that end with a line feed, and one `data` line per event.
pub struct EventReader {
    stream: BodyDataStream,
    buffer: Vec<u8>,
}

impl EventReader {
    pub fn new(body: Body) -> Self {
        Self { stream: body.into_data_stream(), buffer: Vec::new() }
    }

    /// Returns `None` when the stream ends or breaks.
    pub async fn read_event(&mut self) -> Option<Event> {
        loop {
            let Some(length) = self.buffer.windows(2).position(|pair| pair == b"\n\n") else {
                self.buffer.extend_from_slice(&self.stream.next().await?.ok()?);
                continue;
            };
            let block = String::from_utf8(self.buffer.drain(..length + 2).collect()).ok()?;
            let find_field =
                |name| block.lines().find_map(|line| Some(line.strip_prefix(name)?.trim_start().to_owned()));
            if let (Some(name), Some(data)) = (find_field("event:"), find_field("data:")) {
                return Some(Event { name, data });
            }
        }
    }
}
