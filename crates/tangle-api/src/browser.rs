//! The API in a browser's worker. Until the device exists, it has only the routes that create, pair or recover it.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use serde::Deserialize;
use serde_json::{Value, json};
use tangle_core::NetworkTicket;
use tangle_device::error::DiskError;
use tangle_device::{Device, DeviceOptions, Error, get_invite_network};
use tokio::sync::{Mutex, MutexGuard};

use crate::convert::convert_all;
use crate::create_router;
use crate::error::{ApiError, ApiResult};
use crate::extract::JsonBody;
use crate::types::DeviceKey;

/// It names the device's files in messages.
const DATA_DIRECTORY: &str = "browser storage";

#[derive(Clone, Default)]
pub struct BrowserApi {
    device: Arc<OnceLock<(Device, Router)>>,
    /// Held while a request sets the device up, since nothing else locks the store.
    setup_lock: Arc<Mutex<()>>,
}

impl BrowserApi {
    /// Only scripts of the same origin reach the worker, so this token is no secret.
    pub const TOKEN: &str = "same-origin";

    pub async fn open() -> tangle_device::Result<Self> {
        let api = Self::default();
        match Device::open(Path::new(DATA_DIRECTORY), DeviceOptions::default()).await {
            Ok(device) => api.set_device(device),
            Err(Error::Disk(DiskError::NotInitialized { .. })) => {}
            Err(error) => return Err(error),
        }
        Ok(api)
    }

    pub fn get_device(&self) -> Option<&Device> {
        self.device.get().map(|(device, _)| device)
    }

    pub fn get_router(&self) -> Router {
        if let Some((_, router)) = self.device.get() {
            return router.clone();
        }
        Router::new()
            .route("/v1/identity", post(create_identity))
            .route("/v1/identity/pairing", post(pair_device))
            .route("/v1/identity/recovery", post(recover_identity))
            .fallback(async || {
                ApiError::from(Error::from(DiskError::NotInitialized { directory: DATA_DIRECTORY.into() }))
            })
            .with_state(self.clone())
    }

    fn set_device(&self, device: Device) {
        self.device.get_or_init(|| (device.clone(), create_router(device, Self::TOKEN)));
    }

    fn start_setup(&self) -> ApiResult<MutexGuard<'_, ()>> {
        let guard = self.setup_lock.try_lock().ok().filter(|_| self.device.get().is_none());
        guard.ok_or_else(|| Error::from(DiskError::Locked { directory: DATA_DIRECTORY.into() }).into())
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct IdentityRequest {
    name: String,
    network: Option<String>,
    invite: Option<String>,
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

/// Returns the network of the feed invite `invite`, or else that of the ticket `network`.
fn select_network(network: Option<&str>, invite: Option<&str>) -> ApiResult<Option<NetworkTicket>> {
    let network = network.map(str::parse).transpose().map_err(ApiError::invalid_input)?;
    Ok(invite.map(get_invite_network).transpose()?.flatten().or(network))
}

async fn create_identity(
    State(api): State<BrowserApi>,
    JsonBody(request): JsonBody<IdentityRequest>,
) -> ApiResult<Json<Value>> {
    let (_guard, network) =
        (api.start_setup()?, select_network(request.network.as_deref(), request.invite.as_deref())?);
    let (device, phrase) =
        Device::create(Path::new(DATA_DIRECTORY), &request.name, network, DeviceOptions::default()).await?;
    api.set_device(device);
    Ok(Json(json!({ "recovery_phrase": phrase.to_string() })))
}

async fn pair_device(
    State(api): State<BrowserApi>,
    JsonBody(request): JsonBody<PairingRequest>,
) -> ApiResult<Json<Value>> {
    let _guard = api.start_setup()?;
    api.set_device(Device::link(Path::new(DATA_DIRECTORY), &request.ticket, DeviceOptions::default()).await?);
    Ok(Json(json!({})))
}

async fn recover_identity(
    State(api): State<BrowserApi>,
    JsonBody(request): JsonBody<RecoveryRequest>,
) -> ApiResult<Json<Value>> {
    let (_guard, network) =
        (api.start_setup()?, select_network(request.network.as_deref(), request.invite.as_deref())?);
    let network = network.ok_or_else(|| ApiError::invalid_input("a recovery in a browser needs network or invite"))?;
    let (directory, phrase) = (Path::new(DATA_DIRECTORY), request.phrase.parse()?);
    let device = Device::recover(directory, &phrase, Some(network), &[], DeviceOptions::default()).await?;
    api.set_device(device.clone());
    let revoked_keys: Vec<DeviceKey> = convert_all(device.list_keys_revoked_by_recovery().await?);
    Ok(Json(json!({ "revoked_keys": revoked_keys })))
}
