//! Grants and requests that arrive after a feed was left or unfollowed.

use super::*;

/// Returns the world, the offline owner, the feed, a newcomer whose request waits at the relays, and the ticket.
fn start_pending_join() -> (World, HostId, TangleId, HostId, String) {
    let (mut world, owner, feed) = start_feed();
    let ticket = issue_invite(&mut world, owner, feed, 1);
    world.set_online(owner, false);
    let (newcomer, state) = add_newcomer(&mut world, &ticket);
    assert_eq!(state, JoinState::Pending);
    (world, owner, feed, newcomer, ticket)
}

fn cancel_join(world: &mut World, host: HostId, feed: TangleId, is_leaving: bool) {
    match is_leaving {
        true => _ = world.call(host, |node, now| node.leave_feed(now, feed)).unwrap(),
        false => world.call(host, |node, now| node.unfollow_feed(now, feed)).unwrap(),
    }
    world.network.run_for(TIMEOUT);
}

#[test]
fn a_cancelled_request_takes_no_use_after_a_repetition_and_a_restart() {
    for is_leaving in [true, false] {
        let (mut world, owner, feed, newcomer, ticket) = start_pending_join();
        assert_eq!(use_invite(&mut world, newcomer, &ticket), Ok(JoinState::Pending));
        world.set_online(newcomer, false);
        cancel_join(&mut world, newcomer, feed, is_leaving);
        world.call(newcomer, |node, _| node.dismiss_join(feed).map(|()| node.request_barrier())).unwrap();
        world.network.run_for(TIMEOUT);
        world.restart_device(newcomer, true);
        world.network.run_for(TIMEOUT);
        world.set_online(newcomer, false);
        reconnect_device(&mut world, owner);
        assert_eq!(find_role(&mut world, owner, feed, newcomer), None);
        assert_eq!(add_newcomer(&mut world, &ticket).1, JOINED);
    }
}

#[test]
fn a_cancellation_does_not_cover_the_next_request_with_the_same_invite() {
    let (mut world, owner, feed, newcomer, ticket) = start_pending_join();
    cancel_join(&mut world, newcomer, feed, true);
    assert_eq!(use_invite(&mut world, newcomer, &ticket), Ok(JoinState::Pending));
    reconnect_device(&mut world, owner);
    assert_eq!(get_join_state(&mut world, newcomer), JOINED);
}

/// An expected failure: journal/bug-cancelled-join-uses-up-invite.md.
#[test]
#[should_panic(expected = "the person who left has a role")]
fn late_grant_outlasts_cancelled_join() {
    let (mut world, owner, feed, newcomer, _) = start_pending_join();
    let identity = world.get_node(newcomer).get_identity();
    world.network.set_disk_delay(owner, Duration::from_millis(100));
    world.set_online(owner, true);
    world.wait_until(owner, |node| {
        node.get_store_mut().read_uncommitted_graph(&feed, |graph| graph.get_role(&identity).is_some()).unwrap()
    });
    world.set_online(owner, false);
    cancel_join(&mut world, newcomer, feed, true);
    world.network.run_for(2 * LIFETIME);
    reconnect_device(&mut world, owner);
    assert_eq!(find_role(&mut world, owner, feed, newcomer), None, "the person who left has a role");
}

#[test]
fn a_cancelled_request_that_is_granted_ends_as_the_join_reports() {
    for is_leaving in [true, false] {
        let (mut world, owner, feed, newcomer, _) = start_pending_join();
        world.set_online(newcomer, false);
        cancel_join(&mut world, newcomer, feed, is_leaving);
        [owner, newcomer].into_iter().for_each(|host| reconnect_device(&mut world, host));
        let expected =
            if is_leaving { (create_refusal(JoinRefusal::Cancelled), None) } else { (JOINED, Some(Role::Writer)) };
        assert_eq!((get_join_state(&mut world, newcomer), find_role(&mut world, owner, feed, newcomer)), expected);
    }
}

#[test]
fn leaving_gives_up_an_unseen_role_and_keeps_a_later_one() {
    let (mut world, owner, feed) = start_feed();
    let (ticket, person) = (issue_invite(&mut world, owner, feed, 1), world.add_person());
    world.wait_until_settled(person);
    world.set_online(person, false);
    assert_eq!(use_invite(&mut world, person, &ticket), Ok(JoinState::Pending));
    world.call(person, |node, now| node.leave_feed(now, feed)).unwrap();
    for expected in [None, Some(Role::Writer)] {
        let contacts = vec![world.get_node(person).get_identity().to_string().parse().unwrap()];
        let change = tangle_device::AccessChange::Grant { feed, contacts, role: Role::Writer };
        world.change_access(owner, change).unwrap();
        world.network.run_for(TIMEOUT);
        reconnect_device(&mut world, person);
        assert_eq!(find_role(&mut world, owner, feed, person), expected);
    }
}

#[test]
fn following_again_keeps_the_role_of_a_cancelled_request() {
    let (mut world, owner, feed, newcomer, _) = start_pending_join();
    world.set_online(newcomer, false);
    cancel_join(&mut world, newcomer, feed, true);
    world.call(newcomer, |node, now| node.follow_feed(now, feed)).unwrap();
    [owner, newcomer].into_iter().for_each(|host| reconnect_device(&mut world, host));
    assert_eq!(get_join_state(&mut world, newcomer), JOINED);
    assert_eq!(find_role(&mut world, owner, feed, newcomer), Some(Role::Writer));
}

#[test]
fn an_earlier_departure_keeps_the_role_in_a_feed_that_another_device_has_followed_since() {
    let (mut world, owner, feed) = start_feed();
    let laptop = world.add_person();
    let phone = world.link_device(laptop);
    world.wait_until_settled(phone);
    world.set_online(laptop, false);
    world.call(laptop, |node, now| node.follow_feed(now, feed)).unwrap();
    world.call(laptop, |node, now| node.leave_feed(now, feed)).unwrap();
    world.sync_directly(laptop, phone).unwrap();
    world.add_member(owner, feed, phone, Role::Writer);
    world.wait_until_settled(phone);
    world.call(phone, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.wait_until_settled(phone);
    reconnect_device(&mut world, laptop);
    assert_eq!(find_role(&mut world, owner, feed, laptop), Some(Role::Writer));
}
