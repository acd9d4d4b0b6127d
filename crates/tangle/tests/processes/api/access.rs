//! Tokens, `Origin`, `Host` and app scopes. The routes come from the OpenAPI document, so a new one is covered.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use serde_json::{Value, json};
use tangle_harness::{ApiClient, Result};

use super::events::{list_post_ids, receive_events};
use super::{assert_problem, send_json, start_owner};
use crate::support::CONVERGENCE_TIMEOUT;

const REDEMPTION_PATH: &str = "/v1/web-logins/redemptions";

/// Lists the method and the path template of each route that needs a token.
fn list_routes(api: &ApiClient) -> Result<Vec<(String, String)>> {
    let document: Value = api.get("/v1/openapi.json")?;
    let paths = document["paths"].as_object().unwrap().iter().filter(|(path, _)| *path != REDEMPTION_PATH);
    let routes: Vec<_> = paths
        .flat_map(|(path, item)| item.as_object().unwrap().keys().map(|method| (method.to_uppercase(), path.clone())))
        .collect();
    assert!(routes.len() > 40, "{routes:?}");
    Ok(routes)
}

#[test]
fn every_route_refuses_a_bad_token_origin_or_host() -> Result<()> {
    let (_harness, owner, _) = start_owner()?;
    let strangers = ["", "wrong", &owner.api.token[1..]].map(|token| ApiClient::new(&owner.api.url, token));
    for (method, template) in list_routes(&owner.api)? {
        let path = template.replace(['{', '}'], "");
        for stranger in &strangers {
            assert_problem(stranger.send_request(&method, &path, &[], b"")?, 401);
        }
        for header in [("Origin", "http://example.test"), ("Origin", "null"), ("Host", "example.test")] {
            assert_problem(owner.api.send_request(&method, &path, &[header], b"")?, 403);
        }
    }
    assert_problem(owner.api.send_request("GET", "/", &[("Host", "example.test")], b"")?, 403);
    assert_eq!(owner.api.send_request("GET", "/v1/status", &[("Origin", &owner.api.url)], b"")?.status, 200);
    Ok(())
}

#[test]
fn a_refusal_before_a_late_body_keeps_the_connection_usable() -> Result<()> {
    let (_harness, owner, _) = start_owner()?;
    let mut socket = TcpStream::connect(owner.api.url.trim_start_matches("http://"))?;
    socket.write_all(b"POST /v1/feeds HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n")?;
    std::thread::sleep(Duration::from_millis(200));
    socket.write_all(b"{}GET /v1/status HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")?;
    assert_eq!(std::io::read_to_string(socket)?.matches("HTTP/1.1 401").count(), 2);
    Ok(())
}

#[test]
fn a_web_login_code_works_once() -> Result<()> {
    let (_harness, owner, _) = start_owner()?;
    let login: Value = owner.api.call("POST", "/v1/web-logins", Value::Null)?;
    let code = login["path"].as_str().unwrap().strip_prefix("/#login=").unwrap();
    let browser = ApiClient::new(&owner.api.url, "");
    assert_problem(send_json(&browser, "POST", REDEMPTION_PATH, json!({"code": "wrong"}))?, 403);
    assert_eq!(browser.call::<Value>("POST", REDEMPTION_PATH, json!({"code": code}))?["token"], owner.api.token);
    assert_problem(send_json(&browser, "POST", REDEMPTION_PATH, json!({"code": code}))?, 403);
    Ok(())
}

#[test]
fn an_app_token_reaches_only_its_scope() -> Result<()> {
    let (_harness, owner, feed) = start_owner()?;
    let private_feed = owner.api.create_feed("Diary", false)?;
    let private_post = owner.api.publish(&private_feed, "private")?.id;
    let created: Value = owner.api.call("POST", "/v1/apps", json!({"name": "bot", "feeds": ["Garden"]}))?;
    let app = ApiClient::new(&owner.api.url, created["token"].as_str().unwrap());

    let document: Value = app.get("/v1/openapi.json")?;
    for (method, template) in list_routes(&app)? {
        let body = match &document["paths"][&template][method.to_lowercase()]["requestBody"] {
            Value::Null => json!({}),
            _ if template.ends_with("/batch") => json!({"posts": [{"text": "x"}]}),
            _ => json!({"text": "x"}),
        };
        if method == "GET" && ["/v1/status", "/v1/feeds", "/v1/events"].contains(&template.as_str()) {
            continue;
        }
        for (feed, post) in [(private_feed.as_str(), private_post.as_str()), ("Diary", &private_post[..8])] {
            let path = template
                .replace("/v1/search", "/v1/search?q=private&feed={feed}")
                .replace("{feed}", feed)
                .replace("{index}", "0")
                .replace("{id}", post)
                .replace("{key}", &owner.account.key);
            let response = send_json(&app, &method, &path, body.clone())?;
            assert!([403, 404].contains(&response.status), "{response:?}");
        }
    }
    assert_problem(app.send_request("GET", &format!("/v1/events?feed={private_feed}"), &[], b"")?, 403);
    for (client, expected_count) in [(&owner.api, 1), (&app, 0)] {
        let results: Value = client.get("/v1/search?q=private")?;
        assert_eq!(results["posts"].as_array().map(Vec::len), Some(expected_count));
    }
    assert_problem(send_json(&app, "POST", "/v1/feeds/Garden/invites", json!({}))?, 403);
    assert_problem(
        send_json(&app, "POST", "/v1/feeds/Garden/posts", json!({"text": "x", "reply_to": private_post}))?,
        404,
    );
    assert_eq!(app.list_feeds()?.iter().map(|entry| &entry.id).collect::<Vec<_>>(), [&feed]);
    let status: Value = app.get("/v1/status")?;
    assert_eq!(
        (&status["key"], &status["contact"], &status["peer_ticket"]),
        (&created["key"], &json!(""), &Value::Null)
    );

    // Without a relay, every post stays unsaved.
    owner.api.publish(&private_feed, "outside the scope")?;
    assert_eq!(app.get::<Value>("/v1/status")?["unsaved_count"], status["unsaved_count"]);

    let stream = app.open_events(None)?;
    let owner_post = owner.api.publish(&feed, "by the device")?.id;
    let app_post = app.publish(&feed, "by the app")?;
    assert_eq!((json!(app_post.key), &app_post.identity), (created["key"].clone(), &owner.account.identity));
    assert_eq!(list_post_ids(&receive_events(&stream, 2)?)?, [owner_post.clone(), app_post.id.clone()]);
    assert_eq!(app.get::<Value>("/v1/status")?["unsaved_count"], status["unsaved_count"].as_u64().unwrap() + 2);
    assert_problem(send_json(&app, "DELETE", &format!("/v1/posts/{owner_post}"), json!({}))?, 403);

    owner.api.call::<Value>("DELETE", "/v1/apps/bot", Value::Null)?;
    owner.api.publish(&feed, "after the revocation")?;
    assert!(stream.receive_event(CONVERGENCE_TIMEOUT).is_err(), "the stream must end without another event");
    assert_problem(app.send_request("GET", "/v1/feeds/Garden/posts", &[], b"")?, 403);
    Ok(())
}
