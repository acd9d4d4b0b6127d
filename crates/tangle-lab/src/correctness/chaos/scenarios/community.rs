//! What members and admins do beside posting, across crashes of their devices and losses of the relays.

use std::time::Instant;

use anyhow::Result;
use serde_json::{Value, json};

use super::{CONVERGENCE_LIMIT, STEP_TIMEOUT, Scenario, User};
use crate::correctness::check::Promise;
use crate::correctness::check::record::Operation;

const POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);
const SPAM_POST_COUNT: usize = 1000;

impl User {
    pub(super) fn call(&self, method: &str, path: &str, body: Value) -> Result<Value> {
        Ok(self.device.api.call(method, &format!("/v1{path}"), body)?)
    }

    /// Returns `field` of each element of the list `name` at `path`.
    fn list_field(&self, path: &str, name: &str, field: &str) -> Result<Value> {
        let response = self.call("GET", path, Value::Null)?;
        Ok(response[name].as_array().into_iter().flatten().map(|element| element[field].clone()).collect())
    }
}

impl Scenario {
    /// Creates a feed in which all `members` write. The history has none of its posts.
    pub(super) fn create_unrecorded_feed(&self, owner: &User, members: &[&User]) -> Result<String> {
        let feed = owner.device.api.create_feed("community", false)?;
        for member in members {
            let grant = json!({ "identities": [member.device.api.get_status()?.contact], "role": "writer" });
            owner.call("POST", &format!("/feeds/{feed}/grants"), grant)?;
            member.device.api.follow_feed(&feed)?;
        }
        let devices = Vec::from_iter([owner].iter().chain(members).map(|user| &user.device));
        self.fleet.harness.wait_until_converged(&feed, &devices, STEP_TIMEOUT)?;
        Ok(feed)
    }

    /// Replaces the disk of one relay, and starts the killed one.
    pub(super) fn wipe_and_heal_relays(&mut self) -> Result<()> {
        self.wipe_relay(1)?;
        Ok(self.fleet.network.relays[..2].iter_mut().try_for_each(|relay| relay.start().map(drop))?)
    }

    /// Records `expected`, and what `read` gives for each of `users` once it is that or the limit on convergence has passed.
    pub(super) fn observe_value(
        &self,
        (promise, subject): (Promise, &str),
        expected: Value,
        users: &[&User],
        read: impl Fn(&User) -> Result<Value>,
    ) {
        let deadline = Instant::now() + CONVERGENCE_LIMIT;
        self.recorder.record_instant("", Operation::Expectation { subject: subject.into(), value: expected.clone() });
        for user in users {
            let value = loop {
                let value = read(user).unwrap_or_else(|error| error.to_string().into());
                if value == expected || Instant::now() >= deadline {
                    break value;
                }
                std::thread::sleep(POLL_INTERVAL);
            };
            user.client.record_instant(Operation::Observation { promise, subject: subject.into(), value });
        }
    }
}

