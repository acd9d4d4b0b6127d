//! The newest page of a feed of post format 2, ahead of its control posts.

use tangle_core::PostFormat;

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

    let first = world.get_node(newcomer).list_posts(feed, PageCursor::Before(None), 20).unwrap().posts[0].id;
    assert!(world.call(newcomer, |node, _| node.request_page(&feed, Some(first), 60)));
    world.wait_until(newcomer, |node| !node.is_page_pending(&feed));
    let page = world.get_node(newcomer).list_posts(feed, PageCursor::Before(Some(first)), 60).unwrap();
    assert!(page.posts.iter().map(|post| post.text.parse::<usize>().unwrap()).eq(221..281));
    world.wait_until_settled(newcomer);
    assert_eq!(world.get_node(newcomer).get_feed(feed).unwrap().post_count, 301);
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
