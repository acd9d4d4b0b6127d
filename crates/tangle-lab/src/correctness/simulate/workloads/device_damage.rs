//! A byte or a signature in a device's store is damaged. That may cost one post, and hold back its descendants until it
//! returns. It never costs an unsaved own post, which has a second copy.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use rand::Rng;
use tangle_core::{PostId, TangleId, Verdict};
use tangle_store::StoreOptions;
use tangle_virtual::{HostId, Stop};

use super::{Workload, drafts};
use crate::correctness::reference::History;
use crate::correctness::simulate::convergence::CONVERGENCE_TIMEOUT;
use crate::correctness::simulate::damage::Damage;
use crate::correctness::simulate::ledger::Entry;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

/// Six texts of this size exceed `SMALL_HELD_LIMIT_BYTES`, as a feed of over 128 MiB exceeds the default limit.
const LARGE_TEXT_BYTES: usize = 40_000;
const SMALL_HELD_LIMIT_BYTES: usize = 200_000;

pub const WORKLOAD: Workload = Workload {
    name: "device-damage",
    actions: &[(10, drafts::resend_drafts)],
    faults: &[(20, damage_device), (8, drafts::strand_posts)],
    after_commit: record_commit,
    check_convergence: |world| check_losses(world, None),
    ..Workload::DEFAULT
};

#[derive(Default)]
pub struct State {
    /// The posts that each damaged disk had, by host and disk generation.
    logs: BTreeMap<(HostId, u32), BTreeMap<TangleId, History>>,
    /// The own posts that were unsaved then.
    unsaved_posts: BTreeMap<(HostId, u32), History>,
    /// The posts of each machine's last commit that had any.
    last_commits: BTreeMap<HostId, History>,
}

fn record_commit(world: &mut World, host: HostId, entries: &[Entry]) -> Result<()> {
    if !entries.is_empty() {
        world.state.device_damage.last_commits.insert(host, entries.iter().map(|(_, post)| post.id()).collect());
    }
    Ok(())
}

fn damage_device(world: &mut World) -> Result<()> {
    let is_intact = |machine: &Machine, network: &_| machine.is_awake_device(network) && !machine.is_damaged;
    let Some(host) = world.choose_loss("damaged_device", is_intact) else { return Ok(()) };
    let is_large = world.rng.random_ratio(1, 4);
    if is_large {
        receive_large_texts(world, host)?;
    } else if world.rng.random() {
        world.set_online(host, false);
        for _ in 0..3 {
            world.publish_texts(host, world.feeds[0].0, &[20; 2]);
            world.wait_for_commit(host)?;
        }
    }
    let is_torn = world.rng.random();
    match is_torn {
        true => world.stop_machine(host, Stop::Kill),
        false => drop(world.network.stop_node(host, Stop::Kill)),
    }
    let damage = match world.rng.random() {
        true => Damage::InvertedByte,
        false if !world.machines[host.0].unsaved_posts.is_empty() && world.rng.random() => {
            Damage::ZeroedUnsavedSignature
        }
        false => Damage::ZeroedSignature,
    };
    world.inject_damage(host, damage)?;
    let (machine, state) = (&mut world.machines[host.0], &mut world.state.device_damage);
    // If the power loss took the frame that confirms the last commit, damage to that commit looks like a tear.
    let is_damaged = |ids: &&History| machine.posts_near_damage.iter().any(|id| ids.contains(id));
    let torn_ids = state.last_commits.get(&host).filter(|ids| is_torn && is_damaged(ids)).cloned().unwrap_or_default();
    let unsaved_ids = History::from_iter(machine.unsaved_posts.iter().map(|(_, id)| *id));
    let torn_ids = &torn_ids - &unsaved_ids;
    state.unsaved_posts.insert((host, machine.disk_generation), unsaved_ids);
    let logs = world.ledger.list_logs(host).map(|(tangle, log)| (*tangle, &log.ids - &torn_ids)).collect();
    state.logs.insert((host, machine.disk_generation), logs);
    machine.expected_verdicts.clear();
    world.start_machine(host)?;
    if is_large {
        // The repair must keep the intact posts by itself, before any peer can send them again.
        world.run_for(Duration::from_secs(1))?;
        world.run_until(CONVERGENCE_TIMEOUT, |world| check_losses(world, Some(host)))??;
        // Other workloads' held posts must stay within the limit.
        world.stop_machine(host, Stop::Kill);
        world.machines[host.0].store_options.max_held_bytes_per_tangle =
            StoreOptions::for_device().max_held_bytes_per_tangle;
        world.start_machine(host)?;
    }
    Ok(())
}

