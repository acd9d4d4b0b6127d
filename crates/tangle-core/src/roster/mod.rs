//! The operator's signed list of relays, and the ticket that names a network.

mod encoding;
mod keys;
mod succession;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::keys::{KeyChange, OperatorKeys};
use crate::base32::define_byte_array;
use crate::limits::{
    DEFAULT_RELAY_WEIGHT, MAX_KEY_CHANGES, MAX_RELAY_FIELD_BYTES, MAX_RELAY_WEIGHT, MAX_REMOVED_RELAYS,
    MAX_ROSTER_RELAYS, MAX_STATUS_KEYS,
};
use crate::{PublicKey, SecretKey, Signature, TicketError, decode_ticket, encode_ticket};

const ROSTER_DOMAIN: &[u8] = b"tangle/roster/v1\0";
const EXTENDED_ROSTER_DOMAIN: &[u8] = b"tangle/roster/v2\0";
const NETWORK_TICKET_PREFIX: &str = "network";
/// Starts each zone of a summary. No command line can contain it.
const SUMMARY_ZONE_PREFIX: char = '\0';

define_byte_array!(
    /// The BLAKE3 hash of a roster's signed message.
    RosterHash,
    32
);

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayInfo {
    pub key: PublicKey,
    /// `HOST:PORT`.
    pub address: String,
    /// The failure domain, such as a data centre.
    pub zone: String,
    /// A draining relay still replicates what it stores, but is neither a home nor a gateway.
    #[serde(default)]
    pub is_draining: bool,
    /// The relay's share of the tangles, relative to the other relays' weights.
    #[serde(default = "get_default_weight")]
    pub weight: u32,
}

fn get_default_weight() -> u32 {
    DEFAULT_RELAY_WEIGHT
}

#[derive(Clone, PartialEq, Eq)]
pub struct Roster {
    pub version: u64,
    pub relays: Vec<RelayInfo>,
    /// `None` in format 1, in which every relay has the default weight.
    pub extension: Option<Box<RosterExtension>>,
}

/// What format 2 adds to a roster, apart from the weights.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterExtension {
    /// `None` for a network's first roster.
    pub predecessor: Option<RosterHash>,
    /// The last [`MAX_REMOVED_RELAYS`] that earlier rosters list, oldest first.
    pub removed_keys: Vec<PublicKey>,
    /// The keys that may only read the relays' statuses.
    pub status_keys: Vec<PublicKey>,
    /// That of the [summary](SignedRoster::create_summary), by the network key. Signing sets it.
    pub summary_signature: Option<Signature>,
    pub key_changes: Vec<KeyChange>,
}

/// A roster with an operator's signature. Call [`verify`](Self::verify) after deserializing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRoster {
    /// The network key: the first operator key, which names the network for good. [`Self::get_operator_keys`] has the present ones.
    pub operator_key: PublicKey,
    pub signature: Signature,
    pub roster: Roster,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    #[error("the roster has {0} relays; expected 1 to {MAX_ROSTER_RELAYS}")]
    RelayCount(usize),
    #[error("the roster lists relay {0} twice, or also as removed")]
    RepeatedKey(PublicKey),
    #[error("the address or zone of relay {0} is longer than {MAX_RELAY_FIELD_BYTES} bytes")]
    FieldTooLong(PublicKey),
    #[error("the roster belongs to operator {actual}; expected {expected}")]
    WrongOperator { expected: PublicKey, actual: PublicKey },
    #[error("the roster's signature is invalid; it was changed after the operator signed it")]
    InvalidSignature,
    #[error("a relay has the weight {0}; expected 1 to {MAX_RELAY_WEIGHT}, or {DEFAULT_RELAY_WEIGHT} in format 1")]
    InvalidWeight(u32),
    #[error("the roster has more than {limit} {name}")]
    ListTooLong { name: &'static str, limit: usize },
    #[error("key change {0} of the roster is not signed by the key that may make it")]
    InvalidKeyChange(usize),
    #[error("the roster has the version {version}; its key changes allow only versions below {end}")]
    VersionTooHigh { version: u64, end: u64 },
}

impl RelayInfo {
    /// Returns a relay in service with the default weight.
    pub fn new(key: PublicKey, address: String, zone: String) -> Self {
        Self { key, address, zone, is_draining: false, weight: DEFAULT_RELAY_WEIGHT }
    }
}

