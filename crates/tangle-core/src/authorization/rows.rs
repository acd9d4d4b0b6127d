//! The rows of an [`Authority`](super::Authority)'s tables. The order of their fields is part of the page format.

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::ControlSet;
use crate::paging::{Row, RowCodec, get_allocated_bytes};
use crate::serialize::take_value;
use crate::{IdPrefix, IdentityId, KeyLevel, Post, PostId, PublicKey, Role, TangleId, VerifiedPost, append_serialized};

/// The absence of a control, grant or log index.
pub(crate) const NONE: u32 = u32::MAX;

/// Returns `None` for [`NONE`].
pub(crate) fn get_present(index: u32) -> Option<u32> {
    (index != NONE).then_some(index)
}

/// Stores an index plus 1, so that [`NONE`] takes one byte.
mod optional_index {
    use std::cell::Cell;

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub trait Indexes: Serialize + for<'de> Deserialize<'de> {
        fn map_indexes(&self, convert: impl Fn(u32) -> u32) -> Self;
    }

    impl Indexes for u32 {
        fn map_indexes(&self, convert: impl Fn(u32) -> u32) -> Self {
            convert(*self)
        }
    }

    impl Indexes for Cell<u32> {
        fn map_indexes(&self, convert: impl Fn(u32) -> u32) -> Self {
            convert(self.get()).into()
        }
    }

    impl Indexes for [u32; 2] {
        fn map_indexes(&self, convert: impl Fn(u32) -> u32) -> Self {
            self.map(convert)
        }
    }

    pub fn serialize<S: Serializer>(indexes: &impl Indexes, serializer: S) -> Result<S::Ok, S::Error> {
        indexes.map_indexes(|index| index.wrapping_add(1)).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: Indexes>(deserializer: D) -> Result<T, D::Error> {
        Ok(T::deserialize(deserializer)?.map_indexes(|index| index.wrapping_sub(1)))
    }
}

/// The grant indexes of a post's `key_proof` and `role_proof`, or [`NONE`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Proofs {
    #[serde(with = "optional_index")]
    pub key_grant: u32,
    #[serde(with = "optional_index")]
    pub role_grant: u32,
}

impl Proofs {
    pub const ABSENT: Self = Self { key_grant: NONE, role_grant: NONE };
}

/// A valid control post.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Control {
    pub id: PostId,
    /// The control posts in the causal past, and the post itself.
    pub history: ControlSet,
    /// [`NONE`] for an identity post that no valid post of the feed links yet.
    pub log_index: u32,
    pub proofs: Proofs,
    /// The control index of an identity post's root; [`NONE`] for a feed post.
    #[serde(with = "optional_index")]
    pub identity_root: u32,
    /// An identity's posts in the log form a ring. This is the one before, and for the root the last.
    pub previous_identity_post: u32,
    /// The post's first grant, or [`NONE`].
    #[serde(with = "optional_index")]
    pub(super) first_grant: u32,
    /// In a `revoke`, the rank of `kept_role`; otherwise 0.
    pub(super) kept_rank: u8,
}

impl Control {
    pub fn is_identity_post(&self) -> bool {
        self.identity_root != NONE
    }
}

impl Row for Control {
    const PAGE_ROW_COUNT: u32 = 32;
}

/// The revocations below control index `examined_count` that cancel a grant.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Cancellers {
    pub revocations: ControlSet,
    #[serde(with = "optional_index")]
    pub examined_count: u32,
}

/// What one control post gives to one subject.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub control: u32,
    pub subject: u32,
    /// The grant that this one was issued under; [`NONE`] for a root's grant.
    #[serde(with = "optional_index")]
    pub proof: u32,
    /// The discriminant of the [`KeyLevel`] or [`Role`].
    pub rank: u8,
    /// The number of grants in the proof chain, without the root's.
    pub(super) depth: u8,
    pub is_key: bool,
    /// For a key: the chains of its posts in the graph's own tangle and of its linked posts, or [`NONE`].
    #[serde(with = "optional_index")]
    pub chain_indexes: [u32; 2],
    /// For a key: the role grant that its last post used. It saves a lookup.
    #[serde(with = "optional_index")]
    pub(super) recent_role_grant: Cell<u32>,
    pub(super) cancellers: Cell<Cancellers>,
}

impl Grant {
    pub fn get_level(&self) -> KeyLevel {
        [KeyLevel::App, KeyLevel::Standard, KeyLevel::Manage, KeyLevel::Recovery][usize::from(self.rank) - 1]
    }

    pub fn get_role(&self) -> Role {
        [Role::Reader, Role::Writer, Role::Admin, Role::Owner][usize::from(self.rank) - 1]
    }
}

impl Row for Grant {
    const PAGE_ROW_COUNT: u32 = 32;
}

/// A key of an identity log, or an identity in a feed. All lists are ascending.
#[derive(Clone)]
pub(crate) struct Subject {
    pub(super) name: (TangleId, [u8; 32]),
    pub grants: SmallVec<[u32; 4]>,
    details: Option<Box<SubjectDetails>>,
}

