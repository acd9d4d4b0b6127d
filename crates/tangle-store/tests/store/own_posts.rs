//! Damage among posts of the store's owner, which no other peer may have.

use std::collections::BTreeSet;
use std::sync::Arc;

use tangle_store::{Disk, FileName, MemoryDisk, Store, StoreOptions};

use crate::support::*;

const BODY_BYTES: usize = 40;

fn create_store(disk: &Arc<MemoryDisk>, feed: &Feed) -> Store {
    let mut store = Store::open(disk.clone(), get_small_options()).unwrap();
    store.set_own_identity(&feed.posts[0].id());
    store.insert_verified(feed.id, feed.posts[..SETUP_COUNT].to_vec(), SOURCE).unwrap();
    store.add_unsaved_posts(feed.id, [feed.id]);
    store.run_until_idle().unwrap();
    store
}

/// Zeroes 300 bytes at many offsets of the file `name`. No post from `first_index` on may be lost.
fn check_losses(disk: &MemoryDisk, name: FileName, feed: &Feed, first_index: usize) {
    let (contents, posts) = (disk.read_to_end(name, 0).unwrap(), &feed.posts[first_index..]);
    for (start, has_index) in
        (0..contents.len().saturating_sub(400)).step_by(211).flat_map(|start| [(start, true), (start, false)])
    {
        let copy = if has_index { Arc::new(disk.copy_contents()) } else { copy_without_index(disk) };
        copy.write_at(name, start as u64, &[0; 300]).unwrap();
        let mut store = open_store(&copy);
        store.finish_log_check(store.start_log_check().run().unwrap());
        store.run_until_idle().unwrap();

        let mut kept = BTreeSet::from_iter(read_all_posts(&mut store, feed.id).iter().map(|post| post.id()));
        kept.extend(store.read_graph(&feed.id, |graph| graph.list_held_posts()).unwrap().iter().map(|post| post.id()));
        assert!(kept.contains(&feed.id), "damage at {start} cost the root; has_index {has_index}");
        for post in posts {
            assert!(kept.contains(&post.id()), "damage at {start} cost {}; has_index {has_index}", post.id());
        }
    }
}

#[test]
fn damage_costs_no_unsaved_post_of_a_commit() {
    for is_compacted in [false, true] {
        let (disk, feed) = (create_disk(), Feed::new(1, 40, BODY_BYTES));
        let mut store = create_store(&disk, &feed);
        store.insert_verified(feed.id, feed.posts[SETUP_COUNT..].to_vec(), SOURCE).unwrap();
        store.add_unsaved_posts(feed.id, feed.posts[SETUP_COUNT..].iter().map(|post| post.id()));
        store.put_value(b"garbage", vec![1; if is_compacted { 20_000 } else { 1 }]);
        store.run_until_idle().unwrap();
        drop(store);
        let (name, _) = find_bytes(&disk, &feed.posts[SETUP_COUNT].signature().0).unwrap();
        assert_eq!(matches!(name, FileName::Pack(_)), is_compacted);
        check_losses(&disk, name, &feed, SETUP_COUNT);
    }
}

/// ```text
/// destroyed, and saved ── 19 held posts
/// ```
#[test]
fn damage_costs_no_unsaved_post_that_is_held() {
    let (disk, feed) = (create_disk(), Feed::new(1, 20, BODY_BYTES));
    let mut store = create_store(&disk, &feed);
    store.insert_verified(feed.id, feed.posts[SETUP_COUNT..].to_vec(), SOURCE).unwrap();
    store.add_unsaved_posts(feed.id, feed.posts[SETUP_COUNT + 1..].iter().map(|post| post.id()));
    store.run_until_idle().unwrap();
    corrupt_bytes(&disk, &feed.posts[SETUP_COUNT].signature().0);
    store.finish_log_check(store.start_log_check().run().unwrap());
    store.run_until_idle().unwrap();
    assert_eq!(store.get_held_count(&feed.id).unwrap(), 19);
    store.close().unwrap();
    let is_log = |name: &FileName| matches!(name, FileName::Segment(_) | FileName::Pack(_));
    for name in disk.list_files().unwrap().into_iter().filter(is_log) {
        check_losses(&disk, name, &feed, SETUP_COUNT + 1);
    }
}

