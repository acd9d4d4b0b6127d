//! Devices that are restored from a backup, rolled back, interrupted or of another version, and posts that others carry.

use std::path::Path;
use std::time::Duration;

use tangle_core::SecretKey;
use tangle_device::{DeviceNode, NodeOptions};
use tangle_harness::{Device, Result};
use tangle_net::{Transport, TransportOptions};
use tangle_store::{MemoryDisk, Store, StoreOptions};
use tangle_sync::limits::PROTOCOL_VERSION;

use crate::support::{
    CONVERGENCE_TIMEOUT, FeedFixture, assert_contains, copy_directory, create_harness, run_failing_command,
};

fn restore_backup(device: &mut Device, backup: &Path) -> Result<()> {
    device.wipe()?;
    copy_directory(backup, &device.data_directory);
    device.start_with(&["--offline"]).map(drop)
}

/// ```text
/// before ─┬─ lost ─────┬─ merged
///         └─ restored ─┘           all four by the laptop's key
/// ```
#[test]
fn a_device_restored_from_a_backup_forks_its_history_and_sync_goes_on() -> Result<()> {
    let mut fixture = FeedFixture::start(3)?;
    let (feed, backup) = (fixture.feed.clone(), fixture.harness.allocate_path("backup"));
    let laptop = &mut fixture.laptop;
    laptop.api.publish_saved(&feed, "before")?;
    laptop.process.terminate()?;
    copy_directory(&laptop.data_directory, &backup);
    laptop.start()?;
    laptop.api.publish_saved(&feed, "lost")?;
    restore_backup(laptop, &backup)?;
    laptop.api.publish(&feed, "restored")?;
    laptop.api.set_online(true)?;
    fixture.wait_until_saved()?;
    assert_eq!(fixture.wait_until_converged()?.len(), 3);
    fixture.laptop.api.publish_saved(&feed, "merged")?;
    assert_eq!(fixture.wait_until_converged()?.len(), 4);
    assert_eq!(fixture.member_phone.api.get_feed(&feed)?.head_count, 1);
    fixture.wait_until_saved()
}

#[test]
fn a_rolled_back_peer_is_refilled_once() -> Result<()> {
    let harness = create_harness()?;
    let phone = harness.start_person("Wu Lin", None)?;
    let (mut laptop, backup) = (harness.link_device("laptop", &phone, "standard")?, harness.allocate_path("backup"));
    laptop.process.terminate()?;
    copy_directory(&laptop.data_directory, &backup);
    let feed = phone.api.create_feed("Garden", false)?;
    phone.api.publish_batch(&feed, &["text"; 2000])?;
    for _ in 0..2 {
        restore_backup(&mut laptop, &backup)?;
        let report = phone.api.sync_with(&laptop.api)?;
        assert!((2000..2020).contains(&report.posts_sent), "{report:?}");
        assert_eq!(laptop.api.get_feed(&feed)?.digest, phone.api.get_feed(&feed)?.digest);
        let report = phone.api.sync_with(&laptop.api)?;
        assert_eq!((report.posts_sent, report.posts_received, report.round_trips), (0, 0, 1));
    }
    Ok(())
}

#[test]
fn a_peer_of_another_protocol_version_gets_a_message_with_both_versions() -> Result<()> {
    let harness = create_harness()?;
    let phone = harness.start_person("Wu Lin", None)?;
    let (seed, protocol_version) = ([1; 32], PROTOCOL_VERSION + 41);
    let key: SecretKey = DeviceNode::derive_device_key(&seed);
    let listen_address = Some("127.0.0.1:0".into());
    let transport =
        Transport::bind(TransportOptions { listen_address, protocol_version, ..TransportOptions::new(key) }).unwrap();
    let options = NodeOptions {
        listen_addresses: vec![transport.get_listen_address().unwrap().to_string()],
        ..Default::default()
    };
    let store = Store::open(std::sync::Arc::new(MemoryDisk::new()), StoreOptions::for_device()).unwrap();
    let (node, _) = DeviceNode::create(tangle_net::get_time(), store, seed, "Newer", None, options).unwrap();
    let ticket = node.get_peer_ticket().unwrap();
    let _running = transport.start(node).unwrap();
    let message = run_failing_command(&phone, &["sync", &ticket]);
    assert_contains(&message, &format!("version {protocol_version}"));
    assert_contains(&message, &format!("version {PROTOCOL_VERSION}"));
    Ok(())
}

