//! What format 2 adds to the rules: kept lists, copies of a removal, seniors and generations.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Authority, ControlSet};
use crate::paging::{PagedTable, PrefixIndex, Row, Table};
use crate::{ControlField, IdentityId, KeyLevel, Kind, Post, PostFormat, PostId, TangleId};

/// Names one set of control posts. It is a hash, because a writer chooses the listed IDs freely.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct SetName(PostId);

impl SetName {
    fn derive(fields: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new();
        fields.iter().for_each(|field| _ = hasher.update(field));
        Self(PostId(hasher.finalize().into()))
    }

    /// The posts whose `kept` has `id`.
    fn for_listers(id: &PostId) -> Self {
        Self::derive(&[&[0], &id.0])
    }

    /// The posts with an entry in their lists, among the post `id` and those that it adopts, transitively.
    fn for_list_sources(id: &PostId) -> Self {
        Self::derive(&[&[1], &id.0])
    }

    /// The summaries that `author` has signed.
    fn for_summaries(author: &IdentityId) -> Self {
        Self::derive(&[&[3], &author.0])
    }

    /// The copies of the `revoke` post `post`, with itself.
    fn for_copies(post: &Post) -> Option<Self> {
        let Kind::Revoke { identities, kept_role } = post.kind() else { return None };
        let terms = [kept_role.map_or(0, |role| role as u8), u8::from(identities[0] == post.identity())];
        Some(Self::derive(&[&[2], &post.header().format_2.as_ref()?.operation?, &identities[0].0, &terms]))
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct NamedSet {
    name: SetName,
    controls: ControlSet,
}

impl Row for NamedSet {
    const PAGE_ROW_COUNT: u32 = 64;
}

/// The new value of a set, with its row if it has one.
pub(super) struct SetUpdate(Option<u32>, NamedSet);

/// The sets of control posts that a feed of format 2 needs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SeenIndex {
    sets: Table<NamedSet>,
    names: PrefixIndex,
}

impl SeenIndex {
    fn find_row(&self, name: SetName) -> Option<u32> {
        self.names.find_index(name.0.get_prefix(), |row| self.sets.get(row).name == name)
    }

    fn get_set(&self, name: SetName) -> ControlSet {
        self.find_row(name).map_or(ControlSet::EMPTY, |row| self.sets.get(row).controls)
    }

    pub(super) fn apply_updates(&mut self, updates: Vec<SetUpdate>) {
        for SetUpdate(row, set) in updates {
            match row {
                Some(row) => *self.sets.get_mut(row) = set,
                None => self.names.insert_index(set.name.0.get_prefix(), self.sets.push(set)),
            }
        }
    }

    pub fn list_tables(&mut self) -> [&mut dyn PagedTable; 2] {
        [&mut self.sets, &mut self.names]
    }

    pub fn estimate_changed_bytes(&self) -> usize {
        self.sets.estimate_changed_bytes() + self.names.estimate_changed_bytes()
    }
}

impl Authority {
    /// Returns the changes that `post`, with control index `index`, makes to the [`SeenIndex`].
    pub(super) fn list_set_updates(&self, post: &Post, index: u32) -> Vec<SetUpdate> {
        let (Some(seen_index), Some(fields)) = (&self.seen_index, &post.header().format_2) else { return Vec::new() };
        let seen = &fields.seen;
        self.sets.add_steps(32 * seen.kept.len());
        let mut names =
            BTreeSet::from_iter(seen.kept.iter().map(SetName::for_listers).chain(SetName::for_copies(post)));
        names.extend(ControlField::Summary.marks_post(post).then(|| SetName::for_summaries(&post.identity())));
        let mut updates = Vec::with_capacity(names.len() + 1);
        crate::visit_past_faults(names, |name| {
            let row = seen_index.find_row(name);
            let controls = row.map_or(ControlSet::EMPTY, |row| seen_index.sets.get(row).controls);
            updates.push(SetUpdate(row, NamedSet { name, controls: self.sets.insert_members(controls, &[index]) }));
        });
        let adopted = seen.has_adopted.then(|| self.get_list_sources(&post.header().parents[0]));
        let own_source = (!seen.kept.is_empty() || !seen.spans.is_empty()).then_some(index);
        let controls = self.sets.insert_members(adopted.unwrap_or(ControlSet::EMPTY), own_source.as_slice());
        let name = SetName::for_list_sources(&post.id());
        updates.extend((controls != ControlSet::EMPTY).then_some(SetUpdate(None, NamedSet { name, controls })));
        updates
    }

