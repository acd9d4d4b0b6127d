//! Invites whose requests wait for an admin's decision.

use tangle_core::IdentityId;

use super::*;

fn issue_approval_invite(world: &mut World, host: HostId, feed: TangleId, max_use_count: u32) -> String {
    let options = InviteOptions { max_use_count, needs_approval: true, ..InviteOptions::default() };
    issue_invite_with(world, host, feed, options)
}

fn list_applicants(world: &mut World, admin: HostId, feed: TangleId) -> Vec<IdentityId> {
    let applications = world.call(admin, |node, now| node.list_join_applications(now, feed)).unwrap();
    applications.into_iter().map(|application| application.identity).collect()
}

fn decide_join(world: &mut World, admin: HostId, feed: TangleId, newcomer: HostId, is_approved: bool) {
    let identity = world.get_node(newcomer).get_identity();
    world.call(admin, |node, now| node.decide_joins(now, feed, &[identity], is_approved)).unwrap();
    world.network.run_for(TIMEOUT);
}

#[test]
fn any_admin_approves_or_declines_and_nobody_joins_before() {
    let (mut world, owner, feed) = start_feed();
    let admin = add_synced_member(&mut world, owner, feed, Role::Admin);
    let ticket = issue_approval_invite(&mut world, owner, feed, 5);
    let [neighbor, spammer] = [(); 2].map(|()| add_newcomer(&mut world, &ticket).0);
    let identities = [neighbor, spammer].map(|host| world.get_node(host).get_identity());
    for host in [neighbor, spammer] {
        let join = world.get_node(host).list_joins().remove(0);
        assert_eq!((join.state, join.awaits_approval), (JoinState::Pending, true));
    }
    assert_eq!([owner, admin].map(|host| list_applicants(&mut world, host, feed)), [identities; 2]);

    decide_join(&mut world, admin, feed, neighbor, true);
    decide_join(&mut world, admin, feed, spammer, false);
    assert_eq!(get_join_state(&mut world, neighbor), JOINED);
    assert_eq!(get_join_state(&mut world, spammer), create_refusal(JoinRefusal::Declined));
    assert_eq!([owner, admin].map(|host| list_applicants(&mut world, host, feed)), [[]; 2]);

    // The other admin's device repeats the decline, also after a restart.
    world.set_online(admin, false);
    world.restart_device(owner, true);
    assert_eq!(use_invite(&mut world, spammer, &ticket), Ok(create_refusal(JoinRefusal::Declined)));
    assert_eq!(add_newcomer(&mut world, &ticket).1, JoinState::Pending);
    assert_eq!(find_role(&mut world, owner, feed, spammer), None);
}

#[test]
fn an_offline_approval_survives_a_restart_and_keeps_the_use_limit() {
    let (mut world, owner, feed) = start_feed();
    let phone = add_synced_device(&mut world, owner);
    let ticket = issue_approval_invite(&mut world, owner, feed, 1);
    let [first, second] = [(); 2].map(|()| add_newcomer(&mut world, &ticket).0);
    world.restart_device(phone, false);
    assert_eq!(list_applicants(&mut world, phone, feed).len(), 2);
    decide_join(&mut world, phone, feed, first, true);
    decide_join(&mut world, phone, feed, second, true);
    world.restart_device(phone, true);
    world.network.run_for(2 * TIMEOUT);
    let states = [first, second].map(|host| get_join_state(&mut world, host));
    assert!(states.contains(&JOINED) && states.contains(&create_refusal(JoinRefusal::UsedUp)), "{states:?}");
}

#[test]
fn a_cancelled_request_cannot_be_approved() {
    let (mut world, owner, feed) = start_feed();
    let ticket = issue_approval_invite(&mut world, owner, feed, 5);
    let (newcomer, _) = add_newcomer(&mut world, &ticket);
    world.call(newcomer, |node, now| node.leave_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    let identity = world.get_node(newcomer).get_identity();
    let result = world.call(owner, |node, now| node.decide_joins(now, feed, &[identity], true));
    assert_eq!(result.unwrap_err().get_cause(), "unknown_join_request");
}

#[test]
fn an_approval_without_a_role_does_not_grant_the_higher_role_of_a_replaced_request() {
    let (mut world, owner, feed) = start_feed();
    let [reader_ticket, admin_ticket] = [Role::Reader, Role::Admin].map(|role| {
        let options = InviteOptions { role, needs_approval: true, ..InviteOptions::default() };
        issue_invite_with(&mut world, owner, feed, options)
    });
    let (newcomer, _) = add_newcomer(&mut world, &reader_ticket);
    let identity = world.get_node(newcomer).get_identity();
    assert_eq!(list_applicants(&mut world, owner, feed), [identity]);
    world.call(newcomer, |node, now| node.leave_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    assert_eq!(use_invite(&mut world, newcomer, &admin_ticket), Ok(JoinState::Pending));

    let mut approve = |role| {
        let result = world.call(owner, |node, now| node.decide_joins_for_role(now, feed, &[identity], role, true));
        world.network.run_for(TIMEOUT);
        (result.err().map(|error| error.get_cause()), find_role(&mut world, owner, feed, newcomer))
    };
    assert_eq!([None, Some(Role::Reader)].map(&mut approve), [(Some("join_role_mismatch"), None); 2]);
    assert_eq!(approve(Some(Role::Admin)), (None, Some(Role::Admin)));
}
