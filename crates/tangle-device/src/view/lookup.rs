//! Finds posts and people from what a user types.

use std::fmt::Display;
use std::ops::RangeInclusive;

use tangle_core::{Graph, IdentityId, PostId, PublicKey, TangleId, Verdict};
use unicode_normalization::UnicodeNormalization;

use super::limits::MIN_PREFIX_LENGTH;
use crate::error::ViewError;
use crate::{DeviceNode, KeyInfo, Result};

/// Returns whether the text form of `id` starts with `query`, which must not be too short to be deliberate.
pub fn matches_prefix(id: &impl Display, query: &str) -> bool {
    query.len() >= MIN_PREFIX_LENGTH && id.to_string().starts_with(&query.to_ascii_lowercase())
}

/// Returns the one candidate that `query` matched. `noun` names what was searched, such as `feed`.
pub fn select_unique_match<T: Display + Ord>(noun: &str, query: &str, mut matches: Vec<T>) -> Result<T> {
    const LISTED_MATCH_COUNT: usize = 5;
    matches.sort();
    matches.dedup();
    if matches.len() > 1 {
        let ids: Vec<_> = matches.iter().take(LISTED_MATCH_COUNT).map(T::to_string).collect();
        let (match_count, ids) = (matches.len(), ids.join(", "));
        return Err(ViewError::AmbiguousQuery { noun: noun.into(), query: query.into(), match_count, ids }.into());
    }
    matches.pop().ok_or_else(|| ViewError::NoMatch { noun: noun.into(), query: query.into() }.into())
}

/// Returns the form in which names are compared. Keyboards and file systems compose accented letters differently.
pub fn normalize_name(name: &str) -> String {
    name.trim().nfc().collect()
}

/// Returns whether `query` is a prefix of `key`, or its `name`.
pub fn matches_key(key: &impl Display, name: Option<&str>, query: &str) -> bool {
    matches_prefix(key, query.trim()) || name.is_some_and(|name| normalize_name(name) == normalize_name(query))
}

/// Returns the one of `keys` whose prefix or name is `query`. A name selects only live keys, so that it can be used
/// again after a revocation.
pub fn find_key<'a>(noun: &str, query: &str, keys: impl IntoIterator<Item = &'a KeyInfo>) -> Result<PublicKey> {
    let is_match = |info: &&KeyInfo| matches_key(&info.key, info.name.as_deref().filter(|_| !info.is_revoked), query);
    select_unique_match(noun, query.trim(), keys.into_iter().filter(is_match).map(|info| info.key).collect())
}

impl DeviceNode {
    /// Returns the tangle and the ID of the post whose ID is or starts with `query`, in `feeds` or else in all tangles.
    pub fn find_post(&mut self, query: &str, feeds: Option<&[TangleId]>) -> Result<(TangleId, PostId)> {
        let query = query.trim();
        let mut tangles = feeds.map_or_else(|| self.get_store().list_tangles(), <[_]>::to_vec);
        tangles.sort_by_key(|tangle| !self.get_store().is_graph_open(tangle));
        let id = match query.parse() {
            Ok(id) => id,
            Err(_) => {
                let mut matches = Vec::new();
                if let Some(ids) = parse_id_prefix(query) {
                    let list_matches = |graph: &Graph| Some(graph.list_known_ids(&ids)).filter(|ids| !ids.is_empty());
                    for tangle in &tangles {
                        matches.extend(self.get_store_mut().search_graph(tangle, list_matches)?.unwrap_or_default());
                    }
                }
                select_unique_match("post", query, matches)?
            }
        };
        // An identity post can be held in one feed and valid in another tangle.
        let mut tangles_with_post = Vec::new();
        for tangle in tangles {
            match self.get_store_mut().search_graph(&tangle, |graph| graph.get_verdict(&id))? {
                Some(Verdict::Valid) => return Ok((tangle, id)),
                Some(_) => tangles_with_post.push((tangle, id)),
                None => {}
            }
        }
        tangles_with_post.pop().ok_or(ViewError::UnknownPost { id }.into())
    }

    /// Returns the person in `feed` whom `query` names: by display name, with or without its suffix, or by ID prefix.
    pub fn find_person(&mut self, feed: TangleId, query: &str) -> Result<IdentityId> {
        let matches = self.read_feed(feed, |reader| reader.find_identities(query.trim()))?;
        select_unique_match("person", query, matches)
    }
}

/// Returns the IDs whose text form starts with `prefix`, or `None` if there is none or `prefix` is too short.
fn parse_id_prefix(prefix: &str) -> Option<RangeInclusive<PostId>> {
    let complete = |suffix: PostId| format!("{prefix}{}", suffix.to_string().get(prefix.len()..)?).parse().ok();
    let ids = complete(PostId([0; 32]))?..=complete(PostId([0xff; 32]))?;
    matches_prefix(ids.start(), prefix).then_some(ids)
}
