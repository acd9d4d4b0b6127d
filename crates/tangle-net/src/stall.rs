//! Watching a socket that holds back its data: how fast that leaves, and whether to restart the congestion control.
//!
//! After a policer has dropped its packets, Linux's BBR keeps the policed rate for 48 rounds. At 20 kbit/s that is over
//! 25 s, also if the limit has long ended.

use std::time::Duration;

use mio::net::TcpStream;
use tangle_sync::limits::WRITE_SLOT;
use tangle_sync::round_down_time;

use crate::limits::{STALL_CHECK_BYTES, STALL_CHECK_COUNT, STALL_CHECK_INTERVAL, UNSENT_STEP_BYTES};

#[derive(Default)]
pub(crate) struct StallDetector {
    pub check_time: Option<Duration>,
    /// The bytes that the socket had accepted at the last check.
    checked_bytes: u64,
    /// The checks in a row that found unsent data.
    stalled_count: u8,
    /// The stream offset that the kernel had sent, up to [`UNSENT_STEP_BYTES`], when that last changed between two checks.
    transmitted_offset: Option<u64>,
    /// The bytes that have left a backlog in the kernel. They stand in for those that a peer of 90e0eba8 does not acknowledge.
    pub transmitted_bytes: u64,
}

impl StallDetector {
    /// Returns whether that has set `check_time`.
    pub fn record_write(&mut self, now: Duration, bytes_sent: u64) -> bool {
        let is_due = self.check_time.is_none() && bytes_sent >= self.checked_bytes + STALL_CHECK_BYTES;
        if is_due {
            self.schedule_check(now);
        }
        is_due
    }

    /// Rounds to a slot, since a relay checks hundreds of sockets a second, and each other time would be a wake-up.
    fn schedule_check(&mut self, now: Duration) {
        self.check_time = Some(round_down_time(now + STALL_CHECK_INTERVAL, WRITE_SLOT));
    }

    /// Updates `transmitted_bytes` only if `is_measured`, since that takes 18 system calls.
    pub fn check_socket(&mut self, now: Duration, socket: Option<&TcpStream>, bytes_sent: u64, is_measured: bool) {
        if self.check_time.take_if(|time| *time < now).is_none() {
            return;
        }
        self.checked_bytes = bytes_sent;
        let Some(socket) = socket.filter(|socket| kernel::has_unsent_data(socket).unwrap_or(false)) else {
            return (self.stalled_count, self.transmitted_offset) = (0, None);
        };
        self.schedule_check(now);
        if is_measured && let Ok(unsent_bytes) = kernel::measure_unsent_bytes(socket) {
            self.record_transmission(bytes_sent.saturating_sub(unsent_bytes.into()));
        }
        self.stalled_count = (self.stalled_count + 1) % STALL_CHECK_COUNT;
        if self.stalled_count == 0
            && let Err(error) = kernel::restart_bbr(socket)
        {
            tracing::debug!(%error, "cannot restart the congestion control");
        }
    }

    /// A smaller change of `offset` than [`UNSENT_STEP_BYTES`] may come from heartbeats that the socket has only accepted.
    fn record_transmission(&mut self, offset: u64) {
        let previous = self.transmitted_offset.map_or(offset, |previous| previous.min(offset));
        let has_advanced = offset - previous >= UNSENT_STEP_BYTES.into();
        self.transmitted_bytes += if has_advanced { (offset - previous).min(STALL_CHECK_BYTES) } else { 0 };
        self.transmitted_offset = Some(if has_advanced { offset } else { previous });
    }
}

#[cfg(target_os = "linux")]
mod kernel {
    use std::io;

    use mio::net::TcpStream;
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    use socket2::SockRef;

    use crate::limits::{KERNEL_UNSENT_BYTES, UNSENT_STEP_BYTES};

    pub fn has_unsent_data(socket: &TcpStream) -> io::Result<bool> {
        Ok(!is_writable(socket, 1)?)
    }

