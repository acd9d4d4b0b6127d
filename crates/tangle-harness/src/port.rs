//! Loopback ports that stay reserved while their process is down.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixDatagram};

use crate::{Error, Result};

/// Below the ephemeral ranges of Linux and macOS, so that no outgoing connection or port 0 takes a reserved port.
const PORT_RANGE: Range<u16> = 10_000..32_000;
const MAX_ATTEMPT_COUNT: usize = 10_000;

/// A free port. Holding an abstract Unix socket that is named after it keeps every other harness on the machine away from it.
pub struct ReservedPort {
    pub address: SocketAddr,
    _lock: UnixDatagram,
}

impl ReservedPort {
    pub fn reserve() -> Result<Self> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, rand::random_range(PORT_RANGE)));
            let name = unix::SocketAddr::from_abstract_name(format!("tangle-harness-port-{}", address.port()))?;
            match UnixDatagram::bind_addr(&name).and_then(|lock| check_tcp_port(address).map(|()| lock)) {
                Ok(lock) => return Ok(Self { address, _lock: lock }),
                Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
                Err(error) => return Err(error.into()),
            }
        }
        Err(Error::UnexpectedState(format!("no free loopback port in {PORT_RANGE:?}")))
    }
}

/// Binds without listening. A child that another thread is spawning holds a copy of the socket until its `exec`, and
/// a listening copy would make the port's real user fail.
fn check_tcp_port(address: SocketAddr) -> std::io::Result<()> {
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)
}
