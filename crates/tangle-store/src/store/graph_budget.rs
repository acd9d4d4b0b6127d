//! The memory that the open graphs may take. It exceeds the owner's minimum only while that avoids evictions.
//!
//! A store that is being filled uses most graphs once, and any budget would be full of those.

use std::ops::RangeInclusive;

/// Each eviction lowers the budget by this fraction of its size. The budget thus grows while more graphs return.
const DECAY_DIVISOR: usize = 4;
/// A graph that returns counts as at least this large, since it has only begun to grow again.
const MIN_RETURNED_BYTES: usize = 16 << 10;

/// The KiB that had been evicted before a graph was, modulo 2^32.
#[derive(Clone, Copy)]
pub(super) struct EvictionMark(u32);

pub(super) struct GraphBudget {
    limits: RangeInclusive<usize>,
    extra_bytes: usize,
    evicted_kib: u32,
}

impl Default for GraphBudget {
    fn default() -> Self {
        Self { limits: usize::MAX..=usize::MAX, extra_bytes: 0, evicted_kib: 0 }
    }
}

impl GraphBudget {
    pub fn set_limits(&mut self, limits: RangeInclusive<usize>) {
        self.extra_bytes = self.extra_bytes.min(limits.end().saturating_sub(*limits.start()));
        self.limits = limits;
    }

    pub fn get_bytes(&self) -> usize {
        self.limits.start() + self.extra_bytes
    }

    /// Records that a graph of `byte_count` was written or closed for lack of memory.
    pub fn record_eviction(&mut self, byte_count: usize) -> EvictionMark {
        self.extra_bytes = self.extra_bytes.saturating_sub(byte_count / DECAY_DIVISOR);
        self.evicted_kib = self.evicted_kib.wrapping_add((byte_count >> 10) as u32);
        EvictionMark(self.evicted_kib)
    }

    /// Records that an evicted graph was opened or appended to, and raises the budget if the maximum would have kept it.
    pub fn record_return(&mut self, mark: EvictionMark, byte_count: usize) {
        let headroom_bytes = self.limits.end().saturating_sub(self.get_bytes());
        if (self.evicted_kib.wrapping_sub(mark.0) as usize) < headroom_bytes >> 10 {
            self.extra_bytes += byte_count.max(MIN_RETURNED_BYTES).min(headroom_bytes);
        }
    }
}
