//! Feed invites.

mod admins;
mod approvals;
mod cascade_records;
mod cascades;
mod clocks;
pub mod conversion;
mod conversion_roles;
mod departures;
mod forged_cascades;
mod history;
mod key_floods;
mod limits;
mod migration;
mod reservations;
mod standard_departures;

use std::time::Duration;

use tangle_core::{KeyLevel, Role, TangleId};
use tangle_device::{InviteOptions, JoinRefusal, JoinState, Result};
use tangle_virtual::{HostId, Stop};

use crate::support::{TIMEOUT, World};

const LIFETIME: Duration = Duration::from_secs(600);
const JOINED: JoinState = JoinState::Joined { role: Role::Writer };

/// Returns a world, the device of a feed's owner, and the feed.
fn start_feed() -> (World, HostId, TangleId) {
    let mut world = World::start();
    let owner = world.add_person();
    let feed = world.create_feed(owner);
    world.wait_until_settled(owner);
    (world, owner, feed)
}

/// Issues an invite, and lets it reach all devices that are online.
fn issue_invite_with(world: &mut World, host: HostId, feed: TangleId, options: InviteOptions) -> String {
    let ticket = world.call(host, |node, now| node.invite_to_feed(now, feed, options)).unwrap().ticket;
    world.network.run_for(TIMEOUT);
    ticket
}

fn issue_invite(world: &mut World, host: HostId, feed: TangleId, max_use_count: u32) -> String {
    issue_invite_with(
        world,
        host,
        feed,
        InviteOptions { max_use_count, lifetime: LIFETIME, role: Role::Writer, needs_approval: false },
    )
}

/// Returns the state of the join once the admins have had time to answer.
fn use_invite(world: &mut World, host: HostId, ticket: &str) -> Result<JoinState> {
    world.call(host, |node, now| node.start_join(now, ticket))?;
    world.network.run_for(TIMEOUT);
    Ok(get_join_state(world, host))
}

/// Starts a device without a network, which joins with `ticket`.
fn add_newcomer(world: &mut World, ticket: &str) -> (HostId, JoinState) {
    let (host, _) = world.add_person_with(None);
    (host, use_invite(world, host, ticket).unwrap())
}

fn add_synced_member(world: &mut World, admin: HostId, feed: TangleId, role: Role) -> HostId {
    let member = world.add_person();
    world.add_member(admin, feed, member, role);
    world.network.run_for(TIMEOUT);
    member
}

fn add_synced_device(world: &mut World, inviter: HostId) -> HostId {
    let device = world.link_device(inviter);
    world.network.run_for(TIMEOUT);
    device
}

/// Pairs a device, whose clock is off by `clock_offset_ms` meanwhile, with a device invite.
fn pair_device(world: &mut World, inviter: HostId, clock_offset_ms: i64) -> HostId {
    pair_device_with_level(world, inviter, KeyLevel::Standard, clock_offset_ms)
}

fn pair_device_with_level(world: &mut World, inviter: HostId, level: KeyLevel, clock_offset_ms: i64) -> HostId {
    let ticket = world.call(inviter, |node, now| node.invite_device(now, level, Vec::new(), None)).unwrap();
    let host = world.add_host();
    world.network.set_clock_offset(host, clock_offset_ms);
    world.pair_host(host, &ticket).unwrap();
    world.network.set_clock_offset(host, 0);
    host
}

