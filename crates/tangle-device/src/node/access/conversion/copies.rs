//! Signs the grants and removals that keep the roles of a converted feed equal in its two tangles.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use tangle_core::{ConversionPlan, GrantCopy, Graph, PostId, RemovalCopy, Role, RoleCopies, TangleId};
use tangle_sync::Time;

use super::{Link, LinkState};
use crate::Result;
use crate::node::access::short_revocation::shorten_removals;
use crate::node::{Context, DeviceNode};

/// The name of the steps that sign copies.
pub(super) const COPY_ACTION: &str = "copy roles";
/// The most grants or removals that one step signs.
pub(super) const MAX_STEP_COPIES: usize = 128;
/// The other admins' devices leave the copy of a grant to its signer for a random time in this range.
const TAKEOVER_DELAYS: std::ops::Range<Duration> = Duration::from_secs(2)..Duration::from_secs(6);
/// The interval at which a device without relays checks whether a peer has sent all posts.
const PEER_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The grants in `feed` link the identity logs that `source_feed` has.
pub(super) fn sign_grant_copies(
    context: &mut Context,
    now: Time,
    feed: TangleId,
    source_feed: TangleId,
    copies: &[GrantCopy],
) -> Result<()> {
    if copies.is_empty() {
        return Ok(());
    }
    let posts = context.get_store_mut().read_uncommitted_graph(&source_feed, |graph| {
        Vec::from_iter(copies.iter().flat_map(|copy| graph.list_identity_posts(&copy.identity)))
    })?;
    let grants = context
        .compose_posts(now, feed, None, |composer, graph| composer.compose_grant_copies(graph, copies, &posts))?;
    context.insert_composition(grants).map(drop)
}

/// Lists the grants and removals in `successor` that the subjects of `copies` have signed, and that the original removals had not seen.
fn list_dropped_changes(
    context: &mut Context,
    [predecessor, successor]: [TangleId; 2],
    copies: &[RemovalCopy],
) -> Result<BTreeSet<PostId>> {
    let (store, mut ids) = (context.get_store_mut(), BTreeSet::new());
    for copy in copies {
        let changes = store.read_uncommitted_graph(&successor, |graph| graph.list_issued_changes(&copy.identity))?;
        ids.extend(store.read_uncommitted_graph(&predecessor, |graph| {
            let removal = graph.get_index(&copy.source);
            let dropped =
                changes.iter().filter(|change| !removal.is_some_and(|index| graph.is_change_upheld(index, change)));
            Vec::from_iter(dropped.map(|change| change.id))
        })?);
    }
    Ok(ids)
}

