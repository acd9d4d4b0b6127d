//! Runs [`Node`]s on a virtual clock and network. One seed gives one trace.
//!
//! Connections behave like the product's TCP transport: frames arrive in order, a cut link stalls them until the
//! keepalive timeout, and a killed process resets them while a power loss is silent. Heartbeats are computed, not
//! sent, so idle time costs nothing.

mod discovery;
mod host_io;
mod options;
mod processor;
mod schedule;
mod trace;
mod transport;

use std::any::Any;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tangle_core::PublicKey;
use tangle_store::{Job, Lane};
use tangle_sync::{Event, Io, Node, Time};

use host_io::HostIo;
pub use options::{NetworkOptions, START_UNIX_MS};
use processor::Processor;
pub use processor::{DutyCycle, WorkCost};
use schedule::Action;
use transport::Transport;

/// The resolution of a node's timers, as in a real poll call.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// A machine with an address. It runs at most one node at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HostId(pub usize);

/// How a node stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// The kernel closes the node's connections.
    Kill,
    /// Peers notice nothing until their timeouts.
    PowerLoss,
}

/// Totals over all hosts.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    pub dial_count: u64,
    /// Heartbeats are not frames.
    pub frame_count: u64,
    pub frame_bytes: u64,
    pub deferred_broadcast_count: u64,
    /// By sender and receiver.
    link_bytes: BTreeMap<(HostId, HostId), u64>,
    /// The number of times at which frames of channels have left, and the last of those times.
    channel_writes: BTreeMap<(HostId, HostId), (u64, Duration)>,
}

impl Traffic {
    /// Returns the number of writes from `sender` to `receiver` that had a frame of a channel.
    pub fn count_channel_writes(&self, sender: HostId, receiver: HostId) -> u64 {
        self.channel_writes.get(&(sender, receiver)).map_or(0, |(count, _)| *count)
    }

    /// Returns the frame bytes between `side` and all other hosts, in both directions.
    pub fn count_crossing_bytes(&self, side: &[HostId]) -> u64 {
        let crossing = self.link_bytes.iter().filter(|((from, to), _)| side.contains(from) != side.contains(to));
        crossing.map(|(_, byte_count)| byte_count).sum()
    }
}

trait AnyNode: Node + Any {}

impl<T: Node + Any> AnyNode for T {}

#[derive(Default)]
struct Host {
    node: Option<Box<dyn AnyNode>>,
    conditions: Conditions,
    responder: discovery::Responder,
    /// The time of the flush that is scheduled, if any.
    flush_time: Option<Duration>,
    /// Events that arrived while the node was paused.
    backlog: VecDeque<Event>,
    /// Each with the time at which it was spawned.
    jobs: BTreeMap<u64, (Duration, Job)>,
}

/// The state of a machine that outlasts its node.
#[derive(Clone, Copy, Default)]
struct Conditions {
    clock_offset_ms: i64,
    disk_delay: Duration,
    duty_cycle: Option<DutyCycle>,
    /// `None` if work takes no time.
    processor: Option<Processor>,
    is_discovery_enabled: bool,
}

pub struct Network {
    hosts: Vec<Host>,
    transport: Transport,
    job_count: u64,
    step_count: u64,
    trace: blake3::Hasher,
}

impl Network {
    pub fn new(seed: u64, options: NetworkOptions) -> Self {
        let transport = Transport::new(seed, options);
        Self { hosts: Vec::new(), transport, job_count: 0, step_count: 0, trace: blake3::Hasher::new() }
    }

    /// Adds a machine that accepts connections to `address` while it runs a node.
    pub fn add_host(&mut self, address: &str) -> HostId {
        self.hosts.push(Host::default());
        self.transport.add_host(address)
    }

    /// Starts `node`, which authenticates with `key`, on a host that runs none.
    pub fn start_node(&mut self, host: HostId, key: PublicKey, node: impl Node + 'static) {
        assert!(!self.is_running(host), "{host:?} already runs a node");
        self.hosts[host.0].node = Some(Box::new(node));
        self.transport.start_host(host, key);
        if self.hosts[host.0].conditions.is_discovery_enabled {
            self.enable_discovery(host);
        }
        self.request_flush(host);
    }

