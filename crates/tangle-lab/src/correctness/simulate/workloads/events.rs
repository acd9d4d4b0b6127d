//! Two clients of each device resume their event streams at different times, across restarts and damage. Each must get
//! each message once, and nothing else.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tangle_core::Kind;
use tangle_device::DeviceNode;
use tangle_device::view::{EventCursor, EventKind};
use tangle_virtual::HostId;

use super::Workload;
use crate::correctness::reference::History;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

const CLIENT_COUNT: usize = 2;

pub const WORKLOAD: Workload = Workload {
    name: "events",
    probability: 0.3,
    after_action: |world| {
        record_personal_feeds(world);
        // The second client reads less often, so it lags.
        world.state.events.read_count += 1;
        let client_index = usize::from(world.state.events.read_count.is_multiple_of(4));
        world.choose_host(Machine::is_awake_device).map_or(Ok(()), |host| read_client_events(world, host, client_index))
    },
    check_convergence: check_completeness,
    ..Workload::DEFAULT
};

#[derive(Default)]
struct Client {
    cursor: EventCursor,
    received_posts: History,
}

#[derive(Default)]
pub struct State {
    /// By host and disk generation.
    clients: BTreeMap<(HostId, u32), [Client; CLIENT_COUNT]>,
    read_count: usize,
    /// With the shared feeds and the conversations, these are all feeds that get messages. A feed list is neither.
    personal_feeds: History,
}

fn record_personal_feeds(world: &mut World) {
    for host in world.list_hosts(Machine::is_awake_device) {
        world.state.events.personal_feeds.extend(world.network.get_node::<DeviceNode>(host).get_status().personal_feed);
    }
}

fn read_events(world: &mut World, host: HostId) -> Result<()> {
    (0..CLIENT_COUNT).try_for_each(|client_index| read_client_events(world, host, client_index))
}

fn read_client_events(world: &mut World, host: HostId, client_index: usize) -> Result<()> {
    let Machine { address, disk_generation, .. } = &world.machines[host.0];
    let client = &mut world.state.events.clients.entry((host, *disk_generation)).or_default()[client_index];
    // After an error, which an injected fault can cause, the client resumes later. So it does if the batch needs a
    // barrier, since a crash may come first.
    while let Ok((batch, None)) = world.network.call_node(host, |node: &mut DeviceNode, _, _| {
        node.read_with_barrier(|node| node.list_events(client.cursor.clone(), None))
    }) {
        for post in batch.events.iter().filter(|event| event.kind == EventKind::Post).map(|event| &event.post) {
            ensure!(client.received_posts.insert(post.id), "{address} repeats the event of post {}", post.id);
            let signed_post = world.ledger.model.get_valid_post(&post.id);
            let is_message = signed_post
                .is_some_and(|signed| *signed.kind() == Kind::Content && signed.tangle() == post.feed)
                && (world.feeds.iter().any(|(feed, _)| *feed == post.feed)
                    || world.state.events.personal_feeds.contains(&post.feed)
                    || world.state.contacts.is_conversation(post.feed));
            ensure!(is_message, "{address} has an event for post {}, which is no message", post.id);
        }
        client.cursor = batch.cursor;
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
        let clients = &world.state.events.clients[&(host, *disk_generation)];
        for feed in world.network.get_node::<DeviceNode>(host).list_followed_feeds() {
            let ids = world.ledger.get_ids(host, &feed);
            for id in clients.iter().flat_map(|client| ids.difference(&client.received_posts)) {
                let is_message =
                    world.ledger.model.get_valid_post(id).is_some_and(|post| *post.kind() == Kind::Content);
                ensure!(!is_message, "{address} has no event for post {id} of feed {feed}");
            }
        }
    }
    Ok(())
}
