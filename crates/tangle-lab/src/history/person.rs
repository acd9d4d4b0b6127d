//! Identities with device keys.

use std::sync::Arc;

use bytes::Bytes;
use rand_chacha::ChaCha8Rng;
use tangle_core::{IdentityId, KeyLevel, Kind, PostId, SecretKey, TangleId, create_identity_root, sign_consent};

use super::{Author, Draft, FeedBuilder};

/// The timestamp at which generated histories start: 2026-01-01.
pub const START_TIME_MS: u64 = 1_767_225_600_000;

/// A key with its proof, as an author in its identity log.
pub type Device = Author;

#[derive(Clone)]
pub struct Person {
    pub identity: IdentityId,
    pub recovery: Device,
    /// The first device has the level `manage` and has added the others as `standard`.
    pub devices: Vec<Device>,
    /// The identity log, ancestors first.
    pub log: Vec<Draft>,
}

impl Person {
    pub fn generate(device_count: usize, rng: &mut ChaCha8Rng) -> Self {
        let secret_key = Arc::new(SecretKey::generate(rng));
        let root = create_identity_root(&secret_key);
        let identity = root.id();
        let log = vec![Draft::new(root.header().clone(), Bytes::new(), secret_key.clone())];
        let recovery = Device { tangle: identity, identity, secret_key, key_proof: identity, role_proof: None };
        let mut person = Self { identity, recovery, devices: Vec::new(), log };
        for index in 0..device_count {
            let issuer = person.devices.first().unwrap_or(&person.recovery).clone();
            let level = if index == 0 { KeyLevel::Manage } else { KeyLevel::Standard };
            let device = person.add_key(&issuer, level, Vec::new(), person.get_head(), rng);
            person.devices.push(device);
        }
        person
    }

    /// Returns the last post of the log.
    pub fn get_head(&self) -> PostId {
        self.log.last().map_or(self.identity, Draft::id)
    }

    /// Appends an `add_key` of a new key to the log.
    pub fn add_key(
        &mut self,
        issuer: &Device,
        level: KeyLevel,
        scope: Vec<TangleId>,
        parent: PostId,
        rng: &mut ChaCha8Rng,
    ) -> Device {
        let secret_key = Arc::new(SecretKey::generate(rng));
        let consent = sign_consent(&secret_key, &self.identity, &issuer.secret_key.public_key(), level, &scope);
        let key_proof =
            self.append_post(issuer, Kind::AddKey { key: secret_key.public_key(), level, scope, consent }, parent);
        Device { secret_key, key_proof, ..self.recovery.clone() }
    }

    pub fn append_post(&mut self, device: &Device, kind: Kind, parent: PostId) -> PostId {
        let timestamp = START_TIME_MS + self.log.len() as u64;
        self.log.push(device.draft_post(kind, timestamp, vec![parent], Vec::new(), Bytes::new()));
        self.get_head()
    }

    /// Drafts the root of a new feed with the first device. It links the head of the log.
    pub fn draft_feed_root(&self, is_public: bool, body: Bytes) -> Draft {
        FeedBuilder::new(self, is_public, [0; 16], START_TIME_MS, body).1
    }
}

impl Author {
    /// Returns this key as an author in `feed`.
    pub fn with_role(&self, feed: TangleId, role_proof: PostId) -> Self {
        Self { tangle: feed, role_proof: Some(role_proof), ..self.clone() }
    }
}
