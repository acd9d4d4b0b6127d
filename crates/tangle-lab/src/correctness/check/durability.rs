//! Saved, shown and held posts are not lost.

use std::collections::{HashMap, HashSet};

use super::history::{History, ShownPosts, iterate_before};
use super::record::{Operation, Verdict};
use super::{Promise, Report};

pub fn check_saved_posts(history: &History, report: &mut Report) {
    let saved = history.collect_saved_posts();
    report.add_count("saved_posts", saved.values().map(|posts| posts.len()).sum());
    for (record, timeline) in history.iterate_timelines().filter(|(_, timeline)| timeline.is_read_back) {
        let feed = timeline.summary.feed.as_str();
        let expected = iterate_before(saved.get(feed), record.start_us);
        report.assert_superset(Promise::SavedPostsSurvive, record, (feed, &timeline.ids), expected, "saved posts");
    }
}

/// A post is not accepted while its device cannot store it, and not saved while two relays cannot.
pub fn check_unavailable_storage(history: &History, report: &mut Report) {
    let request_times = history.collect_request_times();
    for outage in history.records.iter().filter(|record| matches!(record.operation, Operation::StorageUnavailable)) {
        let mut new_ids = HashSet::new();
        let is_new = |text: &str| request_times.get(text).is_some_and(|&time_us| time_us > outage.start_us);
        for (record, operation) in history.iterate_operations().take_while(|(other, _)| other.end_us < outage.end_us) {
            let (id, is_saved) = match operation {
                Operation::PublishAccepted { text, id, is_saved, .. } if is_new(text) => {
                    new_ids.insert(id);
                    (id, *is_saved)
                }
                Operation::PostState { id, is_saved, .. } if new_ids.contains(id) => (id, *is_saved),
                _ => continue,
            };
            if outage.device.is_empty() {
                report.assert(Promise::SavedNeedsDisks, record, !is_saved, || {
                    format!("post {id} is called saved, although at most one relay could store it")
                });
            } else {
                report.assert(Promise::SavedNeedsDisks, record, record.device != outage.device, || {
                    format!("post {id} is accepted, although its device could not store it")
                });
            }
        }
    }
}

pub fn check_shown_posts_stay(history: &History, shown: &ShownPosts, report: &mut Report) {
    for (record, timeline) in history.iterate_timelines() {
        let feed = timeline.summary.feed.as_str();
        let expected = iterate_before(shown.get(&(&*record.device, feed)), record.start_us);
        report.assert_superset(Promise::ShownPostsStay, record, (feed, &timeline.ids), expected, "posts shown earlier");
    }
}

pub fn check_held_posts(history: &History, shown: &ShownPosts, report: &mut Report) {
    let mut held_since = HashMap::new();
    for (record, operation) in history.iterate_operations() {
        let Operation::PostState { feed, id, verdict, .. } = operation else { continue };
        let first_shown = shown.get(&(&*record.device, feed.as_str())).and_then(|posts| posts.get(id.as_str()));
        if first_shown.is_some_and(|first| first.end_us < record.start_us) {
            report.assert(Promise::ShownPostsStay, record, *verdict == Verdict::Valid, || {
                format!("post {id} was shown, and now has the verdict {verdict:?}")
            });
        }
        if held_since.get(&(&record.device, id)).is_some_and(|&time_us| time_us < record.start_us) {
            report.assert(Promise::HeldPostsAreKept, record, *verdict != Verdict::Unknown, || {
                format!("post {id} was held, and is now unknown")
            });
        }
        if *verdict == Verdict::Held {
            held_since.entry((&record.device, id)).or_insert(record.end_us);
        }
    }
    report.add_count("held_posts", held_since.len());
}

pub fn check_crashes(history: &History, report: &mut Report) {
    for (record, operation) in history.iterate_operations() {
        if let Operation::Crash { log_tail } = operation {
            report.assert(Promise::NoCrash, record, false, || format!("the process ended by itself: {log_tail}"));
        }
    }
}

pub fn check_downloads(history: &History, report: &mut Report) {
    for (record, operation) in history.iterate_operations() {
        if let Operation::Download { id, error } = operation {
            report.assert(Promise::SavedFilesSurvive, record, error.is_none(), || {
                format!("the file of post {id} cannot be downloaded: {}", error.as_deref().unwrap_or_default())
            });
        }
    }
}
