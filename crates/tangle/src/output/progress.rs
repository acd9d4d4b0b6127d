//! The progress of a long transfer, on stderr.

use std::io::{IsTerminal, Write};
use std::time::{Duration, Instant};

use super::Output;

const TERMINAL_INTERVAL: Duration = Duration::from_millis(200);
const FILE_INTERVAL: Duration = Duration::from_secs(2);
const ERASE_LINE: &str = "\r\x1b[K";

/// Redraws one line on a terminal, and otherwise prints a line now and then. Silent with `--json` and for work that
/// ends within the first interval.
pub struct Progress {
    is_enabled: bool,
    is_terminal: bool,
    is_drawn: bool,
    updated_at: Instant,
}

impl Progress {
    pub fn new(output: Output) -> Self {
        let is_terminal = std::io::stderr().is_terminal();
        Self { is_enabled: !output.is_json, is_terminal, is_drawn: false, updated_at: Instant::now() }
    }

    pub fn update(&mut self, format_text: impl FnOnce() -> String) {
        let interval = if self.is_terminal { TERMINAL_INTERVAL } else { FILE_INTERVAL };
        if !self.is_enabled || self.updated_at.elapsed() < interval {
            return;
        }
        self.updated_at = Instant::now();
        self.is_drawn = self.is_terminal;
        let (start, end) = if self.is_terminal { (ERASE_LINE, "") } else { ("", "\n") };
        let _ = write!(std::io::stderr(), "{start}{}{end}", format_text());
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if self.is_drawn {
            let _ = write!(std::io::stderr(), "{ERASE_LINE}");
        }
    }
}
