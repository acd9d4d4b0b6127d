//! New reads prefer the relays that answer promptly, while none is late enough to be slow.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_virtual::{HostId, NetworkOptions};

use crate::fleet::Fleet;

const RELAY_COUNT: usize = 20;
const NOISY_RELAY_COUNT: usize = 2;
const STEP: Duration = Duration::from_millis(2);
const RECONNECT_STEP_COUNT: usize = 20;

/// Returns the sorted times to become current of 30 feeds. The first relays alternate between running and pausing, for
/// exponentially distributed times with the means `run_ms` and `pause_ms`.
fn measure_reconnects(run_ms: f64, pause_ms: f64) -> Vec<Duration> {
    let latency = Duration::from_millis(4)..=Duration::from_millis(6);
    let mut fleet = Fleet::create_with(RELAY_COUNT, 1, NetworkOptions { latency, ..NetworkOptions::default() });
    fleet.start_relays();
    let (mut rng, (author, feeds)) = (ChaCha8Rng::seed_from_u64(1), fleet.start_author(150));
    fleet.set_online(author, false);
    let mut readers = Vec::new();
    for _ in 0..30 {
        let reader = fleet.start_follower(&Vec::from_iter(feeds.choose_multiple(&mut rng, 30).copied()));
        fleet.wait_until_device_is_current(reader);
        fleet.set_online(reader, false);
        readers.push(reader);
    }
    let (mut is_paused, mut waiting, mut latencies) =
        ([false; NOISY_RELAY_COUNT], Vec::<(HostId, _)>::new(), Vec::new());
    let measurement_time = fleet.network.get_elapsed() + Duration::from_secs(8);
    for step in 0..10_000 {
        for (index, is_paused) in is_paused.iter_mut().enumerate() {
            if rng.random_bool(STEP.as_secs_f64() * 1000.0 / if *is_paused { pause_ms } else { run_ms }) {
                *is_paused = !*is_paused;
                fleet.network.set_paused(fleet.hosts[index], *is_paused);
            }
        }
        let (now, reader) = (fleet.network.get_elapsed(), readers[step / RECONNECT_STEP_COUNT % readers.len()]);
        if step % RECONNECT_STEP_COUNT == 0 && waiting.iter().all(|(other, _)| *other != reader) {
            fleet.set_online(reader, true);
            waiting.push((reader, now));
        }
        fleet.network.run_for(STEP);
        for (reader, start_time) in
            Vec::from_iter(waiting.extract_if(.., |(reader, _)| fleet.get_device(*reader).is_current()))
        {
            latencies.extend((start_time >= measurement_time).then_some(now + STEP - start_time));
            fleet.set_online(reader, false);
        }
    }
    latencies.sort_unstable();
    latencies
}

#[test]
fn two_noisy_relays_of_20_delay_few_reconnects() {
    let latencies = measure_reconnects(20.0, 30.0);
    let [p50, p90] = [50, 90].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("p50 {p50:?}, p90 {p90:?}");
    // Without noise, a reconnect takes 30 ms.
    assert!(p50 <= Duration::from_millis(33) && p90 <= Duration::from_millis(60));
}
