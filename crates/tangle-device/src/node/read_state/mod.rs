//! Read markers and muting, the same on all of the person's devices. `docs/specification/read-state.md` has the rules.
//!
//! They are state and not posts: a log would grow with every scroll. The devices exchange the state through one
//! encrypted mailbox at the relays, and on their direct connections.

mod exchange;
mod format_2;
mod held_heads;
mod mailbox;
mod marker;
mod operations;
mod records;

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::{IdPrefix, TangleId};
use tangle_store::Store;
use tangle_sync::{ConnectionId, Io, MailboxId, Time};

use self::exchange::{Arrival, EarlierMailbox, Exchange};
use self::held_heads::HeldHeads;
use self::mailbox::{MailboxContents, MailboxKey};
pub(crate) use self::marker::ReadMarker;
pub(super) use self::records::FeedEntry;
use self::records::{FeedRecord, pad_prefix};
use super::Context;
use super::feed_list::FeedList;
use super::values::Setting;
use crate::limits::{MAX_INHERITED_MAILBOXES, MAX_READ_STATE_FEEDS};

/// The key of a recovered device that has read the mailboxes of the earlier epochs. A revoked key can still write there.
const INHERITING_KEY: Setting<tangle_core::PublicKey> = Setting::new("read-state-inherited/1");
/// The mailbox that this device had not loaded when it revoked a key, with the timestamp of that revocation.
const UNLOADED_MAILBOX: Setting<Option<(MailboxId, u64)>> = Setting::new("read-state-unloaded/1");

pub(super) struct ReadState {
    /// The feeds that have a record.
    feeds: BTreeSet<IdPrefix>,
    /// Those that the mailbox lacks.
    unsent_feeds: BTreeSet<IdPrefix>,
    /// Those that the direct peers lack.
    changed_feeds: BTreeSet<IdPrefix>,
    /// The person's other devices that have had the whole state on their present connection.
    peers: BTreeSet<ConnectionId>,
    /// The length of the identity log and the number of revocations in it, when `key` was derived.
    identity_version: Option<(u32, usize)>,
    key: Option<MailboxKey>,
    exchange: Option<Exchange>,
    held_heads: HeldHeads,
}

/// The gateway's connection, once the device knows the revocations that the relays have.
pub(super) struct RelayLink {
    pub connection: ConnectionId,
    pub round_trip: Duration,
    pub is_background: bool,
}

impl ReadState {
    pub fn load(store: &Store) -> Self {
        let records = FeedRecord::list(store);
        Self {
            feeds: records.iter().map(|(feed, _)| *feed).collect(),
            unsent_feeds: records.iter().filter(|(_, record)| record.is_unsent).map(|(feed, _)| *feed).collect(),
            changed_feeds: BTreeSet::new(),
            peers: BTreeSet::new(),
            identity_version: None,
            key: None,
            exchange: None,
            held_heads: HeldHeads::load(store),
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.exchange.as_ref()?.get_next_timeout(!self.unsent_feeds.is_empty())
    }

    pub fn watches_mailbox(&self, mailbox: &MailboxId) -> bool {
        self.exchange.as_ref().is_some_and(|exchange| exchange.watches_mailbox(mailbox))
    }

    /// Returns the feeds whose markers have new pending heads.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        now: Time,
        mailbox: &MailboxId,
        bytes: &[u8],
    ) -> Vec<IdPrefix> {
        let is_key_replaced = self.update_key(context, now);
        match self.exchange.as_mut().filter(|_| !is_key_replaced).and_then(|found| found.handle_message(mailbox, bytes))
        {
            None => Vec::new(),
            Some(Arrival::Entries { entries, is_from_earlier_epoch }) => {
                let feeds = self.merge_entries(context, now, &entries);
                for feed in feeds.iter().filter(|_| is_from_earlier_epoch) {
                    self.store_own_change(context, *feed, FeedRecord::load(context.get_store(), feed));
                }
                feeds
            }
            Some(Arrival::Confirmation(entries)) => {
                for entry in entries {
                    let record = FeedRecord::load(context.get_store(), &entry.feed);
                    if record.build_entry(entry.feed) == entry && self.unsent_feeds.remove(&entry.feed) {
                        FeedRecord { is_unsent: false, ..record }.store(context.get_store_mut(), &entry.feed);
                    }
                }
                context.record_change();
                Vec::new()
            }
        }
    }

