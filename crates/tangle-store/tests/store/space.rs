//! Disk use and its reclamation.

use std::sync::Arc;

use tangle_store::{Disk, FileName, MemoryDisk, Store, StoreError, StoreOptions, TreeName, check_store};

use crate::support::*;

#[test]
fn posts_that_arrive_one_at_a_time_take_at_most_200_bytes_beyond_their_bodies() {
    const POST_COUNT: usize = 1000;
    let (disk, mut feed) = (create_disk(), Feed::new(1, 8, 200));
    while feed.posts.len() < SETUP_COUNT + POST_COUNT {
        let parents = (1..=8).map(|part| feed.posts[2 + (feed.posts.len() - 3) * part / 8].id()).collect();
        feed.posts.push(feed.sign_content(parents, vec![0; 200]));
    }
    let mut store = open_store(&disk);
    commit_one_by_one(&mut store, &feed);
    store.close().unwrap();
    let overhead = disk.get_used_bytes() as usize / POST_COUNT - 200;
    assert!(overhead <= 200, "{overhead} bytes a post");
}

#[test]
fn a_value_that_changes_with_each_post_keeps_a_device_within_200_bytes_a_post() {
    const POST_COUNT: usize = 4000;
    let (disk, feed) = (create_disk(), Feed::new(1, POST_COUNT, 200));
    let mut store = Store::open(disk.clone(), StoreOptions::for_device()).unwrap();
    for (index, post) in feed.posts.iter().enumerate() {
        store.insert_verified(feed.id, vec![post.clone()], SOURCE).unwrap();
        store.put_value(b"key", vec![index as u8; 300]);
        store.run_until_idle().unwrap();
        let used_bytes = disk.get_used_bytes() as usize;
        assert!(index < POST_COUNT / 2 || used_bytes <= 400 * index, "{used_bytes} bytes for {index} posts");
    }
    assert_eq!(read_all_posts(&mut open_store(&disk), feed.id), feed.get_posts(..));
}

#[test]
fn space_of_a_dropped_tangle_is_reclaimed() {
    let (disk, kept, dropped) = (create_disk(), Feed::new(1, 40, 10), Feed::new(2, 40, 5000));
    let options = StoreOptions {
        segment_bytes: 50_000,
        preallocated_bytes: 0,
        flush_interval_bytes: 10_000,
        ..StoreOptions::for_relay()
    };
    let mut store = Store::open(disk.clone(), options).unwrap();
    for end in SETUP_COUNT..=kept.posts.len() {
        store.insert_verified(kept.id, kept.posts[..end].to_vec(), SOURCE).unwrap();
        store.insert_verified(dropped.id, dropped.posts[..end].to_vec(), SOURCE).unwrap();
        store.run_until_idle().unwrap();
    }
    assert!(disk.get_used_bytes() > 200_000);
    store.drop_tangle(&dropped.id).unwrap();
    store.run_until_idle().unwrap();
    assert!(disk.get_used_bytes() < 25_000, "{} bytes", disk.get_used_bytes());
    assert_eq!(
        store.get_statistics().disk_bytes.abs_diff(disk.get_used_bytes()),
        [FileName::Format, FileName::Manifest(TreeName::Index)]
            .map(|name| disk.get_length(name).unwrap())
            .iter()
            .sum::<u64>()
    );

    let mut store = open_store(&disk);
    assert_eq!((store.list_tangles(), read_all_posts(&mut store, kept.id)), (vec![kept.id], kept.get_posts(..)));
}

#[test]
fn small_commits_overwrite_the_padding_also_after_a_restart() {
    // A new store flushes its index when its log has doubled, so the first commit exceeds the sum of the others.
    const INITIAL_POST_COUNT: usize = SETUP_COUNT + 15;
    let (disk, feed) = (create_disk(), Feed::new(1, 20, 10));
    ingest_posts(&mut open_store(&disk), feed.id, feed.get_posts(..INITIAL_POST_COUNT));
    let used_bytes = disk.get_used_bytes();
    for end in INITIAL_POST_COUNT + 1..=feed.posts.len() {
        let mut store = open_store(&disk);
        assert_eq!((store.get_open_report().torn_bytes, store.get_open_report().is_damaged), (0, false));
        assert_eq!(ingest_posts(&mut store, feed.id, feed.get_posts(..end)).accepted_count, 1);
        assert_eq!(disk.get_used_bytes(), used_bytes);
    }
    assert_eq!(read_all_posts(&mut open_store(&disk), feed.id), feed.get_posts(..));
}

