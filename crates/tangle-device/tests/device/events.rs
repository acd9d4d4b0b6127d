//! The events of messages that are downloaded again, after leaving their feed or after a repair.

use tangle_core::{PostId, Role, TangleId};
use tangle_device::view::EventKind::{self, Post, Update};
use tangle_device::view::{EventCursor, PostChange};
use tangle_store::{Disk, FileName};
use tangle_virtual::{HostId, Stop};

use crate::support::*;

struct Fixture {
    world: World,
    feed: TangleId,
    owner: HostId,
    member: HostId,
    posts: Vec<PostId>,
}

impl Fixture {
    fn start() -> Self {
        let mut world = World::start();
        let (owner, member, feed) = world.create_shared_feed(Role::Writer);
        Self { world, feed, owner, member, posts: Vec::new() }
    }

    fn publish_message(&mut self) {
        self.posts.extend(self.world.publish(self.owner, self.feed, 1).unwrap());
        self.world.network.run_for(TIMEOUT);
    }

    /// Returns the kinds of the events of `posts` after `cursor`, and advances it.
    fn read_events(&mut self, cursor: &mut EventCursor) -> Vec<EventKind> {
        let batch = self.world.call(self.member, |node, _| node.list_events(cursor.clone(), None)).unwrap();
        self.world.network.run_for(ROUND_TRIP);
        *cursor = batch.cursor.to_string().parse().unwrap();
        batch.events.iter().filter(|event| self.posts.contains(&event.post.id)).map(|event| event.kind).collect()
    }

    fn restart_member(&mut self, loses_unsynced_values: bool) {
        self.world.network.stop_node(self.member, Stop::Kill);
        if loses_unsynced_values {
            self.world.devices[&self.member].1.remove_file(FileName::Unsynced).unwrap();
        }
        self.world.start_device(self.member, true);
        self.world.network.run_for(TIMEOUT);
    }

    fn leave_feed(&mut self) {
        self.world.call(self.member, |node, now| node.leave_feed(now, self.feed)).unwrap();
        self.world.network.run_for(TIMEOUT);
        assert!(!self.world.get_node(self.member).get_store().contains_tangle(&self.feed));
    }

    fn rejoin_feed(&mut self) {
        self.world.add_member(self.owner, self.feed, self.member, Role::Writer);
        self.world.network.run_for(TIMEOUT);
    }
}

#[test]
fn a_message_that_was_unread_at_a_restart_gets_its_post_event_after_a_rejoin() {
    for (loses_unsynced_values, reads_before_rejoin) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut fixture, mut cursor) = (Fixture::start(), EventCursor::default());
        fixture.publish_message();
        assert_eq!(fixture.read_events(&mut cursor), [Post]);
        fixture.publish_message();
        fixture.restart_member(loses_unsynced_values);
        for expected_kinds in [[Update, Post], [Update, Update]] {
            fixture.leave_feed();
            if reads_before_rejoin {
                assert_eq!(fixture.read_events(&mut cursor), []);
            }
            fixture.restart_member(loses_unsynced_values);
            fixture.rejoin_feed();
            assert_eq!(fixture.read_events(&mut cursor), expected_kinds);
        }
    }
}

#[test]
fn a_stream_that_starts_after_the_deletion_gets_the_post_events_that_no_stream_had() {
    let mut fixture = Fixture::start();
    fixture.publish_message();
    fixture.restart_member(false);
    fixture.leave_feed();
    let mut cursor = fixture.world.get_node(fixture.member).get_store().get_last_sequence().into();
    fixture.rejoin_feed();
    assert_eq!(fixture.read_events(&mut cursor), [Post]);
}

#[test]
fn a_power_loss_during_the_first_read_after_the_deletion_repeats_no_post_event() {
    let (mut fixture, mut cursor) = (Fixture::start(), EventCursor::default());
    fixture.publish_message();
    assert_eq!(fixture.read_events(&mut cursor), [Post]);
    fixture.leave_feed();
    cursor = fixture.world.get_node(fixture.member).list_events(cursor, None).unwrap().cursor;
    fixture.restart_member(true);
    fixture.rejoin_feed();
    assert_eq!(fixture.read_events(&mut cursor), [Update]);
}

/// Returns a fixture whose feed is deleted, the cursor of a client that has read its message, and of one that has not.
fn start_with_lagging_client() -> (Fixture, EventCursor, EventCursor) {
    let (mut fixture, mut cursor) = (Fixture::start(), EventCursor::default());
    fixture.read_events(&mut cursor);
    let lagging_cursor = cursor.clone();
    fixture.publish_message();
    assert_eq!(fixture.read_events(&mut cursor), [Post]);
    fixture.restart_member(false);
    fixture.leave_feed();
    (fixture, cursor, lagging_cursor)
}

#[test]
fn only_the_client_that_missed_a_post_event_gets_it_after_a_rejoin() {
    let (mut fixture, mut cursor, mut lagging_cursor) = start_with_lagging_client();
    fixture.rejoin_feed();
    assert_eq!(fixture.read_events(&mut lagging_cursor), [Post]);
    assert_eq!(fixture.read_events(&mut cursor), [Update]);
}

#[test]
fn a_lagging_client_that_reads_past_the_deletion_gets_its_post_event() {
    let (mut fixture, mut cursor, mut lagging_cursor) = start_with_lagging_client();
    assert_eq!(fixture.read_events(&mut lagging_cursor), []);
    fixture.rejoin_feed();
    assert_eq!(fixture.read_events(&mut cursor), [Update]);
    assert_eq!(fixture.read_events(&mut lagging_cursor), [Post], "the lagging client has no `post` event");
}

