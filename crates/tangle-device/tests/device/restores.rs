//! Which bytes a restore needs and publishes, and when a restored post or a late edit is saved.

use std::time::Duration;

use tangle_core::{ChangeBody, ChangeKind, PostId, TangleId};
use tangle_device::PublishRequest;
use tangle_device::error::ViewError;
use tangle_device::view::{PostChange, RenderedPost, TextState};
use tangle_store::Disk;
use tangle_virtual::{HostId, Stop};

use crate::attachments::{assert_downloads, publish_file, start_feed};
use crate::erasure::{EDITED_TEXT, Fixture};
use crate::support::*;

pub const LATE_TEXT: &str = "a late edit";

pub fn change_post(world: &mut World, host: HostId, post: (TangleId, PostId), change: PostChange) {
    try_change_post(world, host, post, change).unwrap();
    world.network.run_for(Duration::from_secs(2));
}

/// Fetches what `change` needs, as `Device::change_post` does, and signs it.
pub fn try_change_post(
    world: &mut World,
    host: HostId,
    (feed, post): (TangleId, PostId),
    change: PostChange,
) -> tangle_device::Result<()> {
    if world.call(host, |node, _| node.prepare_change(feed, post, &change, None))? {
        wait_for_retained_copies(world, host, &[(feed, post)]);
    }
    world.call(host, |node, now| node.change_post(now, feed, post, change, None))
}

/// Runs until nothing is pending, or nothing has arrived for 5 s.
pub fn wait_for_retained_copies(world: &mut World, host: HostId, posts: &[(TangleId, PostId)]) {
    let (mut supply_count, mut idle_count) = (0, 0);
    while idle_count < 100
        && let progress = world.get_node(host).get_restore_progress(posts)
        && progress.is_pending
    {
        let is_idle = std::mem::replace(&mut supply_count, progress.supply_count) == supply_count;
        idle_count = if is_idle { idle_count + 1 } else { 0 };
        world.network.run_for(Duration::from_millis(50));
    }
}

/// Signs a change without fetching anything first, as release 90e0eba8 or a modified client does.
pub fn sign_unprepared_change(world: &mut World, host: HostId, (feed, target): (TangleId, PostId), kind: ChangeKind) {
    let body = ChangeBody { kind, target, legacy_text: None }.encode();
    let request = PublishRequest { bodies: vec![body], is_merge: true, ..Default::default() };
    world.call(host, |node, now| node.publish(now, feed, request)).unwrap();
    world.network.run_for(Duration::from_secs(2));
}

pub fn get_post(world: &mut World, host: HostId, (feed, post): (TangleId, PostId)) -> RenderedPost {
    world.call(host, |node, _| node.get_post(feed, post)).unwrap().stored.unwrap().0
}

pub fn count_relays_that_serve_all_parts(world: &mut World, (feed, post): (TangleId, PostId)) -> usize {
    let has_all_parts = |&relay: &HostId| {
        let store = world.network.get_node::<tangle_relay::RelayNode>(relay).get_store_mut();
        let index = store.read_graph(&feed, |graph| graph.get_index(&post)).unwrap();
        index.is_some_and(|index| store.has_all_parts(&feed, index).unwrap())
    };
    world.relays.clone().into_iter().filter(has_all_parts).count()
}

fn count_relays_with_late_text(fixture: &Fixture) -> usize {
    fixture.world.relays.iter().filter(|&&relay| fixture.has_text(relay, LATE_TEXT)).count()
}

/// The phone edits offline, and learns of the removal from the admin's device, which uploads the edit's header.
fn start_with_late_edit() -> Fixture {
    let mut fixture @ Fixture { admin, phone, .. } = Fixture::start();
    fixture.world.set_online(phone, false);
    fixture.change_post(phone, PostChange::Edit { text: LATE_TEXT.into() });
    fixture.change_post(admin, PostChange::Remove);
    fixture.world.sync_directly(admin, phone).unwrap();
    fixture.world.network.run_for(Duration::from_secs(2));
    assert_eq!(count_relays_with_late_text(&fixture), 0);
    fixture
}

