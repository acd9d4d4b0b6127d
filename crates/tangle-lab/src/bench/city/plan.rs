//! Who follows what and who does what when: a pure function of the [`Workload`], so hosts need no coordinator.

use anyhow::Context;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::distr::{Alphanumeric, SampleString};
use serde::Serialize;

use super::availability::{Availability, sample_exponential};
use super::phases::Phases;
use super::workload::{RateStep, Workload};

const MIN_THREAD_WRITERS: f64 = 50.0;
const MAX_THREAD_WRITERS: f64 = 2000.0;
const POST_TEXT_BYTES: usize = 200;

/// The backlog is written this long before its author returns.
const BACKLOG_LEAD_S: f64 = 15.0;

/// The time from a racing revocation to the grant that restores the member.
pub const RACE_DURATION_S: f64 = 2.0;

/// The first members of a feed are its admins.
pub const ADMIN_COUNT: usize = 2;

pub struct FeedPlan {
    /// Device indexes. The first one uploads the feed's root and grants.
    pub members: Vec<u32>,
    /// The last member, if races revoke it. It writes no planned post.
    pub contested_member: Option<u32>,
    /// Indexes into [`Plan::posts`].
    pub posts: Vec<u32>,
}

#[derive(Clone, Copy)]
pub struct PlannedPost {
    pub time_s: f64,
    pub feed: u32,
    pub author: u32,
}

/// At `time_s` the first admin of `feed` revokes its contested member, the second grants it, and the member posts.
/// The first admin grants it again [`RACE_DURATION_S`] later.
#[derive(Clone, Copy)]
pub struct PlannedRace {
    pub time_s: f64,
    pub feed: u32,
}

/// The second device of `owner` writes into `feed` while `owner` revokes it.
#[derive(Clone, Copy)]
pub struct PlannedTheft {
    pub owner: u32,
    pub feed: u32,
}

pub struct Plan {
    pub workload: Workload,
    pub phases: Phases,
    /// In order of falling activity. The first `thread_count` are threads.
    pub feeds: Vec<FeedPlan>,
    pub thread_count: usize,
    /// Indexed by device.
    pub availability: Vec<Availability>,
    /// The posts of the backlog, which share one time, follow the others.
    pub posts: Vec<PlannedPost>,
    pub races: Vec<PlannedRace>,
    /// Indexed by laptop.
    pub thefts: Vec<PlannedTheft>,
}

/// The size of a plan, for choosing flags and for checking that all hosts derived the same one.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PlanSummary {
    pub thread_count: usize,
    pub max_writer_count: usize,
    pub mean_feeds_per_device: f64,
    pub post_count: usize,
    pub delivery_count: u64,
    pub deliveries_per_s: u64,
    pub reconnect_count: usize,
    pub race_count: usize,
    pub fingerprint: String,
}

impl Plan {
    pub fn generate(workload: Workload) -> anyhow::Result<Self> {
        workload.check_schedule()?;
        let (phases, (feeds, thread_count)) = (Phases::new(&workload), generate_feeds(&workload));
        let availability = (0..workload.devices).map(|device| Availability::generate(&workload, device)).collect();
        let (posts, races, thefts) = Default::default();
        let mut plan = Self { workload, phases, feeds, thread_count, availability, posts, races, thefts };
        let weights: Vec<f64> =
            (1..=plan.workload.feeds).map(|rank| f64::from(rank).powf(-plan.workload.zipf_exponent)).collect();
        plan.generate_races(&weights)?;
        plan.generate_posts(&weights)?;
        plan.generate_backlog();
        plan.generate_thefts()?;
        for (index, post) in plan.posts.iter().enumerate() {
            plan.feeds[post.feed as usize].posts.push(index as u32);
        }
        Ok(plan)
    }

    fn generate_races(&mut self, weights: &[f64]) -> anyhow::Result<()> {
        let mut rng = self.workload.create_rng("races", 0);
        let feed_distribution = WeightedIndex::new(&weights[..self.thread_count])?;
        let mut free_times_s = vec![0.0; self.thread_count];
        let end_s = f64::from(self.workload.duration_s) - RACE_DURATION_S;
        for time_s in generate_arrival_times(&mut rng, self.workload.races_per_second, 0.0, end_s) {
            let index = rng.sample(&feed_distribution);
            let feed = &mut self.feeds[index];
            // A feed has one contested member, so its races do not overlap.
            if feed.members.len() > ADMIN_COUNT && time_s >= free_times_s[index] {
                free_times_s[index] = time_s + 2.0 * RACE_DURATION_S;
                feed.contested_member = feed.members.last().copied();
                self.races.push(PlannedRace { time_s, feed: index as u32 });
            }
        }
        Ok(())
    }

