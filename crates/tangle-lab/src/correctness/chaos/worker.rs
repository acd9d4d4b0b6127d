//! The user of one device: a thread that writes and reads at random, and records what it sees.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tangle_core::SecretKey;
use tangle_harness::ApiClient;

use super::setup::{FeedPlan, Population};
use crate::correctness::recording::{Forgery, Recorder, RecordingClient};

const MEAN_STEP_INTERVAL_MS: u64 = 200;
const PUBLISH_PROBABILITY: f64 = 0.15;
const BATCH_PROBABILITY: f64 = 0.005;
const BATCH_POST_COUNT: std::ops::Range<usize> = 2..10;
const DELETION_PROBABILITY: f64 = 0.01;
const REMOVAL_PROBABILITY: f64 = 0.05;
const TIMELINE_PROBABILITY: f64 = 0.06;
const ROLE_CHANGE_PROBABILITY: f64 = 0.06;
const IMPORT_PROBABILITY: f64 = 0.015;
const DIRECT_SYNC_PROBABILITY: f64 = 0.005;
/// A thief and a member who is being removed write more, so that their posts race with the revocations.
const CONTESTED_PUBLISH_PROBABILITY: f64 = 0.3;
const SAVED_TIMEOUT_S: u64 = 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Load,
    /// No writes: records each change of a feed's summary.
    Poll,
    /// Like `Poll`, after one read of all timelines for this snapshot number.
    Snapshot(usize),
    /// Records the final state and ends.
    Finish,
}

pub struct SharedState {
    pub population: Population,
    pub recorder: Arc<Recorder>,
    pub phase: Mutex<Phase>,
}

#[derive(Default)]
struct Progress {
    snapshot_number: AtomicUsize,
    is_cancelled: AtomicBool,
}

/// Dropping the handle cancels the worker.
pub struct WorkerHandle {
    pub device_name: String,
    progress: Arc<Progress>,
    thread: JoinHandle<()>,
}

impl WorkerHandle {
    pub fn has_snapshot(&self, number: usize) -> bool {
        self.progress.snapshot_number.load(Ordering::SeqCst) >= number
    }

    pub fn is_finished(&self) -> bool {
        self.thread.is_finished()
    }
}

impl Drop for WorkerHandle {
    fn drop(&mut self) {
        self.progress.is_cancelled.store(true, Ordering::SeqCst);
    }
}

struct Worker {
    state: Arc<SharedState>,
    progress: Arc<Progress>,
    client: RecordingClient,
    rng: ChaCha8Rng,
    /// `None` for a follower, which only reads.
    device_index: Option<usize>,
    feeds: Vec<String>,
    current_feeds: HashSet<String>,
    is_laptop_revoked: bool,
    /// The feeds in which this owner has tried to remove the removed member.
    removal_feeds: HashSet<String>,
}

pub fn start_worker(
    state: &Arc<SharedState>,
    client: RecordingClient,
    device_index: Option<usize>,
    rng: ChaCha8Rng,
) -> WorkerHandle {
    let population = &state.population;
    let feeds =
        device_index.map_or_else(|| population.list_feed_ids(), |index| population.people[index / 2].feeds.clone());
    let (device_name, progress) = (client.name.clone(), Arc::<Progress>::default());
    let worker = Worker {
        state: state.clone(),
        progress: progress.clone(),
        client,
        rng,
        device_index,
        feeds,
        current_feeds: HashSet::new(),
        is_laptop_revoked: false,
        removal_feeds: HashSet::new(),
    };
    WorkerHandle { device_name, progress, thread: std::thread::spawn(|| worker.run()) }
}

impl Worker {
    fn run(mut self) {
        let mut previous_phase = Phase::Load;
        while !self.progress.is_cancelled.load(Ordering::SeqCst) {
            let phase = self.get_phase();
            if std::mem::replace(&mut previous_phase, phase) == Phase::Load && phase != Phase::Load {
                self.client.forget_summaries();
            }
            match self.run_step(phase) {
                Ok(()) if phase == Phase::Finish => return,
                Ok(()) => {}
                Err(error) => tracing::debug!(device = self.client.name, "{error:#}"),
            }
            std::thread::sleep(Duration::from_millis(self.rng.random_range(0..2 * MEAN_STEP_INTERVAL_MS)));
        }
    }

    fn get_phase(&self) -> Phase {
        *self.state.phase.lock().unwrap()
    }

    fn run_step(&mut self, phase: Phase) -> Result<()> {
        match (phase, self.device_index) {
            (Phase::Finish, _) => return self.client.read_final_state(&self.feeds, false),
            (Phase::Snapshot(number), _) if self.progress.snapshot_number.load(Ordering::SeqCst) < number => {
                self.read_snapshot()?;
                self.progress.snapshot_number.store(number, Ordering::SeqCst);
            }
            (Phase::Load, Some(index)) => self.apply_load(index)?,
            (_, Some(_)) => drop(self.client.poll_summaries(&self.feeds)?),
            // A follower reads each feed as soon as it is called current.
            (_, None) => {
                for summary in self.client.poll_summaries(&self.feeds)? {
                    if !summary.is_current {
                        self.current_feeds.remove(&summary.feed);
                    } else if self.current_feeds.insert(summary.feed.clone()) {
                        self.client.read_timeline(&summary.feed, false)?;
                    }
                }
            }
        }
        self.client.poll_watched_posts(&mut self.rng)?;
        self.client.read_events(false)
    }

