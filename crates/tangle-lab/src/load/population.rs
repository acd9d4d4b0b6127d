//! People, and plaintext feeds whose posts are signed beforehand, for the benchmarks of one relay's limits.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use rayon::prelude::*;
use tangle_core::{IdentityId, KeyProof, Kind, Post, PostEncoder, Role, VerifiedPost};
use tangle_device::body::Body;

use super::feed::{Feed, FeedLog};
use super::outbox::Upload;
use crate::history::{self, Author, Draft, FeedBuilder, START_TIME_MS};

pub const BODY_BYTES: usize = 200;
/// A grant covers this many members.
const SETUP_BATCH_COUNT: usize = 200;

/// The posts of the load that fill one of the engine's chunks.
pub const CHUNK_POST_COUNT: usize = 128;

pub struct Person {
    pub identity: IdentityId,
    pub devices: Vec<Author>,
    pub(super) log: Vec<VerifiedPost>,
}

/// A feed to create. People are indexes into the population.
#[derive(Clone, Default)]
pub struct FeedSpec {
    /// Creates the feed, and uploads the posts of all of its writers.
    pub owner: usize,
    /// The authors. The owner writes if this is empty.
    pub writers: Vec<usize>,
    pub readers: Vec<usize>,
    /// Further writers, from outside the population.
    pub guests: Vec<IdentityId>,
    pub is_public: bool,
    /// Whether the posts form one stream of chunks, as an engine's backlog does. Such an upload cannot resume on
    /// another channel. Otherwise each post has a self-contained frame.
    pub is_chunked: bool,
}

/// The feed index and the time, from the start of the load, of a post to sign.
#[derive(Clone, Copy)]
pub struct ScheduledPost {
    pub feed: usize,
    pub offset: Duration,
}

pub struct Population {
    pub people: Vec<Person>,
    pub feeds: Vec<Feed>,
}

/// Spreads `post_count` posts evenly over `duration`, and over `feeds` by a Zipf law with `exponent` (0 is uniform).
pub fn create_schedule(
    rng: &mut impl Rng,
    feeds: std::ops::Range<usize>,
    exponent: f64,
    post_count: usize,
    duration: Duration,
) -> Result<Vec<ScheduledPost>> {
    let ranks = Zipf::new(feeds.len() as f64, exponent)?;
    let create_post = |index| ScheduledPost {
        feed: feeds.start + rng.sample(ranks) as usize - 1,
        offset: duration.mul_f64(index as f64 / post_count as f64),
    };
    Ok((0..post_count).map(create_post).collect())
}

impl Population {
    pub fn create(seed: u64, person_count: usize, specs: &[FeedSpec], schedule: &[ScheduledPost]) -> Result<Self> {
        let create_rng = |stream: usize| {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            rng.set_stream(stream as u64);
            rng
        };
        let create_person = |index| history::Person::generate(1, &mut create_rng(index));
        let authors: Vec<_> = (0..person_count).into_par_iter().map(create_person).collect();
        let people: Vec<_> = authors.par_iter().map(Person::from).collect();
        let mut offsets = vec![Vec::new(); specs.len()];
        schedule.iter().for_each(|post| offsets[post.feed].push(post.offset));
        let create_feed = |(index, spec): (usize, _)| {
            create_feed((&authors, &people), index, spec, &offsets[index], &mut create_rng(person_count + index))
        };
        let feeds = specs.par_iter().enumerate().with_max_len(8).map(create_feed).collect();
        Ok(Self { people, feeds })
    }
}

impl From<&history::Person> for Person {
    fn from(person: &history::Person) -> Self {
        Self {
            identity: person.identity,
            devices: person.devices.clone(),
            log: person.log.iter().map(Draft::sign).collect(),
        }
    }
}

impl Person {
    /// Returns the index of a relay that is uniformly distributed over all people.
    pub(super) fn select_relay(&self, relay_count: usize) -> usize {
        (u64::from_le_bytes(self.identity.get_prefix()) % relay_count as u64) as usize
    }

    pub(super) fn create_key_proof(&self, key_index: usize) -> Option<KeyProof> {
        let posts = Vec::from_iter(self.log.iter().cloned().map(Post::from));
        KeyProof::from_posts(&posts, &self.devices[key_index].secret_key.public_key())
    }
}

/// `people` are each person's authors and signed identity log.
fn create_feed(
    people: (&[history::Person], &[Person]),
    index: usize,
    spec: &FeedSpec,
    offsets: &[Duration],
    rng: &mut ChaCha8Rng,
) -> Feed {
    let (people, signed_people) = people;
    let (mut builder, root) =
        FeedBuilder::new(&people[spec.owner], spec.is_public, rng.random(), START_TIME_MS, Bytes::new());
    let sign_with_logs = |members: &[usize], draft: &Draft| -> Vec<VerifiedPost> {
        members.iter().flat_map(|&member| signed_people[member].log.clone()).chain([draft.sign()]).collect()
    };
    let (mut setup_chunks, mut writers) = (vec![sign_with_logs(&[spec.owner], &root)], Vec::new());
    for (members, role) in [(&spec.readers, Role::Reader), (&spec.writers, Role::Writer)] {
        for batch in members.chunks(SETUP_BATCH_COUNT) {
            let grant = builder.grant_role(batch.iter().map(|&member| &people[member].log[..]), role);
            setup_chunks.push(sign_with_logs(batch, &grant));
            let authors = batch.iter().map(|&member| people[member].devices[0].with_role(builder.id, grant.id()));
            writers.extend(authors.filter(|_| role == Role::Writer));
        }
    }
    for identities in spec.guests.chunks(SETUP_BATCH_COUNT) {
        let kind = Kind::Grant { identities: identities.to_vec(), role: Role::Writer };
        setup_chunks.push(vec![builder.append_control_post(kind, Vec::new()).sign()]);
    }
    let (mut log, mut uploads) = (FeedLog::new(builder.id), Vec::new());
    log.append_posts(setup_chunks.concat(), None);
    let setup_count = log.graph.len();

    let (owner, mut encoder) = (builder.owner.clone(), PostEncoder::new());
    let mut chunks = offsets.chunks(if spec.is_chunked { CHUNK_POST_COUNT } else { 1 });
    while let Some(offsets) = chunks.next() {
        let create_post = |&offset| {
            builder.timestamp += 1000;
            let post = builder.append_content(writers.choose(rng).unwrap_or(&owner), create_body(rng), false).sign();
            log.append_posts(vec![post.clone()], Some(offset));
            post
        };
        let posts: Vec<_> = offsets.iter().map(create_post).collect();
        let mut upload = Upload::new(index, offsets[offsets.len() - 1], &posts);
        if spec.is_chunked {
            let mut chunk = Vec::new();
            posts.iter().for_each(|post| encoder.encode(post, &mut chunk));
            (upload.chunk, upload.is_last) = (chunk.into(), chunks.len() == 0);
        }
        uploads.push(upload);
    }
    let mut feed = Feed::from_log(spec.owner, log, setup_count);
    feed.uploads = uploads;
    feed
}

/// Returns a body of [`BODY_BYTES`] with a random text.
pub(super) fn create_body(rng: &mut ChaCha8Rng) -> Bytes {
    let encode_text = |text: String| Body::from_text(text).encode();
    let length = BODY_BYTES - encode_text(String::new()).len();
    encode_text((0..length).map(|_| char::from(b'!' + (rng.next_u32() % 94) as u8)).collect())
}
