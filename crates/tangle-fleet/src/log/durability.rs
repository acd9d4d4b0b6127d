//! What the log stores, and what waits for that: the adoption of a view, and Raft's messages.

use std::time::Duration;

use super::{FleetLog, StoredState};
use crate::group::RaftMessage;
use crate::limits::MAX_HELD_MESSAGES;
use crate::message::{Adoption, AdoptionState, Announcement, Message};

impl FleetLog {
    /// Tells whether the relay has started with the IDs of an earlier run, or has durably stored its new ones since.
    pub fn is_member_stored(&self) -> bool {
        self.durable_position.is_some() || self.has_initial_store()
    }

    /// Returns the view that the present store has adopted in the present log. A store that cannot write adopts views in
    /// memory, so that others can still copy it. [`Self::compare_adoption`] makes up for that after a restart.
    pub fn get_adopted_view(&self) -> Option<u64> {
        let position =
            self.durable_position.filter(|found| (found.log, found.store) == (self.get_log_id(), self.store))?;
        Some(if self.is_adoption_volatile() { self.history.get_view() } else { position.view })
    }

    pub(super) fn is_adoption_volatile(&self) -> bool {
        self.local.is_store_checked && !self.local.is_writable
    }

    /// Returns what the relay must have recorded outside its store before it sends the next message.
    pub fn get_adoption(&self) -> Adoption {
        Adoption {
            store: self.store,
            log: self.get_log_id(),
            view: self.history.get_view(),
            state: match (self.is_adoption_volatile(), self.is_observed) {
                (true, _) => AdoptionState::Volatile,
                (false, true) => AdoptionState::Observed,
                (false, false) => AdoptionState::Durable,
            },
        }
    }

    /// Takes the last result of [`Self::get_adoption`] before this start.
    pub fn compare_adoption(&mut self, recorded: Adoption) {
        if recorded.state == AdoptionState::Volatile
            && recorded.store == self.store
            && (recorded.log, recorded.view) != (self.get_log_id(), self.history.get_view())
        {
            self.replace_store();
        }
        if recorded.store != self.store {
            (self.lost_adoption, self.is_write_due) = (Some(recorded), true);
        }
    }

    /// Returns the state to store, unless nothing has changed or a write is running. Call [`Self::finish_write`] once
    /// it is durable.
    pub fn start_write(&mut self) -> Option<Vec<u8>> {
        if self.running_write.is_some() || !std::mem::take(&mut self.is_write_due) {
            return None;
        }
        self.running_write = Some((self.get_position(), std::mem::take(&mut self.held_messages)));
        Some(self.encode_state())
    }

    /// Returns the state of the next write.
    pub fn encode_state(&self) -> Vec<u8> {
        let log =
            self.log.as_ref().map(|log| (log.header.clone(), self.history.clone(), log.group.get_storage().clone()));
        let state = StoredState {
            key: self.key,
            store: self.store,
            member: self.member,
            lost_adoption: self.lost_adoption.filter(|_| self.log.is_none()),
            log,
        };
        let unobserved = self.log.as_ref().map(|log| log.unobserved.clone()).unwrap_or_default();
        postcard::to_stdvec(&(state, unobserved)).expect("writing to a Vec cannot fail")
    }

    pub fn finish_write(&mut self) {
        let Some((position, messages)) = self.running_write.take() else { return };
        let previous = self.durable_position.replace(position).filter(|found| found.log == position.log);
        (self.write_tick_count, self.has_input) = (0, true);
        if let Some(previous) = previous.filter(|found| found.view < position.view) {
            self.push_views(previous.view);
        }
        self.update_announcement();
        if (position.log, position.member) == (self.get_log_id(), self.member) {
            self.send_raft_messages(messages);
        }
    }

    pub(super) fn send_raft_messages(&mut self, messages: Vec<RaftMessage>) {
        for message in messages {
            if let Some(key) = self.find_voter_key(message.recipient).filter(|key| self.find_position(key).is_some()) {
                self.send_message(key, Message::Raft(message));
            }
        }
    }

    pub(super) fn process_group_output(&mut self, now: Duration) {
        let Some(log) = &mut self.log else { return };
        let Ok(output) = log.group.take_output() else { return self.replace_member() };
        let was_leader = self.announcement.as_ref().is_some_and(Announcement::is_leader);
        self.has_input |= output.has_storage_changed || log.group.is_leader() != was_leader;
        self.is_write_due |= output.has_storage_changed;
        // A member whose disk hangs falls silent, so that the others replace it as their leader.
        let is_disk_responsive = self.write_tick_count <= log.group.get_timeout_ticks();
        output.views.into_iter().for_each(|(view, change)| self.apply_change(now, view, change));
        let identity = (self.get_log_id(), self.member);
        let is_announced = self.durable_position.is_some_and(|found| (found.log, found.member) == identity);
        let queue = match &mut self.running_write {
            _ if self.is_write_due => &mut self.held_messages,
            Some((_, messages)) => messages,
            None => return self.send_raft_messages(output.messages),
        };
        let (stateless, held): (Vec<_>, Vec<_>) = output.messages.into_iter().partition(RaftMessage::is_stateless);
        queue.extend(held);
        queue.truncate(MAX_HELD_MESSAGES);
        if is_disk_responsive && is_announced {
            self.send_raft_messages(stateless);
        }
    }
}
