//! Paces the copying of broadcasts to devices.
//!
//! A write to a device costs a thousand times as much as queueing a reference. So a broadcast is stored once, and each
//! turn copies it for only a few connections. Uploads, receipts and peer connections are served between two turns, and
//! a connection that waits for its turn gets all of its posts in one write. Flooding feeds wait in a second queue.

mod background;
mod bodies;

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tangle_sync::limits::SEND_QUEUE_BYTES;
use tangle_sync::{ChannelId, ConnectionId, Io, send_channel_body};

use self::background::BackgroundPacer;
use self::bodies::{Bodies, BodyId};
use crate::limits::{
    BLOCKED_QUEUE_BYTES, BLOCKED_RETRY_DELAY, BULK_WRITE_BYTES, MAX_OUTBOX_BROADCASTS, MAX_OUTBOX_BYTES,
    MAX_TURN_WRITES, MAX_UNREAD_LIVE_BYTES, MIN_TURN_WRITES, TURN_TIME_PER_WRITE, WRITE_COST_BYTES,
};

/// The device's channel number, and the message for it.
type Item = (u64, BodyId);

/// The broadcasts that one connection awaits.
#[derive(Default)]
struct Outbox {
    items: VecDeque<Item>,
    byte_count: usize,
    /// Every channel that has had an item. Only bulk outboxes keep it.
    channels: SmallVec<[u64; 2]>,
}

/// Non-empty outboxes, in the order of their turns. `order` may also name removed ones.
#[derive(Default)]
struct OutboxQueue {
    outboxes: HashMap<ConnectionId, Outbox>,
    order: VecDeque<ConnectionId>,
}

#[derive(Default)]
pub(super) struct FanOut {
    live: OutboxQueue,
    bulk: OutboxQueue,
    /// The connections with a bulk outbox that wait for their send queues, and the time of their next check.
    blocked: Vec<ConnectionId>,
    retry_time: Option<Duration>,
    /// The live bytes that each connection was sent while its send queue stayed full.
    unread_bytes: HashMap<ConnectionId, usize>,
    /// The time of the last turn, if that left work.
    turn_time: Option<Duration>,
    background: BackgroundPacer,
    bodies: Bodies,
    item_count: usize,
    /// Channels that have lost a broadcast, and must be closed.
    dropped_channels: Vec<ChannelId>,
}

/// The state of a connection that moves to another shard.
pub(super) struct PendingBroadcasts {
    is_background: bool,
    /// The channel number and the message of each item of its live and its bulk outbox.
    items: [Vec<(u64, Box<[u8]>)>; 2],
}

/// What one turn sent.
#[derive(Default)]
pub(super) struct Turn {
    pub delivery_count: u64,
    pub byte_count: usize,
    /// The connections whose send queues may still be long after the write.
    pub backed_up_connections: Vec<ConnectionId>,
    write_count: usize,
}

impl Turn {
    /// Returns the work so far, counted in small writes.
    fn get_cost(&self) -> usize {
        self.write_count + self.byte_count / WRITE_COST_BYTES
    }
}

impl FanOut {
    pub fn get_memory_bytes(&self) -> usize {
        self.bodies.byte_count + self.item_count * size_of::<Item>()
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        if self.has_ready_outboxes() {
            Some(Duration::ZERO)
        } else {
            self.retry_time.into_iter().chain(self.background.get_next_timeout()).min()
        }
    }

    fn has_ready_outboxes(&self) -> bool {
        !self.live.order.is_empty() || !self.bulk.order.is_empty()
    }

    pub fn has_dropped_channels(&self) -> bool {
        !self.dropped_channels.is_empty()
    }

    pub fn take_dropped_channels(&mut self) -> Vec<ChannelId> {
        std::mem::take(&mut self.dropped_channels)
    }

    pub fn set_background(&mut self, connection: ConnectionId, is_background: bool) {
        if self.background.reset(connection, is_background) {
            self.live.order.push_back(connection);
        }
    }

    /// Lets the deferred posts of `connection` follow a message that wakes its radio anyway.
    pub fn release_deferred(&mut self, connection: ConnectionId) {
        if self.background.contains(connection) {
            self.set_background(connection, true);
        }
    }

    /// Queues `body` for each of `channels`.
    pub fn push_broadcast(&mut self, channels: impl Iterator<Item = ChannelId>, body: &[u8], is_bulk: bool) {
        let body = self.bodies.insert_body(body);
        channels.for_each(|channel| self.push_item(channel, body, is_bulk));
        self.bodies.remove_reference(body);
    }

