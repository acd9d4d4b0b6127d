//! Asking the other relays whether they have bytes of an erased post that this relay lacks.
//!
//! A receipt for headers without a claim tells a device that those bytes are lost. They may instead be on a relay that has
//! yet to offer its retained copy, or to learn of the deletion. After roster changes, that can be any relay.

use std::collections::BTreeMap;
use std::task::Poll;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{PostId, TangleId};
use tangle_store::AbsentContent;
use tangle_sync::Features;

use super::message::RepairMessage;
use crate::context::Context;
use crate::limits::{CONTENT_FOUND_TTL, CONTENT_NOT_FOUND_TTL};
use crate::placement::RelayId;

/// The post whose receipt depends on a query, and the number of that query.
type QueryId = (PostId, u64);
type Request = (QueryId, TangleId, Vec<AbsentContent>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ContentQueryMessage {
    Request { id: QueryId, tangle: TangleId, contents: Vec<AbsentContent> },
    Response { id: QueryId, may_have_content: bool },
}

struct Query {
    number: u64,
    contents: Vec<AbsentContent>,
    /// The `may_have_content` of each queried relay, or `None` until it responds.
    responses: BTreeMap<RelayId, Option<bool>>,
    last_activity_time: Duration,
}

impl Query {
    fn has_response(&self, expected: Option<bool>) -> bool {
        self.responses.values().any(|response| *response == expected)
    }
}

#[derive(Default)]
pub(crate) struct ContentQueries {
    /// By the post whose receipt depends on the result.
    queries: BTreeMap<PostId, Query>,
    query_count: u64,
    /// The received requests whose reads wait for the disk, by sender and post.
    parked_requests: BTreeMap<(RelayId, PostId), Request>,
}

impl ContentQueries {
    /// Tells whether a reachable relay may have any of `contents`, which a receipt for `post` covers. It queries the relays
    /// that have no cached response.
    pub fn poll_query(
        &mut self,
        context: &mut Context,
        (tangle, post): (TangleId, PostId),
        contents: Vec<AbsentContent>,
    ) -> Poll<bool> {
        if self.queries.get(&post).is_some_and(|query| query.contents != contents) {
            self.queries.remove(&post);
        }
        if contents.is_empty() {
            return Poll::Ready(false);
        }
        let query = self.queries.entry(post).or_insert_with(|| {
            self.query_count += 1;
            let last_activity_time = context.now.monotonic;
            Query { number: self.query_count, contents, responses: BTreeMap::new(), last_activity_time }
        });
        for relay in Vec::from_iter(context.mesh.list_peers().filter(|relay| !query.responses.contains_key(relay))) {
            let connection = context.mesh.get_connection(relay);
            if connection.is_some_and(|connection| connection.features.contains(Features::CONTENT_QUERIES)) {
                query.responses.insert(relay, None);
                let (id, contents) = ((post, query.number), query.contents.clone());
                let request = ContentQueryMessage::Request { id, tangle, contents };
                context.send_repair_message(relay, RepairMessage::ContentQuery(request));
            }
        }
        if query.has_response(Some(true)) {
            Poll::Ready(true)
        } else if query.has_response(None) || context.mesh.list_peers().any(|relay| !context.mesh.is_resolved(relay)) {
            Poll::Pending
        } else {
            Poll::Ready(false)
        }
    }

    pub(super) fn handle_message(&mut self, context: &mut Context, relay: RelayId, message: ContentQueryMessage) {
        match message {
            ContentQueryMessage::Request { id, tangle, contents } => {
                self.answer_request(context, relay, (id, tangle, contents));
            }
            ContentQueryMessage::Response { id: (post, number), may_have_content } => {
                if let Some(query) = self.queries.get_mut(&post).filter(|query| query.number == number) {
                    query.responses.insert(relay, Some(may_have_content));
                    query.last_activity_time = context.now.monotonic;
                }
            }
        }
    }

    fn answer_request(&mut self, context: &mut Context, relay: RelayId, (id, tangle, contents): Request) {
        let may_have_content =
            match context.engine.get_store_mut().try_read(|store| store.has_any_content(&tangle, &contents)) {
                Poll::Ready(Ok(has_content)) => has_content,
                // A failed disk must not block the receipts of other relays.
                _ if !context.mesh.is_available(RelayId::LOCAL) => false,
                Poll::Ready(Err(_)) => true,
                Poll::Pending => {
                    self.parked_requests.insert((relay, id.0), (id, tangle, contents));
                    return;
                }
            };
        let response = ContentQueryMessage::Response { id, may_have_content };
        context.send_repair_message(relay, RepairMessage::ContentQuery(response));
    }

    /// Answers the parked requests for `loaded_tangle`, or all of them if it is `None`.
    pub(super) fn retry_parked_requests(&mut self, context: &mut Context, loaded_tangle: Option<&TangleId>) {
        let is_due = |_: &_, request: &mut Request| loaded_tangle.is_none_or(|tangle| *tangle == request.1);
        for ((relay, _), request) in Vec::from_iter(self.parked_requests.extract_if(.., is_due)) {
            self.answer_request(context, relay, request);
        }
    }

    pub(super) fn remove_relay(&mut self, relay: RelayId) {
        self.parked_requests.retain(|(sender, _), _| *sender != relay);
        // A relay that had the content may have passed it to one that has already responded.
        self.queries.retain(|_, query| query.responses.remove(&relay) != Some(Some(true)));
    }

    pub(super) fn remove_expired_queries(&mut self, now: Duration) {
        self.queries.retain(|_, query| match query.has_response(Some(true)) {
            true => now < query.last_activity_time + CONTENT_FOUND_TTL,
            false => now < query.last_activity_time + CONTENT_NOT_FOUND_TTL,
        });
    }
}
