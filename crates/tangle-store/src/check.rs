//! The offline integrity check.

use serde::Serialize;
use tangle_core::{Post, TangleId, verify_posts};

use crate::disk::{Disk, read_if_intact};
use crate::limits::MAX_BATCH_POSTS;
use crate::log::recovery::Recovery;
use crate::log::snapshot::{SNAPSHOT_FILES, decode_snapshot};
use crate::reader::TangleReader;
use crate::{Result, StoreError};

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

/// Reads every live record, recomputes every post ID and verifies every signature. It changes nothing.
pub fn check_store(disk: &dyn Disk) -> Result<CheckReport> {
    check_records(disk, CheckDepth::Signatures)
}

#[derive(Clone, Copy)]
pub(crate) enum CheckDepth {
    Ids,
    Signatures,
}

pub(crate) fn check_records(disk: &dyn Disk, depth: CheckDepth) -> Result<CheckReport> {
    let Recovery { index, report: open_report, mut problems, .. } = Recovery::read_disk(disk, false)?;
    if open_report.was_empty {
        return Err(StoreError::NotAStore);
    }
    for name in SNAPSHOT_FILES {
        let problem = format!("{name} fails its checksum");
        let is_damaged =
            read_if_intact(disk, name, 0)?.is_some_and(|snapshot| decode_snapshot(&snapshot, false).is_none());
        if is_damaged && !problems.contains(&problem) {
            problems.push(problem);
        }
    }
    let mut report = CheckReport {
        tangle_count: index.tangles.len(),
        value_count: index.values.len(),
        torn_bytes: open_report.torn_bytes,
        problems,
        ..CheckReport::default()
    };
    for (&number, indexed) in &index.tangles {
        let Some(id) = indexed.id else { continue };
        let reader = TangleReader { disk, id, number, indexed };
        let (intact_count, count) = (count_intact_posts(reader, depth)?, indexed.get_count());
        report.post_count += u64::from(intact_count);
        let problem = if intact_count < count {
            format!("tangle {id}: {} of {count} posts are damaged", count - intact_count)
        } else if reader.read_held()?.is_damaged {
            format!("tangle {id}: a record of held posts is damaged")
        } else {
            continue;
        };
        report.damaged_tangles.push(id);
        report.problems.push(problem);
    }
    Ok(report)
}

fn count_intact_posts(reader: TangleReader, depth: CheckDepth) -> Result<u32> {
    let count_valid = |posts: Vec<Post>| match depth {
        CheckDepth::Ids => posts.len(),
        CheckDepth::Signatures => verify_posts(posts).0.len(),
    };
    let (mut batch, mut intact_count) = (Vec::<Post>::new(), 0);
    reader.scan_posts(None, |_, posts| {
        batch.extend(posts);
        if batch.len() >= MAX_BATCH_POSTS {
            intact_count += count_valid(std::mem::take(&mut batch));
        }
    })?;
    Ok((intact_count + count_valid(batch)) as u32)
}
