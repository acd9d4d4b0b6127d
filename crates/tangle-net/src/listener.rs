//! The listening socket and the limits on inbound connections.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv6Addr, SocketAddr, ToSocketAddrs};

use foldhash::HashMap;
use mio::net::TcpListener;
use socket2::{Domain, Socket, Type};

/// Holds the devices of a failed relay, which arrive together. The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 16_384;

/// Listens on the first usable address that `address` resolves to.
pub(crate) fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let mut result = Err(io::Error::new(ErrorKind::NotFound, "the name has no address"));
    for socket_address in address.trim().to_socket_addrs()? {
        result = result.or_else(|_| bind_socket(socket_address));
    }
    result
}

fn bind_socket(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

/// Counts inbound connections in total and by source.
pub(crate) struct InboundLimiter {
    max_total: usize,
    max_per_address: usize,
    total_count: usize,
    counts: HashMap<IpAddr, usize>,
}

impl InboundLimiter {
    pub fn new(max_total: usize, max_per_address: usize) -> Self {
        Self { max_total, max_per_address, total_count: 0, counts: HashMap::default() }
    }

    /// Counts a connection from `ip` unless that would exceed a limit.
    pub fn try_acquire(&mut self, ip: IpAddr) -> bool {
        let source = get_source(ip);
        let source_count = self.counts.get(&source).copied().unwrap_or(0);
        if self.total_count >= self.max_total || (source_count >= self.max_per_address && !ip.is_loopback()) {
            return false;
        }
        self.total_count += 1;
        self.counts.insert(source, source_count + 1);
        true
    }

    pub fn release(&mut self, ip: IpAddr) {
        let source = get_source(ip);
        let Some(source_count) = self.counts.get_mut(&source) else { return };
        self.total_count -= 1;
        *source_count -= 1;
        if *source_count == 0 {
            self.counts.remove(&source);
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
    fn limits_apply_by_address_by_prefix_and_in_total() {
        let mut limiter = InboundLimiter::new(5, 1);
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
