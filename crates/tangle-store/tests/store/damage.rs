//! Damage to durable data is detected, never served, and filled again by sync.

use std::collections::BTreeSet;
use std::sync::Arc;

use tangle_core::Post;
use tangle_store::{
    Disk, FileName, MemoryDisk, Store, StoreError, StoreEvent, StoreOptions, back_up_store, check_store,
};

use crate::support::*;

const SEGMENT: FileName = FileName::Segment(1);

fn find_offset(disk: &MemoryDisk, bytes: &[u8]) -> u64 {
    disk.read_to_end(SEGMENT, 0).unwrap().windows(bytes.len()).position(|window| window == bytes).unwrap() as u64
}

/// Reads the feed as a peer would, and returns what was served and whether damage was reported.
fn read_with_repair(store: &mut Store, feed: &Feed) -> (Vec<Post>, bool) {
    let result = store.read_posts(&feed.id, 0..u32::MAX, usize::MAX);
    let is_reported = store.run_until_idle().unwrap().contains(&StoreEvent::Damaged { tangle: feed.id });
    match result {
        Ok(posts) if !is_reported => (posts, false),
        Ok(_) | Err(StoreError::Damaged { .. }) if is_reported => (read_all_posts(store, feed.id), true),
        result => panic!("unexpected result: {result:?}"),
    }
}

#[test]
fn one_damaged_byte_costs_no_post_and_sync_refills_the_reported_loss_of_two() {
    for (segment_bytes, is_flushed) in [(1 << 20, false), (1 << 20, true), (1000, true)] {
        let options = StoreOptions { segment_bytes, preallocated_bytes: 2048, ..StoreOptions::for_device() };
        let (intact_disk, feed) = (create_disk(), Feed::new(1, 5, 30));
        let mut store = Store::open(intact_disk.clone(), options.clone()).unwrap();
        if is_flushed {
            commit_one_by_one(&mut store, &feed);
            store.close().unwrap();
        } else {
            commit_without_flushes(store, &feed);
        }
        for name in intact_disk.list_files().unwrap() {
            let length = intact_disk.get_length(name).unwrap();
            for (offset, byte_count) in (0..length).flat_map(|offset| [(offset, 1), (offset, 2)]) {
                let disk = Arc::new(intact_disk.copy_contents());
                (offset..length.min(offset + byte_count)).for_each(|offset| disk.corrupt_byte(name, offset).unwrap());
                let check = check_store(disk.clone()).unwrap();
                let mut store = Store::open(disk.clone(), options.clone()).unwrap();
                let (posts, is_reported) = read_with_repair(&mut store, &feed);
                assert_eq!(posts, feed.get_posts(..posts.len()), "{name} at {offset}");
                if posts.len() < feed.posts.len() {
                    assert!(byte_count > 1, "{name} at {offset}: {check:?}");
                    assert!(
                        (!check.problems.is_empty() && (is_reported || store.get_open_report().is_damaged))
                            || (!is_flushed
                                && posts.len() + 1 == feed.posts.len()
                                && check.torn_bytes > 0
                                && store.get_open_report().torn_bytes > 0),
                        "{name} at {offset}"
                    );
                }
                store.insert_verified(feed.id, feed.posts.clone(), SOURCE).unwrap();
                store.close().unwrap();
                assert_eq!(read_all_posts(&mut open_store(&disk), feed.id), feed.get_posts(..), "{name} at {offset}");
            }
        }
    }
}

#[test]
fn torn_tail_is_told_apart_from_damage_in_the_middle() {
    let (disk, feed) = (create_disk(), Feed::new(1, 3, 50));
    commit_without_flushes(open_store(&disk), &feed);

    let torn = Arc::new(disk.copy_contents());
    let last_offset = find_offset(&disk, &feed.posts[5].signature().0) + 64 + 49;
    torn.set_length(SEGMENT, last_offset).unwrap();
    let store = open_store(&torn);
    assert!(!store.get_open_report().is_damaged && store.get_open_report().torn_bytes > 0);
    assert_eq!(store.get_committed_log(&feed.id).len(), 5);

    corrupt_bytes(&disk, &feed.posts[4].id().0);
    let mut store = open_store(&disk);
    assert!(store.get_open_report().is_damaged && store.get_open_report().torn_bytes == 0);
    assert_eq!(
        (store.get_committed_log(&feed.id).len(), store.poll_event()),
        (4, Some(StoreEvent::Damaged { tangle: feed.id }))
    );
}

