//! Graphs whose pages load in jobs.

use std::sync::Arc;
use std::task::Poll;

use tangle_core::{COMMON_PART, ClearBody, ExtraParts, Graph, PageFilter, Post, PostParts, TangleId};
use tangle_store::{Disk, FileName, Lane, MemoryDisk, Store, StoreError, StoreEvent, StoreOptions};

use crate::support::*;

/// Returns a disk with the first `count` posts of `feed`.
fn write_feed(feed: &Feed, count: usize) -> Arc<MemoryDisk> {
    let disk = create_disk();
    let mut store = open_store(&disk);
    for posts in feed.posts[..count].chunks(1000) {
        store.insert_verified(feed.id, posts.to_vec(), SOURCE).unwrap();
        store.run_until_idle().unwrap();
    }
    store.close().unwrap();
    disk
}

/// Opens a store of which neither it nor the operating system has anything in memory.
fn open_cold_store(disk: &Arc<MemoryDisk>) -> Store {
    let mut store = Store::open(disk.clone(), StoreOptions::for_device().with_minimal_graph_cache()).unwrap();
    store.run_until_idle().unwrap();
    disk.drop_cache();
    store
}

/// Makes a call as a node's thread does, so that the disk panics if it waits.
fn call_without_blocking<T>(call: impl FnOnce() -> T) -> T {
    let _guard = Store::forbid_blocking();
    call()
}

/// Like `run_until_idle`, but only the jobs may wait.
fn run_jobs(store: &mut Store) -> Vec<StoreEvent> {
    while let Some(job) = call_without_blocking(|| store.poll_job()) {
        run_job(store, job);
    }
    call_without_blocking(|| std::iter::from_fn(|| store.poll_event()).collect())
}

fn run_job(store: &mut Store, job: tangle_store::Job) {
    let result = job.run();
    call_without_blocking(|| store.complete_job(result));
}

fn read_with_parking<T>(
    store: &mut Store,
    read: impl Fn(&mut Store) -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    loop {
        if let Poll::Ready(result) = store.try_read(&read) {
            return result;
        }
        assert!(run_jobs(store).iter().any(|event| matches!(event, StoreEvent::Loaded { .. })));
    }
}

fn is_parked(store: &mut Store, tangle: TangleId) -> bool {
    store.try_read(|store| store.read_graph(&tangle, Graph::len)).is_pending()
}

#[test]
fn parked_reads_of_a_long_feed_take_few_jobs_and_never_wait() {
    let feed = Feed::new(1, 20_000, 10);
    let mut store = open_cold_store(&write_feed(&feed, 20_000));
    let read_newest_page = |store: &mut Store| {
        let page = store.read_graph(&feed.id, |graph| graph.list_page_before(None, 50, PageFilter::Content))?;
        store.read_posts_at(&feed.id, &page)
    };
    assert_eq!(read_with_parking(&mut store, read_newest_page).unwrap(), feed.get_posts(19_950..20_000));
    let statistics = store.get_statistics();
    assert!(statistics.load_count <= 12 && statistics.graph_memory_bytes < 50_000, "{statistics:?}");

    let scan = |graph: &Graph| (0..graph.len()).all(|index| graph.get_id(index) == feed.posts[index as usize].id());
    assert!(read_with_parking(&mut store, |store| store.read_graph(&feed.id, scan)).unwrap());
    let statistics = store.get_statistics();
    assert!(statistics.load_count <= 25, "{statistics:?}");
}

#[test]
fn another_tangle_commits_while_old_posts_wait_for_their_pages() {
    let (old, other) = (Feed::new(1, 3000, 10), Feed::new(2, 1, 10));
    let mut store = open_cold_store(&write_feed(&old, 3000));
    let children =
        old.posts[..3000].iter().skip(10).step_by(100).map(|parent| old.sign_content(vec![parent.id()], Vec::new()));
    let posts = children.map(Post::from).chain(old.get_posts(500..520)).collect();
    call_without_blocking(|| store.submit(old.id, posts, SOURCE)).unwrap();
    let mut read_jobs = Vec::new();
    while let Some(job) = call_without_blocking(|| store.poll_job()) {
        if job.lane() == Lane::Read { read_jobs.push(job) } else { run_job(&mut store, job) }
    }
    assert_eq!((read_jobs.len(), store.poll_event()), (1, None));
    call_without_blocking(|| store.submit(other.id, other.get_posts(..), SOURCE)).unwrap();
    assert_eq!(list_reports(run_jobs(&mut store))[0].accepted_count, 4);

    run_job(&mut store, read_jobs.remove(0));
    let report = list_reports(run_jobs(&mut store)).remove(0);
    assert_eq!((report.accepted_count, report.duplicate_count, report.held_count), (30, 20, 0));
}

