//! Feeds with full memberships whose posts arrive one at a time, for months: the data sets of real size.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tangle_core::{Checkpoint, IdentityId, Kind, PostId, PublicKey, Role, TangleId};
use tangle_device::body::{Body, encode_feed_name};

use super::epochs::{Epochs, KEY_CHURN_SHARE};
use super::{Author, Draft, FeedBuilder, Person};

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
    builder: FeedBuilder,
    /// Set if the feed is encrypted.
    epochs: Option<Epochs>,
    /// Each member's devices.
    members: Vec<Vec<Author>>,
    /// The time of the next post, from the feed's creation.
    next_post_ms: u64,
    rng: ChaCha8Rng,
}

impl CommunityFeed {
    /// Appends the owner's identity log and the root to `drafts`.
    pub fn new(seed: u64, index: usize, owner: &Person, posts_per_day: f64, drafts: &mut Vec<Draft>) -> Self {
        let mut rng = create_rng(seed, 2 * index + 1);
        let name = encode_feed_name(&format!("Feed {index}"));
        let (builder, root) = FeedBuilder::new(owner, false, rng.random(), FIRST_POST_TIME_MS, name);
        drafts.extend(owner.log.iter().cloned().chain([root]));
        let (churn_share, tail, members, next_post_ms) = Default::default();
        Self { id: builder.id, posts_per_day, churn_share, tail, builder, epochs: None, members, next_post_ms, rng }
    }

    /// Encrypts all posts, and lets members replace keys. The feed must have no member yet.
    pub fn enable_encryption(&mut self) {
        self.epochs = Some(Epochs::default());
    }

    /// Like [`grant_writer`](Self::grant_writer), for a real device. The later epochs are sealed to `epoch_key`.
    pub fn add_reader(&mut self, identity: IdentityId, epoch_key: PublicKey) -> Draft {
        if let Some(epochs) = &mut self.epochs {
            epochs.readers.push((identity, epoch_key));
            epochs.is_usable = false;
        }
        self.grant_writer(identity)
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        self.builder.get_checkpoint()
    }

    /// Returns the person's identity log and a grant of its own. From then on, the person writes posts.
    pub fn add_member(&mut self, person: &Person) -> Vec<Draft> {
        let grant = self.builder.grant_role([&person.log[..]], Role::Writer);
        self.members.push(person.devices.iter().map(|device| device.with_role(self.id, grant.id())).collect());
        self.epochs.iter_mut().for_each(|epochs| epochs.people.push(person.clone()));
        person.log.iter().cloned().chain([grant]).collect()
    }

    /// Returns a grant that links no identity log.
    pub fn grant_writer(&mut self, identity: IdentityId) -> Draft {
        self.builder.append_control_post(Kind::Grant { identities: vec![identity], role: Role::Writer }, Vec::new())
    }

    /// Returns the posts before `end_ms`, in groups that arrive together, each with its time.
    pub fn generate_until(&mut self, end_ms: u64) -> Vec<(u64, Vec<Draft>)> {
        std::iter::from_fn(|| (self.next_post_ms < end_ms).then(|| (self.next_post_ms, self.generate_post()))).collect()
    }

    /// Returns the next content post, after the control posts that precede it.
    pub fn generate_post(&mut self) -> Vec<Draft> {
        let mut drafts = Vec::new();
        if self.rng.random_bool(self.churn_share) {
            let index = self.rng.random_range(0..self.members.len());
            let identity = self.members.swap_remove(index)[0].identity;
            if let Some(epochs) = &mut self.epochs {
                epochs.people.swap_remove(index);
                epochs.is_usable = false;
            }
            drafts.push(
                self.builder
                    .append_control_post(Kind::Revoke { identities: vec![identity], kept_role: None }, Vec::new()),
            );
            let newcomer = Person::generate(KEYS_PER_PERSON, &mut self.rng);
            drafts.extend(self.add_member(&newcomer));
        }
        if let Some(epochs) = self.epochs.as_mut().filter(|_| self.churn_share > 0.0)
            && self.rng.random_bool(KEY_CHURN_SHARE)
        {
            let index = self.rng.random_range(0..self.members.len());
            drafts.extend(epochs.replace_key(&mut self.builder, (index, &mut self.members[index]), &mut self.rng));
        }
        let author = self
            .members
            .choose(&mut self.rng)
            .and_then(|devices| devices.choose(&mut self.rng))
            .unwrap_or(&self.builder.owner)
            .clone();
        let letters = self.rng.random::<[u8; TEXT_BYTES]>().map(|byte| char::from(b'a' + byte % 26));
        let mut body = Body::from_text(String::from_iter(letters)).encode();
        if let Some(epochs) = &mut self.epochs {
            let (announcement, ciphertext) = epochs.encrypt_body(&mut self.builder, &author, &body, &mut self.rng);
            drafts.extend(announcement);
            body = ciphertext;
        }
        let checkpoint = self.get_checkpoint();
        let draft = self.builder.append_content(&author, body.clone(), self.rng.random_bool(CONCURRENT_SHARE));
        self.next_post_ms += (self.rng.sample::<f64, _>(rand_distr::Exp1) * DAY_MS as f64 / self.posts_per_day) as u64;
        self.builder.timestamp = FIRST_POST_TIME_MS + self.next_post_ms;
        self.tail.push_back(TailPost { checkpoint, id: draft.id(), body });
        self.tail.drain(..self.tail.len().saturating_sub(TAIL_LENGTH));
        drafts.push(draft);
        drafts
    }
}
