//! The HTTP endpoints for monitoring: `/metrics` in the Prometheus text format, `/healthz` and `/readyz`.

use std::fmt::Write;
use std::net::SocketAddr;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use rustix::time::{ClockId, clock_gettime};
use tangle_net::{LoopCounter, NodeHandle, TrafficCounters};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::{RelayNode, RelayStatus};

/// An event loop that does not answer within this time is unhealthy.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

type Handle = NodeHandle<RelayNode>;
type Failure = (StatusCode, String);

pub(super) async fn start_server(address: &str, handle: Handle) -> std::io::Result<(SocketAddr, JoinHandle<()>)> {
    let listener = tokio::net::TcpListener::bind(address).await?;
    let router = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(get_health))
        .route("/readyz", get(get_readiness))
        .with_state(handle);
    let address = listener.local_addr()?;
    let task = tokio::spawn(async {
        if let Err(error) = axum::serve(listener, router).await {
            tracing::error!(%error, "the metrics server failed");
        }
    });
    Ok((address, task))
}

async fn call_node<T: Send + 'static>(handle: &Handle, call: fn(&mut RelayNode) -> T) -> Result<T, Failure> {
    let (sender, receiver) = oneshot::channel();
    // A stopped node drops the sender.
    let _ = handle.submit(move |node, _, _| {
        if !sender.is_closed() {
            drop(sender.send(call(node)));
        }
    });
    let result = tokio::time::timeout(CALL_TIMEOUT, receiver).await.ok().and_then(Result::ok);
    result.ok_or_else(|| (StatusCode::SERVICE_UNAVAILABLE, "the event loop does not respond\n".to_owned()))
}

async fn get_health(State(handle): State<Handle>) -> Result<&'static str, Failure> {
    call_node(&handle, |_| "ok\n").await
}

async fn get_readiness(State(handle): State<Handle>) -> Result<&'static str, Failure> {
    match call_node(&handle, |node| node.find_problem()).await? {
        None => Ok("ready\n"),
        Some(problem) => Err((StatusCode::SERVICE_UNAVAILABLE, format!("{problem}\n"))),
    }
}

async fn get_metrics(State(handle): State<Handle>) -> Result<impl IntoResponse, Failure> {
    let (status, times) = call_node(&handle, |node| (node.get_status(), ThreadTimes::read())).await?;
    let text = format_metrics(&status, handle.get_counters(), &times);
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], text))
}

/// The kernel's account of the calling thread.
struct ThreadTimes {
    cpu_time: Duration,
    /// The time for which the thread has waited for a core, or zero if the kernel does not report it.
    run_queue_time: Duration,
    process_cpu_time: Duration,
}

impl ThreadTimes {
    fn read() -> Self {
        let read_clock = |clock| clock_gettime(clock).try_into().unwrap_or_default();
        let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        let run_queue_ns = statistics.split(' ').nth(1).and_then(|field| field.parse().ok());
        Self {
            cpu_time: read_clock(ClockId::ThreadCPUTime),
            run_queue_time: Duration::from_nanos(run_queue_ns.unwrap_or(0)),
            process_cpu_time: read_clock(ClockId::ProcessCPUTime),
        }
    }
}

