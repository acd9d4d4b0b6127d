//! Replacing a log that has lost its quorum.

use tangle_fleet::{Change, History};

use super::{Bug, Model};

impl Model {
    /// Continues from the newest view that any store has adopted.
    pub(super) fn recover_log(&mut self, local_view: usize) {
        let views = self.stores.iter().chain(&self.backups).map(|store| store.view);
        let transfers = self.stores.iter().chain(&self.backups).filter_map(|store| store.transfer.as_ref());
        let stamps = self.saves.iter().flat_map(|(_, stamps)| stamps).chain(self.votes.iter().map(|vote| &vote.1));
        let stamp_views = stamps.chain(transfers.map(|transfer| &transfer.1)).map(|stamp| stamp.view as usize);
        let view = views.chain(stamp_views).max().unwrap();
        self.histories.truncate(view + 1);
        if self.has_bug(Bug::RecoveryFromOldView) {
            let history = self.histories[local_view].clone();
            self.histories.truncate(local_view + 1);
            self.histories.resize(view + 1, history);
            (local_view..view).for_each(|index| self.histories[index + 1] = self.repeat_view(index));
        }
    }

    fn repeat_view(&self, view: usize) -> History {
        let mut history = self.histories[view].clone();
        history.apply_change(&Change::Stores(Vec::new()));
        history
    }
}
