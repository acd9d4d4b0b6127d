//! Edits, deletions and hiding.

use serde_json::{Value, json};
use tangle_harness::Result;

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
        assert_eq!(neighbors.iter().filter(|post| post["kind"] == "merge").count(), 2);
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

// posts ── deletion ─┬─ key_notice                 (phone)
//                    └─ edit ── deletion           (stolen laptop)
#[test]
fn a_stolen_device_cannot_rewrite_or_erase_posts() -> Result<()> {
    let (harness, phone, feed) = start_owner()?;
    let ids = phone.api.publish_batch(&feed, &["first", "second", "third"])?;
    let laptop = harness.link_device("laptop", &phone, "standard")?;
    laptop.api.sync_with(&phone.api)?;
    laptop.api.call::<Value>("DELETE", &format!("/v1/posts/{}", ids[0]), Value::Null)?;
    laptop.api.sync_with(&phone.api)?;

    // A member who has not heard of the revocation passes the laptop's posts on.
    let neighbor = harness.start_person("Zhao Min", None)?;
    phone.api.add_member(&feed, &neighbor.api, "writer")?;
    neighbor.api.sync_with(&phone.api)?;
    phone.api.revoke_device(&laptop.account.key)?;
    phone.api.call::<Value>("POST", "/v1/key-notices", Value::Null)?;
    laptop.api.call::<Value>("PATCH", &format!("/v1/posts/{}", ids[1]), json!({"text": "forged"}))?;
    laptop.api.call::<Value>("DELETE", &format!("/v1/posts/{}", ids[2]), Value::Null)?;
    laptop.api.sync_with(&neighbor.api)?;
    assert_eq!(list_texts(&neighbor.api, &feed)?, ["", "forged", ""]);

    neighbor.api.sync_with(&phone.api)?;
    assert_eq!(neighbor.api.get_feed(&feed)?.digest, phone.api.get_feed(&feed)?.digest);
    for device in [&phone, &neighbor] {
        assert_eq!(list_texts(&device.api, &feed)?, ["", "second", "third"]);
    }
    Ok(())
}
