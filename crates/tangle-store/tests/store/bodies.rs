//! Posts without bodies, parts, and erasure.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::{COMMON_PART, ClearBody, ExtraParts, Post, PostParts};
use tangle_store::{Source, Store, StoreError, StoreEvent, StoreOptions, check_store};

use crate::support::*;

fn create_text(kind: &str, index: usize) -> Bytes {
    format!("<{kind} of entry {index}>").repeat(10).into()
}

fn create_parts(index: usize) -> PostParts {
    PostParts::build(create_text("part", index), ExtraParts::None).unwrap()
}

fn create_feed(content_count: usize) -> Feed {
    create_feed_with_parts(content_count, |_| false)
}

fn create_feed_with_parts(content_count: usize, has_parts: fn(usize) -> bool) -> Feed {
    let mut feed = Feed::new(1, 0, 0);
    for index in SETUP_COUNT..SETUP_COUNT + content_count {
        let clear_body = ClearBody { body_type: 7, target: None, parts: Some(create_parts(index).root), data: &[] };
        let body = if has_parts(index) { clear_body.encode() } else { create_text("body", index) };
        feed.posts.push(feed.sign_content(vec![feed.posts[index - 1].id()], body.into()));
    }
    feed
}

fn list_missing_indexes(store: &mut Store, feed: &Feed) -> Vec<u32> {
    store.list_missing_bodies(&feed.id, u32::MAX, usize::MAX).unwrap().iter().map(|missing| missing.index).collect()
}

#[test]
fn bodies_follow_their_headers_and_a_wrong_one_is_skipped() {
    let (disk, feed) = (create_disk(), create_feed(4));
    let mut store = open_store(&disk);
    ingest_posts(&mut store, feed.id, feed.get_posts(..).iter().map(Post::without_body).collect());
    let missing = store.list_missing_bodies(&feed.id, 6, 1).unwrap()[0];
    assert_eq!(
        (missing.index, missing.id, missing.digest),
        (5, feed.posts[5].id(), feed.posts[5].body().compute_digest())
    );

    let bodies = [(6, 6), (4, 4), (5, 4), (4, 4), (9, 9)].map(|(index, text)| (index, create_text("body", text)));
    assert!(store.put_bodies(&feed.id, bodies.to_vec()).unwrap());
    assert_eq!(
        store.run_until_idle().unwrap(),
        [StoreEvent::BodiesCommitted { tangle: feed.id, indexes: vec![4, 6], source: Source::NONE }]
    );
    assert_eq!(
        (list_missing_indexes(&mut store, &feed), store.count_missing_bodies(&feed.id).unwrap()),
        (vec![5, 3], 2)
    );
    assert_eq!(store.read_posts(&feed.id, 6..7, 1).unwrap(), feed.get_posts(6..));
}

#[test]
fn a_new_header_is_listed_after_all_earlier_bodies_have_arrived() {
    let (disk, feed) = (create_disk(), create_feed(3));
    let mut store = open_store(&disk);
    ingest_posts(&mut store, feed.id, feed.get_posts(..SETUP_COUNT));
    for index in SETUP_COUNT..feed.posts.len() {
        ingest_posts(&mut store, feed.id, feed.get_posts(index..=index).iter().map(Post::without_body).collect());
        assert_eq!(store.find_newest_missing_body(&feed.id, index as u32).unwrap(), None);
        assert_eq!(list_missing_indexes(&mut store, &feed), [index as u32]);
        store.put_bodies(&feed.id, vec![(index as u32, create_text("body", index))]).unwrap();
        store.run_until_idle().unwrap();
        assert!(list_missing_indexes(&mut store, &feed).is_empty());
    }
}

