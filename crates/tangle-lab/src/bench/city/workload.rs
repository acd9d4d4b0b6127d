//! The flags that determine the plan. Every host of one run gets the same values.

use std::fmt::Display;
use std::str::FromStr;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::load::district::RETURN_DURATION;

const RESTART_MARGIN_S: f64 = 2.0;

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Workload {
    /// Determines every key, feed, membership and scheduled action.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Device processes in total, one for each person.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(2..))]
    pub devices: u32,
    /// Shared feeds in total.
    #[arg(long, default_value_t = 750, value_parser = clap::value_parser!(u32).range(1..))]
    pub feeds: u32,
    /// The mean number of feeds that a device follows. A third are threads of 50 to 2,000 writers.
    #[arg(long, default_value_t = 30)]
    pub feeds_per_device: u32,
    /// The mean rate of posts over all feeds.
    #[arg(long, default_value_t = 100)]
    pub posts_per_second: u32,
    /// START_S:POSTS_PER_SECOND. Changes the rate from that time on. The report has a phase for each step.
    #[arg(long = "rate-step", value_name = "STEP")]
    pub rate_steps: Vec<RateStep>,
    /// The feed of rank r gets a share of the posts proportional to 1 / r^exponent. Threads have the first ranks.
    #[arg(long, default_value_t = 1.0)]
    pub zipf_exponent: f64,
    /// The length of the load.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=3600))]
    pub duration_s: u32,
    /// The mean time for which a device stays online.
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u32).range(1..))]
    pub online_s: u32,
    /// The mean time for which a device stays offline; 0 keeps all devices online.
    #[arg(long, default_value_t = 3)]
    pub offline_s: u32,
    /// The rate at which one admin revokes a member while another grants it and the member posts.
    #[arg(long, default_value_t = 0)]
    pub races_per_second: u32,
    /// Posts that one device writes into a thread while it is offline, from the start until --backlog-return-s.
    #[arg(long, default_value_t = 0)]
    pub backlog_posts: u32,
    /// When the device with the backlog returns. The default is half of --duration-s.
    #[arg(long)]
    pub backlog_return_s: Option<u32>,
    /// Second devices that go on writing while their owners revoke them. Every other one is offline meanwhile.
    #[arg(long, default_value_t = 0)]
    pub stolen_laptops: u32,
    /// Further posts that the first stolen laptop writes while it is offline.
    #[arg(long, default_value_t = 0)]
    pub stolen_posts: u32,
    /// When the owners revoke the stolen laptops. The default is a quarter of --duration-s.
    #[arg(long)]
    pub revocation_s: Option<u32>,
    /// KIND:START_S:DURATION_S:SIZE[:spread]. For partition and external-partition, SIZE is the fraction of the hosts
    /// that is cut off, and for carrier that of the emulated people. Otherwise it is a number of relays, and each fault
    /// takes the next ones: zone after zone, or with `spread` from all zones in turn.
    #[arg(long = "fault", value_name = "FAULT")]
    pub faults: Vec<Fault>,
    /// Divides the relays, in their order, into this many zones.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub zones: u32,
    #[command(flatten)]
    pub emulation: Emulation,
    /// Each relay starts with about this many posts of feeds that no device follows. A day of the city is 2,000,000.
    #[arg(long, default_value_t = 0)]
    pub stored_posts: u32,
    /// Records a history of a sample of the feeds for `tangle-lab check`, of about this size for each 50 devices.
    #[arg(long, default_value_t = 0)]
    pub history_kb: u32,
    /// The time after the load from which a missing post counts as lost.
    #[arg(long, default_value_t = 30)]
    pub drain_timeout_s: u32,
}

