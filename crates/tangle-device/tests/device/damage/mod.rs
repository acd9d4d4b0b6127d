//! Read errors and damage on a device's disk, and posts that the relays have lost.

mod events;
mod read_errors;
mod repairs;
mod unfollowed_feeds;

use std::time::Duration;

use rand::SeedableRng;
use tangle_core::{EncryptedAttachments, NewAttachment, PostId, Role, TangleId};
use tangle_device::view::{PageCursor, PostChange, encode_message};
use tangle_device::{DeliveryProblemCause, PublishRequest};
use tangle_store::{Disk, FileName, MemoryDisk};
use tangle_virtual::{HostId, Stop};

use crate::support::World;

const SECOND: Duration = Duration::from_secs(1);
const SEGMENT: FileName = FileName::Segment(1);

/// Returns the file and the offset at which `bytes` are stored.
pub fn find_bytes(disk: &MemoryDisk, bytes: &[u8]) -> (FileName, u64) {
    let find_in_file = |name| {
        let offset = disk.read_to_end(name, 0).unwrap().windows(bytes.len()).position(|window| window == bytes)?;
        Some((name, offset as u64))
    };
    disk.list_files().unwrap().into_iter().find_map(find_in_file).unwrap()
}

/// Takes the second copies of the unsaved posts of the stopped `device`, so that damage to its log destroys them.
pub fn destroy_copies(world: &mut World, device: HostId) {
    world.devices[&device].1.set_length(FileName::Copies, 512).unwrap();
}

/// Publishes posts offline, and kills the device once they are on its disk.
fn publish_and_kill(world: &mut World, device: HostId, feed: TangleId, post_count: usize) -> Vec<PostId> {
    world.set_online(device, false);
    let mut ids = Vec::new();
    for _ in 0..post_count {
        ids.extend(world.publish(device, feed, 1).unwrap());
        world.network.run_for(SECOND);
    }
    world.network.stop_node(device, Stop::Kill);
    ids
}

/// ```text
/// parent (saved, then damaged) ── 100 unsaved posts
/// ```
#[test]
fn unsaved_posts_with_a_damaged_parent_stay_unsaved_until_it_is_fetched() {
    for step in 0..12 {
        let mut world = World::start();
        let phone = world.add_person();
        let feed = world.create_feed(phone);
        world.wait_until_settled(phone);
        let parent = world.publish(phone, feed, 1).unwrap()[0];
        world.wait_until_settled(phone);
        world.set_online(phone, false);
        let ids = world.publish(phone, feed, 99).unwrap();
        let ids = [ids, publish_and_kill(&mut world, phone, feed, 1)].concat();
        let disk = world.devices[&phone].1.clone();
        let (name, id_offset) = find_bytes(&disk, &parent.as_bytes()[..8]);
        let offset = id_offset + 8 * step - 12;
        disk.corrupt_byte(name, offset).unwrap();

        world.start_device(phone, false);
        world.network.run_for(SECOND);
        world.restart_device(phone, false);
        world.network.run_for(SECOND);
        assert!(world.get_status(phone).unsaved_count >= 100, "offset {offset}");
        world.set_online(phone, true);
        world.wait_until_settled(phone);
        world.wait_for_post_count(phone, feed, 101);
        assert!(world.count_relay_copies(feed, ids[99]) >= 2, "offset {offset}");
    }
}

