//! Key notices: one in each of the person's feeds for each `revoke_key`, once the device has caught up on the feed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{Composition, Graph, KeyLevel, Kind, PostId, TangleId};
use tangle_sync::Time;

use super::conversion::{list_awaited_successors, list_upheld_successors};
use crate::Result;
use crate::error::{ErrorKind, log_failure};
use crate::node::Context;
use crate::node::feed_list::FeedList;
use crate::node::subscriptions::Subscriptions;
use crate::node::values::Table;

/// The number of `revoke_key` posts for which a feed is known to need no notice. It spares reading every feed.
const CHECKED_COUNTS: Table<usize> = Table::new("notice/1/");
/// The person's other devices wait this long for the notices of the revoking device.
const DEFERRAL: Duration = Duration::from_secs(2);
/// A device also waits this long for each earlier live device, up to `MAX_RANK`, so that only one of them posts.
const RANK_DELAY: Duration = Duration::from_secs(1);
const MAX_RANK: usize = 4;
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::node) struct Notices {
    /// The feeds that may need a notice, each with the earliest time for it. That time never moves back, so a revoked
    /// key cannot postpone a notice with further posts.
    pending: BTreeMap<TangleId, Duration>,
    /// The pending feeds to check at these times, if they are current then.
    scheduled: BTreeSet<(Duration, TangleId)>,
    /// The checks that wait for a load.
    parked: BTreeSet<(Duration, TangleId)>,
    /// The successors that the notices of pending feeds wait for, each with its feed.
    awaited_successors: BTreeSet<(TangleId, TangleId)>,
    /// The tangles that have become or ceased to be pending or awaited.
    changed: BTreeSet<TangleId>,
}

impl Notices {
    pub fn is_pending(&self, feed: &TangleId) -> bool {
        self.pending.contains_key(feed)
    }

    /// Iterates over the feeds whose notices wait for `successor`.
    pub fn iterate_waiting_feeds(&self, successor: &TangleId) -> impl Iterator<Item = TangleId> {
        let range = (*successor, PostId([0; 32]))..=(*successor, PostId([u8::MAX; 32]));
        self.awaited_successors.range(range).map(|(_, feed)| *feed)
    }

    pub fn iterate_pending_feeds(&self) -> impl ExactSizeIterator<Item = &TangleId> {
        self.pending.keys()
    }

    /// Tells whether a pending feed does lack a notice.
    pub fn is_any_due(&self, context: &mut Context) -> Result<bool> {
        self.pending.keys().try_fold(false, |is_due, feed| Ok(is_due || is_notice_due(context, *feed)?))
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.scheduled.first().map(|(time, _)| *time)
    }

    pub fn poll_changed_feed(&mut self) -> Option<TangleId> {
        self.changed.pop_first()
    }

    /// Checks all of the person's feeds after a new `revoke_key`, at once if `is_immediate`.
    pub fn schedule_all_feeds(&mut self, context: &Context, now: Time, feed_list: &FeedList, is_immediate: bool) {
        let delay = if is_immediate { Duration::ZERO } else { get_deferral(context) };
        for feed in feed_list.lists.iter().chain(&feed_list.followed).chain(&feed_list.unfollowed) {
            self.schedule_if_unchecked(context, *feed, now.monotonic + delay);
        }
    }

    /// Checks `feed` again, because a control post may have given the person a role there.
    pub fn handle_control_posts(&mut self, context: &mut Context, now: Time, feed: TangleId) -> Result<()> {
        if !context.identity.revocations.is_empty() && !self.is_pending(&feed) && is_notice_due(context, feed)? {
            CHECKED_COUNTS.delete(context.get_store_mut(), feed.as_bytes());
            self.schedule_if_unchecked(context, feed, now.monotonic + get_rank_delay(context));
        }
        Ok(())
    }

    pub fn schedule_if_unchecked(&mut self, context: &Context, feed: TangleId, time: Duration) {
        let checked_count = CHECKED_COUNTS.get(context.get_store(), feed.as_bytes()).unwrap_or(0);
        if context.identity.is_live_device() && checked_count < context.identity.revocations.len() {
            let time = *self.pending.entry(feed).and_modify(|earlier| *earlier = time.min(*earlier)).or_insert(time);
            self.scheduled.insert((time, feed));
            self.changed.insert(feed);
        } else if self.pending.remove(&feed).is_some() {
            let successors = self.awaited_successors.extract_if(.., |(_, other)| *other == feed);
            self.changed.extend(successors.map(|(successor, _)| successor));
            self.changed.insert(feed);
        }
    }

