//! A store directory on the file system.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use super::{Disk, FileName, Overwrite};
use crate::limits::MAX_OPEN_FILES;
use crate::private_file::{PRIVATE_FILE_MODE, create_private_directory};
use crate::store::blocking::assert_may_block;
use crate::{Result, StoreError};

const LOCK_FILE_NAME: &str = "lock";

/// A directory that only its owner can read, locked against other processes until the value is dropped.
#[derive(Debug)]
pub struct FileDisk {
    directory: PathBuf,
    directory_file: File,
    /// `None` when read-only.
    lock: Option<File>,
    open_files: Mutex<OpenFiles>,
    /// Whether a read with `RWF_NOWAIT` returns cached bytes. It does not on some file systems, such as tmpfs.
    has_cached_reads: OnceLock<bool>,
}

#[derive(Debug, Default)]
struct OpenFiles {
    /// Each with the value of `use_count` at its last use.
    files: HashMap<FileName, (Arc<File>, u64)>,
    /// The files with writes since their last sync. They stay open, so that the sync sees write errors.
    unsynced: HashSet<FileName>,
    use_count: u64,
}

impl FileDisk {
    /// Creates `directory` if needed and takes its lock. The kernel releases the lock when the process ends.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self> {
        let directory = directory.as_ref().to_owned();
        let to_error = |cause| StoreError::Directory { directory: directory.clone(), cause };
        create_private_directory(&directory).map_err(to_error)?;
        let directory_file = File::open(&directory).map_err(to_error)?;
        let lock = open_or_create_file(&directory_file, &directory.join(LOCK_FILE_NAME)).map_err(to_error)?;
        match lock.try_lock() {
            Ok(()) => super::unreadable::finish_replacements(&directory).map_err(to_error)?,
            Err(TryLockError::WouldBlock) => return Err(StoreError::Locked { directory }),
            Err(TryLockError::Error(source)) => return Err(to_error(source)),
        }
        let (open_files, has_cached_reads) = Default::default();
        Ok(Self { directory, directory_file, lock: Some(lock), open_files, has_cached_reads })
    }

    /// Opens an existing directory without its lock, as the source of an online backup. Writes fail.
    pub fn open_read_only(directory: impl AsRef<Path>) -> Result<Self> {
        let directory = directory.as_ref().to_owned();
        match fs::read_dir(&directory).and_then(|_| File::open(&directory)) {
            Ok(directory_file) => Ok(Self {
                directory,
                directory_file,
                lock: None,
                open_files: Mutex::default(),
                has_cached_reads: OnceLock::new(),
            }),
            Err(cause) => Err(StoreError::Directory { directory, cause }),
        }
    }

    pub(super) fn get_path(&self, name: FileName) -> PathBuf {
        assert_may_block();
        self.directory.join(name.to_string())
    }

    fn lock_open_files(&self) -> MutexGuard<'_, OpenFiles> {
        self.open_files.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn find_open_file(&self, name: FileName) -> Option<Arc<File>> {
        let OpenFiles { files, use_count, .. } = &mut *self.lock_open_files();
        let (file, last_use) = files.get_mut(&name)?;
        *use_count += 1;
        *last_use = *use_count;
        Some(file.clone())
    }

    fn open_file(&self, name: FileName) -> io::Result<Arc<File>> {
        assert_may_block();
        if self.lock.is_none() {
            // Not cached: the process that holds the lock may replace the file.
            return File::open(self.get_path(name)).map(Arc::new);
        }
        if let Some(file) = self.find_open_file(name) {
            return Ok(file);
        }
        // A file that is missing with its whole directory is unreadable, and not lost.
        self.check_directory()?;
        let file = Arc::new(get_write_options().open(self.get_path(name))?);
        #[cfg(target_os = "linux")]
        if matches!(name, FileName::Run(..)) {
            // Lookups are scattered, and the kernel's read-ahead would cost the reading thread up to megabytes each.
            let _ = rustix::fs::fadvise(&*file, 0, None, rustix::fs::Advice::Random);
        }
        let OpenFiles { files, unsynced, use_count } = &mut *self.lock_open_files();
        if files.len() >= MAX_OPEN_FILES {
            let synced = files.iter().filter(|(name, _)| !unsynced.contains(name));
            let least_recent = synced.min_by_key(|(_, (_, last_use))| last_use).map(|(name, _)| *name);
            files.retain(|name, _| Some(*name) != least_recent);
        }
        Ok(files.entry(name).or_insert((file, *use_count)).0.clone())
    }

    /// Fails if `path` no longer names the open `file`. Writes to such a file succeed, and are lost with the process.
    fn check_path(file: &File, path: &Path) -> io::Result<()> {
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        match fs::metadata(path).map(get_identity) {
            Ok(identity) if identity == get_identity(file.metadata()?) => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Err(io::Error::other(format!("{} was deleted or replaced while in use", path.display()))),
        }
    }

    /// Fails if the directory was deleted, moved or unmounted since it was locked.
    fn check_directory(&self) -> io::Result<()> {
        Self::check_path(&self.directory_file, &self.directory)
    }

    fn check_writable(&self) -> io::Result<()> {
        if self.lock.is_none() { Err(io::ErrorKind::ReadOnlyFilesystem.into()) } else { self.check_directory() }
    }

    /// Returns the path of a file whose directory entry is about to change.
    pub(super) fn close_file(&self, name: FileName) -> io::Result<PathBuf> {
        self.check_writable()?;
        let open_files = &mut *self.lock_open_files();
        open_files.files.remove(&name);
        open_files.unsynced.remove(&name);
        Ok(self.get_path(name))
    }
}

