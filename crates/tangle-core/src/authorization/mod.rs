//! The validity rules, over the control posts of one graph. `docs/specification/authorization.md` states them.
//!
//! Control posts have dense indexes in the order of their acceptance. A post's **history** is the set
//! of control posts in its causal past, and each grant caches the set of revocations that cancel it.
//! Authorizing a post is therefore two membership tests and two intersection tests.

mod cancellation;
mod control_set;
mod permissions;
mod recording;
mod rejection;
mod rows;
mod seen;
mod set_node;

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::control_set::{ControlSet, SetArena};
pub(crate) use self::recording::PreparedControl;
pub use self::rejection::{Action, Rejection};
use self::rows::Cancellers;
pub(crate) use self::rows::{Control, Grant, NONE, Proofs, Subject, estimate_post_bytes, get_present};
pub(crate) use self::seen::SeenIndex;
use crate::paging::{POST_TABLE, PageKey, PagedTable, PostReferences, PrefixIndex, Table};
use crate::{IdPrefix, IdentityId, Kind, Post, PostId, TangleId, VerifiedPost};

/// The first 5 bytes of a post's `key_proof` and the first 3 of its `role_proof`.
pub(crate) type ProofPrefixes = [u8; 8];

const KEY_PROOF_PREFIX_BYTES: usize = 5;

/// Returns the key in `Authority::control_ids` of an ID that starts like `prefix`.
fn get_control_key(mut prefix: IdPrefix) -> IdPrefix {
    prefix[KEY_PROOF_PREFIX_BYTES..].fill(0);
    prefix
}

/// The valid control posts of one graph, with their grants and revocations. It only grows.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Authority {
    tangle: TangleId,
    pub sets: SetArena,
    pub controls: Table<Control>,
    /// By control index.
    posts: Table<VerifiedPost>,
    pub grants: Table<Grant>,
    subjects: Table<Subject>,
    /// The subjects that have ever had a role, in the order of their first grants.
    members: Table<u32>,
    /// Those of `members` that have ever been the owner or an admin.
    admins: Table<u32>,
    control_ids: PrefixIndex,
    subject_names: PrefixIndex,
    /// One more than the control index of the last revocation.
    pub revocation_bound: u32,
    pub has_key_revocation: bool,
    /// By stored grant: cancellers that are too costly to compute again after the eviction of its page.
    #[serde(skip)]
    unstored_cancellers: RefCell<BTreeMap<u32, Cancellers>>,
    /// Present from the root of a feed of format 2 on.
    #[serde(skip)]
    pub seen_index: Option<Box<SeenIndex>>,
}

impl Authority {
    pub fn new(tangle: TangleId) -> Self {
        Self {
            tangle,
            sets: SetArena::default(),
            controls: Table::default(),
            posts: Table::default(),
            grants: Table::default(),
            subjects: Table::default(),
            members: Table::default(),
            admins: Table::default(),
            control_ids: PrefixIndex::default(),
            subject_names: PrefixIndex::default(),
            revocation_bound: 0,
            has_key_revocation: false,
            unstored_cancellers: RefCell::default(),
            seen_index: None,
        }
    }

    pub fn get_control(&self, control: u32) -> &Control {
        self.controls.get(control)
    }

    pub fn get_post(&self, control: u32) -> &VerifiedPost {
        self.posts.get(control)
    }

    /// It reads no page for a post after the last revocation.
    pub fn is_revocation(&self, control: u32) -> bool {
        control < self.revocation_bound
            && self.get_control(control).first_grant == NONE
            && self.get_post(control).kind().is_revocation()
    }

    pub fn get_grant(&self, grant: u32) -> &Grant {
        self.grants.get(grant)
    }

    /// Returns the control post that issues `grant`.
    pub fn get_grant_control(&self, grant: u32) -> &Control {
        self.get_control(self.get_grant(grant).control)
    }

    pub fn get_grant_subject(&self, grant: u32) -> &Subject {
        self.subjects.get(self.get_grant(grant).subject)
    }

