//! When a device is scheduled to be offline, and what that means for a post's latency.

use std::ops::Range;

use rand::Rng;

use super::workload::Workload;

/// A post scheduled this soon after a device's return is part of its backlog: the device is still reconnecting.
const RECONNECT_WINDOW_S: f64 = 1.0;

/// The least time online between two offline periods. It is the failover target, so a reconnect that meets that
/// target is never interrupted.
const MIN_ONLINE_S: f64 = 5.0;

/// A device's offline periods, ascending, in seconds from the start of the load. All end within the load.
#[derive(Clone, Debug, Default)]
pub struct Availability {
    pub offline_periods: Vec<Range<f64>>,
}

/// The time that one post took, without the scheduled offline time that it had to wait for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Latency {
    pub seconds: f64,
    pub is_live: bool,
}

/// Draws from the exponential distribution with `mean`.
pub fn sample_exponential(rng: &mut impl Rng, mean: f64) -> f64 {
    -mean * (1.0 - rng.random::<f64>()).ln()
}

impl Availability {
    /// It is 0 for every device but the one with the backlog.
    pub fn get_first_online_s(&self) -> f64 {
        self.offline_periods.first().filter(|period| period.start == 0.0).map_or(0.0, |period| period.end)
    }

    /// Returns whether no offline period overlaps `interval`.
    pub fn is_online_during(&self, interval: &Range<f64>) -> bool {
        self.offline_periods.iter().all(|period| period.end <= interval.start || period.start >= interval.end)
    }

    pub fn generate(workload: &Workload, device: u32) -> Self {
        let mut offline_periods = Vec::new();
        let mut rng = workload.create_rng("availability", device);
        let (online_s, offline_s) = (f64::from(workload.online_s), f64::from(workload.offline_s));
        let min_online_s = MIN_ONLINE_S.min(online_s);
        let mut start_s = rng.random::<f64>() * (online_s + offline_s);
        loop {
            let end_s = start_s + offline_s * rng.random_range(0.5..1.5);
            if workload.offline_s == 0 || end_s > f64::from(workload.duration_s) {
                return Self { offline_periods };
            }
            offline_periods.push(start_s..end_s);
            start_s = end_s + min_online_s + sample_exponential(&mut rng, online_s - min_online_s);
        }
    }
}

/// Measures a post scheduled at `scheduled_s` that passed through the devices of `route`, in order, and completed at
/// `completed_s`, which is infinite if it never did.
///
/// The clock starts once each device in turn is online. A later offline period is subtracted only if it ended before
/// the completion. A post is live if no offline period was involved.
pub fn measure_latency(scheduled_s: f64, completed_s: f64, route: &[&Availability]) -> Latency {
    let (mut start_s, mut is_live) = (scheduled_s, true);
    for availability in route {
        for period in &availability.offline_periods {
            is_live &= !(period.start..period.end + RECONNECT_WINDOW_S).contains(&start_s);
            if period.contains(&start_s) {
                start_s = period.end;
            }
        }
    }
    if completed_s.is_infinite() {
        return Latency { seconds: completed_s, is_live };
    }
    let mut interruptions: Vec<_> = route.iter().flat_map(|availability| &availability.offline_periods).collect();
    interruptions.retain(|period| period.end > start_s && period.end <= completed_s);
    interruptions.sort_by(|left, right| left.start.total_cmp(&right.start));
    let (mut seconds, mut counted_until_s) = (completed_s - start_s, start_s);
    for period in &interruptions {
        seconds -= (period.end - period.start.max(counted_until_s)).max(0.0);
        counted_until_s = counted_until_s.max(period.end);
    }
    Latency { seconds: seconds.max(0.0), is_live: is_live && interruptions.is_empty() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_excludes_only_scheduled_offline_time() {
        let author = Availability { offline_periods: vec![10.0..12.0, 30.0..32.0] };
        let follower = Availability { offline_periods: vec![11.0..15.0, 20.0..24.0] };
        let cases = [
            // (scheduled, completed, expected seconds, expected is_live)
            (1.0, 1.25, 0.25, true),
            (1.0, f64::INFINITY, f64::INFINITY, true),
            (10.5, 15.5, 0.5, false),
            (15.5, 15.75, 0.25, false),
            (19.75, 24.5, 0.75, false),
            (9.75, 15.5, 0.75, false),
            // The author left after uploading: the slow delivery counts in full.
            (29.0, 31.5, 2.5, true),
        ];
        for (scheduled_s, completed_s, seconds, is_live) in cases {
            let latency = measure_latency(scheduled_s, completed_s, &[&author, &follower]);
            assert_eq!(latency, Latency { seconds, is_live }, "scheduled at {scheduled_s}");
        }
    }
}
