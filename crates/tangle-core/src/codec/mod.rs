//! The stream encoding of posts, specified in `docs/specification/format.md`.
//!
//! Both ends keep two sliding windows: recent 32-byte values (post IDs and keys), and recent
//! authors. A repeated entry is sent as its distance from the end of its window. The windows
//! start empty and grow on demand, to at most 5 MB for a decoder and 8 MB for an encoder.

mod decoder;
mod dictionary;
mod encoder;
mod reader;
mod window;

use bytes::Bytes;

pub use decoder::PostDecoder;
pub use dictionary::Dictionary;
pub use encoder::PostEncoder;

use crate::{FormatError, Graph, Header, PartSlice, Post, PostId, PublicKey};

/// The reference that announces an entry which follows in full and then enters its window.
const LITERAL: usize = 0;

/// Set in a post's kind byte if the body's hash stands in place of the body.
const DETACHED_FLAG: u8 = 0x80;

/// Stands in place of a post's version, before slices of an earlier post of the same chunk.
const SLICES_TAG: u8 = 0xff;

/// The header fields that are the same in consecutive posts of one key in one tangle.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Author {
    key: PublicKey,
    /// `tangle`, `identity`, `key_proof` and `role_proof`.
    ids: [Option<PostId>; 4],
}

impl Author {
    fn from_entry(graph: &Graph, index: u32) -> Self {
        if let Some(post) = graph.get_control_post(index) {
            return Self::from_header(post.header());
        }
        let ((identity, key), (key_proof, role_proof)) = (graph.get_author(index), graph.get_proof_ids(index));
        Self { key, ids: [graph.tangle(), identity, key_proof, role_proof].map(Some) }
    }

    fn from_header(header: &Header) -> Self {
        Self { key: header.key, ids: [header.tangle, header.identity, header.key_proof, header.role_proof] }
    }
}

/// A post of a later release. A stream gives its length, so a decoder skips it without a verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsupportedPost {
    #[error("the post has format version {0}; this build supports versions 1 and 2")]
    Version(u8),
    #[error("the post has kind {0}, which its format version does not have in this build")]
    Kind(u8),
}

/// The reason that bytes are not a post stream.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error(transparent)]
    Unsupported(#[from] UnsupportedPost),
    #[error("the data ends in the middle of a post")]
    Truncated,
    #[error("an integer does not fit in 64 bits")]
    IntegerOverflow,
    #[error("`{field}` has the invalid value {value}")]
    InvalidValue { field: &'static str, value: u64 },
    #[error("a reference names no post that both ends have")]
    UnknownReference,
    #[error("a slice of parts does not match the root in its post")]
    InvalidSlice,
    #[error("malformed post: {0}")]
    Format(#[from] FormatError),
}

/// Appends `slices` to a chunk. They are of the post that `later_post_count` others follow in it.
pub fn encode_slices(slices: &[PartSlice], later_post_count: usize, output: &mut Vec<u8>) {
    if !slices.is_empty() {
        crate::append_serialized(&(SLICES_TAG, later_post_count, slices.len()), output);
        slices.iter().for_each(|slice| crate::append_serialized(slice.encoded(), output));
    }
}

/// Encodes `posts`, with the slices that they carry, as a self-contained stream.
pub fn encode_posts(posts: &[Post]) -> Vec<u8> {
    let (mut encoder, mut output) = (PostEncoder::new(), Vec::new());
    for post in posts {
        encoder.encode(post, &mut output);
        encode_slices(post.slices(), 0, &mut output);
    }
    output
}

/// Decodes a self-contained stream whose reader needs every post. A [`PostDecoder`] skips unsupported ones.
pub fn decode_posts(bytes: Bytes) -> Result<Vec<Post>, DecodeError> {
    let mut decoder = PostDecoder::new();
    let posts = decoder.decode(bytes);
    decoder.take_skipped_post().map_or(posts, |skipped| Err(skipped.into()))
}
