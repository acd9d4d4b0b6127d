//! The posts of honest devices in feeds of format 2 leave out nothing that protects them in format 1.

use anyhow::{Context, Result, ensure};
use tangle_core::{ControlField, Kind, Post, PostFormat, PostId, Role};
use tangle_virtual::HostId;

use super::Workload;
use crate::correctness::reference::{History, ReferenceModel, find_dense_context};
use crate::correctness::simulate::ledger::Entry;
use crate::correctness::simulate::world::World;

pub const CHECKS: Workload =
    Workload { name: "sparse-posts", probability: 1.0, after_commit: check_commit, ..Workload::DEFAULT };

/// The posts that have been durable on some machine.
#[derive(Default)]
pub struct State(History);

/// An honest post is first durable on the device that signed it, which then held all of its earlier commits.
fn check_commit(world: &mut World, host: HostId, entries: &[Entry]) -> Result<()> {
    let own_keys = if world.machines[host.0].is_relay() { Vec::new() } else { world.list_local_keys(host) };
    for (feed, post) in entries.iter().filter(|(feed, post)| post.tangle() == *feed && post.format() == PostFormat::V2)
    {
        let id = post.id();
        if world.state.sparse_posts.0.insert(id)
            && own_keys.contains(&post.header().key)
            && !world.explicit_grants.contains(&id)
        {
            let mut held = world.ledger.get_ids(host, feed).clone();
            entries.iter().for_each(|(_, post)| _ = held.remove(&post.id()));
            let has_floods = world.workloads.iter().any(|workload| workload.name == "identity-flood");
            check_post(&world.ledger.model, post, &held, has_floods)
                .with_context(|| format!("{} {id} in feed {feed}", post.kind().name()))?;
        }
    }
    Ok(())
}

/// With `has_floods`, a revocation about an admin may exceed its budget.
fn check_post(model: &ReferenceModel, post: &Post, held: &History, has_floods: bool) -> Result<()> {
    let (feed, past) = (post.tangle(), model.get_control_past(&post.id()).context("it is not valid")?);
    let held_posts = || held.iter().filter_map(|id| model.get_valid_post(id));
    let context = find_dense_context(post);
    if let Some(context) = context {
        let is_missing = |other: &&Post| {
            other.kind().is_control() && other.id() != context && !model.is_ancestor(&other.id(), &context)
        };
        let missing = held_posts().find(is_missing).map(Post::id);
        ensure!(missing.is_none(), "its dense context {context} lacks the control post {missing:?}");
    }
    if let (Kind::Grant { identities, role }, Some(context)) = (post.kind(), context) {
        let is_repeated = matches!(
            model.get_valid_post(&context).map(Post::kind),
            Some(Kind::Grant { identities: subjects, role: dense_role })
                if dense_role == role && identities.iter().all(|identity| subjects.contains(identity))
        );
        ensure!(is_repeated, "its dense context {context} does not grant its role to its subjects");
    }
    if post.kind().is_revocation() && context.is_some() {
        let is_by_subject = |other: &&Post| match post.kind() {
            Kind::Revoke { identities, .. } => identities[0] == other.identity(),
            _ => {
                other.identity() == post.identity() && model.iterate_key_revocations(other).any(|id| past.contains(id))
            }
        };
        // The original of a copy is in the predecessor, so it has seen no message of this tangle.
        let is_copy = is_removal_copy(post);
        ensure!(!is_copy || !model.has_spans(post), "it copies a removal, and lists messages as seen");
        let is_listed = |other: &&Post| match other.kind() {
            Kind::Content | Kind::Merge => other.tangle() == feed && !is_copy,
            kind => other.tangle() == feed && matches!(kind, Kind::Grant { .. }),
        };
        let mut listed_posts = held_posts().filter(is_by_subject).filter(is_listed);
        let unseen = listed_posts.find(|other| !model.has_seen(post, other) && !is_dropped_by_copy(model, post, other));
        ensure!(unseen.is_none(), "it has not seen the held post {:?} of its subject", unseen.map(Post::id));
    }
    if !has_floods && matches!(post.kind(), Kind::Content | Kind::Merge | Kind::Grant { .. }) {
        let is_uncited = |cancellers: &[PostId]| {
            cancellers.iter().any(|id| held.contains(id)) && !cancellers.iter().any(|id| past.contains(id))
        };
        let admin_grants = held_posts().filter(|other| matches!(other.kind(), Kind::Grant { role: Role::Admin, .. }));
        let uncited = admin_grants.map(Post::id).find(|grant| is_uncited(&model.list_grant_cancellers(grant)));
        ensure!(uncited.is_none(), "its past lacks the held revocations of the admin grant {uncited:?}");
    }
    Ok(())
}

/// Tells whether `removal` is an automatic copy in a converted feed, whose operation is the ID of its original. An admin's
/// removal in both tangles also has a source, but a random operation.
fn is_removal_copy(removal: &Post) -> bool {
    let operation = removal.header().format_2.as_ref().and_then(|fields| fields.operation);
    ControlField::Source.find_id(removal).is_some_and(|source| operation == Some(source.0))
}

/// Tells whether `removal` is a copy in a converted feed, and `grant` gives a role that the past of its original lacks.
fn is_dropped_by_copy(model: &ReferenceModel, removal: &Post, grant: &Post) -> bool {
    let original = ControlField::Source.find_id(removal).and_then(|id| model.get_valid_post(&id));
    let past = original.and_then(|original| Some((original.tangle(), model.get_control_past(&original.id())?)));
    let (Kind::Grant { identities, role }, Some((feed, past))) = (grant.kind(), past) else { return false };
    identities.iter().any(|identity| !model.has_role_at_least(feed, *identity, *role, past))
}
