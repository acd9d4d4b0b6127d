//! The invites of all feeds, as their posts state them. The records are stored, so a start reads no feed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tangle_core::{Graph, KeyLevel, Kind, PostId, PublicKey, Role, TangleId};
use tangle_store::Store;
use tangle_sync::{MailboxId, Time};

use super::body::{InviteBody, InviteId, PersonTag};
use super::message::open_cancellation;
use super::policy::is_author_revoked;
use super::probes::derive_probe_key;
use super::record::InviteRecord;
use super::reservations::{Reservation, Reservations};
use crate::error::log_failure;
use crate::limits::{MAX_INVITE_USES, MAX_JOIN_CANCELLATIONS};
use crate::node::Context;
use crate::node::values::Table;
use crate::{InviteState, Result};

const RECORDS: Table<InviteRecord> = Table::new("feed-invite/1/");
/// By invite. The records of earlier releases have no entry.
const RESERVATIONS: Table<Reservations> = Table::new("invite-reservations/1/");
/// By invite, for those that need approvals.
const DECLINED_TAGS: Table<BTreeSet<PersonTag>> = Table::new("invite-declines/1/");
/// By feed: the first entry that may be an invite's post and has not been applied.
const UNREAD_INDEXES: Table<u32> = Table::new("feed-invite-unread/1/");
const MAX_UNOPENED_ENVELOPES: usize = 64;

pub(super) struct Ledger {
    records: BTreeMap<InviteId, InviteRecord>,
    ids_by_feed: BTreeSet<(TangleId, InviteId)>,
    ids_by_mailbox: BTreeMap<MailboxId, InviteId>,
    unread_indexes: BTreeMap<TangleId, u32>,
    /// Set after a failed read, since the end of its job causes a flush that would start the next.
    pub retry_time: Option<std::time::Duration>,
    /// The generation of the keys that the unopened envelopes were last tried with.
    key_generation: Option<u64>,
    /// Whether a record has changed since the mailboxes were last updated.
    pub has_changed: bool,
}

/// Iterates over the `merge` posts in `range` whose proofs are those of an admin's device.
fn iterate_admin_merges(graph: &Graph, range: Range<u32>) -> impl Iterator<Item = u32> {
    graph.iterate_non_content_indexes(range).filter(|&index| graph.is_merge(index)).filter(|&index| {
        let (level, role) = graph.get_proven_rights(index);
        level > KeyLevel::App && role >= Role::Admin
    })
}

impl Ledger {
    pub fn load(store: &mut Store) -> Self {
        let unread_indexes = UNREAD_INDEXES.list(store).into_iter();
        let mut ledger = Self {
            records: RECORDS.list(store).into_iter().collect(),
            ids_by_feed: BTreeSet::new(),
            ids_by_mailbox: BTreeMap::new(),
            unread_indexes: unread_indexes.map(|(feed, index)| (TangleId::from_bytes(feed), index)).collect(),
            retry_time: None,
            key_generation: None,
            has_changed: true,
        };
        for (id, mut record) in std::mem::take(&mut ledger.records) {
            record.reservations = RESERVATIONS.get(store, &id).unwrap_or_else(|| {
                // An earlier release has skipped the holds and the reservations. Without relays nothing can be reserved.
                ledger.mark_unread(store, record.feed, 0);
                let lacks_relays =
                    record.ticket.as_ref().is_some_and(|ticket| ticket.offer.rendezvous.network.is_none());
                let reservations = Reservations { has_hold: lacks_relays, ..Reservations::default() };
                RESERVATIONS.put(store, &id, &reservations);
                reservations
            });
            record.declined_tags = DECLINED_TAGS.get(store, &id);
            ledger.records.insert(id, record);
            ledger.index_record(id);
        }
        ledger
    }

    pub fn get_record(&self, id: &InviteId) -> Option<&InviteRecord> {
        self.records.get(id)
    }

    pub fn find_by_mailbox(&self, mailbox: &MailboxId) -> Option<InviteId> {
        self.ids_by_mailbox.get(mailbox).copied()
    }

    pub fn iterate_records(&self) -> impl Iterator<Item = (InviteId, &InviteRecord)> {
        self.records.iter().map(|(id, record)| (*id, record))
    }

    pub fn iterate_feed_records(&self, feed: TangleId) -> impl Iterator<Item = (InviteId, &InviteRecord)> {
        self.ids_by_feed.range((feed, [0; 32])..=(feed, [u8::MAX; 32])).map(|(_, id)| (*id, &self.records[id]))
    }

    pub fn insert_record(&mut self, context: &mut Context, record: InviteRecord) {
        let id = record.compute_id();
        self.records.insert(id, record);
        self.save_record(context, id);
    }

