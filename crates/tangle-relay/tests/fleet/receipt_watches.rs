//! The relays' work for a receipt does not grow with the time that the save takes.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::{Header, KeyProof, PostId, sign_post};
use tangle_relay::RelayNode;
use tangle_relay::limits::MAX_SESSION_SAVES;
use tangle_sync::limits::MAX_RECEIPT_REQUEST_IDS;
use tangle_sync::{ControlMessage, Event, Frame, Hello, Io, Node, Time, send_control_message};
use tangle_virtual::HostId;

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet, create_key, create_posts};

/// The index of `RelayMessage::Request`, which `fixtures/relay-messages.txt` pins.
const REQUEST_INDEX: u8 = 6;

/// A relay that records the requests of the other gateways.
struct RecordingRelay {
    node: RelayNode,
    requests: Vec<Bytes>,
}

impl Node for RecordingRelay {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        if let Event::Frame { connection, frame } = &event
            && let Ok(Frame::Relay(payload)) = Frame::decode(*connection, frame)
            && payload[0] == REQUEST_INDEX
        {
            self.requests.push(payload);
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

/// Starts three relays, of which relay 1 records requests, and an author who reaches only relay 0.
fn start_fleet() -> (Fleet, HostId, tangle_core::TangleId) {
    let mut fleet = Fleet::start(3);
    fleet.kill_relay(1);
    fleet.start_wrapped_relay(1, |node| RecordingRelay { node, requests: Vec::new() });
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    let author = fleet.start_device();
    fleet.network.cut_links(fleet.hosts[1..].iter().map(|&relay| (author, relay)));
    let feed = fleet.call_device(author, |node, now| node.create_feed(now, "feed", true)).unwrap();
    fleet.wait_until_saved(author);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    (fleet, author, feed)
}

fn count_requests(fleet: &mut Fleet, post: PostId) -> usize {
    let relay: &mut RecordingRelay = fleet.network.get_node(fleet.hosts[1]);
    relay.requests.iter().filter(|request| request.windows(32).any(|bytes| bytes == post.0)).count()
}

/// Saves 512 KiB while relays 1 and 2 have `bytes_per_second`. Returns the duration, the requests that relay 1 has got for
/// the last post, and the signatures of relay 0.
fn measure_save(bytes_per_second: u64) -> (Duration, usize, u64) {
    let (mut fleet, author, feed) = start_fleet();
    fleet.hosts[1..].iter().for_each(|&host| fleet.network.set_bandwidth(host, bytes_per_second));
    let (start_time, initial_count) = (fleet.network.get_elapsed(), fleet.get_status(0).counters.receipt_count);
    let posts = [(); 16].map(|()| fleet.publish_post(author, feed, 32 << 10));
    while fleet.get_device(author).get_unsaved_count() > 0 {
        assert!(fleet.network.get_elapsed() < start_time + Duration::from_secs(60), "the posts are unsaved");
        fleet.network.run_for(Duration::from_millis(50));
    }
    let signature_count = fleet.get_status(0).counters.receipt_count - initial_count;
    (fleet.network.get_elapsed() - start_time, count_requests(&mut fleet, posts[15]), signature_count)
}

#[test]
fn a_delayed_save_sends_no_further_request_to_a_home() {
    let (prompt_duration, prompt_request_count, prompt_signature_count) = measure_save(100_000_000);
    let (duration, request_count, signature_count) = measure_save(25_000);
    println!("{prompt_duration:?}: {prompt_signature_count} signatures; {duration:?}: {signature_count} signatures");
    assert!(prompt_duration < Duration::from_secs(1) && duration > Duration::from_secs(16));
    assert_eq!((prompt_request_count, request_count), (1, 1));
    // A device whose request has stalled also names its oldest unsaved post, each of them once.
    assert!(signature_count <= prompt_signature_count + 16);
}

#[test]
fn a_home_forgets_the_watch_of_a_device_that_has_left() {
    let (mut fleet, author, feed) = start_fleet();
    fleet.hosts[1..].iter().for_each(|&host| fleet.network.set_disk_delay(host, Duration::from_secs(1)));
    let initial_count = fleet.get_status(2).counters.receipt_count;
    fleet.publish_post(author, feed, 100);
    fleet.network.run_for(Duration::from_millis(300));
    fleet.set_online(author, false);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    assert_eq!(fleet.get_post_count(2, &feed), fleet.get_post_count(0, &feed));
    assert_eq!(fleet.get_status(2).counters.receipt_count, initial_count);
}

/// A device that only counts the answers to its requests for receipts.
#[derive(Default)]
struct CountingDevice {
    receipted_post_count: usize,
    refusal_count: usize,
}

impl Node for CountingDevice {
    fn handle_event(&mut self, _: Time, event: Event, _: &mut dyn Io) {
        let Event::Frame { connection, frame } = event else { return };
        match Frame::decode(connection, &frame).unwrap() {
            Frame::Control(ControlMessage::Receipt(receipt)) => self.receipted_post_count += receipt.post_ids.len(),
            Frame::Control(ControlMessage::Refused(_)) => self.refusal_count += 1,
            _ => {}
        }
    }

    fn flush(&mut self, _: Time, _: &mut dyn Io) {}

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

/// Has one session request receipts for more durable posts than it may await at once, in messages 50 ms apart. The last
/// of three relays lacks the posts. Asserts that the gateway refuses none, and passes on the other relays' receipts.
fn assert_receipts_beyond_session_limit(relay_count: usize) {
    let mut fleet = Fleet::start(relay_count);
    let (key, root) = (create_key(1, 0), create_posts(0, &[]).remove(0));
    let mut posts = vec![root.clone()];
    let template = create_posts(0, &[1]).remove(1);
    for _ in 0..MAX_SESSION_SAVES + MAX_RECEIPT_REQUEST_IDS {
        let header = Header { parents: vec![posts.last().unwrap().id()], ..template.header().clone() };
        posts.push(sign_post(header, Bytes::new(), &key).unwrap());
    }
    let holders = Vec::from_iter(0..relay_count.min(2));
    fleet.save_posts(&[0], vec![root.clone()]);
    fleet.hosts.iter().skip(2).for_each(|&host| fleet.network.set_disk_delay(host, Duration::from_secs(2)));
    holders.iter().for_each(|&index| fleet.insert_posts(index, posts.clone()));

    let host = fleet.network.add_host("device:1");
    fleet.network.start_node(host, key.public_key(), CountingDevice::default());
    let connection = fleet.network.call_node(host, |_: &mut CountingDevice, _, io| {
        let connection = io.connect("relay0:1", None);
        let key_proof = KeyProof::from_posts(&[root.clone().into_post()], &key.public_key());
        let hello = Hello::new(Some(root.id()), key_proof.as_ref(), u64::MAX, [0; 32]);
        send_control_message(io, connection, &ControlMessage::Hello(hello));
        connection
    });
    fleet.network.run_for(Duration::from_millis(300));
    for chunk in posts[1..].chunks(MAX_RECEIPT_REQUEST_IDS) {
        let request = ControlMessage::ReceiptRequest(chunk.iter().map(|post| (root.id(), post.id())).collect());
        fleet.network.call_node(host, |_: &mut CountingDevice, _, io| send_control_message(io, connection, &request));
        fleet.network.run_for(Duration::from_millis(50));
    }
    fleet.network.run_for(Duration::from_millis(300));
    let device: &mut CountingDevice = fleet.network.get_node(host);
    assert_eq!((device.refusal_count, device.receipted_post_count), (0, holders.len() * (posts.len() - 1)));
}

#[test]
fn answered_saves_of_a_single_relay_do_not_fill_the_table() {
    assert_receipts_beyond_session_limit(1);
}

#[test]
fn answered_saves_that_await_a_slow_third_home_do_not_fill_the_table() {
    assert_receipts_beyond_session_limit(3);
}
