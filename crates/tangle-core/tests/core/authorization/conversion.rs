//! A seeded model of [`ConversionPlan`]: three partitions change roles in either tangle of a converted feed, and exchange one
//! tangle at a time. A failure names its seed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::*;

use super::support::{Device, Peer, Person, create_revoke};

const SEED_COUNT: u64 = 250;
const STEP_COUNT: usize = 30;
const MAX_ROUND_COUNT: usize = 8;
const ROLES: [Role; 3] = [Role::Reader, Role::Writer, Role::Admin];

/// The predecessor and the successor in one partition.
type Replica = [Peer; 2];

fn compute_plan([old, new]: &Replica, device: &Device) -> ConversionPlan {
    ConversionPlan::compute(&old.feed.summarize_roles(), &new.feed.summarize_roles(), (device.identity, device.key()))
}

/// Returns whether `device` has signed a post.
fn sign_copies(peer: &mut Peer, device: &Device, RoleCopies { grants, removals }: RoleCopies) -> bool {
    let posts =
        Vec::from_iter(grants.iter().flat_map(|copy| peer.logs[&copy.identity].list_identity_posts(&copy.identity)));
    let composition = peer.compose(device, |composer, feed| match (&grants[..], &removals[..]) {
        ([], []) => None,
        ([], _) => composer.compose_removal_copies(feed, &removals, &BTreeSet::new()).ok(),
        _ => composer.compose_grant_copies(feed, &grants, &posts).ok(),
    });
    composition.map(|composition| peer.insert_valid(composition)).is_some()
}

/// Signs the plans of `devices` until all are empty.
fn apply_plans(replica: &mut Replica, devices: &[&Device], seed: u64) {
    for _ in 0..MAX_ROUND_COUNT {
        let mut has_signed = false;
        for device in devices {
            let plan = compute_plan(replica, device);
            has_signed |= sign_copies(&mut replica[1], device, plan.successor)
                || sign_copies(&mut replica[0], device, plan.predecessor);
        }
        if !has_signed {
            return;
        }
    }
    panic!("seed {seed}: the devices still sign copies after {MAX_ROUND_COUNT} rounds");
}

fn sign_successor(old: &mut Peer, owner: &Device) -> Peer {
    let terms = RootTerms { is_public: false, format: PostFormat::V2, predecessor: Some(old.feed.tangle()) };
    let mut new = old.fork();
    let root = new.compose(owner, |composer, _| composer.compose_root(terms, Bytes::new())).unwrap();
    (new.feed, new.posts) = (Graph::new(root.tangle), Vec::new());
    new.insert_valid(root);
    let grants = old.feed.summarize_roles().list_first_copies();
    sign_copies(&mut new, owner, RoleCopies { grants, removals: Vec::new() });
    new
}

struct History {
    /// It has the posts of all partitions, and no plan has run on their union.
    replica: Replica,
    owner: Person,
    people: Vec<Person>,
    /// The highest role that a command has granted to each person.
    requested_roles: BTreeMap<IdentityId, Role>,
}

impl History {
    fn generate(seed: u64) -> Self {
        let ((mut old, owner), rng) = (Peer::new(seed), &mut ChaCha8Rng::seed_from_u64(!seed));
        let people = Vec::from_iter((0..5).map(|_| old.create_person()));
        let mut requested_roles = BTreeMap::new();
        for (person, role) in std::iter::zip(&people, [Role::Admin, Role::Admin, Role::Writer, Role::Writer]) {
            old.grant_role(&owner.phone, person.identity, role).unwrap();
            requested_roles.insert(person.identity, role);
        }
        let new = sign_successor(&mut old, &owner.phone);
        let mut replica = [old, new];
        let mut partitions = [(); 3].map(|()| replica.each_mut().map(Peer::fork));
        let devices = [&owner.phone, &owner.laptop, &people[0].phone, &people[1].phone, &people[2].phone];
        for _ in 0..STEP_COUNT {
            // A device stays in one partition, as its posts do.
            let (device_index, side) = (rng.random_range(0..devices.len()), rng.random_range(0..2));
            let (device, index) = (devices[device_index], device_index % partitions.len());
            let (subject, role) = (people.choose(rng).unwrap().identity, *ROLES.choose(rng).unwrap());
            let other = partitions[(index + rng.random_range(1..3)) % 3][side].clone();
            let partition = &mut partitions[index];
            match rng.random_range(0..12) {
                0..4 if partition[side].grant_role(device, subject, role).is_ok() => {
                    let highest_role = requested_roles.entry(subject).or_insert(role);
                    *highest_role = role.max(*highest_role);
                }
                4..6 => _ = partition[side].post(device, create_revoke(subject)),
                6..9 => apply_plans(partition, &[device], seed),
                _ => partition[side].receive_from(&other),
            }
        }
        for partition in &partitions {
            (0..2).for_each(|side| replica[side].receive_from(&partition[side]));
        }
        Self { replica, owner, people, requested_roles }
    }

    fn apply_all_plans(&mut self, seed: u64) {
        let devices = [&self.owner.phone, &self.owner.laptop].into_iter();
        let devices = Vec::from_iter(devices.chain(self.people.iter().map(|person| &person.phone)));
        apply_plans(&mut self.replica, &devices, seed);
    }

    fn get_roles(&self, identity: &IdentityId) -> [Option<Role>; 2] {
        self.replica.each_ref().map(|peer| peer.feed.get_role(identity))
    }
}

#[test]
fn roles_become_equal_or_reported_and_exceed_no_command() {
    for seed in 0..SEED_COUNT {
        let mut history = History::generate(seed);
        history.apply_all_plans(seed);
        let unconfirmed_members = compute_plan(&history.replica, &history.owner.phone).unconfirmed_members;
        for Person { identity, .. } in &history.people {
            let roles = history.get_roles(identity);
            assert!(roles[0] == roles[1] || unconfirmed_members.contains(identity), "seed {seed}: {roles:?}");
            assert!(roles[0].max(roles[1]) <= history.requested_roles.get(identity).copied(), "seed {seed}: {roles:?}");
        }
    }
}

/// Release 5e1c89f8 signs a removal only in the successor, as does an admin without seniority in the predecessor.
#[test]
fn a_removal_in_the_successor_ends_all_grants_of_the_predecessor() {
    for seed in 0..SEED_COUNT {
        let mut history = History::generate(seed);
        history.apply_all_plans(seed);
        let subject = history.people[seed as usize % history.people.len()].identity;
        if history.replica[1].post(&history.owner.phone, create_revoke(subject)).is_ok() {
            history.apply_all_plans(seed);
            assert_eq!(history.get_roles(&subject), [None; 2], "seed {seed}");
        }
    }
}
