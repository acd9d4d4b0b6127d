//! What the IDs of a `block` or a `vouch` name, by the relays that store them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tangle_core::TangleId;

use super::client::QUERY_TIMEOUT;
use super::{NetworkDirectory, OperatorError};
use crate::limits::MAX_COMMAND_DECISIONS;
use crate::policy::{OperatorAnswer, OperatorRequest, PolicyList, TangleDescription};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl NetworkDirectory {
    /// Returns the entries of `list` for `ids`. A converted feed has one for each of its tangles. With `is_listed`, an ID
    /// of the wrong kind is refused.
    pub fn resolve_entries(
        &self,
        list: PolicyList,
        ids: &[TangleId],
        is_listed: bool,
    ) -> Result<Vec<TangleId>, OperatorError> {
        let (expects_feeds, mut entries) = (list == PolicyList::BlockedFeeds, ids.to_vec());
        let mut descriptions = if is_listed || expects_feeds { self.describe_tangles(ids)? } else { BTreeMap::new() };
        match descriptions.values().find(|found| is_listed && found.is_feed != expects_feeds) {
            Some(found) if found.is_feed => return Err(OperatorError::NotAnIdentity(found.id)),
            Some(found) => return Err(OperatorError::NotAFeed(found.id)),
            None => {}
        }
        let mut seen_ids = BTreeSet::from_iter(ids.iter().copied());
        // The second round goes from a predecessor to the other successors of concurrent conversions.
        for _ in 0..2 {
            let linked_ids = descriptions.values().flat_map(|found| &found.linked_ids).copied();
            let new_ids = Vec::from_iter(BTreeSet::from_iter(linked_ids.filter(|id| !seen_ids.contains(id))));
            let mut linked = self.describe_tangles(&new_ids)?;
            // Anybody can name another's feed in their own, so a link counts only if both ends have it.
            linked.retain(|id, found| {
                found
                    .linked_ids
                    .iter()
                    .any(|other| descriptions.get(other).is_some_and(|end| end.linked_ids.contains(id)))
            });
            entries.extend(linked.keys());
            seen_ids.extend(linked.keys());
            descriptions = linked;
        }
        Ok(entries)
    }

    /// Omits the tangles that no answering relay stores. A relay of 5e1c89f8 does not answer.
    fn describe_tangles(&self, ids: &[TangleId]) -> Result<BTreeMap<TangleId, TangleDescription>, OperatorError> {
        let mut descriptions = BTreeMap::<TangleId, TangleDescription>::new();
        for chunk in ids.chunks(MAX_COMMAND_DECISIONS) {
            let (mut pending_ids, mut deadline) = (chunk.to_vec(), Instant::now() + QUERY_TIMEOUT);
            while !pending_ids.is_empty() {
                let answers = match self.send_request(None, OperatorRequest::DescribeTangles(pending_ids.clone())) {
                    Err(OperatorError::NoPolicyAnswer) => Vec::new(),
                    result => result?,
                };
                let (mut loading_ids, pending_count) = (BTreeSet::new(), pending_ids.len());
                for (_, answer) in answers {
                    let OperatorAnswer::Descriptions { tangles, loading } = answer else { continue };
                    loading_ids.extend(loading);
                    for found in tangles.into_iter().filter(|found| chunk.contains(&found.id)) {
                        let linked_ids = found.linked_ids.clone();
                        descriptions.entry(found.id).or_insert(found).linked_ids.extend(linked_ids);
                    }
                }
                pending_ids.retain(|id| loading_ids.contains(id) && !descriptions.contains_key(id));
                if pending_ids.len() < pending_count {
                    deadline = Instant::now() + QUERY_TIMEOUT;
                }
                match pending_ids.first() {
                    Some(id) if Instant::now() >= deadline => return Err(OperatorError::UnreadableTangle(*id)),
                    Some(_) => std::thread::sleep(POLL_INTERVAL),
                    None => {}
                }
            }
        }
        Ok(descriptions)
    }
}
