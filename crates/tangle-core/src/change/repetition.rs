//! The record with which an undo says which change it repeats.
//!
//! It is a `merge` post of its own, and a parent of the repeating change, because a change's body has no room for it.

use bytes::Bytes;

use crate::limits::MAX_CLEAR_BODY_BYTES;
use crate::{ClearBody, IdPrefix, PostId};

/// The type of the [`ClearBody`].
const REPETITION_TYPE: u8 = 8;
/// The tag, the type, the target and the absent parts.
const HEADER_BYTES: usize = 4 + size_of::<PostId>();

/// The body of such a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RepetitionBody {
    /// The repeated change, which is no repetition itself.
    pub original_id: PostId,
    /// The changes of the same value that have been undone. The records before this one list further ones.
    pub undone_prefixes: Vec<IdPrefix>,
}

impl RepetitionBody {
    /// The most `undone_prefixes` of one record.
    pub const MAX_UNDONE_COUNT: usize = (MAX_CLEAR_BODY_BYTES - HEADER_BYTES) / size_of::<IdPrefix>();

    /// Returns `None` for any other body, and for a malformed one.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let body = ClearBody::decode(bytes).filter(|body| body.body_type == REPETITION_TYPE && body.parts.is_none())?;
        let (prefixes, []) = body.data.as_chunks() else { return None };
        Some(Self { original_id: body.target?, undone_prefixes: prefixes.to_vec() })
    }

    /// # Panics
    /// If `undone_prefixes` has more than [`Self::MAX_UNDONE_COUNT`] entries.
    pub fn encode(&self) -> Bytes {
        let data = self.undone_prefixes.as_flattened();
        ClearBody { body_type: REPETITION_TYPE, target: Some(self.original_id), parts: None, data }.encode()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ChangeBody;

    #[test]
    fn the_largest_record_has_pinned_bytes_and_is_no_change() {
        let undone_prefixes = vec![PostId([9; 32]).get_prefix(); RepetitionBody::MAX_UNDONE_COUNT];
        let body = RepetitionBody { original_id: PostId([7; 32]), undone_prefixes };
        let bytes = body.encode();
        assert_eq!(bytes, [&[0x80, 8, 1][..], &[7; 32], &[0], body.undone_prefixes.as_flattened()].concat());
        assert_eq!(RepetitionBody::decode(&bytes), Some(body));
        assert_eq!(RepetitionBody::decode(&bytes[..bytes.len() - 1]), None);
        assert_eq!(ChangeBody::decode(&bytes), None);
    }
}
