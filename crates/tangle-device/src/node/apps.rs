//! Application keys that this device holds, each with a token for the HTTP API.

use std::collections::BTreeMap;

use rand::Rng;
use serde::{Deserialize, Serialize};
use tangle_core::limits::MAX_SCOPE_FEEDS;
use tangle_core::{KeyLevel, Kind, PublicKey, SecretKey, TangleId, encode_ticket, sign_consent};
use tangle_store::Store;
use tangle_sync::Time;

use super::DeviceNode;
use super::publish::check_name;
use super::values::Table;
use crate::profile::ProfileRecord;
use crate::{App, Error, Result};

const APPS: Table<AppRecord> = Table::new("app/1/");
const TOKEN_PREFIX: &str = "app";

#[derive(Serialize, Deserialize)]
pub(super) struct AppRecord {
    secret_key: SecretKey,
    name: String,
    scope: Vec<TangleId>,
    token_hash: [u8; 32],
}

pub(super) fn load_apps(store: &Store) -> BTreeMap<PublicKey, AppRecord> {
    APPS.list(store).into_iter().map(|(key, record)| (PublicKey::from_bytes(key), record)).collect()
}

impl DeviceNode {
    /// Adds an application key for the feeds in `scope`. Returns it with its token, of which only a hash is stored.
    pub fn add_app(&mut self, now: Time, name: &str, scope: Vec<TangleId>) -> Result<(App, String)> {
        let body = ProfileRecord::with_name(Some(check_name("application name", name)?)).encode();
        let scope = self.check_scope(scope)?;
        let secret_key = SecretKey::generate(&mut self.rng);
        let (key, level) = (secret_key.public_key(), KeyLevel::App);
        let consent = sign_consent(&secret_key, &self.identity.id, &self.key, level, &scope);
        self.post_to_identity_log(now, Kind::AddKey { key, level, scope: scope.clone(), consent }, body)?;
        let token = encode_ticket(TOKEN_PREFIX, &self.rng.random::<[u8; 24]>());
        let record =
            AppRecord { secret_key, name: name.to_owned(), scope, token_hash: blake3::hash(token.as_bytes()).into() };
        APPS.put(self.get_store_mut(), key.as_bytes(), &record);
        let app = self.describe_app(&key, &record);
        self.apps.insert(key, record);
        Ok((app, token))
    }

    pub fn list_apps(&self) -> Vec<App> {
        self.apps.iter().map(|(key, record)| self.describe_app(key, record)).collect()
    }

    /// Returns the application whose token is `token`, revoked or not.
    pub fn find_app_by_token(&self, token: &str) -> Option<App> {
        let hash = blake3::hash(token.as_bytes());
        let (key, record) = self.apps.iter().find(|(_, record)| hash == record.token_hash)?;
        Some(self.describe_app(key, record))
    }

    pub(super) fn get_app_secret_key(&self, key: &PublicKey) -> Result<SecretKey> {
        let record =
            self.apps.get(key).ok_or_else(|| Error::NotFound(format!("this device holds no app key {key}")))?;
        Ok(record.secret_key.clone())
    }

    /// Returns `scope` without repetitions, if it names followed feeds only.
    pub(super) fn check_scope(&self, mut scope: Vec<TangleId>) -> Result<Vec<TangleId>> {
        scope.sort_unstable();
        scope.dedup();
        if scope.is_empty() {
            return Err(Error::InvalidInput("the scope of an app key is empty; name at least one feed".into()));
        }
        if scope.len() > MAX_SCOPE_FEEDS {
            return Err(Error::TooLarge(format!(
                "the scope has {} feeds; the limit is {MAX_SCOPE_FEEDS}",
                scope.len()
            )));
        }
        scope.iter().try_for_each(|feed| self.check_followed(feed))?;
        Ok(scope)
    }

    fn describe_app(&self, key: &PublicKey, record: &AppRecord) -> App {
        let is_revoked = self.identity.log.get_principal(key).is_err();
        App { key: *key, name: record.name.clone(), scope: record.scope.clone(), is_revoked }
    }
}
