//! Work that a store hands out, to be run off the event loop.

use std::any::Any;
use std::sync::Arc;
use std::{fmt, io};

use tangle_core::TangleId;

use crate::disk::{Disk, FileName};
use crate::log::compaction::CompactionStep;
use crate::log::index::{Change, Index};
use crate::log::record::TangleNumber;
use crate::log::scrub::{ScrubCursor, ScrubStep, scrub_records};
use crate::log::snapshot::{encode_snapshot, write_snapshot};
use crate::log::writer::LogWriter;
use crate::operation::{Operation, ValueChange, build_frame};
use crate::store::loading::{LoadRequest, LoadResult};
use crate::store::maintenance::{MaintenanceOutcome, MaintenanceTask};
use crate::verification::{Chunk, Priority, VerifiedChunk, verify_chunks};

/// The kind of thread that a job belongs on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Signature verification and other computation. Many may be in flight, and may complete in any order.
    Compute,
    /// Blocking writes. At most one is in flight.
    Disk,
    /// Blocking reads and writes that no commit waits for. At most one is in flight.
    Maintenance,
}

/// Every job must be run, and its result passed to [`Store::complete_job`](crate::Store::complete_job).
#[must_use]
pub struct Job(pub(crate) Task);

#[must_use]
pub struct JobResult(pub(crate) Outcome);

pub(crate) enum Task {
    Verify(Priority, Vec<Chunk>),
    /// Does no work. Its round trip lets the owner serve other tangles before insertion into this one continues.
    Resume(TangleId),
    Load(Box<LoadRequest>),
    Maintain(Box<MaintenanceTask>),
    Function(Box<dyn FnOnce() -> Box<dyn Any + Send> + Send>),
    Disk {
        disk: Arc<dyn Disk>,
        writer: LogWriter,
        task: DiskTask,
    },
}

pub(crate) enum DiskTask {
    Commit { operations: Vec<Operation>, value_changes: Vec<ValueChange> },
    Compact { index: Arc<Index>, segment: u32 },
    Snapshot { index: Arc<Index> },
    Scrub { index: Arc<Index>, cursor: ScrubCursor },
}

pub(crate) enum Outcome {
    Verified(Priority, Vec<VerifiedChunk>),
    Resumed(TangleId),
    Loaded(Box<LoadResult>),
    Maintained(Box<MaintenanceOutcome>),
    Output(Box<dyn Any + Send>),
    Disk { writer: LogWriter, outcome: DiskOutcome },
}

pub(crate) enum DiskOutcome {
    Committed { changes: Vec<Change> },
    CommitFailed { operations: Vec<Operation>, error: io::Error },
    Compacted { changes: Vec<Change>, damaged_tangles: Vec<TangleNumber> },
    SnapshotWritten { snapshot_bytes: u64, removed_segments: Vec<u32> },
    Scrubbed(ScrubStep),
    MaintenanceFailed { error: io::Error },
}

impl Job {
    /// Wraps a computation of the store's owner, who takes its output with [`JobResult::into_output`].
    pub fn from_function<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> Self {
        Self(Task::Function(Box::new(|| Box::new(function()))))
    }

    pub fn lane(&self) -> Lane {
        match self.0 {
            Task::Verify(..) | Task::Resume(_) | Task::Load(_) | Task::Function(_) => Lane::Compute,
            Task::Disk { .. } => Lane::Disk,
            Task::Maintain(_) => Lane::Maintenance,
        }
    }

    /// Returns whether the job verifies a backlog or loads a graph. A worker pool should run the other jobs first.
    pub fn is_backlog(&self) -> bool {
        matches!(self.0, Task::Verify(Priority::Backlog, _) | Task::Load(_))
    }

    /// Returns whether the job is from [`Job::from_function`].
    pub fn is_function(&self) -> bool {
        matches!(self.0, Task::Function(_))
    }

    /// Returns whether the job verifies so few posts that a hand-over to another thread would cost about as much.
    pub fn is_small(&self) -> bool {
        matches!(&self.0, Task::Verify(_, chunks) if chunks.iter().map(|chunk| chunk.posts.len()).sum::<usize>() <= 4)
    }

    /// Returns whether the job is a commit that costs little more than its `fdatasync`.
    pub fn is_small_commit(&self) -> bool {
        const MAX_BYTES: usize = 64 << 10;
        const MAX_VALUE_COUNT: usize = 64;
        let Task::Disk { task: DiskTask::Commit { operations, value_changes }, .. } = &self.0 else { return false };
        value_changes.len() <= MAX_VALUE_COUNT
            && operations.iter().map(Operation::estimate_bytes).sum::<usize>() <= MAX_BYTES
    }

    pub fn run(self) -> JobResult {
        JobResult(match self.0 {
            Task::Verify(priority, chunks) => Outcome::Verified(priority, verify_chunks(chunks)),
            Task::Resume(tangle) => Outcome::Resumed(tangle),
            Task::Load(request) => Outcome::Loaded(Box::new(request.run())),
            Task::Maintain(task) => Outcome::Maintained(Box::new(task.run())),
            Task::Function(function) => Outcome::Output(function()),
            Task::Disk { disk, mut writer, task } => {
                let outcome =
                    task.run(&*disk, &mut writer).unwrap_or_else(|error| DiskOutcome::MaintenanceFailed { error });
                Outcome::Disk { writer, outcome }
            }
        })
    }
}

impl JobResult {
    /// Returns the output of a [`Job::from_function`] if it has the type `T`, and otherwise `self`.
    pub fn into_output<T: 'static>(self) -> Result<T, Self> {
        match self.0 {
            Outcome::Output(output) => {
                output.downcast().map(|output| *output).map_err(|other| Self(Outcome::Output(other)))
            }
            outcome => Err(Self(outcome)),
        }
    }
}

impl DiskTask {
    fn run(self, disk: &dyn Disk, writer: &mut LogWriter) -> io::Result<DiskOutcome> {
        match self {
            Self::Commit { operations, value_changes } => {
                Ok(match writer.append_frame(disk, build_frame(&operations, &value_changes)) {
                    Ok(changes) => DiskOutcome::Committed { changes },
                    Err(error) => DiskOutcome::CommitFailed { operations, error },
                })
            }
            Self::Compact { index, segment } => {
                if segment == writer.get_position().segment {
                    writer.seal_segment();
                }
                let CompactionStep { frame, damaged_tangles } = CompactionStep::read_segment(disk, &index, segment)?;
                Ok(DiskOutcome::Compacted { changes: writer.append_frame(disk, frame)?, damaged_tangles })
            }
            Self::Scrub { index, cursor } => scrub_records(disk, &index, cursor).map(DiskOutcome::Scrubbed),
            Self::Snapshot { index } => {
                let snapshot = encode_snapshot(&index);
                write_snapshot(disk, &snapshot)?;
                // A removal that a crash undoes is harmless, so the directory is not synced again.
                let removed_segments: Vec<u32> = index.list_empty_segments().collect();
                for &segment in &removed_segments {
                    match disk.remove_file(FileName::Segment(segment)) {
                        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                        _ => {}
                    }
                }
                Ok(DiskOutcome::SnapshotWritten { snapshot_bytes: snapshot.len() as u64, removed_segments })
            }
        }
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Job({:?})", self.lane())
    }
}

impl fmt::Debug for JobResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("JobResult")
    }
}
