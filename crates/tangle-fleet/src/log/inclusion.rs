//! The leader's choice of the next view. The rule is safe with any choice; this one keeps the acting stores reachable.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tangle_core::{PublicKey, RelayInfo};
use tangle_sync::placement::HOME_COUNT;

use super::FleetLog;
use crate::group::Command;
use crate::limits::{
    CUT_LINK_DELAY, EXCLUSION_DELAY, FLAP_WINDOW, LEADERSHIP_TRANSFER_INTERVAL, MAX_EXCLUSION_WAIT,
    MAX_INCLUSION_DELAY, MAX_PENDING_MEMBERSHIPS, MIN_EXCLUSION_WAIT, MIN_INCLUSION_DELAY, STALLED_INCLUSION_INTERVAL,
    STALLED_MEMBERSHIP_COUNT, UNDAMPED_EXCLUSION_COUNT,
};
use crate::membership::PAIR_SIZE;
use crate::message::Report;
use crate::{Change, Membership, StoreId};

#[derive(Default)]
pub(super) struct InclusionState {
    /// The recent exclusions of each relay. All relays record them, so that a new leader continues the damping.
    exclusion_times: BTreeMap<PublicKey, VecDeque<Duration>>,
    /// Since when the leader has known the first of two included relays to lack a connection to the second.
    cut_times: BTreeMap<(PublicKey, PublicKey), Duration>,
    /// Whether a tick has passed since the update of `cut_times`, which takes time in the square of the relays.
    pub is_cut_check_due: bool,
    /// The relay that the last update chose to exclude, and the first view of the membership at that time.
    cut_relay: Option<(PublicKey, u64)>,
    /// The earliest time of the next transfer of the leadership.
    transfer_time: Duration,
    /// When a view last included a store.
    inclusion_time: Duration,
    /// How much longer than usual a silent connection lasts before it is dialled again.
    extra_link_timeout: Duration,
}

impl InclusionState {
    pub fn record_exclusions(&mut self, now: Duration, membership: &Membership, change: &Change) {
        let Change::Stores(stores) = change else { return };
        for (key, _, is_included) in stores {
            if *is_included {
                self.inclusion_time = now;
            }
            if !is_included && membership.find_member(key).is_some_and(|member| member.is_included) {
                self.exclusion_times.entry(*key).or_default().push_back(now);
            }
        }
        self.exclusion_times.retain(|_, times| {
            times.retain(|time| now < *time + FLAP_WINDOW);
            !times.is_empty()
        });
    }

    /// Tells whether `key` was excluded so often that it must stay excluded at `now`.
    fn is_damped(&self, key: &PublicKey, now: Duration) -> bool {
        let Some(times) = self.exclusion_times.get(key) else { return false };
        let Some(exponent) = times.len().checked_sub(UNDAMPED_EXCLUSION_COUNT + 1) else { return false };
        let delay = (MIN_INCLUSION_DELAY * (1 << exponent.min(16))).min(MAX_INCLUSION_DELAY);
        times.back().is_some_and(|time| now < *time + delay)
    }
}

/// The next state of one relay's store.
struct Choice<'a> {
    relay: &'a RelayInfo,
    store: StoreId,
    is_available: bool,
    is_included: bool,
}

impl FleetLog {
    /// A link counts as cut only once a new connection has had its chance.
    pub fn set_extra_link_timeout(&mut self, timeout: Duration) {
        self.inclusion.extra_link_timeout = timeout;
    }

    pub(super) fn update_absences(&mut self, now: Duration) {
        let log = self.get_log_id();
        for peer in self.peers.values_mut() {
            let is_available = !peer.is_silent
                && peer.announcement.as_ref().is_some_and(|found| found.is_writable && found.position.log == log);
            peer.absence = peer.absence.or(Some((now, false))).filter(|_| !is_available);
        }
    }

    /// A new store is included all the same, since its relay may have failed only for its old disk.
    pub(super) fn is_damped(&self, key: &PublicKey, now: Duration) -> bool {
        self.history.get_membership().find_member(key).is_some_and(|member| member.has_checkpoint)
            && self.inclusion.is_damped(key, now)
            && !self.may_replace_running_copy(key)
    }

    /// Tells whether a substitute may be copying a tangle of which the relay `key` and another excluded one are homes.
    /// A checkpoint shows that all substitutes have their copies.
    fn may_replace_running_copy(&self, key: &PublicKey) -> bool {
        let membership = self.history.get_membership();
        let Some(zone) = membership.get_roster().find_relay(key).map(|relay| &relay.zone) else { return false };
        let in_service = || membership.iterate_members().filter(|(relay, _)| !relay.is_draining);
        let zone_count = || BTreeSet::from_iter(in_service().map(|(relay, _)| &relay.zone)).len();
        let may_share_tangle =
            |other: &RelayInfo| other.key != *key && (other.zone != *zone || zone_count() < HOME_COUNT);
        self.history.count_pending_memberships() > 0
            && in_service().any(|(other, member)| !member.is_included && may_share_tangle(other))
    }

