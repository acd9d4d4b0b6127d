//! Finds a neighbor that has a requested file. Files travel on demand, so the peers of the tree usually lack it.
//!
//! The device opens a temporary channel to the file's author and then to each other reader, and the channel's fetch does the
//! rest. If it reaches the author only through other members, it asks the next one on that path to fetch the file.
//!
//! Without a relay, it also searches for the texts that the tree's peers lack, as after an eviction.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::seq::SliceRandom;
use tangle_core::{KeyLevel, PostId, PublicKey, TangleId};
use tangle_store::{Store, StoreError};
use tangle_sync::{ConnectionId, Time};

use super::live::LivePeer;
use super::neighbors::DeclineBackoff;
use super::reports::Report;
use super::selection::ChannelState;
use super::{Mode, Peers, Scope};

/// The open channels have this long to bring the next part before the author is asked, and twice as long before the others are.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(400);
/// The interval of dials, and of the checks of a temporary channel, which reports no end of its fetch.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_DIALS_PER_INTERVAL: usize = 8;
/// A repeated read makes the device ask all readers again after this long.
const REPEAT_INTERVAL: Duration = Duration::from_secs(30);
/// The most requests of one search. It keeps those of the newest posts.
const MAX_REQUEST_COUNT: usize = 256;

/// The readers that are asked for missing texts besides the author. A text that nobody has makes every device search.
const MAX_TEXT_READER_COUNT: usize = 8;

/// The search of one tangle. It is inactive without `requests` and `missing_text`.
#[derive(Default)]
pub(super) struct FileSearch {
    /// By log index and the end of the requested parts. The store's demands may be from before a restart.
    requests: BTreeMap<(u32, u32), Request>,
    /// The log index and the author's key of the newest entry that lacks its text.
    missing_text: Option<(u32, PublicKey)>,
    has_loaded_demands: bool,
    start_time: Duration,
    progress_time: Duration,
    next_dial_time: Duration,
    /// When each neighbor's fetch ended. It is asked again after its next probe.
    answer_times: BTreeMap<PublicKey, Duration>,
    /// The neighbors that have declined this device. They are asked again, since they may lack only its grant.
    declines: BTreeMap<PublicKey, DeclineBackoff>,
    /// The peers whose channels the search needs.
    pub sources: Vec<PublicKey>,
}

#[derive(Default)]
struct Request {
    /// The first requested part, unless the request is from before a restart.
    first_part: Option<u32>,
    /// The post and its author's key, once they are read.
    post: Option<(PostId, PublicKey)>,
    /// The key that added the author's key, if that is an app key. Its device normally stores the app's files.
    host_key: Option<PublicKey>,
    /// The connection on which the request was passed towards the author.
    next_hop: Option<ConnectionId>,
}

impl FileSearch {
    /// Adds the demands of the store once, removes the fulfilled requests, and reads the posts of the others.
    fn update_requests(&mut self, store: &mut Store, tangle: &TangleId) -> Result<(), StoreError> {
        if !self.has_loaded_demands && store.may_lack_bodies(tangle) {
            let missing = store.list_missing_bodies(tangle, u32::MAX, MAX_REQUEST_COUNT)?;
            for body in missing.into_iter().filter(|body| body.lacks_only_on_demand_parts) {
                self.requests.entry((body.index, 0)).or_default();
            }
        }
        self.has_loaded_demands = true;
        for (index, end_part) in Vec::from_iter(self.requests.keys().copied()) {
            if store.list_missing_slices(tangle, index)?.is_empty() {
                self.requests.remove(&(index, end_part));
            } else if let Some(Request { post: post @ None, host_key, .. }) = self.requests.get_mut(&(index, end_part))
            {
                *host_key = store.read_graph(tangle, |graph| {
                    let (identity, key) = (index < graph.len()).then(|| graph.get_author(index))?;
                    let info = graph.list_keys(&identity).into_iter().find(|info| info.key == key)?;
                    (info.level == KeyLevel::App).then_some(info.added_by)
                })?;
                *post = store.read_graph(tangle, |graph| {
                    (index < graph.len()).then(|| (graph.get_id(index), graph.get_author(index).1))
                })?;
            }
        }
        Ok(())
    }

