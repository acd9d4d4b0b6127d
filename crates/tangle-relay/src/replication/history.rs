//! Detecting a disk that was rolled back, such as by restoring a VM snapshot.
//!
//! A relay tells the others how many posts it has committed, and they remember that. When it links to them again, its
//! disk must account for what they remember. A count alone would not do, since a disk that was rolled back grows again,
//! so each count names the run of the process that reached it.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::PublicKey;
use tangle_store::{BarrierId, Store};

use super::Replication;
use crate::context::Context;
use crate::limits::{MAX_REMEMBERED_RUNS, PROGRESS_REPORTS_PER_TICK};
use crate::message::{DiskProgress, RelayMessage, RepairMessage};
use crate::placement::RelayId;
use crate::values::{read_value, write_value};

/// The value is `(earlier_runs, run)`, where `run` has the sequence number at its start.
const RUNS_KEY: &[u8] = b"relay/runs";
/// Followed by another relay's key. The value is its last reported [`DiskProgress`].
const PROGRESS_PREFIX: &[u8] = b"relay/progress/";

pub(super) struct DiskHistory {
    /// This run, with the sequence number at its start.
    run: DiskProgress,
    /// The earlier runs that this disk accounts for, oldest first, each with the sequence number at its end.
    earlier_runs: Vec<DiskProgress>,
    /// The other relays' reports that are newer than the stored ones.
    unsaved_reports: BTreeMap<PublicKey, DiskProgress>,
    /// The relays that have shown a rollback in this run. Each may do so once, which bounds the harm of a lie.
    witnesses: BTreeSet<RelayId>,
    /// Set until the record of a rollback is durable. A report would overwrite the others' proof of it.
    pub rollback_barrier: Option<BarrierId>,
    /// The relay whose turn for a report was last.
    report_index: usize,
}

impl DiskHistory {
    /// Records the start of the run `run_id`. The record is durable no later than the run's first post.
    pub fn start_run(store: &mut Store, run_id: u64) -> Self {
        let sequence = store.get_last_sequence();
        let stored: Option<(Vec<DiskProgress>, DiskProgress)> = read_value(store, RUNS_KEY);
        let (mut earlier_runs, last_run) = stored.map_or((Vec::new(), None), |(runs, run)| (runs, Some(run)));
        // A run without a post has reported nothing.
        earlier_runs.extend(last_run.filter(|run| run.sequence < sequence).map(|run| DiskProgress { sequence, ..run }));
        let mut history = Self {
            run: DiskProgress { run_id, sequence },
            earlier_runs,
            unsaved_reports: BTreeMap::new(),
            witnesses: BTreeSet::new(),
            rollback_barrier: None,
            report_index: 0,
        };
        history.save_runs(store);
        history
    }

    fn save_runs(&mut self, store: &mut Store) {
        self.earlier_runs.drain(..self.earlier_runs.len().saturating_sub(MAX_REMEMBERED_RUNS));
        write_value(store, RUNS_KEY, &(&self.earlier_runs, self.run));
    }

    fn get_progress(&self, store: &Store) -> DiskProgress {
        DiskProgress { sequence: store.get_last_sequence(), ..self.run }
    }

    /// Returns the last progress that the relay with `key` has reported to this one.
    pub fn get_report(&self, store: &Store, key: &PublicKey) -> Option<DiskProgress> {
        self.unsaved_reports.get(key).copied().or_else(|| read_value(store, &get_progress_key(key)))
    }

    pub fn record_report(&mut self, key: PublicKey, progress: DiskProgress) {
        self.unsaved_reports.insert(key, progress);
    }

    /// Writes the reports of the relays for which `is_due` holds. Writing each report would cost an `fsync`.
    pub fn save_reports(&mut self, store: &mut Store, is_due: impl Fn(&PublicKey) -> bool) {
        for (key, progress) in self.unsaved_reports.extract_if(.., |key, _| is_due(key)) {
            write_value(store, &get_progress_key(&key), &progress);
        }
    }

    /// Tells whether `remembered`, which `witness` has kept of this relay, shows a rollback that was not known yet.
    fn detect_rollback(&mut self, store: &mut Store, witness: RelayId, remembered: DiskProgress) -> bool {
        let is_covered = |run: &DiskProgress| run.run_id == remembered.run_id && run.sequence >= remembered.sequence;
        if is_covered(&self.get_progress(store))
            || self.earlier_runs.iter().any(is_covered)
            || !self.witnesses.insert(witness)
        {
            return false;
        }
        // Other relays may remember more of a lost run, which is no second rollback.
        let sequence = if remembered.run_id == self.run.run_id { remembered.sequence } else { u64::MAX };
        self.earlier_runs.push(DiskProgress { sequence, ..remembered });
        self.save_runs(store);
        true
    }
}

impl Replication {
    /// Compares the disk with what `relay` remembers of it. Every inventory request carries that.
    pub(super) fn check_disk(&mut self, context: &mut Context, relay: RelayId, remembered: Option<DiskProgress>) {
        self.peers[relay.to_index()].reported_sequence.get_or_insert(self.history.run.sequence);
        let store = context.engine.get_store_mut();
        if !remembered.is_some_and(|remembered| self.history.detect_rollback(store, relay, remembered)) {
            return;
        }
        let has_claimed = self.disk.has_kept_disk;
        self.disk.set_kept(store, None);
        self.history.rollback_barrier = Some(store.request_barrier());
        if has_claimed {
            let witness = context.mesh.get_key(relay);
            tracing::warn!(%witness, "the disk lacks posts that it had; it counts as replaced until it has caught up");
            context.counters.rollback_count += 1;
            self.forget_currentness(context);
        }
    }

    /// Runs once a tick. Reports new commits to the next relays whose memory has been checked, and saves the reports of lost relays.
    pub fn exchange_progress(&mut self, context: &mut Context) {
        let mesh = &*context.mesh;
        let is_lost = |key: &PublicKey| mesh.find_listed_relay(key).is_none_or(|relay| mesh.get_link(relay).is_none());
        self.history.save_reports(context.engine.get_store_mut(), is_lost);
        if self.history.rollback_barrier.is_some() {
            return;
        }
        let progress = self.history.get_progress(context.engine.get_store());
        for _ in 0..PROGRESS_REPORTS_PER_TICK.min(self.peers.len()) {
            self.history.report_index = (self.history.report_index + 1) % self.peers.len();
            let (relay, peer) = (RelayId(self.history.report_index as u16), &mut self.peers[self.history.report_index]);
            if peer.reported_sequence.is_some_and(|sequence| sequence < progress.sequence) {
                peer.reported_sequence = Some(progress.sequence);
                context.send_to_relay(relay, &RelayMessage::Repair(RepairMessage::Progress(progress)));
            }
        }
    }

    pub fn save_progress_reports(&mut self, store: &mut Store) {
        self.history.save_reports(store, |_| true);
    }
}

fn get_progress_key(key: &PublicKey) -> Vec<u8> {
    [PROGRESS_PREFIX, &key.0].concat()
}
