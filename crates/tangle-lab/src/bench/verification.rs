//! The baseline of the ingest benchmarks: batch verification of the same signatures, and nothing else.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tangle_core::{Post, verify_posts};
use tangle_store::limits::MAX_BATCH_POSTS;

use crate::process_usage::measure_thread_cpu;
use crate::processes::{list_last_cores, set_thread_affinity};

/// Returns the calling thread's CPU time for verifying `posts`, which must all be valid.
pub fn measure_verification(posts: &[Post], batch_size: usize) -> Result<Duration> {
    let batches: Vec<_> = posts.chunks(batch_size).map(<[_]>::to_vec).collect();
    let (cpu_time, results) = measure_thread_cpu(|| batches.into_iter().map(verify_posts).collect::<Vec<_>>());
    let invalid_count: usize = results.iter().map(|(_, invalid)| invalid.len()).sum();
    ensure!(invalid_count == 0, "{invalid_count} of {} generated signatures are invalid", posts.len());
    Ok(cpu_time)
}

/// Returns the seconds in which the last `core_count` cores verify `posts`, with one thread on each.
pub fn measure_parallel_verification(posts: &[impl Clone + Into<Post> + Sync], core_count: usize) -> Result<f64> {
    let batches: Vec<_> = posts.chunks(MAX_BATCH_POSTS).collect();
    let (next_batch, valid_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let cores = list_last_cores(core_count)?;
    let verify_batches = || {
        set_thread_affinity(&cores).expect("the cores are allowed for this process");
        while let Some(batch) = batches.get(next_batch.fetch_add(1, Ordering::Relaxed)) {
            let (valid, _) = verify_posts(batch.iter().cloned().map(Into::into).collect());
            valid_count.fetch_add(valid.len(), Ordering::Relaxed);
        }
    };
    let start = Instant::now();
    std::thread::scope(|scope| (0..core_count).for_each(|_| drop(scope.spawn(verify_batches))));
    ensure!(valid_count.into_inner() == posts.len(), "a generated signature is invalid");
    Ok(start.elapsed().as_secs_f64())
}
