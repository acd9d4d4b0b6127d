//! The API in a browser's worker. It adds the routes that create, pair or recover the device.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tangle_core::NetworkTicket;
use tangle_device::error::DiskError;
use tangle_device::{Device, DeviceNode, DeviceOptions, Error, PendingIdentity, get_invite_network};
use tokio::sync::{Mutex, MutexGuard, watch};

use crate::convert::convert_all;
use crate::create_router;
use crate::error::{ApiError, ApiResult};
use crate::extract::JsonBody;
use crate::limits::DEFAULT_APP_TIMEOUT;
use crate::types::{DeviceKey, QrCode};

/// It names the device's files in messages.
const DATA_DIRECTORY: &str = "browser storage";

#[derive(Clone, Default)]
pub struct BrowserApi {
    device: watch::Sender<Option<(Device, Router)>>,
    /// Held while a request sets the device up, since nothing else locks the store.
    setup_lock: Arc<Mutex<()>>,
    /// Whether the storage has an identity, also while its device is stopped.
    is_initialized: Arc<AtomicBool>,
}

impl BrowserApi {
    /// Only scripts of the same origin reach the worker, so this token is no secret.
    pub const TOKEN: &str = "same-origin";

    pub async fn open(is_online: bool) -> tangle_device::Result<Self> {
        let api = Self::default();
        api.open_device(is_online).await.map(|()| api)
    }

    pub fn get_device(&self) -> Option<Device> {
        self.device.borrow().as_ref().map(|(device, _)| device.clone())
    }

