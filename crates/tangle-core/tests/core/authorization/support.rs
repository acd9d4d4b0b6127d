//! A feed with its members' identity logs, in which posts are composed honestly or forged by hand.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tangle_core::*;

#[derive(Clone)]
pub struct Device {
    pub identity: IdentityId,
    pub secret_key: SecretKey,
    pub key_proof: PostId,
}

impl Device {
    pub fn key(&self) -> PublicKey {
        self.secret_key.public_key()
    }
}

#[derive(Clone)]
pub struct Person {
    pub identity: IdentityId,
    pub recovery: Device,
    /// A `manage` key.
    pub phone: Device,
    /// A `standard` key that `phone` added.
    pub laptop: Device,
}

/// One peer's view. Clone it to model a peer that goes offline.
#[derive(Clone)]
pub struct Peer {
    pub feed: Graph,
    pub logs: BTreeMap<IdentityId, Graph>,
    /// Every post that was offered to `feed`.
    pub posts: Vec<VerifiedPost>,
    pub rng: ChaCha8Rng,
    pub timestamp: u64,
}

pub fn create_revoke(identity: IdentityId) -> Kind {
    Kind::Revoke { identities: vec![identity], kept_role: None }
}

impl Peer {
    /// Returns a peer with a new members-only feed, and the feed's owner.
    pub fn new(seed: u64) -> (Self, Person) {
        Self::with_feed(seed, false)
    }

    pub fn with_feed(seed: u64, is_public: bool) -> (Self, Person) {
        Self::with_format(seed, is_public, PostFormat::V1)
    }

    pub fn with_format(seed: u64, is_public: bool, format: PostFormat) -> (Self, Person) {
        let (feed, rng) = (Graph::new(PostId([0; 32])), ChaCha8Rng::seed_from_u64(seed));
        let mut peer = Self { feed, logs: BTreeMap::new(), posts: Vec::new(), rng, timestamp: 1000 };
        let owner = peer.create_person();
        let root = peer
            .compose(&owner.phone, |composer, _| composer.compose_root_in_format(format, is_public, Bytes::new()))
            .unwrap();
        peer.feed = Graph::new(root.tangle);
        peer.insert_valid(root);
        (peer, owner)
    }

    pub fn create_person(&mut self) -> Person {
        let secret_key = SecretKey::generate(&mut self.rng);
        let root = create_identity_root(&secret_key);
        let identity = root.id();
        self.logs.entry(identity).or_insert_with(|| Graph::new(identity)).insert(vec![root]);
        let recovery = Device { identity, secret_key, key_proof: identity };
        let phone = self.add_key(&recovery, KeyLevel::Manage, Vec::new());
        let laptop = self.add_key(&phone, KeyLevel::Standard, Vec::new());
        Person { identity, recovery, phone, laptop }
    }

    /// Creates a person and grants `role` to it. Returns the person and the grant.
    pub fn add_member(&mut self, issuer: &Device, role: Role) -> (Person, PostId) {
        let person = self.create_person();
        let grant = self.grant_role(issuer, person.identity, role).unwrap();
        (person, grant)
    }

    pub fn create_add_key(&mut self, issuer: &Device, level: KeyLevel, scope: Vec<TangleId>) -> (SecretKey, Kind) {
        let secret_key = SecretKey::generate(&mut self.rng);
        let consent = sign_consent(&secret_key, &issuer.identity, &issuer.key(), level, &scope);
        let kind = Kind::AddKey { key: secret_key.public_key(), level, scope, consent };
        (secret_key, kind)
    }

    pub fn add_key(&mut self, issuer: &Device, level: KeyLevel, scope: Vec<TangleId>) -> Device {
        let (secret_key, kind) = self.create_add_key(issuer, level, scope);
        Device { identity: issuer.identity, secret_key, key_proof: self.post_in_identity_log(issuer, kind).unwrap() }
    }

    pub fn revoke_key(&mut self, revoker: &Device, subject: &Device) -> PostId {
        self.post_in_identity_log(revoker, Kind::RevokeKey { keys: vec![subject.key()] }).unwrap()
    }

    pub fn post_in_identity_log(&mut self, device: &Device, kind: Kind) -> Result<PostId, ComposeError> {
        let composition = self.compose(device, |composer, _| composer.compose_identity_post(kind, Bytes::new()))?;
        Ok(self.insert_valid(composition))
    }

