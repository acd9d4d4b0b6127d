//! Reads a device's event stream, and compares what it showed with the plan.

use std::collections::HashMap;
use std::ops::Range;

use tangle_harness::{Event, EventStream, Post};

use super::availability::{Availability, measure_latency};
use super::clock::LoadClock;
use super::devices::CityDevice;
use super::history::HistoryRecorder;
use super::late_texts::LateTexts;
use super::measurements::{Measurements, Metric, add_counts, get_or_grow};
use super::plan::Plan;
use super::theft::{StolenPosts, parse_stolen_text};

/// Starts the text of a contested member's posts. They may be refused, so the plan does not expect them.
const RACE_TEXT_PREFIX: &str = "racing revocation ";

/// Further missing deliveries are classified at once, which bounds the size of a result file.
const MAX_DEFERRED_DELIVERY_COUNT: usize = 2000;

pub fn create_race_text(race: usize) -> String {
    format!("{RACE_TEXT_PREFIX}{race}")
}

pub struct DeliveryLog<'a> {
    plan: &'a Plan,
    device: u32,
    /// When the device showed each post that it must show: those of other authors in its feeds. Infinite until then.
    shown_times_s: HashMap<u32, f64>,
    missing_count: usize,
    /// For each laptop that writes into one of the device's feeds, by its index.
    stolen_posts: HashMap<usize, StolenPosts>,
    late_texts: LateTexts,
}

