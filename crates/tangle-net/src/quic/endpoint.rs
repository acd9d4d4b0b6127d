//! A UDP socket, and the routing of its datagrams to connections.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use foldhash::HashMap;
use mio::net::UdpSocket;
use quinn_proto::{ConnectionEvent, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent, Incoming, Transmit};
pub(crate) use quinn_udp::RecvMeta as Arrival;
use quinn_udp::UdpSocketState;
use socket2::{Domain, Socket, Type};
use tangle_sync::ConnectionId;

use super::narrow_links::NarrowLinks;
use super::{QuicConfig, QuicStream, to_instant};
use crate::limits::UDP_BUFFER_BYTES;

/// Where a datagram belongs.
#[allow(clippy::large_enum_variant, reason = "the large variant is the common one")]
pub(crate) enum Route {
    Existing(ConnectionId, ConnectionEvent),
    New(Box<Incoming>),
}

pub(crate) struct QuicEndpoint {
    pub socket: UdpSocket,
    socket_state: UdpSocketState,
    pub(super) endpoint: Endpoint,
    connection_ids: HashMap<ConnectionHandle, ConnectionId>,
    /// The number of those connections with each remote address.
    address_counts: HashMap<SocketAddr, usize>,
    pub(super) narrow_links: NarrowLinks,
}

impl QuicEndpoint {
    /// Further sockets may bind `address`, and the kernel assigns each client to one of them.
    pub fn listen(config: &QuicConfig, socket: Socket) -> io::Result<Self> {
        Self::new(socket, Endpoint::new(config.endpoint.clone(), Some(config.server.clone()), false, None))
    }

    /// Opens a socket for one outbound connection, so that an ICMP error ends the attempt at once.
    pub fn connect(
        config: &QuicConfig,
        now: Duration,
        id: ConnectionId,
        address: SocketAddr,
    ) -> io::Result<(Self, QuicStream)> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.connect(&address.into())?;
        let mut this = Self::new(socket, Endpoint::new(config.endpoint.clone(), None, false, None))?;
        // The name only selects the address validation token.
        let result = this.endpoint.connect(to_instant(now), config.client.clone(), address, &address.to_string());
        let (handle, connection) = result.map_err(io::Error::other)?;
        this.add_connection(handle, id, address);
        Ok((this, QuicStream::new(handle, connection, now, true)))
    }

    fn new(socket: Socket, endpoint: Endpoint) -> io::Result<Self> {
        socket.set_recv_buffer_size(UDP_BUFFER_BYTES)?;
        socket.set_send_buffer_size(UDP_BUFFER_BYTES)?;
        let socket_state = UdpSocketState::new((&socket).into())?;
        Ok(Self {
            socket: UdpSocket::from_std(socket.into()),
            socket_state,
            endpoint,
            connection_ids: HashMap::default(),
            address_counts: HashMap::default(),
            narrow_links: NarrowLinks::default(),
        })
    }

    pub fn list_connections(&self) -> impl ExactSizeIterator<Item = ConnectionId> {
        self.connection_ids.values().copied()
    }

    /// Reads one datagram, or several of one sender that the kernel has merged.
    pub fn receive_datagrams(&self, buffer: &mut [u8]) -> io::Result<Arrival> {
        let mut arrivals = [Arrival::default()];
        self.socket_state.recv((&self.socket).into(), &mut [IoSliceMut::new(buffer)], &mut arrivals)?;
        Ok(arrivals[0])
    }

    /// Tells whether `datagram` has the long header of a first flight, and no connection has its sender's address.
    pub fn is_from_new_client(&self, arrival: &Arrival, datagram: &[u8]) -> bool {
        const LONG_HEADER_BIT: u8 = 0x80;
        datagram.first().is_some_and(|byte| byte & LONG_HEADER_BIT != 0)
            && !self.address_counts.contains_key(&arrival.addr)
    }

    pub fn route_datagram(&mut self, now: Duration, arrival: &Arrival, datagram: &[u8]) -> Option<Route> {
        let (now, response) = (to_instant(now), &mut Vec::new());
        match self.endpoint.handle(now, arrival.addr, arrival.dst_ip, None, datagram.into(), response)? {
            DatagramEvent::ConnectionEvent(handle, event) => {
                Some(Route::Existing(*self.connection_ids.get(&handle)?, event))
            }
            DatagramEvent::NewConnection(incoming) => Some(Route::New(Box::new(incoming))),
            DatagramEvent::Response(Transmit { destination, src_ip, size, .. }) => {
                if size <= datagram.len() {
                    let _ = self.send_datagrams(destination, src_ip, response, None);
                }
                None
            }
        }
    }

    pub fn accept_connection(&mut self, now: Duration, id: ConnectionId, incoming: Incoming) -> Option<QuicStream> {
        let is_address_validated = incoming.remote_address_validated();
        let (handle, connection) = self.endpoint.accept(incoming, to_instant(now), &mut Vec::new(), None).ok()?;
        self.add_connection(handle, id, connection.remote_address());
        Some(QuicStream::new(handle, connection, now, is_address_validated))
    }

    pub fn ignore_connection(&mut self, incoming: Incoming) {
        self.endpoint.ignore(incoming);
    }

    fn add_connection(&mut self, handle: ConnectionHandle, id: ConnectionId, address: SocketAddr) {
        self.connection_ids.insert(handle, id);
        *self.address_counts.entry(address).or_default() += 1;
    }

    pub(super) fn remove_connection(&mut self, handle: ConnectionHandle, address: SocketAddr) {
        self.connection_ids.remove(&handle);
        if let Some(count @ 2..) = self.address_counts.remove(&address) {
            self.address_counts.insert(address, count - 1);
        }
        self.endpoint.handle_event(handle, EndpointEvent::drained());
    }

    pub(super) fn get_max_batch_count(&self) -> usize {
        // A batch must fit one IP packet of 64 KiB.
        self.socket_state.max_gso_segments().min(32)
    }

    pub(super) fn send_datagrams(
        &self,
        destination: SocketAddr,
        src_ip: Option<IpAddr>,
        contents: &[u8],
        segment_size: Option<usize>,
    ) -> io::Result<()> {
        let transmit = quinn_udp::Transmit { destination, ecn: None, contents, segment_size, src_ip };
        self.socket_state.try_send((&self.socket).into(), &transmit)
    }
}
