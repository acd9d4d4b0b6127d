//! App tokens and invites, across crashes of the device that issued them.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use serde::Deserialize;
use serde_json::{Value, json};
use tangle_harness::{ApiClient, EventStream};

use super::{STEP_TIMEOUT, Scenario, User, read_final_states};
use crate::correctness::chaos::setup::map_in_parallel;
use crate::correctness::check::record::Operation;
use crate::correctness::recording::get_unix_time_us;

const APP_NAME: &str = "app";
const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const STREAM_END_TIMEOUT: Duration = Duration::from_secs(10);
const FLOOD_APP_COUNT: usize = 135;
const FLOOD_SCOPE_FEED_COUNT: usize = 256;
const MAX_USE_COUNT: usize = 2;
const CANDIDATE_COUNT: usize = 4;
const INVITE_LIFETIME: Duration = Duration::from_secs(1);
const MAX_KILL_DELAY: Duration = Duration::from_millis(40);
/// The time that an inviter gets to answer a request that it must refuse.
const REFUSAL_OBSERVATION_TIME: Duration = Duration::from_secs(3);

/// Calls, with the app's token, the routes of each feed and the routes that no app may call.
fn probe_routes(scenario: &Scenario, owner: &User, token: &str) -> Result<()> {
    let app = ApiClient::new(&owner.device.api.url, token);
    let mut requests = Vec::new();
    for feed in &owner.feeds {
        let post = owner.device.api.list_posts(feed)?.remove(0).id;
        let feed_paths = ["", "/members", "/posts"].map(|suffix| format!("/v1/feeds/{feed}{suffix}"));
        let post_paths = ["", "/explanation", "/neighborhood"].map(|suffix| format!("/v1/posts/{post}{suffix}"));
        requests.extend(feed_paths.into_iter().chain(post_paths).map(|path| ("GET", path, Some(feed), Value::Null)));
        requests.push(("GET", format!("/v1/export?feed={feed}"), None, Value::Null));
        requests.push(("POST", format!("/v1/feeds/{feed}/invites"), None, json!({})));
        let text = format!("{APP_NAME}-{}", get_unix_time_us());
        let request = Operation::PublishRequest { feed: feed.clone(), text: text.clone() };
        scenario.recorder.record_instant(APP_NAME, request);
        requests.push(("POST", format!("/v1/feeds/{feed}/posts"), Some(feed), json!({ "text": text })));
    }
    requests.extend(["/v1/devices", "/v1/apps", "/v1/export"].map(|path| ("GET", path.to_owned(), None, Value::Null)));
    requests.extend(["/v1/devices/invites", "/v1/web-logins"].map(|path| ("POST", path.to_owned(), None, json!({}))));
    for (method, path, feed, body) in requests {
        let (start_us, body) = (get_unix_time_us(), if body.is_null() { String::new() } else { body.to_string() });
        let status = app.send_request(method, &path, &[], body.as_bytes())?.status;
        let response = Operation::AppResponse { request: format!("{method} {path}"), feed: feed.cloned(), status };
        scenario.recorder.record(APP_NAME, start_us, response);
    }
    for path in ["/v1/feeds", "/v1/status"] {
        let (start_us, body) = (get_unix_time_us(), app.send_request("GET", path, &[], &[])?.body);
        let feeds = owner.feeds.iter().filter(|feed| body.contains(*feed)).cloned().collect();
        scenario.recorder.record(APP_NAME, start_us, Operation::AppFeeds { request: path.to_owned(), feeds });
    }
    Ok(())
}

/// Reads `stream` until it ends or is idle for `timeout`.
fn read_app_events(scenario: &Scenario, stream: &EventStream, timeout: Duration) -> Result<()> {
    let (start_us, mut feeds) = (get_unix_time_us(), Vec::new());
    let has_ended = loop {
        match stream.receive_event(timeout) {
            Ok(Some(event)) => feeds.extend(event.parse_post()?.map(|post| post.feed)),
            result => break result.is_err(),
        }
    };
    scenario.recorder.record(APP_NAME, start_us, Operation::AppFeeds { request: "/v1/events".to_owned(), feeds });
    scenario.recorder.record(APP_NAME, start_us, Operation::AppStream { has_ended });
    Ok(())
}

