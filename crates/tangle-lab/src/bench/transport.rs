//! The transport alone, on loopback: handshakes, idle connections, round trips and small frames.

use std::time::{Duration, Instant};

use anyhow::ensure;
use serde::Serialize;
use tangle_core::SecretKey;
use tangle_net::{NodeHandle, RunningNode, Transport, TransportOptions, get_time};
use tangle_sync::{ConnectionId, Event, Io, Node, Time};

use crate::output::Output;
use crate::process_usage::{get_thread_cpu_time, read_process_usage};
use crate::statistics::LatencySummary;

const FRAME_BYTES: usize = 300;
const CONNECT_BATCH_COUNT: usize = 100;
const PHASE_DURATION: Duration = Duration::from_secs(3);
const IDLE_DURATION: Duration = Duration::from_secs(12);
const WAIT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// Determines the keys.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Both ends are in this process, so each connection takes two file descriptors.
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u32).range(200..))]
    connections: u32,
    /// Connects as a returning device does: with early data, on QUIC and then on TCP.
    #[arg(long)]
    early: bool,
}

#[derive(Serialize)]
struct Report {
    connection_count: usize,
    server_handshakes_per_cpu_s: f64,
    /// The mean of the client's and the server's end, without kernel memory.
    idle_bytes_per_connection: u64,
    idle_server_cpu_percent: f64,
    streams: Vec<StreamReport>,
}

#[derive(Serialize)]
struct StreamReport {
    connection_count: usize,
    frames_per_s: usize,
    frames_per_write: f64,
    frames_per_cpu_s: f64,
    /// From the frame's submission to the server's loop until the client's node has it.
    latency: LatencySummary,
}

/// Each frame starts with the time at which it was submitted.
struct TimingNode {
    connections: Vec<ConnectionId>,
    latencies_ms: Vec<f64>,
    closed_count: usize,
}

impl Node for TimingNode {
    fn handle_event(&mut self, now: Time, event: Event, _io: &mut dyn Io) {
        match event {
            Event::Connected { connection, .. } => self.connections.push(connection),
            Event::Frame { frame, .. } => {
                let submit_time_s = frame.first_chunk().map_or(f64::NAN, |bytes| f64::from_le_bytes(*bytes));
                self.latencies_ms.push((now.monotonic.as_secs_f64() - submit_time_s) * 1000.0);
            }
            Event::Closed { .. } => self.closed_count += 1,
            _ => {}
        }
    }

    fn flush(&mut self, _now: Time, _io: &mut dyn Io) {}

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

type Handle = NodeHandle<TimingNode>;

fn derive_key(seed: u64, role: &str) -> SecretKey {
    SecretKey::from_bytes(blake3::derive_key(role, &seed.to_le_bytes()))
}

fn start_node(seed: u64, role: &str) -> anyhow::Result<RunningNode<TimingNode>> {
    let secret_key = derive_key(seed, role);
    let options = TransportOptions {
        listen_address: Some("127.0.0.1:0".into()),
        accepts_quic: true,
        ..TransportOptions::new(secret_key)
    };
    let node = TimingNode { connections: Vec::new(), latencies_ms: Vec::new(), closed_count: 0 };
    Ok(Transport::bind(options)?.start(node)?)
}

fn get_loop_cpu_s(handle: &Handle) -> anyhow::Result<f64> {
    Ok(handle.call(|_, _, _| get_thread_cpu_time().as_secs_f64())?)
}

fn wait_until_count(handle: &Handle, expected: usize, get_count: fn(&TimingNode) -> usize) -> anyhow::Result<()> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        let (count, closed_count) = handle.call(move |node, _, _| (get_count(node), node.closed_count))?;
        ensure!(closed_count == 0, "{closed_count} connections ended");
        ensure!(count <= expected && Instant::now() < deadline, "counted {count}; expected {expected}");
        if count == expected {
            return Ok(());
        }
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Every millisecond, sends `frames_per_ms` frames in round-robin order over `connection_count` connections.
fn measure_stream(
    server: &Handle,
    client: &Handle,
    connection_count: usize,
    frames_per_ms: usize,
) -> anyhow::Result<StreamReport> {
    let (start_cpu_s, start_write_count) = (get_loop_cpu_s(server)?, server.get_counters().get_write_count());
    let (start, tick_count) = (Instant::now(), PHASE_DURATION.as_millis() as usize);
    for tick in 0..tick_count {
        std::thread::sleep((start + Duration::from_millis(tick as u64)).saturating_duration_since(Instant::now()));
        let submit_time = get_time().monotonic.as_secs_f64().to_le_bytes();
        server.submit(move |node, _, io| {
            for index in tick * frames_per_ms..(tick + 1) * frames_per_ms {
                io.send(node.connections[index % connection_count], &[&submit_time, &[0; FRAME_BYTES - 8]]);
            }
        })?;
    }
    let frame_count = tick_count * frames_per_ms;
    wait_until_count(client, frame_count, |node| node.latencies_ms.len())?;
    let mut latencies_ms = client.call(|node, _, _| std::mem::take(&mut node.latencies_ms))?;
    Ok(StreamReport {
        connection_count,
        frames_per_s: frames_per_ms * 1000,
        frames_per_write: frame_count as f64 / (server.get_counters().get_write_count() - start_write_count) as f64,
        frames_per_cpu_s: (frame_count as f64 / (get_loop_cpu_s(server)? - start_cpu_s)).round(),
        latency: LatencySummary::from_samples(&mut latencies_ms),
    })
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let nodes = [start_node(args.seed, "server")?, start_node(args.seed, "client")?];
    let [server, client] = nodes.each_ref().map(RunningNode::get_handle);
    let address = server.get_listen_address().expect("the server listens").to_string();
    let connection_count = args.connections as usize;
    let early_key = args.early.then(|| derive_key(args.seed, "server").public_key());
    let start_rss_bytes = read_process_usage(std::process::id())?.rss_bytes;
    for first_index in (0..connection_count).step_by(CONNECT_BATCH_COUNT) {
        let (address, end_index) = (address.clone(), connection_count.min(first_index + CONNECT_BATCH_COUNT));
        let connect = move |io: &mut dyn Io| match early_key {
            Some(key) => io.connect_early(&address, key),
            None => io.connect(&address, None),
        };
        client.submit(move |_, _, io| (first_index..end_index).for_each(|_| _ = connect(io)))?;
        if args.early {
            std::thread::sleep(tangle_net::limits::UNVALIDATED_QUIC_RATE.get_refill_time(CONNECT_BATCH_COUNT as u64));
        }
        wait_until_count(&server, end_index, |node| node.connections.len())?;
    }
    let handshake_cpu_s = get_loop_cpu_s(&server)?;
    std::thread::sleep(IDLE_DURATION);
    let idle_cpu_s = get_loop_cpu_s(&server)? - handshake_cpu_s;
    let idle_bytes = read_process_usage(std::process::id())?.rss_bytes.saturating_sub(start_rss_bytes);
    let cases = [(1, 1), (connection_count, 30), (200, 200), (200, 1000)];
    let streams =
        cases.into_iter().map(|(count, frames_per_ms)| measure_stream(&server, &client, count, frames_per_ms));
    output.print_report(&Report {
        connection_count,
        server_handshakes_per_cpu_s: (connection_count as f64 / handshake_cpu_s).round(),
        idle_bytes_per_connection: idle_bytes / (2 * connection_count as u64),
        idle_server_cpu_percent: 100.0 * idle_cpu_s / IDLE_DURATION.as_secs_f64(),
        streams: streams.collect::<anyhow::Result<_>>()?,
    })
}
