//! Authorizes the identity posts that a feed post brings into the feed.

use smallvec::SmallVec;

use super::Graph;
use super::append::Edges;
use super::insert::{Authorization, Failure, Insertion, STEPS_PER_LOOKUP};
use crate::authorization::{ControlSet, PreparedControl, get_present};
use crate::{Post, PostId, Rejection};

impl Graph {
    /// Authorizes a held feed post and the identity posts that it links.
    pub(super) fn authorize_with_new_links(
        &mut self,
        post: &Post,
        insertion: &mut Insertion,
    ) -> Result<Authorization, Failure> {
        let header = post.header();
        let mut edges = Edges::new();
        for parent in &header.parents {
            let index = self.log.find_parent_index(parent).ok_or(Rejection::ForeignParent { parent: *parent })?;
            self.check_parent(post, index)?;
            edges.push(index);
        }
        self.authenticate_author(post, insertion)?;
        let mut links = Vec::with_capacity(header.links.len());
        for link in &header.links {
            self.authorize_identity_posts(link, insertion)?;
            let is_identity_post = |&control: &u32| self.authority.get_control(control).is_identity_post();
            match self.authority.find_control(link).filter(is_identity_post) {
                Some(control) => links.push(control),
                None if self.log.find_index(link).is_some() => {
                    return Err(Rejection::InvalidLink { link: *link }.into());
                }
                None => return Err(Rejection::RejectedAncestor { ancestor: *link }.into()),
            }
        }
        let authority = &self.authority;
        let link_histories = links.iter().map(|&control| authority.get_control(control).history);
        let past = authority.sets.compute_union(link_histories.chain([self.unite_histories(&edges)]));
        let proofs = authority.authorize_post(post, past)?;

        // Control indexes are in topological order, and these posts get the next log indexes in that order.
        let new_controls = authority.sets.list_members(past, self.history, 0);
        let get_log_index = |control: u32| match new_controls.binary_search(&control) {
            Ok(offset) => self.len() + offset as u32,
            Err(_) => authority.get_control(control).log_index,
        };
        let prepare_linked_post = |&control: &u32| {
            let row = authority.get_control(control);
            self.prepare_control_entry(control, row, true);
            let linked_post = self.unlinked_controls[&row.id].1.clone();
            let parents = linked_post.header().parents.iter().filter_map(|parent| authority.find_control(parent));
            let edges: Edges = parents.map(get_log_index).collect();
            (linked_post, control, edges)
        };
        let linked_posts: Vec<_> = new_controls.iter().map(prepare_linked_post).collect();
        edges.extend(links.into_iter().map(get_log_index));
        let changed_entries = linked_posts.iter().flat_map(|(_, _, edges)| edges).chain(&edges);
        changed_entries.filter(|&&index| index < self.len()).for_each(|&index| _ = self.log.get_entry(index));
        Ok(Authorization { linked_posts, edges, past, proofs })
    }

    /// Checks that a member's key signed `post`, authorizing only posts of that member's identity log.
    fn authenticate_author(&mut self, post: &Post, insertion: &mut Insertion) -> Result<(), Failure> {
        let (header, identity) = (post.header(), post.identity());
        if header.role_proof.is_some_and(|proof| self.authority.find_role_grant(&proof, &identity).is_none()) {
            return Err(Rejection::for_missing_role(post.kind(), identity).into());
        }
        if let Some(proof) = &header.key_proof
            && self.held.find_post(proof).is_some_and(|held| held.post.tangle() == identity)
        {
            self.authorize_identity_posts(proof, insertion)?;
        }
        Ok(self.authority.resolve_proofs(post).map(drop)?)
    }

    /// Authorizes the held identity post `id`, if it is available, and its held ancestors.
    fn authorize_identity_posts(&mut self, id: &PostId, insertion: &mut Insertion) -> Result<(), Failure> {
        if self.is_available_identity_post(id) {
            self.held.pending_identity_slots.extend(self.held.find_slot(id));
        }
        self.authorize_pending_identity_posts(insertion)
    }

    /// Continues the traversal of `authorize_identity_posts` up to the step limit.
    pub(super) fn authorize_pending_identity_posts(&mut self, insertion: &mut Insertion) -> Result<(), Failure> {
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
            let result = self.held.get_slot(slot).map(|held| self.authorize_linked_post(&held.post));
            self.held.pending_identity_slots.pop();
            let Some((post, result)) = self.held.remove_post(slot).zip(result) else { continue };
            self.count_post_steps(&post);
            match result {
                Ok(prepared) => {
                    self.held.take_dependents(&post.id());
                    let control = self.mutate(|graph| graph.authority.add_control(&post, prepared));
                    self.unlinked_controls.insert(post.id(), (control, post));
                }
                Err(rejection) => self.reject_post(post.id(), rejection, insertion),
            }
        }
        Ok(())
    }

    fn authorize_linked_post(&self, post: &Post) -> Result<PreparedControl, Rejection> {
        let authority = &self.authority;
        let get_history = |parent: &PostId| {
            let control = authority.get_control(authority.find_control(parent)?);
            (authority.get_control(get_present(control.identity_root)?).id == post.tangle()).then_some(control.history)
        };
        let mut histories: SmallVec<[ControlSet; 4]> = SmallVec::new();
        for parent in &post.header().parents {
            histories.push(get_history(parent).ok_or(Rejection::ForeignParent { parent: *parent })?);
        }
        let past = authority.sets.compute_union(histories);
        Ok(authority.prepare_control(post, past, authority.authorize_post(post, past)?))
    }
}