/// An app has one of two feeds in its scope, and is then revoked.
pub fn run_apps(scenario: &mut Scenario) -> Result<()> {
    #[derive(Deserialize)]
    struct App {
        key: String,
        token: String,
    }
    let mut owner = scenario.start_person("owner")?;
    let feeds = [scenario.create_feed(&mut owner)?, scenario.create_feed(&mut owner)?];
    let scope = feeds[..1].to_vec();
    let app: App = owner.device.api.call("POST", "/v1/apps", json!({ "name": APP_NAME, "feeds": scope }))?;
    let (identity, key) = (owner.get_identity().to_owned(), app.key.clone());
    scenario.recorder.record_instant(APP_NAME, Operation::Device { identity, key, feeds: scope.clone() });
    scenario.recorder.record_instant(APP_NAME, Operation::AppScope { feeds: scope });
    probe_routes(scenario, &owner, &app.token)?;
    owner.restart_with(&[])?;
    probe_routes(scenario, &owner, &app.token)?;

    let stream = ApiClient::new(&owner.device.api.url, &app.token).open_events(None)?;
    feeds.iter().try_for_each(|feed| scenario.publish_saved(&mut owner, feed))?;
    read_app_events(scenario, &stream, STREAM_IDLE_TIMEOUT)?;
    owner.device.api.call::<Value>("DELETE", &format!("/v1/apps/{}", app.key), Value::Null)?;
    scenario.recorder.record_instant(APP_NAME, Operation::AppRevoked);
    feeds.iter().try_for_each(|feed| scenario.publish_saved(&mut owner, feed))?;
    read_app_events(scenario, &stream, STREAM_END_TIMEOUT)?;
    probe_routes(scenario, &owner, &app.token)?;
    owner.restart_with(&[])?;
    probe_routes(scenario, &owner, &app.token)?;
    scenario.wait_until_replicated(&[&owner])?;
    read_final_states(&mut [&mut owner])
}

#[derive(Deserialize)]
struct Invite {
    id: String,
    ticket: String,
}

fn create_invite(owner: &User, feed: &str, max_use_count: usize, lifetime: Duration) -> Result<Invite> {
    let body = json!({ "max_use_count": max_use_count, "expires_in_s": lifetime.as_secs() });
    let invite: Invite = owner.device.api.call("POST", &format!("/v1/feeds/{feed}/invites"), body)?;
    owner.client.record_instant(Operation::Invite { invite: invite.id.clone(), max_use_count });
    Ok(invite)
}

/// Returns when the request began. The owner's member list tells its outcome.
fn request_join(candidate: &User, invite: &Invite) -> Result<u64> {
    let (start_us, body) = (get_unix_time_us(), json!({ "ticket": invite.ticket, "timeout_s": 0 }).to_string());
    candidate.device.api.send_request("POST", "/v1/joins", &[], body.as_bytes())?;
    Ok(start_us)
}

/// Too many people use one invite while the inviter crashes, others use an expired and a withdrawn one, and two
/// devices use one device invite.
pub fn run_invites(scenario: &mut Scenario) -> Result<()> {
    let mut owner = scenario.start_person("owner")?;
    let feed = scenario.create_feed(&mut owner)?;
    let candidates =
        map_in_parallel(0..CANDIDATE_COUNT + 2, |index| scenario.start_person(&format!("person-{index}")))?;
    let shared = create_invite(&owner, &feed, MAX_USE_COUNT, 10 * STEP_TIMEOUT)?;
    let expired = create_invite(&owner, &feed, 1, INVITE_LIFETIME)?;
    let withdrawn = create_invite(&owner, &feed, 1, 10 * STEP_TIMEOUT)?;
    owner.device.api.call::<Value>("DELETE", &format!("/v1/feeds/{feed}/invites/{}", withdrawn.id), Value::Null)?;
    owner.restart_with(&[])?;
    std::thread::sleep(2 * INVITE_LIFETIME);
    for invite in [&expired, &withdrawn] {
        owner.client.record_instant(Operation::InviteEnded { invite: invite.id.clone() });
    }

    let uses: Vec<_> =
        candidates.iter().zip([&expired, &withdrawn].into_iter().chain(std::iter::repeat(&shared))).collect();
    let mut start_times = Vec::new();
    for (candidate, invite) in &uses {
        start_times.push(request_join(candidate, invite)?);
        std::thread::sleep(scenario.rng.random_range(Duration::ZERO..MAX_KILL_DELAY));
        owner.restart_with(&[])?;
    }
    let list_writers = || -> tangle_harness::Result<Vec<_>> {
        let members = owner.device.api.list_members(&feed)?.into_iter().filter(|member| member.role == "writer");
        Ok(members.map(|member| member.identity).collect())
    };
    scenario
        .fleet
        .harness
        .wait_until("the invite is used up", STEP_TIMEOUT, || Ok(list_writers()?.len() >= MAX_USE_COUNT))?;
    std::thread::sleep(REFUSAL_OBSERVATION_TIME);
    let writers = list_writers()?;
    for ((candidate, invite), start_us) in uses.into_iter().zip(start_times) {
        let is_admitted = writers.iter().any(|writer| writer == candidate.get_identity());
        candidate.client.record(start_us, Operation::InviteUse { invite: invite.id.clone(), is_admitted });
    }

    let (ticket, invite) = (owner.device.api.invite_device("standard")?, "device-invite".to_owned());
    owner.client.record_instant(Operation::Invite { invite: invite.clone(), max_use_count: 1 });
    map_in_parallel(["laptop", "tablet"], |name| {
        let start_us = get_unix_time_us();
        let is_admitted = scenario.fleet.harness.create_device(name).init(&["--link", &ticket], "").is_ok();
        scenario.recorder.record(name, start_us, Operation::InviteUse { invite: invite.clone(), is_admitted });
        Ok(())
    })?;
    scenario.wait_until_replicated(&[&owner])?;
    read_final_states(&mut [&mut owner])
}

