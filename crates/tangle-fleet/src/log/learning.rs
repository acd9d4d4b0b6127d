//! Learning views from the relays that have adopted them. Those are committed, so a learner needs no part in Raft.

use std::time::Duration;

use tangle_core::PublicKey;

use super::FleetLog;
use crate::group::RaftStorage;
use crate::limits::MAX_RECENT_CHANGES;
use crate::message::{FleetMessage, LogHeader, LogId, LogRank, Message, Position};
use crate::unobserved::UnobservedStores;
use crate::{Change, History};

impl FleetLog {
    /// Asks one relay whose log replaces the local one, or that has later views.
    pub(super) fn request_views(&mut self) {
        if self.view_source.is_some() {
            return;
        }
        if let Some(leader) = self.find_diverged_leader() {
            self.view_source = Some(leader);
            return self.send_message(leader, Message::ViewRequest(None, 0));
        }
        let (log, view) = (self.get_log_id(), self.history.get_view());
        let rank = self.get_position().get_log_rank();
        let is_ahead = |position: &Position| match position.log == log {
            true => log.is_some() && position.view > view,
            false => position.get_log_rank() > rank,
        };
        let sources = self.iterate_announcements().filter(|(key, found)| *key != self.key && is_ahead(&found.position));
        let sources = Vec::from_iter(sources.map(|(key, _)| key));
        self.view_source = rand::seq::IndexedRandom::choose(&sources[..], &mut self.rng).copied();
        self.view_source.into_iter().for_each(|source| self.send_message(source, Message::ViewRequest(log, view)));
    }

    /// Tells whether a connected relay has adopted a view that this one has yet to learn.
    pub fn is_learning(&self) -> bool {
        self.view_source.is_some()
    }

    /// Tells whether the relay `key` has announced nothing yet, or a log that replaces the local one.
    pub fn may_have_preferred_log(&self, key: &PublicKey) -> bool {
        self.find_announcement(key).is_none_or(|found| {
            found.position.log != self.get_log_id()
                && found.position.get_log_rank() > self.get_position().get_log_rank()
        })
    }

    /// Returns the leader, if its history differs from the local one in the same view.
    fn find_diverged_leader(&self) -> Option<PublicKey> {
        let ((leader, _), local) = (self.find_leader()?, self.get_position());
        let position = self.find_position(&leader)?;
        (leader != self.key && position.view == local.view && position.digest != local.digest).then_some(leader)
    }

    pub(super) fn send_views(&mut self, key: PublicKey, known_log: Option<LogId>, known_view: u64) {
        let Some((log, adopted_view)) = self.log.as_ref().zip(self.get_adopted_view()) else { return };
        let first_recent_view = self.history.get_view() + 1 - log.recent_changes.len() as u64;
        let message = match known_view.saturating_add(1).checked_sub(first_recent_view) {
            Some(known_count) if known_log == Some(log.header.id) => {
                let changes = log.recent_changes.iter().skip(known_count as usize).cloned();
                let changes = changes.take(adopted_view.saturating_sub(known_view) as usize).collect();
                Message::Changes { log: log.header.id, first_view: known_view.saturating_add(1), changes }
            }
            // A sole voter's views are committed only once they are durable.
            _ if adopted_view < self.history.get_view() => return,
            _ => Message::History(log.header.clone(), self.history.clone(), log.unobserved.clone()),
        };
        self.send_message(key, message);
    }

    /// The leader sends the views that it has adopted after `known_view` to all relays. An announcement waits behind posts,
    /// and the request that follows it takes another round trip.
    pub(super) fn push_views(&mut self, known_view: u64) {
        let Some(log) = self.log.as_ref().filter(|log| log.group.is_leader()) else { return };
        if self.history.get_view() - known_view <= log.recent_changes.len() as u64 {
            let keys = Vec::from_iter(self.peers.keys().copied().filter(|key| self.find_position(key).is_some()));
            keys.into_iter().for_each(|key| self.send_views(key, self.get_log_id(), known_view));
        }
    }

