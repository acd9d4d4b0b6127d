//! Moving feeds as a file.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::io::{BufReader, Seek};
use std::path::Path;

use tangle_core::{Post, TangleId};

use super::driver::run_blocking;
use super::{Device, check_writes};
use crate::export_file::{CHUNK_BYTES, ExportReader, ExportWriter};
use crate::{DeviceNode, Error, ExportReport, ImportId, ImportReport, Result};

/// The chunks that an import has in the store's pipeline at once, so that all cores verify.
const PIPELINE_DEPTH: usize = 16;
/// The posts in one submission of [`Device::import_posts`].
const IMPORT_BATCH_POSTS: usize = 1024;

/// The submissions of one import that are not yet on disk, and the totals of the others.
#[derive(Default)]
struct ImportPipeline {
    pending: VecDeque<ImportId>,
    report: ImportReport,
}

impl Device {
    /// Writes `feeds`, or all followed feeds if it is empty, to the file `path`, which it replaces atomically.
    pub async fn export_feeds(&self, feeds: Vec<TangleId>, path: &Path) -> Result<ExportReport> {
        let counts = self.call(move |node, _| {
            feeds.iter().try_for_each(|feed| node.check_followed(feed))?;
            let feeds: BTreeSet<_> =
                if feeds.is_empty() { node.list_followed_feeds() } else { feeds }.into_iter().collect();
            Ok(feeds.into_iter().map(|feed| (feed, node.get_store().get_durable_count(&feed))).collect::<Vec<_>>())
        });
        let (counts, path, device) = (counts.await?, path.to_owned(), self.clone());
        let runtime = tokio::runtime::Handle::current();
        run_blocking(move || {
            let describe =
                |error: std::io::Error| Error::InvalidInput(format!("cannot write {}: {error}", path.display()));
            let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
            let mut writer =
                tempfile::NamedTempFile::new_in(directory).and_then(ExportWriter::new).map_err(describe)?;
            let mut report = ExportReport::default();
            for (feed, count) in counts.into_iter().filter(|(_, count)| *count > 0) {
                let mut index = 0;
                while index < count {
                    let read = move |node: &mut DeviceNode, _| {
                        Ok(node.get_store_mut().read_posts(&feed, index..count, CHUNK_BYTES)?)
                    };
                    let posts = runtime.block_on(device.call(read))?;
                    if posts.is_empty() {
                        return Err(Error::Storage(format!("feed {feed} is being repaired; try again")));
                    }
                    writer.write_chunk(&feed, &posts).map_err(describe)?;
                    index += posts.len() as u32;
                }
                report.feed_count += 1;
                report.post_count += u64::from(count);
            }
            let (file, byte_count) = writer.finish().map_err(describe)?;
            file.as_file().sync_all().map_err(describe)?;
            file.persist(&path).map_err(|error| describe(error.error))?;
            Ok(ExportReport { byte_count, ..report })
        })
        .await
    }

    /// Ingests and follows the feeds in the export file `path`. A truncated or damaged file changes nothing.
    pub async fn import_feeds(&self, path: &Path) -> Result<ImportReport> {
        let (path, device, runtime) = (path.to_owned(), self.clone(), tokio::runtime::Handle::current());
        run_blocking(move || {
            let describe =
                |error: std::io::Error| Error::InvalidInput(format!("cannot read {}: {error}", path.display()));
            let mut file = BufReader::new(File::open(&path).map_err(describe)?);
            let (mut reader, mut feeds) = (ExportReader::new(&mut file)?, BTreeSet::new());
            while let Some((feed, _)) = reader.read_chunk()? {
                feeds.insert(feed);
            }
            file.rewind().map_err(describe)?;
            let (mut reader, mut pipeline) = (ExportReader::new(file)?, ImportPipeline::default());
            while let Some((feed, posts)) = reader.read_chunk()? {
                runtime.block_on(pipeline.submit(&device, feed, posts))?;
            }
            let report = runtime.block_on(pipeline.finish(&device))?;
            let feeds = runtime.block_on(device.call_and_commit(|node, now| {
                feeds.retain(|feed| {
                    node.get_store_mut().get_graph(feed).is_ok_and(|graph| graph.is_some_and(|graph| graph.is_feed()))
                });
                feeds.iter().try_for_each(|feed| node.follow_feed(now, *feed))?;
                Ok({ feeds }.into_iter().collect())
            }))?;
            Ok(ImportReport { feeds, ..report })
        })
        .await
    }

    /// Ingests `posts` of `tangle` through the usual checks, and returns once they are on disk. Does not follow it.
    pub async fn import_posts(&self, tangle: TangleId, posts: Vec<Post>) -> Result<ImportReport> {
        let mut pipeline = ImportPipeline::default();
        for posts in posts.chunks(IMPORT_BATCH_POSTS) {
            pipeline.submit(self, tangle, posts.to_vec()).await?;
        }
        pipeline.finish(self).await
    }
}

impl ImportPipeline {
    async fn submit(&mut self, device: &Device, tangle: TangleId, posts: Vec<Post>) -> Result<()> {
        if self.pending.len() >= PIPELINE_DEPTH {
            self.complete_oldest(device).await?;
        }
        loop {
            device
                .0
                .driver
                .wait_for(|node| check_writes(node).map(|()| node.get_store().has_capacity().then_some(())))
                .await?;
            let posts = posts.clone();
            match device.call(move |node, _| node.start_import(tangle, posts)).await {
                Err(Error::RateLimited { .. }) => {}
                result => return result.map(|import| self.pending.push_back(import)),
            }
        }
    }

    async fn finish(mut self, device: &Device) -> Result<ImportReport> {
        while !self.pending.is_empty() {
            self.complete_oldest(device).await?;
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
        self.report.held_count += report.held_count;
        self.report.rejected_count += report.rejected_count;
        Ok(())
    }
}
