//! The open-loop load: each request starts at its scheduled time on its own thread, whatever the others do.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use serde_json::json;
use tangle_harness::{ApiClient, Post, Status};

use super::availability::measure_latency;
use super::clock::LoadClock;
use super::deliveries::RACE_TEXT;
use super::devices::CityDevice;
use super::founder::derive_member_identity;
use super::measurements::Measurements;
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
    PublishConcurrently { feed: u32 },
}

pub struct LoadGenerator<'a> {
    pub plan: &'a Plan,
    /// Consecutive devices.
    pub devices: &'a [CityDevice],
    pub clock: LoadClock,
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
        let post_count = self.plan.posts.len() as u32;
        let backlog = post_count - self.plan.workload.backlog_posts..post_count;
        for (post, planned) in (0..backlog.start).zip(&self.plan.posts) {
            add_action(planned.time_s, planned.author, Action::Publish { post });
        }
        if let Some(planned) = self.plan.posts.get(backlog.start as usize) {
            add_action(planned.time_s, planned.author, Action::PublishBacklog { posts: backlog });
        }
        for device in self.devices {
            for period in &self.plan.availability[device.index as usize].offline_periods {
                add_action(period.start, device.index, Action::Disconnect);
                add_action(period.end, device.index, Action::Reconnect);
            }
        }
        for race in &self.plan.races {
            let (feed, members) = (race.feed, &self.plan.feeds[race.feed as usize].members);
            let member = members[members.len() - 1];
            add_action(race.time_s, members[0], Action::RevokeAndRestore { feed, member });
            add_action(race.time_s, members[1], Action::GrantConcurrently { feed, member });
            add_action(race.time_s, member, Action::PublishConcurrently { feed });
        }
        schedule.sort_by(|left, right| left.0.total_cmp(&right.0));
        schedule
    }

    fn run_action(&self, time_s: f64, device: &CityDevice, action: &Action) -> anyhow::Result<()> {
        let workload = &self.plan.workload;
        // A request may wait until the run ends.
        let timeout_s = (f64::from(workload.duration_s + workload.drain_timeout_s) - time_s).ceil() as u64;
        let mut api = device.daemon.api.clone();
        api.timeout = Duration::from_secs(timeout_s + RESPONSE_MARGIN_S);
        let get_identity = |member| derive_member_identity(workload, member).to_string();
        match *action {
            Action::Publish { post } => self.publish_post(&api, device, post, timeout_s)?,
            Action::PublishBacklog { ref posts } => {
                let texts: Vec<_> = posts.clone().map(|post| self.plan.create_post_text(post)).collect();
                api.publish_batch(&device.feeds[&self.plan.posts[posts.start as usize].feed], &texts)?;
            }
            Action::Disconnect => api.set_online(false)?,
            Action::Reconnect => self.reconnect_device(&api, time_s, timeout_s)?,
            Action::RevokeAndRestore { feed, member } => {
                api.revoke_members(&device.feeds[&feed], &[&get_identity(member)])?;
                self.clock.sleep_until(time_s + RACE_DURATION_S);
                api.grant_role(&device.feeds[&feed], &[&get_identity(member)], "writer")?;
            }
            Action::GrantConcurrently { feed, member } => {
                api.grant_role(&device.feeds[&feed], &[&get_identity(member)], "writer")?;
            }
            Action::PublishConcurrently { feed } => match api.publish(&device.feeds[&feed], RACE_TEXT) {
                // A 403 means that the revocation arrived first.
                Ok(_) | Err(tangle_harness::Error::Status { status: 403, .. }) => {}
                Err(error) => return Err(error.into()),
            },
        }
        Ok(())
    }

    fn get_completion_time_s(&self, result: &anyhow::Result<()>) -> f64 {
        if result.is_ok() { self.clock.get_time_s() } else { f64::INFINITY }
    }

    fn publish_post(&self, api: &ApiClient, device: &CityDevice, index: u32, timeout_s: u64) -> anyhow::Result<()> {
        let post = self.plan.posts[index as usize];
        let path = format!("/v1/feeds/{}/posts?wait=saved&timeout_s={timeout_s}", device.feeds[&post.feed]);
        let result = api.call::<Post>("POST", &path, json!({ "text": self.plan.create_post_text(index) }));
        let result = result.map(drop).map_err(anyhow::Error::from);
        let route = [&self.plan.availability[device.index as usize]];
        let latency = measure_latency(post.time_s, self.get_completion_time_s(&result), &route);
        let (mut measurements, latency_ms) = (self.lock_measurements(), latency.seconds * 1000.0);
        if latency.is_live {
            measurements.saved_live.record(latency_ms);
            measurements.get_second(post.time_s).saved.record(latency_ms);
        } else {
            measurements.saved_backlog.record(latency_ms);
        }
        result
    }

    /// A reconnect that the next offline period interrupts lasts until the device is current after that period.
    fn reconnect_device(&self, api: &ApiClient, time_s: f64, timeout_s: u64) -> anyhow::Result<()> {
        let wait_until_current = || {
            api.set_online(true)?;
            let end_s = time_s + timeout_s as f64;
            while !api.get::<Status>("/v1/status?wait=current&timeout_s=1")?.is_current {
                anyhow::ensure!(self.clock.get_time_s() < end_s, "the device never became current");
                std::thread::sleep(Duration::from_millis(10));
            }
            Ok(())
        };
        let result = wait_until_current();
        let latency_ms = (self.get_completion_time_s(&result) - time_s) * 1000.0;
        let mut measurements = self.lock_measurements();
        measurements.reconnect.record(latency_ms);
        measurements.get_second(time_s).reconnect.record(latency_ms);
        result
    }
}
