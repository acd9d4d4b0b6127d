//! Seeded properties of [`Graph::plan_cascades`] over random thefts. A failure names its seed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::*;

use super::support::{Device, Peer, Person, create_revoke};

const SEED_COUNT: u64 = 150;
const ROLES: [Role; 4] = [Role::Reader, Role::Writer, Role::Admin, Role::Admin];

/// A feed in which three partitions have changed roles, and whose owner has then retired a key and run cascades against two.
struct Theft {
    peer: Peer,
    owner: Person,
    people: Vec<Person>,
    stolen_keys: Vec<PublicKey>,
    records: Vec<CascadeRecord>,
    /// By grant: the announcement of its invite.
    invites: BTreeMap<PostId, PostId>,
}

fn sign_record(peer: &mut Peer, signer: &Device, keys: Vec<PublicKey>, endorsed_ids: Vec<PostId>) -> CascadeRecord {
    let id = peer.post_in_identity_log(signer, Kind::IdentityMerge).unwrap();
    let (identity, signer) = (signer.identity, signer.key());
    CascadeRecord { id, identity, signer, keys, admins: Vec::new(), endorsed_ids, is_local: true }
}

impl Theft {
    fn new(seed: u64) -> Self {
        let ((mut peer, owner), rng) = (Peer::new(seed), &mut ChaCha8Rng::seed_from_u64(!seed));
        let [retired, first, second] = [(); 3].map(|()| peer.add_key(&owner.phone, KeyLevel::Manage, Vec::new()));
        let added = peer.add_key(&first, KeyLevel::Standard, Vec::new());
        let people = Vec::from_iter((0..7).map(|_| peer.create_person()));
        let owner_devices = [&owner.phone, &retired, &first, &second, &added];
        let devices = Vec::from_iter(owner_devices.into_iter().chain(people.iter().map(|person| &person.phone)));
        let (mut partitions, mut invites) = ([peer.fork(), peer.fork(), peer.fork()], BTreeMap::new());
        for _ in 0..60 {
            let (index, subject) = (rng.random_range(0..3), people.choose(rng).unwrap().identity);
            let (device, inviter, role) =
                (devices.choose(rng).unwrap(), devices.choose(rng).unwrap(), *ROLES.choose(rng).unwrap());
            let other = partitions[(index + 1) % 3].clone();
            let partition = &mut partitions[index];
            match rng.random_range(0..10) {
                0..4 => _ = partition.grant_role(device, subject, role),
                4 if partition.feed.get_role(&inviter.identity) >= Some(Role::Admin) => {
                    let invite = partition.post(inviter, Kind::Merge).unwrap();
                    invites.extend(partition.grant_role(device, subject, role).map(|grant| (grant, invite)));
                }
                5 => _ = partition.post(device, create_revoke(subject)),
                _ => partition.receive_from(&other),
            }
        }
        partitions.iter().for_each(|partition| peer.receive_from(partition));

        peer.revoke_key(&owner.phone, &retired);
        let mut records = vec![sign_record(&mut peer, &second, vec![retired.key()], Vec::new())];
        let endorsed_ids = vec![records[0].id];
        records.push(sign_record(&mut peer, &added, Vec::new(), endorsed_ids));
        for stolen in [&first, &second] {
            records.push(sign_record(&mut peer, &owner.phone, vec![stolen.key()], Vec::new()));
        }
        let stolen_keys = vec![first.key(), second.key(), added.key()];
        peer.post_in_identity_log(&owner.phone, Kind::RevokeKey { keys: stolen_keys.clone() }).unwrap();
        peer.post(&owner.phone, Kind::KeyNotice).unwrap();
        Self { peer, owner, people, stolen_keys, records, invites }
    }

    fn evaluate<T>(&self, feed: &Graph, records: &[CascadeRecord], read: impl Fn(&CascadePlan) -> T) -> T {
        let get_index = |id| feed.get_index(id).unwrap();
        let invited_grants =
            &self.invites.iter().map(|(grant, invite)| (get_index(grant), get_index(invite))).collect();
        let (identity_log, records) = (&self.peer.logs[&self.owner.identity], &Vec::from_iter(records));
        read(&feed.plan_cascades(CascadeInputs { records, invited_grants, ..CascadeInputs::new(identity_log) }))
    }

    fn list_due_removals(&self, feed: &Graph, records: &[CascadeRecord]) -> BTreeMap<IdentityId, Option<Role>> {
        let removals = self.evaluate(feed, records, |plan| plan.list_due_removals());
        removals.iter().map(|removal| (removal.identity, removal.kept_role)).collect()
    }

    fn sign_due_removals(&mut self) -> usize {
        let additions = self.evaluate(&self.peer.feed, &self.records, |plan| plan.list_due_removals());
        let removals = Vec::from_iter(additions.iter().map(|&Addition { identity, kept_role, cascade, .. }| Removal {
            identity,
            kept_role,
            cause: Some(RemovalCause::Addition(cascade)),
            source: None,
        }));
        if !removals.is_empty() {
            let composition =
                self.peer.compose(&self.owner.phone, |composer, feed| composer.compose_revocations(feed, &removals));
            self.peer.insert_valid(composition.unwrap());
        }
        removals.len()
    }

