//! A disk that records its failed and its pending reads, whichever thread makes them.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::{Disk, FileName, Overwrite, is_data_loss};

/// A read error is persistent once this many retries have failed.
const PERSISTENT_RETRY_COUNT: u32 = 2;

#[derive(Clone)]
struct FailedRead {
    name: FileName,
    offset: u64,
    length: usize,
    error: String,
    retry_count: u32,
}

#[derive(Default)]
struct ReadState {
    started_count: u64,
    pending_numbers: BTreeSet<u64>,
    /// The first read that failed and has not succeeded since.
    failed_read: Option<FailedRead>,
    is_retrying: bool,
}

pub(crate) struct MonitoredDisk {
    disk: Arc<dyn Disk>,
    state: Mutex<ReadState>,
}

/// Missing data is damage, which the store repairs.
fn is_read_fault(error: &io::Error) -> bool {
    error.kind() != io::ErrorKind::WouldBlock && !is_data_loss(error)
}

impl MonitoredDisk {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, state: Mutex::default() }
    }

    pub fn get_oldest_pending_read(&self) -> Option<u64> {
        self.lock_state().pending_numbers.first().copied()
    }

    pub fn get_persistent_error(&self) -> Option<String> {
        let state = self.lock_state();
        let read = state.failed_read.as_ref().filter(|read| read.retry_count >= PERSISTENT_RETRY_COUNT)?;
        Some(format!("{} at offset {}: {}", read.name, read.offset, read.error))
    }

    /// Returns whether a read has failed and no retry is running. If so, [`Self::run_retry`] must follow.
    pub fn start_retry(&self) -> bool {
        let mut state = self.lock_state();
        state.failed_read.is_some() && !std::mem::replace(&mut state.is_retrying, true)
    }

    /// Returns whether the read has worked.
    pub fn run_retry(&self) -> bool {
        let failed_read = self.lock_state().failed_read.clone();
        let failed_read = failed_read.and_then(|read| {
            self.disk.read_at(read.name, read.offset, &mut vec![0; read.length]).err().filter(is_read_fault)?;
            Some(FailedRead { retry_count: read.retry_count.saturating_add(1), ..read })
        });
        let mut state = self.lock_state();
        (state.failed_read, state.is_retrying) = (failed_read, false);
        state.failed_read.is_none()
    }

    fn record_error(&self, name: FileName, offset: u64, length: usize, error: &io::Error) {
        if is_read_fault(error) {
            let create_read = || FailedRead { name, offset, length, error: error.to_string(), retry_count: 0 };
            self.lock_state().failed_read.get_or_insert_with(create_read);
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, ReadState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Disk for MonitoredDisk {
    fn read_at(&self, name: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.lock_state();
        let number = state.started_count;
        state.started_count += 1;
        state.pending_numbers.insert(number);
        drop(state);
        let result = self.disk.read_at(name, offset, buffer);
        self.lock_state().pending_numbers.remove(&number);
        result.inspect_err(|error| self.record_error(name, offset, buffer.len(), error))
    }

    fn read_cached_at(&self, name: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let result = self.disk.read_cached_at(name, offset, buffer);
        result.inspect_err(|error| self.record_error(name, offset, buffer.len(), error))
    }

    fn read_to_end(&self, name: FileName, offset: u64) -> io::Result<Vec<u8>> {
        self.disk.read_to_end(name, offset)
    }

    fn list_files(&self) -> io::Result<Vec<FileName>> {
        self.disk.list_files()
    }

    fn get_length(&self, name: FileName) -> io::Result<u64> {
        self.disk.get_length(name)
    }

    fn create_file(&self, name: FileName) -> io::Result<()> {
        self.disk.create_file(name)
    }

    fn write_at(&self, name: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        self.disk.write_at(name, offset, data)
    }

    fn set_length(&self, name: FileName, length: u64) -> io::Result<()> {
        self.disk.set_length(name, length)
    }

    fn sync_file(&self, name: FileName) -> io::Result<()> {
        self.disk.sync_file(name)
    }

    fn rename_file(&self, source: FileName, destination: FileName) -> io::Result<()> {
        self.disk.rename_file(source, destination)
    }

    fn remove_file(&self, name: FileName) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn generate_marker(&self) -> [u8; 8] {
        self.disk.generate_marker()
    }

    fn erase_range(&self, name: FileName, offset: u64, length: u64) -> io::Result<()> {
        self.disk.erase_range(name, offset, length)
    }

    fn overwrite_durably(&self, name: FileName, overwrites: &[Overwrite]) -> io::Result<()> {
        self.disk.overwrite_durably(name, overwrites)
    }
}
