//! Handles for reading a disk from any thread, and for writing a new file in steps.

use std::io;
use std::sync::Arc;

use bytes::Bytes;

use super::{Disk, FileName};
use crate::limits::MAX_MAINTENANCE_STEP_BYTES;

#[derive(Clone)]
pub(crate) struct DiskReader {
    pub disk: Arc<dyn Disk>,
    /// If false, a read that would wait for the disk fails with `WouldBlock`.
    pub may_block: bool,
}

impl DiskReader {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, may_block: true }
    }

    pub fn read_bytes(&self, name: FileName, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut buffer = vec![0; length];
        match self.may_block {
            true => self.disk.read_at(name, offset, &mut buffer)?,
            false => self.disk.read_cached_at(name, offset, &mut buffer)?,
        }
        Ok(buffer.into())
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
