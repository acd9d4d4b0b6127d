//! The client of one daemon. It tolerates the daemon's death and restart.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};
use tangle_harness::{ApiClient, EventStream, Feed, Post};

use super::recorder::is_text_pending;
use super::{Recorder, get_unix_time_us};
use crate::correctness::check::history::History;
use crate::correctness::check::record::{Operation, Summary, Timeline, Verdict, abbreviate_id};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// How long the event stream must be idle to count as complete.
pub(super) const EVENT_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_POLLED_POST_COUNT: usize = 8;

/// An error of any method means that the outcome is unknown, and the history then says no more than that.
pub struct RecordingClient {
    pub name: String,
    pub(super) recorder: Arc<Recorder>,
    pub(super) data_directory: PathBuf,
    api: Option<ApiClient>,
    events: Option<EventStream>,
    event_cursor: Option<String>,
    /// The feed and text of the publishes with an unknown outcome.
    unresolved_publishes: Vec<(String, String)>,
    /// The feed and ID of the posts that were last seen held, or own and unsaved.
    pub(super) watched_posts: BTreeSet<(String, String)>,
    summaries: HashMap<String, Summary>,
    is_revoked: bool,
    /// The feeds of `record_account`. If set, the events of other feeds are not recorded.
    recorded_feeds: Option<Vec<String>>,
    /// The feed, ID and text of the accepted single posts that this client has not tried to delete.
    pub(super) deletable_posts: Vec<(String, String, String)>,
    /// The ID and text of the posts that this client has deleted.
    pub(super) deleted_posts: Vec<(String, String)>,
    /// Their IDs and their bodies as stored, which are encrypted in a members-only feed.
    pub(super) deleted_bodies: Vec<(String, Vec<u8>)>,
}

fn create_summary(feed: Feed) -> Summary {
    let (post_count, is_current) = (feed.post_count as usize, feed.is_current);
    Summary { feed: feed.id, digest: feed.digest, post_count, is_current }
}

impl RecordingClient {
    pub fn new(name: &str, data_directory: &Path, recorder: &Arc<Recorder>) -> Self {
        Self {
            name: name.to_owned(),
            recorder: recorder.clone(),
            data_directory: data_directory.to_owned(),
            api: None,
            events: None,
            event_cursor: None,
            unresolved_publishes: Vec::new(),
            watched_posts: BTreeSet::new(),
            summaries: HashMap::new(),
            is_revoked: false,
            recorded_feeds: None,
            deletable_posts: Vec::new(),
            deleted_posts: Vec::new(),
            deleted_bodies: Vec::new(),
        }
    }

    /// Continues the work of an earlier client of this device: its event stream and its unresolved publishes.
    pub fn resume_from(&mut self, history: &History) {
        for record in history.records.iter().filter(|record| record.device == self.name) {
            match &record.operation {
                Operation::Events { cursor, .. } => self.event_cursor.clone_from(cursor),
                Operation::PublishRequest { feed, text } => {
                    self.unresolved_publishes.push((feed.clone(), text.clone()))
                }
                Operation::PublishAccepted { text, .. } | Operation::PublishRefused { text } => {
                    self.unresolved_publishes.retain(|(_, other)| other != text);
                }
                _ => {}
            }
        }
    }

    pub fn record(&self, start_us: u64, operation: Operation) {
        self.recorder.record(&self.name, start_us, operation);
    }

    pub fn record_instant(&self, operation: Operation) {
        self.recorder.record_instant(&self.name, operation);
    }

    /// Makes an unrecorded call. After a failure, the next call reads the daemon's address and token again.
    pub fn call<T>(
        &mut self,
        request: impl FnOnce(&ApiClient) -> tangle_harness::Result<T>,
    ) -> tangle_harness::Result<T> {
        let mut api = self.api.take().map_or_else(|| ApiClient::read_api_file(&self.data_directory), Ok)?;
        api.timeout = REQUEST_TIMEOUT;
        let result = request(&api)?;
        self.api = Some(api);
        Ok(result)
    }

    /// Makes the next call read the daemon's address and token again.
    pub fn reset_connection(&mut self) {
        (self.api, self.events) = (None, None);
    }

    pub fn record_account(&mut self, feeds: &[String]) -> Result<()> {
        let status = self.call(ApiClient::get_status)?;
        let operation = Operation::Device { identity: status.identity, key: status.key, feeds: feeds.to_vec() };
        self.record_instant(operation);
        self.recorded_feeds = Some(feeds.to_vec());
        Ok(())
    }

