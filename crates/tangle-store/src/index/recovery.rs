//! Loads the index and replays the end of the log. Without a usable index, it starts from the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use super::Index;
use super::catalog::{Catalog, scan_resident_rows};
use super::change::{Change, Effect};
use super::schema::{Extent, Header, Loss, get_space};
use crate::copies::file::read_durable_end;
use crate::disk::{Disk, FileName, TreeName};
use crate::limits::INDEX_VERSION;
use crate::log::frame::LogPosition;
use crate::log::last_segment::find_recorded_segment;
use crate::log::record::{LogFile, Marker, TangleNumber};
use crate::log::scanner::RecordScanner;
use crate::log::writer::LogTail;
use crate::tree::Tree;
use crate::{OpenReport, StoreOptions};

pub(crate) struct Recovery {
    pub index: Index,
    pub report: OpenReport,
    pub tail: LogTail,
    /// The length of each segment and pack on the disk.
    pub lengths: BTreeMap<LogFile, u32>,
    pub is_rebuilt: bool,
    /// The index has the arrivals up to this sequence number without any replay or rebuild.
    pub indexed_sequence: u64,
    /// Where the last commit of own posts ended.
    pub durable_end: Option<LogPosition>,
    /// Whether the last replayed frame has posts. Damage to it would count as a torn write.
    pub has_unconfirmed_posts: bool,
    /// Descriptions of everything that was found damaged, including what redundancy made up for.
    pub problems: Vec<String>,
    /// Replayed records with a slot that is damaged or erased.
    pub suspect_extents: Vec<(TangleNumber, Extent)>,
}

impl Recovery {
    /// It writes only the runs of a rebuilt index that exceeds `options.max_memtable_bytes`. An `index_problem` forces
    /// that rebuild.
    pub fn read_disk(
        disk: &Arc<dyn Disk>,
        files: &[FileName],
        options: &StoreOptions,
        index_problem: Option<String>,
    ) -> io::Result<Self> {
        let mut lengths = BTreeMap::new();
        for file in files.iter().copied().filter_map(LogFile::from_name) {
            lengths.insert(file, disk.get_length(file.get_name())?.try_into().unwrap_or(u32::MAX));
        }
        let tree = Tree::open(disk.clone(), files, options.get_tree_options(TreeName::Index, INDEX_VERSION))?;
        let header = postcard::from_bytes(tree.get_header()).unwrap_or_default();
        let mut recovery = Self {
            index: Index::new(tree, header),
            report: OpenReport::default(),
            tail: LogTail::Absent,
            lengths,
            is_rebuilt: false,
            indexed_sequence: 0,
            durable_end: read_durable_end(&**disk)?,
            has_unconfirmed_posts: false,
            problems: Vec::new(),
            suspect_extents: Vec::new(),
        };
        let is_loaded = index_problem.is_none() && recovery.load_resident_rows(files)?;
        recovery.problems.extend(index_problem);
        let is_incomplete = |(file, usage): &(_, &super::FileUsage)| recovery.lengths.get(*file) < Some(&usage.length);
        let mut incomplete_file = recovery.index.header.files.iter().find(is_incomplete).map(|(file, _)| *file);
        recovery.is_rebuilt = !is_loaded || incomplete_file.is_some();
        recovery.indexed_sequence = if recovery.is_rebuilt { 0 } else { recovery.index.header.last_sequence };
        if recovery.is_rebuilt {
            let marker = find_marker(&**disk, &recovery.lengths)?;
            let catalog = Catalog::read_file(&**disk, marker)?;
            // An index that is behind the catalog may be an old copy, which lists files that were compacted since.
            if !is_loaded || catalog.header.as_ref().is_some_and(|header| header.end > recovery.index.header.end) {
                let end = LogPosition { segment: 1, offset: 0 };
                let header = catalog.header.clone().unwrap_or(Header { marker, end, ..Header::default() });
                recovery.index = Index::new(recovery.index.tree, header);
                incomplete_file = catalog.find_incomplete_file(&recovery.lengths);
                recovery.load_catalog(&**disk, catalog)?;
            }
            if let Some(file) = incomplete_file {
                // A file that has only bodies or parts leaves no gap in any log.
                recovery.report_damage(format!("{file} is missing or truncated"));
            }
        }
        recovery.replay_log(&**disk)?;
        if let Some(recorded_segment) = find_recorded_segment(files) {
            recovery.check_last_segment(recorded_segment);
        }
        let end = recovery.index.header.end;
        if recovery.durable_end > Some(end) {
            let name = FileName::Segment(end.segment);
            recovery.report_damage(format!("{name} has lost its commits from offset {}", end.offset));
        }
        if recovery.report.is_damaged {
            recovery.remove_unusable_tangles();
        }
        if recovery.is_rebuilt {
            recovery.rebuild_index(&**disk, options.max_memtable_bytes)?;
        }
        recovery.record_loss();
        Ok(recovery)
    }