    /// Drops the host's node without a shutdown, and returns its unfinished jobs. Running one of those against a
    /// failing disk simulates a write that the stop interrupted.
    pub fn stop_node(&mut self, host: HostId, stop: Stop) -> Vec<Job> {
        self.transport.stop_host(host, stop);
        let conditions = self.hosts[host.0].conditions;
        let stopped = std::mem::replace(&mut self.hosts[host.0], Host { conditions, ..Host::default() });
        stopped.jobs.into_values().map(|(_, job)| job).collect()
    }

    pub fn is_running(&self, host: HostId) -> bool {
        self.hosts[host.0].node.is_some()
    }

    pub fn is_paused(&self, host: HostId) -> bool {
        self.transport.is_paused(host)
    }

    /// Freezes or wakes a node, like `SIGSTOP` and `SIGCONT`.
    pub fn set_paused(&mut self, host: HostId, is_paused: bool) {
        self.transport.set_paused(host, is_paused);
        if !is_paused {
            for event in std::mem::take(&mut self.hosts[host.0].backlog) {
                self.deliver_event(host, event);
            }
            self.request_flush(host);
        }
    }

    /// Silently drops the packets of each `(sender, receiver)` pair, in addition to the present cuts.
    pub fn cut_links(&mut self, links: impl IntoIterator<Item = (HostId, HostId)>) {
        self.transport.cut_links(links);
    }

    /// Cuts `side` off from all other hosts, in both directions.
    pub fn partition_hosts(&mut self, side: &[HostId]) {
        let others = (0..self.hosts.len()).map(HostId).filter(|host| !side.contains(host));
        self.cut_links(others.flat_map(|other| side.iter().flat_map(move |&host| [(host, other), (other, host)])));
    }

    /// Silently drops the dials to `host`, until `heal_links`. Its own dials and its open connections work.
    pub fn block_inbound_dials(&mut self, host: HostId) {
        self.transport.get_access_link(host).has_firewall = true;
    }

    /// Ends all cuts, firewalls, extra delays, packet loss and bandwidth limits.
    pub fn heal_links(&mut self) {
        self.transport.heal_links();
    }

    /// Adds `delay` to everything that `host` sends, until `heal_links`.
    pub fn set_extra_delay(&mut self, host: HostId, delay: Duration) {
        self.transport.get_access_link(host).extra_delay = delay;
    }

    /// Adds `delay` to the frames between any two of `hosts`, until `heal_links`.
    pub fn set_delay_among(&mut self, hosts: &[HostId], delay: Duration) {
        hosts.iter().for_each(|&host| self.transport.get_access_link(host).group_delay = delay);
    }

    /// Loses `fraction` of the packets to and from `host`, until `heal_links`. Each loss delays its frame and the later
    /// ones by a retransmission timeout.
    pub fn set_packet_loss(&mut self, host: HostId, fraction: f64) {
        assert!((0.0..1.0).contains(&fraction), "fraction is {fraction}; expected at least 0 and less than 1");
        self.transport.get_access_link(host).loss_fraction = fraction;
    }

    /// Limits each direction of `host` to `bytes_per_second`, which its busy connections share, until `heal_links`.
    pub fn set_bandwidth(&mut self, host: HostId, bytes_per_second: u64) {
        self.transport.get_access_link(host).bytes_per_second = Some(bytes_per_second);
    }

    /// Makes the busy connections between `side` and the other hosts share `bytes_per_second` in each direction.
    pub fn set_uplink_bandwidth(&mut self, side: &[HostId], bytes_per_second: u64) {
        self.transport.uplink = Some((side.to_vec(), bytes_per_second));
    }

    /// Replaces [`NetworkOptions::queue_scale`].
    pub fn set_queue_scale(&mut self, queue_scale: usize) {
        self.transport.options.queue_scale = queue_scale;
    }

    /// Makes each disk job of `host` take at least `delay`, also those that have started.
    pub fn set_disk_delay(&mut self, host: HostId, delay: Duration) {
        self.hosts[host.0].conditions.disk_delay = delay;
        for (number, _) in self.hosts[host.0].jobs.iter().filter(|(_, (_, job))| job.lane() == Lane::Disk) {
            self.transport.schedule.push_action(self.get_elapsed(), host, Action::FinishJob(*number));
        }
    }

