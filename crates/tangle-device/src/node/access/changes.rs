//! The sequence of an access change: catch up, sign, and wait until the homes have its revocations.
//!
//! Each wait ends after a timeout without progress, and at once if no relay is expected, so every change also works offline.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{IdentityId, PublicKey, TangleId};
use tangle_sync::Time;
use tangle_sync::placement::list_homes;

use super::cascade_records::create_request;
use super::delivery::is_uploaded;
use super::step_counter::StepCounter;
use super::{Access, AccessChange, AccessChangeId, AccessReport, Membership, keys, members};
use crate::error::{DiskError, log_failure};
use crate::limits::{CATCH_UP_TIMEOUT, CONFIRMATION_TIMEOUT};
use crate::node::DeviceNode;
use crate::{Error, Result};

/// How long a grant waits for an identity log that the homes lack, in case its device is just connecting.
const UNKNOWN_IDENTITY_TIMEOUT: Duration = Duration::from_secs(2);
/// Beyond this many results that nobody took, the oldest is dropped.
const MAX_RESULTS: usize = 4096;

enum Phase {
    CatchingUp {
        change: AccessChange,
        /// The tangles that have not been synced since the start.
        unsynced: Vec<TangleId>,
        /// Other people's identity logs, which are synced only for this change.
        lookups: Vec<IdentityId>,
        /// Whether the change named its feed's ID, and so applies to a successor that the catch-up reveals.
        covers_successor: bool,
    },
    Confirming {
        report: AccessReport,
        tangle: TangleId,
        /// The revoked keys, whose additions are listed again after the notices.
        keys: Vec<PublicKey>,
        is_cascading: bool,
        /// The feeds that may have further additions, and have not been synced since the revocation.
        unsynced: Vec<TangleId>,
    },
}

struct Operation {
    phase: Phase,
    deadline: Duration,
    step_counter: StepCounter,
}

impl Operation {
    fn new(phase: Phase, deadline: Duration) -> Self {
        Self { phase, deadline, step_counter: StepCounter::default() }
    }
}

#[derive(Default)]
pub(in crate::node) struct Changes {
    operations: BTreeMap<AccessChangeId, Operation>,
    results: BTreeMap<AccessChangeId, Result<Option<AccessReport>>>,
    started_count: u64,
    /// The number of operations that look each identity up.
    lookup_counts: BTreeMap<IdentityId, usize>,
    changed_lookups: BTreeSet<IdentityId>,
}

impl Changes {
    pub fn is_looked_up(&self, identity: &IdentityId) -> bool {
        self.lookup_counts.contains_key(identity)
    }

    pub fn record_lookup_change(&mut self, tangle: TangleId) {
        self.changed_lookups.insert(tangle);
    }

    pub fn poll_changed_lookup(&mut self) -> Option<IdentityId> {
        self.changed_lookups.pop_first()
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.operations.values().map(|operation| operation.deadline).filter(|deadline| !deadline.is_zero()).min()
    }

    /// Adds `members` to the reports of the key cascades that are in progress.
    pub fn report_removals(&mut self, members: &[Membership]) {
        for operation in self.operations.values_mut() {
            if let Phase::Confirming { report, is_cascading: true, .. } = &mut operation.phase {
                report.removed_members.extend_from_slice(members);
            }
        }
    }

    /// Keeps an operation that waits only for a load or a commit. The end of that causes the next flush.
    fn park_operation<T>(&mut self, id: AccessChangeId, phase: Phase) -> Option<T> {
        self.operations.insert(id, Operation::new(phase, Duration::ZERO));
        None
    }

    fn start_lookups(&mut self, identities: &[IdentityId]) {
        identities.iter().for_each(|identity| *self.lookup_counts.entry(*identity).or_default() += 1);
        self.changed_lookups.extend(identities);
    }

    fn end_lookups(&mut self, identities: &[IdentityId]) {
        for identity in identities {
            let count = self.lookup_counts.remove(identity).filter(|count| *count > 1);
            self.lookup_counts.extend(count.map(|count| (*identity, count - 1)));
        }
        self.changed_lookups.extend(identities);
    }
}