#[test]
fn damage_to_the_commit_before_a_failed_one_is_no_torn_write() {
    let (disk, feed) = (create_disk(), Feed::new(1, 2, BODY_BYTES));
    let mut store = open_store(&disk);
    store.put_value(b"flushed", vec![1; 20_000]);
    ingest_posts(&mut store, feed.id, feed.get_posts(..SETUP_COUNT));
    ingest_posts(&mut store, feed.id, feed.get_posts(SETUP_COUNT..));
    disk.set_capacity(Some(disk.get_used_bytes()));
    store.put_value(b"too large", vec![1; 100_000]);
    store.run_until_idle().unwrap_err();
    drop(store);
    corrupt_bytes(&disk, &feed.posts[SETUP_COUNT + 1].signature().0);
    let mut store = open_store(&disk);
    store.run_until_idle().unwrap();
    assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..=SETUP_COUNT));
}

#[test]
fn freed_record_of_a_dropped_tangle_is_not_damage() {
    let (disk, dropped, kept) = (create_disk(), Feed::new(1, 10, 1000), Feed::new(2, 200, 1000));
    let mut store = Store::open(disk.clone(), Default::default()).unwrap();
    store.set_own_identity(&dropped.posts[0].id());
    for feed in [&dropped, &kept] {
        store.insert_verified(feed.id, feed.posts.clone(), SOURCE).unwrap();
    }
    store.run_until_idle().unwrap();
    store.drop_tangle(&dropped.id).unwrap();
    store.run_until_idle().unwrap();

    assert!(find_bytes(&disk, &dropped.posts[SETUP_COUNT].signature().0).is_none());
    assert!(disk.list_files().unwrap().contains(&FileName::Segment(1)), "a compaction removed the freed record");
    assert!(!store.finish_log_check(store.start_log_check().run().unwrap()));
}

/// Zeroes the first segment from the signature of `feed.posts[index]` to its end.
fn zero_log_tail(disk: &MemoryDisk, feed: &Feed, index: usize) {
    let (name, signature) = (FileName::Segment(1), feed.posts[index].signature().0);
    let contents = disk.read_to_end(name, 0).unwrap();
    let offset = contents.windows(64).position(|window| window == signature).unwrap();
    disk.write_at(name, offset as u64, &vec![0; contents.len() - offset]).unwrap();
}

#[test]
fn damage_to_the_end_of_the_log_is_reported_and_a_later_torn_write_is_not() {
    let (disk, feed) = (create_disk(), Feed::new(1, 8, BODY_BYTES));
    let open_device_store = || Store::open(disk.clone(), StoreOptions::for_device()).unwrap();
    let mut store = open_device_store();
    store.set_own_identity(&feed.posts[0].id());
    commit_without_flushes(store, &feed);
    zero_log_tail(&disk, &feed, SETUP_COUNT + 1);
    assert!(open_device_store().get_open_report().is_damaged, "the damage is not reported");

    let mut store = open_device_store();
    assert!(store.get_open_report().is_damaged, "a crash before the next commit hides the damage");
    assert_eq!(read_all_posts(&mut store, feed.id).len(), SETUP_COUNT + 1);
    store.put_value(b"has_lost_data", Vec::new());
    store.run_until_idle().unwrap();
    drop(store);
    let name = FileName::Segment(1);
    disk.write_at(name, disk.get_length(name).unwrap(), &[0; 100]).unwrap();
    let store = open_device_store();
    assert!(store.get_open_report().torn_bytes > 0 && !store.get_open_report().is_damaged);
}

#[test]
fn a_lost_write_of_own_posts_is_reported() {
    let (disk, feed) = (create_disk(), Feed::new(1, 8, BODY_BYTES));
    let mut store = Store::open(disk.clone(), StoreOptions::for_device()).unwrap();
    store.set_own_identity(&feed.posts[0].id());
    ingest_posts(&mut store, feed.id, feed.get_posts(..SETUP_COUNT));
    let earlier_contents = disk.read_to_end(FileName::Segment(1), 0).unwrap();
    commit_without_flushes(store, &feed);
    disk.replace_file(FileName::Segment(1), &earlier_contents).unwrap();

    let mut store = Store::open(disk, StoreOptions::for_device()).unwrap();
    assert_eq!((read_all_posts(&mut store, feed.id).len(), store.get_open_report().torn_bytes), (SETUP_COUNT, 0));
    assert!(store.get_open_report().is_damaged, "the loss is not reported");
}
