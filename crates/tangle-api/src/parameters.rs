//! Refuses query parameters and bodies that a route does not document, so that no misspelled or misplaced option is ignored.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Router;
use axum::extract::{FromRequest, MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use serde::Deserialize;
use utoipa::openapi::path::ParameterIn;
use utoipa_axum::router::OpenApiRouter;

use crate::error::{ApiError, ApiResult};
use crate::extract::{JsonBody, Query};
use crate::openapi::iterate_operations;
use crate::server::ApiState;

/// What one route takes, by the OpenAPI document.
#[derive(Default)]
struct RouteInputs {
    query_names: Vec<String>,
    has_body: bool,
}

type InputsByPath = HashMap<String, HashMap<Method, RouteInputs>>;

/// Returns the router of `routes`, which refuses the inputs that their documentation lacks.
pub(crate) fn create_strict_router(routes: OpenApiRouter<ApiState>) -> Router<ApiState> {
    let ((router, document), mut inputs_by_path) = (routes.split_for_parts(), InputsByPath::new());
    for (path, mut item) in document.paths.paths {
        for (method, operation) in iterate_operations(&mut item) {
            let parameters = operation.parameters.take().into_iter().flatten();
            let query_parameters = parameters.filter(|parameter| parameter.parameter_in == ParameterIn::Query);
            let query_names = query_parameters.map(|parameter| parameter.name).collect();
            let inputs = RouteInputs { query_names, has_body: operation.request_body.is_some() };
            inputs_by_path.entry(path.clone()).or_default().insert(method, inputs);
        }
    }
    router.route_layer(from_fn_with_state(Arc::new(inputs_by_path), refuse_unknown_parameters))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyBody {}

async fn refuse_unknown_parameters(
    State(inputs_by_path): State<Arc<InputsByPath>>,
    path: MatchedPath,
    Query(query): Query<Vec<(String, String)>>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let method = if request.method() == Method::HEAD { &Method::GET } else { request.method() };
    let no_inputs = RouteInputs::default();
    let RouteInputs { query_names, has_body } =
        inputs_by_path.get(path.as_str()).and_then(|inputs| inputs.get(method)).unwrap_or(&no_inputs);
    if let Some((name, _)) = query.iter().find(|(name, _)| !query_names.contains(name)) {
        let expected = if query_names.is_empty() { "none".to_owned() } else { query_names.join(", ") };
        return Err(ApiError::invalid_input(format!("unknown query parameter {name:?}; this route takes {expected}")));
    }
    if !has_body {
        JsonBody::<EmptyBody>::from_request(Request::new(std::mem::take(request.body_mut())), &()).await?;
    }
    Ok(next.run(request).await)
}
