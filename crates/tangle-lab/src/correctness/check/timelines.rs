//! Timelines agree with each other and with the event streams.

use std::collections::{HashMap, HashSet};

use super::history::History;
use super::record::{Operation, Record};
use super::{Promise, Report};

/// Equal digests mean equal posts, order, labels and deletions.
pub fn check_agreement(history: &History, report: &mut Report) {
    let mut first_by_digest = HashMap::new();
    for (record, timeline) in history.iterate_timelines().filter(|(_, timeline)| timeline.is_stable) {
        let summary = &timeline.summary;
        let (other_record, other) =
            *first_by_digest.entry((&summary.feed, &summary.digest)).or_insert((record, timeline));
        let is_equal = (&timeline.ids, &timeline.labelled_ids, &timeline.deleted_ids)
            == (&other.ids, &other.labelled_ids, &other.deleted_ids);
        report.assert(Promise::TimelinesAgree, record, is_equal && summary.post_count == timeline.ids.len(), || {
            format!(
                "feed {:.12} has post_count {} and lists {} posts ({} labelled); with the same digest, {} listed {} ({}) at {}",
                summary.feed,
                summary.post_count,
                timeline.ids.len(),
                timeline.labelled_ids.len(),
                other_record.device,
                other.ids.len(),
                other.labelled_ids.len(),
                other_record.start_us
            )
        });
    }
}

/// One total order explains all timelines, on all devices and at all times: their adjacent pairs form no cycle.
pub fn check_order(history: &History, report: &mut Report) {
    let mut successors: HashMap<&str, HashSet<&str>> = HashMap::new();
    let mut predecessor_counts: HashMap<&str, usize> = HashMap::new();
    for pair in history.iterate_timelines().flat_map(|(_, timeline)| timeline.ids.windows(2)) {
        if successors.entry(&pair[0]).or_default().insert(&pair[1]) {
            *predecessor_counts.entry(&pair[1]).or_default() += 1;
        }
    }
    let mut sources: Vec<_> = successors.keys().copied().filter(|id| !predecessor_counts.contains_key(id)).collect();
    while let Some(id) = sources.pop() {
        for successor in successors.remove(id).unwrap_or_default() {
            let count = predecessor_counts.get_mut(successor).expect("each edge was counted");
            *count -= 1;
            if *count == 0 {
                sources.push(successor);
            }
        }
    }
    // The posts that remain are on a cycle or after one.
    for (record, timeline) in history.iterate_timelines() {
        let unsorted_id = timeline.ids.iter().find(|id| successors.contains_key(id.as_str()));
        report.assert(Promise::OrderIsStable, record, unsorted_id.is_none(), || {
            format!(
                "timelines of feed {:.12} contradict each other from post {unsorted_id:?} on",
                timeline.summary.feed
            )
        });
    }
}

/// A stream that is resumed from its last event has each shown post exactly once.
pub fn check_events(history: &History, report: &mut Report) {
    let mut streamed: HashMap<&str, HashSet<&str>> = HashMap::new();
    let mut latest_timelines: HashMap<&str, HashMap<&str, (&Record, &[String])>> = HashMap::new();
    for (record, operation) in history.iterate_operations() {
        match operation {
            Operation::Timeline(timeline) => {
                let timelines = latest_timelines.entry(&record.device).or_default();
                timelines.insert(&timeline.summary.feed, (record, &timeline.ids));
            }
            Operation::Events { posts, is_complete, .. } => {
                let streamed = streamed.entry(&record.device).or_default();
                for (_, id) in posts {
                    report.assert(Promise::Events, record, streamed.insert(id), || format!("post {id} has two events"));
                }
                let timelines = latest_timelines.get(&*record.device).filter(|_| *is_complete).into_iter().flatten();
                for (feed, (_, ids)) in timelines.filter(|(_, (read, _))| read.end_us <= record.start_us) {
                    let missing_id = ids.iter().find(|id| !streamed.contains(id.as_str()));
                    report.assert(Promise::Events, record, missing_id.is_none(), || {
                        format!("post {missing_id:?} of feed {feed:.12} is shown, but had no event")
                    });
                }
            }
            _ => {}
        }
    }
}
