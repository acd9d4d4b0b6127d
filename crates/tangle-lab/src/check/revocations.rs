//! What a revocation in a post's causal past means for that post's readers and authors.
//!
//! A peer that has a post has its whole past, so these statements hold at all times, also during partitions.

use std::collections::{BTreeMap, HashMap, HashSet};

use tangle_core::{Kind, Post, PostId};

use super::access::find_replication_time;
use super::graph::JudgedFeed;
use super::history::{Account, FirstRecords, History};
use super::record::{Operation, Record, abbreviate_id};
use super::{Promise, Report};

pub struct RevocationChecker<'a> {
    history: &'a History,
    accounts: HashMap<&'a str, Account<'a>>,
    feeds: BTreeMap<&'a str, (bool, &'a Record)>,
    local_posts: HashSet<(&'a str, &'a str)>,
    recovered_devices: Vec<&'a str>,
}

impl<'a> RevocationChecker<'a> {
    pub fn new(history: &'a History) -> Self {
        let recoveries = history.records.iter().filter(|record| matches!(record.operation, Operation::Recovered));
        Self {
            history,
            accounts: history.collect_accounts(),
            feeds: history.collect_feeds(),
            local_posts: history.collect_local_posts(),
            recovered_devices: recoveries.map(|record| &*record.device).collect(),
        }
    }

    /// `shown` has each device's posts of the feed.
    pub fn check_feed(&self, judged: &JudgedFeed, shown: &[(&str, &FirstRecords)], report: &mut Report) {
        let feed = judged.feed.to_string();
        let is_public = self.feeds.get(feed.as_str()).is_none_or(|(is_public, _)| *is_public);
        for (device, posts) in shown {
            let Some(account) = self.accounts.get(device) else { continue };
            let synced_posts = posts.iter().filter(|(id, _)| !self.local_posts.contains(&(*device, **id)));
            let synced_posts: Vec<_> =
                synced_posts.filter_map(|(id, first)| Some((judged.posts.get(*id)?, *first))).collect();
            check_revoked_key(judged, account, &synced_posts, report);
            if !is_public {
                check_removed_member(self.history, judged, account, &synced_posts, report);
            }
        }
        for (record, _) in self.history.iterate_feed_operations(&feed) {
            check_past_of_removal(self.history, judged, record, report);
        }
        for account in self.recovered_devices.iter().filter_map(|device| self.accounts.get(device)) {
            let posts = shown.iter().flat_map(|(_, posts)| *posts);
            check_recovery(
                judged,
                account,
                posts.filter_map(|(id, first)| Some((judged.posts.get(*id)?, *first))),
                report,
            );
        }
    }
}

fn list_valid_ids(judged: &JudgedFeed, is_selected: impl Fn(&Kind) -> bool) -> Vec<PostId> {
    judged.model.iterate_valid_posts().filter(|post| is_selected(post.kind())).map(Post::id).collect()
}

/// No peer sends a key a post that has this key's revocation in its past.
fn check_revoked_key(judged: &JudgedFeed, account: &Account, posts: &[(&Post, &Record)], report: &mut Report) {
    let revocations = list_valid_ids(
        judged,
        |kind| matches!(kind, Kind::RevokeKey { keys } if keys.iter().any(|key| key.to_string() == account.key)),
    );
    for (post, first) in posts.iter().filter(|_| !revocations.is_empty()) {
        let Some(past) = judged.model.get_control_past(&post.id()) else { continue };
        report.assert(Promise::ReadAccess, first, !revocations.iter().any(|id| past.contains(id)), || {
            format!("post {} is shown to a key whose revocation is in its past", abbreviate_id(post.id()))
        });
    }
}

