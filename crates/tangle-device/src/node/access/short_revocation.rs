//! The copies of this device's revocations that have a short causal past.
//!
//! A thief who syncs directly with the owner's device can put more into the past of a revocation than any relay admits
//! in a day. The copy has none of that, so the homes take it at once. The copy of a removal replaces the original, which would
//! cancel a grant that follows only the copy. For the same reason a removal has only one copy, whose past the homes have.

use std::collections::BTreeSet;

use tangle_core::{Composition, Graph, Kind, PostFormat, PostId, Removal, TangleId};
use tangle_sync::Time;

use super::delivery::ShortPost;
use super::undelivered::create_deliverable_filter;
use crate::Result;
use crate::node::subscriptions::Subscriptions;
use crate::node::values::Table;
use crate::node::{Context, DeviceNode, LOCAL_SOURCE};

/// The stored size of a tangle from which its revocations get a copy. It is a quarter of the relays' daily quota for
/// identity posts in revocation uploads.
pub(super) const MIN_TANGLE_BYTES: u64 = 8 << 20;
/// The stored size of a feed from which its own posts can exceed the daily quota for revocation uploads. Below it, they cause no
/// copy of a `revoke`, because a removed member can read only the past of its removal.
const MIN_REMOVAL_FEED_BYTES: u64 = 512 << 20;
/// The copies of `revoke_key` posts, by ID.
const KEY_REVOCATION_COPIES: Table<()> = Table::new("short-key-revocation/1/");

/// Returns the copies that replace the `revoke` posts of `original`, if a quota can hold up their past.
pub(in crate::node) fn shorten_removals(
    context: &mut Context,
    subscriptions: &Subscriptions,
    original: &Composition,
) -> Result<Option<Composition>> {
    let feed = original.tangle;
    let has_long_backlog = context.get_store().get_stored_bytes(&feed) >= MIN_REMOVAL_FEED_BYTES
        && !subscriptions.is_delivered(&context.engine, &feed);
    if !has_long_backlog && !is_long(context, &context.identity.id) {
        return Ok(None);
    }
    let is_included = create_deliverable_filter(context, subscriptions, &feed);
    let (store, secret_key) = (context.engine.get_store_mut(), &context.secret_key);
    let copies = store
        .read_uncommitted_graph(&feed, |graph| graph.compose_short_removals(original, &is_included, secret_key))??;
    copies.iter().try_for_each(|copies| store.prepare_insertion(feed, &copies.posts))?;
    Ok(copies)
}

/// Composes the `revoke` posts of `subjects`, on a short past if necessary.
pub(in crate::node) fn compose_revocations(
    context: &mut Context,
    now: Time,
    (subscriptions, feed): (&Subscriptions, TangleId),
    subjects: &[impl Into<Removal> + Copy],
) -> Result<Composition> {
    let subjects = &Vec::from_iter(subjects.iter().map(|&subject| subject.into()));
    let original =
        context.compose_posts(now, feed, None, |composer, graph| composer.compose_revocations(graph, subjects))?;
    Ok(shorten_removals(context, subscriptions, &original)?.unwrap_or(original))
}

impl DeviceNode {
    /// Copies the revocations that this device has just signed, if the relays may lack much of their pasts. In a feed of
    /// format 2, an admin also summarizes the revocations about admins.
    ///
    /// The copy of a removal from [`shorten_removals`] is that same post, which is thereby delivered first.
    /// An own revocation that is downloaded again gets no copy, which would cancel the grants that followed it.
    pub(in crate::node) fn follow_signed_revocations(&mut self, now: Time) {
        let revocations = std::mem::take(&mut self.context.signed_revocations);
        for &(tangle, id) in &revocations {
            let is_delivered = self.subscriptions.is_delivered(&self.context.engine, &tangle);
            if is_long(&self.context, &self.context.identity.id) || is_long(&self.context, &tangle) && !is_delivered {
                self.run_step(now, tangle, "repeat a revocation", move |node, _| node.sign_short_copy(tangle, id));
            }
        }
        for tangle in BTreeSet::from_iter(revocations.into_iter().map(|(tangle, _)| tangle)) {
            self.run_step(now, tangle, "summarize the revocations", move |node, now| {
                sign_summary(&mut node.context, now, tangle)
            });
        }
    }

    /// Copies the revocation `id`.
    fn sign_short_copy(&mut self, tangle: TangleId, id: PostId) -> Result<()> {
        let context = &mut self.context;
        let (identity, has_long_log) = (context.identity.id, is_long(context, &context.identity.id));
        if !self.access.deliveries.is_pending(&tangle) || tangle != identity && context.identity.is_revoked() {
            return Ok(());
        }
        let may_exceed_quota = has_long_log || context.get_store().get_stored_bytes(&tangle) >= MIN_REMOVAL_FEED_BYTES;
        let mut key_revocations = Vec::from_iter(context.identity.revocations.keys());
        key_revocations.retain(|id| !has_long_log || KEY_REVOCATION_COPIES.get(context.get_store(), &id.0).is_some());
        let compose_copy = |graph: &Graph| {
            let index = graph.get_index(&id)?;
            let links = Vec::from_iter(key_revocations.iter().filter_map(|id| graph.get_index(id)));
            match graph.get_control_post(index)?.kind() {
                // A notice on a short past would make the grants lapse that the revoked key had issued.
                Kind::KeyNotice if links.is_empty() => None,
                Kind::KeyNotice => Some(graph.compose_short_link(index, &links, &context.secret_key)),
                Kind::Revoke { identities, .. } if identities[..] == [identity] || !may_exceed_quota => None,
                _ => Some(graph.compose_short_revocation(index, &context.secret_key)),
            }
        };
        let composition = context.engine.get_store_mut().read_uncommitted_graph(&tangle, compose_copy)?.transpose()?;
        let posts = composition.map(|composition| composition.posts).unwrap_or_default();
        let Some(last_post) = posts.last() else { return Ok(()) };
        let members = match last_post.kind() {
            Kind::Revoke { identities, .. } => identities.clone(),
            _ => Vec::new(),
        };
        let short_post = ShortPost::new(last_post.id(), members);
        // The original may have filled the write queue with the identity posts that it links.
        context.get_store_mut().admit_step();
        if tangle == identity {
            context.insert_identity_posts(posts, LOCAL_SOURCE)?;
            KEY_REVOCATION_COPIES.put(context.get_store_mut(), &short_post.id.0, &());
        } else {
            context.get_store_mut().insert_verified(tangle, posts, LOCAL_SOURCE)?;
        }
        self.access.deliveries.add_short_post(context, tangle, short_post);
        Ok(())
    }
}

fn sign_summary(context: &mut Context, now: Time, tangle: TangleId) -> Result<()> {
    if context.identity.is_live_device()
        && context.get_store_mut().read_uncommitted_graph(&tangle, Graph::format)? == PostFormat::V2
    {
        let summary = context.compose_posts(now, tangle, None, |composer, graph| composer.compose_summary(graph))?;
        if !summary.posts.is_empty() {
            context.insert_composition(summary)?;
        }
    }
    Ok(())
}

pub(super) fn is_long(context: &Context, tangle: &TangleId) -> bool {
    context.get_store().get_stored_bytes(tangle) >= MIN_TANGLE_BYTES
}
