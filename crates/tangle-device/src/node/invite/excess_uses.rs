//! The grants with which this device has exceeded an invite's uses, because it lacked another device's grants.
//!
//! The display order decides which uses count. Only the signer of an excess grant revokes it, since a second `revoke`
//! could cancel a grant that followed the first.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{Graph, IdentityId, Kind, PublicKey, Role, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

use super::Connectivity;
use super::body::InviteId;
use super::ledger::Ledger;
use super::policy::is_author_revoked;
use super::record::InviteRecord;
use super::uses::find_used_invite;
use crate::Result;
use crate::error::log_failure;
use crate::node::Context;
use crate::node::access::compose_revocations;
use crate::node::values::Table;

/// The invites for which this device has signed a grant. The excess members of earlier releases have no entry, and stay.
pub(super) const ANSWERED_INVITES: Table<()> = Table::new("answered-invite/1/");

/// The answered invites whose feeds have new control posts.
pub(super) struct ExcessChecks(BTreeSet<InviteId>);

impl ExcessChecks {
    pub fn load(store: &Store) -> Self {
        Self(ANSWERED_INVITES.list(store).into_iter().map(|(id, ())| id).collect())
    }

    pub fn schedule_feed(&mut self, store: &Store, ledger: &Ledger, feed: TangleId) {
        let ids = ledger.iterate_feed_records(feed).map(|(id, _)| id);
        self.0.extend(ids.filter(|id| ANSWERED_INVITES.get(store, id).is_some()));
    }

    /// A removal beats a concurrent grant, so each check waits until its feed is current.
    pub fn flush(&mut self, context: &mut Context, now: Time, connectivity: &Connectivity, ledger: &mut Ledger) {
        self.0.retain(|&id| {
            let Some(record) = ledger.get_record(&id) else { return false };
            if !connectivity.subscriptions.is_current(&record.feed) {
                return true;
            }
            // The flush after the load repeats a parked step.
            let result = Store::try_step(context, |context| revoke_excess_uses(context, now, connectivity, ledger, id));
            result.map(|result| log_failure("revoke the excess uses of an invite", result)).is_none()
        });
    }
}

fn revoke_excess_uses(
    context: &mut Context,
    now: Time,
    connectivity: &Connectivity,
    ledger: &mut Ledger,
    id: InviteId,
) -> Result<()> {
    let (record, signer) = (ledger.refresh_record(context, id)?, (context.identity.id, context.key));
    if record.count_uses() <= record.terms.max_use_count || !context.identity.is_live_device() {
        return Ok(());
    }
    let list_subjects = |graph: &Graph| list_excess_uses(graph, record, signer);
    let subjects = context.get_store_mut().read_uncommitted_graph(&record.feed, list_subjects)?;
    if !subjects.is_empty() {
        let revocations = compose_revocations(context, now, (connectivity.subscriptions, record.feed), &subjects)?;
        context.insert_composition(revocations)?;
    }
    Ok(())
}

/// Lists the people whom `signer` admitted beyond the limit of `record`, each with the role that their other grants give.
fn list_excess_uses(
    graph: &Graph,
    record: &InviteRecord,
    signer: (IdentityId, PublicKey),
) -> Vec<(IdentityId, Option<Role>)> {
    let (id, terms) = (record.compute_id(), &record.terms);
    let uses = list_uses(graph, id);
    let is_live = |identity: &IdentityId, index: u32| graph.list_role_cancellers(identity, index).is_empty();
    let max_use_count = terms.max_use_count.saturating_sub(terms.migrated_use_count.unwrap_or(0)) as usize;
    let mut subjects = Vec::new();
    for (position, &(identity, ref indexes)) in uses.iter().enumerate().skip(max_use_count) {
        let Some(&index) = indexes.iter().find(|&&index| is_live(&identity, index)) else { continue };
        if graph.get_author(index) != signer || !graph.may_remove(&signer.0, &identity) {
            continue;
        }
        // A concurrent grant can be backdated, so it counts only if its signer could remove `identity` directly.
        let earlier_uses = uses[..position].iter().filter(|(other_identity, other_indexes)| {
            other_indexes.iter().any(|&other_index| {
                graph.is_in_past_of_any(other_index, &indexes[..1])
                    || is_live(other_identity, other_index)
                        && !is_author_revoked(graph, other_index, None)
                        && graph.may_remove(&graph.get_author(other_index).0, &identity)
            })
        });
        let find_other_role = |other_index: u32| {
            let post = graph.get_control_post(other_index).filter(|post| find_used_invite(post) != Some(id))?;
            let Kind::Grant { role, .. } = post.kind() else { return None };
            is_live(&identity, other_index).then_some(*role)
        };
        let kept_role = graph.list_role_changes(&identity).into_iter().filter_map(find_other_role).max();
        if kept_role < Some(terms.role) && earlier_uses.count() >= max_use_count {
            subjects.push((identity, kept_role));
        }
    }
    subjects
}

/// Counts the other people's uses that keep `identity` from returning with an exceeded invite: those in the past of its first
/// grant, those that still give a role, and those of `batch_identities`, who are about to get one. It is at least what
/// [`list_excess_uses`] counts against the new grant.
pub(super) fn count_competing_uses(
    graph: &Graph,
    record: &InviteRecord,
    identity: &IdentityId,
    batch_identities: impl Iterator<Item = IdentityId>,
) -> u32 {
    let (own_uses, other_uses): (Vec<_>, Vec<_>) =
        list_uses(graph, record.compute_id()).into_iter().partition(|(other, _)| other == identity);
    let first_grant = own_uses.first().map(|(_, indexes)| indexes[0]);
    let competing_uses = other_uses.iter().filter(|(other, indexes)| {
        indexes.iter().any(|&index| {
            first_grant.is_none_or(|first_grant| graph.is_in_past_of_any(index, &[first_grant]))
                || graph.list_role_cancellers(other, index).is_empty()
        })
    });
    let identities = BTreeSet::from_iter(competing_uses.map(|(other, _)| *other).chain(batch_identities));
    record.terms.migrated_use_count.unwrap_or(0).saturating_add(identities.len() as u32)
}

/// Lists each person who has used the invite `id` with the entries of those grants, in the display order of the first.
fn list_uses(graph: &Graph, id: InviteId) -> Vec<(IdentityId, Vec<u32>)> {
    let (mut uses, mut indexes_by_identity) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for post in graph.iterate_control_posts(0..graph.len()).filter(|post| find_used_invite(post) == Some(id)) {
        if let (Kind::Grant { identities, .. }, Some(index)) = (post.kind(), graph.get_index(&post.id())) {
            uses.extend(identities.iter().map(|identity| (index, *identity)));
        }
    }
    uses.sort_by(|(left, _), (right, _)| graph.compare_display_order(*left, *right));
    uses.iter().for_each(|&(index, identity)| indexes_by_identity.entry(identity).or_default().push(index));
    uses.iter().filter_map(|(_, identity)| indexes_by_identity.remove_entry(identity)).collect()
}
