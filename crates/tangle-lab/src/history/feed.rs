//! A feed with many writers, open branches, and grants and revocations spread over the branches.

use std::collections::HashMap;

use bytes::Bytes;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::limits::MAX_SUBJECTS;
use tangle_core::{Format2Fields, IdentityId, Kind, PostFormat, PostId, Role, TangleId};
use tangle_device::body::Body;

use super::chains::{Chain, create_fields};
use super::{Author, Draft, FeedBuilder, Person, START_TIME_MS};

/// One writer in this many is an admin. Admins sign the grants and revocations and are never revoked.
const WRITERS_PER_ADMIN: usize = 100;

#[derive(Clone, Copy, Debug)]
pub struct FeedShape {
    pub writer_count: usize,
    pub devices_per_writer: usize,
    pub branch_count: usize,
    /// Parents of a content post: its branch's head, and recent posts of other branches.
    pub parent_count: usize,
    pub body_bytes: usize,
    pub is_public: bool,
    /// In format 2, a post cites only the grants of its author and its subject.
    pub format: PostFormat,
}

impl Default for FeedShape {
    fn default() -> Self {
        Self {
            writer_count: 2000,
            devices_per_writer: 4,
            branch_count: 2000,
            parent_count: 1,
            body_bytes: 200,
            is_public: false,
            format: PostFormat::V1,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BacklogKind {
    /// One key continues one branch.
    OneKey,
    /// This many keys each continue a branch.
    ManyKeys(usize),
    /// Every post has a random key, and joins the present heads of 8 random branches.
    Joining,
}

#[derive(Clone)]
struct Branch {
    head: PostId,
    /// The head's parent. Other branches name it, which leaves this branch open.
    previous: PostId,
    /// Identities that this branch has granted and not revoked.
    guests: Vec<IdentityId>,
}

/// Generates one feed. Every post is valid, given all that the generator returned before it.
#[derive(Clone)]
pub struct FeedGenerator {
    pub feed: TangleId,
    pub owner: Person,
    pub writers: Vec<Person>,
    shape: FeedShape,
    /// The devices of each writer that has not been revoked; the admins come first.
    live_writers: Vec<Vec<Author>>,
    admin_count: usize,
    branches: Vec<Branch>,
    /// The number of posts on all branches.
    post_count: usize,
    /// In format 2: the chains by key proof, and the grants by subject.
    chains: HashMap<PostId, Chain>,
    grants: HashMap<IdentityId, PostId>,
    timestamp: u64,
    rng: ChaCha8Rng,
}

impl FeedGenerator {
    /// Returns the generator and the feed's first posts: the identity logs, the root and the writers' grants.
    pub fn new(shape: FeedShape, seed: u64) -> (Self, Vec<Draft>) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let owner = Person::generate(1, &mut rng);
        let writers: Vec<Person> =
            (0..shape.writer_count).map(|_| Person::generate(shape.devices_per_writer, &mut rng)).collect();
        let (mut builder, root) = FeedBuilder::new(&owner, shape.is_public, [0; 16], START_TIME_MS, Bytes::new());
        let is_sparse = shape.format == PostFormat::V2;
        let root = if is_sparse { root.with_fields(create_fields(START_TIME_MS)) } else { root };
        let (feed, mut trunk, mut grants) = (root.id(), root.id(), HashMap::new());
        let mut drafts = [owner.log.clone(), vec![root]].concat();

        let admin_count = shape.writer_count.div_ceil(WRITERS_PER_ADMIN);
        let (admins, others) = writers.split_at(admin_count);
        let subject_count = if is_sparse { 1 } else { MAX_SUBJECTS };
        let groups = admins.chunks(subject_count).map(|group| (Role::Admin, group));
        let mut live_writers = Vec::new();
        for (role, group) in groups.chain(others.chunks(subject_count).map(|group| (Role::Writer, group))) {
            let grant = match is_sparse {
                true => draft_sparse_grant(
                    &owner.devices[0].with_role(feed, feed),
                    group[0].identity,
                    role,
                    vec![group[0].get_head()],
                ),
                false => builder.grant_role(group.iter().map(|person| &person.log[..]), role),
            };
            trunk = grant.id();
            grants.extend(group.iter().map(|person| (person.identity, trunk)));
            drafts.extend(group.iter().flat_map(|person| person.log.iter().cloned()).chain([grant]));
            let list_authors =
                |person: &Person| person.devices.iter().map(|device| device.with_role(feed, trunk)).collect();
            live_writers.extend(group.iter().map(list_authors));
        }
        let branches = vec![Branch { head: trunk, previous: trunk, guests: Vec::new() }; shape.branch_count];
        let timestamp = START_TIME_MS;
        (
            Self {
                feed,
                owner,
                writers,
                shape,
                live_writers,
                admin_count,
                branches,
                post_count: 0,
                chains: HashMap::new(),
                grants,
                timestamp,
                rng,
            },
            drafts,
        )
    }

    pub fn list_heads(&self) -> Vec<PostId> {
        self.branches.iter().map(|branch| branch.head).collect()
    }

    /// Returns the owner's grants of `writer` to `identities`.
    pub fn grant_writers(&self, identities: Vec<IdentityId>) -> Vec<Draft> {
        let (owner, role) = (self.get_owner_author(), Role::Writer);
        if self.shape.format == PostFormat::V2 {
            return identities
                .into_iter()
                .map(|identity| draft_sparse_grant(&owner, identity, role, Vec::new()))
                .collect();
        }
        vec![owner.draft_post(
            Kind::Grant { identities, role },
            START_TIME_MS,
            vec![self.branches[0].head],
            Vec::new(),
            Bytes::new(),
        )]
    }

    /// Returns the owner's device as an author in the feed.
    pub fn get_owner_author(&self) -> Author {
        self.owner.devices[0].with_role(self.feed, self.feed)
    }

    /// Returns `content_count` content posts, with `control_count` grants and revocations evenly among
    /// them. The first posts open the branches; after that, some branches are far busier than others.
    pub fn generate_posts(&mut self, content_count: usize, control_count: usize) -> Vec<Draft> {
        let mut drafts = Vec::with_capacity(content_count + control_count);
        for index in 0..content_count {
            let is_opening = self.post_count < self.branches.len();
            let branch = if is_opening { self.post_count } else { self.sample_busy_branch() };
            self.post_count += 1;
            let author = self.sample_device(branch);
            drafts.push(self.extend_branch(branch, &author, Kind::Content, self.shape.parent_count));
            let due_count = (index + 1) * control_count / content_count - index * control_count / content_count;
            drafts.extend((0..due_count).map(|_| self.generate_control_post()));
        }
        drafts
    }

    /// Returns a grant of a new guest, or a revocation of a guest or of a writer, on a random branch.
    pub fn generate_control_post(&mut self) -> Draft {
        let branch = self.rng.random_range(0..self.branches.len());
        let can_revoke_writer = self.live_writers.len() > self.admin_count.max(self.shape.writer_count * 3 / 4);
        let revoked = match self.rng.random_range(0..4) {
            0 if can_revoke_writer => {
                let writer = self.rng.random_range(self.admin_count..self.live_writers.len());
                Some(self.live_writers.swap_remove(writer)[0].identity)
            }
            0 | 1 => self.branches[branch].guests.pop(),
            _ => None,
        };
        let kind = if let Some(identity) = revoked {
            Kind::Revoke { identities: vec![identity], kept_role: None }
        } else {
            let guest = PostId(self.rng.random());
            self.branches[branch].guests.push(guest);
            Kind::Grant { identities: vec![guest], role: Role::Writer }
        };
        let admin = self.rng.random_range(0..self.admin_count);
        let author = self.sample_device(admin);
        self.extend_branch(branch, &author, kind, 1)
    }

    /// Returns `post_count` content posts, oldest first.
    pub fn generate_backlog(&mut self, kind: BacklogKind, post_count: usize) -> Vec<Draft> {
        let generate_post = |index: usize| {
            if kind == BacklogKind::Joining {
                let branch_count = self.branches.len();
                let branches = sample(&mut self.rng, branch_count, branch_count.min(8));
                let mut parents: Vec<PostId> = branches.iter().map(|branch| self.branches[branch].head).collect();
                parents.sort_unstable();
                parents.dedup();
                let writer = self.rng.random_range(0..self.live_writers.len());
                let author = self.sample_device(writer);
                return self.draft_post(&author, Kind::Content, parents);
            }
            let key_index = if let BacklogKind::ManyKeys(key_count) = kind { index % key_count } else { 0 };
            let devices = &self.live_writers[key_index % self.live_writers.len()];
            let author = devices[key_index / self.live_writers.len() % devices.len()].clone();
            self.extend_branch(key_index % self.branches.len(), &author, Kind::Content, 1)
        };
        (0..post_count).map(generate_post).collect()
    }

    /// Samples a log-uniform rank, which approximates Zipf's law with exponent 1.
    fn sample_busy_branch(&mut self) -> usize {
        let rank = (self.branches.len() as f64 + 1.0).powf(self.rng.random()) as usize;
        rank.clamp(1, self.branches.len()) - 1
    }

    fn sample_device(&mut self, writer: usize) -> Author {
        let devices = &self.live_writers[writer % self.live_writers.len()];
        devices[self.rng.random_range(0..devices.len())].clone()
    }

    fn extend_branch(&mut self, branch: usize, author: &Author, kind: Kind, parent_count: usize) -> Draft {
        let mut parents = vec![self.branches[branch].head];
        for _ in 1..parent_count {
            let other = self.branches[self.rng.random_range(0..self.branches.len())].previous;
            if !parents.contains(&other) {
                parents.push(other);
            }
        }
        let draft = self.draft_post(author, kind, parents);
        let branch = &mut self.branches[branch];
        branch.previous = std::mem::replace(&mut branch.head, draft.id());
        draft
    }

    fn draft_post(&mut self, author: &Author, kind: Kind, parents: Vec<PostId>) -> Draft {
        self.timestamp += self.rng.random_range(1..2000);
        let body_size = if kind.is_control() { 0 } else { self.shape.body_bytes };
        let mut text = vec![0u8; body_size];
        self.rng.fill(&mut text[..]);
        let text: String = text.iter().map(|byte| char::from(b'a' + byte % 26)).collect();
        let body = if kind.is_control() { Bytes::new() } else { Body::from_text(text).encode() };
        match self.shape.format {
            PostFormat::V1 => author.draft_post(kind, self.timestamp, parents, Vec::new(), body),
            PostFormat::V2 => self.draft_sparse_post(author, kind, body),
        }
    }

    fn draft_sparse_post(&mut self, author: &Author, kind: Kind, body: Bytes) -> Draft {
        let (mut parents, chain) =
            (Vec::from_iter(author.role_proof), self.chains.entry(author.key_proof).or_default());
        let fields = match &kind {
            Kind::Content => chain.create_fields(self.timestamp),
            Kind::Revoke { identities, .. } => {
                parents.push(self.grants[&identities[0]]);
                Format2Fields { operation: Some(self.rng.random()), ..create_fields(self.timestamp) }
            }
            _ => create_fields(self.timestamp),
        };
        let draft = author.draft_post(kind.clone(), self.timestamp, parents, Vec::new(), body).with_fields(fields);
        match kind {
            Kind::Content => chain.0.push(draft.id()),
            Kind::Grant { identities, .. } => _ = self.grants.insert(identities[0], draft.id()),
            _ => {}
        }
        draft
    }
}

fn draft_sparse_grant(owner: &Author, identity: IdentityId, role: Role, links: Vec<PostId>) -> Draft {
    let kind = Kind::Grant { identities: vec![identity], role };
    owner
        .draft_post(kind, START_TIME_MS, vec![owner.tangle], links, Bytes::new())
        .with_fields(create_fields(START_TIME_MS))
}
