//! One QUIC connection, used as a single byte stream.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use quinn_proto::{Connection, ConnectionEvent, ConnectionHandle, Dir, Event, Side, StreamEvent, StreamId};
use tangle_core::PublicKey;

use super::congestion::{ArrivalMeter, CongestionWindow, MIN_WINDOW_BYTES, Rates};
use super::{Arrival, QuicEndpoint, to_instant};
use crate::limits::{MAX_FIRST_WINDOW_BYTES, MAX_QUIC_BYTES, MAX_QUIC_DURATION};

const DATAGRAM_BYTES: usize = 1200;
/// What the stream accepts beyond the bytes that await an acknowledgement.
const UNSENT_BYTES: u64 = 64 << 10;
/// The client's first datagrams, which hold the request for 30 feeds and its hints, are sent twice. So is each end's later
/// handshake datagram. The loss of one would otherwise cost a timeout.
const DUPLICATED_REQUEST_COUNT: usize = 4;
/// Retransmissions are sent twice while the stream is shorter than this, since a second loss would double its time.
const SHORT_STREAM_BYTES: u64 = 64 << 10;
/// Two pings follow the last data at this interval. An acknowledgement reveals a lost last packet in one round trip, where
/// the probe timeout takes three.
const TAIL_PROBE_DELAY: Duration = Duration::from_millis(5);
/// A transfer fills the stream, or writes this many bytes within a round trip. Live posts do neither. It is over after
/// [`QUIET_DURATION`] and three round trips without that.
const TRANSFER_STEP_BYTES: u64 = 16 << 10;
const QUIET_DURATION: Duration = Duration::from_millis(500);
/// Below this round trip, TCP's slow start costs nothing.
const LOCAL_ROUND_TRIP: Duration = Duration::from_millis(2);

pub(crate) struct QuicStream {
    handle: ConnectionHandle,
    connection: Connection,
    pub start_time: Duration,
    pub is_input_finished: bool,
    pub is_output_finished: bool,
    is_output_acknowledged: bool,
    /// The peer has closed the connection, or cannot be reached. Input that has arrived stays readable.
    pub is_lost: bool,
    pub timer_time: Duration,
    unsent_bytes: Bytes,
    pub written_byte_count: u64,
    /// When stream data was first sent after the peer's last datagram.
    pub unanswered_time: Option<Duration>,
    last_step_time: Duration,
    last_transfer_time: Duration,
    /// The bytes received less the bytes sent, until the peer has proved that it receives at its address.
    send_allowance: Option<usize>,
    duplication_count: usize,
    duplicates: Vec<Vec<u8>>,
    sent_frame_count: u64,
    lost_packet_count: u64,
    probe_times: [Duration; 2],
    arrival_meter: ArrivalMeter,
    rates: Arc<Rates>,
    /// The rate at which the client's first datagrams arrived.
    arrival_rate: u64,
    /// Bounds the first window if the last one to this client was too fast.
    max_first_rate: u64,
    /// Known at a server once it has read the first flight.
    client_key: Option<PublicKey>,
}

fn get_stream_id() -> StreamId {
    StreamId::new(Side::Client, Dir::Bi, 0)
}

impl QuicStream {
    pub(super) fn new(handle: ConnectionHandle, mut connection: Connection, now: Duration, is_validated: bool) -> Self {
        let is_client = connection.side().is_client();
        if is_client {
            connection.streams().open(Dir::Bi);
        }
        let controller = connection.congestion_state().clone_box().into_any().downcast::<CongestionWindow>();
        Self {
            handle,
            connection,
            start_time: now,
            is_input_finished: false,
            is_output_finished: false,
            is_output_acknowledged: false,
            is_lost: false,
            timer_time: Duration::MAX,
            unsent_bytes: Bytes::new(),
            written_byte_count: 0,
            unanswered_time: None,
            last_step_time: now,
            last_transfer_time: now,
            send_allowance: (!is_validated).then_some(0),
            duplication_count: if is_client { DUPLICATED_REQUEST_COUNT } else { 1 },
            duplicates: Vec::new(),
            sent_frame_count: 0,
            lost_packet_count: 0,
            probe_times: [Duration::MAX; 2],
            arrival_meter: ArrivalMeter::default(),
            arrival_rate: 0,
            max_first_rate: u64::MAX,
            client_key: None,
            rates: controller.expect("the configuration has this controller").rates,
        }
    }

    pub fn is_address_validated(&self) -> bool {
        self.send_allowance.is_none()
    }

    /// Tells whether both ends have received all of the stream.
    pub fn is_complete(&self) -> bool {
        self.is_input_finished && self.is_output_acknowledged
    }