impl DeviceNode {
    /// Starts `change`. When online, the device first catches up, so that a revocation keeps what was granted meanwhile
    /// and a grant links every key revocation. Afterwards it waits for every reachable home to confirm the revocations.
    pub fn start_access_change(&mut self, now: Time, change: AccessChange) -> Result<AccessChangeId> {
        self.check_access_change(&change)?;
        let (mut unsynced, mut lookups) = (Vec::from_iter(self.get_changed_tangles(&change)), Vec::new());
        if let AccessChange::Remove { feed, .. } | AccessChange::Purge { feed, .. } | AccessChange::Restore { feed, .. } =
            &change
            && self.is_relay_expected()
            && !self.is_feed_followed(feed)
        {
            self.look_up_unfollowed_feeds(now, Some(*feed))?;
        }
        // A predecessor that the device neither syncs nor may read must not delay the change.
        let named_tangle = self.get_changed_tangles(&change).id;
        unsynced.retain(|tangle| *tangle == named_tangle || self.is_sync_pending(tangle));
        match &change {
            _ if !self.is_relay_expected() => {}
            AccessChange::Grant { feed, contacts, .. } => {
                // An admin's own grant may be among the posts that have yet to arrive.
                if self.subscriptions.is_synced(feed) {
                    members::check_admin(&mut self.context, *feed)?;
                }
                lookups.extend(contacts.iter().map(|contact| contact.identity));
            }
            AccessChange::Restore { feed, identities, .. } if identities.is_empty() => {
                lookups.extend(self.list_lapsed_members(*feed)?.iter().map(|grant| grant.identity));
            }
            AccessChange::Restore { identities, .. } => lookups.clone_from(identities),
            // Any other cascade waits for no feed, since a thief can prolong that wait. It continues as the feeds arrive.
            AccessChange::RevokeKeys { keys, is_cascading: true } if keys.contains(&self.context.key) => {
                unsynced.extend(self.look_up_all_feeds(now)?)
            }
            _ => {}
        }
        unsynced.extend(&lookups);
        let covers_successor = self.get_successors().resolve_feed(named_tangle) == named_tangle;
        let changes = &mut self.access.changes;
        changes.start_lookups(&lookups);
        changes.started_count += 1;
        let (id, phase) =
            (AccessChangeId(changes.started_count), Phase::CatchingUp { change, unsynced, lookups, covers_successor });
        changes.operations.insert(id, Operation::new(phase, now.monotonic + CATCH_UP_TIMEOUT));
        Ok(id)
    }

    /// Returns the result of a change once, when it has ended. The report is `None` if there was nothing to sign.
    pub fn take_access_result(&mut self, id: AccessChangeId) -> Option<Result<Option<AccessReport>>> {
        self.access.changes.results.remove(&id)
    }

    /// Syncs the unfollowed feeds for a while, and returns them with the followed ones.
    fn look_up_all_feeds(&mut self, now: Time) -> Result<Vec<TangleId>> {
        Ok([self.look_up_unfollowed_feeds(now, None)?, self.list_followed_feeds()].concat())
    }

    pub(in crate::node) fn advance_access_changes(&mut self, now: Time) {
        self.end_feed_lookups(now);
        self.report_unreachable_homes();
        for (id, operation) in std::mem::take(&mut self.access.changes.operations) {
            if let Some(mut result) = self.advance_operation(now, id, operation) {
                result.iter_mut().flatten().for_each(|report| report.merge_converted_feeds(self.get_successors()));
                let results = &mut self.access.changes.results;
                if results.len() >= MAX_RESULTS {
                    results.pop_first();
                }
                results.insert(id, result);
                self.context.record_change();
            }
        }
    }

