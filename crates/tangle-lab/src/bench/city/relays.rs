//! Configures relays from the seed, applies the planned faults to them and samples their resource use.

use std::time::Duration;

use tangle_core::{NetworkTicket, RelayInfo, Roster, SecretKey, SignedRoster};
use tangle_harness::{Harness, Relay};
use tangle_relay::operator::NetworkDirectory;

use super::clock::LoadClock;
use super::measurements::Measurements;
use super::usage::MachineCpu;
use super::workload::{FaultKind, Workload};
use crate::process_usage::read_process_usage;

/// A device's ticket names this many relays, so that the first connections spread over the fleet.
const TICKET_ADDRESS_COUNT: usize = 3;

/// Keys derived from a public seed protect nothing. Run the benchmark on a private network.
pub struct CityNetwork<'a> {
    workload: &'a Workload,
    roster: SignedRoster,
    pub link_timeout_ms: Option<u64>,
}

fn derive_relay_key(workload: &Workload, index: u32) -> SecretKey {
    SecretKey::from_bytes(workload.derive_seed("relay", index))
}

fn derive_operator_key(workload: &Workload) -> SecretKey {
    SecretKey::from_bytes(workload.derive_seed("operator", 0))
}

impl<'a> CityNetwork<'a> {
    pub fn new(workload: &'a Workload, addresses: &[String]) -> anyhow::Result<Self> {
        let create_info = |(index, address): (u32, &String)| RelayInfo {
            key: derive_relay_key(workload, index).public_key(),
            address: address.trim().to_owned(),
            zone: String::new(),
            is_draining: false,
        };
        let roster = Roster { version: 1, relays: (0..).zip(addresses).map(create_info).collect() };
        let roster = SignedRoster::sign(roster, &derive_operator_key(workload))?;
        Ok(Self { workload, roster, link_timeout_ms: None })
    }

    pub fn create_ticket(&self, device: u32) -> NetworkTicket {
        let relays = &self.roster.roster.relays;
        let chosen =
            relays.iter().cycle().skip(device as usize % relays.len()).take(TICKET_ADDRESS_COUNT.min(relays.len()));
        let addresses = chosen.map(|relay| relay.address.clone()).collect();
        NetworkTicket { operator_key: self.roster.operator_key, addresses }
    }

