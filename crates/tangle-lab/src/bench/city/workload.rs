//! The flags that determine the plan. Every host of one run gets the same values.

use std::fmt::Display;
use std::str::FromStr;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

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
    /// KIND:START_S:DURATION_S:SIZE. For partition and external-partition, SIZE is the fraction of the hosts that is
    /// cut off. Otherwise it is a number of relays, and each fault takes the next ones.
    #[arg(long = "fault", value_name = "FAULT")]
    pub faults: Vec<Fault>,
    /// Divides the relays, in their order, into this many zones.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub zones: u32,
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
}

impl FaultKind {
    pub fn is_partition(self) -> bool {
        matches!(self, Self::Partition | Self::ExternalPartition)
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
    /// 0 for a partition.
    pub relay_count: u32,
    /// The share of the relays and of the device hosts that a partition cuts off.
    pub fraction: f64,
}

impl Fault {
    pub fn get_end_s(&self) -> u32 {
        self.start_s.saturating_add(self.duration_s)
    }
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let [kind, start_s, duration_s, size] = text.trim().split(':').collect::<Vec<_>>()[..] else {
            return Err("expected KIND:START_S:DURATION_S:SIZE, such as kill:10:5:1 or partition:30:12:0.2".to_owned());
        };
        let kind: FaultKind = clap::ValueEnum::from_str(kind, true)?;
        let (relay_count, fraction) =
            if kind.is_partition() { (0, parse_number(size)?) } else { (parse_number(size)?, 0.0) };
        if kind.is_partition() && !(fraction > 0.0 && fraction < 1.0) {
            return Err(format!("the fraction of a partition is {size}; expected more than 0 and less than 1"));
        }
        Ok(Self { kind, start_s: parse_number(start_s)?, duration_s: parse_number(duration_s)?, relay_count, fraction })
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

    /// Returns the fault that relay `relay_index` of `relay_count` is under at `time_s`.
    pub fn find_active_fault(&self, relay_index: u32, relay_count: u32, time_s: f64) -> Option<FaultKind> {
        let mut first_relay = 0;
        self.faults.iter().find_map(|fault| {
            let rank = (relay_index + relay_count - first_relay) % relay_count;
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
        assert!(["kill:10", "kill:1:2:0.5", "partition:1:2:1"].iter().all(|text| text.parse::<Fault>().is_err()));
        assert!(Workload::parse_flags("--fault partition:20:11:0.2").check_schedule().is_err());
    }
}
