//! What a sync between honest peers sends.

use std::time::Duration;

use tangle_sync::limits::{MAX_FIRST_WINDOW_BYTES, SEND_BUDGET_POSTS, SEND_QUEUE_BYTES};
use tangle_sync::{
    AcceptOptions, Access, ChannelId, ChannelMessage, ConnectionId, Frame, Open, OpenOptions, Reader, Readiness,
    SyncStatus,
};

use crate::support::*;

const CURRENT: SyncStatus = SyncStatus { access: Access::Full, is_current: true };

#[test]
fn unchanged_feeds_cost_one_round_trip_and_64_bytes_each() {
    let (mut pair, mut owner) = (create_pair(), Person::new(1));
    let feeds: Vec<_> = (0..2000).map(|_| owner.create_feed(&mut pair.acceptor)).collect();
    for is_first_sync in [true, false] {
        disconnect(&mut pair);
        for &feed in &feeds {
            pair.opener.open_channel(OpenOptions { batch_size: feeds.len(), ..pair.opener.create_open_options(feed) });
        }
        assert_eq!(pair.run_until_idle(), 1, "is_first_sync = {is_first_sync}");
    }
    let length_prefix_bytes = pair.opener.received.len() + pair.acceptor.received.len();
    let total_bytes = get_received_bytes(&pair.opener) + get_received_bytes(&pair.acceptor) + length_prefix_bytes;
    assert!(total_bytes <= 64 * feeds.len(), "total_bytes = {total_bytes}");
}

#[test]
fn missed_and_unconfirmed_posts_cross_in_the_first_round_trip() {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 10);
    let first_unconfirmed_index = Some(get_count(&pair.opener, feed));
    writer.publish(&mut pair.opener, feed, 20);
    owner.publish(&mut pair.acceptor, feed, 1000);

    let options = OpenOptions { first_unconfirmed_index, batch_size: 30, ..pair.opener.create_open_options(feed) };
    let channel = pair.opener.open_channel(options);
    pair.run_round_trip();

    assert_converged(&mut pair, feed);
    assert_eq!(find_last_status(&pair.opener), Some(CURRENT));
    assert!(pair.opener.engine.is_delivered(channel));
    pair.run_until_idle();
    assert_eq!((get_received_post_count(&pair.opener), get_received_post_count(&pair.acceptor)), (1000, 20));
}

#[test]
fn diverged_peers_reconcile_and_send_each_post_once() {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 300);
    writer.publish(&mut pair.opener, feed, 70);
    owner.publish(&mut pair.acceptor, feed, 50);
    connect(&mut pair, feed);

    assert_converged(&mut pair, feed);
    assert_eq!((get_received_post_count(&pair.opener), get_received_post_count(&pair.acceptor)), (50, 70));
    assert_eq!(find_last_status(&pair.acceptor), Some(CURRENT));
}

#[test]
fn wiped_acceptor_is_refilled_despite_a_wrong_unconfirmed_index() {
    let (mut pair, mut owner) = (create_pair(), Person::new(1));
    let feed = owner.create_feed(&mut pair.opener);
    owner.publish(&mut pair.opener, feed, 3000);
    pair.opener
        .open_channel(OpenOptions { first_unconfirmed_index: Some(1000), ..pair.opener.create_open_options(feed) });
    pair.run_until_idle();
    assert_converged(&mut pair, feed);
}

#[test]
fn live_posts_flow_both_ways_without_an_echo() {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
    connect(&mut pair, feed);
    for _ in 0..5 {
        writer.publish(&mut pair.opener, feed, 1);
        owner.publish(&mut pair.acceptor, feed, 2);
        pair.run_until_idle();
    }
    assert_converged(&mut pair, feed);
    assert_eq!((get_received_post_count(&pair.opener), get_received_post_count(&pair.acceptor)), (10, 5));
}

