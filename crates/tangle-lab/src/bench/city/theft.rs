//! A stolen laptop goes on writing while its owner revokes it.

use std::time::Duration;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use super::clock::LoadClock;
use super::deliveries::find_planned_post;
use super::devices::CityDevice;
use super::history::HistoryRecorder;
use super::measurements::Measurements;
use super::plan::Plan;

const TEXT_PREFIX: &str = "stolen ";
/// The laptop starts to write this long before its revocation. If it is offline, it returns this long after.
const RACE_MARGIN_S: f64 = 1.0;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The laptop's first posts are 0.1 s apart and the later ones 1 s, which bounds the history of a slow revocation.
const FAST_POST_COUNT: u32 = 30;
/// The laptop keeps trying until it has been refused this often.
const REFUSAL_COUNT: u32 = 3;
/// Allows for the offsets between the hosts' clocks.
const CLOCK_TOLERANCE_S: f64 = 0.1;

/// Returns the index of the laptop, and the number of posts that it tried to publish before this one.
pub fn parse_stolen_text(text: &str) -> Option<(usize, u32)> {
    let (laptop, sequence) = text.strip_prefix(TEXT_PREFIX)?.split_once(' ')?;
    Some((laptop.parse().ok()?, sequence.parse().ok()?))
}

/// What one follower has shown of one laptop.
#[derive(Default)]
pub struct StolenPosts {
    count: u32,
    /// One more than the highest sequence number.
    end_sequence: u32,
    last_shown_s: f64,
}

impl StolenPosts {
    pub fn record_shown(&mut self, sequence: u32, time_s: f64) {
        let last_shown_s = self.last_shown_s.max(time_s);
        *self = Self { count: self.count + 1, end_sequence: self.end_sequence.max(sequence + 1), last_shown_s };
    }
}

/// What the laptop's host saw. Times are in seconds from the scheduled revocation.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LaptopOutcome {
    /// When the laptop went online again, or 0 if it stayed online.
    pub return_s: f64,
    /// From `return_s` until the laptop's status said `is_revoked`. It refuses posts from then on.
    pub cut_off_s: f64,
    pub accepted_count: u32,
    /// The scheduled time of the latest planned post that the laptop showed, in any feed.
    pub last_read_s: Option<f64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TheftMeasurements {
    pub outcome: Option<LaptopOutcome>,
    /// The least and the greatest number of the laptop's posts that a follower showed.
    pub shown_counts: Option<(u32, u32)>,
    pub end_sequence: u32,
    /// Of the followers that stayed online, in seconds from the start of the load.
    pub last_shown_s: f64,
}

impl TheftMeasurements {
    pub fn record_follower(&mut self, posts: &StolenPosts) {
        let StolenPosts { count, end_sequence, last_shown_s } = *posts;
        self.merge(&Self { outcome: None, shown_counts: Some((count, count)), end_sequence, last_shown_s });
    }

    pub fn merge(&mut self, other: &Self) {
        let counts = self.shown_counts.into_iter().chain(other.shown_counts);
        self.shown_counts = counts.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)));
        self.outcome = self.outcome.or(other.outcome);
        self.end_sequence = self.end_sequence.max(other.end_sequence);
        self.last_shown_s = self.last_shown_s.max(other.last_shown_s);
    }

    /// Every follower must show the posts that the laptop accepted and no later one, and the laptop no post that was
    /// published after it was cut off.
    pub fn check_outcome(&self, laptop: usize, measurements: &mut Measurements) {
        let Some(outcome) = self.outcome else { return };
        let (details, count) = (format_args!("laptop {laptop}: {self:?}"), outcome.accepted_count);
        if self.end_sequence > count {
            measurements.record_failure("revoked_post_shown", details);
        } else if self.shown_counts != Some((count, count)) {
            measurements.record_failure("concurrent_post_not_shown_once", details);
        }
        if outcome.last_read_s > Some(outcome.return_s + outcome.cut_off_s + CLOCK_TOLERANCE_S) {
            measurements.record_failure("revoked_key_read", details);
        }
    }
}

pub struct Theft<'a> {
    pub plan: &'a Plan,
    pub index: usize,
    pub laptop: &'a CityDevice,
    pub owner: &'a CityDevice,
    pub clock: LoadClock,
    pub history: &'a HistoryRecorder<'a>,
}

