//! Pins protocol version 3. A failure here means that the change needs a new feature.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use data_encoding::HEXLOWER;
use serde_json::{Value, json};
use tangle_core::{
    KeyLevel, PostId, Principal, PublicKey, Receipt, RelayInfo, Roster, SecretKey, SignedRoster, encode_posts,
};
use tangle_sync::limits::PROTOCOL_VERSION;
use tangle_sync::message::shorten_digest;
use tangle_sync::pair::{CONNECTION, End, RecordingIo};
use tangle_sync::*;

use crate::support::*;

const FIXTURE: &str = include_str!("../fixtures/protocol-v3.json");

const ID: PostId = PostId([0x11; 32]);
const SALT: Salt = [7; 32];
const FEATURES: Features = Features::REFERENCES;
const DATA: &[u8] = b"data";

fn create_refusal() -> Refusal {
    Refusal::new(RefusalCode::UploadRate, "busy", Duration::from_millis(1500))
}

fn describe_frame(message: &impl std::fmt::Debug, send: impl FnOnce(&mut RecordingIo)) -> Value {
    let mut io = RecordingIo::default();
    send(&mut io);
    json!({ "message": format!("{message:?}"), "frame": HEXLOWER.encode(&io.frames[0]) })
}

fn list_control_frames() -> Vec<Value> {
    let (key, bytes, mailbox) = (SecretKey::from_bytes([6; 32]), Bytes::from_static(DATA), [0x22; 32]);
    let relay = RelayInfo::new(key.public_key(), "host:1".into(), "east".into());
    let messages = [
        ControlMessage::Hello(Hello {
            features: FEATURES,
            identity: Some(ID),
            key_proof: bytes.clone(),
            roster_version: 300,
            salt: SALT,
        }),
        ControlMessage::Welcome { status: KeyStatus::Revoked, features: FEATURES },
        ControlMessage::Roster(SignedRoster::sign(Roster::new(1, vec![relay]), &key).unwrap()),
        ControlMessage::ReceiptRequest(vec![(ID, PostId([0x33; 32]))]),
        ControlMessage::Receipt(Receipt::sign(vec![ID], &key)),
        ControlMessage::MailboxPut { mailbox, message: bytes.clone() },
        ControlMessage::MailboxWatch { mailbox },
        ControlMessage::MailboxMessage { mailbox, message: bytes.clone() },
        ControlMessage::Refused(create_refusal()),
        ControlMessage::Peer(bytes),
        ControlMessage::Clock(tangle_sync::ClockBounds {
            earliest_ms: 1_800_000_000_000,
            latest_ms: 1_800_000_000_020,
        }),
        ControlMessage::MailboxUnwatch { mailbox },
        ControlMessage::MailboxRemove(tangle_sync::MailboxRemoval::sign(&key, vec![[0x44; 32]])),
    ];
    messages.iter().map(|message| describe_frame(message, |io| send_control_message(io, CONNECTION, message))).collect()
}

