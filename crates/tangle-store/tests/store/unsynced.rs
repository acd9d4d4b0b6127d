//! The values outside the log.

use std::sync::Arc;

use tangle_store::{Disk, FileName, MemoryDisk, Store, StoreOptions, back_up_store};

fn open_store(disk: &Arc<MemoryDisk>) -> Store {
    Store::open(disk.clone(), StoreOptions::for_device()).unwrap()
}

#[test]
fn rewriting_bounds_the_file_and_keeps_the_latest_values() {
    let (disk, backup) = (Arc::new(MemoryDisk::new()), Arc::new(MemoryDisk::new()));
    let mut store = open_store(&disk);
    store.put_unsynced_value(b"constant", vec![7]);
    store.run_until_idle().unwrap();
    for index in 0..=255 {
        store.put_unsynced_value(b"changing", vec![index; 1000]);
        store.run_until_idle().unwrap();
        assert!(disk.get_length(FileName::Unsynced).unwrap() < 40 << 10);
    }
    back_up_store(&*disk, backup.clone()).unwrap();
    for store in [open_store(&disk), open_store(&backup)] {
        assert_eq!(store.get_unsynced_value(b"constant"), Some(&[7][..]));
        assert_eq!(store.get_unsynced_value(b"changing"), Some(&[255; 1000][..]));
    }
}

#[test]
fn power_loss_reverts_no_synced_value_and_later_writes_win() {
    for seed in 0..200 {
        let disk = Arc::new(MemoryDisk::new());
        let mut store = open_store(&disk);
        for index in 0..10 {
            store.put_unsynced_value(b"key", vec![index; 100]);
            store.run_until_idle().unwrap();
            if index == 3 {
                store.sync_unsynced_values();
                store.run_until_idle().unwrap();
            }
        }
        disk.crash(seed);
        let mut store = open_store(&disk);
        let value = store.get_unsynced_value(b"key").unwrap();
        assert!((3..10).any(|index| value == [index; 100]), "seed {seed}");
        store.put_unsynced_value(b"key", vec![10; 100]);
        store.run_until_idle().unwrap();
        assert_eq!(open_store(&disk).get_unsynced_value(b"key"), Some(&[10; 100][..]), "seed {seed}");
    }
}

#[test]
fn value_of_a_failed_write_is_in_the_next_sync() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = open_store(&disk);
    store.put_unsynced_value(b"key", vec![1]);
    store.run_until_idle().unwrap();
    disk.set_failing_calls(disk.get_call_count()..disk.get_call_count() + 1);
    store.put_unsynced_value(b"key", vec![2]);
    store.run_until_idle().unwrap();
    assert_eq!(open_store(&disk).get_unsynced_value(b"key"), Some(&[1][..]));
    store.sync_unsynced_values();
    store.run_until_idle().unwrap();
    disk.crash(0);
    assert_eq!(open_store(&disk).get_unsynced_value(b"key"), Some(&[2][..]));
}
