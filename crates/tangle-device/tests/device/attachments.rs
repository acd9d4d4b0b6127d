//! Files travel to the homes with their post, and to readers on demand.

use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tangle_core::{EncryptedAttachments, NewAttachment, Role, TangleId};
use tangle_device::PublishRequest;
use tangle_device::error::AttachmentError;
use tangle_device::view::{AttachmentId, PostChange, encode_message};
use tangle_virtual::HostId;

use crate::support::*;

pub const FILE_BYTES: usize = 2 << 20;

fn create_data() -> Bytes {
    (0..FILE_BYTES).map(|index| (index % 251) as u8).collect()
}

pub fn start_feed() -> (World, TangleId, [HostId; 2]) {
    let mut world = World::start();
    let [author, reader] = [(); 2].map(|()| world.add_person());
    let feed = world.create_feed(author);
    world.add_member(author, feed, reader, Role::Writer);
    world.network.run_for(Duration::from_secs(2));
    (world, feed, [author, reader])
}

pub fn publish_file(world: &mut World, author: HostId, feed: TangleId) -> AttachmentId {
    publish_file_with_key(world, author, feed, None)
}

pub fn publish_file_with_key(
    world: &mut World,
    author: HostId,
    feed: TangleId,
    app_key: Option<tangle_core::PublicKey>,
) -> AttachmentId {
    let file = NewAttachment { name: "beans.jpg".into(), media_type: "image/jpeg".into(), data: create_data() };
    let attachments =
        EncryptedAttachments::encrypt(&[file], &mut rand_chacha::ChaCha20Rng::from_seed(world.draw_seed())).ok();
    let request = PublishRequest {
        bodies: vec![encode_message("photo".into(), None).unwrap()],
        attachments,
        app_key,
        ..Default::default()
    };
    AttachmentId { feed, post: world.call(author, |node, now| node.publish(now, feed, request)).unwrap()[0], index: 0 }
}

#[track_caller]
pub fn assert_downloads(world: &mut World, host: HostId, id: AttachmentId) {
    let mut data = Vec::new();
    for _ in 0..1000 {
        match world.call(host, |node, now| node.read_attachment(now, id, data.len() as u32)).unwrap() {
            Some(bytes) if bytes.is_empty() => break,
            Some(bytes) => data.extend_from_slice(&bytes),
            None => world.network.run_for(Duration::from_millis(50)),
        }
    }
    assert!(data == create_data(), "read {} bytes", data.len());
}

pub fn count_stored_bytes(world: &mut World, host: HostId, feed: TangleId) -> usize {
    world.get_node(host).get_store().get_stored_bytes(&feed) as usize
}

fn count_relay_files(world: &mut World, feed: TangleId) -> usize {
    let has_file = |&relay: &HostId| {
        world.network.get_node::<tangle_relay::RelayNode>(relay).get_store_mut().get_stored_bytes(&feed) as usize
            > FILE_BYTES
    };
    world.relays.clone().into_iter().filter(has_file).count()
}

fn limit_rate(world: &mut World, host: HostId) {
    world.network.set_bandwidth(host, 125_000);
}

#[test]
fn a_post_is_saved_only_with_its_file_and_a_later_post_overtakes_the_upload() {
    let (mut world, feed, [author, reader]) = start_feed();
    limit_rate(&mut world, author);
    let id = publish_file(&mut world, author, feed);
    assert!(world.wait_for_post_count(reader, feed, 1) < Duration::from_millis(500));
    world.network.run_for(Duration::from_secs(4));
    let later_post = world.publish(author, feed, 1).unwrap()[0];
    let save_time = world.wait_until(author, |node| node.get_own_post_state(&feed, &later_post).unwrap().is_saved);
    // It waits behind one window of parts, and not for the 12 s that the rest of the file takes.
    assert!(save_time < Duration::from_secs(3), "{save_time:?}");
    assert!(!world.get_node(author).get_own_post_state(&feed, &id.post).unwrap().is_saved);

    world.restart_device(author, true);
    // With the timeout below, this is less than the whole file takes.
    world.network.run_for(Duration::from_secs(5));
    world.wait_until(author, |node| node.get_own_post_state(&feed, &id.post).unwrap().is_saved);
    assert!(count_relay_files(&mut world, feed) >= 2);
    assert!(count_stored_bytes(&mut world, reader, feed) < 10_000);
    world.set_online(author, false);
    assert_downloads(&mut world, reader, id);
}

