//! Bounds the lines of each log statement, so that no peer can flood the log by repeating what causes one.

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use tracing::callsite::Identifier;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

/// In each period, a statement from `info` up logs this many events, and then those whose number is a power of two.
const BURST_EVENT_COUNT: u64 = 256;
const PERIOD: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct RateLimit {
    /// The start of each statement's period, and its events since.
    periods: Mutex<HashMap<Identifier, (Instant, u64)>>,
}

impl<S: Subscriber> Layer<S> for RateLimit {
    fn event_enabled(&self, event: &Event, _: Context<S>) -> bool {
        if *event.metadata().level() > Level::INFO {
            return true;
        }
        let (mut periods, now) = (self.periods.lock().unwrap_or_else(PoisonError::into_inner), Instant::now());
        let (start_time, event_count) = periods.entry(event.metadata().callsite()).or_insert((now, 0));
        if now >= *start_time + PERIOD {
            (*start_time, *event_count) = (now, 0);
        }
        *event_count += 1;
        *event_count <= BURST_EVENT_COUNT || event_count.is_power_of_two()
    }
}

#[cfg(test)]
mod tests {
    use tracing_subscriber::prelude::*;

    use super::*;

    #[test]
    fn a_flood_is_sampled_and_hides_no_other_statement() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let layer = tracing_subscriber::fmt::layer().with_writer(file.reopen().unwrap());
        tracing::subscriber::with_default(
            tracing_subscriber::registry().with(RateLimit::default()).with(layer),
            || {
                (0..8 * BURST_EVENT_COUNT).for_each(|_| tracing::warn!("repeated"));
                tracing::info!("single");
            },
        );
        let text = std::fs::read_to_string(file.path()).unwrap();
        assert_eq!(["repeated", "single"].map(|word| text.matches(word).count() as u64), [BURST_EVENT_COUNT + 3, 1]);
    }
}
