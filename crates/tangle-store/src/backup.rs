//! Online backup: copies a store that another process is writing.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::Serialize;

use crate::check::{CheckDepth, check_records};
use crate::disk::{Disk, FileName, SECTOR_BYTES, TreeName, is_data_loss, read_if_intact};
use crate::format::{read_format_version, write_format_file};
use crate::limits::{MAX_BACKUP_ATTEMPTS, MAX_MAINTENANCE_STEP_BYTES};
use crate::log::last_segment::find_recorded_segment;
use crate::migration::version_1::SNAPSHOT_FILES;
use crate::{Result, StoreError};

/// A frame's random marker and checksum make its first bytes differ from what they overwrite at least this densely.
const MAX_FRAME_CHANGE_GAP: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct BackupReport {
    /// Segments and packs.
    pub segment_count: usize,
    pub byte_count: u64,
}

/// Copies the store on `source` to the empty `destination`, which can then be opened as a store. The copy has
/// everything that was durable when the call began. Open a running store's directory with `FileDisk::open_read_only`.
///
/// A damaged store is copied as it is, and the call then fails with `BackupDamaged`.
pub fn back_up_store(source: &dyn Disk, destination: Arc<dyn Disk>) -> Result<BackupReport> {
    read_format_version(source)?;
    if !destination.list_files()?.is_empty() {
        return Err(StoreError::DestinationNotEmpty);
    }
    let mut copied_lengths = BTreeMap::new();
    for _ in 0..MAX_BACKUP_ATTEMPTS {
        let (version, roots) = (read_format_version(source)?, read_root_files(source)?);
        // After `copy_files`, these could name posts or a segment that are newer than the copy.
        let unsynced = read_if_intact(source, FileName::Unsynced, 0)?;
        let recorded_segment = find_recorded_segment(&source.list_files()?);
        copy_files(source, &*destination, &mut copied_lengths)?;
        // A file that a root file needs is deleted only after that one is replaced, and one of an older format only
        // after the format file is.
        if read_root_files(source)? != roots || read_format_version(source)? != version {
            continue;
        }
        // A new segment may have the erasure of bytes that were zeroed before they were copied.
        if find_last_segment(&source.list_files()?) > find_last_segment(copied_lengths.keys()) {
            continue;
        }
        let mut byte_count = copied_lengths.values().sum();
        for (name, contents) in roots.into_iter().chain(unsynced.map(|contents| (FileName::Unsynced, contents))) {
            destination.replace_file(name, &contents)?;
            byte_count += contents.len() as u64;
        }
        if let Some(segment) = recorded_segment {
            destination.create_file(FileName::LastSegment(segment))?;
        }
        // The format file comes last, so that an interrupted backup is never taken for a store.
        destination.sync_directory()?;
        write_format_file(&*destination, version)?;
        check_copy(source, &destination, find_last_segment(copied_lengths.keys()))?;
        let segment_count = copied_lengths.keys().filter(|name| !matches!(name, FileName::Run(..))).count();
        return Ok(BackupReport { segment_count, byte_count });
    }
    Err(StoreError::BackupInterrupted { attempt_count: MAX_BACKUP_ATTEMPTS })
}

fn check_copy(source: &dyn Disk, copy: &Arc<dyn Disk>, last_segment: Option<FileName>) -> Result<()> {
    let report = check_records(copy, CheckDepth::Ids)?;
    let mut problems = report.problems;
    if let Some(name) = last_segment.filter(|_| report.torn_bytes > 0) {
        // A commit that was being written has been completed since.
        let offset = copy.get_length(name)?.saturating_sub(report.torn_bytes);
        let tail = copy.read_to_end(name, offset)?;
        let has_zeroed_sector = tail.split(|byte| *byte != 0).any(|zeros| zeros.len() >= SECTOR_BYTES);
        if has_zeroed_sector && read_if_intact(source, name, offset)? == Some(tail) {
            problems.push(format!("{name} has zeros in place of its last commits, from offset {offset}"));
        }
    }
    if problems.is_empty() { Ok(()) } else { Err(StoreError::BackupDamaged { problems }) }
}

/// Reads the files that say which others are needed. The rows of tangles are left out, and derived again on use.
fn read_root_files(source: &dyn Disk) -> io::Result<Vec<(FileName, Vec<u8>)>> {
    let names = [FileName::Manifest(TreeName::Index), FileName::Catalog].into_iter().chain(SNAPSHOT_FILES);
    let read_file = |name| Ok(read_if_intact(source, name, 0)?.map(|contents| (name, contents)));
    names.map(read_file).filter_map(io::Result::transpose).collect()
}

