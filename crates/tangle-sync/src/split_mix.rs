//! The bit mixer that placement and reconciliation share.

/// The SplitMix64 finalizer. It is part of the protocol: all peers must compute the same values.
#[inline]
pub fn mix_bits(value: u64) -> u64 {
    let value = multiply_bits(premix_bits(value));
    value ^ (value >> 31)
}

/// The first step of [`mix_bits`]. It distributes over XOR, so each operand of an XOR can take it in advance.
#[inline]
pub(crate) fn premix_bits(value: u64) -> u64 {
    value ^ (value >> 30)
}

/// The middle steps of [`mix_bits`]. The last step keeps the upper 31 bits of their result.
#[inline]
pub(crate) fn multiply_bits(premixed: u64) -> u64 {
    let value = premixed.wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb)
}
