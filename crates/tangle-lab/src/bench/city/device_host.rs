//! The phases of a host with devices: setup, load, settling and read-back.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::Context;
use rayon::prelude::*;
use tangle_harness::{EventStream, Harness};

use super::clock::LoadClock;
use super::deliveries::DeliveryLog;
use super::devices::{CityDevice, HostDevices, check_devices};
use super::history::HistoryRecorder;
use super::measurements::{Measurements, get_or_grow};
use super::phases::CONVERGENCE_S;
use super::plan::Plan;
use super::requests::LoadGenerator;
use super::theft::Theft;
use super::usage::{measure_healing_cpu, measure_usage};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The history gets the events in batches of this length, which keeps it small.
const EVENT_BATCH_S: f64 = 20.0;

/// The read-back starts no sooner than this after the load, by when the other hosts have normally stopped their devices.
const READ_BACK_DELAY_S: f64 = CONVERGENCE_S as f64 + 3.0;

/// The relays outlast the drain timeout by this long, for the last checks and the read-back.
pub const RELAY_MARGIN_S: f64 = 6.0;

/// Waits until every device has all of its feeds, or until `deadline` reaches 0.
pub fn wait_until_ready(devices: &HostDevices, deadline: LoadClock) -> anyhow::Result<()> {
    let laptops = devices.laptops.par_iter().map(|(_, laptop)| laptop);
    devices.members.par_iter().chain(laptops).try_for_each(|device| {
        while let Err(error) = device.read_settled_digests() {
            if deadline.get_time_s() >= 0.0 {
                return Err(error.context("setup did not finish in time"));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    })
}

pub struct DeviceHost<'a> {
    pub harness: &'a Harness,
    pub plan: &'a Plan,
    pub history: &'a HistoryRecorder<'a>,
    pub clock: LoadClock,
    /// Digests are read no sooner than this after the load.
    pub min_settle_s: f64,
}

impl DeviceHost<'_> {
    /// Runs the load, waits until the devices have every post and agree or for the drain timeout, and stops them.
    pub fn run_load(&self, devices: HostDevices) -> anyhow::Result<Measurements> {
        let HostDevices { members, event_streams, laptops, backups } = devices;
        let mut measurements = self.drive_devices(&members, event_streams, &laptops)?;
        members.into_par_iter().for_each(drop);
        drop(laptops);
        if !backups.is_empty() {
            self.clock.sleep_until(f64::from(self.plan.workload.duration_s) + READ_BACK_DELAY_S);
        }
        std::thread::scope(|scope| {
            let readers = Vec::from_iter(backups.into_iter().map(|backup| scope.spawn(|| self.read_back(backup))));
            for error in readers.into_iter().filter_map(|reader| reader.join().expect("a reader panicked").err()) {
                measurements.record_failure("failed_read_back", format_args!("{error:#}"));
            }
        });
        Ok(measurements)
    }

    fn drive_devices(
        &self,
        members: &[CityDevice],
        event_streams: Vec<EventStream>,
        laptops: &[(usize, CityDevice)],
    ) -> anyhow::Result<Measurements> {
        let Self { plan, history, clock, .. } = *self;
        let all_devices = || members.iter().chain(laptops.iter().map(|(_, laptop)| laptop));
        all_devices().try_for_each(|device| history.record_account(device))?;
        let create_reader = |(device, stream)| EventReader::new(plan, device, stream);
        let mut readers = Vec::from_iter(members.iter().zip(event_streams).map(create_reader));
        let generator = LoadGenerator { plan, devices: members, clock, history, measurements: Mutex::default() };
        let mut measurements = Measurements::default();
        std::thread::scope(|scope| {
            let requests = scope.spawn(|| generator.run_schedule());
            let usage = scope.spawn(|| measure_usage(members, clock, plan.workload.duration_s));
            let healing_times_s = plan.phases.healings.iter().map(|healing| healing.time_s);
            let healing_times_s =
                healing_times_s.take_while(|time_s| time_s + CONVERGENCE_S <= plan.workload.duration_s);
            let healing_cpu = Vec::from_iter(
                healing_times_s.map(|time_s| scope.spawn(move || measure_healing_cpu(members, clock, time_s))),
            );
            let thefts = Vec::from_iter(laptops.iter().map(|(index, laptop)| {
                let owner = &members[(laptop.index - members[0].index) as usize];
                let theft = Theft { plan, index: *index, laptop, owner, clock, history };
                (*index, scope.spawn(move || theft.run_race()))
            }));
            let final_state =
                self.wait_until_delivered(members, &mut readers, || requests.is_finished(), &mut measurements);
            measurements.merge(&final_state);
            measurements.merge(&usage.join().expect("the sampling thread panicked"));
            measurements.healing_device_cpu_ms =
                healing_cpu.into_iter().map(|thread| thread.join().expect("the sampling thread panicked")).collect();
            for (index, theft) in thefts {
                match theft.join().expect("a theft's thread panicked") {
                    Ok(outcome) => get_or_grow(&mut measurements.thefts, index).outcome = Some(outcome),
                    Err(error) => {
                        measurements.record_failure("failed_theft", format_args!("laptop {index}: {error:#}"))
                    }
                }
            }
        });
        measurements.merge(&generator.measurements.lock().expect("no holder panics"));
        for error in all_devices().filter_map(|device| history.read_final_state(device, false).err()) {
            measurements.record_failure("failed_request", format_args!("{error:#}"));
        }
        std::thread::sleep(POLL_INTERVAL);
        readers.iter_mut().for_each(|reader| reader.read_events(self, &mut measurements));
        history.flush_events(members, true);
        let indexes = members.first().map_or(0..0, |first| first.index..first.index + members.len() as u32);
        readers.iter().for_each(|reader| reader.log.record_latencies(&indexes, &mut measurements));
        Ok(measurements)
    }

    /// Reads the events until the run is complete or timed out, and returns the final check of `members`.
    fn wait_until_delivered(
        &self,
        members: &[CityDevice],
        readers: &mut [EventReader<'_>],
        are_requests_finished: impl Fn() -> bool,
        measurements: &mut Measurements,
    ) -> Measurements {
        let (workload, mut flush_time_s) = (&self.plan.workload, EVENT_BATCH_S);
        loop {
            std::thread::sleep(POLL_INTERVAL);
            readers.iter_mut().for_each(|reader| reader.read_events(self, measurements));
            let time_s = self.clock.get_time_s();
            if time_s >= flush_time_s {
                self.history.flush_events(members, false);
                flush_time_s = time_s + EVENT_BATCH_S;
            }
            let is_timed_out = time_s >= workload.get_deadline_s();
            let is_complete = are_requests_finished() && readers.iter().all(|reader| reader.log.is_complete());
            if is_timed_out || (is_complete && time_s >= f64::from(workload.duration_s) + self.min_settle_s) {
                let state = check_devices(members);
                if is_timed_out || state.failure_counts.is_empty() {
                    return state;
                }
            }
        }
    }

    /// Starts `backup`, which has no post of the load, and records what the relays give it.
    fn read_back(&self, mut backup: CityDevice) -> anyhow::Result<()> {
        backup.daemon.start()?;
        self.history.record_account(&backup)?;
        let timeout_s = self.plan.workload.get_deadline_s() + RELAY_MARGIN_S - self.clock.get_time_s();
        let timeout = Duration::from_secs_f64(timeout_s.clamp(0.0, CONVERGENCE_S.into()));
        let is_current = || Ok(backup.daemon.api.get_status()?.is_current);
        let result = self.harness.wait_until("it is current", timeout, is_current);
        result.with_context(|| format!("{} cannot read its feeds back", backup.daemon.name))?;
        self.history.read_final_state(&backup, true)
    }
}

struct EventReader<'a> {
    device: &'a CityDevice,
    stream: EventStream,
    log: DeliveryLog<'a>,
}

impl<'a> EventReader<'a> {
    fn new(plan: &'a Plan, device: &'a CityDevice, stream: EventStream) -> Self {
        let log = DeliveryLog::new(plan, device.index, &Vec::from_iter(device.feeds.keys().copied()));
        Self { device, stream, log }
    }

    fn read_events(&mut self, host: &DeviceHost<'_>, measurements: &mut Measurements) {
        self.log.read_events(&self.stream, self.device, host.clock, host.history, measurements);
    }
}
