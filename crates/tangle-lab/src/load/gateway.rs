//! An emulated device's relay connection. The shipped dialer and timeouts decide when and where it connects.

use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};
use tangle_core::PublicKey;
use tangle_device::gateway_policy::{
    AttemptFailure, Dialer, MAX_QUEUED_TIME, MAX_REFUSAL_DELAY, MAX_STALL_DOUBLINGS, MIN_MOVE_INTERVAL,
    MIN_RETURN_INTERVAL, PROBE_TIMEOUT, STALL_TIMEOUT, StallAdvice, Timeouts, WELCOME_TIMEOUT,
};
use tangle_sync::{
    ConnectionId, ConnectionInfo, ControlMessage, DisconnectReason, Features, Refusal, RefusalCode, Salt,
    send_control_message,
};

use super::backoff::EmulatedBackoff;
use super::client::Context;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayAddress {
    pub address: String,
    pub key: PublicKey,
}

/// The connection that carries the channels.
struct Link {
    connection: ConnectionId,
    relay_index: usize,
    salt: Salt,
    /// False while its frames are the early data of an attempt.
    is_established: bool,
    is_welcomed: bool,
    start_time: Duration,
    /// When the device leaves, if the relay has said that it is slow.
    move_time: Option<Duration>,
    refusal: Option<Refusal>,
    /// The time without progress from which the device looks for another gateway.
    stall_time: Option<Duration>,
    timeouts: Timeouts,
    features: Features,
    stall_advice: StallAdvice,
    /// Whether the gateway has advised the device to leave.
    must_leave: bool,
    /// The attempts at the relays that the gateway cannot reach, and when they end.
    probes: Vec<(ConnectionId, usize)>,
    probe_deadline: Option<Duration>,
}

/// What the session must do after a call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LinkChange {
    None,
    /// The channels have ended. If there is a new link, it needs `Hello` and the channels.
    Replaced,
}

pub(super) struct Gateway {
    /// The relay that is dialled first.
    relay_index: usize,
    is_background: bool,
    /// Whether the next attempt has early data. Otherwise it is on TCP, like that of a device without a roster.
    pub sends_early_data: bool,
    link: Option<Link>,
    /// Present from the first attempt until a `Welcome`, since it holds every relay's address.
    dialer: Option<Box<Dialer<EmulatedBackoff>>>,
    /// The attempts of the dialer with their relays, including those that it has closed.
    attempts: Vec<(ConnectionId, usize)>,
    round_trip: Option<Duration>,
    /// The relays that each new dialer avoids, and until when.
    slow_relays: Vec<(usize, Duration)>,
    next_move_time: Duration,
    /// The relays to which a probe has moved the device, and when.
    probe_moves: Vec<(usize, Duration)>,
    /// The gateways in a row that were replaced for lack of progress after their `Welcome`, and before it.
    replacement_count: u32,
    unanswered_count: u32,
}

impl Gateway {
    pub fn new(relay_index: usize, is_background: bool) -> Self {
        let (link, dialer, attempts, round_trip, slow_relays, next_move_time, replacement_count) = Default::default();
        Self {
            relay_index,
            is_background,
            sends_early_data: true,
            link,
            dialer,
            attempts,
            round_trip,
            slow_relays,
            next_move_time,
            probe_moves: Vec::new(),
            replacement_count,
            unanswered_count: 0,
        }
    }

    pub fn get_link(&self) -> Option<(ConnectionId, Salt)> {
        self.link.as_ref().map(|link| (link.connection, link.salt))
    }

