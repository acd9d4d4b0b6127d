//! The mailbox messages through which a person's homes send Web Push notifications.
//! `docs/specification/notifications.md` has the rules.
//!
//! The mailbox is the public key of the person's identity epoch. It keeps their [`Registration`], and takes each [`Wake`].

use bytes::Bytes;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{IdentityId, PublicKey, SecretKey, Signature, open_envelope, seal_envelope};

const WAKE_PREFIX: &[u8] = b"wake";
const REGISTRATION_PREFIX: &[u8] = b"push registration";
const DOMAIN: &[u8] = b"tangle v1 push registration";

/// The subscriptions of one person.
pub const MAX_SUBSCRIPTIONS: usize = 16;
pub const MAX_ENDPOINT_BYTES: usize = 1024;
/// The feeds of one registration, and its blocked people.
pub const MAX_TAGS: usize = 1024;

pub type Tag = [u8; 8];

/// What a browser's `PushManager` returns, with the application server key that it was given.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    pub endpoint: String,
    /// The browser's P-256 public key in uncompressed form, and its authentication secret (RFC 8291).
    pub public_key: Vec<u8>,
    pub authentication_secret: [u8; 16],
    /// The P-256 key pair that signs the requests (RFC 8292). Each subscription has its own.
    pub vapid_public_key: Vec<u8>,
    pub vapid_private_key: [u8; 32],
}

impl std::fmt::Debug for Subscription {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Subscription({:?})", self.get_origin())
    }
}

impl Subscription {
    /// Returns the scheme, the host and any port of the endpoint. Returns `None` if they have any other character, so that
    /// no parser of URLs can find another host.
    pub fn get_origin(&self) -> Option<&str> {
        let rest = self.endpoint.strip_prefix("https://").or_else(|| self.endpoint.strip_prefix("http://"))?;
        let (authority, path) = rest.split_at(rest.find('/')?);
        let is_plain = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || b".-:".contains(&byte);
        let is_valid = !authority.is_empty()
            && authority.bytes().all(is_plain)
            && path.bytes().all(|byte| byte.is_ascii_graphic());
        (is_valid && self.endpoint.len() <= MAX_ENDPOINT_BYTES)
            .then(|| &self.endpoint[..self.endpoint.len() - path.len()])
    }
}

/// An author's request to notify the mailbox's person.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Wake {
    pub feed_tag: Tag,
    pub sender_tag: Tag,
}

/// `secret` is known only to the feed's members, or is the ID of a feed that has none.
pub fn compute_feed_tag(secret: &[u8; 32], recipient: &IdentityId) -> Tag {
    blake3::derive_key("tangle v1 push feed tag", &[*secret, recipient.0].concat()).as_chunks().0[0]
}

pub fn compute_sender_tag(sender: &IdentityId, recipient: &IdentityId) -> Tag {
    blake3::derive_key("tangle v1 push sender tag", &[sender.0, recipient.0].concat()).as_chunks().0[0]
}

impl Wake {
    pub fn encode(&self) -> Bytes {
        [WAKE_PREFIX, &self.feed_tag, &self.sender_tag].concat().into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (&[feed_tag, sender_tag], []) = bytes.strip_prefix(WAKE_PREFIX)?.as_chunks() else { return None };
        Some(Self { feed_tag, sender_tag })
    }
}

/// Which wakes notify a person, and where.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preferences {
    pub subscriptions: Vec<Subscription>,
    /// Those of the followed feeds that are not muted.
    pub feed_tags: Vec<Tag>,
    pub blocked_sender_tags: Vec<Tag>,
}

impl Preferences {
    pub fn permits_wake(&self, wake: &Wake) -> bool {
        self.feed_tags.contains(&wake.feed_tag) && !self.blocked_sender_tags.contains(&wake.sender_tag)
    }
}

/// A person's preferences, sealed to the homes of their mailbox.
#[derive(Serialize, Deserialize)]
pub struct Registration {
    /// Unix milliseconds. The latest registration replaces the others.
    pub time_ms: u64,
    /// The homes in their order, each with an envelope of the key that opens `content`.
    envelopes: Vec<(PublicKey, Bytes)>,
    content: Bytes,
}

