//! When a device syncs a tangle with the relays, if other members on its local network do so too.
//!
//! They probably share an uplink. So one of them at a time moves the backlog, the tree spreads it, and the others then
//! open channels that have nothing left to transfer. A member's claim only ever delays another, and for a bounded time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::TangleId;

use super::topology::{Advertisement, MemberId};

/// Fewer devices save too little for the round trips that taking turns costs.
pub(super) const MIN_GROUP_SIZE: usize = 3;
/// Logs whose lengths differ by less than this have no backlog between them.
pub(super) const BACKLOG_ENTRY_COUNT: u32 = 256;
/// The tree has this long to continue the delivery of a backlog.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(1500);
/// The others follow this long per member after the last turn, up to the maximum, so that all homes have its posts.
/// The first turn starts no sooner.
const ELECTION_DELAY_PER_MEMBER: Duration = Duration::from_millis(10);
const MAX_ELECTION_DELAY: Duration = Duration::from_millis(500);
/// The first turn also waits for a round trip to the farthest member, at this time per edge, up to that maximum. Of two members
/// that arrive together, one then knows of the other before it starts.
const EDGE_ROUND_TRIP: Duration = Duration::from_millis(50);
/// A member that does not take its turn delays the next one by this long, or by the time that it may wait itself.
const CLAIM_INTERVAL: Duration = Duration::from_millis(300);
/// A turn ends once it has brought no posts for this long per member, within the bounds, plus the earlier turns' time.
const TURN_DURATION_PER_MEMBER: Duration = Duration::from_millis(250);
const TURN_DURATION: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(5);
/// The whole wait lasts at most the base, plus the time for each member, plus the time for each entry that arrives.
const MAX_WAIT_BASE: Duration = Duration::from_secs(1);
const MAX_WAIT_PER_MEMBER: Duration = Duration::from_secs(1);
pub(super) const MAX_WAIT_PER_ENTRY: Duration = Duration::from_micros(200);

/// A member's state towards the relays, in one tangle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Uplink {
    #[default]
    Absent,
    Waiting,
    /// Of several such members, the one with the highest `turn`, and then the highest priority, continues.
    Syncing {
        turn: u32,
    },
    /// Its channel has completed both directions.
    Synced,
    /// The member leaves the tree, and must not be dialed before its next announcement.
    Dormant,
}

/// What a device knows when it decides.
pub(super) struct Group<'a> {
    pub tangle: TangleId,
    pub own: &'a Advertisement,
    /// The other members that the tree connects it to.
    pub others: Vec<&'a Advertisement>,
    pub entry_count: u32,
    /// When the tangle last received a backlog.
    pub backlog_time: Duration,
}

impl Group<'_> {
    /// Differs between tangles, so that different members move them.
    fn compute_priority(&self, member: MemberId) -> u64 {
        u64::from_le_bytes(member.0) ^ u64::from_le_bytes(self.tangle.get_prefix())
    }

    /// Returns the number of edges to the farthest member.
    fn compute_depth(&self) -> u32 {
        let mut unvisited = BTreeMap::from_iter(self.others.iter().map(|other| (other.member, *other)));
        let visit_edges = |level: &Vec<&Advertisement>| {
            let next_level =
                Vec::from_iter(level.iter().flat_map(|member| &member.edges).filter_map(|edge| unvisited.remove(edge)));
            (!next_level.is_empty()).then_some(next_level)
        };
        std::iter::successors(Some(vec![self.own]), visit_edges).count() as u32 - 1
    }

    /// Tells whether the relays have had nearly all that this device has from `other`.
    fn is_synced(&self, other: &Advertisement) -> bool {
        other.uplink == Uplink::Synced && self.entry_count.saturating_sub(other.entry_count) < BACKLOG_ENTRY_COUNT
    }

    fn is_far_ahead(&self, other: &Advertisement) -> bool {
        other.entry_count.saturating_sub(self.entry_count) >= BACKLOG_ENTRY_COUNT
    }

    /// Tells whether a member has a backlog that the relays may lack, and that every synced member would upload.
    pub fn has_unsynced_backlog(&self) -> bool {
        self.others.len() + 1 >= MIN_GROUP_SIZE
            && self.others.iter().any(|other| other.uplink != Uplink::Synced && self.is_far_ahead(other))
    }

    /// Tells whether a device without a relay should leave the tangle out of its next first flight.
    pub fn may_need_to_wait(&self) -> bool {
        self.others.iter().any(|other| self.is_far_ahead(other))
            || self.others.len() + 1 >= MIN_GROUP_SIZE && !self.others.iter().any(|other| self.is_synced(other))
    }
}

