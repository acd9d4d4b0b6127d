//! A log-structured merge tree for rebuildable indexes. `docs/specification/storage-format.md` gives the byte layout.
//!
//! It has no write-ahead log: after a crash it has the rows of its last flush, and its owner derives the rest again
//! from the post log. It has no threads either. Its owner runs one [`MergeTask`] at a time.

mod block;
mod cache;
mod filter;
mod manifest;
mod memtable;
mod merge;
mod reader;
mod rebuild;
mod run;
mod schedule;
mod space;
#[cfg(test)]
mod tests;
mod value_files;
mod writer;

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use smallvec::SmallVec;

use self::cache::BlockCache;
use self::manifest::Manifest;
pub(crate) use self::memtable::{Cell, Memtable};
use self::merge::Merge;
pub(crate) use self::merge::{MergeOutcome, MergeTask};
use self::reader::Version;
pub(crate) use self::reader::{PinnedTree, TreeReader};
use self::run::{Run, RunReader};
use self::space::SpaceSet;
pub(crate) use self::space::{DamagedRows, Space, build_key};
use self::value_files::ValueFile;
use self::writer::RunWriter;
use crate::disk::{Disk, DiskReader, FileName, TreeName};

/// The key of a row, of at most 16 KiB. Keys are compared as byte strings.
pub type RowKey = SmallVec<[u8; 24]>;

/// The space that always exists.
pub(crate) const GLOBAL_SPACE: Space = 0;
/// All runs are merged once this fraction of their bytes belongs to removed spaces.
const GARBAGE_DIVISOR: u64 = 4;

#[derive(Clone, Copy)]
pub(crate) struct TreeOptions {
    pub name: TreeName,
    /// Files with another version are discarded.
    pub layout_version: u32,
    pub cache_bytes: usize,
    /// A flush also rewrites the newest runs, up to this size in total.
    pub absorbed_bytes: u64,
    /// Merges leave the values of a file in place if it has at least this many bytes of them.
    pub min_retained_bytes: u64,
}

pub(crate) struct Tree {
    options: TreeOptions,
    reader: TreeReader,
    /// Its first memtable takes the writes. The others are frozen, and await a flush.
    version: Arc<Version>,
    /// The size of that first memtable. A node asks in every turn.
    unfrozen_bytes: usize,
    header: Vec<u8>,
    spaces: Arc<SpaceSet>,
    /// `spaces` at the last freeze, and at the last flushed one. A crash brings back a space that was removed later.
    frozen_spaces: Arc<SpaceSet>,
    flushed_spaces: Option<Arc<SpaceSet>>,
    next_run: u32,
    /// All runs are merged while the oldest has a lower number.
    min_oldest_run: u32,
    /// Unfinished merges. Each has newer runs than the one before it, is smaller, and goes first.
    merges: Vec<Merge>,
    /// Lowered when a merge fills the disk.
    max_merge_bytes: u64,
    garbage_bytes: u64,
    /// The argument with which `start_merge` last found nothing due, until the tree changes. A node asks in every turn.
    idle_max_bytes: Option<u64>,
    has_unfrozen_removal: bool,
    /// Files that the manifest on disk may need, until the next one is durable.
    orphans: Vec<FileName>,
    /// Flushed memtables. Freeing one takes milliseconds, which a job should spend.
    flushed_memtables: Vec<Arc<Memtable>>,
    /// Former versions, oldest first, each with the files that no later one needs.
    retired: VecDeque<(Weak<Version>, Vec<FileName>)>,
}

impl Tree {
    /// Reads the manifest. Without a usable one, the tree and its header are empty. `files` lists the disk.
    pub fn open(disk: Arc<dyn Disk>, files: &[FileName], options: TreeOptions) -> io::Result<Self> {
        let is_listed = files.contains(&FileName::Manifest(options.name));
        let manifest =
            if is_listed { Manifest::read_file(&*disk, options.name, options.layout_version)? } else { None };
        let Manifest { header, runs, value_files } = manifest.unwrap_or_default();
        let version = Version { memtables: Vec::new(), runs, value_files };
        let numbers = files.iter().filter_map(|name| match *name {
            FileName::Run(tree, number) if tree == options.name => Some(number),
            _ => None,
        });
        let unlisted = numbers.clone().filter(|number| version.list_file_numbers().all(|listed| listed != *number));
        let orphans = unlisted.map(|number| FileName::Run(options.name, number)).collect();
        let next_run = numbers.chain(version.list_file_numbers()).max().unwrap_or(0) + 1;
        Ok(Self { header, orphans, ..Self::new(disk, options, version, next_run) })
    }

