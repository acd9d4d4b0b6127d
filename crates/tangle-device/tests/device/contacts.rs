//! Conversations, requests to follow, and blocks.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use tangle_core::{PostFormat, Role, TangleId};
use tangle_device::view::{PageCursor, RequestKind};
use tangle_virtual::HostId;

use crate::invites::conversion::convert_feed;
use crate::own_copies::connect_app;
use crate::support::{TIMEOUT, World};

fn start_conversation(world: &mut World, host: HostId, peer: HostId) -> tangle_device::Result<TangleId> {
    let peer = world.get_node(peer).get_identity();
    let feeds = world.call(host, |node, _| node.list_conversations_to_follow(peer))?;
    for &feed in &feeds {
        world.call(host, |node, now| node.follow_feed(now, feed))?;
        world.network.run_for(TIMEOUT);
    }
    let feed = world.call(host, |node, now| node.open_conversation(now, peer, None))?;
    world.call(host, |node, now| node.grant_conversation(now, feed, peer))?;
    world.call(host, |node, now| node.request_conversation(now, feed, None)).map(|()| feed)
}

fn list_kinds(world: &mut World, host: HostId) -> Vec<RequestKind> {
    world.network.run_for(TIMEOUT);
    world.get_node(host).list_requests().unwrap().into_iter().map(|request| request.kind).collect()
}

