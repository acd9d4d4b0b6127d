//! A shard as a [`Node`]: it runs the relay's commands, and reports its connections' events.

use std::time::Duration;

use tangle_sync::{Event, Io, Node, Time};

use super::message::Command;
use super::{MemoryUsage, Shard, ShardBatch, ShardReport};
use crate::limits::{SHARD_USAGE_STEP_BYTES, SLOW_CONSUMER_QUEUE_BYTES, TICK_INTERVAL};

pub struct ShardNode {
    shard: Shard,
    limit: MemoryUsage,
    events: Vec<Event>,
    connection_count: usize,
    /// The sum of the usage in the last report.
    reported_bytes: usize,
    tick_time: Duration,
    send_report: Box<dyn FnMut(ShardReport) + Send>,
}

impl ShardNode {
    /// The node calls `send_report` at least once in each tick in which it has connections.
    pub fn new(send_report: impl FnMut(ShardReport) + Send + 'static) -> Self {
        let (shard, limit, events, reported_bytes, tick_time) = Default::default();
        Self {
            shard,
            limit,
            events,
            connection_count: 0,
            reported_bytes,
            tick_time,
            send_report: Box::new(send_report),
        }
    }

    pub fn has_pending_broadcasts(&self) -> bool {
        self.shard.get_next_timeout().is_some()
    }

    pub fn run_batch(&mut self, io: &mut dyn Io, batch: ShardBatch) {
        let (shard, mut detached) = (&mut self.shard, Vec::new());
        self.limit = batch.limit;
        for command in batch.commands {
            match command {
                Command::Attach(connection, state) => {
                    io.attach_connection(connection, state.0);
                    shard.fan_out.add_connection(connection, state.1);
                    shard.watch_send_queue(connection);
                    self.connection_count += 1;
                }
                Command::Detach(connections) => {
                    self.connection_count -= connections.len();
                    for connection in connections {
                        detached.push((
                            connection,
                            io.detach_connection(connection),
                            shard.fan_out.take_connection(connection),
                        ));
                        shard.remove_connection(connection);
                    }
                }
                Command::Send(connection, frame) => {
                    shard.unchecked_bytes += frame.len();
                    shard.watch_send_queue(connection);
                    io.send(connection, &[&batch.bytes[frame]]);
                }
                Command::SendUrgent(connection, frame) => {
                    shard.watch_send_queue(connection);
                    io.send_urgent(connection, &[&batch.bytes[frame]]);
                }
                Command::Broadcast { channels, body, is_bulk } => {
                    let channels = batch.channels[channels].iter().copied();
                    shard.push_broadcast(channels, (&batch.bytes[body], is_bulk), self.limit);
                }
                Command::SetKeepalive(connection, keepalive) => io.set_keepalive(connection, keepalive),
                Command::SetBackground(connection, is_background) => {
                    shard.fan_out.set_background(connection, is_background);
                }
                Command::ReleaseDeferred(connection) => shard.fan_out.release_deferred(connection),
                Command::Close(connection) => {
                    shard.remove_connection(connection);
                    io.close(connection);
                    self.connection_count -= 1;
                }
                Command::Reset(connection) => {
                    shard.remove_connection(connection);
                    io.reset(connection);
                    self.connection_count -= 1;
                }
            }
        }
        if !detached.is_empty() || self.connection_count == 0 {
            self.shard.check_send_queues(io, 1, self.limit);
            let report = ShardReport { detached, ..self.take_report(io) };
            (self.send_report)(report);
        }
    }

    fn take_report(&mut self, io: &dyn Io) -> ShardReport {
        let usage = self.shard.get_usage();
        self.reported_bytes = usage.sum_bytes();
        let may_have_long_queue = usage.send_queue_bytes > SLOW_CONSUMER_QUEUE_BYTES;
        let watched = self.shard.unchecked_connections.iter().take_while(|_| may_have_long_queue);
        let queues = watched.map(|&connection| (connection, io.get_queued_bytes(connection)));
        let long_queues = queues.filter(|(_, bytes)| *bytes > SLOW_CONSUMER_QUEUE_BYTES).collect();
        let (events, outcome) = (std::mem::take(&mut self.events), self.shard.take_outcome());
        ShardReport { events, detached: Vec::new(), outcome, usage, long_queues }
    }
}

impl Node for ShardNode {
    fn handle_event(&mut self, _: Time, event: Event, _: &mut dyn Io) {
        if matches!(event, Event::Frame { .. } | Event::Closed { .. }) {
            self.events.push(event);
        }
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        let (shard, is_tick) = (&mut self.shard, self.connection_count > 0 && now.monotonic >= self.tick_time);
        if is_tick {
            self.tick_time = now.monotonic + TICK_INTERVAL;
            shard.check_send_queues(io, 1, self.limit);
        }
        shard.run_turn(now.monotonic, io, self.limit);
        // A report wakes the relay's thread, so a count of deliveries waits for the tick.
        let usage = shard.get_usage();
        if is_tick
            || !self.events.is_empty()
            || shard.fan_out.has_dropped_channels()
            || !shard.outcome.overflowed_connections.is_empty()
            || usage.sum_bytes().abs_diff(self.reported_bytes) >= SHARD_USAGE_STEP_BYTES
        {
            let report = self.take_report(io);
            (self.send_report)(report);
        }
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        self.shard.get_next_timeout().into_iter().chain((self.connection_count > 0).then_some(self.tick_time)).min()
    }
}
