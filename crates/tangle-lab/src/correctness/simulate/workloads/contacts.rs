//! People start conversations, ask to follow, answer and block. Only its recipient lists a request, and a person's devices
//! end with the same requests and blocks, and without conversations with blocked people.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::{IdentityId, Kind};
use tangle_device::DeviceNode;
use tangle_device::view::RequestKind;
use tangle_virtual::HostId;

use super::Workload;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "contacts",
    actions: &[(20, start_conversation), (12, ask_to_follow), (10, answer_request), (8, toggle_block)],
    set_up: World::link_device,
    before_healing: send_open_requests,
    check_convergence: check_requests,
    ..Workload::DEFAULT
};

/// The requests that are attempted before each healing.
const OPEN_REQUEST_COUNT: usize = 4;

#[derive(Default)]
pub struct State {
    /// The sender, the recipient and the kind of every request that a call may have signed.
    requests: Vec<(IdentityId, IdentityId, RequestKind)>,
    /// Includes those without a request, whose grant has failed.
    conversations: BTreeSet<tangle_core::TangleId>,
    /// The blocker and the subject of every block that a call has signed.
    blocks: BTreeSet<(IdentityId, IdentityId)>,
}

fn choose_device_and_person(world: &mut World) -> Option<(HostId, IdentityId, IdentityId)> {
    let host = world.choose_host(Machine::is_awake_device)?;
    Some((
        host,
        world.network.get_node::<DeviceNode>(host).get_identity(),
        world.people.choose(&mut world.rng)?.identity,
    ))
}

impl State {
    pub fn is_conversation(&self, feed: tangle_core::TangleId) -> bool {
        self.conversations.contains(&feed)
    }
}

fn start_conversation(world: &mut World) -> Result<()> {
    let Some((host, identity, peer)) = choose_device_and_person(world) else { return Ok(()) };
    let list = |node: &mut DeviceNode, _| node.list_conversations_to_follow(peer);
    for feed in world.call_device("list_conversations_to_follow", host, list).unwrap_or_default() {
        world.call_device("follow_conversation", host, |node, now| node.follow_feed(now, feed));
    }
    let open = |node: &mut DeviceNode, now| node.open_conversation(now, peer, None);
    let Some(feed) = world.call_device("open_conversation", host, open) else { return Ok(()) };
    world.state.contacts.conversations.insert(feed);
    let grant = |node: &mut DeviceNode, now| {
        node.grant_conversation(now, feed, peer)?;
        let list_grants = |graph: &tangle_core::Graph| {
            let grants =
                graph.iterate_control_posts(0..graph.len()).filter(|post| matches!(post.kind(), Kind::Grant { .. }));
            Vec::from_iter(grants.map(|post| post.id()))
        };
        Ok(node.get_store_mut().read_uncommitted_graph(&feed, list_grants)?)
    };
    let Some(grants) = world.call_device("grant_conversation", host, grant) else { return Ok(()) };
    world.explicit_grants.extend(grants);
    if !world.state.contacts.requests.iter().any(|(.., kind)| *kind == RequestKind::Conversation(feed)) {
        world.state.contacts.requests.push((identity, peer, RequestKind::Conversation(feed)));
        record_ended_conversations(world);
    }
    world.call_device("request_conversation", host, |node, now| node.request_conversation(now, feed, None));
    world.publish_texts(host, feed, &[20]);
    Ok(())
}

fn ask_to_follow(world: &mut World) -> Result<()> {
    let Some((host, identity, peer)) = choose_device_and_person(world) else { return Ok(()) };
    world.state.contacts.requests.push((identity, peer, RequestKind::Follow));
    world.call_device("request_following", host, |node, now| node.request_following(now, peer, None));
    Ok(())
}

/// The actions may have answered or blocked every request, which would leave none for `check_requests` to compare.
fn send_open_requests(world: &mut World) -> Result<()> {
    (0..OPEN_REQUEST_COUNT).try_for_each(|_| ask_to_follow(world))
}

