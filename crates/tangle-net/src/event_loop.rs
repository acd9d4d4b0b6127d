//! The event loop. Each iteration polls, runs timers, handles input within time budgets, flushes the node and writes.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::mpsc::Receiver;
use std::time::Duration;

use mio::net::TcpListener;
use mio::{Events, Poll, Token};
use tangle_core::PREFETCH_COUNT;
use tangle_sync::{ConnectionId, Event, Node, Time};

use crate::LoopCounter;
use crate::clock::{get_monotonic_time, get_time};
use crate::handle::{Notification, Request};
use crate::limits::{
    ACCEPT_BATCH_COUNT, ACCEPT_RETRY_DELAY, EXTRA_ACCEPT_RATE, LONG_ITERATION_TIME, MAX_IDLE_POOLED_BYTES,
    MAX_PHASE_BUDGET, MIN_BACKLOG_READ_BUDGET, MIN_PHASE_BUDGET, SHUTDOWN_TIMEOUT,
};
use crate::listener::set_backlog;
use crate::load::{LoadMeter, WakeUpLimiter};
use crate::network::{FinishedJob, Network, ReadQueue};
use crate::runtime_waiter::RuntimeWaiter;

/// Connection IDs, which are the other tokens, count up from 1 and never reach these.
pub(crate) const WAKER_TOKEN: Token = Token(ConnectionId::LOOPBACK.0 as usize - 1);
pub(crate) const LISTENER_TOKEN: Token = Token(0);

const POLL_EVENT_CAPACITY: usize = 1024;

pub(crate) struct EventLoop<N> {
    node: N,
    poll: Poll,
    network: Network,
    listener: Option<TcpListener>,
    requests: Receiver<Request<N>>,
    notifications: Receiver<Notification>,
    /// The notification that has ended a pause.
    received_notification: Option<Notification>,
    now: Time,
    /// The end of the last phase that was counted, and of the last wait.
    phase_end_time: Duration,
    wait_end_time: Duration,
    load: LoadMeter,
    pub wake_up_limiter: Option<WakeUpLimiter>,
    /// The time of the next `accept`, while the listener may have pending connections.
    accept_time: Option<Duration>,
    has_short_backlog: bool,
    has_pending_requests: bool,
    has_pending_notifications: bool,
    /// They are applied after the output, so that a live post's next job starts first.
    bulk_results: VecDeque<FinishedJob>,
    needs_flush: bool,
    is_stopping: bool,
}

impl<N: Node> EventLoop<N> {
    pub fn new(
        node: N,
        poll: Poll,
        network: Network,
        listener: Option<TcpListener>,
        requests: Receiver<Request<N>>,
        notifications: Receiver<Notification>,
    ) -> Self {
        Self {
            node,
            poll,
            network,
            listener,
            requests,
            notifications,
            received_notification: None,
            now: Time::default(),
            phase_end_time: get_monotonic_time(),
            wait_end_time: get_monotonic_time(),
            load: LoadMeter::default(),
            wake_up_limiter: None,
            accept_time: None,
            has_short_backlog: false,
            has_pending_requests: false,
            has_pending_notifications: false,
            bulk_results: VecDeque::new(),
            needs_flush: false,
            is_stopping: false,
        }
    }

    /// Runs on the calling thread until the node is stopped.
    pub fn run(mut self) -> io::Result<N> {
        let mut poll_events = Events::with_capacity(POLL_EVENT_CAPACITY);
        while !self.is_stopping {
            let budget = self.run_output_phase();
            let timeout = self.get_wake_time().map(|time| time.saturating_sub(self.now.monotonic));
            self.poll_sockets(&mut poll_events, timeout)?;
            self.run_input_phase(budget);
        }
        self.finish_jobs();
        Ok(self.node)
    }

    /// Runs like [`run`](Self::run), but waits in the Tokio runtime, whose other tasks run between iterations.
    pub async fn run_as_task(mut self) -> io::Result<N> {
        let mut poll_events = Events::with_capacity(POLL_EVENT_CAPACITY);
        let mut waiter = RuntimeWaiter::new(self.poll.registry())?;
        while !self.is_stopping {
            let budget = self.run_output_phase();
            waiter.wait_for_events(self.get_wake_time().map(|time| time.saturating_sub(self.now.monotonic))).await?;
            self.poll_sockets(&mut poll_events, Some(Duration::ZERO))?;
            self.run_input_phase(budget);
        }
        self.finish_jobs();
        Ok(self.node)
    }

