//! The listening socket and the limits on inbound connections.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError};

use foldhash::HashMap;
use mio::net::TcpListener;
use socket2::{Domain, Socket, Type};

use crate::limits::SATURATED_LISTEN_BACKLOG;

/// Holds the devices of a failed relay, which arrive together. The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 16_384;

/// Binds the TCP listener and, if `accepts_quic`, the UDP port of the same number. Without that port, connections start
/// on TCP.
pub(crate) fn bind_sockets(address: &str, accepts_quic: bool) -> io::Result<(TcpListener, Option<Socket>)> {
    const MAX_REJECTED_PORT_COUNT: usize = 32;
    // For port 0, the kernel chooses a number that is free for TCP only. A port that stays bound is not chosen again.
    let is_any_port = address.trim().ends_with(":0");
    let mut rejected_listeners = Vec::new();
    loop {
        let listener = bind_listener(address)?;
        let address = listener.local_addr()?;
        match accepts_quic.then(|| bind_udp_socket(address)).transpose() {
            Ok(udp_socket) => return Ok((listener, udp_socket)),
            Err(_) if is_any_port && rejected_listeners.len() < MAX_REJECTED_PORT_COUNT => {
                rejected_listeners.push(listener)
            }
            Err(error) => {
                tracing::warn!(%error, %address, "cannot listen on the UDP port; a reconnect will take one more round trip");
                return Ok((listener, None));
            }
        }
    }
}

/// The connections that the kernel has queued stay.
pub(crate) fn set_backlog(listener: &TcpListener, is_saturated: bool) {
    let backlog = if is_saturated { SATURATED_LISTEN_BACKLOG } else { LISTEN_BACKLOG };
    if let Err(error) = socket2::SockRef::from(listener).listen(backlog) {
        tracing::debug!(%error, backlog, "cannot change the listener's backlog");
    }
}

/// A socket for `[::]` takes IPv4 too, whatever `net.ipv6.bindv6only` is.
fn create_socket(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), socket_type, None)?;
    if address.ip() == Ipv6Addr::UNSPECIFIED {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}

fn bind_udp_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = create_socket(address, Type::DGRAM)?;
    socket.set_reuse_port(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Listens on the first usable address that `address` resolves to. On a host without IPv6, `[::]` means `0.0.0.0`.
fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let mut result = Err(io::Error::new(ErrorKind::NotFound, "the name has no address"));
    for socket_address in address.trim().to_socket_addrs()? {
        result = result.or_else(|_| bind_socket(socket_address));
        if socket_address.ip() == Ipv6Addr::UNSPECIFIED {
            result = result.or_else(|error| match error.kind() {
                ErrorKind::AddrInUse => Err(error),
                _ => bind_socket((Ipv4Addr::UNSPECIFIED, socket_address.port()).into()),
            });
        }
    }
    result
}

fn bind_socket(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address, Type::STREAM)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    #[cfg(target_os = "linux")]
    if let Err(error) = crate::retransmission::limit_retransmission_delay(&socket) {
        tracing::debug!(%error, "cannot set TCP_RTO_MAX_MS");
    }
    socket.listen(LISTEN_BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

/// Tells whether `ip` is in the network of one of this host's interfaces.
pub(crate) fn is_on_link(ip: Ipv6Addr) -> bool {
    let has_ip = |interface: &if_addrs::Interface| matches!(&interface.addr, if_addrs::IfAddr::V6(own) if is_in_network(ip, own.ip, own.prefixlen));
    ip.is_loopback() || ip.is_unicast_link_local() || if_addrs::get_if_addrs().unwrap_or_default().iter().any(has_ip)
}

/// DHCPv6 assigns an address of a /64 with a prefix length of 128.
fn is_in_network(ip: Ipv6Addr, own_ip: Ipv6Addr, prefix_length: u8) -> bool {
    (ip.to_bits() ^ own_ip.to_bits()).leading_zeros() >= prefix_length.min(64).into()
}

/// Counts inbound connections in total and by source. Clones share their counts.
#[derive(Clone)]
pub(crate) struct InboundLimiter {
    max_total: usize,
    max_per_address: usize,
    counts: Arc<Mutex<InboundCounts>>,
}

#[derive(Default)]
struct InboundCounts {
    total: usize,
    by_source: HashMap<IpAddr, usize>,
}

impl InboundLimiter {
    pub fn new(max_total: usize, max_per_address: usize) -> Self {
        Self { max_total, max_per_address, counts: Arc::default() }
    }

    /// Counts a connection from `ip` unless that would exceed a limit.
    pub fn try_acquire(&self, ip: IpAddr) -> bool {
        let (source, mut counts) = (get_source(ip), self.counts.lock().unwrap_or_else(PoisonError::into_inner));
        let source_count = counts.by_source.get(&source).copied().unwrap_or(0);
        if counts.total >= self.max_total || (source_count >= self.max_per_address && !ip.is_loopback()) {
            return false;
        }
        counts.total += 1;
        counts.by_source.insert(source, source_count + 1);
        true
    }

    pub fn release(&self, ip: IpAddr) {
        let (source, mut counts) = (get_source(ip), self.counts.lock().unwrap_or_else(PoisonError::into_inner));
        let Some(source_count) = counts.by_source.remove(&source) else { return };
        counts.total -= 1;
        if source_count > 1 {
            counts.by_source.insert(source, source_count - 1);
        }
    }
}

/// One IPv6 subscriber controls a whole /64 prefix.
fn get_source(ip: IpAddr) -> IpAddr {
    match ip {
        IpAddr::V4(_) => ip,
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_network_is_the_interfaces_prefix_or_its_64() {
        let own_ip = "2001:db8:0:1::1".parse().unwrap();
        let cases = [("2001:db8:0:1:ff::2", 128, true), ("2001:db8::2", 64, false), ("2001:db8::2", 56, true)];
        for (ip, prefix_length, expected) in cases {
            assert_eq!(is_in_network(ip.parse().unwrap(), own_ip, prefix_length), expected, "{ip}/{prefix_length}");
        }
    }

    #[test]
    fn limits_apply_by_address_by_prefix_and_in_total() {
        let limiter = InboundLimiter::new(5, 1);
        let cases = [
            ("192.0.2.1", true),
            ("192.0.2.1", false),
            ("2001:db8::1", true),
            ("2001:db8::2", false),
            ("2001:db8:0:1::1", true),
            ("127.0.0.1", true),
            ("127.0.0.1", true),
            ("192.0.2.2", false),
        ];
        for (ip, expected) in cases {
            assert_eq!(limiter.try_acquire(ip.parse().unwrap()), expected, "{ip}");
        }
        limiter.release("192.0.2.1".parse().unwrap());
        assert!(limiter.try_acquire("192.0.2.1".parse().unwrap()));
    }
}
