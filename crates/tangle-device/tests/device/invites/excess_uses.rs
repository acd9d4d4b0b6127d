//! Admins who cannot reach each other, and both admit an invite's last use.
//!
//! ```text
//! invite ─┬─ first admin: grant(first newcomer) ───┬─ second admin: revoke(second newcomer)
//!         └─ second admin: grant(second newcomer) ─┘
//! ```

use tangle_device::InviteState;

use super::*;

pub(super) fn join_directly(world: &mut World, newcomer: HostId, admin: HostId, ticket: &str) {
    world.call(newcomer, |node, now| node.start_join(now, ticket)).unwrap();
    let event = tangle_sync::Event::Discovered { address: crate::support::get_address(admin) };
    world.network.call_node(newcomer, |node: &mut tangle_device::DeviceNode, now, io| {
        tangle_sync::Node::handle_event(node, now, event, io)
    });
    world.network.run_for(TIMEOUT);
    assert_eq!(get_join_state(world, newcomer), JOINED);
}

/// Returns the feed, its owner and another admin, the person whom each has admitted, and the ticket. All four are offline.
/// The second of these people had `previous_role` before. The one at `rejoining_index` has left and used the invite again.
fn exceed_invite(
    previous_role: Option<Role>,
    rejoining_index: Option<usize>,
) -> (World, TangleId, [HostId; 2], [HostId; 2], String) {
    let (mut world, issuer, feed) = start_feed();
    let admins = [issuer, add_synced_member(&mut world, issuer, feed, Role::Admin)];
    let newcomers = [(); 2].map(|()| world.add_person());
    if let Some(role) = previous_role {
        world.add_member(issuer, feed, newcomers[1], role);
    }
    let ticket = issue_invite(&mut world, issuer, feed, 1);
    admins.into_iter().chain(newcomers).for_each(|host| world.set_online(host, false));
    for (index, (admin, newcomer)) in admins.into_iter().zip(newcomers).enumerate() {
        join_directly(&mut world, newcomer, admin, &ticket);
        if rejoining_index == Some(index) {
            remove_member(&mut world, newcomer, feed, newcomer);
            assert_eq!(find_role(&mut world, admin, feed, newcomer), None);
            assert_eq!(use_invite(&mut world, newcomer, &ticket), Ok(JOINED));
        }
    }
    (world, feed, admins, newcomers, ticket)
}

#[test]
fn the_signer_of_the_later_grant_takes_it_back_after_a_restart_and_only_once() {
    for previous_role in [None, Some(Role::Reader)] {
        let (mut world, feed, admins, newcomers, _) = exceed_invite(previous_role, None);
        world.restart_device(admins[1], true);
        world.network.run_for(TIMEOUT);
        reconnect_device(&mut world, admins[0]);
        for admin in admins {
            let invite = world.call(admin, |node, now| node.list_feed_invites(now, feed)).unwrap().remove(0);
            assert_eq!((invite.use_count, invite.max_use_count, invite.state), (2, 1, InviteState::UsedUp));
            let roles = newcomers.map(|newcomer| find_role(&mut world, admin, feed, newcomer));
            assert_eq!(roles, [Some(Role::Writer), previous_role]);
        }
        world.add_member(admins[0], feed, newcomers[1], Role::Writer);
        world.network.run_for(TIMEOUT);
        assert_eq!(find_role(&mut world, admins[1], feed, newcomers[1]), Some(Role::Writer));
    }
}

#[test]
fn an_excess_use_stays_if_an_admin_has_granted_it_by_name_or_removed_the_other_person() {
    for is_granted_by_name in [true, false] {
        let (mut world, feed, admins, newcomers, _) = exceed_invite(None, None);
        match is_granted_by_name {
            true => world.add_member(admins[0], feed, newcomers[1], Role::Writer),
            false => remove_member(&mut world, admins[0], feed, newcomers[0]),
        }
        admins.into_iter().for_each(|admin| reconnect_device(&mut world, admin));
        let roles = newcomers.map(|newcomer| find_role(&mut world, admins[1], feed, newcomer));
        assert_eq!(roles, [is_granted_by_name.then_some(Role::Writer), Some(Role::Writer)]);
    }
}

#[test]
fn an_excess_use_is_revoked_if_either_person_rejoins_during_the_partition() {
    for rejoining_index in [1, 0] {
        let (mut world, feed, admins, newcomers, _) = exceed_invite(None, Some(rejoining_index));
        admins.into_iter().for_each(|admin| reconnect_device(&mut world, admin));
        let roles = newcomers.map(|newcomer| find_role(&mut world, admins[0], feed, newcomer));
        assert_eq!(roles, [Some(Role::Writer), None]);
    }
}

