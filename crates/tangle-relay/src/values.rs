//! Postcard values in the store.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tangle_store::Store;

pub(crate) fn read_value<T: DeserializeOwned>(store: &Store, key: &[u8]) -> Option<T> {
    postcard::from_bytes(store.get_value(key)?).ok()
}

pub(crate) fn write_value(store: &mut Store, key: &[u8], value: &impl Serialize) {
    store.put_value(key, postcard::to_stdvec(value).expect("writing to a Vec cannot fail"));
}
