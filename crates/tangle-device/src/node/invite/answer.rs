//! When an admin's device answers the requests that it has received.
//!
//! Every admin's device that is online gets each request. The issuing device answers at once, and the others in turn
//! after a standby delay, by when the first one's grant has normally reached them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tangle_core::{Graph, IdentityId, PostId, PublicKey};
use tangle_store::{BarrierId, Store};
use tangle_sync::{Time, hash_mailbox_message};

use super::Connectivity;
use super::approvals::Approvals;
use super::batch::answer_batch;
use super::body::{InviteId, MAX_REQUESTS_PER_GRANT};
use super::confirmations::Confirmations;
use super::late_grants::LateGrants;
use super::ledger::Ledger;
use super::lookups::Lookups;
use super::mailbox::{Mailboxes, Route};
use super::message::Answer;
use super::record::InviteRecord;
use super::reservations::{UseDecision, UseState};
use super::ticket::truncate_bytes;
use super::waiting::{WaitingRequest, update_reservations};
use crate::error::log_failure;
use crate::limits::MAX_JOIN_REQUEST_QUEUE_BYTES;
use crate::node::Context;
use crate::{InviteState, JoinRefusal};

const FIRST_STANDBY_DELAY: Duration = Duration::from_millis(750);
const STANDBY_STEP: Duration = Duration::from_millis(500);
/// The steps of all standby devices together.
const MAX_STANDBY_SPAN: Duration = Duration::from_secs(4);
/// How long a request waits for the identity logs that it needs.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a request waits for a departure. Afterwards it stays only in its mailbox.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(600);
/// What a request counts against the queue's limit beyond its bytes.
const REQUEST_OVERHEAD_BYTES: usize = 256;

/// What a request names, and this device lacks.
#[derive(Clone, Copy)]
pub(super) enum Dependency {
    /// The relays' copy of the requester's identity log.
    IdentityLog(IdentityId),
    /// The post with which the requester gave up the role that it still has here.
    Departure(PostId),
    /// One of the invite's uses.
    Use(WaitingRequest),
}

pub(super) struct QueuedRequest {
    pub route: Route,
    pub message: Bytes,
    pub hash: [u8; 32],
    pub dependency: Option<Dependency>,
    /// When it arrived, or got its present dependency.
    arrival_time: Duration,
    first_arrival_time: Duration,
}

#[derive(Default)]
struct Queue {
    /// In arrival order, which is much the same on all devices.
    requests: Vec<QueuedRequest>,
    keys: BTreeSet<(Route, [u8; 32])>,
    /// When the device had caught up, or last saw another device admit someone or reserve a use. `None` while it is behind.
    standby_start_time: Option<Duration>,
    /// The invite's uses and the other devices' reservations after this device's last turn.
    progress: Option<(u32, usize)>,
    /// Whether this device had a reservation at its start or its last turn. An empty queue stays until that is released.
    has_reservation: bool,
}

#[derive(Default)]
pub(super) struct Answerer {
    queues: BTreeMap<InviteId, Queue>,
    queued_bytes: usize,
    /// The commit of the previous batch.
    barrier: Option<BarrierId>,
    next_timeout: Option<Duration>,
    /// Whether requests are left in their mailboxes.
    pub is_disabled: bool,
    pub late_grants: LateGrants,
    pub confirmations: Confirmations,
    pub approvals: Approvals,
}

pub(super) fn get_standby_delay(record: &InviteRecord, key: &PublicKey) -> Duration {
    // Only the device on which an admin approves a request grants it.
    if record.issuer_key == *key || record.declined_tags.is_some() {
        return Duration::ZERO;
    }
    let rank = record
        .recipients
        .range(..truncate_bytes(&key.0))
        .filter(|prefix| !record.issuer_key.0.starts_with(*prefix))
        .count() as u32;
    FIRST_STANDBY_DELAY + STANDBY_STEP.min(MAX_STANDBY_SPAN / record.recipients.len().max(1) as u32) * rank
}

