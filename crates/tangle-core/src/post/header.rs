//! The post header, its canonical encoding and the ID derived from it.

use smallvec::SmallVec;

use super::{FORMAT_VERSION, Kind};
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
    pub(super) fn encode_canonical(&self, body: &[u8]) -> HeaderBuffer {
        let mut output = HeaderBuffer::new();
        output.extend_from_slice(MAGIC);
        output.extend_from_slice(&[FORMAT_VERSION, self.kind.tag()]);
        output.extend_from_slice(&self.key.0);
        output.extend_from_slice(&self.timestamp.to_le_bytes());
        for field in [&self.tangle, &self.identity, &self.key_proof, &self.role_proof] {
            output.extend_from_slice(field.as_ref().map_or(&[], AsRef::as_ref));
        }
        write_list(&self.parents, &mut output);
        write_list(&self.links, &mut output);
        write_kind_fields(&self.kind, &mut output);
        output.extend_from_slice(&(body.len() as u32).to_le_bytes());
        output.extend_from_slice(blake3::hash(body).as_bytes());
        output
    }

    pub(super) fn compute_id(&self, body: &[u8]) -> PostId {
        PostId(blake3::hash(&self.encode_canonical(body)).into())
    }
}

fn write_kind_fields(kind: &Kind, output: &mut HeaderBuffer) {
    match kind {
        Kind::AddKey { key, level, scope, consent } => {
            output.extend_from_slice(&key.0);
            output.push(*level as u8);
            write_list(scope, output);
            output.extend_from_slice(&consent.0);
        }
        Kind::RevokeKey { keys } => write_list(keys, output),
        Kind::FeedRoot { is_public, nonce } => {
            output.push(u8::from(*is_public));
            output.extend_from_slice(nonce);
        }
        Kind::Grant { identities, role } => {
            output.push(*role as u8);
            write_list(identities, output);
        }
        Kind::Revoke { identities, kept_role } => {
            output.push(kept_role.map_or(0, |role| role as u8));
            write_list(identities, output);
        }
        Kind::IdentityRoot | Kind::IdentityMerge | Kind::KeyNotice | Kind::Content | Kind::Merge => {}
    }
}

fn write_list(entries: &[impl AsRef<[u8]>], output: &mut HeaderBuffer) {
    output.extend_from_slice(&(entries.len() as u16).to_le_bytes());
    for entry in entries {
        output.extend_from_slice(entry.as_ref());
    }
}
