//! The home role towards other relays: keeping three copies of each tangle, and knowing when one is current.
//!
//! New posts travel over replica channels, which are opened on use (`channels`). Everything else is found by offers
//! of checkpoints (`inventory`), for which a sliced `scan` visits all tangles after the fleet changes. One idempotent
//! `review` of a tangle starts whatever it needs, and `currentness` decides what the relay claims about it.
//! That depends on each relay's `disk`, whose `history` shows a rollback, and on the tangle's `former_homes`.

mod channels;
mod currentness;
mod disk;
mod former_homes;
mod history;
mod inventory;
mod pacing;
mod review;
mod scan;
mod state;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use indexmap::IndexMap;
use tangle_core::{IdentityId, PublicKey, TangleId};
use tangle_store::{Store, StoreEvent};
use tangle_sync::{CloseReason, Readiness};

pub(crate) use self::disk::mark_disk_as_replaced;
use self::former_homes::FormerHomes;
pub(crate) use self::former_homes::record_removed_relays;
use self::history::DiskHistory;
use self::pacing::Pacer;
use self::scan::Scan;
use self::state::{Epoch, PeerState, TangleState};
use crate::context::Context;
use crate::home::HOME_SOURCE;
use crate::limits::{BATCH_TANGLES, INVENTORY_TIMEOUT, MAX_BACKGROUND_TRANSFERS};
use crate::message::DiskClaim;
use crate::placement::{Placement, RelayId};

pub(crate) struct Replication {
    /// The tangles that are stored, served, or offered by another relay. The order does not depend on the hasher.
    tangles: IndexMap<TangleId, TangleState, foldhash::fast::RandomState>,
    /// Indexed by [`RelayId`].
    peers: Vec<PeerState>,
    epoch: Epoch,
    disk: DiskClaim,
    /// The placement under which this relay was last current for its whole share, and all later ones. It is empty after
    /// a start, pause, isolation or damage.
    current_placements: Vec<Placement>,
    history: DiskHistory,
    former_homes: FormerHomes,
    is_isolated: bool,
    is_caught_up: bool,
    /// Whether something has changed that `update_progress` depends on.
    is_progress_stale: bool,
    scan: Scan,
    /// The relays that offers are queued for.
    offer_recipients: BTreeSet<RelayId>,
    confirmation_recipients: BTreeSet<RelayId>,
    due_reviews: BTreeSet<TangleId>,
    /// The reviews that a scan asked for and no device waits for.
    background_reviews: BTreeSet<TangleId>,
    review_timers: BTreeSet<(Duration, TangleId)>,
    /// The tangles whose repair or handoff runs, and the repairs that wait for a free slot.
    transfer_count: usize,
    transfer_queue: VecDeque<TangleId>,
    pacer: Pacer,
    /// The graphs that reviews have loaded in this slice of the background work.
    load_count: usize,
    /// Watched identity logs that have left [`Readiness::Syncing`].
    caught_up_identities: Vec<IdentityId>,
    anti_entropy_time: Duration,
}

impl Replication {
    /// `is_founder` tells whether the relay was in the first roster. `run_id` must differ between starts.
    pub fn new(store: &mut Store, key: &PublicKey, is_founder: bool, run_id: u64) -> Self {
        let (disk, history) = (DiskClaim::load(store, key, is_founder), DiskHistory::start_run(store, run_id));
        let create_state = |tangle| {
            (tangle, TangleState { has_posts: store.get_durable_count(&tangle) > 0, ..TangleState::default() })
        };
        Self {
            tangles: store.list_tangles().into_iter().map(create_state).collect(),
            peers: Vec::new(),
            epoch: Epoch::default(),
            disk,
            current_placements: Vec::new(),
            history,
            former_homes: FormerHomes::default(),
            is_isolated: false,
            is_caught_up: false,
            is_progress_stale: true,
            scan: Scan::default(),
            offer_recipients: BTreeSet::new(),
            confirmation_recipients: BTreeSet::new(),
            due_reviews: BTreeSet::new(),
            background_reviews: BTreeSet::new(),
            review_timers: BTreeSet::new(),
            transfer_count: 0,
            transfer_queue: VecDeque::new(),
            pacer: Pacer::default(),
            load_count: 0,
            caught_up_identities: Vec::new(),
            anti_entropy_time: Duration::ZERO,
        }
    }

    /// Forgets what the relay knew about being current, after a start, a pause, an isolation or a failed write.
    /// Channels cannot take back `is_current`, so all are closed, and their peers open them again.
    pub fn forget_currentness(&mut self, context: &mut Context) {
        self.is_caught_up = false;
        self.forget_full_currentness();
        self.publish_health(context);
        for (tangle, state) in &mut self.tangles {
            state.peers.iter_mut().for_each(|peer| peer.is_synced = false);
            if context.engine.has_channels(tangle) {
                context.engine.close_tangle(context.io, tangle, CloseReason::Resync);
            }
        }
        self.start_epoch(context);
    }

