//! Finds the names that follow an `@` in a text. Word boundaries are the simple ones of Unicode's TS 18, since the rules of UAX 29
//! would make one word of `@Tom's`.

use std::collections::BTreeSet;

use tangle_core::IdentityId;
use unicode_normalization::char::is_combining_mark;
use unicode_script::{Script, UnicodeScript};

use super::limits::{MAX_MENTIONS, MAX_SHOWN_NAME_CHARACTERS};
use super::names::{SUFFIX_MARK, fold_text};
use super::reader::FeedReader;
use crate::Result;

pub(super) const MENTION_MARKS: [char; 2] = ['@', '＠'];
/// The person's latest names in a feed that still count for older messages.
const MAX_OWN_NAME_COUNT: usize = 16;
/// How far the search for a URL or a domain goes from a mark.
const MAX_CONTEXT_BYTES: usize = 256;

impl FeedReader<'_> {
    /// Lists this person's folded names in the feed with the log indexes of their posts, in display order.
    pub fn list_own_names(&mut self) -> Result<Vec<(String, u32)>> {
        if let Some(names) = &self.cache.own_names {
            return Ok(names.clone());
        }
        let identity = self.context.identity.id;
        let names = self.read_graph(|graph| {
            let mut names = Vec::from_iter(crate::profile::iterate_display_names(graph, &identity));
            names.sort_by(|left, right| graph.compare_display_order(left.0, right.0));
            names.split_off(names.len().saturating_sub(MAX_OWN_NAME_COUNT))
        })?;
        let fold_name = |name: &str| fold_text(&String::from_iter(name.trim().chars().take(MAX_SHOWN_NAME_CHARACTERS)));
        Ok(self.cache.own_names.insert(names.iter().map(|(index, name)| (fold_name(name), *index)).collect()).clone())
    }

    /// Lists the people whom `text`, of the message at `index`, mentions. A former name of this person counts if the message
    /// precedes the rename, or is concurrent with it in post format 1.
    pub fn find_mentions(&mut self, index: u32, text: &str) -> Result<BTreeSet<IdentityId>> {
        if !text.contains(MENTION_MARKS) {
            return Ok(BTreeSet::new());
        }
        let (identity, own_names, mut names) =
            (self.context.identity.id, self.list_own_names()?, self.list_folded_names()?);
        self.read_graph(|graph| {
            let is_before = |rename| match graph.do_heads_cover_log() {
                true => !graph.is_in_past(rename, index),
                false => graph.get_timestamp(index) <= graph.get_timestamp(rename),
            };
            let renames = own_names.windows(2).filter(|pair| is_before(pair[1].1));
            names.extend(renames.map(|pair| (pair[0].0.clone(), identity)));
        })?;
        Ok(match_names(text, names, MAX_MENTIONS))
    }
}

/// Lists the people among the folded `names` whom `text` mentions, and stops once it has `max_count`. The longest name counts, and a
/// suffix selects among namesakes.
pub(super) fn match_names(text: &str, mut names: Vec<(String, IdentityId)>, max_count: usize) -> BTreeSet<IdentityId> {
    let mut identities = BTreeSet::new();
    if !text.contains(MENTION_MARKS) {
        return identities;
    }
    let text = fold_text(text);
    names.sort();
    for (start, mark) in text.match_indices(MENTION_MARKS) {
        let (before, after) = (&text[..start], &text[start + mark.len()..]);
        let (mut candidates, mut matches) = (&names[..], Vec::new());
        for (offset, character) in after.char_indices() {
            let prefix = &after[..offset + character.len_utf8()];
            candidates = &candidates[candidates.partition_point(|(name, _)| name.as_str() < prefix)..];
            if !candidates.first().is_some_and(|(name, _)| name.starts_with(prefix)) {
                break;
            }
            let namesakes = candidates.iter().take_while(|(name, _)| name == prefix);
            matches.extend(namesakes.filter_map(|(name, id)| Some((match_mention(after, name, id)?, *id))));
        }
        if let Some(max_length) = matches.iter().map(|(length, _)| *length).max()
            && !is_in_address(before, after)
        {
            identities.extend(matches.iter().filter(|(length, _)| *length == max_length).map(|(_, id)| id));
        }
        if identities.len() >= max_count {
            break;
        }
    }
    identities
}

