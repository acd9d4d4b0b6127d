//! Held posts and rejections.

use tangle_core::{Header, Post, PostId, Verdict};
use tangle_store::{Source, Store, StoreEvent, StoreOptions};

use crate::support::*;

#[test]
fn held_posts_survive_a_restart_and_are_released_without_their_new_source() {
    // root <- 3 <- 4 <- 5, where 3 arrives last.
    let (disk, feed) = (create_disk(), Feed::new(1, 3, 10));
    let report = ingest_posts(&mut open_store(&disk), feed.id, [feed.get_posts(..3), feed.get_posts(4..)].concat());
    assert_eq!((report.held_count, report.missing), (2, vec![feed.posts[3].id()]));

    disk.crash(0);
    let mut store = open_store(&disk);
    assert_eq!((store.get_held_count(&feed.id).unwrap(), store.get_committed_log(&feed.id).len()), (2, 3));
    store.submit(feed.id, feed.get_posts(3..4), SOURCE).unwrap();
    let (events, last_sequence) = (store.run_until_idle().unwrap(), store.get_last_sequence());
    let expected = [(3..4, SOURCE, last_sequence - 2), (4..6, Source::NONE, last_sequence - 1)].map(
        |(range, source, first_sequence)| StoreEvent::Committed { tangle: feed.id, range, source, first_sequence },
    );
    assert_eq!(events[..2], expected);
    assert_eq!(store.get_statistics().held_bytes, 0);
    assert_eq!(read_all_posts(&mut open_store(&disk), feed.id), feed.get_posts(..));
}

#[test]
fn rejection_survives_a_restart_and_rejects_descendants() {
    let (disk, feed) = (create_disk(), Feed::new(1, 0, 0));
    let header = Header { role_proof: Some(feed.posts[1].id()), ..feed.build_header(vec![feed.id]) };
    let unauthorized = feed.sign_header(header, vec![]);
    let child = feed.sign_content(vec![unauthorized.id()], vec![]);
    let report =
        ingest_posts(&mut open_store(&disk), feed.id, [feed.get_posts(..), vec![unauthorized.into()]].concat());
    assert_eq!(report.rejected.len(), 1);

    let mut store = open_store(&disk);
    assert_eq!(ingest_posts(&mut store, feed.id, vec![child.clone().into()]).rejected[0].0, child.id());
    assert!(matches!(
        store.read_graph(&feed.id, |graph| graph.get_verdict(&child.id())).unwrap(),
        Some(Verdict::Rejected(_))
    ));
}

#[test]
fn held_limits_bound_storage_and_do_not_block_valid_posts() {
    let limits = [(100_000, usize::MAX), (usize::MAX, 100_000)];
    for (max_held_bytes_per_tangle, max_held_bytes) in limits {
        let options = StoreOptions { max_held_bytes_per_tangle, max_held_bytes, ..StoreOptions::for_relay() };
        let (feed, mut store) = (Feed::new(1, 5, 10), Store::open(create_disk(), options).unwrap());
        ingest_posts(&mut store, feed.id, feed.get_posts(..SETUP_COUNT));
        let mut refused_count = 0;
        for batch in 0..5 {
            let orphans = (0..20).map(|number| feed.sign_content(vec![PostId([batch; 32])], vec![number; 10_000]));
            let report = ingest_posts(&mut store, feed.id, orphans.map(Post::from).collect());
            assert_eq!(report.held_count + report.refused_count, 20);
            refused_count += report.refused_count;
        }
        assert!(refused_count >= 50 && store.get_statistics().held_bytes < 300_000);
        assert_eq!(ingest_posts(&mut store, feed.id, feed.get_posts(SETUP_COUNT..)).accepted_count, 5);
    }
}

#[test]
fn past_a_held_limit_new_posts_are_refused_and_accepted_ones_stay() {
    // root <- 3 <- 4 <- ... <- 62, where 3 arrives last.
    for (max_held_bytes_per_tangle, max_held_bytes) in [(300_000, usize::MAX), (usize::MAX, 100_000)] {
        let options = StoreOptions { max_held_bytes_per_tangle, max_held_bytes, ..StoreOptions::for_relay() };
        let (disk, feed) = (create_disk(), Feed::new(1, 60, 10_000));
        let mut store = Store::open(disk.clone(), options.clone()).unwrap();
        let first = ingest_posts(&mut store, feed.id, [feed.get_posts(..3), feed.get_posts(4..24)].concat());
        let second = ingest_posts(&mut store, feed.id, feed.get_posts(24..));
        assert_eq!((first.held_count, second.held_count + second.refused_count), (20, 39));
        assert!(second.refused_count > 0, "{second:?}");

        let mut store = Store::open(disk, options).unwrap();
        ingest_posts(&mut store, feed.id, feed.get_posts(3..4));
        assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..24 + second.held_count as usize));
    }
}

#[test]
fn a_stranger_at_a_held_limit_leaves_room_for_a_member() {
    for (max_held_bytes_per_tangle, max_held_bytes) in [(300_000, usize::MAX), (usize::MAX, 100_000)] {
        let options = StoreOptions { max_held_bytes_per_tangle, max_held_bytes, ..StoreOptions::for_relay() };
        let (feed, stranger) = (Feed::new(1, 6, 10_000), Feed::new(2, 0, 0));
        let mut store = Store::open(create_disk(), options).unwrap();
        ingest_posts(&mut store, feed.id, feed.get_posts(..SETUP_COUNT));
        let header = Header { tangle: Some(feed.id), ..stranger.build_header(vec![PostId([9; 32])]) };
        let sign_orphan = |number| Post::from(stranger.sign_header(header.clone(), vec![number; 10_000]));
        ingest_posts(&mut store, feed.id, (0..50).map(sign_orphan).collect());
        assert!(ingest_posts(&mut store, feed.id, (50..100).map(sign_orphan).collect()).refused_count > 0);
        assert_eq!(ingest_posts(&mut store, feed.id, feed.get_posts(SETUP_COUNT + 1..)).held_count, 5);
    }
}

#[test]
fn a_large_release_lets_another_tangle_commit_first() {
    let (mut store, large, small) = (open_store(&create_disk()), Feed::new(1, 20_000, 0), Feed::new(2, 1, 0));
    let held = [&large.posts[..SETUP_COUNT], &large.posts[SETUP_COUNT + 1..]].concat();
    store.insert_verified(large.id, held, SOURCE).unwrap();
    store.run_until_idle().unwrap();

    store.submit(large.id, large.get_posts(SETUP_COUNT..=SETUP_COUNT), SOURCE).unwrap();
    store.submit(small.id, small.get_posts(..), SOURCE).unwrap();
    while store.get_committed_log(&small.id).is_empty() {
        let job = store.poll_job().unwrap();
        store.complete_job(job.run());
    }
    assert!(store.get_held_count(&large.id).unwrap() > 0);
    let accepted_counts = list_reports(store.run_until_idle().unwrap()).into_iter().map(|report| report.accepted_count);
    assert_eq!(accepted_counts.collect::<Vec<_>>(), [4, 20_000]);
    assert_eq!(read_all_posts(&mut store, large.id), large.get_posts(..));
}
