//! The requests for receipts that a home keeps, indexed by what each waits for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeInclusive};
use std::time::Duration;

use tangle_core::{Coverage, PostId, TangleId};
use tangle_fleet::Stamp;
use tangle_sync::ConnectionId;

use super::Client;
use crate::message::SessionId;

pub(super) type RequestKey = (TangleId, PostId, Client);

const FIRST_CLIENT: Client = Client { peer_connection: ConnectionId(0), session: 0 };
const LAST_CLIENT: Client = Client { peer_connection: ConnectionId(u64::MAX), session: SessionId::MAX };

fn get_key_range(tangle: TangleId, first_post: PostId, last_post: PostId) -> RangeInclusive<RequestKey> {
    (tangle, first_post, FIRST_CLIENT)..=(tangle, last_post, LAST_CLIENT)
}

fn get_tangle_range(tangle: TangleId) -> RangeInclusive<RequestKey> {
    get_key_range(tangle, PostId([0; 32]), PostId([255; 32]))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// The durable log lacks the post. Only a commit ends this.
    Missing,
    /// The lookup waits for the disk.
    Loading,
    /// The post lacks bytes or its epoch, or could not be looked up. No single event ends this, so it is polled.
    Blocked,
    /// The post is durable, and the next flush signs for it.
    Due,
    /// The receipt has a stamp that may improve.
    Provisional,
}

const STAGE_COUNT: usize = Stage::Provisional as usize + 1;

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub stage: Stage,
    /// A stamp of an earlier view is provisional.
    pub min_view: u64,
    /// `None` for a watch, which its gateway ends.
    pub expiry_time: Option<Duration>,
    /// Whether the receipt may also name posts of other tangles.
    pub is_shared: bool,
    /// What the last receipt has stated.
    pub answer: Option<(Coverage, Stamp)>,
    /// A view in which the store does not act for the tangle, so that no stamp of it is an improvement.
    pub non_acting_view: Option<u64>,
}

#[derive(Default)]
pub(super) struct RequestTable {
    requests: BTreeMap<RequestKey, Request>,
    /// The keys in each stage but [`Stage::Missing`].
    stage_keys: [BTreeSet<RequestKey>; STAGE_COUNT],
    /// The last key that [`Self::take_batch`] has returned for each stage.
    cursors: [Option<RequestKey>; STAGE_COUNT],
}

impl RequestTable {
    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn find_request(&self, key: &RequestKey) -> Option<Request> {
        self.requests.get(key).copied()
    }

    pub fn insert_request(&mut self, key: RequestKey, request: Request) {
        let previous_stage = self.requests.insert(key, request).map(|previous| previous.stage);
        if previous_stage != Some(request.stage) {
            previous_stage.inspect(|stage| _ = self.stage_keys[*stage as usize].remove(&key));
            self.stage_keys[request.stage as usize].extend((request.stage != Stage::Missing).then_some(key));
        }
    }

    pub fn set_stage(&mut self, key: RequestKey, stage: Stage) {
        self.find_request(&key).inspect(|request| self.insert_request(key, Request { stage, ..*request }));
    }

    pub fn remove_request(&mut self, key: &RequestKey) {
        self.requests.remove(key).inspect(|request| _ = self.stage_keys[request.stage as usize].remove(key));
    }

    pub fn remove_matching(&mut self, is_removed: impl Fn(&RequestKey, &Request) -> bool) {
        for (key, request) in self.requests.extract_if(.., |key, request| is_removed(key, request)) {
            self.stage_keys[request.stage as usize].remove(&key);
        }
    }

    pub fn has_tangle(&self, tangle: &TangleId) -> bool {
        self.requests.range(get_tangle_range(*tangle)).next().is_some()
    }

    /// Unlike a watch, a request that expires may have outlasted its save.
    pub fn has_watch(&self, tangle: &TangleId) -> bool {
        self.requests.range(get_tangle_range(*tangle)).any(|(_, request)| request.expiry_time.is_none())
    }

    /// Returns the first tangle with a request, after `previous` if that is given.
    pub fn find_next_tangle(&self, previous: Option<TangleId>) -> Option<TangleId> {
        let start = previous.map_or(Bound::Unbounded, |tangle| Bound::Excluded(*get_tangle_range(tangle).end()));
        self.requests.range((start, Bound::Unbounded)).next().map(|(key, _)| key.0)
    }

    /// Lists the requests in [`Stage::Missing`] for `post`, or for any post of `tangle`.
    pub fn list_missing(&self, tangle: TangleId, post: Option<PostId>) -> Vec<RequestKey> {
        let range = post.map_or(get_tangle_range(tangle), |post| get_key_range(tangle, post, post));
        self.requests.range(range).filter(|(_, request)| request.stage == Stage::Missing).map(|(key, _)| *key).collect()
    }

    pub fn iterate_stage(&self, stage: Stage, tangle: TangleId) -> impl Iterator<Item = RequestKey> {
        self.stage_keys[stage as usize].range(get_tangle_range(tangle)).copied()
    }

    /// Returns the next `max_count` keys in `stage`. After the last one, it starts again.
    pub fn take_batch(&mut self, stage: Stage, max_count: usize) -> Vec<RequestKey> {
        let cursor = &mut self.cursors[stage as usize];
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        let keys = self.stage_keys[stage as usize].range((start, Bound::Unbounded));
        let keys = Vec::from_iter(keys.copied().take(max_count));
        *cursor = keys.last().copied().filter(|_| keys.len() == max_count);
        keys
    }
}
