//! One session on a virtual network: an owner invites a member to a feed, pairs a device, syncs directly, and
//! edits, deletes and restores a post. The owner also has a feed of post format 2.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tangle_core::{
    KeyChange, KeyLevel, NetworkTicket, OperatorKeys, Post, PostFormat, RelayInfo, Roster, SecretKey, SignedRoster,
    TangleId,
};
use tangle_device::body::Body;
use tangle_device::view::{PageCursor, PostChange};
use tangle_device::{DeviceNode, EnrollmentNode, InviteOptions, NodeOptions, PublishRequest, RecoveryPhrase};
use tangle_relay::{RelayNode, RelayOptions};
use tangle_store::{MemoryDisk, Store, StoreOptions};
use tangle_sync::{Node, Time};
use tangle_virtual::{HostId, Network, NetworkOptions, START_UNIX_MS};

use crate::replay::{Recorder, Recording};

pub const START_TIME: Time = Time { monotonic: Duration::ZERO, unix_ms: START_UNIX_MS };
pub const RELAY_COUNT: u8 = 2;
pub const OWNER: u8 = 10;
pub const MEMBER: u8 = 11;
const PAIRED_DEVICE: u8 = 12;
const PHASE_DURATION: Duration = Duration::from_secs(2);

pub static SESSION: LazyLock<Session> = LazyLock::new(Session::record);
pub static ROSTER: LazyLock<SignedRoster> = LazyLock::new(|| {
    let create_info = |seed| RelayInfo::new(create_key(seed).public_key(), format_address(seed), format!("zone{seed}"));
    let roster = Roster::new(1, (0..RELAY_COUNT).map(create_info).collect());
    SignedRoster::sign(roster, &create_key(99)).unwrap()
});

/// [`ROSTER`], its successor in format 2 with a weight, a removal and a key change, and its summary.
pub static SIGNED_ROSTERS: LazyLock<[SignedRoster; 3]> = LazyLock::new(|| {
    let mut relays = ROSTER.roster.relays[1..].to_vec();
    relays[0].weight = 4000;
    let mut roster = ROSTER.roster.create_successor(relays);
    let keys =
        OperatorKeys { operator_key: create_key(98).public_key(), backup_key: Some(create_key(97).public_key()) };
    roster.extension.get_or_insert_default().key_changes.push(KeyChange::sign(&[], keys, &create_key(99)));
    let successor = SignedRoster::sign_with_keys(roster, &create_key(98), &create_key(99)).unwrap();
    [ROSTER.clone(), successor.create_summary(), successor]
});

/// What the owner hands to others.
pub struct Invites {
    pub feed: TangleId,
    pub format_2_feed: TangleId,
    pub feed_invite: String,
    pub device_invite: String,
    pub peer_ticket: String,
    pub phrase: RecoveryPhrase,
}

pub struct Session {
    pub invites: Invites,
    pub relay_recordings: Vec<Recording>,
    /// Of the owner, the member and the paired device.
    pub device_recordings: Vec<Recording>,
    /// Of the owner and the member, before an erasure compacts their files.
    pub disks: [Arc<MemoryDisk>; 2],
}

pub fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_bytes([seed; 32])
}

fn format_address(seed: u8) -> String {
    format!("host{seed}:1")
}

pub fn create_network_ticket() -> NetworkTicket {
    NetworkTicket { operator_key: ROSTER.operator_key, addresses: vec![format_address(0)] }
}

pub fn create_node_options(seed: u8) -> NodeOptions {
    NodeOptions { rng_seed: [seed; 32], is_online: true, listen_addresses: vec![format_address(seed)] }
}

pub fn open_store(disk: Arc<MemoryDisk>) -> Store {
    Store::open(disk, StoreOptions::for_device()).unwrap()
}

pub fn create_relay(seed: u8) -> RelayNode {
    let store = Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_relay()).unwrap();
    RelayNode::new(create_key(seed), ROSTER.clone(), RelayOptions::default(), store, seed.into()).unwrap()
}

pub fn create_device(seed: u8, disk: Arc<MemoryDisk>) -> (DeviceNode, RecoveryPhrase) {
    let (network, options) = (Some(create_network_ticket()), create_node_options(seed));
    DeviceNode::create(START_TIME, open_store(disk), [seed; 32], "name", network, options).unwrap()
}

pub fn publish_text(node: &mut DeviceNode, now: Time, feed: TangleId, text: &str, count: usize) {
    let bodies = vec![Body::from_text(text).encode(); count];
    node.publish(now, feed, PublishRequest { bodies, ..PublishRequest::default() }).unwrap();
}

pub fn create_owner(disk: Arc<MemoryDisk>) -> (DeviceNode, Invites) {
    let (mut node, phrase) = create_device(OWNER, disk);
    let feed = node.create_feed(START_TIME, "feed", false).unwrap();
    publish_text(&mut node, START_TIME, feed, "first", 2);
    let format_2_feed = node.create_feed_in_format(START_TIME, "format 2", false, PostFormat::V2).unwrap();
    publish_text(&mut node, START_TIME, format_2_feed, "first", 2);
    let feed_invite = node.invite_to_feed(START_TIME, feed, InviteOptions::default()).unwrap().ticket;
    let device_invite = node.invite_device(START_TIME, KeyLevel::Standard, Vec::new(), None).unwrap();
    let peer_ticket = node.get_peer_ticket().unwrap();
    (node, Invites { feed, format_2_feed, feed_invite, device_invite, peer_ticket, phrase })
}

