//! What a device keeps across crashes, and what it takes from archives.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use tangle_core::SecretKey;

use super::{Scenario, User, read_final_states};
use crate::correctness::chaos::disk_faults::{FsyncStall, flip_bit_before, limit_file_size, run_with_failing_reads};
use crate::correctness::check::record::{Operation, abbreviate_id};
use crate::correctness::recording::{ArchiveDamage, Forgery, find_body, get_unix_time_us};

const BATCH_POST_COUNT: usize = 300;
/// Less than a stored post takes.
const MIN_POST_SIZE: u64 = 100;
const KILLED_BATCH_COUNT: usize = 5;
const TORN_BATCH_COUNT: usize = 3;
/// About the time that a batch takes.
const MAX_KILL_DELAY: Duration = Duration::from_millis(40);
const STALL_DURATION: Duration = Duration::from_secs(1);
/// More than a device reads while it starts.
const FAILING_READ_COUNT: usize = 16;
/// Reaches from a text back over its signature and header.
const MAX_DAMAGE_DISTANCE: usize = 150;
const DAMAGED_ARCHIVE_COUNT: usize = 8;
/// The length and checksum of an archive's last, empty record.
const END_MARK_LENGTH: usize = 36;

/// Publishes a batch, kills the daemon `delay` after the start of the call, and reads what it has kept.
fn interrupt_batch(author: &mut User, feed: &str, delay: Duration) -> Result<()> {
    std::thread::scope(|scope| {
        // The outcome may be unknown, and the history then says so.
        scope.spawn(|| drop(author.client.publish_batch(feed, BATCH_POST_COUNT)));
        std::thread::sleep(delay);
        author.device.process.kill();
    });
    author.restart_with(&[])?;
    author.client.read_timeline(feed, false)
}

fn read_largest_file_size(author: &User) -> Result<u64> {
    let entries = std::fs::read_dir(author.device.data_directory.join("store"))?;
    Ok(entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).max().unwrap_or_default())
}

/// Batches are interrupted by SIGKILL and by a disk that fills within their write. Then `fsync` stalls.
pub fn run_batches(scenario: &mut Scenario) -> Result<()> {
    let mut author = scenario.start_person("author")?;
    for _ in 0..KILLED_BATCH_COUNT {
        let feed = scenario.create_feed(&mut author)?;
        interrupt_batch(&mut author, &feed, scenario.rng.random_range(Duration::ZERO..MAX_KILL_DELAY))?;
    }
    for _ in 0..TORN_BATCH_COUNT {
        let feed = scenario.create_feed(&mut author)?;
        let free_bytes = scenario.rng.random_range(0..MIN_POST_SIZE * BATCH_POST_COUNT as u64 / 2);
        limit_file_size(&author.device.process, Some(read_largest_file_size(&author)? + free_bytes))?;
        interrupt_batch(&mut author, &feed, 10 * MAX_KILL_DELAY)?;
    }

    let feed = scenario.create_feed(&mut author)?;
    let stall = FsyncStall::start(&scenario.fleet.harness, &author.device.process)?;
    let (start_us, name) = (get_unix_time_us(), author.device.name.clone());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(STALL_DURATION);
            scenario.recorder.record(&name, start_us, Operation::StorageUnavailable);
            drop(stall);
        });
        std::thread::sleep(STALL_DURATION / 10);
        author.client.publish_post(&feed, None)
    })?;
    scenario.wait_until_replicated(&[&author])?;
    read_final_states(&mut [&mut author])
}

/// While a member's disk is full, it is sent the parent of a held post, a grant that removes a label, a deletion and a
/// post. It is then killed.
pub fn run_full_disk(scenario: &mut Scenario) -> Result<()> {
    let mut owner = scenario.start_person("owner")?;
    let feed = scenario.create_feed(&mut owner)?;
    let mut member = scenario.add_writer(&mut owner, &feed, "member", true)?;
    let mut writer = scenario.add_writer(&mut owner, &feed, "writer", false)?;
    writer.device.api.set_online(false)?;
    writer.client.publish_post(&feed, None)?;
    owner.device.api.revoke_members(&feed, &[writer.get_identity()])?;
    writer.device.api.set_online(true)?;
    if owner.device.api.get_feed(&feed)?.extra["format"] == 1 {
        scenario.wait_until_converged(&[&writer, &owner, &member])?;
    } else {
        // A removed member gets only the past of its revocation, which lacks the dense post of the removal.
        let has_late_post = || Ok(owner.device.api.get_feed(&feed)?.post_count == 2);
        scenario.fleet.harness.wait_until("the owner has the writer's post", super::STEP_TIMEOUT, has_late_post)?;
        let is_removed = || Ok(writer.device.api.get_feed(&feed)?.extra["is_removed"] == true);
        scenario.fleet.harness.wait_until("the writer has its revocation", super::STEP_TIMEOUT, is_removed)?;
        scenario.wait_until_converged(&[&owner, &member])?;
    }
    member.read_timelines()?;
    member.device.api.set_online(false)?;
    owner.client.publish_batch(&feed, 2)?;
    member.client.import_newest_post(&mut owner.client, &feed, None)?;

    limit_file_size(&member.device.process, Some(0))?;
    member.device.api.set_online(true)?;
    let contact = writer.device.api.get_status()?.contact;
    owner.client.grant_role(&feed, (writer.get_identity(), &contact), "writer", true)?;
    owner.client.delete_newest_post()?;
    scenario.publish_saved(&mut owner, &feed)?;
    std::thread::sleep(STALL_DURATION);
    // The device may refuse to answer, but must not answer from what its disk lacks.
    let _ = member.read_timelines();
    let _ = member.client.poll_watched_posts(&mut scenario.rng);
    member.restart_with(&["--offline"])?;
    member.read_timelines()?;
    member.device.api.set_online(true)?;
    scenario.observe_convergence(&mut [&mut owner, &mut member, &mut writer])?;
    read_final_states(&mut [&mut owner, &mut member, &mut writer])
}

