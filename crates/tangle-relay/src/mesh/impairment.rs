//! What a running relay reports of its unfitness to serve: a lasting lack of CPU, or a cut link while it is excluded.

use std::collections::VecDeque;
use std::time::Duration;

use tangle_fleet::get_max_starved_count;
use tangle_sync::{Features, Io, send_relay_message};

use super::{Mesh, MeshEvent};
use crate::limits::{EXCLUDED_SERVER_TICKS, MAX_STARVATION_DOUBLINGS, MIN_STARVATION_TIME, STARVED_EXCLUSION_WINDOW};
use crate::message::{Impairment, RelayMessage};
use crate::placement::RelayId;
use crate::slowness::{LocalLoad, SlowResource};

/// The times of the exclusions of starved relays within [`STARVED_EXCLUSION_WINDOW`], oldest first.
#[derive(Default)]
pub(super) struct StarvedExclusions(pub VecDeque<Duration>);

/// Returns for how long a relay's ticks must have been late before it is starved, or `None` if it never is.
///
/// That time doubles with each `max_count` of recent exclusions, so relays that are starved in turn cause few views.
fn find_starvation_time(exclusion_count: usize, max_count: usize) -> Option<Duration> {
    Some(MIN_STARVATION_TIME * (1 << exclusion_count.checked_div(max_count)?.min(MAX_STARVATION_DOUBLINGS)))
}

impl Mesh {
    /// Runs once a tick. `has_last_copy` is called only while this relay is starved.
    pub fn update_impairment(
        &mut self,
        now: Duration,
        io: &mut dyn Io,
        load: LocalLoad,
        has_last_copy: impl FnOnce(&Self) -> bool,
    ) {
        let exclusions = &mut self.starved_exclusions.0;
        while exclusions.pop_front_if(|time| now >= *time + STARVED_EXCLUSION_WINDOW).is_some() {}
        let min_time = find_starvation_time(exclusions.len(), get_max_starved_count(self.get_relay_count()));
        let min_time = min_time.map(|time| if self.is_congested(now) { 2 * time } else { time });
        let is_included = self.is_included(RelayId::LOCAL);
        let is_starved = match self.is_starved(RelayId::LOCAL) {
            // Until the checkpoint, a save may wait for the copy of a substitute.
            true if is_included || self.fleet.get_history().count_pending_memberships() > 0 => {
                load.has_late_tick || load.is_stalling
            }
            true => load.is_cpu_slow,
            // If many relays are slow, the cause may be their load, which the others could not take either.
            false => {
                min_time.is_some_and(|time| load.late_tick_duration >= time)
                    && 4 * self.count_slow_relays() <= self.get_relay_count()
            }
        };
        let has_last_copy = is_starved && is_included && has_last_copy(self);
        let has_cut_link = !is_included && self.has_cut_link(now);
        if self.set_impairment(RelayId::LOCAL, Impairment { is_starved, has_last_copy, has_cut_link }) {
            tracing::debug!(is_starved, has_last_copy, has_cut_link, "the impairment has changed");
            self.list_other_relays().for_each(|relay| self.send_impairment(io, relay));
        }
    }

    /// Runs once a tick, and after each view. An excluded relay that is starved may take a minute to answer, although its
    /// heartbeats go on. Like one with a disk fault, it then serves only as the last source of a copy.
    ///
    /// Its own word is not needed, if it is short of CPU and does not adopt the view of its exclusion.
    pub fn update_overloaded_relays(&mut self) {
        let is_large_fleet = get_max_starved_count(self.get_relay_count()) > 0;
        for relay in self.list_other_relays() {
            let peer = self.get_peer(relay);
            let lacks_view = || {
                let member = self.fleet.get_history().get_membership().find_member(&peer.key);
                member
                    .zip(self.fleet.find_position(&peer.key))
                    .is_some_and(|(member, found)| found.view < member.change_view)
            };
            let is_late = is_large_fleet
                && peer.health.slow_resource == Some(SlowResource::Cpu)
                && peer.excluded_tick_count >= EXCLUDED_SERVER_TICKS
                && lacks_view();
            let is_overloaded = !peer.is_included && (peer.impairment.is_starved || is_late);
            if std::mem::replace(&mut self.peers[relay.to_index()].is_overloaded, is_overloaded) != is_overloaded {
                self.next_timeout = Some(Duration::ZERO);
                self.events.push_back(MeshEvent::Changed(relay));
            }
        }
    }

    /// Returns whether `impairment` differs from the last one of `relay`.
    pub fn set_impairment(&mut self, relay: RelayId, impairment: Impairment) -> bool {
        let peer = &mut self.peers[relay.to_index()];
        let has_changed = std::mem::replace(&mut peer.impairment, impairment) != impairment;
        self.fleet.set_starved(peer.key, impairment.is_starved && !impairment.has_last_copy);
        self.events.extend(has_changed.then_some(MeshEvent::Avoided(relay)));
        has_changed
    }

    /// Follows a new connection to `relay`, on which both ends start without an impairment.
    pub(super) fn restart_impairment(&mut self, io: &mut dyn Io, relay: RelayId) {
        self.set_impairment(relay, Impairment::default());
        if self.get_impairment(RelayId::LOCAL) != Impairment::default() {
            self.send_impairment(io, relay);
        }
    }

    fn send_impairment(&self, io: &mut dyn Io, relay: RelayId) {
        if let Some(connection) =
            self.get_connection(relay).filter(|found| found.features.contains(Features::IMPAIRMENTS))
        {
            send_relay_message(io, connection.id, &RelayMessage::Impairment(self.get_impairment(RelayId::LOCAL)));
        }
    }

    pub fn get_impairment(&self, relay: RelayId) -> Impairment {
        self.get_peer(relay).impairment
    }

    pub fn is_starved(&self, relay: RelayId) -> bool {
        self.get_impairment(relay).is_starved
    }

    pub fn is_excluded_for_starvation(&self, relay: RelayId) -> bool {
        self.is_starved(relay) && !self.is_included(relay)
    }
}
