//! The shared feed, and each case's two logs.
//!
//! Each branch belongs to one writer, whose devices take turns. Time advances by one step for each shared post. Half of
//! the branches stop at a random step, so that a scattered difference can continue them without shared descendants.

use anyhow::Result;
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::limits::MAX_SUBJECTS;
use tangle_core::{
    Header, IdentityId, KeyLevel, Kind, PostFormat, PostId, Role, SecretKey, TangleId, VerifiedPost,
    create_identity_root, sign_consent, sign_post,
};

use super::cases::{Case, Peers, Sides};
use crate::history::chains::{Chain, create_fields};

pub const BODY_BYTES: usize = 200;
const START_UNIX_MS: u64 = 1_750_000_000_000;
const STEP_MS: u64 = 30_000;
/// Each writer has at least two devices, and more if the feed would otherwise have fewer keys than this.
const KEY_COUNT: usize = 8000;
const MAX_DEVICES_PER_WRITER: usize = 4;
const FEW_BRANCH_COUNT: usize = 4;
const REORDERING_STEPS: u64 = 8;

struct Device {
    key: SecretKey,
    key_proof: PostId,
}

/// What the next post of a branch continues: its last post in format 1, and the chain of its device in format 2.
#[derive(Clone)]
struct BranchHead {
    id: PostId,
    chains: Vec<Chain>,
}

impl BranchHead {
    fn add_post(&mut self, device: usize, id: PostId) {
        self.id = id;
        self.chains[device].0.push(id);
    }
}

struct Branch {
    identity: IdentityId,
    devices: Vec<Device>,
    role_proof: PostId,
    head: BranchHead,
    /// The shared history has no post of this branch from this step on.
    end_step: u64,
}

#[derive(Clone)]
struct TimedPost {
    step: u64,
    branch: usize,
    device: usize,
    post: VerifiedPost,
}

pub struct History {
    pub feed: TangleId,
    format: PostFormat,
    /// The identity posts, the root and the grants.
    setup: Vec<VerifiedPost>,
    content: Vec<TimedPost>,
    /// In ascending order of `end_step`.
    branches: Vec<Branch>,
}

impl History {
    /// Signs a feed with `post_count` posts, control posts included, on `thread_count` threads.
    pub fn generate(
        format: PostFormat,
        post_count: usize,
        branch_count: usize,
        seed: u64,
        thread_count: usize,
    ) -> Result<Self> {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut history = Self::create_members(format, branch_count, rng)?;
        let min_post_count = history.setup.len() + 2 * branch_count;
        anyhow::ensure!(post_count >= min_post_count, "{branch_count} branches need at least {min_post_count} posts");
        let step_count = (post_count - history.setup.len()) as u64;
        let mut end_steps: Vec<u64> = (0..branch_count)
            .map(|index| if index % 2 == 0 { rng.random_range(branch_count as u64..step_count) } else { step_count })
            .collect();
        end_steps.sort_unstable();
        let mut steps_by_branch: Vec<Vec<u64>> = (0..branch_count as u64).map(|step| vec![step]).collect();
        for step in branch_count as u64..step_count {
            let first_active = end_steps.partition_point(|&end_step| end_step <= step);
            steps_by_branch[rng.random_range(first_active..branch_count)].push(step);
        }
        history.branches.iter_mut().zip(end_steps).for_each(|(branch, end_step)| branch.end_step = end_step);

        let sign_branches = |first: usize| -> Result<Vec<TimedPost>> {
            let mut posts = Vec::new();
            for index in (first..branch_count).step_by(thread_count) {
                let (branch, rng) = (&history.branches[index], &mut ChaCha8Rng::seed_from_u64(seed));
                rng.set_stream(1 + index as u64);
                let mut head = branch.head.clone();
                for &step in &steps_by_branch[index] {
                    let device = rng.random_range(0..branch.devices.len());
                    posts.push(history.sign_content(index, device, &mut head, step, rng)?);
                }
            }
            Ok(posts)
        };
        let parts = super::run_on_threads(thread_count, sign_branches)?;
        history.content = parts.into_iter().flatten().collect();
        history.content.sort_unstable_by_key(|timed| timed.step);
        // Reallocating in log order makes the many passes over the posts sequential.
        history.content =
            history.content.iter().map(|timed| TimedPost { post: timed.post.detach(), ..*timed }).collect();
        history
            .content
            .iter()
            .for_each(|timed| history.branches[timed.branch].head.add_post(timed.device, timed.post.id()));
        Ok(history)
    }

