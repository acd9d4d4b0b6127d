//! Edits, deletions and hiding: who may make them, and which one wins.
//!
//! The winners depend only on a message's changes and their causal pasts. Every peer therefore renders a message alike,
//! and receiving a revocation changes nothing but labels.

mod body;
mod repetition;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::body::{ChangeBody, ChangeKind, ChangedValue, encode_edit};
pub use self::repetition::RepetitionBody;
use crate::{Graph, IdentityId, KeyLevel, PostFormat, PostId, PublicKey, Role};

/// Why a key may not make a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeDenial {
    AppCannotHide,
    NotAuthor,
    NotSignedByApp,
    NeedsRole(Role),
}

/// The signer of a change, with the rights that it has or proves.
#[derive(Clone, Copy, Debug)]
pub struct ChangeSigner {
    pub identity: IdentityId,
    pub key: PublicKey,
    pub is_app: bool,
    pub role: Option<Role>,
}

impl ChangeSigner {
    /// Checks a change to `value` of a message by `author`.
    pub fn check_change(&self, value: ChangedValue, author: (IdentityId, PublicKey)) -> Result<(), ChangeDenial> {
        use ChangedValue::*;
        let role = value.get_required_role();
        match value {
            Visibility if self.is_app => Err(ChangeDenial::AppCannotHide),
            Text | Deletion if self.identity != author.0 => Err(ChangeDenial::NotAuthor),
            Text | Deletion if self.is_app && self.key != author.1 => Err(ChangeDenial::NotSignedByApp),
            _ if self.role < Some(role) => Err(ChangeDenial::NeedsRole(role)),
            _ => Ok(()),
        }
    }
}

/// A change that counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The log index of its `merge` post.
    pub index: u32,
    pub kind: ChangeKind,
    /// Whether it has a body of version 0.1, and so keeps that version's meaning.
    pub is_legacy: bool,
}

impl Change {
    /// Returns the change in the `body` of the `merge` post at `index`, with its target.
    pub fn decode(index: u32, body: &[u8]) -> Option<(Self, PostId)> {
        let ChangeBody { kind, target, legacy_text } = ChangeBody::decode(body)?;
        Some((Self { index, kind, is_legacy: legacy_text.is_some() }, target))
    }

    /// Returns whether the change can count. Only that of 0.1 may precede its target, so `has_right` decides later.
    /// In format 2, such a body is no change.
    pub fn has_target_in_past(&self, graph: &Graph, target: &PostId) -> bool {
        let is_in_past = |target| graph.is_content(target) && graph.is_in_past(target, self.index);
        if self.is_legacy { graph.format() == PostFormat::V1 } else { graph.get_index(target).is_some_and(is_in_past) }
    }

    /// Returns whether the change's own proofs permit it, and no revocation of 0.1 has voided it.
    pub fn has_right(&self, graph: &Graph, target_index: u32) -> bool {
        let ((identity, key), (level, role)) = (graph.get_author(self.index), graph.get_proven_rights(self.index));
        let signer = ChangeSigner { identity, key, is_app: level == KeyLevel::App, role: Some(role) };
        signer.check_change(self.kind.get_value(), graph.get_author(target_index)).is_ok()
            && !(self.is_legacy
                && (graph.format() != PostFormat::V1
                    || graph.is_voided_by_legacy_revocation(self.index, self.kind != ChangeKind::Delete)))
    }

    /// Returns whether `self` makes `earlier` irrelevant to every outcome. Under the same proofs it has the same right,
    /// is overridden and labelled whenever `earlier` is, and overrides all that `earlier` does.
    pub fn supersedes(&self, graph: &Graph, earlier: &Self) -> bool {
        !self.is_legacy
            && !earlier.is_legacy
            && self.kind.get_value() == earlier.kind.get_value()
            && graph.get_proof_indexes(self.index) == graph.get_proof_indexes(earlier.index)
            && graph.is_in_past(earlier.index, self.index)
    }

    pub fn is_labelled(&self, graph: &Graph) -> bool {
        graph.is_concurrent_with_loss_of_role(self.index, self.kind.get_value().get_required_role())
    }

