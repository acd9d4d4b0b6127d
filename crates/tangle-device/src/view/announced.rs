//! Remembers which messages of a deleted feed have had their `post` event. If the feed is downloaded again, their second
//! arrival is an update.
//!
//! A commit for each event would delay it, so the streams' progress is an unsynced value, which a power loss can revert.
//! A deletion therefore also records the messages from before the start, and the next reader's cursor tells which of
//! those it has had.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tangle_core::TangleId;
use tangle_store::{Arrival, Store};

use super::{EventKind, PostEvent};
use crate::node::values::{Setting, Table};
use crate::{DeviceNode, Result};

/// By feed, the highest sequence number of an event that a stream has read. It is unsynced.
const READ_SEQUENCES: Table<u64> = Table::new("read-events/1/");
/// The last sequence number before [`READ_SEQUENCES`] was kept. An earlier release may have sent any event up to it.
const UNTRACKED_SEQUENCE: Setting<u64> = Setting::new("untracked-events/1");
/// By deleted feed, until a stream reads that feed.
const UNREAD_DELETIONS: Table<Deletion> = Table::new("unread-deletions/1/");
/// The entries of one read of the arrival index.
const SCAN_ENTRY_COUNT: usize = 1024;

/// A message's ID prefix, and the big-endian sequence number of its `post` event. If damage took the ID, the prefix is
/// that of the signature.
type Record = [u8; 16];

#[derive(Serialize, Deserialize)]
struct Deletion {
    /// The deletion's own sequence number.
    sequence: u64,
    /// The records up to this sequence number are known to be read.
    read_sequence: u64,
}

/// A search for the arrivals of one feed. It keeps its progress while a read waits for the disk.
#[derive(Default)]
struct ArrivalScan {
    sequence: u64,
    arrivals: Vec<Arrival>,
}

pub(crate) struct AnnouncedMessages {
    /// The last sequence number at the start.
    initial_sequence: u64,
    unread_deletions: BTreeMap<TangleId, Deletion>,
    scans: BTreeMap<TangleId, ArrivalScan>,
    /// The number of feeds that were deleted since the start.
    pub(super) deletion_count: u64,
}

impl AnnouncedMessages {
    pub fn load(store: &mut Store) -> Self {
        if UNTRACKED_SEQUENCE.get(store).is_none() {
            UNTRACKED_SEQUENCE.put(store, &store.get_last_sequence());
        }
        let deletions = UNREAD_DELETIONS.list(store).into_iter();
        Self {
            initial_sequence: store.get_last_sequence(),
            unread_deletions: deletions.map(|(feed, deletion)| (TangleId::from_bytes(feed), deletion)).collect(),
            scans: BTreeMap::new(),
            deletion_count: 0,
        }
    }

    /// Takes a read of `feeds` from `cursor`. If it is the first since a deletion, the records that no stream has had are removed.
    pub(super) fn remove_unread_records(&mut self, store: &mut Store, cursor: u64, feeds: Option<&[TangleId]>) {
        let is_selected = |feed: &TangleId, _: &mut Deletion| feeds.is_none_or(|feeds| feeds.contains(feed));
        for (feed, deletion) in self.unread_deletions.extract_if(.., is_selected) {
            // A later cursor belongs to a stream that has skipped the history.
            let reached_sequence = if cursor < deletion.sequence { cursor } else { 0 };
            let read_sequence = deletion.read_sequence.max(reached_sequence);
            let records = get_records(store, &feed).iter().filter(|record| get_sequence(record) <= read_sequence);
            let records = records.copied().collect();
            put_records(store, &feed, records);
            UNREAD_DELETIONS.delete(store, &feed.0);
        }
    }

    /// Lists the arrivals of `feed`, at least up to `max_sequence`.
    fn list_arrivals(&mut self, store: &mut Store, feed: TangleId, max_sequence: u64) -> Result<Vec<Arrival>> {
        let mut scan = self.scans.remove(&feed).unwrap_or_default();
        while scan.sequence < max_sequence {
            let arrivals = match store.list_arrivals(scan.sequence, SCAN_ENTRY_COUNT).map_err(crate::Error::from) {
                Err(error) if error.is_loading() => {
                    self.scans.insert(feed, scan);
                    return Err(error);
                }
                result => result?,
            };
            let Some(last) = arrivals.last() else { break };
            scan.sequence = last.first_sequence + last.range.len() as u64 - 1;
            scan.arrivals.extend(arrivals.into_iter().filter(|arrival| arrival.tangle == feed));
        }
        Ok(scan.arrivals)
    }
}

