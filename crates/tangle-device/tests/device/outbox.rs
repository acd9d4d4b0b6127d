//! The states of own posts.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::{Receipt, SecretKey};
use tangle_device::{DeliveryProblemCause, DeviceNode, OwnPostState, PublishRequest};
use tangle_sync::{ConnectionId, ControlMessage, Event, Io, Keepalive, Node, send_control_message};
use tangle_virtual::Stop;

use crate::support::World;

#[test]
fn one_relay_gives_one_receipt_which_survives_a_power_loss() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    world.wait_until_settled(phone);
    for relay in [1, 2] {
        world.network.stop_node(world.relays[relay], Stop::Kill);
    }
    let ids = world.publish(phone, feed, 3).unwrap();
    world.network.run_for(Duration::from_secs(30));
    assert_eq!(world.get_status(phone).delivery_problem.unwrap().cause, DeliveryProblemCause::TooFewReceipts);
    world.restart_device(phone, false);
    for id in &ids {
        let expected = OwnPostState { receipt_count: 1, is_saved: false, has_peer_copy: false };
        assert_eq!(world.get_node(phone).get_own_post_state(&feed, id), Some(expected));
    }
    assert_eq!(world.get_status(phone).unsaved_count, 3);
}

#[test]
fn the_old_posts_of_a_long_backlog_keep_their_states_and_release_their_copies() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    world.wait_until_settled(phone);
    world.set_online(phone, false);
    let ids = Vec::from_iter((0..5).flat_map(|_| world.publish(phone, feed, 1000).unwrap()));
    let assert_states = |world: &mut World, receipt_count| {
        let expected = OwnPostState { receipt_count, is_saved: receipt_count == 2, has_peer_copy: false };
        for id in ids.iter().step_by(499) {
            assert_eq!(world.get_node(phone).get_own_post_state(&feed, id), Some(expected));
        }
        assert_eq!(world.get_status(phone).unsaved_count, if receipt_count == 2 { 0 } else { 5000 });
        assert_eq!(world.get_node(phone).get_store().list_copied_tangles().contains(&feed), receipt_count < 2);
    };
    world.network.run_for(Duration::from_secs(1));
    assert_states(&mut world, 0);
    let relays = [world.relays[1], world.relays[2]];
    relays.iter().for_each(|&relay| drop(world.network.stop_node(relay, Stop::Kill)));
    world.set_online(phone, true);
    world.network.run_for(Duration::from_secs(30));
    assert_states(&mut world, 1);
    world.restart_device(phone, false);
    assert_states(&mut world, 1);
    relays.iter().for_each(|&relay| world.start_relay(relay, world.relay_disks[relay.0].clone()));
    world.set_online(phone, true);
    world.wait_until_settled(phone);
    world.network.run_for(Duration::from_secs(1));
    assert_states(&mut world, 2);
}

#[test]
fn a_saved_post_takes_one_commit_and_stays_saved_after_a_kill() {
    const POST_COUNT: u64 = 300;
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    world.wait_until_settled(phone);
    let before = world.get_node(phone).get_store().get_statistics();
    for _ in 0..POST_COUNT {
        world.publish(phone, feed, 1).unwrap();
        world.wait_until_settled(phone);
    }
    let after = world.get_node(phone).get_store().get_statistics();
    assert_eq!(after.commit_count - before.commit_count, POST_COUNT);
    assert!(after.disk_bytes - before.disk_bytes < 200 * POST_COUNT);

    world.set_online(phone, false);
    let unsaved_id = world.publish(phone, feed, 1).unwrap()[0];
    world.wait_for_post_count(phone, feed, POST_COUNT + 1);
    world.network.stop_node(phone, Stop::Kill);
    world.start_device(phone, false);
    assert_eq!(world.get_status(phone).unsaved_count, 1);
    assert!(!world.get_node(phone).get_own_post_state(&feed, &unsaved_id).unwrap().is_saved);
}

#[test]
fn a_rename_reaches_every_feed_once_across_a_power_loss() {
    let mut world = World::start();
    let phone = world.add_person();
    world.set_online(phone, false);
    let feeds: Vec<_> = (0..200).map(|_| world.create_feed(phone)).collect();
    world.network.run_for(Duration::from_secs(1));
    let list_counts =
        |node: &mut DeviceNode| Vec::from_iter(feeds.iter().map(|feed| node.get_store().get_committed_log(feed).len()));
    let initial_counts = list_counts(world.get_node(phone));
    world.call(phone, |node, now| node.set_display_name(now, "renamed")).unwrap();
    world.wait_until(phone, |node| list_counts(node) != initial_counts);
    world.restart_device(phone, false);
    assert!(world.get_node(phone).is_renaming());
    world.network.run_for(Duration::from_secs(1));
    let node = world.get_node(phone);
    assert!(!node.is_renaming());
    let identity = node.get_identity();
    for feed in &feeds {
        assert_eq!(node.list_names(*feed, &[identity]).unwrap(), ["renamed"]);
    }
    // The name's post and one `merge`.
    assert_eq!(list_counts(node), Vec::from_iter(initial_counts.iter().map(|count| count + 2)));
}

/// Keeps the last frame that is sent.
#[derive(Default)]
struct FrameRecorder(Bytes);

impl Io for FrameRecorder {
    fn connect(&mut self, _: &str, _: Option<tangle_core::PublicKey>) -> ConnectionId {
        ConnectionId(7)
    }
    fn send(&mut self, _: ConnectionId, parts: &[&[u8]]) {
        self.0 = parts.concat().into();
    }
    fn get_queued_bytes(&self, _: ConnectionId) -> usize {
        0
    }
    fn set_keepalive(&mut self, _: ConnectionId, _: Keepalive) {}
    fn close(&mut self, _: ConnectionId) {}
    fn spawn_job(&mut self, _: tangle_store::Job) {}
}

