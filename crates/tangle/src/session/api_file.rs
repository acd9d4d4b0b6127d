//! `api.json`, through which other programs find the daemon. Only the holder of the data directory's lock changes it.

use std::io::Write;
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "api.json";

#[derive(Serialize, Deserialize)]
pub struct ApiFile {
    pub url: String,
    pub token: String,
}

pub fn read_api_file(directory: &Path) -> Option<ApiFile> {
    serde_json::from_slice(&std::fs::read(directory.join(FILE_NAME)).ok()?).ok()
}

/// Writes the file atomically, with mode 0600. It is void after a crash, so it is not synced.
pub fn write_api_file(directory: &Path, content: &ApiFile) -> anyhow::Result<()> {
    let path = directory.join(FILE_NAME);
    let write_file = || {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        writeln!(file, "{}", serde_json::to_string(content)?)?;
        file.persist(&path)?;
        anyhow::Ok(())
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

pub fn remove_api_file(directory: &Path) {
    let _ = std::fs::remove_file(directory.join(FILE_NAME));
}
