//! Starts the relays and devices, and creates the feeds and their members.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::SliceRandom;
use tangle_harness::{Device, Fleet, Harness, Relay};

use super::Args;
use super::followers::Followers;
use super::namespaces::{Router, get_host_ip};
use crate::correctness::check::record::Operation;
use crate::correctness::recording::{Recorder, RecordingClient};

const DEVICES_PER_HOST: usize = 8;
const MIN_DEVICE_HOST_COUNT: usize = 4;
const PEOPLE_PER_FEED: usize = 8;
const MIN_FEED_COUNT: usize = 2;
const MAX_MEMBER_COUNT: usize = 25;
pub const FOLLOWERS_PER_ROUND: usize = 2;
/// The owner, two admins, three contested members and one outsider.
pub const MIN_PERSON_COUNT: usize = 7;
/// Makes the absence of the absent relays long before the first round.
pub const SHORT_SUBSTITUTE_DELAY: Duration = Duration::from_secs(10);
pub const SETUP_TIMEOUT: Duration = Duration::from_secs(120);
const RELAY_PORT: u16 = 7400;

/// Person `p` has the `manage` device `2p`, the phone, and the `standard` device `2p + 1`, the laptop.
pub struct Person {
    pub identity: String,
    pub contact: String,
    pub feeds: Vec<String>,
    pub laptop_key: String,
    /// Once set, the phone revokes the laptop, which goes on writing.
    pub is_laptop_stolen: AtomicBool,
}

/// People are indexes.
pub struct FeedPlan {
    pub id: String,
    /// The initial members: the owner, two admins, three contested members, then the others.
    pub members: Vec<usize>,
}

impl FeedPlan {
    pub fn get_owner(&self) -> usize {
        self.members[0]
    }

    /// The people who grant and revoke.
    pub fn get_admins(&self) -> &[usize] {
        &self.members[..4]
    }

    /// The people whose roles are granted and revoked: few, so that the changes race.
    pub fn get_contested_members(&self) -> &[usize] {
        &self.members[1..6]
    }

    /// The member whom the owner removes for good. A small feed keeps that member instead.
    pub fn get_removed_member(&self) -> Option<usize> {
        (self.members.len() > 7).then(|| self.members[6])
    }

    fn is_permanent_member(&self, person: usize) -> bool {
        !self.get_contested_members().contains(&person) && self.get_removed_member() != Some(person)
    }
}

/// What the workers know about the run.
pub struct Population {
    pub people: Vec<Person>,
    pub feeds: Vec<FeedPlan>,
    /// The name and data directory of each person's devices.
    pub devices: Vec<(String, PathBuf)>,
}

impl Population {
    pub fn list_feed_ids(&self) -> Vec<String> {
        self.feeds.iter().map(|feed| feed.id.clone()).collect()
    }
}

pub struct Cluster {
    pub fleet: Fleet,
    pub router: Router,
    /// Relay `r` is host `r`, also a relay that is added later.
    pub relay_host_count: usize,
    /// The devices share the hosts that follow the relays'.
    pub host_count: usize,
    pub devices: Vec<Device>,
    pub followers: Followers,
}

/// Runs `action` on all `items` at once.
pub fn map_in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    action: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| action(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("the action does not panic")).collect()
    })
}

pub fn get_relay_address(host: usize) -> String {
    format!("{}:{RELAY_PORT}", get_host_ip(host))
}

pub fn set_substitute_delay(relay: &Relay, delay: Duration) -> Result<()> {
    Ok(relay.configure(&format!("substitute_delay_seconds = {}", delay.as_secs()))?)
}

