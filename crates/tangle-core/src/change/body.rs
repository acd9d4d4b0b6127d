//! What the body of a change says. Relays read it too.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encryption::get_epoch_reference;
use crate::{ClearBody, ExtraParts, FormatError, PostId, PostParts, Role};

const LEGACY_EDIT_TAG: u8 = 3;
const LEGACY_DELETION_TAG: u8 = 4;
const LEGACY_HIDING_TAG: u8 = 5;

/// What a change does. The kinds of one value are ordered from the least restrictive to the most. The
/// discriminant is the type of a [`ClearBody`].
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
    const ALL: [Self; 6] = [Self::Edit, Self::Restore, Self::Delete, Self::Show, Self::Hide, Self::Remove];

    /// Tells whether a message is erased while this kind of change is in effect.
    pub fn is_erasing(self) -> bool {
        matches!(self, Self::Delete | Self::Remove)
    }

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

/// The body of a `merge` post that changes the message `target`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangeBody<'a> {
    pub kind: ChangeKind,
    pub target: PostId,
    /// Present if version 0.1 wrote the body, and empty except for an edit. A later edit has its text in its common part.
    pub legacy_text: Option<&'a str>,
}

impl<'a> ChangeBody<'a> {
    /// Returns `None` for any other body, and for a malformed one.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (kind, fields) = match bytes {
            [LEGACY_EDIT_TAG, fields @ ..] => (ChangeKind::Edit, fields),
            [LEGACY_DELETION_TAG, fields @ ..] => (ChangeKind::Delete, fields),
            [LEGACY_HIDING_TAG, 0, fields @ ..] => (ChangeKind::Show, fields),
            [LEGACY_HIDING_TAG, 1, fields @ ..] => (ChangeKind::Hide, fields),
            _ => return Self::from_clear_body(ClearBody::decode(bytes)?),
        };
        let (target, text) = fields.split_first_chunk()?;
        let text = str::from_utf8(text).ok().filter(|text| kind == ChangeKind::Edit || text.is_empty())?;
        Some(Self { kind, target: PostId(*target), legacy_text: Some(text) })
    }

    fn from_clear_body(body: ClearBody) -> Option<Self> {
        let kind = ChangeKind::ALL.into_iter().find(|kind| *kind as u8 == body.body_type)?;
        let is_well_formed = match body.parts {
            Some(parts) => kind == ChangeKind::Edit && parts.extra_count == 0,
            None => kind != ChangeKind::Edit && body.data.is_empty(),
        };
        is_well_formed.then_some(Self { kind, target: body.target?, legacy_text: None })
    }

    /// Returns the body of a change without text, or of one of version 0.1, which had no restore and no removal.
    pub fn encode(&self) -> Bytes {
        let Some(text) = self.legacy_text else {
            return ClearBody { body_type: self.kind as u8, target: Some(self.target), parts: None, data: &[] }
                .encode();
        };
        let prefix = match self.kind.get_value() {
            ChangedValue::Text => &[LEGACY_EDIT_TAG][..],
            ChangedValue::Deletion => &[LEGACY_DELETION_TAG],
            ChangedValue::Visibility => &[LEGACY_HIDING_TAG, u8::from(self.kind != ChangeKind::Show)],
        };
        [prefix, &self.target.0, text.as_bytes()].concat().into()
    }
}

/// Returns the body and the parts of an edit that gives the message `target` the body `content`.
pub fn encode_edit(target: PostId, content: Bytes) -> Result<(Bytes, PostParts), FormatError> {
    let data = get_epoch_reference(&content).to_vec();
    let parts = PostParts::build(content, ExtraParts::None)?;
    let body =
        ClearBody { body_type: ChangeKind::Edit as u8, target: Some(target), parts: Some(parts.root), data: &data };
    Ok((body.encode(), parts))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET: PostId = PostId([7; 32]);

    #[test]
    fn every_layout_has_pinned_bytes() {
        let id = &TARGET.0[..];
        let cases: [(_, _, &[&[u8]]); 4] = [
            (ChangeKind::Edit, Some("吴\r\n"), &[&[3], id, "吴\r\n".as_bytes()]),
            (ChangeKind::Delete, Some(""), &[&[4], id]),
            (ChangeKind::Hide, Some(""), &[&[5, 1], id]),
            (ChangeKind::Delete, None, &[&[0x80, 3, 1], id, &[0]]),
        ];
        for (kind, legacy_text, expected_fields) in cases {
            let body = ChangeBody { kind, target: TARGET, legacy_text };
            assert_eq!(body.encode(), expected_fields.concat());
            assert_eq!(ChangeBody::decode(&body.encode()), Some(body));
            assert_eq!(crate::PostBody::from(body.encode()).is_detachable(true), kind == ChangeKind::Edit);
        }
        let (edit, parts) = encode_edit(TARGET, "text".into()).unwrap();
        assert_eq!(edit, [&[0x80, 1, 1], id, &[1, 4, 0, 0, 0], &parts.root.hash].concat());
        assert_eq!(
            ChangeBody::decode(&edit),
            Some(ChangeBody { kind: ChangeKind::Edit, target: TARGET, legacy_text: None })
        );
    }

    #[test]
    fn malformed_bodies_decode_to_none() {
        let deletion_with_trailer = [&[LEGACY_DELETION_TAG][..], &TARGET.0, b"x"].concat();
        let hiding_with_bad_flag = [&[LEGACY_HIDING_TAG, 2][..], &TARGET.0].concat();
        let edit_without_parts =
            ChangeBody { kind: ChangeKind::Edit, target: TARGET, legacy_text: None }.encode().into();
        for bytes in [deletion_with_trailer, hiding_with_bad_flag, edit_without_parts] {
            assert_eq!(ChangeBody::decode(&bytes), None, "{bytes:?}");
        }
    }
}
