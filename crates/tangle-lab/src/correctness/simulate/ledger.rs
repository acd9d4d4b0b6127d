//! Records what each machine has on disk after every step, and checks the safety promises on that record.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use tangle_core::{ChangeBody, Graph, IdentityId, PageFilter, Post, PostId, TangleId, verify_posts};
use tangle_store::{Store, StoreError};
use tangle_virtual::HostId;

use crate::correctness::reference::{History, ReferenceModel};

/// Relays that must have stored a post before it is saved, and before another relay drops its copy.
pub const RECEIPT_COUNT: usize = 2;
const HOME_COUNT: usize = 3;

/// A post with the tangle whose log has it, which for an identity post can be a feed.
pub type Entry = (TangleId, Post);

/// What may make a durable post disappear from a machine.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Retention<'a> {
    /// A device: that its person has left the feed, and three relays have stored all of it.
    UntilLeft,
    /// A relay: a handoff to three other relays, of which the dishonest ones may confirm what they lack.
    UntilHandoff { dishonest_relays: &'a [HostId] },
    /// A dishonest relay, which may corrupt its own handoff: anything, but its store must stay readable.
    Dishonest,
    /// A machine with injected damage: anything, until the checks after healing.
    Damaged,
}

#[derive(Default)]
pub struct DurableLog {
    /// In log order.
    pub entries: Vec<PostId>,
    pub ids: History,
    /// The log indexes of the entries that had no body when they were last read.
    pub detached: BTreeMap<PostId, u32>,
}

#[derive(Default)]
pub struct Ledger {
    /// The deletions and removals, by tangle and target.
    pub erasure_targets: BTreeMap<TangleId, BTreeMap<PostId, History>>,
    pub model: ReferenceModel,
    logs: BTreeMap<HostId, BTreeMap<TangleId, DurableLog>>,
    /// The relays that ever had each entry on disk, each with whether it had the body too.
    relay_holders: BTreeMap<(TangleId, PostId), BTreeMap<HostId, bool>>,
    /// The feeds that each person has ever asked to leave.
    pub left_feeds: BTreeSet<(IdentityId, TangleId)>,
    /// The machines whose disks have been full in this round. Such a device may delete an unfollowed feed like one that was left.
    pub full_hosts: BTreeSet<HostId>,
    /// The feeds that each person has ever asked to unfollow.
    pub unfollowed_feeds: BTreeSet<(IdentityId, TangleId)>,
    /// By device, the posts that it has deleted with a left feed since its disk was last replaced.
    deleted_posts: BTreeMap<HostId, History>,
    /// The logs that cannot be read until injected damage is repaired, so that their newest entries are unknown.
    unreadable_relay_logs: BTreeSet<(HostId, TangleId)>,
    pub saved_posts: BTreeSet<(TangleId, PostId)>,
}

impl Ledger {
    pub fn list_logs(&self, host: HostId) -> impl Iterator<Item = (&TangleId, &DurableLog)> {
        self.logs.get(&host).into_iter().flatten()
    }

    pub fn get_ids(&self, host: HostId, tangle: &TangleId) -> &History {
        static EMPTY: History = History::new();
        self.logs.get(&host).and_then(|logs| logs.get(tangle)).map_or(&EMPTY, |log| &log.ids)
    }

