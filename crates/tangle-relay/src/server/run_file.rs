//! The file beside the configuration, in which a relay records how far its store had come.
//!
//! It is on another volume, so it shows an empty or restored data directory that no other relay remembers.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex};

use data_encoding::HEXLOWER;
use tangle_core::PublicKey;
use tangle_fleet::{Adoption, Origin};
use tangle_net::NodeHandle;
use tangle_store::Store;

use crate::limits::{ROSTER_SYNC_TIMEOUT, TICK_INTERVAL};
use crate::replication::{
    get_origin, mark_disk_as_replaced, mark_run_as_unrecorded, require_roster_version, set_origin,
    set_recorded_adoption,
};
use crate::revoked_keys::set_filter_complete;
use crate::values::{read_value, write_value};
use crate::{RelayConfig, RelayNode};

/// The value is the run file's first line before and after the last start.
const RUN_FILE_KEY: &[u8] = b"relay/run_file";
const NEW_MACHINE_LINE: &str = "new machine";

/// The contents of a run file. The default stands for a missing one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunRecord {
    /// Unique for each start.
    id: String,
    /// A number of posts that the store has committed.
    sequence: u64,
    /// The version of the newest roster that the relay has had.
    roster_version: u64,
    /// The public key of the relay that had this roster.
    relay_key: Option<PublicKey>,
    /// The last view of the fleet log that the relay may have acted in.
    adoption: Option<Adoption>,
    /// Whether the file began on a new machine, and the relay had joined no log before its last start.
    is_new_machine: bool,
}

impl RunRecord {
    /// A file of an earlier release has only the ID.
    fn parse_text(text: &str) -> Self {
        let mut lines = text.lines();
        let id = lines.next().unwrap_or_default().to_owned();
        let mut parse_number = || lines.next().and_then(|line| line.parse().ok()).unwrap_or(0);
        let (sequence, roster_version) = (parse_number(), parse_number());
        let relay_key = lines.next().and_then(|line| line.parse().ok());
        let adoption = lines.next().and_then(|line| postcard::from_bytes(&HEXLOWER.decode(line.as_bytes()).ok()?).ok());
        let is_new_machine = lines.next() == Some(NEW_MACHINE_LINE);
        Self { id, sequence, roster_version, relay_key, adoption, is_new_machine }
    }

    fn encode_text(&self) -> String {
        let key = self.relay_key.map(|key| key.to_string()).unwrap_or_default();
        let adoption =
            HEXLOWER.encode(&self.adoption.and_then(|found| postcard::to_stdvec(&found).ok()).unwrap_or_default());
        let machine = if self.is_new_machine { NEW_MACHINE_LINE } else { "" };
        format!("{}\n{}\n{}\n{key}\n{adoption}\n{machine}\n", self.id, self.sequence, self.roster_version)
    }

    fn encode_id(&self) -> Vec<u8> {
        if self.id.is_empty() { Vec::new() } else { format!("{}\n", self.id).into_bytes() }
    }

    pub fn update_progress(&mut self, node: &RelayNode) {
        self.sequence = node.get_store().get_last_sequence();
        self.adoption = Some(node.get_fleet_log().get_adoption());
        self.roster_version = self.roster_version.max(node.get_roster().roster.version);
    }
}

/// Marks the disk as replaced if `store` is not the one that `last_run` describes, or lacks posts that it had then.
/// Returns the record of the run with the unique `id`, which the caller must store after the next commit.
/// `is_first_start` tells whether the configuration has its first-start token.
pub fn record_run(store: &mut Store, last_run: &RunRecord, id: String, is_first_start: bool) -> RunRecord {
    let origin = match (store.get_open_report().was_empty, last_run.id.is_empty()) {
        (false, _) => get_origin(store),
        (true, true) if is_first_start => Origin::FirstStart,
        (true, true) => Origin::NewMachine,
        _ if last_run.is_new_machine && !last_run.adoption.is_some_and(|found| found.has_log()) => Origin::NewMachine,
        _ => Origin::EarlierRun,
    };
    set_origin(store, origin);
    let (sequence, is_new_machine) = (store.get_last_sequence(), origin == Origin::NewMachine);
    let run = RunRecord { id, sequence, is_new_machine, ..last_run.clone() };
    let (known_ids, last_id) = (read_value::<[Vec<u8>; 2]>(store, RUN_FILE_KEY), last_run.encode_id());
    if known_ids.is_none() && last_id.is_empty() && store.get_open_report().was_empty {
        // No key of a new network is revoked. An added relay takes this back.
        set_filter_complete(store, true);
    }
    // A missing file shows nothing. A run on another store had another ID, so this store was merely absent meanwhile.
    let is_same_store = last_id.is_empty() || known_ids.is_some_and(|ids| ids.contains(&last_id));
    if !is_same_store || run.sequence < last_run.sequence {
        tracing::info!(
            "the last run used another or a newer store; this one counts as replaced until it has caught up"
        );
        mark_disk_as_replaced(store);
    }
    require_roster_version(store, last_run.roster_version);
    set_recorded_adoption(store, last_run.adoption);
    if last_id.is_empty() && !store.get_open_report().was_empty {
        mark_run_as_unrecorded(store);
    }
    write_value(store, RUN_FILE_KEY, &[last_id, run.encode_id()]);
    run
}