/// No peer sends a person a post in whose past all grants that were ever requested for that person are cancelled.
fn check_removed_member(
    history: &History,
    judged: &JudgedFeed,
    account: &Account,
    posts: &[(&Post, &Record)],
    report: &mut Report,
) {
    let Ok(identity) = account.identity.parse() else { return };
    if list_valid_ids(judged, |kind| matches!(kind, Kind::Revoke { identities, .. } if identities.contains(&identity)))
        .is_empty()
    {
        return;
    }
    let grants =
        list_valid_ids(judged, |kind| matches!(kind, Kind::Grant { identities, .. } if identities.contains(&identity)));
    let requests = history.iterate_feed_operations(&judged.feed.to_string()).filter(
        |(_, operation)| matches!(operation, Operation::GrantRequest { identity, .. } if identity == account.identity),
    );
    let request_times: Vec<_> = requests.map(|(record, _)| record.start_us).collect();
    for (post, first) in posts {
        let Some(past) = judged.model.get_control_past(&post.id()) else { continue };
        let request_count = request_times.iter().filter(|&&time_us| time_us < first.end_us).count();
        if grants.iter().filter(|id| past.contains(id)).count() >= request_count {
            let has_role = judged.model.has_live_role(judged.feed, identity, past);
            report.assert(Promise::RemovedMembersStopReading, first, has_role, || {
                format!("post {} is shown to a member whose removal is in its past", abbreviate_id(post.id()))
            });
        }
    }
}

/// A removed member's connected devices get the past of the removal.
fn check_past_of_removal(history: &History, judged: &JudgedFeed, removal: &Record, report: &mut Report) {
    let Operation::MemberRemoved { feed, identity, id } = &removal.operation else { return };
    let Some(past) = judged.posts.get(id).and_then(|post| judged.model.list_past(&post.id())) else { return };
    let Some(replicated_us) = find_replication_time(history, removal) else { return };
    let content = past.iter().filter_map(|id| judged.model.get_valid_post(id));
    let content = content.filter(|post| *post.kind() == Kind::Content);
    let expected: Vec<_> = content.map(|post| abbreviate_id(post.id())).collect();
    let accounts = history.collect_accounts();
    for interval in history.iterate_healed_intervals().filter(|interval| interval.record.end_us >= replicated_us) {
        for (record, timeline) in history.iterate_timelines().filter(|(record, _)| interval.is_after_limit(record)) {
            let is_entitled = accounts.get(&*record.device).is_some_and(|account| {
                account.identity == identity && !history.is_key_revocation_requested(account.key, record.end_us)
            });
            if is_entitled && timeline.summary.feed == *feed && interval.devices.contains(&record.device) {
                let (ids, expected) = ((feed.as_str(), &*timeline.ids), expected.iter().map(String::as_str));
                let description = "posts in the past of this member's removal";
                report.assert_superset(Promise::RemovedMembersStopReading, record, ids, expected, description);
            }
        }
    }
}

/// No post of an old key is shown that descends from a post of the recovered device. This does not rely on the
/// verdicts of the reference rules, so it also tests those.
fn check_recovery<'a>(
    judged: &JudgedFeed,
    recovered: &Account,
    shown_posts: impl Iterator<Item = (&'a Post, &'a Record)>,
    report: &mut Report,
) {
    let is_new_key = |post: &Post| post.header().key.to_string() == recovered.key;
    let mut descendants: HashSet<_> = judged.posts.values().filter(|post| is_new_key(post)).map(Post::id).collect();
    loop {
        let is_child = |post: &&Post| post.header().parents.iter().any(|parent| descendants.contains(parent));
        let children: Vec<_> = judged.posts.values().filter(is_child).map(Post::id).collect();
        let previous_count = descendants.len();
        descendants.extend(children);
        if descendants.len() == previous_count {
            break;
        }
    }
    for (post, first) in shown_posts.filter(|(post, _)| post.identity().to_string() == recovered.identity) {
        report.assert(Promise::RecoveryIsFinal, first, is_new_key(post) || !descendants.contains(&post.id()), || {
            format!("post {} of an old key is shown, and has the recovery in its past", abbreviate_id(post.id()))
        });
    }
}
