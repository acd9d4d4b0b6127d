//! Unknown fields and query parameters.

use serde_json::{Value, json};
use tangle_harness::Result;

use super::{assert_problem, send_json, start_owner};
use crate::support::assert_contains;

#[test]
fn every_route_refuses_an_unknown_field_and_an_unknown_parameter() -> Result<()> {
    let (_harness, owner, feed) = start_owner()?;
    let id = owner.api.publish(&feed, "text")?.id;
    let document: Value = owner.api.get("/v1/openapi.json")?;
    let mut body_count = 0;
    for (template, operations) in document["paths"].as_object().unwrap() {
        let path = template.replace("{feed}", &feed).replace("{id}", &id).replace("{key}", &owner.account.key);
        let path = path.replace(['{', '}'], "");
        for (method, operation) in operations.as_object().unwrap() {
            let method = method.to_uppercase();
            let response = owner.api.send_request(&method, &format!("{path}?read_only=true"), &[], b"")?;
            assert_contains(&assert_problem(response, 400), "read_only");
            let has_json_body = operation["requestBody"]["content"]["application/json"].is_object();
            if has_json_body || operation["requestBody"].is_null() {
                let response = send_json(&owner.api, &method, &path, json!({"read_only": true}))?;
                assert_contains(&assert_problem(response, 400), "read_only");
                body_count += usize::from(has_json_body);
            }
        }
    }
    assert!(body_count > 10, "only {body_count} routes have a JSON body");
    let batch = json!({"posts": [{"text": "a", "replyto": id}]});
    assert_contains(
        &assert_problem(send_json(&owner.api, "POST", "/v1/feeds/Garden/posts/batch", batch)?, 400),
        "replyto",
    );
    Ok(())
}

#[test]
fn parsing_stops_at_an_overlong_list() -> Result<()> {
    let (_harness, owner, _) = start_owner()?;
    let body = json!({"identities": vec!["x"; 100_001], "role": "writer"});
    assert_contains(&assert_problem(send_json(&owner.api, "POST", "/v1/feeds/Garden/grants", body)?, 413), "100000");
    Ok(())
}
