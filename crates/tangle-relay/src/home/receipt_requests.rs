//! The requests for receipts that a home keeps, indexed by what each waits for.

use std::collections::BTreeSet;
use std::ops::{Bound, RangeInclusive};
use std::time::Duration;

use smallvec::SmallVec;
use tangle_core::{Coverage, PostId, TangleId};
use tangle_fleet::Stamp;
use tangle_sync::ConnectionId;

use super::Client;
use crate::grouped_map::{GroupedMap, ScanCursor};
use crate::message::SessionId;

pub(super) type RequestKey = (TangleId, PostId, Client);

const FIRST_CLIENT: Client = Client { peer_connection: ConnectionId(0), session: 0 };
const LAST_CLIENT: Client = Client { peer_connection: ConnectionId(u64::MAX), session: SessionId::MAX };

fn get_tangle_range(tangle: TangleId) -> RangeInclusive<RequestKey> {
    (tangle, PostId([0; 32]), FIRST_CLIENT)..=(tangle, PostId([255; 32]), LAST_CLIENT)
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

/// The requests for one post, ascending by client.
type PostRequests = SmallVec<[(Client, Request); 1]>;

fn find_position(requests: &PostRequests, client: &Client) -> Result<usize, usize> {
    requests.binary_search_by_key(client, |(client, _)| *client)
}

#[derive(Default)]
pub(super) struct RequestTable {
    requests: GroupedMap<TangleId, PostId, PostRequests>,
    request_count: usize,
    stages: StageIndex,
    tangle_cursor: ScanCursor,
}

/// Most requests only pass through [`Stage::Missing`] and [`Stage::Due`], which need no search tree.
#[derive(Default)]
struct StageIndex {
    /// The keys that have entered [`Stage::Due`] since the last flush. Some may have left it again.
    due_keys: Vec<RequestKey>,
    /// The keys in each stage but those two.
    keys: [BTreeSet<RequestKey>; STAGE_COUNT],
    /// The last key that [`RequestTable::take_batch`] has returned for each stage.
    cursors: [Option<RequestKey>; STAGE_COUNT],
}

impl StageIndex {
    fn move_key(&mut self, key: RequestKey, previous_stage: Option<Stage>, stage: Option<Stage>) {
        if previous_stage == stage {
            return;
        }
        previous_stage.inspect(|previous| _ = self.keys[*previous as usize].remove(&key));
        match stage {
            None | Some(Stage::Missing) => {}
            Some(Stage::Due) => self.due_keys.push(key),
            Some(stage) => _ = self.keys[stage as usize].insert(key),
        }
    }
}

impl RequestTable {
    pub fn len(&self) -> usize {
        self.request_count
    }

    pub fn find_request(&self, (tangle, post, client): &RequestKey) -> Option<Request> {
        let requests = self.requests.get(&(*tangle, *post))?;
        Some(requests[find_position(requests, client).ok()?].1)
    }

    pub fn insert_request(&mut self, key @ (tangle, post, client): RequestKey, request: Request) {
        let requests = self.requests.get_or_insert_with((tangle, post), SmallVec::new);
        let previous_stage = match find_position(requests, &client) {
            Ok(position) => Some(std::mem::replace(&mut requests[position].1, request).stage),
            Err(position) => {
                requests.insert(position, (client, request));
                self.request_count += 1;
                None
            }
        };
        self.stages.move_key(key, previous_stage, Some(request.stage));
    }

    pub fn set_stage(&mut self, key: RequestKey, stage: Stage) {
        self.find_request(&key).inspect(|request| self.insert_request(key, Request { stage, ..*request }));
    }

    pub fn remove_request(&mut self, key @ &(tangle, post, client): &RequestKey) {
        let Some(requests) = self.requests.get_mut(&(tangle, post)) else { return };
        let Ok(position) = find_position(requests, &client) else { return };
        let (_, request) = requests.remove(position);
        if requests.is_empty() {
            self.requests.remove(&(tangle, post));
        }
        self.request_count -= 1;
        self.stages.move_key(*key, Some(request.stage), None);
    }

    pub fn remove_matching(&mut self, is_removed: impl Fn(&RequestKey, &Request) -> bool) {
        let requests = self.requests.iter().flat_map(|((tangle, post), requests)| {
            requests.iter().map(move |(client, request)| ((tangle, post, *client), request))
        });
        let keys = Vec::from_iter(requests.filter(|(key, request)| is_removed(key, request)).map(|(key, _)| key));
        keys.iter().rev().for_each(|key| self.remove_request(key));
    }

    pub fn has_tangle(&self, tangle: &TangleId) -> bool {
        self.requests.get_group(tangle).is_some()
    }

    /// Unlike a watch, a request that expires may have outlasted its save.
    pub fn has_watch(&self, tangle: &TangleId) -> bool {
        let mut requests = self.requests.get_group(tangle).into_iter().flat_map(|posts| posts.values().flatten());
        requests.any(|(_, request)| request.expiry_time.is_none())
    }

    /// Returns the next `max_count` tangles with a request. After the last one, it starts again.
    pub fn take_tangle_batch(&mut self, max_count: usize) -> Vec<TangleId> {
        self.requests.scan_groups(&mut self.tangle_cursor, max_count)
    }

    /// Moves the requests in [`Stage::Missing`] for `post`, or for any post of `tangle`, to `stage`. Their receipts name no
    /// other tangle, unless they `may_share`.
    pub fn advance_missing(&mut self, tangle: TangleId, post: Option<PostId>, stage: Stage, may_share: bool) {
        let posts = match post {
            Some(post) => SmallVec::from_buf([post]),
            None => self.requests.get_group(&tangle).into_iter().flat_map(|posts| posts.keys().copied()).collect(),
        };
        for post in posts {
            let requests = self.requests.get_mut(&(tangle, post)).into_iter().flatten();
            for (client, request) in requests.filter(|(_, request)| request.stage == Stage::Missing) {
                (request.stage, request.is_shared) = (stage, request.is_shared && may_share);
                self.stages.move_key((tangle, post, *client), Some(Stage::Missing), Some(stage));
            }
        }
    }

    /// Returns the keys that have entered [`Stage::Due`] since the last call. Some may be repeated, or have left it again.
    pub fn take_due_keys(&mut self) -> Vec<RequestKey> {
        std::mem::take(&mut self.stages.due_keys)
    }

    pub fn iterate_stage(&self, stage: Stage, tangle: TangleId) -> impl Iterator<Item = RequestKey> {
        self.stages.keys[stage as usize].range(get_tangle_range(tangle)).copied()
    }

    /// Returns the next `max_count` keys in `stage`. After the last one, it starts again.
    pub fn take_batch(&mut self, stage: Stage, max_count: usize) -> Vec<RequestKey> {
        let cursor = &mut self.stages.cursors[stage as usize];
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        let keys = self.stages.keys[stage as usize].range((start, Bound::Unbounded));
        let keys = Vec::from_iter(keys.copied().take(max_count));
        *cursor = keys.last().copied().filter(|_| keys.len() == max_count);
        keys
    }
}
