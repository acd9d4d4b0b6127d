//! Follows a running device's messages.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tangle_core::TangleId;
use tangle_store::BarrierId;
use tokio::sync::watch;

use super::limits::{MAX_EVENT_BATCH_TEXT_BYTES, MAX_STREAM_TEXT_BYTES};
use super::{EventBatch, EventCursor, PostEvent};
use crate::{Device, DeviceNode, Error, Result};

/// The messages of a [`Device`] in arrival order. It holds one batch at most, so a slow consumer costs no more memory.
///
/// The device's thread reads a batch right after the commit, so a live message wakes the consumer's thread once, and
/// the device's thread not again (journal/device-cost.md).
pub struct PostStream {
    device: Device,
    cursor: Arc<Mutex<Cursor>>,
    /// Changes when the cursor gets a batch, and closes when the device stops.
    wake_ups: watch::Receiver<()>,
}

struct Cursor {
    feeds: Option<Vec<TangleId>>,
    /// The end of the last batch.
    position: EventCursor,
    batch: Option<Result<EventBatch>>,
    /// Whether the consumer has asked for the next batch.
    is_requested: bool,
    /// Each of the device's streams has a clone.
    stream_counter: Arc<()>,
    /// Whether the device's thread has skipped a read because `batch` was occupied or not requested.
    is_behind: bool,
    awaited_feed: Option<TangleId>,
    /// `batch` is withheld until this is reached.
    barrier: Option<BarrierId>,
}

impl Cursor {
    /// Reads the next batch unless one is waiting or nothing has arrived. Returns whether a batch became available.
    fn read_batch(&mut self, node: &mut DeviceNode) -> bool {
        let is_waiting = |feed| {
            let tangles = self.feeds.as_ref().map(|feeds| node.get_successors().expand_feeds(feeds));
            node.may_wait_for_texts(&feed, self.position.sequence, tangles.as_deref())
        };
        let has_arrivals =
            node.get_store().get_last_sequence() > self.position.sequence && !self.awaited_feed.is_some_and(is_waiting);
        self.is_behind = has_arrivals;
        if !has_arrivals || self.batch.is_some() || !self.is_requested {
            return self.barrier.take_if(|barrier| node.is_barrier_reached(*barrier)).is_some();
        }
        let max_text_bytes =
            (MAX_STREAM_TEXT_BYTES / Arc::strong_count(&self.stream_counter)).clamp(1, MAX_EVENT_BATCH_TEXT_BYTES);
        let read = |node: &mut DeviceNode| {
            let tangles = self.feeds.as_ref().map(|feeds| node.list_stream_tangles(feeds)).transpose()?;
            node.list_limited_events(self.position.clone(), tangles.as_deref(), max_text_bytes)
        };
        let Some(result) = tangle_store::Store::try_step(node, |node| node.read_with_barrier(read)) else {
            self.is_behind = false;
            return false;
        };
        self.barrier = result.as_ref().ok().and_then(|(_, barrier)| *barrier);
        let batch = result.map(|(batch, _)| batch);
        if let Ok(batch) = &batch {
            self.is_behind = batch.has_more;
            self.awaited_feed = batch.awaited_feed;
            self.position = batch.cursor.clone();
            if !batch.has_more && batch.awaited_feed.is_none() {
                self.position.sequence = node.get_store().get_last_sequence();
            }
        }
        self.batch = Some(batch);
        self.barrier.is_none()
    }
}

fn lock_cursor(cursor: &Mutex<Cursor>) -> MutexGuard<'_, Cursor> {
    cursor.lock().unwrap_or_else(PoisonError::into_inner)
}

impl PostStream {
    /// Starts after the event with `cursor`, or with 0 at the start of the history. `None` selects all feeds.
    pub fn new(device: Device, cursor: impl Into<EventCursor>, feeds: Option<Vec<TangleId>>) -> Self {
        let cursor = Arc::new(Mutex::new(Cursor {
            awaited_feed: None,
            barrier: None,
            feeds,
            position: cursor.into(),
            batch: None,
            is_requested: true,
            stream_counter: device.clone_stream_counter(),
            is_behind: false,
        }));
        let (sender, wake_ups) = watch::channel(());
        let weak_cursor = Arc::downgrade(&cursor);
        device.observe_changes(move |node| {
            let Some(cursor) = weak_cursor.upgrade() else { return true };
            let has_read = lock_cursor(&cursor).read_batch(node);
            has_read && sender.send(()).is_err()
        });
        Self { device, cursor, wake_ups }
    }

    /// Returns the next events. With no backlog it waits for a post in any tangle, so the list can be empty.
    /// Dropping the future loses no event.
    pub async fn receive_events(&mut self) -> Result<Vec<PostEvent>> {
        loop {
            self.wake_ups.mark_unchanged();
            let is_behind = {
                let mut cursor = lock_cursor(&self.cursor);
                if cursor.barrier.is_none()
                    && let Some(batch) = cursor.batch.take()
                {
                    cursor.is_requested = false;
                    return Ok(batch?.events);
                }
                cursor.is_requested = true;
                cursor.is_behind && cursor.barrier.is_none()
            };
            if is_behind {
                let cursor = self.cursor.clone();
                self.device.call(move |node, _| Ok(lock_cursor(&cursor).read_batch(node))).await?;
            } else {
                self.wake_ups.changed().await.map_err(|_| Error::ShutDown)?;
            }
        }
    }
}