    /// Merges what another of the person's devices has sent. Returns the feeds whose records have changed.
    pub fn merge_entries(&mut self, context: &mut Context, now: Time, entries: &[FeedEntry]) -> Vec<IdPrefix> {
        let (now_ms, mut feeds) = (context.clock.get_time_ms(now), Vec::new());
        for entry in entries {
            let previous = FeedRecord::load(context.get_store(), &entry.feed);
            let mut record = previous.clone();
            record.merge_entry(entry, now_ms);
            if record != previous && (self.feeds.contains(&entry.feed) || self.feeds.len() < MAX_READ_STATE_FEEDS) {
                self.changed_feeds.extend((record.mute_count != previous.mute_count).then_some(entry.feed));
                self.store_record(context, entry.feed, &record);
                feeds.push(entry.feed);
            }
        }
        feeds
    }

    /// Compares the record of `feed` with the mailbox again. While the person had left the feed, this device sent no change of
    /// the record, and may have deleted what it had merged.
    pub fn handle_follow(&mut self, context: &mut Context, now: Time, feed: IdPrefix) {
        let record = FeedRecord::find(context.get_store(), &feed);
        self.changed_feeds.extend(record.is_some().then_some(feed));
        self.unsent_feeds.extend(record.as_ref().is_some_and(|record| record.is_unsent).then_some(feed));
        let Some(exchange) = &self.exchange else { return };
        let entry = record.map(|record| record.build_entry(feed));
        self.unsent_feeds.extend(exchange.contents.list_missing_feeds(entry.as_slice()));
        let entries = exchange.contents.list_feed_entries(&feed);
        self.merge_entries(context, now, &entries);
    }

    /// Exchanges the state with the mailbox. In the background, the device watches it only to confirm its own changes.
    pub fn flush_mailbox(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        feed_list: &FeedList,
        link: Option<RelayLink>,
    ) {
        self.update_key(context, now);
        let find_entry = |context: &Context, feed| find_entry(context, feed_list, feed);
        let is_busy = !self.unsent_feeds.is_empty();
        let Some(link) = link else { return self.exchange = None };
        let key = self.key.as_ref().filter(|_| !link.is_background || is_busy);
        self.exchange.take_if(|exchange| exchange.connection != link.connection);
        if let Some(exchange) = self.exchange.take_if(|exchange| key.is_none_or(|key| key.id != exchange.key.id)) {
            exchange.stop(io);
        }
        let Some(key) = key else { return };
        let exchange = self.exchange.get_or_insert_with(|| {
            let earlier_mailboxes = list_earlier_mailboxes(context, key);
            Exchange::start(now, io, (link.connection, link.round_trip), key.clone(), earlier_mailboxes)
        });
        if exchange.is_loaded(now) && UNLOADED_MAILBOX.get(context.get_store()).flatten().is_some() {
            UNLOADED_MAILBOX.put(context.get_store_mut(), &None);
        }
        if exchange.take_due_comparison(now) {
            exchange.unwatch_earlier_mailboxes(io);
            if is_inheriting(context) {
                INHERITING_KEY.put(context.engine.get_store_mut(), &context.key);
            }
            let entries = Vec::from_iter(self.feeds.iter().filter_map(|feed| find_entry(context, *feed)));
            self.unsent_feeds.extend(exchange.contents.list_missing_feeds(&entries));
        }
        while self.unsent_feeds.first().is_some_and(|feed| find_entry(context, *feed).is_none()) {
            self.unsent_feeds.pop_first();
        }
        exchange.flush(context, now, io, self.unsent_feeds.iter().copied(), find_entry);
    }

    /// Returns the messages that are due on the `connections` to the person's other devices.
    pub fn take_peer_messages(
        &mut self,
        context: &Context,
        feed_list: &FeedList,
        connections: BTreeSet<ConnectionId>,
    ) -> Vec<(ConnectionId, Vec<FeedEntry>)> {
        let (changed_feeds, mut messages) = (std::mem::take(&mut self.changed_feeds), Vec::new());
        for &connection in &connections {
            let mut feeds = if self.peers.contains(&connection) { &changed_feeds } else { &self.feeds }.iter();
            let find_entry = |feed| find_entry(context, feed_list, feed);
            while let entries = MailboxContents::default().plan_message(feeds.clone().copied(), find_entry).0.entries
                && let Some(last) = entries.last()
            {
                feeds.find(|feed| **feed == last.feed);
                messages.push((connection, entries));
            }
        }
        self.peers = connections;
        messages
    }

    /// Tells whether waiting for a connected relay would neither bring nor deliver a change.
    fn is_exchanged(&self) -> bool {
        self.key.is_none() || self.unsent_feeds.is_empty() && self.exchange.as_ref().is_some_and(Exchange::is_idle)
    }

    fn store_record(&mut self, context: &mut Context, feed: IdPrefix, record: &FeedRecord) {
        record.store(context.get_store_mut(), &feed);
        self.feeds.insert(feed);
        context.record_change();
    }

