//! Read markers and muting on several devices of one person.

use std::time::Duration;

use tangle_core::{PostFormat, Role, TangleId};
use tangle_device::view::PageCursor;
use tangle_relay::RelayNode;
use tangle_virtual::{HostId, Stop};

use crate::support::World;

const SECOND: Duration = Duration::from_secs(1);

struct Fixture {
    world: World,
    writer: HostId,
    laptop: HostId,
    phone: HostId,
    feed: TangleId,
    phrase: tangle_device::RecoveryPhrase,
}

impl Fixture {
    /// Two posts precede the reader's joining, and three follow it.
    fn start() -> Self {
        let mut world = World::start();
        let (writer, (laptop, phrase)) = (world.add_person(), world.add_person_with(Some(world.ticket.clone())));
        let (feed, phone) = (world.create_feed(writer), world.link_device(laptop));
        world.publish(writer, feed, 2).unwrap();
        world.add_member(writer, feed, laptop, Role::Reader);
        world.publish(writer, feed, 3).unwrap();
        world.network.run_for(5 * SECOND);
        Self { world, writer, laptop, phone, feed, phrase }
    }

    fn get_state(&mut self, host: HostId) -> (u64, bool) {
        self.world.call(host, |node, _| (node.get_unread_count(self.feed).unwrap(), node.is_muted(&self.feed)))
    }

    fn mark_read(&mut self, host: HostId) {
        self.world.call(host, |node, _| node.mark_read(self.feed)).unwrap();
    }

    fn set_muted(&mut self, host: HostId, is_muted: bool) {
        self.world.call(host, |node, _| node.set_muted(self.feed, is_muted)).unwrap();
    }

    /// Returns the sizes of the messages that the first relay has in all mailboxes.
    fn list_message_sizes(&mut self) -> Vec<usize> {
        let store = self.world.network.get_node::<RelayNode>(self.world.relays[0]).get_store_mut();
        store.list_values(b"relay/mailbox/").into_iter().map(|(_, value)| value.len()).collect()
    }
}

#[test]
fn reading_for_long_reaches_the_other_device_within_2_s_and_leaves_one_message() {
    let mut fixture = Fixture::start();
    let Fixture { writer, laptop, phone, feed, .. } = fixture;
    assert_eq!([laptop, phone].map(|host| fixture.get_state(host)), [(3, false); 2]);
    let list = fixture.world.get_node(laptop).get_feed_list_id().unwrap();
    let list_length = fixture.world.get_node(laptop).get_store().get_committed_log(&list).len();
    for round in 0..50 {
        let (reader, other) = if round % 3 == 0 { (laptop, phone) } else { (phone, laptop) };
        for _ in 0..3 {
            fixture.world.publish(writer, feed, 1).unwrap();
            fixture.world.network.run_for(SECOND / 5);
            fixture.mark_read(reader);
        }
        fixture.set_muted(reader, round % 2 == 0);
        fixture.world.network.run_for(3 * SECOND / 2);
        assert_eq!(fixture.get_state(other), (0, round % 2 == 0));
    }
    assert!(matches!(fixture.list_message_sizes()[..], [size] if size < 100), "{:?}", fixture.list_message_sizes());
    assert_eq!(fixture.world.get_node(laptop).get_store().get_committed_log(&list).len(), list_length);
}

#[test]
fn offline_changes_survive_a_restart_and_merge() {
    let mut fixture = Fixture::start();
    let Fixture { writer, laptop, phone, feed, .. } = fixture;
    fixture.world.set_online(phone, false);
    fixture.set_muted(phone, true);
    fixture.world.publish(writer, feed, 2).unwrap();
    fixture.world.network.run_for(SECOND);
    fixture.world.set_online(laptop, false);
    fixture.mark_read(laptop);
    fixture.world.publish(writer, feed, 1).unwrap();
    fixture.world.network.run_for(SECOND);
    // The two are never online together.
    for host in [laptop, phone, laptop] {
        fixture.world.restart_device(host, true);
        fixture.world.network.run_for(SECOND);
        fixture.world.set_online(host, false);
    }
    assert_eq!([laptop, phone].map(|host| fixture.get_state(host)), [(1, true); 2]);
}

