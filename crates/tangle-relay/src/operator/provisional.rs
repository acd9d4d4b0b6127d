//! The relays that were added while no relay answered, until they enter the roster.

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{
    PROVISIONAL_ROSTER_VERSION, ProvisionalCertificate, PublicKey, RelayInfo, Roster, SecretKey, SignedRoster,
};

use super::directory::{add_relay_info, find_free_config_path};
use super::{NetworkDirectory, NetworkStatus, OperatorError, RelayAddress, query_relays};
use crate::config::{FILE_FORMAT_VERSION, read_toml, write_toml};
use crate::{ConfigError, RelayConfig};

const PROVISIONAL_FILE: &str = "provisional.toml";
const PROVISIONAL_COMMENT: &str =
    "# Relays that `tangle network status` adds to the roster once the network answers.\n";
/// A certificate cannot be revoked before its relay has been in a roster.
pub const CERTIFICATE_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);

#[derive(Serialize, Deserialize)]
struct ProvisionalFile {
    format_version: u32,
    relays: Vec<ProvisionalRelay>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ProvisionalRelay {
    pub expiry_time_ms: u64,
    pub relay: RelayInfo,
}

/// Omits those whose certificates have expired.
pub(super) fn read_provisional_relays(directory: &std::path::Path) -> Result<Vec<ProvisionalRelay>, ConfigError> {
    let path = directory.join(PROVISIONAL_FILE);
    let mut relays = if path.exists() { read_toml::<ProvisionalFile>(&path)?.relays } else { Vec::new() };
    relays.retain(|relay| relay.expiry_time_ms > tangle_net::get_time().unix_ms);
    Ok(relays)
}

impl NetworkDirectory {
    pub fn list_provisional_relays(&self) -> &[ProvisionalRelay] {
        &self.provisional_relays
    }

    /// Writes the configuration of a provisional relay, which replaces an earlier one at its address. Its roster lists
    /// the other provisional relays, which adopt that roster from it.
    pub(super) fn add_provisional_relay(
        &mut self,
        address: &RelayAddress,
    ) -> Result<(PathBuf, PublicKey), OperatorError> {
        let _lock = self.lock_directory()?;
        let mut relays = self.get_roster().roster.relays.clone();
        let config_path = find_free_config_path(&self.path, relays.len());
        let earlier_relays = self.provisional_relays.iter().map(|other| other.relay.clone()).filter(|other| {
            other.address != address.address
                && relays.iter().all(|listed| listed.key != other.key && listed.address != other.address)
        });
        relays.extend(Vec::from_iter(earlier_relays));
        let key = SecretKey::generate(&mut rand::rng());
        let (relay, mut draft) =
            (address.create_info(key.public_key()), Roster::new(PROVISIONAL_ROSTER_VERSION, relays));
        add_relay_info(&mut draft, &relay)?;
        let expiry_time_ms = tangle_net::get_time().unix_ms + CERTIFICATE_LIFETIME.as_millis() as u64;
        let certificate =
            ProvisionalCertificate::sign(&relay.key, expiry_time_ms, self.key_file.get_network_secret_key()?);
        let config = RelayConfig::new(key.clone(), self.sign_provisional_roster(draft.relays)?);
        RelayConfig { provisional_certificate: Some(certificate), ..config }.save(&config_path)?;
        self.provisional_relays.retain(|other| other.relay.address != relay.address);
        self.provisional_relays.push(ProvisionalRelay { expiry_time_ms, relay });
        self.save_provisional_relays()?;
        Ok((config_path, key.public_key()))
    }

    /// Keeps the provisional relay with the address or key `name`, if there is one, from entering the roster.
    pub fn withdraw_provisional_relay(&mut self, name: &str) -> Result<Option<RelayInfo>, OperatorError> {
        let _lock = self.lock_directory()?;
        let is_named = |other: &mut ProvisionalRelay| super::directory::is_named(&other.relay, name);
        let Some(withdrawn) = self.provisional_relays.extract_if(.., is_named).last() else { return Ok(None) };
        self.save_provisional_relays()?;
        Ok(Some(withdrawn.relay))
    }

    /// Adds the running provisional relays to the roster, if a majority has answered in `status`. Returns whether it did.
    pub(super) fn admit_provisional_relays(&mut self, status: &NetworkStatus) -> Result<bool, OperatorError> {
        if self.provisional_relays.is_empty() || 2 * status.reachable_count <= status.relays.len() {
            return Ok(false);
        }
        let relays = self.provisional_relays.iter().map(|provisional| provisional.relay.clone()).collect();
        let (answers, _) = query_relays(self.get_operator_key(), &self.sign_provisional_roster(relays)?)?;
        for report in &answers.relays {
            let (Some(found), relay) = (&report.status, &report.relay) else { continue };
            let add = |draft: &mut Roster, _: &NetworkStatus| {
                // The roster may have, or have had, its key or another relay at its address.
                let _ = add_relay_info(draft, relay);
                Ok(())
            };
            // Otherwise another copy of this directory has admitted it, and may have removed it since.
            if found.roster_version == PROVISIONAL_ROSTER_VERSION {
                self.change_roster(None, add)?;
            }
            self.withdraw_provisional_relay(&relay.address)?;
        }
        Ok(answers.reachable_count > 0)
    }

    fn sign_provisional_roster(&self, relays: Vec<RelayInfo>) -> Result<SignedRoster, OperatorError> {
        let mut roster = Roster::new(PROVISIONAL_ROSTER_VERSION, relays);
        let key_changes = self.get_roster().roster.get_key_changes();
        if !key_changes.is_empty() {
            roster.extension.get_or_insert_default().key_changes = key_changes.to_vec();
        }
        self.sign_roster(roster)
    }

    fn save_provisional_relays(&self) -> Result<(), ConfigError> {
        let file = ProvisionalFile { format_version: FILE_FORMAT_VERSION, relays: self.provisional_relays.clone() };
        write_toml(&self.path.join(PROVISIONAL_FILE), PROVISIONAL_COMMENT, &file)
    }
}
