//! What a host measures. Hosts' measurements merge by addition.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;

const MAX_ERROR_COUNT: usize = 8;
const MAX_ERROR_CHARS: usize = 400;

/// Steps of 1.1%.
pub type FineHistogram = Histogram<64>;

/// Steps of 19%, which keeps a host's timeline at about 100 bytes a second.
pub type CoarseHistogram = Histogram<4>;

/// One second of the load. Latencies belong to the second in which the operation was scheduled.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub delivery_count: u64,
    pub relay_cpu_ms: u64,
    pub reconnect: CoarseHistogram,
    pub saved: CoarseHistogram,
    pub shown: CoarseHistogram,
}

/// The resource use of a group of processes during the load.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GroupUsage {
    pub process_count: u32,
    pub cpu_s: f64,
    pub max_cpu_s: f64,
    pub peak_rss_bytes: u64,
    pub max_peak_rss_bytes: u64,
}

impl GroupUsage {
    pub fn add_process(&mut self, cpu_s: f64, peak_rss_bytes: u64) {
        let max_peak_rss_bytes = peak_rss_bytes;
        self.merge(Self { process_count: 1, cpu_s, max_cpu_s: cpu_s, peak_rss_bytes, max_peak_rss_bytes });
    }

    fn merge(&mut self, other: Self) {
        self.process_count += other.process_count;
        self.cpu_s += other.cpu_s;
        self.max_cpu_s = self.max_cpu_s.max(other.max_cpu_s);
        self.peak_rss_bytes += other.peak_rss_bytes;
        self.max_peak_rss_bytes = self.max_peak_rss_bytes.max(other.max_peak_rss_bytes);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    pub reconnect: FineHistogram,
    pub saved_live: FineHistogram,
    pub saved_backlog: FineHistogram,
    pub shown_live: FineHistogram,
    /// The part of `shown_live` whose author and follower share a clock.
    pub shown_live_same_host: FineHistogram,
    pub shown_backlog: FineHistogram,
    /// How late the load generator started its requests. It is included in every latency.
    pub schedule_lag: FineHistogram,
    pub timeline: Vec<Second>,
    pub relay_usage: GroupUsage,
    pub device_usage: GroupUsage,
    pub generator_usage: GroupUsage,
    /// The time from the host's start until all of its devices had all of their feeds.
    pub setup_s: f64,
    /// The time from the end of the load to the last delivery.
    pub drain_s: f64,
    /// The first 32 bits of a hash of each followed feed's final digest, by feed index.
    pub feed_digests: BTreeMap<u32, u32>,
    /// Failed checks and requests by kind. Any entry fails the run.
    pub failure_counts: BTreeMap<String, u64>,
    /// The first failures in detail.
    pub errors: Vec<String>,
}

impl Measurements {
    pub fn get_second(&mut self, time_s: f64) -> &mut Second {
        let index = time_s as usize;
        if index >= self.timeline.len() {
            self.timeline.resize_with(index + 1, Second::default);
        }
        &mut self.timeline[index]
    }

    /// Counts a failure, and keeps the details of the first two of each kind.
    pub fn record_failure(&mut self, kind: &str, details: impl std::fmt::Display) {
        let count = self.failure_counts.entry(kind.to_owned()).or_default();
        *count += 1;
        if *count <= 2 && self.errors.len() < MAX_ERROR_COUNT {
            self.errors.push(format!("{kind}: {details}").chars().take(MAX_ERROR_CHARS).collect());
        }
    }

    /// Records a follower's digest of `feed`, which must equal every other follower's.
    pub fn record_digest(&mut self, feed: u32, digest: u32) {
        if *self.feed_digests.entry(feed).or_insert(digest) != digest {
            self.record_failure("divergent_feed", format_args!("the followers of feed {feed} have different digests"));
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.reconnect.merge(&other.reconnect);
        self.saved_live.merge(&other.saved_live);
        self.saved_backlog.merge(&other.saved_backlog);
        self.shown_live.merge(&other.shown_live);
        self.shown_live_same_host.merge(&other.shown_live_same_host);
        self.shown_backlog.merge(&other.shown_backlog);
        self.schedule_lag.merge(&other.schedule_lag);
        for (index, other) in other.timeline.iter().enumerate() {
            let second = self.get_second(index as f64);
            second.delivery_count += other.delivery_count;
            second.relay_cpu_ms += other.relay_cpu_ms;
            second.reconnect.merge(&other.reconnect);
            second.saved.merge(&other.saved);
            second.shown.merge(&other.shown);
        }
        self.relay_usage.merge(other.relay_usage);
        self.device_usage.merge(other.device_usage);
        self.generator_usage.merge(other.generator_usage);
        self.setup_s = self.setup_s.max(other.setup_s);
        self.drain_s = self.drain_s.max(other.drain_s);
        self.errors.extend(other.errors.iter().take(MAX_ERROR_COUNT.saturating_sub(self.errors.len())).cloned());
        for (kind, count) in &other.failure_counts {
            *self.failure_counts.entry(kind.clone()).or_default() += count;
        }
        for (feed, digest) in &other.feed_digests {
            self.record_digest(*feed, *digest);
        }
    }
}