impl Roster {
    /// Returns a roster in format 1, unless a weight needs format 2.
    pub fn new(version: u64, relays: Vec<RelayInfo>) -> Self {
        let extension = relays.iter().any(|relay| relay.weight != DEFAULT_RELAY_WEIGHT).then(Box::default);
        Self { version, relays, extension }
    }

    pub fn find_relay(&self, key: &PublicKey) -> Option<&RelayInfo> {
        self.relays.iter().find(|relay| relay.key == *key)
    }

    pub fn get_predecessor(&self) -> Option<RosterHash> {
        self.extension.as_ref()?.predecessor
    }

    pub fn get_removed_keys(&self) -> &[PublicKey] {
        self.extension.as_ref().map_or(&[], |extension| &extension.removed_keys)
    }

    pub fn get_status_keys(&self) -> &[PublicKey] {
        self.extension.as_ref().map_or(&[], |extension| &extension.status_keys)
    }

    pub fn get_key_changes(&self) -> &[KeyChange] {
        self.extension.as_ref().map_or(&[], |extension| &extension.key_changes)
    }

    pub fn compute_hash(&self) -> RosterHash {
        RosterHash(blake3::hash(&self.build_message()).into())
    }

    /// Tells whether this is the [summary](SignedRoster::create_summary) of another roster, and so determines no placement.
    pub fn is_summary(&self) -> bool {
        self.extension.is_none() && self.relays.iter().all(|relay| relay.zone.starts_with(SUMMARY_ZONE_PREFIX))
    }

    fn summarize_relays(&self) -> Self {
        let mut zones = BTreeMap::new();
        let relays = self.relays.iter().map(|relay| {
            let zone_count = zones.len();
            let zone = format!("{SUMMARY_ZONE_PREFIX}{}", zones.entry(&relay.zone).or_insert(zone_count));
            RelayInfo { zone, weight: DEFAULT_RELAY_WEIGHT, ..relay.clone() }
        });
        Self::new(self.version, relays.collect())
    }

    fn check_limits(&self) -> Result<(), RosterError> {
        if !(1..=MAX_ROSTER_RELAYS).contains(&self.relays.len()) {
            return Err(RosterError::RelayCount(self.relays.len()));
        }
        for (name, length, limit) in [
            ("removed relays", self.get_removed_keys().len(), MAX_REMOVED_RELAYS),
            ("status keys", self.get_status_keys().len(), MAX_STATUS_KEYS),
            ("key changes", self.get_key_changes().len(), MAX_KEY_CHANGES),
        ] {
            if length > limit {
                return Err(RosterError::ListTooLong { name, limit });
            }
        }
        // A summary lacks the key changes of its roster.
        if self.version >= self.get_version_range().end && !self.is_summary() {
            return Err(RosterError::VersionTooHigh { version: self.version, end: self.get_version_range().end });
        }
        let weights = match self.extension {
            Some(_) => 1..=MAX_RELAY_WEIGHT,
            None => DEFAULT_RELAY_WEIGHT..=DEFAULT_RELAY_WEIGHT,
        };
        let mut keys = BTreeSet::from_iter(self.get_removed_keys());
        for relay in &self.relays {
            if !keys.insert(&relay.key) {
                return Err(RosterError::RepeatedKey(relay.key));
            }
            if relay.address.len().max(relay.zone.len()) > MAX_RELAY_FIELD_BYTES {
                return Err(RosterError::FieldTooLong(relay.key));
            }
            if !weights.contains(&relay.weight) {
                return Err(RosterError::InvalidWeight(relay.weight));
            }
        }
        Ok(())
    }

    fn build_message(&self) -> Vec<u8> {
        let domain = if self.extension.is_some() { EXTENDED_ROSTER_DOMAIN } else { ROSTER_DOMAIN };
        postcard::to_extend(self, domain.to_vec()).expect("writing to a Vec cannot fail")
    }
}

impl SignedRoster {
    /// Signs a roster of a network whose first operator key has not been replaced.
    pub fn sign(roster: Roster, operator_key: &SecretKey) -> Result<Self, RosterError> {
        Self::sign_with_keys(roster, operator_key, operator_key)
    }

