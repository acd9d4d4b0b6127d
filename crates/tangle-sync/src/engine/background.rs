//! Pacing the channels that copy whole tangles between relays.
//!
//! The owner grants bytes as its load permits. A paced channel sends its next chunk, or widens its peer's window, only
//! while the balance of that direction is positive.

use std::collections::{BTreeMap, BTreeSet};

use tangle_store::Priority;

use super::Engine;
use super::channel::ChannelKey;
use crate::limits::{BACKGROUND_BURST_BYTES, BACKGROUND_TURN_BYTES, UNPACED_FIRST_BYTES, YIELDING_GRANT_DIVISOR};
use crate::message::ChannelId;
use crate::node::Io;

/// Whether a channel's backlogs wait for [`Engine::grant_background_bytes`], in the order of their priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pacing {
    Unlimited,
    /// The receiver is a home, whose repair ends the need for the other copies. Such channels take turns.
    Repair,
    /// Somebody waits for the copy. Such channels finish one after the other, the oldest first.
    Urgent,
    /// Such channels take turns with what the urgent ones leave.
    Background,
}

/// The pacing of the two directions of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChannelPacing {
    pub input: Pacing,
    pub output: Pacing,
}

/// The position of a waiting channel: its pacing, and when it became urgent or began to wait.
type Rank = (Pacing, u64);

#[derive(Default)]
pub(super) struct Account {
    /// `None` without a limit.
    balance_bytes: Option<i64>,
    /// The paced channels, each with the rank that it got with its pacing.
    ranks: BTreeMap<ChannelKey, Rank>,
    rank_count: u64,
    waiting: BTreeMap<Rank, ChannelKey>,
    waiting_ranks: BTreeMap<ChannelKey, Rank>,
    /// The channels that have left `waiting`, and have yet to take their turn.
    admitted: BTreeSet<ChannelKey>,
}

impl Account {
    fn has_balance(&self) -> bool {
        self.balance_bytes.is_none_or(|bytes| bytes > 0)
    }

    fn is_free(&self, rank: Rank) -> bool {
        self.has_balance() && self.waiting.first_key_value().is_none_or(|(first_rank, _)| rank < *first_rank)
    }

    fn has_urgent_channel(&self) -> bool {
        self.waiting.first_key_value().is_some_and(|((pacing, _), _)| *pacing <= Pacing::Urgent)
    }

    fn create_rank(&mut self, pacing: Pacing) -> Rank {
        self.rank_count += 1;
        (pacing, self.rank_count)
    }

    /// Returns the rank for the next turn of a paced channel.
    fn take_rank(&mut self, key: ChannelKey) -> Option<Rank> {
        let rank = *self.ranks.get(&key)?;
        Some(if rank.0 == Pacing::Urgent { rank } else { self.create_rank(rank.0) })
    }

    /// Returns the previous pacing, and whether the change has ended a wait of the channel.
    fn set_pacing(&mut self, key: ChannelKey, pacing: Pacing) -> (Pacing, bool) {
        let previous = self.ranks.get(&key).map_or(Pacing::Unlimited, |rank| rank.0);
        if previous == pacing {
            return (previous, false);
        }
        let rank = self.create_rank(pacing);
        self.ranks.remove(&key);
        self.ranks.extend((pacing != Pacing::Unlimited).then_some((key, rank)));
        (previous, self.end_wait(key))
    }

    /// Tells whether the channel may take a turn now. Otherwise it waits.
    pub fn request_turn(&mut self, key: ChannelKey, rank: Rank) -> bool {
        if self.waiting_ranks.contains_key(&key) {
            return false;
        }
        let is_granted = self.admitted.remove(&key) || self.is_free(rank);
        if !is_granted {
            self.waiting.insert(rank, key);
            self.waiting_ranks.insert(key, rank);
        }
        is_granted
    }

    pub fn charge_turn(&mut self, byte_count: u64) {
        let cost = (byte_count + BACKGROUND_TURN_BYTES) as i64;
        self.balance_bytes.iter_mut().for_each(|bytes| *bytes -= cost);
    }

    fn admit_next(&mut self) -> Option<ChannelKey> {
        let key = *self.waiting.first_key_value().filter(|_| self.has_balance())?.1;
        self.end_wait(key);
        self.admitted.insert(key);
        Some(key)
    }

    /// Returns whether the channel was waiting.
    fn end_wait(&mut self, key: ChannelKey) -> bool {
        self.admitted.remove(&key);
        self.waiting_ranks.remove(&key).and_then(|rank| self.waiting.remove(&rank)).is_some()
    }
}

#[derive(Default)]
pub(super) struct BackgroundChannels {
    pub output: Account,
    pub input: Account,
}

impl BackgroundChannels {
    pub fn remove_channel(&mut self, key: ChannelKey) {
        self.output.set_pacing(key, Pacing::Unlimited);
        self.input.set_pacing(key, Pacing::Unlimited);
    }