#[test]
fn damage_to_the_start_of_the_log_is_repaired() {
    for offset in (0..2048).step_by(23) {
        let mut world = World::start();
        let phone = world.add_person();
        let feed = world.create_feed(phone);
        world.wait_until_settled(phone);
        let id = publish_and_kill(&mut world, phone, feed, 3)[2];
        world.devices[&phone].1.corrupt_byte(SEGMENT, offset).unwrap();
        eprintln!("offset {offset}");
        world.start_device(phone, true);
        world.wait_until_settled(phone);
        world.network.run_for(SECOND);
        let status = world.get_status(phone);
        assert_eq!((status.name.as_deref(), status.feed_count), (Some("person"), 2), "offset {offset}");
        assert!(world.count_relay_copies(feed, id) >= 2, "offset {offset}");

        let run_log_check = |world: &mut World| {
            let report = world.get_node(phone).get_store().start_log_check().run().unwrap();
            world.call(phone, |node, now| node.finish_log_check(now, report));
            world.network.run_for(10 * SECOND);
            world.get_node(phone).get_damage_time_ms()
        };
        let damage_time_ms = run_log_check(&mut world);
        assert!(damage_time_ms.is_some(), "offset {offset} is unreported");
        assert_eq!(run_log_check(&mut world), damage_time_ms, "offset {offset} is unrepaired");
    }
}

#[test]
fn a_destroyed_unsaved_file_is_reported_with_its_post_until_that_is_deleted() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    world.wait_until_settled(phone);
    world.set_online(phone, false);
    let file = NewAttachment { name: "a".into(), media_type: "text/plain".into(), data: vec![7; 300_000].into() };
    let attachments = EncryptedAttachments::encrypt(&[file], &mut rand_chacha::ChaCha8Rng::seed_from_u64(1)).ok();
    let bodies = vec![encode_message("file".into(), None).unwrap()];
    let request = PublishRequest { bodies, attachments, ..Default::default() };
    let id = world.call(phone, |node, now| node.publish(now, feed, request)).unwrap()[0];
    world.network.run_for(SECOND);
    world.publish(phone, feed, 20).unwrap();
    world.network.run_for(SECOND);
    (150_000..150_064).for_each(|offset| world.devices[&phone].1.corrupt_byte(SEGMENT, offset).unwrap());
    (150_000..150_064).for_each(|offset| world.devices[&phone].1.corrupt_byte(FileName::Copies, offset).unwrap());
    world.set_online(phone, true);
    world.network.run_for(10 * SECOND);

    for _ in 0..2 {
        assert!(world.get_node(phone).get_damage_time_ms().is_some());
        for _ in 0..60 {
            let status = world.get_status(phone);
            let problem = status.delivery_problem.unwrap();
            assert_eq!((status.unsaved_count, problem.cause), (1, DeliveryProblemCause::StorageFailed));
            assert!(problem.message.contains(&id.to_string()), "{}", problem.message);
            world.network.run_for(SECOND);
        }
        world.restart_device(phone, true);
        world.network.run_for(10 * SECOND);
    }
    world.call(phone, |node, now| node.change_post(now, feed, id, PostChange::Delete, None)).unwrap();
    world.wait_until_settled(phone);
    assert_eq!(world.get_status(phone).delivery_problem, None);
}

/// Checks that a repair signs nothing, then sends each of its drafts, and returns their texts.
fn resend_drafts(world: &mut World, device: HostId) -> Vec<String> {
    let unsaved_count = world.get_status(device).unsaved_count;
    let drafts = world.call(device, |node, now| node.repair_posts(now)).unwrap().drafts;
    world.network.run_for(SECOND);
    assert_eq!(world.get_status(device).unsaved_count, unsaved_count);
    let mut remaining = &drafts[..];
    while !remaining.is_empty() {
        remaining = &remaining[world.call(device, |node, now| node.resend_drafts(now, remaining)).unwrap().len()..];
    }
    assert!(drafts.is_empty() || world.call(device, |node, now| node.resend_drafts(now, &drafts)).is_err());
    world.network.run_for(SECOND);
    assert!(world.call(device, |node, now| node.repair_posts(now)).unwrap().drafts.is_empty());
    world.network.run_for(SECOND);
    drafts.into_iter().map(|draft| draft.text).collect()
}

