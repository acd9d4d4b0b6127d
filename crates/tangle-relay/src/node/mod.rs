//! The relay as a [`Node`]: it owns the roles, and runs them until none has more to do.

mod connections;
mod dial_check;
mod dispatch;
mod fleet;
mod monitor;
mod prefetch;
mod provisional;
mod read_monitor;
mod revocation_wait;
mod roster;
mod status;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tangle_core::{PREFETCH_COUNT, PublicKey, RosterError, SecretKey, SignedRoster, TangleId};
use tangle_fleet::{Adoption, FleetLog, Stamp};
use tangle_store::Store;
use tangle_sync::limits::STORE_RETRY_DELAY;
use tangle_sync::{ConnectionId, Engine, Event, Io, Node, Reader, Time};

use self::connections::ConnectionTable;
use self::dial_check::DialCheck;
pub(crate) use self::dial_check::DialMessage;
use self::fleet::FleetDriver;
use self::monitor::ResourceMonitor;
use self::read_monitor::ReadMonitor;
use self::revocation_wait::{RevocationWait, is_wait_required};
pub(crate) use self::roster::{is_fork, is_roster_lost};
use crate::clock::FleetClock;
use crate::context::Context;
use crate::gateway::Gateway;
use crate::home::{Home, needs_signer_log};
use crate::io::RoutingIo;
use crate::limits::{
    BOOTSTRAP_TIMEOUT, EXPIRY_INTERVAL, MEMORY_BYTES_PER_TANGLE, MIN_COLD_GRAPH_BYTES, MIN_GRAPH_BYTES, SCRUB_INTERVAL,
    SPARE_MEMORY_BYTES, TICK_INTERVAL,
};
use crate::loopback::LoopbackQueue;
use crate::mesh::Mesh;
use crate::options::RelayOptions;
use crate::read_batching::ReadBatcher;
use crate::replication::{Replication, load_fleet_log};
use crate::revoked_keys::{RevokedKeys, set_filter_complete};
use crate::shard::{ShardDriver, ShardRouter};
use crate::status::{Counters, RelayStatus};
use crate::values::{read_value, write_value};

/// The newest roster that the relay has adopted, in postcard.
const ROSTER_KEY: &[u8] = b"relay/roster";
/// The absent relays, so that a restart does not begin the delay of their substitutes again.
const ABSENT_RELAYS_KEY: &[u8] = b"relay/absent_relays";

/// A relay without sockets, threads or a clock. The same inputs give the same outputs.
pub struct RelayNode {
    roles: Roles,
    mesh: Mesh,
    engine: Engine,
    options: RelayOptions,
    counters: Counters,
    loopback: LoopbackQueue,
    shards: ShardRouter,
    read_batcher: ReadBatcher,
}

/// The parts that act through a [`Context`].
struct Roles {
    key: SecretKey,
    connections: ConnectionTable,
    dial_check: DialCheck,
    monitor: ResourceMonitor,
    read_monitor: ReadMonitor,
    fleet: FleetDriver,
    gateway: Gateway,
    home: Home,
    clock: FleetClock,
    replication: Replication,
    revoked_keys: RevokedKeys,
    revocation_wait: RevocationWait,
    /// The reader of the last `ProxiedOpen`.
    last_reader: Reader,
    /// The value of [`ABSENT_RELAYS_KEY`].
    absences: Vec<(PublicKey, bool)>,
    /// On the file system of the store, as the driver has last reported it.
    free_bytes: Option<u64>,
    /// Gets each roster version before the relay uses that roster.
    roster_recorder: Option<Box<dyn Fn(u64) + Send>>,
    /// The operator's connections that get the status once their bootstrap is durable, each with its start.
    bootstrap_connections: BTreeMap<ConnectionId, Duration>,
    /// The time of the last call; `None` before the first.
    call_time: Option<Duration>,
    tick_time: Duration,
    expiry_time: Duration,
    write_retry_time: Duration,
    scrub_time: Duration,
}

