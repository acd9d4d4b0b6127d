//! Starting the first log of a network, and replacing a log that has lost its quorum for good.
//!
//! Before the log, a store that is complete under the roster has an initial ID, and view 0 includes all initial stores.
//! Such a store would remember a log that it had joined, so a majority of them may start one. So may a majority at their first
//! start. Their stores then replace the initial ones, which leaves a gap for the tangles of the relays that are absent.

use std::time::Duration;

use rand::Rng;
use tangle_core::{PROVISIONAL_ROSTER_VERSION, PublicKey};

use super::FleetLog;
use crate::limits::{FOUNDING_DELAY, MAX_ANCESTOR_LOGS, OPERATOR_REQUEST_TIMEOUT, PARTIAL_FOUNDING_DELAY};
use crate::membership::PAIR_SIZE;
use crate::message::{Adoption, Announcement, LogHeader, LogId, Origin, Role};
use crate::{Change, History, StoreId};

#[derive(Default)]
pub(super) struct Founding {
    /// Since when this relay could start a log.
    ready_time: Option<Duration>,
    pub origin: Origin,
    /// When the operator declared that the unreachable relays have never run.
    bootstrap_time: Option<Duration>,
    /// Until when the operator's word holds that the unreachable voters will not return.
    recovery_timeout: Option<Duration>,
    /// Whether this relay has started the log, and has yet to start its first election.
    is_election_due: bool,
}

impl Founding {
    /// Follows the start of a log, or the entry into one.
    pub fn finish(&mut self) {
        *self = Self { bootstrap_time: self.bootstrap_time, ..Self::default() };
    }

    /// Tells whether a checkpoint may take the relays that the log has never heard from as empty.
    pub fn is_bootstrap_valid(&self, now: Duration) -> bool {
        self.bootstrap_time.is_some_and(|time| now < time + OPERATOR_REQUEST_TIMEOUT)
    }
}

impl FleetLog {
    /// It does nothing once there is a log.
    pub fn set_origin(&mut self, origin: Origin) {
        self.founding.origin = if self.log.is_none() { origin } else { Origin::EarlierRun };
    }

    /// Takes the operator's word that no later roster exists. Returns whether this relay needed it.
    pub fn confirm_roster(&mut self) -> bool {
        let is_needed = self.founding.origin == Origin::NewMachine;
        if is_needed {
            (self.founding.origin, self.has_input) = (Origin::EarlierRun, true);
        }
        is_needed
    }

    /// Tells whether the relays that would know of a later roster are all on new machines, as far as this one can see.
    /// A roster change reaches a majority.
    pub fn is_roster_unconfirmed(&self) -> bool {
        let is_new = |found: &Announcement| found.origin == Origin::NewMachine;
        let new_count = self.peers.values().filter(|peer| peer.announcement.as_ref().is_some_and(is_new)).count()
            + usize::from(self.founding.origin == Origin::NewMachine);
        !self.is_log_known() && !self.has_initial_store() && 2 * new_count > self.roster.relays.len()
    }

    pub fn has_initial_store(&self) -> bool {
        self.store == StoreId::derive_initial(&self.key, self.roster.version)
    }

    /// Tells whether this relay or a connected one has a log.
    pub fn is_log_known(&self) -> bool {
        self.log.is_some() || self.iterate_announcements().any(|(_, found)| found.position.log.is_some())
    }

    /// Records that the store has every post that was saved before or under `roster_version`. It does nothing once
    /// there is a log.
    pub fn set_initial_store(&mut self, roster_version: u64) {
        let store = StoreId::derive_initial(&self.key, roster_version);
        if self.store != store && !self.is_log_known() {
            (self.store, self.is_write_due, self.has_input) = (store, true, true);
        }
    }

    /// Takes the operator's word that the network is new.
    pub fn bootstrap_store(&mut self, now: Duration) {
        (self.founding.bootstrap_time, self.has_input) = (Some(now), true);
        self.set_initial_store(self.roster.version);
    }

    /// Takes the operator's word that the unreachable relays do not continue the log. It does nothing while a leader
    /// is reachable.
    pub fn request_recovery(&mut self, now: Duration) {
        (self.founding.recovery_timeout, self.has_input) = (Some(now + OPERATOR_REQUEST_TIMEOUT), true);
    }

    pub(super) fn update_founding(&mut self, now: Duration) {
        if self.founding.is_election_due && self.has_reachable_quorum() {
            self.founding.is_election_due = false;
            self.log.iter_mut().for_each(|log| log.group.start_election());
            self.process_group_output(now);
        }
        let has_leader = self.find_leader().is_some();
        self.founding.recovery_timeout.take_if(|timeout| *timeout <= now || has_leader);
        let Some(delay) = self.find_founding_delay() else { return self.founding.ready_time = None };
        if now < *self.founding.ready_time.get_or_insert(now) + delay {
            return;
        }
        let previous = self.log.as_ref().map(|log| &log.header);
        let is_recovery = previous.is_some() || self.founding.recovery_timeout.is_some();
        let generation = previous.map_or(0, |header| header.id.generation).saturating_add(is_recovery.into());
        let mut ancestors = previous.map_or(Vec::new(), |header| header.ancestors.clone());
        ancestors.extend(previous.map(|header| (header.id, self.history.get_view())));
        ancestors.drain(..ancestors.len().saturating_sub(MAX_ANCESTOR_LOGS));
        let history = match previous {
            None if self.founding.bootstrap_time.is_some() => {
                History::new(self.roster.clone(), |key| self.find_announcement(key).is_some())
            }
            None if !is_recovery && !self.has_initial_majority() => self.create_partial_history(),
            _ if self.founding.recovery_timeout.is_some() => self.create_recovered_history(),
            _ => self.history.clone(),
        };
        let unobserved = self.log.as_ref().map(|log| log.unobserved.clone()).unwrap_or_default();
        let id = LogId { generation, nonce: self.rng.random(), founder: self.member };
        self.join_log(LogHeader { id, initial_voters: self.choose_initial_voters(), ancestors }, (history, unobserved));
        self.founding.is_election_due = true;
    }

