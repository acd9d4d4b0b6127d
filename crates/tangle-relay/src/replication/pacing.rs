//! How much background work the relay does: it gets most of the event loop's idle time, and a small share of all time.
//!
//! The idle time shrinks at once with the devices' work. The bytes that it buys follow the measured idle share, since
//! their cost depends on the feeds and on the machine. Both ends of a copy apply this.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_sync::{BackgroundGrant, ChannelId, ChannelPacing, Features, Pacing};

use super::Replication;
use super::copy_plan::{CopyPriority, get_copy_priority};
use super::message::RepairMessage;
use crate::context::Context;
use crate::limits::{
    BACKGROUND_BYTES_PER_IDLE_SECOND, BACKGROUND_GRANT_INTERVAL, BATCH_TANGLES, BUSY_BATCH_TANGLES,
    IDLE_TIME_PER_TANGLE, MIN_BACKGROUND_BYTES_PER_SECOND, MIN_SCANNED_TANGLES_PER_SECOND,
    MIN_SECOND_COPY_BYTES_PER_SECOND, MIN_URGENT_BYTES_PER_SECOND, QUORUM_COUNT, TARGET_IDLE_SHARE, TICK_INTERVAL,
};
use crate::mesh::Mesh;
use crate::placement::RelayId;

#[derive(Clone, Copy)]
struct Sample {
    time: Duration,
    /// The loop's total.
    idle_time: Duration,
}

pub(super) struct Pacer {
    /// `None` while nothing is paced.
    last_grant: Option<Sample>,
    /// The start of the period whose idle share adjusts `bytes_per_idle_second` next.
    period_start: Option<Sample>,
    bytes_per_idle_second: f64,
    /// The idle time that no batch of tangles has used.
    unused_idle_time: Duration,
    /// The time between the last two grants.
    iteration_time: Duration,
}

impl Default for Pacer {
    fn default() -> Self {
        let bytes_per_idle_second = *BACKGROUND_BYTES_PER_IDLE_SECOND.end();
        let (last_grant, period_start, unused_idle_time, iteration_time) = Default::default();
        Self { last_grant, period_start, bytes_per_idle_second, unused_idle_time, iteration_time }
    }
}

impl Pacer {
    /// Runs once between two polls of the sockets. A relay without `has_traffic` of devices paces nothing.
    pub fn grant_budget(&mut self, context: &mut Context, has_traffic: bool, has_due_second_copy: bool) {
        let idle_time = context.io.get_idle_time().filter(|_| has_traffic);
        let sample = idle_time.map(|idle_time| Sample { time: context.now.monotonic, idle_time });
        let previous = std::mem::replace(&mut self.last_grant, sample);
        let Some((previous, sample)) = previous.zip(sample) else {
            self.period_start = sample;
            return context.engine.grant_background_bytes(None);
        };
        if let Some(start) = self.period_start.filter(|start| sample.time >= start.time + TICK_INTERVAL) {
            let idle_share =
                sample.idle_time.saturating_sub(start.idle_time).div_duration_f64(sample.time - start.time);
            let (min_rate, max_rate) = BACKGROUND_BYTES_PER_IDLE_SECOND.into_inner();
            let rate = self.bytes_per_idle_second * (idle_share / TARGET_IDLE_SHARE).clamp(0.25, 1.5);
            (self.bytes_per_idle_second, self.period_start) = (rate.clamp(min_rate, max_rate), Some(sample));
        }
        let idle_time = sample.idle_time.saturating_sub(previous.idle_time);
        self.unused_idle_time = (self.unused_idle_time + idle_time).min(IDLE_TIME_PER_TANGLE * BATCH_TANGLES as u32);
        let copy_rate = match context.engine.has_waiting_urgent_channel() {
            true => MIN_URGENT_BYTES_PER_SECOND,
            false => MIN_BACKGROUND_BYTES_PER_SECOND,
        };
        self.iteration_time = sample.time - previous.time;
        let elapsed_seconds = self.iteration_time.as_secs_f64();
        let cpu_seconds = elapsed_seconds * context.io.get_cpu_share();
        context.engine.grant_background_bytes(Some(BackgroundGrant {
            shared_bytes: (idle_time.as_secs_f64() * self.bytes_per_idle_second).ceil() as u64,
            // Until a home has caught up, substitutes do its work at a far higher cost.
            repair_bytes: (elapsed_seconds * MIN_URGENT_BYTES_PER_SECOND as f64).ceil() as u64,
            copy_bytes: (cpu_seconds * copy_rate as f64).ceil() as u64,
            second_copy_bytes: (cpu_seconds * MIN_SECOND_COPY_BYTES_PER_SECOND as f64).ceil() as u64,
            has_due_second_copy,
        }));
    }

    /// Returns how many tangles a scan, the offers and the background reconciliations may each take before the next poll.
    pub fn take_batch_size(&mut self, has_work: bool) -> usize {
        if !self.is_pacing() {
            return BATCH_TANGLES;
        }
        let idle_time = if has_work { std::mem::take(&mut self.unused_idle_time) } else { self.unused_idle_time };
        ((idle_time.as_nanos() / IDLE_TIME_PER_TANGLE.as_nanos()) as usize).max(BUSY_BATCH_TANGLES)
    }

