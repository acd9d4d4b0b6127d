//! Pairing a new device, from the invite to its first sync.

use std::sync::Arc;
use std::time::Duration;

use tangle_core::{KeyLevel, NetworkTicket, SecretKey, SignedRoster};
use tangle_device::{AppRequest, EnrollmentNode, Result};
use tangle_relay::RelayNode;
use tangle_virtual::{HostId, Stop};

use crate::support::{TIMEOUT, World, get_address, get_operator_key, open_store};

pub fn pair_device(world: &mut World, ticket: &str) -> Result<HostId> {
    let host = world.add_host();
    world.pair_host(host, ticket).map(|()| host)
}

#[test]
fn a_device_that_is_paired_without_relays_syncs_with_its_inviter() {
    let mut world = World::start();
    let (phone, _) = world.add_person_with(None);
    let feed = world.create_feed(phone);
    world.publish(phone, feed, 5).unwrap();
    let ticket = world.call(phone, |node, now| node.invite_device(now, KeyLevel::Standard, Vec::new(), None)).unwrap();
    let laptop = pair_device(&mut world, &ticket).unwrap();
    world.wait_until(laptop, |node| node.is_first_sync_complete());
    assert_eq!(world.get_node(laptop).get_feed(feed).unwrap().post_count, 5);
}

#[test]
fn pairing_times_out_if_the_inviter_is_off() {
    let mut world = World::start();
    let phone = world.add_person();
    let ticket = world.call(phone, |node, now| node.invite_device(now, KeyLevel::Standard, Vec::new(), None)).unwrap();
    world.network.stop_node(phone, Stop::Kill);
    assert_eq!(pair_device(&mut world, &ticket).unwrap_err().get_cause(), "inviter_silent");
}

#[test]
fn an_app_connects_although_the_relay_of_its_ticket_drains() {
    let mut world = World::start_with_relays(4);
    let (mut relays, draining_relay) = (world.roster.roster.relays.clone(), world.relays[0]);
    relays[0].is_draining = true;
    let roster = SignedRoster::sign(world.roster.roster.create_successor(relays), &get_operator_key()).unwrap();
    world
        .network
        .call_node(draining_relay, |node: &mut RelayNode, now, io| node.offer_roster(now, io, roster))
        .unwrap();
    let phone = world.add_person();
    let (feed, app) = (world.create_feed(phone), world.add_host());
    world.network.run_for(TIMEOUT);

    let ticket = NetworkTicket { addresses: vec![get_address(draining_relay)], ..world.ticket.clone() };
    let key = SecretKey::from_bytes(world.draw_seed());
    let request = AppRequest::new(&key, "Rota", &ticket).unwrap();
    let invite = world.call(phone, |node, now| node.approve_app(now, &request, vec![feed])).unwrap();
    let (deadline, store) = (world.network.get_time(app).monotonic + TIMEOUT, open_store(&Arc::default()));
    let node = EnrollmentNode::start_app_request(deadline, store, key.clone(), (request.clone(), ticket), [0; 32]);
    world.network.start_node(app, key.public_key(), node.unwrap());
    while !world.network.get_node::<EnrollmentNode>(app).has_ended() {
        world.call(phone, |node, _| node.send_app_offer(&request, &invite)).unwrap();
        world.network.run_for(Duration::from_millis(500));
    }
    assert_eq!(world.network.get_node::<EnrollmentNode>(app).take_result().unwrap().err(), None);
}