#[test]
fn a_direct_sync_carries_the_state_only_to_own_devices() {
    let mut fixture = Fixture::start();
    let Fixture { writer, laptop, phone, .. } = fixture;
    [laptop, phone].into_iter().for_each(|host| fixture.world.set_online(host, false));
    fixture.mark_read(laptop);
    fixture.set_muted(phone, true);
    fixture.world.sync_directly(phone, laptop).unwrap();
    fixture.world.sync_directly(phone, writer).unwrap();
    assert_eq!([laptop, phone, writer].map(|host| fixture.get_state(host)), [(0, true), (0, true), (0, false)]);
}

#[test]
fn a_device_refills_a_lost_mailbox_and_a_recovery_inherits_it() {
    let mut fixture = Fixture::start();
    let Fixture { laptop, phone, .. } = fixture;
    fixture.mark_read(laptop);
    fixture.set_muted(laptop, true);
    fixture.world.network.run_for(2 * SECOND);
    fixture.world.network.stop_node(laptop, Stop::Kill);
    for relay in fixture.world.relays.clone() {
        let store = fixture.world.network.get_node::<RelayNode>(relay).get_store_mut();
        let keys = Vec::from_iter(store.list_values(b"relay/mailbox/").into_iter().map(|(key, _)| key.to_vec()));
        keys.iter().for_each(|key| store.delete_value(key));
    }
    fixture.world.restart_device(phone, true);
    fixture.world.network.run_for(5 * SECOND);
    fixture.world.network.stop_node(phone, Stop::Kill);
    let recovered = fixture.world.recover_identity(&fixture.phrase, Some(fixture.world.ticket.clone()), &[]);
    fixture.world.network.run_for(2 * SECOND);
    assert_eq!(fixture.get_state(recovered), (0, true));
}

#[test]
fn a_revoked_device_neither_learns_nor_changes_the_state() {
    let mut fixture = Fixture::start();
    let Fixture { laptop, phone, .. } = fixture;
    let tablet = fixture.world.link_device(laptop);
    fixture.world.wait_until_settled(tablet);
    // The tablet is offline while the phone writes to the mailbox and is revoked.
    fixture.world.set_online(tablet, false);
    fixture.world.set_online(laptop, false);
    fixture.world.revoke_device(laptop, phone);
    fixture.set_muted(phone, true);
    fixture.world.network.run_for(2 * SECOND);
    fixture.mark_read(laptop);
    for host in [laptop, tablet] {
        fixture.world.set_online(host, true);
        fixture.world.network.run_for(5 * SECOND);
    }
    assert_eq!([laptop, tablet, phone].map(|host| fixture.get_state(host)), [(0, false), (0, false), (3, true)]);
}

#[test]
fn an_offline_revocation_keeps_the_earlier_state_of_the_old_mailbox() {
    let mut fixture = Fixture::start();
    let Fixture { laptop, phone, .. } = fixture;
    fixture.world.set_online(laptop, false);
    fixture.mark_read(phone);
    fixture.set_muted(phone, true);
    fixture.world.network.run_for(5 * SECOND);
    fixture.world.set_online(phone, false);
    fixture.world.revoke_device(laptop, phone);
    fixture.world.network.run_for(SECOND);
    fixture.world.restart_device(laptop, true);
    fixture.world.network.run_for(5 * SECOND);
    assert_eq!(fixture.get_state(laptop), (0, true));
}

#[test]
fn a_device_in_the_background_gets_the_state_on_its_return() {
    let mut fixture = Fixture::start();
    let Fixture { laptop, phone, .. } = fixture;
    fixture.world.call(phone, |node, now| node.set_background(now, true));
    fixture.world.network.run_for(SECOND);
    fixture.mark_read(laptop);
    fixture.world.network.run_for(10 * SECOND);
    assert_eq!(fixture.get_state(phone), (3, false));
    fixture.world.call(phone, |node, now| node.set_background(now, false));
    fixture.world.network.run_for(SECOND / 2);
    assert_eq!(fixture.get_state(phone), (0, false));
}

#[test]
fn a_promotion_marks_nothing_and_a_public_feed_is_read_up_to_its_follow() {
    let mut fixture = Fixture::start();
    let Fixture { writer, laptop, phone, feed, .. } = fixture;
    fixture.world.add_member(writer, feed, laptop, Role::Writer);
    fixture.world.network.run_for(SECOND);
    assert_eq!(fixture.get_state(laptop), (3, false));

    let feed = fixture.world.call(writer, |node, now| node.create_feed(now, "public", true)).unwrap();
    fixture.world.publish(writer, feed, 4).unwrap();
    fixture.world.set_online(laptop, false);
    fixture.world.call(laptop, |node, now| node.follow_feed(now, feed)).unwrap();
    fixture.world.network.run_for(SECOND);
    fixture.world.publish(writer, feed, 1).unwrap();
    fixture.world.set_online(laptop, true);
    fixture.world.network.run_for(2 * SECOND);
    fixture.feed = feed;
    assert_eq!([laptop, phone].map(|host| fixture.get_state(host)), [(1, false); 2]);
}

