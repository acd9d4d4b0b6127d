//! The rule: which stores are complete, which saves count, which reads are current, and which copies may be deleted.
//!
//! An interval is a run of views in which a tangle has the same acting set. A store that has adopted a view is fenced:
//! it neither signs nor votes in an earlier interval. So a copy of it has all that it will ever sign in those.
//!
//! A store with the complete view `v` has every post that counts in an interval before that of `v`. That stays true for as
//! long as it keeps its copy, and holds for each store that has copied it since.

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
    /// Returns the view that the store may record as its complete view.
    pub fn get_complete_view(&self) -> Option<u64> {
        (self.is_acting && self.is_complete).then_some(self.view)
    }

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
    /// A complete view that the source had before it listed those posts.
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
    ///
    /// It walks backwards, and skips the views that concern no relay of the tangle: in a large fleet, almost all.
    fn new<'a>(mut memberships: &'a [Membership], name: &[u8; 32], cache: &mut (&'a Membership, RelaySet)) -> Self {
        let mut segment = Self::default();
        while let Some((last, earlier)) = memberships.split_last() {
            if !cache.0.has_same_roster(last) {
                *cache = (last, last.select_homes(name));
            }
            let (acting, change_view) = last.select_acting(name, &cache.1);
            let is_same = |found: &Membership| found.has_same_roster(last) && found.first_view >= change_view;
            let first_index =
                if is_same(&memberships[0]) { 0 } else { earlier.partition_point(|found| !is_same(found)) };
            let first_view = memberships[first_index].first_view;
            let mut stores = SmallVec::from_iter(acting.iter().map(|id| last.members[id.to_index()].store));
            stores.sort_unstable();
            match segment.intervals.last_mut() {
                Some(next) if next.stores == stores => next.first_view = first_view,
                _ => segment.intervals.push(Interval { first_view, end_view: last.end_view, stores }),
            }
            for key in cache.1.iter().chain(&acting).map(|&relay| last.get_key(relay)) {
                if !segment.holders.contains(&key) {
                    segment.holders.push(key);
                }
            }
            memberships = &memberships[..first_index];
        }
        segment.intervals.reverse();
        segment
    }

    /// Returns the intervals of `gap`. In lost views, any two of the stores that may have adopted them may have acted.
    fn from_gap<'a>(gap: &'a Gap, name: &[u8; 32], cache: &mut (&'a Membership, RelaySet)) -> Self {
        let Some((known, lost)) = gap.find_lost_views() else { return Self::new(&gap.memberships, name, cache) };
        // No store was complete in a later interval unless it had copied fenced stores of the last known one.
        let known_intervals = Self::new(std::slice::from_ref(known), name, cache).intervals;
        if !known_intervals.iter().all(|found| found.meets_every_pair(|store| gap.uncopied_stores.contains(&store))) {
            return Self::default();
        }
        let included = lost.iterate_members().filter(|(_, member)| member.is_included);
        let (holders, mut stores): (_, SmallVec<_>) = included.map(|(relay, member)| (relay.key, member.store)).unzip();
        stores.sort_unstable();
        let interval = Interval { first_view: lost.first_view, end_view: lost.end_view, stores };
        Self { intervals: SmallVec::from_iter([interval]), holders }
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
        Self::with_homes(history, name, history.get_membership().select_homes(name))
    }

    /// Like [`Self::new`], without ranking the relays. `homes` are indexes in the roster of the present membership.
    pub fn with_homes(history: &'a History, name: &[u8; 32], homes: RelaySet) -> Self {
        let is_affected = |(gap, segment): &(&Gap, Segment)| {
            let is_copied = |store| !gap.uncopied_stores.contains(&store);
            !segment.intervals.iter().all(|interval| interval.meets_every_pair(is_copied))
        };
        let mut cache = (history.get_membership(), homes);
        let recent = Segment::new(&history.memberships, name, &mut cache);
        let gaps = history.gaps.iter().rev().map(|gap| (gap, Segment::from_gap(gap, name, &mut cache)));
        Self { history, recent, gaps: gaps.filter(is_affected).collect() }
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

    /// Returns the first view of the present interval, as far as the history reaches back.
    pub fn get_first_view(&self) -> u64 {
        self.get_present().first_view
    }

    /// Lists the relays and the stores whose copies the rule can use. Copies of other stores change no result.
    pub fn list_sources(&self) -> (SmallVec<[PublicKey; 8]>, SmallVec<[StoreId; 8]>) {
        let segments = self.gaps.iter().map(|(_, segment)| segment).chain([&self.recent]);
        let mut keys = SmallVec::from_iter(segments.flat_map(|segment| &segment.holders).copied());
        keys.sort_unstable();
        keys.dedup();
        let present = keys.iter().filter_map(|key| Some(self.history.get_membership().find_member(key)?.store));
        let mut stores =
            SmallVec::from_iter(self.iterate_intervals().flat_map(|found| &found.stores).copied().chain(present));
        stores.sort_unstable();
        stores.dedup();
        (keys, stores)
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

    /// Tells whether the complete view `view` proves more than the last checkpoint does.
    pub fn is_complete_view_needed(&self, view: u64) -> bool {
        self.has_gap() || view >= self.recent.intervals[0].end_view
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
        let complete_view = copies.iter().filter_map(|copy| copy.complete_view).max();
        if complete_view >= Some(present.first_view) {
            return true;
        }
        // A checkpoint may have split the interval of `complete_view`. Its last part then needs the same stores as the others.
        let is_inherited = |interval: &Interval| complete_view >= Some(interval.end_view);
        let has_copy =
            |store, view| store == local || copies.iter().any(|copy| copy.store == store && copy.view >= view);
        // What only destroyed or removed stores had is lost, so their successors and the other holders have all the rest.
        let has_last_copy = |key: &PublicKey| {
            let member = self.history.get_membership().find_member(key);
            member.is_none_or(|member| has_copy(member.store, present.first_view))
        };
        let is_gap_closed = |(gap, segment): &(&Gap, Segment)| {
            let is_copied = |store, view| !gap.uncopied_stores.contains(&store) || has_copy(store, view);
            let is_met = |found: &Interval| {
                is_inherited(found) || found.meets_every_pair(|store| is_copied(store, found.end_view))
            };
            segment.intervals.iter().all(is_met)
                || segment.holders.iter().filter(|key| gap.uncopied_relays.contains(key)).all(has_last_copy)
        };
        let (intervals, checkpoint_view) = (&self.recent.intervals, self.history.checkpoint_view);
        let has_complete_source = complete_view >= Some(intervals[0].first_view)
            || intervals[0].stores.iter().any(|&store| has_copy(store, checkpoint_view));
        let is_met = |interval: &Interval| {
            is_inherited(interval) || interval.meets_every_pair(|store| has_copy(store, interval.end_view))
        };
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
