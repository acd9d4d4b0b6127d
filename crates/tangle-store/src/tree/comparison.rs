//! Compares the tree with redb on the `Disk` trait:
//! `cargo test --release -p tangle-store --lib compare_engines -- --ignored --nocapture`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use redb::ReadableDatabase;

use super::*;
use crate::{FileDisk, MemoryDisk};

const FEED_COUNT: u32 = 4500;
const CACHE_BYTES: usize = 16 << 20;
const REDB_FILE: FileName = FileName::Catalog;
const TABLE: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("rows");

type Batch = std::collections::BTreeMap<(Space, [u8; 5]), Vec<u8>>;

trait Engine {
    fn open(disk: Arc<dyn Disk>) -> Self;
    fn write_batch(&mut self, batch: &Batch);
    fn read_row(&self, space: Space, key: &[u8]) -> io::Result<Option<Vec<u8>>>;
}

impl Engine for Tree {
    fn open(disk: Arc<dyn Disk>) -> Self {
        let options = TreeOptions {
            name: TreeName::Rows,
            layout_version: 1,
            cache_bytes: CACHE_BYTES,
            absorbed_bytes: 256 << 10,
        };
        let mut tree = Tree::open(disk.clone(), &disk.list_files().unwrap(), options).unwrap();
        (0..FEED_COUNT).for_each(|space| tree.add_space(space));
        tree
    }

    fn write_batch(&mut self, batch: &Batch) {
        batch
            .iter()
            .for_each(|((space, key), value)| self.put_cell(*space, key, Cell::new(Some(value.clone().into()))));
        self.flush_blocking(vec![1]).unwrap();
        while let Some(task) = self.start_merge(u64::MAX) {
            self.finish_task(task.run()).unwrap();
        }
        self.take_obsolete_files().into_iter().for_each(|name| self.reader.runs.disk.disk.remove_file(name).unwrap());
    }

    fn read_row(&self, space: Space, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.reader.pin_version().get_row(space, key)?.map(Vec::from))
    }
}

struct Backend(Arc<dyn Disk>);

impl std::fmt::Debug for Backend {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Backend")
    }
}

impl redb::StorageBackend for Backend {
    fn len(&self) -> Result<u64, redb::BackendError> {
        Ok(self.0.get_length(REDB_FILE)?)
    }
    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), redb::BackendError> {
        Ok(self.0.read_at(REDB_FILE, offset, output)?)
    }
    fn set_len(&self, length: u64) -> Result<(), redb::BackendError> {
        Ok(self.0.set_length(REDB_FILE, length)?)
    }
    fn sync_data(&self) -> Result<(), redb::BackendError> {
        Ok(self.0.sync_file(REDB_FILE)?)
    }
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), redb::BackendError> {
        Ok(self.0.write_at(REDB_FILE, offset, data)?)
    }
}

impl Engine for redb::Database {
    fn open(disk: Arc<dyn Disk>) -> Self {
        disk.get_length(REDB_FILE).map(drop).or_else(|_| disk.create_file(REDB_FILE)).unwrap();
        redb::Builder::new().set_cache_size(CACHE_BYTES).create_with_backend(Backend(disk)).unwrap()
    }

    fn write_batch(&mut self, batch: &Batch) {
        let mut transaction = self.begin_write().unwrap();
        transaction.set_quick_repair(true);
        let mut table = transaction.open_table(TABLE).unwrap();
        batch
            .iter()
            .for_each(|((space, key), value)| drop(table.insert(&build_key(*space, key)[..], &value[..]).unwrap()));
        drop(table);
        transaction.commit().unwrap();
    }

    fn read_row(&self, space: Space, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let table = self.begin_read().map_err(io::Error::other)?.open_table(TABLE).map_err(io::Error::other)?;
        let row = redb::ReadableTable::get(&table, &build_key(space, key)[..]).map_err(io::Error::other)?;
        Ok(row.map(|value| value.value().to_vec()))
    }
}

/// An event of one feed appends a row of `row_bytes`, and overwrites `overwritten_count` rows of 1,000 bytes.
#[derive(Clone, Copy, Debug)]
struct Workload {
    batch_count: usize,
    event_count: usize,
    row_bytes: usize,
    overwritten_count: u8,
}

fn create_key(table: u8, index: u32) -> [u8; 5] {
    [&[table][..], &index.to_be_bytes()].concat().try_into().unwrap()
}

/// Returns each feed's count of appended rows.
fn fill_engine(engine: &mut impl Engine, workload: Workload) -> Vec<u32> {
    let feeds = WeightedIndex::new((1..=FEED_COUNT).map(|rank| f64::from(rank).powf(-0.7))).unwrap();
    let (mut rng, mut counts) = (ChaCha8Rng::seed_from_u64(1), vec![0; FEED_COUNT as usize]);
    for _ in 0..workload.batch_count {
        let mut batch = Batch::new();
        for feed in (0..workload.event_count).map(|_| feeds.sample(&mut rng)) {
            batch.insert((feed as u32, create_key(0, counts[feed])), vec![7; workload.row_bytes]);
            batch.extend(
                (1..=workload.overwritten_count).map(|table| ((feed as u32, create_key(table, 0)), vec![7; 1000])),
            );
            counts[feed] += 1;
        }
        engine.write_batch(&batch);
    }
    counts
}

