//! Edits, deletions and hiding.

use serde_json::{Value, json};
use tangle_harness::{Device, Result};

use crate::support::{FeedFixture, assert_contains};

use super::events::receive_events;
use super::{assert_problem, list_texts, send_json, start_owner};

#[test]
fn no_route_returns_deleted_text() -> Result<()> {
    let (_harness, mut owner, feed) = start_owner()?;
    let id = owner.api.publish(&feed, "secret 1")?.id;
    let path = format!("/v1/posts/{id}");
    let live_stream = owner.api.open_events(Some("now"))?;
    let edited: Value = owner.api.call("PATCH", &path, json!({"text": "secret 2"}))?;
    assert_eq!((&edited["state"], &edited["text"]), (&json!("edited"), &json!("secret 2")));
    let update = receive_events(&live_stream, 1)?.remove(0);
    assert!(update.name == "post_update" && update.data.contains("secret 2"), "{update:?}");
    assert_eq!(owner.api.call::<Value>("DELETE", &path, Value::Null)?["state"], "deleted");
    assert_problem(send_json(&owner.api, "PATCH", &path, json!({"text": "again"}))?, 409);

    for _ in 0..2 {
        let neighborhood: Value = owner.api.get(&format!("{path}/neighborhood"))?;
        let neighbors = neighborhood["posts"].as_array().unwrap();
        // The feed's first epoch and its name, the edit and the deletion.
        assert_eq!(neighbors.iter().filter(|post| post["kind"] == "merge").count(), 4);
        let mut outputs = vec![neighborhood.to_string(), owner.api.get::<Value>("/v1/feeds/Garden/posts")?.to_string()];
        for post in neighbors {
            outputs.push(owner.api.get_post(post["id"].as_str().unwrap())?.to_string());
        }
        outputs.extend(receive_events(&owner.api.open_events(None)?, 3)?.into_iter().map(|event| event.data));
        assert!(!outputs.concat().contains("secret"), "{outputs:?}");
        assert_eq!(owner.api.get_feed(&feed)?.post_count, 1);
        owner.process.kill();
        owner.start()?;
    }
    Ok(())
}

fn edit_post(device: &Device, id: &str, text: &str) -> Result<Value> {
    device.api.call("PATCH", &format!("/v1/posts/{id}"), json!({"text": text}))
}

fn delete_post(device: &Device, id: &str) -> Result<Value> {
    device.api.call("DELETE", &format!("/v1/posts/{id}"), Value::Null)
}

fn revoke_offline(device: &Device, revoked: &Device) -> Result<()> {
    device.api.revoke_device(&revoked.account.key)?;
    device.api.call::<Value>("POST", "/v1/key-notices", Value::Null).map(drop)
}

// posts ── deletion ─┬─ key_notice ───────────────┬─ undo     (phone)
//                    └─ edit ── edit ── deletion ─┘           (stolen laptop)
#[test]
fn a_revocation_only_labels_a_stolen_devices_changes_and_one_command_undoes_them() -> Result<()> {
    let (harness, phone, feed) = start_owner()?;
    let ids = phone.api.publish_batch(&feed, &["first", "second", "third"])?;
    let laptop = harness.link_device("laptop", &phone, "standard")?;
    laptop.api.sync_with(&phone.api)?;
    delete_post(&laptop, &ids[0])?;
    laptop.api.sync_with(&phone.api)?;

    // A member who has not heard of the revocation passes the laptop's posts on.
    let neighbor = harness.start_person("Zhao Min", None)?;
    phone.api.add_member(&feed, &neighbor.api, "writer")?;
    neighbor.api.sync_with(&phone.api)?;
    revoke_offline(&phone, &laptop)?;
    edit_post(&laptop, &ids[1], "forged once")?;
    edit_post(&laptop, &ids[1], "forged")?;
    delete_post(&laptop, &ids[2])?;
    laptop.api.sync_with(&neighbor.api)?;
    neighbor.api.sync_with(&phone.api)?;
    assert_eq!(neighbor.api.get_feed(&feed)?.digest, phone.api.get_feed(&feed)?.digest);
    for device in [&phone, &neighbor] {
        assert_eq!(list_texts(&device.api, &feed)?, ["", "forged", ""]);
        let labels: Vec<_> = device.api.list_posts(&feed)?.iter().map(|post| post.concurrent_with_revocation).collect();
        assert_eq!(labels, [false, true, true]);
    }

    assert_eq!(neighbor.run_json(&["undo"])?["changes"], json!([]));
    assert_contains(&phone.run_command(&["undo"])?.into_stdout()?, "To undo 4 changes");
    assert_eq!(list_texts(&phone.api, &feed)?, ["", "forged", ""]);
    assert_contains(&phone.run_command(&["undo", "--since", "0s", "--yes"])?.into_stdout()?, "Undid 3 changes");
    assert_eq!(phone.run_json(&["undo", "--since", "0s"])?["changes"], json!([]));
    neighbor.api.sync_with(&phone.api)?;
    assert_eq!(list_texts(&neighbor.api, &feed)?, ["", "second", "third"]);
    phone.run_json(&["delete", &ids[0], "--undo"])?;
    assert_eq!(list_texts(&phone.api, &feed)?, ["first", "second", "third"]);
    Ok(())
}