    fn read_snapshot(&mut self) -> Result<()> {
        self.feeds.iter().try_for_each(|feed| self.client.read_timeline(feed, false))?;
        self.client.read_outbox()?;
        let mut owned_feeds =
            self.state.population.feeds.iter().filter(|feed| Some(2 * feed.get_owner()) == self.device_index);
        owned_feeds.try_for_each(|feed| self.client.read_members(&feed.id))
    }

    fn apply_load(&mut self, device_index: usize) -> Result<()> {
        let state = self.state.clone();
        let (person_index, is_laptop) = (device_index / 2, device_index % 2 == 1);
        let person = &state.population.people[person_index];
        let is_laptop_stolen = person.is_laptop_stolen.load(Ordering::SeqCst);
        let is_stolen = is_laptop && is_laptop_stolen;
        // This fails fast on a dead daemon, before anything is recorded.
        self.client.call(ApiClient::get_status)?;
        if is_stolen {
            self.client.poll_revocation()?;
        }
        // The call above may have blocked on a paused daemon until the end of the load.
        if self.get_phase() != Phase::Load {
            return Ok(());
        }
        self.client.retry_publishes()?;
        if is_laptop_stolen && !is_laptop && !self.is_laptop_revoked {
            self.client.revoke_key(&person.laptop_key)?;
            self.is_laptop_revoked = true;
            return Ok(());
        }

        let Some(feed_id) = self.feeds.choose(&mut self.rng) else { return Ok(()) };
        let feed = state.population.feeds.iter().find(|feed| feed.id == *feed_id).context("unknown feed")?;
        let is_contested = is_stolen || feed.get_contested_members().contains(&person_index);
        // Imports and direct syncs bypass the relays' read checks, so outsiders and thieves are left out.
        let may_use_peer = feed.members.contains(&person_index) && !is_laptop_stolen;
        if self.rng.random_bool(if is_contested { CONTESTED_PUBLISH_PROBABILITY } else { PUBLISH_PROBABILITY }) {
            self.client.publish_post(&feed.id, self.rng.random_bool(0.5).then_some(SAVED_TIMEOUT_S))
        } else if feed.get_admins().contains(&person_index) && self.rng.random_bool(ROLE_CHANGE_PROBABILITY) {
            self.change_role(feed)
        } else if let Some(member) = feed.get_removed_member()
            && device_index == 2 * feed.get_owner()
            && self.rng.random_bool(REMOVAL_PROBABILITY)
            && self.removal_feeds.insert(feed.id.clone())
        {
            self.client.remove_member(&feed.id, &state.population.people[member].identity)
        } else if self.rng.random_bool(BATCH_PROBABILITY) {
            self.client.publish_batch(&feed.id, self.rng.random_range(BATCH_POST_COUNT))
        } else if self.rng.random_bool(DELETION_PROBABILITY) {
            self.client.delete_newest_post()
        } else if self.rng.random_bool(TIMELINE_PROBABILITY) {
            self.client.read_timeline(&feed.id, false)
        } else if may_use_peer && self.rng.random_bool(IMPORT_PROBABILITY) {
            let forgery = match self.rng.random_range(0..8) {
                0 | 1 => Some(Forgery::Child(Box::new(SecretKey::from_bytes(self.rng.random())))),
                2 => Some(Forgery::ChangedBody),
                _ => None,
            };
            let mut peer = self.choose_peer(feed)?;
            self.client.import_newest_post(&mut peer, &feed.id, forgery)
        } else if may_use_peer && self.rng.random_bool(DIRECT_SYNC_PROBABILITY) {
            let body = json!({ "peer": self.choose_peer(feed)?.call(ApiClient::get_status)?.peer_ticket });
            Ok(self.client.call(|api| api.call::<Value>("POST", "/v1/sync", body).map(drop))?)
        } else {
            Ok(())
        }
    }

    /// Returns a client of a member's phone.
    fn choose_peer(&mut self, feed: &FeedPlan) -> Result<RecordingClient> {
        let member = feed.members.choose(&mut self.rng).context("the feed has no members")?;
        let (name, data_directory) = &self.state.population.devices[2 * member];
        Ok(RecordingClient::new(name, data_directory, &self.state.recorder))
    }

    fn change_role(&mut self, feed: &FeedPlan) -> Result<()> {
        let subject = feed.get_contested_members().choose(&mut self.rng).context("no contested members")?;
        let subject = &self.state.population.people[*subject];
        match ["revoked", "revoked", "reader", "writer", "writer", "admin", "admin"][self.rng.random_range(0..7)] {
            "revoked" => Ok(self.client.call(|api| api.revoke_members(&feed.id, &[&subject.identity])).map(drop)?),
            role => self.client.grant_role(&feed.id, (&subject.identity, &subject.contact), role, false),
        }
    }
}
