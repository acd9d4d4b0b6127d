//! Optional groups of actions, faults and checks. A seed draws a few, so that each is frequent enough there to meet the
//! common faults in every order.

mod absent_relays;
mod app_keys;
mod app_requests;
mod background;
mod cascades;
mod changes;
mod clocks;
mod contacts;
mod conversion;
mod degradation;
mod device_damage;
mod drafts;
mod encryption;
mod erasure;
mod events;
mod eviction;
mod files;
mod identity_flood;
mod invites;
mod key_requests;
mod local_network;
mod long_history;
mod maintenance;
mod moderation;
mod names;
mod own_copies;
mod pages;
mod pairing;
mod policy;
mod push;
mod quotas;
mod reachability;
mod reactions;
mod read_errors;
mod read_markers;
mod reconnects;
mod removed_writers;
mod restores;
mod search;
mod shown_texts;
mod sparse_posts;
mod stolen_disks;
mod sudden_absence;
mod unfollowing;
mod unreadable_relays;

use anyhow::Result;
use clap::builder::PossibleValuesParser;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::PostFormat;
use tangle_virtual::HostId;

use super::actions::Weighted;
use super::ledger::Entry;
use super::world::World;

const WORKLOADS: &[&Workload] = &[
    // It comes first, because other checks decrypt with what it records.
    &encryption::CHECKS,
    // Its devices return to the foreground before the other workloads act on converged peers.
    &background::WORKLOAD,
    // It publishes before `quotas` lowers a limit, and restores before `erasure` ends the retention periods.
    &restores::WORKLOAD,
    &absent_relays::WORKLOAD,
    &app_keys::WORKLOAD,
    &app_requests::WORKLOAD,
    &cascades::WORKLOAD,
    &changes::WORKLOAD,
    &clocks::WORKLOAD,
    &degradation::BUSY_RELAYS,
    &degradation::NARROW_LINKS,
    &degradation::SLOW_RELAYS,
    &degradation::STALLED_DISKS,
    &device_damage::WORKLOAD,
    &encryption::ROTATIONS,
    &erasure::WORKLOAD,
    &events::WORKLOAD,
    &eviction::WORKLOAD,
    &files::WORKLOAD,
    &identity_flood::WORKLOAD,
    &invites::WORKLOAD,
    &local_network::BUILDING,
    &local_network::WORKLOAD,
    &long_history::WORKLOAD,
    &maintenance::WORKLOAD,
    &names::WORKLOAD,
    &pages::WORKLOAD,
    &pairing::WORKLOAD,
    // Its set-up converges, which the posts of other workloads would prevent under a quota.
    &stolen_disks::WORKLOAD,
    &policy::WORKLOAD,
    &quotas::WORKLOAD,
    &read_errors::WORKLOAD,
    &read_markers::WORKLOAD,
    &reconnects::WORKLOAD,
    &reconnects::TWO_HOMES,
    &removed_writers::WORKLOAD,
    &search::WORKLOAD,
    &sparse_posts::CHECKS,
    &sudden_absence::WORKLOAD,
    &unfollowing::WORKLOAD,
    &unreadable_relays::WORKLOAD,
];

/// A separate generator draws these, so a seed that has none keeps its trace when one is added.
pub const FEATURE_WORKLOADS: &[&Workload] = &[
    &moderation::WORKLOAD,
    &contacts::WORKLOAD,
    &conversion::WORKLOAD,
    &push::WORKLOAD,
    &reactions::WORKLOAD,
    &reachability::FIREWALLS,
    &reachability::CUT_GATEWAYS,
    &key_requests::WORKLOAD,
    &own_copies::WORKLOAD,
];
const FEATURE_PROBABILITY: f64 = 0.1;

pub type Hook = fn(&mut World) -> Result<()>;

