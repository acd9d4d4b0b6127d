//! The transport in a browser's worker: outbound WebSockets, and one task that runs the node and its jobs.

mod clock;
mod connection;
mod event_loop;
mod network;

use std::net::SocketAddr;
use std::sync::Arc;

use tangle_sync::{Io, Node, Time};
use tokio::sync::mpsc;

pub use self::clock::{get_time, sleep};
pub use self::connection::set_url_resolver;
use self::event_loop::{EventLoop, Input};
use crate::{NetError, NodeStopped, SessionConfig, TrafficCounters, TransportOptions};

pub struct Transport {
    session_config: Arc<SessionConfig>,
    counters: Arc<TrafficCounters>,
}

impl Transport {
    /// A browser cannot listen, so it uses only the key and the version of `options`.
    pub fn bind(options: TransportOptions) -> Result<Self, NetError> {
        let session_config = SessionConfig::new(&options.secret_key, options.protocol_version);
        Ok(Self { session_config, counters: Arc::default() })
    }

    pub fn get_listen_address(&self) -> Option<SocketAddr> {
        None
    }

    pub fn get_counters(&self) -> Arc<TrafficCounters> {
        self.counters.clone()
    }

    /// Runs `node` as a task of the calling worker, until [`NodeHandle::request_shutdown`].
    pub fn start<N: Node + 'static>(self, node: N) -> NodeHandle<N> {
        let (sender, inputs) = mpsc::unbounded_channel();
        wasm_bindgen_futures::spawn_local(EventLoop::new(node, self, sender.clone()).run(inputs));
        NodeHandle(sender)
    }
}

/// Runs closures on a node. [`Node::flush`] follows each batch of them.
pub struct NodeHandle<N>(mpsc::UnboundedSender<Input<N>>);

impl<N> NodeHandle<N> {
    /// Queues `call` and returns at once.
    pub fn submit(&self, call: impl FnOnce(&mut N, Time, &mut dyn Io) + Send + 'static) -> Result<(), NodeStopped> {
        self.0.send(Input::Call(Box::new(call))).map_err(|_| NodeStopped)
    }

    /// Drops the node and closes its connections.
    pub fn request_shutdown(&self) {
        let _ = self.0.send(Input::Shutdown);
    }
}
