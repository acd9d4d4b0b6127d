//! The log's index is paged, and is rebuilt when it is lost or damaged.

use std::sync::Arc;

use tangle_store::{Disk, FileName, MemoryDisk, Store, StoreOptions, TreeName};

use crate::support::*;

/// Commits the feeds' posts one at a time and in turns, as live posts arrive.
fn create_interleaved_store(feeds: &[Feed], options: &StoreOptions) -> Arc<MemoryDisk> {
    let disk = create_disk();
    let mut store = Store::open(disk.clone(), options.clone()).unwrap();
    for index in 0..feeds[0].posts.len() {
        for feed in feeds {
            store.insert_verified(feed.id, vec![feed.posts[index].clone()], SOURCE).unwrap();
            store.put_value(b"count", index.to_le_bytes().to_vec());
            store.run_until_idle().unwrap();
        }
    }
    disk
}

#[test]
fn any_damaged_or_missing_index_file_costs_nothing() {
    let (feeds, options) = (
        [1, 2].map(|seed| Feed::new(seed, 600, 10)),
        StoreOptions { compacts_eagerly: false, ..StoreOptions::for_device() },
    );
    let intact_disk = create_interleaved_store(&feeds, &options);
    let arrivals = open_store(&intact_disk).list_arrivals(0, usize::MAX).unwrap();
    let is_index = |name: &_| {
        matches!(name, FileName::Catalog | FileName::Manifest(TreeName::Index) | FileName::Run(TreeName::Index, _))
    };
    let mut failed_read_count = 0;
    for name in intact_disk.list_files().unwrap().into_iter().filter(is_index) {
        for offset in (0..intact_disk.get_length(name).unwrap()).step_by(1500).map(Some).chain([None]) {
            let disk = Arc::new(intact_disk.copy_contents());
            offset.map_or_else(|| disk.remove_file(name), |offset| disk.corrupt_byte(name, offset)).unwrap();
            let mut store = Store::open(disk.clone(), options.clone()).unwrap();
            failed_read_count +=
                feeds.iter().filter(|feed| store.read_posts(&feed.id, 0..u32::MAX, usize::MAX).is_err()).count();
            failed_read_count += usize::from(store.list_arrivals(0, usize::MAX).is_err());
            assert_eq!(store.run_until_idle().unwrap(), []);
            for mut store in [store, open_store(&disk)] {
                assert!(!store.get_open_report().may_have_lost_data());
                assert!(feeds.iter().all(|feed| read_all_posts(&mut store, feed.id) == feed.get_posts(..)));
                assert_eq!(store.list_arrivals(0, usize::MAX).unwrap(), arrivals);
                assert_eq!(store.get_value(b"count"), Some(&602usize.to_le_bytes()[..]));
            }
        }
    }
    assert!(failed_read_count > 0, "no rebuild ran in an open store");
}

#[test]
fn an_old_feed_takes_few_reads_and_a_crash_leaves_a_short_replay_and_all_checkpoints() {
    let feeds = [1, 2, 3, 4].map(|seed| Feed::new(seed, 3000, 20));
    let options = StoreOptions { segment_bytes: 64 << 10, flush_interval_bytes: 16 << 10, ..StoreOptions::for_relay() };
    let disk = create_interleaved_store(&feeds, &options);
    disk.crash(0);
    let mut store = Store::open(disk.clone(), options).unwrap();
    assert!(store.get_open_report().replayed_bytes <= 16 << 10);
    let checkpoints = feeds.each_ref().map(|feed| store.refresh_checkpoint(&feed.id).unwrap());
    assert_eq!(
        checkpoints,
        feeds.each_ref().map(|feed| store.read_graph(&feed.id, |graph| graph.get_checkpoint(u32::MAX)).unwrap())
    );

    store.read_payloads(&feeds[0].id, 0..1, usize::MAX).unwrap();
    let first_read = disk.get_read_count();
    assert_eq!(store.read_payloads(&feeds[0].id, 0..2500, usize::MAX).unwrap().len(), 2500);
    assert!(disk.get_read_count() - first_read <= 16, "{} reads", disk.get_read_count() - first_read);
}

#[test]
fn a_restored_store_does_not_know_the_sequence_numbers_that_followed_its_backup() {
    let (disk, feed) = (create_disk(), Feed::new(1, 40, 10));
    ingest_posts(&mut open_store(&disk), feed.id, feed.get_posts(..10));
    let (mut restored, mut store) = (open_store(&Arc::new(disk.copy_contents())), open_store(&disk));
    ingest_posts(&mut store, feed.id, feed.get_posts(..20));
    let sequence = store.get_last_sequence();
    for (store, is_known) in [(&mut store, true), (&mut restored, false)] {
        ingest_posts(store, feed.id, feed.get_posts(..));
        assert_eq!(
            [0, 10, sequence].map(|sequence| store.is_known_sequence(sequence).unwrap()),
            [true, true, is_known]
        );
    }
}

#[test]
fn torn_padding_does_not_make_a_torn_frame_count_as_durable() {
    let (disk, feed) = (create_disk(), Feed::new(1, 1, 100));
    commit_without_flushes(open_store(&disk), &feed);
    let (name, offset) = find_bytes(&disk, &feed.posts[3].signature().0).unwrap();
    disk.write_at(name, offset, &[0; 512]).unwrap();
    let store = open_store(&disk);
    assert!(!store.get_open_report().is_damaged && store.get_open_report().torn_bytes > 0);
}

#[test]
fn a_damaged_catalog_is_written_again_when_the_store_opens() {
    let feeds = [Feed::new(1, 50, 100)];
    let disk = create_interleaved_store(&feeds, &get_small_options());
    disk.write_at(FileName::Catalog, 0, &vec![0; disk.get_length(FileName::Catalog).unwrap() as usize]).unwrap();
    open_store(&disk).close().unwrap();
    let store = open_store(&copy_without_index(&disk));
    assert_eq!(
        (store.get_open_report().is_damaged, store.get_value(b"count")),
        (false, Some(&52usize.to_le_bytes()[..]))
    );
}

#[test]
fn a_store_with_damage_to_both_its_index_and_its_replayed_log_opens() {
    let options = StoreOptions { compacts_eagerly: false, ..StoreOptions::for_device() };
    let (feed, intact_disk) = (Feed::new(1, 600, 10), create_disk());
    let mut store = Store::open(intact_disk.clone(), options.clone()).unwrap();
    commit_one_by_one(&mut store, &feed);
    store.close().unwrap();
    let mut posts = feed.posts.clone();
    let mut store = Store::open(intact_disk.clone(), options.clone()).unwrap();
    for body in [vec![0xaa; 100], vec![0xbb; 100]] {
        posts.push(feed.sign_content(vec![posts.last().unwrap().id()], body));
        store.insert_verified(feed.id, posts[posts.len() - 1..].to_vec(), SOURCE).unwrap();
        store.run_until_idle().unwrap();
    }
    corrupt_bytes(&intact_disk, &[0xaa; 100]);
    let runs =
        intact_disk.list_files().unwrap().into_iter().filter(|name| matches!(name, FileName::Run(TreeName::Index, _)));
    for name in runs {
        for offset in (0..intact_disk.get_length(name).unwrap()).step_by(2000) {
            let disk = Arc::new(intact_disk.copy_contents());
            disk.corrupt_byte(name, offset).unwrap();
            let mut store = Store::open(disk, options.clone()).unwrap();
            assert!(store.get_open_report().is_damaged);
            store.run_until_idle().unwrap();
            assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..), "{name} at {offset}");
        }
    }
}
