//! Compares a tree with a map under random writes, flushes, merges, failures and crashes.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::MemoryDisk;

const SPACE_COUNT: Space = 4;
const OPTIONS: TreeOptions = TreeOptions {
    name: TreeName::Rows,
    layout_version: 1,
    cache_bytes: 1 << 20,
    absorbed_bytes: 4096,
    min_retained_bytes: u64::MAX,
};

type Model = BTreeMap<(Space, RowKey), Bytes>;

fn open_tree(disk: &Arc<MemoryDisk>) -> Tree {
    open_retaining_tree(disk, u64::MAX)
}

fn open_retaining_tree(disk: &Arc<MemoryDisk>, min_retained_bytes: u64) -> Tree {
    let options = TreeOptions { min_retained_bytes, ..OPTIONS };
    let mut tree = Tree::open(disk.clone(), &disk.list_files().unwrap(), options).unwrap();
    (0..SPACE_COUNT).for_each(|space| tree.add_space(space));
    tree
}

fn flush_tree(tree: &mut Tree) -> io::Result<()> {
    tree.freeze_rows();
    let task = tree.start_flush(vec![1]);
    tree.finish_task(task.run())
}

fn merge_runs(tree: &mut Tree, disk: &MemoryDisk, step_count: usize) -> io::Result<()> {
    for _ in 0..step_count {
        let Some(task) = tree.start_merge(u64::MAX) else { break };
        tree.finish_task(task.run())?;
    }
    tree.take_obsolete_files().into_iter().for_each(|name| drop(disk.remove_file(name)));
    Ok(())
}

fn read_rows(tree: &PinnedTree) -> Model {
    let scan_space =
        |space| tree.scan_rows(space, &[], 0).map(move |row| row.map(|(key, value)| ((space, key), value)));
    (0..SPACE_COUNT).flat_map(scan_space).collect::<io::Result<_>>().unwrap()
}

#[test]
fn a_tree_equals_its_model_and_a_crash_leaves_a_whole_flush() {
    for (seed, min_retained_bytes) in (0..12).map(|seed| (seed, u64::MAX)).chain((12..20).map(|seed| (seed, 50_000))) {
        let open_tree = |disk: &_| open_retaining_tree(disk, min_retained_bytes);
        let (disk, mut rng) = (Arc::new(MemoryDisk::new()), ChaCha8Rng::seed_from_u64(seed));
        let (mut tree, mut model, mut possible_models) = (open_tree(&disk), Model::new(), vec![Model::new()]);
        for _ in 0..60 {
            for _ in 0..rng.random_range(0..600) {
                let key = RowKey::from_slice(&rng.random_range(0..900u32).to_be_bytes()[rng.random_range(0..3)..]);
                let row = (rng.random_range(0..SPACE_COUNT), key);
                assert_eq!(tree.get_reader().pin_version().get_row(row.0, &row.1).unwrap(), model.get(&row).cloned());
                let value = (rng.random_ratio(2, 3))
                    .then(|| Bytes::from(vec![rng.random(); [0, 9, 128, 3000][rng.random_range(0..4)]]));
                let is_fresh = model.remove(&row).is_none() && rng.random();
                tree.put_cell(row.0, &row.1, Cell { value: value.clone(), is_fresh });
                model.extend(value.map(|value| (row, value)));
            }
            let reader = tree.get_reader().clone();
            let pinned = reader.pin_version();
            let failing_call = disk.get_call_count() + rng.random_range(0..200);
            disk.set_failing_calls(failing_call..failing_call + rng.random_range(0..2));
            if flush_tree(&mut tree).is_ok() {
                possible_models.clear();
            }
            possible_models.push(model.clone());
            let _ = merge_runs(&mut tree, &disk, rng.random_range(0..3));
            disk.set_failing_calls(0..0);
            assert!(read_rows(&pinned) == model && read_rows(&reader.pin_version()) == model, "seed {seed}");
            if rng.random_ratio(1, 8) {
                disk.crash(rng.random());
                tree = open_tree(&disk);
                model = read_rows(&tree.get_reader().pin_version());
                assert!(possible_models.contains(&model), "seed {seed}");
            }
        }
    }
}

