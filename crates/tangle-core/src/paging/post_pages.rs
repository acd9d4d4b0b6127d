//! The pages of whole control posts. They are half of a feed's pages, and repeat what the owner's log has.
//!
//! Such a page is a post stream, or else it has **references**: the log indexes of its posts. A source that asked for
//! references resolves them, and returns a page with a separate stream for each post.

use bytes::Bytes;

use super::{PageKey, RowCodec};
use crate::serialize::take_value;
use crate::{PostDecoder, PostEncoder, VerifiedPost, append_serialized, decode_posts};

pub(crate) const POST_TABLE: u8 = 11;
/// No post stream starts with these.
const REFERENCES_TAG: u8 = 0xfe;
const RESOLVED_TAG: u8 = 0xfd;
/// References at most this far apart probably need one read of the log. A page gets references only if it needs few.
const MAX_GROUP_GAP: u32 = 16;
const MAX_GROUP_COUNT: usize = 2;

/// The ascending log indexes of a page's posts.
pub struct PostReferences(Vec<u32>);

impl PostReferences {
    /// Returns the page for `indexes`, or `None` if it must have the posts themselves.
    pub(crate) fn encode_page(indexes: Vec<u32>, logged_count: u32) -> Option<Vec<u8>> {
        let references = Some(Self(indexes)).filter(|Self(indexes)| indexes.is_sorted())?;
        let is_usable = *references.0.last()? < logged_count && references.iterate_groups().count() <= MAX_GROUP_COUNT;
        is_usable.then(|| postcard::to_stdvec(&(REFERENCES_TAG, references.0)).expect("writing to a Vec cannot fail"))
    }

    /// Returns `None` for any other page.
    pub fn decode_page(key: PageKey, page: &[u8]) -> Option<Self> {
        let indexes = page.strip_prefix(&[REFERENCES_TAG]).filter(|_| key.table == POST_TABLE)?;
        postcard::from_bytes(indexes).ok().map(Self)
    }

    /// Yields the indexes in groups of near ones.
    pub fn iterate_groups(&self) -> impl Iterator<Item = &[u32]> {
        self.0.chunk_by(|left, right| right.abs_diff(*left) <= MAX_GROUP_GAP)
    }

    /// Appends the self-contained `stream` of the next referenced post to a resolved `page`, which starts empty.
    pub fn append_post(page: &mut Vec<u8>, stream: &[u8]) {
        if page.is_empty() {
            page.push(RESOLVED_TAG);
        }
        append_serialized(&stream.len(), page);
        page.extend_from_slice(stream);
    }
}

impl RowCodec for VerifiedPost {
    fn encode_rows(rows: &[Self], output: &mut Vec<u8>) {
        let mut encoder = PostEncoder::new();
        output.reserve(rows.iter().map(super::Row::estimate_heap_bytes).sum());
        rows.iter().for_each(|post| encoder.encode(post, output));
    }

    fn decode_rows(bytes: Bytes) -> Option<Vec<Self>> {
        let Some(mut input) = bytes.strip_prefix(&[RESOLVED_TAG]) else {
            return Some(decode_posts(bytes).ok()?.into_iter().map(Self::from_trusted_storage).collect());
        };
        let (mut decoder, mut posts) =
            (PostDecoder::new(), Vec::with_capacity(<Self as super::Row>::PAGE_ROW_COUNT as usize));
        while !input.is_empty() {
            decoder.reset();
            // A body would otherwise keep the whole page allocated.
            decoder.decode_into(&Bytes::copy_from_slice(take_value(&mut input)?), &mut posts).ok()?;
        }
        Some(posts.into_iter().map(Self::from_trusted_storage).collect())
    }
}