/// An offline member imports damaged archives, forged posts, and a post without its ancestors, and is then killed.
pub fn run_archives(scenario: &mut Scenario) -> Result<()> {
    let mut owner = scenario.start_person("owner")?;
    let feed = scenario.create_feed(&mut owner)?;
    let mut member = scenario.add_writer(&mut owner, &feed, "member", true)?;
    member.restart_with(&["--offline"])?;
    // In post format 2 no message is an ancestor, but the author's name is.
    owner.device.api.call::<serde_json::Value>("PUT", "/v1/profile", serde_json::json!({ "name": "renamed" }))?;
    owner.client.publish_batch(&feed, 3)?;

    // This archive has several records, because it also has the owner's other feeds.
    let archive = owner.device.api.get_bytes("/v1/export")?;
    let mut offsets: Vec<_> = (0..DAMAGED_ARCHIVE_COUNT).map(|_| scenario.rng.random_range(0..archive.len())).collect();
    offsets.extend([archive.len() - END_MARK_LENGTH, archive.len() - 1]);
    for offset in offsets {
        member.client.import_damaged_archive(&archive, ArchiveDamage::FlippedBit { offset })?;
        member.client.import_damaged_archive(&archive, ArchiveDamage::Truncation { length: offset })?;
    }

    let stranger = Box::new(SecretKey::from_bytes(scenario.rng.random()));
    for forgery in [None, Some(Forgery::Child(stranger)), Some(Forgery::ChangedBody)] {
        member.client.import_newest_post(&mut owner.client, &feed, forgery)?;
    }
    member.restart_with(&["--offline"])?;
    member.client.poll_watched_posts(&mut scenario.rng)?;
    member.read_timelines()?;
    member.device.api.set_online(true)?;
    scenario.observe_convergence(&mut [&mut owner, &mut member])?;
    member.client.poll_watched_posts(&mut scenario.rng)?;
    member.client.import_newest_post(&mut owner.client, &feed, Some(Forgery::ChangedBody))?;
    read_final_states(&mut [&mut owner, &mut member])
}

/// An author has unsaved posts. Commands then run on its data directory while one or two of their reads fail.
pub fn run_read_errors(scenario: &mut Scenario) -> Result<()> {
    let mut author = scenario.start_person("author")?;
    let feed = scenario.create_feed(&mut author)?;
    author.restart_with(&["--offline"])?;
    let start_us = get_unix_time_us();
    (0..4).try_for_each(|_| author.client.publish_batch(&feed, BATCH_POST_COUNT))?;
    for first_read in 1..=FAILING_READ_COUNT {
        author.client.publish_post(&feed, None)?;
        author.device.process.kill();
        let reads = first_read..=first_read + scenario.rng.random_range(0..=1);
        run_with_failing_reads(&scenario.fleet.harness, &author.device, reads, &["--offline", "log", &feed])?;
        author.restart_with(&["--offline"])?;
        author.client.poll_watched_posts(&mut scenario.rng)?;
    }
    author.read_timelines()?;
    scenario.recorder.record("", start_us, Operation::StorageUnavailable);
    author.device.api.set_online(true)?;
    scenario.observe_convergence(&mut [&mut author])?;
    read_final_states(&mut [&mut author])
}

/// An offline author writes on a saved post, and a bit of that post's record flips.
pub fn run_damage(scenario: &mut Scenario) -> Result<()> {
    let mut author = scenario.start_person("author")?;
    let feed = scenario.create_feed(&mut author)?;
    scenario.publish_saved(&mut author, &feed)?;
    let parent_id = abbreviate_id(author.device.api.list_posts(&feed)?.pop().context("the feed has no post")?.id);
    let export = author.device.api.get_bytes("/v1/export")?;
    let parent_body = find_body(&export, &parent_id).context("the export lacks the parent's body")?;
    author.restart_with(&["--offline"])?;
    (0..4).try_for_each(|_| author.client.publish_batch(&feed, 25))?;
    author.client.read_events(true)?;

    author.device.process.kill();
    let distance = scenario.rng.random_range(0..MAX_DAMAGE_DISTANCE);
    scenario.record_fault(&format!("flip a bit {distance} bytes before the body of post {parent_id}"));
    flip_bit_before(&author.device, &parent_body, distance)?;
    author.restart_with(&[])?;
    // The read that finds the damage may fail, and the descendants are held until the repair.
    let _ = author.device.api.list_posts(&feed);
    scenario.observe_convergence(&mut [&mut author])?;
    scenario.publish_saved(&mut author, &feed)?;
    read_final_states(&mut [&mut author])
}
