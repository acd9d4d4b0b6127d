//! The post header, its canonical encoding and the ID derived from it.

use smallvec::SmallVec;

use super::{ContentReferences, Field, Format2Fields, Kind, Order, PostBody, PostFormat};
use crate::{IdentityId, PostId, PublicKey, TangleId};

const MAGIC: &[u8; 6] = b"tangle";

/// Holds the canonical header of a post with up to 8 parents and links without allocating.
type HeaderBuffer = SmallVec<[u8; 512]>;

/// Every field of a post except its body and signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// `None` in a root, whose own ID names the tangle.
    pub tangle: Option<TangleId>,
    /// The author. `None` in an `identity_root`, whose own ID names the identity.
    pub identity: Option<IdentityId>,
    pub key: PublicKey,
    /// The claimed time, in milliseconds since the Unix epoch.
    pub timestamp: u64,
    pub parents: Vec<PostId>,
    pub links: Vec<PostId>,
    pub key_proof: Option<PostId>,
    pub role_proof: Option<PostId>,
    pub kind: Kind,
    /// `None` in format 1.
    pub format_2: Option<Box<Format2Fields>>,
}

impl Header {
    pub fn format(&self) -> PostFormat {
        if self.format_2.is_some() { PostFormat::V2 } else { PostFormat::V1 }
    }

    /// Returns the signed order of a feed post of format 2.
    pub fn get_order(&self) -> Option<Order> {
        self.format_2.as_ref().filter(|_| !self.kind.is_in_identity_log()).map(|fields| fields.order)
    }

    /// Returns those of a `content` or `merge` post of format 2.
    pub fn get_references(&self) -> Option<&ContentReferences> {
        self.format_2.as_ref()?.references.as_ref()
    }

    /// Returns the announcement of the epoch that an encrypted body of this post names with `position`.
    pub fn get_epoch(&self, position: usize) -> Option<&PostId> {
        if self.format_2.is_some() { self.get_references()?.epoch.as_ref() } else { self.parents.get(position) }
    }

    /// Returns the number of entries in the lists other than `parents` and `links`.
    pub fn count_list_entries(&self) -> usize {
        let count_entries =
            |fields: &Format2Fields| fields.seniors.len() + fields.seen.kept.len() + fields.seen.spans.len();
        self.kind.get_subject_count() + self.format_2.as_deref().map_or(0, count_entries)
    }

    /// Returns the bytes that the ID hashes. The header must have passed `check_shape`, which
    /// makes the kind determine the optional fields and keeps every length within its integer.
    pub(super) fn encode_canonical(&self, body: &PostBody) -> HeaderBuffer {
        let mut output = HeaderBuffer::new();
        let write = &mut |bytes: &[u8]| output.extend_from_slice(bytes);
        write(MAGIC);
        write(&[self.format() as u8, self.kind.tag()]);
        write(&self.key.0);
        write(&self.timestamp.to_le_bytes());
        if let Some(Order { era, time }) = self.get_order() {
            write(&era.to_le_bytes());
            write(&time.to_le_bytes());
        }
        let optional_fields = [&self.tangle, &self.identity, &self.key_proof, &self.role_proof];
        for id in optional_fields.into_iter().flatten() {
            write(&id.0);
        }
        write_list(&self.parents, write);
        write_list(&self.links, write);
        write_kind_fields(&self.kind, write);
        if let Some(fields) = &self.format_2 {
            fields.write_kind_fields(&self.kind, &mut |field| match field {
                Field::Bytes(bytes) => write(bytes),
                Field::Reference(id) => write(&id.0),
            });
        }
        let digest = body.compute_digest();
        write(&digest.length.to_le_bytes());
        write(&digest.hash);
        output
    }

    pub(super) fn compute_id(&self, body: &PostBody) -> PostId {
        PostId(blake3::hash(&self.encode_canonical(body)).into())
    }
}

/// Writes the kind's fields. The canonical header and the stream codec share this layout.
pub(crate) fn write_kind_fields(kind: &Kind, write: &mut impl FnMut(&[u8])) {
    match kind {
        Kind::AddKey { key, level, scope, consent } => {
            write(&key.0);
            write(&[*level as u8]);
            write_list(scope, write);
            write(&consent.0);
        }
        Kind::RevokeKey { keys } => write_list(keys, write),
        Kind::FeedRoot { is_public, nonce } => {
            write(&[u8::from(*is_public)]);
            write(nonce);
        }
        Kind::Grant { identities, role } => {
            write(&[*role as u8]);
            write_list(identities, write);
        }
        Kind::Revoke { identities, kept_role } => {
            write(&[kept_role.map_or(0, |role| role as u8)]);
            write_list(identities, write);
        }
        Kind::IdentityRoot
        | Kind::IdentityMerge
        | Kind::KeyNotice
        | Kind::Content
        | Kind::Merge
        | Kind::ControlMerge => {}
    }
}

pub(super) fn write_list(entries: &[impl AsRef<[u8]>], write: &mut impl FnMut(&[u8])) {
    write(&(entries.len() as u16).to_le_bytes());
    for entry in entries {
        write(entry.as_ref());
    }
}
