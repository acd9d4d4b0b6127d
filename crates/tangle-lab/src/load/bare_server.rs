//! A TLS server with no logic at all: the floor for reconnects, and the baseline for fan-out.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustls::{ServerConnection, StreamOwned};
use tangle_core::SecretKey;
use tangle_net::{RunningNode, TlsConfig, Transport, TransportOptions, raise_open_file_limit};
use tangle_sync::limits::PROTOCOL_VERSION;
use tangle_sync::{Event, Io, Keepalive, Node, Time};

use crate::output::Output;
use crate::process_usage::get_own_cpu_time;

const PREAMBLE_BYTES: usize = 8;
const DOWNLOAD_FRAME_BYTES: usize = 16_000;

type Stream = StreamOwned<ServerConnection, TcpStream>;

/// Accepts connections, then writes to each in turn, one TLS write for each delivery.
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
    let (listener, config) = (TcpListener::bind("127.0.0.1:0")?, create_config()?);
    output.print_report(&serde_json::json!({ "listen_address": listener.local_addr()? }))?;
    let accept = |_| accept_stream(listener.accept()?.0, &config);
    let mut streams = (0..args.connection_count).map(accept).collect::<Result<Vec<_>>>()?;
    let (frame, start_cpu_time) = (create_frame(args.delivery_bytes), get_own_cpu_time());
    for index in 0..args.delivery_count {
        streams[index % args.connection_count].write_all(&frame)?;
    }
    output.print_report(&serde_json::json!({ "cpu_s": (get_own_cpu_time() - start_cpu_time).as_secs_f64() }))
}

/// Answers the first frame of each connection, a decimal number, with that many bytes. Returns the listen address.
pub fn start_download_server() -> Result<std::net::SocketAddr> {
    let (listener, config) = (TcpListener::bind("127.0.0.1:0")?, create_config()?);
    let address = listener.local_addr()?;
    let serve = move |socket| -> Result<()> {
        let (mut stream, mut length) = (accept_stream(socket, &config)?, [0]);
        stream.read_exact(&mut length)?;
        let mut request = vec![0; usize::from(length[0])];
        stream.read_exact(&mut request)?;
        let frame_count = str::from_utf8(&request)?.parse::<usize>()?.div_ceil(DOWNLOAD_FRAME_BYTES);
        stream.write_all(&create_frame(DOWNLOAD_FRAME_BYTES).repeat(frame_count))?;
        Ok(stream.flush()?)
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

fn create_config() -> Result<TlsConfig> {
    Ok(TlsConfig::new(&SecretKey::from_bytes([2; 32]), PROTOCOL_VERSION)?)
}

fn accept_stream(mut socket: TcpStream, config: &TlsConfig) -> Result<Stream> {
    socket.set_nodelay(true)?;
    let mut preamble = [0; PREAMBLE_BYTES];
    socket.read_exact(&mut preamble)?;
    socket.write_all(&preamble)?;
    let mut stream = StreamOwned::new(config.create_server()?, socket);
    while stream.conn.is_handshaking() {
        stream.conn.complete_io(&mut stream.sock)?;
    }
    Ok(stream)
}

/// Returns a frame of the transport with `length` bytes of content. Postcard's length prefix is the same varint.
fn create_frame(length: usize) -> Vec<u8> {
    postcard::to_stdvec(&vec![0_u8; length]).expect("bytes are encodable")
}
