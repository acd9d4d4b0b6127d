//! Repairs a tangle with a damaged record. A correctable record is overwritten in place. At any other one the log is
//! truncated, and the intact later posts are inserted again.
//!
//! Those that descend from a lost post are then held, so ordinary sync fetches the lost posts and releases them.

use std::collections::BTreeSet;
use std::io;

use tangle_core::{Graph, IdentityId, Post, TangleId, VerifiedPost};

use super::Store;
use super::lost_posts::{Fingerprint, LostPosts, get_id_prefix};
use super::maintenance::{MaintenanceTask, create_task};
use super::paged_entries::read_paged_fingerprints;
use crate::copies;
use crate::index::schema::{Extent, OWN_IDENTITY_KEY};
use crate::limits::MAX_REPAIR_BYTES;
use crate::log::correction::write_corrected_record;
use crate::log::record::TangleNumber;
use crate::operation::{Operation, estimate_post_bytes};
use crate::reader::{StoredHeld, TangleReader};
use crate::salvage::{RecordState, Salvaged};
use crate::{IncompletePost, StoreError, StoreEvent};

const MAX_BACKOFF_EXPONENT: u32 = 7;

/// What a scan found from the first record of a tangle on that it could not correct.
#[derive(Default)]
struct Suffix {
    first_index: u32,
    /// Whether the scan has corrected an earlier record.
    follows_correction: bool,
    extents: Vec<Extent>,
    posts: Vec<Post>,
    post_bytes: usize,
    incomplete_posts: Vec<IncompletePost>,
    fingerprints: Vec<(u32, Fingerprint)>,
    /// The entries of the records whose heads are damaged.
    headless_ranges: Vec<std::ops::Range<u32>>,
}

impl Suffix {
    /// Fails with `FileTooLarge` if the posts exceed `MAX_REPAIR_BYTES`.
    fn scan_tangle(reader: &TangleReader) -> io::Result<Self> {
        let mut suffix = Self::default();
        reader.scan_posts(|extent, entries, state| {
            if extent.first_index == suffix.first_index && suffix.keep_record(reader, extent, state) {
                suffix.first_index += extent.count;
                return Ok(());
            }
            suffix.extents.push(*extent);
            if entries.is_empty() {
                suffix.fingerprints.extend(reader.guess_fingerprints(extent)?);
                suffix.headless_ranges.push(extent.get_range());
            }
            entries.into_iter().for_each(|(index, entry)| suffix.add_entry(index, entry));
            if suffix.post_bytes > MAX_REPAIR_BYTES {
                let message =
                    format!("the posts after lost entry {} exceed {MAX_REPAIR_BYTES} bytes", suffix.first_index);
                return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
            }
            Ok(())
        })?;
        Ok(suffix)
    }

    /// Corrects the record on the disk if it needs that. Returns whether it is intact afterwards.
    fn keep_record(&mut self, reader: &TangleReader, extent: &Extent, state: RecordState) -> bool {
        let RecordState::Correctable(bytes) = state else { return state == RecordState::Intact };
        self.follows_correction = true;
        write_corrected_record(&*reader.tree.get_disk().disk, extent.location, &bytes)
            .inspect_err(
                |error| tracing::warn!(%error, "cannot correct a record in place; its posts are written again"),
            )
            .is_ok()
    }

    fn add_entry(&mut self, index: u32, entry: Salvaged) {
        let id = match &entry {
            Salvaged::Post(post) => post.id(),
            Salvaged::Incomplete(post) => post.id(),
            Salvaged::Id(id) => *id,
        };
        self.fingerprints.push((index, get_id_prefix(&id)));
        match entry {
            Salvaged::Post(post) => {
                self.post_bytes += estimate_post_bytes(&post);
                self.posts.push(post.detach());
            }
            Salvaged::Incomplete(post) => self.incomplete_posts.push(post),
            Salvaged::Id(_) => {}
        }
    }
}

/// Everything that the repair of one tangle reads from its records.
struct Scan {
    /// Its count is that of the intact prefix, which `graph` has.
    reader: TangleReader,
    last_commit: u64,
    is_truncated: bool,
    suffix: Suffix,
    lost_posts: LostPosts,
    held: StoredHeld,
    copied_posts: Vec<VerifiedPost>,
    graph: Graph,
}

#[derive(Default)]
pub(super) struct Repair {
    scan: Option<Box<Scan>>,
    failure_count: u32,
    /// The calls of `retry_failed_read` until the next scan. A failed read that works again ends the backoff.
    pub backoff_retry_count: u32,
    /// The tangles past `MAX_REPAIR_BYTES`. They stay damaged, with all of their records on the disk.
    oversized_tangles: BTreeSet<TangleNumber>,
}

impl Repair {
    pub fn has_scan(&self) -> bool {
        self.scan.is_some()
    }

