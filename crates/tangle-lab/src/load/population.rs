//! People, feeds and signed posts for the load generator.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use rayon::prelude::*;
use tangle_core::{
    Checkpoint, Dictionary, Graph, IdentityId, KeyProof, Kind, Post, PostDecoder, PostEncoder, PostId, Role, SecretKey,
    TangleId, VerifiedPost, encode_posts,
};
use tangle_device::body::Body;

use crate::history::{self, Draft, FeedBuilder, START_TIME_MS};

pub const BODY_BYTES: usize = 200;
/// The length of the decimal microsecond offset that ends each body.
const OFFSET_DIGIT_COUNT: usize = 12;
/// Grants and setup chunks cover this many members or posts.
const SETUP_BATCH_COUNT: usize = 200;

/// The posts of the load that fill one of the engine's chunks.
pub const CHUNK_POST_COUNT: usize = 128;

/// An identity with one device.
pub struct Person {
    pub key: SecretKey,
    pub identity: IdentityId,
    log: Vec<VerifiedPost>,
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

/// A chunk of posts, which may be empty, and the post whose receipt is requested with it.
#[derive(Clone)]
pub struct Upload {
    pub feed: usize,
    pub offset: Duration,
    pub id: PostId,
    pub chunk: Bytes,
    /// Whether the chunk ends its stream.
    pub is_last: bool,
}

impl Upload {
    /// Returns a self-contained chunk of `posts`, with the last one's ID.
    pub fn new(feed: usize, offset: Duration, posts: &[VerifiedPost]) -> Self {
        Self { feed, offset, id: posts[posts.len() - 1].id(), chunk: encode_chunk(posts), is_last: true }
    }
}

/// The count and an order-independent checksum of some posts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub count: u64,
    checksum: u64,
}

impl Tally {
    pub fn add_post(&mut self, id: &PostId) {
        self.count += 1;
        self.checksum = self.checksum.wrapping_add(u64::from_le_bytes(std::array::from_fn(|index| id.0[index])));
    }
}

pub struct Feed {
    pub id: TangleId,
    pub owner: usize,
    /// The root and the grants.
    pub setup_uploads: Vec<Upload>,
    pub setup_checkpoint: Checkpoint,
    /// What a reader has at that checkpoint, to resolve the references of a backlog. `None` if no post is scheduled.
    pub setup_graph: Option<Mutex<Graph>>,
    /// The scheduled posts, in order.
    pub uploads: Vec<Upload>,
    pub expected: Tally,
    /// If present, readers decode nothing, which spares them a graph. They search the chunks for these bodies, in order.
    pub expected_bodies: Option<Vec<Bytes>>,
}

impl Feed {
    /// Returns a feed that the relays have up to `checkpoint`, without uploads.
    pub fn new(id: TangleId, owner: usize, checkpoint: Checkpoint) -> Self {
        let (setup_uploads, setup_graph, uploads, expected, expected_bodies) = Default::default();
        Self { id, owner, setup_uploads, setup_checkpoint: checkpoint, setup_graph, uploads, expected, expected_bodies }
    }

    /// Decodes the next chunk of a stream that continues the setup.
    pub fn decode_chunk(&self, decoder: &mut PostDecoder, mut chunk: Bytes) -> Result<Vec<Post>> {
        if let Some(graph) = self.setup_graph.as_ref().filter(|_| Dictionary::has_references(&chunk)) {
            let graph = graph.lock().expect("resolving does not panic");
            decoder.add_dictionary(Dictionary::resolve_references(&mut chunk, &graph, |_| true)?);
        }
        Ok(decoder.decode(chunk)?)
    }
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

/// Returns the scheduled time of a post of the load.
pub fn read_offset(post: &Post) -> Option<Duration> {
    let digits = post.body().bytes_or_empty().last_chunk::<OFFSET_DIGIT_COUNT>()?;
    Some(Duration::from_micros(str::from_utf8(digits).ok()?.parse().ok()?))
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
        let key = SecretKey::clone(&person.devices[0].secret_key);
        Self { key, identity: person.identity, log: person.log.iter().map(Draft::sign).collect() }
    }
}

impl Person {
    pub fn create_key_proof(&self) -> Option<KeyProof> {
        KeyProof::from_posts(&Vec::from_iter(self.log.iter().cloned().map(Post::from)), &self.key.public_key())
    }
}

fn encode_chunk(posts: &[VerifiedPost]) -> Bytes {
    encode_posts(&posts.iter().map(|post| Post::clone(post)).collect::<Vec<_>>()).into()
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
    let mut feed = Feed::new(builder.id, spec.owner, builder.get_checkpoint());
    feed.setup_uploads = setup_chunks.iter().map(|posts| Upload::new(index, Duration::ZERO, posts)).collect();
    if !offsets.is_empty() {
        let mut graph = Graph::new(feed.id);
        graph.insert(setup_chunks.concat());
        feed.setup_graph = Some(Mutex::new(graph));
    }

    let (owner, mut encoder) = (builder.owner.clone(), PostEncoder::new());
    let mut chunks = offsets.chunks(if spec.is_chunked { CHUNK_POST_COUNT } else { 1 });
    while let Some(offsets) = chunks.next() {
        let create_post = |&offset| {
            builder.timestamp += 1000;
            builder.append_content(writers.choose(rng).unwrap_or(&owner), create_body(offset, rng), false).sign()
        };
        let posts: Vec<_> = offsets.iter().map(create_post).collect();
        posts.iter().for_each(|post| feed.expected.add_post(&post.id()));
        let mut upload = Upload::new(index, offsets[offsets.len() - 1], &posts);
        if spec.is_chunked {
            let mut chunk = Vec::new();
            posts.iter().for_each(|post| encoder.encode(post, &mut chunk));
            (upload.chunk, upload.is_last) = (chunk.into(), chunks.len() == 0);
        }
        feed.uploads.push(upload);
    }
    feed
}

/// Returns a text body of [`BODY_BYTES`] that ends with `offset`.
fn create_body(offset: Duration, rng: &mut ChaCha8Rng) -> Bytes {
    let encode_text = |text: String| Body::from_text(text).encode();
    let filler_length = BODY_BYTES - OFFSET_DIGIT_COUNT - encode_text(String::new()).len();
    let filler: String = (0..filler_length).map(|_| char::from(b'!' + (rng.next_u32() % 94) as u8)).collect();
    encode_text(format!("{filler}{:0OFFSET_DIGIT_COUNT$}", offset.as_micros()))
}
