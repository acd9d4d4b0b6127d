//! An invertible Bloom lookup table (IBLT) that recovers the non-zero entries of an integer vector.
//!
//! A cell is one integer: the sum of `weight * codeword(tag)` over its entries, modulo the cell size. From its lowest
//! bit, a codeword is the number 1 in `weight_bits`, the tag, and a checksum of the tag. A cell with one entry thus
//! shows the weight in its low bits, and division by the weight yields the tag.

use foldhash::HashMap;

use super::{ReconcileError, hash_word};

/// Each entry goes into one cell of each of this many equal partitions.
pub(super) const PARTITION_COUNT: usize = 4;
const MIN_CHECKSUM_BITS: u8 = 12;

#[derive(Clone, Copy)]
pub(super) struct Layout {
    /// Weights from `-2^(weight_bits - 1)` to `2^(weight_bits - 1) - 1` can be recovered.
    pub weight_bits: u8,
    pub tag_bits: u8,
}

impl Layout {
    /// Division by an even weight loses up to `weight_bits` high bits, which must all belong to the checksum.
    pub fn get_cell_bytes(self) -> usize {
        usize::from(self.weight_bits + self.tag_bits + self.weight_bits.max(MIN_CHECKSUM_BITS)).div_ceil(8)
    }

    #[inline]
    fn encode_entry(self, tag: u64, weight: i64) -> u128 {
        let checksum = u128::from(hash_word(!tag));
        let codeword = (checksum << self.tag_bits | u128::from(tag)) << self.weight_bits | 1;
        codeword.wrapping_mul(weight as u128)
    }

    /// Returns the tag and weight of a cell whose checksum shows that it holds one entry.
    fn decode_entry(self, cell: u128) -> Option<(u64, i64)> {
        let weight = (cell as i64) << (64 - self.weight_bits) >> (64 - self.weight_bits);
        if weight == 0 {
            return None;
        }
        let shift = weight.trailing_zeros();
        let codeword = (cell >> shift).wrapping_mul(invert_odd((weight >> shift) as u128));
        let tag = (codeword >> self.weight_bits) as u64 & u64::MAX >> (64 - self.tag_bits);
        self.is_zero(cell.wrapping_sub(self.encode_entry(tag, weight))).then_some((tag, weight))
    }

    /// Ignores the bits above the cell size, which the wire does not carry.
    fn is_zero(self, cell: u128) -> bool {
        cell.trailing_zeros() as usize >= 8 * self.get_cell_bytes()
    }
}

/// Returns the inverse modulo 2^128. An odd number is its own inverse in 3 bits, and each Newton step doubles that.
fn invert_odd(value: u128) -> u128 {
    (0..6).fold(value, |inverse, _| inverse.wrapping_mul(2u128.wrapping_sub(value.wrapping_mul(inverse))))
}

#[derive(Clone)]
pub(super) struct Table {
    layout: Layout,
    cells: Vec<u128>,
}

impl Table {
    pub fn new(layout: Layout, min_cell_count: usize) -> Self {
        Self { layout, cells: vec![0; min_cell_count.max(1).next_multiple_of(PARTITION_COUNT)] }
    }

    pub fn from_bytes(layout: Layout, bytes: &[u8]) -> Result<Self, ReconcileError> {
        if !(2..=32).contains(&layout.weight_bits) || !(1..=64).contains(&layout.tag_bits) {
            return Err(ReconcileError::Violation("`weight_bits` must be 2 to 32, and `tag_bits` 1 to 64"));
        }
        let cell_bytes = layout.get_cell_bytes();
        if bytes.is_empty() || !bytes.len().is_multiple_of(cell_bytes * PARTITION_COUNT) {
            return Err(ReconcileError::Violation("the cell count must be a positive multiple of 4"));
        }
        let read_cell = |cell: &[u8]| cell.iter().rfold(0, |value, &byte| value << 8 | u128::from(byte));
        Ok(Self { layout, cells: bytes.chunks_exact(cell_bytes).map(read_cell).collect() })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let cell_bytes = self.layout.get_cell_bytes();
        self.cells.iter().flat_map(|cell| cell.to_le_bytes().into_iter().take(cell_bytes)).collect()
    }