    /// Starves the host's node of CPU time, or with `None` ends that.
    pub fn set_duty_cycle(&mut self, host: HostId, duty_cycle: Option<DutyCycle>) {
        self.hosts[host.0].conditions.duty_cycle = duty_cycle;
    }

    /// Makes the frames of the host's node take time, in which it handles nothing else. With `None` they take none.
    pub fn set_work_cost(&mut self, host: HostId, cost: Option<WorkCost>) {
        self.hosts[host.0].conditions.processor = cost.map(|cost| Processor::new(cost, self.get_elapsed()));
    }

    /// Returns the virtual time at which `host` dialled its oldest established connection to `address`.
    pub fn get_connection_start(&self, host: HostId, address: &str) -> Option<Duration> {
        self.transport.get_connection_start(host, address)
    }

    /// Makes the host's node dishonest until it stops: it withholds, alters or repeats a third of its frames.
    pub fn start_tampering(&mut self, host: HostId) {
        self.transport.start_tampering(host);
    }

    /// Makes the host's node dishonest until it stops: it follows the protocol, and none of its posts or bodies are sent.
    pub fn start_withholding(&mut self, host: HostId) {
        self.transport.start_withholding(host);
    }

    /// Sets the error of the host's wall clock. Its monotonic clock is unaffected.
    pub fn set_clock_offset(&mut self, host: HostId, offset_ms: i64) {
        self.hosts[host.0].conditions.clock_offset_ms = offset_ms;
    }

    /// Advances all clocks at once with nothing running in between, as if every machine had been suspended.
    pub fn skip_time(&mut self, duration: Duration) {
        self.transport.schedule.skip_time(duration);
    }

    /// Returns the virtual time since the network was created.
    pub fn get_elapsed(&self) -> Duration {
        self.transport.schedule.get_now()
    }

    /// Returns the clocks as `host` sees them.
    pub fn get_time(&self, host: HostId) -> Time {
        let monotonic = self.get_elapsed();
        let unix_ms = START_UNIX_MS + monotonic.as_millis() as u64;
        Time { monotonic, unix_ms: unix_ms.saturating_add_signed(self.hosts[host.0].conditions.clock_offset_ms) }
    }

    /// Returns the traffic since the previous call.
    pub fn take_traffic(&mut self) -> Traffic {
        std::mem::take(&mut self.transport.traffic)
    }

    pub fn get_step_count(&self) -> u64 {
        self.step_count
    }

    /// Returns a hash of the time, host and contents of every event so far.
    pub fn get_trace_digest(&self) -> [u8; 32] {
        self.trace.finalize().into()
    }

