//! Records what each machine has on disk after every step, and checks the safety promises on that record.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use tangle_core::{Graph, PageFilter, Post, PostId, TangleId, verify_posts};
use tangle_store::{Store, StoreError};
use tangle_virtual::HostId;

use crate::reference::{History, ReferenceModel};

/// Relays that must have stored a post before it is saved, and before another relay drops its copy.
const RECEIPT_COUNT: usize = 2;
const HOME_COUNT: usize = 3;

/// A post with the tangle whose log has it, which for an identity post can be a feed.
pub type Entry = (TangleId, Post);

/// What may make a durable post disappear from a machine.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Retention<'a> {
    /// A device: nothing.
    Forever,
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
}

#[derive(Default)]
pub struct Ledger {
    pub model: ReferenceModel,
    logs: BTreeMap<HostId, BTreeMap<TangleId, DurableLog>>,
    /// The relays that ever had each entry on disk.
    relay_holders: BTreeMap<(TangleId, PostId), BTreeSet<HostId>>,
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
    /// Returns the entries that it read.
    pub fn observe_store(
        &mut self,
        host: HostId,
        store: &mut Store,
        is_relay: bool,
        retention: Retention,
        is_full: bool,
    ) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        let mut logs = self.logs.remove(&host).unwrap_or_default();
        for tangle in store.list_tangles() {
            logs.entry(tangle).or_default();
        }
        for (tangle, log) in &mut logs {
            let count = store.get_durable_count(tangle) as usize;
            let may_be_extension = !is_full && !matches!(retention, Retention::Dishonest | Retention::Damaged);
            if may_be_extension && count == log.entries.len() {
                continue;
            }
            // One commit can drop a tangle and store it again in another order.
            let has_prefix = |graph: &Graph| (0..).zip(&log.entries).all(|(index, id)| graph.get_id(index) == *id);
            let is_extension =
                may_be_extension && count > log.entries.len() && store.get_loaded_graph(tangle).is_some_and(has_prefix);
            let Some(posts) = read_log(store, tangle, if is_extension { log.entries.len() } else { 0 }, retention)?
            else {
                continue;
            };
            let previous = if is_extension { DurableLog::default() } else { std::mem::take(log) };
            for post in posts {
                self.check_entry(&post, log)
                    .with_context(|| format!("{} {} in tangle {tangle}", post.kind().name(), post.id()))?;
                log.entries.push(post.id());
                log.ids.insert(post.id());
                if is_relay {
                    self.relay_holders.entry((*tangle, post.id())).or_default().insert(host);
                }
                entries.push((*tangle, post));
            }
            for id in previous.ids.difference(&log.ids) {
                self.check_removal(host, *tangle, *id, retention)?;
            }
        }
        logs.retain(|_, log| !log.entries.is_empty());
        self.logs.insert(host, logs);
        Ok(entries)
    }

    /// Counts the relays that ever had the entry on disk.
    pub fn count_relay_holders(&self, tangle: TangleId, id: PostId) -> usize {
        self.relay_holders.get(&(tangle, id)).map_or(0, BTreeSet::len)
    }

    pub fn forget_host(&mut self, host: HostId) {
        self.logs.remove(&host);
    }

    fn check_entry(&mut self, post: &Post, log: &DurableLog) -> Result<()> {
        match self.model.get_valid_post(&post.id()) {
            Some(known) => ensure!(known == post, "promise 3: the stored copy differs from the signed post"),
            None => ensure!(verify_posts(vec![post.clone()]).1.is_empty(), "promise 3: a forged post is stored"),
        }
        let mut ancestors = post.header().parents.iter().chain(&post.header().links);
        ensure!(ancestors.all(|id| log.ids.contains(id)), "promise 3: a post is stored before its ancestors");
        ensure!(self.model.insert_post(post), "promises 3 and 4: a post that the rules reject is stored as valid");
        ensure!(!log.ids.contains(&post.id()), "promise 2: a post is stored twice");
        Ok(())
    }

    fn check_removal(&self, host: HostId, tangle: TangleId, id: PostId, retention: Retention) -> Result<()> {
        let holders = self.relay_holders.get(&(tangle, id)).into_iter().flatten();
        let other_holders: BTreeSet<_> = holders.filter(|holder| **holder != host).collect();
        let other_count = other_holders.len();
        let count_false_confirmations = |relays: &[HostId]| {
            relays.iter().filter(|relay| !other_holders.contains(relay)).collect::<BTreeSet<_>>().len()
        };
        match retention {
            Retention::Forever => bail!("promise 4: shown post {id} of tangle {tangle} disappeared"),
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
        let relay_count = self.count_relay_holders(tangle, id);
        let is_on_device = self.get_ids(author, &tangle).contains(&id);
        ensure!(
            relay_count >= RECEIPT_COUNT && is_on_device,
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

/// Returns `None` if the tangle awaits the repair of injected damage.
fn read_log(
    store: &mut Store,
    tangle: &TangleId,
    first_index: usize,
    retention: Retention,
) -> Result<Option<Vec<Post>>> {
    let mut read_posts = || store.read_posts(tangle, first_index as u32..u32::MAX, usize::MAX);
    // An injected I/O failure affects one call.
    match read_posts().or_else(|_| read_posts()) {
        Err(StoreError::Damaged { .. }) if retention == Retention::Damaged => Ok(None),
        result => Ok(Some(result?)),
    }
}
