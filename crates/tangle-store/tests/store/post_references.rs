//! Pages that refer to the control posts in the log.

use std::sync::Arc;
use std::task::Poll;

use tangle_core::{Graph, Header, Kind, Post, PostId, Role};
use tangle_store::{Disk, FileName, MemoryDisk, Store, StoreEvent, StoreOptions, TreeName};

use crate::support::*;

/// Returns a feed with grants that are adjacent, and later far apart. Each has a distinct body.
fn create_feed() -> Feed {
    let mut feed = Feed::new(1, 0, 0);
    for number in 0..300u32 {
        let parents = vec![feed.posts.last().unwrap().id()];
        let kind = Kind::Grant { identities: vec![PostId([number as u8; 32])], role: Role::Writer };
        feed.posts.push(match number < 100 || number % 20 == 0 {
            true => feed.sign_header(Header { kind, ..feed.build_header(parents) }, number.to_be_bytes().repeat(100)),
            false => feed.sign_content(parents, vec![1; 10]),
        });
    }
    feed
}

fn get_options() -> StoreOptions {
    StoreOptions { segment_bytes: 4096, ..StoreOptions::for_relay() }
}

/// The pages are written at the shutdown, when all posts are durable.
fn write_feed(feed: &Feed, options: StoreOptions) -> Arc<MemoryDisk> {
    let disk = create_disk();
    let mut store = Store::open(disk.clone(), options).unwrap();
    feed.get_posts(..).chunks(13).for_each(|posts| _ = ingest_posts(&mut store, feed.id, posts.to_vec()));
    store.close().unwrap();
    disk
}

fn measure_rows(disk: &MemoryDisk) -> u64 {
    let runs = disk.list_files().unwrap().into_iter().filter(|name| matches!(name, FileName::Run(TreeName::Rows, _)));
    runs.map(|name| disk.get_length(name).unwrap()).sum()
}

fn list_control_posts(graph: &Graph) -> Vec<Post> {
    graph.iterate_control_posts(0..graph.len()).map(|post| Post::clone(post)).collect()
}

#[test]
fn adjacent_control_posts_are_stored_once_and_read_with_any_options() {
    let feed = create_feed();
    let disk = write_feed(&feed, get_options());
    let repeating_disk = write_feed(&feed, StoreOptions { refers_to_logged_posts: false, ..get_options() });
    assert!(measure_rows(&disk) + 96 * 400 < measure_rows(&repeating_disk));
    let expected = Vec::from_iter(feed.get_posts(..).into_iter().filter(|post| post.kind().is_control()));
    for options in [get_options(), get_options().with_minimal_graph_cache(), StoreOptions::for_device()] {
        let mut store = Store::open(Arc::new(disk.copy_contents()), options).unwrap();
        let posts = loop {
            match store.try_read(|store| store.read_graph(&feed.id, list_control_posts)) {
                Poll::Ready(posts) => break posts.unwrap(),
                Poll::Pending => _ = store.run_queued_loads(),
            }
        };
        assert_eq!(posts, expected);
        assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..));
        assert_eq!(store.get_statistics().rebuilt_graph_count, 0);
    }
}

#[test]
fn damage_to_a_referenced_post_is_an_error_and_is_repaired() {
    let feed = create_feed();
    let disk = write_feed(&feed, get_options());
    corrupt_bytes(&disk, &feed.posts[50].signature().0);
    let mut store = Store::open(disk.clone(), get_options()).unwrap();
    (0..2).for_each(|_| assert!(store.read_graph(&feed.id, list_control_posts).is_err()));
    assert!(store.run_until_idle().unwrap().contains(&StoreEvent::Damaged { tangle: feed.id }));
    ingest_posts(&mut store, feed.id, feed.get_posts(..));
    store.close().unwrap();
    assert_eq!(read_all_posts(&mut Store::open(disk, get_options()).unwrap(), feed.id), feed.get_posts(..));
}
