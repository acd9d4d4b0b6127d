//! Passes the members' advertisements along the edges of each tangle's tree.

use tangle_sync::{ChannelId, ConnectionId};

use super::messages::{PeerMessage, send_peer_message};
use super::topology::Advertisement;
use super::turns::Uplink;
use super::{Mode, Peers, Scope};
use crate::limits::MAX_ADVERTISED_MEMBERS;

/// Changes of other members' edges are collected for this long before the device selects its peers again.
const SELECTION_DELAY: std::time::Duration = std::time::Duration::from_millis(250);

/// The state of flooding on one channel.
#[derive(Default)]
pub(super) struct Flooding {
    sent_version: u64,
    /// They wait until the peer passes the read check, which a device without the tangle's posts cannot make.
    received: Vec<Advertisement>,
}

impl Peers {
    pub(super) fn handle_advertisements(
        &mut self,
        scope: &mut Scope,
        id: ChannelId,
        advertisements: Vec<Advertisement>,
    ) {
        if let Some(tangle) = scope.context.engine.get_tangle(id)
            && let Some(Mode::Live(live)) = self.connections.get_mut(&id.connection).map(|peer| &mut peer.mode)
            && let Some(channel) = live.channels.get_mut(&tangle)
        {
            let precedes_close = advertisements.iter().any(|advertisement| advertisement.uplink == Uplink::Dormant);
            channel.flooding.received.extend(advertisements);
            channel.flooding.received.truncate(2 * MAX_ADVERTISED_MEMBERS);
            self.overlay.unflooded_tangles.insert(tangle);
            if precedes_close {
                self.flood_advertisements(scope);
            }
        }
    }

    pub(super) fn flood_advertisements(&mut self, scope: &mut Scope) {
        for tangle in std::mem::take(&mut self.overlay.unflooded_tangles) {
            let Some(topology) = self.overlay.trees.get_mut(&tangle).map(|tree| &mut tree.topology) else { continue };
            let (mut edges, mut has_news) = (Vec::<(ConnectionId, _)>::new(), false);
            for (&connection, peer) in &mut self.connections {
                let Mode::Live(live) = &mut peer.mode else { continue };
                let is_edge = live.is_tree_edge(&tangle);
                let Some(channel) = live.channels.get_mut(&tangle).filter(|channel| channel.is_peer_reader) else {
                    continue;
                };
                for advertisement in std::mem::take(&mut channel.flooding.received) {
                    let dormant_member = (advertisement.uplink == Uplink::Dormant).then_some(advertisement.member);
                    if topology.apply_advertisement(advertisement, connection) {
                        dormant_member.into_iter().for_each(|member| self.addresses.await_announcement(member));
                        has_news = true;
                    }
                }
                edges.extend(is_edge.then_some((connection, channel)));
            }
            for (connection, channel) in edges {
                let advertisements = topology.take_unsent(connection, &mut channel.flooding.sent_version);
                if !advertisements.is_empty() {
                    let message = PeerMessage::Advertisements { channel_number: channel.id.number, advertisements };
                    send_peer_message(scope.io, connection, &message);
                }
            }
            if has_news {
                self.uplink.changed_tangles.insert(tangle);
                self.overlay.schedule_update(scope.now.monotonic + SELECTION_DELAY);
            }
        }
    }
}