    /// Returns the posts whose lists count for the control post `id`.
    pub fn get_list_sources(&self, id: &PostId) -> ControlSet {
        self.seen_index.as_ref().map_or(ControlSet::EMPTY, |index| index.get_set(SetName::for_list_sources(id)))
    }

    /// Returns the `control_merge` posts by `author` that are marked as summaries.
    pub fn get_summaries(&self, author: &IdentityId) -> ControlSet {
        self.seen_index.as_ref().map_or(ControlSet::EMPTY, |index| index.get_set(SetName::for_summaries(author)))
    }

    /// Tells whether the control post `control` is in the history or, in format 2, in the kept list of `revocation`.
    pub fn has_seen_control(&self, revocation: u32, control: u32) -> bool {
        let revocation = self.get_control(revocation);
        self.sets.contains(revocation.history, control)
            || self.seen_index.as_ref().is_some_and(|index| {
                self.sets.add_steps(32);
                let listers = index.get_set(SetName::for_listers(&self.get_control(control).id));
                listers != ControlSet::EMPTY
                    && self.sets.find_first_common(listers, self.get_list_sources(&revocation.id)).is_some()
            })
    }

    /// Tells whether the past of the `grant` post `control` has a copy of the `revoke` post `revocation`, and cancels neither of
    /// that copy's proofs.
    pub(super) fn follows_live_copy(&self, control: u32, revocation: u32) -> bool {
        let Some(index) = &self.seen_index else { return false };
        let copies =
            SetName::for_copies(self.get_post(revocation)).map_or(ControlSet::EMPTY, |name| index.get_set(name));
        let past = self.get_control(control).history;
        self.sets.add_steps(32);
        self.sets.find_first_common(copies, past).is_some_and(|first| {
            let mut copies = self.sets.list_members(copies, ControlSet::EMPTY, first).into_iter();
            copies.any(|copy| self.sets.contains(past, copy) && self.has_live_proofs(copy, control))
        })
    }

    /// Tells whether the post that issues `grant` lists `revoker`, a subject index, among its seniors.
    pub fn is_listed_senior(&self, revoker: u32, grant: u32) -> bool {
        let grant = self.get_grant(grant);
        self.seen_index.is_some()
            && grant.depth == 1
            && (self.get_post(grant.control).header().format_2.as_ref())
                .is_some_and(|fields| fields.seniors.contains(&self.subjects.get(revoker).get_identity()))
    }

    /// Returns the feed that this one was converted from.
    pub fn get_predecessor(&self) -> Option<TangleId> {
        self.seen_index.as_ref()?;
        self.get_post(self.find_control(&self.tangle)?).header().format_2.as_ref()?.predecessor
    }

    /// Tells whether the generation of `subject_grant` lets the key of `signer_grant` revoke it.
    pub fn may_revoke_generation(&self, signer_grant: u32, subject_grant: u32) -> bool {
        let find_generation = |grant| self.iterate_chain(grant).find(|&grant| self.get_grant(grant).depth <= 1);
        let [signer, subject] = [signer_grant, subject_grant]
            .map(|grant| self.get_grant(find_generation(grant).expect("a proof chain ends with a root")));
        signer.get_level() == KeyLevel::Recovery
            || self.sets.contains(self.get_control(signer.control).history, subject.control)
            || self.get_post(subject.control).format() == PostFormat::V1
    }
}
