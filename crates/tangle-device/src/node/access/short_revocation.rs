//! A second `revoke_key` with the shortest valid past.
//!
//! A thief who syncs directly with the owner's device can put more into the past of the first one than any relay admits
//! in a day. The second one has none of that, so the homes take it at once.

use std::collections::BTreeSet;

use tangle_core::limits::MAX_PARENTS;
use tangle_core::{Composition, Header, KeyLevel, Kind, PostId, sign_post};

use crate::Result;
use crate::limits::MAX_PEER_IDENTITY_BYTES;
use crate::node::Context;

/// Repeats this device's `revocation` on the grants of its signer and subjects alone, if the identity log is long.
///
/// It leaves out `manage` keys, because the devices that those added would lapse.
pub(super) fn sign_short_revocation(context: &mut Context, revocation: PostId) -> Result<()> {
    let (identity, log) = (context.identity.id, &context.identity.log);
    if context.get_store().get_stored_bytes(&identity) < MAX_PEER_IDENTITY_BYTES {
        return Ok(());
    }
    let post = log.get_index(&revocation).and_then(|index| log.get_control_post(index));
    let Some(post) = post.filter(|post| post.header().key == context.key) else { return Ok(()) };
    let Kind::RevokeKey { keys } = post.kind() else { return Ok(()) };
    let subjects = log.list_keys(&identity).into_iter().rev().filter(|info| keys.contains(&info.key));
    let devices = subjects.filter(|info| info.level == KeyLevel::Standard).take(MAX_PARENTS - 1);
    let (keys, mut parents): (Vec<_>, BTreeSet<_>) = devices.map(|info| (info.key, info.grant)).unzip();
    parents.extend(post.header().key_proof);
    let header =
        Header { parents: parents.into_iter().collect(), kind: Kind::RevokeKey { keys }, ..post.header().clone() };
    // It is malformed only without subjects.
    let Ok(post) = sign_post(header, post.body().bytes_or_empty().clone(), &context.secret_key) else { return Ok(()) };
    context.insert_composition(Composition { tangle: identity, ids: vec![post.id()], posts: vec![post] }).map(drop)
}
