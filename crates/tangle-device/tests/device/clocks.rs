//! One wrong or stepping clock, on a device or a relay.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_relay::RelayNode;
use tangle_virtual::{HostId, START_UNIX_MS, Stop};

use crate::support::{TIMEOUT, World};

pub const MONTH_MS: i64 = 30 * 24 * 3600 * 1000;

#[track_caller]
fn assert_timestamp_is_correct(world: &mut World, host: HostId, feed: TangleId) {
    let id = world.publish(host, feed, 1).unwrap()[0];
    let store = world.get_node(host).get_store_mut();
    let timestamp = store.read_uncommitted_graph(&feed, |graph| graph.get_timestamp(graph.get_index(&id).unwrap()));
    let error_ms = timestamp.unwrap().abs_diff(START_UNIX_MS + world.network.get_elapsed().as_millis() as u64);
    assert!(error_ms < 1000, "the timestamp is off by {error_ms} ms");
}

#[test]
fn timestamps_stay_correct_when_a_wrong_clock_is_set_right_at_any_point() {
    for offset_ms in [-MONTH_MS, MONTH_MS] {
        for correction_step in 0..4 {
            let mut world = World::start();
            let (phone, _) = world.add_person_with(Some(world.ticket.clone()));
            let feed = world.create_feed(phone);
            world.network.set_clock_offset(phone, offset_ms);
            world.wait_until_settled(phone);
            for step in 0..4 {
                match step {
                    0 => {}
                    1 => world.set_online(phone, false),
                    _ => world.restart_device(phone, false),
                }
                if step == correction_step {
                    world.network.set_clock_offset(phone, 0);
                }
                assert_timestamp_is_correct(&mut world, phone, feed);
                world.network.run_for(Duration::from_secs(60));
            }
        }
    }
}

#[test]
fn a_clock_that_steps_away_during_a_connection_is_corrected() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    world.network.set_clock_offset(phone, MONTH_MS);
    assert_timestamp_is_correct(&mut world, phone, feed);
    world.wait_until_settled(phone);
    assert!(world.get_status(phone).clock_offset_ms.unwrap().abs_diff(-MONTH_MS) < 1000);
}

#[test]
fn a_gateway_with_a_wrong_clock_is_outvoted_and_reports_its_offset() {
    for offset_ms in [-MONTH_MS, MONTH_MS] {
        let mut world = World::start();
        let phone = world.add_person();
        let feed = world.create_feed(phone);
        let gateway = world.find_gateway(phone);
        world.network.set_clock_offset(gateway, offset_ms);
        world.network.run_for(TIMEOUT);
        for relay in world.relays.clone() {
            let actual_ms = world.network.get_node::<RelayNode>(relay).get_status().clock_offset_ms.unwrap();
            assert!(actual_ms.abs_diff(if relay == gateway { offset_ms } else { 0 }) < 1000, "{actual_ms}");
            if relay != gateway {
                world.network.stop_node(relay, Stop::PowerLoss);
            }
        }
        world.restart_device(phone, true);
        world.network.run_for(TIMEOUT * 3);
        assert_eq!(world.find_gateway(phone), gateway);
        assert_timestamp_is_correct(&mut world, phone, feed);
    }
}

#[test]
fn a_report_that_is_in_flight_during_a_suspension_does_not_set_the_time_back() {
    for connection_age_ms in (0..200).step_by(10) {
        let mut world = World::start();
        let phone = world.add_person();
        let feed = world.create_feed(phone);
        world.set_online(phone, false);
        world.set_online(phone, true);
        world.network.run_for(Duration::from_millis(connection_age_ms));
        world.network.skip_time(Duration::from_millis(MONTH_MS as u64));
        for _ in 0..10 {
            world.network.run_for(Duration::from_millis(10));
            assert_timestamp_is_correct(&mut world, phone, feed);
        }
    }
}
