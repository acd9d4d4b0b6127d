//! A device that lets its radio sleep.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::{PublicKey, Role, TangleId};
use tangle_sync::{
    ConnectionId, ControlMessage, Event, Io, Keepalive, Node, Refusal, RefusalCode, send_control_message,
};
use tangle_virtual::HostId;

use crate::support::{ROUND_TRIP, World};

const SECOND: Duration = Duration::from_secs(1);

/// Returns a writer, a reader that has been in the background for an hour, and their feed.
fn start_world() -> (World, HostId, HostId, TangleId) {
    let mut world = World::start();
    let (writer, reader) = (world.add_person(), world.add_person());
    let feed = world.create_feed(writer);
    world.add_member(writer, feed, reader, Role::Reader);
    world.call(reader, |node, now| node.set_background(now, true));
    let gateway = world.find_gateway(reader);
    world.network.run_for(3600 * SECOND);
    assert_eq!(world.find_gateway(reader), gateway);
    (world, writer, reader, feed)
}

#[test]
fn the_first_post_arrives_at_once_and_the_next_ones_together_after_5_s() {
    let (mut world, writer, reader, feed) = start_world();
    world.publish(writer, feed, 1).unwrap();
    assert!(world.wait_for_post_count(reader, feed, 1) < 4 * ROUND_TRIP);
    for _ in 0..4 {
        world.publish(writer, feed, 1).unwrap();
        world.network.run_for(SECOND);
    }
    assert_eq!(world.get_node(reader).get_feed(feed).unwrap().post_count, 1);
    assert!(world.wait_for_post_count(reader, feed, 5) < SECOND + ROUND_TRIP);
}

#[test]
fn the_return_to_the_foreground_confirms_that_the_device_is_current() {
    let (mut world, writer, reader, feed) = start_world();
    for _ in 0..2 {
        world.publish(writer, feed, 1).unwrap();
        world.network.run_for(SECOND);
    }
    world.call(reader, |node, now| node.set_background(now, false));
    let duration = world.wait_until(reader, |node| node.is_current());
    // One round trip to the gateway, and up to one and a half among the relays.
    assert!((ROUND_TRIP..3 * ROUND_TRIP).contains(&duration), "{duration:?}");
    assert_eq!(world.get_node(reader).get_feed(feed).unwrap().post_count, 2);
}

#[test]
fn a_dead_gateway_is_replaced_within_120_s_or_soon_after_the_return() {
    for (is_background, timeout) in [(true, 110 * SECOND), (false, 3 * SECOND)] {
        let (mut world, _, reader, _) = start_world();
        let gateway = world.find_gateway(reader);
        world.network.set_paused(gateway, true);
        world.network.run_for(10 * SECOND);
        world.call(reader, |node, now| node.set_background(now, is_background));
        world.network.run_for(timeout);
        assert!(world.get_status(reader).is_current && world.find_gateway(reader) != gateway, "{is_background}");
    }
}

#[test]
fn homes_defer_only_the_posts_of_devices_that_get_batches() {
    let mut world = World::start_with_relays(12);
    let [writer, others @ ..] = [(); 5].map(|()| world.add_person());
    world.network.run_for(SECOND);
    // The writer follows its feeds in the foreground.
    let reader = others.into_iter().find(|&host| world.find_gateway(host) != world.find_gateway(writer)).unwrap();
    let feeds = [(); 4].map(|()| world.create_feed(writer));
    feeds.iter().for_each(|&feed| world.add_member(writer, feed, reader, Role::Reader));
    world.network.run_for(10 * SECOND);
    // Returns the time until the reader has one more post in each feed, and the broadcasts that were deferred for those.
    let publish_round = |world: &mut World, post_count| {
        world.network.take_traffic();
        feeds.iter().for_each(|&feed| drop(world.publish(writer, feed, 1).unwrap()));
        let duration: Duration = feeds.iter().map(|&feed| world.wait_for_post_count(reader, feed, post_count)).sum();
        (duration, world.network.take_traffic().deferred_broadcast_count)
    };
    assert_eq!(publish_round(&mut world, 1).1, 0);
    world.call(reader, |node, now| node.set_background(now, true));
    world.network.run_for(SECOND);
    publish_round(&mut world, 2);
    world.network.run_for(10 * SECOND);
    let (duration, deferred_count) = publish_round(&mut world, 3);
    assert!(deferred_count > 0 && duration < 6 * SECOND, "{deferred_count} broadcasts, {duration:?}");

    world.call(reader, |node, now| node.set_background(now, false));
    world.wait_until(reader, |node| node.is_current());
    assert!(publish_round(&mut world, 4).0 < 4 * ROUND_TRIP);

    world.call(reader, |node, now| node.set_background(now, true));
    world.network.run_for(SECOND);
    publish_round(&mut world, 5);
    world.network.run_for(61 * SECOND);
    world.publish(writer, feeds[0], 1).unwrap();
    assert!(world.wait_for_post_count(reader, feeds[0], 6) < 4 * ROUND_TRIP);
}

