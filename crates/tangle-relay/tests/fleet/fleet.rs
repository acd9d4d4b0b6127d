//! The fixture: relays on virtual hosts, and identity logs that are written straight into their stores.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::{
    Header, Kind, RelayInfo, Roster, SecretKey, SignedRoster, TangleId, VerifiedPost, create_identity_root, sign_post,
};
use tangle_relay::{RelayNode, RelayOptions, RelayStatus, list_homes};
use tangle_store::{MemoryDisk, Source, Store, StoreOptions};
use tangle_virtual::{HostId, Network, NetworkOptions, Stop};

pub const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Fleet {
    pub network: Network,
    pub hosts: Vec<HostId>,
    pub disks: Vec<Arc<MemoryDisk>>,
    roster: SignedRoster,
    start_count: u64,
}

fn create_key(domain: u8, index: usize) -> SecretKey {
    SecretKey::from_bytes(blake3::hash(&[&[domain][..], &index.to_le_bytes()].concat()).into())
}

/// Returns the root of the identity log `index`, followed by one child for each of `labels`.
pub fn create_posts(index: usize, labels: &[u64]) -> Vec<VerifiedPost> {
    let key = create_key(1, index);
    let root = create_identity_root(&key);
    let create_child = |&timestamp: &u64| {
        let (id, parents) = (Some(root.id()), [root.id()].into_iter().collect());
        let (kind, template) = (Kind::IdentityMerge, root.header().clone());
        let header = Header { tangle: id, identity: id, key_proof: id, parents, timestamp, kind, ..template };
        sign_post(header, Bytes::new(), &key).unwrap()
    };
    [root.clone()].into_iter().chain(labels.iter().map(create_child)).collect()
}

pub fn get_tangle(index: usize) -> TangleId {
    create_posts(index, &[])[0].id()
}

impl Fleet {
    /// Starts `relay_count` relays, and runs until all are ready.
    pub fn start(relay_count: usize) -> Self {
        let create_relay = |index| RelayInfo {
            key: create_key(0, index).public_key(),
            address: format!("relay{index}:1"),
            zone: String::new(),
            is_draining: false,
        };
        let roster = Roster { version: 1, relays: (0..relay_count).map(create_relay).collect() };
        let mut network = Network::new(1, NetworkOptions::default());
        let hosts = roster.relays.iter().map(|relay| network.add_host(&relay.address)).collect();
        let roster = SignedRoster::sign(roster, &create_key(2, 0)).unwrap();
        let disks = (0..relay_count).map(|_| Arc::default()).collect();
        let mut fleet = Self { network, hosts, disks, roster, start_count: 0 };
        (0..relay_count).for_each(|index| fleet.start_relay(index));
        fleet.wait_until(|fleet| (0..relay_count).all(|index| fleet.get_node(index).find_problem().is_none()));
        fleet.network.run_for(Duration::from_secs(1));
        fleet
    }

    pub fn start_relay(&mut self, index: usize) {
        let (key, store) = (create_key(0, index), Store::open(self.disks[index].clone(), StoreOptions::for_relay()));
        self.start_count += 1;
        let node =
            RelayNode::new(key.clone(), self.roster.clone(), RelayOptions::default(), store.unwrap(), self.start_count);
        self.network.start_node(self.hosts[index], key.public_key(), node.unwrap());
    }

    pub fn kill_relay(&mut self, index: usize) {
        self.network.stop_node(self.hosts[index], Stop::Kill);
    }

    pub fn wipe_relay(&mut self, index: usize) {
        self.kill_relay(index);
        self.disks[index] = Arc::default();
    }

    pub fn partition_relays(&mut self, side: &[usize]) {
        self.network.partition_hosts(&side.iter().map(|&index| self.hosts[index]).collect::<Vec<_>>());
    }

    pub fn get_node(&mut self, index: usize) -> &mut RelayNode {
        self.network.get_node(self.hosts[index])
    }

    pub fn get_status(&mut self, index: usize) -> RelayStatus {
        self.get_node(index).get_status()
    }

    /// Returns the homes of `tangle` in rank order, and then the other relays.
    pub fn rank_relays(&self, tangle: &TangleId) -> Vec<usize> {
        let (homes, relays) = (list_homes(&self.roster.roster, &tangle.0), &self.roster.roster.relays);
        let mut indexes: Vec<_> = (0..relays.len()).collect();
        indexes.sort_by_key(|&index| homes.iter().position(|key| *key == relays[index].key).unwrap_or(usize::MAX));
        indexes
    }

    /// Stores `posts` on one relay, which then replicates them.
    pub fn insert_posts(&mut self, index: usize, posts: Vec<VerifiedPost>) {
        self.network.call_node(self.hosts[index], |node: &mut RelayNode, _, _| {
            node.get_store_mut().insert_verified(posts[0].tangle(), posts, Source(0)).unwrap();
        });
    }

    pub fn get_post_count(&mut self, index: usize, tangle: &TangleId) -> u32 {
        self.get_node(index).get_store().get_durable_count(tangle)
    }

    pub fn is_current(&mut self, index: usize, tangle: &TangleId) -> bool {
        self.get_node(index).is_current(tangle)
    }

    /// Tests `condition` after every step, for at most the promised time.
    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = self.network.get_elapsed() + CONVERGENCE_TIMEOUT;
        while !condition(self) {
            assert!(self.network.run_step(deadline).is_some(), "the condition is false after {CONVERGENCE_TIMEOUT:?}");
        }
    }

    /// Asserts `condition` after every step, for `duration`.
    #[track_caller]
    pub fn assert_during(&mut self, duration: Duration, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = self.network.get_elapsed() + duration;
        while self.network.run_step(deadline).is_some() {
            assert!(condition(self), "the condition is false at {:?}", self.network.get_elapsed());
        }
    }
}
