//! The records of one run, with the lookups that several checks share.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};

use super::record::{CONVERGENCE_LIMIT_US, Operation, Record, Timeline, Verdict};

pub struct History {
    /// Ordered by `end_us`.
    pub records: Vec<Record>,
    /// The time of the first attempt to revoke each key.
    key_revocation_times: HashMap<String, u64>,
    record_indexes_by_feed: HashMap<String, Vec<usize>>,
}

pub struct Account<'a> {
    pub identity: &'a str,
    pub key: &'a str,
    pub feeds: &'a [String],
}

/// An interval without faults.
pub struct HealedInterval<'a> {
    pub record: &'a Record,
    pub devices: HashSet<&'a String>,
    pub load_average: f64,
    pub has_writes: bool,
}

impl HealedInterval<'_> {
    /// Returns whether `record` is within this interval, and began after the convergence limit.
    pub fn is_after_limit(&self, record: &Record) -> bool {
        record.start_us >= self.record.start_us + CONVERGENCE_LIMIT_US && record.end_us <= self.record.end_us
    }
}

/// The earliest record of each post ID.
pub type FirstRecords<'a> = BTreeMap<&'a str, &'a Record>;
/// By device and feed.
pub type ShownPosts<'a> = BTreeMap<(&'a str, &'a str), FirstRecords<'a>>;

impl History {
    pub fn new(mut records: Vec<Record>) -> Self {
        records.sort_by_key(|record| record.end_us);
        let requests = records.iter().rev().filter_map(|record| match &record.operation {
            Operation::KeyRevocationRequest { key } => Some((key.clone(), record.end_us)),
            _ => None,
        });
        let mut record_indexes_by_feed: HashMap<_, Vec<_>> = HashMap::new();
        for (index, record) in records.iter().enumerate() {
            if let Some(feed) = record.operation.get_feed() {
                record_indexes_by_feed.entry(feed.to_owned()).or_default().push(index);
            }
        }
        Self { key_revocation_times: requests.collect(), record_indexes_by_feed, records }
    }

    /// Skips a line that ends early, because its writer was killed. Any other malformed line is an error.
    pub fn read_files(paths: &[impl AsRef<Path>]) -> Result<Self> {
        let mut records = Vec::new();
        for path in paths.iter().map(AsRef::as_ref) {
            let file = std::fs::File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
            for (index, line) in BufReader::new(file).lines().enumerate() {
                match serde_json::from_str(&line?) {
                    Err(error) if error.is_eof() => {}
                    result => records.push(result.with_context(|| format!("{}, line {}", path.display(), index + 1))?),
                }
            }
        }
        Ok(Self::new(records))
    }

    pub fn iterate_operations(&self) -> impl Iterator<Item = (&Record, &Operation)> + Clone {
        self.records.iter().map(|record| (record, &record.operation))
    }