#[test]
fn opening_from_before_a_write_and_an_eviction_is_discarded() {
    let feed = Feed::new(1, 30, 10);
    let mut store = open_cold_store(&write_feed(&feed, 20));
    assert!(is_parked(&mut store, feed.id));
    let stale_result = store.poll_job().unwrap().run();
    store.insert_verified(feed.id, feed.posts[21..].to_vec(), SOURCE).unwrap();
    for other in (2..12).map(|seed| Feed::new(seed, 1, 10)) {
        ingest_posts(&mut store, other.id, other.get_posts(..));
    }
    assert!(!store.is_graph_open(&feed.id) && is_parked(&mut store, feed.id));
    store.complete_job(stale_result);
    assert_eq!(ingest_posts(&mut store, feed.id, feed.get_posts(20..21)).accepted_count, 13);
}

#[test]
fn opening_that_meets_a_damaged_record_repairs_the_log() {
    let feed = Feed::new(1, 30, 10);
    let disk = write_feed(&feed, 20);
    let mut store = open_cold_store(&disk);
    corrupt_bytes(&disk, &feed.posts[10].id().0);
    assert!(is_parked(&mut store, feed.id));
    let tangle = feed.id;
    assert_eq!(store.run_until_idle().unwrap()[..2], [StoreEvent::Loaded { tangle }, StoreEvent::Damaged { tangle }]);
}

#[test]
fn lost_or_damaged_pages_are_rebuilt_in_jobs_and_cost_no_post() {
    let feed = Feed::new(1, 20_000, 10);
    let damaged_disk = write_feed(&feed, 20_000);
    let disk_without_pages = copy_without_index(&damaged_disk);
    for name in damaged_disk.list_files().unwrap().into_iter().filter(|name| matches!(name, FileName::Run(..))) {
        let offset =
            damaged_disk.read_to_end(name, 0).unwrap().windows(32).position(|bytes| bytes == feed.posts[19_990].id().0);
        offset.into_iter().for_each(|offset| damaged_disk.corrupt_byte(name, offset as u64).unwrap());
    }
    for (disk, expected_count) in [(damaged_disk, 1), (disk_without_pages, 0)] {
        let mut store = open_cold_store(&disk);
        call_without_blocking(|| store.submit(feed.id, feed.get_posts(19_999..), SOURCE)).unwrap();
        let events = run_jobs(&mut store);
        assert!(!events.contains(&StoreEvent::Damaged { tangle: feed.id }));
        assert_eq!(
            list_reports(events).iter().map(|report| (report.accepted_count, report.duplicate_count)).next(),
            Some((3, 1))
        );
        let statistics = store.get_statistics();
        assert_eq!(statistics.rebuilt_graph_count, expected_count);
        assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..));
    }
}

#[test]
fn rebuilt_pages_are_readable_beside_a_run_with_a_damaged_root() {
    let feed = Feed::new(1, 20_000, 10);
    let disk = write_feed(&feed, 20_000);
    let options = StoreOptions { index_cache_bytes: 0, ..StoreOptions::for_device().with_minimal_graph_cache() };
    let mut store = Store::open(disk.clone(), options).unwrap();
    // The scan evicts the root block from the cache.
    store.list_rows(&feed.id, &[]).unwrap();
    for name in disk.list_files().unwrap() {
        if matches!(name, FileName::Run(tangle_store::TreeName::Rows, _)) {
            disk.corrupt_byte(name, disk.read_to_end(name, 0).unwrap().len() as u64 - 1).unwrap();
        }
    }
    assert_eq!(
        read_with_parking(&mut store, |store| {
            assert!(store.get_statistics().rebuilt_graph_count <= 1);
            store.get_row(&feed.id, b"absent")
        })
        .unwrap(),
        None
    );
    assert_eq!(store.get_statistics().rebuilt_graph_count, 1);
}

#[test]
fn a_failed_page_read_refuses_a_post_and_never_holds_it() {
    let feed = Feed::new(1, 3000, 10);
    let (disk, post) = (write_feed(&feed, 3000), Post::from(feed.sign_content(vec![feed.posts[100].id()], Vec::new())));
    let mut store = open_cold_store(&disk);
    read_with_parking(&mut store, |store| store.read_graph(&feed.id, Graph::len)).unwrap();
    disk.set_failing_reads(0..1_000_000);
    let report = ingest_posts(&mut store, feed.id, vec![post.clone()]);
    assert!(report.read_error.is_some() && (report.refused_count, report.held_count) == (1, 0), "{report:?}");
    disk.clear_read_errors();
    assert_eq!(ingest_posts(&mut store, feed.id, vec![post]).accepted_count, 1);
}

