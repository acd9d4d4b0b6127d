//! The stream encoding of posts.

use bytes::Bytes;

use crate::{FormatError, Post};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed post: {0}")]
    Format(#[from] FormatError),
}

#[derive(Default)]
pub struct PostEncoder {}

impl PostEncoder {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn encode(&mut self, _post: &Post, _output: &mut Vec<u8>) {
        todo!()
    }
}

#[derive(Default)]
pub struct PostDecoder {}

impl PostDecoder {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn decode(&mut self, _chunk: Bytes) -> Result<Vec<Post>, DecodeError> {
        todo!()
    }
}

/// Encodes `posts` as a self-contained stream.
pub fn encode_posts(posts: &[Post]) -> Vec<u8> {
    let (mut encoder, mut output) = (PostEncoder::new(), Vec::new());
    for post in posts {
        encoder.encode(post, &mut output);
    }
    output
}

/// Decodes a self-contained stream.
pub fn decode_posts(bytes: Bytes) -> Result<Vec<Post>, DecodeError> {
    PostDecoder::new().decode(bytes)
}
