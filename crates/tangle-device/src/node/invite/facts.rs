//! Reads the input of [`plan_feed`](super::plan::plan_feed) from the feed list, the feed and the connections.

use std::collections::BTreeSet;

use tangle_core::{Graph, IdentityId, KeyLevel, Kind, PublicKey, Role, TangleId};
use tangle_sync::Time;

use super::Connectivity;
use super::attempt::Attempt;
use super::body::NO_REQUEST_TAG;
use super::leaves::Leaves;
use super::plan::{FeedFacts, Grant, ListState, OpenJoin, OpenLeave, Request, RequestFacts, SyncState};
use super::uses::{is_grant_for_request, read_grant_cause};
use crate::Result;
use crate::node::Context;
use crate::node::feed_list::{Closure, FeedList, IntentKind, find_closure};

pub(super) fn read_facts(
    context: &mut Context,
    now: Time,
    connectivity: &Connectivity,
    (feed_list, feed): (&FeedList, TangleId),
    attempt: Option<&mut Attempt>,
    reports: &Leaves,
) -> Result<FeedFacts> {
    let describe_request = |request: &Request| RequestFacts {
        id: request.compute_id(),
        request_key: request.request_key,
        tag: request.compute_tag(),
        is_expired: context.clock.has_passed(now, request.expires_ms),
    };
    let (mut joins, mut leaves) = (Vec::new(), Vec::new());
    for (id, intent) in feed_list.intents.iterate_feed(feed) {
        let request = match &intent.kind {
            IntentKind::Join(request) => {
                joins.push(OpenJoin {
                    request: describe_request(request),
                    is_own: context.is_local_key(&intent.signer),
                });
                continue;
            }
            IntentKind::Cancellation(request) => Some(describe_request(request)),
            IntentKind::UnverifiedLeave(_) => None,
        };
        let Ok(signer) = context.identity.log.get_principal(&intent.signer) else { continue };
        let store = context.get_store();
        leaves.push(OpenLeave {
            id,
            request,
            has_manage_signer: signer.level >= KeyLevel::Manage,
            is_request_settled: request
                .is_some_and(|request| find_closure(store, &request.id) == Some(Closure::Settled)),
            is_lapsed: find_closure(store, &id).is_some(),
            has_reported_grant: reports.has_reported_grant(&feed, &id),
        });
    }
    let attempt = attempt.map(|attempt| (describe_request(&attempt.request), attempt));
    let requests = leaves.iter().filter_map(|leave| leave.request).chain(attempt.as_ref().map(|(request, _)| *request));
    let requests = requests.chain(joins.iter().map(|join| join.request));
    let request_keys = BTreeSet::from_iter(requests.map(|request| request.request_key));
    let (identity, subscriptions) = (context.identity.id, connectivity.subscriptions);
    let grants = match leaves.is_empty() && request_keys.is_empty() {
        true => Vec::new(),
        false => context
            .get_store_mut()
            .read_uncommitted_graph(&feed, |graph| list_grants(graph, &identity, &request_keys))?,
    };
    let role = grants.iter().filter(|grant| grant.is_live).map(|grant| grant.role).max();
    let list = match feed_list.is_followed(&feed) {
        true => ListState::Followed,
        false if feed_list.is_left(&feed) => ListState::Left,
        false => ListState::Unfollowed,
    };
    let sync = match subscriptions.is_synced(&feed) {
        true if subscriptions.is_current(&feed) => SyncState::Current,
        true => SyncState::Synced,
        false if connectivity.is_caught_up(&feed) || subscriptions.get_refusal(&feed).is_some() => {
            SyncState::Unreachable
        }
        false => SyncState::Behind,
    };
    Ok(FeedFacts {
        joins,
        leaves,
        attempt: attempt.map(|(request, attempt)| attempt.collect_facts(context, now, connectivity, request, role)),
        list,
        are_lists_current: feed_list.is_read() && feed_list.lists.iter().all(|list| subscriptions.is_current(list)),
        is_live_device: context.identity.is_live_device(),
        is_manage_device: context.identity.get_level() == Some(KeyLevel::Manage),
        sync,
        grants,
        has_posts: !context.get_store().get_committed_log(&feed).is_empty(),
    })
}

fn list_grants(graph: &Graph, identity: &IdentityId, request_keys: &BTreeSet<PublicKey>) -> Vec<Grant> {
    let describe_grant = |index: u32| {
        let post = graph.get_control_post(graph.get_original_grant(index))?;
        let (role, position) = match post.kind() {
            Kind::Grant { role, identities } => (*role, identities.iter().position(|subject| subject == identity)?),
            Kind::FeedRoot { .. } => (Role::Owner, 0),
            _ => return None,
        };
        Some(Grant {
            role,
            is_live: graph.list_role_cancellers(identity, index).is_empty(),
            request_key: request_keys.iter().copied().find(|key| is_grant_for_request(graph, post, key)),
            tag: read_grant_cause(post)
                .and_then(|cause| cause.requests.get(position).copied())
                .filter(|tag| *tag != NO_REQUEST_TAG),
        })
    };
    graph.list_role_changes(identity).into_iter().filter_map(describe_grant).collect()
}
