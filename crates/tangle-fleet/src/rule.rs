//! The rule: which stores are complete, which saves count, which reads are current, and which copies may be deleted.
//!
//! An interval is a run of views in which a tangle has the same acting set. A store that has adopted a view is fenced:
//! it neither signs nor votes in an earlier interval. So a copy of it has all that it will ever sign in those.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tangle_core::PublicKey;
use tangle_sync::placement::RelaySet;

use crate::history::{Gap, History};
use crate::membership::{Membership, PAIR_SIZE, StoreId};

/// What a store states with a vote or a receipt. It captures this before it lists its posts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub store: StoreId,
    /// The views from `first_view` to `view` are in one interval. The store has durably adopted `view`.
    pub first_view: u64,
    pub view: u64,
    pub is_acting: bool,
    /// Whether the store has every post that counts in an earlier interval.
    pub is_complete: bool,
}

impl Stamp {
    /// Stores that have dropped different parts of the history name an interval by different, overlapping ranges.
    pub fn has_same_interval(&self, other: &Self) -> bool {
        self.first_view.max(other.first_view) <= self.view.min(other.view)
    }
}

/// States that the local store has the posts of a tangle that `store` had after it adopted `view`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SourceCopy {
    pub store: StoreId,
    pub view: u64,
    /// A view in whose interval the source was complete, if it has said so.
    pub complete_view: Option<u64>,
}

impl From<Stamp> for SourceCopy {
    fn from(stamp: Stamp) -> Self {
        Self { store: stamp.store, view: stamp.view, complete_view: stamp.is_complete.then_some(stamp.view) }
    }
}

/// Tells whether two of the signers with `stamps` acted in the same interval, and one of those two was complete.
pub fn is_save_counted(stamps: &[Stamp]) -> bool {
    let acting = || stamps.iter().filter(|stamp| stamp.is_acting);
    let has_partner =
        |first: &Stamp| acting().any(|other| other.store != first.store && other.has_same_interval(first));
    acting().any(|stamp| stamp.is_complete && has_partner(stamp))
}

struct Interval {
    first_view: u64,
    end_view: u64,
    /// Ascending.
    stores: SmallVec<[StoreId; 3]>,
}

impl Interval {
    /// Tells whether the stores for which `is_selected` holds include one of any two acting ones, or the only one.
    fn meets_every_pair(&self, is_selected: impl Fn(StoreId) -> bool) -> bool {
        self.stores.iter().filter(|&&store| !is_selected(store)).count() < self.stores.len().clamp(1, PAIR_SIZE)
    }
}

/// A tangle's intervals in consecutive memberships.
#[derive(Default)]
struct Segment {
    intervals: SmallVec<[Interval; 2]>,
    /// The relays that were homes or acted.
    holders: SmallVec<[PublicKey; 4]>,
}

impl Segment {
    /// `cache` has the homes under the last roster, since ranking the relays is most of the work.
    fn new<'a>(memberships: &'a [Membership], name: &[u8; 32], cache: &mut Option<(&'a Membership, RelaySet)>) -> Self {
        let mut segment = Self::default();
        for run in memberships.chunk_by(|left, right| Arc::ptr_eq(&left.roster, &right.roster)) {
            cache.take_if(|(cached, _)| !Arc::ptr_eq(&cached.roster, &run[0].roster));
            let (_, homes) = &*cache.get_or_insert_with(|| (&run[0], run[0].select_homes(name)));
            for (index, membership @ &Membership { first_view, end_view, .. }) in run.iter().enumerate() {
                // In a large fleet, most views concern none of the homes.
                if let Some(last) = segment.intervals.last_mut()
                    && index > 0
                    && membership.has_same_acting_homes(&run[index - 1], homes)
                {
                    last.end_view = end_view;
                    continue;
                }
                let acting = membership.select_acting(name, homes);
                let mut stores = SmallVec::from_iter(acting.iter().map(|id| membership.members[id.to_index()].store));
                stores.sort_unstable();
                match segment.intervals.last_mut() {
                    Some(last) if last.stores == stores => last.end_view = end_view,
                    _ => segment.intervals.push(Interval { first_view, end_view, stores }),
                }
                for key in homes.iter().chain(&acting).map(|&relay| membership.get_key(relay)) {
                    if !segment.holders.contains(&key) {
                        segment.holders.push(key);
                    }
                }
            }
        }
        segment
    }
}

/// The history of one tangle.
pub struct Intervals<'a> {
    history: &'a History,
    /// From the last checkpoint on.
    recent: Segment,
    /// The gaps in which two uncopied stores acted together.
    gaps: Vec<(&'a Gap, Segment)>,
}

impl<'a> Intervals<'a> {
    pub fn new(history: &'a History, name: &[u8; 32]) -> Self {
        let is_affected = |(gap, segment): &(&Gap, Segment)| {
            let is_copied = |store| !gap.uncopied_stores.contains(&store);
            !segment.intervals.iter().all(|interval| interval.meets_every_pair(is_copied))
        };
        let mut cache = None;
        let gaps = history.gaps.iter().map(|gap| (gap, Segment::new(&gap.memberships, name, &mut cache)));
        let gaps = gaps.filter(is_affected).collect();
        Self { history, recent: Segment::new(&history.memberships, name, &mut cache), gaps }
    }

