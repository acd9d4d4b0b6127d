//! Purges and reinstatements under kills, concurrent changes, unfollows and conversions.

use std::time::Duration;

use tangle_core::{PostFormat, Role, TangleId};
use tangle_device::AccessChange;
use tangle_device::view::{PageCursor, PostChange, TextState};
use tangle_virtual::HostId;

use crate::support::{TIMEOUT, World};

/// More than one batch of a purge.
const POST_COUNT: usize = 600;

fn list_states(world: &mut World, host: HostId, feed: TangleId) -> Vec<TextState> {
    let page = world.get_node(host).list_feed_posts(feed, PageCursor::After(None), 1000, false).unwrap();
    page.posts.iter().map(|post| post.state).collect()
}

fn create_purge(world: &mut World, feed: TangleId, subject: HostId) -> AccessChange {
    AccessChange::Purge { feed, identities: vec![world.get_node(subject).get_identity()], is_cascading: false }
}

fn purge_member(world: &mut World, admin: HostId, feed: TangleId, subject: HostId) {
    let change = create_purge(world, feed, subject);
    world.change_access(admin, change).unwrap();
    world.network.run_for(TIMEOUT);
}

fn has_role(world: &mut World, host: HostId, feed: TangleId, subject: HostId) -> bool {
    let identity = world.get_node(subject).get_identity();
    world.get_node(host).list_members(feed).unwrap().iter().any(|member| member.identity == identity)
}

/// Cuts the power of `host` after `commit_count` further commits of `feed`. Returns false if there are fewer.
fn restart_after_commits(world: &mut World, host: HostId, feed: TangleId, commit_count: usize) -> bool {
    let deadline = world.network.get_elapsed() + TIMEOUT;
    let get_entry_count = |world: &mut World| world.get_node(host).get_store().get_committed_log(&feed).len();
    for _ in 0..commit_count {
        let entry_count = get_entry_count(world);
        while get_entry_count(world) == entry_count {
            if world.network.run_step(deadline).is_none() {
                return false;
            }
        }
    }
    world.restart_device(host, true);
    world.network.run_for(TIMEOUT);
    true
}

#[test]
fn a_kill_at_any_commit_of_a_purge_leaves_all_of_it_or_nothing() {
    for commit_count in 0.. {
        let (mut world, feed, [owner, spammer]) = World::start_with_feed(PostFormat::V2);
        world.publish(spammer, feed, POST_COUNT).unwrap();
        world.network.run_for(TIMEOUT);
        let change = create_purge(&mut world, feed, spammer);
        world.call(owner, |node, now| node.start_access_change(now, change)).unwrap();
        if !restart_after_commits(&mut world, owner, feed, commit_count) {
            return assert!(commit_count > 2);
        }
        let is_removed = !has_role(&mut world, owner, feed, spammer);
        let states = list_states(&mut world, owner, feed);
        let removed_count = states.iter().filter(|state| **state == TextState::Removed).count();
        assert!(is_removed || commit_count == 0);
        assert_eq!(removed_count, if is_removed { POST_COUNT } else { 0 }, "after {commit_count} commits");
    }
}

#[test]
fn a_kill_at_any_commit_of_a_reinstatement_leaves_all_of_it_or_nothing() {
    for commit_count in 0.. {
        let (mut world, feed, [owner, spammer]) = World::start_with_feed(PostFormat::V2);
        let identity = world.get_node(spammer).get_identity();
        world.send_text(spammer, feed, "purged");
        world.set_online(spammer, false);
        world.send_text(spammer, feed, "late");
        purge_member(&mut world, owner, feed, spammer);
        let (_, removals) = world.get_node(owner).prepare_reinstatement(feed, identity).unwrap();
        world.call(owner, |node, now| node.prepare_undo(now, &removals)).unwrap();
        world.network.run_for(Duration::from_secs(2));
        world.call(owner, |node, now| node.reinstate_member(now, feed, identity)).unwrap();
        if !restart_after_commits(&mut world, owner, feed, commit_count) {
            return assert!(commit_count > 1);
        }
        world.set_online(spammer, true);
        world.network.run_for(TIMEOUT);
        let is_reinstated = has_role(&mut world, owner, feed, spammer);
        assert!(is_reinstated || commit_count == 0);
        let expected = if is_reinstated { TextState::Original } else { TextState::Removed };
        assert_eq!(list_states(&mut world, owner, feed), [expected; 2], "after {commit_count} commits");
    }
}

