//! What devices show is what the reference rules make of the signed posts.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result};
use data_encoding::HEXLOWER;
use tangle_core::{Kind, Post, PostId, TangleId, decode_posts, verify_posts};

use super::history::{History, ShownPosts};
use super::record::{Operation, Record, Timeline, Verdict, abbreviate_id};
use super::revocations::RevocationChecker;
use super::{Promise, Report};
use crate::correctness::reference::ReferenceModel;
use crate::correctness::reference::changes::list_labelled_posts;
use crate::correctness::reference::encryption::find_violation;

/// The recorded posts of one feed, with the identity posts that it links, and their reference verdicts.
pub struct ReferenceFeed {
    pub feed: TangleId,
    pub model: ReferenceModel,
    /// By abbreviated ID. It has only the posts with a good signature whose ancestors were all recorded.
    pub posts: HashMap<String, Post>,
    /// The index in display order of each valid content post.
    display_indexes: HashMap<String, usize>,
    /// For each valid post, its content ancestors that no other content post stands between.
    content_parents: HashMap<String, BTreeSet<String>>,
}

fn iterate_ancestors(post: &Post) -> impl Iterator<Item = &PostId> {
    post.header().parents.iter().chain(&post.header().links)
}

impl ReferenceFeed {
    fn new(feed: TangleId, posts: Vec<Post>) -> Self {
        let mut pending: Vec<_> = verify_posts(posts).0.into_iter().map(|post| post.into_post()).collect();
        let (mut model, mut posts) = (ReferenceModel::default(), HashMap::new());
        let mut content_parents: HashMap<_, BTreeSet<_>> = HashMap::new();
        loop {
            let pending_count = pending.len();
            pending.retain(|post| {
                if !iterate_ancestors(post).all(|id| posts.contains_key(&abbreviate_id(id))) {
                    return true;
                }
                if model.insert_post(post) {
                    let parents = post.header().parents.iter().flat_map(|parent| {
                        match model.get_valid_post(parent).map(Post::kind) {
                            Some(Kind::Content) => BTreeSet::from([abbreviate_id(parent)]),
                            _ => content_parents[&abbreviate_id(parent)].clone(),
                        }
                    });
                    let parents = parents.collect();
                    content_parents.insert(abbreviate_id(post.id()), parents);
                }
                posts.insert(abbreviate_id(post.id()), post.clone());
                false
            });
            if pending.len() == pending_count {
                break;
            }
        }
        let content_ids = model.iterate_valid_posts().filter(|post| *post.kind() == Kind::Content).map(Post::id);
        let order = model.list_in_display_order(feed, content_ids);
        let display_indexes = order.iter().map(abbreviate_id).zip(0..).collect();
        Self { feed, model, posts, display_indexes, content_parents }
    }

    /// Returns the valid posts among `ids` whose ancestors are all among `ids`.
    fn select_complete_posts(&self, ids: &[String]) -> BTreeSet<PostId> {
        let valid_posts = ids.iter().filter(|id| self.content_parents.contains_key(*id)).map(|id| &self.posts[id]);
        let mut complete: BTreeMap<_, _> = valid_posts.map(|post| (post.id(), post)).collect();
        loop {
            let is_incomplete = |post: &&&Post| iterate_ancestors(post).any(|id| !complete.contains_key(id));
            let incomplete: HashSet<_> = complete.values().filter(is_incomplete).map(|post| post.id()).collect();
            if incomplete.is_empty() {
                return complete.into_keys().collect();
            }
            complete.retain(|id, _| !incomplete.contains(id));
        }
    }

    fn check_timeline(&self, record: &Record, timeline: &Timeline, report: &mut Report) {
        let feed = &timeline.summary.feed;
        let is_sorted = timeline.ids.iter().filter_map(|id| self.display_indexes.get(id)).is_sorted();
        report
            .assert(Promise::ReferenceOrder, record, is_sorted, || format!("feed {feed:.12} is not in display order"));
        if timeline.is_stable {
            let ancestors = timeline.ids.iter().filter_map(|id| self.content_parents.get(id)).flatten();
            let (ids, description) = ((feed.as_str(), &*timeline.ids), "ancestors of shown posts");
            report.assert_superset(
                Promise::ValidPostsAreShown,
                record,
                ids,
                ancestors.map(String::as_str),
                description,
            );
        }
    }

