//! A fleet, the actions of its operator and its faults.

use std::sync::Arc;
use std::time::Duration;

use tangle_core::{RelayInfo, TangleId};
use tangle_relay::{RunRecord, list_homes};
use tangle_store::MemoryDisk;

use super::saves::{SaveCounts, SavedPost};
use crate::fleet::{Fleet, create_relay_info, get_tangle};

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

pub struct World {
    pub fleet: Fleet,
    pub tangles: Vec<TangleId>,
    backups: Vec<MemoryDisk>,
    cut_mask: u8,
    cut_time: Option<Duration>,
    pub saved_posts: Vec<SavedPost>,
    pub counts: SaveCounts,
}

impl World {
    pub fn start(relay_count: usize) -> Self {
        let mut fleet = Fleet::create(relay_count);
        fleet.run_records.extend((0..8).map(|index| (index, RunRecord::default())));
        fleet.start_relays();
        let backups = fleet.disks.iter().map(|disk| disk.copy_contents()).collect();
        let tangles = (0..TANGLE_COUNT).map(get_tangle).collect();
        Self {
            fleet,
            tangles,
            backups,
            cut_mask: 0,
            cut_time: None,
            saved_posts: Vec::new(),
            counts: SaveCounts::default(),
        }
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

    pub fn are_connected(&self, first: usize, second: usize) -> bool {
        self.is_running(first) && self.is_running(second) && self.cut_mask >> first & 1 == self.cut_mask >> second & 1
    }

    /// Lists the running relays on the larger side of the cut, where the operator and the authors are.
    pub fn list_reachable_relays(&self) -> Vec<usize> {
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

    pub fn run_and_check(&mut self, duration: Duration) -> Result<(), String> {
        let deadline = self.fleet.network.get_elapsed() + duration;
        while self.fleet.network.get_elapsed() < deadline {
            self.fleet.network.run_for(CHECK_INTERVAL);
            if self.cut_time.is_none_or(|time| self.fleet.network.get_elapsed() >= time + CUT_DETECTION_TIME) {
                self.check_safety()?;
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
