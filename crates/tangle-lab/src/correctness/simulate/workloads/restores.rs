//! Posts that all homes had are deleted during a round's faults. After the round and its roster changes, a restore must
//! bring back the text, the edit and the file.

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IteratorRandom;
use tangle_core::{ChangeKind, PostId, TangleId};
use tangle_device::error::ViewError;
use tangle_device::view::{PostChange, encode_message};
use tangle_device::{DeviceNode, PublishRequest};
use tangle_store::limits::DEFAULT_RETENTION;
use tangle_virtual::HostId;

use super::{Workload, changes, files};
use crate::correctness::reference::changes::ChangeType;
use crate::correctness::simulate::convergence::CONVERGENCE_TIMEOUT;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::operator::HANDOFF_TIMEOUT;
use crate::correctness::simulate::world::World;

const TARGET_COUNT: usize = 4;

pub const WORKLOAD: Workload = Workload {
    name: "restores",
    probability: 0.1,
    actions: &[(30, delete_target)],
    set_up: |world| world.check_convergence().and_then(|()| publish_targets(world)),
    after_convergence: restore_targets,
    ..Workload::DEFAULT
};

#[derive(Clone)]
struct Target {
    feed: TangleId,
    id: PostId,
    person: Option<usize>,
    text: String,
    edited_text: Option<String>,
    has_file: bool,
    /// The true time of the first deletion since it was last restored.
    deletion_ms: Option<u64>,
}

#[derive(Default)]
pub struct State(Vec<Target>);

impl State {
    pub fn is_target(&self, id: &PostId) -> bool {
        self.0.iter().any(|target| target.id == *id)
    }
}

fn publish_targets(world: &mut World) -> Result<()> {
    for _ in 0..TARGET_COUNT {
        let Some((host, feed)) = world.choose_device_and_feed() else { continue };
        let (text, has_file) = (world.draw_text(), world.rng.random());
        let id = if has_file {
            files::publish_file(world, host, feed, text.clone())?
        } else {
            let request = PublishRequest { bodies: vec![encode_message(text.clone(), None)?], ..Default::default() };
            world.call_device("publish", host, |node, now| Ok(node.publish(now, feed, request)?[0]))
        };
        let Some(id) = id else { continue };
        let edited_text = (world.wait_for_commit(host)? && world.rng.random()).then(|| world.draw_text());
        world.state.changes.requested_texts.extend(edited_text.clone());
        let edited_text = edited_text
            .filter(|text| change_post(world, host, (feed, id), ("edit", PostChange::Edit { text: text.clone() })));
        let person = world.machines[host.0].person;
        world.state.restores.0.push(Target { feed, id, person, text, edited_text, has_file, deletion_ms: None });
    }
    world.check_convergence()?;
    world.wait_until_replicated(HANDOFF_TIMEOUT)
}

fn change_post(
    world: &mut World,
    host: HostId,
    (feed, id): (TangleId, PostId),
    (name, change): (&'static str, PostChange),
) -> bool {
    world.call_device(name, host, |node, now| node.change_post(now, feed, id, change, None).map(|()| id)).is_some()
}

fn delete_target(world: &mut World) -> Result<()> {
    let Some(index) = (0..world.state.restores.0.len()).choose(&mut world.rng) else { return Ok(()) };
    let Target { feed, id, person, .. } = world.state.restores.0[index];
    let host = world.choose_host(|machine, network| Machine::is_awake(machine, network) && machine.person == person);
    if host.is_some_and(|host| change_post(world, host, (feed, id), ("delete", PostChange::Delete))) {
        let now_ms = world.get_true_unix_ms();
        world.state.restores.0[index].deletion_ms.get_or_insert(now_ms);
    }
    Ok(())
}

fn restore_targets(world: &mut World) -> Result<()> {
    world.remove_drained_relays()?;
    let mut restored = Vec::new();
    for mut target in std::mem::take(&mut world.state.restores.0) {
        if let Some(deletion_ms) = target.deletion_ms.take() {
            let may_have_expired = world.has_several_wrong_relay_clocks()
                || u128::from(world.get_true_unix_ms() - deletion_ms) >= DEFAULT_RETENTION.as_millis();
            let mut hosts = world.list_readers(target.feed, target.id);
            hosts.retain(|host| !may_have_expired && world.machines[host.0].person == target.person);
            let (host, key) = (hosts.into_iter().choose(&mut world.rng), (target.feed, target.id));
            if !host.map_or(Ok(false), |host| restore_post(world, host, key))? {
                continue;
            }
            restored.push(target.clone());
        }
        world.state.restores.0.push(target);
    }
    world.check_convergence().context("after the restores")?;
    let mut reads = Vec::new();
    // An author's restore does not undo a purge.
    for target in
        restored.iter().filter(|target| !world.has_change(&target.id, &[ChangeKind::Remove])).collect::<Vec<_>>()
    {
        reads.extend(world.list_readers(target.feed, target.id).into_iter().map(|host| (host, target)));
    }
    world.run_until(CONVERGENCE_TIMEOUT, |world| {
        let mut result = Ok(());
        reads
            .retain(|&(host, target)| check_restore(world, host, target).map_err(|error| result = Err(error)).is_err());
        result
    })??;
    // The next round may lose two copies again.
    world.wait_until_replicated(HANDOFF_TIMEOUT)
}

/// Returns false if `host` may not restore the post. Fails if it cannot fetch the retained copy.
fn restore_post(world: &mut World, host: HostId, (feed, id): (TangleId, PostId)) -> Result<bool> {
    let prepare = |node: &mut DeviceNode, _| node.prepare_change(feed, id, &PostChange::Restore, None);
    if world.call_device("prepare_restore", host, prepare).is_none()
        || !changes::wait_for_retained_copies(world, host, &[(feed, id)], CONVERGENCE_TIMEOUT)?
    {
        return Ok(false);
    }
    let lacks_copy = std::cell::Cell::new(false);
    let result = world.call_device("restore", host, |node, now| {
        let result = node.change_post(now, feed, id, PostChange::Restore, None);
        lacks_copy.set(result == Err(ViewError::NoRetainedCopy { id }.into()));
        result
    });
    ensure!(!lacks_copy.get(), "{} cannot fetch the deleted post {id} of feed {feed}", world.machines[host.0].address);
    Ok(result.is_some())
}

fn check_restore(world: &mut World, host: HostId, target: &Target) -> Result<()> {
    let Target { feed, id, ref text, ref edited_text, has_file, .. } = *target;
    let detail = world.network.call_node(host, |node: &mut DeviceNode, now, _| {
        node.request_evicted_texts(now, feed, &[id]).and_then(|_| node.get_post(feed, id))
    })?;
    let (post, _) = detail.stored.context("the restored post is not stored")?;
    // `tangle undo` sets a revoked key's edit back by a second one.
    let changes = world.state.changes.changes.get(&id).into_iter().flat_map(|changes| changes.values());
    let is_edit_undone = changes.filter(|change| matches!(change.change_type, ChangeType::Edit(_))).count() > 1;
    ensure!(
        post.text == *edited_text.as_ref().unwrap_or(text) || (is_edit_undone && post.text == *text),
        "{} shows the restored post {id} of feed {feed} as {:?}, with pending_edit {:?}",
        world.machines[host.0].address,
        post.state,
        post.pending_edit
    );
    if has_file {
        files::check_download(world, host, (feed, id))?;
    }
    *world.outcome.counts.entry("checked_restores").or_default() += 1;
    Ok(())
}
