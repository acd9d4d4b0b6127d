//! Finds the identities whose logs an earlier release has stored, once. They count as vouched for.

use std::task::Poll;

use tangle_core::{Graph, IdentityId, TangleId};
use tangle_store::Store;

use crate::limits::SCANNED_TANGLES_PER_STEP;
use crate::values::{read_value, write_value};

/// The value is the greatest tangle that is left to read, or `None`.
const SCAN_KEY: &[u8] = b"relay/policy/upgrade_scan";

pub(super) struct UpgradeScan {
    /// Ascending. The last is read first.
    tangles: Vec<TangleId>,
}

impl UpgradeScan {
    pub fn load(store: &mut Store) -> Self {
        let last_tangle: Option<TangleId> = read_value(store, SCAN_KEY).unwrap_or(Some([0xff; 32].into()));
        let mut tangles = last_tangle.map_or_else(Vec::new, |_| store.list_tangles());
        tangles.retain(|tangle| Some(*tangle) <= last_tangle);
        tangles.sort_unstable();
        let scan = Self { tangles };
        if last_tangle.is_some() {
            scan.save_position(store);
        }
        scan
    }

    pub fn is_running(&self) -> bool {
        !self.tangles.is_empty()
    }

    /// Follows the storing of the records for all results of [`Self::read_identities`].
    pub fn save_position(&self, store: &mut Store) {
        write_value(store, SCAN_KEY, &self.tangles.last());
    }

    /// Returns `None` while the next tangle loads. One that cannot be read counts as an identity log.
    pub fn read_identities(&mut self, store: &mut Store) -> Option<Vec<IdentityId>> {
        let (tangle_count, mut identities) = (self.tangles.len(), Vec::new());
        while tangle_count - self.tangles.len() < SCANNED_TANGLES_PER_STEP
            && let Some(&tangle) = self.tangles.last()
            && let Poll::Ready(is_feed) = store.try_read(|store| store.read_graph(&tangle, Graph::is_feed))
        {
            identities.extend((!is_feed.unwrap_or(false)).then_some(tangle));
            self.tangles.pop();
        }
        (self.tangles.len() < tangle_count).then_some(identities)
    }
}
