//! Damage destroys both copies of an unsaved post. Each text that it strands must be offered as a draft, and a repair
//! signs nothing for it until it is sent again. These actions belong to the workload `device-damage`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tangle_core::{PostId, TangleId};
use tangle_device::body::Body;
use tangle_device::{DeviceNode, PublishRequest, RepairReport};
use tangle_store::{Disk, FileName};
use tangle_virtual::{HostId, Stop};

use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

/// The text of each stranded post that was not sent again, by host and disk generation.
#[derive(Default)]
pub struct State(BTreeMap<(HostId, u32), BTreeMap<PostId, String>>);

fn publish_text(world: &mut World, host: HostId, feed: TangleId) -> Result<Option<(PostId, String)>> {
    let text = world.draw_text();
    let request = PublishRequest { bodies: vec![Body::from_text(text.clone()).encode()], ..PublishRequest::default() };
    let Some(ids) = world.call_device("publish", host, |node, now| node.publish(now, feed, request)) else {
        return Ok(None);
    };
    Ok(world.wait_for_commit(host)?.then(|| (ids[0], text)))
}

pub fn strand_posts(world: &mut World) -> Result<()> {
    let is_intact = |machine: &Machine, network: &_| machine.is_awake_device(network) && !machine.is_damaged;
    let Some(host) = world.choose_loss("stranding_damage", is_intact) else { return Ok(()) };
    let feed = world.feeds[0].0;
    world.set_online(host, false);
    let mut posts = Vec::new();
    for _ in 0..world.rng.random_range(2..5) {
        let Some(post) = publish_text(world, host, feed)? else { return Ok(()) };
        posts.push(post);
    }
    let signature = world.ledger.model.get_valid_post(&posts[0].0).context("a committed post is unknown")?.signature();
    world.stop_machine(host, Stop::Kill);
    let machine = &mut world.machines[host.0];
    machine.repair_disk();
    for name in machine.disk.list_files()? {
        let bytes = machine.disk.read_to_end(name, 0)?;
        if name == FileName::Copies {
            machine.disk.set_length(name, 0)?;
        } else if let Some(offset) = bytes.windows(signature.0.len()).position(|window| window == signature.0) {
            machine.disk.write_at(name, offset as u64, &[0; 64])?;
        }
        machine.disk.sync_file(name)?;
    }
    (machine.is_damaged, machine.has_lost_posts) = (true, true);
    machine.expected_verdicts.clear();
    let stranded = world.state.drafts.0.entry((host, machine.disk_generation)).or_default();
    stranded.extend(posts.into_iter().skip(1));
    world.start_machine(host)?;
    world.run_for(Duration::from_secs(1))
}

/// Repairs each awake device with stranded posts, and sends one batch of its drafts again.
pub fn resend_drafts(world: &mut World) -> Result<()> {
    for host in world.list_hosts(Machine::is_awake_device) {
        let key = (host, world.machines[host.0].disk_generation);
        if world.state.drafts.0.get(&key).is_none_or(BTreeMap::is_empty) {
            continue;
        }
        let repair = |node: &mut DeviceNode, now| node.repair_posts(now).map(LoggedReport);
        let Some(LoggedReport(RepairReport { drafts, .. })) = world.call_device("repair_posts", host, repair) else {
            continue;
        };
        let (is_damaged, stranded) = (world.machines[host.0].is_damaged, world.state.drafts.0.entry(key).or_default());
        // A direct peer may have returned the lost post.
        stranded.retain(|id, _| !world.ledger.get_ids(host, &world.feeds[0].0).contains(id));
        // Later damage may take a stranded post too, and is found only when its record is read.
        for (id, text) in stranded.iter().filter(|_| !is_damaged) {
            let texts = Vec::from_iter(drafts.iter().filter(|draft| draft.post == *id).map(|draft| &draft.text));
            ensure!(texts == [text], "the stranded post {id} with the text {text} has the drafts {texts:?}");
        }
        let drafts = Vec::from_iter(drafts.into_iter().filter(|draft| stranded.contains_key(&draft.post)));
        let resend = |node: &mut DeviceNode, now| node.resend_drafts(now, &drafts);
        let Some(ids) = world.call_device("resend_drafts", host, resend) else { continue };
        let stranded = world.state.drafts.0.entry(key).or_default();
        drafts.iter().take(ids.len()).for_each(|draft| _ = stranded.remove(&draft.post));
        if !ids.is_empty() && world.wait_for_commit(host)? {
            let is_stored =
                |(draft, id): (&tangle_device::Draft, _)| world.ledger.get_ids(host, &draft.feed).contains(id);
            ensure!(drafts.iter().zip(&ids).all(is_stored), "one of the resent drafts {ids:?} is not in its feed");
            let result = world.call_device("resend_drafts", host, resend);
            ensure!(result.is_none(), "the draft {} was sent twice", drafts[0].post);
        }
    }
    Ok(())
}

/// Shows a report in the log of actions.
struct LoggedReport(RepairReport);

impl std::fmt::Debug for LoggedReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter
            .debug_list()
            .entries(self.0.drafts.iter().map(|draft| draft.post))
            .entries(&self.0.lost_actions)
            .finish()
    }
}
