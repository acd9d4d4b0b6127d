//! Damage to a body that arrived after its post, or to a part, is corrected or costs only those bytes.

use std::sync::Arc;

use bytes::Bytes;
use tangle_core::{ClearBody, ExtraParts, Post, PostParts};
use tangle_store::{
    Disk, FileName, MemoryDisk, Store, StoreError, StoreEvent, StoreOptions, TreeName, back_up_store, check_store,
};

use crate::support::*;

const BODY_INDEX: u32 = 3;
const PARTS_INDEX: u32 = 4;
/// The parts exceed one step of the scrub.
const PART_COUNT: u32 = 12;
const BODY: &[u8] = b"a body that arrives after its post, and is longer than its digest";
const LAST_PART_START: &[u8] = b"<part 12>";

/// root <- 3 (late body) <- 4 (parts) <- 5
struct Fixture {
    disk: Arc<MemoryDisk>,
    feed: Feed,
    parts: PostParts,
}

fn create_part(index: u32) -> Bytes {
    [format!("<part {index}>").into_bytes(), vec![index as u8; 200_000]].concat().into()
}

impl Fixture {
    fn new() -> Self {
        let extra = ExtraParts::OnDemand((1..=PART_COUNT).map(create_part).collect());
        let (mut feed, parts) = (Feed::new(1, 0, 0), PostParts::build(Bytes::from("common"), extra).unwrap());
        let clear_body = ClearBody { body_type: 7, target: None, parts: Some(parts.root), data: &[] };
        for body in [BODY.to_vec(), clear_body.encode().to_vec(), Vec::new()] {
            feed.posts.push(feed.sign_content(vec![feed.posts.last().unwrap().id()], body));
        }
        let (fixture, mut posts) = (Self { disk: create_disk(), parts, feed }, Vec::<Post>::new());
        posts.extend(fixture.feed.get_posts(..));
        posts[BODY_INDEX as usize] = posts[BODY_INDEX as usize].without_body();
        let mut store = fixture.open_store();
        ingest_posts(&mut store, fixture.feed.id, posts);
        fixture.supply_blobs(&mut store);
        store.close().unwrap();
        fixture
    }

    fn open_store(&self) -> Store {
        Store::open(self.disk.clone(), StoreOptions::for_relay()).unwrap()
    }

    fn supply_blobs(&self, store: &mut Store) {
        store.put_bodies(&self.feed.id, vec![(BODY_INDEX, BODY.into())]).unwrap();
        store.put_parts(&self.feed.id, PARTS_INDEX, &self.parts.slices, SOURCE).unwrap();
        store.run_until_idle().unwrap();
    }

    fn corrupt_one_byte(&self, bytes: &[u8]) {
        let (name, offset) = find_bytes(&self.disk, bytes).unwrap();
        self.disk.corrupt_byte(name, offset).unwrap();
    }

    fn list_missing_indexes(&self, store: &mut Store) -> Vec<u32> {
        store.list_missing_bodies(&self.feed.id, u32::MAX, 10).unwrap().iter().map(|missing| missing.index).collect()
    }

    fn assert_readable(&self, store: &mut Store) {
        assert_eq!(store.read_bodies(&self.feed.id, &[BODY_INDEX]).unwrap(), [BODY]);
        let parts = store.read_parts(&self.feed.id, PARTS_INDEX, 1..PART_COUNT + 1).unwrap();
        assert!(parts.into_iter().eq((1..=PART_COUNT).map(create_part)));
        assert_eq!(self.list_missing_indexes(store), []);
    }

    fn assert_intact(&self) {
        assert_eq!(check_store(self.disk.clone()).unwrap().problems, Vec::<String>::new());
    }

    fn assert_damaged(&self) {
        assert_eq!(check_store(self.disk.clone()).unwrap().damaged_tangles, [self.feed.id]);
        assert!(matches!(back_up_store(&*self.disk, create_disk()), Err(StoreError::BackupDamaged { .. })));
    }
}

fn run_scrub(store: &mut Store) -> Vec<StoreEvent> {
    let mut events = Vec::new();
    while store.continue_scrub() {
        events.extend(store.run_until_idle().unwrap());
    }
    events
}

#[test]
fn a_read_a_scrub_or_a_log_check_corrects_one_byte_on_the_disk() {
    let detections: [fn(&Fixture, &mut Store); 3] = [
        |fixture, store| fixture.assert_readable(store),
        |_, store| assert_eq!(run_scrub(store), []),
        |_, store| assert!(store.finish_log_check(store.start_log_check().run().unwrap())),
    ];
    for (bytes, detect_damage) in detections.into_iter().flat_map(|detect| [(BODY, detect), (LAST_PART_START, detect)])
    {
        let fixture = Fixture::new();
        fixture.corrupt_one_byte(bytes);
        fixture.assert_damaged();
        let mut store = fixture.open_store();
        detect_damage(&fixture, &mut store);
        assert_eq!(store.run_until_idle().unwrap(), []);
        assert!(store.get_statistics().damage_count > 0);
        fixture.disk.crash(0);
        fixture.assert_intact();
        fixture.assert_readable(&mut fixture.open_store());
    }
}

