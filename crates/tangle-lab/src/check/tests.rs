//! For each check, a history that keeps the promise and one that differs only by a violation.

use bytes::Bytes;
use data_encoding::HEXLOWER;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tangle_core::{Kind, Role, encode_posts};

use super::record::*;
use super::*;
use crate::history::{Draft, Person, START_TIME_MS};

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
        Self::with_feed("feed".to_owned())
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
        let mut timeline = Timeline { summary, is_stable: true, is_read_back: false, ids, labelled_ids: Vec::new() };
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

    fn add_events(&self, ids: &[&str], is_drained: bool) -> Self {
        let posts = ids.iter().map(|&id| (self.feed.clone(), id.to_owned())).collect();
        self.add("a", Operation::Events { posts, cursor: None, is_drained })
    }

    fn skip_seconds(&self, seconds: u64) -> Self {
        Self { time_us: self.time_us + seconds * MICROSECONDS_PER_SECOND, ..self.clone() }
    }

    fn add_healed_interval(&self, devices: &[&str], observe: impl FnOnce(&Self) -> Self) -> Self {
        let mut builder = observe(self).add("", Operation::Healed { devices: to_strings(devices), load_average: 0.0 });
        builder.records.last_mut().unwrap().start_us = self.time_us;
        builder
    }

    #[track_caller]
    fn assert_violations(&self, expected: &[Promise]) {
        let report = check_history(&History::new(self.records.clone())).unwrap();
        assert_eq!(report.violation_counts.keys().copied().collect::<Vec<_>>(), expected, "{:#?}", report.violations);
    }
}

#[test]
fn detects_a_lost_saved_post() {
    let builder = Builder::new().add_publish("a", "saved", true).add_publish("a", "unsaved", false);
    let read_back = |ids| builder.add_edited_timeline("b", ids, |timeline| timeline.is_read_back = true);
    read_back(&["saved"]).assert_violations(&[]);
    read_back(&["unsaved"]).assert_violations(&[Promise::SavedPostsSurvive]);
}

#[test]
fn detects_different_timelines_with_one_digest() {
    let builder = Builder::new().add_timeline("a", &["1", "2"]);
    builder.add_timeline("b", &["1", "2"]).assert_violations(&[]);
    let edits: [fn(&mut Timeline); 3] = [
        |timeline| timeline.ids[1] = "3".into(),
        |timeline| timeline.labelled_ids.push("1".into()),
        |timeline| timeline.summary.post_count = 3,
    ];
    for edit in edits {
        builder.add_edited_timeline("b", &["1", "2"], edit).assert_violations(&[Promise::TimelinesAgree]);
    }
}

#[test]
fn detects_a_changed_relative_order() {
    let builder = Builder::new().add_timeline("a", &["1", "3"]);
    builder.add_timeline("a", &["1", "2", "3"]).assert_violations(&[]);
    builder.add_timeline("a", &["3", "2", "1"]).assert_violations(&[Promise::OrderIsStable]);
}

#[test]
fn detects_a_shown_post_that_disappears() {
    let builder = Builder::new();
    for shown in
        [builder.add_timeline("a", &["1"]), builder.add_publish("a", "1", false), builder.add_events(&["1"], false)]
    {
        shown.add_timeline("b", &[]).add_timeline("a", &["1"]).assert_violations(&[]);
        shown.add_timeline("a", &[]).assert_violations(&[Promise::ShownPostsStay]);
        shown.add_state("a", "1", Verdict::Held).assert_violations(&[Promise::ShownPostsStay]);
    }
}

#[test]
fn detects_a_dropped_held_post() {
    let builder = Builder::new().add_state("a", "1", Verdict::Held);
    builder.add_state("a", "1", Verdict::Valid).assert_violations(&[]);
    builder.add_state("a", "1", Verdict::Unknown).assert_violations(&[Promise::HeldPostsAreKept]);
}

#[test]
fn detects_duplicated_and_invented_posts() {
    let builder = Builder::new().add_publish("a", "1", false);
    builder.add_content("a", "1", "1").assert_violations(&[]);
    builder.add_content("a", "2", "1").assert_violations(&[Promise::ExactlyOnce]);
    builder.add_content("b", "1", "1").assert_violations(&[Promise::ExactlyOnce]);
    builder.add_content("a", "2", "never published").assert_violations(&[Promise::ExactlyOnce]);
    builder.add_timeline("a", &["1", "1"]).assert_violations(&[Promise::OrderIsStable, Promise::ExactlyOnce]);
}

