//! Mailboxes: small, durable, expiring sets of opaque messages, through which a newcomer reaches an inviter.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tangle_store::Store;
use tangle_sync::{ConnectionId, MailboxId, MailboxRemoval, RefusalCode, hash_mailbox_message};

use super::mailbox_repair::MailboxScan;
use super::{Client, decode_number, list_clients_on};
use crate::context::Context;
use crate::limits::{
    MAILBOX_RETENTION, MAX_MAILBOX_BYTES, MAX_MAILBOX_MESSAGE_BYTES, MAX_MAILBOX_MESSAGES, MAX_PEER_QUEUE_BYTES,
    OVERLOAD_RETRY_DELAY, POLICY_RETRY_DELAY,
};
use crate::message::{MessageName, SessionResponse};

/// Followed by a mailbox and the hash of a message. The value is the expiry in Unix ms, then the message.
const MAILBOX_PREFIX: &[u8] = b"relay/mailbox/";
const EXPIRY_BYTES: usize = size_of::<u64>();
/// What a message counts against the limits beyond its value.
const MESSAGE_OVERHEAD_BYTES: usize = 200;

#[derive(Default)]
pub(super) struct Mailboxes {
    watchers: BTreeMap<MailboxId, BTreeSet<Client>>,
    watched: BTreeMap<Client, BTreeSet<MailboxId>>,
    /// The size of all stored messages, which `remove_expired_messages` first computes at the start.
    pub stored_bytes: usize,
    sizes: BTreeMap<MailboxId, MailboxSize>,
    pub scan: MailboxScan,
}

#[derive(Clone, Copy, Default)]
struct MailboxSize {
    message_count: usize,
    byte_count: usize,
}

impl Mailboxes {
    pub fn put_message(&mut self, context: &mut Context, client: Client, mailbox: MailboxId, message: Bytes) {
        if let Err(reason) = self.store_message(context, mailbox, message, MAILBOX_RETENTION) {
            let refusal = context.create_refusal(RefusalCode::MailboxLimit, reason, POLICY_RETRY_DELAY);
            client.send_response(context, SessionResponse::Refused(refusal));
        }
    }

