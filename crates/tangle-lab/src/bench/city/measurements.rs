//! What a host measures. Hosts' measurements merge by addition.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::emulation::EmulationResult;
use super::phases::Phases;
use super::theft::TheftMeasurements;
use crate::histogram::{Histogram, delta_map};

const MAX_ERROR_COUNT: usize = 24;
const MAX_ERROR_COUNT_PER_KIND: usize = 3;
const MAX_ERROR_CHARS: usize = 400;

/// Steps of 1.1%.
pub type FineHistogram = Histogram<64>;

/// Steps of 9%, which keeps a host's timeline at about 100 bytes a second.
pub type CoarseHistogram = Histogram<8>;

/// Samples of one quantity, from several hosts or seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Gauge {
    pub count: u64,
    pub sum: u64,
    pub max: u64,
}

impl Gauge {
    pub fn record(&mut self, value: u64) {
        self.merge(Self { count: 1, sum: value, max: value });
    }

    pub fn merge(&mut self, other: Self) {
        *self = Self { count: self.count + other.count, sum: self.sum + other.sum, max: self.max.max(other.max) };
    }
}

/// The operations whose latencies have targets.
#[derive(Clone, Copy)]
pub enum Metric {
    Reconnect,
    Saved,
    Shown,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies<const RESOLUTION: u16> {
    pub reconnect: Histogram<RESOLUTION>,
    pub saved: Histogram<RESOLUTION>,
    pub shown: Histogram<RESOLUTION>,
}

impl<const RESOLUTION: u16> Latencies<RESOLUTION> {
    pub fn record(&mut self, metric: Metric, latency_s: f64) {
        let histogram = match metric {
            Metric::Reconnect => &mut self.reconnect,
            Metric::Saved => &mut self.saved,
            Metric::Shown => &mut self.shown,
        };
        histogram.record(latency_s * 1000.0);
    }

    pub fn merge(&mut self, other: &Self) {
        self.reconnect.merge(&other.reconnect);
        self.saved.merge(&other.saved);
        self.shown.merge(&other.shown);
    }
}

/// One second of the load. Latencies belong to the second in which the operation was scheduled.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub delivery_count: u64,
    pub relay_cpu_ms: Gauge,
    pub relay_rss_mb: Gauge,
    /// These two are counted only with `--stored-posts`.
    pub relay_committed_posts: u64,
    pub relay_received_bytes: u64,
    /// Of the whole machine, so with the kernel's and the load generator's work.
    pub relay_host_cpu_percent: Gauge,
    pub device_host_cpu_percent: Gauge,
    /// The sum over a host's devices.
    pub device_host_rss_mb: Gauge,
    pub latencies: Latencies<8>,
}

impl Second {
    pub fn merge(&mut self, other: &Self) {
        self.delivery_count += other.delivery_count;
        self.relay_committed_posts += other.relay_committed_posts;
        self.relay_received_bytes += other.relay_received_bytes;
        self.relay_cpu_ms.merge(other.relay_cpu_ms);
        self.relay_rss_mb.merge(other.relay_rss_mb);
        self.relay_host_cpu_percent.merge(other.relay_host_cpu_percent);
        self.device_host_cpu_percent.merge(other.device_host_cpu_percent);
        self.device_host_rss_mb.merge(other.device_host_rss_mb);
        self.latencies.merge(&other.latencies);
    }
}

/// Returns element `index`, after growing `elements` to have it.
pub fn get_or_grow<T: Default>(elements: &mut Vec<T>, index: usize) -> &mut T {
    if index >= elements.len() {
        elements.resize_with(index + 1, T::default);
    }
    &mut elements[index]
}

fn merge_elements<T: Default>(elements: &mut Vec<T>, others: &[T], merge: impl Fn(&mut T, &T)) {
    others.iter().enumerate().for_each(|(index, other)| merge(get_or_grow(elements, index), other));
}