    fn update_missing_text(&mut self, scope: &mut Scope, tangle: &TangleId) -> Result<(), StoreError> {
        let (store, mut missing_text) = (scope.context.get_store_mut(), None);
        if !scope.subscriptions.is_synced(tangle) && store.may_lack_bodies(tangle) {
            let mut missing = store.list_missing_bodies(tangle, u32::MAX, self.requests.len() + 1)?.into_iter();
            if let Some(index) = missing.find(|body| !body.lacks_only_on_demand_parts).map(|body| body.index) {
                missing_text = store
                    .read_graph(tangle, |graph| (index < graph.len()).then(|| (index, graph.get_author(index).1)))?;
            }
        }
        let has_changed = std::mem::replace(&mut self.missing_text, missing_text) != missing_text;
        if self.requests.is_empty() && missing_text.is_some() {
            if has_changed {
                self.answer_times.clear();
            }
            let engine = &scope.context.engine;
            if has_changed || engine.list_channels(tangle).into_iter().any(|channel| engine.is_fetching_bodies(channel))
            {
                self.progress_time = scope.now.monotonic;
            }
        }
        Ok(())
    }

    fn is_author(&self, key: &PublicKey) -> bool {
        self.missing_text.is_some_and(|(_, author)| author == *key)
            || self.requests.values().any(|request| request.post.is_some_and(|(_, author)| author == *key))
    }
}

/// Tells whether the peer has committed the posts that the channel of `tangle` had for it, which may include a grant.
fn has_committed_upload(scope: &Scope, live: &LivePeer, tangle: &TangleId) -> bool {
    let offsets = live.channels.get(tangle).and_then(|channel| scope.context.engine.get_stream_offsets(channel.id));
    offsets
        .filter(|offsets| offsets.has_commit_acks && offsets.has_sent_log)
        .is_none_or(|offsets| offsets.acknowledged_bytes == offsets.sent_bytes)
}

fn is_fetching(scope: &Scope, live: &LivePeer, tangle: &TangleId) -> bool {
    live.channels.get(tangle).is_some_and(|channel| scope.context.engine.is_fetching_bodies(channel.id))
}

impl Peers {
    /// Takes a read that lacks the `parts` of the entry `index`, which the store has been asked for.
    pub fn search_for_file(&mut self, now: Time, tangle: &TangleId, index: u32, parts: Range<u32>) {
        let (Some(tree), now) = (self.overlay.trees.get_mut(tangle), now.monotonic) else { return };
        let search = &mut tree.file_search;
        if search.requests.is_empty() {
            search.progress_time = now;
        }
        let request = search.requests.entry((index, parts.end)).or_default();
        let is_new = request.first_part.is_none_or(|first_part| parts.start < first_part);
        if is_new || now >= search.start_time + REPEAT_INTERVAL {
            (request.first_part, request.next_hop, search.start_time) = (Some(parts.start), None, now);
            search.answer_times.clear();
            if search.requests.len() > MAX_REQUEST_COUNT {
                search.requests.pop_first();
            }
            self.overlay.schedule_update(now + CHECK_INTERVAL);
        }
    }

    /// Takes any commit of parts to `tangle`.
    pub fn record_file_progress(&mut self, now: Time, tangle: &TangleId) {
        self.overlay.trees.get_mut(tangle).into_iter().for_each(|tree| tree.file_search.progress_time = now.monotonic);
    }

    /// Updates the `sources` of each tangle's search, and dials further readers.
    pub(super) fn advance_file_searches(&mut self, scope: &mut Scope) {
        for tangle in Vec::from_iter(self.overlay.trees.keys().copied()) {
            let Some(search) = self.overlay.trees.get_mut(&tangle).map(|tree| &mut tree.file_search) else { continue };
            let result = search.update_requests(scope.context.get_store_mut(), &tangle);
            let result = result.and_then(|()| search.update_missing_text(scope, &tangle));
            super::authentication::check_read("list the requested files", result);
            if search.requests.is_empty() && search.missing_text.is_none() {
                search.sources.clear();
                search.answer_times.clear();
                search.declines.clear();
            } else {
                self.select_sources(scope, tangle);
            }
        }
    }