    fn push_item(&mut self, ChannelId { connection, number, .. }: ChannelId, body: BodyId, is_bulk: bool) {
        let is_bulk = is_bulk && !self.background.contains(connection);
        // A post must not overtake its ancestors.
        let is_bulk =
            is_bulk || self.bulk.outboxes.get(&connection).is_some_and(|outbox| outbox.channels.contains(&number));
        let queue = if is_bulk { &mut self.bulk } else { &mut self.live };
        let outbox = queue.outboxes.entry(connection).or_insert_with(|| {
            queue.order.push_back(connection);
            Outbox::default()
        });
        if is_bulk && !outbox.channels.contains(&number) {
            outbox.channels.push(number);
        }
        outbox.items.push_back((number, body));
        outbox.byte_count += self.bodies.get_body(body).len();
        self.bodies.add_reference(body);
        self.item_count += 1;
        if outbox.items.len() >= MAX_OUTBOX_BROADCASTS || outbox.byte_count > MAX_OUTBOX_BYTES {
            self.drop_outboxes(connection);
        } else if !is_bulk
            && (outbox.items.len() >= MAX_OUTBOX_BROADCASTS / 4 || outbox.byte_count > MAX_OUTBOX_BYTES / 4)
        {
            // An early batch costs the device and the homes less than catching up after a drop.
            self.release_deferred(connection);
        }
    }

    fn release_item(&mut self, body: BodyId) {
        self.item_count -= 1;
        self.bodies.remove_reference(body);
    }

    pub fn count_pending_bytes(&self, connection: ConnectionId) -> usize {
        [&self.live, &self.bulk].iter().filter_map(|queue| Some(queue.outboxes.get(&connection)?.byte_count)).sum()
    }

    /// Removes what `connection` awaits, for the [`add_connection`](Self::add_connection) of another fan-out.
    pub fn take_connection(&mut self, connection: ConnectionId) -> PendingBroadcasts {
        let outboxes = [&mut self.live, &mut self.bulk].map(|queue| queue.outboxes.remove(&connection));
        let mut take_item = |(number, body): Item| {
            let message = self.bodies.get_body(body).into();
            self.release_item(body);
            (number, message)
        };
        let items = outboxes.map(|outbox| outbox.unwrap_or_default().items.into_iter().map(&mut take_item).collect());
        PendingBroadcasts { is_background: self.background.contains(connection), items }
    }

    pub fn add_connection(&mut self, connection: ConnectionId, pending: PendingBroadcasts) {
        for (items, is_bulk) in pending.items.into_iter().zip([false, true]) {
            for (number, message) in items {
                self.push_broadcast(
                    [ChannelId { connection, is_opener: false, number }].into_iter(),
                    &message,
                    is_bulk,
                );
            }
        }
        self.set_background(connection, pending.is_background);
    }

    /// Discards what `connection` awaits, and lists the affected channels as dropped.
    pub fn drop_outboxes(&mut self, connection: ConnectionId) {
        self.unread_bytes.remove(&connection);
        let outboxes = [&mut self.live, &mut self.bulk].map(|queue| queue.outboxes.remove(&connection));
        let mut numbers = Vec::new();
        for (number, body) in outboxes.into_iter().flatten().flat_map(|outbox| outbox.items) {
            numbers.push(number);
            self.release_item(body);
        }
        numbers.sort_unstable();
        numbers.dedup();
        let create_channel = |number| ChannelId { connection, is_opener: false, number };
        self.dropped_channels.extend(numbers.into_iter().map(create_channel));
    }

    /// Past `max_bytes` of memory, drops the largest outboxes until a quarter of it is free.
    pub fn limit_memory(&mut self, max_bytes: usize) {
        if self.get_memory_bytes() <= max_bytes {
            return;
        }
        let outboxes = self.live.outboxes.iter().chain(&self.bulk.outboxes);
        let mut sizes: Vec<_> = outboxes.map(|(connection, outbox)| (outbox.byte_count, *connection)).collect();
        sizes.sort_unstable();
        while let Some((_, connection)) = sizes.pop().filter(|_| self.get_memory_bytes() > max_bytes - max_bytes / 4) {
            self.drop_outboxes(connection);
        }
    }

