//! A fleet, the actions of its operator and its faults, and the posts whose saves count.

use std::sync::Arc;
use std::time::Duration;

use tangle_core::{Graph, PostId, RelayInfo, TangleId};
use tangle_relay::{RunRecord, is_save_counted, list_homes};
use tangle_store::MemoryDisk;

use crate::fleet::{Fleet, create_posts, create_relay_info, get_tangle};

const TANGLE_COUNT: usize = 24;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Until a cut has timed out, a read waits for the votes of the relays behind it.
const CUT_DETECTION_TIME: Duration = Duration::from_millis(2100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Stop(usize),
    Start(usize),
    /// Restarts the relay with an empty disk.
    Wipe(usize),
    /// Restarts the relay with its disk from before the first action.
    Restore(usize),
    /// Separates the relays in this bit mask from the others. 0 heals the network.
    Cut(u8),
    /// Adds a relay to the roster, and does not start it.
    Add,
    Drain(usize),
    Cancel(usize),
    Remove(usize),
    /// Stores a post in each tangle.
    Save,
    WaitMs(u64),
}

struct SavedPost {
    tangle: TangleId,
    id: PostId,
    /// The relays that saved the post, and have not lost their disks since.
    savers: Vec<usize>,
    lost_count: usize,
}

pub struct World {
    pub fleet: Fleet,
    tangles: Vec<TangleId>,
    backups: Vec<MemoryDisk>,
    cut_mask: u8,
    cut_time: Option<Duration>,
    saved_posts: Vec<SavedPost>,
    save_count: u64,
}

impl World {
    pub fn start(relay_count: usize) -> Self {
        let mut fleet = Fleet::create(relay_count);
        fleet.run_records.extend((0..8).map(|index| (index, RunRecord::default())));
        fleet.start_relays();
        let backups = fleet.disks.iter().map(|disk| disk.copy_contents()).collect();
        let tangles = (0..TANGLE_COUNT).map(get_tangle).collect();
        Self { fleet, tangles, backups, cut_mask: 0, cut_time: None, saved_posts: Vec::new(), save_count: 0 }
    }

    pub fn find_relay(&self, index: usize) -> Option<&RelayInfo> {
        self.fleet.roster.roster.find_relay(self.fleet.keys.get(index)?)
    }

    pub fn is_running(&self, index: usize) -> bool {
        self.fleet.network.is_running(self.fleet.hosts[index])
    }

    pub fn list_relays(&self) -> Vec<usize> {
        (0..self.fleet.hosts.len()).filter(|&index| self.find_relay(index).is_some()).collect()
    }

    fn are_connected(&self, first: usize, second: usize) -> bool {
        self.is_running(first) && self.is_running(second) && self.cut_mask >> first & 1 == self.cut_mask >> second & 1
    }

    /// Lists the running relays on the larger side of the cut, where the operator and the authors are.
    fn list_reachable_relays(&self) -> Vec<usize> {
        let running = self.list_relays().into_iter().filter(|&index| self.is_running(index));
        let (first, second): (Vec<_>, Vec<_>) = running.partition(|index| self.cut_mask >> index & 1 == 0);
        if first.len() >= second.len() { first } else { second }
    }

    /// Tells whether `action` is possible, and whether the operator's command would accept it.
    pub fn is_allowed(&self, action: Action) -> bool {
        let (relays, reachable) = (self.list_relays(), self.list_reachable_relays());
        let has_majority = 2 * reachable.len() > relays.len();
        let is_draining = |index| self.find_relay(index).map(|relay| relay.is_draining);
        match action {
            Action::Stop(index) => relays.contains(&index) && self.is_running(index),
            Action::Start(index) => relays.contains(&index) && !self.is_running(index),
            Action::Wipe(index) => relays.contains(&index),
            Action::Restore(index) => relays.contains(&index) && index < self.backups.len(),
            Action::Cut(mask) => mask != self.cut_mask,
            Action::Add => has_majority && self.fleet.hosts.len() < 7,
            Action::Drain(index) => {
                let in_service_count = relays.iter().filter(|&&index| is_draining(index) == Some(false)).count();
                has_majority && is_draining(index) == Some(false) && in_service_count > 2
            }
            Action::Cancel(index) => has_majority && is_draining(index) == Some(true) && reachable.contains(&index),
            Action::Remove(index) => has_majority && is_draining(index) == Some(true),
            Action::Save | Action::WaitMs(_) => true,
        }
    }

