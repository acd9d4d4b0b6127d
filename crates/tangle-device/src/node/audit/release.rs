//! The part of the audit that lets the device give up its copy: of some entries in an eviction, or of a left feed.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::TangleId;
use tangle_sync::{ConnectionId, Io};

use super::query::{Outcome, Query};
use super::{Audit, BATCH_SIZE, Finding, SAVED_RECEIPT_COUNT};
use crate::Result;
use crate::node::Context;
use crate::node::outbox::send_receipt_requests;

/// A third relay takes the place of the device's copy.
const DELETION_RECEIPT_COUNT: usize = 3;
/// The entries that one query names for a deletion.
const DELETION_STEP_ENTRY_COUNT: u32 = 1024;
/// An eviction asks again after this long if too few relays have answered.
const EVICTION_RETRY_DELAY: Duration = Duration::from_secs(10);

pub(super) enum Purpose {
    Eviction { indexes: Vec<u32> },
    Deletion { end_index: u32 },
}

/// What the last query for an eviction has found.
pub(super) enum Confirmation {
    Log { entry_count: u32 },
    Entries { indexes: Vec<u32>, unconfirmed_indexes: Vec<u32> },
    Unanswered { retry_time: Duration },
}

impl Audit {
    /// Returns those of the ascending `indexes` that two of the `relay_count` relays have with all of their bytes, or
    /// that the only relay has. Returns `None` until they have answered, which [`Finding::Answered`] reports.
    pub fn select_confirmed_entries(
        &mut self,
        context: &mut Context,
        tangle: TangleId,
        indexes: &[u32],
        relay_count: usize,
    ) -> Result<Option<Vec<u32>>> {
        let restore_indexes = context.get_store_mut().list_restored_entries(&tangle, indexes)?;
        let last_index = indexes.last().into_iter().chain(restore_indexes.values()).max();
        match self.confirmations.get(&tangle) {
            Some(Confirmation::Log { entry_count }) if last_index.is_none_or(|index| index < entry_count) => {
                return Ok(Some(indexes.to_vec()));
            }
            Some(Confirmation::Entries { indexes: queried, unconfirmed_indexes }) if queried == indexes => {
                // A restore may have arrived after the query.
                let is_confirmed = |index: &u32| {
                    unconfirmed_indexes.binary_search(index).is_err() && !restore_indexes.contains_key(index)
                };
                return Ok(Some(indexes.iter().copied().filter(is_confirmed).collect()));
            }
            Some(Confirmation::Unanswered { .. }) => return Ok(None),
            _ => {}
        }
        if self.is_connected
            && self.queries.len() < BATCH_SIZE
            && !self.queries.contains_key(&tangle)
            && !self.uploading.contains(&tangle)
        {
            let required_count = relay_count.clamp(1, SAVED_RECEIPT_COUNT);
            let mut query = context
                .get_store_mut()
                .read_graph(&tangle, |graph| Query::new(graph, tangle, indexes, required_count))?;
            query.mark_restored_entries(|index| restore_indexes.contains_key(index));
            self.queries.insert(tangle, (Purpose::Eviction { indexes: indexes.to_vec() }, query));
        }
        Ok(None)
    }

    /// Tells whether too few homes of `tangle` have answered an eviction's last query.
    pub fn is_unanswered(&self, tangle: &TangleId) -> bool {
        matches!(self.confirmations.get(tangle), Some(Confirmation::Unanswered { .. }))
    }

    pub fn has_queries(&self) -> bool {
        !self.queries.is_empty()
    }

