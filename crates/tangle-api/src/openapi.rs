//! The OpenAPI document, generated from the same route tables as the router.

use axum::Json;
use axum::http::Method;
use utoipa::OpenApi;
use utoipa::openapi::path::{Operation, PathItem};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};

use crate::error::PROBLEM_MEDIA_TYPE;
use crate::routes;
use crate::types::Problem;

#[derive(OpenApi)]
#[openapi(info(title = "tangle device API"), components(schemas(Problem)), security(("token" = [])))]
struct BaseDocument;

/// Builds the document for each request, so that a daemon does not keep it in memory.
pub(crate) async fn get_document() -> Json<utoipa::openapi::OpenApi> {
    Json(create_document())
}

pub(crate) fn iterate_operations(item: &mut PathItem) -> impl Iterator<Item = (Method, &mut Operation)> {
    let methods = [Method::GET, Method::PUT, Method::POST, Method::PATCH, Method::DELETE];
    let operations = [&mut item.get, &mut item.put, &mut item.post, &mut item.patch, &mut item.delete];
    methods.into_iter().zip(operations).filter_map(|(method, operation)| Some((method, operation.as_mut()?)))
}

fn create_document() -> utoipa::openapi::OpenApi {
    let mut document = BaseDocument::openapi();
    for routes in [routes::create_public_routes(), routes::create_app_routes(), routes::create_device_routes()] {
        document.merge(routes.into_openapi());
    }
    let token_scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", token_scheme);
    let problem_response = ResponseBuilder::new()
        .description("An error")
        .content(PROBLEM_MEDIA_TYPE, Content::new(Some(Ref::from_schema_name("Problem"))))
        .build();
    for item in document.paths.paths.values_mut() {
        for (_, operation) in iterate_operations(item) {
            for status_range in ["4XX", "5XX"] {
                operation.responses.responses.insert(status_range.to_owned(), problem_response.clone().into());
            }
        }
    }
    document
}
