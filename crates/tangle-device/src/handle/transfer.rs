//! Moving feeds as a file.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;
use std::io::{BufReader, Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use atomic_write_file::AtomicWriteFile;
use tangle_core::{Graph, Post, PostId, SliceId, TangleId};
use tangle_store::{Audience, SliceAnswer, StoreError};

use super::driver::run_blocking;
use super::{Device, check_writes, mark_pending};
use crate::error::{ArchiveError, DiskError, log_failure};
use crate::export_file::{CHUNK_BYTES, ExportReader, ExportWriter};
use crate::{DeviceNode, Error, ExportReport, ImportId, ImportReport, Result};

/// The chunks that an import has in the store's pipeline at once, so that all cores verify.
const PIPELINE_DEPTH: usize = 16;
/// The posts in one submission of [`Device::import_posts`].
const IMPORT_BATCH_POSTS: usize = 1024;
/// How long an import waits for erased bytes to leave the disk, before it stores them again.
const ERASURE_TIMEOUT: Duration = Duration::from_secs(60);

/// How long an import waits for the store to request the texts that an unfollow has evicted.
const REFILL_TIMEOUT: Duration = Duration::from_secs(300);

/// The submissions of one import that are not yet on disk, and the totals of the others.
#[derive(Default)]
struct ImportPipeline {
    pending: VecDeque<ImportId>,
    report: ImportReport,
    /// What each tangle held before the import. A post that one submission holds, the next may release.
    previously_held: BTreeMap<TangleId, BTreeSet<PostId>>,
}

#[derive(Default)]
struct ExportState {
    report: ExportReport,
    /// The last feed whose fetch made no progress before its timeout.
    stalled_feed: Option<TangleId>,
}

impl Device {
    /// Writes `feeds`, or all followed feeds if it is empty, to the file `path`, which it replaces atomically. It
    /// fetches evicted texts, and the report counts what the file lacks.
    pub async fn export_feeds(&self, feeds: Vec<TangleId>, path: &Path) -> Result<ExportReport> {
        let path = path.to_owned();
        let file = run_blocking(move || create_export_file(&path).map_err(convert_write_error)).await?;
        let (report, file) = self.write_export(feeds, file).await?;
        run_blocking(move || file.commit().map(|()| report).map_err(convert_write_error)).await
    }

    /// Like [`export_feeds`](Self::export_feeds), to an `output` that may block. Only evicted texts need space in the
    /// data directory.
    pub async fn write_export<W: Write + Send + 'static>(
        &self,
        feeds: Vec<TangleId>,
        output: W,
    ) -> Result<(ExportReport, W)> {
        let counts = self.call(move |node, _| {
            feeds.iter().try_for_each(|feed| node.check_followed(feed))?;
            let feeds = BTreeSet::from_iter(if feeds.is_empty() { node.list_followed_feeds() } else { feeds });
            // On a full disk the export has only the stored envelopes.
            for &feed in &feeds {
                match node.context.rebuild_key_parts(feed, 0..0) {
                    Err(error) if error.is_loading() => return Err(error),
                    result => _ = log_failure("rebuild envelopes", result),
                }
            }
            Ok(feeds
                .into_iter()
                .map(|feed| (feed, node.get_store().get_committed_log(&feed).len()))
                .collect::<Vec<_>>())
        });
        let (counts, device, runtime) = (counts.await?, self.clone(), tokio::runtime::Handle::current());
        run_blocking(move || {
            let mut writer = ExportWriter::new(output).map_err(convert_write_error)?;
            let mut export = ExportState::default();
            for (feed, count) in counts.into_iter().filter(|(_, count)| *count > 0) {
                let mut index = 0;
                while index < count {
                    let posts = runtime.block_on(export.read_chunk(&device, feed, index..count))?;
                    writer.write_chunk(&feed, &posts).map_err(convert_write_error)?;
                    for (index, post) in (index..).zip(&posts) {
                        let mut next_part = Some(1).filter(|part| is_on_demand(post, *part));
                        while let Some(first_part) = next_part {
                            let answer = runtime.block_on(device.read_attached_slices(post, index, first_part))?;
                            if !answer.slices.is_empty() {
                                writer
                                    .write_chunk(&feed, &[post.with_slices(answer.slices)])
                                    .map_err(convert_write_error)?;
                            }
                            next_part = answer.next_available.map(SliceId::get_first_index);
                        }
                    }
                    index += posts.len() as u32;
                }
                export.report.feed_count += 1;
                export.report.post_count += u64::from(count);
            }
            let (output, byte_count) = writer.finish().map_err(convert_write_error)?;
            Ok((ExportReport { byte_count, ..export.report }, output))
        })
        .await
    }

    /// Reads the next stored on-demand slices of `post`, which is entry `index` of its feed.
    async fn read_attached_slices(&self, post: &Post, index: u32, first_part: u32) -> Result<SliceAnswer> {
        let (Some(root), feed) = (post.body().get_parts_root(), post.tangle()) else {
            return Ok(SliceAnswer::default());
        };
        let ids = Vec::from_iter((first_part..root.get_on_demand_indexes().end).map(|part| root.get_group(part)));
        self.call(move |node, _| {
            Ok(node.get_store_mut().read_slices(&feed, (index, ids), CHUNK_BYTES, (Audience::Carrier(None), None))?)
        })
        .await
    }

    /// Tells whether entries of `tangle` lack bytes. An import commits chunk by chunk, so a deletion erases a text before
    /// its restore arrives.
    async fn has_missing_bytes(&self, tangle: TangleId) -> Result<bool> {
        self.call(move |node, _| Ok(!node.get_store_mut().list_missing_bodies(&tangle, u32::MAX, 1)?.is_empty())).await
    }

    /// Stores what the committed entries lack of `posts`, once the earlier copies of those bytes have left the disk.
    async fn import_missing_bytes(&self, tangle: TangleId, posts: Vec<Post>) -> Result<()> {
        let supply = move |node: &mut DeviceNode, _| match node.supply_imported_bytes(tangle, &posts) {
            Err(StoreError::TangleInUse { .. }) => Ok(false),
            result => Ok(result.map(|()| true)?),
        };
        let check_erasures = |node: &mut DeviceNode| check_writes(node).map(|()| (!node.is_erasing()).then_some(()));
        let mut is_timed_out = false;
        while !self.call_with_capacity(supply.clone()).await? {
            if is_timed_out {
                return Err(DiskError::Busy.into());
            }
            is_timed_out = self.wait_until(ERASURE_TIMEOUT, check_erasures).await?.is_none();
        }
        Ok(())
    }

    /// Ingests and follows the feeds in the export file `path`. A truncated or damaged file changes nothing.
    pub async fn import_feeds(&self, path: &Path) -> Result<ImportReport> {
        let path = path.to_owned();
        self.read_export(run_blocking(|| File::open(path).map_err(convert_read_error)).await?).await
    }

    /// Like [`import_feeds`](Self::import_feeds), from an `input` that may block. It is read several times.
    pub async fn read_export(&self, input: impl Read + Seek + Send + 'static) -> Result<ImportReport> {
        self.call(|node, _| check_writes(node)).await?;
        let (device, runtime) = (self.clone(), tokio::runtime::Handle::current());
        let report = run_blocking(move || {
            let mut input = BufReader::new(input);
            input.rewind().map_err(convert_read_error)?;
            let (mut reader, mut feeds) = (ExportReader::new(&mut input)?, BTreeSet::new());
            let mut has_attachments = false;
            while let Some((feed, posts)) = reader.read_chunk()? {
                feeds.insert(feed);
                has_attachments |= is_attachment_chunk(&posts);
            }
            let checked_feeds = feeds.clone();
            runtime.block_on(device.call(move |node, _| node.check_follow_capacity(&checked_feeds)))?;
            input.rewind().map_err(convert_read_error)?;
            let (mut reader, mut pipeline) = (ExportReader::new(&mut input)?, ImportPipeline::default());
            while let Some((feed, posts)) = reader.read_chunk()? {
                if !is_attachment_chunk(&posts) {
                    runtime.block_on(pipeline.submit(&device, feed, posts))?;
                }
            }
            let mut report = runtime.block_on(pipeline.finish(&device))?;
            report.feeds = runtime.block_on(device.follow_imported_feeds(feeds.clone()))?;
            let mut incomplete_feeds = BTreeSet::new();
            for &feed in &feeds {
                incomplete_feeds.extend(runtime.block_on(device.has_missing_bytes(feed))?.then_some(feed));
            }
            input.rewind().map_err(convert_read_error)?;
            let mut reader = ExportReader::new(input)?;
            while (has_attachments || !incomplete_feeds.is_empty())
                && let Some((feed, posts)) = reader.read_chunk()?
            {
                if is_attachment_chunk(&posts) || incomplete_feeds.contains(&feed) {
                    runtime.block_on(device.import_missing_bytes(feed, posts))?;
                }
            }
            Ok(report)
        })
        .await;
        let report = report.map_err(mark_pending)?;
        self.continue_and_commit(|_, _| Ok(report)).await
    }

    /// Follows and returns the feeds among `tangles`. What an unfollow has evicted from them then counts as missing.
    async fn follow_imported_feeds(&self, tangles: BTreeSet<TangleId>) -> Result<Vec<TangleId>> {
        let follow = |node: &mut DeviceNode, now| {
            let mut feeds = Vec::new();
            for tangle in tangles {
                feeds.extend(node.get_store_mut().read_graph(&tangle, Graph::is_feed)?.then_some(tangle));
            }
            feeds.iter().try_for_each(|&feed| node.follow_feed(now, feed)).map(|()| feeds)
        };
        let feeds = self.call_and_commit(follow).await?;
        let is_refilled = move |node: &mut DeviceNode| {
            check_writes(node)?;
            Ok((!feeds.iter().any(|feed| node.is_refilling_feed(feed))).then(|| feeds.clone()))
        };
        Ok(self.wait_until(REFILL_TIMEOUT, is_refilled).await?.ok_or(DiskError::Busy)?)
    }

    /// Ingests `posts` of `tangle` through the usual checks, and returns once they are on disk. Does not follow it.
    pub async fn import_posts(&self, tangle: TangleId, posts: Vec<Post>) -> Result<ImportReport> {
        self.call(|node, _| check_writes(node)).await?;
        self.ingest_posts(tangle, posts).await.map_err(mark_pending)
    }

    async fn ingest_posts(&self, tangle: TangleId, posts: Vec<Post>) -> Result<ImportReport> {
        let mut pipeline = ImportPipeline::default();
        for posts in posts.chunks(IMPORT_BATCH_POSTS) {
            pipeline.submit(self, tangle, posts.to_vec()).await?;
        }
        let report = pipeline.finish(self).await?;
        if self.has_missing_bytes(tangle).await? {
            for posts in posts.chunks(IMPORT_BATCH_POSTS) {
                self.import_missing_bytes(tangle, posts.to_vec()).await?;
            }
            self.call_and_commit(|_, _| Ok(())).await?;
        }
        Ok(report)
    }
}

