//! The verified requests that wait for one of their invite's uses. This device reserves and releases the uses for them.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::{IdentityId, PublicKey};
use tangle_sync::Time;

use super::body::{InviteBody, InviteId, PersonTag, TAGS_PER_POST};
use super::ledger::Ledger;
use super::record::InviteRecord;
use super::reservations::{Reserver, UseDecision, UseState};
use crate::Result;
use crate::node::Context;

/// A requester is told that this device cannot decide once its request is this old, by when any other device has answered.
const UNAVAILABLE_REQUEST_AGE: Duration = Duration::from_secs(5);
/// And once that has lasted this long, since another device's reservation normally ends within a few round trips.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(1);
/// In a conflict, the device with the least key waits this long for the others to release their reservations.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(super) struct WaitingRequest {
    pub identity: IdentityId,
    pub tag: PersonTag,
    pub reply_key: PublicKey,
    /// When to tell the requester that this device cannot decide.
    pub refusal_time: Option<Duration>,
    pub is_refused: bool,
}

impl WaitingRequest {
    pub fn decide_use(&self, record: &InviteRecord, state: &UseState) -> UseDecision {
        state.decide_use(&self.tag, record.admitted.contains(&self.identity))
    }

    /// Returns whether to send the refusal now. The request first arrived at `first_time`.
    pub fn take_due_refusal(&mut self, now: Time, first_time: Duration, decision: UseDecision) -> bool {
        let time = self
            .refusal_time
            .unwrap_or((now.monotonic + UNAVAILABLE_TIMEOUT).max(first_time + UNAVAILABLE_REQUEST_AGE));
        let is_owed = decision == UseDecision::Unavailable && !self.is_refused;
        let is_due = is_owed && time <= now.monotonic;
        self.refusal_time = (is_owed && !is_due).then_some(time);
        self.is_refused |= is_due;
        is_due
    }
}

/// What [`update_reservations`] has done.
#[derive(Default)]
pub(super) struct ReservationUpdate {
    pub has_released: bool,
    pub next_time: Option<Duration>,
}

/// Releases the own reservations that conflict or that none of `requests` needs. Otherwise it reserves uses for
/// `requests`, from `turn_time` on. Another device last changed the uses at `change_time`.
pub(super) fn update_reservations(
    context: &mut Context,
    now: Time,
    (ledger, id): (&mut Ledger, InviteId),
    mut state: UseState,
    requests: &[WaitingRequest],
    (change_time, turn_time): (Duration, Duration),
) -> Result<ReservationUpdate> {
    let mut update = ReservationUpdate::default();
    let Some(record) = ledger.get_record(&id) else { return Ok(update) };
    let mut is_due = |time: Duration| {
        update.next_time = update.next_time.or((time > now.monotonic).then_some(time));
        time <= now.monotonic
    };
    let reservations = &record.reservations.posts;
    let has_least_key = reservations.values().all(|reservation| reservation.signer >= context.key);
    let must_yield = requests.iter().any(|request| request.decide_use(record, &state) == UseDecision::Conflict)
        && (!has_least_key || is_due(change_time + CONFLICT_TIMEOUT));
    let needed_tags = BTreeSet::from_iter(requests.iter().filter(|_| !must_yield).map(|request| request.tag));
    let mut bodies = Vec::new();
    for (post, reservation) in reservations.iter().filter(|(_, reservation)| reservation.signer == context.key) {
        let tags = Vec::from_iter(reservation.tags.difference(&needed_tags).copied());
        bodies.extend((!tags.is_empty()).then_some(InviteBody::Release(id, *post, tags)));
    }
    let has_released = !bodies.is_empty();
    let mut tags = Vec::new();
    for request in requests.iter().filter(|_| !has_released) {
        if request.decide_use(record, &state) == UseDecision::Reserve && is_due(turn_time) {
            state.reservers.insert(request.tag, Reserver::ThisDevice);
            tags.push(request.tag);
        }
    }
    bodies.extend(tags.chunks(TAGS_PER_POST).map(|tags| InviteBody::Reservation(id, tags.to_vec())));
    // Each post is applied to the ledger, so the flush after a load continues with the rest.
    bodies.into_iter().try_for_each(|body| ledger.post_body(context, now, id, body))?;
    Ok(ReservationUpdate { has_released, ..update })
}
