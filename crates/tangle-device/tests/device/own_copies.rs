//! The copies that a device or an app keeps of own and restored posts, whatever a thief or an eviction does.

use std::time::Duration;

use tangle_core::{ChangeKind, KeyLevel, PostId, SecretKey, TangleId};
use tangle_device::view::{ChangeFilter, PostChange, TextState, UndoReport, encode_message};
use tangle_device::{AppRequest, EnrollmentNode, PublishRequest};
use tangle_virtual::{HostId, Stop};

use crate::attachments::{assert_downloads, publish_file, start_feed};
use crate::erasure::{EDITED_TEXT, Fixture};
use crate::restores::{change_post, get_post, sign_unprepared_change, wait_for_retained_copies};
use crate::support::*;

fn skip_days(world: &mut World, day_count: u64) {
    for _ in 0..day_count {
        world.network.skip_time(Duration::from_hours(24));
        world.network.run_for(TIMEOUT);
    }
}

fn undo_revoked_changes(world: &mut World, host: HostId) -> UndoReport {
    let filter = ChangeFilter { since_ms: Some(0), ..Default::default() };
    let changes = world.call(host, |node, now| node.list_revoked_changes(now, &filter)).unwrap();
    let ids = Vec::from_iter(changes.iter().map(|change| change.id));
    let posts = world.call(host, |node, now| node.prepare_undo(now, &ids)).unwrap();
    wait_for_retained_copies(world, host, &posts);
    let report = world.call(host, |node, now| node.undo_changes(now, &ids)).unwrap();
    world.network.run_for(TIMEOUT);
    report
}

fn set_following(world: &mut World, host: HostId, feed: TangleId, is_followed: bool) {
    match is_followed {
        true => world.call(host, |node, now| node.follow_feed(now, feed)).unwrap(),
        false => world.call(host, |node, now| node.unfollow_feed(now, feed)).unwrap(),
    }
    world.network.run_for(TIMEOUT);
}

fn publish_text(world: &mut World, host: HostId, feed: TangleId, text: &str) -> PostId {
    let request = PublishRequest { bodies: vec![encode_message(text.into(), None).unwrap()], ..Default::default() };
    let id = world.call(host, |node, now| node.publish(now, feed, request)).unwrap()[0];
    world.network.run_for(Duration::from_secs(2));
    id
}

/// Starts an app with its own data directory.
pub fn connect_app(world: &mut World, approver: HostId, feed: TangleId) -> HostId {
    let (app, ticket) = (world.add_host(), world.ticket.clone());
    let (key, disk): (SecretKey, _) = world.devices[&app].clone();
    let request = AppRequest::new(&key, "Rota", &ticket).unwrap();
    let invite = world.call(approver, |node, now| node.approve_app(now, &request, vec![feed])).unwrap();
    let (deadline, seed) = (world.network.get_time(app).monotonic + TIMEOUT, world.draw_seed());
    let node =
        EnrollmentNode::start_app_request(deadline, open_store(&disk), key.clone(), (request.clone(), ticket), seed);
    world.network.start_node(app, key.public_key(), node.unwrap());
    while !world.network.get_node::<EnrollmentNode>(app).has_ended() {
        world.call(approver, |node, _| node.send_app_offer(&request, &invite)).unwrap();
        world.network.run_for(Duration::from_millis(500));
    }
    let enrollment = world.network.get_node::<EnrollmentNode>(app).take_result().unwrap().unwrap();
    world.network.stop_node(app, Stop::Kill);
    let node = enrollment.into_device(world.network.get_time(app), world.create_options(app, true)).unwrap();
    world.network.start_node(app, key.public_key(), node);
    world.network.run_for(TIMEOUT);
    app
}

/// The admin has the restore from a direct sync, so neither "own" nor "unsaved" protects its copy.
#[test]
fn an_unfollow_evicts_no_restored_text_before_the_homes_have_it() {
    let mut fixture @ Fixture { admin, phone, laptop, feed, .. } = Fixture::start();
    fixture.world.publish(admin, feed, 300).unwrap();
    fixture.change_post(phone, PostChange::Delete);
    fixture.skip_days(8);
    let world = &mut fixture.world;
    [admin, laptop].into_iter().for_each(|host| world.set_online(host, false));
    world.publish(laptop, feed, 1000).unwrap();
    change_post(world, laptop, (feed, fixture.post), PostChange::Restore);
    world.sync_directly(admin, laptop).unwrap();
    world.network.stop_node(laptop, Stop::Kill);
    set_following(world, admin, feed, false);
    world.set_online(admin, true);
    world.network.run_for(3 * TIMEOUT);
    assert!(!fixture.has_text(admin, EDITED_TEXT));
    fixture.assert_state(&[phone], TextState::Edited);
}

