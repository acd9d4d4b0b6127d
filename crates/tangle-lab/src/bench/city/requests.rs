//! The open-loop load: each request starts at its scheduled time on its own thread, whatever the others do.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use serde::de::IgnoredAny;
use serde_json::json;
use tangle_harness::ApiClient;

use super::availability::measure_latency;
use super::clock::LoadClock;
use super::deliveries::{create_race_text, record_recovery};
use super::devices::CityDevice;
use super::founder::derive_member_identity;
use super::history::HistoryRecorder;
use super::measurements::{Measurements, Metric};
use super::plan::{Plan, RACE_DURATION_S};

const REQUEST_STACK_BYTES: usize = 256 << 10;

/// The time by which the HTTP client's timeout exceeds the one that it asks the device to wait for.
const RESPONSE_MARGIN_S: u64 = 10;

#[derive(Debug)]
enum Action {
    Publish { post: u32 },
    PublishBacklog { posts: Range<u32> },
    Disconnect,
    Reconnect,
    RevokeAndRestore { feed: u32, member: u32 },
    GrantConcurrently { feed: u32, member: u32 },
    PublishConcurrently { feed: u32, race: usize },
    ReadTimelines,
}

pub struct LoadGenerator<'a> {
    pub plan: &'a Plan,
    /// Consecutive devices.
    pub devices: &'a [CityDevice],
    pub clock: LoadClock,
    pub history: &'a HistoryRecorder<'a>,
    pub measurements: Mutex<Measurements>,
}

