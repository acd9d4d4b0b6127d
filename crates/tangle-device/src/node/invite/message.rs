//! The encrypted messages of invites.
//!
//! Sealing is deterministic: its randomness is a keyed hash of the plaintext. A message that is sent again, or by
//! several admins, therefore takes one entry of its mailbox.

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tangle_core::{
    IdentityId, PostId, PublicKey, SecretKey, Signature, SignedRoster, TangleId, open_envelope, seal_envelope,
};
use tangle_sync::MailboxId;

use super::body::{NO_REQUEST_TAG, RequestTag, compute_request_tag};
use super::ticket::{FeedTicket, Rendezvous, truncate_bytes};
use crate::JoinRefusal;
use crate::node::peer::PeerTicket;
use crate::node::values::encode_record;

const PAIRING_DOMAIN: &str = "tangle v2 pairing message";
const REQUEST_DOMAIN: &str = "tangle v2 join request";
const CANCELLATION_DOMAIN: &str = "tangle v2 join cancellation";
const ANSWER_DOMAIN: &str = "tangle v2 join answer";
const ADMIN_KEYS_DOMAIN: &str = "tangle v2 invite admin keys";
const LEGACY_REQUEST_TAG: u8 = 3;
/// Every request is longer, so none costs a second decryption.
const MAX_CANCELLATION_BYTES: usize = 200;

/// Returns `None` if `recipient` is not a usable key. `secret` must be unknown to whoever may not read `value`.
pub(super) fn seal_value(
    domain: &str,
    recipient: &PublicKey,
    secret: &SecretKey,
    value: &impl Serialize,
) -> Option<Bytes> {
    let plaintext = encode_record(value);
    let mut hasher = blake3::Hasher::new_derive_key(domain);
    hasher.update(&secret.to_bytes()).update(recipient.as_bytes()).update(&plaintext);
    let rng = &mut ChaCha20Rng::from_seed(hasher.finalize().into());
    seal_envelope(recipient, domain.as_bytes(), &plaintext, rng).map(Bytes::from)
}

pub(super) fn open_value<T: DeserializeOwned>(domain: &str, recipient: &SecretKey, envelope: &[u8]) -> Option<T> {
    postcard::from_bytes(&open_envelope(recipient, domain.as_bytes(), envelope)?).ok()
}

/// A message between a new device and the device that adds its key.
#[derive(Serialize, Deserialize)]
pub(super) enum PairingMessage {
    Request { key: PublicKey, consent: Signature },
    Accepted { key: PublicKey, identity_log: Bytes, roster: Option<SignedRoster>, peer_ticket: Option<PeerTicket> },
    Refused { key: PublicKey, reason: String },
}

impl Rendezvous {
    pub fn seal_message(&self, message: &PairingMessage) -> Bytes {
        let (key, content) = (self.derive_key("tangle v2 pairing key"), encode_record(message));
        let code = self.compute_authentication_code(&content);
        seal_value(PAIRING_DOMAIN, &key.public_key(), &key, &(code.as_bytes(), content)).expect("the key is usable")
    }

    pub fn open_message(&self, envelope: &[u8]) -> Option<PairingMessage> {
        let key = self.derive_key("tangle v2 pairing key");
        let (code, content): ([u8; 32], Bytes) = open_value(PAIRING_DOMAIN, &key, envelope)?;
        (self.compute_authentication_code(&content) == code).then(|| postcard::from_bytes(&content).ok())?
    }

    /// Returns the identity that a request to join from version 0.1 names. No device has signed it.
    pub fn open_legacy_request(&self, message: &[u8]) -> Option<IdentityId> {
        let (content, code) = message.split_last_chunk::<32>()?;
        let fields = content.strip_prefix(&[LEGACY_REQUEST_TAG])?;
        (self.compute_authentication_code(content) == *code).then(|| postcard::from_bytes(fields).ok())?
    }

    fn compute_authentication_code(&self, content: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&blake3::derive_key("tangle v1 invite authentication", &self.secret), content)
    }
}

/// Shared by the holders of a ticket and the admins. It gives the key of the notice that the invite is closed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct NoticeSecret([u8; 16]);

impl NoticeSecret {
    pub fn from_ticket(ticket: &FeedTicket) -> Self {
        Self(truncate_bytes(&blake3::derive_key("tangle v2 invite notice secret", &ticket.offer.rendezvous.secret)))
    }

    pub fn derive_key(&self) -> SecretKey {
        SecretKey::from_bytes(blake3::derive_key("tangle v2 invite notice key", &self.0))
    }

    pub fn compute_identity_tag(&self, identity: &IdentityId) -> [u8; 8] {
        truncate_bytes(&blake3::derive_key("tangle v2 invite identity tag", &encode_record(&(self, identity))))
    }
}

/// What admins need to answer an invite. It does not yield the key that signs requests.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct AdminKeys {
    pub answer_key: SecretKey,
    pub notice_secret: NoticeSecret,
}

impl AdminKeys {
    pub fn get_request_mailbox(&self) -> MailboxId {
        self.answer_key.public_key().0
    }

    pub fn compute_commitment(&self) -> [u8; 32] {
        blake3::derive_key("tangle v2 invite commitment", &encode_record(self))
    }

    pub fn seal_envelope(&self, recipient: &PublicKey) -> Option<Bytes> {
        seal_value(ADMIN_KEYS_DOMAIN, recipient, &self.answer_key, self)
    }

