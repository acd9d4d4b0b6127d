//! The header fields that post format 2 adds. `docs/specification/format.md` specifies their bytes.

use serde::{Deserialize, Serialize};

use super::Kind;
use crate::{IdentityId, PostId, TangleId};

/// The first era that an honest device whose clock reads 0 does not follow.
const BASE_ERA_LIMIT: u64 = 1 << 32;
/// An order whose time is further ahead of the clock makes the next post start an era.
const MAX_LEAD_MS: u64 = 24 * 3600 * 1000;

/// The version of a post's bytes and validity rules. All posts of a feed have that of its root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub enum PostFormat {
    #[default]
    V1 = 1,
    V2 = 2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the post format must be 1 or 2, not {0}")]
pub struct UnknownFormat(pub u8);

impl TryFrom<u8> for PostFormat {
    type Error = UnknownFormat;

    fn try_from(version: u8) -> Result<Self, UnknownFormat> {
        [Self::V1, Self::V2].into_iter().find(|format| *format as u8 == version).ok_or(UnknownFormat(version))
    }
}

impl From<PostFormat> for u8 {
    fn from(format: PostFormat) -> Self {
        format as Self
    }
}

/// The signed display position of a feed post.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Order {
    pub era: u64,
    pub time: u64,
}

impl Order {
    /// Returns the greatest order that a device follows when its clock reads `clock_ms`.
    pub fn compute_horizon(clock_ms: u64) -> Self {
        Self { era: BASE_ERA_LIMIT.saturating_add(clock_ms).min(u64::MAX - 1), time: u64::MAX }
    }

    /// Returns the order of a post that follows `greatest`, which is at most the horizon.
    pub fn compute_next(greatest: Option<Self>, clock_ms: u64) -> Self {
        let Self { era, time } =
            greatest.map_or(Self::default(), |order| Self::from(u128::from(order).saturating_add(1)));
        match time > clock_ms.saturating_add(MAX_LEAD_MS) {
            true => Self { era: era.saturating_add(1), time: clock_ms },
            false => Self { era, time: time.max(clock_ms) },
        }
    }
}

impl From<u128> for Order {
    fn from(number: u128) -> Self {
        Self { era: (number >> 64) as u64, time: number as u64 }
    }
}

impl From<Order> for u128 {
    fn from(order: Order) -> Self {
        Self::from(order.era) << 64 | Self::from(order.time)
    }
}

/// The posts of one key's chain from `first_sequence` up to the post `head`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub head: PostId,
    pub first_sequence: u32,
}

/// The posts that a `revoke`, `key_notice` or `control_merge` has seen, although they are not its ancestors.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SeenLists {
    /// Whether the lists of the first parent count too.
    pub has_adopted: bool,
    /// Control posts.
    pub kept: Vec<PostId>,
    pub spans: Vec<Span>,
}

/// The references of a `content` or `merge` post. No verdict reads any but `has_target`. The store persists this type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentReferences {
    /// The position among the key's `content` and `merge` posts in the feed, from 1.
    pub sequence: u32,
    /// The post at `sequence - 1`.
    pub previous: Option<PostId>,
    /// Present if [`Self::has_skip_field`]. See [`Self::get_skip`].
    pub skip: Option<PostId>,
    /// The announcement of the epoch that encrypts the body or the parts.
    pub epoch: Option<PostId>,
    /// Whether the first parent is the post that this `merge` is about.
    pub has_target: bool,
}

impl ContentReferences {
    /// Those of a key's first post, without an epoch or a target.
    pub const FIRST: Self = Self { sequence: 1, previous: None, skip: None, epoch: None, has_target: false };

    /// Returns the sequence of the post that the one at `sequence` skips to, or 0 if there is none.
    pub fn get_skip_sequence(sequence: u32) -> u32 {
        sequence & sequence.wrapping_sub(1)
    }

    /// Tells whether the post at `sequence` skips to a post other than its predecessor.
    pub fn has_skip_field(sequence: u32) -> bool {
        sequence.is_multiple_of(2) && Self::get_skip_sequence(sequence) != 0
    }

    /// Returns the post at [`Self::get_skip_sequence`].
    pub fn get_skip(&self) -> Option<PostId> {
        if self.sequence.is_multiple_of(2) { self.skip } else { self.previous }
    }
}