    pub fn update_record(&mut self, context: &mut Context, id: InviteId, update: impl FnOnce(&mut InviteRecord)) {
        if self.records.get_mut(&id).map(update).is_some() {
            self.save_record(context, id);
        }
    }

    /// Returns the record `id`, which must exist, with its uses and its state up to date.
    pub fn refresh_record(&mut self, context: &mut Context, id: InviteId) -> Result<&InviteRecord> {
        let record = self.records.get_mut(&id).expect("the ID is from this ledger");
        let previous_state = record.state;
        record.refresh_state(context.get_store_mut())?;
        if record.state != previous_state {
            self.save_record(context, id);
        }
        Ok(&self.records[&id])
    }

    /// Returns whether `message` is a cancellation of a request for the invite `id`, and is within the limit on those.
    pub fn apply_cancellation(&mut self, id: InviteId, message: &[u8]) -> bool {
        let Some(InviteRecord { keys: Some(keys), cancelled_keys, .. }) = self.records.get_mut(&id) else {
            return false;
        };
        let Some(reply_key) = open_cancellation(keys, message) else { return false };
        cancelled_keys.extend((cancelled_keys.len() < MAX_JOIN_CANCELLATIONS).then_some(reply_key));
        cancelled_keys.contains(&reply_key)
    }

    /// Returns whether `message` is a request from version 0.1 for the invite `id`. It only lists its identity for an admin.
    pub fn apply_unsigned_request(&mut self, context: &mut Context, id: InviteId, message: &[u8]) -> bool {
        let Some(record) = self.records.get_mut(&id) else { return false };
        let identity = record.get_legacy_rendezvous().and_then(|rendezvous| rendezvous.open_legacy_request(message));
        if let Some(identity) = identity.filter(|_| record.unconfirmed_identities.len() < MAX_INVITE_USES as usize)
            && record.unconfirmed_identities.insert(identity)
        {
            context.record_change();
        }
        identity.is_some()
    }

    pub fn delete_records(&mut self, store: &mut Store, is_obsolete: impl Fn(&InviteRecord) -> bool) {
        for (id, record) in self.records.extract_if(.., |_, record| is_obsolete(record)) {
            RECORDS.delete(store, &id);
            RESERVATIONS.delete(store, &id);
            DECLINED_TAGS.delete(store, &id);
            self.ids_by_feed.remove(&(record.feed, id));
        }
        self.ids_by_mailbox.retain(|_, id| self.records.contains_key(id));
    }

    /// Posts the announcement of `record`, and stores it.
    pub fn announce_invite(&mut self, context: &mut Context, now: Time, mut record: InviteRecord) -> Result<()> {
        let body = match record.declined_tags {
            None => InviteBody::Announcement(record.terms.clone(), record.reservations.has_hold).encode(),
            Some(_) => InviteBody::ApprovalAnnouncement(record.terms.clone()).encode(),
        };
        let ids = context.sign_posts(now, record.feed, None, |composer, graph| {
            composer.compose_feed_post(graph, Kind::Merge, body)
        })?;
        record.post = Some(ids[0]);
        self.insert_record(context, record);
        Ok(())
    }

    /// Posts `body` after the announcement of the invite `id`, if it has one, and applies it.
    pub fn post_body(&mut self, context: &mut Context, now: Time, id: InviteId, body: InviteBody) -> Result<()> {
        let mut post_id = None;
        if let Some(&InviteRecord { feed, post: Some(post), .. }) = self.records.get(&id) {
            let ids = context.sign_posts(now, feed, None, |composer, graph| {
                composer.compose_merge(graph, body.encode(), graph.get_index(&post).as_slice())
            })?;
            post_id = Some(ids[0]);
        }
        self.apply_body(context, body, post_id, context.key);
        Ok(())
    }

    /// Makes this device answer the probes of the invite `id`, for as long as it lacks the keys.
    pub fn enable_probes(&mut self, id: InviteId) {
        if let Some(record) = self.records.get_mut(&id).filter(|record| !record.answers_probes) {
            record.answers_probes = true;
            self.ids_by_mailbox.insert(derive_probe_key(&record.terms.request_key).public_key().0, id);
            self.has_changed = true;
        }
    }

    /// Notes, in the commit of the entries `range`, that they must be read once they are on disk.
    pub fn handle_append(&mut self, store: &mut Store, feed: TangleId, range: Range<u32>) {
        let result = store.read_uncommitted_graph(&feed, |graph| iterate_admin_merges(graph, range.clone()).next());
        if let Some(index) = result.unwrap_or(Some(range.start)) {
            self.mark_unread(store, feed, index);
        }
    }