#[test]
fn damage_to_the_last_commit_is_reported_until_the_next_commit_is_durable() {
    // The first size seals the segment with its last frame.
    for segment_bytes in [2000, 1 << 20] {
        let options = StoreOptions { segment_bytes, ..StoreOptions::for_relay() };
        let (damaged_disk, feed) = (create_disk(), Feed::new(1, 1, 2000));
        commit_without_flushes(Store::open(damaged_disk.clone(), options.clone()).unwrap(), &feed);
        corrupt_bytes(&damaged_disk, &feed.posts[3].signature().0);
        for (failing_call, failing_count) in (0..8).flat_map(|call| [(call, 1), (call, 1000)]) {
            let disk = Arc::new(damaged_disk.copy_contents());
            let mut store = Store::open(disk.clone(), options.clone()).unwrap();
            assert!(store.get_committed_log(&feed.id).len() == 3 && store.get_open_report().may_have_lost_data());
            let first_call = disk.get_call_count() + failing_call;
            disk.set_failing_calls(first_call..first_call + failing_count);
            store.put_value(b"has_lost_data", Vec::new());
            let is_committed = store.run_until_idle().is_ok();
            disk.set_failing_calls(0..0);

            let store = open_store(&disk);
            let is_reported = store.get_open_report().may_have_lost_data();
            assert!(is_reported || store.get_value(b"has_lost_data").is_some(), "call {failing_call}");
            assert!(!(is_committed && is_reported), "call {failing_call}");
        }
    }
}

#[test]
fn intact_posts_after_a_damaged_one_are_kept() {
    // root <- 3 <- 4 (damaged) <- 5 <- 6
    //    ^--- branch
    let (disk, mut feed) = (create_disk(), Feed::new(1, 4, 50));
    feed.posts.push(feed.sign_content(vec![feed.id], vec![]));
    let mut store = open_store(&disk);
    commit_one_by_one(&mut store, &feed);
    corrupt_bytes(&disk, &feed.posts[4].signature().0);
    let expected = [feed.get_posts(..4), feed.get_posts(7..)].concat();
    assert_eq!(read_with_repair(&mut store, &feed), (expected, true));

    disk.crash(0);
    let mut store = open_store(&disk);
    assert_eq!(store.read_graph(&feed.id, |graph| graph.list_missing_ancestors()).unwrap(), [feed.posts[4].id()]);
    assert_eq!(ingest_posts(&mut store, feed.id, feed.get_posts(4..5)).accepted_count, 3);
    let ids: BTreeSet<_> = read_all_posts(&mut store, feed.id).iter().map(Post::id).collect();
    assert_eq!(ids, feed.posts.iter().map(|post| post.id()).collect());
    assert_eq!(check_store(disk.clone()).unwrap().problems, Vec::<String>::new());
}

#[test]
fn repair_waits_for_the_commit_in_flight_and_resumes_submissions() {
    let (disk, feed) = (create_disk(), Feed::new(1, 6, 50));
    let mut store = open_store(&disk);
    ingest_posts(&mut store, feed.id, feed.get_posts(..4));
    ingest_posts(&mut store, feed.id, feed.get_posts(4..5));
    store.insert_verified(feed.id, feed.posts[5..7].to_vec(), SOURCE).unwrap();
    let commit = store.poll_job().unwrap();
    store.submit(feed.id, feed.get_posts(7..), SOURCE).unwrap();
    corrupt_bytes(&disk, &feed.posts[4].id().0);
    assert!(matches!(store.read_posts(&feed.id, 4..5, 1), Err(StoreError::Damaged { .. })));
    assert_eq!((store.poll_event(), store.is_damaged(&feed.id)), (None, true));

    store.complete_job(commit.run());
    assert_eq!(list_reports(store.run_until_idle().unwrap()).len(), 2);
    assert_eq!(store.get_committed_log(&feed.id).len(), 4);
    ingest_posts(&mut store, feed.id, feed.get_posts(4..5));
    assert_eq!(read_all_posts(&mut open_store(&disk), feed.id), feed.get_posts(..));
}

#[test]
fn posts_survive_the_loss_of_the_index_and_the_catalog_after_compaction() {
    let (disk, feed) = (create_disk(), Feed::new(1, 100, 100));
    commit_one_by_one(&mut Store::open(disk.clone(), get_small_options()).unwrap(), &feed);
    assert!(!disk.list_files().unwrap().contains(&SEGMENT));
    disk.remove_file(FileName::Catalog).unwrap();
    let mut store = open_store(&copy_without_index(&disk));
    assert!(store.get_open_report().is_damaged);
    assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..));
}

