//! What every component may use: the store, the identity, the clock, signing and encryption.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tangle_core::{
    ComposeError, Composer, Composition, Graph, IdentityId, KeyLevel, Kind, PostId, PublicKey, Role, SecretKey,
    TangleId,
};
use tangle_store::{BarrierId, Source, Store};
use tangle_sync::{Engine, Time};

use super::LOCAL_SOURCE;
use super::clock::Clock;
use super::identity::IdentityState;
use super::keyring::Keyring;
use crate::Result;
use crate::error::{ErrorKind, FeedError};

/// The most significant of the identity log's new posts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum IdentityChange {
    Other,
    /// A `revoke_key` that another device signed.
    RemoteRevocation,
    LocalRevocation,
}

/// It knows no component. The node passes the posts that it signs, and changes of the identity, on to them.
pub(crate) struct Context {
    pub engine: Engine,
    pub secret_key: SecretKey,
    pub key: PublicKey,
    /// The application keys that sign on this device, and the device keys that its recoveries replaced.
    pub other_local_keys: BTreeSet<PublicKey>,
    pub identity: IdentityState,
    pub keyring: Keyring,
    pub clock: Clock,
    pub rng: ChaCha20Rng,
    pub(super) identity_change: Option<IdentityChange>,
    /// The revocations that the device's key has signed since the last propagation of changes.
    pub(super) signed_revocations: Vec<(TangleId, PostId)>,
    pub(super) reached_barrier: Option<BarrierId>,
    pub(super) change_count: u64,
    /// Whether a read has shown a state whose later event depends on a value that is not durable yet.
    pub has_uncommitted_read: bool,
    /// The entries whose texts the budget has evicted since the last flush. They leave the search index too.
    pub evicted_ranges: Vec<(TangleId, std::ops::Range<u32>)>,
}

impl Context {
    pub fn new(mut store: Store, identity: IdentityId, secret_key: SecretKey, rng_seed: [u8; 32]) -> Result<Self> {
        let key = secret_key.public_key();
        // A log that damage has emptied is fetched again like any other tangle.
        let log = store.read_uncommitted_graph(&identity, Graph::clone)?;
        // Epochs stay secret, and differ between runs, even if an embedding program always passes the same seed.
        let rng_seed = [&rng_seed[..], &secret_key.to_bytes(), &store.get_last_sequence().to_le_bytes()].concat();
        let rng_seed = blake3::derive_key("tangle v1 device random seed", &rng_seed);
        let identity = load_identity_state(&mut store, log, &key);
        Ok(Self {
            identity,
            keyring: Keyring::default(),
            clock: Clock::load(&store),
            engine: Engine::new(store),
            secret_key,
            key,
            other_local_keys: BTreeSet::new(),
            rng: ChaCha20Rng::from_seed(rng_seed),
            identity_change: None,
            signed_revocations: Vec::new(),
            reached_barrier: None,
            change_count: 0,
            has_uncommitted_read: false,
            evicted_ranges: Vec::new(),
        })
    }

    pub fn get_store(&self) -> &Store {
        self.engine.get_store()
    }

    pub fn get_store_mut(&mut self) -> &mut Store {
        self.engine.get_store_mut()
    }

    /// Makes the driver evaluate its callers' conditions after the next flush.
    pub fn record_change(&mut self) {
        self.change_count += 1;
    }

    /// Returns a barrier that is reached once everything signed or changed so far is on disk.
    pub fn request_barrier(&mut self) -> BarrierId {
        self.get_store_mut().request_barrier()
    }

    pub fn is_barrier_reached(&self, barrier: BarrierId) -> bool {
        self.reached_barrier >= Some(barrier)
    }

    /// Tells whether `key` signs on this device.
    pub fn is_local_key(&self, key: &PublicKey) -> bool {
        is_local_key(key, self.key, &self.other_local_keys, &self.identity)
    }

    /// Yields the keys for which [`is_local_key`](Self::is_local_key) holds.
    pub fn iterate_local_keys(&self) -> impl Iterator<Item = PublicKey> {
        [self.key].into_iter().chain(self.other_local_keys.iter().copied()).chain(self.identity.local_recovery_key)
    }

