//! Appends valid posts to the log: newly authorized ones, and stored ones that the pages do not cover.
//!
//! Each append first reads every row that it needs, so that a page fault cannot interrupt its changes.

use smallvec::SmallVec;

use super::log::{ContentIndex, EntryKind, NewEntry, ProofPosts};
use super::{Graph, RestoreError, RootKind, StoredContent};
use crate::authorization::{Control, ControlSet, PreparedControl, Proofs, get_present};
use crate::limits::{MAX_LINKS, MAX_PARENTS};
use crate::{Kind, Post, PostId, VerifiedPost};

/// The log indexes of a post's parents and then its links.
pub(super) type Edges = SmallVec<[u32; 16]>;

pub(super) fn iterate_ancestors(post: &Post) -> impl Iterator<Item = &PostId> {
    post.header().parents.iter().chain(&post.header().links)
}

impl Graph {
    /// Appends a stored `content` or `merge` post without authorizing it again.
    pub fn restore_content(&mut self, entry: StoredContent<'_>) -> Result<(), RestoreError> {
        let StoredContent { id, is_merge, timestamp, parents, links, key_proof, role_proof, extension } = entry;
        let index = self.len();
        let create_error = |reason| RestoreError { id, index, reason };
        if parents.is_empty() || parents.len() > MAX_PARENTS || links.len() > MAX_LINKS {
            return Err(create_error("the number of parents or links is out of range"));
        }
        if parents.iter().chain(links).chain([&key_proof, &role_proof]).any(|&ancestor| ancestor >= index) {
            return Err(create_error("an ancestor or proof is not an earlier entry"));
        }
        if extension.is_some() != self.log.content_index.is_some() {
            return Err(create_error("it has another format than the feed"));
        }
        let proofs =
            self.resolve_stored_proofs(key_proof, role_proof).ok_or_else(|| create_error("a proof names no grant"))?;
        let history = self.unite_histories(parents.iter().chain(links));
        let kind = if is_merge { EntryKind::Merge } else { EntryKind::Content };
        self.prepare_entry(proofs, false);
        let (order, references) = extension.map(|extension| (extension.order, &extension.references)).unzip();
        self.mutate(|graph| {
            graph.append_entry(NewEntry { id, kind, timestamp, parents, links, history, proofs, order, references })
        });
        Ok(())
    }

    fn resolve_stored_proofs(&self, key_proof: u32, role_proof: u32) -> Option<Proofs> {
        let key_grant = self.authority.get_key_grant(self.get_control_index(key_proof)?)?;
        let role_grant = self.authority.find_role_grant_of_key(&self.log.get_entry(role_proof).id, key_grant)?;
        Some(Proofs { key_grant, role_grant })
    }

    /// Appends a stored control post, of this tangle or linked, without authorizing it again.
    pub fn restore_control(&mut self, post: VerifiedPost) -> Result<(), RestoreError> {
        let (id, index) = (post.id(), self.len());
        let create_error = |reason| RestoreError { id, index, reason };
        let unlinked_control = self.find_unlinked_control(&id);
        if !post.kind().is_control() || self.authority.find_control(&id) != unlinked_control {
            return Err(create_error("it is not a new control post"));
        }
        if post.tangle() != self.tangle && !post.kind().is_in_identity_log() {
            return Err(create_error("it belongs to another feed"));
        }
        let edges = self.resolve_edges(&post).ok_or_else(|| create_error("an ancestor is not an earlier entry"))?;
        let past = self.unite_histories(&edges);
        if let Some(control) = unlinked_control {
            self.prepare_control_entry(control, self.authority.get_control(control), true);
            self.mutate(|graph| graph.append_control(&post, control, &edges));
            return Ok(());
        }
        let proofs = self.authority.resolve_proofs(&post).map_err(|_| create_error("a proof names no grant"))?;
        let prepared = self.prepare_new_control(&post, past, proofs);
        self.mutate(|graph| graph.append_new_control(&post, prepared, &edges));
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

    /// It also reads the entries that an append with these edges changes.
    pub(super) fn unite_histories<'a>(&self, indexes: impl IntoIterator<Item = &'a u32>) -> ControlSet {
        self.authority.sets.compute_union(indexes.into_iter().map(|&index| self.get_history(index)))
    }

