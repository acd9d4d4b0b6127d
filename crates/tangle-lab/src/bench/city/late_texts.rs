//! Finds the time at which a device has a post's text, which may be later than the post's `post` event.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde_json::Value;
use tangle_harness::{Event, Post};

use crate::correctness::recording::is_text_pending;

/// The posts whose `post` event had the state `missing` or `awaiting_key`.
#[derive(Default)]
pub struct LateTexts {
    /// The feed of each post that still lacks its text, by post ID.
    pending_feeds: BTreeMap<String, String>,
    /// The number of `post` events without a text, by state.
    pub counts: BTreeMap<String, u64>,
}

impl LateTexts {
    /// Returns the posts whose texts are available from `event` on. After a `key` event, `get_post` reads them by ID.
    pub fn list_readable_posts(&mut self, event: &Event, get_post: impl Fn(&str) -> Result<Post>) -> Result<Vec<Post>> {
        let mut posts: Vec<Post> = match &*event.name {
            "post" => {
                let post: Post = serde_json::from_str(&event.data)?;
                ensure!(!self.pending_feeds.contains_key(&post.id), "post {} has a second `post` event", post.id);
                if !is_text_pending(&post) {
                    return Ok(vec![post]);
                }
                let state = post.extra.get("state").and_then(Value::as_str).unwrap_or_default();
                *self.counts.entry(state.to_owned()).or_default() += 1;
                self.pending_feeds.insert(post.id, post.feed);
                Vec::new()
            }
            "post_update" => vec![serde_json::from_str(&event.data)?],
            "key" => {
                let data: Value = serde_json::from_str(&event.data)?;
                let pending = self.pending_feeds.iter().filter(|(_, feed)| data["feed"] == **feed);
                pending.map(|(id, _)| get_post(id)).collect::<Result<_>>()?
            }
            _ => Vec::new(),
        };
        posts.retain(|post| !is_text_pending(post) && self.pending_feeds.remove(&post.id).is_some());
        Ok(posts)
    }

    pub fn list_pending_ids(&self) -> impl Iterator<Item = &String> {
        self.pending_feeds.keys()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn create_post(id: &str, state: &str) -> Value {
        let text = (state == "original").then_some("text");
        json!({ "id": id, "feed": "F", "identity": "I", "key": "K", "timestamp": 0, "text": text, "state": state,
            "concurrent_with_revocation": false })
    }

    #[test]
    fn late_text_is_delivered_once_by_the_event_that_provides_it() {
        let mut texts = LateTexts::default();
        let mut handle_event = |name: &str, data: Value| {
            let event =
                Event { id: None, name: name.into(), data: data.to_string(), received_at: std::time::Instant::now() };
            let posts =
                texts.list_readable_posts(&event, |id| Ok(serde_json::from_value(create_post(id, "original"))?));
            posts.ok().map(|posts| Vec::from_iter(posts.into_iter().map(|post| post.id)).join(","))
        };
        for (name, data, expected_ids) in [
            ("post", create_post("A", "original"), Some("A")),
            ("post", create_post("B", "missing"), Some("")),
            ("post", create_post("B", "original"), None),
            ("post_update", create_post("B", "awaiting_key"), Some("")),
            ("post_update", create_post("B", "original"), Some("B")),
            ("post_update", create_post("B", "original"), Some("")),
            ("post", create_post("C", "awaiting_key"), Some("")),
            ("key", json!({ "feed": "other" }), Some("")),
            ("key", json!({ "feed": "F" }), Some("C")),
        ] {
            assert_eq!(handle_event(name, data.clone()).as_deref(), expected_ids, "{name} {data}");
        }
        assert_eq!((texts.list_pending_ids().count(), texts.counts.values().sum::<u64>()), (0, 2));
    }
}