    /// Adds the homes that the latest confirmations lack to the reports that wait for those.
    fn report_unreachable_homes(&mut self) {
        let confirmations = std::mem::take(&mut self.access.deliveries.confirmations);
        let Some(roster) = self.gateway.roster.as_ref().map(|signed| &signed.roster) else { return };
        for (confirmed_tangle, confirming_relays) in confirmations {
            let homes = list_homes(roster, confirmed_tangle.as_bytes());
            let homes = homes.iter().filter(|home| !confirming_relays.contains(home));
            let addresses = Vec::from_iter(homes.filter_map(|home| Some(roster.find_relay(home)?.address.clone())));
            let confirmed_tangles = self.get_successors().resolve_tangles(confirmed_tangle);
            for operation in self.access.changes.operations.values_mut() {
                if let Phase::Confirming { report, tangle, .. } = &mut operation.phase
                    && (*tangle == self.context.identity.id || confirmed_tangles.contains(tangle))
                {
                    report.unreachable_homes.extend(addresses.iter().cloned());
                }
            }
        }
    }

    /// Returns the result of `operation`, or stores it again.
    fn advance_operation(
        &mut self,
        now: Time,
        id: AccessChangeId,
        mut operation: Operation,
    ) -> Option<Result<Option<AccessReport>>> {
        let is_answer_expected = match operation.phase {
            Phase::CatchingUp { .. } => self.is_catch_up_expected(),
            Phase::Confirming { .. } => self.is_relay_expected(),
        };
        if let Phase::Confirming { unsynced, .. } = &operation.phase
            && !operation.deadline.is_zero()
            && let step_count = self.count_remaining_steps(unsynced)
            && operation.step_counter.record_count(self.gateway.get_trusted_connection(), step_count)
        {
            operation.deadline = now.monotonic + CONFIRMATION_TIMEOUT;
        }
        if is_answer_expected && now.monotonic < operation.deadline && self.is_waiting(now, &mut operation) {
            self.access.changes.operations.insert(id, operation);
            return None;
        }
        match operation.phase {
            Phase::CatchingUp { mut change, lookups, covers_successor, .. } => {
                use AccessChange::{Leave, Purge, Remove, Restore};
                // A grant has not waited for the successor. This device copies it there.
                if covers_successor
                    && let Remove { feed, .. } | Purge { feed, .. } | Leave { feed } | Restore { feed, .. } =
                        &mut change
                {
                    *feed = self.get_successors().resolve_feed(*feed);
                }
                let result = tangle_store::Store::try_step(self, |node| node.apply_access_change(now, change.clone()));
                // A stolen key's posts can fill the write queue, which must not fail a revocation.
                let Some(result) = result.filter(|result| !matches!(result, Err(Error::Disk(DiskError::Busy)))) else {
                    return self.access.changes.park_operation(
                        id,
                        Phase::CatchingUp { change, unsynced: Vec::new(), lookups, covers_successor },
                    );
                };
                self.access.changes.end_lookups(&lookups);
                let tangle = self.get_changed_tangles(&change).id;
                let (keys, is_cascading) = match &change {
                    AccessChange::RevokeKeys { keys, is_cascading } => {
                        (keys::select_device_keys(&self.context, keys), *is_cascading)
                    }
                    _ => (Vec::new(), false),
                };
                let report = match result {
                    Ok(Some(report)) if !report.is_confirmed || is_cascading => report,
                    result => return Some(result),
                };
                let mut unsynced = Vec::new();
                if is_cascading
                    && !keys.is_empty()
                    && self.context.identity.is_live_device()
                    && self.gateway.network.is_some()
                {
                    let feeds = tangle_store::Store::try_step(self, |node| node.look_up_all_feeds(now));
                    // If that fails, the pending notices still sync the feeds.
                    unsynced = feeds.and_then(|feeds| log_failure("look up feeds", feeds)).unwrap_or_default();
                }
                let phase = Phase::Confirming { report, tangle, keys, is_cascading, unsynced };
                self.advance_operation(now, id, Operation::new(phase, now.monotonic + CONFIRMATION_TIMEOUT))
            }
            Phase::Confirming { mut report, tangle, keys, is_cascading, unsynced } => {
                if !keys.is_empty() {
                    let request = create_request(&self.context, &keys, &[]);
                    let Some(effects) = tangle_store::Store::try_step(&mut self.context, |context| {
                        keys::list_key_effects(context, &self.feed_list, &request)
                    }) else {
                        let phase = Phase::Confirming { report, tangle, keys, is_cascading, unsynced };
                        return self.access.changes.park_operation(id, phase);
                    };
                    if let Some(effects) = log_failure("list added members", effects) {
                        report.former_members = effects.former_members;
                        report.set_remaining_members(effects.added_members);
                    }
                }
                self.update_delivery_state(&mut report, self.get_named_tangles(tangle));
                report.is_confirmed &= unsynced.iter().all(|feed| self.subscriptions.is_synced(feed));
                report.is_confirmed &=
                    !report.removed_members.iter().any(|member| self.is_feed_unconfirmed(member.feed));
                report.is_confirmed &= !self.has_pending_copies(&report, tangle);
                Some(Ok(Some(report)))
            }
        }
    }

