//! Every relay's `filter` of the whole network's revoked keys, by which it authenticates a device while the homes of
//! that device's identity log are unreachable.
//!
//! A relay sends the revocations that its `indexer` finds to all others. Relays also compare digests, and pull the
//! buckets that differ from one relay at a time.

mod filter;
mod indexer;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_store::{Store, StoreEvent};

pub(crate) use self::filter::may_be_revoked;
use self::filter::{Bucket, Filter};
use self::indexer::Indexer;
use crate::context::Context;
use crate::limits::{FILTER_COMPARISON_INTERVAL, FILTER_PULL_TIMEOUT, MAX_MESSAGE_BUCKETS};
use crate::message::RelayMessage;
use crate::placement::RelayId;

/// Present if the filter descends from one that has existed since the start of the network.
const COMPLETE_KEY: &[u8] = b"relay/revoked_keys/is_complete";

pub(crate) fn is_filter_complete(store: &Store) -> bool {
    store.get_value(COMPLETE_KEY).is_some()
}

pub(crate) fn set_filter_complete(store: &mut Store, is_complete: bool) {
    if is_complete { store.put_value(COMPLETE_KEY, vec![1]) } else { store.delete_value(COMPLETE_KEY) }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FilterMessage {
    Summary {
        digest: u64,
        is_complete: bool,
    },
    /// Asks for the buckets from `first_index` on whose digests are not `digests`.
    Pull {
        first_index: u16,
        digests: BTreeMap<u16, u64>,
    },
    Buckets(Vec<Bucket>),
    /// Follows the `Buckets` that answer a `Pull`. With `next_index`, further ones differ.
    PullEnd {
        next_index: Option<u16>,
        is_complete: bool,
    },
}

pub(crate) struct RevokedKeys {
    filter: Filter,
    indexer: Indexer,
    /// The relays whose filters differed from this one, with their digests.
    sources: BTreeMap<RelayId, u64>,
    /// The source and the deadline of the running pull.
    pull: Option<(RelayId, Duration)>,
    comparison_time: Duration,
    comparison_count: usize,
    /// Whether the filter has had all of another relay's since this relay started.
    has_merged_filter: bool,
}

impl RevokedKeys {
    pub fn load(store: &Store) -> Self {
        let (sources, pull, comparison_time, comparison_count) = Default::default();
        Self {
            filter: Filter::load(store),
            indexer: Indexer::load(store),
            sources,
            pull,
            comparison_time,
            comparison_count,
            has_merged_filter: false,
        }
    }

    pub fn has_merged_filter(&self) -> bool {
        self.has_merged_filter
    }

    pub fn compute_digest(&self) -> u64 {
        self.filter.compute_digest()
    }

    pub fn send_summary(&self, context: &mut Context, relay: RelayId) {
        let is_complete = is_filter_complete(context.engine.get_store());
        send_message(context, relay, FilterMessage::Summary { digest: self.filter.compute_digest(), is_complete });
    }

    pub fn handle_store_event(&mut self, context: &mut Context, event: &StoreEvent) {
        let store = context.engine.get_store_mut();
        let buckets = match event {
            StoreEvent::Committed { tangle, range, .. } => self.indexer.read_revocations(store, tangle, range.clone()),
            StoreEvent::Loaded { tangle } => self.indexer.resume_tangle(store, tangle),
            _ => return,
        };
        self.publish_buckets(context, buckets);
    }

    fn publish_buckets(&mut self, context: &mut Context, mut buckets: Vec<Bucket>) {
        buckets.retain(|bucket| self.filter.merge_bucket(context.engine.get_store_mut(), bucket));
        for chunk in buckets.chunks(MAX_MESSAGE_BUCKETS) {
            let message = RelayMessage::RevokedKeys(FilterMessage::Buckets(chunk.to_vec()));
            context.mesh.send_to_all(context.io, &message);
        }
    }

    pub fn handle_message(&mut self, context: &mut Context, relay: RelayId, message: FilterMessage) {
        let store = context.engine.get_store_mut();
        match message {
            FilterMessage::Summary { digest, .. } if digest != self.filter.compute_digest() => {
                _ = self.sources.insert(relay, digest)
            }
            FilterMessage::Summary { is_complete, .. } => self.finish_merge(context, is_complete),
            FilterMessage::Pull { first_index, digests } => self.answer_pull(context, relay, first_index, &digests),
            FilterMessage::Buckets(buckets) => {
                buckets.iter().for_each(|bucket| _ = self.filter.merge_bucket(store, bucket))
            }
            FilterMessage::PullEnd { next_index, is_complete } => {
                match (self.pull.take_if(|(source, _)| *source == relay), next_index) {
                    (Some(_), Some(index)) => self.send_pull(context, relay, index),
                    (Some(_), None) => self.finish_merge(context, is_complete),
                    (None, _) => {}
                }
            }
        }
        self.start_pull(context);
    }

    fn finish_merge(&mut self, context: &mut Context, is_complete: bool) {
        self.has_merged_filter = true;
        self.inherit_completeness(context, is_complete);
    }

    fn inherit_completeness(&self, context: &mut Context, is_complete: bool) {
        if is_complete && !is_filter_complete(context.engine.get_store()) {
            set_filter_complete(context.engine.get_store_mut(), true);
            context.mesh.list_other_relays().for_each(|relay| self.send_summary(context, relay));
        }
    }

    fn start_pull(&mut self, context: &mut Context) {
        let is_connected = |relay| context.mesh.get_connection(relay).is_some();
        self.pull.take_if(|(source, deadline)| !is_connected(*source) || *deadline <= context.now.monotonic);
        let is_due = |&(relay, digest): &(RelayId, u64)| is_connected(relay) && digest != self.filter.compute_digest();
        if self.pull.is_none()
            && let Some((source, _)) = std::iter::from_fn(|| self.sources.pop_first()).find(is_due)
        {
            self.send_pull(context, source, 0);
        }
    }

    fn send_pull(&mut self, context: &mut Context, source: RelayId, first_index: u16) {
        self.pull = Some((source, context.now.monotonic + FILTER_PULL_TIMEOUT));
        send_message(context, source, FilterMessage::Pull { first_index, digests: self.filter.digests.clone() });
    }

    fn answer_pull(&self, context: &mut Context, relay: RelayId, first_index: u16, digests: &BTreeMap<u16, u64>) {
        let store = context.engine.get_store();
        let differing =
            self.filter.digests.range(first_index..).filter(|&(index, own)| digests.get(index) != Some(own));
        let mut indexes = differing.map(|(index, _)| *index);
        let buckets = indexes.by_ref().take(MAX_MESSAGE_BUCKETS).map(|index| Bucket::load(store, index)).collect();
        let end = FilterMessage::PullEnd { next_index: indexes.next(), is_complete: is_filter_complete(store) };
        send_message(context, relay, FilterMessage::Buckets(buckets));
        send_message(context, relay, end);
    }

    /// A relay with a complete store has met a home of every identity log, so its filter is complete after the pulls.
    pub fn handle_tick(&mut self, context: &mut Context, is_store_complete: impl FnOnce(&Context) -> bool) {
        let now = context.now.monotonic;
        let buckets = self.indexer.advance_backlog(context.engine.get_store_mut(), now);
        self.publish_buckets(context, buckets);
        self.start_pull(context);
        if self.pull.is_none() && !self.indexer.has_backlog() && !is_filter_complete(context.engine.get_store()) {
            let is_complete = is_store_complete(context);
            self.inherit_completeness(context, is_complete);
        }
        // This carries revocations around a cut connection.
        if now >= self.comparison_time {
            (self.comparison_time, self.comparison_count) =
                (now + FILTER_COMPARISON_INTERVAL, self.comparison_count + 1);
            let mesh = &*context.mesh;
            let peers: Vec<_> = mesh.list_peers().filter(|&relay| mesh.get_connection(relay).is_some()).collect();
            let offset = usize::from(mesh.get_key(RelayId::LOCAL).0[0]) + self.comparison_count;
            if let Some(index) = offset.checked_rem(peers.len()) {
                self.send_summary(context, peers[index]);
            }
        }
    }
}

fn send_message(context: &mut Context, relay: RelayId, message: FilterMessage) {
    context.send_to_relay(relay, &RelayMessage::RevokedKeys(message));
}
