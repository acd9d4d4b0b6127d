//! A QR code in block characters, two modules to a character.

use anstyle::{Ansi256Color, Style};

use super::Palette;

const QUIET_ZONE_WIDTH: usize = 4;

/// `rows` has `1` for a dark module. The light modules are drawn, which is right on a dark background; with colors
/// the background is set, so that it is right on any.
pub fn format_qr_code(rows: &[String], palette: Palette) -> String {
    let style = Style::new().fg_color(Some(Ansi256Color(231).into())).bg_color(Some(Ansi256Color(16).into()));
    let is_light = |x: usize, y: usize| {
        let row = y.checked_sub(QUIET_ZONE_WIDTH).and_then(|y| rows.get(y));
        row.and_then(|row| row.as_bytes().get(x.checked_sub(QUIET_ZONE_WIDTH)?)) != Some(&b'1')
    };
    let size = rows.len() + 2 * QUIET_ZONE_WIDTH;
    let format_line = |y: usize| {
        let get_block = |x: usize| match (is_light(x, y), is_light(x, y + 1)) {
            (true, true) => '█',
            (true, false) => '▀',
            (false, true) => '▄',
            (false, false) => ' ',
        };
        palette.paint(style, (0..size).map(get_block).collect::<String>())
    };
    (0..size).step_by(2).map(format_line).collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draws_light_modules_inside_a_quiet_zone() {
        let text = format_qr_code(&["10".to_owned(), "11".to_owned()], Palette::new(false));
        let lines: Vec<_> = text.lines().collect();
        assert_eq!(lines, ["██████████", "██████████", "████ ▀████", "██████████", "██████████"]);
    }
}
