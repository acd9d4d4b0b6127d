//! Replacing a log that has lost its quorum.

use tangle_core::{PublicKey, RelayInfo};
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

    /// The relays with later views than `founder` are unreachable, and `argument` may name one more. They take the IDs
    /// that they would have on their return.
    pub(super) fn recover_with_lost_views(&mut self, founder: usize, argument: usize) {
        let view = self.stores[founder].view;
        let is_reachable =
            |&relay: &usize| relay == founder || (self.stores[relay].view <= view && relay != argument % 7);
        let reachable_relays = Vec::from_iter((0..self.stores.len()).filter(is_reachable));
        // A lost roster is a limit of its own.
        let mut roster = self.histories[view].get_membership().get_roster().clone();
        let is_listed = |relay: &&RelayInfo| {
            self.histories[view..].iter().any(|history| history.get_membership().find_member(&relay.key).is_some())
        };
        roster.relays = self.relays.iter().filter(is_listed).cloned().collect();
        self.histories.truncate(view + 1);
        let mut history = self.get_history().clone();
        let is_fenced = |key: &PublicKey| {
            let (relay, member) = (usize::from(key.0[0]), self.get_history().get_membership().find_member(key));
            reachable_relays.contains(&relay) && member.is_some_and(|member| member.store == self.stores[relay].id)
        };
        history.add_lost_views(&roster, |key| is_fenced(key) || self.has_bug(Bug::RecoveryWithoutGap));
        self.histories[view] = history;
        for relay in 0..self.stores.len() {
            self.replace_store(relay, self.stores[relay].clone(), self.stores[relay].view <= view);
        }
        for store in self.stores.iter_mut().chain(&mut self.backups) {
            (store.view, store.copies, store.transfer) = (view, Vec::new(), None);
            (store.complete_view, store.complete_view_transfer) = (None, None);
        }
        self.counted_views.values_mut().for_each(|counted_view| *counted_view = view.min(*counted_view));
        self.saves.iter_mut().for_each(|(_, stamps)| stamps.clear());
        self.votes.clear();
        if !argument.is_multiple_of(4) {
            let create_member =
                |relay: usize| (self.relays[relay].key, self.stores[relay].id, reachable_relays.contains(&relay));
            self.append_change(Change::Stores((0..self.stores.len()).map(create_member).collect()));
            self.synchronize_stores(&reachable_relays);
        }
    }

    fn repeat_view(&self, view: usize) -> History {
        let mut history = self.histories[view].clone();
        history.apply_change(&Change::Stores(Vec::new()));
        history
    }
}
