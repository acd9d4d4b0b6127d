//! An emulated device's uploads, from the queue until they are saved.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::{Post, PostId, PublicKey, Receipt, VerifiedPost, encode_posts};

/// A chunk of posts, which may be empty, and the post whose receipt is requested with it.
#[derive(Clone)]
pub struct Upload {
    pub feed: usize,
    /// The scheduled time, from the start of the load. An upload without one has no latency.
    pub offset: Option<Duration>,
    pub id: PostId,
    pub chunk: Bytes,
    /// If not empty, the entries of the feed's log that are encoded in place of `chunk`.
    pub entries: Range<u32>,
    /// Whether the chunk ends its stream.
    pub is_last: bool,
    /// Whether it has saved posts that the home of the present channel lacks. The next channel compares the logs again.
    pub is_refill: bool,
}

impl Upload {
    /// Returns a self-contained chunk of `posts`, with the last one's ID.
    pub fn new(feed: usize, offset: Duration, posts: &[VerifiedPost]) -> Self {
        let chunk = encode_posts(&Vec::from_iter(posts.iter().map(|post| Post::clone(post)))).into();
        Self { offset: Some(offset), ..Self::from_chunk(feed, chunk, posts[posts.len() - 1].id()) }
    }

    pub(super) fn from_chunk(feed: usize, chunk: Bytes, id: PostId) -> Self {
        Self { feed, offset: None, id, chunk, entries: 0..0, is_last: true, is_refill: false }
    }

    pub(super) fn from_entries(feed: usize, entries: Range<u32>, id: PostId) -> Self {
        Self { entries, ..Self::from_chunk(feed, Bytes::new(), id) }
    }
}

struct SentUpload {
    sequence_number: u64,
    upload: Upload,
    /// The relays that have given a receipt.
    relay_keys: BTreeSet<PublicKey>,
}

#[derive(Default)]
pub(super) struct Outbox {
    /// Due, and not yet sent on the present channel.
    pub queue: VecDeque<Upload>,
    sent: BTreeMap<PostId, SentUpload>,
    sent_count: u64,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.sent.is_empty()
    }

    pub fn count_sent(&self) -> usize {
        self.sent.len()
    }

    pub fn iterate_sent(&self) -> impl Iterator<Item = &Upload> {
        self.sent.values().map(|sent| &sent.upload)
    }

    pub fn iterate_unsaved(&self) -> impl Iterator<Item = &Upload> {
        self.iterate_sent().chain(&self.queue)
    }

    /// Moves the first upload of the queue to those that await receipts. A scheduled upload of the same post stays.
    pub fn mark_first_sent(&mut self) {
        let Some(upload) = self.queue.pop_front() else { return };
        self.sent_count += 1;
        if self.sent.get(&upload.id).is_none_or(|sent| sent.upload.offset.is_none()) {
            let sent = SentUpload { sequence_number: self.sent_count, upload, relay_keys: BTreeSet::new() };
            self.sent.insert(sent.upload.id, sent);
        }
    }

    /// Puts the sent uploads of the feeds that are `is_selected` at the front of the queue, in their order. Their refills
    /// end, as those of a real device do with their channel.
    pub fn requeue_sent(&mut self, is_selected: impl Fn(usize) -> bool) {
        let mut uploads = Vec::from_iter(self.sent.extract_if(.., |_, sent| is_selected(sent.upload.feed)));
        uploads.sort_unstable_by_key(|(_, sent)| sent.sequence_number);
        uploads.into_iter().rev().for_each(|(_, sent)| self.queue.push_front(sent.upload));
        self.queue.retain(|upload| !(upload.is_refill && is_selected(upload.feed)));
    }

    /// Removes and returns the uploads for which `receipt` is from the last of `required_count` relays.
    pub fn apply_receipt(&mut self, receipt: &Receipt, required_count: usize) -> Vec<Upload> {
        let apply = |id: &PostId| {
            let relay_keys = &mut self.sent.get_mut(id)?.relay_keys;
            relay_keys.insert(receipt.relay_key);
            (relay_keys.len() >= required_count).then_some(())?;
            self.sent.remove(id).map(|sent| sent.upload)
        };
        receipt.post_ids.iter().filter_map(apply).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_a_channel_keeps_its_unsaved_posts_and_drops_its_refills() {
        let mut outbox = Outbox::default();
        for (index, (feed, is_refill)) in (0..).zip([(0, true), (0, false), (1, true), (0, true), (0, false)]) {
            outbox.queue.push_back(Upload { is_refill, ..Upload::from_entries(feed, 0..1, PostId([index; 32])) });
        }
        (0..2).for_each(|_| outbox.mark_first_sent());
        outbox.requeue_sent(|feed| feed == 0);
        assert_eq!(Vec::from_iter(outbox.iterate_unsaved().map(|upload| upload.id.0[0])), [1, 2, 4]);
    }
}
