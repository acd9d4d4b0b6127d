//! Which relays store a tangle.

use std::collections::BTreeSet;

use tangle_core::{RelayInfo, Roster};
pub use tangle_sync::placement::list_homes;
pub(crate) use tangle_sync::placement::{Placement, RelayId, RelaySet};

use crate::limits::HOME_COUNT;

/// Tells whether the relays for which `is_included` holds can be all the homes of a tangle, or were before a drain.
pub(crate) fn can_hold_all_copies(roster: &Roster, is_included: impl Fn(&RelayInfo) -> bool) -> bool {
    // The numbers of relays and of zones that homes among `relays` have.
    let count_homes = |relays: Vec<&RelayInfo>| {
        let zones: BTreeSet<_> = relays.iter().map(|relay| &relay.zone).collect();
        (relays.len().min(HOME_COUNT), zones.len().min(HOME_COUNT))
    };
    let included = count_homes(roster.relays.iter().filter(|relay| is_included(relay)).collect());
    let expected = count_homes(roster.relays.iter().filter(|relay| !relay.is_draining).collect());
    included.0 >= expected.0 && included.1 >= expected.1
}

#[cfg(test)]
mod tests {
    use tangle_core::PublicKey;

    use super::*;

    fn create_roster(relay_count: usize, zone_count: usize) -> Roster {
        let create_relay = |index: usize| {
            RelayInfo::new(
                PublicKey(*blake3::hash(format!("relay {index}").as_bytes()).as_bytes()),
                String::new(),
                format!("zone {}", index % zone_count),
            )
        };
        Roster::new(1, (0..relay_count).map(create_relay).collect())
    }

    fn create_placement(roster: &Roster) -> Placement {
        Placement::new((0..).map(RelayId).zip(&roster.relays))
    }

    fn list_names(count: u32) -> impl Iterator<Item = [u8; 32]> {
        (0..count).map(|index| blake3::hash(&index.to_le_bytes()).into())
    }

    #[test]
    fn load_is_even_and_zones_differ() {
        let placement = create_placement(&create_roster(40, 4));
        let mut loads = [0; 40];
        for name in list_names(40_000) {
            let homes = placement.select_relays(&name, |_| true);
            let zones: BTreeSet<_> = homes.iter().map(|id| id.0 % 4).collect();
            assert_eq!(zones.len(), 3);
            homes.iter().for_each(|id| loads[id.to_index()] += 1);
        }
        assert!(loads.iter().all(|load| (2750..3250).contains(load)), "{loads:?}");
    }

    #[test]
    fn shares_follow_the_weights() {
        let (mut roster, weights) = (create_roster(198, 1), [200, 1000, 4000]);
        roster.relays.iter_mut().zip(weights.iter().cycle()).for_each(|(relay, weight)| relay.weight = *weight);
        let (placement, mut copy_counts) = (create_placement(&roster), [0_u32; 3]);
        for name in list_names(52_000) {
            placement.select_relays(&name, |_| true).iter().for_each(|id| copy_counts[id.to_index() % 3] += 1);
        }
        for (count, weight) in copy_counts.into_iter().zip(weights) {
            assert!(count.abs_diff(30 * weight) < weight * 3 / 2, "over 5% from the shares: {copy_counts:?}");
        }
    }

    #[test]
    fn a_weight_moves_only_the_share_of_its_relay() {
        let before = create_roster(9, 1);
        for weight in [1, 999, 1001, 4000, 1_000_000] {
            let (mut scaled, mut after, key) = (before.clone(), before.clone(), before.relays[0].key);
            scaled.relays.iter_mut().for_each(|relay| relay.weight = weight);
            after.relays[0].weight = weight;
            for name in list_names(2000) {
                let (old_homes, new_homes) = (list_homes(&before, &name), list_homes(&after, &name));
                assert_eq!(list_homes(&scaled, &name), old_homes);
                let (lighter, heavier) = if weight < 1000 { (new_homes, old_homes) } else { (old_homes, new_homes) };
                assert!(heavier.iter().all(|home| *home == key || lighter.contains(home)));
                assert!(heavier.contains(&key) || !lighter.contains(&key));
            }
        }
    }

    #[test]
    fn small_rosters_use_every_relay() {
        for relay_count in 1..=3 {
            assert_eq!(list_homes(&create_roster(relay_count, 2), &[7; 32]).len(), relay_count);
        }
    }

    #[test]
    fn a_reachable_home_is_active_in_every_view() {
        for zone_count in 1..=4 {
            let placement = create_placement(&create_roster(8, zone_count));
            for (name, mask) in list_names(2048).zip((0..=255_u8).cycle()) {
                let is_reachable = |id: RelayId| mask & (1 << id.0) != 0;
                let active = placement.select_relays(&name, is_reachable);
                assert_eq!(active.len(), mask.count_ones().min(3) as usize);
                let homes = placement.select_relays(&name, |_| true);
                assert!(homes.iter().all(|&home| active.contains(&home) == is_reachable(home)));
            }
        }
    }

    #[test]
    fn a_set_can_hold_all_copies_exactly_if_some_tangle_has_its_homes_there() {
        for (zone_count, mask) in (1..=4).flat_map(|count| (0..64_u8).map(move |mask| (count, mask))) {
            let roster = create_roster(6, zone_count);
            let keys: Vec<_> = (0..6).filter(|bit| mask & (1 << bit) != 0).map(|bit| roster.relays[bit].key).collect();
            let expected = list_names(500).any(|name| list_homes(&roster, &name).iter().all(|key| keys.contains(key)));
            assert_eq!(
                can_hold_all_copies(&roster, |relay| keys.contains(&relay.key)),
                expected,
                "{zone_count} {mask}"
            );
        }
    }

    #[test]
    fn a_roster_change_moves_only_the_share_of_the_changed_relay() {
        let (small, mut large) = (create_roster(8, 1), create_roster(9, 1));
        let added_key = large.relays[8].key;
        let mut moved_count = 0;
        for name in list_names(9000) {
            let (before, after) = (list_homes(&small, &name), list_homes(&large, &name));
            assert!(after.iter().all(|key| *key == added_key || before.contains(key)));
            moved_count += usize::from(after.contains(&added_key));
        }
        assert!((2800..3200).contains(&moved_count), "{moved_count}");
        large.relays[8].is_draining = true;
        assert!(list_names(100).all(|name| list_homes(&small, &name) == list_homes(&large, &name)));
    }
}