    /// Counts what the confirmation of a revocation still needs. Each feed is synced, gets a notice, uploads it and has it
    /// confirmed, and the weights make each of those steps lower the count.
    fn count_remaining_steps(&self, unsynced: &[TangleId]) -> usize {
        let Access { notices, deliveries, pending_cascades, .. } = &self.access;
        let unsigned_count = notices.iterate_pending_feeds().len() + pending_cascades.count_feeds();
        let count_steps = |tangle| {
            1 + usize::from(!self.subscriptions.is_synced(tangle))
                + usize::from(!is_uploaded(&self.context, &self.subscriptions, tangle))
        };
        unsynced.len() + 4 * unsigned_count + deliveries.iterate_tangles().map(count_steps).sum::<usize>()
    }

    /// Tells whether a revocation in `tangle` or in a feed of `report` may still need its copy in a converted feed.
    fn has_pending_copies(&self, report: &AccessReport, tangle: TangleId) -> bool {
        let feeds = BTreeSet::from_iter(report.removed_members.iter().map(|member| member.feed).chain([tangle]));
        feeds.into_iter().any(|feed| self.is_role_copy_pending(feed))
    }

    fn is_waiting(&self, now: Time, operation: &mut Operation) -> bool {
        let (subscriptions, identity) = (&self.subscriptions, &self.context.identity.id);
        match &mut operation.phase {
            Phase::CatchingUp { change, unsynced, .. } => {
                while unsynced.pop_if(|tangle| subscriptions.is_synced(tangle)).is_some() {}
                if matches!(change, AccessChange::RevokeKeys { .. }) && self.is_loading_read_state(now) {
                    return true;
                }
                let AccessChange::Grant { contacts, .. } = change else {
                    // The download of an unfollowed feed can reveal its other tangle.
                    let tangle = self.get_changed_tangles(change).id;
                    return !unsynced.is_empty() || self.is_role_copy_pending(tangle);
                };
                if unsynced.is_empty() {
                    operation.deadline = operation.deadline.min(now.monotonic + UNKNOWN_IDENTITY_TIMEOUT);
                }
                let mut bare_ids = contacts.iter().filter(|contact| contact.posts.is_empty());
                !unsynced.is_empty()
                    || bare_ids.any(|contact| self.get_store().get_committed_log(&contact.identity).is_empty())
            }
            Phase::Confirming { report, tangle, .. } if self.has_pending_copies(report, *tangle) => true,
            Phase::Confirming { tangle, .. } if tangle != identity => {
                let mut tangles = self.get_successors().resolve_tangles(*tangle).into_iter();
                tangles.any(|tangle| self.access.deliveries.is_in_progress(&tangle))
            }
            Phase::Confirming { unsynced, is_cascading, .. } => {
                while unsynced.pop_if(|feed| subscriptions.is_synced(feed)).is_some() {}
                // A notice waits without end for a home that cannot catch up.
                let is_blocked = |tangle| subscriptions.is_synced(tangle) && !subscriptions.is_current(tangle);
                !unsynced.is_empty()
                    || self.is_discovering_feeds()
                    || *is_cascading && self.access.pending_cascades.count_feeds() > 0
                    || self.access.deliveries.is_any_in_progress()
                    || !(is_blocked(identity) || self.access.notices.iterate_pending_feeds().all(is_blocked))
            }
        }
    }
}
