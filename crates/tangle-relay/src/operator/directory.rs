//! The directory that `network init` writes: the operator's key, the newest roster and the relays' configurations.

use std::fs::File;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tangle_core::{NetworkTicket, PublicKey, RelayInfo, Roster, SecretKey, SignedRoster};

use super::client::send_command;
use super::keys::KeyFile;
use super::provisional::{ProvisionalRelay, read_provisional_relays};
use super::{NetworkStatus, OperatorError, RelayAddress, query_relays};
use crate::config::{FILE_FORMAT_VERSION, read_toml, write_toml};
use crate::limits::QUORUM_COUNT;
use crate::message::RelayMessage;
use crate::node::is_fork;
use crate::{ConfigError, Enrolment, RelayConfig};

const KEY_FILE: &str = "operator.key";
const ROSTER_FILE: &str = "roster.toml";
const KEY_COMMENT: &str = "# A secret key of a tangle network. Keep it off the relays, and back it up.\n";
const ROSTER_COMMENT: &str = "# The newest roster. Change it with `tangle network add-relay` and `remove-relay`.\n";
/// The most relay addresses in a network ticket.
const TICKET_ADDRESS_COUNT: usize = 5;
const MAX_FORMER_RELAYS: usize = 4 * tangle_core::limits::MAX_ROSTER_RELAYS;

#[derive(Serialize, Deserialize)]
struct RosterFile {
    format_version: u32,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    removed_keys: Vec<PublicKey>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    former_relays: Vec<RelayInfo>,
    signed_roster: SignedRoster,
}

pub struct NetworkDirectory {
    pub(super) path: PathBuf,
    pub(super) provisional_relays: Vec<ProvisionalRelay>,
    pub(super) key_file: KeyFile,
    /// The key that [`Self::create_key`] has made.
    pub(super) new_key: Option<SecretKey>,
    roster: SignedRoster,
    /// The relays that only earlier rosters of this directory list, while `roster` has format 1 and cannot record them.
    pub(super) removed_keys: Vec<PublicKey>,
    /// The relays that only earlier rosters of this directory list, oldest first. A thief may have removed them.
    pub(super) former_relays: Vec<RelayInfo>,
    pub(super) needs_majority: bool,
}

impl NetworkDirectory {
    /// Creates a network, and writes `relay-0.toml`, ... for `addresses`. It overwrites nothing.
    pub fn create(path: &Path, addresses: &[RelayAddress]) -> Result<Self, OperatorError> {
        let config_paths: Vec<_> = (0..addresses.len()).map(|index| get_config_path(path, index)).collect();
        if let Some(existing) = config_paths.iter().find(|path| path.exists()) {
            return Err(OperatorError::AlreadyExists(existing.clone()));
        }
        let operator_key = SecretKey::generate(&mut rand::rng());
        let keys = Vec::from_iter(addresses.iter().map(|_| SecretKey::generate(&mut rand::rng())));
        let mut draft = Roster::new(1, Vec::new());
        for (address, key) in addresses.iter().zip(&keys) {
            add_relay_info(&mut draft, &address.create_info(key.public_key()))?;
        }
        let roster = SignedRoster::sign(Roster::new(1, draft.relays), &operator_key)?;
        let directory = Self::write_directory(path, KeyFile::new(operator_key), roster.clone())?;
        for (key, config_path) in keys.into_iter().zip(config_paths) {
            RelayConfig::new(key, roster.clone()).save(&config_path)?;
        }
        Ok(directory)
    }

    /// Writes the key and the roster of a new directory. It overwrites nothing.
    pub(super) fn write_directory(path: &Path, key_file: KeyFile, roster: SignedRoster) -> Result<Self, OperatorError> {
        if let Some(existing) =
            [KEY_FILE, ROSTER_FILE].map(|name| path.join(name)).into_iter().find(|path| path.exists())
        {
            return Err(OperatorError::AlreadyExists(existing));
        }
        write_toml(&path.join(KEY_FILE), KEY_COMMENT, &key_file)?;
        let file = RosterFile {
            format_version: FILE_FORMAT_VERSION,
            removed_keys: Vec::new(),
            former_relays: Vec::new(),
            signed_roster: roster,
        };
        write_toml(&path.join(ROSTER_FILE), ROSTER_COMMENT, &file)?;
        Self::open(path)
    }

    /// Undoes [`Self::write_directory`] as far as it can.
    pub(super) fn delete_files(self) {
        let _ = [KEY_FILE, ROSTER_FILE].map(|name| std::fs::remove_file(self.path.join(name)));
        let _ = std::fs::remove_dir(&self.path);
    }