    /// Returns the entries, subjects and roles of the grants that have a chain from the owner without a stolen key, live or not.
    fn list_honest_grants(&self) -> Vec<(u32, IdentityId, Role)> {
        let (feed, mut grants) = (&self.peer.feed, Vec::<(u32, IdentityId, Role)>::new());
        for post in feed.iterate_control_posts(0..feed.len()) {
            let Kind::Grant { identities, role } = post.kind() else { continue };
            let is_honest = |id: &PostId| {
                let index = feed.get_index(id).unwrap();
                let (author, key) = feed.get_author(index);
                let is_proof = |&(grant, subject, role): &_| {
                    (subject, role) == (author, Role::Admin) && feed.is_in_past(grant, index)
                };
                !self.stolen_keys.contains(&key) && (author == self.owner.identity || grants.iter().any(is_proof))
            };
            if [post.id()].iter().chain(self.invites.get(&post.id())).all(is_honest) {
                grants.push((feed.get_index(&post.id()).unwrap(), identities[0], *role));
            }
        }
        grants
    }

    /// Returns the highest live role that the owner's phone has granted to `identity` without an invite.
    fn find_direct_role(&self, identity: &IdentityId) -> Option<Role> {
        let feed = &self.peer.feed;
        let roles = feed.list_role_changes(identity).into_iter().filter_map(|index| {
            let post = feed.get_control_post(index)?;
            let Kind::Grant { role, .. } = post.kind() else { return None };
            let is_direct = post.header().key == self.owner.phone.key() && !self.invites.contains_key(&post.id());
            (is_direct && feed.list_role_cancellers(identity, index).is_empty()).then_some(*role)
        });
        roles.max()
    }
}

#[test]
fn the_due_removals_end_exactly_the_roles_that_depend_on_a_stolen_key() {
    let (mut removal_count, mut restorable_count, mut suspect_count) = (0, 0, 0);
    for seed in 0..SEED_COUNT {
        let mut theft = Theft::new(seed);
        let direct_roles = Vec::from_iter(theft.people.iter().map(|person| theft.find_direct_role(&person.identity)));
        removal_count += theft.sign_due_removals();
        assert_eq!(theft.sign_due_removals(), 0, "seed {seed}: a second round has removals");

        let honest_grants = theft.list_honest_grants();
        let is_honest = |identity, role| honest_grants.iter().any(|grant| grant.1 == identity && grant.2 >= role);
        for (person, direct_role) in theft.people.iter().zip(direct_roles) {
            let role = theft.peer.feed.get_role(&person.identity);
            assert!(role >= direct_role, "seed {seed}: {role:?} is below the honest {direct_role:?}");
            assert!(role.is_none_or(|role| is_honest(person.identity, role)), "seed {seed}: {role:?} remains");
        }
        for grant in theft.evaluate(&theft.peer.feed, &theft.records, |plan| plan.list_lapsed_grants()) {
            assert!(grant.is_suspect || is_honest(grant.identity, grant.role), "seed {seed}: {grant:?} is offered");
            *if grant.is_suspect { &mut suspect_count } else { &mut restorable_count } += 1;
        }
    }
    let counts = [removal_count, restorable_count, suspect_count];
    assert!(counts.iter().all(|count| *count >= 10), "the scenarios have too few of a kind: {counts:?}");
}

#[test]
fn the_plan_is_independent_of_arrival_order_and_of_a_thiefs_records() {
    for seed in 0..SEED_COUNT {
        let mut theft = Theft::new(seed);
        for _ in 0..2 {
            let (mut posts, mut feed) = (theft.peer.posts.clone(), Graph::new(theft.peer.feed.tangle()));
            posts.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
            posts.into_iter().for_each(|post| _ = feed.insert(vec![post]));
            let expected = theft.list_due_removals(&theft.peer.feed, &theft.records);
            assert_eq!(theft.list_due_removals(&feed, &theft.records), expected, "seed {seed}");
            assert_eq!(theft.list_due_removals(&feed, &theft.records[2..]), expected, "seed {seed}");
            let [actual, expected] = [&feed, &theft.peer.feed].map(|feed| {
                let grants = theft.evaluate(feed, &theft.records, |plan| plan.list_lapsed_grants()).into_iter();
                BTreeSet::from_iter(
                    grants.map(|grant| (grant.identity, grant.grant, grant.is_suspect, grant.cause as u8)),
                )
            });
            assert_eq!(actual, expected, "seed {seed}");
            theft.sign_due_removals();
        }
    }
}

#[test]
fn a_removal_keeps_its_cause_in_a_short_copy() {
    let (mut peer, owner) = Peer::new(1);
    let (member, _) = peer.add_member(&owner.phone, Role::Writer);
    let cause = Some(RemovalCause::Addition(PostId([1; 32])));
    let removals = [Removal { cause, ..Removal::new(member.identity) }];
    peer.compose(&owner.phone, |composer, feed| composer.compose_content(feed, vec![Bytes::from_static(b"x")]))
        .map(|content| peer.insert_valid(content))
        .unwrap();
    let original = peer.compose(&owner.phone, |composer, feed| composer.compose_revocations(feed, &removals)).unwrap();
    let copy = peer.feed.compose_short_removals(&original, &|_| true, &owner.phone.secret_key).unwrap().unwrap();
    assert_ne!(copy.ids, original.ids);
    assert_eq!(RemovalCause::decode(copy.posts.last().unwrap()), cause);
}
