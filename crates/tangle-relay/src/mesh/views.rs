//! What each relay reports of its own reachability. Views differ when a single link is cut, and a substitute must not
//! drop a copy that a home with another view would send to it again.

use tangle_sync::{Io, send_relay_message};

use super::Mesh;
use crate::message::RelayMessage;
use crate::placement::RelayId;

impl Mesh {
    /// Sends the local view on the links that have not carried it. It runs once a tick, which batches changes.
    pub fn report_view(&mut self, io: &mut dyn Io) {
        let relays = (0..).zip(&self.roster.roster.relays);
        let unavailable = relays.filter(|(_, relay)| !self.is_available(self.ids[&relay.key])).map(|(index, _)| index);
        let view = (self.get_roster_version(), unavailable.collect());
        let has_changed = view != self.reported_view;
        let message = RelayMessage::View { roster_version: view.0, unavailable: view.1.clone() };
        self.reported_view = view;
        for peer in &mut self.peers[1..] {
            if let Some(link) = peer.link.filter(|_| has_changed || !peer.has_local_view) {
                peer.has_local_view = true;
                send_relay_message(io, link.connection, &message);
            }
        }
    }

    /// Records the view of `relay`, and tells whether it has regained another relay.
    pub fn record_view(&mut self, relay: RelayId, roster_version: u64, unavailable: &[u16]) -> bool {
        // Indexes of another roster version mean nothing. Without them a copy may be dropped early, never wrongly.
        let relays = if roster_version == self.get_roster_version() { &self.roster.roster.relays[..] } else { &[] };
        let listed = unavailable.iter().filter_map(|&index| relays.get(usize::from(index)));
        let mut unavailable: Vec<_> = listed.map(|found| self.ids[&found.key]).collect();
        unavailable.sort_unstable();
        let current = &mut self.peers[relay.to_index()].unavailable;
        let previous = std::mem::replace(current, unavailable);
        previous.iter().any(|other| current.binary_search(other).is_err())
    }

    /// Tells whether each of `relays` has reported all of them as available.
    pub fn are_mutually_available(&self, relays: &[RelayId]) -> bool {
        relays.iter().all(|&relay| self.can_reach_all(relay, relays))
    }

    /// Tells whether `relay` has reported all of `others` as available.
    pub fn can_reach_all(&self, relay: RelayId, others: &[RelayId]) -> bool {
        others.iter().all(|other| self.get_peer(relay).unavailable.binary_search(other).is_err())
    }
}