    /// Keeps `message` for at least `retention`, and sends it to the watchers. The error names the limit that it
    /// exceeds.
    pub fn store_message(
        &mut self,
        context: &mut Context,
        mailbox: MailboxId,
        message: Bytes,
        retention: Duration,
    ) -> Result<(), &'static str> {
        let key = get_message_key(&MessageName { mailbox, hash: hash_mailbox_message(&message) });
        let store = context.engine.get_store();
        let previous_expiry_ms = store.get_value(&key).and_then(decode_number);
        if previous_expiry_ms.is_none() {
            let size = self.sizes.get(&mailbox).copied().unwrap_or_default();
            if size.message_count >= MAX_MAILBOX_MESSAGES
                || size.byte_count + message.len() > MAX_MAILBOX_BYTES
                || message.len() > MAX_MAILBOX_MESSAGE_BYTES
            {
                return Err("the mailbox is full");
            }
            if !self.has_room(context, message.len()) {
                return Err("the relay's mailbox storage is full");
            }
            self.count_message(mailbox, message.len());
        }
        let expiry_ms = (context.now.unix_ms + retention.as_millis() as u64).max(previous_expiry_ms.unwrap_or(0));
        context.engine.get_store_mut().put_value(&key, [&expiry_ms.to_le_bytes()[..], &message].concat());
        for watcher in self.watchers.get(&mailbox).into_iter().flatten() {
            watcher.send_response(context, SessionResponse::MailboxMessage { mailbox, message: message.clone() });
        }
        Ok(())
    }

    pub fn has_room(&self, context: &Context, message_bytes: usize) -> bool {
        self.stored_bytes + message_bytes + MESSAGE_OVERHEAD_BYTES <= context.options.limits.max_mailbox_storage_bytes
    }

    pub fn add_watcher(&mut self, context: &mut Context, client: Client, mailbox: MailboxId) {
        if context.io.get_queued_bytes(client.peer_connection) > MAX_PEER_QUEUE_BYTES {
            let refusal = context.create_refusal(
                RefusalCode::Overloaded,
                "the peer connection from the mailbox's home is overloaded",
                OVERLOAD_RETRY_DELAY,
            );
            return client.send_response(context, SessionResponse::Refused(refusal));
        }
        self.watchers.entry(mailbox).or_default().insert(client);
        // The present messages go out once, so that repeating a watch cannot fill the peer connection.
        if !self.watched.entry(client).or_default().insert(mailbox) {
            return;
        }
        let stored = list_messages(context.engine.get_store(), &mailbox);
        for message in stored.into_iter().map(Bytes::copy_from_slice).collect::<Vec<_>>() {
            client.send_response(context, SessionResponse::MailboxMessage { mailbox, message });
        }
    }

    pub fn remove_watch(&mut self, client: Client, mailbox: MailboxId) {
        remove_member(&mut self.watchers, &mailbox, &client);
        remove_member(&mut self.watched, &client, &mailbox);
    }

    pub fn remove_watcher(&mut self, client: Client) {
        for mailbox in self.watched.remove(&client).unwrap_or_default() {
            remove_member(&mut self.watchers, &mailbox, &client);
        }
    }

    pub fn remove_gateway(&mut self, peer_connection: ConnectionId) {
        for client in list_clients_on(&self.watched, peer_connection) {
            self.remove_watcher(client);
        }
    }

    pub fn remove_messages(&mut self, context: &mut Context, removal: &MailboxRemoval) {
        let (store, mailbox) = (context.engine.get_store_mut(), removal.mailbox);
        let Some(size) = self.sizes.get_mut(&mailbox).filter(|_| removal.verify()) else { return };
        for key in removal.hashes.iter().map(|&hash| get_message_key(&MessageName { mailbox, hash })) {
            if let Some((_, message)) = store.get_value(&key).and_then(split_value) {
                size.message_count = size.message_count.saturating_sub(1);
                size.byte_count = size.byte_count.saturating_sub(message.len());
                self.stored_bytes = self.stored_bytes.saturating_sub(message.len() + MESSAGE_OVERHEAD_BYTES);
                store.delete_value(&key);
            }
        }
    }

    /// Also counts the remaining messages. A clock that no other relay confirms deletes nothing.
    pub fn remove_expired_messages(&mut self, context: &mut Context) {
        let now_ms = context.network_time.map_or(0, |time| time.get_bounds(context.now).earliest_ms);
        let store = context.engine.get_store_mut();
        let mut expired_keys = Vec::new();
        (self.stored_bytes, self.sizes) = (0, BTreeMap::new());
        for (key, value) in store.list_values(MAILBOX_PREFIX) {
            match split_value(value).zip(key[MAILBOX_PREFIX.len()..].first_chunk()) {
                Some(((expiry_ms, message), mailbox)) if expiry_ms > now_ms => {
                    self.count_message(*mailbox, message.len())
                }
                _ => expired_keys.push(key.to_vec()),
            }
        }
        expired_keys.iter().for_each(|key| store.delete_value(key));
    }

    fn count_message(&mut self, mailbox: MailboxId, message_bytes: usize) {
        let size = self.sizes.entry(mailbox).or_default();
        size.message_count += 1;
        size.byte_count += message_bytes;
        self.stored_bytes += message_bytes + MESSAGE_OVERHEAD_BYTES;
    }
}

/// Removes `member` from the set at `key`, and that set if it becomes empty.
fn remove_member<K: Ord, T: Ord>(sets: &mut BTreeMap<K, BTreeSet<T>>, key: &K, member: &T) {
    if sets.get_mut(key).is_some_and(|set| set.remove(member) && set.is_empty()) {
        sets.remove(key);
    }
}

fn list_messages<'a>(store: &'a Store, mailbox: &MailboxId) -> Vec<&'a [u8]> {
    let values = store.list_values(&[MAILBOX_PREFIX, mailbox].concat());
    values.into_iter().filter_map(|(_, value)| value.get(EXPIRY_BYTES..)).collect()
}

pub(super) fn get_message_key(name: &MessageName) -> Vec<u8> {
    [MAILBOX_PREFIX, &name.mailbox, &name.hash].concat()
}

/// Returns the expiry in Unix ms and the message of a stored value.
pub(super) fn split_value(value: &[u8]) -> Option<(u64, &[u8])> {
    decode_number(value).zip(value.get(EXPIRY_BYTES..))
}

/// Lists the messages of the mailboxes whose IDs start with `first_byte`, by mailbox.
pub(super) fn list_message_names(store: &Store, first_byte: u8) -> impl Iterator<Item = MessageName> {
    store.list_values(&[MAILBOX_PREFIX, &[first_byte]].concat()).into_iter().filter_map(|(key, _)| {
        let (mailbox, hash) = key[MAILBOX_PREFIX.len()..].split_first_chunk()?;
        Some(MessageName { mailbox: *mailbox, hash: hash.try_into().ok()? })
    })
}
