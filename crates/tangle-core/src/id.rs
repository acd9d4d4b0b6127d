//! Identifiers of posts, tangles and identities.

use crate::base32::define_byte_array;

define_byte_array!(
    /// The BLAKE3 hash of a post's canonical header.
    PostId,
    32
);

/// The first bytes of a [`PostId`]. A writer can make two posts share them, but not many.
pub type IdPrefix = [u8; 8];

impl PostId {
    pub fn get_prefix(&self) -> IdPrefix {
        self.0.as_chunks().0[0]
    }
}

/// The ID of a tangle's root post.
pub type TangleId = PostId;

/// The ID of a person's `identity_root` post, which is also the ID of their identity log.
pub type IdentityId = PostId;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ParseError;

    #[test]
    fn parses_pasted_text() {
        let id = PostId([0xa7; 32]);
        assert_eq!(format!(" {}\r\n", id.to_string().to_uppercase()).parse(), Ok(id));
    }

    #[test]
    fn parse_errors_name_the_cause() {
        let (character, position) = ('é', 3);
        assert_eq!("abé".parse::<PostId>(), Err(ParseError::Character { character, position }));
        assert_eq!("abc".parse::<PostId>(), Err(ParseError::Length { expected: 52, actual: 3 }));
        assert_eq!("7".repeat(52).parse::<PostId>(), Err(ParseError::Ending));
    }

    #[test]
    fn serializes_as_text_in_json_and_as_raw_bytes_in_postcard() {
        let id = PostId([0xa7; 32]);
        let json = serde_json::to_string(&id).unwrap();
        assert_eq!(json, format!("\"{id}\""));
        assert_eq!(serde_json::from_str::<PostId>(&json).unwrap(), id);
        assert_eq!(postcard::to_stdvec(&id).unwrap(), id.0);
        assert_eq!(postcard::from_bytes::<PostId>(&id.0).unwrap(), id);
    }
}
