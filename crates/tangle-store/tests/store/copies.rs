//! The second copies of unsaved own posts.

use std::collections::BTreeSet;
use std::sync::Arc;

use tangle_core::{ClearBody, ExtraParts, PostId, PostParts};
use tangle_store::{Disk, FileName, MemoryDisk, Priority, Source, Store, StoreEvent, StoreOptions};

use crate::support::*;

const BODY_BYTES: usize = 100;
const PARTS: [&[u8]; 2] = [b"the text of the common part", b"the bytes of the file"];

/// Returns a feed whose last post has a text and a file as parts.
fn create_feed() -> Feed {
    let mut feed = Feed::new(1, 4, BODY_BYTES);
    let parts = PostParts::build(PARTS[0].into(), ExtraParts::OnDemand(vec![PARTS[1].into()])).unwrap();
    let clear_body = ClearBody { body_type: 7, target: None, parts: Some(parts.root), data: &[] };
    let post = feed.sign_content(vec![feed.posts.last().unwrap().id()], clear_body.encode().to_vec());
    feed.posts.push(post.with_slices(parts.slices));
    feed
}

fn list_own_ids(feed: &Feed) -> BTreeSet<PostId> {
    feed.posts[SETUP_COUNT - 1..].iter().map(|post| post.id()).collect()
}

/// Commits the posts one by one. Unless `is_copied_at_once`, the store learns only afterwards that they are unsaved.
fn create_store(disk: &Arc<MemoryDisk>, feed: &Feed, is_copied_at_once: bool) -> Store {
    let mut store = open_store(disk);
    store.set_own_identity(&feed.posts[0].id());
    for posts in [&feed.posts[..SETUP_COUNT]].into_iter().chain(feed.posts[SETUP_COUNT..].chunks(1)) {
        store.insert_verified(feed.id, posts.to_vec(), SOURCE).unwrap();
        store.add_unsaved_posts(feed.id, posts.last().map(|post| post.id()).filter(|_| is_copied_at_once));
        store.run_until_idle().unwrap();
    }
    store.set_unsaved_posts(feed.id, &list_own_ids(feed));
    store.run_until_idle().unwrap();
    store
}

/// Does what a device does at its start and in `doctor`, and checks that it has all of `feed`.
fn assert_feed_is_whole(disk: &Arc<MemoryDisk>, feed: &Feed, context: &str) {
    let mut store = open_store(disk);
    store.set_own_identity(&feed.posts[0].id());
    store.set_unsaved_posts(feed.id, &list_own_ids(feed));
    store.run_until_idle().unwrap();
    store.finish_log_check(store.start_log_check().run().unwrap());
    store.run_until_idle().unwrap();
    let list_bodies =
        |posts: Vec<tangle_core::Post>| Vec::from_iter(posts.iter().map(|it| (it.id(), it.body().clone())));
    assert_eq!(list_bodies(read_all_posts(&mut store, feed.id)), list_bodies(feed.get_posts(..)), "{context}");
    let index = feed.posts.len() as u32 - 1;
    store.read_parts(&feed.id, index, 0..2).unwrap();
    store.run_until_idle().unwrap();
    assert_eq!(store.read_parts(&feed.id, index, 0..2).unwrap(), PARTS, "{context}");
}

fn has_bytes(disk: &MemoryDisk, bytes: &[u8]) -> bool {
    find_bytes(disk, bytes).is_some()
}

fn is_copy_file_empty(disk: &MemoryDisk) -> bool {
    disk.read_to_end(FileName::Copies, 512).unwrap().iter().all(|byte| *byte == 0)
}

fn remove_log(disk: &MemoryDisk) {
    let is_log = |name: &FileName| matches!(name, FileName::Segment(_) | FileName::Pack(_));
    disk.list_files().unwrap().into_iter().filter(is_log).for_each(|name| disk.remove_file(name).unwrap());
}

