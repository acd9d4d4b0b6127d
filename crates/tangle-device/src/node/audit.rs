//! Checks what the homes have of the tangles that the device no longer syncs.
//!
//! An open channel uploads whatever a home lacks, but also downloads the feed. So the device asks for new receipts for
//! its latest posts instead, on each connection and whenever the homes change, and opens a channel only without them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{Coverage, PostId, PublicKey, Receipt, TangleId};
use tangle_sync::{ConnectionId, Io, Time};

use super::outbox::send_receipt_requests;
use super::{Context, take_due_timer};
use crate::Result;

/// A tangle is uploaded if two receipts for one of its own posts take longer than this.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the receipts that only allow a deletion are awaited after the others.
const DELETION_RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);
/// The tangles that are audited at a time. Each reads a little of its graph, on the device and on its homes.
const BATCH_SIZE: usize = 64;
const SAVED_RECEIPT_COUNT: usize = 2;
/// A third relay takes the place of the device's copy.
const DELETION_RECEIPT_COUNT: usize = 3;

/// Why a tangle is audited.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    KeepOwnPostsSaved,
    /// The person has left the feed. Own posts are kept saved until it can be deleted.
    Delete,
}

pub(super) enum Finding {
    /// The tangle needs a channel, until [`Audit::finish_upload`].
    LacksOwnPosts(TangleId),
    /// Three relays have every post of the tangle.
    Deletable(TangleId),
}

struct Request {
    tangle: TangleId,
    is_own: bool,
    relays: BTreeSet<PublicKey>,
}

impl Request {
    fn is_unsaved(&self) -> bool {
        self.is_own && self.relays.len() < SAVED_RECEIPT_COUNT
    }
}

#[derive(Default)]
pub(super) struct Audit {
    goals: BTreeMap<TangleId, Goal>,
    due: BTreeSet<TangleId>,
    /// They become due when their loads end.
    parked: BTreeSet<TangleId>,
    /// The posts of the present batch that lack receipts.
    requests: BTreeMap<PostId, Request>,
    /// The tangles of the present batch with [`Goal::Delete`], each with the length of the log that is audited.
    deletion_candidates: BTreeMap<TangleId, u32>,
    deadline: Option<Duration>,
    uploading: BTreeSet<TangleId>,
    /// The tangles of which a home has fetched all that it lacked, since the audit last started again.
    uploaded: BTreeSet<TangleId>,
}

impl Audit {
    pub fn set_goal(&mut self, tangle: TangleId, goal: Option<Goal>) {
        if self.goals.get(&tangle) == goal.as_ref() {
            return;
        }
        self.goals.remove(&tangle);
        self.requests.retain(|_, request| request.tangle != tangle);
        self.due.remove(&tangle);
        self.parked.remove(&tangle);
        self.uploading.remove(&tangle);
        self.uploaded.remove(&tangle);
        self.deletion_candidates.remove(&tangle);
        if let Some(goal) = goal {
            self.goals.insert(tangle, goal);
            self.due.insert(tangle);
        }
    }

    /// Audits every tangle again.
    pub fn restart(&mut self) {
        self.uploaded.clear();
        self.due = self.goals.keys().filter(|tangle| !self.uploading.contains(tangle)).copied().collect();
    }

    /// Gives up the requests of a connection that has ended.
    pub fn handle_disconnect(&mut self) {
        self.requests.clear();
        self.deletion_candidates.clear();
    }

    pub fn is_in_progress(&self, is_refused: impl Fn(&TangleId) -> bool) -> bool {
        !self.due.is_empty()
            || !self.parked.is_empty()
            || self.deadline.is_some()
            || !self.uploading.iter().all(is_refused)
    }

    pub fn handle_load(&mut self, tangle: &TangleId) {
        self.due.extend(self.parked.take(tangle));
    }

    pub fn is_uploading(&self, tangle: &TangleId) -> bool {
        self.uploading.contains(tangle)
    }

    /// Takes the news that a home has committed all that it lacked. Returns whether the tangle was uploading.
    pub fn finish_upload(&mut self, tangle: TangleId) -> bool {
        let was_uploading = self.uploading.remove(&tangle);
        if was_uploading {
            self.uploaded.insert(tangle);
            self.due.insert(tangle);
        }
        was_uploading
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.deadline
    }

    pub fn is_awaited(&self, receipt: &Receipt) -> bool {
        !self.requests.is_empty() && receipt.post_ids.iter().any(|id| self.requests.contains_key(id))
    }

    /// Takes a verified receipt of a relay of the roster.
    pub fn handle_receipt(&mut self, receipt: &Receipt) {
        let lacks_bodies = receipt.verify_coverage() != Some(Coverage::CausalPast);
        for id in &receipt.post_ids {
            let Some(request) = self.requests.get_mut(id) else { continue };
            // The bodies that such a receipt leaves out may be those of earlier own posts.
            if !lacks_bodies || self.uploaded.contains(&request.tangle) {
                request.relays.insert(receipt.relay_key);
            }
            if lacks_bodies {
                self.deletion_candidates.remove(&request.tangle);
            }
            let is_candidate = self.deletion_candidates.contains_key(&request.tangle);
            if request.relays.len() >= if is_candidate { DELETION_RECEIPT_COUNT } else { SAVED_RECEIPT_COUNT } {
                self.requests.remove(id);
            }
        }
    }