fn find_last_segment<'a>(names: impl IntoIterator<Item = &'a FileName>) -> Option<FileName> {
    names.into_iter().filter(|name| matches!(name, FileName::Segment(_))).max().copied()
}

/// Makes the segments, packs and index runs of `destination` equal to those of `source`.
fn copy_files(
    source: &dyn Disk,
    destination: &dyn Disk,
    copied_lengths: &mut BTreeMap<FileName, u64>,
) -> io::Result<()> {
    let mut names = source.list_files()?;
    names.retain(|name| matches!(name, FileName::Segment(_) | FileName::Pack(_) | FileName::Run(TreeName::Index, _)));
    // The log comes last, so that it has the erasure of any bytes that were zeroed before they were copied.
    names.sort_by_key(|name| matches!(name, FileName::Segment(_)));
    // The last segment of a pass may have changed without growing.
    let (last_copied, last_segment) = (find_last_segment(copied_lengths.keys()), find_last_segment(&names));
    let is_outdated = |name: &FileName, length: &mut u64| {
        Some(*name) == last_copied || source.get_length(*name).ok() != Some(*length)
    };
    copied_lengths.extract_if(.., is_outdated).try_for_each(|(name, _)| destination.remove_file(name))?;
    names.retain(|name| !copied_lengths.contains_key(name));
    for name in names {
        let result = match Some(name) == last_segment {
            true => copy_stable_prefix(source, destination, name),
            false => copy_file(source, destination, name),
        };
        match result {
            // The file was removed meanwhile.
            Err(error) if is_data_loss(&error) => drop(destination.remove_file(name)),
            result => drop(copied_lengths.insert(name, result?)),
        }
    }
    Ok(())
}

fn copy_file(source: &dyn Disk, destination: &dyn Disk, name: FileName) -> io::Result<u64> {
    let length = source.get_length(name)?;
    destination.create_file(name)?;
    for offset in (0..length).step_by(MAX_MAINTENANCE_STEP_BYTES) {
        let mut buffer = vec![0; (length - offset).min(MAX_MAINTENANCE_STEP_BYTES as u64) as usize];
        source.read_at(name, offset, &mut buffer)?;
        destination.write_at(name, offset, &buffer)?;
    }
    destination.sync_file(name).map(|()| length)
}

/// Copies a segment whose padding is being overwritten. One read could see padding in place of a frame and then the
/// next frame, which recovery takes for damage. A second read differs from it within that padding.
fn copy_stable_prefix(source: &dyn Disk, destination: &dyn Disk, name: FileName) -> io::Result<u64> {
    let (first, second) = (source.read_to_end(name, 0)?, source.read_to_end(name, 0)?);
    let prefix = merge_stable_prefix(first, &second);
    destination.replace_file(name, &prefix).map(|()| prefix.len() as u64)
}

/// Cuts the `first` read of a segment where the `second` one shows a new frame.
///
/// Durable bytes change too, and must not end the copy. An erasure zeroes them, and only `first` is certain to include
/// the erasure's record, so its bytes stay. A correction changes one byte, while a frame changes many.
fn merge_stable_prefix(mut first: Vec<u8>, second: &[u8]) -> Vec<u8> {
    first.truncate(second.len());
    let find_change = |first: &[u8], start: usize| {
        first[start..]
            .iter()
            .zip(&second[start..])
            .position(|(old, new)| old != new && *new != 0)
            .map(|gap| start + gap)
    };
    let mut next_change = find_change(&first, 0);
    while let Some(offset) = next_change {
        next_change = find_change(&first, offset + 1);
        if next_change.is_some_and(|next| next - offset <= MAX_FRAME_CHANGE_GAP) {
            first.truncate(offset);
            break;
        }
        first[offset] = second[offset];
    }
    first
}

#[cfg(test)]
mod tests {
    use super::merge_stable_prefix;
    use crate::log::writer::PADDING_BYTE;

    #[test]
    fn a_new_frame_ends_the_copy_and_an_erasure_or_a_correction_does_not() {
        let first = [[1; 200], [PADDING_BYTE; 200], [3; 200]].concat();
        let mut second = [[1; 200], [2; 200], [3; 200]].concat();
        second[10..50].fill(0);
        second[100] = 9;
        assert_eq!(merge_stable_prefix(first, &second), [&[1; 100][..], &[9], &[1; 99]].concat());
    }
}
