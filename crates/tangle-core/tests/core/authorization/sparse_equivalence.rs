//! The same actions, with the same knowledge, build a feed of each format. A failure names its seed.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::*;

use super::support::{Device, Peer, Person, create_revoke};

const SEED_COUNT: u64 = 40;
const STEP_COUNT: u64 = 120;
const ROLES: [Role; 4] = [Role::Reader, Role::Writer, Role::Admin, Role::Admin];

/// One random history. Its choices do not depend on the format, and neither do its keys and identities.
struct History {
    /// A partition that stops receiving stands for a revoked key that signs on old parents.
    partitions: Vec<Peer>,
    people: Vec<Person>,
    devices: Vec<Device>,
    /// By step: the requested post, if the device has signed one.
    results: Vec<Option<PostId>>,
    /// The steps that signed a message or a change, with the step of the target.
    messages: Vec<(usize, Option<usize>)>,
    /// By grant: the announcement of its invite.
    invites: BTreeMap<PostId, PostId>,
}

impl History {
    fn generate(seed: u64, format: PostFormat) -> Self {
        let ((mut peer, owner), rng) = (Peer::with_format(seed, true, format), &mut ChaCha8Rng::seed_from_u64(!seed));
        let mut people = vec![owner.clone()];
        for role in [Role::Admin, Role::Admin, Role::Writer, Role::Writer, Role::Writer, Role::Reader] {
            peer.rng = ChaCha8Rng::from_rng(rng);
            people.push(peer.add_member(&owner.phone, role).0);
        }
        let devices = people.iter().flat_map(|person| [person.phone.clone(), person.laptop.clone()]).collect();
        let (results, messages, invites) = Default::default();
        let mut history = Self { partitions: vec![peer; 4], people, devices, results, messages, invites };
        for step in 0..STEP_COUNT {
            let result = history.apply_random_action(step, rng);
            history.results.push(result);
        }
        let (merged, others) = history.partitions.split_first_mut().unwrap();
        others.iter().for_each(|other| merged.receive_from(other));
        (merged.rng, merged.timestamp) = (ChaCha8Rng::from_rng(rng), (STEP_COUNT + 10) * 1000);
        history
    }

    fn apply_random_action(&mut self, step: u64, rng: &mut ChaCha8Rng) -> Option<PostId> {
        let (index, source) = (rng.random_range(0..4), self.partitions[rng.random_range(0..4)].clone());
        let (device, inviter) = (self.devices.choose(rng)?.clone(), self.devices.choose(rng)?.clone());
        let (subject, role) = (self.people[1..].choose(rng)?.identity, *ROLES.choose(rng)?);
        let own_devices = Vec::from_iter(self.devices.iter().filter(|other| other.identity == device.identity));
        let own_key = own_devices.choose(rng)?.key();
        let (choice, target) =
            (rng.random_range(0..20), self.messages.choose(rng).map(|(step, target)| target.unwrap_or(*step)));
        let peer = &mut self.partitions[index];
        (peer.rng, peer.timestamp) = (ChaCha8Rng::from_rng(rng), (step + 10) * 1000);
        match choice {
            0..3 => peer.grant_role(&device, subject, role).ok(),
            3 if peer.feed.get_role(&inviter.identity) >= Some(Role::Admin) => {
                let invite = peer.post(&inviter, Kind::Merge).ok()?;
                peer.grant_role(&device, subject, role).ok().inspect(|grant| _ = self.invites.insert(*grant, invite))
            }
            4 | 5 => peer.post(&device, create_revoke(subject)).ok(),
            6 => {
                peer.post_in_identity_log(&device, Kind::RevokeKey { keys: vec![own_key] }).ok()?;
                peer.post(&device, Kind::KeyNotice).ok()
            }
            7 => {
                let (secret_key, kind) = peer.create_add_key(&device, KeyLevel::Manage, Vec::new());
                let key_proof = peer.post_in_identity_log(&device, kind).ok()?;
                self.devices.push(Device { secret_key, key_proof, ..device });
                Some(key_proof)
            }
            8..12 => peer.post(&device, Kind::Content).ok().inspect(|_| self.messages.push((step as usize, None))),
            12 | 13 => {
                let id = self.results[target?].filter(|id| peer.feed.contains(id))?;
                let body = ChangeBody { kind: ChangeKind::Hide, target: id, legacy_text: None }.encode();
                let parents = [peer.get_index(id)];
                let change =
                    peer.compose(&device, |composer, feed| composer.compose_merge(feed, body, &parents)).ok()?;
                self.messages.push((step as usize, target));
                Some(peer.insert_valid(change))
            }
            14 if peer.feed.format() == PostFormat::V2 => {
                let summary = peer.compose(&device, |composer, feed| composer.compose_summary(feed)).ok()?;
                (!summary.ids.is_empty()).then(|| peer.insert_valid(summary));
                None
            }
            15.. if index < 3 || step < STEP_COUNT / 4 => {
                peer.receive_from(&source);
                None
            }
            _ => None,
        }
    }