impl RelayNode {
    /// Creates a relay that follows `roster`, or a newer roster of the same operator that `store` holds.
    /// `seed` must differ between starts.
    pub fn new(
        key: SecretKey,
        roster: SignedRoster,
        options: RelayOptions,
        mut store: Store,
        seed: u64,
    ) -> Result<Self, RosterError> {
        roster.verify(&roster.operator_key)?;
        let stored_roster = read_value::<SignedRoster>(&store, ROSTER_KEY);
        let stored_version = stored_roster.as_ref().map(|stored| stored.roster.version);
        let roster = match stored_roster {
            // A data directory of another network fails here.
            Some(stored) if stored.verify(&roster.operator_key)?.version >= roster.roster.version => stored,
            stored => {
                // Each relay's configuration has the roster that added it.
                if stored.is_none() && roster.roster.version != 1 {
                    set_filter_complete(&mut store, false);
                }
                write_value(&mut store, ROSTER_KEY, &roster);
                roster
            }
        };
        // Relays may share a seed, but not the IDs that they draw.
        let fleet_seed = seed ^ u64::from_le_bytes(key.public_key().0.as_chunks().0[0]);
        let fleet = load_fleet_log(&mut store, key.public_key(), (&roster.roster, stored_version), fleet_seed);
        let mut mesh = Mesh::new(key.public_key(), roster, fleet, ChaCha8Rng::seed_from_u64(seed));
        let absences: Vec<(PublicKey, bool)> = read_value(&store, ABSENT_RELAYS_KEY).unwrap_or_default();
        mesh.restore_absences(&absences);
        store.set_revocation_filter(needs_signer_log);
        let revoked_keys = RevokedKeys::load(&store);
        let revocation_wait = match is_wait_required(&mesh) {
            true => RevocationWait::Filter(revoked_keys.compute_digest()),
            false => RevocationWait::Ended,
        };
        let roles = Roles {
            replication: Replication::new(&mut store, &mesh, seed),
            revoked_keys,
            revocation_wait,
            key,
            connections: ConnectionTable::default(),
            dial_check: DialCheck::default(),
            monitor: ResourceMonitor::default(),
            read_monitor: ReadMonitor::new(seed),
            fleet: FleetDriver::default(),
            gateway: Gateway::default(),
            home: Home::load(&mut store),
            clock: FleetClock::default(),
            last_reader: Reader::Relay,
            absences,
            free_bytes: None,
            roster_recorder: None,
            bootstrap_connections: BTreeMap::new(),
            call_time: None,
            tick_time: Duration::ZERO,
            expiry_time: Duration::ZERO,
            write_retry_time: Duration::ZERO,
            scrub_time: Duration::ZERO,
        };
        let (counters, loopback, shards, read_batcher) = Default::default();
        let mut engine = Engine::new(store);
        if revocation_wait != RevocationWait::Ended {
            engine.start_withholding();
        } else {
            engine.get_store_mut().untrack_first_appends();
        }
        Ok(Self { roles, mesh, engine, options, counters, loopback, shards, read_batcher })
    }

    /// Lets the devices' connections move to the shards of `driver`. Call it at most once.
    pub fn set_shard_driver(&mut self, driver: impl ShardDriver + 'static) {
        self.shards.set_driver(Box::new(driver));
    }

    /// Makes a few devices reach the limits on reads that otherwise take thousands, for tests and simulations.
    #[must_use]
    pub fn with_minimal_read_limits(mut self) -> Self {
        self.read_batcher.rate_override = Some(tangle_sync::Rate::per_second(200, 1));
        self.roles.gateway.override_answer_rate(tangle_sync::Rate::per_second(100, 1));
        self.roles.gateway.override_open_window(2, TICK_INTERVAL);
        self.roles.gateway.override_resync_limit(1);
        self
    }

    /// Calls `recorder` with the present roster version, and with each later one before the relay uses that roster.
    pub(crate) fn set_roster_recorder(&mut self, recorder: impl Fn(u64) + Send + 'static) {
        recorder(self.mesh.get_roster_version());
        self.roles.roster_recorder = Some(Box::new(recorder));
    }

    /// `sender` gets each push notification that is due, and must not block. Without one, another home sends them.
    pub fn set_push_sender(&mut self, sender: impl FnMut(tangle_core::push::Subscription) + Send + 'static) {
        self.roles.home.push.sender = Some(Box::new(sender));
    }

    pub(crate) fn set_adoption_recorder(&mut self, recorder: impl Fn(Adoption) + Send + 'static) {
        self.roles.fleet.recorder = Some(Box::new(recorder));
    }

    /// Returns the stamp that a receipt for a post of `tangle` would have now.
    pub fn create_stamp(&self, tangle: &TangleId) -> Stamp {
        let intervals = self.roles.replication.get_intervals(&self.mesh, tangle);
        self.roles.replication.create_receipt_stamp(&self.mesh, tangle, &intervals)
    }

    pub fn get_roster(&self) -> &SignedRoster {
        self.mesh.get_roster()
    }

