//! Pins the tickets, messages and post bodies of invites, and checks who can make and read the messages.

use bytes::Bytes;
use data_encoding::HEXLOWER;
use serde_json::{Value, json};
use tangle_core::{
    KeyLevel, NetworkTicket, PostId, PublicKey, Role, SecretKey, Signature, create_identity_root, encode_posts,
};

use super::body::{ENVELOPES_PER_POST, GrantCause, InviteBody, MAX_REQUESTS_PER_GRANT, compute_request_tag};
use super::message::{AdminKeys, Answer, JoinRequest, NoticeSecret, PairingMessage};
use super::record::InviteRecord;
use super::ticket::{DeviceTicket, FeedOffer, FeedTicket, Rendezvous};
use crate::contact::encode_contact_ticket;
use crate::node::Context;
use crate::node::peer::PeerTicket;
use crate::{Contact, JoinRefusal};

const TICKETS_V1: &str = include_str!("../../../tests/fixtures/tickets-v1.json");
const INVITES_V2: &str = include_str!("../../../tests/fixtures/invites-v2.json");
const KEY: PublicKey = PublicKey([0x11; 32]);
const FEED: PostId = PostId([0x33; 32]);

fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_bytes([seed; 32])
}

fn create_offer() -> FeedOffer {
    let network = NetworkTicket { operator_key: PublicKey([0x44; 32]), addresses: vec!["relay.example:4000".into()] };
    let (network, addresses) = (Some(network), vec!["192.0.2.1:4000".to_owned()]);
    let rendezvous = Rendezvous { secret: [0x66; 16], expires_ms: 1_800_000_000_000, network, addresses };
    FeedOffer { rendezvous, feed: FEED, feed_name: "Garden".into(), role: Role::Writer }
}

fn create_invite() -> (FeedTicket, AdminKeys) {
    let ticket = FeedTicket { offer: create_offer(), answer_key: create_key(2).public_key() };
    let keys = AdminKeys { answer_key: create_key(2), notice_secret: NoticeSecret::from_ticket(&ticket) };
    (ticket, keys)
}

fn create_request() -> JoinRequest {
    JoinRequest {
        is_recorded: false,
        feed: FEED,
        key: create_key(1).public_key(),
        identity_excerpt: encode_posts(&[create_identity_root(&create_key(1)).into()]).into(),
        identity_post_count: 1,
        departures: vec![PostId([0x88; 32])],
        reply_key: create_key(3).public_key(),
    }
}

#[test]
fn tickets_of_version_1_keep_their_encoding() {
    let fixture: Value = serde_json::from_str(TICKETS_V1).unwrap();
    let get_text = |name: &str| fixture[name].as_str().unwrap();
    let (rendezvous, identity) = (create_offer().rendezvous, PostId([0x22; 32]));
    let vectors = [
        ("contact", encode_contact_ticket(&create_request().identity_excerpt)),
        ("peer", PeerTicket { key: KEY, token: [0x55; 16], addresses: rendezvous.addresses.clone() }.encode()),
        ("request_mailbox", HEXLOWER.encode(&rendezvous.get_request_mailbox())),
        ("reply_mailbox", HEXLOWER.encode(&rendezvous.get_reply_mailbox())),
        (
            "link",
            DeviceTicket { rendezvous, identity, issuer_key: KEY, level: KeyLevel::App, scope: vec![FEED] }.encode(),
        ),
        ("invite", FeedTicket::from(create_offer()).encode()),
        ("invite", FeedTicket::decode(get_text("invite")).unwrap().encode()),
        ("link", DeviceTicket::decode(get_text("link")).unwrap().encode()),
    ];
    for (name, actual) in vectors {
        assert_eq!(actual, get_text(name));
    }
    assert_eq!(get_text("contact").parse::<Contact>().unwrap().posts.len(), 1);
}

