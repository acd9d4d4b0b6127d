//! The fixture's devices.

use std::sync::Arc;

use bytes::Bytes;
use tangle_core::{PostId, TangleId};
use tangle_device::{DeviceNode, NodeOptions, PublishRequest};
use tangle_store::{MemoryDisk, Store, StoreOptions};
use tangle_sync::Time;
use tangle_virtual::HostId;

use crate::fleet::Fleet;

impl Fleet {
    /// Starts the device of a new person, and does not run the network.
    pub fn start_device(&mut self) -> HostId {
        self.device_count += 1;
        let host = self.network.add_host(&format!("device{}:1", self.device_count));
        let seed: [u8; 32] = blake3::hash(&self.device_count.to_le_bytes()).into();
        let store = Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_device()).unwrap();
        let options = NodeOptions { rng_seed: seed, is_online: true, listen_addresses: Vec::new() };
        let (now, ticket) = (self.network.get_time(host), Some(self.get_ticket()));
        let (node, _) = DeviceNode::create(now, store, seed, "person", ticket, options).unwrap();
        self.network.start_node(host, DeviceNode::derive_device_key(&seed).public_key(), node);
        host
    }

    pub fn call_device<T>(&mut self, device: HostId, call: impl FnOnce(&mut DeviceNode, Time) -> T) -> T {
        self.network.call_node(device, |node: &mut DeviceNode, now, _| call(node, now))
    }

    pub fn get_device(&mut self, device: HostId) -> &mut DeviceNode {
        self.network.get_node(device)
    }

    /// Starts a device, and runs until it has saved `feed_count` public feeds.
    pub fn start_author(&mut self, feed_count: usize) -> (HostId, Vec<TangleId>) {
        let author = self.start_device();
        let create_feed = |_| self.call_device(author, |node, now| node.create_feed(now, "feed", true)).unwrap();
        let feeds = (0..feed_count).map(create_feed).collect();
        self.wait_until_saved(author);
        (author, feeds)
    }

    pub fn start_follower(&mut self, feeds: &[TangleId]) -> HostId {
        let follower = self.start_device();
        for &feed in feeds {
            self.call_device(follower, |node, now| node.follow_feed(now, feed)).unwrap();
        }
        follower
    }

    pub fn publish_post(&mut self, author: HostId, feed: TangleId, byte_count: usize) -> PostId {
        let request = PublishRequest { bodies: vec![Bytes::from(vec![b'a'; byte_count])], ..Default::default() };
        self.call_device(author, |node, now| node.publish(now, feed, request)).unwrap()[0]
    }

    pub fn set_online(&mut self, device: HostId, is_online: bool) {
        self.call_device(device, |node, now| node.set_online(now, is_online));
    }

    pub fn count_shown_posts(&mut self, device: HostId, feeds: &[TangleId]) -> u64 {
        feeds.iter().map(|&feed| self.get_device(device).get_feed(feed).unwrap().post_count).sum()
    }

    #[track_caller]
    pub fn wait_until_saved(&mut self, device: HostId) {
        self.network.run_for(std::time::Duration::from_millis(10));
        self.wait_until(|fleet| fleet.get_device(device).get_unsaved_count() == 0);
    }

    #[track_caller]
    pub fn wait_until_device_is_current(&mut self, device: HostId) {
        self.wait_until(|fleet| fleet.get_device(device).is_current());
    }
}
