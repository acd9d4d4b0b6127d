//! Spaces the deliveries to devices in the background, so that their radios can sleep in between.

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashMap;
use tangle_sync::limits::{BACKGROUND_DELIVERY_INTERVAL, MAX_SEND_DEFERRAL, WRITE_SLOT};
use tangle_sync::{ConnectionId, round_down_time};

#[derive(Default)]
pub(super) struct BackgroundPacer {
    /// The earliest time of each background connection's next delivery.
    delivery_times: HashMap<ConnectionId, Duration>,
    /// The connections whose posts wait for that time.
    deferred: BTreeSet<(Duration, ConnectionId)>,
}

impl BackgroundPacer {
    pub fn contains(&self, connection: ConnectionId) -> bool {
        self.delivery_times.contains_key(&connection)
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.deferred.first().map(|(time, _)| *time)
    }

    /// Allows the next delivery at once. Returns whether one was deferred.
    pub fn reset(&mut self, connection: ConnectionId, is_background: bool) -> bool {
        let previous_time = match is_background {
            true => self.delivery_times.insert(connection, Duration::ZERO),
            false => self.delivery_times.remove(&connection),
        };
        previous_time.is_some_and(|time| self.deferred.remove(&(time, connection)))
    }

    /// Returns whether `connection` may get a delivery now. If not, `pop_due` returns it later.
    pub fn start_delivery(&mut self, now: Duration, connection: ConnectionId) -> bool {
        let Some(time) = self.delivery_times.get_mut(&connection) else { return true };
        if *time > now {
            // The post may have waited at its home already, which counts towards the interval.
            let deadline = round_down_time(now + BACKGROUND_DELIVERY_INTERVAL - MAX_SEND_DEFERRAL, WRITE_SLOT);
            *time = deadline.min(*time);
            self.deferred.insert((*time, connection));
            return false;
        }
        *time = round_down_time(now + BACKGROUND_DELIVERY_INTERVAL, WRITE_SLOT);
        true
    }

    pub fn pop_due(&mut self, now: Duration) -> Option<ConnectionId> {
        self.get_next_timeout().filter(|time| *time <= now)?;
        self.deferred.pop_first().map(|(_, connection)| connection)
    }
}