    pub fn create_feed(&mut self, name: &str, is_public: bool) -> Result<String> {
        let feed = self.call(|api| api.create_feed(name, is_public))?;
        self.record_instant(Operation::Feed { feed: feed.clone(), is_public });
        Ok(feed)
    }

    /// Publishes a new post. With `saved_timeout_s`, the call waits for two receipts.
    pub fn publish_post(&mut self, feed: &str, saved_timeout_s: Option<u64>) -> Result<()> {
        let text = format!("{}-{}", self.name, get_unix_time_us());
        self.send_publish(feed.to_owned(), text, saved_timeout_s)
    }

    /// Repeats each publish with an unknown outcome, with its idempotency key.
    pub fn retry_publishes(&mut self) -> Result<()> {
        while let Some((feed, text)) = self.unresolved_publishes.pop() {
            self.send_publish(feed, text, None)?;
        }
        Ok(())
    }

    fn send_publish(&mut self, feed: String, text: String, saved_timeout_s: Option<u64>) -> Result<()> {
        let query = saved_timeout_s.map_or_else(String::new, |seconds| format!("?wait=saved&timeout_s={seconds}"));
        let (path, body) = (format!("/v1/feeds/{feed}/posts{query}"), json!({ "text": text }).to_string());
        let start_us = get_unix_time_us();
        self.record(start_us, Operation::PublishRequest { feed: feed.clone(), text: text.clone() });
        let headers = [("Idempotency-Key", text.as_str())];
        match self.call(|api| api.send_request("POST", &path, &headers, body.as_bytes())?.into_json::<Post>()) {
            Ok(post) => {
                let is_saved = saved_timeout_s.is_some() || post.extra.get("is_saved") == Some(&Value::Bool(true));
                let id = abbreviate_id(&post.id);
                if !is_saved {
                    self.watched_posts.insert((feed.clone(), id.clone()));
                }
                self.deletable_posts.push((feed.clone(), id.clone(), text.clone()));
                self.record(start_us, Operation::PublishAccepted { feed, text, id, is_saved });
            }
            Err(error) if error.get_status() == Some(403) => self.record(start_us, Operation::PublishRefused { text }),
            Err(error) => {
                self.unresolved_publishes.push((feed, text));
                return Err(error.into());
            }
        }
        Ok(())
    }

    pub fn read_timeline(&mut self, feed: &str, is_read_back: bool) -> Result<()> {
        let start_us = get_unix_time_us();
        let (before, posts, after) =
            self.call(|api| Ok((api.get_feed(feed)?, api.list_posts(feed)?, api.get_feed(feed)?)))?;
        let labelled_posts = posts.iter().filter(|post| post.concurrent_with_revocation);
        let labelled_ids = labelled_posts.map(|post| abbreviate_id(&post.id)).collect();
        // A home withholds a deleted text also from a former member, who never gets the deletion. That post is `missing`.
        let (pending_posts, deleted_posts): (Vec<_>, Vec<_>) = posts
            .iter()
            .filter(|post| post.text.as_ref().is_none_or(String::is_empty) || is_text_pending(post))
            .partition(|post| is_text_pending(post));
        let [pending_ids, deleted_ids] =
            [pending_posts, deleted_posts].map(|posts| posts.iter().map(|post| abbreviate_id(&post.id)).collect());
        let ids = posts.into_iter().map(|post| self.recorder.record_content(&self.name, post)).collect();
        let (is_stable, summary) = (before.digest == after.digest, create_summary(before));
        let timeline = Timeline { summary, is_stable, is_read_back, ids, labelled_ids, deleted_ids, pending_ids };
        self.record(start_us, Operation::Timeline(timeline));
        Ok(())
    }

    /// Records the summaries of `feeds` that differ from those of the previous call, and returns those summaries.
    pub fn poll_summaries(&mut self, feeds: &[String]) -> Result<Vec<Summary>> {
        let start_us = get_unix_time_us();
        let mut response: Value = self.call(|api| api.get("/v1/feeds"))?;
        let listed: Vec<Feed> = serde_json::from_value(response["feeds"].take())?;
        let mut changed: Vec<_> =
            listed.into_iter().filter(|feed| feeds.contains(&feed.id)).map(create_summary).collect();
        changed
            .retain(|summary| self.summaries.insert(summary.feed.clone(), summary.clone()).as_ref() != Some(summary));
        changed.iter().for_each(|summary| self.record(start_us, Operation::Summary(summary.clone())));
        Ok(changed)
    }

    /// Makes the next poll record every summary.
    pub fn forget_summaries(&mut self) {
        self.summaries.clear();
    }