#[test]
fn no_damage_to_one_file_costs_an_unsaved_post() {
    for is_copied_at_once in [true, false] {
        let (disk, feed) = (create_disk(), create_feed());
        drop(create_store(&disk, &feed, is_copied_at_once));
        for (name, has_index) in [(FileName::Segment(1), true), (FileName::Segment(1), false), (FileName::Copies, true)]
        {
            let length = disk.read_to_end(name, 0).unwrap().iter().rposition(|byte| *byte != 0xa5).unwrap() as u64;
            for (offset, is_truncated) in (0..length).step_by(97).flat_map(|offset| [(offset, false), (offset, true)]) {
                let copy = if has_index { Arc::new(disk.copy_contents()) } else { copy_without_index(&disk) };
                if is_truncated { copy.set_length(name, offset) } else { copy.write_at(name, offset, &[7; 300]) }
                    .unwrap();
                let context = format!("{name} at {offset}, is_truncated {is_truncated}, has_index {has_index}");
                assert_feed_is_whole(&copy, &feed, &context);
                // Both files have every post again.
                remove_log(&copy);
                assert_feed_is_whole(&copy_without_index(&copy), &feed, &context);
            }
        }
    }
}

#[test]
fn a_saved_post_leaves_no_copy_and_its_space_is_used_again() {
    let (disk, feed) = (create_disk(), Feed::new(1, 400, 1000));
    let mut store = open_store(&disk);
    for (index, post) in feed.posts.iter().enumerate().skip(SETUP_COUNT - 1) {
        store.insert_verified(feed.id, feed.posts[index.saturating_sub(2)..=index].to_vec(), SOURCE).unwrap();
        store.add_unsaved_posts(feed.id, [post.id()]);
        store.run_until_idle().unwrap();
        // The first content post stays unsaved.
        store.release_saved_post(&feed.id, feed.posts[if index == SETUP_COUNT { index - 1 } else { index }].id());
        store.run_until_idle().unwrap();
    }
    assert!(disk.get_length(FileName::Copies).unwrap() < 8 << 10);
    assert!(!is_copy_file_empty(&disk));
    store.set_unsaved_posts(feed.id, &BTreeSet::new());
    store.close().unwrap();
    assert!(is_copy_file_empty(&disk));
}

#[test]
fn an_erasure_covers_the_copy_after_a_power_loss_at_any_step() {
    let (original, feed) = (create_disk(), create_feed());
    create_store(&original, &feed, true).close().unwrap();
    let (indexes, body) = ([SETUP_COUNT as u32 + 2, feed.posts.len() as u32 - 1], [2; BODY_BYTES]);
    for (job_count, is_saved) in (0..12).flat_map(|count| [(count, false), (count, true)]) {
        for crash_seed in 0..8 {
            let disk = Arc::new(original.copy_contents());
            let mut store = open_store(&disk);
            if is_saved {
                store.set_unsaved_posts(feed.id, &BTreeSet::new());
                store.run_until_idle().unwrap();
            }
            store.erase_bodies(&feed.id, &indexes).unwrap();
            for _ in 0..job_count {
                store.poll_job().into_iter().for_each(|job| store.complete_job(job.run()));
            }
            drop(store);
            disk.crash(crash_seed);
            let mut store = open_store(&disk);
            store.run_until_idle().unwrap();
            let is_erased = store.read_posts(&feed.id, indexes[0]..indexes[0] + 1, 1).unwrap()[0].body().is_detached();
            assert!(is_erased || job_count == 0);
            for bytes in [&body, PARTS[0], PARTS[1]] {
                assert_eq!(has_bytes(&disk, bytes), !is_erased, "{job_count} jobs, seed {crash_seed}");
            }
            if is_erased && !is_saved {
                // The header's copy stays, since the later posts need it.
                drop(store);
                remove_log(&disk);
                let mut store = open_store(&copy_without_index(&disk));
                store.run_until_idle().unwrap();
                assert_eq!(read_all_posts(&mut store, feed.id).len(), feed.posts.len());
            }
        }
    }
}

