//! The records of one run, with the lookups that several checks share.

use std::collections::{BTreeMap, HashMap};
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};

use super::record::{Operation, Record, Timeline, Verdict};

pub struct History {
    /// Ordered by `end_us`.
    pub records: Vec<Record>,
}

pub struct Account<'a> {
    pub identity: &'a str,
    pub key: &'a str,
    pub feeds: &'a [String],
}

/// An interval without faults and new writes.
pub struct HealedInterval<'a> {
    pub record: &'a Record,
    pub devices: &'a [String],
    pub load_average: f64,
}

/// The earliest record of each post ID.
pub type FirstRecords<'a> = BTreeMap<&'a str, &'a Record>;

impl History {
    pub fn new(mut records: Vec<Record>) -> Self {
        records.sort_by_key(|record| record.end_us);
        Self { records }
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

    pub fn iterate_timelines(&self) -> impl Iterator<Item = (&Record, &Timeline)> {
        self.iterate_operations().filter_map(|(record, operation)| match operation {
            Operation::Timeline(timeline) => Some((record, timeline)),
            _ => None,
        })
    }

    pub fn iterate_healed_intervals(&self) -> impl Iterator<Item = HealedInterval<'_>> {
        self.iterate_operations().filter_map(|(record, operation)| match operation {
            Operation::Healed { devices, load_average } => {
                Some(HealedInterval { record, devices, load_average: *load_average })
            }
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

    /// Returns, by device and feed, the posts that any response or event has shown.
    pub fn collect_shown_posts(&self) -> BTreeMap<(&str, &str), FirstRecords<'_>> {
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
        self.records
            .iter()
            .take_while(|record| record.end_us < time_us)
            .any(|record| matches!(&record.operation, Operation::KeyRevocationRequest { key: named } if named == key))
    }
}

/// Returns the posts whose record ended before `time_us`.
pub fn iterate_before<'a>(posts: Option<&FirstRecords<'a>>, time_us: u64) -> impl Iterator<Item = &'a str> {
    posts.into_iter().flatten().filter(move |(_, record)| record.end_us < time_us).map(|(id, _)| *id)
}