    /// Adopts `roster` and passes it on, if it is newer. Returns whether it was.
    pub fn offer_roster(&mut self, now: Time, io: &mut dyn Io, roster: SignedRoster) -> Result<bool, RosterError> {
        self.run_roles(now, io, |roles, context| roles.offer_roster(context, roster))
    }

    /// Has the fleet log commit `roster`, if this relay leads that and `roster` is the successor of the logged one.
    pub fn propose_roster(&mut self, now: Time, io: &mut dyn Io, roster: SignedRoster) -> Result<(), RosterError> {
        self.run_roles(now, io, |roles, context| roles.propose_roster(context, roster))
    }

    pub(crate) fn set_free_bytes(&mut self, free_bytes: Option<u64>) {
        self.roles.free_bytes = free_bytes;
    }

    /// Applies new options. Sessions of identities that are no longer allowed end.
    pub fn set_options(&mut self, now: Time, io: &mut dyn Io, options: RelayOptions) {
        let has_new_limits = self.options.limits != options.limits;
        if has_new_limits {
            self.roles.gateway.reset_rates();
        }
        self.options = options;
        self.run_roles(now, io, |roles, context| {
            context.mesh.apply_options(context.io, context.options);
            roles.replication.apply_options(context);
            roles.gateway.apply_policy(context);
            if has_new_limits {
                roles.gateway.retry_refused_uploads(context);
            }
        });
    }

    /// Applies and passes on the operator's decisions among `records`, which are results of [`Decision::sign`](crate::Decision::sign).
    pub fn offer_decisions(&mut self, now: Time, io: &mut dyn Io, records: &[u8]) {
        self.run_roles(now, io, |roles, context| roles.home.admission.network_policy.merge_decisions(context, records));
    }

    /// Returns why the relay should get no traffic, or `None` if it is ready.
    pub fn find_problem(&self) -> Option<String> {
        self.roles.find_problem(&self.mesh, self.engine.get_store())
    }

    /// Tells whether the relay would report `tangle` as current to a device that asked now.
    pub fn is_current(&mut self, tangle: &TangleId) -> bool {
        self.roles.replication.is_copy_current(&self.mesh, tangle)
    }

    /// Returns the number of relays that this one has a peer connection to, including itself.
    pub fn get_linked_relay_count(&self) -> usize {
        self.mesh.get_connected_count()
    }

    /// Tells whether the listener admits the connections of other relays first, and therefore drops no SYN.
    pub fn are_relays_expected(&self) -> bool {
        self.mesh.are_relays_expected()
    }

    /// Returns the relay's gauges and counters. It visits every stored tangle.
    pub fn get_status(&mut self) -> RelayStatus {
        self.roles.get_status((&self.mesh, &self.engine, &self.shards), &self.options.limits, self.counters)
    }

    pub fn get_store(&self) -> &Store {
        self.engine.get_store()
    }

    pub fn get_store_mut(&mut self) -> &mut Store {
        self.engine.get_store_mut()
    }

    /// Takes the operator's word that the network is new, as `tangle network bootstrap` gives it.
    pub fn bootstrap_disk(&mut self, now: Time, io: &mut dyn Io) {
        self.run_roles(now, io, |roles, context| roles.replication.bootstrap_disk(context));
    }

    /// Takes the operator's word that the unreachable relays do not continue the fleet log, as `tangle network recover` gives it.
    pub fn recover_log(&mut self, now: Time, io: &mut dyn Io) {
        self.run_roles(now, io, |_, context| context.mesh.fleet.request_recovery(context.now.monotonic));
    }

    /// Returns the views of the fleet log that the relay knows, and the ID of its store.
    pub fn get_fleet_log(&self) -> &FleetLog {
        &self.mesh.fleet
    }

    /// Tells the other relays to wait for a restart before they copy anything.
    pub fn announce_shutdown(&self, io: &mut dyn Io) {
        self.mesh.announce_shutdown(io);
    }

    pub fn into_store(mut self) -> Store {
        self.roles.replication.save_progress_reports(self.engine.get_store_mut());
        self.engine.into_store()
    }

    fn receive_loopback_frames(&mut self, now: Time, io: &mut dyn Io) {
        while !self.loopback.is_empty() {
            let frame_count = self.loopback.iterate_frames().len().min(PREFETCH_COUNT);
            // Fewer frames concern one channel, which is in the cache.
            if frame_count > 3 {
                let frames = self.loopback.iterate_frames().take(frame_count);
                self.prefetch_frames(frames.map(|frame| (ConnectionId::LOOPBACK, frame)));
            }
            for _ in 0..frame_count {
                let Some(frame) = self.loopback.pop_frame() else { return };
                self.run_roles(now, io, |roles, context| roles.handle_frame(context, ConnectionId::LOOPBACK, &frame));
            }
        }
    }

