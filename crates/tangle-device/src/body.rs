//! The encodings of the bodies of feed posts. Bodies never affect validity.
//!
//! The first byte names the layout and serves as its version: a changed layout gets a new tag.
//! Text fills the rest of the body, so a plain post has one byte of overhead.
//!
//! Only [`Body::Text`] goes into the `content` posts. Edits, deletions and hiding
//! go into `merge` posts, so that a reader counts and pages content posts, and finds
//! every change, from the post kinds alone (`journal/edits-and-names.md`).

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{ClearBody, PostId, Role};

const TAG_TEXT: u8 = 1;
const TAG_REPLY: u8 = 2;
const TAG_LEGACY_EDIT: u8 = 3;
const TAG_LEGACY_DELETION: u8 = 4;
const TAG_LEGACY_HIDING: u8 = 5;
const TAG_FEED_NAME: u8 = 6;
const TAG_EDIT: u8 = 7;

/// What a change does. The kinds of one value are ordered from the least restrictive to the most. Except for an edit,
/// the discriminant is the type of a [`ClearBody`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Edit = 1,
    Restore = 2,
    Delete = 3,
    Show = 4,
    Hide = 5,
    Remove = 6,
}

impl ChangeKind {
    const WITHOUT_TEXT: [Self; 5] = [Self::Restore, Self::Delete, Self::Show, Self::Hide, Self::Remove];

    pub fn get_value(self) -> ChangedValue {
        match self {
            Self::Edit => ChangedValue::Text,
            Self::Restore | Self::Delete => ChangedValue::Deletion,
            Self::Show | Self::Hide | Self::Remove => ChangedValue::Visibility,
        }
    }
}

/// One of a message's three independent values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangedValue {
    Text,
    Deletion,
    Visibility,
}

impl ChangedValue {
    pub const ALL: [Self; 3] = [Self::Text, Self::Deletion, Self::Visibility];

    pub fn get_required_role(self) -> Role {
        match self {
            Self::Text => Role::Writer,
            Self::Deletion => Role::Reader,
            Self::Visibility => Role::Admin,
        }
    }

    /// Returns the kind of change that returns the value to its state in a new message.
    pub fn get_initial_kind(self) -> ChangeKind {
        match self {
            Self::Text => ChangeKind::Edit,
            Self::Deletion => ChangeKind::Restore,
            Self::Visibility => ChangeKind::Show,
        }
    }
}

/// A decoded post body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    /// A message, in a `content` post.
    Text { text: String, reply_to: Option<PostId> },
    /// A change to the message `target`, in a `merge` post. Only an edit has a text.
    Change { kind: ChangeKind, target: PostId, text: String },
    /// An edit, deletion, hiding or showing as version 0.1 wrote it.
    LegacyChange { kind: ChangeKind, target: PostId, text: String },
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
        let (tag, id, flag, text) = match self {
            Self::Text { text, reply_to: None } => (TAG_TEXT, None, None, text.as_str()),
            Self::Text { text, reply_to } => (TAG_REPLY, *reply_to, None, text.as_str()),
            Self::Change { kind: ChangeKind::Edit, target, text } => (TAG_EDIT, Some(*target), None, text.as_str()),
            Self::Change { kind, target, .. } => {
                return ClearBody { body_type: *kind as u8, target: Some(*target), parts: None, data: &[] }.encode();
            }
            Self::LegacyChange { kind, target, text } => match kind.get_value() {
                ChangedValue::Text => (TAG_LEGACY_EDIT, Some(*target), None, text.as_str()),
                ChangedValue::Deletion => (TAG_LEGACY_DELETION, Some(*target), None, ""),
                ChangedValue::Visibility => (TAG_LEGACY_HIDING, Some(*target), Some(*kind != ChangeKind::Show), ""),
            },
            Self::FeedName { name } => (TAG_FEED_NAME, None, None, name.as_str()),
        };
        let mut bytes = Vec::with_capacity(2 + size_of::<PostId>() + text.len());
        bytes.push(tag);
        bytes.extend(flag.map(u8::from));
        if let Some(id) = id {
            bytes.extend_from_slice(&id.0);
        }
        bytes.extend_from_slice(text.as_bytes());
        bytes.into()
    }

    /// Returns `None` for an empty body, an unknown tag or a malformed body.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if let Some(body) = ClearBody::decode(bytes) {
            let kind = ChangeKind::WITHOUT_TEXT.into_iter().find(|kind| *kind as u8 == body.body_type)?;
            let change = Self::Change { kind, target: body.target?, text: String::new() };
            return (body.parts.is_none() && body.data.is_empty()).then_some(change);
        }
        let (&tag, rest) = bytes.split_first()?;
        let mut reader = FieldReader(rest);
        let body = match tag {
            TAG_TEXT => Self::Text { reply_to: None, text: reader.read_text()? },
            TAG_REPLY => Self::Text { reply_to: Some(reader.read_id()?), text: reader.read_text()? },
            TAG_EDIT => Self::Change { kind: ChangeKind::Edit, target: reader.read_id()?, text: reader.read_text()? },
            TAG_LEGACY_EDIT => {
                Self::LegacyChange { kind: ChangeKind::Edit, target: reader.read_id()?, text: reader.read_text()? }
            }
            TAG_LEGACY_DELETION => {
                Self::LegacyChange { kind: ChangeKind::Delete, target: reader.read_id()?, text: String::new() }
            }
            TAG_LEGACY_HIDING => {
                let kind = if reader.read_flag()? { ChangeKind::Hide } else { ChangeKind::Show };
                Self::LegacyChange { kind, target: reader.read_id()?, text: String::new() }
            }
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

    fn read_flag(&mut self) -> Option<bool> {
        match self.read_array()? {
            [0] => Some(false),
            [1] => Some(true),
            _ => None,
        }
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
        let cases: [(Body, &[&[u8]]); 8] = [
            (Body::from_text(text()), &[&[1], utf8]),
            (Body::Text { text: text(), reply_to: Some(ID) }, &[&[2], id, utf8]),
            (Body::LegacyChange { kind: ChangeKind::Edit, target: ID, text: text() }, &[&[3], id, utf8]),
            (Body::LegacyChange { kind: ChangeKind::Delete, target: ID, text: String::new() }, &[&[4], id]),
            (Body::LegacyChange { kind: ChangeKind::Hide, target: ID, text: String::new() }, &[&[5, 1], id]),
            (Body::Change { kind: ChangeKind::Edit, target: ID, text: text() }, &[&[7], id, utf8]),
            (Body::Change { kind: ChangeKind::Delete, target: ID, text: String::new() }, &[&[0x80, 3, 1], id, &[0]]),
            (Body::FeedName { name: text() }, &[&[6], utf8]),
        ];
        for (body, expected_parts) in cases {
            assert_eq!(body.encode(), expected_parts.concat());
            assert_eq!(Body::decode(&body.encode()), Some(body));
        }
    }

    #[test]
    fn unknown_and_malformed_bodies_decode_to_none() {
        let deletion_with_trailer = [&[TAG_LEGACY_DELETION][..], &ID.0, b"x"].concat();
        let hiding_with_bad_flag = [&[TAG_LEGACY_HIDING, 2][..], &ID.0].concat();
        for bytes in [
            &[][..],
            &[200, b'a'],
            &[TAG_TEXT, 0xff],
            &[TAG_REPLY, 1, 2],
            &deletion_with_trailer,
            &hiding_with_bad_flag,
        ] {
            assert_eq!(Body::decode(bytes), None, "{bytes:?}");
        }
    }
}
