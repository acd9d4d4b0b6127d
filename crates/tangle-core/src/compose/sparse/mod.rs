//! Chooses the ancestors of the sparse posts of format 2, whose pasts have only the control posts that concern them.
//!
//! This is a policy, on which no verdict depends. `models/format2/README.md` states it.

mod admin_revocations;
mod budget;
mod identity_posts;
mod lateness;
mod role_proof;
mod seen_lists;

pub(crate) use self::admin_revocations::AdminRevocationCache;
use self::admin_revocations::AdminRevocations;
pub(super) use self::identity_posts::NeededPosts;
pub(crate) use self::lateness::Lateness;
pub(super) use self::role_proof::{find_dense_proof, select_sparse_proof};
pub(super) use self::seen_lists::{Listing, create_listing};
use crate::authorization::{ControlSet, Proofs};
use crate::{Graph, IdentityId, PostId, Role};

/// A summary is signed if it saves at least this many parents of each message.
const MIN_SUMMARY_SAVING: usize = 2;

/// The ancestors of one sparse post.
pub(super) struct Citation<'a> {
    feed: &'a Graph,
    /// Control indexes. Some may be in the pasts of others.
    controls: Vec<u32>,
    /// The identity posts to link, which the feed may lack.
    links: Vec<PostId>,
}

impl<'a> Citation<'a> {
    /// Cites only the post that issues `role_grant`.
    pub fn new(feed: &'a Graph, role_grant: u32) -> Self {
        Self { feed, controls: vec![feed.authority.get_grant(role_grant).control], links: Vec::new() }
    }

    /// Cites what a message needs: no revoked admin and no revoked key of an admin can change it.
    pub fn for_message(feed: &'a Graph, role_grant: u32, own_posts: &NeededPosts) -> Self {
        let mut citation = Self::new(feed, role_grant).with_links(own_posts.list_heads());
        citation.controls.extend(&AdminRevocations::load(feed).cited);
        citation
    }

    /// Cites what a message needs, and the removals of `subject` that would otherwise cancel its grant by R2.
    pub fn for_grant(feed: &'a Graph, role_grant: u32, own_posts: &NeededPosts, subject_log: &Graph) -> Self {
        let mut citation = Self::for_message(feed, role_grant, own_posts)
            .with_links(NeededPosts::select_for_grant(subject_log, None).list_heads());
        let (authority, lateness) = (&feed.authority, Lateness::new(feed));
        let has_live_proofs = |removal: u32| {
            let Proofs { key_grant, role_grant } = authority.get_control(removal).proofs;
            !citation.cancels_grant(key_grant) && !citation.cancels_grant(role_grant)
        };
        let subject = authority.find_subject(&feed.tangle(), &subject_log.tangle().0);
        let mut removals = subject.map(|subject| subject.get_details().revocations.clone()).unwrap_or_default();
        removals.retain(|&removal| feed.contains_control_index(removal));
        removals.retain(|&removal| has_live_proofs(removal) || !lateness.is_late(removal));
        citation.controls.extend(removals);
        citation
    }

    /// Cites the least that makes a `revoke` of `subject` valid: one of its grants, and a canceller of each of its admin grants
    /// over which the author has no seniority.
    pub fn for_removal(feed: &'a Graph, role_grant: u32, subject: &IdentityId) -> Self {
        let (authority, mut citation) = (&feed.authority, Self::new(feed, role_grant));
        let smallest_grant = feed.select_smallest_grant(feed.iterate_role_grants(subject));
        citation.controls.extend(smallest_grant.map(|grant| authority.get_grant(grant).control));
        let revoker = authority.get_grant(role_grant).subject;
        for grant in feed.iterate_role_grants(subject).filter(|&grant| !authority.has_seniority(revoker, grant)) {
            if !citation.cancels_grant(grant) {
                citation.controls.extend(feed.find_smallest_canceller(grant));
            }
        }
        citation
    }

    /// Cites the revocations about admins directly. Returns `None` unless a summary under `role_grant` would shorten messages.
    pub fn for_summary(feed: &'a Graph, role_grant: u32) -> Option<Self> {
        let (authority, revocations) = (&feed.authority, AdminRevocations::load(feed));
        let (grant, citation) = (authority.get_grant(role_grant), Self::new(feed, role_grant));
        let is_parent = |control: &&u32| !authority.get_control(**control).is_identity_post();
        let has_proof = |&head: &u32| authority.sets.contains(citation.get_history(head), grant.control);
        (grant.get_role() >= Role::Admin
            && revocations.cited.iter().filter(is_parent).count() > MIN_SUMMARY_SAVING
            && revocations.heads.iter().any(has_proof))
        .then(|| Self { controls: revocations.heads.clone(), ..citation })
    }

    pub fn with_links(mut self, links: impl IntoIterator<Item = PostId>) -> Self {
        self.links.extend(links);
        self
    }

    fn get_history(&self, control: u32) -> ControlSet {
        self.feed.authority.get_control(control).history
    }

    fn cancels_grant(&self, grant: u32) -> bool {
        self.controls.iter().any(|&control| self.feed.authority.is_cancelled(grant, self.get_history(control)))
    }

    /// Returns the fewest parents and links that have all cited posts in their pasts.
    pub fn into_parents_and_links(mut self) -> (Vec<PostId>, Vec<PostId>) {
        let (feed, mut parents, mut links) = (self.feed, Vec::new(), Vec::new());
        for id in self.links {
            match feed.authority.find_control(&id).filter(|&control| feed.contains_control_index(control)) {
                Some(control) => self.controls.push(control),
                None => links.push(id),
            }
        }
        for control in
            feed.list_maximal_controls(self.controls).into_iter().map(|head| feed.authority.get_control(head))
        {
            if control.is_identity_post() { &mut links } else { &mut parents }.push(control.id);
        }
        (parents, links)
    }
}

impl Graph {
    /// Tells whether the post `control` is in the log.
    fn contains_control_index(&self, control: u32) -> bool {
        self.authority.sets.contains(self.history, control)
    }

    /// Returns the revocations in the log that cancel `grant`.
    pub(crate) fn list_logged_cancellers(&self, grant: u32) -> Vec<u32> {
        let mut cancellers = self.authority.list_cancellers(grant, 0);
        cancellers.retain(|&canceller| self.contains_control_index(canceller));
        cancellers
    }

    fn find_smallest_canceller(&self, grant: u32) -> Option<u32> {
        self.select_smallest_control(self.list_logged_cancellers(grant))
    }

    /// Returns, descending, those of `controls` that are in the past of no other. It creates no set, since sets are stored.
    fn list_maximal_controls(&self, mut controls: Vec<u32>) -> Vec<u32> {
        let (authority, mut histories) = (&self.authority, Vec::new());
        controls.sort_unstable_by(|left, right| right.cmp(left));
        // Descendants have greater indexes.
        controls.retain(|&control| {
            let is_maximal = !histories.iter().rev().any(|&history| authority.sets.contains(history, control));
            histories.extend(is_maximal.then(|| authority.get_control(control).history));
            is_maximal
        });
        controls
    }
}