/// ```text
/// post ─┬─ edit (phone)
///       └─ removal (admin) ── its undoing
/// ```
#[test]
fn a_late_edit_is_saved_once_two_homes_retain_it_and_returns_without_its_device() {
    let mut fixture @ Fixture { admin, phone, feed, post, .. } = start_with_late_edit();
    fixture.world.set_online(phone, true);
    fixture.world.wait_until(phone, |node| node.get_unsaved_count() == 0);
    assert!(count_relays_with_late_text(&fixture) >= 2);
    assert!(!fixture.has_text(admin, LATE_TEXT));
    fixture.world.network.stop_node(phone, Stop::Kill);
    fixture.change_post(admin, PostChange::SetHidden { is_hidden: false });
    assert_eq!(get_post(&mut fixture.world, admin, (feed, post)).text, LATE_TEXT);
}

#[test]
fn homes_whose_period_has_ended_retain_no_late_edit_and_sign_for_it() {
    let mut fixture @ Fixture { admin, phone, .. } = Fixture::start();
    fixture.world.set_online(phone, false);
    fixture.change_post(phone, PostChange::Edit { text: LATE_TEXT.into() });
    fixture.change_post(admin, PostChange::Remove);
    fixture.skip_days(8);
    fixture.world.set_online(phone, true);
    fixture.world.wait_until_settled(phone);
    fixture.world.network.run_for(TIMEOUT);
    assert_eq!(count_relays_with_late_text(&fixture), 0);
}

#[test]
fn the_device_that_signed_an_edit_uploads_it_after_anothers_restore() {
    let mut fixture @ Fixture { admin, phone, feed, post, .. } = start_with_late_edit();
    fixture.change_post(admin, PostChange::SetHidden { is_hidden: false });
    fixture.world.wait_until_settled(admin);
    let rendered = get_post(&mut fixture.world, admin, (feed, post));
    assert_eq!((rendered.text.as_str(), rendered.pending_edit), (EDITED_TEXT, Some(TextState::Missing)));
    fixture.world.set_online(phone, true);
    fixture.world.network.run_for(TIMEOUT);
    let rendered = get_post(&mut fixture.world, admin, (feed, post));
    assert_eq!((rendered.text.as_str(), rendered.pending_edit), (LATE_TEXT, None));
}

#[test]
fn an_admins_restore_fetches_a_file_that_only_its_author_has_and_is_saved_with_two_copies() {
    let (mut world, feed, [admin, author]) = start_feed();
    world.network.set_bandwidth(author, 125_000);
    let id = publish_file(&mut world, author, feed);
    let post = (feed, id.post);
    world.wait_for_post_count(admin, feed, 1);
    change_post(&mut world, admin, post, PostChange::Remove);
    world.wait_until_settled(author);
    try_change_post(&mut world, admin, post, PostChange::SetHidden { is_hidden: false }).unwrap();
    world.network.stop_node(author, Stop::Kill);
    world.wait_until(admin, |node| node.get_unsaved_count() == 0);
    assert!(count_relays_that_serve_all_parts(&mut world, post) >= 2);
    world.set_online(admin, false);
    assert_downloads(&mut world, admin, id);
}

#[test]
fn a_post_that_was_saved_as_a_header_is_unsaved_again_until_two_homes_have_its_file() {
    let (mut world, feed, [admin, author]) = start_feed();
    world.network.set_bandwidth(author, 125_000);
    let post = (feed, publish_file(&mut world, author, feed).post);
    world.wait_for_post_count(admin, feed, 1);
    change_post(&mut world, admin, post, PostChange::Remove);
    world.wait_until_settled(author);
    sign_unprepared_change(&mut world, admin, post, ChangeKind::Show);
    world.restart_device(author, true);
    let mut step_count = 0;
    while !get_post(&mut world, author, post).own_state.unwrap().is_saved {
        step_count += 1;
        assert!(step_count < 1000 && world.get_node(author).get_unsaved_count() == 1);
        world.network.run_for(Duration::from_millis(100));
    }
    let copy_count = count_relays_that_serve_all_parts(&mut world, post);
    assert!(step_count > 0 && copy_count >= 2, "the post counts as saved with copy_count {copy_count}");
}

