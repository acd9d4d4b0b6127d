//! Feeds of post format 2.

use tangle_core::{PageFilter, PostFormat, PostId, TangleId};
use tangle_sync::pair::{CONNECTION, End, Pair};
use tangle_sync::*;

use crate::support::*;

/// Returns ends of which only the acceptor, a home, has a feed with `post_count` posts, and a grant after the first.
fn create_feed(owner: &mut Person, writer: &mut Person, post_count: usize) -> (Pair, TangleId) {
    let mut pair = create_pair();
    let feed = owner.create_feed_in_format(&mut pair.acceptor, PostFormat::V2);
    owner.publish(&mut pair.acceptor, feed, post_count / 2);
    owner.grant(&mut pair.acceptor, feed, writer);
    writer.publish(&mut pair.acceptor, feed, post_count / 2);
    pair.acceptor.is_home = true;
    (pair, feed)
}

fn list_newest_posts(end: &mut End, feed: TangleId) -> Vec<PostId> {
    let graph = get_graph(end, feed);
    graph.list_page_before(None, 50, PageFilter::Content).into_iter().map(|index| graph.get_id(index)).collect()
}

fn open_paged_channel(pair: &mut Pair, feed: TangleId, resumption: Option<Resumption>) -> ChannelId {
    let (options, pages) = (pair.opener.create_open_options(feed), PageOptions { is_large: true, resumption });
    pair.opener.engine.open_paged_channel(&mut pair.opener.io, CONNECTION, options, pages)
}

/// Delivers all of the opener's frames, and one of the home's.
fn receive_one_frame(pair: &mut Pair) {
    std::mem::take(&mut pair.opener.io.frames).into_iter().for_each(|frame| pair.acceptor.receive_frame(frame));
    pair.acceptor.run_until_idle();
    pair.opener.receive_frame(pair.acceptor.io.frames.remove(0));
    pair.opener.run_until_idle();
}

/// Delivers the home's frames one by one until the opener has the newest page.
fn receive_newest_page(pair: &mut Pair, feed: TangleId) {
    let channel = open_paged_channel(pair, feed, None);
    while !pair.opener.engine.has_newest_page(channel) {
        receive_one_frame(pair);
    }
}

#[test]
fn the_newest_page_costs_the_same_for_any_history_and_the_rest_follows() {
    let measure_page_bytes = |post_count| {
        let (mut pair, feed) = create_feed(&mut Person::new(1), &mut Person::new(2), post_count);
        receive_newest_page(&mut pair, feed);
        assert_eq!(list_newest_posts(&mut pair.opener, feed), list_newest_posts(&mut pair.acceptor, feed));
        assert!(!pair.opener.engine.get_store().may_lack_bodies(&feed));
        assert_eq!((get_graph(&mut pair.opener, feed).get_content_count(), find_last_status(&pair.opener)), (50, None));
        let page_bytes = get_received_bytes(&pair.opener);
        pair.run_until_idle();
        assert_converged(&mut pair, feed);
        assert!(find_last_status(&pair.opener).is_some());
        page_bytes
    };
    let (short_bytes, long_bytes) = (measure_page_bytes(1200), measure_page_bytes(12_000));
    assert!(short_bytes.abs_diff(long_bytes) < 200 && long_bytes < 20_000, "{short_bytes} and {long_bytes} bytes");
}

#[test]
fn a_download_that_ends_after_the_page_continues_and_repeats_at_most_the_page() {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_feed(&mut owner, &mut writer, 2400);
    receive_newest_page(&mut pair, feed);
    disconnect(&mut pair);
    let missing_count = get_count(&pair.acceptor, feed) - get_count(&pair.opener, feed);
    owner.publish(&mut pair.opener, feed, 3);
    connect(&mut pair, feed);
    assert_converged(&mut pair, feed);
    assert!(get_received_post_count(&pair.opener) <= u64::from(missing_count) + 51);
}

#[test]
fn one_author_does_not_displace_the_others_from_the_page() {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_feed(&mut owner, &mut writer, 400);
    let expected = owner.publish(&mut pair.acceptor, feed, 25);
    writer.publish(&mut pair.acceptor, feed, 100);
    receive_newest_page(&mut pair, feed);
    let graph = get_graph(&mut pair.opener, feed);
    assert!(expected.iter().all(|post| graph.contains(&post.id())) && graph.get_content_count() == 75);
}

