//! Holding receipts until their save counts.
//!
//! A device calls a post saved by any two receipts. So this relay passes receipts on once two acting stores have signed in
//! one interval, one of them complete, and repeats the request until then. If the stores that it reaches cannot do so, it
//! passes them on once the device has failed to reach the other acting relays too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use smallvec::SmallVec;
use tangle_core::{PostId, Receipt, TangleId};
use tangle_fleet::{Intervals, Stamp, is_save_counted};
use tangle_sync::ConnectionId;
use tangle_sync::limits::MAX_RECEIPT_REQUEST_IDS;

use super::Gateway;
use super::session::send_request;
use crate::context::Context;
use crate::limits::{INCOMPLETE_SAVE_DELAY, MAX_TRACKED_SAVES, QUORUM_COUNT, RECEIPT_REQUEST_TIMEOUT};
use crate::mesh::Mesh;
use crate::message::{SessionRequest, SessionResponse};
use crate::placement::{RelayId, RelaySet};

struct Save {
    tangle: TangleId,
    /// The last stamp of each signer.
    stamps: SmallVec<[(RelayId, Stamp); 3]>,
    start_time: Duration,
    /// Since when all reachable acting stores, and at least two, have signed as incomplete.
    incomplete_time: Option<Duration>,
    is_counted: bool,
    /// Whether its receipts passed at the last evaluation.
    is_released: bool,
    /// When its request is repeated next, unless the view is no longer that of the last repetition.
    repeat_time: Duration,
    repeat_view: u64,
}

impl Save {
    fn list_reachable_acting(&self, mesh: &Mesh) -> RelaySet {
        mesh.list_acting(&self.tangle.0).into_iter().filter(|&relay| mesh.has_included_store(relay)).collect()
    }

    fn evaluate_stamps(&mut self, mesh: &Mesh, now: Duration) -> Verdict {
        let stamps = SmallVec::<[_; 3]>::from_iter(self.stamps.iter().map(|(_, stamp)| *stamp));
        self.is_counted = self.is_counted || is_save_counted(&stamps);
        if self.is_counted {
            return Verdict::Counted;
        }
        let acting = mesh.list_acting(&self.tangle.0);
        // The log is about to replace an acting store that was just lost.
        let is_awaited = |&relay: &RelayId| {
            mesh.has_included_store(relay) || mesh.fleet.is_exclusion_expected(&mesh.get_key(relay), now)
        };
        let as_complete =
            SmallVec::<[_; 3]>::from_iter(stamps.iter().map(|stamp| Stamp { is_complete: true, ..*stamp }));
        let has_signed = |relay| self.stamps.iter().any(|(signer, stamp)| *signer == relay && stamp.is_acting);
        let have_all_signed =
            is_save_counted(&as_complete) && self.list_reachable_acting(mesh).into_iter().all(has_signed);
        self.incomplete_time = self.incomplete_time.or(Some(now)).filter(|_| have_all_signed);
        let has_gap = || Intervals::new(mesh.fleet.get_history(), &self.tangle.0).has_gap();
        let is_uncountable = self.incomplete_time.is_some_and(|time| now >= time + INCOMPLETE_SAVE_DELAY || has_gap())
            || acting.iter().filter(|relay| is_awaited(relay)).count() < QUORUM_COUNT;
        if !is_uncountable || (mesh.fleet.is_learning() && now < self.start_time + INCOMPLETE_SAVE_DELAY) {
            return Verdict::Pending;
        }
        Verdict::Uncountable(acting.into_iter().filter(|&relay| mesh.get_connection(relay).is_none()).collect())
    }
}

enum Verdict {
    Counted,
    Pending,
    /// The save is durable, but cannot count without these acting relays, to which the gateway has no connection.
    Uncountable(RelaySet),
}

#[derive(Default)]
pub(super) struct HeldReceipts {
    saves: BTreeMap<PostId, Save>,
    /// The receipts that name a save that is not released, by their session, their signer and their first post.
    receipts: BTreeMap<(ConnectionId, RelayId, PostId), Receipt>,
    /// The sessions that have got a receipt or a probe's answer since the last flush.
    pub changed_sessions: BTreeSet<ConnectionId>,
}

