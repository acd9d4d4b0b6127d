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
            Operation::PostContent(post) => {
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
    report.counts.insert("accepted_publishes", accepted_ids.len());
    let refused = attempts_by_text.values().filter(|attempts| attempts.unrefused_count == 0);
    report.counts.insert("refused_publishes", refused.count());
}