    /// Returns the key or the identity that issued `grant`. A root's grant is issued by its subject.
    pub fn get_grant_issuer(&self, grant: u32) -> &Subject {
        self.get_grant_subject(get_present(self.get_grant(grant).proof).unwrap_or(grant))
    }

    /// Returns the feeds of an app key's grant.
    pub fn get_scope(&self, key_grant: u32) -> &[TangleId] {
        match self.get_post(self.get_grant(key_grant).control).kind() {
            Kind::AddKey { scope, .. } => scope,
            _ => &[],
        }
    }

    /// Iterates over the subjects that have ever had a role, in the order of their first grants.
    pub fn iterate_members(&self) -> impl Iterator<Item = &Subject> {
        (0..self.members.len()).map(|position| self.get_member(position))
    }

    pub fn get_member(&self, position: u32) -> &Subject {
        self.subjects.get(*self.members.get(position))
    }

    /// Returns item `position` of [`Self::iterate_members`], without reading the earlier ones.
    pub fn find_member_at(&self, position: u32) -> Option<&Subject> {
        (position < self.members.len()).then(|| self.subjects.get(*self.members.get(position)))
    }

    /// Iterates over the subjects that have ever been the owner or an admin.
    pub fn iterate_admins(&self) -> impl Iterator<Item = &Subject> {
        (0..self.admins.len()).map(|index| self.subjects.get(*self.admins.get(index)))
    }

    /// Iterates from `grant` along its proofs to the root's grant.
    pub fn iterate_chain(&self, grant: u32) -> impl Iterator<Item = u32> {
        std::iter::successors(get_present(grant), move |&grant| get_present(self.get_grant(grant).proof))
    }

    pub fn find_control(&self, id: &PostId) -> Option<u32> {
        self.control_ids.find_index(get_control_key(id.get_prefix()), |control| self.get_control(control).id == *id)
    }

    fn find_subject_index(&self, tangle: &TangleId, name: &[u8; 32]) -> Option<u32> {
        let is_match = |subject| self.subjects.get(subject).name == (*tangle, *name);
        self.subject_names.find_index(Subject::hash_name(tangle, name), is_match)
    }

    pub fn find_subject(&self, tangle: &TangleId, name: &[u8; 32]) -> Option<&Subject> {
        self.find_subject_index(tangle, name).map(|subject| self.subjects.get(subject))
    }

