//! The token with which `network init` and `add-relay` mark the configuration of a relay that has never run.
//!
//! An empty store without a run file is otherwise the same on a relay's first start and on a new machine. The token is a
//! comment, so that every release reads the file, and it is overwritten in place, so that the file keeps its owner and links.

use std::os::unix::fs::FileExt;
use std::path::Path;

/// A line of the file.
pub(crate) const FIRST_START_TOKEN: &str = "# The relay overwrites this line at its first start.\n";
const CONSUMED_TOKEN: &str = "# The first start of this relay or network is over. \n";
const _: () = assert!(FIRST_START_TOKEN.len() == CONSUMED_TOKEN.len());

fn find_token(path: &Path) -> Option<usize> {
    std::fs::read_to_string(path).ok()?.find(FIRST_START_TOKEN.trim_end())
}

pub(crate) fn has_first_start_token(path: &Path) -> bool {
    find_token(path).is_some()
}

/// Overwrites the token in the configuration file `path`, if that has one.
pub fn consume_first_start_token(path: &Path) -> std::io::Result<()> {
    let Some(offset) = find_token(path) else { return Ok(()) };
    let file = std::fs::OpenOptions::new().write(true).open(path)?;
    file.write_all_at(CONSUMED_TOKEN.trim_end_matches('\n').as_bytes(), offset as u64)?;
    file.sync_data()
}
