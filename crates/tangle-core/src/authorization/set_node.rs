//! A node of a [`ControlSet`](super::ControlSet)'s tree, and its encoding in pages.

use bytes::Bytes;

use crate::append_serialized;
use crate::paging::{Row, RowCodec};
use crate::serialize::take_value;

pub(super) const FANOUT: usize = 16;
/// An insertion copies one path of the tree, so a node mostly differs in one word from one of the last few.
const MAX_BASE_DISTANCE: usize = 6;

/// The words of a leaf, or the child node numbers of an inner node. Node 0 is all zeros.
pub(super) type Node = [u32; FANOUT];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct NodeRow(pub Node);

impl Row for NodeRow {
    const PAGE_ROW_COUNT: u32 = 32;
}

/// Returns a node of zeros for the `code` 0, one of ones for 1, and otherwise one of the `earlier` rows, last first.
fn get_base(earlier: &[NodeRow], code: u8) -> Option<&Node> {
    match code {
        0 => Some(&[0; FANOUT]),
        1 => Some(&[u32::MAX; FANOUT]),
        _ => earlier.iter().nth_back(usize::from(code) - 2).map(|row| &row.0),
    }
}

/// Has a bit for each word that differs.
fn compute_mask(left: &Node, right: &Node) -> u16 {
    (0..FANOUT).fold(0, |mask, slot| mask | u16::from(left[slot] != right[slot]) << slot)
}

fn iterate_slots(mask: u16) -> impl Iterator<Item = usize> {
    let masks = std::iter::successors(Some(mask), |mask| Some(mask & mask.wrapping_sub(1)));
    masks.take_while(|mask| *mask != 0).map(|mask| mask.trailing_zeros() as usize)
}

/// Returns the code, the mask and the base with the fewest differing words, or the first base that differs in one.
fn select_base<'a>(earlier: &'a [NodeRow], node: &Node) -> (u8, u16, &'a Node) {
    let bases = (0..2 + MAX_BASE_DISTANCE as u8).map_while(|code| Some((code, get_base(earlier, code)?)));
    let mut best = (0, u16::MAX, &[0; FANOUT]);
    for (code, base) in bases {
        let mask = compute_mask(node, base);
        if mask & mask.wrapping_sub(1) == 0 {
            return (code, mask, base);
        } else if mask.count_ones() < best.1.count_ones() {
            best = (code, mask, base);
        }
    }
    best
}

/// A row is the code of its base, the mask, and each differing word's exclusive or with the base's.
impl RowCodec for NodeRow {
    fn encode_rows(rows: &[Self], output: &mut Vec<u8>) {
        for (index, Self(node)) in rows.iter().enumerate() {
            let (code, mask, base) = select_base(&rows[..index], node);
            append_serialized(&(code, mask), output);
            iterate_slots(mask).for_each(|slot| append_serialized(&(node[slot] ^ base[slot]), output));
        }
    }

    fn decode_rows(bytes: Bytes) -> Option<Vec<Self>> {
        let (mut rows, input) = (Vec::with_capacity(Self::PAGE_ROW_COUNT as usize), &mut &bytes[..]);
        while !input.is_empty() {
            let (code, mask) = take_value(input)?;
            let mut node = *get_base(&rows, code)?;
            for slot in iterate_slots(mask) {
                node[slot] ^= take_value::<u32>(input)?;
            }
            rows.push(Self(node));
        }
        Some(rows)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn any_nodes_round_trip_and_a_copied_node_takes_few_bytes() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut rows = vec![NodeRow(rng.random()), NodeRow(rng.random())];
        for index in 0..30 {
            rows.push(rows[index]);
            rows[index + 2].0[rng.random_range(0..FANOUT)] ^= 1 << rng.random_range(0..32);
        }
        let mut bytes = Vec::new();
        NodeRow::encode_rows(&rows, &mut bytes);
        assert!(bytes.len() <= 2 * 84 + 30 * 9, "{} bytes", bytes.len());
        assert_eq!(NodeRow::decode_rows(bytes.clone().into()), Some(rows));
        assert_eq!(NodeRow::decode_rows(bytes[..bytes.len() - 1].to_vec().into()), None);
        assert_eq!(NodeRow::decode_rows(vec![2, 0].into()), None);
    }
}
