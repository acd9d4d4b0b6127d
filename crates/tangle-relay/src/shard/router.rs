//! The relay's side of the shards: which one has each connection, and the commands that each awaits.

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashMap;
use tangle_sync::{ChannelId, ConnectionId, DetachedConnection, Event, Io, Keepalive, Time};

use super::message::Command;
use super::{MemoryUsage, Outcome, Shard, ShardBatch, ShardReport};
use crate::limits::{MAX_MOVED_CONNECTIONS, MAX_MOVED_OUTBOX_BYTES, MIN_SHARD_CONNECTIONS, SHARD_MOVE_INTERVAL};

/// Runs a relay's [`ShardNode`](crate::ShardNode)s: on threads, or in the simulator. Shards are named by their indexes.
pub trait ShardDriver: Send {
    fn get_shard_count(&self) -> usize;

    /// Tells whether the load is such that connections should be on the shards. It is called in every flush.
    fn needs_shards(&mut self, now: Time) -> bool;

    /// Takes `connection` out of `io` for the shard `index`, or returns `None` if it cannot move now.
    fn detach_connection(
        &mut self,
        io: &mut dyn Io,
        index: usize,
        connection: ConnectionId,
    ) -> Option<DetachedConnection>;

    fn send_batch(&mut self, now: Time, index: usize, batch: ShardBatch);

    /// Makes the next `take_reports` include the results of all batches so far.
    fn finish_batches(&mut self, io: &mut dyn Io);

    /// Returns the reports that have arrived, with their shards' indexes.
    fn take_reports(&mut self, now: Time, io: &mut dyn Io) -> Vec<(usize, ShardReport)>;

    /// Returns when `take_reports` is due, unless the driver itself causes a flush.
    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

#[derive(Default)]
struct RemoteShard {
    batch: ShardBatch,
    /// The number of the batch's channels that its commands refer to.
    used_channel_count: usize,
    connection_count: usize,
    /// The next two are those of its last report.
    usage: MemoryUsage,
    long_queues: HashMap<ConnectionId, usize>,
}

/// Every `io` here is that of the relay's own thread.
#[derive(Default)]
pub(crate) struct ShardRouter {
    local: Shard,
    remote: Vec<RemoteShard>,
    driver: Option<Box<dyn ShardDriver>>,
    /// The devices' connections on the local shard, and the first of them to try in the next move.
    local_connections: BTreeSet<ConnectionId>,
    move_cursor: u64,
    move_time: Duration,
    uses_shards: bool,
    /// The index in `remote` of each other one.
    owners: HashMap<ConnectionId, usize>,
    outcomes: Vec<Outcome>,
}

impl ShardRouter {
    pub fn set_driver(&mut self, driver: Box<dyn ShardDriver>) {
        assert!(self.remote.is_empty(), "the relay already uses the shards of another driver");
        self.driver = Some(driver).filter(|driver| driver.get_shard_count() > 0);
    }

    pub fn get_moved_connection_count(&self) -> usize {
        self.owners.len()
    }

    pub fn sum_usage(&self) -> MemoryUsage {
        self.remote.iter().fold(self.local.get_usage(), |sum, RemoteShard { usage, .. }| MemoryUsage {
            fan_out_bytes: sum.fan_out_bytes + usage.fan_out_bytes,
            send_queue_bytes: sum.send_queue_bytes + usage.send_queue_bytes,
        })
    }