#[test]
fn key_notices_do_not_stay_in_memory() {
    let (feed, disk) = (Feed::new(1, 0, 0), create_disk());
    let (mut store, mut parent) = (open_store(&disk), feed.id);
    ingest_posts(&mut store, feed.id, feed.get_posts(..));
    for _ in 0..200 {
        let create_notice = |_| {
            let header = tangle_core::Header { kind: tangle_core::Kind::KeyNotice, ..feed.build_header(vec![parent]) };
            let notice = Post::new(header, bytes::Bytes::new(), tangle_core::Signature([0; 64])).unwrap();
            parent = notice.id();
            tangle_core::VerifiedPost::from_trusted_storage(notice)
        };
        store.insert_verified(feed.id, (0..1000).map(create_notice).collect(), SOURCE).unwrap();
        store.run_until_idle().unwrap();
        assert!(store.get_statistics().graph_memory_bytes <= 12 << 20);
    }
    store.close().unwrap();
    let mut store = open_store(&disk);
    assert_eq!(
        ingest_posts(&mut store, feed.id, vec![feed.sign_content(vec![parent], Vec::new()).into()]).accepted_count,
        1
    );
    assert!(store.get_statistics().graph_memory_bytes < 1 << 20, "{:?}", store.get_statistics());
}

#[test]
fn a_held_post_stays_held_for_readers_until_its_release_is_committed() {
    let (feed, mut store) = (Feed::new(1, 2, 10), open_store(&create_disk()));
    ingest_posts(&mut store, feed.id, [feed.get_posts(..3), feed.get_posts(4..)].concat());
    let id = feed.posts[4].id();
    let read_state = |graph: &Graph| (graph.get_held_post(&id).is_some(), graph.get_index(&id));
    store.insert_verified(feed.id, feed.posts[3..4].to_vec(), SOURCE).unwrap();
    assert_eq!(store.read_graph(&feed.id, read_state).unwrap(), (true, None));
    store.run_until_idle().unwrap();
    assert_eq!(store.read_graph(&feed.id, read_state).unwrap(), (false, Some(4)));
}

#[test]
fn many_old_duplicates_share_their_loads() {
    let feed = Feed::new(1, 5000, 10);
    let mut store = open_cold_store(&write_feed(&feed, 5000));
    assert_eq!(ingest_posts(&mut store, feed.id, feed.get_posts(1000..3000)).duplicate_count, 2000);
    assert!(store.get_statistics().load_count <= 100, "{:?}", store.get_statistics());
}

#[test]
fn a_release_that_a_read_error_interrupted_continues_when_the_post_comes_again() {
    // old <---------- child
    // head <- parent <-'
    let feed = Feed::new(1, 3000, 10);
    let (disk, parent) = (write_feed(&feed, 3000), &feed.posts[3000]);
    let child = Post::from(feed.sign_content(vec![parent.id(), feed.posts[1000].id()], Vec::new()));
    let mut store = open_cold_store(&disk);
    assert_eq!(ingest_posts(&mut store, feed.id, vec![child.clone()]).held_count, 1);
    read_with_parking(&mut store, |store| store.read_graph(&feed.id, |graph| graph.prefetch_own_post(parent))).unwrap();
    disk.set_failing_reads(0..1_000_000);
    let report = ingest_posts(&mut store, feed.id, vec![parent.clone().into()]);
    assert!(report.read_error.is_some() && report.accepted_count == 1, "{report:?}");
    disk.clear_read_errors();
    assert_eq!(ingest_posts(&mut store, feed.id, vec![child]).accepted_count, 1);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "waits for the disk")]
fn a_step_that_reads_new_pages_after_its_insertion_fails_the_assertion() {
    let (old_feed, new_feed, disk) = (Feed::new(1, 100, 10), Feed::new(2, 0, 0), create_disk());
    let mut store = open_store(&disk);
    ingest_posts(&mut store, old_feed.id, old_feed.get_posts(..));
    store.close().unwrap();
    let (mut store, _guard) = (open_cold_store(&disk), Store::forbid_blocking());
    Store::try_step(&mut store, |store| {
        store.insert_verified(new_feed.id, new_feed.posts, SOURCE).unwrap();
        store.read_graph(&old_feed.id, |graph| graph.get_id(50))
    });
}

