//! All open channels, each in its full or its idle form.

use std::hash::BuildHasher;
use std::hint::black_box;

use foldhash::HashMap;
use hashbrown::HashTable;
use tangle_core::{PrefetchBatch, TangleId};

use super::channel::{Channel, ChannelKey, IdleChannel};
use crate::message::{ChannelId, Reader};
use crate::node::ConnectionId;
use crate::slab::Slab;
use crate::{KeyedSlab, SequenceState};

enum Form {
    Active(Box<Channel>),
    Idle(IdleChannel),
}

struct Slot {
    generation: u32,
    /// The index in `ChannelTable::tangles`.
    tangle_index: u32,
    connection: ConnectionId,
    number: u64,
    form: Form,
}

impl Slot {
    fn get_id(&self) -> ChannelId {
        let is_opener = matches!(&self.form, Form::Active(channel) if channel.id.is_opener);
        ChannelId { connection: self.connection, is_opener, number: self.number }
    }
}

/// A key is the index of its slot, below a generation that tells it from the slot's earlier keys.
fn build_key(generation: u32, index: u32) -> ChannelKey {
    ChannelKey(ChannelKey::FIRST.0 | u64::from(generation) << u32::BITS | u64::from(index))
}

#[derive(Default)]
pub(super) struct ChannelTable {
    slots: Slab<Slot>,
    /// The slot indexes of each connection, hashed by channel number.
    connections: HashMap<ConnectionId, HashTable<u32>>,
    /// The channels' tangles, with their reference counts.
    tangles: KeyedSlab<TangleId, u32>,
    hasher: SequenceState,
    generation: u32,
}

impl ChannelTable {
    /// Returns the key of the channel that is inserted next.
    pub fn allocate_key(&mut self) -> ChannelKey {
        self.generation = self.generation.wrapping_add(1);
        build_key(self.generation, self.slots.get_next_index() as u32)
    }

    pub fn insert(&mut self, channel: Channel) {
        let (key, ChannelId { connection, number, .. }) = (channel.key, channel.id);
        let tangle_index = self.tangles.find_or_insert(channel.tangle, || 0);
        self.tangles[tangle_index] += 1;
        let form = Form::Active(Box::new(channel));
        let index = self.slots.insert(Slot { generation: self.generation, tangle_index, connection, number, form });
        assert_eq!(self.get_key(index as u32), key, "a channel's key must be the last allocated one");
        let get_hash = |&index: &u32| self.hasher.hash_one(self.slots[index as usize].number);
        let indexes = self.connections.entry(connection).or_default();
        indexes.insert_unique(self.hasher.hash_one(number), index as u32, get_hash);
    }

