//! An invite's limit, when its admins cannot reach each other.
//!
//! ```text
//! invite ── release of the hold ─┬─ first admin: reservation(first newcomer) ─────────────┬─ grant(first newcomer)
//!                                └─ second admin: reservation(second newcomer) ── release ─┘
//! ```

use super::*;

const UNAVAILABLE: JoinState = JoinState::Refused { reason: JoinRefusal::Unavailable };

/// Returns the state of the join of `newcomer`, which has found `admin` on the local network.
pub(super) fn join_directly(world: &mut World, newcomer: HostId, admin: HostId, ticket: &str) -> JoinState {
    world.call(newcomer, |node, now| node.start_join(now, ticket)).unwrap();
    let event = tangle_sync::Event::Discovered { address: crate::support::get_address(admin) };
    world.network.call_node(newcomer, |node: &mut tangle_device::DeviceNode, now, io| {
        tangle_sync::Node::handle_event(node, now, event, io)
    });
    world.network.run_for(TIMEOUT);
    get_join_state(world, newcomer)
}

/// Returns the feed, its owner and another admin, and two people without a role.
fn start_two_admins() -> (World, TangleId, [HostId; 2], [HostId; 2]) {
    let (mut world, issuer, feed) = start_feed();
    let admins = [issuer, add_synced_member(&mut world, issuer, feed, Role::Admin)];
    let newcomers = [(); 2].map(|()| world.add_person());
    world.network.run_for(TIMEOUT);
    (world, feed, admins, newcomers)
}

fn count_uses(world: &mut World, admin: HostId, feed: TangleId) -> u32 {
    world.call(admin, |node, now| node.list_feed_invites(now, feed)).unwrap()[0].use_count
}

fn assert_one_is_admitted(world: &mut World, feed: TangleId, admin: HostId, newcomers: [HostId; 2]) {
    let states = newcomers.map(|host| get_join_state(world, host));
    assert!(states.contains(&JOINED) && states.contains(&create_refusal(JoinRefusal::UsedUp)), "{states:?}");
    assert_eq!(count_uses(world, admin, feed), 1);
}

#[test]
fn admins_without_relays_admit_nobody_with_a_shared_invite_and_one_person_afterwards() {
    let (mut world, feed, admins, newcomers) = start_two_admins();
    let ticket = issue_invite(&mut world, admins[0], feed, 1);
    admins.into_iter().chain(newcomers).for_each(|host| world.set_online(host, false));
    for (admin, newcomer) in admins.into_iter().zip(newcomers) {
        assert_eq!(join_directly(&mut world, newcomer, admin, &ticket), UNAVAILABLE);
    }
    admins.into_iter().chain(newcomers).for_each(|host| world.set_online(host, true));
    world.network.run_for(TIMEOUT);
    assert_one_is_admitted(&mut world, feed, admins[0], newcomers);
}

#[test]
fn only_the_issuer_admits_with_an_invite_from_the_outage_until_it_reaches_the_relays() {
    let (mut world, feed, admins, newcomers) = start_two_admins();
    admins.into_iter().chain(newcomers).for_each(|host| world.set_online(host, false));
    let ticket = issue_invite(&mut world, admins[0], feed, 2);
    world.sync_directly(admins[1], admins[0]).unwrap();
    assert_eq!(join_directly(&mut world, newcomers[0], admins[0], &ticket), JOINED);
    world.network.stop_node(admins[0], Stop::PowerLoss);
    reconnect_device(&mut world, admins[1]);
    let (latecomer, state) = add_newcomer(&mut world, &ticket);
    assert_eq!(state, UNAVAILABLE);
    world.start_device(admins[0], true);
    world.network.run_for(TIMEOUT);
    assert_eq!((get_join_state(&mut world, latecomer), count_uses(&mut world, admins[1], feed)), (JOINED, 2));
}

#[test]
fn an_invite_from_an_outage_is_shared_once_its_issuer_has_been_online() {
    let (mut world, feed, admins, _) = start_two_admins();
    world.set_online(admins[0], false);
    let ticket = issue_invite(&mut world, admins[0], feed, 1);
    world.restart_device(admins[0], true);
    world.network.run_for(TIMEOUT);
    world.set_online(admins[0], false);
    assert_eq!(add_newcomer(&mut world, &ticket).1, JOINED);
}

#[test]
fn the_only_admin_device_admits_in_an_outage_with_an_earlier_invite() {
    let (mut world, owner, feed) = start_feed();
    let (ticket, newcomer) = (issue_invite(&mut world, owner, feed, 1), world.add_person());
    [owner, newcomer].into_iter().for_each(|host| world.set_online(host, false));
    assert_eq!(join_directly(&mut world, newcomer, owner, &ticket), JOINED);
}

