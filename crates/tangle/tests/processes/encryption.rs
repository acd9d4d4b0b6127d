//! What relays and export files contain, and who reads the history while all other devices are off.

use std::path::Path;

use serde_json::{Value, json};
use tangle_harness::{Device, Harness, Result};

use crate::support::{CONVERGENCE_TIMEOUT, create_harness};

const FEED_NAME: &str = "Tenants of Jianghan Road";
const TEXTS: [&str; 3] = ["the gate code is 7731", "the meeting is on Thursday", "the treasurer has the receipts"];
const DRAFT: &str = "the gate code is unknown";
const PUBLIC_TEXT: &str = "the water is off until noon";

fn contains_text(path: &Path, text: &str) -> bool {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| contains_text(&entry.path(), text)),
        Err(_) => std::fs::read(path).unwrap().windows(text.len()).any(|window| window == text.as_bytes()),
    }
}

/// Starts `device`, checks that it reads the name and all texts of `feed`, and stops it.
fn read_history(harness: &Harness, device: &mut Device, feed: &str) -> Result<()> {
    device.start()?;
    harness.wait_until_saved(device, CONVERGENCE_TIMEOUT)?;
    let posts = harness.wait_until_converged(feed, &[device], CONVERGENCE_TIMEOUT)?;
    assert_eq!(Vec::from_iter(posts.iter().map(|post| post.text.clone().unwrap())), TEXTS);
    assert_eq!(device.api.get::<Value>(&format!("/v1/feeds/{feed}"))?["name"], FEED_NAME);
    device.process.terminate()
}

#[test]
fn relays_and_exports_have_no_text_and_newcomers_read_the_history_alone() -> Result<()> {
    let harness = create_harness()?;
    let mut network = harness.start_network(3)?;
    let [mut owner, mut member, mut removed] =
        ["Wu Lin", "Zhao Min", "Li Na"].map(|name| harness.start_person(name, Some(&network)).unwrap());
    let feed = owner.api.create_feed(FEED_NAME, false)?;
    owner.api.publish_saved(&owner.api.create_feed("Notices", true)?, PUBLIC_TEXT)?;
    let invite = owner.run_json(&["feed", "invite", &feed])?;
    removed.run_json(&["feed", "join", invite["ticket"].as_str().unwrap()])?;
    member.api.follow_feed(&feed)?;
    harness.wait_until_saved(&member, CONVERGENCE_TIMEOUT)?;
    let mut lost_laptop = harness.link_device("lost laptop", &owner, "standard")?;
    for device in [&mut member, &mut removed, &mut lost_laptop] {
        device.process.terminate()?;
    }

    let draft = owner.api.publish(&feed, DRAFT)?;
    owner.api.revoke_members(&feed, &[&removed.account.identity])?;
    owner.api.publish(&feed, TEXTS[1])?;
    owner.api.revoke_device(&lost_laptop.account.key)?;
    owner.api.publish(&feed, TEXTS[2])?;
    owner.api.call::<Value>("PATCH", &format!("/v1/posts/{}", draft.id), json!({ "text": TEXTS[0] }))?;
    owner.api.grant_role(&feed, &[&member.account.identity], "reader")?;
    let export = harness.allocate_path("export");
    owner.run_json(&["export", export.to_str().unwrap()])?;
    harness.wait_until_saved(&owner, CONVERGENCE_TIMEOUT)?;
    owner.process.terminate()?;

    // The member's phone pairs a laptop before it has any post of the feed, and then reads the export without a relay.
    member.start_with(&["--offline"])?;
    let mut laptop = harness.link_device("laptop", &member, "standard")?;
    laptop.process.terminate()?;
    member.run_json(&["import", export.to_str().unwrap()])?;
    assert_eq!(Vec::from_iter(member.api.list_posts(&feed)?.into_iter().map(|post| post.text.unwrap())), TEXTS);
    member.process.terminate()?;
    read_history(&harness, &mut laptop, &feed)?;
    for person in [&owner, &member] {
        let mut recovered = harness.create_device("recovered");
        recovered
            .init(&["--recover", "--network", &network.ticket], person.account.recovery_phrase.as_deref().unwrap())?;
        read_history(&harness, &mut recovered, &feed)?;
    }

    for relay in &mut network.relays {
        relay.process.terminate()?;
        assert!(contains_text(&relay.data_directory, PUBLIC_TEXT));
        for text in TEXTS.into_iter().chain([FEED_NAME, DRAFT]) {
            assert!(!contains_text(&relay.data_directory, text) && !contains_text(&export, text), "{text}");
            assert!(!relay.process.read_log()?.contains(text), "{text}");
        }
    }
    Ok(())
}
