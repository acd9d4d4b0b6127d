//! Exact percentiles of a list of samples.

use serde::{Deserialize, Serialize};

/// Latency percentiles. JSON has no infinity, so an infinite or undefined value is written as `null`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LatencySummary {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl LatencySummary {
    /// Sorts `samples_ms` and summarizes them. An operation that never completed is `f64::INFINITY`.
    pub fn from_samples(samples_ms: &mut [f64]) -> Self {
        samples_ms.sort_unstable_by(f64::total_cmp);
        Self {
            count: samples_ms.len() as u64,
            p50_ms: get_percentile(samples_ms, 50.0),
            p99_ms: get_percentile(samples_ms, 99.0),
            max_ms: get_percentile(samples_ms, 100.0),
        }
    }
}

/// Returns the 1-based nearest rank of `percent` (0 to 100) among `count` samples.
pub fn get_percentile_rank(count: u64, percent: f64) -> u64 {
    ((percent * count as f64 / 100.0).ceil() as u64).clamp(1, count.max(1))
}

/// Returns the nearest-rank percentile of ascending `sorted_samples`, or NaN if there are none.
pub fn get_percentile(sorted_samples: &[f64], percent: f64) -> f64 {
    let rank = get_percentile_rank(sorted_samples.len() as u64, percent);
    sorted_samples.get(rank as usize - 1).copied().unwrap_or(f64::NAN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_uses_nearest_rank_and_keeps_infinite_samples() {
        let mut samples: Vec<f64> = (1..100).rev().map(f64::from).chain([f64::INFINITY]).collect();
        let expected = LatencySummary { count: 100, p50_ms: 50.0, p99_ms: 99.0, max_ms: f64::INFINITY };
        assert_eq!(LatencySummary::from_samples(&mut samples), expected);
        assert!(get_percentile(&[], 50.0).is_nan());
    }
}