    pub fn perform_action(&mut self, action: Action) -> Result<(), String> {
        let reachable = self.list_reachable_relays();
        let mut set_draining = |index, is_draining| {
            self.fleet.change_roster_on(&reachable, |relays| {
                relays.iter_mut().find(|relay| relay.key == create_relay_info(index).key).unwrap().is_draining =
                    is_draining;
            });
        };
        match action {
            Action::Drain(index) => set_draining(index, true),
            Action::Cancel(index) => set_draining(index, false),
            Action::Stop(index) => self.fleet.kill_relay(index),
            Action::Start(index) => self.fleet.start_relay(index),
            Action::Wipe(index) | Action::Restore(index) => {
                self.destroy_disk(index);
                if action == Action::Restore(index) {
                    self.fleet.disks[index] = Arc::new(self.backups[index].copy_contents());
                }
                self.fleet.start_relay(index);
            }
            Action::Cut(mask) => self.cut_network(mask),
            Action::Add => {
                let index = self.fleet.add_stopped_relay(&reachable);
                let side = self.cut_mask >> reachable[0] & 1;
                self.cut_network(self.cut_mask & !(1 << index) | side << index);
            }
            Action::Remove(index) => {
                let key = create_relay_info(index).key;
                self.fleet.change_roster_on(&reachable, |relays| relays.retain(|relay| relay.key != key));
                self.destroy_disk(index);
            }
            Action::Save => return self.save_posts(&reachable),
            Action::WaitMs(duration_ms) => return self.run_and_check(Duration::from_millis(duration_ms)),
        }
        self.run_and_check(CHECK_INTERVAL)
    }

    fn cut_network(&mut self, mask: u8) {
        if mask != 0 {
            self.cut_time = Some(self.fleet.network.get_elapsed());
        }
        self.cut_mask = mask;
        self.fleet.network.heal_links();
        self.fleet
            .partition_relays(&Vec::from_iter((0..self.fleet.hosts.len()).filter(|index| mask >> index & 1 == 1)));
    }

    /// A post survives the loss of one relay's copy. After that of two, only its author can bring it back.
    fn destroy_disk(&mut self, index: usize) {
        self.fleet.wipe_relay(index);
        self.saved_posts.iter_mut().for_each(|post| {
            post.lost_count += usize::from(post.savers.contains(&index) || post.lost_count > 0);
            post.savers.retain(|saver| *saver != index);
        });
        self.saved_posts.retain(|post| post.lost_count < 2);
    }

    fn has_post(&mut self, index: usize, tangle: &TangleId, id: &PostId) -> bool {
        let store = self.fleet.get_node(index).get_store_mut();
        let committed_count = store.get_committed_log(tangle).len();
        let is_committed = |graph: &Graph| graph.get_index(id).is_some_and(|index| index < committed_count);
        committed_count > 0 && store.read_graph(tangle, is_committed).unwrap()
    }

