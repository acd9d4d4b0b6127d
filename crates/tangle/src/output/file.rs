//! A file that gets its name only when it is complete and on disk.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::Context as _;
use tempfile::TempPath;

use crate::error::create_error;

/// Creates the file at `path` from the chunks that `produce` writes. It replaces another file only if `is_forced`.
pub async fn write_file<T>(
    path: &Path,
    is_forced: bool,
    produce: impl AsyncFnOnce(&mut dyn FnMut(&[u8]) -> anyhow::Result<()>) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let write_context = || format!("cannot write {}", path.display());
    // The commit goes through a name that is 8 bytes longer than the one that it is given.
    let short_path = path.with_file_name(format!(".tangle-{:016x}", rand::random::<u64>()));
    let mut file = tangle_device::create_export_file(&short_path).with_context(write_context)?;
    let value = produce(&mut |chunk| file.write_all(chunk).with_context(write_context)).await?;
    file.commit().with_context(write_context)?;
    let rename_file = || {
        let short_path = TempPath::try_from_path(short_path)?;
        if is_forced {
            short_path.persist(path)?
        } else {
            rename_without_replacing(short_path, path)?
        }
        File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
    };
    match rename_file() {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Err(create_exists_error(path)),
        result => result.with_context(write_context).map(|()| value),
    }
}

fn rename_without_replacing(source: TempPath, path: &Path) -> std::io::Result<()> {
    match source.persist_noclobber(path) {
        Ok(()) => Ok(()),
        Err(_) if path.symlink_metadata().is_ok() => Err(ErrorKind::AlreadyExists.into()),
        // Some file systems, such as exFAT through FUSE, have neither `RENAME_NOREPLACE` nor hard links.
        Err(error) => Ok(error.path.persist(path)?),
    }
}

pub fn create_exists_error(path: &Path) -> anyhow::Error {
    create_error(format!("{} exists", path.display()), "choose another name, or pass --force")
}
