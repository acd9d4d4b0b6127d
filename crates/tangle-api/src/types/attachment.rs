//! The files of a post.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// A file of a post, as its author describes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Attachment {
    /// It has no control character and no path separator.
    pub name: String,
    /// Such as `image/jpeg`. Nothing checks it against the bytes.
    pub media_type: String,
    pub byte_count: u32,
}

/// The form of `POST /v1/feeds/{feed}/posts/upload`, which returns [`Post`](super::Post).
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UploadForm {
    /// At most 65,536 bytes of UTF-8.
    #[schema(nullable = false)]
    pub text: Option<String>,
    #[schema(nullable = false)]
    pub reply_to: Option<String>,
    /// Up to 32 files, of 100 MiB together. Each needs a `filename`.
    pub file: Vec<UploadedFile>,
}

/// The bytes of a file.
#[derive(Deserialize, ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct UploadedFile(pub Vec<u8>);

/// The query of `GET /v1/posts/{id}/attachments/{index}`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AttachmentQuery {
    /// The bytes to skip, to continue a download.
    #[param(format = Int64, maximum = 4_294_967_295_u32)]
    pub offset: Option<u32>,
}
