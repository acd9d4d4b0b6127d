//! A deterministic in-memory disk with fault injection.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, FileName, Overwrite};
use crate::store::blocking::assert_may_block;

/// Smaller than a real sector, so that short writes also tear out of order.
const SECTOR_BYTES: usize = 64;
const CACHE_PAGE_BYTES: u64 = 512;
const EIO: i32 = 5;

/// A disk that tracks which contents and names are durable, and can lose the rest.
#[derive(Debug, Default)]
pub struct MemoryDisk {
    state: Mutex<State>,
}

type Directory = BTreeMap<FileName, usize>;

#[derive(Clone, Debug, Default)]
struct State {
    inodes: Vec<Inode>,
    directory: Directory,
    /// The states of the directory since it was last synced, oldest first, without the current one.
    unsynced_directories: Vec<Directory>,
    capacity: Option<u64>,
    call_count: u64,
    failing_calls: Range<u64>,
    read_count: u64,
    failing_reads: Range<u64>,
    unreadable_ranges: Vec<(FileName, Range<u64>)>,
    /// The pages that were read since `drop_cache`. `None` if everything is cached.
    cached_pages: Option<BTreeSet<(FileName, u64)>>,
    marker_count: u64,
}

/// The durable contents are `data[..synced_length]` followed by `synced_suffix`, with `lost_range` zeroed.
#[derive(Clone, Debug, Default)]
struct Inode {
    data: Vec<u8>,
    synced_length: usize,
    synced_suffix: Vec<u8>,
    /// The former value of each byte that `overwrite_durably` has changed since the last sync, by offset.
    overwritten_bytes: BTreeMap<usize, u8>,
    /// Pages that a failed fsync marked clean without writing them, as Linux does.
    lost_range: Range<usize>,
    /// Erased ranges, which take no space: the length of each by its offset.
    holes: BTreeMap<usize, usize>,
}

impl Inode {
    /// Must precede any change at or after `offset`.
    fn mark_dirty(&mut self, offset: usize) {
        if offset < self.synced_length {
            self.synced_suffix.splice(..0, self.data[offset..self.synced_length].iter().copied());
            self.synced_length = offset;
        }
    }

    fn set_length(&mut self, length: usize) {
        self.mark_dirty(length);
        self.data.resize(length, 0);
        self.lost_range = self.lost_range.start.min(length)..self.lost_range.end.min(length);
    }

    fn mark_synced(&mut self) {
        self.overwritten_bytes.clear();
        self.synced_length = self.data.len();
        self.synced_suffix.clear();
    }

    fn lose_unsynced_writes(&mut self, rng: &mut ChaCha8Rng) {
        let lost_range = std::mem::take(&mut self.lost_range);
        self.data[lost_range].fill(0);
        match rng.random_range(0..5) {
            0 => {}
            1 => self.data.truncate(rng.random_range(self.synced_length..=self.data.len())),
            2 => {
                for sector in self.data[self.synced_length..].chunks_mut(SECTOR_BYTES) {
                    if rng.random_ratio(1, 4) {
                        sector.fill(0);
                    }
                }
            }
            _ => {
                self.data.truncate(self.synced_length);
                self.data.append(&mut self.synced_suffix);
            }
        }
        for (&offset, &value) in self.overwritten_bytes.range(..self.synced_length).filter(|_| rng.random()) {
            self.data[offset] = value;
        }
        self.mark_synced();
    }
}

impl State {
    fn get_inode(&mut self, name: FileName) -> io::Result<&mut Inode> {
        let number = *self.directory.get(&name).ok_or(io::ErrorKind::NotFound)?;
        Ok(&mut self.inodes[number])
    }

    fn get_used_bytes(&self) -> u64 {
        let inodes = self.directory.values().map(|&number| &self.inodes[number]);
        inodes.map(|inode| inode.data.len().saturating_sub(inode.holes.values().sum()) as u64).sum()
    }

    /// Counts a call, and returns its injected error, if any.
    fn count_call(&mut self) -> io::Result<()> {
        self.call_count += 1;
        match self.failing_calls.contains(&(self.call_count - 1)) {
            true => Err(io::Error::other("injected I/O failure")),
            false => Ok(()),
        }
    }