    /// Keeps the newly pending feeds that are left and deleted from being downloaded again, unless a revoked key could act
    /// there. Only the download shows whether the person has been granted a role since.
    pub fn skip_left_feeds(&mut self, context: &Context, feed_list: &FeedList) {
        for feed in &self.changed {
            let is_deleted = feed_list.is_left(feed) && !context.get_store().contains_tangle(feed);
            if is_deleted && self.pending.contains_key(feed) && !has_unchecked_revocation(context, feed) {
                self.pending.remove(feed);
            }
        }
    }

    /// Checks the pending feeds that waited for `tangle` to become current.
    pub fn handle_synced(&mut self, context: &Context, tangle: TangleId) {
        match tangle == context.identity.id {
            true => self.scheduled.extend(self.pending.iter().map(|(feed, time)| (*time, *feed))),
            false => self.scheduled.extend(self.pending.get(&tangle).map(|time| (*time, tangle))),
        }
        self.handle_successor_answer(&tangle);
    }

    /// Checks the pending feeds that waited for `successor`, which the gateway has sent or refused.
    pub fn handle_successor_answer(&mut self, successor: &TangleId) {
        for feed in Vec::from_iter(self.iterate_waiting_feeds(successor)) {
            self.scheduled.extend(self.pending.get(&feed).map(|time| (*time, feed)));
        }
    }

    pub fn handle_load(&mut self) {
        self.scheduled.append(&mut self.parked);
    }

    /// The notice in a converted feed also waits for the root of each successor, followed or not, so that it can name them. A
    /// successor that the relays lack or refuse does not hold it up.
    pub fn post_due_notices(&mut self, context: &mut Context, now: Time, subscriptions: &Subscriptions) {
        let is_current = |tangle: &TangleId| subscriptions.is_current(tangle);
        let is_unavailable = |tangle: &TangleId| is_current(tangle) || subscriptions.get_refusal(tangle).is_some();
        self.post_scheduled_notices(context, now, is_current, is_unavailable);
    }

    fn post_scheduled_notices(
        &mut self,
        context: &mut Context,
        now: Time,
        is_current: impl Fn(&TangleId) -> bool,
        is_unavailable: impl Fn(&TangleId) -> bool,
    ) {
        while let Some(&(_, feed)) = self.scheduled.first().filter(|(time, _)| *time <= now.monotonic) {
            self.scheduled.pop_first();
            if self.pending.get(&feed).is_none_or(|time| *time > now.monotonic) {
                continue;
            }
            let result = tangle_store::Store::try_step(context, |context| {
                let mut successors = list_awaited_successors(context, feed)?;
                successors.retain(|id| context.get_store().get_uncommitted_count(id) == 0 && !is_unavailable(id));
                for &successor in &successors {
                    self.changed.extend(self.awaited_successors.insert((successor, feed)).then_some(successor));
                }
                match is_current(&context.identity.id) && is_current(&feed) && successors.is_empty() {
                    true => self.post_notices(context, now, &[feed]).map(drop),
                    false => link_revocations(context, now, feed),
                }
            });
            let Some(result) = result else {
                self.parked.insert((now.monotonic, feed));
                continue;
            };
            if log_failure("announce a key revocation", result).is_none() {
                self.scheduled.insert((now.monotonic + RETRY_DELAY, feed));
            }
        }
    }

    /// Posts the notices that are due in `feeds`, and returns their IDs.
    pub fn post_notices(&mut self, context: &mut Context, now: Time, feeds: &[TangleId]) -> Result<Vec<PostId>> {
        let notices = feeds.iter().map(|feed| compose_due_notice(context, now, *feed)).collect::<Result<Vec<_>>>()?;
        let mut ids = Vec::new();
        for (feed, notice) in feeds.iter().zip(notices) {
            if let Some(notice) = notice {
                ids.extend(context.insert_composition(notice)?);
            }
            CHECKED_COUNTS.put(context.engine.get_store_mut(), feed.as_bytes(), &context.identity.revocations.len());
            self.schedule_if_unchecked(context, *feed, now.monotonic);
            context.record_change();
        }
        Ok(ids)
    }
}

/// Returns how long this device waits for a post that is another device's to sign.
pub(super) fn get_deferral(context: &Context) -> Duration {
    DEFERRAL + get_rank_delay(context)
}

