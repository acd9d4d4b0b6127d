//! Peers of a later or an earlier release of this protocol version.

use bytes::Bytes;
use tangle_core::{Dictionary, Post, UnsupportedPost, Verdict, encode_posts};
use tangle_sync::pair::{CONNECTION, End};
use tangle_sync::*;

use crate::support::*;

const UNKNOWN_VARIANT: u8 = 100;

fn has_received_references(end: &End) -> bool {
    end.received.iter().any(|frame| match Frame::decode(CONNECTION, frame).unwrap() {
        Frame::Channel { body, .. } => {
            matches!(ChannelMessage::decode(&body), Ok(ChannelMessage::Posts { data, .. }) if Dictionary::has_references(data))
        }
        _ => false,
    })
}

#[test]
fn unknown_frames_messages_fields_and_codes_decode() {
    for frame in [&[UNKNOWN_VARIANT, 1, 2][..], &[1, UNKNOWN_VARIANT, 1, 2]] {
        assert!(matches!(Frame::decode(CONNECTION, &Bytes::copy_from_slice(frame)), Ok(Frame::Unknown)));
    }
    let (close, refused) = (10, 5);
    let decode_reason = |body: &[u8]| match ChannelMessage::decode(body) {
        Ok(ChannelMessage::Close(reason)) => reason,
        other => panic!("{other:?}"),
    };
    assert_eq!(decode_reason(&[close, UNKNOWN_VARIANT, 1]), CloseReason::Other);
    let expected = Refusal::new(RefusalCode::Other, "x", std::time::Duration::from_secs(2));
    assert_eq!(decode_reason(&[close, refused, UNKNOWN_VARIANT, 1, b'x', 2, 0, 9, 9]), CloseReason::Refused(expected));
}

#[test]
fn ends_converge_if_every_message_has_a_further_field_and_an_unknown_one_before_it() {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
    owner.publish(&mut pair.acceptor, feed, 100);
    writer.publish(&mut pair.opener, feed, 100);
    pair.opener.open_channel(pair.opener.create_open_options(feed));
    for sender in [0, 1].repeat(5) {
        let ends = [&mut pair.opener, &mut pair.acceptor];
        ends[sender].run_until_idle();
        for frame in std::mem::take(&mut ends[sender].io.frames) {
            ends[1 - sender].receive_frame([&frame[..2], &[UNKNOWN_VARIANT, 1, 2]].concat().into());
            ends[1 - sender].receive_frame([&frame[..], b"\x05field"].concat().into());
        }
    }
    assert_converged(&mut pair, feed);
    assert_eq!(find_close_reason(&pair.opener), None);
}

#[test]
fn after_an_unresolved_reference_neither_end_sends_any_on_the_next_channel() {
    for is_upload in [false, true] {
        let (mut owner, mut writer) = (Person::new(1), Person::new(2));
        let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
        connect(&mut pair, feed);
        let sender = if is_upload { &mut pair.opener } else { &mut pair.acceptor };
        let parent = owner.publish(sender, feed, 1)[0].header().parents[0];
        let mut frame = sender.io.frames.pop().unwrap().to_vec();
        let offset = frame.windows(8).position(|bytes| bytes == parent.get_prefix()).unwrap();
        frame[offset] ^= 1;
        sender.io.frames.push(frame.into());
        pair.run_until_idle();
        assert_eq!(has_received_references(&pair.acceptor), is_upload);
        assert_eq!(find_close_reason(&pair.opener), Some(CloseReason::Resync));

        [&mut pair.opener, &mut pair.acceptor].into_iter().for_each(|end| end.received.clear());
        writer.publish(if is_upload { &mut pair.acceptor } else { &mut pair.opener }, feed, 1);
        connect(&mut pair, feed);
        assert_converged(&mut pair, feed);
        assert!(!has_received_references(&pair.opener) && !has_received_references(&pair.acceptor));
    }
}

/// ```text
/// shared ┬ unsupported ── descendant
///        └ concurrent
/// ```
#[test]
fn a_post_of_an_unknown_kind_holds_up_only_its_descendants() {
    let (mut owner, writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
    let channel = connect(&mut pair, feed);
    let posts = owner.publish(&mut pair.opener, feed, 3);
    let concurrent = owner.sign_child(&posts[..1]);
    pair.opener.io.frames.clear();
    let known_posts = [&posts[0], &posts[2], &concurrent].map(|post| Post::clone(post));
    let data = [&[1, UNKNOWN_VARIANT, 3, 7, 7, 7][..], &encode_posts(&known_posts)].concat();
    send_channel_message(&mut pair.opener.io, channel, &ChannelMessage::Posts { is_last: true, data: &data });
    pair.acceptor.receive_frame(pair.opener.io.frames.pop().unwrap());
    pair.acceptor.run_until_idle();

    let store = pair.acceptor.engine.get_store_mut();
    let verdicts = known_posts.map(|post| store.read_graph(&feed, |graph| graph.get_verdict(&post.id())).unwrap());
    assert_eq!(verdicts, [Verdict::Valid, Verdict::Held, Verdict::Valid].map(Some));
    assert_eq!(find_close_reason(&pair.acceptor), None);
    let statistics = pair.acceptor.engine.get_statistics(CONNECTION);
    assert_eq!(statistics.unsupported_post, Some(UnsupportedPost::Kind(UNKNOWN_VARIANT)));
}