#[test]
fn runs_stay_few_and_a_lookup_reads_one_leaf() {
    let disk = Arc::new(MemoryDisk::new());
    let mut tree = open_tree(&disk);
    let get_key = |number: u32| number.wrapping_mul(0x9e37_79b9).to_be_bytes();
    for number in 0..200_000 {
        tree.put_cell(1, &get_key(number), Cell::new(Some(Bytes::from_static(&[7; 40]))));
        if number % 1000 == 999 {
            flush_tree(&mut tree).and_then(|()| merge_runs(&mut tree, &disk, usize::MAX)).unwrap();
            assert!(disk.list_files().unwrap().len() <= 9);
        }
    }
    let (tree, first_read) = (tree.get_reader().pin_version(), disk.get_read_count());
    for number in (0..400_000).step_by(100) {
        assert_eq!(tree.get_row(1, &get_key(number)).unwrap().is_some(), number < 200_000);
    }
    let read_count = disk.get_read_count() - first_read;
    assert!(read_count < 2400, "{read_count} reads for 2,000 present and 2,000 absent keys");
}

#[test]
fn a_merge_names_the_damaged_spaces_and_succeeds_without_them() {
    let disk = Arc::new(MemoryDisk::new());
    let mut tree = open_tree(&disk);
    for _ in 0..2 {
        for number in 0..8000u32 {
            tree.put_cell(number % SPACE_COUNT, &number.to_be_bytes(), Cell::new(Some(Bytes::from_static(&[7; 20]))));
        }
        flush_tree(&mut tree).unwrap();
    }
    let name = FileName::Run(TreeName::Rows, 1);
    disk.corrupt_byte(name, disk.get_length(name).unwrap() * 5 / 8).unwrap();
    let error = merge_runs(&mut tree, &disk, 1).unwrap_err();
    assert_eq!(DamagedRows::find_in(&error).unwrap().spaces, 2..=2);
    tree.remove_space(2, 0);
    flush_tree(&mut tree).and_then(|()| merge_runs(&mut tree, &disk, 1)).unwrap();
    assert_eq!(read_rows(&tree.get_reader().pin_version()).len(), 6000);
}

#[test]
fn merges_that_fall_behind_the_flushes_rewrite_each_row_only_a_few_times() {
    const ROW_COUNT: u32 = 64 * 24;
    let disk = Arc::new(MemoryDisk::new());
    let (mut tree, value) = (open_tree(&disk), Bytes::from(vec![7; 64 << 10]));
    for number in 0..ROW_COUNT {
        tree.put_cell(1, &number.to_be_bytes(), Cell::new(Some(value.clone())));
        if number % 24 == 23 {
            flush_tree(&mut tree).and_then(|()| merge_runs(&mut tree, &disk, (number / 24 % 2) as usize)).unwrap();
        }
    }
    while let Some(task) = tree.start_merge(u64::MAX) {
        tree.finish_task(task.run()).and_then(|()| merge_runs(&mut tree, &disk, 0)).unwrap();
    }
    let reads_per_row = disk.get_read_count() / u64::from(ROW_COUNT);
    assert!(reads_per_row <= 6, "the merges of 64 runs read each row {reads_per_row} times");
    assert_eq!(tree.get_reader().pin_version().scan_rows(1, &[], 0).count(), ROW_COUNT as usize);
}

#[test]
fn runs_stay_few_with_only_one_merge_task_for_each_flush() {
    let disk = Arc::new(MemoryDisk::new());
    let (mut tree, value) = (open_tree(&disk), Bytes::from(vec![7; 64 << 10]));
    for number in 0..100 * 32u32 {
        tree.put_cell(1, &number.to_be_bytes(), Cell::new(Some(value.clone())));
        if number % 32 == 31 {
            flush_tree(&mut tree).and_then(|()| merge_runs(&mut tree, &disk, 1)).unwrap();
            assert!(tree.version.runs.len() <= 24, "{} runs after row {number}", tree.version.runs.len());
        }
    }
}

/// Puts 100 values of 2 kB from key `first_key` on, flushes them and runs the due merges.
fn write_batch(tree: &mut Tree, disk: &MemoryDisk, space: Space, first_key: u32) {
    for key in first_key..first_key + 100 {
        tree.put_cell(space, &key.to_be_bytes(), Cell::new(Some(Bytes::from(vec![key as u8; 2000]))));
    }
    flush_tree(tree).and_then(|()| merge_runs(tree, disk, usize::MAX)).unwrap();
}

