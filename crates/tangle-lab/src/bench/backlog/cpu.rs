//! The CPU time of verifying and of authorizing posts, on one thread.

use std::time::Duration;

use anyhow::ensure;
use serde::Serialize;
use tangle_core::{Graph, Kind, Post, VerifiedPost};

use crate::bench::verification::measure_verification;
use crate::history::{FeedGenerator, trust_drafts};
use crate::process_usage::measure_thread_cpu;
use crate::statistics::LatencySummary;

/// The number of posts in one verification batch and in one insertion.
const BATCH_SIZE: usize = 1024;

pub fn measure_signatures(posts: &[VerifiedPost]) -> anyhow::Result<Duration> {
    measure_verification(&posts.iter().cloned().map(Post::from).collect::<Vec<_>>(), BATCH_SIZE)
}

/// Times all of `Graph::insert` on a copy of `graph`: deduplicating, holding, authorizing and indexing.
pub fn measure_authorization(graph: &Graph, posts: &[VerifiedPost]) -> anyhow::Result<Duration> {
    let mut graph = graph.clone();
    let batches: Vec<Vec<VerifiedPost>> = posts.chunks(BATCH_SIZE).map(<[_]>::to_vec).collect();
    let (cpu_time, outcomes) =
        measure_thread_cpu(|| batches.into_iter().map(|batch| graph.insert(batch)).collect::<Vec<_>>());
    let valid_count: usize = outcomes.iter().map(|outcome| outcome.appended.len()).sum();
    ensure!(valid_count == posts.len(), "{valid_count} of {} backlog posts are valid", posts.len());
    Ok(cpu_time)
}

/// The CPU time of inserting one control post, without its signature.
#[derive(Serialize)]
pub struct ControlCost {
    grant: LatencySummary,
    revocation: LatencySummary,
}

/// Inserts grants and revocations one at a time, on random branches. Each sample includes reading
/// the subject's resulting role, so that no work is deferred past the measurement.
pub fn measure_control_posts(
    graph: &Graph,
    generator: &FeedGenerator,
    post_count: usize,
) -> anyhow::Result<ControlCost> {
    let (mut graph, mut generator) = (graph.clone(), generator.clone());
    let (mut grants, mut revocations) = (Vec::new(), Vec::new());
    for post in trust_drafts(&(0..post_count).map(|_| generator.generate_control_post()).collect::<Vec<_>>()) {
        let (Kind::Grant { identities, .. } | Kind::Revoke { identities, .. }) = post.kind() else { continue };
        let (subject, is_revocation) = (identities[0], post.kind().is_revocation());
        let (cpu_time, role) = measure_thread_cpu(|| {
            graph.insert(vec![post]);
            graph.get_role(&subject)
        });
        ensure!(role.is_none() == is_revocation, "a control post for {subject} left it with the role {role:?}");
        if is_revocation { &mut revocations } else { &mut grants }.push(cpu_time.as_secs_f64() * 1e3);
    }
    Ok(ControlCost {
        grant: LatencySummary::from_samples(&mut grants),
        revocation: LatencySummary::from_samples(&mut revocations),
    })
}
