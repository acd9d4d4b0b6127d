//! `api.json`, through which other programs find the daemon. Only the holder of the data directory's lock changes it.
//!
//! A short command holds a shared lock on the file while it uses the API. A server that stops waits for those
//! locks, so that no command loses its server halfway.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::{Deserialize, Serialize};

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
    let mut file = OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.set_permissions(std::fs::Permissions::from_mode(0o600))?;
    file.write_all(content)?;
    file.set_len(content.len() as u64).map(|()| file)
}

impl ApiFile {
    /// Writes the file atomically, with mode 0600. It is void after a crash, so it is not synced.
    pub fn create(directory: &Path, address: &ApiAddress) -> anyhow::Result<Self> {
        let path = directory.join(FILE_NAME);
        let write_file = || {
            let file = write_reserve_file(directory, format!("{}\n", serde_json::to_string(address)?).as_bytes())?;
            std::fs::rename(directory.join(RESERVE_FILE_NAME), &path)?;
            anyhow::Ok(file)
        };
        let file = write_file().with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { path, file, is_temporary: address.is_temporary })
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
        let deadline = Instant::now() + RELEASE_TIMEOUT;
        while !self.is_temporary && self.file.try_lock().is_err() && Instant::now() < deadline {
            tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
        }
        drop(self.file);
        self.path.parent().into_iter().for_each(reserve_space);
    }
}
