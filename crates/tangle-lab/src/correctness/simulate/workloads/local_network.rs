//! All devices share a local network, whose uplink fails after each round.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tangle_core::{KeyLevel, Post, Role, SecretKey, TangleId};
use tangle_device::DeviceNode;
use tangle_virtual::{HostId, Stop};

use super::Workload;
use super::background::{return_to_foreground, toggle_background};
use crate::correctness::reference::History;
use crate::correctness::simulate::actions::Weighted;
use crate::correctness::simulate::convergence::CONVERGENCE_TIMEOUT;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "local-network",
    probability: 0.1,
    actions: &[(3, toggle_background)],
    set_up: |world| {
        let person_count = *[0, 0, 3, 8].choose(&mut world.rng).context("there are choices")?;
        add_residents(world, person_count)
    },
    after_action: enable_discovery,
    after_healing: leave_background,
    after_convergence: run_outage,
    ..Workload::DEFAULT
};

/// It takes a minute, so no seed draws it.
pub const BUILDING: Workload = Workload {
    name: "building",
    probability: 0.0,
    extra_step_count: 20_000_000,
    set_up: |world| add_residents(world, 100),
    ..WORKLOAD
};

/// The devices that the overlay is designed to bypass.
const MAX_WITHHOLDING_COUNT: usize = 2;

const OUTAGE_ACTIONS: [Weighted; 7] = [
    (12, World::publish_posts),
    (1, World::grant_role),
    (3, stop_devices),
    (3, resume_devices),
    (2, partition_devices),
    (1, heal_local_network),
    (1, toggle_background),
];

/// Adds writers of a new members-only feed. Every fourth has two devices.
fn add_residents(world: &mut World, person_count: usize) -> Result<()> {
    let hosts = (0..person_count).map(|_| world.add_person()).collect::<Result<Vec<_>>>()?;
    let Some(&owner) = hosts.first() else { return enable_discovery(world) };
    let format = world.post_format;
    let feed =
        world.call_device("create_feed", owner, |node, now| node.create_feed_in_format(now, "building", false, format));
    let feed = feed.context("the feed was not created")?;
    world.feeds.push((feed, false));
    for host in world.list_hosts(Machine::is_awake_device) {
        world.call_device("follow_feed", host, |node, now| node.follow_feed(now, feed));
    }
    for (index, &host) in hosts.iter().enumerate().skip(1) {
        let contact = world.network.get_node::<DeviceNode>(host).get_status().contact.parse()?;
        let id =
            world.call_device("grant_role", owner, |node, now| node.grant_role(now, feed, vec![contact], Role::Writer));
        world.explicit_grants.extend(id);
        world.wait_for_commit(owner)?;
        if index % 4 == 1 {
            let phone = world.add_device_machine(world.machines[host.0].person.context("the host is a device")?);
            let key = SecretKey::generate(&mut world.rng);
            world.provision_device(host, phone, key, KeyLevel::Standard)?;
        }
    }
    enable_discovery(world)
}

fn enable_discovery(world: &mut World) -> Result<()> {
    world.list_hosts(Machine::is_awake_device).into_iter().for_each(|host| world.network.enable_discovery(host));
    Ok(())
}

fn leave_background(world: &mut World) -> Result<()> {
    return_to_foreground(world)?;
    enable_discovery(world)
}

fn choose_devices(world: &mut World) -> Vec<HostId> {
    let (mut hosts, probability) = (world.list_hosts(Machine::is_awake_device), world.rng.random_range(0.05..0.5));
    hosts.retain(|_| world.rng.random_bool(probability));
    hosts
}

fn stop_devices(world: &mut World) -> Result<()> {
    for host in choose_devices(world) {
        let stop =
            *[Some(Stop::Kill), Some(Stop::PowerLoss), None].choose(&mut world.rng).context("there are choices")?;
        world.record_action("churn", host, stop);
        match stop {
            Some(stop) => world.stop_machine(host, stop),
            None => world.network.set_paused(host, true),
        }
    }
    Ok(())
}

