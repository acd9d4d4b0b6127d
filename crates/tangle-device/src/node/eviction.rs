//! Frees the space of other people's texts and attachments: in unfollowed feeds, and over the storage budget.
//! `selection` decides which entries it may free.

mod deletion_checks;
mod selection;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{PostId, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

pub(super) use self::deletion_checks::DeletionChecks;
use super::DeviceNode;
use super::values::{Setting, Table, encode_record};
use crate::Result;
use crate::error::log_failure;

const BUDGET: Setting<Option<u64>> = Setting::new("storage-budget/1");
const SWEEPS: Table<Sweep> = Table::new("eviction/1/");
/// The index below which a follow must request evicted texts. On a full disk, it is durable ahead of the feed's sweep.
const REFILL_ENDS: Table<u32> = Table::new("refill/1/");
/// By the ID of one of its posts.
const FETCHES: Table<Fetch> = Table::new("fetched/1/");

/// The newest messages of a followed feed, whose texts stay over any budget.
const KEPT_MESSAGE_COUNT: u32 = 100;
const STEP_ENTRY_COUNT: u32 = 256;
/// What was read within this time stays, so that a file larger than the budget can be read too.
const MIN_FETCH_AGE_MS: u64 = 60_000;
/// Beyond this number the oldest fetch is evicted under the budget too.
const MAX_FETCH_COUNT: usize = 2048;
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Sweep {
    /// The entries below it have been evicted.
    end_index: u32,
    is_unfollowed: bool,
}

/// Entries whose bytes a read has brought to this device.
#[derive(Serialize, Deserialize)]
struct Fetch {
    read_time_ms: u64,
    feed: TangleId,
    indexes: Vec<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum FeedState {
    Unfollowed,
    Syncing,
    /// The feed's home has all that this device has.
    Delivered,
}

#[derive(Default)]
pub(super) struct Eviction {
    pub budget_bytes: Option<u64>,
    /// The feeds that are being emptied after an unfollow, or filled again after a follow.
    changed_feeds: BTreeSet<TangleId>,
    /// The feed that the last step has removed from `changed_feeds`.
    finished_feed: Option<TangleId>,
    /// The unswept entries of each feed when they last had only kept messages. It spares a recheck the feed's graph.
    kept_ranges: BTreeMap<TangleId, Range<u32>>,
    /// While no step is possible: when that was found, and the context's change count then.
    idle_since: Option<(Duration, u64)>,
    check_time: Option<Duration>,
    has_work: bool,
}

impl Eviction {
    pub fn load(store: &Store) -> Self {
        let sweeps = SWEEPS.list(store).into_iter().filter(|(_, sweep)| sweep.is_unfollowed);
        let refills = REFILL_ENDS.list(store).into_iter().map(|(feed, _)| feed);
        let changed_feeds = sweeps.map(|(feed, _)| feed).chain(refills).map(TangleId::from_bytes).collect();
        Self { budget_bytes: BUDGET.get(store).flatten(), changed_feeds, ..Self::default() }
    }

    pub fn set_budget(&mut self, store: &mut Store, budget_bytes: Option<u64>) {
        BUDGET.put(store, &budget_bytes);
        // Fetches are recorded only under a budget, so a new sweep finds the earlier ones.
        SWEEPS
            .list(store)
            .iter()
            .filter(|(_, sweep)| !sweep.is_unfollowed)
            .for_each(|(feed, _)| SWEEPS.delete(store, feed));
        (self.budget_bytes, self.idle_since, self.has_work) = (budget_bytes, None, true);
    }

    pub fn handle_following_change(&mut self, store: &mut Store, feed: TangleId, is_unfollowed: bool) {
        if is_unfollowed {
            self.start_sweep(store, feed);
        }
        if is_unfollowed || may_have_evicted_texts(store, &feed) {
            self.changed_feeds.insert(feed);
            (self.idle_since, self.has_work) = (None, true);
        }
    }