#[test]
fn a_rebuilt_index_and_a_compaction_keep_correctable_blobs() {
    let fixture = Fixture::new();
    [BODY, LAST_PART_START].into_iter().for_each(|bytes| fixture.corrupt_one_byte(bytes));
    let fixture = Fixture { disk: copy_without_index(&fixture.disk), ..fixture };
    let mut store = fixture.open_store();
    store.run_until_idle().unwrap();
    assert!(!fixture.disk.list_files().unwrap().contains(&FileName::Segment(1)));
    store.close().unwrap();
    let fixture = Fixture { disk: copy_without_index(&fixture.disk), ..fixture };
    fixture.assert_readable(&mut fixture.open_store());
}

#[test]
fn a_scrub_makes_a_destroyed_body_or_part_missing_and_loses_no_post() {
    for (bytes, index) in [(BODY, BODY_INDEX), (LAST_PART_START, PARTS_INDEX)] {
        let fixture = Fixture::new();
        corrupt_bytes(&fixture.disk, bytes);
        fixture.assert_damaged();
        let mut store = fixture.open_store();
        assert_eq!(run_scrub(&mut store), [StoreEvent::BodiesNeeded { tangle: fixture.feed.id, indexes: vec![index] }]);

        fixture.disk.crash(0);
        let mut store = fixture.open_store();
        assert_eq!(read_all_posts(&mut store, fixture.feed.id).len(), fixture.feed.posts.len());
        assert_eq!(fixture.list_missing_indexes(&mut store), [index]);
        fixture.supply_blobs(&mut store);
        fixture.assert_readable(&mut store);
        fixture.assert_intact();
    }
}

#[test]
fn a_read_of_a_destroyed_body_returns_its_post_and_an_erasure_removes_the_rest() {
    let fixture = Fixture::new();
    corrupt_bytes(&fixture.disk, BODY);
    let mut store = fixture.open_store();
    let posts = read_all_posts(&mut store, fixture.feed.id);
    assert!(posts.len() == fixture.feed.posts.len() && posts[BODY_INDEX as usize].body().is_detached());
    store.run_until_idle().unwrap();
    assert_eq!(fixture.list_missing_indexes(&mut store), [BODY_INDEX]);

    fixture.supply_blobs(&mut store);
    store.erase_bodies(&fixture.feed.id, &[BODY_INDEX]).unwrap();
    store.run_until_idle().unwrap();
    assert_eq!(find_bytes(&fixture.disk, &BODY[2..]), None);
}

#[test]
fn a_part_that_a_rebuilt_index_lacks_is_reported_and_fetched() {
    let fixture = Fixture::new();
    corrupt_bytes(&fixture.disk, LAST_PART_START);
    let fixture = Fixture { disk: copy_without_index(&fixture.disk), ..fixture };
    let mut store = fixture.open_store();
    run_scrub(&mut store);
    assert_eq!(fixture.list_missing_indexes(&mut store), [PARTS_INDEX]);
}

#[test]
fn an_interrupted_erasure_is_not_damage() {
    let fixture = Fixture::new();
    let mut store = fixture.open_store();
    store.erase_bodies(&fixture.feed.id, &[BODY_INDEX, PARTS_INDEX]).unwrap();
    while let Some(job) = store.poll_job() {
        store.complete_job(job.run());
        assert_eq!(back_up_store(&*fixture.disk, create_disk()).err().map(|error| error.to_string()), None);
    }
    assert_eq!(find_bytes(&fixture.disk, LAST_PART_START), None);
}

#[test]
fn a_lost_segment_that_has_only_parts_is_reported() {
    let Fixture { feed, parts, .. } = Fixture::new();
    let (disk, options) = (create_disk(), || StoreOptions { segment_bytes: 100_000, ..StoreOptions::for_relay() });
    let mut store = Store::open(disk.clone(), options()).unwrap();
    ingest_posts(&mut store, feed.id, feed.get_posts(..));
    for slice in parts.slices.chunks(1) {
        store.put_parts(&feed.id, PARTS_INDEX, slice, SOURCE).unwrap();
        store.run_until_idle().unwrap();
    }
    store.close().unwrap();
    disk.remove_file(find_bytes(&disk, b"<part 6>").unwrap().0).unwrap();
    let mut store = Store::open(disk.clone(), options()).unwrap();
    assert!(store.get_open_report().is_damaged);
    assert_eq!(read_all_posts(&mut store, feed.id).len(), feed.posts.len());
    assert!(!store.has_all_parts(&feed.id, PARTS_INDEX).unwrap());
}

