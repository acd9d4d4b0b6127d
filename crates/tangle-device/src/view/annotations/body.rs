//! The bodies of annotations. `docs/specification/annotations.md` specifies them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, PostId};

use super::sealed::SealedValue;
use crate::node::values::encode_record;

/// The post with a feed's name starts with a random salt, so one byte would not tell the two apart.
const PREFIX: &[u8] = b"\x09note";

/// It is stored and sent by its index, so new variants go last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Annotation {
    /// A message's ID and a reason, sealed to the feed's admins.
    Report(SealedValue),
    /// Closes the annotation with this ID.
    Dismissal(PostId),
    /// A request to one member, who alone can open it.
    Request(SealedValue),
    /// In the feed list. It has the person's name while they are blocked.
    Block {
        identity: IdentityId,
        name: Option<String>,
    },
    /// In the feed list: the Web Push subscription of the signing key.
    Subscription(Option<tangle_core::push::Subscription>),
    Reaction {
        target: PostId,
        emoji: String,
        is_set: bool,
    },
    /// This variant and the next two count only from an admin's device.
    Pin {
        target: PostId,
        is_set: bool,
    },
    Name(String),
    Description(String),
}

impl Annotation {
    pub fn encode(&self) -> Bytes {
        [PREFIX, &encode_record(self)].concat().into()
    }

    /// Returns `None` for any other body, and for a variant of a later release.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(PREFIX)?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_variant_has_pinned_bytes() {
        let id = PostId([7; 32]);
        let sealed = SealedValue { envelopes: vec![(Some([1; 4]), "e".into())], ciphertext: "c".into() };
        let cases: &[(Annotation, &[&[u8]])] = &[
            (Annotation::Report(sealed.clone()), &[&[0, 1, 1], &[1; 4], b"\x01e\x01c"]),
            (Annotation::Dismissal(id), &[&[1], &id.0]),
            (Annotation::Request(sealed), &[&[2, 1, 1], &[1; 4], b"\x01e\x01c"]),
            (Annotation::Block { identity: id, name: Some("n".into()) }, &[&[3], &id.0, b"\x01\x01n"]),
            (Annotation::Subscription(None), &[&[4, 0]]),
            (
                Annotation::Reaction { target: id, emoji: "👍".into(), is_set: true },
                &[&[5], &id.0, &[4], "👍".as_bytes(), &[1]],
            ),
            (Annotation::Pin { target: id, is_set: false }, &[&[6], &id.0, &[0]]),
            (Annotation::Name("n".into()), &[b"\x07\x01n"]),
            (Annotation::Description("d".into()), &[b"\x08\x01d"]),
        ];
        for (annotation, fields) in cases {
            assert_eq!(annotation.encode(), [PREFIX, &fields.concat()].concat());
            assert_eq!(Annotation::decode(&annotation.encode()).as_ref(), Some(annotation));
        }
        assert_eq!(Annotation::decode(b"\x09note\x7f"), None);
    }
}
