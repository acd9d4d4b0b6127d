//! Two engines joined by an in-memory connection, for tests and benchmarks of the protocol.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tangle_core::{PublicKey, TangleId};
use tangle_store::{Job, Store};

use crate::{
    AcceptOptions, Admission, ChannelId, ChannelMessage, ConnectionId, Engine, EngineEvent, Features, Frame, Io,
    Keepalive, OpenOptions, Reader, Readiness, Salt, Time, admit_all,
};

/// The connection of a [`Pair`], at both ends.
pub const CONNECTION: ConnectionId = ConnectionId(0);

/// An [`Io`] that only records.
#[derive(Default)]
pub struct RecordingIo {
    pub frames: Vec<Bytes>,
    pub jobs: Vec<Job>,
    pub connect_count: usize,
    /// Added to the reported queue size, to imitate a peer that does not read.
    pub backlog_bytes: usize,
}

impl Io for RecordingIo {
    fn connect(&mut self, _: &str, _: Option<PublicKey>) -> ConnectionId {
        self.connect_count += 1;
        CONNECTION
    }

    fn send(&mut self, _: ConnectionId, parts: &[&[u8]]) {
        self.frames.push(parts.concat().into());
    }

    fn get_queued_bytes(&self, _: ConnectionId) -> usize {
        self.backlog_bytes
    }

    fn set_keepalive(&mut self, _: ConnectionId, _: Keepalive) {}

    fn close(&mut self, _: ConnectionId) {}

    fn spawn_job(&mut self, job: Job) {
        self.jobs.push(job);
    }
}

/// One end of a [`Pair`].
pub struct End {
    pub engine: Engine,
    pub io: RecordingIo,
    pub now: Time,
    pub salt: Salt,
    /// The other end, as a reader of what this end sends.
    pub peer: Reader,
    pub readiness: Readiness,
    /// Whether this end treats the other as a gateway.
    pub is_home: bool,
    pub admission: Box<Admission<'static>>,
    pub events: Vec<EngineEvent>,
    /// Every frame that this end has received.
    pub received: Vec<Bytes>,
    /// The time spent in the engine, without the store's jobs.
    pub busy_time: Duration,
}

impl End {
    fn new(store: Store, salt: Salt) -> Self {
        Self {
            engine: Engine::new(store),
            io: RecordingIo::default(),
            now: Time::default(),
            salt,
            peer: Reader::Relay,
            readiness: Readiness::Current,
            is_home: false,
            admission: Box::new(admit_all),
            events: Vec::new(),
            received: Vec::new(),
            busy_time: Duration::ZERO,
        }
    }

    /// Returns the options with which a device opens `tangle` alone.
    pub fn create_open_options(&self, tangle: TangleId) -> OpenOptions {
        OpenOptions {
            tangle,
            reader: self.peer.clone(),
            salt: self.salt,
            is_blinded: false,
            first_unconfirmed_index: None,
            batch_size: 1,
            has_hint: false,
            always_sends_synced: false,
            readiness: self.readiness,
        }
    }

    pub fn open_channel(&mut self, options: OpenOptions) -> ChannelId {
        self.measure_busy_time(|end| end.engine.open_channel(&mut end.io, CONNECTION, options))
    }

    /// Handles one frame. A broadcast is only recorded.
    pub fn receive_frame(&mut self, frame: Bytes) {
        self.received.push(frame.clone());
        let Ok(Frame::Channel { channel, body }) = Frame::decode(CONNECTION, &frame) else { return };
        self.measure_busy_time(|end| match ChannelMessage::decode(&body) {
            Ok(ChannelMessage::Open(open)) => {
                let (reader, salt, readiness) = (end.peer.clone(), end.salt, end.readiness);
                let gateway_features = end.is_home.then_some(Features::SUPPORTED);
                let options = AcceptOptions { tangle: open.tangle, reader, salt, gateway_features, readiness };
                end.engine.accept_channel(&mut end.io, channel, &open, options);
            }
            Ok(ChannelMessage::Live) => {}
            _ => end.engine.handle_message(&mut end.io, channel, &body, &mut end.admission),
        });
    }

    /// Flushes the engine and runs its jobs until none is left.
    pub fn run_until_idle(&mut self) {
        loop {
            self.measure_busy_time(|end| end.engine.flush(end.now, &mut end.io));
            self.events.extend(std::iter::from_fn(|| self.engine.poll_event()));
            if self.io.jobs.is_empty() {
                return;
            }
            for result in std::mem::take(&mut self.io.jobs).into_iter().map(Job::run) {
                self.measure_busy_time(|end| end.engine.complete_job(&mut end.io, result, &mut end.admission));
            }
        }
    }

    fn measure_busy_time<T>(&mut self, action: impl FnOnce(&mut Self) -> T) -> T {
        let start = Instant::now();
        let result = action(self);
        self.busy_time += start.elapsed();
        result
    }
}

/// Two ends of one connection.
pub struct Pair {
    pub opener: End,
    pub acceptor: End,
}

impl Pair {
    pub fn new(opener: Store, acceptor: Store, salt: Salt) -> Self {
        Self { opener: End::new(opener, salt), acceptor: End::new(acceptor, salt) }
    }

    /// Passes one flight to the acceptor and one back. Returns whether either had a frame.
    pub fn run_round_trip(&mut self) -> bool {
        let has_request = transfer_flight(&mut self.opener, &mut self.acceptor);
        transfer_flight(&mut self.acceptor, &mut self.opener) || has_request
    }

    /// Runs until both ends are silent, and returns the number of round trips.
    pub fn run_until_idle(&mut self) -> usize {
        std::iter::repeat_with(|| self.run_round_trip()).take_while(|&has_frames| has_frames).count()
    }
}

fn transfer_flight(sender: &mut End, receiver: &mut End) -> bool {
    sender.run_until_idle();
    let frames = std::mem::take(&mut sender.io.frames);
    let has_frames = !frames.is_empty();
    frames.into_iter().for_each(|frame| receiver.receive_frame(frame));
    receiver.run_until_idle();
    has_frames
}
