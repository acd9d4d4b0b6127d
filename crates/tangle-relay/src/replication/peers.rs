//! The state of the exchange with each other relay on the present connection.

use std::collections::BTreeSet;

use tangle_core::TangleId;

use super::sources::Listing;

#[derive(Default)]
pub(super) struct PeerState {
    /// The number of this relay's last inventory request. It outlasts the connection.
    pub request_number: u64,
    /// Whether the relay has answered that request, and whether it has answered any.
    pub has_inventory: bool,
    pub has_any_inventory: bool,
    /// Whether the posts of that answer have arrived. Later listings may offer more.
    pub is_inventory_fetched: bool,
    /// Whether its last inventory said that its store has fetched the local one.
    pub has_fetched_local_store: bool,
    /// The last listing that has followed that answer.
    pub listing: Option<Listing>,
    /// That listing and the first view of the local membership, once its offers of this relay's own share have
    /// ended, and those that the membership makes obsolete were discarded.
    pub resolved_listing: Option<(Listing, u64)>,
    /// The roster version of the inventory for the relay, once all of that is queued.
    pub queued_inventory_version: Option<u64>,
    /// The newest roster version that the relay knows of, by its last inventory request.
    pub known_roster_version: Option<u64>,
    /// Whether the relay's last `RosterSignature` had this relay's version and another signature.
    pub has_other_roster: bool,
    /// The tangles of the open offers that came in an inventory or a listing.
    pub inventory_tangles: BTreeSet<TangleId>,
    /// The tangles of which the relay may have content that this one lacks, and those that came in an inventory or a listing.
    pub content_tangles: BTreeSet<TangleId>,
    pub inventory_content_tangles: BTreeSet<TangleId>,
    /// The lowest view that the relay has announced while it had the local log.
    pub first_view: Option<u64>,
    /// The tangle that the relay's next `Open` hands off.
    pub announced_handoff: Option<TangleId>,
}

impl PeerState {
    /// Forgets the connection, and returns the tangles that were still to be fetched.
    pub fn disconnect(&mut self) -> BTreeSet<TangleId> {
        std::mem::replace(self, Self { request_number: self.request_number, ..Self::default() }).content_tangles
    }
}
