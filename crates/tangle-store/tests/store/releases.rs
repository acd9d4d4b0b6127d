//! What a store serves of a restored post.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::{ChangeBody, ChangeKind, Header, Kind};
use tangle_store::{FileName, RetainedReader, Store, StoreOptions};

use crate::support::*;

const INDEX: u32 = SETUP_COUNT as u32;

/// Appends a change of the message at `INDEX` to `feed`, and not to any store.
fn sign_change(feed: &mut Feed, kind: ChangeKind) {
    let header = Header { kind: Kind::Merge, ..feed.build_header(vec![feed.posts.last().unwrap().id()]) };
    let body = ChangeBody { kind, target: feed.posts[SETUP_COUNT].id(), legacy_text: None }.encode();
    feed.posts.push(feed.sign_header(header, body.into()));
}

/// Commits the new posts of `feed` together, and then `post_count` further ones, which make compaction run.
fn commit_with_filler(store: &mut Store, feed: &mut Feed, post_count: usize) {
    ingest_posts(store, feed.id, feed.get_posts(..));
    for _ in 0..post_count {
        feed.posts.push(feed.sign_content(vec![feed.posts.last().unwrap().id()], vec![7; 20]));
        ingest_posts(store, feed.id, feed.get_posts(feed.posts.len() - 1..));
    }
}

fn is_served(store: &mut Store, feed: &Feed) -> bool {
    !store.read_posts(&feed.id, INDEX..INDEX + 1, 1).unwrap()[0].body().is_detached()
}

fn supply_body(store: &mut Store, feed: &Feed) {
    let body: Bytes = feed.posts[SETUP_COUNT].body().bytes_or_empty().clone();
    assert!(store.put_bodies(&feed.id, vec![(INDEX, body)]).unwrap());
    store.run_until_idle().unwrap();
}

#[test]
fn a_rebuild_of_the_index_neither_withholds_nor_releases_a_restored_body() {
    for filler_count in [0, 100] {
        let (disk, mut feed) = (create_disk(), Feed::new(1, 1, 200));
        let mut store = Store::open(disk.clone(), get_small_options()).unwrap();
        let is_served_after_rebuild = |feed: &Feed| is_served(&mut open_store(&copy_without_index(&disk)), feed);
        for _ in 0..2 {
            for kind in [ChangeKind::Delete, ChangeKind::Restore] {
                sign_change(&mut feed, kind);
                commit_with_filler(&mut store, &mut feed, filler_count);
                assert!(!is_served_after_rebuild(&feed), "{kind:?} with {filler_count} further posts");
            }
            supply_body(&mut store, &feed);
            commit_with_filler(&mut store, &mut feed, filler_count);
            assert!(is_served_after_rebuild(&feed), "with {filler_count} further posts");
        }
    }
}

#[test]
fn a_deletion_that_arrives_with_its_restore_withholds_the_body_until_it_is_supplied() {
    let (disk, mut feed) = (create_disk(), Feed::new(1, 1, 200));
    let mut store = open_store(&disk);
    for _ in 0..2 {
        commit_with_filler(&mut store, &mut feed, 0);
        [ChangeKind::Delete, ChangeKind::Restore].into_iter().for_each(|kind| sign_change(&mut feed, kind));
        commit_with_filler(&mut store, &mut feed, 0);
        assert!(!is_served(&mut store, &feed));
        supply_body(&mut store, &feed);
        assert!(is_served(&mut store, &feed));
    }
}

#[test]
fn damage_to_the_records_of_a_ban_neither_releases_the_body_nor_stops_its_expiry() {
    let (disk, mut feed) = (create_disk(), Feed::new(1, 1, 200));
    let mut store = Store::open(disk.clone(), StoreOptions::for_relay()).unwrap();
    commit_with_filler(&mut store, &mut feed, 0);
    sign_change(&mut feed, ChangeKind::Delete);
    commit_with_filler(&mut store, &mut feed, 0);
    store.advance_retention(Duration::ZERO);
    commit_with_filler(&mut store, &mut feed, 3);
    drop(store);
    let mut damaged_count = 0;
    for offset in (0..4096).step_by(16) {
        let disk = Arc::new(disk.copy_contents());
        (offset..offset + 16).for_each(|offset| disk.corrupt_byte(FileName::Segment(1), offset).unwrap());
        let mut store = Store::open(disk, StoreOptions::for_relay()).unwrap();
        store.run_until_idle().unwrap();
        // Damage to a post truncates the log, whose changes are then applied again.
        if !store.read_posts(&feed.id, 0..u32::MAX, usize::MAX).is_ok_and(|posts| posts.len() == feed.posts.len()) {
            continue;
        }
        assert!(!is_served(&mut store, &feed), "damage at offset {offset} releases the body");
        for day_count in [0, 8, 16] {
            store.advance_retention(Duration::from_hours(24 * day_count));
            store.run_until_idle().unwrap();
        }
        let bodies = store.read_retained_bodies(&feed.id, &[INDEX], usize::MAX, RetainedReader::Local).unwrap();
        assert!(bodies.is_empty(), "damage at offset {offset} stops the expiry");
        damaged_count += usize::from(store.get_open_report().is_damaged);
    }
    assert!(damaged_count > 0);
}
