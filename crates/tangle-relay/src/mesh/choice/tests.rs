//! Checks the rule in every state of five relays, of which the first three are the homes.

use super::*;
use crate::limits::{HOME_COUNT, QUORUM_COUNT};

const RELAY_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Included,
    /// It is included, and answers late.
    Lagging,
    /// It is included, but behind and avoided.
    Slow,
    /// It is excluded, and does not run.
    Down,
    /// It is excluded, and reaches all included relays.
    Returning,
    /// Like `Returning`, but it may lack any part of the tangle.
    CatchingUp,
    Starved,
    /// It is excluded, and reaches only those included relays whose bits are set.
    Cut(u8),
}

#[derive(Debug)]
struct World {
    states: [State; RELAY_COUNT],
    /// The bits of the relays that the gateway reaches if they run.
    gateway_links: u8,
}

impl World {
    fn is_included(&self, index: usize) -> bool {
        matches!(self.states[index], State::Included | State::Lagging | State::Slow)
    }

    fn list_acting(&self) -> Vec<usize> {
        let included = Vec::from_iter((0..RELAY_COUNT).filter(|&index| self.is_included(index)));
        let home_count = included.iter().filter(|&&index| index < HOME_COUNT).count();
        included.into_iter().take(home_count.max(QUORUM_COUNT)).collect()
    }

    /// Tells whether `index` reaches enough acting stores for their votes, and to pass a post to a pair that counts.
    fn can_serve(&self, index: usize) -> bool {
        let is_linked =
            |acting: &&usize| !matches!(self.states[index], State::Cut(links) if links >> **acting & 1 == 0);
        self.list_acting().iter().filter(is_linked).count() >= QUORUM_COUNT
    }

    fn create_candidate(&self, index: usize) -> Candidate {
        let state = self.states[index];
        Candidate {
            relay: RelayId(index as u16 + 1),
            is_home: index < HOME_COUNT,
            is_included: self.is_included(index),
            is_acting: self.list_acting().contains(&index),
            lacks_voters: matches!(state, State::Cut(_)),
            is_starved: state == State::Starved,
            is_catching_up: state == State::CatchingUp,
            is_silent: false,
            is_behind: !matches!(state, State::Included | State::Lagging),
            is_avoided: matches!(state, State::Slow | State::Starved),
            is_lagging: state == State::Lagging,
            is_healthy: matches!(state, State::Included | State::Lagging),
        }
    }

    fn list_candidates(&self) -> Vec<Candidate> {
        let is_reachable = |&index: &usize| self.states[index] != State::Down && self.gateway_links >> index & 1 == 1;
        (0..RELAY_COUNT).filter(is_reachable).map(|index| self.create_candidate(index)).collect()
    }
}

fn get_index(relay: RelayId) -> usize {
    relay.to_index() - 1
}

/// Yields the states in which the view has an acting pair, and the gateway reaches an acting relay.
fn iterate_worlds() -> impl Iterator<Item = World> {
    use State::*;
    let states = [Included, Lagging, Slow, Down, Returning, CatchingUp, Starved, Cut(0), Cut(0b01001), Cut(0b10110)];
    let worlds = (0..states.len().pow(RELAY_COUNT as u32)).flat_map(move |number| {
        let states = std::array::from_fn(|index| states[number / states.len().pow(index as u32) % states.len()]);
        (0..1 << RELAY_COUNT).map(move |gateway_links| World { states, gateway_links })
    });
    worlds.filter(|world| {
        let acting = world.list_acting();
        acting.len() >= QUORUM_COUNT && acting.iter().any(|index| world.gateway_links >> index & 1 == 1)
    })
}

#[test]
fn the_server_reaches_an_acting_pair_and_open_channels_leave_any_that_does_not() {
    let mut world_count = 0;
    for world in iterate_worlds() {
        let candidates = world.list_candidates();
        let best = choose_server(candidates.iter().copied()).unwrap();
        assert!(world.can_serve(get_index(best.relay)) && !best.is_starved && !best.is_catching_up, "{world:?}");
        assert!(best.is_home || best.is_acting, "the server must copy the tangle: {world:?}");
        assert!(!is_move_needed(&best, &best), "{world:?}");
        for server in &candidates {
            let is_unfit = !world.can_serve(get_index(server.relay)) || server.is_starved;
            assert!(!is_unfit || is_move_needed(server, &best), "{server:?} in {world:?}");
        }
        world_count += 1;
    }
    assert!(world_count > 100_000);
}

#[test]
fn the_server_and_its_voters_include_an_acting_pair() {
    for world in iterate_worlds() {
        let homes = Vec::from_iter((0..HOME_COUNT).map(|index| world.create_candidate(index)));
        let acting = world.list_acting();
        for server in world.list_candidates() {
            let (voters, min_count) = match choose_voters(server.relay, &homes) {
                Voters::AnyOf(voters) => (voters, 1),
                Voters::AllOf(voters) => (voters.clone(), voters.len()),
            };
            assert!(voters.len() >= min_count, "{world:?}");
            assert!(voters.iter().all(|&voter| voter != server.relay && acting.contains(&get_index(voter))));
            let needs_no_request = |&&index: &&usize| index >= HOME_COUNT || index == get_index(server.relay);
            let vote_count = min_count + acting.iter().filter(needs_no_request).count();
            assert!(vote_count >= QUORUM_COUNT, "{server:?} in {world:?}");
        }
    }
}
