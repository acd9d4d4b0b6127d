//! Feed invites.

use std::time::Duration;

use tangle_core::{Role, TangleId};
use tangle_device::{InviteOptions, JoinState, Result};
use tangle_virtual::HostId;

use crate::support::{TIMEOUT, World};

fn invite(world: &mut World, host: HostId, feed: TangleId, max_use_count: u32) -> String {
    let options = InviteOptions { max_use_count, lifetime: Duration::from_secs(600), ..Default::default() };
    world.call(host, |node, now| node.invite_to_feed(now, feed, options)).unwrap().ticket
}

/// Starts a device without a network, which joins with `ticket`.
fn join(world: &mut World, ticket: &str) -> Result<HostId> {
    let (host, _) = world.add_person_with(None);
    world.call(host, |node, now| node.start_join(now, ticket))?;
    world.network.run_for(TIMEOUT);
    Ok(host)
}

fn get_state(world: &mut World, host: HostId) -> JoinState {
    world.get_node(host).list_joins().remove(0).state
}

#[track_caller]
fn assert_refused(world: &mut World, host: HostId, expected: &str) {
    let state = get_state(world, host);
    assert!(matches!(&state, JoinState::Refused { reason } if reason.contains(expected)), "{state:?}");
    assert_eq!(world.get_status(host).feed_count, 1, "only the personal feed is still followed");
}

#[test]
fn inviter_and_newcomer_are_never_online_together() {
    let mut world = World::start();
    let admin = world.add_person();
    let feed = world.create_feed(admin);
    let ticket = invite(&mut world, admin, feed, 1);
    world.set_online(admin, false);
    let newcomer = join(&mut world, &ticket).unwrap();
    assert_eq!(get_state(&mut world, newcomer), JoinState::Pending);
    world.restart_device(newcomer, false);
    world.restart_device(admin, true);
    world.network.run_for(TIMEOUT);
    world.set_online(admin, false);
    let latecomer = join(&mut world, &ticket).unwrap();
    assert_refused(&mut world, latecomer, "already been used");

    world.network.run_for(Duration::from_secs(700));
    world.set_online(newcomer, true);
    world.network.run_for(TIMEOUT);
    assert_eq!(get_state(&mut world, newcomer), JoinState::Joined { role: Role::Writer });
    world.publish(newcomer, feed, 1).unwrap();
}

#[test]
fn withdrawn_expired_and_mistyped_codes_each_say_so() {
    let mut world = World::start();
    let admin = world.add_person();
    let feed = world.create_feed(admin);
    let [withdrawn, unanswered] = [(); 2].map(|()| invite(&mut world, admin, feed, 5));
    world.call(admin, |node, _| node.withdraw_feed_invite(feed, &withdrawn)).unwrap();
    let newcomer = join(&mut world, &withdrawn).unwrap();
    assert_refused(&mut world, newcomer, "withdrawn");
    world.set_online(admin, false);
    let newcomer = join(&mut world, &unanswered).unwrap();
    world.network.run_for(Duration::from_secs(700));
    assert_refused(&mut world, newcomer, "expired");
    assert!(join(&mut world, &unanswered).unwrap_err().to_string().contains("expired"));
    assert!(join(&mut world, &unanswered[..90]).unwrap_err().to_string().contains("mistyped"));
    assert_eq!(world.get_node(admin).list_members(feed).unwrap().len(), 1);
}

#[test]
fn a_request_that_stays_in_the_mailbox_does_not_undo_a_removal() {
    let mut world = World::start();
    let admin = world.add_person();
    let feed = world.create_feed(admin);
    let ticket = invite(&mut world, admin, feed, 5);
    let newcomer = join(&mut world, &ticket).unwrap();
    let identity = world.get_node(newcomer).get_identity();
    world.call(admin, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
    world.network.run_for(TIMEOUT);
    world.restart_device(admin, true);
    world.network.run_for(TIMEOUT * 3);
    assert_eq!(world.get_node(newcomer).get_role(feed), Ok(None));
    assert!(world.call(newcomer, |node, now| node.start_join(now, &ticket)).is_err());
}

#[test]
fn an_invite_works_without_any_relay() {
    let mut world = World::start();
    let (admin, _) = world.add_person_with(None);
    let feed = world.create_feed(admin);
    world.publish(admin, feed, 2).unwrap();
    let ticket = invite(&mut world, admin, feed, 1);
    let newcomer = join(&mut world, &ticket).unwrap();
    assert_eq!(get_state(&mut world, newcomer), JoinState::Joined { role: Role::Writer });
    world.wait_for_post_count(newcomer, feed, 2);
}
