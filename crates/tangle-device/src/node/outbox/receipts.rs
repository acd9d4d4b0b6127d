//! Applies verified receipts to the unsaved posts.

use std::collections::BTreeSet;

use tangle_core::{Coverage, PostId, PublicKey, Receipt, TangleId};
use tangle_sync::Time;

use super::Outbox;
use super::copies::SavedRange;
use super::record::retain_kept_receipts;
use crate::Result;
use crate::node::Context;

impl Outbox {
    /// Tells whether `receipt` names a recent or requested unsaved post, so that it is worth verifying.
    pub fn is_awaited(&self, receipt: &Receipt) -> bool {
        self.find_receipted_tangle(receipt).is_some()
    }

    /// Returns the tangle of the first unsaved post that `receipt` names.
    pub fn find_receipted_tangle(&self, receipt: &Receipt) -> Option<TangleId> {
        receipt.post_ids.iter().find_map(|id| Some(self.locations.get(id)?.0))
    }

    /// Forgets the receipts that relays outside the roster have signed for the unsaved posts of `tangle`, and of the tangles
    /// that `receipt` names. It must precede that receipt, which would otherwise save the posts with one copy.
    pub fn discard_removed_signers(
        &mut self,
        context: &mut Context,
        (tangle, receipt): (TangleId, &Receipt),
        is_in_roster: impl Fn(&PublicKey) -> bool,
    ) {
        let named_tangles = receipt.post_ids.iter().filter_map(|id| Some(self.locations.get(id)?.0));
        for tangle in BTreeSet::from_iter(named_tangles.chain([tangle])) {
            let Some(outbox) = self.tangles.get_mut(&tangle) else { continue };
            if outbox.posts.retain_receipts(&is_in_roster) {
                // A start applies the kept receipts to the posts within the bounds.
                self.tighten_bounds(context, tangle, context.get_store().get_committed_log(&tangle).len());
                retain_kept_receipts(context.get_store_mut(), &tangle, &is_in_roster);
            }
        }
    }

    /// Applies a verified receipt of a relay of the roster. Returns whether it confirmed anything new.
    pub(in crate::node) fn handle_receipt(
        &mut self,
        context: &mut Context,
        now: Time,
        receipt: &Receipt,
        coverage: Coverage,
        is_synced: impl Fn(&TangleId) -> bool,
    ) -> Result<bool> {
        let mut has_progressed = false;
        for id in &receipt.post_ids {
            let Some(&(tangle, index)) = self.locations.get(id) else { continue };
            if coverage == Coverage::Headers && may_upload_bytes(context, (&tangle, index), is_synced(&tangle))? {
                continue;
            }
            // A start could not apply a receipt for headers again.
            let is_kept = coverage != Coverage::Headers;
            if self.apply_receipt(context, tangle, id, receipt, coverage)? {
                has_progressed = true;
                let count = context.get_store().get_committed_log(&tangle).len();
                if !is_kept
                    || !self.receipts.keep_receipt(context.get_store_mut(), now, tangle, receipt)
                    || self.are_bounds_lagging(&tangle, count)
                {
                    self.tighten_bounds(context, tangle, count);
                }
            }
        }
        Ok(has_progressed)
    }

    /// Applies what `receipt` says of the post `id` in `tangle`. Returns whether that is new.
    pub(super) fn apply_receipt(
        &mut self,
        context: &mut Context,
        tangle: TangleId,
        id: &PostId,
        receipt: &Receipt,
        coverage: Coverage,
    ) -> Result<bool> {
        let Some(outbox) = self.tangles.get(&tangle) else { return Ok(false) };
        let index = match self.locations.get(id) {
            Some(location) => (location.0 == tangle).then_some(location.1),
            None if outbox.details.len() == outbox.posts.len() => None,
            None => context.get_store_mut().read_uncommitted_graph(&tangle, |graph| graph.get_index(id))?,
        };
        match index.filter(|index| outbox.posts.contains(*index)) {
            Some(index) => self.apply_receipt_at(context, (tangle, index), id, receipt, coverage),
            None => Ok(false),
        }
    }

    /// Like [`Self::apply_receipt`], for any post `id` at the log index `index` of a tangle with unsaved posts.
    pub(super) fn apply_receipt_at(
        &mut self,
        context: &mut Context,
        (tangle, index): (TangleId, u32),
        id: &PostId,
        receipt: &Receipt,
        coverage: Coverage,
    ) -> Result<bool> {
        let outbox = self.tangles.get_mut(&tangle).expect("every location has its outbox");
        let relay = receipt.relay_key;
        let (confirmed, first_timestamp) = context.get_store_mut().read_uncommitted_graph(&tangle, |graph| {
            let is_at_index = index < graph.len() && graph.get_id(index) == *id;
            let confirmed = match coverage {
                _ if !is_at_index => Vec::new(),
                Coverage::CausalPast => outbox.list_confirmed_ranges(graph, index, relay),
                Coverage::NamedPosts | Coverage::Headers => {
                    Vec::from_iter((outbox.posts.get(index) != Some(Some(relay))).then_some(index..index + 1))
                }
            };
            let first_timestamp = outbox.find_next_timestamp(graph, &confirmed, relay);
            (confirmed, first_timestamp)
        })?;
        outbox.names_every_post |= coverage != Coverage::CausalPast;
        outbox.first_timestamp = first_timestamp;
        for range in &confirmed {
            outbox.attempt_count = 0;
            let (saved_ids, unknown_ranges) = outbox.add_receipt(range.clone(), relay);
            for saved in saved_ids {
                self.locations.remove(&saved);
                context.get_store_mut().release_saved_post(&tangle, saved);
            }
            self.saved_ranges.extend(unknown_ranges.into_iter().map(|range| SavedRange {
                tangle,
                range,
                anchor: (index, *id),
            }));
        }
        if outbox.get_count() == 0 {
            self.tangles.remove(&tangle);
            self.changed_tangles.insert(tangle);
            self.locations.shrink_to(self.locations.len() * 4);
        } else if outbox.posts.get_range().start < index && !outbox.posts.contains(index) {
            self.due_tangles.insert(tangle);
        }
        Ok(!confirmed.is_empty())
    }
}

/// Tells whether the device has, or may yet get, the bytes that a receipt for entry `index` covers.
fn may_upload_bytes(context: &mut Context, (tangle, index): (&TangleId, u32), is_synced: bool) -> Result<bool> {
    Ok(!is_synced
        || context.engine.is_transferring_bodies(tangle)
        || context.get_store_mut().has_erasable_coverage(tangle, index)?)
}
