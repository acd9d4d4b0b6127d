//! Fills a store as live arrival does: one commit for each post, interleaved across feeds.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use anyhow::Result;
use rayon::prelude::*;
use tangle_core::{TangleId, VerifiedPost};
use tangle_store::{FileDisk, Source, Store, StoreOptions};

use crate::history::{CommunityFeed, DAY_MS, Draft};

/// The history that is generated at a time.
const SLICE_MS: u64 = DAY_MS / 8;

/// Each entry is one commit.
pub type Arrivals = Arc<[(TangleId, Vec<VerifiedPost>)]>;

/// Writes on a thread of its own.
pub struct StoreWriter {
    sender: mpsc::SyncSender<Arrivals>,
    thread: JoinHandle<Result<()>>,
}

pub fn open_store(directory: &Path, options: StoreOptions) -> Result<Store> {
    Ok(Store::open(Arc::new(FileDisk::open(directory)?), options)?)
}

/// Replaces the files of `destination` by those of `source`.
fn copy_files(source: &Path, destination: &Path) -> Result<()> {
    std::fs::read_dir(destination)?.try_for_each(|entry| std::fs::remove_file(entry?.path()))?;
    for entry in std::fs::read_dir(source)? {
        let entry = entry?;
        std::fs::copy(entry.path(), destination.join(entry.file_name()))?;
    }
    Ok(())
}

impl StoreWriter {
    /// Extends the store in `directory`. It works on a copy in memory, where millions of syncs take no time.
    pub fn start(directory: &Path, options: StoreOptions) -> Self {
        let ((sender, receiver), directory) = (mpsc::sync_channel::<Arrivals>(1), directory.to_owned());
        let thread = std::thread::spawn(move || {
            let copy = tempfile::tempdir_in("/dev/shm")?;
            tangle_store::create_private_directory(&directory)?;
            copy_files(&directory, copy.path())?;
            // Larger caches spare the writer most reads.
            let options = StoreOptions { max_graph_memory_bytes: 8 << 30, index_cache_bytes: 1 << 30, ..options };
            let mut store = open_store(copy.path(), options)?;
            for arrivals in receiver {
                for (tangle, posts) in arrivals.iter() {
                    store.insert_verified(*tangle, posts.clone(), Source(0))?;
                    store.run_until_idle()?;
                }
            }
            store.close()?;
            copy_files(copy.path(), &directory)
        });
        Self { sender, thread }
    }

    pub fn write_arrivals(&self, arrivals: &Arrivals) {
        // If the thread has failed, `finish` returns its error.
        let _ = self.sender.send(arrivals.clone());
    }

    pub fn finish(self) -> Result<()> {
        drop(self.sender);
        self.thread.join().expect("the writer does not panic")
    }
}

/// Generates the posts that `feeds` get in the next `day_count` days, and passes them to `writers` in order of time.
/// Each feed comes with its age at the start, in days.
pub fn write_history(
    feeds: &mut [(&mut CommunityFeed, f64)],
    day_count: f64,
    sign_draft: fn(&Draft) -> VerifiedPost,
    writers: &[&StoreWriter],
) {
    let duration_ms = (day_count * DAY_MS as f64) as u64;
    for slice_index in 1..=duration_ms.div_ceil(SLICE_MS) {
        let generate_slice = |(feed, age_days): &mut (&mut CommunityFeed, f64)| {
            let (id, start_ms) = (feed.id, (*age_days * DAY_MS as f64) as u64);
            let groups = feed.generate_until(start_ms + duration_ms.min(slice_index * SLICE_MS)).into_iter();
            groups.map(move |(time_ms, drafts)| {
                (time_ms.saturating_sub(start_ms), id, drafts.iter().map(sign_draft).collect())
            })
        };
        let mut groups: Vec<_> = feeds.par_iter_mut().flat_map_iter(generate_slice).collect();
        groups.sort_by_key(|(time_ms, ..)| *time_ms);
        let arrivals = groups.into_iter().map(|(_, id, posts)| (id, posts)).collect();
        writers.iter().for_each(|writer| writer.write_arrivals(&arrivals));
    }
}