/// The state of a device that has a relay, until its channel has completed both directions.
pub(super) struct Turns {
    start_time: Duration,
    start_entry_count: u32,
    /// Since when a member has had entries that this device lacks, and whether waiting for them has timed out.
    lag_time: Option<Duration>,
    has_delivery_failed: bool,
    /// The member whose turn it is, and since when that has been so.
    leader: (Option<MemberId>, Duration),
    /// Since when a member has been synced.
    completion_time: Option<Duration>,
    /// The members whose turn has expired.
    former_leaders: BTreeSet<MemberId>,
}

impl Turns {
    pub fn new(now: Duration, entry_count: u32) -> Self {
        Self {
            start_time: now,
            start_entry_count: entry_count,
            lag_time: None,
            has_delivery_failed: false,
            leader: (None, now),
            completion_time: None,
            former_leaders: BTreeSet::new(),
        }
    }

    /// Returns the device's state, and for [`Uplink::Waiting`] the time at which it must decide again.
    pub fn decide_state(&mut self, now: Duration, group: &Group) -> (Uplink, Option<Duration>) {
        let max_wait = MAX_WAIT_BASE
            + MAX_WAIT_PER_MEMBER * group.others.len() as u32
            + MAX_WAIT_PER_ENTRY * group.entry_count.saturating_sub(self.start_entry_count);
        let deadline = self.find_delivery_deadline(now, group).max(self.find_turn_deadline(now, group));
        let deadline = deadline.map(|deadline| deadline.min(self.start_time + max_wait)).filter(|time| *time > now);
        let next_turn =
            group.others.iter().filter_map(|other| get_turn(other)).max().map(|turn| turn.saturating_add(1));
        let turn = get_turn(group.own).or(next_turn).unwrap_or(0);
        (if deadline.is_some() { Uplink::Waiting } else { Uplink::Syncing { turn } }, deadline)
    }

    /// Returns until when the device waits for entries that a member already has.
    fn find_delivery_deadline(&mut self, now: Duration, group: &Group) -> Option<Duration> {
        let is_ahead = |other: &&Advertisement| match group.own.uplink {
            Uplink::Waiting if other.uplink == Uplink::Synced => other.entry_count > group.entry_count,
            _ => group.is_far_ahead(other),
        };
        self.lag_time = group.others.iter().any(is_ahead).then(|| self.lag_time.unwrap_or(now));
        let deadline = self.lag_time?.max(group.backlog_time) + DELIVERY_TIMEOUT;
        self.has_delivery_failed |= deadline <= now;
        (!self.has_delivery_failed).then_some(deadline)
    }

