//! The sizes of the stored mailbox messages, by mailbox and by the address that sent them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use tangle_sync::MailboxId;

use crate::message::MessageName;

/// What a message counts against the relay's storage beyond its bytes.
pub(super) const MESSAGE_OVERHEAD_BYTES: usize = 200;

/// The sender's address. It is unknown for a copy from another relay, and after a restart.
pub(super) type Origin = Option<IpAddr>;

#[derive(Clone, Copy, Default)]
pub(super) struct MailboxSize {
    pub message_count: usize,
    pub byte_count: usize,
}

struct Entry {
    origin: Origin,
    sequence: u64,
    message_bytes: usize,
}

#[derive(Default)]
pub(super) struct MailboxUsage {
    entries: BTreeMap<MessageName, Entry>,
    arrivals: BTreeMap<(Origin, u64), MessageName>,
    next_sequence: u64,
    mailboxes: BTreeMap<MailboxId, MailboxSize>,
    origin_bytes: BTreeMap<Origin, usize>,
    origins_by_size: BTreeSet<(usize, Origin)>,
    total_bytes: usize,
}

impl MailboxUsage {
    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }

    pub fn get_mailbox_size(&self, mailbox: &MailboxId) -> MailboxSize {
        self.mailboxes.get(mailbox).copied().unwrap_or_default()
    }

    /// Returns the oldest message of the origin that has the most bytes.
    pub fn select_victim(&self) -> Option<MessageName> {
        let &(_, origin) = self.origins_by_size.last()?;
        self.arrivals.range((origin, 0)..).next().map(|(_, name)| *name)
    }

    /// Does nothing if `name` is counted already.
    pub fn add_message(&mut self, name: MessageName, origin: Origin, message_bytes: usize) {
        if self.entries.contains_key(&name) {
            return;
        }
        self.next_sequence += 1;
        self.entries.insert(name, Entry { origin, sequence: self.next_sequence, message_bytes });
        self.arrivals.insert((origin, self.next_sequence), name);
        let size = self.mailboxes.entry(name.mailbox).or_default();
        *size = MailboxSize { message_count: size.message_count + 1, byte_count: size.byte_count + message_bytes };
        self.update_bytes(origin, |byte_count| byte_count + message_bytes + MESSAGE_OVERHEAD_BYTES);
    }

    pub fn remove_message(&mut self, name: &MessageName) {
        let Some(Entry { origin, sequence, message_bytes }) = self.entries.remove(name) else { return };
        self.arrivals.remove(&(origin, sequence));
        if let Some(size) = self.mailboxes.remove(&name.mailbox).filter(|size| size.message_count > 1) {
            let size =
                MailboxSize { message_count: size.message_count - 1, byte_count: size.byte_count - message_bytes };
            self.mailboxes.insert(name.mailbox, size);
        }
        self.update_bytes(origin, |byte_count| byte_count - message_bytes - MESSAGE_OVERHEAD_BYTES);
    }

    fn update_bytes(&mut self, origin: Origin, update: impl Fn(usize) -> usize) {
        let previous_bytes = self.origin_bytes.remove(&origin).unwrap_or(0);
        self.origins_by_size.remove(&(previous_bytes, origin));
        self.total_bytes = update(self.total_bytes);
        if let byte_count @ 1.. = update(previous_bytes) {
            self.origin_bytes.insert(origin, byte_count);
            self.origins_by_size.insert((byte_count, origin));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_address_with_the_most_bytes_loses_its_oldest_message() {
        let create_name = |byte| MessageName { mailbox: [0; 32], hash: [byte; 32] };
        let mut usage = MailboxUsage::default();
        for (byte, address, message_bytes) in [(0, 1, 1500), (1, 2, 1000), (2, 2, 1000), (2, 1, 1000)] {
            usage.add_message(create_name(byte), Some([192, 0, 2, address].into()), message_bytes);
        }
        assert_eq!(usage.get_total_bytes(), 3500 + 3 * MESSAGE_OVERHEAD_BYTES);
        let evict_message =
            || usage.select_victim().inspect(|name| usage.remove_message(name)).map(|name| name.hash[0]);
        assert_eq!(Vec::from_iter(std::iter::from_fn(evict_message)), [1, 0, 2]);
        assert_eq!((usage.get_total_bytes(), usage.get_mailbox_size(&[0; 32]).message_count), (0, 0));
    }
}
