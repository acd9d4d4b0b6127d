//! Concurrent conversions name several successors, and only one continues the feed. The others are **superseded**, as is
//! one that only a revoked key names. They can have saved posts, so members follow them as separate feeds.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tangle_core::{Graph, TangleId};
use tangle_sync::Time;

use super::links::{MAX_FOLLOWED_SUCCESSORS, Root};
use crate::Result;
use crate::node::DeviceNode;
use crate::node::values::Table;

/// By predecessor.
pub(super) const SUPERSEDED_SUCCESSORS: Table<SupersededSuccessors> = Table::new("superseded-successors/1/");

pub(super) type SupersededSuccessors = BTreeMap<TangleId, SupersededSuccessor>;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct SupersededSuccessor {
    /// `Pending` until the root has arrived and the person may read the tangle.
    pub state: super::LinkState,
    /// Whether this device has followed it because of the notice.
    has_followed: bool,
}

impl DeviceNode {
    pub(super) fn review_superseded_successors(&mut self, now: Time, feed: TangleId) -> Result<()> {
        use super::LinkState::{Confirmed, Invalid, Pending};
        let Some(mut link) = self.access.conversions.links.get(&feed).cloned() else { return Ok(()) };
        let previous = self.access.conversions.superseded.get(&feed).cloned().unwrap_or_default();
        let successors = self.get_store_mut().read_uncommitted_graph(&feed, Graph::list_superseded_successors)?;
        let old_root = Root::read_feed(&mut self.context, &feed)?.filter(|_| self.is_feed_followed(&feed));
        let mut records = SupersededSuccessors::new();
        for &successor in successors.iter().take(MAX_FOLLOWED_SUCCESSORS as usize) {
            let Some(old) = &old_root else { break };
            let state = match Root::read(&mut self.context, &successor)? {
                None => Pending,
                Some(Some(new)) if new.can_succeed(feed, old) && (new.has_grant || new.is_public) => Confirmed,
                Some(Some(new)) if new.can_succeed(feed, old) => Pending,
                Some(_) => Invalid,
            };
            let has_followed = previous.get(&successor).is_some_and(|record| record.has_followed);
            records.insert(successor, SupersededSuccessor { state, has_followed });
        }
        for (&successor, record) in previous.iter().filter(|(_, record)| record.has_followed) {
            let is_void = match records.get(&successor) {
                Some(current) => current.state == Invalid && record.state != Invalid,
                None => record.state == Pending && link.successor != Some(successor),
            };
            if is_void {
                self.unfollow_partner(now, successor)?;
            }
        }
        records.retain(|successor, _| previous.contains_key(successor) || self.may_follow_partner(feed, successor));
        for (&successor, record) in records.iter_mut().filter(|(successor, _)| !previous.contains_key(successor)) {
            let is_unfollowed = self.feed_list.has_entry(&successor) && !self.is_feed_followed(&successor);
            if record.state != Invalid && !is_unfollowed && link.follow_count < MAX_FOLLOWED_SUCCESSORS {
                record.has_followed = self.follow_partner(now, successor)?;
                link.follow_count += u32::from(record.has_followed);
            }
        }
        if records != previous {
            SUPERSEDED_SUCCESSORS.put(self.context.get_store_mut(), &feed.0, &records);
            self.access.conversions.superseded.insert(feed, records);
            self.access.conversions.store_link(self.context.get_store_mut(), feed, link);
            self.context.record_change();
        }
        Ok(())
    }
}
