//! The validity rules, over the control posts of one graph. `docs/authorization.md` states them.
//!
//! Control posts have dense indexes in the order of their acceptance. A post's **history** is the set
//! of control posts in its causal past, and each grant caches the set of revocations that cancel it.
//! Judging a post is therefore two membership tests and two intersection tests.

mod cancellation;
mod control_set;
mod permissions;
mod rejection;

use std::cell::Cell;

use foldhash::HashMap;
use smallvec::SmallVec;

pub(crate) use control_set::{ControlSet, SetArena};
pub use rejection::{Action, Rejection};

use crate::index_table::{IndexTable, get_allocated_bytes};
use crate::{IdentityId, KeyLevel, Kind, Post, PostId, PublicKey, Role, TangleId, VerifiedPost};

/// The absence of a control, grant or log index.
pub(crate) const NONE: u32 = u32::MAX;

/// The grant indexes of a post's `key_proof` and `role_proof`, or [`NONE`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Proofs {
    pub key_grant: u32,
    pub role_grant: u32,
}

impl Proofs {
    pub const ABSENT: Self = Self { key_grant: NONE, role_grant: NONE };
}

/// A valid control post.
#[derive(Clone)]
pub(crate) struct Control {
    pub id: PostId,
    pub post: VerifiedPost,
    /// The control posts in the causal past, and the post itself.
    pub history: ControlSet,
    /// [`NONE`] for an identity post that no valid post of the feed links yet.
    pub log_index: u32,
    pub proofs: Proofs,
    /// The post's first grant, or [`NONE`].
    first_grant: u32,
    /// In a `revoke`, the rank of `kept_role`; otherwise 0.
    kept_rank: u8,
}

/// What one control post gives to one subject.
#[derive(Clone)]
pub(crate) struct Grant {
    pub control: u32,
    pub subject: u32,
    /// The grant that this one was issued under; [`NONE`] for a root's grant.
    pub proof: u32,
    /// The discriminant of the [`KeyLevel`] or [`Role`].
    pub rank: u8,
    /// The number of grants in the proof chain, without the root's.
    depth: u8,
    pub is_key: bool,
    /// For a key: the role grant that its last post used. It saves a lookup.
    recent_role_grant: Cell<u32>,
    /// The revocations below control index `examined_count` that cancel this grant.
    cancellers: Cell<ControlSet>,
    examined_count: Cell<u32>,
}

impl Grant {
    pub fn get_level(&self) -> KeyLevel {
        [KeyLevel::App, KeyLevel::Standard, KeyLevel::Manage, KeyLevel::Recovery][usize::from(self.rank) - 1]
    }

    pub fn get_role(&self) -> Role {
        [Role::Reader, Role::Writer, Role::Admin, Role::Owner][usize::from(self.rank) - 1]
    }
}

/// A key of an identity log, or an identity in a feed. All lists are ascending.
#[derive(Clone)]
pub(crate) struct Subject {
    name: (TangleId, [u8; 32]),
    pub grants: SmallVec<[u32; 4]>,
    /// The grants that a revoker could lack seniority over.
    admin_grants: SmallVec<[u32; 4]>,
    /// The control indexes of the `revoke_key` or `revoke` posts that name the subject.
    pub revocations: SmallVec<[u32; 4]>,
    /// The control indexes of the identity's `key_notice` posts.
    pub notices: SmallVec<[u32; 4]>,
}

impl Subject {
    pub fn get_tangle(&self) -> TangleId {
        self.name.0
    }

    pub fn get_key(&self) -> PublicKey {
        PublicKey(self.name.1)
    }

    pub fn get_identity(&self) -> IdentityId {
        PostId(self.name.1)
    }
}

/// The valid control posts of one graph, with their grants and revocations. It only grows.
#[derive(Clone, Default)]
pub(crate) struct Authority {
    pub sets: SetArena,
    pub controls: Vec<Control>,
    pub grants: Vec<Grant>,
    pub subjects: Vec<Subject>,
    control_table: IndexTable,
    subject_table: IndexTable,
    /// One more than the control index of the last revocation.
    revocation_bound: u32,
    /// A sparse bitmap, keyed by (role grant, control index / 64), of the `grant` posts whose past
    /// cancels that role grant. See `record_shielded_grants`.
    shielded_grants: HashMap<(u32, u32), u64>,
    post_bytes: usize,
}

impl Authority {
    pub fn get_control(&self, control: u32) -> &Control {
        &self.controls[control as usize]
    }

