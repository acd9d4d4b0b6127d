//! Whom the network serves, and how much they may store together. `docs/specification/admission.md` has the rules.
//!
//! Every relay stores two `table`s in full, and keeps them equal by `exchange`: the operator's `decision`s, and the
//! identities' `sponsors`. So a home decides each upload from its memory, by `vouching` and its `ledger`.

mod decision;
mod exchange;
mod granters;
mod ledger;
mod operator;
mod sponsors;
mod table;
mod upgrade;
mod vouching;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{IdPrefix, IdentityId, PublicKey, TangleId};
use tangle_store::{BarrierId, Store, StoreEvent};
use tangle_sync::{ChannelId, CloseReason, ConnectionId, Engine, Features, Refusal};

pub(crate) use self::decision::check_identity;
pub use self::decision::{Decision, DecisionFloor, PolicyList};
use self::exchange::Exchange;
pub(crate) use self::exchange::TableMessage;
use self::granters::UnvouchedGranters;
use self::ledger::{Account, Ledger};
pub use self::operator::SponsorReport;
pub(crate) use self::operator::{OperatorAnswer, OperatorRequest, TangleDescription};
use self::upgrade::UpgradeScan;
pub(crate) use self::vouching::list_granters;
use crate::context::Context;
use crate::limits::{HOME_COUNT, RelayLimits, TABLE_COMPARISON_INTERVAL, UPGRADE_SETTLING_TIME};
use crate::mesh::Mesh;
use crate::message::RelayMessage;
use crate::placement::RelayId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PolicyMessage {
    Decisions(TableMessage),
    Sponsors(TableMessage),
    /// Whether the sender is still looking for the identities of an earlier release.
    IsScanning(bool),
    Request(OperatorRequest),
    Answer(OperatorAnswer),
    /// Precedes a relay's status.
    TableStatus(TableStatus),
    /// A message of a later release, which the receiver skips.
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PolicyStatus {
    /// The operator's decisions, with those that end a block or a vouching.
    pub decision_count: u64,
    pub sponsored_count: u64,
    /// Equal on relays that have the same decisions and sponsors.
    pub digest: u64,
    pub stranger_bytes: u64,
    pub max_stranger_bytes: u64,
    pub stranger_refusal_count: u64,
    pub sponsor_refusal_count: u64,
}

/// The state of a relay's copies of the decisions and the sponsors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableStatus {
    /// The other relays of the roster that are not connected, or whose tables are not on this relay's disk yet.
    pub unmerged_relays: Vec<PublicKey>,
    pub decision_floor: DecisionFloor,
}

pub(crate) struct NetworkPolicy {
    decisions: Exchange,
    block_filter: decision::BlockFilter,
    sponsors: Exchange,
    ledger: Ledger,
    granters: UnvouchedGranters,
    upgrade_scan: UpgradeScan,
    /// The connected relays that run an earlier release, or have not finished their [`UpgradeScan`].
    upgrading_relays: BTreeSet<RelayId>,
    /// The time at which the shared limits apply again, if an upgrade has suspended them.
    upgrade_end_time: Option<Duration>,
    /// The identities whose records may have overtaken those of their sponsors. Each comparison checks them again.
    incomplete_chains: BTreeSet<IdPrefix>,
    /// The feeds that may have a member without a sponsor whose admin is vouched for, each with the next member's position.
    unreviewed_feeds: BTreeMap<TangleId, u32>,
    /// The records of sponsors that this relay has created since the last tick.
    unsent_records: Vec<u8>,
    /// The channels whose uploads wait for their identity to be vouched for.
    refused_channels: BTreeMap<IdPrefix, BTreeSet<(TangleId, ChannelId)>>,
    /// Those that are to be closed, so that their devices upload again.
    pub outdated_channels: Vec<(TangleId, ChannelId)>,
    /// The operator's connections that get an answer once their decisions are durable.
    pending_answers: Vec<(BarrierId, ConnectionId, OperatorAnswer)>,
    /// Whether decisions have changed since the last tick.
    has_new_decisions: bool,
    /// Whether one of them may have completed the chains of its subject's invitees.
    has_restored_chains: bool,
    comparison_time: Duration,
    comparison_count: usize,
    stranger_refusal_count: u64,
    sponsor_refusal_count: u64,
}

impl NetworkPolicy {
    pub fn load(store: &mut Store) -> Self {
        Self {
            decisions: Exchange::load(store, &decision::LAYOUT, PolicyMessage::Decisions),
            block_filter: decision::BlockFilter::load(store),
            sponsors: Exchange::load(store, &sponsors::LAYOUT, PolicyMessage::Sponsors),
            ledger: Ledger::default(),
            granters: UnvouchedGranters::load(store),
            upgrade_scan: UpgradeScan::load(store),
            upgrading_relays: BTreeSet::new(),
            upgrade_end_time: None,
            incomplete_chains: BTreeSet::new(),
            unreviewed_feeds: BTreeMap::new(),
            unsent_records: Vec::new(),
            refused_channels: BTreeMap::new(),
            outdated_channels: Vec::new(),
            pending_answers: Vec::new(),
            has_new_decisions: false,
            has_restored_chains: true,
            comparison_time: Duration::ZERO,
            comparison_count: 0,
            stranger_refusal_count: 0,
            sponsor_refusal_count: 0,
        }
    }

