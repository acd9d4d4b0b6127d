//! What a query matches, and the n-grams by which the index finds it. Chinese has no spaces, so every term is a substring.

use std::ops::RangeInclusive;

use unicase::UniCase;
use unicode_normalization::char::{decompose_compatible, is_combining_mark};
use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfc_quick};

use crate::Result;
use crate::error::ViewError;
use crate::view::limits::MAX_QUERY_BYTES;

/// Up to three characters, of which the first is the most significant. So the grams with one prefix are a range.
pub(super) type Gram = u64;

const CHARACTER_BITS: u32 = 21;
/// More grams exclude hardly any further post, and each costs a read in every segment.
const MAX_QUERY_GRAMS: usize = 8;

/// Returns `text` without the differences of case, width, accents and spacing.
pub(super) fn fold_text(text: &str) -> String {
    let (mut folded, mut is_after_space, mut is_after_wide) = (String::with_capacity(text.len()), false, true);
    let mut push_character = |character: char| match character {
        '\u{300}'..='\u{36f}'
        | '\u{ad}'
        | '\u{200b}'..='\u{200f}'
        | '\u{2060}'
        | '\u{fe00}'..='\u{fe0f}'
        | '\u{feff}' => {}
        _ if character.is_whitespace() || character.is_control() => is_after_space = true,
        _ => {
            // Writers differ on whether a space belongs beside a Chinese character.
            if std::mem::take(&mut is_after_space) && !is_after_wide && !is_wide(character) {
                folded.push(' ');
            }
            is_after_wide = is_wide(character);
            folded.push(character);
        }
    };
    for character in text.chars() {
        match character {
            '\0'..='\x7f' | '\u{4e00}'..='\u{9fff}' => push_character(character.to_ascii_lowercase()),
            _ => decompose_compatible(character, |part| {
                if part.is_ascii() || !part.is_lowercase() && !part.is_uppercase() {
                    return push_character(part.to_ascii_lowercase());
                }
                let letters = UniCase::unicode(part.encode_utf8(&mut [0; 4])).to_folded_case();
                letters.chars().map(remove_stroke).for_each(&mut push_character)
            }),
        }
    }
    // A decomposed Hangul syllable or voiced kana would contain other characters.
    if folded.is_ascii() || is_nfc_quick(folded.chars()) == IsNormalized::Yes { folded } else { folded.nfc().collect() }
}

/// Returns the base of a Latin letter such as `ł`, `ø` or `đ`. Only Unicode's confusables decompose those.
fn remove_stroke(letter: char) -> char {
    if !matches!(letter, '\u{c0}'..='\u{24f}') {
        return letter;
    }
    match Vec::from_iter(unicode_security::skeleton(letter.encode_utf8(&mut [0; 4])))[..] {
        [base, mark] if base.is_ascii_lowercase() && is_combining_mark(mark) => base,
        _ => letter,
    }
}

/// Tells whether `character` is an ideograph, kana or their punctuation. Two of those select as well as three letters.
fn is_wide(character: char) -> bool {
    matches!(character, '\u{2e80}'..='\u{9fff}' | '\u{20000}'..='\u{3ffff}')
}

/// Yields the gram at each character of `folded` but the spaces, with the number of trailing characters that it lacks.
fn iterate_partial_grams(folded: &str) -> impl Iterator<Item = (Gram, u32)> {
    folded.char_indices().filter(|(_, first)| *first != ' ').map(|(offset, first)| {
        let length = if is_wide(first) { 2 } else { 3 };
        let characters = folded[offset..].chars().take(length).take_while(|character| *character != ' ');
        let (gram, count) =
            characters.fold((0, 0), |(gram, count), next| (gram << CHARACTER_BITS | Gram::from(next), count + 1));
        (gram << (CHARACTER_BITS * (3 - count)), if count as usize == length { 0 } else { 3 - count })
    })
}

pub(super) fn iterate_grams(folded: &str) -> impl Iterator<Item = Gram> {
    iterate_partial_grams(folded).map(|(gram, _)| gram)
}