fn list_texts(world: &mut World, host: HostId, feed: TangleId) -> Vec<String> {
    let page = world.get_node(host).list_posts(feed, PageCursor::After(None), 100).unwrap();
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

        // Starting one with the sender accepts the request, also if the call is repeated.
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
    world.call(phone, |node, now| node.dismiss_requests(now, &[request])).unwrap();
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

#[test]
fn a_requested_feed_takes_no_message_before_its_members_are_known() {
    let (mut world, _, [third, sender, recipient]) = World::start_with_feed(PostFormat::V1);
    let feed = start_conversation(&mut world, sender, recipient).unwrap();
    world.add_member(sender, feed, third, Role::Reader);
    assert_eq!(list_kinds(&mut world, recipient), [RequestKind::Conversation(feed)]);
    for is_online in [false, true] {
        world.set_online(recipient, is_online);
        assert_ne!(start_conversation(&mut world, recipient, sender).unwrap(), feed);
    }
}

#[test]
fn no_name_that_a_user_chooses_makes_a_conversation() {
    let (mut world, _, [owner, member]) = World::start_with_feed(PostFormat::V1);
    for name in ["✉ Ana, Bo", "\u{2060}✉ Ana, Bo", "\u{2060}Garden"] {
        let feed = world.call(owner, |node, now| node.create_feed(now, name, false)).unwrap();
        world.add_member(owner, feed, member, Role::Writer);
        world.call(member, |node, now| node.follow_feed(now, feed)).unwrap();
        world.network.run_for(TIMEOUT);
        for host in [owner, member] {
            assert_eq!(world.get_node(host).find_peer(feed), Ok(None));
            assert_eq!(world.get_node(host).get_feed_title(feed), Ok(Some(name.to_owned())));
        }
    }
}

fn accept_requests(world: &mut World, host: HostId) {
    for request in world.get_node(host).list_requests().unwrap() {
        for request in world.get_node(host).find_requests(request.id).unwrap() {
            world.call(host, |node, now| node.follow_feed(now, request.kind.get_conversation().unwrap())).unwrap();
        }
    }
}

fn unfollow_conversation(world: &mut World, host: HostId, feed: TangleId) {
    world.call(host, |node, now| node.dismiss_resumptions(now, feed)).unwrap();
    world.call(host, |node, now| node.unfollow_feed(now, feed)).unwrap();
}

#[test]
fn an_unfollowed_conversation_is_requested_again_only_for_a_new_message() {
    let (mut world, _, [sender, recipient]) = World::start_with_feed(PostFormat::V1);
    let feed = start_conversation(&mut world, sender, recipient).unwrap();
    for text in ["first", "second", "third"] {
        world.send_text(sender, feed, text);
        assert_eq!(
            Vec::from_iter(list_kinds(&mut world, recipient).iter().map(|kind| kind.get_conversation())),
            [Some(feed)]
        );
        accept_requests(&mut world, recipient);
        world.network.run_for(TIMEOUT);
        assert!(list_texts(&mut world, recipient, feed).contains(&text.to_owned()));
        unfollow_conversation(&mut world, recipient, feed);
        assert_eq!(list_kinds(&mut world, recipient), []);
        assert_eq!(world.get_node(sender).has_conversation_ended(feed), Ok(true));
    }
    assert_eq!(start_conversation(&mut world, recipient, sender), Ok(feed));
    world.send_text(recipient, feed, "reply");
    world.network.run_for(TIMEOUT);
    assert_eq!(world.get_node(sender).has_conversation_ended(feed), Ok(false));

    world.call(recipient, |node, now| node.leave_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    let bodies = vec![tangle_device::body::Body::from_text("unheard").encode()];
    let request = tangle_device::PublishRequest { bodies, ..Default::default() };
    let error = world.call(sender, |node, now| node.publish(now, feed, request)).unwrap_err();
    assert_eq!(error.get_cause(), "conversation_ended");
}

/// Returns a conversation that `sender` owns, and that `recipient` follows.
fn start_accepted_conversation(world: &mut World, sender: HostId, recipient: HostId) -> TangleId {
    let feed = start_conversation(world, sender, recipient).unwrap();
    world.network.run_for(TIMEOUT);
    accept_requests(world, recipient);
    world.network.run_for(TIMEOUT);
    feed
}

#[test]
fn a_closure_applies_to_both_tangles_of_a_converted_conversation() {
    for unfollows_first in [true, false] {
        let (mut world, _, [sender, recipient]) = World::start_with_feed(PostFormat::V1);
        let predecessor = start_accepted_conversation(&mut world, sender, recipient);
        if unfollows_first {
            unfollow_conversation(&mut world, recipient, predecessor);
        }
        let feed = convert_feed(&mut world, sender, predecessor);
        for text in ["first", "second"] {
            for tangle in [predecessor, feed] {
                if world.get_node(recipient).is_feed_followed(&tangle) {
                    unfollow_conversation(&mut world, recipient, tangle);
                }
            }
            world.network.run_for(TIMEOUT);
            assert_eq!(world.get_node(sender).has_conversation_ended(feed), Ok(true));
            world.send_text(sender, feed, text);
            assert_eq!(list_kinds(&mut world, recipient).len(), 1);
            accept_requests(&mut world, recipient);
            world.network.run_for(TIMEOUT);
            assert!(list_texts(&mut world, recipient, feed).contains(&text.to_owned()));
            world.send_text(recipient, feed, "reply");
            assert_eq!(world.get_node(sender).has_conversation_ended(feed), Ok(false));
        }
    }
}

/// ```text
/// conversation ─┬─ message (sender, offline)
///               └─ closure (recipient)
/// ```
#[test]
fn a_closure_in_format_2_causes_a_request_only_for_a_message_that_it_has_not_seen() {
    for is_concurrent in [true, false] {
        let (mut world, _, [sender, recipient]) = World::start_with_feed(PostFormat::V1);
        let predecessor = start_accepted_conversation(&mut world, sender, recipient);
        let feed = convert_feed(&mut world, sender, predecessor);
        world.set_online(sender, !is_concurrent);
        world.send_text(sender, feed, "text");
        [predecessor, feed].into_iter().for_each(|tangle| unfollow_conversation(&mut world, recipient, tangle));
        world.network.run_for(TIMEOUT);
        world.set_online(sender, true);
        assert_eq!(list_kinds(&mut world, recipient).len(), usize::from(is_concurrent));
    }
}

#[test]
fn a_block_suspends_the_conversation_in_an_app_until_the_unblock() {
    for (unfollows_first, is_converted) in [(false, false), (true, false), (false, true)] {
        let (mut world, _, [sender, recipient]) = World::start_with_feed(PostFormat::V1);
        let mut feed = start_accepted_conversation(&mut world, sender, recipient);
        let (app, identity) = (connect_app(&mut world, recipient, feed), world.get_node(sender).get_identity());
        if is_converted {
            feed = convert_feed(&mut world, sender, feed);
        }
        if unfollows_first {
            unfollow_conversation(&mut world, recipient, feed);
            world.network.run_for(TIMEOUT);
        }
        assert!(world.get_node(app).is_feed_followed(&feed));
        world.call(recipient, |node, now| node.set_blocked(now, identity, true)).unwrap();
        world.network.run_for(TIMEOUT);
        assert_eq!(world.get_node(app).list_followed_feeds(), []);
        world.restart_device(app, true);
        world.send_text(sender, feed, "while blocked");
        world.network.run_for(TIMEOUT);
        assert_eq!(world.get_node(app).list_followed_feeds(), []);
        assert!(!list_texts(&mut world, app, feed).contains(&"while blocked".to_owned()));

        world.call(recipient, |node, now| node.set_blocked(now, identity, false)).unwrap();
        for tangle in world.get_node(recipient).list_suspended_conversations(identity).unwrap() {
            world.call(recipient, |node, now| node.follow_feed(now, tangle)).unwrap();
        }
        world.network.run_for(TIMEOUT);
        assert!(list_texts(&mut world, app, feed).contains(&"while blocked".to_owned()));
    }
}

/// Two people with two devices each write, unfollow, block and unblock at random, online and offline.
#[test]
fn every_message_reaches_a_recipient_who_accepts_all_requests() {
    for seed in 0..40 {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut world, _, [first, second]) = World::start_with_feed(PostFormat::V1);
        let hosts = [first, second, world.link_device(first), world.link_device(second)];
        world.network.run_for(TIMEOUT);
        let identities = hosts.map(|host| world.get_node(host).get_identity());
        // Pairs of the recipient and the text.
        let (mut sent, mut shown) = (BTreeSet::new(), BTreeSet::new());
        let mut record_shown_texts = |world: &mut World, index: usize| {
            for feed in world.get_node(hosts[index]).list_conversations(identities[index ^ 1]).unwrap() {
                shown.extend(list_texts(world, hosts[index], feed).into_iter().map(|text| (index % 2, text)));
            }
        };
        let set_blocked = |world: &mut World, index: usize, is_blocked: bool| {
            world.call(hosts[index], |node, now| node.set_blocked(now, identities[index ^ 1], is_blocked)).unwrap();
            let feeds = world.get_node(hosts[index]).list_suspended_conversations(identities[index ^ 1]).unwrap();
            for feed in feeds.into_iter().filter(|_| !is_blocked) {
                world.call(hosts[index], |node, now| node.follow_feed(now, feed)).unwrap();
            }
        };
        for step in 0..40 {
            let index = rng.random_range(0..hosts.len());
            let host = hosts[index];
            match rng.random_range(0..10) {
                0..3 => {
                    if let Ok(feed) = start_conversation(&mut world, host, hosts[index ^ 1]) {
                        world.send_text(host, feed, &step.to_string());
                        sent.insert(((index ^ 1) % 2, step.to_string()));
                    }
                }
                3 => accept_requests(&mut world, host),
                4 | 5 => {
                    record_shown_texts(&mut world, index);
                    if let Some(feed) = world.get_node(host).list_conversations(identities[index ^ 1]).unwrap().pop() {
                        unfollow_conversation(&mut world, host, feed);
                    }
                }
                6 | 7 => set_blocked(&mut world, index, rng.random_bool(0.4)),
                _ => world.set_online(host, rng.random()),
            }
            world.network.run_for(Duration::from_millis([0, 20, 3_000][rng.random_range(0..3)]));
        }
        hosts.iter().for_each(|&host| world.set_online(host, true));
        for _ in 0..3 {
            world.network.run_for(TIMEOUT);
            for (index, host) in [first, second].into_iter().enumerate() {
                if !world.get_node(host).list_blocked_people().unwrap().is_empty() {
                    set_blocked(&mut world, index, false);
                }
                accept_requests(&mut world, host);
            }
        }
        world.network.run_for(TIMEOUT);
        (0..hosts.len()).for_each(|index| record_shown_texts(&mut world, index));
        assert_eq!(Vec::from_iter(sent.difference(&shown)), Vec::<&_>::new(), "seed {seed}");
    }
}
