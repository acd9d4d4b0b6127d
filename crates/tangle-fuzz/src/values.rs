//! Decoders without state of their own: post streams, frames, rosters and bodies.

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tangle_core::{
    ChangeBody, Graph, PageFilter, Post, PostDecoder, PostEncoder, PostId, SignedRoster, VerifiedPost, decode_posts,
    encode_posts,
};
use tangle_device::body::{Body, ChangeKind};
use tangle_sync::{ChannelMessage, ConnectionId, Frame};

use crate::session::{ROSTER, SESSION, SIGNED_ROSTERS, create_format_2_log};
use crate::{join_parts, split_parts};

// The module is private in tangle-net, and this target is no reason to publish it.
#[path = "../../tangle-net/src/frame.rs"]
mod transport_frame;

/// Each part is a chunk of one stream. Decoded posts must survive a round trip, with their IDs.
pub fn check_posts(input: &[u8]) -> bool {
    let (mut decoder, mut posts) = (PostDecoder::new(), Vec::new());
    let is_accepted = split_parts(input)
        .all(|chunk| decoder.decode(Bytes::copy_from_slice(chunk)).map(|decoded| posts.extend(decoded)).is_ok());
    let decoded = decode_posts(encode_posts(&posts).into()).unwrap();
    assert_eq!(decoded.len(), posts.len());
    for (actual, expected) in decoded.iter().zip(&posts) {
        assert_eq!((actual.id(), actual.header(), actual.body()), (expected.id(), expected.header(), expected.body()));
        assert_eq!((actual.signature(), actual.slices()), (expected.signature(), expected.slices()));
    }
    posts.iter().for_each(|post| drop(tangle_device::profile::decode_name(post)));
    check_graph(posts);
    is_accepted
}

/// Takes the signatures as valid, so that mutated headers reach the graph. Its result must not depend on their order.
fn check_graph(posts: Vec<Post>) {
    let Some(tangle) = posts.last().map(Post::tangle) else { return };
    let posts = Vec::from_iter(posts.into_iter().map(VerifiedPost::from_trusted_storage));
    let describe_graph = |posts| {
        let mut graph = Graph::new(tangle);
        graph.insert(posts);
        let page = graph.list_page_after(None, usize::MAX, PageFilter::AllKinds).into_iter();
        let page = Vec::from_iter(page.map(|index| (graph.get_id(index), graph.is_concurrent_with_revocation(index))));
        (graph.get_checkpoint(graph.len()), page)
    };
    assert_eq!(describe_graph(posts.iter().rev().cloned().collect()), describe_graph(posts));
}

pub fn list_post_seeds() -> Vec<Vec<u8>> {
    let encode_chunks = |(_, posts): (_, Vec<Post>)| {
        let mut encoder = PostEncoder::new();
        join_parts(posts.chunks(3).map(|posts| {
            let mut chunk = Vec::new();
            posts.iter().for_each(|post| encoder.encode(post, &mut chunk));
            chunk
        }))
    };
    SESSION.list_logs().into_iter().chain([create_format_2_log()]).map(encode_chunks).collect()
}

/// Asserts that `message` encodes to bytes that decode and encode to the same bytes.
fn check_round_trip<'a, T: Serialize + Deserialize<'a>>(message: &T, buffer: &'a mut Vec<u8>) {
    *buffer = postcard::to_stdvec(message).unwrap();
    let decoded: T = postcard::from_bytes(buffer).unwrap();
    assert_eq!(postcard::to_stdvec(&decoded).unwrap(), *buffer);
}

fn check_frame(frame: &Bytes) -> bool {
    let mut buffer = Vec::new();
    match Frame::decode(ConnectionId(0), frame) {
        Ok(Frame::Control(message)) => check_round_trip(&message, &mut buffer),
        Ok(Frame::Channel { body, .. } | Frame::Broadcast { body, .. }) => {
            return ChannelMessage::decode(&body).map(|message| check_round_trip(&message, &mut buffer)).is_ok();
        }
        Ok(Frame::Relay(_) | Frame::Unknown) => {}
        Err(_) => return false,
    }
    true
}

