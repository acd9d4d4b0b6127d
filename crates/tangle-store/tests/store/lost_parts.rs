//! A device fetches a required part that has lost its row in the index, and no evicted one.

use std::sync::Arc;

use tangle_core::{COMMON_PART, ClearBody, ExtraParts, PostParts};
use tangle_store::{MemoryDisk, Store};

use crate::support::*;

const INDEX: u32 = SETUP_COUNT as u32;
const TEXT: &[u8] = b"the text of the common part";
const DETECTIONS: [fn(&mut Store, &Feed); 2] = [
    |store, feed| assert_eq!(store.read_part(&feed.id, INDEX, COMMON_PART).unwrap(), None),
    |store, _| _ = store.finish_log_check(store.start_log_check().run().unwrap()),
];

/// Returns the disk of a device that has the common part of entry `INDEX`, and not its on-demand part.
fn create_device_disk() -> (Arc<MemoryDisk>, Feed) {
    let (disk, mut feed) = (create_disk(), Feed::new(1, 0, 0));
    let parts = PostParts::build(TEXT.into(), ExtraParts::OnDemand(vec!["file".into()])).unwrap();
    let clear_body = ClearBody { body_type: 7, target: None, parts: Some(parts.root), data: &[] };
    feed.posts.push(feed.sign_content(vec![feed.id], clear_body.encode().to_vec()));
    let mut store = open_store(&disk);
    store.set_own_identity(&Feed::new(2, 0, 0).posts[0].id());
    let mut posts = feed.get_posts(..);
    posts[SETUP_COUNT] = posts[SETUP_COUNT].clone().with_slices(parts.slices[..1].to_vec());
    ingest_posts(&mut store, feed.id, posts);
    store.close().unwrap();
    (disk, feed)
}

fn count_missing_entries(store: &mut Store, feed: &Feed) -> usize {
    store.run_until_idle().unwrap();
    store.list_missing_bodies(&feed.id, u32::MAX, 10).unwrap().len()
}

#[test]
fn a_read_or_a_log_check_demands_a_part_whose_record_is_lost() {
    for detect_loss in DETECTIONS {
        let (disk, feed) = create_device_disk();
        corrupt_bytes(&disk, TEXT);
        let mut store = open_store(&copy_without_index(&disk));
        detect_loss(&mut store, &feed);
        assert_eq!(count_missing_entries(&mut store, &feed), 1);
    }
}

#[test]
fn neither_a_read_nor_a_log_check_demands_an_evicted_or_on_demand_part() {
    for detect_loss in DETECTIONS {
        let (disk, feed) = create_device_disk();
        let mut store = open_store(&disk);
        store.set_eviction_filter(|store, _| store.get_value(b"evicted").is_some());
        assert_eq!(store.read_part(&feed.id, INDEX, 1).unwrap(), None);
        store.finish_log_check(store.start_log_check().run().unwrap());
        assert_eq!(count_missing_entries(&mut store, &feed), 0);
        store.evict_all_content(&feed.id, &[INDEX], (b"evicted", b"")).unwrap();
        store.run_until_idle().unwrap();
        detect_loss(&mut store, &feed);
        assert_eq!(count_missing_entries(&mut store, &feed), 0);
    }
}

#[test]
fn a_device_demands_a_part_whose_record_is_lost_before_any_read() {
    let (disk, feed) = create_device_disk();
    corrupt_bytes(&disk, TEXT);
    for is_restarted in [false, true] {
        let disk = copy_without_index(&disk);
        if is_restarted {
            open_store(&disk).close().unwrap();
        }
        assert_eq!(count_missing_entries(&mut open_store(&disk), &feed), 1, "the lost part is not demanded");
    }
}