pub fn start_cluster(
    harness: &Harness,
    args: &Args,
    outer_namespace: &std::path::Path,
    rng: &mut impl Rng,
) -> Result<Cluster> {
    let relay_count = args.relays + args.count_absent_relays();
    let relay_host_count = relay_count + args.roster_rounds.div_ceil(2);
    let host_count = relay_host_count + args.devices.div_ceil(DEVICES_PER_HOST).max(MIN_DEVICE_HOST_COUNT);
    let router = Router::create(harness, host_count, outer_namespace)?;
    let addresses: Vec<_> = (0..relay_count).map(get_relay_address).collect();
    let mut network = harness.create_network_at(&addresses)?;
    for (host, relay) in network.relays.iter_mut().enumerate() {
        relay.process.invocation.prefix = router.create_prefix(host);
        if args.count_absent_relays() > 0 {
            set_substitute_delay(relay, SHORT_SUBSTITUTE_DELAY)?;
        }
    }
    network.start_relays()?;

    let mut create_device = |name: String| {
        let (mut device, host) = (harness.create_device(&name), rng.random_range(relay_host_count..host_count));
        device.process.invocation.prefix = router.create_prefix(host);
        device.api_address = format!("{}:0", get_host_ip(host));
        device.listen_address.clone_from(&device.api_address);
        device
    };
    let names = (0..args.devices / 2).flat_map(|person| [format!("phone-{person}"), format!("laptop-{person}")]);
    let mut devices: Vec<_> = names.map(&mut create_device).collect();
    let follower_names =
        (0..=(args.rounds + args.roster_rounds) * FOLLOWERS_PER_ROUND).map(|index| format!("follower-{index}"));
    let followers = Followers::create(follower_names.map(&mut create_device).collect(), &network)?;
    map_in_parallel(devices.chunks_mut(2), |pair| {
        let name = pair[0].name.clone();
        pair[0].init_identity(&name, Some(&network))?;
        pair[0].start()?;
        let ticket = pair[0].api.invite_device("standard")?;
        pair[1].init(&["--link", &ticket], "")?;
        Ok(pair[1].start()?)
    })?;
    Ok(Cluster { fleet: Fleet::new(harness, network), router, relay_host_count, host_count, devices, followers })
}

/// `rank` is the index in [`FeedPlan::members`] of anyone but the owner.
fn get_initial_role(rank: usize) -> &'static str {
    match rank {
        ..3 => "admin",
        _ if rank % 10 == 9 => "reader",
        _ => "writer",
    }
}

/// Every third feed is public. Each feed has one follower without a role, and the first feeds have the most members.
pub fn create_population(cluster: &Cluster, recorder: &Arc<Recorder>, rng: &mut impl Rng) -> Result<Population> {
    let mut people = map_in_parallel(cluster.devices.chunks(2), |pair| {
        let (status, laptop_key) = (pair[0].api.get_status()?, pair[1].account.key.clone());
        let (identity, contact) = (status.identity, status.contact);
        Ok(Person { identity, contact, feeds: Vec::new(), laptop_key, is_laptop_stolen: AtomicBool::new(false) })
    })?;
    let create_client = |device: &Device| RecordingClient::new(&device.name, &device.data_directory, recorder);

    let mut feeds = Vec::new();
    for index in 0..(people.len() / PEOPLE_PER_FEED).max(MIN_FEED_COUNT) {
        let mut members: Vec<_> = (0..people.len()).collect();
        members.shuffle(rng);
        let outsider = members.remove(0);
        members.truncate(MAX_MEMBER_COUNT * if index == 0 { 2 } else { 1 });
        let mut owner = create_client(&cluster.devices[2 * members[0]]);
        let feed = FeedPlan { id: owner.create_feed(&format!("feed-{index}"), index % 3 == 1)?, members };
        for (rank, &member) in feed.members.iter().enumerate().skip(1) {
            let subject = (people[member].identity.as_str(), people[member].contact.as_str());
            owner.grant_role(&feed.id, subject, get_initial_role(rank), feed.is_permanent_member(member))?;
        }
        cluster.followers.grant_reading(&mut owner, &feed.id)?;
        feed.members.iter().chain([&outsider]).for_each(|&person| people[person].feeds.push(feed.id.clone()));
        feeds.push(feed);
    }

    let harness = &cluster.fleet.harness;
    map_in_parallel(cluster.devices.chunks(2).zip(&people), |(pair, person)| {
        person.feeds.iter().try_for_each(|feed| pair[0].api.follow_feed(feed))?;
        for device in pair {
            create_client(device).record_account(&person.feeds)?;
            harness.wait_until_saved(device, SETUP_TIMEOUT)?;
            for feed in &person.feeds {
                let description = format!("{} is current in feed {feed}", device.name);
                harness.wait_until(&description, SETUP_TIMEOUT, || Ok(device.api.get_feed(feed)?.is_current))?;
            }
        }
        Ok(())
    })?;
    cluster.fleet.wait_until_replicated(SETUP_TIMEOUT)?;
    for feed in &feeds {
        let writers = feed.members.iter().enumerate().filter(|(rank, _)| get_initial_role(*rank) != "reader");
        for (_, &person) in writers.filter(|(_, person)| feed.is_permanent_member(**person)) {
            recorder
                .record_instant(&cluster.devices[2 * person].name, Operation::WriteAccess { feed: feed.id.clone() });
        }
    }
    let devices = cluster.devices.iter().map(|device| (device.name.clone(), device.data_directory.clone())).collect();
    Ok(Population { people, feeds, devices })
}