    fn record_failure(&mut self, error: &io::Error) {
        if self.failure_count == 0 {
            tracing::warn!(%error, "cannot read a damaged tangle; the repair will be retried");
        }
        self.backoff_retry_count = 1 << (self.failure_count / 2).min(MAX_BACKOFF_EXPONENT);
        self.failure_count += 1;
    }
}

impl Store {
    /// Returns whether damage was found in `tangle` and awaits repair, so that its durable count may shrink.
    pub fn is_damaged(&self, tangle: &TangleId) -> bool {
        self.damaged_tangles.contains(tangle)
    }

    /// Returns a damaged tangle whose repair is pending, which excludes those that are too large to repair.
    pub fn find_pending_repair(&self) -> Option<TangleId> {
        let oversized_tangles = &self.maintenance.repair.oversized_tangles;
        self.damaged_tangles
            .iter()
            .copied()
            .find(|tangle| self.tangles[tangle].number.is_none_or(|number| !oversized_tangles.contains(&number)))
    }

    /// Names the person whose device this store belongs to. The setting is stored like a value.
    pub fn set_own_identity(&mut self, identity: &IdentityId) {
        self.own_identity = Some(*identity);
        self.put_value(OWN_IDENTITY_KEY, identity.0.to_vec());
    }

    /// Schedules a repair, and returns the error for the call that found the damage.
    pub(super) fn report_damage(&mut self, tangle: &TangleId) -> StoreError {
        if self.damaged_tangles.insert(*tangle) {
            tracing::error!(%tangle, "a stored record is damaged; its posts will be fetched again");
            self.counters.damage_count += 1;
        }
        StoreError::Damaged { tangle: *tangle }
    }

    pub(super) fn report_damaged_numbers(&mut self, numbers: Vec<TangleNumber>) {
        for number in numbers {
            // A tangle that was dropped meanwhile needs no repair.
            if let Some(tangle) = self.find_tangle_id(number) {
                self.report_damage(&tangle);
            }
        }
    }

    /// Repairs what recovery found, so that no durable count covers a post that is known to be lost.
    pub(super) fn repair_recovered_tangles(&mut self, suspect_extents: Vec<(TangleNumber, Extent)>) -> io::Result<()> {
        let with_gaps = self.index.tangles.iter().filter(|(_, indexed)| indexed.has_gap);
        let mut numbers: Vec<_> = with_gaps.map(|(number, _)| number).collect();
        if self.open_report.is_damaged {
            // The end of a log can be lost without a gap.
            numbers.extend(self.copies.list_tangles().iter().filter_map(|tangle| self.tangles.get(tangle)?.number));
        }
        for (number, extent) in suspect_extents {
            let Some(reader) = self.create_reader(number) else { continue };
            let indexes = extent.get_range().filter(|index| *index < reader.indexed.count);
            let check_entry = |_, entry: &crate::entry::Entry, payload: Option<_>| {
                (payload.is_some() || matches!(entry, crate::entry::Entry::Control(_))).then_some(true)
            };
            numbers.extend(reader.read_entries(indexes, usize::MAX, check_entry)?.is_none().then_some(number));
        }
        self.report_damaged_numbers(numbers);
        self.open_report.is_damaged |= !self.damaged_tangles.is_empty();
        for tangle in self.damaged_tangles.clone() {
            match self.prepare_scan(&tangle)() {
                Err(error) if error.kind() == io::ErrorKind::FileTooLarge => self.refuse_repair(&tangle, &error),
                scan => self.repair_tangle(scan?),
            }
        }
        Ok(())
    }

    /// Starts to read one damaged tangle whose earlier operations are all durable, if there is one.
    pub(super) fn start_repair_scan(&mut self) -> Option<MaintenanceTask> {
        let repair = &mut self.maintenance.repair;
        let is_ready = |tangle: &&TangleId| {
            let state = &self.tangles[*tangle];
            self.commits.is_durable(state.last_commit)
                && state.number.is_none_or(|number| !repair.oversized_tangles.contains(&number))
        };
        let mut ready_tangles = self.damaged_tangles.iter().filter(is_ready);
        if repair.scan.is_some() || repair.backoff_retry_count > 0 {
            return None;
        }
        // Tangles take turns, so that an unreadable one does not hold up the others.
        let tangle = *ready_tangles.nth((repair.failure_count as usize).checked_rem(ready_tangles.clone().count())?)?;
        // Compaction would merge records across the index at which the repair truncates.
        self.maintenance.reclamation.cancel_compaction(&mut self.index);
        Some(create_task(self.prepare_scan(&tangle), move |store, scan| {
            store.discard_prefetched_reads();
            match scan {
                Ok(scan) => store.maintenance.repair.scan = Some(Box::new(scan)),
                Err(error) if error.kind() == io::ErrorKind::FileTooLarge => store.refuse_repair(&tangle, &error),
                Err(error) => store.maintenance.repair.record_failure(&error),
            }
            Ok(())
        }))
    }

