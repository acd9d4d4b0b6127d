//! An encrypted feed of post format 2 with churn. The product's composer signs its posts, so they cite what a device's would.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::encryption::{BodyKey, Epoch, EpochOrigin, EpochSecret, KeyPost, KeyRecord, LINK_BYTES};
use tangle_core::{
    ComposeError, Composer, Composition, ExtraParts, Graph, IdentityId, KeyLevel, Kind, PostFormat, PostId, PostParts,
    PublicKey, RequiredAncestors, Role, SecretKey, VerifiedPost, sign_consent,
};
use tangle_device::body::Body;
use tangle_device::{DeviceNode, NodeOptions};
use tangle_store::{MemoryDisk, Store, StoreOptions};
use tangle_sync::Time;

const KEY_COUNT: usize = 4;
const TEXT_BYTES: usize = 199;
const ENVELOPE_BYTES: usize = 84;
/// The events of a year for each member, and the admins that a feed replaces in that time.
const KEY_REPLACEMENTS_PER_YEAR: f64 = 1.87;
const REMOVALS_PER_YEAR: f64 = 0.24;
const ADMIN_REPLACEMENTS_PER_YEAR: f64 = 3.0;
const YEAR_MS: f64 = 365.0 * 86_400_000.0;
/// 2024-01-01, so that years of history end in the past.
const START_TIME_MS: u64 = 1_704_067_200_000;
/// The last messages of a period each have an author of their own. The earlier ones come in batches, which is faster.
const SINGLE_POST_COUNT: usize = 200;
const MAX_BATCH_POSTS: usize = 100;

/// A real device's identity, and the public key of its identity epoch.
pub type RealReader = (IdentityId, PublicKey);

struct Member {
    log: Graph,
    /// The first has the level `manage`.
    keys: Vec<SecretKey>,
}