    /// Reads what became durable on `host`, or everything if `is_full`, and checks promises 1, 3 and 4 on it.
    /// `identity` is `None` for a relay. Returns the entries that it read.
    pub fn observe_store(
        &mut self,
        host: HostId,
        store: &mut Store,
        identity: Option<IdentityId>,
        retention: Retention,
        is_full: bool,
    ) -> Result<Vec<Entry>> {
        let (mut entries, is_relay) = (Vec::new(), identity.is_none());
        self.unreadable_relay_logs.retain(|(other, _)| *other != host);
        let mut logs = self.logs.remove(&host).unwrap_or_default();
        for tangle in store.list_tangles() {
            logs.entry(tangle).or_default();
        }
        for (tangle, log) in &mut logs {
            let count = store.get_committed_log(tangle).len() as usize;
            let may_be_extension = !is_full && !matches!(retention, Retention::Dishonest | Retention::Damaged);
            if may_be_extension && count == log.entries.len() {
                continue;
            }
            // One commit can drop a tangle and store it again in another order.
            let has_prefix = |graph: &Graph| (0..).zip(&log.entries).all(|(index, id)| graph.get_id(index) == *id);
            let is_extension =
                may_be_extension && count > log.entries.len() && store.read_graph(tangle, has_prefix).unwrap_or(false);
            let Some(posts) = read_log(store, tangle, if is_extension { log.entries.len() } else { 0 }, retention)?
            else {
                self.unreadable_relay_logs.extend(is_relay.then_some((host, *tangle)));
                continue;
            };
            let previous = if is_extension { DurableLog::default() } else { std::mem::take(log) };
            for post in posts {
                self.check_entry(&post, log)
                    .with_context(|| format!("{} {} in tangle {tangle}", post.kind().name(), post.id()))?;
                log.detached.extend(post.body().is_detached().then(|| (post.id(), log.entries.len() as u32)));
                log.entries.push(post.id());
                log.ids.insert(post.id());
                if is_relay {
                    *self.relay_holders.entry((*tangle, post.id())).or_default().entry(host).or_default() |=
                        !post.body().is_detached();
                }
                if let Some(change) =
                    ChangeBody::decode(post.body().bytes_or_empty()).filter(|change| change.kind.is_erasing())
                {
                    self.erasure_targets
                        .entry(*tangle)
                        .or_default()
                        .entry(change.target)
                        .or_default()
                        .insert(post.id());
                }
                entries.push((*tangle, post));
            }
            let is_deletable = identity.is_some_and(|identity| self.may_delete_feed(host, identity, *tangle));
            if let Retention::UntilLeft = retention
                && let Some(id) = previous.ids.difference(&log.ids).next()
            {
                ensure!(
                    log.ids.is_empty() && is_deletable,
                    "promise 4: shown post {id} of tangle {tangle} disappeared"
                );
            }
            if log.ids.is_empty() && is_deletable {
                self.deleted_posts.entry(host).or_default().extend(&previous.ids);
            }
            for id in previous.ids.difference(&log.ids) {
                self.check_removal(host, *tangle, *id, retention)?;
            }
        }
        logs.retain(|_, log| !log.entries.is_empty());
        self.logs.insert(host, logs);
        Ok(entries)
    }

    /// Tells whether the device of `identity` on `host` may delete its copy of `feed`.
    pub fn may_delete_feed(&self, host: HostId, identity: IdentityId, feed: TangleId) -> bool {
        self.left_feeds.contains(&(identity, feed))
            || self.full_hosts.contains(&host) && self.unfollowed_feeds.contains(&(identity, feed))
    }

    /// Reads the entries on `host` again that had no body, or may have lost it to an erasure.
    pub fn observe_bodies(&mut self, host: HostId, store: &mut Store) {
        for (tangle, targets) in &self.erasure_targets {
            let Some(log) = self.logs.get_mut(&host).and_then(|logs| logs.get_mut(tangle)) else { continue };
            log.detached.extend(log.entries.iter().copied().zip(0..).filter(|(id, _)| targets.contains_key(id)));
        }
        for (tangle, log) in self.logs.get_mut(&host).into_iter().flatten().filter(|(_, log)| !log.detached.is_empty())
        {
            let mut indexes: Vec<_> =
                log.detached.values().copied().filter(|index| *index < store.get_committed_log(tangle).len()).collect();
            indexes.sort_unstable();
            for post in
                store.read_posts_at(tangle, &indexes).into_iter().flatten().filter(|post| !post.body().is_detached())
            {
                log.detached.remove(&post.id());
                if let Some(holders) = self.relay_holders.get_mut(&(*tangle, post.id())) {
                    holders.entry(host).and_modify(|has_body| *has_body = true);
                }
            }
        }
    }

