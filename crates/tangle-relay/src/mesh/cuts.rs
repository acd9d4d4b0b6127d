//! Working around a relay that runs, but lacks connections to the relays that the fleet log includes.

use std::time::Duration;

use tangle_core::PublicKey;

use super::absence::AbsenceStage;
use super::latency::get_max_slow_count;
use super::{Mesh, MeshEvent};
use crate::limits::{EXCLUDED_SERVER_TICKS, MIN_LARGE_PARTITION_RELAYS, QUORUM_COUNT, TICK_INTERVAL};
use crate::placement::{RelayId, RelaySet};
use crate::slowness::SlowResource;

/// Why other gateways can make more feeds current than this one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cut {
    /// It reaches only a small part of the fleet.
    Isolated,
    /// The log has excluded it, and goes on including a relay that it does not reach.
    Excluded,
}

/// How this gateway's connections compare with those of the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reach {
    /// It reaches the log's leader, and every relay that the log goes on including.
    Complete,
    /// It reaches many relays but no leader, so only one of the others may do better.
    LargePartition,
    Impaired,
}

impl Mesh {
    pub fn get_reach(&self, now: Duration) -> Reach {
        if !self.is_available(RelayId::LOCAL) || !self.is_in_service(RelayId::LOCAL) || self.find_cut(now).is_some() {
            Reach::Impaired
        } else if !self.fleet.has_leader() {
            if self.get_connected_count() >= MIN_LARGE_PARTITION_RELAYS {
                Reach::LargePartition
            } else {
                Reach::Impaired
            }
        } else if self.has_cut_link(now) && !(self.is_congested(now) && self.is_included(RelayId::LOCAL)) {
            // In a congested fleet the exclusion is probably only late, and all other gateways lack that link too.
            Reach::Impaired
        } else {
            Reach::Complete
        }
    }

    /// The devices of a larger part of the fleet stay, since their reconnects would overload the rest. A relay that is
    /// short of CPU loses connections too, but sheds its devices by the rule for slow relays.
    pub fn find_cut(&self, now: Duration) -> Option<Cut> {
        if self.get_health(RelayId::LOCAL).slow_resource == Some(SlowResource::Cpu) {
            return None;
        }
        if self.is_isolated() && self.get_connected_count() <= get_max_slow_count(self.get_relay_count()) {
            return Some(Cut::Isolated);
        }
        (!self.is_included(RelayId::LOCAL) && self.has_cut_link(now)).then_some(Cut::Excluded)
    }

    /// Tells whether this relay reaches no leader, and fewer relays than have fallen silent.
    pub fn is_in_minority(&self) -> bool {
        self.count_silent_relays() > self.get_connected_count()
            && self.is_isolated()
            && !self.fleet.has_leader()
            && self.get_health(RelayId::LOCAL).slow_resource != Some(SlowResource::Cpu)
    }

    /// After a partition the links return one by one. So a link is cut only if it has failed since the oldest of the
    /// present connections to the included relays began. A relay that was included again may have been on this side.
    pub(super) fn has_cut_link(&self, now: Duration) -> bool {
        let membership = self.fleet.get_history().get_membership();
        let find_change_view = |relay| membership.find_member(&self.get_key(relay)).map(|member| member.change_view);
        let local_view = find_change_view(RelayId::LOCAL);
        let included = || self.list_peers().filter(|&relay| self.is_included(relay));
        let find_contact_time = || {
            let is_earlier =
                |&relay: &RelayId| self.get_connection(relay).is_some() && find_change_view(relay) <= local_view;
            included().filter(is_earlier).map(|relay| self.get_peer(relay).connect_time).min()
        };
        let missing = included().filter(|&relay| {
            self.get_connection(relay).is_none()
                && self.get_absence(relay) != AbsenceStage::None
                && !self.fleet.is_exclusion_expected(&self.get_key(relay), now)
        });
        let failure_time = missing.map(|relay| self.get_peer(relay).failure_time).max();
        // Another relay of this side may report the exclusion before any of those connections exists.
        let find_exclusion_time = || {
            let tick_count = self.get_peer(RelayId::LOCAL).excluded_tick_count;
            (!self.is_included(RelayId::LOCAL)).then(|| now.saturating_sub(tick_count * TICK_INTERVAL))
        };
        failure_time.is_some() && failure_time >= find_contact_time().or_else(find_exclusion_time)
    }

    /// Returns the relays that the device with `key` should try. All gateways name it the same few, and a device moves to
    /// a relay only once in a while, so it stops moving even if every relay is isolated.
    pub fn list_other_gateways(&self, key: &PublicKey, cut: Cut) -> RelaySet {
        self.placement.select_relays(&key.0, |relay| {
            relay != RelayId::LOCAL
                && self.is_included(relay)
                && (cut == Cut::Excluded || self.get_connection(relay).is_none())
        })
    }

    /// Counts the relays that act for `name`, which has `homes`, and that this one can use.
    pub fn count_available_voters(&self, name: &[u8; 32], homes: &[RelayId]) -> usize {
        self.list_acting_with_homes(name, homes).into_iter().filter(|&relay| self.is_available(relay)).count()
    }

    /// Tells whether `relay` is excluded, and may not reach the relays that act for `name`. The local one lacks them
    /// only if it reaches exactly one, which reaches the others.
    pub(super) fn lacks_voters(&self, relay: RelayId, name: &[u8; 32], homes: &[RelayId]) -> bool {
        !self.is_included(relay)
            && match relay {
                RelayId::LOCAL => (1..QUORUM_COUNT).contains(&self.count_available_voters(name, homes)),
                _ => self.get_impairment(relay).has_cut_link,
            }
    }

    /// Runs once a tick. The gateway leaves a relay that stays excluded, since that may lack a connection to a voter.
    pub fn update_excluded_relays(&mut self, now: Duration) {
        for (peer, relay) in self.peers.iter_mut().zip((0..).map(RelayId)) {
            let is_counted = !peer.is_included && peer.peer_connection.is_some();
            peer.excluded_tick_count = if is_counted { peer.excluded_tick_count.saturating_add(1) } else { 0 };
            let is_newly_starved = peer.excluded_tick_count == 1 && peer.impairment.is_starved;
            self.starved_exclusions.0.extend(is_newly_starved.then_some(now));
            let is_due = is_newly_starved || peer.excluded_tick_count == EXCLUDED_SERVER_TICKS;
            self.events.extend(is_due.then_some(MeshEvent::Avoided(relay)));
        }
    }
}