#[test]
fn a_rejoin_repeats_no_post_event_that_an_earlier_release_has_sent() {
    let (mut fixture, mut cursor) = (Fixture::start(), EventCursor::default());
    fixture.publish_message();
    assert_eq!(fixture.read_events(&mut cursor), [Post]);
    fixture.world.network.stop_node(fixture.member, Stop::Kill);
    // An earlier release has written neither the streams' progress nor the start of its tracking.
    let disk = &fixture.world.devices[&fixture.member].1;
    disk.remove_file(FileName::Unsynced).unwrap();
    let mut store = open_store(disk);
    store.delete_value(b"untracked-events/1");
    store.close().unwrap();
    fixture.world.start_device(fixture.member, true);
    fixture.world.network.run_for(TIMEOUT);
    fixture.leave_feed();
    fixture.rejoin_feed();
    fixture.read_events(&mut 0.into());
    assert_eq!(fixture.read_events(&mut cursor), [Update]);
}

#[test]
fn a_power_loss_and_another_clients_read_repeat_no_post_event() {
    let (mut fixture, mut cursor) = (Fixture::start(), EventCursor::default());
    fixture.publish_message();
    assert_eq!(fixture.read_events(&mut cursor), [Post]);
    fixture.restart_member(true);
    fixture.leave_feed();
    fixture.rejoin_feed();
    assert_eq!(fixture.read_events(&mut 0.into()), [Post]);
    assert_eq!(fixture.read_events(&mut cursor), [Update], "the `post` event is repeated");
}

#[test]
fn messages_that_a_repair_removed_get_their_events_after_a_crash() {
    let (mut fixture, mut cursor) = (Fixture::start(), EventCursor::default());
    let Fixture { feed, member, .. } = fixture;
    fixture.read_events(&mut cursor);
    fixture.publish_message();
    fixture.publish_message();
    let world = &mut fixture.world;
    // These arrivals take `cursor` past the sequence numbers of both messages.
    world.create_feed(member);
    world.wait_until_settled(member);
    let store = world.get_node(member).get_store_mut();
    let posts = store.read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap();
    let signature = posts.iter().find(|post| post.id() == fixture.posts[0]).unwrap().signature();
    world.network.stop_node(member, Stop::Kill);
    let disk = world.devices[&member].1.clone();
    let (file_name, offset) = crate::damage::find_bytes(&disk, &signature.0);
    disk.write_at(file_name, offset, &[0; 64]).unwrap();
    world.start_device(member, false);
    world.wait_until(member, |node| {
        node.get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).is_ok_and(|kept| kept.len() == posts.len() - 2)
    });
    world.network.run_for(TIMEOUT);

    // The first read renumbers the messages. The second finds that uncommitted.
    world.get_node(member).list_events(cursor.clone(), None).unwrap();
    let (batch, barrier) =
        world.get_node(member).read_with_barrier(|node| node.list_events(cursor.clone(), None)).unwrap();
    assert!(batch.events.is_empty() && batch.sequence > cursor.sequence);
    if let Some(barrier) = barrier {
        world.network.request_flush(member);
        world.wait_until(member, |node| node.is_barrier_reached(barrier));
    }
    cursor = batch.cursor;
    fixture.restart_member(false);
    assert_eq!(fixture.read_events(&mut cursor), [Post, Post]);
}

#[test]
fn the_events_of_an_unfollowed_feed_wait_for_a_follow() {
    for (reads_while_unfollowed, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut fixture, mut cursor) = (Fixture::start(), EventCursor::default());
        let (feed, owner, member) = (fixture.feed, fixture.owner, fixture.member);
        fixture.publish_message();
        fixture.world.call(member, |node, now| node.unfollow_feed(now, feed)).unwrap();
        // A client that lags behind the unfollow gets the earlier message.
        assert_eq!(fixture.read_events(&mut cursor), [Post]);
        fixture.publish_message();
        let target = fixture.posts[0];
        fixture.world.call(owner, |node, now| node.change_post(now, feed, target, PostChange::Delete, None)).unwrap();
        fixture.world.call(member, |node, now| node.look_up_unfollowed_feeds(now, None)).unwrap();
        fixture.world.network.run_for(TIMEOUT);
        let graph_has_post = |graph: &tangle_core::Graph| graph.get_index(&fixture.posts[1]).is_some();
        assert!(fixture.world.get_node(member).get_store_mut().read_graph(&feed, graph_has_post).unwrap());
        if restarts {
            fixture.restart_member(true);
        }
        if reads_while_unfollowed {
            assert_eq!(fixture.read_events(&mut cursor), []);
            fixture.world.network.run_for(TIMEOUT);
            assert_eq!(fixture.read_events(&mut cursor), []);
        }
        fixture.world.call(member, |node, now| node.follow_feed(now, feed)).unwrap();
        fixture.world.network.run_for(TIMEOUT);
        let events = fixture.world.call(member, |node, _| node.list_events(cursor, None)).unwrap().events;
        let count_events = |kind, id| events.iter().filter(|event| (event.kind, event.post.id) == (kind, id)).count();
        assert_eq!([target, fixture.posts[1]].map(|id| count_events(Post, id)), [0, 1]);
        assert!(count_events(Update, target) > 0);
    }
}
