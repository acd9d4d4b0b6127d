//! Publishing and paging, with good and bad input.

use serde_json::{Value, json};
use tangle_harness::Result;

use super::{assert_problem, list_texts, send_json, start_owner};

const MAX_TEXT_BYTES: usize = 64 * 1024;

#[test]
fn text_comes_back_byte_for_byte_after_a_restart_and_a_sync() -> Result<()> {
    let (harness, mut owner, feed) = start_owner()?;
    let longest_text = format!("{}a", "汉".repeat(MAX_TEXT_BYTES / 3));
    let longest_escaped_text = "\u{1}".repeat(MAX_TEXT_BYTES);
    let texts = [
        "武汉，你好",
        "👩🏽‍👩‍👧 🇨🇳 ❤️",
        "e\u{301} \u{e9}",
        " line\r\nline\n\n",
        "\u{feff}\0\u{1b}[2J<b>",
        "",
        "same",
        "same",
        &longest_text,
        &longest_escaped_text,
    ];
    for text in texts {
        assert_eq!(owner.api.publish(&feed, text)?.text.as_deref(), Some(text));
    }
    owner.process.kill();
    owner.start()?;
    assert_eq!(list_texts(&owner.api, &feed)?, texts);

    let reader = harness.start_person("Zhao Min", None)?;
    owner.api.add_member(&feed, &reader.api, "reader")?;
    reader.api.sync_with(&owner.api)?;
    assert_eq!(list_texts(&reader.api, &feed)?, texts);
    let detail = assert_problem(send_json(&reader.api, "POST", "/v1/feeds/Garden/posts", json!({"text": "x"}))?, 403);
    assert!(detail.contains("writer"), "{detail}");
    assert_eq!(reader.api.get_feed(&feed)?.digest, owner.api.get_feed(&feed)?.digest);
    Ok(())
}

#[test]
fn bad_requests_get_a_problem_and_change_nothing() -> Result<()> {
    let (_harness, owner, feed) = start_owner()?;
    let digest = owner.api.get_feed(&feed)?.digest;
    let (posts, batch) = ("/v1/feeds/Garden/posts", "/v1/feeds/Garden/posts/batch");
    let (long_text, unknown_id) = ("a".repeat(MAX_TEXT_BYTES + 1), "a".repeat(feed.len()));
    for (path, body, expected_status) in [
        (posts, json!({"text": long_text}), 413),
        (posts, json!({"text": "汉".repeat(MAX_TEXT_BYTES / 3 + 1)}), 413),
        (batch, json!({"posts": [{"text": "fits"}, {"text": long_text}]}), 413),
        (batch, json!({"posts": vec![json!({"text": "x"}); 1001]}), 413),
        (posts, json!({"text": 7}), 400),
        (posts, json!(["text"]), 400),
        (posts, json!({"text": "x", "reply_to": unknown_id}), 404),
        ("/v1/feeds/Garden/posts?wait=forever", json!({"text": "x"}), 400),
        ("/v1/feeds/Orchard/posts", json!({"text": "x"}), 404),
        (&format!("/v1/feeds/{unknown_id}/posts"), json!({"text": "x"}), 404),
        ("/v1/feeds/Garden/grants", json!({"identities": ["nobody"], "role": "writer"}), 404),
        ("/v1/feeds/Garden/grants", json!({"identities": [], "role": "emperor"}), 400),
        ("/v1/nothing", json!({}), 404),
        ("/v1/status", json!({}), 405),
    ] {
        assert_problem(send_json(&owner.api, "POST", path, body)?, expected_status);
    }
    for body in [&b"{\"text\": \"\xff\"}"[..], br#"{"text": "\ud800"}"#, br#"{"text": "x"#] {
        assert_problem(owner.api.send_request("POST", posts, &[], body)?, 400);
    }
    for (path, expected_status) in [
        (format!("{posts}?limit=0"), 400),
        (format!("{posts}?limit=1001"), 400),
        (format!("{posts}?after=x"), 400),
        (format!("{posts}?after={unknown_id}"), 404),
        (format!("/v1/posts/{unknown_id}"), 404),
        ("/v1/posts/%E6%B1%89%E5%AD%97".to_owned(), 404),
        ("/v1/posts/%FF".to_owned(), 400),
        (format!("/v1/feeds/{unknown_id}"), 404),
        ("/v1/events?after=x".to_owned(), 400),
        ("/v1/events?after=999999".to_owned(), 409),
    ] {
        assert_problem(owner.api.send_request("GET", &path, &[], b"")?, expected_status);
    }
    assert_eq!(owner.api.get_feed(&feed)?.digest, digest);
    Ok(())
}

