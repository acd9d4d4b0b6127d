//! The fixture: three relays and any number of devices, 40 ms apart.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::{
    KeyLevel, NetworkTicket, PostFormat, PostId, PublicKey, RelayInfo, Role, Roster, SecretKey, SignedRoster, TangleId,
};
use tangle_device::{
    AccessChange, AccessReport, DeviceNode, EnrollmentNode, NodeOptions, PublishRequest, RecoveryPhrase,
    RecoveryRequest, Result, Status, SyncReport,
};
use tangle_relay::{RelayNode, RelayOptions};
use tangle_store::{MemoryDisk, Store, StoreOptions};
use tangle_sync::Time;
use tangle_virtual::{HostId, Network, NetworkOptions, Stop};

pub const ROUND_TRIP: Duration = Duration::from_millis(40);
pub const TIMEOUT: Duration = Duration::from_secs(10);

pub struct World {
    pub network: Network,
    pub ticket: NetworkTicket,
    pub relays: Vec<HostId>,
    pub relay_disks: Vec<Arc<MemoryDisk>>,
    /// Those of the relays that start from now on.
    pub relay_store_options: StoreOptions,
    pub roster: SignedRoster,
    pub devices: BTreeMap<HostId, (SecretKey, Arc<MemoryDisk>)>,
    /// The format of new feeds. `TANGLE_FEED_FORMAT=2` changes the default, as in the cases.
    pub feed_format: PostFormat,
    seed_count: u16,
}

pub fn open_store(disk: &Arc<MemoryDisk>) -> Store {
    Store::open(disk.clone(), StoreOptions::for_device()).unwrap()
}

pub fn get_address(host: HostId) -> String {
    format!("host{}:1", host.0)
}

pub fn get_relay_key(host: HostId) -> SecretKey {
    SecretKey::from_bytes([200 + host.0 as u8; 32])
}

pub fn get_operator_key() -> SecretKey {
    SecretKey::from_bytes([255; 32])
}

impl World {
    pub fn start() -> Self {
        Self::start_with_relays(3)
    }

    pub fn start_with_relays(relay_count: usize) -> Self {
        let options = NetworkOptions { latency: ROUND_TRIP / 2..=ROUND_TRIP / 2, ..Default::default() };
        let mut network = Network::new(1, options);
        let relays: Vec<_> = (0..relay_count).map(|index| network.add_host(&get_address(HostId(index)))).collect();
        let describe = |&host| RelayInfo::new(get_relay_key(host).public_key(), get_address(host), String::new());
        let roster = Roster::new(1, relays.iter().map(describe).collect());
        let roster = SignedRoster::sign(roster, &get_operator_key()).unwrap();
        let ticket = NetworkTicket {
            operator_key: roster.operator_key,
            addresses: relays.iter().copied().map(get_address).collect(),
        };
        let format = std::env::var("TANGLE_FEED_FORMAT").map(|text| text.parse::<u8>().unwrap().try_into().unwrap());
        let feed_format = format.unwrap_or_default();
        let mut world = Self {
            network,
            ticket,
            relays,
            relay_disks: vec![Arc::default(); relay_count],
            relay_store_options: StoreOptions::for_relay(),
            roster,
            devices: BTreeMap::new(),
            feed_format,
            seed_count: 0,
        };
        (0..relay_count).for_each(|index| world.start_relay(HostId(index), Arc::default()));
        world.network.run_for(Duration::from_secs(5));
        world
    }

    pub fn wipe_relay(&mut self, relay: HostId) {
        self.network.stop_node(relay, Stop::Kill);
        self.start_relay(relay, Arc::default());
    }

    pub fn start_relay(&mut self, relay: HostId, disk: Arc<MemoryDisk>) {
        let (key, store) = (get_relay_key(relay), Store::open(disk.clone(), self.relay_store_options.clone()).unwrap());
        let node = RelayNode::new(key.clone(), self.roster.clone(), RelayOptions::default(), store, relay.0 as u64);
        self.network.start_node(relay, key.public_key(), node.unwrap());
        self.relay_disks[relay.0] = disk;
    }

    /// Gives the identity of `device` the full storage quota, as `tangle network vouch` does.
    pub fn vouch_for(&mut self, device: HostId) {
        let (id, list) = (self.get_status(device).identity, tangle_relay::PolicyList::VouchedIdentities);
        let record = tangle_relay::Decision::new(&self.roster, (list, id), 1, true).sign(&get_operator_key());
        for &relay in &self.relays {
            self.network.call_node(relay, |node: &mut RelayNode, now, io| node.offer_decisions(now, io, &record));
        }
    }

    /// Counts the relays that have committed `post`.
    pub fn count_relay_copies(&mut self, feed: TangleId, post: PostId) -> usize {
        let has_post = |relay: &&HostId| {
            let store = self.network.get_node::<RelayNode>(**relay).get_store_mut();
            store.read_graph(&feed, |graph| graph.get_index(&post).is_some()).unwrap()
        };
        self.relays.iter().filter(has_post).count()
    }

