//! Closes gaps: the epochs that a member's live key cannot open.
//!
//! The author of an epoch and the author of a concurrent grant repair theirs at once. Any other gap is requested by the
//! device that has it, and answered by one member.

mod answers;
mod duties;
mod identity;
mod requests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use tangle_core::{Graph, Kind, PrincipalError, TangleId};
use tangle_store::Store;
use tangle_sync::{AnswerLeaseId, Features, Io, Time};

use self::answers::{AnswerRoute, Answers};
use self::identity::IdentityRepair;
use self::requests::Requests;
use super::Context;
use super::gateway::Gateway;
use super::keyring::{EpochRow, SealingRight};
use super::values::Table;
use crate::Result;
use crate::error::log_failure;
use crate::limits::{MAX_KEY_ANSWER_DELAY, READ_RETRY_INTERVAL};

/// The feeds to check at the next start, each with whether it has a gap that needs the recovery phrase.
const UNSETTLED_FEEDS: Table<bool> = Table::new("key-repair/1/");

/// A device that has opened another's private epoch leaves the link to its author for a random time in this range.
const LINK_DELAYS: Range<Duration> = MAX_KEY_ANSWER_DELAY..MAX_KEY_ANSWER_DELAY.saturating_mul(2);

#[derive(Default)]
pub(super) struct KeyRepair {
    identity: IdentityRepair,
    key_generation: u64,
    /// The feeds in `UNSETTLED_FEEDS`.
    feeds: BTreeMap<TangleId, FeedState>,
    /// When each feed is checked next.
    check_times: BTreeMap<TangleId, Duration>,
    /// The feeds whose checks wait for a load.
    parked_feeds: BTreeSet<TangleId>,
    /// The feeds whose requests and answers wait until they have caught up.
    unsynced_feeds: BTreeSet<TangleId>,
    /// The feeds with pending answers that had no connection at their last check.
    offline_feeds: BTreeSet<TangleId>,
    /// The feeds with a gap that only the recovery phrase may open.
    feeds_needing_phrase: BTreeSet<TangleId>,
    /// The feeds that the device has stopped needing for the link of a private epoch.
    pub released_feeds: BTreeSet<TangleId>,
}

#[derive(Default)]
struct FeedState {
    /// Whether the last check found no gap and no open request.
    is_settled: bool,
    requests: Requests,
    answers: Answers,
    /// When this device links the private epochs of other devices that it holds.
    link_time: Option<Duration>,
}

impl FeedState {
    /// Links the private epochs of other devices once `link_time` has passed, which it updates.
    fn link_private_epochs(&mut self, context: &mut Context, now: Time, feed: TangleId, may_link: bool) -> Result<()> {
        let heads = context.get_key_rows(feed).list_heads()?;
        if !duties::has_private_epoch(context, feed, &heads)? {
            self.link_time = None;
            return Ok(());
        }
        let link_time = *self.link_time.get_or_insert_with(|| now.monotonic + context.rng.random_range(LINK_DELAYS));
        if may_link && link_time <= now.monotonic {
            context.announce_feed_epoch(now, feed, None)?;
            self.link_time = None;
        }
        Ok(())
    }
}

impl KeyRepair {
    pub fn load(store: &Store) -> Self {
        let mut repair = Self::default();
        for (feed, needs_phrase) in UNSETTLED_FEEDS.list(store) {
            let feed = TangleId::from_bytes(feed);
            repair.feeds.insert(feed, FeedState::default());
            repair.unsynced_feeds.insert(feed);
            repair.feeds_needing_phrase.extend(needs_phrase.then_some(feed));
        }
        repair
    }

    pub fn close(&self, store: &mut Store) {
        let settled = self.feeds.iter().filter(|(feed, state)| {
            state.is_settled && !self.check_times.contains_key(feed) && !self.parked_feeds.contains(feed)
        });
        settled.for_each(|(feed, _)| UNSETTLED_FEEDS.delete(store, &feed.0));
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.check_times.values().copied().chain(self.identity.get_next_timeout()).min()
    }

    /// Tells whether a request, an answer or the wait for one ends within the longest delay of a first round.
    pub fn is_active(&self, now: Time) -> bool {
        !self.parked_feeds.is_empty()
            || self.get_next_timeout().is_some_and(|time| time <= now.monotonic + 2 * MAX_KEY_ANSWER_DELAY)
    }

    /// Tells whether a recovery ended before it had opened the recovery key's envelopes in every feed.
    pub fn needs_phrase(&self) -> bool {
        !self.feeds_needing_phrase.is_empty()
    }