    /// Queries the heads of a left feed, or its next entries if their receipts have not covered the log.
    pub(super) fn add_deletion_query(&mut self, context: &mut Context, tangle: TangleId) -> Result<()> {
        let store = context.get_store_mut();
        let entry_count = store.get_committed_log(&tangle).len();
        let range = (self.deletion_indexes.get(&tangle))
            .map_or(0..0, |&index| index..entry_count.min(index + DELETION_STEP_ENTRY_COUNT));
        let mut indexes = Vec::from_iter(range.clone());
        if self.uploaded.contains(&tangle) && !indexes.is_empty() {
            // A home has all that this device has of an incomplete entry, and a descendant's receipts cover its header.
            let absent = store.list_absent_content(&tangle, &indexes)?;
            let mut incomplete =
                BTreeSet::from_iter([absent.evicted_texts, absent.missing_texts, absent.files].concat());
            store.read_graph(&tangle, |graph| graph.list_heads())?.iter().for_each(|head| _ = incomplete.remove(head));
            indexes.retain(|index| !incomplete.contains(index));
        }
        let mut query =
            store.read_graph(&tangle, |graph| Query::new(graph, tangle, &indexes, DELETION_RECEIPT_COUNT))?;
        query.counts_headers = self.uploaded.contains(&tangle);
        if query.entry_count > 0 {
            self.queries.insert(tangle, (Purpose::Deletion { end_index: range.end }, query));
        }
        Ok(())
    }

    pub(super) fn get_next_query_timeout(&self) -> Option<Duration> {
        let retry_times = self.confirmations.values().filter_map(|confirmation| match confirmation {
            Confirmation::Unanswered { retry_time } => Some(*retry_time),
            _ => None,
        });
        self.queries.values().map(|(_, query)| query.deadline.unwrap_or_default()).chain(retry_times).min()
    }

    pub(super) fn send_queries(&mut self, now: Duration, io: &mut dyn Io, gateway: ConnectionId) {
        let mut requests = Vec::new();
        for (tangle, (_, query)) in self.queries.iter_mut().filter(|(_, (_, query))| query.deadline.is_none()) {
            requests.extend(query.start_requests(now).map(|id| (*tangle, id)));
        }
        send_receipt_requests(io, gateway, &requests);
    }

    /// Ends the queries that are complete or overdue.
    pub(super) fn end_queries(&mut self, context: &mut Context, now: Duration, findings: &mut Vec<Finding>) {
        let is_expired = |_: &TangleId, confirmation: &mut Confirmation| matches!(confirmation, Confirmation::Unanswered { retry_time } if *retry_time <= now);
        findings.extend(self.confirmations.extract_if(.., is_expired).map(|_| Finding::Answered));
        let outcomes =
            self.queries.iter_mut().filter_map(|(tangle, (_, query))| Some((*tangle, query.poll_outcome(now)?)));
        for (tangle, outcome) in Vec::from_iter(outcomes) {
            let Some((purpose, Query { entry_count, .. })) = self.queries.remove(&tangle) else { continue };
            context.record_change();
            findings.push(Finding::Answered);
            let lacks_entries = match &outcome {
                Outcome::LogConfirmed => false,
                Outcome::EntriesConfirmed { unconfirmed_indexes } => !unconfirmed_indexes.is_empty(),
                Outcome::Unanswered { relay_count } => *relay_count < SAVED_RECEIPT_COUNT,
            };
            if lacks_entries && !self.uploaded.contains(&tangle) {
                findings.extend(self.uploading.insert(tangle).then_some(Finding::LacksPosts(tangle)));
                continue;
            }
            match (purpose, outcome) {
                (Purpose::Eviction { indexes }, outcome) => {
                    let confirmation = match outcome {
                        Outcome::LogConfirmed => Confirmation::Log { entry_count },
                        Outcome::EntriesConfirmed { unconfirmed_indexes } => {
                            Confirmation::Entries { indexes, unconfirmed_indexes }
                        }
                        Outcome::Unanswered { .. } => {
                            Confirmation::Unanswered { retry_time: now + EVICTION_RETRY_DELAY }
                        }
                    };
                    self.confirmations.insert(tangle, confirmation);
                }
                // The feed stays until the next audit.
                (Purpose::Deletion { .. }, Outcome::Unanswered { .. }) => {}
                (Purpose::Deletion { .. }, _) if lacks_entries => {}
                (Purpose::Deletion { end_index }, Outcome::EntriesConfirmed { .. }) if end_index < entry_count => {
                    self.deletion_indexes.insert(tangle, end_index);
                    self.due.insert(tangle);
                }
                // No receipt covers the posts that have arrived meanwhile.
                _ if context.get_store().count_accepted_entries(&tangle) != entry_count => _ = self.due.insert(tangle),
                _ => findings.push(Finding::Deletable(tangle)),
            }
        }
    }
}