#[test]
fn commit_succeeds_on_a_disk_without_room_for_padding() {
    let (disk, feed) = (create_disk(), Feed::new(1, 1, 10));
    disk.set_capacity(Some(4000));
    let mut store = open_store(&disk);
    store.insert_verified(feed.id, feed.posts.clone(), SOURCE).unwrap();
    store.run_until_idle().unwrap();
    assert_eq!(read_all_posts(&mut open_store(&disk), feed.id), feed.get_posts(..));
}

#[test]
fn tangle_with_pending_posts_is_not_dropped() {
    let (feed, mut store) = (Feed::new(1, 1, 10), open_store(&create_disk()));
    store.submit(feed.id, feed.get_posts(..), SOURCE).unwrap();
    assert!(matches!(store.drop_tangle(&feed.id), Err(StoreError::TangleInUse { .. })));
    store.run_until_idle().unwrap();
    store.drop_tangle(&feed.id).unwrap();
    assert_eq!(ingest_posts(&mut store, feed.id, feed.get_posts(..3)).accepted_count, 3);
    assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..3));
}

#[test]
fn space_of_overwritten_values_is_reclaimed() {
    let disk = create_disk();
    let options = StoreOptions { flush_interval_bytes: 10_000, preallocated_bytes: 0, ..StoreOptions::for_device() };
    let mut store = Store::open(disk.clone(), options).unwrap();
    for number in 0..=255 {
        store.put_value(b"key", vec![number; 1000]);
        store.run_until_idle().unwrap();
        assert!(disk.get_used_bytes() < 15_000, "{} bytes", disk.get_used_bytes());
    }
    assert_eq!(open_store(&disk).get_value(b"key"), Some(&[255; 1000][..]));
}

#[test]
fn dropping_a_tangle_on_a_full_disk_makes_room_for_a_failed_commit() {
    let (disk, kept, dropped) = (create_disk(), Feed::new(1, 1100, 200), Feed::new(2, 300, 200));
    let mut store = Store::open(disk.clone(), StoreOptions::for_relay()).unwrap();
    ingest_posts(&mut store, dropped.id, dropped.get_posts(..));
    ingest_posts(&mut store, kept.id, kept.get_posts(..1000));
    store.submit(kept.id, kept.get_posts(1000..), SOURCE).unwrap();
    for _ in 0..2 {
        disk.set_capacity(Some(disk.get_used_bytes()));
        assert!(matches!(store.run_until_idle(), Err(StoreError::WriteFailed { .. })));
    }
    store.drop_tangle(&dropped.id).unwrap();
    store.run_until_idle().unwrap();
    disk.crash(0);
    let mut store = open_store(&disk);
    assert_eq!((store.list_tangles(), read_all_posts(&mut store, kept.id)), (vec![kept.id], kept.get_posts(..)));
}

/// Returns a store whose disk is full, with a failed commit that needs the space of most texts of the first feed.
fn open_full_store(disk: &Arc<MemoryDisk>, [evicted, kept]: &[Feed; 2]) -> Store {
    let mut store = open_store(disk);
    ingest_posts(&mut store, evicted.id, evicted.get_posts(..));
    store.submit(kept.id, kept.get_posts(..), SOURCE).unwrap();
    for _ in 0..2 {
        disk.set_capacity(Some(disk.get_used_bytes()));
        assert!(matches!(store.run_until_idle(), Err(StoreError::WriteFailed { .. })));
    }
    store.evict_all_content(&evicted.id, &Vec::from_iter(0..evicted.posts.len() as u32), (b"evicted", b"")).unwrap();
    store
}