#[test]
fn scrub_finds_damage_that_nobody_reads() {
    let (disk, feeds) = (create_disk(), [Feed::new(1, 30, 100_000), Feed::new(2, 30, 100_000)]);
    let mut store = open_store(&disk);
    feeds.iter().for_each(|feed| commit_one_by_one(&mut store, feed));
    corrupt_bytes(&disk, &feeds[1].posts[30].signature().0);
    let (mut events, mut step_count) = (Vec::new(), 0);
    while store.continue_scrub() {
        events.extend(store.run_until_idle().unwrap());
        step_count += 1;
    }
    assert_eq!((events, step_count), (vec![StoreEvent::Damaged { tangle: feeds[1].id }], 6));
    assert_eq!(feeds.map(|feed| store.get_committed_log(&feed.id).len()), [33, 30]);
}

/// A relay compares durable counts with other relays as soon as it starts, and may be their only other copy.
#[test]
fn a_damaged_post_in_the_replayed_log_is_removed_when_the_store_opens() {
    let (disk, feed) = (create_disk(), Feed::new(1, 4, 50));
    commit_without_flushes(open_store(&disk), &feed);
    corrupt_bytes(&disk, &feed.posts[4].signature().0);
    let mut store = open_store(&disk);
    assert_eq!(store.get_committed_log(&feed.id).len(), 4);
    assert!(store.run_until_idle().unwrap().contains(&StoreEvent::Damaged { tangle: feed.id }));
}

#[test]
fn a_failed_read_is_an_error_and_deletes_nothing() {
    let (intact_disk, feed) = (create_disk(), Feed::new(1, 30, 300));
    commit_one_by_one(&mut Store::open(intact_disk.clone(), get_small_options()).unwrap(), &feed);
    let use_store = |disk: &Arc<MemoryDisk>| {
        let mut store = Store::open(disk.clone(), get_small_options())?;
        let result = store.read_posts(&feed.id, 0..u32::MAX, usize::MAX);
        store.put_value(b"key", vec![1; 5000]);
        for _ in 0..3 {
            store.continue_scrub();
            store.run_until_idle()?;
        }
        assert_eq!((store.get_statistics().damage_count, store.get_open_report().may_have_lost_data()), (0, false));
        store.close().and(result)
    };
    let (first_read, counted_disk) = (intact_disk.get_read_count(), Arc::new(intact_disk.copy_contents()));
    use_store(&counted_disk).unwrap();
    for (read, count) in
        (first_read..counted_disk.get_read_count()).flat_map(|read| [(read, 1), (read, 2), (read, 999)])
    {
        let disk = Arc::new(intact_disk.copy_contents());
        disk.set_failing_reads(read..read + count);
        match use_store(&disk) {
            Ok(posts) => assert_eq!(posts, feed.get_posts(..)),
            Err(error) => assert!(matches!(error, StoreError::Io(_)), "read {read}: {error}"),
        }
        disk.clear_read_errors();
        assert_eq!(use_store(&disk).unwrap(), feed.get_posts(..), "read {read}");
    }
}

#[test]
fn backup_of_a_store_with_a_zeroed_block_fails_and_the_copy_shows_the_damage() {
    let (disk, backup, feed) = (create_disk(), create_disk(), Feed::new(1, 100, 200));
    commit_one_by_one(&mut open_store(&disk), &feed);
    disk.write_at(SEGMENT, 8192, &[0; 4096]).unwrap();
    let message = back_up_store(&*disk, backup.clone()).unwrap_err().to_string();
    assert!(message.contains("damaged") && message.contains(&feed.id.to_string()), "{message}");
    assert_eq!(check_store(backup.clone()).unwrap().damaged_tangles, [feed.id]);
}

#[test]
fn backup_of_a_store_whose_last_commits_are_zeroed_fails() {
    let (disk, feed) = (create_disk(), Feed::new(1, 30, 200));
    commit_without_flushes(open_store(&disk), &feed);
    let offset = find_offset(&disk, &feed.posts[25].signature().0) + 64 + 200;
    disk.write_at(SEGMENT, offset, &[0; 4096]).unwrap();
    assert!(matches!(back_up_store(&*disk, create_disk()), Err(StoreError::BackupDamaged { .. })));
    assert!(open_store(&disk).get_open_report().may_have_lost_data());
}

