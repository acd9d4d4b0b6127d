//! Keeps the person's registration at the relays equal to their subscriptions, feeds, muting and blocks.
//!
//! Every device of a person with a subscription does that, so muting on a laptop reaches a phone that is closed. The devices of
//! other people send nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tangle_core::push::{
    MAX_SUBSCRIPTIONS, MAX_TAGS, Preferences, Registration, Subscription, compute_feed_tag, compute_sender_tag,
};
use tangle_core::{PublicKey, SecretKey};
use tangle_sync::placement::list_homes;
use tangle_sync::{
    ConnectionId, ControlMessage, Io, MailboxId, MailboxRemoval, Time, hash_mailbox_message, send_control_message,
};

use super::load_member_secret;
use crate::Result;
use crate::limits::READ_RETRY_INTERVAL;
use crate::node::values::{Setting, encode_record};
use crate::node::{Context, DeviceNode, take_due_timer};

/// The hash of what this device last registered, and when, in Unix milliseconds.
const REGISTERED: Setting<([u8; 32], u64)> = Setting::new("push-registration/1");
/// The least time between two comparisons.
const COMPARISON_INTERVAL: Duration = Duration::from_millis(500);
/// Relays keep a registration for 14 days.
const RENEWAL_INTERVAL_MS: u64 = 24 * 3600 * 1000;
const FIRST_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(600);
/// The earlier messages that one registration removes.
const MAX_REPLACED_MESSAGES: usize = 1024;

/// A registration that has not come back from a relay. The device watches the mailbox meanwhile.
struct Attempt {
    connection: ConnectionId,
    key: SecretKey,
    message: Bytes,
    record: ([u8; 32], u64),
    replaced_hashes: BTreeSet<[u8; 32]>,
    retry_time: Duration,
    retry_interval: Duration,
}

#[derive(Default)]
pub(in crate::node) struct Registrar {
    /// The length of the feed lists and the generation of the keys when `subscriptions` was read.
    list_version: Option<(u32, u64)>,
    subscriptions: BTreeMap<PublicKey, Option<Subscription>>,
    /// The context's change count at the last comparison.
    compared_change_count: Option<u64>,
    earliest_comparison_time: Duration,
    is_comparison_postponed: bool,
    /// When to repeat a read that has failed.
    retry_time: Option<Duration>,
    attempt: Option<Attempt>,
}

impl Attempt {
    fn send_message(&mut self, now: Time, io: &mut dyn Io) {
        let mailbox = self.key.public_key().0;
        send_control_message(io, self.connection, &ControlMessage::MailboxWatch { mailbox });
        send_control_message(
            io,
            self.connection,
            &ControlMessage::MailboxPut { mailbox, message: self.message.clone() },
        );
        self.retry_interval = (2 * self.retry_interval).clamp(FIRST_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
        self.retry_time = now.monotonic + self.retry_interval;
    }

    fn remove_messages(&self, io: &mut dyn Io, hashes: Vec<[u8; 32]>) {
        if !hashes.is_empty() {
            send_control_message(
                io,
                self.connection,
                &ControlMessage::MailboxRemove(MailboxRemoval::sign(&self.key, hashes)),
            );
        }
    }

    fn stop_watching(&self, io: &mut dyn Io) {
        send_control_message(io, self.connection, &ControlMessage::MailboxUnwatch { mailbox: self.key.public_key().0 });
    }
}

impl Registrar {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let comparison_time = self.is_comparison_postponed.then_some(self.earliest_comparison_time);
        self.attempt.iter().map(|attempt| attempt.retry_time).chain(comparison_time).chain(self.retry_time).min()
    }

    /// Returns `result`, and schedules the retry if it is a failed read.
    fn schedule_retry<T>(&mut self, now: Time, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(|error| !error.is_loading()) {
            self.retry_time = Some(now.monotonic + READ_RETRY_INTERVAL);
        }
        result
    }

    /// `change_count` is the context's.
    pub fn is_busy(&self, change_count: u64) -> bool {
        self.attempt.is_some()
            || !self.subscriptions.is_empty() && self.compared_change_count.is_some_and(|count| count != change_count)
    }

    /// The next connection compares again.
    pub fn suspend(&mut self) {
        (self.attempt, self.compared_change_count, self.is_comparison_postponed) = (None, None, false);
        self.retry_time = None;
    }

    pub fn watches_mailbox(&self, mailbox: &MailboxId) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.key.public_key().0 == *mailbox)
    }

    pub fn handle_message(&mut self, context: &mut Context, io: &mut dyn Io, message: &[u8]) {
        let Some(attempt) = &mut self.attempt else { return };
        if attempt.message == message {
            attempt.remove_messages(io, attempt.replaced_hashes.iter().copied().collect());
            attempt.stop_watching(io);
            REGISTERED.put(context.get_store_mut(), &attempt.record);
            self.attempt = None;
            return context.record_change();
        }
        let hash = hash_mailbox_message(message);
        match Registration::verify_message(&attempt.key.public_key().0, message) {
            Some(other) if other.time_ms >= attempt.record.1 => {}
            Some(_) => {
                attempt.replaced_hashes.extend((attempt.replaced_hashes.len() < MAX_REPLACED_MESSAGES).then_some(hash))
            }
            // Anyone can fill the mailbox, and relays of earlier releases store wakes.
            None => attempt.remove_messages(io, vec![hash]),
        }
    }
}

