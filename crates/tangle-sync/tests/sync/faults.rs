//! Peers that forge, stall, refuse or send posts out of order.

use std::sync::Arc;
use std::time::Duration;

use tangle_core::{Post, encode_posts};
use tangle_store::{MemoryDisk, Store, StoreOptions};
use tangle_sync::limits::STALL_TIMEOUT;
use tangle_sync::pair::Pair;
use tangle_sync::{ChannelMessage, CloseReason, EngineEvent, Refusal, send_channel_body, send_channel_message};

use crate::support::*;

#[test]
fn missing_ancestors_are_fetched() {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
    let channel = connect(&mut pair, feed);
    let posts = writer.publish(&mut pair.opener, feed, 4);
    // The channel's own chunk is replaced by one that has only the newest post.
    pair.opener.io.frames.clear();
    let data = encode_posts(&[Post::clone(posts.last().unwrap())]);
    send_channel_message(&mut pair.opener.io, channel, &ChannelMessage::Posts { is_last: true, data: &data });
    pair.run_until_idle();
    assert_converged(&mut pair, feed);
}

#[test]
fn post_past_the_held_limit_is_refused_and_arrives_with_its_ancestors_later() {
    let mut owner = Person::new(1);
    let options = StoreOptions { max_held_bytes_per_tangle: 1, ..StoreOptions::for_relay() };
    let open_store = |options| Store::open(Arc::new(MemoryDisk::new()), options).unwrap();
    let mut pair = Pair::new(open_store(StoreOptions::for_device()), open_store(options), [7; 32]);
    let feed = owner.create_feed(&mut pair.opener);
    let channel = connect(&mut pair, feed);
    let posts = owner.publish(&mut pair.opener, feed, 2);
    pair.opener.io.frames.clear();
    let data = encode_posts(&[Post::clone(&posts[1])]);
    send_channel_message(&mut pair.opener.io, channel, &ChannelMessage::Posts { is_last: true, data: &data });
    pair.run_until_idle();
    let reason = find_close_reason(&pair.opener);
    assert!(matches!(&reason, Some(CloseReason::Refused(refusal)) if refusal.reason.contains("held")), "{reason:?}");

    connect(&mut pair, feed);
    assert_converged(&mut pair, feed);
}

#[test]
fn damaged_chunk_closes_the_channel_and_blocks_no_good_copy() {
    for offset_from_end in [1, 150, 230, 270] {
        let (mut owner, mut writer) = (Person::new(1), Person::new(2));
        let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
        connect(&mut pair, feed);
        let expected_count = get_count(&pair.acceptor, feed);
        writer.publish(&mut pair.opener, feed, 1);
        let mut frame = pair.opener.io.frames.pop().unwrap().to_vec();
        let offset = frame.len() - offset_from_end;
        frame[offset] ^= 1;
        pair.opener.io.frames.push(frame.into());
        pair.run_until_idle();
        assert!(matches!(find_close_reason(&pair.opener), Some(CloseReason::ProtocolViolation(_))));
        assert_eq!(get_count(&pair.acceptor, feed), expected_count);

        connect(&mut pair, feed);
        assert_converged(&mut pair, feed);
    }
}

#[test]
fn malformed_message_closes_only_its_channel() {
    let (mut owner, writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
    let channel = connect(&mut pair, feed);
    connect(&mut pair, feed);
    send_channel_body(&mut pair.opener.io, channel, &[0xff; 20]);
    owner.publish(&mut pair.acceptor, feed, 1);
    pair.run_until_idle();
    assert_eq!(pair.acceptor.engine.get_channel_count(), 1);
    assert_converged(&mut pair, feed);
}

#[test]
fn peer_that_never_answers_is_dropped_after_the_stall_timeout() {
    let (mut owner, writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
    connect(&mut pair, feed);
    pair.opener.open_channel(pair.opener.create_open_options(feed));
    for _ in 0..3 {
        pair.opener.now.monotonic += STALL_TIMEOUT;
        pair.opener.run_until_idle();
    }
    assert_eq!(find_close_reason(&pair.opener), Some(CloseReason::TimedOut));
    assert_eq!(pair.opener.engine.get_channel_count(), 1, "the finished channel stays");
    assert_eq!(pair.opener.engine.get_next_timeout(), None);
}

#[test]
fn refused_uploader_keeps_its_posts_and_goes_on_reading() {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
    let expected = Refusal::new(tangle_sync::RefusalCode::IdentityStorage, "quota", Duration::from_secs(3));
    let refusal = expected.clone();
    pair.acceptor.admission = Box::new(move |_, _| Err(refusal.clone()));
    let channel = connect(&mut pair, feed);
    let shared_count = get_count(&pair.opener, feed);
    writer.publish(&mut pair.opener, feed, 2);
    pair.run_until_idle();
    owner.publish(&mut pair.acceptor, feed, 5);
    pair.run_until_idle();

    let is_expected =
        |event: &EngineEvent| matches!(event, EngineEvent::Refused { refusal, .. } if *refusal == expected);
    assert!(pair.opener.events.iter().any(is_expected));
    assert!(!pair.opener.engine.is_delivered(channel));
    assert_eq!(get_count(&pair.acceptor, feed), shared_count + 5);
    assert_eq!(get_count(&pair.opener, feed), shared_count + 7);
}

#[test]
fn a_backlog_waits_for_a_busy_store_on_one_channel() {
    let mut owner = Person::new(1);
    let options = StoreOptions { max_pending_bytes: 10_000, ..StoreOptions::for_device() };
    let open_store = |options| Store::open(Arc::new(MemoryDisk::new()), options).unwrap();
    let mut pair = Pair::new(open_store(options), open_store(StoreOptions::for_relay()), [7; 32]);
    let feed = owner.create_feed(&mut pair.acceptor);
    owner.publish(&mut pair.acceptor, feed, 2000);
    pair.acceptor.is_home = true;
    connect(&mut pair, feed);
    assert_eq!(pair.opener.engine.get_store().count_missing_bodies(&feed).unwrap(), 0);
    assert_eq!(find_close_reason(&pair.opener), None);
    assert_converged(&mut pair, feed);
}