fn remove_member(world: &mut World, admin: HostId, feed: TangleId, member: HostId) {
    let identity = world.get_node(member).get_identity();
    world.call(admin, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
    world.network.run_for(TIMEOUT);
}

fn reconnect_device(world: &mut World, host: HostId) {
    world.set_online(host, true);
    world.network.run_for(TIMEOUT);
}

fn get_join_state(world: &mut World, host: HostId) -> JoinState {
    world.get_node(host).list_joins().remove(0).state
}

/// Returns the role of the person of `member`, as `observer` sees it.
fn find_role(world: &mut World, observer: HostId, feed: TangleId, member: HostId) -> Option<Role> {
    let identity = world.get_node(member).get_identity();
    let members = world.get_node(observer).list_members(feed).unwrap();
    members.into_iter().find(|member| member.identity == identity).map(|member| member.role)
}

fn create_refusal(reason: JoinRefusal) -> JoinState {
    JoinState::Refused { reason }
}

#[test]
fn inviter_and_newcomer_are_never_online_together() {
    let (mut world, admin, feed) = start_feed();
    let ticket = issue_invite(&mut world, admin, feed, 1);
    world.set_online(admin, false);
    let (newcomer, state) = add_newcomer(&mut world, &ticket);
    assert_eq!(state, JoinState::Pending);
    world.restart_device(newcomer, false);
    world.restart_device(admin, true);
    world.network.run_for(TIMEOUT);
    world.set_online(admin, false);
    let (latecomer, state) = add_newcomer(&mut world, &ticket);
    assert_eq!(state, create_refusal(JoinRefusal::UsedUp));
    assert!(world.get_node(latecomer).is_feed_followed(&feed));
    world.call(latecomer, |node, now| node.leave_feed(now, feed)).unwrap();
    assert!(!world.get_node(latecomer).is_feed_followed(&feed));

    world.network.run_for(LIFETIME);
    reconnect_device(&mut world, newcomer);
    assert_eq!(get_join_state(&mut world, newcomer), JOINED);
    world.publish(newcomer, feed, 1).unwrap();
}

#[test]
fn a_request_that_no_admin_answers_in_time_ends_with_the_reason() {
    let (mut world, admin, feed) = start_feed();
    let ticket = issue_invite(&mut world, admin, feed, 5);
    world.set_online(admin, false);
    let (newcomer, _) = add_newcomer(&mut world, &ticket);
    world.network.run_for(LIFETIME);
    assert_eq!(get_join_state(&mut world, newcomer), create_refusal(JoinRefusal::Expired));
    assert_eq!(use_invite(&mut world, newcomer, &ticket), Err(JoinRefusal::Expired.into()));
    assert!(use_invite(&mut world, newcomer, &ticket[..90]).unwrap_err().to_string().contains("mistyped"));

    world.restart_device(admin, true);
    assert_eq!(add_newcomer(&mut world, &ticket).1, create_refusal(JoinRefusal::Expired));
    assert_eq!(world.get_node(admin).list_members(feed).unwrap().len(), 1);
    world.restart_device(newcomer, true);
    assert_eq!(get_join_state(&mut world, newcomer), create_refusal(JoinRefusal::Expired));
    world.get_node(newcomer).dismiss_join(feed).unwrap();
    assert_eq!(world.get_node(newcomer).list_joins(), []);
}

#[test]
fn an_invite_works_without_any_relay() {
    let mut world = World::start();
    let (admin, _) = world.add_person_with(None);
    let feed = world.create_feed(admin);
    world.publish(admin, feed, 2).unwrap();
    let ticket = issue_invite(&mut world, admin, feed, 1);
    let (newcomer, state) = add_newcomer(&mut world, &ticket);
    assert_eq!(state, JOINED);
    world.wait_for_post_count(newcomer, feed, 2);
    assert_eq!(add_newcomer(&mut world, &ticket).1, create_refusal(JoinRefusal::UsedUp));
}

#[test]
fn a_join_names_the_unreachable_relays_of_its_invite_and_continues_with_new_ones() {
    let mut world = World::start();
    let mut old_network = world.ticket.clone();
    old_network.addresses = vec!["replaced:1".into()];
    world.network.add_host("replaced:1");
    let (admin, _) = world.add_person_with(Some(old_network));
    let feed = world.create_feed(admin);
    let old_ticket = issue_invite(&mut world, admin, feed, 5);
    let network = world.ticket.clone();
    world.call(admin, |node, _| node.set_network(network.clone())).unwrap();
    let [first, second] = [(); 2].map(|()| add_newcomer(&mut world, &old_ticket).0);
    assert!(world.get_node(first).get_join(&feed).unwrap().relay_error.unwrap().contains("replaced:1"));

    world.call(first, |node, _| node.set_network(network)).unwrap();
    let new_ticket = issue_invite(&mut world, admin, feed, 1);
    assert_eq!(get_join_state(&mut world, first), JOINED);
    assert_eq!(use_invite(&mut world, second, &new_ticket), Ok(JOINED));
}
