//! Relays that run, but that others cannot reach: behind a firewall, or cut off from some relays while their devices stay
//! connected. Each occurs among a round's other faults, and then alone, when posts must still be saved in time.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tangle_device::DeviceNode;
use tangle_relay::RelayNode;
use tangle_virtual::{HostId, Stop};

use super::Workload;
use super::degradation::publish_and_save;
use crate::correctness::simulate::convergence::CONVERGENCE_TIMEOUT;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const FIREWALLS: Workload = Workload {
    name: "firewalls",
    faults: &[(20, |world| add_firewall(world).map(drop))],
    check_convergence: |world| check_undialable_relays(world, None),
    after_convergence: detect_firewall,
    ..Workload::DEFAULT
};

pub const CUT_GATEWAYS: Workload = Workload {
    name: "cut-gateways",
    faults: &[(15, stall_device)],
    after_convergence: save_with_cut_gateway,
    ..Workload::DEFAULT
};

/// Three dials of 3 s fail, each a second after the last, and a relay acts on its ticks.
const DIAL_CHECK_TIMEOUT: Duration = Duration::from_secs(15);
/// A device asks its gateway for advice after 4 to 6 s without progress.
const STALL_TIME: Duration = Duration::from_secs(7);
/// After earlier changes of its gateway, it waits for up to 48 s.
const GATEWAY_CHANGE_TIMEOUT: Duration = Duration::from_secs(60);

/// Restarts the relay, since an inbound connection proves for two minutes that it can be dialled.
fn add_firewall(world: &mut World) -> Result<Option<HostId>> {
    let Some(host) = world.choose_host(Machine::is_awake_relay) else { return Ok(None) };
    world.record_action("firewall", host, ());
    world.network.block_inbound_dials(host);
    world.stop_machine(host, Stop::Kill);
    world.start_machine(host).map(|()| Some(host))
}

fn check_undialable_relays(world: &mut World, expected: Option<HostId>) -> Result<()> {
    for host in world.list_hosts(Machine::is_awake_relay) {
        let is_undialable = world.network.get_node::<RelayNode>(host).get_status().is_undialable;
        let address = &world.machines[host.0].address;
        ensure!(is_undialable == (Some(host) == expected), "{address} has is_undialable {is_undialable}");
    }
    Ok(())
}

/// The limits are for one impaired relay.
fn start_all_relays(world: &mut World) -> Result<()> {
    if !world.has_sudden_absence() {
        return Ok(());
    }
    world.start_absent_relays()?;
    world.check_convergence()
}

fn detect_firewall(world: &mut World) -> Result<()> {
    start_all_relays(world)?;
    let host = add_firewall(world)?;
    world.run_until(DIAL_CHECK_TIMEOUT, |world| check_undialable_relays(world, host))??;
    publish_and_save(world, &world.list_hosts(Machine::is_awake_device), &[20], CONVERGENCE_TIMEOUT)
        .context("with one relay behind a firewall")?;
    *world.outcome.counts.entry("checked_firewalls").or_default() += 1;
    world.heal_faults()?;
    world.check_convergence()
}

/// Cuts the gateway of a device off from each other relay with `probability`, and returns that device.
fn cut_gateway(world: &mut World, probability: f64) -> Option<HostId> {
    let device = world.choose_host(Machine::is_awake_device)?;
    let address = world.network.get_node::<DeviceNode>(device).get_status().relay_address?;
    let gateway = world.machines.iter().find(|machine| machine.address == address)?.host;
    let mut relays = world.list_hosts(|machine, _| machine.is_relay() && machine.host != gateway);
    relays.retain(|_| world.rng.random_bool(probability));
    world.record_action("cut_gateway", gateway, (device, &relays));
    world.network.cut_links(relays.into_iter().flat_map(|relay| [(gateway, relay), (relay, gateway)]));
    Some(device)
}

/// With slow disks at all relays, the advice is to stay. Otherwise it is to leave.
fn stall_device(world: &mut World) -> Result<()> {
    let probability = if world.rng.random() { 0.6 } else { 0.0 };
    let Some(device) = cut_gateway(world, probability) else { return Ok(()) };
    for relay in world.list_hosts(|machine, _| machine.is_relay() && probability == 0.0) {
        world.network.set_disk_delay(relay, Duration::from_millis(world.rng.random_range(2000..2900)));
    }
    for feed in world.network.get_node::<DeviceNode>(device).list_followed_feeds() {
        world.publish_texts(device, feed, &[20]);
    }
    world.run_for(STALL_TIME)
}

fn save_with_cut_gateway(world: &mut World) -> Result<()> {
    start_all_relays(world)?;
    let probability = if world.rng.random() { 0.6 } else { 1.0 };
    let Some(device) = cut_gateway(world, probability) else { return Ok(()) };
    publish_and_save(world, &[device], &[20], GATEWAY_CHANGE_TIMEOUT).context("with a gateway that is cut off")?;
    *world.outcome.counts.entry("checked_cut-gateways").or_default() += 1;
    world.heal_faults()?;
    world.check_convergence()
}
