//! Purges, their reversal, and reports.

use tangle_core::{PostFormat, PostId, Role, TangleId};
use tangle_device::view::{PageCursor, PostChange, TextState};
use tangle_virtual::HostId;

use crate::support::{TIMEOUT, World};

const FORMATS: [PostFormat; 2] = [PostFormat::V1, PostFormat::V2];

fn count_state(world: &mut World, host: HostId, feed: TangleId, state: TextState) -> usize {
    let page = world.get_node(host).list_posts(feed, PageCursor::After(None), 1000).unwrap();
    page.posts.iter().filter(|post| post.state == state).count()
}

fn list_reasons(world: &mut World, admin: HostId, feed: TangleId) -> Vec<(PostId, String)> {
    world.network.run_for(TIMEOUT);
    let reports = world.get_node(admin).list_reports(feed).unwrap();
    reports.into_iter().map(|report| (report.post.id, report.reason)).collect()
}

#[test]
fn a_reinstatement_after_a_new_grant_restores_only_the_purged_posts() {
    for format in FORMATS {
        let (mut world, feed, [owner, member]) = World::start_with_feed(format);
        let identity = world.get_node(member).get_identity();
        let purged = world.send_text(member, feed, "purged");
        world.call(owner, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
        world.call(owner, |node, now| node.start_purge(now, feed, &[identity])).unwrap();
        world.network.run_for(TIMEOUT);
        world.add_member(owner, feed, member, Role::Writer);
        world.network.run_for(TIMEOUT);
        let later = world.send_text(member, feed, "removed later");
        world.call(owner, |node, now| node.change_post(now, feed, later, PostChange::Remove, None)).unwrap();
        world.network.run_for(TIMEOUT);

        let (_, removals) = world.get_node(owner).prepare_reinstatement(feed, identity).unwrap();
        world.call(owner, |node, now| node.prepare_undo(now, &removals)).unwrap();
        world.network.run_for(TIMEOUT);
        let report = world.call(owner, |node, now| node.undo_changes(now, &removals)).unwrap();
        assert_eq!(report.restored_posts, [(feed, purged)], "{format:?}");
        world.network.run_for(TIMEOUT);
        let error = world.get_node(owner).prepare_reinstatement(feed, identity).unwrap_err();
        assert_eq!(error.get_cause(), "member_not_removed");
    }
}

/// ```text
/// post ─┬─ revoke ── removal of the post      (the owner)
///       └─ grant                              (an offline admin; it arrives last)
/// ```
#[test]
fn a_purge_can_be_undone_after_a_concurrent_grant_has_arrived() {
    for format in FORMATS {
        let (mut world, feed, [owner, admin, member]) = World::start_with_feed(format);
        world.add_member(owner, feed, admin, Role::Admin);
        let identity = world.get_node(member).get_identity();
        world.send_text(member, feed, "purged");
        world.set_online(admin, false);
        world.add_member(admin, feed, member, Role::Admin);
        world.call(owner, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
        world.call(owner, |node, now| node.start_purge(now, feed, &[identity])).unwrap();
        world.network.run_for(TIMEOUT);
        world.set_online(admin, true);
        world.network.run_for(TIMEOUT);
        let members = [owner, admin].map(|host| world.get_node(host).list_removed_members(feed).unwrap());
        assert_eq!((members[0].len(), &members[0]), (1, &members[1]), "{format:?}");
        let (role, removals) = world.get_node(owner).prepare_reinstatement(feed, identity).unwrap();
        assert_eq!((role, removals.len()), (Role::Writer, 1));
    }
}

#[test]
fn an_offline_purge_survives_a_restart_takes_late_posts_and_can_be_undone() {
    for format in FORMATS {
        let (mut world, feed, [owner, spammer, member]) = World::start_with_feed(format);
        let identity = world.get_node(spammer).get_identity();
        let [earlier, hidden] = ["removed earlier", "hidden earlier"].map(|text| world.send_text(spammer, feed, text));
        for (id, change) in [(earlier, PostChange::Remove), (hidden, PostChange::SetHidden { is_hidden: true })] {
            world.call(owner, |node, now| node.change_post(now, feed, id, change, None)).unwrap();
        }
        let kept = world.send_text(member, feed, "kept");
        world.publish(spammer, feed, 600).unwrap();
        world.network.run_for(TIMEOUT);
        world.set_online(owner, false);
        world.publish(spammer, feed, 20).unwrap();
        world.network.run_for(TIMEOUT);

        let barrier = world.call(owner, |node, now| {
            node.revoke_members(now, feed, vec![identity]).unwrap();
            node.start_purge(now, feed, &[identity]).unwrap();
            node.request_barrier()
        });
        world.wait_until(owner, |node| node.is_barrier_reached(barrier));
        world.restart_device(owner, true);
        world.network.run_for(TIMEOUT);
        for host in [owner, member] {
            assert_eq!(count_state(&mut world, host, feed, TextState::Removed), 622, "{format:?}");
            for cursor in [PageCursor::Before(None), PageCursor::After(None)] {
                let page = world.get_node(host).list_filtered_posts(feed, cursor, 5, true).unwrap();
                assert_eq!((Vec::from_iter(page.posts.iter().map(|post| post.id)), page.has_more), (vec![kept], false));
            }
        }
        assert_eq!(world.get_node(owner).list_removed_members(feed).unwrap()[0].identity, identity);

        let (role, removals) = world.get_node(owner).prepare_reinstatement(feed, identity).unwrap();
        world.call(owner, |node, now| node.prepare_undo(now, &removals)).unwrap();
        world.network.run_for(TIMEOUT);
        let report = world.call(owner, |node, now| node.undo_changes(now, &removals)).unwrap();
        assert_eq!((role, report.restored_posts.len(), report.absent_posts.len()), (Role::Writer, 621, 0));
        world.add_member(owner, feed, spammer, role);
        world.network.run_for(TIMEOUT);
        world.send_text(spammer, feed, "back");
        let counts = [TextState::Removed, TextState::Hidden, TextState::Original, TextState::Missing]
            .map(|state| count_state(&mut world, member, feed, state));
        assert_eq!(counts, [1, 1, 2, 0], "{format:?}");
    }
}

#[test]
fn a_new_grant_by_another_admin_ends_a_purge() {
    let (mut world, feed, [owner, admin, member]) = World::start_with_feed(PostFormat::V1);
    world.add_member(owner, feed, admin, Role::Admin);
    let identity = world.get_node(member).get_identity();
    let start_purge = |world: &mut World| world.call(owner, |node, now| node.start_purge(now, feed, &[identity]));
    assert_eq!(start_purge(&mut world).unwrap_err().get_cause(), "member_not_removed");
    world.call(owner, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
    start_purge(&mut world).unwrap();
    world.network.run_for(TIMEOUT);
    world.set_online(owner, false);
    world.add_member(admin, feed, member, Role::Writer);
    world.network.run_for(TIMEOUT);
    world.send_text(member, feed, "after the grant");
    world.call(member, |node, now| node.leave_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    world.set_online(owner, true);
    world.network.run_for(TIMEOUT);
    assert_eq!(count_state(&mut world, owner, feed, TextState::Original), 1);
}

#[test]
fn only_admins_read_a_report_until_it_is_closed() {
    for format in FORMATS {
        let (mut world, feed, [owner, admin, author, reader]) = World::start_with_feed(format);
        world.add_member(owner, feed, admin, Role::Admin);
        world.add_member(owner, feed, reader, Role::Reader);
        let targets = ["first", "second", "third"].map(|text| world.send_text(author, feed, text));
        world.set_online(reader, false);
        let ids = targets.map(|id| world.call(reader, |node, now| node.report_post(now, feed, id, "广告")).unwrap());
        world.set_online(reader, true);
        let phone = world.link_device(admin);
        for host in [owner, admin, phone] {
            assert_eq!(
                list_reasons(&mut world, host, feed),
                Vec::from_iter(targets.iter().rev().map(|id| (*id, "广告".into())))
            );
        }
        assert_eq!(
            world.get_node(author).list_reports(feed).unwrap_err().get_kind(),
            tangle_device::ErrorKind::Forbidden
        );
        // A member has the feed's keys, and still cannot open the reports from before a promotion.
        world.add_member(owner, feed, author, Role::Admin);
        assert_eq!(list_reasons(&mut world, author, feed), []);

        world.call(phone, |node, now| node.dismiss_report(now, feed, ids[0])).unwrap();
        world.call(author, |node, now| node.change_post(now, feed, targets[1], PostChange::Delete, None)).unwrap();
        assert_eq!(list_reasons(&mut world, owner, feed), [(targets[2], "广告".into())]);
        let identity = world.get_node(reader).get_identity();
        world.call(owner, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
        assert_eq!(list_reasons(&mut world, owner, feed), []);
    }
}

#[test]
fn an_admin_dismisses_a_report_about_their_own_message_only_for_themselves() {
    let (mut world, feed, [owner, author, admin, member]) = World::start_with_feed(PostFormat::V1);
    [author, admin].into_iter().for_each(|host| world.add_member(owner, feed, host, Role::Admin));
    world.network.run_for(TIMEOUT);
    let target = world.send_text(author, feed, "insult");
    let id = world.call(member, |node, now| node.report_post(now, feed, target, "rude")).unwrap();
    world.network.run_for(TIMEOUT);
    for (dismisser, expected_counts) in [(author, [1, 0, 1]), (admin, [0, 0, 0])] {
        world.call(dismisser, |node, now| node.dismiss_report(now, feed, id)).unwrap();
        assert_eq!([owner, author, admin].map(|host| list_reasons(&mut world, host, feed).len()), expected_counts);
    }
}
