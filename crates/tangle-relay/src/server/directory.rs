//! Detecting a data directory that is a copy.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use tangle_store::Store;

use crate::replication::mark_disk_as_replaced;
use crate::values::{read_value, write_value};

/// An empty file that is never changed after its creation.
const MARKER_FILE: &str = "marker";
/// The value is the change time of [`MARKER_FILE`].
const MARKER_KEY: &[u8] = b"relay/marker_time";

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

/// Starts a thread that tells `node` the free space of `directory`, until the node stops. A hung disk blocks only that thread.
pub(super) fn track_free_space(directory: std::path::PathBuf, node: tangle_net::NodeHandle<crate::RelayNode>) {
    std::thread::spawn(move || {
        let get_free_bytes =
            || rustix::fs::statvfs(&directory).ok().map(|found| found.f_bavail.saturating_mul(found.f_frsize));
        for free_bytes in std::iter::repeat_with(get_free_bytes) {
            if node.submit(move |node, _, _| node.set_free_bytes(free_bytes)).is_err() {
                break;
            }
            std::thread::sleep(crate::limits::FREE_SPACE_INTERVAL);
        }
    });
}
