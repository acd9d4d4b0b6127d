//! A home's live posts to a gateway.

use tangle_core::{TangleId, decode_posts};
use tangle_sync::limits::MAX_CONCURRENT_REFILLS;
use tangle_sync::pair::{CONNECTION, Pair};
use tangle_sync::{ChannelMessage, CloseReason, EngineEvent, Frame, Readiness};

use crate::support::*;

/// Returns the origin and post count of each broadcast that the opener received.
fn list_broadcasts(pair: &Pair) -> Vec<(Option<u64>, usize)> {
    let frames = pair.opener.received.iter().map(|frame| Frame::decode(CONNECTION, frame).unwrap());
    let summarize = |frame| {
        let Frame::Broadcast { origin, body, .. } = frame else { return None };
        let Ok(ChannelMessage::BroadcastPosts(data)) = ChannelMessage::decode(&body) else { panic!("not posts") };
        Some((origin, decode_posts(body.slice_ref(data)).unwrap().len()))
    };
    frames.filter_map(summarize).collect()
}

fn create_home(owner: &mut Person, member: &Person) -> (Pair, TangleId) {
    let (mut pair, feed) = create_shared_feed(owner, member, 1);
    pair.acceptor.is_home = true;
    pair.acceptor.peer = member.to_reader();
    (pair, feed)
}

#[test]
fn channels_on_one_connection_share_one_broadcast() {
    let (mut owner, member) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_home(&mut owner, &member);
    for _ in 0..10 {
        connect(&mut pair, feed);
    }
    owner.publish(&mut pair.acceptor, feed, 3);
    pair.run_until_idle();
    assert_eq!(list_broadcasts(&pair), [(None, 3)]);
    assert_eq!(get_received_post_count(&pair.opener), 0);
}

#[test]
fn an_idle_channel_is_listed_and_can_still_upload() {
    let (mut owner, mut member) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_home(&mut owner, &member);
    owner.publish(&mut pair.acceptor, feed, 2000);
    let channel = connect(&mut pair, feed);
    let accepted = tangle_sync::ChannelId { is_opener: false, ..channel };
    assert_eq!(pair.acceptor.engine.list_channels(&feed), [accepted]);
    assert_eq!((pair.acceptor.engine.get_tangle(accepted), pair.acceptor.engine.get_channel_count()), (Some(feed), 1));
    member.publish(&mut pair.opener, feed, 2000);
    pair.run_until_idle();
    assert_converged(&mut pair, feed);
    assert!(pair.opener.engine.is_delivered(channel));
}

#[test]
fn uploader_is_not_sent_its_own_posts() {
    let (mut owner, mut member) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_home(&mut owner, &member);
    let uploader = connect(&mut pair, feed);
    member.publish(&mut pair.opener, feed, 1);
    pair.run_until_idle();
    assert_eq!(list_broadcasts(&pair), []);

    connect(&mut pair, feed);
    member.publish(&mut pair.opener, feed, 2);
    pair.run_until_idle();
    assert_eq!(list_broadcasts(&pair), [(Some(uploader.number), 2)]);
}

#[test]
fn revocation_closes_the_channel_before_any_broadcast() {
    let (mut owner, member) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_home(&mut owner, &member);
    connect(&mut pair, feed);
    owner.revoke(&mut pair.acceptor, feed, &member);
    owner.publish(&mut pair.acceptor, feed, 1);
    pair.run_until_idle();
    assert_eq!(find_close_reason(&pair.opener), Some(CloseReason::Resync));
    assert_eq!(list_broadcasts(&pair), []);
}

#[test]
fn a_revocation_closes_exactly_its_members_channels_wherever_they_are_in_the_group() {
    const CHANNEL_COUNT: u32 = 5;
    // Each bit says whether one channel is the revoked member's.
    for (member_bits, closed_index) in (0..1 << CHANNEL_COUNT).zip((0..CHANNEL_COUNT).cycle()) {
        let (mut owner, member) = (Person::new(1), Person::new(2));
        let (mut pair, feed) = create_home(&mut owner, &member);
        let (mut channels, mut expected_numbers) = (Vec::new(), Vec::new());
        for index in 0..CHANNEL_COUNT {
            let is_member = member_bits >> index & 1 == 1;
            pair.acceptor.peer = if is_member { member.to_reader() } else { owner.to_reader() };
            let channel = connect(&mut pair, feed);
            channels.push(channel);
            expected_numbers.extend((!is_member && index != closed_index).then_some(channel.number));
        }
        pair.opener.engine.close_channel(&mut pair.opener.io, channels[closed_index as usize], CloseReason::Finished);
        pair.run_until_idle();
        pair.opener.received.clear();
        owner.revoke(&mut pair.acceptor, feed, &member);
        pair.run_until_idle();
        let mut numbers = Vec::from_iter(pair.acceptor.engine.list_channels(&feed).iter().map(|id| id.number));
        numbers.sort_unstable();
        assert_eq!(numbers, expected_numbers, "member_bits {member_bits:b}");
        let is_broadcast = |frame| matches!(Frame::decode(CONNECTION, frame), Ok(Frame::Broadcast { .. }));
        assert!(pair.opener.received.iter().map(is_broadcast).is_sorted(), "a broadcast preceded a `Close`");
    }
}

#[test]
fn one_follower_at_a_time_refills_a_stale_relay() {
    let (mut pair, mut owner) = (create_pair(), Person::new(1));
    (pair.acceptor.is_home, pair.acceptor.readiness) = (true, Readiness::Stale);
    let feeds: Vec<_> = (0..3 * MAX_CONCURRENT_REFILLS).map(|_| owner.create_feed(&mut pair.opener)).collect();
    for &feed in feeds.iter().cycle().take(5 * feeds.len()) {
        pair.opener.open_channel(pair.opener.create_open_options(feed));
    }
    pair.run_round_trip();
    pair.run_round_trip();
    assert_eq!(pair.acceptor.engine.get_store().list_tangles().len(), MAX_CONCURRENT_REFILLS);

    pair.run_until_idle();
    feeds.iter().for_each(|&feed| assert_converged(&mut pair, feed));
    let expected_count: u32 = feeds.iter().map(|&feed| get_count(&pair.opener, feed)).sum();
    assert_eq!(get_received_post_count(&pair.acceptor), u64::from(expected_count));
    let synced_count = pair.opener.events.iter().filter(|event| matches!(event, EngineEvent::Synced { .. })).count();
    assert_eq!(synced_count, 5 * feeds.len());
}

#[test]
fn a_member_who_was_removed_while_offline_is_not_served_from_the_cache_of_readers() {
    let (mut owner, member) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_home(&mut owner, &member);
    connect(&mut pair, feed);
    disconnect(&mut pair);
    owner.revoke(&mut pair.acceptor, feed, &member);
    owner.publish(&mut pair.acceptor, feed, 1);
    pair.run_until_idle();
    connect(&mut pair, feed);
    assert_eq!(find_last_status(&pair.opener).unwrap().access, tangle_sync::Access::Removed);
    assert_eq!(get_count(&pair.opener, feed), get_count(&pair.acceptor, feed) - 1);
}
