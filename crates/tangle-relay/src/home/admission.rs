//! Which uploads a home takes: storage quotas, and the drain window of keys that can no longer write.
//!
//! A refusal is not a verdict. The same posts are taken from a member, from a relay, or with a relay's receipt.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;
use tangle_core::{Graph, IdentityId, Kind, Post, PublicKey, ReadAccess, TangleId, WriteStatus};
use tangle_store::Store;
use tangle_sync::{Reader, Refusal, RefusalCode, Time, Upload};

use super::evidence::ReceiptEvidence;
use super::{HOME_SOURCE, decode_number};
use crate::limits::{
    MAX_STORAGE_COUNTERS, OVERLOAD_RETRY_DELAY, POLICY_RETRY_DELAY, RelayLimits, STORAGE_COUNTER_STEP_BYTES,
};

/// Followed by a tangle and a key, or by a tangle alone for the shared window. The value is the start in Unix ms.
const DRAIN_WINDOW_PREFIX: &[u8] = b"relay/drain/";
/// Followed by an identity. The value is the number of bytes that it has uploaded, in steps.
const STORAGE_PREFIX: &[u8] = b"relay/storage/";
/// What a post counts against the storage quota beyond its body and references.
const POST_OVERHEAD_BYTES: usize = 160;

/// Follows the start time of a window that a new grant may end. One that a revoked key opened has none, since the feed
/// may have no notice of that revocation.
const RESETTABLE_SUFFIX: &[u8] = &[1];

/// The clock and the limits that a decision uses.
type Policy<'a> = (Time, &'a RelayLimits);

#[derive(Default)]
pub(crate) struct Admission {
    pub(super) evidence: ReceiptEvidence,
    /// Bytes that are not yet in an identity's stored counter.
    uncounted_bytes: HashMap<IdentityId, u64>,
}

impl Admission {
    pub fn admit_upload(&mut self, store: &mut Store, policy: Policy, upload: &mut Upload) -> Result<(), Refusal> {
        let (identity, key, is_revoked) = match upload.uploader {
            Reader::Relay => return Ok(()),
            Reader::Key(principal) => (principal.identity, principal.key, false),
            Reader::RevokedKey { identity, key } => (*identity, *key, true),
        };
        let tangle = upload.tangle;
        let convert_error =
            |error| Refusal::new(RefusalCode::StoreUnavailable, format!("{error}"), OVERLOAD_RETRY_DELAY);
        let graph = store.get_graph(tangle).map_err(convert_error)?;
        graph.inspect(|graph| graph.prefetch_ids(upload.posts));
        let new_posts = upload.posts.iter().filter(|post| graph.is_none_or(|graph| !graph.contains(&post.id())));
        // Bare revocations pass a full quota, so that a thief cannot prevent them by filling it.
        let byte_count = new_posts.filter(|post| !is_bare_revocation(post)).map(estimate_stored_bytes).sum::<usize>();
        let is_member = matches!(upload.uploader, Reader::Key(principal) if identity == *tangle
            || graph.is_some_and(|graph| graph.get_role(&identity).is_some() && graph.get_read_access(principal) == ReadAccess::Full));
        let revoked_key = is_revoked.then_some(key);
        if !is_member && let Err(refusal) = use_drain_windows(store, policy, tangle, upload.posts, revoked_key) {
            let mut receipted = self.evidence.take_receipted_posts(&key, upload);
            if use_drain_windows(store, policy, tangle, upload.posts, revoked_key).is_ok() {
                receipted.append(upload.posts);
                *upload.posts = receipted;
                return Ok(());
            }
            if !receipted.is_empty() {
                store.submit(*tangle, receipted, HOME_SOURCE).map_err(convert_error)?;
            }
            return if self.evidence.defer_posts(&key, upload) { Ok(()) } else { Err(refusal) };
        }
        self.charge_storage(store, policy.1, &identity, byte_count as u64)
    }

    fn charge_storage(
        &mut self,
        store: &mut Store,
        limits: &RelayLimits,
        identity: &IdentityId,
        byte_count: u64,
    ) -> Result<(), Refusal> {
        if byte_count == 0 {
            return Ok(());
        }
        let key = [STORAGE_PREFIX, &identity.0].concat();
        let counted_bytes = store.get_value(&key).and_then(decode_number).unwrap_or(0);
        let uncounted_bytes = self.uncounted_bytes.entry(*identity).or_default();
        let total_bytes = counted_bytes + *uncounted_bytes + byte_count;
        if total_bytes > limits.identity_storage_bytes {
            let limit = limits.identity_storage_bytes;
            let reason = format!("the identity exceeds its storage limit of {limit} bytes on this relay");
            return Err(Refusal::new(RefusalCode::IdentityStorage, reason, POLICY_RETRY_DELAY));
        }
        *uncounted_bytes += byte_count;
        if *uncounted_bytes >= STORAGE_COUNTER_STEP_BYTES {
            self.uncounted_bytes.remove(identity);
            store.put_value(&key, total_bytes.to_le_bytes().to_vec());
        }
        Ok(())
    }

