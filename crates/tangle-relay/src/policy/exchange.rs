//! Anti-entropy for one [`Table`]: relays compare digests, and pull the buckets that differ from one relay at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_store::{BarrierId, Store};

use super::PolicyMessage;
use super::table::{Layout, Table};
use crate::context::Context;
use crate::limits::{FILTER_PULL_TIMEOUT, TABLE_PAGE_BYTES};
use crate::message::RelayMessage;
use crate::placement::RelayId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TableMessage {
    Digest(u64),
    /// Asks for the buckets from `first_index` on whose digests are not `digests`.
    Pull {
        first_index: u16,
        digests: BTreeMap<u16, u64>,
    },
    /// Answers `Pull`. With `next_index`, further buckets differ.
    Page {
        records: Bytes,
        next_index: Option<u16>,
    },
    /// The records that the sender has created.
    Push(Bytes),
}

pub(super) struct Exchange {
    pub table: Table,
    wrap_message: fn(TableMessage) -> PolicyMessage,
    /// The connected relays whose tables may have records that this one lacks, with their digests if those have arrived.
    sources: BTreeMap<RelayId, Option<u64>>,
    pull: Option<Pull>,
    /// The source of the last pull. Sources take turns, so that a silent one delays no other.
    last_source: RelayId,
    /// The connected relays whose tables this one has not merged since their connections began.
    unmerged_relays: BTreeSet<RelayId>,
    /// The relays whose tables this one has merged since it was loaded.
    merged_relays: BTreeSet<RelayId>,
    /// The digest of the table when it was loaded, or when the last barrier was requested.
    flushed_digest: u64,
    /// The barrier after which all tables that have left `unmerged_relays` are durable.
    barrier: Option<BarrierId>,
}

struct Pull {
    source: RelayId,
    /// The source's digest before the pull began.
    digest: Option<u64>,
    deadline: Duration,
    /// Whether the last page has arrived.
    is_finished: bool,
}

impl Exchange {
    pub fn load(store: &Store, layout: &'static Layout, wrap_message: fn(TableMessage) -> PolicyMessage) -> Self {
        let table = Table::load(store, layout);
        let (sources, pull, unmerged_relays, merged_relays, barrier) = Default::default();
        let (last_source, flushed_digest) = (RelayId::LOCAL, table.digest);
        Self {
            table,
            wrap_message,
            sources,
            pull,
            last_source,
            unmerged_relays,
            merged_relays,
            flushed_digest,
            barrier,
        }
    }

    /// A relay of 5e1c89f8 sends no digest of an empty table, so a pull follows unless an equal digest arrives first.
    pub fn add_relay(&mut self, relay: RelayId) {
        self.sources.entry(relay).or_default();
        self.unmerged_relays.insert(relay);
    }

    pub fn remove_relay(&mut self, relay: RelayId) {
        self.sources.remove(&relay);
        self.unmerged_relays.remove(&relay);
        self.pull.take_if(|pull| pull.source == relay);
    }

    /// Tells whether the disk has all that the connected `relay` had when its connection began.
    pub fn has_durable_copy(&self, relay: RelayId) -> bool {
        self.barrier.is_none() && !self.unmerged_relays.contains(&relay)
    }

    /// Tells whether a connected relay's table was never merged since the start, which may have been with an empty disk.
    pub fn is_refilling(&self) -> bool {
        !self.unmerged_relays.is_subset(&self.merged_relays)
    }

    pub fn handle_barrier(&mut self, reached: BarrierId) {
        self.barrier.take_if(|barrier| *barrier <= reached);
    }

    fn create_message(&self, message: TableMessage) -> RelayMessage {
        RelayMessage::Policy((self.wrap_message)(message))
    }

    pub fn send_digest(&self, context: &mut Context, relay: RelayId) {
        if self.table.record_count > 0 || self.unmerged_relays.contains(&relay) {
            context.send_to_relay(relay, &self.create_message(TableMessage::Digest(self.table.digest)));
        }
    }

