//! Online backup: copies a store that another process is writing.

use std::collections::BTreeMap;
use std::io;

use serde::Serialize;

use crate::check::{CheckDepth, check_records};
use crate::disk::{Disk, FileName, read_if_intact};
use crate::limits::MAX_BACKUP_ATTEMPTS;
use crate::log::recovery::{check_format_file, write_format_file};
use crate::log::snapshot::SNAPSHOT_FILES;
use crate::{Result, StoreError};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct BackupReport {
    pub segment_count: usize,
    pub byte_count: u64,
}

/// Copies the store on `source` to the empty `destination`, which can then be opened as a store. The copy has
/// everything that was durable when the call began. Open a running store's directory with `FileDisk::open_read_only`.
///
/// A damaged store is copied as it is, and the call then fails with `BackupDamaged`.
pub fn back_up_store(source: &dyn Disk, destination: &dyn Disk) -> Result<BackupReport> {
    check_format_file(source)?;
    if !destination.list_files()?.is_empty() {
        return Err(StoreError::DestinationNotEmpty);
    }
    let mut copied_lengths = BTreeMap::new();
    for _ in 0..MAX_BACKUP_ATTEMPTS {
        let snapshots = read_snapshots(source)?;
        copy_segments(source, destination, &mut copied_lengths)?;
        // A segment that a snapshot needs is deleted only after that snapshot is replaced.
        if read_snapshots(source)? != snapshots {
            continue;
        }
        let unsynced = read_if_intact(source, FileName::Unsynced, 0)?;
        let mut byte_count = copied_lengths.values().sum();
        for (name, snapshot) in snapshots.into_iter().chain(unsynced.map(|contents| (FileName::Unsynced, contents))) {
            destination.replace_file(name, &snapshot)?;
            byte_count += snapshot.len() as u64;
        }
        // The format file comes last, so that an interrupted backup is never taken for a store.
        destination.sync_directory()?;
        write_format_file(destination)?;
        let problems = check_records(destination, CheckDepth::Ids)?.problems;
        if !problems.is_empty() {
            return Err(StoreError::BackupDamaged { problems });
        }
        return Ok(BackupReport { segment_count: copied_lengths.len(), byte_count });
    }
    Err(StoreError::BackupInterrupted { attempt_count: MAX_BACKUP_ATTEMPTS })
}

fn read_snapshots(source: &dyn Disk) -> io::Result<Vec<(FileName, Vec<u8>)>> {
    let read_snapshot = |name| Ok(read_if_intact(source, name, 0)?.map(|snapshot| (name, snapshot)));
    SNAPSHOT_FILES.into_iter().map(read_snapshot).filter_map(io::Result::transpose).collect()
}

/// Reads a segment whose padding is being overwritten. One read could see zeros in place of a frame and then the next
/// frame, which recovery takes for damage. A second read differs from it within those zeros.
fn read_stable_prefix(source: &dyn Disk, name: FileName) -> io::Result<Vec<u8>> {
    let (mut first, second) = (source.read_to_end(name, 0)?, source.read_to_end(name, 0)?);
    first.truncate(first.iter().zip(&second).take_while(|(left, right)| left == right).count());
    Ok(first)
}

/// Makes the segments of `destination` equal to those of `source`. Only the last one of a pass can have been growing.
fn copy_segments(
    source: &dyn Disk,
    destination: &dyn Disk,
    copied_lengths: &mut BTreeMap<FileName, u64>,
) -> io::Result<()> {
    let mut segments = source.list_files()?;
    segments.retain(|name| matches!(name, FileName::Segment(_)));
    let last_copied = copied_lengths.keys().next_back().copied();
    for (name, _) in copied_lengths.extract_if(.., |name, _| Some(*name) == last_copied || !segments.contains(name)) {
        destination.remove_file(name)?;
    }
    for &name in &segments {
        if copied_lengths.contains_key(&name) {
            continue;
        }
        let is_last = segments.last() == Some(&name);
        match if is_last { read_stable_prefix(source, name) } else { source.read_to_end(name, 0) } {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => {
                let contents = result?;
                destination.replace_file(name, &contents)?;
                copied_lengths.insert(name, contents.len() as u64);
            }
        }
    }
    Ok(())
}