    /// Starts to empty the unfollowed `feed`, unless that has begun or the store lacks it.
    pub fn start_sweep(&mut self, store: &mut Store, feed: TangleId) {
        if store.contains_tangle(&feed) && !SWEEPS.get(store, &feed.0).is_some_and(|sweep| sweep.is_unfollowed) {
            SWEEPS.put(store, &feed.0, &Sweep { end_index: 0, is_unfollowed: true });
            self.changed_feeds.insert(feed);
            (self.idle_since, self.has_work) = (None, true);
        }
    }

    /// Empties an unfollowed feed of what a temporary sync has brought, since no deletion reaches it any more.
    pub fn resume_sweep(&mut self, store: &Store, feed: TangleId) {
        let is_behind = |sweep: Sweep| sweep.is_unfollowed && sweep.end_index < store.get_committed_log(&feed).len();
        if SWEEPS.get(store, &feed.0).is_some_and(is_behind) && self.changed_feeds.insert(feed) {
            (self.idle_since, self.has_work) = (None, true);
        }
    }

    pub fn handle_deletion(&mut self, store: &mut Store, feed: &TangleId) {
        SWEEPS.delete(store, &feed.0);
        REFILL_ENDS.delete(store, &feed.0);
        self.kept_ranges.remove(feed);
    }

    /// Makes the ascending entries `indexes`, one of which is `post`, the last of the fetched ones to be evicted.
    pub fn record_fetch(&self, store: &mut Store, now: Time, (feed, post): (TangleId, PostId), indexes: Vec<u32>) {
        let is_recent =
            |fetch: Fetch| fetch.indexes == indexes && now.unix_ms.abs_diff(fetch.read_time_ms) < MIN_FETCH_AGE_MS / 2;
        if self.budget_bytes.is_some() && !FETCHES.get(store, &post.0).is_some_and(is_recent) {
            FETCHES.put(store, &post.0, &Fetch { read_time_ms: now.unix_ms, feed, indexes });
        }
    }

    /// Makes the next flush try a step, because one may have waited for the relays.
    pub fn resume_steps(&mut self) {
        self.idle_since = None;
    }

    /// Returns the feeds that are being emptied after an unfollow, or filled again after a follow.
    pub fn get_changed_feeds(&self) -> &BTreeSet<TangleId> {
        &self.changed_feeds
    }

    pub fn take_finished_feed(&mut self) -> Option<TangleId> {
        self.finished_feed.take()
    }

    pub fn has_work(&self) -> bool {
        self.has_work
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.check_time
    }

    /// Takes one step. The next one follows once its bytes have left the disk. `self` is detached from `node` meanwhile.
    pub fn flush(&mut self, node: &mut DeviceNode, now: Time) {
        if let Some((time, change_count)) = self.idle_since {
            let recheck_time = (node.context.change_count != change_count
                && (self.budget_bytes.is_some() || !self.changed_feeds.is_empty()))
            .then_some(time + RECHECK_INTERVAL);
            self.check_time = self.check_time.into_iter().chain(recheck_time).min();
            if self.check_time.is_none_or(|time| now.monotonic < time) {
                return;
            }
        }
        (self.idle_since, self.check_time) = (None, None);
        let is_erasing = node.get_store().is_erasing();
        if is_erasing && !node.get_store().can_evict_early() {
            return;
        }
        let Some(result) = Store::try_step(node, |node| self.take_step(node, now)) else { return };
        let has_work = log_failure("free storage", result) == Some(true);
        if std::mem::replace(&mut self.has_work, has_work) != has_work {
            node.context.record_change();
        }
        match has_work {
            true => self.check_time = Some(now.monotonic + Duration::from_millis(1)),
            false => self.idle_since = (!is_erasing).then_some((now.monotonic, node.context.change_count)),
        }
    }

