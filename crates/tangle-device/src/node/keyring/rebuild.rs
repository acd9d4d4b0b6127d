//! Rebuilds other members' envelopes, which a home does not send, for a direct peer, an export or a relay that lacks them.

use std::ops::Range;

use tangle_core::encryption::{Audience, KeyPost, LINK_BYTES, build_key_parts};
use tangle_core::{COMMON_PART, Graph, TangleId};

use super::private::list_private_recipients;
use super::rows::EpochRow;
use super::sealing::seal_links;
use crate::Result;
use crate::node::{Context, LOCAL_SOURCE};

impl Context {
    /// Stores all parts of the announcements and the shares of the epochs that no other opens. Those open the rest.
    ///
    /// An entry costs one encryption for each member, so those outside `immediate_indexes` wait until their parts are read.
    pub fn rebuild_key_parts(&mut self, feed: TangleId, immediate_indexes: Range<u32>) -> Result<()> {
        let count_entries = |graph: &Graph| (graph.is_feed() && !graph.is_public()).then(|| graph.len());
        let Some(entry_count) = self.get_store_mut().read_graph(&feed, count_entries)? else { return Ok(()) };
        self.scan_key_posts(feed)?;
        for mut row in self.get_key_rows(feed).list_heads()? {
            let mut indexes = self.get_key_rows(feed).list_sources(row.index)?;
            indexes.push(row.index);
            indexes.retain(|index| (row.rebuilt_count..entry_count).contains(index));
            // A share can open an epoch whose announcement has not been checked against the rules.
            let has_new_source = indexes.iter().any(|index| immediate_indexes.contains(index));
            let mut rebuilt_count = entry_count;
            for &index in &indexes {
                if self.get_store_mut().has_all_parts(&feed, index)? {
                    continue;
                }
                if !(immediate_indexes.contains(&index) || has_new_source && index == row.index) {
                    self.get_store_mut().defer_parts(&feed, index);
                    rebuilt_count = rebuilt_count.min(index);
                } else if !self.rebuild_post(&row, index)? && index == row.index {
                    // No home may ever have all of its parts, and then none signs a receipt for a post under it.
                    row.has_irregular_parts = true;
                    self.keyring.writing_epochs.remove(&feed);
                }
            }
            if !indexes.is_empty() {
                self.get_key_rows(feed).put_epoch(&EpochRow { rebuilt_count, ..row });
            }
        }
        Ok(())
    }

    /// Stores all parts of entry `index`, if it announces or shares a held epoch, and resumes their readers.
    pub fn answer_parts_request(&mut self, feed: TangleId, index: u32) -> Result<()> {
        let result = self.rebuild_requested_parts(feed, index);
        if !self.get_store().is_step_parked() {
            self.get_store_mut().finish_deferred_parts(&feed, index);
        }
        result
    }

    fn rebuild_requested_parts(&mut self, feed: TangleId, index: u32) -> Result<()> {
        self.scan_key_posts(feed)?;
        let epoch_index = match self.read_key_post(feed, index)? {
            Some(KeyPost::Share { .. }) => {
                self.get_store_mut().read_graph(&feed, |graph| graph.get_parents(index)[0])?
            }
            _ => index,
        };
        if let Some(row) = self.get_key_rows(feed).get_epoch(epoch_index)?.filter(|row| row.secret.is_some())
            && !self.keyring.irregular_posts.contains(&(feed, index))
            && !self.get_store_mut().has_all_parts(&feed, index)?
            && !self.rebuild_post(&row, index)?
        {
            self.keyring.irregular_posts.insert((feed, index));
        }
        Ok(())
    }

    /// Returns false if entry `index` does not have the parts that the rules give for the epoch `row`.
    fn rebuild_post(&mut self, row: &EpochRow, index: u32) -> Result<bool> {
        let feed = row.epoch.origin.tangle;
        let (Some(post), Some(secret)) = (self.read_key_post(feed, index)?, &row.secret) else { return Ok(false) };
        let (KeyPost::Epoch { parts: root, .. }
        | KeyPost::PrivateEpoch { parts: root, .. }
        | KeyPost::Share { parts: root, .. }) = post
        else {
            return Ok(false);
        };
        let (recipients, parents) = self.get_store_mut().read_graph(&feed, |graph| {
            let audience = match post {
                KeyPost::Share { target, .. } => {
                    Audience::from_target(graph, target.and_then(|id| graph.get_index(&id)).unwrap_or(index))
                }
                KeyPost::PrivateEpoch { .. } => return (list_private_recipients(graph, &row.epoch.origin), Vec::new()),
                _ => Audience::AllMembers,
            };
            let (past, ids) = (graph.get_past(index), graph.list_scope_ids());
            let list_keys =
                |member| past.list_recipient_keys(&ids, &member, &audience).into_iter().map(move |key| (member, key));
            let recipients = past.list_audience_members(&audience).into_iter().flat_map(list_keys).collect();
            (recipients, graph.get_parents(index).to_vec())
        })?;
        let mut earlier = Vec::new();
        for parent in parents.into_iter().take(root.common_bytes as usize / LINK_BYTES) {
            earlier.extend(self.get_key_rows(feed).get_epoch(parent)?);
        }
        let common_part = match post {
            KeyPost::PrivateEpoch { .. } => {
                self.get_store_mut().read_part(&feed, index, COMMON_PART)?.unwrap_or_default()
            }
            _ => seal_links(&earlier, secret),
        };
        let parts = build_key_parts((&row.epoch, secret), common_part, recipients);
        let Some(parts) = parts.ok().filter(|parts| parts.root == root) else { return Ok(false) };
        self.get_store_mut().put_parts(&feed, index, &parts.slices, LOCAL_SOURCE)?;
        Ok(true)
    }
}