    pub fn open(path: &Path) -> Result<Self, OperatorError> {
        let key_file: KeyFile = read_toml(&path.join(KEY_FILE))?;
        let RosterFile { signed_roster: roster, removed_keys, former_relays, .. } = read_toml(&path.join(ROSTER_FILE))?;
        roster.verify(&key_file.get_network_key())?;
        Ok(Self {
            path: path.to_owned(),
            key_file,
            new_key: None,
            roster,
            removed_keys,
            former_relays,
            provisional_relays: read_provisional_relays(path)?,
            needs_majority: true,
        })
    }

    /// Lets roster changes proceed with any reachable relay, on the operator's word that the others will not return.
    pub fn waive_majority(&mut self) {
        self.needs_majority = false;
    }

    pub fn get_roster(&self) -> &SignedRoster {
        &self.roster
    }

    /// Returns a ticket with addresses from all parts of the roster, and those of the provisional relays.
    pub fn get_ticket(&self) -> NetworkTicket {
        let relays: Vec<_> = self.roster.roster.relays.iter().filter(|relay| !relay.is_draining).collect();
        let count = relays.len().min(TICKET_ADDRESS_COUNT);
        let addresses = (0..count).map(|index| relays[index * relays.len() / count].address.clone());
        let addresses =
            addresses.chain(self.provisional_relays.iter().map(|other| other.relay.address.clone())).collect();
        NetworkTicket { operator_key: self.roster.operator_key, addresses }
    }

    /// Gives the roster to every relay that has an older one, and returns their statuses. If a relay has a newer
    /// roster, as when this directory was restored from a backup, the directory adopts it. Unless the key is
    /// read-only, forks that need no decision are then merged, an interrupted key change is completed, and provisional
    /// relays enter the roster.
    pub fn sync_with_relays(&mut self) -> Result<NetworkStatus, OperatorError> {
        let mut status = self.update_roster()?;
        if status.has_leader() {
            self.consume_first_start_tokens();
        }
        if status.forked_roster_version.is_some() && self.check_write_access().is_ok() {
            status = self.merge_forks()?;
        }
        let has_majority = 2 * status.reachable_count > status.relays.len();
        if self.needs_renumbering()
            && has_majority
            && status.check_roster().is_ok()
            && self.check_write_access().is_ok()
        {
            status = self.renumber_roster().and_then(|()| self.update_roster())?;
        }
        self.release_sole_holders(&status)?;
        if self.admit_provisional_relays(&status)? { self.sync_with_relays() } else { Ok(status) }
    }

    /// Like [`Self::sync_with_relays`], but signs no roster.
    pub fn update_roster(&mut self) -> Result<NetworkStatus, OperatorError> {
        self.lock_directory().and_then(|_lock| self.exchange_rosters())
    }

    /// Excludes other commands on this directory until the result is dropped, and reads what they have changed.
    pub(super) fn lock_directory(&mut self) -> Result<File, OperatorError> {
        let path = self.path.join(KEY_FILE);
        let lock = File::open(&path).and_then(|file| file.lock().map(|()| file));
        let lock = lock.map_err(|cause| ConfigError::Read { path, cause })?;
        *self = Self { needs_majority: self.needs_majority, new_key: self.new_key.clone(), ..Self::open(&self.path)? };
        Ok(lock)
    }

    pub(super) fn exchange_rosters(&mut self) -> Result<NetworkStatus, OperatorError> {
        loop {
            let (status, newer_roster) = query_relays(self.get_operator_key(), &self.roster)?;
            match newer_roster {
                Some(signed) if self.is_fork(&signed.roster) => {
                    return Ok(NetworkStatus { forked_roster_version: Some(signed.roster.version), ..status });
                }
                Some(roster) => self.save_roster(roster)?,
                None if self.roster.can_read_status(&self.get_operator_key().public_key()) => return Ok(status),
                None => return Err(OperatorError::RevokedKey),
            }
        }
    }

    /// Tells whether `other`, which differs from this directory's roster and is not older, cannot follow it.
    fn is_fork(&self, other: &Roster) -> bool {
        // The removals of a replaced key bind no roster of its replacement.
        let has_later_keys = other.get_version_range().start >= self.roster.roster.get_version_range().end;
        other.version == self.roster.roster.version
            || is_fork(&self.roster.roster, other)
            || (!has_later_keys && other.relays.iter().any(|relay| self.has_removed(&relay.key)))
    }

    pub(super) fn has_removed(&self, key: &PublicKey) -> bool {
        self.removed_keys.contains(key) || self.roster.roster.get_removed_keys().contains(key)
    }

    /// Tells the reachable relays that the network is new, so that they do not wait for those that never started.
    pub fn bootstrap_relays(&self) -> Result<NetworkStatus, OperatorError> {
        self.check_write_access()?;
        Ok(send_command(self.get_operator_key(), &self.roster, Some(RelayMessage::Bootstrap))?.0)
    }