/// Gives the device on `host` more of another device's posts than it may hold back, and then cuts it off.
fn receive_large_texts(world: &mut World, host: HostId) -> Result<()> {
    world.machines[host.0].store_options.max_held_bytes_per_tangle = SMALL_HELD_LIMIT_BYTES;
    if let Some(author) = world.choose_host(|machine, network| machine.is_awake_device(network) && machine.host != host)
    {
        world.publish_texts(author, world.feeds[0].0, &[LARGE_TEXT_BYTES; 6]);
    }
    world.run_for(Duration::from_secs(1))?;
    world.record_action("partition", host, [host]);
    world.network.partition_hosts(&[host]);
    Ok(())
}

/// Checks the damaged disk of `selected_host`, or else all of them.
fn check_losses(world: &mut World, selected_host: Option<HostId>) -> Result<()> {
    for (&(host, generation), logs) in &world.state.device_damage.logs {
        if world.machines[host.0].disk_generation != generation || selected_host.is_some_and(|other| other != host) {
            continue;
        }
        let mut lost_posts = Vec::new();
        for (tangle, earlier_ids) in logs {
            let missing = Vec::from_iter(earlier_ids.difference(world.ledger.get_ids(host, tangle)));
            let store = world.machines[host.0].get_store(&mut world.network);
            let mut is_held_back = |id: &PostId| {
                missing.iter().any(|other| world.ledger.model.is_ancestor(other, id))
                    && matches!(
                        store.read_uncommitted_graph(tangle, |graph| graph.get_verdict(id)),
                        Ok(Some(Verdict::Held))
                    )
            };
            // A post that the device once deleted with its feed still holds back its descendants.
            let is_lost = |id: &&&PostId| !world.ledger.is_deleted_with_feed(host, *tangle, ***id) && !is_held_back(id);
            lost_posts.extend(missing.iter().filter(is_lost).map(|id| (*tangle, **id)));
        }
        let machine = &world.machines[host.0];
        // A feed holds back an identity post until a valid post links it.
        lost_posts.retain(|(tangle, id)| {
            let store = machine.get_store(&mut world.network);
            world.ledger.model.get_valid_post(id).is_some_and(|post| post.tangle() == *tangle)
                || !matches!(
                    store.read_uncommitted_graph(tangle, |graph| graph.get_verdict(id)),
                    Ok(Some(Verdict::Held))
                )
        });
        // Before the healing, a stalled disk may hold up the repair's commit. A crash would repeat the repair.
        lost_posts.retain(|(tangle, id)| {
            let store = machine.get_store(&mut world.network);
            selected_host.is_none()
                || !matches!(
                    store.read_uncommitted_graph(tangle, |graph| graph.get_verdict(id)),
                    Ok(Some(Verdict::Valid))
                )
        });
        let unsaved_ids = &world.state.device_damage.unsaved_posts[&(host, generation)];
        let is_damaged_record = |(_, id): &(_, PostId)| {
            *id == lost_posts[0].1 && machine.posts_near_damage.contains(id) && !unsaved_ids.contains(id)
        };
        if lost_posts.iter().all(is_damaged_record) {
            continue;
        }
        let describe = |(tangle, id): &(TangleId, PostId)| {
            let verdict =
                machine.get_store(&mut world.network).read_uncommitted_graph(tangle, |graph| graph.get_verdict(id));
            let kind = world.ledger.model.get_valid_post(id).map(|post| post.kind().name());
            format!("{} {id} of tangle {tangle}, now {verdict:?}", kind.unwrap_or_default())
        };
        let descriptions: Vec<_> = lost_posts.iter().map(describe).collect();
        bail!("the damage near {:?} cost {} {descriptions:?}", machine.posts_near_damage, machine.address);
    }
    Ok(())
}
