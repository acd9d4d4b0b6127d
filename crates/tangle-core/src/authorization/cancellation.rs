//! Rules R1 to R4: which revocations cancel a grant.
//!
//! Whether a revocation cancels a grant depends only on the two posts and their pasts. Each pair is
//! therefore evaluated at most once, and only when the grant is next used. The resulting sets are
//! interned, so grants that lapse for the same reasons share one.

use smallvec::SmallVec;

use super::{Authority, Cancellers, Control, ControlSet, NONE, Proofs, Subject};
use crate::limits::MAX_PROOF_CHAIN_LENGTH;
use crate::{KeyLevel, Kind, Post, Role};

/// Computing a grant's cancellers again costs less than writing its page, up to this many steps.
const MAX_REPEATED_STEPS: u64 = 64;

/// Returns the suffix of the ascending `controls` that starts at `minimum`.
fn get_suffix(controls: &[u32], minimum: u32) -> impl ExactSizeIterator<Item = u32> {
    controls[controls.partition_point(|&control| control < minimum)..].iter().copied()
}

/// Iterates over the distinct `indexes`, which are below `bound`.
fn deduplicate_indexes(indexes: impl Iterator<Item = u32>, bound: u32) -> impl Iterator<Item = u32> {
    let mut seen = Vec::new();
    indexes.filter(move |&index| {
        if seen.is_empty() {
            seen = vec![0u64; bound.div_ceil(64) as usize];
        }
        let (word, bit) = (&mut seen[index as usize / 64], 1 << (index % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    })
}

impl Authority {
    /// Returns the set of all revocations that cancel `grant`.
    pub fn get_cancellers(&self, grant: u32) -> ControlSet {
        if self.is_stale(grant) {
            let chain: SmallVec<[u32; MAX_PROOF_CHAIN_LENGTH]> =
                self.iterate_chain(grant).take_while(|&grant| self.is_stale(grant)).collect();
            chain.iter().rev().for_each(|&grant| self.update_cancellers(grant));
        }
        self.get_grant(grant).cancellers.get().revocations
    }

    /// Returns the first revocation in `history` that cancels `grant`.
    pub fn find_canceller(&self, grant: u32, history: ControlSet) -> Option<u32> {
        self.sets.find_first_common(self.get_cancellers(grant), history)
    }

    pub fn is_cancelled(&self, grant: u32, history: ControlSet) -> bool {
        self.find_canceller(grant, history).is_some()
    }

    /// Returns the first of one subject's `grants` that no revocation in `history` cancels.
    pub fn find_live_grant(&self, mut grants: impl Iterator<Item = u32>, history: ControlSet) -> Option<u32> {
        // One revocation usually cancels all of a subject's dead grants. Trying it first avoids
        // evaluating every pair when there are thousands of each.
        let mut witness = None;
        grants.find(|&grant| {
            if witness.is_some_and(|revocation| self.is_cancelled_directly(grant, revocation)) {
                return false;
            }
            let Some(last) = self.sets.find_last_common(self.get_cancellers(grant), history) else { return true };
            if self.get_grant_subject(grant).get_details().revocations.binary_search(&last).is_ok() {
                witness = Some(last);
            }
            false
        })
    }

    /// Returns revocations in `history` that together cancel all of one subject's dead `grants`. Each is
    /// the first canceller of one of them.
    pub fn list_covering_cancellers(&self, grants: impl Iterator<Item = u32>, history: ControlSet) -> Vec<u32> {
        let mut revocations = Vec::new();
        for grant in grants {
            let is_covering = |revocation: &u32| {
                self.get_grant_subject(grant).get_details().revocations.binary_search(revocation).is_ok()
                    && self.is_cancelled_directly(grant, *revocation)
            };
            if !revocations.last().is_some_and(is_covering) {
                revocations.extend(self.find_canceller(grant, history));
            }
        }
        revocations
    }

    /// Returns the first of one subject's live `grants` that have the highest rank among them.
    pub fn find_highest_grant(&self, grants: impl Iterator<Item = u32> + Clone, history: ControlSet) -> Option<u32> {
        (Role::Reader as u8..=Role::Owner as u8).rev().find_map(|rank| {
            self.find_live_grant(grants.clone().filter(|&grant| self.get_grant(grant).rank == rank), history)
        })
    }

    /// Tells whether `revoker`, a subject index, holds or is along the proof chain of an admin grant.
    pub fn has_seniority(&self, revoker: u32, grant: u32) -> bool {
        self.sets.add_steps(1 + usize::from(self.get_grant(grant).depth));
        self.get_grant(grant).rank < Role::Admin as u8
            || self
                .iterate_chain(grant)
                .any(|grant| self.get_grant(grant).subject == revoker || self.is_listed_senior(revoker, grant))
    }

    /// R1 and R2, for a revocation that names the subject of `grant`.
    pub fn is_cancelled_directly(&self, grant_index: u32, revocation_index: u32) -> bool {
        let (grant, revocation) = (self.get_grant(grant_index), self.get_control(revocation_index));
        if grant.is_key {
            return true;
        }
        let (grant_past, proofs) = (self.get_control(grant.control).history, revocation.proofs);
        grant.rank > revocation.kept_rank
            && !self.sets.contains(grant_past, revocation_index)
            && self.has_live_proofs(revocation_index, grant.control)
            && self.has_seniority(self.get_grant(proofs.role_grant).subject, grant_index)
            && !self.follows_live_copy(grant.control, revocation_index)
    }

    /// Tells whether the past of the `grant` post `control` cancels neither proof of `revocation`, which names its subject.
    pub(super) fn has_live_proofs(&self, revocation: u32, control: u32) -> bool {
        let Proofs { key_grant, role_grant } = self.get_control(revocation).proofs;
        !self.is_shielded(control, role_grant) && !self.is_cancelled(key_grant, self.get_control(control).history)
    }

    /// Returns the revocations from control index `minimum` on that end one of a feed post's `proofs`:
    /// those that cancel its role (R3), and its author's notices of its key's revocation (R4).
    pub fn list_ending_revocations(&self, proofs: Proofs, minimum: u32) -> Vec<u32> {
        let mut revocations = self.list_cancellers(proofs.role_grant, minimum);
        let notices = get_suffix(&self.get_grant_subject(proofs.role_grant).get_details().notices, minimum);
        revocations
            .extend(notices.filter(|&notice| self.is_cancelled(proofs.key_grant, self.get_control(notice).history)));
        revocations
    }

    pub fn list_cancellers(&self, grant: u32, minimum: u32) -> Vec<u32> {
        self.sets.list_members(self.get_cancellers(grant), ControlSet::EMPTY, minimum)
    }

    fn is_stale(&self, grant: u32) -> bool {
        self.get_grant(grant).cancellers.get().examined_count < self.revocation_bound
    }

    /// Evaluates the revocations that are new to `grant`, whose proof must be up to date. For a role
    /// this also updates key grants, which depend on no role, so the calls nest at most twice.
    fn update_cancellers(&self, grant_index: u32) {
        let grant = self.get_grant(grant_index);
        let unstored = self.unstored_cancellers.borrow().get(&grant_index).copied();
        let known = unstored.into_iter().fold(grant.cancellers.get(), |left, right| {
            std::cmp::max_by_key(left, right, |cancellers| cancellers.examined_count)
        });
        let (minimum, initial_step_count) = (known.examined_count, self.sets.get_step_count());
        let mut cancellers = match grant.is_key {
            true => self.list_cancellers(grant.proof, minimum),
            false => self.list_ending_revocations(self.get_control(grant.control).proofs, minimum),
        };
        if !(grant.is_key && grant.get_level() == KeyLevel::App) {
            cancellers.retain(|&revocation| !self.has_seen_control(revocation, grant.control));
        }
        let revocations = get_suffix(&self.get_grant_subject(grant_index).get_details().revocations, minimum);
        self.sets.add_steps(revocations.len() + cancellers.len());
        cancellers.extend(revocations.filter(|&revocation| self.is_cancelled_directly(grant_index, revocation)));
        cancellers.sort();
        let revocations = self.sets.insert_members(known.revocations, &cancellers);
        grant.cancellers.set(Cancellers { revocations, examined_count: self.revocation_bound });
        let is_costly = !cancellers.is_empty() || self.sets.get_step_count() - initial_step_count > MAX_REPEATED_STEPS;
        if is_costly && grant_index < self.grants.get_stored_count() {
            self.unstored_cancellers.borrow_mut().insert(grant_index, grant.cancellers.get());
        }
    }

    /// Turns the unstored cancellers into changes of their rows. Returns false if some must wait for their pages.
    pub fn store_cancellers(&mut self) -> bool {
        let unstored = self.unstored_cancellers.get_mut();
        let grants: Vec<u32> = unstored.keys().copied().filter(|&grant| self.grants.request_row(grant)).collect();
        for (grant, cancellers) in grants.iter().filter_map(|grant| unstored.remove_entry(grant)) {
            self.grants.get_mut(grant).cancellers.set(cancellers);
        }
        unstored.is_empty()
    }

    fn is_shielded(&self, grant_control: u32, revoker_grant: u32) -> bool {
        let word = self
            .get_grant_subject(revoker_grant)
            .get_details()
            .shielded_grants
            .get(&(revoker_grant, grant_control / 64));
        word.is_some_and(|word| word >> (grant_control % 64) & 1 == 1)
    }

    /// Returns the distinct ones of `count` `controls`. If the feed has fewer control posts than that,
    /// returns its posts that satisfy `is_candidate` instead, which must be a superset.
    fn list_candidates(
        &self,
        controls: impl Iterator<Item = u32>,
        count: usize,
        is_candidate: fn(&Control) -> bool,
    ) -> Vec<u32> {
        self.sets.add_steps(count.min(self.controls.len() as usize));
        if count <= self.controls.len() as usize {
            return deduplicate_indexes(controls, self.controls.len()).collect();
        }
        let is_selected = |control: &Control| control.proofs.role_grant != NONE && is_candidate(control);
        (0..self.controls.len()).filter(|&control| is_selected(self.get_control(control))).collect()
    }

    /// R2 spares, or *shields*, a grant whose past cancels the revoker's role. Evaluating that on demand
    /// would recurse through R2 without bound, so it is recorded when the later of the two posts arrives.
    /// `post`, with control index `index`, must not have been added yet. Returns (revoker's grant, `grant` post) pairs.
    pub(super) fn list_shielded_grants(
        &self,
        post: &Post,
        index: u32,
        past: ControlSet,
        proofs: Proofs,
    ) -> Vec<(u32, u32)> {
        let (Kind::Grant { identities, .. } | Kind::Revoke { identities, .. }) = post.kind() else { return Vec::new() };
        let subjects: Vec<&Subject> =
            identities.iter().filter_map(|identity| self.find_subject(&post.tangle(), &identity.0)).collect();
        if matches!(post.kind(), Kind::Grant { .. }) {
            let revocations = subjects.iter().flat_map(|subject| subject.get_details().revocations.iter().copied());
            let count = subjects.iter().map(|subject| subject.get_details().revocations.len()).sum();
            let revokers = self
                .list_candidates(revocations, count, |control| control.first_grant == NONE)
                .into_iter()
                // In format 2, a revocation in the past may be a copy of a later one.
                .filter(|&revocation| self.seen_index.is_some() || !self.sets.contains(past, revocation))
                .map(|revocation| self.get_control(revocation).proofs.role_grant);
            deduplicate_indexes(revokers, self.grants.len())
                .filter(|&revoker| self.is_cancelled(revoker, past))
                .map(|revoker| (revoker, index))
                .collect()
        } else if self.get_cancellers(proofs.role_grant) == ControlSet::EMPTY {
            Vec::new()
        } else {
            let controls =
                subjects.iter().flat_map(|subject| &subject.grants).map(|&grant| self.get_grant(grant).control);
            let count = subjects.iter().map(|subject| subject.grants.len()).sum();
            self.list_candidates(controls, count, |control| control.first_grant != NONE)
                .into_iter()
                .filter(|&control| self.is_cancelled(proofs.role_grant, self.get_control(control).history))
                .map(|control| (proofs.role_grant, control))
                .collect()
        }
    }

    pub(super) fn record_shielded_grants(&mut self, pairs: Vec<(u32, u32)>) {
        for (revoker, control) in pairs {
            let subject = self.subjects.get_mut(self.grants.get(revoker).subject);
            *subject.get_details_mut().shielded_grants.entry((revoker, control / 64)).or_default() |=
                1 << (control % 64);
        }
    }
}
