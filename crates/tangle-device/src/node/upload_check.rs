//! Tells a waiting command when the relays have all that the device had, although later posts keep the outbox from emptying.
//!
//! It runs in rounds, which advance only when a caller asks for them. Unlike a round of the gateway's progress, one leaves out no
//! refused tangle, so its end confirms its whole target.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::TangleId;

use super::DeviceNode;

#[derive(Default)]
pub(super) struct UploadCheck {
    round: u64,
    /// The unfinished tangles of the round, if one is under way.
    targets: Option<BTreeMap<TangleId, Target>>,
}

struct Target {
    /// The log's length at the start of the round.
    end_index: u32,
    /// An own post from `end_index` on. Its receipts also cover other people's posts below `end_index`.
    later_index: Option<u32>,
}

impl Target {
    /// `first_unsaved_index` is `None` if no own post is unsaved.
    fn is_reached(&mut self, first_unsaved_index: Option<u32>, is_delivered: bool) -> bool {
        let index = first_unsaved_index.unwrap_or(u32::MAX);
        self.later_index = self.later_index.or(first_unsaved_index.filter(|index| *index >= self.end_index));
        index >= self.end_index && (is_delivered || self.later_index.is_some_and(|later_index| later_index < index))
    }
}

impl DeviceNode {
    /// Returns the number of the round that is under way, or of the next one. A round ends once the own posts from before
    /// its start are saved and the other posts are uploaded, and no audit, rename or revocation is pending.
    pub fn poll_upload_round(&mut self) -> u64 {
        let undelivered = BTreeSet::from_iter(self.subscriptions.iterate_undelivered_tangles(&self.context.engine));
        let has_other_work = self.is_auditing() || self.is_renaming() || self.is_delivering_revocations();
        let (check, outbox) = (&mut self.upload_check, &self.outbox);
        if let Some(targets) = &mut check.targets {
            targets.retain(|tangle, target| {
                !target.is_reached(outbox.find_first_unsaved_index(tangle), !undelivered.contains(tangle))
            });
        }
        check.round += u64::from(check.targets.take_if(|targets| targets.is_empty() && !has_other_work).is_some());
        if check.targets.is_none() {
            let create_target = |tangle: &TangleId| {
                let end_index = self.context.get_store().get_uncommitted_count(tangle).max(1);
                (*tangle, Target { end_index, later_index: None })
            };
            let targets = BTreeMap::from_iter(outbox.list_tangles().chain(&undelivered).map(create_target));
            check.targets = (!targets.is_empty()).then_some(targets);
        }
        check.round
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_target_needs_the_earlier_posts_saved_and_a_delivered_channel_or_a_later_saved_post() {
        // Each sample has the first unsaved index and whether the channel is delivered. Only the last one reaches the target.
        let runs: [&[(Option<u32>, bool)]; 4] = [
            &[(Some(9), true), (None, false), (None, true)],
            &[(Some(9), false), (Some(10), true)],
            &[(Some(12), false), (Some(12), false), (Some(13), false)],
            &[(Some(10), false), (Some(0), true), (None, false)],
        ];
        for samples in runs {
            let mut target = Target { end_index: 10, later_index: None };
            let position = samples.iter().position(|&(index, is_delivered)| target.is_reached(index, is_delivered));
            assert_eq!(position, Some(samples.len() - 1), "{samples:?}");
        }
    }
}
