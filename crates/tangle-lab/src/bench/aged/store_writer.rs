//! Fills a store as live arrival does: one record for each post, interleaved across feeds.

use std::collections::HashSet;
use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use anyhow::Result;
use rayon::prelude::*;
use tangle_core::{IdentityId, TangleId, VerifiedPost};
use tangle_store::{Disk, FileDisk, FileName, Job, Lane, Source, Store, StoreOptions};

use crate::history::{CommunityFeed, DAY_MS, Draft};

/// The history that is generated at a time.
const SLICE_MS: u64 = DAY_MS / 8;
const MAX_COMMIT_RECORDS: usize = 64;
/// The writer waits for a maintenance job after this many commits, so that it cannot outrun compaction.
const COMMITS_PER_MAINTENANCE_JOB: u32 = 12;

/// Each entry is one record.
pub type Arrivals = Arc<[(TangleId, Vec<VerifiedPost>)]>;

/// Writes on a thread of its own.
pub struct StoreWriter {
    sender: mpsc::SyncSender<Arrivals>,
    thread: JoinHandle<Result<()>>,
    reader: Option<IdentityId>,
}

pub fn open_store(directory: &Path, options: StoreOptions) -> Result<Store> {
    Ok(Store::open(Arc::new(FileDisk::open(directory)?), options)?)
}

/// A directory on which millions of syncs take no time.
struct UnsyncedDisk(FileDisk);

impl Disk for UnsyncedDisk {
    fn list_files(&self) -> io::Result<Vec<FileName>> {
        self.0.list_files()
    }

    fn get_length(&self, name: FileName) -> io::Result<u64> {
        self.0.get_length(name)
    }

    fn read_at(&self, name: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_cached_at(name, offset, buffer).or_else(|_| self.0.read_at(name, offset, buffer))
    }

    fn create_file(&self, name: FileName) -> io::Result<()> {
        self.0.create_file(name)
    }

    fn write_at(&self, name: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.write_at(name, offset, data)
    }

    fn set_length(&self, name: FileName, length: u64) -> io::Result<()> {
        self.0.set_length(name, length)
    }

    fn sync_file(&self, _: FileName) -> io::Result<()> {
        Ok(())
    }

    fn rename_file(&self, source: FileName, destination: FileName) -> io::Result<()> {
        self.0.rename_file(source, destination)
    }

    fn remove_file(&self, name: FileName) -> io::Result<()> {
        self.0.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }

    fn generate_marker(&self) -> [u8; 8] {
        self.0.generate_marker()
    }
}

/// Commits the arrivals of distinct tangles together, which leaves the same records as a commit for each. Maintenance
/// runs on a second thread.
fn write_store(mut store: Store, receiver: mpsc::Receiver<Arrivals>) -> Result<()> {
    let ((job_sender, jobs), (result_sender, results)) = (mpsc::channel::<Job>(), mpsc::channel());
    std::thread::spawn(move || jobs.into_iter().all(|job| result_sender.send(job.run()).is_ok()));
    let (mut uncommitted_tangles, mut commits_during_maintenance) = (HashSet::new(), None);
    for arrivals in receiver {
        for (tangle, posts) in arrivals.iter() {
            if uncommitted_tangles.contains(tangle) || uncommitted_tangles.len() == MAX_COMMIT_RECORDS {
                uncommitted_tangles.clear();
                commits_during_maintenance = commits_during_maintenance.map(|count| count + 1);
                let must_wait = commits_during_maintenance > Some(COMMITS_PER_MAINTENANCE_JOB);
                if let Some(result) = if must_wait { Some(results.recv()?) } else { results.try_recv().ok() } {
                    store.complete_job(result);
                    commits_during_maintenance = None;
                }
                while let Some(job) = store.poll_job() {
                    if job.lane() == Lane::Maintenance {
                        commits_during_maintenance = job_sender.send(job).is_ok().then_some(0);
                    } else {
                        store.complete_job(job.run());
                    }
                }
                while store.poll_event().is_some() {}
            }
            uncommitted_tangles.insert(*tangle);
            store.insert_verified(*tangle, posts.clone(), Source(0))?;
        }
        // This thread is the bottleneck, so another frees the posts.
        rayon::spawn(|| drop(arrivals));
    }
    if commits_during_maintenance.is_some() {
        store.complete_job(results.recv()?);
    }
    store.run_until_idle()?;
    Ok(store.close()?)
}

fn select_slices(post: &VerifiedPost, reader: Option<&IdentityId>) -> VerifiedPost {
    let Some(root) = post.body().get_parts_root() else { return post.clone() };
    let find_slice = |id| post.slices().iter().find_map(|slice| slice.extract_slice(id));
    post.with_slices(root.list_required_slices(reader).into_iter().filter_map(find_slice).collect())
}

impl StoreWriter {
    /// Extends the store in `directory`.
    pub fn start(directory: &Path, options: StoreOptions) -> Self {
        let ((sender, receiver), directory) = (mpsc::sync_channel::<Arrivals>(1), directory.to_owned());
        // Larger caches spare the writer most reads.
        let options = StoreOptions {
            max_graph_memory_bytes: 12 << 30,
            max_graph_page_bytes: 8 << 30,
            index_cache_bytes: 1 << 30,
            ..options
        };
        let thread = std::thread::spawn(move || {
            write_store(Store::open(Arc::new(UnsyncedDisk(FileDisk::open(directory)?)), options)?, receiver)
        });
        Self { sender, thread, reader: None }
    }

    /// Makes the store keep only the parts that a home would send to `reader`.
    pub fn with_reader(self, reader: IdentityId) -> Self {
        Self { reader: Some(reader), ..self }
    }

    pub fn write_arrivals(&self, arrivals: &Arrivals) {
        let select_posts = |(tangle, posts): &(TangleId, Vec<VerifiedPost>)| {
            (*tangle, posts.iter().map(|post| select_slices(post, self.reader.as_ref())).collect())
        };
        let arrivals =
            if self.reader.is_some() { arrivals.iter().map(select_posts).collect() } else { arrivals.clone() };
        // If the thread has failed, `finish` returns its error.
        let _ = self.sender.send(arrivals);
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
