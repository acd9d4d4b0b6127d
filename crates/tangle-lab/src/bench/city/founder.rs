//! The feeds' roots and first grants. One synthetic person owns all feeds, so that any host can sign them and knows
//! every feed's ID without asking another host.

use std::sync::OnceLock;

use bytes::Bytes;
use tangle_core::limits::MAX_SUBJECTS;
use tangle_core::{
    Composer, Graph, IdentityId, KeyLevel, Kind, Role, SecretKey, TangleId, VerifiedPost, create_identity_root,
    sign_consent,
};
use tangle_device::DeviceNode;
use tangle_device::body::encode_feed_name;

use super::plan::{ADMIN_COUNT, Plan};
use super::workload::Workload;

/// A fixed past time: a feed's ID covers its root's timestamp.
const SETUP_TIMESTAMP_MS: u64 = 1_700_000_000_000;

pub fn derive_device_seed(workload: &Workload, device: u32) -> [u8; 32] {
    workload.derive_seed("device", device)
}

fn create_member_root(workload: &Workload, device: u32) -> VerifiedPost {
    create_identity_root(&DeviceNode::derive_recovery_key(&derive_device_seed(workload, device)))
}

pub fn derive_member_identity(workload: &Workload, device: u32) -> IdentityId {
    create_member_root(workload, device).id()
}

pub struct Founder<'a> {
    plan: &'a Plan,
    secret_key: SecretKey,
    identity_posts: Vec<VerifiedPost>,
    /// Indexed by device. A host needs most of them many times.
    member_roots: Vec<OnceLock<VerifiedPost>>,
}

impl<'a> Founder<'a> {
    pub fn new(plan: &'a Plan) -> anyhow::Result<Self> {
        let [recovery_key, secret_key] =
            [0, 1].map(|index| SecretKey::from_bytes(plan.workload.derive_seed("founder", index)));
        let root = create_identity_root(&recovery_key);
        let (identity, level) = (root.id(), KeyLevel::Manage);
        let mut identity_log = Graph::new(identity);
        identity_log.insert(vec![root.clone()]);
        let consent = sign_consent(&secret_key, &identity, &recovery_key.public_key(), level, &[]);
        let kind = Kind::AddKey { key: secret_key.public_key(), level, scope: Vec::new(), consent };
        let rng = &mut plan.workload.create_rng("founder log", 0);
        let mut composer =
            Composer { secret_key: &recovery_key, identity_log: &identity_log, timestamp: SETUP_TIMESTAMP_MS, rng };
        let identity_posts = [vec![root], composer.compose_identity_post(kind, Bytes::new())?.posts].concat();
        let member_roots = vec![OnceLock::new(); plan.workload.devices as usize];
        Ok(Self { plan, secret_key, identity_posts, member_roots })
    }

    /// Returns the ID of feed `index`, and its root with the grants to `members`, ancestors first.
    fn compose_feed(&self, index: u32, members: &[u32]) -> anyhow::Result<(TangleId, Vec<VerifiedPost>)> {
        let (workload, secret_key) = (&self.plan.workload, &self.secret_key);
        let identity_log = &mut Graph::new(self.identity_posts[0].id());
        identity_log.insert(self.identity_posts.clone());
        let rng = &mut workload.create_rng("feed", index);
        let mut composer = Composer { secret_key, identity_log, timestamp: SETUP_TIMESTAMP_MS, rng };
        let root = composer.compose_feed_root(false, encode_feed_name(&format!("feed-{index}")))?;
        let (mut graph, mut posts) = (Graph::new(root.tangle), root.posts.clone());
        graph.insert(root.posts);
        let (admins, writers) = members.split_at(ADMIN_COUNT.min(members.len()));
        let admin_grants = admins.chunks(MAX_SUBJECTS).map(|subjects| (subjects, Role::Admin));
        for (subjects, role) in admin_grants.chain(writers.chunks(MAX_SUBJECTS).map(|chunk| (chunk, Role::Writer))) {
            let roots: Vec<_> = subjects.iter().map(|device| self.get_member_root(*device)).collect();
            let identities = roots.iter().map(|root| root.id()).collect();
            let grant = composer.compose_grant(&graph, identities, role, &roots, Bytes::new())?;
            posts.extend(grant.posts.iter().cloned());
            graph.insert(grant.posts);
        }
        Ok((root.tangle, posts))
    }

    fn get_member_root(&self, device: u32) -> VerifiedPost {
        self.member_roots[device as usize].get_or_init(|| create_member_root(&self.plan.workload, device)).clone()
    }

    pub fn derive_feed_id(&self, index: u32) -> anyhow::Result<TangleId> {
        Ok(self.compose_feed(index, &[])?.0)
    }

    /// Returns the ID of feed `index` and the posts that it has before the load.
    pub fn create_setup_posts(&self, index: u32) -> anyhow::Result<(TangleId, Vec<VerifiedPost>)> {
        self.compose_feed(index, self.plan.get_members(index))
    }
}