#[test]
fn a_failed_reinstatement_restores_nothing_and_keeps_the_purge() {
    let (mut world, feed, [owner, spammer]) = World::start_with_feed(PostFormat::V2);
    let identity = world.get_node(spammer).get_identity();
    let fetched = world.send_text(spammer, feed, "fetched");
    world.send_text(spammer, feed, "not fetched");
    world.set_online(spammer, false);
    world.send_text(spammer, feed, "late");
    purge_member(&mut world, owner, feed, spammer);
    let restore = PostChange::SetHidden { is_hidden: false };
    assert!(world.call(owner, |node, _| node.prepare_change(feed, fetched, &restore, None)).unwrap());
    world.network.run_for(Duration::from_secs(2));
    world.set_online(owner, false);
    let error = world.call(owner, |node, now| node.reinstate_member(now, feed, identity)).unwrap_err();
    assert_eq!(error.get_cause(), "no_retained_copy");
    [owner, spammer].into_iter().for_each(|host| world.set_online(host, true));
    world.network.run_for(TIMEOUT);
    assert_eq!(list_states(&mut world, owner, feed), [TextState::Removed; 3]);
}

/// ```text
/// posts ─┬─ revoke, purge                 (the offline owner)
///        └─ hide both ── show the second  (an admin, with later timestamps)
/// ```
#[test]
fn only_a_restore_overrules_a_purge() {
    let (mut world, feed, [owner, admin, spammer]) = World::start_with_feed(PostFormat::V2);
    world.add_member(owner, feed, admin, Role::Admin);
    let identity = world.get_node(spammer).get_identity();
    let ids = ["hidden", "shown again"].map(|text| world.send_text(spammer, feed, text));
    world.set_online(owner, false);
    world.call(owner, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
    let set_hidden = |world: &mut World, id, is_hidden| {
        let change = PostChange::SetHidden { is_hidden };
        world.call(admin, |node, _| node.prepare_change(feed, id, &change, None)).unwrap();
        world.network.run_for(Duration::from_secs(2));
        world.call(admin, |node, now| node.change_post(now, feed, id, change, None)).unwrap();
        world.network.run_for(Duration::from_secs(2));
    };
    for (id, is_hidden) in [(ids[0], true), (ids[1], true), (ids[1], false)] {
        set_hidden(&mut world, id, is_hidden);
    }
    world.set_online(owner, true);
    world.network.run_for(TIMEOUT);
    world.call(owner, |node, now| node.start_purge(now, feed, &[identity])).unwrap();
    world.network.run_for(TIMEOUT);
    assert_eq!(list_states(&mut world, admin, feed), [TextState::Removed; 2]);

    // The restart examines both posts again.
    for (id, is_hidden) in [(ids[0], false), (ids[1], false), (ids[1], true)] {
        set_hidden(&mut world, id, is_hidden);
    }
    world.restart_device(owner, true);
    world.network.run_for(TIMEOUT);
    assert_eq!(list_states(&mut world, admin, feed), [TextState::Original, TextState::Hidden]);
}

#[test]
fn a_purge_of_an_unfollowed_feed_removes_late_posts_after_a_restart() {
    let (mut world, feed, [owner, member, spammer]) = World::start_with_feed(PostFormat::V2);
    world.set_online(spammer, false);
    world.send_text(spammer, feed, "late");
    purge_member(&mut world, owner, feed, spammer);
    world.call(owner, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    world.restart_device(owner, true);
    world.network.run_for(Duration::from_secs(120));
    world.set_online(spammer, true);
    world.network.run_for(TIMEOUT);
    assert_eq!(list_states(&mut world, member, feed), [TextState::Removed]);
}

#[test]
fn a_purge_extends_to_a_concurrent_successor_also_after_a_kill_or_an_unfollow() {
    for (commit_count, is_unfollowed) in [(0, false), (1, false), (2, false), (0, true)] {
        let (mut world, predecessor, [owner, admin, spammer]) = World::start_with_feed(PostFormat::V1);
        world.add_member(owner, predecessor, admin, Role::Admin);
        world.send_text(spammer, predecessor, "before the conversion");
        world.set_online(admin, false);
        let feed = crate::invites::conversion::convert_feed(&mut world, owner, predecessor);
        world.send_text(spammer, feed, "after the conversion");
        purge_member(&mut world, admin, predecessor, spammer);
        if is_unfollowed {
            world.call(admin, |node, now| node.unfollow_feed(now, predecessor)).unwrap();
        }
        world.set_online(admin, true);
        assert!(restart_after_commits(&mut world, admin, feed, commit_count) || commit_count == 2);
        world.network.run_for(TIMEOUT);
        // The second post announces the conversion.
        let expected = [TextState::Removed, TextState::Original, TextState::Removed];
        assert_eq!(list_states(&mut world, owner, feed), expected, "{commit_count}, {is_unfollowed}");
    }
}