    pub fn open_envelope(recipient: &SecretKey, envelope: &[u8], commitment: &[u8; 32]) -> Option<Self> {
        open_value(ADMIN_KEYS_DOMAIN, recipient, envelope)
            .filter(|keys: &Self| keys.compute_commitment() == *commitment)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct JoinRequest {
    pub feed: TangleId,
    /// The requesting device.
    pub key: PublicKey,
    /// Posts of the requester's identity log, for the grant to link. They include the proof of `key`.
    pub identity_excerpt: Bytes,
    /// The length of the whole log.
    pub identity_post_count: u32,
    /// The posts with which the requester left the feed. A request that lacks one may be older than it.
    pub departures: Vec<PostId>,
    /// The answer is sealed to this key, and goes to the mailbox of that name.
    pub reply_key: PublicKey,
    /// Whether the request is a record of the requester's feed list. It follows the signed fields, where earlier releases ignore it.
    #[serde(skip)]
    pub is_recorded: bool,
}

impl JoinRequest {
    /// Signs with the ticket's request key and with `device_key`. Returns `None` if the ticket's answer key is unusable.
    pub fn seal_message(&self, ticket: &FeedTicket, device_key: &SecretKey) -> Option<Bytes> {
        let signed_bytes = encode_record(&(REQUEST_DOMAIN, ticket.answer_key, self));
        let signatures = [&ticket.derive_request_key(), device_key].map(|key| key.sign(&signed_bytes));
        match self.is_recorded {
            true => seal_value(REQUEST_DOMAIN, &ticket.answer_key, device_key, &(signatures, self, true)),
            false => seal_value(REQUEST_DOMAIN, &ticket.answer_key, device_key, &(signatures, self)),
        }
    }

    /// Nobody would ever close a request that is not recorded, and a `standard` key may decline the grant for an open one.
    /// So its grant does not name it.
    pub fn compute_tag(&self) -> RequestTag {
        if self.is_recorded { compute_request_tag(&self.reply_key) } else { NO_REQUEST_TAG }
    }

    /// Checks both signatures. The caller must authenticate `key`.
    pub fn open_message(keys: &AdminKeys, request_key: &PublicKey, envelope: &[u8]) -> Option<Self> {
        let plaintext = open_envelope(&keys.answer_key, REQUEST_DOMAIN.as_bytes(), envelope)?;
        let (([ticket_signature, device_signature], mut request), remainder): (([Signature; 2], Self), _) =
            postcard::take_from_bytes(&plaintext).ok()?;
        request.is_recorded = remainder.first() == Some(&1);
        let signed_bytes = encode_record(&(REQUEST_DOMAIN, keys.answer_key.public_key(), &request));
        let is_signed = request_key.verify(&signed_bytes, &ticket_signature)
            && request.key.verify(&signed_bytes, &device_signature);
        is_signed.then_some(request)
    }
}

/// Returns the message that takes back the requests with `reply_key`, unless `answer_key` is unusable.
pub(super) fn seal_cancellation(answer_key: &PublicKey, reply_key: &SecretKey) -> Option<Bytes> {
    let signature = reply_key.sign(&encode_record(&(CANCELLATION_DOMAIN, answer_key)));
    seal_value(CANCELLATION_DOMAIN, answer_key, reply_key, &(signature, reply_key.public_key()))
}

/// Returns the reply key of the requests that `envelope` takes back.
pub(super) fn open_cancellation(keys: &AdminKeys, envelope: &[u8]) -> Option<PublicKey> {
    let envelope = Some(envelope).filter(|envelope| envelope.len() <= MAX_CANCELLATION_BYTES)?;
    let (signature, reply_key): (Signature, PublicKey) = open_value(CANCELLATION_DOMAIN, &keys.answer_key, envelope)?;
    let signed_bytes = encode_record(&(CANCELLATION_DOMAIN, keys.answer_key.public_key()));
    reply_key.verify(&signed_bytes, &signature).then_some(reply_key)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Answer {
    /// The requester has the role.
    Accepted,
    /// It does not apply to the identities with a tag in `exempt`.
    Refused { reason: JoinRefusal, exempt: Vec<[u8; 8]> },
    /// The request must name these departures.
    Outdated { departures: Vec<PostId> },
    /// An admin's device has the request, and waits for an admin's decision. Earlier releases ignore it.
    AwaitingApproval,
}

impl From<JoinRefusal> for Answer {
    fn from(reason: JoinRefusal) -> Self {
        match reason {
            // Earlier releases cannot decode this reason. They take it for a withdrawal, which also ends the request.
            JoinRefusal::Declined => Self::Refused { reason: JoinRefusal::Withdrawn, exempt: vec![[0; 8]] },
            reason => Self::Refused { reason, exempt: Vec::new() },
        }
    }
}

impl Answer {
    pub fn seal_message(&self, keys: &AdminKeys, recipient: &PublicKey) -> Option<Bytes> {
        let signature = keys.answer_key.sign(&encode_record(&(ANSWER_DOMAIN, recipient, self)));
        seal_value(ANSWER_DOMAIN, recipient, &keys.answer_key, &(signature, self))
    }

    pub fn open_message(answer_key: &PublicKey, recipient: &SecretKey, envelope: &[u8]) -> Option<Self> {
        let (signature, answer): (Signature, Self) = open_value(ANSWER_DOMAIN, recipient, envelope)?;
        let signed_bytes = encode_record(&(ANSWER_DOMAIN, recipient.public_key(), &answer));
        let is_declined = answer == JoinRefusal::Declined.into();
        let answer =
            if is_declined { Self::Refused { reason: JoinRefusal::Declined, exempt: Vec::new() } } else { answer };
        answer_key.verify(&signed_bytes, &signature).then_some(answer)
    }
}