    /// Does what `tangle network bootstrap` does, so that feeds become current even if one of their homes never starts.
    pub fn bootstrap_relays(&self, harness: &Harness) -> anyhow::Result<()> {
        #[derive(serde::Serialize)]
        struct OperatorFile<'a> {
            format_version: u32,
            secret_key: SecretKey,
            signed_roster: &'a SignedRoster,
        }
        let (directory, secret_key) = (harness.allocate_path("network"), derive_operator_key(self.workload));
        let text = toml::to_string(&OperatorFile { format_version: 1, secret_key, signed_roster: &self.roster })?;
        std::fs::create_dir(&directory)?;
        ["operator.key", "roster.toml"].iter().try_for_each(|name| std::fs::write(directory.join(name), &text))?;
        NetworkDirectory::open(&directory)?.bootstrap_relays()?;
        Ok(())
    }

    /// Starts relay `index`, and returns once it listens. It dials other relays at `peer_addresses`, in roster order,
    /// or at their roster addresses if that is empty.
    pub fn start_relay(
        &self,
        harness: &Harness,
        index: u32,
        listen_address: &str,
        peer_addresses: &[String],
    ) -> anyhow::Result<CityRelay> {
        let config_path = harness.get_directory().join(format!("relay-{index}.toml"));
        let mut config = tangle_relay::RelayConfig::new(derive_relay_key(self.workload, index), self.roster.clone());
        config.peer_addresses =
            self.roster.roster.relays.iter().map(|relay| relay.key).zip(peer_addresses.iter().cloned()).collect();
        config.listen_address = Some(listen_address.to_owned());
        config.link_timeout_ms = self.link_timeout_ms;
        config.save(&config_path)?;
        let mut relay = harness.create_relay(&self.roster.roster.relays[index as usize].address, &config_path);
        relay.start()?;
        Ok(CityRelay {
            index,
            relay,
            fault: None,
            sampled_cpu_time: Duration::ZERO,
            load_cpu_s: 0.0,
            rss_bytes: 0,
            peak_rss_bytes: 0,
        })
    }

    /// Runs `relays` from the start of the load until `is_done` returns true. Faults begin and end on whole seconds.
    pub fn supervise_relays(
        &self,
        relays: &mut [CityRelay],
        clock: LoadClock,
        is_done: impl Fn() -> bool,
    ) -> Measurements {
        let mut measurements = Measurements::default();
        let relay_count = self.roster.roster.relays.len() as u32;
        let (first_second, mut machine_cpu) = (clock.get_time_s().ceil() as u32, MachineCpu::default());
        for second in first_second.. {
            clock.sleep_until(second.into());
            let is_measured = (first_second + 1..=self.workload.duration_s).contains(&second);
            let machine_percent = machine_cpu.sample_busy_percent();
            if is_measured {
                measurements.get_second((second - 1).into()).relay_host_cpu_percent.record(machine_percent);
            }
            for relay in relays.iter_mut() {
                let cpu_time = relay.sample_usage();
                if is_measured {
                    relay.load_cpu_s += cpu_time.as_secs_f64();
                    let samples = measurements.get_second((second - 1).into());
                    samples.relay_cpu_ms.record(cpu_time.as_millis() as u64);
                    samples.relay_rss_mb.record(relay.rss_bytes / 1_000_000);
                }
                let fault = self.workload.find_active_fault(relay.index, relay_count, second.into());
                if let Err(error) = relay.apply_fault(fault) {
                    measurements.record_failure("relay_failed", format_args!("relay {}: {error}", relay.index));
                }
            }
            if is_done() {
                break;
            }
        }
        relays.iter().for_each(|relay| measurements.relay_usage.add_process(relay.load_cpu_s, relay.peak_rss_bytes));
        measurements
    }
}

pub struct CityRelay {
    index: u32,
    relay: Relay,
    fault: Option<FaultKind>,
    sampled_cpu_time: Duration,
    load_cpu_s: f64,
    rss_bytes: u64,
    peak_rss_bytes: u64,
}

impl CityRelay {
    /// Returns the CPU time since the last sample.
    fn sample_usage(&mut self) -> Duration {
        let usage = self.relay.process.get_pid().and_then(|process_id| read_process_usage(process_id).ok());
        self.rss_bytes = usage.map_or(0, |usage| usage.rss_bytes);
        let Some(usage) = usage else { return Duration::ZERO };
        self.peak_rss_bytes = self.peak_rss_bytes.max(usage.peak_rss_bytes);
        usage.cpu_time.saturating_sub(std::mem::replace(&mut self.sampled_cpu_time, usage.cpu_time))
    }

    /// Brings the process into the state of `fault`. A relay that exited by itself is restarted and reported.
    fn apply_fault(&mut self, fault: Option<FaultKind>) -> anyhow::Result<()> {
        let previous_fault = std::mem::replace(&mut self.fault, fault);
        if previous_fault.is_none() && !self.relay.process.is_running() {
            let log = self.relay.process.read_log()?;
            self.restart_process()?;
            anyhow::bail!("exited; its log ends with {:?}", log.lines().rev().take(3).collect::<Vec<_>>());
        }
        if previous_fault == fault {
            return Ok(());
        }
        match previous_fault {
            Some(FaultKind::Freeze) => self.relay.process.resume()?,
            Some(FaultKind::Kill | FaultKind::Wipe) => self.restart_process()?,
            Some(FaultKind::Partition | FaultKind::ExternalPartition) | None => {}
        }
        match fault {
            Some(FaultKind::Freeze) => self.relay.process.pause()?,
            Some(FaultKind::Kill) => self.relay.process.kill(),
            Some(FaultKind::Wipe) => self.relay.wipe()?,
            Some(FaultKind::Partition | FaultKind::ExternalPartition) | None => {}
        }
        Ok(())
    }

    fn restart_process(&mut self) -> tangle_harness::Result<()> {
        self.sampled_cpu_time = Duration::ZERO;
        self.relay.process.spawn()
    }
}
