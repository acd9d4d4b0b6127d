//! Who reads the encrypted history, and when.

mod answers;
mod gaps;
mod modified_client;
mod pages;

use std::time::Duration;

use tangle_core::encryption::KeyPost;
use tangle_core::{KeyLevel, Post, Role, TangleId};
use tangle_device::view::{PageCursor, PostChange, TextState, encode_message};
use tangle_device::{DeviceNode, Plaintext, PublishRequest};
use tangle_virtual::{HostId, Stop};

use crate::support::{TIMEOUT, World};

/// A post that has no text is listed as its state.
fn list_texts(node: &mut DeviceNode, feed: TangleId) -> Vec<String> {
    let posts = node.list_posts(feed, PageCursor::After(None), 100).map_or(Vec::new(), |page| page.posts);
    let describe = |post: tangle_device::view::RenderedPost| match post.pending_edit {
        Some(state) => format!("{}, then {state:?}", post.text),
        None if post.text.is_empty() => format!("{:?}", post.state),
        None => post.text,
    };
    posts.into_iter().map(describe).collect()
}

impl World {
    fn publish_text(&mut self, host: HostId, feed: TangleId, text: &str) -> tangle_core::PostId {
        let request = PublishRequest { bodies: vec![encode_message(text.into(), None).unwrap()], ..Default::default() };
        self.call(host, |node, now| node.publish(now, feed, request)).unwrap()[0]
    }

    #[track_caller]
    fn wait_for_texts(&mut self, host: HostId, feed: TangleId, expected: &[&str]) -> Duration {
        let start_time = self.network.get_elapsed();
        while list_texts(self.get_node(host), feed) != expected && self.network.run_step(start_time + TIMEOUT).is_some()
        {
        }
        assert_eq!(list_texts(self.get_node(host), feed), expected);
        self.network.get_elapsed() - start_time
    }

