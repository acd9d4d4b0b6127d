//! Store files. The parts of the input are the contents of `FILE_NAMES`; an empty part is a missing file.
//!
//! Checksums are not repaired, because these files come from a failing disk and not from a peer.

use std::sync::Arc;

use tangle_core::verify_posts;
use tangle_store::{Disk, FileName, MemoryDisk, Store, StoreOptions, TreeName, check_store};

use crate::session::{SESSION, open_store};
use crate::{join_parts, split_parts};

/// The files of format 1 come first.
const FILE_NAMES: [FileName; 7] = [
    FileName::Format,
    FileName::Snapshot(0),
    FileName::Snapshot(1),
    FileName::Segment(1),
    FileName::Catalog,
    FileName::Manifest(TreeName::Index),
    FileName::Run(TreeName::Index, 1),
];

/// Whatever the store returns must be intact, and a store that opened once must open again.
pub fn check_files(input: &[u8]) -> bool {
    let disk = Arc::new(MemoryDisk::new());
    for (name, contents) in FILE_NAMES.into_iter().zip(split_parts(input)).filter(|(_, part)| !part.is_empty()) {
        disk.replace_file(name, contents).unwrap();
    }
    let check_result = check_store(disk.clone());
    let Ok(mut store) = Store::open(disk.clone(), StoreOptions::for_device()) else { return false };
    let mut is_intact = check_result.is_ok() && !store.get_open_report().is_damaged;
    let tangles: Vec<_> = store.list_tangles().into_iter().collect();
    for tangle in tangles {
        is_intact &= store.read_graph(&tangle, |_| ()).is_ok();
        if let Ok(posts) = store.read_posts(&tangle, 0..u32::MAX, usize::MAX) {
            assert!(verify_posts(posts).1.is_empty(), "the store returned a damaged post");
        }
    }
    is_intact &= store.list_arrivals(0, 100).is_ok();
    store.run_until_idle().unwrap();
    store.close().unwrap();
    open_store(disk);
    is_intact
}

/// Returns a store that is replayed from its log, and the same store with an index.
pub fn list_seeds() -> Vec<Vec<u8>> {
    let disk = Arc::new(SESSION.disks[0].copy_contents());
    let is_derived = |name: &FileName| matches!(name, FileName::Manifest(_) | FileName::Run(..));
    disk.list_files().unwrap().into_iter().filter(is_derived).for_each(|name| disk.remove_file(name).unwrap());
    let encode_disk = || join_parts(FILE_NAMES.map(|name| disk.read_to_end(name, 0).unwrap_or_default()));
    let without_index = encode_disk();
    open_store(disk.clone()).close().unwrap();
    assert!(disk.get_length(FileName::Run(TreeName::Index, 1)).is_ok(), "the store wrote no index");
    vec![without_index, encode_disk()]
}
