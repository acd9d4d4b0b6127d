//! Remembers which messages of a deleted feed have had their `post` event. If the feed is downloaded again, their second
//! arrival is an update.
//!
//! Each client's cursor tells which of them it has had. A cursor that began after the deletion, or that is a bare sequence
//! number, counts as having had what any stream has read. A commit for each event would delay it, so that progress is an
//! unsynced value, which a power loss can revert. A deletion therefore also records the messages from before the start.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tangle_core::{PostId, TangleId};
use tangle_store::{Arrival, InterruptedDrop, Store};

use super::renumbered::Renumberings;
use super::{EventCursor, EventKind, PostEvent};
use crate::node::values::{self, Setting, Table};
use crate::{DeviceNode, Result};

/// By feed, the highest sequence number of an event that a stream has read. It is unsynced.
const READ_SEQUENCES: Table<u64> = Table::new("read-events/1/");
/// The last sequence number before [`READ_SEQUENCES`] was kept. An earlier release may have sent any event up to it.
const UNTRACKED_SEQUENCE: Setting<u64> = Setting::new("untracked-events/1");
/// By feed, oldest first.
const DELETIONS: Table<Vec<Deletion>> = Table::new("feed-deletions/1/");
/// By feed, the `sequence` and `read_sequence` of a deletion that no stream of an earlier release has passed.
const UNREAD_DELETIONS: Table<(u64, u64)> = Table::new("unread-deletions/1/");
/// Followed by a feed. The value is its [`Record`]s, ascending.
const RECORDS_PREFIX: &[u8] = b"announced-messages/1/";
/// The entries of one read of the arrival index.
const SCAN_ENTRY_COUNT: usize = 1024;

/// A message's ID prefix, and the big-endian sequence number of its `post` event. If damage took the ID, the prefix is
/// that of the signature.
pub(super) type Record = [u8; 16];

#[derive(Serialize, Deserialize)]
struct Deletion {
    /// The deletion's own sequence number.
    sequence: u64,
    /// The records up to this sequence number are known to be read.
    read_sequence: u64,
    /// The highest sequence number among its records.
    last_sequence: u64,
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
    deletions: BTreeMap<TangleId, Vec<Deletion>>,
    scans: BTreeMap<TangleId, ArrivalScan>,
    pub(super) renumberings: Renumberings,
}

