//! Restores a record's head from the copy that follows its slots.

use bytes::Bytes;

use super::record::{IS_HEAD_COPY, Location, LogFile, Record, seal_head};

fn decode_copy(bytes: Bytes, file: LogFile, offset: u32) -> Option<Record> {
    Record::decode_head(bytes, file, offset).filter(|copy| copy.flags & IS_HEAD_COPY != 0)
}

/// Returns the intact copy of the head in `bytes`, which are the whole record at `location`.
fn find_copy(bytes: &Bytes, location: Location) -> Option<Record> {
    let start = location.length - location.head_length;
    let copy = bytes.get(start as usize..location.length as usize)?;
    decode_copy(bytes.slice_ref(copy), location.file, location.offset + start)
}

/// Returns the location of the record whose head is copied at the start of `bytes`, which were read at `offset`.
pub(super) fn locate_copied_record(bytes: Bytes, file: LogFile, offset: u32) -> Option<Location> {
    let location = decode_copy(bytes, file, offset)?.location;
    Some(Location { offset: offset.checked_sub(location.length - location.head_length)?, ..location })
}

impl Record {
    /// Decodes the record at `location`, whose head in `bytes` is damaged, if it has an intact copy of that.
    pub(super) fn restore_head(bytes: &Bytes, location: Location) -> Option<Self> {
        let (copy, Location { file, offset, .. }) = (find_copy(bytes, location)?, location);
        let mut restored = [&copy.bytes[..], &bytes[copy.bytes.len()..]].concat();
        seal_head(&mut restored[..copy.bytes.len()], copy.get_marker(), copy.flags & !IS_HEAD_COPY, file, offset);
        Some(Self { is_corrected: true, is_head_restored: true, ..Self::decode(restored.into(), file, offset)? })
    }

    /// The record must have been read whole. `release_tangle` erases the copy with all slots, which is not damage.
    pub fn has_damaged_head_copy(&self) -> bool {
        let Location { head_length, length, .. } = self.location;
        self.has_head_copy()
            && self.bytes[head_length as usize..length as usize].iter().any(|byte| *byte != 0)
            && find_copy(&self.bytes, self.location).is_none_or(|copy| copy.get_marker() != self.get_marker())
    }
}
