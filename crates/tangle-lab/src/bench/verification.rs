//! The baseline of the ingest benchmarks: batch verification of the same signatures, and nothing else.

use std::time::Duration;

use anyhow::{Result, ensure};
use tangle_core::{Post, verify_posts};

use crate::process_usage::measure_thread_cpu;

/// Returns the calling thread's CPU time for verifying `posts`, which must all be valid.
pub fn measure_verification(posts: &[Post], batch_size: usize) -> Result<Duration> {
    let batches: Vec<_> = posts.chunks(batch_size).map(<[_]>::to_vec).collect();
    let (cpu_time, results) = measure_thread_cpu(|| batches.into_iter().map(verify_posts).collect::<Vec<_>>());
    let invalid_count: usize = results.iter().map(|(_, invalid)| invalid.len()).sum();
    ensure!(invalid_count == 0, "{invalid_count} of {} generated signatures are invalid", posts.len());
    Ok(cpu_time)
}
