//! The relay's health, as it tells it to the other relays, to its operator and to monitoring.

use std::time::Duration;

use tangle_core::SignedRoster;
use tangle_store::Store;
use tangle_sync::Engine;

use super::monitor::DiskState;
use super::revocation_wait::RevocationWait;
use super::{Roles, is_roster_lost};
use crate::context::Context;
use crate::limits::{RelayLimits, STALLED_COMMIT_TIMEOUT};
use crate::mesh::Mesh;
use crate::message::Health;
use crate::placement::{RelayId, can_hold_all_copies};
use crate::replication::describe_lost_roster;
use crate::shard::ShardRouter;
use crate::status::{Counters, HostStatus, RelayStatus, StatusDetails};

impl Roles {
    /// Makes the other relays route around this one while its commits or reads fail or hang.
    pub(super) fn update_disk_state(&mut self, context: &mut Context) {
        let (store, is_unreadable) = (context.engine.get_store(), self.read_monitor.is_withdrawn());
        let Some(previous_state) = self.monitor.update_state(store, context.now.monotonic, is_unreadable) else {
            return;
        };
        match self.monitor.disk_state {
            DiskState::Unreadable => tracing::error!("other relays take over until reads succeed"),
            DiskState::Writable if previous_state == DiskState::Unreadable => tracing::info!("this relay serves again"),
            DiskState::Writable => tracing::info!("writing to the store works again"),
            DiskState::Stalled => tracing::error!("a commit hangs; other relays take over until it ends"),
            DiskState::Failed => {
                let error = store.get_write_error();
                tracing::error!(error, "cannot write to the store; other relays take over until a write succeeds");
            }
        }
        let is_writable = self.monitor.disk_state == DiskState::Writable;
        let health = Health { is_writable, ..context.mesh.get_health(RelayId::LOCAL) };
        context.mesh.set_health(context.io, RelayId::LOCAL, health);
        if [previous_state, self.monitor.disk_state].contains(&DiskState::Failed) {
            self.replication.forget_currentness(context);
        } else if is_writable {
            // The channels stay open, so that a fleet whose disks are all overloaded gets no further work.
            self.replication.start_epoch(context, None);
        }
    }

    /// Runs once a tick, which is `lateness` behind its time.
    pub(super) fn update_slowness(&mut self, context: &mut Context, lateness: Duration) {
        let (now, counters, mesh) = (context.now.monotonic, &*context.counters, &mut *context.mesh);
        (self.monitor.tolerance, self.monitor.is_fleet_congested) =
            (mesh.get_delay_tolerance(), mesh.is_congested(now));
        self.monitor.handle_tick(now, lateness, counters);
        if self.monitor.has_traffic(now) {
            mesh.probe_relays(now, context.io);
        }
        if !mesh.has_shed_work() {
            self.monitor.shorten_hold_times(now);
        }
        let slow_resource = self.monitor.update_slow_resource(now, mesh.is_network_slow(now));
        let health = mesh.get_health(RelayId::LOCAL);
        match slow_resource {
            _ if slow_resource == health.slow_resource => {}
            Some(resource) => tracing::warn!(?resource, "this relay is slow; others take over its work if they can"),
            None => tracing::info!("this relay is no longer slow"),
        }
        mesh.set_health(context.io, RelayId::LOCAL, Health { slow_resource, ..health });
        mesh.update_avoided_relays(now, self.monitor.get_load(now));
        mesh.update_excluded_relays(now);
        mesh.update_overloaded_relays();
        let was_absent = mesh.is_excluded_for_starvation(RelayId::LOCAL);
        mesh.update_impairment(now, context.io, self.monitor.get_load(now), |mesh| {
            self.replication.has_last_copy(mesh)
        });
        mesh.fleet.set_steady(self.monitor.is_steady(now) && !mesh.is_starved(RelayId::LOCAL));
        // The other relays have sent it no posts meanwhile.
        if was_absent && !mesh.is_starved(RelayId::LOCAL) {
            self.replication.forget_currentness(context);
        }
    }

    fn list_reached_limits(&self, limits: &RelayLimits, send_queue_bytes: usize) -> Vec<String> {
        let usages = [
            ("max_connections", self.gateway.get_session_count(), limits.max_connections),
            ("max_subscriptions", self.gateway.get_subscription_count(), limits.max_subscriptions),
            ("max_send_queue_bytes", send_queue_bytes, limits.max_send_queue_bytes),
            ("max_mailbox_storage_bytes", self.home.get_mailbox_bytes(), limits.max_mailbox_storage_bytes),
        ];
        // A refused request would have exceeded the limit, so the usage stays just below it.
        let reached = usages.into_iter().filter(|(_, usage, limit)| *usage >= limit - limit / 64);
        reached.map(|(name, ..)| name.to_owned()).collect()
    }

