//! The 24 words from which the recovery key is derived.

use std::fmt;
use std::str::FromStr;

use bip39::{Language, Mnemonic};
use tangle_core::SecretKey;

use crate::error::PhraseError;
use crate::{Error, Result};

const WORD_COUNT: usize = 24;

/// A word list of BIP 39. The phrases of one entropy in both give the same identity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
pub enum PhraseLanguage {
    #[default]
    #[serde(rename = "en")]
    English,
    /// Simplified Chinese, in which each word is one character.
    #[serde(rename = "zh")]
    Chinese,
}

fn is_chinese(character: char) -> bool {
    matches!(character, '\u{3400}'..='\u{9fff}')
}

/// 256 bits of entropy, written as 24 BIP 39 words, in English by default. Whoever has it owns the identity.
#[derive(Clone, PartialEq, Eq)]
pub struct RecoveryPhrase([u8; 32]);

impl RecoveryPhrase {
    /// Returns the phrase of `entropy`, which must be secret and uniformly random.
    pub fn from_entropy(entropy: [u8; 32]) -> Self {
        Self(entropy)
    }

    /// Returns the phrase that [`DeviceNode::create`](crate::DeviceNode::create) derives from `seed`.
    pub(crate) fn from_seed(seed: &[u8; 32]) -> Self {
        Self(blake3::derive_key("tangle v1 recovery phrase", seed))
    }

    /// Returns the words, separated by spaces.
    pub fn format_words(&self, language: PhraseLanguage) -> String {
        let language =
            if language == PhraseLanguage::Chinese { Language::SimplifiedChinese } else { Language::English };
        Mnemonic::from_entropy_in(language, &self.0).expect("BIP 39 encodes 32 bytes").to_string()
    }

    /// Returns the words of `text`, without numbering and punctuation. Chinese ones need no separator.
    pub fn split_words(text: &str) -> Vec<&str> {
        let runs = text.split(|letter: char| !letter.is_alphabetic());
        runs.flat_map(|run| run.split_inclusive(is_chinese)).collect()
    }

    pub fn derive_recovery_key(&self) -> SecretKey {
        SecretKey::from_bytes(blake3::derive_key("tangle v1 recovery key", &self.0))
    }
}

impl fmt::Display for RecoveryPhrase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.format_words(PhraseLanguage::English))
    }
}

impl fmt::Debug for RecoveryPhrase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RecoveryPhrase(..)")
    }
}

impl FromStr for RecoveryPhrase {
    type Err = Error;

    /// Accepts any case, and numbering or punctuation between the words.
    fn from_str(text: &str) -> Result<Self> {
        let text = text.to_lowercase();
        let words = Self::split_words(&text);
        if words.len() != WORD_COUNT {
            return Err(PhraseError::WrongLength { word_count: words.len(), expected: WORD_COUNT }.into());
        }
        let is_in_chinese = words.iter().filter(|word| word.ends_with(is_chinese)).count() > WORD_COUNT / 2;
        let language = if is_in_chinese { Language::SimplifiedChinese } else { Language::English };
        if let Some((word, number)) = words.iter().zip(1..).find(|(word, _)| language.find_word(word).is_none()) {
            return Err(Error::from(match is_in_chinese {
                true => PhraseError::UnknownCharacter { number, word: word.to_string() },
                false => PhraseError::UnknownWord { number, word: word.to_string(), closest: find_closest_word(word) },
            }));
        }
        let mnemonic =
            Mnemonic::parse_in_normalized(language, &words.join(" ")).map_err(|_| PhraseError::WrongChecksum)?;
        let (entropy, _) = mnemonic.to_entropy_array();
        Ok(Self(std::array::from_fn(|index| entropy[index])))
    }
}

fn find_closest_word(word: &str) -> &'static str {
    let words = Language::English.word_list().iter().copied();
    words.min_by_key(|candidate| strsim::osa_distance(word, candidate)).expect("the word list is not empty")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_words() -> Vec<String> {
        RecoveryPhrase([0; 32]).to_string().split(' ').map(str::to_owned).collect()
    }

    fn get_error(words: &[String]) -> String {
        words.join(" ").parse::<RecoveryPhrase>().unwrap_err().to_string()
    }

    #[test]
    fn parses_numbered_capitalized_lines() {
        let phrase = RecoveryPhrase([7; 32]);
        let lines = phrase.to_string().to_uppercase();
        let lines = lines.split(' ').enumerate().map(|(index, word)| format!(" {}. {word},\r\n", index + 1));
        assert_eq!(format!("\u{feff}{}", lines.collect::<String>()).parse(), Ok(phrase));
    }

    #[test]
    fn a_chinese_phrase_has_the_same_entropy_with_any_separators() {
        // The test vector of BIP 39 for 32 zero bytes.
        assert_eq!(RecoveryPhrase([0; 32]).format_words(PhraseLanguage::Chinese), format!("{}性", "的 ".repeat(23)));
        for byte in 0..=u8::MAX {
            let phrase = RecoveryPhrase(blake3::hash(&[byte]).into());
            let text = phrase.format_words(PhraseLanguage::Chinese);
            for separator in ["", " ", "，", "\u{3000}1、\r\n"] {
                assert_eq!(text.replace(' ', separator).parse().as_ref(), Ok(&phrase));
            }
        }
        let error = format!("{}龘", "的".repeat(23)).parse::<RecoveryPhrase>().unwrap_err().to_string();
        assert!(error.contains("character 24") && error.contains('龘'), "{error}");
    }

    #[test]
    fn names_a_mistyped_word() {
        let mut words = list_words();
        words[4] = "abnadon".into();
        let error = get_error(&words);
        assert!(error.contains("word 5") && error.contains("\"abnadon\"") && error.contains("\"abandon\""), "{error}");
    }

    #[test]
    fn reports_a_missing_word_and_a_wrong_order() {
        let mut words = list_words();
        assert!(get_error(&words[1..]).contains("23 words"));
        words.swap(0, 23);
        assert!(get_error(&words).contains("checksum"));
    }
}