    /// Forgets the log indexes of `feed`, which has lost entries.
    pub fn handle_renumbering(&mut self, store: &mut Store, feed: TangleId) {
        self.records.values_mut().filter(|record| record.feed == feed).for_each(|record| record.scanned_count = 0);
        if self.unread_indexes.contains_key(&feed) {
            self.mark_unread(store, feed, 0);
        }
    }

    pub fn has_unread_posts(&self, feed: &TangleId) -> bool {
        self.unread_indexes.contains_key(feed)
    }

    /// Applies the unread posts that are on disk. Returns the feeds in which one concerned an invite.
    pub fn read_posts(&mut self, context: &mut Context, now: tangle_sync::Time) -> Vec<TangleId> {
        self.retry_time.take_if(|time| *time <= now.monotonic);
        if self.retry_time.is_some() {
            return Vec::new();
        }
        let unread_indexes = self.unread_indexes.clone();
        let read_feed = |(feed, first_index)| {
            // The flush after the load repeats a parked read.
            let result = Store::try_step(context, |context| self.read_feed(context, feed, first_index))?;
            if result.is_err() {
                self.retry_time = Some(now.monotonic + crate::limits::READ_RETRY_INTERVAL);
            }
            log_failure("read the invites of a feed", result)?.then_some(feed)
        };
        unread_indexes.into_iter().filter_map(read_feed).collect()
    }

    /// Tries the unopened envelopes again if the device has got further keys.
    pub fn retry_envelopes(&mut self, context: &mut Context) {
        let generation = (!self.records.is_empty()).then(|| context.get_key_generation());
        if std::mem::replace(&mut self.key_generation, generation) != generation {
            let keys = context.list_decryption_keys();
            let ids = self.records.iter_mut().filter_map(|(id, record)| record.open_envelopes(&keys).then_some(*id));
            Vec::from_iter(ids).into_iter().for_each(|id| self.save_record(context, id));
        }
    }

    /// Applies the posts of the invites in `feed` that need approvals, which an earlier release has skipped.
    pub fn read_skipped_posts(&mut self, context: &mut Context, feed: TangleId) -> Result<()> {
        let store = context.get_store_mut();
        let indexes = store.read_graph(&feed, |graph| Vec::from_iter(iterate_admin_merges(graph, 0..graph.len())))?;
        let bodies = store.read_bodies(&feed, &indexes)?;
        for (index, body) in indexes.into_iter().zip(bodies) {
            let needs_approval = |id| self.records.get(&id).is_some_and(|record| record.declined_tags.is_some());
            let is_skipped = |body: &InviteBody| {
                matches!(body, InviteBody::ApprovalAnnouncement(_)) || body.get_invite().is_some_and(needs_approval)
            };
            if let Some(body) = InviteBody::decode(&body).filter(is_skipped) {
                self.apply_post(context, feed, index, body)?;
            }
        }
        Ok(())
    }

    fn mark_unread(&mut self, store: &mut Store, feed: TangleId, index: u32) {
        if self.unread_indexes.get(&feed).is_none_or(|first_index| index < *first_index) {
            self.unread_indexes.insert(feed, index);
            UNREAD_INDEXES.put(store, feed.as_bytes(), &index);
        }
    }

    fn read_feed(&mut self, context: &mut Context, feed: TangleId, first_index: u32) -> Result<bool> {
        let store = context.get_store_mut();
        let (indexes, committed_count) = store.read_graph(&feed, |graph| {
            (Vec::from_iter(iterate_admin_merges(graph, first_index.min(graph.len())..graph.len())), graph.len())
        })?;
        let bodies = store.read_bodies(&feed, &indexes)?;
        let mut has_invite_posts = false;
        for (index, body) in indexes.into_iter().zip(bodies) {
            if let Some(body) = InviteBody::decode(&body) {
                self.apply_post(context, feed, index, body)?;
                has_invite_posts = true;
            }
        }
        let store = context.get_store_mut();
        let find_next = |graph: &Graph| iterate_admin_merges(graph, committed_count..graph.len()).next();
        if let Some(next_index) = store.read_uncommitted_graph(&feed, find_next)? {
            self.unread_indexes.insert(feed, next_index);
        } else {
            self.unread_indexes.remove(&feed);
            UNREAD_INDEXES.delete(store, feed.as_bytes());
        }
        Ok(has_invite_posts)
    }

