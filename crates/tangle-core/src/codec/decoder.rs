//! Reads posts from a stream.

use bytes::Bytes;

use super::reader::Reader;
use super::window::Window;
use super::{Author, DETACHED_FLAG, DecodeError, LITERAL, SLICES_TAG, UnsupportedPost};
use crate::limits::{
    MAX_ADDRESSED_PARTS, MAX_BODY_BYTES, MAX_LINKS, MAX_PARENTS, STREAM_AUTHOR_WINDOW, STREAM_VALUE_WINDOW,
};
use crate::{
    BodyDigest, Format2Fields, FormatError, Header, Kind, Order, Post, PostBody, PostFormat, PostId, PublicKey,
    Signature,
};

/// The numbers of two kinds. Those from `FEED_ROOT_TAG` on belong to feeds.
const ADD_KEY_TAG: u8 = 1;
const FEED_ROOT_TAG: u8 = 4;

/// The receiving end of one post stream.
#[derive(Default)]
pub struct PostDecoder {
    pub(super) values: Window<[u8; 32], STREAM_VALUE_WINDOW>,
    pub(super) authors: Window<Author, STREAM_AUTHOR_WINDOW>,
    previous_timestamp: u64,
    skipped_post: Option<UnsupportedPost>,
}

impl PostDecoder {
    /// Starts a stream. This does not allocate.
    pub fn new() -> Self {
        Self::default()
    }

    /// Decodes the stream's next chunk, which consists of whole posts. Their bodies are slices of
    /// `chunk`, and their other data takes less than 32 times its size. An error ends the stream,
    /// because the windows no longer match the encoder's.
    pub fn decode(&mut self, chunk: Bytes) -> Result<Vec<Post>, DecodeError> {
        let mut posts = Vec::new();
        self.decode_into(&chunk, &mut posts).map(|()| posts)
    }

    /// Like [`decode`](Self::decode), but appends to `posts`.
    pub fn decode_into(&mut self, chunk: &Bytes, posts: &mut Vec<Post>) -> Result<(), DecodeError> {
        let (mut reader, previous_count) = (Reader { remaining: chunk }, posts.len());
        while let Some(&first_byte) = reader.remaining.first() {
            if first_byte == SLICES_TAG {
                read_slices(&mut reader, chunk, &mut posts[previous_count..])?;
            } else if let Some(unsupported) = find_unsupported_post(reader.remaining) {
                self.skipped_post = Some(unsupported);
                let [_version, _kind] = reader.read_array()?;
                let length = reader.read_varint()?;
                reader.read_slice(length)?;
            } else {
                posts.push(self.read_post(&mut reader, chunk)?);
            }
        }
        Ok(())
    }

    /// Returns the last post that was skipped since the previous call.
    pub fn take_skipped_post(&mut self) -> Option<UnsupportedPost> {
        self.skipped_post.take()
    }

    /// Starts another stream in the memory of this one.
    pub fn reset(&mut self) {
        self.values.clear();
        self.authors.clear();
        self.previous_timestamp = 0;
    }

    fn read_post(&mut self, reader: &mut Reader, chunk: &Bytes) -> Result<Post, DecodeError> {
        let [version, tag] = reader.read_array()?;
        if version == PostFormat::V1 as u8 {
            return self.read_fields::<false>(tag, reader, chunk);
        }
        let length = reader.read_varint()?;
        let reader = &mut Reader { remaining: reader.read_slice(length)? };
        let post = match tag & !DETACHED_FLAG {
            ADD_KEY_TAG => Self::new().read_fields::<true>(tag, reader, chunk)?,
            _ => self.read_fields::<true>(tag, reader, chunk)?,
        };
        match reader.remaining {
            [] => Ok(post),
            _ => Err(DecodeError::InvalidValue { field: "post length", value: length as u64 }),
        }
    }

