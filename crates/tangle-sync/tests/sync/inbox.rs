//! Chunks that wait in a channel's inbox and are decoded by jobs, and messages that wait for a graph to load.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use tangle_core::{Post, TangleId, encode_posts};
use tangle_store::{MemoryDisk, Store, StoreEvent, StoreOptions};
use tangle_sync::limits::MAX_INLINE_CHUNKS;
use tangle_sync::pair::Pair;
use tangle_sync::{Access, ChannelId, ChannelMessage, CloseReason, EngineEvent, SyncStatus, send_channel_message};

use crate::support::*;

const POST_COUNT: usize = 2 * MAX_INLINE_CHUNKS;

/// Returns ends with an open channel, on which the opener has queued one frame for each of its new posts.
fn queue_single_posts() -> (Pair, TangleId, ChannelId) {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 1);
    let channel = connect(&mut pair, feed);
    let posts = writer.publish(&mut pair.opener, feed, POST_COUNT);
    pair.opener.io.frames.clear();
    for post in posts {
        let data = encode_posts(&[Post::from(post)]);
        send_channel_message(&mut pair.opener.io, channel, &ChannelMessage::Posts { is_last: true, data: &data });
    }
    pair.acceptor.events.clear();
    (pair, feed, channel)
}

#[test]
fn burst_of_frames_shares_one_admission_and_precedes_a_later_synced() {
    let (mut pair, feed, channel) = queue_single_posts();
    let status = SyncStatus { access: Access::Full, is_current: true };
    send_channel_message(&mut pair.opener.io, channel, &ChannelMessage::Synced(status));
    let counts = Rc::new(Cell::new((0, 0)));
    let shared_counts = counts.clone();
    pair.acceptor.admission = Box::new(move |_, upload| {
        shared_counts.update(|(upload_count, post_count)| (upload_count + 1, post_count + upload.posts.len()));
        Ok(())
    });
    pair.run_until_idle();

    assert_converged(&mut pair, feed);
    assert_eq!(counts.get(), (MAX_INLINE_CHUNKS + 1, POST_COUNT));
    let is_commit = |event: &EngineEvent| matches!(event, EngineEvent::Store(StoreEvent::Committed { .. }));
    let synced_index = pair.acceptor.events.iter().position(|event| matches!(event, EngineEvent::Synced { .. }));
    assert!(synced_index > pair.acceptor.events.iter().rposition(is_commit));
}

#[test]
fn malformed_chunk_in_the_inbox_closes_the_channel_without_synced() {
    let (mut pair, feed, channel) = queue_single_posts();
    send_channel_message(&mut pair.opener.io, channel, &ChannelMessage::Posts { is_last: true, data: &[1, 8] });
    let status = SyncStatus { access: Access::Full, is_current: true };
    send_channel_message(&mut pair.opener.io, channel, &ChannelMessage::Synced(status));
    pair.run_until_idle();
    assert!(matches!(find_close_reason(&pair.opener), Some(CloseReason::ProtocolViolation(_))));
    assert_eq!(find_last_status(&pair.acceptor), None);

    connect(&mut pair, feed);
    assert_converged(&mut pair, feed);
}

#[test]
fn job_of_a_closed_channel_stores_nothing_and_blocks_no_other_channel() {
    let (mut pair, feed, _) = queue_single_posts();
    let expected_count = get_count(&pair.acceptor, feed) + MAX_INLINE_CHUNKS as u32;
    std::mem::take(&mut pair.opener.io.frames).into_iter().for_each(|frame| pair.acceptor.receive_frame(frame));
    pair.acceptor.engine.flush(pair.acceptor.now, &mut pair.acceptor.io);
    disconnect(&mut pair);
    pair.acceptor.run_until_idle();
    assert_eq!(get_count(&pair.acceptor, feed), expected_count);

    connect(&mut pair, feed);
    assert_converged(&mut pair, feed);
}

#[test]
fn diverged_ends_converge_without_loading_a_graph_outside_a_job() {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let disks = [(); 2].map(|()| Arc::new(MemoryDisk::new()));
    let options = StoreOptions { max_inline_load_entries: 0, flush_interval_bytes: 1, ..StoreOptions::for_device() };
    let open_pair = || {
        let [opener, acceptor] = disks.clone().map(|disk| Store::open(disk, options.clone()).unwrap());
        Pair::new(opener, acceptor, [7; 32])
    };
    let mut pair = open_pair();
    let feed = owner.create_feed(&mut pair.acceptor);
    owner.grant(&mut pair.acceptor, feed, &writer);
    connect(&mut pair, feed);
    disconnect(&mut pair);
    owner.publish(&mut pair.acceptor, feed, 50);
    writer.publish(&mut pair.opener, feed, 60);

    let mut pair = open_pair();
    pair.opener.open_channel(pair.opener.create_open_options(feed));
    for (sender, receiver) in [(0, 1), (1, 0)] {
        let ends = [&mut pair.opener, &mut pair.acceptor];
        ends[sender].run_until_idle();
        std::mem::take(&mut ends[sender].io.frames).into_iter().for_each(|frame| ends[receiver].receive_frame(frame));
        assert!(!ends[receiver].engine.get_store().is_graph_open(&feed));
    }
    pair.run_until_idle();
    assert_converged(&mut pair, feed);
}

#[test]
fn an_upload_on_an_idle_proxied_channel_waits_for_the_evicted_graph() {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let evicting = StoreOptions { max_inline_load_entries: 0, max_graph_memory_bytes: 0, ..StoreOptions::for_relay() };
    let [opener, acceptor] = [StoreOptions::for_device(), evicting]
        .map(|options| Store::open(Arc::new(MemoryDisk::new()), options).unwrap());
    let mut pair = Pair::new(opener, acceptor, [7; 32]);
    (pair.acceptor.is_home, pair.acceptor.peer) = (true, writer.to_reader());
    let feed = owner.create_feed(&mut pair.acceptor);
    owner.grant(&mut pair.acceptor, feed, &writer);
    let channel = connect(&mut pair, feed);
    (0..8).for_each(|_| _ = owner.create_feed(&mut pair.acceptor));
    pair.run_until_idle();
    assert!(!pair.acceptor.engine.get_store().is_graph_open(&feed));
    writer.publish(&mut pair.opener, feed, 1);
    pair.run_until_idle();
    assert!(pair.opener.engine.is_delivered(channel));
    assert_converged(&mut pair, feed);
}
