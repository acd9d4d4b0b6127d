//! Replaces the files that have unreadable sectors, so that the store can treat those as damage.
//!
//! The store never does this by itself, because an error that passes must not cost an unsaved post.

use std::io;
use std::path::{Path, PathBuf};

use super::{Disk, FileDisk, FileName, SECTOR_BYTES};
use crate::Result;
use crate::format::read_declared_version;
use crate::limits::MAX_MAINTENANCE_STEP_BYTES;

const SECTOR_READ_ATTEMPTS: usize = 3;
/// Ends the name of a complete copy until it has the original's name.
const REPLACEMENT_SUFFIX: &str = ".replacement";

/// A file that [`FileDisk::replace_unreadable_files`] has replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplacedFile {
    /// Where the former file is kept. The store neither reads nor erases it.
    pub original_path: PathBuf,
    /// The bytes that could not be read, and are zeros in the new file.
    pub lost_bytes: u64,
}

impl FileDisk {
    /// Reads every file of the store, and replaces each one that has unreadable sectors with a copy that has zeros
    /// there. No [`Store`](crate::Store) may be using this disk.
    pub fn replace_unreadable_files(&self) -> Result<Vec<ReplacedFile>> {
        let mut replaced_files = Vec::new();
        for name in self.list_files()?.into_iter().filter(|name| *name != FileName::Temporary) {
            if read_sectors(self, name, |_, _| Ok(()))? == 0 {
                continue;
            }
            let result = self.replace_unreadable_file(name);
            if result.is_err() {
                // A partial copy would keep the disk full.
                let _ = self.remove_file(FileName::Temporary);
            }
            replaced_files.push(result?);
        }
        Ok(replaced_files)
    }

    fn replace_unreadable_file(&self, name: FileName) -> Result<ReplacedFile> {
        let length = self.get_length(name)?;
        let lost_bytes = self.copy_readable_sectors(name).map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot copy {name}, which needs {length} bytes of free space: {error}"),
            )
        })?;
        // If the whole device has stopped answering, this read fails too, and the file stays.
        read_declared_version(self)?;
        let path = self.get_path(name);
        let mut paths = (1..).map(|number| path.with_file_name(format!("{name}.unreadable-{number}")));
        let original_path = paths.find(|path| path.symlink_metadata().is_err()).expect("the numbers do not end");
        // Not every file system has hard links, so the name is absent for a moment.
        let replacement_path = path.with_file_name(format!("{name}{REPLACEMENT_SUFFIX}"));
        std::fs::rename(self.close_file(FileName::Temporary)?, &replacement_path)?;
        self.sync_directory()?;
        std::fs::rename(self.close_file(name)?, &original_path)?;
        std::fs::rename(replacement_path, path)?;
        self.sync_directory()?;
        Ok(ReplacedFile { original_path, lost_bytes })
    }

    /// Durably copies `name` to the temporary file, and returns the size of its unreadable sectors.
    fn copy_readable_sectors(&self, name: FileName) -> io::Result<u64> {
        self.create_file(FileName::Temporary)?;
        let lost_bytes = read_sectors(self, name, |offset, bytes| self.write_at(FileName::Temporary, offset, bytes))?;
        self.sync_file(FileName::Temporary).map(|()| lost_bytes)
    }
}

/// Completes a replacement that was interrupted after it had moved the original, and undoes any other.
pub(super) fn finish_replacements(directory: &Path) -> io::Result<()> {
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_str().and_then(|name| FileName::parse(name.strip_suffix(REPLACEMENT_SUFFIX)?));
        match name.map(|name| directory.join(name.to_string())) {
            Some(path) if path.try_exists()? => std::fs::remove_file(entry.path())?,
            Some(path) => std::fs::rename(entry.path(), path)?,
            None => {}
        }
    }
    Ok(())
}

/// Calls `visit` with each offset and the bytes there, in which unreadable sectors are zeros. Returns their size.
fn read_sectors(
    disk: &dyn Disk,
    name: FileName,
    mut visit: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<u64> {
    let (length, mut lost_bytes) = (disk.get_length(name)?, 0);
    for offset in (0..length).step_by(MAX_MAINTENANCE_STEP_BYTES) {
        let mut buffer = vec![0; (length - offset).min(MAX_MAINTENANCE_STEP_BYTES as u64) as usize];
        if disk.read_at(name, offset, &mut buffer).is_err() {
            for (offset, sector) in (offset..).step_by(SECTOR_BYTES).zip(buffer.chunks_mut(SECTOR_BYTES)) {
                if (0..SECTOR_READ_ATTEMPTS).all(|_| disk.read_at(name, offset, sector).is_err()) {
                    sector.fill(0);
                    lost_bytes += sector.len() as u64;
                }
            }
        }
        visit(offset, &buffer)?;
    }
    Ok(lost_bytes)
}