impl DeviceNode {
    /// Unless `is_takeover`, it copies no grant that another key has signed. It signs one batch, which causes the next call.
    pub(super) fn sign_role_copies(&mut self, now: Time, predecessor: TangleId, is_takeover: bool) -> Result<()> {
        let link = self.access.conversions.links.get(&predecessor).filter(|link| link.state == LinkState::Confirmed);
        let Some(mut link @ Link { successor: Some(successor), .. }) = link.cloned() else { return Ok(()) };
        let tangles = [predecessor, successor];
        let is_admin = self.context.identity.is_live_device()
            && tangles.iter().all(|tangle| self.check_managed(tangle).is_ok())
            && self.context.find_role(successor)? >= Some(Role::Admin);
        let is_current = match self.gateway.network.is_some() {
            true => tangles.iter().all(|tangle| self.subscriptions.is_synced(tangle)),
            false => tangles.iter().all(|tangle| self.context.engine.list_sending_peers(tangle).is_empty()),
        };
        link.has_caught_up |= is_current;
        let mut plan = ConversionPlan::default();
        if is_admin && link.has_caught_up {
            let store = self.context.get_store_mut();
            let old = store.read_uncommitted_graph(&predecessor, Graph::summarize_roles)?;
            let new = store.read_uncommitted_graph(&successor, Graph::summarize_roles)?;
            plan = ConversionPlan::compute(&old, &new, (self.get_identity(), self.get_key()));
        }
        link.unconfirmed_members = std::mem::take(&mut plan.unconfirmed_members);
        let (key, grant_count) = (self.get_key(), plan.predecessor.grants.len());
        let removed = BTreeSet::from_iter(plan.predecessor.removals.iter().map(|removal| removal.identity));
        plan.predecessor
            .grants
            .retain(|grant| grant.cause_key == key || removed.contains(&grant.identity) || is_takeover && is_current);
        let conversions = &mut self.access.conversions;
        if is_admin && !is_current && self.gateway.network.is_none() {
            conversions.takeover_times.insert(predecessor, now.monotonic + PEER_POLL_INTERVAL);
        } else if plan.predecessor.grants.len() < grant_count && is_current {
            let delay = self.context.rng.random_range(TAKEOVER_DELAYS);
            conversions.takeover_times.entry(predecessor).or_insert(now.monotonic + delay);
        } else if is_takeover && !plan.predecessor.grants.is_empty() {
            conversions.takeover_times.insert(predecessor, now.monotonic);
        }
        conversions.store_link(self.context.get_store_mut(), predecessor, link);
        // Removals go first, in either tangle.
        if !plan.successor.removals.is_empty() || plan.predecessor.removals.is_empty() && !plan.successor.is_empty() {
            let dropped_ids = list_dropped_changes(&mut self.context, tangles, &plan.successor.removals)?;
            return self.sign_batch(now, (successor, predecessor), plan.successor, &dropped_ids);
        }
        self.sign_batch(now, (predecessor, successor), plan.predecessor, &BTreeSet::new())
    }

    /// Tells whether this device may be about to copy a change of roles between `tangle` and the other tangle of its feed.
    pub(in crate::node::access) fn is_role_copy_pending(&self, tangle: TangleId) -> bool {
        let conversions = &self.access.conversions;
        let Some(partner) = conversions.find_partner(&tangle) else { return self.awaits_review(tangle) };
        let tangles = [tangle, partner];
        let has_caught_up =
            tangles.iter().filter_map(|tangle| conversions.links.get(tangle)).any(|link| link.has_caught_up);
        tangles.iter().any(|tangle| self.awaits_review(*tangle) || !has_caught_up && self.is_sync_pending(tangle))
            || self.iterate_deferred_tangles(COPY_ACTION).any(|other| tangles.contains(&other))
    }

    /// Tells whether the device syncs `tangle`, and its gateway has neither sent nor refused that.
    pub(in crate::node::access) fn is_sync_pending(&self, tangle: &TangleId) -> bool {
        (self.is_tangle_followed(tangle) || self.access.needs_tangle(tangle))
            && !self.subscriptions.is_synced(tangle)
            && !self.is_feed_refused(tangle)
    }

    /// The grant of a demotion precedes its removal.
    fn sign_batch(
        &mut self,
        now: Time,
        (feed, source_feed): (TangleId, TangleId),
        RoleCopies { mut grants, mut removals }: RoleCopies,
        dropped_ids: &BTreeSet<PostId>,
    ) -> Result<()> {
        removals.truncate(MAX_STEP_COPIES);
        grants.retain(|grant| removals.is_empty() || removals.iter().any(|removal| removal.identity == grant.identity));
        grants.truncate(MAX_STEP_COPIES);
        let context = &mut self.context;
        if !grants.is_empty() || removals.is_empty() {
            return sign_grant_copies(context, now, feed, source_feed, &grants);
        }
        let original = context.compose_posts(now, feed, None, |composer, graph| {
            composer.compose_removal_copies(graph, &removals, dropped_ids)
        })?;
        let removals = shorten_removals(context, &self.subscriptions, &original)?.unwrap_or(original);
        context.insert_composition(removals).map(drop)
    }
}
