//! The flags that determine the plan. Every host of one run gets the same values.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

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
    /// Posts that one device writes into a thread while it is offline for the first half of the load.
    #[arg(long, default_value_t = 0)]
    pub backlog_posts: u32,
    /// KIND:START_S:DURATION_S:RELAY_COUNT, where KIND is kill, wipe or freeze. Each fault takes the next relays.
    #[arg(long = "fault", value_name = "FAULT")]
    pub faults: Vec<Fault>,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    pub start_s: u32,
    pub duration_s: u32,
    pub relay_count: u32,
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let [kind, start_s, duration_s, relay_count] = text.trim().split(':').collect::<Vec<_>>()[..] else {
            return Err("expected KIND:START_S:DURATION_S:RELAY_COUNT, such as kill:10:5:1".to_owned());
        };
        let parse_number = |field: &str| field.parse().map_err(|error| format!("{field:?}: {error}"));
        Ok(Self {
            kind: clap::ValueEnum::from_str(kind, true)?,
            start_s: parse_number(start_s)?,
            duration_s: parse_number(duration_s)?,
            relay_count: parse_number(relay_count)?,
        })
    }
}

impl Workload {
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
            let is_target = (relay_index + relay_count - first_relay) % relay_count < fault.relay_count;
            first_relay = (first_relay + fault.relay_count % relay_count) % relay_count;
            let elapsed_s = time_s - f64::from(fault.start_s);
            (is_target && (0.0..f64::from(fault.duration_s)).contains(&elapsed_s)).then_some(fault.kind)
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
        let workload = Workload::parse_flags("--fault kill:10:5:2 --fault freeze:12:5:1");
        let list_faults = |time_s| [0, 1, 2, 3].map(|relay| workload.find_active_fault(relay, 4, time_s));
        let (kill, freeze) = (Some(FaultKind::Kill), Some(FaultKind::Freeze));
        assert_eq!(list_faults(9.9), [None; 4]);
        assert_eq!(list_faults(13.0), [kill, kill, freeze, None]);
        assert_eq!(list_faults(15.0), [None, None, freeze, None]);
        assert!("kill:10".parse::<Fault>().is_err());
    }
}
