//! Restores with the receipts of relays of the earlier release.

use std::time::Duration;

use tangle_core::{Coverage, Receipt, Role, SecretKey};
use tangle_device::view::{PostChange, TextState, encode_message};
use tangle_device::{DeviceNode, PublishRequest};
use tangle_relay::RelayNode;
use tangle_sync::{ControlMessage, Event, Frame, Io, Node, Time};
use tangle_virtual::{HostId, Stop};

use crate::restores::{change_post, get_post};
use crate::support::{TIMEOUT, World, get_relay_key, open_store};

/// A device to which the relays with `old_relay_keys` sign [`Coverage::NamedPosts`] in place of [`Coverage::Headers`].
struct UpgradedDevice {
    node: DeviceNode,
    old_relay_keys: Vec<SecretKey>,
}

impl Node for UpgradedDevice {
    fn handle_event(&mut self, now: Time, mut event: Event, io: &mut dyn Io) {
        if let Event::Frame { connection, frame } = &mut event
            && let Ok(Frame::Control(ControlMessage::Receipt(receipt))) = Frame::decode(*connection, frame)
            && receipt.verify_coverage() == Some(Coverage::Headers)
            && let Some(key) = self.old_relay_keys.iter().find(|key| key.public_key() == receipt.relay_key)
        {
            let receipt = Receipt::sign_with_coverage(receipt.get_named_posts().to_vec(), Coverage::NamedPosts, key);
            *frame = [&frame[..1], &postcard::to_stdvec(&ControlMessage::Receipt(receipt)).unwrap()].concat().into();
        }
        self.node.handle_event(now, event, io);
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        self.node.flush(now, io);
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        self.node.get_next_timeout()
    }
}

/// Stops the author's device as soon as its restore counts as saved. Returns how many relays had the text at that time.
fn assert_saved_restore_has_text(old_relay_count: usize, old_disk_delay: Duration) -> usize {
    let mut world = World::start();
    let (reader, author, feed) = world.create_shared_feed(Role::Writer);
    let request = PublishRequest { bodies: vec![encode_message("text".into(), None).unwrap()], ..Default::default() };
    let post = (feed, world.call(author, |node, now| node.publish(now, feed, request)).unwrap()[0]);
    world.network.run_for(TIMEOUT);
    change_post(&mut world, author, post, PostChange::Delete);
    world.set_online(author, false);
    change_post(&mut world, author, post, PostChange::Restore);
    world.network.stop_node(author, Stop::Kill);

    let (key, disk) = world.devices[&author].clone();
    let node = DeviceNode::open(open_store(&disk), key.clone(), world.create_options(author, true)).unwrap();
    let old_relay_keys = world.relays[..old_relay_count].iter().copied().map(get_relay_key).collect();
    world.network.start_node(author, key.public_key(), UpgradedDevice { node, old_relay_keys });
    world.network.set_disk_delay(author, Duration::from_millis(200));
    world.relays[..old_relay_count].iter().for_each(|&relay| world.network.set_disk_delay(relay, old_disk_delay));
    let deadline = world.network.get_elapsed() + TIMEOUT;
    while world.network.get_node::<UpgradedDevice>(author).node.get_unsaved_count() > 0 {
        assert!(world.network.get_elapsed() < deadline, "the restore is unsaved after {TIMEOUT:?}");
        world.network.run_for(Duration::from_millis(1));
    }
    let has_text = |relay: &&HostId| {
        let store = world.network.get_node::<RelayNode>(**relay).get_store_mut();
        store.load_newest_missing_body(&feed, u32::MAX).unwrap().is_none()
    };
    let copy_count = world.relays.iter().filter(has_text).count();
    world.network.stop_node(author, Stop::Kill);
    world.network.run_for(TIMEOUT);
    let state = get_post(&mut world, reader, post).state;
    assert!(state == TextState::Original, "the restore counts as saved, and the post's state is {state:?}");
    copy_count
}

#[test]
fn a_saved_restore_has_its_text_with_one_old_relay() {
    assert_saved_restore_has_text(1, Duration::ZERO);
}

#[test]
fn a_saved_restore_has_its_text_with_two_old_relays() {
    assert_saved_restore_has_text(2, Duration::ZERO);
}

/// The known issue `old_relays_save_restore_with_one_copy`.
#[test]
#[should_panic(expected = "the restore counts as saved with copy_count 1")]
fn a_saved_restore_has_two_copies_with_two_slow_old_relays() {
    for delay_ms in (100..1500).step_by(50) {
        let copy_count = assert_saved_restore_has_text(2, Duration::from_millis(delay_ms));
        assert!(copy_count >= 2, "the restore counts as saved with copy_count {copy_count}, delay_ms {delay_ms}");
    }
}
