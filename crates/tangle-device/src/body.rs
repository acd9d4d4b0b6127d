//! The encodings of the bodies of feed posts. Bodies never affect validity.
//!
//! The first byte names the layout and serves as its version: a changed layout gets a new tag.
//! Text fills the rest of the body, so a plain post has one byte of overhead.
//!
//! Only [`Body::Text`] goes into the `content` posts. A [`ChangeBody`](tangle_core::ChangeBody)
//! goes into `merge` posts, so that a reader counts and pages content posts, and finds
//! every change, from the post kinds alone (`journal/edits-and-names.md`).

use bytes::Bytes;
use tangle_core::PostId;
pub use tangle_core::{ChangeKind, ChangedValue};

const TAG_TEXT: u8 = 1;
const TAG_REPLY: u8 = 2;
const TAG_FEED_NAME: u8 = 6;

/// A decoded post body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    /// A message, in a `content` post.
    Text { text: String, reply_to: Option<PostId> },
    /// A feed's name, in its `feed_root`.
    FeedName { name: String },
}

impl Body {
    /// Returns a message that is not a reply.
    pub fn from_text(text: impl Into<String>) -> Self {
        Self::Text { text: text.into(), reply_to: None }
    }

    /// Returns the bytes to sign.
    pub fn encode(&self) -> Bytes {
        let (tag, id, text) = match self {
            Self::Text { text, reply_to: None } => (TAG_TEXT, None, text.as_str()),
            Self::Text { text, reply_to } => (TAG_REPLY, *reply_to, text.as_str()),
            Self::FeedName { name } => (TAG_FEED_NAME, None, name.as_str()),
        };
        let mut bytes = Vec::with_capacity(2 + size_of::<PostId>() + text.len());
        bytes.push(tag);
        if let Some(id) = id {
            bytes.extend_from_slice(&id.0);
        }
        bytes.extend_from_slice(text.as_bytes());
        bytes.into()
    }

    /// Returns `None` for an empty body, an unknown tag or a malformed body.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (&tag, rest) = bytes.split_first()?;
        let mut reader = FieldReader(rest);
        let body = match tag {
            TAG_TEXT => Self::Text { reply_to: None, text: reader.read_text()? },
            TAG_REPLY => Self::Text { reply_to: Some(reader.read_id()?), text: reader.read_text()? },
            TAG_FEED_NAME => Self::FeedName { name: reader.read_text()? },
            _ => return None,
        };
        reader.0.is_empty().then_some(body)
    }
}

/// Returns the body of a `feed_root`.
pub fn encode_feed_name(name: &str) -> Bytes {
    Body::FeedName { name: name.to_owned() }.encode()
}

/// Returns the name in the body of a `feed_root`.
pub fn decode_feed_name(body: &[u8]) -> Option<String> {
    match Body::decode(body)? {
        Body::FeedName { name } => Some(name),
        _ => None,
    }
}

/// The unread remainder of a body.
struct FieldReader<'a>(&'a [u8]);

impl FieldReader<'_> {
    fn read_array<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        let (array, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*array)
    }

    fn read_id(&mut self) -> Option<PostId> {
        self.read_array().map(PostId)
    }

    fn read_text(&mut self) -> Option<String> {
        str::from_utf8(std::mem::take(&mut self.0)).ok().map(str::to_owned)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: PostId = PostId([7; 32]);

    #[test]
    fn every_layout_has_pinned_bytes() {
        let text = || "吴\r\n".to_owned();
        let id = &ID.0[..];
        let utf8 = "吴\r\n".as_bytes();
        let cases: [(Body, &[&[u8]]); 3] = [
            (Body::from_text(text()), &[&[1], utf8]),
            (Body::Text { text: text(), reply_to: Some(ID) }, &[&[2], id, utf8]),
            (Body::FeedName { name: text() }, &[&[6], utf8]),
        ];
        for (body, expected_parts) in cases {
            assert_eq!(body.encode(), expected_parts.concat());
            assert_eq!(Body::decode(&body.encode()), Some(body));
        }
    }

    #[test]
    fn unknown_and_malformed_bodies_decode_to_none() {
        for bytes in [&[][..], &[200, b'a'], &[TAG_TEXT, 0xff], &[TAG_REPLY, 1, 2]] {
            assert_eq!(Body::decode(bytes), None, "{bytes:?}");
        }
    }
}
