//! Answers several requests for one invite, with one grant.

use std::collections::BTreeMap;

use tangle_core::{Graph, IdentityId, KeyLevel, KeyProof, PostId, PublicKey, VerifiedPost};
use tangle_sync::{ControlMessage, MailboxRemoval, Time};

use super::answer::{Dependency, QueuedRequest};
use super::approvals::{Application, Approvals};
use super::body::{GrantCause, InviteBody, InviteId, RequestTag};
use super::late_grants::LateGrants;
use super::ledger::Ledger;
use super::mailbox::{Mailboxes, Route};
use super::message::{AdminKeys, Answer, JoinRequest};
use super::policy::{is_excluded, list_departures};
use super::record::InviteRecord;
use super::reservations::{UseDecision, UseState, compute_person_tag};
use super::waiting::WaitingRequest;
use super::{Connectivity, is_admin_device};
use crate::node::Context;
use crate::{Contact, InviteState, JoinRefusal, Result};

/// A request that a holder of the ticket signed.
struct VerifiedRequest {
    departures: Vec<PostId>,
    reply_key: PublicKey,
    tag: RequestTag,
    identity: IdentityId,
    /// All that the request and this device have of the identity log, ancestors first.
    identity_posts: Vec<VerifiedPost>,
    is_live_device: bool,
    name: Option<String>,
}

