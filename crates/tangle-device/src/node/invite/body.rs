//! The bodies that keep a feed's invites in the feed. They are clear bodies, so they arrive with their headers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{ClearBody, PublicKey, Role, TangleId};

use crate::node::values::encode_record;

const ANNOUNCEMENT_TYPE: u8 = 16;
const ENVELOPES_TYPE: u8 = 17;
const WITHDRAWAL_TYPE: u8 = 18;
const USE_TYPE: u8 = 19;
/// As many as fit a clear body.
pub(super) const ENVELOPES_PER_POST: usize = 2;

pub(super) type InviteId = [u8; 32];
/// The start of a device's key.
pub(super) type KeyPrefix = [u8; 8];

/// The terms of an invite.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Announcement {
    pub short_id: [u8; 7],
    /// Verifies requests.
    pub request_key: PublicKey,
    /// Verifies the content of envelopes.
    pub commitment: [u8; 32],
    pub role: Role,
    pub expires_ms: u64,
    pub max_use_count: u32,
    /// For an invite of version 0.1, its uses until the upgrade. Such an invite counts as older than all revocations.
    pub migrated_use_count: Option<u32>,
}

impl Announcement {
    /// The ID covers `issuer_key`, so no other key can announce other terms for an invite.
    pub fn compute_id(&self, feed: &TangleId, issuer_key: &PublicKey) -> InviteId {
        compute_invite_id(feed, issuer_key, &self.request_key)
    }
}

pub(super) fn compute_invite_id(feed: &TangleId, issuer_key: &PublicKey, request_key: &PublicKey) -> InviteId {
    blake3::derive_key("tangle v2 invite ID", &encode_record(&(feed, issuer_key, request_key)))
}

pub(super) enum InviteBody {
    /// In a `merge` post.
    Announcement(Announcement),
    /// In a `merge` post: the invite's admin keys, sealed to devices of admins.
    Envelopes(InviteId, Vec<(KeyPrefix, Bytes)>),
    /// In a `merge` post.
    Withdrawal(InviteId),
    /// In a `grant`, whose subjects used the invite.
    Use(InviteId),
}

impl InviteBody {
    pub fn encode(&self) -> Bytes {
        let (body_type, data) = match self {
            Self::Announcement(announcement) => (ANNOUNCEMENT_TYPE, encode_record(announcement)),
            Self::Envelopes(invite, envelopes) => (ENVELOPES_TYPE, encode_record(&(invite, envelopes))),
            Self::Withdrawal(invite) => (WITHDRAWAL_TYPE, encode_record(invite)),
            Self::Use(invite) => (USE_TYPE, encode_record(invite)),
        };
        ClearBody { body_type, target: None, parts: None, data: &data }.encode()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let ClearBody { body_type, data, .. } = ClearBody::decode(bytes)?;
        let result = match body_type {
            ANNOUNCEMENT_TYPE => postcard::from_bytes(data).map(Self::Announcement),
            ENVELOPES_TYPE => postcard::from_bytes(data).map(|(invite, envelopes)| Self::Envelopes(invite, envelopes)),
            WITHDRAWAL_TYPE => postcard::from_bytes(data).map(Self::Withdrawal),
            USE_TYPE => postcard::from_bytes(data).map(Self::Use),
            _ => return None,
        };
        result.ok()
    }
}
