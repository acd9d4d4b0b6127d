//! An uplink that returns to a building, after both sides have written to the common feed.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tangle_harness::{Device, Harness};

use super::bridge::Bridge;
use super::{Args, BODY_BYTES, DELIVERY_TIMEOUT, START_INTERVAL, create_feed};
use crate::correctness::chaos::setup::map_in_parallel;
use crate::processes::create_harness;

const BATCH_POST_COUNT: usize = 10;
const TIMEOUT: Duration = Duration::from_secs(600);

/// Bytes are Ethernet frames.
#[derive(Serialize)]
pub struct Report {
    member_count: usize,
    /// Until every member is current, has all posts, and has its own saved.
    convergence_s: f64,
    downlink_bytes: u64,
    uplink_bytes: u64,
    total_bytes: u64,
}

pub fn measure_returning_uplink(args: &Args, kbit_s: u32, outer_namespace: &Path) -> Result<Report> {
    let (harness, mut rng) = (create_harness()?, ChaCha8Rng::seed_from_u64(args.seed));
    let bridge = Bridge::create(&harness, 1 + args.member_count, outer_namespace)?;
    let network = bridge.start_relays(&harness)?;
    let mut devices =
        map_in_parallel(0..bridge.host_count, |host| bridge.create_device(&harness, host, Some(&network)))?;
    let feed = create_feed(&Vec::from_iter(&devices))?;
    wait_until_settled(&harness, &feed, &devices, 0)?;
    // The first device is outside the building.
    for device in &mut devices[1..] {
        device.start_discovering()?;
        std::thread::sleep(START_INTERVAL);
    }
    bridge.cut_uplink(1..bridge.host_count)?;
    std::thread::sleep(DELIVERY_TIMEOUT);
    let (outside, members) = devices.split_at_mut(1);
    for authors in [&*outside, &*members] {
        let bodies = Vec::from_iter((0..args.backlog_count).map(|_| Alphanumeric.sample_string(&mut rng, BODY_BYTES)));
        for (batch, author) in bodies.chunks(BATCH_POST_COUNT).zip(authors.iter().cycle()) {
            author.api.publish_batch(&feed, batch)?;
        }
    }
    wait_until_settled(&harness, &feed, outside, args.backlog_count)?;
    outside[0].process.kill();
    std::thread::sleep(DELIVERY_TIMEOUT);
    bridge.limit_uplink(kbit_s)?;
    let ((convergence_s, downlink), uplink) = bridge.measure_uplink_traffic(|| {
        let start = Instant::now();
        bridge.cut_uplink([])?;
        wait_until_settled(&harness, &feed, members, 2 * args.backlog_count)?;
        Ok(start.elapsed().as_secs_f64())
    })?;
    let (downlink_bytes, uplink_bytes) = (downlink.byte_count, uplink.byte_count);
    let total_bytes = downlink_bytes + uplink_bytes;
    Ok(Report { member_count: args.member_count, convergence_s, downlink_bytes, uplink_bytes, total_bytes })
}

fn wait_until_settled(harness: &Harness, feed: &str, devices: &[Device], post_count: usize) -> Result<()> {
    for device in devices {
        harness.wait_until("the device is current and its posts are saved", TIMEOUT, || {
            let status = device.api.get_status()?;
            Ok(status.is_current
                && status.unsaved_count == 0
                && device.api.get_feed(feed)?.post_count == post_count as u64)
        })?;
    }
    Ok(())
}
