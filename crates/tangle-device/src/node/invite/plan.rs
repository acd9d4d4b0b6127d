//! The rule for joining and leaving one feed: what a device must do, and what it reports.
//!
//! [`plan_feed`] is a pure function of the person's replicated intents and of what the device knows of the feed.

use serde::{Deserialize, Serialize};
use tangle_core::{PublicKey, Role, SecretKey};

use super::body::{RequestTag, compute_request_tag};
use crate::node::feed_list::{Closure, IntentId};
use crate::node::values::encode_record;
use crate::{JoinRefusal, JoinState};

/// What any of the person's devices needs to cancel a request and to recognize its grant. It cannot repeat the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) struct Request {
    /// Identifies the invite.
    pub request_key: PublicKey,
    /// The invite's answer key and the request's reply key. An earlier release may not have kept them.
    pub keys: Option<(PublicKey, SecretKey)>,
    pub expires_ms: u64,
}

impl Request {
    pub(super) fn compute_tag(&self) -> Option<RequestTag> {
        self.keys.as_ref().map(|(_, reply_key)| compute_request_tag(&reply_key.public_key()))
    }

    /// Requests that a grant cannot tell apart have the same ID.
    pub fn compute_id(&self) -> IntentId {
        blake3::derive_key("tangle v2 join intent ID", &encode_record(&(self.request_key, self.compute_tag())))
    }
}

/// The parts of a [`Request`] that the rule reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RequestFacts {
    pub id: IntentId,
    pub request_key: PublicKey,
    pub tag: Option<RequestTag>,
    pub is_expired: bool,
}

/// A request that has not been settled.
#[derive(Clone, Copy, Debug)]
pub(super) struct OpenJoin {
    pub request: RequestFacts,
    /// Whether this device made the request.
    pub is_own: bool,
}

/// A live key's cancellation of a request, or its unverified leave, that has not been settled.
#[derive(Clone, Copy, Debug)]
pub(super) struct OpenLeave {
    pub id: IntentId,
    /// `None` for an unverified leave.
    pub request: Option<RequestFacts>,
    pub has_manage_signer: bool,
    /// Whether a device has reported the request as joined, or seen its grant.
    pub is_request_settled: bool,
    pub is_lapsed: bool,
    /// Whether an admin or a relay has reported a grant that may answer the request.
    pub has_reported_grant: bool,
}

