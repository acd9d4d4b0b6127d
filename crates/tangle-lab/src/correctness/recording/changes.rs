//! Batches, deletions, grants and revocations.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::Value;
use tangle_harness::has_text_on_disk;

use super::client::EVENT_IDLE_TIMEOUT;
use super::{RecordingClient, get_unix_time_us};
use crate::correctness::check::record::{Operation, abbreviate_id};

/// The promised time within which a deleted text leaves the disk of the device that deleted it.
const ERASURE_TIMEOUT: Duration = Duration::from_secs(60);

impl RecordingClient {
    /// A batch with an unknown outcome is not repeated, so that a part of it would stay visible.
    pub fn publish_batch(&mut self, feed: &str, post_count: usize) -> Result<()> {
        let start_us = get_unix_time_us();
        let texts: Vec<_> = (0..post_count).map(|index| format!("{}-{start_us}-{index}", self.name)).collect();
        for text in &texts {
            self.record(start_us, Operation::PublishRequest { feed: feed.to_owned(), text: text.clone() });
        }
        self.record(start_us, Operation::BatchRequest { feed: feed.to_owned(), texts: texts.clone() });
        match self.call(|api| api.publish_batch(feed, &texts)) {
            Ok(ids) => {
                self.watched_posts.extend(ids.last().map(|id| (feed.to_owned(), abbreviate_id(id))));
                for (text, id) in texts.into_iter().zip(ids) {
                    let (feed, id) = (feed.to_owned(), abbreviate_id(id));
                    self.record(start_us, Operation::PublishAccepted { feed, text, id, is_saved: false });
                }
            }
            Err(error) if error.get_status() == Some(403) => {
                texts.into_iter().for_each(|text| self.record(start_us, Operation::PublishRefused { text }));
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Deletes the newest single post of this client, and searches the routes of that post for its text.
    pub fn delete_newest_post(&mut self) -> Result<()> {
        let Some((feed, id, text)) = self.deletable_posts.pop() else { return Ok(()) };
        let body = self
            .call(|api| api.get_bytes(&format!("/v1/export?feed={feed}")))
            .ok()
            .and_then(|export| find_body(&export, &id));
        let (start_us, path) = (get_unix_time_us(), format!("/v1/posts/{id}"));
        self.record(start_us, Operation::DeletionRequest { id: id.clone() });
        self.call(|api| api.call::<Value>("DELETE", &path, Value::Null))?;
        self.record(start_us, Operation::Deleted { feed, id: id.clone() });
        self.deleted_bodies.extend(body.map(|body| (id.clone(), body)));
        self.deleted_posts.push((id.clone(), text.clone()));
        for route in ["", "/explanation", "/neighborhood"].map(|suffix| format!("{path}{suffix}")) {
            let start_us = get_unix_time_us();
            let is_found = self.call(|api| api.get::<Value>(&route))?.to_string().contains(&text);
            self.record(start_us, Operation::TextSearch { id: id.clone(), route, is_found });
        }
        Ok(())
    }

    /// Searches all events, from the start of the device's history, for the texts that this client has deleted.
    pub(super) fn search_replayed_events(&mut self) -> Result<()> {
        if self.deleted_posts.is_empty() {
            return Ok(());
        }
        let (start_us, mut data) = (get_unix_time_us(), String::new());
        let stream = self.call(|api| api.open_events(None))?;
        while let Some(event) = stream.receive_event(EVENT_IDLE_TIMEOUT)? {
            data.push_str(&event.data);
        }
        for (id, text) in &self.deleted_posts {
            let (id, route) = (id.clone(), "/v1/events".to_owned());
            self.record(start_us, Operation::TextSearch { id, route, is_found: data.contains(text) });
        }
        Ok(())
    }

    /// Searches a new export, and the device's files once their time is up, for the bodies that this client has deleted.
    pub(super) fn search_stored_texts(&mut self) -> Result<()> {
        if self.deleted_bodies.is_empty() {
            return Ok(());
        }
        let (start_us, deadline) = (get_unix_time_us(), Instant::now() + ERASURE_TIMEOUT);
        let export = self.call(|api| api.get_bytes("/v1/export"))?;
        for (id, body) in &self.deleted_bodies {
            while has_text_on_disk(&self.data_directory, body) && Instant::now() < deadline {
                std::thread::sleep(Duration::from_secs(1));
            }
            for (route, is_found) in [
                ("/v1/export", export.windows(body.len()).any(|window| window == body)),
                ("the data directory", has_text_on_disk(&self.data_directory, body)),
            ] {
                self.record(start_us, Operation::TextSearch { id: id.clone(), route: route.to_owned(), is_found });
            }
        }
        Ok(())
    }

    /// `subject` is a person's identity and contact.
    pub fn grant_role(&mut self, feed: &str, subject: (&str, &str), role: &str, is_permanent: bool) -> Result<()> {
        let (identity, contact) = subject;
        self.record_instant(Operation::GrantRequest { feed: feed.into(), identity: identity.into(), is_permanent });
        Ok(self.call(|api| api.grant_role(feed, &[contact], role)).map(drop)?)
    }

    /// The caller must be the owner, and nobody may grant `identity` a role in `feed` afterwards.
    pub fn remove_member(&mut self, feed: &str, identity: &str) -> Result<()> {
        let start_us = get_unix_time_us();
        let id = abbreviate_id(self.call(|api| api.revoke_members(feed, &[identity]))?);
        self.record(start_us, Operation::MemberRemoved { feed: feed.into(), identity: identity.into(), id });
        Ok(())
    }

    pub fn revoke_key(&mut self, key: &str) -> Result<()> {
        let start_us = get_unix_time_us();
        self.record(start_us, Operation::KeyRevocationRequest { key: key.into() });
        self.call(|api| api.revoke_device(key))?;
        self.record(start_us, Operation::KeyRevoked { key: key.into() });
        Ok(())
    }
}

/// Returns the body of the post with the abbreviated `id` in the file `export`.
pub fn find_body(export: &[u8], id: &str) -> Option<Vec<u8>> {
    let mut reader = tangle_device::ExportReader::new(export).ok()?;
    let mut posts = std::iter::from_fn(|| reader.read_chunk().ok()?).flat_map(|(_, posts)| posts);
    Some(posts.find(|post| abbreviate_id(post.id()) == id)?.body().bytes()?.to_vec())
}
