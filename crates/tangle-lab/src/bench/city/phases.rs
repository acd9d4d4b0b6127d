//! Divides the load into the phases that the report separates, and lists the times at which a fault ends.

use std::ops::Range;

use clap::ValueEnum;
use serde::Serialize;

use super::workload::{Fault, Workload};

/// The limit of promise 5. A disturbance's phase lasts this long after its end.
pub const CONVERGENCE_S: u32 = 10;

/// A disturbance's phase starts this much earlier, because it delays the operations that are in flight.
const IN_FLIGHT_S: u32 = 1;

#[derive(Serialize)]
pub struct Phase {
    pub name: String,
    pub seconds: Range<u32>,
}

/// The end of a fault, or the return of the device with the backlog.
pub struct Healing {
    pub name: String,
    pub time_s: u32,
    pub is_backlog: bool,
}

pub struct Phases {
    /// They cover the load without overlap. `normal` is the time before the first disturbance or rate step.
    pub phases: Vec<Phase>,
    pub healings: Vec<Healing>,
}

pub fn get_fault_name(fault: &Fault) -> String {
    fault.kind.to_possible_value().map(|value| value.get_name().replace('-', "_")).unwrap_or_default()
}

impl Phases {
    pub fn new(workload: &Workload) -> Self {
        let mut disturbances = Vec::new();
        let mut healings = Vec::new();
        for fault in &workload.faults {
            disturbances.push((get_fault_name(fault), fault.start_s, fault.get_end_s()));
            healings.push(Healing { name: get_fault_name(fault), time_s: fault.get_end_s(), is_backlog: false });
        }
        if workload.backlog_posts > 0 {
            let time_s = workload.get_backlog_return_s();
            disturbances.push(("backlog".to_owned(), time_s, time_s));
            healings.push(Healing { name: "backlog".to_owned(), time_s, is_backlog: true });
        }
        if workload.stolen_posts > 0 {
            disturbances.push(("stolen_posts".to_owned(), workload.get_revocation_s(), workload.get_revocation_s()));
        }
        disturbances.sort_by_key(|(_, start_s, _)| *start_s);
        healings.sort_by_key(|healing| healing.time_s);

        let mut phases: Vec<Phase> = Vec::new();
        for second in 0..workload.duration_s {
            let started = disturbances.iter().filter(|(_, start_s, _)| *start_s <= second + IN_FLIGHT_S);
            let active = started.clone().filter(|(_, _, end_s)| second < end_s + CONVERGENCE_S);
            // A disturbance that has not ended shares the phase of a later one, and one that is healing yields to it.
            let latest_start_s = active.clone().map(|(_, start_s, _)| *start_s).max();
            let named = active.filter(|(_, start_s, end_s)| second < *end_s || Some(*start_s) == latest_start_s);
            let mut names = Vec::from_iter(named.map(|(name, ..)| name.clone()));
            let step = workload.rate_steps.iter().rfind(|step| step.start_s <= second);
            names.extend(step.map(|step| format!("rate_{}", step.posts_per_second)));
            let name = match started.clone().next_back() {
                _ if !names.is_empty() => names.join("+"),
                Some((name, ..)) => format!("after_{name}"),
                None => "normal".to_owned(),
            };
            match phases.last_mut() {
                Some(phase) if phase.name == name => phase.seconds.end += 1,
                _ => phases.push(Phase { name, seconds: second..second + 1 }),
            }
        }
        Self { phases, healings }
    }

    /// Returns the index of the phase of `time_s`. A time after the load belongs to the last one.
    pub fn find_phase(&self, time_s: f64) -> usize {
        self.phases.partition_point(|phase| f64::from(phase.seconds.start) <= time_s).saturating_sub(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn phases_cover_the_load_and_end_ten_seconds_after_a_healing() {
        let flags = "--duration-s 100 --fault kill:20:5:1 --fault wipe:20:2:1 --fault partition:30:12:0.2 --fault freeze:35:2:1 \
            --backlog-posts 9 --backlog-return-s 60 --rate-step 90:700";
        let phases = Phases::new(&Workload::parse_flags(flags));
        let listed = Vec::from_iter(phases.phases.iter().map(|phase| (phase.name.as_str(), phase.seconds.clone())));
        let expected = [
            ("normal", 0..19),
            ("kill+wipe", 19..29),
            ("partition", 29..34),
            ("partition+freeze", 34..42),
            ("freeze", 42..47),
            ("partition", 47..52),
            ("after_freeze", 52..59),
            ("backlog", 59..70),
            ("after_backlog", 70..90),
            ("rate_700", 90..100),
        ];
        assert_eq!(listed, expected);
        assert_eq!([0.0, 18.9, 19.0, 120.0].map(|time_s| phases.find_phase(time_s)), [0, 0, 1, 9]);
        assert_eq!(Vec::from_iter(phases.healings.iter().map(|healing| healing.time_s)), [22, 25, 37, 42, 60]);
    }
}
