//! Real directories: locking, permissions, format versions and backups.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use tangle_store::{
    Disk, FileDisk, FileName, Store, StoreError, StoreOptions, back_up_store, check_store, write_secret_file,
};

use crate::support::*;

fn get_mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o777
}

#[test]
fn second_user_of_a_directory_gets_a_clear_error() {
    let directory = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(directory.path()).unwrap();
    let message = FileDisk::open(directory.path()).unwrap_err().to_string();
    assert!(message.contains("in use by another process") && message.contains(directory.path().to_str().unwrap()));
    drop(disk);
    FileDisk::open(directory.path()).unwrap();
}

#[test]
fn files_and_directories_are_private() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("data/store");
    let mut store = Store::open(Arc::new(FileDisk::open(&directory).unwrap()), get_small_options()).unwrap();
    commit_one_by_one(&mut store, &Feed::new(1, 10, 300));
    let secret_path = directory.join("key");
    fs::write(&secret_path, "old").unwrap();
    write_secret_file(&secret_path, b"new").unwrap();

    assert_eq!(fs::read(&secret_path).unwrap(), b"new");
    assert_eq!((get_mode(&directory), get_mode(&root.path().join("data"))), (0o700, 0o700));
    let modes: Vec<_> = fs::read_dir(&directory).unwrap().map(|entry| get_mode(&entry.unwrap().path())).collect();
    assert!(modes.len() >= 6 && modes.iter().all(|mode| *mode == 0o600), "{modes:?}");
}

#[test]
fn newer_store_is_refused_untouched() {
    let (disk, feed) = (create_disk(), Feed::new(1, 1, 10));
    ingest_posts(&mut open_store(&disk), feed.id, feed.get_posts(..));
    disk.replace_file(FileName::Format, b"tangle-store 6\n").unwrap();
    disk.write_at(FileName::Segment(1), 9000, b"unknown").unwrap();
    let read_files = || disk.list_files().unwrap().into_iter().map(|name| disk.read_to_end(name, 0).unwrap()).collect();
    let contents: Vec<_> = read_files();
    let message = Store::open(disk.clone(), StoreOptions::for_device()).err().unwrap().to_string();
    assert!(message.contains("version 5") && message.contains("version 6"), "{message}");
    assert_eq!(read_files(), contents);

    disk.remove_file(FileName::Format).unwrap();
    assert!(matches!(Store::open(disk, StoreOptions::for_device()), Err(StoreError::NotAStore)));
}

#[test]
fn backup_of_a_running_store_has_everything_that_was_durable() {
    let (directory, feed) = (tempfile::tempdir().unwrap(), Feed::new(1, 150, 200));
    let mut store = Store::open(Arc::new(FileDisk::open(directory.path()).unwrap()), get_small_options()).unwrap();
    let (source, durable_count) = (FileDisk::open_read_only(directory.path()).unwrap(), AtomicU32::new(0));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for end in SETUP_COUNT..=feed.posts.len() {
                store.insert_verified(feed.id, feed.posts[..end].to_vec(), SOURCE).unwrap();
                store.run_until_idle().unwrap();
                durable_count.store(end as u32, Ordering::SeqCst);
            }
        });
        loop {
            let is_last_backup = writer.is_finished();
            let (backup, expected_count) = (create_disk(), durable_count.load(Ordering::SeqCst));
            back_up_store(&source, backup.clone()).unwrap();
            backup.crash(expected_count.into());
            let mut restored = open_store(&backup);
            let posts = read_all_posts(&mut restored, feed.id);
            assert!(posts.len() >= expected_count as usize && !restored.get_open_report().is_damaged);
            assert_eq!(posts, feed.get_posts(..posts.len()));
            if is_last_backup {
                assert_eq!(check_store(backup.clone()).unwrap().post_count, 153);
                assert!(matches!(back_up_store(&source, backup.clone()), Err(StoreError::DestinationNotEmpty)));
                break;
            }
        }
    });
}

