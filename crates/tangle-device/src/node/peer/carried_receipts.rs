//! The verified receipts that a device stores for the other readers of a tangle.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{Coverage, Graph, PostId, PublicKey, Receipt, TangleId};
use tangle_store::Store;

use crate::limits::{MAX_CARRIED_RECEIPTS, MAX_NAMED_CARRIED_POSTS, MAX_NAMED_CARRIED_RECEIPTS};
use crate::node::values::Table;

/// Receipts, each with the highest log index that it names, in descending order of that.
type Receipts = Vec<(u32, Receipt)>;

/// Those with [`Coverage::CausalPast`].
const CARRIED_RECEIPTS: Table<Receipts> = Table::new("carried-receipts/1/");
/// Those with [`Coverage::NamedPosts`].
const NAMED_RECEIPTS: Table<Receipts> = Table::new("carried-named-receipts/1/");
/// The receipts that make a post saved.
pub(super) const REQUIRED_RECEIPT_COUNT: usize = 2;
/// The most post IDs in a tangle's [`NAMED_RECEIPTS`].
pub(super) const MAX_NAMED_IDS: usize = 4 * MAX_NAMED_CARRIED_POSTS;

pub(super) struct CarriedReceipts {
    causal: Receipts,
    named: Receipts,
}

impl CarriedReceipts {
    pub fn load(store: &Store, tangle: &TangleId) -> Self {
        let [causal, named] =
            [CARRIED_RECEIPTS, NAMED_RECEIPTS].map(|table| table.get(store, &tangle.0).unwrap_or_default());
        Self { causal, named }
    }

    /// The receipts for causal pasts come last, since a peer of an earlier release queues only the last ones.
    pub fn into_receipts(self) -> impl Iterator<Item = Receipt> {
        self.named.into_iter().chain(self.causal).map(|(_, receipt)| receipt)
    }

    /// Stores `receipt`, whose newest post has the log index `index`, if it is new and among the newest. Returns whether it did.
    pub fn keep_receipt(
        store: &mut Store,
        tangle: &TangleId,
        (index, receipt): (u32, &Receipt),
        coverage: Coverage,
    ) -> bool {
        let mut carried = Self::load(store, tangle);
        let receipts = if coverage == Coverage::CausalPast { &mut carried.causal } else { &mut carried.named };
        if receipts.iter().any(|(_, other)| other == receipt) {
            return false;
        }
        receipts.insert(receipts.partition_point(|(other_index, _)| *other_index >= index), (index, receipt.clone()));
        carried.causal.truncate(MAX_CARRIED_RECEIPTS);
        let named_count = carried.named.len();
        if named_count > 0 {
            // After a failed or parked read, redundant receipts stay until the next call.
            if let Ok(named) = store.read_graph(tangle, |graph| carried.select_named_receipts(graph, receipt)) {
                carried.named = named;
            }
            let mut id_count = 0;
            carried.named.truncate(MAX_NAMED_CARRIED_RECEIPTS);
            carried.named.retain(|(_, other)| {
                id_count += other.post_ids.len();
                id_count <= MAX_NAMED_IDS
            });
        }
        let is_kept = carried.causal.iter().chain(&carried.named).any(|(_, other)| other == receipt);
        if is_kept && coverage == Coverage::CausalPast {
            CARRIED_RECEIPTS.put(store, &tangle.0, &carried.causal);
        }
        if is_kept && named_count > 0 {
            NAMED_RECEIPTS.put(store, &tangle.0, &carried.named);
        }
        is_kept
    }

    /// Lists those of the log entries `indexes` that fewer than [`REQUIRED_RECEIPT_COUNT`] relays have confirmed.
    pub fn list_unconfirmed_indexes(&self, graph: &Graph, indexes: impl Iterator<Item = u32>) -> Vec<u32> {
        let confirmations = self.list_confirmations(graph, indexes.map(|index| graph.get_id(index)));
        let unconfirmed = confirmations.into_iter().filter(|(_, relays)| count_relays(relays) < REQUIRED_RECEIPT_COUNT);
        unconfirmed.filter_map(|(post, _)| graph.get_index(&post)).collect()
    }

    /// Returns `named` without the receipts that the others make redundant. `new_receipt` is tested first, so that two
    /// equivalent receipts never replace each other in turn.
    fn select_named_receipts(&self, graph: &Graph, new_receipt: &Receipt) -> Receipts {
        let posts = self.named.iter().flat_map(|(_, receipt)| receipt.post_ids.iter().copied());
        let mut confirmations = self.list_confirmations(graph, posts);
        let mut positions = Vec::from_iter((0..self.named.len()).rev());
        positions.sort_by_key(|position| self.named[*position].1 != *new_receipt);
        positions.retain(|position| {
            let Receipt { relay_key, post_ids, .. } = &self.named[*position].1;
            let is_needed = post_ids.iter().any(|post| {
                let relays = &confirmations[post];
                relays.iter().filter(|relay| *relay == relay_key).count() == 1
                    && count_relays(relays) <= REQUIRED_RECEIPT_COUNT
            });
            for post in BTreeSet::from_iter(post_ids).into_iter().filter(|_| !is_needed) {
                let relays = confirmations.entry(*post).or_default();
                relays.iter().position(|relay| relay == relay_key).map(|position| relays.swap_remove(position));
            }
            is_needed
        });
        positions.sort_unstable();
        positions.into_iter().map(|position| self.named[position].clone()).collect()
    }

    /// Maps each of `posts` to the relay of each receipt that is known to cover it.
    fn list_confirmations(
        &self,
        graph: &Graph,
        posts: impl Iterator<Item = PostId>,
    ) -> BTreeMap<PostId, Vec<PublicKey>> {
        let mut confirmations = BTreeMap::from_iter(posts.map(|post| (post, Vec::new())));
        for (_, receipt) in self.causal.iter().chain(&self.named) {
            for post in BTreeSet::from_iter(&receipt.post_ids) {
                confirmations.entry(*post).and_modify(|relays| relays.push(receipt.relay_key));
            }
        }
        // Only the newest post of each receipt is tested for ancestors, which bounds the cost.
        for (_, receipt) in &self.causal {
            let Some(newest_index) = receipt.post_ids.iter().filter_map(|post| graph.get_index(post)).max() else {
                continue;
            };
            for (post, relays) in &mut confirmations {
                let is_covered = graph.get_index(post).is_some_and(|index| graph.is_in_past(index, newest_index));
                relays.extend(is_covered.then_some(receipt.relay_key));
            }
        }
        confirmations
    }
}

fn count_relays(relays: &[PublicKey]) -> usize {
    BTreeSet::from_iter(relays).len()
}