    fn create_members(format: PostFormat, branch_count: usize, rng: &mut ChaCha8Rng) -> Result<Self> {
        let mut setup = Vec::new();
        let (owner, owner_devices) = create_identity(1, &mut setup, rng)?;
        let Device { key, key_proof } = &owner_devices[0];
        let mut header = Header {
            links: vec![*key_proof],
            kind: Kind::FeedRoot { is_public: false, nonce: rng.random() },
            format_2: (format == PostFormat::V2).then(|| Box::new(create_fields(0))),
            ..build_header(None, owner, key, *key_proof)
        };
        setup.push(sign_post(header.clone(), Bytes::new(), key)?);
        let feed = setup[setup.len() - 1].id();
        (header.tangle, header.role_proof, header.parents) = (Some(feed), Some(feed), vec![feed]);
        let device_count = (KEY_COUNT / branch_count).clamp(2, MAX_DEVICES_PER_WRITER);
        let (mut branches, subject_count) = (Vec::new(), if format == PostFormat::V2 { 1 } else { MAX_SUBJECTS });
        while branches.len() < branch_count {
            let writers = (0..subject_count.min(branch_count - branches.len()))
                .map(|_| create_identity(device_count, &mut setup, rng))
                .collect::<Result<Vec<_>>>()?;
            header.links = writers.iter().map(|(_, devices)| devices[device_count - 1].key_proof).collect();
            header.kind =
                Kind::Grant { identities: writers.iter().map(|writer| writer.0).collect(), role: Role::Writer };
            let grant = sign_post(header.clone(), Bytes::new(), key)?;
            let (role_proof, head) =
                (grant.id(), BranchHead { id: grant.id(), chains: vec![Chain::default(); device_count] });
            branches.extend(writers.into_iter().map(|(identity, devices)| Branch {
                identity,
                devices,
                role_proof,
                head: head.clone(),
                end_step: 0,
            }));
            header.parents = vec![if format == PostFormat::V2 { feed } else { role_proof }];
            setup.push(grant);
        }
        Ok(Self { feed, format, setup, content: Vec::new(), branches })
    }

    fn sign_content(
        &self,
        branch: usize,
        device: usize,
        head: &mut BranchHead,
        step: u64,
        rng: &mut ChaCha8Rng,
    ) -> Result<TimedPost> {
        let Branch { identity, devices, role_proof, .. } = &self.branches[branch];
        let Device { key, key_proof } = &devices[device];
        let (timestamp, is_sparse) =
            (START_UNIX_MS + step * STEP_MS + rng.random_range(0..STEP_MS), self.format == PostFormat::V2);
        let header = Header {
            timestamp,
            parents: vec![if is_sparse { *role_proof } else { head.id }],
            format_2: is_sparse.then(|| Box::new(head.chains[device].create_fields(timestamp))),
            role_proof: Some(*role_proof),
            ..build_header(Some(self.feed), *identity, key, *key_proof)
        };
        let mut body = vec![0; BODY_BYTES];
        rng.fill(&mut body[..]);
        let post = sign_post(header, body.into(), key)?;
        head.add_post(device, post.id());
        Ok(TimedPost { step, branch, device, post })
    }