#[test]
fn a_rejoin_after_the_partition_is_refused_and_the_other_person_stays() {
    for rejoining_index in [0, 1] {
        let (mut world, feed, admins, newcomers, ticket) = exceed_invite(None, None);
        let newcomer = newcomers[rejoining_index];
        remove_member(&mut world, newcomer, feed, newcomer);
        admins.into_iter().chain([newcomer]).for_each(|host| reconnect_device(&mut world, host));
        assert_eq!(use_invite(&mut world, newcomer, &ticket), Ok(create_refusal(JoinRefusal::UsedUp)));
        let roles = newcomers.map(|host| find_role(&mut world, admins[0], feed, host));
        assert_eq!(roles, newcomers.map(|host| (host != newcomer).then_some(Role::Writer)));
    }
}

#[test]
fn the_only_remaining_member_of_an_exceeded_invite_can_leave_and_return() {
    for remaining_index in [0, 1] {
        let (mut world, feed, admins, newcomers, ticket) = exceed_invite(None, None);
        let (remaining, removed) = (newcomers[remaining_index], newcomers[1 - remaining_index]);
        if remaining_index == 1 {
            remove_member(&mut world, admins[0], feed, removed);
        }
        admins.into_iter().chain(newcomers).for_each(|host| reconnect_device(&mut world, host));
        world.call(remaining, |node, now| node.leave_feed(now, feed)).unwrap();
        assert_eq!(add_newcomer(&mut world, &ticket).1, create_refusal(JoinRefusal::UsedUp));
        assert!(matches!(use_invite(&mut world, removed, &ticket), Ok(JoinState::Refused { .. })));
        assert_eq!(use_invite(&mut world, remaining, &ticket), Ok(JOINED));
        // Each admin repeats the check for excess uses after the other's control post.
        admins.into_iter().for_each(|admin| _ = add_synced_member(&mut world, admin, feed, Role::Reader));
        assert_eq!(find_role(&mut world, admins[0], feed, remaining), Some(Role::Writer));
    }
}

#[test]
fn only_one_of_two_people_who_left_returns_with_an_exceeded_invite() {
    let (mut world, feed, admins, newcomers, ticket) = exceed_invite(None, None);
    newcomers.into_iter().for_each(|newcomer| remove_member(&mut world, newcomer, feed, newcomer));
    admins.into_iter().chain(newcomers).for_each(|host| reconnect_device(&mut world, host));
    for newcomer in newcomers {
        world.call(newcomer, |node, now| node.start_join(now, &ticket)).unwrap();
    }
    world.network.run_for(2 * TIMEOUT);
    assert_eq!(newcomers.into_iter().filter_map(|host| find_role(&mut world, admins[0], feed, host)).count(), 1);
}

#[test]
fn all_remaining_members_of_an_exceeded_invite_return_in_one_batch() {
    let (mut world, owner, feed) = start_feed();
    let admin = add_synced_member(&mut world, owner, feed, Role::Admin);
    let (ticket, excess_member) = (issue_invite(&mut world, owner, feed, 5), world.add_person());
    [admin, excess_member].into_iter().for_each(|host| world.set_online(host, false));
    let members = [(); 5].map(|()| add_newcomer(&mut world, &ticket).0);
    join_directly(&mut world, excess_member, admin, &ticket);
    remove_member(&mut world, admin, feed, excess_member);
    reconnect_device(&mut world, admin);
    members.into_iter().for_each(|member| remove_member(&mut world, member, feed, member));
    [owner, admin].into_iter().for_each(|host| world.set_online(host, false));
    for member in members {
        assert_eq!(use_invite(&mut world, member, &ticket), Ok(JoinState::Pending));
    }
    reconnect_device(&mut world, owner);
    assert_eq!(members.map(|member| get_join_state(&mut world, member)), [JOINED; 5]);
}

#[test]
fn a_stale_notice_does_not_refuse_another_device_of_a_returning_member() {
    for is_paired_after_leaving in [false, true] {
        let (mut world, feed, admins, newcomers, ticket) = exceed_invite(None, None);
        admins.into_iter().rev().chain(newcomers).for_each(|host| reconnect_device(&mut world, host));
        let laptop = (!is_paired_after_leaving).then(|| add_synced_device(&mut world, newcomers[0]));
        world.call(newcomers[0], |node, now| node.leave_feed(now, feed)).unwrap();
        world.network.run_for(3 * TIMEOUT);
        let laptop = laptop.unwrap_or_else(|| add_synced_device(&mut world, newcomers[0]));
        admins.into_iter().for_each(|admin| world.set_online(admin, false));
        assert_eq!(use_invite(&mut world, laptop, &ticket), Ok(JoinState::Pending));
        assert_eq!(add_newcomer(&mut world, &ticket).1, create_refusal(JoinRefusal::UsedUp));
        reconnect_device(&mut world, admins[0]);
        assert_eq!(get_join_state(&mut world, laptop), JOINED);
    }
}