impl Theft<'_> {
    /// Runs the owner's revocation and the thief's writes, and then reads what the laptop shows until the load ends.
    pub fn run_race(&self) -> anyhow::Result<LaptopOutcome> {
        let revocation_s = f64::from(self.plan.workload.get_revocation_s());
        let events = self.laptop.daemon.api.open_events(None)?;
        let mut outcome = std::thread::scope(|scope| {
            let revocation = scope.spawn(|| {
                self.clock.sleep_until(revocation_s);
                self.history.revoke_key(self.owner, &self.laptop.daemon.account.key)
            });
            let outcome = self.write_until_refused(revocation_s);
            revocation.join().expect("the revoking thread panicked").and(outcome)
        })?;
        self.clock.sleep_until(self.plan.workload.duration_s.into());
        for event in events.take_events() {
            let planned = event.parse_post()?.and_then(|post| find_planned_post(&post, self.laptop, self.plan).ok());
            let times_s = planned.map(|index| self.plan.posts[index as usize].time_s - revocation_s);
            outcome.last_read_s = times_s.into_iter().chain(outcome.last_read_s).reduce(f64::max);
        }
        Ok(outcome)
    }

    fn write_until_refused(&self, revocation_s: f64) -> anyhow::Result<LaptopOutcome> {
        let (api, feed) = (&self.laptop.daemon.api, self.plan.thefts[self.index].feed);
        let create_text = |sequence| format!("{TEXT_PREFIX}{} {sequence}", self.index);
        let batch_count = if self.index == 0 { self.plan.workload.stolen_posts } else { 0 };
        let mut is_offline = self.index.is_multiple_of(2);
        self.clock.sleep_until(revocation_s - RACE_MARGIN_S);
        if is_offline {
            api.set_online(false)?;
            api.publish_batch(&self.laptop.feeds[&feed], &Vec::from_iter((0..batch_count).map(create_text)))?;
        }
        let mut outcome = LaptopOutcome { accepted_count: batch_count, ..LaptopOutcome::default() };
        let (mut refused_count, mut next_post_s, mut is_revoked) = (0, f64::NEG_INFINITY, false);
        while refused_count < REFUSAL_COUNT || !is_revoked {
            let time_s = self.clock.get_time_s();
            ensure!(time_s < self.plan.workload.get_deadline_s(), "the laptop was never cut off: {outcome:?}");
            if is_offline && time_s >= revocation_s + RACE_MARGIN_S {
                (is_offline, outcome.return_s) = (false, time_s - revocation_s);
                api.set_online(true)?;
            }
            if !is_revoked && api.get_status()?.is_revoked {
                (is_revoked, outcome.cut_off_s) = (true, self.clock.get_time_s() - revocation_s - outcome.return_s);
                self.history.record_revocation_seen(self.laptop);
            }
            if time_s >= next_post_s {
                let sequence = outcome.accepted_count + refused_count;
                next_post_s = time_s + if sequence - batch_count < FAST_POST_COUNT { 0.1 } else { 1.0 };
                if self.history.publish_post(api, self.laptop, feed, &create_text(sequence), "")? {
                    ensure!(!is_revoked && refused_count == 0, "post {sequence} was accepted after the revocation");
                    outcome.accepted_count += 1;
                } else {
                    refused_count += 1;
                }
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(outcome)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_posts_missing_posts_and_late_reads_fail() {
        let list_failures = |shown_sequences: &[u32], last_read_s| {
            let outcome = LaptopOutcome { return_s: 1.0, cut_off_s: 0.5, accepted_count: 2, last_read_s };
            let mut theft = TheftMeasurements { outcome: Some(outcome), ..TheftMeasurements::default() };
            for sequences in [&[0, 1], shown_sequences] {
                let mut posts = StolenPosts::default();
                sequences.iter().for_each(|&sequence| posts.record_shown(sequence, 9.0));
                theft.record_follower(&posts);
            }
            let mut measurements = Measurements::default();
            theft.check_outcome(0, &mut measurements);
            Vec::from_iter(measurements.failure_counts.into_keys())
        };
        assert!(list_failures(&[0, 1], Some(1.5)).is_empty());
        assert_eq!(list_failures(&[0, 2], None), ["revoked_post_shown"]);
        assert_eq!(list_failures(&[1], None), ["concurrent_post_not_shown_once"]);
        assert_eq!(list_failures(&[0, 1], Some(1.7)), ["revoked_key_read"]);
    }
}
