//! Direct syncs and live peers.

use std::time::Duration;

use tangle_core::{KeyLevel, Role, SecretKey, TangleId};
use tangle_device::DeviceNode;
use tangle_sync::limits::STALL_TIMEOUT;
use tangle_sync::{
    ChannelId, ChannelMessage, ConnectionId, ControlMessage, Event, Frame, Io, Node, Open, Time, send_channel_message,
    send_control_message,
};
use tangle_virtual::HostId;

use crate::support::{TIMEOUT, World, get_address, open_store};

pub fn announce_to_each_other(world: &mut World, hosts: &[HostId]) {
    for &host in hosts {
        for &other in hosts.iter().filter(|other| **other != host) {
            world.network.deliver_event(host, Event::Discovered { address: get_address(other) });
        }
    }
}

#[test]
fn one_sync_in_either_direction_brings_feeds_that_only_the_feed_list_names() {
    let mut world = World::start();
    let (phone, _) = world.add_person_with(None);
    let laptop = world.link_device(phone);
    for (opener, acceptor) in [(phone, laptop), (laptop, phone)] {
        let feed = world.create_feed(phone);
        world.publish(phone, feed, 3).unwrap();
        world.sync_directly(opener, acceptor).unwrap();
        assert_eq!(world.get_node(laptop).get_feed(feed).unwrap().post_count, 3);
    }
    let report = world.sync_directly(phone, laptop).unwrap();
    assert_eq!((report.posts_sent, report.posts_received, report.round_trips), (0, 0, 1));
}

#[test]
fn discovered_devices_stay_live_through_new_feeds_and_a_partition() {
    let mut world = World::start();
    let [admin, member, outsider] = [(); 3].map(|()| world.add_person_with(None).0);
    announce_to_each_other(&mut world, &[admin, member, outsider]);
    world.network.run_for(TIMEOUT);
    let identity = world.get_node(admin).get_identity();
    assert!(!world.get_node(member).get_store().contains_tangle(&identity), "strangers exchange no identity");

    let feed = world.create_feed(admin);
    world.add_member(admin, feed, member, Role::Writer);
    world.call(outsider, |node, now| node.follow_feed(now, feed)).unwrap();
    world.publish(admin, feed, 1).unwrap();
    world.wait_for_post_count(member, feed, 1);
    world.network.partition_hosts(&[member]);
    world.publish(member, feed, 1).unwrap();
    world.network.run_for(Duration::from_secs(120));
    world.network.heal_links();
    world.wait_for_post_count(admin, feed, 2);
    world.network.run_for(TIMEOUT);
    assert_eq!(world.get_status(admin).local_peer_count, 2);
    assert_eq!(world.get_node(outsider).get_feed(feed).unwrap().post_count, 0);
}

/// Returns every `Peer` message to its sender, and keeps what it receives.
#[derive(Default)]
struct Reflector {
    frames: Vec<Frame>,
}

impl Node for Reflector {
    fn handle_event(&mut self, _: Time, event: Event, io: &mut dyn Io) {
        if let Event::Frame { connection, frame } = event {
            let frame = Frame::decode(connection, &frame).unwrap();
            if let Frame::Control(message @ ControlMessage::Peer(_)) = &frame {
                send_control_message(io, connection, message);
            }
            self.frames.push(frame);
        }
    }

    fn flush(&mut self, _: Time, _: &mut dyn Io) {}

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

#[test]
fn a_stranger_that_reflects_the_tags_gets_nothing_but_the_tags() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    let stranger = world.network.add_host("stranger:1");
    world.network.start_node(stranger, SecretKey::from_bytes([77; 32]).public_key(), Reflector::default());
    world.network.deliver_event(phone, Event::Discovered { address: "stranger:1".into() });
    world.network.run_for(Duration::from_secs(2));
    let frames = &world.network.get_node::<Reflector>(stranger).frames;
    let [Frame::Control(ControlMessage::Peer(tags))] = &frames[..] else { panic!("{frames:?}") };
    assert!(!tags.windows(8).any(|window| feed.as_bytes().starts_with(window)));
}

