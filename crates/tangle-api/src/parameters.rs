//! Refuses query parameters and bodies that a route does not document, so that no misspelled or misplaced option is ignored.

use std::collections::HashMap;
use std::sync::LazyLock;

use axum::extract::{FromRequest, MatchedPath, Request};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use serde::Deserialize;
use utoipa::openapi::path::ParameterIn;

use crate::error::{ApiError, ApiResult};
use crate::extract::{JsonBody, Query};
use crate::openapi::{create_document, iterate_operations};

/// What one route takes, by the OpenAPI document.
#[derive(Default)]
struct RouteInputs {
    query_names: Vec<String>,
    has_body: bool,
}

static INPUTS_BY_PATH: LazyLock<HashMap<String, HashMap<Method, RouteInputs>>> = LazyLock::new(|| {
    let mut inputs_by_path = HashMap::<_, HashMap<_, _>>::new();
    for (path, mut item) in create_document().paths.paths {
        for (method, operation) in iterate_operations(&mut item) {
            let parameters = operation.parameters.take().into_iter().flatten();
            let query_parameters = parameters.filter(|parameter| parameter.parameter_in == ParameterIn::Query);
            let query_names = query_parameters.map(|parameter| parameter.name).collect();
            let inputs = RouteInputs { query_names, has_body: operation.request_body.is_some() };
            inputs_by_path.entry(path.clone()).or_default().insert(method, inputs);
        }
    }
    inputs_by_path
});

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyBody {}

pub(crate) async fn refuse_unknown_parameters(
    path: MatchedPath,
    Query(query): Query<Vec<(String, String)>>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let method = if request.method() == Method::HEAD { &Method::GET } else { request.method() };
    let no_inputs = RouteInputs::default();
    let RouteInputs { query_names, has_body } =
        INPUTS_BY_PATH.get(path.as_str()).and_then(|inputs| inputs.get(method)).unwrap_or(&no_inputs);
    if let Some((name, _)) = query.iter().find(|(name, _)| !query_names.contains(name)) {
        let expected = if query_names.is_empty() { "none".to_owned() } else { query_names.join(", ") };
        return Err(ApiError::invalid_input(format!("unknown query parameter {name:?}; this route takes {expected}")));
    }
    if !has_body {
        JsonBody::<EmptyBody>::from_request(Request::new(std::mem::take(request.body_mut())), &()).await?;
    }
    Ok(next.run(request).await)
}
