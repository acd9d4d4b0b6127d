//! People, feeds and stores for the tests.

use std::sync::Arc;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tangle_core::{
    Composer, Composition, Graph, IdentityId, KeyLevel, Kind, Role, SecretKey, TangleId, VerifiedPost,
    create_identity_root, sign_consent, sign_post,
};
use tangle_store::{MemoryDisk, Source, Store, StoreOptions};
use tangle_sync::pair::{CONNECTION, End, Pair};
use tangle_sync::{ChannelId, CloseReason, EngineEvent, Reader, SyncStatus};

/// An identity with one `manage` key.
pub struct Person {
    key: SecretKey,
    identity_log: Graph,
    rng: ChaCha8Rng,
    timestamp: u64,
}

impl Person {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (recovery_key, key) = (SecretKey::generate(&mut rng), SecretKey::generate(&mut rng));
        let root = create_identity_root(&recovery_key);
        let mut identity_log = Graph::new(root.id());
        let consent = sign_consent(&key, &root.id(), &recovery_key.public_key(), KeyLevel::Manage, &[]);
        identity_log.insert(vec![root]);
        let kind = Kind::AddKey { key: key.public_key(), level: KeyLevel::Manage, scope: Vec::new(), consent };
        let mut person = Self { key: recovery_key, identity_log, rng, timestamp: 1_800_000_000_000 };
        let composition = person.create_composer().compose_identity_post(kind, Bytes::new()).unwrap();
        person.identity_log.insert(composition.posts);
        Self { key, ..person }
    }

    pub fn get_identity(&self) -> IdentityId {
        self.identity_log.tangle()
    }

    pub fn to_reader(&self) -> Reader {
        Reader::Key(Arc::new(self.identity_log.get_principal(&self.key.public_key()).unwrap()))
    }

    /// Adds a `standard` key, and returns its reader.
    pub fn add_key(&mut self) -> Reader {
        let (key, level) = (SecretKey::generate(&mut self.rng), KeyLevel::Standard);
        let consent = sign_consent(&key, &self.get_identity(), &self.key.public_key(), level, &[]);
        self.append_identity_post(Kind::AddKey { key: key.public_key(), level, scope: Vec::new(), consent });
        Reader::Key(Arc::new(self.identity_log.get_principal(&key.public_key()).unwrap()))
    }

    /// The next post of this person in a feed links the revocation.
    pub fn revoke_key(&mut self, reader: &Reader) {
        let Reader::Key(principal) = reader else { panic!("{reader:?} is not a live key") };
        self.append_identity_post(Kind::RevokeKey { keys: vec![principal.key] });
    }

    fn append_identity_post(&mut self, kind: Kind) {
        let composition = self.create_composer().compose_identity_post(kind, Bytes::new()).unwrap();
        self.identity_log.insert(composition.posts);
    }

    pub fn create_feed(&mut self, end: &mut End) -> TangleId {
        self.create_feed_in_format(end, tangle_core::PostFormat::V1)
    }

    pub fn create_feed_in_format(&mut self, end: &mut End, format: tangle_core::PostFormat) -> TangleId {
        let composition = self.create_composer().compose_root_in_format(format, false, Bytes::new()).unwrap();
        let feed = composition.tangle;
        insert_posts(end, feed, composition.posts);
        feed
    }

    /// Publishes `count` posts with 200-byte bodies.
    pub fn publish(&mut self, end: &mut End, feed: TangleId, count: usize) -> Vec<VerifiedPost> {
        let bodies = vec![Bytes::from(vec![b'x'; 200]); count];
        self.compose(end, feed, |composer, graph| composer.compose_content(graph, bodies).unwrap())
    }

    /// Publishes a `merge` post that names `parts`, and returns its log index.
    pub fn publish_parts(&mut self, end: &mut End, feed: TangleId, parts: &tangle_core::PostParts) -> u32 {
        let body = tangle_core::ClearBody { body_type: 99, target: None, parts: Some(parts.root), data: &[] }.encode();
        self.compose(end, feed, |composer, graph| {
            composer.compose_merge(graph, body, &[]).unwrap().with_parts(parts.clone())
        });
        get_count(end, feed) - 1
    }

    pub fn grant(&mut self, end: &mut End, feed: TangleId, subject: &Person) {
        let (identities, posts) =
            (vec![subject.get_identity()], subject.identity_log.list_identity_posts(&subject.get_identity()));
        self.compose(end, feed, |composer, graph| {
            composer.compose_grant(graph, identities, Role::Writer, &posts, Bytes::new()).unwrap()
        });
    }

    /// Grants a role to `subject_count` identities that have no log.
    pub fn grant_to_unknown_identities(&mut self, end: &mut End, feed: TangleId, subject_count: usize) {
        let create_identity = |_| IdentityId::from_bytes(SecretKey::generate(&mut self.rng).public_key().0);
        let mut identities: Vec<_> = (0..subject_count).map(create_identity).collect();
        identities.sort_unstable();
        self.compose(end, feed, |composer, graph| {
            composer.compose_grant(graph, identities, Role::Writer, &[], Bytes::new()).unwrap()
        });
    }

    /// Signs an empty post under `parents`, which are this person's `content` posts.
    pub fn sign_child(&self, parents: &[VerifiedPost]) -> VerifiedPost {
        let mut header = parents[0].header().clone();
        header.parents = parents.iter().map(|post| post.id()).collect();
        header.parents.sort_unstable();
        header.links.clear();
        sign_post(header, Bytes::new(), &self.key).unwrap()
    }

    pub fn revoke(&mut self, end: &mut End, feed: TangleId, subject: &Person) {
        let kind = Kind::Revoke { identities: vec![subject.get_identity()], kept_role: None };
        self.compose(end, feed, |composer, graph| composer.compose_feed_post(graph, kind, Bytes::new()).unwrap());
    }

    fn compose(
        &mut self,
        end: &mut End,
        feed: TangleId,
        action: impl FnOnce(&mut Composer, &Graph) -> Composition,
    ) -> Vec<VerifiedPost> {
        let posts = end
            .engine
            .get_store_mut()
            .read_uncommitted_graph(&feed, |graph| action(&mut self.create_composer(), graph))
            .unwrap()
            .posts;
        insert_posts(end, feed, posts.clone());
        posts
    }

    fn create_composer(&mut self) -> Composer<'_> {
        self.timestamp += 1;
        Composer {
            secret_key: &self.key,
            identity_log: &self.identity_log,
            timestamp: self.timestamp,
            rng: &mut self.rng,
        }
    }
}