    /// Takes a datagram of `length` bytes. The one that created the connection has no `event`.
    pub fn handle_datagram(&mut self, arrival: &Arrival, length: usize, event: Option<ConnectionEvent>) {
        event.into_iter().for_each(|event| self.connection.handle_event(event));
        if self.connection.side().is_server()
            && self.connection.is_handshaking()
            && let Some(rate) = arrival.timestamp.and_then(|time| self.arrival_meter.record_datagram(time, length))
        {
            self.arrival_rate = rate;
            self.update_first_window();
        }
        self.connection.streams().accept(Dir::Bi);
        self.unanswered_time = None;
        self.send_allowance = self.send_allowance.map(|allowance| allowance + length);
    }

    /// A server calls it before it writes its answer to the first flight.
    pub fn identify_client(&mut self, now: Duration, key: PublicKey, endpoint: &QuicEndpoint) {
        self.client_key = Some(key);
        if let Some(rate) = endpoint.narrow_links.find_rate(now, &(self.connection.remote_address().ip(), key)) {
            self.max_first_rate = rate;
            self.update_first_window();
        }
    }

    fn update_first_window(&self) {
        self.rates.is_first_window_measured.store(self.arrival_rate > self.max_first_rate, Ordering::Relaxed);
        self.rates.first_window.store(self.arrival_rate.min(self.max_first_rate), Ordering::Relaxed);
    }

    /// Only the session's handshake proves the address. One forged datagram can hold both of QUIC's handshake packets.
    pub fn mark_address_validated(&mut self) {
        self.send_allowance = None;
    }

    /// Returns the number of bytes that it has copied to `buffer`.
    pub fn read_bytes(&mut self, buffer: &mut [u8]) -> usize {
        let mut stream = self.connection.recv_stream(get_stream_id());
        let Ok(mut chunks) = stream.read(true) else { return 0 };
        let mut length = 0;
        while length < buffer.len() && !self.is_input_finished {
            match chunks.next(buffer.len() - length) {
                Ok(Some(chunk)) => {
                    buffer[length..][..chunk.bytes.len()].copy_from_slice(&chunk.bytes);
                    length += chunk.bytes.len();
                }
                Ok(None) => self.is_input_finished = true,
                Err(_) => break,
            }
        }
        // The caller transmits after every read.
        let _ = chunks.finalize();
        length
    }

    /// Writes the results of `produce` until one is empty or the stream is full. Returns whether all were accepted.
    pub fn write_bytes(&mut self, now: Duration, mut produce: impl FnMut() -> Vec<u8>) -> bool {
        // Before the first acknowledgement, the congestion window sets only the pacing rate.
        let max_bytes = if self.connection.is_handshaking() { MAX_FIRST_WINDOW_BYTES } else { u64::MAX };
        self.connection.set_send_window(max_bytes.min(3 * self.connection.congestion_state().window() + UNSENT_BYTES));
        loop {
            if self.unsent_bytes.is_empty() {
                self.unsent_bytes = produce().into();
            }
            if self.unsent_bytes.is_empty() {
                return true;
            }
            let chunks = std::slice::from_mut(&mut self.unsent_bytes);
            let Ok(written) = self.connection.send_stream(get_stream_id()).write_chunks(chunks) else {
                self.last_transfer_time = now;
                return false;
            };
            if self.written_byte_count % TRANSFER_STEP_BYTES + written.bytes as u64 >= TRANSFER_STEP_BYTES
                && now <= std::mem::replace(&mut self.last_step_time, now) + self.connection.rtt()
            {
                self.last_transfer_time = now;
            }
            self.written_byte_count += written.bytes as u64;
        }
    }

    /// Returns the time from which this end should write to TCP instead.
    pub fn get_handoff_time(&self) -> Duration {
        if self.connection.min_rtt() < LOCAL_ROUND_TRIP || self.written_byte_count >= MAX_QUIC_BYTES {
            return Duration::ZERO;
        }
        (self.last_transfer_time + QUIET_DURATION + 3 * self.connection.rtt()).min(self.start_time + MAX_QUIC_DURATION)
    }

    pub fn finish_output(&mut self) {
        self.is_lost |= self.connection.send_stream(get_stream_id()).finish().is_err();
        self.is_output_finished = true;
    }

    pub fn send_ping(&mut self) {
        self.connection.ping();
    }

