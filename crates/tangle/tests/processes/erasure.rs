//! Erased text leaves every file and does not return, and a thief's deletions can be undone.
//!
//! The feeds are public, so that their texts can be searched for in the files.

use std::path::Path;
use std::time::Duration;

use serde_json::{Value, json};
use tangle_harness::{Device, Result, has_text_on_disk};

use crate::support::*;

const SECRET: &str = "420102199001011234";
/// The promised time within which a member's device removes the bytes.
const ERASURE_TIMEOUT: Duration = Duration::from_secs(60);

fn start_public_feed() -> Result<FeedFixture> {
    let mut fixture = FeedFixture::start(3)?;
    fixture.feed = fixture.phone.api.create_feed("Notices", true)?;
    fixture.phone.api.add_member(&fixture.feed, &fixture.member_phone.api, "writer")?;
    fixture.wait_until_converged()?;
    Ok(fixture)
}

fn wait_until_erased(fixture: &FeedFixture, path: &Path) -> Result<()> {
    let description = format!("the text leaves {}", path.display());
    fixture.harness.wait_until(&description, ERASURE_TIMEOUT, || Ok(!has_text_on_disk(path, SECRET)))
}

fn wait_for_state(fixture: &FeedFixture, device: &Device, id: &str, state: &str) -> Result<()> {
    fixture.harness.wait_until(state, CONVERGENCE_TIMEOUT, || Ok(device.api.get_post(id)?["state"] == state))
}

#[test]
fn erased_text_leaves_every_file_and_returns_from_no_relay_export_or_absent_device() -> Result<()> {
    let mut fixture = start_public_feed()?;
    let id = fixture.phone.api.publish_saved(&fixture.feed, &format!("ID number {SECRET}"))?.id;
    fixture.phone.run_json(&["edit", &id, &format!("My ID number is {SECRET}")])?;
    fixture.wait_until_converged()?;
    let copies = tempfile::tempdir()?;
    let (old_export, relay_backup) = (copies.path().join("old.tangle"), copies.path().join("relay"));
    fixture.member_phone.run_json(&["export", old_export.to_str().unwrap(), "--feed", "Notices"])?;
    let relay = &mut fixture.network.relays[0];
    fixture.harness.wait_until("the relay has the text", CONVERGENCE_TIMEOUT, || {
        Ok(has_text_on_disk(&relay.data_directory, SECRET))
    })?;
    relay.process.terminate()?;
    copy_directory(&relay.data_directory, &relay_backup);
    relay.start()?;
    fixture.member_phone.process.terminate()?;
    assert!(has_text_on_disk(&old_export, SECRET) && has_text_on_disk(&fixture.member_phone.data_directory, SECRET));

    let output = fixture.phone.run_command(&["delete", &id])?.into_stdout()?;
    assert_contains(&output, "The relays keep a copy for --undo for 7 days");
    assert_contains(&output, "Export files and backups from before now still contain it");
    fixture.harness.wait_until_saved(&fixture.phone, CONVERGENCE_TIMEOUT)?;
    wait_until_erased(&fixture, &fixture.phone.data_directory)?;

    let relay = &mut fixture.network.relays[0];
    relay.wipe()?;
    copy_directory(&relay_backup, &relay.data_directory);
    relay.start()?;
    fixture.member_phone.start()?;
    wait_until_erased(&fixture, &fixture.member_phone.data_directory)?;
    let newcomer = fixture.harness.start_person("Chen Jie", Some(&fixture.network))?;
    newcomer.api.follow_feed(&fixture.feed)?;
    for device in [&newcomer, &fixture.phone, &fixture.member_phone] {
        wait_for_state(&fixture, device, &id, "deleted")?;
        device.run_json(&["import", old_export.to_str().unwrap()])?;
        assert!(!has_text_on_disk(&device.data_directory, SECRET), "{}", device.name);
    }
    wait_for_state(&fixture, &fixture.laptop, &id, "deleted")?;
    let new_export = fixture.harness.allocate_path("new.tangle");
    fixture.laptop.run_json(&["export", new_export.to_str().unwrap()])?;
    assert!(has_text_on_disk(&fixture.laptop.data_directory, SECRET) && !has_text_on_disk(&new_export, SECRET));

    fixture.laptop.run_json(&["storage", "--retention", "1s"])?;
    // The laptop's period starts once its user has seen the deletion.
    fixture.laptop.run_command(&["log", "Notices"])?.into_stdout()?;
    for relay in &mut fixture.network.relays {
        assert!(has_text_on_disk(&relay.data_directory, SECRET));
        relay.configure("[limits]\nretention_seconds = 1")?;
        relay.start()?;
    }
    let devices =
        [&newcomer, &fixture.phone, &fixture.laptop, &fixture.member_phone].map(|device| &device.data_directory);
    let mut directories = fixture.network.relays.iter().map(|relay| &relay.data_directory).chain(devices);
    directories.try_for_each(|directory| wait_until_erased(&fixture, directory))
}

