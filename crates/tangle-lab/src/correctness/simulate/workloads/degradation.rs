//! Machines that work badly: stalled disks, starved relays and narrow links. Each occurs among a round's other faults,
//! and then alone, when posts must still be saved in time.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::Role;
use tangle_device::DeviceNode;
use tangle_virtual::{DutyCycle, HostId, WorkCost};

use super::{Workload, reconnects};
use crate::correctness::simulate::faults::DAY;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

const SAVE_TIMEOUT: Duration = Duration::from_secs(5);
const NARROW_LINK_SAVE_TIMEOUT: Duration = Duration::from_secs(60);

pub const STALLED_DISKS: Workload = Workload {
    name: "stalled-disks",
    probability: 0.1,
    faults: &[(20, |world| degrade_host(world, Machine::is_running, stall_disk).map(drop))],
    after_convergence: |world| save_with_degraded_relay(world, stall_disk),
    ..Workload::DEFAULT
};

pub const SLOW_RELAYS: Workload = Workload {
    name: "slow-relays",
    probability: 0.1,
    faults: &[(20, |world| degrade_host(world, Machine::is_awake_relay, slow_down_relay).map(drop))],
    after_convergence: |world| save_with_degraded_relay(world, slow_down_relay),
    ..Workload::DEFAULT
};

/// The relay's copies then wait for its idle time, in both directions.
pub const BUSY_RELAYS: Workload = Workload {
    name: "busy-relays",
    probability: 0.2,
    faults: &[(40, |world| degrade_host(world, Machine::is_awake_relay, charge_for_work).map(drop))],
    after_convergence: |world| save_with_degraded_relay(world, charge_for_work),
    ..Workload::DEFAULT
};

pub const NARROW_LINKS: Workload = Workload {
    name: "narrow-links",
    probability: 0.1,
    faults: &[(20, |world| degrade_host(world, Machine::is_running, narrow_link).map(drop))],
    after_convergence: save_over_narrow_link,
    ..Workload::DEFAULT
};

type Degradation = fn(&mut World, HostId);

fn degrade_host(
    world: &mut World,
    is_selected: fn(&Machine, &tangle_virtual::Network) -> bool,
    degrade: Degradation,
) -> Result<Option<HostId>> {
    Ok(world.choose_host(is_selected).inspect(|host| degrade(world, *host)))
}

fn stall_disk(world: &mut World, host: HostId) {
    world.record_action("stalled_disk", host, ());
    world.network.set_disk_delay(host, 1000 * DAY);
}

fn charge_for_work(world: &mut World, host: HostId) {
    let byte_time = Duration::from_nanos(world.rng.random_range(100..=2000));
    world.record_action("busy_relay", host, byte_time);
    world.network.set_work_cost(host, Some(WorkCost { frame_time: 100 * byte_time, byte_time, is_saturated: false }));
}

fn slow_down_relay(world: &mut World, host: HostId) {
    let delay = Duration::from_millis(world.rng.random_range(200..=800));
    if world.rng.random() {
        world.record_action("starved_relay", host, delay);
        world.network.set_duty_cycle(host, Some(DutyCycle { run_time: Duration::from_millis(50), period: delay }));
    } else {
        world.record_action("slow_disk", host, delay);
        world.network.set_disk_delay(host, delay);
    }
}

fn narrow_link(world: &mut World, host: HostId) {
    let links = [(400, 400, 0.05), (50, 600, 0.0), (32, 800, 0.02)];
    let &(kilobits_per_second, round_trip_ms, loss_fraction) = links.choose(&mut world.rng).expect("there are links");
    world.record_action("narrow_link", host, (kilobits_per_second, round_trip_ms, loss_fraction));
    world.network.set_bandwidth(host, kilobits_per_second * 1000 / 8);
    world.network.set_extra_delay(host, Duration::from_millis(round_trip_ms));
    world.network.set_packet_loss(host, loss_fraction);
}

/// Has each of `hosts` publish texts of `lengths` in every feed that it may write, and waits until all are saved.
pub(super) fn publish_and_save(
    world: &mut World,
    hosts: &[HostId],
    lengths: &[usize],
    timeout: Duration,
) -> Result<()> {
    let (history, mut posts) = (world.ledger.model.list_control_posts(), Vec::new());
    for &host in hosts {
        let node = world.network.get_node::<DeviceNode>(host);
        let identity = node.get_identity();
        for feed in node.list_followed_feeds() {
            if world.can_read(host, feed, &history, &history)
                && world.ledger.model.has_role_at_least(feed, identity, Role::Writer, &history)
            {
                posts.extend(world.publish_texts(host, feed, lengths).into_iter().flatten().map(|id| (feed, id)));
            }
        }
    }
    world.run_until(timeout, |world| {
        posts.retain(|post| !world.ledger.saved_posts.contains(post));
        ensure!(posts.is_empty(), "{} posts are not saved, such as {:?}", posts.len(), posts[0]);
        Ok(())
    })?
}

fn save_with_degraded_relay(world: &mut World, degrade: Degradation) -> Result<()> {
    // The limit is for one impaired relay, and a small roster would have only one other.
    if world.has_sudden_absence() {
        world.start_absent_relays()?;
        world.check_convergence()?;
    }
    degrade_host(world, Machine::is_awake_relay, degrade)?;
    publish_and_save(world, &world.list_hosts(Machine::is_awake_device), &[20], SAVE_TIMEOUT)
        .context("with one degraded relay")?;
    (0..3).try_for_each(|_| reconnects::reconnect_after_save(world))?;
    world.heal_faults()?;
    world.check_convergence()
}

fn save_over_narrow_link(world: &mut World) -> Result<()> {
    let Some(host) = degrade_host(world, Machine::is_awake_device, narrow_link)? else { return Ok(()) };
    if world.rng.random() {
        world.set_online(host, false);
        world.run_for(Duration::from_millis(100))?;
        world.set_online(host, true);
    }
    let lengths = if world.rng.random() { &[10_000][..] } else { &[20; 30] };
    publish_and_save(world, &[host], lengths, NARROW_LINK_SAVE_TIMEOUT).context("over a narrow link")?;
    world.heal_faults()?;
    world.check_convergence()
}