    pub fn has_due_channel(&self) -> bool {
        [&self.output, &self.input].iter().any(|account| account.has_balance() && !account.waiting.is_empty())
    }
}

impl Engine {
    /// Returns the previous pacing of the channel, if that is open.
    pub fn set_pacing(&mut self, channel: ChannelId, pacing: ChannelPacing) -> Option<ChannelPacing> {
        let key = self.channels.find_key(channel)?;
        let (output, has_output) = self.background.output.set_pacing(key, pacing.output);
        let (input, has_input) = self.background.input.set_pacing(key, pacing.input);
        self.resume_background_channels(has_output.then_some(key), has_input.then_some(key));
        Some(ChannelPacing { input, output })
    }

    /// Lets the paced channels move `byte_count` further bytes in each direction, or with `None` any number.
    pub fn grant_background_bytes(&mut self, byte_count: Option<u64>) {
        let has_urgent_channel = self.has_waiting_urgent_channel();
        for account in [&mut self.background.output, &mut self.background.input] {
            // Both directions share one thread, so the one without an urgent copy yields to the other.
            let divisor = if has_urgent_channel && !account.has_urgent_channel() { YIELDING_GRANT_DIVISOR } else { 1 };
            let byte_count = byte_count.map(|count| count / divisor);
            let balance_bytes = account.balance_bytes.unwrap_or(BACKGROUND_BURST_BYTES);
            account.balance_bytes =
                byte_count.map(|count| balance_bytes.saturating_add_unsigned(count).min(BACKGROUND_BURST_BYTES));
        }
    }

    /// Tells whether a further background channel may be opened. The running ones go first, unless it `is_preferred`.
    pub fn can_start_background_channel(&self, is_preferred: bool) -> bool {
        self.background.input.is_free(if is_preferred { (Pacing::Repair, 0) } else { (Pacing::Background, u64::MAX) })
    }

    /// Charges the first window of a new background channel, of which the peer will use `byte_count`.
    pub fn charge_background_start(&mut self, byte_count: u64) {
        self.background.input.charge_turn(byte_count);
    }

    pub fn has_waiting_background_channel(&self) -> bool {
        !self.background.output.waiting.is_empty() || !self.background.input.waiting.is_empty()
    }

    pub fn has_waiting_urgent_channel(&self) -> bool {
        self.background.output.has_urgent_channel() || self.background.input.has_urgent_channel()
    }

    /// Returns whether a turn that sends a backlog is charged, or `None` if the channel must wait.
    pub(super) fn request_output_turn(&mut self, key: ChannelKey) -> Option<bool> {
        let Some(rank) = self.background.output.take_rank(key) else { return Some(false) };
        let is_small =
            || self.channels.get_active(key).is_none_or(|found| found.count_moved_bytes() < UNPACED_FIRST_BYTES);
        (is_small() || self.background.output.request_turn(key, rank)).then_some(true)
    }

    /// Gives a turn to the first waiting channel of each direction with a balance.
    pub(super) fn admit_background_channels(&mut self) {
        let (output_key, input_key) = (self.background.output.admit_next(), self.background.input.admit_next());
        self.resume_background_channels(output_key, input_key);
    }

    fn resume_background_channels(&mut self, output_key: Option<ChannelKey>, input_key: Option<ChannelKey>) {
        if let Some(channel) = output_key.and_then(|key| self.channels.get_active(key)) {
            self.connections.schedule_channel(channel.id.connection, channel.key, Priority::Bulk);
        }
        self.flow_control_channels.extend(input_key);
    }

    /// Sends the channel's due `Ack` and requests for bodies, unless they would bring a backlog that must wait.
    pub(super) fn update_flow_control(&mut self, io: &mut dyn Io, key: ChannelKey, now: std::time::Duration) {
        if self.defer_download(key, now) {
            return;
        }
        // The first `Ack` of a stream may precede the decoding of its first chunk. Only an urgent copy gets that one unpaced.
        let has_backlog = |rank: &Rank| {
            self.channels.get_active(key).is_some_and(|channel| {
                channel.is_receiving_backlog() || (rank.0 != Pacing::Urgent && channel.has_open_stream())
            })
        };
        let rank = self.background.input.take_rank(key).filter(has_backlog);
        if rank.is_some_and(|rank| !self.background.input.request_turn(key, rank)) {
            return;
        }
        let has_small_window =
            self.background.input.balance_bytes.is_some() && rank.is_some_and(|rank| rank.0 != Pacing::Urgent);
        let mut byte_count = 0;
        self.run_channel(io, key, |channel, context| {
            channel.set_paced_window(has_small_window);
            let previous_limit = channel.get_receive_limit();
            let result = channel.update_flow_control(context, now);
            byte_count = channel.get_receive_limit() - previous_limit;
            result
        });
        if rank.is_some() {
            self.background.input.charge_turn(byte_count);
        }
    }
}
