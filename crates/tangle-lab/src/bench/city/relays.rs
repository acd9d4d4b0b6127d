//! Configures relays from the seed, applies the planned faults to them and samples their resource use.

use anyhow::Context;
use tangle_core::{IdentityId, NetworkTicket, RelayInfo, Roster, SecretKey, SignedRoster};
use tangle_harness::Harness;
use tangle_relay::operator::{self, NetworkDirectory};

use super::clock::LoadClock;
use super::measurements::Measurements;
use super::operator::{Replacement, write_directory};
use super::relay_process::CityRelay;
use super::stored_history::write_share;
use super::usage::MachineCpu;
use super::workload::{FaultKind, Workload};
use crate::load::RelayAddress;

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

fn increment_port(address: &str) -> anyhow::Result<String> {
    let (host, port) = address.rsplit_once(':').with_context(|| format!("{address:?} is not HOST:PORT"))?;
    Ok(format!("{host}:{}", port.parse::<u32>()? + 1))
}

impl<'a> CityNetwork<'a> {
    pub fn new(workload: &'a Workload, addresses: &[String]) -> anyhow::Result<Self> {
        let create_info = |(index, address): (u32, &String)| {
            RelayInfo::new(
                derive_relay_key(workload, index).public_key(),
                address.trim().to_owned(),
                workload.get_zone(index, addresses.len() as u32).to_string(),
            )
        };
        let roster = Roster::new(1, (0..).zip(addresses).map(create_info).collect());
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

    pub fn list_relays(&self) -> Vec<RelayAddress> {
        let relays = self.roster.roster.relays.iter();
        relays.map(|relay| RelayAddress { address: relay.address.clone(), key: relay.key }).collect()
    }

    /// Does what `tangle network bootstrap` does, and `tangle network vouch` for `organizers`.
    pub fn bootstrap_relays(&self, harness: &Harness, organizers: &[IdentityId]) -> anyhow::Result<()> {
        let directory = write_directory(harness, derive_operator_key(self.workload), &self.roster)?;
        let directory = NetworkDirectory::open(&directory)?;
        directory.bootstrap_relays()?;
        directory.change_list(tangle_relay::PolicyList::VouchedIdentities, organizers, true)?;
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
        let (workload, roster) = (self.workload, &self.roster.roster);
        let info = &roster.relays[index as usize];
        let mut relay = harness.create_relay(&info.address, &config_path);
        if workload.stored_posts > 0 {
            write_share(workload, roster, &info.key, &relay.data_directory)?;
        }
        relay.enable_metrics();
        relay.start()?;
        let mut relay = CityRelay::new(index, relay);
        if workload.faults.iter().any(|fault| fault.kind == FaultKind::Replace) {
            relay.replacement = Some(Replacement {
                harness: harness.clone(),
                directory: write_directory(harness, derive_operator_key(workload), &self.roster)?,
                old_key: info.key,
                address: operator::RelayAddress {
                    address: increment_port(&info.address)?,
                    zone: info.zone.clone(),
                    weight: info.weight,
                },
                listen_address: increment_port(listen_address)?,
            });
        }
        Ok(relay)
    }

    /// Runs `relays` from the start of the load until `is_done` returns true. Faults begin and end on whole seconds.
    pub fn supervise_relays(
        &self,
        harness: &Harness,
        relays: &mut [CityRelay],
        clock: LoadClock,
        is_done: impl Fn() -> bool,
    ) -> Measurements {
        let mut measurements = Measurements::default();
        if relays.is_empty() {
            return measurements;
        }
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
                // An overloaded relay answers late, which would delay the faults.
                let counts = (self.workload.stored_posts > 0).then(|| relay.sample_counts()).flatten();
                let (cpu_time, [post_count, byte_count]) = (relay.sample_usage(), counts.unwrap_or_default());
                if is_measured {
                    relay.load_cpu_s += cpu_time.as_secs_f64();
                    let samples = measurements.get_second((second - 1).into());
                    samples.relay_cpu_ms.record(cpu_time.as_millis() as u64);
                    samples.relay_rss_mb.record(relay.rss_bytes / 1_000_000);
                    samples.relay_committed_posts += post_count;
                    samples.relay_received_bytes += byte_count;
                }
                let fault = self.workload.find_active_fault(relay.index, relay_count, second.into());
                if let Err(error) = relay.apply_fault(harness, fault) {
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
