//! Bounds the backoff of TCP's retransmissions on inbound connections.
//!
//! A device in the background sends nothing for minutes. After an outage of its link, only the gateway's next retransmission
//! brings it the posts, and the kernel doubles the delay of that for up to 120 s.

use std::io;

use nix::sys::socket::setsockopt;
use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};
use socket2::Socket;

use crate::limits::{MAX_RETRANSMISSION_DELAY, RETRANSMISSION_TIMEOUT};

/// From `linux/tcp.h` of Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;

sockopt_impl!(
    /// The longest delay of a retransmission, in milliseconds.
    TcpRtoMaxMs,
    Both,
    libc::IPPROTO_TCP,
    TCP_RTO_MAX_MS,
    u32
);

/// The connections that `listener` accepts inherit the bound. It fails before Linux 6.15.
pub(crate) fn limit_retransmission_delay(listener: &Socket) -> io::Result<()> {
    setsockopt(listener, TcpRtoMaxMs, &(MAX_RETRANSMISSION_DELAY.as_millis() as u32))?;
    // The kernel would otherwise give a connection up after 15 retransmissions, while its device still relies on it.
    listener.set_tcp_user_timeout(Some(RETRANSMISSION_TIMEOUT))
}

#[cfg(test)]
mod tests {
    use nix::sys::socket::getsockopt;
    use socket2::SockRef;

    use super::*;

    #[test]
    fn an_accepted_connection_has_the_bound_if_the_kernel_knows_it() {
        let (listener, _) = crate::listener::bind_sockets("127.0.0.1:0", false).unwrap();
        SockRef::from(&listener).set_nonblocking(false).unwrap();
        let _client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, _) = listener.accept().unwrap();
        let is_supported = std::path::Path::new("/proc/sys/net/ipv4/tcp_rto_max_ms").exists();
        let delay_ms = getsockopt(&socket, TcpRtoMaxMs).ok().map(u128::from);
        assert_eq!(delay_ms, is_supported.then_some(MAX_RETRANSMISSION_DELAY.as_millis()));
        assert_eq!(SockRef::from(&socket).tcp_user_timeout().unwrap(), is_supported.then_some(RETRANSMISSION_TIMEOUT));
    }
}
