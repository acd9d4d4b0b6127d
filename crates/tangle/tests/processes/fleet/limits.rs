//! Limits: the defaults pass real use, and a refusal names its reason and loses nothing.

use tangle_harness::{Device, Result};
use tangle_sync::{ChannelMessage, CloseReason, ControlMessage, Frame, Refusal};

use super::{REPAIR_TIMEOUT, Scenario};
use crate::modified_client::connection::Connection;
use crate::modified_client::{copy_credentials, find_post, sign_child};
use crate::support::assert_contains;

impl Scenario {
    fn reconfigure_relays(&mut self, settings: &str) -> Result<()> {
        for index in 0..self.fleet.network.relays.len() {
            let relay = &mut self.fleet.network.relays[index];
            let count_reloads = |log: String| log.matches("reloaded the configuration").count();
            let reload_count = count_reloads(relay.process.read_log()?);
            relay.configure(settings)?;
            relay.process.hang_up()?;
            let process = &self.fleet.network.relays[index].process;
            self.wait_until("the relay has reloaded", || Ok(count_reloads(process.read_log()?) > reload_count))?;
        }
        Ok(())
    }

    fn wait_for_reason(&self, device: &Device, expected: &str) -> Result<()> {
        self.wait_until(&format!("the status says {expected:?}"), || {
            match device.api.get::<serde_json::Value>("/v1/status")?.to_string() {
                status if status.contains(expected) => Ok(true),
                status => Err(tangle_harness::Error::UnexpectedState(status)),
            }
        })
    }
}

fn wait_for_refusal(connection: &Connection) -> Refusal {
    let read_refusal = |frame| match frame {
        Frame::Control(ControlMessage::Refused(refusal)) => Some(refusal),
        Frame::Channel { body, .. } => match ChannelMessage::decode(&body).unwrap() {
            ChannelMessage::Close(CloseReason::Refused(refusal)) => Some(refusal),
            _ => None,
        },
        _ => None,
    };
    connection.wait_for_frame(read_refusal).expect("the relay gives a reason before it closes the connection")
}

#[test]
fn default_limits_pass_2000_feeds_and_a_backlog_of_40000_posts() -> Result<()> {
    let scenario = Scenario::start(3)?;
    let Scenario { owner, member, feed, .. } = &scenario;
    owner.api.set_online(false)?;
    (0..2000).try_for_each(|index| owner.api.create_feed(&format!("Feed {index}"), false).map(drop))?;
    owner.api.publish_batch(feed, &vec!["x".repeat(200); 40_000])?;
    owner.api.set_online(true)?;
    scenario.fleet.harness.wait_until_saved(owner, 3 * REPAIR_TIMEOUT)?;
    scenario.wait_until("the member has the backlog", || Ok(member.api.get_feed(feed)?.post_count == 40_000))?;
    assert_eq!(scenario.sum_metric("refusals_total")?, 0);
    Ok(())
}

#[test]
fn a_frozen_follower_of_a_flood_takes_no_growing_queue_and_catches_up_later() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    scenario.exchange_posts()?;
    let post_count = scenario.wait_until_converged()?.len() as u64 + 800;
    scenario.member.process.pause()?;
    // 40 MB exceed the kernel's buffers and the gateway's 16 MiB together.
    let Scenario { owner, feed, .. } = &scenario;
    (0..8).try_for_each(|_| owner.api.publish_batch(feed, &vec!["x".repeat(50_000); 100]).map(drop))?;
    scenario.fleet.harness.wait_until_saved(owner, REPAIR_TIMEOUT)?;
    scenario.wait_until("the gateway has dropped the follower's posts", || {
        Ok(scenario.sum_metric("slow_consumers_total")? > 0 && scenario.sum_metric("send_queue_bytes")? < 1 << 20)
    })?;
    scenario.member.process.resume()?;
    let Scenario { member, feed, .. } = &scenario;
    scenario.wait_until("the follower has the flood", || Ok(member.api.get_feed(feed)?.post_count == post_count))
}

#[test]
fn uploads_past_a_rate_or_storage_limit_are_refused_and_kept() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    let cases = [
        ("identity_storage_bytes = 20000", "identity exceeds its storage limit"),
        ("address_storage_bytes_per_day = 20000", "address exceeds the storage limit"),
        (
            "identity_upload_bytes_per_second = 100\nidentity_upload_burst_bytes = 20000",
            "identity exceeds the upload rate",
        ),
        (
            "address_upload_bytes_per_second = 100\naddress_upload_burst_bytes = 20000",
            "address exceeds the upload rate",
        ),
    ];
    for (index, (limit, expected)) in cases.into_iter().enumerate() {
        scenario.reconfigure_relays(&format!("[limits]\n{limit}"))?;
        scenario.owner.api.publish_batch(&scenario.feed, &vec!["x".repeat(1000); 300])?;
        scenario.wait_for_reason(&scenario.owner, expected)?;
        assert!(scenario.owner.api.get_status()?.unsaved_count > 0);
        scenario.reconfigure_relays("[limits]")?;
        scenario.wait_until_saved()?;
        assert_eq!(scenario.wait_until_converged()?.len(), 300 * (index + 1));
    }
    Ok(())
}