#[test]
fn the_wait_at_a_home_counts_towards_the_5_s() {
    let mut world = World::start_with_relays(12);
    let [writer, others @ ..] = [(); 5].map(|()| world.add_person());
    world.network.run_for(SECOND);
    let reader = others.into_iter().find(|&host| world.find_gateway(host) != world.find_gateway(writer)).unwrap();
    let feeds = [(); 4].map(|()| world.create_feed(writer));
    feeds.iter().for_each(|&feed| world.add_member(writer, feed, reader, Role::Reader));
    world.network.run_for(10 * SECOND);
    world.call(reader, |node, now| node.set_background(now, true));
    let mut post_counts = [0; 4];
    // The second post leaves its home just after the first, and so just misses the first one's delivery.
    for (first, second) in [(0, 1), (1, 2), (2, 3), (3, 0), (0, 1)] {
        world.network.run_for(6 * SECOND);
        world.publish(writer, feeds[first], 1).unwrap();
        world.network.run_for(ROUND_TRIP / 2);
        world.publish(writer, feeds[second], 1).unwrap();
        [first, second].into_iter().for_each(|index| post_counts[index] += 1);
        let durations =
            [first, second].map(|index| world.wait_for_post_count(reader, feeds[index], post_counts[index]));
        assert!(durations.iter().sum::<Duration>() < 5 * SECOND + 3 * ROUND_TRIP, "{durations:?}");
    }
}

/// Does what the methods of `Device` that return `is_current` do first, and returns how long that took.
fn confirm_gateway(world: &mut World, device: HostId) -> Option<Duration> {
    world.call(device, |node, now| node.request_gateway_confirmation(now))?;
    Some(world.wait_until(device, |node| !node.is_confirming_gateway()))
}

#[test]
fn a_status_request_confirms_a_live_gateway_at_most_once_in_5_s() {
    let (mut world, _, reader, _) = start_world();
    let gateway = world.find_gateway(reader);
    for _ in 0..2 {
        assert!(confirm_gateway(&mut world, reader).is_some_and(|duration| duration < 2 * ROUND_TRIP));
        world.network.run_for(4 * SECOND);
        assert_eq!(confirm_gateway(&mut world, reader), None);
        world.network.run_for(60 * SECOND);
        assert!(world.get_status(reader).is_current && world.find_gateway(reader) == gateway);
    }
}

/// Keeps the last frame that is sent, with its connection.
#[derive(Default)]
struct FrameInterceptor(Option<(ConnectionId, Bytes)>);

impl Io for FrameInterceptor {
    fn connect(&mut self, address: &str, _: Option<PublicKey>) -> ConnectionId {
        panic!("the device has dialled {address}")
    }
    fn send(&mut self, connection: ConnectionId, parts: &[&[u8]]) {
        self.0 = Some((connection, parts.concat().into()));
    }
    fn get_queued_bytes(&self, _: ConnectionId) -> usize {
        0
    }
    fn set_keepalive(&mut self, _: ConnectionId, _: Keepalive) {}
    fn close(&mut self, _: ConnectionId) {}
    fn spawn_job(&mut self, _: tangle_store::Job) {}
}

#[test]
fn a_confirmation_that_the_gateway_refuses_ends_and_can_be_repeated() {
    let ((mut world, _, reader, _), mut io) = (start_world(), FrameInterceptor::default());
    world.call(reader, |node, now| {
        node.request_gateway_confirmation(now).unwrap();
        node.flush(now, &mut io);
    });
    let (connection, _) = io.0.take().unwrap();
    let refusal = Refusal::new(RefusalCode::UploadRate, "the address exceeds the upload rate", SECOND);
    send_control_message(&mut io, connection, &ControlMessage::Refused(refusal));
    world.network.deliver_event(reader, Event::Frame { connection, frame: io.0.unwrap().1 });
    assert!(!world.get_node(reader).is_confirming_gateway());
    assert!(confirm_gateway(&mut world, reader).is_some_and(|duration| duration < 2 * ROUND_TRIP));
}

#[test]
fn a_status_request_ends_is_current_behind_a_dead_gateway() {
    let (mut world, writer, reader, feed) = start_world();
    let gateway = world.find_gateway(reader);
    world.network.set_paused(gateway, true);
    world.publish(writer, feed, 1).unwrap();
    world.network.run_for(10 * SECOND);
    assert!(confirm_gateway(&mut world, reader).is_some_and(|duration| duration <= 3 * SECOND));
    assert!(!world.get_status(reader).is_current);
    assert!(world.wait_for_post_count(reader, feed, 1) < SECOND);
}