/// The input is the plaintext of a connection.
pub fn check_frames(input: &[u8]) -> bool {
    let (mut buffer, mut is_accepted) = (BytesMut::from(input), true);
    while let Ok(Some(frame)) = transport_frame::decode_frame(&mut buffer) {
        is_accepted &= check_frame(&frame);
    }
    is_accepted && buffer.is_empty()
}

pub fn list_frame_seeds() -> Vec<Vec<u8>> {
    let recordings = SESSION.relay_recordings.iter().chain(&SESSION.device_recordings);
    let frames = recordings.flat_map(|recording| &recording.parts).map(|part| &part[2..]);
    let encode_frame = |frame| {
        let mut buffer = BytesMut::new();
        transport_frame::encode_frame(&[frame], &mut buffer).unwrap();
        buffer.to_vec()
    };
    frames.filter(|frame| !frame.is_empty()).map(encode_frame).collect()
}

/// Only the roster that the operator signed may verify. Placement must work on any roster within the limits.
pub fn check_roster(input: &[u8]) -> bool {
    let Ok(signed) = postcard::from_bytes::<SignedRoster>(input) else { return false };
    check_round_trip(&signed, &mut Vec::new());
    let is_verified = signed.verify(&ROSTER.operator_key).is_ok();
    assert!(
        !is_verified || SIGNED_ROSTERS.iter().any(|found| found.roster == signed.roster),
        "a changed roster verifies"
    );
    let homes = tangle_relay::list_homes(&signed.roster, &[1; 32]);
    assert!(homes.iter().all(|key| signed.roster.find_relay(key).is_some()));
    is_verified
}

pub fn list_roster_seeds() -> Vec<Vec<u8>> {
    SIGNED_ROSTERS.iter().map(|signed| postcard::to_stdvec(signed).unwrap()).collect()
}

/// A body has exactly one encoding.
pub fn check_body(input: &[u8]) -> bool {
    if let Some((manifest, body)) = tangle_core::AttachmentManifest::split_content(input) {
        for (index, attachment) in manifest.attachments().iter().enumerate() {
            manifest.decrypt_parts(index, attachment.byte_count / 2, &[Bytes::copy_from_slice(body)]);
        }
        return true;
    }
    let is_encodable = |change: &ChangeBody| change.kind != ChangeKind::Edit || change.legacy_text.is_some();
    let change = ChangeBody::decode(input).inspect(|change| assert!(!is_encodable(change) || change.encode() == input));
    let input = tangle_device::TypedData::split_body(input).1;
    Body::decode(input).inspect(|body| assert_eq!(body.encode(), input)).is_some() || change.is_some()
}

pub fn list_body_seeds() -> Vec<Vec<u8>> {
    let (target, text) = (PostId([7; 32]), || "吴 text".to_owned());
    let bodies =
        [Body::from_text(text()), Body::Text { text: text(), reply_to: Some(target) }, Body::FeedName { name: text() }];
    let changes = [
        (ChangeKind::Delete, None),
        (ChangeKind::Edit, Some("吴 text")),
        (ChangeKind::Delete, Some("")),
        (ChangeKind::Hide, Some("")),
    ];
    let changes = changes.map(|(kind, legacy_text)| ChangeBody { kind, target, legacy_text }.encode());
    let edit = tangle_core::encode_edit(target, text().into()).unwrap().0;
    let file = tangle_core::NewAttachment { name: text(), media_type: "image/png".into(), data: text().into() };
    let rng = &mut <rand_chacha::ChaCha20Rng as rand::SeedableRng>::seed_from_u64(1);
    let files = tangle_core::EncryptedAttachments::encrypt(&[file], rng).unwrap();
    let manifest = files.manifest().encode_content(&files.parts()[0]);
    bodies.iter().map(Body::encode).chain(changes).chain([edit, manifest]).map(Vec::from).collect()
}