fn build_preferences(node: &mut DeviceNode) -> Result<Preferences> {
    let (identity, log) = (node.get_identity(), &node.context.identity.log);
    let subscriptions = node.registrar.subscriptions.iter().filter(|(key, _)| log.get_principal(key).is_ok());
    let subscriptions =
        Vec::from_iter(subscriptions.filter_map(|(_, subscription)| subscription.clone()).take(MAX_SUBSCRIPTIONS));
    if subscriptions.is_empty() {
        return Ok(Preferences::default());
    }
    let mut feeds = node.list_followed_feeds();
    feeds.retain(|feed| !node.is_feed_muted(*feed));
    feeds.sort_by_cached_key(|feed| std::cmp::Reverse(node.get_store().get_last_arrival(feed)));
    let mut feed_tags = BTreeSet::new();
    for feed in feeds.into_iter().take(MAX_TAGS) {
        feed_tags.extend(load_member_secret(node, feed)?.map(|secret| compute_feed_tag(&secret, &identity)));
    }
    let blocked = node.list_blocked_people()?.into_keys().take(MAX_TAGS);
    let blocked_sender_tags = blocked.map(|sender| compute_sender_tag(&sender, &identity)).collect();
    Ok(Preferences { subscriptions, feed_tags: feed_tags.into_iter().collect(), blocked_sender_tags })
}

pub(super) fn update_registration(
    node: &mut DeviceNode,
    now: Time,
    io: &mut dyn Io,
    connection: ConnectionId,
) -> Result<()> {
    let registrar = &mut node.registrar;
    registrar
        .attempt
        .take_if(|attempt| attempt.connection != connection)
        .inspect(|_| registrar.compared_change_count = None);
    registrar
        .attempt
        .iter_mut()
        .filter(|attempt| attempt.retry_time <= now.monotonic)
        .for_each(|attempt| attempt.send_message(now, io));
    registrar.is_comparison_postponed = false;
    if take_due_timer(&mut registrar.retry_time, now) {
        registrar.compared_change_count = None;
    }
    // A device with an old copy of the person's state would undo the changes of the others.
    let lists = node.feed_list.lists.iter();
    let is_informed = |tangle| node.subscriptions.is_synced(tangle);
    if node.gateway.is_background || !lists.clone().chain([&node.context.identity.id]).all(is_informed) {
        node.registrar.compared_change_count = None;
        return Ok(());
    }
    let entry_count = lists.map(|list| node.get_store().get_committed_log(list).len()).sum();
    let list_version = Some((entry_count, node.context.get_key_generation()));
    if node.registrar.list_version != list_version {
        if node.registrar.retry_time.is_some() {
            return Ok(());
        }
        let result = node.list_push_subscriptions();
        node.registrar.subscriptions = node.registrar.schedule_retry(now, result)?;
        node.registrar.list_version = list_version;
    }
    let (registrar, change_count) = (&mut node.registrar, node.context.change_count);
    if registrar.subscriptions.is_empty() || registrar.compared_change_count == Some(change_count) {
        return Ok(());
    }
    registrar.compared_change_count.get_or_insert(change_count.wrapping_sub(1));
    registrar.is_comparison_postponed = now.monotonic < registrar.earliest_comparison_time;
    if registrar.is_comparison_postponed || !node.is_read_state_exchanged() {
        return Ok(());
    }
    let result = build_preferences(node);
    if !result.as_ref().is_err_and(crate::Error::is_loading) {
        node.context.record_change();
        node.registrar.compared_change_count = Some(node.context.change_count);
        node.registrar.earliest_comparison_time = now.monotonic + COMPARISON_INTERVAL;
    }
    let preferences = node.registrar.schedule_retry(now, result)?;
    register_preferences(node, now, io, connection, &preferences);
    Ok(())
}

/// Starts an attempt, unless this device has registered the same within a day.
fn register_preferences(
    node: &mut DeviceNode,
    now: Time,
    io: &mut dyn Io,
    connection: ConnectionId,
    preferences: &Preferences,
) {
    let Some((key, signed)) = node.context.find_epoch_key().zip(node.gateway.roster.as_ref()) else { return };
    let (context, mailbox) = (&mut node.context, key.public_key().0);
    let (homes, now_ms) = (list_homes(&signed.roster, &mailbox), context.clock.get_time_ms(now));
    let digest = blake3::hash(&encode_record(&(mailbox, &homes[..], preferences))).into();
    let latest =
        node.registrar.attempt.as_ref().map(|attempt| attempt.record).or_else(|| REGISTERED.get(context.get_store()));
    let is_fresh =
        |time_ms: u64| preferences.subscriptions.is_empty() || time_ms.abs_diff(now_ms) < RENEWAL_INTERVAL_MS;
    if latest.is_some_and(|(latest_digest, time_ms)| latest_digest == digest && is_fresh(time_ms)) {
        return;
    }
    // The new watch must bring the stored messages again.
    node.registrar.attempt.take().inspect(|attempt| attempt.stop_watching(io));
    // If the connection ends, the relays may have either registration.
    REGISTERED.put(context.get_store_mut(), &([0; 32], 0));
    let message = Registration::seal_message(&key, now_ms, &homes, preferences, &mut context.rng);
    let (replaced_hashes, retry_time, retry_interval) = Default::default();
    let attempt =
        Attempt { connection, key, message, record: (digest, now_ms), replaced_hashes, retry_time, retry_interval };
    node.registrar.attempt.insert(attempt).send_message(now, io);
}
