//! Which substitute copies a tangle first, and from which relay. Both follow from the view, the links and the offers alone.

use std::cmp::Reverse;
use std::time::Duration;

use smallvec::SmallVec;
use tangle_core::TangleId;

use super::tangles::Replica;
use crate::context::Context;
use crate::limits::{HOME_COUNT, MASS_FAILURE_DIVISOR, QUORUM_COUNT};
use crate::mesh::Mesh;
use crate::placement::RelayId;

/// How a relay that is no home gets its copy of a tangle, in descending priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CopyPriority {
    /// At once, and with a share of the relay's time even if that is saturated. The next failure may take the only copy.
    SecondCopy,
    /// At once, as background work.
    Immediate,
    /// Once the absence of the homes justifies it.
    Deferred,
}

/// A home, as one relay sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum HomeState {
    CaughtUp,
    /// It has just connected or been excluded, or the local relay has just started.
    Starting,
    /// It is available, but may lack any part of the tangle, or is excluded and so passes no completeness on.
    CatchingUp,
    /// It may be running behind a partition, or may have just returned from one.
    TimedOut,
    /// It has closed its connection, cannot write, or is excluded for starvation.
    Stopped,
}

#[derive(Clone, Copy, Debug)]
struct FleetState {
    relay_count: usize,
    unavailable_count: usize,
    /// The unavailable relays that have timed out.
    silent_count: usize,
    is_healing: bool,
}

/// Returns the priority of the copy to a substitute that acts beside `homes`.
///
/// After a mass failure the single copies are a large part of all data, and copying them first would starve the devices.
fn choose_priority(homes: &[HomeState], fleet: FleetState) -> CopyPriority {
    let is_mass_failure = |count| MASS_FAILURE_DIVISOR * count > fleet.relay_count;
    let is_partitioned = fleet.is_healing || is_mass_failure(fleet.silent_count);
    let is_copy_expected = |home: &&HomeState| match home {
        HomeState::CaughtUp | HomeState::Starting => true,
        HomeState::TimedOut => is_partitioned,
        HomeState::CatchingUp | HomeState::Stopped => false,
    };
    let is_running = |home: &&HomeState| **home == HomeState::CatchingUp || is_copy_expected(home);
    if homes.iter().filter(is_copy_expected).count() >= QUORUM_COUNT {
        CopyPriority::Deferred
    } else if homes.iter().filter(is_running).count() >= QUORUM_COUNT || is_mass_failure(fleet.unavailable_count) {
        CopyPriority::Immediate
    } else {
        CopyPriority::SecondCopy
    }
}

/// Returns the priority of the copy of `tangle` to `receiver`. Both ends of the copy evaluate it.
pub(super) fn get_copy_priority(
    context: &Context,
    tangle: &TangleId,
    homes: &[RelayId],
    receiver: RelayId,
) -> CopyPriority {
    let mesh = &*context.mesh;
    if homes.contains(&receiver) || !mesh.list_acting_with_homes(&tangle.0, homes).contains(&receiver) {
        return CopyPriority::Deferred;
    }
    let get_state = |&home: &RelayId| match mesh.is_available(home) {
        true if mesh.get_health(home).is_caught_up && mesh.is_included(home) => HomeState::CaughtUp,
        _ if mesh.is_starting(home, context.now.monotonic) => HomeState::Starting,
        _ if mesh.has_timed_out(home) => HomeState::TimedOut,
        true => HomeState::CatchingUp,
        false => HomeState::Stopped,
    };
    let fleet = FleetState {
        relay_count: mesh.get_relay_count(),
        unavailable_count: mesh.list_peers().filter(|&relay| !mesh.is_available(relay)).count(),
        silent_count: mesh.count_silent_relays(),
        is_healing: mesh.is_healing(),
    };
    choose_priority(&SmallVec::<[_; HOME_COUNT]>::from_iter(homes.iter().map(get_state)), fleet)
}

/// Orders the relays that offer a tangle. The least is fetched first, and the other offers then usually match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SourceRank {
    is_fallback: bool,
    /// Such a relay may never answer, and its time belongs to the tangles that only it has.
    is_starved: bool,
    /// Sources that have failed take turns, since each may have the only readable copy.
    failure_time: Option<Duration>,
    has_disk_fault: bool,
    /// Such a relay may have only a part of the tangle, and its own catch-up fills its link.
    is_catching_up: bool,
    is_home: Reverse<bool>,
}

impl SourceRank {
    pub fn new(mesh: &Mesh, homes: &[RelayId], source: &Replica) -> Self {
        Self {
            is_fallback: source.is_fallback_source(mesh),
            is_starved: mesh.is_starved(source.relay),
            failure_time: source.failure_time,
            has_disk_fault: !mesh.is_available(source.relay),
            is_catching_up: !mesh.get_health(source.relay).is_caught_up,
            is_home: Reverse(homes.contains(&source.relay)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::HomeState::{CatchingUp, CaughtUp, Starting, Stopped, TimedOut};
    use super::*;

    /// Lists all states of three homes, with all states of a fleet of 4 to 20 relays.
    fn list_states() -> Vec<([HomeState; 3], FleetState)> {
        const HOME_STATES: [HomeState; 5] = [CaughtUp, Starting, CatchingUp, TimedOut, Stopped];
        let mut states = Vec::new();
        for homes in (0..125).map(|index| [1, 5, 25].map(|divisor| HOME_STATES[index / divisor % 5])) {
            for (relay_count, is_healing) in (4..=20).flat_map(|count| [(count, false), (count, true)]) {
                for unavailable_count in 0..relay_count {
                    let create_state =
                        |silent_count| FleetState { relay_count, unavailable_count, silent_count, is_healing };
                    states.extend((0..=unavailable_count).map(|count| (homes, create_state(count))));
                }
            }
        }
        states
    }

    #[test]
    fn every_small_state_copies_a_single_copy_at_once_unless_another_home_may_be_running() {
        for state @ (homes, fleet) in list_states() {
            let priority = choose_priority(&homes, fleet);
            let count_homes = |states: &[HomeState]| homes.iter().filter(|home| states.contains(home)).count();
            let is_tenth_down = 10 * fleet.unavailable_count <= fleet.relay_count;
            if count_homes(&[Stopped, CatchingUp]) >= 2 {
                assert!(priority <= CopyPriority::Immediate, "{state:?}");
            }
            let lost_count = count_homes(if fleet.is_healing { &[Stopped] } else { &[Stopped, TimedOut] });
            if is_tenth_down && lost_count >= 2 {
                assert_eq!(priority, CopyPriority::SecondCopy, "{state:?}");
            }
            let is_third_silent = 3 * fleet.silent_count >= fleet.relay_count;
            if count_homes(&[CaughtUp]) >= 2 || (is_third_silent && count_homes(&[CaughtUp, TimedOut]) >= 2) {
                assert_eq!(priority, CopyPriority::Deferred, "{state:?}");
            }
            if 4 * fleet.unavailable_count >= fleet.relay_count {
                assert_ne!(priority, CopyPriority::SecondCopy, "{state:?}");
            }
        }
    }

    #[test]
    fn the_stop_of_a_home_never_lowers_the_priority() {
        for (homes, fleet) in list_states() {
            let priority = choose_priority(&[Stopped, homes[1], homes[2]], fleet);
            assert!(priority <= choose_priority(&homes, fleet), "{homes:?} {fleet:?}");
        }
    }
}
