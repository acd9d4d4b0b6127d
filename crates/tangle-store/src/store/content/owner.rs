//! The device or app that a store belongs to, and the entries that it has signed or may retain.

use tangle_core::{Graph, IdentityId, KeyLevel, PublicKey};

use crate::Store;
use crate::index::schema::{OWN_APP_KEYS_KEY, OWN_KEY_KEY};
use crate::serialization::encode_value;

pub(super) struct Owner {
    pub identity: IdentityId,
    key: Option<PublicKey>,
    /// The app keys whose secrets this store holds. If `key` is among them, the owner is an app.
    app_keys: Vec<PublicKey>,
}

impl Owner {
    pub fn is_app(&self) -> bool {
        self.key.is_some_and(|key| self.app_keys.contains(&key))
    }

    /// Tells whether a key whose secret this store holds signed entry `index`.
    pub fn has_signed(&self, graph: &Graph, index: u32) -> bool {
        let key = graph.get_author(index).1;
        self.key == Some(key) || self.app_keys.contains(&key)
    }

    /// Tells whether an app key that the owner's key added signed entry `index`, in any data directory.
    pub fn has_approved_signer(&self, graph: &Graph, index: u32) -> bool {
        graph.get_proven_rights(index).0 == KeyLevel::App
            && self.key == Some(graph.get_author(graph.get_proof_indexes(index).0).1)
    }

    /// Tells whether entry `index` is an own post: for a device any of its person's, and for an app one that it signed.
    pub fn is_author(&self, graph: &Graph, index: u32) -> bool {
        graph.get_author(index).0 == self.identity && (!self.is_app() || self.has_signed(graph, index))
    }
}

impl Store {
    /// Names the key of the device that the store belongs to. The setting is stored like a value.
    pub fn set_own_key(&mut self, key: &PublicKey) {
        self.put_value(OWN_KEY_KEY, key.0.to_vec());
    }

    pub fn has_own_key(&self) -> bool {
        self.get_value(OWN_KEY_KEY).is_some()
    }

    /// Records that this store holds the secret of the app key `key`, which is the own key in an app's data directory.
    pub fn add_own_app_key(&mut self, key: &PublicKey) {
        let mut keys = self.list_own_app_keys();
        if !keys.contains(key) {
            keys.push(*key);
            self.put_value(OWN_APP_KEYS_KEY, encode_value(&keys));
        }
    }

    fn list_own_app_keys(&self) -> Vec<PublicKey> {
        self.get_value(OWN_APP_KEYS_KEY).and_then(|value| postcard::from_bytes(value).ok()).unwrap_or_default()
    }

    /// Returns `None` on a relay.
    pub(super) fn get_owner(&self) -> Option<Owner> {
        let identity = self.own_identity?;
        let key = self.get_value(OWN_KEY_KEY).and_then(|key| key.try_into().ok()).map(PublicKey);
        Some(Owner { identity, key, app_keys: self.list_own_app_keys() })
    }
}
