//! Which feeds a person follows.

use std::time::Duration;

use tangle_core::{Role, TangleId};

use crate::support::World;

const SECOND: Duration = Duration::from_secs(1);

/// ```text
/// follow ─┬─ unfollow                 phone
///         └─ unfollow ── follow       laptop
/// ```
#[test]
fn a_follow_beats_a_concurrent_unfollow_whatever_the_clocks_say() {
    for offset_ms in [-86_400_000, 86_400_000] {
        let mut world = World::start();
        let phone = world.add_person();
        let (feed, laptop) = (world.create_feed(phone), world.link_device(phone));
        world.network.run_for(2 * SECOND);
        [phone, laptop].into_iter().for_each(|device| world.set_online(device, false));
        world.network.set_clock_offset(phone, offset_ms);
        for device in [phone, laptop] {
            world.call(device, |node, now| node.unfollow_feed(now, feed)).unwrap();
        }
        world.call(laptop, |node, now| node.follow_feed(now, feed)).unwrap();
        world.sync_directly(phone, laptop).unwrap();
        assert!(world.get_node(phone).is_feed_followed(&feed) && world.get_node(laptop).is_feed_followed(&feed));
    }
}

/// ```text
/// follow ─┬─ key_notice               phone
///         └─ unfollow ── follow       revoked laptop, of two feeds
/// ```
#[test]
fn entries_that_are_concurrent_with_the_revocation_of_their_key_are_ignored() {
    let mut world = World::start();
    let phone = world.add_person();
    let (feed, laptop, other_feed) =
        (world.create_feed(phone), world.link_device(phone), TangleId::from_bytes([9; 32]));
    world.network.run_for(2 * SECOND);
    world.set_online(laptop, false);
    world.call(laptop, |node, now| node.unfollow_feed(now, feed).and(node.follow_feed(now, other_feed))).unwrap();
    let key = world.get_node(laptop).get_key();
    world.call(phone, |node, now| node.revoke_keys(now, &[key])).unwrap();
    world.network.run_for(5 * SECOND);
    world.set_online(laptop, true);
    world.network.run_for(5 * SECOND);
    assert_eq!(world.get_status(laptop).unsaved_count, 0);
    assert!(world.get_node(phone).is_feed_followed(&feed) && !world.get_node(phone).is_feed_followed(&other_feed));
}

#[test]
fn a_long_feed_list_gives_the_same_feeds_after_a_restart() {
    let mut world = World::start();
    let (phone, _) = world.add_person_with(None);
    for index in 0..1000_u32 {
        let feed = TangleId::from_bytes([(index * index % 47) as u8; 32]);
        let is_followed = world.get_node(phone).is_feed_followed(&feed);
        world
            .call(
                phone,
                |node, now| if is_followed { node.unfollow_feed(now, feed) } else { node.follow_feed(now, feed) },
            )
            .unwrap();
        world.network.run_for(SECOND * (index % 2));
    }
    let expected = world.get_node(phone).list_followed_feeds();
    world.restart_device(phone, false);
    assert_eq!(world.get_node(phone).list_followed_feeds(), expected);
}

#[test]
fn the_id_of_an_identity_is_refused_or_unfollowed() {
    let mut world = World::start();
    let (phone, member, stranger) = (world.add_person(), world.add_person(), world.add_person());
    let feed = world.create_feed(phone);
    world.add_member(phone, feed, member, Role::Reader);
    world.wait_until_settled(phone);
    let [member, stranger] = [member, stranger].map(|device| world.get_node(device).get_identity());
    assert_eq!(world.call(phone, |node, now| node.follow_feed(now, member)).unwrap_err().get_cause(), "not_a_feed");
    world.call(phone, |node, now| node.follow_feed(now, stranger)).unwrap();
    world.wait_until(phone, |node| !node.is_feed_followed(&stranger));
}