/// Damage takes the ID of a parent, or the record with the key proof and the root, while no graph is loaded.
#[test]
fn descendants_of_a_lost_record_return_with_it_and_keep_their_arrival_numbers() {
    let feed = Feed::new(1, 101, 20);
    let add_key_signature = feed.posts[1].signature().0;
    for (bytes, lost) in [(&feed.posts[3].id().0[..], 3..4), (&add_key_signature[..], 0..SETUP_COUNT)] {
        for is_flushed in [false, true] {
            let disk = create_disk();
            match is_flushed {
                true => commit_one_by_one(&mut open_store(&disk), &feed),
                false => commit_without_flushes(open_store(&disk), &feed),
            }
            corrupt_bytes(&disk, bytes);
            assert_eq!(read_with_repair(&mut open_store(&disk), &feed), (feed.get_posts(..lost.start), true));

            disk.crash(0);
            let mut store = open_store(&disk);
            let waiting_count = store.get_held_count(&feed.id).unwrap() + store.list_incomplete_posts(&feed.id).len();
            assert_eq!(waiting_count, feed.posts.len() - lost.end);
            ingest_posts(&mut store, feed.id, feed.get_posts(lost.clone()));
            for mut store in [store, open_store(&copy_without_index(&disk))] {
                assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..));
                assert!(store.list_incomplete_posts(&feed.id).is_empty());
                assert_eq!(store.list_arrivals(feed.posts.len() as u64, 1000).unwrap(), []);
            }
        }
    }
}

#[test]
fn the_posts_of_a_record_with_a_damaged_id_keep_their_arrival_numbers() {
    let (disk, feed) = (create_disk(), Feed::new(1, 50, 20));
    let mut store = open_store(&disk);
    ingest_posts(&mut store, feed.id, feed.get_posts(..SETUP_COUNT));
    ingest_posts(&mut store, feed.id, feed.get_posts(SETUP_COUNT..));
    corrupt_bytes(&disk, &feed.posts[6].id().0);
    assert_eq!(read_with_repair(&mut store, &feed), (feed.get_posts(..SETUP_COUNT), true));
    ingest_posts(&mut store, feed.id, feed.get_posts(..));
    assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..));
    assert_eq!(store.list_arrivals(feed.posts.len() as u64, 1000).unwrap(), []);
}

#[test]
fn a_repair_reads_only_in_jobs_and_waits_for_an_unreadable_record() {
    let (disk, feed) = (create_disk(), Feed::new(1, 10, 20));
    let mut store = Store::open(disk.clone(), StoreOptions::for_relay()).unwrap();
    commit_one_by_one(&mut store, &feed);
    corrupt_bytes(&disk, &feed.posts[5].id().0);
    assert!(matches!(store.read_posts(&feed.id, 5..6, 1), Err(StoreError::Damaged { .. })));
    let offset = find_offset(&disk, &feed.posts[9].signature().0);
    disk.set_unreadable_range(SEGMENT, offset..offset + 1);
    assert_eq!((store.run_until_idle().unwrap(), store.get_committed_log(&feed.id).len()), (vec![], 13));

    disk.clear_read_errors();
    assert!(store.poll_job().is_none() && store.is_repair_delayed());
    store.retry_failed_read();
    let retry = store.poll_job().unwrap();
    store.complete_job(retry.run());
    let result = store.poll_job().unwrap().run();
    disk.set_unreadable_range(SEGMENT, 0..u64::MAX);
    store.complete_job(result);
    assert_eq!(store.poll_event(), Some(StoreEvent::Damaged { tangle: feed.id }));
    disk.clear_read_errors();
    ingest_posts(&mut store, feed.id, feed.get_posts(5..6));
    assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..));
}

#[test]
fn damage_to_the_last_commit_of_a_killed_device_spares_its_other_posts() {
    let (disk, feed) = (create_disk(), Feed::new(1, 22, 20));
    let mut store = open_store(&disk);
    ingest_posts(&mut store, feed.id, feed.get_posts(..23));
    ingest_posts(&mut store, feed.id, feed.get_posts(23..));
    corrupt_bytes(&disk, &feed.posts[24].signature().0);
    assert_eq!(read_with_repair(&mut open_store(&disk), &feed), (feed.get_posts(..24), true));
}

#[test]
fn a_consumer_that_passes_lost_posts_gets_them_under_new_numbers() {
    let (disk, feed) = (create_disk(), Feed::new(1, 10, 20));
    commit_one_by_one(&mut open_store(&disk), &feed);
    corrupt_bytes(&disk, &feed.posts[5].id().0);
    let mut store = open_store(&disk);
    read_with_repair(&mut store, &feed);
    store.renumber_lost_posts(8);
    ingest_posts(&mut store, feed.id, feed.get_posts(5..6));
    assert_eq!(
        store.list_arrivals(13, 100).unwrap().into_iter().flat_map(|run| run.range).collect::<Vec<_>>(),
        [8, 9, 10, 11, 12]
    );
}