    fn store_own_change(&mut self, context: &mut Context, feed: IdPrefix, record: FeedRecord) {
        self.store_record(context, feed, &FeedRecord { is_unsent: true, ..record });
        self.unsent_feeds.insert(feed);
        self.changed_feeds.insert(feed);
    }

    /// Follows the identity log's last usable epoch. Returns whether the watched mailbox is that of another one.
    fn update_key(&mut self, context: &mut Context, now: Time) -> bool {
        let version = (context.identity.log.len(), context.identity.revocations.len());
        let previous_version = self.identity_version.replace(version);
        if previous_version.is_some_and(|(_, revocation_count)| revocation_count < version.1) {
            self.record_unloaded_mailbox(context, now);
            self.handle_revocation(context);
        }
        if previous_version != Some(version) {
            let key = context.find_epoch_key();
            self.key = key.as_ref().map(MailboxKey::derive);
        }
        self.exchange.as_ref().is_some_and(|exchange| self.key.as_ref().is_none_or(|key| key.id != exchange.key.id))
    }

    /// Keeps the present mailbox for the next connection, if this device has signed the last revocation without loading it.
    fn record_unloaded_mailbox(&self, context: &mut Context, now: Time) {
        let revocation = context.identity.log.find_last_revocation().map(|post| post.header());
        if let Some(end_ms) = revocation.filter(|header| header.key == context.key).map(|header| header.timestamp)
            && let Some(key) = &self.key
            && self.exchange.as_ref().is_none_or(|exchange| !exchange.is_loaded(now))
            && UNLOADED_MAILBOX.get(context.get_store()).flatten().is_none()
        {
            UNLOADED_MAILBOX.put(context.get_store_mut(), &Some((key.id, end_ms)));
        }
    }

    /// Holds the pending heads back, and queues all records for the new mailbox, which starts empty.
    fn handle_revocation(&mut self, context: &mut Context) {
        let is_live = context.identity.is_live_device();
        for (feed, mut record) in FeedRecord::list(context.get_store()) {
            self.held_heads.add_heads(context.get_store_mut(), feed, &record.marker.take_pending_heads());
            record.is_unsent |= is_live && (record.marker.has_heads() || record.mute_count > 0);
            self.unsent_feeds.extend(record.is_unsent.then_some(feed));
            record.store(context.get_store_mut(), &feed);
        }
    }
}

impl Context {
    /// Returns the key of the identity log's last usable epoch, if this device is live and holds it.
    pub(in crate::node) fn find_epoch_key(&mut self) -> Option<tangle_core::SecretKey> {
        let identity = &self.identity;
        let epoch =
            identity.log.get_next_past().find_identity_epoch(&identity.id).filter(|_| identity.is_live_device());
        let mut keys = self.list_decryption_keys().into_iter().skip(1);
        epoch.and_then(|epoch| keys.find(|key| key.public_key() == epoch.public_key))
    }
}

/// Returns `None` for a feed that the person has left.
fn find_entry(context: &Context, feed_list: &FeedList, feed: IdPrefix) -> Option<FeedEntry> {
    let is_left = find_feed(&feed_list.unfollowed, &feed).is_some_and(|id| feed_list.is_left(&id));
    Some(FeedRecord::find(context.get_store(), &feed).filter(|_| !is_left)?.build_entry(feed))
}

fn find_feed(feeds: &BTreeSet<TangleId>, prefix: &IdPrefix) -> Option<TangleId> {
    let [first, last] = [0, u8::MAX].map(|byte| TangleId::from_bytes(pad_prefix(prefix, byte)));
    feeds.range(first..=last).next().copied()
}

/// Tells whether a recovery has added this device's key, and the device has yet to read what the revoked keys left.
fn is_inheriting(context: &Context) -> bool {
    let identity = &context.identity;
    identity.revocations.values().any(|signer| Some(*signer) == identity.local_recovery_key)
        && INHERITING_KEY.get(context.get_store()) != Some(context.key)
}

fn list_earlier_mailboxes(context: &mut Context, present_key: &MailboxKey) -> Vec<EarlierMailbox> {
    let (is_inheriting, unloaded) = (is_inheriting(context), UNLOADED_MAILBOX.get(context.get_store()).flatten());
    let keys = if is_inheriting || unloaded.is_some() { context.list_decryption_keys() } else { Vec::new() };
    let keys = keys.iter().skip(1).map(MailboxKey::derive).filter(|key| key.id != present_key.id);
    let select_mailbox = |key: MailboxKey| {
        let end_ms = if is_inheriting { u64::MAX } else { unloaded.filter(|(id, _)| *id == key.id)?.1 };
        Some(EarlierMailbox { key, end_ms })
    };
    keys.filter_map(select_mailbox).take(MAX_INHERITED_MAILBOXES).collect()
}