#[test]
fn detects_unauthorized_writes() {
    let refused = Builder::new().add_request("a", "1").add("a", Operation::PublishRefused { text: "1".into() });
    refused.add_request("a", "1").add_content("a", "1", "1").assert_violations(&[]);
    refused.add_content("a", "1", "1").assert_violations(&[Promise::UnauthorizedWritesAreRefused]);

    let revoked = Builder::new().add_request("a", "1").add("a", Operation::RevocationSeen);
    revoked.add_publish("a", "1", false).assert_violations(&[]);
    revoked.add_publish("a", "2", false).assert_violations(&[Promise::UnauthorizedWritesAreRefused]);
}

#[test]
fn detects_late_or_missing_convergence() {
    let builder = Builder::new().add_publish("a", "1", false);
    let observe = |observe_b: fn(&Builder) -> Builder| {
        builder.add_healed_interval(&["a", "b"], |healed| {
            observe_b(&healed.skip_seconds(9).add_timeline("b", &[]).add_timeline("a", &["1"]))
        })
    };
    observe(|late| late.add_timeline("b", &["1"])).assert_violations(&[]);
    let violations: [fn(&Builder) -> Builder; 4] = [
        |late| late.add_timeline("b", &[]).add_timeline("b", &["1"]),
        |late| late.add_timeline("b", &["1", "2"]),
        |late| late.add_edited_timeline("b", &["1"], |timeline| timeline.summary.is_current = false),
        Builder::clone,
    ];
    for observe_b in violations {
        observe(observe_b).assert_violations(&[Promise::Convergence]);
    }
}

#[test]
fn convergence_expects_saved_posts_of_absent_devices() {
    for (is_saved, expected) in [(false, &[][..]), (true, &[Promise::Convergence])] {
        let builder = Builder::new().add_publish("a", "1", is_saved);
        builder
            .add_healed_interval(&["b"], |healed| healed.skip_seconds(10).add_timeline("b", &[]))
            .assert_violations(expected);
    }
}

#[test]
fn detects_an_incomplete_current_feed() {
    let builder = Builder::new().add_publish("a", "1", true).add_healed_interval(&[], |healed| healed.skip_seconds(10));
    let builder = builder.add_publish("a", "2", true).add("b", Operation::Disconnected);
    builder.add_timeline("b", &["1"]).assert_violations(&[]);
    builder.add_edited_timeline("b", &[], |timeline| timeline.summary.is_current = false).assert_violations(&[]);
    builder.add_timeline("b", &[]).assert_violations(&[Promise::CurrentIsComplete]);
}

#[test]
fn detects_reads_by_outsiders_and_revoked_keys() {
    let builder = Builder::new().add_device("outsider").add_publish("a", "1", false);
    builder.add_timeline("outsider", &[]).assert_violations(&[]);
    builder.add_timeline("outsider", &["1"]).assert_violations(&[Promise::ReadAccess]);

    let builder = builder.add("a", Operation::KeyRevoked { key: "b".into() });
    let builder = builder.add_healed_interval(&["a"], |healed| healed.skip_seconds(10).add_timeline("a", &["1"]));
    let builder = builder.add_publish("a", "2", false);
    builder.add_timeline("b", &["1"]).assert_violations(&[]);
    builder.add_timeline("b", &["1", "2"]).assert_violations(&[Promise::ReadAccess]);
}

#[test]
fn detects_repeated_and_missing_events() {
    let builder = Builder::new().add_events(&["1"], false).add_timeline("a", &["1", "2"]);
    builder.add_events(&["2"], true).assert_violations(&[]);
    builder.add_events(&["1", "2"], true).assert_violations(&[Promise::Events]);
    builder.add_events(&[], true).assert_violations(&[Promise::Events]);
}

#[test]
fn detects_a_crash() {
    Builder::new().add("a", Operation::Crash { log_tail: "panicked".into() }).assert_violations(&[Promise::NoCrash]);
}