    /// Returns the least batch of a scan and of the offers. Every catch-up waits for those, so their rate must not fall
    /// as the iterations of a saturated loop get longer.
    pub fn get_min_scan_batch_size(&self) -> usize {
        ((self.iteration_time.as_secs_f64() * MIN_SCANNED_TANGLES_PER_SECOND) as usize).min(BATCH_TANGLES)
    }

    pub fn is_pacing(&self) -> bool {
        self.last_grant.is_some()
    }

    pub fn get_next_grant_time(&self) -> Duration {
        self.last_grant.map_or(Duration::ZERO, |sample| sample.time + BACKGROUND_GRANT_INTERVAL)
    }
}

impl Replication {
    /// Sets the pacing of a replica channel at this end, and returns whether it was in the background.
    ///
    /// A substitute needs whole tangles, and after the loss of a zone more saves wait for those than the fleet can copy in
    /// minutes. So what goes to a substitute is always paced, and yields to what goes to a home.
    pub(super) fn set_local_pacing(
        &self,
        context: &mut Context,
        (relay, channel): (RelayId, ChannelId),
        is_background: bool,
    ) -> Option<bool> {
        let tangle = context.engine.get_tangle(channel)?;
        let homes = self.tangles.list_homes(context.mesh, &tangle);
        // What a substitute sends to a home that has caught up is mostly an echo of its own copy.
        let is_preferred = |receiver| {
            homes.contains(&receiver)
                && ((homes.contains(&relay) && homes.contains(&RelayId::LOCAL))
                    || !context.mesh.get_health(receiver).is_caught_up)
        };
        let [input, output] = [RelayId::LOCAL, relay].map(|receiver| match (is_preferred(receiver), is_background) {
            (true, false) => Pacing::Unlimited,
            (true, true) => Pacing::Repair,
            (false, false) => Pacing::Urgent,
            (false, true) => match get_copy_priority(context, &tangle, &homes, receiver) {
                CopyPriority::SecondCopy => Pacing::SecondCopy,
                CopyPriority::Immediate | CopyPriority::Deferred => Pacing::Background,
            },
        });
        let previous = context.engine.set_pacing(channel, ChannelPacing { input, output })?;
        Some(!matches!(previous.input, Pacing::Unlimited | Pacing::Urgent))
    }

    /// Sets whether no device waits for the channel to `relay`, at both ends.
    pub(super) fn set_background(
        &self,
        context: &mut Context,
        (tangle, relay): (&TangleId, RelayId),
        is_background: bool,
    ) {
        let Some(channel) = self.tangles.find_state(tangle).and_then(|state| state.get_channel(relay)) else { return };
        if self.set_local_pacing(context, (relay, channel), is_background) != Some(!is_background) {
            return;
        }
        if context
            .mesh
            .get_connection(relay)
            .is_some_and(|found| found.features.contains(Features::BACKGROUND_CHANNELS))
        {
            let ChannelId { is_opener, number, .. } = channel;
            context
                .send_repair_message(relay, RepairMessage::Pace { is_opener, channel_number: number, is_background });
        }
    }

    /// Follows a reconciliation, before which `tangle` had channels to `open_relays`. If it `is_served`, devices wait for it.
    pub(super) fn pace_channels(
        &self,
        context: &mut Context,
        tangle: &TangleId,
        is_served: bool,
        open_relays: &[RelayId],
    ) {
        let replicas = self.tangles.find_state(tangle).into_iter().flat_map(|state| &state.peers);
        for replica in replicas.filter(|replica| replica.channel.is_some()) {
            let is_background = match is_served {
                true => {
                    let homes = self.tangles.list_homes(context.mesh, tangle);
                    replica.offer.is_none()
                        && homes.contains(&RelayId::LOCAL)
                        && !homes.contains(&replica.relay)
                        && are_any_spare(context.mesh, tangle, &homes, &[replica.relay])
                }
                false => self.transfers.is_running_in_background(tangle),
            };
            // The other end may have taken an open channel out of the background.
            let may_change = if is_background { !open_relays.contains(&replica.relay) } else { is_served };
            if may_change {
                self.set_background(context, (tangle, replica.relay), is_background);
            } else if let Some(channel) = replica.channel.filter(|&channel| context.engine.is_background_copy(channel))
            {
                // A further failure or a return may have changed the priority of the copy.
                self.set_local_pacing(context, (replica.relay, channel), true);
            }
        }
    }

    /// Tells whether a save of `tangle` can count without the channel to `relay`.
    pub(super) fn is_spare_channel(&self, context: &Context, tangle: &TangleId, relay: RelayId) -> bool {
        are_any_spare(context.mesh, tangle, &self.tangles.list_homes(context.mesh, tangle), &[RelayId::LOCAL, relay])
    }
}

/// Tells whether one of `relays` does not act for `tangle`, while two that do are available.
fn are_any_spare(mesh: &Mesh, tangle: &TangleId, homes: &[RelayId], relays: &[RelayId]) -> bool {
    let acting = mesh.list_acting_with_homes(&tangle.0, homes);
    relays.iter().any(|relay| !acting.contains(relay))
        && acting.iter().filter(|&&relay| mesh.is_available(relay)).count() >= QUORUM_COUNT
}