    fn new(disk: Arc<dyn Disk>, options: TreeOptions, version: Version, next_run: u32) -> Self {
        let version = Arc::new(Version { memtables: vec![Arc::default()], ..version });
        let cache = Some(Arc::new(BlockCache::new(options.cache_bytes)));
        let runs = RunReader {
            disk: DiskReader::new(disk),
            tree: options.name,
            cache,
            damage_flag: Arc::default(),
            first_run: 0,
        };
        let mut tree = Self {
            options,
            reader: TreeReader { runs, current: Arc::new(Mutex::new(version.clone())) },
            version,
            unfrozen_bytes: 0,
            header: Vec::new(),
            spaces: Arc::default(),
            frozen_spaces: Arc::default(),
            flushed_spaces: None,
            next_run,
            min_oldest_run: 0,
            merges: Vec::new(),
            max_merge_bytes: u64::MAX,
            garbage_bytes: 0,
            idle_max_bytes: None,
            has_unfrozen_removal: false,
            orphans: Vec::new(),
            flushed_memtables: Vec::new(),
            retired: VecDeque::new(),
        };
        tree.add_space(GLOBAL_SPACE);
        tree
    }

    /// Returns the header of the last flush.
    pub fn get_header(&self) -> &[u8] {
        &self.header
    }

    pub fn get_reader(&self) -> &TreeReader {
        &self.reader
    }

    /// Returns a reader of the present runs alone, which is valid until the next task has finished.
    pub fn create_flushed_reader(&self) -> TreeReader {
        let version = Arc::new(Version { memtables: Vec::new(), ..Version::clone(&self.version) });
        TreeReader { runs: self.reader.runs.clone(), current: Arc::new(Mutex::new(version)) }
    }

    pub fn has_damage_flag(&self) -> bool {
        self.reader.runs.damage_flag.load(Ordering::Relaxed)
    }

    /// Returns whether any read found damage since the last call.
    pub fn take_damage_flag(&self) -> bool {
        let flag = &self.reader.runs.damage_flag;
        flag.load(Ordering::Relaxed) && flag.swap(false, Ordering::Relaxed)
    }

    pub fn get_disk_bytes(&self) -> u64 {
        let retained_sizes = self.version.iterate_retained_files().map(|file| file.byte_count);
        self.version.runs.iter().map(Run::get_byte_count).chain(retained_sizes).sum()
    }

    /// Returns the memory of the rows that were put since the last freeze.
    pub fn get_unfrozen_bytes(&self) -> usize {
        self.unfrozen_bytes
    }

    /// Merges keep only the rows of added spaces. The owner adds its spaces again after each `open`.
    pub fn add_space(&mut self, space: Space) {
        Arc::make_mut(&mut self.spaces).insert_space(space);
    }

    /// Lets merges drop the rows of `space`, which take about `estimated_bytes`. The space must not be used again.
    pub fn remove_space(&mut self, space: Space, estimated_bytes: u64) {
        Arc::make_mut(&mut self.spaces).remove_space(space);
        self.garbage_bytes += estimated_bytes;
        (self.has_unfrozen_removal, self.idle_max_bytes) = (true, None);
    }

    /// Returns whether a flush would let a merge free much space.
    pub fn needs_flush_to_reclaim(&self) -> bool {
        self.has_unfrozen_removal && self.has_much_garbage()
    }

    /// Has `start_merge` merge all runs, which drops the rows that flushed ones have replaced.
    pub fn request_full_merge(&mut self) {
        (self.min_oldest_run, self.idle_max_bytes) = (self.next_run, None);
    }

    pub fn is_full_merge_pending(&self) -> bool {
        self.version.runs.last().is_some_and(|run| run.number < self.min_oldest_run)
    }

    fn has_much_garbage(&self) -> bool {
        let reclaimable_bytes: u64 = self.version.iterate_retained_files().map(ValueFile::get_reclaimable_bytes).sum();
        self.garbage_bytes + reclaimable_bytes > self.get_disk_bytes() / GARBAGE_DIVISOR
    }

    pub fn put_cell(&mut self, space: Space, key: &[u8], cell: Cell) {
        self.unfrozen_bytes = self.version.memtables[0].put_cell(build_key(space, key), cell);
    }

    /// Forgets all rows. No task may be in flight.
    pub fn clear_rows(&mut self) {
        self.abandon_merges(0);
        self.orphans.extend(self.version.list_file_numbers().map(|number| FileName::Run(self.options.name, number)));
        self.install_version(Version { memtables: vec![Arc::default()], ..Version::default() }, Vec::new());
    }

    /// Makes a crash before the next flush leave an empty tree. It needs no free space.
    pub fn remove_manifest(&mut self) -> io::Result<()> {
        self.reader.runs.disk.disk.remove_file(FileName::Manifest(self.options.name))?;
        self.reader.runs.disk.disk.sync_directory()
    }

    /// Like `freeze_rows`, after adding `rows`, of which none was put since the last freeze.
    pub fn freeze_rows_with(&mut self, rows: Memtable) {
        let mut version = Version::clone(&self.version);
        version.memtables.insert(1, Arc::new(rows));
        self.install_version(version, Vec::new());
        self.freeze_rows();
    }

    /// Ends the set of changes that the next flush writes.
    pub fn freeze_rows(&mut self) {
        let mut version = Version::clone(&self.version);
        version.memtables.insert(0, Arc::default());
        self.install_version(version, Vec::new());
        (self.frozen_spaces, self.has_unfrozen_removal) = (self.spaces.clone(), false);
    }