    /// Returns the opener's and the acceptor's posts in their arrival orders.
    pub fn build_logs(&self, case: &Case, rng: &mut ChaCha8Rng) -> Result<[Vec<VerifiedPost>; 2]> {
        let max_delay = match case.peers {
            Peers::Met => 0,
            Peers::NeverMet => self.content.len() as u64 / 20,
            Peers::Reordered | Peers::ReorderedWithHint => REORDERING_STEPS,
        };
        Ok(self.sign_difference(case, rng)?.map(|surplus| {
            let delays: Vec<u64> = self.branches.iter().map(|_| rng.random_range(0..=max_delay)).collect();
            let mut posts: Vec<&TimedPost> = self.content.iter().chain(&surplus).collect();
            posts.sort_by_cached_key(|timed| timed.step + delays[timed.branch]);
            self.setup.iter().chain(posts.into_iter().map(|timed| &timed.post)).cloned().collect()
        }))
    }

    /// Signs the posts that only the opener, and only the acceptor, has. Both may continue the same branch.
    fn sign_difference(&self, case: &Case, rng: &mut ChaCha8Rng) -> Result<[Vec<TimedPost>; 2]> {
        let step_count = self.content.len() as u64;
        let mut steps: Vec<u64> = (step_count..).take(case.difference).collect();
        if case.is_scattered {
            steps.fill_with(|| rng.random_range(self.branches[0].end_step..step_count));
            steps.sort_unstable();
        }
        let mut surplus = [Vec::new(), Vec::new()];
        let mut heads: Vec<_> = self.branches.iter().map(|branch| [branch.head.clone(), branch.head.clone()]).collect();
        for (index, step) in steps.into_iter().enumerate() {
            let side = match case.sides {
                Sides::Opener => 0,
                Sides::Acceptor => 1,
                Sides::Both | Sides::ForkedKeys => index % 2,
            };
            let stopped_count = self.branches.partition_point(|branch| branch.end_step <= step);
            let branch = match (case.has_many_branches, case.is_scattered) {
                (true, _) => rng.random_range(0..stopped_count),
                (false, true) => rng.random_range(0..stopped_count.min(FEW_BRANCH_COUNT)),
                (false, false) => stopped_count - 1 - rng.random_range(0..FEW_BRANCH_COUNT),
            };
            let device_count = self.branches[branch].devices.len();
            let device = match case.sides {
                Sides::Both => 2 * rng.random_range(0..device_count / 2) + side,
                _ => rng.random_range(0..device_count),
            };
            surplus[side].push(self.sign_content(branch, device, &mut heads[branch][side], step, rng)?);
        }
        Ok(surplus)
    }
}

/// Appends an identity log with `device_count` keys to `posts`.
fn create_identity(
    device_count: usize,
    posts: &mut Vec<VerifiedPost>,
    rng: &mut ChaCha8Rng,
) -> Result<(IdentityId, Vec<Device>)> {
    let recovery_key = SecretKey::generate(rng);
    let root = create_identity_root(&recovery_key);
    let (identity, mut head, mut devices) = (root.id(), root.id(), Vec::new());
    posts.push(root);
    for _ in 0..device_count {
        let (key, level) = (SecretKey::generate(rng), KeyLevel::Standard);
        let consent = sign_consent(&key, &identity, &recovery_key.public_key(), level, &[]);
        let header = Header {
            parents: vec![head],
            kind: Kind::AddKey { key: key.public_key(), level, scope: Vec::new(), consent },
            ..build_header(Some(identity), identity, &recovery_key, identity)
        };
        let post = sign_post(header, Bytes::new(), &recovery_key)?;
        head = post.id();
        devices.push(Device { key, key_proof: head });
        posts.push(post);
    }
    Ok((identity, devices))
}

fn build_header(tangle: Option<TangleId>, identity: IdentityId, key: &SecretKey, key_proof: PostId) -> Header {
    Header {
        tangle,
        identity: Some(identity),
        key: key.public_key(),
        timestamp: START_UNIX_MS,
        parents: Vec::new(),
        links: Vec::new(),
        key_proof: Some(key_proof),
        role_proof: None,
        kind: Kind::Content,
        format_2: None,
    }
}