    /// Returns the local views for the relay `key`, unless that has announced the local log. They accompany a roster.
    pub fn export_views(&self, key: &PublicKey) -> Option<FleetMessage> {
        let log = self.log.as_ref().filter(|_| self.find_position(key).is_none())?;
        // A sole voter's views are committed only once they are durable.
        let is_committed =
            log.group.get_voters() != [self.member] || self.get_adopted_view() == Some(self.history.get_view());
        is_committed
            .then(|| FleetMessage(Message::History(log.header.clone(), self.history.clone(), log.unobserved.clone())))
    }

    /// Joins the log of a result of [`Self::export_views`] if that replaces the local one. `sender` need not be connected.
    pub fn import_views(&mut self, sender: PublicKey, FleetMessage(message): FleetMessage) {
        if let Message::History(header, history, unobserved) = message
            && self.peers.contains_key(&sender)
            && self.get_log_id().is_some_and(|id| id != header.id)
        {
            self.handle_history(sender, header, (history, unobserved));
        }
    }

    pub(super) fn handle_changes(&mut self, now: Duration, (log, first_view): (LogId, u64), changes: Vec<Change>) {
        if Some(log) == self.get_log_id() && !changes.is_empty() {
            self.view_source = None;
            (first_view..=u64::MAX).zip(changes).for_each(|(view, change)| self.apply_change(now, view, change));
        }
    }

    /// Does nothing unless `view` is the next one.
    pub(super) fn apply_change(&mut self, now: Duration, view: u64, change: Change) {
        let Some(log) = self.log.as_mut().filter(|_| view == self.history.get_view() + 1) else { return };
        self.inclusion.record_exclusions(now, self.history.get_membership(), &change);
        log.unobserved.apply_change(self.history.get_membership(), &change);
        self.history.apply_change(&change);
        log.history_digest = self.history.compute_digest();
        if let Change::SignedRoster(roster) = &change {
            self.rosters.logged = Some(roster.clone());
        }
        log.recent_changes.push_back(change);
        log.recent_changes.drain(..log.recent_changes.len().saturating_sub(MAX_RECENT_CHANGES));
        (self.is_write_due, self.has_input) = (true, true);
    }

    pub(super) fn handle_history(
        &mut self,
        sender: PublicKey,
        header: LogHeader,
        (history, unobserved): (History, UnobservedStores),
    ) {
        let (local_log, local_view) = (self.get_log_id(), self.history.get_view());
        let is_diverged = self.find_diverged_leader() == Some(sender);
        let rank = LogRank::new(header.id, history.count_known_stores());
        if Some(header.id) != local_log && Some(rank) > self.get_position().get_log_rank() {
            // Under views that the new log lacks, the store may have deleted copies on which that log counts.
            let is_prefix = header.ancestors.iter().any(|&(id, view)| Some(id) == local_log && local_view <= view);
            if local_log.is_some() && !is_prefix {
                // The member may have voted in the new log before.
                self.replace_member();
            }
            self.join_log(header, (history, unobserved));
        } else if Some(header.id) == local_log
            && (history.get_view() > local_view || (is_diverged && history.get_view() == local_view))
        {
            if is_diverged && history != self.history {
                self.replace_store();
            }
            if let Some(log) = &mut self.log {
                (log.history_digest, log.recent_changes) = (history.compute_digest(), Default::default());
                log.unobserved = unobserved;
            }
            self.history = history;
        } else {
            return;
        }
        (self.is_write_due, self.view_source) = (true, None);
    }

    pub(super) fn join_log(&mut self, header: LogHeader, views: (History, UnobservedStores)) {
        let first_view = header.ancestors.last().map_or(0, |(_, view)| *view);
        let storage = match header.initial_voters.contains(&self.member) {
            true => RaftStorage::with_voters(header.initial_voters.clone(), first_view),
            false => RaftStorage::default(),
        };
        self.start_log(header, views, storage);
        (self.is_write_due, self.has_input) = (true, true);
    }
}
