//! Graphs that load in jobs.

use std::sync::Arc;

use tangle_store::{Disk, FileName, MemoryDisk, Store, StoreError, StoreEvent, StoreOptions};

use crate::support::*;

/// Returns a reopened store that has the first 20 posts of `feed`, and is slow to load them.
fn create_unloaded_store(disk: &Arc<MemoryDisk>, feed: &Feed) -> Store {
    let mut store = open_store(disk);
    ingest_posts(&mut store, feed.id, feed.get_posts(..20));
    store.close().unwrap();
    let options = StoreOptions { max_inline_load_entries: 10, max_graph_memory_bytes: 1, ..StoreOptions::for_device() };
    Store::open(disk.clone(), options).unwrap()
}

#[test]
fn another_tangle_commits_while_a_graph_loads() {
    let (large, small) = (Feed::new(1, 30, 10), Feed::new(2, 1, 10));
    let mut store = create_unloaded_store(&create_disk(), &large);
    assert!(!store.request_graph(&large.id) && !store.request_graph(&large.id) && store.request_graph(&small.id));
    let job = store.poll_job().unwrap();
    assert!(store.poll_job().is_none());
    assert_eq!(ingest_posts(&mut store, small.id, small.get_posts(..)).accepted_count, 4);
    assert!(store.get_loaded_graph(&large.id).is_none());

    store.complete_job(job.run());
    assert_eq!(drain_events(&mut store), [StoreEvent::Loaded { tangle: large.id }]);
    assert!(store.request_graph(&large.id));
    assert_eq!(store.get_loaded_graph(&large.id).unwrap().len(), 20);
}

#[test]
fn load_from_before_a_write_and_an_eviction_is_discarded() {
    let feed = Feed::new(1, 30, 10);
    let mut store = create_unloaded_store(&create_disk(), &feed);
    store.request_graph(&feed.id);
    let stale_result = store.poll_job().unwrap().run();
    assert_eq!(ingest_posts(&mut store, feed.id, feed.get_posts(21..)).held_count, 12);
    for other in (2..8).map(|seed| Feed::new(seed, 1, 10)) {
        ingest_posts(&mut store, other.id, other.get_posts(..));
    }
    assert!(!store.request_graph(&feed.id));
    store.complete_job(stale_result);
    assert_eq!(ingest_posts(&mut store, feed.id, feed.get_posts(20..21)).accepted_count, 13);
}

#[test]
fn load_that_meets_damage_leaves_it_to_a_blocking_load() {
    let (disk, feed) = (create_disk(), Feed::new(1, 30, 10));
    let mut store = create_unloaded_store(&disk, &feed);
    let segment = disk.read_to_end(FileName::Segment(1), 0).unwrap();
    let offset = segment.windows(32).position(|window| window == feed.posts[10].id().0).unwrap();
    disk.corrupt_byte(FileName::Segment(1), offset as u64).unwrap();
    assert!(!store.request_graph(&feed.id));
    assert_eq!(store.run_until_idle().unwrap(), [StoreEvent::Loaded { tangle: feed.id }]);
    assert!(store.request_graph(&feed.id));
    assert!(matches!(store.get_graph(&feed.id), Err(StoreError::Damaged { .. })));
}
