//! The `merge` posts that distribute a feed's epochs.

use bytes::Bytes;

use super::{Epoch, EpochSecret};
use crate::{ClearBody, ExtraParts, FormatError, IdentityId, PartsRoot, PostId, PostParts, PublicKey};

const EPOCH_TYPE: u8 = 32;
const SHARE_TYPE: u8 = 33;
const REQUEST_TYPE: u8 = 34;
const BATCH_REQUEST_TYPE: u8 = 35;
const PRIVATE_EPOCH_TYPE: u8 = 36;

/// The clear body of such a post.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyPost {
    /// Announces an epoch. Link `n` of the common part opens parent `n`, and the addressed parts have the envelopes.
    Epoch { commitment: [u8; 32], parts: PartsRoot },
    /// In format 2, announces an epoch without links that is sealed only to the signing key and to the recovery key. The
    /// common part is empty or an [`EpochEscrow`](super::EpochEscrow).
    PrivateEpoch { commitment: [u8; 32], parts: PartsRoot },
    /// Seals the epoch of its first parent to the [`Audience`](super::Audience) of `target`.
    Share { target: Option<PostId>, parts: PartsRoot },
    /// Asks `answer_count` different members for a share of the epoch of its first parent.
    Request { answer_count: u8 },
    /// Asks one member for shares of the epochs of its first `epoch_count` parents, except those that another epoch opens.
    BatchRequest { epoch_count: u8 },
}

impl KeyPost {
    /// Returns `None` for any other body.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let ClearBody { body_type, target, parts, data } = ClearBody::decode(bytes)?;
        match (body_type, target, parts, data) {
            (EPOCH_TYPE, None, Some(parts), _) => Some(Self::Epoch { commitment: data.try_into().ok()?, parts }),
            (PRIVATE_EPOCH_TYPE, None, Some(parts), _) => {
                Some(Self::PrivateEpoch { commitment: data.try_into().ok()?, parts })
            }
            (SHARE_TYPE, _, Some(parts), []) => Some(Self::Share { target, parts }),
            (REQUEST_TYPE, None, None, &[answer_count]) => Some(Self::Request { answer_count }),
            (BATCH_REQUEST_TYPE, None, None, &[epoch_count]) => Some(Self::BatchRequest { epoch_count }),
            _ => None,
        }
    }

    /// Returns the commitment and the parts of an announcement of either kind.
    pub fn get_announcement(&self) -> Option<([u8; 32], PartsRoot)> {
        match *self {
            Self::Epoch { commitment, parts } | Self::PrivateEpoch { commitment, parts } => Some((commitment, parts)),
            _ => None,
        }
    }

    pub fn encode(&self) -> Bytes {
        let (body_type, target, parts, data) = match self {
            Self::Epoch { commitment, parts } => (EPOCH_TYPE, None, Some(*parts), &commitment[..]),
            Self::PrivateEpoch { commitment, parts } => (PRIVATE_EPOCH_TYPE, None, Some(*parts), &commitment[..]),
            Self::Share { target, parts } => (SHARE_TYPE, *target, Some(*parts), &[][..]),
            Self::Request { answer_count } => (REQUEST_TYPE, None, None, std::slice::from_ref(answer_count)),
            Self::BatchRequest { epoch_count } => (BATCH_REQUEST_TYPE, None, None, std::slice::from_ref(epoch_count)),
        };
        ClearBody { body_type, target, parts, data }.encode()
    }
}

/// Returns the parts of an announcement or, without `links`, of a share. They are a function of the arguments, whatever
/// the order of `recipients`, so any holder of `secret` can rebuild them.
pub fn build_key_parts(
    (epoch, secret): (&Epoch, &EpochSecret),
    links: Bytes,
    mut recipients: Vec<(IdentityId, PublicKey)>,
) -> Result<PostParts, FormatError> {
    recipients.sort_unstable();
    let seal = |(identity, key)| Some((identity, epoch.seal_envelope(secret, &key)?.into()));
    PostParts::build(links, ExtraParts::Addressed(recipients.into_iter().filter_map(seal).collect()))
}