impl AnnouncedMessages {
    pub fn load(store: &mut Store) -> Self {
        if UNTRACKED_SEQUENCE.get(store).is_none() {
            UNTRACKED_SEQUENCE.put(store, &store.get_last_sequence());
        }
        migrate_deletions(store);
        let deletions = DELETIONS.list(store).into_iter();
        Self {
            initial_sequence: store.get_last_sequence(),
            deletions: deletions.map(|(feed, deletions)| (TangleId::from_bytes(feed), deletions)).collect(),
            scans: BTreeMap::new(),
            renumberings: Renumberings::load(store),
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
        let store = self.context.get_store_mut();
        let read_sequence = READ_SEQUENCES.get_unsynced(store, &feed.0).max(UNTRACKED_SEQUENCE.get(store)).unwrap_or(0);
        let max_sequence = read_sequence.max(self.announced.initial_sequence);
        let arrivals = self.announced.list_arrivals(store, feed, max_sequence)?;
        let messages = store.read_graph(&feed, |graph| {
            let entries = arrivals.iter().flat_map(|arrival| arrival.range.clone().zip(arrival.first_sequence..));
            let messages = entries.filter(|&(index, _)| index < graph.len() && graph.is_content(index));
            Vec::from_iter(messages.map(|(index, sequence)| (graph.get_id(index), sequence)))
        })?;
        let records = list_records(store, messages, store.list_lost_sequences(&feed), max_sequence);
        match records.is_empty() {
            true => store.drop_tangle(&feed)?,
            false => store.drop_annotated_tangle(&feed, values::encode_record(&(read_sequence, max_sequence)))?,
        }
        self.record_deletion(feed, records, read_sequence);
        Ok(())
    }

    /// Records the messages of the feeds that were dropped on a full disk, just before a crash.
    pub(crate) fn complete_interrupted_drops(&mut self) -> Result<()> {
        for InterruptedDrop { tangle, annotation, messages, lost_sequences } in
            self.get_store_mut().take_interrupted_drops()?
        {
            let (read_sequence, max_sequence) = postcard::from_bytes(&annotation).unwrap_or_default();
            let records = list_records(self.get_store(), messages, lost_sequences, max_sequence);
            self.record_deletion(tangle, records, read_sequence);
        }
        Ok(())
    }

    fn record_deletion(&mut self, feed: TangleId, mut records: Vec<Record>, read_sequence: u64) {
        let (identity, store) = (self.get_identity(), self.context.get_store_mut());
        // An identity log has no events, so its late arrival only takes a sequence number.
        if let Some(last_sequence) = records.iter().map(get_sequence).max()
            && let [sequence] = store.record_late_arrivals(&identity, &[0])[..]
        {
            records.extend_from_slice(get_records(store, &feed));
            records.sort_unstable();
            store.put_value(&build_key(&feed), records.into_flattened());
            let deletions = self.announced.deletions.entry(feed).or_default();
            deletions.push(Deletion { sequence, read_sequence, last_sequence });
            DELETIONS.put(store, &feed.0, deletions);
        }
        self.deferred_events.delete_feed(store, &feed);
    }

    /// Retires the sequence numbers of the missing messages that a client at `after_sequence` is about to pass.
    pub(super) fn renumber_lost_messages(&mut self, after_sequence: u64) {
        let (identity, store) = (self.get_identity(), self.context.get_store_mut());
        for (feed, mut messages) in store.renumber_lost_posts(after_sequence) {
            let deferred_prefixes = super::deferred::list_deferred_prefixes(store);
            messages.retain(|(prefix, _)| prefix.is_none_or(|prefix| !deferred_prefixes.contains(&prefix)));
            self.announced.renumberings.add_messages(store, identity, feed, messages);
        }
        self.context.has_uncommitted_read |= self.get_store().is_renumbering_uncommitted();
    }

    /// Records in `cursor` the renumberings and deletions in `feeds` that it has yet to pass, except for a deletion of
    /// which it is known to have had all events.
    pub(super) fn record_deletions(&mut self, cursor: &mut EventCursor, feeds: Option<&[TangleId]>) {
        let (mut latest_sequence, is_uncommitted) =
            self.announced.renumberings.find_latest(self.get_store(), cursor, feeds).unzip();
        self.context.has_uncommitted_read |= is_uncommitted == Some(true);
        for (feed, deletions) in &self.announced.deletions {
            let is_pending = |deletion: &&Deletion| {
                cursor.sequence < deletion.sequence
                    && cursor.sequence.min(deletion.read_sequence) < deletion.last_sequence
            };
            if let Some(deletion) = deletions.iter().rfind(is_pending)
                && feeds.is_none_or(|feeds| feeds.contains(feed))
            {
                latest_sequence = latest_sequence.max(Some(deletion.sequence));
                self.context.has_uncommitted_read |= DELETIONS.is_uncommitted(self.context.get_store(), &feed.0);
            }
        }
        latest_sequence.inspect(|sequence| cursor.record_deletion(*sequence));
    }

    pub(super) fn record_read_events(&mut self, events: &[PostEvent]) {
        let store = self.get_store_mut();
        for (feed, sequence) in BTreeMap::from_iter(events.iter().map(|event| (event.post.feed, event.sequence))) {
            if READ_SEQUENCES.get_unsynced(store, &feed.0) < Some(sequence) {
                READ_SEQUENCES.put_unsynced(store, &feed.0, &sequence);
            }
        }
    }

    /// Turns those `post` events into updates whose messages had one for `cursor`, before their deletion or loss.
    /// `signature_prefixes` ascends by the sequence numbers of `events`.
    pub(super) fn convert_repeated_events(
        &self,
        feed: &TangleId,
        cursor: &EventCursor,
        signature_prefixes: &[(u64, [u8; 8])],
        events: &mut [PostEvent],
    ) {
        let deletions = self.announced.deletions.get(feed).map_or(&[][..], Vec::as_slice);
        let (store, renumberings) = (self.get_store(), &self.announced.renumberings);
        let records = if deletions.is_empty() { &[] } else { get_records(store, feed) };
        let was_delivered = |sequence: u64| {
            let deletion = deletions.iter().find(|deletion| deletion.last_sequence >= sequence).or(deletions.last());
            deletion.is_some_and(|deletion| {
                sequence <= cursor.find_position(deletion.sequence).unwrap_or(deletion.read_sequence)
            })
        };
        let is_recorded = |prefix| iterate_sequences(records, prefix).any(was_delivered);
        for event in events.iter_mut().filter(|event| event.kind == EventKind::Post) {
            let index = signature_prefixes.binary_search_by_key(&event.sequence, |(sequence, _)| *sequence);
            let signature_prefix = index.ok().map(|index| signature_prefixes[index].1);
            if is_recorded(event.post.id.get_prefix())
                || signature_prefix.is_some_and(is_recorded)
                || renumberings.was_delivered(store, cursor, (feed, &event.post.id), signature_prefix)
            {
                event.kind = EventKind::Update;
            }
        }
    }
}

/// Lists the records of the `post` events up to `max_sequence`, from the arrival sequence numbers of a feed's stored
/// `messages` and of its lost ones.
fn list_records(
    store: &Store,
    messages: impl IntoIterator<Item = (PostId, u64)>,
    lost_sequences: BTreeMap<[u8; 8], u64>,
    max_sequence: u64,
) -> Vec<Record> {
    let stored_events = messages.into_iter().filter_map(|(id, arrival_sequence)| {
        Some((id.get_prefix(), super::deferred::find_event_sequence(store, &id, arrival_sequence)?))
    });
    let events = stored_events.chain(super::deferred::list_lost_event_sequences(store, lost_sequences));
    events
        .filter(|(_, sequence)| *sequence <= max_sequence)
        .map(|(prefix, sequence)| encode_record(prefix, sequence))
        .collect()
}

/// Iterates over the sequence numbers of those of the ascending `records` that have `prefix`.
pub(super) fn iterate_sequences(records: &[Record], prefix: [u8; 8]) -> impl Iterator<Item = u64> {
    let later_records = &records[records.partition_point(|record| record[..8] < prefix[..])..];
    later_records.iter().take_while(move |record| record[..8] == prefix).map(get_sequence)
}

pub(super) fn encode_record(id_prefix: [u8; 8], sequence: u64) -> Record {
    (u128::from(u64::from_be_bytes(id_prefix)) << 64 | u128::from(sequence)).to_be_bytes()
}

fn get_sequence(record: &Record) -> u64 {
    u128::from_be_bytes(*record) as u64
}

fn get_records<'a>(store: &'a Store, feed: &TangleId) -> &'a [Record] {
    store.get_value(&build_key(feed)).unwrap_or_default().as_chunks().0
}

/// Gives each feed whose records an earlier release has written a [`Deletion`].
fn migrate_deletions(store: &mut Store) {
    let keys = store.list_values(RECORDS_PREFIX).into_iter().map(|(key, _)| &key[RECORDS_PREFIX.len()..]);
    for feed in Vec::from_iter(keys.filter_map(|feed| feed.try_into().ok()).map(TangleId::from_bytes)) {
        if DELETIONS.get(store, &feed.0).is_none() {
            let last_sequence = get_records(store, &feed).iter().map(get_sequence).max().unwrap_or(0);
            let (sequence, read_sequence) =
                UNREAD_DELETIONS.get(store, &feed.0).unwrap_or((store.get_last_sequence(), last_sequence));
            DELETIONS.put(store, &feed.0, &vec![Deletion { sequence, read_sequence, last_sequence }]);
            UNREAD_DELETIONS.delete(store, &feed.0);
        }
    }
}

fn build_key(feed: &TangleId) -> Vec<u8> {
    [RECORDS_PREFIX, &feed.0].concat()
}
