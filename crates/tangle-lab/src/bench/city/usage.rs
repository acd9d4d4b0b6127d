//! Samples the CPU and memory use of a host with devices.

use std::io::{BufRead, BufReader};

use super::clock::LoadClock;
use super::devices::CityDevice;
use super::measurements::{Gauge, Measurements};
use super::phases::CONVERGENCE_S;
use crate::process_usage::read_process_usage;

/// Each device's RSS is read once in this many seconds, since reading all of them would delay the devices.
const RSS_INTERVAL_S: usize = 5;

/// The machine's CPU time since its start, in clock ticks.
#[derive(Default)]
pub struct MachineCpu {
    idle_ticks: u64,
    total_ticks: u64,
}

impl MachineCpu {
    fn read_ticks() -> Option<Self> {
        let line = BufReader::new(std::fs::File::open("/proc/stat").ok()?).lines().next()?.ok()?;
        // The fields are user, nice, system, idle, iowait, irq, softirq and steal.
        let ticks: Vec<u64> = line.split_whitespace().skip(1).take(8).map_while(|field| field.parse().ok()).collect();
        Some(Self { idle_ticks: ticks.get(3)? + ticks.get(4)?, total_ticks: ticks.iter().sum() })
    }

    /// Returns the share of all cores that was not idle since the previous call.
    pub fn sample_busy_percent(&mut self) -> u64 {
        let previous = std::mem::replace(self, Self::read_ticks().unwrap_or_default());
        let total_ticks = self.total_ticks.saturating_sub(previous.total_ticks);
        let busy_ticks = total_ticks.saturating_sub(self.idle_ticks.saturating_sub(previous.idle_ticks));
        (100 * busy_ticks + total_ticks / 2) / total_ticks.max(1)
    }
}

/// Returns each device's CPU time in milliseconds during the time for convergence after `healing_s`.
pub fn measure_healing_cpu(devices: &[CityDevice], clock: LoadClock, healing_s: u32) -> Gauge {
    let read_cpu_times = |time_s: u32| {
        clock.sleep_until(time_s.into());
        let read = |device: &CityDevice| Some(read_process_usage(device.daemon.process.get_pid()?).ok()?.cpu_time);
        Vec::from_iter(devices.iter().map(read))
    };
    let (start_times, mut gauge) = (read_cpu_times(healing_s), Gauge::default());
    let samples = start_times.into_iter().zip(read_cpu_times(healing_s + CONVERGENCE_S));
    samples.filter_map(|(start, end)| end?.checked_sub(start?)).for_each(|time| gauge.record(time.as_millis() as u64));
    gauge
}

/// Measures the machine, the devices and this process from the start of the load to `end_s`.
pub fn measure_usage(devices: &[CityDevice], clock: LoadClock, end_s: u32) -> Measurements {
    let device_ids = Vec::from_iter(devices.iter().filter_map(|device| device.daemon.process.get_pid()));
    let process_ids = [&device_ids[..], &[std::process::id()]].concat();
    let read_all = || Vec::from_iter(process_ids.iter().copied().map(read_process_usage));
    let (mut measurements, mut machine_cpu) = (Measurements::default(), MachineCpu::default());
    let first_second = clock.get_time_s().ceil() as u32;
    clock.sleep_until(first_second.into());
    let first_samples = read_all();
    let mut rss_bytes =
        Vec::from_iter(first_samples.iter().map(|usage| usage.as_ref().map_or(0, |usage| usage.rss_bytes)));
    rss_bytes.truncate(device_ids.len());
    machine_cpu.sample_busy_percent();
    for second in first_second..end_s {
        clock.sleep_until((second + 1).into());
        let samples = measurements.get_second(second.into());
        samples.device_host_cpu_percent.record(machine_cpu.sample_busy_percent());
        for index in (second as usize % RSS_INTERVAL_S..device_ids.len()).step_by(RSS_INTERVAL_S) {
            rss_bytes[index] = read_process_usage(device_ids[index]).map_or(0, |usage| usage.rss_bytes);
        }
        samples.device_host_rss_mb.record(rss_bytes.iter().sum::<u64>() / 1_000_000);
    }
    for (&process_id, samples) in process_ids.iter().zip(first_samples.into_iter().zip(read_all())) {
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
