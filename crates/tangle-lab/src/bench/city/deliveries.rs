//! Reads a device's event stream, and compares what it showed with the plan.

use std::collections::HashMap;

use tangle_harness::{Event, EventStream};

use super::availability::measure_latency;
use super::clock::LoadClock;
use super::devices::CityDevice;
use super::measurements::Measurements;
use super::plan::Plan;

/// The text of a contested member's posts. They may be refused, so only the digests check them.
pub const RACE_TEXT: &str = "racing a revocation";

pub struct DeliveryLog {
    device: u32,
    /// When the device showed each post that it must show: those of other authors in its feeds. Infinite until then.
    shown_times_s: HashMap<u32, f64>,
    missing_count: usize,
}

impl DeliveryLog {
    pub fn new(plan: &Plan, device: u32, feeds: impl Iterator<Item = u32>) -> Self {
        let posts = feeds.flat_map(|feed| &plan.feeds[feed as usize].posts);
        let expected_posts = posts.filter(|post| plan.posts[**post as usize].author != device);
        let shown_times_s: HashMap<_, _> = expected_posts.map(|post| (*post, f64::INFINITY)).collect();
        Self { device, missing_count: shown_times_s.len(), shown_times_s }
    }

    pub fn is_complete(&self) -> bool {
        self.missing_count == 0
    }

    /// Takes the events that have arrived. Each carries the time at which it was read from the socket.
    pub fn read_events(
        &mut self,
        stream: &EventStream,
        device: &CityDevice,
        plan: &Plan,
        clock: LoadClock,
        measurements: &mut Measurements,
    ) {
        for event in stream.drain_events() {
            match parse_planned_post(&event, device, plan) {
                Ok(Some(index)) => {
                    self.record_shown(plan, index, clock.convert_instant(event.received_at), measurements)
                }
                Ok(None) => {}
                Err(error) => {
                    measurements.record_failure("wrong_post", format_args!("device {}: {error}", self.device))
                }
            }
        }
    }

    fn record_shown(&mut self, plan: &Plan, index: u32, time_s: f64, measurements: &mut Measurements) {
        let details = format_args!("device {} showed post {index}", self.device);
        match self.shown_times_s.get_mut(&index) {
            Some(shown_time_s) if shown_time_s.is_infinite() => {
                *shown_time_s = time_s;
                self.missing_count -= 1;
            }
            Some(_) => measurements.record_failure("duplicate_delivery", details),
            None if plan.posts[index as usize].author == self.device => {}
            None => measurements.record_failure("wrong_post", details),
        }
    }

    pub fn record_latencies(
        &self,
        plan: &Plan,
        is_on_this_host: impl Fn(u32) -> bool,
        measurements: &mut Measurements,
    ) {
        for (&index, &shown_time_s) in &self.shown_times_s {
            let post = plan.posts[index as usize];
            if shown_time_s.is_infinite() {
                let (device, feed, author, time_s) = (self.device, post.feed, post.author, post.time_s);
                let details =
                    format_args!("device {device} lacks post {index} of feed {feed}, by {author} at {time_s} s");
                measurements.record_failure("missing_delivery", details);
            } else {
                measurements.get_second(shown_time_s).delivery_count += 1;
                measurements.drain_s = measurements.drain_s.max(shown_time_s - f64::from(plan.workload.duration_s));
            }
            let route = [post.author, self.device].map(|device| &plan.availability[device as usize]);
            let latency = measure_latency(post.time_s, shown_time_s, &route);
            let latency_ms = latency.seconds * 1000.0;
            // A contested member cannot read while it is revoked.
            if !latency.is_live || plan.feeds[post.feed as usize].contested_member == Some(self.device) {
                measurements.shown_backlog.record(latency_ms);
                continue;
            }
            measurements.shown_live.record(latency_ms);
            measurements.get_second(post.time_s).shown.record(latency_ms);
            if is_on_this_host(post.author) {
                measurements.shown_live_same_host.record(latency_ms);
            }
        }
    }
}

/// Returns the index of the planned post in `event`, after checking its text and its feed.
fn parse_planned_post(event: &Event, device: &CityDevice, plan: &Plan) -> anyhow::Result<Option<u32>> {
    let Some(post) = event.parse_post()?.filter(|post| post.text.as_deref() != Some(RACE_TEXT)) else {
        return Ok(None);
    };
    let index = post.text.as_deref().and_then(|text| plan.find_post_by_text(text));
    let index = index.filter(|index| device.feeds.get(&plan.posts[*index as usize].feed) == Some(&post.feed));
    index.map(Some).ok_or_else(|| anyhow::anyhow!("the plan has no such post: {post:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::city::workload::Workload;

    #[test]
    fn missing_repeated_and_foreign_posts_fail() {
        let plan = Plan::generate(Workload::parse_flags("--offline-s 0")).unwrap();
        let device = plan.feeds[0].members[0];
        let mut log = DeliveryLog::new(&plan, device, [0].into_iter());
        let expected_posts: Vec<u32> = log.shown_times_s.keys().copied().collect();
        let foreign_post = plan.posts.iter().position(|post| post.feed != 0 && post.author != device).unwrap() as u32;
        let mut measurements = Measurements::default();
        for index in expected_posts[1..].iter().copied().chain([expected_posts[1], foreign_post]) {
            log.record_shown(&plan, index, plan.posts[index as usize].time_s + 0.02, &mut measurements);
        }
        assert!(!log.is_complete());
        log.record_latencies(&plan, |_| true, &mut measurements);
        let expected = ["duplicate_delivery", "missing_delivery", "wrong_post"].map(|kind| (kind.to_owned(), 1));
        assert_eq!(measurements.failure_counts, expected.into());
        let summary = measurements.shown_live.summarize();
        assert!((20.0..20.3).contains(&summary.p50_ms) && summary.max_ms.is_infinite(), "{summary:?}");
    }
}