#[test]
fn admins_who_reserve_the_last_use_at_once_admit_one_person() {
    for offset_ms in [0, 745, 749, 750, 751, 755, 1245, 1250, 1255, 1750] {
        let (mut world, feed, admins, newcomers) = start_two_admins();
        let ticket = issue_invite(&mut world, admins[0], feed, 1);
        // Each request reaches only one admin, and each reservation takes a while to commit.
        for (admin, newcomer) in admins.into_iter().zip(newcomers).rev() {
            world.set_online(newcomer, false);
            world.network.set_disk_delay(admin, Duration::from_millis(100));
            world.call(newcomer, |node, now| node.start_join(now, &ticket)).unwrap();
            let event = tangle_sync::Event::Discovered { address: crate::support::get_address(admin) };
            world.network.call_node(newcomer, |node: &mut tangle_device::DeviceNode, now, io| {
                tangle_sync::Node::handle_event(node, now, event, io)
            });
            world.network.run_for(Duration::from_millis(offset_ms));
        }
        world.network.run_for(TIMEOUT);
        newcomers.into_iter().for_each(|host| reconnect_device(&mut world, host));
        assert_one_is_admitted(&mut world, feed, admins[0], newcomers);
    }
}

#[test]
fn another_admin_completes_the_reservation_of_a_device_that_has_stopped() {
    let (mut world, feed, admins, newcomers) = start_two_admins();
    let ticket = issue_invite(&mut world, admins[0], feed, 1);
    let post_count = world.get_node(admins[1]).get_store().get_committed_log(&feed).len();
    world.network.set_disk_delay(admins[0], Duration::from_millis(100));
    world.call(newcomers[0], |node, now| node.start_join(now, &ticket)).unwrap();
    world.wait_until(admins[1], |node| node.get_store().get_committed_log(&feed).len() > post_count);
    world.network.stop_node(admins[0], Stop::PowerLoss);
    assert_eq!(count_uses(&mut world, admins[1], feed), 0);
    use_invite(&mut world, newcomers[1], &ticket).unwrap();
    assert_eq!(get_join_state(&mut world, newcomers[0]), JOINED);
    assert_one_is_admitted(&mut world, feed, admins[1], newcomers);
}

#[test]
fn a_member_who_left_returns_with_a_used_up_invite_on_another_device() {
    for is_paired_after_leaving in [false, true] {
        let (mut world, feed, admins, newcomers) = start_two_admins();
        let ticket = issue_invite(&mut world, admins[0], feed, 1);
        assert_eq!(use_invite(&mut world, newcomers[0], &ticket), Ok(JOINED));
        let laptop = (!is_paired_after_leaving).then(|| add_synced_device(&mut world, newcomers[0]));
        world.call(newcomers[0], |node, now| node.leave_feed(now, feed)).unwrap();
        world.network.run_for(3 * TIMEOUT);
        let laptop = laptop.unwrap_or_else(|| add_synced_device(&mut world, newcomers[0]));
        admins.into_iter().for_each(|admin| world.set_online(admin, false));
        assert_eq!(use_invite(&mut world, laptop, &ticket), Ok(JoinState::Pending));
        assert_eq!(add_newcomer(&mut world, &ticket).1, create_refusal(JoinRefusal::UsedUp));
        reconnect_device(&mut world, admins[1]);
        assert_eq!(get_join_state(&mut world, laptop), JOINED);
    }
}

#[test]
fn a_standby_admin_admits_many_waiting_requests_up_to_the_limit() {
    let (mut world, feed, admins, _) = start_two_admins();
    let ticket = issue_invite(&mut world, admins[0], feed, 100);
    admins.into_iter().for_each(|admin| world.set_online(admin, false));
    for _ in 0..110 {
        let (host, _) = world.add_person_with(None);
        world.call(host, |node, now| node.start_join(now, &ticket)).unwrap();
        world.network.run_for(Duration::from_secs(1));
        world.network.stop_node(host, Stop::PowerLoss);
    }
    reconnect_device(&mut world, admins[1]);
    assert_eq!(count_uses(&mut world, admins[1], feed), 80, "the issuer's share is 20");
    reconnect_device(&mut world, admins[0]);
    assert_eq!(count_uses(&mut world, admins[1], feed), 100);
}

#[test]
fn the_issuer_spends_its_share_in_an_outage_while_another_admin_spends_the_other_uses() {
    let (mut world, feed, admins, newcomers) = start_two_admins();
    let third_newcomer = world.add_person();
    let ticket = issue_invite(&mut world, admins[0], feed, 10);
    // Joins through the relays leave the share of 2 unspent.
    (0..3).for_each(|_| assert_eq!(add_newcomer(&mut world, &ticket).1, JOINED));
    let offline_hosts = [admins[0], newcomers[0], newcomers[1], third_newcomer];
    offline_hosts.into_iter().for_each(|host| world.set_online(host, false));
    for (newcomer, expected) in newcomers.into_iter().chain([third_newcomer]).zip([JOINED, JOINED, UNAVAILABLE]) {
        assert_eq!(join_directly(&mut world, newcomer, admins[0], &ticket), expected);
        world.restart_device(admins[0], false);
    }
    let states = [(); 6].map(|()| add_newcomer(&mut world, &ticket).1);
    assert_eq!(states, [JOINED, JOINED, JOINED, JOINED, JOINED, UNAVAILABLE]);
    offline_hosts.into_iter().for_each(|host| reconnect_device(&mut world, host));
    assert_eq!(admins.map(|admin| count_uses(&mut world, admin, feed)), [10, 10]);
    assert_eq!(get_join_state(&mut world, third_newcomer), create_refusal(JoinRefusal::UsedUp));
}