/// Prints what the thread has used since the last call.
fn print_costs(phase: &str) {
    static PREVIOUS: [AtomicU64; 5] = [const { AtomicU64::new(0) }; 5];
    let read_numbers = |name: &str| -> Vec<u64> {
        let text = std::fs::read_to_string(format!("/proc/thread-self/{name}")).unwrap();
        text.split_whitespace().filter_map(|word| word.parse().ok()).collect()
    };
    let totals = read_numbers("io").into_iter().take(4).chain(read_numbers("schedstat"));
    let used: Vec<_> =
        PREVIOUS.iter().zip(totals).map(|(previous, total)| total - previous.swap(total, Relaxed)).collect();
    let (read_kb, written_kb, cpu_ms) = (used[0] / 1000, used[1] / 1000, used[4] / 1_000_000);
    println!("  {phase}: {} reads of {read_kb} kB, {} writes of {written_kb} kB, {cpu_ms} ms CPU", used[2], used[3]);
}

fn measure_engine<E: Engine>(workload: Workload) {
    println!("{} {workload:?}", std::any::type_name::<E>());
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    print_costs("setup");
    let (mut engine, start) = (E::open(disk.clone()), Instant::now());
    let counts = fill_engine(&mut engine, workload);
    let size: u64 = disk.list_files().unwrap().into_iter().map(|name| disk.get_length(name).unwrap()).sum();
    print_costs(&format!("fill, {:?}, {} kB of files", start.elapsed(), size / 1000));
    std::mem::forget(engine);
    let (engine, mut rng) = (E::open(disk), ChaCha8Rng::seed_from_u64(2));
    print_costs("open after a kill");
    for lookup_count in [100, 100_000] {
        for _ in 0..lookup_count {
            let feed = rng.random_range(0..FEED_COUNT);
            let (count, index) = (counts[feed as usize], rng.random_range(0..counts[feed as usize].max(1)));
            assert_eq!(engine.read_row(feed, &create_key(0, index)).unwrap().is_some(), count > 0);
        }
        print_costs(&format!("{lookup_count} lookups"));
    }
}

fn measure_damage<E: Engine>() {
    let workload = Workload { batch_count: 3, event_count: 5000, row_bytes: 13, overwritten_count: 0 };
    let disks = [(); 2].map(|()| Arc::new(MemoryDisk::new()));
    let [counts, _] = disks.each_ref().map(|disk| fill_engine(&mut E::open(disk.clone()), workload));
    let name =
        disks[0].list_files().unwrap().into_iter().max_by_key(|name| disks[0].get_length(*name).unwrap()).unwrap();
    let is_deterministic = disks[0].read_to_end(name, 0).unwrap() == disks[1].read_to_end(name, 0).unwrap();
    let (mut rng, mut outcomes) = (ChaCha8Rng::seed_from_u64(3), std::collections::BTreeMap::<_, u32>::new());
    for _ in 0..300 {
        let disk = Arc::new(disks[0].copy_contents());
        disk.corrupt_byte(name, rng.random_range(0..disk.get_length(name).unwrap())).unwrap();
        let result = std::panic::catch_unwind(|| {
            let engine = E::open(disk);
            let mut rows = (0..).zip(&counts).flat_map(|(feed, count)| (0..*count).map(move |index| (feed, index)));
            rows.find_map(|(feed, index)| match engine.read_row(feed, &create_key(0, index)) {
                Ok(row) => (row != Some(vec![7; 13])).then_some("wrong or absent row"),
                Err(_) => Some("error"),
            })
        });
        *outcomes
            .entry(result.map_or("panic or failed open", |outcome| outcome.unwrap_or("no effect")))
            .or_default() += 1;
    }
    println!("{}: is_deterministic {is_deterministic}, one inverted byte: {outcomes:?}", std::any::type_name::<E>());
}

#[test]
#[ignore = "a benchmark"]
fn compare_engines() {
    let locations = Workload { batch_count: 100, event_count: 20_000, row_bytes: 13, overwritten_count: 0 };
    let pages = Workload { batch_count: 100, event_count: 300, row_bytes: 3500, overwritten_count: 10 };
    for workload in [locations, pages] {
        for _ in 0..3 {
            measure_engine::<Tree>(workload);
            measure_engine::<redb::Database>(workload);
        }
    }
    std::panic::set_hook(Box::new(|_| {}));
    measure_damage::<Tree>();
    measure_damage::<redb::Database>();
}
