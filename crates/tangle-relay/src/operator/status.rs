//! The state of a network, from the statuses of its relays.

use std::collections::BTreeSet;

use serde::Serialize;
use tangle_core::{PublicKey, RelayInfo, Roster};

use super::{OperatorError, StopBlocker};
use crate::limits::MAX_COUNTED_COPY_LAG;
use crate::node::is_roster_lost;
use crate::placement::can_hold_all_copies;
use crate::{DuplicateRelay, FleetStatus, RelayStatus};

#[derive(Clone, Debug, Serialize)]
pub struct RelayReport {
    #[serde(flatten)]
    pub relay: RelayInfo,
    /// `None` if the relay did not answer, and then `error` says why.
    pub status: Option<RelayStatus>,
    pub error: Option<String>,
}

impl RelayReport {
    /// Tells whether the relay takes new posts.
    pub fn can_save_posts(&self) -> bool {
        !self.relay.is_draining && self.status.as_ref().is_some_and(|status| status.is_writable)
    }
}

impl RelayStatus {
    /// Tells whether the relay may have posts that are not committed, although it got them a while ago.
    pub fn has_overdue_commit(&self) -> bool {
        u128::from(self.commit_delay_ms) >= MAX_COUNTED_COPY_LAG.as_millis()
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct FleetLogStatus {
    /// The number of recoveries.
    pub generation: u32,
    pub view: u64,
    /// `None` if no answering relay leads the log, so that the view cannot change.
    pub leader: Option<PublicKey>,
    pub voters: Vec<PublicKey>,
    /// The answering relays whose stores the view does not include.
    pub excluded_relays: Vec<PublicKey>,
    /// The relays that stay excluded for a while, because they were excluded too often.
    pub damped_relays: Vec<PublicKey>,
    /// The periods of which some feeds wait for one of two relays that were lost together.
    pub gap_count: u64,
    /// Whether all answering relays have the view, and no further one is due.
    pub is_settled: bool,
}

impl FleetLogStatus {
    fn from_reports(roster: &Roster, relays: &[RelayReport]) -> Option<Self> {
        let statuses = relays.iter().filter_map(|report| {
            let status = report.status.as_ref()?;
            Some((report.relay.key, status.is_writable, status.fleet.as_ref()?))
        });
        let get_position = |fleet: &FleetStatus| (fleet.generation, fleet.view);
        let (key, _, last) =
            statuses.clone().max_by_key(|(key, _, fleet)| (get_position(fleet), fleet.leader == Some(*key)))?;
        let is_settled = |(key, is_writable, fleet): (_, bool, &FleetStatus)| {
            !is_writable
                || (get_position(fleet) == get_position(last)
                    && (fleet.is_included || last.damped_relays.contains(&key)))
        };
        let leader = last.leader.filter(|leader| *leader == key);
        Some(Self {
            generation: last.generation?,
            view: last.view,
            leader,
            voters: last.voters.clone(),
            excluded_relays: statuses.clone().filter(|(.., fleet)| !fleet.is_included).map(|(key, ..)| key).collect(),
            damped_relays: last.damped_relays.clone(),
            gap_count: last.gap_count,
            is_settled: leader.is_some()
                && last.has_checkpoint
                && last.roster_version == roster.version
                && statuses.clone().all(is_settled),
        })
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct NetworkStatus {
    pub roster_version: u64,
    /// The version of a roster that devices have, if it is not older and no answering relay has it.
    pub lost_roster_version: Option<u64>,
    /// The version of another roster that a relay has, if it is `roster_version`, or if the later roster lacks an addition or a removal of the earlier.
    pub forked_roster_version: Option<u64>,
    /// The relays' rosters of the highest version, except the one of the query, and those of the relays that refuse that. A fork can have several.
    #[serde(skip)]
    pub other_rosters: Vec<Roster>,
    pub reachable_count: usize,
    /// The tangles with fewer than three confirmed copies on reachable relays.
    pub under_replicated_count: u64,
    /// Whether some tangles may be on unreachable relays alone, so that `under_replicated_count` lacks them.
    pub may_have_unreachable_tangles: bool,
    /// Whether another relay may stop now, by [`Self::find_stop_blocker`].
    pub is_fully_replicated: bool,
    /// The reasons for which `is_fully_replicated` is false.
    pub stop_blockers: Vec<super::StopBlocker>,
    /// Whether relays of an earlier release store feeds with deleted posts, so that no disk may be replaced.
    pub has_unverified_retained_copies: bool,
    /// Whether `is_fully_replicated` is false only for the retained copies that those relays cannot exchange.
    pub is_awaiting_upgrade: bool,
    /// The fleet log by the relay with its last view; `None` before it has started.
    pub fleet_log: Option<FleetLogStatus>,
    /// The processes that run with the key of another one.
    pub duplicates: BTreeSet<DuplicateRelay>,
    pub relays: Vec<RelayReport>,
}

impl NetworkStatus {
    /// Fails if there is a newer roster that the network directory has not adopted.
    pub fn check_roster(&self) -> Result<(), OperatorError> {
        let error = self.forked_roster_version.map(OperatorError::ForkedRoster);
        error.or(self.lost_roster_version.map(OperatorError::LostRoster)).map_or(Ok(()), Err)
    }

    pub fn find_report(&self, key: &PublicKey) -> Option<&RelayReport> {
        self.relays.iter().find(|report| report.relay.key == *key)
    }

    /// Tells whether the unreachable relay with `key` may have the only copy of something that was saved.
    pub fn is_irreplaceable(&self, key: &PublicKey) -> bool {
        let mut statuses = self.relays.iter().filter_map(|report| report.status.as_ref());
        statuses.any(|status| status.details.irreplaceable_relays.contains(key))
    }

    pub fn has_irreplaceable_relay(&self) -> bool {
        self.relays.iter().any(|report| report.status.is_none() && self.is_irreplaceable(&report.relay.key))
    }

    pub fn has_leader(&self) -> bool {
        self.fleet_log.as_ref().is_some_and(|log| log.leader.is_some())
    }

    /// Omits a leader that cannot write, and so commits nothing. A sole voter keeps leading then.
    pub(super) fn find_leader(&self) -> Option<&RelayInfo> {
        let report = self.find_report(&self.fleet_log.as_ref()?.leader?)?;
        report.status.as_ref()?.is_writable.then_some(&report.relay)
    }

    /// Returns an answering relay that reads no roster of format 2.
    pub(super) fn find_outdated_relay(&self) -> Option<&RelayInfo> {
        let is_outdated = |report: &&RelayReport| report.status.as_ref().is_some_and(|status| status.host.is_none());
        self.relays.iter().find(is_outdated).map(|report| &report.relay)
    }

    pub fn count_saving_relays(&self) -> usize {
        self.relays.iter().filter(|report| report.can_save_posts()).count()
    }

    pub fn from_reports(roster: &Roster, relays: Vec<RelayReport>) -> Self {
        let statuses = || relays.iter().filter_map(|report| report.status.as_ref());
        let reachable_count = statuses().count();
        let largest_count =
            statuses().map(|status| status.under_replicated_count.max(status.pending_repair_count)).max();
        let primary_count = statuses().map(|status| status.primary_under_replicated_count).sum();
        let under_replicated_count = largest_count.unwrap_or(0).max(primary_count);
        // A relay with a new disk cannot count the tangles that only it and the unreachable relays had.
        let is_store_complete =
            |report: &&RelayReport| report.status.as_ref().is_some_and(|status| status.is_store_complete);
        let kept_keys: BTreeSet<_> = relays.iter().filter(is_store_complete).map(|report| report.relay.key).collect();
        let may_have_unreachable_tangles =
            reachable_count < relays.len() && can_hold_all_copies(roster, |relay| !kept_keys.contains(&relay.key));
        let fleet_log = FleetLogStatus::from_reports(roster, &relays);
        let device_rosters = statuses().filter_map(|status| Some(&status.details.device_roster.as_ref()?.roster));
        let mut status = Self {
            roster_version: roster.version,
            lost_roster_version: device_rosters
                .filter(|found| is_roster_lost(roster, found))
                .map(|lost| lost.version)
                .max(),
            forked_roster_version: None,
            other_rosters: Vec::new(),
            reachable_count,
            under_replicated_count,
            may_have_unreachable_tangles,
            is_fully_replicated: false,
            stop_blockers: Vec::new(),
            has_unverified_retained_copies: statuses().any(|status| status.details.has_unverified_retained_copies),
            is_awaiting_upgrade: false,
            fleet_log,
            duplicates: statuses().flat_map(|status| &status.duplicates).cloned().collect(),
            relays,
        };
        status.stop_blockers = status.list_stop_blockers();
        let blocker = status.stop_blockers.first().copied();
        status.is_fully_replicated = blocker.is_none();
        status.is_awaiting_upgrade = blocker == Some(StopBlocker::Upgrade);
        status
    }
}