#[test]
fn a_live_post_overtakes_the_backlog() {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_feed(&mut owner, &mut writer, 12_000);
    receive_newest_page(&mut pair, feed);
    let live_id = owner.publish(&mut pair.acceptor, feed, 1)[0].id();
    while pair.opener.engine.get_store_mut().read_graph(&feed, |graph| graph.get_index(&live_id).is_none()).unwrap() {
        receive_one_frame(&mut pair);
    }
    assert!(get_count(&pair.opener, feed) < 6000);
    pair.run_until_idle();
    assert_converged(&mut pair, feed);
}

#[test]
fn an_interrupted_download_resumes_without_a_reconciliation_and_is_then_compared() {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_feed(&mut owner, &mut writer, 6000);
    receive_newest_page(&mut pair, feed);
    let mut positions = Vec::new();
    while positions.last().is_none_or(|position: &BacklogPosition| position.entries.count < 3000) {
        receive_one_frame(&mut pair);
        while let Some((_, event)) = pair.opener.engine.poll_page_event() {
            positions.extend(if let PageEvent::Advanced { position, .. } = event { Some(position) } else { None });
        }
    }
    disconnect(&mut pair);
    let (position, own_index) = (positions[positions.len() - 1], get_count(&pair.opener, feed));
    let own_id = owner.publish(&mut pair.opener, feed, 1)[0].id();
    open_paged_channel(&mut pair, feed, Some(Resumption { position, upload_indexes: vec![own_index] }));
    pair.run_until_idle();
    let is_reconciliation = |frame| match Frame::decode(CONNECTION, frame) {
        Ok(Frame::Channel { body, .. }) => matches!(ChannelMessage::decode(&body), Ok(ChannelMessage::Reconcile(_))),
        _ => false,
    };
    assert!(!pair.opener.received.iter().any(is_reconciliation));
    assert!(get_received_post_count(&pair.opener) < 3100 && get_graph(&mut pair.acceptor, feed).contains(&own_id));
    assert_eq!((find_last_status(&pair.opener), find_close_reason(&pair.opener)), (None, Some(CloseReason::Resync)));
    open_paged_channel(&mut pair, feed, None);
    pair.run_until_idle();
    assert_converged(&mut pair, feed);
    assert!(find_last_status(&pair.opener).is_some());
}

#[test]
fn a_position_that_overstates_the_log_loses_no_post() {
    let (mut pair, feed) = create_feed(&mut Person::new(1), &mut Person::new(2), 400);
    receive_newest_page(&mut pair, feed);
    disconnect(&mut pair);
    let digest = get_graph(&mut pair.acceptor, feed).get_content_digest(300).unwrap();
    let prefix = message::PrefixDigest { count: 300, digest };
    let position = BacklogPosition { entries: prefix, controls: prefix };
    for resumption in [Some(Resumption { position, upload_indexes: Vec::new() }), None] {
        assert_eq!(find_last_status(&pair.opener), None);
        open_paged_channel(&mut pair, feed, resumption);
        pair.run_until_idle();
    }
    assert_converged(&mut pair, feed);
}

#[test]
fn a_peer_without_the_feature_gets_no_post_and_a_reason() {
    let (mut pair, feed) = create_feed(&mut Person::new(1), &mut Person::new(2), 4);
    let channel = pair.opener.open_channel(pair.opener.create_open_options(feed));
    let Ok(Frame::Channel { body, .. }) = Frame::decode(CONNECTION, &pair.opener.io.frames.remove(0)) else { panic!() };
    let Ok(ChannelMessage::Open(open)) = ChannelMessage::decode(&body) else { panic!() };
    let open = Open { features: open.features.difference(Features::POST_FORMAT_2), ..open };
    send_channel_message(&mut pair.opener.io, channel, &ChannelMessage::Open(open));
    pair.acceptor.receive_frame(pair.opener.io.frames.remove(0));
    pair.acceptor.run_until_idle();
    // A gateway does not pass that message on.
    pair.acceptor.io.frames.retain(|frame| match Frame::decode(CONNECTION, frame) {
        Ok(Frame::Channel { body, .. }) => !matches!(ChannelMessage::decode(&body), Ok(ChannelMessage::Admitted(_))),
        _ => true,
    });
    pair.run_until_idle();
    assert_eq!(get_count(&pair.opener, feed), 0);
    assert_eq!(find_last_status(&pair.opener), Some(SyncStatus { access: Access::None, is_current: true }));
    let is_refusal = |event: &EngineEvent| matches!(event, EngineEvent::Refused { refusal, .. } if refusal.code == RefusalCode::UnsupportedFormat);
    assert!(pair.opener.events.iter().any(is_refusal));
}
