//! A model of one tangle on a few stores. It calls the shipped rule, and knows which posts count.

mod actions;
mod complete_views;
mod recovery;

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{PublicKey, RelayInfo, Roster};
use tangle_fleet::{Change, History, Intervals, SourceCopy, Stamp, StoreId, is_save_counted};
use tangle_sync::placement::list_homes;

pub use self::actions::{Action, Bug, Step};

const NAME: &[u8; 32] = &[7; 32];

#[derive(Clone)]
struct Store {
    id: StoreId,
    view: usize,
    posts: BTreeSet<u32>,
    copies: Vec<SourceCopy>,
    /// The source's index, its stamp and its posts.
    transfer: Option<(usize, Stamp, BTreeSet<u32>)>,
    complete_view: Option<u64>,
    /// The source's index, its complete view and its posts.
    complete_view_transfer: Option<(usize, Option<u64>, BTreeSet<u32>)>,
}

pub struct Model {
    bug: Option<Bug>,
    relays: Vec<RelayInfo>,
    /// Indexed by view.
    histories: Vec<History>,
    stores: Vec<Store>,
    backups: Vec<Store>,
    next_id: u32,
    /// The two posts that are collecting receipts.
    saves: [(u32, Vec<Stamp>); 2],
    /// The stores that signed each post that counts.
    counted_posts: BTreeMap<u32, Vec<StoreId>>,
    /// The view of the receipt that made each of those count.
    counted_views: BTreeMap<u32, usize>,
    /// The number of each post's copies that faults or the operator have destroyed.
    loss_counts: BTreeMap<u32, usize>,
    /// The posts that counted when the read began.
    expected_posts: BTreeSet<u32>,
    votes: Vec<(usize, Stamp, BTreeSet<u32>)>,
    pub current_read_count: usize,
    pub gap_count: usize,
}

impl Model {
    pub fn new(relay_count: usize, bug: Option<Bug>) -> Self {
        let create_relay = |index| RelayInfo::new(PublicKey([index as u8; 32]), String::new(), String::new());
        let relays = Vec::from_iter((0..relay_count).map(create_relay));
        let create_store = |relay: &RelayInfo| {
            let id = StoreId::derive_initial(&relay.key, 1);
            Store {
                id,
                view: 0,
                posts: BTreeSet::new(),
                copies: Vec::new(),
                transfer: None,
                complete_view: None,
                complete_view_transfer: None,
            }
        };
        let stores = Vec::from_iter(relays.iter().map(create_store));
        Self {
            bug,
            histories: vec![History::new(Roster::new(1, relays.clone()), |_| true)],
            relays,
            backups: stores.clone(),
            stores,
            next_id: 2,
            saves: [(0, Vec::new()), (1, Vec::new())],
            counted_posts: BTreeMap::new(),
            counted_views: BTreeMap::new(),
            loss_counts: BTreeMap::new(),
            expected_posts: BTreeSet::new(),
            votes: Vec::new(),
            current_read_count: 0,
            gap_count: 0,
        }
    }

    pub fn get_history(&self) -> &History {
        self.histories.last().unwrap()
    }

    fn append_change(&mut self, change: Change) {
        let mut history = self.get_history().clone();
        history.apply_change(&change);
        self.gap_count += history.count_gaps().saturating_sub(self.get_history().count_gaps());
        self.histories.push(history);
    }

    fn list_copies(&self, store: &Store, intervals: &Intervals) -> Vec<SourceCopy> {
        let copies = store.copies.iter().copied().filter(|copy| intervals.has_acted(store.id, copy.view));
        copies.chain([SourceCopy { store: store.id, view: 0, complete_view: store.complete_view }]).collect()
    }

    fn create_stamp(&self, relay: usize, view: usize) -> Stamp {
        let (store, intervals) = (&self.stores[relay], Intervals::new(&self.histories[view], NAME));
        intervals.create_stamp(store.id, view as u64, &self.list_copies(store, &intervals))
    }