#[test]
fn backlog_respects_the_window_and_resumes_after_a_disconnect() {
    let (mut owner, writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
    owner.publish(&mut pair.acceptor, feed, 12_000);
    pair.opener.open_channel(pair.opener.create_open_options(feed));
    pair.run_round_trip();
    let first_count = get_received_post_count(&pair.opener);
    assert!(get_received_bytes(&pair.opener) as u64 <= MAX_FIRST_WINDOW_BYTES * 17 / 16);
    assert_eq!(find_last_status(&pair.opener), None);

    disconnect(&mut pair);
    connect(&mut pair, feed);
    assert_converged(&mut pair, feed);
    assert_eq!(first_count + get_received_post_count(&pair.opener), 12_000);
}

#[test]
fn full_send_queue_defers_posts_without_losing_them() {
    let (mut owner, writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
    connect(&mut pair, feed);
    pair.acceptor.io.backlog_bytes = SEND_QUEUE_BYTES;
    owner.publish(&mut pair.acceptor, feed, 100);
    assert!(pair.acceptor.io.frames.is_empty());

    pair.acceptor.io.backlog_bytes = 0;
    pair.run_until_idle();
    assert_converged(&mut pair, feed);
}

#[test]
fn acceptor_claims_to_be_current_only_when_it_is() {
    let (mut owner, writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
    owner.publish(&mut pair.acceptor, feed, 3);
    pair.acceptor.readiness = Readiness::Syncing;
    connect(&mut pair, feed);
    assert!(pair.opener.received.is_empty());

    let channel = pair.acceptor.engine.list_channels(&feed)[0];
    let steps = [(Readiness::Unconfirmed, None), (Readiness::Stale, Some(false)), (Readiness::Current, Some(true))];
    for (readiness, is_current) in steps {
        pair.acceptor.engine.raise_readiness(&mut pair.acceptor.io, channel, readiness);
        pair.run_until_idle();
        assert_converged(&mut pair, feed);
        assert_eq!(find_last_status(&pair.opener), is_current.map(|is_current| SyncStatus { is_current, ..CURRENT }));
    }
}

#[test]
fn backlog_with_one_post_from_each_of_many_keys_takes_at_most_110_bytes_a_post() {
    let (mut owner, mut writers) = (Person::new(1), Vec::from_iter((2..102).map(Person::new)));
    let mut pair = create_pair();
    let feed = owner.create_feed(&mut pair.acceptor);
    for writer in &mut writers {
        owner.grant(&mut pair.acceptor, feed, writer);
        writer.publish(&mut pair.acceptor, feed, 1);
    }
    connect(&mut pair, feed);
    for (is_upload, is_unconfirmed) in [(false, false), (true, false), (true, true)] {
        disconnect(&mut pair);
        let first_unconfirmed_index = is_unconfirmed.then(|| get_count(&pair.opener, feed));
        let sender = if is_upload { &mut pair.opener } else { &mut pair.acceptor };
        writers.iter_mut().for_each(|writer| drop(writer.publish(sender, feed, 1)));
        pair.opener.open_channel(OpenOptions { first_unconfirmed_index, ..pair.opener.create_open_options(feed) });
        pair.run_until_idle();
        assert_converged(&mut pair, feed);
        let byte_count = get_received_bytes(if is_upload { &pair.acceptor } else { &pair.opener });
        assert!(byte_count <= writers.len() * (200 + 110), "{is_upload}, {is_unconfirmed}: {byte_count} bytes");
    }
}

#[test]
fn a_send_budget_bounds_each_flush_and_reaches_every_connection() {
    const CONNECTION_COUNT: u64 = 20;
    const POST_COUNT: u64 = 3000;
    let (mut pair, mut owner) = (create_pair(), Person::new(1));
    let feed = owner.create_feed(&mut pair.acceptor);
    owner.publish(&mut pair.acceptor, feed, POST_COUNT as usize);
    pair.opener.open_channel(pair.opener.create_open_options(feed));
    let frame = Frame::decode(ConnectionId(0), &pair.opener.io.frames[0]).unwrap();
    let Frame::Channel { body, .. } = frame else { panic!("{frame:?}") };
    let Ok(ChannelMessage::Open(open)) = ChannelMessage::decode(&body) else { panic!("{body:?}") };
    let (open, end) = (Open { window_log2: 22, ..open }, &mut pair.acceptor);
    let connections = (0..CONNECTION_COUNT).map(ConnectionId);
    for connection in connections.clone() {
        let (reader, salt, readiness) = (Reader::Relay, end.salt, Readiness::Current);
        let options = AcceptOptions { tangle: feed, reader, salt, gateway_features: None, readiness };
        assert!(end.engine.accept_channel(
            &mut end.io,
            ChannelId { connection, is_opener: false, number: 0 },
            &open,
            options
        ));
    }
    let mut sent_counts = vec![0];
    for flush_count in 1.. {
        end.engine.renew_send_budget();
        end.engine.flush(end.now, &mut end.io);
        let previous_total: u64 = sent_counts.iter().sum();
        sent_counts = connections.clone().map(|connection| end.engine.get_statistics(connection).posts_sent).collect();
        let post_count = sent_counts.iter().sum::<u64>() - previous_total;
        assert!(post_count <= 2 * SEND_BUDGET_POSTS, "flush {flush_count} sent {post_count} posts");
        assert!(flush_count < CONNECTION_COUNT || !sent_counts.contains(&0), "{sent_counts:?}");
        if end.engine.get_next_timeout() != Some(Duration::ZERO) {
            break;
        }
    }
    assert!(sent_counts.iter().all(|count| *count > POST_COUNT), "{sent_counts:?}");
}
