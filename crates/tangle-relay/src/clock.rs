//! The time that most relays agree on. Each relay reports its wall clock to the others, and takes the median.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_core::PublicKey;
use tangle_sync::{ClockBounds, NetworkTime, Time};

use crate::context::Context;
use crate::message::RelayMessage;
use crate::placement::RelayId;

/// Reports are repeated at this interval, because monotonic clocks drift.
const REPORT_INTERVAL: Duration = Duration::from_secs(600);
/// A change of this size is passed on at once: of the own clock to the relays, and of the median to the devices.
const STEP_MS: u64 = 5000;

#[derive(Default)]
pub(crate) struct FleetClock {
    /// The latest report of each other relay. It still counts while that relay is unreachable.
    readings: BTreeMap<PublicKey, NetworkTime>,
    own_report: Option<NetworkTime>,
    /// `None` while this relay knows no clock but its own, unless the roster has no other relay.
    median: Option<NetworkTime>,
    /// The median that all connected devices have, or one close to it.
    announced_median: Option<NetworkTime>,
    /// The roster version for which `median` reflects all readings.
    counted_version: Option<u64>,
}

fn create_reading(now: Time, unix_ms: u64) -> NetworkTime {
    NetworkTime { bounds: ClockBounds::from_time(unix_ms), measurement_time: now.monotonic }
}

fn has_stepped(now: Time, previous: Option<NetworkTime>, present: NetworkTime) -> bool {
    let present = present.get_bounds(now);
    previous.map(|time| time.get_bounds(now)).is_none_or(|previous| {
        previous.earliest_ms.abs_diff(present.earliest_ms).max(previous.latest_ms.abs_diff(present.latest_ms))
            >= STEP_MS
    })
}

impl FleetClock {
    pub fn get_median(&self) -> Option<NetworkTime> {
        self.median
    }

    /// Returns this relay's wall clock minus the median.
    pub fn get_offset_ms(&self) -> Option<i64> {
        let (own, median) = self.own_report.zip(self.median)?;
        let now = Time { monotonic: own.measurement_time.max(median.measurement_time), unix_ms: 0 };
        Some(median.get_offset_ms(Time { unix_ms: own.get_bounds(now).earliest_ms, ..now }).saturating_neg())
    }

    pub fn record_reading(&mut self, context: &Context, relay: RelayId, unix_ms: u64) {
        self.readings.insert(context.mesh.get_key(relay), create_reading(context.now, unix_ms));
        self.counted_version = None;
    }

    pub fn send_report(context: &mut Context, relay: RelayId) {
        if relay != RelayId::LOCAL {
            context.send_to_relay(relay, &RelayMessage::Clock { unix_ms: context.wall_clock_ms });
        }
    }

    /// Sends the reports that are due and updates the median. Returns it if the devices must be told.
    pub fn update_median(&mut self, context: &mut Context) -> Option<ClockBounds> {
        let (now, roster_version) = (context.now, context.mesh.get_roster_version());
        let own_reading = create_reading(now, context.wall_clock_ms);
        let own_report = self.own_report.filter(|report| now.monotonic < report.measurement_time + REPORT_INTERVAL);
        if has_stepped(now, own_report, own_reading) {
            (self.own_report, self.counted_version) = (Some(own_reading), None);
            context.mesh.list_other_relays().for_each(|relay| Self::send_report(context, relay));
        }
        if self.counted_version.replace(roster_version) == Some(roster_version) {
            return None;
        }
        self.readings.retain(|key, _| context.mesh.find_listed_relay(key).is_some());
        let readings = self.readings.values().chain([&own_reading]).map(|reading| reading.get_bounds(now).earliest_ms);
        let has_quorum = !self.readings.is_empty() || context.mesh.get_roster().roster.relays.len() == 1;
        let bounds = ClockBounds::from_readings(readings.collect()).filter(|_| has_quorum);
        self.median = bounds.map(|bounds| NetworkTime { bounds, measurement_time: now.monotonic });
        let median = self.median.filter(|median| has_stepped(now, self.announced_median, *median))?;
        self.announced_median = Some(median);
        Some(median.bounds)
    }
}
