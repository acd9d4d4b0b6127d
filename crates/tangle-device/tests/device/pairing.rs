//! Pairing a new device, from the invite to its first sync.

use std::time::Duration;

use tangle_core::{KeyLevel, SecretKey};
use tangle_device::{DeviceNode, LinkNode, Result};
use tangle_virtual::{HostId, Stop};

use crate::support::World;

pub fn pair_device(world: &mut World, ticket: &str) -> Result<HostId> {
    let (host, key) = (world.add_person_with(None).0, SecretKey::from_bytes(world.draw_seed()));
    world.network.stop_node(host, Stop::Kill);
    let node = LinkNode::new(world.network.get_time(host), ticket, &key, world.draw_seed())?;
    world.network.start_node(host, key.public_key(), node);
    world.network.run_for(Duration::from_secs(22));
    let grant = world.network.get_node::<LinkNode>(host).get_result().cloned().unwrap()?;
    world.network.stop_node(host, Stop::Kill);
    Ok(world.add_device(key.clone(), |now, store, options| {
        DeviceNode::create_linked(now, store, key, grant, options).unwrap()
    }))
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
