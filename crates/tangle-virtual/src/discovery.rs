//! Discovery on a virtual local network. As with mDNS, an announcement reaches the hosts whose link from its sender is up.

use std::time::Duration;

use tangle_sync::Event;

use crate::schedule::Action;
use crate::{HostId, Network};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(5);

/// The discovery of one running node.
#[derive(Default)]
pub(crate) struct Responder {
    pub is_paused: bool,
    /// `None` until the first announcement after a start or a pause, which also queries the others.
    pub announcement_time: Option<Duration>,
}

impl Network {
    /// Makes the nodes on `host` announce themselves, and discover those on other such hosts.
    pub fn enable_discovery(&mut self, host: HostId) {
        self.hosts[host.0].conditions.is_discovery_enabled = true;
        self.transport.schedule.push_action(self.get_elapsed(), host, Action::Announce);
    }

    fn is_discovering(&self, host: HostId) -> bool {
        let state = &self.hosts[host.0];
        state.conditions.is_discovery_enabled && state.node.is_some() && !state.responder.is_paused
    }

    pub(crate) fn announce_host(&mut self, host: HostId) {
        let (now, due_time) = (self.get_elapsed(), self.hosts[host.0].responder.announcement_time);
        if !self.is_discovering(host) || due_time > Some(now) {
            return;
        }
        self.hosts[host.0].responder.announcement_time = Some(now + ANNOUNCEMENT_INTERVAL);
        self.transport.schedule.push_action(now + ANNOUNCEMENT_INTERVAL, host, Action::Announce);
        for other in (0..self.hosts.len()).map(HostId).filter(|other| *other != host) {
            if self.deliver_announcement(host, other) && due_time.is_none() {
                self.deliver_announcement(other, host);
            }
        }
    }

    fn deliver_announcement(&mut self, sender: HostId, receiver: HostId) -> bool {
        let is_delivered = [sender, receiver].iter().all(|&host| self.is_discovering(host) && !self.is_paused(host))
            && self.transport.is_link_up(sender, receiver);
        if is_delivered {
            self.deliver_event(receiver, Event::Discovered { address: self.transport.get_address(sender).to_owned() });
        }
        is_delivered
    }
}