fn measure_progress(record: &InviteRecord, key: &PublicKey) -> (u32, usize) {
    let reservations = record.reservations.posts.values().filter(|reservation| reservation.signer != *key);
    (record.count_uses(), reservations.map(|reservation| reservation.tags.len()).sum())
}

fn has_open_reservation(record: &InviteRecord, key: &PublicKey) -> bool {
    record.state == InviteState::Open
        && record.reservations.posts.values().any(|reservation| reservation.signer == *key)
}

impl Answerer {
    /// Each open invite in which `key` has a reservation gets a turn, which releases that unless a request needs it.
    pub fn new(context: &Context, late_grants: LateGrants, ledger: &Ledger) -> Self {
        let records = ledger.iterate_records().filter(|(_, record)| has_open_reservation(record, &context.key));
        let queues = records.map(|(id, _)| (id, Queue { has_reservation: true, ..Queue::default() })).collect();
        let mut answerer =
            Self { queues, late_grants, approvals: Approvals::load(context.get_store()), ..Self::default() };
        for (id, message) in answerer.approvals.list_approved_requests() {
            answerer.add_request(Time::default(), id, Route::Gateway, &message);
        }
        answerer
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.next_timeout
    }

    /// Iterates over the invites with queued requests.
    pub fn iterate_invites(&self) -> impl Iterator<Item = &InviteId> {
        self.queues.keys()
    }

    pub fn has_requests(&self) -> bool {
        let mut requests = self.queues.values().flat_map(|queue| &queue.requests);
        requests.any(|request| {
            !matches!(
                request.dependency,
                Some(Dependency::Departure(_) | Dependency::Use(WaitingRequest { is_refused: true, .. }))
            )
        })
    }

    /// A request that exceeds the queue's limit stays in its mailbox, and its sender repeats it.
    pub fn add_request(&mut self, now: Time, id: InviteId, route: Route, message: &[u8]) {
        let (size, hash) = (message.len() + REQUEST_OVERHEAD_BYTES, hash_mailbox_message(message));
        if self.is_disabled || self.queued_bytes + size > MAX_JOIN_REQUEST_QUEUE_BYTES {
            return;
        }
        let queue = self.queues.entry(id).or_default();
        if queue.keys.insert((route, hash)) {
            let (message, arrival_time) = (Bytes::copy_from_slice(message), now.monotonic);
            queue.requests.push(QueuedRequest {
                route,
                message,
                hash,
                dependency: None,
                arrival_time,
                first_arrival_time: arrival_time,
            });
            self.queued_bytes += size;
        }
    }

    /// The requests stay in their mailboxes.
    pub fn discard_requests(&mut self, is_obsolete: impl Fn(&InviteId) -> bool) {
        for request in self.queues.extract_if(.., |id, _| is_obsolete(id)).flat_map(|(_, queue)| queue.requests) {
            self.queued_bytes -= request.message.len() + REQUEST_OVERHEAD_BYTES;
        }
    }

    pub fn flush(
        &mut self,
        context: &mut Context,
        now: Time,
        connectivity: &Connectivity,
        ledger: &mut Ledger,
        mailboxes: &mut Mailboxes,
        lookups: &mut Lookups,
    ) {
        self.next_timeout = None;
        self.confirmations.update_phases(connectivity, ledger);
        if self.barrier.is_some_and(|barrier| !context.is_barrier_reached(barrier)) {
            return;
        }
        for (id, mut queue) in std::mem::take(&mut self.queues) {
            if let Some(record) = ledger.get_record(&id).filter(|record| record.issuer != context.identity.id) {
                // The issuer's key may have been revoked without a notice in the feed.
                lookups.look_up_identity(now, record.issuer);
            }
            let mut is_finished = queue.requests.is_empty();
            if let Some(state) = self.read_use_state(context, now, connectivity, ledger, id, &mut queue) {
                let requests = self.take_due_requests(context, now, connectivity, (ledger, id), &state, &mut queue);
                if requests.is_empty() {
                    is_finished &=
                        self.advance_waiting_requests(context, now, (ledger, id), mailboxes, state, &mut queue);
                } else {
                    let outputs = (&mut *mailboxes, &mut self.late_grants, &mut self.approvals);
                    let answer = |context: &mut _| {
                        answer_batch(context, now, connectivity, ledger, outputs, (id, state), &requests)
                    };
                    match Store::try_step(context, answer) {
                        None => drop(queue.requests.splice(..0, requests)),
                        Some(result) => {
                            // The requests of a batch that fails stay in their mailbox.
                            let dependencies = log_failure("answer requests to join", result).unwrap_or_default();
                            self.requeue_requests(now, lookups, &mut queue, requests, &dependencies);
                            queue.progress =
                                ledger.get_record(&id).map(|record| measure_progress(record, &context.key));
                            self.barrier = Some(context.request_barrier());
                        }
                    }
                }
                queue.has_reservation =
                    ledger.get_record(&id).is_some_and(|record| has_open_reservation(record, &context.key));
            } else {
                is_finished &= !queue.has_reservation;
            }
            // An empty queue stays for one more turn, which releases the reservations of its last requests.
            if !is_finished {
                self.queues.insert(id, queue);
            }
        }
    }

