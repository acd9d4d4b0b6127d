//! Tickets: typed, versioned and checksummed values that people copy and paste.
//!
//! The text is `PREFIX-BASE32(version || postcard(value) || checksum)`.

use serde::Serialize;
use serde::de::DeserializeOwned;
use unicode_normalization::UnicodeNormalization;

use crate::base32::{decode_base32, encode_base32};
use crate::limits::MAX_TICKET_BYTES;

const TICKET_VERSION: u8 = 1;
const CHECKSUM_CONTEXT: &str = "tangle ticket checksum v1";
const CHECKSUM_BYTES: usize = 4;
const MAX_PREFIX_BYTES: usize = 24;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TicketError {
    #[error("expected a ticket that starts with `{expected}-`")]
    MissingPrefix { expected: String },
    #[error("expected a ticket of type `{expected}`, but this one is of type `{actual}`")]
    WrongType { expected: String, actual: String },
    #[error("the text has several different tickets of type `{0}`; expected one")]
    Ambiguous(String),
    #[error("the ticket has {0} bytes; the limit is {MAX_TICKET_BYTES}")]
    TooLong(usize),
    #[error("the ticket has the invalid character {character:?} at position {position}")]
    Character { character: char, position: usize },
    #[error("the ticket's checksum does not match: it is truncated or mistyped")]
    Checksum,
    #[error("the ticket has format version {0}; this build supports version {TICKET_VERSION}")]
    UnsupportedVersion(u8),
    #[error("the ticket's checksum matches, but its content is malformed")]
    Malformed,
}

/// Encodes `value` as a ticket of type `prefix`, which consists of lowercase ASCII letters.
///
/// # Panics
/// If postcard cannot represent the type of `value`, such as a sequence of unknown length.
pub fn encode_ticket(prefix: &str, value: &impl Serialize) -> String {
    let mut bytes = postcard::to_extend(value, vec![TICKET_VERSION]).expect("postcard can represent every ticket type");
    bytes.extend(get_checksum(create_hasher(prefix).update(&bytes)));
    format!("{prefix}-{}", encode_base32(&bytes))
}

/// Decodes the ticket of type `prefix` in `text`, which may be a whole message. Ignores case, character width, the kind
/// of dash, line breaks, invisible formatting characters and the `>` of a quoted message.
pub fn decode_ticket<T: DeserializeOwned>(prefix: &str, text: &str) -> Result<T, TicketError> {
    if text.len() > MAX_TICKET_BYTES {
        return Err(TicketError::TooLong(text.len()));
    }
    match &PastedText::normalize(text).find_content(prefix)?[..] {
        [TICKET_VERSION, payload @ ..] => match postcard::take_from_bytes(payload) {
            Ok((value, [])) => Ok(value),
            _ => Err(TicketError::Malformed),
        },
        [version, ..] => Err(TicketError::UnsupportedVersion(*version)),
        [] => Err(TicketError::Malformed),
    }
}

/// Lowercase text without whitespace.
#[derive(Default)]
struct PastedText {
    text: String,
    /// The ascending byte offsets at which whitespace was removed. Each either ends a ticket or wraps it.
    word_boundaries: Vec<usize>,
}

fn is_base32_symbol(character: char) -> bool {
    matches!(character, 'a'..='z' | '2'..='7')
}

impl PastedText {
    fn normalize(text: &str) -> Self {
        let mut pasted = Self::default();
        for character in text.nfkc().take(MAX_TICKET_BYTES) {
            match character {
                // The soft hyphen, zero-width characters and bidirectional controls.
                '\u{ad}' | '\u{61c}' | '\u{feff}' => {}
                '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{206f}' => {}
                '\u{2010}'..='\u{2015}' | '\u{2212}' => pasted.text.push('-'),
                _ if !character.is_whitespace() && character != '>' => pasted.text.push(character.to_ascii_lowercase()),
                _ if pasted.word_boundaries.last() == Some(&pasted.text.len()) => {}
                _ => pasted.word_boundaries.push(pasted.text.len()),
            }
        }
        pasted
    }