impl Drop for FileDisk {
    fn drop(&mut self) {
        // Closing alone would not release the lock while a child between fork and exec shares the descriptor.
        if let Some(lock) = &self.lock {
            let _ = lock.unlock();
        }
    }
}

#[cfg(target_os = "linux")]
fn read_without_waiting(file: &File, offset: u64, buffer: &mut [u8]) -> rustix::io::Result<usize> {
    rustix::io::preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, rustix::io::ReadWriteFlags::NOWAIT)
}

fn zero_range(file: &File, offset: u64, length: u64) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{FallocateFlags, fallocate};

        if fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length).is_ok() {
            return Ok(());
        }
    }
    file.write_all_at(&vec![0; length as usize], offset)
}

fn get_write_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).mode(PRIVATE_FILE_MODE);
    options
}

/// A new file gets the owner of `directory`.
fn open_or_create_file(directory: &File, path: &Path) -> io::Result<File> {
    // An existing name may be a link to any file, which must keep its owner.
    let file = match get_write_options().create_new(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => return get_write_options().open(path),
        result => result?,
    };
    crate::inherit_owner(&file, &directory.metadata()?)?;
    Ok(file)
}

impl Disk for FileDisk {
    fn list_files(&self) -> io::Result<Vec<FileName>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            names.extend(entry?.file_name().to_str().and_then(FileName::parse));
        }
        names.sort_unstable();
        Ok(names)
    }

    fn get_length(&self, name: FileName) -> io::Result<u64> {
        Ok(self.open_file(name)?.metadata()?.len())
    }

    fn read_at(&self, name: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = self.open_file(name)?;
        #[cfg(target_os = "linux")]
        if matches!(name, FileName::Run(..)) {
            // Neighbouring rows belong to the same tangle, and cost little more in the same request.
            const READ_AROUND_BYTES: u64 = 16 << 10;
            let (start, length) = (offset - offset % READ_AROUND_BYTES, std::num::NonZero::new(READ_AROUND_BYTES));
            let _ = rustix::fs::fadvise(&*file, start, length, rustix::fs::Advice::WillNeed);
        }
        file.read_exact_at(buffer, offset)?;
        #[cfg(target_os = "linux")]
        if !buffer.is_empty() {
            self.has_cached_reads.get_or_init(|| read_without_waiting(&file, offset, &mut [0]).is_ok());
        }
        Ok(())
    }

    #[cfg(target_os = "linux")]
    fn read_cached_at(&self, name: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        use rustix::io::Errno;

        let (file, end) = (self.find_open_file(name).ok_or(io::ErrorKind::WouldBlock)?, offset + buffer.len() as u64);
        if self.has_cached_reads.get() == Some(&false) {
            return file.read_exact_at(buffer, offset);
        }
        match read_without_waiting(&file, offset, buffer) {
            Ok(length) if length == buffer.len() => Ok(()),
            Ok(_) if file.metadata()?.len() < end => Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(_) | Err(Errno::INTR | Errno::OPNOTSUPP) => Err(io::ErrorKind::WouldBlock.into()),
            Err(error) => Err(error.into()),
        }
    }

    fn erase_range(&self, name: FileName, offset: u64, length: u64) -> io::Result<()> {
        zero_range(&*self.open_file(name)?, offset, length)
    }

    /// Opens the file again, because Linux reports a writeback error only once for each open file description.
    fn overwrite_durably(&self, name: FileName, overwrites: &[Overwrite]) -> io::Result<()> {
        self.check_writable()?;
        let path = self.get_path(name);
        let file = get_write_options().open(&path)?;
        overwrites.iter().try_for_each(|overwrite| match *overwrite {
            Overwrite::Zeros { offset, length } => zero_range(&file, offset, length),
            Overwrite::Byte { offset, value } => file.write_all_at(&[value], offset),
        })?;
        file.sync_data()?;
        Self::check_path(&file, &path)
    }

    /// Tolerates a file that the lock's holder truncates or replaces meanwhile, as it does during an online backup.
    fn read_to_end(&self, name: FileName, offset: u64) -> io::Result<Vec<u8>> {
        let mut file = File::open(self.get_path(name))?;
        if file.metadata()?.len() < offset {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        file.seek(SeekFrom::Start(offset))?;
        let mut contents = Vec::new();
        file.read_to_end(&mut contents)?;
        Ok(contents)
    }

    fn create_file(&self, name: FileName) -> io::Result<()> {
        let file = open_or_create_file(&self.directory_file, &self.close_file(name)?)?;
        if file.metadata()?.len() > 0 { file.set_len(0) } else { Ok(()) }
    }

    fn write_at(&self, name: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        self.lock_open_files().unsynced.insert(name);
        self.open_file(name)?.write_all_at(data, offset)
    }

    fn set_length(&self, name: FileName, length: u64) -> io::Result<()> {
        self.open_file(name)?.set_len(length)
    }

    fn sync_file(&self, name: FileName) -> io::Result<()> {
        let file = self.open_file(name)?;
        file.sync_data()?;
        self.lock_open_files().unsynced.remove(&name);
        Self::check_path(&file, &self.get_path(name))
    }

    fn rename_file(&self, source: FileName, destination: FileName) -> io::Result<()> {
        fs::rename(self.close_file(source)?, self.close_file(destination)?)
    }

    fn remove_file(&self, name: FileName) -> io::Result<()> {
        fs::remove_file(self.close_file(name)?)
    }

    fn sync_directory(&self) -> io::Result<()> {
        assert_may_block();
        self.directory_file.sync_all()?;
        self.check_directory()
    }

    fn generate_marker(&self) -> [u8; 8] {
        rand::random()
    }
}