    /// Keeps the `requests` that have an entry in `dependencies`, and forgets the others.
    fn requeue_requests(
        &mut self,
        now: Time,
        lookups: &mut Lookups,
        queue: &mut Queue,
        requests: Vec<QueuedRequest>,
        dependencies: &BTreeMap<usize, Dependency>,
    ) {
        for (index, request) in requests.into_iter().enumerate() {
            let is_timed_out = now.monotonic >= request.arrival_time + DEPARTURE_TIMEOUT
                && matches!(request.dependency, Some(Dependency::Departure(_)));
            if let dependency @ Some(_) = dependencies.get(&index).copied().filter(|_| !is_timed_out) {
                if let Some(Dependency::IdentityLog(identity)) = dependency {
                    lookups.look_up_identity(now, identity);
                }
                queue.requests.push(QueuedRequest { dependency, arrival_time: now.monotonic, ..request });
            } else {
                queue.keys.remove(&(request.route, request.hash));
                self.queued_bytes -= request.message.len() + REQUEST_OVERHEAD_BYTES;
            }
        }
    }

    /// Returns `None` unless the device has caught up on the invite's feed, and has read its posts.
    fn read_use_state(
        &mut self,
        context: &mut Context,
        now: Time,
        connectivity: &Connectivity,
        ledger: &mut Ledger,
        id: InviteId,
        queue: &mut Queue,
    ) -> Option<UseState> {
        let feed = ledger.get_record(&id)?.feed;
        let is_caught_up = connectivity.is_caught_up(&feed) && connectivity.is_caught_up(&context.identity.id);
        if !is_caught_up && !self.confirmations.is_reading(&feed) {
            queue.standby_start_time = None;
        }
        if !is_caught_up || ledger.has_unread_posts(&feed) {
            return None;
        }
        let record = match ledger.refresh_record(context, id) {
            Err(error) if error.is_loading() => return None,
            result => log_failure("read the uses of an invite", result),
        };
        let Some(record) = record else {
            // The requests stay in their mailbox.
            let sizes = std::mem::take(queue)
                .requests
                .into_iter()
                .map(|request| request.message.len() + REQUEST_OVERHEAD_BYTES);
            self.queued_bytes -= sizes.sum::<usize>();
            return None;
        };
        let progress = Some(measure_progress(record, &context.key));
        if std::mem::replace(&mut queue.progress, progress) != progress {
            queue.standby_start_time = None;
        }
        queue.standby_start_time.get_or_insert(now.monotonic);
        self.confirmations.track_reservations(record, &context.key);
        Some(self.confirmations.read_use_state(context, connectivity, record))
    }

