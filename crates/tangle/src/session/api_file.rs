//! `api.json`, through which other programs find the daemon. Only the holder of the data directory's lock changes it.
//!
//! A short command holds a shared lock on the file while it uses the API. A server that stops waits for those
//! locks, so that no command loses its server halfway.

use std::fs::{File, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempPath};

const FILE_NAME: &str = "api.json";
/// Holds the disk space of `api.json` while that does not exist, so that a server can start on a full disk.
const RESERVE_FILE_NAME: &str = "api.reserve";
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
pub struct ApiAddress {
    pub url: String,
    pub token: String,
    /// See [`ServerOptions::is_temporary`](super::ServerOptions::is_temporary).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_temporary: bool,
    /// See [`ServerOptions::is_pairing`](super::ServerOptions::is_pairing).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_pairing: bool,
}

impl ApiAddress {
    pub fn ends_by_itself(&self) -> bool {
        self.is_temporary || self.is_pairing
    }
}

/// The shared lock of a command.
pub struct ApiLease {
    _file: File,
}

/// The file, as the server holds it.
pub struct ApiFile {
    path: PathBuf,
    file: File,
    /// The file that `path` links to, if the disk was full. Dropping it deletes that.
    link_target: Option<TempPath>,
    is_temporary: bool,
}

/// Returns `None` if the file is missing, malformed or being withdrawn.
pub fn acquire_lease(directory: &Path) -> Option<(ApiAddress, ApiLease)> {
    let file = File::open(directory.join(FILE_NAME)).ok()?;
    file.try_lock_shared().ok()?;
    if file.metadata().ok()?.nlink() == 0 {
        return None;
    }
    Some((serde_json::from_reader(std::io::BufReader::new(&file)).ok()?, ApiLease { _file: file }))
}

/// Removes the file that a killed server left.
pub fn remove_stale_file(directory: &Path) {
    let _ = std::fs::remove_file(directory.join(FILE_NAME));
    reserve_space(directory);
}

fn reserve_space(directory: &Path) {
    if !directory.join(RESERVE_FILE_NAME).metadata().is_ok_and(|metadata| metadata.len() > 0) {
        let _ = write_reserve_file(directory, b"\n");
    }
}

/// Overwrites in place, which keeps the file's block.
fn write_reserve_file(directory: &Path, content: &[u8]) -> std::io::Result<File> {
    let path = directory.join(RESERVE_FILE_NAME);
    let open_file = |is_new| OpenOptions::new().write(true).create_new(is_new).mode(0o600).open(&path);
    let mut file = match open_file(false) {
        Ok(file) if file.metadata()?.mode() & 0o077 == 0 => file,
        // It is absent, belongs to another user, or is not private.
        _ => {
            let _ = std::fs::remove_file(&path);
            let file = open_file(true)?;
            tangle_store::inherit_owner(&file, &directory.metadata()?)?;
            file
        }
    };
    file.write_all(content)?;
    file.set_len(content.len() as u64).map(|()| file)
}

/// Makes `path` a symbolic link, which needs no block, to a file outside the full disk.
fn write_linked_file(path: &Path, content: &[u8]) -> std::io::Result<(File, Option<TempPath>)> {
    let mut file = NamedTempFile::new_in(dirs::runtime_dir().unwrap_or_else(std::env::temp_dir))?;
    file.write_all(content)?;
    std::os::unix::fs::symlink(file.path(), path)?;
    let (file, target) = file.into_parts();
    Ok((file, Some(target)))
}

impl ApiFile {
    /// Writes the file atomically, with mode 0600. It is void after a crash, so it is not synced.
    pub fn create(directory: &Path, address: &ApiAddress) -> anyhow::Result<Self> {
        let (path, content) = (directory.join(FILE_NAME), format!("{}\n", serde_json::to_string(address)?));
        let result = match write_reserve_file(directory, content.as_bytes()) {
            Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                write_linked_file(&path, content.as_bytes())
            }
            result => {
                result.and_then(|file| std::fs::rename(directory.join(RESERVE_FILE_NAME), &path).map(|()| (file, None)))
            }
        };
        let (file, link_target) = result.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { path, file, link_target, is_temporary: address.is_temporary })
    }

    /// Waits until no command holds a lease, and then refuses new ones.
    pub async fn wait_for_leases(&self) {
        while self.file.try_lock().is_err() {
            tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
        }
    }

    /// Removes the file, and waits for the commands that hold a lease. Nobody has asked a temporary server to stop, so
    /// it waits without a timeout, and serves new commands meanwhile.
    pub async fn withdraw(self) {
        if self.is_temporary {
            self.wait_for_leases().await;
        }
        let _ = std::fs::remove_file(&self.path);
        drop(self.link_target);
        let deadline = Instant::now() + RELEASE_TIMEOUT;
        while !self.is_temporary && self.file.try_lock().is_err() && Instant::now() < deadline {
            tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
        }
        drop(self.file);
        self.path.parent().into_iter().for_each(reserve_space);
    }
}
