//! The bit mixer that placement and reconciliation share.

/// The SplitMix64 finalizer. It is part of the protocol: all peers must compute the same values.
#[inline]
pub fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
