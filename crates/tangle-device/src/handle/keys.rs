//! The person's devices and applications.

use std::time::Duration;

use tangle_core::{KeyLevel, PublicKey, TangleId};

use super::Device;
use crate::{App, KeyInfo, Result};

impl Device {
    /// Lists the person's keys, application keys included, without the recovery key.
    pub async fn list_keys(&self) -> Result<Vec<KeyInfo>> {
        self.read_committed(|node| Ok(node.list_keys())).await
    }

    /// Returns a single-use ticket for [`Device::link`]. `scope` is for [`KeyLevel::App`] only. This device must run
    /// when the ticket is used.
    pub async fn invite_device(&self, level: KeyLevel, scope: Vec<TangleId>, name: Option<String>) -> Result<String> {
        let addresses = self.list_listen_addresses();
        self.call_and_commit(move |node, now| {
            node.set_listen_addresses(addresses);
            node.invite_device(now, level, scope, name)
        })
        .await
    }

    /// Returns the key that was paired with `ticket`, waiting up to `timeout` for it.
    pub async fn wait_until_linked(&self, ticket: &str, timeout: Duration) -> Result<Option<PublicKey>> {
        let ticket = ticket.to_owned();
        let key = self.wait_until(timeout, move |node| node.get_paired_key(&ticket)).await?;
        self.continue_and_commit(move |_, _| Ok(key)).await
    }

    /// Adds an application key that this device holds. Returns it with its API token, which is not stored.
    pub async fn add_app(&self, name: String, scope: Vec<TangleId>) -> Result<(App, String)> {
        self.call_and_commit(move |node, now| node.add_app(now, &name, scope)).await
    }

    pub async fn list_apps(&self) -> Result<Vec<App>> {
        self.call(|node, _| Ok(node.list_apps())).await
    }

    /// Returns the application whose token is `token`, revoked or not.
    pub async fn find_app_by_token(&self, token: &str) -> Result<Option<App>> {
        let token = token.to_owned();
        self.call(move |node, _| Ok(node.find_app_by_token(&token))).await
    }
}