fn get_rank_delay(context: &Context) -> Duration {
    let keys = context.identity.log.list_keys(&context.identity.id).into_iter();
    let devices =
        keys.filter(|info| info.revoked_by.is_none() && matches!(info.level, KeyLevel::Standard | KeyLevel::Manage));
    RANK_DELAY * devices.take_while(|info| info.key != context.key).take(MAX_RANK).count() as u32
}

/// Tells whether a device key, or an app key for `feed`, was revoked after the last check of `feed`. Other devices have
/// checked the revocations that they signed before this one was added.
fn has_unchecked_revocation(context: &Context, feed: &TangleId) -> bool {
    let (log, checked_count) = (&context.identity.log, CHECKED_COUNTS.get(context.get_store(), feed.as_bytes()));
    let keys = log.list_keys(&context.identity.id);
    let own_index = keys.iter().find(|info| info.key == context.key).and_then(|info| log.get_index(&info.grant));
    let revocations = log.iterate_control_posts(0..log.len()).filter(|post| post.kind().is_revocation());
    let recent = revocations
        .skip(checked_count.unwrap_or(0))
        .filter(|post| log.get_index(&post.id()) > own_index || context.is_local_key(&post.header().key));
    let subjects = BTreeSet::from_iter(recent.flat_map(|post| match post.kind() {
        Kind::RevokeKey { keys } => keys.as_slice(),
        _ => &[],
    }));
    let predecessor = super::conversion::find_claimed_predecessor(context, feed);
    let is_in_scope = |scope: &[TangleId]| scope.iter().any(|id| id == feed || Some(*id) == predecessor);
    keys.iter().any(|info| subjects.contains(&info.key) && (info.level > KeyLevel::App || is_in_scope(&info.scope)))
}

fn is_notice_due(context: &mut Context, feed: TangleId) -> Result<bool> {
    let (store, log) = (context.engine.get_store_mut(), &context.identity.log);
    Ok(store.read_uncommitted_graph(&feed, |graph| !graph.list_due_key_notices(log).is_empty())?)
}

/// Posts an empty `merge` if `feed` lacks a `revoke_key` whose notice is due. Members stop serving the key once they have
/// that link. Unlike a notice, it makes no grant lapse, so it need not wait until the device has caught up.
fn link_revocations(context: &mut Context, now: Time, feed: TangleId) -> Result<()> {
    let (store, log) = (context.engine.get_store_mut(), &context.identity.log);
    let are_linked = |graph: &Graph| graph.list_due_key_notices(log).iter().all(|id| graph.get_index(id).is_some());
    if store.read_uncommitted_graph(&feed, are_linked)? {
        return Ok(());
    }
    context.link_identity_log(now, feed)
}

fn compose_due_notice(context: &mut Context, now: Time, feed: TangleId) -> Result<Option<Composition>> {
    if !is_notice_due(context, feed)? {
        return Ok(None);
    }
    let successors = list_upheld_successors(context, feed)?;
    match context.compose_posts(now, feed, None, |composer, graph| composer.compose_key_notice(graph, &successors)) {
        // Only a later control post can change that, and it schedules another check.
        Err(error) if error.get_kind() == ErrorKind::Forbidden => {
            tracing::warn!(%feed, %error, "cannot post a key notice");
            Ok(None)
        }
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tangle_core::{SecretKey, sign_consent};

    use super::*;

    fn add_and_revoke_key(context: &mut Context, seed: u8) {
        let (now, secret_key, level) = (Time::default(), SecretKey::from_bytes([seed; 32]), KeyLevel::Standard);
        let consent = sign_consent(&secret_key, &context.identity.id, &context.key, level, &[]);
        let key = secret_key.public_key();
        for kind in [Kind::AddKey { key, level, scope: Vec::new(), consent }, Kind::RevokeKey { keys: vec![key] }] {
            context.post_to_identity_log(now, kind, Bytes::new()).unwrap();
        }
    }

    #[test]
    fn further_revocations_do_not_postpone_a_notice() {
        let (mut context, mut notices) = (Context::create_for_test(1), Notices::default());
        let feed = context.identity.personal_feed.unwrap();
        let mut feed_list = FeedList::load(context.get_store());
        feed_list.refresh(&mut context).unwrap();
        for second in 0..=DEFERRAL.as_secs() {
            let now = Time { monotonic: Duration::from_secs(second), ..Default::default() };
            add_and_revoke_key(&mut context, second as u8);
            notices.schedule_all_feeds(&context, now, &feed_list, false);
            notices.post_scheduled_notices(&mut context, now, |_| true, |_| true);
            assert_eq!(is_notice_due(&mut context, feed).unwrap(), now.monotonic < DEFERRAL);
        }
    }
}
