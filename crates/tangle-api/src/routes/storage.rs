//! What the device keeps on its disk.

use std::time::Duration;

use axum::Json;
use tangle_device::DeviceNode;

use crate::caller::Caller;
use crate::error::ApiResult;
use crate::extract::JsonBody;
use crate::types::*;

/// Returns the disk use and the storage settings of this device.
#[utoipa::path(get, path = "/v1/storage", responses((status = 200, body = Storage)))]
pub async fn get_storage(caller: Caller) -> ApiResult<Json<Storage>> {
    let describe = |node: &mut DeviceNode, _| {
        Ok(Storage {
            disk_bytes: node.get_store().get_statistics().disk_bytes,
            retention_s: node.get_retention().as_secs(),
        })
    };
    Ok(Json(caller.device.call(describe).await?))
}

/// Changes the storage settings of this device.
#[utoipa::path(patch, path = "/v1/storage", request_body = StorageRequest, responses((status = 200, body = Storage)))]
pub async fn change_storage(caller: Caller, JsonBody(request): JsonBody<StorageRequest>) -> ApiResult<Json<Storage>> {
    let change = move |node: &mut DeviceNode, _| {
        request.retention_s.inspect(|&seconds| node.set_retention(Duration::from_secs(seconds.into())));
        Ok(())
    };
    caller.device.call_and_commit(change).await?;
    get_storage(caller).await
}
