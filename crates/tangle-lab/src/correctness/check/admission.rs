//! Invites, uploads of revoked keys and archives are admitted only within their limits.

use std::collections::{HashMap, HashSet};

use super::history::{History, ShownPosts};
use super::record::{CONVERGENCE_LIMIT_US, Operation, Record};
use super::{Promise, Report};

pub fn check_invites(history: &History, report: &mut Report) {
    let (mut remaining_counts, mut end_times) = (HashMap::new(), HashMap::new());
    let mut removals = HashSet::new();
    for (record, operation) in history.iterate_operations() {
        match operation {
            Operation::Invite { invite, max_use_count } => drop(remaining_counts.insert(invite, *max_use_count)),
            Operation::InviteEnded { invite } => drop(end_times.entry(invite).or_insert(record.end_us)),
            Operation::InvitePredatesRemoval { invite } => drop(removals.insert((&record.device, invite))),
            Operation::InviteUse { invite, is_admitted } => {
                let has_ended = end_times.get(invite).is_some_and(|&time_us| time_us <= record.start_us)
                    || removals.contains(&(&record.device, invite));
                let remaining_count = remaining_counts.entry(invite).or_default();
                let is_usable = !has_ended && *remaining_count > 0;
                report.assert(Promise::InviteLimits, record, is_usable || !is_admitted, || {
                    format!("invite {invite} admitted this device; ended: {has_ended}, uses left: {remaining_count}")
                });
                *remaining_count = remaining_count.saturating_sub(usize::from(*is_admitted));
            }
            _ => {}
        }
    }
}

pub fn check_joins(history: &History, report: &mut Report) {
    for (record, operation) in history.iterate_operations() {
        if let Operation::JoinState { feed, is_pending } = operation
            && history.iterate_healed_intervals().any(|interval| interval.is_after_limit(record))
        {
            report.assert(Promise::JoinsAreAnswered, record, !is_pending, || {
                format!("the request to join feed {feed:.12} has neither a role nor a reason")
            });
        }
    }
}

/// A removal reaches the members in the usual time, although the relays refuse its author's other posts.
pub fn check_removals_past_quota(history: &History, report: &mut Report) {
    for interval in history.records.iter().filter(|record| matches!(record.operation, Operation::QuotaExhausted)) {
        let is_inside = |record: &Record| record.start_us >= interval.start_us && record.end_us <= interval.end_us;
        for (removal, operation) in history.iterate_operations().filter(|(record, _)| is_inside(record)) {
            let Operation::MemberRemoved { feed, identity, .. } = operation else { continue };
            for (record, operation) in history.iterate_feed_operations(feed).filter(|(record, _)| is_inside(record)) {
                if let Operation::Members { identities, .. } = operation
                    && record.start_us >= removal.end_us + CONVERGENCE_LIMIT_US
                {
                    report.assert(Promise::RemovalsPassQuotas, record, !identities.contains(identity), || {
                        format!("feed {feed:.12} still has the removed member {identity:.12}")
                    });
                }
            }
        }
    }
}

/// A key's first upload to a home delivers its backlog, and one after that home's grace period delivers nothing.
pub fn check_grace_periods(history: &History, shown: &ShownPosts, report: &mut Report) {
    let accounts = history.collect_accounts();
    let mut first_uploads: HashMap<_, &Record> = HashMap::new();
    for (upload, operation) in history.iterate_operations() {
        let Operation::RevokedUpload { home, grace_period_us } = operation else { continue };
        let Some(account) = accounts.get(&*upload.device) else { continue };
        let first_upload = *first_uploads.entry((account.key, home)).or_insert(upload);
        let backlog = history.iterate_operations().filter_map(|(record, operation)| match operation {
            Operation::PublishAccepted { feed, id, .. } if record.device == upload.device => {
                (record.end_us < upload.start_us).then_some((feed.as_str(), id.as_str()))
            }
            _ => None,
        });
        if std::ptr::eq(first_upload, upload) {
            let read_backs = history.iterate_timelines().filter(|(_, timeline)| timeline.is_read_back);
            for (record, timeline) in read_backs.filter(|(record, _)| record.start_us > upload.end_us) {
                let feed = timeline.summary.feed.as_str();
                let expected = backlog.clone().filter(|(other, _)| *other == feed).map(|(_, id)| id);
                let description = "posts of a revoked key's first upload";
                report.assert_superset(Promise::GracePeriod, record, (feed, &timeline.ids), expected, description);
            }
        } else if upload.start_us > first_upload.end_us + grace_period_us {
            for (feed, id) in backlog {
                let reader = shown.iter().find(|((device, other), posts)| {
                    *device != upload.device && *other == feed && posts.contains_key(id)
                });
                report.assert(Promise::GracePeriod, upload, reader.is_none(), || {
                    format!("post {id}, uploaded after the grace period, reached {:?}", reader.map(|(key, _)| key.0))
                });
            }
        }
    }
}

pub fn check_damaged_imports(history: &History, report: &mut Report) {
    for (record, operation) in history.iterate_operations() {
        if let Operation::DamagedImport { damage, status, states: [before, after] } = operation {
            report.assert(Promise::DamagedArchives, record, (400..500).contains(status) && before == after, || {
                format!("an archive with {damage} got status {status}; feeds before: {before:?}; after: {after:?}")
            });
        }
    }
}
