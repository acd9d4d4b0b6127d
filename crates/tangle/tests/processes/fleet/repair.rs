//! Empty, old, damaged and full disks.

use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use tangle_core::encode_posts;
use tangle_harness::{Invocation, Result};
use tangle_sync::{ControlMessage, Frame};

use super::{REPAIR_TIMEOUT, Scenario};
use crate::modified_client::connection::Connection;
use crate::modified_client::{collect_receipts, copy_credentials, find_post, sign_child};
use crate::support::{assert_contains, collect_ids, create_harness};

const POST_TEXT: &[u8] = b"a post that the relays must keep";

#[test]
fn wiping_every_relay_in_turn_loses_nothing_with_no_device_online() -> Result<()> {
    let mut scenario = Scenario::start(5)?;
    let feeds = scenario.create_public_feeds(10, 100)?;
    scenario.stop_devices();
    for index in 0..5 {
        scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
        scenario.fleet.network.relays[index].wipe()?;
        scenario.fleet.network.relays[index].start()?;
    }
    scenario.assert_readable(&feeds).map(drop)
}

#[test]
fn status_and_metrics_count_the_feeds_that_are_short_of_copies() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    scenario.stop_devices();
    let status = scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    let tangle_count = status["relays"][0]["status"]["tangle_count"].as_u64().unwrap();
    assert!(tangle_count >= 5, "{status}");
    scenario.fleet.network.relays[2].wipe()?;
    scenario.wait_until("every tangle is short", || {
        Ok(scenario.sum_metric("under_replicated_tangles")? == 2 * tangle_count)
    })?;
    let status = scenario.fleet.run_network_command(&["status"])?;
    assert_eq!(
        (&status["under_replicated_count"], &status["is_fully_replicated"]),
        (&tangle_count.into(), &false.into())
    );
    assert!(scenario.fleet.run_network_command(&["status", "--wait", "100ms"]).is_err());
    scenario.fleet.network.relays[2].start()?;
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    assert_eq!(scenario.fleet.network.relays[2].read_metric("tangles")?, tangle_count);
    Ok(())
}

#[test]
fn relays_with_old_or_empty_disks_call_nothing_current_until_they_have_caught_up() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    let mut feeds = scenario.create_public_feeds(1, 10)?;
    let backup = scenario.fleet.harness.allocate_path("backup");
    scenario.wait_until("relay 0 has the posts", || {
        let relays = &scenario.fleet.network.relays;
        Ok(relays[0].read_metric("committed_posts_total")? * 3 == scenario.sum_metric("committed_posts_total")?)
    })?;
    let invocation =
        Invocation::new(["relay", "backup", "--data-dir"])
            .with_arguments([&scenario.fleet.network.relays[0].data_directory]);
    scenario
        .fleet
        .harness
        .run_command(invocation.with_arguments([Path::new("--output-dir"), &backup]))?
        .into_stdout()?;
    scenario.fleet.network.relays[0].wipe()?;
    let (feed, ids) = &mut feeds[0];
    ids.insert(scenario.owner.api.publish_saved(feed, "not in the backup")?.id);
    scenario.stop_devices();

    let relays = &mut scenario.fleet.network.relays;
    relays[1].wipe()?;
    relays[2].process.kill();
    std::fs::rename(backup, &relays[0].data_directory)?;
    relays[0].start()?;
    relays[1].start()?;
    // The two cannot know that the follower's key is not revoked. Its own posts get saved, so it has had every answer.
    let follower = scenario.fleet.harness.start_person("Li Na", Some(&scenario.fleet.network))?;
    follower.api.follow_feed(&feeds[0].0)?;
    scenario.fleet.harness.wait_until_saved(&follower, REPAIR_TIMEOUT)?;
    let feed = follower.api.get_feed(&feeds[0].0)?;
    assert_eq!((feed.is_current, feed.post_count), (false, 0));

    scenario.fleet.network.relays[2].start()?;
    scenario.wait_until("the feed is current", || Ok(follower.api.get_feed(&feeds[0].0)?.is_current))?;
    assert_eq!(follower.api.get_feed(&feeds[0].0)?.post_count, 11);
    Ok(())
}

#[test]
fn a_follower_with_the_last_copy_uploads_it_again() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    let feeds = scenario.create_public_feeds(1, 300)?;
    let mut follower = scenario.assert_readable(&feeds)?;
    scenario.stop_devices();
    follower.process.kill();
    scenario.fleet.network.relays.iter_mut().try_for_each(|relay| relay.wipe())?;
    scenario.fleet.network.start_relays()?;
    follower.start()?;
    scenario.assert_readable(&feeds).map(drop)
}

