//! Runs a node in the transport's event loop, and wakes asynchronous callers when what they wait for holds.

use std::sync::Mutex;
use std::time::Duration;

use tangle_net::{NetError, NodeHandle, Transport};
use tangle_sync::{Event, Io, Node, Time};
use tokio::sync::{oneshot, watch};

pub(super) use super::platform::run_blocking;
use super::platform::{Runner, sleep};
use crate::error::NetworkError;
use crate::{DeviceNode, EnrollmentNode, Error, Result};

/// A node whose observable state changes only when its change count does.
pub(super) trait ObservableNode: Node + Send + 'static {
    fn get_change_count(&self) -> u64;

    /// Returns `None` if `step` must be repeated after the next change.
    fn try_step<T>(&mut self, step: impl FnOnce(&mut Self) -> T) -> Option<T> {
        Some(step(self))
    }

    /// Tells whether a waiter has caused work since the last flush.
    fn needs_flush(&self) -> bool {
        false
    }
}

impl ObservableNode for DeviceNode {
    fn get_change_count(&self) -> u64 {
        DeviceNode::get_change_count(self)
    }

    fn try_step<T>(&mut self, step: impl FnOnce(&mut Self) -> T) -> Option<T> {
        let _guard = tangle_store::Store::forbid_blocking();
        tangle_store::Store::try_step(self, step)
    }

    fn needs_flush(&self) -> bool {
        self.get_store().has_queued_loads() || self.context.has_uncommitted_read
    }
}

impl ObservableNode for EnrollmentNode {
    fn get_change_count(&self) -> u64 {
        self.has_ended().into()
    }
}

/// Returns true once it has delivered its result or its caller has gone.
type Waiter<N> = Box<dyn FnMut(&mut N) -> bool + Send>;

/// Repeats a call that has needed the disk.
type ParkedCall<N> = Box<dyn FnOnce(&mut Observer<N>, Time) + Send>;

struct Observer<N> {
    node: N,
    waiters: Vec<Waiter<N>>,
    parked_calls: Vec<ParkedCall<N>>,
    changes: watch::Sender<u64>,
}

impl<N: ObservableNode> Observer<N> {
    /// Runs `operation` until it is not parked, and sends its result once `is_complete`.
    fn run_call<T: Send + 'static>(
        &mut self,
        now: Time,
        operation: impl FnOnce(&mut N, Time) -> Result<T> + Clone + Send + 'static,
        mut is_complete: impl FnMut(&mut N, &mut T) -> Result<bool> + Send + 'static,
        sender: oneshot::Sender<Result<T>>,
    ) {
        let mut state = match self.node.try_step(|node| operation.clone()(node, now)) {
            Some(Ok(value)) => Some((sender, value)),
            Some(Err(error)) => return drop(sender.send(Err(error))),
            None => {
                return self
                    .parked_calls
                    .push(Box::new(|observer, now| observer.run_call(now, operation, is_complete, sender)));
            }
        };
        self.add_waiter(move |node: &mut N| {
            let Some((_, value)) = state.as_mut().filter(|(sender, _)| !sender.is_closed()) else { return true };
            let result = node.try_step(|node| is_complete(node, value)).unwrap_or(Ok(false));
            if let Some((sender, value)) = state.take_if(|_| result != Ok(false)) {
                drop(sender.send(result.map(|_| value)));
            }
            state.is_none()
        });
    }

    fn add_waiter(&mut self, mut waiter: impl FnMut(&mut N) -> bool + Send + 'static) {
        if !waiter(&mut self.node) {
            self.waiters.push(Box::new(waiter));
        }
    }
}

impl<N: ObservableNode> Node for Observer<N> {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        self.node.handle_event(now, event, io);
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        self.node.flush(now, io);
        if !self.parked_calls.is_empty() && self.node.get_change_count() != *self.changes.borrow() {
            std::mem::take(&mut self.parked_calls).into_iter().for_each(|call| call(self, now));
            self.node.flush(now, io);
        }
        let change_count = self.node.get_change_count();
        if self.changes.send_if_modified(|count| std::mem::replace(count, change_count) != change_count) {
            self.waiters.retain_mut(|waiter| !waiter(&mut self.node));
        }
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        if self.node.needs_flush() { Some(Duration::ZERO) } else { self.node.get_next_timeout() }
    }
}