    fn has_bug(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn replace_store(&mut self, relay: usize, mut store: Store, keeps_id: bool) {
        for post in self.stores[relay].posts.difference(&store.posts) {
            *self.loss_counts.entry(*post).or_default() += 1;
        }
        store.id = self.stores[relay].id;
        if !keeps_id {
            self.next_id += 1;
            (store.id, store.copies, store.transfer) = (StoreId(self.next_id.into()), Vec::new(), None);
            store.complete_view.take_if(|_| !self.has_bug(Bug::NewStoreKeepsCompleteView));
        }
        self.stores[relay] = store;
    }

    pub fn is_included(&self, relay: usize) -> bool {
        let member = self.get_history().get_membership().find_member(&self.relays[relay].key);
        member.is_some_and(|member| member.is_included && member.store == self.stores[relay].id)
    }

    /// Tells whether each included store would report that it has copied all others and `sources` under the present membership.
    fn is_checkpoint_due(&self, sources: &[StoreId]) -> bool {
        let membership = self.get_history().get_membership();
        let (first_view, intervals) = (membership.get_first_view(), Intervals::new(self.get_history(), NAME));
        let has_copy = |store: &Store, source| {
            source == store.id || store.copies.iter().any(|copy| copy.store == source && copy.view >= first_view)
        };
        let is_synced = |store: &Store| {
            store.view as u64 >= first_view
                && (!intervals.has_acted(store.id, first_view)
                    || self.has_bug(Bug::EarlyCheckpoint)
                    || membership
                        .iterate_included_stores()
                        .chain(sources.iter().copied())
                        .all(|source| has_copy(store, source)))
        };
        membership
            .iterate_included_stores()
            .all(|id| self.stores.iter().any(|store| store.id == id && is_synced(store)))
    }

    fn advance_copy(&mut self, relay: usize, source: usize, has_stamp: bool) {
        let Some((source, mut stamp, posts)) = self.stores[relay].transfer.take() else {
            let stamp = self.create_stamp(source, self.stores[source].view);
            self.stores[relay].transfer = Some((source, stamp, self.stores[source].posts.clone()));
            return;
        };
        if self.has_bug(Bug::LateCopyView) {
            stamp = self.create_stamp(source, self.stores[source].view);
        }
        let store = &mut self.stores[relay];
        // A listing is only for the tangles for which its receiver acts.
        let history = &self.histories[stamp.view as usize];
        if store.view as u64 >= stamp.view && Intervals::new(history, NAME).has_acted(store.id, stamp.view) {
            store.copies.push(Stamp { is_complete: stamp.is_complete && has_stamp, ..stamp }.into());
        }
        store.posts.extend(posts);
    }

    fn synchronize_stores(&mut self, relays: &[usize]) {
        relays.iter().for_each(|&relay| self.stores[relay].view = self.histories.len() - 1);
        for (&relay, &source) in relays.iter().flat_map(|relay| relays.iter().map(move |source| (relay, source))) {
            if self.create_stamp(relay, self.stores[relay].view).is_acting {
                self.stores[relay].transfer = None;
                (0..2).for_each(|_| self.advance_copy(relay, source, false));
            }
        }
    }

    fn sign_post(&mut self, relay: usize, argument: usize) {
        let adopted_view = self.stores[relay].view;
        let view = if self.has_bug(Bug::SignsInEarlierView) { argument / 2 % (adopted_view + 1) } else { adopted_view };
        let mut stamp = self.create_stamp(relay, view);
        stamp.first_view *= u64::from(!self.has_bug(Bug::StraddlingReceiptsCount));
        stamp.is_complete |= self.has_bug(Bug::IncompleteReceiptsCount);
        let (post, stamps) = &mut self.saves[argument % 2];
        self.stores[relay].posts.insert(*post);
        stamps.push(stamp);
        let is_partner = |other: &&Stamp| is_save_counted(&[stamp, **other]);
        if let Some(partner) = stamps.iter().find(is_partner) {
            self.counted_posts.entry(*post).or_insert(vec![stamp.store, partner.store]);
            self.counted_views.entry(*post).or_insert(view);
        }
    }

    fn change_roster(&mut self, relay: usize, is_removal: bool) {
        let (mut roster, info) = (self.get_history().get_membership().get_roster().clone(), self.relays[relay].clone());
        match roster.relays.iter().position(|found| found.key == info.key) {
            Some(index) if is_removal => drop(roster.relays.remove(index)),
            Some(index) => roster.relays[index].is_draining ^= true,
            None => roster.relays.push(info),
        }
        if roster.relays.iter().filter(|relay| !relay.is_draining).count() >= 2 {
            roster.version += 1;
            self.append_change(Change::Roster(roster));
            if is_removal {
                self.apply_step((Action::Wipe, relay, 0));
            }
        }
    }

    /// Returns whether a read can now be current without a post that counts, or a complete view is false.
    pub fn apply_step(&mut self, (action, relay, argument): Step) -> bool {
        let (store, key, last_view) = (self.stores[relay].clone(), self.relays[relay].key, self.histories.len() - 1);
        match action {
            Action::Exclude | Action::Include => {
                self.append_change(Change::Stores(vec![(key, store.id, action == Action::Include)]));
            }
            Action::Drain | Action::Remove => self.change_roster(relay, action == Action::Remove),
            Action::Checkpoint if self.is_checkpoint_due(&[]) => {
                let awaited = self.get_history().list_awaited_stores().into_iter();
                self.append_change(Change::Checkpoint(
                    awaited.filter(|&store| self.is_checkpoint_due(&[store])).collect(),
                ));
            }
            Action::Checkpoint => {}
            Action::Recover => self.recover_log(store.view),
            Action::RecoverWithLostViews => self.recover_with_lost_views(relay, argument),
            Action::Wipe => {
                let empty = Store { posts: BTreeSet::new(), copies: Vec::new(), transfer: None, ..store };
                self.replace_store(relay, empty, self.has_bug(Bug::WipeKeepsId));
            }
            Action::Backup => self.backups[relay] = store,
            Action::Rollback => {
                self.replace_store(relay, self.backups[relay].clone(), self.has_bug(Bug::RollbackKeepsId))
            }
            Action::Damage => {
                let posts =
                    store.posts.iter().copied().filter(|post| (*post as usize + argument).is_multiple_of(2)).collect();
                self.replace_store(relay, Store { posts, ..store }, self.has_bug(Bug::DamageKeepsId));
            }
            Action::Adopt => self.stores[relay].view = last_view.min(store.view + [1, last_view][argument % 2]),
            Action::Publish => {
                self.next_id += 1;
                self.saves[argument % 2] = (self.next_id, Vec::new());
            }
            Action::Sign => self.sign_post(relay, argument),
            Action::Copy => self.advance_copy(relay, argument % self.stores.len(), argument % 7 < 2),
            Action::Synchronize => {
                let relays =
                    (0..self.stores.len()).filter(|&relay| argument.is_multiple_of(4) || self.is_included(relay));
                self.synchronize_stores(&Vec::from_iter(relays));
            }
            Action::Delete => {
                let history = &self.histories[store.view];
                let is_needed =
                    Intervals::new(history, NAME).is_copy_needed(store.id) && !self.has_bug(Bug::EarlyDeletion);
                if !is_needed && !list_homes(history.get_membership().get_roster(), NAME).contains(&key) {
                    let keeps_view = self.has_bug(Bug::DeletionKeepsCompleteView);
                    self.stores[relay].posts.clear();
                    self.stores[relay].complete_view.take_if(|_| !keeps_view);
                }
            }
            Action::BeginRead => {
                self.expected_posts = self.counted_posts.keys().copied().collect();
                self.votes.retain(|_| self.bug == Some(Bug::EarlyVotes));
            }
            Action::Vote => self.votes.push((relay, self.create_stamp(relay, store.view), store.posts)),
            Action::RecordCompleteView => self.record_complete_view(relay),
            Action::FetchCompleteView => self.fetch_complete_view(relay, argument % self.stores.len()),
            Action::ForgetCopies => self.stores[relay].copies.clear(),
            Action::Save => self.save_post(store.view, argument),
        }
        self.can_read_stale() || self.has_false_complete_view()
    }

    fn save_post(&mut self, view: usize, argument: usize) {
        let mut acting = Intervals::new(&self.histories[view], NAME).get_acting_stores().to_vec();
        if acting.len() > 2 {
            acting.remove(argument % 3);
        }
        self.next_id += 1;
        self.saves[0] = (self.next_id, Vec::new());
        for relay in 0..self.stores.len() {
            if acting.contains(&self.stores[relay].id) {
                self.sign_post(relay, 0);
            }
        }
    }

    /// A post may be missing once two of its copies are destroyed, unless a signer has it and is still a home.
    fn is_post_required(&self, post: u32) -> bool {
        let has_post = |(store, relay): (&Store, &RelayInfo)| {
            let is_home =
                |history: &History| list_homes(history.get_membership().get_roster(), NAME).contains(&relay.key);
            self.counted_posts[&post].contains(&store.id)
                && store.posts.contains(&post)
                && self.histories.iter().all(is_home)
        };
        self.loss_counts.get(&post).is_none_or(|count| *count < 2) || self.stores.iter().zip(&self.relays).any(has_post)
    }

    /// Tries each server with the votes of the open read, and with those of a read that runs atomically. An answer
    /// has only the votes' posts that leave a chosen post out.
    fn can_read_stale(&mut self) -> bool {
        let create_vote =
            |(relay, store): (usize, &Store)| (relay, self.create_stamp(relay, store.view), store.posts.clone());
        let present_votes = Vec::from_iter(self.stores.iter().enumerate().map(create_vote));
        let (counted_posts, mut read_count) = (self.counted_posts.keys().copied().collect(), 0);
        for (votes, expected_posts) in [(&self.votes, &self.expected_posts), (&present_votes, &counted_posts)] {
            for (server, (_, local, _)) in self.stores.iter().zip(&present_votes) {
                let intervals = Intervals::new(&self.histories[server.view], NAME);
                let is_current = |absent_post: u32| {
                    let convert = |(voter, stamp, posts): &(usize, Stamp, BTreeSet<u32>)| {
                        let stamp = if self.has_bug(Bug::LateVoteStamp) { present_votes[*voter].1 } else { *stamp };
                        (stamp, !posts.contains(&absent_post))
                    };
                    let votes = Vec::from_iter(votes.iter().map(convert));
                    intervals.is_read_current(*local, &votes, &self.list_copies(server, &intervals))
                };
                read_count += usize::from(!expected_posts.is_empty() && is_current(u32::MAX));
                if expected_posts.difference(&server.posts).any(|&post| is_current(post) && self.is_post_required(post))
                {
                    return true;
                }
            }
        }
        self.current_read_count += read_count;
        false
    }

    /// Includes every store, lets all copy each other, and tells whether the acting ones are then complete.
    pub fn is_complete_after_healing(&mut self) -> bool {
        let relays = Vec::from_iter(0..self.stores.len());
        relays.iter().for_each(|&relay| _ = self.apply_step((Action::Include, relay, 0)));
        self.synchronize_stores(&relays);
        let mut stamps = relays.iter().map(|&relay| self.create_stamp(relay, self.stores[relay].view));
        let is_complete = stamps.all(|stamp| !stamp.is_acting || stamp.is_complete);
        self.apply_step((Action::Checkpoint, 0, 0));
        is_complete && self.get_history().count_pending_memberships() + self.get_history().count_gaps() == 0
    }
}
