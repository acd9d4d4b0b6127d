//! Handles for reading a disk from any thread, and for writing a new file in steps.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use super::{Disk, FileName, is_data_loss};
use crate::limits::MAX_MAINTENANCE_STEP_BYTES;

const MAX_PREFETCHED_BYTES: usize = 16 << 20;
const MAX_PREFETCHED_READS: usize = 8192;

thread_local! {
    static IS_PREFETCHING: Cell<bool> = const { Cell::new(false) };
}

/// What jobs have read for parked calls, oldest first. A retry thus advances even if the operating system caches nothing.
#[derive(Default)]
struct PrefetchedReads {
    reads: VecDeque<(FileName, u64, Bytes)>,
    byte_count: usize,
    /// The files and offsets of the reads whose data is gone, which a read without waiting cannot find out.
    losses: BTreeMap<(FileName, u64), io::ErrorKind>,
}

impl PrefetchedReads {
    fn push_read(&mut self, name: FileName, offset: u64, bytes: Bytes) {
        while (self.byte_count > MAX_PREFETCHED_BYTES || self.reads.len() >= MAX_PREFETCHED_READS)
            && let Some((.., oldest)) = self.reads.pop_front()
        {
            self.byte_count -= oldest.len();
        }
        self.byte_count += bytes.len();
        self.reads.push_back((name, offset, bytes));
    }

    fn find_bytes(&self, name: FileName, offset: u64, length: usize) -> Option<Bytes> {
        self.reads.iter().rev().filter(|read| read.0 == name).find_map(|(_, start, bytes)| {
            Some(bytes.slice_ref(bytes.get(offset.checked_sub(*start)? as usize..)?.get(..length)?))
        })
    }
}

#[derive(Clone)]
pub(crate) struct DiskReader {
    pub disk: Arc<dyn Disk>,
    /// If false, a read that would wait for the disk fails with `WouldBlock`.
    pub may_block: bool,
    prefetched: Arc<Mutex<PrefetchedReads>>,
}

impl DiskReader {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, may_block: true, prefetched: Arc::default() }
    }

    /// Runs `read`, and has its readers keep what they read until `discard_prefetched_reads`.
    pub fn run_prefetch<T>(read: impl FnOnce() -> T) -> T {
        IS_PREFETCHING.set(true);
        let output = read();
        IS_PREFETCHING.set(false);
        output
    }

    pub fn discard_prefetched_reads(&self) {
        *self.lock_prefetched() = PrefetchedReads::default();
    }

    fn lock_prefetched(&self) -> MutexGuard<'_, PrefetchedReads> {
        self.prefetched.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn read_bytes(&self, name: FileName, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut buffer = vec![0; length];
        if !self.may_block {
            return match self.disk.read_cached_at(name, offset, &mut buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    let prefetched = self.lock_prefetched();
                    let error = prefetched.losses.get(&(name, offset)).map_or(error, |kind| (*kind).into());
                    prefetched.find_bytes(name, offset, length).ok_or(error)
                }
                result => result.map(|()| buffer.into()),
            };
        }
        self.disk.read_at(name, offset, &mut buffer).inspect_err(|error| {
            if IS_PREFETCHING.get() && is_data_loss(error) {
                self.lock_prefetched().losses.insert((name, offset), error.kind());
            }
        })?;
        let bytes = Bytes::from(buffer);
        if IS_PREFETCHING.get() {
            self.lock_prefetched().push_read(name, offset, bytes.clone());
        }
        Ok(bytes)
    }
}

/// Writes a new file from start to end. It must not be used after an error.
pub(crate) struct FileAppender {
    name: FileName,
    written_bytes: u64,
    /// The bytes that follow the written ones.
    pub buffer: Vec<u8>,
}

impl FileAppender {
    pub fn new(name: FileName) -> Self {
        Self { name, written_bytes: 0, buffer: Vec::new() }
    }

    pub fn get_name(&self) -> FileName {
        self.name
    }

    pub fn get_length(&self) -> u64 {
        self.written_bytes + self.buffer.len() as u64
    }

    pub fn is_buffer_full(&self) -> bool {
        self.buffer.len() >= MAX_MAINTENANCE_STEP_BYTES
    }

    /// Writes and syncs the buffer. Syncing each step bounds the dirty pages that a commit's sync may wait for.
    pub fn sync_buffer(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.written_bytes == 0 {
            disk.create_file(self.name)?;
        }
        disk.write_at(self.name, self.written_bytes, &self.buffer)?;
        self.written_bytes = self.get_length();
        self.buffer.clear();
        disk.sync_file(self.name)
    }
}