#[test]
fn a_post_whose_file_is_lost_is_not_restored_and_is_not_saved_after_an_earlier_releases_restore() {
    let (mut world, feed, [reader, author]) = start_feed();
    world.network.set_bandwidth(author, 125_000);
    let post = (feed, publish_file(&mut world, author, feed).post);
    world.wait_for_post_count(reader, feed, 1);
    change_post(&mut world, author, post, PostChange::Delete);
    let result = try_change_post(&mut world, author, post, PostChange::Restore);
    assert_eq!(result, Err(ViewError::NoRetainedCopy { id: post.1 }.into()));
    assert_eq!(get_post(&mut world, author, post).state, TextState::Deleted);

    sign_unprepared_change(&mut world, author, post, ChangeKind::Restore);
    world.network.run_for(TIMEOUT);
    world.wait_until_settled(author);
    let rendered = get_post(&mut world, author, post);
    assert_eq!((rendered.state, rendered.own_state.unwrap().is_saved), (TextState::Original, false));
}

#[test]
fn an_offline_device_without_the_text_signs_no_restore() {
    let mut fixture @ Fixture { phone, feed, post, .. } = Fixture::start();
    fixture.change_post(phone, PostChange::Delete);
    fixture.world.set_online(phone, false);
    let result = try_change_post(&mut fixture.world, phone, (feed, post), PostChange::Restore);
    assert_eq!(result, Err(ViewError::NoRetainedCopy { id: post }.into()));
    assert_eq!(fixture.world.get_node(phone).get_unsaved_count(), 0);
}

#[test]
fn a_home_that_was_cut_off_during_a_restore_releases_the_file_too() {
    let (mut world, feed, [author, _]) = start_feed();
    let post = (feed, publish_file(&mut world, author, feed).post);
    world.wait_until_settled(author);
    change_post(&mut world, author, post, PostChange::Delete);
    let gateway = world.find_gateway(author);
    let absent_relay = *world.relays.iter().find(|relay| **relay != gateway).unwrap();
    world.network.partition_hosts(&[absent_relay]);
    change_post(&mut world, author, post, PostChange::Restore);
    world.wait_until_settled(author);
    world.network.run_for(Duration::from_secs(60));
    // With a single peer, no second channel asks again after the common part has arrived.
    let other_relay = *world.relays.iter().find(|relay| ![gateway, absent_relay].contains(relay)).unwrap();
    world.network.heal_links();
    world.network.partition_hosts(&[other_relay]);
    world.network.run_for(TIMEOUT);
    assert_eq!(count_relays_that_serve_all_parts(&mut world, post), 3);
}

#[test]
fn a_device_without_its_rows_restores_an_edit_of_version_0_1() {
    let mut fixture @ Fixture { phone, feed, post, .. } = Fixture::start();
    let edit = ChangeBody { kind: ChangeKind::Edit, target: post, legacy_text: Some(LATE_TEXT) }.encode();
    let request = PublishRequest { bodies: vec![edit], is_merge: true, ..Default::default() };
    fixture.world.call(phone, |node, now| node.publish(now, feed, request)).unwrap();
    fixture.world.wait_until_settled(phone);
    fixture.change_post(phone, PostChange::Delete);
    fixture.world.network.stop_node(phone, Stop::Kill);
    let disk = &fixture.world.devices[&phone].1;
    for name in disk.list_files().unwrap().into_iter().filter(|name| name.to_string().contains("rows")) {
        disk.remove_file(name).unwrap();
    }
    fixture.world.start_device(phone, true);
    fixture.world.wait_until_settled(phone);
    fixture.change_post(phone, PostChange::Restore);
    assert_eq!(get_post(&mut fixture.world, phone, (feed, post)).text, LATE_TEXT);
}

/// ```text
/// post ─┬─ deletion (phone) ── restore (phone)
///       └─ removal (admin) ─── its undoing
/// ```
#[test]
fn concurrent_restores_of_a_deletion_and_a_removal_release_the_text() {
    let mut fixture @ Fixture { admin, phone, laptop, .. } = Fixture::start();
    fixture.world.set_online(phone, false);
    fixture.change_post(phone, PostChange::Delete);
    fixture.sign_unprepared_change(phone, ChangeKind::Restore);
    fixture.change_post(admin, PostChange::Remove);
    fixture.change_post(admin, PostChange::SetHidden { is_hidden: false });
    fixture.assert_state(&[admin], TextState::Edited);
    fixture.world.set_online(phone, true);
    fixture.world.network.run_for(TIMEOUT);
    fixture.assert_state(&[admin, phone, laptop], TextState::Edited);
}

