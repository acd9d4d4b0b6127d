//! The first key of the display order.

use serde::{Deserialize, Serialize};

use crate::Order;

const MAX_ORDER_TIME_COUNT: usize = 4;

/// A strictly descending list of one to four timestamps, ordered lexicographically.
///
/// Each entry after the first is stored plus one, so that 0 marks the end and a prefix sorts first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct OrderTimes([u64; MAX_ORDER_TIME_COUNT]);

impl OrderTimes {
    /// Returns the list of a post that claims `timestamp`, where `self` is the greatest list of its parents.
    pub fn derive_child(self, timestamp: u64) -> Self {
        let mut times = self.0;
        let replaced = match timestamp >= times[0] {
            true => Some((0, timestamp)),
            false => (1..times.len()).find(|&index| times[index] <= timestamp + 1).map(|index| (index, timestamp + 1)),
        };
        if let Some((index, time)) = replaced {
            times[index] = time;
            times[index + 1..].fill(0);
        }
        self.max(Self(times))
    }

    pub fn from_timestamp(timestamp: u64) -> Self {
        Self([timestamp, 0, 0, 0])
    }

    /// Returns a value that compares like the signed `order` of format 2.
    pub fn from_order(order: Order) -> Self {
        Self([order.era, order.time, 0, 0])
    }

    /// Inverts `from_order`.
    pub fn to_order(self) -> Order {
        Order { era: self.0[0], time: self.0[1] }
    }

    /// Returns words that compare like the list.
    pub fn to_words(self) -> [u64; MAX_ORDER_TIME_COUNT] {
        self.0
    }
}