    fn read_at(&mut self, name: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.count_call()?;
        let end = offset + buffer.len() as u64;
        self.read_count += 1;
        let overlaps = |(file, range): &(_, Range<u64>)| *file == name && range.start < end && offset < range.end;
        if self.failing_reads.contains(&(self.read_count - 1)) || self.unreadable_ranges.iter().any(overlaps) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let data = &self.get_inode(name)?.data;
        buffer.copy_from_slice(data.get(offset as usize..end as usize).ok_or(io::ErrorKind::UnexpectedEof)?);
        if let Some(cached_pages) = &mut self.cached_pages {
            cached_pages.extend(iterate_pages(name, offset..end));
        }
        Ok(())
    }

    fn change_directory(&mut self) -> &mut Directory {
        self.unsynced_directories.push(self.directory.clone());
        &mut self.directory
    }
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// Simulates a power loss: each file's unsynced writes are kept, lost or torn, and each unsynced
    /// directory change is kept or undone. Drop the store and its jobs first.
    pub fn crash(&self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut state = self.lock_state();
        let mut directories = std::mem::take(&mut state.unsynced_directories);
        directories.push(state.directory.clone());
        state.directory = directories[0].clone();
        for [before, after] in directories.array_windows().filter(|_| rng.random()) {
            state.directory.retain(|name, _| after.contains_key(name) || !before.contains_key(name));
            state.directory.extend(after.iter().filter(|(name, number)| before.get(name) != Some(number)));
        }
        state.inodes.iter_mut().for_each(|inode| inode.lose_unsynced_writes(&mut rng));
    }

    /// Returns an independent copy with no injected faults. Crash it and open it later to simulate a rollback.
    pub fn copy_contents(&self) -> Self {
        let mut state = State { capacity: None, failing_calls: 0..0, ..self.lock_state().clone() };
        // Like a real copy, it does not repeat the random numbers of the original.
        state.marker_count += 1 << 16;
        let copy = Self { state: Mutex::new(state) };
        copy.clear_read_errors();
        copy
    }

    /// Limits the total size of the files. A write past the limit is partial and fails with `StorageFull`.
    pub fn set_capacity(&self, capacity: Option<u64>) {
        self.lock_state().capacity = capacity;
    }

    /// Makes the calls whose numbers are in `calls` fail. `get_call_count` returns the next call's number.
    pub fn set_failing_calls(&self, calls: Range<u64>) {
        self.lock_state().failing_calls = calls;
    }

    pub fn get_call_count(&self) -> u64 {
        self.lock_state().call_count
    }

    /// Makes the reads whose numbers are in `reads` fail with `EIO`. `get_read_count` returns the next read's number.
    pub fn set_failing_reads(&self, reads: Range<u64>) {
        self.lock_state().failing_reads = reads;
    }

    pub fn get_read_count(&self) -> u64 {
        self.lock_state().read_count
    }

    /// Makes every read that overlaps `range` of a file fail with `EIO`, until `clear_read_errors`.
    pub fn set_unreadable_range(&self, name: FileName, range: Range<u64>) {
        self.lock_state().unreadable_ranges.push((name, range));
    }

    /// Makes `read_cached_at` fail with `WouldBlock` for all bytes until `read_at` has read them.
    pub fn drop_cache(&self) {
        self.lock_state().cached_pages = Some(BTreeSet::new());
    }

    pub fn clear_read_errors(&self) {
        let mut state = self.lock_state();
        state.failing_reads = 0..0;
        state.unreadable_ranges.clear();
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.lock_state().get_used_bytes()
    }

    /// Inverts one stored byte.
    pub fn corrupt_byte(&self, name: FileName, offset: u64) -> io::Result<()> {
        *self.lock_state().get_inode(name)?.data.get_mut(offset as usize).ok_or(io::ErrorKind::UnexpectedEof)? ^= 0xff;
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn start_call(&self) -> io::Result<MutexGuard<'_, State>> {
        assert_may_block();
        let mut state = self.lock_state();
        state.count_call()?;
        Ok(state)
    }
}

