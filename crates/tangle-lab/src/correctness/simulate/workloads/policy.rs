//! Identities that nobody has vouched for have a tiny quota, and the operator vouches, blocks and unblocks through single
//! relays. After the healing all relays must have the same decisions and sponsors, and the refused posts must arrive.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::TangleId;
use tangle_relay::limits::BLOCK_RETRY_DELAY;
use tangle_relay::{Decision, PolicyList, RelayNode};
use tangle_virtual::HostId;

use super::Workload;
use crate::correctness::simulate::convergence::CONVERGENCE_TIMEOUT;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "policy",
    probability: 0.08,
    actions: &[(10, change_list), (6, publish_large_post)],
    set_up: lower_quota,
    after_healing: admit_everybody,
    ..Workload::DEFAULT
};

#[derive(Default)]
pub struct State {
    version: u64,
    /// Every entry that a decision has ever named.
    entries: BTreeSet<(PolicyList, TangleId)>,
}

fn lower_quota(world: &mut World) -> Result<()> {
    world.relay_options.limits.stranger_storage_bytes = world.rng.random_range(50_000..100_000);
    world.restart_relays()
}

fn publish_large_post(world: &mut World) -> Result<()> {
    if let Some((host, feed)) = world.choose_device_and_feed() {
        world.publish_texts(host, feed, &[50_000]);
    }
    Ok(())
}

fn change_list(world: &mut World) -> Result<()> {
    let identity = world.people.choose(&mut world.rng).map(|person| person.identity);
    let feed = world.feeds.choose(&mut world.rng).map(|(feed, _)| *feed);
    let (list, id) = match world.rng.random_range(0..4) {
        0 => (PolicyList::BlockedFeeds, feed),
        1 => (PolicyList::BlockedIdentities, identity),
        _ => (PolicyList::VouchedIdentities, identity),
    };
    if let Some((host, id)) = world.choose_host(Machine::is_awake_relay).zip(id) {
        let is_listed = world.rng.random_ratio(3, 4);
        send_decision(world, host, (list, id), is_listed);
    }
    Ok(())
}

fn send_decision(world: &mut World, host: HostId, (list, id): (PolicyList, TangleId), is_listed: bool) {
    let state = &mut world.state.policy;
    state.version += 1;
    state.entries.insert((list, id));
    let decision = Decision::new(&world.roster, (list, id), state.version, is_listed);
    world.record_action("decide", host, decision);
    let record = decision.sign(&world.operator_key);
    world.network.call_node(host, |node: &mut RelayNode, now, io| node.offer_decisions(now, io, &record));
}

fn list_roster_hosts(world: &World) -> Vec<HostId> {
    let is_listed =
        |host: &HostId| world.roster.roster.find_relay(&world.machines[host.0].get_relay_info().key).is_some();
    world.list_hosts(Machine::is_awake_relay).into_iter().filter(is_listed).collect()
}

fn admit_everybody(world: &mut World) -> Result<()> {
    let host = *list_roster_hosts(world).choose(&mut world.rng).context("no relay runs")?;
    // The operator's command gives the relay the roster that names its key.
    let roster = world.roster.clone();
    world.network.call_node(host, |node: &mut RelayNode, now, io| node.offer_roster(now, io, roster))?;
    let people = world.people.iter().map(|person| (PolicyList::VouchedIdentities, person.identity));
    for entry @ (list, _) in BTreeSet::from_iter(people.chain(world.state.policy.entries.clone())) {
        send_decision(world, host, entry, list == PolicyList::VouchedIdentities);
    }
    world.run_until(CONVERGENCE_TIMEOUT, check_tables)??;
    world.run_for(2 * BLOCK_RETRY_DELAY)
}

fn check_tables(world: &mut World) -> Result<()> {
    let (mut digests, expected_count) = (BTreeSet::new(), world.state.policy.entries.len() as u64);
    for host in list_roster_hosts(world) {
        let status = world.network.get_node::<RelayNode>(host).get_status().policy;
        let (address, count) = (&world.machines[host.0].address, status.decision_count);
        ensure!(count == expected_count, "{address} has {count} decisions; expected {expected_count}");
        digests.insert(status.digest);
    }
    ensure!(digests.len() == 1, "the relays have {} different sets of decisions and sponsors", digests.len());
    Ok(())
}
