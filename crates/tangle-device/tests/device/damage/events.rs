//! Each post has one event, although damage or a deletion makes the device store it again.

use std::sync::Arc;

use tangle_core::{PostId, Role, TangleId};
use tangle_device::view::{EventCursor, EventKind};
use tangle_store::{Disk, FileName, Store, StoreOptions};
use tangle_virtual::{HostId, Stop};

use super::{SECOND, find_bytes, list_texts, publish_texts};
use crate::support::{World, open_store};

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
