//! A network's operator key, backup key and read-only keys. Each has a network directory of its own.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tangle_core::{KeyChange, OperatorKeys, PublicKey, RelayInfo, Roster, SecretKey, SignedRoster};

use super::pending_key::{PendingKey, make_absolute};
use super::{NetworkDirectory, OperatorError};
use crate::config::FILE_FORMAT_VERSION;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyRole {
    /// Signs rosters, and commands the relays.
    Operator,
    /// Can do the same, and alone replaces the operator key or itself.
    Backup,
    /// Reads the relays' statuses.
    Status,
}

/// The contents of `operator.key`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct KeyFile {
    format_version: u32,
    pub secret_key: SecretKey,
    /// The key in the network's ticket; `None` if that is `secret_key`.
    network_key: Option<PublicKey>,
    /// It signs the summaries of rosters, and provisional relays' certificates. A read-only key's file lacks it.
    network_secret_key: Option<SecretKey>,
}

impl KeyFile {
    /// Returns the file of a network's first key.
    pub fn new(secret_key: SecretKey) -> Self {
        Self { format_version: FILE_FORMAT_VERSION, secret_key, network_key: None, network_secret_key: None }
    }

    pub fn get_network_key(&self) -> PublicKey {
        self.network_key.unwrap_or_else(|| self.secret_key.public_key())
    }

    pub fn get_network_secret_key(&self) -> Result<&SecretKey, OperatorError> {
        let own_key = self.network_key.is_none().then_some(&self.secret_key);
        own_key.or(self.network_secret_key.as_ref()).ok_or(OperatorError::ReadOnlyKey)
    }
}

impl NetworkDirectory {
    /// Fails for a directory with a read-only key.
    pub fn check_write_access(&self) -> Result<(), OperatorError> {
        self.key_file.get_network_secret_key().map(drop)
    }

    /// Returns the directory's key or, from the moment that [`Self::create_key`] has replaced that, the new one.
    pub fn get_operator_key(&self) -> &SecretKey {
        self.select_key(self.get_roster().get_operator_keys())
    }

    fn select_key(&self, keys: OperatorKeys) -> &SecretKey {
        let own_key = &self.key_file.secret_key;
        let is_successor = |key: &&SecretKey| keys.contains(&key.public_key()) && !keys.contains(&own_key.public_key());
        self.new_key.as_ref().filter(is_successor).unwrap_or(own_key)
    }

    pub(super) fn sign_roster(&self, roster: Roster) -> Result<SignedRoster, OperatorError> {
        let network_key = self.key_file.get_network_secret_key()?;
        let keys = roster.get_key_changes().last().map(|change| change.keys);
        let key = keys.map_or(&self.key_file.secret_key, |keys| self.select_key(keys));
        let signed = SignedRoster::sign_with_keys(roster, key, network_key)?;
        if signed.get_operator_keys().contains(&key.public_key()) { Ok(signed) } else { Err(OperatorError::RevokedKey) }
    }

    /// Lists the keys of the directory's roster.
    pub fn list_keys(&self) -> Vec<(KeyRole, PublicKey)> {
        let OperatorKeys { operator_key, backup_key } = self.get_roster().get_operator_keys();
        let status_keys = self.get_roster().roster.get_status_keys().iter().map(|key| (KeyRole::Status, *key));
        let backup_key = backup_key.map(|key| (KeyRole::Backup, key));
        [(KeyRole::Operator, operator_key)].into_iter().chain(backup_key).chain(status_keys).collect()
    }

