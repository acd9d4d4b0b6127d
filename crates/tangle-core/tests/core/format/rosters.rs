//! Roster format 2: its bytes, its keys, and the order of rosters.

use data_encoding::HEXLOWER;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tangle_core::*;

use super::samples::create_key;

fn create_relay(seed: u8) -> RelayInfo {
    RelayInfo::new(create_key(seed).public_key(), format!("relay{seed}.example:4000"), format!("zone {}", seed % 2))
}

/// Returns the successor of `roster` in which the key with the seed `signer` has named the keys with the other seeds.
fn change_keys(roster: &Roster, signer: u8, (operator, backup): (u8, u8)) -> Roster {
    let [operator_key, backup_key] = [operator, backup].map(|seed| create_key(seed).public_key());
    let keys = OperatorKeys { operator_key, backup_key: Some(backup_key) };
    let mut successor = roster.create_successor(roster.relays.clone());
    let change = KeyChange::sign(roster.get_key_changes(), keys, &create_key(signer));
    successor.extension.as_mut().unwrap().key_changes.push(change);
    successor
}

/// The network key has the seed 1, the backup key 2 and the present operator key 3.
fn create_sample() -> SignedRoster {
    let first = Roster::new(1, [10, 11, 12].map(create_relay).into());
    let mut roster = first.create_successor(vec![create_relay(10), RelayInfo { weight: 4000, ..create_relay(11) }]);
    roster.extension.as_mut().unwrap().status_keys.push(create_key(4).public_key());
    let roster = change_keys(&change_keys(&roster, 1, (1, 2)), 2, (3, 2));
    SignedRoster::sign_with_keys(roster, &create_key(3), &create_key(1)).unwrap()
}

#[test]
fn signing_and_encoding_reproduce_the_roster_fixture() {
    let signed = create_sample();
    let [bytes, summary] = [&signed, &signed.create_summary()].map(|roster| postcard::to_stdvec(roster).unwrap());
    let actual = json!({
        "roster": signed, "hash": signed.roster.compute_hash(),
        "bytes": HEXLOWER.encode(&bytes), "summary_bytes": HEXLOWER.encode(&summary),
    });
    let fixture: serde_json::Value = serde_json::from_str(include_str!("../../fixtures/roster-v2.json")).unwrap();
    assert!(actual == fixture, "actual vectors:\n{actual:#}");
    assert_eq!(postcard::from_bytes(&bytes).as_ref(), Ok(&signed));
    assert_eq!(serde_json::from_value::<SignedRoster>(fixture["roster"].clone()).unwrap(), signed);
}

#[test]
fn no_changed_byte_of_a_roster_verifies() {
    let (signed, network_key) = (create_sample(), create_key(1).public_key());
    assert!(signed.verify(&network_key).is_ok());
    let bytes = postcard::to_stdvec(&signed).unwrap();
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        let decoded = postcard::from_bytes::<SignedRoster>(&changed);
        assert!(!decoded.is_ok_and(|found| found.verify(&network_key).is_ok()), "byte {index}");
    }
    let mut unweighted = SignedRoster::sign(Roster::new(1, vec![create_relay(10)]), &create_key(1)).unwrap();
    unweighted.roster.relays[0].weight = 7;
    assert_eq!(unweighted.verify(&network_key), Err(RosterError::InvalidWeight(7)));
}

#[test]
fn a_summary_has_format_1_and_is_signed_by_the_network_key() {
    let signed = create_sample();
    let summary = signed.create_summary();
    let roster = summary.verify(&create_key(1).public_key()).unwrap();
    assert!(roster.extension.is_none() && roster.is_summary() && !signed.roster.is_summary());
    let list_addresses =
        |roster: &Roster| Vec::from_iter(roster.relays.iter().map(|relay| (relay.key, relay.address.clone())));
    assert_eq!((roster.version, list_addresses(roster)), (4, list_addresses(&signed.roster)));
}

