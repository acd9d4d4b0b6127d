//! Running the fleet log: its writes and messages, and telling the roles of what it has changed.

use tangle_fleet::{Adoption, FleetLog, History, LogId, Origin, StoreId};
use tangle_store::{BarrierId, StoreEvent};
use tangle_sync::send_urgent_relay_message;

use super::Roles;
use crate::context::Context;
use crate::message::RelayMessage;
use crate::replication::{FLEET_LOG_KEY, set_origin};

/// What the roles depend on.
#[derive(Clone, Copy, PartialEq, Eq)]
struct FleetSummary {
    log: Option<LogId>,
    store: StoreId,
    view: u64,
    adopted_view: Option<u64>,
}

impl FleetSummary {
    fn new(fleet: &FleetLog) -> Self {
        let (view, adopted_view) = (fleet.get_history().get_view(), fleet.get_adopted_view());
        Self { log: fleet.get_log_id(), store: fleet.get_store(), view, adopted_view }
    }
}

#[derive(Default)]
pub(super) struct FleetDriver {
    write_barrier: Option<BarrierId>,
    summary: Option<FleetSummary>,
    /// Gets each adoption before the relay acts in its view.
    pub recorder: Option<Box<dyn Fn(Adoption) + Send>>,
    recorded_adoption: Option<Adoption>,
}

impl FleetDriver {
    pub fn handle_store_event(&mut self, context: &mut Context, event: &StoreEvent) {
        if let StoreEvent::BarrierReached { barrier } = event
            && self.write_barrier.take_if(|awaited| awaited == barrier).is_some()
        {
            context.mesh.fleet.finish_write();
            // The announcement of a view precedes all that this relay says in it.
            send_fleet_messages(context);
        }
    }
}

pub(super) fn send_fleet_messages(context: &mut Context) {
    for (key, message) in context.mesh.fleet.take_messages() {
        let relay = context.mesh.find_listed_relay(&key).filter(|&relay| context.mesh.has_fleet_log_feature(relay));
        let Some(connection) = relay.and_then(|relay| Some(context.mesh.get_connection(relay)?.id)) else { continue };
        let is_queue_empty = context.io.get_queued_bytes(connection) == 0;
        match context.mesh.fleet.record_send(&key, &message, is_queue_empty) {
            true => send_urgent_relay_message(context.io, connection, &RelayMessage::Fleet(message)),
            false => RelayMessage::Fleet(message).send_on(context.io, connection),
        }
    }
}

fn log_view(history: &History) {
    let (view, membership) = (history.get_view(), history.get_membership());
    let list_excluded = || {
        let excluded = membership.iterate_members().filter(|(_, member)| !member.is_included);
        Vec::from_iter(excluded.map(|(relay, _)| &relay.address))
    };
    let (is_checkpoint, gap_count) = (history.count_pending_memberships() == 0, history.count_gaps());
    let roster_version = membership.get_roster().version;
    tracing::debug!(view, roster_version, is_checkpoint, gap_count, excluded = ?list_excluded(), "learnt a view");
}

impl Roles {
    /// Returns whether the log has changed.
    pub(super) fn run_fleet_log(&mut self, context: &mut Context) -> bool {
        if context.mesh.fleet.get_next_timeout() <= context.now.monotonic {
            context.mesh.fleet.advance(context.now.monotonic, context.options.peer_timeout);
        }
        if let Some(bytes) = context.mesh.fleet.start_write() {
            context.engine.get_store_mut().put_value(FLEET_LOG_KEY, bytes);
            self.fleet.write_barrier = Some(context.engine.get_store_mut().request_barrier());
        }
        let has_changed = self.apply_fleet_changes(context);
        send_fleet_messages(context);
        has_changed
    }

    /// Returns whether there were any.
    pub(super) fn apply_fleet_changes(&mut self, context: &mut Context) -> bool {
        let adoption = context.mesh.fleet.get_adoption();
        if self.fleet.recorded_adoption.replace(adoption) != Some(adoption) {
            self.fleet.recorder.iter().for_each(|recorder| recorder(adoption));
        }
        self.adopt_logged_roster(context);
        let summary = FleetSummary::new(&context.mesh.fleet);
        let previous = self.fleet.summary.replace(summary);
        if previous == Some(summary) {
            return false;
        }
        let is_new_log = previous.is_none_or(|previous| previous.log != summary.log);
        if is_new_log {
            summary.log.inspect(|log| tracing::info!(log.generation, summary.view, "joined a fleet log"));
            summary.log.inspect(|_| set_origin(context.engine.get_store_mut(), Origin::EarlierRun));
            self.gateway.discard_stamps();
        }
        if previous.is_some_and(|previous| previous.view != summary.view) {
            log_view(context.mesh.fleet.get_history());
        }
        context.mesh.index_membership();
        self.replication.handle_view_change(
            context.mesh,
            is_new_log || previous.is_some_and(|previous| previous.store != summary.store),
        );
        true
    }
}