/// Zeroes the record of the post `id` from its first copy of that ID to its last, and its second copy.
fn destroy_record(world: &mut World, device: HostId, id: PostId) {
    world.network.stop_node(device, Stop::Kill);
    destroy_copies(world, device);
    let disk = world.devices[&device].1.clone();
    let (name, start) = find_bytes(&disk, id.as_bytes());
    let bytes = disk.read_to_end(name, start).unwrap();
    let length = bytes.windows(32).rposition(|window| window == id.as_bytes()).unwrap() + 32;
    disk.write_at(name, start, &vec![0; length]).and_then(|()| disk.sync_file(name)).unwrap();
}

/// Publishes each of `texts` in a commit of its own.
pub fn publish_texts(world: &mut World, device: HostId, feed: TangleId, texts: &[&str]) -> Vec<PostId> {
    let publish_text = |text: &&str| {
        let bodies = vec![encode_message((*text).into(), None).unwrap()];
        let request = PublishRequest { bodies, ..Default::default() };
        let id = world.call(device, |node, now| node.publish(now, feed, request)).unwrap()[0];
        world.network.run_for(SECOND);
        id
    };
    texts.iter().map(publish_text).collect()
}

fn list_texts(world: &mut World, device: HostId, feed: TangleId) -> Vec<String> {
    let page = world.get_node(device).list_posts(feed, PageCursor::After(None), 10).unwrap();
    page.posts.into_iter().map(|post| post.text).collect()
}

#[test]
fn unsaved_posts_survive_the_loss_of_their_parents_compacted_record() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    let parent = world.publish(phone, feed, 1).unwrap()[0];
    world.wait_until_settled(phone);
    let ids = publish_and_kill(&mut world, phone, feed, 500);
    let disk = world.devices[&phone].1.clone();
    let (name, offset) = find_bytes(&disk, parent.as_bytes());
    assert!(matches!(name, FileName::Pack(_)) && find_bytes(&disk, ids[0].as_bytes()).0 == name, "{name}");
    disk.write_at(name, offset, &[0; 32]).and_then(|()| disk.sync_file(name)).unwrap();

    world.start_device(phone, true);
    world.wait_until_settled(phone);
    world.wait_for_post_count(phone, feed, 501);
    assert!(world.count_relay_copies(feed, ids[499]) >= 2);
}

/// ```text
/// root (unsaved, then destroyed with all of its commit) ── 20 unsaved posts
/// ```
#[test]
fn a_feed_survives_the_destruction_of_its_unsaved_root() {
    let mut world = World::start();
    let phone = world.add_person();
    world.create_feed(phone);
    world.wait_until_settled(phone);
    world.set_online(phone, false);
    let feed = world.create_feed(phone);
    world.network.run_for(SECOND);
    let root = world.get_node(phone).get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap().pop().unwrap();
    let list = world.get_node(phone).get_feed_list_id().unwrap();
    let entry =
        world.get_node(phone).get_store_mut().read_posts(&list, 0..u32::MAX, usize::MAX).unwrap().pop().unwrap();
    let ids = publish_and_kill(&mut world, phone, feed, 20);
    let disk = world.devices[&phone].1.clone();
    let log = disk.read_to_end(SEGMENT, 0).unwrap();
    let start = log.windows(32).position(|window| window == feed.as_bytes()).unwrap();
    let end = log.windows(32).position(|window| entry.body().bytes_or_empty().ends_with(window)).unwrap() + 32;
    disk.write_at(SEGMENT, start as u64, &vec![0; end - start]).unwrap();
    let is_derived = |name: &FileName| matches!(name, FileName::Manifest(_) | FileName::Run(..));
    disk.list_files().unwrap().into_iter().filter(is_derived).for_each(|name| disk.remove_file(name).unwrap());

    world.start_device(phone, true);
    world.wait_until_settled(phone);
    // The entry of the feed list was in the same commit.
    assert!(world.get_node(phone).is_feed_followed(&feed));
    world.wait_for_post_count(phone, feed, 20);
    assert!(world.count_relay_copies(feed, ids[19]) >= 2);
    world.network.run_for(SECOND);
    let copies = disk.read_to_end(FileName::Copies, 0).unwrap();
    assert!(!copies.windows(64).any(|window| window == root.signature().0), "the copy of a saved root was kept");
}

