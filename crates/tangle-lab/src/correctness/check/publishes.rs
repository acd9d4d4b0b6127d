//! Each publish makes at most one post, and each post comes from a publish.

use std::collections::{HashMap, HashSet};

use super::history::History;
use super::record::Operation;
use super::{Promise, Report};

struct Attempts<'a> {
    device: &'a str,
    feed: &'a str,
    unrefused_count: isize,
}

/// That an accepted post appears at all follows from the checks of shown posts and of convergence.
pub fn check_exactly_once(history: &History, report: &mut Report) {
    let accounts = history.collect_accounts();
    let mut attempts_by_text = HashMap::new();
    for (record, operation) in history.iterate_operations() {
        if let Operation::PublishRequest { feed, text } = operation {
            let attempts = Attempts { device: &record.device, feed, unrefused_count: 0 };
            attempts_by_text.entry(text).or_insert(attempts).unrefused_count += 1;
        } else if let Operation::PublishRefused { text } = operation
            && let Some(attempts) = attempts_by_text.get_mut(text)
        {
            attempts.unrefused_count -= 1;
        }
    }

    let (mut ids_by_text, mut texts_by_id, mut accepted_ids) = (HashMap::new(), HashMap::new(), HashSet::new());
    for (record, operation) in history.iterate_operations() {
        let (id, text) = match operation {
            Operation::PublishAccepted { id, text, .. } => {
                accepted_ids.insert(id);
                (id, text)
            }
            // `check_deletions` covers a post without text.
            Operation::PostContent(post) if !post.text.is_empty() => {
                let attempts = attempts_by_text.get(&post.text);
                let account = attempts
                    .filter(|attempts| attempts.feed == post.feed)
                    .and_then(|attempts| accounts.get(attempts.device));
                let is_authentic =
                    account.is_some_and(|account| (account.identity, account.key) == (&post.identity, &post.key));
                report.assert(Promise::ExactlyOnce, record, is_authentic, || format!("nobody published {post:?}"));
                let is_refused = attempts.is_some_and(|attempts| attempts.unrefused_count == 0);
                report.assert(Promise::UnauthorizedWritesAreRefused, record, !is_refused, || {
                    format!("post {} is shown, although every attempt to publish it was refused", post.id)
                });
                (&post.id, &post.text)
            }
            Operation::Timeline(timeline) => {
                let has_duplicates = timeline.ids.iter().collect::<HashSet<_>>().len() < timeline.ids.len();
                report.assert(Promise::ExactlyOnce, record, !has_duplicates, || {
                    format!("feed {:.12} lists a post twice", timeline.summary.feed)
                });
                continue;
            }
            _ => continue,
        };
        let (first_id, first_text) = (*ids_by_text.entry(text).or_insert(id), *texts_by_id.entry(id).or_insert(text));
        report.assert(Promise::ExactlyOnce, record, first_id == id && first_text == text, || {
            format!(
                "post {id} has the text {text:?}; earlier, that text was post {first_id} and that post {first_text:?}"
            )
        });
    }
    report.add_count("accepted_publishes", accepted_ids.len());
    let refused = attempts_by_text.values().filter(|attempts| attempts.unrefused_count == 0);
    report.add_count("refused_publishes", refused.count());
}

/// The author's device has all posts of a batch or none. Other devices may get them in parts.
pub fn check_batches(history: &History, report: &mut Report) {
    let (mut batches, mut ids_by_text) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
    for (record, operation) in history.iterate_operations() {
        match operation {
            Operation::BatchRequest { feed, texts } => {
                batches.entry((&record.device, feed)).or_default().push((record.start_us, texts));
            }
            Operation::PostContent(post) => drop(ids_by_text.insert(&post.text, &post.id)),
            _ => {}
        }
    }
    report.add_count("batches", batches.values().map(Vec::len).sum());
    for (record, timeline) in history.iterate_timelines().filter(|(_, timeline)| timeline.is_stable) {
        let Some(batches) = batches.get(&(&record.device, &timeline.summary.feed)) else { continue };
        let ids: HashSet<_> = timeline.ids.iter().collect();
        for (_, texts) in batches.iter().filter(|(start_us, _)| *start_us < record.end_us) {
            let count = texts.iter().filter(|text| ids_by_text.get(text).is_some_and(|id| ids.contains(id))).count();
            report.assert(Promise::BatchesAreAtomic, record, count == 0 || count == texts.len(), || {
                format!("the timeline has {count} of the {} posts of the batch with {:?}", texts.len(), texts[0])
            });
        }
    }
}
