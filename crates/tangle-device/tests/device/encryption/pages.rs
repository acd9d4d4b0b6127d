//! The newest page of a feed of post format 2, ahead of its control posts.

use tangle_core::PostFormat;
use tangle_device::AccessWarning;

use super::*;

const BACKLOG_POST_COUNT: usize = 300;

fn list_newest_texts(node: &mut DeviceNode, feed: TangleId, post_count: usize) -> Vec<String> {
    let page = node.list_posts(feed, PageCursor::Before(None), post_count).unwrap();
    page.posts.into_iter().map(|post| post.text).collect()
}

impl World {
    fn create_paged_feed(&mut self, owner: HostId, writers: &[HostId]) -> TangleId {
        let feed =
            self.call(owner, |node, now| node.create_feed_in_format(now, "feed", false, PostFormat::V2)).unwrap();
        writers.iter().for_each(|&writer| self.add_member(owner, feed, writer, Role::Writer));
        self.wait_until_settled(owner);
        writers.iter().for_each(|&writer| {
            _ = self
                .wait_until(writer, |node| node.get_feed(feed).is_ok_and(|feed| feed.role.is_some() && feed.is_current))
        });
        feed
    }

    /// Publishes the texts `0` to `BACKLOG_POST_COUNT - 1`.
    fn publish_numbers(&mut self, host: HostId, feed: TangleId) {
        let bodies = (0..BACKLOG_POST_COUNT).map(|number| encode_message(number.to_string(), None).unwrap()).collect();
        self.call(host, |node, now| node.publish(now, feed, PublishRequest { bodies, ..Default::default() })).unwrap();
    }

    fn receive_newest_page(&mut self, host: HostId, feed: TangleId) {
        self.set_online(host, true);
        self.wait_until(host, |node| node.has_newest_page(&feed));
        assert!(!self.get_node(host).is_tangle_synced(&feed));
    }

    fn is_member(&mut self, host: HostId, feed: TangleId, member: HostId) -> bool {
        let identity = self.get_node(member).get_identity();
        self.get_node(host).get_store_mut().read_graph(&feed, |graph| graph.get_role(&identity).is_some()).unwrap()
    }

    /// Returns an owner, a writer, a removed member and their feed. The writer is offline. It has read the owner's post
    /// `secret` and lacks the removal before that.
    fn read_ahead_of_removal(&mut self) -> ([HostId; 3], TangleId) {
        let hosts @ [owner, writer, removed] = [(); 3].map(|()| self.add_person());
        let feed = self.create_paged_feed(owner, &[writer, removed]);
        self.set_online(writer, false);
        self.publish_numbers(owner, feed);
        self.revoke_role(owner, feed, removed);
        self.publish_text(owner, feed, "secret");
        self.wait_until_settled(owner);
        self.network.run_for(Duration::from_secs(1));
        // The control posts then take long enough to arrive after the page's commit.
        self.network.set_bandwidth(writer, 20_000);
        self.receive_newest_page(writer, feed);
        self.set_online(writer, false);
        self.network.set_bandwidth(writer, 12_500_000);
        assert_eq!(list_newest_texts(self.get_node(writer), feed, 2), ["299", "secret"]);
        assert!(self.is_member(writer, feed, removed));
        (hosts, feed)
    }
}

#[test]
fn a_newcomer_opens_the_newest_page_through_a_share_and_a_link_and_pages_back() {
    let mut world = World::start();
    let [owner, visitor, newcomer] = [(); 3].map(|()| world.add_person());
    let feed = world.create_paged_feed(owner, &[visitor]);
    world.publish_numbers(owner, feed);
    world.revoke_role(owner, feed, visitor);
    world.publish_text(owner, feed, "latest");
    world.set_online(newcomer, false);
    world.add_member(owner, feed, newcomer, Role::Writer);
    world.wait_until_settled(owner);
    world.network.run_for(Duration::from_secs(1));
    world.network.set_bandwidth(newcomer, 50_000);
    world.receive_newest_page(newcomer, feed);
    let node = world.get_node(newcomer);
    assert_eq!(list_newest_texts(node, feed, 3), ["298", "299", "latest"]);
    assert_eq!(node.get_feed(feed).unwrap().name.as_deref(), Some("feed"));
    assert_eq!(node.get_feed(feed).unwrap().role, Some(Role::Writer));
    assert_eq!(world.count_key_posts(newcomer, feed)[1], 0);

    let first = world.get_node(newcomer).list_posts(feed, PageCursor::Before(None), 20).unwrap().posts[0].id;
    assert!(world.call(newcomer, |node, _| node.request_page(&feed, Some(first), 60)));
    world.wait_until(newcomer, |node| !node.is_page_pending(&feed));
    let page = world.get_node(newcomer).list_posts(feed, PageCursor::Before(Some(first)), 60).unwrap();
    assert!(page.posts.iter().map(|post| post.text.parse::<usize>().unwrap()).eq(221..281));
    world.wait_until_settled(newcomer);
    assert_eq!(world.get_node(newcomer).get_feed(feed).unwrap().post_count, 301);
}