    fn run_roles<T>(
        &mut self,
        now: Time,
        driver: &mut dyn Io,
        action: impl FnOnce(&mut Roles, &mut Context) -> T,
    ) -> T {
        let network_time = self.roles.clock.get_median();
        let mut context = Context {
            now: Time { unix_ms: network_time.map_or(now.unix_ms, |time| time.get_time_ms(now)), ..now },
            wall_clock_ms: now.unix_ms,
            network_time,
            io: &mut RoutingIo {
                driver,
                loopback: &mut self.loopback,
                shards: &mut self.shards,
                read_batcher: &mut self.read_batcher,
            },
            mesh: &mut self.mesh,
            engine: &mut self.engine,
            options: &self.options,
            counters: &mut self.counters,
        };
        self.roles.detect_pause(&mut context);
        let result = action(&mut self.roles, &mut context);
        self.roles.handle_mesh_events(&mut context);
        result
    }
}

impl Node for RelayNode {
    fn prefetch_events(&self, events: &[Event]) {
        // A single frame has no other to overlap with.
        if events.len() > 1 {
            self.prefetch_frames(events.iter().filter_map(|event| match event {
                Event::Frame { connection, frame } => Some((*connection, frame)),
                _ => None,
            }));
        }
    }

    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        let _guard = Store::forbid_blocking();
        self.run_roles(now, io, |roles, context| match event {
            Event::Connected { connection, info } => roles.handle_connected(context, connection, info),
            Event::Frame { connection, frame } => roles.handle_frame(context, connection, &frame),
            Event::Closed { connection, reason } => roles.handle_closed(context, connection, &reason),
            Event::JobDone(result) => {
                roles.admit_uploads(context, |engine, io, admission| engine.complete_job(io, result, admission));
                // Damage or a failed write must be known before the next frame is answered.
                roles.handle_engine_events(context);
            }
            Event::Silent { connection } => context.mesh.handle_silent(context.now.monotonic, connection),
            Event::Drained { .. } | Event::Discovered { .. } => {}
        });
        // The local home answers while the session and its route are in the CPU cache.
        self.receive_loopback_frames(now, io);
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        let _guard = Store::forbid_blocking();
        self.engine.renew_send_budget();
        self.shards.update_placement(now, io, self.options.uses_shards, self.options.limits.max_send_queue_bytes);
        for event in self.shards.receive_events(now, io) {
            self.handle_event(now, event, io);
        }
        self.run_roles(now, io, Roles::run_timers);
        let mut has_run_background_work = false;
        loop {
            self.receive_loopback_frames(now, io);
            if self.run_roles(now, io, Roles::flush) || !self.loopback.is_empty() {
                continue;
            }
            if std::mem::replace(&mut has_run_background_work, true) {
                break;
            }
            self.run_roles(now, io, |roles, context| {
                roles.gateway.send_broadcasts(context);
                roles.replication.run_background_work(context, roles.monitor.has_traffic(now.monotonic));
            });
        }
        self.read_batcher.relay_count = self.mesh.get_roster().roster.relays.len();
        self.read_batcher.queueing_delay = self.mesh.queueing.get_delay();
        while let Some(connection) = self.read_batcher.pop_due_connection(now.monotonic) {
            io.write_deferred(connection);
        }
        self.shards.send_batches(now, io, self.options.limits.max_send_queue_bytes);
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        let roles = &self.roles;
        let timeouts = [
            Some(roles.tick_time),
            self.mesh.get_next_timeout(),
            Some(self.mesh.fleet.get_next_timeout()),
            self.engine.get_next_timeout(),
            self.shards.get_next_timeout(),
            self.read_batcher.get_next_timeout(),
            roles.gateway.get_next_timeout(),
            roles.replication.get_next_timeout(&self.engine),
        ];
        timeouts.into_iter().flatten().min().max(roles.call_time)
    }
}

impl Roles {
    /// Treats the first call, and one after a gap in which the other relays gave this one up, as a start.
    #[inline]
    fn detect_pause(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        let previous = self.call_time.replace(now);
        if previous.is_none_or(|time| now > time + TICK_INTERVAL + context.options.peer_timeout) {
            self.restart(context, previous);
        }
    }

