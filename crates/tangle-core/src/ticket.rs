//! Tickets: typed, versioned and checksummed values that people copy and paste.
//!
//! The text is `PREFIX-BASE32(version || postcard(value) || checksum)`.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::base32::{ParseError, decode_base32, encode_base32};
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
    bytes.extend(compute_checksum(prefix, &bytes));
    format!("{prefix}-{}", encode_base32(&bytes))
}

/// Decodes a ticket of type `prefix`. Ignores case, whitespace, invisible formatting characters,
/// the `>` of a quoted message, a label such as `Network:`, and surrounding quotes or punctuation.
pub fn decode_ticket<T: DeserializeOwned>(prefix: &str, text: &str) -> Result<T, TicketError> {
    if text.len() > MAX_TICKET_BYTES {
        return Err(TicketError::TooLong(text.len()));
    }
    let text = normalize_text(text);
    let bytes = decode_base32(strip_type_prefix(prefix, &text)?).map_err(|error| match error {
        ParseError::Character { character, position } => {
            TicketError::Character { character, position: prefix.len() + 1 + position }
        }
        _ => TicketError::Checksum,
    })?;
    let (content, _) = bytes
        .split_last_chunk()
        .filter(|(content, checksum)| compute_checksum(prefix, content) == **checksum)
        .ok_or(TicketError::Checksum)?;
    match content {
        [TICKET_VERSION, payload @ ..] => match postcard::take_from_bytes(payload) {
            Ok((value, [])) => Ok(value),
            _ => Err(TicketError::Malformed),
        },
        [version, ..] => Err(TicketError::UnsupportedVersion(*version)),
        [] => Err(TicketError::Malformed),
    }
}

fn normalize_text(text: &str) -> String {
    let is_ignored = |character: char| {
        character.is_whitespace()
            || matches!(character, '>' | '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}')
    };
    // A label ends before the ticket's `-`, so a colon inside the payload is still reported as a typo.
    let head = text.split('-').next().unwrap_or_default();
    let label_length = head.rmatch_indices([':', '：']).next().map_or(0, |(index, colon)| index + colon.len());
    text[label_length..]
        .trim_matches(|character| is_ignored(character) || "\"'`<()“”‘’.,;「」《》（）。，；".contains(character))
        .chars()
        .filter(|&character| !is_ignored(character))
        .map(|character| character.to_ascii_lowercase())
        .collect()
}

fn strip_type_prefix<'a>(prefix: &str, text: &'a str) -> Result<&'a str, TicketError> {
    let is_prefix =
        |name: &str| (1..=MAX_PREFIX_BYTES).contains(&name.len()) && name.bytes().all(|byte| byte.is_ascii_lowercase());
    match text.split_once('-') {
        Some((actual, rest)) if actual == prefix => Ok(rest),
        Some((actual, _)) if is_prefix(actual) => {
            Err(TicketError::WrongType { expected: prefix.to_owned(), actual: actual.to_owned() })
        }
        _ => Err(TicketError::MissingPrefix { expected: prefix.to_owned() }),
    }
}

fn compute_checksum(prefix: &str, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = blake3::Hasher::new_derive_key(CHECKSUM_CONTEXT);
    hasher.update(prefix.as_bytes()).update(b"-").update(content);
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
        assert_eq!(get_message(""), "expected a ticket that starts with `peer-`");
        assert_eq!(get_message("peer-a0"), "the ticket has the invalid character '0' at position 7");
        let bytes = [&[2][..], &compute_checksum("peer", &[2])].concat();
        let message = get_message(&format!("peer-{}", encode_base32(&bytes)));
        assert_eq!(message, "the ticket has format version 2; this build supports version 1");
        assert_eq!(decode_text(&encode_ticket("peer", &("a", 1))), Err(TicketError::Malformed));
    }
}
