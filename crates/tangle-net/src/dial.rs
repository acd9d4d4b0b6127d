//! Opens a TCP connection to the first address of a name that answers, with overlapping attempts (RFC 8305).

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use tangle_sync::{ConnectionId, DisconnectReason};

use crate::limits::{ADDRESS_ATTEMPT_DELAY, CONNECT_TIMEOUT, RESOLVE_TIMEOUT};
use crate::session::describe_failure;

pub(crate) struct Attempt {
    pub socket: TcpStream,
    pub address: SocketAddr,
}

pub(crate) struct Dial {
    pub name: String,
    /// `None` until the name is resolved.
    untried_addresses: Option<VecDeque<SocketAddr>>,
    attempts: Vec<Attempt>,
    /// The start of the next attempt, or the deadline if there is none.
    pub timer_time: Duration,
}

impl Dial {
    pub fn new(name: &str, now: Duration) -> Self {
        Self { name: name.to_owned(), untried_addresses: None, attempts: Vec::new(), timer_time: now + RESOLVE_TIMEOUT }
    }

    /// Makes the first attempt due.
    pub fn set_addresses(&mut self, addresses: &[SocketAddr]) {
        self.untried_addresses = Some(interleave_families(addresses));
        self.timer_time = Duration::ZERO;
    }

    /// Checks the attempts and starts the one that is due. Returns the first that has connected.
    pub fn poll_attempts(
        &mut self,
        now: Duration,
        id: ConnectionId,
        registry: &Registry,
    ) -> Result<Option<Attempt>, DisconnectReason> {
        let Some(untried_addresses) = &mut self.untried_addresses else {
            let describe =
                || format!("cannot resolve {:?}: no DNS server answered; check this device's network", self.name);
            return if now > self.timer_time { Err(DisconnectReason::Failed(describe())) } else { Ok(None) };
        };
        let mut last_error = io::Error::other("the name has no address");
        for index in (0..self.attempts.len()).rev() {
            match is_connected(&self.attempts[index].socket) {
                Ok(true) => return Ok(Some(self.attempts.remove(index))),
                Ok(false) => {}
                Err(error) => {
                    self.attempts.remove(index);
                    last_error = error;
                }
            }
        }
        while let Some(address) = untried_addresses.pop_front_if(|_| self.attempts.is_empty() || now > self.timer_time)
        {
            match TcpStream::connect(address).and_then(|socket| register_socket(socket, id, registry)) {
                Ok(socket) => self.attempts.push(Attempt { socket, address }),
                Err(error) => last_error = error,
            }
            self.timer_time = now + if untried_addresses.is_empty() { CONNECT_TIMEOUT } else { ADDRESS_ATTEMPT_DELAY };
        }
        match self.attempts.is_empty() {
            true => Err(describe_failure(format!("cannot connect: {last_error}"))),
            false if now > self.timer_time => Err(DisconnectReason::TimedOut),
            false => Ok(None),
        }
    }
}

/// Sets the options of a connection's socket, and registers it under `id`.
pub(crate) fn register_socket(mut socket: TcpStream, id: ConnectionId, registry: &Registry) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    #[cfg(any(target_os = "linux", target_os = "android"))]
    if let Err(error) = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(crate::limits::KERNEL_UNSENT_BYTES) {
        tracing::debug!(%error, "cannot set TCP_NOTSENT_LOWAT");
    }
    registry.register(&mut socket, Token(id.0 as usize), Interest::READABLE | Interest::WRITABLE)?;
    Ok(socket)
}

fn is_connected(socket: &TcpStream) -> io::Result<bool> {
    match socket.take_error()? {
        // The peer accepted and then closed. Its reason may be readable.
        Some(error) if matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe) => Ok(true),
        Some(error) => Err(error),
        None => Ok(socket.peer_addr().is_ok()),
    }
}

/// Alternates between IPv4 and IPv6, starting with the first address.
fn interleave_families(addresses: &[SocketAddr]) -> VecDeque<SocketAddr> {
    let mut counts = [0, 0];
    let mut ranked = Vec::from_iter(addresses.iter().map(|address| {
        counts[usize::from(address.is_ipv6())] += 1;
        (counts[usize::from(address.is_ipv6())], *address)
    }));
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}
