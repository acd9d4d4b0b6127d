//! The display names of the people in one feed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tangle_core::IdentityId;

use super::index::Table;
use super::limits::{MAX_SHOWN_NAME_CHARACTERS, MIN_PREFIX_LENGTH};
use super::reader::FeedReader;
use crate::Result;

pub(super) const SUFFIX_MARK: char = '#';
const UNNAMED_PREFIX_LENGTH: usize = 8;

#[derive(Serialize, Deserialize)]
struct NameRow {
    identity: IdentityId,
    name: String,
    /// `None` for a name without letters or digits.
    skeleton_hash: Option<[u8; 16]>,
}

impl NameRow {
    /// A capital can look like another letter although its lowercase form does not, as Greek `Ζ` does. The second key
    /// therefore replaces look-alikes before it ignores the case.
    fn list_namesakes_keys(&self) -> BTreeSet<[u8; 16]> {
        let appearance: String = unicode_security::skeleton(&self.name).collect();
        [self.skeleton_hash.unwrap_or_default()].into_iter().chain(hash_skeleton(&appearance)).collect()
    }
}

impl FeedReader<'_> {
    pub fn set_name(&mut self, identity: IdentityId, name: Option<String>) -> Result<()> {
        if let Some(old_row) = self.get_row::<NameRow>(Table::Names, &identity.0)? {
            for key in old_row.list_namesakes_keys() {
                let mut namesakes = self.get_namesakes(&key)?;
                namesakes.remove(&identity);
                self.put_row(Table::Namesakes, &key, Some(&namesakes).filter(|set| !set.is_empty()));
            }
        }
        let row = name.map(|name| {
            let name: String = name.trim().chars().take(MAX_SHOWN_NAME_CHARACTERS).collect();
            NameRow { identity, skeleton_hash: hash_skeleton(&name), name }
        });
        self.put_row(Table::Names, &identity.0, row.as_ref());
        for key in row.iter().flat_map(NameRow::list_namesakes_keys) {
            let mut namesakes = self.get_namesakes(&key)?;
            namesakes.insert(identity);
            self.put_row(Table::Namesakes, &key, Some(&namesakes));
        }
        Ok(())
    }

    fn get_namesakes(&mut self, key: &[u8; 16]) -> Result<BTreeSet<IdentityId>> {
        Ok(self.get_row(Table::Namesakes, key)?.unwrap_or_default())
    }

    fn list_namesakes(&mut self, row: &NameRow) -> Result<BTreeSet<IdentityId>> {
        let mut namesakes = BTreeSet::new();
        for key in row.list_namesakes_keys() {
            namesakes.append(&mut self.get_namesakes(&key)?);
        }
        Ok(namesakes)
    }

    /// Returns the name, followed by a prefix of the identity's ID if the name could be taken for another person's.
    /// The prefix grows until it is unique, so mining an ID with the same prefix gains nothing.
    pub fn get_name(&mut self, identity: &IdentityId) -> Result<String> {
        let row = self.get_row::<NameRow>(Table::Names, &identity.0)?;
        let namesakes = row.as_ref().map(|row| self.list_namesakes(row)).transpose()?;
        let (name, has_skeleton) = row.map(|row| (row.name, row.skeleton_hash.is_some())).unwrap_or_default();
        let is_ambiguous = namesakes.as_ref().is_some_and(|identities| identities.len() > 1);
        if !is_ambiguous && has_skeleton && !name.contains(SUFFIX_MARK) {
            return Ok(name);
        }
        let id = identity.to_string();
        // In a sorted set, the IDs with the longest common prefix are the two adjacent ones.
        let adjacent_ids = namesakes
            .iter()
            .flat_map(|identities| [identities.range(..identity).next_back(), identities.range(identity..).nth(1)])
            .flatten();
        let common_length = adjacent_ids
            .map(|other| other.to_string().bytes().zip(id.bytes()).take_while(|(left, right)| left == right).count())
            .max();
        let min_length = if name.is_empty() { UNNAMED_PREFIX_LENGTH } else { MIN_PREFIX_LENGTH };
        let length = common_length.map_or(0, |length| length + 1).max(min_length);
        Ok(format!("{name} {SUFFIX_MARK}{}", &id[..length]).trim_start().to_owned())
    }

    /// Lists every named person with the name as [`fold_text`] gives it.
    pub fn list_folded_names(&mut self) -> Result<Vec<(String, IdentityId)>> {
        Ok(self
            .scan_rows::<NameRow>(Table::Names, &[])?
            .iter()
            .map(|row| (fold_text(&row.name), row.identity))
            .collect())
    }

    /// Lists the people whom `query` names, with or without the suffix, or whose ID starts with it.
    pub fn find_identities(&mut self, query: &str) -> Result<Vec<IdentityId>> {
        let suffixed_query = query.rsplit_once(SUFFIX_MARK).filter(|(_, prefix)| !prefix.is_empty());
        let (whole_name, suffixed_query) =
            (fold_text(query), suffixed_query.map(|(name, prefix)| (fold_text(name), prefix)));
        let is_match = |identity: &IdentityId, name: &str| {
            let name = fold_text(name);
            name == whole_name
                || (suffixed_query.as_ref())
                    .is_some_and(|(query_name, prefix)| name == *query_name && identity.to_string().starts_with(prefix))
                || super::matches_prefix(identity, query.trim_start_matches(SUFFIX_MARK))
        };
        let rows = self.scan_rows::<NameRow>(Table::Names, &[])?;
        Ok(rows.iter().filter(|row| is_match(&row.identity, &row.name)).map(|row| row.identity).collect())
    }
}

pub(super) fn fold_text(text: &str) -> String {
    super::normalize_name(&text.to_lowercase())
}

fn hash_skeleton(name: &str) -> Option<[u8; 16]> {
    let skeleton = compute_skeleton(name);
    blake3::hash(skeleton.as_bytes()).as_bytes().first_chunk().copied().filter(|_| !skeleton.is_empty())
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