fn iterate_pages(name: FileName, range: Range<u64>) -> impl Iterator<Item = (FileName, u64)> {
    (range.start / CACHE_PAGE_BYTES..range.end.div_ceil(CACHE_PAGE_BYTES)).map(move |page| (name, page))
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<FileName>> {
        Ok(self.start_call()?.directory.keys().copied().collect())
    }

    fn get_length(&self, name: FileName) -> io::Result<u64> {
        Ok(self.start_call()?.get_inode(name)?.data.len() as u64)
    }

    fn read_at(&self, name: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        assert_may_block();
        self.lock_state().read_at(name, offset, buffer)
    }

    fn read_cached_at(&self, name: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut pages = iterate_pages(name, offset..offset + buffer.len() as u64);
        if self.lock_state().cached_pages.as_ref().is_some_and(|cached| !pages.all(|page| cached.contains(&page))) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.lock_state().read_at(name, offset, buffer)
    }

    fn create_file(&self, name: FileName) -> io::Result<()> {
        let mut state = self.start_call()?;
        if let Ok(inode) = state.get_inode(name) {
            inode.set_length(0);
            return Ok(());
        }
        let number = state.inodes.len();
        state.inodes.push(Inode::default());
        state.change_directory().insert(name, number);
        Ok(())
    }

    fn write_at(&self, name: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut state = self.lock_state();
        let mut result = state.count_call();
        let mut written = if result.is_ok() { data } else { &data[..data.len() / 2] };
        if let Some(free_bytes) = state.capacity.map(|capacity| capacity.saturating_sub(state.get_used_bytes()))
            && written.len() as u64 > free_bytes
        {
            written = &written[..free_bytes as usize];
            result = Err(io::ErrorKind::StorageFull.into());
        }
        let inode = state.get_inode(name)?;
        let range = offset as usize..offset as usize + written.len();
        inode.mark_dirty(range.start);
        inode.data.resize(inode.data.len().max(range.end), 0);
        inode.data[range].copy_from_slice(written);
        result
    }

    /// Unlike after `write_at`, a crash can revert only the overwritten bytes, and not tear the synced sectors after them.
    fn overwrite_durably(&self, name: FileName, overwrites: &[Overwrite]) -> io::Result<()> {
        for overwrite in overwrites {
            match *overwrite {
                Overwrite::Zeros { offset, length } => self.erase_range(name, offset, length)?,
                Overwrite::Byte { offset, value } => {
                    let mut state = self.start_call()?;
                    let inode = state.get_inode(name)?;
                    let byte = inode.data.get_mut(offset as usize).ok_or(io::ErrorKind::UnexpectedEof)?;
                    inode.overwritten_bytes.entry(offset as usize).or_insert(std::mem::replace(byte, value));
                }
            }
        }
        self.sync_file(name)
    }

    fn erase_range(&self, name: FileName, offset: u64, length: u64) -> io::Result<()> {
        let (mut state, range) = (self.start_call()?, offset as usize..(offset + length) as usize);
        let inode = state.get_inode(name)?;
        inode.data.get_mut(range.clone()).ok_or(io::ErrorKind::UnexpectedEof)?.fill(0);
        let overlapping = inode.holes.extract_if(..range.end, |start, length| start + *length > range.start);
        let hole = overlapping
            .fold(range.clone(), |hole, (start, length)| hole.start.min(start)..hole.end.max(start + length));
        inode.holes.insert(hole.start, hole.len());
        Ok(())
    }

    fn set_length(&self, name: FileName, length: u64) -> io::Result<()> {
        self.start_call()?.get_inode(name)?.set_length(length as usize);
        Ok(())
    }

    fn sync_file(&self, name: FileName) -> io::Result<()> {
        let mut state = self.lock_state();
        let result = state.count_call();
        let inode = state.get_inode(name)?;
        if result.is_err() {
            if inode.synced_length == inode.data.len() {
                return result;
            }
            let start = if inode.lost_range.is_empty() { inode.synced_length } else { inode.lost_range.start };
            inode.lost_range = start.min(inode.synced_length)..inode.data.len();
        }
        inode.mark_synced();
        result
    }

    fn rename_file(&self, source: FileName, destination: FileName) -> io::Result<()> {
        let mut state = self.start_call()?;
        let directory = state.change_directory();
        let number = directory.remove(&source).ok_or(io::ErrorKind::NotFound)?;
        directory.insert(destination, number);
        Ok(())
    }

    fn remove_file(&self, name: FileName) -> io::Result<()> {
        self.start_call()?.change_directory().remove(&name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let state = &mut *self.start_call()?;
        state.unsynced_directories.clear();
        let mut inodes = std::mem::take(&mut state.inodes);
        for number in state.directory.values_mut() {
            state.inodes.push(std::mem::take(&mut inodes[*number]));
            *number = state.inodes.len() - 1;
        }
        Ok(())
    }

    fn generate_marker(&self) -> [u8; 8] {
        let mut state = self.lock_state();
        state.marker_count += 1;
        state.marker_count.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes()
    }
}
