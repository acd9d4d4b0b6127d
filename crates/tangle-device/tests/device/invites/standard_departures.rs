//! A standard device leaves a feed, although only a manage device can give up a role.

use super::departures::{cancel_join, start_pending_join};
use super::*;

/// Returns the world, the owner, the feed, and a `standard` device whose cancelled request has been granted.
fn grant_after_standard_device_left() -> (World, HostId, TangleId, HostId) {
    let (mut world, owner, feed) = start_feed();
    let (ticket, phone) = (issue_invite(&mut world, owner, feed, 1), world.add_person());
    let laptop = add_synced_device(&mut world, phone);
    world.set_online(owner, false);
    assert_eq!(use_invite(&mut world, laptop, &ticket), Ok(JoinState::Pending));
    world.set_online(laptop, false);
    cancel_join(&mut world, laptop, feed, true);
    [owner, laptop].into_iter().for_each(|host| reconnect_device(&mut world, host));
    (world, owner, feed, laptop)
}

#[test]
fn a_standard_device_stops_checking_a_left_feed_whose_role_it_cannot_give_up() {
    let (mut world, _, feed, laptop) = grant_after_standard_device_left();
    world.network.run_for(2 * LIFETIME);
    assert!(!world.get_node(laptop).get_store().contains_tangle(&feed));
}

#[test]
fn a_manage_device_gives_up_the_grant_for_a_request_that_a_standard_device_cancelled() {
    let (mut world, owner, feed, laptop) = grant_after_standard_device_left();
    assert_eq!(find_role(&mut world, owner, feed, laptop), None, "the person who left has a role");
}

/// Counts the `revoke` posts of `feed`.
fn count_revocations(world: &mut World, host: HostId, feed: TangleId) -> usize {
    let count_posts = |graph: &tangle_core::Graph| {
        graph.iterate_control_posts(0..graph.len()).filter(|post| post.kind().name() == "revoke").count()
    };
    world.get_node(host).get_store_mut().read_graph(&feed, count_posts).unwrap()
}

#[test]
fn one_of_the_other_manage_devices_gives_up_the_grant_after_the_leaving_device_is_lost() {
    let (mut world, owner, feed, phone, _) = start_pending_join();
    let laptops = [(); 2].map(|()| pair_device_with_level(&mut world, phone, KeyLevel::Manage, 0));
    world.network.run_for(TIMEOUT);
    [phone, laptops[0], laptops[1]].into_iter().for_each(|host| world.set_online(host, false));
    reconnect_device(&mut world, owner);
    cancel_join(&mut world, phone, feed, true);
    world.sync_directly(phone, laptops[0]).unwrap();
    world.network.stop_node(phone, Stop::PowerLoss);
    assert_eq!(find_role(&mut world, owner, feed, laptops[0]), Some(Role::Writer));
    laptops.into_iter().for_each(|host| world.set_online(host, true));
    world.network.run_for(TIMEOUT);
    assert_eq!(find_role(&mut world, owner, feed, laptops[0]), None);
    assert_eq!(count_revocations(&mut world, owner, feed), 1);
}

#[test]
fn a_standard_device_that_lacks_the_feed_cannot_end_a_role_by_leaving() {
    let (mut world, owner, feed) = start_feed();
    let (ticket, phone) = (issue_invite(&mut world, owner, feed, 1), world.add_person());
    let laptop = add_synced_device(&mut world, phone);
    world.set_online(laptop, false);
    assert_eq!(use_invite(&mut world, phone, &ticket), Ok(JOINED));
    world.call(laptop, |node, now| node.follow_feed(now, feed)).unwrap();
    cancel_join(&mut world, laptop, feed, true);
    world.call(phone, |node, now| node.unfollow_feed(now, feed)).unwrap();
    reconnect_device(&mut world, laptop);
    assert_eq!(find_role(&mut world, owner, feed, phone), Some(Role::Writer));
}

#[test]
fn a_standard_device_cannot_end_a_role_whose_request_was_replaced_or_whose_device_is_lost() {
    for is_replaced in [true, false] {
        let (mut world, owner, feed) = start_feed();
        let options = InviteOptions { max_use_count: 1, lifetime: LIFETIME, role: Role::Admin, needs_approval: false };
        let withdrawn_ticket = issue_invite_with(&mut world, owner, feed, options);
        world.call(owner, |node, now| node.withdraw_feed_invite(now, feed, &withdrawn_ticket)).unwrap();
        let (ticket, phone) = (issue_invite(&mut world, owner, feed, 1), world.add_person());
        let [laptop, tablet] = [(); 2].map(|()| add_synced_device(&mut world, phone));
        world.set_online(owner, false);
        assert_eq!(use_invite(&mut world, laptop, &ticket), Ok(JoinState::Pending));
        match is_replaced {
            true => _ = use_invite(&mut world, laptop, &withdrawn_ticket).unwrap(),
            false => _ = world.network.stop_node(laptop, Stop::PowerLoss),
        }
        world.set_online(tablet, false);
        reconnect_device(&mut world, owner);
        assert_eq!(find_role(&mut world, owner, feed, phone), Some(Role::Writer));
        if !is_replaced {
            world.network.run_for(2 * LIFETIME);
        }
        cancel_join(&mut world, tablet, feed, true);
        reconnect_device(&mut world, tablet);
        assert_eq!(find_role(&mut world, owner, feed, phone), Some(Role::Writer), "is_replaced: {is_replaced}");
    }
}
