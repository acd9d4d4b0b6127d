//! The tickets of device invites and feed invites.

use serde::{Deserialize, Serialize};
use tangle_core::{
    IdentityId, KeyLevel, NetworkTicket, PublicKey, Role, SecretKey, TangleId, TicketError, decode_ticket,
    encode_ticket,
};
use tangle_sync::MailboxId;

use crate::Result;

const DEVICE_INVITE_PREFIX: &str = "link";
const FEED_INVITE_PREFIX: &str = "invite";

/// What both kinds of invite have.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Rendezvous {
    /// Whoever has it can use the invite. It is in no post and in no message.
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

/// The whole of a feed ticket of version 0.1.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FeedOffer {
    pub rendezvous: Rendezvous,
    pub feed: TangleId,
    pub feed_name: String,
    pub role: Role,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FeedTicket {
    pub offer: FeedOffer,
    /// Names the request mailbox. Only admins have its secret key, which opens requests and signs answers.
    pub answer_key: PublicKey,
}

/// Returns the first `LENGTH` bytes of `bytes`.
pub(super) fn truncate_bytes<const LENGTH: usize>(bytes: &[u8; 32]) -> [u8; LENGTH] {
    std::array::from_fn(|index| bytes[index])
}

impl Rendezvous {
    pub fn get_request_mailbox(&self) -> MailboxId {
        blake3::derive_key("tangle v1 invite request mailbox", &self.secret)
    }

    pub fn get_reply_mailbox(&self) -> MailboxId {
        blake3::derive_key("tangle v1 invite reply mailbox", &self.secret)
    }

    pub fn derive_key(&self, context: &str) -> SecretKey {
        SecretKey::from_bytes(blake3::derive_key(context, &self.secret))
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

impl FeedOffer {
    /// Returns the answer key of a ticket that names none.
    pub fn derive_answer_key(&self) -> SecretKey {
        self.rendezvous.derive_key("tangle v2 invite answer key")
    }
}

impl From<FeedOffer> for FeedTicket {
    fn from(offer: FeedOffer) -> Self {
        Self { answer_key: offer.derive_answer_key().public_key(), offer }
    }
}

impl FeedTicket {
    pub fn encode(&self) -> String {
        match self.answer_key == self.offer.derive_answer_key().public_key() {
            true => encode_ticket(FEED_INVITE_PREFIX, &self.offer),
            false => encode_ticket(FEED_INVITE_PREFIX, self),
        }
    }

    pub fn decode(text: &str) -> Result<Self> {
        match decode_ticket(FEED_INVITE_PREFIX, text) {
            Err(TicketError::Malformed) => Ok(decode_ticket::<FeedOffer>(FEED_INVITE_PREFIX, text)?.into()),
            result => Ok(result?),
        }
    }

    /// Returns the key that signs requests. The feed has only its public key.
    pub fn derive_request_key(&self) -> SecretKey {
        self.offer.rendezvous.derive_key("tangle v2 invite request key")
    }

    /// Returns the bytes of the ID that users see.
    pub fn derive_short_id(&self) -> [u8; 7] {
        truncate_bytes(&self.offer.rendezvous.get_request_mailbox())
    }
}

/// Returns the network of the feed invite `ticket`, or why the ticket is mistyped.
pub fn get_invite_network(ticket: &str) -> Result<Option<NetworkTicket>> {
    Ok(FeedTicket::decode(ticket)?.offer.rendezvous.network)
}
