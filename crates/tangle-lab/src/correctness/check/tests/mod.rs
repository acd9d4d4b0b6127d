//! For each check, a history that keeps the promise and one that differs only by a violation.

mod access;
mod posts;
mod signed_posts;

use super::record::*;
use super::*;

/// Records take one second each, one after the other. Devices `a` and `b` follow a feed that `a` owns.
#[derive(Clone)]
struct Builder {
    feed: String,
    records: Vec<Record>,
    time_us: u64,
}

fn to_strings(ids: &[&str]) -> Vec<String> {
    ids.iter().map(|&id| id.to_owned()).collect()
}

impl Builder {
    fn new() -> Self {
        Self::with_feed("a".repeat(52))
    }

    fn with_feed(feed: String) -> Self {
        let grant = Operation::GrantRequest { feed: feed.clone(), identity: "b".into(), is_permanent: true };
        let builder = Self { feed: feed.clone(), records: Vec::new(), time_us: 0 }.add_device("a").add_device("b");
        builder.add("a", Operation::Feed { feed, is_public: false }).add("a", grant)
    }

    fn add(&self, device: &str, operation: Operation) -> Self {
        let mut builder = self.clone();
        builder.time_us += MICROSECONDS_PER_SECOND;
        let (start_us, end_us) = (self.time_us, builder.time_us - 1);
        builder.records.push(Record { start_us, end_us, device: device.to_owned(), operation });
        builder
    }

    fn add_device(&self, name: &str) -> Self {
        self.add(name, Operation::Device { identity: name.into(), key: name.into(), feeds: vec![self.feed.clone()] })
    }

    fn add_request(&self, device: &str, text: &str) -> Self {
        self.add(device, Operation::PublishRequest { feed: self.feed.clone(), text: text.into() })
    }

    /// The post's text is its ID.
    fn add_publish(&self, device: &str, id: &str, is_saved: bool) -> Self {
        let accepted = Operation::PublishAccepted { feed: self.feed.clone(), text: id.into(), id: id.into(), is_saved };
        self.add_request(device, id).add(device, accepted).add_content(device, id, id)
    }

    fn add_content(&self, author: &str, id: &str, text: &str) -> Self {
        let (id, feed, identity, key) = (id.into(), self.feed.clone(), author.into(), author.into());
        self.add(author, Operation::PostContent(PostContent { id, feed, identity, key, text: text.into() }))
    }

    /// The timeline is current, and its digest is a function of the set of `ids`.
    fn add_edited_timeline(&self, device: &str, ids: &[&str], edit: impl FnOnce(&mut Timeline)) -> Self {
        let digest = format!("{:?}", ids.iter().collect::<std::collections::BTreeSet<_>>());
        let summary = Summary { feed: self.feed.clone(), digest, post_count: ids.len(), is_current: true };
        let ids = to_strings(ids);
        let mut timeline = Timeline {
            summary,
            is_stable: true,
            is_read_back: false,
            ids,
            labelled_ids: Vec::new(),
            deleted_ids: Vec::new(),
            pending_ids: Vec::new(),
        };
        edit(&mut timeline);
        self.add(device, Operation::Timeline(timeline))
    }

    fn add_timeline(&self, device: &str, ids: &[&str]) -> Self {
        self.add_edited_timeline(device, ids, |_| {})
    }

    fn add_state(&self, device: &str, id: &str, verdict: Verdict) -> Self {
        let (feed, id) = (self.feed.clone(), id.into());
        self.add(device, Operation::PostState { feed, id, verdict, is_saved: false, parents: Vec::new() })
    }

    fn add_events(&self, ids: &[&str], is_complete: bool) -> Self {
        let posts = ids.iter().map(|&id| (self.feed.clone(), id.to_owned())).collect();
        self.add("a", Operation::Events { posts, cursor: None, is_complete })
    }

    fn skip_seconds(&self, seconds: u64) -> Self {
        Self { time_us: self.time_us + seconds * MICROSECONDS_PER_SECOND, ..self.clone() }
    }

    /// Adds a record that lasts as long as the records that `observe` adds.
    fn add_interval(&self, device: &str, operation: Operation, observe: impl FnOnce(&Self) -> Self) -> Self {
        let mut builder = observe(self).add(device, operation);
        builder.records.last_mut().unwrap().start_us = self.time_us;
        builder
    }

    fn add_healed_interval(&self, devices: &[&str], observe: impl FnOnce(&Self) -> Self) -> Self {
        self.add_interval(
            "",
            Operation::Healed { devices: to_strings(devices), load_average: 0.0, has_writes: false },
            observe,
        )
    }

    #[track_caller]
    fn assert_violations(&self, expected: &[Promise]) {
        let mut report = Report::default();
        check_history(&History::new(self.records.clone()), &mut report).unwrap();
        assert_eq!(report.violation_counts.keys().copied().collect::<Vec<_>>(), expected, "{:#?}", report.violations);
    }
}

#[test]
fn reads_a_history_with_a_truncated_line_but_no_malformed_one() {
    let line = serde_json::to_string(&Builder::new().records[0]).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, format!("{line}\n{}\n\n{line}\n", &line[..line.len() / 2])).unwrap();
    assert_eq!(History::read_files(&[&file]).unwrap().records.len(), 2);
    std::fs::write(&file, format!("{line}\n{{}}\n")).unwrap();
    assert!(History::read_files(&[&file]).is_err());
}