/// What most subjects have nothing of.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SubjectDetails {
    /// The grants that a revoker could lack seniority over.
    pub(super) admin_grants: Vec<u32>,
    /// The control indexes of the `revoke_key` or `revoke` posts that name the subject.
    pub revocations: Vec<u32>,
    /// The control indexes of the identity's `key_notice` posts.
    pub notices: Vec<u32>,
    /// A sparse bitmap, keyed by (one of `grants`, control index / 64), of the `grant` posts whose past
    /// cancels that role grant. See `list_shielded_grants`.
    pub(super) shielded_grants: BTreeMap<(u32, u32), u64>,
}

impl Subject {
    pub(super) fn new(tangle: &TangleId, name: &[u8; 32]) -> Self {
        Self { name: (*tangle, *name), grants: SmallVec::new(), details: None }
    }

    pub fn get_details(&self) -> &SubjectDetails {
        static EMPTY: SubjectDetails = SubjectDetails {
            admin_grants: Vec::new(),
            revocations: Vec::new(),
            notices: Vec::new(),
            shielded_grants: BTreeMap::new(),
        };
        self.details.as_deref().unwrap_or(&EMPTY)
    }

    pub(super) fn get_details_mut(&mut self) -> &mut SubjectDetails {
        self.details.get_or_insert_default()
    }

    /// A writer chooses `name` freely, so its own first bytes would not do.
    pub(super) fn hash_name(tangle: &TangleId, name: &[u8; 32]) -> IdPrefix {
        PostId(blake3::hash([tangle.0, *name].as_flattened()).into()).get_prefix()
    }

    pub fn get_tangle(&self) -> TangleId {
        self.name.0
    }

    pub fn get_key(&self) -> PublicKey {
        PublicKey(self.name.1)
    }

    pub fn get_identity(&self) -> IdentityId {
        PostId(self.name.1)
    }
}

/// The two halves of a name each have a byte: 0 before the 32 bytes themselves, or else the position of an equal
/// value among the last ones of the page. An identity is the tangle of all of its keys, and the name of a member.
impl RowCodec for Subject {
    fn encode_rows(rows: &[Self], output: &mut Vec<u8>) {
        let mut values = Vec::with_capacity(2 * rows.len());
        for Self { name, grants, details } in rows {
            for value in [&name.0.0, &name.1] {
                let position = values.iter().rev().position(|other| *other == value);
                output.push(position.map_or(0, |position| position as u8 + 1));
                if position.is_none() {
                    output.extend_from_slice(value);
                    values.push(value);
                }
            }
            append_serialized(&(grants, details), output);
        }
    }

    fn decode_rows(bytes: Bytes) -> Option<Vec<Self>> {
        let (mut rows, input) = (Vec::with_capacity(Self::PAGE_ROW_COUNT as usize), &mut &bytes[..]);
        let mut values: Vec<[u8; 32]> = Vec::with_capacity(2 * rows.capacity());
        let mut take_half = |input: &mut &[u8]| match *input.split_off_first()? {
            0 => Some(*values.push_mut(*input.split_off(..32)?.first_chunk()?)),
            position => values.iter().nth_back(usize::from(position) - 1).copied(),
        };
        while !input.is_empty() {
            let (name, (grants, details)) = ((PostId(take_half(input)?), take_half(input)?), take_value(input)?);
            rows.push(Self { name, grants, details });
        }
        Some(rows)
    }
}

impl Row for Subject {
    const PAGE_ROW_COUNT: u32 = 16;

    fn estimate_heap_bytes(&self) -> usize {
        let detail_bytes = self.details.as_ref().map_or(0, |details| {
            let lists = [&details.admin_grants, &details.revocations, &details.notices];
            size_of::<SubjectDetails>()
                + lists.into_iter().map(get_allocated_bytes).sum::<usize>()
                + details.shielded_grants.len() * 2 * size_of::<((u32, u32), u64)>()
        });
        detail_bytes + if self.grants.spilled() { self.grants.capacity() * size_of::<u32>() } else { 0 }
    }
}

impl Row for VerifiedPost {
    const PAGE_ROW_COUNT: u32 = 8;

    fn estimate_heap_bytes(&self) -> usize {
        estimate_post_bytes(self)
    }
}

/// Returns about the memory that a detached post occupies.
pub(crate) fn estimate_post_bytes(post: &Post) -> usize {
    /// The shared allocation with the ID, signature and header, and the allocator's overhead.
    const FIXED_BYTES: usize = 512;
    let header = post.header();
    let subject_count =
        header.count_list_entries() + header.format_2.as_deref().map_or(0, size_of_val) / size_of::<PostId>();
    FIXED_BYTES + (header.parents.len() + header.links.len() + subject_count) * size_of::<PostId>() + post.body().len()
}
