//! Checks that the homes still have the saved posts of tangles that the device no longer syncs.
//!
//! An open channel uploads whatever a home lacks, but also downloads the feed. So the device asks for new receipts for
//! its latest posts instead, on each connection and whenever the homes change, and opens a channel only without them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{PostId, PublicKey, Receipt, TangleId};
use tangle_sync::{ConnectionId, Io, Time};

use super::outbox::send_receipt_requests;
use super::{Context, take_due_timer};
use crate::Result;

/// A tangle is uploaded if two receipts for one of its posts take longer than this.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(3);
/// The tangles that are audited at a time. Each reads a little of its graph, on the device and on its homes.
const BATCH_SIZE: usize = 64;

#[derive(Default)]
pub(super) struct Audit {
    tangles: BTreeSet<TangleId>,
    due: BTreeSet<TangleId>,
    /// The posts of the present batch that lack receipts, each with the relay of its first one.
    requested: BTreeMap<PostId, (TangleId, Option<PublicKey>)>,
    deadline: Option<Duration>,
    uploading: BTreeSet<TangleId>,
}

impl Audit {
    pub fn set_audited(&mut self, tangle: TangleId, is_audited: bool) {
        if is_audited {
            if self.tangles.insert(tangle) {
                self.due.insert(tangle);
            }
        } else if self.tangles.remove(&tangle) {
            self.due.remove(&tangle);
            self.uploading.remove(&tangle);
            self.requested.retain(|_, request| request.0 != tangle);
        }
    }

    /// Audits every tangle again.
    pub fn restart(&mut self) {
        self.due = self.tangles.difference(&self.uploading).copied().collect();
    }

    /// Gives up the requests of a connection that has ended.
    pub fn handle_disconnect(&mut self) {
        self.requested.clear();
    }

    /// Tells whether `tangle` needs a channel, until [`finish_upload`](Self::finish_upload).
    pub fn is_uploading(&self, tangle: &TangleId) -> bool {
        self.uploading.contains(tangle)
    }

    /// Takes the news that a home has committed all that it lacked. Returns whether the tangle was uploading.
    pub fn finish_upload(&mut self, tangle: TangleId) -> bool {
        let was_uploading = self.uploading.remove(&tangle);
        if was_uploading {
            self.due.insert(tangle);
        }
        was_uploading
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.deadline
    }

    pub fn is_awaited(&self, receipt: &Receipt) -> bool {
        !self.requested.is_empty() && receipt.post_ids.iter().any(|id| self.requested.contains_key(id))
    }

    /// Takes a verified receipt of a relay of the roster.
    pub fn handle_receipt(&mut self, receipt: &Receipt) {
        for id in &receipt.post_ids {
            if let Some((_, relay)) = self.requested.get_mut(id)
                && *relay.get_or_insert(receipt.relay_key) != receipt.relay_key
            {
                self.requested.remove(id);
            }
        }
    }

    /// Starts the next batch if there is a `gateway`. Returns the tangles that have begun to need a channel.
    pub fn flush(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        gateway: Option<ConnectionId>,
    ) -> Vec<TangleId> {
        let mut failed = Vec::new();
        if take_due_timer(&mut self.deadline, now) {
            failed.extend(std::mem::take(&mut self.requested).into_values().map(|(tangle, _)| tangle));
        }
        while self.requested.is_empty() {
            self.deadline = None;
            let Some(gateway) = gateway.filter(|_| !self.due.is_empty()) else { break };
            for tangle in std::iter::from_fn(|| self.due.pop_first()).take(BATCH_SIZE) {
                match list_latest_posts(context, &tangle) {
                    Ok(posts) => self.requested.extend(posts.into_iter().map(|id| (id, (tangle, None)))),
                    Err(_) => failed.push(tangle),
                }
            }
            let requests: Vec<_> = self.requested.iter().map(|(id, (tangle, _))| (*tangle, *id)).collect();
            send_receipt_requests(io, gateway, &requests);
            self.deadline = Some(now.monotonic + RECEIPT_TIMEOUT);
        }
        self.uploading.extend(&failed);
        failed
    }
}

/// Lists the latest post in `tangle` of each key that signs on this device.
fn list_latest_posts(context: &mut Context, tangle: &TangleId) -> Result<Vec<PostId>> {
    let keys = context.other_local_keys.iter().chain([&context.key]);
    Ok(context.engine.get_store_mut().read_graph(tangle, |graph| {
        keys.filter_map(|key| graph.get_latest_post(&context.identity.id, key))
            .map(|index| graph.get_id(index))
            .collect()
    })?)
}
