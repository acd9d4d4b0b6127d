//! A delay between the relays adds no work to a reconnect.

use std::time::Duration;

use tangle_virtual::HostId;

use crate::fleet::Fleet;
use crate::overload::{start_fleet, start_offline_devices};

const SECOND: Duration = Duration::from_secs(1);
const DEVICE_COUNT: usize = 400;

/// Reconnects each of `devices` once, and waits until all are current.
fn reconnect_devices(fleet: &mut Fleet, devices: &[HostId], interval: Duration) {
    for &device in devices {
        fleet.set_online(device, false);
        fleet.set_online(device, true);
        fleet.network.run_for(interval);
    }
    devices.iter().for_each(|&device| fleet.wait_until_device_is_current(device));
}

/// Returns a fleet whose relays take `delay` to reach each other, and its devices.
fn start_delayed_fleet(delay: Duration) -> (Fleet, Vec<HostId>) {
    let mut fleet = start_fleet(6);
    let (devices, _) = start_offline_devices(&mut fleet, DEVICE_COUNT);
    fleet.network.heal_links();
    // A sudden delay would be a silence. The reconnects make the relays probe.
    for (step, devices) in (1..=10).zip(devices.chunks(DEVICE_COUNT / 10)) {
        fleet.network.set_delay_among(&fleet.hosts.clone(), delay * step / 10);
        reconnect_devices(&mut fleet, devices, SECOND / 10);
    }
    reconnect_devices(&mut fleet, &devices, SECOND / 10);
    (fleet, devices)
}

#[test]
fn a_reconnect_takes_the_same_frames_and_sessions_with_a_delay_of_1_s() {
    let [(frame_count, byte_count, session_count), (delayed_frame_count, delayed_byte_count, delayed_session_count)] =
        [Duration::ZERO, SECOND].map(|delay| {
            let (mut fleet, devices) = start_delayed_fleet(delay);
            let initial_count = fleet.sum_statuses(|status| status.counters.session_count);
            fleet.network.take_traffic();
            reconnect_devices(&mut fleet, &devices, SECOND / 100);
            let traffic = fleet.network.take_traffic();
            let session_count = fleet.sum_statuses(|status| status.counters.session_count) - initial_count;
            println!(
                "{delay:?}: {} frames, {} bytes, {session_count} sessions",
                traffic.frame_count, traffic.frame_bytes
            );
            (traffic.frame_count, traffic.frame_bytes, session_count)
        });
    assert_eq!([session_count, delayed_session_count], [DEVICE_COUNT as u64; 2]);
    assert!(
        delayed_frame_count < frame_count * 11 / 10,
        "{delayed_frame_count} frames, and {frame_count} without delay"
    );
    assert!(delayed_byte_count < byte_count * 11 / 10, "{delayed_byte_count} bytes, and {byte_count} without delay");
}