    /// Reads `tangle` on `host` again, and returns the entries that have lost their bodies since they were last read.
    pub fn observe_removed_bodies(&mut self, host: HostId, tangle: &TangleId, store: &mut Store) -> Vec<Post> {
        let Some(log) = self.logs.get_mut(&host).and_then(|logs| logs.get_mut(tangle)) else { return Vec::new() };
        // After an injected I/O failure, the next call returns them.
        let posts = store.read_posts(tangle, 0..log.entries.len() as u32, usize::MAX).unwrap_or_default();
        let is_removed = |(post, index): &(Post, u32)| match post.body().is_detached() {
            true => log.detached.insert(post.id(), *index).is_none(),
            false => {
                log.detached.remove(&post.id());
                false
            }
        };
        posts.into_iter().zip(0..).filter(is_removed).map(|(post, _)| post).collect()
    }

    pub fn has_body(&self, host: HostId, tangle: &TangleId, id: &PostId) -> bool {
        let log = self.logs.get(&host).and_then(|logs| logs.get(tangle));
        log.is_some_and(|log| log.ids.contains(id) && !log.detached.contains_key(id))
    }

    /// Tells whether any machine has stored a deletion or a removal of the post `id`.
    pub fn has_erasing_change(&self, tangle: &TangleId, id: &PostId) -> bool {
        self.erasure_targets.get(tangle).is_some_and(|targets| targets.contains_key(id))
    }

    /// Counts the relays that ever had the entry on disk with its body, or may have while their log is unreadable.
    pub fn count_body_holders(&self, tangle: TangleId, id: PostId) -> usize {
        let holders = self.relay_holders.get(&(tangle, id)).into_iter().flatten();
        holders.filter(|(_, has_body)| **has_body).count() + self.count_unobserved_holders(tangle, id)
    }

    /// Returns an entry that `host` has only as a header, and `source` with its body.
    pub fn find_missing_body(&self, host: HostId, source: HostId, tangle: &TangleId) -> Option<PostId> {
        let [log, source_log] = [host, source].map(|host| self.logs.get(&host)?.get(tangle));
        let is_available =
            |id: &PostId| source_log.is_some_and(|log| log.ids.contains(id) && !log.detached.contains_key(id));
        log?.detached.keys().copied().find(is_available)
    }

    /// Counts the relays that ever had the entry on disk.
    pub fn count_relay_holders(&self, tangle: TangleId, id: PostId) -> usize {
        self.relay_holders.get(&(tangle, id)).map_or(0, BTreeMap::len)
    }

    /// Tells whether the device on `host` has deleted the post with a feed that was left.
    pub fn has_deleted_post(&self, host: HostId, id: &PostId) -> bool {
        self.deleted_posts.get(&host).is_some_and(|ids| ids.contains(id))
    }

    /// Like `has_deleted_post`, but also true for a post that a repair had taken from the log of `feed` before its deletion,
    /// if three relays have stored that post.
    pub fn is_deleted_with_feed(&self, host: HostId, feed: TangleId, id: PostId) -> bool {
        let is_feed_deleted = self.has_deleted_post(host, &feed) && self.get_ids(host, &feed).is_empty();
        self.has_deleted_post(host, &id) || is_feed_deleted && self.count_relay_holders(feed, id) >= HOME_COUNT
    }

    pub fn forget_host(&mut self, host: HostId) {
        self.deleted_posts.remove(&host);
        self.logs.remove(&host);
        self.unreadable_relay_logs.retain(|(other, _)| *other != host);
    }

    pub fn has_unreadable_log(&self, host: HostId) -> bool {
        self.unreadable_relay_logs.iter().any(|(other, _)| *other == host)
    }

    /// Counts the relays that may have stored the entry since their log became unreadable.
    pub fn count_unobserved_holders(&self, tangle: TangleId, id: PostId) -> usize {
        let is_known = |host| self.relay_holders.get(&(tangle, id)).is_some_and(|holders| holders.contains_key(host));
        self.unreadable_relay_logs.iter().filter(|(host, other)| *other == tangle && !is_known(host)).count()
    }

    fn check_entry(&mut self, post: &Post, log: &DurableLog) -> Result<()> {
        match self.model.get_valid_post(&post.id()) {
            Some(known) => {
                let has_same_body =
                    known.body() == post.body() || known.body().compute_digest() == post.body().compute_digest();
                let is_same = has_same_body && (known.header(), known.signature()) == (post.header(), post.signature());
                ensure!(is_same, "promise 3: the stored copy differs from the signed post");
            }
            None => ensure!(verify_posts(vec![post.clone()]).1.is_empty(), "promise 3: a forged post is stored"),
        }
        let mut ancestors = post.header().parents.iter().chain(&post.header().links);
        ensure!(ancestors.all(|id| log.ids.contains(id)), "promise 3: a post is stored before its ancestors");
        ensure!(self.model.insert_post(post), "promises 3 and 4: a post that the rules reject is stored as valid");
        ensure!(!log.ids.contains(&post.id()), "promise 2: a post is stored twice");
        Ok(())
    }

