//! Anti-entropy for one [`Table`]: relays compare digests, and pull the buckets that differ from one relay at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_store::Store;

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
    /// The relays whose tables differed from this one, with their digests.
    sources: BTreeMap<RelayId, u64>,
    /// The source and the deadline of the running pull.
    pull: Option<(RelayId, Duration)>,
}

impl Exchange {
    pub fn load(store: &Store, layout: &'static Layout, wrap_message: fn(TableMessage) -> PolicyMessage) -> Self {
        Self { table: Table::load(store, layout), wrap_message, sources: BTreeMap::new(), pull: None }
    }

    fn create_message(&self, message: TableMessage) -> RelayMessage {
        RelayMessage::Policy((self.wrap_message)(message))
    }

    pub fn send_digest(&self, context: &mut Context, relay: RelayId) {
        if self.table.record_count > 0 {
            context.send_to_relay(relay, &self.create_message(TableMessage::Digest(self.table.digest)));
        }
    }

    pub fn push_records(&self, context: &mut Context, records: &[u8]) {
        let record_bytes = self.table.layout.record_bytes;
        for chunk in records.chunks(TABLE_PAGE_BYTES / record_bytes * record_bytes) {
            context.mesh.send_to_all(context.io, &self.create_message(TableMessage::Push(chunk.to_vec().into())));
        }
    }

    /// Returns the records of `message`, which the caller merges.
    pub fn handle_message(&mut self, context: &mut Context, relay: RelayId, message: TableMessage) -> Bytes {
        match message {
            TableMessage::Digest(digest) => _ = self.sources.insert(relay, digest),
            TableMessage::Pull { first_index, digests } => {
                let store = context.engine.get_store();
                let (records, next_index) = self.table.read_difference(store, first_index, &digests, TABLE_PAGE_BYTES);
                let page = TableMessage::Page { records: records.into(), next_index };
                context.send_to_relay(relay, &self.create_message(page));
            }
            TableMessage::Page { records, next_index } => {
                if let (Some(_), Some(index)) = (self.pull.take_if(|(source, _)| *source == relay), next_index) {
                    self.send_pull(context, relay, index);
                }
                return records;
            }
            TableMessage::Push(records) => return records,
        }
        Bytes::new()
    }

    /// Runs once a tick.
    pub fn start_pull(&mut self, context: &mut Context) {
        let is_connected = |relay| context.mesh.get_connection(relay).is_some();
        self.pull.take_if(|(source, deadline)| !is_connected(*source) || *deadline <= context.now.monotonic);
        self.sources.retain(|&relay, digest| is_connected(relay) && *digest != self.table.digest);
        if self.pull.is_none()
            && let Some((source, digest)) = self.sources.pop_first()
        {
            self.sources.retain(|_, other| *other != digest);
            self.send_pull(context, source, 0);
        }
    }

    fn send_pull(&mut self, context: &mut Context, source: RelayId, first_index: u16) {
        self.pull = Some((source, context.now.monotonic + FILTER_PULL_TIMEOUT));
        let digests = self.table.digests.range(first_index..).map(|(index, digest)| (*index, *digest)).collect();
        context.send_to_relay(source, &self.create_message(TableMessage::Pull { first_index, digests }));
    }
}