#[test]
fn only_present_keys_sign_and_only_the_backup_key_replaces_one() {
    let (present, network_key) = (create_sample().roster, create_key(1));
    let verify = |roster: &Roster, signer| {
        let signed = SignedRoster::sign_with_keys(roster.clone(), &create_key(signer), &network_key).unwrap();
        signed.verify(&network_key.public_key()).is_ok()
    };
    assert_eq!([1, 2, 3, 4].map(|signer| verify(&present, signer)), [false, true, true, false]);
    assert_eq!(
        [1, 2, 3, 4].map(|signer| verify(&change_keys(&present, signer, (5, 2)), 5)),
        [false, true, false, false]
    );
    // The network key can start another chain, which no node with the present one takes.
    let forged = change_keys(&Roster::new(9, present.relays.clone()), 1, (5, 6));
    assert!(verify(&forged, 5) && !forged.has_key_changes_of(&present));
}

#[test]
fn a_replaced_key_signs_no_version_in_the_range_of_its_replacement() {
    let (present, network_key) = (create_sample().roster, create_key(1));
    let sign_version = |roster: &Roster, version, signer| {
        SignedRoster::sign_with_keys(Roster { version, ..roster.clone() }, &create_key(signer), &network_key)
    };
    let replacement = change_keys(&present, 2, (5, 2));
    let first_version = replacement.get_version_range().start;
    let signed = sign_version(&replacement, first_version, 5).unwrap();
    assert!(signed.verify(&network_key.public_key()).is_ok());
    assert!(signed.create_summary().verify(&network_key.public_key()).is_ok());

    let mut forged = sign_version(&present, first_version - 1, 3).unwrap();
    assert!(forged.verify(&network_key.public_key()).is_ok());
    for version in [first_version, u64::MAX] {
        forged.roster.version = version;
        let expected = tangle_core::RosterError::VersionTooHigh { version, end: first_version };
        assert_eq!(forged.verify(&network_key.public_key()), Err(expected));
    }
}

/// Adds or removes a random relay. An added one has the next of `seeds`.
fn change_relays(roster: &Roster, seeds: &mut std::ops::RangeFrom<u8>, rng: &mut impl Rng) -> Roster {
    let mut relays = roster.relays.clone();
    match relays.len() > 1 && rng.random_ratio(1, 4) {
        true => drop(relays.remove(rng.random_range(0..relays.len()))),
        false => relays.extend(seeds.next().map(create_relay)),
    }
    roster.create_successor(relays)
}

#[test]
fn descendants_have_all_changes_and_forks_merge_unless_one_lists_a_removed_relay() {
    let mut merged_count = 0;
    for seed in 0..200 {
        let (mut rng, mut seeds) = (rand_chacha::ChaCha8Rng::seed_from_u64(seed), 20..);
        let base = change_relays(&Roster::new(1, [10, 11, 12].map(create_relay).into()), &mut seeds, &mut rng);
        let [left, right] = [(); 2].map(|()| {
            (0..rng.random_range(1..5)).fold(base.clone(), |roster, _| {
                let successor = change_relays(&roster, &mut seeds, &mut rng);
                assert!(successor.is_successor_of(&roster) && !roster.has_relay_changes_of(&successor));
                assert!(successor.has_relay_changes_of(&roster) && successor.has_relay_changes_of(&base));
                successor
            })
        });
        let has_conflict = base.relays.iter().any(|relay| left.find_relay(&relay.key) != right.find_relay(&relay.key));
        let merged = left.merge_forks(std::slice::from_ref(&right));
        assert_eq!(merged.is_none(), has_conflict, "seed {seed}");
        let Some(merged) = merged else { continue };
        let is_listed = |relay: &RelayInfo| left.relays.contains(relay) || right.relays.contains(relay);
        assert!(merged.version > left.version.max(right.version) && merged.relays.iter().all(is_listed));
        assert!(left.relays.iter().chain(&right.relays).all(|relay| merged.relays.contains(relay)));
        merged_count += 1;
    }
    assert!((20..180).contains(&merged_count), "{merged_count}");
}

#[test]
fn a_roster_that_has_dropped_old_removals_still_follows_its_ancestors() {
    let first = Roster::new(1, vec![RelayInfo { weight: 1, ..create_relay(10) }]);
    let last = (0..=limits::MAX_REMOVED_RELAYS).fold(first.clone(), |roster, index| {
        let key = PublicKey(blake3::hash(&index.to_le_bytes()).into());
        roster.create_successor(vec![RelayInfo::new(key, String::new(), String::new())])
    });
    assert_eq!(last.get_removed_keys().len(), limits::MAX_REMOVED_RELAYS);
    assert!(!last.get_removed_keys().contains(&first.relays[0].key) && last.has_relay_changes_of(&first));
}