/// Tells whether `character` continues a word. In a script without spaces, or with suffixes on names, any position is a boundary.
fn is_word_character(character: char) -> bool {
    use Script::{Han, Hangul, Hiragana, Katakana, Khmer, Lao, Myanmar, Thai};
    if character.is_ascii() {
        return character.is_ascii_alphanumeric();
    }
    let scripts = character.script_extension();
    let is_unspaced = !scripts.is_common()
        && !scripts.is_inherited()
        && [Han, Hiragana, Katakana, Hangul, Thai, Lao, Khmer, Myanmar]
            .into_iter()
            .any(|script| scripts.contains_script(script));
    // A variation selector or a keycap ends an emoji.
    let is_mark = is_combining_mark(character) && !matches!(character, '\u{fe0e}' | '\u{fe0f}' | '\u{20e3}');
    (character.is_alphanumeric() || is_mark) && !is_unspaced
}

/// Tells whether the mark between `before` and `after` is inside a word, an email address or a URL.
fn is_in_address(before: &str, after: &str) -> bool {
    let length = before.bytes().rev().take(MAX_CONTEXT_BYTES).take_while(u8::is_ascii_graphic).count();
    let token = &before[before.len() - length..];
    if token.ends_with(['/', '=']) {
        return token.contains("://") || token.contains('.') && !token.contains('@');
    }
    let after = &after[..after.floor_char_boundary(MAX_CONTEXT_BYTES)];
    let rest = after.trim_start_matches(|character: char| character.is_alphanumeric() || character == '-');
    let is_domain = matches!(rest.as_bytes(), [b'.', b'a'..=b'z', b'a'..=b'z', ..]);
    before.ends_with(is_word_character) && after.starts_with(is_word_character)
        || before.ends_with(char::is_alphanumeric) && is_domain
}

/// Returns the length of the mention of this person at the start of `text`.
fn match_mention(text: &str, name: &str, identity: &IdentityId) -> Option<usize> {
    let rest = text.strip_prefix(name)?;
    let suffix = rest.trim_start_matches(' ').strip_prefix(SUFFIX_MARK);
    match suffix.and_then(|rest| rest.split(|character: char| !character.is_ascii_alphanumeric()).next()) {
        Some(prefix) if super::matches_prefix(identity, prefix) => Some(name.len() + prefix.len()),
        _ => (!name.ends_with(is_word_character) || !rest.starts_with(is_word_character)).then_some(name.len()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAMES: [&str; 6] = ["Tom", "Tom Lee", "王伟", "Ян", "민수", "राम"];

    fn list_mentioned_names(text: &str) -> Vec<&'static str> {
        let names = (0..).zip(NAMES).map(|(index, name)| (fold_text(name), IdentityId::from([index; 32])));
        match_names(text, names.collect(), MAX_MENTIONS).iter().map(|id| NAMES[usize::from(id.0[0])]).collect()
    }

    #[test]
    fn a_mention_ends_at_a_word_boundary_and_is_no_part_of_an_address() {
        let after_addresses = format!("{}@Tom", "a@example.org ".repeat(100));
        for (text, expected) in [
            ("@tom's and ＠TOM LEE.", &["Tom", "Tom Lee"][..]),
            ("301@王伟 OK@王伟你好", &["王伟"]),
            ("好的@Tom你好", &["Tom"]),
            ("@민수님, ❤\u{fe0f}@Ян", &["Ян", "민수"]),
            ("@Tom/@Ян", &["Tom", "Ян"]),
            (&after_addresses, &["Tom"]),
            ("@Tomás @Яна @रामू @Tom2", &[]),
            ("ana@tom.org 张三@tom.org привет@Ян", &[]),
            ("https://social.example/@Tom/1 social.example/@Tom", &[]),
        ] {
            assert_eq!(list_mentioned_names(text), expected, "{text}");
        }
    }
}
