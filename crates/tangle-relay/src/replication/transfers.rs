//! The slots and rate limits of the transfers that no device waits for.
//!
//! A partition makes substitutes of most relays for most tangles. Copying all of those at full speed saturates both
//! sides, and after healing each copy must be handed off again. What is still queued then costs nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use tangle_core::TangleId;
use tangle_sync::{Pacing, Rate, TokenBucket};

use crate::limits::{
    HANDOFF_RATE, MAX_BACKGROUND_TRANSFERS, MAX_PACED_REPAIRS, MAX_PACED_TRANSFERS, MAX_SUBSTITUTE_TRANSFERS,
    SINGLE_COPY_RATE, SMALL_COPY_RATE, THIRD_COPY_RATE, TRANSFER_COST_BYTES,
};
use crate::mesh::CopyReason;

/// A paced queue wakes this long after its first transfer may start, so that several share frames and commits.
const BATCH_DELAY: Duration = Duration::from_millis(80);

/// In the order of their priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum TransferKind {
    /// An included home fetches a few posts that only one other reachable home has. It is not complete without them.
    UrgentRepair,
    /// A home fetches what only one other reachable home has.
    SingleCopyRepair,
    /// A home fetches what another home's inventory offers. The other offers mostly repeat that.
    InventoryRepair,
    /// A home fetches new posts, or content that it has lost.
    Repair,
    /// An acting substitute fetches a tangle of which one copy is left.
    SecondCopy,
    /// A substitute fetches new posts.
    SubstituteRepair,
    Copy(CopyReason),
    Handoff,
}

impl TransferKind {
    /// Tells whether the transfer waits for the idle time of both relays.
    pub fn is_background(self) -> bool {
        !matches!(self, Self::UrgentRepair | Self::Repair)
    }

    /// Returns the pacing whose budget a background transfer needs for its start.
    pub fn get_pacing(self) -> Pacing {
        match self.get_pool() {
            Pool::Repairs | Pool::BackgroundRepairs => Pacing::Repair,
            Pool::SecondCopies => Pacing::SecondCopy,
            Pool::Copies => Pacing::Background,
        }
    }

    /// Returns the rate limit, and what a transfer of `byte_count` bytes costs against it.
    fn get_rate_and_cost(self, byte_count: u64) -> Option<(Rate, u64)> {
        Some(match self {
            Self::UrgentRepair
            | Self::SingleCopyRepair
            | Self::InventoryRepair
            | Self::Repair
            | Self::SecondCopy
            | Self::SubstituteRepair => return None,
            // One large tangle must not hold up the others that have a single copy.
            Self::Copy(CopyReason::SingleCopy) => {
                (SINGLE_COPY_RATE, byte_count.min(SINGLE_COPY_RATE.burst_count) + TRANSFER_COST_BYTES)
            }
            Self::Copy(CopyReason::LongAbsence) => (THIRD_COPY_RATE, byte_count.min(1 << 32) + TRANSFER_COST_BYTES),
            Self::Copy(CopyReason::SmallTangle) => (SMALL_COPY_RATE, byte_count.min(SMALL_COPY_RATE.burst_count)),
            Self::Handoff => (HANDOFF_RATE, 1),
        })
    }

    fn get_pool(self) -> Pool {
        match self {
            Self::UrgentRepair | Self::Repair => Pool::Repairs,
            Self::SingleCopyRepair | Self::InventoryRepair => Pool::BackgroundRepairs,
            Self::SecondCopy => Pool::SecondCopies,
            Self::SubstituteRepair | Self::Copy(_) | Self::Handoff => Pool::Copies,
        }
    }
}

/// A copy may hold its slot for minutes, so the repairs of a home and the second copies have slots of their own.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pool {
    Repairs,
    BackgroundRepairs,
    SecondCopies,
    Copies,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Slots {
    /// Indexed by [`Pool`].
    running_counts: [usize; 4],
    /// Whether background transfers have small windows, and a budget limits their starts.
    pub is_paced: bool,
}

impl Slots {
    fn can_start(self, kind: TransferKind, has_budget: impl Fn(Pacing) -> bool) -> bool {
        let (pool, total_count) = (kind.get_pool(), self.running_counts.iter().sum());
        let (running_count, slot_count) = match pool {
            Pool::BackgroundRepairs if self.is_paced => (self.running_counts[pool as usize], MAX_PACED_REPAIRS),
            Pool::Repairs if self.is_paced => (self.running_counts[pool as usize], MAX_BACKGROUND_TRANSFERS),
            Pool::Repairs | Pool::BackgroundRepairs => {
                (self.running_counts[..=Pool::BackgroundRepairs as usize].iter().sum(), MAX_BACKGROUND_TRANSFERS)
            }
            Pool::SecondCopies => (self.running_counts[pool as usize], MAX_SUBSTITUTE_TRANSFERS),
            Pool::Copies if kind <= TransferKind::Copy(CopyReason::SingleCopy) => {
                (total_count, MAX_SUBSTITUTE_TRANSFERS)
            }
            Pool::Copies => (total_count, MAX_PACED_TRANSFERS),
        };
        running_count < slot_count && (!kind.is_background() || has_budget(kind.get_pacing()))
    }
}

#[derive(Default)]
struct Queue {
    /// The tangles with their sizes, by their arrival numbers.
    tangles: BTreeMap<u64, (TangleId, u64)>,
    bucket: TokenBucket,
}

#[derive(Default)]
pub(super) struct Transfers {
    running: BTreeMap<TangleId, TransferKind>,
    pub slots: Slots,
    queues: BTreeMap<TransferKind, Queue>,
    /// The queue and the arrival number of each waiting tangle.
    positions: HashMap<TangleId, (TransferKind, u64)>,
    arrival_count: u64,
}

