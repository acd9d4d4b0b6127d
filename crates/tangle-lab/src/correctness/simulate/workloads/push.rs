//! Devices subscribe, mute and reply amid the faults. After healing, a reply notifies exactly the live subscriptions of its
//! recipient, once, unless the feed is muted. No relay ever calls an origin that is not listed.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::push::Subscription;
use tangle_core::{PostId, TangleId};
use tangle_device::view::encode_message;
use tangle_device::{DeviceNode, PublishRequest};
use tangle_relay::RelayNode;
use tangle_virtual::HostId;

use super::Workload;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "push",
    actions: &[(20, change_subscription), (20, reply_to_any_message), (6, toggle_muting)],
    set_up: |world| {
        (world.relay_options.push_origins, world.relay_options.push_interval) = (vec![ORIGIN.into()], INTERVAL);
        world.restart_relays()
    },
    after_action: attach_senders,
    after_convergence: check_notifications,
    ..Workload::DEFAULT
};

const ORIGIN: &str = "https://push.test";
const INTERVAL: Duration = Duration::from_secs(2);
/// Covers a registration, and a notification with all turns of the homes.
const SETTLING_TIME: Duration = Duration::from_secs(12);

/// The endpoints that the relays have called.
#[derive(Default)]
pub struct State(Arc<Mutex<Vec<String>>>);

/// A restart drops a relay's sender.
fn attach_senders(world: &mut World) -> Result<()> {
    for host in world.list_hosts(Machine::is_awake_relay) {
        let endpoints = world.state.push.0.clone();
        let sender = move |subscription: Subscription| endpoints.lock().unwrap().push(subscription.endpoint);
        world.network.get_node::<RelayNode>(host).set_push_sender(sender);
    }
    Ok(())
}

fn take_endpoints(world: &mut World) -> Result<Vec<String>> {
    let mut endpoints = std::mem::take(&mut *world.state.push.0.lock().unwrap());
    ensure!(endpoints.iter().all(|endpoint| endpoint.starts_with(ORIGIN)), "the relays have called {endpoints:?}");
    endpoints.sort();
    Ok(endpoints)
}

fn change_subscription(world: &mut World) -> Result<()> {
    let Some(host) = world.choose_host(Machine::is_awake_device) else { return Ok(()) };
    let origin = *[Some(ORIGIN), Some(ORIGIN), Some(ORIGIN), Some("https://unlisted.test"), None]
        .choose(&mut world.rng)
        .expect("there are choices");
    let key = world.network.get_node::<DeviceNode>(host).get_key();
    let subscription = origin.map(|origin| Subscription {
        endpoint: format!("{origin}/{key}/{}", world.rng.random::<u32>()),
        public_key: vec![4; 65],
        authentication_secret: [1; 16],
        vapid_public_key: vec![4; 65],
        vapid_private_key: [2; 32],
    });
    world.call_device("set_push_subscription", host, |node, now| node.set_push_subscription(now, subscription));
    Ok(())
}

fn toggle_muting(world: &mut World) -> Result<()> {
    if let Some((host, feed)) = world.choose_device_and_feed() {
        world.call_device("set_muted", host, |node, _| node.set_muted(feed, !node.is_muted(&feed)));
    }
    Ok(())
}

fn publish_reply(world: &mut World, host: HostId, feed: TangleId, target: PostId) -> Result<bool> {
    let request =
        PublishRequest { bodies: vec![encode_message(world.draw_text(), Some(target))?], ..Default::default() };
    Ok(world.call_device("reply", host, |node, now| node.publish(now, feed, request)).is_some())
}

fn reply_to_any_message(world: &mut World) -> Result<()> {
    world.choose_message().map_or(Ok(()), |(host, feed, target)| publish_reply(world, host, feed, target).map(drop))
}

fn check_notifications(world: &mut World) -> Result<()> {
    attach_senders(world)?;
    world.run_for(SETTLING_TIME)?;
    take_endpoints(world)?;
    let Some(&(feed, _)) = world.feeds.choose(&mut world.rng) else { return Ok(()) };
    let hosts = world.list_live_followers(feed);
    let get_identity = |world: &mut World, host: HostId| world.network.get_node::<DeviceNode>(host).get_identity();
    let Some(&recipient) = hosts.choose(&mut world.rng) else { return Ok(()) };
    let identity = get_identity(world, recipient);
    let Some(author) = hosts.iter().copied().find(|&host| get_identity(world, host) != identity) else { return Ok(()) };
    // A registration that all homes have lost returns with the next change, and a device that is gone keeps its subscription.
    let is_muted = world.network.get_node::<DeviceNode>(recipient).is_muted(&feed);
    for is_muted in [!is_muted, is_muted] {
        world.call_device("set_muted", recipient, |node, _| node.set_muted(feed, is_muted));
        world.run_for(SETTLING_TIME / 2)?;
    }
    let Some(ids) = world.publish_texts(recipient, feed, &[20]) else { return Ok(()) };
    world.run_for(SETTLING_TIME / 2)?;
    let author_identity = get_identity(world, author);
    let node = world.network.get_node::<DeviceNode>(recipient);
    let is_silenced = node.is_feed_muted(feed) || node.list_blocked_people()?.contains_key(&author_identity);
    let is_expected = publish_reply(world, author, feed, ids[0])? && !is_silenced;
    world.run_for(SETTLING_TIME)?;
    let (endpoints, mut expected, mut running_keys) = (take_endpoints(world)?, BTreeSet::new(), BTreeSet::new());
    for host in hosts.into_iter().filter(|_| is_expected) {
        let node = world.network.get_node::<DeviceNode>(host);
        if node.get_identity() == identity {
            running_keys.insert(node.get_key());
            expected.extend(
                node.get_push_subscription()?
                    .map(|found| found.endpoint)
                    .filter(|endpoint| endpoint.starts_with(ORIGIN)),
            );
        }
    }
    let keys = world.network.get_node::<DeviceNode>(recipient).list_keys();
    let absent_keys =
        Vec::from_iter(keys.iter().filter(|info| is_expected && !info.is_revoked && !running_keys.contains(&info.key)));
    let mut endpoints = endpoints;
    endpoints.retain(|endpoint| !absent_keys.iter().any(|info| endpoint.contains(&info.key.to_string())));
    // `quotas` resets the relays' options.
    let is_enabled = !world.relay_options.push_origins.is_empty();
    ensure!(!is_enabled || endpoints.iter().eq(&expected), "a reply has notified {endpoints:?}, expected {expected:?}");
    *world.outcome.counts.entry("checked_push").or_default() += 1;
    *world.outcome.counts.entry("checked_notifications").or_default() += expected.len() as u64;
    Ok(())
}