    fn generate_posts(&mut self, weights: &[f64]) -> anyhow::Result<()> {
        let mut rng = self.workload.create_rng("posts", 0);
        let feed_distribution = WeightedIndex::new(weights)?;
        let first_step = RateStep { start_s: 0, posts_per_second: self.workload.posts_per_second };
        let steps = std::iter::once(&first_step).chain(&self.workload.rate_steps);
        let ends_s = self.workload.rate_steps.iter().map(|step| step.start_s).chain([self.workload.duration_s]);
        let generate_step = |(step, end_s): (&RateStep, u32)| {
            generate_arrival_times(&mut rng, step.posts_per_second, step.start_s.into(), end_s.into())
        };
        for time_s in Vec::from_iter(steps.zip(ends_s).flat_map(generate_step)) {
            let index = rng.sample(&feed_distribution);
            let feed = &self.feeds[index];
            let writer_count = feed.members.len() - usize::from(feed.contested_member.is_some());
            let author = feed.members[rng.random_range(0..writer_count)];
            self.posts.push(PlannedPost { time_s, feed: index as u32, author });
        }
        Ok(())
    }

    /// The backlog goes into the thread with the fewest writers.
    fn generate_backlog(&mut self) {
        let threads = self.feeds[..self.thread_count].iter().enumerate();
        let smallest_thread = threads.min_by_key(|(_, feed)| feed.members.len());
        let Some((feed, thread)) = smallest_thread.filter(|_| self.workload.backlog_posts > 0) else { return };
        let (author, return_s) = (thread.members[1], f64::from(self.workload.get_backlog_return_s()));
        self.availability[author as usize].offline_periods = std::iter::once(0.0..return_s).collect();
        let post = PlannedPost { time_s: (return_s - BACKLOG_LEAD_S).max(return_s / 10.0), feed: feed as u32, author };
        self.posts.extend(std::iter::repeat_n(post, self.workload.backlog_posts as usize));
    }

    /// Each theft takes one of the smallest threads of the less active half, which the history can afford. Its owner
    /// stays online.
    fn generate_thefts(&mut self) -> anyhow::Result<()> {
        let backlog = self.posts.get(self.get_backlog_posts().start as usize).copied();
        let mut threads = Vec::from_iter((self.thread_count / 2..self.thread_count).map(|feed| feed as u32));
        threads.sort_by_key(|&feed| (backlog.is_some_and(|post| post.feed == feed), self.get_members(feed).len()));
        for &feed in threads.iter().cycle().take(self.workload.stolen_laptops as usize) {
            let is_available = |member: &&u32| {
                self.feeds[feed as usize].contested_member != Some(**member)
                    && backlog.is_none_or(|post| post.author != **member)
                    && self.thefts.iter().all(|theft| theft.owner != **member)
            };
            let owner = self.get_members(feed).iter().skip(ADMIN_COUNT).find(is_available);
            let owner = *owner.with_context(|| format!("feed {feed} has too few writers for --stolen-laptops"))?;
            self.availability[owner as usize].offline_periods.clear();
            self.thefts.push(PlannedTheft { owner, feed });
        }
        Ok(())
    }

    pub fn get_members(&self, feed: u32) -> &[u32] {
        &self.feeds[feed as usize].members
    }

    pub fn get_backlog_posts(&self) -> std::ops::Range<u32> {
        self.posts.len() as u32 - self.workload.backlog_posts..self.posts.len() as u32
    }

    /// Returns the text of post `index`: the index, a space and random characters.
    pub fn create_post_text(&self, index: u32) -> String {
        let mut text = format!("{index} ");
        let length = POST_TEXT_BYTES - text.len();
        Alphanumeric.append_string(&mut self.workload.create_rng("text", index), &mut text, length);
        text
    }

    /// Returns the index of the planned post whose text is exactly `text`.
    pub fn find_post_by_text(&self, text: &str) -> Option<u32> {
        let index: u32 = text.split_once(' ')?.0.parse().ok()?;
        ((index as usize) < self.posts.len() && self.create_post_text(index) == text).then_some(index)
    }

    pub fn summarize(&self) -> PlanSummary {
        let mut hasher = blake3::Hasher::new();
        let members = self.feeds.iter().flat_map(|feed| feed.members.iter().copied());
        let numbers = members.chain(self.posts.iter().flat_map(|post| [post.feed, post.author]));
        hasher.update(&numbers.flat_map(u32::to_le_bytes).collect::<Vec<_>>());
        let count_deliveries = |feed: &FeedPlan| (feed.posts.len() * (feed.members.len() - 1)) as u64;
        let delivery_count = self.feeds.iter().map(count_deliveries).sum();
        let member_counts = self.feeds.iter().map(|feed| feed.members.len());
        PlanSummary {
            thread_count: self.thread_count,
            max_writer_count: member_counts.clone().max().unwrap_or(0),
            mean_feeds_per_device: member_counts.sum::<usize>() as f64 / f64::from(self.workload.devices),
            post_count: self.posts.len(),
            delivery_count,
            deliveries_per_s: delivery_count / u64::from(self.workload.duration_s),
            reconnect_count: self.availability.iter().map(|device| device.offline_periods.len()).sum(),
            race_count: self.races.len(),
            fingerprint: hasher.finalize().to_hex()[..16].to_owned(),
        }
    }
}

