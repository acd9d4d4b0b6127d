//! Refuses query parameters that a route does not document, so that a misspelled one is never ignored.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use axum::extract::{MatchedPath, Request};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use utoipa::openapi::path::ParameterIn;

use crate::error::{ApiError, ApiResult};
use crate::extract::Query;
use crate::openapi::{create_document, iterate_operations};

/// The methods and names of each path's query parameters.
static PARAMETERS: LazyLock<BTreeMap<String, Vec<(Method, String)>>> = LazyLock::new(|| {
    let mut parameters = BTreeMap::<_, Vec<_>>::new();
    for (path, mut item) in create_document().paths.paths {
        for (method, operation) in iterate_operations(&mut item) {
            for parameter in operation.parameters.take().into_iter().flatten() {
                if parameter.parameter_in == ParameterIn::Query {
                    parameters.entry(path.clone()).or_default().push((method.clone(), parameter.name));
                }
            }
        }
    }
    parameters
});

pub(crate) async fn refuse_unknown_parameters(
    path: MatchedPath,
    Query(query): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let method = if request.method() == Method::HEAD { &Method::GET } else { request.method() };
    for (name, _) in query {
        let parameters = PARAMETERS.get(path.as_str()).into_iter().flatten();
        let names: Vec<&str> = parameters.filter(|(other, _)| other == method).map(|(_, name)| name.as_str()).collect();
        if !names.contains(&name.as_str()) {
            let expected = if names.is_empty() { "none".to_owned() } else { names.join(", ") };
            return Err(ApiError::invalid_input(format!(
                "unknown query parameter {name:?}; this route takes {expected}"
            )));
        }
    }
    Ok(next.run(request).await)
}
