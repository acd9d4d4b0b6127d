//! The budgets of all graphs, of those without new content, and of unwritten changes.

use std::time::Duration;

use tangle_core::Graph;
use tangle_store::{Store, StoreOptions};

use crate::support::*;

#[test]
fn only_graphs_without_new_content_are_closed_for_lack_of_spare_memory() {
    let mut store = Store::open(create_disk(), StoreOptions::for_relay()).unwrap();
    store.set_cold_graph_budget(0);
    let feeds: Vec<_> = (0..6).map(|seed| Feed::new(seed, 1, 10)).collect();
    for (index, feed) in feeds.iter().enumerate() {
        ingest_posts(&mut store, feed.id, feed.get_posts(..SETUP_COUNT + usize::from(index < 2)));
    }
    let open_flags: Vec<_> = feeds.iter().map(|feed| store.is_graph_open(&feed.id)).collect();
    assert_eq!(open_flags, [true, true, false, false, false, true]);
    assert_eq!(ingest_posts(&mut store, feeds[2].id, feeds[2].get_posts(..)).accepted_count, 1);
}

#[test]
fn a_small_graph_with_new_content_becomes_cold_once_it_is_unused() {
    let mut store = Store::open(create_disk(), StoreOptions::for_relay()).unwrap();
    store.set_cold_graph_budget(0);
    let feeds: Vec<_> = (0..4).map(|seed| Feed::new(seed, 1, 10)).collect();
    feeds.iter().for_each(|feed| _ = ingest_posts(&mut store, feed.id, feed.get_posts(..)));
    let mut count_open_graphs = |time_s| {
        store.read_graph(&feeds[0].id, |_| ()).unwrap();
        store.age_graphs(Duration::from_secs(time_s));
        store.run_until_idle().unwrap();
        assert!(store.is_graph_open(&feeds[0].id));
        feeds.iter().filter(|feed| store.is_graph_open(&feed.id)).count()
    };
    // The newest cold graph stays open too.
    assert_eq!([0, 29, 30, 60].map(&mut count_open_graphs), [4, 4, 2, 2]);
}

#[test]
fn large_unwritten_changes_stay_within_their_budget_and_are_written_when_idle() {
    const BUDGET_BYTES: usize = 300 << 10;
    let options = StoreOptions { max_backlog_bytes: Some(BUDGET_BYTES), ..StoreOptions::for_relay() };
    let mut store = Store::open(create_disk(), options).unwrap();
    let feeds: Vec<_> = (0..5).map(|seed| Feed::new(seed, 600, 10)).collect();
    let list_written = |store: &mut Store| {
        let is_written = |graph: &Graph| graph.get_stored_count() == graph.len();
        Vec::from_iter(feeds.iter().map(|feed| store.read_graph(&feed.id, is_written).unwrap()))
    };
    feeds.iter().for_each(|feed| _ = ingest_posts(&mut store, feed.id, feed.get_posts(..)));
    assert_eq!(list_written(&mut store), [true, true, true, false, false]);
    (0..100).for_each(|_| _ = store.run_until_idle().unwrap());
    assert_eq!(list_written(&mut store), [true; 5]);
}

#[test]
fn the_budget_of_all_graphs_exceeds_its_minimum_only_for_those_that_are_used_again() {
    const MIN_BYTES: usize = 100 << 10;
    let mut store = Store::open(create_disk(), StoreOptions::for_relay()).unwrap();
    store.set_graph_budget(MIN_BYTES..=10 * MIN_BYTES);
    let feeds: Vec<_> = (0..60).map(|seed| Feed::new(seed, 3, 10)).collect();
    feeds.iter().for_each(|feed| _ = ingest_posts(&mut store, feed.id, feed.get_posts(..SETUP_COUNT + 1)));
    assert!((MIN_BYTES / 2..=MIN_BYTES).contains(&store.get_statistics().graph_memory_bytes));
    assert!(!store.is_graph_open(&feeds[0].id));
    for count in [2, 3] {
        feeds.iter().for_each(|feed| _ = ingest_posts(&mut store, feed.id, feed.get_posts(..SETUP_COUNT + count)));
    }
    assert!(feeds.iter().all(|feed| store.is_graph_open(&feed.id)));
    store.set_graph_budget(MIN_BYTES..=MIN_BYTES);
    (0..20).for_each(|_| _ = store.run_until_idle().unwrap());
    assert!(store.get_statistics().graph_memory_bytes <= MIN_BYTES);
}