/// Returns the times of a Poisson process from `start_s` to `end_s`.
fn generate_arrival_times(rng: &mut impl Rng, rate_per_second: u32, start_s: f64, end_s: f64) -> Vec<f64> {
    let mean_gap_s = 1.0 / f64::from(rate_per_second);
    let times = std::iter::successors(Some(start_s), |time_s| Some(time_s + sample_exponential(rng, mean_gap_s)));
    times.skip(1).take_while(|time_s| *time_s < end_s).collect()
}

/// Returns the feeds and the number of threads. Threads take a third of the memberships, and the other feeds share
/// the rest, with at least two members each.
fn generate_feeds(workload: &Workload) -> (Vec<FeedPlan>, usize) {
    let (device_count, feed_count) = (workload.devices as usize, workload.feeds as usize);
    let membership_count = device_count * workload.feeds_per_device as usize;
    let mut sizes = Vec::with_capacity(feed_count);
    let mut thread_membership_count = 0;
    while sizes.is_empty() || (thread_membership_count < membership_count / 3 && sizes.len() < feed_count) {
        // Pareto quantiles at a golden-ratio sequence: the sizes of the busiest threads, and so the delivery rate,
        // do not depend on the seed.
        let quantile = (0.5 + sizes.len() as f64 * 0.618_033_988_749_895).fract();
        let size = ((MIN_THREAD_WRITERS / (1.0 - quantile)).min(MAX_THREAD_WRITERS) as usize).min(device_count);
        thread_membership_count += size;
        sizes.push(size);
    }
    let thread_count = sizes.len();
    let (remaining_count, small_count) =
        (membership_count.saturating_sub(thread_membership_count), feed_count - thread_count);
    let get_share = |index: usize| remaining_count * index / small_count;
    sizes.extend((0..small_count).map(|index| (get_share(index + 1) - get_share(index)).clamp(2, device_count)));

    let mut rng = workload.create_rng("members", 0);
    let create_feed = |size| {
        let members = rand::seq::index::sample(&mut rng, device_count, size).iter().map(|index| index as u32).collect();
        FeedPlan { members, contested_member: None, posts: Vec::new() }
    };
    (sizes.into_iter().map(create_feed).collect(), thread_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_plan(flags: &str) -> Plan {
        Plan::generate(Workload::parse_flags(flags)).unwrap()
    }

    #[test]
    fn plan_depends_on_the_seed_alone() {
        assert_eq!(generate_plan("--seed 5").summarize(), generate_plan("--seed 5").summarize());
        assert_ne!(generate_plan("--seed 5").summarize().fingerprint, generate_plan("").summarize().fingerprint);
    }

    #[test]
    fn city_plan_has_the_required_shape() {
        let plan = generate_plan(
            "--devices 40000 --feeds 300000 --posts-per-second 5000 --duration-s 10 --races-per-second 9",
        );
        let summary = plan.summarize();
        assert_eq!((plan.feeds.len(), summary.max_writer_count), (300_000, 2000));
        assert!(plan.feeds[..plan.thread_count].iter().all(|feed| feed.members.len() >= 50));
        assert!((summary.mean_feeds_per_device - 30.0).abs() < 0.1);
        assert!(summary.post_count.abs_diff(50_000) < 1000 && summary.race_count > 30);
        assert!(plan.feeds[0].posts.len() > 5 * plan.feeds[9].posts.len());
        for post in &plan.posts {
            let feed = &plan.feeds[post.feed as usize];
            assert!(feed.members.contains(&post.author) && feed.contested_member != Some(post.author));
        }
    }

    #[test]
    fn rate_steps_set_the_rate_from_their_start() {
        let plan = generate_plan("--posts-per-second 100 --rate-step 10:1000 --rate-step 20:0");
        let count_posts =
            |start_s| plan.posts.iter().filter(|post| (post.time_s / 10.0) as u32 * 10 == start_s).count();
        assert!(count_posts(0).abs_diff(1000) < 100 && count_posts(10).abs_diff(10_000) < 400 && count_posts(20) == 0);
    }

    #[test]
    fn changed_text_matches_no_post() {
        let plan = generate_plan("");
        let text = plan.create_post_text(17);
        assert_eq!((text.len(), plan.find_post_by_text(&text)), (POST_TEXT_BYTES, Some(17)));
        assert_eq!(plan.find_post_by_text(&text[..POST_TEXT_BYTES - 1]), None);
    }
}