#[test]
fn an_admin_removes_a_post_and_brings_it_back() -> Result<()> {
    let mut fixture = start_public_feed()?;
    let id = fixture.member_phone.api.publish_saved(&fixture.feed, SECRET)?.id;
    fixture.wait_until_converged()?;
    fixture.phone.process.terminate()?;
    let removal = fixture.phone.run_json(&["remove", &id])?;
    assert_eq!(removal["remaining_copies"][0], json!({"holder": "relays", "retention_s": 604_800}));
    assert!(!has_text_on_disk(&fixture.phone.data_directory, SECRET));
    wait_for_state(&fixture, &fixture.member_phone, &id, "removed")?;
    wait_until_erased(&fixture, &fixture.laptop.data_directory)?;

    assert_eq!(fixture.phone.run_json(&["remove", &id, "--undo"])?["text"], SECRET);
    [&fixture.laptop, &fixture.member_phone]
        .iter()
        .try_for_each(|device| wait_for_state(&fixture, device, &id, "original"))
}

/// The thief has the person's only remaining device, so the texts come from the homes.
#[test]
fn one_command_restores_5000_posts_that_a_thief_deleted() -> Result<()> {
    const LONG_TIMEOUT: Duration = Duration::from_secs(120);
    let mut fixture = FeedFixture::start(3)?;
    let (texts, mut ids) = (Vec::from_iter((0..5000).map(|index| format!("post {index}"))), Vec::new());
    for texts in texts.chunks(1000) {
        ids.extend(fixture.phone.api.publish_batch(&fixture.feed, texts)?);
    }
    fixture.harness.wait_until_saved(&fixture.phone, LONG_TIMEOUT)?;
    fixture.wait_until_converged()?;
    fixture.phone.process.kill();

    let thief = &fixture.laptop.api;
    thief.call::<Value>("PATCH", &format!("/v1/posts/{}", ids[0]), json!({"text": "forged"}))?;
    std::thread::scope(|scope| {
        for ids in ids.chunks(625) {
            scope.spawn(move || {
                ids.iter().for_each(|id| {
                    drop(thief.call::<Value>("DELETE", &format!("/v1/posts/{id}"), Value::Null).unwrap())
                })
            });
        }
    });
    let list_texts = |device: &Device| {
        Result::Ok(Vec::from_iter(
            device.api.list_posts(&fixture.feed)?.into_iter().map(|post| post.text.unwrap_or_default()),
        ))
    };
    fixture
        .harness
        .wait_until("all posts are deleted", LONG_TIMEOUT, || Ok(list_texts(&fixture.member_phone)? == [""; 5000]))?;

    let mut new_phone = fixture.harness.create_device("new phone");
    new_phone.init(
        &["--recover", "--network", &fixture.network.ticket],
        fixture.phone.account.recovery_phrase.as_ref().unwrap(),
    )?;
    new_phone.run_json(&["sync"])?;
    let output = new_phone.run_command(&["undo", "--yes"])?.into_stdout()?;
    assert!(
        output.trim_end().ends_with("Undid 5,001 changes.") || output.trim_end().ends_with("Undid 5001 changes."),
        "{}",
        &output[output.len().saturating_sub(400)..]
    );
    fixture.harness.wait_until("all posts are back", LONG_TIMEOUT, || Ok(list_texts(&fixture.member_phone)? == texts))
}