#[test]
fn a_live_post_and_a_reconnect_overtake_a_download_which_continues_after_a_restart() {
    let (mut world, feed, [author, reader]) = start_feed();
    let id = publish_file(&mut world, author, feed);
    world.wait_until_settled(author);
    world.wait_for_post_count(reader, feed, 1);
    limit_rate(&mut world, reader);
    assert_eq!(world.call(reader, |node, now| node.read_attachment(now, id, 0)), Ok(None));
    world.network.run_for(Duration::from_secs(10));
    world.publish(author, feed, 1).unwrap();
    let delay = world.wait_for_post_count(reader, feed, 2);
    assert!(delay < Duration::from_secs(2), "{delay:?}");

    world.restart_device(reader, true);
    let delay = world.wait_until(reader, |node| node.is_current());
    assert!(delay < Duration::from_secs(1), "{delay:?}");
    assert!((FILE_BYTES / 3..FILE_BYTES).contains(&count_stored_bytes(&mut world, reader, feed)));
    world.network.run_for(Duration::from_secs(12));
    world.set_online(reader, false);
    assert_downloads(&mut world, reader, id);
}

#[test]
fn a_file_outlasts_an_edit_is_erased_with_its_post_and_returns_with_a_restore() {
    let (mut world, feed, [author, reader]) = start_feed();
    let id = publish_file(&mut world, author, feed);
    let change_post = |world: &mut World, change| {
        world.wait_until_settled(author);
        crate::restores::try_change_post(world, author, (feed, id.post), change).unwrap();
        world.network.run_for(TIMEOUT);
    };
    change_post(&mut world, PostChange::Edit { text: "beans".into() });
    assert_downloads(&mut world, reader, id);
    change_post(&mut world, PostChange::Delete);
    for host in [author, reader] {
        let expected = AttachmentError::Unknown { id: id.post, index: 0 };
        assert_eq!(world.call(host, |node, now| node.read_attachment(now, id, 0)), Err(expected.into()));
        assert!(count_stored_bytes(&mut world, host, feed) < 30_000);
    }
    change_post(&mut world, PostChange::Restore);
    assert_downloads(&mut world, reader, id);
    assert_downloads(&mut world, author, id);

    change_post(&mut world, PostChange::Delete);
    world.network.skip_time(Duration::from_hours(8 * 24));
    world.network.run_for(TIMEOUT);
    assert_eq!(count_relay_files(&mut world, feed), 0);
}

#[test]
fn a_wiped_home_gets_the_file_from_the_others() {
    let (mut world, feed, [author, _]) = start_feed();
    publish_file(&mut world, author, feed);
    world.wait_until_settled(author);
    world.set_online(author, false);
    world.wipe_relay(world.relays[0]);
    world.network.run_for(TIMEOUT);
    assert_eq!(count_relay_files(&mut world, feed), 3);
}

#[test]
fn a_direct_sync_carries_a_requested_file_in_either_direction() {
    let (mut world, feed, [author, reader]) = start_feed();
    [author, reader].into_iter().for_each(|host| world.set_online(host, false));
    for (host, peer) in [(author, reader), (reader, author)] {
        let id = publish_file(&mut world, author, feed);
        world.sync_directly(host, peer).unwrap();
        assert_eq!(world.call(reader, |node, now| node.read_attachment(now, id, 0)), Ok(None));
        world.sync_directly(host, peer).unwrap();
        assert_downloads(&mut world, reader, id);
    }
}

#[test]
fn a_post_has_a_peer_copy_only_once_the_peer_has_its_file() {
    let (mut world, feed, [author, reader]) = start_feed();
    [author, reader].into_iter().for_each(|host| world.set_online(host, false));
    let id = publish_file(&mut world, author, feed);
    let posts = [id.post, world.publish(author, feed, 1).unwrap()[0]];
    for has_file in [false, true] {
        world.sync_directly(author, reader).unwrap();
        world.network.run_for(TIMEOUT);
        for _ in 0..2 {
            let node = world.get_node(author);
            assert_eq!(
                posts.map(|post| node.get_own_post_state(&feed, &post).unwrap().has_peer_copy),
                [has_file, true]
            );
            assert_eq!(node.get_status().peer_copy_count, 1 + u64::from(has_file));
            world.restart_device(author, false);
        }
        assert_eq!(world.call(reader, |node, now| node.read_attachment(now, id, 0)).unwrap().is_some(), has_file);
    }
}