#[test]
fn eviction_on_a_full_disk_makes_room_for_a_failed_commit_and_survives_a_crash_at_any_call() {
    let feeds = [Feed::new(1, 70, 4000), Feed::new(2, 50, 4000)];
    for call_count in 0.. {
        let disk = create_disk();
        let mut store = open_full_store(&disk, &feeds);
        let failing_call = disk.get_call_count() + call_count;
        disk.set_failing_calls(failing_call..u64::MAX);
        let is_committed = store.run_until_idle().or_else(|_| store.run_until_idle()).is_ok();
        let is_interrupted = disk.get_call_count() > failing_call;
        assert!(is_committed || is_interrupted);

        let disk = Arc::new(disk.copy_contents());
        disk.set_capacity(None);
        disk.crash(call_count);
        assert_eq!(check_store(disk.clone()).unwrap().problems, [""; 0], "after {call_count} calls");
        let mut store = open_store(&disk);
        store.run_until_idle().unwrap();
        let posts = read_all_posts(&mut store, feeds[0].id);
        assert!(posts.iter().map(|post| post.id()).eq(feeds[0].posts.iter().map(|post| post.id())));
        assert!(!store.get_open_report().is_damaged && !store.is_erasing());
        assert!(store.get_value(b"evicted").is_some() || posts.iter().all(|post| !post.body().is_detached()));
        if is_committed {
            assert!(posts[SETUP_COUNT..].iter().all(|post| post.body().is_detached()));
            assert_eq!(read_all_posts(&mut store, feeds[1].id), feeds[1].get_posts(..));
        }
        if !is_interrupted {
            break;
        }
    }
}

const ERASED_TEXT: &[u8] = b"a text that is erased while no compaction has room for its pack";

/// Returns a store with room for commits only. It has three copies of the last post: in a dropped tangle, in a record of
/// held posts, and in the log.
fn open_store_with_stale_copies(disk: &Arc<MemoryDisk>) -> (Store, Feed) {
    let (mut store, mut feed) = (open_store(disk), Feed::new(1, 1, 10));
    feed.posts.push(feed.sign_content(vec![feed.posts[3].id()], ERASED_TEXT.to_vec()));
    let large_feed = Feed::new(2, 5, 30_000);
    ingest_posts(&mut store, large_feed.id, large_feed.get_posts(..));
    ingest_posts(&mut store, feed.id, feed.get_posts(..));
    store.drop_tangle(&feed.id).unwrap();
    store.run_until_idle().unwrap();
    ingest_posts(&mut store, feed.id, feed.get_posts(4..));
    ingest_posts(&mut store, feed.id, feed.get_posts(..4));
    disk.set_capacity(Some(disk.get_used_bytes() + 50_000));
    (store, feed)
}

#[test]
fn an_erasure_without_room_for_a_compaction_zeroes_all_copies_and_ends() {
    let disk = create_disk();
    let (mut store, feed) = open_store_with_stale_copies(&disk);
    for _ in 0..2 {
        store.erase_bodies(&feed.id, &[4]).unwrap();
        store.run_until_idle().unwrap();
        assert_eq!((find_bytes(&disk, ERASED_TEXT), store.is_erasing()), (None, false));
        assert!(store.put_bodies(&feed.id, vec![(4, ERASED_TEXT.into())]).unwrap());
        store.run_until_idle().unwrap();
    }
    assert!(disk.get_length(FileName::Segment(1)).is_ok());
    disk.set_capacity(None);
    for seconds in 0..5 {
        store.advance_retention(std::time::Duration::from_secs(seconds));
        store.run_until_idle().unwrap();
    }
    assert!(disk.get_length(FileName::Segment(1)).is_err());
    assert_eq!((read_all_posts(&mut store, feed.id), store.get_statistics().damage_count), (feed.get_posts(..), 0));
}