/// The load of the emulated devices, which share the relays with the device processes.
#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Emulation {
    /// Emulated people. Each has four keys and 28 shared feeds, and one device online. The city has 2,000,000.
    #[arg(long, default_value_t = 0)]
    pub people: u32,
    /// The most emulated people in one process. A process needs up to two open files for each.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub people_per_process: u32,
    /// The emulated people's rate of posts. The default is the city's peak, 1 for each 400 people.
    #[arg(long)]
    pub emulated_posts_per_second: Option<u32>,
    /// The default is the city's peak, 1 for each 2,000 people.
    #[arg(long)]
    pub emulated_reconnects_per_second: Option<u32>,
    /// The percentage of the emulated people whose devices are in the background.
    #[arg(long, default_value_t = 90, value_parser = clap::value_parser!(u32).range(..=100))]
    pub background_percent: u32,
    /// The mean number of messages that an emulated people's feed has before the load.
    #[arg(long, default_value_t = 60)]
    pub history_posts_per_feed: u32,
    /// An emulated device that reconnects has missed from 0 to this many posts, if its feeds have as many.
    #[arg(long, default_value_t = 1000)]
    pub max_missed_posts: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL, and a restart on the same disk.
    Kill,
    /// SIGKILL, and a restart on an empty disk.
    Wipe,
    /// SIGSTOP and SIGCONT.
    Freeze,
    /// The relays take turns: each gets SIGTERM, and starts again two seconds before the next one's turn.
    RollingRestart,
    /// A new relay on the same host joins the roster, and the old one is drained and removed.
    Replace,
    /// The process runs for 50 ms in each 800.
    Starve,
    /// `fdatasync` does not return, by `strace`.
    HungDisk,
    /// Something else slows the relays' network or disk at these times.
    External,
    /// Each host drops its packets to and from the relays on the other side, with `nft`.
    Partition,
    /// Something else partitions the network at these times.
    ExternalPartition,
    /// A fraction of the emulated devices is offline, and reconnects within 10 s of the end.
    Carrier,
}

impl FaultKind {
    /// Tells whether the fault's size is a fraction, and not a number of relays.
    fn has_fraction(self) -> bool {
        matches!(self, Self::Partition | Self::ExternalPartition | Self::Carrier)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateStep {
    pub start_s: u32,
    pub posts_per_second: u32,
}

fn parse_number<T: FromStr<Err: Display>>(field: &str) -> Result<T, String> {
    field.parse().map_err(|error| format!("{field:?}: {error}"))
}

impl FromStr for RateStep {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (start_s, rate) = text.trim().split_once(':').ok_or("expected START_S:POSTS_PER_SECOND, such as 20:400")?;
        Ok(Self { start_s: parse_number(start_s)?, posts_per_second: parse_number(rate)? })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    pub start_s: u32,
    pub duration_s: u32,
    /// 0 for a fault with a `fraction`.
    pub relay_count: u32,
    /// The share of the relay hosts and of the device hosts that a partition cuts off, or of a carrier's people.
    pub fraction: f64,
    /// Whether the relays are taken from all zones in turn.
    pub is_spread: bool,
}

impl Fault {
    pub fn get_end_s(&self) -> u32 {
        self.start_s.saturating_add(self.duration_s)
    }
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (is_spread, text) = (text.trim().ends_with(":spread"), text.trim().trim_end_matches(":spread"));
        let [kind, start_s, duration_s, size] = text.split(':').collect::<Vec<_>>()[..] else {
            return Err("expected KIND:START_S:DURATION_S:SIZE, such as kill:10:5:1 or partition:30:12:0.2".to_owned());
        };
        let kind: FaultKind = clap::ValueEnum::from_str(kind, true)?;
        let (relay_count, fraction) =
            if kind.has_fraction() { (0, parse_number(size)?) } else { (parse_number(size)?, 0.0) };
        if kind.has_fraction() && !(fraction > 0.0 && fraction < 1.0) {
            return Err(format!("the fraction is {size}; expected more than 0 and less than 1"));
        }
        Ok(Self {
            kind,
            start_s: parse_number(start_s)?,
            duration_s: parse_number(duration_s)?,
            relay_count,
            fraction,
            is_spread,
        })
    }
}

impl Workload {
    /// Fails if something is scheduled after the load, or if the rate steps are out of order.
    pub fn check_schedule(&self) -> anyhow::Result<()> {
        let fault_ends = self.faults.iter().map(|fault| ("the end of a --fault", fault.get_end_s()));
        let steps = self.rate_steps.iter().map(|step| ("a --rate-step", step.start_s));
        let others = [("--backlog-return-s", self.get_backlog_return_s()), ("--revocation-s", self.get_revocation_s())];
        for (name, time_s) in fault_ends.chain(steps).chain(others) {
            ensure!(time_s <= self.duration_s, "{name} is at {time_s} s, after --duration-s {}", self.duration_s);
        }
        ensure!(self.rate_steps.is_sorted_by_key(|step| step.start_s), "each --rate-step must follow the previous one");
        for fault in self.faults.iter().filter(|fault| fault.kind == FaultKind::RollingRestart) {
            let turn_s = f64::from(fault.duration_s) / f64::from(fault.relay_count);
            ensure!(turn_s >= RESTART_MARGIN_S + 1.0, "a rolling restart needs at least 3 s for each relay");
        }
        let mut outages = Vec::from_iter(self.faults.iter().filter(|fault| fault.kind == FaultKind::Carrier));
        outages.sort_by_key(|fault| fault.start_s);
        ensure!(outages.is_empty() || self.emulation.people > 0, "a carrier's outage needs --people");
        let are_apart =
            outages.windows(2).all(|pair| pair[0].get_end_s() + RETURN_DURATION.as_secs() as u32 <= pair[1].start_s);
        ensure!(are_apart, "a carrier's outage must start at least {RETURN_DURATION:?} after the previous one's end");
        ensure!(self.stolen_posts == 0 || self.stolen_laptops > 0, "--stolen-posts needs --stolen-laptops");
        Ok(())
    }

