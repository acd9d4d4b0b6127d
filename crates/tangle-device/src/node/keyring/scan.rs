//! Reads a feed's committed key posts, and opens the epochs that this device can.
//!
//! Each step can be repeated. A run first retries a feed's gaps, so a failure or a crash loses no secret.

use std::collections::BTreeSet;

use tangle_core::encryption::{Epoch, EpochOrigin, KeyPost, LINK_BYTES, list_envelopes};
use tangle_core::{COMMON_PART, Graph, KeyLevel, PartsRoot, TangleId};

use super::rows::{EpochRow, RequestRow};
use crate::Result;
use crate::limits::MAX_BATCH_REQUEST_EPOCHS;
use crate::node::Context;

/// The `merge` posts whose bodies are in memory at a time, and the work after which a scan yields the node's thread.
const BATCH_SIZE: usize = 128;

impl Context {
    /// Brings the key rows of `feed` up to date. A long history parks the call several times, and each repetition
    /// continues the previous one.
    pub fn scan_key_posts(&mut self, feed: TangleId) -> Result<()> {
        self.run_scan(feed, None)
    }

    /// Like [`scan_key_posts`](Self::scan_key_posts), after more parts of entry `index` have arrived.
    pub fn rescan_key_post(&mut self, feed: TangleId, index: u32) -> Result<()> {
        self.run_scan(feed, Some(index))
    }

    /// Scans the key posts, and tells whether an earlier release made the first arrival of entry `index` a `key` event.
    pub fn is_awaited_key_post(&mut self, feed: TangleId, index: u32) -> Result<bool> {
        self.scan_key_posts(feed)?;
        self.get_key_rows(feed).is_unlock(index)
    }

    pub(in crate::node) fn read_key_post(&mut self, feed: TangleId, index: u32) -> Result<Option<KeyPost>> {
        Ok(self.get_store_mut().read_bodies(&feed, &[index])?.first().and_then(|body| KeyPost::decode(body)))
    }

    fn run_scan(&mut self, feed: TangleId, changed_index: Option<u32>) -> Result<()> {
        let (generation, scanned_count) = (self.get_key_generation(), self.get_key_rows(feed).get_scanned_count()?);
        let has_new_keys = self.keyring.tried_generations.get(&feed) != Some(&generation);
        let gaps = (has_new_keys && scanned_count > 0).then(|| self.get_key_rows(feed).list_gaps()).transpose()?;
        self.keyring.tried_generations.insert(feed, generation);
        let UnfinishedScan { links, gap_indexes } = self.keyring.unfinished_scans.remove(&feed).unwrap_or_default();
        let gap_indexes = gaps.map_or(gap_indexes, |gaps| gaps.iter().map(|gap| gap.index).collect());
        let mut scan = Scan { links, gap_indexes, work_count: 0, context: self, feed };
        let result = scan.run(changed_index.filter(|index| *index < scanned_count), scanned_count);
        let Scan { links, gap_indexes, .. } = scan;
        self.keyring.unfinished_scans.extend(result.is_err().then_some((feed, UnfinishedScan { links, gap_indexes })));
        result
    }
}

/// What continues after a parked or failed read.
#[derive(Default)]
pub(super) struct UnfinishedScan {
    links: UnfollowedLinks,
    gap_indexes: Vec<u32>,
}

/// The state of `Scan::open_links`.
#[derive(Default)]
struct UnfollowedLinks {
    /// The held epochs whose links are yet to be opened.
    epoch_indexes: Vec<u32>,
    /// The entry whose envelopes started the traversal.
    source_index: u32,
    has_closed_gap: bool,
}

struct Scan<'a> {
    links: UnfollowedLinks,
    /// The gaps that are yet to be tried with the present keys, ascending.
    gap_indexes: Vec<u32>,
    /// The posts, gaps and links that this run has finished, and that a repetition skips.
    work_count: usize,
    context: &'a mut Context,
    feed: TangleId,
}

