//! What the device keeps on its disk.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The response of `GET /v1/storage` and `PATCH /v1/storage`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Storage {
    pub disk_bytes: u64,
    /// The seconds for which this device keeps its person's posts after another device deleted or an admin removed them.
    pub retention_s: u64,
    /// The disk use above which the device evicts attachments and old texts, or null if it has no budget.
    pub budget_bytes: Option<u64>,
    /// Whether the device is freeing space now.
    pub is_evicting: bool,
    /// The followed feeds, largest first.
    pub feeds: Vec<FeedStorage>,
}

/// What one feed takes on this device, without its share of the indexes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FeedStorage {
    pub id: String,
    pub name: Option<String>,
    pub stored_bytes: u64,
}

/// The body of `PATCH /v1/storage`. An absent field keeps its value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StorageRequest {
    #[schema(format = Int64, maximum = 4_294_967_295_u32)]
    pub retention_s: Option<u32>,
    /// 0 removes the budget.
    pub budget_bytes: Option<u64>,
}