    pub fn get_cell_count(&self) -> usize {
        self.cells.len()
    }

    #[inline]
    pub fn add_entry(&mut self, tag: u64, weight: i64) {
        let entry = self.layout.encode_entry(tag, weight);
        for index in self.list_cell_indexes(tag) {
            self.cells[index] = self.cells[index].wrapping_add(entry);
        }
    }

    /// Returns the weight of each tag, or `None` if the table is too small for its entries.
    pub fn decode(mut self) -> Option<HashMap<u64, i64>> {
        let mut weights = HashMap::default();
        let mut candidates: Vec<usize> = (0..self.cells.len()).collect();
        // Each true entry empties a cell for good. A crafted table could otherwise be peeled in a cycle.
        let mut remaining_peels = self.cells.len();
        while let Some(index) = candidates.pop() {
            let Some((tag, weight)) = self.layout.decode_entry(self.cells[index]) else { continue };
            let indexes = self.list_cell_indexes(tag);
            if indexes.contains(&index) {
                remaining_peels = remaining_peels.checked_sub(1)?;
                self.add_entry(tag, -weight);
                *weights.entry(tag).or_default() += weight;
                candidates.extend(indexes);
            }
        }
        weights.retain(|_, weight| *weight != 0);
        self.cells.iter().all(|&cell| self.layout.is_zero(cell)).then_some(weights)
    }

    #[inline]
    fn list_cell_indexes(&self, tag: u64) -> [usize; PARTITION_COUNT] {
        let size = self.cells.len() / PARTITION_COUNT;
        let first = hash_word(tag);
        let second = hash_word(first);
        let words = [first & 0xffff_ffff, first >> 32, second & 0xffff_ffff, second >> 32];
        std::array::from_fn(|partition| partition * size + ((words[partition] * size as u64) >> 32) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovers_the_extreme_and_the_even_weights_of_every_layout() {
        for weight_bits in 2..=32 {
            for tag_bits in [20, 33, 64] {
                let (layout, limit) = (Layout { weight_bits, tag_bits }, 1i64 << (weight_bits - 1));
                let tags = (0..).map(|index| hash_word(index) >> (64 - tag_bits));
                let expected: HashMap<u64, i64> = tags.zip([1, -1, limit - 1, -limit, limit / 2]).collect();
                let mut table = Table::new(layout, 64);
                expected.iter().for_each(|(&tag, &weight)| table.add_entry(tag, weight));
                let received = Table::from_bytes(layout, &table.to_bytes()).unwrap();
                assert_eq!(received.decode(), Some(expected), "{weight_bits} weight bits, {tag_bits} tag bits");
            }
        }
    }

    /// The example in `docs/specification/reconciliation.md`.
    #[test]
    fn table_has_its_pinned_bytes() {
        let mut table = Table::new(Layout { weight_bits: 4, tag_bits: 16 }, 8);
        table.add_entry(0x1234, 3);
        table.add_entry(0xabcd, 6);
        assert_eq!(
            data_encoding::HEXLOWER.encode(&table.to_bytes()),
            "e66cc0eec369a30ba9d663fa00000000e66cc0eec369a30b00000000a9d663fa"
        );
    }

    #[test]
    fn overloaded_table_fails_to_decode() {
        let mut table = Table::new(Layout { weight_bits: 8, tag_bits: 32 }, 100);
        (0..100).for_each(|tag| table.add_entry(tag, 1));
        assert_eq!(table.decode(), None);
    }

    /// An entry that is in only one of its cells reappears, negated, each time that it is peeled.
    #[test]
    fn peeling_cycle_terminates() {
        let mut table = Table::new(Layout { weight_bits: 8, tag_bits: 32 }, 100);
        let [index, ..] = table.list_cell_indexes(7);
        table.cells[index] = table.layout.encode_entry(7, 1);
        assert_eq!(table.decode(), None);
    }
}
