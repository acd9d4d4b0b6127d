//! Syncs two logs through the real engine, and measures its frames and CPU time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tangle_core::{TangleId, VerifiedPost};
use tangle_store::{Job, MemoryDisk, Source, Store, StoreOptions};
use tangle_sync::pair::{CONNECTION, End, Pair};
use tangle_sync::{ChannelMessage, EngineEvent, Frame, OpenOptions, Salt};

use super::cases::{Case, Peers};
use crate::process_usage::measure_thread_cpu;

const INSERT_BATCH_SIZE: usize = 8192;
/// The time between an end's flights, by which it sizes its window.
const ROUND_TRIP: Duration = Duration::from_millis(40);

#[derive(Default)]
pub struct Measurement {
    pub total_bytes: usize,
    /// The frames that carry posts.
    pub post_bytes: usize,
    pub sent_post_count: usize,
    /// The opener's flights that contain an `Open` or a reconciliation message.
    pub round_trips: usize,
    /// For the opener and the acceptor.
    pub cpu_times: [CpuTime; 2],
}

#[derive(Clone, Copy, Default)]
pub struct CpuTime {
    /// Creating the `Open`, and handling it and the reconciliation messages.
    pub reconciliation: Duration,
    /// The rest of the event-loop thread: reading, encoding, decoding and authorizing the posts.
    pub engine: Duration,
    /// Signature verification and commits.
    pub jobs: Duration,
}

pub fn create_store(feed: TangleId, log: &[VerifiedPost]) -> Result<Store> {
    let mut store = Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_relay())?;
    for batch in log.chunks(INSERT_BATCH_SIZE) {
        store.insert_verified(feed, batch.to_vec(), Source(0))?;
        store.run_until_idle()?;
    }
    let stored_count = store.get_committed_log(&feed).len() as usize;
    ensure!(stored_count == log.len(), "the store took {stored_count} of {} posts", log.len());
    Ok(store)
}

/// Runs one channel until both ends are silent. Fails unless they converge.
pub fn sync_stores(
    [opener, acceptor]: [Store; 2],
    feed: TangleId,
    shared_count: usize,
    case: &Case,
    salt: Salt,
) -> Result<Measurement> {
    let Pair { mut opener, mut acceptor } = Pair::new(opener, acceptor, salt);
    let mut measurement = Measurement::default();
    let options = OpenOptions {
        first_unconfirmed_index: (case.peers == Peers::Met && !case.is_scattered).then_some(shared_count as u32),
        has_hint: case.peers == Peers::ReorderedWithHint,
        ..opener.create_open_options(feed)
    };
    add_cpu_time(&mut measurement.cpu_times[0].reconciliation, || opener.open_channel(options));
    let mut response = Vec::new();
    loop {
        let request = run_flight(&mut opener, response, &mut measurement.cpu_times[0]);
        measurement.round_trips += usize::from(measurement.count_frames(&request));
        if request.is_empty() {
            break;
        }
        response = run_flight(&mut acceptor, request, &mut measurement.cpu_times[1]);
        measurement.count_frames(&response);
    }

    ensure!(opener.events.iter().any(|event| matches!(event, EngineEvent::Synced { .. })), "the opener is not synced");
    let checkpoint = opener.engine.get_store_mut().get_durable_checkpoint(&feed)?;
    ensure!(checkpoint.count as usize == shared_count + case.difference, "the opener has {} posts", checkpoint.count);
    ensure!(checkpoint == acceptor.engine.get_store_mut().get_durable_checkpoint(&feed)?, "the two ends differ");
    let statistics = opener.engine.get_statistics(CONNECTION);
    measurement.sent_post_count = (statistics.posts_sent + statistics.posts_received) as usize;
    Ok(measurement)
}

/// Delivers `frames` to `end`, runs it until it is idle, and returns what it sent.
fn run_flight(end: &mut End, frames: Vec<Bytes>, cpu_time: &mut CpuTime) -> Vec<Bytes> {
    end.now.monotonic += ROUND_TRIP;
    for frame in frames {
        let total = match classify_frame(&frame) {
            FrameClass::Reconciliation => &mut cpu_time.reconciliation,
            FrameClass::Posts | FrameClass::Other => &mut cpu_time.engine,
        };
        add_cpu_time(total, || end.receive_frame(frame));
    }
    loop {
        add_cpu_time(&mut cpu_time.engine, || end.engine.flush(end.now, &mut end.io));
        end.events.extend(std::iter::from_fn(|| end.engine.poll_event()));
        if end.io.jobs.is_empty() {
            return std::mem::take(&mut end.io.frames);
        }
        for job in std::mem::take(&mut end.io.jobs) {
            let result = add_cpu_time(&mut cpu_time.jobs, || Job::run(job));
            add_cpu_time(&mut cpu_time.engine, || {
                end.engine.complete_job(&mut end.io, result, &mut tangle_sync::admit_all)
            });
        }
    }
}

fn add_cpu_time<T>(total: &mut Duration, action: impl FnOnce() -> T) -> T {
    let (cpu_time, result) = measure_thread_cpu(action);
    *total += cpu_time;
    result
}

enum FrameClass {
    Reconciliation,
    Posts,
    Other,
}

fn classify_frame(frame: &Bytes) -> FrameClass {
    let Ok(Frame::Channel { body, .. }) = Frame::decode(CONNECTION, frame) else { return FrameClass::Other };
    match ChannelMessage::decode(&body) {
        Ok(ChannelMessage::Open(_) | ChannelMessage::Reconcile(_)) => FrameClass::Reconciliation,
        Ok(ChannelMessage::Posts { .. }) => FrameClass::Posts,
        _ => FrameClass::Other,
    }
}

impl Measurement {
    /// Adds the bytes of one flight, and returns whether it was a step in finding the difference.
    fn count_frames(&mut self, frames: &[Bytes]) -> bool {
        let mut is_reconciling = false;
        for frame in frames {
            // The transport prefixes each frame with its length in LEB128.
            let byte_count = frame.len() + frame.len().ilog2() as usize / 7 + 1;
            self.total_bytes += byte_count;
            match classify_frame(frame) {
                FrameClass::Posts => self.post_bytes += byte_count,
                FrameClass::Reconciliation => is_reconciling = true,
                FrameClass::Other => {}
            }
        }
        is_reconciling
    }
}