    /// Tells whether the relay `key` has just become unavailable, so that a view without it may be about to follow.
    pub fn is_exclusion_expected(&self, key: &PublicKey, now: Duration) -> bool {
        let Some((time, _)) = self.peers.get(key).and_then(|peer| peer.absence) else { return false };
        let has_quorum = self.find_leader().is_some() || self.has_reachable_quorum();
        now < time + if has_quorum { MAX_EXCLUSION_WAIT } else { MIN_EXCLUSION_WAIT }
    }

    /// Tells whether the relay `key` says that it has yet to catch up, or keeps stalling.
    pub(super) fn is_behind(&self, key: &PublicKey) -> bool {
        self.find_announcement(key).is_some_and(|found| !found.is_caught_up)
    }

    pub(super) fn lead_group(&mut self, now: Duration) {
        if !self.log.as_ref().is_some_and(|log| log.group.is_leader()) {
            (self.rosters.proposal, self.inclusion.cut_relay) = (None, None);
            return self.inclusion.cut_times.clear();
        }
        let local_report = self.create_report();
        let reports = self.peers.iter().filter(|(_, peer)| peer.absence.is_none());
        let reports = reports.filter_map(|(key, peer)| Some((*key, peer.report.as_ref()?)));
        let reports: BTreeMap<_, _> = reports.chain([(self.key, &local_report)]).collect();
        let first_view = self.history.get_membership().first_view;
        if std::mem::take(&mut self.inclusion.is_cut_check_due) {
            let cut_times = self.list_cut_links(now, &reports);
            let time = now.saturating_sub(self.inclusion.extra_link_timeout);
            let cut_relay = choose_cut_relay(&cut_times, time, &self.key, |key| self.is_behind(key));
            (self.inclusion.cut_times, self.inclusion.cut_relay) = (cut_times, cut_relay.map(|key| (key, first_view)));
        }
        let cut_relay = self.inclusion.cut_relay.filter(|(_, view)| *view == first_view).map(|(key, _)| key);
        let can_propose = self.log.as_ref().is_some_and(|log| log.group.can_propose())
            && self.durable_position == Some(self.get_position());
        // A leader with cut links first excludes itself, since a successor would start the delay again.
        let should_resign =
            !self.history.get_membership().find_member(&self.key).is_some_and(|member| member.is_included)
                || !self.local.is_writable
                || !self.is_steady
                || self.is_draining(&self.key);
        let successor = (can_propose && should_resign && now >= self.inclusion.transfer_time)
            .then(|| self.choose_successor(&reports))
            .flatten();
        let change = (can_propose && successor.is_none()).then(|| {
            let change = self.choose_change(now, &reports, cut_relay);
            self.choose_unobserved(&reports, change.as_ref()).or(change)
        });
        let command = change.and_then(|change| match change {
            Some(change) => Some(Command::View(self.history.get_view() + 1, change)),
            None => self.choose_voter_change(now),
        });
        successor.inspect(|_| self.inclusion.transfer_time = now + LEADERSHIP_TRANSFER_INTERVAL);
        let Some(log) = &mut self.log else { return };
        successor.into_iter().for_each(|voter| log.group.transfer_leadership(voter));
        command.iter().for_each(|command| log.group.propose_command(command));
        self.process_group_output(now);
    }

    fn list_cut_links(
        &self,
        now: Duration,
        reports: &BTreeMap<PublicKey, &Report>,
    ) -> BTreeMap<(PublicKey, PublicKey), Duration> {
        let is_included =
            |key: &PublicKey| self.history.get_membership().find_member(key).is_some_and(|found| found.is_included);
        let links = reports.iter().filter(|(key, _)| is_included(key)).flat_map(|(key, report)| {
            report.unavailable_relays.iter().filter(|other| is_included(other)).map(|other| (*key, *other))
        });
        links.map(|link| (link, self.inclusion.cut_times.get(&link).copied().unwrap_or(now))).collect()
    }

    fn choose_change(
        &self,
        now: Duration,
        reports: &BTreeMap<PublicKey, &Report>,
        cut_relay: Option<PublicKey>,
    ) -> Option<Change> {
        let membership = self.history.get_membership();
        if let Some(checkpoint) = self.choose_checkpoint(now, reports) {
            return Some(checkpoint);
        }
        if let Some(change) = self.choose_roster_change() {
            return Some(change);
        }
        let voters = self.log.as_ref().map_or(&[][..], |log| log.group.get_voters());
        let voter_reports = voters.iter().filter_map(|&voter| reports.get(&self.find_voter_key(voter)?).copied());
        let voter_reports = Vec::from_iter(voter_reports);
        let mut unfit_relays = self.list_starved_exclusions();
        unfit_relays.extend(cut_relay);
        let mut choices = Vec::new();
        for (relay, member) in membership.iterate_members() {
            let key = &relay.key;
            let store = self.find_position(key).map_or(member.store, |position| position.store);
            let is_included = match member.is_included && store == member.store {
                true => !unfit_relays.contains(key) && !self.is_exclusion_due(now, key, &voter_reports, voters.len()),
                false => self.is_inclusion_due(now, key, reports),
            };
            choices.push(Choice { relay, store, is_available: self.find_available(key).is_some(), is_included });
        }
        fill_acting_pair(&mut choices, membership);
        let changed = choices.iter().zip(&membership.members);
        let changed =
            changed.filter(|(choice, member)| (choice.store, choice.is_included) != (member.store, member.is_included));
        let stores = Vec::from_iter(changed.map(|(choice, _)| (choice.relay.key, choice.store, choice.is_included)));
        (!stores.is_empty()).then_some(Change::Stores(stores))
    }

