//! Every admin's device lists, answers and withdraws invites.

use tangle_device::InviteState;

use tangle_core::SecretKey;
use tangle_device::DeviceNode;

use super::*;

#[test]
fn the_issuers_other_device_and_another_admin_each_answer() {
    let (mut world, issuer, feed) = start_feed();
    let laptop = add_synced_device(&mut world, issuer);
    let admin = add_synced_member(&mut world, issuer, feed, Role::Admin);
    let ticket = issue_invite(&mut world, issuer, feed, 3);
    world.set_online(issuer, false);
    assert_eq!(add_newcomer(&mut world, &ticket).1, JOINED);
    for (online, offline) in [(laptop, admin), (admin, laptop)] {
        world.set_online(offline, false);
        world.restart_device(online, true);
        assert_eq!(add_newcomer(&mut world, &ticket).1, JOINED);
    }
    assert_eq!(add_newcomer(&mut world, &ticket).1, create_refusal(JoinRefusal::UsedUp));
    for host in [issuer, laptop, admin] {
        reconnect_device(&mut world, host);
        let invite = world.call(host, |node, now| node.list_feed_invites(now, feed)).unwrap().remove(0);
        assert_eq!((invite.use_count, invite.state), (3, InviteState::UsedUp));
        assert_eq!(invite.ticket, (host == issuer).then(|| ticket.clone()));
    }
}

#[test]
fn an_admin_and_a_device_that_are_added_later_answer_too() {
    let (mut world, issuer, feed) = start_feed();
    let ticket = issue_invite(&mut world, issuer, feed, 5);
    let admin = add_synced_member(&mut world, issuer, feed, Role::Admin);
    world.set_online(issuer, false);
    let laptop = world.link_device(admin);
    world.set_online(laptop, false);
    world.wait_until_settled(admin);
    world.set_online(admin, false);
    world.set_online(laptop, true);
    assert_eq!(add_newcomer(&mut world, &ticket).1, JOINED);
}

#[test]
fn a_device_that_the_feed_did_not_know_gets_the_keys_from_any_admin() {
    let (mut world, issuer, feed) = start_feed();
    let admin = add_synced_member(&mut world, issuer, feed, Role::Admin);
    let laptop = add_synced_device(&mut world, admin);
    world.set_online(admin, false);
    let ticket = issue_invite(&mut world, issuer, feed, 1);
    world.set_online(issuer, false);
    assert_eq!(add_newcomer(&mut world, &ticket).1, JOINED);
    assert_eq!(world.get_node(laptop).list_members(feed).unwrap().len(), 3);
}

#[test]
fn another_admin_withdraws_an_invite_and_a_writer_cannot() {
    let (mut world, issuer, feed) = start_feed();
    let admin = add_synced_member(&mut world, issuer, feed, Role::Admin);
    let writer = add_synced_member(&mut world, issuer, feed, Role::Writer);
    let ticket = issue_invite(&mut world, issuer, feed, 5);
    world.set_online(issuer, false);
    assert_eq!(world.call(writer, |node, now| node.list_feed_invites(now, feed)), Ok(Vec::new()));
    assert_eq!(world.call(writer, |node, now| node.count_open_invites(now)), 0);
    assert!(world.call(writer, |node, now| node.withdraw_feed_invite(now, feed, &ticket)).is_err());

    let id = world.call(admin, |node, now| node.list_feed_invites(now, feed)).unwrap().remove(0).id;
    world.call(admin, |node, now| node.withdraw_feed_invite(now, feed, &id)).unwrap();
    world.wait_until_settled(admin);
    world.set_online(admin, false);
    let (newcomer, state) = add_newcomer(&mut world, &ticket);
    assert_eq!(state, create_refusal(JoinRefusal::Withdrawn));
    reconnect_device(&mut world, issuer);
    assert_eq!(find_role(&mut world, issuer, feed, newcomer), None);
}

#[test]
fn an_invite_ends_for_good_with_its_issuers_admin_grant() {
    let (mut world, owner, feed) = start_feed();
    let issuer = add_synced_member(&mut world, owner, feed, Role::Admin);
    let ticket = issue_invite(&mut world, issuer, feed, 5);
    for role in [Role::Writer, Role::Admin] {
        world.add_member(owner, feed, issuer, role);
        assert_eq!(add_newcomer(&mut world, &ticket).1, create_refusal(JoinRefusal::IssuerRevoked));
    }
    assert_eq!(world.get_node(owner).list_members(feed).unwrap().len(), 2);
}

#[test]
fn an_invite_ends_with_its_issuers_key() {
    let (mut world, phone, feed) = start_feed();
    let laptop = add_synced_device(&mut world, phone);
    let admin = add_synced_member(&mut world, phone, feed, Role::Admin);
    let ticket = issue_invite(&mut world, laptop, feed, 5);
    world.set_online(admin, false);
    let key = world.get_node(laptop).get_key();
    world.call(phone, |node, now| node.revoke_keys(now, &[key])).unwrap();
    world.network.run_for(TIMEOUT);
    world.set_online(phone, false);
    let (newcomer, state) = add_newcomer(&mut world, &ticket);
    assert_eq!(state, create_refusal(JoinRefusal::IssuerRevoked));
    reconnect_device(&mut world, admin);
    assert_eq!(find_role(&mut world, admin, feed, newcomer), None);
}