fn format_metrics(status: &RelayStatus, traffic: &TrafficCounters, times: &ThreadTimes) -> String {
    let get_count = |counter| traffic.get_loop_counter(counter);
    let get_microseconds = |counter| get_count(counter) / 1000;
    let fleet = status.fleet.clone().unwrap_or_default();
    let counters = &status.counters;
    #[rustfmt::skip]
    let metrics = [
        ("ready", "1 if /readyz succeeds", u64::from(status.problem.is_none())),
        ("undialable", "1 if the other relays cannot dial this one", u64::from(status.is_undialable)),
        ("roster_version", "Version of the roster in use", status.roster_version),
        ("roster_forked", "1 if the relay knows a roster that neither precedes nor follows its own", u64::from(status.has_forked_roster)),
        ("roster_relays", "Relays in the roster", status.roster_relay_count),
        ("linked_relays", "Reachable relays, including this one", status.connected_relay_count),
        ("fleet_log_started", "1 once the relay has joined a fleet log", u64::from(fleet.generation.is_some())),
        ("fleet_log_view", "Last view of the fleet log", fleet.view),
        ("fleet_log_has_leader", "1 if the relay reaches a leader of the fleet log", u64::from(fleet.leader.is_some())),
        ("fleet_log_included", "1 if the view includes this relay's store", u64::from(fleet.is_included)),
        ("fleet_log_gaps", "Periods of which feeds wait for one of two relays that were lost together", fleet.gap_count),
        ("connections", "Connected devices", status.connection_count),
        ("sharded_connections", "Connected devices that other threads than the main one serve", status.sharded_connection_count),
        ("subscriptions", "Device channels that the gateway proxies", status.subscription_count),
        ("channels", "Device and replica channels that the home runs", status.channel_count),
        ("tangles", "Stored feeds and identity logs", status.tangle_count),
        ("under_replicated_tangles", "Stored tangles with fewer than three confirmed, reachable copies", status.under_replicated_count),
        ("unreachable_tangles_possible", "1 if the unreachable relays can hold all copies of a tangle, which no count includes", u64::from(status.may_have_unreachable_tangles)),
        ("disk_complete", "0 while a new, restored or damaged disk may lack posts that it had saved", u64::from(status.is_store_complete)),
        ("pending_repair_tangles", "Tangles that this relay has yet to fetch", status.pending_repair_count),
        ("pending_repair_posts", "The least number of posts that those lack", status.pending_repair_post_count),
        ("slow", "1 while this relay's network, CPU or disk is slow", u64::from(status.slow_resource.is_some())),
        ("commit_delay_milliseconds", "Time for which the oldest write has awaited its commit", status.commit_delay_ms),
        ("reached_limits", "Limits of the configuration at which the relay refuses all devices", status.reached_limits.len() as u64),
        ("duplicate_relays", "Processes that dial in with the key of a connected relay", status.duplicates.len() as u64),
        ("substitute_tangles", "Stored tangles of which this relay is not a home", status.substitute_count),
        ("loaded_tangles", "Tangles whose graph is in memory", status.loaded_graph_count),
        ("graph_memory_bytes", "Memory of the loaded graphs", status.graph_memory_bytes),
        ("send_queue_bytes", "Bytes queued for devices", status.send_queue_bytes),
        ("held_bytes", "Posts that wait for ancestors", status.held_bytes),
        ("mailbox_bytes", "Stored invite messages, as they count against the limit", status.mailbox_bytes),
        ("disk_bytes", "Size of the store", status.disk_bytes),
        ("disk_free_bytes", "Free space of the file system of the data directory", status.host.as_ref().and_then(|host| host.free_bytes).unwrap_or(0)),
        ("operator_decisions", "Records of the operator's blocks and vouches, with the withdrawn ones", status.policy.decision_count),
        ("sponsored_identities", "Identities of the network that have a sponsor", status.policy.sponsored_count),
        ("stranger_bytes", "Uploads of identities that nobody has vouched for", status.policy.stranger_bytes),
        ("stranger_limit_bytes", "The limit all_strangers_storage_bytes", status.policy.max_stranger_bytes),
        ("clock_error_milliseconds", "Distance of this relay's clock from the median of the relays' clocks", status.clock_offset_ms.map_or(0, i64::unsigned_abs)),
        ("stranger_refusals_total", "Uploads refused because nobody has vouched for their identity", status.policy.stranger_refusal_count),
        ("sponsor_refusals_total", "Uploads of vouched identities refused at sponsor_storage_bytes", status.policy.sponsor_refusal_count),
        ("sessions_total", "Device connections", counters.session_count),
        ("deliveries_total", "Live frames copied to devices", counters.delivery_count),
        ("receipts_total", "Signed receipts", counters.receipt_count),
        ("refusals_total", "Requests refused at a limit", counters.refusal_count + traffic.get_refused_count()),
        ("quic_starts_total", "Connections that started on the UDP port", traffic.get_quic_start_count()),
        ("slow_consumers_total", "Channels and connections closed for a full send queue", counters.slow_consumer_count),
        ("shed_sessions_total", "Devices sent to other relays because this one was slow", counters.shed_session_count),
        ("lost_links_total", "Connections to other relays that ended", counters.lost_link_count),
        ("repairs_total", "Background fetches of a tangle", counters.repair_count),
        ("handoffs_total", "Copies dropped after three other relays confirmed them", counters.handoff_count),
        ("rollbacks_total", "Times that another relay showed this disk to be rolled back", counters.rollback_count),
        ("committed_posts_total", "Posts written to disk", status.committed_post_count),
        ("commits_total", "Group commits", status.commit_count),
        ("write_failures_total", "Failed commits", status.write_failure_count),
        ("damaged_records_total", "Damaged records found", status.damage_count),
        ("writes_total", "Writes to sockets", traffic.get_write_count()),
        ("held_writes_total", "Writes that were held for coalescing", traffic.get_held_write_count()),
        ("late_writes_total", "Writes that were held for over 5 ms", traffic.get_late_write_count()),
        ("write_hold_microseconds_total", "Time for which writes were held", traffic.get_hold_time().as_micros() as u64),
        ("sent_bytes_total", "Bytes written to sockets", traffic.get_bytes_sent()),
        ("received_bytes_total", "Bytes read from sockets", traffic.get_bytes_received()),
        ("loop_wait_microseconds_total", "Time for which the main event loop waited for work", get_microseconds(LoopCounter::WaitTime)),
        ("loop_input_microseconds_total", "Its time for reading and handling frames", get_microseconds(LoopCounter::InputTime)),
        ("loop_result_microseconds_total", "Its time for the results of jobs, and for these metrics", get_microseconds(LoopCounter::ResultTime)),
        ("loop_flush_microseconds_total", "Its time for timers, fan-out and background work", get_microseconds(LoopCounter::FlushTime)),
        ("loop_write_microseconds_total", "Its time for encrypting and writing", get_microseconds(LoopCounter::WriteTime)),
        ("shard_microseconds_total", "Time for which the shards worked", get_microseconds(LoopCounter::ShardTime)),
        ("compute_job_microseconds_total", "Time of verification and decoding on other threads", get_microseconds(LoopCounter::ComputeJobTime)),
        ("read_job_microseconds_total", "Time of disk reads on other threads", get_microseconds(LoopCounter::ReadJobTime)),
        ("commit_job_microseconds_total", "Time of commits on the disk thread", get_microseconds(LoopCounter::DiskJobTime)),
        ("maintenance_job_microseconds_total", "Time of merges and scrubbing on their thread", get_microseconds(LoopCounter::MaintenanceJobTime)),
        ("loop_cpu_microseconds_total", "CPU time of the main event loop", times.cpu_time.as_micros() as u64),
        ("loop_run_queue_microseconds_total", "Time for which the main event loop waited for a core", times.run_queue_time.as_micros() as u64),
        ("process_cpu_microseconds_total", "CPU time of all threads", times.process_cpu_time.as_micros() as u64),
        ("loop_iterations_total", "Iterations of all event loops", get_count(LoopCounter::Iterations)),
        ("loop_long_iterations_total", "Iterations of the main event loop that took over 100 ms", get_count(LoopCounter::LongIterations)),
        ("link_frames_sent_total", "Frames sent to other relays", get_count(LoopCounter::LinkFramesSent)),
        ("link_frames_received_total", "Frames received from other relays", get_count(LoopCounter::LinkFramesReceived)),
        ("link_writes_total", "Writes to other relays", get_count(LoopCounter::LinkWrites)),
        ("link_reads_total", "Reads from other relays", get_count(LoopCounter::LinkReads)),
        ("device_frames_sent_total", "Frames sent to devices", get_count(LoopCounter::DeviceFramesSent)),
        ("device_frames_received_total", "Frames received from devices", get_count(LoopCounter::DeviceFramesReceived)),
        ("device_writes_total", "TCP writes to devices", get_count(LoopCounter::DeviceWrites)),
        ("device_reads_total", "TCP reads from devices", get_count(LoopCounter::DeviceReads)),
        ("heartbeats_sent_total", "Heartbeats sent to devices and other relays", get_count(LoopCounter::HeartbeatsSent)),
        ("datagram_reads_total", "Reads from the UDP socket", get_count(LoopCounter::DatagramReads)),
    ];
    let mut text = String::new();
    for (name, help, value) in metrics {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let name = format!("tangle_relay_{name}");
        let _ = writeln!(text, "# HELP {name} {help}.\n# TYPE {name} {kind}\n{name} {value}");
    }
    text
}
