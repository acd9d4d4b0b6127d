//! Edits, deletions and hidings race with revocations. After each commit, a device must show the text and the labels
//! that the reference rules give for its posts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::{ChangeBody, Kind, Post, PostId, TangleId};
use tangle_device::body::Body;
use tangle_device::view::{ChangeFilter, PageCursor, PostChange, RenderedPost, TextState};
use tangle_device::{DeviceNode, PublishRequest};
use tangle_virtual::HostId;

use super::{Workload, app_keys, shown_texts};
use crate::correctness::reference::History;
use crate::correctness::reference::changes::{Change, ChangeType, compute_outcome, decode_change, list_labelled_posts};
use crate::correctness::simulate::ledger::Entry;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

/// Few targets, so that their changes compete.
const TARGET_COUNT: usize = 3;
/// How long a restore waits for its bytes during the faults.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
pub const PAGE_POST_COUNT: usize = 100;

pub const WORKLOAD: Workload = Workload {
    name: "changes",
    probability: 0.25,
    actions: &[
        (70, change_post),
        (8, undo_revoked_changes),
        (6, World::revoke_device),
        (6, World::revoke_member),
        (4, World::grant_role),
        (8, World::toggle_online),
    ],
    set_up: publish_targets,
    after_commit: check_commit,
    ..Workload::DEFAULT
};

#[derive(Default)]
pub struct State {
    /// By target, then by the change's ID.
    pub changes: BTreeMap<PostId, BTreeMap<PostId, Change>>,
    /// The text that the workload asked for, by the ID of its edit.
    edit_texts: BTreeMap<PostId, String>,
    pub requested_texts: BTreeSet<String>,
    /// How any device has shown each target when it had exactly these changes of it.
    renderings: BTreeMap<(PostId, History), (TextState, String)>,
}

fn publish_targets(world: &mut World) -> Result<()> {
    world.link_device()?;
    for host in world.list_hosts(Machine::is_awake_device) {
        world.publish_texts(host, world.feeds[0].0, &[20]);
    }
    Ok(())
}