    fn revoke_role(&mut self, admin: HostId, feed: TangleId, member: HostId) {
        let identity = self.get_node(member).get_identity();
        self.call(admin, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
    }

    /// Returns the committed posts with all stored parts.
    pub fn read_feed(&mut self, host: HostId, feed: TangleId) -> Vec<Post> {
        self.get_node(host).get_store_mut().read_posts_with_slices(&feed, 0..u32::MAX, usize::MAX).unwrap()
    }

    /// Returns the numbers of announcements, shares and requests.
    fn count_key_posts(&mut self, host: HostId, feed: TangleId) -> [usize; 3] {
        let mut counts = [0; 3];
        for post in self.read_feed(host, feed) {
            match KeyPost::decode(post.body().bytes_or_empty()) {
                Some(KeyPost::Epoch { .. } | KeyPost::PrivateEpoch { .. }) => counts[0] += 1,
                Some(KeyPost::Share { .. }) => counts[1] += 1,
                Some(KeyPost::Request { .. } | KeyPost::BatchRequest { .. }) => counts[2] += 1,
                None => {}
            }
        }
        counts
    }

    /// Returns a feed of `owner` with the writers `members` and [`HISTORY`], each text under another epoch.
    fn create_rotated_feed(&mut self, owner: HostId, members: &[HostId]) -> TangleId {
        let (feed, visitor) = (self.create_feed(owner), self.add_person());
        members.iter().for_each(|&member| self.add_member(owner, feed, member, Role::Writer));
        for text in HISTORY {
            self.add_member(owner, feed, visitor, Role::Reader);
            self.revoke_role(owner, feed, visitor);
            self.publish_text(owner, feed, text);
        }
        for &host in [owner].iter().chain(members) {
            self.wait_for_texts(host, feed, &HISTORY);
            self.wait_until_settled(host);
        }
        feed
    }

    fn stop_when_settled(&mut self, host: HostId) {
        self.wait_until_settled(host);
        self.network.stop_node(host, Stop::Kill);
    }

    #[track_caller]
    fn assert_reads_history(&mut self, host: HostId, feed: TangleId) {
        self.wait_for_texts(host, feed, &HISTORY);
        assert_eq!(self.get_node(host).get_feed(feed).unwrap().name.as_deref(), Some("feed"));
    }
}

const HISTORY: [&str; 3] = ["first", "second", "third"];

#[test]
fn new_member_new_device_and_recovered_identity_read_the_history_alone() {
    let mut world = World::start();
    let (owner, (member, phrase)) = (world.add_person(), world.add_person_with(Some(world.ticket.clone())));
    let feed = world.create_rotated_feed(owner, &[]);
    world.set_online(member, false);
    world.add_member(owner, feed, member, Role::Reader);
    world.stop_when_settled(owner);
    world.set_online(member, true);
    world.assert_reads_history(member, feed);

    // The feed's envelope is for the identity epoch before this revocation.
    let lost_device = world.link_device(member);
    world.network.stop_node(lost_device, Stop::Kill);
    let lost_key = world.get_secret_key(lost_device).public_key();
    world.call(member, |node, now| node.revoke_keys(now, &[lost_key])).unwrap();
    let laptop = world.link_device(member);
    world.set_online(laptop, false);
    world.stop_when_settled(member);
    world.set_online(laptop, true);
    world.assert_reads_history(laptop, feed);
    world.stop_when_settled(laptop);

    let recovered = world.recover_identity(&phrase, Some(world.ticket.clone()), &[]);
    world.restart_device(recovered, true);
    world.assert_reads_history(recovered, feed);
    assert_eq!(world.count_key_posts(recovered, feed), [4, 4, 0]);
}

#[test]
fn removed_member_and_revoked_device_cannot_decrypt_later_posts_or_edits() {
    let mut world = World::start();
    let (owner, member) = (world.add_person(), world.add_person());
    let (laptop, feed) = (world.link_device(owner), world.create_feed(owner));
    world.add_member(owner, feed, member, Role::Writer);
    let edited = world.publish_text(owner, feed, "draft");
    world.publish_text(owner, feed, "for all");
    for host in [member, laptop] {
        world.wait_for_texts(host, feed, &["draft", "for all"]);
    }
    world.revoke_role(owner, feed, member);
    world.publish_text(owner, feed, "for the owner");
    world.revoke_device(owner, laptop);
    let edit = PostChange::Edit { text: "edited".into() };
    world.call(owner, |node, now| node.change_post(now, feed, edited, edit, None)).unwrap();
    world.wait_for_texts(owner, feed, &["edited", "for all", "for the owner"]);

    for (host, last_text) in [(member, "AwaitingKey"), (laptop, "for the owner")] {
        let posts = world.read_feed(owner, feed);
        world.call(host, |node, _| node.start_import(feed, posts)).unwrap();
        world.network.run_for(Duration::from_secs(15));
        assert_eq!(list_texts(world.get_node(host), feed), ["draft, then AwaitingKey", "for all", last_text]);
    }
}

#[test]
fn only_content_that_needs_an_epoch_creates_one() {
    let mut world = World::start();
    let [owner, reader, removed] = [(); 3].map(|()| world.add_person());
    let feed = world.create_feed(owner);
    [reader, removed].into_iter().for_each(|member| world.add_member(owner, feed, member, Role::Reader));
    world.revoke_role(owner, feed, removed);
    world.network.run_for(Duration::from_secs(15));
    assert!(world.publish(reader, feed, 1).is_err());
    world.network.run_for(Duration::from_secs(1));
    assert_eq!(world.count_key_posts(reader, feed), [1, 2, 0]);
    for _ in 0..2 {
        world.publish(owner, feed, 2).unwrap();
        world.wait_until_settled(owner);
        world.restart_device(owner, true);
    }
    assert_eq!(world.count_key_posts(owner, feed), [2, 2, 0]);
    let post = world.read_feed(owner, feed).pop().unwrap();
    assert_eq!(post.body().len(), "text".len() + 30);
    assert_eq!(world.get_node(owner).decrypt_body(&post).unwrap(), Plaintext::Available("text".into()));

    let public_feed = world.call(owner, |node, now| node.create_feed(now, "public", true)).unwrap();
    world.publish(owner, public_feed, 1).unwrap();
    world.wait_until_settled(owner);
    assert_eq!(world.read_feed(owner, public_feed).pop().unwrap().body().bytes_or_empty(), "text");
}

#[test]
fn live_post_under_a_new_epoch_is_never_shown_without_its_text() {
    let mut world = World::start();
    let (owner, members) = (world.add_person(), [(); 12].map(|()| world.add_person()));
    let feed = world.create_rotated_feed(owner, &members);
    world.revoke_role(owner, feed, members[0]);
    world.network.run_for(Duration::from_secs(1));
    let durations = ["after the rotation", "under the same epoch"].map(|text| {
        world.publish_text(owner, feed, text);
        world.wait_until(members[1], |node| {
            let posts = node.list_posts(feed, PageCursor::Before(None), 1).unwrap().posts;
            assert_eq!(posts[0].state, TextState::Original);
            posts[0].text == text
        })
    });
    assert!(durations[0] < durations[1] + crate::support::ROUND_TRIP / 2, "{durations:?}");
}

#[test]
fn direct_peer_gets_envelopes_that_its_sender_had_to_rebuild() {
    let mut world = World::start();
    let (owner, members) = (world.add_person(), [(); 12].map(|()| world.add_person()));
    let (feed, courier) = (world.create_rotated_feed(owner, &members), members[0]);
    let [earlier_member, later_member] = [(); 2].map(|()| world.add_person_with(None).0);
    world.add_member(owner, feed, earlier_member, Role::Reader);
    world.revoke_role(owner, feed, members[1]);
    world.publish_text(owner, feed, "fourth");
    let contacts =
        members[2..].iter().chain([&later_member]).map(|&host| world.get_status(host).contact.parse().unwrap());
    let contacts = contacts.collect();
    world.call(owner, |node, now| node.grant_role(now, feed, contacts, Role::Admin)).unwrap();
    world.call(later_member, |node, now| node.follow_feed(now, feed)).unwrap();
    world.network.run_for(Duration::from_secs(1));
    let store = world.get_node(courier).get_store_mut();
    assert!(!store.has_all_parts(&feed, store.get_committed_log(&feed).len() - 1).unwrap());

    world.sync_directly(earlier_member, courier).unwrap();
    world.sync_directly(members[2], later_member).unwrap();
    for host in [earlier_member, later_member] {
        assert_eq!(list_texts(world.get_node(host), feed), ["first", "second", "third", "fourth"]);
    }
}

#[test]
fn paired_app_reads_the_history_and_rotates_but_opens_nothing_outside_its_scope() {
    let mut world = World::start();
    let (owner, member) = (world.add_person(), world.add_person());
    let (feed, other_feed) = (world.create_rotated_feed(owner, &[member]), world.create_rotated_feed(member, &[]));
    let ticket = world.call(member, |node, now| node.invite_device(now, KeyLevel::App, vec![feed], None)).unwrap();
    let app = world.add_host();
    world.pair_host(app, &ticket).unwrap();
    let other_posts = world.read_feed(member, other_feed);
    world.stop_when_settled(member);
    world.assert_reads_history(app, feed);

    let laptop = world.link_device(owner);
    world.revoke_device(owner, laptop);
    world.network.run_for(Duration::from_secs(1));
    world.publish_text(app, feed, "fourth");
    world.wait_for_texts(owner, feed, &["first", "second", "third", "fourth"]);
    assert_eq!(world.count_key_posts(owner, feed), [5, 5, 0]);

    world.call(app, |node, _| node.start_import(other_feed, other_posts)).unwrap();
    world.network.run_for(Duration::from_secs(15));
    assert_eq!(list_texts(world.get_node(app), other_feed), ["AwaitingKey"; 3]);
}

/// ```text
/// revoke(first) ─┬─ revoke(second), held for lack of a linked `add_key` ─┬─ epoch ── fourth
///                └─ epoch, which links that `add_key` ──────────────────┘
/// ```
#[test]
fn epoch_is_replaced_if_its_insertion_releases_a_held_revocation() {
    let mut world = World::start();
    let (phone, members) = (world.add_person(), [(); 2].map(|()| world.add_person()));
    let feed = world.create_rotated_feed(phone, &members);
    world.revoke_role(phone, feed, members[0]);
    let laptop = world.link_device(phone);
    world.network.run_for(Duration::from_secs(2));
    world.set_online(phone, false);
    world.revoke_role(laptop, feed, members[1]);
    world.wait_until_settled(laptop);
    let revocation = world.read_feed(laptop, feed).pop().unwrap();
    world.call(phone, |node, _| node.start_import(feed, vec![revocation])).unwrap();
    world.wait_until(phone, |node| node.get_feed(feed).unwrap().held_count == 1);

    world.publish_text(phone, feed, "fourth");
    world.wait_for_post_count(phone, feed, 4);
    let posts = world.read_feed(phone, feed);
    world.call(members[1], |node, _| node.start_import(feed, posts)).unwrap();
    world.wait_for_texts(members[1], feed, &["first", "second", "third", "AwaitingKey"]);
}

#[test]
fn a_publish_that_a_held_revocation_forbids_signs_no_epoch() {
    let mut world = World::start();
    let (owner, member, feed) = world.create_shared_feed(Role::Writer);
    let visitor = world.add_person();
    world.add_member(owner, feed, visitor, Role::Reader);
    world.revoke_role(owner, feed, visitor);
    world.network.run_for(TIMEOUT);
    world.set_online(member, false);
    world.link_device(owner);
    world.revoke_role(owner, feed, member);
    world.network.run_for(TIMEOUT);
    // `removal` is held until a post of `feed` links the owner's new key, as the next epoch does.
    let identity = world.get_node(owner).get_identity();
    let removal = world.read_feed(owner, feed).into_iter().rfind(|post| post.kind().is_revocation()).unwrap();
    for (tangle, posts) in [(identity, world.read_feed(owner, identity)), (feed, vec![removal])] {
        world.call(member, |node, _| node.start_import(tangle, posts)).unwrap();
    }
    world.network.run_for(TIMEOUT);
    world.publish(member, feed, 1).unwrap_err();
    world.network.run_for(TIMEOUT);
    assert_eq!(world.get_node(member).get_feed(feed).unwrap().post_count, 0);
    assert!(world.get_node(member).get_unsaved_count() == 0, "the failed call has signed an epoch");
}