/// Changes one byte in the middle of the stored posts, and returns the number of posts that it found.
fn damage_one_post(directory: &Path) -> Result<usize> {
    let path = std::fs::read_dir(directory)?.flatten().map(|entry| entry.path());
    let path = path.filter(|path| path.extension().is_some_and(|extension| extension == "log")).min().unwrap();
    let mut bytes = std::fs::read(&path)?;
    let offsets: Vec<_> = (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(POST_TEXT)).collect();
    bytes[offsets[offsets.len() / 2]] ^= 1;
    std::fs::write(path, bytes)?;
    Ok(offsets.len())
}

#[test]
fn a_damaged_record_is_found_and_fetched_again() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    let feeds = scenario.create_public_feeds(1, 200)?;
    scenario.stop_devices();
    scenario.wait_until("all relays have the posts", || {
        Ok(scenario.fleet.network.relays[0].read_metric("committed_posts_total")? * 3
            == scenario.sum_metric("committed_posts_total")?)
    })?;
    let relay = &mut scenario.fleet.network.relays[0];
    relay.process.terminate()?;
    assert_eq!(damage_one_post(&relay.data_directory)?, 200);
    let check = Invocation::new(["relay", "check", "--data-dir"]).with_arguments([&relay.data_directory]);
    let output = scenario.fleet.harness.run_command(check.clone())?;
    assert_eq!(output.status.code(), Some(1));
    assert_contains(&output.stderr, "damaged");

    // No device reads the feed, so the relay must find the record by itself.
    relay.start()?;
    scenario.wait_until("the damage is found", || Ok(scenario.sum_metric("damaged_records_total")? > 0))?;
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    scenario.fleet.network.relays[1..].iter_mut().try_for_each(|relay| relay.wipe())?;
    scenario.assert_readable(&feeds)?;
    scenario.fleet.network.relays[0].process.terminate()?;
    scenario.fleet.harness.run_command(check)?.into_stdout().map(drop)
}

impl Scenario {
    /// With SIGXFSZ ignored, a write past the file size limit fails like one to a full disk.
    pub(super) fn start_with_limited_disks(relay_count: usize) -> Result<Self> {
        let mut fleet = create_harness()?.create_fleet(relay_count)?;
        for relay in &mut fleet.network.relays {
            relay.process.invocation.prefix = ["sh", "-c", "trap '' XFSZ; exec \"$@\"", "sh"].map(String::from).into();
        }
        Self::start_on(fleet)
    }

    pub(super) fn set_file_size_limit(&self, index: usize, byte_count: Option<u64>) {
        let pid = rustix::process::Pid::from_raw(self.fleet.network.relays[index].process.get_pid().unwrap() as i32);
        let limit = rustix::process::Rlimit { current: byte_count, maximum: None };
        rustix::process::prlimit(Some(pid.unwrap()), rustix::process::Resource::Fsize, limit).unwrap();
    }
}

#[test]
fn a_full_disk_gives_no_receipt_and_loses_nothing() -> Result<()> {
    let mut scenario = Scenario::start_with_limited_disks(3)?;
    let mut feeds = scenario.create_public_feeds(1, 1000)?;
    let (feed, ids) = &mut feeds[0];
    // The limit is below the size of the store, and above that of the process's log.
    scenario.set_file_size_limit(0, Some(30_000));
    ids.insert(scenario.owner.api.publish_saved(feed, "saved by the other two")?.id);
    scenario.set_file_size_limit(1, Some(30_000));
    let unsaved = scenario.owner.api.publish(feed, "stored by one relay")?.id;
    for relay in &scenario.fleet.network.relays[..2] {
        scenario.wait_until("the relay is not ready", || {
            Ok(relay.get_endpoint("/readyz")?.body.contains("cannot be written"))
        })?;
        scenario.wait_until("the error is logged", || {
            Ok(relay.process.read_log()?.contains("cannot write to the store"))
        })?;
    }
    scenario
        .wait_until("the post has one receipt", || Ok(scenario.owner.api.get_post(&unsaved)?["receipt_count"] != 0))?;
    let failure_count = scenario.sum_metric("write_failures_total")?;
    scenario.wait_until("the relays have retried", || {
        Ok(scenario.sum_metric("write_failures_total")? >= failure_count + 4)
    })?;
    assert!(!scenario.owner.api.is_saved(&unsaved)?);

    (0..2).for_each(|index| scenario.set_file_size_limit(index, None));
    scenario.wait_until_saved()?;
    ids.insert(unsaved);
    scenario.stop_devices();
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    scenario.fleet.network.relays[1..].iter_mut().try_for_each(|relay| relay.wipe())?;
    scenario.fleet.network.relays[0].start()?;
    scenario.assert_readable(&feeds).map(drop)
}

