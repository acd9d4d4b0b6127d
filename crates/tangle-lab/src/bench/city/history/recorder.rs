//! Records one host's calls on the sampled feeds. For other feeds and devices, the methods record nothing.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use serde_json::json;
use tangle_harness::{ApiClient, Harness, Post};

use super::packing::pack_history;
use super::sample::Sample;
use crate::bench::city::devices::CityDevice;
use crate::bench::city::founder::Founder;
use crate::bench::city::phases::CONVERGENCE_S;
use crate::bench::city::plan::Plan;
use crate::correctness::check::history::History;
use crate::correctness::check::record::{Operation, abbreviate_id};
use crate::correctness::recording::{Recorder, RecordingClient, get_unix_time_us};

/// Keeps a read after the convergence limit despite the rounding of the clocks.
const READ_DELAY_S: f64 = 0.02;

pub struct HistoryRecorder<'a> {
    plan: &'a Plan,
    sample: &'a Sample,
    feed_ids: HashSet<String>,
    path: PathBuf,
    recorder: Arc<Recorder>,
    /// The feed and the post ID of the events that are not recorded yet, by device index.
    pending_events: Mutex<HashMap<u32, Vec<(String, String)>>>,
}

impl<'a> HistoryRecorder<'a> {
    pub fn create(harness: &Harness, plan: &'a Plan, sample: &'a Sample) -> Result<Self> {
        let (path, founder) = (harness.allocate_path("history"), Founder::new(plan));
        let feed_ids = sample.feeds.iter().map(|&feed| founder.derive_feed_id(feed).to_string());
        let (feed_ids, recorder) = (feed_ids.collect(), Arc::new(Recorder::open(&path)?));
        Ok(Self { plan, sample, feed_ids, path, recorder, pending_events: Mutex::default() })
    }

    pub fn is_recorded(&self, feed: u32) -> bool {
        self.sample.feeds.contains(&feed)
    }

    fn list_feeds(&self, device: &CityDevice) -> Vec<String> {
        device.feeds.iter().filter(|(feed, _)| self.is_recorded(**feed)).map(|(_, id)| id.clone()).collect()
    }

    /// Calls `action` with a client of `device` and its recorded feeds, if it has any.
    fn run_client(
        &self,
        device: &CityDevice,
        action: impl FnOnce(&mut RecordingClient, &[String]) -> Result<()>,
    ) -> Result<()> {
        let feeds = self.list_feeds(device);
        if feeds.is_empty() {
            return Ok(());
        }
        action(&mut RecordingClient::new(&device.daemon.name, &device.daemon.data_directory, &self.recorder), &feeds)
    }

    fn record_instant(&self, device: &CityDevice, operation: Operation) {
        if self.sample.followers.contains(&device.index) {
            self.recorder.record_instant(&device.daemon.name, operation);
        }
    }

    pub fn record_account(&self, device: &CityDevice) -> Result<()> {
        self.run_client(device, RecordingClient::record_account)
    }

    pub fn record_disconnection(&self, device: &CityDevice) {
        self.record_instant(device, Operation::Disconnected);
    }

    pub fn record_revocation_seen(&self, device: &CityDevice) {
        self.record_instant(device, Operation::RevocationSeen);
    }

    pub fn grant_writer_role(&self, admin: &CityDevice, feed: u32, identity: &str) -> Result<()> {
        if self.is_recorded(feed) {
            let (feed, identity) = (admin.feeds[&feed].clone(), identity.to_owned());
            self.record_instant(admin, Operation::GrantRequest { feed, identity, is_permanent: false });
        }
        admin.daemon.api.grant_role(&admin.feeds[&feed], &[identity], "writer")?;
        Ok(())
    }

    pub fn revoke_key(&self, owner: &CityDevice, key: &str) -> Result<()> {
        self.record_instant(owner, Operation::KeyRevocationRequest { key: key.to_owned() });
        owner.daemon.api.revoke_device(key)?;
        self.record_instant(owner, Operation::KeyRevoked { key: key.to_owned() });
        Ok(())
    }

    /// Publishes `text`, which is also the idempotency key, and returns false if the device refuses it. A nonempty
    /// `query` waits until the post is saved.
    pub fn publish_post(
        &self,
        api: &ApiClient,
        device: &CityDevice,
        feed: u32,
        text: &str,
        query: &str,
    ) -> Result<bool> {
        let (start_us, is_recorded, feed) = (get_unix_time_us(), self.is_recorded(feed), device.feeds[&feed].clone());
        let record = |operation| is_recorded.then(|| self.recorder.record(&device.daemon.name, start_us, operation));
        let (path, body) = (format!("/v1/feeds/{feed}/posts{query}"), json!({ "text": text }).to_string());
        let text = text.to_owned();
        record(Operation::PublishRequest { feed: feed.clone(), text: text.clone() });
        match api.send_request("POST", &path, &[("Idempotency-Key", &text)], body.as_bytes())?.into_json::<Post>() {
            Ok(post) => {
                let (id, is_saved) = (abbreviate_id(post.id), !query.is_empty());
                record(Operation::PublishAccepted { feed, text, id, is_saved });
                Ok(true)
            }
            Err(error) if error.get_status() == Some(403) => {
                record(Operation::PublishRefused { text });
                Ok(false)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the times at which `device` reads its timelines to show that it has converged.
    pub fn list_read_times(&self, device: u32) -> impl Iterator<Item = f64> {
        let intervals = self.sample.healed_intervals.iter();
        let intervals = intervals.filter(move |interval| self.sample.is_reader(self.plan, device, interval));
        intervals.map(|interval| interval.start + f64::from(CONVERGENCE_S) + READ_DELAY_S)
    }

    pub fn read_timelines(&self, device: &CityDevice) -> Result<()> {
        self.run_client(device, |client, feeds| feeds.iter().try_for_each(|feed| client.read_timeline(feed, false)))
    }

    /// Records what the reference rules need: each feed's export, between two readings of its timeline.
    pub fn read_final_state(&self, device: &CityDevice, is_read_back: bool) -> Result<()> {
        self.run_client(device, |client, feeds| {
            feeds.iter().try_for_each(|feed| {
                client.read_timeline(feed, is_read_back)?;
                client.export_feed(feed)?;
                client.read_timeline(feed, false)
            })
        })
    }

    pub fn record_event(&self, device: &CityDevice, post: Post) {
        if self.feed_ids.contains(&post.feed) {
            let event = (post.feed.clone(), self.recorder.record_content(&device.daemon.name, post));
            self.pending_events.lock().expect("no holder panics").entry(device.index).or_default().push(event);
        }
    }

    /// Records the events since the previous call. `is_complete`: the streams have been idle since the last timelines.
    pub fn flush_events(&self, devices: &[CityDevice], is_complete: bool) {
        let mut pending_events = self.pending_events.lock().expect("no holder panics");
        for device in devices {
            let posts = pending_events.remove(&device.index).unwrap_or_default();
            if is_complete || !posts.is_empty() {
                self.record_instant(device, Operation::Events { posts, cursor: None, is_complete });
            }
        }
    }

    /// Returns the compressed history of the host that runs `devices`.
    pub fn pack_records(&self, devices: std::ops::Range<u32>) -> Result<Vec<u8>> {
        pack_history(self.plan, self.sample, devices, History::read_files(&[&self.path])?.records)
    }
}