#[test]
fn connected_admins_admit_one_of_several_simultaneous_requests_for_the_last_use() {
    for is_issuer_online in [true, false] {
        let (mut world, issuer, feed) = start_feed();
        let admins = [(); 3].map(|()| add_synced_member(&mut world, issuer, feed, Role::Admin));
        let ticket = issue_invite(&mut world, issuer, feed, 1);
        world.set_online(issuer, is_issuer_online);
        let newcomers = [(); 4].map(|()| world.add_person());
        newcomers.iter().for_each(|&host| _ = world.call(host, |node, now| node.start_join(now, &ticket)).unwrap());
        world.network.run_for(TIMEOUT);
        let states = newcomers.map(|host| get_join_state(&mut world, host));
        let count_states = |expected| states.iter().filter(|state| **state == expected).count();
        assert_eq!((count_states(JOINED), count_states(create_refusal(JoinRefusal::UsedUp))), (1, 3));
        let count_grants = |graph: &tangle_core::Graph| {
            graph.iterate_control_posts(0..graph.len()).filter(|post| post.kind().name() == "grant").count()
        };
        assert_eq!(
            world.get_node(admins[0]).get_store_mut().read_graph(&feed, count_grants).unwrap(),
            admins.len() + 1
        );
    }
}

#[test]
fn an_issuer_that_is_restored_from_before_its_invite_answers_it() {
    let (mut world, phone, feed) = start_feed();
    let key = SecretKey::from_bytes(world.draw_seed());
    let grant = world.call(phone, |node, now| node.provision_device(now, &key, KeyLevel::Standard)).unwrap();
    world.wait_until_settled(phone);
    world.set_online(phone, false);
    let start_laptop = |world: &mut World| {
        let host = world.add_device(key.clone(), |now, store, options| {
            DeviceNode::create_paired(now, store, key.clone(), grant.clone(), options).unwrap()
        });
        world.network.run_for(TIMEOUT);
        host
    };
    let laptop = start_laptop(&mut world);
    let ticket = issue_invite(&mut world, laptop, feed, 1);
    world.network.stop_node(laptop, Stop::PowerLoss);
    start_laptop(&mut world);
    assert_eq!(add_newcomer(&mut world, &ticket).1, JOINED);
}

#[test]
fn a_recovered_device_answers_earlier_invites_with_no_other_admin_device_left() {
    let (mut world, owner, feed) = start_feed();
    let (phone, phrase) = world.add_person_with(Some(world.ticket.clone()));
    world.add_member(owner, feed, phone, Role::Admin);
    world.network.run_for(TIMEOUT);
    let tickets = [owner, phone].map(|issuer| issue_invite(&mut world, issuer, feed, 1));
    [owner, phone].into_iter().for_each(|host| drop(world.network.stop_node(host, Stop::PowerLoss)));
    world.recover_identity(&phrase, Some(world.ticket.clone()), &[]);
    let states = tickets.map(|ticket| add_newcomer(&mut world, &ticket).1);
    assert_eq!(states, [JOINED, create_refusal(JoinRefusal::IssuerRevoked)]);
}

#[test]
fn a_key_revocation_reports_the_roles_that_the_key_and_its_admin_have_taken() {
    let (mut world, phone, feed) = start_feed();
    let laptop = add_synced_device(&mut world, phone);
    let members = [(); 5].map(|()| add_synced_member(&mut world, phone, feed, Role::Writer));
    let accomplice = add_synced_member(&mut world, laptop, feed, Role::Admin);
    world.add_member(laptop, feed, members[0], Role::Reader);
    for (remover, member) in [laptop, accomplice, laptop, phone].into_iter().zip(&members[1..]) {
        remove_member(&mut world, remover, feed, *member);
    }
    world.add_member(phone, feed, members[3], Role::Reader);
    let mut expected = [0, 1, 2].map(|index| (world.get_node(members[index]).get_identity(), Role::Writer));
    expected.sort();
    for _ in 0..2 {
        let former_members = world.revoke_device(phone, laptop).former_members;
        assert_eq!(Vec::from_iter(former_members.iter().map(|member| (member.identity, member.role))), expected);
    }
}

#[test]
fn an_admin_without_the_keys_says_so_and_the_request_stays_valid() {
    let (mut world, phone, feed) = start_feed();
    let (laptop, admin) = (add_synced_device(&mut world, phone), world.add_person());
    world.set_online(laptop, false);
    let ticket = issue_invite(&mut world, phone, feed, 1);
    [phone, admin].into_iter().for_each(|host| world.set_online(host, false));
    world.add_member(laptop, feed, admin, Role::Admin);
    world.sync_directly(admin, laptop).unwrap();
    world.network.stop_node(laptop, Stop::Kill);
    reconnect_device(&mut world, admin);
    assert_eq!(world.call(admin, |node, now| node.list_feed_invites(now, feed)).unwrap().len(), 1);
    let (newcomer, state) = add_newcomer(&mut world, &ticket);
    reconnect_device(&mut world, phone);
    assert_eq!(get_join_state(&mut world, newcomer), JOINED);
    assert_eq!(state, create_refusal(JoinRefusal::Unavailable));
}