/// A running node. Dropping it stops the node.
pub(super) struct Driver<N> {
    handle: NodeHandle<Observer<N>>,
    runner: Mutex<Option<Runner<Observer<N>>>>,
    changes: watch::Receiver<u64>,
}

impl<N: ObservableNode> Driver<N> {
    pub fn start(transport: Transport, node: N, shares_runtime: bool) -> Result<Self> {
        let (sender, changes) = watch::channel(node.get_change_count());
        let observer = Observer { node, waiters: Vec::new(), parked_calls: Vec::new(), changes: sender };
        let (handle, runner) = Runner::start(transport, observer, shares_runtime)?;
        Ok(Self { handle, runner: Mutex::new(Some(runner)), changes })
    }

    pub fn watch_changes(&self) -> watch::Receiver<u64> {
        let mut receiver = self.changes.clone();
        receiver.mark_unchanged();
        receiver
    }

    /// Runs `waiter` on the node's thread at once and after each change, until it returns true or the node stops.
    pub fn observe_changes(&self, mut waiter: impl FnMut(&mut N) -> bool + Send + 'static) {
        // A stopped node drops the waiter, which is how the waiter's owner learns of it.
        let _ = self
            .handle
            .submit(|observer, _, _| observer.add_waiter(move |node| node.try_step(&mut waiter) == Some(true)));
    }

    pub async fn call<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut N, Time) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        self.call_and_wait(operation, |_, _| Ok(true)).await
    }

    /// Runs `operation`, then evaluates `is_complete` at once and after each change, all on the node's thread.
    pub async fn call_and_wait<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut N, Time) -> Result<T> + Clone + Send + 'static,
        is_complete: impl FnMut(&mut N, &mut T) -> Result<bool> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        let submitted = self.handle.submit(|observer, now, _| observer.run_call(now, operation, is_complete, sender));
        submitted.map_err(|_| Error::ShutDown)?;
        receiver.await.map_err(|_| Error::ShutDown)?
    }

    /// Waits until `condition` returns a value.
    pub async fn wait_for<T: Send + 'static>(
        &self,
        mut condition: impl FnMut(&mut N) -> Result<Option<T>> + Send + 'static,
    ) -> Result<T> {
        let is_complete = move |node: &mut N, value: &mut Option<T>| {
            *value = condition(node)?;
            Ok(value.is_some())
        };
        Ok(self.call_and_wait(|_, _| Ok(None), is_complete).await?.expect("the wait ends only with a value"))
    }

    /// Like [`wait_for`](Self::wait_for), but returns `None` after `timeout`. It evaluates `condition` at least once.
    pub async fn wait_until<T: Send + 'static>(
        &self,
        timeout: Duration,
        condition: impl Fn(&mut N) -> Result<Option<T>> + Send + Sync + 'static,
    ) -> Result<Option<T>> {
        let condition = std::sync::Arc::new(condition);
        let repeated = condition.clone();
        tokio::select! {
            biased;
            result = self.wait_for(move |node| repeated(node)) => result.map(Some),
            () = sleep(timeout) => self.call(move |node, _| condition(node)).await,
        }
    }

    #[cfg(not(unix))]
    pub fn request_shutdown(&self) {
        self.handle.request_shutdown();
    }

    /// Stops the node after its jobs, and returns it to the first caller. Must run in [`run_blocking`].
    #[cfg(unix)]
    pub fn stop(&self) -> Option<Result<N>> {
        let mut runner = self.runner.lock().unwrap_or_else(std::sync::PoisonError::into_inner);
        Some(runner.take()?.stop(&self.handle).map(|observer| observer.node))
    }
}

impl<N> Drop for Driver<N> {
    fn drop(&mut self) {
        self.handle.request_shutdown();
    }
}

impl From<NetError> for Error {
    fn from(error: NetError) -> Self {
        NetworkError::Transport { detail: error.to_string() }.into()
    }
}