#[test]
fn a_post_whose_commit_fails_gets_no_copy() {
    let (disk, mut feed) = (create_disk(), create_feed());
    let mut store = create_store(&disk, &feed, true);
    let post = feed.sign_content(vec![feed.posts.last().unwrap().id()], vec![9; 50_000]);
    store.insert_verified(feed.id, vec![post.clone()], SOURCE).unwrap();
    store.add_unsaved_posts(feed.id, [post.id()]);
    disk.set_capacity(Some(disk.get_used_bytes()));
    store.run_until_idle().unwrap_err();
    assert!(!has_bytes(&disk, &post.signature().0));

    // There is room for the commit and not for the copy, which follows the next commit.
    disk.set_capacity(Some(disk.get_used_bytes() + 60_000));
    store.run_until_idle().unwrap();
    disk.set_capacity(None);
    store.put_value(b"key", Vec::new());
    store.run_until_idle().unwrap();
    drop(store);
    remove_log(&disk);
    feed.posts.push(post);
    let mut store = open_store(&copy_without_index(&disk));
    store.run_until_idle().unwrap();
    assert_eq!(read_all_posts(&mut store, feed.id).pop().unwrap().body(), feed.posts.last().unwrap().body());
}

#[test]
fn a_restoration_continues_after_a_crash_at_any_step() {
    let (original, feed) = (create_disk(), create_feed());
    // The index does not have the last post, so only `copies` shows that the log has lost it.
    let open_store = |disk: &Arc<MemoryDisk>| Store::open(disk.clone(), StoreOptions::for_device()).unwrap();
    let (last_post, earlier_posts) = feed.posts.split_last().unwrap();
    let mut store = open_store(&original);
    store.set_own_identity(&feed.posts[0].id());
    store.put_value(b"padding", vec![1; 20_000]);
    for posts in [earlier_posts.to_vec(), vec![last_post.clone()]] {
        store.insert_verified(feed.id, posts.clone(), SOURCE).unwrap();
        store.add_unsaved_posts(feed.id, posts.last().map(|post| post.id()));
        store.run_until_idle().unwrap();
    }
    drop(store);
    let (name, offset) = find_bytes(&original, &last_post.signature().0).unwrap();
    for job_count in 0..10 {
        let disk = Arc::new(original.copy_contents());
        disk.set_length(name, offset).unwrap();
        let mut store = open_store(&disk);
        store.set_own_identity(&feed.posts[0].id());
        for _ in 0..job_count {
            store.poll_job().into_iter().for_each(|job| store.complete_job(job.run()));
        }
        drop(store);
        let mut store = open_store(&disk);
        store.set_own_identity(&feed.posts[0].id());
        store.set_unsaved_posts(feed.id, &list_own_ids(&feed));
        store.run_until_idle().unwrap();
        let context = format!("{job_count} jobs");
        assert_eq!(store.read_parts(&feed.id, feed.posts.len() as u32 - 1, 0..2).unwrap(), PARTS, "{context}");
        drop(store);
        assert_feed_is_whole(&disk, &feed, &context);
    }
}

#[test]
fn a_post_that_is_discarded_during_a_compaction_leaves_the_disk() {
    let (feed, other_feed) = (Feed::new(1, 4, BODY_BYTES), Feed::new(2, 1, 30_000));
    let discarded = feed.posts.last().unwrap();
    for job_count in 0..20 {
        let disk = create_disk();
        let mut store = open_store(&disk);
        store.insert_verified(feed.id, feed.posts[..SETUP_COUNT].to_vec(), SOURCE).unwrap();
        assert_eq!(ingest_posts(&mut store, feed.id, feed.get_posts(SETUP_COUNT + 1..)).held_count, 3);
        // These keep the share of garbage in the pack too low for another compaction.
        store.insert_verified(other_feed.id, other_feed.posts.clone(), SOURCE).unwrap();
        store.put_value(b"garbage", vec![1; 100_000]);
        for _ in 0..job_count {
            store.poll_job().into_iter().for_each(|job| store.complete_job(job.run()));
        }
        let delayed_result = store.poll_job().map(|job| job.run());
        store.discard_stranded_posts(&feed.id, &[(discarded.id(), None)]).unwrap();
        while let Some(job) = store.poll_job() {
            store.complete_job(job.run());
        }
        delayed_result.into_iter().for_each(|result| store.complete_job(result));
        store.run_until_idle().unwrap();
        assert!(!has_bytes(&disk, discarded.body().bytes_or_empty()), "{job_count} jobs");
    }
}

