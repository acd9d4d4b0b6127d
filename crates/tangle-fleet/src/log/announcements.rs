//! What a relay tells all others of itself, and what it reports to the leader.

use super::FleetLog;
use crate::message::{Announcement, FleetMessage, Message, Position, Report};

impl FleetLog {
    pub(super) fn update_announcement(&mut self) {
        let Some(position) = self.durable_position else { return };
        let (adopted_view, role) = (self.get_adopted_view(), self.update_role());
        let announcement = Announcement {
            position: if adopted_view == Some(self.history.get_view()) {
                Position { member: position.member, ..self.get_position() }
            } else {
                position
            },
            role,
            is_writable: self.local.is_writable,
            is_caught_up: self.local.is_caught_up && self.is_steady,
            is_voting: self.local.is_store_checked && adopted_view.is_some(),
            lost_adoption: self.lost_adoption,
            nominee: self.log.is_none().then(|| self.choose_founder()).flatten(),
            origin: self.founding.origin,
            has_unrecorded_run: self.has_unrecorded_run,
        };
        if self.announcement.as_ref() != Some(&announcement) {
            if self.announcement.as_ref().is_none_or(|last| last.role != announcement.role) {
                tracing::debug!(role = ?announcement.role, member = ?self.member, "the role in the fleet log has changed");
            }
            let recipients = self.peers.iter().filter(|(_, peer)| peer.is_connected);
            self.outbox
                .extend(recipients.map(|(key, _)| (*key, FleetMessage(Message::Announcement(announcement.clone())))));
            (self.announcement, self.has_input) = (Some(announcement), true);
        }
    }

    pub(super) fn create_report(&self) -> Report {
        let unavailable_relays =
            self.peers.iter().filter(|(_, peer)| peer.absence.is_some()).map(|(key, _)| *key).collect();
        let synced = self.local.synced_view.map(|view| (self.store, view));
        let (excluded_sources, stopped_stores) = (self.local.excluded_sources.clone(), self.list_stopped_stores());
        Report { synced, excluded_sources, unavailable_relays, stopped_stores }
    }

    /// Reports to each relay that claims to lead, since a deposed leader may not know that yet.
    pub(super) fn send_report(&mut self) {
        let (report, log) = (self.create_report(), self.get_log_id());
        let is_leader = |found: &Announcement| found.position.log == log && found.is_leader();
        let is_announced = self.get_adopted_view().is_some();
        for (key, peer) in self.peers.iter_mut().filter(|_| is_announced) {
            if !peer.announcement.as_ref().is_some_and(is_leader) {
                peer.sent_report = None;
            } else if peer.sent_report.replace(report.clone()).as_ref() != Some(&report) {
                self.outbox.push((*key, FleetMessage(Message::Report(report.clone()))));
            }
        }
    }
}
