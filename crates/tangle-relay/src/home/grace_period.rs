//! The time for which a home takes the posts of keys that can no longer write from the connection of such a key, and the
//! final heads that this key has named, whose past it takes for good.
//!
//! A period counts the relay's running time, so no step of its clock ends or extends one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{
    Graph, IdentityId, KeyInfo, Kind, Post, PostId, PublicKey, Role, TangleId, VerifiedPost, WriteStatus,
};
use tangle_store::{Store, StoreError};
use tangle_sync::Upload;
use tangle_sync::limits::MAX_FINAL_HEADS;

use super::admission::{Account, Policy, Uploader};
use crate::limits::TICK_INTERVAL;

/// Followed by a tangle and a key, or by a tangle, an ID and one of the two tags. The value is an encoded [`Period`].
const PREFIX: &[u8] = b"relay/drain/";
/// After a revocation's ID: the period of the keys that its past does not know.
const SHARED_TAG: u8 = 1;
/// After an identity's ID: the period of its revoked keys that the tangle does not know.
const UNLINKED_TAG: u8 = 2;
/// Followed by a tangle and the uploader's key. The value is the concatenated post IDs.
const FINAL_HEADS_PREFIX: &[u8] = b"relay/final-heads/";
/// A key can name heads again within its period, up to this many in all.
const MAX_STORED_HEADS: usize = 2 * MAX_FINAL_HEADS;
const RESETTABLE_FLAG: u8 = 1;
/// Without it, the value's number is the start in Unix milliseconds, as release 0.1 wrote it.
const ELAPSED_FLAG: u8 = 2;
/// A running period is written this many times, which bounds what a crash adds to it.
const WRITES_PER_PERIOD: u32 = 16;

#[derive(Clone, Copy)]
struct Period {
    /// At `update_time`.
    elapsed: Duration,
    update_time: Duration,
    /// Whether a new grant ends it. One that a revoked key started stays, since the feed may have no notice of that.
    is_resettable: bool,
}

impl Period {
    fn decode(value: &[u8], (now, _): Policy) -> Option<Self> {
        let (number, flags) = value.split_first_chunk()?;
        let (number, flags) = (u64::from_le_bytes(*number), flags.first().copied().unwrap_or(0));
        let elapsed = match flags & ELAPSED_FLAG {
            0 => Duration::from_millis(now.unix_ms.saturating_sub(number)),
            // The relay ran on after the tick that wrote the value.
            _ => Duration::from_millis(number) + TICK_INTERVAL,
        };
        Some(Self { elapsed, update_time: now.monotonic, is_resettable: flags & RESETTABLE_FLAG != 0 })
    }

    fn encode(&self) -> Vec<u8> {
        let flags = ELAPSED_FLAG | if self.is_resettable { RESETTABLE_FLAG } else { 0 };
        [&(self.elapsed.as_millis() as u64).to_le_bytes()[..], &[flags]].concat()
    }

    fn has_ended(&self, (now, limits): Policy) -> bool {
        self.elapsed + (now.monotonic - self.update_time) >= Duration::from_secs(limits.grace_period_seconds)
    }
}

/// Whose period an upload uses.
#[derive(Clone, Copy)]
enum Scope {
    Key,
    Shared {
        revocation: PostId,
    },
    /// Anybody can revoke a key of an own identity, so without a role this covers that identity's posts alone.
    Unlinked {
        has_role: bool,
    },
}

impl Scope {
    /// Returns `None` unless `key` can no longer write. `is_key_revoked` is what its identity log says, of which the
    /// feed may have no notice.
    fn find(graph: &Graph, identity: &IdentityId, key: &PublicKey, is_key_revoked: bool) -> Option<Self> {
        match graph.get_write_status(identity, key) {
            WriteStatus::Revoked { is_known_key: true } => Some(Self::Key),
            WriteStatus::Revoked { .. } => {
                Some(Self::Shared { revocation: graph.find_write_revocation(identity, key)? })
            }
            _ if !is_key_revoked => None,
            WriteStatus::Allowed => Some(Self::Key),
            WriteStatus::NotGranted => Some(Self::Unlinked { has_role: graph.get_role(identity).is_some() }),
        }
    }