/// Tombstones in memory cost no reads, so this compares durations. The minimum of many does not depend on the load.
#[test]
fn a_new_header_does_not_repeat_the_scan_of_the_tombstones_of_fetched_bodies() {
    const FETCHED_COUNT: usize = 8000;
    let (disk, feed) = (create_disk(), create_feed(FETCHED_COUNT + 50));
    let options = StoreOptions { max_memtable_bytes: 1 << 30, ..StoreOptions::default() };
    let (mut store, end_index) = (Store::open(disk, options).unwrap(), SETUP_COUNT + FETCHED_COUNT);
    ingest_posts(&mut store, feed.id, feed.get_posts(..end_index));
    // A fulfilled demand leaves a tombstone, as that of an attachment does.
    let indexes = Vec::from_iter(SETUP_COUNT as u32..end_index as u32);
    store.evict_all_content(&feed.id, &indexes, (b"evicted", b"")).unwrap();
    store.run_until_idle().unwrap();
    assert_eq!(store.request_bodies(&feed.id, &indexes).unwrap(), indexes);
    store.run_until_idle().unwrap();
    // The oldest body stays missing.
    let bodies = (SETUP_COUNT + 1..end_index).map(|index| (index as u32, create_text("body", index)));
    store.put_bodies(&feed.id, bodies.collect()).unwrap();
    store.run_until_idle().unwrap();
    let mut durations = Vec::new();
    for index in end_index..feed.posts.len() {
        ingest_posts(&mut store, feed.id, vec![feed.get_posts(index..=index)[0].without_body()]);
        let start_time = Instant::now();
        assert_eq!(store.find_newest_missing_body(&feed.id, index as u32).unwrap(), Some(SETUP_COUNT as u32));
        durations.push(start_time.elapsed());
        assert_eq!(list_missing_indexes(&mut store, &feed), [index as u32, SETUP_COUNT as u32]);
        store.put_bodies(&feed.id, vec![(index as u32, create_text("body", index))]).unwrap();
        store.run_until_idle().unwrap();
    }
    let shortest_duration = *durations.iter().min().unwrap();
    println!("the first scan took {:?}, and the shortest {shortest_duration:?}", durations[0]);
    assert!(20 * shortest_duration < durations[0]);
}

#[test]
fn a_failed_read_during_a_pending_demand_hides_no_newer_missing_body() {
    let (disk, feed) = (create_disk(), create_feed(3000));
    let (evicted_index, missing_index) = (SETUP_COUNT as u32, feed.posts.len() as u32 - 1);
    let mut store = open_store(&disk);
    ingest_posts(&mut store, feed.id, feed.get_posts(..=SETUP_COUNT));
    ingest_posts(&mut store, feed.id, feed.get_posts(SETUP_COUNT + 1..).iter().map(Post::without_body).collect());
    store.evict_all_content(&feed.id, &[evicted_index], (b"evicted", b"")).unwrap();
    store.run_until_idle().unwrap();
    store.close().unwrap();
    let mut store =
        Store::open(disk.clone(), StoreOptions { index_cache_bytes: 0, ..StoreOptions::default() }).unwrap();
    assert_eq!(store.request_bodies(&feed.id, &[evicted_index]).unwrap(), [evicted_index]);
    // This replaces the cached block of the newest rows.
    store.find_newest_missing_body(&feed.id, evicted_index + 2).unwrap();
    disk.set_failing_reads(0..u64::MAX);
    let result = store.find_newest_missing_body(&feed.id, u32::MAX);
    disk.clear_read_errors();
    assert_eq!(store.find_newest_missing_body(&feed.id, u32::MAX).unwrap(), Some(missing_index));
    assert!(result.is_err(), "{result:?}");
}

#[test]
fn erasure_also_removes_the_copy_from_when_the_post_was_held() {
    let (disk, feed) = (create_disk(), create_feed(2));
    let mut store = open_store(&disk);
    ingest_posts(&mut store, feed.id, feed.get_posts(4..));
    ingest_posts(&mut store, feed.id, feed.get_posts(..4));
    store.erase_bodies(&feed.id, &[4]).unwrap();
    assert!(read_all_posts(&mut store, feed.id)[4].body().is_detached());
    store.run_until_idle().unwrap();
    assert_eq!(find_bytes(&disk, b"<body of entry 4>"), None);
}

