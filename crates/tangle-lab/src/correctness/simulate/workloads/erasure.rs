//! Deletions and removals, with the actions of `changes`. No machine serves a post that its own log bans, members erase
//! it at once, and everyone else after the retention period, unless a revocation suspends that.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tangle_core::{Post, PostId, TangleId};
use tangle_device::DeviceNode;
use tangle_relay::RelayNode;
use tangle_store::Disk;
use tangle_store::limits::DEFAULT_RETENTION;
use tangle_virtual::HostId;

use super::{Workload, changes};
use crate::correctness::reference::changes::{Change, ChangeType, compute_outcome};
use crate::correctness::simulate::ledger::Entry;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

/// The promised time within which erased bytes leave a disk.
const ERASURE_TIMEOUT: Duration = Duration::from_secs(60);
/// A relay ends a request 60 s after its last repetition, which may come until the convergence.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(70);
/// A shorter body could occur on a disk by chance.
const MIN_SEARCHED_BYTES: usize = 12;

pub const WORKLOAD: Workload = Workload {
    name: "erasure",
    probability: 0.15,
    after_commit: check_served_bytes,
    check_convergence: check_parts,
    after_convergence: check_disks,
    ..changes::WORKLOAD
};

#[derive(Default)]
pub struct State {
    /// The body or the common part of each post that any machine has served.
    contents: std::collections::BTreeMap<PostId, Bytes>,
}

/// A message that one machine's log deletes or removes.
struct Ban {
    message: Post,
    /// The message and its edits.
    post_ids: Vec<PostId>,
    may_be_suspended: bool,
}

fn list_bans(world: &World, host: HostId) -> Vec<Ban> {
    let model = &world.ledger.model;
    let find_ban = |(target, changes): (&PostId, &std::collections::BTreeMap<PostId, Change>)| {
        let message = model.get_valid_post(target)?;
        let ids = world.ledger.get_ids(host, &message.tangle());
        let changes = Vec::from_iter(changes.values().filter(|change| ids.contains(&change.post.id())));
        let outcome = compute_outcome(model, message, &changes);
        let (edits, others): (Vec<&Change>, _) =
            changes.iter().partition(|change| matches!(change.change_type, ChangeType::Edit(_)));
        let is_revoked =
            |post| model.iterate_key_revocations(post).chain(model.iterate_role_revocations(post)).next().is_some();
        (outcome.is_deleted || outcome.visibility == ChangeType::Remove).then(|| Ban {
            message: message.clone(),
            post_ids: edits.iter().map(|edit| edit.post.id()).chain([*target]).collect(),
            may_be_suspended: others.iter().any(|change| is_revoked(&change.post)),
        })
    };
    world.state.changes.changes.iter().filter_map(find_ban).collect()
}

/// Returns what `host` sends of the post `id` beyond its header and its clear body. An injected disk fault hides it.
fn read_served_content(world: &mut World, host: HostId, (tangle, id): (TangleId, PostId)) -> Option<Bytes> {
    let store = world.machines[host.0].get_store(&mut world.network);
    let is_flush_needed = store.has_unapplied_changes(&tangle);
    let index = store.read_graph(&tangle, |graph| graph.get_index(&id)).ok()??;
    let post = store.read_posts_with_slices(&tangle, index..index + 1, usize::MAX).ok()?.pop()?;
    if is_flush_needed {
        world.network.request_flush(host);
    }
    match post.body().get_parts_root() {
        Some(_) => post.slices().first()?.get_part(tangle_core::COMMON_PART),
        None => post.body().bytes().filter(|body| !body.is_empty()).cloned(),
    }
}

fn check_served_bytes(world: &mut World, host: HostId, entries: &[Entry]) -> Result<()> {
    (changes::WORKLOAD.after_commit)(world, host, entries)?;
    for (tangle, post) in entries.iter().filter(|(_, post)| !post.kind().is_control()) {
        if !world.state.erasure.contents.contains_key(&post.id()) {
            let content = read_served_content(world, host, (*tangle, post.id()));
            world.state.erasure.contents.extend(content.map(|content| (post.id(), content)));
        }
    }
    if entries.iter().all(|(_, post)| *post.kind() != tangle_core::Kind::Merge) {
        return Ok(());
    }
    for ban in list_bans(world, host) {
        *world.outcome.counts.entry("checked_bans").or_default() += 1;
        for id in ban.post_ids {
            let content = read_served_content(world, host, (ban.message.tangle(), id));
            ensure!(content.is_none(), "post {id} is served after the commit of the change that erases it");
        }
    }
    Ok(())
}

