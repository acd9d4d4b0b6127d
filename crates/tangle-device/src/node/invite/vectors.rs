//! Pins the tickets and the invite messages. Tickets outlive an upgrade, so a change needs a new ticket version.

use bytes::Bytes;
use data_encoding::HEXLOWER;
use serde_json::{Value, json};
use tangle_core::{
    KeyLevel, NetworkTicket, PostId, PublicKey, Role, SecretKey, Signature, create_identity_root, encode_posts,
};

use super::ticket::{DeviceTicket, FeedTicket, InviteMessage, Rendezvous};
use crate::Contact;
use crate::contact::encode_contact_ticket;
use crate::node::peer::PeerTicket;

const FIXTURE: &str = include_str!("../../../tests/fixtures/tickets-v1.json");

fn build_vectors() -> Value {
    let (key, identity, feed) = (PublicKey([0x11; 32]), PostId([0x22; 32]), PostId([0x33; 32]));
    let addresses = vec!["192.0.2.1:4000".to_owned()];
    let network =
        Some(NetworkTicket { operator_key: PublicKey([0x44; 32]), addresses: vec!["relay.example:4000".into()] });
    let peer_ticket = PeerTicket { key, token: [0x55; 16], addresses: addresses.clone() };
    let rendezvous = Rendezvous { secret: [0x66; 16], expires_ms: 1_800_000_000_000, network, addresses };
    let identity_log = Bytes::from(encode_posts(&[create_identity_root(&SecretKey::from_bytes([1; 32])).into()]));
    let seal_message = |message| HEXLOWER.encode(&rendezvous.seal_message(&message));
    let (level, role, reason) = (KeyLevel::App, Role::Writer, || "used".to_owned());
    json!({
        "contact": encode_contact_ticket(&identity_log),
        "peer": peer_ticket.encode(),
        "link": DeviceTicket { rendezvous: rendezvous.clone(), identity, issuer_key: key, level, scope: vec![feed] }.encode(),
        "invite": FeedTicket { rendezvous: rendezvous.clone(), feed, feed_name: "Garden".into(), role }.encode(),
        "request_mailbox": HEXLOWER.encode(&rendezvous.get_request_mailbox()),
        "reply_mailbox": HEXLOWER.encode(&rendezvous.get_reply_mailbox()),
        "link_request": seal_message(InviteMessage::LinkRequest { key, consent: Signature([0x77; 64]) }),
        "link_accepted": seal_message(InviteMessage::LinkAccepted {
            key,
            identity_log: identity_log.clone(),
            roster: None,
            peer_ticket: Some(peer_ticket),
        }),
        "link_refused": seal_message(InviteMessage::LinkRefused { key, reason: reason() }),
        "join_request": seal_message(InviteMessage::JoinRequest { identity, identity_log }),
        "closed": seal_message(InviteMessage::Closed {
            reason: reason(),
            admitted: vec![rendezvous.compute_identity_tag(&identity)],
        }),
    })
}

#[test]
fn encoding_reproduces_the_fixture() {
    let actual = build_vectors();
    assert!(actual == serde_json::from_str::<Value>(FIXTURE).unwrap(), "actual vectors:\n{actual:#}");
}

#[test]
fn fixture_tickets_decode() {
    let fixture: Value = serde_json::from_str(FIXTURE).unwrap();
    let get_text = |name: &str| fixture[name].as_str().unwrap();
    assert_eq!(DeviceTicket::decode(get_text("link")).unwrap().level, KeyLevel::App);
    assert_eq!(FeedTicket::decode(get_text("invite")).unwrap().feed_name, "Garden");
    assert_eq!(get_text("contact").parse::<Contact>().unwrap().posts.len(), 1);
}
