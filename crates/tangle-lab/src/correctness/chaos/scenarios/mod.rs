//! Scripts that bring about the states that random faults rarely reach. Each has a network on loopback and a history.
//!
//! A script asserts nothing. It records, and the checker decides.

mod access;
mod background;
mod community;
mod credentials;
mod device_storage;
mod notifications;
mod reading;
mod relay_storage;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tangle_harness::{Device, Fleet, Harness, ReservedPort};

use super::followers::Followers;
use super::setup::map_in_parallel;
use super::{CONVERGENCE_LIMIT, read_load_average};
use crate::correctness::check::record::Operation;
use crate::correctness::recording::{Recorder, RecordingClient, get_unix_time_us};

const RELAY_COUNT: usize = 3;
const FOLLOWER_COUNT: usize = 4;
const STEP_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ScenarioName {
    TooFewRelays,
    TwoLosses,
    Handoff,
    Batches,
    FullDisk,
    Archives,
    Removal,
    GracePeriod,
    Recovery,
    Apps,
    Invites,
    SharedInvites,
    AppFlood,
    RacedDeletion,
    Cascade,
    Quota,
    ReadErrors,
    Damage,
    Unfollow,
    SlowRelay,
    Restore,
    ReadMarkers,
    FirstPage,
    Background,
    Block,
    AppRequest,
    Moderation,
    Conversation,
    Conversion,
    Notifications,
    Reactions,
}

pub fn run_scenario(name: ScenarioName, harness: &Harness, seed: u64, history_path: &Path) -> Result<()> {
    let script = match name {
        ScenarioName::TooFewRelays => relay_storage::run_too_few_relays,
        ScenarioName::TwoLosses => relay_storage::run_two_losses,
        ScenarioName::Handoff => relay_storage::run_handoff,
        ScenarioName::Batches => device_storage::run_batches,
        ScenarioName::FullDisk => device_storage::run_full_disk,
        ScenarioName::Archives => device_storage::run_archives,
        ScenarioName::Removal => access::run_removal,
        ScenarioName::GracePeriod => access::run_grace_period,
        ScenarioName::Recovery => access::run_recovery,
        ScenarioName::Apps => credentials::run_apps,
        ScenarioName::Invites => credentials::run_invites,
        ScenarioName::SharedInvites => credentials::run_shared_invites,
        ScenarioName::AppFlood => credentials::run_app_flood,
        ScenarioName::RacedDeletion => access::run_raced_deletion,
        ScenarioName::Cascade => access::run_cascade,
        ScenarioName::Block => access::run_block,
        ScenarioName::Quota => access::run_quota,
        ScenarioName::ReadErrors => device_storage::run_read_errors,
        ScenarioName::Damage => device_storage::run_damage,
        ScenarioName::Unfollow => relay_storage::run_unfollow,
        ScenarioName::SlowRelay => relay_storage::run_slow_relay,
        ScenarioName::Restore => relay_storage::run_restore,
        ScenarioName::Background => background::run_background,
        ScenarioName::ReadMarkers => reading::run_read_markers,
        ScenarioName::FirstPage => reading::run_first_page,
        ScenarioName::AppRequest => credentials::run_app_request,
        ScenarioName::Moderation => community::run_moderation,
        ScenarioName::Conversation => community::run_conversation,
        ScenarioName::Reactions => community::run_reactions,
        ScenarioName::Conversion => community::run_conversion,
        ScenarioName::Notifications => notifications::run_notifications,
    };
    let network =
        harness.start_network(if name == ScenarioName::Background { background::RELAY_COUNT } else { RELAY_COUNT })?;
    let followers = (0..FOLLOWER_COUNT).map(|index| harness.create_device(&format!("follower-{index}")));
    let mut scenario = Scenario {
        followers: Followers::create(followers.collect(), &network)?,
        fleet: Fleet::new(harness, network),
        recorder: Arc::new(Recorder::open(history_path)?),
        feeds: Vec::new(),
        reserved_ports: Vec::new(),
        rng: ChaCha8Rng::seed_from_u64(seed),
    };
    // The script's devices end with it.
    script(&mut scenario)?;
    scenario.read_back()
}

struct Scenario {
    fleet: Fleet,
    followers: Followers,
    recorder: Arc<Recorder>,
    feeds: Vec<String>,
    /// The ports of added relays.
    reserved_ports: Vec<ReservedPort>,
    rng: ChaCha8Rng,
}

struct User {
    device: Device,
    client: RecordingClient,
    feeds: Vec<String>,
}

impl User {
    fn get_identity(&self) -> &str {
        &self.device.account.identity
    }

    fn follow_feed(&mut self, feed: &str) -> Result<()> {
        self.device.api.follow_feed(feed)?;
        self.feeds.push(feed.to_owned());
        self.client.record_account(&self.feeds)
    }

