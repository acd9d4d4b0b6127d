//! An attacker who signs random posts, on random ancestors, with every key that it has.

use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::*;

use super::support::{Device, Peer, Person};

pub struct Scenario {
    pub peer: Peer,
    pub owner: Person,
    /// The members other than the owner whose device keys are stolen, with their roles.
    pub victims: Vec<(Person, Role)>,
    /// The stolen keys, all keys of the dishonest people, and the keys that any of those added.
    pub attacker_devices: Vec<Device>,
}

impl Scenario {
    pub fn new(seed: u64) -> Self {
        let (mut peer, owner) = Peer::new(seed);
        let [victims, dishonest] =
            [(); 2].map(|()| [Role::Admin, Role::Writer].map(|role| (peer.add_member(&owner.phone, role).0, role)));
        let strangers = [peer.create_person(), peer.create_person()];
        let stolen =
            victims.iter().map(|(person, _)| person).chain([&owner]).flat_map(|person| [&person.phone, &person.laptop]);
        let accomplices = dishonest.iter().map(|(person, _)| person).chain(&strangers);
        let attacker_devices =
            stolen.chain(accomplices.flat_map(|person| [&person.recovery, &person.phone])).cloned().collect();
        Self { peer, owner, victims: victims.into(), attacker_devices }
    }

    /// Signs and inserts one post, which may be invalid.
    pub fn add_attacker_post(&mut self) -> VerifiedPost {
        let device = self.attacker_devices.choose(&mut self.peer.rng).unwrap().clone();
        if self.peer.rng.random_bool(0.25) { self.add_identity_post(&device) } else { self.add_feed_post(&device) }
    }

    fn add_identity_post(&mut self, device: &Device) -> VerifiedPost {
        let peer = &mut self.peer;
        let parents = sample_ancestors(&peer.logs[&device.identity], device.key_proof, &mut peer.rng);
        let (new_key, kind) = if peer.rng.random_bool(0.7) {
            let level = *[KeyLevel::App, KeyLevel::Standard, KeyLevel::Manage].choose(&mut peer.rng).unwrap();
            let (key, kind) = peer.create_add_key(
                device,
                level,
                Vec::from_iter((level == KeyLevel::App).then(|| peer.feed.tangle())),
            );
            (Some(key), kind)
        } else {
            let keys = peer.logs[&device.identity].list_keys(&device.identity);
            (None, Kind::RevokeKey { keys: vec![keys.choose(&mut peer.rng).unwrap().key] })
        };
        let post = peer.forge_post(device, kind, None, &parents, &[]);
        let is_valid = !peer.logs.get_mut(&device.identity).unwrap().insert(vec![post.clone()]).appended.is_empty();
        if let Some(secret_key) = new_key.filter(|_| is_valid) {
            self.attacker_devices.push(Device { identity: device.identity, secret_key, key_proof: post.id() });
        }
        post
    }

    fn add_feed_post(&mut self, device: &Device) -> VerifiedPost {
        let peer = &mut self.peer;
        let identities: Vec<IdentityId> = peer.logs.keys().copied().collect();
        let subject = *identities.choose(&mut peer.rng).unwrap();
        let role = *[Role::Reader, Role::Writer, Role::Admin, Role::Admin].choose(&mut peer.rng).unwrap();
        let kind = match peer.rng.random_range(0..10) {
            0..4 => Kind::Grant { identities: vec![subject], role },
            4 => Kind::Revoke { identities: vec![subject], kept_role: Some(role).filter(|&role| role < Role::Admin) },
            5 => Kind::KeyNotice,
            _ => Kind::Content,
        };
        let role_proof =
            list_role_proofs(&peer.feed, device.identity).choose(&mut peer.rng).copied().unwrap_or(peer.feed.tangle());
        let parents = sample_ancestors(&peer.feed, role_proof, &mut peer.rng);
        let links = sample_ancestors(&peer.logs[&device.identity], device.key_proof, &mut peer.rng);
        let post = peer.forge_post(device, kind, Some(role_proof), &parents, &links);
        let posts = [peer.logs[&device.identity].list_identity_posts(&device.identity), vec![post.clone()]].concat();
        peer.posts.extend(posts.iter().filter(|post| !peer.feed.contains(&post.id())).cloned());
        peer.feed.insert(posts);
        post
    }
}

/// Returns a feed of `post_count` content posts. Most follow a few recent posts, and some an old one with an old time.
pub fn generate_conversation(seed: u64, post_count: usize) -> Peer {
    let (mut peer, owner) = Peer::new(seed);
    let mut ids = vec![peer.feed.tangle()];
    for _ in 0..post_count {
        let start = if peer.rng.random_bool(0.02) { 0 } else { ids.len().saturating_sub(4) };
        let mut parents: Vec<PostId> = ids[start..].choose_multiple(&mut peer.rng, 2).copied().collect();
        if peer.rng.random_bool(0.1) {
            parents = peer.feed.list_heads().into_iter().map(|head| peer.feed.get_id(head)).collect();
        }
        peer.timestamp = 2000 + start as u64;
        let post = peer.forge_post(&owner.phone, Kind::Content, Some(ids[0]), &parents, &[]);
        ids.push(peer.insert_valid(Composition { tangle: ids[0], ids: vec![post.id()], posts: vec![post] }));
    }
    peer
}

/// Returns every post that grants `identity` a role, live or not.
pub fn list_role_proofs(feed: &Graph, identity: IdentityId) -> Vec<PostId> {
    let is_proof = |post: &&VerifiedPost| match post.kind() {
        Kind::Grant { identities, .. } => identities.contains(&identity),
        kind => matches!(kind, Kind::FeedRoot { .. }) && post.identity() == identity,
    };
    (0..feed.len()).filter_map(|index| feed.get_control_post(index)).filter(is_proof).map(|post| post.id()).collect()
}

/// Returns `proof` and up to two other posts of the graph's own tangle.
fn sample_ancestors(graph: &Graph, proof: PostId, rng: &mut impl Rng) -> Vec<PostId> {
    let candidates = graph.list_page_after(None, usize::MAX, PageFilter::AllKinds);
    let count = rng.random_range(0..3);
    let others = candidates.choose_multiple(rng, count).map(|&index| graph.get_id(index));
    others.filter(|id| *id != proof).chain([proof]).collect()
}
