use std::sync::Arc;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tangle_store::{Disk, FileName, MemoryDisk, StoreOptions};

use super::*;

const LAYOUT: Layout = Layout {
    prefix: b"relay/test-map/",
    bucket_count: 4,
    key_bytes: 2,
    record_bytes: 3,
    max_bucket_records: 8,
    max_records: 20,
    max_direct_bytes: usize::MAX,
    reserved_key: None,
};

fn create_table(records: &[[u8; 3]]) -> (Table, Store) {
    let mut store = Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_relay()).unwrap();
    let mut table = Table::load(&store, &LAYOUT);
    table.merge_records(&mut store, records.as_flattened(), |record| record[2] != u8::MAX);
    (table, store)
}

#[test]
fn any_order_of_merges_keeps_the_greatest_valid_record_of_each_key() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut records = Vec::from_iter((0..200).map(|_| [0, rng.random_range(0..20), rng.random_range(230..=255)]));
    let (first, _) = create_table(&records);
    for _ in 0..20 {
        records.shuffle(&mut rng);
        let (table, store) = create_table(&records);
        let loaded = Table::load(&store, &LAYOUT);
        assert_eq!([table.digest, loaded.digest], [first.digest; 2]);
        assert_eq!([table.record_count, loaded.record_count], [20; 2]);
        for key in 0..20 {
            let expected = records.iter().filter(|record| record[1] == key && record[2] != u8::MAX).max().unwrap();
            assert_eq!(Vec::from_iter(LAYOUT.iterate_records(&store, &[0, key])), [expected]);
        }
    }
}

#[test]
fn a_full_bucket_or_table_takes_no_new_key_but_takes_newer_records() {
    let (mut table, mut store) = create_table(&Vec::from_iter((0..12).map(|index| [0, 4 * index, 1])));
    assert_eq!(table.record_count, LAYOUT.max_bucket_records);
    assert_eq!(table.merge_records(&mut store, &[0, 4, 2], |_| true).len(), 1);
    assert_eq!(create_table(&Vec::from_iter((0..30).map(|key| [0, key, 1]))).0.record_count, LAYOUT.max_records);
}

const LARGE_LAYOUT: Layout = Layout {
    bucket_count: 64,
    key_bytes: 8,
    record_bytes: 17,
    max_bucket_records: 999,
    max_records: 99_999,
    max_direct_bytes: 64,
    ..LAYOUT
};

#[test]
fn a_journaled_table_equals_a_direct_one_across_restarts_and_writes_far_less() {
    const DIRECT_LAYOUT: Layout = Layout { max_direct_bytes: usize::MAX, ..LARGE_LAYOUT };
    let outcomes = [&LARGE_LAYOUT, &DIRECT_LAYOUT].map(|layout| {
        let (disk, mut rng) = (Arc::new(MemoryDisk::new()), rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let open_store = || {
            Store::open(
                disk.clone(),
                StoreOptions { segment_bytes: 1 << 30, flush_interval_bytes: 1 << 30, ..StoreOptions::for_relay() },
            )
            .unwrap()
        };
        let (mut store, mut model) = (open_store(), BTreeMap::<Vec<u8>, [u8; 17]>::new());
        let mut table = Table::load(&store, layout);
        for round in 0..1000 {
            let mut records: [[u8; 17]; 10] = rng.random();
            // These replace earlier records, or lose against them.
            records[0][1..8].fill(round as u8 % 4);
            for record in records {
                model.entry(record[..8].to_vec()).and_modify(|stored| *stored = record.max(*stored)).or_insert(record);
            }
            table.merge_records(&mut store, records.as_flattened(), |_| true);
            store.run_until_idle().unwrap();
            if round % 250 == 249 {
                let expected = (table.digest, model.len());
                drop(store);
                disk.crash(round);
                store = open_store();
                table = Table::load(&store, layout);
                assert_eq!((table.digest, table.record_count), expected);
            }
        }
        let log_bytes = disk.get_length(FileName::Segment(1)).unwrap();
        for _ in 0..2 {
            assert!(model.iter().all(|(key, record)| table.find_record(&store, key) == Some(record)));
            assert_eq!(table.read_difference(&store, 0, &BTreeMap::new(), usize::MAX).0.len(), model.len() * 17);
            (0..10).for_each(|_| table.handle_tick(&mut store));
        }
        assert_eq!((store.list_values(b"relay/journal/").len(), table.recent_records.len()), (0, 0));
        (Table::load(&store, layout).digest, log_bytes)
    });
    assert_eq!(outcomes[0].0, outcomes[1].0);
    assert!(outcomes[0].1 < outcomes[1].1 / 6, "{outcomes:?}");
}