    /// Sends the next outboxes. Live ones go first, and leave bulk ones at least a quarter of the turn.
    pub fn run_turn(&mut self, now: Duration, io: &mut dyn Io) -> Turn {
        if self.retry_time.take_if(|time| *time <= now).is_some() {
            self.bulk.order.extend(self.blocked.drain(..));
        }
        self.live.order.extend(std::iter::from_fn(|| self.background.pop_due(now)));
        // The turn grows with the time since the last, so that other work cannot take the whole core.
        let elapsed_time = now.saturating_sub(self.turn_time.unwrap_or(now));
        let max_cost =
            (elapsed_time.div_duration_f64(TURN_TIME_PER_WRITE) as usize).clamp(MIN_TURN_WRITES, MAX_TURN_WRITES);
        let mut turn = Turn::default();
        while turn.get_cost() < max_cost
            && let Some(connection) = self.live.order.pop_front()
        {
            if self.background.start_delivery(now, connection) && !self.move_large_batch(connection) {
                self.send_live_outbox(io, connection, &mut turn);
            }
        }
        let max_cost = max_cost.max(turn.get_cost() + max_cost / 4);
        for _ in 0..self.bulk.order.len() {
            let Some(connection) = self.bulk.order.pop_front_if(|_| turn.get_cost() < max_cost) else { break };
            self.send_bulk_outbox(io, connection, &mut turn);
        }
        if !self.blocked.is_empty() {
            self.retry_time.get_or_insert(now + BLOCKED_RETRY_DELAY);
        }
        self.turn_time = self.has_ready_outboxes().then_some(now);
        turn
    }

    /// Makes a batch for the background that exceeds one write wait for the send queue, like a flood. All followers of a
    /// busy feed would otherwise get their own copies of it at once. Returns whether it did.
    fn move_large_batch(&mut self, connection: ConnectionId) -> bool {
        let is_large = self.live.outboxes.get(&connection).is_some_and(|outbox| outbox.byte_count > BULK_WRITE_BYTES);
        if !is_large || !self.background.contains(connection) {
            return false;
        }
        let mut outbox = self.live.outboxes.remove(&connection).unwrap_or_default();
        match self.bulk.outboxes.remove(&connection) {
            // The batch may have ancestors of these.
            Some(mut later) => {
                outbox.items.append(&mut later.items);
                outbox.byte_count += later.byte_count;
            }
            None => self.bulk.order.push_back(connection),
        }
        for (number, _) in &outbox.items {
            if !outbox.channels.contains(number) {
                outbox.channels.push(*number);
            }
        }
        self.bulk.outboxes.insert(connection, outbox);
        true
    }

    fn send_live_outbox(&mut self, io: &mut dyn Io, connection: ConnectionId, turn: &mut Turn) {
        let Some(outbox) = self.live.outboxes.get(&connection) else { return };
        let queued_bytes = io.get_queued_bytes(connection);
        if queued_bytes >= SEND_QUEUE_BYTES {
            let unread_bytes = self.unread_bytes.entry(connection).or_default();
            *unread_bytes += outbox.byte_count;
            if *unread_bytes > MAX_UNREAD_LIVE_BYTES {
                return self.drop_outboxes(connection);
            }
        } else {
            self.unread_bytes.remove(&connection);
        }
        if queued_bytes + outbox.byte_count >= BLOCKED_QUEUE_BYTES {
            turn.backed_up_connections.push(connection);
        }
        turn.write_count += 1;
        for item in self.live.outboxes.remove(&connection).unwrap_or_default().items {
            self.send_item(io, connection, item, turn);
        }
    }

    fn send_bulk_outbox(&mut self, io: &mut dyn Io, connection: ConnectionId, turn: &mut Turn) {
        if !self.bulk.outboxes.contains_key(&connection) {
            return;
        }
        if io.get_queued_bytes(connection) >= BLOCKED_QUEUE_BYTES {
            turn.backed_up_connections.push(connection);
            return self.blocked.push(connection);
        }
        // It may have ancestors of the bulk posts.
        self.send_live_outbox(io, connection, turn);
        let Some(mut outbox) = self.bulk.outboxes.remove(&connection) else { return };
        let end_bytes = turn.byte_count + BULK_WRITE_BYTES;
        while let Some(item) = outbox.items.pop_front_if(|_| turn.byte_count < end_bytes) {
            outbox.byte_count -= self.bodies.get_body(item.1).len();
            self.send_item(io, connection, item, turn);
        }
        turn.write_count += 1;
        turn.backed_up_connections.push(connection);
        if !outbox.items.is_empty() {
            self.bulk.outboxes.insert(connection, outbox);
            self.bulk.order.push_back(connection);
        }
    }

    fn send_item(&mut self, io: &mut dyn Io, connection: ConnectionId, (number, body): Item, turn: &mut Turn) {
        let message = self.bodies.get_body(body);
        send_channel_body(io, ChannelId { connection, is_opener: false, number }, message);
        turn.delivery_count += 1;
        turn.byte_count += message.len();
        self.release_item(body);
    }
}

#[cfg(test)]
mod tests;