    /// Ends the present batch if it is complete or overdue, and starts the next one if there is a `gateway`.
    pub fn flush(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        gateway: Option<ConnectionId>,
    ) -> Vec<Finding> {
        let mut findings = Vec::new();
        if self.deadline.is_some() && (self.requests.is_empty() || take_due_timer(&mut self.deadline, now)) {
            self.end_batch(context, &mut findings);
            context.record_change();
        }
        if let Some(gateway) = gateway.filter(|_| self.deadline.is_none() && !self.due.is_empty()) {
            for tangle in Vec::from_iter(std::iter::from_fn(|| self.due.pop_first()).take(BATCH_SIZE)) {
                match self.add_requests(context, tangle) {
                    Err(error) if error.is_loading() => _ = self.parked.insert(tangle),
                    Err(_) if self.uploading.insert(tangle) => findings.push(Finding::LacksOwnPosts(tangle)),
                    _ => {}
                }
            }
            let requests = Vec::from_iter(self.requests.iter().map(|(id, request)| (request.tangle, *id)));
            send_receipt_requests(io, gateway, &requests);
            self.deadline = Some(now.monotonic + if requests.is_empty() { Duration::ZERO } else { RECEIPT_TIMEOUT });
        }
        if !self.requests.values().any(Request::is_unsaved) {
            self.deadline = self.deadline.min(Some(now.monotonic + DELETION_RECEIPT_TIMEOUT));
        }
        findings
    }

    fn end_batch(&mut self, context: &mut Context, findings: &mut Vec<Finding>) {
        self.deadline = None;
        for request in std::mem::take(&mut self.requests).into_values() {
            self.deletion_candidates.remove(&request.tangle);
            if request.is_unsaved() && self.uploading.insert(request.tangle) {
                findings.push(Finding::LacksOwnPosts(request.tangle));
            }
        }
        for (tangle, audited_count) in std::mem::take(&mut self.deletion_candidates) {
            match context.get_store().get_uncommitted_count(&tangle) {
                entry_count if entry_count == audited_count => findings.push(Finding::Deletable(tangle)),
                // No receipt covers the posts that have arrived meanwhile.
                _ => drop(self.due.insert(tangle)),
            }
        }
    }

    /// Adds the latest post of each key that signs on this device, and for a deletion the heads.
    fn add_requests(&mut self, context: &mut Context, tangle: TangleId) -> Result<()> {
        let is_candidate = self.goals.get(&tangle) == Some(&Goal::Delete);
        let keys = context.other_local_keys.iter().chain([&context.key]);
        let (posts, entry_count) = context.engine.get_store_mut().read_graph(&tangle, |graph| {
            let own_posts = keys.filter_map(|key| graph.get_latest_post(&context.identity.id, key));
            let heads = is_candidate.then(|| graph.list_heads()).into_iter().flatten();
            let posts = heads.map(|index| (index, false)).chain(own_posts.map(|index| (index, true)));
            (Vec::from_iter(posts.map(|(index, is_own)| (graph.get_id(index), is_own))), graph.len())
        })?;
        self.requests
            .extend(posts.into_iter().map(|(id, is_own)| (id, Request { tangle, is_own, relays: BTreeSet::new() })));
        self.deletion_candidates.extend((is_candidate && entry_count > 0).then_some((tangle, entry_count)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tangle_core::SecretKey;

    use super::*;

    #[test]
    fn receipts_that_omit_earlier_bodies_count_only_after_an_upload() {
        let (mut context, mut audit) = (Context::create_for_test(1), Audit::default());
        let feed = context.identity.personal_feed.unwrap();
        audit.set_goal(feed, Some(Goal::KeepOwnPostsSaved));
        for is_uploaded in [false, true] {
            audit.add_requests(&mut context, feed).unwrap();
            let (ids, mut findings) = (Vec::from_iter(audit.requests.keys().copied()), Vec::new());
            for relay_key in [1, 2, 3].map(|seed| SecretKey::from_bytes([seed; 32])) {
                audit.handle_receipt(&Receipt::sign_with_coverage(ids.clone(), Coverage::NamedPosts, &relay_key));
            }
            audit.end_batch(&mut context, &mut findings);
            assert_eq!(matches!(findings[..], [Finding::LacksOwnPosts(_)]), !is_uploaded);
            audit.finish_upload(feed);
        }
    }

    #[test]
    fn a_post_that_arrives_during_the_audit_prevents_the_deletion() {
        for has_new_post in [false, true] {
            let (mut context, mut audit, mut findings) = (Context::create_for_test(1), Audit::default(), Vec::new());
            let feed = context.identity.personal_feed.unwrap();
            audit.set_goal(feed, Some(Goal::Delete));
            audit.add_requests(&mut context, feed).unwrap();
            let ids = Vec::from_iter(audit.requests.keys().copied());
            (1..=3).for_each(|relay| {
                audit.handle_receipt(&Receipt::sign(ids.clone(), &SecretKey::from_bytes([relay; 32])))
            });
            if has_new_post {
                context
                    .sign_posts(Time::default(), feed, None, |composer, graph| {
                        composer.compose_content(graph, vec![Bytes::new()])
                    })
                    .unwrap();
            }
            audit.end_batch(&mut context, &mut findings);
            assert_eq!(matches!(findings[..], [Finding::Deletable(_)]), !has_new_post);
        }
    }
}