    fn get_present(&self) -> &Interval {
        self.recent.intervals.last().expect("a history has the membership of its checkpoint")
    }

    fn iterate_intervals(&self) -> impl Iterator<Item = &Interval> {
        self.gaps.iter().flat_map(|(_, segment)| &segment.intervals).chain(&self.recent.intervals)
    }

    /// Returns the stores of the present acting set, ascending.
    pub fn get_acting_stores(&self) -> &[StoreId] {
        &self.get_present().stores
    }

    /// Tells whether two stores that acted together were lost between two checkpoints, and neither has been copied since.
    pub fn has_gap(&self) -> bool {
        !self.gaps.is_empty()
    }

    /// Tells whether `store` acted in `view`, and cannot have deleted its copy since.
    pub fn has_acted(&self, store: StoreId, view: u64) -> bool {
        self.iterate_intervals()
            .any(|found| (found.first_view..found.end_view).contains(&view) && found.stores.contains(&store))
    }

    /// Tells whether others may still count on `store` as a source, so that it must not delete its copy.
    pub fn is_copy_needed(&self, store: StoreId) -> bool {
        self.iterate_intervals().any(|interval| interval.stores.contains(&store))
    }

    /// Returns the stamp of `store`, which has `copies`, and has durably adopted `view`. Until that is a view of the
    /// present interval, the store acts in none.
    pub fn create_stamp(&self, store: StoreId, view: u64, copies: &[SourceCopy]) -> Stamp {
        let present = self.get_present();
        let is_adopted = view >= present.first_view;
        Stamp {
            store,
            first_view: present.first_view.min(view),
            view,
            is_acting: is_adopted && present.stores.contains(&store),
            is_complete: is_adopted && self.is_complete(store, copies),
        }
    }

    /// Tells whether `local`, which is fenced and has `copies`, has every post that counts in an earlier interval.
    fn is_complete(&self, local: StoreId, copies: &[SourceCopy]) -> bool {
        let present = self.get_present();
        if copies.iter().any(|copy| copy.complete_view >= Some(present.first_view)) {
            return true;
        }
        let has_copy =
            |store, view| store == local || copies.iter().any(|copy| copy.store == store && copy.view >= view);
        // What only destroyed or removed stores had is lost, so their successors and the other holders have all the rest.
        let has_last_copy = |key: &PublicKey| {
            let member = self.history.get_membership().find_member(key);
            member.is_none_or(|member| has_copy(member.store, present.first_view))
        };
        let is_gap_closed = |(gap, segment): &(&Gap, Segment)| {
            let is_copied = |store, view| !gap.uncopied_stores.contains(&store) || has_copy(store, view);
            segment.intervals.iter().all(|found| found.meets_every_pair(|store| is_copied(store, found.end_view)))
                || segment.holders.iter().filter(|key| gap.uncopied_relays.contains(key)).all(has_last_copy)
        };
        let (intervals, checkpoint_view) = (&self.recent.intervals, self.history.checkpoint_view);
        let has_complete_source = intervals[0].stores.iter().any(|&store| has_copy(store, checkpoint_view));
        let is_met = |interval: &Interval| interval.meets_every_pair(|store| has_copy(store, interval.end_view));
        let has_recent_posts = has_complete_source && intervals[..intervals.len() - 1].iter().all(is_met);
        (has_recent_posts || self.recent.holders.iter().all(has_last_copy)) && self.gaps.iter().all(is_gap_closed)
    }

    /// Tells whether an answer of the store with the stamp `local` has every post that counted before the read began.
    ///
    /// The other stores made their `votes` after the read began. Each is paired with whether the local store has the
    /// posts that the voter listed with it. `copies` may be older.
    pub fn is_read_current(&self, local: Stamp, votes: &[(Stamp, bool)], copies: &[SourceCopy]) -> bool {
        let present = self.get_present();
        let has_confirmed = |store, needs_posts: bool| {
            votes.iter().chain([&(local, true)]).any(|(stamp, has_posts)| {
                stamp.store == store
                    && stamp.is_acting
                    && stamp.has_same_interval(&local)
                    && (*has_posts || !needs_posts)
            })
        };
        let confirmed_count = present.stores.iter().filter(|&&store| has_confirmed(store, false)).count();
        let is_complete = || {
            let fetched = votes.iter().filter(|(_, has_posts)| *has_posts).map(|(stamp, _)| SourceCopy::from(*stamp));
            self.is_complete(local.store, &Vec::from_iter(fetched.chain(copies.iter().copied())))
        };
        local.view >= present.first_view
            && confirmed_count >= present.stores.len().clamp(1, PAIR_SIZE)
            && present.meets_every_pair(|store| has_confirmed(store, true))
            && (local.is_complete || is_complete())
    }
}
