//! The feeds' roots and first grants. One synthetic person owns all feeds, so that any host can sign them and knows
//! every feed's ID without asking another host.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use rand::Rng;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tangle_core::encryption::{Epoch, EpochOrigin, EpochSecret, KeyRecord};
use tangle_core::limits::MAX_SUBJECTS;
use tangle_core::{
    Header, IdentityId, KeyLevel, Kind, Role, TangleId, VerifiedPost, create_identity_root, derive_identity_id,
    sign_consent,
};
use tangle_device::DeviceNode;

use super::plan::{ADMIN_COUNT, Plan};
use super::workload::Workload;
use crate::history::{Draft, FeedBuilder, Person};

/// A fixed past time: a feed's ID covers its root's timestamp.
const SETUP_TIMESTAMP_MS: u64 = 1_700_000_000_000;

pub fn derive_device_seed(workload: &Workload, device: u32) -> [u8; 32] {
    workload.derive_seed("device", device)
}

/// Returns posts of a member's identity log that any host can sign: the root, and the device's key with an epoch. They are
/// concurrent with those that the device signs when it is created.
fn create_member_log(workload: &Workload, device: u32) -> (Vec<Draft>, Vec<VerifiedPost>) {
    let seed = derive_device_seed(workload, device);
    let (recovery_key, device_key) =
        (Arc::new(DeviceNode::derive_recovery_key(&seed)), DeviceNode::derive_device_key(&seed));
    let root = create_identity_root(&recovery_key);
    let (identity, keys) = (root.id(), [recovery_key.public_key(), device_key.public_key()]);
    let consent = sign_consent(&device_key, &identity, &keys[0], KeyLevel::Manage, &[]);
    let add_key = Kind::AddKey { key: keys[1], level: KeyLevel::Manage, scope: Vec::new(), consent };
    let secret = EpochSecret::from_bytes(workload.derive_seed("epoch", device));
    let epoch = Epoch::from_secret(EpochOrigin { tangle: identity, identity, key: keys[0] }, &secret);
    let envelopes = epoch.seal_envelopes(&secret, &keys);
    let announcement = Some((epoch.commitment, secret.derive_identity_key().public_key(), &envelopes[..]));
    let body = KeyRecord { announcement, ..Default::default() }.build_body(&[]);
    let mut drafts = vec![Draft::new(root.header().clone(), Bytes::new(), recovery_key.clone())];
    for (kind, body) in [(add_key, Bytes::new()), (Kind::IdentityMerge, body)] {
        let (id, parents) = (Some(identity), Vec::from_iter(drafts.last().map(Draft::id)));
        let header = Header { tangle: id, identity: id, key_proof: id, parents, kind, ..root.header().clone() };
        drafts.push(Draft::new(header, body, recovery_key.clone()));
    }
    let posts = drafts.iter().map(Draft::sign).collect();
    (drafts, posts)
}

pub fn derive_member_identity(workload: &Workload, device: u32) -> IdentityId {
    derive_identity_id(&DeviceNode::derive_recovery_key(&derive_device_seed(workload, device)).public_key())
}

pub struct Founder<'a> {
    plan: &'a Plan,
    person: Person,
    identity_posts: Vec<VerifiedPost>,
    /// Indexed by device. A host needs most of them many times.
    member_logs: Vec<OnceLock<(Vec<Draft>, Vec<VerifiedPost>)>>,
}

impl<'a> Founder<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let person = Person::generate(1, &mut ChaCha8Rng::from_seed(plan.workload.derive_seed("founder", 0)));
        let identity_posts = person.log.iter().map(Draft::sign).collect();
        Self { plan, person, identity_posts, member_logs: vec![OnceLock::new(); plan.workload.devices as usize] }
    }

    pub fn get_identity(&self) -> IdentityId {
        self.person.identity
    }

    fn start_feed(&self, index: u32) -> (FeedBuilder, Draft) {
        let nonce = self.plan.workload.create_rng("feed", index).random();
        FeedBuilder::new(&self.person, false, nonce, SETUP_TIMESTAMP_MS, Bytes::new())
    }

    pub fn get_member_log(&self, device: u32) -> &(Vec<Draft>, Vec<VerifiedPost>) {
        self.member_logs[device as usize].get_or_init(|| create_member_log(&self.plan.workload, device))
    }

    pub fn derive_feed_id(&self, index: u32) -> TangleId {
        self.start_feed(index).0.id
    }

    /// Returns the ID of feed `index` and the posts that it has before the load, ancestors first.
    pub fn create_setup_posts(&self, index: u32) -> (TangleId, Vec<VerifiedPost>) {
        let ((mut builder, root), members) = (self.start_feed(index), self.plan.get_members(index));
        let mut posts = [self.identity_posts.clone(), vec![root.sign()]].concat();
        let (admins, writers) = members.split_at(ADMIN_COUNT.min(members.len()));
        let admin_grants = admins.chunks(MAX_SUBJECTS).map(|subjects| (subjects, Role::Admin));
        for (subjects, role) in admin_grants.chain(writers.chunks(MAX_SUBJECTS).map(|chunk| (chunk, Role::Writer))) {
            let logs = subjects.iter().map(|device| self.get_member_log(*device));
            let grant = builder.grant_role(logs.clone().map(|(drafts, _)| &drafts[..]), role);
            posts.extend(logs.flat_map(|(_, posts)| posts.clone()).chain([grant.sign()]));
        }
        (builder.id, posts)
    }
}
