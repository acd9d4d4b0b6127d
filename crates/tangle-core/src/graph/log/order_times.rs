//! The first key of the display order.

use serde::{Deserialize, Serialize};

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

    /// Returns words that compare like the list.
    pub fn to_words(self) -> [u64; MAX_ORDER_TIME_COUNT] {
        self.0
    }
}
