//! Access to a running node from other threads.

use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use mio::Waker;
use tangle_sync::{ConnectionId, Io, Time};

use crate::network::{DecodedInput, FinishedJob};
use crate::session::Session;
use crate::{NetError, NodeStopped, TrafficCounters};

pub(crate) type Call<N> = Box<dyn FnOnce(&mut N, Time, &mut dyn Io) + Send>;

/// What the transport's other threads report to the event loop.
pub(crate) enum Notification {
    JobDone(FinishedJob),
    Resolved(String, Result<Vec<SocketAddr>, String>),
    /// A session that the handshake pool returns.
    Decoded(ConnectionId, Box<(Session, DecodedInput)>),
    Discovered(SocketAddr),
}

/// A request from outside the transport. Requests run in submission order.
pub(crate) enum Request<N> {
    Call(Call<N>),
    Shutdown,
}

/// The sending end of a queue that wakes the event loop.
pub(crate) struct LoopSender<T> {
    sender: mpsc::Sender<T>,
    waker: Arc<Waker>,
}

impl<T> LoopSender<T> {
    pub fn create_channel(waker: Arc<Waker>) -> (Self, mpsc::Receiver<T>) {
        let (sender, receiver) = mpsc::channel();
        (Self { sender, waker }, receiver)
    }

    pub fn send(&self, message: T) -> Result<(), NodeStopped> {
        self.sender.send(message).map_err(|_| NodeStopped)?;
        self.waker.wake().map_err(|_| NodeStopped)
    }
}

impl<T> Clone for LoopSender<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), waker: self.waker.clone() }
    }
}

/// Runs closures on a node's thread. [`Node::flush`](tangle_sync::Node::flush) follows each batch of them.
pub struct NodeHandle<N> {
    pub(crate) requests: LoopSender<Request<N>>,
    pub(crate) listen_address: Option<SocketAddr>,
    pub(crate) counters: Arc<TrafficCounters>,
}

impl<N> Clone for NodeHandle<N> {
    fn clone(&self) -> Self {
        Self { requests: self.requests.clone(), listen_address: self.listen_address, counters: self.counters.clone() }
    }
}

impl<N> NodeHandle<N> {
    /// Queues `call` and returns at once. A node that stops first drops `call` without running it.
    pub fn submit(&self, call: impl FnOnce(&mut N, Time, &mut dyn Io) + Send + 'static) -> Result<(), NodeStopped> {
        self.requests.send(Request::Call(Box::new(call)))
    }

    /// Runs `call` and blocks until it has returned. It deadlocks on the node's own thread.
    pub fn call<R: Send + 'static>(
        &self,
        call: impl FnOnce(&mut N, Time, &mut dyn Io) -> R + Send + 'static,
    ) -> Result<R, NodeStopped> {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.submit(move |node, now, io| drop(sender.send(call(node, now, io))))?;
        receiver.recv().map_err(|_| NodeStopped)
    }

    /// Asks the node to stop as [`RunningNode::shutdown`] does, and returns at once.
    pub fn request_shutdown(&self) {
        // A loop that has already ended reports its cause through its result.
        let _ = self.requests.send(Request::Shutdown);
    }

    pub fn get_listen_address(&self) -> Option<SocketAddr> {
        self.listen_address
    }

    pub fn get_counters(&self) -> &Arc<TrafficCounters> {
        &self.counters
    }
}

/// Owns a node's thread. Dropping it shuts the node down.
pub struct RunningNode<N> {
    pub(crate) handle: NodeHandle<N>,
    pub(crate) thread: Option<JoinHandle<std::io::Result<N>>>,
}

impl<N> RunningNode<N> {
    pub fn get_handle(&self) -> NodeHandle<N> {
        self.handle.clone()
    }

    /// Runs the calls already submitted, stops reading, completes the node's jobs, writes what the sockets accept,
    /// closes them and returns the node.
    pub fn shutdown(mut self) -> Result<N, NetError> {
        self.stop_thread()
    }

    fn stop_thread(&mut self) -> Result<N, NetError> {
        self.handle.request_shutdown();
        let result = self.thread.take().and_then(|thread| thread.join().ok());
        Ok(result.ok_or(NetError::Panicked)??)
    }
}

impl<N> Drop for RunningNode<N> {
    fn drop(&mut self) {
        if self.thread.is_some()
            && let Err(error) = self.stop_thread()
        {
            tracing::error!(%error, "the node did not shut down cleanly");
        }
    }
}
