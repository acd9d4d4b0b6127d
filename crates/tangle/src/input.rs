//! Text from arguments and stdin.

use std::io::{IsTerminal, Read};

use anyhow::Context as _;
use serde::de::DeserializeOwned;
use tangle_device::Contact;

use crate::error::{WithHint, create_error};
use crate::output::print_to_stderr;

/// Above every text that the API accepts, so that the API names the real limit.
const MAX_STDIN_BYTES: u64 = 1024 * 1024;

/// Returns `argument`, or stdin byte for byte if it is absent or `-`.
pub fn read_text(argument: Option<String>) -> anyhow::Result<String> {
    let text = match argument {
        Some(text) if text != "-" => text,
        _ => read_stdin("Type the text, then press Ctrl-D on a new line.")?,
    };
    if text.is_empty() {
        return Err(create_error("the text is empty", "pass it as an argument or on stdin"));
    }
    Ok(text)
}

/// Reads stdin to its end. `prompt` is shown if it is a terminal.
pub fn read_stdin(prompt: &str) -> anyhow::Result<String> {
    let stdin = std::io::stdin();
    if stdin.is_terminal() {
        print_to_stderr(prompt);
    }
    let mut bytes = Vec::new();
    stdin.take(MAX_STDIN_BYTES + 1).read_to_end(&mut bytes).context("cannot read stdin")?;
    if bytes.len() as u64 > MAX_STDIN_BYTES {
        return Err(create_error("stdin is longer than 1 MiB", "a post has at most 64 KiB of text; split it"));
    }
    if is_utf16(&bytes) {
        let hint = "convert it, as in `iconv -f UTF-16 -t UTF-8`; without a byte order mark, name UTF-16LE or UTF-16BE";
        return Err(create_error("stdin looks like UTF-16; expected UTF-8", hint));
    }
    String::from_utf8(bytes)
        .context("stdin is not UTF-8")
        .with_hint("convert it, as in `iconv -f GB18030 -t UTF-8` or `iconv -f UTF-16LE -t UTF-8`")
}

/// Detects a byte order mark, or the NUL bytes that UTF-16 puts beside each ASCII character. Such text can be valid UTF-8.
fn is_utf16(bytes: &[u8]) -> bool {
    let (units, remainder) = bytes.as_chunks::<2>();
    // The high byte of Latin, Greek, Cyrillic, Hebrew and Arabic letters is a control character below the tab.
    let count_alphabetic_units = |high_index: usize| units.iter().filter(|unit| unit[high_index] < b'\t').count();
    let is_alphabetic = count_alphabetic_units(0).abs_diff(count_alphabetic_units(1)) * 4 > units.len();
    matches!(units.first(), Some([0xff, 0xfe] | [0xfe, 0xff])) || (remainder.is_empty() && is_alphabetic)
}

/// Parses the API's name of an enum variant, such as `writer`, for clap.
pub fn parse_variant<T: DeserializeOwned>(text: String) -> Result<T, serde_json::Error> {
    serde_json::from_value(text.to_lowercase().into())
}

/// Joins a ticket that the shell split into words because it was pasted with line breaks or spaces.
pub fn join_ticket(words: &[String]) -> String {
    words.join(" ")
}

/// Joins each contact among `words` that the shell split, and leaves the other words as they are.
pub fn join_contacts(mut words: &[String]) -> Vec<String> {
    let mut people = Vec::new();
    while let Some(first) = words.first() {
        let is_contact = |word_count: &usize| join_ticket(&words[..*word_count]).parse::<Contact>().is_ok();
        let count_words = || 1 + words[1..].iter().take_while(|word| !Contact::is_ticket(word)).count();
        let word_count = Contact::is_ticket(first).then(|| (1..=count_words()).find(is_contact)).flatten().unwrap_or(1);
        people.push(join_ticket(&words[..word_count]));
        words = &words[word_count..];
    }
    people
}
