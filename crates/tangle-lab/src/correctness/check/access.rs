//! Revoked keys, removed members and outsiders neither write nor read, and everyone else does.

use std::collections::HashMap;

use super::history::{History, ShownPosts};
use super::record::{Operation, Record};
use super::{Promise, Report};

/// A device that has reported its own revocation accepts no new post, and one with write access refuses none.
pub fn check_writes(history: &History, report: &mut Report) {
    let request_times = history.collect_request_times();
    let (mut revoked_since, mut writable_since, mut feeds_by_text) = (HashMap::new(), HashMap::new(), HashMap::new());
    for (record, operation) in history.iterate_operations() {
        let text = match operation {
            Operation::RevocationSeen => {
                revoked_since.entry(&record.device).or_insert(record.end_us);
                continue;
            }
            Operation::WriteAccess { feed } => {
                writable_since.entry((&record.device, feed)).or_insert(record.end_us);
                continue;
            }
            Operation::PublishRequest { feed, text } => {
                feeds_by_text.insert(text, feed);
                continue;
            }
            Operation::PublishAccepted { text, .. } | Operation::PublishRefused { text } => text,
            _ => continue,
        };
        let is_accepted = matches!(operation, Operation::PublishAccepted { .. });
        if let (true, Some(revoked_us), Some(request_us)) =
            (is_accepted, revoked_since.get(&record.device), request_times.get(text.as_str()))
        {
            report.assert(Promise::UnauthorizedWritesAreRefused, record, request_us < revoked_us, || {
                format!("post {text:?} was accepted after the status said is_revoked")
            });
        }
        let writable_us = feeds_by_text.get(text).and_then(|feed| writable_since.get(&(&record.device, *feed)));
        if writable_us.is_some_and(|&time_us| time_us <= record.start_us) {
            report.assert(Promise::AuthorizedWritesAreAccepted, record, is_accepted, || {
                format!("post {text:?} of a writer with a live key was refused")
            });
        }
    }
    report.add_count("revoked_devices", revoked_since.len());
}

/// Returns when the relays have the post that `record` returned: once its device has been through a healed interval.
pub fn find_replication_time(history: &History, record: &Record) -> Option<u64> {
    let mut intervals = history.iterate_healed_intervals();
    let interval = intervals
        .find(|interval| interval.record.start_us > record.end_us && interval.devices.contains(&record.device));
    interval.map(|interval| interval.record.end_us)
}

pub fn check_reads(history: &History, shown: &ShownPosts, report: &mut Report) {
    let (accounts, feeds) = (history.collect_accounts(), history.collect_feeds());
    let (request_times, local_posts) = (history.collect_request_times(), history.collect_local_posts());
    let (mut grant_times, mut key_cutoffs, mut member_cutoffs) = (HashMap::new(), HashMap::new(), HashMap::new());
    let mut publishes = HashMap::new();
    for (record, operation) in history.iterate_operations() {
        match operation {
            Operation::GrantRequest { feed, identity, .. } => {
                grant_times.entry((feed.as_str(), identity.as_str())).or_insert(record.start_us);
            }
            Operation::KeyRevoked { key } => {
                key_cutoffs.extend(find_replication_time(history, record).map(|time_us| (key.as_str(), time_us)));
            }
            Operation::MemberRemoved { feed, identity, .. } => {
                let role = (feed.as_str(), identity.as_str());
                member_cutoffs.extend(find_replication_time(history, record).map(|time_us| (role, time_us)));
            }
            Operation::PostContent(post) => {
                publishes.extend(request_times.get(post.text.as_str()).map(|time_us| (&*post.id, (*time_us, post))));
            }
            _ => {}
        }
    }

    for (record, operation) in history.iterate_operations() {
        // An export also reveals control posts.
        let (feed, exported_ids) = match operation {
            Operation::Timeline(timeline) => (timeline.summary.feed.as_str(), &[][..]),
            Operation::Export { feed, ids } => (feed.as_str(), ids.as_slice()),
            _ => continue,
        };
        let (Some(account), Some((is_public, creation))) = (accounts.get(&*record.device), feeds.get(feed)) else {
            continue;
        };
        let is_owner = accounts.get(&*creation.device).is_some_and(|owner| owner.identity == account.identity);
        let was_granted = grant_times.get(&(feed, account.identity)).is_some_and(|&time_us| time_us < record.end_us);
        let posts = shown.get(&(&*record.device, feed)).into_iter().flatten();
        let ids = posts.filter(|(_, first)| first.end_us <= record.end_us).map(|(id, _)| *id);
        let ids = ids.chain(exported_ids.iter().map(String::as_str));
        if !(*is_public || is_owner || was_granted) {
            let leaked_id = ids.clone().next();
            report.assert(Promise::ReadAccess, record, leaked_id.is_none(), || {
                format!("post {leaked_id:?} of members-only feed {feed:.12} is shown to a person who never had a role")
            });
        }
        let member_cutoff = member_cutoffs.get(&(feed, account.identity)).filter(|_| !is_public);
        let cutoffs =
            [(Promise::ReadAccess, key_cutoffs.get(account.key)), (Promise::RemovedMembersStopReading, member_cutoff)];
        for (promise, cutoff_us) in cutoffs {
            let Some(&cutoff_us) = cutoff_us.filter(|&&time_us| time_us < record.start_us) else { continue };
            let leaked_id = ids.clone().find(|id| {
                publishes.get(id).is_some_and(|(time_us, post)| *time_us > cutoff_us && post.key != account.key)
                    && !local_posts.contains(&(&*record.device, *id))
            });
            report.assert(promise, record, leaked_id.is_none(), || {
                format!("post {leaked_id:?} of feed {feed:.12} was published after the relays had the revocation")
            });
        }
    }
}
