//! What a new epoch costs its writer and its followers in a large feed. The devices run in this process, on disks in
//! memory.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tangle_core::{KeyLevel, Post, PostEncoder, Role, SecretKey, TangleId, encode_posts};
use tangle_device::body::Body;
use tangle_device::{Contact, DeviceNode, NodeOptions, Plaintext, PublishRequest};
use tangle_store::{Audience, MemoryDisk, PostWithParts, Store, StoreOptions};
use tangle_sync::Time;

use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u16).range(12..=10_000))]
    member_count: u16,
    /// The devices of each member.
    #[arg(long, default_value_t = 4)]
    device_count: u8,
}

#[derive(Default, Serialize)]
struct Report {
    member_count: u16,
    /// The first publish after each removal of a member.
    rotation_ms: Vec<f64>,
    /// The same right after a restart, when no page of the graph is in memory.
    rotation_after_restart_ms: Vec<f64>,
    /// The announcement with all envelopes.
    upload_bytes: usize,
    /// What a home sends a follower who has all earlier posts, at the start of a stream.
    median_follower_bytes: usize,
    max_follower_bytes: usize,
    body_overhead_bytes: usize,
}

const ROTATION_COUNT: usize = 10;
const NOW: Time = Time { monotonic: std::time::Duration::ZERO, unix_ms: crate::history::START_TIME_MS };

fn open_store(disk: &Arc<MemoryDisk>) -> Result<Store> {
    Ok(Store::open(disk.clone(), StoreOptions::for_device())?)
}

fn draw_options(rng: &mut ChaCha8Rng) -> NodeOptions {
    NodeOptions { rng_seed: rng.random(), ..Default::default() }
}

/// A quarter of the people have also revoked a device.
fn create_member(device_count: u8, rng: &mut ChaCha8Rng) -> Result<DeviceNode> {
    let store = open_store(&Arc::new(MemoryDisk::new()))?;
    let (mut node, _) = DeviceNode::create(NOW, store, rng.random(), "member", None, draw_options(rng))?;
    for number in u8::from(rng.random_ratio(3, 4))..device_count {
        let key = SecretKey::generate(rng);
        node.provision_device(NOW, &key, KeyLevel::Standard)?;
        if number == 0 {
            node.revoke_keys(NOW, &[key.public_key()])?;
        }
    }
    Ok(node)
}

fn measure_follower_bytes(store: &mut Store, feed: &TangleId, index: u32, members: &[Contact]) -> Result<Vec<usize>> {
    let post = store.read_posts_at(feed, &[index])?.remove(0);
    let root = post.body().get_parts_root().context("the publish announced no epoch")?;
    let post_bytes = store.read_graph(feed, |graph| {
        let (mut encoder, mut chunk) = (PostEncoder::new(), Vec::new());
        encoder.encode_references(graph, index..index + 1, |other| other < index, &mut chunk);
        encoder.encode_entry(graph, index, &post.signature(), post.body(), &mut chunk);
        chunk.len()
    })?;
    let measure = |member: &Contact| {
        let audience = Audience::Reader(member.identity);
        let slices = store.read_carried_slices(feed, &[PostWithParts { index, id: post.id(), root }], audience)?;
        Ok(post_bytes + encode_posts(&[post.with_slices(slices.concat())]).len()
            - encode_posts(std::slice::from_ref(&post)).len())
    };
    members.iter().map(measure).collect()
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let rng = &mut ChaCha8Rng::seed_from_u64(args.seed);
    let (disk, seed) = (Arc::new(MemoryDisk::new()), rng.random());
    let (mut owner, _) = DeviceNode::create(NOW, open_store(&disk)?, seed, "owner", None, draw_options(rng))?;
    let (feed, mut reader) = (owner.create_feed(NOW, "feed", false)?, create_member(args.device_count, rng)?);
    let mut members: Vec<Contact> = vec![reader.get_status().contact.parse()?];
    for _ in 1..usize::from(args.member_count) + ROTATION_COUNT {
        members.push(create_member(args.device_count, rng)?.get_status().contact.parse()?);
    }
    for contacts in members.chunks(100) {
        owner.grant_role(NOW, feed, contacts.to_vec(), Role::Writer)?;
        owner.get_store_mut().run_until_idle()?;
    }

    let mut report = Report { member_count: args.member_count, ..Report::default() };
    let body = Body::from_text("x".repeat(200)).encode();
    for number in 0..ROTATION_COUNT {
        owner.revoke_members(NOW, feed, Vec::from_iter(members.pop().map(|member| member.identity)))?;
        owner.get_store_mut().run_until_idle()?;
        let mut durations = &mut report.rotation_ms;
        if number % 2 == 0 {
            owner.close()?;
            owner = DeviceNode::open(open_store(&disk)?, DeviceNode::derive_device_key(&seed), draw_options(rng))?;
            durations = &mut report.rotation_after_restart_ms;
        }
        let start = Instant::now();
        owner.publish(NOW, feed, PublishRequest { bodies: vec![body.clone()], ..Default::default() })?;
        durations.push(start.elapsed().as_micros() as f64 / 1000.0);
        owner.get_store_mut().run_until_idle()?;
    }

    let posts: Vec<Post> = owner.get_store_mut().read_posts_with_slices(&feed, 0..u32::MAX, usize::MAX)?;
    let (epoch_index, last_post) = (posts.len() - 2, &posts[posts.len() - 1]);
    let mut sizes = measure_follower_bytes(owner.get_store_mut(), &feed, epoch_index as u32, &members)?;
    sizes.sort_unstable();
    (report.median_follower_bytes, report.max_follower_bytes) = (sizes[sizes.len() / 2], sizes[sizes.len() - 1]);
    report.upload_bytes = encode_posts(&posts[epoch_index..=epoch_index]).len();
    report.body_overhead_bytes = last_post.body().len() - body.len();
    for posts in posts.chunks(1024) {
        reader.start_import(feed, posts.to_vec())?;
        reader.get_store_mut().run_until_idle()?;
    }
    ensure!(reader.decrypt_body(last_post)? == Plaintext::Available(body), "a member cannot decrypt the last post");
    output.print_report(&report)
}