/// Creates a private file that has no name until its `commit`, so that a killed export leaves nothing behind.
pub fn create_export_file(path: &Path) -> std::io::Result<AtomicWriteFile> {
    atomic_write_file::unix::OpenOptionsExt::preserve_mode(&mut AtomicWriteFile::options(), false)
        .mode(0o600)
        .open(path)
}

fn is_on_demand(post: &Post, part_index: u32) -> bool {
    post.body().get_parts_root().is_some_and(|root| root.get_on_demand_indexes().contains(&part_index))
}

/// Tells whether a chunk only repeats an earlier post, to carry some of its on-demand parts.
fn is_attachment_chunk(posts: &[Post]) -> bool {
    matches!(posts, [post] if post.slices().first().is_some_and(|slice| is_on_demand(post, slice.id().get_first_index())))
}

fn convert_write_error(error: std::io::Error) -> Error {
    ArchiveError::Unwritable { detail: error.to_string() }.into()
}

fn convert_read_error(error: std::io::Error) -> Error {
    ArchiveError::Unreadable { detail: error.to_string() }.into()
}

impl ExportState {
    /// Reads the first posts of the non-empty `range` of committed entries. It fetches their evicted texts, and counts what
    /// they still lack.
    async fn read_chunk(&mut self, device: &Device, feed: TangleId, range: Range<u32>) -> Result<Vec<Post>> {
        let mut awaited = Vec::new();
        loop {
            let (range, stalled_feed) = (range.clone(), self.stalled_feed);
            let read = move |node: &mut DeviceNode, now| {
                let store = node.get_store_mut();
                let posts = store.read_posts_with_slices(&feed, range.clone(), CHUNK_BYTES)?;
                let may_lack_bytes = |post: &Post| post.body().is_detached() || post.body().get_parts_root().is_some();
                let entries = range.zip(&posts).filter(|(_, post)| may_lack_bytes(post));
                let absent = store.list_absent_content(&feed, &Vec::from_iter(entries.map(|(index, _)| index)))?;
                let is_syncing = node.is_relay_expected() && !node.is_tangle_synced(&feed);
                let has_source = node.is_relay_expected() || !node.context.engine.list_channels(&feed).is_empty();
                // Unreachable relays cost one timeout, and not one for each feed.
                let may_fetch = has_source && stalled_feed.is_none_or(|stalled| stalled != feed && !is_syncing);
                if may_fetch {
                    node.request_evicted_entries(now, feed, &absent.evicted_texts)?;
                }
                Ok((posts, absent, is_syncing, may_fetch))
            };
            let (posts, absent, is_syncing, may_fetch) = device.call(read).await?;
            if posts.is_empty() {
                return Err(DiskError::Repairing { tangle: feed }.into());
            }
            if may_fetch && !absent.evicted_texts.is_empty() {
                if absent.evicted_texts != awaited {
                    awaited = absent.evicted_texts;
                    device.wait_for_texts(feed, awaited.clone()).await?;
                    continue;
                }
                if device.call(move |node, _| Ok(node.is_fetching_texts(&feed))).await? {
                    self.stalled_feed = Some(feed);
                }
            }
            let ExportReport { unfetched_text_count, missing_text_count, absent_attachment_count, .. } =
                &mut self.report;
            *unfetched_text_count += absent.evicted_texts.len() as u64;
            *absent_attachment_count += absent.files.len() as u64;
            *(if is_syncing { unfetched_text_count } else { missing_text_count }) += absent.missing_texts.len() as u64;
            return Ok(posts);
        }
    }
}