    /// Kills the daemon and starts it with `arguments`.
    fn restart_with(&mut self, arguments: &[&str]) -> Result<()> {
        self.device.process.kill();
        self.client.record_instant(Operation::Disconnected);
        self.device.start_with(arguments)?;
        self.client.reset_connection();
        Ok(())
    }

    fn read_timelines(&mut self) -> Result<()> {
        self.feeds.iter().try_for_each(|feed| self.client.read_timeline(feed, false))
    }
}

impl Scenario {
    /// `device` runs, and follows `feeds`.
    fn create_user(&self, device: Device, feeds: &[String]) -> Result<User> {
        let mut client = RecordingClient::new(&device.name, &device.data_directory, &self.recorder);
        client.record_account(feeds)?;
        Ok(User { device, client, feeds: feeds.to_vec() })
    }

    fn start_person(&self, name: &str) -> Result<User> {
        self.create_user(self.fleet.harness.start_person(name, Some(&self.fleet.network))?, &[])
    }

    fn link_device(&self, name: &str, inviter: &User, level: &str) -> Result<User> {
        let user = self.create_user(self.fleet.harness.link_device(name, &inviter.device, level)?, &inviter.feeds)?;
        self.wait_until_converged(&[inviter, &user])?;
        Ok(user)
    }

    /// Creates a members-only feed with one saved post.
    fn create_feed(&mut self, owner: &mut User) -> Result<String> {
        let feed = owner.client.create_feed(&format!("feed-{}", self.feeds.len()), false)?;
        owner.follow_feed(&feed)?;
        self.followers.grant_reading(&mut owner.client, &feed)?;
        self.feeds.push(feed.clone());
        self.publish_saved(owner, &feed)?;
        Ok(feed)
    }

    fn add_writer(&self, owner: &mut User, feed: &str, name: &str, is_permanent: bool) -> Result<User> {
        let mut writer = self.start_person(name)?;
        let contact = writer.device.api.get_status()?.contact;
        owner.client.grant_role(feed, (writer.get_identity(), &contact), "writer", is_permanent)?;
        writer.follow_feed(feed)?;
        self.wait_until_converged(&[owner, &writer])?;
        Ok(writer)
    }

    fn publish_saved(&self, author: &mut User, feed: &str) -> Result<()> {
        author.client.publish_post(feed, Some(STEP_TIMEOUT.as_secs()))
    }

    /// Waits until `users` agree on the feeds of the last one.
    fn wait_until_converged(&self, users: &[&User]) -> Result<()> {
        let devices: Vec<_> = users.iter().map(|user| &user.device).collect();
        for feed in users.last().into_iter().flat_map(|user| &user.feeds) {
            self.fleet.harness.wait_until_converged(feed, &devices, STEP_TIMEOUT)?;
        }
        Ok(())
    }

    fn wait_until_replicated(&self, authors: &[&User]) -> Result<()> {
        authors.iter().try_for_each(|author| self.fleet.harness.wait_until_saved(&author.device, STEP_TIMEOUT))?;
        Ok(self.fleet.wait_until_replicated(STEP_TIMEOUT).map(drop)?)
    }

    fn record_fault(&self, description: &str) {
        self.recorder.record_instant("", Operation::Fault { description: description.to_owned() });
    }

    fn kill_relays(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.record_fault(&format!("kill relay {index}"));
            self.fleet.network.relays[index].process.kill();
        }
    }

    fn wipe_relay(&mut self, index: usize) -> Result<()> {
        self.record_fault(&format!("wipe relay {index}"));
        Ok(self.fleet.network.relays[index].wipe()?)
    }

    /// Applies `settings`, a TOML text, to all running relays.
    fn configure_relays(&mut self, settings: &str) -> Result<()> {
        self.record_fault(&format!("configure {settings:?}"));
        for relay in &mut self.fleet.network.relays {
            relay.configure(settings)?;
            // A restart, unlike SIGHUP, tells when the settings apply.
            relay.start()?;
        }
        Ok(())
    }

    /// Records a healed interval. The first of `users` lists the members.
    fn observe_convergence(&self, users: &mut [&mut User]) -> Result<()> {
        let start_us = get_unix_time_us();
        std::thread::sleep(CONVERGENCE_LIMIT);
        let devices = map_in_parallel(users.iter_mut().enumerate(), |(index, user)| {
            user.read_timelines()?;
            user.client.read_outbox()?;
            user.client.read_joins()?;
            user.feeds.iter().filter(|_| index == 0).try_for_each(|feed| user.client.read_members(feed))?;
            Ok(user.device.name.clone())
        })?;
        let operation = Operation::Healed { devices, load_average: read_load_average()?, has_writes: false };
        self.recorder.record("", start_us, operation);
        Ok(())
    }

    fn read_back(&mut self) -> Result<()> {
        self.wait_until_replicated(&[])?;
        self.followers.read_back(&self.feeds, &self.recorder)
    }
}

fn read_final_states(users: &mut [&mut User]) -> Result<()> {
    map_in_parallel(users, |user| user.client.read_final_state(&user.feeds, false)).map(drop)
}
