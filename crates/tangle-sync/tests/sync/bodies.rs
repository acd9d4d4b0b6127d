//! Posts that arrive without their bodies.

use tangle_core::{TangleId, VerifiedPost};
use tangle_store::StoreEvent;
use tangle_sync::limits::NEWEST_FULL_POSTS;
use tangle_sync::pair::{CONNECTION, End};
use tangle_sync::{ChannelMessage, EngineEvent, Frame, Readiness, send_channel_message};

use crate::support::*;

fn count_missing(end: &End, feed: TangleId) -> u32 {
    end.engine.get_store().count_missing_bodies(&feed).unwrap()
}

fn insert_headers(end: &mut End, feed: TangleId, posts: &[VerifiedPost]) {
    insert_posts(end, feed, posts.iter().map(VerifiedPost::without_body).collect());
}

#[test]
fn a_first_sync_brings_headers_and_then_bodies_newest_first() {
    let (mut pair, mut owner) = (create_pair(), Person::new(1));
    let feed = owner.create_feed(&mut pair.acceptor);
    owner.publish(&mut pair.acceptor, feed, 3000);
    (pair.acceptor.is_home, pair.acceptor.peer) = (true, owner.to_reader());
    pair.opener.open_channel(pair.opener.create_open_options(feed));
    pair.run_round_trip();
    assert_converged(&mut pair, feed);
    assert_eq!(count_missing(&pair.opener, feed), 3000 - NEWEST_FULL_POSTS);
    assert!(get_received_bytes(&pair.opener) < 3000 * 115);
    assert_eq!(find_last_status(&pair.opener), None);

    pair.run_until_idle();
    assert_eq!(count_missing(&pair.opener, feed), 0);
    assert!(find_last_status(&pair.opener).unwrap().is_current);
    let first_indexes = pair.opener.events.iter().filter_map(|event| match event {
        EngineEvent::Store(StoreEvent::BodiesCommitted { indexes, .. }) => Some(indexes[0]),
        _ => None,
    });
    assert!(first_indexes.rev().is_sorted());
    assert!(get_received_bytes(&pair.opener) + get_received_bytes(&pair.acceptor) < 3000 * 320);
}

#[test]
fn either_end_fetches_its_missing_bodies_before_the_channel_is_delivered_and_synced() {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
    let (uploads, downloads) =
        (writer.publish(&mut pair.opener, feed, 500), owner.publish(&mut pair.acceptor, feed, 9));
    insert_headers(&mut pair.acceptor, feed, &uploads);
    insert_headers(&mut pair.opener, feed, &downloads);
    let channel = pair.opener.open_channel(pair.opener.create_open_options(feed));
    while pair.run_round_trip() {
        assert!(!pair.opener.engine.is_delivered(channel) || count_missing(&pair.acceptor, feed) == 0);
        assert!(find_last_status(&pair.opener).is_none() || count_missing(&pair.opener, feed) == 0);
    }
    assert!(pair.opener.engine.is_delivered(channel) && find_last_status(&pair.opener).is_some());
}

#[test]
fn a_body_that_neither_end_has_blocks_nothing_and_is_passed_on_when_it_appears() {
    for is_home in [false, true] {
        let (mut owner, writer) = (Person::new(1), Person::new(2));
        let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
        let (mut elsewhere, _) = create_shared_feed(&mut Person::new(1), &writer, 1);
        let posts = owner.publish(&mut elsewhere.acceptor, feed, 1);
        insert_headers(&mut pair.acceptor, feed, &posts);
        (pair.acceptor.is_home, pair.acceptor.peer) = (is_home, writer.to_reader());
        let channel = connect(&mut pair, feed);
        assert!(pair.opener.engine.is_delivered(channel) && find_last_status(&pair.opener).unwrap().is_current);
        assert_eq!(count_missing(&pair.opener, feed), 1);

        let body = (get_count(&pair.acceptor, feed) - 1, posts[0].body().bytes_or_empty().clone());
        pair.acceptor.engine.get_store_mut().put_bodies(&feed, vec![body]).unwrap();
        pair.run_until_idle();
        assert_eq!(count_missing(&pair.opener, feed), 0);
    }
}

/// ```text
/// grant ── before ── revoke ── after
/// ```
#[test]
fn bodies_are_served_only_to_those_who_may_read_their_posts() {
    let (mut owner, member, stranger) = (Person::new(1), Person::new(2), Person::new(3));
    let (mut pair, feed) = create_shared_feed(&mut owner, &member, 1);
    let before = owner.publish(&mut pair.acceptor, feed, 1).remove(0);
    owner.revoke(&mut pair.acceptor, feed, &member);
    let after = owner.publish(&mut pair.acceptor, feed, 1).remove(0);
    for (reader, expected) in [(&owner, [200, 200]), (&member, [0, 200]), (&stranger, [0, 0])] {
        pair.acceptor.peer = reader.to_reader();
        let channel = connect(&mut pair, feed);
        let request = ChannelMessage::FetchBodies(vec![after.id().get_prefix(), before.id().get_prefix()]);
        send_channel_message(&mut pair.opener.io, channel, &request);
        pair.acceptor.receive_frame(pair.opener.io.frames.pop().unwrap());
        pair.acceptor.run_until_idle();
        let Ok(Frame::Channel { body, .. }) = Frame::decode(CONNECTION, &pair.acceptor.io.frames[0]) else { panic!() };
        let Ok(ChannelMessage::Bodies(bodies)) = ChannelMessage::decode(&body) else { panic!() };
        assert_eq!(Vec::from_iter(bodies.iter().map(|body| body.len())), expected);
        disconnect(&mut pair);
    }
}

#[test]
fn a_body_that_a_starting_relay_withholds_delays_currentness_and_arrives_after_the_release() {
    for (readiness, is_current) in [(Readiness::Current, true), (Readiness::Stale, false)] {
        let (mut owner, reader) = (Person::new(1), Person::new(2));
        let (mut pair, feed) = create_shared_feed(&mut owner, &reader, 1);
        (pair.acceptor.is_home, pair.acceptor.peer, pair.acceptor.readiness) = (true, reader.to_reader(), readiness);
        pair.acceptor.engine.start_withholding();
        let posts = owner.publish(&mut pair.acceptor, feed, 1);
        insert_headers(&mut pair.opener, feed, &posts);
        connect(&mut pair, feed);
        assert_eq!(count_missing(&pair.opener, feed), 1);
        assert_eq!(find_last_status(&pair.opener).map(|status| status.is_current), (!is_current).then_some(false));

        pair.acceptor.engine.release_tangle(&mut pair.acceptor.io, &feed);
        pair.run_until_idle();
        assert_eq!(count_missing(&pair.opener, feed), 0);
        assert_eq!(find_last_status(&pair.opener).unwrap().is_current, is_current);
    }
}