#[test]
fn a_device_announces_the_stored_file_of_a_post_that_returns_after_damage() {
    let (disk, feed) = (create_disk(), create_feed());
    let last_index = feed.posts.len() - 1;
    let mut store = open_store(&disk);
    store.set_own_identity(&feed.posts[0].id());
    commit_one_by_one(&mut store, &feed);
    corrupt_bytes(&disk, &feed.posts[last_index - 1].id().0);
    store.read_posts(&feed.id, 0..u32::MAX, usize::MAX).unwrap_err();
    store.run_until_idle().unwrap();
    assert!(read_all_posts(&mut store, feed.id).len() < last_index);

    store.insert_verified(feed.id, feed.posts[..last_index].to_vec(), SOURCE).unwrap();
    let (index, source) = (last_index as u32, Source::NONE);
    let expected_event = StoreEvent::PartsCommitted { tangle: feed.id, index, source, concerns_readers: false };
    assert!(store.run_until_idle().unwrap().contains(&expected_event));
    assert_eq!(store.read_parts(&feed.id, index, 0..2).unwrap(), PARTS);
}

#[test]
fn a_copied_value_survives_the_loss_of_the_log_and_its_copy_ends_with_a_flush() {
    let open_copying_store = |disk: &Arc<MemoryDisk>, flush_interval_bytes| {
        let options = StoreOptions { flush_interval_bytes, ..StoreOptions::for_device() };
        let mut store = Store::open(disk.clone(), options).unwrap();
        store.copy_values(b"copied/").unwrap();
        store
    };
    // A crash between a commit and its copy leaves the same files as a store that did not copy the value.
    for is_copied_at_once in [true, false] {
        let (disk, feed) = (create_disk(), Feed::new(1, 40, 4000));
        let mut store = open_copying_store(&disk, u64::MAX);
        store.insert_verified(feed.id, feed.posts[..30].to_vec(), SOURCE).unwrap();
        store.close().unwrap();
        let mut store = match is_copied_at_once {
            true => open_copying_store(&disk, u64::MAX),
            false => Store::open(disk.clone(), StoreOptions::for_device()).unwrap(),
        };
        store.set_own_identity(&feed.posts[0].id());
        store.insert_verified(feed.id, feed.posts[30..31].to_vec(), SOURCE).unwrap();
        [b"copied/key", b"single/key"].iter().for_each(|key| store.put_value(*key, b"value".to_vec()));
        store.run_until_idle().unwrap();
        drop(store);
        if !is_copied_at_once {
            open_copying_store(&disk, u64::MAX).run_until_idle().unwrap();
        }

        let (name, offset) = find_bytes(&disk, b"single/key").unwrap();
        disk.set_length(name, offset).unwrap();
        for _ in 0..2 {
            let mut store = open_copying_store(&disk, 1);
            assert_eq!([b"copied/key", b"single/key"].map(|key| store.get_value(key)), [Some(&b"value"[..]), None]);
            store.run_until_idle().unwrap();
            store.close().unwrap();
            assert!(is_copy_file_empty(&disk));
        }
    }
}

