//! The time that real devices and relays take to get over each kind of fault, detection included.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use tangle_harness::{Device, Fleet};

use crate::output::Output;
use crate::processes::create_harness;
use crate::statistics::LatencySummary;

const RELAY_COUNT: usize = 6;
const LINK_ROUND_TRIP: Duration = Duration::from_millis(20);
const RECONNECT_COUNT: usize = 40;
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// Accepted like in every benchmark. Keys are random.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The posts of the feed that is copied.
    #[arg(long, default_value_t = 1000)]
    post_count: usize,
    /// The duration of the partition and of the one-way cut.
    #[arg(long, default_value_t = 8)]
    outage_s: u64,
}

/// From the fault until a post that is published right after it is saved and shown on a follower.
#[derive(Serialize)]
struct FaultTimes {
    kill_s: f64,
    freeze_s: f64,
    cut_s: f64,
}

#[derive(Serialize)]
struct Report {
    home: FaultTimes,
    gateway: FaultTimes,
    two_homes: FaultTimes,
    /// From healing until both devices have the posts of both sides.
    partition_heal_s: f64,
    one_way_cut_heal_s: f64,
    /// From the start of a wiped home until the network is fully replicated.
    refill_s: f64,
    /// From killing a home until a substitute has its copies, with the shortest delay of 10 s.
    substitution_s: f64,
    /// Reconnect to current with 20 ms between relays and no other delay, on a gateway that is not the identity's home.
    reconnect_over_slow_links: LatencySummary,
}

type Fault = fn(&mut Fleet, usize) -> tangle_harness::Result<()>;

struct Scenario {
    fleet: Fleet,
    writer: Device,
    follower: Device,
    feed: String,
    homes: Vec<usize>,
    others: Vec<usize>,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let mut scenario = Scenario::start(args.post_count)?;
    let (homes, outage) = (scenario.homes.clone(), Duration::from_secs(args.outage_s));
    let report = Report {
        home: scenario.measure_faults(|_| Ok(homes[..1].to_vec()))?,
        gateway: scenario.measure_faults(|scenario| Ok(vec![scenario.fleet.find_gateway(&scenario.writer)?]))?,
        two_homes: scenario.measure_faults(|_| Ok(homes[..2].to_vec()))?,
        partition_heal_s: scenario.measure_healing(outage, |fleet, side, _| fleet.partition_relays(side))?,
        one_way_cut_heal_s: scenario.measure_healing(outage, |fleet, side, others| {
            side.iter().for_each(|&source| others.iter().for_each(|&target| fleet.cut_direction(source, target)));
        })?,
        refill_s: scenario.measure_repair(true)?,
        substitution_s: scenario.measure_repair(false)?,
        reconnect_over_slow_links: scenario.measure_reconnects()?,
    };
    output.print_report(&report)
}

impl Scenario {
    fn start(post_count: usize) -> Result<Self> {
        let harness = create_harness()?;
        let mut fleet = harness.create_proxied_fleet(RELAY_COUNT)?;
        fleet.network.start_relays()?;
        let writer = harness.start_person("Wu Lin", Some(&fleet.network))?;
        let follower = harness.start_person("Zhao Min", Some(&fleet.network))?;
        let feed = writer.api.create_feed("Garden", false)?;
        writer.api.add_member(&feed, &follower.api, "writer")?;
        writer.api.publish_batch(&feed, &vec!["x".repeat(200); post_count])?;
        let (homes, others) = (fleet.list_homes(&feed)?, fleet.list_other_relays(&feed)?);
        Ok(Self { fleet, writer, follower, feed, homes, others })
    }

    /// Restores all relays, and connects the devices anew, so that their gateways use the feed's first home.
    fn reset(&mut self, writer_gateways: &[usize]) -> Result<()> {
        self.fleet.heal_links();
        self.fleet.network.start_relays()?;
        self.fleet.network.relays.iter_mut().try_for_each(|relay| relay.process.resume())?;
        [&self.writer, &self.follower].iter().try_for_each(|device| device.api.set_online(false))?;
        self.fleet.wait_until_replicated(TIMEOUT)?;
        [&self.writer, &self.follower].iter().try_for_each(|device| device.api.set_online(true))?;
        self.fleet.assign_gateways(&[(&self.writer, writer_gateways), (&self.follower, &self.others)])?;
        self.fleet.harness.wait_until_converged(&self.feed, &[&self.writer, &self.follower], TIMEOUT)?;
        Ok(())
    }

