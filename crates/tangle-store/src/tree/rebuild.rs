//! Builds a tree from nothing on one thread, and lets it replace a damaged one.

use std::io;

use super::Tree;
use super::reader::Version;
use crate::disk::FileName;

impl Tree {
    /// Flushes all rows and runs the due merges on the calling thread. With an empty `header`, no manifest is written,
    /// so that a crash leaves the former tree.
    pub fn flush_blocking(&mut self, header: Vec<u8>) -> io::Result<()> {
        let merges_runs = header.is_empty();
        self.freeze_rows();
        let mut next_task = Some(self.start_flush(header));
        while let Some(task) = next_task {
            self.finish_task(task.run())?;
            next_task = merges_runs.then(|| self.start_merge(u64::MAX)).flatten();
        }
        self.take_obsolete_files().into_iter().for_each(|name| drop(self.reader.runs.disk.disk.remove_file(name)));
        Ok(())
    }

    /// Returns an empty tree to take the place of this one. This one must start no task until `finish_successor`.
    pub fn create_successor(&mut self) -> Self {
        self.abandon_merges(0);
        Self::new(self.reader.runs.disk.disk.clone(), self.options, Version::default(), self.next_run)
    }

    /// Replaces the runs and the frozen rows with the runs of `successor` if it `is_complete`, or else discards those.
    pub fn finish_successor(&mut self, mut successor: Self, is_complete: bool) {
        self.next_run = successor.next_run;
        let discarded = if is_complete { &self.version } else { &successor.version };
        self.orphans.extend(discarded.list_file_numbers().map(|number| FileName::Run(self.options.name, number)));
        self.orphans.append(&mut successor.take_obsolete_files());
        self.orphans.append(&mut successor.orphans);
        if is_complete {
            let version =
                Version { memtables: self.version.memtables[..1].to_vec(), ..Version::clone(&successor.version) };
            let obsolete_files = std::mem::take(&mut self.orphans);
            self.install_version(version, obsolete_files);
            (self.header, self.flushed_spaces) = (successor.header, Some(self.frozen_spaces.clone()));
            self.take_damage_flag();
        }
    }
}