#[test]
fn a_feed_that_was_left_is_deleted_on_every_device_once_three_relays_have_it() {
    let mut world = World::start();
    let (admin, phone) = (world.add_person(), world.add_person());
    let (feed, laptop) = (world.create_feed(admin), world.link_device(phone));
    world.add_member(admin, feed, phone, Role::Writer);
    world.network.run_for(2 * SECOND);
    world.publish(laptop, feed, 10).unwrap();
    world.network.run_for(2 * SECOND);
    let list_copies =
        |world: &mut World| [phone, laptop].map(|device| world.get_node(device).get_store().contains_tangle(&feed));

    world.set_online(laptop, false);
    world.network.set_paused(world.relays[0], true);
    world.call(phone, |node, now| node.apply_access_change(now, tangle_device::AccessChange::Leave { feed })).unwrap();
    world.network.run_for(30 * SECOND);
    assert_eq!((world.get_status(phone).unsaved_count, list_copies(&mut world)), (0, [true, true]));

    world.network.set_paused(world.relays[0], false);
    world.network.run_for(10 * SECOND);
    [phone, laptop].into_iter().for_each(|device| world.restart_device(device, true));
    world.network.run_for(2 * SECOND);
    assert_eq!(list_copies(&mut world), [false, false]);

    world.add_member(admin, feed, phone, Role::Writer);
    [phone, laptop].into_iter().for_each(|device| _ = world.wait_for_post_count(device, feed, 10));
    world.wait_until_settled(laptop);
}

/// ```text
/// follow ─┬─ unfollow     laptop
///         └─ follow       phone, which still follows the feed
/// ```
#[test]
fn a_repeated_follow_beats_an_unfollow_that_has_not_arrived() {
    let mut world = World::start();
    let phone = world.add_person();
    let (feed, laptop) = (world.create_feed(phone), world.link_device(phone));
    world.network.run_for(2 * SECOND);
    world.set_online(phone, false);
    world.call(laptop, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.call(phone, |node, now| node.follow_feed(now, feed)).unwrap();
    world.set_online(phone, true);
    world.network.run_for(2 * SECOND);
    assert!(world.get_node(phone).is_feed_followed(&feed) && world.get_node(laptop).is_feed_followed(&feed));
}

#[test]
fn offline_key_notices_keep_the_saved_follows_of_the_revoked_key() {
    let mut world = World::start();
    let phone = world.add_person();
    let laptop = world.link_device(phone);
    world.network.run_for(2 * SECOND);
    world.set_online(phone, false);
    let (feed, key) = (world.create_feed(laptop), world.get_node(laptop).get_key());
    world.wait_until_settled(laptop);
    world.call(phone, |node, now| node.revoke_keys(now, &[key]).and(node.post_key_notices(now))).unwrap();
    world.set_online(phone, true);
    world.wait_until(phone, |node| node.is_feed_followed(&feed) && !node.has_pending_notices());
}

#[test]
fn a_revoked_device_keeps_its_offline_feed_and_a_repair_on_another_device_follows_it() {
    let mut world = World::start();
    let phone = world.add_person();
    let laptop = world.link_device(phone);
    world.network.run_for(2 * SECOND);
    world.set_online(laptop, false);
    let (feed, list) = (world.create_feed(laptop), world.get_node(laptop).get_feed_list_id().unwrap());
    world.revoke_device(phone, laptop);
    let posts = world.get_node(phone).get_store_mut().read_posts(&list, 0..u32::MAX, usize::MAX).unwrap();
    world.call(laptop, |node, _| node.start_import(list, posts)).unwrap();
    world.set_online(laptop, true);
    world.network.run_for(10 * SECOND);
    assert!(world.get_node(laptop).is_feed_followed(&feed) && !world.get_node(phone).is_feed_followed(&feed));
    assert_eq!(world.call(phone, |node, now| node.repair_posts(now)).unwrap().followed_feeds, [feed]);
}

fn create_unknown_id(index: usize) -> TangleId {
    TangleId::from_bytes(*blake3::hash(&index.to_le_bytes()).as_bytes())
}

#[test]
fn the_follows_of_a_revoked_key_do_not_count_against_the_limit() {
    let mut world = World::start();
    let (phone, _) = world.add_person_with(None);
    let stolen = world.link_device(phone);
    world.sync_directly(stolen, phone).unwrap();
    world.call(stolen, |node, now| {
        for index in node.list_followed_feeds().len()..tangle_device::limits::MAX_FOLLOWED_FEEDS {
            node.follow_feed(now, create_unknown_id(index)).unwrap();
        }
    });
    world.sync_directly(stolen, phone).unwrap();
    let error = world.call(phone, |node, now| node.create_feed(now, "feed", false)).unwrap_err();
    assert!(error.to_string().contains("8000"), "{error}");
    world.revoke_device(phone, stolen);
    world.create_feed(phone);
    world.call(phone, |node, now| node.follow_feed(now, create_unknown_id(0))).unwrap();
}
