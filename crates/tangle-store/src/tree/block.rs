//! Blocks: the sorted nodes of a run, which are searched without decoding.

use bytes::Bytes;
use tangle_core::append_serialized;

use super::RowKey;
use crate::serialization::take_value;

/// A block exceeds this by its last item and its offset table. Past 4 KiB, the allocator would give it 5 KiB in the cache.
const TARGET_BLOCK_BYTES: usize = 3712;

/// Collects items in ascending key order.
#[derive(Default)]
pub(super) struct BlockBuilder {
    /// Each item's key, followed by its contents.
    bytes: Vec<u8>,
    /// The offsets in `bytes` of each item's key, contents and end.
    items: Vec<[usize; 3]>,
}

impl BlockBuilder {
    pub fn push_item(&mut self, key: &[u8], write_contents: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        write_contents(&mut self.bytes);
        self.items.push([start, start + key.len(), self.bytes.len()]);
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// A full block has at least two items, so that each level of a run is smaller than the one below.
    pub fn is_full(&self) -> bool {
        self.items.len() >= 2 && self.bytes.len() >= TARGET_BLOCK_BYTES
    }

    pub fn iterate_keys(&self) -> impl DoubleEndedIterator<Item = &[u8]> + ExactSizeIterator {
        self.items.iter().map(|&[start, key_end, _]| &self.bytes[start..key_end])
    }

    pub fn encode_block(&self, output: &mut Vec<u8>) {
        let first_key = self.iterate_keys().next().unwrap_or_default();
        let last_key = self.iterate_keys().next_back().unwrap_or_default();
        let prefix_length = first_key.iter().zip(last_key).take_while(|(first, last)| first == last).count();
        let (block_start, mut offsets) = (output.len(), Vec::with_capacity(self.items.len() + 1));
        output.extend_from_slice(&first_key[..prefix_length]);
        for &[start, key_end, end] in &self.items {
            offsets.push(output.len() - block_start);
            append_serialized(&(key_end - start - prefix_length), output);
            output.extend_from_slice(&self.bytes[start + prefix_length..end]);
        }
        offsets.push(output.len() - block_start);
        let encode_offset = |offset| u16::try_from(offset).expect("keys have at most 16 KiB").to_le_bytes();
        output.extend(offsets.into_iter().flat_map(encode_offset));
    }
}

/// The keys' common prefix, the items, and a table with the offset of each item and of the table itself.
#[derive(Clone)]
pub(super) struct Block {
    bytes: Bytes,
    table_offset: usize,
}

impl Block {
    /// Returns `None` if the offset table is malformed.
    pub fn decode(bytes: Bytes) -> Option<Self> {
        let table_offset = usize::from(u16::from_le_bytes(*bytes.last_chunk()?));
        let (offsets, remainder) = bytes.get(table_offset..)?.as_chunks();
        let is_valid = remainder.is_empty() && offsets.is_sorted_by_key(|offset| u16::from_le_bytes(*offset));
        (is_valid && !offsets.is_empty()).then_some(Self { bytes, table_offset })
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn get_item_count(&self) -> usize {
        self.get_offsets().len() - 1
    }

    fn get_offsets(&self) -> &[[u8; 2]] {
        self.bytes[self.table_offset..].as_chunks().0
    }

    fn get_offset(&self, index: usize) -> usize {
        u16::from_le_bytes(self.get_offsets()[index]).into()
    }

    /// Returns the item's key without the common prefix, and its contents.
    fn split_item(&self, index: usize) -> (&[u8], &[u8]) {
        let mut item = &self.bytes[self.get_offset(index)..self.get_offset(index + 1)];
        match item.split_first() {
            // Nearly all lengths take one byte.
            Some((&length @ ..0x80, rest)) => rest.split_at_checked(length.into()).unwrap_or_default(),
            _ => (take_value(&mut item).unwrap_or_default(), item),
        }
    }

    pub fn get_key(&self, index: usize) -> RowKey {
        let mut key = RowKey::from_slice(&self.bytes[..self.get_offset(0)]);
        key.extend_from_slice(self.split_item(index).0);
        key
    }

    pub fn has_key(&self, index: usize, key: &[u8]) -> bool {
        key.strip_prefix(&self.bytes[..self.get_offset(0)]) == Some(self.split_item(index).0)
    }

    pub fn get_contents(&self, index: usize) -> &[u8] {
        self.split_item(index).1
    }

    /// Returns an owned handle of `slice`, which is a part of this block.
    pub fn share_slice(&self, slice: &[u8]) -> Bytes {
        self.bytes.slice_ref(slice)
    }

    /// Returns the index of the first item whose key is at least `key`, or the item count.
    pub fn find_lower_bound(&self, key: &[u8]) -> usize {
        let prefix = &self.bytes[..self.get_offset(0)];
        let Some(suffix) = key.strip_prefix(prefix) else {
            return if key < prefix { 0 } else { self.get_item_count() };
        };
        let (mut start, mut end) = (0, self.get_item_count());
        while start < end {
            // Keys mostly differ in their first bytes, where a loop is faster than a call of `memcmp`.
            let middle = start.midpoint(end);
            (start, end) =
                if self.split_item(middle).0.iter().lt(suffix) { (middle + 1, end) } else { (start, middle) };
        }
        start
    }
}