    pub fn read_members(&mut self, feed: &str) -> Result<()> {
        let start_us = get_unix_time_us();
        let identities = self.call(|api| api.list_members(feed))?.into_iter().map(|member| member.identity).collect();
        self.record(start_us, Operation::Members { feed: feed.to_owned(), identities });
        Ok(())
    }

    pub fn read_outbox(&mut self) -> Result<()> {
        let start_us = get_unix_time_us();
        let unsaved_count = self.call(ApiClient::get_status)?.unsaved_count;
        self.record(start_us, Operation::Outbox { unsaved_count });
        Ok(())
    }

    pub fn read_joins(&mut self) -> Result<()> {
        let start_us = get_unix_time_us();
        let response: Value = self.call(|api| api.get("/v1/joins"))?;
        for join in response["joins"].as_array().into_iter().flatten() {
            let feed = serde_json::from_value(join["feed"].clone())?;
            self.record(start_us, Operation::JoinState { feed, is_pending: join["state"] == "pending" });
        }
        Ok(())
    }

    pub fn poll_revocation(&mut self) -> Result<()> {
        if !self.is_revoked && self.call(ApiClient::get_status)?.is_revoked {
            self.is_revoked = true;
            self.record_instant(Operation::RevocationSeen);
        }
        Ok(())
    }

    pub(super) fn read_post_state(&mut self, feed: &str, id: &str) -> Result<()> {
        let start_us = get_unix_time_us();
        let post = match self.call(|api| api.get_post(id)) {
            Err(error) if error.get_status() == Some(404) => json!({ "verdict": Verdict::Unknown }),
            result => result?,
        };
        let verdict = serde_json::from_value(post["verdict"].clone())?;
        let watched_post = (feed.to_owned(), id.to_owned());
        if verdict == Verdict::Held || post["is_saved"] == false {
            self.watched_posts.insert(watched_post);
        } else {
            self.watched_posts.remove(&watched_post);
        }
        let parents = post["parents"].as_array().into_iter().flatten().filter_map(Value::as_str).map(abbreviate_id);
        let (feed, id, is_saved) = (feed.to_owned(), id.to_owned(), post["is_saved"] == true);
        self.record(start_us, Operation::PostState { feed, id, verdict, is_saved, parents: parents.collect() });
        Ok(())
    }

    /// Reads the state of a few held or unsaved posts.
    pub fn poll_watched_posts(&mut self, rng: &mut impl rand::Rng) -> Result<()> {
        let posts =
            rand::seq::IteratorRandom::choose_multiple(self.watched_posts.iter().cloned(), rng, MAX_POLLED_POST_COUNT);
        posts.iter().try_for_each(|(feed, id)| self.read_post_state(feed, id))
    }

    /// Records the events that have arrived. With `is_complete`, it first waits until the stream is idle.
    pub fn read_events(&mut self, is_complete: bool) -> Result<()> {
        let (start_us, cursor) = (get_unix_time_us(), self.event_cursor.clone());
        let stream = self.events.take().map_or_else(|| self.call(|api| api.open_events(cursor.as_deref())), Ok)?;
        let mut posts = Vec::new();
        let result = loop {
            match stream.receive_event(if is_complete { EVENT_IDLE_TIMEOUT } else { Duration::ZERO }) {
                Ok(Some(event)) => {
                    let is_recorded =
                        |post: &Post| self.recorded_feeds.as_ref().is_none_or(|ids| ids.contains(&post.feed));
                    let post = event.parse_post()?.filter(is_recorded);
                    posts.extend(post.map(|post| (post.feed.clone(), self.recorder.record_content(&self.name, post))));
                    self.event_cursor = event.id.or(self.event_cursor.take());
                }
                result => break result,
            }
        };
        let is_complete = is_complete && result.is_ok();
        if is_complete || !posts.is_empty() {
            self.record(start_us, Operation::Events { posts, cursor: self.event_cursor.clone(), is_complete });
        }
        result?;
        self.events = Some(stream);
        Ok(())
    }

    /// Records everything that the reference rules need to check `feeds` on this device.
    pub fn read_final_state(&mut self, feeds: &[String], is_read_back: bool) -> Result<()> {
        for feed in feeds {
            self.read_timeline(feed, is_read_back)?;
            self.export_feed(feed)?;
            self.read_members(feed)?;
            self.read_timeline(feed, false)?;
        }
        self.search_replayed_events()?;
        self.search_stored_texts()?;
        self.read_events(true)
    }
}
