//! Gives the admin keys of each invite to every device of the feed's admins.
//!
//! The device that issues an invite, promotes an admin or adds a key seals the missing envelopes in the same commit.
//! Any other device that has the keys does so if they are still missing after its standby delay.
//! The issuing device releases its hold on the uses once another device could answer and the feed is current.
//! It then keeps only a share, and posts each reduction of that.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::{Graph, KeyLevel, Kind, Member, PublicKey, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

use super::answer::get_standby_delay;
use super::body::{ENVELOPES_PER_POST, InviteBody, InviteId};
use super::ledger::Ledger;
use super::reservations::compute_max_share;
use super::ticket::truncate_bytes;
use super::{Connectivity, is_admin_device};
use crate::error::log_failure;
use crate::node::Context;
use crate::{InviteState, Result};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Schedule {
    Immediate,
    /// The device must first catch up, so that it seals nothing to a key that was revoked meanwhile.
    AfterSync,
    At(Duration),
    /// Only a hold or a part of a share remains to be released. Reservations need the homes, so that would stop the invite during an outage.
    WhenCurrent,
}

#[derive(Default)]
pub(super) struct KeySharing {
    /// The feeds whose admins or invites may have changed.
    schedules: BTreeMap<TangleId, Schedule>,
}

impl KeySharing {
    /// `is_local` tells whether this device made the change.
    pub fn schedule_feed(&mut self, feed: TangleId, is_local: bool) {
        let schedule = self.schedules.entry(feed).or_insert(Schedule::AfterSync);
        if is_local {
            *schedule = Schedule::Immediate;
        } else if *schedule == Schedule::WhenCurrent {
            *schedule = Schedule::AfterSync;
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let get_time = |schedule: &Schedule| if let Schedule::At(time) = schedule { Some(*time) } else { None };
        self.schedules.values().filter_map(get_time).min()
    }

    pub fn flush(&mut self, context: &mut Context, now: Time, connectivity: &Connectivity, ledger: &mut Ledger) {
        self.schedules.retain(|&feed, schedule| {
            let is_current = connectivity.subscriptions.is_current(&feed);
            if *schedule == Schedule::WhenCurrent && !is_current {
                return true;
            }
            if *schedule != Schedule::Immediate && (!connectivity.has_source(&feed) || ledger.has_unread_posts(&feed)) {
                *schedule = Schedule::AfterSync;
                return true;
            }
            if *schedule == Schedule::AfterSync {
                let delays =
                    ledger.iterate_feed_records(feed).map(|(_, record)| get_standby_delay(record, &context.key));
                *schedule = Schedule::At(now.monotonic + delays.min().unwrap_or_default());
            }
            if matches!(*schedule, Schedule::At(time) if time > now.monotonic) {
                return true;
            }
            // Each post is applied to the ledger, so the flush after a load continues with the rest.
            let result = share_feed_keys(context, now, ledger, feed, is_current);
            if result.as_ref().is_err_and(crate::Error::is_loading) {
                // An announcement without its envelopes would leave only this device able to answer.
                context.get_store_mut().delay_commit();
                *schedule = Schedule::Immediate;
                return true;
            }
            *schedule = Schedule::WhenCurrent;
            log_failure("share the keys of an invite", result) == Some(true)
        });
    }
}

/// Returns whether uses remain to be released once `feed` is current.
fn share_feed_keys(
    context: &mut Context,
    now: Time,
    ledger: &mut Ledger,
    feed: TangleId,
    is_current: bool,
) -> Result<bool> {
    let is_unexpired = |expires_ms| !context.clock.has_passed(now, expires_ms);
    let records = ledger.iterate_feed_records(feed).filter(|(_, record)| is_unexpired(record.terms.expires_ms));
    let records = records.filter(|(_, record)| record.state <= InviteState::UsedUp || record.keys.is_none());
    let ids = Vec::from_iter(records.map(|(id, _)| id));
    if ids.is_empty() || !is_admin_device(context, feed)? {
        return Ok(false);
    }
    let AdminRecipients { keys: admin_keys, device_count } = list_admin_keys(context.get_store_mut(), feed)?;
    let mut has_excess = false;
    for id in ids {
        let record = ledger.refresh_record(context, id)?;
        let (state, reservations) = (record.state, &record.reservations);
        let max_share = compute_max_share(record.terms.max_use_count, record.count_uses());
        let (share, is_excessive) = match reservations.is_held() {
            true => (max_share, device_count > 1),
            false => (reservations.get_share(), reservations.get_share() > max_share),
        };
        let is_own_and_open = record.issuer_key == context.key && state == InviteState::Open;
        let has_spent_uses = reservations.spent_count > 0;
        if record.keys.is_none() {
            ledger.enable_probes(id);
        }
        if state <= InviteState::UsedUp {
            share_invite_keys(context, now, ledger, id, &admin_keys)?;
        }
        if is_own_and_open && is_excessive && is_current {
            ledger.post_body(context, now, id, InviteBody::Share(id, max_share))?;
        } else if is_own_and_open && has_spent_uses {
            ledger.post_body(context, now, id, InviteBody::Share(id, share))?;
        }
        has_excess |= is_own_and_open && is_excessive && !is_current;
    }
    Ok(has_excess)
}

fn share_invite_keys(
    context: &mut Context,
    now: Time,
    ledger: &mut Ledger,
    id: InviteId,
    admin_keys: &[PublicKey],
) -> Result<()> {
    let Some(record) = ledger.get_record(&id) else { return Ok(()) };
    let Some(keys) = &record.keys else { return link_own_key(context, now, record.feed) };
    // The issuing device gets an envelope too, in case it is restored from an older backup.
    let envelopes: Vec<_> = (admin_keys.iter())
        .filter(|key| !record.recipients.contains(&truncate_bytes(&key.0)))
        .filter_map(|key| Some((truncate_bytes(&key.0), keys.seal_envelope(key)?)))
        .collect();
    if record.post.is_none() {
        ledger.announce_invite(context, now, record.clone())?;
    }
    let mut bodies = envelopes.chunks(ENVELOPES_PER_POST).map(|chunk| InviteBody::Envelopes(id, chunk.to_vec()));
    bodies.try_for_each(|body| ledger.post_body(context, now, id, body))
}

struct AdminRecipients {
    /// The keys of the admins' identity epochs, which their later devices get too, and then their live device keys.
    keys: Vec<PublicKey>,
    /// An admin of whom no device is known counts as one.
    device_count: usize,
}

fn list_admin_keys(store: &mut Store, feed: TangleId) -> Result<AdminRecipients> {
    let (mut epoch_keys, mut device_keys, mut device_count) = (Vec::new(), Vec::new(), 0);
    for Member { identity: admin, .. } in store.read_uncommitted_graph(&feed, Graph::list_admins)? {
        let mut log = Graph::new(admin);
        for tangle in [admin, feed] {
            log.insert(store.read_uncommitted_graph(&tangle, |graph| graph.list_identity_posts(&admin))?);
        }
        epoch_keys.extend(log.get_next_past().find_identity_epoch(&admin).map(|epoch| epoch.public_key));
        let live_keys = log.list_keys(&admin).into_iter().filter(|info| info.revoked_by.is_none());
        let devices = live_keys.filter(|info| matches!(info.level, KeyLevel::Standard | KeyLevel::Manage));
        let keys = Vec::from_iter(devices.map(|info| info.key));
        device_count += keys.len().max(1);
        device_keys.extend(keys);
    }
    Ok(AdminRecipients { keys: [epoch_keys, device_keys].concat(), device_count })
}

/// Makes this device's key known in `feed`, so that other admins seal to it.
fn link_own_key(context: &mut Context, now: Time, feed: TangleId) -> Result<()> {
    let (identity, key) = (context.identity.id, context.key);
    let is_linked = |graph: &Graph| graph.list_keys(&identity).iter().any(|info| info.key == key);
    if !context.get_store_mut().read_uncommitted_graph(&feed, is_linked)? {
        context.sign_posts(now, feed, None, |composer, graph| {
            composer.compose_feed_post(graph, Kind::Merge, Bytes::new())
        })?;
    }
    Ok(())
}