    fn apply_post(&mut self, context: &mut Context, feed: TangleId, index: u32, body: InviteBody) -> Result<()> {
        let store = context.get_store_mut();
        let (post, author) = store.read_graph(&feed, |graph| (graph.get_id(index), graph.get_author(index)))?;
        let (body, declined_tags) = match body {
            InviteBody::ApprovalAnnouncement(terms) => (InviteBody::Announcement(terms, true), Some(BTreeSet::new())),
            body => (body, None),
        };
        match body {
            InviteBody::Announcement(terms, has_hold) if terms.role < Role::Owner => {
                let id = terms.compute_id(&feed, &author.1);
                let create_record = || InviteRecord { declined_tags, ..InviteRecord::new(feed, author, terms) };
                let record = self.records.entry(id).or_insert_with(create_record);
                if record.post.is_none() || has_hold && !record.reservations.has_hold {
                    record.post.get_or_insert(post);
                    record.reservations.has_hold |= has_hold;
                    self.save_record(context, id);
                }
            }
            InviteBody::Envelopes(id, _)
            | InviteBody::Withdrawal(id)
            | InviteBody::Reservation(id, _)
            | InviteBody::Release(id, ..)
            | InviteBody::Decline(id, _)
            | InviteBody::Share(id, _) => {
                let Some(announcement) = self.records.get(&id).and_then(|record| record.post) else { return Ok(()) };
                // An admin or key that was revoked before the invite cannot affect it by a backdated post.
                let is_authorized = |graph: &Graph| {
                    graph
                        .get_index(&announcement)
                        .is_some_and(|observer| !is_author_revoked(graph, index, Some(observer)))
                };
                if store.read_graph(&feed, is_authorized)? {
                    if matches!(body, InviteBody::Reservation(..)) {
                        // This drops the reservations that have been granted.
                        self.refresh_record(context, id)?;
                    }
                    self.apply_body(context, body, Some(post), author.1);
                }
            }
            InviteBody::Announcement(..) | InviteBody::ApprovalAnnouncement(_) | InviteBody::Use(_) => {}
        }
        Ok(())
    }

    /// `post` is `None` for a migrated invite that has no announcement yet.
    fn apply_body(&mut self, context: &mut Context, body: InviteBody, post: Option<PostId>, signer: PublicKey) {
        match body {
            InviteBody::Reservation(id, tags) => self.update_record(context, id, |record| {
                let reservation = Reservation { signer, tags: tags.into_iter().collect() };
                record.reservations.posts.extend(post.map(|post| (post, reservation)));
            }),
            InviteBody::Release(id, released_post, tags) => self.update_record(context, id, |record| {
                record.reservations.release_tags(&signer, &released_post, &tags);
            }),
            InviteBody::Share(id, count) => self.update_record(context, id, |record| {
                if signer == record.issuer_key {
                    record.reservations.apply_share(count);
                }
            }),
            InviteBody::Decline(id, tags) => self.update_record(context, id, |record| {
                record.declined_tags.iter_mut().for_each(|declined| declined.extend(&tags));
            }),
            InviteBody::Withdrawal(id) => {
                self.update_record(context, id, |record| record.advance_state(InviteState::Withdrawn));
            }
            InviteBody::Envelopes(id, envelopes) => {
                let Some(record) = self.records.get_mut(&id) else { return };
                record.recipients.extend(envelopes.iter().map(|(recipient, _)| recipient));
                if record.keys.is_none() {
                    record.unopened_envelopes.extend(envelopes);
                    record.open_envelopes(&context.list_decryption_keys());
                    record.unopened_envelopes.truncate(MAX_UNOPENED_ENVELOPES);
                }
                self.save_record(context, id);
            }
            InviteBody::Announcement(..) | InviteBody::ApprovalAnnouncement(_) | InviteBody::Use(_) => {}
        }
    }

    fn save_record(&mut self, context: &mut Context, id: InviteId) {
        RECORDS.put(context.get_store_mut(), &id, &self.records[&id]);
        RESERVATIONS.put(context.get_store_mut(), &id, &self.records[&id].reservations);
        if let Some(tags) = &self.records[&id].declined_tags {
            DECLINED_TAGS.put(context.get_store_mut(), &id, tags);
        }
        self.index_record(id);
        self.has_changed = true;
        context.record_change();
    }

    fn index_record(&mut self, id: InviteId) {
        let record = &self.records[&id];
        self.ids_by_feed.insert((record.feed, id));
        if let Some(keys) = &record.keys {
            self.ids_by_mailbox.entry(keys.get_request_mailbox()).or_insert(id);
        }
        if let Some(rendezvous) = self.records[&id].get_legacy_rendezvous() {
            self.ids_by_mailbox.insert(rendezvous.get_request_mailbox(), id);
        }
    }
}
