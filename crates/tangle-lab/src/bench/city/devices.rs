//! Provisions one host's devices, and reads their final state.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use anyhow::Context;
use tangle_core::TangleId;
use tangle_device::DeviceOptions;
use tangle_harness::Harness;

use super::founder::{Founder, derive_device_seed};
use super::measurements::Measurements;
use super::plan::Plan;
use super::relays::CityNetwork;

/// Setup mostly waits for disks and child processes, so it runs in parallel on one core too.
const SETUP_THREAD_COUNT: usize = 8;

pub struct CityDevice {
    pub index: u32,
    pub daemon: tangle_harness::Device,
    /// The ID of each followed feed, by feed index.
    pub feeds: BTreeMap<u32, String>,
}

/// Creates the devices `indexes` with their subscriptions, and starts their daemons.
pub fn start_devices(
    harness: &Harness,
    plan: &Plan,
    network: &CityNetwork<'_>,
    indexes: Range<u32>,
) -> anyhow::Result<Vec<CityDevice>> {
    let mut followed_feeds = vec![Vec::new(); indexes.len()];
    for (feed_index, feed) in plan.feeds.iter().enumerate() {
        for member in feed.members.iter().filter(|member| indexes.contains(member)) {
            followed_feeds[(member - indexes.start) as usize].push(feed_index as u32);
        }
    }
    let queue = Mutex::new(indexes.zip(followed_feeds));
    let take_next = || queue.lock().expect("no holder panics").next();
    let run_worker = || -> anyhow::Result<Vec<CityDevice>> {
        let (founder, runtime) =
            (Founder::new(plan)?, tokio::runtime::Builder::new_current_thread().enable_all().build()?);
        let start_device = |(index, feeds): (u32, Vec<u32>)| -> anyhow::Result<CityDevice> {
            let feeds = feeds.into_iter().map(|feed| Ok((feed, founder.derive_feed_id(feed)?)));
            let feeds = feeds.collect::<anyhow::Result<BTreeMap<_, _>>>()?;
            let mut daemon = harness.create_device(&format!("device-{index}"));
            let creation = create_data_directory(&daemon, index, &feeds, plan, &founder, network);
            runtime.block_on(creation).with_context(|| format!("cannot create device {index}"))?;
            daemon.start()?;
            Ok(CityDevice {
                index,
                daemon,
                feeds: feeds.into_iter().map(|(feed, id)| (feed, id.to_string())).collect(),
            })
        };
        std::iter::from_fn(take_next).map(start_device).collect()
    };
    let mut devices = Vec::new();
    std::thread::scope(|scope| -> anyhow::Result<()> {
        for worker in [(); SETUP_THREAD_COUNT].map(|()| scope.spawn(run_worker)) {
            devices.extend(worker.join().expect("a setup thread panicked")?);
        }
        Ok(())
    })?;
    devices.sort_by_key(|device| device.index);
    Ok(devices)
}

/// Only a feed's first member gets its root and grants. It uploads them, and the others download them.
async fn create_data_directory(
    daemon: &tangle_harness::Device,
    index: u32,
    feeds: &BTreeMap<u32, TangleId>,
    plan: &Plan,
    founder: &Founder<'_>,
    network: &CityNetwork<'_>,
) -> anyhow::Result<()> {
    let (seed, network) = (derive_device_seed(&plan.workload, index), Some(network.create_ticket(index)));
    let (directory, options) = (&daemon.data_directory, DeviceOptions::offline());
    let (device, _) = tangle_device::Device::create_from_seed(directory, seed, &daemon.name, network, options).await?;
    for (&feed, &id) in feeds {
        if plan.feeds[feed as usize].members[0] == index {
            device.import_posts(id, founder.create_setup_posts(feed)?).await?;
        }
        device.follow_feed(id).await?;
    }
    device.shutdown().await;
    Ok(())
}

impl CityDevice {
    /// Fails unless the device is current, has saved its posts and has a role in each of its feeds. Returns the
    /// feeds' digests.
    pub fn read_settled_digests(&self) -> anyhow::Result<Vec<(u32, u32)>> {
        let (api, index) = (&self.daemon.api, self.index);
        let status = api.get_status()?;
        anyhow::ensure!(status.is_current, "device {index} is not current");
        anyhow::ensure!(status.unsaved_count == 0, "device {index} has {} unsaved posts", status.unsaved_count);
        let read_digest = |(&feed_index, id): (&u32, &String)| {
            let feed = api.get_feed(id)?;
            anyhow::ensure!(feed.role.is_some(), "device {index} has no role in feed {feed_index}: {feed:?}");
            anyhow::ensure!(feed.held_count == 0, "device {index} holds posts of feed {feed_index} back: {feed:?}");
            let [a, b, c, d, ..] = *blake3::hash(feed.digest.as_bytes()).as_bytes();
            Ok((feed_index, u32::from_le_bytes([a, b, c, d])))
        };
        self.feeds.iter().map(read_digest).collect()
    }
}

/// Returns the digests of all `devices`, with a failure for each one that is not settled and each divergent feed.
pub fn check_devices(devices: &[CityDevice]) -> Measurements {
    let mut measurements = Measurements::default();
    for device in devices {
        match device.read_settled_digests() {
            Ok(digests) => digests.into_iter().for_each(|(feed, digest)| measurements.record_digest(feed, digest)),
            Err(error) => measurements.record_failure("unsettled_device", error),
        }
    }
    measurements
}
