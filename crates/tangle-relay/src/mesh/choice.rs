//! The rule by which a gateway chooses a tangle's server and voters. It reads nothing but its arguments.
//!
//! The fleet log keeps the included relays connected to each other, and an excluded relay reports whether it reaches
//! them. So any relay but an excluded one with a cut link can collect the votes, and pass a post to the acting stores.
//! The savers are all candidates: the acting set follows from the logged view alone, and the rule counts only its stamps.

use crate::placement::{RelayId, RelaySet};

/// What a gateway knows of one relay that it reaches, for one tangle.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub relay: RelayId,
    pub is_home: bool,
    pub is_included: bool,
    pub is_acting: bool,
    /// Whether it is excluded, and may lack a connection to the acting stores.
    pub lacks_voters: bool,
    /// Whether it is excluded for a lack of CPU.
    pub is_starved: bool,
    /// Whether it is excluded, and has yet to fetch what it has missed.
    pub is_catching_up: bool,
    /// Whether its connection is silent, and may last for seconds all the same.
    pub is_silent: bool,
    /// Whether it may still be fetching the tangle, and so may be incomplete.
    pub is_behind: bool,
    pub is_avoided: bool,
    /// Whether its answers are often later than those of most relays.
    pub is_lagging: bool,
    /// Whether its vote alone is expected to make a read current at another such relay, and to arrive at once.
    pub is_healthy: bool,
}

impl Candidate {
    /// A greater value calls for a move even to a relay that must first copy the tangle.
    fn get_impairment(&self) -> (bool, bool) {
        (self.lacks_voters, self.is_starved)
    }

    /// Tells whether it serves better than an acting substitute, unless it is impaired.
    pub fn is_ready_home(&self) -> bool {
        self.is_home && !self.is_catching_up
    }

    pub fn is_impaired(&self) -> bool {
        self.lacks_voters || self.is_starved
    }
}

/// The relays that a gateway asks to vote on a read. The server asks the acting substitutes.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Voters {
    /// It is not empty.
    AnyOf(RelaySet),
    AllOf(RelaySet),
}

/// Returns the server among `candidates`, which are in the tangle's rank: one that reaches the voters and is not starved,
/// then one that has the tangle or must get it anyway, then one that is not slow, then the local relay.
pub(super) fn choose_server(candidates: impl IntoIterator<Item = Candidate>) -> Option<Candidate> {
    candidates.into_iter().min_by_key(|found| {
        let lacks_copy = (!found.is_ready_home(), !found.is_ready_home() && !found.is_acting, !found.is_home);
        let is_slow = (found.is_silent, found.is_behind, found.is_avoided, found.is_lagging);
        (found.get_impairment(), lacks_copy, is_slow, found.relay != RelayId::LOCAL)
    })
}

/// Tells whether open channels must leave `server` for `best`, a result of [`choose_server`]. They stay at a relay that
/// is merely not the best, and at a working substitute until a home has caught up: the substitutes change with each return.
pub(super) fn is_move_needed(server: &Candidate, best: &Candidate) -> bool {
    if server.get_impairment() != best.get_impairment() {
        return server.get_impairment() > best.get_impairment();
    }
    let is_better = !best.is_behind && (!server.is_included || (server.is_avoided && !best.is_avoided));
    best.is_ready_home() && (!server.is_home || is_better)
}

/// Returns the voters for a read at `server`, among `homes`. Only the votes of included ones count.
pub(super) fn choose_voters(server: RelayId, homes: &[Candidate]) -> Voters {
    let voters = || homes.iter().filter(|home| home.relay != server && home.is_included);
    let healthy = RelaySet::from_iter(voters().filter(|home| home.is_healthy).map(|home| home.relay));
    if !healthy.is_empty() && homes.iter().any(|home| home.relay == server && home.is_healthy) {
        let prompt =
            RelaySet::from_iter(voters().filter(|home| home.is_healthy && !home.is_lagging).map(|home| home.relay));
        return if prompt.is_empty() { Voters::AllOf(healthy) } else { Voters::AnyOf(prompt) };
    }
    // A server that does not act needs two votes.
    let is_spare = |home: &Candidate| {
        let is_server_acting = homes.iter().any(|home| home.relay == server && home.is_included);
        home.is_avoided && healthy.len() + usize::from(is_server_acting) >= 2
    };
    Voters::AllOf(voters().filter(|home| !is_spare(home)).map(|home| home.relay).collect())
}

#[cfg(test)]
mod tests;