    /// Tells the reachable relays to replace the fleet log unless they reach its leader. That takes them a second.
    pub fn request_recovery(&self) -> Result<NetworkStatus, OperatorError> {
        self.check_write_access()?;
        Ok(send_command(self.get_operator_key(), &self.roster, Some(RelayMessage::RecoverLog))?.0)
    }

    /// Signs a roster with one more relay, and writes its configuration. Returns that file and the relay's key.
    /// If no relay answers, the new one is provisional.
    pub fn add_relay(&mut self, address: &RelayAddress) -> Result<(PathBuf, PublicKey), OperatorError> {
        let (directory, ticket) = (self.path.clone(), self.get_ticket());
        let secret_key = SecretKey::generate(&mut rand::rng());
        let (relay, mut config_path) = (address.create_info(secret_key.public_key()), None);
        let result = self.change_roster(None, |draft, _| {
            let path = find_free_config_path(&directory, draft.relays.len());
            add_relay_info(draft, &relay)?;
            // The key is on disk before any roster lists it. The file gets no roster that the log may yet reject.
            if config_path.is_none() {
                Enrolment::create(&path, secret_key.clone(), ticket.clone())?;
                config_path = Some(path);
            }
            Ok(())
        });
        let Some(path) = config_path else {
            return match result {
                Ok(()) | Err(OperatorError::Unreachable) => self.add_provisional_relay(address),
                Err(error) => Err(error),
            };
        };
        if self.roster.roster.find_relay(&relay.key).is_some() {
            RelayConfig::new(secret_key, self.roster.clone()).save(&path)?;
        } else if !matches!(result, Err(OperatorError::NotCommitted(_))) {
            // A leftover file is harmless.
            let _ = std::fs::remove_file(&path);
        }
        result.map(|()| (path, relay.key))
    }

    /// Signs a roster with one more relay, whose owner has made its `key`.
    pub fn enrol_relay(&mut self, address: &RelayAddress, key: PublicKey) -> Result<(), OperatorError> {
        if self.roster.can_read_status(&key) || key == self.roster.operator_key {
            return Err(OperatorError::RepeatedKey(key));
        }
        self.change_roster(None, |draft, _| add_relay_info(draft, &address.create_info(key)))
    }

    /// Signs a roster in which the relay has `weight`.
    pub fn set_weight(&mut self, key: &PublicKey, weight: u32) -> Result<(), OperatorError> {
        self.change_roster(None, |draft, _| {
            let relay = draft.relays.iter_mut().find(|relay| relay.key == *key);
            relay.ok_or_else(|| OperatorError::UnknownRelay(key.to_string()))?.weight = weight;
            Ok(())
        })
    }

    /// Finds a relay by its address or key.
    pub fn find_relay(&self, name: &str) -> Result<RelayInfo, OperatorError> {
        match Vec::from_iter(self.roster.roster.relays.iter().filter(|relay| is_named(relay, name)))[..] {
            [] => Err(OperatorError::UnknownRelay(name.to_owned())),
            [relay] => Ok(relay.clone()),
            _ => Err(OperatorError::AmbiguousRelay(name.to_owned())),
        }
    }

    /// Signs a roster in which the relay hands off its copies and takes no devices.
    pub fn drain_relay(&mut self, key: &PublicKey, is_forced: bool) -> Result<(), OperatorError> {
        let drain = |Roster { relays, .. }: &mut Roster, status: &NetworkStatus| {
            let report = status.find_report(key).ok_or_else(|| OperatorError::UnknownRelay(key.to_string()))?;
            relays.iter_mut().for_each(|relay| relay.is_draining |= relay.key == *key);
            if relays.iter().filter(|relay| !relay.is_draining).count() < QUORUM_COUNT {
                Err(OperatorError::TooFewRelays)
            } else if !is_forced && report.can_save_posts() && status.count_saving_relays() <= QUORUM_COUNT {
                Err(OperatorError::WouldStopSaving)
            } else {
                Ok(())
            }
        };
        self.change_roster(is_forced.then_some(key), drain)
    }

    /// Signs a roster in which the draining relay is in service again. It must answer, since it would otherwise
    /// not know that it has missed posts.
    pub fn cancel_drain(&mut self, key: &PublicKey) -> Result<(), OperatorError> {
        let cancel = |Roster { relays, .. }: &mut Roster, status: &NetworkStatus| {
            let index = find_draining_relay(relays, key)?;
            relays[index].is_draining = false;
            match status.relays[index].status {
                Some(_) => Ok(()),
                None => Err(OperatorError::DrainingRelayUnreachable(relays[index].address.clone())),
            }
        };
        self.change_roster(None, cancel)
    }