impl Scan<'_> {
    fn run(&mut self, changed_index: Option<u32>, mut scanned_count: u32) -> Result<()> {
        let feed = self.feed;
        self.open_links()?;
        changed_index.map_or(Ok(()), |index| self.apply_posts(&[index]))?;
        while let Some(&gap_index) = self.gap_indexes.last() {
            self.yield_if_due()?;
            if self.get_rows().get_epoch(gap_index)?.is_some_and(|row| row.secret.is_none()) {
                let indexes =
                    BTreeSet::from_iter(self.get_rows().list_sources(gap_index)?.into_iter().chain([gap_index]));
                Vec::from_iter(indexes).chunks(BATCH_SIZE).try_for_each(|indexes| self.apply_posts(indexes))?;
            }
            self.gap_indexes.pop();
            self.work_count += 1;
        }
        loop {
            let (indexes, end) = self.context.get_store_mut().read_graph(&feed, |graph| {
                let mut indexes = graph.iterate_non_content_indexes(scanned_count.min(graph.len())..graph.len());
                let mut end = scanned_count;
                let merges = indexes.by_ref().inspect(|index| end = index + 1).filter(|&index| graph.is_merge(index));
                (Vec::from_iter(merges.take(BATCH_SIZE)), end)
            })?;
            if end == scanned_count {
                return Ok(());
            }
            self.yield_if_due()?;
            self.apply_posts(&indexes)?;
            self.work_count += indexes.len();
            scanned_count = end;
            self.get_rows().set_scanned_count(end);
        }
    }

    fn yield_if_due(&mut self) -> Result<()> {
        if self.work_count >= BATCH_SIZE {
            self.context.get_store_mut().yield_call(&self.feed)?;
        }
        Ok(())
    }

    fn get_rows(&mut self) -> super::KeyRows<'_> {
        self.context.get_key_rows(self.feed)
    }

    fn read_graph<T>(&mut self, read: impl FnOnce(&Graph) -> T) -> Result<T> {
        Ok(self.context.get_store_mut().read_graph(&self.feed, read)?)
    }

    fn apply_posts(&mut self, indexes: &[u32]) -> Result<()> {
        let bodies = self.context.get_store_mut().read_bodies(&self.feed, indexes)?;
        let mut posts = indexes.iter().zip(bodies).filter_map(|(index, body)| Some((*index, KeyPost::decode(&body)?)));
        posts.try_for_each(|(index, post)| self.apply_post(index, post))
    }

    fn apply_post(&mut self, index: u32, post: KeyPost) -> Result<()> {
        let (id, (identity, key), parents) =
            self.read_graph(|graph| (graph.get_id(index), graph.get_author(index), graph.get_parents(index).to_vec()))?;
        let epoch_index = if post.get_announcement().is_some() { index } else { parents[0] };
        match (post, self.get_rows().get_epoch(epoch_index)?) {
            (KeyPost::Epoch { commitment, parts }, row) => {
                for &parent in parents.iter().take(parts.common_bytes as usize / LINK_BYTES) {
                    self.get_rows().put_source(parent, None, index);
                }
                let epoch = Epoch { origin: EpochOrigin { tangle: self.feed, identity, key }, commitment };
                self.open_envelopes(row.unwrap_or_else(|| EpochRow::new(index, id, epoch)), index, parts)
            }
            (KeyPost::PrivateEpoch { commitment, parts }, row) => {
                let epoch = Epoch { origin: EpochOrigin { tangle: self.feed, identity, key }, commitment };
                let row = row.unwrap_or_else(|| EpochRow::new(index, id, epoch));
                if identity == self.context.identity.id {
                    return self.open_envelopes(row, index, parts);
                }
                self.get_rows().put_epoch(&row);
                Ok(())
            }
            (KeyPost::Share { target, parts }, Some(row)) => {
                self.get_rows().put_source(epoch_index, target, index);
                if let Some(target) = target {
                    self.context.record_answer(self.feed, (epoch_index, target), identity)?;
                }
                if row.secret.is_none() || row.needs_reseal { self.open_envelopes(row, index, parts) } else { Ok(()) }
            }
            (KeyPost::BatchRequest { epoch_count }, _) => {
                for &epoch_index in parents.iter().take(usize::from(epoch_count).min(MAX_BATCH_REQUEST_EPOCHS)) {
                    if self.get_rows().get_epoch(epoch_index)?.is_some() {
                        self.add_request(RequestRow {
                            epoch_index,
                            index,
                            id,
                            answer_count: 1,
                            answerers: Vec::new(),
                        })?;
                    }
                }
                Ok(())
            }
            (KeyPost::Request { answer_count }, Some(row)) => {
                self.add_request(RequestRow { epoch_index, index, id, answer_count, answerers: Vec::new() })?;
                if key == self.context.key && row.own_request.is_none_or(|(_, count)| count < answer_count) {
                    self.get_rows().put_epoch(&EpochRow { own_request: Some((id, answer_count)), ..row });
                }
                Ok(())
            }
            (_, None) => Ok(()),
        }
    }

    fn add_request(&mut self, request: RequestRow) -> Result<()> {
        if self.get_rows().get_request(request.epoch_index, &request.id)?.is_none() {
            self.get_rows().put_request(&request);
        }
        Ok(())
    }

    /// Tries the envelopes that entry `index` has for the epoch `row`, and stores `row`.
    fn open_envelopes(&mut self, mut row: EpochRow, index: u32, parts: PartsRoot) -> Result<()> {
        let was_held = row.secret.is_some();
        if let Some(part_index) = parts.get_addressed_index(&self.context.identity.id)
            && (!was_held || row.needs_reseal)
            && let Some(envelopes) = self.context.get_store_mut().read_part(&self.feed, index, part_index)?
        {
            self.try_keys(&mut row, &envelopes);
        }
        self.get_rows().put_epoch(&row);
        self.links = UnfollowedLinks {
            epoch_indexes: vec![row.index],
            source_index: index,
            has_closed_gap: !was_held && row.secret.is_some(),
        };
        self.open_links()
    }

    fn try_keys(&self, row: &mut EpochRow, envelopes: &[u8]) {
        let (Context { keyring, identity, secret_key, .. }, epoch) = (&*self.context, row.epoch);
        let open = |key| epoch.open_envelopes(key, envelopes);
        if let Some(secret) = keyring.identity.iterate_keys().find_map(open) {
            (row.secret, row.needs_reseal) = (Some(secret), false);
        } else if let Some(secret) = [secret_key].into_iter().chain(&keyring.recovery_key).find_map(open) {
            (row.secret, row.needs_reseal) = (Some(secret), identity.get_level() != Some(KeyLevel::App));
        } else if keyring.has_recovery_key() {
            row.needs_phrase = Some(false);
        } else if let Some(recovery_key) = &identity.local_recovery_key {
            let mut keys = keyring.identity.unopened_keys.iter().chain([recovery_key]);
            let has_envelope = keys.any(|key| list_envelopes(envelopes, key).next().is_some());
            row.needs_phrase = row.needs_phrase.or(has_envelope.then_some(true));
        }
    }

    /// Opens the epochs that those of `self.links` encrypt, transitively.
    fn open_links(&mut self) -> Result<()> {
        while let Some(&index) = self.links.epoch_indexes.first() {
            let Some(EpochRow { secret: Some(secret), .. }) = self.get_rows().get_epoch(index)? else {
                self.links.epoch_indexes.swap_remove(0);
                continue;
            };
            self.yield_if_due()?;
            let links = self.context.get_store_mut().read_part(&self.feed, index, COMMON_PART)?.unwrap_or_default();
            let parents = self.read_graph(|graph| graph.get_parents(index).to_vec())?;
            for (parent, link) in parents.into_iter().zip(links.chunks_exact(LINK_BYTES)) {
                if let Some(mut earlier) = self.get_rows().get_epoch(parent)?.filter(|earlier| !earlier.is_linked)
                    && let Some(earlier_secret) = earlier.epoch.open_link(&secret, link)
                {
                    let was_gap = earlier.secret.replace(earlier_secret).is_none();
                    earlier.is_linked = true;
                    self.get_rows().put_epoch(&earlier);
                    self.links.epoch_indexes.extend(was_gap.then_some(earlier.index));
                    self.links.has_closed_gap |= was_gap;
                    self.work_count += usize::from(was_gap);
                }
            }
            self.links.epoch_indexes.swap_remove(0);
        }
        if self.links.has_closed_gap {
            self.context.get_key_rows(self.feed).record_unlock(self.links.source_index)?;
            self.links.has_closed_gap = false;
        }
        Ok(())
    }
}
