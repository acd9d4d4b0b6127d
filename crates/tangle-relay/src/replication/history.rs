//! Detecting a disk that was rolled back, such as by restoring a VM snapshot.
//!
//! A relay tells the others how many posts it has committed, and they remember that. When it connects to them again,
//! its disk must account for what they remember. A count alone would not do, since a disk that was rolled back grows
//! again, so each count names the run of the process that reached it.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::PublicKey;
use tangle_store::{BarrierId, Store};

use super::message::{DiskProgress, RepairMessage};
use crate::context::Context;
use crate::limits::{MAX_REMEMBERED_RUNS, PROGRESS_REPORTS_PER_TICK, TICK_INTERVAL};
use crate::message::RelayMessage;
use crate::placement::RelayId;
use crate::values::{read_value, write_value};

/// The value is `(earlier_runs, run)`, where `run` has the sequence number at its start.
const RUNS_KEY: &[u8] = b"relay/runs";
/// The value is the newest run that this disk is known not to account for.
const LOST_RUN_KEY: &[u8] = b"relay/lost_run";
/// Followed by another relay's key. The value is its last reported [`DiskProgress`].
const PROGRESS_PREFIX: &[u8] = b"relay/progress/";

pub(super) struct DiskHistory {
    /// This run, with the sequence number at its start.
    run: DiskProgress,
    /// The earlier runs that this disk accounts for, oldest first, each with the sequence number at its end.
    earlier_runs: Vec<DiskProgress>,
    /// The run up to which a loss of posts is known already. A relay that was absent for long may remember one of
    /// those.
    lost_run_id: u64,
    /// The random amount by which this run's ID exceeds the earlier ones.
    run_step: u64,
    /// The relays that have said what they remember, each with the sequence number in the last report to it.
    reported_sequences: BTreeMap<RelayId, u64>,
    /// The other relays' reports that are newer than the stored ones.
    unsaved_reports: BTreeMap<PublicKey, DiskProgress>,
    /// The relays that have shown a rollback in this run. Each may do so once, which bounds the harm of a lie.
    witnesses: BTreeSet<RelayId>,
    /// Set until the record of a rollback is durable. A report would overwrite the others' proof of it.
    pub rollback_barrier: Option<BarrierId>,
    /// The relay whose turn for a report was last.
    last_recipient: RelayId,
}

impl DiskHistory {
    /// Records the start of a run. The record is durable no later than the run's first post.
    pub fn start_run(store: &mut Store, seed: u64) -> Self {
        let sequence = store.get_last_sequence();
        let stored: Option<(Vec<DiskProgress>, DiskProgress)> = read_value(store, RUNS_KEY);
        let (mut earlier_runs, last_run) = stored.map_or((Vec::new(), None), |(runs, run)| (runs, Some(run)));
        // A run without a post has reported nothing.
        earlier_runs.extend(last_run.filter(|run| run.sequence < sequence).map(|run| DiskProgress { sequence, ..run }));
        let run_step = 1 + (tangle_sync::mix_bits(seed) >> 32);
        let run_id = last_run.map_or(0, |run| run.run_id).wrapping_add(run_step);
        let mut history = Self {
            lost_run_id: read_value(store, LOST_RUN_KEY).unwrap_or(0),
            run_step,
            reported_sequences: BTreeMap::new(),
            run: DiskProgress { run_id, sequence },
            earlier_runs,
            unsaved_reports: BTreeMap::new(),
            witnesses: BTreeSet::new(),
            rollback_barrier: None,
            last_recipient: RelayId::LOCAL,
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
    pub fn detect_rollback(&mut self, store: &mut Store, witness: RelayId, remembered: Option<DiskProgress>) -> bool {
        self.reported_sequences.entry(witness).or_insert(self.run.sequence);
        let Some(remembered) = remembered.filter(|found| found.run_id > self.lost_run_id) else { return false };
        let is_covered = |run: &DiskProgress| run.run_id == remembered.run_id && run.sequence >= remembered.sequence;
        let progress = self.get_progress(store);
        if is_covered(&progress) || self.earlier_runs.iter().any(is_covered) || !self.witnesses.insert(witness) {
            return false;
        }
        // Other relays may remember more of the lost run, or an earlier one, which is no second rollback.
        self.lost_run_id = remembered.run_id;
        write_value(store, LOST_RUN_KEY, &self.lost_run_id);
        if self.run.run_id <= self.lost_run_id {
            self.earlier_runs.push(progress);
            self.run.run_id = self.lost_run_id.wrapping_add(self.run_step);
        }
        self.save_runs(store);
        true
    }

    pub fn remove_recipient(&mut self, relay: RelayId) {
        self.reported_sequences.remove(&relay);
    }

    /// Runs once a tick. Reports new commits to the next relays, and saves the reports of lost relays.
    pub fn exchange_progress(&mut self, context: &mut Context) {
        let mesh = &*context.mesh;
        let is_lost =
            |key: &PublicKey| mesh.find_listed_relay(key).is_none_or(|relay| mesh.get_connection(relay).is_none());
        self.save_reports(context.engine.get_store_mut(), is_lost);
        if self.rollback_barrier.is_some() {
            return;
        }
        let progress = self.get_progress(context.engine.get_store());
        let (sequences, next) = (&self.reported_sequences, RelayId(self.last_recipient.0 + 1));
        let recipients = sequences.range(next..).chain(sequences.range(..next)).take(PROGRESS_REPORTS_PER_TICK);
        // A tenth of the time in which all relays get a report.
        let max_delay = TICK_INTERVAL * (sequences.len() / PROGRESS_REPORTS_PER_TICK) as u32 / 10;
        for relay in recipients.map(|(relay, _)| *relay).collect::<Vec<_>>() {
            self.last_recipient = relay;
            if self.reported_sequences.insert(relay, progress.sequence) < Some(progress.sequence) {
                let message = RelayMessage::Repair(RepairMessage::Progress(progress));
                context.send_deferred_to_relay(relay, &message, max_delay);
            }
        }
    }
}

fn get_progress_key(key: &PublicKey) -> Vec<u8> {
    [PROGRESS_PREFIX, &key.0].concat()
}