#[test]
fn encoding_reproduces_the_fixture() {
    let ((ticket, keys), rendezvous) = (create_invite(), create_offer().rendezvous);
    let terms = InviteRecord::from_ticket(&Context::create_for_test(1), ticket.clone(), create_key(2), 300).terms;
    let (id, recipient) = (terms.compute_id(&FEED, &KEY), create_key(3).public_key());
    let envelopes = vec![([0x99; 8], keys.seal_envelope(&recipient).unwrap()); ENVELOPES_PER_POST];
    let encode_hex = |bytes: Bytes| HEXLOWER.encode(&bytes);
    let pairing_messages = [
        PairingMessage::Request { key: KEY, consent: Signature([0x77; 64]) },
        PairingMessage::Accepted {
            key: KEY,
            identity_log: create_request().identity_excerpt,
            roster: None,
            peer_ticket: None,
        },
        PairingMessage::Refused { key: KEY, reason: "used".into() },
    ];
    let answers = [
        Answer::Accepted,
        Answer::Refused { reason: JoinRefusal::UsedUp, exempt: vec![keys.notice_secret.compute_identity_tag(&FEED)] },
        Answer::Outdated { departures: create_request().departures },
    ];
    let bodies = [
        InviteBody::Announcement(terms, false),
        InviteBody::Envelopes(id, envelopes),
        InviteBody::Withdrawal(id),
        InviteBody::Use(GrantCause { invite: id, ..Default::default() }),
    ];
    let actual = json!({
        "invite": ticket.encode(),
        "pairing_messages": pairing_messages.map(|message| encode_hex(rendezvous.seal_message(&message))),
        "join_request": encode_hex(create_request().seal_message(&ticket, &create_key(1)).unwrap()),
        "answers": answers.map(|answer| encode_hex(answer.seal_message(&keys, &recipient).unwrap())),
        "bodies": bodies.map(|body| encode_hex(body.encode())),
    });
    assert!(actual == serde_json::from_str::<Value>(INVITES_V2).unwrap(), "actual vectors:\n{actual:#}");
}

#[test]
fn a_grant_names_its_requests_after_the_fields_that_earlier_releases_read() {
    let tag = compute_request_tag(&KEY);
    for request_count in [1, MAX_REQUESTS_PER_GRANT] {
        let cause = GrantCause { invite: [0x22; 32], announcement: Some(FEED), requests: vec![tag; request_count] };
        let body = InviteBody::Use(cause.clone()).encode();
        let data = tangle_core::ClearBody::decode(&body).unwrap().data;
        let expected = [&cause.invite[..], &[1], &FEED.0, &[request_count as u8], &tag.repeat(request_count)].concat();
        assert_eq!(data, expected);
        assert_eq!(postcard::from_bytes(data), Ok(cause.invite));
        assert!(matches!(InviteBody::decode(&body), Some(InviteBody::Use(decoded)) if decoded == cause));
    }
}

#[test]
fn a_grant_names_no_request_of_an_earlier_release() {
    let (ticket, keys) = create_invite();
    let request_key = ticket.derive_request_key().public_key();
    let tags = [false, true].map(|is_recorded| {
        let message = JoinRequest { is_recorded, ..create_request() }.seal_message(&ticket, &create_key(1)).unwrap();
        // Release 90e0eba8 opens a request in this way.
        let fields = super::message::open_value::<([tangle_core::Signature; 2], JoinRequest)>(
            "tangle v2 join request",
            &keys.answer_key,
            &message,
        );
        assert_eq!(fields.unwrap().1.reply_key, create_request().reply_key);
        JoinRequest::open_message(&keys, &request_key, &message).unwrap().compute_tag()
    });
    assert_eq!(tags, [super::body::NO_REQUEST_TAG, compute_request_tag(&create_request().reply_key)]);
}

#[test]
fn a_request_needs_the_tickets_secret_and_the_named_device_key() {
    let (ticket, keys) = create_invite();
    let request_key = ticket.derive_request_key().public_key();
    let is_accepted = |ticket: &FeedTicket, device_key: &SecretKey| {
        let message = create_request().seal_message(ticket, device_key).unwrap();
        assert!(!message.windows(32).any(|bytes| bytes == FEED.0 || bytes == create_request().key.0));
        JoinRequest::open_message(&keys, &request_key, &message).is_some()
    };
    assert!(is_accepted(&ticket, &create_key(1)));
    assert!(!is_accepted(&ticket, &create_key(9)));
    let mut guessed_ticket = ticket;
    guessed_ticket.offer.rendezvous.secret = postcard::to_stdvec(&keys.notice_secret).unwrap().try_into().unwrap();
    assert!(!is_accepted(&guessed_ticket, &create_key(1)));
}

#[test]
fn a_holder_of_the_ticket_neither_reads_requests_nor_forges_answers() {
    let (ticket, keys) = create_invite();
    let holder_keys = AdminKeys { answer_key: ticket.offer.derive_answer_key(), ..keys.clone() };
    let request = create_request().seal_message(&ticket, &create_key(1)).unwrap();
    assert!(JoinRequest::open_message(&holder_keys, &ticket.derive_request_key().public_key(), &request).is_none());
    let (answer, notice_key) = (Answer::from(JoinRefusal::Withdrawn), keys.notice_secret.derive_key());
    for (keys, expected) in [(keys, Some(answer.clone())), (holder_keys, None)] {
        let message = answer.seal_message(&keys, &notice_key.public_key()).unwrap();
        assert_eq!(Answer::open_message(&ticket.answer_key, &notice_key, &message), expected);
    }
}
