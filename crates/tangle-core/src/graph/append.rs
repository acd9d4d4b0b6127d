//! Appends valid posts to the log: newly judged ones, and stored ones after a restart.

use smallvec::SmallVec;

use super::log::{EntryKind, NewEntry};
use super::{Graph, RestoreError, StoredContent};
use crate::authorization::{ControlSet, Proofs};
use crate::limits::{MAX_LINKS, MAX_PARENTS};
use crate::{Post, PostId, VerifiedPost};

/// The log indexes of a post's parents and then its links.
pub(super) type Edges = SmallVec<[u32; 16]>;

pub(super) fn iterate_ancestors(post: &Post) -> impl Iterator<Item = &PostId> {
    post.header().parents.iter().chain(&post.header().links)
}

impl Graph {
    /// Allocates for `entry_count` more entries.
    pub fn reserve(&mut self, entry_count: usize) {
        self.log.reserve(entry_count);
    }

    /// Appends a stored `content` or `merge` post without judging it again.
    pub fn restore_content(&mut self, entry: StoredContent<'_>) -> Result<(), RestoreError> {
        let StoredContent { id, is_merge, timestamp, parents, links, key_proof, role_proof } = entry;
        let index = self.len();
        let create_error = |reason| RestoreError { id, index, reason };
        if parents.is_empty() || parents.len() > MAX_PARENTS || links.len() > MAX_LINKS {
            return Err(create_error("the number of parents or links is out of range"));
        }
        if parents.iter().chain(links).chain([&key_proof, &role_proof]).any(|&ancestor| ancestor >= index) {
            return Err(create_error("an ancestor or proof is not an earlier entry"));
        }
        let proofs = match self.restored_proofs.get(&(key_proof, role_proof)) {
            Some(&proofs) => proofs,
            None => self
                .resolve_stored_proofs(key_proof, role_proof)
                .ok_or_else(|| create_error("a proof names no grant"))?,
        };
        let history = self.unite_histories(parents.iter().chain(links));
        let kind = if is_merge { EntryKind::Merge } else { EntryKind::Content };

        self.append_entry(NewEntry { id, kind, timestamp, parents, links, history, proofs });
        Ok(())
    }

    fn resolve_stored_proofs(&mut self, key_proof: u32, role_proof: u32) -> Option<Proofs> {
        let key_grant = self.authority.get_key_grant(self.get_control_index(key_proof)?)?;
        let role_grant = self.authority.find_role_grant_of_key(self.log.get_id(role_proof), key_grant)?;
        let proofs = Proofs { key_grant, role_grant };
        self.restored_proofs.insert((key_proof, role_proof), proofs);
        Some(proofs)
    }

    /// Appends a stored control post, of this tangle or linked, without judging it again.
    pub fn restore_control(&mut self, post: VerifiedPost) -> Result<(), RestoreError> {
        let (id, index) = (post.id(), self.len());
        let create_error = |reason| RestoreError { id, index, reason };
        if !post.kind().is_control() || self.authority.find_control(&id).is_some() {
            return Err(create_error("it is not a new control post"));
        }
        if post.tangle() != self.tangle && !post.kind().is_in_identity_log() {
            return Err(create_error("it belongs to another feed"));
        }
        let edges = self.resolve_edges(&post).ok_or_else(|| create_error("an ancestor is not an earlier entry"))?;
        let proofs = self.authority.resolve_proofs(&post).map_err(|_| create_error("a proof names no grant"))?;
        let control = self.authority.add_control(&post, self.unite_histories(&edges), proofs);
        self.append_control(control, &edges);
        Ok(())
    }

    /// Returns `None` if an ancestor is not in the log.
    pub(super) fn resolve_edges(&self, post: &Post) -> Option<Edges> {
        let mut edges = Edges::new();
        for id in iterate_ancestors(post) {
            edges.push(self.log.find_parent_index(id)?);
        }
        Some(edges)
    }

    pub(super) fn unite_histories<'a>(&self, indexes: impl IntoIterator<Item = &'a u32>) -> ControlSet {
        self.authority.sets.compute_union(indexes.into_iter().map(|&index| self.get_history(index)))
    }

    pub(super) fn append_entry(&mut self, entry: NewEntry) -> u32 {
        self.chains.append_entry(&entry, &self.authority);
        self.log.append_entry(entry)
    }

    pub(super) fn append_control(&mut self, control_index: u32, edges: &[u32]) {
        let control = self.authority.get_control(control_index);
        let (id, history, proofs, header) = (control.id, control.history, control.proofs, control.post.header());
        let (tangle, timestamp) = (control.post.tangle(), header.timestamp);
        let (parents, links) = edges.split_at(header.parents.len());
        let kind = if tangle == self.tangle { EntryKind::Control } else { EntryKind::Linked };
        let index = self.append_entry(NewEntry { id, kind, timestamp, parents, links, history, proofs });
        self.authority.controls[control_index as usize].log_index = index;
        self.history = self.authority.sets.insert_members(self.history, &[control_index]);
        if kind == EntryKind::Linked {
            self.linked_controls.entry(tangle).or_default().push(control_index);
        } else {
            self.own_controls.push(control_index);
        }
        if id == self.tangle {
            self.root = control_index;
        }
    }
}