#[test]
fn an_unfollow_and_a_budget_keep_the_posts_of_the_persons_other_keys() {
    for has_budget in [false, true] {
        let (mut world, feed, [author, _]) = start_feed();
        let laptop = world.link_device(author);
        let id = publish_text(&mut world, author, feed, &"x".repeat(1000));
        world.publish(author, feed, 101).unwrap();
        world.network.run_for(TIMEOUT);
        world.call(laptop, |node, _| node.set_storage_budget(has_budget.then_some(1)));
        set_following(&mut world, author, feed, has_budget);
        assert!(world.get_node(laptop).get_signed_text(feed, id).unwrap().is_some(), "has_budget {has_budget}");
    }
}

#[test]
fn a_thiefs_deletion_of_a_post_with_a_file_is_undone_after_the_homes_period() {
    for (is_unfollowed, is_restored) in [(false, false), (true, false), (false, true)] {
        let (mut world, feed, [reader, phone]) = start_feed();
        let laptop = world.link_device_with(phone, KeyLevel::Standard);
        world.network.run_for(TIMEOUT);
        let id = publish_file(&mut world, laptop, feed);
        world.wait_until_settled(laptop);
        set_following(&mut world, laptop, feed, !is_unfollowed);
        world.restart_device(phone, true);
        skip_days(&mut world, 2);
        world.set_online(laptop, false);
        set_following(&mut world, laptop, feed, true);
        change_post(&mut world, laptop, (feed, id.post), PostChange::Delete);
        if is_restored {
            // The laptop would fetch the homes' copy for its restore, so the reader carries that.
            world.set_online(reader, false);
            world.sync_directly(reader, laptop).unwrap();
            sign_unprepared_change(&mut world, laptop, (feed, id.post), ChangeKind::Restore);
            world.sync_directly(reader, laptop).unwrap();
        }
        set_following(&mut world, laptop, feed, !is_unfollowed);
        world.set_online(phone, false);
        world.set_online(if is_restored { reader } else { laptop }, true);
        world.network.run_for(TIMEOUT);
        world.set_online(phone, true);
        skip_days(&mut world, 9);
        assert_eq!(get_post(&mut world, reader, (feed, id.post)).text, "");

        world.revoke_device(phone, laptop);
        set_following(&mut world, phone, feed, true);
        assert_eq!(undo_revoked_changes(&mut world, phone).restored_posts, [(feed, id.post)], "{is_unfollowed}");
        assert_downloads(&mut world, reader, id);
    }
}

#[test]
fn a_device_that_asks_for_a_deleted_posts_file_starts_no_retention_period_on_the_homes() {
    let (mut world, feed, [_, phone]) = start_feed();
    let laptop = world.link_device(phone);
    let post = (feed, publish_file(&mut world, phone, feed).post);
    world.network.run_for(TIMEOUT);
    world.set_online(laptop, false);
    change_post(&mut world, phone, post, PostChange::Delete);
    skip_days(&mut world, 8);
    world.set_online(laptop, true);
    world.network.run_for(TIMEOUT);
    assert!(world.get_node(laptop).get_store_mut().has_retained_bytes(&feed).unwrap());
    assert!(world.get_node(laptop).is_current());
    for relay in world.relays.clone() {
        let store = world.network.get_node::<tangle_relay::RelayNode>(relay).get_store_mut();
        assert!(!store.has_retained_bytes(&feed).unwrap() && !store.has_retained_request(&feed, &post.1));
    }
}

