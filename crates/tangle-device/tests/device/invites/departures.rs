//! Grants and requests that arrive after a feed was left or unfollowed.

use super::*;

/// Returns the world, the offline owner, the feed, a newcomer whose request waits at the relays, and the ticket.
pub fn start_pending_join() -> (World, HostId, TangleId, HostId, String) {
    let (mut world, owner, feed) = start_feed();
    let ticket = issue_invite(&mut world, owner, feed, 1);
    world.set_online(owner, false);
    let (newcomer, state) = add_newcomer(&mut world, &ticket);
    assert_eq!(state, JoinState::Pending);
    (world, owner, feed, newcomer, ticket)
}

pub fn cancel_join(world: &mut World, host: HostId, feed: TangleId, is_leaving: bool) {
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

#[test]
fn a_newcomer_who_left_gives_up_a_grant_that_arrives_after_the_expiry() {
    check_late_grant(false, 0);
}

#[test]
fn a_person_who_left_a_public_feed_deletes_it_and_gives_up_a_grant_that_arrives_after_the_expiry() {
    check_late_grant(true, 0);
}

#[test]
fn late_grant_outlasts_absent_leaver() {
    check_late_grant(true, 30);
}

#[test]
fn a_grant_by_name_in_a_left_and_deleted_feed_stays_and_is_downloaded_once() {
    let (mut world, owner, _) = start_feed();
    let feed = world.call(owner, |node, now| node.create_feed(now, "feed", true)).unwrap();
    let ticket = issue_invite(&mut world, owner, feed, 1);
    world.publish(owner, feed, 1000).unwrap();
    world.wait_until_settled(owner);
    world.set_online(owner, false);
    let (person, _) = add_newcomer(&mut world, &ticket);
    cancel_join(&mut world, person, feed, true);
    world.network.run_for(2 * LIFETIME);
    reconnect_device(&mut world, owner);
    let contacts = vec![world.get_node(person).get_identity().to_string().parse().unwrap()];
    world.change_access(owner, tangle_device::AccessChange::Grant { feed, contacts, role: Role::Writer }).unwrap();
    let has_downloaded = [(); 2].map(|()| {
        world.network.take_traffic();
        world.restart_device(person, true);
        world.network.run_for(Duration::from_secs(120));
        assert!(world.get_node(person).get_store().get_committed_log(&feed).is_empty());
        world.network.take_traffic().count_crossing_bytes(&[person]) > 64_000
    });
    assert_eq!((has_downloaded, find_role(&mut world, owner, feed, person)), ([true, false], Some(Role::Writer)));
}

/// The person who left is offline for `offline_day_count` days from the upload of the grant.
fn check_late_grant(is_public: bool, offline_day_count: u64) {
    let (mut world, owner, _) = start_feed();
    let feed = world.call(owner, |node, now| node.create_feed(now, "feed", is_public)).unwrap();
    let ticket = issue_invite(&mut world, owner, feed, 1);
    world.set_online(owner, false);
    let (newcomer, _) = add_newcomer(&mut world, &ticket);
    let identity = world.get_node(newcomer).get_identity();
    world.network.set_disk_delay(owner, Duration::from_millis(100));
    world.set_online(owner, true);
    world.wait_until(owner, |node| {
        node.get_store_mut().read_uncommitted_graph(&feed, |graph| graph.get_role(&identity).is_some()).unwrap()
    });
    world.set_online(owner, false);
    cancel_join(&mut world, newcomer, feed, true);
    world.network.run_for(2 * LIFETIME);
    assert!(world.get_node(newcomer).get_store().get_committed_log(&feed).is_empty());
    world.restart_device(newcomer, offline_day_count == 0);
    reconnect_device(&mut world, owner);
    assert_eq!(world.call(owner, |node, now| node.list_feed_invites(now, feed)).unwrap()[0].use_count, 1);
    if offline_day_count > 0 {
        for _ in 0..offline_day_count {
            world.network.skip_time(Duration::from_hours(24));
            world.network.run_for(TIMEOUT);
        }
        reconnect_device(&mut world, newcomer);
    }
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

/// Returns the world, the offline owner, the feed, and a device with a valid request. The request of the person's other
/// device has expired.
fn expire_other_devices_request() -> (World, HostId, TangleId, HostId) {
    let (mut world, owner, feed) = start_feed();
    let phone = world.add_person();
    let laptop = add_synced_device(&mut world, phone);
    let tickets = [LIFETIME, 3 * LIFETIME].map(|lifetime| {
        issue_invite_with(
            &mut world,
            owner,
            feed,
            InviteOptions { max_use_count: 1, lifetime, role: Role::Writer, needs_approval: false },
        )
    });
    world.set_online(owner, false);
    for (host, ticket) in [phone, laptop].into_iter().zip(tickets) {
        assert_eq!(use_invite(&mut world, host, &ticket), Ok(JoinState::Pending));
    }
    world.network.run_for(LIFETIME);
    assert_eq!(get_join_state(&mut world, phone), create_refusal(JoinRefusal::Expired));
    (world, owner, feed, laptop)
}

#[test]
fn a_request_is_granted_after_another_devices_request_has_expired() {
    let (mut world, owner, feed, laptop) = expire_other_devices_request();
    reconnect_device(&mut world, owner);
    assert_eq!(find_role(&mut world, owner, feed, laptop), Some(Role::Writer));
    assert_eq!(get_join_state(&mut world, laptop), JOINED);
}

#[test]
fn a_refusal_keeps_a_feed_that_another_device_has_asked_to_join() {
    let (mut world, _, feed, laptop) = expire_other_devices_request();
    let state = get_join_state(&mut world, laptop);
    assert_ne!(state, create_refusal(JoinRefusal::Cancelled), "the valid request is reported as cancelled");
    assert_eq!((state, world.get_node(laptop).is_feed_followed(&feed)), (JoinState::Pending, true));
}

#[test]
fn leaving_on_another_device_cancels_the_request_at_the_admins() {
    let (mut world, owner, feed, newcomer, ticket) = start_pending_join();
    let laptop = add_synced_device(&mut world, newcomer);
    cancel_join(&mut world, laptop, feed, true);
    reconnect_device(&mut world, owner);
    assert_eq!(add_newcomer(&mut world, &ticket).1, JOINED);
}

#[test]
fn a_cancelled_request_keeps_the_role_from_another_devices_invite() {
    for delay in [TIMEOUT, 2 * LIFETIME] {
        let (mut world, owner, feed, phone, _) = start_pending_join();
        let laptop = add_synced_device(&mut world, phone);
        cancel_join(&mut world, phone, feed, true);
        world.network.run_for(delay);
        reconnect_device(&mut world, owner);
        let ticket = issue_invite(&mut world, owner, feed, 1);
        [owner, laptop].into_iter().for_each(|host| world.set_online(host, false));
        assert_eq!(super::reservations::join_directly(&mut world, laptop, owner, &ticket), JOINED);
        reconnect_device(&mut world, owner);
        assert_eq!(find_role(&mut world, owner, feed, phone), Some(Role::Writer));
    }
}

#[test]
fn cancelled_requests_keep_the_role_from_a_request_that_the_leave_did_not_observe() {
    let (mut world, owner, feed, phone, ticket) = start_pending_join();
    let laptop = add_synced_device(&mut world, phone);
    assert_eq!(use_invite(&mut world, laptop, &ticket), Ok(JoinState::Pending));
    cancel_join(&mut world, phone, feed, true);
    reconnect_device(&mut world, owner);
    let ticket = issue_invite(&mut world, owner, feed, 1);
    [owner, laptop].into_iter().for_each(|host| world.set_online(host, false));
    assert_eq!(super::reservations::join_directly(&mut world, laptop, owner, &ticket), JOINED);
    reconnect_device(&mut world, owner);
    assert!(find_role(&mut world, owner, feed, phone).is_some(), "the role from the later request is gone");
}

#[test]
fn the_refusal_of_a_repeated_request_does_not_unfollow() {
    for has_other_request in [false, true] {
        let (mut world, owner, feed, phone, ticket) = start_pending_join();
        let laptop = add_synced_device(&mut world, phone);
        if has_other_request {
            let options =
                InviteOptions { max_use_count: 1, lifetime: 3 * LIFETIME, role: Role::Writer, needs_approval: false };
            let other_ticket = issue_invite_with(&mut world, owner, feed, options);
            assert_eq!(use_invite(&mut world, laptop, &other_ticket), Ok(JoinState::Pending));
        }
        assert_eq!(use_invite(&mut world, phone, &ticket), Ok(JoinState::Pending));
        world.network.run_for(LIFETIME);
        assert_eq!(get_join_state(&mut world, phone), create_refusal(JoinRefusal::Expired));
        assert!(world.get_node(laptop).is_feed_followed(&feed));
    }
}

#[test]
fn leaving_gives_up_the_grant_for_a_stopped_devices_earlier_request() {
    for is_phone_first in [true, false] {
        let (mut world, owner, feed) = start_feed();
        let laptop = world.add_person();
        let phone = add_synced_device(&mut world, laptop);
        let tickets = [(); 2].map(|()| issue_invite(&mut world, owner, feed, 1));
        world.set_online(owner, false);
        let hosts = if is_phone_first { [phone, laptop] } else { [laptop, phone] };
        for (host, ticket) in hosts.into_iter().zip(tickets) {
            assert_eq!(use_invite(&mut world, host, &ticket), Ok(JoinState::Pending));
        }
        world.set_online(phone, false);
        cancel_join(&mut world, laptop, feed, true);
        reconnect_device(&mut world, owner);
        assert_eq!(find_role(&mut world, owner, feed, laptop), None);
    }
}

#[test]
fn leaving_gives_up_the_grant_for_a_replaced_request() {
    let (mut world, owner, feed, phone, _) = start_pending_join();
    let ticket = issue_invite(&mut world, owner, feed, 1);
    assert_eq!(use_invite(&mut world, phone, &ticket), Ok(JoinState::Pending));
    cancel_join(&mut world, phone, feed, true);
    reconnect_device(&mut world, owner);
    assert_eq!(find_role(&mut world, owner, feed, phone), None);
}

/// An earlier release signs such a grant for a migrated invite that it has not announced yet.
#[test]
fn leaving_gives_up_a_grant_that_does_not_link_its_announcement() {
    let (mut world, owner, feed) = start_feed();
    let ticket = issue_invite(&mut world, owner, feed, 2);
    let member = add_newcomer(&mut world, &ticket).0;
    world.set_online(owner, false);
    let phone = add_newcomer(&mut world, &ticket).0;
    cancel_join(&mut world, phone, feed, true);
    let [member, identity] = [member, phone].map(|host| world.get_node(host).get_identity());
    let secret_key = world.get_secret_key(owner);
    world.publish(owner, feed, 1).unwrap();
    crate::revocations::sign_directly(&mut world, owner, &secret_key, feed, |composer, graph| {
        let grant = graph.get_control_post(graph.list_role_changes(&member)[0]).unwrap();
        let body = tangle_core::ClearBody::decode(grant.body().bytes_or_empty()).unwrap();
        let body = tangle_core::ClearBody { data: &body.data[..32], ..body }.encode();
        composer.compose_grant_after(graph, [identity].into(), Role::Writer, &[], &|_| body.clone(), &[]).unwrap()
    });
    world.network.run_for(TIMEOUT);
    assert_eq!(find_role(&mut world, owner, feed, phone), Some(Role::Writer));
    reconnect_device(&mut world, owner);
    assert_eq!(find_role(&mut world, owner, feed, phone), None);
}

#[test]
fn a_device_that_missed_its_requests_expiry_keeps_the_role_from_a_later_invite() {
    let (mut world, owner, feed, phone, ticket) = start_pending_join();
    let laptop = add_synced_device(&mut world, phone);
    assert_eq!(use_invite(&mut world, laptop, &ticket), Ok(JoinState::Pending));
    cancel_join(&mut world, phone, feed, true);
    world.set_online(phone, false);
    world.network.run_for(LIFETIME);
    reconnect_device(&mut world, owner);
    let ticket = issue_invite(&mut world, owner, feed, 1);
    [owner, laptop].into_iter().for_each(|host| world.set_online(host, false));
    assert_eq!(super::reservations::join_directly(&mut world, laptop, owner, &ticket), JOINED);
    [owner, phone].into_iter().for_each(|host| reconnect_device(&mut world, host));
    assert_eq!(find_role(&mut world, owner, feed, phone), Some(Role::Writer));
}

#[test]
fn a_leave_that_a_power_loss_undoes_has_not_cancelled_the_request() {
    let (mut world, owner, feed, newcomer, _) = start_pending_join();
    world.network.set_disk_delay(newcomer, Duration::from_secs(1));
    world.call(newcomer, |node, now| node.leave_feed(now, feed)).unwrap();
    world.network.run_for(Duration::from_millis(500));
    world.network.set_disk_delay(newcomer, Duration::ZERO);
    world.restart_device(newcomer, true);
    assert_eq!(get_join_state(&mut world, newcomer), JoinState::Pending);
    reconnect_device(&mut world, owner);
    assert_eq!(get_join_state(&mut world, newcomer), JOINED);
}

#[test]
fn a_pending_join_tells_whether_the_feed_is_downloading() {
    let (mut world, owner, feed, newcomer, _) = start_pending_join();
    assert!(!world.get_node(newcomer).get_join(&feed).unwrap().is_downloading);
    (0..5).for_each(|_| _ = world.publish(owner, feed, 1000).unwrap());
    world.network.set_bandwidth(newcomer, 200_000);
    world.set_online(owner, true);
    world.wait_until(newcomer, |node| node.get_store().get_committed_log(&feed).len() > 100);
    let join = world.get_node(newcomer).get_join(&feed).unwrap();
    assert_eq!((join.state, join.is_downloading), (JoinState::Pending, true));
    world.network.run_for(TIMEOUT);
    let join = world.get_node(newcomer).get_join(&feed).unwrap();
    assert_eq!((join.state, join.is_downloading), (JOINED, false));
}