impl LoadGenerator<'_> {
    /// Runs this host's share of the plan, and returns when every request has ended.
    pub fn run_schedule(&self) {
        std::thread::scope(|scope| {
            for (time_s, device, action) in self.create_schedule() {
                self.clock.sleep_until(time_s);
                let run_request = move || {
                    self.lock_measurements().schedule_lag.record((self.clock.get_time_s() - time_s) * 1000.0);
                    if let Err(error) = self.run_action(time_s, device, &action) {
                        let details = format_args!("device {} at {time_s:.3} s, {action:?}: {error:#}", device.index);
                        self.lock_measurements().record_failure("failed_request", details);
                    }
                };
                let thread = std::thread::Builder::new().stack_size(REQUEST_STACK_BYTES);
                if let Err(error) = thread.spawn_scoped(scope, run_request) {
                    self.lock_measurements().record_failure("failed_request", error);
                }
            }
        });
    }

    fn lock_measurements(&self) -> MutexGuard<'_, Measurements> {
        self.measurements.lock().expect("no holder panics")
    }

    fn create_schedule(&self) -> Vec<(f64, &CityDevice, Action)> {
        let mut schedule = Vec::new();
        let first_index = self.devices.first().map_or(0, |device| device.index);
        let mut add_action = |time_s, index: u32, action| {
            let device = index.checked_sub(first_index).and_then(|offset| self.devices.get(offset as usize));
            schedule.extend(device.map(|device| (time_s, device, action)));
        };
        let backlog = self.plan.get_backlog_posts();
        for (post, planned) in (0..backlog.start).zip(&self.plan.posts) {
            add_action(planned.time_s, planned.author, Action::Publish { post });
        }
        if let Some(planned) = self.plan.posts.get(backlog.start as usize) {
            add_action(planned.time_s, planned.author, Action::PublishBacklog { posts: backlog });
        }
        for device in self.devices {
            for time_s in self.history.list_read_times(device.index) {
                add_action(time_s, device.index, Action::ReadTimelines);
            }
            let periods = &self.plan.availability[device.index as usize].offline_periods;
            for period in periods {
                add_action(period.start, device.index, Action::Disconnect);
                add_action(period.end, device.index, Action::Reconnect);
            }
        }
        for (index, race) in self.plan.races.iter().enumerate() {
            let (feed, members) = (race.feed, &self.plan.feeds[race.feed as usize].members);
            let member = members[members.len() - 1];
            add_action(race.time_s, members[0], Action::RevokeAndRestore { feed, member });
            add_action(race.time_s, members[1], Action::GrantConcurrently { feed, member });
            add_action(race.time_s, member, Action::PublishConcurrently { feed, race: index });
        }
        schedule.sort_by(|left, right| left.0.total_cmp(&right.0));
        schedule
    }

    fn run_action(&self, time_s: f64, device: &CityDevice, action: &Action) -> anyhow::Result<()> {
        let workload = &self.plan.workload;
        // A request may wait until the run ends.
        let timeout_s = (workload.get_deadline_s() - self.clock.get_time_s()).ceil() as u64;
        let mut api = device.daemon.api.clone();
        api.timeout = Duration::from_secs(timeout_s + RESPONSE_MARGIN_S);
        let get_identity = |member| derive_member_identity(workload, member).to_string();
        match *action {
            Action::Publish { post } => self.publish_post(&api, device, post, timeout_s)?,
            Action::PublishBacklog { ref posts } => {
                let texts: Vec<_> = posts.clone().map(|post| self.plan.create_post_text(post)).collect();
                api.publish_batch(&device.feeds[&self.plan.posts[posts.start as usize].feed], &texts)?;
            }
            Action::Disconnect => device.network_switch.set_online(time_s, false, || {
                api.set_online(false).map(|()| self.history.record_disconnection(device))
            })?,
            Action::Reconnect => self.reconnect_device(&api, device, time_s)?,
            Action::ReadTimelines => self.history.read_timelines(device)?,
            Action::RevokeAndRestore { feed, member } => {
                api.revoke_members(&device.feeds[&feed], &[&get_identity(member)])?;
                self.clock.sleep_until(time_s + RACE_DURATION_S);
                self.history.grant_writer_role(device, feed, &get_identity(member))?;
            }
            Action::GrantConcurrently { feed, member } => {
                self.history.grant_writer_role(device, feed, &get_identity(member))?;
            }
            Action::PublishConcurrently { feed, race } => {
                // A refusal means that the revocation arrived first.
                self.history.publish_post(&api, device, feed, &create_race_text(race), "")?;
            }
        }
        Ok(())
    }

    fn get_completion_time_s(&self, result: &anyhow::Result<()>) -> f64 {
        if result.is_ok() { self.clock.get_time_s() } else { f64::INFINITY }
    }

    fn publish_post(&self, api: &ApiClient, device: &CityDevice, index: u32, timeout_s: u64) -> anyhow::Result<()> {
        let post = self.plan.posts[index as usize];
        let result = self.publish_and_wait(api, device, post.feed, &self.plan.create_post_text(index), timeout_s);
        let route = [&self.plan.availability[device.index as usize]];
        let completed_s = self.get_completion_time_s(&result);
        let (latency, mut measurements) = (measure_latency(post.time_s, completed_s, &route), self.lock_measurements());
        if latency.is_live {
            measurements.record_latency(&self.plan.phases, Metric::Saved, post.time_s, latency.seconds);
        } else {
            measurements.saved_backlog.record(latency.seconds * 1000.0);
        }
        record_recovery(self.plan, Metric::Saved, post.time_s..completed_s, &route, false, &mut measurements);
        result
    }

    /// In a recorded feed, a first request without a wait tells the history when the device accepted the post.
    fn publish_and_wait(
        &self,
        api: &ApiClient,
        device: &CityDevice,
        feed: u32,
        text: &str,
        timeout_s: u64,
    ) -> anyhow::Result<()> {
        let query = format!("?wait=saved&timeout_s={timeout_s}");
        if !self.history.is_recorded(feed) {
            let path = format!("/v1/feeds/{}/posts{query}", device.feeds[&feed]);
            return Ok(api.call::<IgnoredAny>("POST", &path, json!({ "text": text })).map(drop)?);
        }
        for query in ["", &query] {
            anyhow::ensure!(self.history.publish_post(api, device, feed, text, query)?, "the device refused the post");
        }
        Ok(())
    }

    /// A reconnect that the next offline period interrupts lasts until the device is current after that period.
    fn reconnect_device(&self, api: &ApiClient, device: &CityDevice, time_s: f64) -> anyhow::Result<()> {
        let (switch, deadline_s) = (&device.network_switch, self.plan.workload.get_deadline_s());
        let request = switch.set_online(time_s, true, || api.set_online(true)).map_err(anyhow::Error::from);
        let result = match request.and_then(|()| switch.wait_until_current(api, time_s, self.clock, deadline_s)) {
            Ok(false) => return Ok(()),
            result => result.map(drop),
        };
        let (completed_s, route) =
            (self.get_completion_time_s(&result), [&self.plan.availability[device.index as usize]]);
        for scheduled_s in switch.take_pending_times(time_s) {
            let mut measurements = self.lock_measurements();
            measurements.record_latency(&self.plan.phases, Metric::Reconnect, scheduled_s, completed_s - scheduled_s);
            record_recovery(self.plan, Metric::Reconnect, scheduled_s..completed_s, &route, false, &mut measurements);
        }
        result.and_then(|()| self.history.read_timelines(device))
    }
}
