//! Deduplication, verification, ordering and reading.

use tangle_core::{Header, Kind, Post};
use tangle_store::{Arrival, IngestReport, Job, Lane, Priority, Source, Store, StoreError, StoreEvent, StoreOptions};

use crate::support::*;

fn take_jobs(store: &mut Store) -> Vec<Job> {
    std::iter::from_fn(|| store.poll_job()).collect()
}

#[test]
fn posts_are_read_back_unchanged_after_a_restart() {
    let (disk, mut feed) = (create_disk(), Feed::new(1, 400, 200));
    let parents = [9, 4, 200].map(|index| feed.posts[index].id()).to_vec();
    let links = vec![feed.posts[1].id(), feed.posts[0].id()];
    feed.posts.push(feed.sign_header(Header { links, kind: Kind::Merge, ..feed.build_header(parents) }, vec![]));
    feed.posts.push(feed.sign_content(vec![feed.id], vec![0xff; 128 << 10]));
    let mut store = open_store(&disk);
    assert!(store.get_open_report().was_empty);
    assert_eq!(ingest_posts(&mut store, feed.id, feed.get_posts(..)).accepted_count, 405);
    let checkpoint = store.get_durable_checkpoint(&feed.id).unwrap();

    let mut store = open_store(&disk);
    assert!(!store.get_open_report().was_empty);
    assert_eq!(store.get_durable_checkpoint(&feed.id).unwrap(), checkpoint);
    assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..));
    assert_eq!(store.read_posts(&feed.id, 90..300, usize::MAX).unwrap(), feed.get_posts(90..300));
    assert_eq!(store.read_posts(&feed.id, 90..300, 0).unwrap(), feed.get_posts(90..91));
    let expected = [400, 2, 7, 400].map(|index| Post::from(feed.posts[index].clone()));
    assert_eq!(store.read_posts_at(&feed.id, &[400, 2, 7, 9999, 400]).unwrap(), expected);
    assert_eq!(store.get_statistics().verified_count, 0);
}

#[test]
fn nothing_is_reported_or_served_before_its_commit() {
    let (feed, mut store) = (Feed::new(1, 2, 10), open_store(&create_disk()));
    store.insert_verified(feed.id, feed.posts.clone(), SOURCE).unwrap();
    store.submit(feed.id, feed.get_posts(..), Source(2)).unwrap();
    let commit = store.poll_job().unwrap();
    assert_eq!(store.read_uncommitted_graph(&feed.id, |graph| graph.len()).unwrap(), 5);
    assert!(store.read_graph(&feed.id, |graph| graph.is_empty()).unwrap());
    assert_eq!((store.get_committed_log(&feed.id).len(), store.poll_event()), (0, None));
    assert_eq!(read_all_posts(&mut store, feed.id), []);

    store.complete_job(commit.run());
    let events = take_events(&mut store);
    assert_eq!(events[0], StoreEvent::Committed { tangle: feed.id, range: 0..5, source: SOURCE, first_sequence: 1 });
    let counts: Vec<_> =
        list_reports(events).iter().map(|report| (report.accepted_count, report.duplicate_count)).collect();
    assert_eq!(counts, [(5, 0), (0, 5)]);
}

#[test]
fn writes_during_a_commit_share_the_next_one() {
    let (feed, mut store) = (Feed::new(1, 50, 10), open_store(&create_disk()));
    store.insert_verified(feed.id, feed.posts[..SETUP_COUNT].to_vec(), SOURCE).unwrap();
    let first_commit = store.poll_job().unwrap();
    for post in &feed.posts[SETUP_COUNT..] {
        store.insert_verified(feed.id, vec![post.clone()], SOURCE).unwrap();
        assert!(store.poll_job().is_none());
    }
    store.complete_job(first_commit.run());
    store.run_until_idle().unwrap();
    assert_eq!((store.get_committed_log(&feed.id).len(), store.get_statistics().commit_count), (53, 2));
}