/// An owner purges a spammer and approves a newcomer while offline, and is killed. The spammer goes on posting meanwhile.
pub fn run_moderation(scenario: &mut Scenario) -> Result<()> {
    let subject = |name| (Promise::ModerationApplies, name);
    let mut owner = scenario.start_person("owner")?;
    let (spammer, member, newcomer) =
        (scenario.start_person("spammer")?, scenario.start_person("member")?, scenario.start_person("newcomer")?);
    let feed = scenario.create_unrecorded_feed(&owner, &[&spammer, &member])?;
    let path = format!("/feeds/{feed}");
    let invite = owner.call("POST", &format!("{path}/invites"), json!({ "needs_approval": true }))?;
    newcomer.call("POST", "/joins", json!({ "ticket": invite["ticket"] }))?;
    let spam_ids = spammer.device.api.publish_batch(&feed, &vec!["spam".to_owned(); SPAM_POST_COUNT - 1])?;
    scenario.fleet.harness.wait_until_converged(
        &feed,
        &[&owner.device, &spammer.device, &member.device],
        STEP_TIMEOUT,
    )?;
    member.call("POST", &format!("/posts/{}/reports", spam_ids[0]), json!({ "reason": "spam" }))?;
    let list_reasons = |user: &User| user.list_field(&format!("{path}/reports"), "reports", "reason");
    scenario.observe_value(subject("reports"), json!(["spam"]), &[&owner], list_reasons);
    let list_requests = |user: &User| user.list_field(&format!("{path}/join-requests"), "requests", "identity");
    scenario.observe_value(subject("requests"), json!([newcomer.get_identity()]), &[&owner], list_requests);

    owner.restart_with(&["--offline"])?;
    spammer.call("POST", &format!("{path}/posts?wait=saved"), json!({ "text": "late spam" }))?;
    scenario.wait_until_replicated(&[&spammer, &member])?;
    scenario.kill_relays([0]);
    let revocation = json!({ "identities": [spammer.get_identity()], "remove_posts": true });
    owner.call("POST", &format!("{path}/revocations"), revocation)?;
    let decision = json!({ "identities": [newcomer.get_identity()], "is_approved": true });
    owner.call("POST", &format!("{path}/join-decisions"), decision)?;
    scenario.wipe_and_heal_relays()?;
    owner.restart_with(&[])?;
    let count_posts = |user: &User, state: &str| {
        let states = user.list_field(&format!("{path}/posts?limit=1000"), "posts", "state")?;
        Ok(states.as_array().into_iter().flatten().filter(|other| *other == state).count().into())
    };
    let readers = [&owner, &member, &newcomer];
    scenario
        .observe_value(subject("removed posts"), SPAM_POST_COUNT.into(), &readers, |user| count_posts(user, "removed"));
    scenario.observe_value(subject("reports"), json!([]), &[&owner], list_reasons);
    owner.call("POST", &format!("{path}/reinstatements"), json!({ "identity": spammer.get_identity() }))?;
    scenario
        .observe_value(subject("shown posts"), SPAM_POST_COUNT.into(), &readers, |user| count_posts(user, "original"));
    scenario.wait_until_replicated(&[&owner])
}

/// A sender starts a conversation while offline, and is killed. The recipient answers on one device while the other is off.
pub fn run_conversation(scenario: &mut Scenario) -> Result<()> {
    let subject = |name| (Promise::RequestsAreDelivered, name);
    let (owner, mut sender, laptop) =
        (scenario.start_person("owner")?, scenario.start_person("sender")?, scenario.start_person("laptop")?);
    let mut phone = scenario.link_device("phone", &laptop, "standard")?;
    scenario.create_unrecorded_feed(&owner, &[&sender, &laptop])?;
    scenario.wait_until_replicated(&[&owner, &laptop])?;
    sender.restart_with(&["--offline"])?;
    let conversation = sender.call("POST", "/conversations", json!({ "identity": laptop.get_identity() }))?;
    let path = format!("/feeds/{}/posts", conversation["id"].as_str().unwrap_or_default());
    sender.call("POST", &path, json!({ "text": "hello" }))?;
    scenario.kill_relays([0]);
    scenario.wipe_and_heal_relays()?;
    sender.restart_with(&[])?;
    let list_kinds = |user: &User| user.list_field("/requests", "requests", "kind");
    scenario.observe_value(subject("requests"), json!(["conversation"]), &[&laptop, &phone], list_kinds);
    scenario.observe_value(subject("requests to others"), json!([]), &[&owner, &sender], list_kinds);

    phone.device.process.kill();
    let id = laptop.list_field("/requests", "requests", "id")?[0].as_str().unwrap_or_default().to_owned();
    laptop.call("POST", &format!("/requests/{id}/acceptance"), Value::Null)?;
    laptop.call("PUT", &format!("/blocks/{}", owner.get_identity()), Value::Null)?;
    owner.call("POST", "/conversations", json!({ "identity": laptop.get_identity() }))?;
    scenario.wait_until_replicated(&[&owner, &laptop])?;
    phone.restart_with(&[])?;
    let list_texts = |user: &User| user.list_field(&path, "posts", "text");
    scenario.observe_value(subject("texts"), json!(["hello"]), &[&laptop, &phone], list_texts);
    scenario.observe_value(subject("requests"), json!([]), &[&laptop, &phone], list_kinds);
    Ok(())
}