    /// Signs `roster` with `operator_key`, which must be one of its [`OperatorKeys`], and its summary with `network_key`.
    pub fn sign_with_keys(
        mut roster: Roster,
        operator_key: &SecretKey,
        network_key: &SecretKey,
    ) -> Result<Self, RosterError> {
        roster.check_limits()?;
        if roster.extension.is_some() {
            let signature = network_key.sign(&roster.summarize_relays().build_message());
            roster.extension.get_or_insert_default().summary_signature = Some(signature);
        }
        let signature = operator_key.sign(&roster.build_message());
        Ok(Self { operator_key: network_key.public_key(), signature, roster })
    }

    /// Returns the roster if it is within the limits, and `network_key` or a key that has succeeded it signed it.
    pub fn verify(&self, network_key: &PublicKey) -> Result<&Roster, RosterError> {
        let (expected, actual) = (*network_key, self.operator_key);
        if expected != actual {
            return Err(RosterError::WrongOperator { expected, actual });
        }
        self.roster.check_limits()?;
        keys::verify_key_changes(expected, self.roster.get_key_changes())?;
        let (OperatorKeys { operator_key, backup_key }, message) =
            (self.get_operator_keys(), self.roster.build_message());
        match backup_key.into_iter().chain([operator_key]).any(|key| key.verify(&message, &self.signature)) {
            true => Ok(&self.roster),
            false => Err(RosterError::InvalidSignature),
        }
    }

    pub fn get_operator_keys(&self) -> OperatorKeys {
        keys::get_last_keys(self.operator_key, self.roster.get_key_changes())
    }

    pub fn can_read_status(&self, key: &PublicKey) -> bool {
        self.get_operator_keys().contains(key) || self.roster.get_status_keys().contains(key)
    }

    /// Returns this version's relays in format 1, for a device that reads no other. That is the roster itself if it has format 1.
    pub fn create_summary(&self) -> Self {
        match self.roster.extension.as_ref().and_then(|extension| extension.summary_signature) {
            Some(signature) => {
                Self { operator_key: self.operator_key, signature, roster: self.roster.summarize_relays() }
            }
            None => self.clone(),
        }
    }
}

/// What a device needs to join a network. `Display` and `FromStr` use the ticket's text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkTicket {
    pub operator_key: PublicKey,
    /// `HOST:PORT` of a few relays, any of which supplies the current roster.
    pub addresses: Vec<String>,
}

impl fmt::Display for NetworkTicket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&encode_ticket(NETWORK_TICKET_PREFIX, self))
    }
}

impl std::str::FromStr for NetworkTicket {
    type Err = TicketError;

    fn from_str(text: &str) -> Result<Self, TicketError> {
        decode_ticket(NETWORK_TICKET_PREFIX, text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_relay(seed: u8) -> RelayInfo {
        let key = SecretKey::from_bytes([seed; 32]).public_key();
        RelayInfo::new(key, format!("relay{seed}.example:4000"), "east".to_owned())
    }

    #[test]
    fn verification_rejects_changes_and_other_operators() {
        let operator = SecretKey::from_bytes([9; 32]);
        let operator_key = operator.public_key();
        let roster = Roster::new(3, vec![create_relay(1), create_relay(2)]);
        let mut signed = SignedRoster::sign(roster.clone(), &operator).unwrap();
        assert_eq!(signed.verify(&operator_key), Ok(&roster));
        let result = signed.verify(&create_relay(1).key);
        assert!(matches!(result, Err(RosterError::WrongOperator { .. })));
        signed.roster.relays[1].zone.push('x');
        assert_eq!(signed.verify(&operator_key), Err(RosterError::InvalidSignature));
    }

    #[test]
    fn signing_enforces_the_limits() {
        let operator = SecretKey::from_bytes([9; 32]);
        let sign = |relays| SignedRoster::sign(Roster::new(1, relays), &operator);
        let relay = create_relay(1);
        assert_eq!(sign(vec![]), Err(RosterError::RelayCount(0)));
        assert_eq!(sign(vec![relay.clone(); 2]), Err(RosterError::RepeatedKey(relay.key)));
        let zone = "z".repeat(MAX_RELAY_FIELD_BYTES + 1);
        let expected = Err(RosterError::FieldTooLong(relay.key));
        assert_eq!(sign(vec![RelayInfo { zone, ..relay }]), expected);
    }
}
