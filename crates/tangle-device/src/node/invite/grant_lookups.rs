//! Asks the homes of each left and deleted feed whether the person has a role there.
//!
//! The answer comes from the feed itself. So it does not expire like an admin's report, and covers admins who send none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{PostId, TangleId};
use tangle_store::Store;
use tangle_sync::limits::MAX_REPORTED_GRANTS;
use tangle_sync::{ConnectionId, ControlMessage, Io, Time, send_control_message};

use super::mailbox::RepeatTimer;
use crate::Result;
use crate::node::values::Table;

/// By feed: the latest reported grants that a plan has read, and that cause no further download.
const CHECKED_GRANTS: Table<Vec<PostId>> = Table::new("checked-grants/1/");
/// The homes of a feed may report different grants.
const MAX_CHECKED_GRANTS: usize = 4 * MAX_REPORTED_GRANTS;

#[derive(Default)]
pub(super) struct GrantLookups {
    feeds: BTreeSet<TangleId>,
    /// By feed: the reported grants that no plan has read.
    unchecked_grants: BTreeMap<TangleId, Vec<PostId>>,
    gateway: Option<ConnectionId>,
    repeat_timer: RepeatTimer,
}

impl GrantLookups {
    pub fn has_unchecked_grants(&self, feed: &TangleId) -> bool {
        self.unchecked_grants.contains_key(feed)
    }

    pub fn set_watched(&mut self, store: &mut Store, feed: TangleId, is_watched: bool) {
        if is_watched {
            self.feeds.insert(feed);
        } else if self.feeds.remove(&feed) {
            self.unchecked_grants.remove(&feed);
            CHECKED_GRANTS.delete(store, &feed.0);
        }
    }

    /// Returns when to repeat the requests, if there are any.
    pub fn send_requests(&mut self, now: Time, io: &mut dyn Io, gateway: Option<ConnectionId>) -> Option<Duration> {
        if self.feeds.is_empty() {
            return None;
        }
        if std::mem::replace(&mut self.gateway, gateway) != gateway {
            self.repeat_timer = RepeatTimer::default();
        }
        let gateway = gateway?;
        if self.repeat_timer.take_due(now) {
            self.feeds.iter().for_each(|feed| send_control_message(io, gateway, &ControlMessage::GrantsRequest(*feed)));
        }
        Some(self.repeat_timer.due_time)
    }

    /// Returns whether `grants` are a reason to sync `feed`.
    pub fn handle_grants(&mut self, store: &Store, feed: TangleId, mut grants: Vec<PostId>) -> bool {
        let checked_grants = CHECKED_GRANTS.get(store, &feed.0).unwrap_or_default();
        grants.truncate(MAX_REPORTED_GRANTS);
        grants.retain(|grant| !checked_grants.contains(grant));
        let is_new = self.feeds.contains(&feed) && !grants.is_empty();
        self.unchecked_grants.extend(is_new.then_some((feed, grants)));
        is_new
    }

    /// Records that a plan has read the current `feed`. A grant that the feed lacked counts when it is reported again.
    pub fn finish_check(&mut self, store: &mut Store, feed: TangleId) -> Result<()> {
        let Some(reported_grants) = self.unchecked_grants.get(&feed) else { return Ok(()) };
        let mut grants = store.read_uncommitted_graph(&feed, |graph| {
            Vec::from_iter(reported_grants.iter().copied().filter(|grant| graph.get_index(grant).is_some()))
        })?;
        grants.extend(CHECKED_GRANTS.get(store, &feed.0).unwrap_or_default());
        grants.truncate(MAX_CHECKED_GRANTS);
        CHECKED_GRANTS.put(store, &feed.0, &grants);
        self.unchecked_grants.remove(&feed);
        Ok(())
    }
}