    /// Reserves and releases uses for the waiting requests, and tells those that it cannot serve. Returns false if parked.
    fn advance_waiting_requests(
        &mut self,
        context: &mut Context,
        now: Time,
        (ledger, id): (&mut Ledger, InviteId),
        mailboxes: &mut Mailboxes,
        state: UseState,
        queue: &mut Queue,
    ) -> bool {
        let Some(record @ InviteRecord { keys: Some(keys), .. }) = ledger.get_record(&id) else { return true };
        let mut requests = Vec::new();
        for QueuedRequest { route, dependency, first_arrival_time, .. } in &mut queue.requests {
            let Some(Dependency::Use(request)) = dependency else { continue };
            if request.take_due_refusal(now, *first_arrival_time, request.decide_use(record, &state))
                && let Some(message) = Answer::from(JoinRefusal::Unavailable).seal_message(keys, &request.reply_key)
            {
                mailboxes.queue_reply(context, *route, request.reply_key.0, message);
            }
            self.next_timeout = self.next_timeout.into_iter().chain(request.refusal_time).min();
            requests.push(*request);
        }
        let start_time = queue.standby_start_time.unwrap_or(now.monotonic);
        let times = (start_time, start_time + get_standby_delay(record, &context.key));
        let result = update_reservations(context, now, (ledger, id), state, &requests, times);
        if result.as_ref().is_err_and(crate::Error::is_loading) {
            return false;
        }
        if let Some(update) = log_failure("reserve the uses of an invite", result) {
            queue.standby_start_time.take_if(|_| update.has_released);
            self.next_timeout = self.next_timeout.into_iter().chain(update.next_time).min();
        }
        true
    }

    fn take_due_requests(
        &mut self,
        context: &mut Context,
        now: Time,
        connectivity: &Connectivity,
        (ledger, id): (&Ledger, InviteId),
        state: &UseState,
        queue: &mut Queue,
    ) -> Vec<QueuedRequest> {
        let Some(record @ &InviteRecord { feed, issuer, .. }) = ledger.get_record(&id) else { return Vec::new() };
        let delay = get_standby_delay(record, &context.key);
        let start_time = queue.standby_start_time.unwrap_or(now.monotonic);
        let has_issuer_log = connectivity.is_caught_up(&issuer);
        let is_open = record.get_state(context.clock.get_time_ms(now)) == InviteState::Open;
        let awaited_departures = queue.requests.iter().filter_map(|request| match request.dependency {
            Some(Dependency::Departure(post)) => Some(post),
            _ => None,
        });
        let list_arrived =
            |graph: &Graph| BTreeSet::from_iter(awaited_departures.filter(|id| graph.get_index(id).is_some()));
        let arrived_departures = context.get_store_mut().read_graph(&feed, list_arrived).unwrap_or_default();
        let get_due_time = |request: &QueuedRequest| {
            let timeout = match request.dependency {
                Some(Dependency::Use(waiting)) => {
                    let is_decided =
                        matches!(waiting.decide_use(record, state), UseDecision::Admit | UseDecision::UsedUp);
                    return (is_decided || !is_open || record.cancelled_keys.contains(&waiting.reply_key))
                        .then_some(now.monotonic);
                }
                Some(Dependency::Departure(post)) if !arrived_departures.contains(&post) => DEPARTURE_TIMEOUT,
                Some(Dependency::IdentityLog(log)) if !connectivity.is_caught_up(&log) => LOOKUP_TIMEOUT,
                _ if !has_issuer_log => LOOKUP_TIMEOUT,
                _ => Duration::ZERO,
            };
            // A request that awaits a lookup has had its standby delay, unless another device has admitted someone since.
            Some(match request.dependency {
                Some(Dependency::IdentityLog(_)) => request.arrival_time.max(start_time + delay) + timeout,
                _ => start_time.max(request.arrival_time) + delay + timeout,
            })
        };
        let due_requests =
            queue.requests.extract_if(.., |request| get_due_time(request).is_some_and(|time| time <= now.monotonic));
        let due_requests = due_requests.take(MAX_REQUESTS_PER_GRANT).collect();
        let later_times = queue.requests.iter().filter_map(get_due_time).filter(|time| *time > now.monotonic);
        self.next_timeout = later_times.chain(self.next_timeout).min();
        due_requests
    }
}
