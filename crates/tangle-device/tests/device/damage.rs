//! Read errors and damage on a device's disk, and posts that the relays have lost.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use tangle_core::{EncryptedAttachments, NewAttachment, PostId, Role, TangleId};
use tangle_device::view::{EventCursor, EventKind, PageCursor, PostChange, encode_message};
use tangle_device::{DeliveryProblemCause, DeviceNode, NodeOptions, PublishRequest};
use tangle_store::{Disk, FileName, MemoryDisk, Store, StoreOptions};
use tangle_virtual::{HostId, Stop};

use crate::support::{World, open_store};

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

#[test]
fn no_read_errors_at_the_start_make_an_unsaved_post_saved() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    world.wait_until_settled(phone);
    let id = publish_and_kill(&mut world, phone, feed, 1)[0];
    let (key, original) = world.devices[&phone].clone();
    let mut started_count = 0;
    for (first_read, error_count) in (0..100).flat_map(|read| [1, 2, 1000].map(|count| (read, count))) {
        let disk = Arc::new(original.copy_contents());
        let first_read = disk.get_read_count() + first_read;
        disk.set_failing_reads(first_read..first_read + error_count);
        let Ok(store) = Store::open(disk.clone(), StoreOptions::for_device()) else { continue };
        let Ok(mut node) = DeviceNode::open(store, key.clone(), NodeOptions::default()) else { continue };
        started_count += u32::from(disk.get_read_count() > first_read);
        assert!(node.get_unsaved_count() >= 1, "read {first_read}");
        disk.clear_read_errors();
        assert!(!node.get_own_post_state(&feed, &id).unwrap().is_saved, "read {first_read}");
        node.close().unwrap();
        let mut node =
            DeviceNode::open(crate::support::open_store(&disk), key.clone(), NodeOptions::default()).unwrap();
        assert!(!node.get_own_post_state(&feed, &id).unwrap().is_saved, "read {first_read}");
    }
    assert!(started_count > 0, "no start survived a read error");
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

#[test]
fn a_saved_post_of_an_unfollowed_feed_is_uploaded_again_when_its_homes_lose_it() {
    for relay_count in [3, 8] {
        let mut world = World::start_with_relays(relay_count);
        let phone = world.add_person();
        let feeds: Vec<_> = (0..8).map(|_| world.create_feed(phone)).collect();
        let posts: Vec<_> = feeds.iter().map(|&feed| (feed, world.publish(phone, feed, 1).unwrap()[0])).collect();
        world.wait_until_settled(phone);
        feeds.iter().for_each(|&feed| world.call(phone, |node, now| node.unfollow_feed(now, feed)).unwrap());
        world.network.run_for(10 * SECOND);
        world.restart_device(phone, true);
        world.network.run_for(10 * SECOND);

        // Of eight relays the gateway stays, and with it the connection.
        let gateway = (relay_count > 3).then(|| world.find_gateway(phone));
        for relay in world.relays.clone().into_iter().filter(|relay| Some(*relay) != gateway) {
            world.wipe_relay(relay);
        }
        assert!(posts.iter().any(|&(feed, id)| world.count_relay_copies(feed, id) == 0));
        world.network.run_for(10 * SECOND);
        posts.iter().for_each(|&(feed, id)| assert_eq!(world.count_relay_copies(feed, id), 3, "{relay_count} relays"));
    }
}