/// ```text
/// post ── deletion (stolen tablet) ── restore (stolen tablet, which supplies nothing)
/// ```
#[test]
fn a_restore_that_nobody_supplies_keeps_the_unseen_copy_and_its_undo_needs_the_bytes() {
    for has_copy in [true, false] {
        let (mut world, feed, [reader, phone]) = start_feed();
        let tablet = world.link_device(phone);
        world.network.run_for(TIMEOUT);
        world.set_online(phone, has_copy);
        let post = (feed, publish_text(&mut world, tablet, feed, "saved text"));
        change_post(&mut world, tablet, post, PostChange::Delete);
        world.set_online(tablet, false);
        sign_unprepared_change(&mut world, tablet, post, ChangeKind::Restore);
        world.sync_directly(reader, tablet).unwrap();
        skip_days(&mut world, 9);

        world.set_online(phone, true);
        world.network.run_for(TIMEOUT);
        world.revoke_device(phone, tablet);
        let report = undo_revoked_changes(&mut world, phone);
        let expected = if has_copy { (0, TextState::Original) } else { (1, TextState::Missing) };
        assert_eq!((report.absent_posts.len(), get_post(&mut world, reader, post).state), expected);
    }
}

#[test]
fn an_app_with_its_own_directory_erases_and_restores_like_a_device() {
    let mut fixture @ Fixture { admin, phone, feed, .. } = Fixture::start();
    let app = connect_app(&mut fixture.world, phone, feed);
    assert!(fixture.has_text(app, EDITED_TEXT));
    fixture.change_post(phone, PostChange::Delete);
    assert!(!fixture.has_text(app, EDITED_TEXT), "the app retains its person's post");

    let text = "Shift on 1 March";
    fixture.post = publish_text(&mut fixture.world, app, feed, text);
    fixture.change_post(app, PostChange::Delete);
    assert_eq!([app, phone].map(|host| fixture.has_text(host, text)), [false, true]);
    fixture.world.set_online(phone, false);
    fixture.change_post(app, PostChange::Restore);
    for host in [app, admin] {
        assert_eq!(get_post(&mut fixture.world, host, (feed, fixture.post)).text, text);
    }

    fixture.world.set_online(phone, true);
    fixture.world.network.run_for(TIMEOUT);
    fixture.change_post(phone, PostChange::Delete);
    for (day_count, expected) in [(6, true), (2, false)] {
        fixture.skip_days(day_count);
        assert_eq!(fixture.has_text(app, text), expected);
    }
}

#[test]
fn a_budget_keeps_the_newest_messages_despite_later_edits_and_older_unread_mentions() {
    let (mut world, feed, [author, reader]) = start_feed();
    let filler = "x".repeat(1000);
    let own_id = publish_text(&mut world, reader, feed, "question");
    let request =
        PublishRequest { bodies: vec![encode_message(filler.clone(), Some(own_id)).unwrap()], ..Default::default() };
    let reply_id = world.call(author, |node, now| node.publish(now, feed, request)).unwrap()[0];
    let request = PublishRequest { bodies: vec![encode_message(filler, None).unwrap(); 101], ..Default::default() };
    let ids = world.call(author, |node, now| node.publish(now, feed, request)).unwrap();
    world.network.run_for(TIMEOUT);
    for number in 0..120 {
        let edit = PostChange::Edit { text: number.to_string() };
        world.call(author, |node, now| node.change_post(now, feed, ids[100], edit, None)).unwrap();
    }
    world.network.run_for(TIMEOUT);
    world.call(reader, |node, _| node.set_storage_budget(Some(1)));
    world.network.run_for(TIMEOUT);
    let states = [reply_id, ids[0], ids[1]].map(|id| get_post(&mut world, reader, (feed, id)).state);
    assert_eq!(states, [TextState::Original, TextState::Missing, TextState::Original]);
    assert_eq!(world.get_node(reader).list_notifications(0).unwrap().len(), 1);
}

#[test]
fn a_text_that_is_read_while_its_eviction_is_being_erased_arrives_without_a_refusal() {
    let (mut world, feed, [author, reader]) = start_feed();
    let id = publish_text(&mut world, author, feed, &"x".repeat(1000));
    world.network.set_disk_delay(reader, Duration::from_millis(100));
    world.call(reader, |node, now| {
        let index = node.get_store_mut().read_graph(&feed, |graph| graph.get_index(&id)).unwrap().unwrap();
        node.get_store_mut().evict_content(&feed, &[index], u64::MAX).unwrap();
        assert_eq!(node.request_evicted_texts(now, feed, &[id]), Ok(true));
    });
    world.wait_until(reader, |node| {
        assert!(node.is_current() || node.is_transferring_bodies(&feed));
        node.get_signed_text(feed, id).unwrap().is_some()
    });
}
