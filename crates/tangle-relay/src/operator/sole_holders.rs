//! The relays that were unreachable when another unreachable one was removed.
//!
//! The fleet log takes a refused connection as proof that a relay has not run, but a firewall can refuse too. Two such
//! relays may have saved a post together, so removing the first leaves the second with its only copy.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tangle_core::PublicKey;

use super::{NetworkDirectory, NetworkStatus, OperatorError};
use crate::config::{FILE_FORMAT_VERSION, read_toml, write_toml};

const FILE_NAME: &str = "sole-holders.toml";
const COMMENT: &str = "# Relays that may have the only copy of a post that they saved with a removed relay.\n";

#[derive(Serialize, Deserialize)]
struct SoleHoldersFile {
    format_version: u32,
    keys: BTreeSet<PublicKey>,
}

impl NetworkDirectory {
    pub fn list_sole_holders(&self) -> Result<BTreeSet<PublicKey>, OperatorError> {
        let path = self.path.join(FILE_NAME);
        let file: Option<SoleHoldersFile> = path.exists().then(|| read_toml(&path)).transpose()?;
        Ok(file.map(|file| file.keys).unwrap_or_default())
    }

    /// Precedes the removal of the relay with `removed_key`.
    pub fn record_sole_holders(
        &mut self,
        status: &NetworkStatus,
        removed_key: &PublicKey,
    ) -> Result<(), OperatorError> {
        let mut unreachable_keys = BTreeSet::from_iter(
            status.relays.iter().filter(|report| report.status.is_none()).map(|report| report.relay.key),
        );
        if !unreachable_keys.remove(removed_key) || unreachable_keys.is_empty() {
            return Ok(());
        }
        self.update_sole_holders(|keys| keys.extend(unreachable_keys))
    }

    /// Forgets the relays that have left the roster, or have returned and passed on what they had.
    pub(super) fn release_sole_holders(&mut self, status: &NetworkStatus) -> Result<(), OperatorError> {
        let is_kept = |key: &PublicKey| {
            status.find_report(key).is_some_and(|report| report.status.is_none() || !status.is_fully_replicated)
        };
        match self.list_sole_holders()?.iter().all(is_kept) {
            true => Ok(()),
            false => self.update_sole_holders(|keys| keys.retain(is_kept)),
        }
    }

    fn update_sole_holders(&mut self, change: impl FnOnce(&mut BTreeSet<PublicKey>)) -> Result<(), OperatorError> {
        let (_lock, mut keys) = (self.lock_directory()?, self.list_sole_holders()?);
        change(&mut keys);
        let file = SoleHoldersFile { format_version: FILE_FORMAT_VERSION, keys };
        Ok(write_toml(&self.path.join(FILE_NAME), COMMENT, &file)?)
    }
}