    pub fn post(&mut self, device: &Device, kind: Kind) -> Result<PostId, ComposeError> {
        let composition =
            self.compose(device, |composer, feed| composer.compose_feed_post(feed, kind, Bytes::new()))?;
        Ok(self.insert_valid(composition))
    }

    pub fn grant_role(&mut self, issuer: &Device, identity: IdentityId, role: Role) -> Result<PostId, ComposeError> {
        let log = self.logs[&identity].list_identity_posts(&identity);
        let composition = self
            .compose(issuer, |composer, feed| composer.compose_grant(feed, vec![identity], role, &log, Bytes::new()))?;
        Ok(self.insert_valid(composition))
    }

    pub fn compose<T>(&mut self, device: &Device, function: impl FnOnce(&mut Composer, &Graph) -> T) -> T {
        self.timestamp += 1;
        let (secret_key, identity_log) = (&device.secret_key, &self.logs[&device.identity]);
        function(&mut Composer { secret_key, identity_log, timestamp: self.timestamp, rng: &mut self.rng }, &self.feed)
    }

    /// Inserts a composition, asserts that all of it is valid, and returns its first requested post.
    pub fn insert_valid(&mut self, Composition { tangle, posts, ids }: Composition) -> PostId {
        if !self.logs.contains_key(&tangle) {
            self.posts.extend(posts.iter().cloned());
        }
        let graph = self.logs.get_mut(&tangle).unwrap_or(&mut self.feed);
        assert_eq!(graph.insert(posts.clone()).rejected, []);
        assert!(posts.iter().all(|post| graph.get_verdict(&post.id()) == Some(Verdict::Valid)));
        ids[0]
    }

    /// Signs a post with exactly these ancestors: in the feed with a `role_proof`, else in the identity log.
    pub fn forge_post(
        &mut self,
        device: &Device,
        kind: Kind,
        role_proof: Option<PostId>,
        parents: &[PostId],
        links: &[PostId],
    ) -> VerifiedPost {
        self.timestamp += 1;
        let header = Header {
            tangle: Some(if role_proof.is_some() { self.feed.tangle() } else { device.identity }),
            identity: Some(device.identity),
            key: device.key(),
            timestamp: self.timestamp,
            parents: parents.to_vec(),
            links: links.to_vec(),
            key_proof: Some(device.key_proof),
            role_proof,
            kind,
            format_2: None,
        };
        sign_post(header, Bytes::new(), &device.secret_key).unwrap()
    }

    /// Inserts a valid content post with one parent and no links.
    pub fn add_content(&mut self, device: &Device, role_proof: PostId, parent: PostId) -> PostId {
        let post = self.forge_post(device, Kind::Content, Some(role_proof), &[parent], &[]);
        self.insert_valid(Composition { tangle: post.tangle(), ids: vec![post.id()], posts: vec![post] })
    }

    /// Receives everything that `other` has.
    pub fn receive_from(&mut self, other: &Peer) {
        for (identity, log) in &other.logs {
            self.logs
                .entry(*identity)
                .or_insert_with(|| Graph::new(*identity))
                .insert(log.list_identity_posts(identity));
        }
        self.posts.extend(other.posts.iter().cloned());
        assert_eq!(self.feed.insert(other.posts.clone()).rejected, []);
    }

    /// Returns a copy whose new keys and timestamps differ from this peer's.
    pub fn fork(&mut self) -> Self {
        Self { rng: ChaCha8Rng::from_rng(&mut self.rng), timestamp: self.timestamp + 1_000_000, ..self.clone() }
    }

    pub fn get_index(&self, id: PostId) -> u32 {
        self.feed.get_index(&id).unwrap()
    }

    pub fn get_post(&self, index: u32) -> VerifiedPost {
        self.posts.iter().find(|post| post.id() == self.feed.get_id(index)).unwrap().clone()
    }

    pub fn is_in_past(&self, ancestor: PostId, descendant: PostId) -> bool {
        self.feed.list_causal_past(&[self.get_index(descendant)]).contains(&self.get_index(ancestor))
    }

    pub fn get_read_access(&self, device: &Device) -> ReadAccess {
        let principal = self.logs[&device.identity].get_principal(&device.key()).unwrap();
        self.feed.get_read_access(&principal)
    }
}
