//! The device's records in the store's key-value state. A record is postcard-encoded, and its table's name carries
//! the version of that layout.

use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tangle_store::Store;

/// Records of one type, each named by 32 bytes.
pub(crate) struct Table<T>(&'static str, PhantomData<T>);

impl<T: Serialize + DeserializeOwned> Table<T> {
    pub const fn new(prefix: &'static str) -> Self {
        Self(prefix, PhantomData)
    }

    pub fn get(&self, store: &Store, name: &[u8; 32]) -> Option<T> {
        decode_record(self.0, store.get_value(&self.build_key(name))?)
    }

    pub fn put(&self, store: &mut Store, name: &[u8; 32], record: &T) {
        store.put_value(&self.build_key(name), encode_record(record));
    }

    /// See [`Store::copy_values`].
    pub fn copy_records(&self, store: &mut Store) -> tangle_store::Result<()> {
        store.copy_values(self.0.as_bytes())
    }

    pub fn is_uncommitted(&self, store: &Store, name: &[u8; 32]) -> bool {
        store.is_value_uncommitted(&self.build_key(name))
    }

    /// Reads what [`put_unsynced`](Self::put_unsynced) wrote.
    pub fn get_unsynced(&self, store: &Store, name: &[u8; 32]) -> Option<T> {
        decode_record(self.0, store.get_unsynced_value(&self.build_key(name))?)
    }

    /// Writes a record that a power loss may revert.
    pub fn put_unsynced(&self, store: &mut Store, name: &[u8; 32], record: &T) {
        store.put_unsynced_value(&self.build_key(name), encode_record(record));
    }

    pub fn delete(&self, store: &mut Store, name: &[u8; 32]) {
        store.delete_value(&self.build_key(name));
    }

    pub fn list(&self, store: &Store) -> Vec<([u8; 32], T)> {
        let entries = store.list_values(self.0.as_bytes()).into_iter();
        entries.filter_map(|(key, value)| Some((*key.last_chunk()?, decode_record(self.0, value)?))).collect()
    }

    pub fn build_key(&self, name: &[u8; 32]) -> Vec<u8> {
        [self.0.as_bytes(), name].concat()
    }
}

/// A single record.
pub(crate) struct Setting<T>(&'static str, PhantomData<T>);

impl<T: Serialize + DeserializeOwned> Setting<T> {
    pub const fn new(key: &'static str) -> Self {
        Self(key, PhantomData)
    }

    pub fn get(&self, store: &Store) -> Option<T> {
        decode_record(self.0, store.get_value(self.0.as_bytes())?)
    }

    pub fn put(&self, store: &mut Store, record: &T) {
        store.put_value(self.0.as_bytes(), encode_record(record));
    }
}

pub(crate) fn encode_record(record: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(record).expect("records contain only types that postcard supports")
}

fn decode_record<T: DeserializeOwned>(table: &str, bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).inspect_err(|error| tracing::error!(table, %error, "ignoring a malformed record")).ok()
}