    /// Flushes the node and writes. Returns the time budget of the next input phase.
    fn run_output_phase(&mut self) -> Duration {
        let start_time = self.finish_phase(LoopCounter::ResultTime);
        self.needs_flush = false;
        self.flush_node();
        self.finish_phase(LoopCounter::FlushTime);
        self.network.write_scheduled();
        // With thousands of writes in an iteration, a fixed budget would leave input a vanishing share.
        let budget =
            ((self.finish_phase(LoopCounter::WriteTime) - start_time) / 2).clamp(MIN_PHASE_BUDGET, MAX_PHASE_BUDGET);
        if !self.bulk_results.is_empty() {
            self.apply_bulk_results(budget / 4);
            self.needs_flush = true;
            self.finish_phase(LoopCounter::ResultTime);
        }
        let is_long = !self.network.settings.is_shard && self.now.monotonic > self.wait_end_time + LONG_ITERATION_TIME;
        self.network.loop_counters.add_count(LoopCounter::LongIterations, is_long.into());
        self.network.loop_counters.add_count(LoopCounter::Iterations, 1);
        self.network.publish_loop_counters();
        budget
    }

    fn run_input_phase(&mut self, budget: Duration) {
        self.deliver_events();
        self.network.read_datagrams();
        self.count_phase(LoopCounter::InputTime, get_monotonic_time());
        while self.network.run_next_timer() {
            self.deliver_events();
        }
        self.repeat_step(budget, |this| this.network.report_next_timeout());
        self.count_phase(LoopCounter::FlushTime, get_monotonic_time());
        self.has_pending_notifications = !self.repeat_step(budget, Self::receive_notification);
        self.count_phase(LoopCounter::ResultTime, get_monotonic_time());
        let has_live_backlog = self.network.jobs.take_live_backlog();
        let read_budget = if has_live_backlog { budget.max(MIN_BACKLOG_READ_BUDGET) } else { budget };
        let meter = self.network.cpu_share_meter.as_ref();
        let link_budget = meter.map_or(read_budget, |meter| meter.scale_link_budget(read_budget));
        self.read_connections(ReadQueue::RelayLink, link_budget, has_live_backlog);
        self.read_connections(ReadQueue::Established, read_budget, has_live_backlog);
        self.accept_connections();
        // The handshakes that have started go first, so that an overloaded loop finishes all that it starts.
        if self.read_connections(ReadQueue::Handshaking, budget, false) {
            self.repeat_step(budget, |this| this.network.admit_arrival());
        }
        self.network.refuse_expired_arrivals();
        self.count_phase(LoopCounter::InputTime, get_monotonic_time());
        self.run_requests(budget);
    }

    /// Repeats `step` and delivers its events, until it returns false. Returns false if `budget` was spent first.
    fn repeat_step(&mut self, budget: Duration, mut step: impl FnMut(&mut Self) -> bool) -> bool {
        let mut end_time = None;
        while step(self) {
            let start_time = self.update_time();
            self.deliver_events();
            if self.update_time() > *end_time.get_or_insert(start_time + budget) {
                return false;
            }
        }
        true
    }

    /// Returns whether there was one.
    fn receive_notification(&mut self) -> bool {
        match self.received_notification.take().or_else(|| self.notifications.try_recv().ok()) {
            Some(Notification::JobDone(job)) if job.is_bulk() => self.bulk_results.push_back(job),
            Some(notification) => self.handle_notification(notification),
            None => return false,
        }
        true
    }

    /// Updates the time, and counts that since the last phase towards `counter`.
    fn finish_phase(&mut self, counter: LoopCounter) -> Duration {
        let end_time = self.update_time();
        self.count_phase(counter, end_time);
        end_time
    }

    fn count_phase(&mut self, counter: LoopCounter, end_time: Duration) {
        let time = end_time - std::mem::replace(&mut self.phase_end_time, end_time);
        match (self.network.settings.is_shard, counter) {
            (false, _) => self.network.loop_counters.add_time(counter, time),
            (true, LoopCounter::WaitTime) => {}
            (true, _) => self.network.loop_counters.add_time(LoopCounter::ShardTime, time),
        }
    }

