//! Repairs a tangle with a damaged record: truncates its log there, and inserts the intact later posts again.
//!
//! Those that descend from a lost post are then held, so ordinary sync fetches the lost posts and releases them.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use tangle_core::{TangleId, VerifiedPost};

use super::Store;
use crate::limits::MAX_SALVAGED_BYTES;
use crate::log::index::{Extent, IndexedTangle};
use crate::log::record::{RecordKind, TangleNumber};
use crate::operation::{Operation, estimate_post_bytes};
use crate::reader::TangleReader;
use crate::{StoreError, StoreEvent};

impl Store {
    /// Returns whether damage was found in `tangle` and awaits repair, so that its durable count may shrink.
    pub fn is_damaged(&self, tangle: &TangleId) -> bool {
        self.damaged_tangles.contains(tangle)
    }

    /// Schedules a repair, and returns the error for the call that found the damage.
    pub(super) fn report_damage(&mut self, tangle: &TangleId) -> StoreError {
        if self.damaged_tangles.insert(*tangle) {
            tracing::error!(%tangle, "a stored record is damaged; its posts will be fetched again");
            self.counters.damage_count += 1;
        }
        StoreError::Damaged { tangle: *tangle }
    }

    /// Repairs the tangles of which recovery lost a record that later records follow.
    pub(super) fn repair_gaps(&mut self) -> io::Result<()> {
        let tangles: Vec<_> =
            self.index.tangles.values().filter(|indexed| indexed.has_gap()).filter_map(|indexed| indexed.id).collect();
        for tangle in tangles {
            self.report_damage(&tangle);
            self.repair_tangle(&tangle)?;
        }
        Ok(())
    }

    /// Reads the entries that recovery found in damaged frames, so that no durable count covers a lost post.
    pub(super) fn repair_suspect_entries(&mut self, entries: Vec<(TangleNumber, Range<u32>)>) -> crate::Result<()> {
        for (number, range) in entries {
            let Some(tangle) = self.index.tangles.get(&number).and_then(|indexed| indexed.id) else { continue };
            match self.read_posts(&tangle, range, usize::MAX) {
                Err(StoreError::Damaged { .. }) => self.repair_tangle(&tangle)?,
                result => drop(result?),
            }
        }
        Ok(())
    }

    /// Repairs one damaged tangle whose earlier operations are all durable, if there is one.
    pub(super) fn repair_next_tangle(&mut self) {
        let is_ready = |tangle: &&TangleId| self.commits.is_durable(self.tangles[*tangle].last_commit);
        if !self.maintenance.is_running
            && let Some(&tangle) = self.damaged_tangles.iter().find(is_ready)
            && let Err(error) = self.repair_tangle(&tangle)
        {
            tracing::debug!(%tangle, %error, "cannot read a damaged tangle; the repair will be retried");
        }
    }

    fn repair_tangle(&mut self, tangle: &TangleId) -> io::Result<()> {
        let reader = self.get_reader(tangle).expect("only a durable tangle can be damaged");
        let restorable_count = reader.restore_graph()?.len();
        let mut held = reader.read_held()?;
        let (mut intact_extents, mut is_intact, mut salvaged_bytes) = (Vec::<Extent>::new(), true, 0);
        reader.scan_posts(self.get_loaded_graph(tangle), |extent, posts| {
            is_intact &= posts.len() == extent.count as usize && extent.get_end() <= restorable_count;
            if is_intact {
                intact_extents.push(*extent);
            } else if salvaged_bytes < MAX_SALVAGED_BYTES {
                salvaged_bytes += posts.iter().map(estimate_post_bytes).sum::<usize>();
                held.posts.extend(posts.into_iter().map(VerifiedPost::from_trusted_storage));
            }
        })?;
        let intact = IndexedTangle { extents: intact_extents, ..IndexedTangle::default() };
        let (count, graph) = (intact.get_count(), TangleReader { indexed: &intact, ..reader }.restore_graph()?);
        if graph.len() != count {
            return Err(io::Error::other("more records became unreadable during the repair"));
        }
        if let Some(loaded) = self.get_loaded_graph(tangle) {
            held.posts.extend(loaded.list_held_posts());
        }

        // The index changes ahead of the disk. Maintenance waits for the commit, which has the salvaged posts.
        let number = self.begin_write(tangle);
        self.maintenance.wait_for_commit(self.commits.request_commit());
        self.maintenance.is_snapshot_requested = true;
        Arc::make_mut(&mut self.index).truncate_tangle(number, count);
        self.commits.push_operation(Operation::Bare(RecordKind::Truncate { tangle: number, count }), 0);
        self.unload_graph(tangle);
        self.clear_rows(tangle);
        self.tangles.entry(*tangle).or_default().checkpoint = None;
        self.install_graph(tangle, graph, held);
        self.rewrite_held(tangle);

        self.damaged_tangles.remove(tangle);
        self.events.push_back(StoreEvent::Damaged { tangle: *tangle });
        self.advance_submissions(tangle);
        Ok(())
    }
}
