//! The real clocks behind [`Time`].

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use tangle_sync::Time;

/// A clock that counts time in suspend, so that a laptop's connections time out as soon as it wakes.
#[cfg(any(target_os = "linux", target_os = "android"))]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const CLOCK: ClockId = ClockId::Monotonic;

static ORIGIN: LazyLock<Duration> = LazyLock::new(read_clock);

fn read_clock() -> Duration {
    let time = clock_gettime(CLOCK);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

pub(crate) fn get_monotonic_time() -> Duration {
    let origin = *ORIGIN;
    read_clock().saturating_sub(origin)
}

/// Returns the time as the event loop passes it to its node. The monotonic origin is the same in the whole process.
pub fn get_time() -> Time {
    let unix_time = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Time { monotonic: get_monotonic_time(), unix_ms: unix_time.as_millis() as u64 }
}