fn change_post(world: &mut World) -> Result<()> {
    let Some((host, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    let (name, change) = match world.rng.random_range(0..13) {
        0..5 => ("edit", PostChange::Edit { text: world.draw_text() }),
        5 | 6 => ("delete", PostChange::Delete),
        7 | 8 => ("restore", PostChange::Restore),
        9 => ("remove", PostChange::Remove),
        _ => ("set_visibility", PostChange::SetHidden { is_hidden: world.rng.random() }),
    };
    let identity = world.network.get_node::<DeviceNode>(host).get_identity();
    let posts = world.ledger.get_ids(host, &feed).iter().filter_map(|id| world.ledger.model.get_valid_post(id));
    let is_target = |post: &&Post| {
        *post.kind() == Kind::Content && (["set_visibility", "remove"].contains(&name) || post.identity() == identity)
    };
    let targets: Vec<_> = posts
        .filter(is_target)
        .map(Post::id)
        .filter(|id| !world.state.restores.is_target(id))
        .take(TARGET_COUNT)
        .collect();
    let Some(&target) = targets.choose(&mut world.rng) else { return Ok(()) };
    let app_key = app_keys::choose_app_key(world, host).filter(|_| world.rng.random_ratio(1, 4));
    if let PostChange::Edit { text } = &change {
        world.state.changes.requested_texts.insert(text.clone());
    }
    let may_restore = matches!(change, PostChange::Restore | PostChange::SetHidden { is_hidden: false });
    if may_restore && world.rng.random_ratio(1, 3) {
        // Release 90e0eba8 and a modified client sign a restore without its bytes.
        let body = ChangeBody { kind: change.get_kind(), target, legacy_text: None }.encode();
        let request = PublishRequest { bodies: vec![body], is_merge: true, app_key, ..Default::default() };
        world.call_device("unprepared_restore", host, |node, now| node.publish(now, feed, request));
        return Ok(());
    }
    let prepare = |node: &mut DeviceNode, _| node.prepare_change(feed, target, &change, app_key);
    let is_restore = may_restore && world.call_device("prepare_restore", host, prepare) == Some(true);
    let requested_posts = Vec::from_iter(is_restore.then_some((feed, target)));
    if !wait_for_retained_copies(world, host, &requested_posts, FETCH_TIMEOUT)? {
        return Ok(());
    }
    let edit = std::cell::Cell::new(None);
    world.call_device(name, host, |node, now| {
        node.change_post(now, feed, target, change.clone(), app_key)?;
        if let PostChange::Edit { text } = &change {
            let key = app_key.unwrap_or(node.get_key());
            let find_edit = |graph: &tangle_core::Graph| Some(graph.get_id(graph.get_latest_post(&identity, &key)?));
            let read_edit =
                |node: &mut DeviceNode| node.get_store_mut().read_uncommitted_graph(&feed, find_edit).ok()?;
            edit.set(tangle_store::Store::try_step(node, read_edit).flatten().map(|id| (id, text.clone())));
        }
        Ok(target)
    });
    world.state.changes.edit_texts.extend(edit.take());
    cancel_requests(world, host, &requested_posts);
    Ok(())
}

/// Runs until `host` has fetched `posts`, or for `timeout`. Returns whether the device is still running.
pub fn wait_for_retained_copies(
    world: &mut World,
    host: HostId,
    posts: &[(TangleId, PostId)],
    timeout: Duration,
) -> Result<bool> {
    let is_awake = |world: &World| world.machines[host.0].is_awake_device(&world.network);
    if !posts.is_empty() {
        world.wait_until(timeout, |world| {
            !is_awake(world) || !world.network.get_node::<DeviceNode>(host).get_restore_progress(posts).is_pending
        })?;
    }
    Ok(is_awake(world))
}

fn cancel_requests(world: &mut World, host: HostId, posts: &[(TangleId, PostId)]) {
    for (feed, id) in posts {
        world.network.call_node(host, |node: &mut DeviceNode, _, _| {
            node.get_store_mut().cancel_retained_requests(feed, &[*id].into())
        });
    }
}

fn undo_revoked_changes(world: &mut World) -> Result<()> {
    let Some(host) = world.choose_host(Machine::is_awake_device) else { return Ok(()) };
    let prepared = world.call_device("prepare_undo", host, |node, now| {
        let changes = node.list_revoked_changes(now, &ChangeFilter::default())?;
        let ids = Vec::from_iter(changes.iter().map(|change| change.id));
        Ok((node.prepare_undo(now, &ids)?, ids))
    });
    if let Some((posts, ids)) = prepared
        && wait_for_retained_copies(world, host, &posts, FETCH_TIMEOUT)?
    {
        world.call_device("undo", host, |node, now| node.undo_changes(now, &ids));
        cancel_requests(world, host, &posts);
    }
    Ok(())
}

fn check_commit(world: &mut World, host: HostId, entries: &[Entry]) -> Result<()> {
    for (target, change) in entries.iter().filter_map(|(_, post)| decode_change(post)) {
        world.state.changes.changes.entry(target).or_default().insert(change.post.id(), change);
    }
    shown_texts::check_commit(world, host)?;
    if world.machines[host.0].is_relay() || world.machines[host.0].is_damaged {
        return Ok(());
    }
    let tangles: BTreeSet<_> = entries.iter().map(|(tangle, _)| *tangle).collect();
    for (feed, _) in world.feeds.clone().into_iter().filter(|(feed, _)| tangles.contains(feed)) {
        let node = world.network.get_node::<DeviceNode>(host);
        // The call fails for a feed that is not followed, and with an injected disk fault.
        let Ok(page) = node.list_posts(feed, PageCursor::After(None), PAGE_POST_COUNT) else { continue };
        check_labels(world, host, feed, &page.posts)?;
        // Convergence requires the bodies and keys that have yet to arrive.
        page.posts
            .iter()
            .filter(|post| !matches!(post.state, TextState::Missing | TextState::AwaitingKey))
            .try_for_each(|post| check_rendering(world, host, feed, post))?;
    }
    Ok(())
}

fn check_labels(world: &World, host: HostId, feed: TangleId, posts: &[RenderedPost]) -> Result<()> {
    let labelled = list_labelled_posts(&world.ledger.model, feed, world.ledger.get_ids(host, &feed).iter().copied());
    for post in posts {
        let is_expected = labelled.contains(&post.id);
        ensure!(
            post.is_concurrent_with_revocation == is_expected,
            "the label of post {} must be {is_expected}",
            post.id
        );
    }
    Ok(())
}

fn check_rendering(world: &mut World, host: HostId, feed: TangleId, rendered: &RenderedPost) -> Result<()> {
    let body = world.ledger.model.get_valid_post(&rendered.id).cloned().and_then(|post| world.decrypt_body(&post));
    let (state, model, ids) = (&mut world.state.changes, &world.ledger.model, world.ledger.get_ids(host, &feed));
    let Some(target) = model.get_valid_post(&rendered.id).filter(|_| ids.contains(&rendered.id)) else {
        anyhow::bail!("post {} is shown before it is on disk", rendered.id);
    };
    let changes = state.changes.get(&rendered.id).into_iter().flatten();
    let changes: Vec<_> = changes.filter(|(id, _)| ids.contains(id)).map(|(_, change)| change).collect();
    let (Some(Body::Text { text, .. }), false) = (body.and_then(|bytes| Body::decode(&bytes)), changes.is_empty())
    else {
        return Ok(());
    };
    *world.outcome.counts.entry("checked_renderings").or_default() += 1;

    let outcome = compute_outcome(model, target, &changes);
    if rendered.pending_edit.is_some() {
        let is_earlier_text = match rendered.state {
            TextState::Original => rendered.text == text,
            TextState::Edited => rendered.text == text || state.requested_texts.contains(&rendered.text),
            _ => false,
        };
        let is_edited = outcome.winning_edit.is_some() && !outcome.is_deleted && outcome.visibility == ChangeType::Show;
        ensure!(is_edited && is_earlier_text, "post {} has a pending edit, and no earlier text to show", rendered.id);
        return Ok(());
    }
    let actual = (rendered.state, rendered.text.clone());
    let change_ids = changes.iter().map(|change| change.post.id()).collect();
    let earlier = state.renderings.entry((rendered.id, change_ids)).or_insert_with(|| actual.clone());
    ensure!(
        *earlier == actual,
        "post {} was {:?} and is {:?}, with the same changes",
        rendered.id,
        earlier.0,
        actual.0
    );

    let expected = match outcome.winning_edit {
        _ if outcome.is_deleted => (TextState::Deleted, String::new()),
        _ if outcome.visibility == ChangeType::Remove => (TextState::Removed, String::new()),
        _ if outcome.visibility == ChangeType::Hide => (TextState::Hidden, String::new()),
        Some(edit) if state.edit_texts.contains_key(&edit) => (TextState::Edited, state.edit_texts[&edit].clone()),
        // An undo or a repair chose this text, which must be an earlier one.
        Some(edit) => match world.network.get_node::<DeviceNode>(host).get_signed_text(feed, edit) {
            Err(error) if error.get_kind() == tangle_device::ErrorKind::Storage => return Ok(()),
            result => {
                let signed_text = result?.context("a post is shown without the text of its winning edit")?;
                ensure!(
                    signed_text == text || state.requested_texts.contains(&signed_text),
                    "nobody wrote the text of edit {edit}"
                );
                (TextState::Edited, signed_text)
            }
        },
        None => (TextState::Original, text),
    };
    ensure!(actual == expected, "promise 2: post {} is shown as {actual:.40?}; expected {expected:.40?}", rendered.id);
    Ok(())
}
