//! After any pass of `network status --wait` or of a drain, the loss of a disk loses nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use tangle_core::TangleId;
use tangle_relay::operator::{NetworkStatus, RelayReport, StopBlocker};
use tangle_relay::{Decision, PolicyList, RelayNode};

use crate::fleet::{Fleet, create_key};
use crate::mailboxes::put_message;

/// Enough for several pages of a pull.
const DECISION_COUNT: u32 = 3000;

/// The values that exist nowhere but on the relays. `NetworkStatus::find_stop_blocker` must wait for their copies.
const REPLICATED_PREFIXES: &[&str] = &["relay/decision/", "relay/journal/", "relay/mailbox/", "relay/sponsors/"];
/// The values that describe only one store, or that a relay derives from its posts or gets with its first connection.
const LOCAL_PREFIXES: &[&str] = &[
    "relay/absent_relays",
    "relay/author_scan",
    "relay/authors/",
    "relay/carried-",
    "relay/complete_view",
    "relay/copied_sources",
    "relay/fleet_log",
    "relay/key-storage/",
    "relay/ledger/",
    "relay/lost_run",
    "relay/min_roster_version",
    "relay/origin",
    "relay/policy/",
    "relay/progress/",
    "relay/recorded_adoption",
    "relay/revoked_keys/",
    "relay/roster",
    "relay/run_file",
    "relay/runs",
    "relay/storage/",
];

/// What one relay of three stores.
#[derive(Debug, PartialEq)]
struct StoredState {
    post_counts: BTreeSet<(TangleId, u32)>,
    decision_count: u64,
    sponsored_count: u64,
    table_digest: u64,
    mailbox_message_count: usize,
}

impl Fleet {
    fn query_network_status(&mut self) -> NetworkStatus {
        let roster = self.roster.roster.clone();
        let reports = roster.relays.iter().map(|relay| {
            let index = self.keys.iter().position(|key| *key == relay.key).unwrap();
            let status = self.network.is_running(self.hosts[index]).then(|| self.get_status(index));
            RelayReport { relay: relay.clone(), status, error: None }
        });
        NetworkStatus::from_reports(&roster, reports.collect())
    }

    #[track_caller]
    fn wait_for_status_pass(&mut self) {
        self.wait_until(|fleet| fleet.query_network_status().is_fully_replicated);
    }

    fn read_stored_state(&mut self, index: usize) -> StoredState {
        let (status, store) = (self.get_status(index), self.get_node(index).get_store());
        for (key, _) in store.list_values(b"relay/") {
            assert!(
                REPLICATED_PREFIXES.iter().chain(LOCAL_PREFIXES).any(|prefix| key.starts_with(prefix.as_bytes())),
                "add {} to LOCAL_PREFIXES, or to REPLICATED_PREFIXES, StoredState and NetworkStatus::find_stop_blocker",
                key.escape_ascii()
            );
        }
        StoredState {
            post_counts: store.list_tangles().into_iter().map(|id| (id, store.get_committed_log(&id).len())).collect(),
            decision_count: status.policy.decision_count,
            sponsored_count: status.policy.sponsored_count,
            table_digest: status.policy.digest,
            mailbox_message_count: store.list_values(b"relay/mailbox/").len(),
        }
    }
}

