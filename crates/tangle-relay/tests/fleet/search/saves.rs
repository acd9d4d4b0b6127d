//! Saving posts, and the obligations that follow. Apart from `is_stamped`, none of them relies on a store's stamps.

use std::time::Duration;

use tangle_core::{Graph, PostId, TangleId};
use tangle_relay::list_homes;

use super::world::World;
use crate::fleet::create_posts;

/// The generation of a log, and one of its views.
type View = (Option<u32>, u64);

pub struct SavedPost {
    tangle: TangleId,
    id: PostId,
    /// The relays that saved the post, and have not lost their disks since.
    pub savers: Vec<usize>,
    pub lost_count: usize,
    /// A relay that has adopted this view or a later one is current only with the post.
    binding_view: Option<View>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SaveCounts {
    round_count: u64,
    /// The saves by two homes with the newest roster on the larger side, and those of them that count by the stamps.
    pub home_save_count: u64,
    pub stamped_count: u64,
}

/// The state of a store that acts for a tangle, by the membership that it has adopted.
#[derive(Clone, Copy, PartialEq, Eq)]
struct ActingState {
    first_view: View,
    /// Whether a checkpoint without a gap has followed, so that no earlier acting set can answer a read.
    is_settled: bool,
}

impl World {
    fn has_post(&mut self, index: usize, tangle: &TangleId, id: &PostId) -> bool {
        let store = self.fleet.get_node(index).get_store_mut();
        let committed_count = store.get_committed_log(tangle).len();
        let is_committed = |graph: &Graph| graph.get_index(id).is_some_and(|index| index < committed_count);
        committed_count > 0 && store.read_graph(tangle, is_committed).unwrap()
    }

    fn get_adopted_view(&mut self, index: usize) -> Option<View> {
        let log = self.fleet.get_node(index).get_fleet_log();
        Some((log.get_log_id().map(|id| id.generation), log.get_adopted_view()?))
    }

    /// Lists the included homes in the membership of `observer`, and fills them to two with the next included relays.
    fn list_acting_relays(&mut self, observer: usize, tangle: &TangleId) -> Vec<usize> {
        let membership = self.fleet.get_node(observer).get_fleet_log().get_history().get_membership();
        let mut included = membership.get_roster().clone();
        included.relays.retain(|relay| membership.find_member(&relay.key).unwrap().is_included);
        let mut keys = list_homes(membership.get_roster(), &tangle.0);
        keys.retain(|key| included.find_relay(key).is_some());
        for key in list_homes(&included, &tangle.0) {
            keys.extend((keys.len() < 2 && !keys.contains(&key)).then_some(key));
        }
        (0..self.fleet.keys.len()).filter(|&index| keys.contains(&self.fleet.keys[index])).collect()
    }

    fn find_acting_state(&mut self, index: usize, tangle: &TangleId) -> Option<ActingState> {
        let ((generation, view), key) = (self.get_adopted_view(index)?, self.fleet.keys[index]);
        let is_listed = self.list_acting_relays(index, tangle).contains(&index);
        let log = self.fleet.get_node(index).get_fleet_log();
        let (history, membership) = (log.get_history(), log.get_history().get_membership());
        let is_acting =
            is_listed && membership.find_member(&key)?.store == log.get_store() && view == history.get_view();
        let is_settled = history.count_pending_memberships() + history.count_gaps() == 0;
        is_acting.then_some(ActingState { first_view: (generation, membership.get_first_view()), is_settled })
    }

    /// Each side of a cut has authors, who upload a post of each tangle to a home or an acting relay that runs there.
    pub fn save_posts(&mut self, reachable: &[usize]) -> Result<(), String> {
        self.counts.round_count += 1;
        let is_other = |relay: &usize| self.is_running(*relay) && !reachable.contains(relay);
        let others = Vec::from_iter(self.list_relays().into_iter().filter(is_other));
        let mut pending = Vec::new();
        for (index, tangle) in self.tangles.clone().into_iter().enumerate() {
            let home_count = list_homes(&self.fleet.roster.roster, &tangle.0).len();
            let homes = self.fleet.rank_relays(&tangle)[..home_count].to_vec();
            for (side, label) in [reachable, &others].into_iter().zip(2 * self.counts.round_count..) {
                let mut savers = side.to_vec();
                savers.retain(|&relay| homes.contains(&relay) || self.find_acting_state(relay, &tangle).is_some());
                if savers.len() >= 2 {
                    let (posts, recipient) = (create_posts(index, &[label]), savers[index % savers.len()]);
                    let post = SavedPost { tangle, id: posts[1].id(), savers, lost_count: 0, binding_view: None };
                    pending.push((post, if side == reachable { homes.clone() } else { Vec::new() }));
                    self.fleet.insert_posts(recipient, posts);
                }
            }
        }
        self.run_and_check(Duration::from_millis(500))?;
        pending.into_iter().try_for_each(|(post, homes)| self.record_save(post, homes))
    }