    /// Returns the host's node for inspection. Panics unless it runs a node of type `N`.
    pub fn get_node<N: Node + 'static>(&mut self, host: HostId) -> &mut N {
        downcast_node(self.hosts[host.0].node.as_deref_mut())
    }

    /// Makes an outside call on the host's node, and schedules its flush. Panics unless it runs a node of type `N`.
    pub fn call_node<N: Node + 'static, R>(
        &mut self,
        host: HostId,
        call: impl FnOnce(&mut N, Time, &mut dyn Io) -> R,
    ) -> R {
        let result = self.enter_node(host, |node, now, io| call(downcast_node(Some(node)), now, io));
        self.request_flush(host);
        result.unwrap_or_else(|| panic!("{host:?} runs no node"))
    }

    /// Schedules a flush, as after a change that was made through `get_node`.
    pub fn request_flush(&mut self, host: HostId) {
        self.schedule_flush(host, self.get_elapsed());
    }

    /// Hands `event` to the host's node, if it runs one.
    pub fn deliver_event(&mut self, host: HostId, event: Event) {
        if self.is_paused(host) {
            return self.hosts[host.0].backlog.push_back(event);
        }
        self.trace.update(&self.get_elapsed().as_nanos().to_le_bytes()).update(&host.0.to_le_bytes());
        if let Event::Frame { frame, .. } = &event {
            self.trace.update(frame);
            let now = self.get_elapsed();
            if let Some(processor) = &mut self.hosts[host.0].conditions.processor {
                processor.start_work(now);
                processor.charge_frames(1, frame.len() as u64);
            }
        }
        self.enter_node(host, |node, now, io| {
            tracing::trace!("{}", trace::describe_event(&event));
            node.handle_event(now, event, io);
        });
        let flush_time = self.get_elapsed() + self.transport.draw_flush_delay();
        self.schedule_flush(host, flush_time);
    }

    /// Runs the next action that is due by the virtual time `deadline`, and returns the host that it concerned.
    /// If there is none, advances the clock to `deadline` and returns `None`.
    pub fn run_step(&mut self, deadline: Duration) -> Option<HostId> {
        let (host, time, action) = self.transport.schedule.pop_due(deadline)?;
        self.step_count += 1;
        let (Conditions { duty_cycle, processor, .. }, now) = (self.hosts[host.0].conditions, self.get_elapsed());
        let free_time = processor.map(|processor| processor.free_time).filter(|time| *time > now);
        match (action, duty_cycle.and_then(|cycle| cycle.find_resume_time(now)).or(free_time)) {
            (Action::Flush, _) if self.hosts[host.0].flush_time != Some(time) => {}
            (Action::Flush, Some(resume_time)) => {
                self.hosts[host.0].flush_time = None;
                self.schedule_flush(host, resume_time);
            }
            (_, Some(resume_time)) => self.transport.schedule.push_action(resume_time, host, action),
            (Action::Flush, None) => self.flush_node(host),
            (Action::Announce, None) => self.announce_host(host),
            (Action::FinishJob(number), None) => self.finish_job(host, number),
            (Action::Connection(connection, action), None) => {
                if let Some(event) = self.transport.run_action(connection, action) {
                    self.deliver_event(host, event);
                }
            }
        }
        Some(host)
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.get_elapsed() + duration;
        while self.run_step(deadline).is_some() {}
    }

    fn finish_job(&mut self, host: HostId, number: u64) {
        let Some((start_time, job)) = self.hosts[host.0].jobs.remove(&number) else { return };
        let end_time = start_time.saturating_add(self.hosts[host.0].conditions.disk_delay);
        if job.lane() == Lane::Disk && end_time > self.get_elapsed() {
            self.hosts[host.0].jobs.insert(number, (start_time, job));
            return self.transport.schedule.push_action(end_time, host, Action::FinishJob(number));
        }
        self.deliver_event(host, Event::JobDone(job.run()));
    }

    fn flush_node(&mut self, host: HostId) {
        self.hosts[host.0].flush_time = None;
        if self.is_paused(host) {
            return;
        }
        let next_timeout = self.enter_node(host, |node, now, io| {
            node.flush(now, io);
            node.get_next_timeout()
        });
        if let Some(time) = next_timeout.flatten() {
            self.schedule_flush(host, time.max(self.get_elapsed() + TIMER_RESOLUTION));
        }
    }

    fn schedule_flush(&mut self, host: HostId, time: Duration) {
        if self.hosts[host.0].flush_time.is_none_or(|scheduled| time < scheduled) {
            self.hosts[host.0].flush_time = Some(time);
            self.transport.schedule.push_action(time, host, Action::Flush);
        }
    }

    fn enter_node<R>(
        &mut self,
        host: HostId,
        call: impl FnOnce(&mut dyn AnyNode, Time, &mut dyn Io) -> R,
    ) -> Option<R> {
        let now = self.get_time(host);
        let _span =
            tracing::error_span!("host", address = self.transport.get_address(host), time = ?now.monotonic).entered();
        let Host { node, jobs, responder, conditions: Conditions { processor, .. }, .. } = &mut self.hosts[host.0];
        processor.iter_mut().for_each(|processor| processor.start_work(now.monotonic));
        let Traffic { frame_count, frame_bytes, .. } = self.transport.traffic;
        let (transport, idle_time) = (&mut self.transport, processor.map(|processor| processor.idle_time));
        let mut io = HostIo { host, transport, responder, jobs, job_count: &mut self.job_count, idle_time };
        let result = call(node.as_deref_mut()?, now, &mut io);
        if let Some(processor) = processor {
            let traffic = &self.transport.traffic;
            processor.charge_frames(traffic.frame_count - frame_count, traffic.frame_bytes - frame_bytes);
        }
        Some(result)
    }
}

fn downcast_node<N: Any>(node: Option<&mut dyn AnyNode>) -> &mut N {
    let node = node.and_then(|node| (node as &mut dyn Any).downcast_mut());
    node.unwrap_or_else(|| panic!("the host runs no {}", std::any::type_name::<N>()))
}