#[test]
fn an_erasure_that_needs_a_compaction_leaves_no_bytes_whichever_call_fails() {
    let feed = create_feed(2);
    for failing_call in 0.. {
        let disk = create_disk();
        let mut store = open_store(&disk);
        ingest_posts(&mut store, feed.id, feed.get_posts(4..));
        ingest_posts(&mut store, feed.id, feed.get_posts(..4));
        store.erase_bodies(&feed.id, &[4]).unwrap();
        let call = disk.get_call_count() + failing_call;
        disk.set_failing_calls(call..call + 1);
        for seconds in 0..10 {
            store.advance_retention(std::time::Duration::from_secs(seconds));
            store.retry_writes();
            _ = store.run_until_idle();
        }
        let has_failed = disk.get_call_count() > call;
        disk.set_failing_calls(0..0);
        assert!(!store.is_erasing(), "failing_call {failing_call}");
        assert_eq!(find_bytes(&disk, b"<body of entry 4>"), None, "failing_call {failing_call}");
        if !has_failed {
            break;
        }
    }
}

#[test]
fn a_body_that_is_supplied_twice_before_its_commit_leaves_no_copy_after_erasure() {
    let (disk, feed) = (create_disk(), create_feed(1));
    let mut store = open_store(&disk);
    ingest_posts(&mut store, feed.id, feed.get_posts(..).iter().map(Post::without_body).collect());
    for _ in 0..2 {
        store.put_bodies(&feed.id, vec![(3, create_text("body", 3))]).unwrap();
    }
    store.run_until_idle().unwrap();
    assert!(find_bytes(&disk, b"<body of entry 3>").is_some());
    store.erase_bodies(&feed.id, &[3]).unwrap();
    store.run_until_idle().unwrap();
    assert_eq!(find_bytes(&disk, b"<body of entry 3>"), None);
}

#[test]
fn a_damaged_part_is_missing_until_it_is_stored_again() {
    let (disk, feed) = (create_disk(), create_feed_with_parts(1, |_| true));
    let (mut store, part) = (open_store(&disk), create_text("part", 3));
    ingest_posts(&mut store, feed.id, feed.get_posts(..));
    for is_damaged in [false, true] {
        if is_damaged {
            corrupt_bytes(&disk, &part);
        }
        assert_eq!(store.read_part(&feed.id, 3, COMMON_PART).unwrap(), None);
        store.run_until_idle().unwrap();
        assert_eq!(list_missing_indexes(&mut store, &feed), [3]);
        assert!(!store.put_parts(&feed.id, 3, &create_parts(4).slices, SOURCE).unwrap());
        assert!(store.put_parts(&feed.id, 3, &create_parts(3).slices, SOURCE).unwrap());
        store.run_until_idle().unwrap();
        assert_eq!(store.read_part(&feed.id, 3, COMMON_PART).unwrap(), Some(part.clone()));
        assert!(list_missing_indexes(&mut store, &feed).is_empty());
    }
}

#[derive(Clone, Copy, PartialEq)]
enum BodyState {
    Present,
    Missing,
    Erased,
}

/// By log index: the state of the body or, for a post with parts, of its part.
type Model = Vec<BodyState>;

fn has_parts(index: usize) -> bool {
    index > SETUP_COUNT && index.is_multiple_of(3)
}

fn check_model(store: &mut Store, feed: &Feed, model: &Model) {
    let posts = read_all_posts(store, feed.id);
    assert_eq!(posts.len(), model.len());
    for (index, (post, &state)) in posts.iter().zip(model).enumerate() {
        let (original, is_present) = (Post::from(feed.posts[index].clone()), state == BodyState::Present);
        assert_eq!(*post, if is_present { original } else { original.without_body() });
        let expected_part = (is_present && has_parts(index)).then(|| create_text("part", index));
        assert_eq!(store.read_part(&feed.id, index as u32, COMMON_PART).unwrap(), expected_part);
    }
    let is_missing =
        |index: usize| model[index] == BodyState::Missing || (model[index] == BodyState::Erased && has_parts(index));
    let missing = (0..model.len() as u32).rev().filter(|index| is_missing(*index as usize));
    assert_eq!(list_missing_indexes(store, feed), missing.collect::<Vec<_>>());
    assert_eq!(store.get_statistics().damage_count, 0);
}

