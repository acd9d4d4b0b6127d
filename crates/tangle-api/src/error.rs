//! Errors as `application/problem+json`.

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use tangle_device::error::ErrorParameters;
use tangle_device::{Error, ErrorKind};

use crate::types::Problem;

pub(crate) const PROBLEM_MEDIA_TYPE: &str = "application/problem+json";

pub(crate) type ApiResult<T> = Result<T, ApiError>;

#[derive(Debug)]
pub(crate) struct ApiError {
    status: StatusCode,
    code: &'static str,
    cause: &'static str,
    parameters: ErrorParameters,
    detail: String,
    hint: Option<&'static str>,
}

impl ApiError {
    pub fn new(status: StatusCode, code: &'static str, detail: impl ToString) -> Self {
        Self { status, code, cause: code, parameters: ErrorParameters::new(), detail: detail.to_string(), hint: None }
    }

    pub fn invalid_input(detail: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_input", detail)
    }

    pub fn forbidden(detail: impl ToString) -> Self {
        Self::new(StatusCode::FORBIDDEN, "forbidden", detail)
    }

    pub fn conflict(detail: impl ToString) -> Self {
        Self::new(StatusCode::CONFLICT, "conflict", detail)
    }

    pub fn timed_out(detail: impl ToString) -> Self {
        Self::new(StatusCode::GATEWAY_TIMEOUT, "timed_out", detail)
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
        let response = match error.get_kind() {
            ErrorKind::InvalidInput => Self::invalid_input(&error),
            ErrorKind::Forbidden => Self::forbidden(&error),
            ErrorKind::TooLarge => Self::too_large(&error),
            ErrorKind::NotFound => Self::new(StatusCode::NOT_FOUND, "not_found", &error),
            ErrorKind::Conflict => Self::conflict(&error),
            ErrorKind::RateLimited => Self::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", &error),
            ErrorKind::Unavailable => Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", &error),
            ErrorKind::TimedOut => Self::timed_out(&error),
            ErrorKind::Storage => {
                tracing::error!(%error, "a request failed on the data directory");
                Self::new(StatusCode::INTERNAL_SERVER_ERROR, "storage_failed", &error).with_hint("run `tangle doctor`")
            }
        };
        Self { cause: error.get_cause(), parameters: error.list_parameters(), ..response }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let problem = Problem {
            title: self.status.canonical_reason().unwrap_or_default().to_owned(),
            status: self.status.as_u16(),
            code: self.code.to_owned(),
            cause: self.cause.to_owned(),
            parameters: self.parameters.into_iter().map(|(name, value)| (name.to_owned(), value)).collect(),
            detail: self.detail,
            hint: self.hint.map(str::to_owned),
        };
        let mut response =
            (self.status, [(header::CONTENT_TYPE, PROBLEM_MEDIA_TYPE)], axum::Json(problem)).into_response();
        if self.status == StatusCode::TOO_MANY_REQUESTS {
            response.headers_mut().insert(header::RETRY_AFTER, 1.into());
        }
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_cause_is_unique_and_has_a_translation() {
        let (translations, causes) = (include_str!("../web/js/errors-zh.js"), Error::list_causes());
        let is_faulty = |cause: &&&str| {
            causes.iter().filter(|other| other == cause).count() > 1 || !translations.contains(&format!("\n  {cause}:"))
        };
        assert_eq!(Vec::from_iter(causes.iter().filter(is_faulty)), Vec::<&&str>::new());
    }
}