    fn build_name(self, tangle: &TangleId, uploader: &Uploader) -> Vec<u8> {
        match self {
            Self::Key => [PREFIX, &tangle.0, &uploader.key.0].concat(),
            Self::Shared { revocation } => [PREFIX, &tangle.0, &revocation.0, &[SHARED_TAG]].concat(),
            Self::Unlinked { .. } => [PREFIX, &tangle.0, &uploader.identity.0, &[UNLINKED_TAG]].concat(),
        }
    }
}

/// What the grace periods say of an upload by a non-member.
pub(super) enum Decision {
    Admit,
    /// The device has yet to learn of its revocation, and to name its final heads. No period has started.
    RequireFinalHeads,
    /// The posts of `authors` are admissible only in the past of a receipt's post, or of the absent `final_heads`.
    Restrict {
        authors: BTreeSet<(IdentityId, PublicKey)>,
        final_heads: BTreeSet<PostId>,
    },
}

#[derive(Default)]
pub(super) struct GracePeriods {
    /// By the key of the stored value.
    running: BTreeMap<Vec<u8>, Period>,
    is_loaded: bool,
}

impl GracePeriods {
    /// Starts the uploader's period, and stores its final heads, if the new posts of `upload` need that.
    ///
    /// A key that a thief adds needs no period of its own here: its `add_key` travels with its first post, and is
    /// signed by a key that does.
    pub fn check_upload<'a>(
        &mut self,
        store: &mut Store,
        policy: Policy,
        uploader: &Uploader,
        upload: &'a Upload,
    ) -> Result<Decision, StoreError> {
        let is_key_revoked = uploader.account == Account::RevokedKeys;
        let (mut restricted_posts, scope) = store.read_uncommitted_graph(upload.tangle, |graph| {
            let new_posts = graph.list_new_posts(upload.posts);
            let mut posts =
                BTreeMap::from_iter(new_posts.iter().map(|&post| ((post.identity(), post.header().key), post)));
            posts.retain(|(identity, key), _| {
                Scope::find(graph, identity, key, is_key_revoked && *key == uploader.key).is_some()
            });
            // The uploader's role can have lapsed before its grant reaches the home.
            let find_lapsed_grant = |&post: &&'a Post| {
                let Kind::Grant { identities, .. } = post.kind() else { return None };
                let revocation = identities
                    .contains(&uploader.identity)
                    .then(|| graph.find_write_revocation(&post.identity(), &post.header().key))??;
                Some((Scope::Shared { revocation }, post))
            };
            let scope = Scope::find(graph, &uploader.identity, &uploader.key, is_key_revoked);
            let scope =
                scope.zip(posts.values().next().copied()).or_else(|| new_posts.iter().find_map(find_lapsed_grant));
            (posts, scope)
        })?;
        if restricted_posts.is_empty() {
            return Ok(Decision::Admit);
        }
        let heads_name = build_heads_name(upload.tangle, &uploader.key);
        if let Some((scope, first_post)) = scope {
            let name = scope.build_name(upload.tangle, uploader);
            let mut period =
                self.running.get(&name).copied().or_else(|| Period::decode(store.get_value(&name)?, policy));
            if upload.can_name_final_heads
                && upload.final_heads.is_none()
                && !period.is_some_and(|period| period.has_ended(policy))
            {
                return Ok(Decision::RequireFinalHeads);
            }
            // Without the verification, a forged post could use up the shared period.
            if period.is_none() && !tangle_core::verify_posts(vec![first_post.clone()]).0.is_empty() {
                let new =
                    Period { elapsed: Duration::ZERO, update_time: policy.0.monotonic, is_resettable: !is_key_revoked };
                store.put_value(&name, period.insert(new).encode());
            }
            if let Some(period) = period.filter(|period| !period.has_ended(policy)) {
                self.running.insert(name, period);
                if !matches!(scope, Scope::Unlinked { has_role: false }) {
                    store_final_heads(store, &heads_name, upload.final_heads.unwrap_or_default());
                    return Ok(Decision::Admit);
                }
                restricted_posts.retain(|(identity, _), _| *identity != uploader.identity);
                if restricted_posts.is_empty() {
                    return Ok(Decision::Admit);
                }
            }
        }
        let heads = read_final_heads(store, &heads_name);
        let list_absent = |graph: &Graph| heads.iter().copied().filter(|id| graph.get_index(id).is_none()).collect();
        let final_heads = store.read_uncommitted_graph(upload.tangle, list_absent)?;
        Ok(Decision::Restrict { authors: restricted_posts.into_keys().collect(), final_heads })
    }

    /// Stores the progress of the running periods, and forgets those that have ended.
    pub fn handle_tick(&mut self, store: &mut Store, policy @ (now, limits): Policy) {
        if !std::mem::replace(&mut self.is_loaded, true) {
            for (name, value) in store.list_values(PREFIX) {
                if let Some(period) = Period::decode(value, policy).filter(|period| !period.has_ended(policy)) {
                    self.running.entry(name.to_vec()).or_insert(period);
                }
            }
        }
        self.running.retain(|name, period| {
            let (has_ended, unwritten) = (period.has_ended(policy), now.monotonic - period.update_time);
            if has_ended || unwritten >= Duration::from_secs(limits.grace_period_seconds) / WRITES_PER_PERIOD {
                (period.elapsed, period.update_time) = (period.elapsed + unwritten, now.monotonic);
                store.put_value(name, period.encode());
            }
            !has_ended
        });
    }

    /// Forgets the periods of the keys that `grants` give a role again, so that a later revocation starts new ones.
    pub fn handle_grant(
        &mut self,
        store: &mut Store,
        policy: Policy,
        tangle: &TangleId,
        grants: &[VerifiedPost],
    ) -> Result<(), StoreError> {
        let prefix = [PREFIX, &tangle.0].concat();
        let periods = store.list_values(&prefix).into_iter();
        let resettable =
            periods.filter(|(_, value)| Period::decode(value, policy).is_some_and(|period| period.is_resettable));
        let keys: Vec<_> =
            resettable.filter_map(|(name, _)| name[prefix.len()..].try_into().ok().map(PublicKey)).collect();
        for key in keys {
            if store.read_graph(tangle, |graph| grants.iter().any(|grant| is_readmitted(graph, grant, &key)))? {
                let name = [&prefix[..], &key.0].concat();
                store.delete_value(&name);
                store.delete_value(&build_heads_name(tangle, &key));
                self.running.remove(&name);
            }
        }
        Ok(())
    }
}

