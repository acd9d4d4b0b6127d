//! Checks what the homes have of the tangles that the device no longer syncs, and of the bytes that it gives up.
//!
//! An open channel uploads whatever a home lacks, but also downloads the feed. So the device asks for new receipts for
//! its latest posts instead, on each connection and whenever the homes change, and opens a channel only without them.

mod query;
mod release;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{Coverage, PostId, PublicKey, Receipt, TangleId};
use tangle_sync::{ConnectionId, Io, Time};

use self::query::Query;
use self::release::{Confirmation, Purpose};
use super::outbox::send_receipt_requests;
use super::{Context, take_due_timer};
use crate::Result;
use crate::limits::READ_RETRY_INTERVAL;

/// A tangle is uploaded if two receipts for one of its own posts take longer than this.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(3);
/// The tangles that are audited at a time. Each reads a little of its graph, on the device and on its homes.
const BATCH_SIZE: usize = 64;
const SAVED_RECEIPT_COUNT: usize = 2;

/// Why a tangle is audited.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    KeepOwnPostsSaved,
    /// The person has left the feed, or it is unfollowed and fills the disk. Own posts are kept saved until it can be deleted.
    Delete,
}

pub(super) enum Finding {
    /// The tangle needs a channel, until [`Audit::finish_upload`].
    LacksPosts(TangleId),
    /// A query has ended, or may be repeated.
    Answered,
    /// Three relays have every post of the tangle.
    Deletable(TangleId),
}

/// For an own post.
struct Request {
    tangle: TangleId,
    relays: BTreeSet<PublicKey>,
}

