//! Round trips to a sample of the devices. A saturated uplink with fair queueing delays the devices' connections long
//! before the probes between relays. One slow device is normal, but most of them slow down together only here.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_sync::{ConnectionId, ControlMessage, Io, send_control_message};

use crate::limits::{MAX_PANEL_SIZE, MIN_PANEL_SIZE, PANEL_MEMBERSHIP_TIME};
use crate::slowness::{SlownessDetector, is_late};

struct Member {
    expiry_time: Duration,
    /// The time of the unanswered `Ping`.
    ping_time: Option<Duration>,
    min_round_trip: Option<Duration>,
    last_round_trip: Duration,
}

#[derive(Default)]
pub(crate) struct DevicePanel {
    members: BTreeMap<ConnectionId, Member>,
    /// The expiry time of the newest member. They expire one by one, so that most have a baseline at any time.
    last_expiry_time: Duration,
    detector: SlownessDetector,
}

impl DevicePanel {
    /// Fills the panel from the receivers of a broadcast, whose radios are awake anyway.
    pub(super) fn add_members(&mut self, now: Duration, receivers: impl Iterator<Item = ConnectionId>) {
        if self.members.len() == MAX_PANEL_SIZE {
            return;
        }
        let mut candidates: Vec<_> = receivers.filter(|connection| !self.members.contains_key(connection)).collect();
        candidates.sort_unstable_by_key(|connection| tangle_sync::mix_bits(connection.0 ^ now.as_nanos() as u64));
        for connection in candidates.into_iter().take(MAX_PANEL_SIZE - self.members.len()) {
            let staggered_time = self.last_expiry_time + PANEL_MEMBERSHIP_TIME / MAX_PANEL_SIZE as u32;
            let expiry_time = staggered_time.clamp(now + PANEL_MEMBERSHIP_TIME, now + 2 * PANEL_MEMBERSHIP_TIME);
            self.last_expiry_time = expiry_time;
            let member = Member { expiry_time, ping_time: None, min_round_trip: None, last_round_trip: Duration::ZERO };
            self.members.insert(connection, member);
        }
    }

    pub(super) fn remove_member(&mut self, connection: ConnectionId) {
        self.members.remove(&connection);
    }

    /// Runs once a tick.
    pub fn ping_members(&mut self, now: Duration, io: &mut dyn Io) {
        self.members.retain(|_, member| now < member.expiry_time);
        if self.members.len() < MIN_PANEL_SIZE {
            return;
        }
        let mut late_count = 0;
        for (&connection, member) in &mut self.members {
            let ping_time = *member.ping_time.get_or_insert_with(|| {
                send_control_message(io, connection, &ControlMessage::Ping);
                now
            });
            late_count += usize::from(is_late(member.last_round_trip.max(now - ping_time), member.min_round_trip));
        }
        if 4 * late_count >= 3 * self.members.len() {
            self.detector.record_delay(now);
        }
    }

    pub(super) fn handle_pong(&mut self, now: Duration, connection: ConnectionId) {
        if let Some(member) = self.members.get_mut(&connection)
            && let Some(round_trip) = member.ping_time.take().map(|time| now - time)
        {
            member.last_round_trip = round_trip;
            member.min_round_trip = Some(member.min_round_trip.unwrap_or(round_trip).min(round_trip));
        }
    }

    pub fn is_slow(&self, now: Duration) -> bool {
        self.detector.is_slow(now)
    }
}
