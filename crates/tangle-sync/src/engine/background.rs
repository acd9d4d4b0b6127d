//! Pacing the channels that nobody waits for, such as a relay's copy to a substitute.
//!
//! The owner grants bytes as its load permits. A background channel sends its next chunk, or widens its peer's window,
//! only while the balance of that direction is positive. The waiting channels take turns.

use std::collections::{BTreeSet, VecDeque};

use tangle_store::Priority;

use super::Engine;
use super::channel::ChannelKey;
use crate::limits::{BACKGROUND_BURST_BYTES, BACKGROUND_TURN_BYTES};
use crate::message::ChannelId;
use crate::node::Io;

#[derive(Default)]
pub(super) struct Account {
    /// `None` without a limit.
    balance_bytes: Option<i64>,
    waiting: VecDeque<ChannelKey>,
    /// The channels that have left `waiting`, and have yet to take their turn.
    admitted: BTreeSet<ChannelKey>,
}

impl Account {
    fn has_balance(&self) -> bool {
        self.balance_bytes.is_none_or(|bytes| bytes > 0)
    }

    fn is_free(&self) -> bool {
        self.has_balance() && self.waiting.is_empty()
    }

    /// Tells whether the channel may take a turn now. Otherwise it waits.
    pub fn request_turn(&mut self, key: ChannelKey) -> bool {
        let is_granted = self.admitted.remove(&key) || self.is_free();
        if !is_granted && !self.waiting.contains(&key) {
            self.waiting.push_back(key);
        }
        is_granted
    }

    pub fn charge_turn(&mut self, byte_count: u64) {
        let cost = (byte_count + BACKGROUND_TURN_BYTES) as i64;
        self.balance_bytes.iter_mut().for_each(|bytes| *bytes -= cost);
    }

    fn admit_next(&mut self) -> Option<ChannelKey> {
        let has_balance = self.has_balance();
        self.waiting.pop_front_if(|_| has_balance).inspect(|key| _ = self.admitted.insert(*key))
    }

    /// Returns whether the channel was waiting.
    fn remove_channel(&mut self, key: ChannelKey) -> bool {
        self.admitted.remove(&key);
        self.waiting.iter().position(|found| *found == key).and_then(|index| self.waiting.remove(index)).is_some()
    }
}

#[derive(Default)]
pub(super) struct BackgroundChannels {
    keys: BTreeSet<ChannelKey>,
    pub output: Account,
    pub input: Account,
}

impl BackgroundChannels {
    pub fn contains(&self, key: ChannelKey) -> bool {
        self.keys.contains(&key)
    }

    /// Returns whether the channel was waiting to send, and whether it was waiting to widen its window.
    pub fn remove_channel(&mut self, key: ChannelKey) -> (bool, bool) {
        match self.keys.remove(&key) {
            true => (self.output.remove_channel(key), self.input.remove_channel(key)),
            false => (false, false),
        }
    }

    pub fn has_due_channel(&self) -> bool {
        [&self.output, &self.input].iter().any(|account| account.has_balance() && !account.waiting.is_empty())
    }
}

impl Engine {
    /// Makes the backlog of a channel wait for [`Self::grant_background_bytes`], or ends that. Returns whether this is a change.
    pub fn set_background(&mut self, channel: ChannelId, is_background: bool) -> bool {
        let key = self.channels.find_key(channel).filter(|&key| self.background.contains(key) != is_background);
        let Some(key) = key else { return false };
        if is_background {
            return self.background.keys.insert(key);
        }
        let (has_output, has_input) = self.background.remove_channel(key);
        self.resume_background_channels(has_output.then_some(key), has_input.then_some(key));
        true
    }

    /// Lets the background channels move `byte_count` further bytes in each direction, or with `None` any number.
    pub fn grant_background_bytes(&mut self, byte_count: Option<u64>) {
        for account in [&mut self.background.output, &mut self.background.input] {
            let balance_bytes = account.balance_bytes.unwrap_or(BACKGROUND_BURST_BYTES);
            account.balance_bytes =
                byte_count.map(|count| balance_bytes.saturating_add_unsigned(count).min(BACKGROUND_BURST_BYTES));
        }
    }

    /// Tells whether a further background channel may be opened. The running ones go first.
    pub fn can_start_background_channel(&self) -> bool {
        self.background.input.is_free()
    }

    /// Charges the first window of a new background channel, of which the peer will use `byte_count`.
    pub fn charge_background_start(&mut self, byte_count: u64) {
        self.background.input.charge_turn(byte_count);
    }

    pub fn has_waiting_background_channel(&self) -> bool {
        !self.background.output.waiting.is_empty() || !self.background.input.waiting.is_empty()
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
        let is_paced = self.background.contains(key)
            && self.channels.get_active(key).is_some_and(|channel| channel.is_receiving_backlog());
        if is_paced && !self.background.input.request_turn(key) {
            return;
        }
        let (mut byte_count, has_limit) = (0, self.background.input.balance_bytes.is_some());
        self.run_channel(io, key, |channel, context| {
            channel.set_paced_window(is_paced && has_limit);
            let previous_limit = channel.get_receive_limit();
            let result = channel.update_flow_control(context, now);
            byte_count = channel.get_receive_limit() - previous_limit;
            result
        });
        if is_paced {
            self.background.input.charge_turn(byte_count);
        }
    }
}
