//! Records a valid control post in two steps: one that reads and may fault, and one that writes and does not.

use std::cell::Cell;

use smallvec::{SmallVec, smallvec};

use super::seen::SetUpdate;
use super::{Authority, Cancellers, Control, ControlSet, Grant, NONE, Proofs, Subject, get_control_key, get_present};
use crate::{IdPrefix, KeyLevel, Kind, Post, Role, VerifiedPost};

/// A key or identity that a post names, its hash, and its subject index if it has one.
type NamedSubject = ([u8; 32], IdPrefix, Option<u32>);

/// The next control post. No other may be added before it.
pub(crate) struct PreparedControl {
    pub control: Control,
    subjects: SmallVec<[NamedSubject; 1]>,
    /// What each subject is granted, apart from the field `subject`.
    grant: Option<Grant>,
    shielded_grants: Vec<(u32, u32)>,
    set_updates: Vec<SetUpdate>,
}

fn list_subject_names(post: &Post) -> SmallVec<[[u8; 32]; 1]> {
    match post.kind() {
        Kind::IdentityRoot => smallvec![post.header().key.0],
        Kind::AddKey { key, .. } => smallvec![key.0],
        Kind::FeedRoot { .. } | Kind::KeyNotice => smallvec![post.identity().0],
        Kind::Grant { identities, .. } | Kind::Revoke { identities, .. } => identities.iter().map(|id| id.0).collect(),
        Kind::RevokeKey { keys } => keys.iter().map(|key| key.0).collect(),
        Kind::IdentityMerge | Kind::Content | Kind::Merge | Kind::ControlMerge => SmallVec::new(),
    }
}

impl Authority {
    /// Reads all that `add_control` needs for a valid control post whose causal past has the control posts `past`.
    pub fn prepare_control(&self, post: &Post, past: ControlSet, proofs: Proofs) -> PreparedControl {
        let index = self.controls.len();
        let identity_root = match post.kind() {
            Kind::IdentityRoot => index,
            kind if kind.is_in_identity_log() => self.get_grant_control(proofs.key_grant).identity_root,
            _ => NONE,
        };
        let control = Control {
            id: post.id(),
            history: self.sets.insert_members(past, &[index]),
            log_index: NONE,
            proofs,
            identity_root,
            previous_identity_post: index,
            first_grant: NONE,
            kept_rank: if let Kind::Revoke { kept_role: Some(role), .. } = post.kind() { *role as u8 } else { 0 },
        };
        let find_subject = |name| {
            let hash = Subject::hash_name(&post.tangle(), &name);
            let is_match = |subject| self.subjects.get(subject).name == (post.tangle(), name);
            (name, hash, self.subject_names.find_index(hash, is_match))
        };
        let shielded_grants = self.list_shielded_grants(post, index, past, proofs);
        shielded_grants.iter().for_each(|&(revoker, _)| _ = self.get_grant_subject(revoker));
        PreparedControl {
            control,
            subjects: list_subject_names(post).into_iter().map(find_subject).collect(),
            grant: self.create_grant(post.kind(), index, proofs),
            shielded_grants,
            set_updates: self.list_set_updates(post, index),
        }
    }

    fn create_grant(&self, kind: &Kind, control: u32, proofs: Proofs) -> Option<Grant> {
        let (rank, proof) = match kind {
            Kind::IdentityRoot => (KeyLevel::Recovery as u8, NONE),
            Kind::AddKey { level, .. } => (*level as u8, proofs.key_grant),
            Kind::FeedRoot { .. } => (Role::Owner as u8, NONE),
            Kind::Grant { role, .. } => (*role as u8, proofs.role_grant),
            _ => return None,
        };
        let examined_count = if proof == NONE { u32::MAX } else { 0 };
        Some(Grant {
            control,
            subject: NONE,
            proof,
            rank,
            depth: get_present(proof).map_or(0, |proof| self.get_grant(proof).depth.saturating_add(1)),
            is_key: kind.is_in_identity_log(),
            chain_indexes: [NONE; 2],
            recent_role_grant: Cell::new(NONE),
            cancellers: Cell::new(Cancellers { revocations: ControlSet::EMPTY, examined_count }),
        })
    }

    /// Records `post`, and returns its control index.
    pub fn add_control(&mut self, post: &VerifiedPost, prepared: PreparedControl) -> u32 {
        let PreparedControl { control, subjects, grant, shielded_grants, set_updates } = prepared;
        let first_grant = if grant.is_some() && !subjects.is_empty() { self.grants.len() } else { NONE };
        let index = self.controls.push(Control { first_grant, ..control });
        self.posts.push(match post.slices() {
            _ if post.body().is_empty() => post.clone(),
            [] => post.detach(),
            _ => post.with_slices(Vec::new()).detach(),
        });
        self.control_ids.insert_index(get_control_key(post.id().get_prefix()), index);
        self.record_shielded_grants(shielded_grants);
        if let Some(seen_index) = &mut self.seen_index {
            seen_index.apply_updates(set_updates);
        }
        for (name, hash, subject_index) in subjects {
            let subject_index = subject_index.unwrap_or_else(|| {
                self.subject_names.insert_index(hash, self.subjects.len());
                self.subjects.push(Subject::new(&post.tangle(), &name))
            });
            let subject = self.subjects.get_mut(subject_index);
            let Some(grant) = &grant else {
                if *post.kind() == Kind::KeyNotice {
                    &mut subject.get_details_mut().notices
                } else {
                    &mut subject.get_details_mut().revocations
                }
                .push(index);
                continue;
            };
            if !grant.is_key && subject.grants.is_empty() {
                self.members.push(subject_index);
            }
            if !grant.is_key && grant.get_role() >= Role::Admin && subject.get_details().admin_grants.is_empty() {
                self.admins.push(subject_index);
            }
            let grant_index = self.grants.push(Grant { subject: subject_index, ..grant.clone() });
            subject.grants.push(grant_index);
            if matches!(post.kind(), Kind::Grant { role: Role::Admin, .. }) {
                subject.get_details_mut().admin_grants.push(grant_index);
            }
        }
        if post.kind().is_revocation() {
            self.revocation_bound = index + 1;
            self.has_key_revocation |= post.kind().is_in_identity_log();
        }
        index
    }
}
