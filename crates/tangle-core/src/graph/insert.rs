//! Holds or judges arriving posts. Every traversal uses an explicit stack or queue.

use smallvec::SmallVec;

use super::append::{Edges, iterate_ancestors};
use super::held::HeldPost;
use super::log::{EntryKind, NewEntry};
use super::prefetch::PREFETCH_GROUP_SIZE;
use super::{Graph, InsertOutcome};
use crate::authorization::{ControlSet, NONE, Proofs};
use crate::{Kind, Post, PostId, Rejection, VerifiedPost};

/// The steps that one post costs besides its set operations, and again each of its ancestors.
const STEPS_PER_LOOKUP: usize = 32;

/// The state of one call of [`Graph::insert_within_budget`].
#[derive(Default)]
struct Insertion {
    outcome: InsertOutcome,
    held_ids: Vec<PostId>,
    step_limit: u64,
}

/// Why a post is not appended.
enum Failure {
    Rejected(Rejection),
    /// The step limit was reached among the identity posts that it links.
    Paused,
}

impl From<Rejection> for Failure {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

impl Graph {
    /// Judges, holds or appends `posts`, which may be in any order and may repeat known posts.
    /// After a restart, the stored held posts return through this method too.
    pub fn insert(&mut self, mut posts: Vec<VerifiedPost>) -> InsertOutcome {
        self.insert_within_budget(&mut posts, &mut { u64::MAX })
    }

    /// Like [`Graph::insert`], but subtracts its work from `step_budget`, and stops after the post that
    /// exhausts it. It leaves the remaining input in `posts`, and released posts held; a later call
    /// continues with both. A step takes about 10 ns, and the count is deterministic.
    pub fn insert_within_budget(&mut self, posts: &mut Vec<VerifiedPost>, step_budget: &mut u64) -> InsertOutcome {
        let step_limit = self.authority.sets.get_step_count().saturating_add(*step_budget);
        let mut insertion = Insertion { step_limit, ..Insertion::default() };
        insertion.outcome.appended.reserve(posts.len());
        let mut input = std::mem::take(posts).into_iter();
        let mut unfetched_count = input.len();
        while self.authority.sets.get_step_count() < step_limit {
            self.log.update_table();
            if self.judge_pending_identity_posts(&mut insertion).is_err() {
                break;
            }
            if let Some(post) = self.held.take_ready_post() {
                let edges = self.resolve_edges(&post);
                self.judge_own_post(post, edges, &mut insertion);
                continue;
            }
            if input.len() == unfetched_count {
                unfetched_count = unfetched_count.saturating_sub(PREFETCH_GROUP_SIZE);
                self.prefetch_for_insertion(&input.as_slice()[..input.len() - unfetched_count]);
            }
            let Some(post) = input.next() else { break };
            self.admit_post(post, &mut insertion);
        }
        posts.extend(input);
        *step_budget = step_limit.saturating_sub(self.authority.sets.get_step_count());
        for id in &insertion.held_ids {
            self.held.detach_post(id);
            insertion.outcome.held.extend(self.get_held_post(id).cloned());
        }
        if self.held.is_mostly_vacant() && !self.held.has_ready_posts() {
            self.rebuild_held_pool();
        }
        insertion.outcome
    }

    /// Recomputes what the held posts wait for. None has a rejected ancestor, so all are held again.
    pub(super) fn rebuild_held_pool(&mut self) {
        let mut insertion = Insertion::default();
        std::mem::take(&mut self.held).into_posts().for_each(|post| self.hold_post(post, &mut insertion));
        debug_assert!(insertion.outcome.rejected.is_empty());
    }

    fn count_post_steps(&self, post: &Post) {
        self.authority.sets.add_steps(STEPS_PER_LOOKUP * (1 + post.header().parents.len() + post.header().links.len()));
    }

    fn admit_post(&mut self, post: VerifiedPost, insertion: &mut Insertion) {
        let (id, tangle) = (post.id(), post.tangle());
        if self.contains(&id) {
            insertion.outcome.duplicate_count += 1;
        } else if let Some(rejection) = self.rejected.get_rejection(&id) {
            insertion.outcome.rejected.push((id, rejection.clone()));
        } else if tangle != self.tangle && (!post.kind().is_in_identity_log() || self.is_identity_log()) {
            self.reject_post(id, Rejection::WrongTangle { expected: self.tangle, actual: tangle }, insertion);
        } else if let Some(edges) = (tangle == self.tangle).then(|| self.resolve_edges(&post)).flatten() {
            self.judge_own_post(post, Some(edges), insertion);
        } else {
            insertion.held_ids.push(id);
            self.hold_post(post, insertion);
        }
    }