    pub fn get_backlog_return_s(&self) -> u32 {
        self.backlog_return_s.unwrap_or(self.duration_s / 2)
    }

    pub fn get_revocation_s(&self) -> u32 {
        self.revocation_s.unwrap_or(self.duration_s / 4)
    }

    /// Returns the time from which a missing post counts as lost.
    pub fn get_deadline_s(&self) -> f64 {
        f64::from(self.duration_s) + f64::from(self.drain_timeout_s)
    }

    /// Derives an independent 32-byte seed for item `index` of `purpose`.
    pub fn derive_seed(&self, purpose: &str, index: u32) -> [u8; 32] {
        blake3::hash(format!("tangle city {} {purpose} {index}", self.seed).as_bytes()).into()
    }

    pub fn create_rng(&self, purpose: &str, index: u32) -> rand_chacha::ChaCha8Rng {
        rand::SeedableRng::from_seed(self.derive_seed(purpose, index))
    }

    pub fn get_zone(&self, relay_index: u32, relay_count: u32) -> u32 {
        relay_index * self.zones / relay_count
    }

    /// Returns the relay's position in the order that has each zone's first relay, then each one's second, and so on.
    fn get_spread_position(&self, relay_index: u32, relay_count: u32) -> u32 {
        let get_key = |index| (index - (self.get_zone(index, relay_count) * relay_count).div_ceil(self.zones), index);
        (0..relay_count).filter(|&other| get_key(other) < get_key(relay_index)).count() as u32
    }

    /// Returns the fault that relay `relay_index` of `relay_count` is under at `time_s`.
    pub fn find_active_fault(&self, relay_index: u32, relay_count: u32, time_s: f64) -> Option<FaultKind> {
        let mut first_relay = 0;
        self.faults.iter().find_map(|fault| {
            let position =
                if fault.is_spread { self.get_spread_position(relay_index, relay_count) } else { relay_index };
            let rank = (position + relay_count - first_relay) % relay_count;
            first_relay = (first_relay + fault.relay_count % relay_count) % relay_count;
            let turn_s = f64::from(fault.duration_s) / f64::from(fault.relay_count);
            let period_s = match fault.kind {
                FaultKind::RollingRestart => f64::from(rank) * turn_s..f64::from(rank + 1) * turn_s - RESTART_MARGIN_S,
                _ => 0.0..f64::from(fault.duration_s),
            };
            (rank < fault.relay_count && period_s.contains(&(time_s - f64::from(fault.start_s)))).then_some(fault.kind)
        })
    }
}

#[cfg(test)]
impl Workload {
    pub fn parse_flags(flags: &str) -> Self {
        use clap::{Args, FromArgMatches};
        let command = Self::augment_args(clap::Command::new("city").no_binary_name(true));
        Self::from_arg_matches(&command.get_matches_from(flags.split_whitespace())).unwrap()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faults_take_successive_relays() {
        let workload = Workload::parse_flags("--fault kill:10:5:2 --fault partition:9:9:0.5 --fault freeze:12:5:1");
        let list_faults = |time_s| [0, 1, 2, 3].map(|relay| workload.find_active_fault(relay, 4, time_s));
        let (kill, freeze) = (Some(FaultKind::Kill), Some(FaultKind::Freeze));
        assert_eq!(list_faults(9.9), [None; 4]);
        assert_eq!(list_faults(13.0), [kill, kill, freeze, None]);
        assert_eq!(list_faults(15.0), [None, None, freeze, None]);
        let spread = Workload::parse_flags("--zones 3 --fault kill:0:5:4:spread");
        assert_eq!(
            Vec::from_iter((0..10).filter(|&relay| spread.find_active_fault(relay, 10, 1.0).is_some())),
            [0, 1, 4, 7]
        );
        assert!(["kill:10", "kill:1:2:0.5", "partition:1:2:1"].iter().all(|text| text.parse::<Fault>().is_err()));
        assert!(Workload::parse_flags("--fault partition:20:11:0.2").check_schedule().is_err());
    }
}
