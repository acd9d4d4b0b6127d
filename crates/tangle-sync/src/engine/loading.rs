//! Keeping a tangle's channels waiting while a job loads its graph.

use bytes::Bytes;
use foldhash::HashMap;
use tangle_core::TangleId;
use tangle_store::Store;

use super::state::{Channel, ChannelKey, Phase};
use super::types::Admission;
use super::{ChannelError, Engine};
use crate::limits::MAX_INBOX_BYTES;
use crate::message::{ChannelMessage, Reader, shorten_digest};
use crate::node::Io;

#[derive(Default)]
pub(super) struct ParkedMessages {
    /// In arrival order. A tangle has an entry only while its load is in flight.
    messages: HashMap<TangleId, Vec<(ChannelKey, Bytes)>>,
    byte_count: usize,
    /// The tangles whose loads have ended, until `resume_loaded_tangles`.
    pub loaded_tangles: Vec<TangleId>,
}

fn get_size(body: &Bytes) -> usize {
    size_of::<(ChannelKey, Bytes)>() + body.len()
}

/// Returns whether the channel's deferred `Open` can be answered without a long load. Otherwise it starts that load.
pub(super) fn prepare_answer(store: &mut Store, channel: &Channel) -> bool {
    let (tangle, Phase::Deferred(open)) = (&channel.tangle, &channel.phase) else { return true };
    if !store.is_slow_to_load(tangle) {
        return true;
    }
    let is_unchanged = store.refresh_checkpoint(tangle).is_some_and(|checkpoint| {
        checkpoint.count == open.count && shorten_digest(&checkpoint.digest, &open.salt) == open.digest
    });
    let knows_access = match &channel.reader {
        Reader::Key(principal) => store.was_reader_at_eviction(tangle, principal),
        Reader::Relay | Reader::RevokedKey { .. } => true,
    };
    (is_unchanged && knows_access) || store.request_graph(tangle)
}

impl Engine {
    /// Keeps the message `body` if it needs a graph that is still loading, or follows such a message. Returns whether
    /// it did.
    pub(super) fn park_message(&mut self, key: ChannelKey, body: &Bytes) -> Result<bool, ChannelError> {
        let Some(tangle) = self.channels.get(&key).map(|channel| &channel.tangle) else { return Ok(false) };
        let needs_graph = || {
            use ChannelMessage::{BroadcastPosts, Fetch, Posts, Reconcile};
            matches!(ChannelMessage::decode(body), Ok(Posts { .. } | BroadcastPosts(_) | Reconcile(_) | Fetch(_)))
        };
        let must_wait = self.parked.messages.contains_key(tangle)
            || (self.store.is_slow_to_load(tangle) && needs_graph() && !self.store.request_graph(tangle));
        if must_wait {
            if self.parked.byte_count >= MAX_INBOX_BYTES {
                return Err(ChannelError::InboxLimit(self.parked.byte_count));
            }
            self.parked.byte_count += get_size(body);
            self.parked.messages.entry(*tangle).or_default().push((key, body.clone()));
        }
        Ok(must_wait)
    }

    pub(super) fn resume_loaded_tangles(&mut self, io: &mut dyn Io, admission: &mut Admission) {
        for tangle in std::mem::take(&mut self.parked.loaded_tangles) {
            let keys: Vec<_> =
                self.subscribers.get(&tangle).into_iter().flat_map(|all| &all.channels).copied().collect();
            for key in keys {
                self.run_or_abort(io, key, |engine, io| engine.answer_open(io, key));
                self.schedule_channel(key);
            }
            for (key, body) in self.parked.messages.remove(&tangle).unwrap_or_default() {
                self.parked.byte_count -= get_size(&body);
                if self.channels.contains_key(&key) || self.idle_channels.contains_key(&key) {
                    self.run_or_abort(io, key, |engine, io| engine.dispatch_message(io, key, &body, admission));
                }
            }
        }
    }
}
