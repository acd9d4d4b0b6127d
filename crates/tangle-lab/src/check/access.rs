//! Revoked keys and outsiders neither write nor read.

use std::collections::HashMap;

use super::history::History;
use super::record::Operation;
use super::{Promise, Report};

fn collect_first_request_times(history: &History) -> HashMap<&str, u64> {
    let mut times = HashMap::new();
    for (record, operation) in history.iterate_operations() {
        if let Operation::PublishRequest { text, .. } = operation {
            times.entry(text.as_str()).or_insert(record.start_us);
        }
    }
    times
}

/// A device that has reported its own revocation accepts no new post.
pub fn check_revoked_writes(history: &History, report: &mut Report) {
    let request_times = collect_first_request_times(history);
    let mut revoked_since = HashMap::new();
    for (record, operation) in history.iterate_operations() {
        match operation {
            Operation::RevocationSeen => drop(revoked_since.entry(&record.device).or_insert(record.end_us)),
            Operation::PublishAccepted { text, id, .. } => {
                if let (Some(revoked_us), Some(request_us)) =
                    (revoked_since.get(&record.device), request_times.get(text.as_str()))
                {
                    report.assert(Promise::UnauthorizedWritesAreRefused, record, request_us < revoked_us, || {
                        format!("post {id} was accepted after the status said is_revoked")
                    });
                }
            }
            _ => {}
        }
    }
    report.counts.insert("revoked_devices", revoked_since.len());
}

pub fn check_reads(history: &History, report: &mut Report) {
    let (accounts, feeds) = (history.collect_accounts(), history.collect_feeds());
    let request_times = collect_first_request_times(history);
    let (mut grant_times, mut key_cutoffs, mut publishes) = (HashMap::new(), HashMap::new(), HashMap::new());
    for (record, operation) in history.iterate_operations() {
        match operation {
            Operation::GrantRequest { feed, identity, .. } => {
                grant_times.entry((feed.as_str(), identity.as_str())).or_insert(record.start_us);
            }
            // The relays know of a revocation once its author has been through a healed interval.
            Operation::KeyRevoked { key } => {
                let mut intervals = history.iterate_healed_intervals();
                let interval = intervals.find(|interval| {
                    interval.record.start_us > record.end_us && interval.devices.contains(&record.device)
                });
                key_cutoffs.extend(interval.map(|interval| (key.as_str(), interval.record.end_us)));
            }
            Operation::PostContent(post) => {
                publishes
                    .extend(request_times.get(post.text.as_str()).map(|time_us| (&*post.id, (*time_us, &post.key))));
            }
            _ => {}
        }
    }

    let shown = history.collect_shown_posts();
    for (record, timeline) in history.iterate_timelines() {
        let feed = timeline.summary.feed.as_str();
        let (Some(account), Some((is_public, creation))) = (accounts.get(&*record.device), feeds.get(feed)) else {
            continue;
        };
        let is_owner = accounts.get(&*creation.device).is_some_and(|owner| owner.identity == account.identity);
        let was_granted = grant_times.get(&(feed, account.identity)).is_some_and(|&time_us| time_us < record.end_us);
        let posts = shown.get(&(&*record.device, feed)).into_iter().flatten();
        let mut ids = posts.filter(|(_, first)| first.end_us <= record.end_us).map(|(id, _)| *id);
        if !(*is_public || is_owner || was_granted) {
            let leaked_id = ids.next();
            report.assert(Promise::ReadAccess, record, leaked_id.is_none(), || {
                format!("post {leaked_id:?} of members-only feed {feed:.12} is shown to a person who never had a role")
            });
        } else if let Some(&cutoff_us) = key_cutoffs.get(account.key).filter(|&&time_us| time_us < record.start_us) {
            let leaked_id = ids
                .find(|id| publishes.get(id).is_some_and(|&(time_us, key)| time_us > cutoff_us && key != account.key));
            report.assert(Promise::ReadAccess, record, leaked_id.is_none(), || {
                format!(
                    "post {leaked_id:?} of feed {feed:.12} is shown to a key that was revoked before its publication"
                )
            });
        }
    }
}
