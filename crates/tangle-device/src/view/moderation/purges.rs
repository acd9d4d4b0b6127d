//! A purge removes every post of a former member, also those that arrive later.
//!
//! It signs an ordinary removal for each post, so that relays and devices of any release erase them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{Change, ChangeKind, ChangedValue, ControlField, Graph, IdentityId, Kind, PostId, Role, TangleId};
use tangle_store::{BarrierId, Store};
use tangle_sync::Time;

use crate::error::{ModerationError, log_failure};
use crate::limits::READ_RETRY_INTERVAL;
use crate::node::values::{Table, encode_record};
use crate::view::ChangeDraft;
use crate::view::limits::{PURGE_BATCH_POST_COUNT, PURGE_LIFETIME};
use crate::view::reader::FeedReader;
use crate::{DeviceNode, Result};

const RECORDS: Table<Record> = Table::new("purge/1/");

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Record {
    feed: TangleId,
    identity: IdentityId,
    /// The post that ended the role. A later grant ends the purge.
    revocation: PostId,
    end_ms: u64,
    /// The length of the log prefix in which no post is left to remove.
    checked_count: u32,
}

impl Record {
    fn compute_name(&self) -> [u8; 32] {
        blake3::hash(&encode_record(&(self.feed, self.identity))).into()
    }
}

struct Purge {
    record: Record,
    /// The person's posts that are yet to be examined, ascending, and the length of the log when they were listed.
    backlog: Option<(Vec<u32>, u32)>,
    removed_count: u64,
    /// Whether a caller waits for the present round.
    is_requested: bool,
    /// The other tangle of a converted feed, and its log length when the purge last tried to extend to it.
    checked_partner: Option<(TangleId, u32)>,
}

/// How far the purges of some people have come in this run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PurgeProgress {
    pub removed_count: u64,
    /// Whether a removal has been signed for every post that this device has.
    pub is_complete: bool,
}

pub(crate) struct Purges {
    purges: BTreeMap<(TangleId, IdentityId), Purge>,
    /// The commit of the previous batch.
    barrier: Option<BarrierId>,
    retry_time: Option<Duration>,
    /// The feeds for which [`contains_feed`](Self::contains_feed) may have changed.
    changed_feeds: BTreeSet<TangleId>,
}

impl Purge {
    fn new(record: Record) -> Self {
        Self { record, backlog: None, removed_count: 0, is_requested: false, checked_partner: None }
    }

    fn is_due(&self, node: &DeviceNode) -> bool {
        let feed = &self.record.feed;
        let has_work = node.get_store().get_committed_log(feed).len() > self.record.checked_count
            || self.find_unchecked_partner(node).is_some();
        // The rest of a download may have a grant that ends the purge.
        has_work && (self.is_requested || !node.is_downloading(feed))
    }

    /// Returns the other tangle of a converted feed with its log length, if it lacks this purge and has changed since the last check.
    fn find_unchecked_partner(&self, node: &DeviceNode) -> Option<(TangleId, u32)> {
        let Record { feed, identity, .. } = self.record;
        let partner = node.get_successors().resolve_tangles(feed).into_iter().find(|tangle| *tangle != feed)?;
        let state = (partner, node.get_store().get_committed_log(&partner).len());
        let is_checked = self.checked_partner == Some(state) || node.purges.purges.contains_key(&(partner, identity));
        (!is_checked && !node.is_downloading(&partner)).then_some(state)
    }

    /// Starts the same purge in the other tangle of a converted feed, once the person's role has ended there too.
    fn extend_to_partner(&mut self, node: &mut DeviceNode) -> Result<()> {
        let Some(state @ (feed, _)) = self.find_unchecked_partner(node) else { return Ok(()) };
        let (identity, admin) = (self.record.identity, node.get_identity());
        let revocation = node.get_store_mut().read_graph(&feed, |graph| {
            let index = find_partner_removal(graph, &identity).filter(|_| graph.get_role(&admin) >= Some(Role::Admin));
            index.map(|index| graph.get_id(index))
        })?;
        if let Some(revocation) = revocation {
            let purge = Self::new(Record { feed, revocation, checked_count: 0, ..self.record });
            node.purges.insert_purge(node.context.get_store_mut(), purge);
        }
        self.checked_partner = Some(state);
        Ok(())
    }