impl Gateway {
    /// `tangles` are those of the receipt's posts.
    pub(super) fn hold_receipt(
        &mut self,
        context: &mut Context,
        (relay, connection): (RelayId, ConnectionId),
        (receipt, tangles, mut stamp): (Receipt, Vec<TangleId>, Stamp),
    ) {
        let (mesh, held, now) = (&*context.mesh, &mut self.held_receipts, context.now.monotonic);
        if !mesh.fleet.is_log_known() {
            return self.handle_response(context, relay, connection, SessionResponse::Receipt(receipt));
        }
        if held.saves.len() >= MAX_TRACKED_SAVES {
            held.saves.retain(|_, save| !save.is_released);
        }
        // The device asks again for a dropped receipt.
        let has_room = held.saves.len() < MAX_TRACKED_SAVES && held.receipts.len() < MAX_TRACKED_SAVES;
        let Some(&first_post) = receipt.post_ids.first().filter(|_| has_room) else { return };
        stamp.is_acting &= mesh.fleet.find_position(&mesh.get_key(relay)).is_some();
        for (post, tangle) in receipt.post_ids.iter().zip(tangles).take(MAX_RECEIPT_REQUEST_IDS) {
            let create_save = || Save {
                tangle,
                stamps: SmallVec::new(),
                start_time: now,
                incomplete_time: None,
                is_counted: false,
                is_released: false,
                repeat_time: now,
                repeat_view: 0,
            };
            let save = held.saves.entry(*post).or_insert_with(create_save);
            if !save.stamps.contains(&(relay, stamp)) {
                save.repeat_time = now;
            }
            save.stamps.retain(|(signer, _)| *signer != relay);
            save.stamps.push((relay, stamp));
        }
        held.receipts.insert((connection, relay, first_post), receipt);
        held.changed_sessions.insert(connection);
    }

    /// Passes on the receipts of the changed sessions whose saves are all released.
    pub(super) fn release_receipts(&mut self, context: &mut Context) {
        for connection in std::mem::take(&mut self.held_receipts.changed_sessions) {
            let HeldReceipts { saves, receipts, .. } = &mut self.held_receipts;
            let Some(probes) = self.sessions.get_mut(&connection).map(|session| &mut session.relay_probes) else {
                continue;
            };
            let now = context.now.monotonic;
            let mut is_released = |post: &PostId| {
                let Some(save) = saves.get_mut(post) else { return false };
                save.is_released = match save.evaluate_stamps(context.mesh, now) {
                    Verdict::Counted => true,
                    Verdict::Pending => false,
                    Verdict::Uncountable(relays) => probes.as_mut().is_none_or(|probes| {
                        relays.iter().filter(|&&relay| probes.check_unreachable(now, relay)).count() == relays.len()
                    }),
                };
                save.is_released
            };
            let range =
                (connection, RelayId::LOCAL, PostId([0; 32]))..=(connection, RelayId(u16::MAX), PostId([255; 32]));
            let released = receipts.extract_if(range, |_, receipt| receipt.post_ids.iter().all(&mut is_released));
            let released = Vec::from_iter(released);
            probes.iter_mut().for_each(|probes| probes.send_due_request(context, connection));
            for ((_, relay, _), receipt) in released {
                self.handle_response(context, relay, connection, SessionResponse::Receipt(receipt));
            }
        }
    }

    /// Runs once a tick. Asks the acting stores again for the saves that do not count yet.
    pub(super) fn repeat_receipt_requests(&mut self, context: &mut Context) {
        let (HeldReceipts { saves, receipts, changed_sessions }, now) =
            (&mut self.held_receipts, context.now.monotonic);
        saves.retain(|_, save| now < save.start_time + RECEIPT_REQUEST_TIMEOUT);
        receipts.retain(|(connection, ..), receipt| {
            self.sessions.contains_key(connection) && receipt.post_ids.iter().all(|post| saves.contains_key(post))
        });
        let view = context.mesh.fleet.get_history().get_view();
        let is_due = |save: &Save| !save.is_released && (now >= save.repeat_time || save.repeat_view != view);
        let mut requests = BTreeMap::<_, BTreeSet<_>>::new();
        for (&(connection, ..), receipt) in &*receipts {
            changed_sessions.insert(connection);
            for (post, save) in
                receipt.post_ids.iter().map(|post| (post, &saves[post])).filter(|(_, save)| is_due(save))
            {
                // A first receipt in the present view awaits a request that its partner has already.
                let is_usable = |stamp: &Stamp| stamp.view >= view && stamp.is_acting && stamp.is_complete;
                if save.stamps.len() > 1
                    || !save.stamps.iter().all(|(_, stamp)| is_usable(stamp))
                    || now >= save.start_time + INCOMPLETE_SAVE_DELAY
                {
                    let has_signed =
                        |relay| save.stamps.iter().any(|(signer, stamp)| *signer == relay && is_usable(stamp));
                    for relay in
                        save.list_reachable_acting(context.mesh).into_iter().filter(|&relay| !has_signed(relay))
                    {
                        requests.entry((connection, relay)).or_default().insert((save.tangle, *post));
                    }
                }
            }
        }
        // After the loss of a zone, thousands of saves wait for copies, which their repeated requests would slow down.
        for save in saves.values_mut().filter(|save| is_due(save)) {
            let delay = (now - save.start_time).saturating_sub(2 * INCOMPLETE_SAVE_DELAY);
            (save.repeat_time, save.repeat_view) = (now + delay, view);
        }
        for ((connection, relay), posts) in requests {
            for posts in Vec::from_iter(posts).chunks(MAX_RECEIPT_REQUEST_IDS) {
                send_request(context, relay, connection, SessionRequest::Receipts(posts.to_vec()));
            }
        }
    }

    /// Follows a change of the log, whose views the stamps name.
    pub fn discard_stamps(&mut self) {
        self.held_receipts.saves.values_mut().for_each(|save| save.stamps.clear());
    }
}