fn measure_runs(disk: &MemoryDisk) -> u64 {
    let runs = disk.list_files().unwrap().into_iter().filter(|name| matches!(name, FileName::Run(..)));
    runs.map(|name| disk.get_length(name).unwrap()).sum()
}

#[test]
fn a_merge_reads_many_values_at_once() {
    let disk = Arc::new(MemoryDisk::new());
    let mut tree = open_tree(&disk);
    (0..2).for_each(|batch| write_batch(&mut tree, &disk, 1, 100 * batch));
    assert_eq!(tree.version.runs.len(), 1);
    assert!(disk.get_read_count() <= 8, "{} reads for 200 values", disk.get_read_count());
}

#[test]
fn merges_retain_large_files_until_those_have_much_garbage() {
    const BATCH_BYTES: u64 = 200_000;
    let disk = Arc::new(MemoryDisk::new());
    let mut tree = open_retaining_tree(&disk, BATCH_BYTES);
    (0..32).for_each(|batch| write_batch(&mut tree, &disk, 1 + batch % 2, 100 * batch));
    assert!(disk.get_length(FileName::Run(TreeName::Rows, 1)).is_ok() && tree.version.runs.len() <= 5);
    assert!(measure_runs(&disk) < 34 * BATCH_BYTES);

    tree = open_retaining_tree(&disk, BATCH_BYTES);
    for _ in 0..4 {
        // Each batch replaces half of the values of an earlier one.
        (0..32).for_each(|batch| write_batch(&mut tree, &disk, 1 + batch % 2, 100 * batch + 50));
        assert!(measure_runs(&disk) < 2 * 48 * BATCH_BYTES, "{} bytes", measure_runs(&disk));
    }
    tree.remove_space(2, tree.get_disk_bytes() / 2);
    flush_tree(&mut tree).and_then(|()| merge_runs(&mut tree, &disk, usize::MAX)).unwrap();
    let rows = read_rows(&tree.get_reader().pin_version());
    assert_eq!(rows.len(), 2400);
    assert!(rows.iter().all(|((_, key), value)| value[..] == [key[3]; 2000]));
    assert_eq!(measure_runs(&disk), tree.get_disk_bytes());
    assert!(tree.get_disk_bytes() < 32 * BATCH_BYTES, "{} bytes", tree.get_disk_bytes());
}

#[test]
fn the_number_of_retained_files_is_bounded() {
    let disk = Arc::new(MemoryDisk::new());
    let mut tree = open_retaining_tree(&disk, 1);
    for batch in 0..300 {
        write_batch(&mut tree, &disk, 1, 100 * batch);
        assert!(disk.list_files().unwrap().len() <= 130, "{} files", disk.list_files().unwrap().len());
    }
}

#[test]
fn reads_of_a_space_skip_the_runs_without_it_also_after_a_restart() {
    let disk = Arc::new(MemoryDisk::new());
    let mut tree = open_tree(&disk);
    for spaces in [[1, 3, 900_001], [1, 2, 900_001], [0, 1, 3]] {
        for space in spaces {
            tree.add_space(space);
            tree.put_cell(space, &[1], Cell::new(Some(vec![7; 5000].into())));
        }
        flush_tree(&mut tree).unwrap();
    }
    let (tree, first_read) = (open_tree(&disk), disk.get_read_count());
    let tree = tree.get_reader().pin_version();
    assert!(tree.get_row(2, &[1]).unwrap().is_some() && tree.get_row(4, &[1]).unwrap().is_none());
    assert_eq!(tree.scan_rows(2, &[], 0).count(), 1);
    assert_eq!(disk.get_read_count() - first_read, 3, "one block, and the value twice");
    assert!(tree.get_row(900_001, &[1]).unwrap().is_some());
}

#[test]
fn a_large_tree_copies_each_value_once() {
    const BATCH_BYTES: u64 = 200_000;
    let disk = Arc::new(MemoryDisk::new());
    let mut tree = open_retaining_tree(&disk, 8 * BATCH_BYTES);
    (0..40).for_each(|batch| write_batch(&mut tree, &disk, 1, 100 * batch));
    let first_run = tree.get_next_run_number();
    for batch in 40..140 {
        write_batch(&mut tree, &disk, 1, 100 * batch);
        assert!(tree.version.runs.len() <= 15, "{} runs", tree.version.runs.len());
    }
    let merge_count = tree.get_next_run_number() - first_run - 100;
    assert!(merge_count <= 16, "{merge_count} merges for 100 flushes");
}
