//! All open channels, each in its full or its idle form.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use tangle_core::TangleId;

use super::channel::{Channel, ChannelKey, IdleChannel};
use crate::message::{ChannelId, Reader};

#[derive(Default)]
pub(super) struct ChannelTable {
    active: HashMap<ChannelKey, Box<Channel>>,
    idle: HashMap<ChannelKey, Box<IdleChannel>>,
    key_count: u64,
}

impl ChannelTable {
    pub fn allocate_key(&mut self) -> ChannelKey {
        self.key_count += 1;
        ChannelKey(ChannelKey::FIRST.0 + self.key_count)
    }

    pub fn insert(&mut self, channel: Channel) {
        self.active.insert(channel.key, Box::new(channel));
    }

    pub fn remove(&mut self, key: ChannelKey) -> Option<Box<Channel>> {
        self.active.remove(&key).or_else(|| Some(Box::new(self.idle.remove(&key)?.into_channel(key))))
    }

    pub fn len(&self) -> usize {
        self.active.len() + self.idle.len()
    }

    pub fn get_active(&self, key: ChannelKey) -> Option<&Channel> {
        self.active.get(&key).map(Box::as_ref)
    }

    /// Returns the channel in its full form.
    pub fn expand(&mut self, key: ChannelKey) -> Option<&mut Channel> {
        Some(match self.active.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Box::new(self.idle.remove(&key)?.into_channel(key))),
        })
    }

    pub fn replace_with_idle(&mut self, key: ChannelKey, channel: IdleChannel) {
        self.active.remove(&key);
        self.idle.insert(key, Box::new(channel));
    }

    /// Returns the ID and the tangle of an open channel.
    pub fn identify(&self, key: ChannelKey) -> (ChannelId, TangleId) {
        match self.idle.get(&key) {
            Some(idle) => (idle.get_id(), idle.tangle),
            None => (self.active[&key].id, self.active[&key].tangle),
        }
    }

    /// Returns the reader of an open channel.
    pub fn get_reader(&self, key: ChannelKey) -> Reader {
        self.idle.get(&key).map_or_else(|| self.active[&key].reader.clone(), |idle| Reader::Key(idle.principal.clone()))
    }
}
