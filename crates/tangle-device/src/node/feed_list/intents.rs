//! The person's requests to join and their cancellations, as records of the feed list.
//!
//! A record adds intents or closes them, so the state does not depend on the order of the records. No intent expires.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{PublicKey, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

use crate::limits::MAX_JOIN_INTENTS_PER_KEY;
use crate::node::Context;
use crate::node::invite::Request;
use crate::node::values::{Table, encode_record};

/// The first byte of a record's body. Earlier releases skip such a body.
const RECORD_TAG: u8 = 16;
/// The intents that are not settled, by ID.
const INTENTS: Table<Intent> = Table::new("join-intent/1/");
/// By the intent's ID.
const CLOSURES: Table<Closure> = Table::new("join-closure/1/");
/// This device's records that are not in the feed list yet, by their hash.
const UNPOSTED_RECORDS: Table<(TangleId, Record)> = Table::new("join-record/1/");

pub(in crate::node) type IntentId = [u8; 32];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) enum Record {
    Join(Box<Request>),
    /// The person has left or unfollowed the feed. `nonce` is set if the feed was left without being current.
    Leave {
        observed_requests: Vec<Request>,
        nonce: Option<[u8; 16]>,
    },
    Close(Vec<(IntentId, Closure)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) enum IntentKind {
    Join(Request),
    Cancellation(Request),
    /// The feed was left on a device that may have lacked a grant.
    UnverifiedLeave([u8; 16]),
}

/// How far an intent has been dealt with. It only advances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::node) enum Closure {
    /// The feed had no grant for a cancelled request when it was current after the invite's expiry.
    Lapsed,
    /// Nothing remains to be done.
    Settled,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) struct Intent {
    pub feed: TangleId,
    pub signer: PublicKey,
    pub kind: IntentKind,
}

impl Intent {
    /// A cancellation's ID covers its signer, whose key level decides what it may cause.
    pub fn compute_id(&self) -> IntentId {
        let fields = match &self.kind {
            IntentKind::Join(request) => return request.compute_id(),
            IntentKind::Cancellation(request) => encode_record(&(self.feed, self.signer, request.compute_id())),
            IntentKind::UnverifiedLeave(nonce) => encode_record(&(self.feed, self.signer, nonce)),
        };
        blake3::derive_key("tangle v2 leave intent ID", &fields)
    }
}

#[derive(Default)]
pub(in crate::node) struct Intents {
    intents: BTreeMap<(TangleId, IntentId), Intent>,
    counts_by_signer: BTreeMap<PublicKey, usize>,
    unposted_records: BTreeMap<[u8; 32], (TangleId, Record)>,
    /// The feeds whose intents have changed.
    pub changed_feeds: BTreeSet<TangleId>,
}

pub(in crate::node) fn find_closure(store: &Store, id: &IntentId) -> Option<Closure> {
    CLOSURES.get(store, id)
}

impl Intents {
    pub fn load(store: &Store) -> Self {
        let unposted_records = UNPOSTED_RECORDS.list(store).into_iter().collect();
        let mut intents = Self { unposted_records, ..Self::default() };
        INTENTS.list(store).into_iter().for_each(|(id, intent)| intents.index_intent(id, intent));
        intents
    }

    /// Iterates over the intents for `feed` that are not settled.
    pub fn iterate_feed(&self, feed: TangleId) -> impl Iterator<Item = (IntentId, &Intent)> {
        self.intents.range((feed, [0; 32])..=(feed, [u8::MAX; 32])).map(|((_, id), intent)| (*id, intent))
    }

    /// Applies `body`, which `signer` has posted to a feed list. Returns whether it is a record.
    pub(super) fn apply_body(&mut self, store: &mut Store, signer: PublicKey, body: &[u8]) -> bool {
        let Ok((RECORD_TAG, feed, record)) = postcard::from_bytes::<(u8, TangleId, Record)>(body) else { return false };
        self.apply_record(store, signer, feed, record);
        true
    }

    /// Applies a record of this device, and keeps it until [`Self::remove_unposted_record`].
    fn add_own_record(&mut self, store: &mut Store, key: PublicKey, feed: TangleId, record: Record) {
        let unposted = (feed, record.clone());
        let hash = blake3::hash(&encode_record(&unposted)).into();
        UNPOSTED_RECORDS.put(store, &hash, &unposted);
        self.unposted_records.insert(hash, unposted);
        self.apply_record(store, key, feed, record);
    }