/// A grant to the person.
#[derive(Clone, Copy, Debug)]
pub(super) struct Grant {
    pub role: Role,
    pub is_live: bool,
    /// Set if it answers an invite that one of the intents, or the attempt, has used.
    pub request_key: Option<PublicKey>,
    /// A grant of an earlier release, or for the request of one, names no request.
    pub tag: Option<RequestTag>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ListState {
    Followed,
    Unfollowed,
    Left,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SyncState {
    /// A relay may be about to bring more of the feed.
    Behind,
    /// No relay is expected, or it refuses the feed.
    Unreachable,
    Synced,
    Current,
}

/// This device's latest request, unless it has ended in a role.
#[derive(Clone, Copy, Debug)]
pub(super) struct AttemptFacts {
    pub request: RequestFacts,
    pub role: Role,
    /// The reason with which it has ended, or that an answer gives.
    pub refusal: Option<JoinRefusal>,
    pub has_ended: bool,
    pub has_used_up_notice: bool,
    /// Whether an admin's device has written that it cannot decide the request.
    pub is_unavailable: bool,
    /// Whether a role in the device's copy cannot be an old one whose revocation is missing, although that is not current.
    pub is_role_new: bool,
    pub is_timed_out: bool,
}

#[derive(Clone, Debug)]
pub(super) struct FeedFacts {
    pub joins: Vec<OpenJoin>,
    pub leaves: Vec<OpenLeave>,
    pub attempt: Option<AttemptFacts>,
    pub list: ListState,
    pub are_lists_current: bool,
    pub is_live_device: bool,
    pub is_manage_device: bool,
    pub sync: SyncState,
    pub grants: Vec<Grant>,
    pub has_posts: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Plan {
    /// The state of the attempt.
    pub state: Option<JoinState>,
    /// Whether to sync the feed although it is not followed.
    pub needs_sync: bool,
    pub gives_up_role: bool,
    /// Whether the plan has acted on all saved grants of a left feed.
    pub is_checked: bool,
    /// The own requests that a leave has not observed, and that this device must cancel.
    pub requests_to_cancel: Vec<IntentId>,
    /// The leaves whose cancellations the admins must get.
    pub cancellations_to_send: Vec<IntentId>,
    /// The leaves whose reply mailboxes, or whose feed's homes, would report a late grant.
    pub replies_to_watch: Vec<IntentId>,
    pub closures: Vec<(IntentId, Closure)>,
}

impl Grant {
    pub fn names_request(&self, request: &RequestFacts) -> bool {
        self.request_key == Some(request.request_key) && self.tag.is_some() && self.tag == request.tag
    }

    /// Where a tag is missing, a live grant for the same invite counts.
    fn answers_request(&self, request: &RequestFacts) -> bool {
        let lacks_tag = self.tag.is_none() || request.tag.is_none();
        self.names_request(request) || lacks_tag && self.is_live && self.request_key == Some(request.request_key)
    }
}

impl OpenLeave {
    /// A `standard` key may not give up a role, so it declines only the grant for a request that is still open.
    fn declines_grant(&self, grant: &Grant) -> bool {
        match (&self.request, self.has_manage_signer) {
            (None, has_manage_signer) => has_manage_signer,
            (Some(request), true) => grant.answers_request(request),
            (Some(request), false) => grant.names_request(request) && !self.is_request_settled,
        }
    }
}

pub(super) fn plan_feed(facts: &FeedFacts) -> Plan {
    let mut plan = Plan { state: facts.attempt.map(|attempt| decide_state(facts, &attempt)), ..Plan::default() };
    if !facts.is_live_device {
        return plan;
    }
    let is_left = facts.list == ListState::Left;
    for join in facts.joins.iter().filter(|join| join.is_own) {
        if matches!(plan.state, Some(JoinState::Joined { .. })) {
            // Admins refuse each of these requests after any end of the role.
            plan.closures.push((join.request.id, Closure::Settled));
        } else if is_left && !is_cancelled(facts, &join.request) {
            plan.requests_to_cancel.push(join.request.id);
        }
    }
    // An open request lets a `standard` key end the role. Until the expiry, its own device may have an unposted leave.
    for join in facts.joins.iter().filter(|join| join.is_own || join.request.is_expired) {
        if facts.list == ListState::Followed
            && facts.are_lists_current
            && facts.grants.iter().any(|grant| grant.names_request(&join.request))
        {
            plan.closures.push((join.request.id, Closure::Settled));
        }
    }
    // After an unfollow the role stays, and the attempt reports it.
    plan.needs_sync = facts.list == ListState::Unfollowed
        && matches!(plan.state, Some(JoinState::Refused { .. }))
        && facts.attempt.is_some_and(|attempt| !attempt.request.is_expired);

    // Another device of the person may have joined again, so the lists must be current.
    let may_check = is_left && facts.is_manage_device && facts.are_lists_current && facts.sync >= SyncState::Synced;
    let is_declined =
        |grant: &Grant| grant.role < Role::Owner && facts.leaves.iter().any(|leave| leave.declines_grant(grant));
    let mut live_grants = facts.grants.iter().filter(|grant| grant.is_live).peekable();
    plan.gives_up_role = may_check && live_grants.peek().is_some() && live_grants.all(is_declined);
    let is_checked = plan.gives_up_role || may_check && facts.sync == SyncState::Current;
    plan.is_checked = is_checked;
    for leave in &facts.leaves {
        let is_void = facts.list == ListState::Followed && facts.are_lists_current;
        let closure = match &leave.request {
            None => (is_checked || is_void).then_some(Closure::Settled),
            Some(request) if facts.grants.iter().any(|grant| grant.answers_request(request)) => {
                (is_checked || is_void).then_some(Closure::Settled)
            }
            // A feed without readable posts costs only an idle channel, so its check never ends.
            Some(request) => (is_checked && request.is_expired && facts.has_posts).then_some(Closure::Lapsed),
        };
        plan.closures.extend(
            closure
                .filter(|closure| *closure == Closure::Settled || !leave.is_lapsed)
                .map(|closure| (leave.id, closure)),
        );
        if closure == Some(Closure::Settled) {
            plan.closures.extend(
                leave.request.filter(|_| !leave.is_request_settled).map(|request| (request.id, Closure::Settled)),
            );
            continue;
        }
        if leave.request.is_some_and(|request| !request.is_expired) {
            plan.cancellations_to_send.push(leave.id);
        }
        if is_left && facts.is_manage_device {
            let is_lapsed = leave.is_lapsed || closure.is_some();
            plan.needs_sync |= !is_lapsed || leave.has_reported_grant;
            plan.replies_to_watch.extend(is_lapsed.then_some(leave.id));
        }
    }
    plan.closures.sort();
    plan.closures.dedup();
    plan
}

fn is_cancelled(facts: &FeedFacts, request: &RequestFacts) -> bool {
    facts.leaves.iter().any(|leave| leave.request.is_some_and(|cancelled| cancelled.id == request.id))
}

/// A grant outranks every refusal, unless the feed is left.
fn decide_state(facts: &FeedFacts, attempt: &AttemptFacts) -> JoinState {
    let role = facts.grants.iter().filter(|grant| grant.is_live).map(|grant| grant.role).max();
    let is_role_reliable = facts.sync == SyncState::Current || attempt.is_role_new;
    let has_used_invite = facts.grants.iter().any(|grant| grant.request_key == Some(attempt.request.request_key));
    let reason = match (role, attempt.refusal) {
        (Some(role), _)
            if role >= attempt.role && is_role_reliable && facts.is_live_device && facts.list != ListState::Left =>
        {
            return JoinState::Joined { role };
        }
        (_, Some(reason)) if attempt.has_ended => reason,
        _ if !facts.is_live_device => JoinRefusal::KeyNotAllowed,
        _ if facts.list != ListState::Followed || is_cancelled(facts, &attempt.request) => JoinRefusal::Cancelled,
        // A grant may be waiting at a relay.
        _ if facts.sync == SyncState::Behind => return JoinState::Pending,
        (_, Some(reason)) => reason,
        // A person who returns takes no use, and an old notice may lack their exemption.
        _ if attempt.has_used_up_notice && !has_used_invite => JoinRefusal::UsedUp,
        _ if attempt.is_timed_out => JoinRefusal::Expired,
        _ if attempt.is_unavailable => JoinRefusal::Unavailable,
        _ => return JoinState::Pending,
    };
    JoinState::Refused { reason }
}