    /// Iterates over the operations whose [`Operation::get_feed`] is `feed`.
    pub fn iterate_feed_operations<'a>(
        &'a self,
        feed: &str,
    ) -> impl Iterator<Item = (&'a Record, &'a Operation)> + Clone + use<'a> {
        let records = self.record_indexes_by_feed.get(feed).into_iter().flatten().map(|&index| &self.records[index]);
        records.map(|record| (record, &record.operation))
    }

    pub fn iterate_timelines(&self) -> impl Iterator<Item = (&Record, &Timeline)> {
        self.iterate_operations().filter_map(|(record, operation)| match operation {
            Operation::Timeline(timeline) => Some((record, timeline)),
            _ => None,
        })
    }

    pub fn iterate_healed_intervals(&self) -> impl Iterator<Item = HealedInterval<'_>> {
        self.iterate_operations().filter_map(|(record, operation)| match operation {
            Operation::Healed { devices, load_average, has_writes } => Some(HealedInterval {
                record,
                devices: devices.iter().collect(),
                load_average: *load_average,
                has_writes: *has_writes,
            }),
            _ => None,
        })
    }

    /// By device name.
    pub fn collect_accounts(&self) -> HashMap<&str, Account<'_>> {
        let accounts = self.iterate_operations().filter_map(|(record, operation)| match operation {
            Operation::Device { identity, key, feeds } => Some((&*record.device, Account { identity, key, feeds })),
            _ => None,
        });
        accounts.collect()
    }

    /// Returns whether each feed is public, and the record of its creation.
    pub fn collect_feeds(&self) -> BTreeMap<&str, (bool, &Record)> {
        let feeds = self.iterate_operations().filter_map(|(record, operation)| match operation {
            Operation::Feed { feed, is_public } => Some((feed.as_str(), (*is_public, record))),
            _ => None,
        });
        feeds.collect()
    }

    /// Returns, by feed, the posts that their author's device has called saved.
    pub fn collect_saved_posts(&self) -> HashMap<&str, FirstRecords<'_>> {
        let mut saved: HashMap<_, FirstRecords> = HashMap::new();
        for (record, operation) in self.iterate_operations() {
            if let Operation::PublishAccepted { feed, id, is_saved: true, .. }
            | Operation::PostState { feed, id, is_saved: true, .. } = operation
            {
                saved.entry(feed.as_str()).or_default().entry(id).or_insert(record);
            }
        }
        saved
    }

    /// Returns, by text, when the first attempt to publish it began.
    pub fn collect_request_times(&self) -> HashMap<&str, u64> {
        let requests = self.records.iter().rev().filter_map(|record| match &record.operation {
            Operation::PublishRequest { text, .. } => Some((text.as_str(), record.start_us)),
            _ => None,
        });
        requests.collect()
    }

    /// Returns the feed and identity of each role that the workload never revokes, the owners' included.
    pub fn collect_permanent_roles(&self) -> HashSet<(&str, &str)> {
        let accounts = self.collect_accounts();
        let roles = self.iterate_operations().filter_map(|(record, operation)| match operation {
            Operation::GrantRequest { feed, identity, is_permanent: true } => Some((feed.as_str(), identity.as_str())),
            Operation::Feed { feed, .. } => Some((feed.as_str(), accounts.get(&*record.device)?.identity)),
            _ => None,
        });
        roles.collect()
    }

    /// Returns the device and ID of each post that a device has published or imported, and so did not get by sync.
    pub fn collect_local_posts(&self) -> HashSet<(&str, &str)> {
        let posts = self.iterate_operations().filter_map(|(record, operation)| match operation {
            Operation::ImportRequest { id } | Operation::PublishAccepted { id, .. } => {
                Some((&*record.device, id.as_str()))
            }
            _ => None,
        });
        posts.collect()
    }

    /// Returns the posts that any response or event has shown.
    pub fn collect_shown_posts(&self) -> ShownPosts<'_> {
        let mut shown: BTreeMap<_, FirstRecords> = BTreeMap::new();
        for (record, operation) in self.iterate_operations() {
            let posts: Vec<(&String, &String)> = match operation {
                Operation::PublishAccepted { feed, id, .. }
                | Operation::PostState { feed, id, verdict: Verdict::Valid, .. } => vec![(feed, id)],
                Operation::Timeline(timeline) => timeline.ids.iter().map(|id| (&timeline.summary.feed, id)).collect(),
                Operation::Events { posts, .. } => posts.iter().map(|(feed, id)| (feed, id)).collect(),
                _ => continue,
            };
            for (feed, id) in posts {
                shown.entry((&*record.device, feed.as_str())).or_default().entry(id).or_insert(record);
            }
        }
        shown
    }

    /// Returns whether anyone tried to revoke `key` before `time_us`.
    pub fn is_key_revocation_requested(&self, key: &str, time_us: u64) -> bool {
        self.key_revocation_times.get(key).is_some_and(|&requested_us| requested_us < time_us)
    }
}

/// Returns the posts whose record ended before `time_us`.
pub fn iterate_before<'a>(posts: Option<&FirstRecords<'a>>, time_us: u64) -> impl Iterator<Item = &'a str> {
    posts.into_iter().flatten().filter(move |(_, record)| record.end_us < time_us).map(|(id, _)| *id)
}
