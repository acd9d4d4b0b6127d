//! Mailboxes: small, durable, expiring sets of opaque messages, through which a newcomer reaches an inviter.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use tangle_store::Store;
use tangle_sync::{ConnectionId, MailboxId, MailboxRemoval, RefusalCode, hash_mailbox_message};

use super::mailbox_confirmations::Confirmations;
use super::mailbox_repair::MailboxScan;
use super::mailbox_usage::{MESSAGE_OVERHEAD_BYTES, MailboxUsage, Origin};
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

#[derive(Default)]
pub(super) struct Mailboxes {
    watchers: BTreeMap<MailboxId, BTreeSet<Client>>,
    watched: BTreeMap<Client, BTreeSet<MailboxId>>,
    /// `remove_expired_messages` first fills it at the start.
    pub usage: MailboxUsage,
    pub scan: MailboxScan,
    pub confirmations: Confirmations,
}

impl Mailboxes {
    pub fn put_message(
        &mut self,
        context: &mut Context,
        (client, address): (Client, IpAddr),
        mailbox: MailboxId,
        message: Bytes,
    ) {
        if let Err(reason) = self.store_message(context, mailbox, message, (Some(address), MAILBOX_RETENTION)) {
            let refusal = context.create_refusal(RefusalCode::MailboxLimit, reason, POLICY_RETRY_DELAY);
            client.send_response(context, SessionResponse::Refused(refusal));
        }
    }

    /// Sends `message` to the watchers, and keeps it for `retention`. The error names the limit that prevents the latter.
    ///
    /// If the storage is full, a device's message evicts those of the address with the most. Their senders repeat them.
    pub fn store_message(
        &mut self,
        context: &mut Context,
        mailbox: MailboxId,
        message: Bytes,
        (origin, retention): (Origin, Duration),
    ) -> Result<(), &'static str> {
        if message.len() > MAX_MAILBOX_MESSAGE_BYTES {
            return Err("the mailbox message is too long");
        }
        for watcher in self.watchers.get(&mailbox).into_iter().flatten() {
            watcher.send_response(context, SessionResponse::MailboxMessage { mailbox, message: message.clone() });
        }
        let name = MessageName { mailbox, hash: hash_mailbox_message(&message) };
        let key = get_message_key(&name);
        let previous_expiry_ms = context.engine.get_store().get_value(&key).and_then(decode_number);
        if previous_expiry_ms.is_none() {
            let size = self.usage.get_mailbox_size(&mailbox);
            if size.message_count >= MAX_MAILBOX_MESSAGES || size.byte_count + message.len() > MAX_MAILBOX_BYTES {
                return Err("the mailbox is full");
            }
            while !self.has_room(context, message.len()) {
                let victim = origin.and(self.usage.select_victim()).ok_or("the relay's mailbox storage is full")?;
                self.delete_message(context.engine.get_store_mut(), &victim);
            }
            self.usage.add_message(name, origin, message.len());
        }
        let expiry_ms = (context.now.unix_ms + retention.as_millis() as u64).max(previous_expiry_ms.unwrap_or(0));
        context.engine.get_store_mut().put_value(&key, [&expiry_ms.to_le_bytes()[..], &message].concat());
        Ok(())
    }

    pub fn has_room(&self, context: &Context, message_bytes: usize) -> bool {
        self.usage.get_total_bytes() + message_bytes + MESSAGE_OVERHEAD_BYTES
            <= context.options.limits.max_mailbox_storage_bytes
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
        let mailbox = removal.mailbox;
        if self.usage.get_mailbox_size(&mailbox).message_count > 0 && removal.verify() {
            for &hash in &removal.hashes {
                self.delete_message(context.engine.get_store_mut(), &MessageName { mailbox, hash });
            }
        }
    }

    /// Also counts the messages of earlier runs. A clock that no other relay confirms deletes nothing.
    pub fn remove_expired_messages(&mut self, context: &mut Context) {
        let now_ms = context.network_time.map_or(0, |time| time.get_bounds(context.now).earliest_ms);
        let store = context.engine.get_store_mut();
        let mut expired_names = Vec::new();
        for (key, value) in store.list_values(MAILBOX_PREFIX) {
            let Some(name) = parse_message_key(key) else { continue };
            match split_value(value) {
                Some((expiry_ms, message)) if expiry_ms > now_ms => self.usage.add_message(name, None, message.len()),
                _ => expired_names.push(name),
            }
        }
        expired_names.iter().for_each(|name| self.delete_message(store, name));
    }

    fn delete_message(&mut self, store: &mut Store, name: &MessageName) {
        self.usage.remove_message(name);
        let key = get_message_key(name);
        if store.get_value(&key).is_some() {
            store.delete_value(&key);
        }
    }
}

/// Removes `member` from the set at `key`, and that set if it becomes empty.
fn remove_member<K: Ord, T: Ord>(sets: &mut BTreeMap<K, BTreeSet<T>>, key: &K, member: &T) {
    if sets.get_mut(key).is_some_and(|set| set.remove(member) && set.is_empty()) {
        sets.remove(key);
    }
}

pub(super) fn list_messages<'a>(store: &'a Store, mailbox: &MailboxId) -> Vec<&'a [u8]> {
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
    store
        .list_values(&[MAILBOX_PREFIX, &[first_byte]].concat())
        .into_iter()
        .filter_map(|(key, _)| parse_message_key(key))
}

fn parse_message_key(key: &[u8]) -> Option<MessageName> {
    let (mailbox, hash) = key[MAILBOX_PREFIX.len()..].split_first_chunk()?;
    Some(MessageName { mailbox: *mailbox, hash: hash.try_into().ok()? })
}
