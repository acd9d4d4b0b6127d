//! A TCP and UDP proxy that delays, throttles or silently cuts traffic, without privileges.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::Result;

const CHUNK_LENGTH: usize = 64 * 1024;
const MAX_QUEUED_CHUNK_COUNT: usize = 1024;
const MAX_DATAGRAM_LENGTH: usize = 2048;
/// Like a NAT, the proxy forgets a client's UDP flow after this long without an answer.
const FLOW_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    ToTarget,
    FromTarget,
}

type DatagramFilter = Arc<dyn Fn(Direction, &[u8]) -> bool + Send + Sync>;

#[derive(Clone, Default)]
struct Conditions {
    one_way_delay: Duration,
    bits_per_second: Option<u64>,
    /// Indexed by [`Direction`].
    is_cut: [bool; 2],
    datagram_filter: Option<DatagramFilter>,
    holds_new_streams: bool,
}

impl Conditions {
    /// Returns when `length` bytes that were read at `read_time` arrive, and advances `link_idle_time`.
    fn schedule_arrival(&self, link_idle_time: &mut Instant, read_time: Instant, length: usize) -> Instant {
        let transfer_s = self.bits_per_second.map_or(0.0, |rate| 8.0 * length as f64 / rate as f64);
        *link_idle_time = read_time.max(*link_idle_time) + Duration::from_secs_f64(transfer_s);
        *link_idle_time + self.one_way_delay
    }
}

/// Dropping the proxy closes its connections.
pub struct Proxy {
    pub address: SocketAddr,
    pub target: SocketAddr,
    conditions: watch::Sender<Conditions>,
}

impl Proxy {
    /// Listens on a free loopback port, and forwards to `target`.
    pub fn start(target: SocketAddr) -> Result<Self> {
        let (listener, udp_socket) = loop {
            let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
            match std::net::UdpSocket::bind(listener.local_addr()?) {
                Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
                result => break (listener, result?),
            }
        };
        udp_socket.set_nonblocking(true)?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let (conditions, receiver) = watch::channel(Conditions::default());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.spawn(accept_datagrams(udp_socket, target, receiver.clone()));
        std::thread::spawn(move || runtime.block_on(accept_connections(listener, target, receiver)));
        Ok(Self { address, target, conditions })
    }

    /// Delays data by half of `round_trip` each way. A new connection first waits one round trip, as TCP does.
    pub fn set_round_trip(&self, round_trip: Duration) {
        self.conditions.send_modify(|conditions| conditions.one_way_delay = round_trip / 2);
    }

    /// Limits each direction of each connection to this rate. The excess waits in a queue of up to 64 MB.
    pub fn set_rate(&self, bits_per_second: Option<u64>) {
        self.conditions.send_modify(|conditions| conditions.bits_per_second = bits_per_second);
    }

    /// Stops delivering data and closes in `direction`, on old and new connections. Like TCP behind a packet filter,
    /// a connection that outlasts the cut delivers everything afterwards. Datagrams are dropped.
    pub fn cut_direction(&self, direction: Direction) {
        self.conditions.send_modify(|conditions| conditions.is_cut[direction as usize] = true);
    }

    /// Forwards only the datagrams for which `filter` returns true.
    pub fn filter_datagrams(&self, filter: impl Fn(Direction, &[u8]) -> bool + Send + Sync + 'static) {
        self.conditions.send_modify(|conditions| conditions.datagram_filter = Some(Arc::new(filter)));
    }

    /// While `is_holding`, a new TCP connection does not reach the target. Datagrams pass.
    pub fn hold_new_streams(&self, is_holding: bool) {
        self.conditions.send_modify(|conditions| conditions.holds_new_streams = is_holding);
    }

    /// Cuts both directions.
    pub fn cut(&self) {
        self.conditions.send_modify(|conditions| conditions.is_cut = [true; 2]);
    }

    /// Ends all cuts. The delay stays.
    pub fn heal(&self) {
        self.conditions.send_modify(|conditions| conditions.is_cut = [false; 2]);
    }
}

async fn accept_connections(
    listener: std::net::TcpListener,
    target: SocketAddr,
    mut conditions: watch::Receiver<Conditions>,
) -> std::io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    loop {
        tokio::select! {
            accepted = listener.accept() => if let Ok((client, _)) = accepted {
                tokio::spawn(forward_connection(client, target, conditions.clone()));
            },
            change = conditions.changed() => if change.is_err() {
                return Ok(());
            },
        }
    }
}

async fn forward_connection(
    client: TcpStream,
    target: SocketAddr,
    mut conditions: watch::Receiver<Conditions>,
) -> std::io::Result<()> {
    let _ = conditions.wait_for(|conditions| !conditions.holds_new_streams).await;
    wait_until_open(&mut conditions, Direction::ToTarget).await;
    // The local TCP handshake was immediate, so its round trip is added here.
    let round_trip = conditions.borrow().one_way_delay * 2;
    if !round_trip.is_zero() {
        tokio::time::sleep(round_trip).await;
    }
    let server = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((client_reader, client_writer), (server_reader, server_writer)) = (client.into_split(), server.into_split());
    tokio::join!(
        forward_stream(client_reader, server_writer, Direction::ToTarget, conditions.clone()),
        forward_stream(server_reader, client_writer, Direction::FromTarget, conditions),
    );
    Ok(())
}