    /// Signs a roster without the draining relay.
    pub fn remove_relay(&mut self, key: &PublicKey, is_forced: bool) -> Result<(), OperatorError> {
        let remove = |draft: &mut Roster, _: &NetworkStatus| match draft.get_removed_keys().contains(key) {
            true => Ok(()),
            false => find_draining_relay(&draft.relays, key).map(|index| _ = draft.relays.remove(index)),
        };
        self.change_roster(is_forced.then_some(key), remove)
    }

    /// Once the network runs, a relay that is installed again from this directory must not take itself for a new network.
    fn consume_first_start_tokens(&self) {
        let is_config = |path: &PathBuf| path.extension().is_some_and(|extension| extension == "toml");
        for path in self.path.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()).filter(is_config) {
            if let Err(error) = crate::consume_first_start_token(&path) {
                tracing::warn!(path = %path.display(), %error, "cannot overwrite the first-start line of the configuration");
            }
        }
    }

    pub(super) fn save_roster(&mut self, signed_roster: SignedRoster) -> Result<(), OperatorError> {
        let keys = self.removed_keys.iter().copied().chain(self.roster.roster.relays.iter().map(|relay| relay.key));
        let removed_keys = keys
            .filter(|key| signed_roster.roster.extension.is_none() && signed_roster.roster.find_relay(key).is_none())
            .collect();
        let is_new = |relay: &&RelayInfo| self.former_relays.iter().all(|former| former.key != relay.key);
        let known_relays = self.former_relays.iter().chain(self.roster.roster.relays.iter().filter(is_new));
        let mut former_relays =
            Vec::from_iter(known_relays.filter(|relay| signed_roster.roster.find_relay(&relay.key).is_none()).cloned());
        former_relays.drain(..former_relays.len().saturating_sub(MAX_FORMER_RELAYS));
        let file = RosterFile { format_version: FILE_FORMAT_VERSION, removed_keys, former_relays, signed_roster };
        write_toml(&self.path.join(ROSTER_FILE), ROSTER_COMMENT, &file)?;
        (self.roster, self.removed_keys, self.former_relays) =
            (file.signed_roster, file.removed_keys, file.former_relays);
        if self.roster.roster.version > 1 {
            self.consume_first_start_tokens();
        }
        Ok(())
    }
}

fn find_draining_relay(relays: &[RelayInfo], key: &PublicKey) -> Result<usize, OperatorError> {
    match relays.iter().position(|relay| relay.key == *key) {
        None => Err(OperatorError::UnknownRelay(key.to_string())),
        Some(index) if !relays[index].is_draining => Err(OperatorError::NotDraining(relays[index].address.clone())),
        Some(index) => Ok(index),
    }
}

fn get_config_path(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("relay-{index}.toml"))
}

pub(super) fn find_free_config_path(directory: &Path, relay_count: usize) -> PathBuf {
    (relay_count..)
        .map(|index| get_config_path(directory, index))
        .find(|path| !path.exists())
        .expect("the range has no end")
}

/// Tells whether `name` is the address or the key of `relay`.
pub(super) fn is_named(relay: &RelayInfo, name: &str) -> bool {
    relay.address == name.trim() || name.parse().ok() == Some(relay.key)
}

/// Appends `relay` to the relays of `roster`, unless they include it.
pub(super) fn add_relay_info(roster: &mut Roster, relay: &RelayInfo) -> Result<(), OperatorError> {
    if roster.relays.contains(relay) {
        Ok(())
    } else if roster.relays.iter().any(|other| other.address == relay.address) {
        Err(OperatorError::RepeatedAddress(relay.address.clone()))
    } else if roster.find_relay(&relay.key).is_some() {
        Err(OperatorError::RepeatedKey(relay.key))
    } else if roster.get_removed_keys().contains(&relay.key) {
        Err(OperatorError::RemovedKey(relay.key))
    } else {
        roster.relays.push(relay.clone());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn never_overwrites_a_network_or_repeats_an_address() {
        let path = tempfile::tempdir().unwrap();
        let addresses: [RelayAddress; 2] = ["a:1", "b:1"].map(|text| text.parse().unwrap());
        let ticket = NetworkDirectory::create(path.path(), &addresses).unwrap().get_ticket();
        assert!(matches!(NetworkDirectory::create(path.path(), &addresses), Err(OperatorError::AlreadyExists(_))));
        let directory = NetworkDirectory::open(path.path()).unwrap();
        assert_eq!(directory.get_ticket(), ticket);
        let result =
            add_relay_info(&mut directory.roster.roster.clone(), &addresses[0].create_info(PublicKey([1; 32])));
        assert!(matches!(result, Err(OperatorError::RepeatedAddress(_))));
    }
}
