//! Application keys that this device holds, each with a token for the HTTP API.

use std::collections::BTreeMap;

use rand::Rng;
use serde::{Deserialize, Serialize};
use tangle_core::limits::MAX_SCOPE_FEEDS;
use tangle_core::{KeyLevel, Kind, PublicKey, SecretKey, TangleId, encode_ticket, sign_consent};
use tangle_sync::Time;

use super::publish::check_name;
use super::values::Table;
use super::{Context, DeviceNode};
use crate::error::AppError;
use crate::profile::ProfileRecord;
use crate::{App, Result};

const APPS: Table<AppRecord> = Table::new("app/1/");
const TOKEN_PREFIX: &str = "app";

#[derive(Serialize, Deserialize)]
struct AppRecord {
    secret_key: SecretKey,
    name: String,
    scope: Vec<TangleId>,
    token_hash: [u8; 32],
}

pub(super) struct Apps(BTreeMap<PublicKey, AppRecord>);

impl Apps {
    pub fn load(context: &mut Context) -> Self {
        let records = APPS.list(context.get_store()).into_iter();
        let apps = Self(records.map(|(key, record)| (PublicKey::from_bytes(key), record)).collect());
        context.other_local_keys.extend(apps.0.keys());
        apps.0.keys().for_each(|key| context.get_store_mut().add_own_app_key(key));
        apps
    }

    pub fn get_secret_key(&self, key: &PublicKey) -> Result<SecretKey> {
        Ok(self.0.get(key).ok_or(AppError::UnknownKey { key: *key })?.secret_key.clone())
    }

    fn add(&mut self, context: &mut Context, now: Time, name: &str, scope: Vec<TangleId>) -> Result<(App, String)> {
        let body = ProfileRecord::with_name(Some(check_name("application name", name)?)).encode();
        let secret_key = SecretKey::generate(&mut context.rng);
        let (key, level) = (secret_key.public_key(), KeyLevel::App);
        let consent = sign_consent(&secret_key, &context.identity.id, &context.key, level, &scope);
        context.post_to_identity_log(now, Kind::AddKey { key, level, scope: scope.clone(), consent }, body)?;
        let token = encode_ticket(TOKEN_PREFIX, &context.rng.random::<[u8; 24]>());
        let record =
            AppRecord { secret_key, name: name.to_owned(), scope, token_hash: blake3::hash(token.as_bytes()).into() };
        APPS.put(context.get_store_mut(), key.as_bytes(), &record);
        let app = describe_app(context, &key, &record);
        self.0.insert(key, record);
        context.other_local_keys.insert(key);
        context.get_store_mut().add_own_app_key(&key);
        Ok((app, token))
    }

    fn list(&self, context: &Context) -> Vec<App> {
        self.0.iter().map(|(key, record)| describe_app(context, key, record)).collect()
    }

    fn find_by_token(&self, context: &Context, token: &str) -> Option<App> {
        let hash = blake3::hash(token.as_bytes());
        let (key, record) = self.0.iter().find(|(_, record)| hash == record.token_hash)?;
        Some(describe_app(context, key, record))
    }
}

fn describe_app(context: &Context, key: &PublicKey, record: &AppRecord) -> App {
    let is_revoked = context.identity.log.get_principal(key).is_err();
    App { key: *key, name: record.name.clone(), scope: record.scope.clone(), is_revoked }
}

impl DeviceNode {
    /// Adds an application key for the feeds in `scope`. Returns it with its token, of which only a hash is stored.
    pub fn add_app(&mut self, now: Time, name: &str, scope: Vec<TangleId>) -> Result<(App, String)> {
        let scope = self.check_scope(scope)?;
        let result = self.apps.add(&mut self.context, now, name, scope);
        self.propagate_changes(now);
        result
    }

    pub fn list_apps(&self) -> Vec<App> {
        self.apps.list(&self.context)
    }

    /// Returns the application whose token is `token`, revoked or not.
    pub fn find_app_by_token(&self, token: &str) -> Option<App> {
        self.apps.find_by_token(&self.context, token)
    }

    /// Returns `scope` without repetitions, if it names followed feeds only.
    pub(super) fn check_scope(&self, mut scope: Vec<TangleId>) -> Result<Vec<TangleId>> {
        scope.sort_unstable();
        scope.dedup();
        if scope.is_empty() {
            return Err(AppError::EmptyScope.into());
        }
        if scope.len() > MAX_SCOPE_FEEDS {
            return Err(AppError::ScopeTooLarge { feed_count: scope.len(), limit: MAX_SCOPE_FEEDS }.into());
        }
        scope.iter().try_for_each(|feed| self.check_followed(feed))?;
        Ok(scope)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_finds_its_app_after_a_reload_and_after_its_revocation() {
        let (context, now) = (&mut Context::create_for_test(1), Time::default());
        let scope = Vec::from_iter(context.identity.personal_feed);
        let (app, token) = Apps::load(context).add(context, now, "bot", scope).unwrap();
        let apps = Apps::load(context);
        let find_app =
            |context: &Context, token| apps.find_by_token(context, token).map(|app| (app.key, app.is_revoked));
        assert_eq!([&token, &token[1..]].map(|token| find_app(context, token)), [Some((app.key, false)), None]);
        context.post_to_identity_log(now, Kind::RevokeKey { keys: vec![app.key] }, Default::default()).unwrap();
        assert_eq!(find_app(context, &token), Some((app.key, true)));
    }
}