    fn wait_until_shown(&self, device: &Device, post: &str) -> Result<()> {
        let is_shown = || Ok(device.api.get_post(post)?["verdict"] == "valid");
        Ok(self.fleet.harness.wait_until("the post is shown", TIMEOUT, is_shown)?)
    }

    fn measure_faults(&mut self, select_relays: impl Fn(&Self) -> Result<Vec<usize>>) -> Result<FaultTimes> {
        let mut measure_fault = |inject_fault: Fault| -> Result<f64> {
            self.reset(&self.others.clone())?;
            let (relays, start) = (select_relays(self)?, Instant::now());
            relays.into_iter().try_for_each(|index| inject_fault(&mut self.fleet, index))?;
            let post = self.writer.api.publish_saved(&self.feed, "after the fault")?;
            self.wait_until_shown(&self.follower, &post.id)?;
            Ok(start.elapsed().as_secs_f64())
        };
        Ok(FaultTimes {
            kill_s: measure_fault(|fleet, index| {
                fleet.network.relays[index].process.kill();
                Ok(())
            })?,
            freeze_s: measure_fault(|fleet, index| fleet.network.relays[index].process.pause())?,
            cut_s: measure_fault(|fleet, index| {
                fleet.isolate_relay(index);
                Ok(())
            })?,
        })
    }

    fn measure_healing(&mut self, outage: Duration, cut_links: fn(&Fleet, &[usize], &[usize])) -> Result<f64> {
        self.reset(&self.homes.clone())?;
        cut_links(&self.fleet, &self.homes, &self.others);
        let start = Instant::now();
        let writer_post = self.writer.api.publish_saved(&self.feed, "on the homes")?;
        let follower_post = self.follower.api.publish_saved(&self.feed, "on the substitutes")?;
        std::thread::sleep(outage.saturating_sub(start.elapsed()));
        let start = Instant::now();
        self.fleet.heal_links();
        self.wait_until_shown(&self.follower, &writer_post.id)?;
        self.wait_until_shown(&self.writer, &follower_post.id)?;
        Ok(start.elapsed().as_secs_f64())
    }

    fn measure_reconnects(&mut self) -> Result<LatencySummary> {
        let identity_homes = self.fleet.list_homes(&self.writer.account.identity)?;
        let all: Vec<_> = (0..RELAY_COUNT).collect();
        self.reset(&all)?;
        self.fleet.set_link_round_trip(LINK_ROUND_TRIP);
        let mut samples_ms = Vec::new();
        while samples_ms.len() < RECONNECT_COUNT {
            self.writer.api.set_online(false)?;
            let start = Instant::now();
            self.writer.api.set_online(true)?;
            while !self.writer.api.get_status()?.is_current {
                anyhow::ensure!(start.elapsed() < TIMEOUT, "the device is not current after {TIMEOUT:?}");
            }
            let duration_ms = start.elapsed().as_secs_f64() * 1e3;
            samples_ms
                .extend((!identity_homes.contains(&self.fleet.find_gateway(&self.writer)?)).then_some(duration_ms));
        }
        Ok(LatencySummary::from_samples(&mut samples_ms))
    }

    fn measure_repair(&mut self, is_restarted: bool) -> Result<f64> {
        self.fleet.network.relays.iter().try_for_each(|relay| relay.configure("substitute_delay_seconds = 10"))?;
        self.reset(&self.others.clone())?;
        let relays = &self.fleet.network.relays;
        let is_handed_off = || Ok(relays.iter().all(|relay| matches!(relay.read_metric("substitute_tangles"), Ok(0))));
        self.fleet.harness.wait_until("no substitute has a copy", TIMEOUT, is_handed_off)?;
        [&self.writer, &self.follower].iter().try_for_each(|device| device.api.set_online(false))?;
        let (relay, start) = (&mut self.fleet.network.relays[self.homes[0]], Instant::now());
        relay.wipe()?;
        if is_restarted {
            relay.start()?;
        }
        self.fleet.wait_until_replicated(TIMEOUT)?;
        Ok(start.elapsed().as_secs_f64())
    }
}
