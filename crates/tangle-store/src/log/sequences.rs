//! The arrival sequence numbers of the entries of one record.

use smallvec::SmallVec;
use tangle_core::append_serialized;

use crate::serialization::take_value;

/// The sequence number of entries whose arrival is not tracked.
pub(crate) const UNTRACKED: u64 = 0;

/// Runs of consecutive numbers in entry order: the first number of each, and its length.
#[derive(Default)]
pub(crate) struct SequenceRuns(SmallVec<[(u64, u32); 1]>);

impl SequenceRuns {
    pub fn push_run(&mut self, first_sequence: u64, count: u32) {
        let get_next = |first: u64, length: u32| if first == UNTRACKED { UNTRACKED } else { first + u64::from(length) };
        match self.0.last_mut() {
            Some((first, length)) if get_next(*first, *length) == first_sequence => *length += count,
            _ => self.0.push((first_sequence, count)),
        }
    }

    pub fn list_runs(&self) -> &[(u64, u32)] {
        &self.0
    }

    pub fn encode(&self) -> Vec<u8> {
        let (mut output, mut previous) = (Vec::new(), 0);
        for &(first, count) in &self.0 {
            append_serialized(
                &(first.wrapping_sub(std::mem::replace(&mut previous, first)) as i64, count),
                &mut output,
            );
        }
        output
    }

    /// Decodes the runs of `entry_count` entries, and advances `metadata` past them.
    pub fn take_from(metadata: &mut &[u8], mut entry_count: u32) -> Option<Self> {
        let (mut runs, mut first) = (Self::default(), 0u64);
        while entry_count > 0 {
            let (delta, count): (i64, u32) = take_value(metadata)?;
            (first, entry_count) = (first.checked_add_signed(delta)?, entry_count.checked_sub(count)?);
            runs.0.push((first, count));
        }
        Some(runs)
    }
}
