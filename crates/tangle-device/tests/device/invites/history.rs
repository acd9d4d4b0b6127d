//! Invites and people who were removed, were demoted or left.

use super::*;

fn leave_feed(world: &mut World, host: HostId, feed: TangleId) {
    world.call(host, |node, now| node.leave_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
}

#[test]
fn a_waiting_request_undoes_neither_a_later_removal_nor_a_later_departure() {
    for is_removal in [true, false] {
        let (mut world, phone, feed) = start_feed();
        let laptop = add_synced_device(&mut world, phone);
        world.set_online(laptop, false);
        let ticket = issue_invite(&mut world, laptop, feed, 5);
        let (member, state) = add_newcomer(&mut world, &ticket);
        assert_eq!(state, JoinState::Pending);
        world.add_member(phone, feed, member, Role::Writer);
        world.network.run_for(TIMEOUT);
        match is_removal {
            true => remove_member(&mut world, phone, feed, member),
            false => leave_feed(&mut world, member, feed),
        }
        reconnect_device(&mut world, laptop);
        assert_eq!(find_role(&mut world, laptop, feed, member), None);
        assert_eq!(world.call(phone, |node, now| node.list_feed_invites(now, feed)).unwrap()[0].use_count, 0);
    }
}

#[test]
fn a_removed_or_demoted_member_needs_an_invite_from_after_the_revocation() {
    for kept_role in [None, Some(Role::Reader)] {
        let (mut world, owner, feed) = start_feed();
        let [used_ticket, other_ticket] = [(); 2].map(|()| issue_invite(&mut world, owner, feed, 5));
        let (member, _) = add_newcomer(&mut world, &used_ticket);
        let laptop = add_synced_device(&mut world, owner);
        world.set_online(laptop, false);
        match kept_role {
            None => remove_member(&mut world, owner, feed, member),
            Some(role) => world.add_member(owner, feed, member, role),
        }
        // grant ─┬─ revoke
        //        └─ invite, with a later timestamp
        let concurrent_ticket = issue_invite(&mut world, laptop, feed, 5);
        reconnect_device(&mut world, laptop);
        for ticket in [used_ticket, other_ticket, concurrent_ticket] {
            assert_eq!(use_invite(&mut world, member, &ticket), Ok(create_refusal(JoinRefusal::Removed)));
            assert_eq!(find_role(&mut world, owner, feed, member), kept_role);
        }
        let new_ticket = issue_invite(&mut world, owner, feed, 1);
        assert_eq!(use_invite(&mut world, member, &new_ticket), Ok(JOINED));
    }
}

#[test]
fn leaving_does_not_clear_a_demotion() {
    let (mut world, owner, feed) = start_feed();
    let writer_ticket = issue_invite(&mut world, owner, feed, 5);
    let reader_ticket =
        issue_invite_with(&mut world, owner, feed, InviteOptions { role: Role::Reader, ..Default::default() });
    let (member, _) = add_newcomer(&mut world, &writer_ticket);
    world.add_member(owner, feed, member, Role::Reader);
    world.network.run_for(TIMEOUT);
    leave_feed(&mut world, member, feed);
    assert_eq!(use_invite(&mut world, member, &writer_ticket), Ok(create_refusal(JoinRefusal::Removed)));
    assert_eq!(use_invite(&mut world, member, &reader_ticket), Ok(JoinState::Joined { role: Role::Reader }));
}

#[test]
fn a_person_who_left_on_one_device_joins_again_on_another_with_any_invite() {
    let (mut world, owner, feed) = start_feed();
    let first_ticket = issue_invite(&mut world, owner, feed, 1);
    let (phone, _) = add_newcomer(&mut world, &first_ticket);
    let laptop = add_synced_device(&mut world, phone);
    for (is_laptop_online, is_ticket_new) in [(true, true), (false, true), (true, false), (false, false)] {
        world.set_online(laptop, is_laptop_online);
        leave_feed(&mut world, phone, feed);
        let ticket = if is_ticket_new { issue_invite(&mut world, owner, feed, 1) } else { first_ticket.clone() };
        world.set_online(laptop, true);
        assert_eq!(use_invite(&mut world, laptop, &ticket), Ok(JOINED));
        for observer in [owner, phone, laptop] {
            assert_eq!(find_role(&mut world, observer, feed, phone), Some(Role::Writer));
        }
    }
}

#[test]
fn a_new_device_does_not_take_an_old_grant_for_its_admission() {
    // grant ── 5,000 posts ── revoke
    let (mut world, owner, feed) = start_feed();
    let ticket = issue_invite(&mut world, owner, feed, 5);
    let (phone, _) = add_newcomer(&mut world, &ticket);
    (0..5).for_each(|_| _ = world.publish(owner, feed, 1000).unwrap());
    remove_member(&mut world, owner, feed, phone);
    let laptop = world.link_device(phone);
    world.network.set_bandwidth(laptop, 200_000);
    assert_eq!(use_invite(&mut world, laptop, &ticket), Ok(create_refusal(JoinRefusal::Removed)));
}

#[test]
fn leaving_or_unfollowing_offline_cancels_a_pending_join() {
    for is_leaving in [true, false] {
        let (mut world, owner, feed) = start_feed();
        let (ticket, person) = (issue_invite(&mut world, owner, feed, 1), world.add_person());
        world.set_online(person, false);
        assert_eq!(use_invite(&mut world, person, &ticket), Ok(JoinState::Pending));
        match is_leaving {
            true => leave_feed(&mut world, person, feed),
            false => world.call(person, |node, now| node.unfollow_feed(now, feed)).unwrap(),
        }
        reconnect_device(&mut world, person);
        assert_eq!(get_join_state(&mut world, person), create_refusal(JoinRefusal::Cancelled));
        assert_eq!(find_role(&mut world, owner, feed, person), None);
    }
}

#[test]
fn a_request_that_overtakes_the_departure_before_it_is_answered_when_that_arrives() {
    let (mut world, owner, feed) = start_feed();
    let ticket = issue_invite(&mut world, owner, feed, 1);
    let (member, _) = add_newcomer(&mut world, &ticket);
    world.network.set_bandwidth(member, 200_000);
    (0..5).for_each(|_| _ = world.publish(member, feed, 1000).unwrap());
    world.call(member, |node, now| node.leave_feed(now, feed)).unwrap();
    world.network.run_for(Duration::from_millis(100));
    world.call(member, |node, now| node.start_join(now, &ticket)).unwrap();
    assert!(world.wait_until_settled(member) < Duration::from_secs(4));
    world.set_online(member, false);
    world.network.run_for(TIMEOUT);
    assert_eq!(find_role(&mut world, owner, feed, member), Some(Role::Writer));
}

#[test]
fn a_stale_relay_does_not_make_a_removed_member_report_a_join() {
    let (mut world, owner, feed) = start_feed();
    let ticket = issue_invite(&mut world, owner, feed, 1);
    let (member, _) = add_newcomer(&mut world, &ticket);
    let gateway = world.find_gateway(member);
    world.network.partition_hosts(&[member, gateway]);
    remove_member(&mut world, owner, feed, member);
    world.restart_device(member, true);
    assert_eq!(use_invite(&mut world, member, &ticket), Ok(JoinState::Pending));
    world.network.heal_links();
    world.network.run_for(TIMEOUT);
    assert_eq!(get_join_state(&mut world, member), create_refusal(JoinRefusal::Removed));
}
