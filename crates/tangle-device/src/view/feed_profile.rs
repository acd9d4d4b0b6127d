//! What a feed's admins set: its name, its description and its pinned posts.

use serde::{Deserialize, Serialize};
use tangle_core::{PostId, TangleId};
use tangle_sync::Time;

use super::annotations::{Annotation, Register, Subject};
use super::limits::{MAX_DESCRIPTION_BYTES, MAX_PINNED_POSTS};
use crate::error::{FeedError, ViewError};
use crate::limits::MAX_NAME_BYTES;
use crate::{DeviceNode, Result};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedProfile {
    /// Present if the feed has been renamed.
    pub name: Option<String>,
    pub description: String,
    /// The latest pin first, without the messages that are deleted, removed or hidden.
    pub pinned_posts: Vec<PostId>,
    /// Whether it can change without a new post, because a body or a key has not arrived.
    pub is_partial: bool,
}

/// Returns the name of the register that `annotation` sets, or `None` if it exceeds a limit.
pub(super) fn get_register_name(annotation: &Annotation) -> Option<Vec<u8>> {
    match annotation {
        Annotation::Pin { target, .. } => Some(target.0.to_vec()),
        Annotation::Name(name) if name.len() <= MAX_NAME_BYTES && !name.trim().is_empty() => Some(b"name".to_vec()),
        Annotation::Description(text) if text.len() <= MAX_DESCRIPTION_BYTES => Some(b"description".to_vec()),
        _ => None,
    }
}

impl DeviceNode {
    /// Reads the profile from the committed posts. [`get_overview`](Self::get_overview) has a stored copy.
    pub fn read_feed_profile(&mut self, feed: TangleId) -> Result<FeedProfile> {
        if !self.get_store().contains_tangle(&feed) {
            return Ok(FeedProfile::default());
        }
        let (mut profile, pinned_indexes) = self.read_feed(feed, |reader| {
            let (mut profile, mut pins) =
                (FeedProfile { is_partial: reader.index_annotations()?.is_partial, ..Default::default() }, Vec::new());
            for Register { index, annotation, .. } in reader.list_registers(Subject::Profile)? {
                match annotation {
                    Annotation::Name(name) => profile.name = Some(name),
                    Annotation::Description(text) => profile.description = text,
                    Annotation::Pin { target, is_set: true } => pins.push((index, target)),
                    _ => {}
                }
            }
            let targets = reader.read_graph(|graph| {
                pins.sort_by(|left, right| graph.compare_display_order(right.0, left.0));
                let find_message = |id: &PostId| graph.get_index(id).filter(|&index| graph.is_content(index));
                Vec::from_iter(pins.iter().filter_map(|(_, id)| Some((find_message(id)?, *id))))
            })?;
            Ok((profile, targets))
        })?;
        for (index, id) in pinned_indexes {
            if profile.pinned_posts.len() < MAX_PINNED_POSTS && !self.is_concealed(feed, index)? {
                profile.pinned_posts.push(id);
            }
        }
        self.store_present_name(feed, profile.name.as_deref());
        Ok(profile)
    }

    /// Sets the name, the description or both, as an admin.
    pub fn describe_feed(
        &mut self,
        now: Time,
        feed: TangleId,
        name: Option<String>,
        description: Option<String>,
    ) -> Result<()> {
        name.as_deref().map(|name| crate::node::check_name("feed name", name)).transpose()?;
        if let Some(byte_count) = description.as_ref().map(String::len).filter(|count| *count > MAX_DESCRIPTION_BYTES) {
            return Err(
                FeedError::NameTooLong { subject: "description", byte_count, limit: MAX_DESCRIPTION_BYTES }.into()
            );
        }
        self.check_admin(feed)?;
        let values = name.map(Annotation::Name).into_iter().chain(description.map(Annotation::Description));
        self.set_profile_values(now, feed, values.collect())
    }

    /// Pins or unpins the message `target`, as an admin.
    pub fn set_pinned(&mut self, now: Time, feed: TangleId, target: PostId, is_set: bool) -> Result<()> {
        self.check_admin(feed)?;
        self.read_feed(feed, |reader| {
            let index = reader.find_message(&target)?;
            if is_set { reader.check_not_erased(index, target) } else { Ok(()) }
        })?;
        let mut pinned_posts = Vec::new();
        for tangle in self.get_successors().list_tangles(feed) {
            pinned_posts.extend(self.read_feed_profile(tangle)?.pinned_posts);
        }
        if is_set && pinned_posts.len() >= MAX_PINNED_POSTS && !pinned_posts.contains(&target) {
            return Err(ViewError::TooManyPins { limit: MAX_PINNED_POSTS }.into());
        }
        self.set_profile_values(now, feed, vec![Annotation::Pin { target, is_set }])
    }

    /// Signs those of `values` that are not in effect.
    fn set_profile_values(&mut self, now: Time, feed: TangleId, mut values: Vec<Annotation>) -> Result<()> {
        let mut registers = self.read_feed(feed, |reader| reader.list_registers(Subject::Profile))?;
        values.retain(|value| registers.iter().all(|register| register.annotation != *value));
        registers.retain(|register| {
            values.iter().any(|value| get_register_name(value) == get_register_name(&register.annotation))
        });
        if !values.is_empty() {
            let parents = Vec::from_iter(registers.into_iter().flat_map(|register| register.parents));
            self.publish_annotations(now, feed, (&values, &parents), None)?;
        }
        Ok(())
    }
}