fn resume_devices(world: &mut World) -> Result<()> {
    world.record_action("resume_devices", HostId(0), ());
    for host in world.list_hosts(|machine, _| !machine.is_relay()) {
        if world.network.is_paused(host) {
            world.network.set_paused(host, false);
        } else if !world.network.is_running(host) {
            world.start_machine(host)?;
        }
    }
    Ok(())
}

fn partition_devices(world: &mut World) -> Result<()> {
    let side = choose_devices(world);
    world.record_action("local_partition", HostId(0), &side);
    world.network.partition_hosts(&side);
    Ok(())
}

/// Leaves only the uplink cut.
fn heal_local_network(world: &mut World) -> Result<()> {
    world.record_action("heal_local_network", HostId(0), ());
    world.network.heal_links();
    world.network.partition_hosts(&world.list_hosts(|machine, _| machine.is_relay()));
    Ok(())
}

fn run_outage(world: &mut World) -> Result<()> {
    let feeds = Vec::from_iter(world.feeds.iter().map(|(feed, _)| *feed));
    let largest_feed = feeds.iter().copied().max_by_key(|&feed| list_readers(world, feed).len());
    let Some(largest_feed) = largest_feed else { return Ok(()) };
    heal_local_network(world)?;
    let mut exclusions = Vec::new();
    for step in 0..12 {
        world.perform_weighted(&OUTAGE_ACTIONS)?;
        list_busy_devices(world);
        if step % 4 == 1 {
            exclusions.extend(exclude_reader(world, largest_feed, step == 5)?);
        }
        let delay = world.rng.random_range(Duration::ZERO..Duration::from_secs(3));
        world.run_for(delay)?;
    }
    resume_devices(world)?;
    leave_background(world)?;
    heal_local_network(world)?;
    let feeds = add_lasting_fault(world, largest_feed, feeds);
    let check_feeds = |world: &mut World| feeds.iter().try_for_each(|&feed| check_readers_agree(world, feed));
    let start_time = world.network.get_elapsed();
    world.run_until(CONVERGENCE_TIMEOUT, check_feeds)?.context("promise 5 without an uplink")?;
    let elapsed = world.network.get_elapsed() - start_time;
    world.outcome.max_convergence_time = world.outcome.max_convergence_time.max(elapsed);
    if world.round.dishonest_hosts.is_empty() {
        let mut busy_hosts = world.list_hosts(Machine::is_awake_device);
        let check_exchanges = |world: &mut World| {
            let hosts = list_busy_devices(world);
            busy_hosts.retain(|host| hosts.contains(host));
            ensure!(busy_hosts.is_empty(), "the exchange of {busy_hosts:?} with their peers has not ended");
            Ok(())
        };
        world.run_until(CONVERGENCE_TIMEOUT, check_exchanges)?.context("`sync` without an uplink")?;
    }
    check_exclusions(world, largest_feed, exclusions)?;
    world.heal_faults()?;
    world.run_hooks(|workload| workload.after_healing)?;
    world.check_convergence().context("after the uplink has returned")
}

/// Polls each device's exchange with its peers, as `sync` does. Lists those in which a round is under way.
fn list_busy_devices(world: &mut World) -> Vec<HostId> {
    let mut hosts = world.list_hosts(Machine::is_awake_device);
    hosts.retain(|&host| {
        !world.network.call_node(host, |node: &mut DeviceNode, _, _| node.poll_local_progress()).is_idle
    });
    hosts
}

/// Makes one reader the only bridge between two groups, or some withhold posts. Returns the feeds that must converge.
fn add_lasting_fault(world: &mut World, largest_feed: TangleId, mut feeds: Vec<TangleId>) -> Vec<TangleId> {
    let mut readers = list_readers(world, largest_feed);
    readers.shuffle(&mut world.rng);
    match (world.rng.random_range(0..3), readers.first()) {
        (0, Some(&bridge)) => {
            let (side, hosts) = (choose_devices(world), world.list_hosts(Machine::is_awake_device));
            world.record_action("single_bridge", bridge, &side);
            let pairs = hosts.iter().flat_map(|&host| hosts.iter().map(move |&other| (host, other)));
            let is_cut =
                |&(host, other): &_| side.contains(&host) != side.contains(&other) && ![host, other].contains(&bridge);
            world.network.cut_links(pairs.filter(is_cut));
            feeds.retain(|&feed| list_readers(world, feed).contains(&bridge));
        }
        (1, _) => {
            for &host in readers.iter().take(MAX_WITHHOLDING_COUNT) {
                world.record_action("withholding_device", host, ());
                world.machines[host.0].is_dishonest_device = true;
                world.round.dishonest_hosts.push(host);
                world.network.start_withholding(host);
            }
        }
        _ => {}
    }
    feeds
}