/// Returns the log of a feed of post format 2, from the pinned vectors. It has a post of every kind.
pub fn create_format_2_log() -> (TangleId, Vec<Post>) {
    let fixture = include_str!("../../tangle-core/tests/fixtures/format-v2.json");
    let digits = fixture.split('"').skip_while(|token| *token != "stream").nth(2).unwrap();
    let parse_byte = |index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap();
    let posts = tangle_core::decode_posts((0..digits.len()).step_by(2).map(parse_byte).collect()).unwrap();
    (posts.last().unwrap().tangle(), posts)
}

pub fn create_member(disk: Arc<MemoryDisk>, invites: &Invites) -> DeviceNode {
    let (mut node, _) = create_device(MEMBER, disk);
    node.start_join(START_TIME, &invites.feed_invite).unwrap();
    node.start_sync(&invites.peer_ticket).unwrap();
    node
}

pub fn create_pairing_node(ticket: &str) -> tangle_device::Result<EnrollmentNode> {
    EnrollmentNode::start_pairing(
        START_TIME,
        open_store(Arc::default()),
        create_key(PAIRED_DEVICE),
        ticket,
        [PAIRED_DEVICE; 32],
    )
}

fn start_recorder(
    network: &mut Network,
    seed: u8,
    key: SecretKey,
    node: impl Node + 'static,
) -> (HostId, Rc<RefCell<Recording>>) {
    let (host, recording) = (network.add_host(&format_address(seed)), Rc::<RefCell<Recording>>::default());
    network.start_node(host, key.public_key(), Recorder::new(node, recording.clone()));
    (host, recording)
}

impl Session {
    fn record() -> Self {
        let network = &mut Network::new(1, NetworkOptions::default());
        let mut disks: [Arc<MemoryDisk>; 2] = Default::default();
        let (owner, invites) = create_owner(disks[0].clone());
        let member = create_member(disks[1].clone(), &invites);
        let pairing_node = create_pairing_node(&invites.device_invite).unwrap();
        let relays: Vec<_> =
            (0..RELAY_COUNT).map(|seed| start_recorder(network, seed, create_key(seed), create_relay(seed))).collect();
        let mut devices = vec![
            start_recorder(network, OWNER, DeviceNode::derive_device_key(&[OWNER; 32]), owner),
            start_recorder(network, MEMBER, DeviceNode::derive_device_key(&[MEMBER; 32]), member),
        ];
        // With a second device the owner would reserve the invite's use, by a post whose receipt no replay can match.
        network.run_for(PHASE_DURATION);
        devices.push(start_recorder(network, PAIRED_DEVICE, create_key(PAIRED_DEVICE), pairing_node));
        network.run_for(PHASE_DURATION);
        for (host, _) in &devices[..2] {
            network.call_node(*host, |recorder: &mut Recorder<DeviceNode>, now, _| {
                publish_text(&mut recorder.node, now, invites.feed, "live", 1);
            });
        }
        network.run_for(PHASE_DURATION);
        for change in [PostChange::Edit { text: "edited".into() }, PostChange::Delete, PostChange::Restore] {
            if matches!(change, PostChange::Delete) {
                disks = disks.map(|disk| Arc::new(disk.copy_contents()));
            }
            let target = network.call_node(devices[0].0, |Recorder { node, .. }: &mut Recorder<DeviceNode>, _, _| {
                node.list_posts(invites.feed, PageCursor::After(None), 1).unwrap().posts[0].id
            });
            if matches!(change, PostChange::Restore) {
                network.call_node(devices[0].0, |Recorder { node, .. }: &mut Recorder<DeviceNode>, _, _| {
                    node.prepare_change(invites.feed, target, &change, None).unwrap();
                });
                network.run_for(PHASE_DURATION / 4);
            }
            network.call_node(devices[0].0, |Recorder { node, .. }: &mut Recorder<DeviceNode>, now, _| {
                node.change_post(now, invites.feed, target, change, None).unwrap();
            });
            network.run_for(PHASE_DURATION / 4);
        }
        let take_recordings =
            |hosts: &[(HostId, Rc<RefCell<Recording>>)]| hosts.iter().map(|host| host.1.take()).collect();
        Self {
            invites,
            relay_recordings: take_recordings(&relays),
            device_recordings: take_recordings(&devices),
            disks,
        }
    }

    /// Returns the posts of each tangle of the owner.
    pub fn list_logs(&self) -> Vec<(TangleId, Vec<Post>)> {
        let mut store = open_store(Arc::new(self.disks[0].copy_contents()));
        let tangles: Vec<TangleId> = store.list_tangles().into_iter().collect();
        tangles
            .into_iter()
            .map(|tangle| (tangle, store.read_posts_with_slices(&tangle, 0..u32::MAX, usize::MAX).unwrap()))
            .collect()
    }
}