/// Starts three relays with posts, decisions, sponsors and a mailbox message, and without a connected device.
fn start_filled_fleet() -> (Fleet, StoredState) {
    let mut fleet = Fleet::start_with_run_files(3);
    let founder = fleet.start_founder();
    let [first, second] = [(); 2].map(|()| fleet.start_invitee(founder));
    // Each has a second granter, whom a relay without the sponsors' table would make the sponsor.
    for (admin, member) in [(first, second), (second, first)] {
        let contact = fleet.get_device(member.0).get_status().contact.parse().unwrap();
        let role = tangle_core::Role::Writer;
        fleet.call_device(admin.0, |node, now| node.grant_role(now, admin.1, vec![contact], role)).unwrap();
        fleet.wait_until_saved(admin.0);
    }
    let sign_decision = |number: u32| {
        let id = TangleId::from_bytes(blake3::hash(&number.to_le_bytes()).into());
        Decision::new(&fleet.roster, (PolicyList::BlockedIdentities, id), 1, true).sign(&create_key(2, 0))
    };
    let records = Vec::from_iter((0..DECISION_COUNT).flat_map(sign_decision));
    fleet.network.call_node(fleet.hosts[0], |node: &mut RelayNode, now, io| node.offer_decisions(now, io, &records));
    [founder, first, second].into_iter().for_each(|(device, _)| fleet.set_online(device, false));
    put_message(&mut fleet);
    fleet.wait_for_status_pass();
    let state = fleet.read_stored_state(0);
    assert_eq!((state.decision_count, state.sponsored_count), (u64::from(DECISION_COUNT) + 1, 2));
    assert!(state.mailbox_message_count > 0);
    (fleet, state)
}

#[test]
fn a_relay_has_everything_when_the_status_passes_after_its_disk_replacement() {
    let ((mut fleet, expected), mut rng) = (start_filled_fleet(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    for round in 0..9 {
        let index = round % 3;
        fleet.wipe_relay(index);
        fleet.network.run_for(Duration::from_millis(rng.random_range(0..300)));
        fleet.start_relay(index);
        fleet.network.set_disk_delay(fleet.hosts[index], Duration::from_millis(rng.random_range(0..100)));
        fleet.wait_for_status_pass();
        // Only what is durable counts.
        fleet.kill_relay(index);
        fleet.start_relay(index);
        assert_eq!(fleet.read_stored_state(index), expected, "round {round}");
        fleet.wait_for_status_pass();
    }
}

#[test]
fn replacing_all_relays_by_drains_keeps_everything() {
    let (mut fleet, expected) = start_filled_fleet();
    let added = [(); 3].map(|()| fleet.add_relay());
    (0..3).for_each(|index| fleet.drain_relay(index));
    fleet.network.run_for(Duration::from_millis(1));
    for index in 0..3 {
        let is_removable = |fleet: &mut Fleet| {
            let status = fleet.query_network_status();
            status.find_removal_blocker(status.find_report(&fleet.keys[index]).unwrap()).is_none()
        };
        fleet.wait_until(is_removable);
        fleet.remove_relay(index);
        fleet.wipe_relay(index);
    }
    fleet.wait_for_status_pass();
    added.into_iter().for_each(|index| assert_eq!(fleet.read_stored_state(index), expected));
}

#[test]
fn a_drain_without_posts_waits_for_two_copies_of_the_tables() {
    let mut fleet = Fleet::start(3);
    let added = [(); 2].map(|()| fleet.add_stopped_relay(&[0, 1, 2]));
    (0..3).for_each(|index| fleet.drain_relay(index));
    let find_blocker = |fleet: &mut Fleet| {
        let status = fleet.query_network_status();
        status.find_removal_blocker(&status.relays[0])
    };
    fleet.start_relay(added[0]);
    fleet.assert_during(Duration::from_secs(5), |fleet| find_blocker(fleet) == Some(StopBlocker::TableCopies));
    fleet.start_relay(added[1]);
    fleet.wait_until(|fleet| find_blocker(fleet).is_none());
}

#[test]
fn the_status_waits_for_a_damped_relay() {
    let mut fleet = Fleet::start_with_run_files(3);
    fleet.fill_relays(3);
    for _ in 0..5 {
        fleet.wait_for_status_pass();
        assert!(fleet.get_status(0).fleet.unwrap().is_included);
        fleet.kill_and_exclude_relay(0);
        fleet.start_relay(0);
    }
    fleet.wait_until(|fleet| fleet.query_network_status().find_stop_blocker() == Some(StopBlocker::DampedRelay));
    fleet.wait_for_status_pass();
    assert!(fleet.get_status(0).fleet.unwrap().is_included);
}