#[test]
fn an_erasure_without_room_for_a_compaction_survives_a_crash_at_any_call() {
    for call_count in 0.. {
        let disk = create_disk();
        let (mut store, feed) = open_store_with_stale_copies(&disk);
        store.erase_bodies(&feed.id, &[4]).unwrap();
        let failing_call = disk.get_call_count() + call_count;
        disk.set_failing_calls(failing_call..u64::MAX);
        _ = store.run_until_idle();
        let is_interrupted = disk.get_call_count() > failing_call;
        disk.set_failing_calls(0..0);
        disk.crash(call_count);
        for disk in [copy_without_index(&disk), disk] {
            assert_eq!(check_store(disk.clone()).unwrap().problems, [""; 0], "after {call_count} calls");
            let mut store = open_store(&disk);
            store.run_until_idle().unwrap();
            let posts = read_all_posts(&mut store, feed.id);
            assert_eq!((&posts[..4], store.get_statistics().damage_count), (&feed.get_posts(..4)[..], 0));
            assert_eq!(posts[4].body().is_detached(), find_bytes(&disk, ERASED_TEXT).is_none(), "{call_count} calls");
        }
        if !is_interrupted {
            break;
        }
    }
}

/// Erases a body that was damaged and then supplied again, on a disk with `free_bytes`. Tells whether any of it is left.
fn erase_damaged_body(free_bytes: u64) -> bool {
    let (disk, mut feed, large_feed) = (create_disk(), Feed::new(1, 1, 10), Feed::new(2, 5, 30_000));
    let mut store = open_store(&disk);
    feed.posts.push(feed.sign_content(vec![feed.posts[3].id()], ERASED_TEXT.to_vec()));
    ingest_posts(&mut store, large_feed.id, large_feed.get_posts(..));
    ingest_posts(&mut store, feed.id, feed.get_posts(..));
    let supply_body = |store: &mut Store| {
        store.run_until_idle().unwrap();
        assert!(store.put_bodies(&feed.id, vec![(4, ERASED_TEXT.into())]).unwrap());
        store.run_until_idle().unwrap();
    };
    // A body that is supplied after its header is a blob.
    store.erase_bodies(&feed.id, &[4]).unwrap();
    supply_body(&mut store);
    let (name, offset) = find_bytes(&disk, ERASED_TEXT).unwrap();
    (offset..offset + 8).for_each(|offset| disk.corrupt_byte(name, offset).unwrap());
    while store.continue_scrub() {
        store.run_until_idle().unwrap();
    }
    supply_body(&mut store);
    disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
    store.erase_bodies(&feed.id, &[4]).unwrap();
    store.run_until_idle().unwrap();
    find_bytes(&disk, &ERASED_TEXT[8..]).is_some()
}

#[test]
fn an_erasure_without_room_for_a_compaction_zeroes_a_damaged_copy() {
    assert!(!erase_damaged_body(1 << 30));
    assert!(!erase_damaged_body(50_000), "the damaged copy is still on the full disk");
}

#[test]
fn an_erasure_ends_if_the_disk_fills_at_any_step_of_a_compaction() {
    let mut feed = Feed::new(1, 300, 10);
    feed.posts.push(feed.sign_content(vec![feed.id], ERASED_TEXT.to_vec()));
    for (job_count, is_restarted) in (1..9).flat_map(|count| [(count, false), (count, true)]) {
        let disk = create_disk();
        let mut store = open_store(&disk);
        ingest_posts(&mut store, feed.id, feed.get_posts(..));
        store.put_value(b"makes a compaction due", vec![1; 100_000]);
        for _ in 0..job_count {
            store.poll_job().into_iter().for_each(|job| store.complete_job(job.run()));
        }
        if is_restarted {
            drop(store);
            store = open_store(&disk);
        }
        disk.set_capacity(Some(0));
        store.erase_bodies(&feed.id, &[feed.posts.len() as u32 - 1]).unwrap();
        let context = format!("{job_count} jobs, is_restarted {is_restarted}");
        store.run_until_idle().unwrap_err();
        // There is room for the commits of the erasure, and for nothing else.
        disk.set_capacity(Some(disk.get_used_bytes() + 400));
        store.run_until_idle().unwrap();
        assert_eq!(find_bytes(&disk, ERASED_TEXT), None, "{context}");

        drop(store);
        disk.set_capacity(None);
        disk.crash(job_count);
        for disk in [copy_without_index(&disk), disk] {
            let mut store = open_store(&disk);
            assert!(!store.get_open_report().is_damaged, "{context}");
            assert_eq!(read_all_posts(&mut store, feed.id)[..303], feed.get_posts(..303), "{context}");
        }
    }
}