#[test]
fn post_from_many_peers_is_verified_once() {
    let (feed, mut store) = (Feed::new(1, 20, 10), open_store(&create_disk()));
    for peer in 0..5 {
        store.submit(feed.id, feed.get_posts(..), Source(peer)).unwrap();
    }
    let reports = list_reports(store.run_until_idle().unwrap());
    assert_eq!(reports.iter().map(|report| report.duplicate_count).collect::<Vec<_>>(), [0, 23, 23, 23, 23]);
    assert_eq!(store.get_statistics().verified_count, 23);
}

#[test]
fn forged_copy_does_not_block_a_good_copy_that_arrives_during_its_verification() {
    let (feed, mut store) = (Feed::new(1, 1, 10), open_store(&create_disk()));
    ingest_posts(&mut store, feed.id, feed.get_posts(..SETUP_COUNT));
    let forged = forge_post(&feed.posts[SETUP_COUNT]);
    store.submit(feed.id, vec![forged.clone()], Source(2)).unwrap();
    let verification = store.poll_job().unwrap();
    store.submit(feed.id, [vec![forged], feed.get_posts(SETUP_COUNT..)].concat(), Source(3)).unwrap();
    store.complete_job(verification.run());
    let invalid = IngestReport { invalid_count: 1, ..IngestReport::default() };
    assert_eq!(
        list_reports(store.run_until_idle().unwrap()),
        [invalid.clone(), IngestReport { accepted_count: 1, ..invalid }]
    );
    assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..));
}

#[test]
fn forged_posts_leave_nothing_behind() {
    let (feed, mut store) = (Feed::new(1, 1, 10), open_store(&create_disk()));
    assert_eq!(ingest_posts(&mut store, feed.id, vec![forge_post(&feed.posts[3])]).invalid_count, 1);
    let statistics = store.get_statistics();
    assert_eq!((statistics.commit_count, statistics.loaded_graph_count, store.list_tangles()), (0, 0, vec![]));
}

#[test]
fn batches_that_complete_out_of_order_are_applied_in_order() {
    let (feed, mut store) = (Feed::new(1, 600, 10), open_store(&create_disk()));
    for posts in feed.get_posts(..).chunks(250) {
        store.submit(feed.id, posts.to_vec(), SOURCE).unwrap();
    }
    let jobs = take_jobs(&mut store);
    assert!(jobs.len() > 2);
    jobs.into_iter().rev().for_each(|job| store.complete_job(job.run()));
    let reports = list_reports(store.run_until_idle().unwrap());
    let counts: Vec<_> = reports.iter().map(|report| (report.accepted_count, report.held_count)).collect();
    assert_eq!(counts, [(250, 0), (250, 0), (103, 0)]);
}

#[test]
fn live_posts_of_many_tangles_share_a_batch_and_overtake_a_backlog() {
    let options = StoreOptions { verification_concurrency: 1, max_pending_bytes: 500_000, ..StoreOptions::for_relay() };
    let mut store = Store::open(create_disk(), options).unwrap();
    let backlog = Feed::new(1, 1500, 10);
    store.submit(backlog.id, backlog.get_posts(..), SOURCE).unwrap();
    let backlog_jobs = take_jobs(&mut store);
    assert!(matches!(store.submit(backlog.id, backlog.get_posts(..), SOURCE), Err(StoreError::Busy { .. })));

    let feeds = [2, 3, 4].map(|seed| Feed::new(seed, 1, 10));
    for feed in &feeds {
        store.submit_with_priority(feed.id, feed.get_posts(..), SOURCE, Priority::Live).unwrap();
    }
    let live_jobs = take_jobs(&mut store);
    assert_eq!(live_jobs.iter().map(|job| (job.lane(), job.is_bulk())).collect::<Vec<_>>(), [(Lane::Compute, false)]);
    live_jobs.into_iter().for_each(|job| store.complete_job(job.run()));
    assert_eq!(list_reports(store.run_until_idle().unwrap()).len(), 3);
    assert_eq!(store.get_committed_log(&backlog.id).len(), 0);

    backlog_jobs.into_iter().for_each(|job| store.complete_job(job.run()));
    store.run_until_idle().unwrap();
    assert_eq!((store.get_committed_log(&backlog.id).len(), store.get_statistics().pending_bytes), (1503, 0));
}