    fn save_posts(&mut self, reachable: &[usize]) -> Result<(), String> {
        self.save_count += 1;
        let others = Vec::from_iter(
            self.list_relays().into_iter().filter(|relay| self.is_running(*relay) && !reachable.contains(relay)),
        );
        let mut pending = Vec::new();
        for index in 0..TANGLE_COUNT {
            let (posts, tangle) = (create_posts(index, &[self.save_count]), self.tangles[index]);
            // Each side of a cut has authors, who reach the acting relays that run there.
            let side = if index % 4 == 3 { &others } else { reachable };
            let acting = Vec::from_iter(
                side.iter().copied().filter(|&relay| self.fleet.get_node(relay).create_stamp(&tangle).is_acting),
            );
            if acting.len() >= 2 {
                pending.push(SavedPost { tangle, id: posts[1].id(), savers: acting.clone(), lost_count: 0 });
                self.fleet.insert_posts(acting[index % acting.len()], posts);
            }
        }
        self.run_and_check(Duration::from_millis(500))?;
        for mut post in pending {
            post.savers.retain(|&relay| self.has_post(relay, &post.tangle, &post.id));
            let stamps =
                Vec::from_iter(post.savers.iter().map(|&relay| self.fleet.get_node(relay).create_stamp(&post.tangle)));
            self.saved_posts.extend(is_save_counted(&stamps).then_some(post));
        }
        Ok(())
    }

    fn run_and_check(&mut self, duration: Duration) -> Result<(), String> {
        let deadline = self.fleet.network.get_elapsed() + duration;
        while self.fleet.network.get_elapsed() < deadline {
            self.fleet.network.run_for(CHECK_INTERVAL);
            if self.cut_time.is_none_or(|time| self.fleet.network.get_elapsed() >= time + CUT_DETECTION_TIME) {
                self.check_safety()?;
            }
        }
        Ok(())
    }

    /// A read that is called current has the posts of the serving relay and of the acting relays that it reaches.
    fn check_safety(&mut self) -> Result<(), String> {
        for server in self.list_relays().into_iter().filter(|&index| self.is_running(index)).collect::<Vec<_>>() {
            for (tangle, id) in self.saved_posts.iter().map(|post| (post.tangle, post.id)).collect::<Vec<_>>() {
                let keys = self
                    .fleet
                    .get_node(server)
                    .get_fleet_log()
                    .get_history()
                    .get_membership()
                    .list_acting_relays(&tangle.0);
                let acting =
                    Vec::from_iter((0..self.fleet.hosts.len()).filter(|&index| keys.contains(&self.fleet.keys[index])));
                let voters = Vec::from_iter(
                    acting.iter().copied().chain([server]).filter(|&voter| self.are_connected(server, voter)),
                );
                if !voters.iter().any(|&voter| self.has_post(voter, &tangle, &id))
                    && self.fleet.is_current(server, &tangle)
                {
                    let savers = &self.saved_posts.iter().find(|post| post.id == id).unwrap().savers;
                    return Err(format!(
                        "relay {server} with the acting relays {acting:?} is current without a post of {savers:?}"
                    ));
                }
            }
        }
        Ok(())
    }

    /// Gives all relays the newest roster, as `tangle network status` does.
    pub fn distribute_roster(&mut self) {
        self.fleet.change_roster(|_| {});
    }

    /// Requires that each tangle is current on its running homes within 10 s.
    pub fn check_liveness(&mut self) -> Result<(), String> {
        for _ in 0..100 {
            self.run_and_check(CHECK_INTERVAL)?;
            if self.find_stale_home().is_none() {
                return Ok(());
            }
        }
        self.fleet.print_fleet_logs();
        Err(format!("the relay and the homes {:?} are not current after 10 s", self.find_stale_home().unwrap()))
    }

    fn find_stale_home(&mut self) -> Option<(usize, Vec<usize>)> {
        self.tangles.clone().into_iter().find_map(|tangle| {
            let home_count = list_homes(&self.fleet.roster.roster, &tangle.0).len();
            let homes = self.fleet.rank_relays(&tangle)[..home_count].to_vec();
            let stale = homes.iter().find(|&&home| self.is_running(home) && !self.fleet.is_current(home, &tangle))?;
            Some((*stale, homes.clone()))
        })
    }
}
