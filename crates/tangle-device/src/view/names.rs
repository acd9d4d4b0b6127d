//! The display names of the people in one feed.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{IdentityId, Kind, Post, PostId};

use super::limits::{MAX_SHOWN_NAME_CHARACTERS, MIN_PREFIX_LENGTH};
use crate::profile::get_display_name;

const SUFFIX_MARK: char = '#';
const UNNAMED_PREFIX_LENGTH: usize = 8;

struct NameEntry {
    name: String,
    skeleton: String,
    /// The timestamp and ID of the post that gives the name.
    version: (u64, PostId),
}

/// A function of the identity posts in a feed, whatever their arrival order.
#[derive(Default)]
pub(super) struct NameDirectory {
    names: BTreeMap<IdentityId, NameEntry>,
    identities_by_skeleton: BTreeMap<String, BTreeSet<IdentityId>>,
}

impl NameDirectory {
    pub fn add_post(&mut self, post: &Post) {
        if !matches!(post.kind(), Kind::IdentityMerge) {
            return;
        }
        let identity = post.identity();
        let Some(name) = get_display_name([post].into_iter()) else { return };
        let version = (post.header().timestamp, post.id());
        if let Some(old) = self.names.get(&identity) {
            if old.version > version {
                return;
            }
            self.identities_by_skeleton.entry(old.skeleton.clone()).or_default().remove(&identity);
        }
        let name: String = name.trim().chars().take(MAX_SHOWN_NAME_CHARACTERS).collect();
        let skeleton = compute_skeleton(&name);
        self.identities_by_skeleton.entry(skeleton.clone()).or_default().insert(identity);
        self.names.insert(identity, NameEntry { name, skeleton, version });
    }

    /// Returns the name, followed by a prefix of the identity's ID if the name could be taken for another person's.
    /// The prefix grows until it is unique, so mining an ID with the same prefix gains nothing.
    pub fn get_unique_name(&self, identity: &IdentityId) -> String {
        let (name, skeleton) = self.names.get(identity).map_or(("", ""), |entry| (&entry.name, &entry.skeleton));
        let namesakes = self.identities_by_skeleton.get(skeleton);
        let is_ambiguous = namesakes.is_some_and(|identities| identities.len() > 1);
        if !is_ambiguous && !skeleton.is_empty() && !name.contains(SUFFIX_MARK) {
            return name.to_owned();
        }
        let id = identity.to_string();
        // In a sorted set, the IDs with the longest common prefix are the two adjacent ones.
        let adjacent_ids = namesakes
            .into_iter()
            .flat_map(|identities| [identities.range(..identity).next_back(), identities.range(identity..).nth(1)])
            .flatten();
        let common_length = adjacent_ids
            .map(|other| other.to_string().bytes().zip(id.bytes()).take_while(|(left, right)| left == right).count())
            .max();
        let min_length = if name.is_empty() { UNNAMED_PREFIX_LENGTH } else { MIN_PREFIX_LENGTH };
        let length = common_length.map_or(0, |length| length + 1).max(min_length);
        format!("{name} {SUFFIX_MARK}{}", &id[..length]).trim_start().to_owned()
    }

    /// Lists the people whom `query` names, with or without the suffix, or whose ID starts with it.
    pub fn find_identities(&self, query: &str) -> Vec<IdentityId> {
        let (query_name, prefix) = query.rsplit_once(SUFFIX_MARK).unwrap_or((query, ""));
        let query_name = query_name.trim().to_lowercase();
        let is_match = |identity: &IdentityId, name: &str| {
            (name.to_lowercase() == query_name && identity.to_string().starts_with(prefix))
                || super::matches_prefix(identity, query.trim_start_matches(SUFFIX_MARK))
        };
        self.names.iter().filter(|(identity, entry)| is_match(identity, &entry.name)).map(|(id, _)| *id).collect()
    }
}

/// Maps names that look alike to one string: by Unicode's confusables, and without case, spacing or a forged suffix.
fn compute_skeleton(name: &str) -> String {
    let name = name.split(SUFFIX_MARK).next().unwrap_or_default().to_lowercase();
    // Lowercasing hides that `I` looks like `l`.
    let fold_letter = |character| if character == 'i' { 'l' } else { character };
    unicode_security::skeleton(&name)
        .filter(|character| character.is_alphanumeric())
        .flat_map(char::to_lowercase)
        .map(fold_letter)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::compute_skeleton;

    #[test]
    fn names_that_look_alike_share_a_skeleton() {
        for name in ["wu lin", "Wu\u{200b}Lin", "Wu L\u{456}n", "Wu Lin #abcd", "WU  LIN", "Wu Iin"] {
            assert_eq!(compute_skeleton(name), compute_skeleton("Wu Lin"), "{name}");
        }
        assert_ne!(compute_skeleton("Wu Lan"), compute_skeleton("Wu Lin"));
        assert_ne!(compute_skeleton("吴琳"), compute_skeleton("吴林"));
    }
}
