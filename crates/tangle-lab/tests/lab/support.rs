//! Runs the `tangle-lab` binary.

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

pub fn find_tangle_binary() -> PathBuf {
    let binary = Path::new(env!("CARGO_BIN_EXE_tangle-lab")).with_file_name("tangle");
    // `cargo test --workspace` builds `tangle`, but testing this package alone does not.
    if !binary.exists() {
        let profile = if cfg!(debug_assertions) { "dev" } else { "release" };
        let status = Command::new(env!("CARGO")).args(["build", "--package", "tangle", "--profile", profile]).status();
        assert!(status.unwrap().success());
    }
    binary
}

/// Runs a command that must succeed in `directory`, and returns its JSON output.
pub fn run_lab(directory: &Path, flags: &str) -> Value {
    let lab = Path::new(env!("CARGO_BIN_EXE_tangle-lab"));
    find_tangle_binary();
    let output = Command::new(lab).args(flags.split_whitespace()).current_dir(directory).output().unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    serde_json::from_str(&stdout).unwrap()
}
