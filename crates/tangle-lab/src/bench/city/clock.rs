//! The time of a run, in seconds from the start of the load.

use std::time::{Duration, Instant, SystemTime};

#[derive(Clone, Copy)]
pub struct LoadClock {
    reference: Instant,
    /// The time at `reference`. It is negative before the load.
    reference_time_s: f64,
}

impl LoadClock {
    pub fn start_after(delay_s: f64) -> Self {
        Self { reference: Instant::now(), reference_time_s: -delay_s }
    }

    /// Reads the wall clock once, so a later step of it changes no measurement.
    pub fn start_at(start_unix_ms: u64) -> Self {
        let unix_time = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Self::start_after(start_unix_ms as f64 / 1000.0 - unix_time.as_secs_f64())
    }

    pub fn convert_instant(self, instant: Instant) -> f64 {
        self.reference_time_s + instant.duration_since(self.reference).as_secs_f64()
    }

    pub fn get_time_s(self) -> f64 {
        self.convert_instant(Instant::now())
    }

    pub fn sleep_until(self, time_s: f64) {
        std::thread::sleep(Duration::from_secs_f64((time_s - self.get_time_s()).max(0.0)));
    }
}
