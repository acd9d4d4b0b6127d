//! The stored state of the outbox: for each tangle with own posts, where unsaved ones may be, and its latest receipts.
//!
//! A post and its receipts usually change nothing in the log (journal/device-cost.md). The bounds lag while the device
//! runs, and after a crash the receipts show which of the posts within them are saved. A receipt that a power loss took
//! is requested again.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{Graph, PostId, PublicKey, Receipt, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

use crate::node::take_due_timer;
use crate::node::values::Table;

/// `None` if every own post of the tangle is saved. Written in the same commit as the posts that it covers.
pub(super) const BOUNDS: Table<Option<Bounds>> = Table::new("outbox/2/");
/// The first log index that may be unsaved, and the receipts of release 0.1.0.
const VERSION_1_BOUNDS: Table<(Option<u32>, Vec<Receipt>)> = Table::new("outbox/1/");
/// The latest receipts of distinct relays, unsynced. They also admit an upload to a relay that has lost the posts.
const RECEIPTS: Table<Vec<Receipt>> = Table::new("receipts/1/");
const KEPT_RECEIPT_COUNT: usize = 2;
/// A receipt for more posts is applied and not kept.
const MAX_KEPT_RECEIPT_IDS: usize = 64;
/// A power loss can take the receipts of this long a time.
const RECEIPT_SYNC_DELAY: Duration = Duration::from_secs(2);

/// Every unsaved post is held, in `range`, or at `tail_index` or later.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Bounds {
    pub range: Range<u32>,
    pub tail_index: u32,
    /// The entry before `tail_index`. If the log has another one there, a repair has renumbered it.
    pub anchor: Option<PostId>,
}

impl Bounds {
    /// Returns the entries of `graph` that may be unsaved.
    pub fn list_ranges(&self, graph: &Graph) -> [Range<u32>; 2] {
        let is_intact = self.tail_index <= graph.len()
            && self.anchor.is_none_or(|anchor| graph.get_id(self.tail_index - 1) == anchor);
        if is_intact { [self.range.clone(), self.tail_index..graph.len()] } else { [0..0, 0..graph.len()] }
    }
}

/// Lists the tangles in which this device has posts.
pub(super) fn load_bounds(store: &mut Store) -> Vec<(TangleId, Option<Bounds>)> {
    for (tangle, (first_index, receipts)) in VERSION_1_BOUNDS.list(store) {
        let needs_receipts = !receipts.is_empty() && RECEIPTS.get_unsynced(store, &tangle).is_none();
        if needs_receipts {
            RECEIPTS.put_unsynced(store, &tangle, &receipts);
        }
        BOUNDS.put(store, &tangle, &first_index.map(|tail_index| Bounds { tail_index, ..Bounds::default() }));
        VERSION_1_BOUNDS.delete(store, &tangle);
    }
    BOUNDS.list(store).into_iter().map(|(tangle, bounds)| (TangleId::from_bytes(tangle), bounds)).collect()
}

/// Returns the kept receipts of a tangle, as evidence for a relay's admission.
pub(in crate::node) fn list_kept_receipts(store: &Store, tangle: &TangleId) -> Vec<Receipt> {
    RECEIPTS.get_unsynced(store, &tangle.0).unwrap_or_default()
}

/// Deletes the kept receipts of `tangle` for whose relays `is_retained` is false.
pub(super) fn retain_kept_receipts(store: &mut Store, tangle: &TangleId, is_retained: impl Fn(&PublicKey) -> bool) {
    let mut receipts = list_kept_receipts(store, tangle);
    receipts.retain(|receipt| is_retained(&receipt.relay_key));
    RECEIPTS.put_unsynced(store, &tangle.0, &receipts);
}

/// Writes receipts at once, and syncs them after a delay.
#[derive(Default)]
pub(super) struct ReceiptWriter {
    pub sync_time: Option<Duration>,
}

impl ReceiptWriter {
    /// Returns whether `receipt` was kept.
    pub fn keep_receipt(&mut self, store: &mut Store, now: Time, tangle: TangleId, receipt: &Receipt) -> bool {
        if receipt.post_ids.len() > MAX_KEPT_RECEIPT_IDS {
            return false;
        }
        let mut receipts = list_kept_receipts(store, &tangle);
        receipts.retain(|kept| kept.relay_key != receipt.relay_key);
        receipts.insert(0, receipt.clone());
        receipts.truncate(KEPT_RECEIPT_COUNT);
        self.sync_time.get_or_insert(now.monotonic + RECEIPT_SYNC_DELAY);
        RECEIPTS.put_unsynced(store, &tangle.0, &receipts);
        true
    }

    pub fn sync_if_due(&mut self, store: &mut Store, now: Time) {
        if take_due_timer(&mut self.sync_time, now) {
            store.sync_unsynced_values();
        }
    }
}