    /// Writes a network directory with a new key to `path`, and gives that key its `role`. A new operator key or backup
    /// key replaces the present one. With `relays`, the roster lists exactly those from then on, whatever the replaced
    /// key has signed. After an interruption, it continues with the key at `path`.
    pub fn create_key(&mut self, role: KeyRole, path: &Path, relays: &[RelayInfo]) -> Result<PublicKey, OperatorError> {
        let network_secret_key = self.key_file.get_network_secret_key()?.clone();
        let (_lock, output_directory) = (self.lock_pending_key()?, make_absolute(path)?);
        let is_resumed = self
            .read_pending_key()?
            .is_some_and(|pending| pending.role == role && pending.output_directory == output_directory);
        // The key is on disk before any roster names it. Its directory then learns that roster from the relays.
        let mut created = if is_resumed {
            Self::open(path)?
        } else {
            let key_file = KeyFile {
                network_key: Some(network_secret_key.public_key()),
                network_secret_key: (role != KeyRole::Status).then_some(network_secret_key),
                ..KeyFile::new(SecretKey::generate(&mut rand::rng()))
            };
            Self::write_directory(path, key_file, self.get_roster().clone())?
        };
        let key = created.key_file.secret_key.public_key();
        let key_change_count = relays.is_empty().then(|| self.get_roster().roster.get_key_changes().len());
        if role != KeyRole::Status {
            self.write_pending_key(&PendingKey::new(role, key, output_directory, key_change_count))?;
        }
        let result = self.install_key(role, &mut created, relays);
        let may_be_named = is_resumed
            || self.get_roster().can_read_status(&key)
            || matches!(result, Ok(()) | Err(OperatorError::NotCommitted(_)));
        if !may_be_named {
            created.delete_files();
            if role != KeyRole::Status {
                self.delete_pending_key();
            }
        }
        result.map(|()| key)
    }

    /// Makes the roster name the key of `created`, unless it has done so before, and gives `created` that roster.
    pub(super) fn install_key(
        &mut self,
        role: KeyRole,
        created: &mut Self,
        relays: &[RelayInfo],
    ) -> Result<(), OperatorError> {
        let (key, own_key) = (created.key_file.secret_key.public_key(), self.key_file.secret_key.clone());
        let first_keys = OperatorKeys { operator_key: self.key_file.get_network_key(), backup_key: None };
        self.new_key = Some(created.key_file.secret_key.clone());
        let add_key = |draft: &mut Roster| {
            let extension = draft.extension.get_or_insert_default();
            let keys = extension.key_changes.last().map_or(first_keys, |change| change.keys);
            let was_named = extension.key_changes.iter().any(|change| change.keys.contains(&key));
            let keys = match role {
                _ if was_named || extension.status_keys.contains(&key) => return Ok(()),
                KeyRole::Status => None,
                _ if keys.get_change_signer() != own_key.public_key() => return Err(OperatorError::BackupKeyNeeded),
                KeyRole::Operator => Some(OperatorKeys { operator_key: key, ..keys }),
                KeyRole::Backup => Some(OperatorKeys { backup_key: Some(key), ..keys }),
            };
            match keys {
                Some(keys) => extension.key_changes.push(KeyChange::sign(&extension.key_changes, keys, &own_key)),
                None => extension.status_keys.push(key),
            }
            Ok(())
        };
        let result = match relays {
            [] => self.change_roster(None, |draft, _| add_key(draft)),
            _ => self.lock_directory().and_then(|_lock| self.readmit_relays(relays, add_key)),
        };
        let result = result.and_then(|()| if self.needs_renumbering() { self.renumber_roster() } else { Ok(()) });
        if self.get_roster().can_read_status(&key) {
            created.former_relays = self.former_relays.clone();
            created.save_roster(self.get_roster().clone())?;
        }
        if result.is_ok() && role != KeyRole::Status {
            self.delete_pending_key();
        }
        result
    }

    /// Signs a roster without the read-only `key`.
    pub fn remove_status_key(&mut self, key: &PublicKey) -> Result<(), OperatorError> {
        let mut was_listed = false;
        self.change_roster(None, |draft, _| {
            was_listed |= draft.get_status_keys().contains(key);
            draft.extension.get_or_insert_default().status_keys.retain(|other| other != key);
            if was_listed { Ok(()) } else { Err(OperatorError::UnknownStatusKey(*key)) }
        })
    }
}