fn list_channel_frames() -> Vec<Value> {
    let open = Open {
        tangle: ID,
        count: 300,
        digest: [0x44; 8],
        window_log2: 19,
        will_send_synced: true,
        features: FEATURES,
        hint: DATA,
    };
    let key = PublicKey([0x55; 32]);
    let principal = Principal {
        identity: ID,
        key,
        level: KeyLevel::App,
        scope: vec![PostId([0x66; 32])],
        is_added_by_recovery_key: false,
    };
    let readers = [Reader::Relay, Reader::Key(Arc::new(principal)), Reader::RevokedKey { identity: ID, key }];
    let reasons = [
        CloseReason::Finished,
        CloseReason::Resync,
        CloseReason::NotFollowed,
        CloseReason::TimedOut,
        CloseReason::Disconnected,
        CloseReason::Refused(create_refusal()),
        CloseReason::ProtocolViolation(Violation::BadSignature),
    ];
    let mut messages = vec![ChannelMessage::Open(open)];
    messages.extend(readers.map(|reader| ChannelMessage::ProxiedOpen {
        reader,
        salt: SALT,
        gateway_features: FEATURES,
        open,
    }));
    messages.extend([
        ChannelMessage::Posts { is_last: true, data: DATA },
        ChannelMessage::BroadcastPosts(DATA),
        ChannelMessage::Reconcile(DATA),
        ChannelMessage::Synced(SyncStatus { access: Access::Removed, is_current: true }),
        ChannelMessage::Ack { committed_bytes: 300, window_bytes: 65_536 },
        ChannelMessage::Fetch(vec![ID]),
        ChannelMessage::Live,
        ChannelMessage::FetchBodies(vec![ID.get_prefix()]),
        ChannelMessage::Bodies(vec![DATA, &[]]),
        ChannelMessage::BodiesAvailable(vec![ID.get_prefix()]),
        ChannelMessage::FetchingBodies(true),
        ChannelMessage::OfferLinks(tangle_sync::LinkOffer {
            identity: ID,
            ids: vec![ID],
            byte_count: 300,
            is_own_log: true,
        }),
        ChannelMessage::KnownLinks { prefixes: vec![ID.get_prefix()], is_answer: true },
        ChannelMessage::FetchRetainedBodies(vec![ID.get_prefix()]),
        ChannelMessage::FetchParts {
            post: ID.get_prefix(),
            slices: vec![tangle_core::SliceId(2)],
            includes_retained: false,
        },
        ChannelMessage::Parts { next_available: Some(tangle_core::SliceId(4)), slices: vec![DATA] },
        ChannelMessage::Features(FEATURES),
        ChannelMessage::Refuse(create_refusal()),
    ]);
    messages.extend(reasons.map(ChannelMessage::Close));
    let channel = ChannelId { connection: CONNECTION, is_opener: true, number: 200 };
    messages.iter().map(|message| describe_frame(message, |io| send_channel_message(io, channel, message))).collect()
}

fn encode_log(end: &mut End, feed: PostId) -> String {
    let posts = end.engine.get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap();
    HEXLOWER.encode(&encode_posts(&posts))
}

/// Both ends have posts of their own, and the owner's key has forked.
///
/// ```text
/// shared ┬ owner ── writer    (opener)
///        └ owner ── owner     (acceptor)
/// ```
fn describe_session() -> Value {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
    owner.publish(&mut pair.opener, feed, 1);
    writer.publish(&mut pair.opener, feed, 1);
    owner.publish(&mut pair.acceptor, feed, 2);
    let logs = [&mut pair.opener, &mut pair.acceptor].map(|end| encode_log(end, feed));
    let checkpoint = pair.opener.engine.get_store_mut().get_durable_checkpoint(&feed).unwrap();
    connect(&mut pair, feed);
    assert_converged(&mut pair, feed);
    let encode_frames = |end: &End| Vec::from_iter(end.received.iter().map(|frame| HEXLOWER.encode(frame)));
    json!({
        "feed": HEXLOWER.encode(&feed.0),
        "blinded_name": HEXLOWER.encode(&blind_tangle_id(&feed, &SALT).0),
        "opener_log": logs[0],
        "acceptor_log": logs[1],
        "opener_checkpoint_hash": HEXLOWER.encode(&checkpoint.digest),
        "opener_digest": HEXLOWER.encode(&shorten_digest(&checkpoint.digest, &SALT)),
        "opener_frames": encode_frames(&pair.acceptor),
        "acceptor_frames": encode_frames(&pair.opener),
    })
}

#[test]
fn encoding_and_a_session_reproduce_the_fixture() {
    let actual = json!({
        "version": PROTOCOL_VERSION,
        "salt": HEXLOWER.encode(&SALT),
        "control_frames": list_control_frames(),
        "channel_frames": list_channel_frames(),
        "session": describe_session(),
    });
    assert!(actual == serde_json::from_str::<Value>(FIXTURE).unwrap(), "actual vectors:\n{actual:#}");
}

#[test]
fn broadcast_frame_has_its_tangle_and_the_channel_to_skip_before_the_message() {
    let frame = Bytes::from([&[4][..], &ID.0, &[1, 200, 1], DATA].concat());
    let Ok(Frame::Broadcast { tangle, origin, is_bulk: false, body }) = Frame::decode(CONNECTION, &frame) else {
        panic!()
    };
    assert_eq!((tangle, origin, &body[..]), (ID, Some(200), DATA));
}