#[test]
fn an_issuer_that_is_online_gives_up_its_share_before_the_last_use() {
    let (mut world, feed, admins, _) = start_two_admins();
    let ticket = issue_invite(&mut world, admins[0], feed, 5);
    (0..4).for_each(|_| assert_eq!(add_newcomer(&mut world, &ticket).1, JOINED));
    world.set_online(admins[0], false);
    assert_eq!(add_newcomer(&mut world, &ticket).1, JOINED);
}

#[test]
fn a_restarted_device_releases_its_reservation_for_a_request_that_is_gone() {
    let (mut world, feed, admins, newcomers) = start_two_admins();
    let ticket = issue_invite(&mut world, admins[0], feed, 1);
    let post_count = world.get_node(admins[1]).get_store().get_committed_log(&feed).len();
    world.network.set_disk_delay(admins[0], Duration::from_millis(100));
    world.call(newcomers[0], |node, now| node.start_join(now, &ticket)).unwrap();
    world.wait_until(admins[1], |node| node.get_store().get_committed_log(&feed).len() > post_count);
    world.network.stop_node(admins[0], Stop::PowerLoss);
    world.call(newcomers[0], |node, now| node.leave_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    assert_eq!(count_uses(&mut world, admins[1], feed), 0);
    world.start_device(admins[0], true);
    world.network.run_for(TIMEOUT);
    world.set_online(admins[0], false);
    assert_eq!(use_invite(&mut world, newcomers[1], &ticket), Ok(JOINED));
}

#[test]
fn a_member_who_left_returns_in_an_outage_and_takes_no_further_use() {
    let (mut world, feed, admins, newcomers) = start_two_admins();
    let ticket = issue_invite(&mut world, admins[0], feed, 1);
    assert_eq!(use_invite(&mut world, newcomers[0], &ticket), Ok(JOINED));
    remove_member(&mut world, newcomers[0], feed, newcomers[0]);
    [admins[1], newcomers[0]].into_iter().for_each(|host| world.set_online(host, false));
    assert_eq!(join_directly(&mut world, newcomers[0], admins[1], &ticket), JOINED);
    assert_eq!(count_uses(&mut world, admins[1], feed), 1);
}

#[test]
fn all_members_of_a_used_up_invite_return_in_one_batch() {
    let (mut world, feed, admins, _) = start_two_admins();
    let ticket = issue_invite(&mut world, admins[0], feed, 5);
    let members = [(); 5].map(|()| add_newcomer(&mut world, &ticket).0);
    members.into_iter().for_each(|member| remove_member(&mut world, member, feed, member));
    admins.into_iter().for_each(|admin| world.set_online(admin, false));
    for member in members {
        assert_eq!(use_invite(&mut world, member, &ticket), Ok(JoinState::Pending));
    }
    reconnect_device(&mut world, admins[1]);
    assert_eq!(members.map(|member| get_join_state(&mut world, member)), [JOINED; 5]);
    assert_eq!(add_newcomer(&mut world, &ticket).1, create_refusal(JoinRefusal::UsedUp));
}

#[test]
fn a_request_is_answered_while_two_homes_are_absent_and_admitted_when_they_return() {
    let mut world = World::start_with_relays(7);
    let issuer = world.add_person();
    let feed = world.create_feed(issuer);
    add_synced_member(&mut world, issuer, feed, Role::Admin);
    let (ticket, newcomer) = (issue_invite(&mut world, issuer, feed, 1), world.add_person());
    let homes = tangle_sync::placement::list_homes(&world.roster.roster, feed.as_bytes());
    let mut absent_homes = world.relays.clone();
    absent_homes.retain(|&relay| homes[..2].contains(&crate::support::get_relay_key(relay).public_key()));
    for &relay in &absent_homes {
        world.network.stop_node(relay, Stop::Kill);
        world.network.run_for(TIMEOUT);
    }
    assert!(world.get_node(issuer).is_tangle_current(&feed));
    assert_eq!(use_invite(&mut world, newcomer, &ticket).unwrap(), UNAVAILABLE);

    absent_homes.into_iter().for_each(|relay| world.start_relay(relay, world.relay_disks[relay.0].clone()));
    world.network.run_for(TIMEOUT);
    assert_eq!(get_join_state(&mut world, newcomer), JOINED);
}
