//! The directory that `network init` writes: the operator's key, the newest roster and the relays' configurations.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tangle_core::{NetworkTicket, PublicKey, RelayInfo, Roster, SecretKey, SignedRoster};

use super::client::send_command;
use super::provisional::{ProvisionalRelay, read_provisional_relays};
use super::reissue::get_reservation_version;
use super::{NetworkStatus, OperatorError, RelayReport, query_relays};
use crate::config::{FILE_FORMAT_VERSION, read_toml, write_toml};
use crate::limits::QUORUM_COUNT;
use crate::message::RelayMessage;
use crate::{ConfigError, RelayConfig};

const KEY_FILE: &str = "operator.key";
const ROSTER_FILE: &str = "roster.toml";
const KEY_COMMENT: &str = "# The operator's secret key. It signs rosters. Keep it off the relays, and back it up.\n";
const ROSTER_COMMENT: &str = "# The newest roster. Change it with `tangle network add-relay` and `remove-relay`.\n";
/// The most relay addresses in a network ticket.
const TICKET_ADDRESS_COUNT: usize = 5;

/// `HOST:PORT`, optionally followed by `=ZONE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayAddress {
    pub address: String,
    pub zone: String,
}

impl FromStr for RelayAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (address, zone) = text.trim().split_once('=').unwrap_or((text.trim(), ""));
        let (host, port) = address.rsplit_once(':').ok_or("expected HOST:PORT, such as relay.example.org:7400")?;
        if !port.parse::<u16>().is_ok_and(|port| port != 0) {
            return Err(format!("the port {port:?} is not a number from 1 to 65535"));
        }
        let is_name =
            !host.is_empty() && host.chars().all(|found| found.is_ascii_alphanumeric() || "-._".contains(found));
        match address.parse::<std::net::SocketAddr>() {
            Ok(parsed) if parsed.ip().is_unspecified() => {
                Err(format!("others cannot connect to {host}; give the relay's public address"))
            }
            Err(_) if !is_name => {
                Err(format!("{host:?} is not a host name, an IPv4 address or an IPv6 address in brackets"))
            }
            _ => Ok(Self { address: address.to_owned(), zone: zone.to_owned() }),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct KeyFile {
    format_version: u32,
    secret_key: SecretKey,
}

#[derive(Serialize, Deserialize)]
struct RosterFile {
    format_version: u32,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    removed_keys: Vec<PublicKey>,
    signed_roster: SignedRoster,
}

pub struct NetworkDirectory {
    pub(super) path: PathBuf,
    pub(super) provisional_relays: Vec<ProvisionalRelay>,
    operator_key: SecretKey,
    roster: SignedRoster,
    /// The relays that only earlier rosters of this directory list. No successor of `roster` lists one.
    pub(super) removed_keys: Vec<PublicKey>,
    needs_majority: bool,
}

impl NetworkDirectory {
    /// Creates a network, and writes `relay-0.toml`, ... for `addresses`. It overwrites nothing.
    pub fn create(path: &Path, addresses: &[RelayAddress]) -> Result<Self, OperatorError> {
        let config_paths: Vec<_> = (0..addresses.len()).map(|index| get_config_path(path, index)).collect();
        let other_paths = [path.join(KEY_FILE), path.join(ROSTER_FILE)];
        if let Some(existing) = other_paths.iter().chain(&config_paths).find(|path| path.exists()) {
            return Err(OperatorError::AlreadyExists(existing.clone()));
        }
        let operator_key = SecretKey::generate(&mut rand::rng());
        let mut relays = Vec::new();
        let keys =
            addresses.iter().map(|address| add_relay_info(&mut relays, address)).collect::<Result<Vec<_>, _>>()?;
        let roster = SignedRoster::sign(Roster { version: 1, relays }, &operator_key)?;
        let key_file = KeyFile { format_version: FILE_FORMAT_VERSION, secret_key: operator_key.clone() };
        write_toml(&path.join(KEY_FILE), KEY_COMMENT, &key_file)?;
        for (key, config_path) in keys.into_iter().zip(config_paths) {
            RelayConfig::new(key, roster.clone()).save(&config_path)?;
        }
        let mut directory = Self {
            path: path.to_owned(),
            operator_key,
            roster: roster.clone(),
            removed_keys: Vec::new(),
            provisional_relays: Vec::new(),
            needs_majority: true,
        };
        directory.save_roster(roster)?;
        Ok(directory)
    }

    pub fn open(path: &Path) -> Result<Self, OperatorError> {
        let operator_key = read_toml::<KeyFile>(&path.join(KEY_FILE))?.secret_key;
        let RosterFile { signed_roster: roster, removed_keys, .. } = read_toml(&path.join(ROSTER_FILE))?;
        roster.verify(&operator_key.public_key())?;
        Ok(Self {
            path: path.to_owned(),
            operator_key,
            roster,
            removed_keys,
            provisional_relays: read_provisional_relays(path)?,
            needs_majority: true,
        })
    }

    /// Lets roster changes proceed with any reachable relay, on the operator's word that the others will not return.
    pub fn waive_majority(&mut self) {
        self.needs_majority = false;
    }

    pub fn get_operator_key(&self) -> &SecretKey {
        &self.operator_key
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
        NetworkTicket { operator_key: self.operator_key.public_key(), addresses }
    }

    /// Gives the roster to every relay that has an older one, and returns their statuses. If a relay has a newer
    /// roster, as when this directory was restored from a backup, the directory adopts it. Provisional relays then
    /// enter the roster.
    pub fn sync_with_relays(&mut self) -> Result<NetworkStatus, OperatorError> {
        let status = self.update_roster()?;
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
        *self = Self { needs_majority: self.needs_majority, ..Self::open(&self.path)? };
        Ok(lock)
    }

    fn exchange_rosters(&mut self) -> Result<NetworkStatus, OperatorError> {
        loop {
            let (status, newer_roster) = query_relays(&self.operator_key, &self.roster)?;
            match newer_roster {
                Some(signed) if self.is_fork(&signed.roster) => {
                    return Ok(NetworkStatus { forked_roster_version: Some(signed.roster.version), ..status });
                }
                Some(roster) => self.save_roster(roster)?,
                None => return Ok(status),
            }
        }
    }

    /// Tells whether `other`, which differs from this directory's roster and is not older, cannot be its successor.
    fn is_fork(&self, other: &Roster) -> bool {
        other.version == self.roster.roster.version
            || self.removed_keys.iter().any(|key| other.find_relay(key).is_some())
    }

    /// Applies `change` to the network's newest roster, calls `prepare` with the signed result, and distributes that.
    /// That needs a majority of the roster, in which the relay with `lost_key` has no vote unless it answers.
    pub(super) fn change_roster<T>(
        &mut self,
        lost_key: Option<&PublicKey>,
        change: impl FnOnce(&mut Vec<RelayInfo>, &NetworkStatus) -> Result<T, OperatorError>,
        prepare: impl FnOnce(&T, &SignedRoster) -> Result<(), ConfigError>,
    ) -> Result<T, OperatorError> {
        let (_lock, status) = self.begin_change()?;
        status.check_roster()?;
        let (version, mut relays) = (self.roster.roster.version + 1, self.roster.roster.relays.clone());
        let result = change(&mut relays, &status)?;
        if relays != self.roster.roster.relays {
            self.issue_roster(Roster { version, relays }, &status, lost_key, |roster| prepare(&result, roster))?;
        }
        Ok(result)
    }

    /// Returns the lock of the directory, and the status under the network's newest roster.
    pub(super) fn begin_change(&mut self) -> Result<(File, NetworkStatus), OperatorError> {
        let (lock, status) = (self.lock_directory()?, self.exchange_rosters()?);
        if status.reachable_count == 0 { Err(OperatorError::Unreachable) } else { Ok((lock, status)) }
    }

    pub(super) fn issue_roster(
        &mut self,
        roster: Roster,
        status: &NetworkStatus,
        lost_key: Option<&PublicKey>,
        prepare: impl FnOnce(&SignedRoster) -> Result<(), ConfigError>,
    ) -> Result<(), OperatorError> {
        let (version, roster) = (roster.version, SignedRoster::sign(roster, &self.operator_key)?);
        let voter_count = self.count_voters(status, lost_key);
        check_majority(status.reachable_count, voter_count)?;
        self.reserve_version(status, voter_count)?;
        prepare(&roster)?;
        self.save_roster(roster)?;
        let answers = self.exchange_rosters()?;
        let is_informed = |report: &&RelayReport| {
            answers.find_report(&report.relay.key).map_or(report.status.is_some(), |found| found.status.is_some())
        };
        if 2 * status.relays.iter().filter(is_informed).count() <= voter_count {
            return Err(OperatorError::NotDistributed(version));
        }
        if !self.needs_majority && !answers.has_leader() {
            self.request_recovery()?;
        }
        Ok(())
    }

    /// Returns the number of relays of which a roster change needs a majority.
    fn count_voters(&self, status: &NetworkStatus, lost_key: Option<&PublicKey>) -> usize {
        let is_voter = |report: &&RelayReport| {
            report.status.is_some() || (self.needs_majority && Some(&report.relay.key) != lost_key)
        };
        status.relays.iter().filter(is_voter).count()
    }

    /// Excludes commands on other copies of this directory, by a majority of `voter_count` relays.
    fn reserve_version(&self, status: &NetworkStatus, voter_count: usize) -> Result<(), OperatorError> {
        let reservation_id = rand::random();
        let create_command = |key: &PublicKey| {
            Some(RelayMessage::ReserveRoster { version: get_reservation_version(status, key), reservation_id })
        };
        let (status, _) = send_command(&self.operator_key, &self.roster, create_command)?;
        let ids = status.relays.iter().filter_map(|report| report.status.as_ref()?.roster_reservation_id);
        let has_majority = 2 * ids.filter(|id| *id == reservation_id).count() > voter_count;
        if has_majority { Ok(()) } else { Err(OperatorError::ConcurrentChange) }
    }

    /// Tells the reachable relays that the network is new, so that they do not wait for those that never started.
    pub fn bootstrap_relays(&self) -> Result<NetworkStatus, OperatorError> {
        Ok(send_command(&self.operator_key, &self.roster, |_| Some(RelayMessage::Bootstrap))?.0)
    }

    /// Tells the reachable relays to replace the fleet log unless they reach its leader. That takes them a second.
    pub fn request_recovery(&self) -> Result<NetworkStatus, OperatorError> {
        Ok(send_command(&self.operator_key, &self.roster, |_| Some(RelayMessage::RecoverLog))?.0)
    }

    /// Signs a roster with one more relay, and writes its configuration. Returns that file and the relay's key.
    /// If no relay answers, the new one is provisional.
    pub fn add_relay(&mut self, address: &RelayAddress) -> Result<(PathBuf, PublicKey), OperatorError> {
        let directory = self.path.clone();
        let add = |relays: &mut Vec<RelayInfo>, _: &NetworkStatus| {
            Ok((find_free_config_path(&directory, relays.len()), add_relay_info(relays, address)?))
        };
        let result = self
            .change_roster(None, add, |(path, key), roster| RelayConfig::new(key.clone(), roster.clone()).save(path));
        let (config_path, key) = match result {
            Err(OperatorError::Unreachable) => self.add_provisional_relay(address)?,
            result => result?,
        };
        Ok((config_path, key.public_key()))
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
        let drain = |relays: &mut Vec<RelayInfo>, status: &NetworkStatus| {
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
        self.change_roster(is_forced.then_some(key), drain, |(), _| Ok(()))
    }

    /// Signs a roster in which the draining relay is in service again. It must answer, since it would otherwise
    /// not know that it has missed posts.
    pub fn cancel_drain(&mut self, key: &PublicKey) -> Result<(), OperatorError> {
        let cancel = |relays: &mut Vec<RelayInfo>, status: &NetworkStatus| {
            let index = find_draining_relay(relays, key)?;
            relays[index].is_draining = false;
            match status.relays[index].status {
                Some(_) => Ok(()),
                None => Err(OperatorError::DrainingRelayUnreachable(relays[index].address.clone())),
            }
        };
        self.change_roster(None, cancel, |(), _| Ok(()))
    }

    /// Signs a roster without the draining relay.
    pub fn remove_relay(&mut self, key: &PublicKey, is_forced: bool) -> Result<(), OperatorError> {
        let remove = |relays: &mut Vec<RelayInfo>, _: &NetworkStatus| {
            find_draining_relay(relays, key).map(|index| _ = relays.remove(index))
        };
        self.change_roster(is_forced.then_some(key), remove, |(), _| Ok(()))
    }

    fn save_roster(&mut self, signed_roster: SignedRoster) -> Result<(), OperatorError> {
        let keys = self.removed_keys.iter().copied().chain(self.roster.roster.relays.iter().map(|relay| relay.key));
        let removed_keys = keys.filter(|key| signed_roster.roster.find_relay(key).is_none()).collect();
        let file = RosterFile { format_version: FILE_FORMAT_VERSION, removed_keys, signed_roster };
        write_toml(&self.path.join(ROSTER_FILE), ROSTER_COMMENT, &file)?;
        (self.roster, self.removed_keys) = (file.signed_roster, file.removed_keys);
        Ok(())
    }
}

fn check_majority(reachable_count: usize, relay_count: usize) -> Result<(), OperatorError> {
    if 2 * reachable_count > relay_count {
        Ok(())
    } else {
        Err(OperatorError::NoMajority { reachable_count, relay_count })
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

/// Appends a relay with a new key to `relays`, and returns the key.
pub(super) fn add_relay_info(relays: &mut Vec<RelayInfo>, address: &RelayAddress) -> Result<SecretKey, OperatorError> {
    let RelayAddress { address, zone } = address.clone();
    if relays.iter().any(|relay| relay.address == address) {
        return Err(OperatorError::RepeatedAddress(address));
    }
    let key = SecretKey::generate(&mut rand::rng());
    relays.push(RelayInfo { key: key.public_key(), address, zone, is_draining: false });
    Ok(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_addresses_and_zones() {
        let expected = RelayAddress { address: "[::1]:7400".to_owned(), zone: "汉口".to_owned() };
        assert_eq!(" [::1]:7400=汉口\r\n".parse(), Ok(expected));
        for (text, expected) in
            [("relay", "HOST:PORT"), ("relay:0", "port"), ("0.0.0.0:1", "public"), ("http://relay:1", "host name")]
        {
            let message = text.parse::<RelayAddress>().unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn never_overwrites_a_network_or_repeats_an_address() {
        let path = tempfile::tempdir().unwrap();
        let addresses = ["a:1", "b:1"].map(|text| text.parse().unwrap());
        let ticket = NetworkDirectory::create(path.path(), &addresses).unwrap().get_ticket();
        assert!(matches!(NetworkDirectory::create(path.path(), &addresses), Err(OperatorError::AlreadyExists(_))));
        let directory = NetworkDirectory::open(path.path()).unwrap();
        assert_eq!(directory.get_ticket(), ticket);
        let result = add_relay_info(&mut directory.roster.roster.relays.clone(), &addresses[0]);
        assert!(matches!(result, Err(OperatorError::RepeatedAddress(_))));
    }
}
