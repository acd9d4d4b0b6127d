//! The record of a `create-key` that has begun, by which a later command finishes it.

use std::fs::File;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tangle_core::PublicKey;

use super::{KeyRole, NetworkDirectory, OperatorError};
use crate::ConfigError;
use crate::config::{FILE_FORMAT_VERSION, read_toml, write_toml};

const PENDING_KEY_FILE: &str = "pending-key.toml";
/// Its lock is held for as long as a command creates a key.
const LOCK_FILE: &str = "pending-key.lock";
const COMMENT: &str = "# An unfinished `tangle network create-key`.\n";

#[derive(Serialize, Deserialize)]
pub(super) struct PendingKey {
    format_version: u32,
    pub role: KeyRole,
    key: PublicKey,
    pub output_directory: PathBuf,
    /// The key changes of the directory's roster when the command began. `None` if it names relays, so that only its
    /// repetition finishes it.
    key_change_count: Option<usize>,
}

impl PendingKey {
    pub fn new(role: KeyRole, key: PublicKey, output_directory: PathBuf, key_change_count: Option<usize>) -> Self {
        Self { format_version: FILE_FORMAT_VERSION, role, key, output_directory, key_change_count }
    }
}

impl NetworkDirectory {
    pub(super) fn lock_pending_key(&self) -> Result<File, OperatorError> {
        let path = self.path.join(LOCK_FILE);
        let lock = File::create(&path).and_then(|file| file.lock().map(|()| file));
        Ok(lock.map_err(|cause| ConfigError::Read { path, cause })?)
    }

    /// Returns the record, unless its output directory no longer has the new key.
    pub(super) fn read_pending_key(&self) -> Result<Option<PendingKey>, OperatorError> {
        let path = self.path.join(PENDING_KEY_FILE);
        let pending: Option<PendingKey> = path.exists().then(|| read_toml(&path)).transpose()?;
        Ok(pending.filter(|pending| {
            Self::open(&pending.output_directory)
                .is_ok_and(|created| created.key_file.secret_key.public_key() == pending.key)
        }))
    }

    pub(super) fn write_pending_key(&self, pending: &PendingKey) -> Result<(), OperatorError> {
        Ok(write_toml(&self.path.join(PENDING_KEY_FILE), COMMENT, pending)?)
    }

    /// A leftover record is harmless, since the roster names its key or its directory is gone.
    pub(super) fn delete_pending_key(&self) {
        let _ = std::fs::remove_file(self.path.join(PENDING_KEY_FILE));
    }

    /// Finishes an interrupted [`Self::create_key`], and returns the new key's directory if there was one.
    pub fn resume_key_creation(&mut self) -> Result<Option<PathBuf>, OperatorError> {
        if self.read_pending_key()?.is_none() {
            return Ok(None);
        }
        let _lock = self.lock_pending_key()?;
        let Some(PendingKey { role, output_directory, key_change_count, .. }) = self.read_pending_key()? else {
            return Ok(None);
        };
        let mut created = Self::open(&output_directory)?;
        self.new_key = Some(created.key_file.secret_key.clone());
        self.update_roster()?;
        let (key, changes) = (created.key_file.secret_key.public_key(), self.get_roster().roster.get_key_changes());
        // After another key change, only the operator knows whether this one is still needed.
        let is_named = changes.iter().any(|change| change.keys.contains(&key));
        if !key_change_count.is_some_and(|count| is_named || count == changes.len()) {
            return Err(OperatorError::InterruptedKeyCreation(output_directory));
        }
        self.install_key(role, &mut created, &[]).map(|()| Some(output_directory))
    }
}

/// Returns `path` as the record names it.
pub(super) fn make_absolute(path: &Path) -> Result<PathBuf, OperatorError> {
    Ok(std::path::absolute(path).map_err(|cause| ConfigError::Read { path: path.to_owned(), cause })?)
}