pub fn create_pair() -> Pair {
    let open_store = || Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_device()).unwrap();
    Pair::new(open_store(), open_store(), [7; 32])
}

/// Returns disconnected ends that both have a feed of `owner`, with `writer` as a member and `post_count` posts.
pub fn create_shared_feed(owner: &mut Person, writer: &Person, post_count: usize) -> (Pair, TangleId) {
    let mut pair = create_pair();
    let feed = owner.create_feed(&mut pair.acceptor);
    owner.grant(&mut pair.acceptor, feed, writer);
    owner.publish(&mut pair.acceptor, feed, post_count);
    connect(&mut pair, feed);
    disconnect(&mut pair);
    (pair, feed)
}

/// Opens `feed` and runs until both ends are silent.
pub fn connect(pair: &mut Pair, feed: TangleId) -> ChannelId {
    let channel = pair.opener.open_channel(pair.opener.create_open_options(feed));
    pair.run_until_idle();
    channel
}

pub fn disconnect(pair: &mut Pair) {
    for end in [&mut pair.opener, &mut pair.acceptor] {
        end.engine.remove_connection(CONNECTION);
        end.io.frames.clear();
        end.events.clear();
        end.received.clear();
    }
}

pub fn insert_posts(end: &mut End, feed: TangleId, posts: Vec<VerifiedPost>) {
    end.engine.get_store_mut().insert_verified(feed, posts, Source(0)).unwrap();
    end.run_until_idle();
}

pub fn get_graph(end: &mut End, feed: TangleId) -> Graph {
    end.engine.get_store_mut().read_uncommitted_graph(&feed, Graph::clone).unwrap()
}

pub fn get_count(end: &End, feed: TangleId) -> u32 {
    end.engine.get_store().get_committed_log(&feed).len()
}

pub fn get_received_bytes(end: &End) -> usize {
    end.received.iter().map(Bytes::len).sum()
}

pub fn get_received_post_count(end: &End) -> u64 {
    end.engine.get_statistics(CONNECTION).posts_received
}

pub fn find_last_status(end: &End) -> Option<SyncStatus> {
    end.events.iter().rev().find_map(|event| match event {
        EngineEvent::Synced { status, .. } => Some(*status),
        _ => None,
    })
}

pub fn find_close_reason(end: &End) -> Option<CloseReason> {
    end.events.iter().find_map(|event| match event {
        EngineEvent::Closed { reason, .. } => Some(reason.clone()),
        _ => None,
    })
}

#[track_caller]
pub fn assert_converged(pair: &mut Pair, feed: TangleId) {
    let get_checkpoint = |end: &mut End| end.engine.get_store_mut().get_durable_checkpoint(&feed).unwrap();
    assert_eq!(get_checkpoint(&mut pair.opener), get_checkpoint(&mut pair.acceptor));
}
