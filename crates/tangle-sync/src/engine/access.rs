//! The read check. Every log index passes it on its way into a channel's queue.

use std::ops::Range;

use tangle_core::{ReadAccess, TangleId};
use tangle_store::{Store, StoreError};

use super::state::{ChannelKey, Delivery, Scope};
use super::{ChannelError, Engine};
use crate::message::{ChannelId, CloseReason, Reader};
use crate::node::{ConnectionId, Io};

impl Engine {
    /// Makes a channel that was opened or accepted since the last flush send no posts. Its `Synced` has `Access::None`.
    pub fn set_receive_only(&mut self, io: &mut dyn Io, id: ChannelId) {
        let Some(key) = self.find_channel(id) else { return };
        if let Some(channel) = self.channels.get_mut(&key) {
            channel.scope = Scope::Nothing;
        }
        self.run_or_abort(io, key, |engine, io| engine.update_access(io, key));
    }

    /// Replaces the reader of every channel of `connection`, as after a revocation of the peer's key.
    pub fn set_reader(&mut self, io: &mut dyn Io, connection: ConnectionId, reader: &Reader) {
        let keys = self.connections.get(&connection).into_iter().flat_map(|state| state.channels.values());
        for key in keys.copied().collect::<Vec<_>>() {
            self.run_or_abort(io, key, |engine, io| {
                if let Some(channel) = engine.channels.get_mut(&key) {
                    channel.reader = reader.clone();
                }
                engine.update_access(io, key)
            });
        }
    }

    /// Repeats the read check of a channel, and moves entries between its queue and its withheld ones accordingly.
    pub(super) fn update_access(&mut self, io: &mut dyn Io, key: ChannelKey) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key) else { return Ok(()) };
        let access = match channel.scope {
            Scope::Nothing => ReadAccess::None,
            Scope::Revocation(index) => ReadAccess::Past(vec![index]),
            Scope::Readable => get_read_access(&mut self.store, &channel.tangle, &channel.reader)?,
        };
        // A crash would undo such a grant, but not what it had let the peer read. Its commit repeats this check.
        let is_pending = access != channel.access
            && channel.access != ReadAccess::Full
            && matches!(&channel.reader, Reader::Key(key) if self.store.has_uncommitted_grant(&channel.tangle, &key.identity));
        let was_pending = std::mem::replace(&mut channel.is_access_pending, is_pending);
        if is_pending || (access == channel.access && !was_pending) {
            return Ok(());
        }
        if channel.delivery == Delivery::Broadcast {
            // Only a `Close` makes the gateway stop copying broadcasts to this channel.
            self.abort_channel(io, key, CloseReason::Resync);
            return Ok(());
        }
        channel.access = access;
        let outbound = &mut channel.outbound;
        if !outbound.withheld.is_empty() {
            outbound.queue = std::mem::take(&mut outbound.queue).union(std::mem::take(&mut outbound.withheld));
        }
        outbound.synced_index = outbound.cursor;
        self.filter_queue(key)?;
        self.schedule_channel(key);
        Ok(())
    }

    /// Withholds the queued entries that the peer may not read.
    pub(super) fn filter_queue(&mut self, key: ChannelKey) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key) else { return Ok(()) };
        let outbound = &mut channel.outbound;
        let Some(front) = outbound.queue.get_front() else { return Ok(()) };
        let allowed = match &channel.access {
            ReadAccess::Full => return Ok(()),
            ReadAccess::Past(revocations) if may_read_from(&channel.access, front.start) => {
                let graph = self.store.get_graph(&channel.tangle)?;
                graph.map(|graph| graph.list_causal_past(revocations)).unwrap_or_default()
            }
            ReadAccess::Past(_) | ReadAccess::None => Vec::new(),
        };
        let (inside, outside) = std::mem::take(&mut outbound.queue).partition(&allowed);
        outbound.queue = inside;
        outbound.withheld = std::mem::take(&mut outbound.withheld).union(outside);
        Ok(())
    }

    /// Queues newly committed entries, or withholds them.
    pub(super) fn enqueue_range(&mut self, key: ChannelKey, range: Range<u32>) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key) else { return Ok(()) };
        if may_read_from(&channel.access, range.start) {
            channel.outbound.queue.push(range);
            self.filter_queue(key)?;
            self.schedule_channel(key);
        } else {
            channel.outbound.withheld.push(range);
        }
        Ok(())
    }
}

/// Tells whether `access` can cover any entry at or after `index`.
fn may_read_from(access: &ReadAccess, index: u32) -> bool {
    match access {
        ReadAccess::Full => true,
        ReadAccess::Past(revocations) => revocations.iter().any(|&revocation| revocation >= index),
        ReadAccess::None => false,
    }
}

fn get_read_access(store: &mut Store, tangle: &TangleId, reader: &Reader) -> Result<ReadAccess, StoreError> {
    Ok(match reader {
        Reader::Relay => ReadAccess::Full,
        Reader::Key(principal) => store.get_read_access(tangle, principal)?,
        Reader::RevokedKey { identity, .. } if identity == tangle => ReadAccess::Full,
        Reader::RevokedKey { .. } => ReadAccess::None,
    })
}
