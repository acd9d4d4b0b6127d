//! A budget and an unfollow free the space of what others signed, and reading fetches it again.

use std::time::Duration;

use tangle_core::{PostId, TangleId};
use tangle_device::view::{PageCursor, PostChange, TextState, encode_message};
use tangle_device::{AccessChange, PublishRequest};
use tangle_virtual::{HostId, Stop};

use crate::attachments::{FILE_BYTES, assert_downloads, count_stored_bytes, publish_file, start_feed};
use crate::support::*;

fn publish_texts(world: &mut World, host: HostId, feed: TangleId, post_count: usize) -> Vec<PostId> {
    let request = PublishRequest {
        bodies: vec![encode_message("x".repeat(4000), None).unwrap(); post_count],
        ..Default::default()
    };
    let ids = world.call(host, |node, now| node.publish(now, feed, request)).unwrap();
    world.network.run_for(Duration::from_secs(5));
    ids
}

fn list_missing_ids(world: &mut World, host: HostId, feed: TangleId) -> Vec<PostId> {
    let (mut ids, mut cursor) = (Vec::new(), None);
    loop {
        let page = world.call(host, |node, _| node.list_posts(feed, PageCursor::After(cursor), 100)).unwrap();
        ids.extend(page.posts.iter().filter(|post| post.state == TextState::Missing).map(|post| post.id));
        cursor = page.posts.last().filter(|_| page.has_more).map(|post| post.id);
        if cursor.is_none() {
            return ids;
        }
    }
}

fn set_budget(world: &mut World, host: HostId, budget_bytes: u64) {
    world.call(host, |node, _| node.set_storage_budget(Some(budget_bytes)));
    world.network.run_for(TIMEOUT);
}

#[test]
fn a_budget_evicts_the_oldest_texts_of_others_once_online_and_a_read_fetches_them() {
    let (mut world, feed, [author, reader]) = start_feed();
    publish_texts(&mut world, reader, feed, 10);
    let ids = publish_texts(&mut world, author, feed, 1000);
    world.set_online(reader, false);
    set_budget(&mut world, reader, 3_000_000);
    assert_eq!(list_missing_ids(&mut world, reader, feed), []);

    world.restart_device(reader, true);
    world.network.run_for(TIMEOUT);
    let disk_bytes = world.get_node(reader).get_store().get_statistics().disk_bytes;
    assert!((1_500_000..3_000_000).contains(&disk_bytes), "{disk_bytes}");
    let missing_ids = list_missing_ids(&mut world, reader, feed);
    assert!(ids.starts_with(&missing_ids) && world.get_node(reader).is_current());

    for _ in 0..2 {
        assert_eq!(world.call(reader, |node, now| node.request_evicted_texts(now, feed, &ids[..50])), Ok(true));
        world.network.run_for(Duration::from_secs(1));
        assert_eq!(list_missing_ids(&mut world, reader, feed)[0], ids[50]);
        set_budget(&mut world, reader, 1);
        world.network.run_for(Duration::from_secs(60));
        assert_eq!(list_missing_ids(&mut world, reader, feed), ids[..900]);
    }
}

#[test]
fn a_text_that_was_evicted_and_requested_stays_banned_after_its_deletion() {
    let (mut world, feed, [author, reader]) = start_feed();
    let ids = publish_texts(&mut world, author, feed, 102);
    let posts = world.get_node(author).get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap();
    set_budget(&mut world, reader, 1);
    for (id, is_online) in [(ids[0], true), (ids[1], false)] {
        world.set_online(reader, is_online);
        assert_eq!(world.call(reader, |node, now| node.request_evicted_texts(now, feed, &[id])), Ok(true));
        world.network.run_for(Duration::from_secs(1));
        world.call(author, |node, now| node.change_post(now, feed, id, PostChange::Delete, None)).unwrap();
        world.wait_until_settled(author);
        world.set_online(reader, true);
        world.network.run_for(Duration::from_secs(2));
        world.call(reader, |node, _| node.start_import(feed, posts.clone())).unwrap();
        world.network.run_for(Duration::from_secs(1));
        assert_eq!(world.get_node(reader).get_signed_text(feed, id), Ok(None));
    }
}

