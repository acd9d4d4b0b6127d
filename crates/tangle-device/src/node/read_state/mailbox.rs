//! The person's mailbox at the relays, as one connection has seen it.
//!
//! A new message has the changed feeds, and replaces the earlier messages of a similar size. So the mailbox holds a
//! number of messages that is logarithmic in the number of feeds, however much the person reads.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tangle_core::{IdPrefix, SecretKey};
use tangle_sync::{MailboxId, MailboxRemoval, hash_mailbox_message};

use super::records::FeedEntry;
use crate::limits::{MAX_READ_STATE_MESSAGE_BYTES, MAX_TRACKED_READ_STATE_MESSAGES};
use crate::node::values::encode_record;

pub(super) type MessageHash = [u8; 32];

const TIME_BYTES: usize = 6;

/// Returns the time that the sealed message `bytes` claims. That of an earlier release is random.
pub(super) fn get_message_time(bytes: &[u8]) -> u64 {
    bytes.iter().take(TIME_BYTES).rfold(0, |time_ms, &byte| time_ms << 8 | u64::from(byte))
}

/// Derived from an identity epoch, so only the person's devices have it, and every revocation replaces it.
#[derive(Clone)]
pub(super) struct MailboxKey {
    pub id: MailboxId,
    removal_key: SecretKey,
    cipher: ChaCha20Poly1305,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Message {
    pub entries: Vec<FeedEntry>,
    /// The first bytes of the hashes of the messages that its sender removes.
    replaced: Vec<IdPrefix>,
}

impl MailboxKey {
    pub fn derive(identity_key: &SecretKey) -> Self {
        let derive_key = |context| blake3::derive_key(context, &identity_key.to_bytes());
        let removal_key = SecretKey::from_bytes(derive_key("tangle v1 read state mailbox"));
        let cipher = ChaCha20Poly1305::new(&derive_key("tangle v1 read state key").into());
        Self { id: removal_key.public_key().0, removal_key, cipher }
    }

    /// The nonce starts with `time_ms`, the sender's Unix time, for [`get_message_time`].
    pub fn seal_message(&self, message: &Message, time_ms: u64, rng: &mut impl Rng) -> Bytes {
        let mut nonce: [u8; 12] = rng.random();
        nonce[..TIME_BYTES].copy_from_slice(&time_ms.to_le_bytes()[..TIME_BYTES]);
        let ciphertext = self.cipher.encrypt(&nonce.into(), &encode_record(message)[..]);
        [&nonce[..], &ciphertext.expect("a message is far below the cipher's limit")].concat().into()
    }

    pub fn open_message(&self, bytes: &[u8]) -> Option<Message> {
        let (nonce, ciphertext) = bytes.split_first_chunk::<12>()?;
        postcard::from_bytes(&self.cipher.decrypt(nonce.into(), ciphertext).ok()?).ok()
    }

    pub fn sign_removal(&self, hashes: Vec<MessageHash>) -> MailboxRemoval {
        MailboxRemoval::sign(&self.removal_key, hashes)
    }
}

/// The messages that the relays have sent, without those that another one replaces. The device has merged all of them.
#[derive(Default)]
pub(super) struct MailboxContents(BTreeMap<MessageHash, Vec<FeedEntry>>);

impl MailboxContents {
    /// Each home sends its own copy.
    pub fn contains_message(&self, bytes: &[u8]) -> bool {
        self.0.contains_key(&hash_mailbox_message(bytes))
    }

    pub fn add_message(&mut self, bytes: &[u8], message: &Message) {
        self.0.retain(|hash, _| !message.replaced.contains(&hash.as_chunks().0[0]));
        if self.0.len() < MAX_TRACKED_READ_STATE_MESSAGES {
            self.0.insert(hash_mailbox_message(bytes), message.entries.clone());
        }
    }

    pub fn list_feed_entries(&self, feed: &IdPrefix) -> Vec<FeedEntry> {
        self.0.values().flatten().filter(|entry| entry.feed == *feed).cloned().collect()
    }