    fn check_removal(&self, host: HostId, tangle: TangleId, id: PostId, retention: Retention) -> Result<()> {
        let holders = self.relay_holders.get(&(tangle, id)).into_iter().flat_map(BTreeMap::keys);
        let other_holders: BTreeSet<_> = holders.filter(|holder| **holder != host).collect();
        let other_count = other_holders.len() + self.count_unobserved_holders(tangle, id);
        let count_false_confirmations = |relays: &[HostId]| {
            relays.iter().filter(|relay| !other_holders.contains(relay)).collect::<BTreeSet<_>>().len()
        };
        match retention {
            Retention::UntilLeft if other_count < HOME_COUNT => {
                bail!(
                    "promise 1: post {id} of the left feed {tangle} was deleted when only {other_count} relays had stored it"
                )
            }
            Retention::UntilHandoff { dishonest_relays }
                if other_count + count_false_confirmations(dishonest_relays) < HOME_COUNT =>
            {
                bail!(
                    "promise 1: post {id} of tangle {tangle} was dropped when only {other_count} other relays had stored it"
                )
            }
            _ => Ok(()),
        }
    }

    /// Records that the device on `author` reports a post as saved, and checks that it has its three copies.
    pub fn record_saved(&mut self, author: HostId, tangle: TangleId, id: PostId) -> Result<()> {
        // For an erased post, a receipt covers its header and the erasing change.
        let has_erasing_change = |relay: &HostId| {
            let mut changes =
                self.erasure_targets.get(&tangle).and_then(|targets| targets.get(&id)).into_iter().flatten();
            changes.any(|change| {
                self.relay_holders.get(&(tangle, *change)).is_some_and(|holders| holders.contains_key(relay))
            })
        };
        let holders = self.relay_holders.get(&(tangle, id)).into_iter().flatten();
        let relay_count = holders.filter(|(relay, has_body)| **has_body || has_erasing_change(relay)).count();
        let is_on_device = self.get_ids(author, &tangle).contains(&id);
        ensure!(
            relay_count + self.count_unobserved_holders(tangle, id) >= RECEIPT_COUNT && is_on_device,
            "promise 1: post {id} is called saved, but {relay_count} relays have stored it (on the device: {is_on_device})"
        );
        self.saved_posts.insert((tangle, id));
        Ok(())
    }

    /// Checks promise 2: the graph's display order is the one that the rules give for its posts.
    pub fn check_display_order(&self, host: HostId, graph: &Graph) -> Result<()> {
        let (tangle, ids) = (graph.tangle(), self.get_ids(host, &graph.tangle()));
        let page = graph.list_page_after(None, graph.len() as usize, PageFilter::AllKinds);
        let shown: Vec<_> = page.into_iter().map(|index| graph.get_id(index)).filter(|id| ids.contains(id)).collect();
        let expected = self.model.list_in_display_order(tangle, ids.iter().copied());
        ensure!(shown == expected, "promise 2: the display order of tangle {tangle} differs from the rules' order");
        Ok(())
    }
}

/// Returns `None` if the tangle or its index awaits the repair of injected damage.
fn read_log(
    store: &mut Store,
    tangle: &TangleId,
    first_index: usize,
    retention: Retention,
) -> Result<Option<Vec<Post>>> {
    let mut read_posts = || store.read_posts(tangle, first_index as u32..u32::MAX, usize::MAX);
    // An injected I/O failure affects one call.
    match read_posts().or_else(|_| read_posts()) {
        Err(StoreError::Damaged { .. } | StoreError::DamagedGraph { .. } | StoreError::Io(_))
            if retention == Retention::Damaged =>
        {
            Ok(None)
        }
        result => Ok(Some(result?)),
    }
}