/// Every home, and every follower that is current, has the edits' texts that a home serves.
fn check_parts(world: &mut World) -> Result<()> {
    let changes = world.state.changes.changes.values().flat_map(|changes| changes.values());
    let edits = changes.filter(|change| matches!(change.change_type, ChangeType::Edit(_)));
    for edit @ (tangle, id) in Vec::from_iter(edits.map(|edit| (edit.post.tangle(), edit.post.id()))) {
        let mut hosts = world.list_home_hosts(&tangle);
        if hosts.iter().all(|&home| read_served_content(world, home, edit).is_none()) {
            continue;
        }
        let history = world.ledger.model.list_control_posts();
        for host in world.list_hosts(Machine::is_awake_device) {
            let node = world.network.get_node::<DeviceNode>(host);
            // An unfollowed feed's texts are evicted, also while it is synced for an upload or an invite.
            let is_current = node.is_tangle_current(&tangle) && node.is_feed_followed(&tangle);
            // Convergence decides who must have the header.
            let has_header = world.ledger.get_ids(host, &tangle).contains(&id);
            hosts
                .extend((is_current && has_header && world.can_read(host, tangle, &history, &history)).then_some(host));
        }
        for host in hosts {
            let has_text = read_served_content(world, host, edit).is_some();
            ensure!(has_text, "{} lacks the text of edit {id}, which a home serves", world.machines[host.0].address);
        }
    }
    Ok(())
}

fn check_disks(world: &mut World) -> Result<()> {
    world.run_until(ERASURE_TIMEOUT, |world| search_disks(world, false))??;
    // The request of a failed restore keeps a relay's copy until it times out.
    world.run_until(REQUEST_TIMEOUT, check_no_retained_requests)??;
    set_retention(world, Duration::ZERO);
    let mut seen_bans = BTreeSet::new();
    world.run_until(ERASURE_TIMEOUT, |world| {
        mark_erasures_seen(world, &mut seen_bans);
        search_disks(world, true)
    })??;
    set_retention(world, DEFAULT_RETENTION);
    // A relay applies the setting at its next tick. Until then, a new deletion would have no retention period.
    world.run_for(tangle_relay::limits::TICK_INTERVAL)
}

fn check_no_retained_requests(world: &mut World) -> Result<()> {
    for host in world.list_hosts(Machine::is_awake_relay) {
        for Ban { message, .. } in list_bans(world, host) {
            let (machine, id) = (&world.machines[host.0], message.id());
            let has_request = machine.get_store(&mut world.network).has_retained_request(&message.tangle(), &id);
            ensure!(!has_request, "{} still requests the retained copy of post {id}", machine.address);
        }
    }
    Ok(())
}

/// An author's device keeps its copy until its user has seen the erasure. `seen_bans` has each device's marked
/// messages with its feed's size then, since an unfollowed feed can get a deletion after convergence.
fn mark_erasures_seen(world: &mut World, seen_bans: &mut BTreeSet<(HostId, PostId, usize)>) {
    for host in world.list_hosts(Machine::is_awake_device) {
        for ban in list_bans(world, host) {
            let (feed, id) = (ban.message.tangle(), ban.message.id());
            if !seen_bans.insert((host, id, world.ledger.get_ids(host, &feed).len())) {
                continue;
            }
            world.call_device("mark_erasure_seen", host, |node, _| {
                let store = node.get_store_mut();
                let index = store.read_graph(&feed, |graph| graph.get_index(&id))?;
                Ok(index.map(|index| store.mark_erasure_seen(&feed, index)).transpose()?)
            });
        }
    }
}

pub fn set_retention(world: &mut World, retention: Duration) {
    let mut options = world.relay_options.clone();
    options.limits.retention_seconds = retention.as_secs();
    for host in world.list_hosts(Machine::is_awake_relay) {
        world.network.call_node(host, |node: &mut RelayNode, now, io| node.set_options(now, io, options.clone()));
    }
    for host in world.list_hosts(Machine::is_awake_device) {
        world.network.call_node(host, |node: &mut DeviceNode, _, _| node.set_retention(retention));
    }
}

fn search_disks(world: &mut World, has_retention_ended: bool) -> Result<()> {
    for host in world.list_hosts(|machine, network| machine.is_awake(network) && !machine.is_dishonest_device) {
        let machine = &world.machines[host.0];
        let is_member =
            |ban: &Ban| machine.person.is_some_and(|person| world.people[person].identity != ban.message.identity());
        let bans = list_bans(world, host)
            .into_iter()
            .filter(|ban| is_member(ban) || (has_retention_ended && !ban.may_be_suspended));
        let contents =
            bans.flat_map(|ban| ban.post_ids).filter_map(|id| Some((id, world.state.erasure.contents.get(&id)?)));
        let contents = Vec::from_iter(contents.filter(|(_, content)| content.len() >= MIN_SEARCHED_BYTES));
        *world.outcome.counts.entry("searched_erasures").or_default() += contents.len() as u64;
        for name in machine.disk.list_files()?.into_iter().filter(|_| !contents.is_empty()) {
            let bytes = machine.disk.read_to_end(name, 0)?;
            for (id, content) in &contents {
                let is_found =
                    bytes.windows(content.len()).any(|window| window[0] == content[0] && window == &content[..]);
                ensure!(!is_found, "{}: file {name} has the erased post {id}", machine.address);
            }
        }
    }
    Ok(())
}