    fn refuse_repair(&mut self, tangle: &TangleId, error: &io::Error) {
        tracing::error!(%tangle, %error, "cannot repair a tangle; restore the store from a backup, or replace it");
        self.maintenance.repair.oversized_tangles.extend(self.tangles.get(tangle).and_then(|state| state.number));
    }

    /// Repairs the tangle that has been scanned, if there is one and nothing was written to it since.
    pub(super) fn repair_next_tangle(&mut self) {
        let Some(scan) = self.maintenance.repair.scan.take() else { return };
        if self.is_damaged(&scan.reader.id) && self.tangles[&scan.reader.id].last_commit == scan.last_commit {
            self.repair_tangle(*scan);
            self.maintenance.repair.failure_count = 0;
        }
    }

    fn prepare_scan(&self, tangle: &TangleId) -> impl FnOnce() -> io::Result<Scan> + use<> {
        let mut reader = self.get_reader(tangle).expect("only a durable tangle can be damaged");
        let (arrivals, last_commit) = (self.index.get_arrival_reader().into_owned(), self.tangles[tangle].last_commit);
        let (disk, copy_locations) = (self.disk.clone(), self.copies.list_post_records(tangle));
        let rows = self.options.tracks_arrivals.then(|| self.create_page_reader(tangle));
        move || {
            let copied_posts = copies::read_posts(&*disk, &copy_locations)?;
            let (mut suffix, held) = (Suffix::scan_tangle(&reader)?, reader.read_held()?);
            let is_truncated = suffix.first_index < reader.indexed.count || reader.indexed.has_gap;
            if let Some(rows) = rows.filter(|_| !suffix.headless_ranges.is_empty()) {
                suffix.fingerprints.extend(read_paged_fingerprints(reader.id, rows, &suffix.headless_ranges));
            }
            reader.indexed.count = suffix.first_index;
            let mut graph = Graph::new(reader.id);
            reader.replay_entries(&mut graph, suffix.first_index)?;
            if graph.len() != suffix.first_index {
                return Err(io::Error::other("more records became unreadable during the repair"));
            }
            let lost_posts = LostPosts::read_sequences(
                &arrivals,
                &reader,
                &suffix.fingerprints,
                is_truncated,
                std::mem::take(&mut suffix.incomplete_posts),
            )?;
            Ok(Scan { lost_posts, reader, last_commit, is_truncated, suffix, held, copied_posts, graph })
        }
    }

    fn repair_tangle(&mut self, scan: Scan) {
        let Scan { reader, is_truncated, suffix, lost_posts, mut held, copied_posts, graph, .. } = scan;
        let (tangle, has_damage) = (&reader.id, is_truncated || held.is_damaged || suffix.follows_correction);
        if let Some(loaded) = self.get_loaded(tangle) {
            held.posts.extend(loaded.graph.list_held_posts());
        }
        if is_truncated {
            self.lost_post_records().await_lost_posts(reader.number, lost_posts);
            self.truncate_tangle(&reader, &suffix.extents);
        }
        held.posts.extend(suffix.posts.into_iter().map(VerifiedPost::from_trusted_storage));
        held.posts.extend(copied_posts);
        self.copies.request_part_check(tangle);
        self.tangles.entry(*tangle).or_default().checkpoint = None;
        let pending_bytes = self.commits.get_pending_bytes();
        self.replace_graph(graph, held);
        self.rewrite_held(tangle);
        // A repair must not make the store busy for an owner that is starting.
        self.commits.reset_pending_bytes(pending_bytes);

        self.maintenance.awaited_commit = self.commits.request_commit();
        (self.maintenance.is_flush_requested, self.rows.is_flush_requested) = (true, true);
        self.damaged_tangles.remove(tangle);
        if has_damage {
            self.request_demand_scan();
            self.maintenance.backoff_commit_count = 0;
            self.events.push_back(StoreEvent::Damaged { tangle: *tangle });
        }
        self.advance_submissions(tangle);
    }

    /// Truncates the log to the count of `reader`. The index changes at once, ahead of the disk.
    fn truncate_tangle(&mut self, reader: &TangleReader, removed_extents: &[Extent]) {
        let (tangle, id, mut truncations) =
            (self.begin_write(&reader.id), reader.id, reader.indexed.truncations.clone());
        truncations.0.push(reader.indexed.count);
        self.tangles.entry(id).or_default().durable_count = None;
        self.forget_truncated_erasures(reader);
        self.index.describe_tangle(tangle, id, truncations.clone());
        removed_extents
            .iter()
            .for_each(|extent| self.index.add_stale_posts(extent.location.file, extent.location.length));
        self.commits.push_operation(Operation::Tangle { tangle, id, truncations }, 0);
    }
}