    /// Returns the removals of the next posts, the newest first, and how many of the backlog remain after those.
    /// Returns `None` once the purge has ended.
    fn draft_batch(&mut self, reader: &mut FeedReader) -> Result<Option<(Vec<ChangeDraft>, usize)>> {
        let (Record { feed, identity, revocation, checked_count, .. }, admin) =
            (self.record, reader.context.identity.id);
        let revocation_index = reader.context.get_store_mut().read_uncommitted_graph(&feed, |graph| {
            let index = list_removals(graph, &identity).into_iter().find(|&index| graph.get_id(index) == revocation);
            index.filter(|_| graph.get_role(&admin) >= Some(Role::Admin))
        })?;
        let Some(revocation_index) = revocation_index.filter(|_| reader.context.identity.is_live_device()) else {
            return Ok(None);
        };
        let (indexes, _) = match &mut self.backlog {
            Some(backlog) => backlog,
            backlog => backlog
                .insert(reader.read_graph(|graph| (graph.list_content_by(&identity, checked_count), graph.len()))?),
        };
        let (remaining_count, mut drafts) = (indexes.len().saturating_sub(PURGE_BATCH_POST_COUNT), Vec::new());
        for &index in indexes[remaining_count..].iter().rev() {
            let is_decided = match reader.get_outcome(index)?.get_winner(ChangedValue::Visibility) {
                None => false,
                Some(change) if change.kind == ChangeKind::Remove => true,
                Some(_) if revocation_index >= reader.entry_count => false,
                Some(_) => {
                    let changes = reader.list_changes(index)?;
                    reader.read_graph(|graph| is_restored_since(graph, &changes, revocation_index))?
                }
            };
            // A deleted post is removed too, or its author could restore it after a new grant.
            if !is_decided {
                drafts.push(reader.draft_change(index, ChangeKind::Remove, String::new())?);
            }
        }
        Ok(Some((drafts, remaining_count)))
    }

    fn finish_batch(&mut self, store: &mut Store, remaining_count: usize) {
        self.backlog.iter_mut().for_each(|(indexes, _)| indexes.truncate(remaining_count));
        if let Some((_, entry_count)) = self.backlog.take_if(|_| remaining_count == 0) {
            // Storing every step would add a write to each of the feed's commits.
            let is_stored = entry_count / CHECKPOINT_INTERVAL != self.record.checked_count / CHECKPOINT_INTERVAL;
            (self.record.checked_count, self.is_requested) = (entry_count, false);
            if is_stored {
                RECORDS.put(store, &self.record.compute_name(), &self.record);
            }
        }
    }
}

/// Tells whether an admin has lifted a removal among a post's `changes` after `revocation_index`. Only that overrules a purge.
fn is_restored_since(graph: &Graph, changes: &[Change], revocation_index: u32) -> bool {
    let changes = changes.iter().filter(|change| change.kind.get_value() == ChangedValue::Visibility);
    let (removals, others): (Vec<&Change>, Vec<_>) = changes.partition(|change| change.kind == ChangeKind::Remove);
    removals.iter().any(|removal| {
        let later = others.iter().map(|change| change.index).filter(|&index| graph.is_in_past(removal.index, index));
        let restore = later.min_by(|&left, &right| graph.compare_display_order(left, right));
        restore.is_some_and(|index| graph.compare_display_order(index, revocation_index).is_gt())
    })
}

/// About the entries that a restart checks again.
const CHECKPOINT_INTERVAL: u32 = 1024;

/// Returns the revocations that name `identity`, and the grants to it.
pub(super) fn partition_role_changes(graph: &Graph, identity: &IdentityId) -> (Vec<u32>, Vec<u32>) {
    let is_revocation =
        |index: &u32| graph.get_control_post(*index).is_some_and(|post| matches!(post.kind(), Kind::Revoke { .. }));
    graph.list_role_changes(identity).into_iter().partition(is_revocation)
}

/// Keeps those of `revocations` that none of `grants` has in its past.
pub(super) fn select_latest_revocations(graph: &Graph, mut revocations: Vec<u32>, grants: &[u32]) -> Vec<u32> {
    revocations.retain(|&revocation| !grants.iter().rev().any(|&grant| graph.is_in_past(revocation, grant)));
    revocations
}