/// All processes connect from the loopback address, as devices behind one NAT do.
#[test]
fn a_stranger_who_exhausts_the_address_limit_stops_neither_short_posts_nor_revocations() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    let laptop = scenario.fleet.harness.link_device("laptop", &scenario.owner, "standard")?;
    let stranger = scenario.fleet.harness.start_person("stranger", Some(&scenario.fleet.network))?;
    let feed = stranger.api.create_feed("Flood", false)?;
    let template = stranger.api.publish_saved(&feed, &"x".repeat(60_000))?.id;
    scenario.reconfigure_relays("[limits]\naddress_storage_bytes_per_day = 100000")?;
    for relay in (0..3).map(|index| scenario.get_endpoint(index)) {
        let (keys, feed) = (copy_credentials(&stranger, &relay)?, feed.parse().unwrap());
        let mut connection = Connection::open(&relay, &keys);
        let template = find_post(&connection.download(feed), &template).clone();
        let posts = std::iter::successors(Some(template.clone()), |post| Some(sign_child(&template, post.id(), &keys)));
        assert!(posts.take(10).any(|post| !connection.upload(feed, tangle_core::encode_posts(&[post]))));
    }
    let Scenario { owner, member, feed, .. } = &scenario;
    owner.api.publish_saved(feed, "short")?;
    owner.api.publish_batch(feed, &vec!["x".repeat(60_000); 5])?;
    scenario.wait_for_reason(owner, "address exceeds the storage limit")?;
    assert_eq!(owner.run_json(&["device", "revoke", &laptop.account.key])?["is_confirmed"], true);
    assert_eq!(owner.run_json(&["feed", "revoke", feed, &member.account.identity])?["is_confirmed"], true);
    scenario.wait_until("the member is removed", || Ok(member.api.get_feed(feed)?.role.is_none()))
}

#[test]
fn connections_subscriptions_and_frames_past_their_limits_are_refused_with_a_reason() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    let (relay, feed_id) = (scenario.get_endpoint(0), scenario.feed.parse().unwrap());
    let keys = copy_credentials(&scenario.owner, &relay)?;
    scenario.stop_devices();
    for limit in
        ["max_subscriptions_per_connection", "max_subscriptions", "max_connections_per_address", "max_connections"]
    {
        scenario.reconfigure_relays(&format!("[limits]\n{limit} = 1"))?;
        scenario.wait_until("no device is connected", || Ok(scenario.sum_metric("connections")? == 0))?;
        let mut connection = Connection::open(&relay, &keys);
        assert!(!connection.download(feed_id).is_empty());
        let refusal = if limit.contains("subscriptions") {
            connection.open_channel(feed_id, None);
            wait_for_refusal(&connection)
        } else {
            wait_for_refusal(&Connection::open(&relay, &keys))
        };
        assert_contains(&refusal.reason, "which is the limit");
        assert!(!refusal.retry_after.is_zero());
    }
    // The operator and other relays get in at the connection limit.
    scenario.reconfigure_relays("[limits]\nmax_connections = 0")?;
    scenario.fleet.network.relays[1].start()?;
    assert_eq!(scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?["reachable_count"], 3);

    scenario.reconfigure_relays("[limits]")?;
    let connection = Connection::open(&relay, &keys);
    connection.send_control(ControlMessage::MailboxPut { mailbox: [0; 32], message: vec![0; 1_040_000].into() });
    assert_contains(&wait_for_refusal(&connection).reason, "a frame of 1040037 bytes exceeds the limit");
    Ok(())
}

#[test]
fn a_closed_network_serves_only_allowed_identities() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    let (owner, member) = (scenario.owner.account.identity.clone(), scenario.member.account.identity.clone());
    scenario.reconfigure_relays(&format!("allowed_identities = [{owner:?}]"))?;
    let member_post = scenario.member.api.publish(&scenario.feed, "kept on the device")?.id;
    scenario.wait_for_reason(&scenario.member, &format!("ask its operator to allow identity {member}"))?;
    let laptop = scenario.fleet.harness.link_device("laptop", &scenario.owner, "standard")?;
    let owner_post = scenario.owner.api.publish_saved(&scenario.feed, "allowed")?.id;
    scenario.wait_until("the owner's new device reads", || Ok(laptop.api.get_post(&owner_post).is_ok()))?;
    assert!(scenario.member.api.get_post(&owner_post).is_err() && !scenario.member.api.is_saved(&member_post)?);
    scenario.reconfigure_relays(&format!("allowed_identities = [{owner:?}, {member:?}]"))?;
    assert_eq!(scenario.wait_until_converged()?, [owner_post, member_post].into());
    Ok(())
}