#[test]
fn a_step_over_more_tangles_than_the_cache_holds_ends_and_inserts_once() {
    let (feeds, disk) = (Vec::from_iter((1..=20).map(|seed| Feed::new(seed, 101, 10))), create_disk());
    let mut store = open_store(&disk);
    feeds.iter().for_each(|feed| _ = ingest_posts(&mut store, feed.id, feed.get_posts(..SETUP_COUNT + 100)));
    store.close().unwrap();
    let mut store = open_cold_store(&disk);
    let insert_last_posts = |store: &mut Store| {
        let mut insertions = feeds.iter().map(|feed| (feed.id, &feed.posts[SETUP_COUNT + 100..]));
        insertions.clone().try_for_each(|(feed, posts)| store.prepare_insertion(feed, posts))?;
        insertions.try_for_each(|(feed, posts)| store.insert_verified(feed, posts.to_vec(), SOURCE).map(drop))
    };
    let result = (0..1000).find_map(|_| {
        store.run_until_idle().unwrap();
        assert_eq!(store.get_statistics().committed_post_count, 0);
        let _guard = Store::forbid_blocking();
        Store::try_step(&mut store, insert_last_posts)
    });
    result.unwrap().unwrap();
    store.run_until_idle().unwrap();
    assert_eq!(store.get_statistics().committed_post_count, 20);
}

#[test]
fn a_step_that_ignores_failed_reads_ends() {
    let (feeds, disk) = ([1, 2].map(|seed| Feed::new(seed, 100, 10)), create_disk());
    let mut store = open_store(&disk);
    feeds.iter().for_each(|feed| _ = ingest_posts(&mut store, feed.id, feed.get_posts(..)));
    store.close().unwrap();
    let mut store = open_cold_store(&disk);
    disk.set_failing_reads(0..1_000_000);
    let read_feeds = |store: &mut Store| {
        [0, 1, 0].map(|index| store.read_graph(&feeds[index].id, |graph| graph.get_id(50)).is_err())
    };
    let failures = (0..100).find_map(|_| {
        store.run_queued_loads();
        call_without_blocking(|| Store::try_step(&mut store, read_feeds))
    });
    assert_eq!(failures, Some([true; 3]));
}

#[test]
fn a_failed_load_fails_all_of_its_callers() {
    let feed = Feed::new(1, 100, 10);
    let disk = write_feed(&feed, 100);
    let mut store = open_cold_store(&disk);
    disk.set_failing_reads(0..1_000_000);
    let read_post = |store: &mut Store| store.read_graph(&feed.id, |graph| graph.get_id(50));
    assert!(store.try_read(read_post).is_pending() && store.try_read(read_post).is_pending());
    run_jobs(&mut store);
    for caller_index in 0..2 {
        let result = store.try_read(read_post);
        assert!(matches!(result, Poll::Ready(Err(StoreError::Io(_)))), "caller {caller_index} got {result:?}");
    }

    disk.clear_read_errors();
    for _ in 0..2 {
        store.expire_load_errors(store.get_load_error_timeout().expect("the error has not expired"));
    }
    assert_eq!(read_with_parking(&mut store, read_post).unwrap(), feed.posts[50].id());
}

#[test]
fn a_parked_read_of_lost_bytes_ends() {
    let (disk, mut feed) = (create_disk(), Feed::new(1, 0, 0));
    let parts = PostParts::build(vec![7; 20_000].into(), ExtraParts::None).unwrap();
    let body = ClearBody { body_type: 7, target: None, parts: Some(parts.root), data: &[] }.encode();
    feed.posts.push(feed.sign_content(vec![feed.posts[SETUP_COUNT - 1].id()], body.into()));
    let (mut store, index) = (open_store(&disk), SETUP_COUNT as u32);
    ingest_posts(&mut store, feed.id, feed.get_posts(..));
    assert!(store.put_parts(&feed.id, index, &parts.slices, SOURCE).unwrap());
    store.close().unwrap();
    let mut store = open_cold_store(&disk);
    // The entry precedes the cut, and most of its part follows.
    disk.set_length(FileName::Segment(1), 8192).unwrap();
    let has_ended = (0..100).any(|_| {
        store.run_queued_loads();
        store.try_read(|store| store.read_part(&feed.id, index, COMMON_PART)).is_ready()
    });
    assert!(has_ended, "the read is still parked after 100 loads");
}

#[test]
fn a_blocking_read_that_cancels_an_opening_resumes_its_parked_callers() {
    let feed = Feed::new(1, 100, 10);
    let mut store = open_cold_store(&write_feed(&feed, 100));
    assert!(is_parked(&mut store, feed.id));
    store.read_graph(&feed.id, Graph::len).unwrap();
    assert_eq!(store.poll_event(), Some(StoreEvent::Loaded { tangle: feed.id }));
}
