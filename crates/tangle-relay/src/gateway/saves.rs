//! One save: the relays that have its request for a receipt, their stamps, and whether its receipts may pass.
//!
//! A device calls a post saved by any two receipts. So this relay passes receipts on once two acting stores have signed in
//! one interval, one of them complete. If the stores that it reaches cannot do so, it passes them on once the device has
//! failed to reach the other acting relays too, and no connected relay could answer a read without the post.
//!
//! A request is outstanding at most once at each relay, however often the device repeats it.

use std::time::Duration;

use smallvec::SmallVec;
use tangle_core::TangleId;
use tangle_fleet::{Intervals, Stamp, is_save_counted};
use tangle_sync::{ConnectionId, Features};

use super::channels::has_queue_capacity;
use super::relay_probes::RelayProbes;
use crate::context::Context;
use crate::limits::{
    INCOMPLETE_SAVE_DELAY, MAX_RECEIPT_REPEAT_INTERVAL, MAX_UNCOUNTED_SAVE_DELAY, OFFER_QUEUE_BYTES, QUORUM_COUNT,
};
use crate::mesh::{CachedHomes, Mesh};
use crate::placement::{RelayId, RelaySet};

/// What a relay is told about a save.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Action {
    Unwatch,
    Watch {
        min_view: u64,
    },
    /// The request to a relay without [`Features::RECEIPT_WATCHES`].
    Poll,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestState {
    /// The request is sent as soon as the relay is active and its peer connection has room.
    Due,
    /// The relay answers the request whenever it has a better receipt.
    Watched,
    /// The relay lacks [`Features::RECEIPT_WATCHES`], and may drop the request silently.
    Polled,
    /// The relay has given its last answer or has refused. Only the device's repetition makes the request due again.
    Ended,
}

#[derive(Clone)]
struct Signer {
    relay: RelayId,
    /// The peer connection to which the other fields refer.
    connection: ConnectionId,
    state: RequestState,
    /// Whether the relay keeps a watch. It may while the request is due again.
    has_watch: bool,
    send_time: Duration,
    /// The `min_view` of the last request.
    min_view: u64,
    stamp: Option<Stamp>,
    /// Whether `stamp` names the views of another fleet log.
    has_other_log: bool,
}

impl Signer {
    fn new(relay: RelayId, connection: ConnectionId) -> Self {
        let (state, send_time) = (RequestState::Due, Duration::ZERO);
        Self { relay, connection, state, has_watch: false, send_time, min_view: 0, stamp: None, has_other_log: false }
    }

    fn has_final_stamp(&self) -> bool {
        self.stamp.is_some_and(|stamp| stamp.is_acting && stamp.is_complete && stamp.view >= self.min_view)
    }

    /// Tells whether the relay would sign with a better stamp, but does not know that one is needed.
    fn is_stamp_outdated(&self, mesh: &Mesh, min_view: u64) -> bool {
        match self.stamp {
            Some(_) if self.has_other_log => mesh.fleet.find_position(&mesh.get_key(self.relay)).is_some(),
            Some(stamp) => stamp.view.max(self.min_view) < min_view,
            None => false,
        }
    }
}

enum Verdict {
    Counted,
    Pending,
    /// The save is durable, but cannot count without these acting relays, to which the gateway has no connection.
    Uncountable(RelaySet),
}

#[derive(Clone)]
pub(super) struct Save {
    pub tangle: TangleId,
    homes: CachedHomes,
    signers: SmallVec<[Signer; 3]>,
    start_time: Duration,
    /// Since when two relays have signed, and the save cannot count.
    uncountable_time: Option<Duration>,
    /// When the device has last named the post.
    pub request_time: Duration,
    /// Since when all reachable acting stores, and at least two, have signed as incomplete.
    incomplete_time: Option<Duration>,
    is_counted: bool,
    /// Whether the roster had only one relay at the last evaluation. Its receipt is then all that the device can get.
    has_single_relay: bool,
    /// Whether its receipts passed at the last evaluation.
    pub is_released: bool,
    /// Whether the device has asked for receipts that name no other tangle.
    pub is_single_tangle: bool,
}

impl Save {
    pub fn new(tangle: TangleId, now: Duration) -> Self {
        Self {
            tangle,
            homes: CachedHomes::default(),
            signers: SmallVec::new(),
            start_time: now,
            uncountable_time: None,
            request_time: now,
            incomplete_time: None,
            is_counted: false,
            has_single_relay: false,
            is_released: false,
            is_single_tangle: false,
        }
    }

    pub fn cache_homes(&mut self, mesh: &Mesh) {
        mesh.get_homes(&self.tangle.0, &mut self.homes);
    }

    fn iterate_stamps(&self) -> impl Iterator<Item = Stamp> {
        self.signers.iter().filter_map(|signer| signer.stamp)
    }

    /// Tells whether the device has got enough receipts, or gets them once their other posts are released.
    pub fn is_answered(&self) -> bool {
        self.is_released && self.iterate_stamps().count() >= if self.has_single_relay { 1 } else { QUORUM_COUNT }
    }

