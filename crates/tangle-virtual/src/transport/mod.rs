//! The machines and links of a virtual network, and their faults.

mod connection;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::PublicKey;
use tangle_store::Lane;
use tangle_sync::{ChannelMessage, ConnectionId, Frame};

use self::connection::Endpoint;
use crate::schedule::Schedule;
use crate::{HostId, NetworkOptions, Stop, Traffic};

#[derive(Default)]
struct Machine {
    address: String,
    /// `None` while no node runs.
    key: Option<PublicKey>,
    is_powered_off: bool,
    is_paused: bool,
    is_tampering: bool,
    is_withholding: bool,
    access_link: AccessLink,
}

/// The impairments of all traffic of one machine.
#[derive(Default)]
pub(crate) struct AccessLink {
    /// Applies only to what the machine sends.
    pub extra_delay: Duration,
    /// Applies to the packets that it sends to a machine that has such a delay too.
    pub group_delay: Duration,
    pub loss_fraction: f64,
    pub bytes_per_second: Option<u64>,
    /// Whether it drops the dials of other machines.
    pub has_firewall: bool,
}

pub(crate) struct Transport {
    pub schedule: Schedule,
    pub options: NetworkOptions,
    pub traffic: Traffic,
    /// The hosts on one side of a shared link, and its bytes per second.
    pub uplink: Option<(Vec<HostId>, u64)>,
    rng: ChaCha8Rng,
    /// Is separate, so that a change to the number of maintenance jobs leaves the rest of a run as it was.
    maintenance_rng: ChaCha8Rng,
    machines: Vec<Machine>,
    cut_links: BTreeSet<(HostId, HostId)>,
    /// The two ends of a connection have IDs that differ in the lowest bit.
    endpoints: BTreeMap<ConnectionId, Endpoint>,
    connection_count: u64,
}

impl Transport {
    pub fn new(seed: u64, options: NetworkOptions) -> Self {
        Self {
            schedule: Schedule::default(),
            options,
            uplink: None,
            traffic: Traffic::default(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            maintenance_rng: ChaCha8Rng::seed_from_u64(!seed),
            machines: Vec::new(),
            cut_links: BTreeSet::new(),
            endpoints: BTreeMap::new(),
            connection_count: 0,
        }
    }

    pub fn add_host(&mut self, address: &str) -> HostId {
        self.machines.push(Machine { address: address.to_owned(), ..Machine::default() });
        HostId(self.machines.len() - 1)
    }

    pub fn get_address(&self, host: HostId) -> &str {
        &self.machines[host.0].address
    }

    pub fn start_host(&mut self, host: HostId, key: PublicKey) {
        let machine = &mut self.machines[host.0];
        (machine.key, machine.is_powered_off) = (Some(key), false);
        self.refresh_endpoints();
    }

    pub fn stop_host(&mut self, host: HostId, stop: Stop) {
        let machine = &mut self.machines[host.0];
        (machine.key, machine.is_paused, machine.is_powered_off) = (None, false, stop == Stop::PowerLoss);
        (machine.is_tampering, machine.is_withholding) = (false, false);
        self.reset_connections(host);
        self.refresh_endpoints();
    }

    pub fn is_paused(&self, host: HostId) -> bool {
        self.machines[host.0].is_paused
    }

    pub fn set_paused(&mut self, host: HostId, is_paused: bool) {
        self.machines[host.0].is_paused = is_paused;
        self.refresh_endpoints();
    }

    pub fn cut_links(&mut self, links: impl IntoIterator<Item = (HostId, HostId)>) {
        self.cut_links.extend(links);
        self.refresh_endpoints();
    }

    pub fn heal_links(&mut self) {
        self.cut_links.clear();
        self.machines.iter_mut().for_each(|machine| machine.access_link = AccessLink::default());
        self.limit_pending_delays();
        self.refresh_endpoints();
    }

    pub fn get_access_link(&mut self, host: HostId) -> &mut AccessLink {
        &mut self.machines[host.0].access_link
    }

    pub fn start_tampering(&mut self, host: HostId) {
        self.machines[host.0].is_tampering = true;
    }

    pub fn start_withholding(&mut self, host: HostId) {
        self.machines[host.0].is_withholding = true;
    }

    /// Sends `frame`, unless `sender` tampers with it.
    pub fn send_or_tamper(&mut self, sender: HostId, connection: ConnectionId, mut frame: Vec<u8>) {
        if self.machines[sender.0].is_withholding
            && let Ok(Frame::Channel { body, .. }) = Frame::decode(connection, &frame.clone().into())
            && let Ok(ChannelMessage::Posts { .. } | ChannelMessage::Bodies(_)) = ChannelMessage::decode(&body)
        {
            return;
        }
        match self.machines[sender.0].is_tampering.then(|| self.rng.random_range(0..16)) {
            Some(0 | 1) => return,
            Some(2 | 3) => {
                let offset = self.rng.random_range(0..frame.len());
                frame[offset] ^= 1 << self.rng.random_range(0..8);
            }
            Some(4) => self.send_frame(connection, frame.clone().into()),
            _ => {}
        }
        self.send_frame(connection, frame.into());
    }

    pub fn draw_flush_delay(&mut self) -> Duration {
        self.rng.random_range(self.options.flush_delay.clone())
    }

    pub fn draw_job_delay(&mut self, lane: Lane) -> Duration {
        self.rng.random_range(match lane {
            Lane::Compute => self.options.compute_job_time.clone(),
            Lane::Disk => self.options.disk_job_time.clone(),
            Lane::Maintenance => return self.maintenance_rng.random_range(self.options.disk_job_time.clone()),
            Lane::Read => return self.maintenance_rng.random_range(self.options.compute_job_time.clone()),
        })
    }

    fn draw_latency(&mut self, sender: HostId) -> Duration {
        self.rng.random_range(self.options.latency.clone()) + self.machines[sender.0].access_link.extra_delay
    }

    fn get_group_delay(&self, sender: HostId, receiver: HostId) -> Duration {
        self.machines[sender.0].access_link.group_delay.min(self.machines[receiver.0].access_link.group_delay)
    }

    /// Returns whether packets from `sender` reach `receiver`.
    pub fn is_link_up(&self, sender: HostId, receiver: HostId) -> bool {
        !self.cut_links.contains(&(sender, receiver))
            && [sender, receiver].iter().all(|host| !self.machines[host.0].is_powered_off)
    }

    fn refresh_endpoints(&mut self) {
        for id in self.endpoints.keys().copied().collect::<Vec<_>>() {
            self.refresh_endpoint(id);
        }
    }
}
