//! Posts with files. Such a post is saved only with its file, which then reaches every home and any reader who asks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngCore};
use tangle_core::{EncryptedAttachments, NewAttachment, PostId, TangleId};
use tangle_device::view::{AttachmentId, encode_message};
use tangle_device::{DeviceNode, PublishRequest};
use tangle_virtual::{HostId, Stop};

use super::Workload;
use crate::correctness::simulate::convergence::CONVERGENCE_TIMEOUT;
use crate::correctness::simulate::ledger::{Entry, RECEIPT_COUNT};
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

/// From one part to several groups of parts.
const MAX_FILE_BYTES: [usize; 4] = [100, 40_000, 40_000, 300_000];
const SAVE_TIMEOUT: Duration = Duration::from_secs(4);

pub const WORKLOAD: Workload = Workload {
    name: "files",
    probability: 0.1,
    actions: &[(25, publish_any_file), (15, request_any_file), (4, World::follow_feed), (8, lose_copies_of_saved_file)],
    after_commit: record_holders,
    after_action: check_saved_claims,
    check_convergence: check_homes,
    after_convergence: check_downloads,
    ..Workload::DEFAULT
};

struct File {
    data: Bytes,
    /// The relays that ever had all parts on disk.
    holders: BTreeSet<HostId>,
    is_claim_checked: bool,
}

#[derive(Default)]
pub struct State(BTreeMap<(TangleId, PostId), File>);

/// Publishes `text` with a random file, and returns the post's ID unless the device refuses.
pub fn publish_file(world: &mut World, host: HostId, feed: TangleId, text: String) -> Result<Option<PostId>> {
    let max_bytes = *MAX_FILE_BYTES.choose(&mut world.rng).expect("there are choices");
    let mut data = vec![0; world.rng.random_range(1..=max_bytes)];
    world.rng.fill_bytes(&mut data);
    let data = Bytes::from(data);
    let file = NewAttachment { name: "file".into(), media_type: "image/jpeg".into(), data: data.clone() };
    let request = PublishRequest {
        bodies: vec![encode_message(text, None)?],
        attachments: Some(EncryptedAttachments::encrypt(&[file], &mut world.rng)?),
        ..PublishRequest::default()
    };
    let id = world.call_device("publish_file", host, |node, now| Ok(node.publish(now, feed, request)?[0]));
    let file = File { data, holders: BTreeSet::new(), is_claim_checked: false };
    world.state.files.0.extend(id.map(|id| ((feed, id), file)));
    Ok(id)
}

