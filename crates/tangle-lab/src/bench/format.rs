//! `bench format`: the CPU time of signing, encoding, decoding and verifying posts.

use anyhow::{Result, ensure};
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tangle_core::{Header, Kind, Post, PostDecoder, PostEncoder, PostId, SecretKey, sign_post, verify_posts};

use crate::output::Output;
use crate::process_usage::{get_thread_cpu_time, measure_thread_cpu};

const BODY_BYTES: usize = 200;
const POSTS_PER_CHUNK: usize = 200;
const VERIFIED_POST_COUNT: usize = 4096;
const REPEAT_COUNT: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(1..))]
    posts: u32,
    /// The number of signing keys, each with its own branch.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    keys: u32,
}

/// Every time is in CPU microseconds a post, from the fastest of several runs; signing runs once.
#[derive(Serialize)]
struct Report {
    sign_us: f64,
    encode_us: f64,
    decode_us: f64,
    post_overhead_bytes: usize,
    verification: Vec<Verification>,
}

#[derive(Serialize)]
struct Verification {
    batch_size: usize,
    /// One post in this many is forged.
    forgery_interval: Option<usize>,
    verify_us: f64,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let (posts, sign_us) = sign_backlog(&args)?;
    let (chunks, encode_us) = measure_fastest(posts.len(), || {
        let mut encoder = PostEncoder::new();
        let encode_chunk = |batch: &[Post]| {
            let mut chunk = Vec::new();
            batch.iter().for_each(|post| encoder.encode(post, &mut chunk));
            Bytes::from(chunk)
        };
        posts.chunks(POSTS_PER_CHUNK).map(encode_chunk).collect::<Vec<_>>()
    });
    let (last_chunk, decode_us) = measure_fastest(posts.len(), || {
        let mut decoder = PostDecoder::new();
        chunks.iter().try_fold(Vec::new(), |_, chunk| decoder.decode(chunk.clone()))
    });
    ensure!(last_chunk?.last() == posts.last(), "the last decoded post differs from the last encoded one");
    let post_overhead_bytes = chunks.iter().map(Bytes::len).sum::<usize>().div_ceil(posts.len()) - BODY_BYTES;

    let honest = [1, 2, 8, 64, 1024].map(|batch_size| (batch_size, None));
    let forged = [1024, 100, 24, 2, 1].map(|interval| (1024, Some(interval)));
    let sample = &posts[..posts.len().min(VERIFIED_POST_COUNT)];
    let verification =
        honest.into_iter().chain(forged).map(|(size, interval)| measure_batch_case(sample, size, interval));
    let verification = verification.collect::<Result<_>>()?;
    output.print_report(&Report { sign_us, encode_us, decode_us, post_overhead_bytes, verification })
}

fn sign_backlog(args: &Args) -> Result<(Vec<Post>, f64)> {
    let mut rng = ChaCha8Rng::seed_from_u64(args.seed);
    let tangle = Some(PostId(rng.random()));
    let create_author = |_| {
        let key = SecretKey::generate(&mut rng);
        let [identity, key_proof, role_proof] = rng.random::<[[u8; 32]; 3]>().map(|id| Some(PostId(id)));
        let (parents, links, kind) = (vec![PostId(rng.random())], Vec::new(), Kind::Content);
        (
            Header {
                tangle,
                identity,
                key: key.public_key(),
                timestamp: 0,
                parents,
                links,
                key_proof,
                role_proof,
                kind,
                format_2: None,
            },
            key,
        )
    };
    let mut authors: Vec<_> = (0..args.keys).map(create_author).collect();
    let (start, mut posts) = (get_thread_cpu_time(), Vec::new());
    for index in 0..u64::from(args.posts) {
        let (header, key) = &mut authors[rng.random_range(0..args.keys) as usize];
        header.timestamp = 1_800_000_000_000 + 30_000 * index;
        let post = sign_post(header.clone(), rng.random::<[u8; BODY_BYTES]>().to_vec().into(), key)?;
        header.parents = vec![post.id()];
        posts.push(post.into_post());
    }
    Ok((posts, (get_thread_cpu_time() - start).as_secs_f64() * 1e6 / f64::from(args.posts)))
}

fn measure_batch_case(posts: &[Post], batch_size: usize, forgery_interval: Option<usize>) -> Result<Verification> {
    let (mut posts, mut forged_count) = (posts.to_vec(), 0);
    if let Some(interval) = forgery_interval {
        // The signature of another body is well encoded, so that nothing rejects it early.
        for post in posts.iter_mut().skip(interval / 2).step_by(interval) {
            *post = Post::new(post.header().clone(), Bytes::new(), post.signature())?;
            forged_count += 1;
        }
    }
    let (invalid_count, verify_us) = measure_fastest(posts.len(), || {
        posts.chunks(batch_size).map(|batch| verify_posts(batch.to_vec()).1.len()).sum::<usize>()
    });
    ensure!(invalid_count == forged_count, "{invalid_count} posts are invalid; expected {forged_count}");
    Ok(Verification { batch_size, forgery_interval, verify_us })
}

fn measure_fastest<T>(post_count: usize, action: impl Fn() -> T) -> (T, f64) {
    let runs = (0..REPEAT_COUNT).map(|_| measure_thread_cpu(&action));
    let (time, result) = runs.min_by_key(|(time, _)| *time).expect("REPEAT_COUNT is positive");
    (result, time.as_secs_f64() * 1e6 / post_count as f64)
}
