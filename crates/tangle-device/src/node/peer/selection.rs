//! The rule by which a device selects its peers for one tangle.
//!
//! The members with lower keys than a device's, and the tree edges among them, form components. The device selects one
//! parent in each component that has a neighbor of it. By induction over the keys, any two neighbors are then in one tree,
//! and no edge closes a cycle. Where all devices reach each other, there is one component and so one parent.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::PublicKey;

use super::topology::MemberId;

/// A device without a parent keeps this many declined channels open, on which a later grant takes effect at once.
const MAX_DECLINED_CHANNELS: usize = 3;
/// The other members stay connected if any this many fail or withhold posts.
const STANDBY_COUNT: usize = 2;

/// Why a device needs a tangle on a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Purpose {
    /// For announcements of heads. The other purposes need a channel.
    Standby,
    /// For a repair, or while the peer's address is pinned.
    Temporary,
    Tree,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ChannelState {
    Disconnected,
    Unopened,
    /// The peer's `Synced` has yet to arrive.
    Syncing,
    /// The same, and the device no longer waits for it.
    Overdue,
    /// Posts pass in both directions.
    Forwarding,
    /// An end fails the other's read check, or the peer does not serve the channel or cannot commit.
    Declined,
}

/// Another device that follows the tangle.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub key: PublicKey,
    pub state: ChannelState,
    /// For what this device selects it, and since when it has selected it for anything.
    pub selection: Option<(Purpose, Duration)>,
    /// It has declined, and is not tried again before this time.
    pub retry_time: Duration,
    /// It becomes a further parent no earlier than this, which lets lower keys join its component first.
    pub bridging_time: Duration,
    pub component: MemberId,
    /// Whether the connection to it is needed anyway.
    pub is_connection_shared: bool,
}

impl Candidate {
    fn is_selected_for_tree(&self) -> bool {
        matches!(self.selection, Some((Purpose::Tree, _)))
    }
}

/// What a device lacks, most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Vacancy {
    FirstParent,
    FurtherParent,
    Standby,
}

#[derive(Default)]
pub(super) struct Selection {
    pub selected: Vec<(PublicKey, Purpose)>,
    /// Each with the disconnected candidates of which it needs one.
    pub vacancies: Vec<(Vacancy, Vec<Candidate>)>,
    /// The readers with lower keys that are outside the components of the parents.
    pub separated: Vec<Candidate>,
}

pub(super) fn select_peers(
    now: Duration,
    own_key: PublicKey,
    mut candidates: Vec<Candidate>,
    mut is_reader: impl FnMut(&PublicKey) -> bool,
) -> Selection {
    // The oldest selection comes first, so that the tree changes only where it breaks.
    candidates.sort_by_key(|candidate| {
        let time = candidate.selection.map_or(Duration::MAX, |(_, time)| time);
        (candidate.key > own_key, !candidate.is_selected_for_tree(), time, !candidate.is_connection_shared)
    });
    let (lower, higher) = candidates.split_at(candidates.partition_point(|candidate| candidate.key < own_key));
    let (mut selection, mut components) = (Selection::default(), BTreeSet::new());
    for candidate in filter_by_state(&candidates, &[ChannelState::Syncing, ChannelState::Overdue]) {
        selection.selected.extend(candidate.selection.map(|(purpose, _)| (candidate.key, purpose)));
    }
    let forwarding = filter_by_state(lower, &[ChannelState::Forwarding]);
    selection.add_tree_edges(forwarding.filter(|parent| components.insert(parent.component)));
    if components.is_empty() {
        // A peer with a higher key substitutes for the parent until another one selects this device.
        let children = Vec::from_iter(filter_by_state(higher, &[ChannelState::Forwarding]));
        if children.iter().all(|child| child.selection.is_some()) {
            selection.add_tree_edges(children.first().copied());
        }
        let eligible = if children.is_empty() { &candidates } else { lower };
        selection.add_tree_edges(filter_by_state(eligible, &[ChannelState::Declined]).take(MAX_DECLINED_CHANNELS));
        if !is_awaiting_answer(eligible) {
            selection.fill_vacancy(Vacancy::FirstParent, eligible, |candidate| candidate.retry_time <= now);
        }
        return selection;
    }

    let unused = filter_by_state(lower, &[ChannelState::Unopened, ChannelState::Disconnected]);
    let separated = unused.filter(|candidate| !components.contains(&candidate.component) && is_reader(&candidate.key));
    let separated = Vec::from_iter(separated.copied());
    if !is_awaiting_answer(lower) {
        let is_due = |candidate: &Candidate| candidate.retry_time.max(candidate.bridging_time) <= now;
        selection.fill_vacancy(Vacancy::FurtherParent, &separated, is_due);
    }
    selection.separated = separated;
    selection.add_standbys(now, lower, is_reader);
    selection
}

impl Selection {
    fn add_tree_edges<'a>(&mut self, candidates: impl IntoIterator<Item = &'a Candidate>) {
        self.selected.extend(candidates.into_iter().map(|candidate| (candidate.key, Purpose::Tree)));
    }

    fn fill_vacancy(&mut self, vacancy: Vacancy, candidates: &[Candidate], is_due: impl Fn(&Candidate) -> bool) {
        match filter_by_state(candidates, &[ChannelState::Unopened]).find(|candidate| is_due(candidate)) {
            Some(candidate) => self.add_tree_edges([candidate]),
            None => {
                let disconnected = filter_by_state(candidates, &[ChannelState::Disconnected]);
                self.vacancies.push((vacancy, disconnected.copied().collect()));
            }
        }
    }

    fn add_standbys(&mut self, now: Duration, lower: &[Candidate], mut is_reader: impl FnMut(&PublicKey) -> bool) {
        let states = [ChannelState::Unopened, ChannelState::Syncing, ChannelState::Forwarding];
        let usable = filter_by_state(lower, &states).filter(|candidate| {
            candidate.retry_time <= now
                && !self.selected.contains(&(candidate.key, Purpose::Tree))
                && is_reader(&candidate.key)
        });
        let standbys = Vec::from_iter(usable.take(STANDBY_COUNT).map(|candidate| (candidate.key, Purpose::Standby)));
        if standbys.len() < STANDBY_COUNT {
            let disconnected = filter_by_state(lower, &[ChannelState::Disconnected]);
            let readers = disconnected.filter(|candidate| is_reader(&candidate.key));
            self.vacancies.push((Vacancy::Standby, readers.copied().collect()));
        }
        self.selected.extend(standbys);
    }
}

fn filter_by_state<'a>(candidates: &'a [Candidate], states: &[ChannelState]) -> impl Iterator<Item = &'a Candidate> {
    candidates.iter().filter(|candidate| states.contains(&candidate.state))
}

/// Parents are tried one at a time, so that a backlog is transferred once.
fn is_awaiting_answer(candidates: &[Candidate]) -> bool {
    filter_by_state(candidates, &[ChannelState::Syncing]).any(Candidate::is_selected_for_tree)
}
