//! Readers converge within 10 seconds of healing, and a feed that is called current is complete.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::history::{Account, HealedInterval, History, iterate_before};
use super::record::{CONVERGENCE_LIMIT_US, Operation, Record, Summary};
use super::{Promise, Report};

pub fn check_convergence(history: &History, report: &mut Report) {
    let (accounts, permanent_roles) = (history.collect_accounts(), history.collect_permanent_roles());
    for interval in history.iterate_healed_intervals() {
        let (start_us, end_us) = (interval.record.start_us, interval.record.end_us);
        let devices = interval.devices.iter().filter_map(|device| accounts.get_key_value(device.as_str()));
        let live_devices = devices.filter(|(_, account)| !history.is_key_revocation_requested(account.key, end_us));
        let live_devices: BTreeMap<_, _> = live_devices.map(|(device, account)| (*device, account)).collect();
        let mut last_change_us = None;
        for (feed, (is_public, _)) in history.collect_feeds() {
            let records = history.iterate_feed_operations(feed).map(|(record, _)| record);
            let records: Vec<_> = records.filter(|record| (start_us..=end_us).contains(&record.end_us)).collect();
            // Membership is another device's list, so that a device cannot exempt itself by not receiving its grant.
            let members = records.iter().rev().find_map(|record| match &record.operation {
                Operation::Members { identities, .. } => Some(identities),
                _ => None,
            });
            let is_reader = |account: &Account| {
                account.feeds.iter().any(|followed| followed == feed)
                    && (is_public
                        || permanent_roles.contains(&(feed, account.identity))
                        || members.is_none_or(|members| members.iter().any(|member| member == account.identity)))
            };
            let readers = live_devices.iter().filter(|(_, account)| is_reader(account)).map(|(device, _)| *device);
            let readers: BTreeSet<_> = readers.collect();
            let summaries = records
                .iter()
                .filter_map(|record| Some((*record, get_summary(record)?)))
                .filter(|(record, _)| readers.contains(&*record.device));
            let summaries: Vec<_> = summaries.collect();
            check_feed(history, &interval, feed, &readers, &summaries, report);
            // A poll is recorded only if it differs from the previous one.
            let polls = summaries.iter().filter(|(record, _)| matches!(record.operation, Operation::Summary(_)));
            last_change_us = polls.map(|(record, _)| record.end_us).chain(last_change_us).max();
        }
        let must_be_saved = !interval.has_writes && has_uplink(history, &interval);
        for record in history.records.iter().filter(|record| interval.is_after_limit(record) && must_be_saved) {
            if let Operation::Outbox { unsaved_count } = record.operation
                && live_devices.contains_key(&*record.device)
            {
                report.assert(Promise::OwnPostsGetSaved, record, unsaved_count == 0, || {
                    format!(
                        "{unsaved_count} posts are unsaved {} ms after healing",
                        (record.start_us - start_us) / 1000
                    )
                });
            }
        }
        if let Some(last_change_us) = last_change_us {
            report.convergence_ms.push((last_change_us - start_us) / 1000);
            report.load_averages.push(interval.load_average);
        }
    }
}

fn has_uplink(history: &History, interval: &HealedInterval) -> bool {
    let mut cuts = history.records.iter().filter(|record| matches!(record.operation, Operation::UplinkCut));
    !cuts.any(|cut| cut.start_us <= interval.record.start_us && interval.record.end_us <= cut.end_us)
}

fn get_summary(record: &Record) -> Option<&Summary> {
    match &record.operation {
        Operation::Summary(summary) => Some(summary),
        Operation::Timeline(timeline) => Some(&timeline.summary),
        _ => None,
    }
}