/// ```text
/// post ─┬─ edit (laptop)
///       ├─ revoke (admin)
///       └─ deletion (phone) ── restore
/// ```
#[test]
fn a_removed_members_restore_is_saved_without_an_edit_that_its_device_cannot_read() {
    let mut world = World::start();
    let (admin, phone, feed) = world.create_shared_feed(tangle_core::Role::Writer);
    let laptop = world.link_device(phone);
    let post = world.publish(phone, feed, 1).unwrap()[0];
    world.network.run_for(TIMEOUT);
    [admin, phone].into_iter().for_each(|host| world.set_online(host, false));
    change_post(&mut world, laptop, (feed, post), PostChange::Edit { text: LATE_TEXT.into() });
    world.set_online(laptop, false);
    let identity = world.get_node(phone).get_identity();
    world.call(admin, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
    world.set_online(admin, true);
    change_post(&mut world, phone, (feed, post), PostChange::Delete);
    sign_unprepared_change(&mut world, phone, (feed, post), ChangeKind::Restore);
    world.set_online(admin, false);
    world.set_online(phone, true);
    world.wait_until(phone, |node| node.get_unsaved_count() == 0);
}

/// The phone may read the post's removal, but not its undoing.
///
/// ```text
/// post ─┬─ edit (phone)
///       └─ removal (admin) ── revoke (admin) ── the removal's undoing
/// ```
#[test]
fn a_removed_members_late_edit_is_saved_after_a_restore_that_it_cannot_read() {
    for is_restored in [false, true] {
        let mut world = World::start();
        let (admin, phone, feed) = world.create_shared_feed(tangle_core::Role::Writer);
        let post = (feed, world.publish(phone, feed, 1).unwrap()[0]);
        world.network.run_for(TIMEOUT);
        world.set_online(phone, false);
        change_post(&mut world, phone, post, PostChange::Edit { text: LATE_TEXT.into() });
        change_post(&mut world, admin, post, PostChange::Remove);
        let identity = world.get_node(phone).get_identity();
        world.call(admin, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
        if is_restored {
            change_post(&mut world, admin, post, PostChange::SetHidden { is_hidden: false });
        }
        world.network.run_for(TIMEOUT);
        world.set_online(phone, true);
        world.network.run_for(Duration::from_secs(120));
        assert!(world.get_node(phone).get_unsaved_count() == 0, "the edit is unsaved with is_restored {is_restored}");
    }
}

/// The author's device retains its removed post, whose file is damaged there and, without `has_intact_copy`, on every home.
#[test]
fn a_restore_is_signed_only_with_a_readable_copy() {
    for has_intact_copy in [true, false] {
        let (mut world, feed, [author, reader]) = start_feed();
        let id = publish_file(&mut world, author, feed);
        world.wait_until_settled(author);
        change_post(&mut world, author, (feed, id.post), PostChange::Remove);
        let relay_disks = world.relay_disks.iter().filter(|_| !has_intact_copy);
        for disk in relay_disks.chain([&world.devices[&author].1]) {
            let names = disk.list_files().unwrap().into_iter();
            let (name, bytes) =
                names.map(|name| (name, disk.read_to_end(name, 0).unwrap())).max_by_key(|file| file.1.len()).unwrap();
            let offset = bytes.iter().rposition(|byte| Some(byte) != bytes.last()).unwrap() as u64 / 2;
            // It spans two parts, so that the copies have a damaged part in common.
            (offset..offset + 40_000).step_by(16).for_each(|offset| disk.corrupt_byte(name, offset).unwrap());
        }
        let result = try_change_post(&mut world, author, (feed, id.post), PostChange::SetHidden { is_hidden: false });
        if has_intact_copy {
            result.unwrap();
            world.wait_until_settled(author);
            assert_downloads(&mut world, reader, id);
        } else {
            assert_eq!(result, Err(ViewError::NoRetainedCopy { id: id.post }.into()));
        }
    }
}
