//! The operator's permission for a relay that is in no roster yet.
//!
//! An operator who reaches no relay cannot know the newest roster, and a roster signed then could undo changes. A
//! provisional relay instead forwards posts on its certificate alone. It makes nothing saved or current.

use serde::{Deserialize, Serialize};

use crate::{PublicKey, SecretKey, Signature};

const CERTIFICATE_DOMAIN: &[u8] = b"tangle/provisional-relay/v1\0";

/// The version of the roster that a provisional relay runs on. It replaces no other, and devices never adopt it.
pub const PROVISIONAL_ROSTER_VERSION: u64 = 0;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProvisionalCertificate {
    /// In Unix milliseconds.
    pub expiry_time_ms: u64,
    pub signature: Signature,
}

impl ProvisionalCertificate {
    pub fn sign(relay_key: &PublicKey, expiry_time_ms: u64, operator_key: &SecretKey) -> Self {
        Self { expiry_time_ms, signature: operator_key.sign(&build_message(relay_key, expiry_time_ms)) }
    }

    pub fn is_valid(&self, relay_key: &PublicKey, operator_key: &PublicKey, time_ms: u64) -> bool {
        time_ms < self.expiry_time_ms
            && operator_key.verify(&build_message(relay_key, self.expiry_time_ms), &self.signature)
    }
}

fn build_message(relay_key: &PublicKey, expiry_time_ms: u64) -> Vec<u8> {
    [CERTIFICATE_DOMAIN, relay_key.as_bytes(), &expiry_time_ms.to_le_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_certificate_holds_for_one_relay_and_operator_until_it_expires() {
        let [operator, relay] = [1, 2].map(|seed| SecretKey::from_bytes([seed; 32]));
        let [operator_key, relay_key] = [&operator, &relay].map(SecretKey::public_key);
        let certificate = ProvisionalCertificate::sign(&relay_key, 100, &operator);
        assert!(certificate.is_valid(&relay_key, &operator_key, 99));
        assert!(!certificate.is_valid(&relay_key, &operator_key, 100));
        assert!(!certificate.is_valid(&operator_key, &operator_key, 99));
        assert!(!certificate.is_valid(&relay_key, &relay_key, 99));
        assert!(!ProvisionalCertificate { expiry_time_ms: 101, ..certificate }.is_valid(&relay_key, &operator_key, 99));
    }
}
