//! The `format` file, which makes a directory a store, and what precedes the first use of a store.

use std::io;
use std::sync::Arc;

use crate::disk::{Disk, FileName, Overwrite, read_if_intact};
use crate::index::catalog::{Catalog, CompactionFiles, write_catalog};
use crate::index::schema::Header;
use crate::limits::FORMAT_VERSION;
use crate::log::frame::LogPosition;
use crate::log::record::Marker;
use crate::migration::migrate_store;
use crate::migration::version_1::has_version_1_data;
use crate::{Result, StoreError};

const FORMAT_PREFIX: &str = "tangle-store ";

fn encode_version_line(version: u32) -> Vec<u8> {
    format!("{FORMAT_PREFIX}{version}\n").into_bytes()
}

/// From version 3 on, the number of newlines repeats `version`, so that no damaged byte gives a later version's file.
/// Programs of earlier versions ignore trailing whitespace.
fn encode_format_file(version: u32) -> Vec<u8> {
    let empty_line_count = if version < 3 { 0 } else { version as usize - 1 };
    [encode_version_line(version), vec![b'\n'; empty_line_count]].concat()
}

pub(crate) fn write_format_file(disk: &dyn Disk, version: u32) -> io::Result<()> {
    disk.replace_file(FileName::Format, &encode_format_file(version))?;
    disk.sync_directory()
}

/// Returns a file that declares `version`, and has the length of the file of `earlier_version`. From version 3 on,
/// a leading zero makes it differ in two bytes, so that the earlier program does not take it for its own damaged file.
fn encode_raised_file(earlier_version: u32, version: u32) -> Vec<u8> {
    let digit_count = if earlier_version < 3 { 1 } else { 2 };
    let mut contents = format!("{FORMAT_PREFIX}{version:0digit_count$}").into_bytes();
    contents.resize(encode_format_file(earlier_version).len(), b'\n');
    contents
}

/// Lists the files with the length of that of `version`: its own, and those that later versions have raised it to.
fn list_files_of_length(version: u32) -> Vec<Vec<u8>> {
    let raised_files = (version + 1..=FORMAT_VERSION).map(|later_version| encode_raised_file(version, later_version));
    raised_files.chain([encode_format_file(version)]).collect()
}

/// Returns the version from 3 on whose file differs from `contents` in at most one byte, or else the version in an intact
/// line, or else the digit at the version's offset.
fn parse_version(contents: &[u8]) -> Option<u32> {
    let is_similar = |version: &u32| {
        let expected = encode_format_file(*version);
        contents.len() == expected.len()
            && contents.iter().zip(&expected).filter(|(left, right)| left != right).count() <= 1
    };
    if let Some(version) = (3..=FORMAT_VERSION).find(is_similar) {
        return Some(version);
    }
    let version =
        str::from_utf8(contents).ok().and_then(|text| text.trim_end_matches('\n').strip_prefix(FORMAT_PREFIX));
    let version = version.and_then(|text| text.parse().ok());
    version.or_else(|| char::from(*contents.get(FORMAT_PREFIX.len())?).to_digit(10)).filter(|version| *version > 0)
}

/// Fails unless this program can open or migrate the store. The `format` file has no checksum, so the checksummed files
/// decide between the supported versions wherever the presence of a catalog does not confirm it.
pub(crate) fn read_format_version(disk: &dyn Disk) -> Result<u32> {
    let declared_version = read_declared_version(disk)?;
    let files = disk.list_files()?;
    match (declared_version, files.contains(&FileName::Catalog)) {
        (Some(version @ 2..=FORMAT_VERSION), true) => Ok(version),
        _ if has_version_1_data(disk, &files)? => Ok(1),
        (Some(version), false) => Ok(version),
        (Some(_), true) => Ok(FORMAT_VERSION),
        (None, _) => {
            let header = Catalog::read_file(disk, Marker::default())?.header;
            header.map(|_| FORMAT_VERSION).ok_or(StoreError::NotAStore)
        }
    }
}

/// Reads only the `format` file, and returns `None` if it cannot be parsed. Fails for a version above `FORMAT_VERSION`.
pub(crate) fn read_declared_version(disk: &dyn Disk) -> Result<Option<u32>> {
    let contents = read_if_intact(disk, FileName::Format, 0)?.ok_or(StoreError::NotAStore)?;
    match parse_version(&contents) {
        Some(found) if found > FORMAT_VERSION => {
            Err(StoreError::UnsupportedVersion { found, supported: FORMAT_VERSION })
        }
        version => Ok(version),
    }
}

/// Tells whether the `format` file of a store of version 2 or later differs from what was written.
pub(crate) fn is_format_file_damaged(disk: &dyn Disk) -> io::Result<bool> {
    let contents = disk.read_to_end(FileName::Format, 0)?;
    let is_intact =
        |version| contents == encode_version_line(version) || list_files_of_length(version).contains(&contents);
    Ok(!(2..=FORMAT_VERSION).any(is_intact))
}

/// Creates a store on an empty disk, and migrates an older one. Returns whether the disk was empty.
pub(crate) fn prepare_store(disk: &Arc<dyn Disk>) -> Result<bool> {
    let is_from_creation =
        |name: &_| matches!(name, FileName::Catalog | FileName::Temporary | FileName::MaintenanceTemporary);
    let is_empty = disk.list_files()?.iter().all(is_from_creation);
    if is_empty {
        let end = LogPosition { segment: 1, offset: 0 };
        write_catalog(
            &**disk,
            &Header { marker: disk.generate_marker(), end, ..Header::default() },
            &CompactionFiles::default(),
            std::iter::empty(),
        )?;
        write_format_file(&**disk, FORMAT_VERSION)?;
        return Ok(true);
    }
    if read_format_version(&**disk)? == 1 {
        return migrate_store(disk).map(|()| false);
    }
    let contents = disk.read_to_end(FileName::Format, 0)?;
    if let Some(version) = (2..FORMAT_VERSION).find(|version| list_files_of_length(*version).contains(&contents))
        && contents != encode_raised_file(version, FORMAT_VERSION)
    {
        // Later versions only add records, which an earlier program would discard. Bytes in place need no free space.
        let bytes = (0..).zip(encode_raised_file(version, FORMAT_VERSION)).skip(FORMAT_PREFIX.len());
        let overwrites = Vec::from_iter(bytes.map(|(offset, value)| Overwrite::Byte { offset, value }));
        disk.overwrite_durably(FileName::Format, &overwrites)?;
    }
    if contents != encode_format_file(FORMAT_VERSION) {
        let is_damaged = is_format_file_damaged(&**disk)?;
        // The store also opens with the present file, so a full disk is no reason to fail.
        let result = write_format_file(&**disk, FORMAT_VERSION);
        if is_damaged {
            tracing::error!(file = %FileName::Format, ?result, "a file is damaged; writing it again");
        }
    }
    // An interrupted process may have left the name of any file unsynced, this one's too.
    disk.sync_directory()?;
    Ok(false)
}
