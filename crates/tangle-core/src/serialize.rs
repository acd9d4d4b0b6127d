//! Appending postcard encodings to a buffer, and taking them from one.

use serde::{Deserialize, Serialize};

/// Appends the postcard encoding of `value`, which must contain only types that postcard supports.
#[inline]
pub fn append_serialized(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("postcard supports the type");
}

/// Decodes a value from the start of `input`, and advances that.
#[inline]
pub(crate) fn take_value<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(input).ok()?;
    *input = rest;
    Some(value)
}