#[derive(Default)]
pub(super) struct Audit {
    goals: BTreeMap<TangleId, Goal>,
    due: BTreeSet<TangleId>,
    /// They become due when their loads end, or after a read error at `retry_time`.
    parked: BTreeSet<TangleId>,
    retry_time: Option<Duration>,
    /// The posts of the present batch that lack receipts.
    requests: BTreeMap<PostId, Request>,
    deadline: Option<Duration>,
    uploading: BTreeSet<TangleId>,
    /// The tangles of which a home has fetched all that it lacked, since the audit last started again.
    uploaded: BTreeSet<TangleId>,
    queries: BTreeMap<TangleId, (Purpose, Query)>,
    confirmations: BTreeMap<TangleId, Confirmation>,
    /// For a left feed whose heads' receipts do not cover its log, the first entry that has no receipts yet.
    deletion_indexes: BTreeMap<TangleId, u32>,
    /// Whether the last flush had a gateway.
    is_connected: bool,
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
        self.queries.remove(&tangle);
        self.confirmations.remove(&tangle);
        self.deletion_indexes.remove(&tangle);
        if let Some(goal) = goal {
            self.goals.insert(tangle, goal);
            self.due.insert(tangle);
        }
    }

    /// Audits every tangle again.
    pub fn restart(&mut self) {
        self.uploaded.clear();
        self.queries.clear();
        self.confirmations.clear();
        self.deletion_indexes.clear();
        self.due = self.goals.keys().filter(|tangle| !self.uploading.contains(tangle)).copied().collect();
    }

    /// Gives up the requests of a connection that has ended.
    pub fn handle_disconnect(&mut self) {
        self.requests.clear();
    }

    pub fn is_in_progress(&self, is_refused: impl Fn(&TangleId) -> bool) -> bool {
        !self.due.is_empty()
            || !self.parked.is_empty()
            || self.deadline.is_some()
            || self.has_queries()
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
            self.due.extend(self.goals.contains_key(&tangle).then_some(tangle));
        }
        was_uploading
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        [self.deadline, self.retry_time, self.get_next_query_timeout()].into_iter().flatten().min()
    }

    pub fn is_awaited(&self, receipt: &Receipt) -> bool {
        (!self.requests.is_empty() && receipt.post_ids.iter().any(|id| self.requests.contains_key(id)))
            || self.queries.values().any(|(_, query)| query.is_awaited(receipt))
    }

    /// Takes a verified receipt of a relay of the roster.
    pub fn handle_receipt(&mut self, receipt: &Receipt, coverage: Coverage) {
        self.queries.values_mut().for_each(|(_, query)| query.add_receipt(receipt, coverage));
        for id in &receipt.post_ids {
            let Some(request) = self.requests.get_mut(id) else { continue };
            // The bodies that such a receipt leaves out may be those of earlier own posts.
            if coverage == Coverage::CausalPast || self.uploaded.contains(&request.tangle) {
                request.relays.insert(receipt.relay_key);
            }
            if request.relays.len() >= SAVED_RECEIPT_COUNT {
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
            self.end_batch(&mut findings);
            context.record_change();
        }
        if std::mem::replace(&mut self.is_connected, gateway.is_some()) != gateway.is_some() {
            let aborted = std::mem::take(&mut self.queries).into_keys();
            self.due.extend(aborted.filter(|tangle| self.goals.contains_key(tangle)));
            findings.push(Finding::Answered);
        }
        self.end_queries(context, now.monotonic, &mut findings);
        if take_due_timer(&mut self.retry_time, now) {
            self.due.append(&mut self.parked);
        }
        let has_room = self.deadline.is_none() && self.queries.len() < BATCH_SIZE;
        if let Some(gateway) = gateway.filter(|_| has_room && !self.due.is_empty()) {
            for tangle in Vec::from_iter(std::iter::from_fn(|| self.due.pop_first()).take(BATCH_SIZE)) {
                match self.add_requests(context, tangle) {
                    Err(error) if error.is_loading() => _ = self.parked.insert(tangle),
                    // An upload needs no read if the homes lack nothing, so another would not help.
                    Err(_) if self.uploaded.contains(&tangle) => {
                        self.parked.insert(tangle);
                        self.retry_time.get_or_insert(now.monotonic + READ_RETRY_INTERVAL);
                    }
                    Err(_) if self.uploading.insert(tangle) => findings.push(Finding::LacksPosts(tangle)),
                    _ => {}
                }
            }
            let requests = Vec::from_iter(self.requests.iter().map(|(id, request)| (request.tangle, *id)));
            send_receipt_requests(io, gateway, &requests);
            self.deadline = Some(now.monotonic + if requests.is_empty() { Duration::ZERO } else { RECEIPT_TIMEOUT });
        }
        gateway.into_iter().for_each(|gateway| self.send_queries(now.monotonic, io, gateway));
        findings
    }

    fn end_batch(&mut self, findings: &mut Vec<Finding>) {
        self.deadline = None;
        for request in std::mem::take(&mut self.requests).into_values() {
            findings.extend(self.uploading.insert(request.tangle).then_some(Finding::LacksPosts(request.tangle)));
        }
    }

    /// Adds the latest post of each key that signs on this device, and for a deletion a query.
    fn add_requests(&mut self, context: &mut Context, tangle: TangleId) -> Result<()> {
        if self.goals.get(&tangle) == Some(&Goal::Delete) {
            self.add_deletion_query(context, tangle)?;
        }
        let keys = context.other_local_keys.iter().chain([&context.key]);
        let ids = context.engine.get_store_mut().read_graph(&tangle, |graph| {
            let own_posts = keys.filter_map(|key| graph.get_latest_post(&context.identity.id, key));
            Vec::from_iter(own_posts.map(|index| graph.get_id(index)))
        })?;
        self.requests.extend(ids.into_iter().map(|id| (id, Request { tangle, relays: BTreeSet::new() })));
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
                audit.handle_receipt(
                    &Receipt::sign_with_coverage(ids.clone(), Coverage::NamedPosts, &relay_key),
                    Coverage::NamedPosts,
                );
            }
            audit.end_batch(&mut findings);
            assert_eq!(matches!(findings[..], [Finding::LacksPosts(_)]), !is_uploaded);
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
            let ids = Vec::from_iter(audit.queries.get_mut(&feed).unwrap().1.start_requests(Duration::ZERO));
            (1..=3).for_each(|relay| {
                audit.handle_receipt(
                    &Receipt::sign(ids.clone(), &SecretKey::from_bytes([relay; 32])),
                    Coverage::CausalPast,
                )
            });
            if has_new_post {
                context
                    .sign_posts(Time::default(), feed, None, |composer, graph| {
                        composer.compose_content(graph, vec![Bytes::new()])
                    })
                    .unwrap();
            }
            audit.end_queries(&mut context, Duration::ZERO, &mut findings);
            assert_eq!(matches!(findings[..], [Finding::Answered, Finding::Deletable(_)]), !has_new_post);
        }
    }
}
