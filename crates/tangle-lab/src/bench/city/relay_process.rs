//! One relay's process: its faults, and the samples of its resource use.

use std::any::Any;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Context;
use tangle_harness::{Harness, Relay};

use super::operator::Replacement;
use super::workload::FaultKind;
use crate::correctness::chaos::disk_faults::FsyncStall;
use crate::correctness::chaos::starvation::Starvation;
use crate::process_usage::read_process_usage;

/// A relay is idle if it uses less than this CPU time in a second. That leaves room for the heartbeats of a large fleet.
const IDLE_CPU_TIME: Duration = Duration::from_millis(200);

pub struct CityRelay {
    pub index: u32,
    relay: Relay,
    /// Whether the setup has stopped it for the whole run.
    is_stopped: bool,
    fault: Option<FaultKind>,
    /// Ends the present fault when it is dropped.
    fault_guard: Option<Box<dyn Any + Send>>,
    pub replacement: Option<Replacement>,
    replacement_thread: Option<JoinHandle<anyhow::Result<Relay>>>,
    pub sampled_cpu_time: Duration,
    sampled_counts: [u64; 2],
    pub load_cpu_s: f64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
}

/// Returns after a second in which all `relays` were idle and had nothing to fetch, or at `deadline`.
pub fn wait_until_idle(relays: &mut [CityRelay], deadline: Instant) {
    let count_busy =
        |relays: &mut [CityRelay]| relays.iter_mut().map(CityRelay::is_busy).filter(|is_busy| *is_busy).count();
    while count_busy(relays) > 0 && Instant::now() < deadline {
        std::thread::sleep(Duration::from_secs(1));
    }
}

impl CityRelay {
    pub fn new(index: u32, relay: Relay) -> Self {
        let (fault, fault_guard, replacement, replacement_thread) = Default::default();
        let (sampled_cpu_time, sampled_counts, load_cpu_s, rss_bytes, peak_rss_bytes) = Default::default();
        Self {
            index,
            relay,
            is_stopped: false,
            fault,
            fault_guard,
            replacement,
            replacement_thread,
            sampled_cpu_time,
            sampled_counts,
            load_cpu_s,
            rss_bytes,
            peak_rss_bytes,
        }
    }

    fn is_busy(&mut self) -> bool {
        !self.is_stopped && (self.sample_usage() >= IDLE_CPU_TIME || self.is_lagging())
    }

    /// Tells whether the relay has tangles to fetch, or does not answer.
    pub fn is_lagging(&self) -> bool {
        !self.relay.read_metric("pending_repair_tangles").is_ok_and(|count| count == 0)
    }

    pub fn stop_for_run(&mut self) {
        self.relay.process.kill();
        self.is_stopped = true;
    }

    /// Returns the posts that the relay has committed and the bytes that it has received since the last sample, if it
    /// serves metrics and is not expected to stall.
    pub fn sample_counts(&mut self) -> Option<[u64; 2]> {
        if matches!(self.fault, Some(FaultKind::Freeze | FaultKind::Starve)) {
            return None;
        }
        let text = self.relay.get_endpoint("/metrics").ok()?.body;
        let read_count = |prefix| text.lines().find_map(|line| line.strip_prefix(prefix)?.parse::<u64>().ok());
        let counts =
            [read_count("tangle_relay_committed_posts_total ")?, read_count("tangle_relay_received_bytes_total ")?];
        let previous = std::mem::replace(&mut self.sampled_counts, counts);
        Some([0, 1].map(|index| counts[index].saturating_sub(previous[index])))
    }

    /// Returns the CPU time since the last sample.
    pub fn sample_usage(&mut self) -> Duration {
        let usage = self.relay.process.get_pid().and_then(|process_id| read_process_usage(process_id).ok());
        self.rss_bytes = usage.map_or(0, |usage| usage.rss_bytes);
        let Some(usage) = usage else { return Duration::ZERO };
        self.peak_rss_bytes = self.peak_rss_bytes.max(usage.peak_rss_bytes);
        usage.cpu_time.saturating_sub(std::mem::replace(&mut self.sampled_cpu_time, usage.cpu_time))
    }

    /// Brings the process into the state of `fault`. A relay that exited by itself is restarted and reported.
    pub fn apply_fault(&mut self, harness: &Harness, fault: Option<FaultKind>) -> anyhow::Result<()> {
        if self.is_stopped {
            return Ok(());
        }
        let previous_fault = std::mem::replace(&mut self.fault, fault);
        if previous_fault.is_none() && !self.relay.process.is_running() {
            let log = self.relay.process.read_log()?;
            self.restart_process()?;
            anyhow::bail!("exited; its log ends with {:?}", log.lines().rev().take(3).collect::<Vec<_>>());
        }
        if let Some(thread) = self.replacement_thread.take_if(|thread| thread.is_finished()) {
            self.relay = thread.join().expect("the replacement does not panic")?;
            (self.sampled_cpu_time, self.sampled_counts) = Default::default();
        }
        if previous_fault == fault {
            return Ok(());
        }
        self.fault_guard = None;
        match previous_fault {
            Some(FaultKind::Freeze) => self.relay.process.resume()?,
            Some(FaultKind::Kill | FaultKind::Wipe | FaultKind::RollingRestart) => self.restart_process()?,
            Some(FaultKind::Replace) => {
                anyhow::ensure!(self.replacement_thread.is_none(), "the replacement outlasts its DURATION_S");
            }
            _ => {}
        }
        let process = &mut self.relay.process;
        match fault {
            Some(FaultKind::Freeze) => process.pause()?,
            Some(FaultKind::Kill) => process.kill(),
            Some(FaultKind::RollingRestart) => process.terminate()?,
            Some(FaultKind::Wipe) => self.relay.wipe()?,
            Some(FaultKind::Starve) => self.fault_guard = Some(Box::new(Starvation::start(process)?)),
            Some(FaultKind::HungDisk) => self.fault_guard = Some(Box::new(FsyncStall::start(harness, process)?)),
            Some(FaultKind::Replace) => {
                let replacement = self.replacement.take().context("a relay can be replaced only once")?;
                self.replacement_thread = Some(std::thread::spawn(|| replacement.replace_relay()));
            }
            Some(FaultKind::Partition | FaultKind::ExternalPartition | FaultKind::External | FaultKind::Carrier)
            | None => {}
        }
        Ok(())
    }

    fn restart_process(&mut self) -> tangle_harness::Result<()> {
        (self.sampled_cpu_time, self.sampled_counts) = Default::default();
        self.relay.process.spawn()
    }
}
