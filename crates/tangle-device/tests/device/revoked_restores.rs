//! What a revoked key's restore releases.

use tangle_core::ChangeKind;
use tangle_device::view::{PostChange, TextState};

use crate::attachments::{assert_downloads, publish_file, start_feed};
use crate::erasure::Fixture;
use crate::restores::{LATE_TEXT, change_post, count_relays_that_serve_all_parts, get_post, sign_unprepared_change};
use crate::support::*;

/// The laptop's restore is honest, and its key is revoked before the absent home learns of the restore.
#[test]
fn a_home_serves_the_file_of_a_revoked_keys_restore_once_all_of_it_is_supplied_again() {
    let (mut world, feed, [author, _]) = start_feed();
    let laptop = world.link_device(author);
    let post = (feed, publish_file(&mut world, author, feed).post);
    world.wait_until_settled(author);
    change_post(&mut world, author, post, PostChange::Delete);
    let gateways = [author, laptop].map(|host| world.find_gateway(host));
    let absent_relay = *world.relays.iter().find(|relay| !gateways.contains(relay)).unwrap();
    world.network.partition_hosts(&[absent_relay]);
    world.network.run_for(TIMEOUT);
    change_post(&mut world, laptop, post, PostChange::Restore);
    world.wait_until_settled(laptop);
    world.revoke_device(author, laptop);
    world.network.run_for(TIMEOUT);
    assert_eq!(count_relays_that_serve_all_parts(&mut world, post), 2);
    world.network.heal_links();
    world.network.run_for(3 * TIMEOUT);
    assert_eq!(count_relays_that_serve_all_parts(&mut world, post), 3);
}

/// ```text
/// post ── deletion ─┬─ key_notice (author)
///                   └─ restore (stolen laptop, which retains the text and never had the file)
/// ```
#[test]
fn a_revoked_keys_restore_releases_no_file_that_it_lacks_and_the_authors_own_does() {
    let (mut world, feed, [reader, author]) = start_feed();
    let laptop = world.link_device(author);
    let id = publish_file(&mut world, author, feed);
    let post = (feed, id.post);
    world.wait_until_settled(author);
    assert_downloads(&mut world, reader, id);
    world.set_online(reader, false);
    // The laptop gets the deletion from a device that has erased the file, so it cannot complete its copy.
    world.set_online(laptop, false);
    change_post(&mut world, author, post, PostChange::Delete);
    world.sync_directly(laptop, author).unwrap();
    world.revoke_device(author, laptop);
    sign_unprepared_change(&mut world, laptop, post, ChangeKind::Restore);
    for host in [laptop, reader] {
        world.set_online(host, true);
        world.network.run_for(TIMEOUT);
    }
    assert_eq!(get_post(&mut world, reader, post).state, TextState::Missing);
    assert_eq!(count_relays_that_serve_all_parts(&mut world, post), 0);

    change_post(&mut world, author, post, PostChange::Restore);
    world.wait_until_settled(author);
    assert!(count_relays_that_serve_all_parts(&mut world, post) >= 2);
    assert_downloads(&mut world, reader, id);
    world.set_online(author, false);
    assert_downloads(&mut world, author, id);
}

/// ```text
/// post ─┬─ deletion (stolen laptop) ── restore (stolen laptop)
///       └─ key_notice (phone) ── removal (admin) ── its undoing
/// ```
#[test]
fn a_concurrent_restore_releases_nothing_after_a_revoked_keys_restore() {
    let mut fixture @ Fixture { admin, phone, laptop, .. } = Fixture::start();
    fixture.world.set_online(laptop, false);
    fixture.change_post(laptop, PostChange::Delete);
    fixture.sign_unprepared_change(laptop, ChangeKind::Restore);
    fixture.world.revoke_device(phone, laptop);
    fixture.change_post(admin, PostChange::Remove);
    fixture.change_post(admin, PostChange::SetHidden { is_hidden: false });
    fixture.world.set_online(laptop, true);
    fixture.world.network.run_for(TIMEOUT);
    fixture.assert_state(&[admin, phone], TextState::Missing);
}

/// ```text
/// post ─┬─ edit (phone)
///       └─ deletion (laptop) ─┬─ revoke (admin)
///                             └─ restore (stolen laptop)
/// ```
#[test]
fn a_revoked_keys_restore_releases_no_late_edit_of_a_removed_member() {
    let mut world = World::start();
    let (admin, phone, feed) = world.create_shared_feed(tangle_core::Role::Writer);
    let laptop = world.link_device(phone);
    let post = (feed, world.publish(phone, feed, 1).unwrap()[0]);
    world.network.run_for(TIMEOUT);
    world.set_online(phone, false);
    change_post(&mut world, phone, post, PostChange::Edit { text: LATE_TEXT.into() });
    change_post(&mut world, laptop, post, PostChange::Delete);
    world.set_online(laptop, false);
    let identity = world.get_node(phone).get_identity();
    world.call(admin, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
    sign_unprepared_change(&mut world, laptop, post, ChangeKind::Restore);
    world.revoke_device(phone, laptop);
    for host in [laptop, phone] {
        world.set_online(host, true);
        world.network.run_for(TIMEOUT);
    }
    let rendered = get_post(&mut world, admin, post);
    assert_eq!((rendered.state, rendered.text.as_str()), (TextState::Missing, ""));
}