impl Transfers {
    pub fn is_running(&self, tangle: &TangleId) -> bool {
        self.running.contains_key(tangle)
    }

    pub fn is_running_in_background(&self, tangle: &TangleId) -> bool {
        self.running.get(tangle).is_some_and(|kind| kind.is_background())
    }

    pub fn is_waiting(&self, tangle: &TangleId) -> bool {
        self.positions.contains_key(tangle)
    }

    /// Tells whether a second copy has a free slot, and so waits only for its budget.
    pub fn has_due_second_copy(&self) -> bool {
        self.queues.get(&TransferKind::SecondCopy).is_some_and(|queue| !queue.tangles.is_empty())
            && self.slots.can_start(TransferKind::SecondCopy, |_| true)
    }

    /// Tells whether `tangle` holds a slot. Otherwise it waits for one.
    pub fn request_slot(&mut self, tangle: &TangleId, kind: TransferKind, byte_count: u64) -> bool {
        if !self.is_running(tangle) && self.positions.get(tangle).is_none_or(|(queued_kind, _)| *queued_kind != kind) {
            self.release_slot(tangle);
            self.arrival_count += 1;
            self.positions.insert(*tangle, (kind, self.arrival_count));
            self.queues.entry(kind).or_default().tangles.insert(self.arrival_count, (*tangle, byte_count));
        }
        self.is_running(tangle)
    }

    /// Ends the transfer of `tangle`, or its wait.
    pub fn release_slot(&mut self, tangle: &TangleId) {
        if let Some(kind) = self.running.remove(tangle) {
            self.slots.running_counts[kind.get_pool() as usize] -= 1;
        }
        if let Some((kind, number)) = self.positions.remove(tangle) {
            self.queues.entry(kind).or_default().tangles.remove(&number);
        }
    }

    /// Gives a slot to the next tangle that may have one. A paced copy costs `cost_factor` times its size.
    /// A background transfer also needs `has_budget` for its pacing.
    pub fn start_next(
        &mut self,
        now: Duration,
        cost_factor: u64,
        has_budget: impl Fn(Pacing) -> bool + Copy,
    ) -> Option<(TangleId, TransferKind)> {
        let slots = self.slots;
        for (&kind, queue) in self.queues.iter_mut().filter(|(kind, _)| slots.can_start(**kind, has_budget)) {
            let Some(entry) = queue.tangles.first_entry() else { continue };
            let cost_factor = if kind == TransferKind::Handoff { 1 } else { cost_factor };
            let limit = kind.get_rate_and_cost(entry.get().1);
            if limit.is_none_or(|(rate, cost)| queue.bucket.take_tokens(cost * cost_factor, rate, now).is_ok()) {
                let (tangle, _) = entry.remove();
                self.positions.remove(&tangle);
                self.running.insert(tangle, kind);
                self.slots.running_counts[kind.get_pool() as usize] += 1;
                return Some((tangle, kind));
            }
        }
        None
    }

    pub fn get_next_timeout(&self, has_budget: impl Fn(Pacing) -> bool + Copy) -> Option<Duration> {
        let waiting = self.queues.iter().filter(|(_, queue)| !queue.tangles.is_empty());
        let get_start_time = |(kind, queue): (&TransferKind, &Queue)| {
            kind.get_rate_and_cost(0)
                .map_or(Duration::ZERO, |(rate, _)| queue.bucket.get_ready_time(rate) + BATCH_DELAY)
        };
        waiting.filter(|(kind, _)| self.slots.can_start(**kind, has_budget)).map(get_start_time).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_copies_take_no_slot_from_the_repairs_of_a_home() {
        let mut transfers = Transfers::default();
        transfers.slots.is_paced = true;
        let mut count_starts = |kind, domain: u8| {
            for index in 0..1000_u16 {
                let tangle = TangleId::from(<[u8; 32]>::from(blake3::keyed_hash(&[domain; 32], &index.to_le_bytes())));
                transfers.request_slot(&tangle, kind, 0);
            }
            std::iter::from_fn(|| transfers.start_next(Duration::ZERO, 1, |_| true)).count()
        };
        assert_eq!(count_starts(TransferKind::SubstituteRepair, 0), MAX_SUBSTITUTE_TRANSFERS);
        assert_eq!(count_starts(TransferKind::SecondCopy, 3), MAX_SUBSTITUTE_TRANSFERS);
        assert_eq!(count_starts(TransferKind::InventoryRepair, 1), MAX_PACED_REPAIRS);
        assert_eq!(count_starts(TransferKind::Repair, 2), MAX_BACKGROUND_TRANSFERS);
    }

    #[test]
    fn a_single_copy_overtakes_third_copies_that_wait_for_their_bytes() {
        let (mut transfers, tangles) = (Transfers::default(), [1, 2, 3].map(|byte| TangleId::from([byte; 32])));
        let (now, byte_count) = (Duration::from_secs(1000), 100 * THIRD_COPY_RATE.token_count);
        for tangle in &tangles[..2] {
            assert!(!transfers.request_slot(tangle, TransferKind::Copy(CopyReason::LongAbsence), byte_count));
        }
        let start_next =
            |transfers: &mut Transfers, now| transfers.start_next(now, 1, |_| true).map(|(tangle, _)| tangle);
        assert_eq!(start_next(&mut transfers, now), Some(tangles[0]));
        transfers.request_slot(&tangles[2], TransferKind::Copy(CopyReason::SingleCopy), byte_count);
        assert_eq!(start_next(&mut transfers, now), Some(tangles[2]));
        assert_eq!(start_next(&mut transfers, now + Duration::from_secs(80)), None);
        assert_eq!(start_next(&mut transfers, now + Duration::from_secs(101)), Some(tangles[1]));
    }
}
