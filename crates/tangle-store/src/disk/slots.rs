//! A directory on a pool of files that are already open. A browser reads and writes those synchronously, but opens,
//! renames and removes files only asynchronously.
//!
//! Slots 0 and 1 each hold the table of names: a CRC-32, then a generation and each name's slot, in postcard.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};

use super::{Disk, FileName};
use crate::serialization::encode_value;

const TABLE_SLOT_COUNT: u32 = 2;
/// The table is padded to a multiple of this size, so that renaming and removing work on a full disk.
const TABLE_BLOCK_BYTES: usize = 4096;

/// Numbered files. The methods have the meaning of those of [`Disk`].
pub trait SlotPool: Send + Sync {
    fn get_slot_count(&self) -> u32;
    /// Tells the pool that `slot` is now in use, so that it can grow ahead of demand.
    fn reserve_slot(&self, slot: u32);
    fn get_length(&self, slot: u32) -> io::Result<u64>;
    fn read_at(&self, slot: u32, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write_at(&self, slot: u32, offset: u64, data: &[u8]) -> io::Result<()>;
    fn set_length(&self, slot: u32, length: u64) -> io::Result<()>;
    fn sync_slot(&self, slot: u32) -> io::Result<()>;
    fn generate_marker(&self) -> [u8; 8];
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct NameTable {
    generation: u64,
    slots: BTreeMap<String, u32>,
}

/// Besides a store's files, it holds files with any other name.
pub struct SlotDisk<P> {
    pool: P,
    table: Mutex<NameTable>,
    /// The slots without a name that may still have the bytes of a removed file.
    freed_slots: Mutex<BTreeSet<u32>>,
}

impl<P: SlotPool> SlotDisk<P> {
    pub fn open(pool: P) -> io::Result<Self> {
        let copies = (0..TABLE_SLOT_COUNT).map(|slot| read_slot(&pool, slot)).collect::<io::Result<Vec<_>>>()?;
        let decode_table = |bytes: &Vec<u8>| {
            let (checksum, payload) = bytes.split_first_chunk()?;
            (*checksum == crc32fast::hash(payload).to_le_bytes()).then(|| postcard::from_bytes(payload).ok())?
        };
        let table = copies.iter().filter_map(decode_table).max_by_key(|table: &NameTable| table.generation);
        let has_data = |slot| !matches!(pool.get_length(slot), Ok(0));
        if table.is_none() && (TABLE_SLOT_COUNT..pool.get_slot_count()).any(has_data) {
            return Err(io::Error::new(ErrorKind::InvalidData, "both copies of the table of file names are damaged"));
        }
        let table = table.unwrap_or_default();
        let is_freed = |&slot: &u32| !table.slots.values().any(|named| *named == slot) && has_data(slot);
        let freed_slots = Mutex::new((TABLE_SLOT_COUNT..pool.get_slot_count()).filter(is_freed).collect());
        let disk = Self { pool, table: Mutex::new(table), freed_slots };
        if copies[0] != copies[1] {
            let intact_slot = copies.iter().position(|copy| decode_table(copy).is_some()).unwrap_or(1);
            disk.write_table(&disk.lock_table(), [1 - intact_slot as u32, intact_slot as u32])?;
        }
        // After a failure, `sync_directory` tries again.
        _ = disk.clear_freed_slots();
        Ok(disk)
    }

    pub fn list_names(&self) -> Vec<String> {
        self.lock_table().slots.keys().cloned().collect()
    }

    pub fn read_named_file(&self, name: &str) -> io::Result<Vec<u8>> {
        read_slot(&self.pool, self.find_slot(name)?)
    }

    /// Creates or replaces a file, atomically and durably.
    pub fn write_named_file(&self, name: &str, data: &[u8]) -> io::Result<()> {
        let slot = self.allocate_slot()?;
        self.pool.write_at(slot, 0, data)?;
        self.pool.sync_slot(slot)?;
        self.change_table(|slots| slots.insert(name.to_owned(), slot))
    }

    pub fn remove_named_file(&self, name: &str) -> io::Result<()> {
        self.find_slot(name)?;
        self.change_table(|slots| slots.remove(name))
    }

    fn lock_table(&self) -> MutexGuard<'_, NameTable> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_freed_slots(&self) -> MutexGuard<'_, BTreeSet<u32>> {
        self.freed_slots.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn clear_freed_slots(&self) -> io::Result<()> {
        let mut slots = self.lock_freed_slots();
        while let Some(&slot) = slots.first() {
            self.pool.set_length(slot, 0)?;
            slots.remove(&slot);
        }
        Ok(())
    }

    fn find_slot(&self, name: impl ToString) -> io::Result<u32> {
        Ok(*self.lock_table().slots.get(&name.to_string()).ok_or(ErrorKind::NotFound)?)
    }

    /// Returns an empty slot without a name.
    fn allocate_slot(&self) -> io::Result<u32> {
        if self.lock_table().generation == 0 {
            // Data without any table then proves damage.
            self.change_table(|_| None)?;
        }
        let used_slots = BTreeSet::from_iter(self.lock_table().slots.values().copied());
        let slot = (TABLE_SLOT_COUNT..).find(|slot| !used_slots.contains(slot)).unwrap_or_default();
        self.pool.reserve_slot(slot);
        if slot >= self.pool.get_slot_count() {
            return Err(io::Error::new(ErrorKind::StorageFull, "every slot of the file pool is in use"));
        }
        self.pool.set_length(slot, 0)?;
        self.lock_freed_slots().remove(&slot);
        Ok(slot)
    }

    /// `change` returns the slot that has lost its name.
    fn change_table(&self, change: impl FnOnce(&mut BTreeMap<String, u32>) -> Option<u32>) -> io::Result<()> {
        let mut table = self.lock_table();
        let mut changed = NameTable { generation: table.generation + 1, ..table.clone() };
        let freed_slot = change(&mut changed.slots);
        self.write_table(&changed, [0, 1])?;
        *table = changed;
        self.lock_freed_slots().extend(freed_slot);
        self.clear_freed_slots()
    }

    /// Writes both copies in turn, so that a crash tears at most one, and damage to one brings no old names back.
    fn write_table(&self, table: &NameTable, slots: [u32; 2]) -> io::Result<()> {
        let mut payload = encode_value(table);
        payload.resize((payload.len() + TABLE_BLOCK_BYTES / 2).next_multiple_of(TABLE_BLOCK_BYTES), 0);
        let bytes = [&crc32fast::hash(&payload).to_le_bytes()[..], &payload].concat();
        slots.into_iter().try_for_each(|slot| {
            self.pool.write_at(slot, 0, &bytes)?;
            self.pool.set_length(slot, bytes.len() as u64)?;
            self.pool.sync_slot(slot)
        })
    }
}

fn read_slot(pool: &impl SlotPool, slot: u32) -> io::Result<Vec<u8>> {
    let mut buffer = vec![0; pool.get_length(slot)? as usize];
    pool.read_at(slot, 0, &mut buffer).map(|()| buffer)
}

impl<P: SlotPool> Disk for SlotDisk<P> {
    fn list_files(&self) -> io::Result<Vec<FileName>> {
        let mut names = Vec::from_iter(self.lock_table().slots.keys().filter_map(|name| FileName::parse(name)));
        names.sort_unstable();
        Ok(names)
    }

    fn get_length(&self, name: FileName) -> io::Result<u64> {
        self.pool.get_length(self.find_slot(name)?)
    }

    fn read_at(&self, name: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.pool.read_at(self.find_slot(name)?, offset, buffer)
    }

    fn create_file(&self, name: FileName) -> io::Result<()> {
        match self.find_slot(name) {
            Ok(slot) => self.pool.set_length(slot, 0),
            Err(_) => self.write_named_file(&name.to_string(), &[]),
        }
    }

    fn write_at(&self, name: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        self.pool.write_at(self.find_slot(name)?, offset, data)
    }

    fn set_length(&self, name: FileName, length: u64) -> io::Result<()> {
        self.pool.set_length(self.find_slot(name)?, length)
    }

    fn sync_file(&self, name: FileName) -> io::Result<()> {
        self.pool.sync_slot(self.find_slot(name)?)
    }

    fn rename_file(&self, source: FileName, destination: FileName) -> io::Result<()> {
        let slot = self.find_slot(source)?;
        self.change_table(|slots| {
            slots.remove(&source.to_string());
            slots.insert(destination.to_string(), slot)
        })
    }

    fn remove_file(&self, name: FileName) -> io::Result<()> {
        self.remove_named_file(&name.to_string())
    }

    /// Each change of a name is already durable, but a removal may have left its bytes.
    fn sync_directory(&self) -> io::Result<()> {
        self.clear_freed_slots()
    }

    fn generate_marker(&self) -> [u8; 8] {
        self.pool.generate_marker()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicIsize, Ordering};

    use super::*;

    /// Tears one write, after which every change fails.
    struct FailingPool {
        slots: Mutex<Vec<Vec<u8>>>,
        remaining_change_count: AtomicIsize,
    }

    impl FailingPool {
        fn change_slot(&self, slot: u32, change: impl FnOnce(&mut Vec<u8>, bool)) -> io::Result<()> {
            let remaining_count = self.remaining_change_count.fetch_sub(1, Ordering::Relaxed);
            if remaining_count >= 0 {
                change(&mut self.slots.lock().unwrap()[slot as usize], remaining_count == 0);
            }
            if remaining_count > 0 { Ok(()) } else { Err(ErrorKind::Other.into()) }
        }
    }

    impl SlotPool for &FailingPool {
        fn get_slot_count(&self) -> u32 {
            self.slots.lock().unwrap().len() as u32
        }
        fn reserve_slot(&self, _: u32) {}
        fn get_length(&self, slot: u32) -> io::Result<u64> {
            Ok(self.slots.lock().unwrap()[slot as usize].len() as u64)
        }
        fn read_at(&self, slot: u32, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
            io::Read::read_exact(&mut &self.slots.lock().unwrap()[slot as usize][offset as usize..], buffer)
        }
        fn write_at(&self, slot: u32, offset: u64, data: &[u8]) -> io::Result<()> {
            self.change_slot(slot, |bytes, is_torn| {
                let mut cursor = io::Cursor::new(bytes);
                cursor.set_position(offset);
                io::Write::write_all(&mut cursor, if is_torn { &data[..data.len().min(2)] } else { data }).unwrap();
            })
        }
        fn set_length(&self, slot: u32, length: u64) -> io::Result<()> {
            self.change_slot(slot, |bytes, is_torn| {
                bytes.resize(if is_torn && length == 0 { bytes.len() } else { length as usize }, 0)
            })
        }
        fn sync_slot(&self, _: u32) -> io::Result<()> {
            Ok(())
        }
        fn generate_marker(&self) -> [u8; 8] {
            [1; 8]
        }
    }

    fn create_pool(change_count: isize) -> FailingPool {
        FailingPool { slots: Mutex::new(vec![Vec::new(); 5]), remaining_change_count: change_count.into() }
    }

    #[test]
    fn a_crash_at_any_step_leaves_the_last_confirmed_version_or_the_next() {
        for change_count in 0..60 {
            let pool = create_pool(change_count);
            let disk = SlotDisk::open(&pool).unwrap();
            let confirmed_count = (1..=4)
                .take_while(|&version| disk.replace_file(FileName::Catalog, &[version; 9]).is_ok())
                .count() as u8;
            pool.remaining_change_count.store(isize::MAX, Ordering::Relaxed);
            let content = SlotDisk::open(&pool).unwrap().read_to_end(FileName::Catalog, 0).unwrap_or(vec![0; 9]);
            assert!(content == [confirmed_count; 9] || content == [confirmed_count + 1; 9], "{change_count}");
        }
    }

    #[test]
    fn an_interrupted_removal_keeps_the_name_or_leaves_no_bytes() {
        for (change_count, is_reopened) in (0..8).flat_map(|count| [(count, false), (count, true)]) {
            let pool = create_pool(isize::MAX);
            let mut disk = SlotDisk::open(&pool).unwrap();
            disk.replace_file(FileName::Pack(1), b"erased text").unwrap();
            pool.remaining_change_count.store(change_count, Ordering::Relaxed);
            _ = disk.remove_file(FileName::Pack(1));
            pool.remaining_change_count.store(isize::MAX, Ordering::Relaxed);
            if is_reopened {
                disk = SlotDisk::open(&pool).unwrap();
            } else {
                disk.sync_directory().unwrap();
            }
            let has_bytes = pool.slots.lock().unwrap().iter().any(|bytes| bytes == b"erased text");
            assert_eq!(has_bytes, disk.get_length(FileName::Pack(1)).is_ok(), "change_count {change_count}");
        }
    }

    #[test]
    fn one_damaged_table_loses_nothing_and_two_are_an_error() {
        let pool = create_pool(isize::MAX);
        SlotDisk::open(&pool).unwrap().write_named_file("key", b"secret").unwrap();
        for slot in [0, 1] {
            pool.slots.lock().unwrap()[slot][6] ^= 1;
            assert_eq!(SlotDisk::open(&pool).unwrap().read_named_file("key").unwrap(), b"secret");
        }
        pool.slots.lock().unwrap()[..2].fill(Vec::new());
        assert_eq!(SlotDisk::open(&pool).err().map(|error| error.kind()), Some(ErrorKind::InvalidData));
    }
}
