//! The names of mailboxes and their messages, and the right to remove a message.

use serde::{Deserialize, Serialize};
use tangle_core::{PublicKey, SecretKey, Signature};

const REMOVAL_DOMAIN: &[u8] = b"tangle v1 mailbox removal";

/// Names a mailbox. Whoever knows it can watch the mailbox and add messages.
pub type MailboxId = [u8; 32];

pub fn hash_mailbox_message(message: &[u8]) -> [u8; 32] {
    blake3::hash(message).into()
}

/// Deletes messages from a mailbox whose ID is a public key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MailboxRemoval {
    pub mailbox: MailboxId,
    /// From [`hash_mailbox_message`].
    pub hashes: Vec<[u8; 32]>,
    signature: Signature,
}

impl MailboxRemoval {
    pub fn sign(mailbox_key: &SecretKey, hashes: Vec<[u8; 32]>) -> Self {
        let signature = mailbox_key.sign(&[REMOVAL_DOMAIN, hashes.as_flattened()].concat());
        Self { mailbox: mailbox_key.public_key().0, hashes, signature }
    }

    #[must_use]
    pub fn verify(&self) -> bool {
        PublicKey(self.mailbox).verify(&[REMOVAL_DOMAIN, self.hashes.as_flattened()].concat(), &self.signature)
    }
}
