//! The channels of each tangle. The caught-up ones behind one gateway form a group, which shares one frame for each post.

use std::collections::hash_map::Entry;
use std::ops::Range;

use foldhash::HashMap;
use smallvec::SmallVec;
use tangle_core::{Post, PrefetchBatch, ReadAccess, TangleId, encode_posts};
use tangle_store::{Audience, Priority, Store};

use super::ChannelError;
use super::channel::{CarriedParts, ChannelKey, Result, count_fitting_entries, get_read_access};
use super::table::ChannelTable;
use crate::KeyedSlab;
use crate::limits::{MAX_BROADCAST_QUEUE_RANGES, STREAM_CHUNK_BYTES};
use crate::message::{ChannelId, ChannelMessage, Reader, encode_value, send_broadcast, send_channel_message};
use crate::node::{ConnectionId, Io};

/// The first chunk of each log range, so that all gateways share one encoding.
pub(super) type BroadcastCache = HashMap<(TangleId, Range<u32>), (CarriedParts, Broadcast)>;

pub(super) enum Broadcast {
    Message(Vec<u8>),
    /// The stream of posts with addressed parts. Each member gets it followed by its own slices.
    Posts(Vec<u8>),
}

#[derive(Default)]
pub(super) struct Subscribers {
    tangles: KeyedSlab<TangleId, TangleSubscribers>,
    positions: Positions,
}

/// Channels in no order.
type KeyList = SmallVec<[ChannelKey; 2]>;

/// By slot index, the position of each channel in its [`KeyList`], so that a removal neither searches nor shifts the list.
#[derive(Default)]
struct Positions(Vec<u32>);

impl Positions {
    fn push_key(&mut self, list: &mut KeyList, key: ChannelKey) {
        let slot_index = key.get_slot_index() as usize;
        self.0.resize(self.0.len().max(slot_index + 1), 0);
        self.0[slot_index] = list.len() as u32;
        list.push(key);
    }

    /// Returns whether `list` had `key`. The last key takes its position.
    fn remove_key(&mut self, list: &mut KeyList, key: ChannelKey) -> bool {
        let position = self.0[key.get_slot_index() as usize];
        if list.get(position as usize) != Some(&key) {
            return false;
        }
        list.swap_remove(position as usize);
        if let Some(moved) = list.get(position as usize) {
            self.0[moved.get_slot_index() as usize] = position;
        }
        true
    }
}

#[derive(Default)]
pub(super) struct TangleSubscribers {
    ungrouped: KeyList,
    /// In no order. A feed of a large fleet has one for most relays, and nearly every reconnect adds or removes one.
    groups: Vec<BroadcastGroup>,
    /// The connection of each group, so that a search reads few cache lines.
    connections: SmallVec<[ConnectionId; 2]>,
}

impl TangleSubscribers {
    /// Reads what [`Subscribers::try_join_group`] searches or appends to.
    pub fn prefetch_groups(&self) -> impl Sized {
        let ends =
            [self.connections.first(), self.connections.last(), self.groups.last().map(|group| &group.connection)];
        ends.map(|connection| connection.copied())
    }

    fn remove_ungrouped(&mut self, positions: &mut Positions, key: ChannelKey) -> bool {
        let is_removed = positions.remove_key(&mut self.ungrouped, key);
        // After a burst of `Open`s, only the replica channels remain.
        if self.ungrouped.capacity() > 4 * self.ungrouped.inline_size().max(self.ungrouped.len()) {
            self.ungrouped.shrink_to_fit();
        }
        is_removed
    }

    fn find_group(&self, connection: ConnectionId) -> Option<usize> {
        self.connections.iter().position(|other| *other == connection)
    }
}

pub(super) struct BroadcastGroup {
    pub connection: ConnectionId,
    members: KeyList,
    /// After a control post, only the members before this position may have yet to pass the read check again.
    unchecked_count: u32,
    /// Consecutive log ranges to send, each with the number of the member that uploaded it. A home in a large fleet has a
    /// group for nearly every channel, and each has at most one range unless its connection is blocked.
    queue: SmallVec<[(Range<u32>, Option<u64>); 1]>,
    /// The end of the last bulk posts.
    bulk_end_index: u32,
}

impl Subscribers {
    pub fn contains(&self, tangle: &TangleId) -> bool {
        self.tangles.find_index(tangle).is_some()
    }

    pub fn prefetch_tangles(&self, tangles: &PrefetchBatch<TangleId>) -> PrefetchBatch<&TangleSubscribers> {
        let entries = self.tangles.prefetch_entries(&tangles.filter_map(|tangle| Some((tangle, ()))));
        let subscribers = entries.filter_map(|((_, subscribers), ())| Some(subscribers));
        subscribers.load_fields(|subscribers| subscribers.ungrouped.last().copied());
        subscribers
    }

