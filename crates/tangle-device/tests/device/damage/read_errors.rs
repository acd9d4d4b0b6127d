//! Read errors that end.

use std::sync::Arc;

use tangle_device::{DeviceNode, NodeOptions};
use tangle_store::{Store, StoreOptions};
use tangle_virtual::Stop;

use super::{SECOND, find_bytes, publish_and_kill};
use crate::support::World;

#[test]
fn no_read_errors_at_the_start_make_an_unsaved_post_saved() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    world.wait_until_settled(phone);
    let id = publish_and_kill(&mut world, phone, feed, 1)[0];
    let (key, original) = world.devices[&phone].clone();
    let mut started_count = 0;
    for (first_read, error_count) in (0..100).flat_map(|read| [1, 2, 1000].map(|count| (read, count))) {
        let disk = Arc::new(original.copy_contents());
        let first_read = disk.get_read_count() + first_read;
        disk.set_failing_reads(first_read..first_read + error_count);
        let Ok(store) = Store::open(disk.clone(), StoreOptions::for_device()) else { continue };
        let Ok(mut node) = DeviceNode::open(store, key.clone(), NodeOptions::default()) else { continue };
        started_count += u32::from(disk.get_read_count() > first_read);
        assert!(node.get_unsaved_count() >= 1, "read {first_read}");
        disk.clear_read_errors();
        assert!(!node.get_own_post_state(&feed, &id).unwrap().is_saved, "read {first_read}");
        node.close().unwrap();
        let mut node =
            DeviceNode::open(crate::support::open_store(&disk), key.clone(), NodeOptions::default()).unwrap();
        assert!(!node.get_own_post_state(&feed, &id).unwrap().is_saved, "read {first_read}");
    }
    assert!(started_count > 0, "no start survived a read error");
}

#[test]
fn the_audit_of_an_unreadable_feed_backs_off() {
    let [readable_step_count, unreadable_step_count] = [0..0, 0..u64::MAX].map(|failing_reads| {
        let mut world = World::start();
        let phone = world.add_person();
        let feed = world.create_feed(phone);
        world.wait_until_settled(phone);
        world.network.stop_node(phone, Stop::Kill);
        let (key, disk) = world.devices[&phone].clone();
        // With these limits, the audit must read the graph from the disk.
        let options = StoreOptions {
            max_graph_page_bytes: 0,
            index_cache_bytes: 0,
            max_memtable_bytes: 1000,
            flush_interval_bytes: 10_000,
            max_replayed_records: 1,
            ..StoreOptions::for_device()
        };
        let store = Store::open(disk.clone(), options).unwrap();
        let node = DeviceNode::open(store, key.clone(), world.create_options(phone, true)).unwrap();
        world.network.start_node(phone, key.public_key(), node);
        for _ in 0..40 {
            world.publish(phone, feed, 100).unwrap();
            world.wait_until_settled(phone);
        }
        world.network.run_for(10 * SECOND);
        disk.set_failing_reads(failing_reads);
        world.call(phone, |node, now| node.unfollow_feed(now, feed)).unwrap();
        world.network.run_for(5 * SECOND);
        let first_step = world.network.get_step_count();
        world.network.run_for(10 * SECOND);
        world.network.get_step_count() - first_step
    });
    assert!(
        unreadable_step_count < 3 * readable_step_count,
        "the audit of an unreadable feed repeats without a delay: {unreadable_step_count} steps, not {readable_step_count}"
    );
}

#[test]
fn a_repair_resumes_when_the_read_errors_end() {
    let [is_control_pending, is_pending] = [0..0, 0..u64::MAX].map(|failing_reads| {
        let mut world = World::start();
        let phone = world.add_person();
        let feed = world.create_feed(phone);
        let id = world.publish(phone, feed, 1).unwrap()[0];
        world.wait_until_settled(phone);
        let disk = world.devices[&phone].1.clone();
        let (name, offset) = find_bytes(&disk, &id.as_bytes()[..8]);
        disk.corrupt_byte(name, offset).unwrap();
        let report = world.get_node(phone).get_store().start_log_check().run().unwrap();
        disk.set_failing_reads(failing_reads);
        world.call(phone, |node, now| node.finish_log_check(now, report));
        world.network.run_for(600 * SECOND);
        disk.clear_read_errors();
        world.network.run_for(10 * SECOND);
        world.get_node(phone).get_store().is_damaged(&feed)
    });
    assert!(!is_control_pending, "the repair fails without read errors");
    assert!(!is_pending, "the repair is still pending 10 s after the read errors");
}
