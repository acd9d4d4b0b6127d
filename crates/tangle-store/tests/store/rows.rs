//! Rows that are derived from a tangle's log.

use std::io::ErrorKind;
use std::sync::Arc;

use bytes::Bytes;
use tangle_store::{Lane, Priority, RowKey, Store, StoreOptions};

use crate::support::*;

fn put_count_row(store: &mut Store, feed: &Feed, entry_count: u8) {
    let row = (RowKey::from_slice(&[1, entry_count]), Some(Bytes::from(vec![entry_count; 1000])));
    store.put_rows(&feed.id, entry_count.into(), [row]);
}

#[test]
fn rows_are_readable_at_once_and_never_durable_before_their_entries() {
    let (disk, feed) = (create_disk(), Feed::new(1, 2, 10));
    let options = StoreOptions { max_memtable_bytes: 1, ..StoreOptions::for_device() };
    let mut store = Store::open(disk.clone(), options).unwrap();
    store.insert_verified(feed.id, feed.posts[..4].to_vec(), SOURCE).unwrap();
    put_count_row(&mut store, &feed, 4);
    store.run_until_idle().unwrap();
    let reader = store.get_row_reader(&feed.id);

    store.insert_verified(feed.id, feed.posts.clone(), SOURCE).unwrap();
    put_count_row(&mut store, &feed, 5);
    assert_eq!(reader.scan_rows(&[1, 0], 1).map(|row| row.unwrap().1[0]).collect::<Vec<_>>(), [4, 5]);
    let lanes: Vec<_> = std::iter::from_fn(|| store.poll_job()).map(|job| job.lane()).collect();
    assert_eq!(lanes, [Lane::Disk]);

    disk.crash(0);
    let store = open_store(&disk);
    assert_eq!(store.get_row_entry_count(&feed.id), 4);
    let reader = store.get_row_reader(&feed.id);
    assert_eq!(reader.get_row(&[1, 5]).unwrap(), None);
    disk.drop_cache();
    assert_eq!(reader.clone().without_blocking().get_row(&[1, 4]).unwrap_err().kind(), ErrorKind::WouldBlock);
    assert_eq!(reader.get_row(&[1, 4]).unwrap().unwrap(), [4; 1000][..]);
    assert!(reader.without_blocking().get_row(&[1, 4]).unwrap().is_some());
}

#[test]
fn rows_do_not_outlive_their_tangle() {
    let (disk, feed) = (create_disk(), Feed::new(1, 2, 10));
    let mut store = open_store(&disk);
    store.insert_verified(feed.id, feed.posts.clone(), SOURCE).unwrap();
    put_count_row(&mut store, &feed, 5);
    store.close().unwrap();
    let mut store = open_store(&disk);
    assert_eq!(store.get_row_entry_count(&feed.id), 5);
    store.drop_tangle(&feed.id).unwrap();
    ingest_posts(&mut store, feed.id, feed.get_posts(..));
    for store in [store, open_store(&Arc::new(disk.copy_contents()))] {
        assert_eq!(store.get_row_reader(&feed.id).get_row(&[1, 5]).unwrap(), None);
    }
}

#[test]
fn bulk_posts_wait_while_the_flush_of_rows_is_far_behind() {
    let (feed, value) = (Feed::new(1, 2, 10), Bytes::from(vec![1; 1 << 20]));
    let mut store = open_store(&create_disk());
    ingest_posts(&mut store, feed.id, feed.get_posts(..));
    let put_megabytes = |store: &mut Store, keys: std::ops::Range<u8>| {
        store.put_rows(&feed.id, 5, keys.map(|key| (RowKey::from_slice(&[200, key]), Some(value.clone()))));
        [Priority::Live, Priority::Bulk].map(|priority| store.needs_posts(priority))
    };
    put_megabytes(&mut store, 0..1);
    let flush = store.poll_job().unwrap();
    assert_eq!(flush.lane(), Lane::Maintenance);
    assert_eq!(put_megabytes(&mut store, 1..20), [true, true]);
    assert_eq!(put_megabytes(&mut store, 20..26), [true, false]);
    store.complete_job(flush.run());
    assert!(store.needs_posts(Priority::Bulk));
}