    /// Returns false if there was none.
    fn take_step(&mut self, node: &mut DeviceNode, now: Time) -> Result<bool> {
        for &feed in &self.changed_feeds {
            let Poll::Ready(has_advanced) = advance_changed_feed(node, feed)? else { continue };
            if !has_advanced {
                self.finished_feed = self.changed_feeds.take(&feed);
            }
            return Ok(true);
        }
        // The disk use is not known before the erasures have ended.
        let Some(budget_bytes) = self.budget_bytes.filter(|_| !node.get_store().is_erasing()) else {
            return Ok(false);
        };
        // Up to a ninth of each file may be garbage that is not worth compacting.
        let excess_bytes = node.get_store().get_live_bytes().saturating_sub(budget_bytes / 8 * 7);
        let mut fetches = FETCHES.list(node.get_store());
        let is_over_limit = excess_bytes > 0 || fetches.len() > MAX_FETCH_COUNT;
        fetches.retain(|(_, fetch)| is_over_limit && get_feed_state(node, &fetch.feed) != FeedState::Syncing);
        if let Some((name, fetch)) =
            fetches.into_iter().max_by_key(|(_, fetch)| now.unix_ms.abs_diff(fetch.read_time_ms))
        {
            if let Some(delay_ms) = MIN_FETCH_AGE_MS.checked_sub(now.unix_ms.abs_diff(fetch.read_time_ms)) {
                // Old texts wait too, so that reading one large file does not cost all of them.
                self.check_time = Some(now.monotonic + Duration::from_millis(delay_ms + 1));
                return Ok(false);
            }
            if evict_entries(node, fetch.feed, &fetch.indexes, u64::MAX)?.is_pending() {
                return Ok(false);
            }
            FETCHES.delete(node.get_store_mut(), &name);
            return Ok(true);
        }
        if excess_bytes == 0 {
            return Ok(false);
        }
        let Some((feed, range)) = self.find_oldest_entries(node)? else { return Ok(false) };
        let Poll::Ready(next_index) = evict_entries(node, feed, &Vec::from_iter(range.clone()), excess_bytes)? else {
            return Ok(false);
        };
        let end_index = next_index.unwrap_or(range.end);
        SWEEPS.put(node.get_store_mut(), &feed.0, &Sweep { end_index, is_unfollowed: false });
        Ok(true)
    }