    /// Lists the files that an interrupted compaction left.
    pub fn list_unused_files(&self) -> Vec<LogFile> {
        self.lengths.keys().copied().filter(|file| !self.index.header.files.contains_key(file)).collect()
    }

    pub(super) fn report_damage(&mut self, problem: String) {
        self.report.is_damaged = true;
        self.problems.push(problem);
    }

    /// Returns false if the index is missing, outdated or damaged.
    fn load_resident_rows(&mut self, files: &[FileName]) -> io::Result<bool> {
        let (index, name) = (&mut self.index, FileName::Manifest(TreeName::Index));
        if index.tree.get_header().is_empty() {
            self.problems.extend(files.contains(&name).then(|| format!("{name} is damaged or has another version")));
            return Ok(false);
        }
        let reader = index.tree.get_reader().clone();
        let result = scan_resident_rows(&reader.pin_version())
            .try_for_each(|row| row.and_then(|(key, value)| index.load_row(&key, &value)));
        index.header.dropped_tangles.iter().for_each(|tangle| index.tree.add_space(get_space(*tangle)));
        match result {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => self.problems.push(error.to_string()),
            result => return result.map(|()| true),
        }
        Ok(false)
    }

    fn load_catalog(&mut self, disk: &dyn Disk, catalog: Catalog) -> io::Result<()> {
        if !catalog.is_intact {
            self.report_damage(format!("the index is unusable, and {} is missing or damaged", FileName::Catalog));
            self.replay_descriptions(disk)?;
        }
        catalog.rows.iter().try_for_each(|(key, value)| self.index.load_row(key, value))
    }

    /// Recovers the tangles and values that the remaining files before the catalog's position describe.
    fn replay_descriptions(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let Header { marker, end, .. } = self.index.header;
        let last_file = LogFile::Segment(end.segment);
        for (&file, &length) in self.lengths.range(LogFile::Pack(0)..).chain(self.lengths.range(..=last_file)) {
            let length = if file == last_file { length.min(end.offset) } else { length };
            let mut scanner = RecordScanner::new(file, marker, 0..length);
            while let Some(record) = scanner.read_next_record(disk)? {
                let change = Change::from_record(&record);
                if matches!(change.effect, Some(Effect::Tangle(..) | Effect::DropTangle(_) | Effect::Value(..))) {
                    self.index.apply_change(change);
                }
            }
        }
        Ok(())
    }

    /// Removes the tangles whose ID is lost, and those whose `DropTangle` record is lost although they were replaced.
    fn remove_unusable_tangles(&mut self) {
        let mut ids = BTreeSet::new();
        let tangles = self.index.tangles.iter().rev();
        let unusable = tangles.filter(|(_, indexed)| indexed.id.is_none_or(|id| !ids.insert(id)));
        for number in unusable.map(|(number, _)| number).collect::<Vec<_>>() {
            self.report_damage(format!("the description of tangle number {} is lost", number.0));
            self.index.remove_tangle(number);
        }
    }

    fn rebuild_index(&mut self, disk: &dyn Disk, max_memtable_bytes: usize) -> io::Result<()> {
        let Header { files, end, first_segment, .. } = &mut self.index.header;
        files.retain(|file, _| self.lengths.contains_key(file));
        for (&file, &length) in self.lengths.range(LogFile::Segment(*first_segment)..) {
            files.entry(file).or_default().length =
                if file == LogFile::Segment(end.segment) { end.offset } else { length };
        }
        self.index.tree.clear_rows();
        self.index.rebuild_rows(disk, max_memtable_bytes)?;
        let gap_count = self.index.tangles.values().filter(|indexed| indexed.has_gap).count();
        if gap_count > 0 {
            self.report_damage(format!("records of {gap_count} tangles are missing or damaged"));
        }
        Ok(())
    }

    fn record_loss(&mut self) {
        let Header { loss, end, .. } = self.index.header;
        let mut earlier = loss.filter(|loss| loss.position == end);
        if earlier.is_some_and(|loss| loss.is_damaged) {
            self.report_damage("the last recovery found damaged records".to_owned());
        }
        let earlier_torn_bytes = earlier.map_or(0, |loss| loss.torn_bytes);
        self.report.torn_bytes = if let LogTail::Torn(length) = self.tail { length.into() } else { earlier_torn_bytes };
        if self.report.is_damaged {
            earlier = Some(Loss { position: end, is_damaged: true, torn_bytes: 0 });
        }
        self.index.header.loss = earlier;
    }
}

/// Returns the marker that starts the first file with an intact first record, or a new one.
fn find_marker(disk: &dyn Disk, lengths: &BTreeMap<LogFile, u32>) -> io::Result<Marker> {
    let new_marker = disk.generate_marker();
    let catalog = disk.get_length(FileName::Catalog).ok().map(|length| (LogFile::Catalog, length as u32));
    for (file, length) in catalog.into_iter().chain(lengths.clone()) {
        if let Some(record) = RecordScanner::new(file, new_marker, 0..length).read_next_record(disk)? {
            return Ok(record.get_marker());
        }
    }
    Ok(new_marker)
}