    /// Calls `read` with the graph of `tangle`, uncommitted posts included, and with [`is_local_key`](Self::is_local_key).
    pub fn read_own_posts<T>(
        &mut self,
        tangle: &TangleId,
        read: impl FnOnce(&Graph, &dyn Fn(&PublicKey) -> bool) -> T,
    ) -> Result<T> {
        let is_local = |key: &PublicKey| is_local_key(key, self.key, &self.other_local_keys, &self.identity);
        Ok(self.engine.get_store_mut().read_uncommitted_graph(tangle, |graph| read(graph, &is_local))?)
    }

    /// Returns the person's role in `feed`.
    pub fn find_role(&mut self, feed: TangleId) -> Result<Option<Role>> {
        Ok(self.engine.get_store_mut().read_uncommitted_graph(&feed, |graph| graph.get_role(&self.identity.id))?)
    }

    /// Composes posts on the graph of `tangle` with `signer` or the device's key, and puts them in the store. Returns
    /// the IDs of the requested posts. Every post that this device signs passes through here.
    pub fn sign_posts(
        &mut self,
        now: Time,
        tangle: TangleId,
        signer: Option<&SecretKey>,
        build: impl FnOnce(&mut Composer, &Graph) -> Result<Composition, ComposeError>,
    ) -> Result<Vec<PostId>> {
        let composition = self.build_composition(now, tangle, signer, &[], build)?;
        self.insert_composition(composition)
    }

    /// The first half of [`sign_posts`](Self::sign_posts), for a change of several tangles that must not fail halfway.
    pub fn compose_posts(
        &mut self,
        now: Time,
        tangle: TangleId,
        signer: Option<&SecretKey>,
        build: impl FnOnce(&mut Composer, &Graph) -> Result<Composition, ComposeError>,
    ) -> Result<Composition> {
        let composition = self.build_composition(now, tangle, signer, &[], build)?;
        self.get_store_mut().prepare_insertion(composition.tangle, &composition.posts)?;
        Ok(composition)
    }

    /// `build` also sees the held posts that `earlier_posts` would release.
    pub(super) fn build_composition<T>(
        &mut self,
        now: Time,
        tangle: TangleId,
        signer: Option<&SecretKey>,
        earlier_posts: &[tangle_core::VerifiedPost],
        build: impl FnOnce(&mut Composer, &Graph) -> Result<T, ComposeError>,
    ) -> Result<T> {
        if signer.is_none() && self.identity.is_revoked() {
            return Err(FeedError::KeyRevoked { key: self.key }.into());
        }
        let mut composer = Composer {
            secret_key: signer.unwrap_or(&self.secret_key),
            identity_log: &self.identity.log,
            timestamp: self.clock.get_time_ms(now),
            rng: &mut self.rng,
        };
        let compose = |graph: &Graph| {
            if graph.is_empty() { Err(ComposeError::EmptyTangle(tangle)) } else { build(&mut composer, graph) }
        };
        Ok(self.engine.get_store_mut().preview_releases(&tangle, earlier_posts, compose)??)
    }

    pub fn insert_composition(&mut self, Composition { tangle, posts, ids }: Composition) -> Result<Vec<PostId>> {
        let revocations = posts
            .iter()
            .filter(|post| post.kind().is_revocation() && post.tangle() == tangle && post.header().key == self.key);
        let revocations = Vec::from_iter(revocations.map(|post| (tangle, post.id())));
        if tangle == self.identity.id {
            self.insert_identity_posts(posts, LOCAL_SOURCE)?;
        } else {
            self.get_store_mut().insert_verified(tangle, posts, LOCAL_SOURCE)?;
        }
        self.signed_revocations.extend(revocations);
        self.record_change();
        Ok(ids)
    }

    pub fn insert_identity_posts(&mut self, posts: Vec<tangle_core::VerifiedPost>, source: Source) -> Result<()> {
        self.refresh_identity()?;
        self.engine.get_store_mut().insert_verified(self.identity.id, posts.clone(), source)?;
        // The posts are stored, so a failed or parked read must not fail the call.
        if Store::try_step(self, Self::refresh_identity) != Some(Ok(())) {
            let mut log = self.identity.log.clone();
            log.insert(posts);
            self.replace_identity_log(log);
        }
        Ok(())
    }