    /// Returns until when the device waits for its turn.
    fn find_turn_deadline(&mut self, now: Duration, group: &Group) -> Option<Duration> {
        if group.others.len() + 1 < MIN_GROUP_SIZE {
            return None;
        }
        let delay = (ELECTION_DELAY_PER_MEMBER * group.others.len() as u32).min(MAX_ELECTION_DELAY);
        let is_any_synced = group.others.iter().any(|other| group.is_synced(other));
        self.completion_time = is_any_synced.then(|| self.completion_time.unwrap_or(now));
        if let Some(time) = self.completion_time {
            return (group.own.uplink == Uplink::Waiting).then_some(time + delay);
        }
        let members = group.others.iter().chain([&group.own]);
        let claims = members.filter(|other| !self.former_leaders.contains(&other.member));
        let claims =
            claims.filter_map(|other| Some((get_turn(other)?, group.compute_priority(other.member), other.member)));
        let leader = claims.max().map(|(.., member)| member);
        if leader != self.leader.0 {
            self.leader = (leader, now);
        }
        let Some(leader) = leader else {
            let own_priority = group.compute_priority(group.own.member);
            let waiting = group.others.iter().filter(|other| other.uplink == Uplink::Waiting);
            let rank = waiting.filter(|other| group.compute_priority(other.member) > own_priority).count();
            let delay = delay.max(EDGE_ROUND_TRIP * group.compute_depth()).min(MAX_ELECTION_DELAY);
            // A member with a higher priority may be twice as far from the farthest one.
            let interval = CLAIM_INTERVAL.max((2 * delay).min(MAX_ELECTION_DELAY));
            return Some(self.leader.1 + delay + (interval * rank as u32).min(TURN_DURATION.end));
        };
        if leader == group.own.member {
            return None;
        }
        let duration =
            (TURN_DURATION_PER_MEMBER * group.others.len() as u32).clamp(TURN_DURATION.start, TURN_DURATION.end);
        let deadline = self.leader.1.max(group.backlog_time) + duration + (self.leader.1 - self.start_time);
        if deadline > now {
            return Some(deadline);
        }
        self.former_leaders.insert(leader);
        self.find_turn_deadline(now, group)
    }
}

fn get_turn(advertisement: &Advertisement) -> Option<u32> {
    if let Uplink::Syncing { turn } = advertisement.uplink { Some(turn) } else { None }
}

#[cfg(test)]
mod tests {
    use super::super::topology::Topology;
    use super::*;

    const MEMBER_COUNT: u8 = 9;
    const PATH_DELAY_MS: u64 = 20 * (MEMBER_COUNT as u64 - 1);

    /// Returns the advertisement of member `index` of a line.
    fn create_advertisement(index: u8, uplink: Uplink) -> Advertisement {
        let mut advertisement = Topology::new(MemberId([index; 8])).get_own_advertisement().clone();
        let neighbors = (0..MEMBER_COUNT).filter(|other| other.abs_diff(index) == 1);
        (advertisement.edges, advertisement.uplink) = (neighbors.map(|other| MemberId([other; 8])).collect(), uplink);
        advertisement
    }

    /// Returns how many of the line's two ends take a turn, if they reach a relay at `arrival_times_ms`.
    fn count_leaders(arrival_times_ms: [u64; 2]) -> usize {
        let mut turns = arrival_times_ms.map(|time_ms| Turns::new(Duration::from_millis(time_ms), 0));
        let (ends, mut history) = ([0, MEMBER_COUNT - 1], vec![[Uplink::Absent; 2]; PATH_DELAY_MS as usize]);
        let middle = Vec::from_iter((1..MEMBER_COUNT - 1).map(|index| create_advertisement(index, Uplink::Absent)));
        for now_ms in 0..1600 {
            let (delayed, mut states) = (history[now_ms as usize], history[history.len() - 1]);
            for end in (0..2).filter(|&end| now_ms >= arrival_times_ms[end]) {
                let own = &create_advertisement(ends[end], states[end]);
                let other = create_advertisement(ends[1 - end], delayed[1 - end]);
                let others = middle.iter().chain([&other]).collect();
                let (tangle, backlog_time) = (TangleId::from_bytes([0; 32]), Duration::ZERO);
                let group = Group { tangle, own, others, entry_count: 0, backlog_time };
                states[end] = turns[end].decide_state(Duration::from_millis(now_ms), &group).0;
            }
            history.push(states);
        }
        (0..2).filter(|&end| history.iter().any(|states| matches!(states[end], Uplink::Syncing { .. }))).count()
    }

    #[test]
    fn one_of_two_distant_members_takes_the_first_turn_whenever_they_arrive() {
        for arrival_times_ms in (0..600).step_by(20).flat_map(|offset_ms| [[0, offset_ms], [offset_ms, 0]]) {
            assert_eq!(count_leaders(arrival_times_ms), 1, "the arrivals are at {arrival_times_ms:?} ms");
        }
    }
}