    /// `timeline` was read after the export of `exported_ids`.
    fn check_export(&self, exported_ids: &[String], record: &Record, timeline: &Timeline, report: &mut Report) {
        let complete = self.select_complete_posts(exported_ids);
        let expected = complete.iter().map(abbreviate_id).filter(|id| self.display_indexes.contains_key(id));
        let expected: Vec<_> = expected.collect();
        let ids = (timeline.summary.feed.as_str(), &*timeline.ids);
        let description = "valid posts of the device's export";
        report.assert_superset(
            Promise::ValidPostsAreShown,
            record,
            ids,
            expected.iter().map(String::as_str),
            description,
        );
    }

    /// `timeline` has the digest that the feed had during the export of `exported_ids` and the listing of `members`.
    fn check_labels_and_members(
        &self,
        exported_ids: &[String],
        (record, timeline): (&Record, &Timeline),
        members: Option<&Vec<String>>,
        report: &mut Report,
    ) {
        let complete = self.select_complete_posts(exported_ids);
        let feed_ids = self.model.list_in_display_order(self.feed, complete);
        // An exported identity post that no valid post links has no effect.
        let history = feed_ids.iter().rev().fold(BTreeSet::new(), |mut history, id| {
            if history.insert(*id) {
                history.extend(self.model.list_past(id).into_iter().flatten());
            }
            history
        });
        let expected: Vec<_> = list_labelled_posts(&self.model, self.feed, feed_ids.iter().copied())
            .into_iter()
            .map(abbreviate_id)
            .collect();
        report.add_count("expected_labels", expected.len());
        report.assert(Promise::Labels, record, timeline.labelled_ids == expected, || {
            format!("feed {} labels {:?}, and the reference rules {expected:?}", self.feed, timeline.labelled_ids)
        });
        let Some(members) = members else { return };
        let subjects = self.model.iterate_valid_posts().flat_map(|post| match post.kind() {
            Kind::FeedRoot { .. } => vec![post.identity()],
            Kind::Grant { identities, .. } => identities.clone(),
            _ => Vec::new(),
        });
        let subjects = subjects.collect::<BTreeSet<_>>().into_iter();
        let expected = subjects.filter(|identity| self.model.has_live_role(self.feed, *identity, &history));
        let expected: BTreeSet<_> = expected.map(|identity| identity.to_string()).collect();
        let members: BTreeSet<_> = members.iter().cloned().collect();
        report.assert(Promise::Members, record, members == expected, || {
            let differing: Vec<_> = members.symmetric_difference(&expected).collect();
            format!("the members of feed {} and the reference rules differ in {differing:?}", self.feed)
        });
    }

    fn check_encryption(&self, record: &Record, id: &str, report: &mut Report) {
        let violation = self.posts.get(id).and_then(|post| find_violation(&self.model, post));
        report.assert(Promise::Encryption, record, violation.is_none(), || {
            format!("post {id} of feed {} {}", self.feed, violation.unwrap_or_default())
        });
    }

    fn check_state(&self, record: &Record, id: &str, verdict: Verdict, parents: &[String], report: &mut Report) {
        let Some(post) = self.posts.get(id) else { return };
        if verdict == Verdict::Rejected {
            report.assert(Promise::ValidPostsAreShown, record, !self.content_parents.contains_key(id), || {
                format!("post {id} of feed {} is rejected, but valid by the reference rules", self.feed)
            });
        } else if verdict == Verdict::Unknown {
            report.assert(Promise::HeldPostsAreKept, record, !self.content_parents.contains_key(id), || {
                format!("post {id} is valid by the reference rules, and unknown to the device that took it")
            });
        } else if verdict == Verdict::Valid {
            let is_equal = post.header().parents.iter().map(abbreviate_id).eq(parents.iter().cloned());
            report.assert(Promise::ShownPostsAreValid, record, is_equal, || {
                format!("post {id} has the parents {parents:?}, which are not those that were signed")
            });
        }
    }
}