    /// Returns why the relay should get no traffic, or `None` if it is ready.
    pub(super) fn find_problem(&self, mesh: &Mesh, store: &Store) -> Option<String> {
        if let Some(error) = store.get_write_error() {
            Some(format!("the store cannot be written: {error}; free disk space or replace the disk"))
        } else if self.monitor.disk_state == DiskState::Stalled {
            Some(format!("a commit has hung for over {STALLED_COMMIT_TIMEOUT:?}; check the disk"))
        } else if let Some(problem) = self.read_monitor.get_problem() {
            Some(problem.to_owned())
        } else if !mesh.is_in_service(RelayId::LOCAL) {
            Some("the roster lists this relay as draining, or not at all".to_owned())
        } else if let Some(problem) = self.dial_check.find_problem() {
            Some(problem)
        } else {
            let problem = self.replication.find_problem(mesh).or_else(|| self.home.find_problem());
            let wait = matches!(self.revocation_wait, RevocationWait::Filter(_))
                .then_some("new members-only posts are withheld until another relay has sent its revocations");
            let lost_roster = problem.and_then(|_| describe_lost_roster(mesh, store));
            let problems = Vec::from_iter(problem.into_iter().chain(lost_roster.as_deref()).chain(wait));
            Some(problems.join("; ")).filter(|text| !text.is_empty())
        }
    }

    pub(super) fn get_status(
        &mut self,
        (mesh, engine, shards): (&Mesh, &Engine, &ShardRouter),
        limits: &RelayLimits,
        counters: Counters,
    ) -> RelayStatus {
        let (statistics, now) = (engine.get_store().get_statistics(), self.call_time.unwrap_or_default());
        let send_queue_bytes = shards.sum_usage().sum_bytes();
        let is_lost = |signed: &&SignedRoster| is_roster_lost(&mesh.get_roster().roster, &signed.roster);
        let mut status = RelayStatus {
            roster_version: mesh.get_roster_version(),
            problem: self.find_problem(mesh, engine.get_store()),
            is_writable: mesh.is_available(RelayId::LOCAL),
            slow_resource: mesh.get_health(RelayId::LOCAL).slow_resource,
            reached_limits: self.list_reached_limits(limits, send_queue_bytes),
            duplicates: mesh.list_duplicates(now),
            commit_delay_ms: self.monitor.get_commit_delay(now).as_millis() as u64,
            may_have_unreachable_tangles: can_hold_all_copies(&mesh.get_roster().roster, |relay| {
                mesh.find_listed_relay(&relay.key).is_none_or(|id| mesh.get_connection(id).is_none())
            }),
            connected_relay_count: mesh.get_connected_count() as u64,
            roster_relay_count: mesh.get_relay_count() as u64,
            connection_count: self.gateway.get_session_count() as u64,
            subscription_count: self.gateway.get_subscription_count() as u64,
            channel_count: engine.get_channel_count() as u64,
            tangle_count: statistics.tangle_count as u64,
            loaded_graph_count: statistics.loaded_graph_count as u64,
            graph_memory_bytes: statistics.graph_memory_bytes as u64,
            send_queue_bytes: send_queue_bytes as u64,
            sharded_connection_count: shards.get_moved_connection_count() as u64,
            held_bytes: statistics.held_bytes as u64,
            clock_offset_ms: self.clock.get_offset_ms(),
            mailbox_bytes: self.home.get_mailbox_bytes() as u64,
            disk_bytes: statistics.disk_bytes,
            committed_post_count: statistics.committed_post_count,
            commit_count: statistics.commit_count,
            write_failure_count: statistics.write_failure_count,
            damage_count: statistics.damage_count,
            counters,
            is_undialable: self.dial_check.is_undialable(),
            has_forked_roster: self.replication.get_forked_roster().is_some(),
            policy: self.home.admission.network_policy.get_status(engine.get_store(), limits),
            fleet: Some(mesh.fleet.get_status(now)),
            host: Some(HostStatus { release: env!("CARGO_PKG_VERSION").to_owned(), free_bytes: self.free_bytes }),
            tables: Some(self.home.admission.network_policy.get_table_status(mesh, engine.get_store())),
            details: StatusDetails {
                is_copying_mailboxes: self.home.is_copying_mailboxes(mesh),
                irreplaceable_relays: self.replication.list_irreplaceable_relays(mesh),
                device_roster: self.gateway.device_roster.as_ref().filter(is_lost).cloned(),
                ..StatusDetails::default()
            },
            ..RelayStatus::default()
        };
        self.replication.count_copies((mesh, engine), now, &mut status);
        status
    }
}
