//! The order of several feeds' downloads on one connection.

use std::time::Duration;

use tangle_core::{PostFormat, TangleId};
use tangle_sync::pair::{CONNECTION, Pair};
use tangle_sync::*;

use crate::support::*;

const POST_COUNT: usize = 4000;

fn create_feeds(formats: [PostFormat; 3]) -> (Pair, [TangleId; 3]) {
    let mut pair = create_pair();
    let mut seeds = 1..;
    let feeds = formats.map(|format| {
        let mut owner = Person::new(seeds.next().unwrap());
        let feed = owner.create_feed_in_format(&mut pair.acceptor, format);
        owner.publish(&mut pair.acceptor, feed, POST_COUNT);
        feed
    });
    pair.acceptor.is_home = true;
    (pair, feeds)
}

/// Opens all feeds with the smallest first window, and the first in the foreground.
fn open_feeds(pair: &mut Pair, feeds: [TangleId; 3]) {
    pair.opener.engine.set_foreground(feeds[0]);
    for feed in feeds {
        let channel =
            pair.opener.open_channel(OpenOptions { batch_size: 2048, ..pair.opener.create_open_options(feed) });
        pair.opener.engine.order_download(channel);
    }
}

#[test]
fn backlogs_in_log_order_wait_for_that_of_the_open_feed() {
    let (mut pair, feeds) = create_feeds([PostFormat::V1; 3]);
    open_feeds(&mut pair, feeds);
    pair.run_round_trip();
    let first_counts = feeds.map(|feed| get_count(&pair.opener, feed));
    while get_count(&pair.opener, feeds[0]) < get_count(&pair.acceptor, feeds[0]) {
        assert_eq!(feeds.map(|feed| get_count(&pair.opener, feed))[1..], first_counts[1..]);
        assert!(pair.run_round_trip());
    }
    pair.run_until_idle();
    feeds.into_iter().for_each(|feed| assert_converged(&mut pair, feed));
}

#[test]
fn waiting_backlogs_take_turns_and_stop_waiting_for_a_stalled_one() {
    let (mut pair, feeds) = create_feeds([PostFormat::V1; 3]);
    open_feeds(&mut pair, feeds);
    pair.run_round_trip();
    pair.opener.io.frames.clear();
    let mut advance_time = |milliseconds| {
        let previous_counts = feeds.map(|feed| get_count(&pair.opener, feed));
        pair.opener.now.monotonic += Duration::from_millis(milliseconds);
        pair.run_until_idle();
        (0..3).filter(|&index| get_count(&pair.opener, feeds[index]) > previous_counts[index]).count()
    };
    assert_eq!([50, 50, 100, 800].map(&mut advance_time), [0, 1, 1, 2]);
    feeds[1..].iter().for_each(|&feed| assert_converged(&mut pair, feed));
}

#[test]
fn paged_backlogs_do_not_use_the_first_windows() {
    let (mut pair, feeds) = create_feeds([PostFormat::V2; 3]);
    for feed in feeds {
        let (options, pages) =
            (pair.opener.create_open_options(feed), PageOptions { is_large: true, resumption: None });
        pair.opener.engine.open_paged_channel(&mut pair.opener.io, CONNECTION, options, pages);
    }
    pair.run_round_trip();
    let page_bytes = get_received_bytes(&pair.opener);
    pair.run_round_trip();
    let backlog_bytes = get_received_bytes(&pair.opener) - page_bytes;
    assert!((1..60_000).contains(&backlog_bytes), "{backlog_bytes} bytes");
    pair.run_until_idle();
    feeds.into_iter().for_each(|feed| assert_converged(&mut pair, feed));
}