    pub fn draw_seed(&mut self) -> [u8; 32] {
        self.seed_count += 1;
        let [low_byte, high_byte] = self.seed_count.to_le_bytes();
        std::array::from_fn(|index| if index == 0 { low_byte ^ high_byte } else { low_byte })
    }

    /// Adds a host with a new key and an empty disk, and starts no node.
    pub fn add_host(&mut self) -> HostId {
        let key = SecretKey::from_bytes(self.draw_seed());
        self.add_host_with_key(key)
    }

    fn add_host_with_key(&mut self, key: SecretKey) -> HostId {
        let host = self.network.add_host(&get_address(HostId(self.relays.len() + self.devices.len())));
        self.devices.insert(host, (key, Arc::new(MemoryDisk::new())));
        host
    }

    /// Starts the node that `create` returns on a new host.
    pub fn add_device(
        &mut self,
        key: SecretKey,
        create: impl FnOnce(Time, Store, NodeOptions) -> DeviceNode,
    ) -> HostId {
        let host = self.add_host_with_key(key.clone());
        let disk = self.devices[&host].1.clone();
        let node = create(self.network.get_time(host), open_store(&disk), self.create_options(host, true));
        self.network.start_node(host, key.public_key(), node);
        host
    }

    pub fn add_person_with(&mut self, network: Option<NetworkTicket>) -> (HostId, tangle_device::RecoveryPhrase) {
        let (seed, mut phrase) = (self.draw_seed(), None);
        let host = self.add_device(DeviceNode::derive_device_key(&seed), |now, store, options| {
            let created = DeviceNode::create(now, store, seed, "person", network, options).unwrap();
            phrase = Some(created.1);
            created.0
        });
        (host, phrase.unwrap())
    }

    /// Creates an identity, and runs until its device is current.
    pub fn add_person(&mut self) -> HostId {
        let (host, _) = self.add_person_with(Some(self.ticket.clone()));
        self.wait_until_settled(host);
        host
    }

    /// Starts another device of the person of `inviter`, and does not run the network.
    pub fn link_device(&mut self, inviter: HostId) -> HostId {
        self.link_device_with(inviter, KeyLevel::Standard)
    }

    pub fn link_device_with(&mut self, inviter: HostId, level: KeyLevel) -> HostId {
        let key = SecretKey::from_bytes(self.draw_seed());
        let grant = self.call(inviter, |node, now| node.provision_device(now, &key, level)).unwrap();
        self.add_device(key.clone(), |now, store, options| {
            DeviceNode::create_paired(now, store, key, grant, options).unwrap()
        })
    }

    /// Cuts the device's power and starts it again.
    pub fn restart_device(&mut self, host: HostId, is_online: bool) {
        self.network.stop_node(host, Stop::PowerLoss);
        self.devices[&host].1.crash(1);
        self.start_device(host, is_online);
    }

    pub fn start_device(&mut self, host: HostId, is_online: bool) {
        let (key, disk) = self.devices[&host].clone();
        let node = DeviceNode::open(open_store(&disk), key.clone(), self.create_options(host, is_online));
        self.network.start_node(host, key.public_key(), node.unwrap());
    }

    pub fn create_options(&mut self, host: HostId, is_online: bool) -> NodeOptions {
        NodeOptions { rng_seed: self.draw_seed(), is_online, listen_addresses: vec![get_address(host)] }
    }

    pub fn call<T>(&mut self, host: HostId, call: impl FnOnce(&mut DeviceNode, Time) -> T) -> T {
        self.network.call_node(host, |node: &mut DeviceNode, now, _| call(node, now))
    }

    pub fn get_node(&mut self, host: HostId) -> &mut DeviceNode {
        self.network.get_node(host)
    }

    pub fn get_status(&mut self, host: HostId) -> Status {
        self.get_node(host).get_status()
    }

    pub fn find_gateway(&mut self, host: HostId) -> HostId {
        let address = self.get_status(host).relay_address;
        *self.relays.iter().find(|relay| Some(get_address(**relay)) == address).unwrap()
    }

    pub fn set_online(&mut self, host: HostId, is_online: bool) {
        self.call(host, |node, now| node.set_online(now, is_online));
        self.network.run_for(Duration::from_millis(1));
    }

    pub fn create_feed(&mut self, host: HostId) -> TangleId {
        let format = self.feed_format;
        self.call(host, |node, now| node.create_feed_in_format(now, "feed", false, format)).unwrap()
    }

    /// Starts `COUNT` people, of whom the first owns a new feed of `format` and the others write in it.
    pub fn start_with_feed<const COUNT: usize>(format: tangle_core::PostFormat) -> (Self, TangleId, [HostId; COUNT]) {
        let mut world = Self::start();
        let hosts = [(); COUNT].map(|()| world.add_person());
        let feed = world.call(hosts[0], |node, now| node.create_feed_in_format(now, "feed", false, format)).unwrap();
        hosts[1..].iter().for_each(|&member| world.add_member(hosts[0], feed, member, Role::Writer));
        world.network.run_for(TIMEOUT);
        (world, feed, hosts)
    }