/// Two people use the invite of a laptop that is off. The owner's phone adds one of them and removes it again, and then
/// the laptop returns.
pub fn run_shared_invites(scenario: &mut Scenario) -> Result<()> {
    let mut owner = scenario.start_person("owner")?;
    let feed = scenario.create_feed(&mut owner)?;
    let mut laptop = scenario.link_device("laptop", &owner, "standard")?;
    let (removed, mut newcomer) = (scenario.start_person("removed")?, scenario.start_person("newcomer")?);
    let invite = create_invite(&laptop, &feed, CANDIDATE_COUNT, 10 * STEP_TIMEOUT)?;
    scenario.wait_until_replicated(&[&owner, &laptop])?;
    laptop.device.process.kill();

    let start_us = request_join(&removed, &invite)?;
    request_join(&newcomer, &invite)?;
    let contact = removed.device.api.get_status()?.contact;
    owner.client.grant_role(&feed, (removed.get_identity(), &contact), "writer", false)?;
    owner.client.remove_member(&feed, removed.get_identity())?;
    removed.client.record_instant(Operation::InvitePredatesRemoval { invite: invite.id.clone() });
    scenario.observe_convergence(&mut [&mut owner, &mut newcomer])?;

    laptop.restart_with(&[])?;
    request_join(&removed, &invite)?;
    scenario.observe_convergence(&mut [&mut owner, &mut laptop, &mut newcomer])?;
    let is_admitted =
        owner.device.api.list_members(&feed)?.iter().any(|member| member.identity == removed.get_identity());
    removed.client.record(start_us, Operation::InviteUse { invite: invite.id, is_admitted });
    read_final_states(&mut [&mut owner, &mut laptop])
}

/// A stolen laptop adds a megabyte of app keys. The owner's phone restarts, revokes it and goes on posting.
pub fn run_app_flood(scenario: &mut Scenario) -> Result<()> {
    let mut owner = scenario.start_person("owner")?;
    let feed = scenario.create_feed(&mut owner)?;
    let mut member = scenario.add_writer(&mut owner, &feed, "member", true)?;
    let thief = scenario.link_device("laptop", &owner, "standard")?;
    let scope =
        (0..FLOOD_SCOPE_FEED_COUNT).map(|_| tangle_core::TangleId::from_bytes(scenario.rng.random()).to_string());
    let scope: Vec<_> = scope.collect();
    scope.iter().try_for_each(|feed| thief.device.api.follow_feed(feed))?;
    for index in 0..FLOOD_APP_COUNT {
        // The device may refuse at a limit.
        let body = json!({ "name": format!("{APP_NAME}-{index}"), "feeds": scope }).to_string();
        thief.device.api.send_request("POST", "/v1/apps", &[], body.as_bytes())?;
    }
    std::thread::sleep(REFUSAL_OBSERVATION_TIME);
    owner.restart_with(&[])?;
    owner.client.revoke_key(&thief.device.account.key)?;
    owner.client.publish_post(&feed, None)?;
    scenario.observe_convergence(&mut [&mut owner, &mut member])?;
    read_final_states(&mut [&mut owner, &mut member])
}

/// An app with its own key is approved while it does not run. The approver and a relay are killed before it connects.
pub fn run_app_request(scenario: &mut Scenario) -> Result<()> {
    let mut owner = scenario.start_person("owner")?;
    let feed = scenario.create_feed(&mut owner)?;
    let mut device = scenario.fleet.harness.create_device(APP_NAME);
    let ticket = scenario.fleet.network.ticket.clone();
    let run_request = |timeout_s: &str| {
        let arguments = ["app", "request", APP_NAME, "--json", "--network", &ticket, "--timeout-s", timeout_s];
        anyhow::Ok(device.run_command(&arguments)?.stdout.lines().last().unwrap_or_default().to_owned())
    };
    let request: Value = serde_json::from_str(&run_request("0")?)?;
    let approval = json!({ "ticket": request["ticket"], "feeds": [feed], "timeout_s": 3 });
    owner.device.api.send_request("POST", "/v1/app-approvals", &[], approval.to_string().as_bytes())?;
    scenario.kill_relays([0]);
    owner.restart_with(&[])?;
    device.account = serde_json::from_str(&run_request("60")?)?;
    device.start()?;
    let mut app = scenario.create_user(device, std::slice::from_ref(&feed))?;
    scenario.fleet.network.relays[0].start()?;
    scenario.wait_until_converged(&[&owner, &app])?;
    scenario.publish_saved(&mut app, &feed)?;
    owner.client.revoke_key(&app.device.account.key)?;
    scenario.publish_saved(&mut owner, &feed)?;
    app.restart_with(&[])?;
    app.client.poll_revocation()?;
    app.client.publish_post(&feed, None)?;
    std::thread::sleep(REFUSAL_OBSERVATION_TIME);
    read_final_states(&mut [&mut owner, &mut app])
}
