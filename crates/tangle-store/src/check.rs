//! The offline integrity check.

use std::sync::Arc;

use serde::Serialize;
use tangle_core::{Post, TangleId, verify_posts};

use crate::blob_faults::BlobFaults;
use crate::disk::{Disk, FileName, TreeName};
use crate::format::{is_format_file_damaged, read_format_version};
use crate::index::catalog::Catalog;
use crate::index::recovery::Recovery;
use crate::index::schema::Header;
use crate::limits::MAX_BATCH_POSTS;
use crate::log::record::LogFile;
use crate::log::scanner::{RecordScanner, Scanned};
use crate::reader::TangleReader;
use crate::salvage::{RecordState, Salvaged};
use crate::tree::DamagedRows;
use crate::{Result, StoreError, StoreOptions};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CheckReport {
    pub tangle_count: usize,
    /// Log entries that hash to their IDs and have valid signatures.
    pub post_count: u64,
    pub value_count: usize,
    /// Bytes of an interrupted commit at the end of the log. The next commit removes them.
    pub torn_bytes: u64,
    pub damaged_tangles: Vec<TangleId>,
    /// One description for each fault. Empty if the store is intact.
    pub problems: Vec<String>,
}

#[derive(Clone, Copy)]
pub(crate) enum CheckDepth {
    Ids,
    Signatures,
}

/// Reads every post, recomputes its ID and verifies its signature, and checks its stored body and parts, and every other record. It changes nothing, except that it first migrates a
/// store of an older format.
pub fn check_store(disk: Arc<dyn Disk>) -> Result<CheckReport> {
    check_records(&disk, CheckDepth::Signatures)
}

pub(crate) fn check_records(disk: &Arc<dyn Disk>, depth: CheckDepth) -> Result<CheckReport> {
    if read_format_version(&**disk)? == 1 {
        crate::format::prepare_store(disk)?;
    }
    let mut files = disk.list_files()?;
    match check_files(disk, &files, depth) {
        Err(StoreError::Io(error)) if DamagedRows::find_in(&error).is_some() => {
            files.retain(|name| *name != FileName::Manifest(TreeName::Index));
            let mut report = check_files(disk, &files, depth)?;
            report.problems.push(error.to_string());
            Ok(report)
        }
        result => result,
    }
}

fn check_files(disk: &Arc<dyn Disk>, files: &[FileName], depth: CheckDepth) -> Result<CheckReport> {
    let options = StoreOptions { max_memtable_bytes: usize::MAX, ..StoreOptions::for_relay() };
    let Recovery { index, report: open_report, mut problems, is_rebuilt, .. } =
        Recovery::read_disk(disk, files, &options, None)?;
    if is_format_file_damaged(&**disk)? {
        problems.push(format!("{} is damaged", FileName::Format));
    }
    if !Catalog::read_file(&**disk, index.header.marker)?.is_intact {
        problems.push(format!("{} is missing or damaged", FileName::Catalog));
    }
    let mut report = CheckReport {
        tangle_count: index.tangles.len(),
        value_count: index.values.len(),
        torn_bytes: open_report.torn_bytes,
        problems,
        ..CheckReport::default()
    };
    for (number, indexed) in index.tangles.iter() {
        let Some(reader) = TangleReader::new(index.tree.get_reader(), number, indexed.clone()) else { continue };
        let reader = TangleReader {
            erasures: index.list_durable_erasures(number),
            own_identity: index.get_own_identity(),
            may_have_evicted_texts: index.get_own_identity().is_some(),
            ..reader
        };
        let (id, (intact_count, is_intact), count) =
            (reader.id, count_intact_posts(&reader, depth)?, reader.indexed.count);
        report.post_count += u64::from(intact_count);
        let BlobFaults { corrections, lost_blobs, .. } = std::mem::take(&mut *reader.faults.lock());
        let problem = if intact_count < count {
            format!("tangle {id}: {} of {count} posts are damaged", count - intact_count)
        } else if !lost_blobs.is_empty() {
            format!("tangle {id}: {} bodies or slices of parts are damaged or lost", lost_blobs.len())
        } else if !is_intact || !corrections.is_empty() {
            format!("tangle {id}: a record has a damaged byte, which a repair can correct")
        } else if reader.read_held()?.is_damaged {
            format!("tangle {id}: a record of held posts is damaged")
        } else {
            continue;
        };
        report.damaged_tangles.push(id);
        report.problems.push(problem);
    }
    if matches!(depth, CheckDepth::Signatures) && report.problems.is_empty() {
        report.problems = list_damaged_ranges(&**disk, &index.header, is_rebuilt)?;
    }
    Ok(report)
}

/// Reads every record of the log. The index has a copy of each value, so no other read finds damage to their records.
fn list_damaged_ranges(disk: &dyn Disk, header: &Header, is_rebuilt: bool) -> Result<Vec<String>> {
    let mut problems = Vec::new();
    // A rebuilt index also lists the torn pack of an interrupted compaction.
    for (&file, usage) in header.files.iter().filter(|(file, _)| !is_rebuilt || matches!(file, LogFile::Segment(_))) {
        let mut scanner = RecordScanner::new(file, header.marker, 0..usage.length);
        while let Some(scanned) = scanner.read_next(disk)? {
            let offset = match scanned {
                Scanned::Record(record) if !record.is_corrected => continue,
                Scanned::Record(record) => record.location.offset,
                Scanned::Gap(range) => range.start,
            };
            problems.push(format!("{file} has a damaged record at offset {offset}"));
        }
    }
    Ok(problems)
}

/// Returns the number of posts that can be rebuilt, and whether all records are intact. Damaged bodies and parts go
/// to the `faults` of `reader`.
fn count_intact_posts(reader: &TangleReader, depth: CheckDepth) -> Result<(u32, bool)> {
    let count_valid = |posts: Vec<Post>| match depth {
        CheckDepth::Ids => posts.len(),
        CheckDepth::Signatures => verify_posts(posts).0.len(),
    };
    let (mut batch, mut intact_count, mut are_all_intact) = (Vec::new(), 0, true);
    reader.scan_posts_and_parts(|_, entries, state| {
        are_all_intact &= state == RecordState::Intact;
        batch.extend(
            entries
                .into_iter()
                .filter_map(|(_, entry)| if let Salvaged::Post(post) = entry { Some(post) } else { None }),
        );
        if batch.len() >= MAX_BATCH_POSTS {
            intact_count += count_valid(std::mem::take(&mut batch));
        }
    })?;
    Ok(((intact_count + count_valid(batch)) as u32, are_all_intact))
}
