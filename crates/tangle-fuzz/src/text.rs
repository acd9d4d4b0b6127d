//! What people paste: tickets of every type, IDs and recovery phrases.
//!
//! A first byte that indexes `PREFIXES` makes the rest a ticket's payload, which gets a correct checksum. Any other
//! input is the pasted text itself.

use std::fmt::{Debug, Display};
use std::str::FromStr;
use std::sync::Arc;

use bytes::Bytes;
use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tangle_core::{NetworkTicket, PostId, decode_ticket, encode_posts, encode_ticket};
use tangle_device::{Contact, DeviceNode, RecoveryPhrase};

use crate::session::{MEMBER, SESSION, START_TIME, create_device, create_network_ticket, create_pairing_node};

const PREFIXES: [&str; 5] = ["network", "contact", "invite", "link", "peer"];

/// Bytes that postcard writes and reads without a length.
struct Payload(Vec<u8>);

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(usize::MAX, Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Payload {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("bytes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Self, A::Error> {
        Ok(Self(std::iter::from_fn(|| sequence.next_element::<u8>().ok().flatten()).collect()))
    }
}

fn check_round_trip<T: FromStr + Display + PartialEq + Debug>(text: &str) -> bool {
    text.parse().inspect(|value: &T| assert_eq!(value.to_string().parse().ok().as_ref(), Some(value))).is_ok()
}

/// Passes `text` to a new device if it is a ticket of type `prefix`, since a device takes long to create.
fn call_device(prefix: &str, text: &str, call: impl FnOnce(&mut DeviceNode) -> bool) -> bool {
    decode_ticket::<Payload>(prefix, text).is_ok() && call(&mut create_device(MEMBER, Arc::default()).0)
}

pub fn check_text(input: &[u8]) -> bool {
    let text = match input.first().and_then(|&index| PREFIXES.get(usize::from(index))) {
        Some(prefix) => encode_ticket(prefix, &Payload(input[1..].to_vec())),
        None => String::from_utf8_lossy(input).into_owned(),
    };
    check_round_trip::<NetworkTicket>(&text)
        | check_round_trip::<PostId>(&text)
        | check_round_trip::<RecoveryPhrase>(&text)
        | text.parse::<Contact>().is_ok()
        | create_pairing_node(&text).is_ok()
        | call_device("invite", &text, |device| device.start_join(START_TIME, &text).is_ok())
        | call_device("peer", &text, |device| device.start_sync(&text).is_ok())
}

pub fn list_seeds() -> Vec<Vec<u8>> {
    let invites = &SESSION.invites;
    let mut logs = SESSION.list_logs().into_iter().map(|(_, posts)| posts);
    let identity_log = logs.find(|posts| posts.iter().all(|post| post.kind().is_in_identity_log())).unwrap();
    let tickets = [
        create_network_ticket().to_string(),
        encode_ticket("contact", &Bytes::from(encode_posts(&identity_log))),
        invites.feed_invite.clone(),
        invites.device_invite.clone(),
        invites.peer_ticket.clone(),
    ];
    let extract_payload = |(index, ticket): (usize, &String)| {
        [vec![index as u8], decode_ticket::<Payload>(PREFIXES[index], ticket).unwrap().0].concat()
    };
    let payloads: Vec<_> = tickets.iter().enumerate().map(extract_payload).collect();
    let texts = tickets.into_iter().chain([invites.feed.to_string(), invites.phrase.to_string()]);
    texts.map(String::into_bytes).chain(payloads).collect()
}