/// ```text
/// base ── parent ── child      `child` is uploaded first, with `base`'s receipt as the sign that relays have answered
/// ```
#[test]
fn a_post_gets_no_receipt_until_its_ancestors_are_stored() -> Result<()> {
    let scenario = Scenario::start(3)?;
    let (relay, feed) = (scenario.get_endpoint(0), scenario.feed.parse().unwrap());
    let base_id = scenario.owner.api.publish_saved(&scenario.feed, "base")?.id;
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    let credentials = copy_credentials(&scenario.owner, &relay)?;
    let mut connection = Connection::open(&relay, &credentials);
    let posts = connection.download(feed);
    let base = find_post(&posts, &base_id);
    let parent = sign_child(base, base.id(), &credentials);
    let child = sign_child(base, parent.id(), &credentials);

    assert!(connection.upload(feed, encode_posts(std::slice::from_ref(&child))));
    assert!(scenario.sum_metric("held_bytes")? > 0);
    assert_eq!(collect_receipts(&connection, feed, &[child.id()], base.id()), [base.id()].into());
    let mut connection = Connection::open(&relay, &credentials);
    assert!(connection.upload(feed, encode_posts(&[parent])));
    assert!(collect_receipts(&connection, feed, &[], child.id()).contains(&child.id()));
    Ok(())
}

#[test]
fn a_mailbox_message_survives_wiping_every_relay_in_turn() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    let credentials = copy_credentials(&scenario.owner, &scenario.get_endpoint(0))?;
    scenario.stop_devices();
    let (mailbox, expected) = ([7; 32], Bytes::from_static(b"a request to join"));
    let message = expected.clone();
    let connection = Connection::open(&scenario.get_endpoint(0), &credentials);
    connection.send_control(ControlMessage::MailboxPut { mailbox, message });
    for index in 0..3 {
        scenario.wait_until("each relay has the message", || {
            let mut relays = scenario.fleet.network.relays.iter();
            relays.try_fold(true, |has_all, relay| Ok(has_all && relay.read_metric("mailbox_bytes")? > 0))
        })?;
        scenario.fleet.network.relays[index].wipe()?;
        scenario.fleet.network.relays[index].start()?;
    }
    let connection = Connection::open(&scenario.get_endpoint(0), &credentials);
    connection.send_control(ControlMessage::MailboxWatch { mailbox });
    let read_message = |frame| match frame {
        Frame::Control(ControlMessage::MailboxMessage { message, .. }) => Some(message),
        _ => None,
    };
    assert_eq!(connection.wait_for_frame(read_message), Some(expected));
    Ok(())
}

#[test]
fn relays_whose_directories_were_deleted_give_no_receipt() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    for relay in &scenario.fleet.network.relays {
        // The removal fails if the relay creates a file meanwhile.
        scenario
            .wait_until("the directory is deleted", || Ok(std::fs::remove_dir_all(&relay.data_directory).is_ok()))?;
    }
    let id = scenario.owner.api.publish(&scenario.feed, "after the deletion")?.id;
    scenario.wait_until("a commit fails", || Ok(scenario.sum_metric("write_failures_total")? >= 3))?;
    assert_eq!(scenario.owner.api.get_status()?.unsaved_count, 1);
    let status = scenario.fleet.run_network_command(&["status"])?;
    assert_eq!(status["is_fully_replicated"], false);
    assert!(
        status["relays"].as_array().unwrap().iter().any(|relay| relay["status"]["is_writable"] == false),
        "{status}"
    );

    scenario.fleet.network.relays.iter_mut().for_each(|relay| relay.process.kill());
    scenario.fleet.network.start_relays()?;
    scenario.wait_until("the member has the post", || {
        Ok(collect_ids(&scenario.member.api.list_posts(&scenario.feed)?).contains(&id))
    })?;
    scenario.wait_until_saved()
}

#[test]
fn backup_and_check_name_a_zeroed_block() -> Result<()> {
    let scenario = Scenario::start(3)?;
    scenario.create_public_feeds(4, 100)?;
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    let (harness, directory) = (&scenario.fleet.harness, &scenario.fleet.network.relays[0].data_directory);
    let (segment, backup) = (directory.join("00000001.log"), harness.allocate_path("backup"));
    let offset = std::fs::read(&segment)?.windows(POST_TEXT.len()).position(|window| window == POST_TEXT).unwrap();
    std::fs::OpenOptions::new().write(true).open(segment)?.write_all_at(&[0; 4096], offset as u64)?;

    let back_up = Invocation::new(["relay", "backup", "--output-dir"]).with_arguments([
        &backup,
        Path::new("--data-dir"),
        directory,
    ]);
    for invocation in [back_up, Invocation::new(["relay", "check", "--data-dir"]).with_arguments([&backup])] {
        assert_contains(
            &harness.run_command(invocation)?.into_stdout().unwrap_err().to_string(),
            "the store is damaged",
        );
    }
    Ok(())
}