// posts ─┬─ demotion ─────────┬─ key_notice     (owner; then the author's first device)
//        └─ deletion ── edit ─┘                 (the author's old phone)
#[test]
fn changes_that_race_a_demotion_outlast_the_retirement_of_their_device() -> Result<()> {
    let (harness, owner, feed) = start_owner()?;
    let author = harness.start_person("Zhao Min", None)?;
    let old_phone = harness.link_device("old phone", &author, "standard")?;
    owner.api.add_member(&feed, &author.api, "writer")?;
    author.api.sync_with(&owner.api)?;
    let ids = author.api.publish_batch(&feed, &["secret", "original"])?;
    old_phone.api.follow_feed(&feed)?;
    old_phone.api.sync_with(&author.api)?;
    owner.api.sync_with(&author.api)?;

    owner.api.grant_role(&feed, &[&author.account.identity], "reader")?;
    delete_post(&old_phone, &ids[0])?;
    edit_post(&old_phone, &ids[1], "corrected")?;
    author.api.sync_with(&old_phone.api)?;
    author.api.sync_with(&owner.api)?;
    assert_eq!(list_texts(&owner.api, &feed)?, ["", "corrected"]);
    revoke_offline(&author, &old_phone)?;
    author.api.sync_with(&owner.api)?;
    assert_eq!(list_texts(&owner.api, &feed)?, ["", "corrected"]);
    Ok(())
}

#[test]
fn a_revoked_device_cannot_rename_its_owner() -> Result<()> {
    let (harness, phone, feed) = start_owner()?;
    let id = phone.api.publish(&feed, "first")?.id;
    let laptop = harness.link_device("laptop", &phone, "standard")?;
    let neighbor = harness.start_person("Zhao Min", None)?;
    phone.api.add_member(&feed, &neighbor.api, "writer")?;
    neighbor.api.sync_with(&phone.api)?;
    laptop.api.sync_with(&phone.api)?;
    laptop.run_json(&["name", "Lin"])?;
    laptop.api.sync_with(&phone.api)?;

    revoke_offline(&phone, &laptop)?;
    laptop.run_json(&["name", "Thief"])?;
    laptop.api.sync_with(&neighbor.api)?;
    assert_eq!(neighbor.api.get_post(&id)?["author_name"], "Thief");
    neighbor.api.sync_with(&phone.api)?;
    for device in [&phone, &neighbor] {
        assert_eq!(device.api.get_post(&id)?["author_name"], "Lin");
    }
    Ok(())
}

#[test]
fn a_changed_post_is_unsaved_until_its_change_is_saved() -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let phone = &fixture.phone;
    let ids = phone.api.publish_batch(&fixture.feed, &["first", "second"])?;
    fixture.wait_until_saved()?;
    phone.api.set_online(false)?;
    for post in [edit_post(phone, &ids[0], "edited")?, delete_post(phone, &ids[1])?] {
        assert_eq!((&post["is_saved"], &post["receipt_count"]), (&json!(false), &json!(0)));
    }
    phone.api.set_online(true)?;
    fixture.wait_until_saved()?;
    assert!(phone.api.is_saved(&ids[0])? && phone.api.is_saved(&ids[1])?);
    Ok(())
}
