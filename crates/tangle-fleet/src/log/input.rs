//! What a relay hears from the others: their connections and their messages.

use std::time::Duration;

use tangle_core::PublicKey;

use super::FleetLog;
use crate::limits::LEADER_LOSS_DELAY;
use crate::message::{FleetMessage, Message};

impl FleetLog {
    /// A relay of a release without the fleet log skips the announcement, and never sends one.
    pub fn handle_connected(&mut self, key: PublicKey) {
        if let Some(peer) = self.peers.get_mut(&key) {
            (peer.is_connected, self.has_input, self.is_observed) = (true, true, false);
            self.announcement
                .clone()
                .into_iter()
                .for_each(|found| self.send_message(key, Message::Announcement(found)));
        }
    }

    pub fn handle_disconnected(&mut self, now: Duration, key: PublicKey) {
        if self.find_leader().is_some_and(|(leader, _)| leader == key) {
            self.log.iter_mut().for_each(|log| log.group.expire_leader());
            self.tick_time = now + LEADER_LOSS_DELAY;
        }
        if let Some(peer) = self.peers.get_mut(&key) {
            (peer.is_connected, peer.is_silent, peer.absence) = (false, false, peer.absence.or(Some((now, true))));
            (peer.announcement, peer.report, peer.sent_report) = (None, None, None);
            peer.sent_identity = Default::default();
            self.outbox.retain(|(recipient, _)| *recipient != key);
            self.view_source.take_if(|source| *source == key);
            self.has_input = true;
        }
    }

    /// A connected relay that `is_silent` counts as lost, so that its exclusion is complete when its connection times out.
    pub fn set_silent(&mut self, now: Duration, key: &PublicKey, is_silent: bool) {
        if let Some(peer) = self.peers.get_mut(key).filter(|peer| peer.is_connected && peer.is_silent != is_silent) {
            peer.absence = peer.absence.or(is_silent.then_some((now, true)));
            (peer.is_silent, self.has_input) = (is_silent, true);
        }
    }

    pub fn handle_message(&mut self, now: Duration, key: PublicKey, FleetMessage(message): FleetMessage) {
        let (sender, is_routine) = (self.find_position(&key), self.is_routine_message(&key, &message));
        let Some(peer) = self.peers.get_mut(&key).filter(|peer| peer.is_connected) else { return };
        self.has_input |= !is_routine;
        match message {
            Message::Announcement(announcement) => {
                if peer.announcement.as_ref().is_some_and(|last| last.position.log != announcement.position.log) {
                    (peer.report, peer.sent_report) = (None, None);
                }
                peer.stopped_store.take_if(|store| *store == announcement.position.store);
                peer.announcement = Some(announcement);
            }
            Message::Report(report) => peer.report = Some(report),
            Message::Raft(message) => {
                let (view, is_active) =
                    (self.history.get_view(), self.local.is_store_checked && self.local.is_writable);
                if let Some((log, sender)) = self.log.as_mut().zip(sender).filter(|_| is_active)
                    && log.group.handle_message(sender.member, &message, view).is_err()
                {
                    self.replace_member();
                }
                self.process_group_output(now);
            }
            Message::ViewRequest(log, view) => self.send_views(key, log, view),
            Message::Changes { log, first_view, changes } => self.handle_changes(now, (log, first_view), changes),
            Message::History(header, history, unobserved) => self.handle_history(key, header, (history, unobserved)),
            Message::Unknown => {}
        }
    }

    /// Tells whether `message` calls for no pass over all relays before the next tick. Each relay announces each view.
    fn is_routine_message(&self, key: &PublicKey, message: &Message) -> bool {
        let Message::Announcement(next) = message else { return matches!(message, Message::Raft(_)) };
        self.find_announcement(key).is_some_and(|last| next.differs_only_in_view(last))
            && next.position.log == self.get_log_id()
            && (next.position.view <= self.history.get_view() || self.is_learning())
            && self.log.as_ref().is_some_and(|log| !log.group.is_leader())
            && !next.is_leader()
    }
}
