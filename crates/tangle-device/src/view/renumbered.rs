//! Remembers the sequence numbers that damaged messages have lost.
//!
//! A message that is missing when one client passes its number returns under a new one. Each client's cursor records its
//! position at that renumbering, as at the deletion of a feed, and so tells whether it had the message before.

use std::collections::BTreeMap;

use tangle_core::{PostId, TangleId};
use tangle_store::Store;

use super::EventCursor;
use super::announced::{Record, encode_record, iterate_sequences};
use super::deferred::is_deferred;

/// Followed by a feed and the big-endian sequence number of a renumbering. The value is its [`Record`]s, ascending.
const RECORDS_PREFIX: &[u8] = b"renumbered-messages/1/";
/// Stands in for the prefix of a message whose ID and signature are both lost.
const UNKNOWN_PREFIX: [u8; 8] = [0; 8];

/// By feed, the sequence number of each renumbering, ascending.
pub(crate) struct Renumberings(BTreeMap<TangleId, Vec<u64>>);

impl Renumberings {
    pub fn load(store: &Store) -> Self {
        let mut feeds: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (key, _) in store.list_values(RECORDS_PREFIX) {
            if let Some((feed, sequence)) = key[RECORDS_PREFIX.len()..].first_chunk().zip(key.last_chunk()) {
                feeds.entry(TangleId::from_bytes(*feed)).or_default().push(u64::from_be_bytes(*sequence));
            }
        }
        Self(feeds)
    }

    /// Records that the missing `messages` of `feed`, each a prefix and the sequence number of its event, return under new
    /// numbers.
    pub fn add_messages(
        &mut self,
        store: &mut Store,
        identity: TangleId,
        feed: TangleId,
        messages: impl IntoIterator<Item = (Option<[u8; 8]>, u64)>,
    ) {
        let encode_message =
            |(prefix, sequence): (Option<_>, _)| encode_record(prefix.unwrap_or(UNKNOWN_PREFIX), sequence);
        let mut records: Vec<Record> = messages.into_iter().map(encode_message).collect();
        // An identity log has no events, so its late arrival only takes a sequence number.
        if !records.is_empty()
            && let [sequence] = store.record_late_arrivals(&identity, &[0])[..]
        {
            records.sort_unstable();
            records.dedup();
            store.put_value(&build_key(&feed, sequence), records.into_flattened());
            self.0.entry(feed).or_default().push(sequence);
        }
    }

    /// Returns the last renumbering in `feeds` that `cursor` has yet to pass, and whether it is uncommitted.
    pub fn find_latest(&self, store: &Store, cursor: &EventCursor, feeds: Option<&[TangleId]>) -> Option<(u64, bool)> {
        let selected = self.0.iter().filter(|(feed, _)| feeds.is_none_or(|feeds| feeds.contains(feed)));
        let (sequence, feed) = selected.filter_map(|(feed, sequences)| Some((*sequences.last()?, feed))).max()?;
        (cursor.sequence < sequence).then(|| (sequence, store.is_value_uncommitted(&build_key(feed, sequence))))
    }

    /// Tells whether `cursor` has had the `post` event of the message `id` under a former number.
    pub fn was_delivered(
        &self,
        store: &Store,
        cursor: &EventCursor,
        (feed, id): (&TangleId, &PostId),
        signature_prefix: Option<[u8; 8]>,
    ) -> bool {
        self.0.get(feed).into_iter().flatten().any(|&renumbering| {
            let Some(position) = cursor.find_position(renumbering) else { return false };
            let records = store.get_value(&build_key(feed, renumbering)).unwrap_or_default().as_chunks().0;
            let list_passed = |prefix| iterate_sequences(records, prefix).filter(|sequence| *sequence <= position);
            // These records have the number of the arrival, which a deferred message had no event at.
            let is_arrival_passed = || {
                signature_prefix.is_some_and(|prefix| list_passed(prefix).next().is_some())
                    || list_passed(UNKNOWN_PREFIX).any(|sequence| store.list_retired_sequences(id).contains(&sequence))
            };
            list_passed(id.get_prefix()).next().is_some() || (is_arrival_passed() && !is_deferred(store, id))
        })
    }
}

fn build_key(feed: &TangleId, sequence: u64) -> Vec<u8> {
    [RECORDS_PREFIX, &feed.0, &sequence.to_be_bytes()].concat()
}
