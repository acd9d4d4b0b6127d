//! Stores of earlier formats.

use std::sync::Arc;

use tangle_store::{
    Arrival, Disk, FileDisk, FileName, MemoryDisk, Store, StoreError, StoreOptions, back_up_store, check_store,
};

use crate::support::*;

/// The fixture has a snapshot, a log after it, held posts, a dropped tangle and values. It is never rewritten.
fn load_fixture() -> Arc<MemoryDisk> {
    load_named_fixture("version-1")
}

fn load_named_fixture(name: &str) -> Arc<MemoryDisk> {
    let fixture = FileDisk::open_read_only(format!("{}/tests/fixtures/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let disk = create_disk();
    read_files(&fixture).into_iter().for_each(|(name, contents)| disk.replace_file(name, &contents).unwrap());
    disk.sync_directory().unwrap();
    disk
}

fn read_files(disk: &dyn Disk) -> Vec<(FileName, Vec<u8>)> {
    disk.list_files().unwrap().into_iter().map(|name| (name, disk.read_to_end(name, 0).unwrap())).collect()
}

fn check_contents(disk: &Arc<MemoryDisk>) {
    let (mut store, feed) = (open_store(disk), Feed::new(1, 12, 100));
    assert!(!store.get_open_report().may_have_lost_data() && !store.get_open_report().was_empty);
    assert_eq!(store.list_tangles(), [feed.id]);
    assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..13));
    assert_eq!(store.get_held_count(&feed.id).unwrap(), 1);
    assert_eq!(store.list_values(b""), [(&b"kept"[..], &b"value"[..])]);
    let arrivals = store.list_arrivals(0, 100).unwrap();
    assert!(arrivals.into_iter().flat_map(|Arrival { range, .. }| range).eq(0..13));
    assert!(
        !disk.list_files().unwrap().iter().any(|name| matches!(name, FileName::Snapshot(_) | FileName::Segment(1)))
    );
}

#[test]
fn store_of_format_version_1_and_its_backup_are_readable() {
    let (disk, backup) = (load_fixture(), create_disk());
    back_up_store(&*disk, backup.clone()).unwrap();
    [&disk, &backup].into_iter().for_each(check_contents);
}

#[test]
fn migration_survives_a_crash_at_any_call() {
    for failing_call in 0.. {
        let disk = load_fixture();
        let failing_call = disk.get_call_count() + failing_call;
        disk.set_failing_calls(failing_call..u64::MAX);
        let _ = Store::open(disk.clone(), StoreOptions::for_device()).and_then(Store::close);
        check_contents(&Arc::new(disk.copy_contents()));
        for seed in 0..5 {
            let disk = Arc::new(disk.copy_contents());
            disk.crash(failing_call * 5 + seed);
            check_contents(&disk);
        }
        if disk.get_call_count() <= failing_call {
            break;
        }
    }
}

#[test]
fn migration_on_a_full_disk_changes_nothing() {
    let files = read_files(&*load_fixture());
    for free_bytes in (0..5000).step_by(7) {
        let disk = load_fixture();
        disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
        match Store::open(disk.clone(), StoreOptions::for_device()) {
            Ok(_) => assert!(free_bytes > 3000),
            Err(StoreError::MigrationFailed { needed_bytes: 3828, .. }) => assert!(read_files(&*disk) == files),
            Err(error) => panic!("with {free_bytes} free bytes: {error}"),
        }
        disk.set_capacity(None);
        check_contents(&disk);
    }
}

#[test]
fn damage_in_a_store_of_format_version_1_is_reported_and_costs_one_record() {
    let (disk, feed) = (load_fixture(), Feed::new(1, 12, 100));
    corrupt_bytes(&disk, &feed.posts[1].signature().0);
    for _ in 0..2 {
        assert!(open_store(&disk).get_open_report().is_damaged);
    }
    let mut store = open_store(&disk);
    let lost_count = 13 - store.list_incomplete_posts(&feed.id).len();
    assert!(lost_count < 13);
    ingest_posts(&mut store, feed.id, feed.get_posts(..lost_count));
    assert_eq!(read_all_posts(&mut store, feed.id), feed.get_posts(..13));
}

#[test]
fn damaged_format_file_costs_nothing_in_either_format() {
    let (unmigrated, migrated) = (load_fixture(), load_fixture());
    open_store(&migrated).close().unwrap();
    for intact_disk in [unmigrated, migrated] {
        let intact = intact_disk.read_to_end(FileName::Format, 0).unwrap();
        let mut variants = vec![
            b"tangle-store 7\n\n\n".to_vec(),
            b"tangle-store 3\n".to_vec(),
            b"tangle-store 2\n".to_vec(),
            b"tangle-store 1\n".to_vec(),
            vec![0; 15],
            Vec::new(),
        ];
        for (offset, bit) in (0..intact.len()).flat_map(|offset| (0..8).map(move |bit| (offset, bit))) {
            let mut damaged = intact.clone();
            damaged[offset] ^= 1 << bit;
            // Before version 3, nothing in the file repeats the digit.
            variants.extend((intact[13] == b'5' || !(b'6'..=b'9').contains(&damaged[13])).then_some(damaged));
        }
        for contents in variants {
            let disk = Arc::new(intact_disk.copy_contents());
            disk.replace_file(FileName::Format, &contents).unwrap();
            check_contents(&disk);
            assert_eq!(disk.read_to_end(FileName::Format, 0).unwrap(), b"tangle-store 5\n\n\n\n\n");
        }
    }
}

#[test]
fn store_of_format_2_is_not_migrated_when_its_format_file_names_version_1() {
    let (disk, feed) = (create_disk(), Feed::new(1, 5, 30));
    let mut store = open_store(&disk);
    commit_one_by_one(&mut store, &feed);
    store.close().unwrap();
    disk.replace_file(FileName::Format, b"tangle-store 1\n").unwrap();
    let report = check_store(disk.clone()).unwrap();
    assert_eq!(read_all_posts(&mut open_store(&disk), feed.id), feed.get_posts(..));
    assert_eq!(report.problems, ["format is damaged"]);
}

/// The fixture's device has restored two posts offline, and has neither post's file. It had retained the second one's text.
#[test]
fn a_restore_of_format_2_fetches_or_serves_the_text_that_makes_the_homes_serve_the_file() {
    let mut store = open_store(&load_named_fixture("version-2-restores"));
    let tangles = store.list_tangles();
    let feed = tangles.into_iter().find(|tangle| store.may_have_withheld_entries(tangle)).unwrap();
    let mut states = Vec::new();
    for (index, post) in (0..).zip(read_all_posts(&mut store, feed)) {
        if post.body().get_parts_root().is_some_and(|root| !root.get_on_demand_indexes().is_empty()) {
            let missing = store.list_missing_bodies(&feed, u32::MAX, 100).unwrap();
            let is_requested = missing.iter().any(|body| body.index == index && body.includes_retained);
            states.push((is_requested, store.read_part(&feed, index, tangle_core::COMMON_PART).unwrap().is_some()));
        }
    }
    assert_eq!(states, [(true, false), (false, true)]);
}
