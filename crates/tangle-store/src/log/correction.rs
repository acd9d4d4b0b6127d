//! Corrects one damaged byte in a record's head, and one in each slot, from their checksums.
//!
//! A head describes up to a hundred posts, of which this store may have the only copy. Wider damage passes for one byte
//! with a probability of 255 in 2^32 for each byte of length, so corrected posts must be verified again.

use std::io;
use std::ops::Range;

use bytes::Bytes;

use super::record::{
    CHECKSUM_OFFSET, FLAGS_OFFSET, Location, LogFile, MAX_HEADER_BYTES, Record, compute_head_checksum,
};
use crate::disk::{Disk, Overwrite};
use crate::serialization::compute_checksum;

/// That of CRC-32, bit-reversed.
const POLYNOMIAL: u32 = 0xedb8_8320;

/// Tells whether `bytes` look erased. Those are never corrected.
pub(crate) fn is_zeroed(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}

/// Lists each index and error of one byte that turns the `actual` checksum of `length` bytes into the `expected` one.
pub(crate) fn list_byte_errors(length: usize, actual: [u8; 4], expected: [u8; 4]) -> impl Iterator<Item = (usize, u8)> {
    // A CRC is linear, so the difference is the register that the error alone leaves. Running the register backwards
    // to the error's position leaves only the error.
    let mut register = u32::from_le_bytes(actual) ^ u32::from_le_bytes(expected);
    (0..length).rev().filter_map(move |index| {
        for _ in 0..u8::BITS {
            register = if register >> 31 == 1 { (register ^ POLYNOMIAL) << 1 | 1 } else { register << 1 };
        }
        u8::try_from(register).ok().map(|error| (index, error))
    })
}

/// Changes the one byte of `bytes` that turns their `actual` checksum into the `expected` one, if there is one.
fn correct_byte(bytes: &mut [u8], actual: [u8; 4], expected: [u8; 4]) -> Option<()> {
    let candidates = list_byte_errors(bytes.len(), actual, expected);
    // Two candidates are rare. A flipped bit or an inverted byte is then the likelier one.
    candidates.min_by_key(|(_, error)| error.count_ones() % u8::BITS).map(|(index, error)| bytes[index] ^= error)
}

fn correct_head(bytes: &mut [u8], file: LogFile, offset: u32) -> Option<()> {
    let expected = *bytes.get(CHECKSUM_OFFSET..)?.first_chunk()?;
    let claimed_length = Record::peek_head_length(bytes);
    // Damage to a length field moves the end of the head, which only trying each value finds.
    for index in FLAGS_OFFSET..bytes.len().min(MAX_HEADER_BYTES) {
        for error in 1..=u8::MAX {
            bytes[index] ^= error;
            let length = Record::peek_head_length(bytes).filter(|length| Some(*length) != claimed_length);
            if length
                .and_then(|length| bytes.get(..length))
                .is_some_and(|head| compute_head_checksum(head, file, offset) == expected)
            {
                return Some(());
            }
            bytes[index] ^= error;
        }
    }
    let head = bytes.get_mut(..claimed_length?)?;
    let actual = compute_head_checksum(head, file, offset);
    if actual.iter().zip(expected).filter(|(left, right)| *left != right).count() <= 1 {
        head[CHECKSUM_OFFSET..FLAGS_OFFSET].copy_from_slice(&actual);
        return Some(());
    }
    correct_byte(&mut head[FLAGS_OFFSET..], actual, expected)
}

/// Durably overwrites those bytes of the record at `location` that differ from `corrected`.
pub(crate) fn write_corrected_record(disk: &dyn Disk, location: Location, corrected: &[u8]) -> io::Result<()> {
    let (name, start, mut stored) =
        (location.file.get_name(), location.offset.into(), vec![0; location.length as usize]);
    disk.read_at(name, start, &mut stored)?;
    let differing = (start..).zip(corrected).zip(stored).filter(|((_, value), stored)| *value != stored);
    disk.overwrite_durably(
        name,
        &Vec::from_iter(differing.map(|((offset, &value), _)| Overwrite::Byte { offset, value })),
    )
}

impl Record {
    /// Decodes a record whose head fails its checksum, if one changed byte explains that.
    pub fn decode_damaged(bytes: &[u8], file: LogFile, offset: u32) -> Option<Self> {
        let mut bytes = bytes.to_vec();
        correct_head(&mut bytes, file, offset)?;
        Some(Self { is_corrected: true, ..Self::decode(bytes.into(), file, offset)? })
    }

    /// Returns the range in `bytes` of slot `index` and its actual checksum, if it is damaged and not erased.
    fn find_damaged_slot(&self, index: usize) -> Option<(Range<usize>, [u8; 4])> {
        let slot = self.slots.get(index)?;
        let start = (slot.offset - self.location.offset) as usize;
        let range = start..start + slot.length as usize;
        let actual = compute_checksum(self.bytes.get(range.clone()).filter(|bytes| !is_zeroed(bytes))?);
        (actual != slot.checksum).then_some((range, actual))
    }

    /// Tells whether slot `index` fails its checksum, and one changed byte explains that.
    pub fn is_slot_correctable(&self, index: usize) -> bool {
        self.find_damaged_slot(index).is_some_and(|(range, actual)| {
            list_byte_errors(range.len(), actual, self.slots[index].checksum).next().is_some()
        })
    }

    /// Corrects the slots in which one changed byte explains a failed checksum.
    pub fn correct_slots(&mut self) {
        for index in 0..self.slots.len() {
            if let Some((range, actual)) = self.find_damaged_slot(index) {
                let mut bytes = self.bytes.to_vec();
                if correct_byte(&mut bytes[range], actual, self.slots[index].checksum).is_some() {
                    (self.bytes, self.is_corrected) = (Bytes::from(bytes), true);
                }
            }
        }
    }
}
