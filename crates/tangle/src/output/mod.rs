//! Results on stdout, as JSON or for a person.

mod escape;
mod file;
pub mod format;
mod palette;
mod progress;
mod qr_code;

use std::fs::File;
use std::io::{ErrorKind, IsTerminal, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};

use serde::Serialize;

pub use self::escape::{escape_line, escape_text};
pub use self::file::{create_exists_error, write_file};
pub use self::palette::Palette;
pub use self::progress::Progress;
pub use self::qr_code::format_qr_code;
use crate::error::ClosedPipe;

#[derive(Clone, Copy)]
pub struct Output {
    pub is_json: bool,
    pub palette: Palette,
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { is_json, palette: Palette::new(std::io::stdout().is_terminal()) }
    }

    /// Prints `value` as one line of JSON with `--json`, and otherwise what `format_text` returns.
    /// `format_text` must pass users' text through [`escape_line`] or [`escape_text`].
    pub fn print_result(&self, value: &impl Serialize, format_text: impl FnOnce() -> String) -> anyhow::Result<()> {
        if self.is_json { write_line(&serde_json::to_string(value)?) } else { write_line(&format_text()) }
    }

    /// Prints a line, except with `--json`.
    pub fn print_text(&self, text: &str) -> anyhow::Result<()> {
        if self.is_json { Ok(()) } else { write_line(text) }
    }

    /// Prints a remark to stderr, except with `--json`.
    pub fn print_note(&self, text: &str) {
        if !self.is_json {
            print_to_stderr(text);
        }
    }
}

/// Unlike `println!`, turns a closed pipe into [`ClosedPipe`].
pub fn write_line(text: &str) -> anyhow::Result<()> {
    write_bytes(format!("{text}\n").as_bytes())
}

pub fn write_bytes(bytes: &[u8]) -> anyhow::Result<()> {
    let mut stdout = std::io::stdout().lock();
    stdout.write_all(bytes).and_then(|()| stdout.flush()).map_err(|error| match error.kind() {
        ErrorKind::BrokenPipe => ClosedPipe.into(),
        _ => anyhow::Error::new(error).context("cannot write to stdout"),
    })
}

/// Like [`write_bytes`], but a full pipe blocks neither the API server nor the signal handlers of this process.
pub async fn write_bytes_async(bytes: &[u8]) -> anyhow::Result<()> {
    let bytes = bytes.to_vec();
    tokio::task::spawn_blocking(move || write_bytes(&bytes)).await?
}

/// Tells whether stdout is the null device, to which Rust's runtime also connects a stdout that was closed.
pub fn is_stdout_discarded() -> bool {
    let stdout =
        std::io::stdout().as_fd().try_clone_to_owned().and_then(|descriptor| File::from(descriptor).metadata());
    let (Ok(stdout), Ok(null_device)) = (stdout, std::fs::metadata("/dev/null")) else { return false };
    stdout.file_type().is_char_device() && stdout.rdev() == null_device.rdev()
}

/// Unlike `eprintln!`, does not panic when stderr is closed.
pub fn print_to_stderr(text: &str) {
    let _ = writeln!(std::io::stderr(), "{text}");
}