    /// Applies at least one waiting result of a backlog, and more until `budget` is spent.
    fn apply_bulk_results(&mut self, budget: Duration) {
        let end_time = self.now.monotonic.saturating_add(budget);
        while let Some(job) = self.bulk_results.pop_front() {
            self.handle_notification(Notification::JobDone(job));
            self.deliver_events();
            if self.update_time() >= end_time {
                break;
            }
        }
    }

    fn update_time(&mut self) -> Duration {
        self.now = get_time();
        self.network.now = self.now.monotonic;
        self.now.monotonic
    }

    fn deliver_events(&mut self) {
        while !self.network.events.is_empty() {
            let (events, _) = self.network.events.as_slices();
            let event_count = events.len().min(PREFETCH_COUNT);
            self.node.prefetch_events(&events[..event_count]);
            for _ in 0..event_count {
                // The node may have closed a connection, which discards its events.
                let Some(event) = self.network.events.pop_front() else { return };
                self.node.handle_event(self.now, event, &mut self.network);
            }
        }
    }

    /// Flushes again after an inline job, so that its output shares this iteration's write. Later events wait for
    /// the next iteration: a node that always produces one must not stop the polling.
    fn flush_node(&mut self) {
        self.node.flush(self.now, &mut self.network);
        if !self.network.events.is_empty() {
            self.deliver_events();
            self.node.flush(self.now, &mut self.network);
        }
    }

    fn get_wake_time(&self) -> Option<Duration> {
        if self.has_pending_requests || self.has_pending_notifications || self.needs_flush {
            return Some(Duration::ZERO);
        }
        [self.node.get_next_timeout(), self.network.get_next_timeout(), self.accept_time].into_iter().flatten().min()
    }

    /// Sleeps while the limiter lets input accumulate, but not past `timeout` or a notification. Returns the time for
    /// which the poll may still wait.
    fn pause_input(&mut self, timeout: Option<Duration>) -> Option<Duration> {
        let Some(limiter) = &mut self.wake_up_limiter else { return timeout };
        let delay = limiter.get_poll_time(self.now.monotonic) - self.now.monotonic;
        if delay.is_zero() || timeout.is_some_and(|time| time.is_zero()) {
            return timeout;
        }
        self.received_notification = self.notifications.recv_timeout(delay.min(timeout.unwrap_or(delay))).ok();
        match self.received_notification {
            Some(_) => Some(Duration::ZERO),
            None => timeout.map(|time| time.saturating_sub(get_monotonic_time() - self.now.monotonic)),
        }
    }

    fn poll_sockets(&mut self, poll_events: &mut Events, mut timeout: Option<Duration>) -> io::Result<()> {
        let (start_time, max_idle_time) = (self.now.monotonic, timeout.unwrap_or(Duration::MAX));
        timeout = self.pause_input(timeout);
        // The whole ready list is read before any timer runs, or unseen input would count as silence.
        loop {
            match self.poll.poll(poll_events, timeout) {
                Err(error) if error.kind() == ErrorKind::Interrupted => poll_events.clear(),
                result => result?,
            }
            self.wait_end_time = self.finish_phase(LoopCounter::WaitTime);
            for event in poll_events.iter() {
                match event.token() {
                    WAKER_TOKEN => {}
                    LISTENER_TOKEN => self.accept_time = Some(Duration::ZERO),
                    _ => self.network.handle_readiness(event),
                }
            }
            if poll_events.iter().count() < POLL_EVENT_CAPACITY {
                break;
            }
            timeout = Some(Duration::ZERO);
        }
        // A thread that wakes after its timeout has waited for a core.
        self.network.record_wait((self.now.monotonic - start_time).min(max_idle_time));
        self.wake_up_limiter.iter_mut().for_each(|limiter| limiter.record_wake_up(self.now.monotonic));
        let is_busy = self.load.record_wait(start_time, self.now.monotonic);
        if !is_busy {
            self.network.buffer_pool.trim_buffers(MAX_IDLE_POOLED_BYTES);
        }
        self.network.jobs.start_iteration(is_busy);
        self.network.handshakes.is_loop_busy = is_busy;
        // A node with a backlog of work batches its own output, and its long iterations would make a held write late.
        self.network.is_coalescing = is_busy && self.node.get_next_timeout().is_none_or(|time| time > start_time);
        Ok(())
    }

