//! A latency histogram that is small enough to copy from a thousand hosts, and merges without further error.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::statistics::{LatencySummary, get_percentile_rank};

/// Shorter latencies share the first bucket.
const MIN_LATENCY_MS: f64 = 0.01;
const INFINITE_BUCKET: u32 = u32::MAX;

/// Has `RESOLUTION` buckets for each doubling. Percentiles are rounded up to a bucket's end; the maximum is exact.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram<const RESOLUTION: u16> {
    #[serde(with = "delta_map")]
    counts: BTreeMap<u32, u64>,
    max_ms: f32,
}

/// Serializes a map as the differences between its keys, followed by its values, which is shorter and compresses better.
pub mod delta_map {
    use std::collections::BTreeMap;

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<V: Serialize, S: Serializer>(map: &BTreeMap<u32, V>, serializer: S) -> Result<S::Ok, S::Error> {
        let deltas = map.keys().scan(0, |previous, &key| Some(key - std::mem::replace(previous, key)));
        (Vec::from_iter(deltas), Vec::from_iter(map.values())).serialize(serializer)
    }

    pub fn deserialize<'a, V: Deserialize<'a>, D: Deserializer<'a>>(source: D) -> Result<BTreeMap<u32, V>, D::Error> {
        let (deltas, values) = <(Vec<u32>, Vec<V>)>::deserialize(source)?;
        let keys = deltas.into_iter().scan(0_u32, |key, delta| {
            *key = key.checked_add(delta)?;
            Some(*key)
        });
        Ok(keys.zip(values).collect())
    }
}

impl<const RESOLUTION: u16> Histogram<RESOLUTION> {
    /// Records one sample. An operation that never completed is `f64::INFINITY`.
    pub fn record(&mut self, latency_ms: f64) {
        // The cast saturates: infinity becomes `INFINITE_BUCKET`.
        let bucket = ((latency_ms / MIN_LATENCY_MS).log2() * f64::from(RESOLUTION)).ceil() as u32;
        *self.counts.entry(bucket).or_default() += 1;
        self.max_ms = self.max_ms.max(latency_ms as f32);
    }

    pub fn merge(&mut self, other: &Self) {
        for (bucket, count) in &other.counts {
            *self.counts.entry(*bucket).or_default() += count;
        }
        self.max_ms = self.max_ms.max(other.max_ms);
    }

    pub fn get_count(&self) -> u64 {
        self.counts.values().sum()
    }

    pub fn get_infinite_count(&self) -> u64 {
        self.counts.get(&INFINITE_BUCKET).copied().unwrap_or(0)
    }

    /// Returns the percentile in steps of 0.01 ms, or NaN if there are no samples.
    pub fn get_percentile(&self, percent: f64) -> f64 {
        let mut remaining_count = get_percentile_rank(self.get_count(), percent);
        for (&bucket, &count) in &self.counts {
            if count >= remaining_count {
                let end_ms = match bucket {
                    INFINITE_BUCKET => f64::INFINITY,
                    _ => MIN_LATENCY_MS * (f64::from(bucket) / f64::from(RESOLUTION)).exp2(),
                };
                return (end_ms.min(self.max_ms.into()) * 100.0).round() / 100.0;
            }
            remaining_count -= count;
        }
        f64::NAN
    }

    pub fn summarize(&self) -> LatencySummary {
        let [p50_ms, p99_ms, max_ms] = [50.0, 99.0, 100.0].map(|percent| self.get_percentile(percent));
        LatencySummary { count: self.get_count(), p50_ms, p99_ms, max_ms }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_percentiles_are_at_most_one_bucket_high() {
        let (mut merged, mut other) = (Histogram::<64>::default(), Histogram::default());
        assert!(merged.get_percentile(50.0).is_nan());
        (0..500).for_each(|latency_ms| merged.record(latency_ms.into()));
        (500..1000).for_each(|latency_ms| other.record(latency_ms.into()));
        merged.merge(&other);
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&merged).unwrap()), Ok(merged.clone()));
        let summary = merged.summarize();
        assert!((499.0..505.0).contains(&summary.p50_ms) && (989.0..=999.0).contains(&summary.p99_ms), "{summary:?}");
        assert_eq!((summary.count, summary.max_ms), (1000, 999.0));

        (0..11).for_each(|_| merged.record(f64::INFINITY));
        assert_eq!((merged.get_percentile(99.0), merged.get_infinite_count()), (f64::INFINITY, 11));
    }
}