    /// Runs the due timers and sends what the windows permit. Returns the number of bytes sent.
    pub fn transmit(&mut self, now: Duration, endpoint: &mut QuicEndpoint, buffer: &mut Vec<u8>) -> usize {
        self.connection.handle_timeout(to_instant(now));
        if self.probe_times[0] <= now {
            self.probe_times = [self.probe_times[1], Duration::MAX];
            self.connection.ping();
        }
        self.poll_events(endpoint);
        let lost_count = self.connection.stats().path.lost_packets;
        let new_loss_count = lost_count - std::mem::replace(&mut self.lost_packet_count, lost_count);
        if self.written_byte_count < SHORT_STREAM_BYTES {
            self.duplication_count += new_loss_count.min(2) as usize;
        }
        let previous_frame_count = self.connection.stats().frame_tx.stream;
        let sent_bytes = self.send_packets(now, endpoint, buffer) + self.send_duplicates(endpoint);
        if sent_bytes > 0 {
            self.duplication_count = 0;
        }
        let frame_count = self.connection.stats().frame_tx.stream;
        if frame_count > previous_frame_count {
            self.unanswered_time.get_or_insert(now);
        }
        // Until the server has answered, a ping would be padded to a whole datagram.
        if (self.connection.side().is_server() || !self.connection.is_handshaking())
            && std::mem::replace(&mut self.sent_frame_count, frame_count) != frame_count
            && now < self.start_time + MAX_QUIC_DURATION
        {
            self.probe_times = [1, 2].map(|count| now + count * TAIL_PROBE_DELAY);
        }
        let timeout = self.connection.poll_timeout().map(|time| time - to_instant(Duration::ZERO));
        self.timer_time = self.probe_times[0].min(timeout.unwrap_or(Duration::MAX));
        sent_bytes
    }

    /// Tells the peer once, and returns the number of bytes sent.
    pub fn close(mut self, now: Duration, endpoint: &mut QuicEndpoint, buffer: &mut Vec<u8>) -> usize {
        self.connection.close(to_instant(now), 0_u8.into(), Bytes::new());
        let sent_bytes = if self.is_lost { 0 } else { self.send_packets(now, endpoint, buffer) };
        endpoint.remove_connection(self.handle, self.connection.remote_address());
        if let (rate @ 1.., Some(key)) = (self.rates.overflow.load(Ordering::Relaxed), self.client_key) {
            endpoint.narrow_links.record_overflow(now, (self.connection.remote_address().ip(), key), rate);
        }
        sent_bytes
    }

    fn poll_events(&mut self, endpoint: &mut QuicEndpoint) {
        while let Some(event) = self.connection.poll_endpoint_events() {
            // The handle stays reserved until `close`.
            if !event.is_drained()
                && let Some(event) = endpoint.endpoint.handle_event(self.handle, event)
            {
                self.connection.handle_event(event);
            }
        }
        while let Some(event) = self.connection.poll() {
            match event {
                Event::Connected => self.duplication_count = usize::from(self.connection.side().is_client()),
                Event::ConnectionLost { .. } => self.is_lost = true,
                Event::Stream(StreamEvent::Finished { .. }) => self.is_output_acknowledged = true,
                _ => {}
            }
        }
    }

    fn send_packets(&mut self, now: Duration, endpoint: &QuicEndpoint, buffer: &mut Vec<u8>) -> usize {
        let batch_count = if self.is_address_validated() { endpoint.get_max_batch_count() } else { 1 };
        // Later packets reveal a loss in an upload that exceeds the first window, so only its first datagram is duplicated.
        // That copy is sent ahead, since the server drops the early data that precedes it.
        let mut is_upload_start = self.connection.side().is_client()
            && self.written_byte_count > MIN_WINDOW_BYTES
            && self.connection.stats().udp_tx.datagrams == 0;
        if is_upload_start {
            self.duplication_count = 1;
        }
        let mut sent_bytes = 0;
        buffer.clear();
        while self.may_send()
            && let Some(transmit) = self.connection.poll_transmit(to_instant(now), batch_count, buffer)
        {
            let datagrams = buffer.chunks(transmit.segment_size.unwrap_or(transmit.size));
            for datagram in datagrams.take(self.duplication_count) {
                self.duplicates.insert(0, datagram.to_vec());
                self.duplication_count -= 1;
            }
            if std::mem::take(&mut is_upload_start) {
                sent_bytes += self.send_duplicates(endpoint);
            }
            sent_bytes += self.send_datagrams(endpoint, buffer, transmit.segment_size);
            buffer.clear();
        }
        sent_bytes
    }

    fn send_duplicates(&mut self, endpoint: &QuicEndpoint) -> usize {
        let mut sent_bytes = 0;
        while self.may_send()
            && let Some(datagram) = self.duplicates.pop()
        {
            sent_bytes += self.send_datagrams(endpoint, &datagram, None);
        }
        sent_bytes
    }

    fn may_send(&self) -> bool {
        self.send_allowance.is_none_or(|allowance| allowance >= DATAGRAM_BYTES)
    }

    /// Datagrams that the socket does not accept count as lost on the path.
    fn send_datagrams(&mut self, endpoint: &QuicEndpoint, contents: &[u8], segment_size: Option<usize>) -> usize {
        self.send_allowance = self.send_allowance.map(|allowance| allowance.saturating_sub(contents.len()));
        let (destination, local_ip) = (self.connection.remote_address(), self.connection.local_ip());
        let result = endpoint.send_datagrams(destination, local_ip, contents, segment_size);
        self.is_lost |= result.as_ref().is_err_and(|error| error.kind() == std::io::ErrorKind::ConnectionRefused);
        result.map_or(0, |()| contents.len())
    }
}
