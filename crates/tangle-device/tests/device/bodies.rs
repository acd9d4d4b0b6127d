//! Posts whose bodies arrive after their headers, or never.

use std::time::Duration;

use tangle_core::{Post, Role, TangleId};
use tangle_device::PublishRequest;
use tangle_device::body::Body;
use tangle_device::view::{EventKind, PageCursor, TextState};
use tangle_relay::RelayNode;
use tangle_virtual::HostId;

use crate::support::*;

fn publish_texts(world: &mut World, host: HostId, feed: TangleId, post_count: usize) {
    let request =
        PublishRequest { bodies: vec![Body::from_text("x".repeat(199)).encode(); post_count], ..Default::default() };
    world.call(host, |node, now| node.publish(now, feed, request)).unwrap();
    world.network.run_for(Duration::from_millis(100));
}

fn count_missing_on_page(world: &mut World, host: HostId, feed: TangleId, cursor: PageCursor) -> usize {
    let page = world.call(host, |node, _| node.list_posts(feed, cursor, 50)).unwrap();
    page.posts.iter().filter(|post| post.state == TextState::Missing).count()
}

fn count_missing_at_relays(world: &mut World, feed: TangleId) -> Vec<u32> {
    let count = |relay| world.network.get_node::<RelayNode>(relay).get_store_mut().count_missing_bodies(&feed).unwrap();
    world.relays.clone().into_iter().map(count).collect()
}

#[test]
fn a_new_device_shows_the_newest_page_after_the_headers_and_fetches_an_opened_page_next() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    (0..10).for_each(|_| publish_texts(&mut world, phone, feed, 1000));
    world.wait_until_settled(phone);
    let laptop = world.link_device(phone);
    world.network.set_bandwidth(laptop, 300_000);
    // The whole posts would take 9.2 s, and their headers take 3.6 s.
    assert!(world.wait_for_post_count(laptop, feed, 10_000) < Duration::from_millis(4500));
    assert_eq!(count_missing_on_page(&mut world, laptop, feed, PageCursor::Before(None)), 0);
    assert_eq!(count_missing_on_page(&mut world, laptop, feed, PageCursor::After(None)), 50);

    world.network.run_for(Duration::from_secs(1));
    assert_eq!(count_missing_on_page(&mut world, laptop, feed, PageCursor::After(None)), 0);
    assert!(!world.get_node(laptop).is_current());
    let batch = world.get_node(laptop).list_events(0, Some(&[feed])).unwrap();
    assert_eq!((batch.events.len(), batch.awaited_feed), (50, Some(feed)));

    world.restart_device(laptop, true);
    world.wait_until_settled(laptop);
    assert_eq!(world.get_node(laptop).get_store().count_missing_bodies(&feed).unwrap(), 0);
}

#[test]
fn a_download_delays_its_own_events_briefly_and_no_event_of_another_feed() {
    for has_other_post in [false, true] {
        let mut world = World::start();
        let phone = world.add_person();
        let (feed, other_feed) = (world.create_feed(phone), world.create_feed(phone));
        (0..10).for_each(|_| publish_texts(&mut world, phone, feed, 1000));
        world.wait_until_settled(phone);
        let laptop = world.link_device(phone);
        world.network.set_bandwidth(laptop, 200_000);
        world.wait_for_post_count(laptop, feed, 10_000);
        let (mut cursor, mut events) = (tangle_device::view::EventCursor::default(), Vec::new());
        let mut read_events = |world: &mut World, feeds: &[TangleId]| loop {
            let batch = world.call(laptop, |node, _| node.list_events(cursor.clone(), Some(feeds))).unwrap();
            cursor = batch.cursor;
            events.extend(batch.events);
            if !batch.has_more {
                return events.iter().filter(|event| event.kind == EventKind::Post).count();
            }
        };
        // The stream passes the posts that arrived before those of `other_feed`.
        assert!(read_events(&mut world, &[feed, other_feed]) < 5_000);
        match has_other_post {
            true => publish_texts(&mut world, laptop, other_feed, 1),
            false => world.network.run_for(Duration::from_millis(2100)),
        }
        assert!(!world.get_node(laptop).is_current());
        let post_count = 10_000 + usize::from(has_other_post);
        assert_eq!(read_events(&mut world, &[feed, other_feed]), post_count);
        world.network.set_bandwidth(laptop, 10_000_000);
        world.wait_until_settled(laptop);
        assert_eq!(read_events(&mut world, &[feed, other_feed]), post_count);
        let states =
            std::collections::BTreeMap::from_iter(events.iter().map(|event| (event.post.id, event.post.state)));
        assert!(states.values().all(|state| *state == TextState::Original));
    }
}