#[test]
fn each_segment_or_pack_that_is_lost_together_with_the_index_is_reported() {
    let Fixture { feed, parts, .. } = Fixture::new();
    let options = StoreOptions { segment_bytes: 100_000, ..StoreOptions::for_relay() };
    let (intact_disk, mut checked_files) = (create_disk(), std::collections::BTreeSet::new());
    let mut store = Store::open(intact_disk.clone(), options.clone()).unwrap();
    ingest_posts(&mut store, feed.id, feed.get_posts(..));
    for (index, slice) in parts.slices.chunks(1).enumerate() {
        store.put_parts(&feed.id, PARTS_INDEX, slice, SOURCE).unwrap();
        if index % 3 == 2 {
            // The value is garbage in the log, so its segment is compacted.
            store.put_value(b"key", vec![index as u8; 300_000]);
        }
        store.run_until_idle().unwrap();
        assert!(!Store::open(copy_without_index(&intact_disk), options.clone()).unwrap().get_open_report().is_damaged);
        back_up_store(&*intact_disk, create_disk()).unwrap();
        let is_log_file = |name: &FileName| matches!(name, FileName::Segment(_) | FileName::Pack(_));
        for name in intact_disk.list_files().unwrap().into_iter().filter(is_log_file) {
            let disk = copy_without_index(&intact_disk);
            disk.remove_file(name).unwrap();
            assert!(!check_store(disk.clone()).unwrap().problems.is_empty(), "{name} after slice {index}");
            let result = back_up_store(&*disk, create_disk());
            assert!(matches!(result, Err(StoreError::BackupDamaged { .. })), "{name} after slice {index}: {result:?}");
            let mut store = Store::open(disk.clone(), options.clone()).unwrap();
            assert!(store.get_open_report().is_damaged, "{name} after slice {index}");
            store.put_value(b"has_lost_data", Vec::new());
            ingest_posts(&mut store, feed.id, feed.get_posts(..));
            store.close().unwrap();
            back_up_store(&*disk, create_disk()).unwrap();
            let mut store = Store::open(disk, options.clone()).unwrap();
            assert!(!store.get_open_report().is_damaged, "{name} after slice {index} is reported again");
            assert_eq!(read_all_posts(&mut store, feed.id).len(), feed.posts.len());
            checked_files.insert(name);
        }
    }
    assert!(checked_files.contains(&FileName::Pack(2)), "{checked_files:?}");
}

#[test]
fn a_part_that_is_damaged_before_or_after_a_background_rebuild_is_fetched() {
    let fixture = Fixture::new();
    let (mut store, other_feed) = (fixture.open_store(), Feed::new(2, 1500, 100));
    ingest_posts(&mut store, other_feed.id, other_feed.get_posts(..).iter().map(Post::without_body).collect());
    store.close().unwrap();
    let (name, mut rebuild_count) = (find_largest_index_run(&fixture.disk), 0);
    for offset in (0..fixture.disk.get_length(name).unwrap()).step_by(4000) {
        for is_damaged_first in [false, true] {
            let disk = Arc::new(fixture.disk.copy_contents());
            disk.corrupt_byte(name, offset).unwrap();
            let mut store = Store::open(disk.clone(), StoreOptions::for_relay()).unwrap();
            // The first scan records that no entry lacks bytes, and the second one finds the damaged block.
            let mut is_readable = |feed| store.list_missing_bodies(feed, u32::MAX, usize::MAX).is_ok();
            if !is_readable(&fixture.feed.id) || is_readable(&other_feed.id) {
                continue;
            }
            rebuild_count += 1;
            if !is_damaged_first {
                store.run_until_idle().unwrap();
            }
            corrupt_bytes(&disk, LAST_PART_START);
            let expected_event = StoreEvent::BodiesNeeded { tangle: fixture.feed.id, indexes: vec![PARTS_INDEX] };
            assert!(run_scrub(&mut store).contains(&expected_event), "is_damaged_first {is_damaged_first}");
            assert_eq!(fixture.list_missing_indexes(&mut store), [PARTS_INDEX]);
        }
    }
    assert!(rebuild_count > 0, "no rebuild ran in an open store");
}

fn find_largest_index_run(disk: &MemoryDisk) -> FileName {
    let runs = disk.list_files().unwrap().into_iter().filter(|name| matches!(name, FileName::Run(TreeName::Index, _)));
    runs.max_by_key(|name| disk.get_length(*name).unwrap()).unwrap()
}
