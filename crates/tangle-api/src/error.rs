//! Errors as `application/problem+json`.

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use tangle_device::Error;

use crate::types::Problem;

pub(crate) const PROBLEM_MEDIA_TYPE: &str = "application/problem+json";

pub(crate) type ApiResult<T> = Result<T, ApiError>;

#[derive(Debug)]
pub(crate) struct ApiError {
    status: StatusCode,
    code: &'static str,
    detail: String,
    hint: Option<&'static str>,
    retry_after_s: Option<u64>,
}

impl ApiError {
    pub fn new(status: StatusCode, code: &'static str, detail: impl ToString) -> Self {
        Self { status, code, detail: detail.to_string(), hint: None, retry_after_s: None }
    }

    pub fn invalid_input(detail: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_input", detail)
    }

    pub fn forbidden(detail: impl ToString) -> Self {
        Self::new(StatusCode::FORBIDDEN, "forbidden", detail)
    }

    pub fn too_large(detail: impl ToString) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", detail)
    }

    pub fn with_hint(self, hint: &'static str) -> Self {
        Self { hint: Some(hint), ..self }
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        match error {
            Error::InvalidInput(_) => Self::invalid_input(error),
            Error::Forbidden(_) => Self::forbidden(error),
            Error::TooLarge(_) => Self::too_large(error),
            Error::NotFound(_) => Self::new(StatusCode::NOT_FOUND, "not_found", error),
            Error::Conflict(_) => Self::new(StatusCode::CONFLICT, "conflict", error),
            Error::RateLimited { retry_after, .. } => Self {
                retry_after_s: Some(retry_after.as_secs().max(1)),
                ..Self::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", error)
            },
            Error::Unavailable(_) | Error::ShutDown => Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", error),
            Error::TimedOut(_) => Self::new(StatusCode::GATEWAY_TIMEOUT, "timed_out", error),
            Error::Storage(_)
            | Error::NotInitialized(_)
            | Error::AlreadyInitialized(_)
            | Error::DataDirectoryLocked(_) => {
                tracing::error!(%error, "a request failed on the data directory");
                Self::new(StatusCode::INTERNAL_SERVER_ERROR, "storage_failed", error).with_hint("run `tangle doctor`")
            }
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let problem = Problem {
            title: self.status.canonical_reason().unwrap_or_default().to_owned(),
            status: self.status.as_u16(),
            code: self.code.to_owned(),
            detail: self.detail,
            hint: self.hint.map(str::to_owned),
        };
        let mut response =
            (self.status, [(header::CONTENT_TYPE, PROBLEM_MEDIA_TYPE)], axum::Json(problem)).into_response();
        if let Some(seconds) = self.retry_after_s {
            response.headers_mut().insert(header::RETRY_AFTER, seconds.into());
        }
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
