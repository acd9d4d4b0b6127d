//! The recorded feeds and the times at which their followers read them: a pure function of the plan.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Serialize;

use crate::bench::city::phases::CONVERGENCE_S;
use crate::bench::city::plan::Plan;

/// `--history-kb` applies to each block of this many consecutive devices, which is a host's usual share.
const BLOCK_DEVICE_COUNT: u32 = 50;

/// The reference rules take quadratic time.
const MAX_POST_COUNT: usize = 1000;

// Estimates of the compressed history: for each block with a follower, then for each follower.
const BYTES_PER_POST: usize = 30;
const BYTES_PER_MEMBER: usize = 25;
const BYTES_PER_FOLLOWER: usize = 900;
const BYTES_PER_OWN_POST: usize = 450;
const STOLEN_POST_COUNT: usize = 15;

/// Small feeds are sampled if they have this many posts, and at most one for every four blocks.
const SMALL_FEED_POST_COUNTS: Range<usize> = 3..6;

/// The time that followers have for their reads, after [`CONVERGENCE_S`].
const READ_WINDOW_S: u32 = 3;

/// The stolen laptops are back online and revoked this long after the scheduled revocation.
const THEFT_DURATION_S: u32 = 2;

#[derive(Default)]
pub struct Sample {
    pub feeds: BTreeSet<u32>,
    /// The devices that follow any of `feeds`.
    pub followers: BTreeSet<u32>,
    /// The followers that races revoke from one of `feeds`, so that they may lag during the load.
    contested_followers: BTreeSet<u32>,
    /// One member of each feed. A backup of it reads the feed back after the load.
    pub read_back_devices: BTreeSet<u32>,
    /// The intervals without a fault at whose end the followers must have converged. The last one follows the load.
    pub healed_intervals: Vec<Range<f64>>,
}

#[derive(Serialize)]
pub struct SampleSize {
    feed_count: usize,
    thread_count: usize,
    follower_count: usize,
    post_count: usize,
    race_count: usize,
}

impl SampleSize {
    pub fn new(plan: &Plan, feeds: &BTreeSet<u32>) -> Self {
        Self {
            feed_count: feeds.len(),
            thread_count: feeds.range(..plan.thread_count as u32).count(),
            follower_count: BTreeSet::from_iter(feeds.iter().flat_map(|&feed| plan.get_members(feed))).len(),
            post_count: feeds.iter().map(|&feed| plan.feeds[feed as usize].posts.len()).sum(),
            race_count: plan.races.iter().filter(|race| feeds.contains(&race.feed)).count(),
        }
    }
}

impl Sample {
    /// Takes the laptops' threads, some small feeds, and then the busiest threads that fit, first those
    /// with races.
    pub fn select(plan: &Plan) -> Self {
        let (mut sample, limit_bytes) = (Self::default(), plan.workload.history_kb as usize * 1000);
        if limit_bytes == 0 {
            return sample;
        }
        let block_count = plan.workload.devices.div_ceil(BLOCK_DEVICE_COUNT) as usize;
        let mut block_bytes = vec![0; block_count];
        let batch_feed = plan.thefts.first().filter(|_| plan.workload.stolen_posts > 0).map(|theft| theft.feed);
        let backlog_feed = plan.posts.get(plan.get_backlog_posts().start as usize).map(|post| post.feed);
        let mut try_feed = |feed: u32, max_feed_bytes: usize, max_block_bytes: usize| {
            let is_excluded = [batch_feed, backlog_feed].contains(&Some(feed)) || sample.feeds.contains(&feed);
            if is_excluded || plan.feeds[feed as usize].posts.len() > MAX_POST_COUNT {
                return;
            }
            let costs = estimate_bytes(plan, feed);
            if costs
                .iter()
                .all(|(&block, &bytes)| bytes <= max_feed_bytes && block_bytes[block] + bytes <= max_block_bytes)
            {
                costs.into_iter().for_each(|(block, bytes)| block_bytes[block] += bytes);
                sample.feeds.insert(feed);
            }
        };
        plan.thefts.iter().for_each(|theft| try_feed(theft.feed, usize::MAX, usize::MAX));
        let (thread_count, get_feed) = (plan.thread_count as u32, |feed: &u32| &plan.feeds[*feed as usize]);
        let small_feeds = (thread_count..plan.workload.feeds)
            .filter(|feed| SMALL_FEED_POST_COUNTS.contains(&get_feed(feed).posts.len()));
        small_feeds.take(block_count.div_ceil(4)).for_each(|feed| try_feed(feed, limit_bytes, limit_bytes / 2));
        let mut threads = Vec::from_iter(0..thread_count);
        threads.sort_by_key(|feed| get_feed(feed).contested_member.is_none());
        threads.into_iter().for_each(|feed| try_feed(feed, limit_bytes / 2, limit_bytes));

        for feed in sample.feeds.iter().map(get_feed) {
            sample.followers.extend(&feed.members);
            sample.contested_followers.extend(feed.contested_member);
            sample.read_back_devices.insert(feed.members[0]);
        }
        sample.healed_intervals = list_healed_intervals(plan);
        sample
    }

