//! What a home takes from the devices of a removed member, within their grace periods and after them.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::{Graph, Kind, PostId, Role, TangleId};
use tangle_device::PublishRequest;
use tangle_relay::RelayNode;
use tangle_virtual::HostId;

use crate::support::*;

/// Longer than the default grace period.
const ABSENCE: Duration = Duration::from_secs(2 * 3600);

/// Returns a world with one relay, so that all uploads meet the same periods, and a public feed with an offline writer.
fn start_feed() -> (World, TangleId, [HostId; 3]) {
    let mut world = World::start_with_relays(1);
    let [owner, phone] = [(); 2].map(|()| world.add_person_with(Some(world.ticket.clone())).0);
    world.network.run_for(TIMEOUT);
    let laptop = world.link_device(phone);
    let feed = world.call(owner, |node, now| node.create_feed(now, "feed", true)).unwrap();
    world.network.run_for(TIMEOUT);
    world.add_member(owner, feed, phone, Role::Writer);
    world.network.run_for(TIMEOUT);
    for device in [phone, laptop] {
        world.publish(device, feed, 1).unwrap();
        world.network.run_for(TIMEOUT);
        world.set_online(device, false);
    }
    let identity = world.get_node(phone).get_identity();
    world.call(owner, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
    world.network.run_for(TIMEOUT);
    (world, feed, [owner, phone, laptop])
}

fn copy_feed(world: &mut World, feed: TangleId, source: HostId, target: HostId) {
    world.network.run_for(ROUND_TRIP);
    let posts = world.get_node(source).get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap();
    world.call(target, |node, _| node.start_import(feed, posts)).unwrap();
    world.network.run_for(ROUND_TRIP);
}

/// Connects `host` for a while, and tells whether the relay then has `post`.
fn upload_post(world: &mut World, host: HostId, feed: TangleId, post: PostId) -> bool {
    world.set_online(host, true);
    world.network.run_for(TIMEOUT);
    world.set_online(host, false);
    world.count_relay_copies(feed, post) == 1
}

#[test]
fn an_upload_starts_the_period_of_its_uploader_and_not_that_of_the_author() {
    let (mut world, feed, [_, phone, laptop]) = start_feed();
    let first = world.publish(phone, feed, 1).unwrap()[0];
    copy_feed(&mut world, feed, phone, laptop);
    assert!(upload_post(&mut world, laptop, feed, first));
    world.network.run_for(ABSENCE);

    let second = world.publish(phone, feed, 1).unwrap()[0];
    copy_feed(&mut world, feed, phone, laptop);
    assert!(!upload_post(&mut world, laptop, feed, second));
    assert!(upload_post(&mut world, phone, feed, second));
}

#[test]
fn a_follower_without_a_role_cannot_pass_on_the_posts_of_a_removed_member() {
    let (mut world, feed, [owner, phone, _]) = start_feed();
    let follower = world.add_person_with(Some(world.ticket.clone())).0;
    world.call(follower, |node, now| node.follow_feed(now, feed)).unwrap();
    let post = world.publish(phone, feed, 1).unwrap()[0];
    copy_feed(&mut world, feed, phone, follower);
    assert!(!upload_post(&mut world, follower, feed, post));
    copy_feed(&mut world, feed, phone, owner);
    assert!(upload_post(&mut world, owner, feed, post));
}

/// The end of the refill requests a new channel between the home's request for the final heads and the device's answer.
#[test]
fn a_removed_writer_uploads_to_a_feed_that_another_device_has_followed_again() {
    let (mut world, feed, [_, phone, laptop]) = start_feed();
    let post = world.publish(phone, feed, 1).unwrap()[0];
    world.call(phone, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    world.call(laptop, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    world.call(laptop, |node, now| node.follow_feed(now, feed)).unwrap();
    world.set_online(laptop, true);
    world.network.run_for(TIMEOUT);
    assert!(upload_post(&mut world, phone, feed, post));
}

/// The backlog is larger than what a home defers in memory.
#[test]
fn a_backlog_that_is_interrupted_for_longer_than_the_period_arrives_whole() {
    let (mut world, feed, [_, phone, _]) = start_feed();
    world.vouch_for(phone);
    let mut ids = Vec::new();
    for _ in 0..10 {
        let request = PublishRequest { bodies: vec![Bytes::from(vec![1; 40_000]); 100], ..Default::default() };
        ids.extend(world.call(phone, |node, now| node.publish(now, feed, request)).unwrap());
        world.network.run_for(ROUND_TRIP);
    }
    world.set_online(phone, true);
    let (relay, deadline) = (world.relays[0], world.network.get_elapsed() + TIMEOUT);
    let count_entries =
        |world: &mut World| world.network.get_node::<RelayNode>(relay).get_store_mut().get_committed_log(&feed).len();
    let initial_count = count_entries(&mut world);
    while count_entries(&mut world) == initial_count {
        world.network.run_step(deadline).unwrap();
    }
    world.set_online(phone, false);
    world.network.run_for(ABSENCE);
    assert_eq!(world.count_relay_copies(feed, ids[100]), 0);

    world.restart_device(phone, true);
    world.network.run_for(6 * TIMEOUT);
    assert_eq!(world.count_relay_copies(feed, ids[999]), 1);
}

#[test]
fn a_follower_who_is_granted_a_role_uploads_the_posts_that_the_home_has_omitted() {
    let (mut world, feed, [owner, phone, _]) = start_feed();
    let follower = world.add_person_with(Some(world.ticket.clone())).0;
    world.call(follower, |node, now| node.follow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    let post = world.publish(phone, feed, 1).unwrap()[0];
    copy_feed(&mut world, feed, phone, follower);
    world.network.run_for(TIMEOUT);
    assert_eq!(world.count_relay_copies(feed, post), 0);
    world.add_member(owner, feed, follower, Role::Writer);
    world.network.run_for(TIMEOUT);
    assert_eq!(world.count_relay_copies(feed, post), 1);
}

#[test]
fn a_key_notice_passes_a_full_quota_that_holds_up_its_authors_new_grant() {
    let (mut world, feed, [owner, phone, laptop]) = start_feed();
    world.set_online(owner, false);
    world.limit_storage(100_000);
    let request = PublishRequest { bodies: vec![Bytes::from(vec![1; 120_000])], ..Default::default() };
    world.call(phone, |node, now| node.publish(now, feed, request)).unwrap();
    copy_feed(&mut world, feed, phone, owner);
    world.add_member(owner, feed, phone, Role::Writer);
    copy_feed(&mut world, feed, owner, phone);
    let key = world.get_node(laptop).get_key();
    world.call(phone, |node, now| node.revoke_keys(now, &[key])).unwrap();
    world.network.run_for(TIMEOUT);
    world.set_online(phone, true);
    world.network.run_for(TIMEOUT);
    let has_notice =
        |graph: &Graph| graph.iterate_control_posts(0..graph.len()).any(|post| *post.kind() == Kind::KeyNotice);
    assert_eq!(world.read_at_relays(feed, has_notice), [true]);
}

/// Returns a follower without a role that has `post_count` posts of the removed `phone`, and the last of those.
fn add_carrying_follower(world: &mut World, feed: TangleId, phone: HostId, post_count: usize) -> (HostId, PostId) {
    let follower = world.add_person_with(Some(world.ticket.clone())).0;
    world.call(follower, |node, now| node.follow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    world.set_online(follower, false);
    let ids = world.publish(phone, feed, post_count).unwrap();
    copy_feed(world, feed, phone, follower);
    (follower, ids[post_count - 1])
}

#[test]
fn a_live_writers_post_admits_its_past_and_nothing_else_from_a_follower() {
    for (post_count, has_new_key) in [(1, false), (1000, false), (1, true), (1000, true)] {
        let (mut world, feed, [owner, phone, laptop]) = start_feed();
        let writer = if has_new_key { world.link_device(owner) } else { owner };
        world.network.run_for(TIMEOUT);
        world.set_online(writer, false);
        let (follower, ancestor) = add_carrying_follower(&mut world, feed, phone, post_count);
        let unrelated = world.publish(laptop, feed, 1).unwrap()[0];
        copy_feed(&mut world, feed, laptop, follower);
        copy_feed(&mut world, feed, phone, writer);
        let descendant = world.publish(writer, feed, 1).unwrap()[0];
        copy_feed(&mut world, feed, writer, follower);
        assert!(upload_post(&mut world, follower, feed, descendant), "{post_count} posts, has_new_key {has_new_key}");
        assert_eq!([ancestor, unrelated].map(|post| world.count_relay_copies(feed, post)), [1, 0]);
    }
}

#[test]
fn a_live_writers_post_admits_what_the_home_has_omitted_on_the_same_channel() {
    let (mut world, feed, [owner, phone, _]) = start_feed();
    world.set_online(owner, false);
    let (follower, ancestor) = add_carrying_follower(&mut world, feed, phone, 1);
    world.set_online(follower, true);
    world.network.run_for(TIMEOUT);
    assert_eq!(world.count_relay_copies(feed, ancestor), 0);
    copy_feed(&mut world, feed, phone, owner);
    let descendant = world.publish(owner, feed, 1).unwrap()[0];
    copy_feed(&mut world, feed, owner, follower);
    world.network.run_for(TIMEOUT);
    assert_eq!(world.count_relay_copies(feed, descendant), 1);
}

#[test]
fn a_writer_whose_grant_comes_with_the_upload_admits_the_past_of_their_post() {
    let (mut world, feed, [owner, phone, _]) = start_feed();
    let writer = world.add_person_with(Some(world.ticket.clone())).0;
    world.network.run_for(TIMEOUT);
    [owner, writer].into_iter().for_each(|host| world.set_online(host, false));
    let (follower, _) = add_carrying_follower(&mut world, feed, phone, 1);
    world.add_member(owner, feed, writer, Role::Writer);
    [owner, phone].into_iter().for_each(|host| copy_feed(&mut world, feed, host, writer));
    let descendant = world.publish(writer, feed, 1).unwrap()[0];
    copy_feed(&mut world, feed, writer, follower);
    assert!(upload_post(&mut world, follower, feed, descendant));
}
