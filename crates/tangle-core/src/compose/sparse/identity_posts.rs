//! The part of an identity log that a sparse post links.

use super::budget::is_history_small;
use crate::encryption::KeyRecord;
use crate::{Graph, Kind, PostId, PublicKey, VerifiedPost};

/// Some posts of an identity log, with their pasts.
pub(in crate::compose) struct NeededPosts<'a> {
    log: &'a Graph,
    /// The control indexes of those that are in the past of no other.
    heads: Vec<u32>,
}

impl<'a> NeededPosts<'a> {
    /// Selects the `add_key` of `signing_key`, and a canceller of each dead key.
    pub fn select(log: &'a Graph, signing_key: Option<&PublicKey>) -> Self {
        Self::select_cancellers(log, signing_key, |_| true)
    }

    /// Like [`select`](Self::select), without the cancellers on top of a flood. The dense grant makes up for those.
    pub fn select_for_grant(log: &'a Graph, signing_key: Option<&PublicKey>) -> Self {
        Self::select_cancellers(log, signing_key, |canceller| is_history_small(log, canceller))
    }

    fn select_cancellers(log: &'a Graph, signing_key: Option<&PublicKey>, is_eligible: impl Fn(u32) -> bool) -> Self {
        let (authority, identity) = (&log.authority, log.tangle());
        let key_grant = signing_key.and_then(|key| log.select_key_grant(&identity, key));
        let (mut heads, mut skipped) =
            (Vec::from_iter(key_grant.map(|grant| authority.get_grant(grant).control)), Vec::new());
        let controls = if authority.has_key_revocation { log.list_identity_controls(&identity) } else { Vec::new() };
        for grant in controls.into_iter().rev().filter_map(|control| authority.get_key_grant(control)) {
            let cancels_grant = |&control: &u32| authority.is_cancelled(grant, authority.get_control(control).history);
            if !heads.iter().rev().any(cancels_grant)
                && let Some(canceller) =
                    log.find_smallest_canceller(grant).filter(|canceller| !skipped.contains(canceller))
            {
                if is_eligible(canceller) { &mut heads } else { &mut skipped }.push(canceller);
            }
        }
        Self { log, heads: log.list_maximal_controls(heads) }
    }

    /// Adds the newest `identity_merge` by a live key that has settings, unless it is on top of a flood. A page needs the name.
    pub fn with_settings(mut self) -> Self {
        let (log, authority) = (self.log, &self.log.authority);
        let has_settings = |&control: &u32| {
            let post = authority.get_post(control);
            *post.kind() == Kind::IdentityMerge
                && !KeyRecord::split_body(post.body().bytes_or_empty()).1.is_empty()
                && log.is_live(authority.get_control(control).proofs.key_grant)
        };
        let newest = log.list_identity_controls(&log.tangle()).into_iter().rfind(has_settings);
        self.heads.extend(newest.filter(|&control| is_history_small(log, control)));
        Self { log, heads: log.list_maximal_controls(self.heads) }
    }

    pub fn list_heads(&self) -> Vec<PostId> {
        self.heads.iter().map(|&head| self.log.authority.get_control(head).id).collect()
    }

    /// Tells whether `id` is a needed post or in the past of one.
    pub fn contains(&self, id: &PostId) -> bool {
        let authority = &self.log.authority;
        let is_in_history = |head: u32, control| authority.sets.contains(authority.get_control(head).history, control);
        authority.find_control(id).is_some_and(|control| self.heads.iter().any(|&head| is_in_history(head, control)))
    }

    /// Lists the needed posts and their ancestors that `feed` lacks, ancestors first.
    pub fn list_missing_posts(&self, feed: &Graph) -> Vec<VerifiedPost> {
        if self.list_heads().iter().all(|id| feed.contains_control(id)) {
            return Vec::new();
        }
        let posts = self.log.iterate_identity_posts(&self.log.tangle());
        posts.filter(|post| self.contains(&post.id()) && !feed.contains_control(&post.id())).cloned().collect()
    }
}