    pub fn get_grant(&self, grant: u32) -> &Grant {
        &self.grants[grant as usize]
    }

    /// Returns the control post that issues `grant`.
    pub fn get_grant_control(&self, grant: u32) -> &Control {
        self.get_control(self.get_grant(grant).control)
    }

    pub fn get_grant_subject(&self, grant: u32) -> &Subject {
        &self.subjects[self.get_grant(grant).subject as usize]
    }

    /// Returns the feeds of an app key's grant.
    pub fn get_scope(&self, key_grant: u32) -> &[TangleId] {
        match self.get_grant_control(key_grant).post.kind() {
            Kind::AddKey { scope, .. } => scope,
            _ => &[],
        }
    }

    /// Iterates from `grant` along its proofs to the root's grant.
    pub fn iterate_chain(&self, grant: u32) -> impl Iterator<Item = u32> {
        let get_present = |grant: u32| (grant != NONE).then_some(grant);
        std::iter::successors(get_present(grant), move |&grant| get_present(self.get_grant(grant).proof))
    }

    pub fn find_control(&self, id: &PostId) -> Option<u32> {
        self.control_table.find_index(id, |control| &self.get_control(control).id)
    }

    fn find_subject_index(&self, tangle: &TangleId, name: &[u8; 32]) -> Option<u32> {
        self.subject_table.find_index(&(*tangle, *name), |subject| &self.subjects[subject as usize].name)
    }

    pub fn find_subject(&self, tangle: &TangleId, name: &[u8; 32]) -> Option<&Subject> {
        self.find_subject_index(tangle, name).map(|subject| &self.subjects[subject as usize])
    }

