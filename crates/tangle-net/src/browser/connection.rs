//! One outbound WebSocket and its session.

use std::cell::RefCell;
use std::net::Ipv4Addr;
use std::rc::Rc;
use std::time::Duration;

use js_sys::Uint8Array;
use tangle_sync::{ConnectionId, ConnectionInfo, DisconnectReason, Keepalive};
use wasm_bindgen::JsCast;
use wasm_bindgen::prelude::Closure;
use web_sys::{BinaryType, MessageEvent, WebSocket};

use crate::limits::{DEFAULT_KEEPALIVE, HANDSHAKE_TIMEOUT, MAX_WEB_SOCKET_MESSAGE_BYTES};
use crate::session::describe_failure;
use crate::{BufferPool, PeerInfo, Session};

type UrlResolver = Box<dyn Fn(&str) -> Option<String>>;

thread_local! {
    static URL_RESOLVER: RefCell<UrlResolver> = RefCell::new(Box::new(|address| Some(format!("ws://{address}"))));
}

/// Sets the function that gives the WebSocket URL of a `HOST:PORT`.
pub fn set_url_resolver(resolve_url: impl Fn(&str) -> Option<String> + 'static) {
    URL_RESOLVER.set(Box::new(resolve_url));
}

pub(super) enum SocketEvent {
    Opened,
    Received(Vec<u8>),
    Closed,
}

pub(super) type SocketListener = Rc<dyn Fn(ConnectionId, SocketEvent)>;

pub(super) struct Connection {
    socket: WebSocket,
    _callback: Closure<dyn Fn(web_sys::Event)>,
    pub session: Session,
    pub keepalive: Keepalive,
    pub watched_silence: Duration,
    pub is_silent: bool,
    pub is_drained_event_due: bool,
    /// Until the handshake ends, the start of the attempt, and then the opening of the socket.
    pub last_receive_time: Duration,
    last_write_time: Duration,
    pub bytes_sent: u64,
    pub bytes_received: u64,
}

impl Connection {
    pub fn open(
        id: ConnectionId,
        address: &str,
        session: Session,
        now: Duration,
        listener: SocketListener,
    ) -> Result<Self, DisconnectReason> {
        let socket = URL_RESOLVER.with_borrow(|resolve_url| WebSocket::new(&resolve_url(address)?).ok());
        let socket =
            socket.ok_or_else(|| describe_failure("the address has no WebSocket URL that this page may use"))?;
        let callback = Closure::<dyn Fn(web_sys::Event)>::new(move |event: web_sys::Event| {
            let event = match event.dyn_ref::<MessageEvent>() {
                Some(message) => SocketEvent::Received(Uint8Array::new(&message.data()).to_vec()),
                None if event.type_() == "open" => SocketEvent::Opened,
                None => SocketEvent::Closed,
            };
            listener(id, event);
        });
        socket.set_binary_type(BinaryType::Arraybuffer);
        set_callback(&socket, Some(callback.as_ref().unchecked_ref()));
        Ok(Self {
            socket,
            _callback: callback,
            session,
            keepalive: DEFAULT_KEEPALIVE,
            watched_silence: Duration::MAX,
            is_silent: false,
            is_drained_event_due: false,
            last_receive_time: now,
            last_write_time: now,
            bytes_sent: 0,
            bytes_received: 0,
        })
    }

    pub fn describe_peer(peer: &PeerInfo, handshake_time: Duration) -> ConnectionInfo {
        let remote_ip = Ipv4Addr::UNSPECIFIED.into();
        ConnectionInfo { peer_key: peer.key, is_outbound: true, remote_ip, salt: peer.salt, handshake_time }
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.session.get_queued_bytes() + self.socket.buffered_amount() as usize
    }

    /// Returns the time after which the connection has failed.
    pub fn get_deadline(&self) -> Duration {
        let timeout = if self.session.is_authenticated() { self.keepalive.timeout } else { HANDSHAKE_TIMEOUT };
        self.last_receive_time.saturating_add(timeout)
    }

    pub fn get_silence_time(&self) -> Duration {
        if self.is_silent { Duration::MAX } else { self.last_receive_time.saturating_add(self.watched_silence) }
    }

    pub fn get_heartbeat_time(&self) -> Duration {
        let interval = if self.session.is_authenticated() { self.keepalive.interval } else { Duration::MAX };
        self.last_write_time.saturating_add(interval)
    }

    /// Passes the session's output to the socket once that is open. Returns its size.
    pub fn write_output(&mut self, now: Duration, pool: &mut BufferPool) -> u64 {
        let (previous_bytes, mut message) = (self.bytes_sent, Vec::new());
        while self.session.has_output() && self.socket.ready_state() != WebSocket::CONNECTING {
            message.clear();
            self.session.encrypt(MAX_WEB_SOCKET_MESSAGE_BYTES / 4, &mut message, pool);
            // It fails only before the socket is open.
            let _ = self.socket.send_with_u8_array(&message);
            (self.bytes_sent, self.last_write_time) = (self.bytes_sent + message.len() as u64, now);
        }
        self.bytes_sent - previous_bytes
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        set_callback(&self.socket, None);
        let _ = self.socket.close();
    }
}

fn set_callback(socket: &WebSocket, callback: Option<&js_sys::Function>) {
    socket.set_onopen(callback);
    socket.set_onmessage(callback);
    socket.set_onclose(callback);
}