    /// Iterates over a subject's grants in `history`, live or not, in the order of their acceptance.
    pub fn iterate_grants<'a>(
        &'a self,
        tangle: &TangleId,
        name: &[u8; 32],
        history: ControlSet,
    ) -> impl DoubleEndedIterator<Item = u32> + Clone + use<'a> {
        self.filter_grants(self.find_subject(tangle, name).map_or(&[][..], |subject| &subject.grants), history)
    }

    /// Iterates over those of `grants` that are in `history`.
    pub fn filter_grants<'a>(
        &'a self,
        grants: &'a [u32],
        history: ControlSet,
    ) -> impl DoubleEndedIterator<Item = u32> + Clone + use<'a> {
        grants.iter().copied().filter(move |&grant| self.sets.contains(history, self.get_grant(grant).control))
    }

    /// Returns the grant that control post `proof` issues, if it grants a key.
    pub fn get_key_grant(&self, proof: u32) -> Option<u32> {
        let control = self.get_control(proof);
        get_present(control.first_grant).filter(|_| control.is_identity_post())
    }

    /// Returns the grant of the signing key that the post's `key_proof` names.
    pub fn find_key_grant(&self, post: &Post) -> Option<u32> {
        let grant = self.get_key_grant(self.find_control(post.header().key_proof.as_ref()?)?)?;
        (self.get_grant_subject(grant).name == (post.identity(), post.header().key.0)).then_some(grant)
    }

    /// Returns the role that post `proof` grants to `identity`.
    pub fn find_role_grant(&self, proof: &PostId, identity: &IdentityId) -> Option<u32> {
        let grants = &self.find_subject(&self.tangle, &identity.0)?.grants;
        // Most members have one grant, which saves the lookup of `proof`.
        let last = grants.last().filter(|&&grant| self.get_grant_control(grant).id == *proof);
        let grant = last.or_else(|| {
            let control = self.find_control(proof)?;
            grants.get(grants.binary_search_by_key(&control, |&grant| self.get_grant(grant).control).ok()?)
        });
        grant.copied().filter(|&grant| !self.get_grant(grant).is_key)
    }

    /// Like `find_role_grant`, for the identity that owns `key_grant`.
    pub fn find_role_grant_of_key(&self, proof: &PostId, key_grant: u32) -> Option<u32> {
        let recent = &self.get_grant(key_grant).recent_role_grant;
        if recent.get() == NONE || self.get_grant_control(recent.get()).id != *proof {
            recent.set(self.find_role_grant(proof, &self.get_grant_subject(key_grant).get_tangle())?);
        }
        Some(recent.get())
    }

    pub fn get_proof_prefixes(&self, Proofs { key_grant, role_grant }: Proofs) -> ProofPrefixes {
        let mut prefixes = self.get_grant_control(key_grant).id.get_prefix();
        let role_prefix = &mut prefixes[KEY_PROOF_PREFIX_BYTES..];
        role_prefix.copy_from_slice(&self.get_grant_control(role_grant).id.0[..role_prefix.len()]);
        prefixes
    }

    /// Returns the grants of one identity's key and role that have `prefixes`, if exactly one post of each `is_eligible`.
    pub fn find_proofs(&self, prefixes: &ProofPrefixes, is_eligible: impl Fn(&Control) -> bool) -> Option<Proofs> {
        let is_key_proof = |control| self.get_key_grant(control).is_some() && is_eligible(self.get_control(control));
        let key_grant =
            self.get_key_grant(self.control_ids.find_unique_index(get_control_key(*prefixes), is_key_proof)?)?;
        let is_role_proof =
            |control: &Control| control.id.0.starts_with(&prefixes[KEY_PROOF_PREFIX_BYTES..]) && is_eligible(control);
        let member = self.find_subject(&self.tangle, &self.get_grant_subject(key_grant).get_tangle().0)?;
        let mut role_grants =
            member.grants.iter().copied().filter(|&grant| is_role_proof(self.get_grant_control(grant)));
        Some(Proofs { key_grant, role_grant: role_grants.next().filter(|_| role_grants.next().is_none())? })
    }

    /// Writes the prepared changes of `posts`, with references to those that are among the first `logged_count` entries.
    pub fn write_posts(&mut self, logged_count: u32, output: &mut Vec<(PageKey, Bytes)>) {
        self.posts.write_changes_with(output, |key, controls| {
            debug_assert_eq!(key.table, POST_TABLE);
            // The last page of `controls` is in memory, and covers that of `posts`.
            let indexes = controls.map(|control| self.controls.get(control).log_index).collect();
            PostReferences::encode_page(indexes, logged_count)
        });
    }

    /// Lists the tables in the order of their numbers, and then those of format 2.
    pub fn list_tables(&mut self) -> ([&mut dyn PagedTable; 9], Option<[&mut dyn PagedTable; 2]>) {
        let Self {
            sets,
            controls,
            posts,
            grants,
            subjects,
            members,
            admins,
            control_ids,
            subject_names,
            seen_index,
            ..
        } = self;
        (
            [sets.get_table_mut(), controls, posts, grants, subjects, members, admins, control_ids, subject_names],
            seen_index.as_mut().map(|index| index.list_tables()),
        )
    }

    pub fn estimate_changed_bytes(&self) -> usize {
        self.sets.estimate_changed_bytes()
            + self.controls.estimate_changed_bytes()
            + self.posts.estimate_changed_bytes()
            + self.grants.estimate_changed_bytes()
            + self.subjects.estimate_changed_bytes()
            + self.members.estimate_changed_bytes()
            + self.admins.estimate_changed_bytes()
            + self.control_ids.estimate_changed_bytes()
            + self.subject_names.estimate_changed_bytes()
            + self.seen_index.as_ref().map_or(0, |index| index.estimate_changed_bytes())
            + self.unstored_cancellers.borrow().len() * 2 * size_of::<(u32, Cancellers)>()
    }
}