    pub fn get_router(&self, path: &str) -> Router {
        if let Some((_, router)) = self.device.borrow().as_ref().filter(|_| !path.starts_with("/v1/identity")) {
            return router.clone();
        }
        Router::new()
            .route("/v1/identity", post(create_identity))
            .route("/v1/identity/confirmation", post(confirm_identity))
            .route("/v1/identity/pairing", post(pair_device))
            .route("/v1/identity/app-request", post(create_app_request))
            .route("/v1/identity/app-connection", post(connect_app))
            .route("/v1/identity/recovery", post(recover_identity))
            .fallback(async |State(api): State<Self>| match api.is_initialized.load(Ordering::Relaxed) {
                true => ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "recovery_running", "a recovery is running"),
                false => Error::from(DiskError::NotInitialized { directory: DATA_DIRECTORY.into() }).into(),
            })
            .with_state(self.clone())
    }

    async fn open_device(&self, is_online: bool) -> tangle_device::Result<()> {
        match Device::open(Path::new(DATA_DIRECTORY), DeviceOptions { is_online, ..DeviceOptions::default() }).await {
            Err(Error::Disk(DiskError::NotInitialized { .. })) => Ok(()),
            result => result.map(|device| self.set_device(device)),
        }
    }

    fn lock_setup(&self) -> ApiResult<MutexGuard<'_, ()>> {
        Ok(self
            .setup_lock
            .try_lock()
            .map_err(|_| Error::from(DiskError::Locked { directory: DATA_DIRECTORY.into() }))?)
    }

    /// Fails if the storage has an identity, without stopping its device.
    fn check_uninitialized(&self) -> ApiResult<()> {
        match self.is_initialized.load(Ordering::Relaxed) {
            true => Err(Error::from(DiskError::AlreadyInitialized { directory: DATA_DIRECTORY.into() }).into()),
            false => Ok(()),
        }
    }

    fn set_device(&self, device: Device) {
        self.is_initialized.store(true, Ordering::Relaxed);
        self.device.send_replace(Some((device.clone(), create_router(device, Self::TOKEN))));
    }

    /// Stops the present device, if any, while `start_device` uses the store, and opens it again if that fails.
    async fn replace_device<T>(
        &self,
        start_device: impl Future<Output = tangle_device::Result<(Device, T)>>,
    ) -> ApiResult<T> {
        let (_guard, mut is_online) = (self.lock_setup()?, true);
        if let Some((device, _)) = self.device.send_replace(None) {
            is_online = !device.get_status().await.is_ok_and(|status| !status.is_online);
            device.shutdown().await;
        }
        match start_device.await {
            Ok((device, value)) => {
                self.set_device(device);
                Ok(value)
            }
            Err(error) => self.open_device(is_online).await.and(Err(error))?,
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct IdentityRequest {
    name: String,
    network: Option<String>,
    invite: Option<String>,
    /// Whether the identity is stored only by `POST /v1/identity/confirmation`.
    #[serde(default)]
    needs_confirmation: bool,
    /// The word list of the recovery phrase.
    #[serde(default)]
    phrase_language: tangle_device::PhraseLanguage,
}

/// All that defines an unconfirmed identity. The tab keeps it, because the worker may be replaced at any time.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfirmationRequest {
    seed: [u8; 32],
    name: String,
    network: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PairingRequest {
    ticket: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RecoveryRequest {
    phrase: String,
    network: Option<String>,
    invite: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AppAccessRequest {
    name: String,
    network: String,
    /// The origin of the community's browser app, which opens the request's link.
    community_url: Option<String>,
}

/// Returns the network of the feed invite `invite`, or else that of the ticket `network`.
fn select_network(network: Option<&str>, invite: Option<&str>) -> ApiResult<Option<NetworkTicket>> {
    let network = network.map(str::parse).transpose().map_err(ApiError::invalid_input)?;
    Ok(invite.map(get_invite_network).transpose()?.flatten().or(network))
}

async fn create_identity(
    State(api): State<BrowserApi>,
    JsonBody(request): JsonBody<IdentityRequest>,
) -> ApiResult<Json<Value>> {
    let network = select_network(request.network.as_deref(), request.invite.as_deref())?;
    api.check_uninitialized()?;
    let (_guard, directory) = (api.lock_setup()?, Path::new(DATA_DIRECTORY));
    let (seed, name, ticket) = (rand::random(), request.name, network.as_ref().map(NetworkTicket::to_string));
    let identity = PendingIdentity::create_from_seed(directory, seed, &name, network, DeviceOptions::default()).await?;
    let mut response = json!({ "recovery_phrase": identity.get_phrase().format_words(request.phrase_language) });
    match request.needs_confirmation {
        true => response["confirmation"] = json!(ConfirmationRequest { seed, name, network: ticket }),
        false => api.set_device(identity.commit().await?),
    }
    Ok(Json(response))
}

async fn confirm_identity(
    State(api): State<BrowserApi>,
    JsonBody(request): JsonBody<ConfirmationRequest>,
) -> ApiResult<Json<Value>> {
    let (_guard, directory) = (api.lock_setup()?, Path::new(DATA_DIRECTORY));
    let ConfirmationRequest { seed, name, network } = request;
    match api.get_device() {
        // The response to an earlier confirmation was lost.
        Some(device) if device.get_key() == DeviceNode::derive_device_key(&seed).public_key() => {}
        Some(_) => {
            let detail = "these words are no longer valid, because another tab has set this browser up";
            return Err(ApiError::new(StatusCode::CONFLICT, "phrase_expired", detail));
        }
        None => {
            let network = select_network(network.as_deref(), None)?;
            api.set_device(
                Device::create_from_seed(directory, seed, &name, network, DeviceOptions::default()).await?.0,
            );
        }
    }
    Ok(Json(json!({})))
}

async fn pair_device(
    State(api): State<BrowserApi>,
    JsonBody(request): JsonBody<PairingRequest>,
) -> ApiResult<Json<Value>> {
    api.check_uninitialized()?;
    let pairing = Device::link(Path::new(DATA_DIRECTORY), &request.ticket, DeviceOptions::default());
    api.replace_device(async { Ok((pairing.await?, Json(json!({})))) }).await
}

async fn create_app_request(
    State(api): State<BrowserApi>,
    JsonBody(request): JsonBody<AppAccessRequest>,
) -> ApiResult<Json<Value>> {
    api.check_uninitialized()?;
    let network = request.network.parse().map_err(ApiError::invalid_input)?;
    let app_request = Device::create_app_request(Path::new(DATA_DIRECTORY), &request.name, &network).await?;
    let ticket = app_request.encode();
    let link = request.community_url.map(|url| format!("{}/#{ticket}", url.trim_end_matches('/')));
    let qr_code = QrCode::encode(link.as_ref().unwrap_or(&ticket)).map_err(ApiError::too_large)?;
    Ok(Json(json!({ "ticket": ticket, "link": link, "code": app_request.format_code(), "qr_rows": qr_code.rows })))
}

async fn connect_app(
    State(api): State<BrowserApi>,
    JsonBody(request): JsonBody<AppAccessRequest>,
) -> ApiResult<Json<Value>> {
    api.check_uninitialized()?;
    let (directory, network) = (Path::new(DATA_DIRECTORY), request.network.parse().map_err(ApiError::invalid_input)?);
    let connection =
        Device::connect_app(directory, &request.name, network, DEFAULT_APP_TIMEOUT, DeviceOptions::default());
    api.replace_device(async { Ok((connection.await?, Json(json!({})))) }).await
}

async fn recover_identity(
    State(api): State<BrowserApi>,
    JsonBody(request): JsonBody<RecoveryRequest>,
) -> ApiResult<Json<Value>> {
    let network = select_network(request.network.as_deref(), request.invite.as_deref())?;
    let network = network.ok_or_else(|| ApiError::invalid_input("a recovery in a browser needs network or invite"))?;
    let (directory, phrase) = (Path::new(DATA_DIRECTORY), request.phrase.parse()?);
    let recovery = async {
        let device = Device::recover(directory, &phrase, Some(network), &[], DeviceOptions::default()).await?;
        Ok((device.clone(), device))
    };
    let revoked_keys: Vec<DeviceKey> =
        convert_all(api.replace_device(recovery).await?.list_keys_revoked_by_recovery().await?);
    Ok(Json(json!({ "revoked_keys": revoked_keys })))
}
