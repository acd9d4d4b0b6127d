//! The stored state of the outbox: for each tangle, a lower bound on its unsaved posts, and its latest receipts.
//!
//! A post and its receipts usually change nothing in the log (journal/device-cost.md). The bound stays behind while the
//! device runs, and after a crash the receipts show which of the posts above it are saved. A receipt that a power loss
//! took is requested again.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{Receipt, TangleId};
use tangle_sync::Time;

use super::values::Table;
use super::{DeviceNode, take_due_timer};
use crate::Error;
use crate::error::log_failure;

const OUTBOXES: Table<OutboxRecord> = Table::new("outbox/1/");
/// The latest receipts of distinct relays, unsynced. They also admit an upload to a relay that has lost the posts.
const RECEIPTS: Table<Vec<Receipt>> = Table::new("receipts/1/");
const KEPT_RECEIPT_COUNT: usize = 2;
/// A receipt for more posts is applied and not kept.
const MAX_KEPT_RECEIPT_IDS: usize = 64;
/// A power loss can take the receipts of this long a time.
const RECEIPT_SYNC_DELAY: Duration = Duration::from_secs(2);
/// The stored bound stays behind by at most this many log entries, which a start after a crash visits.
const MAX_BOUND_LAG: u32 = 1024;

/// Written in the same commit as the posts that it covers.
#[derive(Default, Serialize, Deserialize)]
struct OutboxRecord {
    /// No own post below this log index is unsaved. `None` if none is at all.
    first_unsaved_index: Option<u32>,
    /// Where earlier versions kept the receipts. They count until the tangle is in `RECEIPTS`.
    receipts: Vec<Receipt>,
}

impl DeviceNode {
    pub(super) fn load_outbox(&mut self) {
        for (tangle, record) in OUTBOXES.list(self.get_store()) {
            let Some(first_index) = record.first_unsaved_index else { continue };
            let tangle = TangleId::from_bytes(tangle);
            if log_failure("load the outbox", self.add_to_outbox(tangle, first_index..u32::MAX)).is_none() {
                self.outbox.unloaded_tangles.insert(tangle);
            }
            for receipt in &self.list_kept_receipts(&tangle) {
                log_failure("load the outbox", self.apply_receipt(receipt, Some(tangle)));
            }
        }
    }

    /// Makes every stored bound exact, so that the next start loads no graph for posts that are saved.
    pub(crate) fn store_outbox_bounds(&mut self) {
        for (tangle, record) in OUTBOXES.list(self.get_store()) {
            let tangle = TangleId::from_bytes(tangle);
            if record.first_unsaved_index.is_some() && !self.outbox.unloaded_tangles.contains(&tangle) {
                self.store_outbox_bound(tangle);
            }
        }
    }

    /// Stores the tangle's bound if the stored one excludes an unsaved post, or lags too far.
    pub(super) fn update_outbox_bound(&mut self, tangle: TangleId) {
        let stored_index = OUTBOXES.get(self.get_store(), &tangle.0).and_then(|record| record.first_unsaved_index);
        let first_index = self.outbox.get_first_index(&tangle);
        let index = first_index.unwrap_or_else(|| self.get_store().get_durable_count(&tangle));
        if stored_index.map_or(first_index.is_some(), |stored| stored > index || index - stored > MAX_BOUND_LAG) {
            self.store_outbox_bound(tangle);
        }
    }

    pub(super) fn store_outbox_bound(&mut self, tangle: TangleId) {
        let store = self.context.engine.get_store_mut();
        let record = OUTBOXES.get(store, &tangle.0).filter(|_| RECEIPTS.get_unsynced(store, &tangle.0).is_none());
        let record =
            OutboxRecord { first_unsaved_index: self.outbox.get_first_index(&tangle), ..record.unwrap_or_default() };
        OUTBOXES.put(store, &tangle.0, &record);
    }

    /// Stores the effect of `receipt`, which has just been applied to the outbox of `tangle`.
    pub(super) fn store_receipt(&mut self, tangle: TangleId, receipt: &Receipt) {
        if receipt.post_ids.len() > MAX_KEPT_RECEIPT_IDS {
            return self.store_outbox_bound(tangle);
        }
        let mut receipts = self.list_kept_receipts(&tangle);
        receipts.retain(|kept| kept.relay_key != receipt.relay_key);
        receipts.insert(0, receipt.clone());
        receipts.truncate(KEPT_RECEIPT_COUNT);
        log_failure("store a receipt", RECEIPTS.put_unsynced(self.get_store_mut(), &tangle.0, &receipts));
        self.outbox.has_unsynced_receipts = true;
        self.update_outbox_bound(tangle);
    }

    pub(super) fn sync_receipts(&mut self, now: Time) {
        if take_due_timer(&mut self.outbox.receipt_sync_time, now) {
            let result = self.get_store_mut().sync_unsynced_values().map_err(Error::from);
            self.outbox.has_unsynced_receipts = log_failure("sync the receipts", result).is_none();
        }
        if self.outbox.has_unsynced_receipts {
            self.outbox.receipt_sync_time.get_or_insert(now.monotonic + RECEIPT_SYNC_DELAY);
        }
    }

    /// Returns the kept receipts of a tangle, as evidence for a relay's admission.
    pub(super) fn list_kept_receipts(&self, tangle: &TangleId) -> Vec<Receipt> {
        let read_from_log = || Some(OUTBOXES.get(self.get_store(), &tangle.0)?.receipts);
        RECEIPTS.get_unsynced(self.get_store(), &tangle.0).or_else(read_from_log).unwrap_or_default()
    }
}
