//! Merges memtables and adjacent runs into one run, in steps of bounded size.

use std::io;
use std::sync::Arc;

use super::TreeOptions;
use super::manifest::Manifest;
use super::memtable::Cell;
use super::reader::{MergingCursor, Version};
use super::run::{Run, RunReader};
use super::space::{SpaceSet, split_key};
use super::value_files::{InputFiles, ValueFile};
use super::writer::RunWriter;
use crate::disk::FileName;

/// Each run beyond this many adds a buffer to a merge's step, up to the maximum. A busy node starts few tasks, and gets
/// busier with each run that its lookups must search.
const TARGET_RUN_COUNT: usize = 10;
const MAX_STEP_BUFFER_COUNT: usize = 64;

pub(super) struct Merge {
    pub inputs: Version,
    /// No older run exists, so tombstones are dropped.
    has_oldest_run: bool,
    pub live_spaces: Arc<SpaceSet>,
    pub files: InputFiles,
    cursor: MergingCursor,
    writer: RunWriter,
}

impl Merge {
    pub fn new(inputs: Version, has_oldest_run: bool, live_spaces: Arc<SpaceSet>, writer: RunWriter) -> Self {
        let files = InputFiles::new(&inputs.runs, &inputs.value_files);
        Self { cursor: MergingCursor::new(&inputs, &[]), files, inputs, has_oldest_run, live_spaces, writer }
    }

    pub fn is_flush(&self) -> bool {
        !self.inputs.memtables.is_empty()
    }

    pub fn get_output_name(&self) -> FileName {
        self.writer.file.get_name()
    }

    pub fn get_input_bytes(&self) -> u64 {
        self.inputs.runs.iter().map(|run| self.inputs.measure_run(run)).sum()
    }

    /// Returns the new run after the last step. A flush has only one. `run_count` is that of the whole tree.
    fn run_step(&mut self, reader: &RunReader, run_count: usize) -> io::Result<Option<Run>> {
        let mut buffer_count = run_count.saturating_sub(TARGET_RUN_COUNT).clamp(1, MAX_STEP_BUFFER_COUNT);
        while let Some((full_key, mut cell)) = self.cursor.read_next(reader, Some(&self.live_spaces))? {
            let space = split_key(&full_key).0;
            cell.is_fresh |= self.has_oldest_run;
            if cell.is_redundant() || !self.live_spaces.contains_any(&(space..=space)) {
                continue;
            }
            let value = cell.value.map(|value| self.files.resolve_value(reader, value, space)).transpose()?;
            self.writer.push_cell(&full_key, &Cell { value, is_fresh: cell.is_fresh });
            if self.writer.file.is_buffer_full() {
                self.writer.file.sync_buffer(&*reader.disk.disk)?;
                buffer_count = buffer_count.saturating_sub(1);
                if buffer_count == 0 && !self.is_flush() {
                    return Ok(None);
                }
            }
        }
        self.writer.finish(&*reader.disk.disk).map(Some)
    }
}

/// One step of a merge, to be run on the maintenance lane.
pub(crate) struct MergeTask {
    pub(super) merge: Merge,
    pub(super) reader: RunReader,
    /// The present runs, and the header to write with the new ones. No manifest is written with an empty header.
    pub(super) manifest: Manifest,
    pub(super) options: TreeOptions,
}

pub(crate) struct MergeOutcome {
    pub(super) merge: Merge,
    /// The new manifest, after the last step.
    pub(super) result: io::Result<Option<Manifest>>,
}

impl MergeTask {
    pub fn run(self) -> MergeOutcome {
        let Self { mut merge, reader, mut manifest, options } = self;
        let disk = &*reader.disk.disk;
        // Removing the output at once frees space on a full disk.
        let step = merge
            .run_step(&reader, manifest.runs.len())
            .inspect_err(|_| drop(disk.remove_file(merge.get_output_name())));
        let result = step.and_then(|run| {
            let Some(run) = run else { return Ok(None) };
            let start = manifest.runs.iter().position(|run| merge.inputs.runs.contains(run)).unwrap_or(0);
            manifest.runs.splice(start..start + merge.inputs.runs.len(), [run.clone()]);
            let (number, live_bytes) = (run.number, merge.writer.value_bytes);
            let own_file = ValueFile { number, owner_run: number, byte_count: run.get_byte_count(), live_bytes };
            manifest.value_files.retain(|file| merge.inputs.runs.iter().all(|run| run.number != file.owner_run));
            manifest.value_files.extend(merge.files.list_retained_files(number));
            manifest.value_files.extend((live_bytes >= options.min_retained_bytes).then_some(own_file));
            if !manifest.header.is_empty() {
                manifest.write_file(disk, reader.tree, options.layout_version)?;
            }
            Ok(Some(manifest))
        });
        MergeOutcome { merge, result }
    }
}