    /// Reads a post from its author on.
    fn read_fields<const IS_FORMAT_2: bool>(
        &mut self,
        tag: u8,
        reader: &mut Reader,
        chunk: &Bytes,
    ) -> Result<Post, DecodeError> {
        let Author { key, ids: [tangle, identity, key_proof, role_proof] } = self.read_author(reader)?;
        let timestamp = self.previous_timestamp.wrapping_add_signed(reader.read_varint()?);
        self.previous_timestamp = timestamp;
        let order = match IS_FORMAT_2 && tag & !DETACHED_FLAG >= FEED_ROOT_TAG {
            true => Order { era: reader.read_varint()?, time: timestamp.wrapping_add_signed(reader.read_varint()?) },
            false => Order::default(),
        };
        let parents = self.read_ids(reader, "parents", MAX_PARENTS)?;
        let links = self.read_ids(reader, "links", MAX_LINKS)?;
        let kind = reader.read_kind(tag & !DETACHED_FLAG)?;
        let mut format_2 = None;
        if IS_FORMAT_2 {
            let fields = reader.read_format_2_fields(&kind, |reader| self.read_value(reader).map(PostId))?;
            format_2 = Some(Box::new(Format2Fields { order, ..fields }));
        }
        let size = reader.read_varint()?;
        if size > MAX_BODY_BYTES {
            return Err(FormatError::BodyTooLarge { size }.into());
        }
        let body = match tag & DETACHED_FLAG {
            0 => PostBody::Present(chunk.slice_ref(reader.read_slice(size)?)),
            _ if size == 0 => return Err(DecodeError::InvalidValue { field: "detached body length", value: 0 }),
            _ => PostBody::Detached(BodyDigest { length: size as u32, hash: reader.read_array()? }),
        };
        let header = Header { tangle, identity, key, timestamp, parents, links, key_proof, role_proof, kind, format_2 };
        let post = Post::new(header, body, Signature(reader.read_array()?))?;
        self.values.push(post.id().0);
        Ok(post)
    }

    fn read_author(&mut self, reader: &mut Reader) -> Result<Author, DecodeError> {
        let distance = reader.read_varint()?;
        if distance != LITERAL as u64 {
            return resolve_reference(&self.authors, "author", distance);
        }
        let mask = reader.read_byte()?;
        if mask > 0b1111 {
            return Err(DecodeError::InvalidValue { field: "mask", value: mask.into() });
        }
        let mut author = Author { key: PublicKey(self.read_value(reader)?), ids: [None; 4] };
        for (bit, id) in author.ids.iter_mut().enumerate() {
            if mask >> bit & 1 == 1 {
                *id = Some(PostId(self.read_value(reader)?));
            }
        }
        self.authors.push(author);
        Ok(author)
    }

    fn read_ids(&mut self, reader: &mut Reader, field: &'static str, limit: usize) -> Result<Vec<PostId>, DecodeError> {
        let count = reader.read_count(field, limit)?;
        let mut ids = Vec::with_capacity(count.min(reader.remaining.len()));
        for _ in 0..count {
            ids.push(PostId(self.read_value(reader)?));
        }
        Ok(ids)
    }

    fn read_value(&mut self, reader: &mut Reader) -> Result<[u8; 32], DecodeError> {
        let distance = reader.read_varint()?;
        if distance != LITERAL as u64 {
            return resolve_reference(&self.values, "reference", distance);
        }
        let value = reader.read_array()?;
        self.values.push(value);
        Ok(value)
    }
}

/// Verifies the slices of one of the chunk's `posts`, and gives them to it.
fn read_slices(reader: &mut Reader, chunk: &Bytes, posts: &mut [Post]) -> Result<(), DecodeError> {
    reader.read_byte()?;
    let post = posts.iter_mut().nth_back(reader.read_varint()?).filter(|post| post.slices().is_empty());
    let (root, post) =
        post.and_then(|post| Some((post.body().get_parts_root()?, post))).ok_or(DecodeError::InvalidSlice)?;
    let mut slices = Vec::new();
    for _ in 0..reader.read_count("slices", MAX_ADDRESSED_PARTS)? {
        let length = reader.read_varint()?;
        slices.push(root.verify_slice(chunk.slice_ref(reader.read_slice(length)?)).ok_or(DecodeError::InvalidSlice)?);
    }
    *post = post.with_slices(slices);
    Ok(())
}

/// Checks the version and the kind of the post at the start of `stream`.
fn find_unsupported_post(stream: &[u8]) -> Option<UnsupportedPost> {
    let last_kind = match PostFormat::try_from(*stream.first()?) {
        Ok(PostFormat::V1) => Kind::Merge,
        Ok(PostFormat::V2) => Kind::ControlMerge,
        Err(unknown) => return Some(UnsupportedPost::Version(unknown.0)),
    };
    Some(stream.get(1)? & !DETACHED_FLAG).filter(|tag| *tag > last_kind.tag()).map(UnsupportedPost::Kind)
}

fn resolve_reference<T: Copy, const CAPACITY: usize>(
    window: &Window<T, CAPACITY>,
    field: &'static str,
    distance: u64,
) -> Result<T, DecodeError> {
    window.get(distance).copied().ok_or(DecodeError::InvalidValue { field, value: distance })
}