    pub fn push_records(&self, context: &mut Context, records: &[u8]) {
        let record_bytes = self.table.layout.record_bytes;
        for chunk in records.chunks(TABLE_PAGE_BYTES / record_bytes * record_bytes) {
            context.mesh.send_to_all(context.io, &self.create_message(TableMessage::Push(chunk.to_vec().into())));
        }
    }

    /// Returns the records of `message`, which the caller merges before it calls [`Self::continue_pulls`].
    pub fn handle_message(&mut self, context: &mut Context, relay: RelayId, message: TableMessage) -> Bytes {
        match message {
            TableMessage::Digest(digest) => _ = self.sources.insert(relay, Some(digest)),
            TableMessage::Pull { first_index, digests } => {
                let store = context.engine.get_store();
                let (records, next_index) = self.table.read_difference(store, first_index, &digests, TABLE_PAGE_BYTES);
                let page = TableMessage::Page { records: records.into(), next_index };
                context.send_to_relay(relay, &self.create_message(page));
            }
            TableMessage::Page { records, next_index } => {
                if let Some(pull) = self.pull.as_mut().filter(|pull| pull.source == relay) {
                    match next_index {
                        Some(index) => self.send_pull(context, index),
                        None => pull.is_finished = true,
                    }
                }
                return records;
            }
            TableMessage::Push(records) => return records,
        }
        Bytes::new()
    }

    /// Runs once a tick.
    pub fn start_pull(&mut self, context: &mut Context) {
        self.pull.take_if(|pull| pull.deadline <= context.now.monotonic);
        self.remove_merged_sources(context.engine.get_store_mut());
        self.pull_next_source(context, |_| true);
    }

    /// Runs after each message. Unless `is_urgent` or a relay is unmerged, a new pull waits for the next tick, since
    /// pushed records may make it needless. So does a source whose digest may be on its way.
    pub fn continue_pulls(&mut self, context: &mut Context, is_urgent: bool) {
        self.remove_merged_sources(context.engine.get_store_mut());
        if is_urgent || !self.unmerged_relays.is_empty() {
            self.pull_next_source(context, |digest| digest.is_some());
        }
    }

    /// Removes the sources that have this table, or the one that the finished pull has copied.
    fn remove_merged_sources(&mut self, store: &mut Store) {
        let finished = self.pull.take_if(|pull| pull.is_finished);
        let digests = [Some(self.table.digest), finished.as_ref().and_then(|pull| pull.digest)];
        let sources = self.sources.extract_if(.., |_, digest| digest.is_some() && digests.contains(digest));
        let mut relays = Vec::from_iter(sources.map(|(relay, _)| relay));
        if let Some(Pull { source, .. }) = finished {
            // A digest that has arrived during the pull may be of a later table.
            if self.sources.get(&source) == Some(&None) {
                self.sources.remove(&source);
            }
            relays.push(source);
        }
        relays.retain(|relay| self.unmerged_relays.remove(relay));
        if !relays.is_empty() && self.flushed_digest != self.table.digest {
            (self.barrier, self.flushed_digest) = (Some(store.request_barrier()), self.table.digest);
        }
        self.merged_relays.extend(relays);
    }

    fn pull_next_source(&mut self, context: &mut Context, is_due: fn(Option<u64>) -> bool) {
        let sources = self.sources.iter().filter(|(_, digest)| is_due(**digest));
        if self.pull.is_none()
            && let Some((&source, &digest)) = sources.min_by_key(|(relay, _)| **relay <= self.last_source)
        {
            self.last_source = source;
            self.pull = Some(Pull { source, digest, deadline: context.now.monotonic, is_finished: false });
            self.send_pull(context, 0);
        }
    }

    fn send_pull(&mut self, context: &mut Context, first_index: u16) {
        let digests = self.table.digests.range(first_index..).map(|(index, digest)| (*index, *digest)).collect();
        let message = self.create_message(TableMessage::Pull { first_index, digests });
        if let Some(pull) = &mut self.pull {
            pull.deadline = context.now.monotonic + FILTER_PULL_TIMEOUT;
            context.send_to_relay(pull.source, &message);
        }
    }
}