    /// Returns the next entries of the largest feed that has unswept ones before its [`KEPT_MESSAGE_COUNT`] messages.
    fn find_oldest_entries(&mut self, node: &mut DeviceNode) -> Result<Option<(TangleId, Range<u32>)>> {
        let mut feeds = node.get_store().list_tangles();
        feeds.retain(|feed| get_feed_state(node, feed) == FeedState::Delivered);
        let store = node.get_store_mut();
        feeds.sort_by_cached_key(|feed| store.get_stored_bytes(feed));
        for feed in feeds.into_iter().rev() {
            let unswept =
                SWEEPS.get(store, &feed.0).unwrap_or_default().end_index..store.get_committed_log(&feed).len();
            if unswept.len() <= KEPT_MESSAGE_COUNT as usize || self.kept_ranges.get(&feed) == Some(&unswept) {
                continue;
            }
            let end_index = store.read_graph(&feed, |graph| {
                let is_old = |&index: &u32| graph.count_content(index + 1..unswept.end) >= KEPT_MESSAGE_COUNT;
                unswept.clone().take(STEP_ENTRY_COUNT as usize).take_while(is_old).last().map(|index| index + 1)
            })?;
            match end_index {
                Some(end_index) => return Ok(Some((feed, unswept.start..end_index))),
                None => self.kept_ranges.insert(feed, unswept),
            };
        }
        Ok(None)
    }
}

fn get_feed_state(node: &DeviceNode, feed: &TangleId) -> FeedState {
    let DeviceNode { context, subscriptions, .. } = node;
    match node.feed_list.is_followed(feed) {
        _ if node.audit.is_unanswered(feed) => FeedState::Syncing,
        false => FeedState::Unfollowed,
        true if subscriptions.is_current(feed) && subscriptions.is_delivered(&context.engine, feed) => {
            FeedState::Delivered
        }
        true => FeedState::Syncing,
    }
}

/// Tells whether an unfollow may have evicted texts of `feed` that no follow has requested since.
pub(super) fn may_have_evicted_texts(store: &Store, feed: &TangleId) -> bool {
    SWEEPS.get(store, &feed.0).is_some_and(|sweep| sweep.is_unfollowed) || REFILL_ENDS.get(store, &feed.0).is_some()
}

/// Evicts more of an unfollowed feed, or requests more of one that is followed again. Returns false at the end.
fn advance_changed_feed(node: &mut DeviceNode, feed: TangleId) -> Result<Poll<bool>> {
    if node.feed_list.is_followed(&feed) {
        return advance_refill(node.get_store_mut(), feed).map(Poll::Ready);
    }
    let Some(Sweep { end_index, is_unfollowed: true }) = SWEEPS.get(node.get_store(), &feed.0) else {
        return Ok(Poll::Ready(false));
    };
    let entry_count = node.get_store().get_committed_log(&feed).len();
    if end_index >= entry_count {
        let is_committed = node.get_store().get_uncommitted_count(&feed) <= entry_count;
        return Ok(if is_committed { Poll::Ready(false) } else { Poll::Pending });
    }
    let next_index = entry_count.min(end_index + STEP_ENTRY_COUNT);
    let step_indexes = Vec::from_iter(end_index..next_index);
    let Some(indexes) = node.select_evictable_entries(feed, &step_indexes)? else { return Ok(Poll::Pending) };
    node.schedule_deletion_checks(feed, &step_indexes)?;
    let marker = (&REFILL_ENDS.build_key(&feed.0)[..], &encode_record(&entry_count)[..]);
    node.get_store_mut().evict_all_content(&feed, &indexes, marker)?;
    SWEEPS.put(node.get_store_mut(), &feed.0, &Sweep { end_index: next_index, is_unfollowed: true });
    Ok(Poll::Ready(true))
}

/// Requests more of the texts that an unfollow has evicted from the followed `feed`. Returns false at the end.
fn advance_refill(store: &mut Store, feed: TangleId) -> Result<bool> {
    let sweep = SWEEPS.get(store, &feed.0).unwrap_or_default();
    let Some(end_index) = REFILL_ENDS.get(store, &feed.0).max(sweep.is_unfollowed.then_some(sweep.end_index)) else {
        return Ok(false);
    };
    let next_index = end_index.saturating_sub(STEP_ENTRY_COUNT);
    store.request_bodies(&feed, &Vec::from_iter(next_index..end_index))?;
    match next_index {
        0 => REFILL_ENDS.delete(store, &feed.0),
        _ => REFILL_ENDS.put(store, &feed.0, &next_index),
    }
    SWEEPS.put(
        store,
        &feed.0,
        &Sweep { end_index: sweep.end_index.min(next_index), is_unfollowed: sweep.is_unfollowed && next_index > 0 },
    );
    Ok(true)
}

/// Like [`Store::evict_content`], for the entries that [`DeviceNode::select_evictable_entries`] returns.
fn evict_entries(
    node: &mut DeviceNode,
    feed: TangleId,
    indexes: &[u32],
    target_bytes: u64,
) -> Result<Poll<Option<u32>>> {
    let Some(indexes) = node.select_evictable_entries(feed, indexes)? else { return Ok(Poll::Pending) };
    let next_index = node.get_store_mut().evict_content(&feed, &indexes, target_bytes)?;
    let range = indexes.first().zip(indexes.last()).map(|(&first, &last)| first..next_index.unwrap_or(last + 1));
    node.context.evicted_ranges.extend(range.map(|range| (feed, range)));
    Ok(Poll::Ready(next_index))
}
