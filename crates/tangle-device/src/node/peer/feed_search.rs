//! How a device that was recovered without the relays finds its feeds: a peer names those in which it has a role.
//!
//! The device syncs them, and follows only those whose posts prove that role.

use tangle_core::TangleId;
use tangle_sync::{CloseReason, ConnectionId};

use super::authentication::is_reader;
use super::messages::{PeerMessage, send_peer_message};
use super::{HANDSHAKE_TIMEOUT, Mode, Peer, PeerEvent, Peers, Scope};
use crate::error::log_failure;
use crate::limits::MAX_FOLLOWED_FEEDS;

/// The search of one direct sync.
pub(super) enum FeedSearch {
    Due,
    Requested,
    /// The peer has named these feeds, which the feed list lacks. The second field has those that were not in the store.
    Answered(Vec<TangleId>, Vec<TangleId>),
}

impl FeedSearch {
    pub fn get_named_feeds(&self) -> Option<&[TangleId]> {
        if let Self::Answered(feeds, _) = self { Some(feeds) } else { None }
    }
}

impl Peers {
    pub(super) fn request_feeds(&mut self, scope: &mut Scope, connection: ConnectionId) {
        if let Some(peer @ Peer { authentication: Some(_), .. }) = self.connections.get_mut(&connection)
            && let Mode::DirectOpener(sync) = &mut peer.mode
            && matches!(sync.feed_search, FeedSearch::Due)
        {
            sync.feed_search = FeedSearch::Requested;
            peer.handshake_deadline = Some(scope.now.monotonic + HANDSHAKE_TIMEOUT);
            send_peer_message(scope.io, connection, &PeerMessage::FeedRequest);
        }
    }

    pub(super) fn answer_feed_request(&mut self, scope: &mut Scope, connection: ConnectionId) {
        let Some(Peer { authentication: Some(peer), .. }) = self.connections.get(&connection) else { return };
        let mut feeds = Vec::new();
        let parked_tangles = tangle_store::Store::list_parked_reads(scope.context.get_store_mut(), |store| {
            let has_role = |feed: &TangleId| {
                store.read_graph(feed, |graph| graph.get_role(&peer.identity)).is_ok_and(|role| role.is_some())
                    && peer.reader.may_revoke()
                    && is_reader(store, &peer.reader, feed)
            };
            feeds.extend(scope.feed_list.followed.iter().copied().filter(has_role));
        });
        if !parked_tangles.is_empty() {
            self.parking.feed_requests.insert(connection);
            return self.parking.tangles.extend(parked_tangles);
        }
        send_peer_message(scope.io, connection, &PeerMessage::Feeds(feeds));
    }

    pub(super) fn handle_named_feeds(&mut self, scope: &Scope, connection: ConnectionId, mut feeds: Vec<TangleId>) {
        if let Some(peer) = self.connections.get_mut(&connection)
            && let Mode::DirectOpener(sync) = &mut peer.mode
            && matches!(sync.feed_search, FeedSearch::Requested)
        {
            let (list, store) = (scope.feed_list, scope.context.get_store());
            // An interrupted sync leaves feeds in the store that it has not followed.
            feeds.retain(|feed| !(list.is_followed(feed) || list.is_list(feed) || list.unfollowed.contains(feed)));
            feeds.sort_unstable();
            feeds.dedup();
            feeds.truncate(MAX_FOLLOWED_FEEDS.saturating_sub(list.followed.len()));
            let new_feeds = feeds.iter().copied().filter(|feed| !store.contains_tangle(feed)).collect();
            (sync.feed_search, peer.handshake_deadline) = (FeedSearch::Answered(feeds, new_feeds), None);
        }
    }

    /// After the round that has synced the named feeds, keeps the proven ones.
    pub(super) fn conclude_feed_search(&mut self, scope: &mut Scope, connection: ConnectionId) {
        let Some(Peer { mode: Mode::DirectOpener(sync), .. }) = self.connections.get_mut(&connection) else { return };
        let FeedSearch::Answered(feeds, new_feeds) = &mut sync.feed_search else { return };
        let (identity, feeds) = (scope.context.identity.id, std::mem::take(feeds));
        for feed in &feeds {
            match scope.context.get_store_mut().read_graph(feed, |graph| (graph.is_feed(), graph.get_role(&identity))) {
                Ok((true, Some(_))) | Err(tangle_store::StoreError::Loading { .. }) => {
                    self.events.push_back(PeerEvent::FeedFound(*feed))
                }
                Ok((true, None))
                    if new_feeds.binary_search(feed).is_ok()
                        && !scope.feed_list.is_followed(feed)
                        && !scope.feed_list.is_list(feed) =>
                {
                    scope.context.engine.close_tangle(scope.io, feed, CloseReason::Finished);
                    log_failure("drop a feed", scope.context.get_store_mut().drop_tangle(feed).map_err(Into::into));
                }
                _ => {}
            }
        }
        sync.barrier = Some(scope.context.request_barrier());
    }
}