#[test]
fn damage_to_one_record_of_a_commit_spares_its_other_records() {
    let (disk, feeds) = (create_disk(), [1, 2, 3].map(|seed| Feed::new(seed, 2, 20)));
    let mut store = open_store(&disk);
    feeds.iter().for_each(|feed| drop(store.insert_verified(feed.id, feed.posts.clone(), SOURCE)));
    store.put_value(b"key", vec![1]);
    store.close().unwrap();
    disk.write_at(SEGMENT, 0, &[0; 512]).unwrap();
    let store = open_store(&copy_without_index(&disk));
    assert!(store.get_open_report().is_damaged);
    assert_eq!(
        (feeds.map(|feed| store.get_committed_log(&feed.id).len()), store.get_value(b"key")),
        ([0, 5, 5], Some(&[1][..]))
    );
}

#[test]
fn a_repair_keeps_all_intact_posts_past_the_held_limit() {
    for is_own in [true, false] {
        let (disk, feed) = (create_disk(), Feed::new(1, 50, 1000));
        let options = StoreOptions { max_held_bytes_per_tangle: 10_000, ..StoreOptions::for_device() };
        let mut store = Store::open(disk.clone(), options.clone()).unwrap();
        if is_own {
            store.set_own_identity(&feed.posts[0].id());
        }
        commit_one_by_one(&mut store, &feed);
        corrupt_bytes(&disk, &feed.posts[3].id().0);
        read_with_repair(&mut store, &feed);
        let mut store = Store::open(disk, options).unwrap();
        ingest_posts(&mut store, feed.id, feed.get_posts(3..4));
        assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..));
    }
}

#[test]
fn one_damaged_byte_is_corrected_in_place_and_no_post_is_written_again() {
    let feed = Feed::new(1, 50, 1000);
    for bytes in [&feed.posts[5].id().0[..], &feed.posts[5].signature().0] {
        let disk = create_disk();
        let mut store = open_store(&disk);
        commit_one_by_one(&mut store, &feed);
        let (offset, committed_count) = (find_offset(&disk, bytes), store.get_statistics().committed_post_count);
        disk.corrupt_byte(SEGMENT, offset).unwrap();
        assert_eq!(read_with_repair(&mut store, &feed), (feed.get_posts(..), true));
        assert_eq!((find_offset(&disk, bytes), store.get_statistics().committed_post_count), (offset, committed_count));
        disk.crash(0);
        assert_eq!(check_store(disk).unwrap().problems, Vec::<String>::new());
    }
}

#[test]
fn posts_that_a_repair_rewrites_are_not_skipped_and_do_not_make_the_store_busy() {
    // root <- 3 <- 4 <- 6 <- ... <- 13
    //    ^--- 5 (damaged)
    let (disk, mut feed) = (create_disk(), Feed::new(1, 10, 20));
    feed.posts.insert(5, feed.sign_content(vec![feed.id], vec![]));
    commit_without_flushes(open_store(&disk), &feed);
    corrupt_bytes(&disk, &feed.posts[5].signature().0);
    let mut store = Store::open(disk, StoreOptions { max_pending_bytes: 1000, ..StoreOptions::for_device() }).unwrap();
    assert!(store.has_capacity());
    assert!(matches!(store.find_next_arrival(5), Err(StoreError::Damaged { .. })));
    assert_eq!(store.find_next_arrival(14).unwrap(), None);
    store.run_until_idle().unwrap();
    assert_eq!(store.find_next_arrival(5).unwrap().unwrap().range, 5..13);
}

#[test]
fn a_new_value_of_a_small_store_has_a_second_copy_once_the_log_has_doubled() {
    const VALUE: &[u8] = b"the secret key of an application";
    let (disk, feed) = (create_disk(), Feed::new(1, 100, 1000));
    let mut store = Store::open(disk.clone(), StoreOptions::for_device()).unwrap();
    for (index, post) in feed.posts.iter().enumerate() {
        store.insert_verified(feed.id, vec![post.clone()], SOURCE).unwrap();
        if index == 40 {
            store.put_value(b"key", VALUE.to_vec());
        }
        store.run_until_idle().unwrap();
    }
    drop(store);
    let offset = disk.read_to_end(SEGMENT, 0).unwrap().windows(VALUE.len()).position(|window| window == VALUE).unwrap();
    disk.write_at(SEGMENT, offset as u64, &[0; VALUE.len()]).unwrap();
    assert_eq!(Store::open(disk, StoreOptions::for_device()).unwrap().get_value(b"key"), Some(VALUE));
}