#[test]
fn a_long_download_reports_how_many_posts_remain() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    (0..5).for_each(|_| publish_texts(&mut world, phone, feed, 1000));
    world.wait_until_settled(phone);
    let laptop = world.link_device(phone);
    world.network.set_bandwidth(laptop, 100_000);
    for _ in 0..3 {
        world.network.run_for(Duration::from_secs(1));
        let node = world.get_node(laptop);
        let (backlog_count, post_count) = (node.get_backlog_count(&feed), node.get_feed(feed).unwrap().post_count);
        assert!(
            backlog_count > 0 && (backlog_count + post_count).abs_diff(5000) < 500,
            "{backlog_count}, {post_count}"
        );
    }
    world.network.set_bandwidth(laptop, 1_000_000);
    world.wait_until_settled(laptop);
    assert_eq!(world.get_node(laptop).get_backlog_count(&feed), 0);
}

/// ```text
/// root ── the author's posts, of which the owner has only the headers ── the owner's posts
/// ```
#[test]
fn a_withheld_body_is_not_saved_blocks_nobody_else_and_reaches_everyone_later() {
    let mut world = World::start();
    let [owner, author] = [(); 2].map(|()| world.add_person());
    let feed = world.create_feed(owner);
    world.add_member(owner, feed, author, Role::Writer);
    world.network.run_for(Duration::from_secs(1));
    world.set_online(author, false);
    publish_texts(&mut world, author, feed, 3);
    let posts = world.get_node(author).get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap();
    let (first, second, third) = (&posts[posts.len() - 3], &posts[posts.len() - 2], &posts[posts.len() - 1]);
    let carried: Vec<Post> = vec![first.without_body(), second.without_body(), third.clone()];
    world.call(owner, |node, _| node.start_import(feed, carried)).unwrap();
    world.wait_for_post_count(owner, feed, 3);
    publish_texts(&mut world, owner, feed, 600);
    assert!(world.wait_until_settled(owner) < Duration::from_secs(1));
    assert_eq!(count_missing_at_relays(&mut world, feed), [2; 3]);

    // The relays take no more bytes from the author, so its third post is saved and says nothing of the others.
    world.limit_storage(0);
    world.set_online(author, true);
    world.network.run_for(Duration::from_secs(3));
    assert_eq!(world.get_node(author).get_unsaved_count(), 2);

    world.limit_storage(1 << 30);
    world.set_online(author, false);
    world.call(owner, |node, _| node.start_import(feed, vec![first.clone()])).unwrap();
    world.network.run_for(Duration::from_secs(1));
    assert_eq!(count_missing_at_relays(&mut world, feed), [1; 3]);

    world.network.partition_hosts(&[world.relays[0]]);
    world.set_online(author, true);
    world.wait_until_settled(author);
    world.network.run_for(Duration::from_secs(60));
    world.network.heal_links();
    world.network.run_for(TIMEOUT);
    assert_eq!(count_missing_at_relays(&mut world, feed), [0; 3]);
    assert_eq!(count_missing_on_page(&mut world, owner, feed, PageCursor::After(None)), 0);
}

#[test]
fn opening_a_feed_during_its_download_does_not_delay_the_headers() {
    let [closed_time, opened_time] = [false, true].map(|is_opened| {
        let mut world = World::start();
        let phone = world.add_person();
        let feed = world.create_feed(phone);
        (0..10).for_each(|_| publish_texts(&mut world, phone, feed, 1000));
        world.wait_until_settled(phone);
        let laptop = world.link_device(phone);
        world.network.set_bandwidth(laptop, 300_000);
        let start_time = world.network.get_elapsed();
        world.wait_until(laptop, |node| node.get_store().get_committed_log(&feed).len() > 500);
        if is_opened {
            assert_eq!(count_missing_on_page(&mut world, laptop, feed, PageCursor::Before(None)), 50);
        }
        world.wait_for_post_count(laptop, feed, 10_000);
        world.network.get_elapsed() - start_time
    });
    assert!(opened_time < closed_time.mul_f64(1.1), "{opened_time:?} against {closed_time:?}");
}
