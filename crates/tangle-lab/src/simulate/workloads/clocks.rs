//! One machine's wall clock steps back and forth. While no other was ever wrong, timestamps stay right and no grace
//! period ends early.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::PostId;
use tangle_device::DeviceNode;
use tangle_virtual::{HostId, START_UNIX_MS};

use super::Workload;
use crate::simulate::faults::DAY;
use crate::simulate::ledger::Entry;
use crate::simulate::machine::Machine;
use crate::simulate::world::World;

/// A device leaves smaller errors of its clock uncorrected.
const MAX_TIMESTAMP_ERROR: Duration = Duration::from_secs(60);
const DAY_MS: i64 = DAY.as_millis() as i64;
const OFFSETS_MS: [i64; 7] = [0, 0, DAY_MS / 3, -DAY_MS / 3, 30 * DAY_MS, -30 * DAY_MS, 365 * DAY_MS];

pub const WORKLOAD: Workload = Workload {
    name: "clock-steps",
    actions: &[(25, publish_with_right_clock)],
    faults: &[(25, step_faulty_clock)],
    set_up: step_faulty_clock,
    after_commit: check_timestamps,
    after_convergence: publish_across_step,
    ..Workload::DEFAULT
};

#[derive(Default)]
pub struct State {
    /// The machines whose clock was ever wrong.
    faulty_hosts: BTreeSet<HostId>,
    /// The true time at which each checked post was signed.
    expected_timestamps: BTreeMap<PostId, u64>,
}

impl World {
    pub fn step_clock(&mut self, host: HostId, offset_ms: i64) {
        self.record_action("wrong_clock", host, offset_ms);
        self.network.set_clock_offset(host, offset_ms);
        self.state.clocks.faulty_hosts.insert(host);
    }

    /// Tells whether the time that the relays agree on can jump at any moment.
    pub fn has_several_wrong_relay_clocks(&self) -> bool {
        self.state.clocks.faulty_hosts.iter().filter(|host| self.machines[host.0].is_relay()).count() > 1
    }

    /// Tells whether the device on `host` must know the time: its clock was always right, and at most one other was not.
    pub fn has_reliable_time(&self, host: HostId) -> bool {
        self.state.clocks.faulty_hosts.len() <= 1 && !self.state.clocks.faulty_hosts.contains(&host)
    }

    pub fn get_true_unix_ms(&self) -> u64 {
        START_UNIX_MS + self.network.get_elapsed().as_millis() as u64
    }
}

fn step_faulty_clock(world: &mut World) -> Result<()> {
    let host = world.state.clocks.faulty_hosts.first().copied().or_else(|| world.choose_host(Machine::is_running));
    if let Some((host, &offset_ms)) = host.zip(OFFSETS_MS.choose(&mut world.rng)) {
        world.step_clock(host, offset_ms);
    }
    Ok(())
}

fn publish_checked_post(world: &mut World, host: HostId) {
    let Some(feed) = world.network.get_node::<DeviceNode>(host).get_status().personal_feed else { return };
    let unix_ms = world.get_true_unix_ms();
    for id in world.publish_texts(host, feed, &[20]).unwrap_or_default() {
        world.state.clocks.expected_timestamps.insert(id, unix_ms);
    }
}

fn publish_with_right_clock(world: &mut World) -> Result<()> {
    if let Some(host) = world.choose_host(Machine::is_awake_device).filter(|host| world.has_reliable_time(*host)) {
        publish_checked_post(world, host);
    }
    Ok(())
}

/// A connected device knows the time even if its own clock is the wrong one, and also right after that clock's step.
fn publish_across_step(world: &mut World) -> Result<()> {
    if world.state.clocks.faulty_hosts.len() > 1 {
        return Ok(());
    }
    world.run_for(Duration::from_secs(3))?;
    if world.rng.random() {
        step_faulty_clock(world)?;
    }
    for host in world.list_hosts(Machine::is_awake_device) {
        if world.network.get_node::<DeviceNode>(host).is_current() {
            publish_checked_post(world, host);
        }
    }
    world.check_convergence()
}

fn check_timestamps(world: &mut World, _: HostId, entries: &[Entry]) -> Result<()> {
    for (_, post) in entries {
        let Some(expected_ms) = world.state.clocks.expected_timestamps.remove(&post.id()) else { continue };
        let error = Duration::from_millis(post.header().timestamp.abs_diff(expected_ms));
        // A dishonest relay's altered time is a second wrong clock.
        ensure!(
            error <= MAX_TIMESTAMP_ERROR || world.has_relay_lied,
            "with one wrong clock, the timestamp of post {} is wrong by {error:?}",
            post.id()
        );
        *world.outcome.counts.entry("checked_timestamps").or_default() += 1;
    }
    Ok(())
}
