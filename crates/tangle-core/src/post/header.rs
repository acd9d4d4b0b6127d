//! The post header, its canonical encoding and the ID derived from it.

use smallvec::SmallVec;

use super::{FORMAT_VERSION, Kind, PostBody};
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
}

impl Header {
    /// Returns the bytes that the ID hashes. The header must have passed `check_shape`, which
    /// makes the kind determine the optional fields and keeps every length within its integer.
    pub(super) fn encode_canonical(&self, body: &PostBody) -> HeaderBuffer {
        let mut output = HeaderBuffer::new();
        let write = &mut |bytes: &[u8]| output.extend_from_slice(bytes);
        write(MAGIC);
        write(&[FORMAT_VERSION, self.kind.tag()]);
        write(&self.key.0);
        write(&self.timestamp.to_le_bytes());
        let optional_fields = [&self.tangle, &self.identity, &self.key_proof, &self.role_proof];
        for id in optional_fields.into_iter().flatten() {
            write(&id.0);
        }
        write_list(&self.parents, write);
        write_list(&self.links, write);
        write_kind_fields(&self.kind, write);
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
        Kind::IdentityRoot | Kind::IdentityMerge | Kind::KeyNotice | Kind::Content | Kind::Merge => {}
    }
}

fn write_list(entries: &[impl AsRef<[u8]>], write: &mut impl FnMut(&[u8])) {
    write(&(entries.len() as u16).to_le_bytes());
    for entry in entries {
        write(entry.as_ref());
    }
}