    #[cold]
    fn restart(&mut self, context: &mut Context, previous_call_time: Option<Duration>) {
        let now = context.now.monotonic;
        if let Some(time) = previous_call_time {
            tracing::warn!(duration = ?(now - time), "the relay was paused; catching up before it calls anything current");
            self.monitor.record_stall(now);
        }
        context.mesh.restart_connections(now, context.io);
        self.monitor.restart();
        self.read_monitor.restart();
        self.tick_time = now;
        self.gateway.await_peers(now, context.mesh.get_relay_count());
        self.replication.handle_restart(context);
        self.handle_mesh_events(context);
    }

    fn run_timers(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        context.mesh.run_timers(now, context.io, context.options);
        if now < self.tick_time {
            return;
        }
        let lateness = now - std::mem::replace(&mut self.tick_time, now + TICK_INTERVAL);
        self.update_slowness(context, lateness);
        context.io.set_relays_expected(context.mesh.are_relays_expected());
        self.read_monitor.handle_tick(now, lateness, context.engine.get_store_mut(), context.mesh);
        context.mesh.queueing.handle_tick(now);
        context.mesh.update_silent_relays(now, context.io, context.options, self.monitor.get_load(now));
        self.update_disk_state(context);
        if context.mesh.fleet.get_adopted_view().is_some() {
            // A log that has started takes the bootstrap with its next checkpoint.
            let is_done = |_: &_, time: &mut _| context.mesh.is_store_complete() || now >= *time + BOOTSTRAP_TIMEOUT;
            for (connection, _) in Vec::from_iter(self.bootstrap_connections.extract_if(.., is_done)) {
                self.send_status(context, connection);
            }
        }
        let absences = context.mesh.list_absences();
        if absences != self.absences {
            write_value(context.engine.get_store_mut(), ABSENT_RELAYS_KEY, &absences);
            self.absences = absences;
        }
        self.connections.close_expired(context);
        self.dial_check.handle_tick(context);
        if let Some(bounds) = self.clock.update_median(context) {
            self.gateway.announce_time(context, bounds);
        }
        let tangle_count =
            context.engine.get_served_tangle_count().max(context.engine.get_store().get_statistics().tangle_count);
        let spare_bytes = SPARE_MEMORY_BYTES.saturating_sub(tangle_count * MEMORY_BYTES_PER_TANGLE);
        context.engine.get_store_mut().set_cold_graph_budget(spare_bytes.max(MIN_COLD_GRAPH_BYTES));
        context.engine.get_store_mut().set_graph_budget(MIN_GRAPH_BYTES..=MIN_GRAPH_BYTES + spare_bytes);
        context.engine.get_store_mut().age_graphs(now);
        self.gateway.handle_tick(context);
        self.revoked_keys.handle_tick(context, |context| context.mesh.is_store_complete());
        self.home.handle_tick(context, &mut self.replication);
        if self.home.admission.network_policy.handle_tick(context) {
            self.gateway.apply_policy(context);
        }
        self.replication.handle_tick(context);
        self.replication.report_device_roster(context, self.gateway.device_roster.as_ref());
        self.advance_revocation_wait(context);
        if now >= self.write_retry_time && context.engine.get_store().get_write_error().is_some() {
            self.write_retry_time = now + STORE_RETRY_DELAY;
            context.engine.get_store_mut().retry_writes();
        }
        if now >= self.scrub_time && !context.engine.get_store_mut().continue_scrub() {
            self.scrub_time = now + SCRUB_INTERVAL;
        }
        if now >= self.expiry_time {
            self.expiry_time = now + EXPIRY_INTERVAL;
            self.gateway.remove_expired_state(now);
            self.home.remove_expired_state(context);
            self.replication.save_progress_reports(context.engine.get_store_mut());
        }
    }

    /// Runs the deferred work of all roles. Returns whether that may have caused more.
    fn flush(&mut self, context: &mut Context) -> bool {
        self.gateway.flush(context);
        self.replication.flush(context);
        let has_fleet_changed = self.run_fleet_log(context);
        self.answer_link_offers(context);
        self.home.flush(context, &mut self.replication, &self.key);
        for connection in self.gateway.take_closed_connections() {
            self.connections.remove_connection(connection);
        }
        self.monitor.watch_writes(context.engine.get_store_mut(), context.now.monotonic);
        context.engine.flush(context.now, context.io);
        self.handle_engine_events(context) || has_fleet_changed
    }
}
