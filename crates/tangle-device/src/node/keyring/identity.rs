//! The person's identity epochs: opening them, announcing one, and sealing them to the keys that lack them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tangle_core::encryption::{Epoch, EpochOrigin, EpochSecret, IdentityEpoch, KeyRecord};
use tangle_core::limits::MAX_EPOCH_LINKS;
use tangle_core::{Graph, Kind, PostId, PublicKey, SecretKey, VerifiedPost};
use tangle_sync::Time;

use crate::Result;
use crate::limits::MAX_IDENTITY_POST_ENVELOPES;
use crate::node::Context;

#[derive(Default)]
pub(super) struct IdentityKeys {
    /// The length of the identity log that the other fields describe.
    log_length: u32,
    held: BTreeMap<PostId, HeldEpoch>,
    /// The held epochs that another held one opens.
    linked: BTreeSet<PostId>,
    /// The public keys of the other announced epochs.
    pub unopened_keys: Vec<PublicKey>,
    /// Grows whenever more envelopes can be opened.
    pub generation: u64,
}

struct HeldEpoch {
    epoch: Epoch,
    secret: EpochSecret,
    key: SecretKey,
    /// The keys whose envelopes have been checked.
    recipients: BTreeSet<PublicKey>,
}

/// Returns the envelopes in `post`, with the ID of each one's epoch.
fn list_post_envelopes(post: &VerifiedPost) -> Vec<(PostId, &[u8])> {
    let KeyRecord { announcement, mut shares, .. } = KeyRecord::split_body(post.body().bytes_or_empty()).0;
    shares.extend(announcement.map(|(.., envelopes)| (post.id(), envelopes)));
    shares
}

impl IdentityKeys {
    pub fn invalidate(&mut self) {
        (self.log_length, self.generation) = (0, self.generation + 1);
    }

    pub fn iterate_keys(&self) -> impl Iterator<Item = &SecretKey> {
        self.held.values().map(|held| &held.key)
    }

    /// Iterates over the held epochs that no other opens.
    fn iterate_heads(&self) -> impl Iterator<Item = (&PostId, &HeldEpoch)> {
        self.held.iter().filter(|(id, _)| !self.linked.contains(id))
    }

    /// Secrets travel only in later posts, so one descending pass opens all that `keys` can.
    fn open_epochs(&mut self, log: &Graph, keys: &[&SecretKey]) {
        let posts = Vec::from_iter(log.iterate_control_posts(0..log.len()));
        let announced: BTreeMap<PostId, IdentityEpoch> =
            posts.iter().filter_map(|post| Some((post.id(), IdentityEpoch::decode(post)?))).collect();
        for post in posts.into_iter().rev() {
            for (id, envelopes) in list_post_envelopes(post) {
                if let Some(announcement) = announced.get(&id).filter(|_| !self.held.contains_key(&id))
                    && let Some(secret) = keys.iter().find_map(|key| announcement.epoch.open_envelopes(key, envelopes))
                {
                    self.hold_epoch(announcement, secret);
                }
            }
            for (id, link) in KeyRecord::split_body(post.body().bytes_or_empty()).0.links {
                if let Some(announcement) = announced.get(&id).filter(|_| !self.linked.contains(&id))
                    && let Some(later) = self.held.get(&post.id())
                    && let Some(secret) = announcement.epoch.open_link(&later.secret, link)
                {
                    self.hold_epoch(announcement, secret);
                    self.linked.insert(id);
                }
            }
        }
        let unopened = announced.values().filter(|announcement| !self.held.contains_key(&announcement.id));
        self.unopened_keys = unopened.map(|announcement| announcement.public_key).collect();
        self.log_length = log.len();
    }

    fn hold_epoch(&mut self, &IdentityEpoch { id, epoch, .. }: &IdentityEpoch, secret: EpochSecret) {
        self.held.entry(id).or_insert_with(|| {
            self.generation += 1;
            HeldEpoch { epoch, key: secret.derive_identity_key(), secret, recipients: BTreeSet::new() }
        });
    }
}