/// Lists the revocations of the role of `identity` that no grant has followed. It is empty while `identity` has a role.
pub(super) fn list_removals(graph: &Graph, identity: &IdentityId) -> Vec<u32> {
    if graph.get_role(identity).is_some() {
        return Vec::new();
    }
    let (mut revocations, grants) = partition_role_changes(graph, identity);
    revocations.extend(graph.find_role_revocation(identity));
    select_latest_revocations(graph, revocations, &grants)
}

/// Returns the first of an admin's revocations that leave `identity` without a role, or else its departure. It goes by display
/// order, which is equal on all devices.
pub(super) fn find_removal(graph: &Graph, identity: &IdentityId) -> Option<u32> {
    let is_departure = |index| graph.get_author(index).0 == *identity;
    list_removals(graph, identity).into_iter().min_by(|&left, &right| {
        is_departure(left).cmp(&is_departure(right)).then_with(|| graph.compare_display_order(left, right))
    })
}

/// Returns the revocation from which a purge of the feed's other tangle applies in `graph`. After a readmission it must be a copy,
/// because the other tangle may lack that grant.
fn find_partner_removal(graph: &Graph, identity: &IdentityId) -> Option<u32> {
    let (revocations, grants) = partition_role_changes(graph, identity);
    let is_readmitted = select_latest_revocations(graph, revocations.clone(), &grants) != revocations;
    let is_copy =
        |index| graph.get_control_post(index).is_some_and(|post| ControlField::Source.find_id(post).is_some());
    list_removals(graph, identity).into_iter().filter(|&index| !is_readmitted || is_copy(index)).max()
}

impl Purges {
    pub fn load(store: &Store) -> Self {
        let records = RECORDS.list(store).into_iter();
        let purges =
            BTreeMap::from_iter(records.map(|(_, record)| ((record.feed, record.identity), Purge::new(record))));
        let changed_feeds = purges.keys().map(|(feed, _)| *feed).collect();
        Self { purges, barrier: None, retry_time: None, changed_feeds }
    }

    /// Tells whether a purge awaits the late posts of `feed`, which must then be synced even if it is unfollowed.
    pub fn contains_feed(&self, feed: &TangleId) -> bool {
        let mut later_purges = self.purges.range((*feed, IdentityId::from([0; 32]))..);
        later_purges.next().is_some_and(|((other, _), _)| other == feed)
    }

    pub fn poll_changed_feed(&mut self) -> Option<TangleId> {
        self.changed_feeds.pop_first()
    }

    fn insert_purge(&mut self, store: &mut Store, purge: Purge) {
        let record = purge.record;
        RECORDS.put(store, &record.compute_name(), &record);
        self.purges.insert((record.feed, record.identity), purge);
        self.changed_feeds.insert(record.feed);
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.retry_time
    }

    /// Forgets the log indexes of `feed`, which has lost entries.
    pub fn handle_renumbering(&mut self, store: &mut Store, feed: TangleId) {
        for purge in self.purges.values_mut().filter(|purge| purge.record.feed == feed) {
            (purge.backlog, purge.record.checked_count) = (None, 0);
            RECORDS.put(store, &purge.record.compute_name(), &purge.record);
        }
    }

    pub fn end_purge(&mut self, store: &mut Store, feed: TangleId, identity: IdentityId) {
        if let Some(purge) = self.purges.remove(&(feed, identity)) {
            RECORDS.delete(store, &purge.record.compute_name());
            self.changed_feeds.insert(feed);
        }
    }