    fn hold_post(&mut self, post: VerifiedPost, insertion: &mut Insertion) {
        self.count_post_steps(&post);
        let unjudged: SmallVec<[PostId; 8]> = iterate_ancestors(&post)
            .filter(|id| self.log.find_index(id).is_none() && self.find_unlinked_control(id).is_none())
            .copied()
            .collect();
        if let Some(&ancestor) = unjudged.iter().find(|id| self.rejected.get_rejection(id).is_some()) {
            return self.reject_post(post.id(), Rejection::RejectedAncestor { ancestor }, insertion);
        }
        let unavailable_count = unjudged.iter().filter(|id| !self.is_available_identity_post(id)).count() as u32;
        let is_linked = post.tangle() != self.tangle;
        self.held.insert_post(HeldPost { post, is_linked, unavailable_count }, &unjudged);
    }

    fn is_available_identity_post(&self, id: &PostId) -> bool {
        self.held.find_post(id).is_some_and(|held| held.unavailable_count == 0 && held.is_linked)
    }

    /// Rejects a post that is not held, and every held descendant.
    fn reject_post(&mut self, id: PostId, rejection: Rejection, insertion: &mut Insertion) {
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

    /// Judges a post of this tangle whose ancestors are available. `edges` is present if all are in the log.
    fn judge_own_post(&mut self, post: VerifiedPost, edges: Option<Edges>, insertion: &mut Insertion) {
        self.count_post_steps(&post);
        let judgement = match edges {
            Some(edges) => self.judge_with_logged_links(&post, edges).map_err(Failure::from),
            None => self.judge_with_new_links(&post, insertion),
        };
        let id = post.id();
        let (edges, history, proofs) = match judgement {
            Ok(judgement) => judgement,
            Err(Failure::Rejected(rejection)) => return self.reject_post(id, rejection, insertion),
            Err(Failure::Paused) => {
                insertion.held_ids.push(id);
                return self.hold_post(post, insertion);
            }
        };
        if post.kind().is_control() {
            let control = self.authority.add_control(&post, history, proofs);
            self.append_control(control, &edges);
        } else {
            let kind = if matches!(post.kind(), Kind::Content) { EntryKind::Content } else { EntryKind::Merge };
            let ((parents, links), timestamp) = (edges.split_at(post.header().parents.len()), post.header().timestamp);
            self.append_entry(NewEntry { id, kind, timestamp, parents, links, history, proofs });
        }
        insertion.outcome.appended.push(post);
        self.held.release_dependents(&id);
    }

    fn check_parent(&self, post: &Post, parent: u32) -> Result<(), Rejection> {
        let entry = self.log.get_entry(parent);
        // Control post 0 is always an `identity_root`, so it is the root only in an identity log.
        let is_identity_log = self.root == 0;
        if entry.kind == EntryKind::Linked || post.kind().is_in_identity_log() != is_identity_log {
            return Err(Rejection::ForeignParent { parent: self.get_id(parent) });
        }
        Ok(())
    }

    fn judge_with_logged_links(&self, post: &Post, edges: Edges) -> Result<(Edges, ControlSet, Proofs), Rejection> {
        let (parents, links) = edges.split_at(post.header().parents.len());
        parents.iter().try_for_each(|&parent| self.check_parent(post, parent))?;
        if let Some(&link) = links.iter().find(|&&link| self.log.get_entry(link).kind != EntryKind::Linked) {
            return Err(Rejection::InvalidLink { link: self.get_id(link) });
        }
        let past = self.unite_histories(&edges);
        let proofs = self.authority.judge_post(post, past)?;
        Ok((edges, past, proofs))
    }

    /// Judges a feed post and the identity posts that it links, and appends those if the post is valid.
    fn judge_with_new_links(
        &mut self,
        post: &Post,
        insertion: &mut Insertion,
    ) -> Result<(Edges, ControlSet, Proofs), Failure> {
        let header = post.header();
        let mut edges = Edges::new();
        for parent in &header.parents {
            let index = self.log.find_index(parent).ok_or(Rejection::ForeignParent { parent: *parent })?;
            self.check_parent(post, index)?;
            edges.push(index);
        }
        self.authenticate_author(post, insertion)?;
        let mut links = Vec::with_capacity(header.links.len());
        for link in &header.links {
            self.judge_identity_posts(link, insertion)?;
            let is_identity_post =
                |&control: &u32| self.authority.get_control(control).post.kind().is_in_identity_log();
            match self.authority.find_control(link).filter(is_identity_post) {
                Some(control) => links.push(control),
                None if self.log.find_index(link).is_some() => {
                    return Err(Rejection::InvalidLink { link: *link }.into());
                }
                None => return Err(Rejection::RejectedAncestor { ancestor: *link }.into()),
            }
        }
        let link_histories = links.iter().map(|&control| self.authority.get_control(control).history);
        let past = self.authority.sets.compute_union(link_histories.chain([self.unite_histories(&edges)]));
        let proofs = self.authority.judge_post(post, past)?;
        for control in self.authority.sets.list_members(past, self.history, 0) {
            let linked = self.authority.get_control(control).post.clone();
            let linked_edges = self.resolve_edges(&linked).expect("control indexes are in topological order");
            self.unlinked_controls.remove(&control);
            self.append_control(control, &linked_edges);
            insertion.outcome.appended.push(linked);
        }
        edges.extend(links.iter().map(|&control| self.authority.get_control(control).log_index));
        Ok((edges, past, proofs))
    }

    /// Checks that a member's key signed `post`, judging only posts of that member's identity log.
    fn authenticate_author(&mut self, post: &Post, insertion: &mut Insertion) -> Result<(), Failure> {
        let (header, identity) = (post.header(), post.identity());
        if header.role_proof.is_some_and(|proof| self.authority.find_role_grant(&proof, &identity).is_none()) {
            return Err(Rejection::for_missing_role(post.kind(), identity).into());
        }
        if let Some(proof) = &header.key_proof
            && self.held.find_post(proof).is_some_and(|held| held.post.tangle() == identity)
        {
            self.judge_identity_posts(proof, insertion)?;
        }
        Ok(self.authority.resolve_proofs(post).map(drop)?)
    }

    /// Judges the held identity post `id`, if it is available, and its held ancestors.
    fn judge_identity_posts(&mut self, id: &PostId, insertion: &mut Insertion) -> Result<(), Failure> {
        if self.is_available_identity_post(id) {
            self.held.pending_identity_slots.extend(self.held.find_slot(id));
        }
        self.judge_pending_identity_posts(insertion)
    }

    /// Continues the traversal of `judge_identity_posts` up to the step limit.
    fn judge_pending_identity_posts(&mut self, insertion: &mut Insertion) -> Result<(), Failure> {
        while let Some(&slot) = self.held.pending_identity_slots.last() {
            if self.authority.sets.get_step_count() >= insertion.step_limit {
                return Err(Failure::Paused);
            }
            self.authority.sets.add_steps(STEPS_PER_LOOKUP);
            let parents = self.held.list_parents_in_same_log(slot);
            if !parents.is_empty() {
                self.held.pending_identity_slots.extend(parents);
                continue;
            }
            self.held.pending_identity_slots.pop();
            let Some(post) = self.held.remove_post(slot) else { continue };
            self.count_post_steps(&post);
            match self.judge_linked_post(&post) {
                Ok((past, proofs)) => {
                    self.held.take_dependents(&post.id());
                    self.unlinked_controls.insert(self.authority.add_control(&post, past, proofs));
                }
                Err(rejection) => self.reject_post(post.id(), rejection, insertion),
            }
        }
        Ok(())
    }

    fn judge_linked_post(&self, post: &Post) -> Result<(ControlSet, Proofs), Rejection> {
        let mut histories: SmallVec<[ControlSet; 4]> = SmallVec::new();
        for parent in &post.header().parents {
            let control = self.authority.controls.get(self.authority.find_control(parent).unwrap_or(NONE) as usize);
            let control = control.filter(|control| control.post.tangle() == post.tangle());
            histories.push(control.ok_or(Rejection::ForeignParent { parent: *parent })?.history);
        }
        let past = self.authority.sets.compute_union(histories);
        Ok((past, self.authority.judge_post(post, past)?))
    }
}