/// ```text
/// root ── grant ── first ─┬─ revoke ── unauthorized ── descendant (by the owner)
///                         └─ concurrent
/// ```
/// Device `a` has exported all of them. Returns the IDs of first, concurrent, unauthorized and descendant.
fn create_revocation_history() -> (Builder, [String; 4]) {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let (owner, member) = (Person::generate(1, &mut rng), Person::generate(1, &mut rng));
    let root = owner.draft_feed_root(false, Bytes::new());
    let (owner_author, identities) = (owner.devices[0].with_role(root.id(), root.id()), vec![member.identity]);
    let draft_post = |author: &crate::history::Author, kind, offset_ms, parent: &Draft| {
        author.draft_post(kind, START_TIME_MS + offset_ms, vec![parent.id()], vec![member.get_head()], Bytes::new())
    };
    let grant = draft_post(&owner_author, Kind::Grant { identities: identities.clone(), role: Role::Writer }, 1, &root);
    let member_author = member.devices[0].with_role(root.id(), grant.id());
    let first = draft_post(&member_author, Kind::Content, 2, &grant);
    let revoke = draft_post(&owner_author, Kind::Revoke { identities, kept_role: None }, 3, &first);
    let concurrent = draft_post(&member_author, Kind::Content, 4, &first);
    let unauthorized = draft_post(&member_author, Kind::Content, 5, &revoke);
    let descendant = draft_post(&owner_author, Kind::Content, 6, &unauthorized);

    // Descendants come first, because a history has posts in any order.
    let feed_drafts = [&descendant, &unauthorized, &concurrent, &revoke, &first, &grant, &root];
    let drafts = feed_drafts.into_iter().chain(&owner.log).chain(&member.log);
    let posts: Vec<_> = drafts.map(|draft| draft.sign().into_post()).collect();
    let (feed, stream) = (root.id().to_string(), HEXLOWER.encode(&encode_posts(&posts)));
    let ids = posts.iter().map(|post| abbreviate_id(post.id())).collect();
    let builder = Builder::with_feed(feed.clone()).add("a", Operation::SignedPosts { feed: feed.clone(), stream });
    let ids_of_content = [first, concurrent, unauthorized, descendant].map(|draft| abbreviate_id(draft.id()));
    (builder.add("a", Operation::Export { feed, ids }), ids_of_content)
}

#[test]
fn detects_shown_posts_that_the_reference_rules_reject() {
    let (builder, [first, concurrent, unauthorized, descendant]) = create_revocation_history();
    builder.add_timeline("a", &[&first, &concurrent]).assert_violations(&[]);
    for id in [&unauthorized, &descendant] {
        builder.add_timeline("a", &[&first, &concurrent, id]).assert_violations(&[Promise::ShownPostsAreValid]);
    }
    let export = Operation::Export { feed: builder.feed.clone(), ids: Vec::new() };
    builder.add_timeline("b", &["unsigned"]).add("b", export).assert_violations(&[Promise::ShownPostsAreValid]);
}

#[test]
fn detects_hidden_valid_posts() {
    let (builder, [first, concurrent, unauthorized, _]) = create_revocation_history();
    builder.add_timeline("b", &[&first]).add_state("a", &unauthorized, Verdict::Rejected).assert_violations(&[]);
    builder.add_timeline("a", &[&first]).assert_violations(&[Promise::ValidPostsAreShown]);
    builder.add_timeline("b", &[&concurrent]).assert_violations(&[Promise::ValidPostsAreShown]);
    builder.add_state("b", &concurrent, Verdict::Rejected).assert_violations(&[Promise::ValidPostsAreShown]);
}

#[test]
fn detects_a_valid_post_that_was_dropped_instead_of_held() {
    let (builder, [_, concurrent, unauthorized, _]) = create_revocation_history();
    builder.add_state("b", &concurrent, Verdict::Held).assert_violations(&[]);
    builder.add_state("b", &unauthorized, Verdict::Unknown).assert_violations(&[]);
    builder.add_state("b", &concurrent, Verdict::Unknown).assert_violations(&[Promise::HeldPostsAreKept]);
}

#[test]
fn detects_an_order_that_all_devices_get_wrong() {
    let (builder, [first, concurrent, ..]) = create_revocation_history();
    builder.add_timeline("a", &[&concurrent, &first]).assert_violations(&[Promise::ReferenceOrder]);
}

#[test]
fn detects_labels_that_all_devices_get_wrong() {
    let (builder, [first, concurrent, ..]) = create_revocation_history();
    let export = builder.records.last().unwrap().operation.clone();
    let observe_labels = |labelled_ids: &[&str]| {
        let set_labels = |timeline: &mut Timeline| timeline.labelled_ids = to_strings(labelled_ids);
        let builder = builder.add_edited_timeline("b", &[&first, &concurrent], set_labels).add("b", export.clone());
        builder.add_edited_timeline("b", &[&first, &concurrent], set_labels)
    };
    observe_labels(&[&concurrent]).assert_violations(&[]);
    observe_labels(&[]).assert_violations(&[Promise::Labels]);
    observe_labels(&[&first, &concurrent]).assert_violations(&[Promise::Labels]);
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