    /// Returns the ID and the tangle of the removed channel, and its state unless that was idle.
    pub fn remove(&mut self, key: ChannelKey) -> Option<(ChannelId, TangleId, Option<Box<Channel>>)> {
        let index = self.find_index(key)?;
        let ((id, tangle), slot) = (self.identify(key), self.slots.remove(index));
        self.tangles[slot.tangle_index] -= 1;
        if self.tangles[slot.tangle_index] == 0 {
            self.tangles.remove(&tangle);
        }
        let indexes = self.connections.get_mut(&id.connection)?;
        indexes.find_entry(self.hasher.hash_one(id.number), |&other| other as usize == index).ok()?.remove();
        if indexes.is_empty() {
            self.connections.remove(&id.connection);
        }
        Some((id, tangle, if let Form::Active(channel) = slot.form { Some(channel) } else { None }))
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn get_tangle_count(&self) -> usize {
        self.tangles.len()
    }

    pub fn prefetch_tangles(&self, tangles: &PrefetchBatch<TangleId>) {
        self.tangles.prefetch_entries(&tangles.filter_map(|tangle| Some((tangle, ()))));
    }

    /// Loads the slots that probably have `ids` into the CPU cache, and returns those of their channels that are not idle.
    pub fn prefetch_slots(&self, ids: &PrefetchBatch<ChannelId>) -> PrefetchBatch<&Channel> {
        self.find_candidates(ids).filter_map(|index| match self.slots.get(index as usize)? {
            Slot { form: Form::Active(channel), number, .. } => Some(&**channel).inspect(|_| _ = black_box(*number)),
            Slot { form: Form::Idle(_), .. } => None,
        })
    }

    /// Like [`Self::prefetch_slots`], but returns the tangle, the key and the connection of each channel.
    pub fn prefetch_identities(
        &self,
        ids: &PrefetchBatch<ChannelId>,
    ) -> PrefetchBatch<(TangleId, (ChannelKey, ConnectionId))> {
        let slots = self.find_candidates(ids).filter_map(|index| {
            let slot = self.slots.get(index as usize)?;
            Some((slot.tangle_index, (build_key(slot.generation, index), slot.connection)))
        });
        slots.filter_map(|(tangle_index, channel)| Some((*self.tangles.get_key(tangle_index), channel)))
    }

    fn find_candidates(&self, ids: &PrefetchBatch<ChannelId>) -> PrefetchBatch<u32> {
        ids.filter_map(|id| Some((self.connections.get(&id.connection)?, self.hasher.hash_one(id.number))))
            .find_candidates()
    }

    pub fn find_key(&self, id: ChannelId) -> Option<ChannelKey> {
        let is_match = |&index: &u32| self.slots[index as usize].get_id() == id;
        Some(self.get_key(*self.connections.get(&id.connection)?.find(self.hasher.hash_one(id.number), is_match)?))
    }

    /// Lists the channels of `connection` in the order of their IDs.
    pub fn list_keys(&self, connection: ConnectionId) -> Vec<ChannelKey> {
        let mut indexes = Vec::from_iter(self.connections.get(&connection).into_iter().flatten().copied());
        indexes.sort_by_cached_key(|&index| self.slots[index as usize].get_id());
        indexes.into_iter().map(|index| self.get_key(index)).collect()
    }

    pub fn get_active(&self, key: ChannelKey) -> Option<&Channel> {
        if let Form::Active(channel) = &self.slots[self.find_index(key)?].form { Some(channel) } else { None }
    }

    pub fn get_idle(&self, key: ChannelKey) -> Option<&IdleChannel> {
        if let Form::Idle(channel) = &self.slots[self.find_index(key)?].form { Some(channel) } else { None }
    }

    /// Returns the channel in its full form.
    pub fn expand(&mut self, key: ChannelKey) -> Option<&mut Channel> {
        let index = self.find_index(key)?;
        let slot = &mut self.slots[index];
        if let Form::Idle(idle) = &slot.form {
            let channel = idle.to_channel(key, slot.get_id(), *self.tangles.get_key(slot.tangle_index));
            slot.form = Form::Active(Box::new(channel));
        }
        if let Form::Active(channel) = &mut slot.form { Some(channel) } else { None }
    }

    pub fn replace_with_idle(&mut self, key: ChannelKey, channel: IdleChannel) {
        if let Some(index) = self.find_index(key) {
            self.slots[index].form = Form::Idle(channel);
        }
    }

    /// Returns the ID and the tangle of an open channel.
    pub fn identify(&self, key: ChannelKey) -> (ChannelId, TangleId) {
        let slot = self.get_slot(key);
        (slot.get_id(), *self.tangles.get_key(slot.tangle_index))
    }

    /// Returns the reader of an open channel.
    pub fn get_reader(&self, key: ChannelKey) -> Reader {
        match &self.get_slot(key).form {
            Form::Active(channel) => channel.reader.clone(),
            Form::Idle(idle) => Reader::Key(idle.principal.clone()),
        }
    }

    fn get_key(&self, index: u32) -> ChannelKey {
        build_key(self.slots[index as usize].generation, index)
    }

    fn find_index(&self, key: ChannelKey) -> Option<usize> {
        let index = key.get_slot_index();
        (self.slots.get(index as usize).is_some() && self.get_key(index) == key).then_some(index as usize)
    }

    fn get_slot(&self, key: ChannelKey) -> &Slot {
        &self.slots[self.find_index(key).expect("the channel is open")]
    }
}