#[test]
fn a_revoked_device_delivers_its_posts_and_gets_only_its_revocation() {
    let mut world = World::start();
    let (phone, _) = world.add_person_with(None);
    let (laptop, feed) = (world.link_device(phone), world.create_feed(phone));
    world.sync_directly(laptop, phone).unwrap();
    let key = world.get_node(laptop).get_key();
    world.call(phone, |node, now| node.revoke_keys(now, &[key])).unwrap();
    world.publish(phone, feed, 5).unwrap();
    world.publish(laptop, feed, 2).unwrap();
    world.sync_directly(laptop, phone).unwrap();
    assert!(world.get_status(laptop).is_revoked);
    assert_eq!([phone, laptop].map(|host| world.get_node(host).get_feed(feed).unwrap().post_count), [7, 2]);
}

/// A device whose `Open`s claim the largest possible log, and which sends nothing else on its channels.
struct LyingDevice(DeviceNode);

struct LyingIo<'a>(&'a mut dyn Io);

impl Io for LyingIo<'_> {
    fn send(&mut self, connection: ConnectionId, parts: &[&[u8]]) {
        let Ok(Frame::Channel { channel, body }) = Frame::decode(connection, &parts.concat().into()) else {
            return self.0.send(connection, parts);
        };
        if let Ok(ChannelMessage::Open(open)) = ChannelMessage::decode(&body) {
            let message = ChannelMessage::Open(Open { count: u32::MAX, digest: [1; 8], ..open });
            send_channel_message(self.0, ChannelId { is_opener: true, ..channel }, &message);
        }
    }
    fn connect(&mut self, address: &str, expected_key: Option<tangle_core::PublicKey>) -> ConnectionId {
        self.0.connect(address, expected_key)
    }
    fn get_queued_bytes(&self, connection: ConnectionId) -> usize {
        self.0.get_queued_bytes(connection)
    }
    fn set_keepalive(&mut self, connection: ConnectionId, keepalive: tangle_sync::Keepalive) {
        self.0.set_keepalive(connection, keepalive);
    }
    fn close(&mut self, connection: ConnectionId) {
        self.0.close(connection);
    }
    fn spawn_job(&mut self, job: tangle_store::Job) {
        self.0.spawn_job(job);
    }
}

