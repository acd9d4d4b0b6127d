//! Detecting a data directory that may be older than the one that the relay last used.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use tangle_store::Store;

use crate::replication::mark_disk_as_replaced;
use crate::revoked_keys::set_filter_complete;
use crate::values::{read_value, write_value};

/// An empty file that is never changed after its creation.
const MARKER_FILE: &str = "marker";
/// The value is the change time of [`MARKER_FILE`].
const MARKER_KEY: &[u8] = b"relay/marker_time";

/// The value is the contents of the run file before and after the last start.
const RUN_FILE_KEY: &[u8] = b"relay/run_file";

/// Marks the disk as replaced if the relay has run on another store since it last ran on `store`, as on an empty mount
/// point, or before a snapshot was restored. No other relay need remember that, so each start records a unique `id`
/// both in the store and on another volume, which held `last_id` until then.
pub fn record_run(store: &mut Store, last_id: &[u8], id: &[u8]) {
    let known_ids: Option<[Vec<u8>; 2]> = read_value(store, RUN_FILE_KEY);
    if known_ids.is_none() && last_id.is_empty() && store.get_open_report().was_empty {
        // No key of a new network is revoked. An added relay takes this back.
        set_filter_complete(store, true);
    }
    if !known_ids.map_or(last_id.is_empty(), |ids| !last_id.is_empty() && ids.iter().any(|known| known == last_id)) {
        tracing::info!("the last run used another store; this one counts as replaced until it has caught up");
        mark_disk_as_replaced(store);
    }
    write_value(store, RUN_FILE_KEY, &[last_id, id]);
}

/// Calls [`record_run`] with the IDs in the file `run_path`.
pub(super) fn detect_foreign_run(run_path: &Path, store: &mut Store) {
    let (id, path) = (format!("{:032x}\n", rand::random::<u128>()).into_bytes(), run_path.display());
    record_run(store, &std::fs::read(run_path).unwrap_or_default(), &id);
    // The node repeats a failed commit. If none succeeds, the next start errs on the safe side.
    let _ = store.run_until_idle();
    if let Err(error) = tangle_store::write_secret_file(run_path, &id) {
        tracing::warn!(%path, %error, "cannot record this run, so the store counts as replaced after each start");
        mark_disk_as_replaced(store);
    }
}

/// Marks the disk as replaced if `directory`, which holds `store`, is not where the store was last opened.
pub(super) fn detect_copy(directory: &Path, store: &mut Store) -> io::Result<()> {
    let path = directory.join(MARKER_FILE);
    match OpenOptions::new().write(true).create_new(true).open(&path) {
        Ok(file) => file.sync_all().and_then(|()| File::open(directory)?.sync_all())?,
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        Err(error) => return Err(error),
    }
    // Unlike the modification time, no copying tool can preserve the change time.
    let time = path.metadata().map(|metadata| (metadata.ctime(), metadata.ctime_nsec()))?;
    let stored_time = read_value(store, MARKER_KEY);
    if stored_time != Some(time) {
        if stored_time.is_some() {
            tracing::info!("the data directory is a copy; it counts as replaced until the relay has caught up");
            mark_disk_as_replaced(store);
        }
        write_value(store, MARKER_KEY, &time);
    }
    Ok(())
}