async fn forward_stream(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    direction: Direction,
    mut conditions: watch::Receiver<Conditions>,
) {
    // An empty chunk is the end of the stream.
    let (sender, mut receiver) = mpsc::channel::<(Instant, Vec<u8>)>(MAX_QUEUED_CHUNK_COUNT);
    let read_chunks = async move {
        let mut buffer = vec![0; CHUNK_LENGTH];
        loop {
            let length = reader.read(&mut buffer).await.unwrap_or(0);
            if sender.send((Instant::now(), buffer[..length].to_vec())).await.is_err() || length == 0 {
                return;
            }
        }
    };
    let write_chunks = async move {
        let mut link_idle_time = Instant::now();
        while let Some((read_at, chunk)) = receiver.recv().await {
            let arrival_time = conditions.borrow().schedule_arrival(&mut link_idle_time, read_at, chunk.len());
            sleep_until(arrival_time).await;
            wait_until_open(&mut conditions, direction).await;
            if chunk.is_empty() || writer.write_all(&chunk).await.is_err() {
                return;
            }
        }
    };
    tokio::join!(read_chunks, write_chunks);
}

async fn accept_datagrams(
    socket: std::net::UdpSocket,
    target: SocketAddr,
    conditions: watch::Receiver<Conditions>,
) -> std::io::Result<()> {
    let (socket, mut buffer) = (Arc::new(UdpSocket::from_std(socket)?), vec![0; CHUNK_LENGTH]);
    let mut flows = HashMap::<SocketAddr, (DatagramQueue, tokio::task::JoinHandle<()>)>::new();
    loop {
        let (length, client) = socket.recv_from(&mut buffer).await?;
        if flows.get(&client).is_none_or(|(_, reader)| reader.is_finished()) {
            flows.retain(|_, (_, reader)| !reader.is_finished());
            let upstream = Arc::new(UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?);
            upstream.connect(target).await?;
            let requests = spawn_datagram_queue(upstream.clone(), target, Direction::ToTarget, conditions.clone());
            let answers = spawn_datagram_queue(socket.clone(), client, Direction::FromTarget, conditions.clone());
            flows.insert(client, (requests, tokio::spawn(read_answers(upstream, answers))));
        }
        let _ = flows[&client].0.send((Instant::now(), buffer[..length].to_vec()));
    }
}

async fn read_answers(socket: Arc<UdpSocket>, queue: DatagramQueue) {
    let mut buffer = [0; MAX_DATAGRAM_LENGTH];
    while let Ok(Ok(length)) = tokio::time::timeout(FLOW_TIMEOUT, socket.recv(&mut buffer)).await {
        let _ = queue.send((Instant::now(), buffer[..length].to_vec()));
    }
}

type DatagramQueue = mpsc::UnboundedSender<(Instant, Vec<u8>)>;

fn spawn_datagram_queue(
    socket: Arc<UdpSocket>,
    destination: SocketAddr,
    direction: Direction,
    conditions: watch::Receiver<Conditions>,
) -> DatagramQueue {
    let (sender, mut receiver): (DatagramQueue, _) = mpsc::unbounded_channel();
    let mut link_idle_time = Instant::now();
    tokio::spawn(async move {
        while let Some((read_time, datagram)) = receiver.recv().await {
            let arrival_time = conditions.borrow().schedule_arrival(&mut link_idle_time, read_time, datagram.len());
            sleep_until(arrival_time).await;
            let Conditions { is_cut, datagram_filter, .. } = conditions.borrow().clone();
            if !is_cut[direction as usize] && datagram_filter.is_none_or(|filter| filter(direction, &datagram)) {
                let _ = socket.send_to(&datagram, destination).await;
            }
        }
    });
    sender
}

/// Tokio's own function waits for the next millisecond even if `time` has passed.
async fn sleep_until(time: Instant) {
    if time > Instant::now() {
        tokio::time::sleep_until(time).await;
    }
}

async fn wait_until_open(conditions: &mut watch::Receiver<Conditions>, direction: Direction) {
    let _ = conditions.wait_for(|conditions| !conditions.is_cut[direction as usize]).await;
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    fn connect_through_proxy() -> (Proxy, TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = Proxy::start(listener.local_addr().unwrap()).unwrap();
        let client = TcpStream::connect(proxy.address).unwrap();
        (proxy, client, listener.accept().unwrap().0)
    }

    fn read_byte(stream: &mut TcpStream, timeout: Duration) -> Option<u8> {
        let mut byte = [0];
        stream.set_read_timeout(Some(timeout)).unwrap();
        stream.read_exact(&mut byte).ok().map(|()| byte[0])
    }

    #[test]
    fn one_way_cut_holds_one_direction_until_healed() {
        let (proxy, mut client, mut server) = connect_through_proxy();
        proxy.cut_direction(Direction::ToTarget);
        client.write_all(&[1]).unwrap();
        server.write_all(&[2]).unwrap();
        assert_eq!(read_byte(&mut client, Duration::from_secs(10)), Some(2));
        assert_eq!(read_byte(&mut server, Duration::from_millis(100)), None);
        proxy.heal();
        assert_eq!(read_byte(&mut server, Duration::from_secs(10)), Some(1));
    }

    #[test]
    fn limits_the_rate() {
        let (proxy, mut client, mut server) = connect_through_proxy();
        proxy.set_rate(Some(800_000));
        let (start, mut buffer) = (Instant::now(), [0; 10_000]);
        client.write_all(&buffer).unwrap();
        server.read_exact(&mut buffer).unwrap();
        assert!(start.elapsed() >= Duration::from_millis(100));
    }

    #[test]
    fn delays_data() {
        let (proxy, mut client, mut server) = connect_through_proxy();
        proxy.set_round_trip(Duration::from_millis(200));
        let start = Instant::now();
        client.write_all(&[1]).unwrap();
        assert_eq!(read_byte(&mut server, Duration::from_secs(10)), Some(1));
        assert!(start.elapsed() >= Duration::from_millis(100));
    }
}