impl Member {
    /// The identity log is the one that a device writes.
    fn create(name: &str, rng: &mut ChaCha8Rng) -> Self {
        let (seed, now) = (rng.random(), Time { unix_ms: START_TIME_MS, ..Time::default() });
        let store = Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_device()).expect("the disk is empty");
        let options = NodeOptions { rng_seed: rng.random(), ..NodeOptions::default() };
        let mut node = DeviceNode::create(now, store, seed, name, None, options).expect("the name is valid").0;
        let mut keys = vec![DeviceNode::derive_device_key(&seed)];
        for _ in 1..KEY_COUNT {
            keys.push(SecretKey::generate(rng));
            node.provision_device(now, &keys[keys.len() - 1], KeyLevel::Standard).expect("the first key can add keys");
        }
        let identity = node.get_identity();
        Self {
            log: node.get_store_mut().read_uncommitted_graph(&identity, Graph::clone).expect("it is in memory"),
            keys,
        }
    }

    /// Signs what a device does to replace a key. The envelopes are random bytes.
    fn replace_key(&mut self, timestamp: u64, rng: &mut ChaCha8Rng) {
        let (key, level) = (SecretKey::generate(rng), KeyLevel::Standard);
        let consent = sign_consent(&key, &self.log.tangle(), &self.keys[0].public_key(), level, &[]);
        let added = Kind::AddKey { key: key.public_key(), level, scope: Vec::new(), consent };
        let replaced = std::mem::replace(&mut self.keys[rng.random_range(1..KEY_COUNT)], key);
        let (envelopes, id) = (rng.random::<[u8; KEY_COUNT * ENVELOPE_BYTES]>(), PostId(rng.random()));
        let announcement = Some((rng.random(), SecretKey::generate(rng).public_key(), &envelopes[..]));
        let epoch = KeyRecord { announcement, links: vec![(id, &envelopes[..LINK_BYTES])], shares: Vec::new() };
        let share = KeyRecord { shares: vec![(id, &envelopes[..ENVELOPE_BYTES])], ..KeyRecord::default() };
        for (kind, body) in [
            (Kind::RevokeKey { keys: vec![replaced.public_key()] }, Bytes::new()),
            (Kind::IdentityMerge, epoch.build_body(&[])),
            (added, share.build_body(br#"{"name":"Phone"}"#)),
        ] {
            let mut composer = Composer { secret_key: &self.keys[0], identity_log: &self.log, timestamp, rng };
            self.log.insert(composer.compose_identity_post(kind, body).expect("the first key is live").posts);
        }
    }
}

pub struct SparseFeed {
    pub graph: Graph,
    /// The IDs of the newest messages, oldest first.
    pub newest_ids: VecDeque<PostId>,
    /// The owner, then the other admins, then the writers.
    members: Vec<Member>,
    readers: Vec<RealReader>,
    /// The announcement's index, and whether no revocation has followed it.
    epoch: Option<(u32, Epoch, EpochSecret, bool)>,
    /// Whether announcements have an envelope for each member. That takes 170 kB, of which a reader gets 600 bytes.
    has_all_envelopes: bool,
    /// The new entries, in groups that arrive together.
    arrivals: Vec<Vec<VerifiedPost>>,
    timestamp: u64,
    rng: ChaCha8Rng,
}

impl SparseFeed {
    pub const ADMIN_COUNT: usize = 10;

    pub fn create(seed: u64, member_count: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (owner, timestamp) = (Member::create("Owner", &mut rng), START_TIME_MS);
        let mut composer = Composer { secret_key: &owner.keys[0], identity_log: &owner.log, timestamp, rng: &mut rng };
        let root = composer.compose_root_in_format(PostFormat::V2, false, vec![0x12; 33].into()).expect("it may");
        let (newest_ids, readers, epoch, has_all_envelopes, arrivals) = Default::default();
        let graph = Graph::new(root.tangle);
        let members = vec![owner];
        let mut feed = Self { graph, newest_ids, members, readers, epoch, has_all_envelopes, arrivals, timestamp, rng };
        feed.insert_posts(root.posts);
        feed.publish_messages(0, Kind::Merge, 1);
        for index in 1..member_count {
            let member = feed.admit_member(index);
            feed.members.push(member);
        }
        feed
    }

    pub fn take_arrivals(&mut self) -> Vec<Vec<VerifiedPost>> {
        std::mem::take(&mut self.arrivals)
    }

    /// Grants a role to a real device's person, whose identity log has `posts`.
    pub fn add_reader(&mut self, reader: RealReader, posts: &[VerifiedPost]) {
        self.readers.push(reader);
        self.grant_role(reader.0, Role::Writer, posts);
    }

    /// Adds the churn of `day_count` days, and `post_count` messages. `write` takes the arrivals from time to time.
    pub fn generate_period(&mut self, day_count: f64, post_count: usize, mut write: impl FnMut(&mut Self)) {
        let years_per_post = day_count / 365.0 / post_count as f64;
        let member_count = self.members.len() as f64;
        let rates =
            [KEY_REPLACEMENTS_PER_YEAR * member_count, REMOVALS_PER_YEAR * member_count, ADMIN_REPLACEMENTS_PER_YEAR];
        let (mut due_counts, mut remaining_count) = ([(); 3].map(|()| self.rng.random::<f64>()), post_count);
        let batch_size = (((rates[0] * years_per_post).recip() / 2.0) as usize).clamp(1, MAX_BATCH_POSTS);
        while remaining_count > 0 {
            let count = if remaining_count > SINGLE_POST_COUNT + batch_size { batch_size } else { 1 };
            self.has_all_envelopes = remaining_count <= 10 * SINGLE_POST_COUNT;
            for (event, due_count) in due_counts.iter_mut().enumerate() {
                *due_count += rates[event] * years_per_post * count as f64;
                while *due_count >= 1.0 {
                    *due_count -= 1.0;
                    let indexes = [0..self.members.len(), Self::ADMIN_COUNT..self.members.len(), 1..Self::ADMIN_COUNT];
                    let index = self.rng.random_range(indexes[event].clone());
                    if event == 0 { self.replace_key(index) } else { self.replace_member(index) }
                }
            }
            let author = self.rng.random_range(0..self.members.len());
            self.publish_messages(author, Kind::Content, count);
            self.timestamp += (YEAR_MS * years_per_post * count as f64) as u64;
            remaining_count -= count;
            if self.arrivals.len() >= 256 || remaining_count == 0 {
                write(self);
            }
        }
    }

    fn insert_posts(&mut self, posts: Vec<VerifiedPost>) {
        let outcome = self.graph.insert(posts);
        assert!(outcome.rejected.is_empty() && outcome.held.is_empty(), "a generated post is not valid");
        self.arrivals.extend(Some(outcome.appended).filter(|posts| !posts.is_empty()));
    }

    fn sign_posts(
        &mut self,
        (member, key): (usize, usize),
        compose: impl FnOnce(&mut Composer, &Graph) -> Result<Composition, ComposeError>,
    ) -> Vec<PostId> {
        let (Member { log, keys }, timestamp) = (&self.members[member], self.timestamp);
        let mut composer = Composer { secret_key: &keys[key], identity_log: log, timestamp, rng: &mut self.rng };
        let Composition { posts, ids, .. } = compose(&mut composer, &self.graph).expect("the member has the right");
        self.insert_posts(posts);
        ids
    }

    fn admit_member(&mut self, index: usize) -> Member {
        let member = Member::create(&format!("Member {}", self.graph.len()), &mut self.rng);
        let (identity, role) =
            (member.log.tangle(), if index < Self::ADMIN_COUNT { Role::Admin } else { Role::Writer });
        self.grant_role(identity, role, &member.log.list_identity_posts(&identity));
        member
    }

    fn grant_role(&mut self, identity: IdentityId, role: Role, posts: &[VerifiedPost]) {
        let admin =
            if role == Role::Admin { 0 } else { self.rng.random_range(0..Self::ADMIN_COUNT.min(self.members.len())) };
        let grant = self.sign_posts((admin, 0), |composer, feed| {
            composer.compose_grant(feed, vec![identity], role, posts, Bytes::new())
        });
        let (index, epoch, secret, _) = self.epoch.clone().expect("the feed's name has an epoch");
        let parts = self.seal_epoch((&epoch, &secret), Bytes::new(), vec![identity]);
        self.sign_key_post((admin, 0), KeyPost::Share { target: Some(grant[0]), parts: parts.root }, parts, &[index]);
    }

    fn replace_member(&mut self, index: usize) {
        let admin = if index < Self::ADMIN_COUNT { 0 } else { self.rng.random_range(0..Self::ADMIN_COUNT) };
        let identity = self.members[index].log.tangle();
        self.sign_posts((admin, 0), |composer, feed| composer.compose_removals(feed, &[identity]));
        self.finish_revocation(admin);
        self.members[index] = self.admit_member(index);
    }

    fn replace_key(&mut self, index: usize) {
        self.members[index].replace_key(self.timestamp, &mut self.rng);
        self.sign_posts((index, 0), |composer, feed| composer.compose_feed_post(feed, Kind::KeyNotice, Bytes::new()));
        self.finish_revocation(index);
    }

    fn finish_revocation(&mut self, signer: usize) {
        if signer < Self::ADMIN_COUNT {
            self.sign_posts((signer, 0), |composer, feed| composer.compose_summary(feed));
        }
        self.epoch.iter_mut().for_each(|epoch| epoch.3 = false);
    }

    /// Only the real readers' envelopes can be opened.
    fn seal_epoch(
        &mut self,
        (epoch, secret): (&Epoch, &EpochSecret),
        links: Bytes,
        people: Vec<IdentityId>,
    ) -> PostParts {
        let seal = |identity| match self.readers.iter().find(|reader| reader.0 == identity) {
            Some(reader) => (identity, epoch.seal_envelopes(secret, &[reader.1]).into()),
            None => (identity, Bytes::copy_from_slice(&self.rng.random::<[u8; ENVELOPE_BYTES]>())),
        };
        PostParts::build(links, ExtraParts::Addressed(people.into_iter().map(seal).collect())).expect("they fit")
    }

    fn sign_key_post(&mut self, signer: (usize, usize), post: KeyPost, parts: PostParts, epochs: &[u32]) {
        let (drafts, required) =
            (vec![(Kind::Merge, post.encode())], RequiredAncestors { epochs, ..Default::default() });
        self.sign_posts(signer, |composer, feed| {
            Ok(composer.compose_sequence(feed, drafts, required)?.with_parts(parts))
        });
    }

    fn publish_messages(&mut self, author: usize, kind: Kind, post_count: usize) {
        let (tangle, signer) = (self.graph.tangle(), (author, self.rng.random_range(0..KEY_COUNT)));
        let (identity, key) = (self.members[author].log.tangle(), self.members[author].keys[signer.1].public_key());
        if self.epoch.as_ref().is_none_or(|epoch| !epoch.3) {
            let (secret, earlier) = (EpochSecret::generate(&mut self.rng), self.epoch.take());
            let epoch = Epoch::from_secret(EpochOrigin { tangle, identity, key }, &secret);
            let links = earlier.iter().flat_map(|earlier| earlier.1.seal_link(&earlier.2, &secret)).collect();
            let members = self.members.iter().map(|member| member.log.tangle());
            let members = members.take(if self.has_all_envelopes { usize::MAX } else { 1 });
            let people = members.chain(self.readers.iter().map(|reader| reader.0)).collect();
            let parts = self.seal_epoch((&epoch, &secret), links, people);
            let post = KeyPost::Epoch { commitment: epoch.commitment, parts: parts.root };
            self.sign_key_post(signer, post, parts, earlier.map(|earlier| earlier.0).as_slice());
            self.epoch = Some((self.graph.len() - 1, epoch, secret, true));
        }
        let (index, _, secret, _) = self.epoch.as_ref().expect("an epoch has been announced");
        let (epochs, key) = (&[*index], BodyKey::derive(secret, &tangle, &self.graph.get_id(*index), (identity, key)));
        let create_draft = |_| {
            let letters = self.rng.random::<[u8; TEXT_BYTES]>().map(|byte| char::from(b'a' + byte % 26));
            (kind.clone(), key.encrypt_body(&Body::from_text(String::from_iter(letters)).encode(), &mut self.rng))
        };
        let (drafts, required) =
            ((0..post_count).map(create_draft).collect(), RequiredAncestors { epochs, ..Default::default() });
        let ids = self.sign_posts(signer, |composer, feed| composer.compose_sequence(feed, drafts, required));
        self.newest_ids.extend(ids);
        self.newest_ids.drain(..self.newest_ids.len().saturating_sub(SINGLE_POST_COUNT));
    }
}