    /// `homes` is empty for a save on the smaller side.
    fn record_save(&mut self, mut post: SavedPost, mut homes: Vec<usize>) -> Result<(), String> {
        post.savers.retain(|&relay| self.has_post(relay, &post.tangle, &post.id));
        let states =
            Vec::from_iter(post.savers.iter().filter_map(|&relay| self.find_acting_state(relay, &post.tangle)));
        let pair = states.iter().find(|state| states.iter().filter(|other| other == state).count() >= 2);
        let (is_stamped, is_settled) =
            (self.fleet.is_save_counted(&post.savers, &post.tangle), pair.is_some_and(|state| state.is_settled));
        post.binding_view = if is_stamped || is_settled { Some((None, 0)) } else { pair.map(|state| state.first_view) };
        let version = self.fleet.roster.roster.version;
        homes.retain(|home| {
            post.savers.contains(home) && self.fleet.get_node(*home).get_roster().roster.version == version
        });
        self.counts.home_save_count += u64::from(homes.len() >= 2);
        self.counts.stamped_count += u64::from(homes.len() >= 2 && is_stamped);
        let is_checked = |relay: &usize| self.fleet.get_node(*relay).get_fleet_log().is_voting(&create_key(*relay));
        if is_settled && !is_stamped && post.savers.iter().all(is_checked) {
            return Err(format!("a save of the acting relays {:?} does not count after a checkpoint", post.savers));
        }
        self.saved_posts.extend((post.savers.len() >= 2).then_some(post));
        Ok(())
    }

    /// A read that is called current has the posts of the serving relay and of the acting relays that it reaches.
    pub fn check_safety(&mut self) -> Result<(), String> {
        for server in self.list_relays().into_iter().filter(|&index| self.is_running(index)).collect::<Vec<_>>() {
            let view = self.get_adopted_view(server).unwrap_or_default();
            for tangle in self.tangles.clone() {
                let is_binding =
                    |post: &&SavedPost| post.tangle == tangle && post.binding_view.is_some_and(|first| first <= view);
                let mut posts = Vec::from_iter(
                    self.saved_posts.iter().filter(is_binding).map(|post| (post.id, post.savers.clone())),
                );
                posts.retain(|(id, _)| !self.has_post(server, &tangle, id));
                if posts.is_empty() {
                    continue;
                }
                let acting = self.list_acting_relays(server, &tangle);
                let voters = Vec::from_iter(acting.iter().copied().filter(|&voter| self.are_connected(server, voter)));
                posts.retain(|(id, _)| !voters.iter().any(|&voter| self.has_post(voter, &tangle, id)));
                if let Some((_, savers)) = posts.first().filter(|_| self.fleet.is_current(server, &tangle)) {
                    return Err(format!(
                        "relay {server} with the acting relays {acting:?} is current without a post of {savers:?}"
                    ));
                }
            }
        }
        Ok(())
    }

    /// Requires that `remove-relay` waits for each stopped saver of a post that no running relay has, whether or not that
    /// save counts. Returns the number of such posts.
    pub fn check_removals(&mut self) -> Result<usize, String> {
        let running = Vec::from_iter(self.list_relays().into_iter().filter(|&index| self.is_running(index)));
        let mut posts = Vec::from_iter(self.saved_posts.iter().map(|post| (post.tangle, post.id, post.savers.clone())));
        // Without a majority, the command changes no roster.
        posts.retain(|_| 2 * running.len() > self.list_relays().len());
        posts.retain(|(tangle, id, _)| !running.iter().any(|&relay| self.has_post(relay, tangle, id)));
        let irreplaceable =
            Vec::from_iter(running.iter().flat_map(|&relay| self.fleet.get_status(relay).details.irreplaceable_relays));
        for (_, _, savers) in &posts {
            if !savers.is_empty() && !savers.iter().any(|&saver| irreplaceable.contains(&self.fleet.keys[saver])) {
                return Err(format!(
                    "the stopped relays {savers:?} have the only copies of a post, and are replaceable"
                ));
            }
        }
        Ok(posts.len())
    }
}

fn create_key(index: usize) -> tangle_core::PublicKey {
    crate::fleet::create_relay_info(index).key
}