/// Sealing a segment removes its padding, possibly while a backup reads it.
#[test]
fn reading_a_segment_that_shrinks_meanwhile_succeeds() {
    let (directory, name) = (tempfile::tempdir().unwrap(), FileName::Segment(1));
    let writer = FileDisk::open(directory.path()).unwrap();
    writer.replace_file(name, b"frames").unwrap();
    let reader = FileDisk::open_read_only(directory.path()).unwrap();
    std::thread::scope(|scope| {
        let resizing = scope.spawn(|| {
            [32 << 10, 6].into_iter().cycle().take(20_000).for_each(|length| writer.set_length(name, length).unwrap());
        });
        while !resizing.is_finished() {
            assert!(reader.read_to_end(name, 0).unwrap().starts_with(b"frames"));
        }
    });
    assert_eq!(reader.read_to_end(name, 7).unwrap_err().kind(), std::io::ErrorKind::UnexpectedEof);
}

#[test]
fn nothing_is_durable_in_a_deleted_or_replaced_directory() {
    let remove_directory = |path: &Path| fs::remove_dir_all(path);
    let replace_directory = |path: &Path| fs::rename(path, path.with_extension("old")).and(fs::create_dir(path));
    let remove_segment = |path: &Path| fs::remove_file(path.join("00000001.log"));
    for change in [remove_directory, replace_directory, remove_segment] {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("store");
        let mut store = open_store(&Arc::new(FileDisk::open(&directory).unwrap()));
        commit_one_by_one(&mut store, &Feed::new(1, 1, 10));
        change(&directory).unwrap();
        store.put_value(b"key", vec![1]);
        for _ in 0..2 {
            let message = store.run_until_idle().unwrap_err().to_string();
            assert!(message.contains("was deleted or replaced"), "{message}");
        }
    }
}

/// An earlier program discards the records that it does not know, so it must refuse a store that may have any.
#[test]
fn opening_raises_an_earlier_version_and_a_check_does_not() {
    for contents in [
        "tangle-store 2\n",
        "tangle-store 3\n\n\n",
        "tangle-store 04\n\n",
        "tangle-store 4\n\n\n\n",
        "tangle-store 05\n\n\n",
    ]
    .map(str::as_bytes)
    {
        let (disk, feed) = (create_disk(), Feed::new(1, 1, 10));
        ingest_posts(&mut open_store(&disk), feed.id, feed.get_posts(..));
        disk.replace_file(FileName::Format, contents).unwrap();
        assert_eq!(tangle_store::check_store(disk.clone()).unwrap().problems, [""; 0]);
        assert_eq!(disk.read_to_end(FileName::Format, 0).unwrap(), contents);
        assert_eq!(read_all_posts(&mut open_store(&disk), feed.id), feed.get_posts(..));
        assert_eq!(disk.read_to_end(FileName::Format, 0).unwrap(), b"tangle-store 5\n\n\n\n\n");
    }
}

#[test]
fn no_damaged_byte_of_the_format_file_reads_as_a_later_version() {
    let (disk, feed) = (create_disk(), Feed::new(1, 1, 10));
    ingest_posts(&mut open_store(&disk), feed.id, feed.get_posts(..));
    let intact = disk.read_to_end(FileName::Format, 0).unwrap();
    let changes = (0..intact.len()).flat_map(|offset| (0..=u8::MAX).map(move |value| (offset, value)));
    for (offset, value) in changes.filter(|(offset, value)| intact[*offset] != *value) {
        disk.write_at(FileName::Format, offset as u64, &[value]).unwrap();
        assert_eq!(read_all_posts(&mut open_store(&disk), feed.id), feed.get_posts(..));
        assert_eq!(disk.read_to_end(FileName::Format, 0).unwrap(), intact);
    }
    for (version, newline_count) in [(6, 1), (6, 6), (30, 1), (30, 30)] {
        let contents = format!("tangle-store {version}{}", "\n".repeat(newline_count));
        disk.replace_file(FileName::Format, contents.as_bytes()).unwrap();
        let result = Store::open(disk.clone(), StoreOptions::for_device());
        assert!(matches!(result, Err(StoreError::UnsupportedVersion { found, .. }) if found == version));
    }
}

#[test]
fn an_interrupted_replacement_is_completed_or_undone() {
    for (has_original, expected_contents) in [(true, "original"), (false, "replacement")] {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("00000001.log.replacement"), "replacement").unwrap();
        if has_original {
            fs::write(directory.path().join("00000001.log"), "original").unwrap();
        }
        let disk = FileDisk::open(directory.path()).unwrap();
        assert_eq!(disk.read_to_end(FileName::Segment(1), 0).unwrap(), expected_contents.as_bytes());
        assert!(!directory.path().join("00000001.log.replacement").exists());
    }
}