impl Context {
    pub(super) fn refresh_identity_keys(&mut self) {
        let keyring = &mut self.keyring;
        if keyring.identity.log_length != self.identity.log.len() {
            let keys = Vec::from_iter([&self.secret_key].into_iter().chain(&keyring.recovery_key));
            keyring.identity.open_epochs(&self.identity.log, &keys);
        }
    }

    /// Returns a number that grows whenever this device can open more envelopes.
    pub fn get_key_generation(&mut self) -> u64 {
        self.refresh_identity_keys();
        self.keyring.identity.generation
    }

    /// Lists the device's key, and the keys of the identity epochs that it holds.
    pub fn list_decryption_keys(&mut self) -> Vec<SecretKey> {
        self.refresh_identity_keys();
        [&self.secret_key].into_iter().chain(self.keyring.identity.iterate_keys()).cloned().collect()
    }

    /// Announces an identity epoch, unless this device holds the last usable one or cannot post in the log.
    pub fn ensure_identity_epoch(&mut self, now: Time) -> Result<()> {
        self.refresh_identity_keys();
        let is_held = |announcement: IdentityEpoch| {
            let held = self.keyring.identity.held.get(&announcement.id);
            held.is_some_and(|held| held.key.public_key() == announcement.public_key)
        };
        let past = self.identity.log.get_next_past();
        if self.identity.is_live_device() && !past.find_identity_epoch(&self.identity.id).is_some_and(is_held) {
            let body = self.build_announcement_body(self.key, &[]);
            tangle_store::Store::insert_repeatably(self, |context| {
                context.post_to_identity_log(now, Kind::IdentityMerge, body)
            })?;
        }
        Ok(())
    }

    /// Returns the body of the next `identity_merge` by `signer`: a new epoch, and then `rest`.
    pub fn build_announcement_body(&mut self, signer: PublicKey, rest: &[u8]) -> Bytes {
        self.refresh_identity_keys();
        let (identity, secret) = (self.identity.id, EpochSecret::generate(&mut self.rng));
        let epoch = Epoch::from_secret(EpochOrigin { tangle: identity, identity, key: signer }, &secret);
        let mut recipients = self.identity.log.get_next_past().list_device_keys(&identity);
        // The keys past the limit have a gap, which this device repairs.
        recipients[1..].sort_by_key(|key| *key != self.key);
        recipients.truncate(MAX_IDENTITY_POST_ENVELOPES);
        let heads = self.keyring.identity.iterate_heads().take(MAX_EPOCH_LINKS);
        let links = Vec::from_iter(heads.map(|(id, held)| (*id, held.epoch.seal_link(&held.secret, &secret))));
        let (public_key, envelopes) =
            (secret.derive_identity_key().public_key(), epoch.seal_envelopes(&secret, &recipients));
        let announcement = Some((epoch.commitment, public_key, &envelopes[..]));
        KeyRecord { announcement, links: borrow_entries(&links), shares: Vec::new() }.build_body(rest)
    }

    /// Returns the body of the `add_key` of the device `key`: envelopes that open all held epochs, and then `rest`.
    pub fn build_add_key_body(&mut self, key: PublicKey, rest: &[u8]) -> Bytes {
        self.refresh_identity_keys();
        let heads = self.keyring.identity.iterate_heads().take(MAX_EPOCH_LINKS);
        self.build_share_body(&Vec::from_iter(heads.map(|(id, _)| (*id, key))), rest)
    }

    /// Lists the held epochs that no other opens, each with a live key for which the log has no correct envelope.
    pub fn list_identity_gaps(&mut self) -> Vec<(PostId, PublicKey)> {
        self.refresh_identity_keys();
        let (log, keys) = (&self.identity.log, &mut self.keyring.identity);
        let live_keys = log.get_next_past().list_device_keys(&self.identity.id);
        for (id, envelopes) in log.iterate_control_posts(0..log.len()).flat_map(list_post_envelopes) {
            let Some(held) = keys.held.get_mut(&id).filter(|_| !keys.linked.contains(&id)) else { continue };
            for key in &live_keys {
                if !held.recipients.contains(key) && held.epoch.is_sealed_to(&held.secret, key, envelopes) {
                    held.recipients.insert(*key);
                }
            }
        }
        let pairs = keys.iterate_heads().flat_map(|head| live_keys.iter().map(move |key| (head, key)));
        pairs.filter(|((_, held), key)| !held.recipients.contains(key)).map(|((id, _), key)| (*id, *key)).collect()
    }

