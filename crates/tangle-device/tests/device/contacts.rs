//! Conversations, requests to follow, and blocks.

use tangle_core::{PostFormat, Role, TangleId};
use tangle_device::view::{PageCursor, RequestKind};
use tangle_virtual::HostId;

use crate::support::{TIMEOUT, World};

fn start_conversation(world: &mut World, host: HostId, peer: HostId) -> tangle_device::Result<TangleId> {
    let peer = world.get_node(peer).get_identity();
    let feed = world.call(host, |node, now| node.open_conversation(now, peer, None))?;
    world.call(host, |node, now| node.grant_conversation(now, feed, peer))?;
    world.call(host, |node, now| node.request_conversation(now, feed, None)).map(|()| feed)
}

fn list_kinds(world: &mut World, host: HostId) -> Vec<RequestKind> {
    world.network.run_for(TIMEOUT);
    world.get_node(host).list_requests().unwrap().into_iter().map(|request| request.kind).collect()
}

fn list_texts(world: &mut World, host: HostId, feed: TangleId) -> Vec<String> {
    let page = world.get_node(host).list_posts(feed, PageCursor::After(None), 10).unwrap();
    page.posts.into_iter().map(|post| post.text).collect()
}

#[test]
fn a_conversation_starts_offline_and_only_its_recipient_sees_the_request() {
    for format in [PostFormat::V1, PostFormat::V2] {
        let (mut world, _, [owner, sender, recipient]) = World::start_with_feed(format);
        world.set_online(sender, false);
        let feed = start_conversation(&mut world, sender, recipient).unwrap();
        assert_eq!(start_conversation(&mut world, sender, recipient), Ok(feed));
        world.send_text(sender, feed, "你好");
        world.restart_device(sender, true);
        let phone = world.link_device(recipient);
        for host in [recipient, phone] {
            assert_eq!(list_kinds(&mut world, host), [RequestKind::Conversation(feed)], "{format:?}");
            assert!(!world.get_node(host).get_store().contains_tangle(&feed));
        }
        assert_eq!([owner, sender].map(|host| list_kinds(&mut world, host)), [[]; 2]);

        // Starting one with the sender accepts the request, also twice before the feed has arrived.
        assert_eq!([(); 2].map(|()| start_conversation(&mut world, phone, sender)), [Ok(feed), Ok(feed)]);
        assert_eq!(list_kinds(&mut world, recipient), []);
        world.send_text(recipient, feed, "hello");
        for (host, peer) in [(sender, recipient), (phone, sender)] {
            let identity = world.get_node(peer).get_identity();
            assert_eq!(list_texts(&mut world, host, feed), ["你好", "hello"]);
            assert_eq!(world.get_node(host).find_peer(feed), Ok(Some(identity)));
        }
        // With a third member it is no longer shown as private.
        world.add_member(sender, feed, owner, Role::Reader);
        world.network.run_for(TIMEOUT);
        assert_eq!(world.get_node(phone).find_peer(feed), Ok(None));
    }
}

#[test]
fn a_decline_and_a_block_apply_on_all_devices() {
    let (mut world, _, [recipient, sender]) = World::start_with_feed(PostFormat::V1);
    let (phone, sender_phone) = (world.link_device(recipient), world.link_device(sender));
    let [recipient_id, sender_id] = [recipient, sender].map(|host| world.get_node(host).get_identity());
    let feed = start_conversation(&mut world, sender, recipient).unwrap();
    world.network.run_for(TIMEOUT);
    let request = world.get_node(phone).list_requests().unwrap().remove(0);
    world.call(phone, |node, now| node.dismiss_request(now, &request)).unwrap();
    assert_eq!(start_conversation(&mut world, sender_phone, recipient), Ok(feed));
    assert_eq!(list_kinds(&mut world, recipient), []);

    let personal_feed = world.call(sender, |node, now| node.request_following(now, recipient_id, None)).ok();
    assert_eq!(personal_feed, world.get_status(recipient).personal_feed);
    assert_eq!(list_kinds(&mut world, recipient), [RequestKind::Follow]);
    world.call(phone, |node, now| node.set_blocked(now, sender_id, true)).unwrap();
    assert_eq!(list_kinds(&mut world, recipient), []);
    assert_eq!(start_conversation(&mut world, recipient, sender).unwrap_err().get_cause(), "person_blocked");
    world.call(recipient, |node, now| node.set_blocked(now, sender_id, false)).unwrap();
    assert_eq!(list_kinds(&mut world, phone), [RequestKind::Follow]);
}

#[test]
fn a_block_spares_only_a_grant_that_follows_an_unblock_on_another_device() {
    for is_unblocked in [true, false] {
        let (mut world, _, [phone, follower]) = World::start_with_feed(PostFormat::V1);
        let laptop = world.link_device(phone);
        world.network.run_for(TIMEOUT);
        let (identity, feed) =
            (world.get_node(follower).get_identity(), world.get_status(phone).personal_feed.unwrap());
        world.set_online(laptop, is_unblocked);
        world.call(phone, |node, now| node.set_blocked(now, identity, true)).unwrap();
        world.network.run_for(TIMEOUT);
        world.set_online(laptop, false);
        world.call(laptop, |node, now| node.set_blocked(now, identity, false)).unwrap();
        world.add_member(laptop, feed, follower, Role::Reader);
        world.network.run_for(TIMEOUT);
        // The phone gets the personal feed long before the feed list.
        let posts = world.read_feed(laptop, feed);
        world.call(phone, |node, _| node.start_import(feed, posts)).unwrap();
        for is_laptop_online in [false, true] {
            world.set_online(laptop, is_laptop_online);
            world.network.run_for(TIMEOUT);
            let role = world.get_node(phone).get_store_mut().read_graph(&feed, |graph| graph.get_role(&identity));
            assert_eq!(role.unwrap(), is_unblocked.then_some(Role::Reader));
        }
    }
}

#[test]
fn only_a_present_member_with_a_live_key_reaches_another() {
    let (mut world, feed, [owner, sender, recipient]) = World::start_with_feed(PostFormat::V1);
    let (stranger, stolen) = (world.add_person(), world.link_device(owner));
    assert_eq!(start_conversation(&mut world, stranger, recipient).unwrap_err().get_cause(), "no_shared_feed");
    start_conversation(&mut world, sender, recipient).unwrap();
    world.network.run_for(TIMEOUT);
    world.set_online(owner, false);
    start_conversation(&mut world, stolen, recipient).unwrap();
    assert_eq!(list_kinds(&mut world, recipient).len(), 2);
    let (key, identity) = (world.get_node(stolen).get_key(), world.get_node(sender).get_identity());
    world.call(owner, |node, now| node.revoke_keys(now, &[key])).unwrap();
    world.call(owner, |node, now| node.post_key_notices(now)).unwrap();
    world.call(owner, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
    world.set_online(owner, true);
    assert_eq!(list_kinds(&mut world, recipient), []);
}