impl ImportPipeline {
    async fn submit(&mut self, device: &Device, tangle: TangleId, posts: Vec<Post>) -> Result<()> {
        if let Entry::Vacant(entry) = self.previously_held.entry(tangle) {
            entry.insert(device.call(move |node, _| node.list_held_ids(&tangle)).await?);
        }
        if self.pending.len() >= PIPELINE_DEPTH {
            self.complete_oldest(device).await?;
        }
        let start_import = move |node: &mut DeviceNode, now| {
            // An import supplies only what counts as missing, which an evicted text does once it is requested.
            let ids = Vec::from_iter(posts.iter().filter(|post| !post.body().is_detached()).map(Post::id));
            node.request_evicted_texts(now, tangle, &ids)?;
            node.start_import(tangle, posts)
        };
        self.pending.push_back(device.call_with_capacity(start_import).await?);
        Ok(())
    }

    async fn finish(mut self, device: &Device) -> Result<ImportReport> {
        while !self.pending.is_empty() {
            self.complete_oldest(device).await?;
        }
        for (tangle, previously_held) in self.previously_held {
            let held = device.call(move |node, _| node.list_held_ids(&tangle)).await?;
            self.report.held_count += held.difference(&previously_held).count() as u64;
        }
        Ok(self.report)
    }

    async fn complete_oldest(&mut self, device: &Device) -> Result<()> {
        let Some(import) = self.pending.pop_front() else { return Ok(()) };
        let report = device
            .0
            .driver
            .wait_for(move |node| check_writes(node).and(node.take_import_result(import).transpose()))
            .await?;
        self.report.accepted_count += report.accepted_count;
        self.report.duplicate_count += report.duplicate_count;
        self.report.rejected_count += report.rejected_count;
        Ok(())
    }
}
