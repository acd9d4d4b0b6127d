//! The feeds' roots and first grants. One synthetic person owns all feeds, so that any host can sign them and knows
//! every feed's ID without asking another host.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use rand::Rng;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tangle_core::limits::MAX_SUBJECTS;
use tangle_core::{IdentityId, Role, TangleId, VerifiedPost, create_identity_root};
use tangle_device::DeviceNode;
use tangle_device::body::encode_feed_name;

use super::plan::{ADMIN_COUNT, Plan};
use super::workload::Workload;
use crate::history::{Draft, FeedBuilder, Person};

/// A fixed past time: a feed's ID covers its root's timestamp.
const SETUP_TIMESTAMP_MS: u64 = 1_700_000_000_000;

pub fn derive_device_seed(workload: &Workload, device: u32) -> [u8; 32] {
    workload.derive_seed("device", device)
}

fn create_member_root(workload: &Workload, device: u32) -> (Draft, VerifiedPost) {
    let recovery_key = DeviceNode::derive_recovery_key(&derive_device_seed(workload, device));
    let root = create_identity_root(&recovery_key);
    (Draft::new(root.header().clone(), Bytes::new(), Arc::new(recovery_key)), root)
}

pub fn derive_member_identity(workload: &Workload, device: u32) -> IdentityId {
    create_member_root(workload, device).0.id()
}

pub struct Founder<'a> {
    plan: &'a Plan,
    person: Person,
    identity_posts: Vec<VerifiedPost>,
    /// Indexed by device. A host needs most of them many times.
    member_roots: Vec<OnceLock<(Draft, VerifiedPost)>>,
}

impl<'a> Founder<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let person = Person::generate(1, &mut ChaCha8Rng::from_seed(plan.workload.derive_seed("founder", 0)));
        let identity_posts = person.log.iter().map(Draft::sign).collect();
        Self { plan, person, identity_posts, member_roots: vec![OnceLock::new(); plan.workload.devices as usize] }
    }

    fn start_feed(&self, index: u32) -> (FeedBuilder, Draft) {
        let (nonce, name) = (self.plan.workload.create_rng("feed", index).random(), format!("feed-{index}"));
        FeedBuilder::new(&self.person, false, nonce, SETUP_TIMESTAMP_MS, encode_feed_name(&name))
    }

    fn get_member_root(&self, device: u32) -> &(Draft, VerifiedPost) {
        self.member_roots[device as usize].get_or_init(|| create_member_root(&self.plan.workload, device))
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
            let roots = subjects.iter().map(|device| self.get_member_root(*device));
            let grant = builder.grant_role(roots.clone().map(|(draft, _)| std::slice::from_ref(draft)), role);
            posts.extend(roots.map(|(_, root)| root.clone()).chain([grant.sign()]));
        }
        (builder.id, posts)
    }
}