    /// Returns the limit of the shard that has `usage`: what the others leave of `max_bytes`, or else an equal share.
    fn compute_limit(&self, usage: MemoryUsage, max_bytes: usize) -> MemoryUsage {
        let (total, share_bytes) = (self.sum_usage(), max_bytes / (1 + self.remote.len()));
        let get_rest = |used_bytes: usize| max_bytes.saturating_sub(used_bytes).max(share_bytes);
        MemoryUsage {
            fan_out_bytes: get_rest(total.fan_out_bytes - usage.fan_out_bytes),
            send_queue_bytes: get_rest(total.send_queue_bytes - usage.send_queue_bytes),
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let driver_timeout = self.driver.as_ref().and_then(|driver| driver.get_next_timeout());
        self.local.get_next_timeout().into_iter().chain(driver_timeout).min()
    }

    fn find_batch(&mut self, connection: ConnectionId) -> Option<&mut ShardBatch> {
        Some(&mut self.remote[*self.owners.get(&connection)?].batch)
    }

    /// Lets the connection of a device move to another shard.
    pub fn add_connection(&mut self, connection: ConnectionId) {
        self.local_connections.insert(connection);
    }

    #[inline]
    pub fn send_frame(&mut self, io: &mut dyn Io, connection: ConnectionId, parts: &[&[u8]]) {
        let Some(batch) = self.find_batch(connection) else { return io.send(connection, parts) };
        let frame = batch.append_bytes(parts);
        batch.commands.push(Command::Send(connection, frame));
    }

    pub fn send_urgent_frame(&mut self, io: &mut dyn Io, connection: ConnectionId, parts: &[&[u8]]) {
        let Some(batch) = self.find_batch(connection) else { return io.send_urgent(connection, parts) };
        let frame = batch.append_bytes(parts);
        batch.commands.push(Command::SendUrgent(connection, frame));
    }

    /// Of a moved connection, only a long queue is known, and only as of the last report.
    pub fn get_queued_bytes(&self, io: &dyn Io, connection: ConnectionId) -> usize {
        match self.owners.get(&connection) {
            Some(&index) => self.remote[index].long_queues.get(&connection).copied().unwrap_or(0),
            None => io.get_queued_bytes(connection),
        }
    }

    /// Includes `connection` in the next check of the send queues. Other shards do that for every frame.
    pub fn watch_send_queue(&mut self, connection: ConnectionId) {
        if !self.owners.contains_key(&connection) {
            self.local.watch_send_queue(connection);
        }
    }

    pub fn set_keepalive(&mut self, io: &mut dyn Io, connection: ConnectionId, keepalive: Keepalive) {
        match self.find_batch(connection) {
            Some(batch) => batch.commands.push(Command::SetKeepalive(connection, keepalive)),
            None => io.set_keepalive(connection, keepalive),
        }
    }

    pub fn set_background(&mut self, connection: ConnectionId, is_background: bool) {
        match self.find_batch(connection) {
            Some(batch) => batch.commands.push(Command::SetBackground(connection, is_background)),
            None => self.local.fan_out.set_background(connection, is_background),
        }
    }

    /// Lets the deferred posts of `connection` follow a message that wakes its radio anyway.
    pub fn release_deferred(&mut self, connection: ConnectionId) {
        match self.find_batch(connection) {
            Some(batch) => batch.commands.push(Command::ReleaseDeferred(connection)),
            None => self.local.fan_out.release_deferred(connection),
        }
    }

    pub fn close_connection(&mut self, io: &mut dyn Io, connection: ConnectionId, is_reset: bool) {
        let Some(index) = self.owners.remove(&connection) else {
            self.local_connections.remove(&connection);
            self.local.remove_connection(connection);
            return if is_reset { io.reset(connection) } else { io.close(connection) };
        };
        let shard = &mut self.remote[index];
        shard.connection_count -= 1;
        shard.batch.commands.push(if is_reset { Command::Reset(connection) } else { Command::Close(connection) });
    }

    /// Queues `body` for each of `channels`. `max_bytes` bounds the memory of all shards.
    pub fn push_broadcast(
        &mut self,
        channels: impl Iterator<Item = ChannelId>,
        (body, is_bulk): (&[u8], bool),
        max_bytes: usize,
    ) {
        let limit = self.compute_limit(self.local.get_usage(), max_bytes);
        let local_channels = channels.filter(|channel| {
            let owner = self.owners.get(&channel.connection);
            owner.inspect(|&&index| self.remote[index].batch.channels.push(*channel)).is_none()
        });
        self.local.push_broadcast(local_channels, (body, is_bulk), limit);
        for RemoteShard { batch, used_channel_count, .. } in &mut self.remote {
            let channels = std::mem::replace(used_channel_count, batch.channels.len())..batch.channels.len();
            if !channels.is_empty() {
                let body = batch.append_bytes(&[body]);
                batch.commands.push(Command::Broadcast { channels, body, is_bulk });
            }
        }
    }

    /// Sends one turn of the local shard's broadcasts, and returns what all shards have done since the last call.
    pub fn run_turn(
        &mut self,
        now: Duration,
        io: &mut dyn Io,
        max_bytes: usize,
    ) -> impl Iterator<Item = Outcome> + use<> {
        self.local.run_turn(now, io, self.compute_limit(self.local.get_usage(), max_bytes));
        [self.local.take_outcome()].into_iter().chain(std::mem::take(&mut self.outcomes))
    }

    pub fn check_send_queues(&mut self, io: &dyn Io, max_bytes: usize) {
        self.local.check_send_queues(io, 1, self.compute_limit(self.local.get_usage(), max_bytes));
    }

    /// Decides whether to use the shards, unless `uses_shards` does, and takes all connections back if not. A call of
    /// `receive_events` must follow at once.
    pub fn update_placement(&mut self, now: Time, io: &mut dyn Io, uses_shards: Option<bool>, max_bytes: usize) {
        let Some(driver) = &mut self.driver else { return };
        self.uses_shards = uses_shards.unwrap_or_else(|| driver.needs_shards(now));
        if self.uses_shards || self.owners.is_empty() {
            return;
        }
        let mut connections = vec![Vec::new(); self.remote.len()];
        std::mem::take(&mut self.owners)
            .into_iter()
            .for_each(|(connection, index)| connections[index].push(connection));
        for (shard, mut connections) in self.remote.iter_mut().zip(connections) {
            if std::mem::take(&mut shard.connection_count) > 0 {
                connections.sort_unstable();
                shard.batch.commands.push(Command::Detach(connections));
            }
        }
        self.send_batches(now, io, max_bytes);
        self.driver.iter_mut().for_each(|driver| driver.finish_batches(io));
    }

    /// Applies the other shards' reports, and returns the events of their connections.
    pub fn receive_events(&mut self, now: Time, io: &mut dyn Io) -> Vec<Event> {
        let (mut events, driver) = (Vec::new(), self.driver.as_mut().filter(|_| !self.remote.is_empty()));
        for (index, report) in driver.map(|driver| driver.take_reports(now, io)).unwrap_or_default() {
            (self.remote[index].usage, self.remote[index].long_queues) = (report.usage, report.long_queues);
            for (connection, state, pending) in report.detached {
                state.into_iter().for_each(|state| io.attach_connection(connection, state));
                self.local.fan_out.add_connection(connection, pending);
                self.local.watch_send_queue(connection);
                self.local_connections.insert(connection);
            }
            self.outcomes.push(report.outcome);
            events.extend(report.events);
        }
        events
    }

    /// Moves some connections if the shards are in use, and sends the queued commands.
    pub fn send_batches(&mut self, now: Time, io: &mut dyn Io, max_bytes: usize) {
        let Some(mut driver) = self.driver.take() else { return };
        if self.uses_shards && now.monotonic >= self.move_time && !self.local_connections.is_empty() {
            self.move_time = now.monotonic + SHARD_MOVE_INTERVAL;
            self.move_connections(&mut *driver, io);
        }
        for index in 0..self.remote.len() {
            if !self.remote[index].batch.commands.is_empty() {
                let limit = self.compute_limit(self.remote[index].usage, max_bytes);
                self.remote[index].used_channel_count = 0;
                driver.send_batch(now, index, ShardBatch { limit, ..std::mem::take(&mut self.remote[index].batch) });
            }
        }
        self.driver = Some(driver);
    }

    /// Moves the next local connections, each to the shard that has the fewest.
    fn move_connections(&mut self, driver: &mut dyn ShardDriver, io: &mut dyn Io) {
        let connection_count = self.local_connections.len() + self.owners.len();
        let shard_count = connection_count.div_ceil(MIN_SHARD_CONNECTIONS).min(driver.get_shard_count());
        self.remote.resize_with(shard_count.max(self.remote.len()), RemoteShard::default);
        let cursor = ConnectionId(self.move_cursor);
        let connections = self.local_connections.range(cursor..).chain(self.local_connections.range(..cursor));
        for connection in Vec::from_iter(connections.take(MAX_MOVED_CONNECTIONS).copied()) {
            self.move_cursor = connection.0 + 1;
            let shards = self.remote[..shard_count].iter_mut().enumerate();
            if let Some((index, shard)) = shards.min_by_key(|(_, shard)| shard.connection_count)
                && self.local.fan_out.count_pending_bytes(connection) <= MAX_MOVED_OUTBOX_BYTES
                && let Some(detached) = driver.detach_connection(io, index, connection)
            {
                let state = Box::new((detached, self.local.fan_out.take_connection(connection)));
                shard.batch.commands.push(Command::Attach(connection, state));
                shard.connection_count += 1;
                self.local.remove_connection(connection);
                self.local_connections.remove(&connection);
                self.owners.insert(connection, index);
            }
        }
    }
}
