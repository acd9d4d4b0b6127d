//! Apps with keys of their own ask for a feed, also amid faults. Without faults such an app connects, reads only that
//! feed, posts typed data under its name, and gets nothing after its revocation.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tangle_core::{SecretKey, TangleId};
use tangle_device::view::encode_message;
use tangle_device::{AccessChange, AppRequest, DeviceNode, Enrollment, EnrollmentNode, PublishRequest, TypedData};
use tangle_store::{MemoryDisk, Store, StoreOptions};
use tangle_virtual::{HostId, Stop};

use super::Workload;
use crate::correctness::simulate::convergence::CONVERGENCE_TIMEOUT;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "app-requests",
    probability: 0.05,
    actions: &[(6, request_amid_faults)],
    after_convergence: run_app,
    ..Workload::DEFAULT
};

const APP_NAME: &str = "rota";

/// Runs an app's request on the blank `host`, whose disk it leaves alone, and has `approver` approve it for `feed`.
fn connect_app(
    world: &mut World,
    (approver, host): (HostId, HostId),
    feed: TangleId,
    timeout: Duration,
) -> Result<Option<(SecretKey, Enrollment)>> {
    let key = SecretKey::generate(&mut world.rng);
    let request = AppRequest::new(&key, APP_NAME, &world.ticket)?;
    let approve = |node: &mut DeviceNode, now| node.approve_app(now, &request, vec![feed]);
    let Some(invite) = world.call_device("approve_app", approver, approve) else { return Ok(None) };
    let store = Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_device())?;
    let (deadline, wait) = (world.network.get_time(host).monotonic + timeout, (request.clone(), world.ticket.clone()));
    let node = EnrollmentNode::start_app_request(deadline, store, key.clone(), wait, world.rng.random())?;
    world.network.start_node(host, key.public_key(), node);
    while !world.network.get_node::<EnrollmentNode>(host).has_ended() {
        world.call_device("send_app_offer", approver, |node, _| node.send_app_offer(&request, &invite));
        world.run_for(Duration::from_millis(500))?;
    }
    let result = world.network.get_node::<EnrollmentNode>(host).take_result();
    world.network.stop_node(host, Stop::Kill);
    Ok(result.and_then(Result::ok).map(|enrollment| (key, enrollment)))
}

fn choose_hosts(world: &mut World) -> Option<(HostId, HostId, TangleId)> {
    let (approver, feed) = world.choose_device_and_feed()?;
    Some((approver, world.find_blank_device(world.machines[approver.0].person?)?, feed))
}

fn request_amid_faults(world: &mut World) -> Result<()> {
    let Some((approver, host, feed)) = choose_hosts(world) else { return Ok(()) };
    connect_app(world, (approver, host), feed, Duration::from_secs(3)).map(drop)
}

fn run_app(world: &mut World) -> Result<()> {
    let Some((approver, host, feed)) = choose_hosts(world) else { return Ok(()) };
    let history = world.ledger.model.list_control_posts();
    let Ok(status) = world.network.get_node::<DeviceNode>(approver).get_feed(feed) else { return Ok(()) };
    let is_ready = world.can_read(approver, feed, &history, &history) && !world.has_sudden_absence();
    let probe_text = |world: &mut World| world.publish_texts(approver, feed, &[20]);
    if !is_ready || !status.is_current || probe_text(world).is_none() {
        return Ok(());
    }
    let connection = connect_app(world, (approver, host), feed, CONVERGENCE_TIMEOUT)?;
    let (key, enrollment) = connection.context("an app's request fails without faults")?;
    let node = enrollment.into_device(world.network.get_time(host), world.draw_node_options(host))?;
    world.network.start_node(host, key.public_key(), node);
    let result = check_app(world, (approver, host), feed);
    world.network.stop_node(host, Stop::Kill);
    result.and_then(|()| world.check_convergence())
}

fn check_app(world: &mut World, (approver, host): (HostId, HostId), feed: TangleId) -> Result<()> {
    let wait_for_text = |world: &mut World, reader, id| {
        let read_post = |world: &mut World| {
            let post = world.network.call_node(reader, |node: &mut DeviceNode, _, _| node.get_post(feed, id));
            post.ok()?.stored.map(|(post, _)| post).filter(|post| !post.text.is_empty())
        };
        world.wait_until(CONVERGENCE_TIMEOUT, |world| read_post(world).is_some())?;
        anyhow::Ok(read_post(world))
    };
    let id = world.publish_texts(approver, feed, &[20]).context("the approver cannot publish")?[0];
    wait_for_text(world, host, id)?.context("the app cannot read its feed")?;

    let data = TypedData::new("rota.shift".into(), serde_json::from_str(r#"{"day":3}"#)?)?;
    let bodies = vec![data.encode_body(&encode_message(world.draw_text(), None)?)?];
    let publish = |node: &mut DeviceNode, now| node.publish(now, feed, PublishRequest { bodies, ..Default::default() });
    let id = world.call_device("publish_typed_data", host, publish).context("the app cannot publish")?[0];
    let post = wait_for_text(world, approver, id)?.context("the app's post does not arrive")?;
    ensure!((post.app_name.as_deref(), &post.data) == (Some(APP_NAME), &Some(data)), "the app's post is {post:?}");

    // A scope covers the successor of each feed that it names, but not the predecessor.
    let is_in_scope = |other: &TangleId| *other == feed || world.state.conversion.find_predecessor(other) == Some(feed);
    let other_feeds = world.feeds.iter().filter(|(other, is_public)| !is_in_scope(other) && !is_public);
    let other_feeds = Vec::from_iter(other_feeds.map(|(other, _)| *other));
    for &other in &other_feeds {
        world.call_device("follow_as_app", host, |node, now| node.follow_feed(now, other));
    }
    let keys = vec![world.network.get_node::<DeviceNode>(host).get_key()];
    let change = AccessChange::RevokeKeys { keys, is_cascading: false };
    let change = world.call_device("revoke_app", approver, |node, now| node.start_access_change(now, change));
    let change = change.context("the approver cannot revoke the app")?;
    let has_ended =
        |world: &mut World| world.network.get_node::<DeviceNode>(approver).take_access_result(change).is_some();
    ensure!(world.wait_until(2 * CONVERGENCE_TIMEOUT, has_ended)?, "the app's revocation does not end");
    let id = world.publish_texts(approver, feed, &[20]).context("the approver cannot publish")?[0];
    world.run_for(Duration::from_secs(2))?;
    let store = world.network.get_node::<DeviceNode>(host).get_store_mut();
    let leaked_feed = other_feeds.iter().find(|other| !store.get_committed_log(other).is_empty());
    ensure!(leaked_feed.is_none(), "the app has posts of {leaked_feed:?}, outside its scope");
    ensure!(!store.read_graph(&feed, |graph| graph.contains(&id))?, "the app has a post from after its revocation");
    Ok(())
}
