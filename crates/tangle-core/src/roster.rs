//! The operator's signed list of relays, and the ticket that names a network.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_RELAY_FIELD_BYTES, MAX_ROSTER_RELAYS};
use crate::{PublicKey, SecretKey, Signature, TicketError, decode_ticket, encode_ticket};

const ROSTER_DOMAIN: &[u8] = b"tangle/roster/v1\0";
const NETWORK_TICKET_PREFIX: &str = "network";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// A roster replaces every roster of the same operator with a lower version.
    pub version: u64,
    pub relays: Vec<RelayInfo>,
}

/// A roster with its operator's signature. Call [`verify`](Self::verify) after deserializing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRoster {
    pub operator_key: PublicKey,
    pub signature: Signature,
    pub roster: Roster,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    #[error("the roster has {0} relays; expected 1 to {MAX_ROSTER_RELAYS}")]
    RelayCount(usize),
    #[error("the roster lists relay {0} twice")]
    RepeatedKey(PublicKey),
    #[error("the address or zone of relay {0} is longer than {MAX_RELAY_FIELD_BYTES} bytes")]
    FieldTooLong(PublicKey),
    #[error("the roster belongs to operator {actual}; expected {expected}")]
    WrongOperator { expected: PublicKey, actual: PublicKey },
    #[error("the roster's signature is invalid; it was changed after the operator signed it")]
    InvalidSignature,
}

impl Roster {
    pub fn find_relay(&self, key: &PublicKey) -> Option<&RelayInfo> {
        self.relays.iter().find(|relay| relay.key == *key)
    }

    fn check_limits(&self) -> Result<(), RosterError> {
        if !(1..=MAX_ROSTER_RELAYS).contains(&self.relays.len()) {
            return Err(RosterError::RelayCount(self.relays.len()));
        }
        let mut keys = BTreeSet::new();
        for relay in &self.relays {
            if !keys.insert(relay.key) {
                return Err(RosterError::RepeatedKey(relay.key));
            }
            if relay.address.len().max(relay.zone.len()) > MAX_RELAY_FIELD_BYTES {
                return Err(RosterError::FieldTooLong(relay.key));
            }
        }
        Ok(())
    }

    fn build_message(&self) -> Vec<u8> {
        postcard::to_extend(self, ROSTER_DOMAIN.to_vec()).expect("writing to a Vec cannot fail")
    }
}

impl SignedRoster {
    pub fn sign(roster: Roster, operator_key: &SecretKey) -> Result<Self, RosterError> {
        roster.check_limits()?;
        let signature = operator_key.sign(&roster.build_message());
        Ok(Self { operator_key: operator_key.public_key(), signature, roster })
    }

    /// Returns the roster if it is within the limits and `operator_key` signed it.
    pub fn verify(&self, operator_key: &PublicKey) -> Result<&Roster, RosterError> {
        let (expected, actual) = (*operator_key, self.operator_key);
        if expected != actual {
            return Err(RosterError::WrongOperator { expected, actual });
        }
        self.roster.check_limits()?;
        if !operator_key.verify(&self.roster.build_message(), &self.signature) {
            return Err(RosterError::InvalidSignature);
        }
        Ok(&self.roster)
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
        RelayInfo { key, address: format!("relay{seed}.example:4000"), zone: "east".to_owned(), is_draining: false }
    }

    #[test]
    fn verification_rejects_changes_and_other_operators() {
        let operator = SecretKey::from_bytes([9; 32]);
        let operator_key = operator.public_key();
        let roster = Roster { version: 3, relays: vec![create_relay(1), create_relay(2)] };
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
        let sign = |relays| SignedRoster::sign(Roster { version: 1, relays }, &operator);
        let relay = create_relay(1);
        assert_eq!(sign(vec![]), Err(RosterError::RelayCount(0)));
        assert_eq!(sign(vec![relay.clone(); 2]), Err(RosterError::RepeatedKey(relay.key)));
        let zone = "z".repeat(MAX_RELAY_FIELD_BYTES + 1);
        let expected = Err(RosterError::FieldTooLong(relay.key));
        assert_eq!(sign(vec![RelayInfo { zone, ..relay }]), expected);
    }
}
