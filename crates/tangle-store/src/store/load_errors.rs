//! The errors of failed load jobs.
//!
//! Every call that would load a tangle again gets its error for a short time. If only the first caller did, the second
//! would start a load whose failure wakes both, without end.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use tangle_core::TangleId;

use super::Store;

/// The time for which an error is reported, from its first report.
const REPORT_DURATION: Duration = Duration::from_millis(100);

enum Expiry {
    Unreported,
    /// The next call of [`Store::expire_load_errors`] sets the deadline.
    Reported,
    Deadline(Duration),
}

#[derive(Default)]
pub(super) struct LoadErrors(BTreeMap<TangleId, (io::Error, Expiry)>);

impl LoadErrors {
    pub fn insert_error(&mut self, tangle: TangleId, error: io::Error) {
        self.0.insert(tangle, (error, Expiry::Unreported));
    }

    pub fn remove_error(&mut self, tangle: &TangleId) {
        self.0.remove(tangle);
    }

    /// Returns a copy of the error of `tangle`, and starts its expiry.
    pub fn report_error(&mut self, tangle: &TangleId) -> Option<io::Error> {
        let (error, expiry) = self.0.get_mut(tangle)?;
        if matches!(expiry, Expiry::Unreported) {
            *expiry = Expiry::Reported;
        }
        let copy = error.raw_os_error().map(io::Error::from_raw_os_error);
        Some(copy.unwrap_or_else(|| io::Error::new(error.kind(), error.to_string())))
    }

    /// Keeps the error of `tangle` until it is reported again.
    pub fn cancel_expiry(&mut self, tangle: &TangleId) {
        self.0.entry(*tangle).and_modify(|(_, expiry)| *expiry = Expiry::Unreported);
    }

    pub fn remove_reported_errors(&mut self) {
        self.0.retain(|_, (_, expiry)| matches!(expiry, Expiry::Unreported));
    }
}

impl Store {
    /// Lets the tangles whose loads have failed load again. `now` is the monotonic time.
    pub fn expire_load_errors(&mut self, now: Duration) {
        self.loads.errors.0.retain(|_, (_, expiry)| {
            if matches!(expiry, Expiry::Reported) {
                *expiry = Expiry::Deadline(now + REPORT_DURATION);
            }
            !matches!(expiry, Expiry::Deadline(deadline) if *deadline <= now)
        });
    }

    /// Returns the monotonic time at which [`expire_load_errors`](Self::expire_load_errors) is due.
    pub fn get_load_error_timeout(&self) -> Option<Duration> {
        let timeouts = self.loads.errors.0.values().filter_map(|(_, expiry)| match expiry {
            Expiry::Unreported => None,
            Expiry::Reported => Some(Duration::ZERO),
            Expiry::Deadline(deadline) => Some(*deadline),
        });
        timeouts.min()
    }
}