#[test]
fn damage_to_the_last_own_commit_after_a_power_loss_is_reported() {
    assert_last_commit_damage_is_reported(true);
}

#[test]
fn a_discarded_last_commit_of_received_posts_is_reported_and_fetched_again() {
    assert_last_commit_damage_is_reported(false);
}

fn assert_last_commit_damage_is_reported(is_own_commit: bool) {
    for crash_seed in 0..16 {
        let mut world = World::start();
        let (owner, member, feed) = world.create_shared_feed(Role::Writer);
        world.publish(owner, feed, 1).unwrap();
        world.network.run_for(10 * SECOND);
        world.set_online(member, !is_own_commit);
        world.publish(if is_own_commit { member } else { owner }, feed, 3).unwrap();
        world.wait_for_post_count(member, feed, 4);
        let posts = world.get_node(member).get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap();
        world.network.stop_node(member, Stop::PowerLoss);
        let disk = world.devices[&member].1.clone();
        disk.crash(crash_seed);
        let (name, offset) = find_bytes(&disk, &posts.last().unwrap().signature().0);
        disk.write_at(name, offset, &[0; 64]).unwrap();

        world.start_device(member, false);
        world.network.run_for(SECOND);
        let node = world.get_node(member);
        let report_time_ms = node.get_damage_time_ms().or(node.get_discard_time_ms().filter(|_| !is_own_commit));
        assert!(report_time_ms.is_some(), "seed {crash_seed}: the damage is not reported");
        world.set_online(member, !is_own_commit);
        world.wait_for_post_count(member, feed, 4);
    }
}

/// A removal takes the header of a post past a quota, and damage then destroys the only copy of its text.
#[test]
fn a_lost_text_is_restored_from_its_copy() {
    assert_lost_text_is_handled(true);
}

#[test]
fn a_lost_text_is_reported_until_its_post_is_deleted() {
    assert_lost_text_is_handled(false);
}

fn assert_lost_text_is_handled(has_copy: bool) {
    let mut world = World::start();
    let (phone, member, feed) = world.create_shared_feed(Role::Writer);
    world.limit_storage(1);
    let request =
        PublishRequest { bodies: vec![encode_message("a".repeat(5000), None).unwrap()], ..Default::default() };
    let id = world.call(phone, |node, now| node.publish(now, feed, request)).unwrap()[0];
    world.network.run_for(SECOND);
    let identity = world.get_node(member).get_identity();
    world.call(phone, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
    world.network.run_for(10 * SECOND);
    assert_eq!(world.count_relay_copies(feed, id), 3);
    let posts = world.get_node(phone).get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap();
    world.network.stop_node(phone, Stop::Kill);
    let disk = world.devices[&phone].1.clone();
    let (name, offset) = find_bytes(&disk, &posts.iter().find(|post| post.id() == id).unwrap().signature().0);
    disk.write_at(name, offset, &[0; 64]).unwrap();
    if !has_copy {
        destroy_copies(&mut world, phone);
    }
    world.limit_storage(u64::MAX);
    world.start_device(phone, true);
    world.network.run_for(30 * SECOND);
    if has_copy {
        return assert!(world.get_node(phone).get_own_post_state(&feed, &id).unwrap().is_saved);
    }
    let later_id = world.publish(phone, feed, 1).unwrap()[0];
    world.wait_until(phone, |node| node.get_own_post_state(&feed, &later_id).is_some_and(|state| state.is_saved));
    world.network.run_for(120 * SECOND);
    let status = world.get_status(phone);
    let problem = status.delivery_problem.unwrap();
    assert_eq!((status.unsaved_count, problem.cause), (1, DeliveryProblemCause::StorageFailed));
    assert!(problem.message.contains(&id.to_string()), "{}", problem.message);
    world.call(phone, |node, now| node.change_post(now, feed, id, PostChange::Delete, None)).unwrap();
    world.wait_until_settled(phone);
}