    /// Lists the feeds of those of `entries` from which a reader of the mailbox would learn something.
    pub fn list_missing_feeds(&self, entries: &[FeedEntry]) -> Vec<IdPrefix> {
        let (mut heads, mut mute_counts) = (BTreeSet::new(), BTreeMap::<_, u64>::new());
        for entry in self.0.values().flatten() {
            heads.extend(entry.heads.iter().map(|head| (entry.feed, *head)));
            let count = mute_counts.entry(entry.feed).or_default();
            *count = entry.mute_count.max(*count);
        }
        let is_missing = |entry: &&FeedEntry| {
            entry.mute_count > mute_counts.get(&entry.feed).copied().unwrap_or(0)
                || entry.heads.iter().any(|head| !heads.contains(&(entry.feed, *head)))
        };
        entries.iter().filter(is_missing).map(|entry| entry.feed).collect()
    }

    /// Returns a message with as many of `feeds` as fit, and the hashes of the messages that it replaces. `find_entry`
    /// gives a feed's present entry, or `None` if the mailbox need not keep one.
    pub fn plan_message(
        &self,
        feeds: impl IntoIterator<Item = IdPrefix>,
        find_entry: impl Fn(IdPrefix) -> Option<FeedEntry>,
    ) -> (Message, Vec<MessageHash>) {
        let (mut entries, mut byte_count, mut hashes) = (BTreeMap::new(), 0, Vec::new());
        for entry in feeds.into_iter().filter_map(&find_entry) {
            if byte_count + entry.estimate_bytes() > MAX_READ_STATE_MESSAGE_BYTES {
                break;
            }
            byte_count += entry.estimate_bytes();
            entries.insert(entry.feed, entry);
        }
        let mut messages = Vec::from_iter(&self.0);
        messages.sort_by_key(|(_, entries)| entries.len());
        for (hash, stored_entries) in messages {
            let feeds = Vec::from_iter(stored_entries.iter().filter(|entry| !entries.contains_key(&entry.feed)));
            if feeds.len() > REPLACEMENT_FACTOR * entries.len() {
                continue;
            }
            let added = Vec::from_iter(feeds.into_iter().filter_map(|entry| find_entry(entry.feed)));
            let added_bytes: usize = added.iter().map(FeedEntry::estimate_bytes).sum();
            if byte_count + added_bytes <= MAX_READ_STATE_MESSAGE_BYTES {
                byte_count += added_bytes;
                entries.extend(added.into_iter().map(|entry| (entry.feed, entry)));
                hashes.push(*hash);
            }
        }
        let replaced = hashes.iter().map(|hash| hash.as_chunks().0[0]).collect();
        (Message { entries: entries.into_values().collect(), replaced }, hashes)
    }
}

/// A message replaces one that adds at most this many feeds for each of its own.
const REPLACEMENT_FACTOR: usize = 4;

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn the_mailbox_keeps_every_feed_in_few_messages() {
        let (key, rng) = (MailboxKey::derive(&SecretKey::from_bytes([1; 32])), &mut ChaCha8Rng::seed_from_u64(1));
        let (mut contents, mut state) = (MailboxContents::default(), BTreeMap::new());
        for _ in 0..2000 {
            let feed = [rng.random_range(0..30); 8];
            state.insert(feed, FeedEntry { feed, mute_count: 0, heads: vec![rng.random()] });
            assert_eq!(contents.list_missing_feeds(&Vec::from_iter(state.values().cloned())), [feed]);
            let (message, _) = contents.plan_message([feed], |feed| state.get(&feed).cloned());
            let bytes = key.seal_message(&message, 0, rng);
            assert_eq!(key.open_message(&bytes).as_ref(), Some(&message));
            contents.add_message(&bytes, &message);
            assert!(contents.0.len() <= 3 && bytes.len() < 640, "{} messages, {} bytes", contents.0.len(), bytes.len());
        }
    }

    #[test]
    fn the_format_is_pinned_and_needs_the_key() {
        let key = MailboxKey::derive(&SecretKey::from_bytes([1; 32]));
        let entries = vec![FeedEntry { feed: [1; 8], mute_count: 3, heads: vec![[2; 8]] }];
        let message = Message { entries, replaced: vec![[4; 8]] };
        assert_eq!(encode_record(&message), [&[1][..], &[1; 8], &[3, 1], &[2; 8], &[1], &[4; 8]].concat());
        let bytes = key.seal_message(&message, 0, &mut ChaCha8Rng::seed_from_u64(1));
        assert_eq!(MailboxKey::derive(&SecretKey::from_bytes([2; 32])).open_message(&bytes), None);
    }
}