    /// Returns whether `device` must have converged within `interval`, and so reads its timelines in it.
    pub fn is_reader(&self, plan: &Plan, device: u32, interval: &Range<f64>) -> bool {
        let is_after_load = interval.start >= f64::from(plan.workload.duration_s);
        self.followers.contains(&device)
            && plan.availability[device as usize].is_online_during(interval)
            && (is_after_load || !self.contested_followers.contains(&device))
    }
}

/// Returns the size that recording `feed` adds to the history of each block.
fn estimate_bytes(plan: &Plan, feed: u32) -> BTreeMap<usize, usize> {
    let (members, posts) = (plan.get_members(feed), &plan.feeds[feed as usize].posts);
    let authors = Vec::from_iter(posts.iter().map(|&post| plan.posts[post as usize].author));
    let thieves = plan.thefts.iter().filter(|theft| theft.feed == feed);
    let authors = [authors, thieves.flat_map(|theft| [theft.owner; STOLEN_POST_COUNT]).collect()].concat();
    let shared_bytes = authors.len() * BYTES_PER_POST + members.len() * BYTES_PER_MEMBER;
    let mut costs = BTreeMap::new();
    for (devices, bytes) in [(members, BYTES_PER_FOLLOWER), (&authors, BYTES_PER_OWN_POST)] {
        for device in devices {
            *costs.entry((device / BLOCK_DEVICE_COUNT) as usize).or_insert(shared_bytes) += bytes;
        }
    }
    costs
}

/// An interval starts at each healing and after the thefts, unless another fault or the end of the load falls into it.
fn list_healed_intervals(plan: &Plan) -> Vec<Range<f64>> {
    let (workload, length_s) = (&plan.workload, CONVERGENCE_S + READ_WINDOW_S);
    let mut starts_s = BTreeSet::from_iter(plan.phases.healings.iter().map(|healing| healing.time_s));
    starts_s.extend((!plan.thefts.is_empty()).then(|| workload.get_revocation_s() + THEFT_DURATION_S));
    starts_s.retain(|&start_s| {
        start_s + length_s <= workload.duration_s
            && workload.faults.iter().all(|fault| fault.get_end_s() <= start_s || fault.start_s >= start_s + length_s)
    });
    starts_s
        .into_iter()
        .chain([workload.duration_s])
        .map(|start_s| start_s.into()..(start_s + length_s).into())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::city::workload::Workload;

    #[test]
    fn sample_has_races_and_thefts_and_skips_intervals_with_a_fault() {
        let flags = "--devices 4000 --feeds 30000 --posts-per-second 500 --zipf-exponent 0.7 --duration-s 100 \
            --races-per-second 2 --stolen-laptops 3 --stolen-posts 5000 --revocation-s 5 --history-kb 20 \
            --fault kill:30:5:1 --fault partition:45:10:0.2 --fault freeze:85:5:1";
        let plan = Plan::generate(Workload::parse_flags(flags)).unwrap();
        let sample = Sample::select(&plan);
        assert_eq!(
            Vec::from_iter(plan.thefts.iter().map(|theft| sample.feeds.contains(&theft.feed))),
            [false, true, true]
        );
        assert!(plan.races.iter().any(|race| sample.feeds.contains(&race.feed)));
        assert!(sample.feeds.iter().any(|&feed| feed as usize >= plan.thread_count));
        assert_eq!(sample.healed_intervals, [7.0..20.0, 55.0..68.0, 100.0..113.0]);
    }
}