/// Lists the honest followers that could read `feed` before the outage, and still can after every revocation so far.
fn list_readers(world: &mut World, feed: TangleId) -> Vec<HostId> {
    let revocations = world.ledger.model.list_revocations().iter().map(Post::id);
    let history: History = world.round.settled_posts.values().flatten().copied().chain(revocations).collect();
    let mut hosts =
        world.list_hosts(|machine, network| machine.is_awake_device(network) && !machine.is_dishonest_device);
    hosts.retain(|&host| {
        world.network.get_node::<DeviceNode>(host).is_feed_followed(&feed)
            && world.can_read(host, feed, &history, &history)
    });
    hosts
}

fn check_readers_agree(world: &mut World, feed: TangleId) -> Result<()> {
    for pair in list_readers(world, feed).windows(2) {
        let [first, second] =
            [pair[0], pair[1]].map(|host| (&world.machines[host.0].address, world.ledger.get_ids(host, &feed)));
        let counts = [first, second].map(|(address, ids)| (address, ids.len()));
        ensure!(first.1 == second.1, "two readers have different posts of feed {feed}: {counts:?}");
    }
    Ok(())
}

/// Revokes a reader's key if `is_theft`, or else removes its person. Returns the revoking and the excluded device.
fn exclude_reader(world: &mut World, feed: TangleId, is_theft: bool) -> Result<Option<(HostId, HostId)>> {
    let mut readers = list_readers(world, feed);
    readers.shuffle(&mut world.rng);
    for &host in &readers {
        let person = world.machines[host.0].person;
        let is_subject = |other: &&HostId| **other != host && (world.machines[other.0].person == person) == is_theft;
        let Some(&subject) = readers.iter().find(is_subject) else { continue };
        let node = world.network.get_node::<DeviceNode>(subject);
        let (key, identity) = (node.get_key(), node.get_identity());
        let result = match is_theft {
            true => world.call_device("local_theft", host, |node, now| node.revoke_keys(now, &[key]).map(|_| subject)),
            false => world.call_device("local_removal", host, |node, now| {
                node.revoke_members(now, feed, vec![identity]).map(|_| subject)
            }),
        };
        if result.is_some() {
            return Ok(world.wait_for_commit(host)?.then_some((host, subject)));
        }
    }
    Ok(None)
}

/// Once the readers agree, those that a remaining reader has excluded get no further post of a members-only feed.
fn check_exclusions(world: &mut World, feed: TangleId, exclusions: Vec<(HostId, HostId)>) -> Result<()> {
    let readers = list_readers(world, feed);
    let Some(id) = readers.iter().find_map(|&host| world.publish_texts(host, feed, &[20])?.pop()) else {
        return Ok(());
    };
    world.run_for(CONVERGENCE_TIMEOUT)?;
    for &host in &readers {
        let address = &world.machines[host.0].address;
        ensure!(
            world.ledger.get_ids(host, &feed).contains(&id),
            "promise 5 without an uplink: {address} lacks post {id}"
        );
    }
    let is_members_only = world.feeds.contains(&(feed, false));
    for (_, host) in exclusions.into_iter().filter(|(revoker, _)| is_members_only && readers.contains(revoker)) {
        let (key_history, role_history) =
            (world.ledger.model.list_control_posts(), world.ledger.get_ids(readers[0], &feed));
        if !world.can_read(host, feed, &key_history, role_history) {
            *world.outcome.counts.entry("checked_exclusions").or_default() += 1;
            let address = &world.machines[host.0].address;
            ensure!(
                !world.ledger.get_ids(host, &feed).contains(&id),
                "{address} got post {id} after all readers had its revocation"
            );
        }
    }
    Ok(())
}
