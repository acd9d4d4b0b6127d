//! Posting files and downloading them.

use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::multipart::MultipartError;
use axum::extract::{DefaultBodyLimit, FromRequest, Multipart, Request};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use tangle_core::{AttachmentError, NewAttachment};
use tangle_device::view::AttachmentId;

use super::posts::{publish_post, read_post};
use crate::caller::Caller;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Path, Query};
use crate::limits::MAX_UPLOAD_BYTES;
use crate::types::*;

const BINARY_MEDIA_TYPE: &str = "application/octet-stream";

/// Publishes a post with attachments, and returns it once it is on the device's disk.
#[utoipa::path(
    post,
    path = "/v1/feeds/{feed}/posts/upload",
    params(("feed" = String, Path), CreatePostQuery, ("Idempotency-Key" = Option<String>, Header, nullable = false)),
    request_body(content = UploadForm, content_type = "multipart/form-data"),
    responses((status = 200, body = Post))
)]
pub async fn upload_post(
    caller: Caller,
    Path(feed): Path<String>,
    Query(query): Query<CreatePostQuery>,
    headers: HeaderMap,
    request: Request,
) -> ApiResult<Json<Post>> {
    let feed = caller.resolve_feed(&feed).await?;
    let (post, files) = read_form(request).await?;
    if files.is_empty() {
        return Err(ApiError::invalid_input("the form has no field `file`"));
    }
    let attachments = Some(caller.device.encrypt_attachments(files).await?);
    publish_post(&caller, feed, &query, &headers, post, attachments).await
}

/// Streams an attachment, which the device fetches if it lacks it. The response ends early if 30 s bring no data.
#[utoipa::path(
    get,
    path = "/v1/posts/{id}/attachments/{index}",
    params(("id" = String, Path), ("index" = u8, Path, maximum = 255, description = "The index in the post's `attachments`, from 0."), AttachmentQuery),
    responses((status = 200, content_type = "application/octet-stream"))
)]
pub async fn download_attachment(
    caller: Caller,
    Path((id, index)): Path<(String, u8)>,
    Query(query): Query<AttachmentQuery>,
) -> ApiResult<impl IntoResponse> {
    let (feed, post) = caller.resolve_post(id).await?;
    let (id, offset) = (AttachmentId { feed, post, index: index.into() }, query.offset.unwrap_or(0));
    let first_chunk = caller.device.read_attachment(id, offset).await?;
    let attachment = read_post(&caller, feed, post).await?.post.attachments.into_iter().nth(id.index);
    let unknown = tangle_device::error::AttachmentError::Unknown { id: post, index: id.index };
    let byte_count = attachment.ok_or(tangle_device::Error::from(unknown))?.byte_count;
    let other_chunks =
        stream::try_unfold((caller.device, offset + first_chunk.len() as u32), move |(device, offset)| async move {
            let chunk = device.read_attachment(id, offset).await?;
            let next_offset = offset + chunk.len() as u32;
            Ok((!chunk.is_empty()).then_some((chunk, (device, next_offset))))
        });
    // The author's name and media type stay out of the headers, so that no browser renders or runs the file.
    let headers = [
        (header::CONTENT_TYPE, BINARY_MEDIA_TYPE.to_owned()),
        (header::CONTENT_DISPOSITION, "attachment".to_owned()),
        (header::CONTENT_LENGTH, (byte_count - offset).to_string()),
    ];
    Ok((
        headers,
        Body::from_stream(stream::iter([tangle_device::Result::<Bytes>::Ok(first_chunk)]).chain(other_chunks)),
    ))
}

async fn read_form(mut request: Request) -> ApiResult<(CreatePostRequest, Vec<NewAttachment>)> {
    DefaultBodyLimit::max(MAX_UPLOAD_BYTES).apply(&mut request);
    let mut form = Multipart::from_request(request, &())
        .await
        .map_err(|rejection| ApiError::invalid_input(rejection.body_text()))?;
    let (mut text, mut reply_to, mut files) = (None, None, Vec::new());
    while let Some(field) = form.next_field().await.map_err(convert_form_error)? {
        let (field_name, name) =
            (field.name().unwrap_or_default().to_owned(), field.file_name().unwrap_or_default().to_owned());
        let media_type = field.content_type().unwrap_or(BINARY_MEDIA_TYPE).to_owned();
        let data = field.bytes().await.map_err(convert_form_error)?;
        let decode_text = || {
            String::from_utf8(data.to_vec()).map_err(|_| ApiError::invalid_input(format!("{field_name} is not UTF-8")))
        };
        match field_name.as_str() {
            "text" if text.is_none() => text = Some(decode_text()?),
            "reply_to" if reply_to.is_none() => reply_to = Some(decode_text()?),
            "file" if files.len() == tangle_core::limits::MAX_ATTACHMENTS => return Err(create_size_error()),
            "file" => files.push(NewAttachment { name, media_type, data }),
            _ => {
                return Err(ApiError::invalid_input(format!(
                    "unknown or repeated form field {field_name:?}; expected text, reply_to or file"
                )));
            }
        }
    }
    Ok((CreatePostRequest { text: text.unwrap_or_default(), reply_to, ..Default::default() }, files))
}

fn convert_form_error(error: MultipartError) -> ApiError {
    match error.status() {
        StatusCode::PAYLOAD_TOO_LARGE => create_size_error(),
        _ => ApiError::invalid_input(format!("the form is invalid: {}", error.body_text())),
    }
}

fn create_size_error() -> ApiError {
    tangle_device::Error::from(AttachmentError::TooLarge).into()
}
