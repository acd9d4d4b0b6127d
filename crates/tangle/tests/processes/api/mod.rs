//! The HTTP API of real daemons.

mod access;
mod changes;
mod events;
mod parameters;
mod posts;

use serde_json::Value;
use tangle_harness::{ApiClient, Device, Harness, Response, Result};

use crate::support::create_harness;

/// Starts one person without a network, who owns the returned feed, `Garden`.
fn start_owner() -> Result<(Harness, Device, String)> {
    let harness = create_harness()?;
    let device = harness.start_person("Wu Lin", None)?;
    let feed = device.api.create_feed("Garden", false)?;
    Ok((harness, device, feed))
}

fn send_json(api: &ApiClient, method: &str, path: &str, body: Value) -> Result<Response> {
    api.send_request(method, path, &[], body.to_string().as_bytes())
}

/// Returns the `detail` of a problem document with `expected_status`.
#[track_caller]
fn assert_problem(response: Response, expected_status: u16) -> String {
    assert_eq!(response.status, expected_status, "{response:?}");
    assert_eq!(response.headers["content-type"], "application/problem+json", "{response:?}");
    let problem: Value = serde_json::from_str(&response.body).unwrap();
    assert_eq!(problem["status"], expected_status);
    problem["detail"].as_str().unwrap().to_owned()
}

fn list_texts(api: &ApiClient, feed: &str) -> Result<Vec<String>> {
    Ok(api.list_posts(feed)?.into_iter().map(|post| post.text.unwrap()).collect())
}