    /// Posts an empty `merge`, which links the identity log's new posts, if this device may post in `feed`.
    pub fn link_identity_log(&mut self, now: Time, feed: TangleId) -> Result<()> {
        if self.find_role(feed)?.is_none() {
            return Ok(());
        }
        match self
            .sign_posts(now, feed, None, |composer, graph| composer.compose_feed_post(graph, Kind::Merge, Bytes::new()))
        {
            Err(error) if error.get_kind() != ErrorKind::Forbidden => Err(error),
            _ => Ok(()),
        }
    }

    pub fn post_to_identity_log(&mut self, now: Time, kind: Kind, body: Bytes) -> Result<PostId> {
        self.sign_identity_post(now, None, kind, body)
    }

    /// The `add_key` of a device also seals the person's epochs to it.
    pub fn sign_identity_post(
        &mut self,
        now: Time,
        signer: Option<&SecretKey>,
        kind: Kind,
        body: Bytes,
    ) -> Result<PostId> {
        let body = match kind {
            Kind::AddKey { key, level, .. } if level > KeyLevel::App => self.build_add_key_body(key, &body),
            _ => body,
        };
        let ids =
            self.sign_posts(now, self.identity.id, signer, |composer, _| composer.compose_identity_post(kind, body))?;
        Ok(ids[0])
    }

    /// Like [`Self::sign_identity_post`], for an `add_key` of version 2 that adds this device's key.
    pub fn sign_protected_key(&mut self, now: Time, recovery_key: &SecretKey, kind: Kind) -> Result<()> {
        let body = self.build_add_key_body(self.key, &[]);
        self.sign_posts(now, self.identity.id, Some(recovery_key), |composer, _| {
            composer.compose_protected_key(kind, body)
        })
        .map(drop)
    }

    /// Takes in the identity log's new posts.
    pub fn refresh_identity(&mut self) -> Result<()> {
        let clone_if_longer = |log: &Graph| (log.len() > self.identity.log.len()).then(|| log.clone());
        let store = self.engine.get_store_mut();
        if let Some(log) = store.read_uncommitted_graph(&self.identity.id, clone_if_longer)? {
            self.replace_identity_log(log);
        }
        Ok(())
    }

    fn replace_identity_log(&mut self, log: Graph) {
        let identity = load_identity_state(self.engine.get_store_mut(), log, &self.key);
        let previous = std::mem::replace(&mut self.identity, identity);
        if self.identity.is_revoked() && !previous.is_revoked() {
            tracing::warn!(key = %self.key, "this device's key has been revoked; it signs no more posts");
        }
        let revocations = self.identity.revocations.iter().filter(|(id, _)| !previous.revocations.contains_key(id));
        let changes = revocations.map(|(_, signer)| match self.is_local_key(signer) {
            true => IdentityChange::LocalRevocation,
            false => IdentityChange::RemoteRevocation,
        });
        self.identity_change = changes.chain([IdentityChange::Other]).chain(self.identity_change).max();
        self.record_change();
    }
}

/// Also tells `store` if `key` is an app key, which decides what it retains.
fn load_identity_state(store: &mut Store, log: Graph, key: &PublicKey) -> IdentityState {
    let identity = IdentityState::new(log, key);
    if identity.is_app {
        store.add_own_app_key(key);
    }
    identity
}

fn is_local_key(
    key: &PublicKey,
    device_key: PublicKey,
    other_local_keys: &BTreeSet<PublicKey>,
    identity: &IdentityState,
) -> bool {
    *key == device_key || other_local_keys.contains(key) || identity.local_recovery_key == Some(*key)
}

#[cfg(test)]
impl Context {
    /// Returns the context of a new identity, derived from `seed`, on a disk in memory.
    pub fn create_for_test(seed: u8) -> Self {
        let disk = std::sync::Arc::new(tangle_store::MemoryDisk::new());
        let store = Store::open(disk, tangle_store::StoreOptions::for_device()).unwrap();
        let options = super::NodeOptions { rng_seed: [seed; 32], ..Default::default() };
        super::DeviceNode::create(Time::default(), store, [seed; 32], "name", None, options).unwrap().0.context
    }

    /// Commits all writes, and reaches their barriers.
    pub fn commit_for_test(&mut self) {
        self.reached_barrier = Some(self.request_barrier());
        self.get_store_mut().run_until_idle().unwrap();
    }
}
