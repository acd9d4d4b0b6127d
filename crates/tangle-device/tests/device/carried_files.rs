//! Carried receipts for feeds with missing files or restored texts.

use tangle_device::view::PostChange;
use tangle_virtual::HostId;

use crate::attachments::publish_file;
use crate::restores::change_post;
use crate::support::{ROUND_TRIP, TIMEOUT, World};

/// Sends `courier` to the relays and back twice, each time in a new process.
#[track_caller]
fn assert_receipts_are_carried(world: &mut World, author: HostId, courier: HostId, expected_unsaved_count: u64) {
    world.sync_directly(courier, author).unwrap();
    for _ in 0..2 {
        world.network.run_for(TIMEOUT);
        world.restart_device(courier, true);
        let elapsed = world.wait_until(courier, |node| node.is_current() && !node.is_fetching_carried_receipts());
        assert!(elapsed.as_secs() < 3, "the fetch took {elapsed:?}");
        world.set_online(courier, false);
        world.sync_directly(courier, author).unwrap();
        world.network.run_for(TIMEOUT);
        assert_eq!(world.get_status(author).unsaved_count, expected_unsaved_count);
    }
}

#[test]
fn missing_files_delay_no_carried_receipt() {
    let mut world = World::start();
    let [author, courier] = [(); 2].map(|()| world.add_person());
    let feeds = [(); 6].map(|()| world.create_feed(author));
    feeds.iter().for_each(|&feed| world.add_member(author, feed, courier, tangle_core::Role::Writer));
    world.network.run_for(TIMEOUT);
    [author, courier].into_iter().for_each(|host| world.set_online(host, false));
    // The second text of the first feed follows a file, so it needs a request by name.
    for feed in feeds.into_iter().chain([feeds[0]]) {
        world.publish(author, feed, 1).unwrap();
        publish_file(&mut world, author, feed);
        world.network.run_for(ROUND_TRIP);
    }
    assert_receipts_are_carried(&mut world, author, courier, 7);
}

#[test]
fn restores_without_their_texts_delay_no_carried_receipt() {
    let mut world = World::start();
    let [author, courier] = [(); 2].map(|()| world.add_person());
    let feeds = [(); 6].map(|()| world.create_feed(author));
    feeds.iter().for_each(|&feed| world.add_member(author, feed, courier, tangle_core::Role::Writer));
    let posts = feeds.map(|feed| (feed, world.publish(author, feed, 1).unwrap()[0]));
    world.network.run_for(TIMEOUT);
    posts.into_iter().for_each(|post| change_post(&mut world, author, post, PostChange::Delete));
    [author, courier].into_iter().for_each(|host| world.set_online(host, false));
    // The first feed has only the restore.
    for &feed in &feeds[1..] {
        world.publish(author, feed, 1).unwrap();
    }
    posts.into_iter().for_each(|post| {
        crate::restores::sign_unprepared_change(&mut world, author, post, tangle_core::ChangeKind::Restore)
    });
    assert_receipts_are_carried(&mut world, author, courier, 6);
}