/// Returns, by their indexes in `requests`, the requests that must wait. All others
/// have been answered, or are not for this device to answer.
pub(super) fn answer_batch(
    context: &mut Context,
    now: Time,
    connectivity: &Connectivity,
    ledger: &mut Ledger,
    (mailboxes, late_grants, approvals): (&mut Mailboxes, &mut LateGrants, &mut Approvals),
    (id, mut use_state): (InviteId, UseState),
    requests: &[QueuedRequest],
) -> Result<BTreeMap<usize, Dependency>> {
    let mut dependencies = BTreeMap::new();
    let Some(keys) = ledger.get_record(&id).and_then(|record| record.keys.clone()) else { return Ok(dependencies) };
    let record = ledger.refresh_record(context, id)?;
    // A former admin can still tell that an invite has ended.
    if record.state <= InviteState::UsedUp && !is_admin_device(context, record.feed)? {
        return Ok(dependencies);
    }
    let previous_share = use_state.share;
    let (mut admitted, mut answers, mut hashes) = (BTreeMap::new(), Vec::new(), Vec::new());
    let (mut applications, mut ended_applications) = (Vec::new(), Vec::new());
    for (index, queued) in requests.iter().enumerate() {
        let verified = verify_request(context, record, &keys, &queued.message)?;
        if let Some(VerifiedRequest { reply_key, identity, .. }) = verified
            && record.cancelled_keys.contains(&reply_key)
        {
            ended_applications.push((identity, reply_key));
            // A revoked device may have sent the cancellation, and its leave never reaches the requester.
            answers.push((queued.route, reply_key, JoinRefusal::Cancelled.into()));
        } else if let Some(verified) = verified {
            // The request's own copy of the log may predate the revocation of its key.
            let lacks_role = |graph: &Graph| graph.get_role(&verified.identity) < Some(record.terms.role);
            let is_looked_up = matches!(queued.dependency, Some(Dependency::IdentityLog(_) | Dependency::Use(_)))
                || !connectivity.gateway.is_relay_expected();
            let is_approved = record.declined_tags.is_none() || approvals.is_approved(&(id, verified.identity));
            if is_approved
                && !is_looked_up
                && context.get_store_mut().read_uncommitted_graph(&record.feed, lacks_role)?
            {
                dependencies.insert(index, Dependency::IdentityLog(verified.identity));
                continue;
            }
            let find_departure = |graph: &Graph| {
                let has_role = graph.get_role(&verified.identity) >= Some(record.terms.role);
                verified.departures.iter().copied().find(|id| has_role && graph.get_index(id).is_none())
            };
            if let Some(departure) = context.get_store_mut().read_uncommitted_graph(&record.feed, find_departure)? {
                dependencies.insert(index, Dependency::Departure(departure));
                continue;
            }
            let (identity, reply_key, name) = (verified.identity, verified.reply_key, verified.name.clone());
            let Some(answer) =
                decide_request(context, now, record, (verified, is_approved), &mut use_state, &mut admitted)?
            else {
                let tag = compute_person_tag(&id, &identity);
                let request = WaitingRequest { identity, tag, reply_key, refusal_time: None, is_refused: false };
                dependencies.insert(index, Dependency::Use(request));
                continue;
            };
            if answer == Answer::AwaitingApproval {
                let (key, name, message) = ((id, identity), name.unwrap_or_default(), queued.message.clone());
                let received_ms = context.clock.get_time_ms(now);
                applications
                    .push((queued.route, Application { key, name, reply_key, message, received_ms, is_approved }));
                continue;
            }
            ended_applications.push((identity, reply_key));
            answers.push((queued.route, reply_key, answer));
        }
        hashes.push(queued.hash);
    }
    if !admitted.is_empty() {
        let identities = admitted.keys().copied().collect();
        let (reply_keys, requests, posts): (Vec<_>, Vec<_>, Vec<_>) = admitted.into_values().collect();
        let (posts, cause) = (posts.concat(), GrantCause { invite: id, announcement: record.post, requests });
        let ids = context.sign_posts(now, record.feed, None, |composer, graph| {
            let announcement = record.post.and_then(|post| graph.get_index(&post));
            let body = &|range: std::ops::Range<usize>| {
                InviteBody::Use(GrantCause { requests: cause.requests[range].to_vec(), ..cause }).encode()
            };
            composer.compose_grant_after(graph, identities, record.terms.role, &posts, body, announcement.as_slice())
        })?;
        if connectivity.gateway.network.is_some() {
            late_grants.add_grant(context, record, ids[0], reply_keys);
        }
        if use_state.share < previous_share {
            ledger.update_record(context, id, |record| {
                record.reservations.spent_count += previous_share - use_state.share
            });
        }
        // The grant is stored, so a parked read must not repeat the batch. Each later decision refreshes the record too.
        tangle_store::Store::try_step(context, |context| ledger.refresh_record(context, id).map(drop)).transpose()?;
    }
    for (route, application) in applications {
        let reply_key = application.reply_key;
        // The relays keep the answer, and a direct connection does not.
        if approvals.add_application(context, application) || route != Route::Gateway {
            answers.push((route, reply_key, Answer::AwaitingApproval));
        }
    }
    for (identity, reply_key) in ended_applications {
        approvals.end_application(context, &(id, identity), &reply_key);
    }
    // Through the relays, the grant itself tells of an acceptance.
    answers.retain(|(route, _, answer)| (*route, answer) != (Route::Gateway, &Answer::Accepted));
    for (route, reply_key, answer) in answers {
        if let Some(message) = answer.seal_message(&keys, &reply_key) {
            mailboxes.queue_reply(context, route, reply_key.0, message);
        }
    }
    if !hashes.is_empty() {
        let removal = MailboxRemoval::sign(&keys.answer_key, hashes);
        mailboxes.queue_message(context, Route::Gateway, ControlMessage::MailboxRemove(removal));
    }
    Ok(dependencies)
}

