//! The chain from the key in a network's ticket to the keys that sign its rosters now.

use serde::{Deserialize, Serialize};

use super::RosterError;
use crate::{PublicKey, SecretKey, Signature};

const KEY_CHANGE_DOMAIN: &[u8] = b"tangle/key-change/v1\0";

/// The keys that may sign rosters and command relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorKeys {
    pub operator_key: PublicKey,
    pub backup_key: Option<PublicKey>,
}

impl OperatorKeys {
    pub fn contains(&self, key: &PublicKey) -> bool {
        self.operator_key == *key || self.backup_key == Some(*key)
    }

    /// Returns the only key that may sign the next [`KeyChange`]. With a backup key, a stolen operator key cannot.
    pub fn get_change_signer(&self) -> PublicKey {
        self.backup_key.unwrap_or(self.operator_key)
    }
}

/// Replaces a network's [`OperatorKeys`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyChange {
    pub signature: Signature,
    pub keys: OperatorKeys,
}

impl KeyChange {
    /// Returns the change to `keys` that follows `earlier_changes`.
    pub fn sign(earlier_changes: &[Self], keys: OperatorKeys, signer: &SecretKey) -> Self {
        Self { signature: signer.sign(&build_message(earlier_changes.last(), &keys)), keys }
    }
}

fn build_message(previous: Option<&KeyChange>, keys: &OperatorKeys) -> Vec<u8> {
    postcard::to_extend(&(previous, keys), KEY_CHANGE_DOMAIN.to_vec()).expect("writing to a Vec cannot fail")
}

/// Returns the keys after `changes`, without verifying those.
pub(super) fn get_last_keys(network_key: PublicKey, changes: &[KeyChange]) -> OperatorKeys {
    changes.last().map_or(OperatorKeys { operator_key: network_key, backup_key: None }, |change| change.keys)
}

pub(super) fn verify_key_changes(network_key: PublicKey, changes: &[KeyChange]) -> Result<(), RosterError> {
    for (index, change) in changes.iter().enumerate() {
        let signer = get_last_keys(network_key, &changes[..index]).get_change_signer();
        if !signer.verify(&build_message(changes[..index].last(), &change.keys), &change.signature) {
            return Err(RosterError::InvalidKeyChange(index));
        }
    }
    Ok(())
}