    /// Asks all relays for their inventories again. What was reported as current stays so.
    pub fn start_epoch(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        self.epoch = Epoch { number: self.epoch.number + 1, is_settled: false, timeout: now + INVENTORY_TIMEOUT };
        self.anti_entropy_time = now + context.options.anti_entropy_interval;
        self.record_placement(context.mesh.get_placement());
        self.former_homes = FormerHomes::load(context.engine.get_store(), context.mesh);
        self.peers.resize_with(context.mesh.list_other_relays().count() + 1, PeerState::default);
        for relay in context.mesh.list_other_relays() {
            self.peers[relay.to_index()].evidence = None;
            self.request_inventory(context, relay);
        }
        self.handle_view_change(context);
    }

    pub fn handle_view_change(&mut self, context: &mut Context) {
        self.scan.is_due = true;
        self.is_progress_stale = true;
        let was_isolated = std::mem::replace(&mut self.is_isolated, context.mesh.is_isolated());
        if self.is_isolated && !was_isolated {
            tracing::warn!("at least half of the relays are silent; this relay may be cut off");
            self.forget_currentness(context);
        }
    }

    pub fn handle_store_event(&mut self, context: &mut Context, event: &StoreEvent) {
        match event {
            StoreEvent::Committed { tangle, range, source, .. } => {
                tracing::trace!(%tangle, ?range, "committed posts");
                if *source == HOME_SOURCE {
                    self.open_active_channels(context, tangle, Some(range.start));
                }
                self.offer_commit(context, tangle);
            }
            StoreEvent::Damaged { tangle } => {
                tracing::error!(%tangle, "found a damaged record; fetching the tangle's posts from the other homes");
                self.disk.set_kept(context.engine.get_store_mut(), None);
                self.forget_full_currentness();
                self.publish_health(context);
                let state = self.tangles.entry(*tangle).or_default();
                (state.is_damaged, state.current_epoch, state.readiness) = (true, 0, Readiness::Syncing);
                state.peers.iter_mut().for_each(|peer| peer.is_synced = false);
                self.due_reviews.insert(*tangle);
            }
            StoreEvent::WriteFailed { error } if context.mesh.is_available(RelayId::LOCAL) => {
                tracing::error!(error, "cannot write to the store; other relays take over until a write succeeds");
                self.forget_currentness(context);
            }
            StoreEvent::BarrierReached { barrier } => {
                self.history.rollback_barrier.take_if(|awaited| awaited == barrier);
            }
            StoreEvent::WriteRecovered => {
                tracing::info!("writing to the store works again");
                self.forget_currentness(context);
            }
            _ => {}
        }
    }

    /// Tells whether this relay has fetched everything that the inventory of `relay` offered in this epoch, and that
    /// came from a kept disk.
    pub fn has_fetched_inventory(&self, relay: RelayId) -> bool {
        self.peers
            .get(relay.to_index())
            .is_some_and(|peer| peer.evidence.is_some_and(|found| found.has_kept_disk) && peer.missing_count == 0)
    }

    pub fn take_caught_up_identities(&mut self) -> Vec<IdentityId> {
        std::mem::take(&mut self.caught_up_identities)
    }

    /// Does one slice of the background work. The node calls it once between two polls of the sockets.
    pub fn run_background_work(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        while let Some(&(time, tangle)) = self.review_timers.first()
            && time <= now
        {
            self.review_timers.pop_first();
            if let Some(state) = self.tangles.get_mut(&tangle) {
                state.review_time = None;
            }
            self.due_reviews.insert(tangle);
        }
        if now >= self.anti_entropy_time {
            self.anti_entropy_time = now + context.options.anti_entropy_interval;
            self.scan.request_anti_entropy();
        }
        self.advance_scan(context);
        self.start_paced_transfers(context);
        self.send_offers(context);
        let mut budget = BATCH_TANGLES;
        self.load_count = 0;
        while budget > 0
            && self.load_count < MAX_BACKGROUND_TRANSFERS
            && let Some(tangle) = self.pop_review()
        {
            self.review_tangle(context, &tangle);
            budget -= 1;
        }
    }

    fn pop_review(&mut self) -> Option<TangleId> {
        let tangle = self.due_reviews.pop_first().or_else(|| {
            let tangle = self.transfer_queue.pop_front_if(|_| self.transfer_count < MAX_BACKGROUND_TRANSFERS)?;
            self.tangles.entry(tangle).and_modify(|state| state.is_queued = false);
            Some(tangle)
        });
        tangle.or_else(|| self.background_reviews.pop_first())
    }

    pub fn flush(&mut self, context: &mut Context) {
        self.send_confirmations(context);
        let is_overdue = !self.epoch.is_settled && context.now.monotonic >= self.epoch.timeout;
        if std::mem::take(&mut self.is_progress_stale) || is_overdue {
            self.update_progress(context);
        }
    }

    /// Returns when the background work must run next; [`Duration::ZERO`] if at once.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let has_free_transfer = !self.transfer_queue.is_empty() && self.transfer_count < MAX_BACKGROUND_TRANSFERS;
        if !self.due_reviews.is_empty() || !self.background_reviews.is_empty() || has_free_transfer {
            return Some(Duration::ZERO);
        }
        let offer_times = self.offer_recipients.iter().map(|relay| self.peers[relay.to_index()].offer_time);
        let review_time = self.review_timers.first().map(|(time, _)| *time);
        offer_times.chain(review_time).chain(self.scan.get_next_timeout()).chain(self.get_paced_transfer_time()).min()
    }
}
