//! Export and import. An import passes through a file without a name, which a killed process cannot leave behind.

use axum::Json;
use axum::body::Body;
use axum::http::{HeaderMap, HeaderName, header};
use axum::response::IntoResponse;
use futures_util::{FutureExt, StreamExt};
use http_body_util::BodyExt;
use tangle_device::Error;
use tangle_device::error::DiskError;
use tokio::fs::File;
use tokio::io::AsyncWriteExt;
use tokio_util::io::{ReaderStream, SyncIoBridge};

use crate::caller::Caller;
use crate::error::{ApiError, ApiResult};
use crate::extract::Query;
use crate::types::*;

const CHUNK_BYTES: usize = 256 * 1024;

/// Streams an archive of one feed or of all followed feeds. It holds the signed posts, without the text of deleted ones.
/// It fetches evicted texts. With `TE: trailers`, the trailer `Tangle-Export-Report` counts what the archive lacks.
#[utoipa::path(
    get,
    path = "/v1/export",
    params(ExportQuery),
    responses((status = 200, content_type = "application/octet-stream"))
)]
pub async fn export_feeds(caller: Caller, Query(query): Query<ExportQuery>) -> ApiResult<impl IntoResponse> {
    let feeds = match query.feed {
        Some(feed) => caller.resolve_tangles(&feed).await?,
        None => Vec::new(),
    };
    let checked_feeds = feeds.clone();
    caller.device.call(move |node, _| checked_feeds.iter().try_for_each(|feed| node.check_followed(feed))).await?;
    let (reader, writer) = tokio::io::duplex(CHUNK_BYTES);
    let export = tokio::spawn(async move {
        caller.device.write_export(feeds, SyncIoBridge::new(writer)).await.map(|(report, _)| report)
    });
    // A failure aborts the response, so that no client takes a part of the archive for all of it.
    let build_trailers = async {
        let report = export.await.map_err(axum::Error::new)?.map_err(axum::Error::new)?;
        let value = serde_json::to_string(&report).map_err(axum::Error::new)?.parse().map_err(axum::Error::new)?;
        Ok(HeaderMap::from_iter([(HeaderName::from_static(EXPORT_REPORT_TRAILER), value)]))
    };
    let body = Body::from_stream(ReaderStream::with_capacity(reader, CHUNK_BYTES));
    let headers = [(header::CONTENT_TYPE, "application/octet-stream"), (header::TRAILER, EXPORT_REPORT_TRAILER)];
    Ok((headers, Body::new(body.with_trailers(build_trailers.map(Some)))))
}

/// Ingests and follows the feeds of an archive. A damaged archive changes nothing.
#[utoipa::path(
    post,
    path = "/v1/import",
    request_body(content_type = "application/octet-stream"),
    responses((status = 200, body = ImportResponse))
)]
pub async fn import_feeds(caller: Caller, body: Body) -> ApiResult<Json<ImportResponse>> {
    let directory = caller.device.get_data_directory();
    let convert_file_error = |error| Error::from(DiskError::from_io("write a temporary file in", directory, &error));
    let mut file = File::from_std(tempfile::tempfile_in(directory).map_err(convert_file_error)?);
    let mut chunks = body.into_data_stream();
    while let Some(chunk) = chunks.next().await {
        file.write_all(&chunk.map_err(ApiError::invalid_input)?).await.map_err(convert_file_error)?;
    }
    file.flush().await.map_err(convert_file_error)?;
    Ok(Json(caller.device.read_export(file.into_std().await).await?.into()))
}