fn change_randomly(store: &mut Store, feed: &Feed, model: &mut Model, rng: &mut ChaCha8Rng) -> Result<(), StoreError> {
    let index = rng.random_range(SETUP_COUNT..model.len());
    let is_durable = index < store.get_committed_log(&feed.id).len() as usize;
    match rng.random_range(0..5) {
        0 | 1 if is_durable => {
            store.put_bodies(&feed.id, vec![(index as u32, create_text("body", index))])?;
            store.put_parts(&feed.id, index as u32, &create_parts(index).slices, SOURCE)?;
            model[index] = BodyState::Present;
        }
        2 if is_durable => {
            store.erase_bodies(&feed.id, &[index as u32])?;
            model[index] = BodyState::Erased;
        }
        _ => {
            let (mut post, is_present) = (Post::from(feed.posts[model.len()].clone()), rng.random());
            if has_parts(model.len()) {
                post = post.with_slices(create_parts(model.len()).slices);
            }
            let post =
                tangle_core::VerifiedPost::from_trusted_storage(if is_present { post } else { post.without_body() });
            store.insert_verified(feed.id, vec![post], SOURCE)?;
            model.push(if is_present { BodyState::Present } else { BodyState::Missing });
        }
    }
    Ok(())
}

/// Changes happen while commits, flushes and compactions are in flight, which run and complete in random order.
#[test]
fn random_changes_match_a_model_and_leave_no_erased_bytes() {
    let feed = create_feed_with_parts(301, has_parts);
    for seed in 0..30 {
        let (disk, mut rng) = (create_disk(), ChaCha8Rng::seed_from_u64(seed));
        let (mut store, mut model) =
            (Store::open(disk.clone(), get_small_options()).unwrap(), vec![BodyState::Present; 4]);
        ingest_posts(&mut store, feed.id, feed.get_posts(..4));
        for _ in 0..5 {
            let (mut jobs, mut results, mut change_count) = (Vec::new(), Vec::new(), 0);
            while change_count < 60 || store.has_uncommitted_writes() {
                match rng.random_range(0..3) {
                    0 if change_count < 60 => {
                        let result = change_randomly(&mut store, &feed, &mut model, &mut rng);
                        assert!(
                            matches!(result, Ok(()) | Err(StoreError::TangleInUse { .. })),
                            "seed {seed}: {result:?}"
                        );
                        change_count += 1;
                    }
                    1 if !jobs.is_empty() => {
                        results.push(tangle_store::Job::run(jobs.swap_remove(rng.random_range(0..jobs.len()))))
                    }
                    2 if !results.is_empty() => {
                        store.complete_job(results.swap_remove(rng.random_range(0..results.len())))
                    }
                    _ => {}
                }
                jobs.extend(std::iter::from_fn(|| store.poll_job()));
            }
            check_model(&mut store, &feed, &model);
            disk.crash(rng.random());
            for disk in [copy_without_index(&disk), Arc::clone(&disk)] {
                store = Store::open(disk.clone(), get_small_options()).unwrap();
                store.run_until_idle().unwrap();
                check_model(&mut store, &feed, &model);
                assert_eq!(check_store(disk.clone()).unwrap().problems, [""; 0]);
                for index in (0..model.len()).filter(|index| model[*index] == BodyState::Erased) {
                    assert_eq!(find_bytes(&disk, &create_text("body", index)[..20]), None, "seed {seed}");
                    assert_eq!(find_bytes(&disk, &create_text("part", index)[..20]), None, "seed {seed}");
                }
            }
        }
    }
}

