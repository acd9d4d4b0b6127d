//! Reads a tangle's rows: ordered key-value data that is derived from its log.

use std::io;

use bytes::Bytes;

use crate::disk::{FileName, TreeName};
use crate::tree::{RowKey, Space, TreeReader};

/// Reads the latest rows of one tangle, from any thread.
///
/// An error never means that a row is absent. After one of the kind `InvalidData`, the rows are damaged and must be
/// cleared and derived again.
#[derive(Clone)]
pub struct RowReader {
    pub(crate) tree: TreeReader,
    /// `None` if the tangle had no rows when the reader was created.
    pub(crate) space: Option<Space>,
}

impl RowReader {
    /// Returns a reader whose reads fail with `WouldBlock` instead of waiting for the disk.
    pub fn without_blocking(self) -> Self {
        Self { tree: self.tree.without_blocking(), ..self }
    }

    /// Makes the next process derive the rows of all tangles again, unless this one flushes them first.
    pub(crate) fn discard_stored_rows(&self) -> io::Result<()> {
        let disk = &self.tree.get_disk().disk;
        match disk.remove_file(FileName::Manifest(TreeName::Rows)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => disk.sync_directory(),
        }
    }

    pub fn get_row(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.space.map_or(Ok(None), |space| self.tree.pin_version().get_row(space, key))
    }

    /// Yields, in ascending order from `start_key` on, the rows whose keys share its first `prefix_length` bytes.
    pub fn scan_rows(
        &self,
        start_key: &[u8],
        prefix_length: usize,
    ) -> impl Iterator<Item = io::Result<(RowKey, Bytes)>> + use<'_> {
        self.space.map(|space| self.tree.pin_version().scan_rows(space, start_key, prefix_length)).into_iter().flatten()
    }
}