    /// Returns the version and the payload of the only ticket of type `prefix`.
    fn find_content(&self, prefix: &str) -> Result<Vec<u8>, TicketError> {
        let iterate_dashes = || self.text.match_indices('-').map(|(offset, _)| offset);
        let iterate_candidates = || iterate_dashes().filter(|&dash| self.text[..dash].ends_with(prefix));
        let mut contents = iterate_candidates().filter_map(|dash| self.decode_content(prefix, dash));
        if let Some(content) = contents.next() {
            let is_unique = contents.all(|other| other == content);
            return if is_unique { Ok(content) } else { Err(TicketError::Ambiguous(prefix.to_owned())) };
        }
        if let Some(dash) = iterate_candidates().max_by_key(|&dash| self.get_symbols(dash).len()) {
            return Err(self.diagnose_typo(prefix, dash));
        }
        let expected = prefix.to_owned();
        Err(match iterate_dashes().find(|&dash| self.decode_content(self.get_prefix(dash), dash).is_some()) {
            Some(dash) => TicketError::WrongType { expected, actual: self.get_prefix(dash).to_owned() },
            None => TicketError::MissingPrefix { expected },
        })
    }

    /// Returns the word before the offset `dash`.
    fn get_prefix(&self, dash: usize) -> &str {
        let earlier_boundaries = &self.word_boundaries[..self.word_boundaries.partition_point(|&offset| offset < dash)];
        let word = &self.text[earlier_boundaries.last().copied().unwrap_or(0)..dash];
        let length = word.bytes().rev().take(MAX_PREFIX_BYTES).take_while(u8::is_ascii_lowercase).count();
        &self.text[dash - length..dash]
    }

    /// Returns the base32 symbols after the offset `dash`. They may include words that follow the ticket.
    fn get_symbols(&self, dash: usize) -> &str {
        self.text[dash + 1..].split(|character| !is_base32_symbol(character)).next().unwrap_or_default()
    }

    /// Decodes the symbols after the offset `dash`, up to the first word boundary at which the checksum matches.
    fn decode_content(&self, prefix: &str, dash: usize) -> Option<Vec<u8>> {
        let symbols = self.get_symbols(dash);
        let padding = "a".repeat(symbols.len().next_multiple_of(8) - symbols.len());
        let mut bytes = decode_base32(&[symbols, &padding].concat()).ok()?;
        let later_boundaries = &self.word_boundaries[self.word_boundaries.partition_point(|&offset| offset <= dash)..];
        let symbol_counts = later_boundaries.iter().map(|offset| offset - dash - 1);
        let (mut hasher, mut hashed_length) = (create_hasher(prefix), 0);
        for symbol_count in symbol_counts.take_while(|&count| count < symbols.len()).chain([symbols.len()]) {
            let Some((content, checksum)) = bytes[..symbol_count * 5 / 8].split_last_chunk() else { continue };
            hasher.update(&content[hashed_length..]);
            hashed_length = content.len();
            // The checksum does not cover the unused bits of the last symbol.
            if get_checksum(&hasher) == *checksum && decode_base32(&symbols[..symbol_count]).is_ok() {
                bytes.truncate(hashed_length);
                return Some(bytes);
            }
        }
        None
    }

    /// Returns why the symbols after the offset `dash` are no ticket.
    fn diagnose_typo(&self, prefix: &str, dash: usize) -> TicketError {
        let symbol_count = self.get_symbols(dash).len();
        let end = dash + 1 + symbol_count;
        let get_adjoining_character =
            |offset: usize| self.word_boundaries.binary_search(&offset).err().and(self.text[offset..].chars().next());
        let is_inside_ticket = |character: &char| {
            character.is_ascii_digit()
                || get_adjoining_character(end + character.len_utf8()).is_some_and(is_base32_symbol)
        };
        match get_adjoining_character(end).filter(is_inside_ticket) {
            Some(character) => TicketError::Character { character, position: prefix.len() + symbol_count + 2 },
            None => TicketError::Checksum,
        }
    }
}