    /// Signs the next batch once the previous one is on disk, so that reads and other writes go on in between.
    pub fn flush(node: &mut DeviceNode, now: Time) {
        let state = &mut node.purges;
        state.retry_time.take_if(|time| *time <= now.monotonic);
        state.barrier.take_if(|barrier| node.context.is_barrier_reached(*barrier));
        if state.purges.is_empty() || state.retry_time.is_some() || state.barrier.is_some() {
            return;
        }
        let purge_count = node.purges.purges.len();
        let due_keys =
            Vec::from_iter(node.purges.purges.iter().filter(|(_, purge)| purge.is_due(node)).map(|(key, _)| *key));
        for key in due_keys {
            let Some(mut purge) = node.purges.purges.remove(&key) else { continue };
            // The flush after the load repeats a parked step.
            let result = Store::try_step(node, |node| advance_purge(node, now, &mut purge));
            let has_backlog = purge.backlog.is_some();
            node.purges.purges.insert(key, purge);
            // The step may have updated the subscription while the purge was outside the map.
            node.purges.changed_feeds.insert(key.0);
            match result.map(|result| log_failure("remove the posts of a former member", result)) {
                None => {}
                Some(None) => node.purges.retry_time = Some(now.monotonic + READ_RETRY_INTERVAL),
                Some(Some(None)) => node.purges.end_purge(node.context.get_store_mut(), key.0, key.1),
                Some(Some(Some(0))) if !has_backlog => continue,
                Some(Some(Some(_))) => {
                    node.purges.barrier = Some(node.context.request_barrier());
                    return;
                }
            }
            node.context.record_change();
        }
        if node.purges.purges.len() > purge_count {
            // An extended purge starts after the commit of its record.
            node.purges.barrier = Some(node.context.request_barrier());
        }
    }
}

/// Returns the number of signed removals, or `None` once the purge has ended.
fn advance_purge(node: &mut DeviceNode, now: Time, purge: &mut Purge) -> Result<Option<usize>> {
    let feed = purge.record.feed;
    if node.context.clock.has_passed(now, purge.record.end_ms) {
        return Ok(None);
    }
    let Some((drafts, remaining_count)) = node.read_feed(feed, |reader| purge.draft_batch(reader))? else {
        return Ok(None);
    };
    purge.extend_to_partner(node)?;
    let post_count = drafts.len();
    if post_count > 0 {
        node.publish_changes(now, vec![(feed, drafts)], None)?;
    }
    purge.removed_count += post_count as u64;
    purge.finish_batch(node.get_store_mut(), remaining_count);
    node.context.record_change();
    Ok(Some(post_count))
}

impl DeviceNode {
    /// Starts to remove all posts of `identities`, who must have lost their roles in `feed`. It continues across restarts.
    /// [`AccessChange::Purge`](crate::AccessChange::Purge) commits that together with the revocation.
    pub fn start_purge(&mut self, now: Time, feed: TangleId, identities: &[IdentityId]) -> Result<()> {
        self.check_admin(feed)?;
        let find_member = |graph: &Graph| identities.iter().copied().find(|id| list_removals(graph, id).is_empty());
        match self.get_store_mut().read_uncommitted_graph(&feed, find_member)? {
            Some(identity) => Err(ModerationError::NotRemoved { identity }.into()),
            None => self.record_purges(now, feed, identities),
        }
    }

    /// Starts a purge of each of `identities` whose role in `feed` has ended, from its newest revocation.
    pub(crate) fn record_purges(&mut self, now: Time, feed: TangleId, identities: &[IdentityId]) -> Result<()> {
        let end_ms = self.context.clock.get_time_ms(now).saturating_add(PURGE_LIFETIME.as_millis() as u64);
        let records = self.get_store_mut().read_uncommitted_graph(&feed, |graph| {
            let create_record = |&identity: &IdentityId| {
                let revocation = graph.get_id(list_removals(graph, &identity).into_iter().max()?);
                Some(Record { feed, identity, revocation, end_ms, checked_count: 0 })
            };
            Vec::from_iter(identities.iter().filter_map(create_record))
        })?;
        for record in records {
            self.purges.insert_purge(self.context.get_store_mut(), Purge { is_requested: true, ..Purge::new(record) });
        }
        Ok(())
    }

    /// Covers both tangles of a converted feed.
    pub fn get_purge_progress(&self, feed: TangleId, identities: &[IdentityId]) -> PurgeProgress {
        let tangles = self.get_successors().resolve_tangles(feed).into_iter();
        let keys = tangles.flat_map(|tangle| identities.iter().map(move |identity| (tangle, *identity)));
        let purges = keys.filter_map(|key| self.purges.purges.get(&key));
        purges.fold(PurgeProgress { removed_count: 0, is_complete: true }, |progress, purge| PurgeProgress {
            removed_count: progress.removed_count + purge.removed_count,
            is_complete: progress.is_complete && !purge.is_requested && purge.backlog.is_none(),
        })
    }
}