    /// `gaps` must be the latest result of [`list_identity_gaps`](Self::list_identity_gaps).
    pub fn repair_identity_gaps(&mut self, now: Time, gaps: &[(PostId, PublicKey)]) -> Result<()> {
        gaps.chunks(MAX_IDENTITY_POST_ENVELOPES).try_for_each(|gaps| {
            self.post_to_identity_log(now, Kind::IdentityMerge, self.build_share_body(gaps, &[])).map(drop)
        })
    }

    /// Lists the epochs of revoked keys that no later epoch links, newest first.
    fn list_orphaned_epochs(&self) -> Vec<IdentityEpoch> {
        let log = &self.identity.log;
        let posts = Vec::from_iter(log.iterate_control_posts(0..log.len()));
        let links = posts.iter().flat_map(|post| KeyRecord::split_body(post.body().bytes_or_empty()).0.links);
        let linked_ids = BTreeSet::from_iter(links.map(|(id, _)| id));
        let is_orphaned =
            |post: &&VerifiedPost| !linked_ids.contains(&post.id()) && log.get_principal(&post.header().key).is_err();
        posts.into_iter().rev().filter(is_orphaned).filter_map(|post| IdentityEpoch::decode(post)).collect()
    }

    /// Lists the orphaned epochs that this device cannot open.
    pub fn list_missing_orphaned_epochs(&mut self) -> Vec<IdentityEpoch> {
        self.refresh_identity_keys();
        let mut epochs = self.list_orphaned_epochs();
        epochs.retain(|announcement| !self.keyring.identity.held.contains_key(&announcement.id));
        epochs
    }

    /// Seals this revoked device's orphaned epochs to the live keys that lack them.
    pub fn seal_orphaned_epochs(&mut self, max_count: usize) -> Vec<(Epoch, PublicKey, Bytes)> {
        let (gaps, epochs) = (self.list_identity_gaps(), self.list_orphaned_epochs());
        let seal = |(id, key): (PostId, PublicKey)| {
            epochs.iter().find(|announcement| announcement.id == id && announcement.epoch.origin.key == self.key)?;
            let held = self.keyring.identity.held.get(&id)?;
            Some((held.epoch, key, held.epoch.seal_envelope(&held.secret, &key)?.into()))
        };
        gaps.into_iter().filter_map(seal).take(max_count).collect()
    }

    /// Opens an `envelope` from outside the log, and posts the envelopes that the log lacks.
    pub fn adopt_identity_epoch(&mut self, now: Time, announcement: &IdentityEpoch, envelope: &[u8]) -> Result<()> {
        let Some(secret) = announcement.epoch.open_envelopes(&self.secret_key, envelope) else { return Ok(()) };
        self.keyring.identity.hold_epoch(announcement, secret);
        self.keyring.identity.invalidate();
        let gaps = self.list_identity_gaps();
        self.repair_identity_gaps(now, &gaps)
    }

    fn build_share_body(&self, gaps: &[(PostId, PublicKey)], rest: &[u8]) -> Bytes {
        let seal = |(id, key): &(PostId, PublicKey)| {
            let held = self.keyring.identity.held.get(id)?;
            Some((*id, held.epoch.seal_envelope(&held.secret, key)?))
        };
        let shares = Vec::from_iter(gaps.iter().filter_map(seal));
        KeyRecord { shares: borrow_entries(&shares), ..KeyRecord::default() }.build_body(rest)
    }
}

fn borrow_entries(entries: &[(PostId, Vec<u8>)]) -> Vec<(PostId, &[u8])> {
    entries.iter().map(|(id, bytes)| (*id, &bytes[..])).collect()
}
