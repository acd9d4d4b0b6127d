//! Pairing a new device, from the invite to its first sync.

use tangle_core::KeyLevel;
use tangle_device::Result;
use tangle_virtual::{HostId, Stop};

use crate::support::World;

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
