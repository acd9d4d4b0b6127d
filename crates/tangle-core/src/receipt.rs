//! A relay's signed statement that posts are durable on its disk.

use serde::{Deserialize, Serialize};

use crate::{PostId, PublicKey, SecretKey, Signature};

/// Which bodies a receipt covers. Each has its own domain string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coverage {
    /// Those of the named posts and of all their ancestors.
    CausalPast,
    /// Only those of the named posts. A relay signs this if it lacks an earlier body, so that a withheld one blocks nobody.
    NamedPosts,
    /// None. A relay signs this while it lacks bytes that an erasure may have destroyed. It counts only on a device that
    /// lacks them too.
    Headers,
}

/// States that the relay has durably stored the headers of `post_ids` and their ancestors, and the bodies of its [`Coverage`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub relay_key: PublicKey,
    pub post_ids: Vec<PostId>,
    pub signature: Signature,
}

impl Receipt {
    pub fn sign(post_ids: Vec<PostId>, relay_key: &SecretKey) -> Self {
        Self::sign_with_coverage(post_ids, Coverage::CausalPast, relay_key)
    }

    pub fn sign_with_coverage(post_ids: Vec<PostId>, coverage: Coverage, relay_key: &SecretKey) -> Self {
        let signature = relay_key.sign(&build_message(&post_ids, coverage));
        Self { relay_key: relay_key.public_key(), post_ids, signature }
    }

    /// Returns whether `relay_key` signed this receipt. The caller checks that the roster lists it.
    #[must_use]
    pub fn verify(&self) -> bool {
        self.verify_coverage().is_some()
    }

    /// Like [`verify`](Self::verify), but returns the coverage that the signature is for.
    pub fn verify_coverage(&self) -> Option<Coverage> {
        let is_signed =
            |coverage: &Coverage| self.relay_key.verify(&build_message(&self.post_ids, *coverage), &self.signature);
        [Coverage::CausalPast, Coverage::NamedPosts, Coverage::Headers].into_iter().find(is_signed)
    }
}

fn build_message(post_ids: &[PostId], coverage: Coverage) -> Vec<u8> {
    let mut message = match coverage {
        Coverage::CausalPast => b"tangle/receipt/v1\0".to_vec(),
        Coverage::NamedPosts => b"tangle/receipt/v2\0".to_vec(),
        Coverage::Headers => b"tangle/receipt/v3\0".to_vec(),
    };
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
        assert_eq!(receipt.verify_coverage(), Some(Coverage::CausalPast));
        let named = Receipt::sign_with_coverage(Vec::new(), Coverage::NamedPosts, &SecretKey::from_bytes([1; 32]));
        assert_eq!(named.verify_coverage(), Some(Coverage::NamedPosts));
        let relay_key = SecretKey::from_bytes([2; 32]).public_key();
        assert!(!Receipt { relay_key, ..receipt.clone() }.verify());
        assert!(!Receipt { post_ids: vec![PostId([1; 32]), PostId([3; 32])], ..receipt }.verify());
    }
}