    /// Refuses a blocked identity, and a blocked feed.
    pub fn check_blocks(&self, store: &Store, identity: &IdentityId, tangle: &TangleId) -> Result<(), Refusal> {
        if !self.block_filter.may_be_blocked(identity) && !self.block_filter.may_be_blocked(tangle) {
            return Ok(());
        }
        check_identity(store, identity).and_then(|()| decision::check_feed(store, tangle))
    }

    /// Tells whether an earlier identity may still lack its record, even if one of its homes has finished the upgrade and is down.
    fn has_pending_scans(&self) -> bool {
        self.upgrade_scan.is_running() || self.upgrading_relays.len() >= HOME_COUNT - 1
    }

    fn is_upgrading(&self) -> bool {
        self.has_pending_scans() || self.upgrade_end_time.is_some()
    }

    fn update_upgrade_time(&mut self, now: Duration) {
        let end_time = self.has_pending_scans().then_some(now + UPGRADE_SETTLING_TIME);
        self.upgrade_end_time = end_time.or(self.upgrade_end_time.filter(|time| now < *time));
    }

    pub fn get_status(&self, store: &Store, limits: &RelayLimits) -> PolicyStatus {
        PolicyStatus {
            decision_count: self.decisions.table.record_count as u64,
            sponsored_count: self.sponsors.table.record_count as u64,
            digest: self.decisions.table.digest.wrapping_add(self.sponsors.table.digest),
            stranger_bytes: self.ledger.get_usage(store, Account::AllStrangers),
            max_stranger_bytes: limits.all_strangers_storage_bytes,
            stranger_refusal_count: self.stranger_refusal_count,
            sponsor_refusal_count: self.sponsor_refusal_count,
        }
    }

    pub fn handle_connected(&mut self, context: &mut Context, relay: RelayId) {
        if context.mesh.get_connection(relay).is_some_and(|peer| !peer.features.contains(Features::NETWORK_POLICY)) {
            self.upgrading_relays.insert(relay);
        } else {
            self.decisions.add_relay(relay);
            self.sponsors.add_relay(relay);
            if self.upgrade_scan.is_running() {
                context.send_to_relay(relay, &RelayMessage::Policy(PolicyMessage::IsScanning(true)));
            }
        }
        self.update_upgrade_time(context.now.monotonic);
        self.send_digests(context, relay);
    }

    pub fn handle_disconnected(&mut self, relay: RelayId) {
        self.upgrading_relays.remove(&relay);
        self.decisions.remove_relay(relay);
        self.sponsors.remove_relay(relay);
    }

    pub fn get_table_status(&self, mesh: &Mesh, store: &Store) -> TableStatus {
        let is_merged = |relay| {
            mesh.get_connection(relay).is_some()
                && self.decisions.has_durable_copy(relay)
                && self.sponsors.has_durable_copy(relay)
        };
        TableStatus {
            unmerged_relays: mesh.list_peers().filter(|&id| !is_merged(id)).map(|id| mesh.get_key(id)).collect(),
            decision_floor: DecisionFloor::read(store),
        }
    }

    /// A sponsor that is derived from incomplete tables could replace the true one on all relays.
    fn is_refilling(&self) -> bool {
        self.decisions.is_refilling() || self.sponsors.is_refilling()
    }

    fn send_digests(&self, context: &mut Context, relay: RelayId) {
        self.decisions.send_digest(context, relay);
        self.sponsors.send_digest(context, relay);
    }

    pub fn handle_message(&mut self, context: &mut Context, relay: RelayId, message: PolicyMessage) {
        match message {
            PolicyMessage::Decisions(message) => {
                let records = self.decisions.handle_message(context, relay, message);
                self.merge_decisions(context, &records);
                self.decisions.continue_pulls(context, true);
            }
            PolicyMessage::Sponsors(message) => {
                let records = self.sponsors.handle_message(context, relay, message);
                self.merge_sponsor_records(context.engine.get_store_mut(), &context.options.limits, &records);
                self.sponsors.continue_pulls(context, false);
            }
            PolicyMessage::IsScanning(true) => _ = self.upgrading_relays.insert(relay),
            PolicyMessage::IsScanning(false) => _ = self.upgrading_relays.remove(&relay),
            PolicyMessage::Request(_)
            | PolicyMessage::Answer(_)
            | PolicyMessage::TableStatus(_)
            | PolicyMessage::Unknown => {}
        }
    }