/// The terms that a text must all contain.
#[derive(Clone, Debug)]
pub(super) struct Query {
    terms: Vec<String>,
    /// A matching text has a gram in each of these.
    pub gram_ranges: Vec<RangeInclusive<Gram>>,
}

impl Query {
    pub fn parse(text: &str) -> Result<Self> {
        let terms = Vec::from_iter(text.split_whitespace().map(fold_text).filter(|term| !term.is_empty()));
        if terms.is_empty() || text.len() > MAX_QUERY_BYTES {
            return Err(ViewError::InvalidQuery { limit: MAX_QUERY_BYTES }.into());
        }
        let mut gram_ranges = Vec::new();
        for term in &terms {
            // Only a term that is shorter than a gram needs a range.
            let grams =
                iterate_partial_grams(term).enumerate().filter(|(index, (_, count))| *index == 0 || *count == 0);
            gram_ranges.extend(grams.map(|(_, (gram, count))| gram..=gram | ((1 << (CHARACTER_BITS * count)) - 1)));
        }
        let step = gram_ranges.len().div_ceil(MAX_QUERY_GRAMS);
        let mut gram_ranges = Vec::from_iter(gram_ranges.into_iter().step_by(step));
        // A wide range takes many rows, which a segment without candidates is spared.
        gram_ranges.sort_by_key(|range| range.end() - range.start());
        Ok(Self { terms, gram_ranges })
    }

    pub fn matches_text(&self, text: &str) -> bool {
        let folded = fold_text(text);
        self.terms.iter().all(|term| folded.contains(term.as_str()))
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn queries_ignore_case_width_accents_and_spaces_beside_chinese() {
        let text = "水管工老王 的电话：１３８-0013，用 iPhone 15 拍的 Café ｶﾞｽ ΟΔΟΣ";
        let matches_query = |query| Query::parse(query).unwrap().matches_text(text);
        for query in ["水管", "王", "老王的电话:138", "用ＩＰＨＯＮＥ", "15拍", "cafe", "电话　phone", "ガス", "οδος"]
        {
            assert!(matches_query(query), "{query}");
        }
        for query in ["水工", "iphone15", "电话 android", ".*"] {
            assert!(!matches_query(query), "{query}");
        }
        for query in ["", " \u{200b}\u{3000}", &"a".repeat(MAX_QUERY_BYTES + 1)] {
            assert!(Query::parse(query).is_err(), "{query}");
        }
    }

    #[test]
    fn queries_use_full_case_folding_and_whole_syllables() {
        for (text, query, expected) in [
            ("Hauptstraße", "HAUPTSTRASSE", true),
            ("STRAẞE", "strasse", true),
            ("Łódź Søren Đà Ħamrun", "lodz soren da hamrun", true),
            ("İzmir ПРИВЕТ", "izmir привет", true),
            ("이상", "이사", false),
            ("\u{110b}\u{1175}\u{1109}\u{1161}\u{11bc}", "이상", true),
            ("かぎ", "かき", false),
        ] {
            assert_eq!(Query::parse(query).unwrap().matches_text(text), expected, "{query} in {text}");
        }
    }

    #[test]
    fn a_matching_text_has_a_gram_in_each_range() {
        let (rng, mut match_count) = (&mut rand_chacha::ChaCha8Rng::seed_from_u64(1), 0);
        let mut draw_text = |max_length| {
            let characters =
                ['a', 'Ｂ', 'b', '1', ' ', '水', '管', 'é', '´', 'ﬁ', '\0', '𠮷', '\u{10ffff}', 'ß', 'か', '\u{3099}'];
            String::from_iter((0..rng.random_range(1..=max_length)).map(|_| *characters.choose(rng).unwrap()))
        };
        for _ in 0..50_000 {
            let (text, query) = (draw_text(30), draw_text(4));
            let Some(parsed) = Query::parse(&query).ok().filter(|parsed| parsed.matches_text(&text)) else { continue };
            let grams = Vec::from_iter(iterate_grams(&fold_text(&text)));
            let is_found = parsed.gram_ranges.iter().all(|range| grams.iter().any(|gram| range.contains(gram)));
            assert!(is_found, "{query:?} in {text:?}");
            match_count += 1;
        }
        assert!(match_count > 5000, "{match_count}");
    }
}
