//! Pacing the channels that copy whole tangles between relays.
//!
//! The owner grants bytes as its load permits. A paced channel sends its next chunk, or widens its peer's window, only
//! while the balance of that direction is positive.
//!
//! The repairs of homes have balances of their own. The first bytes of a copy do not wait, so many copies run up a debt,
//! which must not stop the repairs that end the need for them.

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
    /// The sender has the only available copy. Such channels take turns with what the urgent ones leave.
    SecondCopy,
    /// Such channels take turns with what all others leave.
    Background,
}

impl Pacing {
    fn get_balance_index(self) -> usize {
        usize::from(self > Self::Repair)
    }
}

/// The bytes that the paced channels may move in each direction.
#[derive(Clone, Copy, Debug)]
pub struct BackgroundGrant {
    /// For the repairs, and for the other channels too unless a repair waits.
    pub shared_bytes: u64,
    pub repair_bytes: u64,
    pub copy_bytes: u64,
    /// Only for a direction in which a channel with [`Pacing::SecondCopy`] waits.
    pub second_copy_bytes: u64,
    /// Whether the owner waits to open such a channel, whose start is charged to the input.
    pub has_due_second_copy: bool,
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
    /// Of the repairs, and of the other channels. `None` without a limit.
    balance_bytes: Option<[i64; 2]>,
    /// The paced channels, each with the rank that it got with its pacing.
    ranks: BTreeMap<ChannelKey, Rank>,
    rank_count: u64,
    waiting: BTreeMap<Rank, ChannelKey>,
    waiting_ranks: BTreeMap<ChannelKey, Rank>,
    /// The channels that have left `waiting`, and have yet to take their turn.
    admitted: BTreeSet<ChannelKey>,
}

impl Account {
    fn has_balance(&self, pacing: Pacing) -> bool {
        self.balance_bytes.is_none_or(|bytes| bytes[pacing.get_balance_index()] > 0)
    }

    /// Returns the first waiting channel that has the same balance as those with `pacing`.
    fn find_first_waiting(&self, pacing: Pacing) -> Option<(Rank, ChannelKey)> {
        let first_copy_rank = (Pacing::Urgent, 0);
        let mut waiting = match pacing {
            Pacing::Unlimited | Pacing::Repair => self.waiting.range(..first_copy_rank),
            Pacing::Urgent | Pacing::SecondCopy | Pacing::Background => self.waiting.range(first_copy_rank..),
        };
        waiting.next().map(|(rank, key)| (*rank, *key))
    }

    fn is_free(&self, rank: Rank) -> bool {
        self.has_balance(rank.0) && self.find_first_waiting(rank.0).is_none_or(|(first_rank, _)| rank < first_rank)
    }

    fn has_waiting_channel(&self, pacing: Pacing) -> bool {
        self.find_first_waiting(pacing).is_some_and(|(rank, _)| rank.0 == pacing)
    }

    fn has_waiting_second_copy(&self) -> bool {
        self.waiting.range((Pacing::SecondCopy, 0)..(Pacing::Background, 0)).next().is_some()
    }

    fn has_urgent_channel(&self) -> bool {
        self.has_waiting_channel(Pacing::Repair) || self.has_waiting_channel(Pacing::Urgent)
    }

    /// Returns the first waiting channel whose balance is positive.
    fn find_due_channel(&self) -> Option<ChannelKey> {
        let mut pacings = [Pacing::Repair, Pacing::Urgent].into_iter().filter(|pacing| self.has_balance(*pacing));
        pacings.find_map(|pacing| Some(self.find_first_waiting(pacing)?.1))
    }

