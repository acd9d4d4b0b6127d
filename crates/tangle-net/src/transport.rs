//! Opens the sockets and starts the event loop.

use std::net::SocketAddr;
use std::sync::Arc;

use mio::{Interest, Poll, Waker};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tangle_sync::Node;
use tokio::task::JoinHandle;

use crate::discovery::Discovery;
use crate::event_loop::{EventLoop, LISTENER_TOKEN, WAKER_TOKEN};
use crate::handle::LoopSender;
use crate::limits::RESERVED_FILE_DESCRIPTORS;
use crate::listener::{InboundLimiter, bind_sockets};
use crate::network::{Network, NetworkSettings};
use crate::{NetError, NodeHandle, RunningNode, SessionConfig, TrafficCounters, TransportOptions};

/// A bound transport that has no node yet, so that the node can be built with the listen address.
pub struct Transport {
    options: TransportOptions,
    session_config: Arc<SessionConfig>,
    listener: Option<mio::net::TcpListener>,
    udp_socket: Option<socket2::Socket>,
    listen_address: Option<SocketAddr>,
    counters: Arc<TrafficCounters>,
    limiter: InboundLimiter,
    is_shard: bool,
}

impl Transport {
    pub fn bind(options: TransportOptions) -> Result<Self, NetError> {
        let bind = |address: &String| {
            bind_sockets(address, options.accepts_quic)
                .map_err(|cause| NetError::Listen { address: address.clone(), cause })
        };
        let (listener, udp_socket) = options.listen_address.as_ref().map(bind).transpose()?.unzip();
        let max_connections = options.max_connections.min(get_inbound_capacity());
        Ok(Self {
            limiter: InboundLimiter::new(max_connections, options.max_connections_per_address),
            session_config: SessionConfig::new(&options.secret_key, options.protocol_version),
            listen_address: listener.as_ref().map(mio::net::TcpListener::local_addr).transpose()?,
            listener,
            udp_socket: udp_socket.flatten(),
            counters: Arc::default(),
            is_shard: false,
            options,
        })
    }

    pub fn get_listen_address(&self) -> Option<SocketAddr> {
        self.listen_address
    }

    pub fn get_counters(&self) -> Arc<TrafficCounters> {
        self.counters.clone()
    }

    /// Returns a transport without a listener, for the connections that this one's node detaches. The two share their
    /// limits and counters.
    pub fn create_shard(&self) -> Self {
        Self {
            options: TransportOptions::new(self.options.secret_key.clone()),
            session_config: self.session_config.clone(),
            listener: None,
            udp_socket: None,
            listen_address: None,
            counters: self.counters.clone(),
            limiter: self.limiter.clone(),
            is_shard: true,
        }
    }

    /// Runs `node` on a new thread.
    pub fn start<N: Node + Send + 'static>(self, node: N) -> Result<RunningNode<N>, NetError> {
        self.start_thread("tangle-loop", node)
    }

    /// Like [`start`](Self::start), for the result of [`create_shard`](Self::create_shard). See
    /// [`TransportOptions::on_exit`].
    pub fn start_shard<N: Node + Send + 'static>(
        mut self,
        node: N,
        on_exit: impl FnOnce() + Send + 'static,
    ) -> Result<RunningNode<N>, NetError> {
        self.options.on_exit = Some(Box::new(on_exit));
        self.start_thread("tangle-shard", node)
    }

    fn start_thread<N: Node + Send + 'static>(self, name: &str, node: N) -> Result<RunningNode<N>, NetError> {
        let (handle, event_loop, guard) = self.create_loop(node)?;
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
            let _guard = guard;
            event_loop.run()
        })?;
        Ok(RunningNode { handle, thread: Some(thread) })
    }

    /// Runs `node` as a task of the current Tokio runtime, which needs I/O and timers. The task blocks its thread
    /// while the node works, and ends after [`NodeHandle::request_shutdown`].
    pub fn start_task<N: Node + Send + 'static>(
        self,
        node: N,
    ) -> Result<(NodeHandle<N>, JoinHandle<std::io::Result<N>>), NetError> {
        let (handle, event_loop, guard) = self.create_loop(node)?;
        let task = tokio::spawn(async move {
            let _guard = guard;
            event_loop.run_as_task().await
        });
        Ok((handle, task))
    }

    fn create_loop<N: Node>(self, node: N) -> Result<(NodeHandle<N>, EventLoop<N>, ExitGuard), NetError> {
        let Self { options, session_config, mut listener, udp_socket, listen_address, counters, limiter, is_shard } =
            self;
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER_TOKEN)?);
        if let Some(listener) = &mut listener {
            poll.registry().register(listener, LISTENER_TOKEN, Interest::READABLE)?;
        }
        let (request_sender, requests) = LoopSender::create_channel(waker.clone());
        let (notifier, notifications) = LoopSender::create_channel(waker);
        let discovery = listen_address
            .filter(|_| options.is_discovery_enabled)
            .and_then(|address| Discovery::start(address, notifier.clone()));

        let settings = NetworkSettings {
            session_config,
            quic: crate::quic::QuicConfig::new(options.select_outbound_key.is_some()),
            accepts_remote_ipv6: options.accepts_remote_ipv6,
            select_outbound_key: options.select_outbound_key,
            protocol_version: options.protocol_version,
            handshake_timeout: options.handshake_timeout,
            is_shard,
        };
        let mut network = Network::new(settings, poll.registry().try_clone()?, limiter, notifier, counters.clone());
        network.discovery = discovery;
        network.cpu_share_meter = (options.measures_cpu_share && !is_shard).then(Default::default);
        if let Some(socket) = udp_socket {
            network.listen_on_udp(socket)?;
        }
        let mut event_loop = EventLoop::new(node, poll, network, listener, requests, notifications);
        event_loop.wake_up_limiter = options.limits_wake_ups.then(Default::default);
        let handle = NodeHandle { requests: request_sender, listen_address, counters };
        Ok((handle, event_loop, ExitGuard(options.on_exit)))
    }
}

struct ExitGuard(Option<Box<dyn FnOnce() + Send>>);

impl Drop for ExitGuard {
    fn drop(&mut self) {
        if let Some(on_exit) = self.0.take() {
            on_exit();
        }
    }
}

/// Returns the most inbound connections that the open-file limit permits.
pub fn get_inbound_capacity() -> usize {
    let file_limit = raise_open_file_limit();
    file_limit.saturating_sub(RESERVED_FILE_DESCRIPTORS).max(file_limit / 2)
}

/// Raises this process's soft limit on open files to its hard limit, and returns the limit in force.
pub fn raise_open_file_limit() -> usize {
    /// macOS reports no hard limit, but refuses a soft limit above `OPEN_MAX`.
    const FALLBACK_LIMIT: u64 = 10_240;
    let limit = getrlimit(Resource::Nofile);
    let target = limit.maximum.unwrap_or(FALLBACK_LIMIT);
    if limit.current.is_some_and(|current| current < target)
        && let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: Some(target), ..limit })
    {
        tracing::warn!(%error, target, "cannot raise the open-file limit");
    }
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |current| current as usize)
}