/// The feed has no message, so its newest page is empty. Its log starts with the owner's many keys, and the homes keep no page of
/// a graph in memory, so the digest of the backlog's position needs a read.
#[test]
fn an_empty_newest_page_from_a_cold_home_is_followed_by_the_backlog() {
    let mut world = World::start();
    world.relay_store_options = world.relay_store_options.clone().with_minimal_graph_cache();
    world.relay_store_options.flush_interval_bytes = 4096;
    for relay in world.relays.clone() {
        world.network.stop_node(relay, tangle_virtual::Stop::Kill);
        world.start_relay(relay, world.relay_disks[relay.0].clone());
    }
    let [owner, follower] = [(); 2].map(|()| world.add_person());
    for _ in 0..150 {
        let key = tangle_core::SecretKey::from_bytes(world.draw_seed());
        world.call(owner, |node, now| node.provision_device(now, &key, tangle_core::KeyLevel::Standard)).unwrap();
    }
    let feed = world.call(owner, |node, now| node.create_feed_in_format(now, "feed", true, PostFormat::V2)).unwrap();
    world.wait_until_settled(owner);
    world.set_online(owner, false);
    world.network.run_for(TIMEOUT);
    world.call(follower, |node, now| node.follow_feed(now, feed)).unwrap();
    let disks = world.relay_disks.clone();
    world.wait_until(follower, |node| {
        disks.iter().for_each(|disk| disk.drop_cache());
        node.is_tangle_current(&feed)
    });
}

/// ```text
/// epoch 1 ── removal ── epoch 2 ·· secret     the page has only `secret`, and the envelope of epoch 2
///        └── private epoch ·· reply
/// ```
#[test]
fn a_reply_to_a_page_is_closed_to_a_member_whose_removal_the_writer_lacks() {
    let mut world = World::start();
    let ([owner, writer, removed], feed) = world.read_ahead_of_removal();
    world.restart_device(writer, false);
    assert_eq!(list_newest_texts(world.get_node(writer), feed, 1), ["secret"]);
    let reply = world.publish_text(writer, feed, "reply");
    world.network.run_for(Duration::from_millis(100));
    assert_eq!(list_newest_texts(world.get_node(writer), feed, 1), ["reply"]);
    let posts = world.read_feed(writer, feed);
    let reply = posts.iter().find(|post| post.id() == reply).unwrap();
    let epoch = posts.iter().find(|post| Some(&post.id()) == reply.header().get_epoch(0)).unwrap();
    assert!(matches!(KeyPost::decode(epoch.body().bytes_or_empty()), Some(KeyPost::PrivateEpoch { .. })));

    world.set_online(writer, true);
    world.wait_until(owner, |node| list_newest_texts(node, feed, 1) == ["reply"]);
    world.wait_until_settled(writer);
    assert_eq!(world.count_key_posts(writer, feed), [4, 2, 0]);
    assert_eq!(world.get_status(writer).access_warnings, []);
    let posts = world.read_feed(writer, feed);
    let store = world.get_node(removed).get_store_mut();
    store.submit(feed, posts, tangle_store::Source(1)).unwrap();
    world.network.request_flush(removed);
    world.wait_for_post_count(removed, feed, 302);
    assert_eq!(world.get_node(removed).decrypt_body(reply), Ok(Plaintext::AwaitingKey));
}