impl<'a> DeliveryLog<'a> {
    pub fn new(plan: &'a Plan, device: u32, feeds: &[u32]) -> Self {
        let posts = feeds.iter().flat_map(|&feed| &plan.feeds[feed as usize].posts);
        let expected_posts = posts.filter(|post| plan.posts[**post as usize].author != device);
        let shown_times_s: HashMap<_, _> = expected_posts.map(|post| (*post, f64::INFINITY)).collect();
        let laptops = (0..plan.thefts.len()).filter(|&laptop| feeds.contains(&plan.thefts[laptop].feed));
        let stolen_posts = laptops.map(|laptop| (laptop, StolenPosts::default())).collect();
        Self {
            plan,
            device,
            missing_count: shown_times_s.len(),
            shown_times_s,
            stolen_posts,
            late_texts: LateTexts::default(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.missing_count == 0 && self.late_texts.list_pending_ids().next().is_none()
    }

    /// Takes the events that have arrived. Each carries the time at which it was read from the socket.
    pub fn read_events(
        &mut self,
        stream: &EventStream,
        device: &CityDevice,
        clock: LoadClock,
        history: &HistoryRecorder<'_>,
        measurements: &mut Measurements,
    ) {
        for event in stream.take_events() {
            if let Err(error) = self.read_event(&event, device, clock, history, measurements) {
                measurements.record_failure("wrong_post", format_args!("device {}: {error}", self.device));
            }
        }
    }

    fn read_event(
        &mut self,
        event: &Event,
        device: &CityDevice,
        clock: LoadClock,
        history: &HistoryRecorder<'_>,
        measurements: &mut Measurements,
    ) -> anyhow::Result<()> {
        let get_post = |id: &str| Ok(serde_json::from_value(device.daemon.api.get_post(id)?)?);
        for post in self.late_texts.list_readable_posts(event, get_post)? {
            self.record_text(&post, device, clock.convert_instant(event.received_at), measurements)?;
        }
        event.parse_post()?.into_iter().for_each(|post| history.record_event(device, post));
        Ok(())
    }

    fn record_text(
        &mut self,
        post: &Post,
        device: &CityDevice,
        time_s: f64,
        measurements: &mut Measurements,
    ) -> anyhow::Result<()> {
        let text = post.text.as_deref().unwrap_or_default();
        if let Some((laptop, sequence)) = parse_stolen_text(text)
            && let Some(stolen_posts) = self.stolen_posts.get_mut(&laptop)
        {
            let elapsed = f64::from(self.plan.workload.get_revocation_s())..time_s;
            let was_online = self.plan.availability[self.device as usize].is_online_during(&elapsed);
            stolen_posts.record_shown(sequence, if was_online { time_s } else { 0.0 });
        } else if !text.starts_with(RACE_TEXT_PREFIX) {
            self.record_shown(find_planned_post(post, device, self.plan)?, time_s, measurements);
        }
        Ok(())
    }

    fn record_shown(&mut self, index: u32, time_s: f64, measurements: &mut Measurements) {
        let details = format_args!("device {} showed post {index}", self.device);
        match self.shown_times_s.get_mut(&index) {
            Some(shown_time_s) if shown_time_s.is_infinite() => {
                *shown_time_s = time_s;
                self.missing_count -= 1;
            }
            Some(_) => measurements.record_failure("duplicate_delivery", details),
            None if self.plan.posts[index as usize].author == self.device => {}
            None => measurements.record_failure("wrong_post", details),
        }
    }

    pub fn record_latencies(&self, host_devices: &Range<u32>, measurements: &mut Measurements) {
        for (&index, &shown_time_s) in &self.shown_times_s {
            let post = self.plan.posts[index as usize];
            let can_defer = measurements.missing_deliveries.len() < MAX_DEFERRED_DELIVERY_COUNT
                && !self.plan.get_backlog_posts().contains(&index);
            if shown_time_s.is_infinite() && can_defer {
                measurements.missing_deliveries.push((index, self.device));
            } else {
                let is_same_host = host_devices.contains(&post.author);
                record_delivery(self.plan, (index, self.device), shown_time_s, is_same_host, measurements);
            }
        }
        for id in self.late_texts.list_pending_ids() {
            measurements.record_failure("missing_text", format_args!("device {} lacks the text of {id}", self.device));
        }
        add_counts(&mut measurements.late_text_counts, &self.late_texts.counts);
        for (&laptop, stolen_posts) in &self.stolen_posts {
            get_or_grow(&mut measurements.thefts, laptop).record_follower(stolen_posts);
        }
    }
}

/// Records that `device` showed post `index` at `shown_time_s`, which is infinite if it never did.
pub fn record_delivery(
    plan: &Plan,
    (index, device): (u32, u32),
    shown_time_s: f64,
    is_same_host: bool,
    measurements: &mut Measurements,
) {
    let post = plan.posts[index as usize];
    if shown_time_s.is_infinite() {
        let (feed, author, time_s) = (post.feed, post.author, post.time_s);
        let details = format_args!("device {device} lacks post {index} of feed {feed}, by {author} at {time_s} s");
        measurements.record_failure("missing_delivery", details);
    } else {
        measurements.get_second(shown_time_s).delivery_count += 1;
        measurements.drain_s = measurements.drain_s.max(shown_time_s - f64::from(plan.workload.duration_s));
    }
    let route = [post.author, device].map(|device| &plan.availability[device as usize]);
    let latency = measure_latency(post.time_s, shown_time_s, &route);
    // A contested member cannot read while it is revoked.
    let is_contested = plan.feeds[post.feed as usize].contested_member == Some(device);
    if !is_contested {
        let is_backlog = plan.get_backlog_posts().contains(&index);
        record_recovery(plan, Metric::Shown, post.time_s..shown_time_s, &route, is_backlog, measurements);
    }
    if !latency.is_live || is_contested {
        measurements.shown_backlog.record(latency.seconds * 1000.0);
        return;
    }
    measurements.record_latency(&plan.phases, Metric::Shown, post.time_s, latency.seconds);
    if is_same_host {
        measurements.shown_live_same_host.record(latency.seconds * 1000.0);
    }
}

/// For each healing at which an operation was `pending`, records the time from the healing to its completion, without
/// the time for which a device of `route` was offline. The backlog's posts count only for the return of their author,
/// and that device takes no part in earlier healings.
pub fn record_recovery(
    plan: &Plan,
    metric: Metric,
    pending: Range<f64>,
    route: &[&Availability],
    is_backlog: bool,
    measurements: &mut Measurements,
) {
    for (index, healing) in plan.phases.healings.iter().enumerate() {
        let time_s = f64::from(healing.time_s);
        if healing.is_backlog == is_backlog
            && pending.contains(&time_s)
            && route.iter().all(|device| device.get_first_online_s() <= time_s)
        {
            let latency = measure_latency(time_s, pending.end, route);
            get_or_grow(&mut measurements.healings, index).record(metric, latency.seconds);
        }
    }
}

/// Returns the index of the planned post that `post` is, after checking its text and its feed.
pub fn find_planned_post(post: &Post, device: &CityDevice, plan: &Plan) -> anyhow::Result<u32> {
    let index = post.text.as_deref().and_then(|text| plan.find_post_by_text(text));
    let index = index.filter(|index| device.feeds.get(&plan.posts[*index as usize].feed) == Some(&post.feed));
    index.ok_or_else(|| anyhow::anyhow!("the plan has no such post: {post:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::city::workload::Workload;

    #[test]
    fn missing_repeated_and_foreign_posts_fail() {
        let plan = Plan::generate(Workload::parse_flags("--offline-s 0")).unwrap();
        let device = plan.feeds[0].members[0];
        let mut log = DeliveryLog::new(&plan, device, &[0]);
        let expected_posts: Vec<u32> = log.shown_times_s.keys().copied().collect();
        let foreign_post = plan.posts.iter().position(|post| post.feed != 0 && post.author != device).unwrap() as u32;
        let mut measurements = Measurements::default();
        for index in expected_posts[1..].iter().copied().chain([expected_posts[1], foreign_post]) {
            log.record_shown(index, plan.posts[index as usize].time_s + 0.02, &mut measurements);
        }
        assert!(!log.is_complete());
        log.record_latencies(&(0..100), &mut measurements);
        assert_eq!(measurements.missing_deliveries, [(expected_posts[0], device)]);
        record_delivery(&plan, measurements.missing_deliveries[0], f64::INFINITY, false, &mut measurements);
        let expected = ["duplicate_delivery", "missing_delivery", "wrong_post"].map(|kind| (kind.to_owned(), 1));
        assert_eq!(measurements.failure_counts, expected.into());
        let summary = measurements.phases[0].shown.summarize();
        assert!((20.0..20.3).contains(&summary.p50_ms) && summary.max_ms.is_infinite(), "{summary:?}");
    }

    #[test]
    fn recovery_counts_from_the_healing_and_only_pending_operations() {
        let plan = Plan::generate(Workload::parse_flags("--fault partition:5:5:0.2")).unwrap();
        let (online, absent) = (Availability::default(), Availability { offline_periods: vec![9.0..20.0, 25.0..26.0] });
        let mut measurements = Measurements::default();
        let backlog_author = Availability { offline_periods: vec![0.0..15.0, 25.0..26.0] };
        record_recovery(&plan, Metric::Shown, 6.0..24.0, &[&backlog_author], false, &mut measurements);
        for (pending, device) in
            [(6.0..13.0, &online), (6.0..9.0, &online), (11.0..29.0, &online), (6.0..21.0, &absent)]
        {
            record_recovery(&plan, Metric::Shown, pending, &[device], false, &mut measurements);
        }
        let summary = measurements.healings[0].shown.summarize();
        assert_eq!((summary.count, summary.max_ms), (2, 3000.0));
    }
}
