//! Which uploads a home takes: storage quotas, and the drain window of keys that can no longer write.
//!
//! A refusal is not a verdict. The same posts are taken from a member, from a relay, or with a relay's receipt.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use tangle_core::{Graph, IdentityId, Post, PostId, PublicKey, ReadAccess, TangleId, WriteStatus};
use tangle_store::Store;
use tangle_sync::{Reader, Refusal, Time, Upload};

use super::decode_number;
use crate::limits::{
    MAX_RECEIPTED_POSTS, OVERLOAD_RETRY_DELAY, POLICY_RETRY_DELAY, RECEIPTED_POST_TIMEOUT, RelayLimits,
    STORAGE_COUNTER_STEP_BYTES,
};

/// Followed by a tangle and a key, or by a tangle alone for the shared window. The value is the start in Unix ms.
const DRAIN_WINDOW_PREFIX: &[u8] = b"relay/drain/";
/// Followed by an identity. The value is the number of bytes that it has uploaded, in steps.
const STORAGE_PREFIX: &[u8] = b"relay/storage/";
/// What a post counts against the storage quota beyond its body and references.
const POST_OVERHEAD_BYTES: usize = 160;

/// The clock and the limits that a decision uses.
type Policy<'a> = (Time, &'a RelayLimits);

#[derive(Default)]
pub(crate) struct Admission {
    /// The posts that presented receipts name, and their ancestors as far as they are known, with expiry times.
    receipted_posts: HashMap<PostId, Duration>,
    /// Bytes that are not yet in an identity's stored counter.
    uncounted_bytes: HashMap<IdentityId, u64>,
}

/// Whose posts in an upload need a drain window.
#[derive(Clone, Copy)]
enum Standing {
    /// Nobody's: the uploader is a current member.
    Member,
    /// Those of the keys that the tangle knows to be revoked.
    Outsider,
    /// Also those of the uploader's own key, of whose revocation the feed may have no notice yet.
    RevokedKey(PublicKey),
}

impl Admission {
    pub fn admit_upload(&mut self, store: &mut Store, policy: Policy, upload: &Upload) -> Result<(), Refusal> {
        let identity = match upload.uploader {
            Reader::Relay => return Ok(()),
            Reader::Key(principal) => principal.identity,
            Reader::RevokedKey { identity, .. } => *identity,
        };
        let get_standing = |graph: &Graph| match upload.uploader {
            Reader::RevokedKey { key, .. } => Standing::RevokedKey(*key),
            Reader::Key(principal)
                if identity == *upload.tangle
                    || (graph.get_role(&identity).is_some()
                        && graph.get_read_access(principal) == ReadAccess::Full) =>
            {
                Standing::Member
            }
            _ => Standing::Outsider,
        };
        self.admit_posts(store, policy, (&identity, upload.tangle), upload.posts, get_standing)
    }

    /// Tells whether the posts that a device presented with its `Hello` may be merged.
    pub fn admit_identity_log(
        &mut self,
        store: &mut Store,
        policy: Policy,
        identity: &IdentityId,
        posts: &[Post],
        is_live: bool,
    ) -> bool {
        // The quota is left out: anybody may present a log, and a full quota must not block a recovery.
        let standing = if is_live { Standing::Member } else { Standing::Outsider };
        let Ok(graph) = store.get_graph(identity) else { return true };
        let windows =
            graph.map(|graph| self.list_required_windows(graph, posts, standing, policy.0)).unwrap_or_default();
        windows.into_iter().all(|key| use_drain_window(store, policy, identity, key).is_ok())
    }

    fn admit_posts(
        &mut self,
        store: &mut Store,
        policy: Policy,
        (identity, tangle): (&IdentityId, &TangleId),
        posts: &[Post],
        get_standing: impl FnOnce(&Graph) -> Standing,
    ) -> Result<(), Refusal> {
        let graph = store
            .get_graph(tangle)
            .map_err(|error| Refusal { reason: error.to_string(), retry_after: OVERLOAD_RETRY_DELAY })?;
        let new_posts = posts.iter().filter(|post| graph.is_none_or(|graph| !graph.contains(&post.id())));
        let (mut byte_count, mut has_content) = (0, false);
        for post in new_posts {
            let header = post.header();
            byte_count +=
                (POST_OVERHEAD_BYTES + post.body().len() + 4 * (header.parents.len() + header.links.len())) as u64;
            has_content |= !matches!(
                header.kind,
                tangle_core::Kind::RevokeKey { .. } | tangle_core::Kind::Revoke { .. } | tangle_core::Kind::KeyNotice
            ) || !post.body().is_empty();
        }
        let windows = graph.map(|graph| self.list_required_windows(graph, posts, get_standing(graph), policy.0));
        for key in windows.unwrap_or_default() {
            use_drain_window(store, policy, tangle, key)?;
        }
        // Bare revocations pass a full quota, so that a thief cannot prevent them by filling it.
        if has_content { self.charge_storage(store, policy.1, identity, byte_count) } else { Ok(()) }
    }