pub(super) struct RunFile {
    path: PathBuf,
    /// What the file holds. The lock also orders the writes.
    record: Mutex<RunRecord>,
    /// Whether an update has failed, so that `record` may not be durable.
    has_failed: AtomicBool,
}

impl RunFile {
    /// Calls [`record_run`] with the contents of the file `path`, and rewrites it.
    pub fn start_run(path: &Path, store: &mut Store, config: &RelayConfig) -> Arc<Self> {
        let relay_key = config.secret_key.public_key();
        let mut last_run = RunRecord::parse_text(&std::fs::read_to_string(path).unwrap_or_default());
        if last_run.relay_key.replace(relay_key).is_some_and(|key| key != relay_key) {
            // The file describes another relay, whose roster may be another network's.
            last_run.roster_version = 0;
        }
        let record = record_run(store, &last_run, format!("{:032x}", rand::random::<u128>()), config.is_first_start);
        // The node repeats a failed commit. If none succeeds, the next start errs on the safe side.
        let _ = store.run_until_idle();
        // A file that is mounted by itself, or whose directory is read-only or full, can only be overwritten.
        let result = tangle_store::write_secret_file(path, record.encode_text().as_bytes());
        if let Err(error) = result.or_else(|error| overwrite_record(path, &record).or(Err(error))?.sync_data()) {
            let path = path.display();
            tracing::warn!(%path, %error, "cannot record this run, so only other relays can notice a restored data directory");
            // The file may have missed earlier runs too.
            mark_run_as_unrecorded(store);
        }
        Arc::new(Self { path: path.to_owned(), record: Mutex::new(record), has_failed: AtomicBool::new(false) })
    }

    /// Applies `update` to the file. After a failure, the next call tries again.
    ///
    /// The lock and `write_guard` are dropped before the sync, so that a slow sync delays no later write.
    fn update_record(&self, update: impl FnOnce(&mut RunRecord), write_guard: Option<Sender<()>>) {
        let mut saved = self.record.lock().expect("no holder of the lock panics");
        let previous = saved.clone();
        update(&mut saved);
        if !self.has_failed.swap(false, Ordering::Relaxed) && previous == *saved {
            return;
        }
        let result = overwrite_record(&self.path, &saved);
        drop((saved, write_guard));
        if let Err(error) = result.and_then(|file| file.sync_data()) {
            self.has_failed.store(true, Ordering::Relaxed);
            tracing::debug!(path = %self.path.display(), %error, "cannot update the run file");
        }
    }

    /// Returns once `roster_version` is durable, or after [`ROSTER_SYNC_TIMEOUT`].
    pub fn save_roster_version(self: &Arc<Self>, roster_version: u64) {
        let (run_file, (sender, receiver)) = (self.clone(), std::sync::mpsc::channel::<()>());
        std::thread::spawn(move || {
            run_file.update_record(|record| record.roster_version = record.roster_version.max(roster_version), None);
            drop(sender);
        });
        let _ = receiver.recv_timeout(ROSTER_SYNC_TIMEOUT);
    }

    /// Returns once `adoption` is written, or after [`TICK_INTERVAL`]. The sync follows in the background.
    pub fn save_adoption(self: &Arc<Self>, adoption: Adoption) {
        let (run_file, (sender, receiver)) = (self.clone(), std::sync::mpsc::channel());
        std::thread::spawn(move || run_file.update_record(|record| record.adoption = Some(adoption), Some(sender)));
        let _ = receiver.recv_timeout(TICK_INTERVAL);
    }

    pub fn save_progress(&self, node: &RelayNode) {
        self.update_record(|record| record.update_progress(node), None);
    }

    /// Starts a thread that saves the progress of `node` once a tick, until the node stops.
    pub fn track_progress(self: Arc<Self>, node: NodeHandle<RelayNode>) {
        std::thread::spawn(move || {
            while let Ok(sequence) = node.call(|node, _, _| node.get_store().get_last_sequence()) {
                self.update_record(|record| record.sequence = record.sequence.max(sequence), None);
                std::thread::sleep(TICK_INTERVAL);
            }
        });
    }
}

/// Writes in place, since temporary files would break copies of the directory. The text fits one sector.
/// What remains of a longer one follows the last line, and is not parsed.
fn overwrite_record(path: &Path, record: &RunRecord) -> std::io::Result<std::fs::File> {
    let mut file = std::fs::OpenOptions::new().write(true).open(path)?;
    file.write_all(record.encode_text().as_bytes())?;
    Ok(file)
}