    pub(super) fn has_unposted_records(&self) -> bool {
        !self.unposted_records.is_empty()
    }

    /// Lists the hash, the feed and the body of each unposted record.
    fn list_unposted_records(&self) -> Vec<([u8; 32], TangleId, Bytes)> {
        let records = self.unposted_records.iter();
        records
            .map(|(hash, (feed, record))| (*hash, *feed, encode_record(&(RECORD_TAG, feed, record)).into()))
            .collect()
    }

    fn remove_unposted_record(&mut self, store: &mut Store, hash: &[u8; 32]) {
        self.unposted_records.remove(hash);
        UNPOSTED_RECORDS.delete(store, hash);
    }

    fn apply_record(&mut self, store: &mut Store, signer: PublicKey, feed: TangleId, record: Record) {
        let kinds = match record {
            Record::Join(request) => vec![IntentKind::Join(*request)],
            Record::Leave { observed_requests, nonce } => {
                let cancellations = observed_requests.into_iter().map(IntentKind::Cancellation);
                cancellations.chain(nonce.map(IntentKind::UnverifiedLeave)).collect()
            }
            Record::Close(closures) => {
                return closures.into_iter().for_each(|(id, closure)| self.close_intent(store, feed, id, closure));
            }
        };
        for intent in kinds.into_iter().map(|kind| Intent { feed, signer, kind }) {
            let id = intent.compute_id();
            if INTENTS.get(store, &id).is_none() && find_closure(store, &id) != Some(Closure::Settled) {
                INTENTS.put(store, &id, &intent);
                self.index_intent(id, intent);
                self.evict_excess_intent(store, signer);
            }
        }
    }

    fn close_intent(&mut self, store: &mut Store, feed: TangleId, id: IntentId, closure: Closure) {
        if find_closure(store, &id) < Some(closure) {
            CLOSURES.put(store, &id, &closure);
            self.changed_feeds.insert(feed);
        }
        if closure == Closure::Settled {
            self.remove_intent(store, (feed, id));
        }
    }

    /// Past the limit, forgets the intent of `signer` whose invite expires first.
    fn evict_excess_intent(&mut self, store: &mut Store, signer: PublicKey) {
        if self.counts_by_signer[&signer] <= MAX_JOIN_INTENTS_PER_KEY {
            return;
        }
        let get_expiry = |intent: &Intent| match &intent.kind {
            IntentKind::Join(request) | IntentKind::Cancellation(request) => request.expires_ms,
            IntentKind::UnverifiedLeave(_) => u64::MAX,
        };
        let intents = self.intents.iter().filter(|(_, intent)| intent.signer == signer);
        if let Some((&key, _)) = intents.min_by_key(|(_, intent)| get_expiry(intent)) {
            self.remove_intent(store, key);
        }
    }

    fn index_intent(&mut self, id: IntentId, intent: Intent) {
        *self.counts_by_signer.entry(intent.signer).or_default() += 1;
        self.changed_feeds.insert(intent.feed);
        self.intents.insert((intent.feed, id), intent);
    }

    fn remove_intent(&mut self, store: &mut Store, key @ (feed, id): (TangleId, IntentId)) {
        if let Some(intent) = self.intents.remove(&key) {
            INTENTS.delete(store, &id);
            self.counts_by_signer.entry(intent.signer).and_modify(|count| *count -= 1);
            self.changed_feeds.insert(feed);
        }
    }
}

impl super::FeedList {
    /// Applies `record` at once, and posts it after the entry for `feed`.
    pub(in crate::node) fn add_record(&mut self, context: &mut Context, now: Time, feed: TangleId, record: Record) {
        self.store_record(context, feed, record);
        self.post_records(context, now);
    }

    /// Like [`add_record`](Self::add_record), but leaves the posting to the flush after the next refresh.
    pub(in crate::node) fn store_record(&mut self, context: &mut Context, feed: TangleId, record: Record) {
        let key = context.key;
        self.intents.add_own_record(context.get_store_mut(), key, feed, record);
        context.record_change();
    }

    pub(super) fn post_records(&mut self, context: &mut Context, now: Time) {
        for (hash, feed, body) in self.intents.list_unposted_records() {
            let is_entry_posted = self.local_changes.get(&feed).is_none_or(|change| change.position.is_some());
            if is_entry_posted && self.try_post_body(context, now, feed, body).is_some() {
                self.intents.remove_unposted_record(context.get_store_mut(), &hash);
            }
        }
    }
}
