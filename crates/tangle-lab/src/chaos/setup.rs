//! Starts the relays and devices, and creates the feeds and their members.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::SliceRandom;
use tangle_harness::{Device, Fleet, Harness};

use super::Args;
use super::namespaces::{Router, get_host_ip};
use crate::check::record::Operation;
use crate::recording::{Recorder, RecordingClient};

const DEVICES_PER_HOST: usize = 8;
const MIN_DEVICE_HOST_COUNT: usize = 4;
const PEOPLE_PER_FEED: usize = 8;
const MIN_FEED_COUNT: usize = 2;
const MAX_MEMBER_COUNT: usize = 25;
pub const FOLLOWERS_PER_ROUND: usize = 2;
/// The owner, two admins, three contested members and one outsider.
pub const MIN_PERSON_COUNT: usize = 7;
const SETUP_TIMEOUT: Duration = Duration::from_secs(120);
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
    /// Relay `r` is host `r`, and the devices share the others.
    pub host_count: usize,
    pub devices: Vec<Device>,
    /// Readers of every feed that have never run.
    pub unused_followers: Vec<Device>,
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

pub fn start_cluster(
    harness: &Harness,
    args: &Args,
    outer_namespace: &std::path::Path,
    rng: &mut impl Rng,
) -> Result<Cluster> {
    let host_count = args.relays + args.devices.div_ceil(DEVICES_PER_HOST).max(MIN_DEVICE_HOST_COUNT);
    let router = Router::create(harness, host_count, outer_namespace)?;
    let addresses: Vec<_> = (0..args.relays).map(|host| format!("{}:{RELAY_PORT}", get_host_ip(host))).collect();
    let mut network = harness.create_network_at(&addresses)?;
    for (host, relay) in network.relays.iter_mut().enumerate() {
        relay.process.invocation.prefix = router.create_prefix(host);
    }
    network.start_relays()?;

    let mut create_device = |name: String| {
        let (mut device, host) = (harness.create_device(&name), rng.random_range(args.relays..host_count));
        device.process.invocation.prefix = router.create_prefix(host);
        device.api_address = format!("{}:0", get_host_ip(host));
        device.listen_address.clone_from(&device.api_address);
        device
    };
    let names = (0..args.devices / 2).flat_map(|person| [format!("phone-{person}"), format!("laptop-{person}")]);
    let mut devices: Vec<_> = names.map(&mut create_device).collect();
    let follower_names = (0..=args.rounds * FOLLOWERS_PER_ROUND).map(|index| format!("follower-{index}"));
    let mut unused_followers: Vec<_> = follower_names.map(&mut create_device).collect();
    map_in_parallel(devices.chunks_mut(2), |pair| {
        let name = pair[0].name.clone();
        pair[0].init_identity(&name, Some(&network))?;
        pair[0].start()?;
        let ticket = pair[0].api.invite_device("standard")?;
        pair[1].init(&["--link", &ticket], "")?;
        Ok(pair[1].start()?)
    })?;
    map_in_parallel(&mut unused_followers, |follower| {
        let name = follower.name.clone();
        Ok(follower.init(&["--offline", "--name", &name, "--network", &network.ticket], "")?)
    })?;
    Ok(Cluster { fleet: Fleet::new(harness, network), router, host_count, devices, unused_followers })
}

/// Every third feed is public. Each feed has one follower without a role, and the first feeds have the most members.
pub fn create_population(cluster: &Cluster, recorder: &Arc<Recorder>, rng: &mut impl Rng) -> Result<Population> {
    let mut people = map_in_parallel(cluster.devices.chunks(2), |pair| {
        let (status, laptop_key) = (pair[0].api.get_status()?, pair[1].account.key.clone());
        let (identity, contact) = (status.identity, status.contact);
        Ok(Person { identity, contact, feeds: Vec::new(), laptop_key, is_laptop_stolen: AtomicBool::new(false) })
    })?;
    let followers = map_in_parallel(&cluster.unused_followers, |follower| {
        let contact = follower.run_json(&["--offline", "contact"])?["contact"].as_str().unwrap_or_default().to_owned();
        Ok((follower.account.identity.clone(), contact))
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
        let member_grants = feed.members.iter().enumerate().skip(1).map(|(rank, &member)| {
            let role = if rank < 3 {
                "admin"
            } else if rank % 10 == 9 {
                "reader"
            } else {
                "writer"
            };
            (&people[member].identity, &people[member].contact, role, !feed.get_contested_members().contains(&member))
        });
        let follower_grants = followers.iter().map(|(identity, contact)| (identity, contact, "reader", true));
        for (identity, contact, role, is_permanent) in member_grants.chain(follower_grants) {
            let request = Operation::GrantRequest { feed: feed.id.clone(), identity: identity.clone(), is_permanent };
            recorder.record_instant(&owner.name, request);
            owner.call(|api| api.grant_role(&feed.id, &[contact], role))?;
        }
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
    let devices = cluster.devices.iter().map(|device| (device.name.clone(), device.data_directory.clone())).collect();
    Ok(Population { people, feeds, devices })
}
