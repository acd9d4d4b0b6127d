//! Corrects damaged blobs as they are read, and collects what readers on any thread find for the store to repair.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use tangle_core::SliceId;

use crate::disk::{Disk, Overwrite, is_data_loss};
use crate::index::schema::Blob;
use crate::log::correction::{is_zeroed, list_byte_errors};
use crate::log::record::{LogFile, Slot, TangleNumber};
use crate::reader::TangleReader;
use crate::serialization::compute_checksum;

/// The value that the byte at `index` of a slot must have.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BlobCorrection {
    file: LogFile,
    slot: Slot,
    index: usize,
    value: u8,
}

impl BlobCorrection {
    /// Writes the byte, and returns false if the slot was erased, moved or corrected since it was read. No erasure may
    /// be in progress.
    pub fn write_byte(&self, disk: &dyn Disk) -> io::Result<bool> {
        let (name, offset, mut bytes) =
            (self.file.get_name(), self.slot.offset.into(), vec![0; self.slot.length as usize]);
        match disk.read_at(name, offset, &mut bytes) {
            Err(error) if is_data_loss(&error) => return Ok(false),
            result => result?,
        }
        let is_needed = !is_zeroed(&bytes) && std::mem::replace(&mut bytes[self.index], self.value) != self.value;
        if !is_needed || compute_checksum(&bytes) != self.slot.checksum {
            return Ok(false);
        }
        let overwrite = Overwrite::Byte { offset: offset + self.index as u64, value: self.value };
        disk.overwrite_durably(name, &[overwrite]).map(|()| true)
    }
}

/// A body, or a slice, of entry `index` that could not be read. A reader that races with an erasure reports false ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LostBlob {
    pub tangle: TangleNumber,
    pub index: u32,
    pub slice: Option<SliceId>,
}

#[derive(Clone, Default)]
pub(crate) struct BlobFaults {
    pub corrections: BTreeSet<BlobCorrection>,
    pub lost_blobs: BTreeSet<LostBlob>,
    /// The files with a blob that is neither correctable nor erased.
    pub damaged_files: BTreeSet<LogFile>,
}

#[derive(Clone, Default)]
pub(crate) struct SharedBlobFaults(Arc<Mutex<BlobFaults>>);

impl SharedBlobFaults {
    pub fn lock(&self) -> MutexGuard<'_, BlobFaults> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl TangleReader {
    /// Returns the bytes of `blob` without checking them, or zeros if its file is missing or too short.
    pub fn read_unchecked_blob(&self, Blob { file, slot, .. }: &Blob) -> io::Result<Bytes> {
        match self.tree.get_disk().read_bytes(file.get_name(), slot.offset.into(), slot.length as usize) {
            Err(error) if is_data_loss(&error) => Ok(vec![0; slot.length as usize].into()),
            result => result,
        }
    }

    /// Returns the bytes of `blob`, or `None` if they are erased or damaged. It corrects one damaged byte if `is_valid`
    /// accepts the result.
    pub fn read_blob_bytes(&self, blob: &Blob, is_valid: impl Fn(&Bytes) -> bool) -> io::Result<Option<Bytes>> {
        let (bytes, &Blob { file, slot, .. }) = (self.read_unchecked_blob(blob)?, blob);
        let checksum = compute_checksum(&bytes);
        if checksum == slot.checksum || is_zeroed(&bytes) {
            return Ok((checksum == slot.checksum).then_some(bytes));
        }
        for (index, error) in list_byte_errors(bytes.len(), checksum, slot.checksum) {
            let mut corrected = bytes.to_vec();
            corrected[index] ^= error;
            let (value, corrected) = (corrected[index], corrected.into());
            if is_valid(&corrected) {
                self.faults.lock().corrections.insert(BlobCorrection { file, slot, index, value });
                return Ok(Some(corrected));
            }
        }
        self.faults.lock().damaged_files.insert(file);
        Ok(None)
    }

    /// Reports that the body of entry `index`, or else its `slice`, should be stored and cannot be read.
    pub fn report_lost_blob(&self, index: u32, slice: Option<SliceId>) {
        self.faults.lock().lost_blobs.insert(LostBlob { tangle: self.number, index, slice });
    }
}
