//! Tells a device the live grants of its identity in a feed, so that it need not download a feed that it has left.

use std::collections::BTreeSet;
use std::task::Poll;

use tangle_core::{Graph, IdentityId, Kind, PostId, TangleId};
use tangle_sync::limits::MAX_REPORTED_GRANTS;

use super::Client;
use crate::context::Context;
use crate::limits::MAX_PARKED_GRANT_LOOKUPS;
use crate::message::SessionResponse;

#[derive(Default)]
pub(super) struct GrantLookups {
    /// The requests that wait for the disk.
    parked_requests: BTreeSet<(TangleId, IdentityId, Client)>,
}

impl GrantLookups {
    /// Sends nothing if `identity` has no live grant, or if the lookup fails. The device repeats its request.
    pub fn answer_request(&mut self, context: &mut Context, client: Client, feed: TangleId, identity: IdentityId) {
        let store = context.engine.get_store_mut();
        if !store.contains_tangle(&feed) {
            return;
        }
        match store.try_read(|store| store.read_graph(&feed, |graph| list_live_grants(graph, &identity))) {
            Poll::Ready(Ok(grants)) if !grants.is_empty() => {
                client.send_response(context, SessionResponse::Grants { feed, grants })
            }
            Poll::Pending if self.parked_requests.len() < MAX_PARKED_GRANT_LOOKUPS => {
                self.parked_requests.insert((feed, identity, client));
            }
            _ => {}
        }
    }

    pub fn handle_load(&mut self, context: &mut Context, tangle: &TangleId) {
        let requests = Vec::from_iter(self.parked_requests.extract_if(.., |(feed, ..)| feed == tangle));
        requests.into_iter().for_each(|(feed, identity, client)| self.answer_request(context, client, feed, identity));
    }
}

/// Lists the latest first.
fn list_live_grants(graph: &Graph, identity: &IdentityId) -> Vec<PostId> {
    let is_live_grant = |&index: &u32| {
        graph.get_control_post(index).is_some_and(|post| matches!(post.kind(), Kind::Grant { .. }))
            && graph.list_role_cancellers(identity, index).is_empty()
    };
    let indexes = graph.list_role_changes(identity).into_iter().rev().filter(is_live_grant);
    indexes.take(MAX_REPORTED_GRANTS).map(|index| graph.get_id(index)).collect()
}