    /// Returns whether it is a deletion, and neither it nor a departure of its author from the feed has seen the other.
    pub fn is_deletion_concurrent_with_departure(&self, graph: &Graph) -> bool {
        let author = graph.get_author(self.index).0;
        let is_concurrent_departure = |index: u32| {
            graph.get_control_post(index).is_some_and(|post| post.is_departure_of(&author))
                && !graph.has_seen(index, self.index)
                && !graph.is_in_past(index, self.index)
        };
        self.kind == ChangeKind::Delete
            && graph.get_cancelled_proofs(self.index, None).is_role_cancelled
            && graph.list_role_changes(&author).into_iter().any(is_concurrent_departure)
    }

    /// Returns whether the past of `observer`, or else the whole log, cancels its key or, for visibility, its role.
    pub fn is_signer_revoked(&self, graph: &Graph, observer: Option<u32>) -> bool {
        let proofs = graph.get_cancelled_proofs(self.index, observer);
        proofs.is_key_cancelled || (proofs.is_role_cancelled && self.kind.get_value() == ChangedValue::Visibility)
    }
}

/// The combined effect of a message's changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChangeOutcome {
    /// The winner of each of [`ChangedValue::ALL`].
    pub winners: [Option<Change>; 3],
    pub has_labelled_change: bool,
}

impl ChangeOutcome {
    pub fn compute(graph: &Graph, changes: &[Change]) -> Self {
        Self {
            winners: ChangedValue::ALL.map(|value| select_winner(graph, changes, value)),
            has_labelled_change: changes.iter().any(|change| change.is_labelled(graph)),
        }
    }

    pub fn get_winner(&self, value: ChangedValue) -> Option<Change> {
        self.winners[value as usize]
    }

    /// Returns the kind of change that gives `value` its present state.
    pub fn get_kind(&self, value: ChangedValue) -> ChangeKind {
        self.get_winner(value).map_or(value.get_initial_kind(), |change| change.kind)
    }

    pub fn is_deleted(&self) -> bool {
        self.get_kind(ChangedValue::Deletion) == ChangeKind::Delete
    }
}

/// Returns the most restrictive of the latest changes of `value` that are not overridden.
pub fn select_winner(graph: &Graph, changes: &[Change], value: ChangedValue) -> Option<Change> {
    let mut changes: Vec<Change> = changes.iter().copied().filter(|change| change.kind.get_value() == value).collect();
    loop {
        let remaining = list_not_overridden(graph, &changes, &list_not_overridden(graph, &changes, &changes));
        if remaining.len() == changes.len() {
            break;
        }
        changes = remaining;
    }
    let latest_indexes = graph.list_maximal(&changes.iter().map(|change| change.index).collect::<Vec<_>>());
    changes.retain(|change| latest_indexes.binary_search(&change.index).is_ok());
    let compare_order = |left: &Change, right: &Change| graph.compare_display_order(left.index, right.index);
    // Among the changes of 0.1, the display order alone decides.
    let legacy_winner = changes.extract_if(.., |change| change.is_legacy).max_by(compare_order);
    changes
        .into_iter()
        .chain(legacy_winner)
        .max_by(|left, right| left.kind.cmp(&right.kind).then(compare_order(left, right)))
}

fn list_not_overridden(graph: &Graph, changes: &[Change], overriders: &[Change]) -> Vec<Change> {
    // The changes under one pair of proofs share their result, so thousands by one thief cost one pass.
    let samples: BTreeMap<_, _> =
        changes.iter().map(|change| (graph.get_proof_indexes(change.index), change)).collect();
    let is_overridden = |change: &Change| {
        change.is_signer_revoked(graph, None)
            && overriders
                .iter()
                .rev()
                .any(|other| !other.is_legacy && change.is_signer_revoked(graph, Some(other.index)))
    };
    let overridden: BTreeSet<_> =
        samples.into_iter().filter(|(_, change)| is_overridden(change)).map(|(proofs, _)| proofs).collect();
    changes.iter().copied().filter(|change| !overridden.contains(&graph.get_proof_indexes(change.index))).collect()
}