    /// Iterates over a subject's grants in `history`, live or not, in the order of their acceptance.
    pub fn iterate_grants<'a>(
        &'a self,
        tangle: &TangleId,
        name: &[u8; 32],
        history: ControlSet,
    ) -> impl DoubleEndedIterator<Item = u32> + Clone + use<'a> {
        let grants = self.find_subject(tangle, name).map_or(&[][..], |subject| &subject.grants);
        grants.iter().copied().filter(move |&grant| self.sets.contains(history, self.get_grant(grant).control))
    }

    /// Returns the grant that control post `proof` issues, if it grants a key.
    pub fn get_key_grant(&self, proof: u32) -> Option<u32> {
        let grant = self.get_control(proof).first_grant;
        self.grants.get(grant as usize)?.is_key.then_some(grant)
    }

    /// Returns the grant of the signing key that the post's `key_proof` names.
    pub fn find_key_grant(&self, post: &Post) -> Option<u32> {
        let grant = self.get_key_grant(self.find_control(post.header().key_proof.as_ref()?)?)?;
        (self.get_grant_subject(grant).name == (post.identity(), post.header().key.0)).then_some(grant)
    }

    /// Returns the role that post `proof` grants to `identity`.
    pub fn find_role_grant(&self, proof: &PostId, identity: &IdentityId) -> Option<u32> {
        let control = self.find_control(proof)?;
        let grants = &self.find_subject(&self.get_control(control).post.tangle(), &identity.0)?.grants;
        let position = grants.binary_search_by_key(&control, |&grant| self.get_grant(grant).control).ok()?;
        Some(grants[position]).filter(|&grant| !self.get_grant(grant).is_key)
    }

    /// Like `find_role_grant`, for the identity that owns `key_grant`.
    pub fn find_role_grant_of_key(&self, proof: &PostId, key_grant: u32) -> Option<u32> {
        let recent = &self.get_grant(key_grant).recent_role_grant;
        if recent.get() == NONE || self.get_grant_control(recent.get()).id != *proof {
            recent.set(self.find_role_grant(proof, &self.get_grant_subject(key_grant).get_tangle())?);
        }
        Some(recent.get())
    }

    /// Reads the memory that a post under `key_grant` is judged by. The result has no meaning.
    pub fn touch_key_grant(&self, key_grant: u32) -> u32 {
        let (grant, (tangle, key)) = (self.get_grant(key_grant), &self.get_grant_subject(key_grant).name);
        let role_grant = self.grants.get(grant.recent_role_grant.get() as usize);
        u32::from(tangle.0[0] ^ key[31]) ^ role_grant.map_or(0, |grant| grant.control)
    }

    /// Records a valid control post whose causal past has the control posts `past`. Returns its index.
    pub fn add_control(&mut self, post: &VerifiedPost, past: ControlSet, proofs: Proofs) -> u32 {
        let index = self.controls.len() as u32;
        self.record_shielded_grants(post, index, past, proofs);
        self.post_bytes += estimate_post_bytes(post);
        let kept_rank = if let Kind::Revoke { kept_role: Some(role), .. } = post.kind() { *role as u8 } else { 0 };
        self.controls.push(Control {
            id: post.id(),
            post: if post.body().is_empty() { post.clone() } else { post.detach() },
            history: self.sets.insert_members(past, &[index]),
            log_index: NONE,
            proofs,
            first_grant: NONE,
            kept_rank,
        });
        self.control_table.insert_index(index, |control| &self.controls[control as usize].id);

        let tangle = post.tangle();
        match post.kind() {
            Kind::IdentityRoot => self.add_grant(post, &post.header().key.0, KeyLevel::Recovery as u8, NONE),
            Kind::AddKey { key, level, .. } => self.add_grant(post, &key.0, *level as u8, proofs.key_grant),
            Kind::FeedRoot { .. } => self.add_grant(post, &post.identity().0, Role::Owner as u8, NONE),
            Kind::Grant { identities, role } => {
                identities
                    .iter()
                    .for_each(|identity| self.add_grant(post, &identity.0, *role as u8, proofs.role_grant));
            }
            Kind::RevokeKey { keys } => keys.iter().for_each(|key| self.add_revocation(&tangle, &key.0, index)),
            Kind::Revoke { identities, .. } => {
                identities.iter().for_each(|identity| self.add_revocation(&tangle, &identity.0, index));
            }
            Kind::KeyNotice => {
                let author = self.get_grant(proofs.role_grant).subject;
                self.subjects[author as usize].notices.push(index);
            }
            Kind::IdentityMerge | Kind::Content | Kind::Merge => {}
        }
        if post.kind().is_revocation() {
            self.revocation_bound = index + 1;
        }
        index
    }

    fn intern_subject(&mut self, tangle: &TangleId, name: &[u8; 32]) -> u32 {
        self.find_subject_index(tangle, name).unwrap_or_else(|| {
            let index = self.subjects.len() as u32;
            let [grants, admin_grants, revocations, notices] = Default::default();
            self.subjects.push(Subject { name: (*tangle, *name), grants, admin_grants, revocations, notices });
            self.subject_table.insert_index(index, |subject| &self.subjects[subject as usize].name);
            index
        })
    }

    /// Adds a grant to the last control post, which is `post`.
    fn add_grant(&mut self, post: &Post, name: &[u8; 32], rank: u8, proof: u32) {
        let (index, control) = (self.grants.len() as u32, self.controls.len() - 1);
        let subject = self.intern_subject(&post.tangle(), name);
        self.subjects[subject as usize].grants.push(index);
        if matches!(post.kind(), Kind::Grant { role: Role::Admin, .. }) {
            self.subjects[subject as usize].admin_grants.push(index);
        }
        self.controls[control].first_grant = self.controls[control].first_grant.min(index);
        self.grants.push(Grant {
            control: control as u32,
            subject,
            proof,
            rank,
            depth: if proof == NONE { 0 } else { self.get_grant(proof).depth.saturating_add(1) },
            is_key: post.kind().is_in_identity_log(),

            recent_role_grant: Cell::new(NONE),
            cancellers: Cell::default(),
            examined_count: Cell::new(if proof == NONE { u32::MAX } else { 0 }),
        });
    }

    fn add_revocation(&mut self, tangle: &TangleId, name: &[u8; 32], control: u32) {
        let subject = self.intern_subject(tangle, name);
        self.subjects[subject as usize].revocations.push(control);
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.sets.estimate_memory_bytes()
            + get_allocated_bytes(&self.controls)
            + get_allocated_bytes(&self.grants)
            + get_allocated_bytes(&self.subjects)
            + self.control_table.estimate_memory_bytes()
            + self.subject_table.estimate_memory_bytes()
            + self.shielded_grants.capacity() * size_of::<((u32, u32), u64)>()
            + self.post_bytes
    }
}

/// Returns about the memory that a detached post occupies.
pub(crate) fn estimate_post_bytes(post: &Post) -> usize {
    /// The shared allocation with the ID, signature and header, and the allocator's overhead.
    const FIXED_BYTES: usize = 512;
    let header = post.header();
    let subject_count = header.kind.get_subject_count();
    FIXED_BYTES + (header.parents.len() + header.links.len() + subject_count) * size_of::<PostId>() + post.body().len()
}
