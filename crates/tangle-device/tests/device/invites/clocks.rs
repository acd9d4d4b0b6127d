//! No single wrong clock ends or prolongs an invite.

use super::*;
use crate::clocks::MONTH_MS;

#[test]
fn a_request_waits_and_is_admitted_whichever_clock_is_wrong() {
    for offset_ms in [-MONTH_MS, MONTH_MS] {
        for wrong_index in 0..3 {
            let (mut world, owner, feed) = start_feed();
            let (newcomer, _) = world.add_person_with(None);
            let wrong_host = [owner, newcomer, world.relays[0]][wrong_index];
            world.network.set_clock_offset(wrong_host, offset_ms);
            let ticket = issue_invite_with(&mut world, owner, feed, InviteOptions::default());
            world.restart_device(owner, false);
            assert_eq!(use_invite(&mut world, newcomer, &ticket), Ok(JoinState::Pending));
            world.set_online(newcomer, false);

            world.network.set_clock_offset(wrong_host, -offset_ms);
            // The relays delete expired messages every 10 minutes.
            world.network.run_for(Duration::from_secs(700));
            for relay in world.relays.clone() {
                assert!(world.network.get_node::<tangle_relay::RelayNode>(relay).get_status().mailbox_bytes > 0);
            }
            world.restart_device(owner, true);
            world.network.run_for(TIMEOUT);
            assert_eq!(find_role(&mut world, owner, feed, newcomer), Some(Role::Writer));
            reconnect_device(&mut world, newcomer);
            assert_eq!(get_join_state(&mut world, newcomer), JOINED);
        }
    }
}

#[test]
fn an_admin_whose_clock_is_behind_admits_nobody_after_the_expiry() {
    let (mut world, owner, feed) = start_feed();
    let ticket = issue_invite(&mut world, owner, feed, 1);
    world.set_online(owner, false);
    let (newcomer, _) = add_newcomer(&mut world, &ticket);
    world.network.run_for(LIFETIME);
    world.network.set_clock_offset(owner, -MONTH_MS);
    world.restart_device(owner, true);
    world.network.run_for(TIMEOUT);
    assert_eq!(find_role(&mut world, owner, feed, newcomer), None);
}

#[test]
fn a_new_device_whose_clock_is_ahead_is_paired() {
    let (mut world, owner, feed) = start_feed();
    let laptop = pair_device(&mut world, owner, MONTH_MS);
    world.wait_until(laptop, |node| node.is_feed_followed(&feed));
}

#[test]
fn a_device_is_paired_although_the_relays_time_is_ahead_of_the_inviters() {
    let (mut world, owner, _) = start_feed();
    world.set_online(owner, false);
    world.relays.clone().into_iter().for_each(|relay| world.network.set_clock_offset(relay, MONTH_MS));
    world.network.run_for(TIMEOUT);
    world.network.set_disk_delay(owner, Duration::from_millis(100));
    pair_device(&mut world, owner, 0);
}