    fn choose_checkpoint(&self, now: Duration, reports: &BTreeMap<PublicKey, &Report>) -> Option<Change> {
        let membership = self.history.get_membership();
        let mut sources = self.history.list_awaited_stores();
        for (relay, member) in membership.iterate_members().filter(|(_, member)| member.is_included) {
            let report =
                reports.get(&relay.key).filter(|found| found.synced == Some((member.store, membership.first_view)))?;
            sources.retain(|store| {
                report.excluded_sources.contains(store)
                    || (*store == StoreId::UNKNOWN && self.founding.is_bootstrap_valid(now))
            });
        }
        let is_useful = self.history.count_pending_memberships() > 0 || !sources.is_empty();
        (is_useful && self.history.is_checkpoint_possible()).then(|| Change::Checkpoint(Vec::from_iter(sources)))
    }

    /// Most voters must report, and most of those must miss the relay too. So a leader with bad connections excludes nobody,
    /// also by an entry that is committed once its connections are back.
    fn is_exclusion_due(&self, now: Duration, key: &PublicKey, voter_reports: &[&Report], voter_count: usize) -> bool {
        let Some((time, is_disconnected)) = self.peers.get(key).and_then(|peer| peer.absence) else { return false };
        let missing_count =
            voter_reports.iter().filter(|report| report.unavailable_relays.binary_search(key).is_ok()).count();
        // After a start or a pause, the leader misses every relay until it has dialled that.
        self.local.is_store_checked
            && (is_disconnected || now >= time + EXCLUSION_DELAY)
            && 2 * missing_count > voter_reports.len()
            && 2 * voter_reports.len() > voter_count
    }

    /// A store that has caught up and reaches the included ones is complete a round trip after its inclusion.
    fn is_inclusion_due(&self, now: Duration, key: &PublicKey, reports: &BTreeMap<PublicKey, &Report>) -> bool {
        let is_needed = |other: &PublicKey| {
            self.history.get_membership().find_member(other).is_some_and(|member| member.is_included)
                && self.find_available(other).is_some()
        };
        let is_stalled = self.history.count_pending_memberships() >= STALLED_MEMBERSHIP_COUNT;
        self.find_available(key).is_some_and(|found| found.is_caught_up)
            && (!is_stalled || now >= self.inclusion.inclusion_time + STALLED_INCLUSION_INTERVAL)
            && !self.is_damped(key, now)
            && reports.get(key).is_some_and(|report| !report.unavailable_relays.iter().any(is_needed))
            && self.history.count_pending_memberships() < MAX_PENDING_MEMBERSHIPS
    }
}

/// Returns the end of the most cut links, among the ends of those that have been cut for too long. The leader is the last
/// choice among equals. A link between a relay that `is_behind` and one that is not counts only against the former.
fn choose_cut_relay(
    cut_times: &BTreeMap<(PublicKey, PublicKey), Duration>,
    now: Duration,
    leader: &PublicKey,
    is_behind: impl Fn(&PublicKey) -> bool,
) -> Option<PublicKey> {
    let mut suspects = BTreeMap::<_, (usize, bool)>::new();
    for ((first, second), time) in cut_times {
        for (key, other) in [(first, second), (second, first)] {
            if is_behind(key) || !is_behind(other) {
                let (count, is_due) = suspects.entry(*key).or_default();
                (*count, *is_due) = (*count + 1, *is_due || now >= *time + CUT_LINK_DELAY);
            }
        }
    }
    let due = suspects.into_iter().filter(|(_, (_, is_due))| *is_due);
    due.max_by_key(|(key, (count, _))| (*count, key != leader)).map(|(key, _)| key)
}

/// Includes available stores until two of them are in service. If there are too few, it keeps unavailable ones included.
fn fill_acting_pair(choices: &mut [Choice], membership: &Membership) {
    let was_included =
        |choice: &Choice| membership.find_member(&choice.relay.key).is_some_and(|member| member.is_included);
    let mut in_service = Vec::from_iter(choices.iter_mut().filter(|choice| !choice.relay.is_draining));
    in_service.sort_by_key(|choice| (!choice.is_included, !was_included(choice)));
    in_service
        .iter_mut()
        .filter(|choice| choice.is_available)
        .take(PAIR_SIZE)
        .for_each(|choice| choice.is_included = true);
    let missing_count = PAIR_SIZE.saturating_sub(in_service.iter().filter(|choice| choice.is_included).count());
    let excluded = in_service.into_iter().filter(|choice| !choice.is_included && was_included(choice));
    excluded.take(missing_count).for_each(|choice| choice.is_included = true);
}