pub fn check_graphs(history: &History, shown: &ShownPosts, report: &mut Report) -> Result<()> {
    let mut posts_by_feed: BTreeMap<&str, Vec<Post>> = BTreeMap::new();
    for (_, operation) in history.iterate_operations() {
        if let Operation::SignedPosts { feed, stream } = operation {
            let posts = decode_posts(HEXLOWER.decode(stream.as_bytes())?.into());
            posts_by_feed.entry(feed).or_default().extend(posts.context("a recorded post stream is malformed")?);
        }
    }
    let mut shown_by_feed: HashMap<&str, Vec<_>> = HashMap::new();
    for (&(device, feed), posts) in shown {
        shown_by_feed.entry(feed).or_default().push((device, posts));
        // The shown posts of a feed that nobody exported count as unchecked.
        posts_by_feed.entry(feed).or_default();
    }
    let revocation_checker = RevocationChecker::new(history);
    let mut unchecked_ids = HashSet::new();
    for (feed, posts) in posts_by_feed {
        let reference = ReferenceFeed::new(feed.parse().with_context(|| format!("malformed feed ID {feed}"))?, posts);
        count_posts(&reference, report);
        let shown = shown_by_feed.remove(feed).unwrap_or_default();
        revocation_checker.check_feed(&reference, &shown, report);
        let mut exported_ids = HashSet::new();
        let mut exports: HashMap<&str, (&Record, &[String])> = HashMap::new();
        let (mut previous_timelines, mut member_lists) = (HashMap::new(), HashMap::new());
        for (record, operation) in history.iterate_feed_operations(feed) {
            match operation {
                Operation::Export { ids, .. } => {
                    exports.insert(&record.device, (record, ids));
                    let new_ids = ids.iter().filter(|id| exported_ids.insert(*id));
                    new_ids.for_each(|id| reference.check_encryption(record, id, report));
                }
                Operation::Members { identities, .. } => {
                    member_lists.insert(&record.device, identities);
                }
                Operation::Timeline(timeline) => {
                    let members = member_lists.remove(&record.device);
                    reference.check_timeline(record, timeline, report);
                    let previous = previous_timelines.insert(&record.device, (record, &timeline.summary.digest));
                    let export = exports.get(&*record.device).filter(|(export, _)| export.end_us <= record.start_us);
                    let Some((export, ids)) = export else { continue };
                    reference.check_export(ids, record, timeline, report);
                    let is_unchanged = previous.is_some_and(|(previous, digest)| {
                        previous.end_us <= export.start_us && *digest == timeline.summary.digest
                    });
                    if is_unchanged && timeline.is_stable {
                        reference.check_labels_and_members(ids, (record, timeline), members, report);
                    }
                }
                Operation::PostState { id, verdict, parents, .. } => {
                    reference.check_state(record, id, *verdict, parents, report);
                }
                _ => {}
            }
        }
        for (device, posts) in shown {
            for (&id, first) in posts {
                // A post that was lost with a wiped device before any export cannot be checked.
                let is_exported_later = exports.get(device).is_some_and(|(export, _)| export.start_us > first.end_us);
                if !reference.posts.contains_key(id) && !is_exported_later {
                    unchecked_ids.insert(id);
                    continue;
                }
                report.assert(Promise::ShownPostsAreValid, first, reference.display_indexes.contains_key(id), || {
                    let is_rejected = reference.posts.contains_key(id);
                    let reason =
                        if is_rejected { "the reference rules reject it" } else { "no export has it with its past" };
                    format!("post {id} of feed {feed:.12} is shown, but {reason}")
                });
            }
        }
    }
    report.add_count("unchecked_shown_posts", unchecked_ids.len());
    Ok(())
}

fn count_posts(reference: &ReferenceFeed, report: &mut Report) {
    let mut add_count = |name, count| report.add_count(name, count);
    add_count("invalid_posts", reference.posts.len() - reference.content_parents.len());
    for post in reference.model.iterate_valid_posts().filter(|post| post.tangle() == reference.feed) {
        match post.kind() {
            Kind::Content => add_count("content_posts", 1),
            Kind::Grant { .. } => add_count("grants", 1),
            Kind::Revoke { .. } => add_count("member_revocations", 1),
            Kind::KeyNotice => add_count("key_notices", 1),
            _ => {}
        }
    }
}