    /// Returns the first views of a log that starts without a majority of initial stores.
    fn create_partial_history(&self) -> History {
        let create_member = |relay: &tangle_core::RelayInfo| {
            let found = self.find_announcement(&relay.key).filter(|found| found.is_writable);
            (relay.key, found.map_or(StoreId::UNKNOWN, |found| found.position.store), found.is_some())
        };
        let mut history = self.history.clone();
        history.apply_change(&Change::Stores(self.roster.relays.iter().map(create_member).collect()));
        history
    }

    /// Returns the views of a log that the operator has asked for. The unreachable relays may know later ones.
    fn create_recovered_history(&self) -> History {
        let mut history = self.history.clone();
        if self.iterate_announcements().count() < self.roster.relays.len() {
            let is_fenced = |key: &PublicKey| {
                self.find_announcement(key).is_some_and(|found| self.has_no_later_view(&(*key, found)))
            };
            history.add_lost_views(&self.roster, is_fenced);
        }
        history
    }

    fn is_store_initial(&self, key: &PublicKey, announcement: &Announcement) -> bool {
        announcement.position.store == StoreId::derive_initial(key, self.roster.version)
    }

    /// Returns the number of candidates that nominate this relay, and of those among them that have their initial stores.
    fn count_nominations(&self) -> (usize, usize) {
        let nominators = Vec::from_iter(self.iterate_candidates().filter(|(_, found)| found.nominee == Some(self.key)));
        (nominators.len(), nominators.iter().filter(|(key, found)| self.is_store_initial(key, found)).count())
    }

    fn has_initial_majority(&self) -> bool {
        2 * self.count_nominations().1 > self.roster.relays.len()
    }

    /// Tells whether the store that the history has for a connected relay is known to have adopted no later view.
    fn has_no_later_view(&self, (key, announcement): &(PublicKey, &Announcement)) -> bool {
        let store = self.history.get_membership().find_member(key).map(|member| member.store);
        let is_known = |lost: Adoption| {
            (Some(lost.store), lost.log) == (store, self.get_log_id()) && lost.view <= self.history.get_view()
        };
        store == Some(announcement.position.store) || announcement.lost_adoption.is_some_and(is_known)
    }

    /// Yields the connected relays that may start a log.
    fn iterate_candidates(&self) -> impl Iterator<Item = (PublicKey, &Announcement)> {
        let needs_initial_store = self.log.is_none() && self.founding.recovery_timeout.is_none();
        self.iterate_announcements().filter(move |(key, found)| {
            found.is_writable
                && (!needs_initial_store || found.origin == Origin::FirstStart || self.is_store_initial(key, found))
        })
    }

    /// Returns the first of the candidates that have the last view.
    pub(super) fn choose_founder(&self) -> Option<PublicKey> {
        let last_view = self.iterate_announcements().map(|(_, found)| found.position.view).max()?;
        self.iterate_candidates().filter(|(_, found)| found.position.view == last_view).map(|(key, _)| key).min()
    }

    /// Returns how long to wait before this relay starts a log, if it is the one that should.
    fn find_founding_delay(&self) -> Option<Duration> {
        if self.find_leader().is_some() {
            return None;
        }
        let (log, relay_count) = (self.get_log_id(), self.roster.relays.len());
        let announcements = Vec::from_iter(self.iterate_announcements());
        let is_ready = self.roster.version != PROVISIONAL_ROSTER_VERSION
            && self.local.is_store_checked
            && self.get_adopted_view() == Some(self.history.get_view())
            && announcements.iter().all(|(_, found)| found.position.log == log);
        if !is_ready || self.choose_founder() != Some(self.key) {
            None
        } else if self.founding.recovery_timeout.is_some() {
            Some(FOUNDING_DELAY)
        } else if log.is_some() {
            let has_quorum = |role: &Role| matches!(role, Role::Voter { has_lost_quorum: false });
            let is_dead = !announcements.iter().any(|(_, found)| has_quorum(&found.role));
            match relay_count - announcements.len() {
                // This relay has the last view that any store has adopted, of those that still exist.
                0 => Some(if is_dead { FOUNDING_DELAY } else { self.get_leaderless_timeout() }),
                // No save counts in a view that only the unreachable store has adopted.
                1 => (is_dead
                    && relay_count > PAIR_SIZE
                    && announcements.iter().all(|found| self.has_no_later_view(found)))
                .then_some(FOUNDING_DELAY),
                _ => None,
            }
        } else {
            // A relay of the earlier release would be excluded.
            let are_all_upgraded = self.peers.values().all(|peer| !peer.is_connected || peer.announcement.is_some());
            let (nomination_count, initial_count) = self.count_nominations();
            let delay = match initial_count {
                _ if initial_count == relay_count => Duration::ZERO,
                _ if initial_count == nomination_count => FOUNDING_DELAY,
                _ => PARTIAL_FOUNDING_DELAY,
            };
            (are_all_upgraded && 2 * nomination_count > relay_count).then_some(delay)
        }
    }
}
