//! A device whose disk is full for a while.

use std::time::Duration;

use tangle_device::{DeviceNode, NodeOptions};
use tangle_store::{Store, StoreOptions};
use tangle_virtual::Stop;

use crate::support::*;

/// A drop is committed alone, and the rest waits for the maintenance that frees its space.
#[test]
fn writing_resumes_after_the_maintenance_behind_a_drop_has_failed() {
    for call_offset in 0..40 {
        let mut world = World::start();
        let device = world.add_person();
        let [kept_feed, dropped_feed] = [(); 2].map(|()| world.create_feed(device));
        world.wait_until_settled(device);
        world.network.stop_node(device, Stop::Kill);
        let (key, disk) = world.devices[&device].clone();
        let store = Store::open(disk.clone(), StoreOptions { flush_interval_bytes: 1, ..StoreOptions::for_device() });
        let options = NodeOptions { rng_seed: [1; 32], is_online: false, listen_addresses: Vec::new() };
        let node = DeviceNode::open(store.unwrap(), key.clone(), options).unwrap();
        world.network.start_node(device, key.public_key(), node);
        world.publish(device, dropped_feed, 100).unwrap();
        world.network.run_for(Duration::from_secs(1));

        disk.set_capacity(Some(disk.get_used_bytes()));
        (0..5).for_each(|_| _ = world.publish(device, kept_feed, 1000).unwrap());
        world.call(device, |node, _| node.get_store_mut().drop_tangle(&dropped_feed)).unwrap();
        world.wait_until(device, |node| node.get_store().get_write_error().is_some());
        let first_call = disk.get_call_count() + call_offset;
        disk.set_failing_calls(first_call..u64::MAX);
        world.network.run_for(Duration::from_secs(3));

        disk.set_failing_calls(0..0);
        disk.set_capacity(None);
        world.wait_until(device, |node| node.get_store().get_write_error().is_none());
    }
}

#[test]
fn a_direct_sync_with_a_full_disk_copies_that_devices_posts_and_names_the_cause() {
    for is_own_disk in [false, true] {
        let (mut world, feed, [sender, receiver]) = World::start_with_feed(tangle_core::PostFormat::V2);
        [sender, receiver].into_iter().for_each(|host| world.set_online(host, false));
        world.send_text(receiver, feed, "unsaved");
        world.publish(sender, feed, 1000).unwrap();
        let disk = world.devices[&receiver].1.clone();
        disk.set_capacity(Some(0));
        let (caller, peer) = if is_own_disk { (receiver, sender) } else { (sender, receiver) };
        // The second sync starts while commits already fail.
        for _ in 0..2 {
            let error = world.sync_directly(caller, peer).unwrap_err().to_string();
            assert!(error.contains("disk is full") && error.contains("peer") != is_own_disk, "{error}");
        }
        assert_eq!(world.get_node(sender).get_feed(feed).unwrap().post_count, 1001);
    }
}