fn answer_request(world: &mut World) -> Result<()> {
    let (Some(host), is_accepted) = (world.choose_host(Machine::is_awake_device), world.rng.random()) else {
        return Ok(());
    };
    world.call_device("answer_request", host, |node, now| match node.list_requests()?.pop() {
        Some(request) => match request.kind {
            RequestKind::Conversation(feed) | RequestKind::Resumption { feed, .. } if is_accepted => {
                node.follow_feed(now, feed)
            }
            _ => node.dismiss_requests(now, &[request]),
        },
        None => Ok(()),
    });
    Ok(())
}

fn toggle_block(world: &mut World) -> Result<()> {
    let Some((host, identity, peer)) = choose_device_and_person(world) else { return Ok(()) };
    let result = world.call_device("set_blocked", host, |node, now| {
        let is_blocked = node.list_blocked_people()?.contains_key(&peer);
        node.set_blocked(now, peer, !is_blocked)
    });
    if result.is_some() {
        world.state.contacts.blocks.insert((identity, peer));
        record_ended_conversations(world);
    }
    Ok(())
}

/// A block makes either person unfollow their conversation.
fn record_ended_conversations(world: &mut World) {
    let State { requests, blocks, .. } = &world.state.contacts;
    for &(sender, recipient, kind) in requests {
        let RequestKind::Conversation(feed) = kind else { continue };
        world.ledger.unfollowed_feeds.extend(blocks.contains(&(recipient, sender)).then_some((recipient, feed)));
        world.ledger.unfollowed_feeds.extend(blocks.contains(&(sender, recipient)).then_some((sender, feed)));
    }
}

fn check_requests(world: &mut World) -> Result<()> {
    let (history, mut states) = (world.ledger.model.list_control_posts(), BTreeMap::new());
    for host in world.list_hosts(Machine::is_awake_device) {
        let identity = world.network.get_node::<DeviceNode>(host).get_identity();
        if !world.can_read(host, identity, &history, &history) {
            continue;
        }
        let (node, address) = (world.network.get_node::<DeviceNode>(host), &world.machines[host.0].address);
        let (requests, blocked) = (node.list_requests()?, BTreeSet::from_iter(node.list_blocked_people()?.into_keys()));
        for request in &requests {
            let sent_requests = &world.state.contacts.requests;
            let is_sent = match request.kind {
                RequestKind::Resumption { feed, .. } => [(request.sender, identity), (identity, request.sender)]
                    .into_iter()
                    .any(|(owner, guest)| sent_requests.contains(&(owner, guest, RequestKind::Conversation(feed)))),
                kind => sent_requests.contains(&(request.sender, identity, kind)),
            };
            ensure!(is_sent && !blocked.contains(&request.sender), "{address} lists {request:?}");
            *world.outcome.counts.entry("checked_contacts").or_default() += 1;
        }
        for &peer in &blocked {
            let feeds = node.list_conversations(peer)?;
            ensure!(feeds.is_empty(), "{address} follows the conversations {feeds:?} with the blocked {peer}");
        }
        // A key revocation can leave a gap in any feed, and the devices of a removed member have different parts of that feed.
        let revocations = world.ledger.model.list_revocations();
        let has_key_revocation = revocations.iter().any(|post| post.tangle() == identity);
        let has_removal = revocations.iter().any(|post| {
            matches!(post.kind(), Kind::Revoke { identities, .. } if identities.contains(&identity))
                && !world.state.contacts.is_conversation(post.tangle())
        });
        let state = (BTreeSet::from_iter(requests.iter().map(|request| request.id)), blocked);
        let expected = states.entry(identity).or_insert_with(|| state.clone());
        ensure!(
            has_key_revocation || expected.1 == state.1 && (has_removal || expected.0 == state.0),
            "{address} has the requests and blocks {state:?}, another device {expected:?}"
        );
    }
    Ok(())
}