    /// Forgets the small uncounted amounts if very many identities have one.
    pub fn trim_storage_counters(&mut self) {
        if self.uncounted_bytes.len() > MAX_STORAGE_COUNTERS {
            self.uncounted_bytes.retain(|_, byte_count| *byte_count >= STORAGE_COUNTER_STEP_BYTES / 16);
        }
    }
}

fn is_bare_revocation(post: &Post) -> bool {
    matches!(post.kind(), Kind::RevokeKey { .. } | Kind::Revoke { .. } | Kind::KeyNotice) && post.body().is_empty()
}

pub(super) fn estimate_stored_bytes(post: &Post) -> usize {
    POST_OVERHEAD_BYTES + post.body().len() + 4 * (post.header().parents.len() + post.header().links.len())
}

/// Opens the windows that `posts` from a non-member need, and refuses if one of them has ended. `revoked_key` is the
/// uploader's key if its identity log revokes it, of which a feed may have no notice yet.
///
/// A key that a thief adds needs no window of its own here: its `add_key` travels with its first post, and is signed by
/// a key that does.
pub(super) fn use_drain_windows(
    store: &mut Store,
    (now, limits): Policy,
    tangle: &TangleId,
    posts: &[Post],
    revoked_key: Option<PublicKey>,
) -> Result<(), Refusal> {
    let Ok(Some(graph)) = store.get_graph(tangle) else { return Ok(()) };
    for (key, post) in list_required_windows(graph, posts, revoked_key) {
        let value_key = [DRAIN_WINDOW_PREFIX, &tangle.0, key.as_ref().map_or(&[], |key| &key.0)].concat();
        let window_seconds = limits.drain_window_seconds;
        let reason = match store.get_value(&value_key).and_then(decode_number) {
            Some(start_ms) if now.unix_ms.saturating_sub(start_ms) < window_seconds.saturating_mul(1000) => continue,
            // Otherwise anybody could use up a key's window with a forged post.
            None if tangle_core::verify_posts(vec![post.clone()]).0.is_empty() => {
                "a post has a bad signature".to_owned()
            }
            None if window_seconds > 0 => {
                let suffix = if key == revoked_key { &[][..] } else { RESETTABLE_SUFFIX };
                store.put_value(&value_key, [&now.unix_ms.to_le_bytes(), suffix].concat());
                continue;
            }
            _ => format!(
                "the author's key can no longer write here, and its drain window of {window_seconds} s has ended; a \
                 current member can still pass its posts on"
            ),
        };
        return Err(Refusal::new(RefusalCode::GracePeriodEnded, reason, POLICY_RETRY_DELAY));
    }
    Ok(())
}

/// Forgets the drain windows of the keys that a grant in the log entries `range` lets write again, so that a later
/// revocation starts new ones.
pub(super) fn reset_drain_windows(store: &mut Store, tangle: &TangleId, range: Range<u32>) {
    let Some(graph) = store.get_loaded_graph(tangle) else { return };
    let mut value_keys = Vec::new();
    for post in graph.iterate_control_posts(range.start..range.end.min(graph.len())) {
        let Kind::Grant { identities, .. } = post.kind() else { continue };
        let prefix = [DRAIN_WINDOW_PREFIX, &tangle.0].concat();
        let windows = store.list_values(&prefix).into_iter();
        for (value_key, _) in windows.filter(|(_, value)| value.get(size_of::<u64>()..) == Some(RESETTABLE_SUFFIX)) {
            let Ok(key) = value_key[prefix.len()..].try_into().map(PublicKey) else { continue };
            if identities.iter().any(|identity| graph.get_write_status(identity, &key) == WriteStatus::Allowed) {
                value_keys.push(value_key.to_vec());
            }
        }
    }
    value_keys.iter().for_each(|key| store.delete_value(key));
}

/// Lists the windows that the new posts need, a key's own or `None` for the shared one, each with one such post.
fn list_required_windows<'a>(
    graph: &Graph,
    posts: &'a [Post],
    revoked_key: Option<PublicKey>,
) -> Vec<(Option<PublicKey>, &'a Post)> {
    let new_posts = posts.iter().filter(|post| !graph.contains(&post.id()));
    let authors: BTreeMap<_, _> = new_posts.map(|post| ((post.identity(), post.header().key), post)).collect();
    let get_window = |((identity, key), post)| {
        let window = match graph.get_write_status(&identity, &key) {
            WriteStatus::Revoked { is_known_key } => is_known_key.then_some(key),
            _ if revoked_key != Some(key) => return None,
            WriteStatus::Allowed => Some(key),
            WriteStatus::NotGranted => None,
        };
        Some((window, post))
    };
    authors.into_iter().filter_map(get_window).collect()
}
