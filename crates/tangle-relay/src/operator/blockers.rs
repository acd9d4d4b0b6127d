//! The one rule for "another relay may stop now". `network status --wait` and `remove-relay` both wait for it.

use tangle_core::PublicKey;

use super::{NetworkStatus, RelayReport};
use crate::RelayStatus;
use crate::limits::QUORUM_COUNT;

/// A reason for which no relay may stop yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StopBlocker {
    /// The unreachable relays and those with new disks can be all homes of a tangle.
    UncountedTangles,
    /// A saved post or file may be on unreachable relays alone.
    UnreachableCopies,
    /// Posts, files or retained copies.
    TangleCopies,
    /// Invite messages or push registrations.
    MailboxCopies,
    /// The operator's decisions, or the sponsors.
    TableCopies,
    /// A relay has a problem, an incomplete store or an overdue commit, or lacks a connection to an answering one.
    UnreadyRelay,
    /// The fleet log has no leader, or a view is due.
    FleetLog,
    /// Only the retained copies that a relay of an earlier release cannot exchange are missing.
    Upgrade,
    /// An answering relay stays excluded, so it would not act for its tangles in place of the stopped one.
    DampedRelay,
}

fn list_unmerged_relays(report: &RelayReport) -> &[PublicKey] {
    report.status.as_ref().and_then(|status| status.tables.as_ref()).map_or(&[], |tables| &tables.unmerged_relays)
}

impl NetworkStatus {
    /// Returns the first reason for which the loss of one more relay could lose something or make it unavailable.
    pub fn find_stop_blocker(&self) -> Option<StopBlocker> {
        self.list_stop_blockers().first().copied()
    }

    pub(super) fn list_stop_blockers(&self) -> Vec<StopBlocker> {
        let statuses = || self.relays.iter().filter_map(|report| report.status.as_ref());
        let log = self.fleet_log.as_ref();
        let lacks_only_upgrade = |status: &RelayStatus| {
            (status.under_replicated_count, status.pending_repair_count) == (status.details.awaiting_upgrade_count, 0)
        };
        // The log starts once most stores are complete, and no relay runs the release before it.
        let is_log_due = 2 * statuses().filter(|status| status.is_store_complete).count() > self.relays.len()
            && statuses().all(|status| status.fleet.is_some());
        let checks = [
            (StopBlocker::UncountedTangles, self.may_have_unreachable_tangles),
            (StopBlocker::UnreachableCopies, self.has_irreplaceable_relay()),
            (StopBlocker::TangleCopies, self.under_replicated_count > 0 && !statuses().all(lacks_only_upgrade)),
            (StopBlocker::MailboxCopies, statuses().any(|status| status.details.is_copying_mailboxes)),
            (StopBlocker::UnreadyRelay, !self.relays.iter().all(|report| self.is_ready_or_unreachable(report))),
            (StopBlocker::TableCopies, self.relays.iter().any(|report| self.lacks_table_copies(report))),
            (StopBlocker::FleetLog, log.map_or(is_log_due, |log| !log.is_settled)),
            (StopBlocker::UnreachableCopies, log.is_some_and(|log| log.gap_count > 0)),
            (StopBlocker::Upgrade, self.under_replicated_count > 0),
            (StopBlocker::DampedRelay, self.relays.iter().any(|report| self.is_excluded_home(report))),
        ];
        checks.into_iter().filter_map(|(blocker, is_present)| is_present.then_some(blocker)).collect()
    }

    /// Returns the first reason for which the disk of the draining relay of `report` is still needed.
    pub fn find_removal_blocker(&self, report: &RelayReport) -> Option<StopBlocker> {
        let Some(status) = &report.status else {
            // That relay has stopped already, so no other has to act in its place.
            return self.find_stop_blocker().filter(|blocker| *blocker != StopBlocker::DampedRelay);
        };
        let has_tables =
            |other: &&RelayReport| other.can_save_posts() && !list_unmerged_relays(other).contains(&report.relay.key);
        let checks = [
            (StopBlocker::TangleCopies, (status.substitute_count, status.channel_count) != (0, 0)),
            (StopBlocker::MailboxCopies, status.details.is_copying_mailboxes),
            (StopBlocker::TableCopies, self.relays.iter().filter(has_tables).count() < QUORUM_COUNT),
        ];
        checks.into_iter().find_map(|(blocker, is_present)| is_present.then_some(blocker))
    }

    /// Tells whether the relay of `report` is in service, and has yet to merge the tables of an answering one.
    pub fn lacks_table_copies(&self, report: &RelayReport) -> bool {
        let is_answering = |key| self.find_report(key).is_some_and(|other| other.status.is_some());
        !report.relay.is_draining && list_unmerged_relays(report).iter().any(is_answering)
    }

    /// A relay's counts are valid only once it sees the same fleet as this query.
    fn is_ready_or_unreachable(&self, report: &RelayReport) -> bool {
        report.status.as_ref().is_none_or(|status| {
            // With all relays reachable, a new disk is about to be complete.
            let is_complete = status.is_store_complete || self.reachable_count < self.relays.len();
            ((status.problem.is_none() && is_complete) || report.relay.is_draining)
                && !status.has_overdue_commit()
                && status.connected_relay_count == self.reachable_count as u64
        })
    }

    fn is_excluded_home(&self, report: &RelayReport) -> bool {
        let is_excluded = self.fleet_log.as_ref().is_some_and(|log| log.excluded_relays.contains(&report.relay.key));
        is_excluded && !report.relay.is_draining
    }
}
