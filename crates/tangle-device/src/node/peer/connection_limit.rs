//! Which connection a device closes when it has too many.

use std::collections::BTreeMap;

use tangle_core::TangleId;
use tangle_sync::ConnectionId;

use super::{Mode, Peer, Peers};
use crate::limits::{MAX_PEERS, MAX_TOTAL_PEERS};

/// Up to this many edges of one tangle do not count towards [`MAX_PEERS`]. Their peers may have no other parent to select.
const MAX_EXEMPT_EDGES: usize = 16;

impl Peer {
    /// At a limit, the connection with the lowest cost is closed. A direct sync has none, and is never closed.
    fn get_eviction_cost(&self) -> Option<u8> {
        match &self.mode {
            Mode::Live(live) if live.idle_deadline.is_some() => Some(0),
            Mode::Undecided => Some(1),
            Mode::Live(_) if self.authentication.is_none() => Some(1),
            Mode::Live(live) if !live.has_tree_edge() => Some(2),
            // The peer selects another parent.
            Mode::Live(live) if live.selection.is_empty() => Some(3),
            Mode::Live(_) => Some(4),
            Mode::DirectAcceptor { .. } | Mode::DirectOpener(_) => None,
        }
    }

    fn list_edge_tangles(&self) -> impl Iterator<Item = &TangleId> {
        let live = if let Mode::Live(live) = &self.mode { Some(live) } else { None };
        live.into_iter().flat_map(|live| live.channels.keys().filter(|tangle| live.is_tree_edge(tangle)))
    }
}

impl Peers {
    /// If a further connection would exceed a limit, returns that limit and the connection to close, if any can be.
    pub(super) fn find_reached_limit(&self) -> Option<(usize, Option<ConnectionId>)> {
        if self.connections.len() < MAX_PEERS {
            return None;
        }
        let mut edge_counts = BTreeMap::<_, usize>::new();
        for tangle in self.connections.values().flat_map(Peer::list_edge_tangles) {
            *edge_counts.entry(tangle).or_default() += 1;
        }
        let is_exempt = |peer: &Peer| peer.list_edge_tangles().any(|tangle| edge_counts[tangle] <= MAX_EXEMPT_EDGES);
        let limit = if self.connections.len() >= MAX_TOTAL_PEERS { MAX_TOTAL_PEERS } else { MAX_PEERS };
        let counted = self.connections.iter().filter(|(_, peer)| limit == MAX_TOTAL_PEERS || !is_exempt(peer));
        let costs = Vec::from_iter(counted.map(|(connection, peer)| peer.get_eviction_cost().zip(Some(*connection))));
        (costs.len() >= limit).then(|| (limit, costs.into_iter().flatten().min().map(|(_, connection)| connection)))
    }
}
