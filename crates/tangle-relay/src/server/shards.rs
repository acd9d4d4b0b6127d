//! Runs the gateway's shards, each on a thread with its own event loop, which starts with its first connection.

use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use tangle_net::{NodeHandle, RunningNode, Transport};
use tangle_sync::{ConnectionId, DetachedConnection, Io, Time};

use super::load::LoadDetector;
use crate::limits::{MAX_SHARD_BATCH_BYTES, MAX_SHARD_REPORT_AGE, MAX_SHARD_REPORT_BYTES};
use crate::{RelayNode, ShardBatch, ShardDriver, ShardNode, ShardReport};

#[derive(Default)]
struct QueueState {
    reports: Vec<(usize, ShardReport)>,
    report_bytes: usize,
    first_report_time: Option<Instant>,
    /// The size of the batches that no shard has run yet.
    batch_bytes: usize,
    /// Whether the relay waits for all of them.
    is_finishing: bool,
    /// Whether the relay's thread or a shard's has ended.
    is_closed: bool,
}

impl QueueState {
    fn must_relay_wait(&self) -> bool {
        !self.is_closed && self.batch_bytes > if self.is_finishing { 0 } else { MAX_SHARD_BATCH_BYTES }
    }

    /// A shard never waits while the relay does, which would be a deadlock.
    fn must_shard_wait(&self) -> bool {
        !self.is_closed && !self.must_relay_wait() && self.is_relay_behind()
    }

    fn is_relay_behind(&self) -> bool {
        self.report_bytes > MAX_SHARD_REPORT_BYTES
            || self.first_report_time.is_some_and(|time| time.elapsed() > MAX_SHARD_REPORT_AGE)
    }
}

/// Bounds the messages between the threads, in both directions.
struct Queues {
    state: Mutex<QueueState>,
    changed: Condvar,
    relay: NodeHandle<RelayNode>,
}

impl Queues {
    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A flush follows every call. A relay that has stopped needs none.
    fn wake_relay(&self) {
        let _ = self.relay.submit(|_, _, _| {});
    }

    fn push_report(&self, index: usize, report: ShardReport) {
        let byte_count = report.get_memory_bytes();
        let mut state = self.lock_state();
        state.reports.push((index, report));
        state.report_bytes += byte_count;
        if state.first_report_time.is_none() {
            state.first_report_time = Some(Instant::now());
            drop(state);
            self.wake_relay();
            state = self.lock_state();
        }
        drop(self.changed.wait_while(state, |state| state.must_shard_wait()));
    }

    /// Waits until there is room for a further batch or, with `is_finishing`, until none is left.
    fn wait_for_shards(&self, is_finishing: bool) -> MutexGuard<'_, QueueState> {
        let mut state = self.lock_state();
        state.is_finishing = is_finishing;
        if state.must_relay_wait() {
            self.changed.notify_all();
            state =
                self.changed.wait_while(state, |state| state.must_relay_wait()).unwrap_or_else(PoisonError::into_inner);
        }
        state.is_finishing = false;
        state
    }

    fn remove_batch(&self, byte_count: usize) {
        let mut state = self.lock_state();
        if state.must_relay_wait() {
            self.changed.notify_all();
        }
        state.batch_bytes -= byte_count;
    }

    fn close(&self) {
        self.lock_state().is_closed = true;
        self.changed.notify_all();
        self.wake_relay();
    }
}

enum ShardThread {
    Unstarted(Box<Transport>),
    Running(RunningNode<ShardNode>),
    Failed,
}

pub(super) struct ShardThreads {
    threads: Vec<ShardThread>,
    queues: Arc<Queues>,
    load: LoadDetector,
}

impl ShardThreads {
    /// `transports` are the shards of the transport of `relay`.
    pub fn new(transports: Vec<Transport>, relay: NodeHandle<RelayNode>) -> Self {
        let threads = transports.into_iter().map(|transport| ShardThread::Unstarted(Box::new(transport))).collect();
        Self {
            threads,
            load: LoadDetector::default(),
            queues: Arc::new(Queues { state: Mutex::default(), changed: Condvar::new(), relay }),
        }
    }

    fn start_thread(&self, index: usize, transport: Transport) -> ShardThread {
        let (queues, exit_queues) = (self.queues.clone(), self.queues.clone());
        let node = ShardNode::new(move |report| queues.push_report(index, report));
        transport.start_shard(node, move || exit_queues.close()).map(ShardThread::Running).unwrap_or_else(|error| {
            tracing::warn!(%error, index, "cannot start a shard; connections stay on the main thread");
            ShardThread::Failed
        })
    }
}

impl ShardDriver for ShardThreads {
    fn get_shard_count(&self) -> usize {
        self.threads.len()
    }

    fn needs_shards(&mut self, now: Time) -> bool {
        self.load.update(now.monotonic, self.queues.relay.get_counters())
    }

    fn detach_connection(
        &mut self,
        io: &mut dyn Io,
        index: usize,
        connection: ConnectionId,
    ) -> Option<DetachedConnection> {
        self.threads[index] = match std::mem::replace(&mut self.threads[index], ShardThread::Failed) {
            ShardThread::Unstarted(transport) => self.start_thread(index, *transport),
            thread => thread,
        };
        matches!(self.threads[index], ShardThread::Running(_)).then(|| io.detach_connection(connection))?
    }

    fn send_batch(&mut self, _: Time, index: usize, batch: ShardBatch) {
        let ShardThread::Running(thread) = &self.threads[index] else {
            unreachable!("shard {index} has no connection")
        };
        let (queues, byte_count) = (self.queues.clone(), batch.get_memory_bytes());
        queues.wait_for_shards(false).batch_bytes += byte_count;
        // A shard that has stopped has also closed the queues.
        let _ = thread.get_handle().submit(move |node, _, io| {
            node.run_batch(io, batch);
            queues.remove_batch(byte_count);
        });
    }

    fn finish_batches(&mut self, _: &mut dyn Io) {
        drop(self.queues.wait_for_shards(true));
    }

    fn take_reports(&mut self, _: Time, _: &mut dyn Io) -> Vec<(usize, ShardReport)> {
        let mut state = self.queues.lock_state();
        assert!(!state.is_closed, "the thread of a shard has ended");
        if state.is_relay_behind() {
            self.queues.changed.notify_all();
        }
        (state.report_bytes, state.first_report_time) = (0, None);
        std::mem::take(&mut state.reports)
    }
}

impl Drop for ShardThreads {
    fn drop(&mut self) {
        self.queues.close();
    }
}
