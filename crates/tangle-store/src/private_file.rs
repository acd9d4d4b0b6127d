//! Files and directories that only their owner can read.

use std::fs::{DirBuilder, File, Metadata, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::Path;

pub(crate) const PRIVATE_FILE_MODE: u32 = 0o600;
const PRIVATE_DIRECTORY_MODE: u32 = 0o700;

/// Durably creates `directory` and its missing ancestors with mode 0700. An existing directory keeps its mode.
pub fn create_private_directory(directory: &Path) -> io::Result<()> {
    if directory.is_dir() {
        return Ok(());
    }
    let parent = get_parent(directory);
    if parent != directory {
        create_private_directory(parent)?;
    }
    DirBuilder::new().recursive(true).mode(PRIVATE_DIRECTORY_MODE).create(directory)?;
    File::open(parent)?.sync_all()
}

/// Atomically and durably replaces `path` with a file of mode 0600, creating missing directories.
pub fn write_secret_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let directory = get_parent(path);
    create_private_directory(directory)?;
    let mut file =
        tempfile::Builder::new().permissions(Permissions::from_mode(PRIVATE_FILE_MODE)).tempfile_in(directory)?;
    inherit_owner(file.as_file(), &directory.metadata()?)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(directory)?.sync_all()
}

/// Gives the new `file` the owner of its `directory`, so that a command that root runs there does not lock that user out.
pub fn inherit_owner(file: &File, directory: &Metadata) -> io::Result<()> {
    if file.metadata()?.uid() != directory.uid() {
        // Only root may do this. Any other user of the directory keeps its files.
        let _ = fchown(file, Some(directory.uid()), Some(directory.gid()));
    }
    Ok(())
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
