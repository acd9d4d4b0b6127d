//! A device starts with any damage to the index of its log.

use std::sync::Arc;
use std::time::Duration;

use tangle_device::{DeviceNode, NodeOptions};
use tangle_store::{Disk, FileName, Store, StoreOptions, TreeName};
use tangle_virtual::Stop;

use crate::support::World;

#[test]
fn a_device_starts_if_the_index_of_its_identity_log_or_feed_list_is_damaged() {
    let mut world = World::start();
    let phone = world.add_person();
    world.create_feed(phone);
    world.wait_until_settled(phone);
    world.set_online(phone, false);
    // Each commit adds a row for the identity log and one for the feed, so that those fill leaves of their own.
    for number in 0..300 {
        world.call(phone, |node, now| node.set_display_name(now, &format!("name {number}"))).unwrap();
        world.network.run_for(Duration::from_millis(50));
    }
    world.get_node(phone).get_store_mut().release_caches();
    world.call(phone, |_, _| ());
    world.network.run_for(Duration::from_secs(1));
    world.network.stop_node(phone, Stop::Kill);
    let (key, original) = world.devices[&phone].clone();
    // Without pages, opening a graph reads the index.
    original.remove_file(FileName::Manifest(TreeName::Rows)).unwrap();
    let mut late_count = 0;
    for name in
        original.list_files().unwrap().into_iter().filter(|name| matches!(name, FileName::Run(TreeName::Index, _)))
    {
        for offset in (0..original.get_length(name).unwrap()).step_by(2000) {
            let disk = Arc::new(original.copy_contents());
            disk.corrupt_byte(name, offset).unwrap();
            let store = Store::open(disk, StoreOptions::for_device()).unwrap();
            let early_count = store.get_damage_count();
            let node = DeviceNode::open(store, key.clone(), NodeOptions::default());
            let mut node = node.unwrap_or_else(|error| panic!("{name} at {offset}: {error}"));
            late_count += node.get_store_mut().get_damage_count() - early_count;
        }
    }
    assert!(late_count > 0, "the store found all damage before the device read it");
}