/// Each process skips a random count of sequence numbers, so the lost ones may be far above the last intact one.
#[test]
fn lost_sequence_numbers_stay_known_and_are_not_issued_again() {
    for is_first_commit_lost in [true, false] {
        let (disk, feed) = (create_disk(), Feed::new(1, 40, 4000));
        let mut store = open_store(&disk);
        ingest_posts(&mut store, feed.id, feed.get_posts(..30));
        store.close().unwrap();
        let (mut store, mut sequences) = (open_store(&disk), Vec::new());
        for index in 30..32 {
            ingest_posts(&mut store, feed.id, feed.get_posts(index..index + 1));
            sequences.push(store.get_last_sequence());
        }
        drop(store);
        let lost_index = if is_first_commit_lost { 30 } else { 31 };
        let (name, offset) = find_bytes(&disk, &feed.posts[lost_index].signature().0).unwrap();
        disk.set_length(name, offset).unwrap();
        // With this file, the posts would return under their former numbers.
        disk.remove_file(FileName::ArrivalIds).unwrap();

        for end_index in 33..36 {
            let mut store = open_store(&disk);
            assert_eq!(store.get_last_sequence() < sequences[1], end_index == 33);
            assert!(sequences.iter().all(|sequence| store.is_known_sequence(*sequence).unwrap()));
            ingest_posts(&mut store, feed.id, feed.get_posts(..end_index));
            assert_eq!(store.find_next_arrival(sequences[1]).unwrap().unwrap().range.start, lost_index as u32);
            assert!(!store.is_known_sequence(store.get_last_sequence() + 1).unwrap());
        }
    }
}

#[test]
fn an_unsynced_value_shares_the_disk_job_of_a_live_post() {
    let count_disk_jobs = |store: &mut Store| {
        let mut job_count = 0;
        while let jobs = Vec::from_iter(std::iter::from_fn(|| store.poll_job()))
            && !jobs.is_empty()
        {
            job_count += jobs.iter().filter(|job| job.lane() == tangle_store::Lane::Disk).count();
            jobs.into_iter().for_each(|job| store.complete_job(job.run()));
        }
        job_count
    };
    let (disk, feed) = (create_disk(), Feed::new(1, 2, BODY_BYTES));
    let (mut store, last_index) = (open_store(&disk), feed.posts.len() - 1);
    ingest_posts(&mut store, feed.id, feed.get_posts(..last_index));
    store.put_unsynced_value(b"key", b"first value".to_vec());
    store.submit_with_priority(feed.id, feed.get_posts(last_index..), SOURCE, Priority::Live).unwrap();
    assert_eq!(count_disk_jobs(&mut store), 1);
    assert!(has_bytes(&disk, b"first value"));
}

/// The first case loses the end of the log. In the second, the file `arrivals` is pruned and the graph's pages have the IDs.
#[test]
fn posts_of_an_erased_record_return_under_their_sequence_numbers() {
    for is_closed in [false, true] {
        let (disk, feed) = (create_disk(), Feed::new(1, 200, 10));
        let (mut store, kept_count) = (open_store(&disk), feed.posts.len() - 100);
        ingest_posts(&mut store, feed.id, feed.get_posts(..kept_count));
        ingest_posts(&mut store, feed.id, feed.get_posts(kept_count..));
        let expected = store.list_arrivals(0, usize::MAX).unwrap();
        if is_closed {
            store.close().unwrap();
            assert_eq!(disk.get_length(FileName::ArrivalIds).unwrap(), 0);
        }
        let (name, start) = find_bytes(&disk, &feed.posts[kept_count].id().0).unwrap();
        let (_, end) = find_bytes(&disk, &feed.posts.last().unwrap().signature().0).unwrap();
        disk.write_at(name, start, &vec![0; (end + 64 - start) as usize]).unwrap();

        let mut store = open_store(&disk);
        store.continue_scrub();
        store.run_until_idle().unwrap();
        assert_eq!(store.get_committed_log(&feed.id).len() as usize, kept_count, "is_closed {is_closed}");
        ingest_posts(&mut store, feed.id, feed.get_posts(..));
        assert_eq!(store.list_arrivals(0, usize::MAX).unwrap(), expected, "is_closed {is_closed}");
    }
}
