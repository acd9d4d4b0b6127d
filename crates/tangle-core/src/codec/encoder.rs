//! Writes posts to a stream.

use super::window::IndexedWindow;
use super::{Author, LITERAL};
use crate::limits::{STREAM_AUTHOR_WINDOW, STREAM_VALUE_WINDOW};
use crate::post::write_kind_fields;
use crate::{FORMAT_VERSION, Header, Post};

/// The sending end of one post stream. One [`PostDecoder`](super::PostDecoder) must receive all of
/// its output, in order, in chunks that each consist of whole posts.
#[derive(Default)]
pub struct PostEncoder {
    pub(super) values: IndexedWindow<[u8; 32], STREAM_VALUE_WINDOW>,
    pub(super) authors: IndexedWindow<Author, STREAM_AUTHOR_WINDOW>,
    previous_timestamp: u64,
}

impl PostEncoder {
    /// Starts a stream. This does not allocate.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends `post` to `output`.
    pub fn encode(&mut self, post: &Post, output: &mut Vec<u8>) {
        let header = post.header();
        output.reserve(post.body().len() + 128);
        output.extend_from_slice(&[FORMAT_VERSION, header.kind.tag()]);
        self.write_author(header, output);
        write_varint(header.timestamp.wrapping_sub(self.previous_timestamp).cast_signed(), output);
        self.previous_timestamp = header.timestamp;
        for list in [&header.parents, &header.links] {
            write_varint(list.len(), output);
            for id in list {
                self.write_value(&id.0, output);
            }
        }
        write_kind_fields(&header.kind, &mut |bytes| output.extend_from_slice(bytes));
        write_varint(post.body().len(), output);
        output.extend_from_slice(post.body());
        output.extend_from_slice(&post.signature().0);
        self.values.push(post.id().0);
    }

    fn write_author(&mut self, header: &Header, output: &mut Vec<u8>) {
        let author @ Author { ids, .. } = Author::from_header(header);
        let distance = self.authors.find_distance(&author);
        write_varint(distance.unwrap_or(LITERAL), output);
        if distance.is_none() {
            output.push(ids.iter().rfold(0, |mask, id| mask << 1 | u8::from(id.is_some())));
            self.write_value(&author.key.0, output);
            for id in ids.iter().flatten() {
                self.write_value(&id.0, output);
            }
            self.authors.push(author);
        }
    }

    fn write_value(&mut self, value: &[u8; 32], output: &mut Vec<u8>) {
        let distance = self.values.find_distance(value);
        write_varint(distance.unwrap_or(LITERAL), output);
        if distance.is_none() {
            output.extend_from_slice(value);
            self.values.push(*value);
        }
    }
}

/// Writes LEB128, after zigzag encoding if `integer` is signed.
fn write_varint(integer: impl serde::Serialize, output: &mut Vec<u8>) {
    crate::append_serialized(&integer, output);
}
