//! Helpers that all of the store's byte formats share.

use serde::{Deserialize, Serialize};
use tangle_core::append_serialized;

pub(crate) fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    crc32fast::hash(bytes).to_le_bytes()
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_serialized(value, &mut bytes);
    bytes
}

/// Deserializes one value and advances `input` past it.
pub(crate) fn take_value<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(input).ok()?;
    *input = rest;
    Some(value)
}