fn build_heads_name(tangle: &TangleId, key: &PublicKey) -> Vec<u8> {
    [FINAL_HEADS_PREFIX, &tangle.0, &key.0].concat()
}

fn read_final_heads(store: &Store, name: &[u8]) -> Vec<PostId> {
    let (ids, _) = store.get_value(name).unwrap_or_default().as_chunks();
    ids.iter().copied().map(PostId::from_bytes).collect()
}

/// The first of `heads` is the device's latest post, so a list that starts with a stored one adds nothing.
fn store_final_heads(store: &mut Store, name: &[u8], heads: &[PostId]) {
    let stored = read_final_heads(store, name);
    if stored.len() < MAX_STORED_HEADS && heads.first().is_some_and(|latest| !stored.contains(latest)) {
        let ids = stored.iter().chain(heads.iter().filter(|id| !stored.contains(id))).take(MAX_STORED_HEADS);
        store.put_value(name, ids.flat_map(|id| id.0).collect::<Vec<u8>>());
    }
}

/// The next removal may have arrived already. The grant then counts only if its author is still an admin, since revoked
/// admins could otherwise renew each other's periods for ever.
fn is_readmitted(graph: &Graph, grant: &Post, key: &PublicKey) -> bool {
    let Kind::Grant { identities, .. } = grant.kind() else { return false };
    let is_by_admin = graph.get_role(&grant.identity()) >= Some(Role::Admin)
        && graph.can_write(&grant.identity(), &grant.header().key);
    let precedes_grant = |revocation: PostId| {
        let indexes = graph.get_index(&revocation).zip(graph.get_index(&grant.id()));
        indexes.is_none_or(|(revocation, grant)| graph.is_in_context(revocation, grant))
    };
    let was_live = |info: &KeyInfo| info.key == *key && !info.revoked_by.is_some_and(precedes_grant);
    identities
        .iter()
        .any(|identity| graph.can_write(identity, key) || is_by_admin && graph.list_keys(identity).iter().any(was_live))
}