    fn select_sources(&mut self, scope: &mut Scope, tangle: TangleId) {
        let Some(tree) = self.overlay.trees.get_mut(&tangle) else { return };
        let (now, search, options) = (scope.now.monotonic, &mut tree.file_search, self.addresses.list_dial_options());
        let live_peers = BTreeMap::from_iter(self.connections.values().filter_map(|peer| match &peer.mode {
            Mode::Live(live) if peer.authentication.is_some() => Some((peer.key, live)),
            _ => None,
        }));
        let (previous_sources, mut candidates, mut is_waiting) =
            (std::mem::take(&mut search.sources), Vec::new(), false);
        let mut retry_times = Vec::new();
        search.declines.retain(|key, _| self.overlay.neighbors.0.contains_key(key));
        for (&key, neighbor) in &mut self.overlay.neighbors.0 {
            let is_due = now >= search.progress_time + PROGRESS_TIMEOUT * if search.is_author(&key) { 1 } else { 2 };
            let is_beyond_limit = search.requests.is_empty()
                && search.answer_times.len() >= MAX_TEXT_READER_COUNT
                && !search.is_author(&key)
                && !previous_sources.contains(&key);
            let is_answered =
                is_beyond_limit || search.answer_times.get(&key).is_some_and(|time| *time >= neighbor.probe_time);
            if (is_answered && !live_peers.get(&key).is_some_and(|live| is_fetching(scope, live, &tangle)))
                || !neighbor.common_tangles.contains_key(&tangle)
                || !neighbor.check_reader(scope.context.get_store_mut(), &tangle)
            {
                continue;
            }
            let state =
                live_peers.get(&key).map(|live| live.get_channel_state(now, &tangle, tree.ingest.backlog_time).0);
            let decline = search.declines.get(&key).map(|decline| decline.retry_time);
            if let Some(time) = decline.filter(|time| now < *time && state != Some(ChannelState::Forwarding)) {
                retry_times.push(time);
                continue;
            }
            match (live_peers.get(&key), options.get(&key).filter(|option| option.return_time.is_some())) {
                (Some(live), _) if state == Some(ChannelState::Forwarding) && !is_fetching(scope, live, &tangle) => {
                    search.answer_times.insert(key, now);
                    search.declines.remove(&key);
                    continue;
                }
                (Some(live), _)
                    if state == Some(ChannelState::Declined)
                        && !is_fetching(scope, live, &tangle)
                        && has_committed_upload(scope, live, &tangle) =>
                {
                    let decline = search.declines.entry(key).or_default();
                    decline.record_state(now, ChannelState::Declined);
                    retry_times.push(decline.retry_time);
                    continue;
                }
                (Some(live), _) if is_due || previous_sources.contains(&key) || live.channels.contains_key(&tangle) => {
                    search.sources.push(key)
                }
                (None, Some(option)) if is_due && option.retry_time <= now => candidates.push(key),
                (None, None) => continue,
                _ => {}
            }
            is_waiting = true;
        }
        if now >= search.next_dial_time && !candidates.is_empty() {
            search.next_dial_time = now + CHECK_INTERVAL;
            candidates.shuffle(&mut scope.context.rng);
            candidates.sort_by_cached_key(|key| !search.is_author(key));
            for key in candidates.into_iter().take(MAX_DIALS_PER_INTERVAL) {
                self.addresses.dial_address(scope.now, scope.io, &options[&key].address);
                self.overlay.neighbors.0.entry(key).and_modify(|neighbor| neighbor.is_dialed = true);
            }
        }
        if is_waiting || now < search.progress_time + 2 * PROGRESS_TIMEOUT {
            self.overlay.schedule_update(now + CHECK_INTERVAL);
        }
        retry_times.into_iter().for_each(|time| self.overlay.schedule_update(time));
        self.forward_file_requests(scope, tangle);
    }

    /// Passes each stalled request whose author is not connected to the next member on the tree's path to that author.
    fn forward_file_requests(&mut self, scope: &mut Scope, tangle: TangleId) {
        let Some(tree) = self.overlay.trees.get_mut(&tangle) else { return };
        if scope.now.monotonic < tree.file_search.progress_time + 2 * PROGRESS_TIMEOUT {
            return;
        }
        let mut reports = Vec::new();
        for (&(_, end_part), request) in &mut tree.file_search.requests {
            let Request { first_part: Some(first_part), post: Some((post, author)), .. } = *request else { continue };
            let author = request
                .host_key
                .filter(|_| tree.topology.find_advertisement(author.into()).is_none())
                .unwrap_or(author);
            if author == scope.context.key || self.connections.values().any(|peer| peer.key == author) {
                continue;
            }
            let branch = tree.topology.list_branch_members(author.into());
            let next_hop = self.connections.values().find_map(|peer| match &peer.mode {
                Mode::Live(live) if live.is_tree_edge(&tangle) && branch.contains(&peer.key.into()) => {
                    live.channels.get(&tangle)
                }
                _ => None,
            });
            let Some(channel) = next_hop.map(|channel| channel.id) else { continue };
            let has_answered = tree.file_search.answer_times.contains_key(&author);
            if !has_answered && request.next_hop.replace(channel.connection) != Some(channel.connection) {
                reports.push((channel, Report::FileNeeded { post, parts: first_part..end_part }));
            }
        }
        reports.into_iter().for_each(|(channel, report)| self.send_report(scope, channel, &tangle, report));
    }
}
