//! Live posts from a home to its gateways: one frame for each link, however many devices follow behind it.

use std::collections::VecDeque;
use std::ops::Range;

use foldhash::HashMap;
use smallvec::SmallVec;
use tangle_core::{ReadAccess, TangleId, encode_posts};

use super::send::count_fitting_entries;
use super::state::{BroadcastGroup, ChannelKey, Delivery, Subscribers};
use super::{ChannelError, Engine};
use crate::limits::{MAX_BROADCAST_QUEUE_RANGES, STREAM_CHUNK_BYTES};
use crate::message::{Access, ChannelMessage, SyncStatus, encode_value, send_broadcast, send_channel_message};
use crate::node::{ConnectionId, Io};

/// The post count and message of the first chunk of each log range, so that all links share one encoding.
pub(super) type BroadcastCache = HashMap<(TangleId, Range<u32>), (u32, Vec<u8>)>;

impl Subscribers {
    fn find_group_index(&self, link: ConnectionId) -> Result<usize, usize> {
        self.groups.binary_search_by_key(&link, |group| group.link)
    }

    fn find_group(&mut self, link: ConnectionId) -> Option<&mut BroadcastGroup> {
        self.find_group_index(link).ok().map(|index| &mut self.groups[index])
    }

    /// Moves a channel into the group of `link`, unless that has posts to send. Returns whether it did.
    fn try_join_group(&mut self, link: ConnectionId, key: ChannelKey) -> bool {
        let index = self.find_group_index(link).unwrap_or_else(|index| {
            self.groups.reserve_exact(1);
            self.groups.insert(index, BroadcastGroup { link, members: SmallVec::new(), queue: VecDeque::new() });
            index
        });
        let BroadcastGroup { members, queue, .. } = &mut self.groups[index];
        if !queue.is_empty() {
            return false;
        }
        members.insert(members.partition_point(|member| *member < key), key);
        self.channels.remove(&key);
        if self.channels.is_empty() {
            // An emptied tree keeps its root node.
            self.channels.clear();
        }
        true
    }

    pub(super) fn leave_group(&mut self, link: ConnectionId, key: ChannelKey) {
        let Ok(index) = self.find_group_index(link) else { return };
        let members = &mut self.groups[index].members;
        if let Ok(member_index) = members.binary_search(&key) {
            members.remove(member_index);
        }
        if members.is_empty() {
            self.groups.remove(index);
        }
    }
}

impl Engine {
    /// Moves a proxied channel into its link's group if both have sent the whole log, so that there is neither a gap
    /// nor an overlap. Otherwise the channel goes on alone, and tries again after its next chunk.
    pub(super) fn join_group(&mut self, io: &mut dyn Io, key: ChannelKey) {
        let Some(channel) = self.channels.get_mut(&key) else { return };
        let is_caught_up = channel.delivery == Delivery::Proxied
            && channel.access == ReadAccess::Full
            && channel.outbound.announced == Some(SyncStatus { access: Access::Full, is_current: true })
            && channel.outbound.queue.is_empty()
            && channel.outbound.cursor == self.store.get_durable_count(&channel.tangle);
        let Some(subscribers) = self.subscribers.get_mut(&channel.tangle).filter(|_| is_caught_up) else { return };
        if subscribers.try_join_group(channel.id.connection, key) {
            channel.delivery = Delivery::Broadcast;
            send_channel_message(io, channel.id, &ChannelMessage::Live);
        }
    }

    pub(super) fn enqueue_broadcast(&mut self, tangle: &TangleId, range: &Range<u32>, source: ChannelKey) {
        let Some(subscribers) = self.subscribers.get_mut(tangle) else { return };
        let uploader = self.channels.get(&source).filter(|channel| channel.delivery == Delivery::Broadcast);
        for group in &mut subscribers.groups {
            let id = group.link;
            let origin = uploader.filter(|channel| channel.id.connection == id).map(|channel| channel.id.number);
            if origin.is_some() && group.members.len() == 1 {
                continue;
            }
            let queue_length = group.queue.len();
            match group.queue.back_mut() {
                Some((last, last_origin)) if *last_origin == origin && last.end == range.start => last.end = range.end,
                Some(last) if queue_length >= MAX_BROADCAST_QUEUE_RANGES => *last = (last.0.start..range.end, None),
                _ => group.queue.push_back((range.clone(), origin)),
            }
            if queue_length == 0
                && let Some(connection) = self.connections.get_mut(&id)
            {
                connection.ready_groups.push_back(*tangle);
                self.ready_connections.insert(id);
            }
        }
    }

    pub(super) fn send_group_chunk(
        &mut self,
        io: &mut dyn Io,
        id: ConnectionId,
        tangle: TangleId,
        cache: &mut BroadcastCache,
    ) {
        if let Err(error) = self.try_send_group_chunk(io, id, tangle, cache) {
            self.close_tangle(io, &tangle, error.into());
        }
    }

    fn try_send_group_chunk(
        &mut self,
        io: &mut dyn Io,
        id: ConnectionId,
        tangle: TangleId,
        cache: &mut BroadcastCache,
    ) -> Result<(), ChannelError> {
        let Some(group) = self.subscribers.get_mut(&tangle).and_then(|all| all.find_group(id)) else {
            return Ok(());
        };
        let Some((range, origin)) = group.queue.pop_front() else { return Ok(()) };
        let (post_count, body) = match cache.entry((tangle, range.clone())) {
            std::collections::hash_map::Entry::Occupied(entry) => entry.into_mut(),
            std::collections::hash_map::Entry::Vacant(entry) => {
                let mut posts = self.store.read_posts(&tangle, range.clone(), STREAM_CHUNK_BYTES)?;
                let graph = self.store.get_loaded_graph(&tangle).ok_or(ChannelError::LogChanged)?;
                posts.truncate(count_fitting_entries(graph, range.clone().take(posts.len())));
                if posts.is_empty() {
                    return Err(ChannelError::LogChanged);
                }
                let body = encode_value(&ChannelMessage::BroadcastPosts(&encode_posts(&posts)));
                entry.insert((posts.len() as u32, body))
            }
        };
        send_broadcast(io, id, &tangle, origin, body);
        let rest = range.start + *post_count..range.end;
        if !rest.is_empty() {
            group.queue.push_front((rest, origin));
        }
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.statistics.posts_sent += u64::from(*post_count);
            if !group.queue.is_empty() {
                connection.ready_groups.push_back(tangle);
            }
        }
        Ok(())
    }
}
