//! Feeds with full memberships whose posts arrive one at a time, for months: the data sets of real size.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tangle_core::{Checkpoint, IdentityId, Kind, PostId, Role, TangleId};
use tangle_device::body::{Body, encode_feed_name};

use super::{Author, Draft, Person};

pub const DAY_MS: u64 = 86_400_000;
/// 2024-01-01, so that years of history end in the past.
const FIRST_POST_TIME_MS: u64 = 1_704_067_200_000;
const KEYS_PER_PERSON: usize = 4;
const TEXT_BYTES: usize = 199;
/// The share of posts whose author has not yet received the previous one.
const CONCURRENT_SHARE: f64 = 0.05;
/// The most posts of one feed that a reconnecting device can have missed.
const TAIL_LENGTH: usize = 1000;

pub fn generate_people(seed: u64, indexes: Range<usize>) -> Vec<Person> {
    indexes.into_par_iter().map(|index| Person::generate(KEYS_PER_PERSON, &mut create_rng(seed, 2 * index))).collect()
}

fn create_rng(seed: u64, stream: usize) -> ChaCha8Rng {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(stream as u64);
    rng
}

/// One of a feed's newest content posts.
#[derive(Clone)]
pub struct TailPost {
    /// Of the log before the post.
    pub checkpoint: Checkpoint,
    pub id: PostId,
    pub body: Bytes,
}

/// Generates one members-only feed. Its posts depend only on the arguments of `new` and `add_member`.
pub struct CommunityFeed {
    pub id: TangleId,
    pub posts_per_day: f64,
    /// The share of posts before which a new person replaces a member.
    pub churn_share: f64,
    /// Oldest first.
    pub tail: VecDeque<TailPost>,
    owner: Author,
    /// Each member's devices.
    members: Vec<Vec<Author>>,
    entry_count: u32,
    heads: Vec<PostId>,
    /// The parents and the author of the last post, if the next one may be concurrent with it.
    last_post: Option<(Vec<PostId>, IdentityId)>,
    /// The time of the next post, from the feed's creation.
    next_post_ms: u64,
    rng: ChaCha8Rng,
}

impl CommunityFeed {
    /// Appends the owner's identity log and the root to `drafts`.
    pub fn new(seed: u64, index: usize, owner: &Person, posts_per_day: f64, drafts: &mut Vec<Draft>) -> Self {
        let mut rng = create_rng(seed, 2 * index + 1);
        let (kind, name) = (Kind::FeedRoot { is_public: false, nonce: rng.random() }, format!("Feed {index}"));
        let links = vec![owner.get_head()];
        let root = owner.devices[0].draft_post(kind, FIRST_POST_TIME_MS, Vec::new(), links, encode_feed_name(&name));
        let id = root.id();
        drafts.extend(owner.log.iter().cloned().chain([root]));
        Self {
            id,
            posts_per_day,
            churn_share: 0.0,
            tail: VecDeque::new(),
            owner: owner.devices[0].with_role(id, id),
            members: Vec::new(),
            entry_count: owner.log.len() as u32 + 1,
            heads: vec![id],
            last_post: None,
            next_post_ms: 0,
            rng,
        }
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        let mut heads: Vec<_> = self.heads.iter().map(|head| head.0).collect();
        heads.sort_unstable();
        Checkpoint { count: self.entry_count, digest: blake3::hash(heads.as_flattened()).into() }
    }

    /// Returns the person's identity log and a grant of its own. From then on, the person writes posts.
    pub fn add_member(&mut self, person: &Person) -> Vec<Draft> {
        self.entry_count += person.log.len() as u32;
        let grant = self.grant_writer(person.identity, vec![person.get_head()]);
        self.members.push(person.devices.iter().map(|device| device.with_role(self.id, grant.id())).collect());
        person.log.iter().cloned().chain([grant]).collect()
    }

    pub fn grant_writer(&mut self, identity: IdentityId, links: Vec<PostId>) -> Draft {
        self.append_control_post(Kind::Grant { identities: vec![identity], role: Role::Writer }, links)
    }

    /// Returns the posts before `end_ms`, in groups that arrive together, each with its time.
    pub fn generate_until(&mut self, end_ms: u64) -> Vec<(u64, Vec<Draft>)> {
        std::iter::from_fn(|| (self.next_post_ms < end_ms).then(|| (self.next_post_ms, self.generate_post()))).collect()
    }

    /// Returns the next content post, after the control posts that precede it.
    pub fn generate_post(&mut self) -> Vec<Draft> {
        let mut drafts = Vec::new();
        if self.rng.random_bool(self.churn_share) {
            let identity = self.members.swap_remove(self.rng.random_range(0..self.members.len()))[0].identity;
            drafts.push(
                self.append_control_post(Kind::Revoke { identities: vec![identity], kept_role: None }, Vec::new()),
            );
            let newcomer = Person::generate(KEYS_PER_PERSON, &mut self.rng);
            drafts.extend(self.add_member(&newcomer));
        }
        let author =
            self.members.choose(&mut self.rng).and_then(|devices| devices.choose(&mut self.rng)).unwrap_or(&self.owner);
        let letters = self.rng.random::<[u8; TEXT_BYTES]>().map(|byte| char::from(b'a' + byte % 26));
        let (body, checkpoint) = (Body::from_text(String::from_iter(letters)).encode(), self.get_checkpoint());
        let is_concurrent = self.rng.random_bool(CONCURRENT_SHARE);
        let parents = match self.last_post.take() {
            Some((parents, identity)) if is_concurrent && identity != author.identity => parents,
            _ => self.last_post.insert((std::mem::take(&mut self.heads), author.identity)).0.clone(),
        };
        let draft =
            author.draft_post(Kind::Content, FIRST_POST_TIME_MS + self.next_post_ms, parents, Vec::new(), body.clone());
        self.heads.push(draft.id());
        self.entry_count += 1;
        self.next_post_ms += (self.rng.sample::<f64, _>(rand_distr::Exp1) * DAY_MS as f64 / self.posts_per_day) as u64;
        self.tail.push_back(TailPost { checkpoint, id: draft.id(), body });
        self.tail.drain(..self.tail.len().saturating_sub(TAIL_LENGTH));
        drafts.push(draft);
        drafts
    }

    fn append_control_post(&mut self, kind: Kind, links: Vec<PostId>) -> Draft {
        let parents = std::mem::take(&mut self.heads);
        let draft = self.owner.draft_post(kind, FIRST_POST_TIME_MS + self.next_post_ms, parents, links, Bytes::new());
        (self.heads, self.last_post) = (vec![draft.id()], None);
        self.entry_count += 1;
        draft
    }
}
