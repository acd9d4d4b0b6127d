//! Holds or authorizes arriving posts. Every traversal uses an explicit stack or queue.
//!
//! A post leaves the input or the held pool only after its last read, so an insertion can continue after a page fault.

use std::vec;

use smallvec::SmallVec;

use super::append::{Edges, iterate_ancestors};
use super::held::HeldPost;
use super::log::{EntryKind, NewEntry};
use super::{Graph, InsertOutcome};
use crate::authorization::{ControlSet, PreparedControl, Proofs};
use crate::{Kind, PageFault, Post, PostId, Rejection, VerifiedPost, catch_page_fault, visit_past_faults};

/// The steps that one post costs besides its set operations, and again each of its ancestors.
pub(super) const STEPS_PER_LOOKUP: usize = 32;
const LOOKAHEAD_POST_COUNT: usize = 128;

/// The state of one call of [`Graph::insert_within_budget`].
#[derive(Default)]
pub(super) struct Insertion {
    outcome: InsertOutcome,
    held_ids: Vec<PostId>,
    pub step_limit: u64,
}

/// Why a post is not appended.
pub(super) enum Failure {
    Rejected(Rejection),
    /// The step limit was reached among the identity posts that it links.
    Paused,
}

impl From<Rejection> for Failure {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

/// What appending a valid post of the graph's own tangle takes.
pub(super) struct Authorization {
    /// The identity posts that enter the log before it, each with its control index and its edges.
    pub linked_posts: Vec<(VerifiedPost, u32, Edges)>,
    pub edges: Edges,
    pub past: ControlSet,
    pub proofs: Proofs,
}

impl Graph {
    /// Holds, rejects or appends `posts`, which may be in any order and may repeat known posts.
    /// A graph with a page source needs [`Graph::insert_within_budget`], because a fault here loses the outcome.
    pub fn insert(&mut self, mut posts: Vec<VerifiedPost>) -> InsertOutcome {
        let (outcome, fault) = self.insert_within_budget(&mut posts, &mut { u64::MAX });
        fault.map_or(outcome, |fault| fault.raise())
    }

    /// Like [`Graph::insert`], but subtracts its work from `step_budget`, and stops after the post that exhausts it or
    /// at a page fault. It leaves the remaining input in `posts`, and released posts held; a later call continues with
    /// both. A step takes about 10 ns, and the count is deterministic.
    pub fn insert_within_budget(
        &mut self,
        posts: &mut Vec<VerifiedPost>,
        step_budget: &mut u64,
    ) -> (InsertOutcome, Option<PageFault>) {
        let step_limit = self.authority.sets.get_step_count().saturating_add(*step_budget);
        let mut insertion = Insertion { step_limit, ..Insertion::default() };
        insertion.outcome.appended.reserve(posts.len());
        let mut input = std::mem::take(posts).into_iter();
        let fault = catch_page_fault(|| self.insert_posts(&mut input, &mut insertion)).err();
        *posts = input.collect();
        if fault.as_ref().is_some_and(|fault| fault.error.kind() == std::io::ErrorKind::WouldBlock) {
            let are_old = insertion.outcome.duplicate_count > 0 || !insertion.held_ids.is_empty();
            self.request_pages_ahead(posts, are_old || self.log.content_index.is_some());
        }
        *step_budget = step_limit.saturating_sub(self.authority.sets.get_step_count());
        for id in &insertion.held_ids {
            self.held.detach_post(id);
            insertion.outcome.held.extend(self.get_held_post(id).cloned());
        }
        if self.held.is_mostly_vacant() && !self.held.has_ready_posts() {
            self.rebuild_held_pool();
        }
        (insertion.outcome, fault)
    }

    /// Loads or reads from the source every page that inserting `posts` needs. It changes nothing.
    pub fn prefetch_insertion(&self, posts: &[VerifiedPost]) {
        let Some(first) = posts.first().filter(|_| self.get_stored_count() > 0) else { return };
        let continues_chain = |[parent, post]: &[VerifiedPost; 2]| {
            let (header, first) = (post.header(), first.header());
            !post.kind().is_control()
                && header.parents.contains(&parent.id())
                && header.parents.iter().all(|id| *id == parent.id() || first.parents.contains(id))
                && header.links.is_empty()
                && (header.key_proof, header.role_proof) == (first.key_proof, first.role_proof)
        };
        // An announcement of an epoch is tried on a fork, whose pages then serve the fork for the posts under that epoch.
        let is_chain = first.tangle() == self.tangle
            && !matches!(first.kind(), crate::Kind::Merge)
            && posts.array_windows().all(continues_chain);
        if is_chain && self.get_held_count() == 0 && !self.contains_post(first) && self.resolve_edges(first).is_some() {
            self.prefetch_own_post(first);
            // The first post's parents are no longer heads when a later post names them.
            let later_parents = posts[1..].iter().flat_map(|post| &post.header().parents);
            later_parents.filter(|id| first.header().parents.contains(id)).for_each(|id| _ = self.log.find_index(id));
        } else {
            self.fork().insert(posts.to_vec());
        }
    }