fn verify_request(
    context: &mut Context,
    record: &InviteRecord,
    keys: &AdminKeys,
    message: &[u8],
) -> Result<Option<VerifiedRequest>> {
    let opened = JoinRequest::open_message(keys, &record.terms.request_key, message);
    let Some(request) = opened.filter(|request| request.feed == record.feed) else { return Ok(None) };
    let presented_posts = Contact::decode_excerpt(request.identity_excerpt.clone()).unwrap_or_default();
    let unverified_posts: Vec<_> = presented_posts.iter().cloned().map(VerifiedPost::into_post).collect();
    let Some(proof) = KeyProof::from_posts(&unverified_posts, &request.key) else { return Ok(None) };
    let identity = proof.identity();
    let (log, identity_posts) = merge_identity_posts(context, record, identity, presented_posts)?;
    let level = proof.authenticate(Some(&log)).map(|principal| principal.level);
    let is_live_device = matches!(level, Ok(KeyLevel::Standard | KeyLevel::Manage));
    let (tag, departures, reply_key) = (request.compute_tag(), request.departures, request.reply_key);
    let name = record.declined_tags.as_ref().and_then(|_| crate::profile::get_display_name(&log, &identity));
    Ok(Some(VerifiedRequest { departures, reply_key, tag, identity, identity_posts, is_live_device, name }))
}

/// Returns the log of `identity` that `presented_posts` and the stored posts form, and its posts in order.
fn merge_identity_posts(
    context: &mut Context,
    record: &InviteRecord,
    identity: IdentityId,
    presented_posts: Vec<VerifiedPost>,
) -> Result<(Graph, Vec<VerifiedPost>)> {
    let mut posts = Vec::new();
    for tangle in [identity, record.feed] {
        let list_posts = |graph: &Graph| graph.list_identity_posts(&identity);
        posts.extend(context.get_store_mut().read_uncommitted_graph(&tangle, list_posts)?);
    }
    let mut log = Graph::new(identity);
    let identity_posts = log.insert([posts, presented_posts].concat()).appended;
    Ok((log, identity_posts))
}

/// Adds the requester to `admitted`, the subjects of the next grant, if it needs and may have the role.
/// Returns `None` if the request must wait for a use.
fn decide_request(
    context: &mut Context,
    now: Time,
    record: &InviteRecord,
    (verified, is_approved): (VerifiedRequest, bool),
    use_state: &mut UseState,
    admitted: &mut BTreeMap<IdentityId, (PublicKey, RequestTag, Vec<VerifiedPost>)>,
) -> Result<Option<Answer>> {
    let VerifiedRequest {
        departures: named_departures,
        identity,
        identity_posts,
        is_live_device,
        reply_key,
        tag: request_tag,
        ..
    } = verified;
    let is_excluded = is_excluded(context.get_store_mut(), record, &identity)?;
    let (role, departures) = context
        .get_store_mut()
        .read_uncommitted_graph(&record.feed, |graph| (graph.get_role(&identity), list_departures(graph, &identity)))?;
    let (tag, has_use) = (compute_person_tag(&record.compute_id(), &identity), record.admitted.contains(&identity));
    let decision = use_state.decide_use(&tag, has_use);
    let refusal = match record.state {
        _ if !is_live_device => JoinRefusal::KeyNotAllowed,
        _ if role >= Some(record.terms.role) || admitted.contains_key(&identity) => return Ok(Some(Answer::Accepted)),
        InviteState::Withdrawn => JoinRefusal::Withdrawn,
        InviteState::IssuerRevoked => JoinRefusal::IssuerRevoked,
        _ if is_excluded => JoinRefusal::Removed,
        _ if record.is_declined(&identity) => JoinRefusal::Declined,
        _ if decision == UseDecision::UsedUp => JoinRefusal::UsedUp,
        _ if context.clock.get_time_ms(now) >= record.terms.expires_ms => JoinRefusal::Expired,
        _ if !departures.iter().all(|post| named_departures.contains(post)) => {
            return Ok(Some(Answer::Outdated { departures }));
        }
        _ if !is_approved => return Ok(Some(Answer::AwaitingApproval)),
        _ if decision != UseDecision::Admit => return Ok(None),
        _ => {
            if !has_use {
                use_state.add_use(&tag);
            }
            admitted.insert(identity, (reply_key, request_tag, identity_posts));
            return Ok(Some(Answer::Accepted));
        }
    };
    Ok(Some(refusal.into()))
}
