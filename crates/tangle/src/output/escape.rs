//! Users' text in a terminal: control characters are printed as visible escapes, never sent.

/// Escapes text that may span lines. Line feeds and tabs stay, and CRLF becomes a line feed.
pub fn escape_text(text: &str) -> String {
    escape_except(&text.replace("\r\n", "\n"), &['\n', '\t'])
}

/// Escapes text that must stay on one line, such as a name.
pub fn escape_line(text: &str) -> String {
    escape_except(text, &[])
}

fn escape_except(text: &str, kept_characters: &[char]) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if is_terminal_control(character) && !kept_characters.contains(&character) {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// C0 and C1 controls, Unicode line separators, and the bidirectional controls that reorder the rest of a line.
fn is_terminal_control(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_control_sequences() {
        assert_eq!(escape_text("\x1b[2J\u{9b}31m\x07\rx\u{202e}"), r"\u{1b}[2J\u{9b}31m\u{7}\rx\u{202e}");
        assert_eq!(escape_line("a\nb\tc"), r"a\nb\tc");
    }

    #[test]
    fn keeps_ordinary_text() {
        let text = "武汉 👩‍👩‍👧 e\u{301} \"quoted\" back\\slash\n\tnext";
        assert_eq!(escape_text(text), text);
        assert_eq!(escape_text("a\r\nb"), "a\nb");
    }
}
