//! What a repair keeps of the posts that it removes from the log, and for how long.

use std::sync::Arc;

use tangle_store::{Disk, FileName, Lane, Store, StoreOptions};

use crate::support::*;

#[test]
fn an_erasure_removes_the_copies_from_when_its_post_was_incomplete() {
    for segment_bytes in [4096, 1 << 20] {
        let options = StoreOptions { segment_bytes, ..StoreOptions::for_relay() };
        let (repaired_disk, feed) = (create_disk(), Feed::new(1, 10, 200));
        let mut store = Store::open(repaired_disk.clone(), options.clone()).unwrap();
        commit_one_by_one(&mut store, &feed);
        corrupt_bytes(&repaired_disk, &feed.posts[4].id().0);
        store.read_posts(&feed.id, 0..u32::MAX, usize::MAX).unwrap_err();
        store.run_until_idle().unwrap();
        let id = store.list_incomplete_posts(&feed.id)[0].id();
        let index = feed.posts.iter().position(|post| post.id() == id).unwrap();
        // Ordinary merges leave a run of this size unchanged.
        store.put_value(b"key", vec![0xee; 2 << 20]);
        store.close().unwrap();
        // The process is killed after `job_count` jobs that follow the post's return.
        for job_count in 0..12 {
            let disk = Arc::new(repaired_disk.copy_contents());
            let mut store = Store::open(disk.clone(), options.clone()).unwrap();
            store.insert_verified(feed.id, feed.posts.clone(), SOURCE).unwrap();
            for _ in 0..job_count {
                let Some(job) = store.poll_job() else { break };
                store.complete_job(job.run());
            }
            let mut store = Store::open(disk.clone(), options.clone()).unwrap();
            ingest_posts(&mut store, feed.id, feed.get_posts(..));
            store.erase_bodies(&feed.id, &[index as u32]).unwrap();
            store.run_until_idle().unwrap();
            let location = find_bytes(&disk, feed.posts[index].body().bytes_or_empty());
            assert_eq!(location, None, "segment_bytes {segment_bytes}, job_count {job_count}");
        }
    }
}

#[test]
fn damage_to_a_last_commit_that_a_restart_has_accepted_is_no_torn_write() {
    let (disk, feed) = (create_disk(), Feed::new(1, 22, 20));
    let mut store = open_store(&disk);
    ingest_posts(&mut store, feed.id, feed.get_posts(..23));
    store.insert_verified(feed.id, feed.posts[23..].to_vec(), SOURCE).unwrap();
    let commit = store.poll_job().filter(|job| job.lane() != Lane::Maintenance).unwrap();
    store.complete_job(commit.run());
    // A power loss takes the unsynced empty frame after the commit.
    let signature = feed.posts[24].signature().0;
    disk.set_length(FileName::Segment(1), find_bytes(&disk, &signature).unwrap().1 + 64 + 20).unwrap();
    let mut store = open_store(&disk);
    store.run_until_idle().unwrap();
    assert_eq!(store.get_last_sequence(), 25);

    corrupt_bytes(&disk, &signature);
    let mut store = open_store(&disk);
    store.read_posts(&feed.id, 0..u32::MAX, usize::MAX).unwrap_or_default();
    store.run_until_idle().unwrap();
    let remaining_posts = read_all_posts(&mut store, feed.id);
    ingest_posts(&mut store, feed.id, feed.get_posts(..));
    assert_eq!(store.list_arrivals(25, 100).unwrap(), []);
    assert_eq!(remaining_posts, feed.get_posts(..24));
}
