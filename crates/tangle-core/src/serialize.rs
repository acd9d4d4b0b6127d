//! Appending postcard encodings to a buffer.

use serde::Serialize;

/// Appends the postcard encoding of `value`, which must contain only types that postcard supports.
#[inline]
pub fn append_serialized(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("postcard supports the type");
}
