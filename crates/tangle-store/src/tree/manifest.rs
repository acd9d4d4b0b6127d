//! The manifest: the file that lists a tree's runs. Replacing it is what commits a flush or a merge.

use std::io;

use serde::{Deserialize, Serialize};
use tangle_core::append_serialized;

use super::run::Run;
use super::space::SpaceFilter;
use super::value_files::ValueFile;
use crate::disk::{Disk, FileName, TreeName, read_if_intact};
use crate::serialization::compute_checksum;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Belongs to the tree's owner.
    pub header: Vec<u8>,
    pub runs: Vec<Run>,
    /// It follows the other fields, together with the runs' filters. Earlier releases neither write nor read those.
    #[serde(skip)]
    pub value_files: Vec<ValueFile>,
}

impl Manifest {
    /// Returns `None` if the file is missing or damaged, or if its layout is not `layout_version`.
    pub fn read_file(disk: &dyn Disk, tree: TreeName, layout_version: u32) -> io::Result<Option<Self>> {
        Ok(read_if_intact(disk, FileName::Manifest(tree), 0)?.and_then(|bytes| {
            let (contents, checksum) = bytes.split_last_chunk()?;
            let ((version, mut manifest), rest) = postcard::take_from_bytes::<(u32, Self)>(contents).ok()?;
            if !rest.is_empty() {
                let filters: Vec<SpaceFilter>;
                (manifest.value_files, filters) = postcard::from_bytes(rest).ok()?;
                manifest.runs.iter_mut().zip(filters).for_each(|(run, filter)| run.spaces = filter);
            }
            (compute_checksum(contents) == *checksum && version == layout_version).then_some(manifest)
        }))
    }

    pub fn write_file(&self, disk: &dyn Disk, tree: TreeName, layout_version: u32) -> io::Result<()> {
        let mut bytes = Vec::new();
        append_serialized(&(layout_version, self), &mut bytes);
        append_serialized(&(&self.value_files, Vec::from_iter(self.runs.iter().map(|run| &run.spaces))), &mut bytes);
        bytes.extend(compute_checksum(&bytes));
        // The names of the runs must be durable first.
        disk.sync_directory()?;
        disk.replace_file_through(FileName::MaintenanceTemporary, FileName::Manifest(tree), &bytes)?;
        disk.sync_directory()
    }
}