fn create_hasher(prefix: &str) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new_derive_key(CHECKSUM_CONTEXT);
    hasher.update(prefix.as_bytes()).update(b"-");
    hasher
}

fn get_checksum(hasher: &blake3::Hasher) -> [u8; CHECKSUM_BYTES] {
    let mut checksum = [0; CHECKSUM_BYTES];
    hasher.finalize_xof().fill(&mut checksum);
    checksum
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_text(text: &str) -> Result<String, TicketError> {
        decode_ticket("peer", text)
    }

    #[test]
    fn accepts_pasted_forms() {
        let ticket = encode_ticket("peer", &"payload");
        let (start, end) = ticket.split_at(9);
        for text in [
            format!("\u{feff}  {ticket}\r\n"),
            format!("{start}\r\n   {end}"),
            format!("{start}\u{200b}{end}"),
            format!("“{ticket}”."),
            format!("> {start}\n> {end}"),
            format!("Network: {ticket}"),
            format!("邀请码：「{ticket}」。"),
            ticket.to_uppercase(),
            format!("Hi Min, the peer-to-peer code is {ticket} and it works until 10 pm"),
            format!("Use {start}\n{end} today, that is: {ticket}!"),
            format!("请用{ticket}加入"),
            format!("\u{202a}{ticket}\u{202c}"),
            format!("\u{2066}{start}\u{2069}\u{61c}{end}"),
            ticket.replace('-', "\u{2011}"),
            ticket.replace('-', "\u{2013}"),
            ticket.replace("er-", "\ner-\n"),
            ticket.chars().filter_map(|character| char::from_u32(u32::from(character) + 0xfee0)).collect(),
            format!("{} and {ticket}", encode_ticket("invite", &"other")),
        ] {
            assert_eq!(decode_text(&text).as_deref(), Ok("payload"), "{text:?}");
        }
    }

    #[test]
    fn detects_every_truncation_and_substitution() {
        let ticket = encode_ticket("peer", &"payload");
        for index in "peer-".len()..ticket.len() {
            assert_eq!(decode_text(&ticket[..index]), Err(TicketError::Checksum));
            let mut mistyped = ticket.clone();
            let replacement = if &ticket[index..=index] == "a" { "b" } else { "a" };
            mistyped.replace_range(index..=index, replacement);
            assert_eq!(decode_text(&mistyped), Err(TicketError::Checksum));
        }
    }

    #[test]
    fn errors_name_the_cause() {
        let get_message = |text: &str| decode_text(text).unwrap_err().to_string();
        let invite = encode_ticket("invite", &"payload");
        assert_eq!(get_message(&invite), "expected a ticket of type `peer`, but this one is of type `invite`");
        assert_eq!(decode_text(&invite.replace("invite", "peer")), Err(TicketError::Checksum));
        assert_eq!(get_message(&format!("Please use {invite} today")), get_message(&invite));
        let two_tickets = format!("{} {}", encode_ticket("peer", &"a"), encode_ticket("peer", &"b"));
        assert_eq!(decode_text(&two_tickets), Err(TicketError::Ambiguous("peer".into())));
        assert_eq!(get_message("a well-known word"), get_message(""));
        assert_eq!(get_message(""), "expected a ticket that starts with `peer-`");
        assert_eq!(get_message("peer-a0"), "the ticket has the invalid character '0' at position 7");
        let bytes = [&[2][..], &get_checksum(create_hasher("peer").update(&[2]))].concat();
        let message = get_message(&format!("peer-{}", encode_base32(&bytes)));
        assert_eq!(message, "the ticket has format version 2; this build supports version 1");
        assert_eq!(decode_text(&encode_ticket("peer", &("a", 1))), Err(TicketError::Malformed));
    }
}