pub fn add_counts(counts: &mut BTreeMap<String, u64>, others: &BTreeMap<String, u64>) {
    others.iter().for_each(|(name, count)| *counts.entry(name.clone()).or_default() += count);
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

    pub fn merge(&mut self, other: Self) {
        self.process_count += other.process_count;
        self.cpu_s += other.cpu_s;
        self.max_cpu_s = self.max_cpu_s.max(other.max_cpu_s);
        self.peak_rss_bytes += other.peak_rss_bytes;
        self.max_peak_rss_bytes = self.max_peak_rss_bytes.max(other.max_peak_rss_bytes);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    /// Reconnects and live posts, by the index in [`Phases::phases`] of their scheduled time.
    pub phases: Vec<Latencies<64>>,
    /// For each of [`Phases::healings`], the time from it until each operation that was pending then completed.
    pub healings: Vec<Latencies<8>>,
    /// For each healing whose time for convergence ends within the load, the devices' CPU times in it.
    pub healing_device_cpu_ms: Vec<Gauge>,
    pub saved_backlog: FineHistogram,
    /// The live deliveries whose author and follower share a clock.
    pub shown_live_same_host: FineHistogram,
    pub shown_backlog: FineHistogram,
    /// The post and the follower of deliveries that never happened. They are classified once it is known whether the
    /// author's host ran.
    pub missing_deliveries: Vec<(u32, u32)>,
    /// The `post` events without a text, by state.
    pub late_text_counts: BTreeMap<String, u64>,
    /// Indexed by laptop.
    pub thefts: Vec<TheftMeasurements>,
    /// How late the load generator started its requests. It is included in every latency.
    pub schedule_lag: FineHistogram,
    /// How long after its scheduled start each host had applied a partition.
    pub partition_lag: CoarseHistogram,
    pub timeline: Vec<Second>,
    pub emulation: EmulationResult,
    pub relay_setup_usage: GroupUsage,
    pub stopped_relay_count: u64,
    pub relay_usage: GroupUsage,
    pub device_usage: GroupUsage,
    pub generator_usage: GroupUsage,
    /// The time from the host's start until all of its devices had all of their feeds.
    pub setup: CoarseHistogram,
    /// The time from the end of the load to the last delivery.
    pub drain_s: f64,
    /// The first 32 bits of a hash of each followed feed's final digest, by feed index.
    #[serde(with = "delta_map")]
    pub feed_digests: BTreeMap<u32, u32>,
    /// Failed checks and requests by kind. Any entry fails the run.
    pub failure_counts: BTreeMap<String, u64>,
    /// The first failures in detail.
    pub errors: Vec<String>,
}

impl Measurements {
    pub fn get_second(&mut self, time_s: f64) -> &mut Second {
        get_or_grow(&mut self.timeline, time_s as usize)
    }

    /// Records a reconnect or a live post in its second and its phase.
    pub fn record_latency(&mut self, phases: &Phases, metric: Metric, scheduled_s: f64, latency_s: f64) {
        self.get_second(scheduled_s).latencies.record(metric, latency_s);
        get_or_grow(&mut self.phases, phases.find_phase(scheduled_s)).record(metric, latency_s);
    }

    /// Counts a failure, and keeps the details of the first few of each kind.
    pub fn record_failure(&mut self, kind: &str, details: impl std::fmt::Display) {
        let count = self.failure_counts.entry(kind.to_owned()).or_default();
        *count += 1;
        if *count <= MAX_ERROR_COUNT_PER_KIND as u64 {
            self.keep_error(format!("{kind}: {details}").chars().take(MAX_ERROR_CHARS).collect());
        }
    }

    fn keep_error(&mut self, error: String) {
        let is_same_kind = |other: &&String| other.split(':').next() == error.split(':').next();
        let kind_count = self.errors.iter().filter(is_same_kind).count();
        if kind_count < MAX_ERROR_COUNT_PER_KIND && self.errors.len() < MAX_ERROR_COUNT {
            self.errors.push(error);
        }
    }

    /// Records a follower's digest of `feed`, which must equal every other follower's.
    pub fn record_digest(&mut self, feed: u32, digest: u32) {
        if *self.feed_digests.entry(feed).or_insert(digest) != digest {
            self.record_failure("divergent_feed", format_args!("the followers of feed {feed} have different digests"));
        }
    }

    pub fn merge(&mut self, other: &Self) {
        merge_elements(&mut self.phases, &other.phases, Latencies::merge);
        merge_elements(&mut self.healings, &other.healings, Latencies::merge);
        merge_elements(&mut self.timeline, &other.timeline, Second::merge);
        merge_elements(&mut self.thefts, &other.thefts, TheftMeasurements::merge);
        merge_elements(&mut self.healing_device_cpu_ms, &other.healing_device_cpu_ms, |own, other| own.merge(*other));
        self.emulation.merge(&other.emulation);
        self.saved_backlog.merge(&other.saved_backlog);
        self.shown_live_same_host.merge(&other.shown_live_same_host);
        self.shown_backlog.merge(&other.shown_backlog);
        self.missing_deliveries.extend(&other.missing_deliveries);
        self.schedule_lag.merge(&other.schedule_lag);
        self.partition_lag.merge(&other.partition_lag);
        self.relay_setup_usage.merge(other.relay_setup_usage);
        self.stopped_relay_count += other.stopped_relay_count;
        self.relay_usage.merge(other.relay_usage);
        self.device_usage.merge(other.device_usage);
        self.generator_usage.merge(other.generator_usage);
        self.setup.merge(&other.setup);
        self.drain_s = self.drain_s.max(other.drain_s);
        other.errors.iter().for_each(|error| self.keep_error(error.clone()));
        add_counts(&mut self.failure_counts, &other.failure_counts);
        add_counts(&mut self.late_text_counts, &other.late_text_counts);
        for (feed, digest) in &other.feed_digests {
            self.record_digest(*feed, *digest);
        }
    }
}