    /// Seals the history to the subjects of this device's new grants and app keys, in their commit.
    pub fn handle_append(
        &mut self,
        context: &mut Context,
        now: Time,
        tangle: TangleId,
        range: Range<u32>,
    ) -> Result<()> {
        let (is_own_log, own_key) = (tangle == context.identity.id, context.key);
        let (has_key_posts, feeds) = context.read_own_posts(&tangle, |graph, is_local_key| {
            let has_key_posts = may_have_key_posts(graph, range.clone());
            let posts = graph.iterate_control_posts(if has_key_posts || is_own_log { range } else { 0..0 });
            let feeds = posts.filter(|post| post.header().key == own_key).flat_map(|post| match post.kind() {
                Kind::Grant { .. } => vec![tangle],
                Kind::AddKey { key, scope, .. } if is_own_log && !is_local_key(key) => scope.clone(),
                _ => Vec::new(),
            });
            (has_key_posts, BTreeSet::from_iter(feeds))
        })?;
        for &feed in feeds.iter().chain(has_key_posts.then_some(&tangle)) {
            self.mark_unsettled(context.get_store_mut(), feed);
        }
        let result = feeds.iter().try_for_each(|&feed| duties::share_due_epochs(context, now, feed).map(drop));
        result.inspect_err(|_| self.check_times.extend(feeds.iter().map(|feed| (*feed, Duration::ZERO))))
    }

    /// Returns whether the committed entries `range` may include a key post.
    pub fn handle_commit(&mut self, store: &mut Store, tangle: TangleId, range: Range<u32>) -> bool {
        let has_key_posts = store.read_graph(&tangle, |graph| may_have_key_posts(graph, range)).unwrap_or(true);
        if has_key_posts {
            self.schedule_check(store, tangle);
        }
        has_key_posts
    }

    pub fn is_check_due(&self, feed: &TangleId) -> bool {
        self.check_times.get(feed) == Some(&Duration::ZERO) || self.parked_feeds.contains(feed)
    }

    pub fn handle_load(&mut self) {
        self.check_times.extend(std::mem::take(&mut self.parked_feeds).into_iter().map(|feed| (feed, Duration::ZERO)));
    }

    pub fn schedule_check(&mut self, store: &mut Store, feed: TangleId) {
        self.mark_unsettled(store, feed);
        self.check_times.insert(feed, Duration::ZERO);
    }

    /// Records that the first `entry_count` entries of `feed` end with key posts from the gateway.
    pub fn record_relayed_posts(&mut self, feed: &TangleId, entry_count: u32) {
        self.feeds.entry(*feed).and_modify(|state| state.answers.relayed_count = entry_count);
    }

    pub fn handle_lease(&mut self, id: AnswerLeaseId) {
        if self.feeds.get_mut(&id.feed).is_some_and(|state| state.answers.handle_lease(id)) {
            self.check_times.insert(id.feed, Duration::ZERO);
        }
    }

    /// `has_caught_up` tells whether no relay is about to send more of a tangle. Returns whether it checked a feed.
    pub fn flush(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        gateway: &Gateway,
        has_caught_up: &dyn Fn(&TangleId) -> bool,
    ) -> bool {
        self.identity.flush(context, now, has_caught_up(&context.identity.id));
        let key_generation = context.get_key_generation();
        if std::mem::replace(&mut self.key_generation, key_generation) != key_generation {
            // `needs_phrase` must not wait for a relay.
            let is_deferred = |feed| self.unsynced_feeds.contains(feed) && !self.feeds_needing_phrase.contains(feed);
            let unsettled = self.feeds.iter().filter(|(feed, state)| !state.is_settled && !is_deferred(*feed));
            self.check_times.extend(unsettled.map(|(feed, _)| (*feed, Duration::ZERO)));
        }
        let due_feeds = self.check_times.extract_if(.., |_, time| *time <= now.monotonic).map(|(feed, _)| feed);
        let mut feeds = BTreeSet::from_iter(due_feeds.chain(self.unsynced_feeds.extract_if(.., has_caught_up)));
        feeds.extend(
            self.offline_feeds.extract_if(.., |feed| get_route(context, gateway, feed) != AnswerRoute::Offline),
        );
        for &feed in &feeds {
            let route = get_route(context, gateway, &feed);
            let result = Store::try_step(context, |context| {
                self.check_feed(context, now, io, (feed, route), has_caught_up(&feed))
            });
            let Some(result) = result else {
                self.parked_feeds.insert(feed);
                continue;
            };
            if log_failure("repair a feed's keys", result).is_none() {
                self.check_times.insert(feed, now.monotonic + READ_RETRY_INTERVAL);
            }
        }
        !feeds.is_empty()
    }

