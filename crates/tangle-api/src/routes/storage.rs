//! What the device keeps on its disk.

use std::time::Duration;

use axum::Json;
use tangle_device::DeviceNode;

use crate::caller::Caller;
use crate::error::{ApiError, ApiResult};
use crate::extract::JsonBody;
use crate::types::*;

/// Returns the disk use and the storage settings of this device.
#[utoipa::path(get, path = "/v1/storage", responses((status = 200, body = Storage)))]
pub async fn get_storage(caller: Caller) -> ApiResult<Json<Storage>> {
    let describe = |node: &mut DeviceNode, _| {
        let mut feeds = Vec::new();
        for feed in node.list_followed_feeds() {
            feeds.push(FeedStorage {
                id: feed.to_string(),
                name: node.get_feed_name(feed)?,
                stored_bytes: node.get_store().get_stored_bytes(&feed),
            });
        }
        feeds.sort_by_key(|feed| std::cmp::Reverse(feed.stored_bytes));
        Ok(Storage {
            disk_bytes: node.get_store().get_statistics().disk_bytes,
            retention_s: node.get_retention().as_secs(),
            budget_bytes: node.get_storage_budget(),
            is_evicting: node.is_evicting(),
            feeds,
        })
    };
    Ok(Json(caller.device.call(describe).await?))
}

/// Changes the storage settings of this device.
#[utoipa::path(patch, path = "/v1/storage", request_body = Option<StorageRequest>, responses((status = 200, body = Storage)))]
pub async fn change_storage(caller: Caller, JsonBody(request): JsonBody<StorageRequest>) -> ApiResult<Json<Storage>> {
    if request.budget_bytes > Some(i64::MAX as u64) {
        return Err(ApiError::invalid_input(format!("budget_bytes exceeds {}", i64::MAX)));
    }
    let change = move |node: &mut DeviceNode, _| {
        request.retention_s.inspect(|&seconds| node.set_retention(Duration::from_secs(seconds.into())));
        request.budget_bytes.inspect(|&bytes| node.set_storage_budget((bytes > 0).then_some(bytes)));
        Ok(())
    };
    caller.device.call_and_commit(change).await?;
    get_storage(caller).await
}
