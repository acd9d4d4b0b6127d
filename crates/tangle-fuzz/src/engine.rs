//! Channel and reconciliation messages, delivered to one engine. The first byte selects the case and the end.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use tangle_core::TangleId;
use tangle_device::DeviceNode;
use tangle_store::MemoryDisk;
use tangle_sync::pair::{End, Pair};
use tangle_sync::{EngineEvent, OpenOptions};

use crate::session::{MEMBER, OWNER, SESSION, START_TIME, create_node_options, open_store, publish_text};
use crate::{join_parts, split_parts};

/// The feed, and the disks of the opener and the acceptor.
static CASES: LazyLock<Vec<(TangleId, [MemoryDisk; 2])>> = LazyLock::new(|| {
    let (feed, format_2_feed) = (SESSION.invites.feed, SESSION.invites.format_2_feed);
    let mut cases = vec![(feed, [extend_feed(feed, MEMBER, "a", 2), extend_feed(feed, OWNER, "b", 3)])];
    for feed in [feed, format_2_feed] {
        cases.extend([
            (feed, [MemoryDisk::new(), extend_feed(feed, OWNER, "a", 1)]),
            // One key on two branches, which makes reconciliation fall back to post IDs.
            (feed, [extend_feed(feed, OWNER, "a", 3), extend_feed(feed, OWNER, "b", 2)]),
            (feed, [extend_feed(feed, OWNER, "a", 60), extend_feed(feed, OWNER, "b", 2)]),
        ]);
    }
    cases
});

/// Returns a copy of a device's disk after `count` more posts in `feed`.
fn extend_feed(feed: TangleId, seed: u8, text: &str, count: usize) -> MemoryDisk {
    let disk = Arc::new(SESSION.disks[usize::from(seed - OWNER)].copy_contents());
    let key = DeviceNode::derive_device_key(&[seed; 32]);
    let mut node = DeviceNode::open(open_store(disk.clone()), key, create_node_options(seed)).unwrap();
    publish_text(&mut node, START_TIME, feed, text, count);
    node.get_store_mut().run_until_idle().unwrap();
    disk.copy_contents()
}

/// Bit 0 of `selector` selects the end, bit 1 the hint, and the other bits the case.
fn create_pair(selector: u8) -> Pair {
    let (feed, disks) = &CASES[usize::from(selector >> 2) % CASES.len()];
    let [opener, acceptor] = disks.each_ref().map(|disk| open_store(Arc::new(disk.copy_contents())));
    let mut pair = Pair::new(opener, acceptor, [7; 32]);
    let options = pair.opener.create_open_options(*feed);
    pair.opener.open_channel(OpenOptions { has_hint: selector & 2 != 0, always_sends_synced: true, ..options });
    pair
}

fn select_end(pair: Pair, selector: u8) -> End {
    if selector & 1 == 0 { pair.opener } else { pair.acceptor }
}

pub fn check_engine(input: &[u8]) -> bool {
    let [selector, input @ ..] = input else { return false };
    let mut end = select_end(create_pair(*selector), *selector);
    for frame in split_parts(input) {
        end.run_until_idle();
        end.receive_frame(Bytes::copy_from_slice(frame));
    }
    end.run_until_idle();
    end.events.iter().any(|event| matches!(event, EngineEvent::Synced { .. }))
}

pub fn list_seeds() -> Vec<Vec<u8>> {
    let record_frames = |selector| {
        let mut pair = create_pair(selector);
        pair.run_until_idle();
        [vec![selector], join_parts(select_end(pair, selector).received.into_iter().map(Vec::from))].concat()
    };
    (0..4 * CASES.len() as u8).map(record_frames).collect()
}
