//! Both ends of an app's request for a person's feeds.

use std::path::Path;
use std::time::Duration;

use tangle_core::{NetworkTicket, PublicKey, SecretKey, TangleId};
use tangle_net::get_time;

use super::Device;
use super::directory::{open_uninitialized_store, read_key, write_key};
use super::driver::run_blocking;
use crate::error::{AppError, PeerError};
use crate::{AppRequest, DeviceOptions, EnrollmentNode, Error, Result};

const OFFER_INTERVAL: Duration = Duration::from_secs(2);

impl Device {
    /// Returns the request of the app whose key is in `data_directory`, and creates that key first if there is none.
    pub async fn create_app_request(data_directory: &Path, name: &str, network: &NetworkTicket) -> Result<AppRequest> {
        let directory = data_directory.to_owned();
        AppRequest::new(&run_blocking(move || load_or_create_key(&directory)).await?, name, network)
    }

    /// Waits up to `timeout` until a person approves that request, and becomes a device with an app key of theirs.
    ///
    /// It can be called again after a timeout. After a refusal the directory has a new key, and so a new request.
    pub async fn connect_app(
        data_directory: &Path,
        name: &str,
        network: NetworkTicket,
        timeout: Duration,
        options: DeviceOptions,
    ) -> Result<Self> {
        let (directory, name) = (data_directory.to_owned(), name.to_owned());
        let start_wait = move || {
            let (secret_key, store) = (load_or_create_key(&directory)?, open_uninitialized_store(&directory)?);
            let (request, deadline) = (AppRequest::new(&secret_key, &name, &network)?, get_time().monotonic + timeout);
            let node = EnrollmentNode::start_app_request(
                deadline,
                store,
                secret_key.clone(),
                (request, network),
                rand::random(),
            )?;
            Ok((node, secret_key))
        };
        let result = Self::enroll(data_directory, options, start_wait).await;
        if matches!(
            result,
            Err(Error::Peer(PeerError::PairingRefused { .. } | PeerError::UnusableKey { .. }) | Error::Join(_))
        ) {
            // The offer stays in its mailbox, and the identity may refuse the key for good.
            let directory = data_directory.to_owned();
            run_blocking(move || create_key(&directory)).await?;
        }
        result
    }

    /// Lets the app of `request` use the feeds of `scope`, and returns its key once it has paired. After `timeout` the app
    /// can still do so for an hour, while this device runs.
    pub async fn approve_app(&self, request: AppRequest, scope: Vec<TangleId>, timeout: Duration) -> Result<PublicKey> {
        let approved_request = request.clone();
        let invite = self.call_and_commit(move |node, now| node.approve_app(now, &approved_request, scope)).await?;
        let deadline = get_time().monotonic + timeout;
        loop {
            let (request, offered_invite) = (request.clone(), invite.clone());
            self.continue_and_commit(move |node, _| node.send_app_offer(&request, &offered_invite)).await?;
            let remaining_time = deadline.saturating_sub(get_time().monotonic);
            match self.wait_until_linked(&invite, remaining_time.min(OFFER_INTERVAL)).await? {
                Some(key) => return Ok(key),
                None if remaining_time > OFFER_INTERVAL => {}
                None if self.get_status().await?.is_connected => return Err(AppError::NoAnswer.into()),
                None => return Err(AppError::ApprovalNeedsRelay.into()),
            }
        }
    }
}

fn load_or_create_key(data_directory: &Path) -> Result<SecretKey> {
    read_key(data_directory)?.map_or_else(|| create_key(data_directory), Ok)
}

/// The store's lock keeps it from replacing the key of a device.
fn create_key(data_directory: &Path) -> Result<SecretKey> {
    let (_store, secret_key) = (open_uninitialized_store(data_directory)?, SecretKey::from_bytes(rand::random()));
    write_key(data_directory, &secret_key).map(|()| secret_key)
}