/// Without a cache of index blocks, each scan of a post's slices reads from the disk.
#[test]
fn a_transfer_scans_the_slices_of_a_post_once_and_sees_their_changes() {
    let extra = ExtraParts::OnDemand((0..2000).map(|index| create_text("part", index)).collect());
    let (mut feed, parts) = (Feed::new(1, 0, 0), PostParts::build(Bytes::from("common"), extra).unwrap());
    let clear_body = ClearBody { body_type: 7, target: None, parts: Some(parts.root), data: &[] };
    feed.posts.push(feed.sign_content(vec![feed.posts.last().unwrap().id()], clear_body.encode().to_vec()));
    let (disk, index, (stored_slices, last_slice)) =
        (create_disk(), feed.posts.len() as u32 - 1, parts.slices.split_at(2000));
    let mut store = open_store(&disk);
    ingest_posts(&mut store, feed.id, feed.get_posts(..));
    store.put_parts(&feed.id, index, stored_slices, SOURCE).unwrap();
    store.run_until_idle().unwrap();
    store.close().unwrap();
    let mut store =
        Store::open(disk.clone(), StoreOptions { index_cache_bytes: 0, ..StoreOptions::default() }).unwrap();
    store.run_until_idle().unwrap();
    let read_counts = [0; 3].map(|_| {
        let start_count = disk.get_read_count();
        assert_eq!(store.list_missing_slices(&feed.id, index).unwrap(), [last_slice[0].id()]);
        disk.get_read_count() - start_count
    });
    println!("{read_counts:?}");
    assert!(read_counts[2] <= 8, "{read_counts:?} reads");

    store.put_parts(&feed.id, index, last_slice, SOURCE).unwrap();
    store.run_until_idle().unwrap();
    assert!(store.has_all_parts(&feed.id, index).unwrap());
    store.erase_bodies(&feed.id, &[index]).unwrap();
    store.run_until_idle().unwrap();
    assert_eq!(store.count_parts(&feed.id, index, 1..u32::MAX).unwrap(), 0);
}

/// Commits the last post of `feed` after the others, and stops before the turn of that commit ends.
fn commit_last_post(store: &mut Store, feed: &Feed) -> u32 {
    let index = feed.posts.len() - 1;
    ingest_posts(store, feed.id, feed.get_posts(..index));
    store.insert_verified(feed.id, feed.posts[index..].to_vec(), SOURCE).unwrap();
    while store.get_committed_log(&feed.id).len() as usize == index {
        let job = store.poll_job().unwrap();
        store.complete_job(job.run());
    }
    index as u32
}

#[test]
fn a_live_post_is_read_from_memory_only_in_the_turn_of_its_commit() {
    let (disk, feed) = (create_disk(), create_feed(2));
    let mut store = open_store(&disk);
    let index = commit_last_post(&mut store, &feed);
    corrupt_bytes(&disk, &create_text("body", index as usize));
    assert_eq!(store.read_posts(&feed.id, index..index + 1, 1).unwrap(), feed.get_posts(index as usize..));
    store.run_until_idle().unwrap();
    assert!(matches!(store.read_posts(&feed.id, index..index + 1, 1), Err(StoreError::Damaged { .. })));
}

#[test]
fn a_live_post_that_is_erased_in_the_turn_of_its_commit_is_read_without_its_body() {
    let (disk, feed) = (create_disk(), create_feed(2));
    let mut store = open_store(&disk);
    let index = commit_last_post(&mut store, &feed);
    store.erase_bodies(&feed.id, &[index]).unwrap();
    let expected = [Post::without_body(&feed.posts[index as usize])];
    assert_eq!(store.read_posts(&feed.id, index..index + 1, 1).unwrap(), expected);
    store.run_until_idle().unwrap();
    assert_eq!(store.read_posts(&feed.id, index..index + 1, 1).unwrap(), expected);
}