    fn is_welcomed(&self) -> bool {
        self.link.as_ref().is_some_and(|link| link.is_welcomed)
    }

    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        let link_times =
            self.link.iter().flat_map(|link| [link.stall_time, link.move_time, link.probe_deadline]).flatten();
        let attempt_time = self.dialer.as_ref().and_then(|dialer| dialer.next_attempt_time);
        link_times.filter(|time| *time > now).chain(attempt_time).min()
    }

    pub fn record_progress(&mut self) {
        self.link.iter_mut().for_each(|link| link.stall_time = None);
    }

    /// Dials if there is no established link, or if it should be replaced. `is_waiting`: a feed or a receipt is due.
    pub fn flush(&mut self, context: &mut Context, is_waiting: bool) -> LinkChange {
        let now = context.now.monotonic;
        let Some(link) = self.link.as_mut().filter(|link| link.is_established) else {
            return self.dial_relay(context);
        };
        if link.probe_deadline.take_if(|deadline| *deadline <= now).is_some() {
            link.cancel_probes(context);
            send_control_message(context.io, link.connection, &ControlMessage::RelaysUnreachable);
        }
        let has_timed_out = is_waiting && link.is_stalled(context) && !link.must_leave;
        if has_timed_out && link.stall_advice.request_advice(context.io, link.connection, link.features) {
            link.stall_time = None;
        }
        let (timeout, count) = match link.is_welcomed {
            true => (STALL_TIMEOUT, self.replacement_count + link.stall_advice.stay_count),
            false => (WELCOME_TIMEOUT, self.unanswered_count),
        };
        if !is_waiting || context.keeps_gateway() {
            (link.stall_time, link.stall_advice, link.must_leave, self.replacement_count) = Default::default();
        } else if link.stall_time.is_none() {
            let timeout = timeout * (1 << count.min(MAX_STALL_DOUBLINGS));
            let timeout = timeout.mul_f64(context.rng.random_range(1.0..1.5)) + link.timeouts.get_stall_extension();
            link.stall_time = Some(now + timeout);
        }
        if link.needs_replacement(context) {
            return self.dial_relay(context);
        }
        self.stop_dialling(context);
        LinkChange::None
    }

    fn get_dialer(&mut self, context: &mut Context) -> &mut Dialer<EmulatedBackoff> {
        self.dialer.get_or_insert_with(|| {
            let backoff = EmulatedBackoff::new(context.has_released_rules());
            let (relays, mut dialer) = (&context.options.relays, Box::new(Dialer::new(backoff)));
            dialer.set_addresses(relays.iter().map(|relay| relay.address.clone()).collect(), &[], context.rng);
            dialer.prefer_address(context.now, &relays[self.relay_index].address, Duration::from_secs(1));
            for (index, end_time) in &self.slow_relays {
                dialer.avoid_address(
                    context.now,
                    &relays[*index].address,
                    end_time.saturating_sub(context.now.monotonic),
                );
            }
            dialer.set_backoff(self.is_background);
            dialer.round_trip = self.round_trip;
            dialer
        })
    }

    fn dial_relay(&mut self, context: &mut Context) -> LinkChange {
        let (relays, now, mut attempt) = (&context.options.relays, context.now, None);
        if context.keeps_gateway() && self.round_trip.is_none() && !self.attempts.is_empty() {
            self.get_dialer(context).next_attempt_time = None;
            return LinkChange::None;
        }
        let established = self.link.as_ref().filter(|link| link.is_established);
        let excluded_address = established.map(|link| &*relays[link.relay_index].address);
        let may_send_early = self.sends_early_data && self.link.is_none();
        let dialer = self.get_dialer(context);
        let is_early = may_send_early && !dialer.has_failed();
        dialer.dial_with(now, excluded_address, |address| {
            let index = relays.iter().position(|relay| relay.address == address).expect("the dialer has only relays");
            attempt.insert((context.connect(&relays[index], is_early), index)).0
        });
        self.attempts.extend(attempt);
        let Some((connection, relay_index)) = attempt.filter(|_| is_early) else { return LinkChange::None };
        self.link = Some(Link::new(context, connection, relay_index));
        LinkChange::Replaced
    }

    /// Abandons all attempts, but keeps the dialer's record of failures until there is a welcomed link.
    fn stop_dialling(&mut self, context: &mut Context) {
        self.dialer.iter_mut().for_each(|dialer| dialer.stop(context.io));
        let kept = self.link.as_ref().map(|link| link.connection);
        let closed = std::mem::take(&mut self.attempts).into_iter().filter(|(id, _)| Some(*id) != kept);
        closed.for_each(|(id, _)| context.forget_connection(id));
        if self.is_welcomed() {
            self.dialer = None;
        }
    }

    /// A device leaves its gateway only if that still needs replacement when another has answered.
    pub fn handle_connected(&mut self, context: &mut Context, id: ConnectionId, info: &ConnectionInfo) -> LinkChange {
        if let Some(&(_, index)) = self.link.iter().flat_map(|link| &link.probes).find(|(probe, _)| *probe == id) {
            self.relay_index = index;
            self.probe_moves.push((index, context.now.monotonic));
            self.disconnect(context, false);
            return LinkChange::Replaced;
        }
        let Some(&(_, relay_index)) = self.attempts.iter().find(|(attempt, _)| *attempt == id) else {
            return LinkChange::None;
        };
        self.get_dialer(context).handle_connected(context.io, id);
        let mut change = LinkChange::None;
        match self.link.take() {
            Some(link) if link.connection == id => self.link = Some(link),
            Some(link) if link.is_established && !link.needs_replacement(context) => {
                self.link = Some(link);
                context.io.close(id);
                self.stop_dialling(context);
                return LinkChange::None;
            }
            previous => {
                if let Some(mut link) = previous {
                    link.cancel_probes(context);
                    let count = if link.is_welcomed { &mut self.replacement_count } else { &mut self.unanswered_count };
                    *count += u32::from(link.is_stalled(context));
                    context.io.close(link.connection);
                    context.forget_connection(link.connection);
                }
                (self.link, change) = (Some(Link::new(context, id, relay_index)), LinkChange::Replaced);
            }
        }
        (self.round_trip, self.sends_early_data) = (Some(info.handshake_time), true);
        if let Some(link) = &mut self.link {
            (link.is_established, link.timeouts) = (true, Timeouts::from_round_trip(info.handshake_time));
            link.timeouts.apply_to_transport(context.io, id, self.is_background);
        }
        self.stop_dialling(context);
        change
    }

    /// Call this after `Hello`, once the handshake has completed.
    pub fn announce_mode(&self, context: &mut Context, connection: ConnectionId) {
        if self.is_background && self.get_link().is_some_and(|(id, _)| id == connection) {
            send_control_message(context.io, connection, &ControlMessage::Background(true));
        }
    }

    pub fn handle_closed(&mut self, context: &mut Context, id: ConnectionId, reason: &DisconnectReason) -> LinkChange {
        tracing::debug!(%reason, "a connection has ended");
        context.forget_connection(id);
        self.attempts.retain(|(attempt, _)| *attempt != id);
        let (mut link, now) = (self.link.take_if(|link| link.connection == id), context.now);
        link.iter_mut().for_each(|link| link.cancel_probes(context));
        let dialer = self.get_dialer(context);
        if !dialer.handle_closed(now, id, reason, context.rng)
            && let Some(link) = &link
        {
            let address = &context.options.relays[link.relay_index].address;
            let refusal = link.refusal.as_ref().filter(|_| !link.is_welcomed);
            let delay = refusal.map_or(Duration::ZERO, |refusal| refusal.retry_after.min(MAX_REFUSAL_DELAY));
            dialer.record_failure(now, address, &reason.to_string(), delay, context.rng);
            match &link.refusal {
                Some(refusal) => dialer.record_refusal(now, address, refusal, context.rng),
                None if link.is_welcomed => {}
                None => dialer.back_off(now, AttemptFailure::from_reason(reason), context.rng),
            }
        }
        if link.is_some() { LinkChange::Replaced } else { LinkChange::None }
    }

    pub fn handle_stall_advice(&mut self, now: Duration, should_stay: bool) {
        if let Some(link) = &mut self.link
            && link.stall_advice.handle_advice(should_stay)
        {
            (link.stall_time, link.must_leave) = (Some(now), true);
        }
    }

    pub fn start_probes(&mut self, context: &mut Context, keys: &[PublicKey]) {
        let (Some(link), relays) = (&mut self.link, &context.options.relays) else { return };
        link.cancel_probes(context);
        link.probe_deadline = Some(context.now.monotonic + PROBE_TIMEOUT + link.timeouts.get_stall_extension());
        self.probe_moves.retain(|(_, time)| context.now.monotonic < *time + MIN_RETURN_INTERVAL);
        let indexes = (0..relays.len()).filter(|index| keys.contains(&relays[*index].key) && !context.keeps_gateway());
        let indexes = indexes.filter(|index| self.probe_moves.iter().all(|(moved, _)| moved != index));
        for index in Vec::from_iter(indexes) {
            link.probes.push((context.connect(&relays[index], false), index));
        }
    }

    pub fn handle_welcome(&mut self, features: Features) {
        if let Some(link) = &mut self.link {
            (link.is_welcomed, link.stall_time, link.refusal, link.features) = (true, None, None, features);
            (self.relay_index, self.unanswered_count) = (link.relay_index, 0);
        }
    }

    pub fn handle_queued(&mut self, now: Duration) {
        if let Some(link) =
            self.link.as_mut().filter(|link| !link.is_welcomed && now < link.start_time + MAX_QUEUED_TIME)
        {
            (self.unanswered_count, link.stall_time) = (MAX_STALL_DOUBLINGS, None);
        }
    }

    pub fn handle_refusal(&mut self, context: &mut Context, refusal: Refusal) {
        let (Some(link), now) = (&mut self.link, context.now.monotonic) else { return };
        if refusal.code != RefusalCode::SlowRelay {
            link.refusal = Some(refusal);
        } else if !context.keeps_gateway() {
            let move_time = *link.move_time.get_or_insert(now.max(self.next_move_time));
            self.next_move_time = move_time + MIN_MOVE_INTERVAL;
            self.slow_relays.retain(|(index, end_time)| *index != link.relay_index && *end_time > now);
            self.slow_relays.push((link.relay_index, now + refusal.retry_after));
        }
    }

    /// With `is_abrupt`, the connection's unsent frames are discarded.
    pub fn disconnect(&mut self, context: &mut Context, is_abrupt: bool) {
        if let Some(mut link) = self.link.take() {
            link.cancel_probes(context);
            if is_abrupt {
                context.io.reset(link.connection);
            } else {
                context.io.close(link.connection);
            }
            context.forget_connection(link.connection);
        }
        self.stop_dialling(context);
        self.dialer = None;
    }
}

impl Link {
    fn new(context: &mut Context, connection: ConnectionId, relay_index: usize) -> Self {
        let (is_established, is_welcomed, move_time, refusal, stall_time) = Default::default();
        let (salt, timeouts) = (context.rng.random(), Timeouts::from_round_trip(Duration::ZERO));
        let (features, stall_advice, must_leave, probes, probe_deadline) = Default::default();
        Self {
            connection,
            relay_index,
            salt,
            is_established,
            is_welcomed,
            start_time: context.now.monotonic,
            move_time,
            refusal,
            stall_time,
            timeouts,
            features,
            stall_advice,
            must_leave,
            probes,
            probe_deadline,
        }
    }

    fn cancel_probes(&mut self, context: &mut Context) {
        for (connection, _) in std::mem::take(&mut self.probes) {
            context.io.close(connection);
            context.forget_connection(connection);
        }
    }

    fn is_stalled(&self, context: &Context) -> bool {
        self.stall_time.is_some_and(|time| time <= context.now.monotonic)
    }

    fn needs_replacement(&self, context: &Context) -> bool {
        self.move_time.is_some_and(|time| time <= context.now.monotonic)
            || self.is_stalled(context)
            || context.io.is_silent(self.connection)
    }
}
