//! The budget of graphs without new content.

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
