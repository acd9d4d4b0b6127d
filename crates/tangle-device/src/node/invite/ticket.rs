//! Invite tickets, and the messages that inviter and invitee exchange through two mailboxes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{
    IdentityId, KeyLevel, NetworkTicket, PublicKey, Role, Signature, SignedRoster, TangleId, decode_ticket,
    encode_ticket,
};
use tangle_sync::MailboxId;

use crate::node::peer::PeerTicket;
use crate::node::values::encode_record;
use crate::{Error, Result};

const DEVICE_INVITE_PREFIX: &str = "link";
const FEED_INVITE_PREFIX: &str = "invite";

/// What both kinds of invite have.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Rendezvous {
    /// Names the mailboxes and authenticates their messages. It is not a signing key.
    pub secret: [u8; 16],
    pub expires_ms: u64,
    pub network: Option<NetworkTicket>,
    /// Where the inviting device listens.
    pub addresses: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct DeviceTicket {
    pub rendezvous: Rendezvous,
    pub identity: IdentityId,
    pub issuer_key: PublicKey,
    pub level: KeyLevel,
    pub scope: Vec<TangleId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FeedTicket {
    pub rendezvous: Rendezvous,
    pub feed: TangleId,
    pub feed_name: String,
    pub role: Role,
}

/// Tells an invitee whether a closed invite has admitted it, without listing identities.
pub(super) type IdentityTag = [u8; 8];

#[derive(Serialize, Deserialize)]
pub(super) enum InviteMessage {
    LinkRequest {
        key: PublicKey,
        consent: Signature,
    },
    LinkAccepted {
        key: PublicKey,
        identity_log: Bytes,
        roster: Option<SignedRoster>,
        peer_ticket: Option<PeerTicket>,
    },
    LinkRefused {
        key: PublicKey,
        reason: String,
    },
    JoinRequest {
        identity: IdentityId,
        identity_log: Bytes,
    },
    /// A feed invite admits nobody else. Acceptance needs no message, since the grant arrives in the feed.
    Closed {
        reason: String,
        admitted: Vec<IdentityTag>,
    },
}

impl Rendezvous {
    pub fn get_request_mailbox(&self) -> MailboxId {
        blake3::derive_key("tangle v1 invite request mailbox", &self.secret)
    }

    pub fn get_reply_mailbox(&self) -> MailboxId {
        blake3::derive_key("tangle v1 invite reply mailbox", &self.secret)
    }

    pub fn compute_identity_tag(&self, identity: &IdentityId) -> IdentityTag {
        let code = self.compute_code(identity.as_bytes());
        std::array::from_fn(|index| code.as_bytes()[index])
    }

    /// Appends an authentication code, so that a relay can read the message but not forge one.
    pub fn seal_message(&self, message: &InviteMessage) -> Bytes {
        let mut bytes = encode_record(message);
        bytes.extend(self.compute_code(&bytes).as_bytes());
        bytes.into()
    }

    pub fn open_message(&self, bytes: &[u8]) -> Option<InviteMessage> {
        let (content, code) = bytes.split_last_chunk::<32>()?;
        (self.compute_code(content) == *code).then(|| postcard::from_bytes(content).ok())?
    }

    pub fn check_expiry(&self, unix_ms: u64) -> Result<()> {
        match unix_ms.checked_sub(self.expires_ms) {
            None => Ok(()),
            Some(age_ms) => Err(Error::Conflict(format!(
                "the invite expired {} min ago by this device's clock; ask for a new one",
                age_ms.div_ceil(60_000)
            ))),
        }
    }

    fn compute_code(&self, content: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&blake3::derive_key("tangle v1 invite authentication", &self.secret), content)
    }
}

impl DeviceTicket {
    pub fn encode(&self) -> String {
        encode_ticket(DEVICE_INVITE_PREFIX, self)
    }

    pub fn decode(text: &str) -> Result<Self> {
        Ok(decode_ticket(DEVICE_INVITE_PREFIX, text)?)
    }
}

impl FeedTicket {
    pub fn encode(&self) -> String {
        encode_ticket(FEED_INVITE_PREFIX, self)
    }

    pub fn decode(text: &str) -> Result<Self> {
        Ok(decode_ticket(FEED_INVITE_PREFIX, text)?)
    }
}

/// Returns the network of the feed invite `ticket`, or why the ticket is mistyped or has expired at `unix_ms`.
pub fn check_feed_invite(ticket: &str, unix_ms: u64) -> Result<Option<NetworkTicket>> {
    let rendezvous = FeedTicket::decode(ticket)?.rendezvous;
    rendezvous.check_expiry(unix_ms)?;
    Ok(rendezvous.network)
}
