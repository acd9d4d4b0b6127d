//! A relay's signed statement that posts are durable on its disk.

use serde::{Deserialize, Serialize};

use crate::{PostId, PublicKey, SecretKey, Signature};

const RECEIPT_DOMAIN: &[u8] = b"tangle/receipt/v1\0";

/// States that the relay has durably stored `post_ids` and their causal pasts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub relay_key: PublicKey,
    pub post_ids: Vec<PostId>,
    pub signature: Signature,
}

impl Receipt {
    pub fn sign(post_ids: Vec<PostId>, relay_key: &SecretKey) -> Self {
        let signature = relay_key.sign(&build_message(&post_ids));
        Self { relay_key: relay_key.public_key(), post_ids, signature }
    }

    /// Returns whether `relay_key` signed this receipt. The caller checks that the roster lists it.
    #[must_use]
    pub fn verify(&self) -> bool {
        self.relay_key.verify(&build_message(&self.post_ids), &self.signature)
    }
}

fn build_message(post_ids: &[PostId]) -> Vec<u8> {
    let mut message = RECEIPT_DOMAIN.to_vec();
    message.extend(post_ids.iter().flat_map(|id| id.0));
    message
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_covers_the_relay_and_every_post() {
        let post_ids = vec![PostId([1; 32]), PostId([2; 32])];
        let receipt = Receipt::sign(post_ids, &SecretKey::from_bytes([1; 32]));
        assert!(receipt.verify());
        let relay_key = SecretKey::from_bytes([2; 32]).public_key();
        assert!(!Receipt { relay_key, ..receipt.clone() }.verify());
        assert!(!Receipt { post_ids: vec![PostId([1; 32]), PostId([3; 32])], ..receipt }.verify());
    }
}
