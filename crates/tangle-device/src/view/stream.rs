//! Follows a running device's messages.

use std::sync::Arc;

use tangle_core::TangleId;
use tokio::sync::watch;

use super::PostEvent;
use crate::{Device, Error, Result};

/// The messages of a [`Device`] in arrival order. It holds only a position, so a slow consumer costs no memory.
pub struct PostStream {
    device: Device,
    changes: watch::Receiver<u64>,
    feeds: Option<Arc<[TangleId]>>,
    sequence: u64,
    has_more: bool,
}

impl PostStream {
    /// Starts after the event with `after_sequence`, or with 0 at the start of the history. `None` selects all feeds.
    pub fn new(device: Device, after_sequence: u64, feeds: Option<Vec<TangleId>>) -> Self {
        let changes = device.watch_changes();
        Self { device, changes, feeds: feeds.map(Arc::from), sequence: after_sequence, has_more: true }
    }

    /// Returns the next events. With no backlog it waits for any change of the device, so the list can be empty.
    /// Dropping the future loses no event.
    pub async fn receive_events(&mut self) -> Result<Vec<PostEvent>> {
        if !self.has_more {
            self.changes.changed().await.map_err(|_| Error::ShutDown)?;
            self.has_more = true;
        }
        self.changes.mark_unchanged();
        let (sequence, feeds) = (self.sequence, self.feeds.clone());
        let batch = self.device.call(move |node, _| node.list_events(sequence, feeds.as_deref())).await?;
        (self.sequence, self.has_more) = (batch.sequence, batch.has_more);
        Ok(batch.events)
    }
}