    /// Tells whether the save counts or never can, and no relay will answer again.
    pub fn is_finished(&self) -> bool {
        (self.is_counted || self.has_single_relay)
            && self.is_answered()
            && self
                .signers
                .iter()
                .all(|signer| !signer.has_watch && (signer.state != RequestState::Polled || signer.stamp.is_some()))
    }

    /// Takes a request of the device, and returns whether one to a relay may have become due.
    pub fn record_request(&mut self, context: &Context, is_single_tangle: bool) -> bool {
        let now = context.now.monotonic;
        self.request_time = now;
        let is_regrouped = is_single_tangle && !std::mem::replace(&mut self.is_single_tangle, true);
        let is_unanswered = |signer: &Signer| signer.state != RequestState::Due && signer.stamp.is_none();
        // The device may have ignored the receipts, or may check that the relays still have the post.
        let is_renewed = self.is_answered() || (self.is_released && !self.signers.iter().any(is_unanswered));
        let repeat_interval = ((now - self.start_time) / 3).min(MAX_RECEIPT_REPEAT_INTERVAL);
        for signer in &mut self.signers {
            signer.stamp.take_if(|_| is_renewed).inspect(|_| signer.state = RequestState::Ended);
            let is_due = match signer.state {
                RequestState::Due | RequestState::Watched => false,
                RequestState::Ended => signer.stamp.is_none(),
                RequestState::Polled => {
                    // A substitute of such a release keeps its copy only while the requests go on.
                    let is_home = context.mesh.get_homes(&self.tangle.0, &mut self.homes).contains(&signer.relay);
                    (!is_home || now >= signer.send_time + repeat_interval)
                        && !signer.has_final_stamp()
                        && context.io.get_queued_bytes(signer.connection) <= OFFER_QUEUE_BYTES
                }
            };
            if is_due || is_regrouped {
                signer.state = RequestState::Due;
            }
        }
        self.signers.is_empty() || self.signers.iter().any(|signer| signer.state == RequestState::Due)
    }

    /// Takes a receipt of `relay`. `is_watched` tells whether that keeps the request.
    pub fn record_answer(&mut self, mesh: &Mesh, relay: RelayId, stamp: Stamp, is_watched: bool) {
        let Some(peer_connection) = mesh.get_connection(relay) else { return };
        let signer = self.get_or_add_signer(relay, peer_connection.id);
        signer.has_other_log = mesh.fleet.find_position(&mesh.get_key(relay)).is_none();
        signer.stamp = Some(Stamp { is_acting: stamp.is_acting && !signer.has_other_log, ..stamp });
        signer.has_watch = is_watched;
        signer.state = match peer_connection.features.contains(Features::RECEIPT_WATCHES) {
            true if is_watched => RequestState::Watched,
            true => RequestState::Ended,
            false => RequestState::Polled,
        };
    }

    pub fn record_refusal(&mut self, relay: RelayId) {
        for signer in self.signers.iter_mut().filter(|signer| signer.relay == relay) {
            (signer.state, signer.has_watch, signer.stamp) = (RequestState::Ended, false, None);
        }
    }

    /// Follows a change of the log, whose views the stamps name.
    pub fn discard_stamps(&mut self) {
        for signer in &mut self.signers {
            (signer.state, signer.stamp) = (RequestState::Due, None);
        }
    }

    /// A new peer connection has none of the old one's requests, and may lead to another store.
    fn get_or_add_signer(&mut self, relay: RelayId, connection: ConnectionId) -> &mut Signer {
        self.signers.retain(|signer| signer.relay != relay || signer.connection == connection);
        let index = self.signers.iter().position(|signer| signer.relay == relay).unwrap_or_else(|| {
            self.signers.push(Signer::new(relay, connection));
            self.signers.len() - 1
        });
        &mut self.signers[index]
    }

    /// Calls `send` for each request that must start or end now.
    pub fn update_requests(&mut self, context: &Context, mut send: impl FnMut(RelayId, Action)) {
        let (mesh, is_answered) = (&*context.mesh, self.is_answered());
        let active = if is_answered { RelaySet::new() } else { mesh.list_active(&self.tangle.0, &mut self.homes) };
        let homes = mesh.get_homes(&self.tangle.0, &mut self.homes);
        // A home's first receipt is still useful after the save, and a home that is unavailable may return at once.
        for signer in self.signers.iter_mut().filter(|signer| signer.has_watch) {
            let is_useful =
                homes.contains(&signer.relay) && (!is_answered || signer.stamp.is_none() || signer.has_final_stamp());
            if !is_useful && !active.contains(&signer.relay) {
                (signer.state, signer.has_watch) = (RequestState::Due, false);
                send(signer.relay, Action::Unwatch);
            }
        }
        let acting_stamps = self.iterate_stamps().filter(|stamp| stamp.is_acting && !self.is_counted);
        let min_view = acting_stamps.map(|stamp| stamp.first_view).max().unwrap_or(0);
        for relay in active {
            let Some(peer_connection) = mesh.get_connection(relay) else { continue };
            let signer = self.get_or_add_signer(relay, peer_connection.id);
            if signer.is_stamp_outdated(mesh, min_view) {
                (signer.state, signer.has_other_log) = (RequestState::Due, false);
            }
            if signer.state == RequestState::Due && has_queue_capacity(context, signer.connection) {
                let (state, action) = match peer_connection.features.contains(Features::RECEIPT_WATCHES) {
                    true => (RequestState::Watched, Action::Watch { min_view }),
                    false => (RequestState::Polled, Action::Poll),
                };
                (signer.state, signer.send_time, signer.min_view) = (state, context.now.monotonic, min_view);
                signer.has_watch = state == RequestState::Watched;
                send(relay, action);
            }
        }
    }

