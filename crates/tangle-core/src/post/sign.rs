//! Signing of posts and of a new key's consent.

use bytes::Bytes;

use super::shape::check_shape;
use super::{FormatError, Header, KeyLevel, Kind, Post, PostBody, PostFormat, VerifiedPost};
use crate::{IdentityId, PostId, PublicKey, SecretKey, Signature, TangleId};

/// By format.
const POST_DOMAINS: [&[u8; POST_DOMAIN_BYTES]; 2] = [b"tangle/post/v1\0", b"tangle/post/v2\0"];
const POST_DOMAIN_BYTES: usize = 15;
const CONSENT_DOMAIN: &[u8] = b"tangle/consent/v1\0";

/// Signs a post, or reports why it would not be well formed.
pub fn sign_post(header: Header, body: Bytes, key: &SecretKey) -> Result<VerifiedPost, FormatError> {
    let (expected, actual) = (header.key, key.public_key());
    if expected != actual {
        return Err(FormatError::WrongSigningKey { expected, actual });
    }
    check_shape(&header, body.len())?;
    check_granted_key(&header)?;
    let body = PostBody::Present(body);
    let id = header.compute_id(&body);
    let signature = key.sign(&build_post_message(header.format(), &id));
    Ok(VerifiedPost(Post::from_checked_parts(id, header, body, signature)))
}

/// Returns whether `signature` is that of `key` for the post `id`. It needs no header.
#[must_use]
pub fn verify_post_signature(key: &PublicKey, format: PostFormat, id: &PostId, signature: &Signature) -> bool {
    key.verify(&build_post_message(format, id), signature)
}

/// Creates the `identity_root` of `recovery_key`. The result depends on nothing else, so the
/// recovery phrase alone determines the identity.
pub fn create_identity_root(recovery_key: &SecretKey) -> VerifiedPost {
    sign_post(build_identity_root_header(recovery_key.public_key()), Bytes::new(), recovery_key)
        .expect("an identity_root signed by its own key is well formed")
}

/// Returns the ID of the post that [`create_identity_root`] creates for `recovery_key`.
pub fn derive_identity_id(recovery_key: &PublicKey) -> IdentityId {
    build_identity_root_header(*recovery_key).compute_id(&PostBody::Present(Bytes::new()))
}

/// Signs the consent of `new_key` to being added to `identity` by `issuing_key`.
pub fn sign_consent(
    new_key: &SecretKey,
    identity: &IdentityId,
    issuing_key: &PublicKey,
    level: KeyLevel,
    scope: &[TangleId],
) -> Signature {
    new_key.sign(&build_consent_message(identity, issuing_key, level, scope))
}

/// Returns whether `consent` is the result of [`sign_consent`] with these arguments.
#[must_use]
pub fn verify_consent(
    new_key: &PublicKey,
    identity: &IdentityId,
    issuing_key: &PublicKey,
    level: KeyLevel,
    scope: &[TangleId],
    consent: &Signature,
) -> bool {
    new_key.verify(&build_consent_message(identity, issuing_key, level, scope), consent)
}

/// Checks the key that an `identity_root` or `add_key` grants. Any other post is valid only if one
/// of these two grants its signing key, so that key needs no check of its own.
pub(crate) fn check_granted_key(header: &Header) -> Result<(), FormatError> {
    match &header.kind {
        Kind::IdentityRoot if !header.key.is_usable() => Err(FormatError::UnusableKey(header.key)),
        Kind::AddKey { key, .. } if !key.is_usable() => Err(FormatError::UnusableKey(*key)),
        Kind::AddKey { key, level, scope, consent } => header
            .identity
            .filter(|identity| verify_consent(key, identity, &header.key, *level, scope, consent))
            .map(drop)
            .ok_or(FormatError::InvalidConsent(*key)),
        _ => Ok(()),
    }
}

/// Returns the message that a post's signature covers.
pub(crate) fn build_post_message(format: PostFormat, id: &PostId) -> [u8; POST_DOMAIN_BYTES + 32] {
    let mut message = [0; POST_DOMAIN_BYTES + 32];
    message[..POST_DOMAIN_BYTES].copy_from_slice(POST_DOMAINS[format as usize - 1]);
    message[POST_DOMAIN_BYTES..].copy_from_slice(&id.0);
    message
}

pub(crate) fn build_consent_message(
    identity: &IdentityId,
    issuing_key: &PublicKey,
    level: KeyLevel,
    scope: &[TangleId],
) -> Vec<u8> {
    let mut message = [CONSENT_DOMAIN, &identity.0, &issuing_key.0, &[level as u8]].concat();
    message.extend(scope.iter().flat_map(|feed| feed.0));
    message
}

fn build_identity_root_header(key: PublicKey) -> Header {
    Header {
        tangle: None,
        identity: None,
        key,
        timestamp: 0,
        parents: Vec::new(),
        links: Vec::new(),
        key_proof: None,
        role_proof: None,
        kind: Kind::IdentityRoot,
        format_2: None,
    }
}