    fn list_roles(&self) -> Vec<Option<Role>> {
        self.people.iter().map(|person| self.partitions[0].feed.get_role(&person.identity)).collect()
    }

    /// Tells whether the author of a message or change has the role for it and owes a key notice. Only format 1 labels such a post.
    fn awaits_notice(&self, &(step, target): &(usize, Option<usize>)) -> bool {
        let peer = &self.partitions[0];
        let author = peer.feed.get_author(peer.get_index(self.results[step].unwrap())).0;
        peer.feed.get_role(&author) >= Some(target.map_or(Role::Writer, |_| Role::Reader))
            && !peer.feed.list_due_key_notices(&peer.logs[&author]).is_empty()
    }

    fn list_labelled_steps(&self, messages: &[(usize, Option<usize>)]) -> Vec<usize> {
        let peer = &self.partitions[0];
        let is_labelled = |&&(step, target): &&(usize, Option<usize>)| {
            let role = target.map_or(Role::Writer, |_| Role::Reader);
            peer.feed.is_concurrent_with_loss_of_role(peer.get_index(self.results[step].unwrap()), role)
        };
        messages.iter().filter(is_labelled).map(|(step, _)| *step).collect()
    }

    /// Returns what a cascade of `person` against `keys` and `admins` reports and offers, without the IDs of posts.
    fn describe_cascade(&self, person: &Person, keys: Vec<PublicKey>, admins: Vec<IdentityId>) -> BTreeSet<String> {
        let (peer, identity, signer) = (&self.partitions[0], person.identity, person.phone.key());
        let request = CascadeRecord {
            id: PostId([0; 32]),
            identity,
            signer,
            keys,
            admins,
            endorsed_ids: Vec::new(),
            is_local: true,
        };
        let invited_grants =
            &self.invites.iter().map(|(grant, invite)| (peer.get_index(*grant), peer.get_index(*invite))).collect();
        let inputs =
            CascadeInputs { invited_grants, request: Some(&request), ..CascadeInputs::new(&peer.logs[&identity]) };
        let plan = peer.feed.plan_cascades(inputs);
        let additions = plan.list_additions().into_iter().map(|addition| format!("addition {addition:?}"));
        let former =
            plan.list_former_members().into_iter().map(|grant| format!("former {} {}", grant.identity, grant.role));
        let lapses = plan.list_lapsed_grants().into_iter().map(|grant| {
            format!("lapse {:?}", (grant.identity, grant.role, grant.issuer_key, grant.is_suspect, grant.cause))
        });
        additions.chain(former).chain(lapses).collect()
    }

    fn describe_cascades(&self) -> Vec<BTreeSet<String>> {
        let by_key =
            self.people.iter().map(|person| self.describe_cascade(person, vec![person.laptop.key()], Vec::new()));
        let by_admin = self.people[1..]
            .iter()
            .map(|admin| self.describe_cascade(&self.people[0], Vec::new(), vec![admin.identity]));
        by_key.chain(by_admin).collect()
    }
}

#[test]
fn a_sparse_feed_has_the_rights_roles_labels_and_cascades_of_a_feed_of_format_1() {
    let seed_count = std::env::var("FORMAT2_SEED_COUNT").map_or(SEED_COUNT, |count| count.parse().unwrap());
    let (mut label_count, mut report_count) = (0, 0);
    for seed in 0..seed_count {
        let histories = [PostFormat::V1, PostFormat::V2].map(|format| History::generate(seed, format));
        let [dense, sparse] = histories.each_ref();
        let list_outcomes = |history: &History| Vec::from_iter(history.results.iter().map(Option::is_some));
        assert_eq!(list_outcomes(sparse), list_outcomes(dense), "seed {seed}");
        assert_eq!(sparse.list_roles(), dense.list_roles(), "seed {seed}");
        let messages = Vec::from_iter(sparse.messages.iter().copied().filter(|message| !sparse.awaits_notice(message)));
        assert_eq!(sparse.list_labelled_steps(&messages), dense.list_labelled_steps(&messages), "seed {seed}");
        assert_eq!(sparse.describe_cascades(), dense.describe_cascades(), "seed {seed}");
        label_count += dense.list_labelled_steps(&messages).len();
        report_count += dense.describe_cascades().iter().flatten().count();
    }
    assert!(
        label_count > 20 && report_count > 100,
        "{label_count} labels and {report_count} report entries are too few"
    );
}
