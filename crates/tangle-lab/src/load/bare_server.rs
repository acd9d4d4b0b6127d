//! An encrypting server with no logic at all: the floor for reconnects, and the baseline for fan-out.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use tangle_core::SecretKey;
use tangle_net::{
    BufferPool, Received, Role, RunningNode, Session, SessionConfig, Transport, TransportOptions, raise_open_file_limit,
};
use tangle_sync::limits::PROTOCOL_VERSION;
use tangle_sync::{Event, Io, Keepalive, Node, Time};

use crate::output::Output;
use crate::process_usage::get_own_cpu_time;

const DOWNLOAD_FRAME_BYTES: usize = 16_000;

/// Accepts connections, then writes to each in turn, one write for each delivery.
#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    connection_count: usize,
    #[arg(long)]
    delivery_bytes: usize,
    #[arg(long)]
    delivery_count: usize,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    raise_open_file_limit();
    let (listener, config) = (TcpListener::bind("127.0.0.1:0")?, create_config());
    output.print_report(&serde_json::json!({ "listen_address": listener.local_addr()? }))?;
    let accept = |_| Stream::accept(listener.accept()?.0, &config);
    let mut streams = (0..args.connection_count).map(accept).collect::<Result<Vec<_>>>()?;
    let (frame, start_cpu_time) = (vec![0; args.delivery_bytes], get_own_cpu_time());
    for index in 0..args.delivery_count {
        streams[index % args.connection_count].send_frames(&frame, 1)?;
    }
    output.print_report(&serde_json::json!({ "cpu_s": (get_own_cpu_time() - start_cpu_time).as_secs_f64() }))
}

/// Answers the first frame of each connection, a decimal number, with that many bytes. Returns the listen address.
pub fn start_download_server() -> Result<std::net::SocketAddr> {
    let (listener, config) = (TcpListener::bind("127.0.0.1:0")?, create_config());
    let address = listener.local_addr()?;
    let serve = move |socket| -> Result<()> {
        let mut stream = Stream::accept(socket, &config)?;
        stream.read_until(|stream| stream.last_frame.is_some())?;
        let request = stream.last_frame.take().unwrap_or_default();
        let frame_count = str::from_utf8(&request)?.parse::<usize>()?.div_ceil(DOWNLOAD_FRAME_BYTES);
        stream.send_frames(&[0; DOWNLOAD_FRAME_BYTES], frame_count)
    };
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            serve(socket).unwrap_or_else(|error| tracing::error!(%error, "the download server failed"));
        }
    });
    Ok(address)
}

/// Returns the time to connect to a download server and receive `byte_count` bytes.
pub fn time_download(address: &str, byte_count: usize) -> Result<Duration> {
    let (sender, receiver) = mpsc::channel();
    let node = start_sink(Some((byte_count, sender)))?;
    let (address, start) = (address.to_owned(), Instant::now());
    node.get_handle().submit(move |_, _, io| {
        io.connect(&address, None);
    })?;
    receiver.recv_timeout(Duration::from_secs(30))?;
    Ok(start.elapsed())
}

/// Starts a client thread that discards what it receives. With `download`, it asks for that many bytes and reports them.
pub fn start_sink(download: Option<(usize, mpsc::Sender<()>)>) -> Result<RunningNode<Sink>> {
    let transport = Transport::bind(TransportOptions::new(SecretKey::from_bytes([1; 32])))?;
    Ok(transport.start(Sink { download, received_bytes: 0, connection_count: 0 })?)
}

pub struct Sink {
    download: Option<(usize, mpsc::Sender<()>)>,
    received_bytes: usize,
    pub connection_count: usize,
}

impl Node for Sink {
    fn handle_event(&mut self, _: Time, event: Event, io: &mut dyn Io) {
        match (event, &self.download) {
            (Event::Connected { connection, .. }, Some((byte_count, _))) => {
                io.send(connection, &[byte_count.to_string().as_bytes()]);
            }
            (Event::Connected { connection, .. }, None) => {
                self.connection_count += 1;
                let hour = Duration::from_secs(3600);
                io.set_keepalive(connection, Keepalive { interval: hour, timeout: hour });
            }
            (Event::Frame { frame, .. }, _) => {
                self.received_bytes += frame.len();
                let finished = self.download.take_if(|(byte_count, _)| self.received_bytes >= *byte_count);
                // The send fails only if the caller has timed out.
                let _ = finished.map(|(_, sender)| sender.send(()));
            }
            _ => {}
        }
    }

    fn flush(&mut self, _: Time, _: &mut dyn Io) {}

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

fn create_config() -> Arc<SessionConfig> {
    SessionConfig::new(&SecretKey::from_bytes([2; 32]), PROTOCOL_VERSION)
}

/// The transport's session on a blocking socket.
struct Stream {
    socket: TcpStream,
    session: Session,
    pool: BufferPool,
    last_frame: Option<Bytes>,
}

impl Stream {
    fn accept(socket: TcpStream, config: &Arc<SessionConfig>) -> Result<Self> {
        socket.set_nodelay(true)?;
        let session = Session::new(config.clone(), Role::Server { is_address_validated: true })?;
        let mut stream = Self { socket, session, pool: BufferPool::default(), last_frame: None };
        stream.read_until(|stream| stream.session.is_authenticated())?;
        Ok(stream)
    }

    fn read_until(&mut self, is_done: fn(&Self) -> bool) -> Result<()> {
        let mut buffer = [0; 1024];
        while !is_done(self) {
            let length = self.socket.read(&mut buffer)?;
            ensure!(length > 0, "the client closed the connection");
            self.session.receive(&buffer[..length], |received| {
                if let Received::Frame(frame) = received {
                    self.last_frame = Some(frame);
                }
            })?;
            self.send_frames(&[], 0)?;
        }
        Ok(())
    }

    /// Makes one write with any handshake message and `count` copies of `frame`.
    fn send_frames(&mut self, frame: &[u8], count: usize) -> Result<()> {
        (0..count).try_for_each(|_| self.session.queue_frame(&[frame], &mut self.pool))?;
        let mut output = Vec::with_capacity(2 * frame.len());
        self.session.encrypt(usize::MAX, &mut output, &mut self.pool);
        Ok(self.socket.write_all(&output)?)
    }
}
