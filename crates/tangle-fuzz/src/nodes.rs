//! Control, channel, relay, peer and invite messages, delivered to whole nodes. The first byte selects the node.

use std::sync::Arc;

use tangle_device::DeviceNode;

use crate::join_parts;
use crate::replay::{Recording, replay_input};
use crate::session::{RELAY_COUNT, SESSION, create_member, create_owner, create_pairing_node, create_relay};

pub fn check_relay(input: &[u8]) -> bool {
    let [selector, input @ ..] = input else { return false };
    let index = selector % RELAY_COUNT;
    let mut relay = create_relay(index);
    replay_input(&mut relay, &SESSION.relay_recordings[usize::from(index)], input);
    relay.get_status();
    !relay.get_store().get_committed_log(&SESSION.invites.feed).is_empty()
}

pub fn check_device(input: &[u8]) -> bool {
    let [selector, input @ ..] = input else { return false };
    let index = usize::from(*selector) % SESSION.device_recordings.len();
    let recording = &SESSION.device_recordings[index];
    let mut device: DeviceNode = match index {
        0 => create_owner(Arc::default()).0,
        1 => create_member(Arc::default(), &SESSION.invites),
        _ => {
            let mut node = create_pairing_node(&SESSION.invites.device_invite).unwrap();
            replay_input(&mut node, recording, input);
            return matches!(node.take_result(), Some(Ok(_)));
        }
    };
    replay_input(&mut device, recording, input);
    device.get_status();
    device.list_feeds().unwrap();
    device.list_events(0, None).unwrap();
    device.list_members(SESSION.invites.feed).is_ok_and(|members| members.len() == 2)
}

fn encode_recordings(recordings: &[Recording]) -> Vec<Vec<u8>> {
    let encode =
        |(index, recording): (usize, &Recording)| [vec![index as u8], join_parts(recording.parts.clone())].concat();
    recordings.iter().enumerate().map(encode).collect()
}

pub fn list_relay_seeds() -> Vec<Vec<u8>> {
    encode_recordings(&SESSION.relay_recordings)
}

pub fn list_device_seeds() -> Vec<Vec<u8>> {
    encode_recordings(&SESSION.device_recordings)
}
