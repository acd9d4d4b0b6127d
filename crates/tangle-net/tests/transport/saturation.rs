//! A saturated event loop must not look like a failed one, nor take its peers for failed.

use std::time::Duration;

use tangle_net::limits::MAX_PHASE_BUDGET;
use tangle_sync::{ConnectionId, DisconnectReason, Keepalive};

use crate::support::{Peer, TIMEOUT};

const EVENT_DELAY: Duration = Duration::from_millis(5);

/// Returns the connections' IDs at `client` and at `server`, whose events then take [`EVENT_DELAY`] each.
fn connect_to_slow_server(client: &Peer, server: &Peer, count: usize) -> (Vec<ConnectionId>, Vec<ConnectionId>) {
    let connections = (0..count).map(|_| client.connect_to(server)).unzip();
    server.handle.call(|node, _, _| (node.event_delay, node.max_event_count) = (EVENT_DELAY, 0)).unwrap();
    connections
}

#[test]
fn a_relay_link_is_read_before_the_devices_that_were_ready_earlier() {
    let (client, server) = (Peer::start(), Peer::start());
    let (client_ids, server_ids) = connect_to_slow_server(&client, &server, 10);
    server.run_on_loop(move |io| io.mark_relay_link(server_ids[9]));
    let pause = server.pause_loop();
    (0..10).for_each(|index| client.send_frame(client_ids[index], &[index as u8]));
    // Shutdown returns after the frames are written.
    client.running.shutdown().unwrap();
    drop(pause);
    assert_eq!(server.expect_frame()[..], [9]);
}

#[test]
fn simultaneous_timeouts_are_reported_over_several_iterations() {
    const CONNECTION_COUNT: usize = 30;
    let (client, server) = (Peer::start(), Peer::start());
    let (_, server_ids) = connect_to_slow_server(&client, &server, CONNECTION_COUNT);
    let keepalive = Keepalive { interval: TIMEOUT, timeout: Duration::from_millis(100) };
    server.run_on_loop(move |io| server_ids.into_iter().for_each(|id| io.set_keepalive(id, keepalive)));
    (0..CONNECTION_COUNT).for_each(|_| assert_eq!(server.expect_closed(), DisconnectReason::TimedOut));
    let max_event_count = server.running.shutdown().unwrap().max_event_count;
    assert!(EVENT_DELAY * max_event_count as u32 <= MAX_PHASE_BUDGET + EVENT_DELAY, "{max_event_count} events");
}

#[test]
fn a_relay_link_whose_input_waits_for_its_turn_is_not_silent() {
    let (client, server) = (Peer::start(), Peer::start());
    let (client_ids, server_ids) = connect_to_slow_server(&client, &server, 8);
    let links = server_ids.clone();
    server.run_on_loop(move |io| links.into_iter().for_each(|id| io.mark_relay_link(id)));
    let pause = server.pause_loop();
    client.run_on_loop(move |io| client_ids.iter().cycle().take(2000).for_each(|&id| io.send(id, &[&[0; 4000]])));
    client.run_on_loop(|_| ());
    let watch = move |_: &mut _, _, io: &mut dyn tangle_sync::Io| {
        server_ids.into_iter().for_each(|id| io.watch_silence(id, Duration::from_millis(200)));
    };
    server.handle.submit(watch).unwrap();
    drop(pause);
    // Each read has 16 frames, so the last link waits for 560 ms.
    (0..120).for_each(|_| drop(server.expect_frame()));
}
