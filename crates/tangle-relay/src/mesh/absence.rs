//! How long another relay has been unavailable, which decides the tangles that get a substitute.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::PublicKey;
use tangle_sync::Io;

use super::Mesh;
use crate::limits::{
    ABSENCE_PERIOD, EARLY_INCLUSION_DELAY, SINGLE_COPY_DELAY, SMALL_COPY_DELAY, STARTUP_COPY_DELAY, TICK_INTERVAL,
};
use crate::message::RelayMessage;
use crate::placement::{RelayId, RelaySet};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum AbsenceStage {
    /// The relay is available, or was a moment ago.
    #[default]
    None,
    /// Tangles that are left with one copy get substitutes.
    Brief,
    /// So do small tangles with two copies.
    Lasting,
    /// So do all tangles.
    Long,
}

#[derive(Default)]
pub(super) struct Absence {
    pub stage: AbsenceStage,
    /// The start of the present absence.
    start_time: Option<Duration>,
    /// The sum of the ended absences since `period_start_time`.
    earlier_duration: Duration,
    period_start_time: Duration,
    expected_return_time: Duration,
    /// Whether the present absence began with the start of the local relay.
    is_start_awaited: bool,
    /// Whether another relay has called the present absence long.
    pub is_reported_long: bool,
}

impl Absence {
    /// Gives the relay more time, since the local one has just started. An earlier absence continues.
    pub fn restart(&mut self, now: Duration) {
        if self.stage != AbsenceStage::None {
            return;
        }
        self.end(now);
        (self.start_time, self.period_start_time) = (Some(now + STARTUP_COPY_DELAY), now);
        self.is_start_awaited = true;
    }

    /// Gives a relay that shuts down cleanly, or is only late, the time to return.
    pub fn expect_restart(&mut self, now: Duration) {
        self.expected_return_time = now + STARTUP_COPY_DELAY;
    }

    pub fn end(&mut self, now: Duration) {
        self.earlier_duration += self.start_time.take().map_or(Duration::ZERO, |time| now.saturating_sub(time));
        (self.stage, self.is_reported_long, self.is_start_awaited) = (AbsenceStage::None, false, false);
    }

    /// Starts or continues an absence, and returns the time of its next stage.
    pub fn advance(&mut self, now: Duration, substitute_delay: Duration) -> Option<Duration> {
        if self.start_time.is_none() && now >= self.period_start_time + ABSENCE_PERIOD {
            (self.earlier_duration, self.period_start_time) = (Duration::ZERO, now);
        }
        let start_time = *self.start_time.get_or_insert(now.max(self.expected_return_time));
        let long_delay = substitute_delay.saturating_sub(self.earlier_duration).max(SMALL_COPY_DELAY);
        let stages = [
            (AbsenceStage::Brief, SINGLE_COPY_DELAY),
            (AbsenceStage::Lasting, SMALL_COPY_DELAY),
            (AbsenceStage::Long, long_delay),
        ];
        for (stage, delay) in stages {
            if now < start_time + delay {
                return Some(start_time + delay);
            }
            self.stage = self.stage.max(stage);
        }
        None
    }
}

impl Mesh {
    pub(super) fn get_absence(&self, relay: RelayId) -> AbsenceStage {
        if self.is_available(relay) { AbsenceStage::None } else { self.get_peer(relay).absence.stage }
    }

    /// Tells whether `relay` may be starting with the local one, or has just connected or been excluded.
    pub fn is_starting(&self, relay: RelayId, now: Duration) -> bool {
        let peer = self.get_peer(relay);
        match self.is_available(relay) {
            true => {
                // The exclusion of a silent relay precedes the timeout of its connection.
                let is_just_excluded =
                    !peer.is_included && peer.excluded_tick_count * TICK_INTERVAL < 2 * SINGLE_COPY_DELAY;
                is_just_excluded || now < peer.connect_time + EARLY_INCLUSION_DELAY
            }
            false => peer.absence.is_start_awaited && peer.absence.stage == AbsenceStage::None,
        }
    }

    /// Tells whether `relay` is excluded, and has yet to fetch the inventories.
    pub fn is_catching_up(&self, relay: RelayId) -> bool {
        !self.is_included(relay) && !self.get_health(relay).is_caught_up
    }

    /// Tells whether `relay` has timed out, or has just returned from that.
    pub fn has_timed_out(&self, relay: RelayId) -> bool {
        self.get_peer(relay).is_silent || self.get_peer(relay).rejoin_time.is_some()
    }

    /// Returns the relays that take the posts of `name` while only `relays` reach each other.
    pub fn select_among_relays(&self, name: &[u8; 32], relays: &BTreeSet<RelayId>) -> RelaySet {
        self.placement.select_relays(name, |relay| relays.contains(&relay))
    }

    pub fn announce_shutdown(&self, io: &mut dyn Io) {
        self.send_to_all(io, &RelayMessage::Stopping);
    }

    pub fn expect_restart(&mut self, now: Duration, relay: RelayId) {
        self.peers[relay.to_index()].absence.expect_restart(now);
    }

    /// Lists the absent relays, each with whether its absence is long.
    pub fn list_absences(&self) -> Vec<(PublicKey, bool)> {
        let relays = self.list_peers().filter(|&relay| self.get_absence(relay) != AbsenceStage::None);
        relays.map(|relay| (self.get_key(relay), self.get_absence(relay) == AbsenceStage::Long)).collect()
    }

    /// Continues the absences that an earlier run has listed.
    pub fn restore_absences(&mut self, absences: &[(PublicKey, bool)]) {
        for (relay, is_long) in absences.iter().filter_map(|(key, is_long)| Some((self.ids.get(key)?, *is_long))) {
            self.peers[relay.to_index()].absence.stage = if is_long { AbsenceStage::Long } else { AbsenceStage::Brief };
        }
    }

    /// Takes another relay's word that the relays with `keys` have long been absent, unless this one reaches them.
    pub fn adopt_long_absences(&mut self, keys: &[PublicKey]) {
        for relay in keys.iter().filter_map(|key| self.ids.get(key)) {
            self.peers[relay.to_index()].absence.is_reported_long = true;
            self.next_timeout = Some(Duration::ZERO);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    #[test]
    fn the_absences_of_one_day_add_up() {
        let mut absence = Absence::default();
        let mut run_absence = |start_minute: u32| {
            absence.advance(start_minute * MINUTE, 15 * MINUTE);
            absence.advance((start_minute + 6) * MINUTE, 15 * MINUTE);
            let stage = absence.stage;
            absence.end((start_minute + 6) * MINUTE);
            stage
        };
        let expected = [AbsenceStage::Lasting, AbsenceStage::Lasting, AbsenceStage::Long, AbsenceStage::Lasting];
        assert_eq!([0, 60, 120, 25 * 60].map(&mut run_absence), expected);
    }
}
