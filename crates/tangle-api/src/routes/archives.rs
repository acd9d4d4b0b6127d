//! Export and import. An archive passes through a temporary file, so that its size does not bound memory.

use axum::Json;
use axum::body::Body;
use axum::http::header;
use axum::response::IntoResponse;
use futures_util::StreamExt;
use tangle_device::Error;
use tempfile::NamedTempFile;
use tokio::fs::File;
use tokio::io::AsyncWriteExt;
use tokio_util::io::ReaderStream;

use crate::caller::Caller;
use crate::error::{ApiError, ApiResult};
use crate::extract::Query;
use crate::types::*;

const CHUNK_BYTES: usize = 256 * 1024;

/// Streams an archive of one feed or of all followed feeds. It holds the signed posts, deleted text included.
#[utoipa::path(
    get,
    path = "/v1/export",
    params(ExportQuery),
    responses((status = 200, content_type = "application/octet-stream"))
)]
pub async fn export_feeds(caller: Caller, Query(query): Query<ExportQuery>) -> ApiResult<impl IntoResponse> {
    let feeds = match query.feed {
        Some(feed) => vec![caller.resolve_feed(&feed).await?],
        None => Vec::new(),
    };
    let directory = tempfile::tempdir_in(caller.device.get_data_directory()).map_err(convert_file_error)?;
    let path = directory.path().join("export");
    let report = caller.device.export_feeds(feeds, &path).await?;
    // The open file outlives its directory.
    let file = File::open(&path).await.map_err(convert_file_error)?;
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::CONTENT_LENGTH, report.byte_count.to_string()),
    ];
    Ok((headers, Body::from_stream(ReaderStream::with_capacity(file, CHUNK_BYTES))))
}

/// Ingests and follows the feeds of an archive. A damaged archive changes nothing.
#[utoipa::path(
    post,
    path = "/v1/import",
    request_body(content_type = "application/octet-stream"),
    responses((status = 200, body = ImportResponse))
)]
pub async fn import_feeds(caller: Caller, body: Body) -> ApiResult<Json<ImportResponse>> {
    let temporary_file = NamedTempFile::new_in(caller.device.get_data_directory()).map_err(convert_file_error)?;
    let (file, path) = temporary_file.into_parts();
    let mut file = File::from_std(file);
    let mut chunks = body.into_data_stream();
    while let Some(chunk) = chunks.next().await {
        file.write_all(&chunk.map_err(ApiError::invalid_input)?).await.map_err(convert_file_error)?;
    }
    file.flush().await.map_err(convert_file_error)?;
    Ok(Json(caller.device.import_feeds(&path).await?.into()))
}

fn convert_file_error(error: std::io::Error) -> Error {
    Error::Storage(format!("cannot use a temporary file in the data directory: {error}"))
}