#[test]
fn a_feed_that_a_full_disk_deletes_keeps_its_marks_and_muting() {
    let mut fixture = Fixture::start();
    let Fixture { writer, laptop, feed, .. } = fixture;
    fixture.mark_read(laptop);
    fixture.set_muted(laptop, true);
    let world = &mut fixture.world;
    world.network.run_for(5 * SECOND);
    let disk = world.devices[&laptop].1.clone();
    disk.set_capacity(Some(disk.get_used_bytes() + (1 << 20)));
    for _ in 0..16 {
        world.publish(writer, feed, 1000).unwrap();
        world.wait_until_settled(writer);
    }
    world.network.run_for(10 * SECOND);
    world.call(laptop, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(15 * SECOND);
    assert!(!world.get_node(laptop).get_store().contains_tangle(&feed));

    disk.set_capacity(None);
    world.call(laptop, |node, now| node.follow_feed(now, feed)).unwrap();
    world.wait_for_post_count(laptop, feed, 16_005);
    assert_eq!(fixture.get_state(laptop), (16_000, true));
}

#[test]
fn a_mark_in_a_feed_that_was_left_reaches_the_other_device_once_the_feed_is_followed_again() {
    let mut world = World::start();
    let (writer, laptop) = (world.add_person(), world.add_person());
    let (feed, phone) =
        (world.call(writer, |node, now| node.create_feed(now, "feed", true)).unwrap(), world.link_device(laptop));
    world.call(laptop, |node, now| node.follow_feed(now, feed)).unwrap();
    world.network.run_for(5 * SECOND);
    let post = world.publish(writer, feed, 1).unwrap()[0];
    world.network.run_for(5 * SECOND);
    world.set_online(phone, false);
    world.call(laptop, |node, now| node.leave_feed(now, feed)).unwrap();
    world.network.run_for(SECOND / 50);
    world.call(laptop, |node, _| node.mark_read_through(feed, post)).unwrap();
    world.network.run_for(SECOND / 1000);
    world.call(laptop, |node, now| node.follow_feed(now, feed)).unwrap();
    world.network.run_for(SECOND);
    world.set_online(phone, true);
    world.network.run_for(5 * SECOND);
    assert_eq!(world.call(phone, |node, _| node.get_unread_count(feed)).unwrap(), 0);
}

#[test]
fn a_device_that_has_deleted_a_left_feed_gets_its_muting_back_from_the_mailbox() {
    let mut fixture = Fixture::start();
    let Fixture { writer, laptop, phone, feed, .. } = fixture;
    fixture.set_muted(phone, true);
    fixture.world.network.run_for(5 * SECOND);
    fixture.world.set_online(phone, false);
    fixture.world.call(laptop, |node, now| node.leave_feed(now, feed)).unwrap();
    fixture.world.wait_until(laptop, |node| !node.get_store().contains_tangle(&feed));
    fixture.world.add_member(writer, feed, laptop, Role::Reader);
    fixture.world.network.run_for(5 * SECOND);
    fixture.world.set_online(phone, true);
    fixture.world.network.run_for(5 * SECOND);
    assert_eq!([laptop, phone].map(|host| fixture.get_state(host)), [(0, true); 2]);
}

#[test]
fn marks_that_arrive_before_their_posts_survive_a_revocation_and_reach_the_other_devices() {
    let mut fixture = Fixture::start();
    let Fixture { writer, laptop, phone, feed, .. } = fixture;
    let tablet = fixture.world.link_device(laptop);
    fixture.world.wait_until_settled(tablet);
    [writer, tablet, phone].into_iter().for_each(|host| fixture.world.set_online(host, false));
    fixture.world.publish(writer, feed, 2).unwrap();
    fixture.world.sync_directly(phone, writer).unwrap();
    fixture.mark_read(phone);
    // The phone passes on its marks, and fails to upload the posts.
    fixture.world.call(phone, |node, _| node.get_store_mut().drop_tangle(&feed)).unwrap();
    fixture.world.network.stop_node(writer, Stop::Kill);
    fixture.world.network.run_for(SECOND);
    fixture.world.restart_device(phone, true);
    fixture.world.network.run_for(5 * SECOND);
    fixture.world.network.stop_node(phone, Stop::Kill);
    assert_eq!(fixture.get_state(laptop), (3, false));

    let keys = vec![fixture.world.get_secret_key(phone).public_key()];
    fixture.world.call(laptop, |node, now| node.revoke_keys(now, &keys)).unwrap();
    fixture.world.network.run_for(5 * SECOND);
    fixture.world.restart_device(laptop, true);
    fixture.world.start_device(writer, true);
    fixture.world.set_online(tablet, true);
    fixture.world.network.run_for(10 * SECOND);
    assert_eq!([tablet, laptop].map(|host| fixture.get_state(host)), [(0, false); 2]);
}

#[test]
fn a_short_run_that_revokes_a_key_moves_the_state_to_the_new_mailbox() {
    let mut fixture = Fixture::start();
    let Fixture { laptop, phone, .. } = fixture;
    let tablet = fixture.world.link_device(laptop);
    fixture.world.wait_until_settled(tablet);
    [laptop, tablet].into_iter().for_each(|host| fixture.world.set_online(host, false));
    fixture.mark_read(phone);
    fixture.set_muted(phone, true);
    fixture.world.network.run_for(2 * SECOND);
    fixture.world.restart_device(laptop, true);
    fixture.world.revoke_device(laptop, phone);
    fixture.world.wait_until(laptop, |node| node.is_read_state_exchanged());
    fixture.world.set_online(laptop, false);
    fixture.world.set_online(tablet, true);
    fixture.world.network.run_for(5 * SECOND);
    assert_eq!([tablet, laptop].map(|host| fixture.get_state(host)), [(0, true); 2]);
}

#[test]
fn a_late_post_from_before_a_follow_marks_no_later_post() {
    for format in [PostFormat::V1, PostFormat::V2] {
        let mut world = World::start();
        let [owner, writer, reader] = [(); 3].map(|()| world.add_person());
        let feed = world.call(owner, |node, now| node.create_feed_in_format(now, "feed", true, format)).unwrap();
        world.add_member(owner, feed, writer, Role::Writer);
        world.network.run_for(5 * SECOND);
        [writer, reader].into_iter().for_each(|host| world.set_online(host, false));
        world.send_text(writer, feed, "before the follow");
        world.call(reader, |node, now| node.follow_feed(now, feed)).unwrap();
        world.network.run_for(SECOND);
        let expected = [(); 3].map(|()| world.send_text(owner, feed, "after the follow"));
        for host in [writer, reader] {
            world.set_online(host, true);
            world.network.run_for(5 * SECOND);
        }
        assert_eq!(world.get_node(reader).list_unread_posts(feed).unwrap(), expected, "{format:?}");
    }
}

#[test]
fn the_marker_of_a_converted_feed_follows_the_arrivals_in_both_tangles() {
    let (mut world, predecessor, [owner, reader, writer]) = World::start_with_feed(PostFormat::V1);
    world.set_online(writer, false);
    let late = world.send_text(writer, predecessor, "late");
    let feed = crate::invites::conversion::convert_feed(&mut world, owner, predecessor);
    world.call(reader, |node, _| node.mark_feed_read(feed, None)).unwrap();
    let first = world.send_text(owner, feed, "first");
    let get_last_arrived_id = |world: &mut World| {
        world.get_node(reader).list_feed_posts(feed, PageCursor::Before(None), 10, false).unwrap().last_arrived_id
    };
    let first_page_id = get_last_arrived_id(&mut world);
    world.set_online(writer, true);
    world.network.run_for(5 * SECOND);
    let second_page_id = get_last_arrived_id(&mut world);
    let last = world.send_text(owner, feed, "last");
    world.restart_device(reader, true);
    world.network.run_for(5 * SECOND);
    assert_eq!(world.get_node(reader).list_unread_feed_posts(feed).unwrap(), [first, late, last]);
    for (id, expected) in [(first_page_id, &[late, last][..]), (second_page_id, &[last]), (Some(last), &[])] {
        world.call(reader, |node, _| node.mark_feed_read(feed, id)).unwrap();
        assert_eq!(world.get_node(reader).list_unread_feed_posts(feed).unwrap(), expected);
    }
}