    /// Stores and applies those of `records` that the operator has signed.
    pub fn merge_decisions(&mut self, context: &mut Context, records: &[u8]) {
        let store = context.engine.get_store_mut();
        let floor = DecisionFloor::read(store);
        let is_valid = |record: &[u8]| floor.admits(record) && decision::is_signed(record, context.mesh.get_roster());
        let mut merged = self.decisions.table.merge_records(store, records, is_valid);
        let new_floor = DecisionFloor::read(store);
        if new_floor != floor {
            tracing::info!(?new_floor, "dropping the operator's earlier decisions");
            self.decisions.table.retain_records(store, |record| new_floor.admits(record));
            merged.retain(|record| new_floor.admits(record));
            self.block_filter = decision::BlockFilter::load(store);
            (self.has_new_decisions, self.has_restored_chains) = (true, true);
        }
        let merged = merged.concat();
        self.block_filter.add_records(&merged);
        for Decision { id, list, is_listed, .. } in decision::iterate_decisions(&merged) {
            tracing::info!(%id, ?list, is_listed, "applied a decision of the operator");
            self.has_new_decisions = true;
            match list {
                PolicyList::BlockedFeeds => context.engine.close_tangle(context.io, &id, CloseReason::Resync),
                _ => {
                    self.handle_vouched(context.engine.get_store_mut(), &context.options.limits, id.get_prefix());
                    self.has_restored_chains |= is_listed == (list == PolicyList::VouchedIdentities);
                }
            }
        }
    }

    pub fn handle_store_event(&mut self, context: &mut Context, event: &StoreEvent) {
        match event {
            StoreEvent::BarrierReached { barrier } => {
                self.decisions.handle_barrier(*barrier);
                self.sponsors.handle_barrier(*barrier);
                self.send_answers(context, *barrier);
            }
            StoreEvent::Loaded { .. } => self.continue_reads(context),
            _ => {}
        }
    }

    fn continue_reads(&mut self, context: &mut Context) {
        self.update_upgrade_time(context.now.monotonic);
        let (store, limits) = (context.engine.get_store_mut(), &context.options.limits);
        if !self.upgrade_scan.is_running() {
            return self.review_feeds(store, limits);
        }
        let Some(identities) = self.upgrade_scan.read_identities(store) else { return };
        let create_record =
            |identity: &IdentityId| sponsors::create_record(&identity.get_prefix(), 0, &sponsors::EARLIER_RELEASE);
        self.create_sponsor_records(store, limits, &Vec::from_iter(identities.iter().flat_map(create_record)));
        self.upgrade_scan.save_position(store);
        if !self.upgrade_scan.is_running() {
            tracing::info!("the identities that an earlier release has stored count as vouched for");
            self.sponsors.push_records(context, &std::mem::take(&mut self.unsent_records));
            context.mesh.send_to_all(context.io, &RelayMessage::Policy(PolicyMessage::IsScanning(false)));
        }
    }

    /// Returns whether decisions have changed, so that the gateway must check its sessions.
    pub fn handle_tick(&mut self, context: &mut Context) -> bool {
        if std::mem::take(&mut self.has_restored_chains) {
            self.review_granters(context.engine.get_store_mut(), &context.options.limits);
        }
        self.continue_reads(context);
        self.sponsors.push_records(context, &std::mem::take(&mut self.unsent_records));
        self.sponsors.table.handle_tick(context.engine.get_store_mut());
        self.decisions.start_pull(context);
        self.sponsors.start_pull(context);
        let peers = Vec::from_iter(context.mesh.list_peers().filter(|&id| context.mesh.get_connection(id).is_some()));
        if self.has_new_decisions {
            peers.iter().for_each(|&relay| self.decisions.send_digest(context, relay));
            // A decision can complete the chains of others than its subject.
            self.outdated_channels.extend(std::mem::take(&mut self.refused_channels).into_values().flatten());
        }
        // This carries records around a cut connection.
        if context.now.monotonic >= self.comparison_time && !peers.is_empty() {
            self.comparison_time = context.now.monotonic + TABLE_COMPARISON_INTERVAL;
            self.comparison_count += 1;
            for identity in std::mem::take(&mut self.incomplete_chains) {
                self.handle_vouched(context.engine.get_store_mut(), &context.options.limits, identity);
            }
            let offset = usize::from(context.mesh.get_key(RelayId::LOCAL).0[0]) + self.comparison_count;
            self.send_digests(context, peers[offset % peers.len()]);
        }
        std::mem::take(&mut self.has_new_decisions)
    }

    pub fn remove_expired_state(&mut self, engine: &Engine) {
        self.incomplete_chains.clear();
        self.refused_channels.retain(|_, channels| {
            channels.retain(|(_, channel)| engine.get_tangle(*channel).is_some());
            !channels.is_empty()
        });
    }
}