#[test]
fn pages_cover_the_feed_in_both_directions() -> Result<()> {
    let (_harness, owner, feed) = start_owner()?;
    let ids = owner.api.publish_batch(&feed, &["x"; 600])?;
    for limit in [7, 200, 1000] {
        for (parameter, start, link) in [("after", "", "next"), ("before", "end", "previous")] {
            let mut pages = Vec::new();
            let mut cursor = Some(start.to_owned());
            while let Some(value) = cursor {
                let page: Value =
                    owner.api.get(&format!("/v1/feeds/{feed}/posts?limit={limit}&{parameter}={value}"))?;
                pages.push(page["posts"].as_array().unwrap().iter().map(|post| post["id"].clone()).collect::<Vec<_>>());
                cursor = page[link].as_str().map(str::to_owned);
            }
            if parameter == "before" {
                pages.reverse();
            }
            assert_eq!(pages.len(), ids.len().div_ceil(limit), "{parameter}, limit {limit}");
            assert_eq!(pages.concat(), ids, "{parameter}, limit {limit}");
        }
    }
    Ok(())
}

#[test]
fn an_idempotency_key_survives_a_crash_and_a_timeout() -> Result<()> {
    let (_harness, mut owner, feed) = start_owner()?;
    let (headers, body) = ([("Idempotency-Key", "first")], br#"{"text": "once"}"#);
    let response = owner.api.send_request("POST", "/v1/feeds/Garden/posts?wait=saved&timeout_s=0", &headers, body)?;
    let detail = assert_problem(response, 504);
    owner.process.kill();
    owner.start()?;
    let post: Value = owner.api.send_request("POST", "/v1/feeds/Garden/posts", &headers, body)?.into_json()?;
    assert!(detail.contains(post["id"].as_str().unwrap()), "{detail}");
    assert_eq!((&post["receipt_count"], &post["is_saved"]), (&json!(0), &json!(false)));
    assert_problem(owner.api.send_request("POST", "/v1/feeds/Garden/posts", &headers, br#"{"text": "other"}"#)?, 409);
    assert_eq!(list_texts(&owner.api, &feed)?, ["once"]);
    Ok(())
}

#[test]
fn namesakes_differ_and_unread_counts_survive_a_restart() -> Result<()> {
    let (harness, mut owner, feed) = start_owner()?;
    let namesake = harness.start_person("Wu Lin", None)?;
    let grant = owner.api.add_member(&feed, &namesake.api, "writer")?;
    namesake.api.sync_with(&owner.api)?;
    let ids = namesake.api.publish_batch(&feed, &["one", "two"])?;
    owner.api.publish(&feed, "own")?;
    namesake.api.sync_with(&owner.api)?;

    let list_names = |api: &tangle_harness::ApiClient| -> Result<Vec<Value>> {
        Ok(api.list_members(&feed)?.iter().map(|member| member.extra["name"].clone()).collect())
    };
    let names = list_names(&owner.api)?;
    assert!(names[0] != names[1] && names.iter().all(|name| name.as_str().unwrap().starts_with("Wu Lin #")));
    assert_eq!(list_names(&namesake.api)?, names);
    assert_eq!(owner.api.get_post(&ids[0][..8])?["author_name"], names[1]);
    assert_problem(
        send_json(&owner.api, "POST", "/v1/feeds/Garden/revocations", json!({"identities": ["Wu Lin"]}))?,
        409,
    );
    let explanation: Value = owner.api.get(&format!("/v1/posts/{}/explanation", ids[0]))?;
    assert_eq!(
        (&explanation["role_chain"][0]["id"], &explanation["role_chain"][1]["id"]),
        (&json!(grant), &json!(feed))
    );

    assert_eq!(owner.api.get_feed(&feed)?.extra["unread_count"], 2);
    owner.api.call::<()>("PUT", "/v1/feeds/Garden/read-marker", Value::Null)?;
    namesake.api.publish(&feed, "three")?;
    namesake.api.call::<Value>("PUT", "/v1/profile", json!({"name": "Little Wu"}))?;
    namesake.api.sync_with(&owner.api)?;
    assert_eq!(list_names(&owner.api)?, ["Wu Lin", "Little Wu"]);
    owner.process.kill();
    owner.start()?;
    assert_eq!(owner.api.get_feed(&feed)?.extra["unread_count"], 1);
    Ok(())
}
