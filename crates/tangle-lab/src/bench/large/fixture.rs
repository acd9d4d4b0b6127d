//! Relays and a person who follows one generated feed and many small ones.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use rayon::prelude::*;
use tangle_core::{Checkpoint, Graph, Kind, PostId, Role, VerifiedPost};
use tangle_harness::{Device, Harness, Network};

use crate::history::{FeedGenerator, FeedShape, START_TIME_MS, sign_drafts};
use crate::load::upload_posts;
use crate::processes::create_harness;

pub const TIMEOUT: Duration = Duration::from_secs(300);
pub const BODY_BYTES: usize = 200;
const SMALL_FEED_POST_COUNT: usize = 20;

#[derive(clap::Args)]
pub struct LargeFeedArgs {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The posts of the large feed.
    #[arg(long, default_value_t = 1_000_000)]
    pub post_count: usize,
    /// That feed's writers and open branches.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    pub branch_count: u32,
}

#[derive(Clone, Copy)]
pub struct StoreShape {
    /// Content posts of the generated feed.
    pub post_count: usize,
    /// Its open branches, each with a writer of its own.
    pub branch_count: usize,
    pub small_feed_count: usize,
}

pub struct Fixture {
    pub harness: Harness,
    pub network: Network,
    /// An admin of the generated feed. Its daemon runs and is current.
    pub device: Device,
    /// Another person, with a running daemon.
    pub neighbor: Device,
    /// Devices of the same person that were paired before it followed the feeds, and have not run since.
    pub new_devices: Vec<Device>,
    pub feed: String,
    pub digest: String,
    /// Named `Feed 0`, `Feed 1` and so on.
    pub small_feeds: Vec<String>,
}

impl Fixture {
    /// Also returns the posts of the generated feed. Devices reach the relays through proxies.
    pub fn start(shape: StoreShape, new_device_count: usize, seed: u64) -> Result<(Self, Vec<VerifiedPost>)> {
        let harness = create_harness()?;
        let network = harness.start_delayed_network(3, Duration::ZERO)?;
        let device = harness.start_person("Wu Lin", Some(&network))?;
        let neighbor = harness.start_person("Zhao Min", Some(&network))?;
        let link_device = |_| {
            let mut new_device = harness.create_device("new device");
            new_device.init(&["--link", &device.api.invite_device("standard")?], "")?;
            Ok(new_device)
        };
        let new_devices = (0..new_device_count).map(link_device).collect::<Result<_>>()?;

        let StoreShape { post_count, branch_count, small_feed_count } = shape;
        let shape = FeedShape { writer_count: branch_count, branch_count, ..FeedShape::default() };
        let (mut generator, mut drafts) = FeedGenerator::new(shape, seed);
        let kind = Kind::Grant { identities: vec![device.account.identity.parse()?], role: Role::Admin };
        let parents = generator.list_heads()[..1].to_vec();
        drafts.push(generator.get_owner_author().draft_post(kind, START_TIME_MS, parents, Vec::new(), Bytes::new()));
        drafts.extend(generator.generate_posts(post_count, 0));
        let posts = sign_drafts(&drafts);
        drop(drafts);
        let mut graph = Graph::new(generator.feed);
        graph.insert(posts.clone());
        let (feed, digest) = (generator.feed.to_string(), PostId(graph.get_checkpoint(u32::MAX).digest).to_string());
        upload_posts(&network, &generator.owner, (generator.feed, Checkpoint::default()), &posts)?;

        device.api.follow_feed(&feed)?;
        let api = &device.api;
        let create_feed = |index| {
            let feed = api.create_feed(&format!("Feed {index}"), false)?;
            api.publish_batch(&feed, &create_texts(SMALL_FEED_POST_COUNT))?;
            Ok(feed)
        };
        let small_feeds = (0..small_feed_count).into_par_iter().map(create_feed).collect::<Result<_>>()?;
        harness.wait_until("the device has the feed", TIMEOUT, || Ok(api.get_feed(&feed)?.digest == digest))?;
        let fixture = Self { harness, network, device, neighbor, new_devices, feed, digest, small_feeds };
        fixture.wait_until_settled(&fixture.device)?;
        Ok((fixture, posts))
    }

    pub fn set_round_trip(&self, round_trip: Duration) {
        self.network.relays.iter().flat_map(|relay| &relay.proxy).for_each(|proxy| proxy.set_round_trip(round_trip));
    }

    /// Waits until `device` is current and its posts are saved.
    pub fn wait_until_settled(&self, device: &Device) -> Result<()> {
        let is_settled = || device.api.get_status().map(|status| status.is_current && status.unsaved_count == 0);
        Ok(self.harness.wait_until(&format!("{} is current", device.name), TIMEOUT, is_settled)?)
    }

    pub fn check_digest(&self, device: &Device) -> Result<()> {
        let feed = device.api.get_feed(&self.feed)?;
        ensure!(feed.digest == self.digest, "{} has {} posts and another digest", device.name, feed.post_count);
        Ok(())
    }
}

pub fn create_texts(count: usize) -> Vec<String> {
    (0..count).map(|index| format!("{index:0BODY_BYTES$}")).collect()
}
