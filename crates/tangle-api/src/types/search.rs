//! Searching.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Post;

/// The query of `GET /v1/search`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SearchQuery {
    /// Up to 256 bytes. Each word must occur in the text or in a file's name, whatever the case, width and accents.
    pub q: String,
    /// A feed's ID, ID prefix or name. The default is all followed feeds.
    pub feed: Option<String>,
    /// From 1 to 1,000; the default is 20.
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<u32>,
    /// The `next` of the previous page.
    pub after: Option<String>,
}

/// The response of `GET /v1/search`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SearchResults {
    /// By `timestamp`, the newest first.
    pub posts: Vec<Post>,
    /// The next `after`, or null.
    pub next: Option<String>,
    /// False if the page may lack a match, because the device lacks some texts or their keys.
    pub is_complete: bool,
    /// About how many posts that concerns.
    pub unsearched_count: u64,
}
