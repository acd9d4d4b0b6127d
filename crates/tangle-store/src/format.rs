//! The `format` file, which makes a directory a store, and what precedes the first use of a store.

use std::io;
use std::sync::Arc;

use crate::disk::{Disk, FileName, read_if_intact};
use crate::index::catalog::write_catalog;
use crate::index::schema::Header;
use crate::limits::FORMAT_VERSION;
use crate::log::frame::LogPosition;
use crate::migration::migrate_store;
use crate::{Result, StoreError};

const FORMAT_PREFIX: &str = "tangle-store ";

pub(crate) fn write_format_file(disk: &dyn Disk, version: u32) -> io::Result<()> {
    disk.replace_file(FileName::Format, format!("{FORMAT_PREFIX}{version}\n").as_bytes())?;
    disk.sync_directory()
}

/// Fails unless this program can open or migrate the store.
pub(crate) fn read_format_version(disk: &dyn Disk) -> Result<u32> {
    let contents = read_if_intact(disk, FileName::Format, 0)?.unwrap_or_default();
    let version = str::from_utf8(&contents).ok().and_then(|text| text.trim().strip_prefix(FORMAT_PREFIX)?.parse().ok());
    match version {
        Some(version @ 1..=FORMAT_VERSION) => Ok(version),
        Some(found) => Err(StoreError::UnsupportedVersion { found, supported: FORMAT_VERSION }),
        None => Err(StoreError::NotAStore),
    }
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
            std::iter::empty(),
        )?;
        write_format_file(&**disk, FORMAT_VERSION)?;
    } else if read_format_version(&**disk)? < FORMAT_VERSION {
        migrate_store(disk)?;
    } else {
        // An interrupted process may have left the name of any file unsynced, this one's too.
        disk.sync_directory()?;
    }
    Ok(is_empty)
}
