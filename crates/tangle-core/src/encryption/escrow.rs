//! The common part of a private epoch's announcement, with which other members open that epoch if its author cannot link it.
//!
//! Opening it takes a recipient's key and every unverified epoch that the author had read. So whoever a revocation had closed
//! one of those to cannot open it, although the author lacked that revocation.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Epoch, EpochSecret};
use crate::{PostId, PublicKey, SecretKey};

#[derive(Serialize, Deserialize)]
pub struct EpochEscrow {
    /// The commitment of the intermediate secret that `envelopes` have.
    commitment: [u8; 32],
    /// The announcements of the epochs whose secrets open `link`, together with the intermediate secret.
    pub required_epochs: Vec<PostId>,
    envelopes: Vec<u8>,
    link: Vec<u8>,
}

fn derive_link_secret(intermediate: EpochSecret, required_secrets: &[EpochSecret]) -> EpochSecret {
    required_secrets.iter().fold(intermediate, |secret, required| secret.combine_with(required))
}

impl EpochEscrow {
    /// Seals `secret`, which `epoch` commits to, to those `recipients` that hold all of `required_epochs`.
    pub fn seal(
        (epoch, secret): (&Epoch, &EpochSecret),
        required_epochs: Vec<(PostId, EpochSecret)>,
        recipients: &[PublicKey],
    ) -> Self {
        let intermediate = EpochSecret::from_bytes(*secret.derive_key("tangle v1 epoch escrow secret", &[]));
        let sealed_epoch = Epoch::from_secret(epoch.origin, &intermediate);
        let envelopes = sealed_epoch.seal_envelopes(&intermediate, recipients);
        let (required_epochs, required_secrets): (_, Vec<_>) = required_epochs.into_iter().unzip();
        let link = epoch.seal_link(secret, &derive_link_secret(intermediate, &required_secrets));
        Self { commitment: sealed_epoch.commitment, required_epochs, envelopes, link }
    }

    /// Returns the secret that `epoch` commits to. `required_secrets` are those of `required_epochs`, in that order.
    pub fn open(&self, epoch: &Epoch, keys: &[SecretKey], required_secrets: &[EpochSecret]) -> Option<EpochSecret> {
        let sealed_epoch = Epoch { commitment: self.commitment, ..*epoch };
        let intermediate = keys.iter().find_map(|key| sealed_epoch.open_envelopes(key, &self.envelopes))?;
        epoch.open_link(&derive_link_secret(intermediate, required_secrets), &self.link)
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("an escrow has only sequences of known length").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encryption::EpochOrigin;

    #[test]
    fn opening_takes_a_recipient_key_and_every_required_epoch() {
        let [recipient, other] = [1, 2].map(|byte| SecretKey::from_bytes([byte; 32]));
        let [secret, first, second] = [3, 4, 5].map(|byte| EpochSecret::from_bytes([byte; 32]));
        let origin = EpochOrigin { tangle: PostId([6; 32]), identity: PostId([7; 32]), key: other.public_key() };
        let epoch = Epoch::from_secret(origin, &secret);
        let required_epochs = vec![(PostId([8; 32]), first.clone()), (PostId([9; 32]), second.clone())];
        let bytes = EpochEscrow::seal((&epoch, &secret), required_epochs, &[recipient.public_key()]).encode();
        let escrow = EpochEscrow::decode(&bytes).unwrap();
        let (keys, secrets) = ([other, recipient], [first.clone(), second]);
        assert!(escrow.open(&epoch, &keys, &secrets).is_some());
        assert!(escrow.open(&epoch, &keys[..1], &secrets).is_none());
        assert!(escrow.open(&epoch, &keys, &secrets[..1]).is_none());
        assert!(escrow.open(&epoch, &keys, &[first.clone(), first]).is_none());
    }
}
