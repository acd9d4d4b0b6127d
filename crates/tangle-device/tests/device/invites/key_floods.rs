//! The work of a revocation after a stolen key has signed many identity posts. Allocated bytes measure it.

use super::cascades::sign_cascade_record;
use super::*;

/// Returns the bytes that the revocation of a device allocates. If `is_flooder_revoked` is set, the device that signed
/// the app keys and cascade records is revoked first, and the measured revocation is another device's.
fn measure_revocation(app_count: usize, record_count: usize, feed_count: usize, is_flooder_revoked: bool) -> i64 {
    let (mut world, phone, _) = start_feed();
    let [stolen, laptop] = [(); 2].map(|()| add_synced_device(&mut world, phone));
    (0..record_count).for_each(|_| sign_cascade_record(&mut world, stolen, laptop));
    (0..feed_count).for_each(|_| _ = world.create_feed(stolen));
    let scope = vec![world.create_feed(stolen)];
    for index in 0..app_count {
        world.call(stolen, |node, now| node.add_app(now, &format!("app {index}"), scope.clone())).unwrap();
    }
    world.network.run_for(TIMEOUT);
    if is_flooder_revoked {
        world.revoke_device(phone, stolen);
    }
    let key = world.get_node(if is_flooder_revoked { laptop } else { stolen }).get_key();
    world
        .call(phone, |node, now| allocation_counter::measure(|| _ = node.revoke_keys(now, &[key]).unwrap()))
        .bytes_total as i64
}

/// `measure` takes the number of app keys, and that of the feeds or records.
fn check_key_cost_is_independent(measure: impl Fn(usize, usize) -> i64) {
    let [base_bytes, flood_bytes] = [1, 60].map(|count| measure(200, count) - measure(0, count));
    assert!(flood_bytes < base_bytes * 3 / 2, "200 keys cost {base_bytes} bytes at count 1, and {flood_bytes} at 60");
}

#[test]
fn a_revocation_does_not_list_the_keys_for_each_feed() {
    for record_count in [0, 1] {
        check_key_cost_is_independent(|app_count, feed_count| {
            measure_revocation(app_count, record_count, feed_count, false)
        });
    }
}

#[test]
fn a_revocation_does_not_list_the_keys_for_each_cascade_record() {
    check_key_cost_is_independent(|app_count, record_count| measure_revocation(app_count, record_count, 0, true));
}
