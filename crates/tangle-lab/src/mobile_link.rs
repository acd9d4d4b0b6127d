//! A mobile network's delay, bandwidth, queue and loss, applied to each IP packet between two TUN devices.

use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tun_rs::{DeviceBuilder, SyncDevice};

use crate::correctness::chaos::namespaces::Router;
use crate::processes::run_program;

/// The router's address that hosts reach through their mobile links. They reach its others directly.
pub const SERVER_IP: &str = "10.98.0.1";
const MTU: usize = 1500;
const MIN_QUEUE_BYTES: f64 = 32_000.0;
/// The most by which a late delivery shortens the gap to the next packet. It lets the link catch up.
const MAX_GAP_REDUCTION: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum LinkProfile {
    Good,
    Busy,
    Poor,
    Worst,
}

/// The conditions of each direction.
#[derive(Clone, Debug)]
pub struct LinkConditions {
    /// Each packet takes half of a random value in this range, and overtakes no other.
    pub round_trip_ms: std::ops::RangeInclusive<f64>,
    pub bits_per_s: f64,
    pub loss_share: f64,
}

impl LinkConditions {
    pub const UNLIMITED: Self = Self { round_trip_ms: 0.0..=0.0, bits_per_s: f64::INFINITY, loss_share: 0.0 };

    pub fn compute_transfer_time(&self, byte_count: f64) -> Duration {
        Duration::from_secs_f64(8.0 * byte_count / self.bits_per_s)
    }

    pub fn get_min_round_trip(&self) -> Duration {
        Duration::from_secs_f64(self.round_trip_ms.start() / 1e3)
    }
}

impl From<LinkProfile> for LinkConditions {
    fn from(profile: LinkProfile) -> Self {
        let (round_trip_ms, bits_per_s, loss_share) = match profile {
            LinkProfile::Good => (40.0..=40.0, 50e6, 0.0),
            LinkProfile::Busy => (100.0..=100.0, 5e6, 0.01),
            LinkProfile::Poor => (400.0..=400.0, 400e3, 0.05),
            LinkProfile::Worst => (800.0..=2500.0, 32e3, 0.02),
        };
        Self { round_trip_ms, bits_per_s, loss_share }
    }
}

/// Makes every link drop what strict firewalls do.
pub fn drop_udp_and_fast_open() -> Result<()> {
    let rules = "add table ip mobile\nadd chain ip mobile input { type filter hook input priority 0; }\n\
                     add rule ip mobile input iifname \"tower*\" ip protocol udp drop\n\
                     add rule ip mobile input iifname \"tower*\" tcp option fastopen exists drop\n";
    run_program(Command::new("nft").args(["-f", "-"]), rules)
}

/// What one end has sent into a link, lost packets included.
#[derive(Default)]
pub struct Traffic {
    pub packet_count: AtomicU64,
    pub byte_count: AtomicU64,
    /// The packets that found the queue full.
    pub overflow_count: AtomicU64,
}

/// The route from one host of a [`Router`] to [`SERVER_IP`]. Its threads last as long as the process.
pub struct MobileLink {
    pub upload: Arc<Traffic>,
    pub download: Arc<Traffic>,
    /// Of the upload and the download.
    conditions: Arc<Mutex<[LinkConditions; 2]>>,
    host: usize,
    host_prefix: Vec<String>,
    address_count: usize,
}

impl MobileLink {
    /// The link starts unlimited.
    pub fn create(router: &Router, host: usize, seed: u64) -> Result<Self> {
        let create_device = |name| DeviceBuilder::new().name(format!("{name}{host}")).build_sync().map(Arc::new);
        let (router_end, host_end) = (create_device("tower")?, create_device("radio")?);
        let commands = format!(
            "address replace {SERVER_IP}/32 dev lo\nlink set radio{host} netns {}\nlink set tower{host} up txqueuelen 10000\n\
             route add 10.97.{host}.0/24 dev tower{host}\n",
            router.get_host_process_id(host)
        );
        run_program(Command::new("ip").args(["-batch", "-"]), &commands)?;
        let mut link = Self {
            upload: Arc::default(),
            download: Arc::default(),
            conditions: Arc::new(Mutex::new([LinkConditions::UNLIMITED; 2])),
            host,
            host_prefix: router.create_prefix(host),
            address_count: 0,
        };
        link.change_address()?;
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(host as u64);
        link.forward_packets(host_end.clone(), router_end.clone(), 0, rng.random());
        link.forward_packets(router_end, host_end, 1, rng.random());
        Ok(link)
    }

    pub fn set_conditions(&self, conditions: LinkConditions) {
        self.set_asymmetric_conditions(conditions.clone(), conditions);
    }

    pub fn set_asymmetric_conditions(&self, upload: LinkConditions, download: LinkConditions) {
        *self.conditions.lock().expect("no holder panics") = [upload, download];
    }

