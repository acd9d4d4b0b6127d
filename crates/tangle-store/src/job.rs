//! Work that a store hands out, to be run off the event loop.

use std::any::Any;
use std::sync::Arc;
use std::{fmt, io};

use tangle_core::TangleId;

use crate::copies::file::CopyWrite;
use crate::disk::{Disk, FileName, MonitoredDisk};
use crate::index::change::Change;
use crate::log::writer::LogWriter;
use crate::operation::{Operation, ValueChange, build_frame};
use crate::store::loading::{LoadRequest, LoadResult};
use crate::store::maintenance::{Completion, MaintenanceTask};
use crate::unsynced::UnsyncedWrite;
use crate::verification::{Chunk, Priority, VerifiedChunk, verify_chunks};
use crate::verified_runs::VerifiedRuns;

/// The kind of thread that a job belongs on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Signature verification and other computation. Many may be in flight, and may complete in any order.
    Compute,
    /// Blocking reads that operations wait for. Several may be in flight.
    Read,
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
    Verify(Priority, Vec<Chunk>, Arc<VerifiedRuns>),
    /// Does no work. Its round trip lets the owner serve other tangles before insertion into this one continues.
    Resume(TangleId),
    Load(LoadRequest),
    RetryRead(Arc<MonitoredDisk>),
    Maintain(MaintenanceTask),
    WriteUnsynced(UnsyncedWrite),
    WriteCopies(Box<CopyWrite>),
    Function(Priority, Box<dyn FnOnce() -> Box<dyn Any + Send> + Send>),
    Disk {
        disk: Arc<dyn Disk>,
        writer: LogWriter,
        /// It precedes the commit.
        unsynced: Option<UnsyncedWrite>,
        copies: Option<Box<CopyWrite>>,
        task: CommitTask,
    },
}

pub(crate) struct CommitTask {
    pub operations: Vec<Operation>,
    pub value_changes: Vec<ValueChange>,
    /// Whether it may take the space of the reserve file.
    pub frees_space: bool,
}

pub(crate) enum Outcome {
    Verified(Priority, Vec<VerifiedChunk>),
    Resumed(TangleId),
    Loaded(LoadResult),
    ReadRetried {
        has_worked: bool,
    },
    Maintained(Completion),
    UnsyncedWritten(io::Result<()>),
    CopiesWritten(Box<CopyWrite>),
    Output(Box<dyn Any + Send>),
    Disk {
        writer: LogWriter,
        unsynced_result: Option<io::Result<()>>,
        copies: Option<Box<CopyWrite>>,
        outcome: CommitOutcome,
    },
}

/// The changes of the index, or the operations to commit again and the error.
pub(crate) type CommitOutcome = Result<Vec<Change>, (Vec<Operation>, io::Error)>;

impl Job {
    /// Wraps a computation of the store's owner, who takes its output with [`JobResult::into_output`].
    pub fn from_function<T: Send + 'static>(priority: Priority, function: impl FnOnce() -> T + Send + 'static) -> Self {
        Self(Task::Function(priority, Box::new(|| Box::new(function()))))
    }

    pub fn lane(&self) -> Lane {
        match &self.0 {
            Task::Load(request) if !request.is_rebuild() => Lane::Read,
            Task::RetryRead(_) => Lane::Read,
            Task::Verify(..) | Task::Resume(_) | Task::Load(_) | Task::Function(..) => Lane::Compute,
            Task::Disk { .. } | Task::WriteUnsynced(_) | Task::WriteCopies(_) => Lane::Disk,
            Task::Maintain(_) => Lane::Maintenance,
        }
    }

    /// Returns whether the job works on [`Priority::Bulk`] posts. A driver should run other jobs, and take their results, first.
    pub fn is_bulk(&self) -> bool {
        matches!(self.0, Task::Verify(Priority::Bulk, ..) | Task::Function(Priority::Bulk, _))
    }

    /// Returns whether the job is from [`Job::from_function`].
    pub fn is_function(&self) -> bool {
        matches!(self.0, Task::Function(..))
    }

    /// Returns whether the job verifies so few posts that a hand-over to another thread would cost about as much.
    pub fn is_small(&self) -> bool {
        matches!(&self.0, Task::Verify(Priority::Live, chunks, _) if chunks.iter().map(|chunk| chunk.posts.len()).sum::<usize>() <= 4)
    }

    pub fn run(self) -> JobResult {
        JobResult(match self.0 {
            Task::Verify(priority, chunks, runs) => Outcome::Verified(priority, verify_chunks(chunks, &runs)),
            Task::Resume(tangle) => Outcome::Resumed(tangle),
            Task::Load(request) => Outcome::Loaded(request.run()),
            Task::RetryRead(disk) => Outcome::ReadRetried { has_worked: disk.run_retry() },
            Task::WriteUnsynced(write) => Outcome::UnsyncedWritten(write.run()),
            Task::Maintain(task) => Outcome::Maintained(task()),
            Task::Function(_, function) => Outcome::Output(function()),
            Task::WriteCopies(mut write) => {
                let _ = write.zero_stale_records();
                write.write_records(None);
                Outcome::CopiesWritten(write)
            }
            Task::Disk { disk, mut writer, unsynced, mut copies, task } => {
                let unsynced_result = unsynced.map(UnsyncedWrite::run);
                let outcome = match copies.as_mut().map_or(Ok(()), |copies| copies.zero_stale_records()) {
                    Ok(()) => task.run(&*disk, &mut writer),
                    Err(error) => Err((task.operations, error)),
                };
                if let Some(copies) = copies.as_mut().filter(|_| outcome.is_ok()) {
                    copies.write_records(Some(writer.get_position()));
                }
                Outcome::Disk { writer, unsynced_result, copies, outcome }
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

impl CommitTask {
    fn run(self, disk: &dyn Disk, writer: &mut LogWriter) -> CommitOutcome {
        let mut append_frame = || writer.append_frame(disk, build_frame(&self.operations, &self.value_changes));
        let result = append_frame().or_else(|error| {
            let needs_reserve = error.kind() == io::ErrorKind::StorageFull && self.frees_space;
            if needs_reserve && disk.remove_file(FileName::Reserve).is_ok() { append_frame() } else { Err(error) }
        });
        result
            .inspect(|_| writer.arrival_ids.write_commit(disk, &self.operations))
            .map(|records| records.iter().map(Change::from_record).collect())
            .map_err(|error| (self.operations, error))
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
