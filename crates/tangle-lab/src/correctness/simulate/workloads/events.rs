//! A client of each device resumes its event stream from time to time, across restarts and damage. It must get each
//! message once, and nothing else.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tangle_core::Kind;
use tangle_device::DeviceNode;
use tangle_device::view::EventKind;
use tangle_virtual::HostId;

use super::Workload;
use crate::correctness::reference::History;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "events",
    probability: 0.3,
    after_action: |world| {
        record_personal_feeds(world);
        world.choose_host(Machine::is_awake_device).map_or(Ok(()), |host| read_events(world, host))
    },
    check_convergence: check_completeness,
    ..Workload::DEFAULT
};

#[derive(Default)]
struct Client {
    cursor: u64,
    received_posts: History,
}

#[derive(Default)]
pub struct State {
    /// By host and disk generation.
    clients: BTreeMap<(HostId, u32), Client>,
    /// With the shared feeds, these are all feeds that get messages. A feed list is neither.
    personal_feeds: History,
}

fn record_personal_feeds(world: &mut World) {
    for host in world.list_hosts(Machine::is_awake_device) {
        world.state.events.personal_feeds.extend(world.network.get_node::<DeviceNode>(host).get_status().personal_feed);
    }
}

fn read_events(world: &mut World, host: HostId) -> Result<()> {
    let Machine { address, disk_generation, .. } = &world.machines[host.0];
    let client = world.state.events.clients.entry((host, *disk_generation)).or_default();
    // After an error, which an injected fault can cause, the client resumes later. So it does if the batch needs a
    // barrier, since a crash may come first.
    while let Ok((batch, None)) = world.network.call_node(host, |node: &mut DeviceNode, _, _| {
        node.read_with_barrier(|node| node.list_events(client.cursor, None))
    }) {
        for post in batch.events.iter().filter(|event| event.kind == EventKind::Post).map(|event| &event.post) {
            ensure!(client.received_posts.insert(post.id), "{address} repeats the event of post {}", post.id);
            let signed_post = world.ledger.model.get_valid_post(&post.id);
            let is_message = signed_post
                .is_some_and(|signed| *signed.kind() == Kind::Content && signed.tangle() == post.feed)
                && (world.feeds.iter().any(|(feed, _)| *feed == post.feed)
                    || world.state.events.personal_feeds.contains(&post.feed));
            ensure!(is_message, "{address} has an event for post {}, which is no message", post.id);
        }
        client.cursor = batch.sequence;
        if !batch.has_more {
            break;
        }
    }
    Ok(())
}

impl World {
    /// Lets each client read. The deferral of an event begins with the first read, which must not wait for the other checks.
    pub fn resume_event_streams(&mut self) -> Result<()> {
        if self.state.events.clients.is_empty() {
            return Ok(());
        }
        record_personal_feeds(self);
        self.list_hosts(Machine::is_awake_device).into_iter().try_for_each(|host| read_events(self, host))
    }
}

fn check_completeness(world: &mut World) -> Result<()> {
    record_personal_feeds(world);
    for host in world.list_hosts(Machine::is_awake_device) {
        read_events(world, host)?;
        let Machine { address, disk_generation, .. } = &world.machines[host.0];
        let Client { received_posts, .. } = &world.state.events.clients[&(host, *disk_generation)];
        for feed in world.network.get_node::<DeviceNode>(host).list_followed_feeds() {
            for id in world.ledger.get_ids(host, &feed).difference(received_posts) {
                let is_message =
                    world.ledger.model.get_valid_post(id).is_some_and(|post| *post.kind() == Kind::Content);
                ensure!(!is_message, "{address} has no event for post {id} of feed {feed}");
            }
        }
    }
    Ok(())
}