#[test]
fn graphs_are_evicted_under_the_budget_and_loaded_on_demand() {
    let disk = create_disk();
    let options = StoreOptions { max_graph_memory_bytes: 1, flush_interval_bytes: 1, ..StoreOptions::for_relay() };
    let mut store = Store::open(disk.clone(), options.clone()).unwrap();
    let feeds: Vec<_> = (0..12).map(|seed| Feed::new(seed, 10, 2000)).collect();
    for feed in &feeds {
        ingest_posts(&mut store, feed.id, feed.get_posts(..));
    }
    for feed in &feeds {
        assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..));
        assert!(store.get_statistics().loaded_graph_count <= 4);
    }
    let checkpoints: Vec<_> = feeds.iter().map(|feed| store.get_durable_checkpoint(&feed.id).unwrap()).collect();
    store.close().unwrap();

    let mut store = Store::open(disk, options).unwrap();
    assert_eq!(
        feeds.iter().map(|feed| store.get_durable_checkpoint(&feed.id).unwrap()).collect::<Vec<_>>(),
        checkpoints
    );
    assert_eq!(store.get_statistics().loaded_graph_count, 0);
}

#[test]
fn arrival_sequence_survives_restarts_and_compaction() {
    let (disk, first, second) = (create_disk(), Feed::new(1, 60, 10), Feed::new(2, 2, 10));
    let mut store = Store::open(disk.clone(), get_small_options()).unwrap();
    ingest_posts(&mut store, first.id, first.get_posts(..4));
    ingest_posts(&mut store, second.id, second.get_posts(..));
    commit_one_by_one(&mut store, &first);

    let mut store = Store::open(disk, get_small_options()).unwrap();
    let expected = [(3, first.id, 2..4), (5, second.id, 0..5), (10, first.id, 4..7)]
        .map(|(first_sequence, tangle, range)| Arrival { first_sequence, tangle, range });
    assert_eq!(store.list_arrivals(2, 10).unwrap(), expected);
    assert_eq!((store.get_last_sequence(), store.list_arrivals(68, 10).unwrap()), (68, vec![]));
}

#[test]
fn pending_submissions_of_one_source_merge_up_to_a_limit() {
    let (feed, mut store) = (Feed::new(1, 200, 10), open_store(&create_disk()));
    let mut merged_count = 0;
    for index in 0..feed.posts.len() {
        let source = if index == 10 { Source(77) } else { SOURCE };
        let mut posts = feed.get_posts(index..=index);
        if index == 5 {
            posts.push(forge_post(&feed.posts[199]));
        }
        merged_count += usize::from(store.submit_or_merge(feed.id, posts, source, Priority::Live).unwrap());
        // Leaves the first posts with a worker while later ones join their submission.
        if index == 2 {
            let job = store.poll_job().unwrap();
            assert!(store.submit_or_merge(feed.id, feed.get_posts(3..4), SOURCE, Priority::Live).unwrap());
            store.complete_job(job.run());
        }
    }
    let reports = list_reports(store.run_until_idle().unwrap());
    assert_eq!(reports.len(), feed.posts.len() - merged_count);
    assert!((4..10).contains(&reports.len()) && reports.iter().all(|report| report.accepted_count <= 128));
    assert_eq!(reports.iter().map(|report| report.invalid_count).sum::<u32>(), 1);
    assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..));
    assert_eq!(store.get_statistics().pending_bytes, 0);
}
