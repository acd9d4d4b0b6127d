//! The phases of a host with devices: setup, load and drain.

use std::sync::Mutex;
use std::time::Duration;

use super::clock::LoadClock;
use super::deliveries::DeliveryLog;
use super::devices::{CityDevice, check_devices};
use super::measurements::Measurements;
use super::plan::Plan;
use super::requests::LoadGenerator;
use crate::process_usage::read_process_usage;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Waits until every device has all of its feeds, or until `deadline` reaches 0.
pub fn wait_until_ready(devices: &[CityDevice], deadline: LoadClock) -> anyhow::Result<()> {
    for device in devices {
        while let Err(error) = device.read_settled_digests() {
            if deadline.get_time_s() >= 0.0 {
                return Err(error.context("setup did not finish in time"));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(())
}

/// Runs the load, and waits until the devices have every post and agree, or for the drain timeout. Digests are read
/// no sooner than `min_drain_s` after the load.
pub fn run_load(
    plan: &Plan,
    devices: &[CityDevice],
    clock: LoadClock,
    min_drain_s: f64,
) -> anyhow::Result<Measurements> {
    let streams = devices.iter().map(|device| device.daemon.api.open_events(None)).collect::<Result<Vec<_>, _>>()?;
    let create_log = |device: &CityDevice| DeliveryLog::new(plan, device.index, device.feeds.keys().copied());
    let mut logs: Vec<_> = devices.iter().map(create_log).collect();
    let generator = LoadGenerator { plan, devices, clock, measurements: Mutex::default() };
    let end_s = f64::from(plan.workload.duration_s);
    let mut measurements = Measurements::default();
    std::thread::scope(|scope| {
        let requests = scope.spawn(|| generator.run_schedule());
        let usage = scope.spawn(|| measure_usage(devices, clock, end_s));
        let final_state = loop {
            std::thread::sleep(POLL_INTERVAL);
            for ((log, stream), device) in logs.iter_mut().zip(&streams).zip(devices) {
                log.read_events(stream, device, plan, clock, &mut measurements);
            }
            let drain_s = clock.get_time_s() - end_s;
            let is_timed_out = drain_s >= f64::from(plan.workload.drain_timeout_s);
            let is_complete = requests.is_finished() && logs.iter().all(DeliveryLog::is_complete);
            if is_timed_out || (is_complete && drain_s >= min_drain_s) {
                let state = check_devices(devices);
                if is_timed_out || state.failure_counts.is_empty() {
                    break state;
                }
            }
        };
        measurements.merge(&final_state);
        measurements.merge(&usage.join().expect("the sampling thread panicked"));
    });
    measurements.merge(&generator.measurements.lock().expect("no holder panics"));
    let is_on_this_host = |index| devices.binary_search_by_key(&index, |device| device.index).is_ok();
    logs.iter().for_each(|log| log.record_latencies(plan, is_on_this_host, &mut measurements));
    Ok(measurements)
}

/// Measures the devices and this process from the start of the load to `end_s`.
fn measure_usage(devices: &[CityDevice], clock: LoadClock, end_s: f64) -> Measurements {
    let device_ids = devices.iter().filter_map(|device| device.daemon.process.get_pid());
    let process_ids: Vec<u32> = device_ids.chain([std::process::id()]).collect();
    let [first_samples, last_samples] = [0.0, end_s].map(|time_s| {
        clock.sleep_until(time_s);
        process_ids.iter().copied().map(read_process_usage).collect::<Vec<_>>()
    });
    let mut measurements = Measurements::default();
    for (process_id, samples) in process_ids.into_iter().zip(first_samples.into_iter().zip(last_samples)) {
        match samples {
            (Ok(first), Ok(last)) => {
                let is_generator = process_id == std::process::id();
                let group =
                    if is_generator { &mut measurements.generator_usage } else { &mut measurements.device_usage };
                group.add_process((last.cpu_time - first.cpu_time).as_secs_f64(), last.peak_rss_bytes);
            }
            (Err(error), _) | (_, Err(error)) => measurements.record_failure("device_exited", error),
        }
    }
    measurements
}