    /// Rounds up to [`UNSENT_STEP_BYTES`], and returns twice [`KERNEL_UNSENT_BYTES`] for more or for a full socket.
    /// It bisects, since `SIOCOUTQNSD` needs `unsafe`.
    pub fn measure_unsent_bytes(socket: &TcpStream) -> io::Result<u32> {
        let (mut low, mut high) = (0, 2 * KERNEL_UNSENT_BYTES);
        while high - low > UNSENT_STEP_BYTES {
            let middle = low.midpoint(high);
            (low, high) = if is_writable(socket, 2 * middle)? { (low, middle) } else { (middle, high) };
        }
        Ok(high)
    }

    /// Tells whether the socket has room, and less than half of `threshold_bytes` unsent.
    fn is_writable(socket: &TcpStream, threshold_bytes: u32) -> io::Result<bool> {
        SockRef::from(socket).set_tcp_notsent_lowat(threshold_bytes)?;
        let ready_count = poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&Timespec::default()));
        SockRef::from(socket).set_tcp_notsent_lowat(KERNEL_UNSENT_BYTES)?;
        Ok(ready_count? > 0)
    }

    /// Every process may select Reno and the system's default.
    pub fn restart_bbr(socket: &TcpStream) -> io::Result<()> {
        let socket = SockRef::from(socket);
        let name = socket.tcp_congestion()?;
        if name.starts_with(b"bbr") {
            socket.set_tcp_congestion(b"reno")?;
            socket.set_tcp_congestion(&name)?;
        }
        Ok(())
    }
}

#[cfg(not(target_os = "linux"))]
mod kernel {
    pub fn has_unsent_data(_: &mio::net::TcpStream) -> std::io::Result<bool> {
        Err(std::io::ErrorKind::Unsupported.into())
    }

    pub fn measure_unsent_bytes(_: &mio::net::TcpStream) -> std::io::Result<u32> {
        Err(std::io::ErrorKind::Unsupported.into())
    }

    pub fn restart_bbr(_: &mio::net::TcpStream) -> std::io::Result<()> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn only_a_socket_with_unsent_data_is_checked_again_and_it_keeps_its_congestion_control() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.set_nonblocking(true).unwrap();
        let (mut socket, mut detector) = (TcpStream::from_std(socket), StallDetector::default());
        let expected_name = socket2::SockRef::from(&socket).tcp_congestion().unwrap();
        assert!(detector.record_write(Duration::ZERO, STALL_CHECK_BYTES));
        detector.check_socket(2 * STALL_CHECK_INTERVAL, Some(&socket), 0, true);
        assert_eq!(detector.check_time, None);

        while socket.write(&[0; 65_536]).is_ok() {}
        assert!(detector.record_write(Duration::ZERO, STALL_CHECK_BYTES));
        for _ in 0..=STALL_CHECK_COUNT {
            detector.check_socket(detector.check_time.unwrap() + STALL_CHECK_INTERVAL, Some(&socket), 0, true);
        }
        assert_eq!(socket2::SockRef::from(&socket).tcp_congestion().unwrap(), expected_name);
        assert_eq!(detector.transmitted_bytes, 0);
    }

    #[test]
    fn checks_of_many_sockets_share_wake_ups() {
        let get_check_time = |time_ms| {
            let mut detector = StallDetector::default();
            detector.record_write(Duration::from_millis(time_ms), STALL_CHECK_BYTES);
            detector.check_time
        };
        assert_eq!(std::collections::BTreeSet::from_iter((0..1000).map(get_check_time)).len(), 8);
    }

    #[test]
    fn only_whole_steps_of_the_sent_offset_count_as_transmitted() {
        let (mut detector, step) = (StallDetector::default(), u64::from(UNSENT_STEP_BYTES));
        for (offset, expected) in [(9000, 0), (9030, 0), (9000 + step, step), (5000, step), (5000 + step, 2 * step)] {
            detector.record_transmission(offset);
            assert_eq!(detector.transmitted_bytes, expected, "offset {offset}");
        }
    }
}