    /// Gives the host another IP address, as a phone gets in another network.
    pub fn change_address(&mut self) -> Result<()> {
        let (host, number) = (self.host, 1 + self.address_count % 250);
        self.address_count += 1;
        let commands = format!(
            "link set radio{host} up txqueuelen 10000\naddress flush dev radio{host}\n\
             address add 10.97.{host}.{number}/32 dev radio{host}\nroute replace {SERVER_IP}/32 dev radio{host}\n"
        );
        run_program(
            Command::new(&self.host_prefix[0]).args(&self.host_prefix[1..]).args(["ip", "-batch", "-"]),
            &commands,
        )
    }

    fn forward_packets(&self, source: Arc<SyncDevice>, destination: Arc<SyncDevice>, direction: usize, seed: u64) {
        let traffic = [&self.upload, &self.download][direction].clone();
        let ((sender, receiver), conditions) =
            (mpsc::channel::<(Instant, Duration, Vec<u8>)>(), self.conditions.clone());
        std::thread::spawn(move || {
            let (mut queue, mut buffer) =
                (Queue { idle_time: Instant::now(), rng: ChaCha8Rng::seed_from_u64(seed) }, [0; MTU]);
            while let Ok(length) = source.recv(&mut buffer) {
                traffic.packet_count.fetch_add(1, Ordering::Relaxed);
                traffic.byte_count.fetch_add(length as u64, Ordering::Relaxed);
                let conditions = conditions.lock().expect("no holder panics")[direction].clone();
                let now = Instant::now();
                traffic.overflow_count.fetch_add(queue.is_full(now, &conditions).into(), Ordering::Relaxed);
                if let Some(time) = queue.schedule_packet(now, length, &conditions) {
                    let _ =
                        sender.send((time, conditions.compute_transfer_time(length as f64), buffer[..length].to_vec()));
                }
            }
        });
        std::thread::spawn(move || deliver_packets(receiver, |packet| _ = destination.send(packet)));
    }
}

/// Takes each packet with its arrival time and its transfer time. A thread that was descheduled still keeps the packets
/// apart, since a burst would exceed the link's bandwidth, which a relay measures by their spacing.
fn deliver_packets(
    packets: impl IntoIterator<Item = (Instant, Duration, Vec<u8>)>,
    mut send_packet: impl FnMut(&[u8]),
) {
    let mut last_send_time = Instant::now();
    for (arrival_time, transfer_time, packet) in packets {
        let send_time = arrival_time.max(last_send_time + transfer_time.saturating_sub(MAX_GAP_REDUCTION));
        std::thread::sleep(send_time.saturating_duration_since(Instant::now()));
        send_packet(&packet);
        last_send_time = Instant::now();
    }
}

/// One direction's drop-tail queue, which holds two round trips.
struct Queue {
    /// When the last accepted packet leaves.
    idle_time: Instant,
    rng: ChaCha8Rng,
}

impl Queue {
    fn is_full(&self, now: Instant, conditions: &LinkConditions) -> bool {
        self.idle_time
            > now + conditions.compute_transfer_time(MIN_QUEUE_BYTES).max(2 * conditions.get_min_round_trip())
    }

    /// Returns the packet's arrival time, or `None` if it is dropped or lost.
    fn schedule_packet(&mut self, now: Instant, length: usize, conditions: &LinkConditions) -> Option<Instant> {
        if self.is_full(now, conditions) {
            return None;
        }
        self.idle_time = self.idle_time.max(now) + conditions.compute_transfer_time(length as f64);
        let delay = Duration::from_secs_f64(self.rng.random_range(conditions.round_trip_ms.clone()) / 2e3);
        (!self.rng.random_bool(conditions.loss_share)).then_some(self.idle_time + delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overdue_packets_are_not_delivered_in_a_burst() {
        let (transfer_time, mut send_times) = (Duration::from_millis(24), Vec::new());
        deliver_packets(vec![(Instant::now(), transfer_time, Vec::new()); 2], |_| send_times.push(Instant::now()));
        assert!(send_times[1] - send_times[0] >= Duration::from_millis(20));
    }

    #[test]
    fn a_burst_leaves_at_the_bandwidth_and_overflows_the_queue() {
        let (now, conditions) = (Instant::now(), LinkProfile::Good.into());
        let mut queue = Queue { idle_time: now, rng: ChaCha8Rng::seed_from_u64(1) };
        let times: Vec<_> = (0..1000).filter_map(|_| queue.schedule_packet(now, 1250, &conditions)).collect();
        // A packet takes 0.2 ms at 50 Mbit/s, and the queue holds 80 ms.
        assert_eq!(times.len(), 401);
        assert_eq!([times[0] - now, times[400] - now], [20_200, 100_200].map(Duration::from_micros));
    }
}