#[test]
fn a_budget_evicts_a_fetched_file_but_neither_its_text_nor_the_authors_copy() {
    let (mut world, feed, [author, reader]) = start_feed();
    [author, reader].into_iter().for_each(|host| set_budget(&mut world, host, 1_000_000));
    let id = publish_file(&mut world, author, feed);
    world.wait_for_post_count(reader, feed, 1);
    for _ in 0..2 {
        assert_downloads(&mut world, reader, id);
        world.network.run_for(Duration::from_secs(70));
        assert!(world.get_node(reader).get_store().get_statistics().disk_bytes < 1_000_000);
        assert_eq!(list_missing_ids(&mut world, reader, feed), []);
    }
    assert!(count_stored_bytes(&mut world, author, feed) > FILE_BYTES);
}

#[test]
fn an_unfollow_frees_the_texts_of_others_and_a_follow_fetches_all_of_them() {
    let (mut world, feed, [author, reader]) = start_feed();
    let own_id = publish_texts(&mut world, reader, feed, 1)[0];
    publish_texts(&mut world, author, feed, 1000);
    world.call(reader, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    assert!(world.get_node(reader).get_store().get_statistics().disk_bytes < 1_000_000);
    assert!(world.get_node(reader).get_signed_text(feed, own_id).unwrap().is_some());

    world.restart_device(reader, true);
    world.call(reader, |node, now| node.follow_feed(now, feed)).unwrap();
    world.wait_until_settled(reader);
    assert_eq!(list_missing_ids(&mut world, reader, feed), []);
}

#[test]
fn an_unfollow_frees_short_texts_edits_and_the_texts_of_files_and_a_follow_fetches_them() {
    let (mut world, feed, [author, reader]) = start_feed();
    let request = PublishRequest { bodies: vec![encode_message("short".into(), None).unwrap()], ..Default::default() };
    let id = world.call(author, |node, now| node.publish(now, feed, request)).unwrap()[0];
    world.network.run_for(TIMEOUT);
    world
        .call(author, |node, now| node.change_post(now, feed, id, PostChange::Edit { text: "edited".into() }, None))
        .unwrap();
    let file = publish_file(&mut world, author, feed);
    world.network.run_for(TIMEOUT);
    let read_posts = |world: &mut World| {
        [id, file.post].map(|id| world.get_node(reader).get_post(feed, id).unwrap().stored.unwrap().0)
    };
    let expected = read_posts(&mut world);
    world.call(reader, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    assert_eq!(read_posts(&mut world).map(|post| post.state), [TextState::Missing; 2]);
    assert_eq!(world.get_node(reader).get_signed_text(feed, id), Ok(None));

    world.restart_device(reader, true);
    world.call(reader, |node, now| node.follow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    assert_eq!(read_posts(&mut world), expected);
    assert_downloads(&mut world, reader, file);
}

#[test]
fn a_feed_that_was_left_stays_while_it_has_a_post_in_retention() {
    let (mut world, feed, [admin, member]) = start_feed();
    let id = publish_texts(&mut world, member, feed, 1)[0];
    world.call(admin, |node, now| node.change_post(now, feed, id, PostChange::Remove, None)).unwrap();
    world.network.run_for(TIMEOUT);
    world.change_access(member, AccessChange::Leave { feed }).unwrap();
    for (day_count, expected) in [(0, true), (8, false)] {
        world.network.skip_time(Duration::from_hours(24 * day_count));
        world.network.run_for(TIMEOUT);
        world.restart_device(member, true);
        world.network.run_for(TIMEOUT);
        assert_eq!(world.get_node(member).get_store().contains_tangle(&feed), expected);
    }
}

#[test]
fn a_text_that_no_relay_has_survives_an_unfollow_and_a_leave_until_it_is_uploaded() {
    for is_leaving in [false, true] {
        let (mut world, feed, [reader, carrier]) = start_feed();
        let author = world.link_device(reader);
        world.network.run_for(TIMEOUT);
        [author, carrier].into_iter().for_each(|host| world.set_online(host, false));
        let id = publish_texts(&mut world, author, feed, 1)[0];
        world.sync_directly(carrier, author).unwrap();
        world.network.stop_node(author, Stop::Kill);
        match is_leaving {
            true => drop(world.call(carrier, |node, now| node.leave_feed(now, feed)).unwrap()),
            false => world.call(carrier, |node, now| node.unfollow_feed(now, feed)).unwrap(),
        }
        world.network.run_for(TIMEOUT);
        assert!(world.get_node(carrier).get_signed_text(feed, id).unwrap().is_some());

        world.set_online(carrier, true);
        world.network.run_for(TIMEOUT);
        assert!(world.get_node(reader).get_signed_text(feed, id).unwrap().is_some());
        assert_eq!(world.get_node(carrier).get_signed_text(feed, id).ok().flatten(), None);
    }
}

#[test]
fn a_text_that_was_requested_offline_still_counts_as_evicted() {
    let (mut world, feed, [author, reader]) = start_feed();
    let ids = publish_texts(&mut world, author, feed, 102);
    set_budget(&mut world, reader, 1);
    for (is_online, expected) in [(false, true), (false, true), (true, false)] {
        world.set_online(reader, is_online);
        world.network.run_for(Duration::from_secs(2));
        assert_eq!(world.call(reader, |node, now| node.request_evicted_texts(now, feed, &ids[..2])), Ok(expected));
    }
}

#[test]
fn a_feed_that_is_followed_again_is_current_only_with_its_texts() {
    let (mut world, feed, [author, reader]) = start_feed();
    for _ in 0..20 {
        let bodies = vec![encode_message("short".into(), None).unwrap(); 1000];
        world
            .call(author, |node, now| node.publish(now, feed, PublishRequest { bodies, ..Default::default() }))
            .unwrap();
        world.wait_until_settled(author);
    }
    world.network.run_for(TIMEOUT);
    world.call(reader, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    assert_eq!(list_missing_ids(&mut world, reader, feed).len(), 20_000);

    world.call(reader, |node, now| node.follow_feed(now, feed)).unwrap();
    world.wait_until(reader, |node| node.is_tangle_current(&feed) || node.is_current());
    assert_eq!(list_missing_ids(&mut world, reader, feed).len(), 0);
}

#[test]
fn a_member_gets_the_texts_that_its_local_peers_have_evicted_from_their_author() {
    let mut lan = crate::lan::Lan::start(12);
    let mut hosts = lan.list_hosts_by_key();
    // The reader's channels go to lower keys, and the author has the highest.
    let reader = hosts.remove(10);
    hosts.reverse();
    let feed = lan.create_feed(&[&hosts[..], &[reader]].concat());
    let request = tangle_device::PublishRequest { bodies: vec![vec![b'x'; 2000].into(); 20], ..Default::default() };
    lan.world.call(hosts[0], |node, now| node.publish(now, feed, request)).unwrap();
    lan.announce_one_by_one(&hosts);
    for &host in &hosts[1..] {
        lan.world.call(host, |node, _| {
            let indexes = Vec::from_iter(0..node.get_store().get_committed_log(&feed).len());
            node.get_store_mut().evict_content(&feed, &indexes, u64::MAX).unwrap();
        });
    }
    lan.world.network.run_for(ROUND_TRIP);
    lan.world.network.enable_discovery(reader);
    lan.world.wait_for_post_count(reader, feed, 20);
    let count_missing = |node: &mut tangle_device::DeviceNode| {
        node.get_store_mut().list_missing_bodies(&feed, u32::MAX, 100).unwrap().len()
    };
    assert!(count_missing(lan.world.get_node(reader)) >= 20);
    lan.world.wait_until(reader, |node| count_missing(node) == 0);
}