    /// Lists the windows that the new posts without a receipt need: a key's own, or `None` for the shared one.
    fn list_required_windows(
        &mut self,
        graph: &Graph,
        posts: &[Post],
        standing: Standing,
        now: Time,
    ) -> Vec<Option<PublicKey>> {
        let revoked_key = match standing {
            Standing::Member => return Vec::new(),
            Standing::Outsider => None,
            Standing::RevokedKey(key) => Some(key),
        };
        let mut authors = BTreeMap::new();
        // Descendants come last, so one reverse pass extends a receipt to the ancestors in this upload.
        for post in posts.iter().rev().filter(|post| !graph.contains(&post.id())) {
            let header = post.header();
            if self.receipted_posts.contains_key(&post.id()) {
                let ancestors = header.parents.iter().chain(&header.links).filter(|id| !graph.contains(id));
                self.add_receipted_posts(now, ancestors.copied());
            } else {
                authors
                    .entry((post.identity(), header.key))
                    .or_insert_with(|| graph.get_write_status(&post.identity(), &header.key));
            }
        }
        let get_window = |((_, key), status): ((IdentityId, PublicKey), WriteStatus)| match status {
            WriteStatus::Revoked { is_known_key } => Some(is_known_key.then_some(key)),
            WriteStatus::Allowed => (revoked_key == Some(key)).then_some(Some(key)),
            WriteStatus::NotGranted => (revoked_key == Some(key)).then_some(None),
        };
        authors.into_iter().filter_map(get_window).collect()
    }

    fn charge_storage(
        &mut self,
        store: &mut Store,
        limits: &RelayLimits,
        identity: &IdentityId,
        byte_count: u64,
    ) -> Result<(), Refusal> {
        let key = [STORAGE_PREFIX, &identity.0].concat();
        let counted_bytes = store.get_value(&key).and_then(decode_number).unwrap_or(0);
        let uncounted_bytes = self.uncounted_bytes.entry(*identity).or_default();
        let total_bytes = counted_bytes + *uncounted_bytes + byte_count;
        if total_bytes > limits.identity_storage_bytes {
            let limit = limits.identity_storage_bytes;
            let reason = format!("the identity exceeds its storage limit of {limit} bytes on this relay");
            return Err(Refusal { reason, retry_after: POLICY_RETRY_DELAY });
        }
        *uncounted_bytes += byte_count;
        if *uncounted_bytes >= STORAGE_COUNTER_STEP_BYTES {
            self.uncounted_bytes.remove(identity);
            store.put_value(&key, total_bytes.to_le_bytes().to_vec());
        }
        Ok(())
    }

    pub fn add_receipted_posts(&mut self, now: Time, posts: impl IntoIterator<Item = PostId>) {
        let room = MAX_RECEIPTED_POSTS.saturating_sub(self.receipted_posts.len());
        self.receipted_posts
            .extend(posts.into_iter().take(room).map(|id| (id, now.monotonic + RECEIPTED_POST_TIMEOUT)));
    }

    /// Forgets expired receipts, and the small uncounted amounts if very many identities have one.
    pub fn remove_expired_state(&mut self, now: Time) {
        self.receipted_posts.retain(|_, expiry_time| *expiry_time > now.monotonic);
        if self.uncounted_bytes.len() > crate::limits::MAX_STORAGE_COUNTERS {
            self.uncounted_bytes.retain(|_, byte_count| *byte_count >= STORAGE_COUNTER_STEP_BYTES / 16);
        }
    }
}

/// Opens the window of `key` in `tangle` at its first use, and refuses once it has ended.
fn use_drain_window(
    store: &mut Store,
    (now, limits): Policy,
    tangle: &TangleId,
    key: Option<PublicKey>,
) -> Result<(), Refusal> {
    let value_key = [DRAIN_WINDOW_PREFIX, &tangle.0, key.as_ref().map_or(&[], |key| &key.0)].concat();
    let start_ms = store.get_value(&value_key).and_then(decode_number).unwrap_or_else(|| {
        store.put_value(&value_key, now.unix_ms.to_le_bytes().to_vec());
        now.unix_ms
    });
    let window_seconds = limits.drain_window_seconds;
    if now.unix_ms.saturating_sub(start_ms) < window_seconds.saturating_mul(1000) {
        return Ok(());
    }
    let reason = format!(
        "the author's key can no longer write here, and its drain window of {window_seconds} s has ended; \
         a current member can still pass its posts on"
    );
    Err(Refusal { reason, retry_after: POLICY_RETRY_DELAY })
}