    fn mark_unsettled(&mut self, store: &mut Store, feed: TangleId) {
        let create_state = || {
            UNSETTLED_FEEDS.put(store, &feed.0, &false);
            FeedState::default()
        };
        self.feeds.entry(feed).or_insert_with(create_state).is_settled = false;
    }

    fn check_feed(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        (feed, route): (TangleId, AnswerRoute),
        has_caught_up: bool,
    ) -> Result<()> {
        let state = self.feeds.entry(feed).or_default();
        let right = duties::share_due_epochs(context, now, feed)?;
        if right.is_none_or(|right| right == SealingRight::Members) && context.forget_unlinked_epoch(&feed) {
            self.released_feeds.insert(feed);
        }
        match right {
            Some(SealingRight::Members) => state.link_private_epochs(context, now, feed, has_caught_up)?,
            _ => state.link_time = None,
        }
        let (mut gaps, requests) = match right {
            None => Default::default(),
            Some(SealingRight::Members) => {
                (context.get_key_rows(feed).list_gaps()?, context.get_key_rows(feed).list_requests()?)
            }
            Some(_) => (context.get_key_rows(feed).list_gaps()?, Vec::new()),
        };
        let has_orphaned_epoch = remove_private_gaps(context, feed, &mut gaps)?;
        state.is_settled = gaps.is_empty() && requests.is_empty() && !has_orphaned_epoch && state.link_time.is_none();
        let needs_phrase = has_orphaned_epoch || gaps.iter().any(|gap| gap.needs_phrase == Some(true));
        if if needs_phrase { self.feeds_needing_phrase.insert(feed) } else { self.feeds_needing_phrase.remove(&feed) } {
            UNSETTLED_FEEDS.put(context.get_store_mut(), &feed.0, &needs_phrase);
            context.record_change();
        }
        if has_caught_up || state.is_settled {
            let times = [
                state.requests.request_gaps(context, now, gaps)?,
                state.answers.answer_requests(context, now, io, (feed, route), requests)?,
                state.link_time,
            ];
            self.offline_feeds
                .extend((route == AnswerRoute::Offline && state.answers.has_pending_answers()).then_some(feed));
            self.check_times.extend(times.into_iter().flatten().min().map(|time| (feed, time)));
        } else {
            self.unsynced_feeds.insert(feed);
        }
        Ok(())
    }
}

fn get_route(context: &Context, gateway: &Gateway, feed: &TangleId) -> AnswerRoute {
    let has_peer = || context.engine.list_channels(feed).iter().any(|channel| !gateway.is_session(channel.connection));
    match gateway.get_trusted_connection().filter(|_| gateway.is_connected()) {
        Some(connection) if gateway.get_features().contains(Features::ANSWER_LEASES) => AnswerRoute::Leased(connection),
        None if !has_peer() => AnswerRoute::Offline,
        _ => AnswerRoute::Unleased,
    }
}

/// Nobody requests a private epoch, since its signer or a recipient of its escrow links it. Returns whether a revoked key of the person has
/// left one that only the recovery phrase opens.
fn remove_private_gaps(context: &mut Context, feed: TangleId, gaps: &mut Vec<EpochRow>) -> Result<bool> {
    if gaps.is_empty() {
        return Ok(false);
    }
    let list_private =
        |graph: &Graph| Vec::from_iter(gaps.iter().filter(|gap| graph.is_private_epoch(gap.index)).cloned());
    let mut has_orphaned_epoch = false;
    for gap in context.get_store_mut().read_uncommitted_graph(&feed, list_private)? {
        gaps.retain(|other| other.index != gap.index);
        has_orphaned_epoch |= gap.epoch.origin.identity == context.identity.id
            && context.identity.log.get_principal(&gap.epoch.origin.key) == Err(PrincipalError::Revoked)
            && gap.needs_phrase != Some(false)
            && context.get_key_rows(feed).list_sources(gap.index)?.is_empty();
    }
    Ok(has_orphaned_epoch)
}

fn may_have_key_posts(graph: &Graph, range: Range<u32>) -> bool {
    graph.is_feed() && !graph.is_public() && graph.iterate_non_content_indexes(range).next().is_some()
}