#[test]
fn a_frozen_peer_fails_its_sync_in_bounded_time_and_blocks_no_other() -> Result<()> {
    let harness = create_harness()?;
    let phone = harness.start_person("Wu Lin", None)?;
    let (mut frozen, laptop) =
        (harness.link_device("frozen", &phone, "standard")?, harness.link_device("laptop", &phone, "standard")?);
    let feed = phone.api.create_feed("Garden", false)?;
    phone.api.publish(&feed, "text")?;
    let body = serde_json::json!({ "peer": frozen.api.get_status()?.peer_ticket }).to_string();
    frozen.process.pause()?;
    let mut api = phone.api.clone();
    api.timeout = Duration::from_secs(20);
    let stalled = std::thread::spawn(move || api.send_request("POST", "/v1/sync", &[], body.as_bytes()));
    phone.api.sync_with(&laptop.api)?;
    assert_eq!(laptop.api.list_posts(&feed)?.len(), 1);
    assert_contains(&stalled.join().unwrap()?.body, "timeout");
    Ok(())
}

#[test]
fn a_reader_carries_a_post_to_the_relays_and_its_author_sees_it_saved() -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let FeedFixture { harness, network, phone, member_phone: author, feed, .. } = &fixture;
    let carrier = harness.start_person("Carrier", Some(network))?;
    phone.api.add_member(feed, &carrier.api, "reader")?;
    harness.wait_until_converged(feed, &[phone, author, &carrier], CONVERGENCE_TIMEOUT)?;
    author.api.set_online(false)?;
    carrier.api.set_online(false)?;
    let post = author.api.publish(feed, "carried")?;
    author.api.sync_with(&carrier.api)?;
    carrier.api.set_online(true)?;
    assert_eq!(harness.wait_until_converged(feed, &[phone, &carrier], CONVERGENCE_TIMEOUT)?[0].id, post.id);
    assert!(!author.api.is_saved(&post.id)?);
    author.api.set_online(true)?;
    harness.wait_until("the post is saved", CONVERGENCE_TIMEOUT, || author.api.is_saved(&post.id))
}

#[test]
fn a_truncated_or_damaged_export_changes_nothing() -> Result<()> {
    let harness = create_harness()?;
    let (phone, other) = (harness.start_person("Wu Lin", None)?, harness.start_person("Zhao Min", None)?);
    let feed = phone.api.create_feed("Garden", false)?;
    phone.api.publish_batch(&feed, &vec!["text".repeat(100); 2000])?;
    let path = harness.allocate_path("export");
    let path_text = path.to_str().unwrap();
    phone.run_json(&["export", path_text, "--feed", "Garden"])?;
    let file = std::fs::read(&path)?;
    let mut damaged = file.clone();
    damaged[file.len() - 1000] ^= 1;
    for (contents, expected) in
        [(&file[..file.len() - 1], "truncated"), (&damaged, "damaged"), (b"text", "not a tangle export")]
    {
        std::fs::write(&path, contents)?;
        assert_contains(&run_failing_command(&other, &["import", path_text]), expected);
        assert_eq!(other.api.list_feeds()?.len(), 1);
    }
    std::fs::write(&path, file)?;
    other.run_json(&["import", path_text])?;
    assert_eq!(other.api.get_feed(&feed)?.digest, phone.api.get_feed(&feed)?.digest);
    Ok(())
}

#[test]
fn reconnecting_2000_unchanged_feeds_costs_at_most_64_bytes_a_feed() -> Result<()> {
    const FEED_COUNT: u64 = 2000;
    const RECONNECT_COUNT: usize = 10;
    let harness = create_harness()?;
    let network = harness.start_network(3)?;
    let phone = harness.start_person("Wu Lin", Some(&network))?;
    (0..FEED_COUNT).try_for_each(|_| phone.api.create_feed("Garden", false).map(drop))?;
    harness.wait_until_saved(&phone, CONVERGENCE_TIMEOUT)?;
    let wait_for_current_byte_count = || {
        harness.wait_for_value("the device is current", CONVERGENCE_TIMEOUT, || {
            let status = phone.api.get_status()?;
            Ok(status.is_current.then_some(status.bytes_sent + status.bytes_received))
        })
    };
    wait_for_current_byte_count()?;
    let mut byte_counts = Vec::new();
    for _ in 0..RECONNECT_COUNT {
        phone.api.set_online(false)?;
        let status = phone.api.get_status()?;
        phone.api.set_online(true)?;
        byte_counts.push(wait_for_current_byte_count()? - status.bytes_sent - status.bytes_received);
    }
    byte_counts.sort_unstable();
    eprintln!("{} bytes a feed, handshake included", byte_counts[0] as f64 / FEED_COUNT as f64);
    // If the relay answers a few milliseconds late, the first flight is repeated on QUIC, on TCP and to another relay.
    // That only adds bytes, so the smallest count is the cost without a race. `tangle-device` checks a single reconnect.
    assert!(byte_counts[0] <= 64 * FEED_COUNT, "{byte_counts:?} bytes");
    Ok(())
}
