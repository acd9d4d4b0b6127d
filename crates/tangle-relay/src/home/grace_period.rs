//! The time for which a home takes the posts of a key that can no longer write, from connections of non-members.
//!
//! A period counts the relay's running time, so no step of its clock ends or extends one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{
    Graph, IdentityId, KeyInfo, Kind, Post, PostId, PublicKey, Role, TangleId, VerifiedPost, WriteStatus,
};
use tangle_store::{Store, StoreError};

use super::admission::Policy;
use crate::limits::TICK_INTERVAL;

/// Followed by a tangle and a key, or by a tangle alone for the shared period. The value is an encoded [`Period`].
const PREFIX: &[u8] = b"relay/drain/";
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

#[derive(Default)]
pub(super) struct GracePeriods {
    /// By the key of the stored value.
    running: BTreeMap<Vec<u8>, Period>,
    is_loaded: bool,
}

impl GracePeriods {
    /// Starts the periods that the new ones of `posts` need, and returns the authors that have none. `revoked_key` is
    /// the uploader's key if its identity log revokes it.
    ///
    /// A key that a thief adds needs no period of its own here: its `add_key` travels with its first post, and is
    /// signed by a key that does.
    pub fn list_refused_authors(
        &mut self,
        store: &mut Store,
        policy: Policy,
        tangle: &TangleId,
        posts: &[Post],
        revoked_key: Option<PublicKey>,
    ) -> Result<BTreeSet<(IdentityId, PublicKey)>, StoreError> {
        let required = store.read_uncommitted_graph(tangle, |graph| {
            let new_posts = graph.list_new_posts(posts).into_iter();
            let authors: BTreeMap<_, _> = new_posts.map(|post| ((post.identity(), post.header().key), post)).collect();
            let select_period = |((identity, key), post)| match graph.get_write_status(&identity, &key) {
                WriteStatus::Revoked { is_known_key } => Some((is_known_key.then_some(key), post)),
                _ if revoked_key != Some(key) => None,
                WriteStatus::Allowed => Some((Some(key), post)),
                WriteStatus::NotGranted => Some((None, post)),
            };
            authors.into_iter().filter_map(select_period).collect::<Vec<(_, &Post)>>()
        })?;
        let mut refused_authors = BTreeSet::new();
        for (key, post) in required {
            let name = [PREFIX, &tangle.0, key.as_ref().map_or(&[], |key| &key.0)].concat();
            let mut period =
                self.running.get(&name).copied().or_else(|| Period::decode(store.get_value(&name)?, policy));
            // Without the verification, anybody could use up a key's period with a forged post.
            if period.is_none() && !tangle_core::verify_posts(vec![post.clone()]).0.is_empty() {
                let new = Period {
                    elapsed: Duration::ZERO,
                    update_time: policy.0.monotonic,
                    is_resettable: key != revoked_key,
                };
                store.put_value(&name, period.insert(new).encode());
            }
            match period.filter(|period| !period.has_ended(policy)) {
                Some(period) => _ = self.running.insert(name, period),
                None => _ = refused_authors.insert((post.identity(), post.header().key)),
            }
        }
        Ok(refused_authors)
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
                self.running.remove(&name);
            }
        }
        Ok(())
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
        indexes.is_none_or(|(revocation, grant)| graph.is_in_past(revocation, grant))
    };
    let was_live = |info: &KeyInfo| info.key == *key && !info.revoked_by.is_some_and(precedes_grant);
    identities
        .iter()
        .any(|identity| graph.can_write(identity, key) || is_by_admin && graph.list_keys(identity).iter().any(was_live))
}
