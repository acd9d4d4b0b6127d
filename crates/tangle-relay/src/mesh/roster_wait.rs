//! Holding reads while a roster from outside the fleet log may lead to another log.
//!
//! Relays that have lost their disks and a roster may have started a log of their own. A device with the lost roster
//! trusts them as soon as they have that again, which is before they have heard of the real log from the relays that it adds.

use std::time::Duration;

use super::Mesh;
use crate::limits::{ADDED_RELAY_WAIT, ANNOUNCED_ROSTER_WAIT};
use crate::placement::RelayId;

#[derive(Default)]
pub(super) struct RosterWait {
    /// The last newer roster version of a peer, and until when reads wait for that roster.
    announced: (u64, Duration),
    /// Until when reads wait for the relays that the present roster has added.
    added_relay_timeout: Duration,
}

impl Mesh {
    /// A gateway sends its roster's version ahead of each read under that roster.
    pub fn record_peer_roster_version(&mut self, now: Duration, version: u64) {
        let (last_version, timeout) = self.roster_wait.announced;
        if version > self.get_roster_version() && (version != last_version || now >= timeout + ADDED_RELAY_WAIT) {
            self.roster_wait.announced = (version, now + ANNOUNCED_ROSTER_WAIT);
        }
    }

    /// Follows the adoption of a roster from another relay. One from the operator may add relays that have yet to start.
    pub fn await_added_relays(&mut self, now: Duration) {
        self.roster_wait.added_relay_timeout = now + ADDED_RELAY_WAIT;
    }

    /// The local log has ordered the roster of `version`, so the relays that it adds have no other log.
    pub fn confirm_logged_roster(&mut self, version: u64) {
        if version == self.get_roster_version() {
            self.roster_wait.added_relay_timeout = Duration::ZERO;
        }
    }

    /// Tells whether no read may become current yet.
    pub fn is_roster_awaited(&self, now: Duration) -> bool {
        let RosterWait { announced: (version, timeout), added_relay_timeout } = self.roster_wait;
        let may_have_other_log = |&relay: &RelayId| match self.get_connection(relay) {
            _ if relay == RelayId::LOCAL => false,
            Some(_) => self.has_fleet_log_feature(relay) && self.fleet.may_have_preferred_log(&self.get_key(relay)),
            None => !self.is_resolved(relay),
        };
        (version > self.get_roster_version() && now < timeout)
            || (now < added_relay_timeout && self.added_relays.iter().any(may_have_other_log))
    }
}
