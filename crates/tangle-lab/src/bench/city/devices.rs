//! Provisions one host's devices, and reads their final state.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;

use anyhow::Context;
use rayon::prelude::*;
use tangle_device::DeviceOptions;
use tangle_harness::{EventStream, Harness};

use super::founder::{Founder, derive_device_seed, derive_member_identity};
use super::history::Sample;
use super::measurements::Measurements;
use super::network_switch::NetworkSwitch;
use super::plan::Plan;
use super::relays::CityNetwork;
use crate::processes::get_core_count;

/// Setup also waits for disks and child processes, so it runs in parallel on one core too.
const MIN_SETUP_THREAD_COUNT: usize = 4;

/// The fields of its status that explain why a device is not settled.
const STATUS_FIELDS: [&str; 8] = [
    "is_current",
    "is_online",
    "is_connected",
    "relay_address",
    "current_feed_count",
    "feed_count",
    "unsaved_count",
    "delivery_problem",
];

pub struct CityDevice {
    pub index: u32,
    pub daemon: tangle_harness::Device,
    /// The ID of each followed feed, by feed index.
    pub feeds: BTreeMap<u32, String>,
    pub network_switch: NetworkSwitch,
}

/// The devices of one host.
#[derive(Default)]
pub struct HostDevices {
    /// Consecutive devices, which run the planned load.
    pub members: Vec<CityDevice>,
    /// One for each member. They are opened during setup, because a device first replays its history.
    pub event_streams: Vec<EventStream>,
    /// The index of each laptop among the thefts, and the laptop, which has its owner's `index`.
    pub laptops: Vec<(usize, CityDevice)>,
    /// Copies of members from before the load. They are started after it, to read the feeds back.
    pub backups: Vec<CityDevice>,
}

/// Creates the devices `indexes` with their subscriptions, and starts their daemons.
pub fn start_devices(
    harness: &Harness,
    plan: &Plan,
    sample: &Sample,
    network: &CityNetwork<'_>,
    indexes: Range<u32>,
) -> anyhow::Result<HostDevices> {
    let mut followed_feeds = vec![Vec::new(); indexes.len()];
    for (feed_index, feed) in plan.feeds.iter().enumerate() {
        for member in feed.members.iter().filter(|member| indexes.contains(member)) {
            followed_feeds[(member - indexes.start) as usize].push(feed_index as u32);
        }
    }
    let (queue, devices) = (Mutex::new(indexes.zip(followed_feeds)), Mutex::new(HostDevices::default()));
    let (take_next, founder) = (|| queue.lock().expect("no holder panics").next(), Founder::new(plan));
    let lock_devices = || devices.lock().expect("no holder panics");
    let run_worker = || -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        while let Some((index, feeds)) = take_next() {
            let mut daemon = harness.create_device(&format!("device-{index}"));
            let creation = create_data_directory(&daemon, index, &feeds, plan, &founder, network);
            let feeds = runtime.block_on(creation).with_context(|| format!("cannot create device {index}"))?;
            let create_device =
                |daemon| CityDevice { index, daemon, feeds: feeds.clone(), network_switch: NetworkSwitch::default() };
            if sample.read_back_devices.contains(&index) {
                let backup = harness.create_device(&format!("backup-{index}"));
                copy_directory(&daemon.data_directory, &backup.data_directory)?;
                lock_devices().backups.push(create_device(backup));
            }
            daemon.start()?;
            if let Some(laptop) = plan.thefts.iter().position(|theft| theft.owner == index) {
                let daemon = harness.link_device(&format!("laptop-{laptop}"), &daemon, "standard")?;
                lock_devices().laptops.push((laptop, create_device(daemon)));
            }
            lock_devices().members.push(create_device(daemon));
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let workers =
            Vec::from_iter((0..get_core_count().max(MIN_SETUP_THREAD_COUNT)).map(|_| scope.spawn(run_worker)));
        workers.into_iter().try_for_each(|worker| worker.join().expect("a setup thread panicked"))
    })?;
    let mut devices = devices.into_inner().expect("no holder panics");
    devices.members.sort_by_key(|device| device.index);
    let event_streams = devices.members.par_iter().map(|device| device.daemon.api.open_events(None));
    devices.event_streams = event_streams.collect::<Result<_, _>>()?;
    Ok(devices)
}

fn copy_directory(source: &Path, target: &Path) -> std::io::Result<()> {
    std::fs::create_dir(target)?;
    std::fs::set_permissions(target, source.metadata()?.permissions())?;
    for entry in std::fs::read_dir(source)? {
        let (entry, target) = entry.map(|entry| (entry.path(), target.join(entry.file_name())))?;
        if entry.is_dir() {
            copy_directory(&entry, &target)?;
        } else {
            std::fs::copy(entry, target)?;
        }
    }
    Ok(())
}

/// Every member starts with the root and the grants of its feeds, and the first to connect uploads them. A host thus
/// depends on no other host, and 2,000 members do not download one thread from one home. Returns the feeds' IDs.
async fn create_data_directory(
    daemon: &tangle_harness::Device,
    index: u32,
    feeds: &[u32],
    plan: &Plan,
    founder: &Founder<'_>,
    network: &CityNetwork<'_>,
) -> anyhow::Result<BTreeMap<u32, String>> {
    let (seed, network) = (derive_device_seed(&plan.workload, index), Some(network.create_ticket(index)));
    let (directory, options) = (&daemon.data_directory, DeviceOptions::offline());
    let (device, _) = tangle_device::Device::create_from_seed(directory, seed, &daemon.name, network, options).await?;
    let posts = founder.get_member_log(index).1.iter().cloned().map(tangle_core::Post::from);
    device.import_posts(derive_member_identity(&plan.workload, index), posts.collect()).await?;
    let mut ids = BTreeMap::new();
    for &feed in feeds {
        let (id, posts) = founder.create_setup_posts(feed);
        ids.insert(feed, id.to_string());
        // This process has just signed the posts, and the daemon reads them from the disk.
        let insertion = device.call_and_commit(move |node, now| {
            node.get_store_mut().insert_verified(id, posts, tangle_store::Source(0))?;
            node.follow_feed(now, id)
        });
        insertion.await?;
    }
    device.shutdown().await;
    Ok(ids)
}

impl CityDevice {
    /// Fails unless the device is current, has saved its posts and has a role in each of its feeds. Returns the
    /// feeds' digests.
    pub fn read_settled_digests(&self) -> anyhow::Result<Vec<(u32, u32)>> {
        let (api, index) = (&self.daemon.api, self.index);
        let status = api.get_status()?;
        if !status.is_current || status.unsaved_count > 0 {
            let status = serde_json::to_value(status)?;
            let fields = STATUS_FIELDS.map(|name| format!("{name} {}", status[name]));
            anyhow::bail!("device {index} has {}", fields.join(", "));
        }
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
    for result in devices.par_iter().map(CityDevice::read_settled_digests).collect::<Vec<_>>() {
        match result {
            Ok(digests) => digests.into_iter().for_each(|(feed, digest)| measurements.record_digest(feed, digest)),
            Err(error) => measurements.record_failure("unsettled_device", error),
        }
    }
    measurements
}
