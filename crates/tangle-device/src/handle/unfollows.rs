//! Unfollowing on a full disk, which is how a user stops a feed from filling it again.
//!
//! The store cannot commit then. An empty file needs no data block, so its name records the change until the store can.

use std::path::{Path, PathBuf};

use tangle_core::TangleId;

use super::Device;
use super::driver::run_blocking;
use super::platform::{create_empty_file, list_paths, remove_file_durably};
use crate::error::DiskError;
use crate::{Error, Result};

const MARKER_PREFIX: &str = "unfollow-";

impl Device {
    /// Stops following `feed` on all of the person's devices, and keeps the role. It works on a full disk too.
    pub async fn unfollow_feed(&self, feed: TangleId) -> Result<()> {
        if let Err(error) = self.call(move |node, now| node.dismiss_resumptions(now, feed)).await {
            tracing::warn!(%error, %feed, "cannot dismiss the earlier requests for the conversation");
        }
        match self.continue_and_commit(move |node, now| node.unfollow_feed(now, feed)).await {
            Err(error @ Error::Disk(DiskError::CommitPending { .. })) => {
                let directory = self.get_data_directory().to_owned();
                run_blocking(move || create_empty_file(&get_marker_path(&directory, feed)).map_err(|_| error)).await?;
                self.remove_marker_after_commit(feed);
                Ok(())
            }
            result => result,
        }
    }

    /// Repeats the changes that an earlier run could not commit.
    pub(super) async fn apply_unfollow_markers(&self) -> Result<()> {
        let directory = self.get_data_directory().to_owned();
        let list =
            move || list_markers(&directory).map_err(|error| DiskError::from_io("read", &directory, &error).into());
        for feed in run_blocking(list).await? {
            self.call(
                move |node, now| if node.is_feed_followed(&feed) { node.unfollow_feed(now, feed) } else { Ok(()) },
            )
            .await?;
            self.remove_marker_after_commit(feed);
        }
        Ok(())
    }

    fn remove_marker_after_commit(&self, feed: TangleId) {
        let (directory, mut barrier) = (self.get_data_directory().to_owned(), None);
        self.observe_changes(move |node| {
            let barrier = *barrier.get_or_insert_with(|| node.request_barrier());
            // A later follow returns only after this, so the marker cannot undo it.
            node.is_barrier_reached(barrier) && remove_file_durably(&get_marker_path(&directory, feed)).is_ok()
        });
    }
}

fn get_marker_path(directory: &Path, feed: TangleId) -> PathBuf {
    directory.join(format!("{MARKER_PREFIX}{feed}"))
}

fn list_markers(directory: &Path) -> std::io::Result<Vec<TangleId>> {
    let parse_feed = |path: &PathBuf| path.file_name()?.to_str()?.strip_prefix(MARKER_PREFIX)?.parse().ok();
    Ok(list_paths(directory)?.iter().filter_map(parse_feed).collect())
}
