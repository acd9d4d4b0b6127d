//! The virtual network keeps the contract of `Io` under each fault.

use std::time::Duration;

use tangle_core::PublicKey;
use tangle_sync::limits::SEND_QUEUE_BYTES;
use tangle_sync::{ConnectionId, Event, Io, Keepalive, Node, Time};
use tangle_virtual::{DutyCycle, HostId, Network, NetworkOptions, Stop};

const SECOND: Duration = Duration::from_secs(1);
const CLIENT: HostId = HostId(0);
const SERVER: HostId = HostId(1);
const TIMED_OUT: &str = "TimedOut";

#[derive(Default)]
struct Recorder(Vec<String>);

impl Node for Recorder {
    fn handle_event(&mut self, _: Time, event: Event, io: &mut dyn Io) {
        self.0.push(match event {
            Event::Connected { connection, .. } => {
                return io.set_keepalive(connection, Keepalive { interval: SECOND, timeout: 4 * SECOND });
            }
            Event::Frame { frame, .. } => frame[0].to_string(),
            Event::Drained { .. } => "Drained".to_owned(),
            Event::Closed { reason, .. } => format!("{reason:?}"),
            Event::Silent { .. } | Event::JobDone(_) | Event::Discovered { .. } => unreachable!(),
        });
    }

    fn flush(&mut self, _: Time, _: &mut dyn Io) {}

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

fn connect_pair(seed: u64) -> (Network, ConnectionId) {
    let mut network = Network::new(seed, NetworkOptions::default());
    for (address, key) in [("client:1", 1), ("server:1", 2)] {
        let host = network.add_host(address);
        network.start_node(host, PublicKey([key; 32]), Recorder::default());
    }
    let connection = network.call_node(CLIENT, |_: &mut Recorder, _, io| io.connect("server:1", None));
    network.run_for(60 * SECOND);
    (network, connection)
}

fn send_frames(network: &mut Network, connection: ConnectionId, length: usize) {
    network.call_node(CLIENT, |_: &mut Recorder, _, io| {
        (1..=3).for_each(|number| io.send(connection, &[&vec![number; length]]))
    });
}

fn take_events(network: &mut Network, host: HostId, duration: Duration) -> Vec<String> {
    network.run_for(duration);
    std::mem::take(&mut network.get_node::<Recorder>(host).0)
}

#[test]
fn frames_arrive_in_order_and_the_seed_decides_the_trace() {
    let run_seed = |seed| {
        let (mut network, connection) = connect_pair(seed);
        send_frames(&mut network, connection, SEND_QUEUE_BYTES);
        assert_eq!(take_events(&mut network, SERVER, SECOND), ["1", "2", "3"]);
        assert_eq!(take_events(&mut network, CLIENT, SECOND), ["Drained"]);
        network.get_trace_digest()
    };
    assert_eq!(run_seed(1), run_seed(1));
    assert_ne!(run_seed(1), run_seed(2));
}

#[test]
fn short_cut_delays_frames_and_long_cut_times_out() {
    let (mut network, connection) = connect_pair(1);
    network.cut_links([(CLIENT, SERVER)]);
    send_frames(&mut network, connection, 1);
    assert!(take_events(&mut network, SERVER, SECOND).is_empty());
    network.heal_links();
    assert_eq!(take_events(&mut network, SERVER, 2 * SECOND), ["1", "2", "3"]);

    network.cut_links([(CLIENT, SERVER)]);
    assert_eq!(take_events(&mut network, SERVER, 5 * SECOND), [TIMED_OUT]);
    assert_eq!(take_events(&mut network, CLIENT, SECOND), ["ClosedByPeer"]);
}

#[test]
fn kill_resets_connections_while_power_loss_and_pause_are_silent() {
    let (mut network, _) = connect_pair(1);
    network.stop_node(SERVER, Stop::Kill);
    assert_eq!(take_events(&mut network, CLIENT, SECOND), ["ClosedByPeer"]);

    let faults: [fn(&mut Network); 2] =
        [|network| drop(network.stop_node(SERVER, Stop::PowerLoss)), |network| network.set_paused(SERVER, true)];
    for inject_fault in faults {
        let (mut network, _) = connect_pair(1);
        inject_fault(&mut network);
        assert!(take_events(&mut network, CLIENT, 2 * SECOND).is_empty());
        assert_eq!(take_events(&mut network, CLIENT, 3 * SECOND), [TIMED_OUT]);
    }
}

#[test]
fn bandwidth_limit_spaces_frames() {
    let (mut network, connection) = connect_pair(1);
    network.set_bandwidth(SERVER, 1000);
    send_frames(&mut network, connection, 900);
    for expected in ["1", "2", "3"] {
        assert_eq!(take_events(&mut network, SERVER, SECOND), [expected]);
    }
}

#[test]
fn packet_loss_delays_frames_and_keeps_their_order() {
    let (mut network, connection) = connect_pair(1);
    network.set_packet_loss(CLIENT, 0.3);
    send_frames(&mut network, connection, 30_000);
    assert!(take_events(&mut network, SERVER, SECOND / 5).is_empty());
    assert_eq!(take_events(&mut network, SERVER, 600 * SECOND), ["1", "2", "3"]);
}

#[test]
fn starved_node_receives_frames_in_its_next_period() {
    let (mut network, connection) = connect_pair(1);
    network.set_duty_cycle(SERVER, Some(DutyCycle { run_time: SECOND / 1000, period: 2 * SECOND }));
    send_frames(&mut network, connection, 1);
    assert!(take_events(&mut network, SERVER, SECOND).is_empty());
    assert_eq!(take_events(&mut network, SERVER, SECOND), ["1", "2", "3"]);
}