impl DeviceNode {
    /// Drops `feed` from the store, and in the same commit records the messages that a stream may have read.
    pub(crate) fn drop_feed(&mut self, feed: TangleId) -> Result<()> {
        let identity = self.get_identity();
        let store = self.context.get_store_mut();
        let earlier_sequence = match self.announced.unread_deletions.get(&feed) {
            Some(deletion) => Some(deletion.read_sequence),
            None => get_records(store, &feed).iter().map(get_sequence).max(),
        };
        let read_sequence = READ_SEQUENCES.get_unsynced(store, &feed.0).max(earlier_sequence);
        let read_sequence = read_sequence.max(UNTRACKED_SEQUENCE.get(store)).unwrap_or(0);
        let max_sequence = read_sequence.max(self.announced.initial_sequence);
        let arrivals = self.announced.list_arrivals(store, feed, max_sequence)?;
        let messages = store.read_graph(&feed, |graph| {
            let entries = arrivals.iter().flat_map(|arrival| arrival.range.clone().zip(arrival.first_sequence..));
            let messages = entries.filter(|&(index, _)| index < graph.len() && graph.is_content(index));
            Vec::from_iter(messages.map(|(index, sequence)| (graph.get_id(index), sequence)))
        })?;
        let mut records = Vec::from_iter(messages.into_iter().filter_map(|(id, arrival_sequence)| {
            let sequence = super::deferred::find_event_sequence(store, &id, arrival_sequence)?;
            (sequence <= max_sequence).then(|| encode_record(id.get_prefix(), sequence))
        }));
        for (prefix, sequence) in super::deferred::list_lost_event_sequences(store, &feed) {
            records.extend((sequence <= max_sequence).then(|| encode_record(prefix, sequence)));
        }
        store.drop_tangle(&feed)?;
        if !records.is_empty() {
            records.extend_from_slice(get_records(store, &feed));
            records.sort_unstable();
            records.dedup_by(|later, first| later[..8] == first[..8]);
            put_records(store, &feed, records);
            // An identity log has no events, so this only takes a sequence number.
            for sequence in store.record_late_arrivals(&identity, &[0]) {
                let deletion = Deletion { sequence, read_sequence };
                UNREAD_DELETIONS.put(store, &feed.0, &deletion);
                self.announced.unread_deletions.insert(feed, deletion);
            }
        }
        self.deferred_events.delete_feed(store, &feed);
        self.announced.deletion_count += 1;
        Ok(())
    }

    pub(super) fn record_read_events(&mut self, events: &[PostEvent]) {
        let store = self.get_store_mut();
        for (feed, sequence) in BTreeMap::from_iter(events.iter().map(|event| (event.post.feed, event.sequence))) {
            if READ_SEQUENCES.get_unsynced(store, &feed.0) < Some(sequence) {
                READ_SEQUENCES.put_unsynced(store, &feed.0, &sequence);
            }
        }
    }

    /// Turns those `post` events into updates whose messages had one up to `max_sequence`, before `feed` was deleted.
    /// `signature_prefixes` ascends by the sequence numbers of `events`.
    pub(super) fn convert_repeated_events(
        &self,
        feed: &TangleId,
        max_sequence: u64,
        signature_prefixes: &[(u64, [u8; 8])],
        events: &mut [PostEvent],
    ) {
        let records = get_records(self.get_store(), feed);
        let is_recorded = |prefix: [u8; 8]| {
            let position = records.binary_search_by(|record| record[..8].cmp(&prefix));
            position.is_ok_and(|position| get_sequence(&records[position]) <= max_sequence)
        };
        for event in events.iter_mut().filter(|event| event.kind == EventKind::Post && !records.is_empty()) {
            let index = signature_prefixes.binary_search_by_key(&event.sequence, |(sequence, _)| *sequence);
            if is_recorded(event.post.id.get_prefix())
                || index.is_ok_and(|index| is_recorded(signature_prefixes[index].1))
            {
                event.kind = EventKind::Update;
            }
        }
    }
}

fn encode_record(id_prefix: [u8; 8], sequence: u64) -> Record {
    (u128::from(u64::from_be_bytes(id_prefix)) << 64 | u128::from(sequence)).to_be_bytes()
}

fn get_sequence(record: &Record) -> u64 {
    u128::from_be_bytes(*record) as u64
}

fn get_records<'a>(store: &'a Store, feed: &TangleId) -> &'a [Record] {
    store.get_value(&build_key(feed)).unwrap_or_default().as_chunks().0
}

/// `records` ascend.
fn put_records(store: &mut Store, feed: &TangleId, records: Vec<Record>) {
    match records.is_empty() {
        true => store.delete_value(&build_key(feed)),
        false => store.put_value(&build_key(feed), records.into_flattened()),
    }
}

fn build_key(feed: &TangleId) -> Vec<u8> {
    [b"announced-messages/1/".as_slice(), &feed.0].concat()
}