#[test]
fn only_valid_receipts_of_distinct_roster_relays_count() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    world.set_online(phone, false);
    let ids = world.publish(phone, feed, 3).unwrap();
    world.network.run_for(Duration::from_secs(1));
    let (now, mut io, connection) = (world.network.get_time(phone), FrameRecorder::default(), ConnectionId(7));
    let [first, second, outsider] = [200, 201, 1].map(|seed| SecretKey::from_bytes([seed; 32]));
    let node = world.get_node(phone);
    node.set_online(now, true);
    node.flush(now, &mut io);
    let info = tangle_sync::ConnectionInfo {
        peer_key: first.public_key(),
        is_outbound: true,
        remote_ip: [127, 0, 0, 1].into(),
        salt: [0; 32],
        handshake_time: Duration::ZERO,
    };
    node.handle_event(now, Event::Connected { connection, info }, &mut io);
    let mut deliver = |receipt| {
        send_control_message(&mut io, connection, &ControlMessage::Receipt(receipt));
        node.handle_event(now, Event::Frame { connection, frame: io.0.clone() }, &mut io);
        ids.iter().map(|id| node.get_own_post_state(&feed, id).unwrap().receipt_count).collect::<Vec<_>>()
    };
    assert_eq!(deliver(Receipt::sign(vec![ids[2]], &outsider)), [0, 0, 0]);
    assert_eq!(deliver(Receipt { relay_key: second.public_key(), ..Receipt::sign(vec![ids[2]], &first) }), [0, 0, 0]);
    assert_eq!(deliver(Receipt::sign(vec![ids[1]], &first)), [1, 1, 0]);
    assert_eq!(deliver(Receipt::sign(vec![ids[2]], &first)), [1, 1, 1]);
    assert_eq!(deliver(Receipt::sign(vec![ids[1]], &second)), [2, 2, 1]);
}

#[test]
fn an_idempotency_key_is_bound_to_its_content_and_feed() {
    let mut world = World::start();
    let phone = world.add_person();
    let [feed, other_feed] = [(); 2].map(|()| world.create_feed(phone));
    let mut publish = |feed, text: &'static str| {
        let request =
            PublishRequest { bodies: vec![text.into()], idempotency_key: Some("key".into()), ..Default::default() };
        world.call(phone, |node, now| node.publish(now, feed, request))
    };
    let ids = publish(feed, "text").unwrap();
    assert_eq!(publish(feed, "text").unwrap(), ids);
    assert_eq!(publish(feed, "other text").unwrap_err().get_cause(), "idempotency_key_reused");
    assert_ne!(publish(other_feed, "text").unwrap(), ids);
}

#[test]
fn posts_in_an_unfollowed_feed_are_still_saved() {
    let mut world = World::start();
    let phone = world.add_person();
    world.set_online(phone, false);
    let feed = world.create_feed(phone);
    let id = world.publish(phone, feed, 1).unwrap()[0];
    world.call(phone, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(Duration::from_secs(1));
    world.restart_device(phone, true);
    assert!(!world.get_node(phone).get_own_post_state(&feed, &id).unwrap().is_saved);
    world.wait_until_settled(phone);
    assert!(!world.get_node(phone).is_feed_followed(&feed));
}

/// The refusal names a retry time of a minute, but the grant removes its reason.
#[test]
fn refused_posts_are_saved_soon_after_their_author_is_granted_again() {
    let mut world = World::start();
    for relay in world.relays.clone() {
        let limits = tangle_relay::RelayLimits { grace_period_seconds: 0, ..Default::default() };
        let options = tangle_relay::RelayOptions { limits, ..Default::default() };
        world
            .network
            .call_node(relay, |node: &mut tangle_relay::RelayNode, now, io| node.set_options(now, io, options));
    }
    let (admin, member) = (world.add_person(), world.add_person());
    let feed = world.create_feed(admin);
    world.add_member(admin, feed, member, tangle_core::Role::Writer);
    world.network.run_for(Duration::from_secs(2));
    world.set_online(member, false);
    world.publish(member, feed, 1).unwrap();
    let identity = world.get_node(member).get_identity();
    world.call(admin, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
    world.wait_until_settled(admin);
    world.set_online(member, true);
    world.network.run_for(Duration::from_secs(5));
    assert_eq!(world.get_node(member).get_unsaved_count(), 1);

    world.add_member(admin, feed, member, tangle_core::Role::Writer);
    world.wait_until_settled(member);
}

#[test]
fn a_member_who_is_removed_a_second_time_gets_a_new_grace_period() {
    let mut world = World::start();
    let (admin, member) = (world.add_person(), world.add_person());
    let (feed, identity) = (world.create_feed(admin), world.get_node(member).get_identity());
    // Each of the three homes has its own window, so four removals meet one of them twice.
    for _ in 0..4 {
        world.add_member(admin, feed, member, tangle_core::Role::Writer);
        world.network.run_for(Duration::from_secs(2));
        world.publish(member, feed, 1).unwrap();
        world.network.run_for(Duration::from_secs(2));
        world.set_online(member, false);
        world.publish(member, feed, 1).unwrap();
        world.call(admin, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
        world.wait_until_settled(admin);
        world.set_online(member, true);
        world.wait_until_settled(member);
        world.network.run_for(Duration::from_secs(2 * 3600));
    }
}