fn check_feed(
    history: &History,
    interval: &HealedInterval,
    feed: &str,
    readers: &BTreeSet<&str>,
    summaries: &[(&Record, &Summary)],
    report: &mut Report,
) {
    let start_us = interval.record.start_us;
    let expected: BTreeSet<_> = history
        .iterate_feed_operations(feed)
        .take_while(|(record, _)| record.end_us < start_us)
        .filter_map(|(record, operation)| match operation {
            Operation::PublishAccepted { id, is_saved, .. }
            | Operation::PostState { id, is_saved: is_saved @ true, .. } => {
                (*is_saved || interval.devices.contains(&record.device)).then_some(id.as_str())
            }
            _ => None,
        })
        .collect();
    let late_summaries = summaries.iter().filter(|(record, _)| interval.is_after_limit(record));
    let mut digest_counts = BTreeMap::new();
    late_summaries.clone().for_each(|(_, summary)| *digest_counts.entry(&summary.digest).or_insert(0) += 1);
    let common_digest = digest_counts.into_iter().max_by_key(|(_, count)| *count).map(|(digest, _)| digest);

    let (mut unread_devices, has_uplink) = (readers.clone(), has_uplink(history, interval));
    for (record, summary) in late_summaries {
        let context =
            format!("{} ms after healing, at load {}", (record.start_us - start_us) / 1000, interval.load_average);
        let has_common_digest = Some(&summary.digest) == common_digest;
        report.assert(
            Promise::Convergence,
            record,
            (has_common_digest || interval.has_writes) && summary.is_current == has_uplink,
            || format!("{context}: has the most common digest: {has_common_digest}; {summary:?}"),
        );
        if let Operation::Timeline(timeline) = &record.operation {
            unread_devices.remove(&*record.device);
            let is_due = |id: &&String| !interval.has_writes || expected.contains(id.as_str());
            let pending_id = timeline.pending_ids.iter().find(is_due);
            report.assert(Promise::Convergence, record, pending_id.is_none(), || {
                format!("{context}: the text of post {pending_id:?} in feed {feed:.12} has not arrived")
            });
            let description = format!("accepted posts {context}");
            report.assert_superset(
                Promise::Convergence,
                record,
                (feed, &timeline.ids),
                expected.iter().copied(),
                &description,
            );
        }
    }
    report.assert(Promise::Convergence, interval.record, unread_devices.is_empty(), || {
        format!("feed {feed:.12} could not be read on {unread_devices:?} after the limit")
    });
}

/// A feed that is current on a connection has the posts that were saved before a healed interval that lasted 10 seconds
/// and preceded the connection. If only homes sign receipts, it has every post that was saved before the
/// connection.
pub fn check_current_feeds(history: &History, report: &mut Report) {
    let (accounts, feeds, saved) = (history.collect_accounts(), history.collect_feeds(), history.collect_saved_posts());
    let intervals: Vec<_> = history.iterate_healed_intervals().map(|interval| interval.record).collect();
    let mut disconnections: HashMap<&str, Vec<u64>> = HashMap::new();
    for record in history.records.iter().filter(|record| matches!(record.operation, Operation::Disconnected)) {
        disconnections.entry(&record.device).or_default().push(record.start_us);
    }
    let permanent_roles = history.collect_permanent_roles();
    let only_homes_record =
        history.records.iter().find(|record| matches!(record.operation, Operation::AllRelaysAreHomes));
    for (record, timeline) in history.iterate_timelines().filter(|(_, timeline)| timeline.summary.is_current) {
        let feed = timeline.summary.feed.as_str();
        let times = disconnections.get(&*record.device).into_iter().flatten();
        let Some(&disconnected_us) = times.filter(|&&time_us| time_us < record.start_us).max() else { continue };
        let interval = intervals
            .iter()
            .rfind(|interval| interval.start_us + CONVERGENCE_LIMIT_US <= interval.end_us.min(disconnected_us));
        let has_only_homes = only_homes_record.is_some_and(|record| record.end_us < disconnected_us);
        let Some(saved_us) = has_only_homes.then_some(disconnected_us).or(interval.map(|interval| interval.start_us))
        else {
            continue;
        };
        let (Some(account), Some((is_public, _))) = (accounts.get(&*record.device), feeds.get(feed)) else { continue };
        // A reader whose access has ended is current with less than the whole feed.
        let has_full_access = *is_public || permanent_roles.contains(&(feed, account.identity));
        if has_full_access && !history.is_key_revocation_requested(account.key, record.end_us) {
            let expected = iterate_before(saved.get(feed), saved_us);
            let description = "posts that were saved before this connection, and is current";
            report.assert_superset(Promise::CurrentIsComplete, record, (feed, &timeline.ids), expected, description);
        }
    }
}