#[test]
fn other_members_link_the_private_epoch_of_a_removed_writer() {
    let mut world = World::start();
    let ([owner, writer, removed], feed) = world.read_ahead_of_removal();
    let reply = world.publish_text(writer, feed, "reply");
    world.revoke_role(owner, feed, writer);
    let newcomer = world.add_person();
    world.add_member(owner, feed, newcomer, Role::Reader);
    world.wait_until_settled(owner);
    world.set_online(writer, true);
    for host in [owner, newcomer] {
        world.wait_until(host, |node| node.is_feed_followed(&feed) && list_newest_texts(node, feed, 1) == ["reply"]);
    }
    let posts = world.read_feed(owner, feed);
    let reply = posts.iter().find(|post| post.id() == reply).unwrap().clone();
    world.get_node(removed).get_store_mut().submit(feed, posts, tangle_store::Source(1)).unwrap();
    world.network.request_flush(removed);
    world.wait_for_post_count(removed, feed, 302);
    world.network.run_for(TIMEOUT);
    assert_eq!(world.get_node(removed).decrypt_body(&reply), Ok(Plaintext::AwaitingKey));
}

#[test]
fn a_writer_links_its_private_epoch_in_a_feed_that_it_has_unfollowed() {
    let mut world = World::start();
    let ([owner, writer, _], feed) = world.read_ahead_of_removal();
    world.publish_text(writer, feed, "reply");
    world.call(writer, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.set_online(owner, false);
    world.network.set_bandwidth(writer, 5_000);
    world.set_online(writer, true);
    world.network.run_for(6 * TIMEOUT);
    assert_eq!(world.count_key_posts(writer, feed)[0], 4);
    assert_eq!(world.get_status(writer).unsaved_count, 0);
}

#[test]
fn an_epoch_that_the_relays_lose_is_reported_until_the_user_dismisses_it() {
    let mut world = World::start();
    let ([owner, writer, removed], feed) = world.read_ahead_of_removal();
    world.set_online(removed, false);
    world.network.stop_node(owner, Stop::Kill);
    world.relays.clone().into_iter().for_each(|relay| world.network.stop_node(relay, Stop::Kill).clear());
    world.publish_text(writer, feed, "reply");
    world.relays.clone().into_iter().for_each(|relay| world.start_relay(relay, Default::default()));
    world.set_online(writer, true);
    world.wait_until(writer, |node| !node.get_status().access_warnings.is_empty());
    let owner_identity = world.read_feed(writer, feed)[0].identity();
    let warnings = world.get_status(writer).access_warnings;
    assert!(
        matches!(&warnings[..], [AccessWarning::UnverifiedEpoch { members, .. }] if members.listed == [owner_identity])
    );
    assert_eq!(world.count_key_posts(writer, feed)[0], 2);

    world.call(writer, |node, _| node.dismiss_member_warnings(feed, &[]));
    world.network.run_for(Duration::from_secs(1));
    assert_eq!((world.get_status(writer).access_warnings, world.count_key_posts(writer, feed)[0]), (vec![], 3));
    assert_eq!(list_newest_texts(world.get_node(writer), feed, 2), ["", "reply"]);
}

#[test]
fn the_newest_pages_of_all_feeds_precede_every_backlog() {
    let mut world = World::start();
    let [owner, reader] = [(); 2].map(|()| world.add_person());
    let feeds = [(); 5].map(|()| world.create_paged_feed(owner, &[reader]));
    world.set_online(reader, false);
    feeds.iter().for_each(|&feed| world.publish_numbers(owner, feed));
    world.wait_until_settled(owner);
    world.network.run_for(Duration::from_secs(1));
    world.get_node(reader).list_posts(feeds[2], PageCursor::Before(None), 50).unwrap();
    world.network.set_bandwidth(reader, 100_000);
    world.set_online(reader, true);
    world.wait_until(reader, |node| feeds.iter().all(|feed| node.has_newest_page(feed)));
    assert_eq!(feeds.map(|feed| world.get_node(reader).get_feed(feed).unwrap().post_count), [20, 20, 50, 20, 20]);
    world.wait_until_settled(reader);
    assert_eq!(feeds.map(|feed| world.get_node(reader).get_feed(feed).unwrap().post_count), [300; 5]);
}