#[test]
fn an_unfollowed_feed_with_own_posts_is_not_downloaded() {
    let mut world = World::start();
    let (admin, member) = (world.add_person(), world.add_person());
    let feed = world.create_feed(admin);
    world.add_member(admin, feed, member, Role::Writer);
    world.network.run_for(2 * SECOND);
    world.publish(member, feed, 1).unwrap();
    world.call(member, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(5 * SECOND);
    let entry_count = world.get_node(member).get_store().get_committed_log(&feed).len();
    world.publish(admin, feed, 10).unwrap();
    world.restart_device(member, true);
    world.network.run_for(60 * SECOND);
    assert_eq!(world.get_node(member).get_store().get_committed_log(&feed).len(), entry_count);
}

/// ```text
/// lost (unsaved, then destroyed) ── first ── second ── third ── edit of second
/// ```
#[test]
fn a_repair_offers_the_descendants_of_a_destroyed_unsaved_post() {
    assert_repair(tangle_device::view::PostChange::Edit { text: "edited".into() }, &["first", "edited", "third"]);
}

#[test]
fn a_repair_does_not_bring_back_a_deleted_descendant() {
    assert_repair(tangle_device::view::PostChange::Delete, &["first", "third"]);
}

fn assert_repair(change: tangle_device::view::PostChange, expected_texts: &[&str]) {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    world.wait_until_settled(phone);
    world.set_online(phone, false);
    let ids = ["lost", "first", "second", "third"].map(|text| {
        let request = tangle_device::PublishRequest {
            bodies: vec![encode_message(text.into(), None).unwrap()],
            ..Default::default()
        };
        world.network.run_for(SECOND);
        world.call(phone, |node, now| node.publish(now, feed, request)).unwrap()[0]
    });
    world.call(phone, |node, now| node.change_post(now, feed, ids[2], change, None)).unwrap();
    world.network.run_for(SECOND);
    world.network.stop_node(phone, Stop::Kill);
    destroy_copies(&mut world, phone);
    let disk = world.devices[&phone].1.clone();
    let (name, offset) = find_bytes(&disk, ids[0].as_bytes());
    (offset..offset + 64).for_each(|offset| disk.corrupt_byte(name, offset).unwrap());

    world.start_device(phone, true);
    world.network.run_for(5 * SECOND);
    assert_eq!(world.get_status(phone).unsaved_count, 4);
    assert_eq!(resend_drafts(&mut world, phone), expected_texts);
    world.wait_until_settled(phone);
    world.restart_device(phone, true);
    world.wait_until_settled(phone);
    let page = world.get_node(phone).list_posts(feed, PageCursor::After(None), 10).unwrap();
    assert_eq!(Vec::from_iter(page.posts.iter().map(|post| post.text.as_str())), expected_texts);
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

/// ```text
/// add_key, lost (one record, unsaved, then destroyed) ── 1 ── 2 ── 3 ── 4 ── 5 ── edit of 2 ── deletion of 4
/// ```
#[test]
fn a_repair_offers_posts_with_a_lost_key_proof_once_and_in_order() {
    for (is_public, later_texts) in [(true, &[][..]), (true, &["later"]), (false, &[]), (false, &["later"])] {
        let mut world = World::start();
        let phone = world.add_person();
        let feed = world.call(phone, |node, now| node.create_feed(now, "feed", is_public)).unwrap();
        world.wait_until_settled(phone);
        let laptop = world.link_device(phone);
        world.network.run_for(5 * SECOND);
        world.set_online(laptop, false);
        let ids = publish_texts(&mut world, laptop, feed, &["lost", "1", "2", "3", "4", "5"]);
        for (id, change) in [(ids[2], PostChange::Edit { text: "edited".into() }), (ids[4], PostChange::Delete)] {
            world.call(laptop, |node, now| node.change_post(now, feed, id, change, None)).unwrap();
            world.network.run_for(SECOND);
        }
        destroy_record(&mut world, laptop, ids[0]);

        world.start_device(laptop, true);
        world.network.run_for(5 * SECOND);
        publish_texts(&mut world, laptop, feed, later_texts);
        for expected_texts in [&["1", "edited", "3", "5"][..], &[]] {
            assert_eq!(resend_drafts(&mut world, laptop), expected_texts, "is_public {is_public}, {later_texts:?}");
            world.wait_until_settled(laptop);
            world.restart_device(laptop, true);
            world.wait_until_settled(laptop);
        }
        assert_eq!(list_texts(&mut world, phone, feed), [later_texts, &["1", "edited", "3", "5"]].concat());
    }
}

/// ```text
/// deletion (phone) ─┬─ lost (unsaved, then destroyed) ── restore ── edit    (laptop)
///                   └─ restore ── deletion                                  (phone, optional and earlier)
/// ```
#[test]
fn a_repair_lists_a_restore_and_overrides_no_concurrent_deletion() {
    for has_concurrent_deletion in [false, true] {
        let mut world = World::start();
        let phone = world.add_person();
        let feed = world.call(phone, |node, now| node.create_feed(now, "feed", true)).unwrap();
        let laptop = world.link_device(phone);
        world.network.run_for(5 * SECOND);
        let id = publish_texts(&mut world, laptop, feed, &["original"])[0];
        let change_post = |world: &mut World, device, change| {
            crate::restores::try_change_post(world, device, (feed, id), change).unwrap();
            world.network.run_for(5 * SECOND);
        };
        change_post(&mut world, phone, PostChange::Delete);
        world.set_online(laptop, false);
        if has_concurrent_deletion {
            change_post(&mut world, phone, PostChange::Restore);
            change_post(&mut world, phone, PostChange::Delete);
        }
        let lost_id = publish_texts(&mut world, laptop, feed, &["lost"])[0];
        change_post(&mut world, laptop, PostChange::Restore);
        change_post(&mut world, laptop, PostChange::Edit { text: "edited".into() });
        destroy_record(&mut world, laptop, lost_id);

        world.start_device(laptop, true);
        world.call(laptop, |node, _| node.get_store_mut().continue_scrub());
        world.network.run_for(5 * SECOND);
        let report = world.call(laptop, |node, now| node.repair_posts(now)).unwrap();
        let ([draft], [action]) = (&report.drafts[..], &report.lost_actions[..]) else {
            panic!("one of each is expected")
        };
        assert_eq!((draft.text.as_str(), draft.edited_post), ("edited", Some(id)));
        assert_eq!((action.kind, &action.targets), ("restore", &vec![id.to_string()]));
        world.call(laptop, |node, now| node.discard_stranded(now, &report, |_| true)).unwrap();
        world.wait_until_settled(laptop);
        world.network.run_for(5 * SECOND);
        assert_eq!(list_texts(&mut world, phone, feed), [""], "has_concurrent_deletion is {has_concurrent_deletion}");
    }
}

#[test]
fn a_repair_does_not_offer_another_devices_post_with_a_lost_key_proof() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.call(phone, |node, now| node.create_feed(now, "feed", true)).unwrap();
    let laptop = world.link_device(phone);
    world.network.run_for(5 * SECOND);
    [phone, laptop].into_iter().for_each(|device| world.set_online(device, false));
    let ids = ["lost", "descendant"].map(|text| {
        let id = publish_texts(&mut world, laptop, feed, &[text])[0];
        world.sync_directly(phone, laptop).unwrap();
        world.network.run_for(SECOND);
        id
    });
    world.network.stop_node(laptop, Stop::Kill);
    destroy_record(&mut world, phone, ids[0]);

    world.start_device(phone, true);
    world.network.run_for(5 * SECOND);
    let report = world.call(phone, |node, now| node.repair_posts(now)).unwrap();
    assert!(report.drafts.is_empty() && report.lost_actions.is_empty());
    let posts = world.get_node(phone).get_store().list_incomplete_posts(&feed);
    assert_eq!(Vec::from_iter(posts.iter().map(|post| (post.id(), post.get_author()))), [(ids[1], None)]);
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
fn a_feed_that_is_deleted_while_damage_holds_its_posts_repeats_no_event() {
    assert_rejoin_repeats_no_event(|post| post.signature().0.to_vec(), 2);
}

#[test]
fn a_feed_that_is_deleted_with_a_damaged_record_head_repeats_no_event() {
    assert_rejoin_repeats_no_event(|post| post.id().0.to_vec(), 0);
}

/// Zeroes the stored bytes that `select_bytes` returns for the first of three posts in one record.
fn assert_rejoin_repeats_no_event(select_bytes: fn(&tangle_core::Post) -> Vec<u8>, expected_held_count: usize) {
    let mut world = World::start();
    let (author, reader) = (world.add_person(), world.add_person());
    let feed = world.call(author, |node, now| node.create_feed(now, "feed", true)).unwrap();
    world.call(reader, |node, now| node.follow_feed(now, feed)).unwrap();
    world.network.run_for(SECOND);
    let ids = world.publish(author, feed, 3).unwrap();
    world.wait_for_post_count(reader, feed, 3);
    world.network.run_for(SECOND);
    let batch = world.call(reader, |node, _| node.list_events(0, Some(&[feed]))).unwrap();
    assert_eq!(batch.events.len(), 3);
    let posts = world.get_node(reader).get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap();
    // The device that leaves syncs the feed once more, which would fetch the damaged post.
    let laptop = world.link_device(reader);
    world.wait_for_post_count(laptop, feed, 3);
    world.set_online(reader, false);
    world.call(laptop, |node, now| node.leave_feed(now, feed)).unwrap();
    world.network.run_for(SECOND);
    world.sync_directly(reader, laptop).unwrap();
    world.network.run_for(SECOND);
    world.network.stop_node(reader, Stop::Kill);
    let disk = world.devices[&reader].1.clone();
    if expected_held_count == 0 {
        // Only an indexed record keeps the arrival numbers of its posts when its head is damaged.
        let options = StoreOptions { flush_interval_bytes: 1, ..StoreOptions::for_device() };
        Store::open(disk.clone(), options).unwrap().close().unwrap();
    }
    let bytes = select_bytes(posts.iter().find(|post| post.id() == ids[0]).unwrap());
    let (name, offset) = find_bytes(&disk, &bytes);
    disk.write_at(name, offset, &vec![0; bytes.len()]).unwrap();

    world.start_device(reader, false);
    world.call(reader, |node, _| node.get_store_mut().continue_scrub());
    world.network.run_for(SECOND);
    assert_eq!(world.get_node(reader).get_store_mut().get_held_count(&feed).unwrap(), expected_held_count);
    world.set_online(reader, true);
    world.wait_until(reader, |node| !node.get_store().contains_tangle(&feed));
    world.call(reader, |node, now| node.follow_feed(now, feed)).unwrap();
    world.wait_for_post_count(reader, feed, 3);
    world.network.run_for(SECOND);
    let events = world.call(reader, |node, _| node.list_events(batch.sequence, Some(&[feed]))).unwrap().events;
    assert!(ids.iter().all(|id| events.iter().any(|event| event.post.id == *id)));
    assert!(events.iter().all(|event| event.kind == EventKind::Update), "a `post` event is repeated");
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

#[test]
fn the_audit_of_an_unreadable_feed_backs_off() {
    let [readable_step_count, unreadable_step_count] = [0..0, 0..u64::MAX].map(|failing_reads| {
        let mut world = World::start();
        let phone = world.add_person();
        let feed = world.create_feed(phone);
        world.wait_until_settled(phone);
        world.network.stop_node(phone, Stop::Kill);
        let (key, disk) = world.devices[&phone].clone();
        // With these limits, the audit must read the graph from the disk.
        let options = StoreOptions {
            max_graph_page_bytes: 0,
            index_cache_bytes: 0,
            max_memtable_bytes: 1000,
            flush_interval_bytes: 10_000,
            max_replayed_records: 1,
            ..StoreOptions::for_device()
        };
        let store = Store::open(disk.clone(), options).unwrap();
        let node = DeviceNode::open(store, key.clone(), world.create_options(phone, true)).unwrap();
        world.network.start_node(phone, key.public_key(), node);
        for _ in 0..40 {
            world.publish(phone, feed, 100).unwrap();
            world.wait_until_settled(phone);
        }
        world.network.run_for(10 * SECOND);
        disk.set_failing_reads(failing_reads);
        world.call(phone, |node, now| node.unfollow_feed(now, feed)).unwrap();
        world.network.run_for(5 * SECOND);
        let first_step = world.network.get_step_count();
        world.network.run_for(10 * SECOND);
        world.network.get_step_count() - first_step
    });
    assert!(
        unreadable_step_count < 3 * readable_step_count,
        "the audit of an unreadable feed repeats without a delay: {unreadable_step_count} steps, not {readable_step_count}"
    );
}

#[test]
fn a_repair_resumes_when_the_read_errors_end() {
    let [is_control_pending, is_pending] = [0..0, 0..u64::MAX].map(|failing_reads| {
        let mut world = World::start();
        let phone = world.add_person();
        let feed = world.create_feed(phone);
        let id = world.publish(phone, feed, 1).unwrap()[0];
        world.wait_until_settled(phone);
        let disk = world.devices[&phone].1.clone();
        let (name, offset) = find_bytes(&disk, &id.as_bytes()[..8]);
        disk.corrupt_byte(name, offset).unwrap();
        let report = world.get_node(phone).get_store().start_log_check().run().unwrap();
        disk.set_failing_reads(failing_reads);
        world.call(phone, |node, now| node.finish_log_check(now, report));
        world.network.run_for(600 * SECOND);
        disk.clear_read_errors();
        world.network.run_for(10 * SECOND);
        world.get_node(phone).get_store().is_damaged(&feed)
    });
    assert!(!is_control_pending, "the repair fails without read errors");
    assert!(!is_pending, "the repair is still pending 10 s after the read errors");
}

#[test]
fn a_large_unfollowed_feed_is_deleted_on_a_full_disk_and_returns_with_a_follow() {
    let mut world = World::start();
    let (author, member, feed) = world.create_shared_feed(Role::Writer);
    let other_feed = world.create_feed(member);
    let own_id = world.publish(member, feed, 1).unwrap()[0];
    world.wait_until_settled(member);
    let disk = world.devices[&member].1.clone();
    disk.set_capacity(Some(disk.get_used_bytes() + (1 << 20)));
    for _ in 0..16 {
        world.publish(author, feed, 1000).unwrap();
        world.wait_until_settled(author);
    }
    world.network.run_for(10 * SECOND);
    assert!(
        world.get_node(member).get_store().is_disk_full() && world.get_node(member).get_store().contains_tangle(&feed)
    );

    world.call(member, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(15 * SECOND);
    world.publish(member, other_feed, 1).unwrap();
    world.wait_until_settled(member);
    assert!(!world.get_node(member).get_store().contains_tangle(&feed));
    assert_eq!(world.count_relay_copies(feed, own_id), 3);

    disk.set_capacity(None);
    world.restart_device(member, true);
    assert_eq!(world.get_node(member).get_damage_time_ms(), None);
    world.call(member, |node, now| node.follow_feed(now, feed)).unwrap();
    world.wait_for_post_count(member, feed, 16_001);
    world.publish(member, feed, 1).unwrap();
    world.wait_for_post_count(author, feed, 16_002);
}

/// Returns the posts that get a `post` event after `cursor`, which it advances.
fn read_post_events(world: &mut World, device: HostId, feed: TangleId, cursor: &mut EventCursor) -> Vec<PostId> {
    let mut ids = Vec::new();
    loop {
        let batch = world.call(device, |node, _| node.list_events(cursor.clone(), Some(&[feed]))).unwrap();
        ids.extend(batch.events.iter().filter(|event| event.kind == EventKind::Post).map(|event| event.post.id));
        *cursor = batch.cursor;
        if !batch.has_more {
            return ids;
        }
    }
}

/// Each of four clients has had another number of the three messages. The first then passes all while two are missing.
#[test]
fn each_client_gets_a_lost_post_once() {
    for (is_signature_destroyed, is_id_destroyed) in [(true, false), (false, true), (true, true)] {
        let mut world = World::start();
        let (author, reader, feed) = world.create_shared_feed(Role::Writer);
        let (mut cursors, mut ids) = (vec![EventCursor::default()], Vec::new());
        for text in ["kept", "lost", "later"] {
            ids.extend(publish_texts(&mut world, author, feed, &[text]));
            world.wait_for_post_count(reader, feed, ids.len() as _);
            let mut cursor = EventCursor::default();
            assert_eq!(read_post_events(&mut world, reader, feed, &mut cursor), ids);
            cursors.push(cursor);
        }
        // These arrivals take a client past the sequence numbers of the messages.
        world.create_feed(reader);
        world.wait_until_settled(reader);
        let posts = world.get_node(reader).get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap();
        world.network.stop_node(reader, Stop::Kill);
        let disk = world.devices[&reader].1.clone();
        let signature = posts.iter().find(|post| post.id() == ids[1]).unwrap().signature();
        let (name, signature_offset) = find_bytes(&disk, &signature.0);
        let bytes = disk.read_to_end(name, 0).unwrap();
        let id_offset = bytes.windows(32).position(|window| window == ids[1].as_bytes()).unwrap() as u64;
        for (offset, is_destroyed) in [(signature_offset, is_signature_destroyed), (id_offset, is_id_destroyed)] {
            disk.write_at(name, offset, &[7; 32][..if is_destroyed { 32 } else { 0 }]).unwrap();
        }
        let context = format!("is_signature_destroyed {is_signature_destroyed}, is_id_destroyed {is_id_destroyed}");

        world.start_device(reader, false);
        world.call(reader, |node, _| node.get_store_mut().continue_scrub());
        world.network.run_for(SECOND);
        assert_eq!(read_post_events(&mut world, reader, feed, &mut cursors[0]), ids[..1], "{context}");
        world.network.run_for(SECOND);
        world.restart_device(reader, true);
        world.wait_for_post_count(reader, feed, 3);
        for (index, cursor) in cursors.iter_mut().enumerate() {
            let actual_ids = read_post_events(&mut world, reader, feed, cursor);
            assert_eq!(actual_ids, ids[index.max(1)..], "client {index}, {context}");
        }
    }
}

/// The damage erases the last messages with their IDs, and no stored post names them.
#[test]
fn each_client_gets_an_erased_post_once() {
    for (is_indexed, is_feed_erased) in [(false, false), (false, true), (true, false), (true, true)] {
        for reads_while_missing in [false, true] {
            let mut world = World::start();
            let (author, reader, feed) = world.create_shared_feed(Role::Writer);
            let (mut cursors, mut ids) = (vec![EventCursor::default()], Vec::new());
            for text in ["kept", "lost", "last"] {
                ids.extend(publish_texts(&mut world, author, feed, &[text]));
                world.wait_for_post_count(reader, feed, ids.len() as _);
                let mut cursor = EventCursor::default();
                assert_eq!(read_post_events(&mut world, reader, feed, &mut cursor), ids);
                cursors.push(cursor);
            }
            let posts = world.get_node(reader).get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap();
            world.network.stop_node(reader, Stop::Kill);
            let (disk, mut erased_ranges) = (world.devices[&reader].1.clone(), Vec::new());
            if is_indexed {
                // A rebuilt index is flushed.
                disk.remove_file(FileName::Manifest(tangle_store::TreeName::Index)).unwrap();
                open_store(&disk).close().unwrap();
            }
            let erased_posts = if is_feed_erased { &posts[..] } else { &posts[posts.len() - 2..] };
            for post in erased_posts {
                let (name, offset) = find_bytes(&disk, &post.signature().0);
                let contents = disk.read_to_end(name, 0).unwrap();
                let marker = &contents[..8];
                let record_start = contents[..offset as usize].windows(8).rposition(|window| window == marker).unwrap();
                erased_ranges.push((name, record_start as u64, offset + 64));
            }
            for (name, start, end) in erased_ranges {
                disk.write_at(name, start, &vec![0; (end - start) as usize]).unwrap();
            }
            let context = format!(
                "is_indexed {is_indexed}, is_feed_erased {is_feed_erased}, reads_while_missing {reads_while_missing}"
            );

            world.start_device(reader, false);
            world.call(reader, |node, _| node.get_store_mut().continue_scrub());
            world.network.run_for(SECOND);
            let kept_count = usize::from(!is_feed_erased);
            assert_eq!(list_texts(&mut world, reader, feed).len(), kept_count, "{context}");
            let mut first_ids = Vec::new();
            if reads_while_missing {
                first_ids = read_post_events(&mut world, reader, feed, &mut cursors[0]);
                world.network.run_for(SECOND);
            }
            world.restart_device(reader, true);
            world.wait_for_post_count(reader, feed, 3);
            for (index, cursor) in cursors.iter_mut().enumerate() {
                let mut actual_ids = std::mem::take(&mut first_ids);
                actual_ids.extend(read_post_events(&mut world, reader, feed, cursor));
                assert_eq!(actual_ids, ids[index..], "client {index}, {context}");
            }
        }
    }
}

/// ```text
/// root (saved, then lost with the whole feed) ── 30 stranded texts of 40,000 bytes
/// ```
#[test]
fn a_full_disk_deletes_no_unfollowed_feed_with_stranded_posts() {
    let mut world = World::start();
    let (_, member, feed) = world.create_shared_feed(Role::Writer);
    let other_feed = world.create_feed(member);
    world.wait_until_settled(member);
    world.set_online(member, false);
    let text = "x".repeat(40_000);
    publish_texts(&mut world, member, feed, &[text.as_str(); 30]);
    world.call(member, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(SECOND);
    let root = world.get_node(member).get_store_mut().read_posts(&feed, 0..1, usize::MAX).unwrap().remove(0);
    world.network.stop_node(member, Stop::Kill);
    let disk = world.devices[&member].1.clone();
    let (name, offset) = find_bytes(&disk, &root.signature().0);
    disk.write_at(name, offset, &[0; 64]).unwrap();
    world.start_device(member, false);
    world.call(member, |node, _| node.get_store_mut().continue_scrub());
    world.network.run_for(5 * SECOND);
    assert!(world.get_node(member).get_store().get_committed_log(&feed).is_empty());
    let unsaved_count = world.get_status(member).unsaved_count;
    assert!(unsaved_count >= 30);

    disk.set_capacity(Some(disk.get_used_bytes()));
    world.publish(member, other_feed, 1000).unwrap();
    world.network.run_for(15 * SECOND);
    assert!(world.get_node(member).get_store().contains_tangle(&feed), "the feed is deleted with its unsaved posts");
    assert!(world.get_node(member).get_store().is_disk_full());
    disk.set_capacity(None);
    world.network.run_for(SECOND);
    world.restart_device(member, true);
    world.call(member, |node, now| node.follow_feed(now, feed)).unwrap();
    world.wait_for_post_count(member, feed, 30);
}

#[test]
fn crash_after_full_disk_deletion_repeats_no_event() {
    for (crash_delay, has_index) in [(0, true), (5, true), (5, false)] {
        let mut world = World::start();
        let (author, member, feed) = world.create_shared_feed(Role::Writer);
        let (text, mut cursor) = ("x".repeat(40_000), EventCursor::default());
        publish_texts(&mut world, author, feed, &[text.as_str(); 4]);
        world.wait_for_post_count(member, feed, 4);
        assert_eq!(read_post_events(&mut world, member, feed, &mut cursor).len(), 4);
        let mut unread_ids = world.publish(author, feed, 1).unwrap();
        world.wait_for_post_count(member, feed, 5);
        let other_feed = world.create_feed(member);
        world.wait_until_settled(member);
        let disk = world.devices[&member].1.clone();
        disk.set_capacity(Some(disk.get_used_bytes()));
        // These keep the commit failing after the drop.
        (0..3).for_each(|_| _ = world.publish(member, other_feed, 1000).unwrap());
        unread_ids.extend(publish_texts(&mut world, author, feed, &[text.as_str(); 40]));
        world.network.run_for(5 * SECOND);
        world.call(member, |node, now| node.unfollow_feed(now, feed)).unwrap();
        world.wait_until(member, |node| !node.get_store().contains_tangle(&feed));
        let open_copy = || Store::open(Arc::new(disk.copy_contents()), StoreOptions::for_device()).unwrap();
        for _ in (0..5000).take_while(|_| open_copy().contains_tangle(&feed)) {
            world.network.run_for(SECOND / 5000);
        }
        world.network.run_for(crash_delay * SECOND);
        assert!(world.get_node(member).get_store().is_disk_full());
        world.network.stop_node(member, Stop::Kill);

        disk.set_capacity(None);
        if !has_index {
            disk.remove_file(FileName::Manifest(tangle_store::TreeName::Index)).unwrap();
        }
        world.start_device(member, true);
        assert!(!world.get_node(member).get_store().contains_tangle(&feed));
        world.call(member, |node, now| node.follow_feed(now, feed)).unwrap();
        world.wait_for_post_count(member, feed, 45);
        world.network.run_for(5 * SECOND);
        let actual_ids = read_post_events(&mut world, member, feed, &mut cursor);
        assert_eq!(actual_ids, unread_ids, "crash_delay {crash_delay}, has_index {has_index}");
    }
}
