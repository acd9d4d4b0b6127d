//! Export files. The input is read as a file, and its parts are read as records with correct checksums.

use std::sync::Arc;

use tangle_core::encode_posts;
use tangle_device::ExportReader;
use tangle_store::Source;

use crate::session::{SESSION, open_store};
use crate::{join_parts, split_parts};

const HEADER: &[u8] = b"tangle-export\n\x01";

fn build_file(input: &[u8]) -> Vec<u8> {
    let (mut file, mut hasher) = (HEADER.to_vec(), blake3::Hasher::new());
    hasher.update(HEADER);
    for payload in split_parts(input).chain([&[][..]]) {
        let record = [&(payload.len() as u32).to_le_bytes(), payload].concat();
        file.extend(record.iter().chain(hasher.update(&record).finalize().as_bytes()));
    }
    file
}

fn import_file(file: &[u8]) -> tangle_device::Result<()> {
    let (mut reader, mut store) = (ExportReader::new(file)?, open_store(Arc::default()));
    while let Some((feed, posts)) = reader.read_chunk()? {
        store.submit(feed, posts, Source(0)).unwrap();
        store.run_until_idle().unwrap();
    }
    Ok(())
}

pub fn check_export(input: &[u8]) -> bool {
    import_file(input).is_ok() || import_file(&build_file(input)).is_ok()
}

pub fn list_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (feed, posts) in SESSION.list_logs() {
        let records = join_parts(posts.chunks(4).map(|posts| [&feed.as_bytes()[..], &encode_posts(posts)].concat()));
        seeds.extend([build_file(&records), records]);
    }
    seeds
}
