//! Many uses and many invites.

use tangle_device::InviteError;
use tangle_device::limits::{MAX_INVITE_USES, MAX_OPEN_INVITES};
use tangle_relay::limits::RelayLimits;
use tangle_relay::{RelayNode, RelayOptions};

use super::*;

#[test]
fn two_thousand_waiting_requests_are_admitted_and_the_next_is_told_why_not() {
    let (mut world, owner, feed) = start_feed();
    let options = InviteOptions { max_use_count: MAX_INVITE_USES, ..Default::default() };
    let ticket = issue_invite_with(&mut world, owner, feed, options);
    world.set_online(owner, false);
    for _ in 0..MAX_INVITE_USES {
        let (host, _) = world.add_person_with(None);
        world.call(host, |node, now| node.start_join(now, &ticket)).unwrap();
        world.network.run_for(Duration::from_secs(1));
        world.network.stop_node(host, Stop::PowerLoss);
    }
    reconnect_device(&mut world, owner);
    assert_eq!(world.get_node(owner).list_members(feed).unwrap().len(), 1 + MAX_INVITE_USES as usize);
    assert_eq!(add_newcomer(&mut world, &ticket).1, create_refusal(JoinRefusal::UsedUp));
    // Only the notice, with 8 bytes for each member, and one refusal remain.
    for relay in world.relays.clone() {
        assert!(world.network.get_node::<RelayNode>(relay).get_status().mailbox_bytes < 20_000);
    }
}

#[test]
fn only_open_feed_invites_count_against_their_limit_and_none_against_pairing() {
    let (mut world, owner, feed) = start_feed();
    world.call(owner, |node, now| {
        let invites = [(); MAX_OPEN_INVITES].map(|()| node.invite_to_feed(now, feed, Default::default()).unwrap());
        let expected = InviteError::TooManyInvites { limit: MAX_OPEN_INVITES };
        assert_eq!(node.invite_to_feed(now, feed, Default::default()), Err(expected.into()));
        node.invite_device(now, KeyLevel::Standard, Vec::new(), None).unwrap();
        invites.iter().for_each(|invite| node.withdraw_feed_invite(now, feed, &invite.id).unwrap());
        node.invite_device(now, KeyLevel::Standard, Vec::new(), None).unwrap();
    });
    let ticket = issue_invite(&mut world, owner, feed, 1);
    assert_eq!(add_newcomer(&mut world, &ticket).1, JOINED);
}

#[test]
fn a_person_with_a_long_identity_log_pairs_a_device_and_joins_with_it() {
    let (mut world, owner, feed) = start_feed();
    let ticket = issue_invite(&mut world, owner, feed, 1);
    let phone = world.add_person();
    let scope: Vec<_> = (0..256).map(|_| world.create_feed(phone)).collect();
    for index in 0..130 {
        world.call(phone, |node, now| node.add_app(now, &format!("app {index}"), scope.clone())).unwrap();
    }
    let laptop = pair_device(&mut world, phone, 0);
    world.network.run_for(TIMEOUT);
    assert_eq!(use_invite(&mut world, laptop, &ticket), Ok(JOINED));
    let identity = world.get_node(phone).get_identity();
    let count_keys = |graph: &tangle_core::Graph| graph.list_keys(&identity).len();
    assert_eq!(world.get_node(owner).get_store_mut().read_graph(&feed, count_keys).unwrap(), 133);
}

fn set_relay_limits(world: &mut World, limits: RelayLimits) {
    for relay in world.relays.clone() {
        let options = RelayOptions { limits: limits.clone(), ..Default::default() };
        world.network.call_node(relay, |node: &mut RelayNode, now, io| node.set_options(now, io, options));
    }
}

#[test]
fn joining_and_pairing_work_when_the_address_has_used_up_its_storage() {
    let (mut world, owner, feed) = start_feed();
    let (ticket, newcomer) = (issue_invite(&mut world, owner, feed, 1), world.add_person());
    set_relay_limits(&mut world, RelayLimits { address_storage_bytes_per_day: 1000, ..Default::default() });
    let own_feed = world.create_feed(newcomer);
    world.publish(newcomer, own_feed, 1000).unwrap();
    world.network.run_for(TIMEOUT);
    assert!(world.get_status(newcomer).unsaved_count > 0);
    assert_eq!(use_invite(&mut world, newcomer, &ticket), Ok(JOINED));
    world.get_node(newcomer).set_listen_addresses(Vec::new());
    pair_device(&mut world, newcomer, 0);
}

#[test]
fn a_stranger_who_fills_the_mailbox_storage_displaces_only_its_own_messages() {
    let (mut world, owner, feed) = start_feed();
    let [ticket, other_ticket] = [2, 1].map(|use_count| issue_invite(&mut world, owner, feed, use_count));
    world.set_online(owner, false);
    set_relay_limits(&mut world, RelayLimits { max_mailbox_storage_bytes: 20_000, ..Default::default() });
    let [early, stranger, late] = [(); 3].map(|()| world.add_person());
    for (host, ticket, request_count) in [(early, &ticket, 1), (stranger, &other_ticket, 40), (late, &ticket, 1)] {
        (0..request_count).for_each(|_| assert_eq!(use_invite(&mut world, host, ticket), Ok(JoinState::Pending)));
        world.set_online(host, false);
    }
    reconnect_device(&mut world, owner);
    assert_eq!(world.get_node(owner).list_members(feed).unwrap().len(), 4);
}