impl Node for LyingDevice {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        if !matches!(&event, Event::Frame { connection, frame } if matches!(Frame::decode(*connection, frame), Ok(Frame::Channel { .. })))
        {
            self.0.handle_event(now, event, &mut LyingIo(io));
        }
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        // Its clock stands still, so that only the honest end can time out.
        self.0.flush(Time { monotonic: Duration::ZERO, ..now }, &mut LyingIo(io));
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

#[test]
fn a_peer_that_lies_about_its_log_and_never_finishes_is_dropped_while_honest_peers_converge() {
    let mut world = World::start();
    let (phone, _) = world.add_person_with(None);
    let (laptop, feed) = (world.link_device(phone), world.create_feed(phone));
    world.publish(phone, feed, 100).unwrap();
    let (key, now) = (SecretKey::from_bytes([78; 32]), world.network.get_time(phone));
    let grant = world.call(phone, |node, now| node.provision_device(now, &key, KeyLevel::Standard)).unwrap();
    let ticket = world.get_status(phone).peer_ticket.unwrap();
    let mut node =
        DeviceNode::create_paired(now, open_store(&Default::default()), key.clone(), grant, Default::default())
            .unwrap();
    let id = node.start_sync(&ticket).unwrap();
    world.sync_directly(laptop, phone).unwrap();
    let liar = world.network.add_host("liar:1");
    world.network.start_node(liar, key.public_key(), LyingDevice(node));
    world.publish(phone, feed, 100).unwrap();
    world.network.run_for(Duration::from_secs(1));
    world.sync_directly(laptop, phone).unwrap();
    assert_eq!(world.get_node(laptop).get_feed(feed).unwrap().post_count, 200);
    world.network.run_for(2 * STALL_TIMEOUT);
    let error = world.network.get_node::<LyingDevice>(liar).0.take_sync_result(id).unwrap().unwrap_err();
    assert!(error.to_string().contains("the peer refused: the channel made no progress"), "{error}");
}

// identity log:  root ─ add(stolen) ─ add(kept) ┬ revoke(stolen) ◀── key_notice in the feed
//                                               └ add(new), signed by the stolen key
#[test]
fn a_key_that_a_revoked_key_adds_cannot_read_from_a_peer_that_has_only_the_key_notice() {
    let mut world = World::start();
    let [owner, reader, stolen] = [(); 3].map(|()| world.add_person_with(None).0);
    let feed = world.create_feed(owner);
    world.add_member(owner, feed, reader, Role::Reader);
    world.add_member(owner, feed, stolen, Role::Writer);
    world.sync_directly(stolen, owner).unwrap();
    let kept = world.link_device_with(stolen, KeyLevel::Manage);
    world.sync_directly(kept, stolen).unwrap();

    let stolen_key = world.get_node(stolen).get_key();
    world.call(kept, |node, now| node.revoke_keys(now, &[stolen_key])).unwrap();
    world.call(kept, |node, now| node.post_key_notices(now)).unwrap();
    world.sync_directly(kept, owner).unwrap();
    world.publish(owner, feed, 5).unwrap();
    world.sync_directly(reader, owner).unwrap();
    world.restart_device(reader, true);

    let added = world.link_device(stolen);
    world.sync_directly(added, stolen).unwrap();
    world.sync_directly(added, reader).unwrap();
    world.sync_directly(kept, reader).unwrap();
    let post_counts = [reader, kept, added].map(|host| world.get_node(host).get_feed(feed).unwrap().post_count);
    assert_eq!(post_counts, [5, 5, 0]);
}

// The same history, but the revoking device never connects: a member carries its key notice to the relays.
#[test]
fn a_key_that_a_revoked_key_adds_cannot_read_from_relays_that_got_only_the_key_notice() {
    let mut world = World::start();
    let [owner, stolen] = [(); 2].map(|()| world.add_person());
    let feed = world.create_feed(owner);
    world.add_member(owner, feed, stolen, Role::Writer);
    let kept = world.link_device_with(stolen, KeyLevel::Manage);
    for host in [owner, stolen, kept] {
        world.wait_until_settled(host);
    }
    world.set_online(kept, false);

    let stolen_key = world.get_node(stolen).get_key();
    world.call(kept, |node, now| node.revoke_keys(now, &[stolen_key])).unwrap();
    world.call(kept, |node, now| node.post_key_notices(now)).unwrap();
    world.set_online(stolen, false);
    world.sync_directly(kept, owner).unwrap();
    world.publish(owner, feed, 5).unwrap();
    world.wait_until_settled(owner);

    let added = world.link_device(stolen);
    world.set_online(added, false);
    world.sync_directly(added, stolen).unwrap();
    world.set_online(added, true);
    world.wait_until(added, |node| node.get_feed(feed).unwrap().post_count > 0 || node.is_current());
    assert_eq!(world.get_node(added).get_feed(feed).unwrap().post_count, 0);
}

/// ```text
/// root ─┬─ original             both by one key
///       └─ copy ── copy ── …
/// ```
/// The reconciliation of a forked key may send a post that the peer has, and does so again while the peer sends nothing.
#[test]
fn a_sync_ends_although_every_round_repeats_a_post_of_a_withheld_feed() {
    let mut world = World::start();
    let (phone, _) = world.add_person_with(None);
    let (feed, key) = (world.create_feed(phone), SecretKey::from_bytes([78; 32]));
    let grant = world.call(phone, |node, now| node.provision_device(now, &key, KeyLevel::Standard)).unwrap();
    let [original, copy] = [grant.clone(), grant].map(|grant| {
        world.add_device(key.clone(), |now, store, options| {
            DeviceNode::create_paired(now, store, key.clone(), grant, options).unwrap()
        })
    });
    for host in [original, copy] {
        world.sync_directly(host, phone).unwrap();
    }
    world.publish(copy, feed, 5).unwrap();
    world.sync_directly(copy, phone).unwrap();
    world.publish(original, feed, 1).unwrap();
    world.call(phone, |node, now| node.revoke_keys(now, &[key.public_key()])).unwrap();
    world.sync_directly(original, phone).unwrap();
    assert_eq!(world.get_node(phone).get_feed(feed).unwrap().post_count, 6);
}

/// Returns `N` offline writers of one feed, all of whose posts are saved.
pub fn start_offline_members<const N: usize>(world: &mut World) -> ([HostId; N], TangleId) {
    let hosts = [(); N].map(|()| world.add_person());
    let feed = world.create_feed(hosts[0]);
    hosts[1..].iter().for_each(|&member| world.add_member(hosts[0], feed, member, Role::Writer));
    world.network.run_for(TIMEOUT);
    hosts.iter().for_each(|&host| world.set_online(host, false));
    (hosts, feed)
}