/// What format 2 adds to a header. A field that the post's kind lacks has its default.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Format2Fields {
    /// In every feed post.
    pub order: Order,
    /// In a `feed_root`: the feed that it was converted from.
    pub predecessor: Option<TangleId>,
    /// In the owner's `grant` of `admin`: further identities with seniority over it.
    pub seniors: Vec<IdentityId>,
    /// In every `revoke`: a value that the copies of one removal share.
    pub operation: Option<[u8; 32]>,
    pub seen: SeenLists,
    /// In every `content` and `merge` post.
    pub references: Option<ContentReferences>,
}

/// The [`Format2Fields`] of a `content` or `merge` post. The store persists this type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentExtension {
    pub order: Order,
    pub references: ContentReferences,
}

impl From<ContentExtension> for Box<Format2Fields> {
    fn from(ContentExtension { order, references }: ContentExtension) -> Self {
        Self::new(Format2Fields { order, references: Some(references), ..Format2Fields::default() })
    }
}

/// One value of [`Format2Fields::write_kind_fields`].
pub(crate) enum Field<'a> {
    Bytes(&'a [u8]),
    /// An ID that a stream may replace with a back-reference.
    Reference(&'a PostId),
}

impl Format2Fields {
    pub fn get_content_extension(&self) -> Option<ContentExtension> {
        Some(ContentExtension { order: self.order, references: self.references? })
    }

    /// Writes the fields that follow those of format 1. The canonical header and the stream codec share this layout.
    pub(crate) fn write_kind_fields(&self, kind: &Kind, write: &mut impl FnMut(Field)) {
        let write_bytes = &mut |bytes: &[u8]| write(Field::Bytes(bytes));
        match kind {
            Kind::FeedRoot { .. } => {
                write_bytes(&[u8::from(self.predecessor.is_some())]);
                self.predecessor.iter().for_each(|feed| write_bytes(&feed.0));
            }
            Kind::Grant { .. } => super::header::write_list(&self.seniors, write_bytes),
            _ if kind.has_seen_lists() => {
                self.operation.iter().for_each(|operation| write_bytes(operation));
                write_bytes(&[u8::from(self.seen.has_adopted)]);
                super::header::write_list(&self.seen.kept, write_bytes);
                write_bytes(&(self.seen.spans.len() as u16).to_le_bytes());
                for span in &self.seen.spans {
                    write_bytes(&span.head.0);
                    write_bytes(&span.first_sequence.to_le_bytes());
                }
            }
            _ => self.references.iter().for_each(|references| references.write_fields(kind, write)),
        }
    }
}

impl ContentReferences {
    pub(crate) fn write_fields(&self, kind: &Kind, write: &mut impl FnMut(Field)) {
        write(Field::Bytes(&self.sequence.to_le_bytes()));
        self.previous.iter().chain(&self.skip).for_each(|id| write(Field::Reference(id)));
        write(Field::Bytes(&[u8::from(self.epoch.is_some())]));
        self.epoch.iter().for_each(|id| write(Field::Reference(id)));
        if *kind == Kind::Merge {
            write(Field::Bytes(&[u8::from(self.has_target)]));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLOCK_MS: u64 = 1_800_000_000_000;

    #[test]
    fn next_order_follows_any_order_within_the_horizon() {
        let horizon = Order::compute_horizon(CLOCK_MS);
        let cases = [
            (Order { era: 0, time: 5 }, Order { era: 0, time: CLOCK_MS }),
            (Order { era: 3, time: CLOCK_MS + 9 }, Order { era: 3, time: CLOCK_MS + 10 }),
            (Order { era: 3, time: CLOCK_MS + MAX_LEAD_MS }, Order { era: 4, time: CLOCK_MS }),
            (horizon, Order { era: horizon.era + 1, time: CLOCK_MS }),
        ];
        for (greatest, expected) in cases {
            assert_eq!(Order::compute_next(Some(greatest), CLOCK_MS), expected);
        }
        let last_horizon = Order::compute_horizon(u64::MAX);
        assert!(Order::compute_next(Some(last_horizon), u64::MAX) > last_horizon);
    }
}
