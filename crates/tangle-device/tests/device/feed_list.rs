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
