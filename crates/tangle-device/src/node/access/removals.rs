//! Signs a removal or a departure in all tangles of a feed, for one commit.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{Composition, Graph, IdentityId, Kind, PostId, Removal, RemovalCause, TangleId};
use tangle_sync::Time;

use super::cascade_records::{compose_after_record, compose_record, create_request};
use super::cascades::create_removal;
use super::members::{list_admin_additions, list_memberships, select_removable};
use super::{AccessReport, FeedTangles, compose_revocations};
use crate::Result;
use crate::node::Context;
use crate::node::subscriptions::Subscriptions;

/// Tells whether `revoker` can name `subject` in a `revoke` of `graph`, given the right to.
fn is_revocable(graph: &Graph, revoker: &IdentityId, subject: &IdentityId) -> bool {
    if subject == revoker { graph.get_role(subject).is_some() } else { !graph.list_role_changes(subject).is_empty() }
}

/// Lists the tangles of `tangles`, the successor first, each with those of `identities` that its revocations name.
///
/// If the person lacks the seniority in the predecessor, another admin's device copies the successor's revocation.
fn assign_subjects(
    context: &mut Context,
    tangles: FeedTangles,
    identities: &[IdentityId],
) -> Result<Vec<(TangleId, BTreeSet<IdentityId>)>> {
    let (revoker, store) = (context.identity.id, context.get_store_mut());
    let mut subjects = BTreeSet::from_iter(identities.iter().copied());
    let Some(predecessor) = tangles.predecessor else { return Ok(vec![(tangles.id, subjects)]) };
    let select_revocable =
        |graph: &Graph| BTreeSet::from_iter(subjects.iter().copied().filter(|id| is_revocable(graph, &revoker, id)));
    let new_subjects = store.read_uncommitted_graph(&tangles.id, select_revocable)?;
    let old_subjects = store.read_uncommitted_graph(&predecessor, |graph| {
        let mut subjects = select_revocable(graph);
        subjects.retain(|id| *id == revoker || !new_subjects.contains(id) || graph.may_remove(&revoker, id));
        subjects
    })?;
    // The successor's composition reports a subject that neither tangle knows.
    subjects.retain(|id| new_subjects.contains(id) || !old_subjects.contains(id));
    Ok(vec![(tangles.id, subjects), (predecessor, old_subjects)])
}

/// Maps each subject of the `revoke` posts in `composition` to its post.
fn index_revocations(composition: &Composition) -> BTreeMap<IdentityId, PostId> {
    let mut ids = BTreeMap::new();
    for post in &composition.posts {
        if let Kind::Revoke { identities, .. } = post.kind() {
            ids.extend(identities.iter().map(|identity| (*identity, post.id())));
        }
    }
    ids
}

/// A `revoke` in the predecessor names that of the successor as its source, so that no device copies either.
pub(super) fn remove_members(
    context: &mut Context,
    now: Time,
    (subscriptions, tangles): (&Subscriptions, FeedTangles),
    identities: &[IdentityId],
    is_cascading: bool,
) -> Result<AccessReport> {
    let (revoker, mut admins) = (context.identity.id, BTreeSet::new());
    for tangle in tangles {
        admins.extend(context.get_store_mut().read_uncommitted_graph(&tangle, |graph| {
            Vec::from_iter(identities.iter().copied().filter(|identity| graph.has_been_admin(identity)))
        })?);
    }
    let admins = Vec::from_iter(admins);
    let request = create_request(context, &[], if is_cascading { &admins } else { &[] });
    let record = compose_record(context, now, &request, true)?;
    let cascade = record.as_ref().map(|record| record.ids[0]);
    let (mut added_members, mut removed_members) = (Vec::new(), Vec::new());
    let (mut compositions, mut sources) = (Vec::new(), BTreeMap::new());
    for (tangle, subjects) in assign_subjects(context, tangles, identities)? {
        let additions = list_admin_additions(context, tangle, &admins)?;
        let removable = context.get_store_mut().read_uncommitted_graph(&tangle, |graph| {
            select_removable(graph, &revoker, if is_cascading { &additions } else { &[] })
        })?;
        let create_named_removal = |identity: IdentityId| {
            let cause = cascade.filter(|_| admins.binary_search(&identity).is_ok()).map(RemovalCause::Subject);
            (identity, Removal { cause, source: sources.get(&identity).copied(), ..Removal::new(identity) })
        };
        let mut removals = BTreeMap::from_iter(subjects.into_iter().map(create_named_removal));
        for (addition, cascade) in removable.iter().filter_map(|addition| Some((addition, cascade?))) {
            removals.entry(addition.identity).or_insert_with(|| create_removal(addition, cascade));
        }
        added_members.extend(list_memberships(tangle, &additions));
        removed_members.extend(list_memberships(tangle, &removable));
        if !removals.is_empty() {
            let composition = compose_after_record(context, record.as_ref(), |context| {
                compose_revocations(context, now, (subscriptions, tangle), &Vec::from_iter(removals.into_values()))
            })?;
            sources = index_revocations(&composition);
            compositions.push(composition);
        }
    }
    let (record_count, mut first_id) = (record.iter().len(), None);
    for (position, composition) in record.into_iter().chain(compositions).enumerate() {
        let ids = context.insert_composition(composition)?;
        first_id = first_id.or(ids.first().copied().filter(|_| position >= record_count));
        context.get_store_mut().admit_step();
    }
    let id = first_id.ok_or(crate::error::AccessError::NoIdentities)?;
    Ok(AccessReport { added_members, removed_members, ..AccessReport::new(id) })
}