pub struct Workload {
    pub name: &'static str,
    /// The fraction of the seeds that draw it.
    probability: f64,
    /// Whether only the seeds of post format 2 can draw it.
    needs_format_2: bool,
    pub extra_relay_count: usize,
    /// What its further machines add to the steps at which a simulation counts as a livelock.
    pub extra_step_count: u64,
    pub actions: &'static [Weighted],
    pub faults: &'static [Weighted],
    /// Runs once, before the first round.
    pub set_up: Hook,
    /// Gets the entries that became durable on a machine, and after a start all of them.
    pub after_commit: fn(&mut World, HostId, &[Entry]) -> Result<()>,
    pub after_action: Hook,
    /// Runs after the last action of a round, while its faults still last.
    pub before_healing: Hook,
    pub after_healing: Hook,
    /// A further condition of convergence. It may fail until the timeout.
    pub check_convergence: Hook,
    /// Starts from converged peers, and must leave them converged.
    pub after_convergence: Hook,
}

impl Workload {
    const DEFAULT: Self = Self {
        name: "",
        probability: 0.15,
        needs_format_2: false,
        extra_relay_count: 0,
        extra_step_count: 0,
        actions: &[],
        faults: &[],
        set_up: |_| Ok(()),
        after_commit: |_, _, _| Ok(()),
        after_action: |_| Ok(()),
        before_healing: |_| Ok(()),
        after_healing: |_| Ok(()),
        check_convergence: |_| Ok(()),
        after_convergence: |_| Ok(()),
    };
}

/// What the workloads' checks remember.
#[derive(Default)]
pub struct WorkloadState {
    cascades: cascades::State,
    changes: changes::State,
    clocks: clocks::State,
    contacts: contacts::State,
    conversion: conversion::State,
    device_damage: device_damage::State,
    drafts: drafts::State,
    encryption: encryption::State,
    erasure: erasure::State,
    events: events::State,
    files: files::State,
    identity_flood: identity_flood::State,
    invites: invites::State,
    moderation: moderation::State,
    names: names::State,
    read_markers: read_markers::State,
    policy: policy::State,
    push: push::State,
    reactions: reactions::State,
    restores: restores::State,
    shown_texts: shown_texts::State,
    sparse_posts: sparse_posts::State,
    stolen_disks: stolen_disks::State,
    pub sudden_absence: sudden_absence::State,
    unfollowing: unfollowing::State,
}

pub fn create_name_parser() -> PossibleValuesParser {
    PossibleValuesParser::new(WORKLOADS.iter().chain(FEATURE_WORKLOADS).map(|workload| workload.name))
}

/// Iterates over the names of the workloads that a seed of post format 1 can draw.
#[cfg(test)]
pub fn iterate_random_names() -> impl Iterator<Item = &'static str> {
    WORKLOADS
        .iter()
        .filter(|workload| workload.probability > 0.0 && !workload.needs_format_2)
        .map(|workload| workload.name)
}

/// Returns the workloads with `names`, or else random ones.
pub fn select_workloads(
    seed: u64,
    names: Option<&[String]>,
    format: PostFormat,
    rng: &mut impl Rng,
) -> Vec<&'static Workload> {
    let is_selected = |workload: &&Workload| match names {
        Some(names) => names.iter().any(|name| name == workload.name),
        None => (format == PostFormat::V2 || !workload.needs_format_2) && rng.random_bool(workload.probability),
    };
    let mut workloads: Vec<_> = WORKLOADS.iter().copied().filter(is_selected).collect();
    let mut feature_rng = ChaCha8Rng::seed_from_u64(!seed);
    workloads.extend(FEATURE_WORKLOADS.iter().filter(|workload| match names {
        Some(names) => names.iter().any(|name| name == workload.name),
        None => feature_rng.random_bool(FEATURE_PROBABILITY),
    }));
    tracing::info!("workloads: {:?}", workloads.iter().map(|workload| workload.name).collect::<Vec<_>>());
    workloads
}
