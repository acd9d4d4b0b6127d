//! Repairs the blobs that readers have found damaged: corrects a byte in place, or makes the body or part a missing one.

use tangle_core::{SliceId, TangleId};

use super::parts::{Audience, PostWithParts};
use super::state::{Demand, EntryState};
use crate::blob_faults::{BlobCorrection, LostBlob};
use crate::index::schema::Table;
use crate::job::Task;
use crate::store::maintenance::{MaintenanceTask, create_task};
use crate::{Result, Store, StoreEvent};

/// The lost blobs that one turn handles before other work gets one.
const MAX_STEP_BLOBS: usize = 64;

impl Store {
    /// Writes the corrections that readers have found.
    pub(in crate::store) fn start_blob_corrections(&mut self) -> Option<MaintenanceTask> {
        let corrections = std::mem::take(&mut self.blob_faults.lock().corrections);
        let disk = (!corrections.is_empty()).then(|| self.disk.clone())?;
        let write_byte = move |correction: BlobCorrection| correction.write_byte(&*disk).map(u64::from);
        let work = move || corrections.into_iter().map(write_byte).sum::<std::io::Result<u64>>();
        Some(create_task(work, |store, corrected_count| {
            store.discard_prefetched_reads();
            if let corrected_count @ 1.. = corrected_count? {
                tracing::error!(corrected_count, "stored bodies or parts had a damaged byte, which is corrected");
                store.counters.damage_count += corrected_count;
            }
            Ok(())
        }))
    }

    /// Has the lost bodies and parts fetched again, as far as that needs no waiting.
    pub(in crate::store) fn replace_lost_blobs(&mut self) {
        for file in std::mem::take(&mut self.blob_faults.lock().damaged_files) {
            // An erasure in place would miss the rest of a blob that has lost its row.
            self.index.add_stale_posts(file, 0);
        }
        for step in 0.. {
            let Some(lost @ LostBlob { index, slice, .. }) = self.blob_faults.lock().lost_blobs.first().copied() else {
                return;
            };
            if let Some(tangle) = self.find_tangle_id(lost.tangle) {
                if step >= MAX_STEP_BLOBS {
                    return self.ready_tasks.extend(self.ready_tasks.is_empty().then_some(Task::Resume(tangle)));
                }
                let replace = |store: &mut Self| match slice {
                    Some(id) => store.replace_lost_slice(&tangle, index, id),
                    None => store.replace_lost_body(&tangle, lost),
                };
                // After an error, the next read or scrub reports the blob again.
                if self.try_read(replace).is_pending() {
                    return;
                }
            }
            self.blob_faults.lock().lost_blobs.remove(&lost);
        }
    }

    /// A read deletes a damaged slice, and asks for what the entry lacks. The second one covers a withheld slice.
    fn replace_lost_slice(&mut self, tangle: &TangleId, index: u32, id: SliceId) -> Result<()> {
        self.read_slices(tangle, (index, vec![id]), usize::MAX, (Audience::Carrier(None), None))?;
        let Some(EntryState { id: post_id, root: Some(root), .. }) = self.read_state(tangle, index)? else {
            return Ok(());
        };
        let post = PostWithParts { index, id: post_id, root };
        let found = self.read_content(tangle, move |reader| reader.read_slices(&post, &[id], usize::MAX))?;
        self.replace_lost_slices(tangle, &post, found.damaged_ids, None);
        Ok(())
    }

    /// Deletes the damaged slices of `post`, so that they can be stored again, and with a `demand` asks for them.
    pub(super) fn replace_lost_slices(
        &mut self,
        tangle: &TangleId,
        post: &PostWithParts,
        damaged_ids: Vec<u32>,
        demand: Option<Demand>,
    ) {
        if !damaged_ids.is_empty() || demand.is_some() {
            self.copies.request_post_check(tangle, post.id);
        }
        if !damaged_ids.is_empty() {
            tracing::error!(%tangle, post = %post.id, "a stored part is damaged; it must be fetched again");
            self.counters.damage_count += 1;
            self.delete_blobs(tangle, Table::Parts(post.id), damaged_ids);
            self.report_retained_loss(tangle);
        }
        if let Some(demand) = demand {
            self.put_demands(tangle, [(post.index, demand)]);
            self.events.push_back(StoreEvent::BodiesNeeded { tangle: *tangle, indexes: vec![post.index] });
        }
    }

    /// Follows the loss of any bodies or slices of `tangle`.
    pub(in crate::store) fn report_retained_loss(&mut self, tangle: &TangleId) {
        if self.may_have_withheld_entries(tangle) {
            self.events.push_back(StoreEvent::RetainedBytesLost { tangle: *tangle });
        }
    }

    fn replace_lost_body(&mut self, tangle: &TangleId, LostBlob { tangle: number, index, .. }: LostBlob) -> Result<()> {
        let Some(state) = self.read_state(tangle, index)?.filter(|state| state.body.is_detached()) else {
            return Ok(());
        };
        let is_stored = self.read_content(tangle, move |reader| {
            Ok(!reader.erasures.indexes.contains(&index)
                && !reader.list_latest_blobs(Table::Bodies, index..=index)?.is_empty())
        })?;
        if is_stored {
            tracing::error!(%tangle, post = %state.id, "a stored body is damaged; it must be fetched again");
            self.counters.damage_count += 1;
            self.copies.request_post_check(tangle, state.id);
            self.index.remove_body(number, index, !state.is_withheld);
            self.maintenance.is_flush_requested = true;
            let event = StoreEvent::BodiesNeeded { tangle: *tangle, indexes: vec![index] };
            self.events.extend((!state.is_withheld).then_some(event));
            self.report_retained_loss(tangle);
        }
        Ok(())
    }
}
