//! The exclusion of relays that run, but report that they stay short of CPU.
//!
//! Every save and read of a tangle with two acting stores waits for both, so no choice of a gateway avoids such a relay.

use tangle_core::PublicKey;

use super::FleetLog;
use crate::limits::RELAYS_PER_STARVED_EXCLUSION;

/// Returns how many of `relay_count` relays may be excluded for starvation at a time.
pub fn get_max_starved_count(relay_count: usize) -> usize {
    relay_count / RELAYS_PER_STARVED_EXCLUSION
}

/// Returns those of `starved`, each paired with whether it is included, that the next view excludes. The excluded ones
/// take precedence, so a further starved relay replaces none of them.
fn select_exclusions<T: Ord>(mut starved: Vec<(bool, T)>, relay_count: usize) -> Vec<T> {
    starved.sort_unstable();
    starved.into_iter().take(get_max_starved_count(relay_count)).map(|(_, key)| key).collect()
}

impl FleetLog {
    /// Records whether the relay `key`, which may be the local one, asks for its exclusion. It must not be
    /// [steady](Self::set_steady) meanwhile, which keeps it excluded.
    pub fn set_starved(&mut self, key: PublicKey, is_starved: bool) {
        self.has_input |= if is_starved { self.starved_relays.insert(key) } else { self.starved_relays.remove(&key) };
    }

    pub(super) fn list_starved_exclusions(&self) -> Vec<PublicKey> {
        let membership = self.history.get_membership();
        let available = self.starved_relays.iter().filter(|key| self.find_available(key).is_some());
        let starved = available.filter_map(|key| Some((membership.find_member(key)?.is_included, *key)));
        select_exclusions(starved.collect(), membership.get_roster().relays.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn at_most_a_twentieth_is_excluded_and_the_excluded_relays_take_precedence() {
        let starved = vec![(true, 1), (false, 4), (true, 2), (false, 3)];
        assert_eq!(select_exclusions(starved.clone(), 19), [0; 0]);
        assert_eq!(select_exclusions(starved.clone(), 59), [3, 4]);
        assert_eq!(select_exclusions(starved, 60), [3, 4, 1]);
    }
}
