//! Deleted text is not served, also after the revocation of the key that deleted it, and no other text disappears.

use std::collections::{HashMap, HashSet};

use super::history::{FirstRecords, History, iterate_before};
use super::record::Operation;
use super::{Promise, Report};

pub fn check_deletions(history: &History, report: &mut Report) {
    let (mut requested_ids, saved) = (HashSet::new(), history.collect_saved_posts());
    let mut deleted_by_feed: HashMap<(&str, &str), FirstRecords> = HashMap::new();
    let mut deleted_since: HashMap<(&str, &str), u64> = HashMap::new();
    for (record, operation) in history.iterate_operations() {
        let (feed, ids) = match operation {
            Operation::DeletionRequest { id } => {
                requested_ids.insert(id.as_str());
                continue;
            }
            Operation::PostContent(post) if post.text.is_empty() => {
                report.assert(Promise::DeletedText, record, requested_ids.contains(&*post.id), || {
                    format!("post {} has no text, and nobody deleted it", post.id)
                });
                continue;
            }
            Operation::TextSearch { id, route, is_found } => {
                if deleted_since.get(&(&*record.device, id.as_str())).is_some_and(|&time_us| time_us < record.start_us)
                {
                    report.assert(Promise::DeletedText, record, !is_found, || {
                        format!("{route} returns the text of the deleted post {id}")
                    });
                }
                continue;
            }
            Operation::Deleted { feed, id } => (feed.as_str(), std::slice::from_ref(id)),
            Operation::Timeline(timeline) => {
                let feed = timeline.summary.feed.as_str();
                let expected = iterate_before(deleted_by_feed.get(&(&*record.device, feed)), record.start_us);
                let ids = (feed, &*timeline.deleted_ids);
                report.assert_superset(Promise::DeletedText, record, ids, expected, "earlier deletions");
                let is_saved = |id: &&String| saved.get(feed).is_some_and(|posts| posts.contains_key(id.as_str()));
                let textless_ids = timeline.deleted_ids.iter().chain(timeline.pending_ids.iter().filter(is_saved));
                for id in textless_ids.filter(|_| timeline.is_read_back) {
                    report.assert(Promise::DeletedText, record, requested_ids.contains(id.as_str()), || {
                        format!("post {id} has no text, and nobody deleted it")
                    });
                }
                (feed, timeline.deleted_ids.as_slice())
            }
            _ => continue,
        };
        for id in ids {
            deleted_by_feed.entry((&record.device, feed)).or_default().entry(id).or_insert(record);
            deleted_since.entry((&record.device, id)).or_insert(record.end_us);
        }
    }
    report.add_count("deletions", requested_ids.len());
}