impl Registration {
    /// Returns the message for the mailbox of `epoch_key`.
    pub fn seal_message(
        epoch_key: &SecretKey,
        time_ms: u64,
        homes: &[PublicKey],
        preferences: &Preferences,
        rng: &mut impl CryptoRng,
    ) -> Bytes {
        let mut seed = [0; 32];
        rng.fill_bytes(&mut seed);
        let info = [DOMAIN, epoch_key.public_key().as_bytes()].concat();
        let plaintext = postcard::to_stdvec(preferences).expect("postcard supports these types");
        let content = seal_envelope(&SecretKey::from_bytes(seed).public_key(), &info, &plaintext, rng)
            .expect("the key is usable");
        let envelopes = homes.iter().filter_map(|home| Some((*home, seal_envelope(home, &info, &seed, rng)?.into())));
        let registration = Self { time_ms, envelopes: envelopes.collect(), content: content.into() };
        let fields = postcard::to_stdvec(&registration).expect("postcard supports these types");
        [REGISTRATION_PREFIX, &epoch_key.sign(&[DOMAIN, &fields].concat()).0, &fields].concat().into()
    }

    /// Returns the time that `message` claims, if it has the layout of a registration.
    pub fn peek_time_ms(message: &[u8]) -> Option<u64> {
        let fields = message.strip_prefix(REGISTRATION_PREFIX)?.get(size_of::<Signature>()..)?;
        postcard::take_from_bytes(fields).ok().map(|(time_ms, _)| time_ms)
    }

    /// Returns `None` unless the key that names `mailbox` has signed `message`.
    pub fn verify_message(mailbox: &[u8; 32], message: &[u8]) -> Option<Self> {
        let (signature, fields) = message.strip_prefix(REGISTRATION_PREFIX)?.split_first_chunk()?;
        PublicKey(*mailbox)
            .verify(&[DOMAIN, fields].concat(), &Signature(*signature))
            .then(|| postcard::from_bytes(fields).ok())?
    }

    /// Returns the position of the relay with `relay_key` among the homes, and the preferences.
    pub fn open_preferences(&self, mailbox: &[u8; 32], relay_key: &SecretKey) -> Option<(usize, Preferences)> {
        let (info, public_key) = ([DOMAIN, mailbox].concat(), relay_key.public_key());
        let rank = self.envelopes.iter().position(|(home, _)| *home == public_key)?;
        let seed = open_envelope(relay_key, &info, &self.envelopes[rank].1)?.try_into().ok()?;
        let mut preferences: Preferences =
            postcard::from_bytes(&open_envelope(&SecretKey::from_bytes(seed), &info, &self.content)?).ok()?;
        preferences.subscriptions.truncate(MAX_SUBSCRIPTIONS);
        Some((rank, preferences))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn create_subscription(endpoint: &str) -> Subscription {
        let (public_key, vapid_public_key) = (vec![4; 65], vec![4; 65]);
        Subscription {
            endpoint: endpoint.into(),
            public_key,
            authentication_secret: [1; 16],
            vapid_public_key,
            vapid_private_key: [2; 32],
        }
    }

    #[test]
    fn only_a_home_opens_a_registration_and_only_in_its_mailbox() {
        let [epoch, home, other] = [1, 2, 3].map(|byte| SecretKey::from_bytes([byte; 32]));
        let subscriptions = vec![create_subscription("https://push.test/a")];
        let preferences = Preferences { subscriptions, feed_tags: vec![[5; 8]], blocked_sender_tags: vec![[6; 8]] };
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let message =
            Registration::seal_message(&epoch, 7, &[epoch.public_key(), home.public_key()], &preferences, rng);
        let mailbox = epoch.public_key().0;
        let registration = Registration::verify_message(&mailbox, &message).unwrap();
        assert_eq!(Registration::peek_time_ms(&message), Some(7));
        assert_eq!(registration.open_preferences(&mailbox, &home), Some((1, preferences)));
        assert_eq!(registration.open_preferences(&mailbox, &other), None);
        assert!(Registration::verify_message(&other.public_key().0, &message).is_none());
    }

    #[test]
    fn a_wake_has_pinned_bytes() {
        let wake = Wake { feed_tag: [1; 8], sender_tag: [2; 8] };
        assert_eq!(wake.encode(), [&b"wake"[..], &[1; 8], &[2; 8]].concat());
        assert_eq!((Wake::decode(&wake.encode()), Wake::decode(&wake.encode()[..19])), (Some(wake), None));
    }

    #[test]
    fn an_origin_has_no_character_that_could_name_another_host() {
        assert_eq!(create_subscription("https://push.test:8443/a?b=@c").get_origin(), Some("https://push.test:8443"));
        for endpoint in [
            "https://push.test@other.test/",
            "https://other.test\\.push.test/",
            "https://other.test#.push.test/",
            "https://push.test",
            "ftp://push.test/",
            "https://push.test/ a",
        ] {
            assert_eq!(create_subscription(endpoint).get_origin(), None, "{endpoint}");
        }
    }
}