    /// Precedes [`Self::remove_channel`] for each of `channels`.
    pub fn prefetch_members(&self, channels: &PrefetchBatch<(TangleId, (ChannelKey, ConnectionId))>) {
        let groups = self.tangles.prefetch_entries(channels).filter_map(|((_, subscribers), (key, connection))| {
            let position = self.positions.0[key.get_slot_index() as usize];
            Some((&subscribers.groups[subscribers.find_group(connection)?], position as usize))
        });
        let lists = groups.filter_map(|(group, position)| Some((&group.members[..], position)));
        lists.load_fields(|(members, position)| (members.get(position).copied(), members.last().copied()));
    }

    pub fn has_group_members(&self, tangle: &TangleId, min_count: usize) -> bool {
        let groups = self.tangles.get(tangle).into_iter().flat_map(|subscribers| &subscribers.groups);
        groups.flat_map(|group| &group.members).take(min_count).count() == min_count
    }

    pub fn add_channel(&mut self, tangle: TangleId, key: ChannelKey) {
        let index = self.tangles.find_or_insert(tangle, TangleSubscribers::default);
        self.positions.push_key(&mut self.tangles[index].ungrouped, key);
    }

    pub fn remove_channel(&mut self, tangle: &TangleId, connection: ConnectionId, key: ChannelKey) {
        let Some(subscribers) = self.tangles.get_mut(tangle) else { return };
        if !subscribers.remove_ungrouped(&mut self.positions, key)
            && let Some(index) = subscribers.find_group(connection)
        {
            let BroadcastGroup { members, unchecked_count, .. } = &mut subscribers.groups[index];
            self.positions.remove_key(members, key);
            *unchecked_count = (*unchecked_count).min(members.len() as u32);
            if members.is_empty() {
                subscribers.groups.swap_remove(index);
                subscribers.connections.swap_remove(index);
            }
        }
        if subscribers.ungrouped.is_empty() && subscribers.groups.is_empty() {
            self.tangles.remove(tangle);
        }
    }

    /// Lists the oldest channel first.
    pub fn list_ungrouped(&self, tangle: &TangleId) -> Vec<ChannelKey> {
        let mut keys = self.tangles.get(tangle).map_or(Vec::new(), |subscribers| subscribers.ungrouped.to_vec());
        keys.sort_unstable();
        keys
    }

    pub fn list_all(&self, tangle: &TangleId) -> Vec<ChannelKey> {
        let groups = self.tangles.get(tangle).into_iter().flat_map(|subscribers| &subscribers.groups);
        self.list_ungrouped(tangle).into_iter().chain(groups.flat_map(|group| &group.members).copied()).collect()
    }

    pub fn iterate_groups(&mut self, tangle: &TangleId) -> impl Iterator<Item = &mut BroadcastGroup> {
        self.tangles.get_mut(tangle).into_iter().flat_map(|subscribers| &mut subscribers.groups)
    }

    pub fn get_group(&mut self, tangle: &TangleId, connection: ConnectionId) -> Option<&mut BroadcastGroup> {
        let subscribers = self.tangles.get_mut(tangle)?;
        subscribers.find_group(connection).map(|index| &mut subscribers.groups[index])
    }

    /// Moves a channel into the group of `connection`, unless that has posts to send. Returns whether it did.
    pub fn try_join_group(&mut self, tangle: &TangleId, connection: ConnectionId, key: ChannelKey) -> bool {
        let Some(subscribers) = self.tangles.get_mut(tangle) else { return false };
        let index = subscribers.find_group(connection).unwrap_or_else(|| {
            let group = BroadcastGroup {
                connection,
                members: SmallVec::new(),
                unchecked_count: 0,
                bulk_end_index: 0,
                queue: SmallVec::new(),
            };
            let index = subscribers.groups.len();
            // Most tangles have one group.
            if index == subscribers.groups.capacity() {
                subscribers.groups.reserve_exact(1 + index / 8);
            }
            subscribers.groups.push(group);
            subscribers.connections.push(connection);
            index
        });
        if !subscribers.groups[index].queue.is_empty() {
            return false;
        }
        subscribers.remove_ungrouped(&mut self.positions, key);
        self.positions.push_key(&mut subscribers.groups[index].members, key);
        true
    }
}

impl BroadcastGroup {
    pub fn has_work(&self) -> bool {
        self.unchecked_count > 0 || !self.queue.is_empty()
    }

