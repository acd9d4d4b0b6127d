//! Applies committed grants and key revocations, also after a parked read, a store error or a crash.

use std::collections::BTreeMap;
use std::ops::Range;

use tangle_core::TangleId;
use tangle_store::Store;

use super::author_feeds::{InitialScan, index_authors};
use super::{Admission, HOME_SOURCE};
use crate::context::Context;

/// How many tangles a tick or a load checks for the revocations that an earlier release missed.
const SCANNED_TANGLES_PER_STEP: usize = 64;

#[derive(Default)]
pub(super) struct ControlPosts {
    /// The committed entries that wait for a load.
    parked_ranges: BTreeMap<TangleId, Range<u32>>,
    /// The committed entries that the next tick applies.
    failed_ranges: BTreeMap<TangleId, Range<u32>>,
    author_scan: InitialScan,
}

impl ControlPosts {
    pub fn load(store: &mut Store) -> Self {
        let failed_ranges = store.track_control_posts().into_iter().collect();
        Self { parked_ranges: BTreeMap::new(), failed_ranges, author_scan: InitialScan::load(store) }
    }

    /// Updates the quotas, the grace periods, the index of authors and the identity logs by the committed entries `range`.
    pub fn apply_entries(
        &mut self,
        context: &mut Context,
        admission: &mut Admission,
        tangle: TangleId,
        range: Range<u32>,
    ) {
        if let Some(earlier) = self.parked_ranges.get_mut(&tangle).or(self.failed_ranges.get_mut(&tangle)) {
            return *earlier = earlier.start.min(range.start)..range.end;
        }
        let (policy, store) = ((context.now, &context.options.limits), context.engine.get_store_mut());
        let result = Store::try_step(store, |store| {
            let result = admission.handle_commit(store, policy, &tangle, range.clone());
            let result = result.and(index_authors(store, &tangle, range.clone()));
            // Replication takes such a copy to the identity's homes, which the revoking device may never reach.
            result.and(store.copy_linked_revocations(tangle, range.clone(), HOME_SOURCE))
        });
        match result {
            None => _ = self.parked_ranges.insert(tangle, range),
            Some(Ok(())) => store.finish_processing(&tangle, range.end),
            Some(Err(error)) => {
                tracing::warn!(%tangle, %error, "cannot apply grants and key revocations");
                self.failed_ranges.insert(tangle, range);
            }
        }
    }

    pub fn handle_load(&mut self, context: &mut Context, admission: &mut Admission) {
        let ranges = std::mem::take(&mut self.parked_ranges);
        self.continue_work(context, admission, ranges);
    }

    pub fn handle_tick(&mut self, context: &mut Context, admission: &mut Admission) {
        let ranges = std::mem::take(&mut self.failed_ranges);
        self.continue_work(context, admission, ranges);
    }

    fn continue_work(
        &mut self,
        context: &mut Context,
        admission: &mut Admission,
        ranges: BTreeMap<TangleId, Range<u32>>,
    ) {
        ranges.into_iter().for_each(|(tangle, range)| self.apply_entries(context, admission, tangle, range));
        context.engine.get_store_mut().copy_missed_revocations(SCANNED_TANGLES_PER_STEP, HOME_SOURCE);
        self.author_scan.advance(context.engine.get_store_mut());
    }
}