    /// Reads what `append_entry` needs besides the ancestors' entries.
    pub(super) fn prepare_entry(&self, proofs: Proofs, is_linked: bool) {
        get_present(proofs.key_grant).and_then(|grant| self.chains.find_tip(grant, is_linked, &self.authority));
    }

    /// Reads what `append_control` needs besides the ancestors' entries.
    pub(super) fn prepare_control_entry(&self, control_index: u32, control: &Control, is_linked: bool) {
        self.prepare_entry(control.proofs, is_linked);
        self.authority.sets.contains(self.history, control_index);
        if control.identity_root < self.authority.controls.len() {
            self.authority.get_key_grant(control.identity_root).map(|grant| self.authority.get_grant(grant));
        }
    }

    pub(super) fn prepare_new_control(&self, post: &Post, past: ControlSet, proofs: Proofs) -> PreparedControl {
        let prepared = self.authority.prepare_control(post, past, proofs);
        self.prepare_control_entry(self.authority.controls.len(), &prepared.control, post.tangle() != self.tangle);
        prepared
    }

    /// Runs a change whose rows have all been read.
    pub(super) fn mutate<T>(&mut self, change: impl FnOnce(&mut Self) -> T) -> T {
        self.pager.iter().for_each(|pager| pager.set_mutating(true));
        let result = change(self);
        self.pager.iter().for_each(|pager| pager.set_mutating(false));
        result
    }

    pub(super) fn append_entry(&mut self, entry: NewEntry) -> u32 {
        let chain_predecessor = self.chains.append_entry(self.log.len(), &entry, &mut self.authority);
        let (authority, Proofs { key_grant, role_grant }) = (&self.authority, entry.proofs);
        let proof_posts = entry.kind.get_control().is_none().then(|| ProofPosts {
            indexes: [key_grant, role_grant].map(|grant| authority.get_grant_control(grant).log_index).into(),
            prefixes: authority.get_proof_prefixes(entry.proofs),
        });
        self.log.append_entry(entry, proof_posts.unwrap_or_default(), chain_predecessor, self.history)
    }

    pub(super) fn append_new_control(&mut self, post: &VerifiedPost, prepared: PreparedControl, edges: &[u32]) {
        let control = self.authority.add_control(post, prepared);
        self.append_control(post, control, edges);
    }

    pub(super) fn append_control(&mut self, post: &Post, control: u32, edges: &[u32]) {
        let Control { id, history, proofs, identity_root, .. } = *self.authority.get_control(control);
        let ((parents, links), timestamp) = (edges.split_at(post.header().parents.len()), post.header().timestamp);
        let kind = if post.tangle() == self.tangle { EntryKind::Control(control) } else { EntryKind::Linked(control) };
        let order = post.header().get_order();
        if id == self.tangle && order.is_some() {
            self.log.content_index = Some(Box::new(ContentIndex::new(self.log.len())));
            self.authority.seen_index = Some(Box::default());
            self.attach_tables();
        }
        let index = self.append_entry(NewEntry {
            id,
            kind,
            timestamp,
            parents,
            links,
            history,
            proofs,
            order,
            references: None,
        });
        let controls = &mut self.authority.controls;
        controls.get_mut(control).log_index = index;
        if let Some(root) = get_present(identity_root) {
            controls.get_mut(control).previous_identity_post =
                std::mem::replace(&mut controls.get_mut(root).previous_identity_post, control);
        }
        self.history = self.authority.sets.insert_members(self.history, &[control]);
        self.unlinked_controls.remove(&id);
        if id == self.tangle {
            let kind = match post.kind() {
                Kind::FeedRoot { is_public, .. } => RootKind::Feed { is_public: *is_public },
                _ => RootKind::IdentityLog,
            };
            self.root = Some((index, kind));
        }
    }
}