    /// Runs `read` on this graph as it would be with `posts`, and with the held posts that those release.
    pub fn preview_insertion<T>(&self, posts: &[VerifiedPost], read: impl FnOnce(&Self) -> T) -> T {
        let mut fork = self.fork();
        fork.insert(posts.to_vec());
        read(&fork)
    }

    /// Loads the pages that appending `post` needs, if its ancestors are in the log.
    pub fn prefetch_own_post(&self, post: &Post) {
        let edges = self.resolve_edges(post);
        if let Some(Ok(authorization)) = edges.map(|edges| self.authorize_with_logged_links(post, edges)) {
            self.prepare_own_post(post, &authorization);
        }
    }

    /// Makes one load cover the authors of the next posts too and, if they `are_old`, their IDs and ancestors.
    fn request_pages_ahead(&self, posts: &[VerifiedPost], are_old: bool) {
        let posts = || posts.iter().take(LOOKAHEAD_POST_COUNT);
        let read_author = |post: &VerifiedPost| {
            let Ok(proofs) = self.authority.resolve_proofs(post) else { return };
            self.prepare_entry(proofs, false);
        };
        let ids = posts()
            .filter(|_| are_old)
            .flat_map(|post| post.header().parents.iter().copied().take(1).chain([post.id()]));
        let _ = catch_page_fault(|| visit_past_faults(posts(), read_author));
        let _ = catch_page_fault(|| visit_past_faults(ids, |id| _ = self.log.find_index(&id)));
    }

    fn insert_posts(&mut self, input: &mut vec::IntoIter<VerifiedPost>, insertion: &mut Insertion) {
        while self.authority.sets.get_step_count() < insertion.step_limit
            && self.authorize_pending_identity_posts(insertion).is_ok()
        {
            if let Some(post) = self.held.find_ready_post() {
                self.insert_own_post(post.clone(), self.resolve_edges(&post), insertion);
            } else if let Some(post) = input.as_slice().first() {
                self.admit_post(post.clone(), insertion);
                input.next();
            } else {
                break;
            }
        }
    }

    /// Recomputes what the held posts wait for, without reading a page. None has a rejected ancestor, so all are held again.
    pub(super) fn rebuild_held_pool(&mut self) {
        let (old_pool, mut insertion) = (std::mem::take(&mut self.held), Insertion::default());
        for post in old_pool.iterate_posts() {
            let awaited = iterate_ancestors(post).copied().filter(|id| old_pool.is_awaited(id)).collect();
            self.hold_until(post.clone(), awaited, &mut insertion);
        }
        debug_assert!(insertion.outcome.rejected.is_empty());
    }

    pub(super) fn count_post_steps(&self, post: &Post) {
        self.authority.sets.add_steps(STEPS_PER_LOOKUP * (1 + post.header().parents.len() + post.header().links.len()));
    }

    fn admit_post(&mut self, post: VerifiedPost, insertion: &mut Insertion) {
        let (id, tangle) = (post.id(), post.tangle());
        if self.contains_post(&post) {
            self.authority.sets.add_steps(STEPS_PER_LOOKUP);
            insertion.outcome.duplicate_count += 1;
        } else if let Some(rejection) = self.rejected.get_rejection(&id) {
            insertion.outcome.rejected.push((id, rejection.clone()));
        } else if tangle != self.tangle && (!post.kind().is_in_identity_log() || self.is_identity_log()) {
            self.reject_post(id, Rejection::WrongTangle { expected: self.tangle, actual: tangle }, insertion);
        } else if let Some(edges) = (tangle == self.tangle).then(|| self.resolve_edges(&post)).flatten() {
            self.insert_own_post(post, Some(edges), insertion);
        } else {
            self.hold_post(post, insertion);
        }
    }

    fn hold_post(&mut self, post: VerifiedPost, insertion: &mut Insertion) {
        let is_awaited = |id: &PostId| {
            self.held.find_slot(id).is_some()
                || (self.find_unlinked_control(id).is_none() && self.log.find_index(id).is_none())
        };
        let awaited = iterate_ancestors(&post).copied().filter(is_awaited).collect();
        insertion.held_ids.push(post.id());
        self.hold_until(post, awaited, insertion);
    }

    /// Holds `post`, whose ancestors `awaited` are not known to be valid.
    fn hold_until(&mut self, post: VerifiedPost, awaited: SmallVec<[PostId; 8]>, insertion: &mut Insertion) {
        self.count_post_steps(&post);
        if let Some(&ancestor) = awaited.iter().find(|id| self.rejected.get_rejection(id).is_some()) {
            return self.reject_post(post.id(), Rejection::RejectedAncestor { ancestor }, insertion);
        }
        let unavailable_count = awaited.iter().filter(|id| !self.is_available_identity_post(id)).count() as u32;
        let is_linked = post.tangle() != self.tangle;
        self.held.insert_post(HeldPost { post, is_linked, unavailable_count }, &awaited);
    }

    pub(super) fn is_available_identity_post(&self, id: &PostId) -> bool {
        self.held.find_post(id).is_some_and(|held| held.unavailable_count == 0 && held.is_linked)
    }