    /// Publishes a message, and runs until the online devices have it.
    pub fn send_text(&mut self, host: HostId, feed: TangleId, text: &str) -> PostId {
        let bodies = vec![tangle_device::body::Body::from_text(text).encode()];
        let ids = self.call(host, |node, now| node.publish(now, feed, PublishRequest { bodies, ..Default::default() }));
        self.network.run_for(Duration::from_secs(1));
        ids.unwrap()[0]
    }

    pub fn add_member(&mut self, admin: HostId, feed: TangleId, member: HostId, role: Role) {
        let contact = self.get_status(member).contact.parse().unwrap();
        self.call(admin, |node, now| node.grant_role(now, feed, vec![contact], role)).unwrap();
        self.call(member, |node, now| node.follow_feed(now, feed)).unwrap();
    }

    /// Runs `change` to its end.
    pub fn change_access(&mut self, host: HostId, change: AccessChange) -> Result<Option<AccessReport>> {
        let (id, mut result) = (self.call(host, |node, now| node.start_access_change(now, change))?, None);
        self.wait_until(host, |node| {
            result = node.take_access_result(id);
            result.is_some()
        });
        result.unwrap()
    }

    pub fn revoke_device(&mut self, host: HostId, revoked: HostId) -> AccessReport {
        let keys = vec![self.get_node(revoked).get_key()];
        self.change_access(host, AccessChange::RevokeKeys { keys, is_cascading: false }).unwrap().unwrap()
    }

    pub fn get_secret_key(&self, host: HostId) -> SecretKey {
        self.devices[&host].0.clone()
    }

    pub fn recover_identity(
        &mut self,
        phrase: &RecoveryPhrase,
        network: Option<NetworkTicket>,
        kept_keys: &[PublicKey],
    ) -> HostId {
        let kept_keys = kept_keys.iter().map(PublicKey::to_string).collect();
        self.recover_with_request(RecoveryRequest { kept_keys, ..RecoveryRequest::new(phrase.clone(), network) })
    }

    pub fn recover_with_request(&mut self, request: RecoveryRequest) -> HostId {
        let host = self.add_host();
        self.enroll_device(host, |now, store, key, seed| {
            EnrollmentNode::start_recovery(now, store, key, request, seed)
        })
        .unwrap();
        host
    }

    /// Pairs the empty `host` with the device invite `ticket`.
    pub fn pair_host(&mut self, host: HostId, ticket: &str) -> Result<()> {
        self.enroll_device(host, |now, store, key, seed| EnrollmentNode::start_pairing(now, store, key, ticket, seed))
    }

    /// Runs the node that `start` returns on `host` to its end, and starts the new device.
    pub fn enroll_device(
        &mut self,
        host: HostId,
        start: impl FnOnce(Time, Store, SecretKey, [u8; 32]) -> Result<EnrollmentNode>,
    ) -> Result<()> {
        let (key, disk) = self.devices[&host].clone();
        let node = start(self.network.get_time(host), open_store(&disk), key.clone(), self.draw_seed())?;
        self.network.start_node(host, node.get_connection_key().public_key(), node);
        while !self.network.get_node::<EnrollmentNode>(host).has_ended() {
            self.network.run_step(Duration::MAX);
        }
        let enrollment = self.network.get_node::<EnrollmentNode>(host).take_result().unwrap();
        self.network.stop_node(host, Stop::Kill);
        let node = enrollment?.into_device(self.network.get_time(host), self.create_options(host, true))?;
        self.network.start_node(host, key.public_key(), node);
        Ok(())
    }

    pub fn publish(&mut self, host: HostId, feed: TangleId, post_count: usize) -> Result<Vec<PostId>> {
        let request = PublishRequest { bodies: vec![Bytes::from_static(b"text"); post_count], ..Default::default() };
        self.call(host, |node, now| node.publish(now, feed, request))
    }

    pub fn sync_directly(&mut self, host: HostId, peer: HostId) -> Result<SyncReport> {
        self.network.run_for(ROUND_TRIP);
        let ticket = self.get_status(peer).peer_ticket.unwrap();
        let (id, mut result) = (self.call(host, |node, _| node.start_sync(&ticket))?, None);
        self.wait_until(host, |node| {
            result = node.take_sync_result(id);
            result.is_some()
        });
        result.unwrap()
    }

    /// Tests `condition` after every step, so that no state escapes it. Returns the time taken.
    #[track_caller]
    pub fn wait_until(&mut self, host: HostId, mut condition: impl FnMut(&mut DeviceNode) -> bool) -> Duration {
        let start_time = self.network.get_elapsed();
        while !condition(self.get_node(host)) {
            assert!(self.network.run_step(start_time + TIMEOUT).is_some(), "timeout: {:#?}", self.get_status(host));
        }
        self.network.get_elapsed() - start_time
    }

    #[track_caller]
    pub fn wait_until_settled(&mut self, host: HostId) -> Duration {
        self.wait_until(host, |node| node.is_current() && node.get_unsaved_count() == 0)
    }

    #[track_caller]
    pub fn wait_for_post_count(&mut self, host: HostId, feed: TangleId, post_count: u64) -> Duration {
        self.wait_until(host, |node| node.get_feed(feed).is_ok_and(|feed| feed.post_count == post_count))
    }
}