/// An owner converts a feed while offline, and is killed. Meanwhile an admin removes a member, and posts in the predecessor.
pub fn run_conversion(scenario: &mut Scenario) -> Result<()> {
    let subject = |name| (Promise::ConversionKeepsFeed, name);
    let (mut owner, mut admin, removed) =
        (scenario.start_person("owner")?, scenario.start_person("admin")?, scenario.start_person("removed")?);
    let feed = scenario.create_unrecorded_feed(&owner, &[&admin, &removed])?;
    let path = format!("/feeds/{feed}");
    owner.call("POST", &format!("{path}/grants"), json!({ "identities": [admin.get_identity()], "role": "admin" }))?;
    owner.call("POST", &format!("{path}/posts?wait=saved"), json!({ "text": "earlier" }))?;
    scenario.fleet.harness.wait_until_converged(&feed, &[&owner.device, &admin.device], STEP_TIMEOUT)?;
    owner.restart_with(&["--offline"])?;
    owner.call("POST", &format!("{path}/conversion"), Value::Null)?;
    admin.call("POST", &format!("{path}/revocations"), json!({ "identities": [removed.get_identity()] }))?;
    admin.call("POST", &format!("{path}/posts?wait=saved"), json!({ "text": "concurrent" }))?;
    scenario.wait_until_replicated(&[&admin])?;
    scenario.kill_relays([0]);
    scenario.wipe_and_heal_relays()?;
    owner.restart_with(&[])?;
    admin.restart_with(&[])?;
    let read_format = |user: &User| Ok(user.call("GET", &path, Value::Null)?["format"].clone());
    scenario.observe_value(subject("format"), json!(2), &[&owner, &admin], read_format);
    let list_roles = |user: &User| user.list_field(&format!("{path}/members"), "members", "role");
    scenario.observe_value(subject("roles"), json!(["owner", "admin"]), &[&owner, &admin], list_roles);
    admin.call("POST", &format!("{path}/posts?wait=saved"), json!({ "text": "later" }))?;
    let list_texts = |user: &User| {
        let texts = user.list_field(&format!("{path}/posts"), "posts", "text")?;
        Ok(texts
            .as_array()
            .into_iter()
            .flatten()
            .filter(|text| !text.to_string().contains("upgrade"))
            .cloned()
            .collect())
    };
    scenario.observe_value(subject("texts"), json!(["earlier", "concurrent", "later"]), &[&owner, &admin], list_texts);
    scenario.wait_until_replicated(&[&owner, &admin])
}

/// An owner reacts, pins and renames while offline, and is killed. A member's phone takes back the laptop's reaction.
pub fn run_reactions(scenario: &mut Scenario) -> Result<()> {
    let subject = |name| (Promise::AnnotationsAgree, name);
    let (mut owner, laptop) = (scenario.start_person("owner")?, scenario.start_person("laptop")?);
    let phone = scenario.link_device("phone", &laptop, "standard")?;
    let feed = scenario.create_unrecorded_feed(&owner, &[&laptop])?;
    let id = owner.call("POST", &format!("/feeds/{feed}/posts?wait=saved"), json!({ "text": "text" }))?["id"].clone();
    let (feed_path, post_path) = (format!("/feeds/{feed}"), format!("/posts/{}", id.as_str().unwrap_or_default()));
    let reaction_path = format!("{post_path}/reactions/%F0%9F%91%8D");
    scenario.fleet.harness.wait_until_converged(&feed, &[&owner.device, &laptop.device], STEP_TIMEOUT)?;
    scenario.wait_until_replicated(&[&owner, &laptop])?;
    owner.restart_with(&["--offline"])?;
    scenario.kill_relays([0]);
    [&owner, &laptop].iter().try_for_each(|user| user.call("PUT", &reaction_path, Value::Null).map(drop))?;
    owner.call("PUT", &format!("{post_path}/pin"), Value::Null)?;
    owner.call("PATCH", &feed_path, json!({ "name": "renamed", "description": "rules" }))?;
    scenario.wipe_and_heal_relays()?;
    owner.restart_with(&[])?;
    let (users, list_counts) =
        ([&owner, &laptop, &phone], |user: &User| user.list_field(&post_path, "reactions", "count"));
    scenario.observe_value(subject("reactions"), json!([2]), &users, list_counts);
    scenario.observe_value(subject("profile"), json!(["renamed", "rules", [id]]), &users, |user| {
        user.call("GET", &feed_path, Value::Null)
            .map(|feed| json!([feed["name"], feed["description"], feed["pinned_posts"]]))
    });
    phone.call("DELETE", &reaction_path, Value::Null)?;
    scenario.observe_value(subject("reactions"), json!([1]), &users, list_counts);
    Ok(())
}
