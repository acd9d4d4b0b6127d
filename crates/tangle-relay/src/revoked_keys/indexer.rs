//! Finding the keys that the identity logs of this relay revoke.

use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use indexmap::IndexSet;
use tangle_core::{Graph, Kind, TangleId};
use tangle_store::Store;

use super::filter::Bucket;
use crate::limits::{INDEXED_LOGS_PER_TICK, INDEXED_SEQUENCE_SAVE_INTERVAL};
use crate::values::{read_value, write_value};

/// The value is the arrival sequence number up to which the stored filter has all revocations of the store.
const INDEXED_SEQUENCE_KEY: &[u8] = b"relay/revoked_keys/indexed_sequence";

pub(super) struct Indexer {
    /// The tangles that may have revocations that the filter lacks. The last is read first.
    backlog: IndexSet<TangleId, foldhash::fast::RandomState>,
    save_time: Duration,
}

impl Indexer {
    pub fn load(store: &Store) -> Self {
        let sequence: Option<u64> = read_value(store, INDEXED_SEQUENCE_KEY);
        let tangles = store.list_tangles().into_iter().filter(|tangle| Some(store.get_last_arrival(tangle)) > sequence);
        Self { backlog: tangles.collect(), save_time: Duration::ZERO }
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Returns the keys that the entries `range` revoke. If that needs the disk, `tangle` joins the backlog.
    pub fn read_revocations(&mut self, store: &mut Store, tangle: &TangleId, range: Range<u32>) -> Vec<Bucket> {
        let list_buckets = |graph: &Graph| {
            let end_index = if graph.is_feed() { 0 } else { range.end.min(graph.len()) };
            let mut buckets = Vec::new();
            for post in graph.iterate_control_posts(range.start.min(end_index)..end_index) {
                if let Kind::RevokeKey { keys } = post.kind() {
                    buckets.extend(keys.iter().map(|key| Bucket::from_key(tangle, key)));
                }
            }
            buckets
        };
        let Poll::Ready(Ok(buckets)) = store.try_read(|store| store.read_graph(tangle, list_buckets)) else {
            self.backlog.insert(*tangle);
            return Vec::new();
        };
        buckets
    }

    /// Reads all of `tangle` if it is in the backlog.
    pub fn resume_tangle(&mut self, store: &mut Store, tangle: &TangleId) -> Vec<Bucket> {
        if self.backlog.swap_remove(tangle) { self.read_revocations(store, tangle, 0..u32::MAX) } else { Vec::new() }
    }

    /// Runs once a tick.
    pub fn advance_backlog(&mut self, store: &mut Store, now: Duration) -> Vec<Bucket> {
        if !self.has_backlog() && now >= self.save_time {
            self.save_time = now + INDEXED_SEQUENCE_SAVE_INTERVAL;
            write_value(store, INDEXED_SEQUENCE_KEY, &store.get_last_sequence());
        }
        let tangles: Vec<_> = self.backlog.iter().rev().take(INDEXED_LOGS_PER_TICK).copied().collect();
        tangles.iter().flat_map(|tangle| self.resume_tangle(store, tangle)).collect()
    }
}
