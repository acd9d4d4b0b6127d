//! Joins the hosts' histories into one, with the records that follow from the plan.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use data_encoding::HEXLOWER;
use serde::Serialize;
use tangle_core::{VerifiedPost, encode_posts};

use super::packing::{list_planned_strings, unpack_history};
use super::sample::{Sample, SampleSize};
use crate::bench::city::founder::Founder;
use crate::bench::city::measurements::Measurements;
use crate::bench::city::phases::get_fault_name;
use crate::bench::city::plan::Plan;
use crate::correctness::check::record::{Operation, Record};

/// The founder's records precede everything that a host records by this much.
const SETUP_LEAD_S: f64 = 3600.0;

#[derive(Serialize)]
pub struct HistorySummary {
    #[serde(flatten)]
    size: SampleSize,
    /// Sampled feeds that the history omits, because a follower's host gave no history.
    omitted_feed_count: usize,
    healed_intervals: Vec<Range<f64>>,
    record_count: usize,
}

/// Writes the history of a run to `path`. `parts` has the devices and the packed history of each host that gave one.
pub fn write_history(
    plan: &Plan,
    start_unix_us: u64,
    parts: &[(Range<u32>, Vec<u8>)],
    measurements: &Measurements,
    path: &Path,
) -> Result<HistorySummary> {
    let sample = Sample::select(plan);
    let strings: HashMap<_, _> = list_planned_strings(plan, sample.feeds.iter().copied())?.into_iter().collect();
    let recorded_devices: HashSet<u32> = parts.iter().flat_map(|(devices, _)| devices.clone()).collect();
    let is_complete = |feed: &u32| plan.get_members(*feed).iter().all(|member| recorded_devices.contains(member));
    let feeds: BTreeSet<u32> = sample.feeds.iter().copied().filter(is_complete).collect();
    let feed_ids: HashSet<&str> = feeds.iter().map(|feed| strings[&format!("f{feed}")].as_str()).collect();

    let mut builder = HistoryBuilder { plan, start_unix_us, records: Vec::new() };
    builder.add_setup(&feeds, &strings)?;
    for (devices, bytes) in parts {
        let mut records = unpack_history(bytes, &strings).with_context(|| format!("the history of {devices:?}"))?;
        records.retain_mut(|record| restrict_to_feeds(&mut record.operation, &feed_ids));
        builder.records.extend(records);
    }
    builder.add_faults(measurements);
    sample.healed_intervals.iter().for_each(|interval| builder.add_healing(&sample, interval, &recorded_devices));

    let file = std::fs::File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
    let mut writer = BufWriter::new(file);
    builder.records.iter().try_for_each(|record| writeln!(writer, "{}", serde_json::to_string(record)?))?;
    writer.flush()?;
    Ok(HistorySummary {
        size: SampleSize::new(plan, &feeds),
        omitted_feed_count: sample.feeds.len() - feeds.len(),
        healed_intervals: sample.healed_intervals,
        record_count: builder.records.len(),
    })
}

/// Removes what `operation` says about other feeds than `feeds`, and returns false if nothing remains.
fn restrict_to_feeds(operation: &mut Operation, feeds: &HashSet<&str>) -> bool {
    match operation {
        Operation::Device { feeds: followed, .. } => followed.retain(|feed| feeds.contains(feed.as_str())),
        Operation::Events { posts, .. } => posts.retain(|(feed, _)| feeds.contains(feed.as_str())),
        Operation::PostContent(post) => return feeds.contains(post.feed.as_str()),
        Operation::Timeline(timeline) => return feeds.contains(timeline.summary.feed.as_str()),
        Operation::PublishRequest { feed, .. }
        | Operation::PublishAccepted { feed, .. }
        | Operation::GrantRequest { feed, .. }
        | Operation::SignedPosts { feed, .. }
        | Operation::Export { feed, .. } => return feeds.contains(feed.as_str()),
        _ => {}
    }
    true
}

struct HistoryBuilder<'a> {
    plan: &'a Plan,
    start_unix_us: u64,
    records: Vec<Record>,
}

impl HistoryBuilder<'_> {
    fn add_record(&mut self, interval: Range<f64>, operation: Operation) {
        let convert_time = |time_s: f64| self.start_unix_us.saturating_add_signed((time_s * 1e6) as i64);
        let (start_us, end_us) = (convert_time(interval.start), convert_time(interval.end));
        self.records.push(Record { start_us, end_us, device: String::new(), operation });
    }

    fn add_setup(&mut self, feeds: &BTreeSet<u32>, strings: &HashMap<String, String>) -> Result<()> {
        let (plan, founder) = (self.plan, Founder::new(self.plan));
        let mut add_operation = |operation| self.add_record(-SETUP_LEAD_S..-SETUP_LEAD_S, operation);
        for &index in feeds {
            let (id, posts) = founder.create_setup_posts(index);
            let posts = Vec::from_iter(posts.into_iter().map(VerifiedPost::into_post));
            add_operation(Operation::Feed { feed: id.to_string(), is_public: false });
            add_operation(Operation::SignedPosts {
                feed: id.to_string(),
                stream: HEXLOWER.encode(&encode_posts(&posts)),
            });
            for &member in plan.get_members(index) {
                let identity = strings[&format!("i{member}")].clone();
                let is_permanent = plan.feeds[index as usize].contested_member != Some(member);
                add_operation(Operation::GrantRequest { feed: id.to_string(), identity, is_permanent });
            }
        }
        Ok(())
    }

    fn add_faults(&mut self, measurements: &Measurements) {
        for fault in &self.plan.workload.faults {
            let operation = Operation::Fault { description: get_fault_name(fault) };
            self.add_record(fault.start_s.into()..fault.get_end_s().into(), operation);
        }
        let is_crash = |error: &&String| ["device_exited", "relay_failed"].iter().any(|kind| error.starts_with(kind));
        for error in measurements.errors.iter().filter(is_crash) {
            self.add_record(0.0..self.plan.workload.get_deadline_s(), Operation::Crash { log_tail: error.clone() });
        }
    }

    fn add_healing(&mut self, sample: &Sample, interval: &Range<f64>, recorded_devices: &HashSet<u32>) {
        let has_writes = interval.start < f64::from(self.plan.workload.duration_s);
        let is_reader =
            |device: &&u32| recorded_devices.contains(device) && sample.is_reader(self.plan, **device, interval);
        let readers = sample.followers.iter().filter(is_reader).map(|device| format!("device-{device}"));
        // The posts that a laptop accepted before it learned of its revocation must be shown in the end.
        let laptops = (0..self.plan.thefts.len()).filter(|_| !has_writes).map(|laptop| format!("laptop-{laptop}"));
        let devices = readers.chain(laptops).collect();
        self.add_record(interval.clone(), Operation::Healed { devices, load_average: 0.0, has_writes });
    }
}