    /// Queues the committed entries `range`. `uploader` is the channel that brought them, if it is in a group.
    pub fn handle_commit(
        &mut self,
        range: &Range<u32>,
        uploader: Option<ChannelId>,
        has_control_post: bool,
        priority: Priority,
    ) {
        if priority == Priority::Bulk {
            self.bulk_end_index = range.end;
        }
        if has_control_post {
            self.unchecked_count = self.members.len() as u32;
        }
        let origin = uploader.filter(|channel| channel.connection == self.connection).map(|channel| channel.number);
        let is_full = self.queue.len() >= MAX_BROADCAST_QUEUE_RANGES;
        match self.queue.last_mut() {
            _ if origin.is_some() && self.members.len() == 1 => {}
            Some((last, last_origin)) if *last_origin == origin && last.end == range.start => last.end = range.end,
            Some(last) if is_full => *last = (last.0.start..range.end, None),
            _ => self.queue.push((range.clone(), origin)),
        }
    }

    /// Repeats the due read checks, up to the first member that fails its check. Returns that member.
    pub fn find_denied_member(
        &mut self,
        store: &mut Store,
        tangle: &TangleId,
        channels: &ChannelTable,
    ) -> Result<Option<ChannelKey>> {
        for &key in self.members[..self.unchecked_count as usize].iter().rev() {
            let reader = channels.get_reader(key);
            if store.read_graph(tangle, |graph| get_read_access(graph, &reader))? != ReadAccess::Full {
                return Ok(Some(key));
            }
            self.unchecked_count -= 1;
        }
        Ok(None)
    }

    /// Sends one chunk of the queue, and returns its post count.
    pub fn send_chunk(
        &mut self,
        io: &mut dyn Io,
        store: &mut Store,
        tangle: &TangleId,
        channels: &ChannelTable,
        cache: &mut BroadcastCache,
    ) -> Result<u32> {
        let Some((range, origin)) = self.queue.first_mut() else { return Ok(0) };
        let (carried, broadcast) = match cache.entry((*tangle, range.clone())) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(encode_broadcast(store, tangle, range.clone())?),
        };
        match broadcast {
            Broadcast::Message(message) => {
                send_broadcast(io, self.connection, tangle, *origin, range.start < self.bulk_end_index, message)
            }
            Broadcast::Posts(posts) => {
                let mut deliveries = Vec::new();
                for &key in &self.members {
                    let (channel, mut slices) = (channels.identify(key).0, Vec::new());
                    let audience = match channels.get_reader(key) {
                        _ if *origin == Some(channel.number) => continue,
                        Reader::Key(principal) => Audience::Reader(principal.identity),
                        _ => Audience::Everyone,
                    };
                    carried.encode_slices(store, tangle, audience, &mut slices)?;
                    deliveries.push((channel, slices));
                }
                for (channel, slices) in deliveries {
                    send_channel_message(io, channel, &ChannelMessage::BroadcastPosts(&[posts, &slices[..]].concat()));
                }
            }
        }
        range.start += carried.entry_count as u32;
        if range.start >= range.end {
            self.queue.remove(0);
            if self.queue.is_empty() {
                self.queue.shrink_to_fit();
            }
        }
        Ok(carried.entry_count as u32)
    }
}

fn encode_broadcast(store: &mut Store, tangle: &TangleId, range: Range<u32>) -> Result<(CarriedParts, Broadcast)> {
    let posts = store.read_posts(tangle, range.clone(), STREAM_CHUNK_BYTES)?;
    let is_addressed = |post: &Post| post.body().get_parts_root().is_some_and(|root| root.is_addressed);
    // A post with addressed parts goes alone, because its chunk is sent once for each member.
    let max_count = posts.iter().position(is_addressed).map_or(posts.len(), |position| position.max(1));
    let carried = store.read_graph(tangle, |graph| {
        let entries = range.clone().zip(posts.iter().map(Post::body));
        let entries = entries.take(count_fitting_entries(graph, range.take(max_count)));
        CarriedParts::select(graph, entries, Audience::Everyone, STREAM_CHUNK_BYTES)
    })?;
    let mut stream = encode_posts(posts.get(..carried.entry_count.max(1)).ok_or(ChannelError::LogChanged)?);
    if carried.posts.iter().any(|post| post.root.is_addressed) {
        return Ok((carried, Broadcast::Posts(stream)));
    }
    carried.encode_slices(store, tangle, Audience::Everyone, &mut stream)?;
    Ok((carried, Broadcast::Message(encode_value(&ChannelMessage::BroadcastPosts(&stream)))))
}