    /// `divisor` applies to all but the bytes that are reserved for repairs and for second copies.
    fn add_grant(&mut self, grant: BackgroundGrant, divisor: u64) {
        let shared_copy_bytes = if self.has_waiting_channel(Pacing::Repair) { 0 } else { grant.shared_bytes };
        let has_second_copy = grant.has_due_second_copy || self.has_waiting_second_copy();
        let second_copy_bytes = if has_second_copy { grant.second_copy_bytes } else { 0 };
        let byte_counts = [
            grant.repair_bytes + grant.shared_bytes / divisor,
            second_copy_bytes + (grant.copy_bytes + shared_copy_bytes) / divisor,
        ];
        for (balance, byte_count) in
            self.balance_bytes.get_or_insert([BACKGROUND_BURST_BYTES; 2]).iter_mut().zip(byte_counts)
        {
            *balance = balance.saturating_add_unsigned(byte_count).min(BACKGROUND_BURST_BYTES);
        }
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

    pub fn charge_turn(&mut self, pacing: Pacing, byte_count: u64) {
        let cost = (byte_count + BACKGROUND_TURN_BYTES) as i64;
        self.balance_bytes.iter_mut().for_each(|bytes| bytes[pacing.get_balance_index()] -= cost);
    }

    fn admit_next(&mut self) -> Option<ChannelKey> {
        let key = self.find_due_channel()?;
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
        [&self.output, &self.input].iter().any(|account| account.find_due_channel().is_some())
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

    /// Lets the paced channels move the bytes of `grant`, or with `None` any number.
    pub fn grant_background_bytes(&mut self, grant: Option<BackgroundGrant>) {
        let has_urgent_channel =
            self.background.output.has_urgent_channel() || self.background.input.has_urgent_channel();
        let output_grant = grant.map(|grant| BackgroundGrant { has_due_second_copy: false, ..grant });
        for (account, grant) in [(&mut self.background.output, output_grant), (&mut self.background.input, grant)] {
            // Both directions share one thread, so the one without an urgent copy yields to the other.
            let divisor = if has_urgent_channel && !account.has_urgent_channel() { YIELDING_GRANT_DIVISOR } else { 1 };
            match grant {
                Some(grant) => account.add_grant(grant, divisor),
                None => account.balance_bytes = None,
            }
        }
    }

    /// Tells whether `channel` is a copy that no save or read waits for, and no repair of a home.
    pub fn is_background_copy(&self, channel: ChannelId) -> bool {
        let is_copy = |account: &Account, key| account.ranks.get(&key).is_some_and(|rank| rank.0 > Pacing::Urgent);
        let accounts = [&self.background.output, &self.background.input];
        self.channels.find_key(channel).is_some_and(|key| accounts.iter().all(|account| is_copy(account, key)))
    }

    /// Tells whether a further channel with `pacing` may be opened. Only [`Pacing::Background`] waits for its running ones.
    pub fn can_start_background_channel(&self, pacing: Pacing) -> bool {
        self.background.input.is_free((pacing, if pacing == Pacing::Background { u64::MAX } else { 0 }))
    }

    /// Charges the first window of a new background channel, of which the peer will use `byte_count`.
    pub fn charge_background_start(&mut self, pacing: Pacing, byte_count: u64) {
        self.background.input.charge_turn(pacing, byte_count);
    }

    pub fn has_waiting_background_channel(&self) -> bool {
        !self.background.output.waiting.is_empty() || !self.background.input.waiting.is_empty()
    }

    pub fn has_waiting_urgent_channel(&self) -> bool {
        [&self.background.output, &self.background.input]
            .iter()
            .any(|account| account.has_waiting_channel(Pacing::Urgent))
    }

    /// Returns the pacing of a turn that sends a backlog, or `None` if the channel must wait.
    pub(super) fn request_output_turn(&mut self, key: ChannelKey) -> Option<Pacing> {
        let Some(rank) = self.background.output.take_rank(key) else { return Some(Pacing::Unlimited) };
        let is_small =
            || self.channels.get_active(key).is_none_or(|found| found.count_moved_bytes() < UNPACED_FIRST_BYTES);
        (is_small() || self.background.output.request_turn(key, rank)).then_some(rank.0)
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
        let has_small_window = self.background.input.balance_bytes.is_some()
            && rank.is_some_and(|rank| matches!(rank.0, Pacing::Repair | Pacing::Background));
        let mut byte_count = 0;
        self.run_channel(io, key, |channel, context| {
            channel.set_paced_window(has_small_window);
            let previous_limit = channel.get_receive_limit();
            let result = channel.update_flow_control(context, now);
            byte_count = channel.get_receive_limit() - previous_limit;
            result
        });
        if let Some((pacing, _)) = rank {
            self.background.input.charge_turn(pacing, byte_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRANT: BackgroundGrant = BackgroundGrant {
        shared_bytes: 0,
        repair_bytes: 4 << 10,
        copy_bytes: 4 << 10,
        second_copy_bytes: 0,
        has_due_second_copy: false,
    };

    /// Counts the turns of 3 KiB that a channel with `pacing` gets in 100 grants, beside one that has `debt_bytes` and waits.
    fn count_turns(pacing: Pacing, other_pacing: Pacing, debt_bytes: u64) -> usize {
        let (mut account, key) = (Account::default(), ChannelKey(1));
        account.add_grant(GRANT, 1);
        account.charge_turn(pacing, BACKGROUND_BURST_BYTES as u64 - BACKGROUND_TURN_BYTES);
        account.charge_turn(other_pacing, debt_bytes);
        account.request_turn(ChannelKey(2), (other_pacing, 0));
        let take_turn = |_: &usize| {
            account.add_grant(GRANT, 1);
            account.request_turn(key, (pacing, 1)).then(|| account.charge_turn(pacing, 3 << 10)).is_some()
        };
        (0..100).filter(take_turn).count()
    }

    #[test]
    fn repairs_and_copies_do_not_wait_for_each_others_debt() {
        for debt_bytes in [0, 100 << 20] {
            assert_eq!(count_turns(Pacing::Repair, Pacing::Urgent, debt_bytes), 100);
            assert_eq!(count_turns(Pacing::Urgent, Pacing::Repair, debt_bytes), 100);
        }
    }
}