fn publish_any_file(world: &mut World) -> Result<()> {
    let Some((host, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    let text = world.draw_text();
    publish_file(world, host, feed, text).map(drop)
}

/// Saves a file while up to two homes are down, and at once destroys as many of its copies as the round may lose.
fn lose_copies_of_saved_file(world: &mut World) -> Result<()> {
    let Some((author, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    let text = world.draw_text();
    let Some(id) = publish_file(world, author, feed, text)? else { return Ok(()) };
    let stopped_count = world.rng.random_range(0..=2);
    for home in world.list_home_hosts(&feed).into_iter().choose_multiple(&mut world.rng, stopped_count) {
        world.record_action("crash", home, Stop::Kill);
        world.stop_machine(home, Stop::Kill);
    }
    if !world.wait_until(SAVE_TIMEOUT, |world| world.ledger.saved_posts.contains(&(feed, id)))? {
        return Ok(());
    }
    let mut holders = world.state.files.0[&(feed, id)].holders.clone();
    holders.insert(author);
    while let Some(host) = world.choose_loss("wiped_file_holder", |machine, _| holders.contains(&machine.host)) {
        holders.remove(&host);
        world.wipe_machine(host)?;
    }
    Ok(())
}

fn request_any_file(world: &mut World) -> Result<()> {
    let file = world.state.files.0.keys().copied().choose(&mut world.rng);
    if let Some((host, (feed, post))) = world.choose_host(Machine::is_awake_device).zip(file) {
        world.call_device("request_file", host, |node, now| {
            Ok((post, node.read_attachment(now, AttachmentId { feed, post, index: 0 }, 0)?.is_some()))
        });
    }
    Ok(())
}

/// Fails unless the device on `host` returns the published file of `post`. It requests the parts that it lacks.
pub fn check_download(world: &mut World, host: HostId, (feed, post): (TangleId, PostId)) -> Result<()> {
    let (id, address, mut data) = (AttachmentId { feed, post, index: 0 }, &world.machines[host.0].address, Vec::new());
    loop {
        let offset = data.len() as u32;
        let result =
            world.network.call_node(host, |node: &mut DeviceNode, now, _| node.read_attachment(now, id, offset));
        let describe = || format!("{address} cannot read the file of post {post} in feed {feed} at offset {offset}");
        match result.with_context(describe)?.with_context(describe)? {
            bytes if bytes.is_empty() => break,
            bytes => data.extend_from_slice(&bytes),
        }
    }
    ensure!(
        data == world.state.files.0[&(feed, post)].data,
        "{address} returns other bytes for the file of post {post}"
    );
    *world.outcome.counts.entry("checked_downloads").or_default() += 1;
    Ok(())
}

fn has_file(world: &mut World, host: HostId, (feed, id): (TangleId, PostId)) -> bool {
    let root = world.ledger.model.get_valid_post(&id).and_then(|post| post.body().get_parts_root());
    let Some(root) = root.filter(|_| world.ledger.get_ids(host, &feed).contains(&id)) else { return false };
    let (store, parts) = (world.machines[host.0].get_store(&mut world.network), 0..1 + root.extra_count);
    let is_flush_needed = store.has_unapplied_changes(&feed);
    let mut count_parts = || {
        let index = store.read_graph(&feed, |graph| graph.get_index(&id)).ok()??;
        store.count_parts(&feed, index, parts.clone()).ok()
    };
    // An injected I/O failure affects one call.
    let part_count = count_parts().or_else(count_parts);
    if is_flush_needed {
        world.network.request_flush(host);
    }
    part_count == Some(parts.len())
}

impl World {
    /// Tells whether the device on `host` has lost the file of an own post with its disk, and no relay has that file.
    /// The post's header can return to the device, but nothing can save it.
    pub fn has_lost_own_file(&mut self, host: HostId, key: (TangleId, PostId)) -> bool {
        let mut hosts = self.list_hosts(Machine::is_awake_relay).into_iter().chain([host]);
        self.machines[host.0].disk_generation > 0
            && self.state.files.0.contains_key(&key)
            && !hosts.any(|host| has_file(self, host, key))
    }
}

fn record_holders(world: &mut World, host: HostId, _: &[Entry]) -> Result<()> {
    // A claim must not be justified by a later commit.
    check_saved_claims(world)?;
    let files = world.state.files.0.iter().filter(|(_, file)| !file.is_claim_checked && !file.holders.contains(&host));
    for key in Vec::from_iter(files.map(|(key, _)| *key).filter(|_| world.machines[host.0].is_relay())) {
        if has_file(world, host, key) {
            world.state.files.0.entry(key).and_modify(|file| _ = file.holders.insert(host));
        }
    }
    Ok(())
}

fn check_saved_claims(world: &mut World) -> Result<()> {
    for (key @ (feed, id), file) in &mut world.state.files.0 {
        if world.ledger.saved_posts.contains(key) && !std::mem::replace(&mut file.is_claim_checked, true) {
            let count = file.holders.len() + world.ledger.count_unobserved_holders(*feed, *id);
            ensure!(
                count >= RECEIPT_COUNT || world.ledger.has_erasing_change(feed, id),
                "promise 1: post {id} is called saved, but {count} relays have stored its file"
            );
        }
    }
    Ok(())
}

/// Lists the posts with files that no deletion or removal has targeted.
fn list_unerased_files(world: &World) -> Vec<(TangleId, PostId)> {
    world.state.files.0.keys().copied().filter(|(feed, id)| !world.ledger.has_erasing_change(feed, id)).collect()
}

/// Every home has each file that a relay has, or that its author has called saved and may upload.
fn check_homes(world: &mut World) -> Result<()> {
    for key @ (feed, id) in list_unerased_files(world) {
        let mut holders = world.list_hosts(Machine::is_awake);
        holders.retain(|&host| has_file(world, host, key));
        let is_saved = world.ledger.saved_posts.contains(&key);
        ensure!(!is_saved || !holders.is_empty(), "promise 1: the file of saved post {id} in feed {feed} is lost");
        let is_source =
            |host: &&HostId| world.machines[host.0].is_relay() || (is_saved && world.is_live_signer(**host, &id));
        let Some(source) = holders.iter().find(is_source) else { continue };
        for home in world.list_home_hosts(&feed) {
            let [address, source] = [home, *source].map(|host| &world.machines[host.0].address);
            ensure!(
                holders.contains(&home),
                "home {address} lacks the file of post {id} in feed {feed}, which {source} has"
            );
        }
    }
    Ok(())
}

fn check_downloads(world: &mut World) -> Result<()> {
    let mut downloads = Vec::new();
    for key @ (feed, id) in list_unerased_files(world) {
        if has_file(world, world.list_home_hosts(&feed)[0], key) {
            downloads.extend(world.list_readers(feed, id).choose(&mut world.rng).map(|host| (*host, key)));
        }
    }
    world.run_until(CONVERGENCE_TIMEOUT, |world| {
        let mut result = Ok(());
        downloads.retain(|&(host, key)| check_download(world, host, key).map_err(|error| result = Err(error)).is_err());
        result
    })?
}
