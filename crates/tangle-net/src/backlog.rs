//! Observing the bytes that a TCP socket has accepted and its peer has not acknowledged.
//!
//! The kernel holds over 128 kB of them, so a slow link can be busy for half a minute after the last write.

use std::time::Duration;

use mio::net::TcpStream;

use crate::limits::{MIN_BACKLOG_BYTES, STALL_CHECK_INTERVAL};

#[derive(Clone, Copy, Debug)]
struct SendState {
    unacknowledged_bytes: u64,
    /// The packets that the peer has acknowledged, also selectively. Duplicates do not count.
    delivered_count: u32,
}

#[derive(Default)]
pub(crate) struct BacklogMonitor {
    pub check_time: Option<Duration>,
    /// See [`Io::get_backlog_progress_count`](tangle_sync::Io::get_backlog_progress_count).
    pub progress_count: u64,
    /// The bytes that the socket had accepted at the last check.
    checked_bytes: u64,
    /// The `delivered_count` of the last check, if that found a backlog.
    delivered_count: Option<u32>,
}

impl BacklogMonitor {
    /// Returns whether that has set `check_time`.
    pub fn record_write(&mut self, now: Duration, bytes_sent: u64) -> bool {
        let is_due = self.check_time.is_none() && bytes_sent >= self.checked_bytes + MIN_BACKLOG_BYTES;
        if is_due {
            self.check_time = Some(now + STALL_CHECK_INTERVAL);
        }
        is_due
    }

    pub fn check_socket(&mut self, now: Duration, socket: Option<&TcpStream>, bytes_sent: u64) {
        if self.check_time.take_if(|time| *time < now).is_some() {
            self.record_state(now, socket.and_then(kernel::read_send_state), bytes_sent);
        }
    }

    fn record_state(&mut self, now: Duration, state: Option<SendState>, bytes_sent: u64) {
        let new_bytes = bytes_sent - std::mem::replace(&mut self.checked_bytes, bytes_sent);
        let previous_count = self.delivered_count.take();
        let Some(state) = state.filter(|state| state.unacknowledged_bytes >= MIN_BACKLOG_BYTES) else { return };
        // Bytes from before the last check are still under way, so the link is what delays them.
        let is_link_limited = state.unacknowledged_bytes > new_bytes;
        let has_delivered = previous_count.is_some_and(|count| count != state.delivered_count);
        self.progress_count += u64::from(is_link_limited && has_delivered);
        (self.delivered_count, self.check_time) = (Some(state.delivered_count), Some(now + STALL_CHECK_INTERVAL));
    }
}

/// Uses `sock_diag(7)`, since `SIOCOUTQ` and `TCP_INFO` need `unsafe`.
#[cfg(target_os = "linux")]
mod kernel {
    use std::io::Read;
    use std::net::{IpAddr, SocketAddr};

    use mio::net::TcpStream;
    use socket2::{Domain, Protocol, Socket, Type};

    use super::SendState;

    const AF_NETLINK: i32 = 16;
    const NETLINK_SOCK_DIAG: i32 = 4;
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const NLM_F_REQUEST: u16 = 1;
    const IPPROTO_TCP: u8 = 6;
    const INET_DIAG_INFO: u16 = 2;
    /// The size of `nlmsghdr` and `inet_diag_req_v2`.
    const REQUEST_BYTES: u32 = 72;
    /// The offsets of `idiag_wqueue` and of the first attribute in the response, and of `tcpi_delivered` in its attribute.
    const WRITE_QUEUE_OFFSET: usize = 76;
    const ATTRIBUTES_OFFSET: usize = 88;
    const DELIVERED_OFFSET: usize = 196;

    pub fn read_send_state(socket: &TcpStream) -> Option<SendState> {
        let request = encode_request(socket.local_addr().ok()?, socket.peer_addr().ok()?);
        let protocol = Some(Protocol::from(NETLINK_SOCK_DIAG));
        let mut netlink = Socket::new(Domain::from(AF_NETLINK), Type::DGRAM.nonblocking(), protocol).ok()?;
        // The kernel queues the response before `send` returns.
        netlink.send(&request).ok()?;
        let mut response = [0; 2048];
        let length = netlink.read(&mut response).ok()?;
        decode_response(&response[..length])
    }

    fn encode_request(local: SocketAddr, remote: SocketAddr) -> Vec<u8> {
        let family = i32::from(Domain::for_address(local)) as u8;
        let encode_ip = |address: SocketAddr| match address.ip() {
            IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
            IpAddr::V6(ip) => ip.octets(),
        };
        let interface_index = if let SocketAddr::V6(address) = remote { address.scope_id() } else { 0 };
        let (sequence_and_port_id, all_states, no_cookie) = ([0; 8], [u8::MAX; 4], [u8::MAX; 8]);
        [
            &REQUEST_BYTES.to_ne_bytes()[..],
            &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
            &NLM_F_REQUEST.to_ne_bytes(),
            &sequence_and_port_id,
            &[family, IPPROTO_TCP, 1 << (INET_DIAG_INFO - 1), 0],
            &all_states,
            &local.port().to_be_bytes(),
            &remote.port().to_be_bytes(),
            &encode_ip(local),
            &encode_ip(remote),
            &interface_index.to_ne_bytes(),
            &no_cookie,
        ]
        .concat()
    }

    fn decode_response(response: &[u8]) -> Option<SendState> {
        let read_u16 = |bytes: &[u8], offset| Some(u16::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?));
        let read_u32 = |bytes: &[u8], offset| Some(u32::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?));
        if read_u16(response, 4)? != SOCK_DIAG_BY_FAMILY {
            return None;
        }
        let mut attributes = response.get(ATTRIBUTES_OFFSET..)?;
        loop {
            let length = usize::from(read_u16(attributes, 0)?).max(4);
            if read_u16(attributes, 2)? == INET_DIAG_INFO {
                return Some(SendState {
                    unacknowledged_bytes: read_u32(response, WRITE_QUEUE_OFFSET)?.into(),
                    delivered_count: read_u32(attributes.get(..length)?, DELIVERED_OFFSET)?,
                });
            }
            attributes = attributes.get(length.next_multiple_of(4)..)?;
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod kernel {
    pub fn read_send_state(_: &mio::net::TcpStream) -> Option<super::SendState> {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_deliveries_from_a_backlog_that_outlasts_a_check_are_progress() {
        // The second check's `bytes_sent`, `unacknowledged_bytes` and `delivered_count`, and the expected count.
        let cases = [(50_000, 40_000, 8, 1), (50_000, 50_000, 1, 0), (150_000, 50_000, 80, 0), (50_000, 30, 40, 0)];
        for (bytes_sent, unacknowledged_bytes, delivered_count, expected) in cases {
            let mut monitor = BacklogMonitor::default();
            let first_state = SendState { unacknowledged_bytes: 50_000, delivered_count: 1 };
            let second_state = SendState { unacknowledged_bytes, delivered_count };
            monitor.record_state(Duration::ZERO, Some(first_state), 50_000);
            monitor.record_state(STALL_CHECK_INTERVAL, Some(second_state), bytes_sent);
            assert_eq!(monitor.progress_count, expected, "{second_state:?}");
        }
    }
}