    /// Lists the relays that keep the request.
    pub fn iterate_watching_relays(&self) -> impl Iterator<Item = RelayId> {
        self.signers.iter().filter(|signer| signer.has_watch).map(|signer| signer.relay)
    }

    /// Sets `is_released`. `probes` are those of the session, if its device answers any.
    pub fn update_release(&mut self, mesh: &Mesh, now: Duration, probes: Option<&mut RelayProbes>) {
        self.has_single_relay = mesh.get_relay_count() == 1;
        if self.iterate_stamps().next().is_none() {
            return self.is_released = self.is_counted;
        }
        self.is_released = match self.evaluate_stamps(mesh, now) {
            Verdict::Counted => true,
            Verdict::Pending => false,
            Verdict::Uncountable(relays) => probes.is_none_or(|probes| {
                relays.iter().filter(|&&relay| probes.check_unreachable(now, relay)).count() == relays.len()
            }),
        };
    }

    fn evaluate_stamps(&mut self, mesh: &Mesh, now: Duration) -> Verdict {
        let stamps = SmallVec::<[_; 3]>::from_iter(self.iterate_stamps());
        self.is_counted = self.is_counted || is_save_counted(&stamps);
        if self.is_counted {
            return Verdict::Counted;
        }
        let homes = RelaySet::from_slice(mesh.get_homes(&self.tangle.0, &mut self.homes));
        let acting = mesh.list_acting_with_homes(&self.tangle.0, &homes);
        let list_unconnected =
            || acting.iter().copied().filter(|&relay| mesh.get_connection(relay).is_none()).collect();
        if !mesh.fleet.is_log_known() {
            // Unless this store is from before the log, the unconnected relays may have one.
            return Verdict::Uncountable(if mesh.fleet.has_initial_store() {
                RelaySet::new()
            } else {
                list_unconnected()
            });
        }
        // The log is about to replace an acting store that was just lost.
        let is_awaited = |&relay: &RelayId| {
            mesh.has_included_store(relay) || mesh.fleet.is_exclusion_expected(&mesh.get_key(relay), now)
        };
        let as_complete =
            SmallVec::<[_; 3]>::from_iter(stamps.iter().map(|stamp| Stamp { is_complete: true, ..*stamp }));
        let has_signed = |&relay: &RelayId| {
            self.signers.iter().any(|signer| signer.relay == relay && signer.stamp.is_some_and(|stamp| stamp.is_acting))
        };
        let have_all_signed = acting.iter().filter(|&&relay| mesh.has_included_store(relay)).all(has_signed);
        self.incomplete_time =
            self.incomplete_time.or(Some(now)).filter(|_| have_all_signed && is_save_counted(&as_complete));
        let has_gap = || mesh.get_intervals(&self.tangle.0, &homes).has_gap();
        let is_uncountable = self.incomplete_time.is_some_and(|time| now >= time + INCOMPLETE_SAVE_DELAY || has_gap())
            || acting.iter().filter(|relay| is_awaited(relay)).count() < QUORUM_COUNT;
        self.uncountable_time =
            self.uncountable_time.or(Some(now)).filter(|_| is_uncountable && stamps.len() >= QUORUM_COUNT);
        let is_hidden = self.uncountable_time.is_some_and(|time| now < time + MAX_UNCOUNTED_SAVE_DELAY)
            && (!have_all_signed || has_unfenced_holder(mesh, &mesh.get_intervals(&self.tangle.0, &homes)));
        if !is_uncountable || is_hidden || (mesh.fleet.is_learning() && now < self.start_time + INCOMPLETE_SAVE_DELAY) {
            return Verdict::Pending;
        }
        Verdict::Uncountable(list_unconnected())
    }
}

/// Tells whether a connected holder of the tangle has yet to adopt the present interval, and so may vote in an earlier one.
fn has_unfenced_holder(mesh: &Mesh, intervals: &Intervals) -> bool {
    let is_unfenced =
        |key| mesh.fleet.find_position(key).is_some_and(|position| position.view < intervals.get_first_view());
    intervals.list_sources().0.iter().any(is_unfenced)
}