    /// Adds rows that are newer than all runs and older than all other unflushed rows. No flush may be pending.
    pub fn insert_frozen_rows(&mut self, rows: Memtable) {
        let mut version = Version::clone(&self.version);
        version.memtables.push(Arc::new(rows));
        self.install_version(version, Vec::new());
    }

    pub fn get_next_run_number(&self) -> u32 {
        self.next_run
    }

    pub fn has_frozen_rows(&self) -> bool {
        self.version.memtables.len() > 1
    }

    /// Returns the task that makes the frozen rows and `header` durable together.
    pub fn start_flush(&mut self, header: Vec<u8>) -> MergeTask {
        let totals = self.iterate_run_totals();
        let run_count = totals.take_while(|(_, total)| *total <= self.options.absorbed_bytes).count();
        let merge = self.create_merge(self.version.memtables[1..].to_vec(), run_count, self.frozen_spaces.clone());
        self.create_task(merge, header)
    }

    /// After an error the tree is as before the merge, and frozen rows stay frozen.
    pub fn finish_task(&mut self, MergeOutcome { merge, result }: MergeOutcome) -> io::Result<()> {
        self.idle_max_bytes = None;
        match result {
            Ok(None) => self.merges.push(merge),
            Ok(Some(Manifest { header, runs, value_files })) => {
                let mut memtables = self.version.memtables.clone();
                if merge.is_flush() {
                    memtables.truncate(memtables.len() - merge.inputs.memtables.len());
                    self.flushed_memtables = merge.inputs.memtables;
                    self.flushed_spaces = Some(merge.live_spaces);
                }
                let mut obsolete = if header.is_empty() { Vec::new() } else { std::mem::take(&mut self.orphans) };
                obsolete
                    .extend(merge.files.list_unused_numbers().map(|number| FileName::Run(self.options.name, number)));
                self.header = header;
                self.install_version(Version { memtables, runs, value_files }, obsolete);
            }
            Err(error) => {
                if error.kind() == io::ErrorKind::StorageFull && !merge.is_flush() {
                    self.max_merge_bytes = merge.get_input_bytes() / 2;
                }
                self.orphans.push(merge.get_output_name());
                return Err(error);
            }
        }
        Ok(())
    }

    /// Cancels the unfinished merges of more than `max_bytes`.
    pub fn abandon_merges(&mut self, max_bytes: u64) {
        self.idle_max_bytes = None;
        let abandoned = self.merges.extract_if(.., |merge| merge.get_input_bytes() > max_bytes);
        abandoned.for_each(|merge| self.retired.push_front((Weak::new(), vec![merge.get_output_name()])));
    }

    /// Makes `take_obsolete_files` return `names` once the present readers have ended.
    pub fn retire_files(&mut self, names: Vec<FileName>) {
        self.install_version(Version::clone(&self.version), names);
    }

    pub fn take_flushed_memtables(&mut self) -> Vec<Arc<Memtable>> {
        std::mem::take(&mut self.flushed_memtables)
    }

    pub fn has_retired_files(&self) -> bool {
        self.retired.iter().any(|(_, names)| !names.is_empty())
    }

    /// Returns the files that neither the manifest nor any reader needs.
    pub fn take_obsolete_files(&mut self) -> Vec<FileName> {
        let pop_unused = || self.retired.pop_front_if(|(version, _)| version.strong_count() == 0);
        std::iter::from_fn(pop_unused).flat_map(|(_, files)| files).collect()
    }

    fn create_merge(&mut self, memtables: Vec<Arc<Memtable>>, run_count: usize, live_spaces: Arc<SpaceSet>) -> Merge {
        // Each flush raises the limit, so a merge that filled the disk is tried again after as many new bytes.
        let new_bytes: usize = memtables.iter().map(|memtable| memtable.estimate_bytes()).sum();
        self.max_merge_bytes = self.max_merge_bytes.saturating_add(new_bytes as u64);
        let has_oldest_run = run_count == self.version.runs.len();
        if has_oldest_run {
            self.garbage_bytes = 0;
        }
        let Version { runs, value_files, .. } = &*self.version;
        let inputs = Version { memtables, runs: runs[..run_count].to_vec(), value_files: value_files.clone() };
        self.next_run += 1;
        Merge::new(inputs, has_oldest_run, live_spaces, RunWriter::new(self.options.name, self.next_run - 1))
    }

    fn create_task(&self, merge: Merge, header: Vec<u8>) -> MergeTask {
        let reader = RunReader { cache: None, ..self.reader.runs.clone() };
        let manifest =
            Manifest { header, runs: self.version.runs.clone(), value_files: self.version.value_files.clone() };
        MergeTask { merge, reader, manifest, options: self.options }
    }

    fn install_version(&mut self, version: Version, obsolete_files: Vec<FileName>) {
        self.retired.push_back((Arc::downgrade(&self.version), obsolete_files));
        self.unfrozen_bytes = version.memtables[0].estimate_bytes();
        (self.version, self.idle_max_bytes) = (Arc::new(version), None);
        *self.reader.current.lock().unwrap_or_else(PoisonError::into_inner) = self.version.clone();
    }
}
