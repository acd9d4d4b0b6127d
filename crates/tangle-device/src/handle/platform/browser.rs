//! A browser's worker, which has one thread and one data directory in its origin-private file system.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use send_wrapper::SendWrapper;
pub use tangle_net::sleep;
use tangle_net::{NodeHandle, Transport};
use tangle_store::{Disk, SlotDisk, SlotPool, StoreError};
use tangle_sync::Node;
use wasm_bindgen::prelude::*;

use crate::Result;

#[wasm_bindgen]
extern "C" {
    /// The class of that name in `browser/src/file-pool.js`.
    pub type FilePool;
    #[wasm_bindgen(method, getter = slotCount)]
    fn get_slot_count(pool: &FilePool) -> u32;
    #[wasm_bindgen(method, js_name = reserveSlot)]
    fn reserve_slot(pool: &FilePool, slot: u32);
    #[wasm_bindgen(method, js_name = getHandle)]
    fn get_handle(pool: &FilePool, slot: u32) -> AccessHandle;

    /// A `FileSystemSyncAccessHandle`.
    type AccessHandle;
    #[wasm_bindgen(method, catch, js_name = getSize)]
    fn get_size(handle: &AccessHandle) -> Result<f64, js_sys::Error>;
    #[wasm_bindgen(method, catch)]
    fn truncate(handle: &AccessHandle, length: f64) -> Result<(), js_sys::Error>;
    #[wasm_bindgen(method, catch)]
    fn flush(handle: &AccessHandle) -> Result<(), js_sys::Error>;
    #[wasm_bindgen(method, catch, js_name = readAt)]
    fn read_at(pool: &FilePool, slot: u32, offset: f64, buffer: &mut [u8]) -> Result<usize, js_sys::Error>;
    #[wasm_bindgen(method, catch, js_name = writeAt)]
    fn write_at(pool: &FilePool, slot: u32, offset: f64, data: &[u8]) -> Result<usize, js_sys::Error>;
}

struct BrowserPool(SendWrapper<FilePool>);

fn convert_error(error: js_sys::Error) -> io::Error {
    let kind = if error.name() == "QuotaExceededError" { ErrorKind::StorageFull } else { ErrorKind::Other };
    io::Error::new(kind, String::from(error.message()))
}

impl SlotPool for BrowserPool {
    fn get_slot_count(&self) -> u32 {
        self.0.get_slot_count()
    }

    fn reserve_slot(&self, slot: u32) {
        self.0.reserve_slot(slot);
    }

    fn get_length(&self, slot: u32) -> io::Result<u64> {
        Ok(self.0.get_handle(slot).get_size().map_err(convert_error)? as u64)
    }

    fn read_at(&self, slot: u32, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let byte_count = self.0.read_at(slot, offset as f64, buffer).map_err(convert_error)?;
        // `read` also returns a short count when it fails, so only the file's length proves that bytes are gone.
        if byte_count == buffer.len() {
            Ok(())
        } else if offset + buffer.len() as u64 > self.get_length(slot)? {
            Err(ErrorKind::UnexpectedEof.into())
        } else {
            Err(io::Error::other(format!("read {byte_count} of {} bytes at offset {offset}", buffer.len())))
        }
    }

    fn write_at(&self, slot: u32, offset: u64, data: &[u8]) -> io::Result<()> {
        let byte_count = self.0.write_at(slot, offset as f64, data).map_err(convert_error)?;
        if byte_count == data.len() { Ok(()) } else { Err(ErrorKind::StorageFull.into()) }
    }

    fn set_length(&self, slot: u32, length: u64) -> io::Result<()> {
        self.0.get_handle(slot).truncate(length as f64).map_err(convert_error)
    }

    fn sync_slot(&self, slot: u32) -> io::Result<()> {
        self.0.get_handle(slot).flush().map_err(convert_error)
    }

    fn generate_marker(&self) -> [u8; 8] {
        rand::random()
    }
}

static DISK: OnceLock<Arc<SlotDisk<BrowserPool>>> = OnceLock::new();

/// Makes `pool` the data directory of this worker's device, whatever path names it.
pub fn mount_file_pool(pool: FilePool) -> io::Result<()> {
    let disk = Arc::new(SlotDisk::open(BrowserPool(SendWrapper::new(pool)))?);
    DISK.set(disk).map_err(|_| io::Error::other("a file pool is already mounted"))
}

fn get_disk() -> io::Result<&'static Arc<SlotDisk<BrowserPool>>> {
    DISK.get().ok_or_else(|| io::Error::other("no file pool is mounted"))
}

pub(crate) fn create_private_directory(_: &Path) -> io::Result<()> {
    get_disk().map(drop)
}

pub(crate) fn is_directory(_: &Path) -> bool {
    get_disk().is_ok()
}

pub(crate) fn open_disk(_: &Path) -> Result<Arc<dyn Disk>, StoreError> {
    Ok(get_disk()?.clone())
}

pub(crate) fn read_to_string(path: &Path) -> io::Result<String> {
    String::from_utf8(get_disk()?.read_named_file(&path.to_string_lossy())?).map_err(io::Error::other)
}

pub(crate) fn write_secret_file(path: &Path, data: &[u8]) -> io::Result<()> {
    get_disk()?.write_named_file(&path.to_string_lossy(), data)
}

pub(crate) fn remove_file(path: &Path) -> io::Result<()> {
    get_disk()?.remove_named_file(&path.to_string_lossy())
}

pub(crate) fn create_empty_file(path: &Path) -> io::Result<()> {
    write_secret_file(path, &[])
}

pub(crate) fn remove_file_durably(path: &Path) -> io::Result<()> {
    remove_file(path).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

pub(crate) fn list_paths(_: &Path) -> io::Result<Vec<PathBuf>> {
    Ok(get_disk()?.list_names().into_iter().map(PathBuf::from).collect())
}

pub(crate) fn list_reachable_addresses(listener: SocketAddr) -> Vec<String> {
    vec![listener.to_string()]
}

pub(crate) async fn run_blocking<T>(operation: impl FnOnce() -> Result<T>) -> Result<T> {
    operation()
}

impl crate::Device {
    /// Stops the device at once, as the end of its worker would.
    pub async fn shutdown(&self) {
        self.0.driver.request_shutdown();
        self.wait_until_stopped().await;
    }
}

/// A task of the worker, which nobody joins.
pub(crate) struct Runner<N>(std::marker::PhantomData<fn() -> N>);

impl<N: Node + 'static> Runner<N> {
    pub fn start(transport: Transport, node: N, _shares_runtime: bool) -> Result<(NodeHandle<N>, Self)> {
        Ok((transport.start(node), Self(std::marker::PhantomData)))
    }
}
