//! Extractors whose rejections are problem documents.

use axum::RequestExt;
use axum::body::HttpBody;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use futures_util::StreamExt;
use http_body_util::LengthLimitError;
use serde::de::{self, Deserialize, DeserializeOwned, Deserializer, SeqAccess, Visitor};

use crate::error::{ApiError, ApiResult};
use crate::limits::MAX_LIST_LENGTH;

const LONG_LIST_MESSAGE: &str = "a list exceeds the limit";

/// Stops at [`MAX_LIST_LENGTH`] entries, since a short entry takes many times its text in memory.
pub(crate) fn deserialize_list<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    struct ListVisitor<T>(Vec<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for ListVisitor<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("a list")
        }

        fn visit_seq<A: SeqAccess<'de>>(mut self, mut entries: A) -> Result<Vec<T>, A::Error> {
            while let Some(entry) = entries.next_element()? {
                if self.0.len() == MAX_LIST_LENGTH {
                    return Err(de::Error::custom(format!("{LONG_LIST_MESSAGE} of {MAX_LIST_LENGTH} entries")));
                }
                self.0.push(entry);
            }
            Ok(self.0)
        }
    }

    deserializer.deserialize_seq(ListVisitor(Vec::new()))
}

/// Copies each chunk as it arrives. Collecting the chunks first would take twice the body's size in memory.
async fn receive_body(request: Request) -> ApiResult<Vec<u8>> {
    let body = request.into_limited_body();
    let (mut bytes, mut chunks) =
        (Vec::with_capacity(HttpBody::size_hint(&body).lower() as usize), body.into_data_stream());
    while let Some(chunk) = chunks.next().await {
        bytes.extend_from_slice(&chunk.map_err(|error| match error.into_inner() {
            cause if cause.is::<LengthLimitError>() => {
                ApiError::too_large("the request body exceeds this route's size limit")
            }
            cause => ApiError::invalid_input(format!("cannot receive the request body: {cause}")),
        })?);
    }
    Ok(bytes)
}

/// A JSON object in the request body. It needs no `Content-Type`, so that `curl -d` works, and no body is `{}`.
pub(crate) struct JsonBody<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> ApiResult<Self> {
        let bytes = receive_body(request).await?;
        let json = match bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).trim_ascii() {
            [] | b"null" => b"{}",
            json @ [b'{', ..] => json,
            _ => return Err(ApiError::invalid_input("the request body must be a JSON object in UTF-8")),
        };
        serde_json::from_slice(json).map(Self).map_err(|error| match error.to_string() {
            message if message.starts_with(LONG_LIST_MESSAGE) => ApiError::too_large(message),
            message => ApiError::invalid_input(format!("the request body is invalid: {message}")),
        })
    }
}

pub(crate) struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|rejection| ApiError::invalid_input(rejection.body_text()))
    }
}

pub(crate) struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|rejection| ApiError::invalid_input(rejection.body_text()))
    }
}
