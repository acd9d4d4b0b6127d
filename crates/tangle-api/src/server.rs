//! Assembles the router and serves it.

use std::io;
use std::sync::Arc;

use axum::Router;
use axum::body::{HttpBody, to_bytes};
use axum::extract::{DefaultBodyLimit, Request};
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::middleware::{Next, from_fn, from_fn_with_state, map_response};
use axum::response::Response;
use axum::routing::get;
#[cfg(unix)]
use axum::serve::ListenerExt;
use tangle_device::Device;
use tokio_util::sync::CancellationToken;

use crate::error::{ApiError, ApiResult};
use crate::limits::{MAX_BODY_BYTES, MAX_BUFFERED_BODY_BYTES, MAX_PUBLIC_BODY_BYTES, SHUTDOWN_TIMEOUT};
use crate::parameters::create_strict_router;
use crate::routes::login::LoginCodes;
use crate::{access, openapi, routes};

#[derive(Clone)]
pub(crate) struct ApiState {
    pub device: Device,
    pub token: Arc<str>,
    pub is_loopback_only: bool,
    pub login_codes: LoginCodes,
    /// See [`serve_with_renewal_key`].
    pub renewal_key: [u8; 32],
    /// Ends the event streams, which would otherwise delay a shutdown.
    pub shutdown: CancellationToken,
}

impl ApiState {
    fn new(device: Device, token: &str, is_loopback_only: bool) -> Self {
        let (login_codes, shutdown) = Default::default();
        Self { device, token: token.into(), is_loopback_only, login_codes, renewal_key: rand::random(), shutdown }
    }
}

/// Returns the API of `device` for calls within the process. Requests need `Authorization: Bearer token`.
pub fn create_router(device: Device, token: &str) -> Router {
    build_router(ApiState::new(device, token, true))
}

/// Serves the API and the web page of `device` on `listener` until `shutdown` completes.
#[cfg(unix)]
pub async fn serve(
    listener: tokio::net::TcpListener,
    device: Device,
    token: &str,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    serve_with_renewal_key(listener, device, token, rand::random(), shutdown).await
}

/// Like [`serve`]. A page that was logged in to an earlier server with the same `renewal_key` gets `token` without a
/// new login. Use a key at one address only: a program at an earlier address could relay the page's challenge.
#[cfg(unix)]
pub async fn serve_with_renewal_key(
    listener: tokio::net::TcpListener,
    device: Device,
    token: &str,
    renewal_key: [u8; 32],
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let state = ApiState { renewal_key, ..ApiState::new(device, token, listener.local_addr()?.ip().is_loopback()) };
    let cancellation = state.shutdown.clone();
    // With Nagle's algorithm an event would wait for the acknowledgement of the one before it.
    let listener = listener.tap_io(|stream| {
        if let Err(error) = stream.set_nodelay(true) {
            tracing::debug!(%error, "cannot set TCP_NODELAY");
        }
    });
    let server =
        axum::serve(listener, build_router(state)).with_graceful_shutdown(cancellation.clone().cancelled_owned());
    let wait_for_deadline = async {
        shutdown.await;
        cancellation.cancel();
        tokio::time::sleep(SHUTDOWN_TIMEOUT).await;
    };
    tokio::select! {
        result = server => result,
        () = wait_for_deadline => Ok(()),
    }
}

/// The server closes a connection without notice if a response precedes the end of its request, and the client's next
/// request on it fails. So a small body is received first, and the refusal of a large one announces the close.
async fn keep_connection_usable(request: Request, next: Next) -> ApiResult<Response> {
    let (parts, body) = request.into_parts();
    if body.size_hint().upper().is_some_and(|length| length <= MAX_BUFFERED_BODY_BYTES as u64) {
        let body = to_bytes(body, MAX_BUFFERED_BODY_BYTES).await.map_err(ApiError::invalid_input)?;
        return Ok(next.run(Request::from_parts(parts, body.into())).await);
    }
    let mut response = next.run(Request::from_parts(parts, body)).await;
    if !response.status().is_success() {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(response)
}

fn build_router(state: ApiState) -> Router {
    let authenticated_routes = create_strict_router(routes::create_device_routes())
        .route_layer(from_fn(access::refuse_apps))
        .merge(create_strict_router(routes::create_app_routes()))
        .route_layer(from_fn_with_state(state.clone(), access::authenticate))
        .route_layer(DefaultBodyLimit::max(MAX_BODY_BYTES));
    let router =
        create_strict_router(routes::create_public_routes().route("/v1/openapi.json", get(openapi::get_document)))
            .route_layer(DefaultBodyLimit::max(MAX_PUBLIC_BODY_BYTES))
            .merge(authenticated_routes);
    #[cfg(unix)]
    let router = router.merge(crate::web::create_routes());
    let router = router
        .fallback(async |uri: Uri| {
            ApiError::new(StatusCode::NOT_FOUND, "unknown_route", format!("there is no route {}", uri.path()))
                .with_hint("/v1/openapi.json lists the routes")
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "unknown_method", format!("{} has no {method}", uri.path()))
        })
        .layer(from_fn_with_state(state.clone(), access::check_origin))
        .layer(from_fn(keep_connection_usable));
    #[cfg(unix)]
    let router = router.layer(map_response(crate::web::add_security_headers));
    router.with_state(state)
}
