//! Pushes backlogs through three relay processes to a follower's daemon.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use serde::Serialize;
use tangle_core::{Graph, PostId};
use tangle_harness::{Device, Harness, Network};

use super::{Args, History, Variant};
use crate::history::{Draft, FeedShape, sign_drafts};
use crate::load::upload_posts;
use crate::processes::create_harness;

const TIMEOUT: Duration = Duration::from_secs(120);
const MAX_PUBLISH_BATCH: usize = 1000;

/// Wall times until a backlog has two receipts and the follower shows all of it.
#[derive(Serialize)]
pub struct Convergence {
    /// From a phone's daemon going online, with posts that it published offline, until both devices' digests are equal too.
    converged_s: f64,
    /// From a protocol-level client's connecting. Each backlog adds to the feed of the one before.
    uploads: Vec<UploadTime>,
}

#[derive(Serialize)]
struct UploadTime {
    variant: Variant,
    converged_s: f64,
}

/// Relays and two devices that all hold the feed before its backlog.
struct Setup {
    harness: Harness,
    network: Network,
    phone: Device,
    follower: Device,
    /// Its graph has every post that was uploaded.
    history: History,
    feed: String,
    /// The content posts that the follower must show.
    content_count: u64,
}

pub fn measure_convergence(args: &Args) -> Result<Convergence> {
    let converged_s = Setup::start(args)?.measure_phone(args.post_count)?;
    let mut setup = Setup::start(args)?;
    setup.phone.process.kill();
    let measure = |&variant| Ok(UploadTime { variant, converged_s: setup.measure_upload(variant, args.post_count)? });
    Ok(Convergence { converged_s, uploads: Variant::value_variants().iter().map(measure).collect::<Result<_>>()? })
}

impl Setup {
    fn start(args: &Args) -> Result<Self> {
        let harness = create_harness()?;
        let network = harness.start_network(3)?;
        let (phone, follower) =
            (harness.start_person("phone", Some(&network))?, harness.start_person("follower", Some(&network))?);
        let mut drafts = Vec::new();
        let generator = History::generate(args, 1, |part| drafts.extend(part))?.generator;
        let identities = vec![phone.account.identity.parse()?, follower.account.identity.parse()?];
        drafts.extend(generator.grant_writers(identities));

        let (feed, history) = (generator.feed.to_string(), History { graph: Graph::new(generator.feed), generator });
        let mut setup = Self { harness, network, phone, follower, history, feed, content_count: 0 };
        setup.upload_posts(&drafts)?;
        for device in [&setup.phone, &setup.follower] {
            device.api.follow_feed(&setup.feed)?;
            setup.wait_until_mirrored(device)?;
        }
        Ok(setup)
    }

    /// Returns the time at which the upload started, once it is saved.
    fn upload_posts(&mut self, drafts: &[Draft]) -> Result<Instant> {
        let (History { generator, graph }, posts) = (&mut self.history, sign_drafts(drafts));
        let checkpoint = graph.get_checkpoint(graph.len());
        graph.insert(posts.clone());
        self.content_count = graph.get_content_count().into();
        upload_posts(&self.network, &generator.owner, (generator.feed, checkpoint), &posts)
    }

    fn wait_until_mirrored(&self, device: &Device) -> Result<()> {
        let digest = PostId(self.history.graph.get_checkpoint(u32::MAX).digest).to_string();
        let has_digest = || Ok(device.api.get_feed(&self.feed)?.digest == digest);
        Ok(self.harness.wait_until(&format!("{} has every uploaded post", device.name), TIMEOUT, has_digest)?)
    }

    fn wait_until_shown(&self, device: &Device) -> Result<()> {
        let description = format!("{} shows {} posts", device.name, self.content_count);
        let is_shown = || Ok(device.api.get_feed(&self.feed)?.post_count == self.content_count);
        Ok(self.harness.wait_until(&description, TIMEOUT, is_shown)?)
    }

    fn measure_phone(mut self, post_count: usize) -> Result<f64> {
        let phone = &self.phone;
        phone.api.set_online(false)?;
        let texts: Vec<String> =
            (0..post_count).map(|index| format!("{index:0width$}", width = FeedShape::default().body_bytes)).collect();
        texts.chunks(MAX_PUBLISH_BATCH).try_for_each(|batch| phone.api.publish_batch(&self.feed, batch).map(drop))?;
        ensure!(phone.api.get_status()?.unsaved_count >= post_count as u64, "the phone saved posts while offline");
        self.content_count += post_count as u64;

        let start = Instant::now();
        phone.api.set_online(true)?;
        self.wait_until_shown(&self.follower)?;
        self.harness.wait_until("the backlog is saved", TIMEOUT, || Ok(phone.api.get_status()?.unsaved_count == 0))?;
        // The follower can sign a post of its own meanwhile, which reaches the phone after the backlog's receipts.
        let get_digest = |device: &Device| device.api.get_feed(&self.feed).map(|feed| feed.digest);
        let has_equal_digests = || Ok(get_digest(phone)? == get_digest(&self.follower)?);
        self.harness.wait_until("the phone and the follower have the same posts", TIMEOUT, has_equal_digests)?;
        Ok(start.elapsed().as_secs_f64())
    }

    fn measure_upload(&mut self, variant: Variant, post_count: usize) -> Result<f64> {
        let drafts = variant.generate_backlog(&mut self.history.generator, post_count);
        let start = self.upload_posts(&drafts)?;
        self.wait_until_shown(&self.follower)?;
        let elapsed = start.elapsed();
        self.wait_until_mirrored(&self.follower)?;
        Ok(elapsed.as_secs_f64())
    }
}