    fn handle_notification(&mut self, notification: Notification) {
        match notification {
            Notification::JobDone(result) => {
                self.network.loop_counters.add_time(result.time_counter, result.run_time);
                let result = self.network.jobs.finish_job(result);
                self.network.events.push_back(Event::JobDone(result));
            }
            Notification::Resolved(name, result) => self.network.handle_resolved(&name, result),
            Notification::Decoded(id, output) => self.network.resume_session(id, output.0, output.1),
            Notification::Discovered(address) => {
                self.network.events.push_back(Event::Discovered { address: address.to_string() });
            }
        }
    }

    /// Gives each connection in `queue` one read, until `budget` is spent. With `has_live_backlog`, or if a backlog's results
    /// wait, it reads until the sockets are empty, since one read for each of those would leave live posts queued in a socket.
    /// Returns false if the budget did not suffice.
    fn read_connections(&mut self, queue: ReadQueue, budget: Duration, has_live_backlog: bool) -> bool {
        let mut end_time = None;
        let max_count = match (self.network.count_scheduled_reads(queue), queue, &self.network.cpu_share_meter) {
            _ if has_live_backlog || !self.bulk_results.is_empty() => usize::MAX,
            (count, ReadQueue::RelayLink, Some(meter)) => meter.scale_link_read_count(count),
            (count, ..) => count,
        };
        for _ in 0..max_count {
            let now = self.update_time();
            if now > *end_time.get_or_insert(now + budget) || self.network.count_scheduled_reads(queue) == 0 {
                return self.network.count_scheduled_reads(queue) == 0;
            }
            self.network.read_next(queue);
            self.deliver_events();
        }
        true
    }

    fn accept_connections(&mut self) {
        let Some(listener) = &self.listener else { return };
        let (arrivals, now) = (&mut self.network.arrivals, self.now.monotonic);
        if self.accept_time.is_none() {
            arrivals.record_empty_listener(now);
        }
        if std::mem::replace(&mut self.has_short_backlog, arrivals.is_saturated()) != arrivals.is_saturated() {
            set_backlog(listener, arrivals.is_saturated());
        }
        if self.accept_time.is_none_or(|time| time > now && !arrivals.has_accept_credit()) {
            return;
        }
        for _ in 0..ACCEPT_BATCH_COUNT {
            if !self.network.arrivals.take_accept_credit(now) {
                return self.accept_time = Some(now + EXTRA_ACCEPT_RATE.get_refill_time(1));
            }
            match listener.accept() {
                Ok((socket, remote_address)) => self.network.accept_connection(socket, remote_address),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return self.accept_time = None,
                Err(error) if matches!(error.kind(), ErrorKind::ConnectionAborted | ErrorKind::Interrupted) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    return self.accept_time = Some(self.now.monotonic + ACCEPT_RETRY_DELAY);
                }
            }
        }
    }

    fn run_requests(&mut self, budget: Duration) {
        let mut end_time = None;
        self.has_pending_requests = false;
        while let Ok(request) = self.requests.try_recv() {
            let Request::Call(call) = request else { return self.is_stopping = true };
            let now = self.update_time();
            call(&mut self.node, self.now, &mut self.network);
            self.deliver_events();
            if get_monotonic_time() > *end_time.get_or_insert(now + budget) {
                return self.has_pending_requests = true;
            }
        }
    }

    /// Completes the running jobs and, for up to [`SHUTDOWN_TIMEOUT`], those that follow from them.
    fn finish_jobs(&mut self) {
        self.listener = None;
        self.apply_bulk_results(Duration::MAX);
        let end_time = self.update_time() + SHUTDOWN_TIMEOUT;
        loop {
            if self.update_time() < end_time {
                self.deliver_events();
                self.flush_node();
                if !self.network.events.is_empty() {
                    continue;
                }
            }
            self.network.write_all();
            if !self.network.jobs.has_running_jobs() {
                return;
            }
            match self.notifications.recv() {
                Ok(Notification::JobDone(result)) if self.now.monotonic >= end_time => {
                    drop(self.network.jobs.finish_job(result));
                }
                Ok(notification @ Notification::JobDone(_)) => {
                    self.handle_notification(notification);
                    self.deliver_events();
                }
                Ok(_) => {}
                Err(_) => return,
            }
        }
    }
}
