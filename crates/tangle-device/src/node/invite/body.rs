//! The bodies that keep a feed's invites in the feed. They are clear bodies, so they arrive with their headers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{ClearBody, PostId, PublicKey, Role, TangleId};

use super::ticket::truncate_bytes;
use crate::node::values::encode_record;

const ANNOUNCEMENT_TYPE: u8 = 16;
const ENVELOPES_TYPE: u8 = 17;
const WITHDRAWAL_TYPE: u8 = 18;
const USE_TYPE: u8 = 19;
const RESERVATION_TYPE: u8 = 20;
const RELEASE_TYPE: u8 = 21;
const SHARE_TYPE: u8 = 22;
const APPROVAL_ANNOUNCEMENT_TYPE: u8 = 23;
const DECLINE_TYPE: u8 = 24;
/// As many as fit the clear body of a release.
pub(super) const TAGS_PER_POST: usize = 15;
/// As many as fit a clear body.
pub(super) const ENVELOPES_PER_POST: usize = 2;

/// As many subjects as a clear body has room to name the requests of.
pub(super) const MAX_REQUESTS_PER_GRANT: usize = 46;

pub(super) type InviteId = [u8; 32];
/// Distinguishes the requests that one person has made with one invite.
pub(super) type RequestTag = [u8; 4];
/// Names a person in an invite's reservations.
pub(super) type PersonTag = [u8; 12];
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

pub(super) fn compute_request_tag(reply_key: &PublicKey) -> RequestTag {
    truncate_bytes(&blake3::derive_key("tangle v2 join request tag", reply_key.as_bytes()))
}

/// Takes the position of a request that a grant does not name.
pub(super) const NO_REQUEST_TAG: RequestTag = [0; 4];

/// The invite and the requests that a grant answers, as its signer states them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub(in crate::node) struct GrantCause {
    pub invite: InviteId,
    /// The post that announced the invite. Grants of earlier releases name none.
    pub announcement: Option<PostId>,
    /// One for each of the grant's subjects, in their order. Grants of earlier releases name none.
    pub requests: Vec<RequestTag>,
}

impl GrantCause {
    /// Earlier releases wrote only `invite`, and ignore the bytes after it.
    fn decode(data: &[u8]) -> postcard::Result<Self> {
        let (invite, remainder) = postcard::take_from_bytes(data)?;
        let (announcement, requests) = postcard::from_bytes(remainder).unwrap_or_default();
        Ok(Self { invite, announcement, requests })
    }
}

pub(super) enum InviteBody {
    /// In a `merge` post, with whether the issuing device holds the uses. Earlier releases lack and ignore that.
    Announcement(Announcement, bool),
    /// In a `merge` post: the invite's admin keys, sealed to devices of admins.
    Envelopes(InviteId, Vec<(KeyPrefix, Bytes)>),
    /// In a `merge` post.
    Withdrawal(InviteId),
    /// In a `grant`, whose subjects used the invite.
    Use(GrantCause),
    /// In a `merge` post: its signer may be about to admit these people.
    Reservation(InviteId, Vec<PersonTag>),
    /// In a `merge` post: its signer gives up these people of its reservation.
    Release(InviteId, PostId, Vec<PersonTag>),
    /// In a `merge` post of the issuing device: it ends the hold, and admits at most this many further people unreserved.
    Share(InviteId, u32),
    /// In a `merge` post: a held invite whose requests need an approval. Earlier releases skip it, and so admit nobody.
    ApprovalAnnouncement(Announcement),
    /// In a `merge` post: an admin declines the requests of these people.
    Decline(InviteId, Vec<PersonTag>),
}

impl InviteBody {
    /// Returns the announced invite that a `merge` post with this body changes.
    pub fn get_invite(&self) -> Option<InviteId> {
        match self {
            Self::Envelopes(id, _)
            | Self::Withdrawal(id)
            | Self::Reservation(id, _)
            | Self::Release(id, ..)
            | Self::Share(id, _)
            | Self::Decline(id, _) => Some(*id),
            Self::Announcement(..) | Self::ApprovalAnnouncement(_) | Self::Use(_) => None,
        }
    }

    pub fn encode(&self) -> Bytes {
        let (body_type, data) = match self {
            Self::Announcement(terms, false) => (ANNOUNCEMENT_TYPE, encode_record(terms)),
            Self::Announcement(terms, true) => (ANNOUNCEMENT_TYPE, encode_record(&(terms, true))),
            Self::ApprovalAnnouncement(terms) => (APPROVAL_ANNOUNCEMENT_TYPE, encode_record(terms)),
            Self::Decline(invite, tags) => (DECLINE_TYPE, encode_record(&(invite, tags))),
            Self::Reservation(invite, tags) => (RESERVATION_TYPE, encode_record(&(invite, tags))),
            Self::Release(invite, post, tags) => (RELEASE_TYPE, encode_record(&(invite, post, tags))),
            Self::Share(invite, count) => (SHARE_TYPE, encode_record(&(invite, count))),
            Self::Envelopes(invite, envelopes) => (ENVELOPES_TYPE, encode_record(&(invite, envelopes))),
            Self::Withdrawal(invite) => (WITHDRAWAL_TYPE, encode_record(invite)),
            Self::Use(cause) if cause.requests.is_empty() => (USE_TYPE, encode_record(&cause.invite)),
            Self::Use(cause) => (USE_TYPE, encode_record(cause)),
        };
        ClearBody { body_type, target: None, parts: None, data: &data }.encode()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let ClearBody { body_type, data, .. } = ClearBody::decode(bytes)?;
        let result = match body_type {
            ANNOUNCEMENT_TYPE => postcard::take_from_bytes(data)
                .map(|(terms, remainder)| Self::Announcement(terms, remainder.first() == Some(&1))),
            APPROVAL_ANNOUNCEMENT_TYPE => postcard::from_bytes(data).map(Self::ApprovalAnnouncement),
            DECLINE_TYPE => postcard::from_bytes(data).map(|(invite, tags)| Self::Decline(invite, tags)),
            RESERVATION_TYPE => postcard::from_bytes(data).map(|(invite, tags)| Self::Reservation(invite, tags)),
            RELEASE_TYPE => postcard::from_bytes(data).map(|(invite, post, tags)| Self::Release(invite, post, tags)),
            SHARE_TYPE => postcard::from_bytes(data).map(|(invite, count)| Self::Share(invite, count)),
            ENVELOPES_TYPE => postcard::from_bytes(data).map(|(invite, envelopes)| Self::Envelopes(invite, envelopes)),
            WITHDRAWAL_TYPE => postcard::from_bytes(data).map(Self::Withdrawal),
            USE_TYPE => GrantCause::decode(data).map(Self::Use),
            _ => return None,
        };
        result.ok()
    }
}
