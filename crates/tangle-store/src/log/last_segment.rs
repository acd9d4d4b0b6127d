//! The empty file whose name has the number of the last segment, which shows that segment's loss without the index.

use std::io;

use crate::disk::{Disk, FileName};

/// Returns the highest number among the `LastSegment` files of `files`.
pub(crate) fn find_recorded_segment(files: &[FileName]) -> Option<u32> {
    files.iter().filter_map(|name| if let FileName::LastSegment(number) = name { Some(*number) } else { None }).max()
}

/// Records that `segment`, whose name must be durable, is the last one. The next `sync_directory` makes that durable.
/// A failure leaves a lower number or none, which reports no false loss, so it fails no commit.
pub(crate) fn record_last_segment(disk: &dyn Disk, segment: u32) {
    let update_file = || -> io::Result<()> {
        match find_recorded_segment(&disk.list_files()?) {
            None => disk.create_file(FileName::LastSegment(segment)),
            Some(recorded) if recorded < segment => {
                disk.rename_file(FileName::LastSegment(recorded), FileName::LastSegment(segment))
            }
            Some(_) => Ok(()),
        }
    };
    if let Err(error) = update_file() {
        tracing::debug!(segment, %error, "cannot record the number of the last segment");
    }
}
