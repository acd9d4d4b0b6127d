//! The devices of recently used peer tickets. They stay live peers, which replaces discovery where multicast is blocked.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::PublicKey;

use super::{Peers, Scope};
use crate::limits::{MAX_REMEMBERED_PEERS, REMEMBERED_PEER_LIFETIME};
use crate::node::DeviceNode;
use crate::node::values::Setting;

/// The most recent sync comes first.
const REMEMBERED_PEERS: Setting<Vec<RememberedPeer>> = Setting::new("remembered-peers/1");

#[derive(Serialize, Deserialize)]
struct RememberedPeer {
    key: PublicKey,
    /// The address of the ticket that answered.
    address: String,
    sync_time_ms: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum RememberedPeers {
    #[default]
    Disabled,
    Unpinned,
    Pinned,
}

impl Peers {
    pub(super) fn remember_peer(&mut self, scope: &mut Scope, key: PublicKey, address: String) {
        if self.remembered == RememberedPeers::Disabled {
            return;
        }
        let mut peers = REMEMBERED_PEERS.get(scope.context.get_store()).unwrap_or_default();
        peers.retain(|peer| peer.key != key);
        peers.insert(0, RememberedPeer { key, address, sync_time_ms: scope.context.clock.get_time_ms(scope.now) });
        peers.truncate(MAX_REMEMBERED_PEERS);
        REMEMBERED_PEERS.put(scope.context.get_store_mut(), &peers);
        self.remembered = RememberedPeers::Unpinned;
    }

    pub(super) fn pin_remembered_peers(&mut self, scope: &mut Scope) {
        if self.remembered != RememberedPeers::Unpinned {
            return;
        }
        self.remembered = RememberedPeers::Pinned;
        for peer in REMEMBERED_PEERS.get(scope.context.get_store()).unwrap_or_default() {
            let age_ms = scope.context.clock.get_time_ms(scope.now).saturating_sub(peer.sync_time_ms);
            if let Some(remaining) = REMEMBERED_PEER_LIFETIME.checked_sub(Duration::from_millis(age_ms)) {
                self.pin_address(scope.now, peer.address, scope.now.monotonic + remaining);
            }
        }
    }
}

impl DeviceNode {
    /// Makes the device stay connected to those with whose peer tickets it has synced. A driver that reports discovered
    /// devices calls this at each start.
    pub fn enable_remembered_peers(&mut self) {
        self.peers.remembered = RememberedPeers::Unpinned;
    }
}
