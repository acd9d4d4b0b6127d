//! Colors, for terminals whose users have not turned them off.

use std::fmt::Display;

use anstyle::{AnsiColor, Style};

#[derive(Clone, Copy)]
pub struct Palette {
    has_color: bool,
}

impl Palette {
    pub fn new(is_terminal: bool) -> Self {
        let is_disabled = std::env::var_os("NO_COLOR").is_some_and(|value| !value.is_empty())
            || std::env::var_os("TERM").is_some_and(|value| value == "dumb");
        Self { has_color: is_terminal && !is_disabled }
    }

    pub fn has_color(self) -> bool {
        self.has_color
    }

    pub fn paint_strong(self, text: impl Display) -> String {
        self.paint(Style::new().bold(), text)
    }

    pub fn paint_dim(self, text: impl Display) -> String {
        self.paint(Style::new().dimmed(), text)
    }

    pub fn paint_success(self, text: impl Display) -> String {
        self.paint(AnsiColor::Green.on_default(), text)
    }

    pub fn paint_warning(self, text: impl Display) -> String {
        self.paint(AnsiColor::Yellow.on_default(), text)
    }

    pub fn paint_error(self, text: impl Display) -> String {
        self.paint(AnsiColor::Red.on_default().bold(), text)
    }

    pub fn paint(self, style: Style, text: impl Display) -> String {
        if self.has_color { format!("{style}{text}{style:#}") } else { text.to_string() }
    }
}
