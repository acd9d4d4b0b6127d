//! Short forms of IDs, times, counts and tables.

use serde::Serialize;

const SHORT_ID_LENGTH: usize = 10;

/// Returns a prefix of `id` that commands accept in its place.
pub fn shorten_id(id: &str) -> &str {
    id.get(..SHORT_ID_LENGTH).unwrap_or(id)
}

/// Formats Unix milliseconds in the local time zone. An author may claim any timestamp.
pub fn format_time(unix_ms: u64) -> String {
    let timestamp = i64::try_from(unix_ms).ok().and_then(|unix_ms| jiff::Timestamp::from_millisecond(unix_ms).ok());
    timestamp.map_or_else(
        || "(invalid time)".to_owned(),
        |timestamp| timestamp.to_zoned(jiff::tz::TimeZone::system()).strftime("%Y-%m-%d %H:%M").to_string(),
    )
}

/// Returns `1 post` or `2 posts`.
pub fn format_count(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

pub fn format_bytes(byte_count: u64) -> String {
    match byte_count {
        0..1_000 => format!("{byte_count} B"),
        1_000..1_000_000 => format!("{:.1} kB", byte_count as f64 / 1e3),
        _ => format!("{:.1} MB", byte_count as f64 / 1e6),
    }
}

/// Returns the API's name of an enum variant, such as `writer`.
pub fn format_variant(variant: impl Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|value| value.as_str().map(str::to_owned)).unwrap_or_default()
}

/// Aligns columns. Users' text, whose width on screen is unknown, belongs in the last column.
pub fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = std::iter::once(header.map(str::to_owned)).chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().filter(|_| column + 1 < N).unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let cells: Vec<_> = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

/// Quotes `text` as one shell word, for a command that the user may paste.
pub fn quote_argument(text: &str) -> String {
    if !text.is_empty() && text.chars().all(char::is_alphanumeric) {
        return text.to_owned();
    }
    format!("'{}'", super::escape_line(text).replace('\'', r"'\''"))
}

/// Formats `seconds` in the largest unit that divides them, such as `7 days`.
pub fn format_period(seconds: u64) -> String {
    let is_divisor = |(unit_seconds, _): &(u64, &str)| seconds > 0 && seconds.is_multiple_of(*unit_seconds);
    let (unit_seconds, unit) =
        [(86_400, "day"), (3600, "hour"), (60, "minute")].into_iter().find(is_divisor).unwrap_or((1, "second"));
    format_count(seconds / unit_seconds, unit)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formats_any_claimed_timestamp() {
        assert_eq!(format_time(u64::MAX), "(invalid time)");
        assert!(format_time(1_750_000_000_000).starts_with("2025-06-1"));
    }

    #[test]
    fn aligns_columns() {
        let rows = [["abc".to_owned(), "武汉".to_owned()]];
        assert_eq!(format_table(["ID", "NAME"], rows), "ID   NAME\nabc  武汉");
    }

    #[test]
    fn quotes_shell_metacharacters() {
        assert_eq!(quote_argument("花园"), "花园");
        assert_eq!(quote_argument("Wu's $(feed)"), r"'Wu'\''s $(feed)'");
    }
}