    /// Rejects a post that is not held, and every held descendant.
    pub(super) fn reject_post(&mut self, id: PostId, rejection: Rejection, insertion: &mut Insertion) {
        let mut stack = vec![(id, rejection)];
        while let Some((ancestor, rejection)) = stack.pop() {
            for slot in self.held.take_dependents(&ancestor) {
                let dependent = self.held.remove_post(slot);
                stack.extend(dependent.map(|post| (post.id(), Rejection::RejectedAncestor { ancestor })));
            }
            self.rejected.insert_rejection(ancestor, rejection.clone());
            insertion.outcome.rejected.push((ancestor, rejection));
        }
    }

    /// Appends or rejects a post of this tangle whose ancestors are available. `edges` is present if all are in the
    /// log. Otherwise the post is held, and stays so if the insertion pauses.
    fn insert_own_post(&mut self, post: VerifiedPost, edges: Option<Edges>, insertion: &mut Insertion) {
        self.count_post_steps(&post);
        let (id, slot) = (post.id(), self.held.find_slot(&post.id()));
        let result = match edges {
            Some(edges) => self.authorize_with_logged_links(&post, edges),
            None => match self.authorize_with_new_links(&post, insertion) {
                Ok(authorization) => Ok(authorization),
                Err(Failure::Rejected(rejection)) => Err(rejection),
                Err(Failure::Paused) => return,
            },
        };
        let control = result.as_ref().ok().and_then(|authorization| self.prepare_own_post(&post, authorization));
        // The rejection of an identity post that it links has already rejected it.
        if slot.is_some_and(|slot| self.held.remove_post(slot).is_none()) {
            return;
        }
        if let (Ok(authorization), Some(_), Some(_)) = (&result, slot, &self.pager) {
            self.released_posts.push((self.len() + authorization.linked_posts.len() as u32, post.clone()));
        }
        match result {
            Ok(authorization) => self.mutate(|graph| graph.append_own_post(post, authorization, control, insertion)),
            Err(rejection) => self.reject_post(id, rejection, insertion),
        }
    }

    fn prepare_own_post(&self, post: &Post, authorization: &Authorization) -> Option<Box<PreparedControl>> {
        let Authorization { past, proofs, .. } = *authorization;
        self.prepare_entry(proofs, false);
        post.kind().is_control().then(|| Box::new(self.prepare_new_control(post, past, proofs)))
    }

    fn append_own_post(
        &mut self,
        post: VerifiedPost,
        Authorization { linked_posts, edges, past, proofs }: Authorization,
        control: Option<Box<PreparedControl>>,
        insertion: &mut Insertion,
    ) {
        for (linked_post, control, edges) in linked_posts {
            self.append_control(&linked_post, control, &edges);
            insertion.outcome.appended.push(linked_post);
        }
        let id = post.id();
        if let Some(control) = control {
            self.append_new_control(&post, *control, &edges);
        } else {
            let kind = if matches!(post.kind(), Kind::Content) { EntryKind::Content } else { EntryKind::Merge };
            let ((parents, links), timestamp) = (edges.split_at(post.header().parents.len()), post.header().timestamp);
            let (order, references) = (post.header().get_order(), post.header().get_references());
            self.append_entry(NewEntry {
                id,
                kind,
                timestamp,
                parents,
                links,
                history: past,
                proofs,
                order,
                references,
            });
        }
        insertion.outcome.appended.push(post);
        self.held.release_dependents(&id);
    }

    pub(super) fn check_parent(&self, post: &Post, parent: u32) -> Result<(), Rejection> {
        let entry = self.log.get_entry(parent);
        if entry.kind.is_linked() || post.kind().is_in_identity_log() != self.is_identity_log() {
            return Err(Rejection::ForeignParent { parent: entry.id });
        }
        if entry.has_signed_order != post.header().get_order().is_some() {
            return Err(Rejection::WrongFormat { parent: entry.id });
        }
        if entry.can_be_head() {
            return Ok(());
        }
        let target =
            post.header().get_references().filter(|references| references.has_target).map(|_| post.header().parents[0]);
        let parent_target = if entry.kind == EntryKind::Content { Some(parent) } else { self.get_target(parent) };
        match target.is_some() && target == parent_target.map(|index| self.get_id(index)) {
            true => Ok(()),
            false => Err(Rejection::ContentParent { parent: entry.id }),
        }
    }

    fn authorize_with_logged_links(&self, post: &Post, edges: Edges) -> Result<Authorization, Rejection> {
        let (parents, links) = edges.split_at(post.header().parents.len());
        parents.iter().try_for_each(|&parent| self.check_parent(post, parent))?;
        if let Some(&link) = links.iter().find(|&&link| !self.log.get_entry(link).kind.is_linked()) {
            return Err(Rejection::InvalidLink { link: self.get_id(link) });
        }
        let past = self.unite_histories(&edges);
        let proofs = self.authority.authorize_post(post, past)?;
        Ok(Authorization { linked_posts: Vec::new(), edges, past, proofs })
    }
}
