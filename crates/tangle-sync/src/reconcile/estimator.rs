//! Estimates how many chains differ between two vectors, from a count sketch of 256 bytes.

use super::chains::Chain;
use super::hash_word;

/// The estimate's relative standard deviation is `sqrt(2 / COUNTER_COUNT)`, or 9%.
pub(super) const COUNTER_COUNT: usize = 256;

/// Adds the item (chain, length) and subtracts (chain, 0), so that every differing chain leaves exactly two items in
/// the difference of two estimators, even if one end does not know the chain.
pub(super) fn build_estimator(chains: &[Chain]) -> [u8; COUNTER_COUNT] {
    let mut counters = [0u8; COUNTER_COUNT];
    for chain in chains {
        for (length, weight) in [(chain.length, 1), (0, -1)] {
            let bits = hash_word(chain.hash ^ u64::from(length));
            let counter = &mut counters[bits as usize % COUNTER_COUNT];
            *counter = counter.wrapping_add_signed(if bits >> 63 == 0 { weight } else { -weight });
        }
    }
    counters
}

/// The counters wrap, so the estimate is too low above about 300,000.
pub(super) fn estimate_difference(chains: &[Chain], peer_counters: &[u8]) -> u64 {
    let square_difference =
        |(own, peer): (u8, &u8)| u64::from(own.wrapping_sub(*peer).cast_signed().unsigned_abs()).pow(2);
    build_estimator(chains).into_iter().zip(peer_counters).map(square_difference).sum::<u64>() / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The example in `docs/specification/reconciliation.md`.
    #[test]
    fn estimator_has_its_pinned_counters() {
        let counters =
            build_estimator(&[Chain { hash: 0x1234, length: 3, tip: 0, graph_index: 0 }]).into_iter().enumerate();
        assert_eq!(Vec::from_iter(counters.filter(|(_, counter)| *counter != 0)), [(136, 255), (166, 255)]);
    }
}
