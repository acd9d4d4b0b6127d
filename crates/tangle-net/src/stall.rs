//! Restarting the kernel's congestion control of a socket that holds back its data.
//!
//! After a policer has dropped its packets, Linux's BBR keeps the policed rate for 48 rounds. At 20 kbit/s that is over
//! 25 s, also if the limit has long ended.

use std::time::Duration;

use mio::net::TcpStream;

use crate::limits::{STALL_CHECK_BYTES, STALL_CHECK_COUNT, STALL_CHECK_INTERVAL};

#[derive(Default)]
pub(crate) struct StallDetector {
    pub check_time: Option<Duration>,
    /// The bytes that the socket had accepted at the last check.
    checked_bytes: u64,
    /// The checks in a row that found unsent data.
    stalled_count: u8,
}

impl StallDetector {
    /// Returns whether that has set `check_time`.
    pub fn record_write(&mut self, now: Duration, bytes_sent: u64) -> bool {
        let is_due = self.check_time.is_none() && bytes_sent >= self.checked_bytes + STALL_CHECK_BYTES;
        if is_due {
            self.check_time = Some(now + STALL_CHECK_INTERVAL);
        }
        is_due
    }

    pub fn check_socket(&mut self, now: Duration, socket: Option<&TcpStream>, bytes_sent: u64) {
        if self.check_time.take_if(|time| *time < now).is_none() {
            return;
        }
        self.checked_bytes = bytes_sent;
        let Some(socket) = socket.filter(|socket| kernel::has_unsent_data(socket).unwrap_or(false)) else {
            return self.stalled_count = 0;
        };
        self.check_time = Some(now + STALL_CHECK_INTERVAL);
        self.stalled_count = (self.stalled_count + 1) % STALL_CHECK_COUNT;
        if self.stalled_count == 0
            && let Err(error) = kernel::restart_bbr(socket)
        {
            tracing::debug!(%error, "cannot restart the congestion control");
        }
    }
}

#[cfg(target_os = "linux")]
mod kernel {
    use std::io;

    use mio::net::TcpStream;
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    use socket2::SockRef;

    pub fn has_unsent_data(socket: &TcpStream) -> io::Result<bool> {
        SockRef::from(socket).set_tcp_notsent_lowat(1)?;
        let ready_count = poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&Timespec::default()));
        SockRef::from(socket).set_tcp_notsent_lowat(crate::limits::KERNEL_UNSENT_BYTES)?;
        Ok(ready_count? == 0)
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
        detector.check_socket(2 * STALL_CHECK_INTERVAL, Some(&socket), 0);
        assert_eq!(detector.check_time, None);

        while socket.write(&[0; 65_536]).is_ok() {}
        assert!(detector.record_write(Duration::ZERO, STALL_CHECK_BYTES));
        for _ in 0..=STALL_CHECK_COUNT {
            detector.check_socket(detector.check_time.unwrap() + STALL_CHECK_INTERVAL, Some(&socket), 0);
        }
        assert_eq!(socket2::SockRef::from(&socket).tcp_congestion().unwrap(), expected_name);
    }
}
